//! The groups of one worker: their members, timers and joins.

mod balance;
mod delivery;
mod detours;
mod join_targets;
mod joins;
mod members;
mod requests;
mod transfer;

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_application::{Application, Group, Members, Notice};
use quic_handoff_directory::{Directory, GroupId, Holder, NameHash, Process};
use quic_handoff_ownership::Route;
use quic_handoff_routing::{Incarnation, MemberState, MemberTable, RecordKind};
use quic_handoff_types::{ConnectionKey, Instant, Random, ServerId, WorkerId};
use rand::SeedableRng;
use rustc_hash::{FxHashMap, FxHashSet};

use self::join_targets::{FamilyCache, JoinTargets};
use self::joins::Joins;
use self::requests::Request;
pub(crate) use self::requests::Requests;
pub(crate) use self::transfer::{FrozenUnit, PreparedUnit, Unit};
use super::core::Core;
use super::host::HandoffHost;
use super::table::{ConnectionTable, Metadata, Phase, Slot};
use super::{Output, Worker};

/// Requests cause further requests. After this many generations the worker serves its packets.
const MAX_REQUEST_GENERATIONS: usize = 8;

pub(crate) struct Groups<A: Application> {
    pub(crate) directory: Directory,
    /// Each group has a key like a connection's, by which a handoff knows it.
    entries: FxHashMap<ConnectionKey, GroupEntry<A::State>>,
    /// The groups without members that [`Self::end_groups`] has ended. No closed connection shows that.
    pub(crate) discarded_count: u64,
    /// Clients choose names, so the hash is keyed.
    keys_by_name: HashMap<NameHash, ConnectionKey>,
    keys_by_member: FxHashMap<ConnectionKey, ConnectionKey>,
    timers: BTreeSet<(Instant, ConnectionKey)>,
    joins: Joins,
    pub(crate) join_targets: JoinTargets,
    /// When the worker next compares its load with that of the others.
    balance_at: Instant,
    /// The latest member table, for its proofs of death.
    members: Arc<MemberTable>,
}

struct GroupEntry<State> {
    id: GroupId,
    name: String,
    /// Its key, epoch, age, timer and cooldown.
    metadata: Metadata,
    members: Vec<ConnectionKey>,
    /// The members that have not arrived with the group.
    joined_members: FxHashSet<ConnectionKey>,
    families: FamilyCache,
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
            join_targets: JoinTargets::default(),
            balance_at: Instant::default(),
            members: Arc::default(),
        }
    }

    /// The groups in any state.
    pub(crate) fn count_groups(&self) -> usize {
        self.entries.len()
    }

    /// The most members of a running group, if any runs.
    pub(crate) fn list_sizes(&self) -> BTreeSet<usize> {
        let running = self.entries.values().filter(|entry| entry.group.is_some());
        running.map(|entry| entry.members.len()).collect()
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
            families: FamilyCache::default(),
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
    /// Its members that the worker does not run, which only a bug can cause.
    pub absent_member_count: usize,
}

impl<A: Application> Worker<A> {
    /// Summarizes the groups that are running.
    pub fn list_groups(&self) -> impl Iterator<Item = GroupSummary<'_>> {
        let (groups, table, requests) = (&self.groups, &self.core.table, &self.core.requests);
        // A member that has just ended is about to leave.
        let is_absent = |key: &&ConnectionKey| {
            let entry = table.find_by_key(**key).and_then(|slot| table.get(slot));
            !entry.is_some_and(|entry| matches!(entry.phase, Phase::Running(..)))
                && requests.list_senders().all(|sender| sender != **key)
        };
        let running = groups
            .entries
            .values()
            .filter(|entry| entry.group.is_some());
        running.map(move |entry| GroupSummary {
            name: &entry.name,
            absent_member_count: entry.members.iter().filter(is_absent).count(),
        })
    }

    /// Runs the groups, the joins and the messages. It costs one comparison in a worker without any.
    #[inline]
    pub(super) fn poll_groups(&mut self, now: Instant, output: &mut impl Output) {
        if self.groups.next_group_timeout(&self.core) > now {
            return;
        }
        self.poll_mail(now, output);
        self.balance_groups(now, output);
        self.groups.run_groups(&mut self.core, now);
        let mut moves = std::mem::take(&mut self.groups.joins.moves);
        if moves.is_empty() {
            return;
        }
        let server_id = self.core.id.server_id;
        let dependencies = self.core.list_dependencies();
        let (handoff, host) = &mut self.borrow_handoff(now, output);
        for (worker, key) in &mut moves {
            *worker = (host.select_detour(*key, worker.server_id)).unwrap_or(*worker);
        }
        moves.retain(|&(worker, key)| match worker.server_id {
            peer if peer == server_id => {
                host.can_change_worker(key)
                    || host.groups.joins.is_overdue(now, key) && !host.may_be_recalled(key)
            }
            peer => host.check_join_target(peer, &dependencies, key),
        });
        moves.sort_unstable();
        for moves in moves.chunk_by(|left, right| left.0 == right.0) {
            let keys: Vec<_> = moves.iter().map(|(_, key)| *key).collect();
            handoff.move_connections(now, moves[0].0, &keys, host);
        }
    }
}

impl<A: Application, O: Output> HandoffHost<'_, A, O> {
    /// A connection's source takes it back if its client hears nothing from this node, and would
    /// not find it on another worker. A closed connection's client confirms nothing, and its unread
    /// input can still hold joins.
    fn can_change_worker(&mut self, key: ConnectionKey) -> bool {
        let table = &mut self.core.table;
        let running = (table.find_by_key(key)).and_then(|slot| table.get_running(slot));
        running.is_some_and(|(_, connection, _)| connection.is_closed())
            || (self.poll_connection_response(key)).is_some_and(|it| it.is_confirmed)
    }

    /// Whether the client has yet to confirm a move from another node, which alone requires a full-size packet.
    fn may_be_recalled(&mut self, key: ConnectionKey) -> bool {
        let table = &mut self.core.table;
        let running = (table.find_by_key(key)).and_then(|slot| table.get_running(slot));
        running.is_some_and(|(_, connection, _)| connection.awaits_full_size_confirmation())
    }

    /// See [`Host::can_return`](quic_handoff_ownership::Host::can_return). A member that has joined
    /// here would take its group to a node that the group has not come from.
    pub(super) fn can_return_group(&mut self, key: ConnectionKey, source: ServerId) -> bool {
        let groups = &self.groups;
        let entry = groups
            .find_group(key)
            .and_then(|it| groups.entries.get(&it));
        let Some(entry) = entry.filter(|entry| entry.joined_members.contains(&key)) else {
            return true;
        };
        if (groups.members.get_node(source)).is_none_or(|node| node.state == MemberState::Cordoned)
        {
            return false;
        }
        let group_key = entry.metadata.key;
        let entry = (self.groups.entries.get_mut(&group_key)).expect("it has just been found");
        let families = (entry.families).get_or_scan(self.now, || {
            find_families(&mut self.core.table, self.now, &entry.members)
        });
        let dependencies = self.core.application.list_dependencies();
        (self.groups.join_targets).check_target(self.now, source, &dependencies, families)
    }

    fn check_join_target(
        &mut self,
        peer: ServerId,
        dependencies: &[String],
        key: ConnectionKey,
    ) -> bool {
        let families = find_families(&mut self.core.table, self.now, &[key]);
        (self.groups.join_targets).check_target(self.now, peer, dependencies, families)
    }
}

/// Whether one of the running connections `keys` has an IPv4 client, and whether one has an IPv6 client.
fn find_families<State>(
    table: &mut ConnectionTable<State>,
    now: Instant,
    keys: &[ConnectionKey],
) -> [bool; 2] {
    let mut families = [false; 2];
    for key in keys {
        if let Some((_, connection, _)) = table
            .find_by_key(*key)
            .and_then(|slot| table.get_running(slot))
        {
            families[usize::from(connection.get_client_response(now).is_ipv6)] = true;
        }
    }
    families
}

impl<A: Application> Groups<A> {
    fn run_groups(&mut self, core: &mut Core<A>, now: Instant) {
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

    /// When [`Worker::poll_groups`] has work.
    #[inline]
    pub(crate) fn next_group_timeout(&self, core: &Core<A>) -> Instant {
        let requests = &core.requests;
        if !requests.is_enabled {
            return Instant::NEVER;
        } else if !requests.is_empty() {
            return Instant::default();
        }
        (self.timers.first().map_or(Instant::NEVER, |first| first.0))
            .min(self.joins.next_timeout())
            .min(self.directory.next_timeout())
            .min(requests.mail.next_timeout())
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
        self.directory.poll(
            now,
            |process| members.is_proven_dead(Incarnation(process.incarnation)),
            |worker, message| {
                let kind = RecordKind::Peer { origin };
                core.egress
                    .send_record(worker, Route::Direct, kind, message);
            },
        );
    }

    /// Carries out what connections have asked for in their callbacks.
    fn handle_requests(&mut self, core: &mut Core<A>, now: Instant) {
        for _ in 0..MAX_REQUEST_GENERATIONS {
            if core.requests.is_empty() {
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
        if let Some(key) = self.find_group(member) {
            self.call_group(core, now, key, |group, members| {
                group.leave(members, member);
                members.remove_member(member);
            });
            self.keys_by_member.remove(&member);
            core.send_notice(now, member, Notice::Left);
        }
    }

    /// Frees the name of a running group, and returns any members that it still had.
    fn end_group(&mut self, core: &mut Core<A>, key: ConnectionKey) -> Vec<Slot> {
        let Some(entry) = self.remove(key) else {
            return Vec::new();
        };
        tracing::debug!(group = ?entry.name, %key, "group ended");
        self.directory.end_group(entry.id);
        core.count_panic(key, |_| drop(entry.group));
        let members = entry.members.into_iter();
        members
            .filter_map(|member| core.table.find_by_key(member))
            .collect()
    }
}
