//! Freezes a connection into a snapshot, and runs one from a snapshot.

use std::time::Duration;

use quic_handoff_application::{Application, Descriptor};
use quic_handoff_handoff::Refusal;
use quic_handoff_routing::IngressId;
use quic_handoff_snapshot::{
    self as snapshot, DecodeError, HANDSHAKE_FEATURE, Snapshot, require_present,
};
use quic_handoff_transport::Prepared;
use quic_handoff_types::{ConnectionKey, Instant, SecretBytes, ServerId};

use super::Transfers;
use super::copies::SavedState;
use super::unit::{FrozenConnection, Restored};
use crate::connections::{ApplicationSession, Core, Entry, Metadata, Owner, Phase, Slot};
use crate::groups::Groups;
use crate::output::Output;
use crate::packet::HeldPackets;

/// How long a draining node waits for a handshake that no target can take. It allows two
/// retransmissions at the initial probe timeout, after 1 s and 3 s.
const DRAIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// The same if a peer takes handshakes, so that one only stays while a fault delays its handoff.
const MOVABLE_HANDSHAKE_TIMEOUT: Duration = DRAIN_HANDSHAKE_TIMEOUT.saturating_mul(2);

impl<A: Application> Transfers<A> {
    /// Sends the connection's pending output and freezes it. Also returns the application's state.
    pub(super) fn freeze_connection(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
        slot: Slot,
        output: &mut impl Output,
    ) -> Result<(FrozenConnection<A::State>, SavedState), Refusal> {
        if (core.table.get(slot)).is_some_and(|entry| entry.metadata.is_waiting()) {
            core.serve_connection(now, slot, output);
        }
        if let Some(entry) = core.table.get(slot) {
            self.capture_before_freeze(core, groups, now, entry.metadata.key);
        }
        let running = core.table.get_running(slot);
        let is_handshake = running.is_some_and(|(_, connection, _)| connection.is_handshaking());
        let saved_state = (is_handshake.then(|| SavedState::Bytes(Vec::new())))
            .or_else(|| self.save_state(core, now, slot));
        let saved_state = saved_state.ok_or(Refusal::ApplicationDelayed)?;
        let (metadata, connection, _) = core.table.get_running(slot).ok_or(Refusal::Unknown)?;
        let (key, epoch, id_config) = (metadata.key, metadata.epoch, connection.get_id_config());
        let held = HeldPackets::default();
        let Some(Entry {
            mut metadata,
            phase: Phase::Running(connection, session),
        }) = (core.table).suspend(now, key, epoch, Owner::Local, held, id_config)
        else {
            unreachable!("slot {slot} was running when its state was saved");
        };
        let state = match session {
            ApplicationSession::Established(state) => Some(state),
            _ => None,
        };
        if let Some(id) = connection.initial_destination_id() {
            core.table.moving_initial_ids.insert(id, metadata.key);
        }
        let Ok(frozen) = connection.freeze(now) else {
            unreachable!("slot {slot} was handshaking, or could freeze");
        };
        core.timers.set(slot, Instant::NEVER);
        core.log.freeze_unit(metadata.key, &mut metadata.protection);
        let mut held = HeldPackets::default();
        for packet in core.fair_queue.remove_connection(&mut metadata) {
            let is_held = core.hold_budget.hold(&mut held, packet);
            core.counters.held_packets += u64::from(is_held);
            core.counters.dropped_packets += u64::from(!is_held);
        }
        if let Some(suspended) = core.table.get_suspended(metadata.key) {
            suspended.held = held;
        }
        let frozen = FrozenConnection {
            metadata,
            transport: frozen,
            state,
        };
        Ok((frozen, saved_state))
    }

    /// Encodes a frozen connection, without what its copy has. With `is_compact`, the target may keep
    /// its transport encoded.
    pub(super) fn encode_frozen(
        &mut self,
        core: &mut Core<A>,
        frozen: &FrozenConnection<A::State>,
        saved_state: SavedState,
        is_compact: bool,
    ) -> SecretBytes {
        let (metadata, transport) = (&frozen.metadata, &frozen.transport);
        let ingress = (metadata.reply_route).get_ingress(transport.client_address());
        let has_copy = self.copies.frozen_copies.contains_key(&metadata.key);
        let compact = (is_compact && !has_copy).then(|| transport.encode_compact());
        let (now, descriptor) = (transport.frozen_at(), &self.descriptor);
        let mut snapshot = match compact.flatten() {
            Some(compact) => Snapshot {
                required_features: snapshot::COMPACT_FEATURE,
                compact_transport: Some(compact),
                ..build_outer_snapshot(now, descriptor, metadata)
            },
            None => {
                let transport = self.copies.encode_transport(metadata.key, transport);
                build_snapshot(now, descriptor, metadata, transport)
            }
        };
        snapshot.ingress = ingress.map_or(0, IngressId::to_bits);
        snapshot.requires_ingress = ingress.is_some_and(|ingress| core.egress.can_reply(ingress));
        snapshot.owners = self.owner_history.list_owners(metadata.key);
        snapshot.copy_id = self.parts.get_copy_id(metadata.key).unwrap_or(0);
        if let Some(application) = &mut snapshot.application
            && let Some(copy_id) =
                (self.copies).encode_state(metadata.key, saved_state, application)
        {
            snapshot.required_features |= snapshot::PRECOPY_FEATURE;
            snapshot.copy_id = copy_id;
        }
        snapshot.encode()
    }

    /// Decodes and validates a snapshot. It has no effect outside the worker's buffer pool.
    pub(super) fn decode_snapshot(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        bytes: &[u8],
    ) -> Result<Restored<A::State>, Refusal> {
        let snapshot = Snapshot::decode(bytes).map_err(|error| match error {
            DecodeError::UnsupportedVersion(_) | DecodeError::UnsupportedFeatures(_) => {
                log_refusal(key, Refusal::Incompatible, &error)
            }
            _ => log_refusal(key, Refusal::InvalidSnapshot, &error),
        })?;
        self.restore_decoded(core, now, key, snapshot)
    }

    /// The second half of [`Self::decode_snapshot`].
    pub(super) fn restore_decoded(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        mut snapshot: Snapshot,
    ) -> Result<Restored<A::State>, Refusal> {
        let refuse = |refusal, error: &dyn std::fmt::Display| log_refusal(key, refusal, error);
        let (application, pool) = (snapshot.application.as_mut(), &mut core.transport.buffers);
        let mut copy = (self.copies)
            .take_copy((snapshot.copy_id, key), application, pool)
            .map_err(|error| refuse(Refusal::InvalidSnapshot, &error))?;
        let (Some(saved), true) = (
            &mut snapshot.application,
            snapshot.connection_key == key.to_bits(),
        ) else {
            let error = "connection_key differs from the one in the offer";
            return Err(refuse(Refusal::InvalidSnapshot, &error));
        };
        if !self.can_read_state(&saved.name, saved.version) {
            let error = format_args!("application {:?} version {}", saved.name, saved.version);
            return Err(refuse(Refusal::Incompatible, &error));
        }
        let ingress = IngressId::from_bits(snapshot.ingress);
        let context = &mut core.transport.build_context(now);
        let is_handshake = (snapshot.transport.as_ref()).is_some_and(|it| it.handshake.is_some());
        let transport = match &snapshot.transport {
            Some(saved) => {
                Prepared::restore_with_copy(saved, &mut copy.streams, copy.keys, key, context)
            }
            None => require_present(&snapshot.compact_transport, "compact_transport")
                .and_then(|saved| Prepared::restore_compact(saved, key, context)),
        };
        let transport = transport.map_err(|error| {
            match is_handshake {
                // Its TLS settings may differ. The handshake can still complete on the source.
                true => refuse(Refusal::Handshake, &error),
                false => refuse(Refusal::InvalidSnapshot, &error),
            }
        })?;
        let state = (!is_handshake).then(|| {
            core.count_panic(key, |it| match saved.state_patch.is_empty() {
                true => it.restore(saved.version, &saved.state),
                false => it.restore_pages(saved.version, std::mem::take(&mut saved.state).into()),
            })
            .unwrap_or_else(|| Err("the application panicked".into()))
        });
        let state = match state.transpose() {
            Ok(state) => state,
            Err(error) => {
                transport.release(&mut core.transport.buffers);
                return Err(refuse(Refusal::ApplicationRefused, &error));
            }
        };
        Ok(Restored {
            transport,
            state,
            epoch: snapshot.epoch,
            owners: snapshot.owners,
            age: Duration::from_micros(saved.connection_age_micros),
            ingress,
            requires_ingress: snapshot.requires_ingress,
            timer_age: saved.timer_age_micros.map(Duration::from_micros),
        })
    }

    /// How long a handshake may stay on a node that drains to `targets`, or to any peer if that is empty.
    pub(super) fn get_drain_handshake_timeout(&self, targets: &[ServerId]) -> Duration {
        let takes_handshakes = |&target| {
            (self.get_peer_features(target)).is_some_and(|it| it & HANDSHAKE_FEATURE != 0)
        };
        let is_movable = match targets {
            [] => self.has_peer_with(HANDSHAKE_FEATURE),
            _ => targets.iter().any(takes_handshakes),
        };
        match is_movable {
            true => MOVABLE_HANDSHAKE_TIMEOUT,
            false => DRAIN_HANDSHAKE_TIMEOUT,
        }
    }

    /// Bounds the time for which handshakes that neither move nor complete can delay a drain to `targets`.
    pub(crate) fn shorten_handshakes(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        targets: &[ServerId],
    ) {
        let deadline = now + self.get_drain_handshake_timeout(targets);
        for slot in core.table.list_handshakes() {
            if let Some((_, connection, _)) = core.table.get_running(slot) {
                connection.limit_handshake_deadline(deadline);
                core.schedule(slot);
            }
        }
    }
}

impl<A: Application> Core<A> {
    /// Drops a connection that was restored and will not run.
    pub(super) fn drop_restored(&mut self, key: ConnectionKey, restored: Restored<A::State>) {
        restored.transport.release(&mut self.transport.buffers);
        self.count_panic(key, |_| drop(restored.state));
    }
}

fn log_refusal(key: ConnectionKey, refusal: Refusal, error: &dyn std::fmt::Display) -> Refusal {
    tracing::warn!(connection = %key, %refusal, %error, "snapshot refused");
    refusal
}

/// A connection's snapshot with its `transport` state, and without the application's.
pub(crate) fn build_snapshot(
    now: Instant,
    descriptor: &Descriptor,
    metadata: &Metadata,
    transport: snapshot::Transport,
) -> Snapshot {
    Snapshot {
        required_features: match (&transport.handshake, &transport.close) {
            (Some(_), _) => snapshot::HANDSHAKE_FEATURE,
            (None, Some(_)) => snapshot::CLOSED_FEATURE,
            (None, None) => 0,
        },
        transport: Some(transport),
        ..build_outer_snapshot(now, descriptor, metadata)
    }
}

/// A connection's snapshot without the state of its transport and of its application.
fn build_outer_snapshot(now: Instant, descriptor: &Descriptor, metadata: &Metadata) -> Snapshot {
    let compute_age_micros = |instant| metadata.compute_age(instant).as_micros() as u64;
    let timer = Some(metadata.application_timer).filter(|&timer| timer != Instant::NEVER);
    Snapshot {
        format_version: snapshot::FORMAT_VERSION,
        required_features: 0,
        connection_key: metadata.key.to_bits(),
        epoch: metadata.epoch,
        ingress: 0,
        requires_ingress: false,
        owners: Vec::new(),
        transport: None,
        compact_transport: None,
        copy_id: 0,
        application: Some(snapshot::Application {
            name: descriptor.name.clone(),
            version: descriptor.state_version,
            state: Vec::new(),
            state_patch: Vec::new(),
            connection_age_micros: compute_age_micros(now),
            timer_age_micros: timer.map(compute_age_micros),
        }),
    }
}
