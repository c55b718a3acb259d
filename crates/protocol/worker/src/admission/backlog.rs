//! The handshakes of validated addresses that wait for CPU time, and the forecast of their wait.

use std::collections::{HashMap, VecDeque};
use std::net::IpAddr;
use std::time::Duration;

use quic_handoff_types::{ConnectionId, Instant};

use super::initial_queue::{MAX_FLIGHT_TIME, MAX_PACKET_SIZE, MAX_PACKETS_PER_HANDSHAKE};
use super::start_rate::StartRate;
use crate::packet::{HeldPacket, Packet};

/// About 19,000 handshakes with a post-quantum key share, which takes two datagrams.
const MAX_SIZE: usize = 48 << 20;
/// From this size on, retransmissions are dropped.
const MAX_SIZE_FOR_RETRANSMISSIONS: usize = MAX_SIZE / 3;
/// The part of [`MAX_SIZE`] that [`Priority::Low`] cannot take.
const RESERVED_SIZE: usize = MAX_SIZE / 8;
/// A handshake with more packets than this hardly lacks one, so it takes no retransmission.
const MAX_INCOMPLETE_PACKET_COUNT: usize = 2;
/// Most clients give up a handshake after 10 s.
const MAX_BURST_WAIT: Duration = Duration::from_secs(9);
/// A backlog that outlasts [`MAX_BURST_WAIT`] is no burst. Long waits then admit no more clients.
const MAX_SUSTAINED_WAIT: Duration = Duration::from_secs(2);
/// A handshake is too late if its forecast wait exceeds this multiple of its remaining time. The
/// first rates of a storm are too low, and another node may be unable to take it.
const MAX_FORECAST_RATIO: f64 = 2.0;
/// How often all forecasts are repeated. A refusal can follow its deadline by this much.
const EVICTION_INTERVAL: Duration = Duration::from_millis(200);

/// The order in which handshakes start.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Priority {
    Normal,
    /// Of an address that has more than its share.
    Low,
}

struct Position {
    id: ConnectionId,
    prefix: IpAddr,
    deadline: Instant,
}

/// A first-in, first-out queue for each [`Priority`].
#[derive(Default)]
pub(super) struct Backlog {
    queues: [VecDeque<Position>; 2],
    /// The handshakes that have lost their position, because they would not start in time.
    evicted: VecDeque<ConnectionId>,
    /// When each handshake was queued, and its packets.
    packets: HashMap<ConnectionId, (Instant, Vec<HeldPacket>)>,
    /// The positions of each address prefix with [`Priority::Normal`].
    prefix_counts: HashMap<IpAddr, usize>,
    size: usize,
    /// For each priority, set while its handshakes cannot start at once. An address that exhausts
    /// its part of a limit so does not lower the forecast for the others.
    rates: [Option<StartRate>; 2],
    next_eviction_time: Instant,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.packets.is_empty()
    }

    pub(super) fn contains(&self, id: &[u8]) -> bool {
        ConnectionId::new(id).is_some_and(|id| self.packets.contains_key(&id))
    }

    /// The handshakes of `prefix` that wait with [`Priority::Normal`].
    pub(super) fn count_handshakes(&self, prefix: IpAddr) -> usize {
        self.prefix_counts.get(&prefix).copied().unwrap_or(0)
    }

    /// The priority of the handshake that [`Self::pop`] returns.
    pub(super) fn get_next_priority(&self) -> Option<Priority> {
        let mut priorities = [Priority::Normal, Priority::Low].into_iter();
        priorities.find(|&priority| !self.queues[priority as usize].is_empty())
    }

    /// Whether `packet` would start too late from the end of the queue of `priority`.
    pub(super) fn is_too_late(
        &self,
        now: Instant,
        priority: Priority,
        packet: &Packet<'_>,
    ) -> bool {
        let max_size = MAX_SIZE - RESERVED_SIZE * usize::from(priority == Priority::Low);
        if self.size >= max_size {
            return true;
        }
        let queues_ahead = self.queues[..=priority as usize].iter();
        let remaining_time = self.compute_deadline(now, priority, packet) - now;
        is_too_late(
            self.get_rate(priority),
            queues_ahead.map(VecDeque::len).sum(),
            remaining_time,
        )
    }

    fn get_rate(&self, priority: Priority) -> Option<f64> {
        self.rates[priority as usize].as_ref()?.get_rate()
    }

    fn compute_deadline(&self, now: Instant, priority: Priority, packet: &Packet<'_>) -> Instant {
        let is_sustained = (self.rates[priority as usize].as_ref())
            .is_some_and(|it| it.get_age(now) > MAX_BURST_WAIT);
        let max_wait = match is_sustained {
            true => MAX_SUSTAINED_WAIT,
            false => MAX_BURST_WAIT,
        };
        now + max_wait.saturating_sub(packet.arrival.held_for)
    }

    /// Queues the first packet of the handshake `id`, which is not in the backlog.
    pub(super) fn push(
        &mut self,
        now: Instant,
        id: ConnectionId,
        (prefix, priority): (IpAddr, Priority),
        packet: &Packet<'_>,
    ) {
        let position = Position {
            id,
            prefix,
            deadline: self.compute_deadline(now, priority, packet),
        };
        self.queues[priority as usize].push_back(position);
        if priority == Priority::Normal {
            *self.prefix_counts.entry(prefix).or_default() += 1;
        }
        let copy = HeldPacket::new(now, packet);
        self.size += copy.size();
        self.packets.insert(id, (now, vec![copy]));
    }

    /// If the handshake `id` is in the backlog, returns whether it has taken the further `packet`.
    pub(super) fn append(&mut self, now: Instant, id: &[u8], packet: &Packet<'_>) -> Option<bool> {
        let (queued_at, packets) = self.packets.get_mut(&ConnectionId::new(id)?)?;
        let (max_count, max_size) = match now - *queued_at > MAX_FLIGHT_TIME {
            true => (
                MAX_INCOMPLETE_PACKET_COUNT + 1,
                MAX_SIZE_FOR_RETRANSMISSIONS,
            ),
            false => (MAX_PACKETS_PER_HANDSHAKE, MAX_SIZE),
        };
        let is_taken = packets.len() < max_count
            && self.size < max_size
            && packet.bytes.len() <= MAX_PACKET_SIZE;
        if is_taken {
            let copy = HeldPacket::new(now, packet);
            self.size += copy.size();
            packets.push(copy);
        }
        Some(is_taken)
    }

    /// Removes the packets of the handshake that is next to start.
    pub(super) fn pop(&mut self) -> Option<Vec<HeldPacket>> {
        let priority = self.get_next_priority()?;
        let position = self.queues[priority as usize].pop_front()?;
        if priority == Priority::Normal {
            release_prefix(&mut self.prefix_counts, position.prefix);
        }
        self.remove_packets(position.id)
    }

    /// Removes the packets of a handshake that would not have started in time.
    pub(super) fn pop_evicted(&mut self) -> Option<Vec<HeldPacket>> {
        let id = self.evicted.pop_front()?;
        self.remove_packets(id)
    }

    fn remove_packets(&mut self, id: ConnectionId) -> Option<Vec<HeldPacket>> {
        let (_, packets) = self.packets.remove(&id)?;
        self.size -= packets.iter().map(HeldPacket::size).sum::<usize>();
        Some(packets)
    }

    /// Counts a handshake that has started, from this queue or another.
    pub(super) fn record_start(&mut self) {
        (self.rates.iter_mut().flatten()).for_each(StartRate::record_start);
    }

    /// Measures the rates at which handshakes start, for as long as some wait or none `can_start`.
    /// Returns whether it is time for [`Self::evict_late_handshakes`].
    #[inline]
    pub(super) fn update_rates(&mut self, now: Instant, can_start: bool) -> bool {
        let mut is_waiting = !can_start;
        for (queue, rate) in self.queues.iter().zip(&mut self.rates) {
            is_waiting |= !queue.is_empty();
            match is_waiting {
                true => rate.get_or_insert_with(|| StartRate::new(now)).advance(now),
                false => *rate = None,
            }
        }
        is_waiting && now >= self.next_eviction_time
    }

    /// Takes the positions of the handshakes that would start too late.
    pub(super) fn evict_late_handshakes(&mut self, now: Instant) {
        self.next_eviction_time = now + EVICTION_INTERVAL;
        let mut ahead_count = 0;
        for priority in [Priority::Normal, Priority::Low] {
            let rate = self.get_rate(priority);
            self.queues[priority as usize].retain(|position| {
                let is_kept = !is_too_late(rate, ahead_count, position.deadline - now);
                if is_kept {
                    ahead_count += 1;
                } else {
                    self.evicted.push_back(position.id);
                    if priority == Priority::Normal {
                        release_prefix(&mut self.prefix_counts, position.prefix);
                    }
                }
                is_kept
            });
        }
    }
}

fn release_prefix(prefix_counts: &mut HashMap<IpAddr, usize>, prefix: IpAddr) {
    match prefix_counts.get_mut(&prefix) {
        Some(count @ 2..) => *count -= 1,
        _ => drop(prefix_counts.remove(&prefix)),
    }
}

/// `rate` is in handshakes a second, and `None` until it has been measured.
fn is_too_late(rate: Option<f64>, ahead_count: usize, remaining_time: Duration) -> bool {
    rate.is_some_and(|rate| {
        (ahead_count + 1) as f64 > MAX_FORECAST_RATIO * rate * remaining_time.as_secs_f64()
    })
}
