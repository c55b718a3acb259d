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
    /// A message of a lane other than the first, whose messages are variants of their own as in release 0.1.1.
    Lane(u8, LaneMessage),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum LaneMessage {
    GroupRegistry(RegistryMessage),
    AbsenceQuery(NameHash, u64),
    Absence(NameHash, u64, Ballot),
}

impl Message {
    pub fn from_lane(index: usize, message: LaneMessage) -> Self {
        match (index, message) {
            (0, LaneMessage::GroupRegistry(message)) => Self::GroupRegistry(message),
            (0, LaneMessage::AbsenceQuery(name, number)) => Self::AbsenceQuery(name, number),
            (0, LaneMessage::Absence(name, number, ballot)) => Self::Absence(name, number, ballot),
            (_, message) => Self::Lane(index as u8, message),
        }
    }

    /// Returns the message itself if it belongs to no lane.
    pub fn into_lane(self) -> Result<(usize, LaneMessage), Self> {
        match self {
            Self::GroupRegistry(message) => Ok((0, LaneMessage::GroupRegistry(message))),
            Self::AbsenceQuery(name, number) => Ok((0, LaneMessage::AbsenceQuery(name, number))),
            Self::Absence(name, number, ballot) => {
                Ok((0, LaneMessage::Absence(name, number, ballot)))
            }
            Self::Lane(index, message) => Ok((index.into(), message)),
            message => Err(message),
        }
    }
}
