//! The interface between the layer and whatever answers a connection's requests.

use quic_handoff_application::{
    Application, ConnectionKey, Connections, Event, Instant, Removal, RestoreError, StreamId,
    Unavailable, WorkerId,
};

use crate::{RequestHead, Requests};

/// Answers the requests of each connection, with access to the wrapped application `A`.
///
/// Most programs implement [`Handler`](crate::Handler) instead. This is for a proxy or an async runtime,
/// which keeps state for a whole connection. Its methods match those of [`Application`].
pub trait Service<A: Application>: 'static {
    /// What it keeps for a connection, from its first request.
    type State: Default + 'static;

    /// While this is `false`, a connection without a state gets status 404 for its requests.
    fn is_enabled(&self, _application: &A) -> bool {
        true
    }

    /// Starts a well-formed request on `stream`. Its body follows in `requests`.
    fn handle_request(
        &mut self,
        application: &mut A,
        state: &mut Self::State,
        requests: &mut Requests<'_>,
        stream: StreamId,
        head: &RequestHead<'_>,
    );

    /// Handles an event of an open request's stream, or the timer of [`Requests::set_timer`].
    fn handle_event(
        &mut self,
        application: &mut A,
        state: &mut Self::State,
        requests: &mut Requests<'_>,
        event: Event<'_>,
    );

    /// See [`Application::save`].
    fn save(&self, application: &A, state: &Self::State, output: &mut Vec<u8>);

    /// See [`Application::restore`].
    fn restore(&self, application: &A, bytes: &[u8]) -> Result<Self::State, RestoreError>;

    /// See [`Application::activate`].
    fn activate(&mut self, _application: &mut A, _state: &mut Self::State, _: &mut Requests<'_>) {}

    /// See [`Application::can_freeze`].
    fn can_freeze(&self, _state: &Self::State) -> bool {
        true
    }

    /// See [`Application::prepare_freeze`]. A connection whose first request arrives later skips it.
    fn prepare_freeze(&mut self, _application: &mut A, _: &mut Self::State, _: &mut Requests<'_>) {}

    /// See [`Application::cancel_freeze`].
    fn cancel_freeze(&mut self, _application: &mut A, _: &mut Self::State, _: &mut Requests<'_>) {}

    /// See [`Application::estimate_state_size`].
    fn estimate_state_size(&self, _state: &Self::State) -> usize {
        0
    }

    /// See [`Application::handle_close`].
    fn handle_close(&mut self, _application: &mut A, _: &mut Self::State, _: &mut Requests<'_>) {}

    /// See [`Application::count_pending_input`].
    fn count_pending_input(&self, _application: &A, _state: &Self::State) -> usize {
        0
    }

    /// See [`Application::is_input_backpressured`].
    fn is_input_backpressured(&self, _application: &A, _state: &Self::State) -> bool {
        false
    }

    /// See [`Application::handle_commit`]. It is also called for connections without a state.
    fn handle_commit(&mut self, _application: &mut A, _key: ConnectionKey, _target: WorkerId) {}

    /// See [`Application::remove`].
    fn remove(&mut self, _application: &mut A, _: ConnectionKey, _: Self::State, _: &Removal) {}

    /// See [`Application::poll`], which it must call.
    fn poll(
        &mut self,
        application: &mut A,
        connections: &mut dyn ServiceConnections<A::State, Self::State>,
    ) -> Instant {
        application.poll(connections)
    }
}

/// The connections of one worker, as [`Service::poll`] sees them.
pub trait ServiceConnections<ApplicationState, State>: Connections<ApplicationState> {
    /// Calls `action` with the requests of the connection `key`, if it is running on this worker.
    fn access_requests(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut State, &mut Requests<'_>),
    ) -> Result<(), Unavailable>;
}

/// The [`Service`] of a layer without a handler.
pub struct NoRequests;

impl<A: Application> Service<A> for NoRequests {
    type State = ();

    fn is_enabled(&self, _: &A) -> bool {
        false
    }

    fn handle_request(
        &mut self,
        _: &mut A,
        _: &mut (),
        _: &mut Requests<'_>,
        _: StreamId,
        _: &RequestHead<'_>,
    ) {
    }

    fn handle_event(&mut self, _: &mut A, _: &mut (), _: &mut Requests<'_>, _: Event<'_>) {}

    fn save(&self, _: &A, _: &(), _: &mut Vec<u8>) {}

    fn restore(&self, _: &A, _: &[u8]) -> Result<(), RestoreError> {
        Err("the connection has had HTTP requests, but this node has no handler".into())
    }
}
