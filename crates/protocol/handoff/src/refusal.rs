//! The reasons for which a connection stays on its source.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Why a connection did not move. The discriminant is its code in READY and CREDIT messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Refusal {
    /// The target gave a reason that this release does not know.
    Unknown = 1,
    /// Its handshake has not finished.
    Handshake = 2,
    /// It was frozen a moment ago.
    Cooldown = 3,
    /// The application on the source delayed the handoff.
    ApplicationDelayed = 4,
    /// The application on the target refused its state.
    ApplicationRefused = 5,
    /// The target does not support the snapshot's version or features.
    Incompatible = 6,
    /// The snapshot failed validation.
    InvalidSnapshot = 7,
    /// The target already has an entry for the connection key.
    Duplicate = 8,
    /// The predicted stall exceeds the budget.
    StallBudget = 9,
    /// The target has no free capacity.
    TargetFull = 10,
    /// The target is draining or stopping.
    TargetDraining = 11,
    /// The target does not answer in time.
    TargetUnresponsive = 12,
    /// The drain has no target with a peer link.
    NoTarget = 13,
    /// Its packets did not leave the source's transmit queue in time.
    TransmitQueue = 14,
    /// The target has no service address in the client's address family.
    NoServiceAddress = 15,
    /// The target does not serve the connection's ALPN protocol.
    UnsupportedProtocol = 16,
    /// The target takes no groups until every node that may hold one knows of it.
    NotEnrolled = 17,
}

impl Refusal {
    /// Every reason, in the order of their codes.
    pub const ALL: [Self; 17] = [
        Self::Unknown,
        Self::Handshake,
        Self::Cooldown,
        Self::ApplicationDelayed,
        Self::ApplicationRefused,
        Self::Incompatible,
        Self::InvalidSnapshot,
        Self::Duplicate,
        Self::StallBudget,
        Self::TargetFull,
        Self::TargetDraining,
        Self::TargetUnresponsive,
        Self::NoTarget,
        Self::TransmitQueue,
        Self::NoServiceAddress,
        Self::UnsupportedProtocol,
        Self::NotEnrolled,
    ];

    /// The reason's name in metrics and JSON.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Handshake => "handshake",
            Self::Cooldown => "cooldown",
            Self::ApplicationDelayed => "application_delayed",
            Self::ApplicationRefused => "application_refused",
            Self::Incompatible => "incompatible",
            Self::InvalidSnapshot => "invalid_snapshot",
            Self::Duplicate => "duplicate",
            Self::StallBudget => "stall_budget",
            Self::TargetFull => "target_full",
            Self::TargetDraining => "target_draining",
            Self::TargetUnresponsive => "target_unresponsive",
            Self::NotEnrolled => "not_enrolled",
            Self::NoTarget => "no_target",
            Self::TransmitQueue => "transmit_queue",
            Self::NoServiceAddress => "no_service_address",
            Self::UnsupportedProtocol => "unsupported_protocol",
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}
