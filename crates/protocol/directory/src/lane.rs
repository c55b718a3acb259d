//! One of the directory's independent copies: it chooses when to recover a shard, and repeats its messages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_peer::RetryTimer;
use quic_handoff_types::{Instant, Random};

use crate::identifiers::SHARD_COUNT;
use crate::machine::{Ballot, GroupRegistry, Location, Outbox, RegistryMessage};
use crate::repetition::{MAX_BURST_LENGTH, RetryLimits, select_burst};
use crate::{Holder, HolderState, NameHash, Process, Resolution};

/// A name has a leader in each lane, and a creation needs the grants of two.
pub(crate) const LANE_COUNT: usize = 3;
/// The least time between a worker's recoveries of one shard. Two nodes that disagree about the leader
/// then take turns.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(250);
/// A location is outdated if its own holder has been asking for the group for this long. An update
/// from the group's next holder takes far less.
const DOUBT_TIMEOUT: Duration = Duration::from_millis(500);

/// The leader and the timers of one shard.
#[derive(Clone, Copy, Default)]
struct Shard {
    /// The process that membership makes the leader.
    leader: Option<Process>,
    next_recovery_at: Instant,
    /// The ballot and the round that were last polled, and when to repeat that.
    polls: Option<((Ballot, u32), RetryTimer)>,
    report: Option<RetryTimer>,
}

pub(crate) struct Lane {
    pub local: Holder,
    pub group_registry: GroupRegistry,
    pub outbox: Outbox,
    /// When [`Self::poll`] has work.
    pub due_at: Instant,
    shards: Vec<Shard>,
    /// The participants of a recovery, if the local process may run one.
    members: Option<Vec<(Process, u8)>>,
    /// The nodes that can lead, and whether another is silent.
    live_processes: BTreeSet<Process>,
    has_silent_node: bool,
    /// The locations whose holders have asked for their group, and since when.
    doubts: BTreeMap<NameHash, (Location, Instant)>,
    /// The same, oldest first.
    doubt_times: VecDeque<(Instant, NameHash)>,
    outdated_shards: BTreeSet<u8>,
}

impl Lane {
    pub fn new(local: Holder) -> Self {
        Self {
            local,
            group_registry: GroupRegistry::new(local),
            outbox: Vec::new(),
            due_at: Instant::NEVER,
            shards: Vec::new(),
            members: None,
            live_processes: BTreeSet::new(),
            has_silent_node: false,
            doubts: BTreeMap::new(),
            doubt_times: VecDeque::new(),
            outdated_shards: BTreeSet::new(),
        }
    }

    /// Sets the leader of each shard. With `has_silent_node`, no shard changes its leader.
    pub fn set_leaders(
        &mut self,
        leaders: impl Iterator<Item = Option<Process>>,
        live_processes: BTreeSet<Process>,
        has_silent_node: bool,
    ) {
        self.shards.resize(SHARD_COUNT.into(), Shard::default());
        for (state, leader) in self.shards.iter_mut().zip(leaders) {
            state.leader = leader;
        }
        (self.live_processes, self.has_silent_node) = (live_processes, has_silent_node);
        if self.local.index == 0 {
            self.due_at = Instant::default();
        }
    }

    /// `None` ends the recoveries.
    pub fn set_members(&mut self, members: Option<Vec<(Process, u8)>>) {
        self.group_registry.set_members(members.as_deref());
        (self.members, self.due_at) = (members, Instant::default());
    }

    /// Sends the reports that were discarded while the lane was not in use.
    pub fn repeat_reports(&mut self) {
        let reports = (0..SHARD_COUNT).filter_map(|shard| self.group_registry.repeat_report(shard));
        self.outbox.extend(reports);
    }

    /// Whether the worker has promised `shard` to a live leader.
    pub fn has_live_leader(&self, shard: u8) -> bool {
        (self.group_registry.get_promised_ballot(shard))
            .is_some_and(|ballot| self.live_processes.contains(&ballot.leader))
    }

    /// See [`GroupRegistry::send_query`].
    pub fn send_query(&mut self, name: NameHash, nonce: Option<u64>) {
        let mut queries = Vec::new();
        self.group_registry.send_query(name, nonce, &mut queries);
        // The promised leader may have died before the rightful one has heard of its ballot.
        let shard = self.shards.get(usize::from(name.get_shard()));
        if let Some(leader) = shard.and_then(|shard| shard.leader)
            && let Some((_, query)) = queries.first().filter(|query| query.0.process != leader)
        {
            queries.push((leader.get_first_worker(), query.clone()));
        }
        self.outbox.append(&mut queries);
    }

    pub fn handle_message(
        &mut self,
        now: Instant,
        sender: Holder,
        message: &RegistryMessage,
    ) -> Option<(NameHash, Resolution)> {
        let shard = match *message {
            RegistryMessage::Poll { shard, .. } | RegistryMessage::Report { shard, .. } => shard,
            RegistryMessage::Query { name, .. } => {
                if !self.check_location(now, sender, name) {
                    return None;
                }
                name.get_shard()
            }
            RegistryMessage::Answer { name, .. } => name.get_shard(),
        };
        self.shards.get(usize::from(shard))?;
        let recovery = self.group_registry.get_recovery(shard);
        let resolution = (self.group_registry).handle_message(sender, message, &mut self.outbox);
        if self.group_registry.get_recovery(shard) != recovery {
            self.due_at = Instant::default();
        }
        resolution
    }

    /// Does the work that is due, and returns the messages to send.
    pub fn poll(&mut self, now: Instant, limits: &mut RetryLimits, random: &mut Random) -> Outbox {
        if self.due_at <= now {
            self.due_at = Instant::NEVER;
            (0..self.shards.len() as u8)
                .for_each(|shard| self.poll_shard(now, limits, shard, random));
        }
        for (_, message) in &self.outbox {
            if let RegistryMessage::Report { shard, .. } = *message
                && let Some(state) = self.shards.get_mut(usize::from(shard))
            {
                let repeat = state.report.get_or_insert(limits.start_timer(now));
                self.due_at = self.due_at.min(repeat.due_at);
            }
        }
        std::mem::take(&mut self.outbox)
    }

    /// A recovery ends the previous leader's grants, and cannot finish while a node is silent.
    fn should_keep_leader(&self, shard: u8) -> bool {
        self.has_silent_node
            && (self.group_registry.get_promised_ballot(shard))
                .is_some_and(|ballot| ballot.leader != self.local.process)
    }

    /// Returns whether the location of `name` is worth an answer. If it is outdated, only a new
    /// recovery can tell whether the group has ended or has moved.
    fn check_location(&mut self, now: Instant, sender: Holder, name: NameHash) -> bool {
        while let Some(&(since, name)) = self.doubt_times.front()
            && now >= since + 2 * DOUBT_TIMEOUT
        {
            self.doubt_times.pop_front();
            self.doubts.remove(&name);
        }
        let Some((location, is_holder_member)) = self.group_registry.find_group(name) else {
            return true;
        };
        let mut is_outdated = !is_holder_member;
        if sender == location.holder && location.holder_state != HolderState::Granted {
            let doubt = self.doubts.entry(name).or_insert_with(|| {
                self.doubt_times.push_back((now, name));
                (location, now)
            });
            is_outdated |= doubt.0 == location && now >= doubt.1 + DOUBT_TIMEOUT;
        }
        if is_outdated {
            self.outdated_shards.insert(name.get_shard());
            self.due_at = Instant::default();
        }
        !is_outdated
    }

    fn poll_shard(
        &mut self,
        now: Instant,
        limits: &mut RetryLimits,
        shard: u8,
        random: &mut Random,
    ) {
        let mut state = self.shards[usize::from(shard)];
        let mut due_at = Instant::NEVER;
        let needs_recovery = match self.group_registry.get_recovery(shard) {
            Some((_, _, is_complete)) => is_complete && self.outdated_shards.contains(&shard),
            None => state.leader == Some(self.local.process) && !self.should_keep_leader(shard),
        };
        if needs_recovery && now < state.next_recovery_at {
            due_at = state.next_recovery_at;
        } else if needs_recovery && let Some(members) = &self.members {
            self.group_registry.start_recovery(shard, members);
            self.outdated_shards.remove(&shard);
            state.next_recovery_at = now + RECOVERY_INTERVAL;
        }
        let mut polls: Outbox = self.group_registry.list_polls(shard).collect();
        state.polls = (self.group_registry.get_recovery(shard))
            .filter(|_| !polls.is_empty())
            .map(|(ballot, round, _)| {
                let known = state.polls.filter(|polls| polls.0 == (ballot, round));
                let mut repeat = known.map_or(limits.start_timer(now), |polls| polls.1);
                if known.is_none() || limits.poll_timer(now, &mut repeat, polls.len()) {
                    if polls.len() > MAX_BURST_LENGTH {
                        repeat = limits.start_timer(now);
                    }
                    select_burst(&mut polls, MAX_BURST_LENGTH, random);
                    self.outbox.append(&mut polls);
                }
                due_at = due_at.min(repeat.due_at);
                ((ballot, round), repeat)
            });
        state.report = (state.report).and_then(|mut repeat| {
            let report = self.group_registry.repeat_report(shard)?;
            self.outbox
                .extend(limits.poll_timer(now, &mut repeat, 1).then_some(report));
            due_at = due_at.min(repeat.due_at);
            Some(repeat)
        });
        self.shards[usize::from(shard)] = state;
        self.due_at = self.due_at.min(due_at);
    }
}
