//! Converts other nodes' spare capacity into connections of this node.

use quic_handoff_handoff::MAX_CONNECTION_UTILIZATION;
use quic_handoff_membership::MemberInfo;
use quic_handoff_types::{Cost, NodeLoad};

/// The mean cost of a node's connections.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    pub(crate) mean_cost: Cost,
    /// The CPU capacity of one of the node's workers.
    core_capacity: u64,
}

impl Demand {
    pub(crate) fn measure(node: &MemberInfo) -> Self {
        let load = node.measured_load.unwrap_or_default();
        let core_capacity = load.total.cpu / u64::from(node.endpoint.worker_count);
        let mut mean_cost = load.used.scale(1.0 / f64::from(node.load.max(1)));
        let max_cpu = core_capacity as f64 * MAX_CONNECTION_UTILIZATION;
        mean_cost.cpu = mean_cost.cpu.min(max_cpu as u64);
        Self {
            mean_cost,
            core_capacity,
        }
    }

    /// The cost of `connection_count` connections.
    pub(crate) fn compute_cost(&self, connection_count: u64) -> Cost {
        self.mean_cost.scale(connection_count as f64)
    }

    /// How many of these connections a node with `load` can carry. Each of its `empty_worker_count`
    /// workers has the CPU time for one, as in its credit.
    pub(crate) fn count_fitting(&self, load: Option<NodeLoad>, empty_worker_count: u64) -> u64 {
        let mut spare = get_spare(load);
        spare.cpu = spare.cpu.max(self.mean_cost.cpu * empty_worker_count);
        let spare = spare.to_array();
        let pairs = spare.into_iter().zip(self.mean_cost.to_array());
        let counts = pairs.filter_map(|(spare, cost)| spare.checked_div(cost));
        counts.min().unwrap_or(u64::MAX)
    }

    /// One sentence for each resource of which `spare` has less than `needed`.
    pub(crate) fn describe_shortage(&self, needed: Cost, spare: Cost) -> Vec<String> {
        let resources = [
            (
                "CPU time",
                "cores like this node's",
                self.core_capacity.max(1) as f64,
                2,
                "",
            ),
            (
                "bandwidth",
                "Mbit/s",
                125e3,
                1,
                " (a target's log names the interface whose speed counts, unless its bandwidth_mbit_s overrides that)",
            ),
            ("memory", "MB", 1e6, 0, ""),
        ];
        let amounts = needed.to_array().into_iter().zip(spare.to_array());
        let shortages = amounts
            .zip(resources)
            .filter(|((needed, spare), _)| needed > spare);
        shortages
            .map(|((needed, spare), (resource, unit, unit_size, digits, note))| {
                let [missing, needed, spare] =
                    [needed - spare, needed, spare].map(|amount| amount as f64 / unit_size);
                format!(
                    "the targets lack {resource}: {missing:.digits$} {unit} are missing, because \
                     the connections use {needed:.digits$} and {spare:.digits$} are spare{note}"
                )
            })
            .collect()
    }
}

/// A node that has not measured its load yet has only its connection limit.
pub(crate) fn get_spare(load: Option<NodeLoad>) -> Cost {
    load.map_or(Cost::UNLIMITED, |load| load.spare)
}
