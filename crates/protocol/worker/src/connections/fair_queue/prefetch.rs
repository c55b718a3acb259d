//! Loads the queue's state into the CPU cache before it is needed.
//!
//! A worker queues packets when it has no time to spare, so the queue's own cache misses would make
//! its backlog last (`journal/scheduling.md`).

use quic_handoff_application::Application;
use quic_handoff_transport::prefetch_value;

use super::{Class, find_flow};
use crate::connections::{Core, PREFETCH_GROUP_SIZE, Slot};

impl<A: Application> Core<A> {
    /// Prefetches what queueing a packet for each of `slots` needs.
    #[inline]
    pub(crate) fn prefetch_flows(&self, slots: &[Slot]) {
        (slots.iter()).for_each(|&slot| self.table.prefetch_entry(slot));
        (slots
            .iter()
            .filter_map(|&slot| find_flow(&self.table, slot)))
        .for_each(prefetch_value);
    }

    /// Prefetches the flows of the next group of turns, and the table entries of the group after it.
    #[inline]
    pub(super) fn prefetch_next_turns(&self, class: Class) {
        let mut slots = self.fair_queue.turns[class as usize].list_likely_slots();
        (slots.by_ref().take(PREFETCH_GROUP_SIZE))
            .filter_map(|slot| find_flow(&self.table, slot))
            .for_each(prefetch_value);
        (slots.take(PREFETCH_GROUP_SIZE)).for_each(|slot| self.table.prefetch_entry(slot));
    }

    /// Prefetches the connections in `slots`, and the first queued packet of each.
    #[inline]
    pub(super) fn prefetch_turns(&self, slots: &[Slot]) {
        let packets =
            (slots.iter()).filter_map(|&slot| find_flow(&self.table, slot)?.packets.front());
        packets.clone().for_each(prefetch_value);
        self.prefetch_connections(slots, true);
        packets.for_each(|packet| packet.prefetch_bytes());
    }
}
