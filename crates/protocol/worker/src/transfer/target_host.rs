//! Carries out the target's steps of a handoff.

use quic_handoff_application::Application;
use quic_handoff_handoff::{MIN_IDLE_TIME, Refusal, TargetHost};
use quic_handoff_peer::Route;
use quic_handoff_snapshot::Bundle;
use quic_handoff_transport::Connection;
use quic_handoff_types::{ConnectionKey, ServerId, WorkerId};
use std::time::Duration;

use super::WorkerHost;
use super::unit::{PreparedUnit, Unit};
use crate::output::Output;

impl<A: Application, O: Output> TargetHost for WorkerHost<'_, A, O> {
    type Prepared = PreparedUnit<A::State>;

    fn get_free_capacity(&mut self) -> usize {
        let free_count = self.admission.count_free_slots(self.core);
        // A join has no other target than its group's worker, and that group must then fit on one
        // worker of another node. So groups are not bound by a worker's share of the limit.
        match self.core.requests.is_enabled {
            true => free_count.max(self.core.table.quotas.count_free()),
            false => free_count,
        }
    }

    fn is_replacing(&self, source: ServerId) -> bool {
        (self.core.egress.members()).is_replacement(source, self.core.id.server_id)
    }

    fn can_hold_groups(&mut self) -> bool {
        self.groups.can_hold_groups()
    }

    fn list_offered_members(&mut self, snapshot: &[u8]) -> Vec<ConnectionKey> {
        let parts = (Bundle::decode(snapshot).ok().flatten()).map(|bundle| bundle.parts);
        (parts.into_iter().flatten())
            .map(|(bits, _)| ConnectionKey::from_bits(bits))
            .collect()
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

    fn defer_arrival(&mut self, key: ConnectionKey) -> bool {
        let id_config = self.core.transport.issuer.0.keyring().active_config_id();
        let table = &mut self.core.table;
        let Some((metadata, connection, _)) =
            table.find_by_key(key).and_then(|it| table.get_running(it))
        else {
            return false;
        };
        // A held packet or the application may have ended the idle period. An old key must go out of use.
        if (connection.is_compact() || connection.is_idle_since(self.now - MIN_IDLE_TIME))
            && connection.get_id_config() == Some(id_config)
        {
            connection.defer_id_rotation();
            metadata.is_arrival_deferred = true;
            // After its next packet it is compacted again at once.
            metadata.is_compaction_due = connection.is_compact();
            self.core.counters.compact_arrivals += u64::from(connection.is_compact());
        }
        metadata.is_arrival_deferred
    }

    fn rotate_ids(&mut self, key: ConnectionKey) {
        self.update_transport(key, Connection::rotate_connection_ids);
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
}
