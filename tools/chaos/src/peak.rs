//! Loads a trial's site to the peak of the benchmark, whatever the machine's speed.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_history::print_progress;

use crate::plan::{DrainOutcome, NodeAction, Plan, Script};
use crate::site::Site;
use crate::topology::SITE_SIZE;

/// Each node's load as a fraction of its capacity. Node 2, which faults hit, takes the most.
const LOADS: [f64; SITE_SIZE as usize] = [0.70, 0.35, 0.65, 0.85];
/// The utilization that a node reports at its capacity (`journal/placement.md`).
const UTILIZATION_AT_CAPACITY: f64 = 0.85;
/// The part of those loads that two nodes can carry, in any order of moves.
const TWO_NODE_FRACTION: f64 = 0.5;
/// The part of its load that a starved node can carry.
const STARVED_FRACTION: f64 = 0.25;
const FIRST_CONNECTION_COUNT: usize = 200;
const MAX_STEP_COUNT: usize = 7;
/// The part of the missing load that one step adds. The measured load lags, and no step removes any.
const STEP_FRACTION: f64 = 0.7;
/// The time for a node's measured load to show new connections.
const MEASUREMENT_DELAY: Duration = Duration::from_millis(700);

/// The router workers that carry the load of four nodes with one worker each.
pub(crate) const ROUTER_WORKER_COUNT: usize = 6;

impl Plan {
    pub fn is_peak(&self) -> bool {
        self.peak_event_cost_us.is_some()
    }

    /// Whether the site is at its peak, and so has no room for all of several drains.
    pub fn has_competing_drains(&self) -> bool {
        let drains = self
            .list_actions()
            .filter(|it| matches!(it.1, NodeAction::Drain { .. }));
        self.is_peak() && BTreeSet::from_iter(drains.map(|it| it.0)).len() > 1
    }

    /// Each node's load. With `fits_load`, it is lower than at the peak if the plan's own actions would
    /// overload a node.
    fn compute_loads(&self) -> [f64; SITE_SIZE as usize] {
        if !self.fits_load {
            return LOADS;
        }
        let (mut loads, mut site_fraction) = (LOADS, 1.0);
        if let Some((server_id, _)) = self.unfit_target {
            (loads[usize::from(server_id) - 1], site_fraction) = (0.0, TWO_NODE_FRACTION);
        }
        for (server_id, action) in self.list_actions() {
            match action {
                NodeAction::Starve(_) => loads[usize::from(server_id) - 1] *= STARVED_FRACTION,
                NodeAction::Terminate | NodeAction::MoveConnections { .. } => {
                    site_fraction = TWO_NODE_FRACTION
                }
                _ => {}
            }
        }
        loads.map(|load| load * site_fraction)
    }

    fn list_actions(&self) -> impl Iterator<Item = (u16, &NodeAction)> {
        let scripts = self.scripts.iter().filter_map(|script| match script {
            Script::Node(server_id, actions) => Some(actions.iter().map(|it| (*server_id, it))),
            _ => None,
        });
        scripts.flatten()
    }

    /// Makes it a trial at peak load. A drain then needs every peer, so it may be refused if its
    /// targets are restricted or a node has a fault.
    pub fn raise_to_peak(&mut self, event_cost_us: u16) {
        (self.peak_event_cost_us, self.worker_count) = (Some(event_cost_us), 1);
        let is_node_script = |script: &&Script| matches!(script, Script::Node(..));
        let has_node_fault = self.scripts.iter().filter(is_node_script).count() > 1;
        for script in &mut self.scripts {
            let Script::Node(_, actions) = script else {
                continue;
            };
            for action in actions {
                if let NodeAction::Drain { targets, expected } = action
                    && (has_node_fault || !targets.is_empty())
                {
                    // One peer alone would refuse the drain, and the fault would test nothing.
                    targets.clear();
                    *expected = DrainOutcome::Any;
                }
            }
        }
    }
}

/// Calls `add_clients` with only one node serving, until each node has its load.
pub(crate) fn fill_site(
    plan: &Plan,
    site: &Site,
    mut add_clients: impl FnMut(usize) -> Result<()>,
) -> Result<()> {
    let loads = plan
        .compute_loads()
        .map(|load| load * UTILIZATION_AT_CAPACITY);
    // Replaced connections go to the node that is being filled, so the source is the last.
    for (server_id, expected) in (1..=SITE_SIZE).zip(loads).rev().filter(|it| it.1 > 0.0) {
        site.serve_only(|other| other == server_id)?;
        for step in 0..=MAX_STEP_COUNT {
            std::thread::sleep(MEASUREMENT_DELAY);
            let (count, utilization) = site.read_load(server_id)?;
            if utilization > 0.95 * expected || step == MAX_STEP_COUNT {
                print_progress(format_args!(
                    "node {server_id}: {count} connections, utilization {utilization:.2}"
                ));
                break;
            }
            // A few connections say little about the cost of many.
            let missing_count =
                (STEP_FRACTION * count * (expected / utilization.max(0.01) - 1.0)) as usize;
            add_clients(missing_count.clamp(1, FIRST_CONNECTION_COUNT + 3 * count as usize))?;
        }
    }
    site.serve_only(|id| !plan.fits_load || plan.unfit_target.is_none_or(|unfit| unfit.0 != id))
}

impl Site {
    /// A node's connection count and utilization.
    fn read_load(&self, server_id: u16) -> Result<(f64, f64)> {
        let status = self.connect_admin(server_id)?.get_status()?;
        let load = status.load.context("the node reports no load")?;
        Ok((status.connections as f64, load.compute_utilization()))
    }

    fn serve_only(&self, is_serving: impl Fn(u16) -> bool) -> Result<()> {
        // Some node always serves, because clients keep replacing their connections.
        let (serving, cordoned): (Vec<_>, Vec<_>) = (1..=SITE_SIZE).partition(|&id| is_serving(id));
        for server_id in serving {
            self.connect_admin(server_id)?.undrain()?;
        }
        for server_id in cordoned {
            self.connect_admin(server_id)?.cordon()?;
        }
        Ok(())
    }
}
