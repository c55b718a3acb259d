//! Forwards each method of [`Application`] to the wrapped application and to the service.

use h3::error::Code;
use quic_handoff_application::{
    Application, Bytes, Connection, ConnectionKey, Connections, Descriptor, Event, Group, Instant,
    Notice, Removal, RestoreError, WorkerId, delegate_worker_methods,
};

use crate::group::LayerGroup;
use crate::state::Http3State;
use crate::views::LayerConnections;
use crate::{Endpoint, Http3, LayerState, PROTOCOL, Service, Session};

#[deny(clippy::missing_trait_methods)]
impl<A: Application, S: Service<A>, E: Session> Application for Http3<A, S, E> {
    type State = LayerState<A::State, S::State, E>;

    delegate_worker_methods!(Self { application, .. } => application);

    fn describe(&self) -> Descriptor {
        let mut descriptor = self.application.describe();
        (descriptor.name).extend(self.compatible_format.as_ref().map(|it| it.name_suffix));
        descriptor.protocols.push(PROTOCOL.to_vec());
        descriptor
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> Self::State {
        if connection.protocol() == PROTOCOL {
            let http3 = Some(Http3State::new(
                Endpoint::start(connection, E::SYNTAX),
                None,
            ));
            return LayerState { http3, inner: None };
        }
        let inner = Some(self.application.accept(connection));
        LayerState { http3: None, inner }
    }

    #[inline]
    fn handle_event(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        self.dispatch_event(state, connection, event);
    }

    fn save(&self, state: &Self::State, output: &mut Vec<u8>) {
        self.save_state(state, output, A::save);
    }

    fn checkpoint(&self, state: &Self::State, output: &mut Vec<u8>) {
        self.save_state(state, output, A::checkpoint);
    }

    /// The layer's own state has no incremental form, so an HTTP/3 client always gets a checkpoint.
    fn save_changes(&self, state: &mut Self::State, output: &mut Vec<u8>) -> bool {
        (state.inner.as_mut()).is_some_and(|inner| self.application.save_changes(inner, output))
            && state.http3.is_none()
    }

    fn apply_changes(
        &self,
        state: &mut Self::State,
        version: u32,
        bytes: &[u8],
    ) -> Result<(), RestoreError> {
        let inner = state
            .inner
            .as_mut()
            .ok_or("the connection has no session")?;
        self.application.apply_changes(inner, version, bytes)
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<Self::State, RestoreError> {
        self.restore_state(bytes, |rest| self.application.restore(version, rest))
    }

    fn save_pages(&self, state: &Self::State) -> Option<Vec<Bytes>> {
        self.save_state_pages(state)
    }

    fn restore_pages(&self, version: u32, bytes: Bytes) -> Result<Self::State, RestoreError> {
        self.restore_state(&bytes, |rest| {
            (self.application).restore_pages(version, bytes.slice_ref(rest))
        })
    }

    fn activate(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        if let Some(http3) = &state.http3 {
            if connection.protocol() != PROTOCOL {
                // A node without the layer has saved a native state that imitates the layer's.
                (state.http3, state.inner) = (None, None);
                return connection.close(Code::H3_INTERNAL_ERROR.value(), "invalid saved state");
            }
            if let Some(session) = &http3.session {
                session.activate(&http3.endpoint, connection);
            }
        }
        let application = &mut self.application;
        let _ = state.access(connection, |state, view| application.activate(state, view));
        let _ = state.access_requests(connection, |state, requests| {
            self.service.activate(application, state, requests);
        });
    }

    fn can_freeze(&self, state: &Self::State) -> bool {
        state.get_session().is_none_or(E::can_freeze)
            && (state.inner.as_ref()).is_none_or(|inner| self.application.can_freeze(inner))
            && (state.get_service_state()).is_none_or(|state| self.service.can_freeze(state))
    }

    fn prepare_freeze(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        let application = &mut self.application;
        let _ = state.access(connection, |it, view| application.prepare_freeze(it, view));
        let _ = state.access_requests(connection, |state, requests| {
            self.service.prepare_freeze(application, state, requests);
        });
    }

    fn cancel_freeze(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        let application = &mut self.application;
        let _ = state.access(connection, |it, view| application.cancel_freeze(it, view));
        let _ = state.access_requests(connection, |state, requests| {
            self.service.cancel_freeze(application, state, requests);
        });
    }

    fn estimate_state_size(&self, state: &Self::State) -> usize {
        (state.http3.as_ref()).map_or(0, |http3| http3.estimate_size())
            + (state.inner.as_ref()).map_or(0, |it| self.application.estimate_state_size(it))
            + (state.get_service_state()).map_or(0, |it| self.service.estimate_state_size(it))
    }

    fn handle_close(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        let application = &mut self.application;
        let _ = state.access(connection, |it, view| application.handle_close(it, view));
        let _ = state.access_requests(connection, |state, requests| {
            self.service.handle_close(application, state, requests);
        });
    }

    fn count_pending_input(&self, state: &Self::State) -> usize {
        let (application, service) = (&self.application, &self.service);
        (state.inner.as_ref()).map_or(0, |inner| application.count_pending_input(inner))
            + (state.get_service_state())
                .map_or(0, |it| service.count_pending_input(application, it))
    }

    fn is_input_backpressured(&self, state: &Self::State) -> bool {
        let (application, service) = (&self.application, &self.service);
        (state.inner.as_ref()).is_some_and(|inner| application.is_input_backpressured(inner))
            || (state.get_service_state())
                .is_some_and(|state| service.is_input_backpressured(application, state))
    }

    fn handle_commit(&mut self, key: ConnectionKey, target: WorkerId) {
        self.application.handle_commit(key, target);
        (self.service).handle_commit(&mut self.application, key, target);
    }

    fn remove(&mut self, key: ConnectionKey, state: Self::State, mut removal: Removal) {
        if let Some(mut http3) = state.http3 {
            if let Some((_, state)) = http3.requests.take() {
                (self.service).remove(&mut self.application, key, state, &removal);
            }
            removal = http3.convert_removal(removal);
        }
        if let Some(inner) = state.inner {
            self.application.remove(key, inner, removal);
        }
    }

    fn poll(&mut self, connections: &mut dyn Connections<Self::State>) -> Instant {
        (self.service).poll(&mut self.application, &mut LayerConnections(connections))
    }

    fn create_group(&mut self, name: &str) -> Result<Box<dyn Group<Self::State>>, String> {
        Ok(Box::new(LayerGroup(self.application.create_group(name)?)))
    }

    fn restore_group(
        &self,
        version: u32,
        bytes: &[u8],
    ) -> Result<Box<dyn Group<Self::State>>, RestoreError> {
        Ok(Box::new(LayerGroup(
            self.application.restore_group(version, bytes)?,
        )))
    }

    fn restore_group_pages(
        &self,
        version: u32,
        bytes: Bytes,
    ) -> Result<Box<dyn Group<Self::State>>, RestoreError> {
        let group = self.application.restore_group_pages(version, bytes)?;
        Ok(Box::new(LayerGroup(group)))
    }

    fn handle_notice(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        notice: Notice<'_>,
    ) {
        let _ = state.access(connection, |state, view| {
            self.application.handle_notice(state, view, notice)
        });
    }
}

/// The application of [`Http3::named`].
pub struct NoApplication(pub(crate) Descriptor);

impl Application for NoApplication {
    type State = ();

    fn describe(&self) -> Descriptor {
        self.0.clone()
    }

    fn accept(&mut self, _: &mut dyn Connection) {}

    fn handle_event(&mut self, _: &mut (), _: &mut dyn Connection, _: Event<'_>) {}

    fn save(&self, _: &(), _: &mut Vec<u8>) {}

    fn restore(&self, _: u32, _: &[u8]) -> Result<(), RestoreError> {
        Ok(())
    }
}
