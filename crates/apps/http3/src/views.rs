//! Shows the application and the service their own parts of the worker's connections.

use quic_handoff_application::{
    Address, CommitProgress, Connection, ConnectionKey, Connections, GroupError, Instant,
    MessageId, Unavailable,
};

use crate::{LayerState, Requests, ServiceConnections, Session};

pub(crate) struct LayerConnections<'a, State, R, E>(
    pub(crate) &'a mut dyn Connections<LayerState<State, R, E>>,
);

impl<State, R, E: Session> Connections<State> for LayerConnections<'_, State, R, E> {
    fn now(&self) -> Instant {
        self.0.now()
    }

    fn commit_progress(&self) -> CommitProgress {
        self.0.commit_progress()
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

impl<State, R, E: Session> ServiceConnections<State, R> for LayerConnections<'_, State, R, E> {
    fn access_requests(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut R, &mut Requests<'_>),
    ) -> Result<(), Unavailable> {
        let mut result = Ok(());
        (self.0).access(key, &mut |state, connection| {
            result = state.access_requests(connection, &mut *action)
        })?;
        result
    }
}
