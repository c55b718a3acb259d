//! The packets whose owner is not known yet. They outlast failed lookups, because the owner may
//! return from a pause.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use quic_handoff_types::{ConnectionKey, Instant};

use super::Search;
use crate::config::LocatorConfig;

/// The least that a packet counts against the byte limit, which so bounds the keys too.
const MIN_PACKET_COST: usize = 256;

struct HeldPacket<P> {
    packet: P,
    cost: usize,
    /// See [`Search::is_reset`].
    is_reset: bool,
}

struct Entry<P> {
    /// In order of arrival.
    packets: VecDeque<HeldPacket<P>>,
    search: Search,
    /// Whether the connection has probably ended.
    has_failed: bool,
    expires_at: Instant,
}

/// The highest rank loses its oldest packet first. Each key so keeps its newest packet longest,
/// whose acknowledgment tells the client at once that the others are lost.
type EvictionRank = (bool, usize, Reverse<Instant>, ConnectionKey);

impl<P> Entry<P> {
    fn compute_rank(&self, key: ConnectionKey) -> EvictionRank {
        let packet_count = self.packets.len();
        (self.has_failed, packet_count, Reverse(self.expires_at), key)
    }
}

pub(super) struct Backlog<P> {
    entries: BTreeMap<ConnectionKey, Entry<P>>,
    expiries: BTreeSet<(Instant, ConnectionKey)>,
    ranks: BTreeSet<EvictionRank>,
    total_cost: usize,
}

impl<P> Backlog<P> {
    pub(super) fn new() -> Self {
        Self {
            entries: BTreeMap::new(),
            expiries: BTreeSet::new(),
            ranks: BTreeSet::new(),
            total_cost: 0,
        }
    }

    pub(super) fn contains(&self, key: ConnectionKey) -> bool {
        self.entries.contains_key(&key)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The packets that were not answered with a reset, those of the key with the newest packet first.
    pub(super) fn into_packets(self) -> Vec<P> {
        let mut entries = Vec::from_iter(self.entries.into_values());
        entries.sort_by_key(|entry| Reverse(entry.expires_at));
        (entries.into_iter().flat_map(|entry| entry.packets))
            .filter(|held| !held.is_reset)
            .map(|held| held.packet)
            .collect()
    }

    pub(super) fn next_timeout(&self) -> Instant {
        (self.expiries.first()).map_or(Instant::NEVER, |first| first.0)
    }

    /// Holds `packet`, and returns the number of packets that are lost to the byte limit.
    pub(super) fn insert(
        &mut self,
        now: Instant,
        (key, search): (ConnectionKey, Search),
        (packet, size): (P, usize),
        has_failed: bool,
        config: &LocatorConfig,
    ) -> u64 {
        let (cost, is_reset) = (size.max(MIN_PACKET_COST), search.is_reset);
        let mut packets = self.detach(key).map(|it| it.packets).unwrap_or_default();
        packets.push_back(HeldPacket {
            packet,
            cost,
            is_reset,
        });
        self.total_cost += cost;
        let entry = Entry {
            packets,
            search,
            has_failed: has_failed || is_reset,
            expires_at: now + config.packet_lifetime,
        };
        self.attach(key, entry);
        let mut lost_count = 0;
        while self.total_cost > config.max_lookup_bytes
            && let Some(&(.., key)) = self.ranks.last()
            && let Some(mut entry) = self.detach(key)
        {
            lost_count += self.release_packets(entry.packets.pop_front());
            self.attach(key, entry);
        }
        lost_count
    }

    /// Notes that no owner of `key` has answered, which confirms the resets of its packets.
    pub(super) fn record_failure(&mut self, key: ConnectionKey) {
        if let Some(mut entry) = self.detach(key) {
            let reset_packets: VecDeque<_>;
            (reset_packets, entry.packets) = entry.packets.into_iter().partition(|it| it.is_reset);
            self.release_packets(reset_packets);
            (entry.has_failed, entry.search.is_reset) = (true, false);
            self.attach(key, entry);
        }
    }

    /// Removes the packets of `key`, oldest first.
    pub(super) fn take_packets(&mut self, key: ConnectionKey) -> impl Iterator<Item = P> + use<P> {
        let packets = self.detach(key).map(|it| it.packets).unwrap_or_default();
        self.total_cost -= packets.iter().map(|held| held.cost).sum::<usize>();
        packets.into_iter().map(|held| held.packet)
    }

    /// The lookups that would deliver the packets, those with the newest packet first.
    pub(super) fn list_searches(&self) -> Vec<(ConnectionKey, Search)> {
        let keys = self.expiries.iter().rev().map(|(_, key)| key);
        keys.map(|key| (*key, self.entries[key].search)).collect()
    }

    /// Removes the keys whose newest packet has reached its lifetime. Returns the number of lost packets.
    pub(super) fn remove_expired(&mut self, now: Instant) -> u64 {
        let mut lost_count = 0;
        while let Some(&(expires_at, key)) = self.expiries.first()
            && expires_at <= now
            && let Some(entry) = self.detach(key)
        {
            lost_count += self.release_packets(entry.packets);
        }
        lost_count
    }

    /// Returns how many of `packets` were not answered with a reset.
    fn release_packets(&mut self, packets: impl IntoIterator<Item = HeldPacket<P>>) -> u64 {
        let mut lost_count = 0;
        for held in packets {
            self.total_cost -= held.cost;
            lost_count += u64::from(!held.is_reset);
        }
        lost_count
    }

    /// Takes the entry out of the indexes. Its packets still count in `total_cost`.
    fn detach(&mut self, key: ConnectionKey) -> Option<Entry<P>> {
        let entry = self.entries.remove(&key)?;
        self.expiries.remove(&(entry.expires_at, key));
        self.ranks.remove(&entry.compute_rank(key));
        Some(entry)
    }

    fn attach(&mut self, key: ConnectionKey, mut entry: Entry<P>) {
        if !entry.packets.is_empty() {
            if entry.packets.capacity() > 4 * entry.packets.len() {
                entry.packets.shrink_to(2 * entry.packets.len());
            }
            self.expiries.insert((entry.expires_at, key));
            self.ranks.insert(entry.compute_rank(key));
            self.entries.insert(key, entry);
        }
    }
}
