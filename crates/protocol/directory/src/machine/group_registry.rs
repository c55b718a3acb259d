//! One worker's part of the directory: the groups that it holds, its promises to their leaders, and
//! the recoveries that it runs.

use std::collections::{BTreeMap, VecDeque};

use quic_handoff_types::mutation::Mutation;
use serde::{Deserialize, Serialize};

use super::shard_recovery::{Ballot, HolderState, Location, ShardRecovery};
use crate::{GroupId, Holder, NameHash, Process};

/// The updates in one report, which then fits one datagram.
const MAX_REPORT_LENGTH: usize = 24;
/// The most unacknowledged updates for one shard, beyond the number of groups that the worker holds.
const MAX_LOG_LENGTH: usize = 4_096;

/// The messages to send, each with its destination.
pub type Outbox = Vec<(Holder, RegistryMessage)>;

/// A change that a worker reports to a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Update {
    /// The worker has the group.
    Held(GroupId, HolderState),
    /// The group has ended on the worker.
    Ended(GroupId),
    /// The worker will not use its grant.
    Declined(GroupId),
}

/// A message between a worker and a leader.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants describe their fields")]
pub enum RegistryMessage {
    /// Acknowledges the updates before `next_sequence`. With a `round`, it also asks for a promise
    /// of `ballot` and for a report.
    Poll {
        shard: u8,
        ballot: Ballot,
        round: Option<u32>,
        next_sequence: u64,
    },
    /// The updates from `first_sequence`, or with another `ballot` than the poll's a rejection.
    /// `answered_round` is the poll's round, if no update follows these.
    Report {
        shard: u8,
        ballot: Ballot,
        answered_round: Option<u32>,
        first_sequence: u64,
        updates: Vec<Update>,
    },
    /// Asks where a group is. With a `claim`, the sender offers to create it with that nonce.
    /// `ballot` is the sender's promise, which ends any recovery with a lower one.
    Query {
        name: NameHash,
        claim: Option<u64>,
        ballot: Ballot,
    },
    /// Says where a group is, or that none has the name.
    Answer {
        name: NameHash,
        ballot: Ballot,
        location: Option<Location>,
    },
}

/// What a query has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resolution {
    /// The worker now holds this new group at epoch 0. It must create it, or report its end.
    Create(GroupId),
    /// The group was last reported on this worker.
    Found(Holder),
    /// No group had the name at the time of some earlier query.
    Absent,
    /// No group had the name at a time after
    /// [`Directory::confirm_absence`](crate::Directory::confirm_absence) got this number.
    AbsentSince(u64),
}

/// The highest ballot that the worker has seen for a shard, and what that leader has not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Promise {
    ballot: Ballot,
    first_sequence: u64,
    log: VecDeque<Update>,
    /// The latest round for which the log has got the worker's replicas.
    replica_round: u32,
}

/// One worker's part of the directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct GroupRegistry {
    local: Holder,
    held: BTreeMap<(u8, GroupId), HolderState>,
    /// The nonce of each group that the worker is asking to create.
    claims: BTreeMap<NameHash, u64>,
    promises: BTreeMap<u8, Promise>,
    recoveries: BTreeMap<u8, ShardRecovery>,
}

impl GroupRegistry {
    /// The registry of a worker that has just started.
    pub fn new(local: Holder) -> Self {
        Self {
            local,
            held: BTreeMap::new(),
            claims: BTreeMap::new(),
            promises: BTreeMap::new(),
            recoveries: BTreeMap::new(),
        }
    }

    /// Whether the worker holds no group.
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    /// Whether the worker holds `group`.
    pub fn is_held(&self, group: GroupId) -> bool {
        self.held.contains_key(&(group.name.get_shard(), group))
    }

    /// Records that the worker has prepared or activated `group`. The process must be registered.
    pub fn hold_group(&mut self, group: GroupId, holder_state: HolderState, outbox: &mut Outbox) {
        if holder_state != HolderState::Prepared || !Mutation::HidePreparedGroup.is_active() {
            self.held
                .insert((group.name.get_shard(), group), holder_state);
            self.log_update(group, Update::Held(group, holder_state), outbox);
        }
    }

    /// Records that `group` can no longer run here without another handoff.
    pub fn release_group(&mut self, group: GroupId) {
        self.held.remove(&(group.name.get_shard(), group));
    }

    /// Records that `group`, which ran here, has ended.
    pub fn end_group(&mut self, group: GroupId, outbox: &mut Outbox) {
        self.release_group(group);
        self.log_update(group, Update::Ended(group), outbox);
    }

    /// Asks the leader where `name` is. With a fresh `nonce` the worker offers to create it, until
    /// [`withdraw_claims`](Self::withdraw_claims); the process must then be registered.
    pub fn send_query(&mut self, name: NameHash, nonce: Option<u64>, outbox: &mut Outbox) {
        let claim = nonce.map(|nonce| *self.claims.entry(name).or_insert(nonce));
        if let Some(promise) = self.promises.get(&name.get_shard()) {
            let ballot = promise.ballot;
            let query = RegistryMessage::Query {
                name,
                claim,
                ballot,
            };
            outbox.push((promise.ballot.leader.get_first_worker(), query));
        }
    }

    /// Stops offering to create `name`, or any name if that is `None`.
    pub fn withdraw_claims(&mut self, name: Option<NameHash>) {
        match name {
            Some(name) => _ = self.claims.remove(&name),
            None => self.claims.clear(),
        }
    }

    /// Makes this worker the leader of `shard`. `members` is the registry of its registered process.
    pub fn start_recovery(&mut self, shard: u8, members: &[(Process, u8)]) {
        let promised = self.promises.get(&shard);
        let ballot = Ballot {
            number: promised.map_or(0, |promise| promise.ballot.number) + 1,
            leader: self.local.process,
        };
        self.promise_ballot(shard, ballot);
        self.recoveries
            .insert(shard, ShardRecovery::new(ballot, members));
    }

    /// Applies a change of the registry to the recoveries. `None` ends them: the process has left.
    pub fn set_members(&mut self, members: Option<&[(Process, u8)]>) {
        match members {
            Some(members) => (self.recoveries.values_mut()).for_each(|c| c.set_members(members)),
            None => self.recoveries.clear(),
        }
    }

    /// The ballot and the round of this worker's recovery of `shard`, and whether it is complete.
    pub fn get_recovery(&self, shard: u8) -> Option<(Ballot, u32, bool)> {
        let recovery = self.recoveries.get(&shard)?;
        Some((recovery.ballot, recovery.round, recovery.is_complete))
    }

    /// The highest ballot that the worker has seen for `shard`.
    pub fn get_promised_ballot(&self, shard: u8) -> Option<Ballot> {
        Some(self.promises.get(&shard)?.ballot)
    }

    /// Where this worker's recovery has `name`, and whether that holder is still in the registry.
    pub fn find_group(&self, name: NameHash) -> Option<(Location, bool)> {
        let recovery = self.recoveries.get(&name.get_shard())?;
        let location = recovery.find_group(name)?;
        Some((location, recovery.has_participant(location.holder)))
    }

    /// A poll for each worker that has not answered the current round of the recovery of `shard`.
    pub fn list_polls(&self, shard: u8) -> impl Iterator<Item = (Holder, RegistryMessage)> {
        self.recoveries
            .get(&shard)
            .into_iter()
            .flat_map(move |recovery| {
                recovery
                    .list_unanswered()
                    .map(move |(holder, participant)| {
                        let poll = RegistryMessage::Poll {
                            shard,
                            ballot: recovery.ballot,
                            round: Some(recovery.round),
                            next_sequence: participant.next_sequence,
                        };
                        (holder, poll)
                    })
            })
    }

    /// The report that repeats the unacknowledged updates of `shard`, if there are any.
    pub fn repeat_report(&self, shard: u8) -> Option<(Holder, RegistryMessage)> {
        let promise = self.promises.get(&shard)?;
        let leader = promise.ballot.leader.get_first_worker();
        (!promise.log.is_empty()).then(|| (leader, promise.create_report(shard, None)))
    }

    /// Precedes the handling of `poll`. The worker reports those of `replicas` that the poll asks for, once
    /// in each round: as a standby it may run them after their holder has dropped them or died.
    pub fn report_replicas(&mut self, poll: &RegistryMessage, replicas: &[GroupId]) {
        if let RegistryMessage::Poll {
            shard,
            ballot,
            round: Some(round),
            ..
        } = *poll
        {
            self.promise_ballot(shard, ballot);
            if let Some(promise) = self.promises.get_mut(&shard)
                && promise.ballot == ballot
                && promise.replica_round < round
            {
                promise.replica_round = round;
                let groups = replicas.iter().filter(|it| it.name.get_shard() == shard);
                (promise.log).extend(groups.map(|it| Update::Held(*it, HolderState::Prepared)));
            }
        }
    }

    /// Handles a message, and returns what it resolves.
    pub fn handle_message(
        &mut self,
        sender: Holder,
        message: &RegistryMessage,
        outbox: &mut Outbox,
    ) -> Option<(NameHash, Resolution)> {
        match *message {
            RegistryMessage::Poll {
                shard,
                ballot,
                round,
                next_sequence,
            } => {
                self.promise_ballot(shard, ballot);
                let promise = self.promises.get_mut(&shard)?;
                let has_progress = promise.ballot == ballot && promise.drop_updates(next_sequence);
                if round.is_some() || has_progress && !promise.log.is_empty() {
                    let round = round.filter(|_| promise.ballot == ballot);
                    outbox.push((sender, promise.create_report(shard, round)));
                }
            }
            RegistryMessage::Report {
                shard,
                ballot,
                answered_round,
                first_sequence,
                ref updates,
            } => {
                self.promise_ballot(shard, ballot);
                let recovery = (self.recoveries.get_mut(&shard)).filter(|c| c.ballot == ballot)?;
                let next_sequence =
                    recovery.handle_report(sender, first_sequence, updates, answered_round)?;
                let is_truncated = updates.len() == MAX_REPORT_LENGTH && answered_round.is_none();
                let acknowledgment = RegistryMessage::Poll {
                    shard,
                    ballot,
                    round: is_truncated.then_some(recovery.round),
                    next_sequence,
                };
                outbox.extend((!updates.is_empty()).then_some((sender, acknowledgment)));
            }
            RegistryMessage::Query {
                name,
                claim,
                ballot,
            } => {
                self.promise_ballot(name.get_shard(), ballot);
                outbox.push((sender, self.answer_query(sender, name, claim)?));
            }
            RegistryMessage::Answer {
                name,
                ballot,
                location,
            } => return Some((name, self.handle_answer(name, ballot, location, outbox)?)),
        }
        None
    }

    /// Returns `None` if the worker cannot tell whether the group exists.
    fn answer_query(
        &mut self,
        sender: Holder,
        name: NameHash,
        claim: Option<u64>,
    ) -> Option<RegistryMessage> {
        let recovery = self.recoveries.get_mut(&name.get_shard())?;
        if recovery.find_group(name).is_none() {
            if !recovery.is_complete && !Mutation::GrantBeforeShardRecovery.is_active() {
                return None;
            }
            if let Some(nonce) = claim {
                let grant = Update::Held(GroupId { name, nonce }, HolderState::Granted);
                recovery.apply_update(sender, grant);
            }
        }
        Some(RegistryMessage::Answer {
            name,
            ballot: recovery.ballot,
            location: recovery.find_group(name),
        })
    }

    fn handle_answer(
        &mut self,
        name: NameHash,
        ballot: Ballot,
        location: Option<Location>,
        outbox: &mut Outbox,
    ) -> Option<Resolution> {
        // A later recovery has not counted what an earlier leader has granted.
        let is_current = self.promises.get(&name.get_shard())?.ballot == ballot;
        if !is_current && !Mutation::AcceptOutdatedGrant.is_active() {
            return None;
        }
        let Some(location) = location else {
            return Some(Resolution::Absent);
        };
        if location.holder != self.local || location.holder_state != HolderState::Granted {
            return Some(Resolution::Found(location.holder));
        }
        let nonce = location.nonce;
        let group = GroupId { name, nonce };
        if self.claims.get(&name) != Some(&nonce) {
            self.log_update(group, Update::Declined(group), outbox);
            return None;
        }
        self.claims.remove(&name);
        self.hold_group(group, HolderState::Running(0), outbox);
        Some(Resolution::Create(group))
    }

    fn promise_ballot(&mut self, shard: u8, ballot: Ballot) {
        if (self.promises.get(&shard)).is_some_and(|promise| promise.ballot >= ballot) {
            return;
        }
        let first_group = GroupId {
            name: NameHash([0; 16]),
            nonce: 0,
        };
        let held = (self.held.range((shard, first_group)..)).take_while(|(key, _)| key.0 == shard);
        let promise = Promise {
            ballot,
            first_sequence: 0,
            replica_round: 0,
            log: (held.map(|(key, holder_state)| Update::Held(key.1, *holder_state))).collect(),
        };
        self.promises.insert(shard, promise);
        self.recoveries.remove(&shard);
    }

    fn log_update(&mut self, group: GroupId, update: Update, outbox: &mut Outbox) {
        let shard = group.name.get_shard();
        let Some(promise) = self.promises.get_mut(&shard) else {
            return;
        };
        if promise.log.back() == Some(&update) {
            return;
        }
        promise.log.push_back(update);
        if promise.log.len() == 1 {
            outbox.extend(self.repeat_report(shard));
        } else if promise.log.len() > MAX_LOG_LENGTH + self.held.len() {
            // A promise of the leader's next ballot needs no history, and makes it start again.
            let mut ballot = promise.ballot;
            ballot.number += 1;
            self.promise_ballot(shard, ballot);
        }
    }
}

impl Promise {
    /// Returns whether that dropped any.
    fn drop_updates(&mut self, next_sequence: u64) -> bool {
        let count = (next_sequence.saturating_sub(self.first_sequence)).min(self.log.len() as u64);
        self.log.drain(..count as usize);
        self.first_sequence += count;
        count > 0
    }

    fn create_report(&self, shard: u8, round: Option<u32>) -> RegistryMessage {
        RegistryMessage::Report {
            shard,
            ballot: self.ballot,
            answered_round: round.filter(|_| self.log.len() <= MAX_REPORT_LENGTH),
            first_sequence: self.first_sequence,
            updates: self.log.iter().take(MAX_REPORT_LENGTH).copied().collect(),
        }
    }
}
