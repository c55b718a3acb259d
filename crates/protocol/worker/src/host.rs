//! Carries out the handoff endpoint's decisions on the worker's connections.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::{Application, Removal};
use quic_handoff_ownership::{
    Candidate, HandoffEndpoint, Host, Outcome, Refusal, Route, Snapshot, Step, Usage,
    compute_cooldown,
};
use quic_handoff_routing::RecordKind;
use quic_handoff_snapshot::{Bundle, CLOSED_FEATURE, HANDSHAKE_FEATURE};

use quic_handoff_transport::Connection;
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, ServerId, WorkerId};

use super::admission::Admission;
use super::core::Core;
use super::directory::Directory;
use super::groups::{FrozenUnit, Groups, PreparedUnit, Unit};
use super::held::{HeldPacket, HeldPackets};
use super::table::{ApplicationSession, Category, FrozenConnection, Owner, Restored};
use super::transfer_state::Transfers;
use super::{Output, Worker};

/// A worker for the length of one call into its handoff endpoint.
pub(crate) struct HandoffHost<'a, A: Application, O> {
    pub(crate) now: Instant,
    pub(crate) core: &'a mut Core<A>,
    pub(crate) groups: &'a mut Groups<A>,
    pub(crate) transfers: &'a mut Transfers<A>,
    pub(crate) directory: &'a mut Directory,
    pub(crate) admission: &'a Admission,
    pub(crate) output: &'a mut O,
}

pub(super) type Endpoint<State> =
    HandoffEndpoint<HeldPacket, FrozenUnit<State>, PreparedUnit<State>>;

impl<A: Application> Worker<A> {
    /// The handoff endpoint, and the rest of the worker as its host.
    pub(super) fn borrow_handoff<'a, O>(
        &'a mut self,
        now: Instant,
        output: &'a mut O,
    ) -> (&'a mut Endpoint<A::State>, HandoffHost<'a, A, O>) {
        let host = HandoffHost {
            now,
            core: &mut self.core,
            groups: &mut self.groups,
            transfers: &mut self.transfers,
            directory: &mut self.directory,
            admission: &self.admission,
            output,
        };
        (&mut self.handoff, host)
    }
}

impl<A: Application, O: Output> HandoffHost<'_, A, O> {
    /// Checks what differs between the connections of one source. The link's set-up has checked
    /// the rest. A source that restores its own snapshot after RELEASE must not check these.
    fn check_dependencies(&self, restored: &Restored<A::State>) -> Result<(), Refusal> {
        let connection = &restored.transport;
        let ingress = restored.ingress.filter(|_| restored.requires_ingress);
        if ingress.is_some_and(|ingress| !self.core.egress.can_reply(ingress))
            || !self.output.can_send_to_client(connection.client_address())
        {
            return Err(Refusal::NoServiceAddress);
        }
        let mut protocols = self.transfers.descriptor.protocols.iter();
        let limit = self.core.table.quotas.limits.max_handshakes;
        if connection.initial_destination_id().is_some() {
            // The replay of the handshake has checked its protocol.
            let has_capacity = self.core.table.quotas.half_open_count() < limit;
            has_capacity.then_some(()).ok_or(Refusal::Handshake)
        } else if !protocols.any(|protocol| protocol == connection.protocol()) {
            Err(Refusal::UnsupportedProtocol)
        } else {
            Ok(())
        }
    }

    /// Like [`Host::check_candidate`] for a connection, with the cooldown that is left at `time`.
    pub(super) fn check_connection(&mut self, key: ConnectionKey, time: Instant) -> Candidate {
        let application = &self.core.application;
        let table = &mut self.core.table;
        let Some(slot) = table.find_by_key(key) else {
            return Candidate::Gone;
        };
        let Some((metadata, connection, session)) = table.get_running(slot) else {
            return Candidate::Gone;
        };
        match session {
            ApplicationSession::Closed => Candidate::Gone,
            _ if metadata.must_end_here()
                || connection.is_closed() && !self.transfers.has_peer_with(CLOSED_FEATURE) =>
            {
                self.leave_group_after_end(key);
                Candidate::Gone
            }
            _ if time < metadata.cooldown_end => Candidate::Delayed(Refusal::Cooldown),
            ApplicationSession::Established(state) if connection.can_freeze() => {
                let estimate_size = || {
                    (application.can_freeze(state)).then(|| application.estimate_state_size(state))
                };
                match catch_unwind(AssertUnwindSafe(estimate_size)) {
                    Ok(Some(state_size)) => Candidate::Movable {
                        snapshot_size: connection.estimate_snapshot_size()
                            + state_size.max(metadata.saved_state_size as usize),
                    },
                    Ok(None) => Candidate::Delayed(Refusal::ApplicationDelayed),
                    Err(_) => {
                        self.core.close_after_panic(self.now, slot);
                        Candidate::Gone
                    }
                }
            }
            ApplicationSession::Handshaking { .. }
                if connection.is_handshaking()
                    && self.transfers.has_peer_with(HANDSHAKE_FEATURE) =>
            {
                Candidate::Movable {
                    snapshot_size: connection.estimate_snapshot_size(),
                }
            }
            _ => Candidate::Delayed(Refusal::Handshake),
        }
    }

    /// Keeps a connection that has ended, and stays on this worker, from delaying its group.
    fn leave_group_after_end(&mut self, key: ConnectionKey) {
        if self.groups.find_group(key).is_some() {
            self.core.requests.leave_group(key);
        }
    }

    pub(super) fn freeze_connection(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(FrozenConnection<A::State>, Snapshot), Refusal> {
        let slot = self.core.table.find_by_key(key).ok_or(Refusal::Unknown)?;
        // The link can have ended since the target granted its credit.
        let features = (self.transfers.get_peer_features(target)).ok_or(Refusal::NoTarget)?;
        if let Some((_, connection, _)) = self.core.table.get_running(slot) {
            if features & HANDSHAKE_FEATURE == 0 && connection.is_handshaking() {
                return Err(Refusal::Handshake);
            } else if features & CLOSED_FEATURE == 0 && connection.is_closed() {
                self.leave_group_after_end(key);
                return Err(Refusal::ApplicationDelayed);
            }
        }
        let (frozen, saved_state) =
            self.transfers
                .freeze_connection(self.core, self.now, slot, self.output)?;
        self.core.meter.record_handoff();
        self.transfers.lineages.record_freeze(key, target);
        // This follows the freeze, because the connection's last output can issue IDs.
        self.core.transport.issuer.0.start_generation();
        let snapshot = Snapshot {
            epoch: frozen.metadata.epoch,
            bytes: self
                .transfers
                .encode_snapshot(self.core, &frozen, saved_state),
        };
        Ok((frozen, snapshot))
    }

    pub(super) fn finish_connection(&mut self, key: ConnectionKey, outcome: Outcome<'_>) {
        if let Outcome::Released {
            snapshot,
            epoch,
            frozen_for,
        } = outcome
            && let Ok(restored) = self
                .transfers
                .restore_snapshot(self.core, self.now, key, snapshot)
        {
            tracing::debug!(connection = %key, epoch, ?frozen_for, "handoff released");
            self.activate_restored(key, epoch, restored, frozen_for);
            return;
        }
        let held = self.core.table.remove_suspended(key).held;
        if matches!(outcome, Outcome::Released { .. }) {
            self.core.counters.dropped_packets += held.packets.len() as u64;
        }
        self.transfers.lineages.record_departure(self.now, key);
        if !matches!(outcome, Outcome::Done) {
            tracing::warn!(connection = %key, "connection lost in a handoff");
        }
        self.core.hold_budget.release(held);
    }

    pub(super) fn prepare_connection(
        &mut self,
        key: ConnectionKey,
        snapshot: &[u8],
    ) -> Result<Restored<A::State>, Refusal> {
        if self.core.table.find_by_key(key).is_some() {
            return Err(Refusal::Duplicate);
        }
        let restored = self
            .transfers
            .restore_snapshot(self.core, self.now, key, snapshot)?;
        if let Err(refusal) = self.check_dependencies(&restored) {
            tracing::debug!(connection = %key, %refusal, "snapshot refused");
            self.core.drop_restored(key, restored);
            return Err(refusal);
        }
        self.core.meter.record_handoff();
        if let Some(id) = restored.transport.initial_destination_id() {
            self.core.table.moving_initial_ids.insert(id, key);
        }
        let held = HeldPackets::default();
        self.core.table.suspend(
            self.now,
            key,
            restored.epoch,
            Owner::Source,
            held,
            restored.transport.get_id_config(),
        );
        Ok(restored)
    }

    /// Calls `update` if the connection `key` is running.
    fn update_transport(&mut self, key: ConnectionKey, update: impl FnOnce(&mut Connection)) {
        if let Some(slot) = self.core.table.find_by_key(key)
            && let Some((_, connection, _)) = self.core.table.get_running(slot)
        {
            update(connection);
        }
    }

    pub(super) fn poll_connection_response(
        &mut self,
        key: ConnectionKey,
    ) -> Option<ClientResponse> {
        let slot = self.core.table.find_by_key(key)?;
        let (_, connection, _) = self.core.table.get_running(slot)?;
        let response = connection.get_client_response(self.now);
        if connection.request_confirmation() {
            self.core.schedule(slot);
        }
        Some(response)
    }
}

impl<A: Application, O: Output> Host for HandoffHost<'_, A, O> {
    type Packet = HeldPacket;
    type Frozen = FrozenUnit<A::State>;
    type Prepared = PreparedUnit<A::State>;

    fn read_clock(&mut self) -> Instant {
        self.output.read_clock()
    }

    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]) {
        let kind = RecordKind::Peer {
            origin: self.core.id,
        };
        (self.core.egress).send_record(destination, route, kind, message);
    }

    fn flush_messages(&mut self) {
        self.core.flush_output(self.now, self.output);
        self.output.flush_peer_messages();
    }

    fn reach_step(&mut self, step: Step) {
        self.output.reach_step(step);
    }

    fn list_connections(&mut self, keys: &mut Vec<ConnectionKey>) {
        let running = (self.core.table.iter()).filter(|(_, entry)| {
            matches!(
                entry.phase.classify(),
                Category::Handshaking | Category::Established
            )
        });
        let (running, groups) = (running.map(|(_, entry)| entry.metadata.key), &self.groups);
        keys.extend(running.filter(|key| groups.find_group(*key).is_none()));
        keys.extend(groups.list_running_groups());
    }

    fn list_members(&mut self, key: ConnectionKey) -> Option<Vec<(ConnectionKey, u64)>> {
        let (groups, table) = (&self.groups, &mut self.core.table);
        let get_epoch = |key: &ConnectionKey| Some((*key, table.get_by_key(*key)?.metadata.epoch));
        (groups.is_group(key)).then(|| {
            groups
                .get_members(key)
                .iter()
                .filter_map(get_epoch)
                .collect()
        })
    }

    fn handle_mail(&mut self, origin: WorkerId, bytes: &[u8]) {
        self.groups.handle_mail(self.core, self.now, origin, bytes);
    }

    fn check_candidate(&mut self, key: ConnectionKey) -> Candidate {
        if self.groups.is_group(key) {
            self.check_group(key)
        } else if self.groups.find_group(key).is_some() {
            // A member moves with its group.
            Candidate::Gone
        } else {
            self.check_connection(key, self.now)
        }
    }

    fn get_usage(&mut self, key: ConnectionKey) -> Usage {
        if self.groups.is_group(key) {
            let members = self.groups.get_members(key).to_vec();
            let usages = members.into_iter().map(|member| self.get_usage(member));
            return usages.fold(Usage::default(), |total, usage| Usage {
                cores: total.cores + usage.cores,
                sent_rate: total.sent_rate + usage.sent_rate,
                is_bulk: false,
            });
        }
        // A join has no other target, so like a handshake it may use the capacity that placement
        // keeps in reserve.
        if self.groups.is_joining(key) {
            return Usage::default();
        }
        let account = (self.core.table.get_by_key(key)).map(|entry| entry.metadata.account);
        account.map_or_else(Usage::default, |it| {
            self.core.meter.compute_usage(self.now, it)
        })
    }

    fn count_copyable_bytes(&mut self, key: ConnectionKey) -> usize {
        self.groups.count_copyable_bytes(self.core, key)
    }

    fn start_copy(&mut self, copy_id: u64, key: ConnectionKey, max_save_time: Duration) {
        (self.transfers).start_copy(self.core, self.groups, (copy_id, key), max_save_time);
    }

    fn read_copy(
        &mut self,
        copy_id: u64,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> Result<bool, Refusal> {
        let has_pass_ended = self.transfers.read_copy(
            self.core,
            self.groups,
            self.now,
            copy_id,
            chunk,
            max_length,
        )?;
        if has_pass_ended {
            // A freeze may follow, during which a group's pending fan-out would have to be sent.
            self.core.serve_scheduled(self.now, usize::MAX, self.output);
        }
        Ok(has_pass_ended)
    }

    fn throttle_copy(&mut self, copy_id: u64) {
        self.transfers.set_copy_throttled(self.core, copy_id, true);
    }

    fn freeze_with_copy(
        &mut self,
        copy_id: u64,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal> {
        self.freeze_unit(key, target, Some(copy_id))
    }

    fn read_frozen_copy(
        &mut self,
        copy_id: u64,
        frozen: &Self::Frozen,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> bool {
        self.transfers
            .read_parts(self.core, copy_id, frozen, chunk, max_length)
    }

    fn write_copy(&mut self, copy_id: u64, chunk: &[u8]) {
        // A chunk that is not stored makes the snapshot that needs it invalid.
        self.transfers
            .write_copy(self.core, self.now, copy_id, chunk);
    }

    fn end_copy(&mut self, copy_id: u64) {
        self.transfers.end_copy(self.core, copy_id);
    }

    fn is_link_congested(&self) -> bool {
        self.core.egress.window.is_congested(self.now)
    }

    fn count_unsent_message_bytes(&mut self) -> usize {
        self.core.flush_output(self.now, self.output);
        self.output.count_unsent_peer_bytes()
    }

    fn freeze(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal> {
        self.freeze_unit(key, target, None)
    }

    fn resume(&mut self, key: ConnectionKey, frozen: Self::Frozen, frozen_for: Duration) {
        let frozen = match frozen {
            Unit::Connection(connection) => connection,
            Unit::Group(group) => return self.resume_group(key, group, frozen_for),
        };
        tracing::debug!(connection = %key, ?frozen_for, "handoff aborted");
        self.resume_connection(frozen, compute_cooldown(frozen_for));
    }

    fn mark_output(&mut self) -> u64 {
        self.core.flush_output(self.now, self.output);
        self.output.mark_output()
    }

    fn poll_output(&mut self, key: ConnectionKey, mark: u64) -> bool {
        let members = self.groups.get_members(key);
        (members.iter().chain([&key])).all(|key| self.output.poll_output(*key, mark))
    }

    fn is_output_blocked(&mut self, key: ConnectionKey) -> bool {
        let members = self.groups.get_members(key);
        (members.iter().chain([&key])).any(|key| self.output.is_output_blocked(self.now, *key))
    }

    fn commit(&mut self, key: ConnectionKey, frozen: Self::Frozen, target: WorkerId) -> Duration {
        let frozen = match frozen {
            Unit::Connection(connection) => connection,
            Unit::Group(group) => return self.commit_group(key, group, target),
        };
        let FrozenConnection {
            metadata,
            mut transport,
            state,
        } = frozen;
        let mut held = self.core.table.remove_suspended(key).held;
        tracing::debug!(connection = %key, %target, "handoff committed");
        self.transfers.last_commit = Some(self.now);
        let (idle_timeout, id_config) = (transport.idle_timeout(), transport.get_id_config());
        self.transfers.copies.retain_copy(key, &mut transport);
        transport.release(&mut self.core.transport.buffers);
        if let Some(state) = state {
            (self.core).count_panic(key, |application| application.handle_commit(key, target));
            self.core.remove_state(key, state, Removal::Moved);
        }
        let skipped_count = usize::from(Mutation::DropHeldPacket.is_active());
        for packet in held.packets.iter_mut().skip(skipped_count) {
            let packet = packet.as_packet(self.now);
            self.core
                .forward_packet(self.now, target, Route::Direct, packet);
        }
        self.core.table.suspend(
            self.now,
            key,
            metadata.epoch,
            Owner::Target(target),
            held,
            id_config,
        );
        idle_timeout
    }

    fn find_min_idle_timeout(&self, frozen: &Self::Frozen) -> Option<Duration> {
        let connections = (0..).map_while(|index| frozen.get_connection(index));
        connections.map(|it| it.transport.idle_timeout()).min()
    }

    fn finish(&mut self, key: ConnectionKey, outcome: Outcome<'_>) {
        self.finish_unit(key, outcome);
    }

    fn is_replacing(&self, source: ServerId) -> bool {
        (self.core.egress.members()).is_replacement(source, self.core.id.server_id)
    }

    fn get_free_capacity(&mut self) -> usize {
        let free_count = self.admission.count_free_slots(self.core);
        // A join has no other target than its group's worker, and that group must then fit on one
        // worker of another node. So groups are not bound by a worker's share of the limit.
        match self.core.requests.is_enabled {
            true => free_count.max(self.core.table.quotas.count_free()),
            false => free_count,
        }
    }

    fn prepare(&mut self, key: ConnectionKey, snapshot: &[u8]) -> Result<Self::Prepared, Refusal> {
        self.prepare_unit(key, snapshot)
    }

    fn activate(
        &mut self,
        key: ConnectionKey,
        restored: Self::Prepared,
        epoch: u64,
        frozen_for: Duration,
    ) {
        let restored = match restored {
            Unit::Connection(connection) => connection,
            Unit::Group(group) => return self.activate_group(key, group, epoch, frozen_for),
        };
        self.groups.wake_join(key);
        tracing::debug!(connection = %key, epoch, ?frozen_for, "connection activated");
        self.activate_restored(key, epoch, restored, frozen_for);
    }

    fn discard(
        &mut self,
        key: ConnectionKey,
        restored: Self::Prepared,
        source: WorkerId,
    ) -> Duration {
        let restored = match restored {
            Unit::Connection(connection) => connection,
            Unit::Group(group) => return self.discard_group(key, group, source),
        };
        self.groups.remove_join(key);
        let held = self.core.table.remove_suspended(key).held;
        let idle_timeout = restored.transport.idle_timeout();
        self.core.drop_restored(key, restored);
        for mut packet in self.core.hold_budget.release(held) {
            let packet = packet.as_packet(self.now);
            self.core
                .forward_packet(self.now, source, Route::Direct, packet);
        }
        idle_timeout
    }

    fn poll_client_response(&mut self, key: ConnectionKey) -> Option<ClientResponse> {
        match self.groups.is_group(key) {
            true => self.poll_group_response(key),
            false => self.poll_connection_response(key),
        }
    }

    fn find_unconfirmed_close(&self, key: ConnectionKey) -> Option<ClientResponse> {
        self.core.table.unconfirmed_closes.find_value(&key)
    }

    fn require_full_size_confirmation(&mut self, key: ConnectionKey) {
        self.update_transport(key, Connection::require_full_size_confirmation);
    }

    fn restart_confirmation(&mut self, key: ConnectionKey) {
        let now = self.now;
        self.update_transport(key, |connection| connection.restart_confirmation(now));
    }

    fn force_id_rotation(&mut self, key: ConnectionKey) {
        self.update_transport(key, Connection::force_id_rotation);
    }

    fn can_hold_groups(&mut self) -> bool {
        self.groups.directory.can_hold_groups()
    }

    fn can_return(&mut self, key: ConnectionKey, source: ServerId) -> bool {
        self.can_return_group(key, source)
    }

    fn find_group(&mut self, key: ConnectionKey) -> Option<ConnectionKey> {
        self.groups.find_group(key)
    }

    fn list_offered_members(&mut self, snapshot: &[u8]) -> Vec<ConnectionKey> {
        let parts = (Bundle::decode(snapshot).ok().flatten()).map(|bundle| bundle.parts);
        (parts.into_iter().flatten())
            .map(|(bits, _)| ConnectionKey::from_bits(bits))
            .collect()
    }

    fn get_epoch(&mut self, key: ConnectionKey) -> Option<u64> {
        if let Some(epoch) = self.groups.get_epoch(key) {
            return Some(epoch);
        }
        let entry = self.core.table.get_by_key(key)?;
        match entry.phase.classify() {
            Category::Committed => None,
            _ => Some(entry.metadata.epoch),
        }
    }

    fn forward_packet(&mut self, key: ConnectionKey, owner: WorkerId, mut packet: HeldPacket) {
        let packet = packet.as_packet(self.now);
        match self.core.table.find_by_key(key) {
            Some(slot) => self.core.deliver_packet(self.now, slot, packet),
            None => self
                .core
                .forward_packet(self.now, owner, Route::Direct, packet),
        }
    }
}
