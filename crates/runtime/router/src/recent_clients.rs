//! Gets a crashed node's quiet clients their stateless reset.
//!
//! Only a packet can be answered with a reset, and a listening client sends none until its next
//! keep-alive. So once a connection is known to have ended, the router repeats the header of its
//! latest packet. These headers are a cache: without one, the client is reset at its next packet.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{IdFormat, IngressId};
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::{FxBuildHasher, FxHashMap};

/// A shard is resized, swept or searched within a fraction of a millisecond.
const SHARD_COUNT: usize = 64;
/// Fills a table of 4,096 entries, so a worker remembers 229,000 clients in 23 MB at most.
const MAX_SHARD_LENGTH: usize = 3_584;
/// The time between the sweeps of two shards. A silent client is forgotten after 16 to 32 s,
/// unless a verdict may follow and its shard has room.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// By this time after a router has a verdict, the nodes' workers have it too.
const SEARCH_DELAY: Duration = Duration::from_millis(50);
/// An overloaded node can lose a trigger, or get it before the verdict, so the search is repeated
/// after each of these delays. The total stays within QUIC's amplification limit of 3.
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(6)];
/// The least time between the searches of two shards, which keeps the resets from delaying other clients.
const SEARCH_INTERVAL: Duration = Duration::from_millis(1);
/// The same in a repetition, which few clients wait for. All routers then send to the restarted node at once.
const REPEATED_SEARCH_INTERVAL: Duration = Duration::from_millis(32);
/// The least time for each trigger. That is under half the rate at which one worker sends resets.
const TRIGGER_INTERVAL: Duration = Duration::from_micros(50);
/// The first byte and the connection ID.
const HEADER_LENGTH: usize = 1 + IdFormat::Encrypted.id_length();
/// A reset is shorter than its trigger. One byte less than this is long enough for every client.
const MAX_TRIGGER_LENGTH: usize = 44;
/// With this many fingerprints for each entry, at most 12% of the clients share a slot.
const FINGERPRINTS_PER_ENTRY: usize = 8;

struct Entry {
    ingress: IngressId,
    client_address: SocketAddr,
    header: [u8; HEADER_LENGTH],
    trigger_length: u8,
    trigger_count: u8,
    is_recently_used: bool,
}

#[derive(Default)]
struct Shard {
    entries: FxHashMap<ConnectionKey, Entry>,
    /// For each slot of keys, a hash of the ID and the path that were last recorded, or 0. Most packets
    /// repeat those, and this array stays in the cache, unlike the entries. Its length is a power of two.
    fingerprints: Vec<u16>,
}

pub(crate) struct RecentClients {
    shards: [Shard; SHARD_COUNT],
    /// The index of the next shard to sweep, and when.
    next_sweep: (usize, Instant),
    /// The same for a search in progress.
    next_search: Option<(usize, Instant)>,
    /// The number of finished searches since the latest verdict.
    search_count: usize,
    pub(crate) has_new_verdict: bool,
    /// Whether the clients that are silent may be those of a crashed node.
    pub(crate) may_await_verdict: bool,
}

impl RecentClients {
    pub(crate) fn new() -> Self {
        Self {
            shards: std::array::from_fn(|_| Shard::default()),
            next_sweep: Default::default(),
            next_search: None,
            search_count: 0,
            has_new_verdict: false,
            may_await_verdict: false,
        }
    }

    #[inline]
    pub(crate) fn record_datagram(
        &mut self,
        key: ConnectionKey,
        (ingress, client_address): (IngressId, SocketAddr),
        datagram: &[u8],
    ) {
        let shard = &mut self.shards[key.to_bits() as usize % SHARD_COUNT];
        let Some(&header) = datagram.first_chunk::<HEADER_LENGTH>() else {
            return;
        };
        let slot_count = ((shard.entries.len() + 1) * FINGERPRINTS_PER_ENTRY).next_power_of_two();
        if shard.fingerprints.len() < slot_count {
            shard.fingerprints.clear();
            shard.fingerprints.resize(slot_count, 0);
        }
        // Header protection makes the first byte differ between packets.
        let hash = FxBuildHasher.hash_one((&header[1..], ingress, client_address));
        let index = (key.to_bits() as usize / SHARD_COUNT) & (shard.fingerprints.len() - 1);
        let fingerprint = (hash as u16).max(1);
        if std::mem::replace(&mut shard.fingerprints[index], fingerprint) != fingerprint
            && (shard.entries.len() < MAX_SHARD_LENGTH || shard.entries.contains_key(&key))
        {
            let entry = Entry {
                ingress,
                client_address,
                header,
                trigger_length: datagram.len().min(MAX_TRIGGER_LENGTH) as u8,
                trigger_count: 0,
                is_recently_used: true,
            };
            shard.entries.insert(key, entry);
        }
    }

    /// Returns a datagram for each due client whose header `has_ended` accepts. It is no longer
    /// than the client's own, so a spoofed address gets at most three times its bytes.
    pub(crate) fn poll_triggers(
        &mut self,
        now: Instant,
        has_ended: impl Fn(&[u8]) -> bool,
    ) -> Vec<(IngressId, SocketAddr, Vec<u8>)> {
        let (index, due_time) = self.next_sweep;
        if now >= due_time {
            self.shards[index].fingerprints.clear();
            let shard = &mut self.shards[index].entries;
            let is_search_due = self.has_new_verdict || self.next_search.is_some();
            let keeps_silent =
                (self.may_await_verdict || is_search_due) && shard.len() < MAX_SHARD_LENGTH;
            shard.retain(|_, entry| std::mem::take(&mut entry.is_recently_used) || keeps_silent);
            shard.shrink_to(2 * shard.len());
            self.next_sweep = ((index + 1) % SHARD_COUNT, now + SWEEP_INTERVAL);
        }
        if std::mem::take(&mut self.has_new_verdict) {
            (self.next_search, self.search_count) = (Some((0, now + SEARCH_DELAY)), 0);
        }
        let mut triggers = Vec::new();
        while let Some((index, due_time)) = self.next_search.take_if(|it| it.1 <= now) {
            let earlier_count = triggers.len();
            self.shards[index].fingerprints.clear();
            self.shards[index].entries.retain(|_, entry| {
                if has_ended(&entry.header) {
                    let mut datagram = entry.header.to_vec();
                    datagram.resize(entry.trigger_length.into(), 0);
                    triggers.push((entry.ingress, entry.client_address, datagram));
                    entry.trigger_count += 1;
                }
                usize::from(entry.trigger_count) <= REPEAT_DELAYS.len()
            });
            self.next_search = if index + 1 < SHARD_COUNT {
                let min_interval = match self.search_count {
                    0 => SEARCH_INTERVAL,
                    _ => REPEATED_SEARCH_INTERVAL,
                };
                let interval = TRIGGER_INTERVAL * (triggers.len() - earlier_count) as u32;
                Some((index + 1, due_time + interval.max(min_interval)))
            } else {
                self.search_count += 1;
                (REPEAT_DELAYS.get(self.search_count - 1)).map(|&delay| (0, now + delay))
            };
        }
        triggers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn trigger_has_the_latest_id_and_address_of_a_client_that_outlasts_the_sweeps() {
        let (mut clients, mut now) = (RecentClients::new(), Instant::default());
        let key = ConnectionKey::from_bits(1);
        let get_path = |port| {
            let address: SocketAddr = ([192, 0, 2, 1], port).into();
            (IngressId::new(address, address), address)
        };
        for (id_byte, port) in [(1, 1), (2, 1), (2, 2), (1, 2), (2, 2), (2, 1)] {
            for _ in 0..4 * SHARD_COUNT {
                clients.record_datagram(key, get_path(port), &[id_byte; HEADER_LENGTH]);
                now += SWEEP_INTERVAL;
                clients.poll_triggers(now, |_| false);
            }
            clients.has_new_verdict = true;
            clients.poll_triggers(now, |_| true);
            let (ingress, address) = get_path(port);
            assert_eq!(
                clients.poll_triggers(now + SWEEP_INTERVAL, |_| true),
                [(ingress, address, vec![id_byte; HEADER_LENGTH])]
            );
        }
    }

    #[test]
    fn triggers_are_paced_and_their_repetitions_are_slower() {
        for (client_count, max_rates) in [(35_000, [2_200, 2_200]), (640, [640, 40])] {
            let mut clients = RecentClients::new();
            let address: SocketAddr = ([192, 0, 2, 1], 443).into();
            let source = (IngressId::new(address, address), address);
            for bits in 0..client_count {
                clients.record_datagram(ConnectionKey::from_bits(bits), source, &[0; 50]);
            }
            clients.has_new_verdict = true;
            let count_triggers = |millisecond: u64| {
                let now = Instant::from_micros(1_000 * millisecond);
                clients.poll_triggers(now, |_| true).len() as u64
            };
            let counts = Vec::from_iter((0..16_000).map(count_triggers));
            let (first_search, repetitions) = counts.split_at(2_000);
            assert_eq!(first_search.iter().sum::<u64>(), client_count);
            assert_eq!(repetitions.iter().sum::<u64>(), 2 * client_count);
            for (counts, max_rate) in [first_search, repetitions].into_iter().zip(max_rates) {
                let rates = counts.windows(100).map(|it| it.iter().sum::<u64>());
                assert!(rates.max() <= Some(max_rate), "{client_count} clients");
            }
        }
    }

    #[test]
    fn silent_client_is_remembered_while_a_verdict_may_follow() {
        for (may_await_verdict, expected_count) in [(false, 0), (true, 100)] {
            let mut clients = RecentClients::new();
            let address: SocketAddr = ([192, 0, 2, 1], 443).into();
            let source = (IngressId::new(address, address), address);
            for bits in 0..100 {
                clients.record_datagram(ConnectionKey::from_bits(bits), source, &[0; 50]);
            }
            clients.may_await_verdict = may_await_verdict;
            let mut now = Instant::default();
            for _ in 0..1_000 {
                now += SWEEP_INTERVAL;
                assert!(clients.poll_triggers(now, |_| false).is_empty());
            }
            (clients.may_await_verdict, clients.has_new_verdict) = (false, true);
            let count_triggers = |_| {
                now += SWEEP_INTERVAL;
                clients.poll_triggers(now, |_| true).len()
            };
            let counts: Vec<_> = (0..200).map(count_triggers).collect();
            assert_eq!(counts[..3].iter().sum::<usize>(), expected_count);
            assert_eq!(counts.iter().sum::<usize>(), 3 * expected_count);
        }
    }
}
