//! The standby's side: which items it may acknowledge, and when it may take over.

use quic_handoff_types::mutation::Mutation;

use super::{Ballot, Configuration, ReplicaId};

/// What has become of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum ReplicaState {
    /// The standby has not heard of it.
    Unknown,
    /// It follows the log.
    Following,
    /// It has not taken over, and never will.
    Departed,
    /// It has taken over with the items up to this index, or a later one has.
    Promoted(u64),
}

/// One standby worker's replicas of one owner worker, of which only the latest can be live.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StandbyMachine {
    /// No replica up to this one starts again.
    latest: ReplicaId,
    promoted: ReplicaId,
    /// The index of that replica's last item.
    promoted_index: u64,
    /// The index of the latest replica's last item, unless it has ended.
    last_index: Option<u64>,
    ballot: Option<Ballot>,
}

impl StandbyMachine {
    /// The state of `replica`.
    pub fn get_state(&self, replica: ReplicaId) -> ReplicaState {
        if replica <= self.promoted && !Mutation::ReportTakeoverAsDeparture.is_active() {
            ReplicaState::Promoted(self.promoted_index)
        } else if replica > self.latest {
            ReplicaState::Unknown
        } else if replica == self.latest && self.last_index.is_some() {
            ReplicaState::Following
        } else {
            ReplicaState::Departed
        }
    }

    /// The index up to which the live replica has the log. Only this may be acknowledged.
    pub fn last_index(&self) -> Option<u64> {
        self.last_index
    }

    /// The ballot with which the live replica may take over.
    pub fn ballot(&self) -> Option<Ballot> {
        self.ballot
    }

    /// Starts `replica`, whose log begins after `index`, and ends the previous one. Returns false if
    /// it has been started before.
    pub fn start_replica(&mut self, replica: ReplicaId, index: u64) -> bool {
        let is_new = replica > self.latest
            || Mutation::RestartEndedReplica.is_active() && self.last_index.is_none();
        if is_new {
            (self.latest, self.last_index, self.ballot) = (replica, Some(index), None);
            self.promoted.0 = self.promoted.0.min(replica.0.saturating_sub(1));
        }
        is_new
    }

    /// Returns whether the item `index` continues the log of `replica`. If so, the caller must store
    /// it before it acknowledges anything, or call [`Self::depart`].
    pub fn accept_item(
        &mut self,
        replica: ReplicaId,
        index: u64,
        configuration: Option<&Configuration>,
    ) -> bool {
        let is_next = self.last_index.is_some_and(|last| {
            index == last + 1 || index > last && Mutation::AcknowledgePastGap.is_active()
        });
        if replica != self.latest || !is_next {
            return false;
        }
        self.last_index = Some(index);
        if let Some(configuration) = configuration {
            self.ballot = configuration.get_ballot(replica);
        }
        true
    }

    /// Handles the witness's vote for `replica`. Returns whether it takes over now.
    pub fn handle_grant(&mut self, replica: ReplicaId, ballot_number: u64) -> bool {
        let is_current = self.ballot.is_some_and(|ballot| {
            ballot.number == ballot_number || Mutation::TakeOverOnStaleVote.is_active()
        });
        if replica != self.latest || !is_current {
            return false;
        }
        self.ballot = None;
        if !Mutation::AcknowledgeAfterTakeover.is_active() {
            self.promoted = replica;
            self.promoted_index = self.last_index.take().unwrap_or(u64::MAX);
        }
        true
    }

    /// Ends the live replica without a takeover, which is always safe.
    pub fn depart(&mut self) {
        (self.last_index, self.ballot) = (None, None);
    }
}
