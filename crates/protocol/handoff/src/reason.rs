//! Why a connection moves. The reason decides the move's priority, and how it is counted and checked.

use quic_handoff_types::{ConnectionKey, Instant, WorkerId};

/// Why a connection or a group moves, in descending order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MoveReason {
    /// The target was its source, and has asked for it back.
    Recall,
    /// Its client has acknowledged nothing since it arrived.
    UnreachedClient,
    /// It joins a group on the target.
    Join,
    /// Its worker is busier than the target, which is on the same node.
    Balance,
    /// Its node is draining. Only the scheduler chooses the target.
    Drain,
}

impl MoveReason {
    /// Whether the move has only one possible target.
    pub(crate) fn is_directed(self) -> bool {
        self != Self::Drain
    }

    /// Whether the source waits for the client to confirm a target on another node, and otherwise
    /// recalls the connection. A source that has not reached the client would not want it back.
    pub(crate) fn needs_confirmation(self) -> bool {
        matches!(self, Self::Drain | Self::Join)
    }
}

/// A move to one worker. The queue repeats its attempts until `deadline`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MoveRequest {
    /// A connection or a group. A member moves only with its group, whose key this must then be.
    pub unit: ConnectionKey,
    /// It replaces a pending request of the same or a lower priority.
    pub reason: MoveReason,
    /// The worker that gets the unit.
    pub destination: WorkerId,
    /// No attempt starts after this time, unless the application is already preparing for it.
    pub deadline: Instant,
}
