//! Why a connection moves. The reason decides how its move is counted and checked.

/// Why a connection or a group moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveReason {
    /// Its node is draining. Only the drain's scheduler chooses the target.
    Drain,
    /// It joins a group on the target.
    Join,
    /// Its worker is busier than the target, which is on the same node.
    Balance,
    /// The target was its source, and has asked for it back.
    Recall,
    /// Its client has acknowledged nothing since it arrived.
    UnreachedClient,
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
