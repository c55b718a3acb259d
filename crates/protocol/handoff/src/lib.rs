//! The transfer of connection ownership between workers, without sockets or clocks.
//!
//! Each worker has one [`ProtocolStack`]. Its [`HandoffEndpoint`] drives the worker through the
//! [`SourceHost`], [`TargetHost`] and [`CopyHost`] traits.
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

mod capacity;
mod config;
mod context;
mod deferral;
mod endpoint;
mod host;
pub mod machine;
mod message;
mod offer;
mod reason;
mod refusal;
mod source;
mod stack;
mod statistics;
mod step;
mod target;
mod timeouts;
mod transfer;

pub use capacity::{
    Capacity, LoadBoard, LoadSample, MAX_CONNECTION_UTILIZATION, MIN_BUSY_UTILIZATION, Machine,
    RESERVE_CORES, SAMPLE_INTERVAL, Usage, compute_placement_weight, compute_spare_with_reserve,
};
pub use config::{Config, GroupPriority, compute_cooldown};
pub use deferral::MIN_IDLE_TIME;
pub use endpoint::HandoffEndpoint;
pub use host::{
    Candidate, CopyHost, HandoffHost, Outcome, Snapshot, SourceHost, TargetHost, Transition,
};
pub use reason::{MoveReason, MoveRequest};
pub use refusal::Refusal;
pub use stack::{Host, ProtocolStack};
pub use statistics::{Distribution, DrainStatus, Statistics, TableSizes};
pub use step::Step;
