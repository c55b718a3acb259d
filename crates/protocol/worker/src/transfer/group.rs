//! Moves a group and its members as one entry of a handoff, which is accepted or refused whole.
//!
//! Each member goes through the same steps as a connection that moves alone.

use std::time::Duration;

use quic_handoff_application::{Application, Group, MAX_GROUP_NAME_LENGTH};
use quic_handoff_handoff::{
    Candidate, HandoffHost, Outcome, Refusal, Snapshot, SourceHost, TargetHost,
};
use quic_handoff_snapshot::{self as snapshot, Bundle, bundle_header::Content};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, ServerId, WorkerId};

use super::WorkerHost;
use super::copies::SavedState;
use super::unit::{FrozenConnection, FrozenUnit, PreparedUnit, Restored, SuspendedGroup, Unit};
use crate::connections::Phase;
use crate::groups::{DetachedGroup, GroupAges};
use crate::output::Output;

/// The bytes that a group's snapshot has for each member besides that member's snapshot.
const MEMBER_OVERHEAD: usize = 16;

/// The members among which the most responsive of a group is found.
const SAMPLED_MEMBER_COUNT: usize = 16;

impl<A: Application, O: Output> WorkerHost<'_, A, O> {
    /// Like [`SourceHost::check_candidate`], for the group `key`.
    pub(super) fn check_group(&mut self, key: ConnectionKey) -> Candidate {
        let Some(metadata) = self.groups.get_running_metadata(key) else {
            return Candidate::Gone;
        };
        if self.now < metadata.cooldown_end {
            return Candidate::Delayed(Refusal::Cooldown);
        }
        if self.groups.are_groups_stopped(self.now) {
            return Candidate::Delayed(Refusal::ApplicationDelayed);
        }
        let saved_size = metadata.saved_state_size as usize;
        if let Some(snapshot_size) = self.find_busy_group_size(key) {
            return Candidate::Busy { snapshot_size };
        }
        let members = self.groups.get_members(key).to_vec();
        let result = (self.groups).call_group(self.core, self.now, key, |group, _| {
            (
                group.can_freeze(),
                group.estimate_state_size().max(saved_size),
            )
        });
        let Some((mut can_freeze, mut total_size)) = result else {
            // Its panic has ended it.
            return Candidate::Gone;
        };
        for (index, &member) in members.iter().enumerate() {
            self.core.table.prefetch_members(&members, index);
            if let Some(slot) = self.core.table.find_by_key(member) {
                self.core.skip_close_delay(self.now, slot, self.output);
            }
            // The cooldowns of members do not count, or frequent joins would keep a group forever.
            match self.check_connection(member, Instant::NEVER) {
                Candidate::Movable { snapshot_size } => {
                    total_size += snapshot_size + MEMBER_OVERHEAD
                }
                Candidate::Busy { snapshot_size } => {
                    total_size += snapshot_size + MEMBER_OVERHEAD;
                    can_freeze = false;
                }
                Candidate::Delayed(reason) => return Candidate::Delayed(reason),
                // It has just closed, and leaves before the freeze.
                Candidate::Gone => {}
            }
        }
        total_size += MAX_GROUP_NAME_LENGTH;
        (self.transfers.preparations).record_snapshot_size(key, total_size);
        Candidate::new(can_freeze, total_size)
    }

    /// Like [`SourceHost::freeze`], for a group or for a connection that may be joining one.
    pub(super) fn freeze_unit(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
        copy_id: Option<u64>,
    ) -> Result<(FrozenUnit<A::State>, Snapshot), Refusal> {
        self.groups.handle_requests(self.core, self.now);
        (self.transfers).start_freeze(self.core, self.groups, key, copy_id);
        let (frozen, snapshot) = if self.groups.is_group(key) {
            self.freeze_group(key, target)?
        } else if self.groups.find_group(key).is_none() {
            let (frozen, snapshot) = self.freeze_connection(key, target)?;
            (Unit::Connection(frozen), self.attach_join(key, snapshot))
        } else {
            return Err(Refusal::ApplicationDelayed);
        };
        // The last events of a connection can make requests, which would stay behind.
        let is_frozen = |sender| sender == key || self.groups.find_group(sender) == Some(key);
        if self.core.requests.list_senders().any(is_frozen) {
            self.resume(key, frozen, Duration::ZERO);
            return Err(Refusal::ApplicationDelayed);
        }
        Ok((frozen, snapshot))
    }

    fn attach_join(&self, key: ConnectionKey, snapshot: Snapshot) -> Snapshot {
        let Some(content) = self.groups.save_join(self.now, key) else {
            return snapshot;
        };
        Snapshot {
            bytes: Bundle::encode(content, &[(key.to_bits(), &snapshot.bytes)]),
            ..snapshot
        }
    }

    /// Like [`Transfers::save_state`], for the group `key`.
    fn save_group_state(&mut self, key: ConnectionKey) -> Option<SavedState> {
        let copies = &mut self.transfers.copies;
        self.groups
            .call_group(self.core, self.now, key, |group, members| {
                let state = (group.can_freeze()).then(|| {
                    copies.save_frozen_state(key, || group.save_pages(), |it| group.save(it))
                })?;
                let metadata = members.get_metadata();
                if copies.check_state_size(metadata, &state, || group.estimate_state_size()) {
                    return Some(state);
                }
                group.activate(members);
                None
            })?
    }

    fn freeze_group(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(FrozenUnit<A::State>, Snapshot), Refusal> {
        (self.transfers).capture_before_freeze(self.core, self.groups, self.now, key);
        let state = self
            .save_group_state(key)
            .ok_or(Refusal::ApplicationDelayed)?;
        let DetachedGroup {
            id,
            name,
            epoch,
            ages,
            group,
        } = (self.groups.detach_group(self.core, self.now, key))
            .ok_or(Refusal::ApplicationDelayed)?;
        let mut application = snapshot::Application {
            name: self.transfers.descriptor.name.clone(),
            version: self.transfers.descriptor.state_version,
            state: Vec::new(),
            state_patch: Vec::new(),
            connection_age_micros: ages.age.as_micros() as u64,
            timer_age_micros: ages.timer_age.map(|age| age.as_micros() as u64),
        };
        let content = Content::Group(snapshot::Group {
            name,
            nonce: id.nonce,
            epoch,
            copy_id: (self
                .transfers
                .copies
                .encode_state(key, state, &mut application))
            .unwrap_or(0),
            application: Some(application),
        });
        let members = self.groups.get_members(key).to_vec();
        let mut frozen = SuspendedGroup {
            group,
            members: Vec::with_capacity(members.len()),
            ages,
        };
        let mut snapshots = Vec::with_capacity(members.len());
        for (index, &member) in members.iter().enumerate() {
            match self.freeze_connection(member, target) {
                Ok((connection, snapshot)) => {
                    frozen.members.push((member, Unit::Connection(connection)));
                    snapshots.push((member.to_bits(), snapshot.bytes));
                }
                Err(reason) => {
                    (self.transfers).measure_states(self.core, self.now, &members[index + 1..]);
                    self.resume_group(key, frozen, Duration::ZERO);
                    return Err(reason);
                }
            }
        }
        let parts: Vec<_> = snapshots
            .iter()
            .map(|(key, bytes)| (*key, &bytes[..]))
            .collect();
        let bytes = Bundle::encode(content, &parts);
        self.transfers.owner_history.record_freeze(key, target);
        Ok((Unit::Group(frozen), Snapshot { epoch, bytes }))
    }

    pub(super) fn resume_group(
        &mut self,
        key: ConnectionKey,
        frozen: SuspendedGroup<FrozenConnection<A::State>, A::State>,
        frozen_for: Duration,
    ) {
        for (member, connection) in frozen.members {
            self.resume(member, connection, frozen_for);
        }
        self.core.log.is_handoff_ending = true;
        self.groups
            .attach_group(self.core, self.now, key, frozen.group, frozen_for);
        self.core.log.is_handoff_ending = false;
    }

    pub(super) fn commit_group(
        &mut self,
        key: ConnectionKey,
        mut frozen: SuspendedGroup<FrozenConnection<A::State>, A::State>,
        target: WorkerId,
    ) -> Duration {
        // The whole group waits for the held packets, so they leave before the others are dropped.
        let has_input = |(member, _): &mut (ConnectionKey, _)| {
            let phase = self
                .core
                .table
                .get_by_key(*member)
                .map(|entry| &entry.phase);
            matches!(phase, Some(Phase::Suspended(it)) if !it.held.packets.is_empty())
        };
        let senders = frozen.members.extract_if(.., has_input).collect();
        let mut timeout = frozen.get_own_timeout();
        for members in [senders, frozen.members] {
            for (member, connection) in members {
                timeout = timeout.max(self.commit(member, connection, target));
            }
            // That sends COMMIT. Within one process, `remove` must precede `activate`.
            if !target.server_id.may_share_process(self.core.id.server_id) {
                self.flush_messages();
            }
        }
        self.core.count_panic(key, |_| drop(frozen.group));
        timeout
    }

    /// Like [`SourceHost::finish`], for a group or for a connection that may be joining one.
    pub(super) fn finish_unit(&mut self, key: ConnectionKey, outcome: Outcome<'_>) {
        if self.core.log.is_replaced(key) {
            return self.drop_unit(key, Outcome::Done);
        }
        let Outcome::Released {
            snapshot,
            epoch,
            frozen_for,
        } = outcome
        else {
            return self.drop_unit(key, outcome);
        };
        let restored = match Bundle::decode(snapshot) {
            Ok(None) => return self.finish_connection(key, outcome),
            Ok(Some(bundle)) => self.restore_bundle(key, &bundle, |host, member, bytes| {
                let restored = host
                    .transfers
                    .restore_snapshot(host.core, host.now, member, bytes);
                restored.map(Unit::Connection)
            }),
            Err(_) => Err(Refusal::InvalidSnapshot),
        };
        match restored {
            Ok(unit) => self.activate(key, unit, epoch, frozen_for),
            Err(_) => self.drop_unit(key, Outcome::Lost),
        }
    }

    fn drop_unit(&mut self, key: ConnectionKey, outcome: Outcome<'_>) {
        self.groups.remove_join(key);
        self.core.log.finish_handoff(key);
        for member in self.groups.release_group(key).unwrap_or_else(|| vec![key]) {
            self.finish_connection(member, outcome);
        }
    }

    /// Like [`TargetHost::prepare`], for a group or for a connection that may be joining one.
    pub(super) fn prepare_unit(
        &mut self,
        key: ConnectionKey,
        bytes: &[u8],
    ) -> Result<PreparedUnit<A::State>, Refusal> {
        let Some(bundle) = Bundle::decode(bytes).map_err(|error| {
            tracing::warn!(%key, %error, "snapshot refused");
            Refusal::InvalidSnapshot
        })?
        else {
            return self.prepare_connection(key, bytes).map(Unit::Connection);
        };
        let (groups, table) = (&self.groups, &self.core.table);
        let is_present = |bits| table.find_by_key(ConnectionKey::from_bits(bits)).is_some();
        // A late OFFER can have a group that has ended, and whose name a newer one has taken.
        let is_name_taken = matches!(&bundle.content, Content::Group(saved)
            if groups.has_name(&saved.name));
        if groups.is_group(key) || is_name_taken || bundle.parts.iter().any(|it| is_present(it.0)) {
            return Err(Refusal::Duplicate);
        } else if matches!(bundle.content, Content::Group(_)) && !groups.can_hold_groups() {
            return Err(Refusal::NotEnrolled);
        }
        let unit = self.restore_bundle(key, &bundle, |host, member, bytes| {
            host.prepare_connection(member, bytes).map(Unit::Connection)
        });
        if unit.is_err() {
            // Nothing has been held for the members that were restored.
            for &(member, _) in &bundle.parts {
                self.core
                    .table
                    .remove_suspended(ConnectionKey::from_bits(member));
            }
        }
        unit
    }

    /// Restores each connection of `bundle` with `restore`, and records its join or its group.
    fn restore_bundle(
        &mut self,
        key: ConnectionKey,
        bundle: &Bundle<'_>,
        mut restore: impl FnMut(
            &mut Self,
            ConnectionKey,
            &[u8],
        ) -> Result<PreparedUnit<A::State>, Refusal>,
    ) -> Result<PreparedUnit<A::State>, Refusal> {
        let saved = match (&bundle.content, &bundle.parts[..]) {
            (Content::Join(join), &[(member, bytes)]) if member == key.to_bits() => {
                let unit = restore(self, key, bytes)?;
                let timeout = Duration::from_micros(join.timeout_micros);
                self.groups.restore_join(self.now, key, &join.name, timeout);
                return Ok(unit);
            }
            (Content::Group(saved), _) if ConnectionKey::from_bits(saved.nonce) == key => saved,
            _ => return Err(Refusal::InvalidSnapshot),
        };
        let application = &mut saved.application.clone().ok_or(Refusal::InvalidSnapshot)?;
        let (copies, pool) = (&mut self.transfers.copies, &mut self.core.transport.buffers);
        (copies.take_copy((saved.copy_id, key), Some(application), pool))
            .or(Err(Refusal::InvalidSnapshot))?;
        let group = self.restore_group(key, application)?;
        let mut members = Vec::with_capacity(bundle.parts.len());
        for &(member, bytes) in &bundle.parts {
            let member = ConnectionKey::from_bits(member);
            match restore(self, member, bytes) {
                Ok(connection) => members.push((member, connection)),
                Err(_) if Mutation::MoveGroupPartly.is_active() => {}
                Err(reason) => {
                    for (member, connection) in members {
                        if let Unit::Connection(restored) = connection {
                            self.core.drop_restored(member, restored);
                        }
                    }
                    self.core.count_panic(key, |_| drop(group));
                    return Err(reason);
                }
            }
        }
        let ages = GroupAges {
            age: Duration::from_micros(application.connection_age_micros),
            timer_age: application.timer_age_micros.map(Duration::from_micros),
        };
        let keys = members.iter().map(|(member, _)| *member).collect();
        self.groups.insert_prepared(self.now, saved, ages.age, keys);
        Ok(Unit::Group(SuspendedGroup {
            group,
            members,
            ages,
        }))
    }

    fn restore_group(
        &mut self,
        key: ConnectionKey,
        saved: &mut snapshot::Application,
    ) -> Result<Box<dyn Group<A::State>>, Refusal> {
        if !self.transfers.can_read_state(&saved.name, saved.version) {
            return Err(Refusal::Incompatible);
        }
        (self.core)
            .count_panic(key, |it| match saved.state_patch.is_empty() {
                true => it.restore_group(saved.version, &saved.state),
                false => {
                    it.restore_group_pages(saved.version, std::mem::take(&mut saved.state).into())
                }
            })
            .unwrap_or_else(|| Err("the application panicked".into()))
            .map_err(|error| {
                tracing::warn!(group = %key, %error, "group refused");
                Refusal::ApplicationRefused
            })
    }

    /// The response of the most responsive member. It orders the groups of a drain, and
    /// confirms no other member.
    pub(super) fn poll_group_response(&mut self, key: ConnectionKey) -> Option<ClientResponse> {
        self.groups.get_running_metadata(key)?;
        let members = Vec::from_iter(
            self.groups
                .get_members(key)
                .iter()
                .copied()
                .take(SAMPLED_MEMBER_COUNT),
        );
        let responses = (members.into_iter())
            .filter_map(|member| self.core.poll_client_response(self.now, member));
        let best = responses.min_by_key(|response| {
            (
                !response.is_confirmed,
                response.is_closed_by_server,
                response.was_silent,
                response.expected_delay,
            )
        });
        Some(best.unwrap_or(ClientResponse {
            was_silent: true,
            expected_delay: Duration::MAX,
            ..ClientResponse::default()
        }))
    }

    pub(super) fn activate_group(
        &mut self,
        key: ConnectionKey,
        prepared: SuspendedGroup<Restored<A::State>, A::State>,
        epoch: u64,
        frozen_for: Duration,
    ) {
        let epoch_increase =
            self.groups
                .start_activation(self.now, key, epoch, prepared.ages, frozen_for);
        let skipped_count = usize::from(Mutation::ActivateGroupPartly.is_active());
        let mut members = prepared.members.into_iter();
        members.by_ref().take(skipped_count).for_each(drop);
        while let Some((member, connection)) = members.next() {
            let get_next = |distance: usize| members.as_slice().get(distance)?.1.get_connection(0);
            get_next(3).inspect(|next| next.transport.prefetch());
            get_next(1).inspect(|next| next.transport.prefetch_allocations());
            if let Unit::Connection(restored) = &connection {
                let epoch = restored.epoch.saturating_add(epoch_increase);
                self.activate(member, connection, epoch, frozen_for);
            }
        }
        self.groups
            .attach_group(self.core, self.now, key, prepared.group, frozen_for);
    }

    pub(super) fn discard_group(
        &mut self,
        key: ConnectionKey,
        prepared: SuspendedGroup<Restored<A::State>, A::State>,
        source: WorkerId,
    ) -> Duration {
        self.groups.release_group(key);
        let own_timeout = prepared.get_own_timeout();
        self.core.count_panic(key, |_| drop(prepared.group));
        (prepared.members.into_iter())
            .map(|(member, connection)| self.discard(member, connection, source))
            .fold(own_timeout, Duration::max)
    }
}
