//! The state that the workers share with the program, and its order of events.
//!
//! A *unit* is what the program saves as a whole: a group, or a connection outside one. Input waits
//! with its connection until the program takes it, so a save includes exactly the input that the
//! program has not seen. A change of membership cannot be saved that way, so it restores its unit first.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use quic_handoff::Connection;
use rustc_hash::FxHashMap;
use rustix::event::{EventfdFlags, eventfd};

use crate::connection::Queues;
use crate::event::{Event, EventType};

pub(crate) struct SharedHub {
    hub: Mutex<Hub>,
    /// It is readable from an event until a poll finds none.
    pub(crate) descriptor: OwnedFd,
}

#[derive(Default)]
pub(crate) struct Hub {
    pub(crate) state_version: u32,
    pub(crate) connections: FxHashMap<u64, ConnectionEntry>,
    pub(crate) groups: FxHashMap<u64, GroupEntry>,
    pub(crate) workers: Vec<WorkerEntry>,
    pub(crate) queue: VecDeque<QueueItem>,
    /// The size of the latest saved or restored connection, and that of the latest group.
    latest_state_sizes: [usize; 2],
    is_signaled: bool,
    last_serial: u64,
}

pub(crate) enum QueueItem {
    Event(Event),
    /// The next input of a connection, unless a save has changed its `input_serial` since.
    Input {
        key: u64,
        serial: u64,
    },
    /// The save event of a unit, if that is still in the phase [`Phase::Requested`] with `serial`.
    SaveRequest {
        unit: UnitId,
        serial: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UnitId {
    Connection(u64),
    Group(u64),
}

#[derive(Default)]
pub(crate) struct Unit {
    pub(crate) phase: Phase,
    /// Whether the node waits to move it.
    is_preparing: bool,
}

#[derive(Default)]
pub(crate) enum Phase {
    #[default]
    Running,
    Requested {
        serial: u64,
        is_delivered: bool,
    },
    /// The program has given it up.
    Saved {
        serial: u64,
        state: ProgramState,
    },
}

#[derive(Clone)]
pub(crate) struct ProgramState {
    pub(crate) version: u32,
    pub(crate) bytes: Bytes,
}

pub(crate) struct ConnectionEntry {
    /// It is unused in a member.
    pub(crate) unit: Unit,
    pub(crate) queues: Queues,
    /// `None` while its unit is saved.
    pub(crate) input_serial: Option<u64>,
    pub(crate) info: ConnectionInfo,
    pub(crate) worker_index: usize,
    pub(crate) is_dirty: bool,
    /// Whether the worker has removed it, and only its events are left.
    pub(crate) is_closed: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct ConnectionInfo {
    pub(crate) epoch: u64,
    pub(crate) round_trip_time: Duration,
    pub(crate) max_datagram_size: usize,
    pub(crate) client_address: SocketAddr,
    pub(crate) has_ended: bool,
}

#[derive(Default)]
pub(crate) struct GroupEntry {
    pub(crate) unit: Unit,
    pub(crate) member_keys: BTreeSet<u64>,
}

pub(crate) struct WorkerEntry {
    pub(crate) waker: Waker,
    /// The connections whose queues the program has changed.
    pub(crate) dirty_keys: Vec<u64>,
    /// The units that the program has saved, with the serial of their phase.
    pub(crate) saved_units: Vec<(UnitId, u64)>,
}

impl SharedHub {
    pub(crate) fn new(state_version: u32) -> io::Result<Self> {
        let hub = Hub {
            state_version,
            ..Hub::default()
        };
        Ok(Self {
            hub: Mutex::new(hub),
            descriptor: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
        })
    }

    /// The worker has already closed the connection whose callback has panicked.
    pub(crate) fn lock(&self) -> MutexGuard<'_, Hub> {
        self.hub.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Runs a worker's `action`, and wakes the program if that has added events.
    pub(crate) fn update<T>(&self, action: impl FnOnce(&mut Hub) -> T) -> T {
        let mut hub = self.lock();
        let result = action(&mut hub);
        if !hub.queue.is_empty() && !std::mem::replace(&mut hub.is_signaled, true) {
            // It cannot overflow, because `take_event` reads it before the next write.
            let _ = rustix::io::write(&self.descriptor, &1u64.to_ne_bytes());
        }
        result
    }

    pub(crate) fn take_event(&self) -> Option<Event> {
        let mut hub = self.lock();
        let event = hub.pop_event();
        if event.is_none() && std::mem::take(&mut hub.is_signaled) {
            let _ = rustix::io::read(&self.descriptor, &mut [0; 8]);
        }
        event
    }
}

impl ConnectionInfo {
    pub(crate) fn new(connection: &dyn Connection) -> Self {
        Self {
            epoch: connection.epoch(),
            round_trip_time: connection.round_trip_time(),
            max_datagram_size: connection.max_datagram_size().unwrap_or(0),
            client_address: connection.client_address(),
            has_ended: connection.is_closed(),
        }
    }
}

impl UnitId {
    /// `event_types` has the type for a connection, and that for a group.
    pub(crate) fn create_event(self, event_types: [EventType; 2]) -> Event {
        match self {
            Self::Connection(key) => Event::new(event_types[0], key, 0),
            Self::Group(id) => Event::new(event_types[1], 0, id),
        }
    }
}

impl Hub {
    pub(crate) fn allocate_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub(crate) fn push_event(&mut self, event: Event) {
        self.queue.push_back(QueueItem::Event(event));
    }

    /// The unit that the connection `key` is saved with.
    pub(crate) fn find_unit(&self, key: u64) -> UnitId {
        let group = self
            .connections
            .get(&key)
            .and_then(|entry| entry.queues.group);
        group.map_or(UnitId::Connection(key), UnitId::Group)
    }

    pub(crate) fn get_unit(&mut self, id: UnitId) -> Option<&mut Unit> {
        match id {
            UnitId::Connection(key) => (self.connections.get_mut(&key))
                .filter(|entry| entry.queues.group.is_none() && !entry.is_closed)
                .map(|entry| &mut entry.unit),
            UnitId::Group(id) => self.groups.get_mut(&id).map(|entry| &mut entry.unit),
        }
    }

    pub(crate) fn get_saved_state(&mut self, id: UnitId) -> Option<&ProgramState> {
        match &self.get_unit(id)?.phase {
            Phase::Saved { state, .. } => Some(state),
            _ => None,
        }
    }

    pub(crate) fn record_state_size(&mut self, id: UnitId, size: usize) {
        self.latest_state_sizes[usize::from(matches!(id, UnitId::Group(_)))] = size;
    }

    /// A drain asks for many small states at once, and for large ones in turn. Without a guess before
    /// the save, each large unit would stall while it waits for its turn.
    pub(crate) fn estimate_state_size(&mut self, id: UnitId) -> usize {
        let latest_size = self.latest_state_sizes[usize::from(matches!(id, UnitId::Group(_)))];
        match self.get_unit(id).map(|unit| &unit.phase) {
            Some(Phase::Saved { state, .. }) => state.bytes.len(),
            Some(_) => latest_size,
            None => 0,
        }
    }

    pub(crate) fn list_keys(&self, id: UnitId) -> Vec<u64> {
        match id {
            UnitId::Connection(key) => vec![key],
            UnitId::Group(id) => (self.groups.get(&id).into_iter())
                .flat_map(|group| group.member_keys.iter().copied())
                .collect(),
        }
    }

    /// Runs `action` on the queues of `connection`, exchanges them with it, and announces new input.
    pub(crate) fn serve_connection(
        &mut self,
        connection: &mut dyn Connection,
        action: impl FnOnce(&mut Queues, &mut dyn Connection),
    ) {
        let key = connection.key().to_bits();
        let Some(entry) = self.connections.get_mut(&key) else {
            return;
        };
        let previous_count = entry.queues.count_inputs();
        action(&mut entry.queues, connection);
        entry.queues.exchange(connection);
        entry.info = ConnectionInfo::new(connection);
        if let Some(serial) = entry.input_serial {
            let new_inputs = previous_count..entry.queues.count_inputs();
            (self.queue).extend(new_inputs.map(|_| QueueItem::Input { key, serial }));
        }
    }

    pub(crate) fn set_preparing(&mut self, id: UnitId, is_preparing: bool) {
        if let Some(unit) = self.get_unit(id) {
            unit.is_preparing = is_preparing;
            match is_preparing {
                true => self.request_save(id),
                false => self.resume_unit(id),
            }
        }
    }

    /// Asks the program to save a running unit, if the node waits for that.
    pub(crate) fn request_save(&mut self, id: UnitId) {
        let serial = self.allocate_serial();
        if let Some(unit) = self.get_unit(id)
            && unit.is_preparing
            && matches!(unit.phase, Phase::Running)
        {
            let is_delivered = false;
            unit.phase = Phase::Requested {
                serial,
                is_delivered,
            };
            (self.queue).push_back(QueueItem::SaveRequest { unit: id, serial });
        }
    }

    /// Withdraws the unit's save request, or gives its saved state back to the program.
    pub(crate) fn resume_unit(&mut self, id: UnitId) {
        let phase = self
            .get_unit(id)
            .map(|unit| std::mem::take(&mut unit.phase));
        if let Some(Phase::Saved { state, .. }) = phase {
            self.restore_unit(id, state);
        }
    }

    pub(crate) fn restore_unit(&mut self, id: UnitId, state: ProgramState) {
        self.record_state_size(id, state.bytes.len());
        self.push_event(Event {
            code: state.version.into(),
            data: state.bytes,
            ..id.create_event([EventType::RestoreConnection, EventType::RestoreGroup])
        });
        let serial = self.allocate_serial();
        for key in self.list_keys(id) {
            if let Some(entry) = self.connections.get_mut(&key) {
                entry.input_serial = Some(serial);
                let inputs = 0..entry.queues.count_inputs();
                (self.queue).extend(inputs.map(|_| QueueItem::Input { key, serial }));
            }
        }
    }

    /// Forgets a connection that has left the worker `worker_index`, and its group. Another worker of
    /// this node may have activated it already, and the entries are then that worker's.
    pub(crate) fn remove_moved_connection(&mut self, key: u64, worker_index: usize) {
        if let Entry::Occupied(entry) = self.connections.entry(key)
            && entry.get().worker_index == worker_index
            && let Some(id) = entry.remove().queues.group
        {
            self.groups.remove(&id);
        }
    }

    pub(crate) fn add_member(&mut self, id: u64, name: &str, key: u64) {
        self.set_preparing(UnitId::Connection(key), false);
        self.resume_unit(UnitId::Group(id));
        if !self.groups.contains_key(&id) {
            self.push_event(Event::new(EventType::GroupCreated, 0, id).with_data(name.as_bytes()));
        }
        self.groups.entry(id).or_default().member_keys.insert(key);
        (self.connections.entry(key)).and_modify(|entry| entry.queues.group = Some(id));
        self.push_event(Event::new(EventType::Joined, key, id));
        self.request_save(UnitId::Group(id));
    }

    pub(crate) fn remove_member(&mut self, id: u64, key: u64) {
        if !(self.groups.get(&id)).is_some_and(|group| group.member_keys.contains(&key)) {
            return;
        }
        self.resume_unit(UnitId::Group(id));
        (self.connections.entry(key)).and_modify(|entry| entry.queues.group = None);
        self.push_event(Event::new(EventType::Left, key, id));
        let member_keys = &mut self.groups.entry(id).or_default().member_keys;
        member_keys.remove(&key);
        if member_keys.is_empty() {
            self.groups.remove(&id);
            self.push_event(Event::new(EventType::GroupEnded, 0, id));
        }
        self.request_save(UnitId::Group(id));
    }
}
