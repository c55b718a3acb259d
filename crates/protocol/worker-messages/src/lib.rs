//! The messages between a node's controller and its workers: [`Command`] and [`Status`].

mod balancing;
mod command;
mod probes;
mod status;
mod usage;

pub use balancing::BalancingMode;
pub use command::{
    Command, ConfirmationCommand, ConnectionCommand, DrainCommand, GroupCommand, JoinTarget,
    SiteCommand, WorkerLimits,
};
pub use probes::{ProbeRelay, ProbeStream};
pub use status::{
    CloseCounts, ConnectionStatus, Counters, GroupStatus, IngressStatus, ReplicationStatus, Status,
    TransferStatus,
};
pub use usage::Usage;

/// What a node with groups needs from a target, besides its application's dependencies.
pub const REGISTRATION_DEPENDENCY: &str = "quic-handoff/enrollment";

/// Why a worker does not meet [`REGISTRATION_DEPENDENCY`].
pub const REGISTRATION_ERROR: &str = "it takes no groups until each silent node answers or is proven dead; \
    its log names them, for `declare-dead`";
