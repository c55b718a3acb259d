//! The messages of witnesses and fences. They hold no secret, so the site key authenticates them, and
//! routers can read them. Each is a version byte and a `postcard` value.

use std::time::Duration;

use quic_handoff_routing::{Channel, Destination, Endpoint, SessionTerm};
use quic_handoff_types::WorkerId;
use serde::{Deserialize, Serialize};

use crate::handoffs::BatchId;
use crate::machine::{Ballot, Contender, WorkerProcess};

const FORMAT_VERSION: u8 = 1;

/// Carries the messages of witnesses and fences, as records of
/// [`RecordKind::Takeover`](quic_handoff_routing::RecordKind::Takeover).
pub trait ControlOutput {
    /// Queues `message` for `destination`.
    fn send_control(&mut self, destination: &Destination, message: &[u8]);
}

/// The handoff socket of a node's or a router's worker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Address {
    pub endpoint: Endpoint,
    pub worker_index: u8,
}

impl Address {
    /// The thread that votes in `ballot`.
    pub fn from_ballot(owner: WorkerProcess, ballot: Ballot) -> Self {
        Self {
            endpoint: ballot.witness,
            worker_index: owner.id.index % ballot.witness.worker_count.max(1),
        }
    }

    pub fn send(self, message: &ControlMessage, output: &mut impl ControlOutput) {
        let bytes = postcard::to_extend(message, vec![FORMAT_VERSION]);
        output.send_control(
            &(self.endpoint).get_destination(self.worker_index, Channel::Handoff),
            &bytes.expect("a vector has room for any message"),
        );
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteRequest {
    pub owner: WorkerProcess,
    pub owner_endpoint: Endpoint,
    pub ballot: Ballot,
    pub contender: Contender,
    pub reply_to: Address,
}

impl VoteRequest {
    pub fn send(self, output: &mut impl ControlOutput) {
        let witness = Address::from_ballot(self.owner, self.ballot);
        witness.send(&ControlMessage::VoteRequest(self), output);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Verdict {
    Granted,
    /// Another contender has the vote.
    Refused,
    /// The owner has answered the witness, so nobody has the vote yet.
    OwnerAlive,
}

/// Tells a router that `successor` has the connections that `owner` had in `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fence {
    pub owner: WorkerProcess,
    pub term: SessionTerm,
    pub successor: WorkerProcess,
}

/// Asks a target, or its successor, what has become of a batch whose source has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeQuery {
    /// The batch.
    pub batch: BatchId,
    pub(crate) target: WorkerId,
    pub(crate) reply_to: Address,
}

impl OutcomeQuery {
    /// Answers that the batch has been activated, or that it never will be.
    pub fn send_answer(self, is_activated: bool, output: &mut impl ControlOutput) {
        let answer = ControlMessage::Outcomes(vec![(self.batch, is_activated)], None);
        self.reply_to.send(&answer, output);
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ControlMessage {
    /// To a witness.
    VoteRequest(VoteRequest),
    /// From a witness to a contender.
    Vote(VoteRequest, Verdict),
    /// From a witness to the owner that a replica suspects.
    Probe(VoteRequest),
    /// From that owner to the witness.
    ProbeAnswer(VoteRequest),
    /// From a successor to each router worker.
    Fence {
        fence: Fence,
        router: Address,
        reply_to: Address,
        /// The successor may lack the client packets that the owner has got in this time before the message.
        replay_duration: Duration,
    },
    /// From that router worker.
    FenceAck {
        fence: Fence,
        router: Address,
    },
    /// From a source's successor to the target, or through a router to the target's successor.
    OutcomeQuery(OutcomeQuery),
    /// Whether each batch was activated, and where to acknowledge that.
    Outcomes(Vec<(BatchId, bool)>, Option<Address>),
    OutcomeAck(Vec<BatchId>),
    /// From a successor that has all connections of its owner, to a node whose drain may have moved them there.
    Replacement {
        fence: Fence,
        node: Address,
        reply_to: Address,
    },
    /// From that node.
    ReplacementAck {
        fence: Fence,
        node: Address,
    },
}

impl ControlMessage {
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes.strip_prefix(&[FORMAT_VERSION])?).ok()
    }
}
