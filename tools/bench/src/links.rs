//! The runs on slow and on long links between nodes.

use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_cluster::{VethNetwork, run_script};
use quic_handoff_load::Workload;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::delay_line::{DelayLine, ROUTING_TABLE};
use crate::{Scenario, ScenarioReport, run_scenario};

const LINK_QDISC: &str = "tbf rate 1gbit burst 128kb latency 50ms";
const PEER_ROUND_TRIP: Duration = Duration::from_millis(30);
const PEER_LOSS_RATE: f64 = 0.001;
/// One thread is saturated by a drain at the full rate, and then adds 8 ms to each packet.
const DELAY_THREAD_COUNT: usize = 3;

/// Runs the `downloads` workload, with a 1 Gbit/s link for each node.
pub(crate) fn run_downloads(scenario: &Scenario) -> Result<ScenarioReport> {
    let scenario = Scenario {
        workload: Workload::load_by_name("downloads")?,
        ..scenario.clone()
    };
    let network = get_network(&scenario)?;
    let run_on_nodes = |script: &str| {
        list_nodes(&scenario).try_for_each(|index| network.run_script(index, script))
    };
    run_on_nodes(&format!("tc qdisc replace dev uplink root {LINK_QDISC}"))?;
    let report = run_scenario(&scenario, crate::create_directory()?.path(), &mut |_| {});
    run_on_nodes("tc qdisc delete dev uplink root")?;
    report
}

/// Runs `scenario` with 30 ms and 0.1% loss between any two nodes.
pub(crate) fn run_distant_peers(scenario: &Scenario) -> Result<ScenarioReport> {
    // The delay line takes some of the generator's cores.
    let scenario = &Scenario {
        generator_threads: (scenario
            .generator_threads
            .saturating_sub(DELAY_THREAD_COUNT * usize::from(scenario.pins_threads)))
        .max(1),
        ..scenario.clone()
    };
    let network = get_network(scenario)?;
    let mut random = StdRng::seed_from_u64(scenario.seed);
    let _delay_line = DelayLine::start([(); DELAY_THREAD_COUNT].map(|()| {
        let mut random = StdRng::from_rng(&mut random);
        move |now, _| (!random.random_bool(PEER_LOSS_RATE)).then_some(now + PEER_ROUND_TRIP / 2)
    }))?;
    let change_routes = |verb: &str| {
        for peer in list_nodes(scenario) {
            let address = VethNetwork::get_member_ip(peer);
            run_script(&format!(
                "ip rule {verb} iif site to {address} lookup {ROUTING_TABLE}"
            ))?;
            for index in list_nodes(scenario).filter(|&index| index != peer) {
                network.run_script(index, &format!("ip route {verb} {address} via 10.9.0.1"))?;
            }
        }
        anyhow::Ok(())
    };
    change_routes("add")?;
    let report = run_scenario(scenario, crate::create_directory()?.path(), &mut |_| {});
    change_routes("delete")?;
    report
}

fn get_network(scenario: &Scenario) -> Result<&VethNetwork> {
    (scenario.site.network.as_deref()).context("the downloads and distant-peers parts need --veth")
}

/// The nodes' indices among the network's members.
fn list_nodes(scenario: &Scenario) -> std::ops::RangeInclusive<usize> {
    let first = scenario.site.router_workers.min(1);
    first..=first + scenario.peer_count
}
