//! Carries out the source's steps of a handoff.

use quic_handoff_application::{Application, Removal};
use quic_handoff_handoff::{
    Candidate, Outcome, Refusal, Snapshot, SourceHost, Usage, compute_cooldown,
};
use quic_handoff_peer::Route;
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{ConnectionKey, ServerId, WorkerId};
use std::time::Duration;

use super::WorkerHost;
use super::unit::{FrozenConnection, FrozenUnit, Unit};
use crate::connections::{Owner, PREFETCH_GROUP_SIZE};
use crate::egress::Recovery;
use crate::output::Output;

impl<A: Application, O: Output> SourceHost for WorkerHost<'_, A, O> {
    type Frozen = FrozenUnit<A::State>;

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

    fn is_awaiting_confirmation(&mut self, key: ConnectionKey) -> bool {
        self.groups.has_silent_arrival(self.core, self.now, key)
    }

    fn prepare_freeze(&mut self, key: ConnectionKey) {
        (self.transfers.preparations).renew(self.now, key);
        (self.groups).set_preparing_freeze(self.core, self.now, key, true);
    }

    fn cancel_freeze(&mut self, key: ConnectionKey) {
        (self.transfers).cancel_preparation(self.core, self.groups, self.now, key);
    }

    fn get_usage(&mut self, key: ConnectionKey) -> Usage {
        self.groups.compute_usage(self.core, self.now, key)
    }

    fn take_congestion_tokens(&mut self, cost: u32) -> bool {
        let budget = &mut self.core.egress.budget;
        !budget.is_congested() || budget.take_tokens(Recovery::Handoff, cost)
    }

    fn is_link_congested(&self) -> bool {
        self.core.egress.window.is_congested(self.now)
    }

    fn freeze(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal> {
        self.freeze_unit(key, target, None)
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

    fn resume(&mut self, key: ConnectionKey, frozen: Self::Frozen, frozen_for: Duration) {
        if self.core.log.is_replaced(key) {
            return self.drop_replaced_frozen(key, frozen);
        }
        match frozen {
            Unit::Connection(connection) => {
                tracing::debug!(connection = %key, ?frozen_for, "handoff aborted");
                self.resume_connection(connection, compute_cooldown(frozen_for));
            }
            Unit::Group(group) => self.resume_group(key, group, frozen_for),
        }
        self.cancel_freeze(key);
    }

    fn mark_output(&mut self) -> u64 {
        self.core.flush_output(self.now, self.output);
        self.output.mark_output()
    }

    fn poll_output(&mut self, key: ConnectionKey, mark: u64) -> bool {
        let (members, log) = (self.groups.get_members(key), &self.core.log);
        // The last packets of a protected unit wait for the standby first.
        let mark = mark.max(log.release_mark);
        !log.is_removal_pending(key)
            && !log.is_replaced(key)
            && (members.iter().chain([&key])).all(|key| self.output.poll_output(*key, mark))
    }

    fn is_output_blocked(&mut self, key: ConnectionKey) -> bool {
        let members = self.groups.get_members(key);
        self.core.log.is_replaced(key)
            || (members.iter().chain([&key]))
                .any(|key| self.output.is_output_blocked(self.now, *key))
    }

    fn is_replaced(&self, key: ConnectionKey) -> bool {
        self.core.log.is_replaced(key)
    }

    fn commit(&mut self, key: ConnectionKey, frozen: Self::Frozen, target: WorkerId) -> Duration {
        self.transfers.preparations.remove(key);
        let frozen = match frozen {
            Unit::Connection(connection) => connection,
            Unit::Group(group) => return self.commit_group(key, group, target),
        };
        let FrozenConnection {
            metadata,
            mut transport,
            state,
        } = frozen;
        let mut held = self.core.table.take_held_packets(key);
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

    fn prefetch_connections(&self, keys: &[ConnectionKey]) {
        (keys.chunks(PREFETCH_GROUP_SIZE))
            .for_each(|keys| self.core.table.prefetch_for_writing(keys));
    }

    fn was_idle(&self, frozen: &Self::Frozen) -> bool {
        matches!(frozen, Unit::Connection(it) if it.was_idle())
    }

    fn is_dormant(&self, key: ConnectionKey) -> bool {
        (self.core.table.get_transport(key)).is_some_and(|it| it.is_dormant())
    }

    fn find_min_idle_timeout(&self, frozen: &Self::Frozen) -> Option<Duration> {
        let connections = (0..).map_while(|index| frozen.get_connection(index));
        connections.map(|it| it.transport.idle_timeout()).min()
    }

    fn finish(&mut self, key: ConnectionKey, outcome: Outcome<'_>) {
        self.core.log.is_handoff_ending = true;
        self.finish_unit(key, outcome);
        self.core.log.is_handoff_ending = false;
    }
}
