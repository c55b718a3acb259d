//! Lets one type of worker run any built-in application.

use quic_handoff_application::{
    Application, Bytes, CommitProgress, Connection, ConnectionKey, Connections, Descriptor, Event,
    Group, Instant, Notice, Removal, RestoreError, Unavailable, delegate_worker_methods,
};
use quic_handoff_gateway::Gateway;
use quic_handoff_gateway::application::GatewayState;
use quic_handoff_probe::{Probe, ProbeState};
use quic_handoff_rooms::{Client, Room, Rooms};

use super::WorkerLink;
use crate::matches::Matches;

pub(crate) enum Either<P, G, R> {
    Probe(P),
    Gateway(G),
    Rooms(R),
}

pub(crate) type NodeApplication = Either<Probe, Gateway<WorkerLink>, Matches>;
type State = Either<ProbeState, GatewayState, Client>;

/// Evaluates `$body` with the application and the state unwrapped.
macro_rules! dispatch {
    ($either:expr, $application:ident, $state:ident => $body:expr) => {
        match ($either, $state) {
            (Either::Probe($application), Either::Probe($state)) => $body,
            (Either::Gateway($application), Either::Gateway($state)) => $body,
            (Either::Rooms($application), Either::Rooms($state)) => $body,
            _ => unreachable!("a worker has only its own application's states"),
        }
    };
}

impl Application for NodeApplication {
    type State = State;

    delegate_worker_methods!(
        Self::Probe(probe) => probe,
        Self::Gateway(gateway) => gateway,
        Self::Rooms(matches) => matches,
    );

    fn describe(&self) -> Descriptor {
        describe_application(self.uses_groups())
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> State {
        match self {
            Self::Probe(probe) => Either::Probe(probe.accept(connection)),
            Self::Gateway(gateway) => Either::Gateway(gateway.accept(connection)),
            Self::Rooms(rooms) => Either::Rooms(rooms.accept(connection)),
        }
    }

    fn handle_event(
        &mut self,
        state: &mut State,
        connection: &mut dyn Connection,
        event: Event<'_>,
    ) {
        dispatch!(self, application, state => application.handle_event(state, connection, event));
    }

    fn save(&self, state: &State, output: &mut Vec<u8>) {
        dispatch!(self, application, state => application.save(state, output));
    }

    fn checkpoint(&self, state: &State, output: &mut Vec<u8>) {
        dispatch!(self, application, state => application.checkpoint(state, output));
    }

    fn save_changes(&self, state: &mut State, output: &mut Vec<u8>) -> bool {
        dispatch!(self, application, state => application.save_changes(state, output))
    }

    fn apply_changes(
        &self,
        state: &mut State,
        version: u32,
        bytes: &[u8],
    ) -> Result<(), RestoreError> {
        dispatch!(self, application, state => application.apply_changes(state, version, bytes))
    }

    fn save_pages(&self, state: &State) -> Option<Vec<Bytes>> {
        match (self, state) {
            (Self::Rooms(matches), Either::Rooms(client)) => matches.save_pages(client),
            _ => None,
        }
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<State, RestoreError> {
        match self {
            Self::Probe(probe) => probe.restore(version, bytes).map(Either::Probe),
            Self::Gateway(gateway) => gateway.restore(version, bytes).map(Either::Gateway),
            Self::Rooms(rooms) => rooms.restore(version, bytes).map(Either::Rooms),
        }
    }

    fn activate(&mut self, state: &mut State, connection: &mut dyn Connection) {
        dispatch!(self, application, state => application.activate(state, connection));
    }

    fn can_freeze(&self, state: &State) -> bool {
        dispatch!(self, application, state => application.can_freeze(state))
    }

    fn prepare_freeze(&mut self, state: &mut State, connection: &mut dyn Connection) {
        dispatch!(self, application, state => application.prepare_freeze(state, connection));
    }

    fn cancel_freeze(&mut self, state: &mut State, connection: &mut dyn Connection) {
        dispatch!(self, application, state => application.cancel_freeze(state, connection));
    }

    fn estimate_state_size(&self, state: &State) -> usize {
        dispatch!(self, application, state => application.estimate_state_size(state))
    }

    fn handle_close(&mut self, state: &mut State, connection: &mut dyn Connection) {
        dispatch!(self, application, state => application.handle_close(state, connection));
    }

    fn count_pending_input(&self, state: &State) -> usize {
        dispatch!(self, application, state => application.count_pending_input(state))
    }

    fn is_input_backpressured(&self, state: &State) -> bool {
        dispatch!(self, application, state => application.is_input_backpressured(state))
    }

    fn handle_commit(&mut self, key: ConnectionKey, target: quic_handoff_application::WorkerId) {
        if let Self::Gateway(gateway) = self {
            gateway.handle_commit(key, target);
        }
    }

    fn remove(&mut self, key: ConnectionKey, state: State, removal: Removal) {
        dispatch!(self, application, state => application.remove(key, state, removal));
    }

    fn create_group(&mut self, _name: &str) -> Result<Box<dyn Group<State>>, String> {
        Ok(Box::new(self.get_matches().create_match(Room::default())))
    }

    fn restore_group(&self, _: u32, bytes: &[u8]) -> Result<Box<dyn Group<State>>, RestoreError> {
        Ok(Box::new(self.get_matches().restore_match(bytes)?))
    }

    fn handle_notice(
        &mut self,
        state: &mut State,
        connection: &mut dyn Connection,
        notice: Notice<'_>,
    ) {
        dispatch!(self, application, state => application.handle_notice(state, connection, notice));
    }

    fn poll(&mut self, connections: &mut dyn Connections<State>) -> Instant {
        match self {
            Self::Probe(_) | Self::Rooms(_) => Instant::NEVER,
            Self::Gateway(gateway) => gateway.poll(&mut GatewayConnections(connections)),
        }
    }
}

impl NodeApplication {
    fn get_matches(&self) -> &Matches {
        match self {
            Self::Rooms(matches) => matches,
            _ => unreachable!("only the rooms application has groups"),
        }
    }
}

/// The gateway serves the probe protocol, and goes by its name.
pub(crate) fn describe_application(has_rooms: bool) -> Descriptor {
    match has_rooms {
        true => Rooms::default().describe(),
        false => Probe::default().describe(),
    }
}

impl AsMut<Client> for State {
    fn as_mut(&mut self) -> &mut Client {
        match self {
            Self::Rooms(client) => client,
            _ => unreachable!("only the rooms application has groups"),
        }
    }
}

struct GatewayConnections<'a>(&'a mut dyn Connections<State>);

impl Connections<GatewayState> for GatewayConnections<'_> {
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
        action: &mut dyn FnMut(&mut GatewayState, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        self.0.access(key, &mut |state, connection| {
            if let Either::Gateway(state) = state {
                action(state, connection);
            }
        })
    }
}
