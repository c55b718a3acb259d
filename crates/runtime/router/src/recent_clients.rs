//! Gets a crashed node's quiet clients their stateless reset.
//!
//! Only a packet can be answered with a reset, and a listening client sends none until its next
//! keep-alive. So once a connection is known to have ended, the router repeats the header of its
//! latest packet. These headers are a cache: without one, the client is reset at its next packet.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{IdFormat, IngressId};
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

/// A shard is resized, swept or searched within a fraction of a millisecond.
const SHARD_COUNT: usize = 64;
/// Fills a table of 4,096 entries, so a worker remembers 229,000 clients in 19 MB at most.
const MAX_SHARD_LENGTH: usize = 3_584;
/// The time between the sweeps of two shards. A silent client is forgotten after 16 to 32 s,
/// unless a verdict may follow and its shard has room.
const SWEEP_INTERVAL: Duration = Duration::from_millis(250);
/// By this time after a router has a verdict, the nodes' workers have it too.
const SEARCH_DELAY: Duration = Duration::from_millis(50);
/// An overloaded node can lose a trigger, or get it before the verdict, so the search is repeated
/// after each of these delays. The total stays within QUIC's amplification limit of 3.
const REPEAT_DELAYS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(6)];
/// The time between the searches of two shards, which keeps the resets from delaying other clients.
const SEARCH_INTERVAL: Duration = Duration::from_millis(1);
/// The first byte and the connection ID.
const HEADER_LENGTH: usize = 1 + IdFormat::Encrypted.id_length();
/// A reset is shorter than its trigger. One byte less than this is long enough for every client.
const MAX_TRIGGER_LENGTH: usize = 44;

struct Entry {
    ingress: IngressId,
    client_address: SocketAddr,
    header: [u8; HEADER_LENGTH],
    trigger_length: u8,
    trigger_count: u8,
    is_recently_used: bool,
}

pub(crate) struct RecentClients {
    shards: [FxHashMap<ConnectionKey, Entry>; SHARD_COUNT],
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
            shards: std::array::from_fn(|_| FxHashMap::default()),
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
        if let Some(&header) = datagram.first_chunk()
            && (shard.len() < MAX_SHARD_LENGTH || shard.contains_key(&key))
        {
            let entry = Entry {
                ingress,
                client_address,
                header,
                trigger_length: datagram.len().min(MAX_TRIGGER_LENGTH) as u8,
                trigger_count: 0,
                is_recently_used: true,
            };
            shard.insert(key, entry);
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
            let shard = &mut self.shards[index];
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
            self.shards[index].retain(|_, entry| {
                if has_ended(&entry.header) {
                    let mut datagram = entry.header.to_vec();
                    datagram.resize(entry.trigger_length.into(), 0);
                    triggers.push((entry.ingress, entry.client_address, datagram));
                    entry.trigger_count += 1;
                }
                usize::from(entry.trigger_count) <= REPEAT_DELAYS.len()
            });
            self.next_search = if index + 1 < SHARD_COUNT {
                Some((index + 1, due_time + SEARCH_INTERVAL))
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
