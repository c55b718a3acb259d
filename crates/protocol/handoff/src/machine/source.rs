use std::collections::BTreeMap;

use quic_handoff_types::mutation::Mutation;

use super::{HandoffId, Preparation};

/// Every unresolved batch of one source worker.
///
/// `Frozen` is a batch's frozen connections, which only an uncommitted state holds. `Details` is
/// whatever else the caller keeps for a batch.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SourceMachine<Frozen = (), Details = ()> {
    batches: BTreeMap<HandoffId, (SourceState<Frozen>, Details)>,
}

/// What a batch waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum SourceState<Frozen> {
    /// Frozen, and waiting for READY.
    Offered(Frozen),
    /// Frozen, and waiting for its packets to leave the transmit queue.
    Ready(Preparation, Frozen),
    /// Only the target can decide the outcome.
    Committed(Preparation),
}

/// What the source does about a READY.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadyAction {
    /// This batch can now be committed.
    Accept(HandoffId),
    /// READY is a duplicate, and the batch is not committed yet.
    Refresh,
    /// Send COMMIT again.
    RetransmitCommit,
    /// The batch is resolved or unknown: send ABORT.
    Abort,
    /// READY names another preparation than the accepted one.
    Ignore,
}

/// How a batch ends on the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution<Frozen = ()> {
    /// It was never committed: resume the frozen connections.
    Aborted(Frozen),
    /// The target activated it.
    Done,
    /// The target will never activate it: restore the snapshots.
    Released,
    /// The outcome is unknown: the source must never send for these connections again.
    Lost,
}

/// A batch that has left the machine, if the input resolved it.
pub type Resolved<Frozen, Details> = Option<(Resolution<Frozen>, Details)>;

impl<Frozen, Details> Default for SourceMachine<Frozen, Details> {
    fn default() -> Self {
        Self {
            batches: BTreeMap::new(),
        }
    }
}

impl<Frozen, Details> SourceMachine<Frozen, Details> {
    /// Records a freeze.
    pub fn offer(&mut self, handoff_id: HandoffId, frozen: Frozen, details: Details) {
        (self.batches).insert(handoff_id, (SourceState::Offered(frozen), details));
    }

    /// Handles READY. Only the first nonce for a batch is accepted.
    pub fn handle_ready(&mut self, preparation: Preparation) -> ReadyAction {
        let mut handoff_id = preparation.handoff_id;
        if Mutation::ReadyNotMatched.is_active() && self.is_resolved(handoff_id) {
            let mut batches = self.batches.iter();
            let offered = batches.find(|(_, (state, _))| matches!(state, SourceState::Offered(_)));
            handoff_id = offered.map_or(handoff_id, |(id, _)| *id);
        }
        let Some((mut state, details)) = self.batches.remove(&handoff_id) else {
            return ReadyAction::Abort;
        };
        let action = match state {
            SourceState::Offered(frozen) => {
                state = SourceState::Ready(preparation, frozen);
                ReadyAction::Accept(handoff_id)
            }
            SourceState::Ready(accepted, _) if accepted == preparation => ReadyAction::Refresh,
            SourceState::Committed(accepted) if accepted == preparation => {
                ReadyAction::RetransmitCommit
            }
            SourceState::Ready(..) | SourceState::Committed(_) => ReadyAction::Ignore,
        };
        self.batches.insert(handoff_id, (state, details));
        action
    }

    /// Gives up the right to abort. Returns what COMMIT must name and the connections, which must
    /// never run again, or `None` before READY. Their packets must have left the transmit queue.
    pub fn commit(&mut self, handoff_id: HandoffId) -> Option<(Preparation, Frozen, &mut Details)> {
        let (state, details) = self.batches.get_mut(&handoff_id)?;
        let SourceState::Ready(preparation, _) = *state else {
            return None;
        };
        let frozen = std::mem::replace(state, SourceState::Committed(preparation)).into_frozen()?;
        Some((preparation, frozen, details))
    }

    /// Handles DONE.
    pub fn handle_done(&mut self, preparation: Preparation) -> Resolved<Frozen, Details> {
        let is_matched = self.get_commit(preparation.handoff_id)? == preparation;
        is_matched.then(|| self.remove_batch(preparation.handoff_id, Resolution::Done))?
    }

    /// Handles an OFFER that has one of the batch's connections at a later epoch. That proves the
    /// activation as DONE does.
    pub fn handle_later_epoch(&mut self, handoff_id: HandoffId) -> Resolved<Frozen, Details> {
        self.get_commit(handoff_id)?;
        self.remove_batch(handoff_id, Resolution::Done)
    }

    /// Handles RELEASE. After COMMIT it must name the committed nonce.
    pub fn handle_release(&mut self, preparation: Preparation) -> Resolved<Frozen, Details> {
        let commit = self.get_commit(preparation.handoff_id);
        let is_matched = commit.is_none_or(|accepted| accepted == preparation);
        is_matched.then(|| self.remove_batch(preparation.handoff_id, Resolution::Released))?
    }

    /// Stops waiting for the target, for any reason.
    pub fn abandon(&mut self, handoff_id: HandoffId) -> Resolved<Frozen, Details> {
        if Mutation::ResumeAfterCommitTimeout.is_active() {
            return self.remove_batch(handoff_id, Resolution::Released);
        }
        self.remove_batch(handoff_id, Resolution::Lost)
    }

    /// Whether the batch is resolved or unknown.
    pub fn is_resolved(&self, handoff_id: HandoffId) -> bool {
        !self.batches.contains_key(&handoff_id)
    }

    /// Whether no batch is unresolved.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    /// A batch's state, which the caller cannot change, and its details.
    pub fn get_batch(
        &mut self,
        handoff_id: HandoffId,
    ) -> Option<(SourceState<&mut Frozen>, &mut Details)> {
        let (state, details) = self.batches.get_mut(&handoff_id)?;
        let state = match state {
            SourceState::Offered(frozen) => SourceState::Offered(frozen),
            SourceState::Ready(preparation, frozen) => SourceState::Ready(*preparation, frozen),
            SourceState::Committed(preparation) => SourceState::Committed(*preparation),
        };
        Some((state, details))
    }

    /// Every unresolved batch.
    pub fn list_batches(&self) -> impl Iterator<Item = (&SourceState<Frozen>, &Details)> {
        self.batches
            .values()
            .map(|(state, details)| (state, details))
    }

    /// The details of every unresolved batch.
    pub fn list_details(&mut self) -> impl Iterator<Item = &mut Details> {
        self.batches.values_mut().map(|(_, details)| details)
    }

    fn get_commit(&self, handoff_id: HandoffId) -> Option<Preparation> {
        match self.batches.get(&handoff_id)?.0 {
            SourceState::Committed(preparation) => Some(preparation),
            SourceState::Offered(_) | SourceState::Ready(..) => None,
        }
    }

    /// Removes a batch. It ends with `after_commit` if it is committed, and else with an abort.
    fn remove_batch(
        &mut self,
        handoff_id: HandoffId,
        after_commit: Resolution<Frozen>,
    ) -> Resolved<Frozen, Details> {
        let (state, details) = self.batches.remove(&handoff_id)?;
        let resolution = state
            .into_frozen()
            .map_or(after_commit, Resolution::Aborted);
        Some((resolution, details))
    }
}

impl<Frozen> SourceState<Frozen> {
    fn into_frozen(self) -> Option<Frozen> {
        match self {
            Self::Offered(frozen) | Self::Ready(_, frozen) => Some(frozen),
            Self::Committed(_) => None,
        }
    }
}
