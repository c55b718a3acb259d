//! The effects of a worker, which its owner carries out.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_routing::Channel;
use quic_handoff_types::{ConnectionKey, Ecn, Instant};

/// The effects of a worker on the world.
pub trait Output {
    /// A fresh clock reading. A simulation returns its current time.
    fn read_clock(&mut self) -> Instant;

    /// The CPU time of the worker's thread. Without it, the worker measures no load.
    fn read_cpu_time(&mut self) -> Option<Duration> {
        None
    }

    /// How long and how often the worker's thread has waited for a core since the previous call.
    fn take_run_queue_waits(&mut self) -> (Duration, u32) {
        (Duration::ZERO, 0)
    }

    /// The clock that times each connection's work. A simulation charges no CPU time for it.
    fn read_meter_clock(&mut self) -> Instant {
        Instant::default()
    }

    /// Follows the cryptography of a new handshake, for which a simulation charges CPU time.
    fn record_handshake(&mut self) {}

    /// Reports that a client datagram leaves the worker's queue. A simulation charges its CPU time here.
    fn start_queued_packet(&mut self, _datagram: &[u8]) {}

    /// Queues a datagram of connection `key`, from the service address of the destination's
    /// address family.
    fn send_to_client(
        &mut self,
        key: ConnectionKey,
        destination: SocketAddr,
        ecn: Ecn,
        datagram: &[u8],
    );

    /// Whether [`Self::send_to_client`] has a service address in the family of `destination`.
    fn can_send_to_client(&self, _destination: SocketAddr) -> bool {
        true
    }

    /// Whether [`Self::set_egress_deadline`] has an effect.
    fn has_egress_deadline(&self) -> bool {
        false
    }

    /// Rejects each datagram of [`Self::send_to_client`] that reaches its interface after `deadline`, even
    /// while the thread is paused. That includes those that are already queued. A rejected datagram stays
    /// queued, unless it has waited in the kernel.
    fn set_egress_deadline(&mut self, _deadline: Instant) {}

    /// Stops sending the queued datagrams of [`Self::send_to_client`]. They still count as unsent, and
    /// later ones pass them.
    fn suspend_client_datagrams(&mut self) {}

    /// Queues the datagrams of [`Self::suspend_client_datagrams`] again.
    fn resume_client_datagrams(&mut self) {}

    /// Drops the datagrams of [`Self::send_to_client`] that are queued or suspended.
    fn discard_client_datagrams(&mut self) {}

    /// Queues a site datagram on the worker's socket for `channel`.
    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]);

    /// About how many bytes for clients or for [`Channel::Tunnel`] have not left the machine yet.
    fn count_unsent_bytes(&mut self) -> usize;

    /// Passes the datagrams of [`Channel::Handoff`] to the kernel now, ahead of client packets.
    fn flush_peer_messages(&mut self) {}

    /// The bytes of [`Channel::Handoff`] that have not left the machine yet.
    fn count_unsent_peer_bytes(&mut self) -> usize {
        0
    }

    /// Returns a mark that covers every datagram so far, for a client or for [`Channel::Tunnel`].
    fn mark_output(&mut self) -> u64;

    /// Whether each datagram that `mark` covers, and that can hold a packet of `key`, has left the
    /// machine. It must delay no datagram.
    fn poll_output(&mut self, key: ConnectionKey, mark: u64) -> bool;

    /// Whether a packet of `key` waits in the kernel and makes no progress.
    fn is_output_blocked(&mut self, _now: Instant, _key: ConnectionKey) -> bool {
        false
    }

    /// Reports a step of the handoff protocol, for fault injection.
    fn reach_step(&mut self, _step: Step) {}
}
