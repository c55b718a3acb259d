//! WebTransport over HTTP/3, as a layer on an [`Application`].
//!
//! [`WebTransport`] adds the ALPN protocol `h3` to an application. A browser's session then looks
//! like a native connection: the layer removes the stream and datagram headers, and translates
//! error codes. Its own state moves in the same snapshot as the application's.
//!
//! A connection carries one session, and closes when that session ends.

mod error_code;
mod frame_reader;
mod group;
mod http3;
mod input;
mod output;
mod session;

use std::os::fd::BorrowedFd;

use quic_handoff_application::{
    Address, Application, Bytes, CloseReason, Connection, ConnectionKey, Connections, Delivery,
    Descriptor, Event, Group, GroupError, Instant, MessageId, Metrics, Removal, RestoreError,
    SettingsReloader, Unavailable,
};

use group::LayerGroup;
use http3::{Admission, Ending, Http3, Notice};
use session::SessionHandle;

const PROTOCOL: &[u8] = b"h3";

/// The first byte of a saved state. A new layout of [`Http3`] needs a new value.
const FORMAT_NATIVE: u8 = 0;
const FORMAT_HTTP3: u8 = 1;
/// [`Http3`], its [`Admission`] and its [`Ending`], for a session that is not open. A release that
/// does not know it refuses the connection, which then stays.
const FORMAT_HTTP3_WITH_STAGE: u8 = 2;

/// Serves the wrapped application to WebTransport clients as well as native ones.
pub struct WebTransport<A>(pub A);

/// The state of a connection of [`WebTransport`].
pub struct LayerState<State> {
    /// `None` for a native client.
    http3: Option<Box<Http3>>,
    /// `None` until an HTTP/3 client has opened its session.
    inner: Option<State>,
}

impl<State> LayerState<State> {
    fn save_layer(&self, output: &mut Vec<u8>) {
        match &self.http3 {
            None => output.push(FORMAT_NATIVE),
            Some(http3) => {
                let result = match (http3.admission, &http3.ending) {
                    (Admission::Answered, None) => postcard::to_io(&(FORMAT_HTTP3, http3), output),
                    stage => postcard::to_io(&(FORMAT_HTTP3_WITH_STAGE, http3, stage), output),
                };
                result.expect("writing to a vector cannot fail");
            }
        }
    }

    fn restore_layer(
        bytes: &[u8],
        restore_inner: impl FnOnce(&[u8]) -> Result<State, RestoreError>,
    ) -> Result<Self, RestoreError> {
        let (http3, inner_bytes): (Option<Box<Http3>>, _) = match bytes.split_first() {
            Some((&FORMAT_NATIVE, rest)) => (None, rest),
            Some((&FORMAT_HTTP3, rest)) => {
                let (http3, rest) = postcard::take_from_bytes(rest)?;
                (Some(http3), rest)
            }
            Some((&FORMAT_HTTP3_WITH_STAGE, rest)) => {
                let ((mut http3, stage), rest): ((Box<Http3>, _), _) =
                    postcard::take_from_bytes(rest)?;
                (http3.admission, http3.ending) = stage;
                http3.has_requested_join = http3.admission != Admission::Answered;
                (Some(http3), rest)
            }
            _ => {
                return Err(
                    format!("unknown WebTransport state format {:?}", bytes.first()).into(),
                );
            }
        };
        let has_inner = http3.as_ref().is_none_or(|http3| http3.session.is_some());
        let inner = has_inner.then(|| restore_inner(inner_bytes)).transpose()?;
        Ok(LayerState { http3, inner })
    }

    /// Calls `action` with the inner application's view, unless it has no session or has closed it.
    #[inline]
    fn access(
        &mut self,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        match (&mut self.inner, &mut self.http3) {
            (Some(state), None) => action(state, connection),
            (Some(state), Some(http3)) if http3.is_application_reading() => {
                action(state, &mut SessionHandle { http3, connection });
            }
            _ => return Err(Unavailable::Absent),
        }
        Ok(())
    }
}

impl<A: Application> Application for WebTransport<A> {
    type State = LayerState<A::State>;

    fn describe(&self) -> Descriptor {
        let mut descriptor = self.0.describe();
        descriptor.name.push_str("+webtransport");
        descriptor.protocols.push(PROTOCOL.to_vec());
        descriptor
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> Self::State {
        if connection.protocol() == PROTOCOL {
            let http3 = Some(Box::new(Http3::start(connection)));
            return LayerState { http3, inner: None };
        }
        let inner = Some(self.0.accept(connection));
        LayerState { http3: None, inner }
    }

    #[inline]
    fn handle_event(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        let mut notices = Vec::new();
        let event = match &mut state.http3 {
            None => Some(event),
            Some(http3) => http3.filter_event(connection, event, &mut notices),
        };
        let dispatch = |application: &mut A,
                        state: &mut Self::State,
                        connection: &mut dyn Connection,
                        event| {
            let _ = state.access(connection, |state, view| {
                application.handle_event(state, view, event)
            });
        };
        for notice in notices {
            match (notice, &mut state.http3) {
                (Notice::SessionOpened, Some(http3)) => {
                    state.inner = Some(self.0.accept(&mut SessionHandle { http3, connection }));
                    if http3.admission == Admission::Pending {
                        http3.admit_session(connection);
                    }
                }
                // The connection announces the stream's input when the hold ends.
                (Notice::StreamOpened(_), _) if connection.is_input_held() => {}
                (Notice::StreamOpened(stream), _) => {
                    dispatch(&mut self.0, state, connection, Event::Readable(stream))
                }
                (Notice::SessionOpened, None) => {}
            }
        }
        if let Some(event) = event
            && (state.http3.is_none() || event == Event::Timer || !connection.is_input_held())
        {
            dispatch(&mut self.0, state, connection, event);
        }
    }

    fn save(&self, state: &Self::State, output: &mut Vec<u8>) {
        state.save_layer(output);
        if let Some(inner) = &state.inner {
            self.0.save(inner, output);
        }
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<Self::State, RestoreError> {
        LayerState::restore_layer(bytes, |rest| self.0.restore(version, rest))
    }

    fn save_pages(&self, state: &Self::State) -> Option<Vec<Bytes>> {
        let (mut pages, mut layer) = (self.0.save_pages(state.inner.as_ref()?)?, Vec::new());
        state.save_layer(&mut layer);
        pages.insert(0, layer.into());
        Some(pages)
    }

    fn restore_pages(&self, version: u32, bytes: Bytes) -> Result<Self::State, RestoreError> {
        LayerState::restore_layer(&bytes, |rest| {
            self.0.restore_pages(version, bytes.slice_ref(rest))
        })
    }

    fn activate(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        if let Some(http3) = &state.http3 {
            http3.ignore_session_resets(connection);
        }
        let _ = state.access(connection, |state, view| self.0.activate(state, view));
    }

    fn can_freeze(&self, state: &Self::State) -> bool {
        (state.http3.as_ref())
            .is_none_or(|http3| http3.admission == Admission::Answered || http3.has_requested_join)
            && state
                .inner
                .as_ref()
                .is_none_or(|inner| self.0.can_freeze(inner))
    }

    fn estimate_state_size(&self, state: &Self::State) -> usize {
        state
            .http3
            .as_ref()
            .map_or(0, |http3| http3.estimate_size())
            + state
                .inner
                .as_ref()
                .map_or(0, |inner| self.0.estimate_state_size(inner))
    }

    fn handle_close(&mut self, state: &mut Self::State, connection: &mut dyn Connection) {
        let _ = state.access(connection, |state, view| self.0.handle_close(state, view));
    }

    fn count_pending_input(&self, state: &Self::State) -> usize {
        (state.inner.as_ref()).map_or(0, |inner| self.0.count_pending_input(inner))
    }

    fn is_input_backpressured(&self, state: &Self::State) -> bool {
        (state.inner.as_ref()).is_some_and(|inner| self.0.is_input_backpressured(inner))
    }

    fn unread_input_timeout(&self) -> std::time::Duration {
        self.0.unread_input_timeout()
    }

    fn handle_commit(&mut self, key: ConnectionKey, target: quic_handoff_application::WorkerId) {
        self.0.handle_commit(key, target);
    }

    fn remove(&mut self, key: ConnectionKey, state: Self::State, removal: Removal) {
        let removal = match state.http3.and_then(|http3| http3.ending) {
            _ if removal == Removal::Moved => removal,
            Some(Ending::Client { error_code, reason }) => {
                Removal::Closed(CloseReason::Client { error_code, reason })
            }
            Some(Ending::Server) => Removal::Closed(CloseReason::Server),
            Some(Ending::ProtocolError) => Removal::Closed(CloseReason::TransportError),
            None => removal,
        };
        if let Some(inner) = state.inner {
            self.0.remove(key, inner, removal);
        }
    }

    fn poll(&mut self, connections: &mut dyn Connections<Self::State>) -> Instant {
        self.0.poll(&mut Sessions(connections))
    }

    fn flush(&mut self) {
        self.0.flush();
    }

    fn report_metrics(&self, metrics: &mut Metrics) {
        self.0.report_metrics(metrics);
    }

    fn build_version(&self) -> Option<String> {
        self.0.build_version()
    }

    fn is_idle(&self) -> bool {
        self.0.is_idle()
    }

    fn list_dependencies(&self) -> Vec<String> {
        self.0.list_dependencies()
    }

    fn check_dependency(&mut self, dependency: &str) -> Result<(), String> {
        self.0.check_dependency(dependency)
    }

    fn checks_dependencies_in_restore(&self) -> bool {
        self.0.checks_dependencies_in_restore()
    }

    fn settings_reloader(&self) -> Option<SettingsReloader> {
        self.0.settings_reloader()
    }

    fn uses_groups(&self) -> bool {
        self.0.uses_groups()
    }

    fn create_group(&mut self, name: &str) -> Result<Box<dyn Group<Self::State>>, String> {
        Ok(Box::new(LayerGroup(self.0.create_group(name)?)))
    }

    fn restore_group(
        &self,
        version: u32,
        bytes: &[u8],
    ) -> Result<Box<dyn Group<Self::State>>, RestoreError> {
        Ok(Box::new(LayerGroup(self.0.restore_group(version, bytes)?)))
    }

    fn restore_group_pages(
        &self,
        version: u32,
        bytes: Bytes,
    ) -> Result<Box<dyn Group<Self::State>>, RestoreError> {
        let group = self.0.restore_group_pages(version, bytes)?;
        Ok(Box::new(LayerGroup(group)))
    }

    fn handle_notice(
        &mut self,
        state: &mut Self::State,
        connection: &mut dyn Connection,
        notice: quic_handoff_application::Notice<'_>,
    ) {
        let _ = state.access(connection, |state, view| {
            self.0.handle_notice(state, view, notice)
        });
    }

    fn handle_delivery(&mut self, message_id: MessageId, delivery: Delivery) {
        self.0.handle_delivery(message_id, delivery);
    }

    fn wake_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.0.wake_descriptor()
    }

    fn next_batch_time(&self) -> Instant {
        self.0.next_batch_time()
    }

    fn min_drain_duration(&self) -> std::time::Duration {
        self.0.min_drain_duration()
    }
}

/// The worker's connections, as the inner application sees them.
struct Sessions<'a, State>(&'a mut dyn Connections<LayerState<State>>);

impl<State> Connections<State> for Sessions<'_, State> {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn is_descriptor_readable(&self) -> bool {
        self.0.is_descriptor_readable()
    }

    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        let mut result = Ok(());
        (self.0).access(key, &mut |state, connection| {
            result = state.access(connection, &mut *action)
        })?;
        result
    }

    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        self.0.send_message(address, message)
    }
}
