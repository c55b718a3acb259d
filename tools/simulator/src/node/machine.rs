//! A node's clock, scheduler and transmit queue.

use std::net::IpAddr;
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::network::compute_transmission_time;

/// How long Linux keeps packets for a neighbor that does not answer.
const RESOLUTION_TIMEOUT: Duration = Duration::from_secs(3);
const SCHEDULER_PERIOD_US: u64 = 20_000;

/// All times are those of the simulation, unless they are called local.
#[derive(Default)]
pub(crate) struct Machine {
    /// The local clock less the simulation's.
    pub clock_offset: Duration,
    /// When a paused process runs again.
    pub resume_time: Instant,
    /// The percentage of each scheduler period in which threads run, and until when that applies.
    pub starvation: (u32, Instant),
    /// The CPU time that each datagram takes besides the usual.
    pub extra_datagram_cost: Duration,
    /// The rate of the queue for client packets in kbit/s, and until when it applies.
    pub transmit_limit: (u32, Instant),
    /// When that queue is empty.
    transmit_idle_time: Instant,
    pub unresolved_neighbors: Vec<UnresolvedNeighbor>,
}

/// A next hop that answers no ARP request until `return_time`.
pub(crate) struct UnresolvedNeighbor {
    pub address: IpAddr,
    pub return_time: Instant,
    /// When the kernel next gives up, and drops the packets that wait.
    pub failure_time: Instant,
}

impl Machine {
    pub(super) fn to_local_time(&self, time: Instant) -> Instant {
        time + self.clock_offset
    }

    pub(super) fn to_simulation_time(&self, local_time: Instant) -> Instant {
        if local_time == Instant::NEVER {
            local_time
        } else {
            local_time - self.clock_offset
        }
    }

    /// The first time from `time` on at which a thread can run.
    pub(super) fn compute_runnable_time(&self, time: Instant) -> Instant {
        let time = time.max(self.resume_time);
        let (percent, end_time) = self.starvation;
        let micros = time.as_micros();
        if time < end_time
            && micros % SCHEDULER_PERIOD_US >= SCHEDULER_PERIOD_US * u64::from(percent) / 100
        {
            return Instant::from_micros(micros.next_multiple_of(SCHEDULER_PERIOD_US));
        }
        time
    }

    pub(super) fn is_unresolved(&self, time: Instant, next_hop: IpAddr) -> bool {
        (self.unresolved_neighbors.iter()).any(|it| it.address == next_hop && time < it.return_time)
    }

    /// If `next_hop` is unresolved at `time`: until when a packet waits for it, and whether it is
    /// then sent.
    pub(super) fn wait_for_neighbor(
        &mut self,
        time: Instant,
        next_hop: IpAddr,
    ) -> Option<(Instant, bool)> {
        let neighbor = (self.unresolved_neighbors.iter_mut())
            .find(|neighbor| neighbor.address == next_hop && time < neighbor.return_time)?;
        if neighbor.failure_time <= time {
            neighbor.failure_time = time + RESOLUTION_TIMEOUT;
        }
        let is_sent = neighbor.return_time <= neighbor.failure_time;
        Some((neighbor.return_time.min(neighbor.failure_time), is_sent))
    }

    /// Queues a datagram of `length` bytes at `time`, and returns when it leaves the machine.
    pub(super) fn enqueue_transmission(&mut self, time: Instant, length: usize) -> Instant {
        let (kbit_s, end_time) = self.transmit_limit;
        let start = time.max(self.transmit_idle_time);
        if start < end_time {
            self.transmit_idle_time = start + compute_transmission_time(length, kbit_s);
        }
        start.max(self.transmit_idle_time)
    }
}
