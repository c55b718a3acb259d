//! The two sides of a takeover: the standby runs its replicas, and the replaced owner drops its units.
//!
//! The standby makes an ordinary snapshot of each replica, and activates it like one of a handoff.

use std::time::Duration;

use quic_handoff_application::{Application, Removal, RestoreError, Shutdown};
use quic_handoff_handoff::{Refusal, TargetHost};
use quic_handoff_snapshot::{
    self as snapshot, Bundle, Replica, ReplicaStore, Snapshot, bundle_header::Content,
};
use quic_handoff_transport::ReplayedTransport;
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

use super::WorkerHost;
use super::delta::ReplayedUnit;
use super::unit::{FrozenUnit, PreparedUnit, Restored, Unit};
use crate::connections::{ApplicationSession, Entry, Owner, Phase};
use crate::output::Output;

/// Without a commit, a target may have run the unit one epoch higher, and its source after a RELEASE two.
const EPOCH_INCREASE: u64 = 3;

/// The replicas of a log whose owner has been replaced, and that do not run yet.
pub(crate) struct Takeover {
    store: ReplicaStore,
    /// The groups and the connections without one. The last is promoted first.
    pending_keys: Vec<ConnectionKey>,
    groups_by_member: FxHashMap<ConnectionKey, ConnectionKey>,
}

impl Takeover {
    pub(crate) fn new(store: ReplicaStore) -> Self {
        let mut groups_by_member = FxHashMap::default();
        for (key, replica) in store.iter_groups() {
            if let Some((_, members)) = replica.decode_group() {
                groups_by_member.extend(members.into_iter().map(|member| (member, key)));
            }
        }
        let units = (store.iter()).filter(|(key, _)| !groups_by_member.contains_key(key));
        // A client that was active last is the most likely to be waiting.
        let mut units = Vec::from_iter(units.map(|(key, replica)| (replica.updated_at, key)));
        units.sort_unstable();
        Self {
            pending_keys: units.into_iter().map(|(_, key)| key).collect(),
            store,
            groups_by_member,
        }
    }

    /// The replicas that are not promoted yet.
    pub(crate) fn store(&self) -> &ReplicaStore {
        &self.store
    }

    pub(crate) fn is_complete(&self) -> bool {
        self.pending_keys.is_empty()
    }
}

/// A connection or a group whose snapshot has been built.
struct Successor<'a> {
    key: ConnectionKey,
    epoch: u64,
    state_version: u32,
    /// Its age is that at the takeover.
    unit: ReplayedUnit<'a>,
}

impl<'a> Successor<'a> {
    /// Replays `replica`, and completes the `application` of its base.
    fn replay(
        now: Instant,
        (key, replica): (ConnectionKey, &'a Replica),
        (epoch, application): (u64, Option<&mut snapshot::Application>),
        transport: Option<&mut ReplayedTransport<'a>>,
    ) -> Result<Self, RestoreError> {
        let mut unit = ReplayedUnit::replay_deltas(&replica.deltas, transport)
            .ok_or("the replica's deltas are malformed")?;
        unit.age = unit.age.saturating_add(now - replica.updated_at);
        let application = application.ok_or("the replica's base has no application")?;
        application.state = unit.state.to_vec();
        application.connection_age_micros = unit.age.as_micros() as u64;
        application.timer_age_micros = unit.timer_age.map(|age| age.as_micros() as u64);
        Ok(Self {
            key,
            epoch: epoch.saturating_add(EPOCH_INCREASE),
            state_version: application.version,
            unit,
        })
    }
}

/// The snapshot of a connection's `replica`, with its join if it has one.
fn build_connection<'a>(
    now: Instant,
    key: ConnectionKey,
    replica: &'a Replica,
) -> Result<(Successor<'a>, Snapshot, Option<Content>), RestoreError> {
    let (bytes, join) = match Bundle::decode(&replica.base)? {
        Some(Bundle { content, parts }) => {
            (parts.first().map_or(&[][..], |it| it.1), Some(content))
        }
        None => (&replica.base[..], None),
    };
    let (mut base, mut transport) = (Snapshot::decode(bytes)?, ReplayedTransport::default());
    let header = (base.epoch, base.application.as_mut());
    let successor = Successor::replay(now, (key, replica), header, Some(&mut transport))?;
    if let Some(saved) = base.transport.as_mut().filter(|it| it.handshake.is_none()) {
        transport.complete_snapshot(saved, now - replica.updated_at)?;
    }
    Ok((successor, base, join))
}

impl<A: Application, O: Output> WorkerHost<'_, A, O> {
    /// Runs further units of `takeover`, until about `max_count` connections and groups have been
    /// tried. Returns the key and the epoch of each that runs.
    pub(crate) fn promote_replicas(
        &mut self,
        takeover: &mut Takeover,
        max_count: usize,
    ) -> Vec<(ConnectionKey, u64)> {
        let (mut promoted, min_length) =
            (Vec::new(), takeover.store.len().saturating_sub(max_count));
        while (takeover.store.len() > min_length || takeover.store.is_empty())
            && let Some(key) = takeover.pending_keys.pop()
        {
            promoted.extend(self.promote_replica(takeover, key));
        }
        promoted
    }

    /// Like [`Self::promote_replicas`], for `key` and the rest of its group.
    pub(crate) fn promote_replica(
        &mut self,
        takeover: &mut Takeover,
        key: ConnectionKey,
    ) -> Vec<(ConnectionKey, u64)> {
        let key = *takeover.groups_by_member.get(&key).unwrap_or(&key);
        let Some(replica) = takeover.store.take_replica(key) else {
            return Vec::new();
        };
        let result = match replica.decode_group() {
            Some((group, keys)) => {
                let take_member = |key| Some((key, takeover.store.take_replica(key)?));
                let members = Vec::from_iter(keys.into_iter().filter_map(take_member));
                self.promote_group(key, group, &replica, &members)
            }
            None => self.promote_connection(key, &replica),
        };
        let mut promoted = result.unwrap_or_else(|error| {
            tracing::warn!(%key, %error, "replica lost in a takeover");
            Vec::new()
        });
        let silence = self.now - takeover.store.silence_start;
        promoted.retain(|&(key, _)| !self.end_timed_out_connection(key, silence));
        promoted
    }

    /// Returns whether the client of `key` has timed out in its owner's `silence`, and then ends the connection.
    fn end_timed_out_connection(&mut self, key: ConnectionKey, silence: Duration) -> bool {
        let (now, table) = (self.now, &mut self.core.table);
        let slot = table.find_by_key(key).filter(|&slot| {
            (table.get_running(slot)).is_some_and(|it| it.1.end_after_silence(now, silence))
        });
        (slot.inspect(|&slot| self.core.serve_connection(now, slot, self.output))).is_some()
    }

    fn promote_connection(
        &mut self,
        key: ConnectionKey,
        replica: &Replica,
    ) -> Result<Vec<(ConnectionKey, u64)>, RestoreError> {
        let (successor, snapshot, join) = build_connection(self.now, key, replica)?;
        // The timers of a handshake are those of its base, and the others start again.
        let is_handshake = (snapshot.transport.iter()).any(|it| it.handshake.is_some());
        let frozen_for = (self.now - replica.updated_at) * u32::from(is_handshake);
        let unit = match join {
            Some(join) => {
                let parts = [(key.to_bits(), &snapshot.encode()[..])];
                self.prepare_unit(key, &Bundle::encode(join, &parts))
            }
            None => self.prepare_decoded(key, snapshot).map(Unit::Connection),
        };
        self.run_successors(vec![successor], unit, frozen_for)
    }

    /// Like [`Self::prepare_connection`]. Encoding and decoding would be a fifth of a promotion's time.
    fn prepare_decoded(
        &mut self,
        key: ConnectionKey,
        snapshot: Snapshot,
    ) -> Result<Restored<A::State>, Refusal> {
        if self.core.table.find_by_key(key).is_some() {
            return Err(Refusal::Duplicate);
        }
        let restored = (self.transfers).restore_decoded(self.core, self.now, key, snapshot)?;
        (self.transfers.owner_history).record_arrival(key, &restored.owners);
        self.prepare_restored(key, restored)
    }

    fn promote_group(
        &mut self,
        key: ConnectionKey,
        mut group: snapshot::Group,
        replica: &Replica,
        members: &[(ConnectionKey, Replica)],
    ) -> Result<Vec<(ConnectionKey, u64)>, RestoreError> {
        let header = (group.epoch, group.application.as_mut());
        let mut successors = vec![Successor::replay(self.now, (key, replica), header, None)?];
        let mut snapshots = Vec::with_capacity(members.len());
        for (member, replica) in members {
            let (successor, snapshot, _) = build_connection(self.now, *member, replica)?;
            successors.push(successor);
            snapshots.push((member.to_bits(), snapshot.encode()));
        }
        let parts = Vec::from_iter(snapshots.iter().map(|(key, bytes)| (*key, &bytes[..])));
        let unit = self.prepare_unit(key, &Bundle::encode(Content::Group(group), &parts));
        self.run_successors(successors, unit, Duration::ZERO)
    }

    /// Activates the `unit` of `successors`: a connection, or a group and then its members.
    fn run_successors(
        &mut self,
        successors: Vec<Successor<'_>>,
        unit: Result<PreparedUnit<A::State>, Refusal>,
        frozen_for: Duration,
    ) -> Result<Vec<(ConnectionKey, u64)>, RestoreError> {
        let (now, key, epoch) = (self.now, successors[0].key, successors[0].epoch);
        let mut unit = unit.map_err(|refusal| refusal.to_string())?;
        let application = &self.core.application;
        let apply = || apply_changes(application, &mut unit, &successors);
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(apply));
        if let Err(error) = result.unwrap_or_else(|_| Err("the application panicked".into())) {
            self.discard(key, unit, self.core.id);
            return Err(error);
        }
        for Successor { key, unit, .. } in &successors {
            (self.core.log.enrollment.probations).record_takeover(
                now,
                *key,
                unit.age,
                unit.takeovers,
            );
        }
        self.activate(key, unit, epoch, frozen_for);
        let promoted = successors.iter().map(|it| (it.key, it.epoch)).collect();
        for Successor { key, unit, .. } in successors {
            // The client's present IDs route to the replaced owner.
            self.update_transport(key, |connection| {
                if !connection.is_handshaking() {
                    connection.force_id_rotation();
                }
            });
            if let Some(metadata) = self.find_running_unit(key) {
                metadata.is_input_discarded |= unit.is_input_discarded;
                if let Some(close) = unit.delayed_close {
                    let shutdown = Shutdown {
                        final_stream: close.final_stream,
                        delay: close.delay,
                        keeps_input: true,
                    };
                    metadata.delay_close(now, shutdown, close.error_code, &close.reason);
                }
            }
        }
        Ok(promoted)
    }

    /// Ends the log of a worker that its standby has replaced. The held output and every unit that
    /// the standby may have are dropped, without a packet. It has exactly the entries before
    /// `first_missed_entry`, if that is known. Returns the keys of those units.
    pub(crate) fn abandon_log(&mut self, first_missed_entry: Option<u64>) -> Vec<ConnectionKey> {
        let mut keys = Vec::from_iter(self.core.log.list_absent_units(first_missed_entry));
        let running_keys = self.core.table.iter().map(|(_, entry)| entry.metadata.key);
        for key in Vec::from_iter(running_keys.chain(self.groups.list_running_groups())) {
            let protection = (self.find_running_unit(key)).and_then(|it| it.protection.as_ref());
            if protection
                .is_some_and(|it| first_missed_entry.is_none_or(|entry| it.first_entry < entry))
            {
                keys.push(key);
            }
        }
        // A unit that has not been written yet has perhaps seen the state of one that has.
        for index in 0..keys.len() {
            keys.extend(self.groups.find_group(keys[index]));
        }
        keys.sort_unstable();
        keys.dedup();
        for index in 0..keys.len() {
            keys.extend(self.groups.get_members(keys[index]));
        }
        keys.sort_unstable();
        keys.dedup();
        keys.iter().for_each(|&key| self.drop_replaced_unit(key));
        self.core.log.gate.discard_output();
        self.close_log();
        keys
    }

    fn drop_replaced_unit(&mut self, key: ConnectionKey) {
        let phase = self.core.table.get_by_key(key).map(|entry| &entry.phase);
        match phase {
            Some(Phase::Running(..)) => self.drop_replaced_connection(key),
            Some(Phase::Suspended(it)) if it.owner != Owner::Source => {
                self.core.log.mark_replaced(key)
            }
            _ if self.groups.get_running_metadata(key).is_some() => {
                let detached = self.groups.take_running_group(key);
                self.core.count_panic(key, |_| drop(detached));
            }
            _ if self.groups.is_group(key) => self.core.log.mark_replaced(key),
            _ => {}
        }
    }

    fn drop_replaced_connection(&mut self, key: ConnectionKey) {
        self.groups.remove_join(key);
        if let Some(slot) = self.core.table.find_by_key(key)
            && let Some(Entry {
                phase: Phase::Running(connection, session),
                ..
            }) = self.core.remove_ended(slot)
        {
            self.core.timers.set(slot, Instant::NEVER);
            connection.release(&mut self.core.transport.buffers);
            if let ApplicationSession::Established(state) = session {
                self.core.remove_state(key, state, Removal::Moved);
            }
        }
    }

    /// Drops a frozen unit in place of resuming it, because the standby may have taken it over.
    pub(super) fn drop_replaced_frozen(
        &mut self,
        key: ConnectionKey,
        frozen: FrozenUnit<A::State>,
    ) {
        self.core.log.take_replaced(key);
        match frozen {
            Unit::Connection(connection) => {
                self.groups.remove_join(key);
                let held = self.core.table.remove_suspended(key).held;
                self.core.hold_budget.release(held);
                connection
                    .transport
                    .release(&mut self.core.transport.buffers);
                if let Some(state) = connection.state {
                    self.core.remove_state(key, state, Removal::Moved);
                }
            }
            Unit::Group(group) => {
                self.groups.release_group(key);
                self.core.count_panic(key, |_| drop(group.group));
                for (member, connection) in group.members {
                    self.drop_replaced_frozen(member, connection);
                }
            }
        }
    }
}

/// Gives the restored states of `unit` the changes that followed their checkpoints.
fn apply_changes<A: Application>(
    application: &A,
    unit: &mut PreparedUnit<A::State>,
    successors: &[Successor<'_>],
) -> Result<(), RestoreError> {
    let (version, changes) = (
        successors[0].state_version,
        &successors[0].unit.state_changes,
    );
    match unit {
        Unit::Connection(restored) => restored.state.iter_mut().try_for_each(|state| {
            (changes.iter()).try_for_each(|it| application.apply_changes(state, version, it))
        }),
        Unit::Group(group) => {
            (changes.iter()).try_for_each(|it| group.group.apply_changes(version, it))?;
            let mut members = group.members.iter_mut().zip(successors[1..].chunks(1));
            members.try_for_each(|((_, member), it)| apply_changes(application, member, it))
        }
    }
}
