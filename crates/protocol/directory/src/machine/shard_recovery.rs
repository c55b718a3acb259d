//! What the leader of one shard knows.
//!
//! Each worker promises the leader's ballot, and from then on reports every group of the shard that
//! it has or gets. One round of answers is not enough, because a group can move from a worker that
//! has not answered to one that has. The recovery is complete after a further round, in which the
//! registry does not change: each group was on some worker when that round began.

use std::collections::BTreeMap;

use quic_handoff_types::mutation::Mutation;
use serde::{Deserialize, Serialize};

use super::Update;
use crate::{GroupId, Holder, NameHash, Process};

/// Orders the recoveries of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// It exceeds that of every ballot that the leader has seen.
    pub number: u64,
    /// The process that runs the recovery.
    pub leader: Process,
}

/// How a worker has a group. A later variant or epoch is the better place to look for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum HolderState {
    /// The leader has allowed the worker to create it.
    Granted,
    /// The worker has restored it, and may yet discard it.
    Prepared,
    /// The worker has run it at this ownership epoch.
    Running(u64),
}

/// Where a group was last reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Location {
    /// The group's [`GroupId::nonce`].
    pub nonce: u64,
    /// The worker.
    pub holder: Holder,
    /// How the worker had it.
    pub holder_state: HolderState,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Participant {
    /// The sequence number of the next update to apply.
    pub next_sequence: u64,
    /// The latest round in which it has reported everything.
    answered_round: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct ShardRecovery {
    pub ballot: Ballot,
    pub round: u32,
    /// Whether the current round can be the last.
    is_round_final: bool,
    /// Whether `locations` has every group of the shard.
    pub is_complete: bool,
    participants: BTreeMap<Holder, Participant>,
    unanswered_count: usize,
    locations: BTreeMap<GroupId, Location>,
}

impl ShardRecovery {
    pub fn new(ballot: Ballot, members: &[(Process, u8)]) -> Self {
        let mut recovery = Self {
            ballot,
            round: 1,
            is_round_final: false,
            is_complete: false,
            participants: BTreeMap::new(),
            unanswered_count: 0,
            locations: BTreeMap::new(),
        };
        recovery.set_members(members);
        recovery.is_round_final = Mutation::SingleShardRecoveryRound.is_active();
        recovery
    }

    pub fn set_members(&mut self, members: &[(Process, u8)]) {
        let holders = members.iter().flat_map(|&(process, worker_count)| {
            (0..worker_count).map(move |index| Holder { process, index })
        });
        if holders.clone().eq(self.participants.keys().copied()) {
            return;
        }
        let get_participant = |holder| self.participants.get(&holder).copied().unwrap_or_default();
        self.participants = (holders.map(|holder| (holder, get_participant(holder)))).collect();
        self.unanswered_count = self.list_unanswered().count();
        // A process that has departed may have passed on a group that it never reported.
        self.is_round_final &= Mutation::IgnoreDeathInShardRecovery.is_active();
        self.finish_round();
    }

    /// The workers that have not answered the current round.
    pub fn list_unanswered(&self) -> impl Iterator<Item = (Holder, Participant)> {
        let participants = self.participants.iter().map(|(key, value)| (*key, *value));
        participants.filter(|(_, participant)| participant.answered_round < self.round)
    }

    /// Applies the `updates` that `holder` numbers from `first_sequence`. `answered_round` is set if
    /// they end its log. Returns the next sequence number, or `None` if `holder` is not a member.
    pub fn handle_report(
        &mut self,
        holder: Holder,
        first_sequence: u64,
        updates: &[Update],
        answered_round: Option<u32>,
    ) -> Option<u64> {
        let participant = self.participants.get_mut(&holder)?;
        // A worker drops only acknowledged updates, so there is no gap before `first_sequence`.
        let known_count = participant.next_sequence.saturating_sub(first_sequence) as usize;
        let end_sequence = first_sequence.saturating_add(updates.len() as u64);
        participant.next_sequence = participant.next_sequence.max(end_sequence);
        let next_sequence = participant.next_sequence;
        if answered_round == Some(self.round) && participant.answered_round < self.round {
            participant.answered_round = self.round;
            self.unanswered_count -= 1;
        }
        for update in updates.iter().skip(known_count) {
            self.apply_update(holder, *update);
        }
        self.finish_round();
        Some(next_sequence)
    }

    pub fn has_participant(&self, holder: Holder) -> bool {
        self.participants.contains_key(&holder)
    }

    /// The best location of a group that has `name`.
    pub fn find_group(&self, name: NameHash) -> Option<Location> {
        let range = GroupId { name, nonce: 0 }..=GroupId {
            name,
            nonce: u64::MAX,
        };
        let locations = self.locations.range(range).map(|(_, location)| *location);
        locations.max_by_key(|location| location.holder_state)
    }

    pub fn apply_update(&mut self, holder: Holder, update: Update) {
        match update {
            Update::Held(group, holder_state) => {
                let location = Location {
                    nonce: group.nonce,
                    holder,
                    holder_state,
                };
                let known = self.locations.entry(group).or_insert(location);
                if known.holder_state < holder_state {
                    *known = location;
                }
            }
            Update::Ended(group) => _ = self.locations.remove(&group),
            Update::Declined(group) => {
                let is_granted =
                    |location: &Location| location.holder_state == HolderState::Granted;
                if self.locations.get(&group).is_some_and(is_granted) {
                    self.locations.remove(&group);
                }
            }
        }
    }

    fn finish_round(&mut self) {
        if self.unanswered_count > 0 || self.is_complete {
            return;
        }
        self.is_complete = std::mem::replace(&mut self.is_round_final, true);
        if !self.is_complete {
            self.round += 1;
            self.unanswered_count = self.participants.len();
        }
    }
}
