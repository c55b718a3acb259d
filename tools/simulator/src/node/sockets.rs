//! A worker's sockets for client packets, on which the production [`SocketPool`] runs.

use std::net::{IpAddr, SocketAddr};

use quic_handoff_types::{ConnectionKey, Instant};
use quic_handoff_worker::{SendSockets, SocketPool};

use super::Machine;

/// Every destination is on the link, and so its own next hop.
#[derive(Default)]
pub(super) struct Sockets {
    /// In the node's time.
    pub egress_deadline: Option<Instant>,
    pub pool: SocketPool,
    pub kernel: Kernel,
    /// Datagrams that are still in user space. Between two passes, the egress deadline has rejected them.
    pub queued: Vec<QueuedDatagram>,
    pub suspended: Vec<QueuedDatagram>,
}

pub(super) struct QueuedDatagram {
    pub is_handoff: bool,
    pub key: Option<ConnectionKey>,
    pub destination: SocketAddr,
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Kernel {
    /// The simulation's time.
    time: Instant,
    /// The socket and length of each datagram, and when it leaves or is dropped.
    unsent: Vec<(usize, usize, Instant)>,
}

impl Sockets {
    pub fn is_past_deadline(&self, local_time: Instant) -> bool {
        self.egress_deadline.is_some_and(|it| it <= local_time)
    }

    pub fn advance_time(&mut self, time: Instant, local_time: Instant) {
        self.kernel.time = time;
        self.kernel.unsent.retain(|&(.., end_time)| end_time > time);
        self.pool.poll(local_time, &mut self.kernel);
    }

    /// Returns when the datagram leaves the machine, unless it is dropped.
    pub fn send_datagram(
        &mut self,
        machine: &mut Machine,
        key: Option<ConnectionKey>,
        next_hop: IpAddr,
        length: usize,
    ) -> Option<Instant> {
        let index = (self.pool).select_socket(next_hop, key, length, &mut self.kernel)?;
        let time = self.kernel.time;
        let (end_time, is_sent) = (machine.wait_for_neighbor(time, next_hop))
            .unwrap_or_else(|| (machine.enqueue_transmission(time, length), true));
        if end_time > time {
            self.kernel.unsent.push((index, length, end_time));
        }
        is_sent.then_some(end_time)
    }
}

impl SendSockets for Kernel {
    fn open_socket(&mut self) -> bool {
        true
    }

    fn flush_socket(&mut self, _: usize) {}

    fn count_unsent_bytes(&mut self, index: usize) -> usize {
        let unsent = self.unsent.iter().filter(|datagram| datagram.0 == index);
        unsent.map(|&(_, length, _)| length).sum()
    }
}
