//! Client packets that wait for a handoff or a lookup to end.

use quic_handoff_types::Instant;

use super::{Arrival, Packet};

/// The most bytes that a worker holds for its suspended connections.
const MAX_HELD_BYTES: usize = 64 << 20;
/// The most bytes held for one connection, so that it cannot starve the others.
const MAX_HELD_BYTES_PER_CONNECTION: usize = 8 << 20;

/// A copy of a client datagram.
pub(crate) struct HeldPacket {
    arrival: Arrival,
    /// `arrival.held_for` counts up to this instant.
    updated_at: Instant,
    bytes: Box<[u8]>,
}

impl HeldPacket {
    pub(crate) fn new(now: Instant, packet: &Packet<'_>) -> Self {
        Self {
            arrival: packet.arrival,
            updated_at: now,
            bytes: (*packet.bytes).into(),
        }
    }

    /// The memory that the copy occupies.
    pub(crate) fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }

    #[inline]
    pub(crate) fn prefetch_bytes(&self) {
        quic_handoff_transport::prefetch_value(&*self.bytes);
    }

    /// When the copy was made, or last read.
    pub(crate) fn updated_at(&self) -> Instant {
        self.updated_at
    }

    /// When the datagram reached the first node that has held it.
    pub(crate) fn compute_arrival_time(&self) -> Instant {
        self.updated_at - self.arrival.held_for
    }

    /// The datagram, with its holding time counted up to `now`.
    pub(crate) fn as_packet(&mut self, now: Instant) -> Packet<'_> {
        self.arrival.held_for += now - std::mem::replace(&mut self.updated_at, now);
        Packet {
            arrival: self.arrival,
            bytes: &mut self.bytes,
        }
    }
}

/// The held packets of one connection, in order of arrival.
#[derive(Default)]
pub(crate) struct HeldPackets {
    pub(crate) packets: Vec<HeldPacket>,
    size: usize,
}

/// Accounts for the held packets of all of a worker's connections.
#[derive(Default)]
pub(crate) struct HoldBudget {
    used: usize,
}

impl HoldBudget {
    pub(crate) fn used_bytes(&self) -> usize {
        self.used
    }

    /// Appends `packet` to `queue`, and returns whether it was within the limits.
    pub(crate) fn hold(&mut self, queue: &mut HeldPackets, packet: HeldPacket) -> bool {
        let size = packet.size();
        let fits = self.used + size <= MAX_HELD_BYTES
            && queue.size + size <= MAX_HELD_BYTES_PER_CONNECTION;
        if fits {
            self.used += size;
            queue.size += size;
            queue.packets.push(packet);
        }
        fits
    }

    /// Takes the packets out of the budget.
    pub(crate) fn release(&mut self, queue: HeldPackets) -> Vec<HeldPacket> {
        self.used -= queue.size;
        queue.packets
    }
}

#[cfg(test)]
mod tests {
    use quic_handoff_types::Ecn;

    use super::*;

    #[test]
    fn held_packets_stop_at_the_connection_limit_and_at_the_worker_limit() {
        let arrival = Arrival::new(([192, 0, 2, 1], 1).into(), Ecn::NotEct);
        let bytes = &mut vec![0; (32 << 10) - size_of::<HeldPacket>()];
        let packet = Packet { arrival, bytes };
        let mut budget = HoldBudget::default();
        let queues = [(); 9].map(|()| {
            let mut queue = HeldPackets::default();
            for _ in 0..300 {
                budget.hold(&mut queue, HeldPacket::new(Instant::default(), &packet));
            }
            queue
        });
        let counts = queues.map(|queue| budget.release(queue).len());
        assert_eq!(counts, [256, 256, 256, 256, 256, 256, 256, 256, 0]);
        assert_eq!(budget.used_bytes(), 0);
    }
}
