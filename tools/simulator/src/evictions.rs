//! Tells the checker of evictions, and restarts a node that has learned of its own.

use std::time::Duration;

use quic_handoff_checker::FaultKind;

use crate::simulation::Simulation;
use crate::{Action, Member};

/// The delay of a supervisor.
const RESTART_DELAY: Duration = Duration::from_millis(100);

impl Simulation<'_> {
    /// Runs after each iteration of the control thread of node `server_id`.
    pub(crate) fn observe_evictions(&mut self, server_id: u16) {
        let (now, simulation) = (self.simulation.now, &mut self.simulation);
        let (Some(timeout), Some(observer)) = (
            simulation.scenario.eviction_timeout,
            self.nodes.get(&server_id),
        ) else {
            return;
        };
        let membership = observer.controller.membership();
        for (&id, node) in &self.nodes {
            if membership.deaths().is_proven_dead(node.incarnation)
                && simulation.evicted_processes.insert(node.incarnation)
            {
                simulation.log(format_args!("node {id} is evicted"));
                let fault = simulation
                    .recorder
                    .record_fault(FaultKind::Crash(id), now, timeout);
                fault.evicted_exit_us = Some(u64::MAX);
            }
        }
        if membership.is_declared_dead() {
            self.perform_action(Action::Kill {
                member: Member::Node(server_id),
                restart_after: Some(RESTART_DELAY),
            });
        }
    }
}
