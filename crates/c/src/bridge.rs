//! The application that each worker runs for the program.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quic_handoff::{
    Application, CloseReason, Connection, ConnectionKey, Connections, Descriptor, Group, Instant,
    Members, Notice, Removal, RestoreError, WorkerContext,
};
use quic_handoff_webtransport::{Http3, WebTransport};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::connection::Queues;
use crate::event::{Event, EventType};
use crate::hub::{
    ConnectionEntry, ConnectionInfo, GroupEntry, Hub, Phase, ProgramState, SharedHub, Unit, UnitId,
    WorkerEntry,
};

/// The first byte of a saved state.
const FORMAT: u8 = 1;
/// A saved unit stalls its clients. One that is not frozen within this time returns to the program.
const FREEZE_TIMEOUT: Duration = Duration::from_millis(150);
/// It then runs for this long before its next save.
const RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Bridge {
    hub: Arc<SharedHub>,
    descriptor: Descriptor,
    uses_groups: bool,
    worker_index: usize,
    /// The deadlines of [`FREEZE_TIMEOUT`], with the serials of their saves.
    freeze_deadlines: VecDeque<(Instant, UnitId, u64)>,
    retry_times: VecDeque<(Instant, UnitId)>,
}

pub(crate) struct BridgeState {
    key: u64,
    /// From `restore` until `activate`, which passes it to the hub.
    restored: Option<Box<RestoredConnection>>,
}

struct RestoredConnection {
    queues: Queues,
    /// It is empty in a member.
    state: ProgramState,
}

impl Bridge {
    pub(crate) fn new(
        context: WorkerContext,
        hub: Arc<SharedHub>,
        descriptor: Descriptor,
        uses_groups: bool,
    ) -> Self {
        let worker_index = hub.update(|hub| {
            hub.workers.push(WorkerEntry {
                waker: context.waker,
                dirty_keys: Vec::new(),
                saved_units: Vec::new(),
            });
            hub.workers.len() - 1
        });
        Self {
            hub,
            descriptor,
            uses_groups,
            worker_index,
            freeze_deadlines: VecDeque::new(),
            retry_times: VecDeque::new(),
        }
    }

    fn create_entry(&self, connection: &dyn Connection, queues: Queues) -> ConnectionEntry {
        ConnectionEntry {
            unit: Unit::default(),
            queues,
            input_serial: None,
            info: ConnectionInfo::new(connection),
            worker_index: self.worker_index,
            is_dirty: false,
            is_closed: false,
        }
    }

    fn expire_saves(&mut self, hub: &mut Hub, connections: &mut dyn Connections<BridgeState>) {
        let now = connections.now();
        let saved_units = hub.workers[self.worker_index].saved_units.drain(..);
        (self.freeze_deadlines).extend(saved_units.map(|(id, it)| (now + FREEZE_TIMEOUT, id, it)));
        while let Some((_, id, serial)) = self.freeze_deadlines.pop_front_if(|it| it.0 <= now) {
            let phase = hub.get_unit(id).map(|unit| &unit.phase);
            if !matches!(phase, Some(Phase::Saved { serial: it, .. }) if *it == serial) {
                continue;
            }
            let mut keys = hub.list_keys(id).into_iter().map(ConnectionKey::from_bits);
            if keys.any(|key| connections.access(key, &mut |_, _| {}).is_err()) {
                // It is frozen, so `remove` or `activate` follows.
                (self.freeze_deadlines).push_back((now + FREEZE_TIMEOUT, id, serial));
            } else {
                hub.resume_unit(id);
                self.retry_times.push_back((now + RETRY_DELAY, id));
            }
        }
        while let Some((_, id)) = self.retry_times.pop_front_if(|it| it.0 <= now) {
            hub.request_save(id);
        }
    }
}

/// `allowed_origins` is the option of that name. The application's name stays the same.
pub(crate) fn add_webtransport(bridge: Bridge, allowed_origins: &str) -> WebTransport<Bridge> {
    let layer = Http3::new(bridge).with_sessions();
    match allowed_origins {
        "*" => layer.allow_any_origin(),
        origins => layer.allow_origins(origins.split_whitespace()),
    }
}

fn encode_state(value: &impl Serialize, program_bytes: &[u8], output: &mut Vec<u8>) {
    postcard::to_io(&(FORMAT, value), &mut *output).expect("writing to a vector cannot fail");
    output.extend_from_slice(program_bytes);
}

fn decode_state<T: DeserializeOwned>(
    version: u32,
    bytes: &[u8],
) -> Result<(T, ProgramState), RestoreError> {
    let Some((&FORMAT, bytes)) = bytes.split_first() else {
        return Err(format!(
            "unknown state format {:?} of the C interface",
            bytes.first()
        )
        .into());
    };
    let (value, rest) = postcard::take_from_bytes(bytes)?;
    let bytes = Bytes::copy_from_slice(rest);
    Ok((value, ProgramState { version, bytes }))
}

impl Application for Bridge {
    type State = BridgeState;

    fn describe(&self) -> Descriptor {
        self.descriptor.clone()
    }

    fn accept(&mut self, connection: &mut dyn Connection) -> BridgeState {
        let key = connection.key().to_bits();
        let mut entry = self.create_entry(connection, Queues::new(connection));
        let parts = [connection.server_name(), connection.request_path()];
        let target = String::from_iter(parts.into_iter().flatten());
        self.hub.update(|hub| {
            entry.input_serial = Some(hub.allocate_serial());
            hub.connections.insert(key, entry);
            hub.push_event(Event::new(EventType::Connected, key, 0).with_data(target.as_bytes()));
        });
        BridgeState {
            key,
            restored: None,
        }
    }

    fn handle_event(
        &mut self,
        _: &mut BridgeState,
        connection: &mut dyn Connection,
        event: quic_handoff::Event<'_>,
    ) {
        use quic_handoff::Event::{Datagram, Readable, Stopped, Writable};
        let apply = |queues: &mut Queues, connection: &mut dyn Connection| match event {
            Datagram(bytes) => {
                queues.push_input(Event::new(EventType::Datagram, 0, 0).with_data(bytes))
            }
            Readable(stream) => queues.mark_readable(stream),
            Writable(stream) => queues.flush_stream(connection, stream),
            Stopped { stream, error_code } => {
                queues.flush_stream(connection, stream);
                queues.push_stop(stream, error_code);
            }
            _ => {}
        };
        (self.hub).update(|hub| hub.serve_connection(connection, apply));
    }

    fn handle_notice(
        &mut self,
        _: &mut BridgeState,
        connection: &mut dyn Connection,
        notice: Notice<'_>,
    ) {
        if let Notice::JoinFailed(error) = notice {
            let apply =
                |queues: &mut Queues, _: &mut dyn Connection| queues.push_join_failure(&error);
            (self.hub).update(|hub| hub.serve_connection(connection, apply));
        }
    }

    fn handle_close(&mut self, state: &mut BridgeState, _: &mut dyn Connection) {
        let mut hub = self.hub.lock();
        (hub.connections.entry(state.key)).and_modify(|entry| entry.info.has_ended = true);
    }

    fn poll(&mut self, connections: &mut dyn Connections<BridgeState>) -> Instant {
        self.hub.clone().update(|hub| {
            for key in std::mem::take(&mut hub.workers[self.worker_index].dirty_keys) {
                (hub.connections.entry(key)).and_modify(|entry| entry.is_dirty = false);
                // `activate` serves a frozen connection.
                let _ = connections.access(ConnectionKey::from_bits(key), &mut |_, connection| {
                    hub.serve_connection(connection, |_, _| {});
                });
            }
            self.expire_saves(hub, connections);
        });
        let freeze_deadline = self
            .freeze_deadlines
            .front()
            .map_or(Instant::NEVER, |it| it.0);
        freeze_deadline.min(self.retry_times.front().map_or(Instant::NEVER, |it| it.0))
    }

    fn can_freeze(&self, state: &BridgeState) -> bool {
        let mut hub = self.hub.lock();
        let id = hub.find_unit(state.key);
        // The target of a WebTransport session that the program has closed would not activate it.
        hub.get_saved_state(id).is_some() && !hub.connections[&state.key].queues.has_applied_close
    }

    fn prepare_freeze(&mut self, state: &mut BridgeState, _: &mut dyn Connection) {
        (self.hub).update(|hub| hub.set_preparing(UnitId::Connection(state.key), true));
    }

    fn cancel_freeze(&mut self, state: &mut BridgeState, _: &mut dyn Connection) {
        (self.hub).update(|hub| hub.set_preparing(UnitId::Connection(state.key), false));
    }

    fn estimate_state_size(&self, state: &BridgeState) -> usize {
        let mut hub = self.hub.lock();
        hub.estimate_state_size(UnitId::Connection(state.key))
            + (hub.connections.get(&state.key)).map_or(0, |entry| entry.queues.estimate_size())
    }

    fn save(&self, state: &BridgeState, output: &mut Vec<u8>) {
        let mut hub = self.hub.lock();
        let saved = hub.get_saved_state(UnitId::Connection(state.key));
        let bytes = saved.map(|saved| saved.bytes.clone()).unwrap_or_default();
        let entry = &hub.connections[&state.key];
        encode_state(&entry.queues, &bytes, output);
    }

    fn restore(&self, version: u32, bytes: &[u8]) -> Result<BridgeState, RestoreError> {
        let (queues, state) = decode_state(version, bytes)?;
        let restored = Some(Box::new(RestoredConnection { queues, state }));
        Ok(BridgeState { key: 0, restored })
    }

    fn activate(&mut self, state: &mut BridgeState, connection: &mut dyn Connection) {
        state.key = connection.key().to_bits();
        let id = UnitId::Connection(state.key);
        self.hub.update(|hub| {
            if let Some(restored) = state.restored.take() {
                let entry = self.create_entry(connection, restored.queues);
                hub.connections.insert(state.key, entry);
                if hub.find_unit(state.key) == id {
                    hub.restore_unit(id, restored.state);
                }
            } else if !connection.is_preparing_freeze() {
                hub.set_preparing(id, false);
            }
            hub.serve_connection(connection, |_, _| {});
        });
    }

    fn count_pending_input(&self, state: &BridgeState) -> usize {
        let hub = self.hub.lock();
        (hub.connections.get(&state.key)).map_or(0, |entry| entry.queues.count_inputs())
    }

    fn remove(&mut self, key: ConnectionKey, _: BridgeState, removal: Removal) {
        let key = key.to_bits();
        let Removal::Closed(reason) = removal else {
            return (self.hub.lock()).remove_moved_connection(key, self.worker_index);
        };
        let mut event = Event::new(EventType::Closed, key, 0);
        if let CloseReason::Client { error_code, reason } = reason {
            (event.code, event.data) = (error_code, reason.into());
        }
        self.hub.update(|hub| {
            match hub.find_unit(key) {
                UnitId::Group(id) => hub.remove_member(id, key),
                id => hub.resume_unit(id),
            }
            (hub.connections.entry(key)).and_modify(|entry| entry.is_closed = true);
            hub.push_event(event);
        });
    }

    /// The program may still have to record what the last connections have sent.
    fn is_idle(&self) -> bool {
        self.hub.lock().queue.is_empty()
    }

    /// Only the program's own thread can save its state.
    fn supports_replication(&self) -> bool {
        false
    }

    fn uses_groups(&self) -> bool {
        self.uses_groups
    }

    fn create_group(&mut self, _name: &str) -> Result<Box<dyn Group<BridgeState>>, String> {
        let (hub, id, restored) = (self.hub.clone(), 0, None);
        Ok(Box::new(BridgeGroup { hub, id, restored }))
    }

    fn restore_group(
        &self,
        version: u32,
        bytes: &[u8],
    ) -> Result<Box<dyn Group<BridgeState>>, RestoreError> {
        let (hub, id, restored) = (self.hub.clone(), 0, Some(decode_state(version, bytes)?));
        Ok(Box::new(BridgeGroup { hub, id, restored }))
    }
}

struct BridgeGroup {
    hub: Arc<SharedHub>,
    id: u64,
    /// The members and the state, until `activate` passes them to the hub.
    restored: Option<(BTreeSet<u64>, ProgramState)>,
}

/// The header reserves the ID 0.
fn get_group_id(members: &dyn Members<BridgeState>) -> u64 {
    members.id().max(1)
}

impl Group<BridgeState> for BridgeGroup {
    fn join(
        &mut self,
        members: &mut dyn Members<BridgeState>,
        key: ConnectionKey,
    ) -> Result<(), String> {
        self.id = get_group_id(members);
        (self.hub).update(|hub| hub.add_member(self.id, members.name(), key.to_bits()));
        Ok(())
    }

    fn leave(&mut self, _: &mut dyn Members<BridgeState>, key: ConnectionKey) {
        (self.hub).update(|hub| hub.remove_member(self.id, key.to_bits()));
    }

    fn handle_message(
        &mut self,
        _: &mut dyn Members<BridgeState>,
        _: Option<ConnectionKey>,
        _: &[u8],
    ) {
    }

    fn can_freeze(&self) -> bool {
        let mut hub = self.hub.lock();
        hub.get_saved_state(UnitId::Group(self.id)).is_some()
    }

    fn prepare_freeze(&mut self, _: &mut dyn Members<BridgeState>) {
        (self.hub).update(|hub| hub.set_preparing(UnitId::Group(self.id), true));
    }

    fn cancel_freeze(&mut self, _: &mut dyn Members<BridgeState>) {
        (self.hub).update(|hub| hub.set_preparing(UnitId::Group(self.id), false));
    }

    fn estimate_state_size(&self) -> usize {
        self.hub.lock().estimate_state_size(UnitId::Group(self.id))
    }

    fn save(&self, output: &mut Vec<u8>) {
        let (mut hub, id) = (self.hub.lock(), UnitId::Group(self.id));
        let saved = hub
            .get_saved_state(id)
            .expect("can_freeze was true")
            .clone();
        let member_keys = hub.list_keys(id);
        drop(hub);
        encode_state(&member_keys, &saved.bytes, output);
    }

    fn activate(&mut self, members: &mut dyn Members<BridgeState>) {
        self.id = get_group_id(members);
        let id = UnitId::Group(self.id);
        self.hub.update(|hub| {
            if let Some((member_keys, state)) = self.restored.take() {
                let unit = Unit::default();
                hub.groups.insert(self.id, GroupEntry { unit, member_keys });
                hub.restore_unit(id, state);
            } else if !members.is_preparing_freeze() {
                hub.set_preparing(id, false);
            }
        });
    }
}
