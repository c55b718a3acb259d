//! The interface between the handoff logic and the worker that holds the connections. The worker makes
//! no handoff decision.

mod copy;
mod source;
mod target;

use quic_handoff_health::HealthHost;
use quic_handoff_types::Instant;

pub use self::copy::CopyHost;
pub use self::source::{Candidate, Outcome, Snapshot, SourceHost};
pub use self::target::TargetHost;
use crate::step::Step;

/// What both sides of a handoff need from their worker.
pub trait HandoffHost: HealthHost {
    /// A fresh clock reading, which bounds a batch by CPU time. A simulation returns its current
    /// time.
    fn read_clock(&mut self) -> Instant;

    /// Passes the peer messages to the kernel now, because frozen connections wait for them.
    fn flush_messages(&mut self);

    /// Reports a protocol step, for fault injection.
    fn reach_step(&mut self, step: Step);
}
