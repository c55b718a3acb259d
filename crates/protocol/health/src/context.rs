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
    /// The worker's channel to other workers.
    pub channel: &'a mut PeerChannel,
}

/// The state of the worker that decides how long it waits for its clients.
#[derive(Clone, Copy, Default)]
pub struct SourceLoad {
    /// How far the worker is behind its client packets.
    pub input_delay: Duration,
    /// Whether its drain is about to close connections.
    pub is_close_imminent: bool,
    /// Whether it has nothing left to move, so that its drain waits only for clients.
    pub is_idle: bool,
}

/// What the controller knows about a target beyond one worker's counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TargetSummary {
    /// How often the target has been readmitted after a failure.
    pub attempt: u32,
    /// Whether any IPv4 client and any IPv6 client have acknowledged it.
    pub reached_families: [bool; 2],
    /// Whether both nodes reply through the routers.
    pub shares_reply_path: bool,
    /// The round trip of its probes.
    pub round_trip: Duration,
    /// Whether it has just answered all of them. Otherwise a returned connection gets new IDs at once.
    pub is_reachable: bool,
    /// Whether the drain may fill the capacity that it keeps in reserve.
    pub lends_reserve: bool,
}

/// Where a connection is that neither runs nor is frozen or prepared on the worker.
#[derive(Clone, Copy)]
pub enum Departure {
    /// It is in a committed batch, which a RELEASE can restore.
    InDoubt,
    /// It has moved to the node's worker with this index.
    OnWorker(u8),
}
