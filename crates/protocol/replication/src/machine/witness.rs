//! The witness's side: one vote in each ballot.

use std::collections::BTreeMap;

use quic_handoff_routing::Incarnation;
use quic_handoff_types::mutation::Mutation;

use super::{Ballot, Contender, WorkerProcess};

/// The votes of one witness thread. It keeps only the latest of each owner, and refuses every earlier
/// ballot. A refusal is always safe.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct WitnessMachine {
    incarnation: Incarnation,
    votes: BTreeMap<WorkerProcess, (u64, Contender)>,
}

impl WitnessMachine {
    /// Creates a witness of the process `incarnation`.
    pub fn new(incarnation: Incarnation) -> Self {
        Self {
            incarnation,
            votes: BTreeMap::new(),
        }
    }

    /// Whether this witness can still vote for any contender in `ballot`.
    pub fn is_open(&self, owner: WorkerProcess, ballot: Ballot) -> bool {
        let is_named = ballot.witness.incarnation == self.incarnation
            || Mutation::RestartedWitnessVotes.is_active();
        is_named
            && self.votes.get(&owner).is_none_or(|&(number, _)| {
                number < ballot.number
                    || number > ballot.number && Mutation::VoteInEarlierBallot.is_active()
                    || Mutation::VoteTwice.is_active()
            })
    }

    /// Votes for `contender` if the ballot is open. Returns whether `contender` has the vote.
    pub fn request_vote(
        &mut self,
        owner: WorkerProcess,
        ballot: Ballot,
        contender: Contender,
    ) -> bool {
        if self.is_open(owner, ballot) {
            self.votes.insert(owner, (ballot.number, contender));
        }
        self.votes.get(&owner) == Some(&(ballot.number, contender))
    }
}
