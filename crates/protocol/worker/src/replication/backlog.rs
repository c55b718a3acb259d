//! The client packets that wait for the promotion of their connection.
//!
//! Reading a packet costs far less than a promotion. So a successor first reads all that has arrived, and
//! then promotes each connection with its packets, which one reply can answer.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

use crate::packet::{HeldPacket, HeldPackets, HoldBudget};

#[derive(Default)]
pub(crate) struct PromotionBacklog {
    packets: FxHashMap<ConnectionKey, HeldPackets>,
    budget: HoldBudget,
    /// In the order of their first packets. A key can outlive its packets.
    queue: VecDeque<ConnectionKey>,
    /// The keys whose replica was not allowed to run at its turn.
    blocked_keys: Vec<ConnectionKey>,
}

impl PromotionBacklog {
    /// Returns whether `packet` was within the limits.
    pub(crate) fn hold_packet(&mut self, key: ConnectionKey, packet: HeldPacket) -> bool {
        let entry = self.packets.entry(key);
        if matches!(entry, Entry::Vacant(_)) {
            self.queue.push_back(key);
        }
        self.budget.hold(entry.or_default(), packet)
    }

    /// Whether a connection waits for nothing but its turn.
    #[inline]
    pub(crate) fn has_queued_keys(&self) -> bool {
        !self.queue.is_empty()
    }

    /// The connection that has waited longest.
    pub(crate) fn pop_key(&mut self) -> Option<ConnectionKey> {
        std::iter::from_fn(|| self.queue.pop_front()).find(|key| self.packets.contains_key(key))
    }

    /// When the first packet of the next key reached the site.
    pub(crate) fn find_oldest_arrival(&self) -> Option<Instant> {
        let held = self.queue.iter().find_map(|key| self.packets.get(key))?;
        held.packets.first().map(HeldPacket::compute_arrival_time)
    }

    /// Keeps the packets of the popped `key` until [`Self::unblock_keys`].
    pub(crate) fn block_key(&mut self, key: ConnectionKey) {
        self.blocked_keys.push(key);
    }

    #[inline]
    pub(crate) fn unblock_keys(&mut self) {
        while let Some(key) = self.blocked_keys.pop() {
            self.queue.push_front(key);
        }
    }

    /// Removes the packets of `key`, in order of arrival.
    pub(crate) fn take_packets(&mut self, key: ConnectionKey) -> Vec<HeldPacket> {
        (self.packets.remove(&key)).map_or_else(Vec::new, |it| self.budget.release(it))
    }
}
