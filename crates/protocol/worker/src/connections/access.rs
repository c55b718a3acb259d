//! Lets [`Application::poll`] and groups reach the worker's connections.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::{
    Address, Application, CommitProgress, Connection, Connections, GroupError, MessageId,
    Unavailable,
};
use quic_handoff_transport::BufferPool;
use quic_handoff_types::{ConnectionKey, Instant, ServerId};

use super::handle::ConnectionHandle;
use super::requests::Requests;
use super::run_queue::RunQueue;
use super::table::{ApplicationSession, ConnectionTable, Owner, Phase};
use super::{Core, Slot, catch_method_panic};
use crate::replication::{EntryNumber, Log};

/// When [`Application::poll`] is due after a panic, which has hidden its deadline.
const POLL_RETRY_DELAY: Duration = Duration::from_millis(10);

pub(crate) struct Access<'a, State> {
    pub(crate) now: Instant,
    pub(crate) is_descriptor_readable: bool,
    pub(crate) server_id: ServerId,
    pub(crate) table: &'a mut ConnectionTable<State>,
    pub(crate) run_queue: &'a mut RunQueue,
    pub(crate) buffers: &'a mut BufferPool,
    pub(crate) requests: &'a mut Requests,
    pub(crate) log: &'a mut Log,
    /// Whether a group's callback has declared that it changes no saved state.
    pub(crate) is_stateless: bool,
    /// The log entry whose state the caller may reveal to the connections that it reaches.
    pub(crate) required_entry: EntryNumber,
    pub(crate) panicked_slots: Vec<Slot>,
}

impl<A: Application> Core<A> {
    /// Calls `prepare_freeze` or `cancel_freeze` for the running connection `key`, if `is_preparing`
    /// differs from its previous value.
    pub(crate) fn set_preparing_freeze(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        is_preparing: bool,
    ) {
        let Some(slot) = self.table.find_by_key(key) else {
            return;
        };
        if (self.table.get(slot)).is_some_and(|it| it.metadata.is_preparing_freeze != is_preparing)
        {
            self.isolate_panic(now, slot, |core| {
                core.call_application(now, slot, |application, state, handle| {
                    handle.metadata.is_preparing_freeze = is_preparing;
                    match is_preparing {
                        true => application.prepare_freeze(state, handle),
                        false => application.cancel_freeze(state, handle),
                    }
                });
            });
            self.event_count += 1;
            self.schedule(slot);
        }
    }

    /// Calls [`Application::poll`], and returns its deadline.
    pub(crate) fn poll_application(
        &mut self,
        now: Instant,
        is_descriptor_readable: bool,
    ) -> Instant {
        let mut access = Access {
            now,
            is_descriptor_readable,
            server_id: self.id.server_id,
            table: &mut self.table,
            run_queue: &mut self.run_queue,
            buffers: &mut self.transport.buffers,
            requests: &mut self.requests,
            log: &mut self.log,
            is_stateless: false,
            required_entry: 0,
            panicked_slots: Vec::new(),
        };
        let poll = || self.application.poll(&mut access);
        let deadline = catch_method_panic(&mut self.counters.poll_panics, poll)
            .unwrap_or(now + POLL_RETRY_DELAY);
        for slot in access.panicked_slots {
            self.close_after_panic(now, slot);
        }
        deadline
    }
}

impl<State> Connections<State> for Access<'_, State> {
    fn now(&self) -> Instant {
        self.now
    }

    fn commit_progress(&self) -> CommitProgress {
        self.log.get_commit_progress()
    }

    fn is_descriptor_readable(&self) -> bool {
        self.is_descriptor_readable
    }

    fn access(
        &mut self,
        key: ConnectionKey,
        action: &mut dyn FnMut(&mut State, &mut dyn Connection),
    ) -> Result<(), Unavailable> {
        let slot = (self.table.find_by_key(key))
            .filter(|slot| !self.panicked_slots.contains(slot))
            .ok_or(Unavailable::Absent)?;
        let entry = self.table.get_mut(slot).ok_or(Unavailable::Absent)?;
        let (connection, state) = match &mut entry.phase {
            Phase::Running(connection, ApplicationSession::Established(state)) => {
                (connection, state)
            }
            Phase::Suspended(suspended) if suspended.owner == Owner::Local => {
                return Err(Unavailable::Frozen);
            }
            _ => return Err(Unavailable::Absent),
        };
        self.run_queue.push(slot, &mut entry.metadata);
        if let Some(protection) = &mut entry.metadata.protection {
            protection.required_entry = protection.required_entry.max(self.required_entry);
        }
        let mut handle = ConnectionHandle {
            now: self.now,
            server_id: self.server_id,
            metadata: &mut entry.metadata,
            transport: connection,
            buffers: self.buffers,
            requests: self.requests,
            log: self.log,
            is_stateless: self.is_stateless,
        };
        let callback = || handle.run_callback(|handle| action(state, handle));
        if catch_unwind(AssertUnwindSafe(callback)).is_err() {
            self.panicked_slots.push(slot);
            return Err(Unavailable::Absent);
        }
        Ok(())
    }

    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        self.requests.send_message(self.now, address, message)
    }
}
