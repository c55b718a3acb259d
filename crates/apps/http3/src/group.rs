//! Shows a group its members' sessions in place of their connections.

use std::time::Duration;

use quic_handoff_application::{
    Address, Bytes, Connection, ConnectionKey, Group, GroupError, Members, MessageId, RestoreError,
    ServerId, Unavailable,
};

use crate::{LayerState, Session};

pub(crate) struct LayerGroup<State>(pub(crate) Box<dyn Group<State>>);

#[deny(clippy::missing_trait_methods)]
impl<State, R, E: Session> Group<LayerState<State, R, E>> for LayerGroup<State> {
    fn join(
        &mut self,
        members: &mut dyn Members<LayerState<State, R, E>>,
        key: ConnectionKey,
    ) -> Result<(), String> {
        self.0.join(&mut MemberSessions(members), key)
    }

    fn leave(&mut self, members: &mut dyn Members<LayerState<State, R, E>>, key: ConnectionKey) {
        self.0.leave(&mut MemberSessions(members), key);
    }

    fn handle_message(
        &mut self,
        members: &mut dyn Members<LayerState<State, R, E>>,
        sender: Option<ConnectionKey>,
        message: &[u8],
    ) {
        (self.0).handle_message(&mut MemberSessions(members), sender, message);
    }

    fn handle_timer(&mut self, members: &mut dyn Members<LayerState<State, R, E>>) {
        self.0.handle_timer(&mut MemberSessions(members));
    }

    fn save(&self, output: &mut Vec<u8>) {
        self.0.save(output);
    }

    fn save_pages(&self) -> Option<Vec<Bytes>> {
        self.0.save_pages()
    }

    fn checkpoint(&self, output: &mut Vec<u8>) {
        self.0.checkpoint(output);
    }

    fn save_changes(&mut self, output: &mut Vec<u8>) -> bool {
        self.0.save_changes(output)
    }

    fn apply_changes(&mut self, version: u32, bytes: &[u8]) -> Result<(), RestoreError> {
        self.0.apply_changes(version, bytes)
    }

    fn handle_commit(&mut self, members: &mut dyn Members<LayerState<State, R, E>>) {
        self.0.handle_commit(&mut MemberSessions(members));
    }

    fn activate(&mut self, members: &mut dyn Members<LayerState<State, R, E>>) {
        self.0.activate(&mut MemberSessions(members));
    }

    fn can_freeze(&self) -> bool {
        self.0.can_freeze()
    }

    fn prepare_freeze(&mut self, members: &mut dyn Members<LayerState<State, R, E>>) {
        self.0.prepare_freeze(&mut MemberSessions(members));
    }

    fn cancel_freeze(&mut self, members: &mut dyn Members<LayerState<State, R, E>>) {
        self.0.cancel_freeze(&mut MemberSessions(members));
    }

    fn estimate_state_size(&self) -> usize {
        self.0.estimate_state_size()
    }
}

struct MemberSessions<'a, State, R, E>(&'a mut dyn Members<LayerState<State, R, E>>);

#[deny(clippy::missing_trait_methods)]
impl<State, R, E: Session> Members<State> for MemberSessions<'_, State, R, E> {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn id(&self) -> u64 {
        self.0.id()
    }

    fn epoch(&self) -> u64 {
        self.0.epoch()
    }

    fn server_id(&self) -> ServerId {
        self.0.server_id()
    }

    fn age(&self) -> Duration {
        self.0.age()
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.0.set_timer(deadline);
    }

    fn is_preparing_freeze(&self) -> bool {
        self.0.is_preparing_freeze()
    }

    fn mark_stateless(&mut self) {
        self.0.mark_stateless();
    }

    fn request_commit(&mut self) {
        self.0.request_commit();
    }

    fn keys(&self) -> &[ConnectionKey] {
        self.0.keys()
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

    fn access_all(&mut self, action: &mut dyn FnMut(&mut State, &mut dyn Connection)) {
        (self.0).access_all(&mut |state, connection| _ = state.access(connection, &mut *action));
    }

    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        self.0.send_message(address, message)
    }
}
