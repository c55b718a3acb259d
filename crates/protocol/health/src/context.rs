//! The arguments of a call into the monitor.

use std::time::Duration;

use quic_handoff_peer::PeerChannel;
use quic_handoff_types::Instant;

/// What a call that may send messages needs.
pub struct Context<'a, H> {
    /// The current time.
    pub now: Instant,
    /// The worker's connections.
    pub host: &'a mut H,
    /// The worker's peer links.
    pub channel: &'a mut PeerChannel,
}

/// The state of the worker that decides how long it waits for its clients.
#[derive(Clone, Copy)]
pub struct SourceLoad {
    /// How far the worker is behind its client packets.
    pub input_delay: Duration,
    /// Whether its drain is about to close connections.
    pub is_close_imminent: bool,
}

/// Where a connection is that neither runs nor is frozen or prepared on the worker.
#[derive(Clone, Copy)]
pub enum Departure {
    /// It is in a committed batch, which a RELEASE can restore.
    InDoubt,
    /// It has moved to the node's worker with this index.
    OnWorker(u8),
}
