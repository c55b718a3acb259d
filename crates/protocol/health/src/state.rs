//! The progress of one moved connection towards its confirmation.

use quic_handoff_types::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Pending,
    /// It was confirmed, but a connection that moved later has failed.
    Rechecked,
    /// It was confirmed, and its client is asked again now that the source gets no packets.
    Reconfirming {
        /// Whether the target has got that request.
        has_started: bool,
    },
    /// It is unconfirmed, and the drain does not wait for it.
    Silent,
    /// Its silent client has been sending again since this time.
    Resumed(Instant),
    Overdue,
    Recalled(Reason),
    Finished,
}

/// Why the source wants a connection back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reason {
    /// Its client has not confirmed the target, and still may.
    Silence,
    /// The target has failed.
    Rejection,
    /// The target works, but should have fewer connections.
    Placement,
}
