//! The catalog of scenarios. Each one edits a default plan, as its seed directs.

mod at_steps;
mod crashes;
mod drains;
mod handovers;
mod random;
mod takeovers;
mod unfit_targets;
mod upgrades;

use std::time::Duration;

use quic_handoff_types::Random;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::plan::{
    DrainOutcome, MAX_CONNECTIONS_PER_WORKER, NodeAction, Plan, SOURCE, Script, Traffic,
};

/// The target that faults hit. The other two peers stay healthy.
const TARGET: u16 = 2;

/// Scripts start together, and the first drain this much later, so that failpoints are armed.
const DRAIN_DELAY: Duration = milliseconds(500);

const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The traffic of a trial, and the application that serves it.
#[derive(Clone, Copy, Debug, clap::Args)]
pub(crate) struct Load {
    /// Connections on the drained node. A quarter as many more are spread over the site
    #[arg(long, default_value_t = Self::DEFAULT.connections, value_parser = clap::value_parser!(u32).range(200..=100_000))]
    pub connections: u32,
    /// Multiplies the clients' message rates, about 18 a second for each connection
    #[arg(long, default_value_t = Self::DEFAULT.rate_scale)]
    pub rate_scale: f64,
    /// Run the gateway application with a connector, and check what its backend gets
    #[arg(long)]
    pub gateway: bool,
    /// Run the rooms application, with members that join and leave throughout
    #[arg(long, conflicts_with_all = ["gateway", "peak"])]
    pub rooms: bool,
    /// Add clients until the nodes are at 70%, 35%, 65% and 85% of their capacity. A trial then
    /// needs about 24 cores, and records over 10 GB
    #[arg(long)]
    pub peak: bool,
    /// Lower that load if the scenario starves a node, or leaves only two to carry it
    #[arg(long, requires = "peak")]
    pub fit_load: bool,
    /// The application's microseconds for each event at peak. With 40, a trial needs about 8 cores
    #[arg(long, value_name = "N", default_value_t = Self::DEFAULT.event_cost_us)]
    pub event_cost_us: u16,
    /// Let the routers receive through the fast path. Needs root
    #[arg(long)]
    pub fast_path: bool,
    /// Give each connection a standby. No single failure may then lose one
    #[arg(long)]
    pub replication: bool,
}

impl Load {
    const DEFAULT: Self = Self {
        connections: 400,
        rate_scale: 1.0,
        gateway: false,
        rooms: false,
        peak: false,
        fit_load: false,
        event_cost_us: 0,
        fast_path: false,
        replication: false,
    };

    /// The options that give another process these values.
    pub fn format_arguments(&self) -> Vec<String> {
        let mut arguments = vec![
            format!("--connections={}", self.connections),
            format!("--rate-scale={}", self.rate_scale),
            format!("--event-cost-us={}", self.event_cost_us),
        ];
        arguments.extend(self.rooms.then(|| "--rooms".to_owned()));
        arguments.extend(self.gateway.then(|| "--gateway".to_owned()));
        arguments.extend(self.peak.then(|| "--peak".to_owned()));
        arguments.extend(self.fit_load.then(|| "--fit-load".to_owned()));
        arguments.extend(self.fast_path.then(|| "--fast-path".to_owned()));
        arguments.extend(self.replication.then(|| "--replication".to_owned()));
        arguments
    }
}

#[derive(Debug)]
pub(crate) struct Scenario {
    pub name: &'static str,
    /// This many consecutive seeds cover each step and direction once.
    pub variant_count: u64,
    edit_plan: fn(&mut Builder),
    pub description: &'static str,
}

/// A plan under construction.
struct Builder {
    plan: Plan,
    /// The digits of the variant that have not been used yet.
    variant: u64,
    random: Random,
}

macro_rules! list_scenarios {
    ($($name:literal, $variant_count:literal, $edit_plan:path, $description:literal;)*) => {
        &[$(Scenario {
            name: $name,
            variant_count: $variant_count,
            edit_plan: $edit_plan,
            description: $description,
        }),*]
    };
}

pub(crate) static SCENARIOS: &[Scenario] = list_scenarios! {
    "planned", 1, drains::drain_and_restart, "No fault: drain, SIGKILL at safe to stop, restart";
    "source-terminated", 1, drains::terminate_source, "No fault: SIGTERM, which closes what no peer takes";
    "starved-target", 1, drains::starve_target, "The only target runs a quarter of the time";
    "slow-peer-link", 1, drains::limit_peer_link, "The link to the only target carries 100 Mbit/s";
    "lossy-peer-link", 2, drains::lose_peer_packets, "The link to the only target loses 1% or 10%";
    "late-peer-link", 1, drains::delay_peer_link, "The first TCP connection to the only target times out";
    "routing-lag", 1, drains::delay_routing, "Routers apply changes 2 s late";
    "backed-up-queue", 2, drains::back_up_transmit_queue, "A rate-limited qdisc holds the source's replies";
    "unresolved-neighbor", 1, drains::unresolve_neighbor, "Replies of the source wait in its kernel for an ARP answer";
    "chained-handoffs", 2, drains::chain_handoffs, "A to B to C, or A to B to A, with retirements lost";
    "simultaneous-drains", 2, drains::drain_simultaneously, "Two or three nodes drain at once";
    "peers-full", 1, drains::fill_peers, "No peer has room, so the drain is refused";
    "target-misconfigured", 2, unfit_targets::misconfigure_target, "A target has another service address or connection ID key";
    "target-replies-dropped", 1, unfit_targets::drop_target_replies, "A firewall drops the replies of a target";
    "router-killed", 2, drains::kill_router, "The only router, or one of two, is killed and restarted";
    "connection-churn", 1, drains::churn_connections, "Handshakes and closes race the drain";
    "open-handshakes", 1, at_steps::move_handshakes, "Open handshakes move, and a tenth are abandoned";
    "bulk-beside-voice", 1, drains::add_bulk_transfers, "Large transfers and slow readers move beside voice";
    "unreachable-clients", 2, drains::disconnect_clients, "Clients return with old IDs after the source's power-off";
    "connector-paused", 1, drains::pause_connector, "SIGSTOP of the gateway's connector for 1 s";
    "connector-handover", 1, handovers::hand_over_connector, "The connector moves to a new process twice during the drain";
    "former-owner-crashes", 3, crashes::crash_former_owner, "A node crashes and restarts while clients use its old IDs, and their owner runs, pauses or is cut off";
    "node-upgrade", 1, upgrades::upgrade_node, "No fault: the node hands over to a new process on its machine";
    "node-upgrade-killed", 42, upgrades::kill_process, "SIGKILL of the old or the new process at each step of that";
    "node-upgrade-paused", 84, upgrades::pause_process, "SIGSTOP of the old or the new process at each step of that";
    "random-faults", 16, random::inject_random_faults, "Up to three faults of any kind, at random times";
    "takeover", 12, takeovers::fail_node, "With replication, a node crashes, loses power, pauses or is cut off: alone, or as a drain's source or target";
    "witness-killed", 1, takeovers::kill_witness, "With replication, a router restarts, and then a node crashes";
    "source-paused", 24, at_steps::pause_source, "SIGSTOP of the source at each step, racing key updates";
    "source-killed", 8, at_steps::kill_source, "SIGKILL of the source at each step";
    "target-fails-before-ready", 6, at_steps::fail_target_before_ready, "The target dies, pauses or is cut off before READY";
    "target-paused", 18, at_steps::pause_target, "SIGSTOP of the target at each step";
    "target-killed", 6, at_steps::kill_target, "SIGKILL of the target at each step, and a restart";
    "copy-interrupted", 6, at_steps::interrupt_copy, "A pause, a cut link or SIGKILL while a large connection is copied";
    "target-terminated", 1, at_steps::terminate_target, "SIGTERM of the target just after READY";
    "peer-link-cut", 36, at_steps::cut_peer_link, "The peer link is cut at each step, in each direction or both";
    "connector-handover-paused", 32, handovers::pause_process, "SIGSTOP of the old or the new connector at each step, for 0.4 or 1.4 s";
    "connector-handover-killed", 16, handovers::kill_process, "SIGKILL of the old or the new connector at each step";
    "handshake-faults", 42, at_steps::fail_among_handshakes, "A pause, SIGKILL or isolation at each step, while handshakes move";
    "node-isolated", 12, at_steps::isolate_node, "Source or target is cut off from everything at each step";
};

pub(crate) fn find_scenario(name: &str) -> Result<&'static Scenario, &'static str> {
    let scenario = SCENARIOS.iter().find(|scenario| scenario.name == name);
    scenario.ok_or("no such scenario; `quic-handoff chaos list` names them")
}

impl Scenario {
    /// Whether this build has the failpoints that the scenario needs.
    pub fn is_supported(&self) -> bool {
        cfg!(feature = "failpoints") || !self.create_plan(0, Load::DEFAULT).needs_failpoints()
    }

    pub fn create_plan(&self, seed: u64, load: Load) -> Plan {
        let mut random = Random::seed_from_u64(seed);
        let connection_count = load.connections as usize;
        // Large trials keep about the same total rate of key updates and handshakes as small ones.
        let dilution = load.connections.div_ceil(2000);
        let cipher_suites = ["aes-128-gcm", "aes-256-gcm", "chacha20-poly1305"];
        let plan = Plan {
            seed,
            connection_count,
            traffic: Traffic {
                classes: include_str!("../../workloads/mixed.toml"),
                rate_scale: load.rate_scale,
                idle_timeout: milliseconds(5000),
                keep_alive_interval: milliseconds(1000),
                key_update_interval: milliseconds(1500) * dilution,
                mean_lifetime: milliseconds(30_000) * dilution,
                abandoned_handshakes: 0.0,
                cipher_suite: cipher_suites[random.random_range(0..cipher_suites.len())],
            },
            worker_count: random
                .random_range(1..=2)
                .max(connection_count.div_ceil(MAX_CONNECTIONS_PER_WORKER)),
            router_count: random.random_range(1..=2),
            routing_lag: milliseconds(random.random_range(0..=500)),
            peer_capacity: None,
            unfit_target: None,
            peak_event_cost_us: None,
            fits_load: load.fit_load,
            uses_fast_path: load.fast_path,
            uses_replication: load.replication,
            uses_gateway: load.gateway,
            uses_rooms: false,
            scripts: Vec::new(),
        };
        let mut builder = Builder {
            plan,
            variant: seed % self.variant_count,
            random,
        };
        (self.edit_plan)(&mut builder);
        if load.rooms && !builder.plan.uses_gateway {
            builder.plan.enable_rooms();
        }
        if load.peak {
            builder.plan.raise_to_peak(load.event_cost_us);
        }
        builder.plan
    }
}

impl Builder {
    /// Selects by the variant, so that consecutive seeds cover every combination of options.
    fn select_variant<T: Clone>(&mut self, options: &[T]) -> T {
        let index = self.variant % options.len() as u64;
        self.variant /= options.len() as u64;
        options[index as usize].clone()
    }

    fn select_randomly<T: Clone>(&mut self, options: &[T]) -> T {
        options
            .choose(&mut self.random)
            .expect("there are options")
            .clone()
    }

    fn add_script(&mut self, server_id: u16, actions: impl Into<Vec<NodeAction>>) {
        self.plan
            .scripts
            .push(Script::Node(server_id, actions.into()));
    }

    /// Drains a node after `delay`, and kills it as soon as it reports safe to stop.
    fn add_drain(
        &mut self,
        server_id: u16,
        delay: Duration,
        targets: &[u16],
        expected: DrainOutcome,
    ) {
        let targets = targets.to_vec();
        let drain = NodeAction::Drain { targets, expected };
        self.add_script(
            server_id,
            [NodeAction::Wait(delay), drain, NodeAction::PowerOff],
        );
    }

    fn add_source_drain(&mut self, targets: &[u16]) {
        self.add_drain(SOURCE, DRAIN_DELAY, targets, DrainOutcome::SafeToStop);
    }

    /// Makes the drain's script go on to start the source again.
    fn restart_source_after_drain(&mut self) {
        if let Some(Script::Node(SOURCE, actions)) = self.plan.scripts.last_mut() {
            actions.push(NodeAction::Start);
        }
    }

    /// About the time in which the source's connections move, generously.
    fn estimate_drain_time(&self) -> Duration {
        milliseconds(50 + self.plan.connection_count as u64 / 10)
    }
}

#[cfg(test)]
mod tests {
    use quic_handoff_load::Workload;

    use super::*;

    #[test]
    fn every_variant_has_a_valid_workload_and_is_reproducible() {
        let load = Load::DEFAULT;
        for scenario in SCENARIOS {
            for seed in 0..scenario.variant_count {
                let plan = scenario.create_plan(seed, load);
                Workload::parse(&plan.format_workload()).unwrap();
                assert_eq!(
                    format!("{plan:?}"),
                    format!("{:?}", scenario.create_plan(seed, load))
                );
            }
        }
    }
}
