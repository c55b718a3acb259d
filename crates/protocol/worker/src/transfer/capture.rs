//! Writes the entries of the replication log: a consistent cut of the units that have changed.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};

use quic_handoff_application::{Application, Group};
use quic_handoff_routing::IngressId;
use quic_handoff_snapshot::{
    self as snapshot, Bundle, LOG_FORMAT_VERSION, RecordKind, append_record, bundle_header::Content,
};
use quic_handoff_transport::PacketNumbers;
use quic_handoff_types::{ConnectionKey, Instant, SecretBytes};

use super::delta::{
    StateSource, append_delayed_close, append_state, append_unit_fields, has_logged_pending_input,
};
use super::{Transfers, WorkerHost, build_snapshot};
use crate::connections::{ApplicationSession, Core, Metadata, PREFETCH_GROUP_SIZE, Slot};
use crate::groups::Groups;
use crate::output::Output;
use crate::replication::{EntryNumber, Series};

/// Bounds the time that an entry waits for groups whose callbacks keep causing requests.
const MAX_REQUEST_ROUNDS: usize = 128;

struct ConnectionState<'a, A: Application>(&'a A, &'a mut A::State);

impl<A: Application> StateSource for ConnectionState<'_, A> {
    fn checkpoint(&self, output: &mut Vec<u8>) {
        self.0.checkpoint(self.1, output);
    }

    fn save_changes(&mut self, output: &mut Vec<u8>) -> bool {
        self.0.save_changes(self.1, output)
    }
}

impl<State> StateSource for Box<dyn Group<State>> {
    fn checkpoint(&self, output: &mut Vec<u8>) {
        Group::checkpoint(&**self, output);
    }

    fn save_changes(&mut self, output: &mut Vec<u8>) -> bool {
        Group::save_changes(&mut **self, output)
    }
}

impl<A: Application, O: Output> WorkerHost<'_, A, O> {
    /// Starts to protect the worker's connections and groups, if the application supports that.
    pub(crate) fn open_log(&mut self) {
        if self.core.application.supports_replication() {
            self.core.log.open();
            self.restart_enrollment();
        }
    }

    /// Queues every unit, so that later entries write it whole. Protected units stay protected.
    pub(crate) fn restart_enrollment(&mut self) {
        if !self.core.log.is_open() {
            return;
        }
        self.core.log.restart_enrollment();
        let enrollment = &mut self.core.log.enrollment;
        // A member enters the log with its group.
        let connections = (self.core.table.iter().map(|(_, entry)| entry.metadata.key))
            .filter(|&key| self.groups.find_group(key).is_none());
        for key in self.groups.list_running_groups().chain(connections) {
            enrollment.push_unit(key);
        }
    }

    /// Appends the next entry to `entry`, and returns its number. It has all changes, and then
    /// enrolls units until they have added `enrollment_budget` bytes.
    pub(crate) fn write_entry(
        &mut self,
        enrollment_budget: usize,
        entry: &mut Vec<u8>,
    ) -> EntryNumber {
        entry.push(LOG_FORMAT_VERSION);
        entry.extend_from_slice(&std::mem::take(&mut self.core.log.frozen_records));
        self.write_changes(entry);
        let max_length = entry.len().saturating_add(enrollment_budget);
        while entry.len() < max_length
            && let Some(key) = self.core.log.pop_enrollment(self.now)
        {
            // A connection may have joined a group that is already enrolled.
            let is_due = match self.groups.find_group(key) {
                Some(group) => {
                    (self.find_running_unit(group)).is_some_and(|it| it.protection.is_some())
                }
                None => !self.extend_probation(key),
            };
            if is_due {
                self.protect_unit(key);
                for member in self.groups.get_members(key).to_vec() {
                    self.protect_unit(member);
                }
                self.write_changes(entry);
            }
        }
        self.core.log.finish_entry()
    }

    /// Returns whether the unit `key` stays on probation, because a client has yet to retransmit its input.
    fn extend_probation(&mut self, key: ConnectionKey) -> bool {
        let Core { log, table, .. } = &mut *self.core;
        let probations = &mut log.enrollment.probations;
        if probations.get_earliest_end(key).is_none() {
            return false;
        }
        let keys = self.groups.get_members(key).iter().chain([&key]);
        let next_checks = keys.filter_map(|&key| {
            let (_, connection, _) = table.get_running(table.find_by_key(key)?)?;
            let end = connection.estimate_retransmission_end();
            let answer_delay = connection.estimate_retransmission_delay();
            probations.check_connection(self.now, key, end, answer_delay)
        });
        let next_check = next_checks.max();
        (next_check.inspect(|&time| log.enrollment.postpone_unit(key, time))).is_some()
    }

    /// Releases the output of the entries up to `number`, which the standby has.
    pub(crate) fn commit_entries(&mut self, number: EntryNumber) {
        self.core.log.record_commit(number);
        self.core.release_output(self.now, self.output);
    }

    /// Continues without a standby, which can no longer take over. All held output leaves.
    pub(crate) fn close_log(&mut self) {
        let keys = self.core.table.iter().map(|(_, entry)| entry.metadata.key);
        for key in Vec::from_iter(keys.chain(self.groups.list_running_groups())) {
            if let Some(metadata) = self.find_running_unit(key) {
                metadata.protection = None;
            }
        }
        self.core.log.close();
        self.core.release_output(self.now, self.output);
        self.core.mark_released_output(self.now, self.output);
    }

    /// The metadata of the running group or open connection `key`.
    pub(super) fn find_running_unit(&mut self, key: ConnectionKey) -> Option<&mut Metadata> {
        let Some(slot) = self.core.table.find_by_key(key) else {
            return Some(self.groups.get_running_group(key)?.metadata);
        };
        let (metadata, _, session) = self.core.table.get_running(slot)?;
        (!matches!(session, ApplicationSession::Closed)).then_some(metadata)
    }

    /// Makes this entry start the replica of `key`, if that unit runs.
    fn protect_unit(&mut self, key: ConnectionKey) {
        if let Some(metadata) = self.find_running_unit(key) {
            let mut protection = metadata.protection.take();
            self.core.log.protect(key, &mut protection);
            if let Some(metadata) = self.find_running_unit(key) {
                metadata.protection = protection;
            }
        }
    }

    /// A replica of a group must have all its members, and one of a member its group.
    fn protect_related_unit(&mut self, key: ConnectionKey) {
        if (self.find_running_unit(key)).is_some_and(|it| it.protection.is_none()) {
            self.protect_unit(key);
        }
    }

    #[inline]
    fn write_changes(&mut self, entry: &mut Vec<u8>) {
        loop {
            // A member's state shows its requests as made, so its group must have handled them.
            for _ in 0..MAX_REQUEST_ROUNDS {
                if self.core.requests.is_empty() {
                    break;
                }
                self.groups.handle_requests(self.core, self.now);
            }
            let log = &mut self.core.log;
            append_removals(entry, &mut log.removed_keys);
            if log.changed_keys.is_empty() {
                return;
            }
            let mut keys = std::mem::take(&mut log.changed_keys);
            for group in keys.chunks(PREFETCH_GROUP_SIZE) {
                // A timer or a group has reached some of them without a lookup of their keys.
                self.core.table.prefetch_for_writing(group);
                group.iter().for_each(|&key| self.write_unit(key, entry));
            }
            keys.clear();
            if self.core.log.changed_keys.is_empty() {
                self.core.log.changed_keys = keys;
            }
        }
    }

    #[inline]
    fn write_unit(&mut self, key: ConnectionKey, entry: &mut Vec<u8>) {
        if (self.transfers).write_unit(self.core, self.groups, self.now, key, entry) {
            let members = self.groups.get_members(key).iter().copied();
            for key in Vec::from_iter(members.chain(self.groups.find_group(key))) {
                self.protect_related_unit(key);
            }
        }
    }
}

impl<A: Application> Transfers<A> {
    /// Writes the last changes of a unit that is about to be frozen, for the next entry.
    #[inline]
    pub(super) fn capture_before_freeze(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
        key: ConnectionKey,
    ) {
        if core.log.is_open() {
            let mut records = std::mem::take(&mut core.log.frozen_records);
            // The unit may have left and returned since the latest entry.
            append_removals(&mut records, &mut core.log.removed_keys);
            self.write_unit(core, groups, now, key, &mut records);
            core.log.frozen_records = records;
        }
    }

    /// Appends the records of `key` if it has changed. Returns whether they include a base.
    #[inline]
    fn write_unit(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
        key: ConnectionKey,
        entry: &mut Vec<u8>,
    ) -> bool {
        let (slot, length) = (core.table.find_by_key(key), entry.len());
        let result = catch_unwind(AssertUnwindSafe(|| match slot {
            Some(slot) => self.write_connection(core, groups, now, slot, entry),
            None => self.write_group(core, groups, now, key, entry),
        }));
        result.unwrap_or_else(|_| {
            entry.truncate(length);
            match slot {
                Some(slot) => core.close_after_panic(now, slot),
                None => groups.end_after_panic(core, now, key),
            }
            false
        })
    }

    #[inline]
    fn write_connection(
        &mut self,
        core: &mut Core<A>,
        groups: &Groups<A>,
        now: Instant,
        slot: Slot,
        entry: &mut Vec<u8>,
    ) -> bool {
        let Some((metadata, connection, ApplicationSession::Established(state))) =
            core.table.get_running(slot)
        else {
            self.write_handshake(core, now, slot, entry);
            return false;
        };
        let Some(mut protection) = metadata.protection.take_if(|it| it.is_listed) else {
            return false;
        };
        let key = metadata.key;
        let series = protection.begin_records();
        let is_start = series != Series::Continue;
        let needs_base = series == Series::Start
            || protection.is_membership_changed
            || connection.needs_base(&protection.transport);
        if needs_base {
            let transport = connection.capture_base(now, &mut protection.transport);
            let mut base = self.encode_base(now, metadata, connection.client_address(), transport);
            if let Some(join) = groups.save_join(now, key) {
                base = Bundle::encode(join, &[(key.to_bits(), &base)]);
            }
            append_base(entry, series, key, &base);
            // It may continue on the standby after it has ended here, so its IDs must never be reset.
            core.transport.issuer.0.start_generation();
        }
        let takeovers = (is_start || has_logged_pending_input(&protection)).then(|| {
            let end = connection.estimate_retransmission_end();
            core.log.enrollment.probations.update_history(now, key, end)
        });
        let changes = (is_start, protection.is_state_changed);
        let (scratch, source) = (
            &mut self.state_buffer,
            &mut ConnectionState(&core.application, state),
        );
        let delayed_close = metadata.get_delayed_close().cloned();
        let start = entry.len();
        append_record(entry, series.to_delta_kind(), key, |output| {
            append_unit_fields(output, now, metadata, &mut protection, takeovers);
            // After a panic of the application, the protection must be there to be removed.
            let protection = metadata.protection.insert(protection);
            append_state(output, scratch, source, changes);
            append_delayed_close(output, delayed_close.as_ref());
            connection.write_delta(&mut protection.transport, output);
            let numbers = connection.get_packet_numbers();
            protection.finish_records(core.log.get_next_entry(), output.len() - start, numbers);
        });
        needs_base
    }

    /// Writes a handshake whole, so its replica has the number of every packet that waits for this entry.
    #[cold]
    fn write_handshake(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        slot: Slot,
        entry: &mut Vec<u8>,
    ) {
        let Some((metadata, connection, _)) = core.table.get_running(slot) else {
            return;
        };
        let Some(protection) = metadata.protection.as_mut().filter(|it| it.is_listed) else {
            return;
        };
        protection.finish_handshake_records();
        if !connection.is_handshaking() {
            // It has completed or failed, and the worker has yet to learn that.
            append_record(entry, RecordKind::Remove, metadata.key, |_| {});
            return;
        }
        let base = self.encode_base(
            now,
            metadata,
            connection.client_address(),
            connection.inspect(now),
        );
        append_base(entry, Series::Start, metadata.key, &base);
        core.transport.issuer.0.start_generation();
    }

    fn encode_base(
        &self,
        now: Instant,
        metadata: &Metadata,
        client_address: SocketAddr,
        transport: snapshot::Transport,
    ) -> SecretBytes {
        let mut base = build_snapshot(now, &self.descriptor, metadata, transport);
        let ingress = metadata.reply_route.get_ingress(client_address);
        base.ingress = ingress.map_or(0, IngressId::to_bits);
        base.owners = self.owner_history.list_owners(metadata.key);
        base.encode()
    }

    fn write_group(
        &mut self,
        core: &Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
        key: ConnectionKey,
        entry: &mut Vec<u8>,
    ) -> bool {
        let Some(running) = groups.get_running_group(key) else {
            return false;
        };
        let metadata = running.metadata;
        let Some(mut protection) = metadata.protection.take_if(|it| it.is_listed) else {
            return false;
        };
        let (log, descriptor) = (&core.log, &self.descriptor);
        let series = protection.begin_records();
        let is_start = series != Series::Continue;
        let needs_base = series == Series::Start || protection.is_membership_changed;
        if needs_base {
            let content = Content::Group(snapshot::Group {
                name: running.name.to_owned(),
                nonce: running.nonce,
                epoch: metadata.epoch,
                copy_id: 0,
                application: Some(snapshot::Application {
                    name: descriptor.name.clone(),
                    version: descriptor.state_version,
                    ..snapshot::Application::default()
                }),
            });
            let parts = Vec::from_iter(
                running
                    .members
                    .iter()
                    .map(|member| (member.to_bits(), &[][..])),
            );
            append_base(entry, series, key, &Bundle::encode(content, &parts));
        }
        let takeovers = is_start.then(|| log.enrollment.probations.get_history(key));
        let changes = (is_start, protection.is_state_changed);
        let start = entry.len();
        append_record(entry, series.to_delta_kind(), key, |output| {
            append_unit_fields(output, now, metadata, &mut protection, takeovers);
            let protection = metadata.protection.insert(protection);
            append_state(output, &mut self.state_buffer, running.group, changes);
            let length = output.len() - start;
            protection.finish_records(log.get_next_entry(), length, PacketNumbers::default());
        });
        needs_base
    }
}

#[inline]
fn append_removals(entry: &mut Vec<u8>, keys: &mut Vec<ConnectionKey>) {
    for key in keys.drain(..) {
        append_record(entry, RecordKind::Remove, key, |_| {});
    }
}

fn append_base(entry: &mut Vec<u8>, series: Series, key: ConnectionKey, base: &SecretBytes) {
    let kind = match series {
        Series::Start => RecordKind::Start,
        Series::Restart | Series::Continue => RecordKind::Base,
    };
    append_record(entry, kind, key, |output| output.extend_from_slice(base));
}
