//! Invariants on the nodes' state, which the recorded histories do not show.

use std::collections::BTreeMap;

use quic_handoff_worker_messages::Status;

use crate::node::NodeProcess;
use crate::simulation::Simulation;
use crate::simulation_state::SimulationState;

/// With more clients, comparing all connection tables after each activation takes too long.
const MAX_CLIENTS_FOR_OWNER_CHECK: usize = 200;

impl Simulation<'_> {
    /// No connection runs on two workers, even if neither sends. The checker gets each owner.
    pub(crate) fn check_single_owner(&mut self) {
        if self.clients.count() > MAX_CLIENTS_FOR_OWNER_CHECK {
            return;
        }
        let simulation = &mut self.simulation;
        let mut owners = BTreeMap::new();
        for (&server_id, node) in &self.nodes {
            for thread in node.workers.iter().filter(|thread| !thread.is_killed()) {
                for summary in thread
                    .worker
                    .list_connections(node.get_local_time(simulation))
                {
                    let (now, key) = (simulation.now, summary.key.to_bits());
                    // A replaced owner runs until it hears of that. It has an earlier epoch.
                    // A standby that reverses a failed target's batch counts no takeover.
                    let may_be_replaced = simulation.scenario.has_replication
                        && (simulation.recorder.totals.takeover_count > 0
                            || !simulation.recorder.faults.is_empty());
                    if may_be_replaced && Some(summary.epoch) < simulation.recorder.get_epoch(key) {
                        continue;
                    }
                    (simulation.recorder).record_owner(now, server_id, key, summary.epoch);
                    let epoch = summary.epoch * u64::from(may_be_replaced);
                    if let Some(other) = owners.insert((summary.key, epoch), server_id) {
                        let description = format_args!(
                            "connection {} runs on nodes {other} and {server_id}",
                            summary.key
                        );
                        simulation
                            .recorder
                            .record_violation(simulation.now, description);
                    }
                }
            }
        }
    }
}

impl NodeProcess {
    fn list_statuses(&self) -> impl Iterator<Item = Status> {
        self.workers.iter().map(|thread| thread.worker.get_status())
    }

    /// Whether no connection is in a handoff, and no packet is held.
    pub(crate) fn is_idle(&self) -> bool {
        self.list_statuses().all(|status| {
            status.connections.suspended_count == 0 && status.connections.held_bytes == 0
        })
    }

    /// A node that reports safe to stop has no connection in any state but closing, and holds no packet.
    pub(crate) fn check_is_empty(&self, simulation: &mut SimulationState, server_id: u16) {
        for status in self.list_statuses() {
            let count = status.connections.established_count
                + status.connections.handshake_count
                + status.connections.suspended_count;
            if count + status.connections.held_bytes > 0 {
                let description = format_args!(
                    "node {server_id} reports safe to stop with {count} connections and {} held bytes",
                    status.connections.held_bytes
                );
                simulation
                    .recorder
                    .record_violation(simulation.now, description);
            }
        }
    }

    /// Adds the counters of a process that ends to the totals. No connection's code has panicked.
    pub(crate) fn record_exit(&self, simulation: &mut SimulationState) {
        for Status {
            counters,
            ingress,
            statistics,
            transfers,
            ..
        } in self.list_statuses()
        {
            let totals = &mut simulation.recorder.totals;
            totals.dropped_packet_count +=
                counters.dropped_packets + ingress.lookups.dropped_packet_count;
            totals.invalid_packet_count += counters.invalid_packets;
            totals.forwarded_packet_count += counters.forwarded_packets;
            totals.deferred_count += statistics.deferred_count;
            totals.compact_arrival_count += counters.compact_arrivals;
            totals.compaction_count += counters.compactions;
            totals.link_count += transfers.table_sizes.links;
            totals.lookup_count += ingress.lookups.lookup_count;
            if counters.closes.panic > 0 {
                let description =
                    format_args!("{} connections ended in a panic", counters.closes.panic);
                simulation
                    .recorder
                    .record_violation(simulation.now, description);
            }
        }
    }
}
