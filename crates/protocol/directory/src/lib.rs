//! The directory of group names, without sockets or clocks.
//!
//! Names hash to shards, and each shard has a *leader* on some node, which answers queries and grants
//! creations. A leader keeps nothing that it cannot rebuild: it learns its shard in a *recovery*, which asks every
//! worker that may hold a group. The *process registry* says which processes those are. Three independent *lanes* each
//! have such leaders, and a creation needs two of them.
//!
//! Safety depends only on the state machines in [`machine`], which have no timers. [`Directory`]
//! decides when things happen. Membership only chooses the leaders.

mod directory;
mod identifiers;
mod lane;
mod lookups;
pub mod machine;
mod message;
mod message_queue;
mod registration;
mod repetition;
mod site;

pub use directory::{Directory, MESSAGE_PREFIX};
pub use identifiers::{GroupId, Holder, NameHash, Process};
pub use machine::{HolderState, Resolution};
pub use message_queue::{Incoming, MessageAction, MessageQueue, Recipient};
pub use repetition::RetryLimits;
pub use site::{Site, SiteNode};
