//! The progress of one moved connection.
//!
//! ```text
//! Pending --> Confirmed --(recheck)--> Pending
//!    |------> Unconfirmed --(its client sends again)--> Pending
//!    '------> Overdue --> Recalled --> Testing, on the source
//! ```

use quic_handoff_types::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Phase {
    /// Its client has yet to acknowledge a full-size packet of the target.
    Pending(Trial),
    Confirmed,
    /// The drain does not wait for its client.
    Unconfirmed,
    /// It was idle, so its client is not asked. The target checks it from its next packet on.
    Deferred,
    /// It waits for the controller's permission to return.
    Overdue,
    Recalled(RecallReason),
    /// It came back at this time, and stays until its client answers or proves silent. The flag is
    /// whether the result counts for or against the target.
    Testing(Instant, bool),
    /// The target has neither reported on it nor returned it.
    Unrecovered,
}

/// Why a client is awaited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trial {
    /// It has moved during a drain.
    Arrival,
    /// It has moved at another time, in order to join a group.
    Join,
    /// It was silent, and sends again.
    Resumed,
    /// It was confirmed, and must acknowledge another packet.
    Recheck {
        /// Whether the target has got that request.
        has_started: bool,
    },
}

/// Why the source asks for a connection back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum RecallReason {
    /// Its client has not confirmed the target, and still may.
    Silence,
    /// The target has failed.
    Failure,
    Overload,
}

impl Phase {
    /// Whether the target is asked about the connection.
    pub fn needs_reports(self) -> bool {
        matches!(
            self,
            Self::Pending(_) | Self::Unconfirmed | Self::Overdue | Self::Recalled(_)
        )
    }
}
