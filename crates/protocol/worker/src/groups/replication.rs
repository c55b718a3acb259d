//! What the replication log needs of groups and joins.

use quic_handoff_application::{Application, Group, Notice};
use quic_handoff_directory::{GroupId, NameHash};
use quic_handoff_snapshot::{self as snapshot, ReplicaStore, bundle_header::Content};
use quic_handoff_types::{ConnectionKey, Instant};

use super::Groups;
use crate::connections::{Core, Metadata};
use crate::replication::Effect;

/// A group that is neither in a handoff nor in a callback.
pub(crate) struct RunningGroup<'a, State> {
    pub(crate) name: &'a str,
    pub(crate) nonce: u64,
    pub(crate) members: &'a [ConnectionKey],
    pub(crate) metadata: &'a mut Metadata,
    pub(crate) group: &'a mut Box<dyn Group<State>>,
}

impl<A: Application> Groups<A> {
    pub(crate) fn get_running_group(
        &mut self,
        key: ConnectionKey,
    ) -> Option<RunningGroup<'_, A::State>> {
        let entry = self.entries.get_mut(&key)?;
        Some(RunningGroup {
            name: &entry.name,
            nonce: entry.id.nonce,
            members: &entry.members,
            metadata: &mut entry.metadata,
            group: entry.group.as_mut()?,
        })
    }

    /// Removes a group that now runs on another worker.
    pub(crate) fn take_running_group(
        &mut self,
        key: ConnectionKey,
    ) -> Option<Box<dyn Group<A::State>>> {
        let group = self.entries.get_mut(&key)?.group.take()?;
        self.release_group(key);
        Some(group)
    }

    /// Whether a takeover would take both the connection `key` and the group `group_key`, or neither. Only then
    /// may it join: otherwise one would be lost with the other, or reveal its uncommitted state. If not, this
    /// enrolls both, and wakes the join after the commit.
    pub(super) fn align_protections(
        &mut self,
        core: &mut Core<A>,
        group_key: ConnectionKey,
        key: ConnectionKey,
    ) -> bool {
        let (log, group) = (&mut core.log, self.entries.get_mut(&group_key));
        let (true, Some(group), Some(member)) = (log.is_open(), group, core.table.get_by_key(key))
        else {
            return true;
        };
        let units = [&mut group.metadata, &mut member.metadata];
        let [first, second] =
            (units.each_ref()).map(|it| log.find_pending_enrollment(it.protection.as_deref()));
        if first != second && !log.enrollment.is_paused {
            for unit in units.into_iter().filter(|it| it.protection.is_none()) {
                log.protect(unit.key, &mut unit.protection);
            }
            log.hold_effect(Effect::Join(key));
        }
        first == second
    }

    /// Tells the directory that the worker has become a standby.
    pub(crate) fn enable_replicas(&mut self) {
        self.directory.enable_replicas();
    }

    /// Whether [`Self::report_replicas`] is due.
    #[inline]
    pub(crate) fn needs_replicas(&self) -> bool {
        self.directory.needs_replicas()
    }

    /// The groups of `store`, for [`Self::report_replicas`].
    pub(crate) fn list_replica_ids(
        &self,
        store: &ReplicaStore,
    ) -> impl Iterator<Item = (ConnectionKey, GroupId)> {
        store.iter_groups().filter_map(|(key, replica)| {
            let id = self.replica_ids.get(&key).copied().or_else(|| {
                let (snapshot::Group { name, nonce, .. }, _) = replica.decode_group()?;
                let name = NameHash::new(&name);
                Some(GroupId { name, nonce })
            });
            Some((key, id?))
        })
    }

    /// Gives the directory's recoveries the groups that the worker could take over, so that their names stay in use.
    pub(crate) fn report_replicas(&mut self, now: Instant, ids: Vec<(ConnectionKey, GroupId)>) {
        (self.directory).report_replicas(now, &Vec::from_iter(ids.iter().map(|it| it.1)));
        self.replica_ids = ids.into_iter().collect();
    }

    /// Carries out [`Effect::GroupEnd`], or without `is_committed` [`Effect::GroupRelease`].
    pub(crate) fn finish_group_end(&mut self, id: GroupId, is_committed: bool) {
        match is_committed {
            true => self.directory.end_group(id),
            false => self.directory.release_group(id),
        }
        self.wake_joins(id.name);
    }

    /// The unfinished join of the connection `key`, for its snapshot.
    pub(crate) fn save_join(&self, now: Instant, key: ConnectionKey) -> Option<Content> {
        let (name, deadline) = self.get_join(key)?;
        Some(Content::Join(snapshot::Join {
            name: name.to_owned(),
            timeout_micros: (deadline - now).as_micros() as u64,
        }))
    }

    /// Tells the connection or group `key` that the changes before its request are committed.
    pub(crate) fn report_commit(&mut self, core: &mut Core<A>, now: Instant, key: ConnectionKey) {
        core.send_notice(now, key, Notice::Committed);
        self.call_group(core, now, key, |group, members| {
            group.handle_commit(members)
        });
    }
}

impl<A: Application> Core<A> {
    /// Gives a new group the protection of the connection `founder`, so that this can join at once.
    pub(super) fn protect_like_founder(&mut self, group: &mut Metadata, founder: ConnectionKey) {
        let protection =
            (self.table.get_by_key(founder)).and_then(|it| it.metadata.protection.as_ref());
        match protection.map(|it| it.first_entry) {
            Some(first_entry) => {
                self.log.protect(group.key, &mut group.protection);
                (group.protection.iter_mut()).for_each(|it| it.first_entry = first_entry);
            }
            None if self.log.is_open() => self.log.enrollment.push_unit(group.key),
            None => {}
        }
    }
}
