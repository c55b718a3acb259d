//! Decides whether a target can serve the connections that move there (`docs/targets.md`).
//!
//! [`evaluate_target`] judges it by its [`ProbeStats`] and its [`ArrivalStats`]. A worker's
//! [`HealthMonitor`] collects the latter:
//!
//! ```text
//! source                                     target
//!   | -- QUERY(keys) ------------------------> |  repeated until every key has a result
//!   | <- REPORT(what each client has done) --- |
//!   | -- QUERY(keys, return them) -----------> |  if a client is overdue
//!   | <- an ordinary handoff ----------------- |
//! ```
//!
//! No safety property depends on this crate.

mod arrivals;
mod compat;
mod context;
mod evaluation;
mod host;
mod ledger;
mod message;
mod monitor;
mod phase;
mod policy;
mod stats;
mod target_record;

pub use context::{Context, Departure, SourceLoad, TargetSummary};
pub use evaluation::{
    Baseline, Evidence, Fault, LossVerdict, TargetState, count_closes, evaluate_probe_loss,
    evaluate_target, find_round_trip,
};
pub use host::HealthHost;
pub use message::request_confirmation;
pub use monitor::{ConfirmationStatus, HealthMonitor};
pub use policy::{HealthPolicy, POLICY};
pub use stats::{ArrivalStats, Delivery, ProbeStats, TrialStats};
