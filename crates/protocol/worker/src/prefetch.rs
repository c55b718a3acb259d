//! Loads connections into the CPU cache before they run.
//!
//! With thousands of connections, each one has left the cache by its next packet. Its state is a
//! chain of pointers: table entry, transport, keys and queues, send buffers. Following each link for
//! a whole group of connections lets their cache misses overlap (`journal/data-path.md`).

use quic_handoff_application::Application;
use quic_handoff_routing::DecodedId;
use quic_handoff_transport::{Connection, prefetch_value};
use quic_handoff_types::ConnectionKey;
use smallvec::SmallVec;

use super::Worker;
use super::core::Core;
use super::table::{ConnectionTable, Phase, Slot};

/// The most connections that are prefetched together. Their state fits in the L1 cache.
pub(crate) const PREFETCH_GROUP_SIZE: usize = 8;

type PrefetchGroup<T> = SmallVec<[T; PREFETCH_GROUP_SIZE]>;

impl<A: Application> Worker<A> {
    /// Calls `handle_item` with each item and the decoded ID of its client datagram, if it has one,
    /// after prefetching that connection.
    #[inline]
    pub(super) fn handle_with_prefetch<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        get_client_datagram: impl Fn(&T) -> Option<&[u8]>,
        mut handle_item: impl FnMut(&mut Self, T, Option<DecodedId>),
    ) {
        let mut items = items.into_iter().peekable();
        while items.peek().is_some() {
            let mut group = PrefetchGroup::new();
            for item in items.by_ref().take(PREFETCH_GROUP_SIZE) {
                let id = get_client_datagram(&item).and_then(|bytes| self.core.decode_id(bytes));
                group.push((item, id));
            }
            // In a loop of their own, the cache misses of the lookups overlap too.
            let slots: PrefetchGroup<_> = (group.iter())
                .filter_map(|(_, id)| self.core.table.find_by_key(id.as_ref()?.key))
                .collect();
            self.core.prefetch_connections(&slots, true);
            for (item, id) in group.drain(..) {
                handle_item(self, item, id);
            }
        }
    }
}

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
    pub(super) fn prefetch_members(&self, keys: &[ConnectionKey], index: usize) {
        let find_slot = |distance| self.find_by_key(*keys.get(index + distance)?);
        find_slot(PREFETCH_GROUP_SIZE).inspect(|slot| self.prefetch_entry(*slot));
        if let Some(entry) = find_slot(PREFETCH_GROUP_SIZE / 2).and_then(|slot| self.get(slot))
            && let Phase::Running(connection, _) = &entry.phase
        {
            connection.prefetch();
        }
    }

    /// Prefetches what an application needs to write to the connections `keys`.
    #[inline]
    pub(super) fn prefetch_for_writing(&self, keys: &[ConnectionKey]) {
        let slots = keys.iter().filter_map(|key| self.find_by_key(*key));
        self.prefetch_connections(&slots.collect::<PrefetchGroup<_>>(), false);
    }

    #[inline]
    fn prefetch_connections(&self, slots: &[Slot], is_receiving: bool) {
        slots.iter().for_each(|&slot| self.prefetch_entry(slot));
        let connections = slots
            .iter()
            .filter_map(|&slot| match &self.get(slot)?.phase {
                Phase::Running(connection, _) => Some(&**connection),
                Phase::Suspended(_) => None,
            });
        connections.clone().for_each(Connection::prefetch);
        for connection in connections.clone() {
            connection.prefetch_allocations(is_receiving);
        }
        connections.for_each(Connection::prefetch_buffers);
    }
}
