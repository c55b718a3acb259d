//! Follows each moved connection until its client acknowledges a packet of the target, and takes
//! it back otherwise.
//!
//! ```text
//! source                                     target
//!   | -- QUERY(keys) ------------------------> |  repeated until every key has a result
//!   | <- REPORT(what each client has done) --- |
//!   | -- QUERY(keys, return them) -----------> |  if a client is overdue
//!   | <- an ordinary handoff ----------------- |
//! ```
//!
//! A client that then answers the source is evidence against the target. One that does not is
//! silent, and moves again without a confirmation. No safety property depends on this crate.

mod arrivals;
mod context;
mod host;
mod message;
mod monitor;
mod query;
mod state;
mod target_stats;

pub use context::{Context, Departure, SourceLoad};
pub use host::HealthHost;
pub use message::request_confirmation;
pub use monitor::{ConfirmationStatus, HealthMonitor};
pub use target_stats::TargetReport;
