//! Copies of forwarded packets, kept until the next worker acknowledges them.
//!
//! A packet is sent again only when a later one was acknowledged first. A timeout sends just an
//! empty probe, so a worker that is merely slow does not get its input twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_peer::{MIN_RETRY_TIMEOUT, PeerChannel, Priority, RetryTimer};
use quic_handoff_types::{Instant, WorkerId};

use crate::packet::{HeldPacket, Packet};

/// The most bytes that a worker keeps.
const MAX_BYTES: usize = 32 << 20;
/// A flow that has had no new packet for this long is *stalled*.
const STALL_AGE: Duration = Duration::from_secs(1);
/// After this long it is *overdue*, and keeps no drained node from stopping.
const OVERDUE_AGE: Duration = STALL_AGE.saturating_mul(5);
/// A link can pass the probes and drop the packets. After this many retransmissions, a packet is
/// therefore sent only once in each [`STALL_AGE`].
const MAX_RETRANSMISSION_COUNT: u8 = 8;

/// The unacknowledged packets of one worker.
pub(crate) struct UnacknowledgedPackets {
    flows: BTreeMap<WorkerId, Flow>,
    /// The latest sequence number of a packet or a probe.
    last_sequence: u64,
    byte_count: usize,
    packet_lifetime: Duration,
    /// The site's retry timeout, which a flow uses until its first acknowledgment.
    pub(super) retry_timeout: Duration,
}

/// The packets for one destination. It is never empty.
struct Flow {
    packets: BTreeMap<u64, SentPacket>,
    /// The `last_sequence` at each transmission, and the packet's own number, oldest first. A packet
    /// keeps its number, so that a late acknowledgment of any copy counts.
    transmissions: VecDeque<(u64, u64)>,
    /// The packets that wait for `next_slow_round`, instead of being in `transmissions`.
    deferred_sequences: Vec<u64>,
    next_slow_round: Instant,
    probe: RetryTimer,
    last_insert_time: Instant,
    is_overdue: bool,
}

struct SentPacket {
    packet: HeldPacket,
    sent_at: Instant,
    expires_at: Instant,
    retransmission_count: u8,
}

impl UnacknowledgedPackets {
    pub(super) fn new(packet_lifetime: Duration) -> Self {
        Self {
            flows: BTreeMap::new(),
            last_sequence: 0,
            byte_count: 0,
            packet_lifetime,
            retry_timeout: Duration::ZERO,
        }
    }

    pub(super) fn are_all_overdue(&self) -> bool {
        self.flows.values().all(|flow| flow.is_overdue)
    }

    /// Whether every flow has had no new packet for [`STALL_AGE`].
    pub(super) fn are_all_stalled(&self, now: Instant) -> bool {
        (self.flows.values()).all(|flow| now - flow.last_insert_time >= STALL_AGE)
    }

    pub(super) fn list_destinations(&self) -> impl Iterator<Item = WorkerId> {
        self.flows.keys().copied()
    }

    #[inline]
    pub(super) fn next_timeout(&self) -> Instant {
        (self.flows.values()).fold(Instant::NEVER, |first, flow| first.min(flow.probe.due_at))
    }

    /// Removes the oldest packets while the buffer is full, and returns their number.
    pub(super) fn evict_excess(&mut self) -> u64 {
        let mut evicted_count = 0;
        while self.byte_count >= MAX_BYTES
            && let Some((&destination, flow)) =
                (self.flows.iter_mut()).min_by_key(|(_, flow)| flow.packets.keys().next().copied())
            && let Some((_, oldest)) = flow.packets.pop_first()
        {
            self.byte_count -= oldest.packet.size();
            evicted_count += 1;
            if flow.packets.is_empty() {
                self.flows.remove(&destination);
            }
        }
        evicted_count
    }

    /// Removes the packets for `destination`, oldest first.
    pub(super) fn take_packets(&mut self, destination: WorkerId) -> Vec<HeldPacket> {
        let flow = self.flows.remove(&destination).into_iter();
        (flow.flat_map(|flow| flow.packets.into_values()))
            .map(|sent| sent.packet)
            .inspect(|packet| self.byte_count -= packet.size())
            .collect()
    }

    /// Copies `packet` and returns its sequence number.
    pub(super) fn insert(
        &mut self,
        now: Instant,
        destination: WorkerId,
        packet: &Packet<'_>,
    ) -> u64 {
        let expires_at = now + self.packet_lifetime.saturating_sub(packet.arrival.held_for);
        let packet = HeldPacket::new(now, packet);
        self.byte_count += packet.size();
        self.last_sequence += 1;
        let flow = self.flows.entry(destination).or_insert_with(|| Flow {
            packets: BTreeMap::new(),
            transmissions: VecDeque::new(),
            deferred_sequences: Vec::new(),
            next_slow_round: now + STALL_AGE,
            probe: start_probe_timer(now, self.retry_timeout),
            last_insert_time: now,
            is_overdue: false,
        });
        if now - std::mem::replace(&mut flow.last_insert_time, now) >= STALL_AGE {
            (flow.probe, flow.is_overdue) = (start_probe_timer(now, self.retry_timeout), false);
        }
        let sent = SentPacket {
            packet,
            sent_at: now,
            expires_at,
            retransmission_count: 0,
        };
        flow.packets.insert(self.last_sequence, sent);
        (flow.transmissions).push_back((self.last_sequence, self.last_sequence));
        self.last_sequence
    }

    /// Handles the acknowledgment of a packet or a probe, and passes each packet that it has
    /// overtaken to `retransmit`, with its sequence number. If that returns `false`, this packet and
    /// the later ones wait for the next acknowledgment.
    pub(super) fn handle_ack(
        &mut self,
        now: Instant,
        destination: WorkerId,
        sequence: u64,
        channel: &mut PeerChannel,
        mut retransmit: impl FnMut(u64, Packet<'_>) -> bool,
    ) {
        let Some(flow) = self.flows.get_mut(&destination) else {
            return;
        };
        let mut has_progress = false;
        if let Some(sent) = flow.packets.remove(&sequence) {
            self.byte_count -= sent.packet.size();
            has_progress = true;
            // One sample for each burst. Packing delays these records, but no handoff message.
            if flow.packets.is_empty() && channel.congestion_delay.is_zero() {
                let (elapsed, is_ambiguous) = (now - sent.sent_at, sent.retransmission_count > 0);
                channel.record_answer(now, destination.server_id, elapsed, is_ambiguous);
            }
        }
        // Each transmission is visited once, even if `sequence` was never sent.
        let overtaken_count = (flow.transmissions).partition_point(|sent| sent.0 < sequence);
        for _ in 0..overtaken_count {
            if let Some(transmission @ (_, lost_sequence)) = flow.transmissions.pop_front()
                && let Some(sent) = flow.packets.get_mut(&lost_sequence)
            {
                if !retransmit(lost_sequence, sent.packet.as_packet(now)) {
                    flow.transmissions.push_front(transmission);
                    break;
                }
                sent.retransmission_count = sent.retransmission_count.saturating_add(1);
                if sent.retransmission_count < MAX_RETRANSMISSION_COUNT {
                    (flow.transmissions).push_back((self.last_sequence, lost_sequence));
                } else {
                    flow.deferred_sequences.push(lost_sequence);
                }
                has_progress = true;
            }
        }
        if flow.packets.is_empty() {
            self.flows.remove(&destination);
        } else if has_progress {
            flow.probe = start_probe_timer(now, channel.get_retry_timeout(destination.server_id));
        }
    }

    /// Passes the destination, sequence number and attempt of each due probe to `send_probe`.
    /// Returns the number of packets that have expired.
    #[inline]
    pub(super) fn poll(
        &mut self,
        now: Instant,
        mut send_probe: impl FnMut(WorkerId, u64, u8),
    ) -> u64 {
        let mut expired_count = 0;
        self.flows.retain(|&destination, flow| {
            if !flow.probe.advance(now) {
                return true;
            }
            while let Some(oldest) = flow.packets.first_entry()
                && oldest.get().expires_at <= now
            {
                self.byte_count -= oldest.remove().packet.size();
                expired_count += 1;
            }
            if flow.packets.is_empty() {
                return false;
            }
            let is_removed = |sent: &mut (u64, u64)| !flow.packets.contains_key(&sent.1);
            while flow.transmissions.pop_front_if(is_removed).is_some() {}
            if now >= flow.next_slow_round {
                flow.next_slow_round = now + STALL_AGE;
                let deferred = flow.deferred_sequences.drain(..);
                (flow.transmissions).extend(deferred.map(|it| (self.last_sequence, it)));
            }
            flow.is_overdue = now - flow.last_insert_time >= OVERDUE_AGE;
            self.last_sequence += 1;
            send_probe(destination, self.last_sequence, flow.probe.attempt);
            true
        });
        expired_count
    }
}

/// The tunnel socket is read after the handoff socket, so its answers take longer.
fn start_probe_timer(now: Instant, retry_timeout: Duration) -> RetryTimer {
    RetryTimer::start(
        now,
        retry_timeout.max(2 * MIN_RETRY_TIMEOUT),
        Priority::Forwarding,
    )
}

#[cfg(test)]
mod tests {
    use quic_handoff_peer::MAX_RETRY_INTERVAL;
    use quic_handoff_types::{Ecn, ServerId};

    use super::*;
    use crate::packet::Arrival;

    const START: Instant = Instant::from_micros(0);
    const PACKET_LIFETIME: Duration = Duration::from_secs(10);
    const DESTINATION: WorkerId = WorkerId {
        server_id: ServerId(2),
        index: 0,
    };

    fn insert_packets(count: usize, length: usize) -> (UnacknowledgedPackets, usize) {
        let mut packets = UnacknowledgedPackets::new(PACKET_LIFETIME);
        let arrival = Arrival::new(([192, 0, 2, 1], 1).into(), Ecn::NotEct);
        let bytes = &mut vec![0; length];
        let packet = Packet { arrival, bytes };
        let mut kept_count = 0;
        for _ in 0..count {
            kept_count -= packets.evict_excess() as usize;
            packets.insert(START, DESTINATION, &packet);
            kept_count += 1;
        }
        (packets, kept_count)
    }

    fn acknowledge_sequence(packets: &mut UnacknowledgedPackets, sequence: u64) -> Vec<u64> {
        let mut retransmitted = Vec::new();
        packets.handle_ack(
            START,
            DESTINATION,
            sequence,
            &mut PeerChannel::new(DESTINATION, 1_200),
            |sequence, _| {
                retransmitted.push(sequence);
                true
            },
        );
        retransmitted
    }

    #[test]
    fn overtaken_packet_is_retransmitted_once_until_a_newer_one_overtakes_it_again() {
        let (mut packets, _) = insert_packets(3, 100);
        assert_eq!(acknowledge_sequence(&mut packets, 2), [1]);
        assert!(acknowledge_sequence(&mut packets, 3).is_empty());
        let mut probes = Vec::new();
        packets.poll(packets.next_timeout(), |_, sequence, _| {
            probes.push(sequence)
        });
        assert_eq!(probes, [4]);
        assert_eq!(acknowledge_sequence(&mut packets, 4), [1]);
        assert!(acknowledge_sequence(&mut packets, 1).is_empty());
        assert!(packets.flows.is_empty() && packets.byte_count == 0);
    }

    #[test]
    fn packets_for_a_silent_worker_are_bounded_and_expire() {
        let (mut packets, kept_count) = insert_packets(40_000, 1024 - size_of::<HeldPacket>());
        assert_eq!(kept_count, MAX_BYTES / 1024);
        let (mut now, mut expired_count, mut probe_count) = (START, 0, 0);
        while !packets.are_all_overdue() {
            now = packets.next_timeout();
            expired_count += packets.poll(now, |_, _, _| probe_count += 1);
        }
        assert!(now <= START + OVERDUE_AGE + MAX_RETRY_INTERVAL && expired_count == 0);
        assert!((1..100).contains(&probe_count), "{probe_count} probes");
        while !packets.flows.is_empty() {
            now = packets.next_timeout();
            expired_count += packets.poll(now, |_, _, _| probe_count += 1);
        }
        assert!(now <= START + PACKET_LIFETIME + MAX_RETRY_INTERVAL);
        assert_eq!((expired_count, packets.byte_count), (32_768, 0));
        assert!(probe_count < 150, "{probe_count} probes");
    }

    #[test]
    fn packet_is_retransmitted_each_second_while_only_the_probes_arrive() {
        let (mut packets, _) = insert_packets(1, 100);
        let mut retransmission_count = 0;
        while !packets.flows.is_empty() {
            let (now, mut probe) = (packets.next_timeout(), 0);
            packets.poll(now, |_, sequence, _| probe = sequence);
            packets.handle_ack(
                now,
                DESTINATION,
                probe,
                &mut PeerChannel::new(DESTINATION, 1_200),
                |_, _| {
                    retransmission_count += 1;
                    true
                },
            );
        }
        assert_eq!(retransmission_count, MAX_RETRANSMISSION_COUNT + 9);
    }
}
