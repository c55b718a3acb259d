//! The groups of one worker: their members, timers and joins.

mod balance;
mod delivery;
mod join_moves;
mod join_targets;
mod joins;
mod lease;
mod members;
mod replication;
mod suspension;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_application::{Application, Group, Members, Notice};
use quic_handoff_directory::{Directory, GroupId, Holder, NameHash, Process};
use quic_handoff_peer::Route;
use quic_handoff_routing::{Incarnation, MemberTable, RecordKind};
use quic_handoff_types::{ConnectionKey, Instant, Random, ServerId, WorkerId};
use quic_handoff_worker_messages::{GroupCommand, GroupStatus};
use rand::SeedableRng;
use rustc_hash::{FxHashMap, FxHashSet};

use self::join_targets::JoinTargets;
use self::joins::Joins;
use self::lease::GroupLease;
pub(crate) use self::suspension::{DetachedGroup, GroupAges};
use crate::connections::{Core, Metadata, Phase, Request, Slot};
use crate::egress::Recovery;
use crate::replication::Effect;

/// Requests cause further requests. After this many generations the worker serves its packets.
const MAX_REQUEST_GENERATIONS: usize = 8;

pub(crate) struct Groups<A: Application> {
    directory: Directory,
    /// Each group has a key like a connection's, by which a handoff knows it.
    entries: FxHashMap<ConnectionKey, GroupEntry<A::State>>,
    /// The groups without members that [`Self::end_groups`] has ended. No closed connection shows that.
    discarded_count: u64,
    /// Clients choose names, so the hash is keyed.
    keys_by_name: HashMap<NameHash, ConnectionKey>,
    keys_by_member: FxHashMap<ConnectionKey, ConnectionKey>,
    timers: BTreeSet<(Instant, ConnectionKey)>,
    joins: Joins,
    lease: GroupLease,
    join_targets: JoinTargets,
    /// When the worker next compares its load with that of the others.
    balance_at: Instant,
    /// The latest member table, for its proofs of death.
    members: Arc<MemberTable>,
    /// The groups of the latest [`Self::report_replicas`], which saves decoding and hashing their names.
    replica_ids: FxHashMap<ConnectionKey, GroupId>,
}

struct GroupEntry<State> {
    id: GroupId,
    name: String,
    /// Its key, epoch, age, timer and cooldown.
    metadata: Metadata,
    members: Vec<ConnectionKey>,
    /// The members that have not arrived with the group.
    joined_members: FxHashSet<ConnectionKey>,
    /// Until then it does not move to another worker of the node.
    stay_end: Instant,
    /// It is `None` during a handoff, whose batch then owns the group, and during a call of it.
    group: Option<Box<dyn Group<State>>>,
}

impl<A: Application> Groups<A> {
    pub(crate) fn new(
        id: WorkerId,
        incarnation: Incarnation,
        worker_count: u8,
        is_enabled: bool,
        random: &mut Random,
    ) -> Self {
        let process = Process {
            server_id: id.server_id,
            incarnation: incarnation.0,
        };
        let holder = Holder {
            process,
            index: id.index,
        };
        // An application without groups draws the same random numbers as if they did not exist.
        let random = match is_enabled {
            true => Random::from_rng(random),
            false => Random::seed_from_u64(0),
        };
        Self {
            directory: Directory::new(holder, worker_count, random),
            entries: FxHashMap::default(),
            discarded_count: 0,
            keys_by_name: Default::default(),
            keys_by_member: FxHashMap::default(),
            timers: BTreeSet::new(),
            joins: Joins::default(),
            lease: GroupLease::UNLIMITED,
            join_targets: JoinTargets::default(),
            balance_at: Instant::default(),
            members: Arc::default(),
            replica_ids: FxHashMap::default(),
        }
    }

    pub(crate) fn handle_command(&mut self, now: Instant, command: GroupCommand) {
        match command {
            GroupCommand::SetSite(site) => self.directory.set_site(now, site),
            GroupCommand::SetLease { end, copy_end } => {
                self.lease.renew(now, end);
                self.directory.set_copy_end(now, copy_end);
            }
            GroupCommand::SetJoinTarget(peer, target) => {
                _ = self.join_targets.targets.insert(peer, target)
            }
        }
    }

    /// Returns `None` if the message is malformed.
    pub(crate) fn handle_directory_message(
        &mut self,
        now: Instant,
        origin: WorkerId,
        bytes: &[u8],
    ) -> Option<()> {
        self.directory.handle_message(now, origin, bytes)
    }

    pub(crate) fn get_status(&self) -> GroupStatus {
        let running = self.entries.values().filter(|entry| entry.group.is_some());
        let sizes: BTreeSet<_> = running.map(|entry| entry.members.len()).collect();
        GroupStatus {
            count: self.count_groups(),
            max_size: sizes.last().copied(),
            sizes,
            discarded_count: self.discarded_count,
            can_hold_groups: self.can_hold_groups(),
        }
    }

    /// Summarizes the groups that are running.
    pub(crate) fn list_summaries<'a>(
        &'a self,
        core: &'a Core<A>,
    ) -> impl Iterator<Item = GroupSummary<'a>> {
        let (table, requests) = (&core.table, &core.requests);
        // A member that has just ended is about to leave.
        let is_absent = |key: &&ConnectionKey| {
            let entry = table.find_by_key(**key).and_then(|slot| table.get(slot));
            !entry.is_some_and(|entry| matches!(entry.phase, Phase::Running(..)))
                && requests.list_senders().all(|sender| sender != **key)
        };
        let running = self.entries.values().filter(|entry| entry.group.is_some());
        running.map(move |entry| GroupSummary {
            name: &entry.name,
            id: entry.id.nonce,
            epoch: entry.metadata.epoch,
            absent_member_count: entry.members.iter().filter(is_absent).count(),
        })
    }

    /// Whether the node is registered in the directory of groups, and has a lease.
    pub(crate) fn can_hold_groups(&self) -> bool {
        self.directory.can_hold_groups() && !self.lease.is_stopped()
    }

    /// Whether the node has yet to leave that directory's registry.
    pub(crate) fn is_departure_pending(&self) -> bool {
        self.directory.is_departure_pending()
    }

    /// When a join last needed a new check of each node.
    pub(crate) fn dial_requests(&self) -> &BTreeMap<ServerId, Instant> {
        &self.join_targets.dial_requests
    }

    /// The groups in any state.
    pub(crate) fn count_groups(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub(crate) fn is_group(&self, key: ConnectionKey) -> bool {
        self.entries.contains_key(&key)
    }

    /// The key of the group that `member` is in.
    #[inline]
    pub(crate) fn find_group(&self, member: ConnectionKey) -> Option<ConnectionKey> {
        self.keys_by_member.get(&member).copied()
    }

    /// The members of the group `key`. A connection has none.
    pub(crate) fn get_members(&self, key: ConnectionKey) -> &[ConnectionKey] {
        self.entries.get(&key).map_or(&[], |entry| &entry.members)
    }

    pub(crate) fn get_epoch(&self, key: ConnectionKey) -> Option<u64> {
        Some(self.entries.get(&key)?.metadata.epoch)
    }

    pub(crate) fn list_running_groups(&self) -> impl Iterator<Item = ConnectionKey> {
        let running = self
            .entries
            .iter()
            .filter(|(_, entry)| entry.group.is_some());
        running.map(|(key, _)| *key)
    }

    /// Adds a group. After a RELEASE it replaces the entry from before the freeze, and its timer.
    fn insert(&mut self, entry: GroupEntry<A::State>) {
        let key = entry.metadata.key;
        self.remove(key);
        self.keys_by_name.insert(entry.id.name, key);
        (self.keys_by_member).extend(entry.members.iter().map(|member| (*member, key)));
        self.entries.insert(key, entry);
    }

    fn remove(&mut self, key: ConnectionKey) -> Option<GroupEntry<A::State>> {
        let entry = self.entries.remove(&key)?;
        if self.keys_by_name.get(&entry.id.name) == Some(&key) {
            self.keys_by_name.remove(&entry.id.name);
        }
        for member in &entry.members {
            self.keys_by_member.remove(member);
        }
        self.timers.remove(&(entry.metadata.application_timer, key));
        Some(entry)
    }
}

impl<State> GroupEntry<State> {
    fn new(id: GroupId, name: String, epoch: u64, now: Instant, age: Duration) -> Self {
        Self {
            id,
            name,
            metadata: Metadata::new(ConnectionKey::from_bits(id.nonce), epoch, now, age),
            members: Vec::new(),
            joined_members: FxHashSet::default(),
            stay_end: now,
            group: None,
        }
    }
}

/// A running group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupSummary<'a> {
    /// Its name.
    pub name: &'a str,
    /// See [`Members::id`].
    pub id: u64,
    /// Its ownership epoch.
    pub epoch: u64,
    /// Its members that the worker does not run, which only a bug can cause.
    pub absent_member_count: usize,
}

impl<A: Application> Groups<A> {
    pub(crate) fn run_groups(&mut self, core: &mut Core<A>, now: Instant) {
        if self.enforce_lease(core, now) {
            return self.poll_directory(core, now);
        }
        let timers = self.timers.iter().take_while(|timer| timer.0 <= now);
        for (deadline, key) in timers.copied().collect::<Vec<_>>() {
            self.timers.remove(&(deadline, key));
            // A group in a handoff sets its timer again when it runs.
            self.call_group(core, now, key, |group, members| {
                members.set_timer(None);
                group.handle_timer(members);
            });
        }
        self.handle_requests(core, now);
        self.poll_joins(core, now);
        self.poll_directory(core, now);
        self.handle_resolutions(core, now);
        self.handle_requests(core, now);
    }

    /// When the groups, the joins or the messages have work.
    #[inline]
    pub(crate) fn next_group_timeout(&self, core: &Core<A>) -> Instant {
        let requests = &core.requests;
        if !requests.is_enabled {
            return Instant::NEVER;
        } else if self.directory.needs_replicas() {
            return Instant::default();
        } else if let Some(deadline) = self.lease.get_renewal_deadline() {
            return (deadline.min(self.directory.get_poll_time()))
                .min(requests.message_queue.next_timeout());
        } else if !requests.is_empty() {
            return Instant::default();
        }
        (self.timers.first().map_or(Instant::NEVER, |first| first.0))
            .min(self.lease.next_timeout())
            .min(self.joins.next_timeout())
            .min(self.directory.next_timeout())
            .min(requests.message_queue.next_timeout())
    }

    /// Ends every running group, because the node is closing their members.
    pub(crate) fn end_groups(&mut self, core: &mut Core<A>) {
        for key in self.list_running_groups().collect::<Vec<_>>() {
            self.discarded_count += u64::from(self.entries[&key].members.is_empty());
            self.end_group(core, key);
        }
    }

    fn poll_directory(&mut self, core: &mut Core<A>, now: Instant) {
        if self.directory.next_timeout() > now {
            return;
        }
        let (members, origin) = (self.members.clone(), core.id);
        self.directory.retry_limits.is_denied = !core.egress.budget.has_token(Recovery::Lookup);
        self.directory.poll(
            now,
            |process| members.is_proven_dead(Incarnation(process.incarnation)),
            |worker, message| {
                let kind = RecordKind::Peer { origin };
                core.egress
                    .send_record(worker, Route::Direct, kind, message);
            },
        );
        let count = std::mem::take(&mut self.directory.retry_limits.uncharged_count);
        core.egress.budget.charge(Recovery::Lookup, count);
    }

    /// Carries out what connections have asked for in their callbacks.
    pub(crate) fn handle_requests(&mut self, core: &mut Core<A>, now: Instant) {
        for _ in 0..MAX_REQUEST_GENERATIONS {
            if core.requests.is_empty() || self.are_groups_stopped(now) {
                return;
            }
            let mut batch = core.requests.take_batch();
            for (key, request) in batch.requests.drain(..) {
                match request {
                    Request::Join(name) => {
                        self.leave_group(core, now, key);
                        self.start_join(core, now, key, name);
                    }
                    Request::Leave => self.leave_group(core, now, key),
                    Request::Send(range) => {
                        if let Some(group_key) = self.find_group(key) {
                            self.call_group(core, now, group_key, |group, members| {
                                members.depend_on_member(key);
                                group.handle_message(members, Some(key), &batch.bytes[range]);
                            });
                        }
                    }
                }
            }
            core.requests.recycle_batch(batch);
        }
    }

    fn leave_group(&mut self, core: &mut Core<A>, now: Instant, member: ConnectionKey) {
        self.remove_join(member);
        core.record_membership_change(member);
        if let Some(key) = self.find_group(member) {
            self.call_group(core, now, key, |group, members| {
                group.leave(members, member);
                members.remove_member(member);
            });
            self.keys_by_member.remove(&member);
            core.enroll_former_member(member);
            core.send_notice(now, member, Notice::Left);
            core.set_preparing_freeze(now, member, false);
        }
    }

    /// Frees the name of a running group, and returns any members that it still had.
    fn end_group(&mut self, core: &mut Core<A>, key: ConnectionKey) -> Vec<Slot> {
        let Some(mut entry) = self.remove(key) else {
            return Vec::new();
        };
        let is_protected = entry.metadata.protection.is_some();
        core.log.remove_unit(key, &mut entry.metadata.protection);
        tracing::debug!(group = ?entry.name, %key, "group ended");
        match is_protected {
            true => core.log.hold_effect(Effect::GroupEnd(entry.id)),
            false => self.directory.end_group(entry.id),
        }
        core.count_panic(key, |_| drop(entry.group));
        let members = entry.members.into_iter();
        members
            .filter_map(|member| core.table.find_by_key(member))
            .collect()
    }
}
