//! Loads connections into the CPU cache before they run.
//!
//! With thousands of connections, each one has left the cache by its next packet. Its state is a
//! chain of pointers: table entry, transport, keys and queues, send buffers. Following each link for
//! a whole group of connections lets their cache misses overlap (`journal/data-path.md`).

use quic_handoff_application::Application;
use quic_handoff_transport::{LazyConnection, prefetch_value};
use quic_handoff_types::ConnectionKey;
use smallvec::SmallVec;

use super::table::{ConnectionTable, Phase};
use super::{Core, Slot};

/// The most connections that are prefetched together. Their state fits in the L1 cache.
pub(crate) const PREFETCH_GROUP_SIZE: usize = 8;

pub(crate) type PrefetchGroup<T> = SmallVec<[T; PREFETCH_GROUP_SIZE]>;

impl<A: Application> Core<A> {
    #[inline]
    pub(crate) fn prefetch_connections(&self, slots: &[Slot], is_receiving: bool) {
        for &slot in slots {
            if let Some(entry) = self.timers.get_entry(slot) {
                prefetch_value(entry);
            }
        }
        self.table.prefetch_connections(slots, is_receiving);
    }

    /// Prefetches the next scheduled connections. After a large fan-out they have left the cache.
    #[inline]
    pub(super) fn prefetch_scheduled(&self) {
        let slots = self.run_queue.iter().take(PREFETCH_GROUP_SIZE);
        self.prefetch_connections(&slots.collect::<PrefetchGroup<_>>(), false);
    }
}

impl<State> ConnectionTable<State> {
    /// Prefetches the entries and transports that a loop over `keys` reaches from `index` on.
    pub(crate) fn prefetch_members(&self, keys: &[ConnectionKey], index: usize) {
        let find_slot = |distance| self.find_by_key(*keys.get(index + distance)?);
        find_slot(PREFETCH_GROUP_SIZE).inspect(|slot| self.prefetch_entry(*slot));
        if let Some(entry) = find_slot(PREFETCH_GROUP_SIZE / 2).and_then(|slot| self.get(slot))
            && let Phase::Running(connection, _) = &entry.phase
        {
            connection.prefetch();
            entry
                .metadata
                .protection
                .iter()
                .for_each(|it| it.prefetch());
        }
    }

    /// Prefetches what an application needs to write to the connections `keys`.
    #[inline]
    pub(crate) fn prefetch_for_writing(&self, keys: &[ConnectionKey]) {
        let slots = keys.iter().filter_map(|key| self.find_by_key(*key));
        self.prefetch_connections(&slots.collect::<PrefetchGroup<_>>(), false);
    }

    #[inline]
    fn prefetch_connections(&self, slots: &[Slot], is_receiving: bool) {
        slots.iter().for_each(|&slot| self.prefetch_entry(slot));
        let connections = slots
            .iter()
            .filter_map(|&slot| match &self.get(slot)?.phase {
                Phase::Running(connection, _) => Some(connection),
                Phase::Suspended(_) => None,
            });
        connections.clone().for_each(LazyConnection::prefetch);
        let protections = slots
            .iter()
            .filter_map(|&slot| self.get(slot)?.metadata.protection.as_ref());
        protections.for_each(|protection| protection.prefetch());
        for connection in connections.clone() {
            connection.prefetch_allocations(is_receiving);
        }
        connections.for_each(LazyConnection::prefetch_buffers);
    }
}
