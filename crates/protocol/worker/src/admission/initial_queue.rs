//! Initial packets that have arrived, and that the worker has not examined yet.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use quic_handoff_types::{ConnectionId, Instant};

use crate::packet::{HeldPacket, Packet};

const MAX_PACKET_COUNT: usize = 4_096;
/// Bounds the work of one turn. A ClientHello and its retransmissions need fewer.
pub(super) const MAX_PACKETS_PER_HANDSHAKE: usize = 32;
/// Larger Initial packets are dropped, which bounds the queue's memory. No path that carries one
/// has been probed yet.
pub(super) const MAX_PACKET_SIZE: usize = 9_000;
/// Only a flood keeps a packet this long. Its client has then sent it again.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(2);
/// A packet that follows the first of its handshake by more than this is a retransmission.
pub(super) const MAX_FLIGHT_TIME: Duration = Duration::from_millis(100);
/// From this length on, retransmissions are dropped, so that they cannot displace other handshakes.
const MAX_PACKET_COUNT_FOR_RETRANSMISSIONS: usize = MAX_PACKET_COUNT / 4;

/// A first-in, first-out queue in which the packets with one destination connection ID share one
/// position.
///
/// A retransmission with a position of its own could be served after its handshake has completed,
/// and would then start a second one.
#[derive(Default)]
pub(crate) struct InitialQueue {
    /// The keys of `packets`. `None` is an ID too long for QUIC version 1.
    order: VecDeque<Option<ConnectionId>>,
    packets: HashMap<Option<ConnectionId>, (Instant, Vec<HeldPacket>)>,
    packet_count: usize,
}

impl InitialQueue {
    /// The number of packets.
    pub(super) fn len(&self) -> usize {
        self.packet_count
    }

    pub(super) fn is_empty(&self) -> bool {
        self.packet_count == 0
    }

    /// Returns whether `packet` was within the limits.
    pub(super) fn push(
        &mut self,
        now: Instant,
        destination_id: &[u8],
        packet: &Packet<'_>,
    ) -> bool {
        if self.packet_count == MAX_PACKET_COUNT || packet.bytes.len() > MAX_PACKET_SIZE {
            return false;
        }
        let id = ConnectionId::new(destination_id);
        let (queued_at, packets) = self.packets.entry(id).or_insert_with(|| {
            self.order.push_back(id);
            (now, Vec::new())
        });
        let is_retransmission = now - *queued_at > MAX_FLIGHT_TIME;
        if packets.len() == MAX_PACKETS_PER_HANDSHAKE
            || is_retransmission && self.packet_count >= MAX_PACKET_COUNT_FOR_RETRANSMISSIONS
        {
            return false;
        }
        packets.push(HeldPacket::new(now, packet));
        self.packet_count += 1;
        true
    }

    /// Removes the packets of the oldest handshake.
    pub(super) fn pop(&mut self) -> Option<Vec<HeldPacket>> {
        let (_, packets) = self.packets.remove(&self.order.pop_front()?)?;
        self.packet_count -= packets.len();
        Some(packets)
    }

    /// How long the oldest handshake has waited.
    pub(super) fn get_oldest_wait(&self, now: Instant) -> Option<Duration> {
        Some(now - self.packets[self.order.front()?].0)
    }

    /// Drops the handshakes that have waited too long, and returns the number of their packets.
    pub(super) fn drop_expired(&mut self, now: Instant) -> usize {
        let previous_count = self.packet_count;
        while self.get_oldest_wait(now) > Some(MAX_QUEUE_TIME) {
            self.pop();
        }
        previous_count - self.packet_count
    }
}

#[cfg(test)]
mod tests {
    use quic_handoff_types::Ecn;

    use super::*;
    use crate::packet::Arrival;

    fn push_packet(queue: &mut InitialQueue, time_ms: u64, id: u8) -> bool {
        let arrival = Arrival::new(([127, 0, 0, 1], 1).into(), Ecn::NotEct);
        let (now, bytes) = (Instant::from_micros(time_ms * 1000), &mut [0; 1200]);
        queue.push(now, &[id; 8], &Packet { arrival, bytes })
    }

    #[test]
    fn retransmission_is_served_with_its_first_packet() {
        let mut queue = InitialQueue::default();
        for id in [1, 2, 1] {
            assert!(push_packet(&mut queue, 0, id));
        }
        let counts: Vec<_> = std::iter::from_fn(|| Some(queue.pop()?.len())).collect();
        assert_eq!((counts, queue.len()), (vec![2, 1], 0));
    }

    #[test]
    fn overloaded_queue_keeps_the_order_of_first_packets() {
        let mut queue = InitialQueue::default();
        for (time_ms, id) in [(0, 1), (500, 2), (600, 3), (600, 3), (600, 3), (999, 1)] {
            push_packet(&mut queue, time_ms, id);
        }
        let counts: Vec<_> = std::iter::from_fn(|| Some(queue.pop()?.len())).collect();
        assert_eq!(counts, [2, 1, 3]);
    }

    #[test]
    fn long_queue_takes_whole_first_flights_but_no_retransmission() {
        let mut queue = InitialQueue::default();
        for index in 0..MAX_PACKET_COUNT_FOR_RETRANSMISSIONS {
            assert!(push_packet(&mut queue, 0, (index % 200) as u8));
        }
        assert!(!push_packet(&mut queue, 300, 0));
        assert!(push_packet(&mut queue, 300, 200) && push_packet(&mut queue, 310, 200));
    }

    #[test]
    fn handshake_expires_after_max_queue_time() {
        let mut queue = InitialQueue::default();
        for (time_ms, id) in [(0, 1), (50, 1), (500, 2)] {
            push_packet(&mut queue, time_ms, id);
        }
        assert_eq!(queue.drop_expired(Instant::from_micros(2_200_000)), 2);
        assert_eq!(queue.len(), 1);
    }

    #[test]
    fn packets_past_either_limit_are_refused() {
        let mut queue = InitialQueue::default();
        while push_packet(&mut queue, 0, 0) {}
        assert_eq!(queue.len(), MAX_PACKETS_PER_HANDSHAKE);
        for id in 1..=u8::MAX {
            while push_packet(&mut queue, 0, id) {}
        }
        assert_eq!(queue.len(), MAX_PACKET_COUNT);
    }
}
