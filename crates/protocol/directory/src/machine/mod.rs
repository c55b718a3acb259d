//! The state machines that decide who may create a group.
//!
//! They have no clock. Any message can be sent, repeated or lost at any moment, and any registered
//! process can start a recovery at any moment, so the model checks cover every timing and every
//! opinion of membership.

mod group_registry;
mod process_registry;
mod shard_recovery;

pub use group_registry::{GroupRegistry, Outbox, RegistryMessage, Resolution, Update};
pub use process_registry::{Hello, ProcessRegistry, Record, Welcome};
pub use shard_recovery::{Ballot, HolderState, Location};
