//! The owner's side: which replicas might take over, and so which items are committed.

use quic_handoff_types::mutation::Mutation;

use super::{Ballot, Configuration, ReplicaId};

/// An owner's log indexes and configurations.
///
/// An item is committed once every replica that might take over has acknowledged it. A replica stops
/// counting only when it has acknowledged a configuration without it, when it has left, or when the
/// owner has won every ballot in which it is eligible.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct OwnerMachine {
    last_index: u64,
    committed_index: u64,
    last_replica: ReplicaId,
    last_ballot_number: u64,
    /// Each replica, and the index up to which it has the log.
    replicas: Vec<(ReplicaId, u64)>,
    current: Configuration,
    /// The index of the item that holds `current`.
    current_index: u64,
    /// The configuration that a replica may still be in, until all have acknowledged `current`.
    previous: Configuration,
}

impl OwnerMachine {
    /// The index of the latest item.
    pub fn last_index(&self) -> u64 {
        self.last_index
    }

    /// Output may reveal the items up to this index.
    pub fn committed_index(&self) -> u64 {
        self.committed_index
    }

    /// The latest configuration.
    pub fn configuration(&self) -> &Configuration {
        &self.current
    }

    /// Whether every replica that might take over is in the latest configuration.
    pub fn is_settled(&self) -> bool {
        self.committed_index >= self.current_index
    }

    /// Whether `replica` might take over, as far as the owner knows.
    pub fn may_take_over(&self, replica: ReplicaId) -> bool {
        let is_new = self.current.eligible.contains(&replica);
        let is_old = self.previous.eligible.contains(&replica);
        match (is_old, is_new) {
            (false, true) if Mutation::GateOnlyAfterConfigurationAck.is_active() => {
                self.get_acknowledged_index(replica) >= Some(self.current_index)
            }
            (true, false) => !Mutation::DismissStandbyWithoutAck.is_active(),
            _ => is_new,
        }
    }

    /// The index up to which `replica` has the log, unless it has been removed.
    pub fn get_acknowledged_index(&self, replica: ReplicaId) -> Option<u64> {
        let entry = self.replicas.iter().find(|(id, _)| *id == replica);
        entry.map(|&(_, index)| index)
    }

    /// Adds a replica that gets the items after [`Self::last_index`], and is not eligible.
    pub fn add_replica(&mut self) -> ReplicaId {
        self.last_replica.0 += 1;
        self.replicas.push((self.last_replica, self.last_index));
        self.last_replica
    }

    /// Removes `replica`, unless it might take over. Returns whether it is gone.
    pub fn remove_replica(&mut self, replica: ReplicaId) -> bool {
        let can_remove = !self.may_take_over(replica) || Mutation::DropStandbyOnTimeout.is_active();
        if can_remove {
            self.handle_departure(replica);
        }
        can_remove
    }

    /// Handles a replica's promise that it has not taken over, and never will.
    pub fn handle_departure(&mut self, replica: ReplicaId) {
        self.replicas.retain(|(id, _)| *id != replica);
        for configuration in [&mut self.previous, &mut self.current] {
            configuration.eligible.retain(|id| *id != replica);
        }
        self.advance_commit();
    }

    /// Appends an item that is no configuration, and returns its index.
    pub fn append_item(&mut self) -> u64 {
        self.last_index += 1;
        self.advance_commit();
        self.last_index
    }

    /// Appends a configuration and returns its index, or returns `None` if that is unsafe now. It has
    /// a new ballot if `witness` is set, and otherwise keeps the current one.
    ///
    /// Two replicas must never be able to win two ballots, so the ballot changes only while the old
    /// and the new configuration have at most one eligible replica between them.
    pub fn append_configuration(
        &mut self,
        eligible: Vec<ReplicaId>,
        witness: Option<quic_handoff_routing::Endpoint>,
    ) -> Option<u64> {
        let mut affected = eligible.iter().chain(&self.current.eligible);
        let first = affected.next();
        let has_rivals = !self.current.eligible.is_empty() && affected.any(|id| Some(id) != first);
        let is_safe = (self.is_settled() || Mutation::ReconfigureWhileUnsettled.is_active())
            && (witness.is_none() || !has_rivals || Mutation::SplitBallotOfTwoStandbys.is_active())
            && (eligible.iter()).all(|&id| self.get_acknowledged_index(id).is_some());
        let number = self.last_ballot_number + 1;
        let new_ballot = witness.map(|witness| Ballot { number, witness });
        let ballot = new_ballot.or(self.current.ballot);
        if !is_safe || ballot.is_none() && !eligible.is_empty() {
            return None;
        }
        self.last_ballot_number += u64::from(new_ballot.is_some());
        self.previous = std::mem::replace(&mut self.current, Configuration { ballot, eligible });
        self.current_index = self.last_index + 1;
        Some(self.append_item())
    }

    /// Records that `replica` has every item up to `index`.
    pub fn handle_ack(&mut self, replica: ReplicaId, index: u64) {
        if let Some((_, known)) = self.replicas.iter_mut().find(|(id, _)| *id == replica) {
            *known = index.clamp(*known, self.last_index);
            self.advance_commit();
        }
    }

    /// The next ballot that the owner must win to continue alone.
    pub fn get_contested_ballot(&self) -> Option<Ballot> {
        let mut configurations = [&self.previous, &self.current].into_iter();
        configurations.find(|it| !it.eligible.is_empty())?.ballot
    }

    /// Handles the witness's vote for the owner. No replica is eligible in that ballot any more.
    pub fn handle_grant(&mut self, ballot_number: u64) {
        let ends_both = Mutation::OneVoteEndsBothBallots.is_active()
            && (self.get_contested_ballot()).is_some_and(|it| it.number == ballot_number);
        for configuration in [&mut self.previous, &mut self.current] {
            if ends_both || (configuration.ballot).is_some_and(|it| it.number == ballot_number) {
                *configuration = Configuration::default();
            }
        }
        self.advance_commit();
    }

    /// Forgets every replica. The caller must first discard all that the log has ever held.
    pub fn resign(&mut self) {
        self.replicas.clear();
        self.current = Configuration::default();
        self.previous = Configuration::default();
        self.advance_commit();
    }

    fn advance_commit(&mut self) {
        let gating = (self.replicas.iter()).filter(|(id, _)| self.may_take_over(*id));
        let indexes = gating.map(|&(_, index)| index);
        let index = match Mutation::CommitOnAnyAck.is_active() {
            true => indexes.max(),
            false => indexes.min(),
        };
        self.committed_index = (self.committed_index).max(index.unwrap_or(self.last_index));
        if self.is_settled() {
            self.previous = Configuration::default();
        }
    }
}
