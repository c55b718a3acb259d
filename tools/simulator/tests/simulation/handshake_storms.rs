//! More handshakes at once than the nodes have CPU time for.

use quic_handoff_simulator::Member;

use super::overload::{
    DRAIN_TIME, count_handshake_timeouts, create_site, slow_down_node, starve_node,
};
use super::*;

/// One of three nodes with `client_count` clients crashes, and 140 further clients connect.
fn count_handshake_timeouts_after_crash(seed: u64, client_count: usize) -> usize {
    let mut scenario = create_site(seed, 3, client_count);
    scenario.is_concentrated = false;
    let crash = Action::Kill {
        member: Member::Node(1),
        restart_after: Some(millis(8_000)),
    };
    scenario.add_action(DRAIN_TIME, crash);
    for delay in [millis(1_000), millis(3_000)] {
        scenario.add_action(DRAIN_TIME, Action::Connect(70).delay_by(delay));
    }
    count_handshake_timeouts(&run_scenario(&scenario))
}

/// The two survivors have CPU time for about two thirds of the clients.
#[test]
fn handshakes_complete_or_are_refused_after_a_crash_at_peak() {
    assert_eq!(count_handshake_timeouts_after_crash(0, 210), 0);
}

/// The new clients themselves overload the survivors.
#[test]
fn handshakes_complete_or_are_refused_while_an_overload_begins() {
    for seed in 0..8 {
        let timeout_count = count_handshake_timeouts_after_crash(seed, 150);
        assert_eq!(timeout_count, 0, "seed {seed}");
    }
}

/// `client_count` mostly idle clients connect at once to three nodes with `core_percents` of a core.
/// Returns how many were served, and how many timed out.
fn run_storm(client_count: usize, core_percents: [u32; 3]) -> (usize, usize) {
    let text = r#"
        [connection]
        idle_timeout = "10s"
        keep_alive_interval = "4s"

        [[class]]
        name = "lobby"
        rtt_ms = [10, 60]
        echo = { rate_hz = 0.02, request_bytes = 100, response_bytes = 100 }
    "#;
    let mut scenario = Scenario::new(0, Workload::parse(text).unwrap(), 3);
    // Ten times the real costs, so that a tenth of the clients makes the same storm.
    (scenario.node_count, scenario.handshake_cost) = (3, millis(2));
    (scenario.is_concentrated, scenario.min_duration) = (false, millis(13_000));
    for (node, percent) in (1..).zip(core_percents) {
        scenario.add_action(START, slow_down_node(node, 30));
        scenario.add_action(START, starve_node(node, percent));
    }
    scenario.add_action(DRAIN_TIME, Action::Connect(client_count));
    let outcome = run_scenario(&scenario);
    let served = (outcome.clients[3..].iter()).filter(|client| !client.owners.is_empty());
    (served.count(), count_handshake_timeouts(&outcome))
}

/// The nodes have time for about 300 handshakes a second.
#[test]
fn storm_that_fits_the_cpu_time_is_served_completely() {
    assert_eq!(run_storm(1_800, [20, 20, 20]), (1_800, 0));
}

#[test]
fn slow_node_forwards_its_excess_of_a_storm() {
    assert_eq!(run_storm(1_500, [8, 26, 26]), (1_500, 0));
}

#[test]
fn excess_of_a_storm_is_refused_and_the_rest_is_served() {
    let (served_count, timeout_count) = run_storm(3_000, [20, 20, 20]);
    assert!(served_count >= 2_000, "{served_count}");
    assert_eq!(timeout_count, 0);
}
