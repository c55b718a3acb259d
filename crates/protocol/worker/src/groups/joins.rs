//! Brings a connection to the group that it names, or creates that group.
//!
//! A join repeats one step until the group is running on the connection's worker: ask the directory,
//! and move to the worker that it names. The join moves with the connection, so it also follows a
//! group that has moved on.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::{Application, JoinError, Notice};
use quic_handoff_directory::{GroupId, NameHash, Recipient, Resolution};
use quic_handoff_peer::RetryTimer;
use quic_handoff_routing::MemberState;
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};
use rustc_hash::FxHashMap;

use super::{GroupEntry, Groups};
use crate::connections::Core;

/// It outlasts the bootstrap of a site, the detection of a dead node and the group's move from a draining node.
pub(super) const JOIN_TIMEOUT: Duration = Duration::from_secs(5);
/// After this wait, a join asks a draining node to move its group next. Most drains end sooner.
const PRIORITY_DELAY: Duration = Duration::from_secs(1);
/// After this wait, a join moves within its node although the client is silent. Its acknowledged
/// requests would otherwise fail with the join. An arrival whose client only sends still stays.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(3);
/// The least wait before a join goes through a third node.
const MIN_RELAY_DELAY: Duration = Duration::from_millis(100);
/// [`Group::join`](quic_handoff_application::Group::join) often visits every member. After this many
/// possible visits, about 2 ms, the worker serves its packets.
const MAX_VISITED_MEMBER_COUNT: usize = 4_096;
/// The joins that a new group admits at once, which is within that limit.
const MAX_FOUNDER_COUNT: usize = 64;

pub(crate) struct Join {
    pub(super) name: String,
    pub(super) deadline: Instant,
    /// From when it may move to a third node.
    pub(super) relay_at: Instant,
    hash: NameHash,
    retry: RetryTimer,
    /// The worker that the directory last named.
    pub(super) holder: Option<WorkerId>,
}

#[derive(Default)]
pub(crate) struct Joins {
    pub(super) entries: FxHashMap<ConnectionKey, Join>,
    by_name: BTreeSet<(NameHash, ConnectionKey)>,
    /// Those whose latest query is unanswered. An answer visits no others.
    asking: BTreeSet<(NameHash, ConnectionKey)>,
    schedule: BTreeSet<(Instant, ConnectionKey)>,
    /// The connections whose joins have got an answer or have ended, which the move queue has yet to learn.
    pub(super) changed_keys: Vec<ConnectionKey>,
}

impl Joins {
    pub fn next_timeout(&self) -> Instant {
        let next_step = self.schedule.first().map_or(Instant::NEVER, |it| it.0);
        (self.changed_keys.first()).map_or(next_step, |_| Instant::default())
    }

    /// Makes the next step of the join of `key` due now.
    pub fn wake(&mut self, key: ConnectionKey) {
        if let Some(join) = self.entries.get_mut(&key) {
            self.schedule.remove(&(join.retry.due_at, key));
            join.retry.due_at = Instant::default();
            self.schedule.insert((join.retry.due_at, key));
        }
    }

    /// Whether the join of `key` has waited for [`CONFIRMATION_TIMEOUT`].
    pub fn is_overdue(&self, now: Instant, key: ConnectionKey) -> bool {
        (self.entries.get(&key))
            .is_some_and(|join| join.deadline - now <= JOIN_TIMEOUT - CONFIRMATION_TIMEOUT)
    }

    pub fn list_keys(&self, name: NameHash) -> Vec<ConnectionKey> {
        let entries = self.by_name.range(build_name_range(name));
        entries.map(|(_, key)| *key).collect()
    }
}

fn build_name_range(name: NameHash) -> RangeInclusive<(NameHash, ConnectionKey)> {
    (name, ConnectionKey::from_bits(0))..=(name, ConnectionKey::from_bits(u64::MAX))
}

impl<A: Application> Groups<A> {
    pub(super) fn insert_join(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        name: String,
        timeout: Duration,
    ) {
        let join = Join {
            hash: NameHash::new(&name),
            name,
            deadline: now + timeout,
            relay_at: compute_relay_time(now, timeout),
            retry: self.directory.retry_limits.start_timer(now),
            holder: None,
        };
        self.joins.by_name.insert((join.hash, key));
        self.joins.entries.insert(key, join);
        self.joins.wake(key);
    }

    /// Makes the next step of each join of `name` due now.
    pub(super) fn wake_joins(&mut self, name: NameHash) {
        (self.joins.list_keys(name).into_iter()).for_each(|key| self.joins.wake(key));
    }

    pub(super) fn is_joining(&self, key: ConnectionKey) -> bool {
        self.joins.entries.contains_key(&key)
    }

    /// Makes the next step of any join of `key` due now.
    pub(crate) fn wake_join(&mut self, key: ConnectionKey) {
        self.joins.wake(key);
    }

    pub(crate) fn remove_join(&mut self, key: ConnectionKey) {
        if let Some(join) = self.joins.entries.remove(&key) {
            self.joins.schedule.remove(&(join.retry.due_at, key));
            self.joins.changed_keys.extend(join.holder.map(|_| key));
            self.joins.by_name.remove(&(join.hash, key));
            self.joins.asking.remove(&(join.hash, key));
            let first = (join.hash, ConnectionKey::from_bits(0));
            if (self.joins.by_name.range(first..).next()).is_none_or(|next| next.0 != join.hash) {
                self.directory.withdraw_claim(join.hash);
            }
        }
    }

    pub(super) fn start_join(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        name: String,
    ) {
        self.insert_join(now, key, name, JOIN_TIMEOUT);
        self.advance_join(core, now, key);
    }

    pub(super) fn poll_joins(&mut self, core: &mut Core<A>, now: Instant) {
        let mut visited_count = 0;
        while let Some(&(due_at, key)) = self.joins.schedule.first()
            && due_at <= now
            && visited_count < MAX_VISITED_MEMBER_COUNT
        {
            self.advance_join(core, now, key);
            visited_count += self
                .find_group(key)
                .map_or(0, |it| self.get_members(it).len());
        }
    }

    pub(super) fn handle_resolutions(&mut self, core: &mut Core<A>, now: Instant) {
        while let Some((name, resolution)) = self.directory.poll_resolution() {
            let recipient = Recipient::Group(name);
            match resolution {
                Resolution::Create(id) => self.create_group(core, now, id),
                Resolution::Found(holder) => {
                    self.set_location(core, recipient, holder.into());
                    let (joins, holder) = (&mut self.joins, WorkerId::from(holder));
                    let mut needs_priority = false;
                    for (_, key) in joins.asking.extract_if(build_name_range(name), |_| true) {
                        let join = joins
                            .entries
                            .get_mut(&key)
                            .expect("the index has no others");
                        join.holder = Some(holder);
                        joins.changed_keys.push(key);
                        if holder != core.id {
                            needs_priority |= join.deadline - now <= JOIN_TIMEOUT - PRIORITY_DELAY;
                        }
                    }
                    if needs_priority
                        && (self.members.get_node(holder.server_id))
                            .is_some_and(|node| node.state == MemberState::Draining)
                    {
                        core.requests
                            .message_queue
                            .report_pending_join(holder, name);
                    }
                }
                // It may answer a query from before the messages, and before the group's creation.
                Resolution::Absent => {
                    if let Some(number) =
                        core.requests.message_queue.get_unlocated_number(recipient)
                    {
                        self.directory.confirm_absence(name, number);
                    }
                }
                Resolution::AbsentSince(number) => core
                    .requests
                    .message_queue
                    .fail_unlocated(recipient, number),
            }
        }
    }

    fn advance_join(&mut self, core: &mut Core<A>, now: Instant, key: ConnectionKey) {
        let is_running = core.table.is_established(key);
        let Some(join) = self.joins.entries.get_mut(&key) else {
            return;
        };
        self.joins.schedule.remove(&(join.retry.due_at, key));
        join.retry.advance(now);
        self.joins.schedule.insert((join.retry.due_at, key));
        if !is_running {
            return;
        }
        let local = self.keys_by_name.get(&join.hash).copied();
        if let Some(group_key) = local.filter(|key| self.entries[key].group.is_some())
            && self.can_admit_member(core, now, group_key, key)
            && self.align_protections(core, group_key, key)
        {
            return self.admit_member(core, now, group_key, key);
        }
        let join = (self.joins.entries.get_mut(&key)).expect("it has just been found");
        if now >= join.deadline {
            let holder = join.holder.map(|holder| holder.server_id);
            let error = holder.map_or(JoinError::ExistenceUnknown, JoinError::Unreachable);
            self.fail_join(core, now, key, error);
        } else if local.is_none() {
            self.joins.asking.insert((join.hash, key));
            (self.directory).send_query(join.hash, !self.lease.has_ended(now));
        } else {
            let previous_holder = join.holder.replace(core.id);
            (self.joins.changed_keys)
                .extend(previous_holder.filter(|it| *it != core.id).map(|_| key));
        }
    }

    fn fail_join(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        error: JoinError<'_>,
    ) {
        tracing::debug!(connection = %key, %error, "join failed");
        self.remove_join(key);
        core.record_membership_change(key);
        core.send_notice(now, key, Notice::JoinFailed(error));
    }

    fn create_group(&mut self, core: &mut Core<A>, now: Instant, id: GroupId) {
        let mut keys = self.joins.list_keys(id.name);
        keys.retain(|key| core.table.is_established(*key));
        let Some(first) = keys.first().filter(|_| !self.lease.has_ended(now)) else {
            return self.directory.end_group(id);
        };
        let (founder, name) = (*first, self.joins.entries[first].name.clone());
        let created = catch_unwind(AssertUnwindSafe(|| core.application.create_group(&name)))
            .unwrap_or_else(|_| Err("the application panicked".into()));
        match created {
            Ok(group) => {
                let mut entry = GroupEntry::new(id, name, 0, now, Duration::ZERO);
                tracing::debug!(group = ?entry.name, key = %entry.metadata.key, "group created");
                entry.group = Some(group);
                core.protect_like_founder(&mut entry.metadata, founder);
                self.insert(entry);
                self.wake_joins(id.name);
                for key in keys.into_iter().take(MAX_FOUNDER_COUNT) {
                    self.advance_join(core, now, key);
                }
            }
            Err(reason) => {
                self.directory.end_group(id);
                for key in keys {
                    self.fail_join(core, now, key, JoinError::Refused(&reason));
                }
            }
        }
    }

    fn admit_member(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        group_key: ConnectionKey,
        key: ConnectionKey,
    ) {
        self.remove_join(key);
        core.record_membership_change(key);
        self.keys_by_member.insert(key, group_key);
        let result = self.call_group(core, now, group_key, |group, members| {
            members.add_member(key);
            (group.join(members, key))
                .map(|()| members.get_metadata().is_preparing_freeze)
                .inspect_err(|_| members.remove_member(key))
        });
        match result {
            Some(Ok(is_preparing_freeze)) => {
                core.set_preparing_freeze(now, key, is_preparing_freeze);
                core.send_notice(now, key, Notice::Joined);
            }
            Some(Err(reason)) => {
                self.keys_by_member.remove(&key);
                self.fail_join(core, now, key, JoinError::Refused(&reason));
            }
            // The group has panicked, which closes the connection.
            None => {}
        }
    }
}

/// When a join that starts on this worker at `now`, with `timeout` left, may go through a third node. It waits
/// as long as it has lasted, so it takes at most six if no node has a link to its group's node.
fn compute_relay_time(now: Instant, timeout: Duration) -> Instant {
    now + MIN_RELAY_DELAY.max(JOIN_TIMEOUT.saturating_sub(timeout))
}
