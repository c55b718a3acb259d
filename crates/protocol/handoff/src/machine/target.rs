use std::collections::BTreeMap;

use quic_handoff_types::mutation::Mutation;

use super::{HandoffId, Nonce, Preparation};

/// The prepared batches of one target worker, and the outcomes that it still remembers.
///
/// `Prepared` is a batch's restored connections, which only the prepared state holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TargetMachine<Prepared = ()> {
    batches: BTreeMap<HandoffId, (Nonce, State<Prepared>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum State<Prepared> {
    Prepared(Prepared),
    Activated,
    Released,
}

/// What the target does about a COMMIT.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitAction<Prepared = ()> {
    /// Activate the batch, and send DONE.
    Activate(Prepared),
    /// Send DONE again.
    RetransmitDone,
    /// Send RELEASE again.
    RetransmitRelease,
    /// The nonce is unknown, so an earlier process may have activated it: stay silent.
    Ignore,
}

/// What the target does when it stops waiting for COMMIT.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeoutAction<Prepared = ()> {
    /// Discard the batch, and send RELEASE.
    Release(Preparation, Prepared),
    /// Activate the batch. Only [`Mutation::ActivateOnSourceDeath`] returns it.
    Activate(Prepared),
}

impl<Prepared> Default for TargetMachine<Prepared> {
    fn default() -> Self {
        Self {
            batches: BTreeMap::new(),
        }
    }
}

impl<Prepared> TargetMachine<Prepared> {
    /// Whether the batch is prepared or its outcome is remembered. Its OFFER is then a duplicate.
    pub fn is_known(&self, handoff_id: HandoffId) -> bool {
        self.batches.contains_key(&handoff_id)
    }

    /// Whether the batch waits for COMMIT.
    pub fn is_prepared(&self, handoff_id: HandoffId) -> bool {
        matches!(self.batches.get(&handoff_id), Some((_, State::Prepared(_))))
    }

    /// Whether the batch has been activated, or `None` if it is prepared or its nonce is unknown.
    pub fn find_outcome(&self, preparation: Preparation) -> Option<bool> {
        match self.batches.get(&preparation.handoff_id)? {
            (nonce, _) if *nonce != preparation.nonce => None,
            (_, State::Prepared(_)) => None,
            (_, state) => Some(matches!(state, State::Activated)),
        }
    }

    /// Records the preparation of a batch that is not known. The nonce must be fresh.
    pub fn prepare(&mut self, preparation: Preparation, prepared: Prepared) {
        self.batches
            .entry(preparation.handoff_id)
            .or_insert((preparation.nonce, State::Prepared(prepared)));
    }

    /// Handles COMMIT.
    pub fn handle_commit(&mut self, preparation: Preparation) -> CommitAction<Prepared> {
        match self.batches.get_mut(&preparation.handoff_id) {
            Some((nonce, state))
                if *nonce == preparation.nonce || Mutation::CommitWithoutNonce.is_active() =>
            {
                match state.set_outcome(State::Activated) {
                    Some(prepared) => CommitAction::Activate(prepared),
                    None if matches!(state, State::Activated) => CommitAction::RetransmitDone,
                    None => CommitAction::RetransmitRelease,
                }
            }
            _ if Mutation::ReleaseUnknownNonce.is_active() => CommitAction::RetransmitRelease,
            _ => CommitAction::Ignore,
        }
    }

    /// Gives up a prepared batch, as on ABORT. Returns `None` if it is not prepared.
    pub fn release(&mut self, handoff_id: HandoffId) -> Option<(Preparation, Prepared)> {
        let (nonce, state) = self.batches.get_mut(&handoff_id)?;
        let nonce = *nonce;
        Some((
            Preparation { handoff_id, nonce },
            state.set_outcome(State::Released)?,
        ))
    }

    /// Handles a source that has stayed silent, and so appears to be dead. It may have aborted and
    /// sent packets first, so the batch must not be activated.
    pub fn handle_source_timeout(
        &mut self,
        handoff_id: HandoffId,
    ) -> Option<TimeoutAction<Prepared>> {
        if Mutation::ActivateOnSourceDeath.is_active() {
            let (_, state) = self.batches.get_mut(&handoff_id)?;
            return state
                .set_outcome(State::Activated)
                .map(TimeoutAction::Activate);
        }
        let (preparation, prepared) = self.release(handoff_id)?;
        Some(TimeoutAction::Release(preparation, prepared))
    }

    /// Forgets an outcome. That is always safe: a replayed OFFER gets a new nonce, which no COMMIT
    /// names.
    pub fn forget_outcome(&mut self, handoff_id: HandoffId) {
        if !self.is_prepared(handoff_id) {
            self.batches.remove(&handoff_id);
        }
    }
}

impl<Prepared> State<Prepared> {
    /// Changes a prepared state to `outcome`, and returns its connections. An outcome is final.
    fn set_outcome(&mut self, outcome: Self) -> Option<Prepared> {
        match std::mem::replace(self, outcome) {
            Self::Prepared(prepared) => Some(prepared),
            earlier_outcome => {
                *self = earlier_outcome;
                None
            }
        }
    }
}
