//! The connections of one worker, by slot, connection key and initial destination ID.

use std::collections::HashMap;
use std::time::Duration;

use quic_handoff_transport::{LazyConnection, prefetch_value};
use quic_handoff_types::{
    ChunkedVec, ClientResponse, ConnectionId, ConnectionKey, Instant, ShardedMap, WorkerId,
};
use quic_handoff_worker_messages::WorkerLimits;

use super::Slot;
use super::metadata::Metadata;
use super::quota::Quotas;
use super::recent_ids::RecentIds;
use super::reset_index::ResetIndex;
use super::searches::{MovingConnection, Searches};
use crate::packet::HeldPackets;

pub(crate) struct ConnectionTable<State> {
    entries: ChunkedVec<Option<Entry<State>>>,
    free_slots: Vec<Slot>,
    /// A bit for each slot that has an entry. A pass over a table that a drain has emptied reads only these.
    occupancy: ChunkedVec<u64>,
    /// Nodes draw connection keys at random, so a fast hash is safe.
    slots_by_key: ShardedMap<ConnectionKey, Slot>,
    /// Clients choose these IDs, so the hash is keyed.
    slots_by_initial_id: HashMap<ConnectionId, Slot>,
    /// The initial IDs of the latest completed handshakes.
    pub(crate) completed_initial_ids: RecentIds<()>,
    /// The connection keys of the latest handshakes that were frozen or prepared here.
    pub(crate) moving_initial_ids: RecentIds<ConnectionKey>,
    /// The last responses of the latest connections that the server closed after a handoff, before
    /// their clients had confirmed it. Their source can ask after the closing period.
    pub(crate) unconfirmed_closes: RecentIds<ClientResponse, ConnectionKey>,
    counts: [usize; Category::COUNT],
    pub(crate) quotas: Quotas,
    pub(crate) resets: ResetIndex,
    pub(crate) searches: Searches,
}

/// The states that the table counts.
#[derive(Clone, Copy)]
pub(crate) enum Category {
    Handshaking,
    Established,
    Closed,
    Frozen,
    Committed,
    Prepared,
}

impl Category {
    const COUNT: usize = Self::Prepared as usize + 1;
}

pub(crate) struct Entry<State> {
    pub(crate) metadata: Metadata,
    pub(crate) phase: Phase<State>,
}

pub(crate) enum Phase<State> {
    Running(LazyConnection, ApplicationSession<State>),
    Suspended(Suspended),
}

/// The application's part of a running connection.
pub(crate) enum ApplicationSession<State> {
    Handshaking { initial_id: ConnectionId },
    Established(State),
    Closed,
}

/// Stands for a connection that a handoff batch owns, and holds its input.
pub(crate) struct Suspended {
    pub(crate) owner: Owner,
    pub(crate) held: HeldPackets,
    /// Whether the connection needs new IDs if it resumes here.
    pub(crate) must_rotate_ids: bool,
    /// See [`LazyConnection::get_id_config`].
    pub(crate) id_config: Option<u8>,
    /// Present on the source of an established connection.
    pub(crate) moving: Option<Box<MovingConnection>>,
}

/// The worker that may run a suspended connection next.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Owner {
    /// This one, which has frozen it.
    Local,
    /// The source that offers it.
    Source,
    /// The target that it is committed to, which also gets its input.
    Target(WorkerId),
}

impl<State> ConnectionTable<State> {
    pub(super) fn new(limits: WorkerLimits) -> Self {
        Self {
            entries: ChunkedVec::default(),
            free_slots: Vec::new(),
            occupancy: ChunkedVec::default(),
            slots_by_key: ShardedMap::default(),
            slots_by_initial_id: HashMap::new(),
            completed_initial_ids: RecentIds::new(),
            moving_initial_ids: RecentIds::new(),
            unconfirmed_closes: RecentIds::new(),
            counts: [0; Category::COUNT],
            quotas: Quotas::new(limits),
            resets: ResetIndex::default(),
            searches: Searches::default(),
        }
    }

    pub(crate) fn len(&self) -> usize {
        self.slots_by_key.len()
    }

    /// One more than the highest slot.
    pub(crate) fn count_slots(&self) -> Slot {
        (self.len() + self.free_slots.len()) as Slot
    }

    pub(crate) fn count(&self, category: Category) -> usize {
        self.counts[category as usize]
    }

    #[inline]
    pub(crate) fn find_by_key(&self, key: ConnectionKey) -> Option<Slot> {
        self.slots_by_key.get(&key).copied()
    }

    pub(crate) fn find_by_initial_id(&self, id: &[u8]) -> Option<Slot> {
        (self.slots_by_initial_id.get(&ConnectionId::new(id)?)).copied()
    }

    /// Whether a handshake with the initial destination ID `id` is here, or has recently moved.
    pub(crate) fn has_initial_id(&self, id: &[u8]) -> bool {
        self.find_by_initial_id(id).is_some() || self.moving_initial_ids.get(id).is_some()
    }

    pub(crate) fn list_handshakes(&self) -> Vec<Slot> {
        let is_handshake =
            |entry: &Entry<State>| matches!(entry.phase.classify(), Category::Handshaking);
        let handshakes = self.iter().filter(|(_, entry)| is_handshake(entry));
        handshakes.map(|(slot, _)| slot).collect()
    }

    /// A handshake that moved here can have the initial ID of one that a retransmission started here.
    fn remove_initial_id(&mut self, id: &ConnectionId, slot: Slot) {
        if self.slots_by_initial_id.get(id) == Some(&slot) {
            self.slots_by_initial_id.remove(id);
        }
    }

    #[inline]
    pub(super) fn prefetch_entry(&self, slot: Slot) {
        self.entries
            .get(slot as usize)
            .inspect(|entry| prefetch_value(*entry));
    }

    #[inline]
    pub(crate) fn get(&self, slot: Slot) -> Option<&Entry<State>> {
        self.entries.get(slot as usize)?.as_ref()
    }

    #[inline]
    pub(crate) fn get_mut(&mut self, slot: Slot) -> Option<&mut Entry<State>> {
        self.entries.get_mut(slot as usize)?.as_mut()
    }

    /// The parts of the connection in `slot`, unless it is suspended.
    #[inline]
    pub(crate) fn get_running(
        &mut self,
        slot: Slot,
    ) -> Option<(
        &mut Metadata,
        &mut LazyConnection,
        &mut ApplicationSession<State>,
    )> {
        let Entry { metadata, phase } = self.get_mut(slot)?;
        match phase {
            Phase::Running(connection, session) => Some((metadata, connection, session)),
            Phase::Suspended(_) => None,
        }
    }

    /// The transport of the connection `key`, unless it is suspended.
    pub(crate) fn get_transport(&self, key: ConnectionKey) -> Option<&LazyConnection> {
        match &self.get(self.find_by_key(key)?)?.phase {
            Phase::Running(connection, _) => Some(connection),
            Phase::Suspended(_) => None,
        }
    }

    #[inline]
    pub(super) fn update_reset_tokens(&mut self, slot: Slot) {
        if let Some(entry) = &mut self.entries[slot as usize]
            && let Phase::Running(connection, _) = &mut entry.phase
        {
            connection.report_reset_tokens(|tokens| self.resets.replace_tokens(slot, tokens));
        }
    }

    pub(crate) fn get_by_key(&mut self, key: ConnectionKey) -> Option<&mut Entry<State>> {
        self.get_mut(self.find_by_key(key)?)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Slot, &Entry<State>)> {
        let slots = (0..).zip(self.occupancy.iter()).flat_map(|(index, &bits)| {
            std::iter::successors(Some(bits), |bits| Some(bits & bits.wrapping_sub(1)))
                .take_while(|&bits| bits != 0)
                .map(move |bits| index * 64 + bits.trailing_zeros())
        });
        slots.filter_map(|slot| Some((slot, self.get(slot)?)))
    }

    /// Allocates what `count` further entries need.
    pub(crate) fn reserve_slots(&mut self, count: usize) {
        while self.free_slots.len() < count {
            self.free_slots.push(self.entries.push(None) as Slot);
        }
    }

    /// Adds an entry whose key is not in the table.
    pub(crate) fn insert(&mut self, entry: Entry<State>) -> Slot {
        let slot = self
            .free_slots
            .pop()
            .unwrap_or_else(|| self.entries.push(None) as Slot);
        let replaced = self.slots_by_key.insert(entry.metadata.key, slot);
        assert!(replaced.is_none(), "duplicate key {}", entry.metadata.key);
        *self.occupancy.get_or_extend(slot as usize / 64) |= 1 << (slot % 64);
        self.quotas.charge_slot();
        self.store_entry(slot, entry);
        slot
    }

    /// Removes an entry. Its timer and its turn in the queue may remain, which is harmless.
    pub(crate) fn remove(&mut self, slot: Slot) -> Option<Entry<State>> {
        let entry = self.take_entry(slot)?;
        self.free_slots.push(slot);
        self.occupancy[slot as usize / 64] &= !(1 << (slot % 64));
        self.quotas.release_slot();
        self.slots_by_key.remove(&entry.metadata.key);
        Some(entry)
    }

    /// Adds `entry`, in the slot of the entry with its key if there is one. Returns that entry too.
    pub(crate) fn replace(&mut self, entry: Entry<State>) -> (Slot, Option<Entry<State>>) {
        let Some(slot) = self.find_by_key(entry.metadata.key) else {
            return (self.insert(entry), None);
        };
        let previous = self.take_entry(slot);
        self.store_entry(slot, entry);
        (slot, previous)
    }

    fn store_entry(&mut self, slot: Slot, entry: Entry<State>) {
        if let Phase::Running(connection, session) = &entry.phase {
            self.quotas.charge_running();
            if let ApplicationSession::Handshaking { initial_id } = session {
                self.slots_by_initial_id.insert(*initial_id, slot);
                self.quotas.set_half_open(slot, true);
            } else {
                (self.quotas).charge_address(slot, connection.client_address());
            }
        }
        self.counts[entry.phase.classify() as usize] += 1;
        self.entries[slot as usize] = Some(entry);
    }

    fn take_entry(&mut self, slot: Slot) -> Option<Entry<State>> {
        let entry = self.entries.get_mut(slot as usize)?.take()?;
        self.counts[entry.phase.classify() as usize] -= 1;
        if let Phase::Running(_, session) = &entry.phase {
            self.quotas.release_running(slot);
            self.resets.remove_slot(slot);
            if let ApplicationSession::Handshaking { initial_id } = session {
                self.remove_initial_id(initial_id, slot);
            }
        }
        Some(entry)
    }

    /// Replaces the session of a running connection, and returns the previous one.
    pub(super) fn replace_session(
        &mut self,
        slot: Slot,
        replacement: ApplicationSession<State>,
    ) -> Option<ApplicationSession<State>> {
        let (_, _, session) = self.get_running(slot)?;
        let category = replacement.classify();
        let is_established = matches!(replacement, ApplicationSession::Established(_));
        let previous = std::mem::replace(session, replacement);
        self.counts[category as usize] += 1;
        self.counts[previous.classify() as usize] -= 1;
        if let ApplicationSession::Handshaking { initial_id } = &previous {
            self.remove_initial_id(initial_id, slot);
            if is_established {
                self.completed_initial_ids.insert(*initial_id, ());
            }
        }
        Some(previous)
    }

    /// Starts to hold the input of a connection that a batch owns. Returns its previous entry.
    pub(crate) fn suspend(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        epoch: u64,
        owner: Owner,
        held: HeldPackets,
        id_config: Option<u8>,
    ) -> Option<Entry<State>> {
        let moving = self
            .get_by_key(key)
            .and_then(|entry| match &mut entry.phase {
                Phase::Running(connection, ApplicationSession::Established(_)) => {
                    Some(Box::new(MovingConnection {
                        key,
                        epoch,
                        client_address: connection.client_address(),
                        age: entry.metadata.compute_age(now),
                    }))
                }
                Phase::Running(..) => None,
                Phase::Suspended(suspended) => suspended.moving.take(),
            });
        let suspended = Suspended {
            moving,
            owner,
            held,
            must_rotate_ids: false,
            id_config,
        };
        let entry = Entry {
            metadata: Metadata::new(key, epoch, now, Duration::ZERO),
            phase: Phase::Suspended(suspended),
        };
        self.replace(entry).1
    }

    /// The stand-in of the connection `key`, if a batch owns it.
    pub(crate) fn get_suspended(&mut self, key: ConnectionKey) -> Option<&mut Suspended> {
        match &mut self.get_by_key(key)?.phase {
            Phase::Suspended(suspended) => Some(suspended),
            Phase::Running(..) => None,
        }
    }

    /// Takes the input that is held for `key`. The caller must then replace its entry.
    pub(crate) fn take_held_packets(&mut self, key: ConnectionKey) -> HeldPackets {
        (self.get_suspended(key))
            .map_or_else(HeldPackets::default, |it| std::mem::take(&mut it.held))
    }

    /// Stops holding input for `key`, and returns what was held.
    pub(crate) fn remove_suspended(&mut self, key: ConnectionKey) -> Suspended {
        let slot = self.find_by_key(key);
        match slot
            .and_then(|slot| self.remove(slot))
            .map(|entry| entry.phase)
        {
            Some(Phase::Suspended(suspended)) => {
                if let Some(connection) = &suspended.moving {
                    self.searches.record_departure(connection);
                }
                suspended
            }
            _ => Suspended {
                moving: None,
                id_config: None,
                owner: Owner::Local,
                held: HeldPackets::default(),
                must_rotate_ids: false,
            },
        }
    }

    pub(crate) fn is_established(&mut self, key: ConnectionKey) -> bool {
        let running = (self.find_by_key(key)).and_then(|slot| self.get_running(slot));
        matches!(running, Some((_, _, ApplicationSession::Established(_))))
    }

    /// Whether the connection `key` is running, established and has not ended.
    pub(crate) fn is_open(&mut self, key: ConnectionKey) -> bool {
        let running = (self.find_by_key(key)).and_then(|slot| self.get_running(slot));
        running.is_some_and(|(metadata, connection, _)| {
            connection.is_established() && metadata.close_state.is_none()
        })
    }
}

impl<State> Phase<State> {
    pub(crate) fn classify(&self) -> Category {
        match self {
            Self::Running(_, session) => session.classify(),
            Self::Suspended(suspended) => match suspended.owner {
                Owner::Local => Category::Frozen,
                Owner::Target(_) => Category::Committed,
                Owner::Source => Category::Prepared,
            },
        }
    }
}

impl<State> ApplicationSession<State> {
    fn classify(&self) -> Category {
        match self {
            Self::Handshaking { .. } => Category::Handshaking,
            Self::Established(_) => Category::Established,
            Self::Closed => Category::Closed,
        }
    }
}
