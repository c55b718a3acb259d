//! The directory's peer messages: a prefix, and then an [`Envelope`] in the postcard format.
//!
//! The site's key authenticates them, and they hold no secret. A receiver ignores what it cannot
//! decode, so a later release can add variants.

use serde::{Deserialize, Serialize};

use crate::NameHash;
use crate::machine::{Ballot, Hello, RegistryMessage, Welcome};

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub sender_incarnation: u64,
    pub receiver_incarnation: u64,
    pub message: Message,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    GroupRegistry(RegistryMessage),
    Hello(Hello),
    Welcome(Welcome),
    /// From a process's first worker to the others: they may hold groups while this rising number
    /// is odd.
    Permit(u32),
    /// Acknowledges a permit. For an even one it also says that the worker holds no group.
    PermitAck(u32),
    /// Asks a leader whether no group has the name. The number is the sender's, and orders its queries.
    AbsenceQuery(NameHash, u64),
    /// The leader of this ballot had no such group when it got the query with this number.
    Absence(NameHash, u64, Ballot),
}
