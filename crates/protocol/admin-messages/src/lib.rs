//! The requests and responses of a node's admin API, without I/O.

mod connection;
mod drain;
mod drain_summary;
mod handshake;
mod request;
mod router;
mod status;
mod token;

pub use connection::{AddressFilter, ConnectionReport, ConnectionSearch, MAX_REPORT_COUNT};
pub use drain::{
    DrainOptions, DrainPhase, DrainPlan, DrainProgress, PlannedTarget, RejectedTarget,
    TimeoutAction,
};
pub use handshake::HandshakeSettings;
pub use request::{Request, Response};
pub use router::{RouterAction, RouterCommand, RouterMessage, RouterStatus, find_unserved_address};
pub use status::{
    IdRotationStatus, MemberRole, MemberStatus, MissingNode, MissingState, NodeState, NodeStatus,
    ProcessStatus, RegistryStatus,
};
pub use token::{NewToken, TokenStatus};
