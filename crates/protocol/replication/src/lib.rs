//! Keeps a copy of a worker's connections on a standby, which takes them over if the worker is lost.
//! It does no I/O, and the connections' state is opaque to it. `docs/replication.md` has the design.
//!
//! Each module imports only from those below it in this table.
//!
//! | module | job |
//! |---|---|
//! | `replicator`, `router` | the entry points of a node's worker and of a router's |
//! | `owner`, `standby`, `witness` | when each role acts: timeouts, and the choice of standbys |
//! | `takeover`, `log_sender` | fences and promotes a replica; sends the log to one |
//! | `lease` | for how long an owner may reply without a router |
//! | `context`, `item`, `control`, `timing` | the host; the two wire formats; durations |
//! | `handoffs` | the notes that let a handoff end without its source or its target |
//! | [`machine`] | what each role may do |

mod context;
mod control;
mod handoffs;
mod item;
mod lease;
mod log_sender;
pub mod machine;
mod owner;
mod replicator;
mod router;
mod standby;
mod takeover;
mod timing;
mod witness;

pub use context::{HandoffEvent, Host, Partners, Statistics};
pub use control::{ControlOutput, OutcomeQuery};
pub use handoffs::{BatchId, HandoffGate, HandoffRecords, Note};
pub use lease::{GrantedLease, HeldLease, MIN_LEASE_DURATION, compute_lease_end};
pub use replicator::Replicator;
pub use router::{Replay, RouterTakeovers};
pub use timing::SUCCESSOR_TIMEOUT;
