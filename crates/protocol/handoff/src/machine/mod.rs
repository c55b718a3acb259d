//! The two state machines that decide who owns a batch.
//!
//! They have no clock or encryption, and own the suspended connections without looking at them.
//! A timeout is an input that can arrive at any moment,
//! so the model check in `tests/handoff/model.rs` covers every timing.

mod source;
mod target;

pub use source::{ReadyAction, Resolution, Resolved, SourceMachine, SourceState};
pub use target::{CommitAction, TargetMachine, TimeoutAction};

/// 128 random bits that the source draws for one freeze.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HandoffId(pub u128);

impl HandoffId {
    /// The ID of the copy that precedes this freeze.
    pub fn to_copy_id(self) -> u64 {
        self.0 as u64
    }
}

/// 128 random bits that the target draws for one preparation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Nonce(pub u128);

/// Names one preparation of one freeze, in READY, COMMIT, DONE and RELEASE.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Preparation {
    /// The freeze.
    pub handoff_id: HandoffId,
    /// The target's nonce.
    pub nonce: Nonce,
}
