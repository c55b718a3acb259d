//! Calls a group, and lets it reach its members.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::{
    Address, Application, Connection, Connections, Group, GroupError, Members, MessageId,
    Unavailable,
};
use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use rustc_hash::FxHashMap;

use super::{GroupEntry, Groups};
use crate::connections::{Access, Core, Metadata, PREFETCH_GROUP_SIZE};
use crate::replication::Effect;

pub(crate) struct GroupHandle<'a, State> {
    entry: &'a mut GroupEntry<State>,
    keys_by_member: &'a FxHashMap<ConnectionKey, ConnectionKey>,
    connections: Access<'a, State>,
}

impl<A: Application> Groups<A> {
    /// Calls `action` if the group `key` is running. Afterwards the group ends if it has panicked,
    /// or has neither a member nor a timer.
    pub(crate) fn call_group<T>(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        action: impl FnOnce(&mut dyn Group<A::State>, &mut GroupHandle<'_, A::State>) -> T,
    ) -> Option<T> {
        let entry = self.entries.get_mut(&key)?;
        let mut group = entry.group.take()?;
        let previous_timer = entry.metadata.application_timer;
        let required_entry = core.log.get_next_entry();
        let mut handle = GroupHandle {
            entry,
            keys_by_member: &self.keys_by_member,
            connections: Access {
                now,
                is_descriptor_readable: false,
                server_id: core.id.server_id,
                table: &mut core.table,
                run_queue: &mut core.run_queue,
                buffers: &mut core.transport.buffers,
                requests: &mut core.requests,
                log: &mut core.log,
                is_stateless: false,
                required_entry,
                panicked_slots: Vec::new(),
            },
        };
        let result = catch_unwind(AssertUnwindSafe(|| action(&mut *group, &mut handle))).ok();
        let (is_stateless, log) = (handle.connections.is_stateless, handle.connections.log);
        let (entry, panicked_slots) = (handle.entry, handle.connections.panicked_slots);
        entry.group = Some(group);
        if entry.metadata.is_preparing_freeze {
            core.changed_preparations.push(key);
        }
        let timer = entry.metadata.application_timer;
        if let Some(protection) = &mut entry.metadata.protection
            && (!is_stateless || timer != previous_timer || protection.is_membership_changed)
        {
            log.record_state_change(key, protection);
        }
        if timer != previous_timer {
            self.timers.remove(&(previous_timer, key));
        }
        if timer != Instant::NEVER {
            self.timers.insert((timer, key));
        }
        if result.is_none() {
            self.end_after_panic(core, now, key);
        } else if entry.members.is_empty() && timer == Instant::NEVER {
            self.end_group(core, key);
        }
        for slot in panicked_slots {
            core.close_after_panic(now, slot);
        }
        result
    }

    /// Ends the group `key` and closes its members.
    #[cold]
    pub(crate) fn end_after_panic(&mut self, core: &mut Core<A>, now: Instant, key: ConnectionKey) {
        let name = self.entries.get(&key).map(|entry| &entry.name);
        tracing::error!(group = ?name.map_or("", String::as_str), "ending the group after a panic");
        core.counters.application_panics += 1;
        for slot in self.end_group(core, key) {
            core.close_after_panic(now, slot);
        }
    }
}

impl<State> GroupHandle<'_, State> {
    pub(super) fn add_member(&mut self, key: ConnectionKey) {
        self.entry.members.push(key);
        self.entry.joined_members.insert(key);
        self.record_membership_change();
    }

    fn record_membership_change(&mut self) {
        if let Some(protection) = &mut self.entry.metadata.protection {
            protection.is_membership_changed = true;
        }
    }

    /// Makes the group's output wait for the uncommitted changes of `member`, whose message it gets.
    #[inline]
    pub(super) fn depend_on_member(&mut self, member: ConnectionKey) {
        if let Some(protection) = &mut self.entry.metadata.protection
            && let Some(entry) = self.connections.table.get_by_key(member)
            && let Some(sender) = &entry.metadata.protection
        {
            protection.required_entry = protection.required_entry.max(sender.required_entry);
        }
    }

    pub(crate) fn get_metadata(&mut self) -> &mut Metadata {
        &mut self.entry.metadata
    }

    pub(super) fn remove_member(&mut self, key: ConnectionKey) {
        // A refused join is last, and so costs no pass over a full group.
        if let Some(index) = self.entry.members.iter().rposition(|member| *member == key) {
            self.entry.members.remove(index);
        }
        self.entry.joined_members.remove(&key);
        self.record_membership_change();
    }
}

impl<State> Members<State> for GroupHandle<'_, State> {
    fn name(&self) -> &str {
        &self.entry.name
    }

    fn id(&self) -> u64 {
        self.entry.id.nonce
    }

    fn epoch(&self) -> u64 {
        self.entry.metadata.epoch
    }

    fn server_id(&self) -> ServerId {
        self.connections.server_id
    }

    fn age(&self) -> Duration {
        self.entry.metadata.compute_age(self.connections.now())
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        (self.entry.metadata).set_application_timer(self.connections.now(), deadline);
    }

    fn is_preparing_freeze(&self) -> bool {
        self.entry.metadata.is_preparing_freeze
    }

    fn mark_stateless(&mut self) {
        let protection = self.entry.metadata.protection.as_ref();
        self.connections.required_entry = protection.map_or(0, |it| it.required_entry);
        self.connections.is_stateless = true;
    }

    fn request_commit(&mut self) {
        let (key, log) = (self.entry.metadata.key, &mut *self.connections.log);
        if let Some(protection) = &mut self.entry.metadata.protection {
            log.record_state_change(key, protection);
        }
        log.hold_effect(Effect::Notice(key));
    }

    fn keys(&self) -> &[ConnectionKey] {
        &self.entry.members
    }

    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        if self.keys_by_member.get(&key) != Some(&self.entry.metadata.key) {
            return Err(Unavailable::Absent);
        }
        self.connections.access(key, action)
    }

    fn access_all(&mut self, action: &mut dyn FnMut(&mut State, &mut dyn Connection)) {
        for keys in self.entry.members.chunks(PREFETCH_GROUP_SIZE) {
            self.connections.table.prefetch_for_writing(keys);
            for &key in keys {
                // A member whose connection has just ended is skipped.
                let _ = self.connections.access(key, action);
            }
        }
    }

    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        self.connections.send_message(address, message)
    }
}
