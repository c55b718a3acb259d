//! The changes of a group, or of a join, that a handoff makes.

use quic_handoff_application::{Application, Group};
use quic_handoff_directory::{GroupId, HolderState, NameHash};
use quic_handoff_handoff::compute_cooldown;
use quic_handoff_snapshot::{self as snapshot};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ConnectionKey, Instant, timing};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use super::balance::MIN_STAY;
use super::joins::JOIN_TIMEOUT;
use super::{GroupEntry, Groups};
use crate::connections::{Core, Metadata};

/// A group that a freeze has taken out of its entry.
pub(crate) struct DetachedGroup<State> {
    pub(crate) id: GroupId,
    pub(crate) name: String,
    pub(crate) epoch: u64,
    pub(crate) ages: GroupAges,
    pub(crate) group: Box<dyn Group<State>>,
}

/// A group's age at its freeze, and the age at which its timer fires.
#[derive(Clone, Copy)]
pub(crate) struct GroupAges {
    pub(crate) age: Duration,
    pub(crate) timer_age: Option<Duration>,
}

impl<A: Application> Groups<A> {
    /// The metadata of the group `key`, unless it is in a handoff.
    pub(crate) fn get_running_metadata(&self, key: ConnectionKey) -> Option<&Metadata> {
        let entry = self.entries.get(&key)?;
        entry.group.is_some().then_some(&entry.metadata)
    }

    /// The size of the saved state of the group `key`, or 0 if it is not running.
    pub(crate) fn estimate_state_size(&self, key: ConnectionKey) -> usize {
        let Some((entry, group)) =
            (self.entries.get(&key)).and_then(|it| Some((it, it.group.as_ref()?)))
        else {
            return 0;
        };
        // The check before the freeze repeats the call, and ends the group if it panics.
        let size = catch_unwind(AssertUnwindSafe(|| group.estimate_state_size())).unwrap_or(0);
        size.max(entry.metadata.saved_state_size as usize)
    }

    /// Whether [`Group::can_freeze`] of the running group `key` is `false`.
    pub(crate) fn is_busy(&self, key: ConnectionKey) -> bool {
        let group = self.entries.get(&key).and_then(|it| it.group.as_ref());
        // The check before the freeze repeats the call, and ends the group if it panics.
        group.is_some_and(|it| catch_unwind(AssertUnwindSafe(|| !it.can_freeze())).unwrap_or(false))
    }

    /// Like [`Core::set_preparing_freeze`], for a lone connection, or for a group and its members.
    pub(crate) fn set_preparing_freeze(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        is_preparing: bool,
    ) {
        let Some(entry) = self.entries.get_mut(&key) else {
            // A connection that has become a member follows its group.
            if self.find_group(key).is_none() {
                core.set_preparing_freeze(now, key, is_preparing);
            }
            return;
        };
        if entry.group.is_none() || entry.metadata.is_preparing_freeze == is_preparing {
            return;
        }
        entry.metadata.is_preparing_freeze = is_preparing;
        for &member in &entry.members {
            core.set_preparing_freeze(now, member, is_preparing);
        }
        core.event_count += 1;
        self.call_group(core, now, key, |group, members| match is_preparing {
            true => group.prepare_freeze(members),
            false => group.cancel_freeze(members),
        });
    }

    /// Whether the worker has a group called `name`, in any state.
    pub(crate) fn has_name(&self, name: &str) -> bool {
        self.keys_by_name.contains_key(&NameHash::new(name))
    }

    /// The name that the connection `key` is joining, and the join's deadline.
    pub(crate) fn get_join(&self, key: ConnectionKey) -> Option<(&str, Instant)> {
        self.joins
            .entries
            .get(&key)
            .map(|join| (join.name.as_str(), join.deadline))
    }

    /// Continues the join of a restored connection, with `timeout` left.
    pub(crate) fn restore_join(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        name: &str,
        timeout: Duration,
    ) {
        // After a RELEASE the source still has the join, with its deadline.
        if !self.is_joining(key) {
            self.insert_join(now, key, name.to_owned(), timeout.min(JOIN_TIMEOUT));
        }
    }

    /// Stops the running group `key` until [`Self::attach_group`].
    pub(crate) fn detach_group(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
    ) -> Option<DetachedGroup<A::State>> {
        let entry = self.entries.get_mut(&key)?;
        core.log.freeze_unit(key, &mut entry.metadata.protection);
        let metadata = &entry.metadata;
        let timer = Some(metadata.application_timer).filter(|timer| *timer != Instant::NEVER);
        Some(DetachedGroup {
            id: entry.id,
            name: entry.name.clone(),
            epoch: metadata.epoch,
            ages: GroupAges {
                age: metadata.compute_age(now),
                timer_age: timer.map(|timer| metadata.compute_age(timer)),
            },
            group: entry.group.take()?,
        })
    }

    /// Adds the entry of a group that was restored from `saved` at `age`, and cannot run yet.
    pub(crate) fn insert_prepared(
        &mut self,
        now: Instant,
        saved: &snapshot::Group,
        age: Duration,
        members: Vec<ConnectionKey>,
    ) {
        let id = GroupId {
            name: NameHash::new(&saved.name),
            nonce: saved.nonce,
        };
        let mut entry = GroupEntry::new(id, saved.name.clone(), saved.epoch, now, age);
        entry.members = members;
        self.insert(entry);
        self.directory.hold_group(id, HolderState::Prepared);
    }

    /// Gives the prepared group `key` its `epoch` and its timer. Returns by how much the epoch has grown.
    pub(crate) fn start_activation(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        epoch: u64,
        ages: GroupAges,
        frozen_for: Duration,
    ) -> u64 {
        let entry = (self.entries.get_mut(&key)).expect("a prepared group has an entry");
        let epoch_increase = epoch.saturating_sub(entry.metadata.epoch);
        entry.stay_end = now + MIN_STAY;
        // Until the samples show an arrival, its estimate counts twice.
        self.balance_at = now + timing::LOAD_WINDOW;
        entry.metadata = Metadata::new(key, epoch, now, ages.age.saturating_add(frozen_for));
        entry.metadata.set_application_timer(now, ages.timer_age);
        epoch_increase
    }

    /// Runs a group whose members run. The requests of their held packets follow its `activate`.
    pub(crate) fn attach_group(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        group: Box<dyn Group<A::State>>,
        frozen_for: Duration,
    ) {
        if Mutation::RunMembersBeforeGroup.is_active() {
            self.handle_requests(core, now);
        }
        let entry = self
            .entries
            .get_mut(&key)
            .expect("a suspended group has an entry");
        entry.group = Some(group);
        core.log.add_unit(key, &mut entry.metadata.protection);
        entry.metadata.cooldown_end = now + compute_cooldown(frozen_for);
        let (id, epoch) = (entry.id, entry.metadata.epoch);
        self.directory.hold_group(id, HolderState::Running(epoch));
        self.wake_joins(id.name);
        self.call_group(core, now, key, |group, members| group.activate(members));
    }

    /// Forgets a group that can no longer run here, and returns its members.
    pub(crate) fn release_group(&mut self, key: ConnectionKey) -> Option<Vec<ConnectionKey>> {
        let entry = self.remove(key)?;
        self.directory.release_group(entry.id);
        self.wake_joins(entry.id.name);
        Some(entry.members)
    }
}
