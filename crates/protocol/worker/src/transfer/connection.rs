//! Freezes, prepares and activates one connection, whether it moves alone or with its group.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::{Candidate, Outcome, Refusal, Snapshot, compute_cooldown};
use quic_handoff_snapshot::{COMPACT_FEATURE, HANDSHAKE_FEATURE};
use quic_handoff_types::{ConnectionKey, Instant, ServerId};

use quic_handoff_transport::{Connection, LazyConnection};

use super::WorkerHost;
use super::unit::{FrozenConnection, Restored};
use crate::connections::{ApplicationSession, Entry, Metadata, Owner, Phase};
use crate::egress::ReplyRoute;
use crate::output::Output;
use crate::packet::HeldPackets;

impl<A: Application, O: Output> WorkerHost<'_, A, O> {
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

    /// Like [`SourceHost::check_candidate`] for a connection, with the cooldown that is left at `time`.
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
            _ if metadata.is_pinned_by_close()
                || connection.is_closed() && !self.transfers.has_any_link() =>
            {
                self.leave_group_after_end(key);
                Candidate::Gone
            }
            _ if time < metadata.cooldown_end => Candidate::Delayed(Refusal::Cooldown),
            ApplicationSession::Established(state) if connection.can_freeze() => {
                let query = || {
                    let can_freeze = application.can_freeze(state);
                    (can_freeze, application.estimate_state_size(state))
                };
                match catch_unwind(AssertUnwindSafe(query)) {
                    Ok((can_freeze, state_size)) => {
                        let state_size = state_size.max(metadata.saved_state_size as usize);
                        Candidate::new(can_freeze, connection.estimate_snapshot_size() + state_size)
                    }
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
        // The link between a node's own workers takes no handshakes.
        if features & HANDSHAKE_FEATURE == 0
            && (self.core.table.get_transport(key)).is_some_and(LazyConnection::is_handshaking)
        {
            return Err(Refusal::Handshake);
        }
        let (frozen, saved_state) = self.transfers.freeze_connection(
            self.core,
            self.groups,
            self.now,
            slot,
            self.output,
        )?;
        self.core.meter.record_handoff();
        self.transfers.owner_history.record_freeze(key, target);
        // This follows the freeze, because the connection's last output can issue IDs.
        self.core.transport.issuer.0.start_generation();
        // Only an arrival that is deferred stays compact, and the members of a group have none.
        let is_compact = features & COMPACT_FEATURE != 0
            && (frozen.transport.is_compact()
                || self.core.compaction.is_enabled(self.transfers.drain_size) && frozen.was_idle())
            && self.groups.find_group(key).is_none();
        let snapshot = Snapshot {
            epoch: frozen.metadata.epoch,
            bytes: (self.transfers).encode_snapshot(self.core, &frozen, saved_state, is_compact),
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
        self.core.log.finish_handoff(key);
        let held = self.core.table.remove_suspended(key).held;
        if matches!(outcome, Outcome::Released { .. }) {
            self.core.counters.dropped_packets += held.packets.len() as u64;
        }
        if let Some(target) = self.transfers.owner_history.take_target(key) {
            self.core.departures.record_departure(self.now, key, target);
        }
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
        self.prepare_restored(key, restored)
    }

    /// The second half of [`Self::prepare_connection`]. The table must have no entry for `key`.
    pub(super) fn prepare_restored(
        &mut self,
        key: ConnectionKey,
        restored: Restored<A::State>,
    ) -> Result<Restored<A::State>, Refusal> {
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
    pub(super) fn update_transport(
        &mut self,
        key: ConnectionKey,
        update: impl FnOnce(&mut Connection),
    ) {
        if let Some(slot) = self.core.table.find_by_key(key)
            && let Some((_, connection, _)) = self.core.table.get_running(slot)
        {
            update(connection);
        }
    }
}

impl<A: Application, O> WorkerHost<'_, A, O> {
    /// Runs a frozen connection again, and keeps it from freezing for `cooldown`.
    pub(super) fn resume_connection(
        &mut self,
        frozen: FrozenConnection<A::State>,
        cooldown: Duration,
    ) {
        let now = self.now;
        let FrozenConnection {
            mut metadata,
            transport,
            state,
        } = frozen;
        let suspended = self.core.table.get_suspended(metadata.key);
        let must_rotate_ids = suspended.is_some_and(|it| it.must_rotate_ids);
        metadata.cooldown_end = metadata.cooldown_end.max(now + cooldown);
        metadata.is_scheduled = false;
        let mut connection = transport.resume(&mut self.core.transport.build_context(now));
        if must_rotate_ids {
            connection.rotate_connection_ids();
        }
        self.run_connection(metadata, connection.into(), state, false);
    }

    /// Starts a restored connection at `epoch`, with the input that was held for `key`.
    pub(super) fn activate_restored(
        &mut self,
        key: ConnectionKey,
        epoch: u64,
        restored: Restored<A::State>,
        frozen_for: Duration,
    ) {
        let now = self.now;
        let active_config_id = self.core.transport.issuer.0.keyring().active_config_id();
        self.transfers.old_key_activation_count +=
            u64::from(restored.transport.get_id_config() != Some(active_config_id));
        let age = restored.age.saturating_add(frozen_for);
        self.transfers.activations.push((key, epoch));
        let mut metadata = Metadata::new(key, epoch, now, age);
        metadata.reply_route = ReplyRoute::new(restored.ingress);
        metadata.set_application_timer(now, restored.timer_age);
        metadata.cooldown_end = now + compute_cooldown(frozen_for);
        let context = &mut self.core.transport.build_context(now);
        let mut connection = restored.transport.activate_lazily(context, frozen_for);
        // A released connection's held packets were forwarded too, and may have reached a successor.
        let log = &self.core.log;
        if self.transfers.is_target_replaced || log.is_handoff_ending && log.is_standby_late {
            connection.ignore_earlier_datagrams();
        }
        self.run_connection(metadata, connection, restored.state, true);
    }

    /// Runs a connection that was suspended. Its held packets come before any timer.
    fn run_connection(
        &mut self,
        mut metadata: Metadata,
        mut connection: LazyConnection,
        state: Option<A::State>,
        is_restored: bool,
    ) {
        let now = self.now;
        let session = match (state, connection.initial_destination_id()) {
            (Some(state), _) => ApplicationSession::Established(state),
            (None, Some(initial_id)) => ApplicationSession::Handshaking { initial_id },
            (None, None) => ApplicationSession::Closed,
        };
        let (log, key) = (&mut self.core.log, metadata.key);
        match is_restored {
            true => log.add_unit(key, &mut metadata.protection),
            false => log.add_local_unit(key, &mut metadata.protection),
        }
        if !self.admission.is_accepting && connection.is_handshaking() {
            connection
                .limit_handshake_deadline(now + self.transfers.get_drain_handshake_timeout(&[]));
        }
        let held = self.core.table.take_held_packets(key);
        let (slot, _) = self.core.table.replace(Entry {
            metadata,
            phase: Phase::Running(connection, session),
        });
        self.core.isolate_panic(now, slot, |core| {
            core.call_application(now, slot, |application, state, handle| {
                application.activate(state, handle);
            });
        });
        let packets = self.core.hold_budget.release(held);
        self.core.deliver_held_packets(now, slot, packets);
        self.core.schedule(slot);
    }
}
