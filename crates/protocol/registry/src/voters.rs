//! The leader's choice of voters. Each change affects one replica, and a new one first catches up as a learner.

use std::collections::BTreeMap;

use quic_handoff_routing::{Role, mix_bits};
use raft::eraftpb::ConfChangeType;

use crate::Member;
use crate::replica::Replica;
use crate::state::encode_voters;

const MAX_VOTER_COUNT: usize = 5;
/// A replica is replaced once it has been absent or behind for this many ticks, which a restart does not take.
const REPLACEMENT_TICKS: u64 = 20;
/// A voter that is leaving waits at most this many ticks for its replacement to catch up.
const HANDOVER_TICKS: u64 = 3;
/// A replica that was removed for being behind is the last choice for this many ticks.
const EXCLUSION_TICKS: u64 = 30 * REPLACEMENT_TICKS;

#[derive(Default)]
pub(crate) struct VoterSelector {
    /// The tick since which each replica has been absent, or has lacked the entry with that index.
    delays: BTreeMap<u64, (u64, u64)>,
    /// The tick at which each replica was removed for that.
    removal_ticks: BTreeMap<u64, u64>,
}

impl VoterSelector {
    /// Proposes the next change, if one is due. [`Replica::can_propose`] must be true.
    pub(crate) fn adjust_voters(&mut self, tick: u64, replica: &mut Replica, members: &[Member]) {
        let candidates: BTreeMap<_, _> = (members.iter())
            .filter_map(|member| Some((member.get_replica_id()?, member)))
            .collect();
        let configuration = replica.store().configuration.clone();
        let [voters, learners] = [configuration.voters, configuration.learners].map(|mut ids| {
            ids.sort_unstable();
            ids
        });
        self.record_delays(tick, replica, voters.iter().chain(&learners), &candidates);
        let count_delay_ticks = |id: &u64| self.delays.get(id).map_or(0, |delay| tick - delay.0);
        let is_leaving = |id: &u64| candidates.get(id).is_some_and(|it| it.is_leaving());
        let is_staying = |id: &u64| candidates.get(id).is_some_and(|it| !it.is_leaving());
        let is_current = |id: &u64| is_staying(id) && !self.delays.contains_key(id);
        let has_failed = |id: &u64| count_delay_ticks(id) >= REPLACEMENT_TICKS;
        let leaving_voter = (voters.iter().copied())
            .filter(is_leaving)
            .min_by_key(|&id| id != replica.id());
        // The voters that stay must have a majority without the absent ones.
        let is_unusable = |id: &u64| match leaving_voter {
            Some(_) => !candidates.contains_key(id) || count_delay_ticks(id) >= HANDOVER_TICKS,
            None => has_failed(id),
        };
        let staying_count = (voters.iter().chain(&learners))
            .filter(|id| !is_leaving(id) && !has_failed(id))
            .count();
        let count_zone_voters = |member: &Member| {
            let replicas = voters.iter().chain(&learners).filter(|id| is_staying(id));
            (replicas.filter(|id| candidates[id].zone_hash == member.zone_hash)).count()
        };
        // The voters are spread evenly, so that a site of three or more zones can lose any of them.
        let is_settled = learners.is_empty() && voters.iter().all(is_current);
        let excess_voter = (voters.iter().copied())
            .filter(|&id| is_settled && id != replica.id())
            .max_by_key(|id| count_zone_voters(candidates[id]));
        let max_zone_count = excess_voter.map_or(0, |id| count_zone_voters(candidates[&id]));
        let improves_spread = |id: &u64, member: &Member| {
            staying_count == MAX_VOTER_COUNT
                && count_zone_voters(member) + 1 < max_zone_count
                && member.advertisement.is_some_and(|it| it.has_storage)
                && !self.removal_ticks.contains_key(id)
        };
        let next_candidate = (candidates.iter())
            .filter(|(id, _)| is_staying(id) && !voters.contains(id) && !learners.contains(id))
            .min_by_key(|&(id, member)| {
                let has_storage = member.advertisement.is_some_and(|it| it.has_storage);
                let is_router = member.role == Role::Router;
                let removal_tick = self.removal_ticks.get(id);
                (
                    removal_tick,
                    !has_storage,
                    count_zone_voters(member),
                    is_router,
                    mix_bits(*id),
                )
            })
            .filter(|(id, member)| staying_count < MAX_VOTER_COUNT || improves_spread(id, member));
        let other_voters = || voters.iter().copied().filter(|&id| id != replica.id());

        let has_caught_up = |id: &u64| {
            is_staying(id) && replica.get_matched_index(*id) > 0 && count_delay_ticks(id) <= 1
        };

        let (kind, id) = if let Some(id) = learners.iter().copied().find(has_caught_up) {
            (ConfChangeType::AddNode, id)
        } else if let Some(id) = (learners.iter().copied())
            .find(|id| has_failed(id) || !is_staying(id))
            .or_else(|| other_voters().find(is_unusable))
            .or(excess_voter.filter(|_| staying_count > MAX_VOTER_COUNT))
        {
            (ConfChangeType::RemoveNode, id)
        } else if let Some((&id, member)) = next_candidate {
            replica.add_endpoint(id, member.endpoint);
            (ConfChangeType::AddLearnerNode, id)
        } else if let Some(id) = leaving_voter
            && (learners.iter()).all(|id| count_delay_ticks(id) >= HANDOVER_TICKS)
            && let Some(successor) = voters.iter().copied().find(is_current)
        {
            if id == replica.id() {
                return replica.transfer_leadership(successor);
            }
            (ConfChangeType::RemoveNode, id)
        } else {
            return;
        };
        if has_failed(&id) && candidates.contains_key(&id) {
            self.removal_ticks.insert(id, tick);
        }
        let mut addresses = replica.state().voters().clone();
        match (kind, candidates.get(&id)) {
            (ConfChangeType::AddNode, Some(member)) => {
                addresses.insert(id, member.endpoint.site_address)
            }
            _ => addresses.remove(&id),
        };
        let record = (addresses != *replica.state().voters()).then(|| encode_voters(&addresses));
        replica.propose_change(kind, id, record.into_iter().collect());
    }

    fn record_delays<'a>(
        &mut self,
        tick: u64,
        replica: &Replica,
        ids: impl Iterator<Item = &'a u64>,
        candidates: &BTreeMap<u64, &Member>,
    ) {
        (self.removal_ticks).retain(|_, removal_tick| tick < *removal_tick + EXCLUSION_TICKS);
        let last_index = replica.store().applied_index;
        let measure_delay = |&id: &u64| {
            let (matched_index, is_live) =
                (replica.get_matched_index(id), candidates.contains_key(&id));
            let earlier = (self.delays.get(&id)).filter(|it| !is_live || matched_index < it.1);
            (!is_live || matched_index < last_index)
                .then(|| (id, earlier.copied().unwrap_or((tick, last_index))))
        };
        self.delays = ids.filter_map(measure_delay).collect();
    }
}
