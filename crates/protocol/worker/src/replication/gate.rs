//! Holds output until the standby has the entry that it depends on.

use std::collections::VecDeque;
use std::net::SocketAddr;

use quic_handoff_directory::GroupId;
use quic_handoff_routing::IngressId;
use quic_handoff_types::{ConnectionKey, Ecn, Purpose, WorkerId};

use super::EntryNumber;

/// Further datagrams are dropped, and clients see a loss. It is about 50 ms at 10 Gbit/s.
const MAX_HELD_BYTES: usize = 64 << 20;
/// A released batch of up to this capacity is used again.
const MAX_SPARE_BYTES: usize = 1 << 20;

pub(crate) struct HeldDatagram {
    pub(crate) key: ConnectionKey,
    pub(crate) destination: SocketAddr,
    pub(crate) ingress: Option<IngressId>,
    pub(crate) ecn: Ecn,
    pub(crate) purpose: Purpose,
    pub(crate) length: usize,
}

/// Output that is not for a client.
pub(crate) enum Effect {
    /// `Notice::Committed` for this connection, or `Group::handle_commit` for this group.
    Notice(ConnectionKey),
    /// The next step of this connection's join.
    Join(ConnectionKey),
    /// The end of a group frees its name. Before the commit, a takeover would revive the group.
    GroupEnd(GroupId),
    /// Replaces a `GroupEnd` whose entry the standby may lack.
    GroupRelease(GroupId),
    /// A message of the application's message queue, or an answer to one.
    Message(WorkerId, Vec<u8>),
}

/// The output that waits for one entry.
#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) datagrams: Vec<HeldDatagram>,
    /// The concatenated bytes of `datagrams`.
    pub(crate) bytes: Vec<u8>,
    effects: Vec<Effect>,
}

#[derive(Default)]
pub(crate) struct OutputGate {
    /// The first batch waits for the entry after `released_entry`.
    batches: VecDeque<Batch>,
    spare_batches: Vec<Batch>,
    released_entry: EntryNumber,
    committed_entry: EntryNumber,
    held_bytes: usize,
    discard_count: u64,
    pub(crate) released_effects: VecDeque<Effect>,
}

impl OutputGate {
    /// Whether the output of `entry` has left, so that later output may follow it.
    #[inline]
    pub(crate) fn is_released(&self, entry: EntryNumber) -> bool {
        entry <= self.released_entry
    }

    #[inline]
    pub(crate) fn released_entry(&self) -> EntryNumber {
        self.released_entry
    }

    /// How often [`Self::discard_output`] has been called.
    #[inline]
    pub(super) fn discard_count(&self) -> u64 {
        self.discard_count
    }

    pub(super) fn record_commit(&mut self, entry: EntryNumber) {
        self.committed_entry = self.committed_entry.max(entry);
    }

    /// Whether [`Self::pop_committed`] has anything to do.
    #[inline]
    pub(crate) fn has_committed_entry(&self) -> bool {
        self.released_entry < self.committed_entry
    }

    /// Holds a datagram for `entry`, which is not released. Returns `false` if there is no room.
    #[inline]
    pub(crate) fn hold_datagram(
        &mut self,
        entry: EntryNumber,
        datagram: HeldDatagram,
        bytes: &[u8],
    ) -> bool {
        let has_room = self.held_bytes < MAX_HELD_BYTES;
        if has_room {
            self.held_bytes += bytes.len();
            let batch = self.get_batch(entry);
            batch.datagrams.push(datagram);
            batch.bytes.extend_from_slice(bytes);
        }
        has_room
    }

    pub(super) fn hold_effect(&mut self, entry: EntryNumber, effect: Effect) {
        match self.is_released(entry) {
            true => self.released_effects.push_back(effect),
            false => self.get_batch(entry).effects.push(effect),
        }
    }

    #[inline]
    fn get_batch(&mut self, entry: EntryNumber) -> &mut Batch {
        let index = (entry - self.released_entry - 1) as usize;
        while self.batches.len() <= index {
            (self.batches).push_back(self.spare_batches.pop().unwrap_or_default());
        }
        &mut self.batches[index]
    }

    /// The next batch whose entry is committed. The caller sends its datagrams and recycles it.
    pub(crate) fn pop_committed(&mut self) -> Option<Batch> {
        self.has_committed_entry().then_some(())?;
        let Some(mut batch) = self.batches.pop_front() else {
            self.released_entry = self.committed_entry;
            return None;
        };
        self.released_entry += 1;
        self.held_bytes -= batch.bytes.len();
        self.released_effects.extend(batch.effects.drain(..));
        Some(batch)
    }

    pub(crate) fn recycle_batch(&mut self, mut batch: Batch) {
        if self.spare_batches.len() < 4 && batch.bytes.capacity() <= MAX_SPARE_BYTES {
            batch.datagrams.clear();
            batch.bytes.clear();
            self.spare_batches.push(batch);
        }
    }

    /// Drops the datagrams and messages whose entry is not released. A unit that stays gets its notices.
    pub(crate) fn discard_output(&mut self) {
        let effects = self.batches.drain(..).flat_map(|batch| batch.effects);
        (self.released_effects).extend(effects.filter_map(|effect| match effect {
            Effect::Message(..) => None,
            Effect::GroupEnd(id) => Some(Effect::GroupRelease(id)),
            _ => Some(effect),
        }));
        self.held_bytes = 0;
        self.discard_count += 1;
    }
}
