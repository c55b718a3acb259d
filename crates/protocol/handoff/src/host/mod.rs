//! The interface between the handoff logic and the worker that holds the connections. The worker makes
//! no handoff decision.

mod copy;
mod source;
mod target;

use quic_handoff_health::HealthHost;
use quic_handoff_peer::{Payload, Peer, Route};
use quic_handoff_types::{ConnectionKey, Instant};

pub use self::copy::CopyHost;
pub use self::source::{Candidate, Outcome, Snapshot, SourceHost};
pub use self::target::TargetHost;
use crate::machine::{HandoffId, Preparation};
use crate::step::Step;

/// What both sides of a handoff need from their worker.
pub trait HandoffHost: HealthHost {
    /// A fresh clock reading, which bounds a batch by CPU time. A simulation returns its current
    /// time.
    fn read_clock(&mut self) -> Instant;

    /// Passes the peer messages to the kernel now, because frozen connections wait for them.
    fn flush_messages(&mut self);

    /// Takes `message`, which reveals `transition`, if it must wait until the worker's standby knows of
    /// that. Returns whether it has.
    fn hold_message(
        &mut self,
        _transition: Transition<'_>,
        _destination: (Peer, Route),
        _message: &impl Payload,
    ) -> bool {
        false
    }

    /// Follows the outcome of a batch that this worker has committed.
    fn record_resolution(&mut self, _handoff_id: HandoffId) {}

    /// Reports a protocol step, for fault injection.
    fn reach_step(&mut self, step: Step);
}

/// A step that the other side of a handoff relies on.
pub enum Transition<'a> {
    /// The target has prepared the batch.
    Prepared(Preparation),
    /// The source has committed the batch, which has these groups and other connections.
    Committed(Preparation, &'a mut dyn Iterator<Item = ConnectionKey>),
    /// The target has activated the batch.
    Activated(Preparation),
}
