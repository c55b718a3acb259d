//! The transfer of connection ownership between workers, without sockets or clocks.
//!
//! Each worker has one [`HandoffEndpoint`], which drives the worker through the [`Host`] trait.
//! A handoff moves a small batch of connections:
//!
//! ```text
//! source                                   target
//!   | -- REQUEST(handoff_id, count) -------> |
//!   | <- CREDIT(handoff_id, count) --------- |  room is reserved; nothing is frozen yet
//!   | -- OFFER(handoff_id, snapshots) -----> |  restored, but unable to send
//!   | <- READY(handoff_id, nonce, refused) - |
//!   | -- COMMIT(handoff_id, nonce) --------> |  activated at most once
//!   | <- DONE or RELEASE ------------------- |
//! ```
//!
//! Safety depends only on the two state machines in [`machine`], which have no timers. The rest
//! of the crate decides when things happen.

mod backoff;
mod capacity;
mod config;
mod confirmation;
mod context;
mod directory;
mod endpoint;
mod host;
mod link;
mod lookup;
pub mod machine;
mod message;
mod offer;
mod placement;
mod redirect;
mod reliability;
mod source;
mod statistics;
mod target;
mod transfer;

pub use backoff::{Backoff, list_routes};
pub use capacity::{
    Capacity, LoadBoard, LoadSample, MAX_CONNECTION_UTILIZATION, Machine, SAMPLE_INTERVAL, Usage,
    compute_placement_weight, compute_spare_with_reserve,
};
pub use config::{Config, compute_cooldown};
pub use confirmation::{ConfirmationStatus, TargetReport};
pub use directory::WorkerDirectory;
pub use endpoint::HandoffEndpoint;
pub use host::{Candidate, Host, Outcome, Refusal, Route, Snapshot, Step};
pub use lookup::{Member, Search, encode_registrations};
pub use placement::{generate_connection_key, select_worker};
pub use source::GroupPriority;
pub use statistics::{Distribution, DrainStatus, Statistics, TableSizes};
