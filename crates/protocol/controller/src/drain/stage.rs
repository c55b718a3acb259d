//! The kinds and stages of a drain, and the member state that each announces.

use quic_handoff_admin_messages::{DrainPhase, DrainProgress};
use quic_handoff_routing::MemberState;
use quic_handoff_types::Instant;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DrainKind {
    /// Moves this many connections, and leaves the member state alone.
    Limited(u64),
    /// Empties the node, unless the site needs it.
    Full,
    /// Empties the node of a process that must exit, so nothing refuses or cancels it.
    Shutdown {
        /// Until when the empty node forwards for a balancer that still uses it.
        balancer_deadline: Instant,
    },
}

impl DrainKind {
    pub(super) fn get_limit(self) -> Option<u64> {
        match self {
            Self::Limited(limit) => Some(limit),
            Self::Full | Self::Shutdown { .. } => None,
        }
    }
}

/// What happens to the connections that no target takes. It only advances.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ClosePolicy {
    Never,
    AtDeadline,
    /// The deadline has passed, and the workers close them.
    Closing,
}

pub(super) enum Stage {
    /// Waits for fresh statuses and for links.
    Connecting,
    /// Has announced `Draining`, and waits to learn which nodes announced it at the same time.
    Confirming {
        announcement_time: Instant,
    },
    /// A later round retries the connections that the workers gave up on in an earlier one.
    Moving {
        round_start: Instant,
    },
    /// A shutdown that serves again, because no other node serves, or as the target
    /// of simultaneous shutdowns.
    Deferred,
    /// Has announced `Drained`.
    Emptied,
    /// Is empty but serves again, because every other node is silent and clients need one.
    LastNode,
    Finished(Box<DrainProgress>),
}

impl Stage {
    pub(super) fn get_phase(&self) -> DrainPhase {
        match self {
            Self::Connecting | Self::Confirming { .. } | Self::Deferred => DrainPhase::Starting,
            Self::Moving { .. } => DrainPhase::Moving,
            Self::Emptied | Self::LastNode => DrainPhase::WaitingForRouters,
            Self::Finished(progress) => progress.phase,
        }
    }

    /// The state that a drain of `kind` announces in this stage. `None` keeps the current one.
    pub(super) fn get_member_state(
        &self,
        kind: DrainKind,
        initial_state: MemberState,
    ) -> Option<MemberState> {
        match (self, kind) {
            (_, DrainKind::Limited(_)) | (Self::Connecting | Self::Finished(_), _) => None,
            (Self::Confirming { .. } | Self::Moving { .. }, _) => Some(MemberState::Draining),
            (Self::Deferred, _) => Some(MemberState::Serving),
            (Self::Emptied, _) => Some(MemberState::Drained),
            (Self::LastNode, _) => Some(initial_state),
        }
    }
}
