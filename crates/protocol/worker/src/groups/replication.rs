//! What the replication log needs of groups and joins.

use quic_handoff_application::{Application, Group, Notice};
use quic_handoff_snapshot::{self as snapshot, bundle_header::Content};
use quic_handoff_types::{ConnectionKey, Instant};

use super::Groups;
use crate::connections::{Core, Metadata};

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
