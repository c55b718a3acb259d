//! The rules that keep a takeover safe. They use no clock, and the model check runs them.
//!
//! An owner sends one numbered log to each of its replicas. An item of the log is an entry with
//! connections' state, or a [`Configuration`]. A replica may take over only while its latest
//! configuration makes it **eligible**, and only with the witness's single vote in that
//! configuration's [`Ballot`].

mod owner;
mod standby;
mod witness;

use quic_handoff_routing::{Endpoint, Incarnation};
use quic_handoff_types::WorkerId;
use serde::{Deserialize, Serialize};

pub use self::owner::OwnerMachine;
pub use self::standby::{ReplicaState, StandbyMachine};
pub use self::witness::WitnessMachine;

/// One worker of one process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerProcess {
    /// The worker.
    pub id: WorkerId,
    /// Its process.
    pub incarnation: Incarnation,
}

/// One copy of an owner's log on one standby. An owner's replica IDs rise, from 1.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ReplicaId(pub u64);

/// One vote of one witness, for which an owner and its eligible replicas compete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// Rises with each ballot of one owner.
    pub number: u64,
    /// The only process that can vote.
    pub witness: Endpoint,
}

/// Who asks for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Contender {
    /// The owner, which wants to continue without its standby.
    Owner,
    /// A replica, which wants to take over.
    Replica(ReplicaId),
}

/// Which replicas may take over, and with which vote.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Configuration {
    /// `None` only if no replica is eligible.
    pub ballot: Option<Ballot>,
    /// The eligible replicas, oldest first.
    pub eligible: Vec<ReplicaId>,
}

impl Configuration {
    /// The ballot with which `replica` may take over.
    pub fn get_ballot(&self, replica: ReplicaId) -> Option<Ballot> {
        self.ballot.filter(|_| self.eligible.contains(&replica))
    }
}
