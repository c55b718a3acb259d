//! The newest packet of each key whose lookup has failed, for an owner that returns from a pause.
//!
//! Such an owner acknowledges the old packets in its socket, which inflates the client's probe
//! timeout by the pause. If the dropped packets fill the client's window, it sends nothing until
//! then. The acknowledgment of one later packet tells it at once that they are lost.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant};

use super::Search;

/// A connection outlives a pause of at most twice the default idle timeout.
const LIFETIME: Duration = Duration::from_secs(120);
const MAX_TOTAL_COST: usize = 4 << 20;

struct Entry<P> {
    packet: P,
    search: Search,
    cost: usize,
    time: Instant,
}

pub(super) struct LastPackets<P> {
    entries: BTreeMap<ConnectionKey, Entry<P>>,
    /// The keys, oldest first.
    queue: BTreeSet<(Instant, ConnectionKey)>,
    total_cost: usize,
}

impl<P> LastPackets<P> {
    pub(super) fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            queue: BTreeSet::new(),
            total_cost: 0,
        }
    }

    pub(super) fn insert(
        &mut self,
        time: Instant,
        (key, search): (ConnectionKey, Search),
        packet: P,
        cost: usize,
    ) {
        self.remove(key);
        self.entries.insert(
            key,
            Entry {
                packet,
                search,
                cost,
                time,
            },
        );
        self.queue.insert((time, key));
        self.total_cost += cost;
        self.remove_oldest(time);
    }

    pub(super) fn remove(&mut self, key: ConnectionKey) -> Option<P> {
        let entry = self.entries.remove(&key)?;
        self.queue.remove(&(entry.time, key));
        self.total_cost -= entry.cost;
        Some(entry.packet)
    }

    /// The lookups that would deliver the packets.
    pub(super) fn list_searches(&mut self, now: Instant) -> Vec<(ConnectionKey, Search)> {
        self.remove_oldest(now);
        (self.entries.iter().map(|(key, entry)| (*key, entry.search))).collect()
    }

    fn remove_oldest(&mut self, now: Instant) {
        while let Some(&(time, key)) = self.queue.first()
            && (self.total_cost > MAX_TOTAL_COST || time + LIFETIME <= now)
        {
            self.remove(key);
        }
    }
}
