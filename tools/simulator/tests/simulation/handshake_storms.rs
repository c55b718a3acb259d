//! More handshakes at once than the nodes have CPU time for.

use quic_handoff_simulator::{Ingress, Member};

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

fn create_workload(rate_hz: f64) -> Workload {
    let text = format!(
        r#"
        [connection]
        idle_timeout = "10s"
        keep_alive_interval = "4s"

        [[class]]
        name = "echo"
        rtt_ms = [10, 60]
        echo = {{ rate_hz = {rate_hz:?}, request_bytes = 100, response_bytes = 100 }}
    "#
    );
    Workload::parse(&text).unwrap()
}

/// `storm_size` mostly idle clients connect at once to nodes that have `player_count` busy ones. The
/// costs are ten times the real ones, so that a tenth of the clients makes the same storm.
fn create_storm(node_count: u16, player_count: usize, storm_size: usize) -> Scenario {
    let mut scenario = Scenario::new(0, create_workload(100.0), player_count);
    scenario.later_workload = Some(create_workload(0.02));
    (scenario.node_count, scenario.handshake_cost) = (node_count, millis(2));
    (scenario.is_concentrated, scenario.min_duration) = (false, millis(12_000));
    for node in 1..=node_count {
        scenario.add_action(START, slow_down_node(node, 30));
    }
    scenario.add_action(DRAIN_TIME, Action::Connect(storm_size));
    scenario
}

/// How many clients of the storm were served, and how many timed out.
fn count_outcomes(scenario: &Scenario, outcome: &Outcome) -> (usize, usize) {
    let storm = outcome.clients[scenario.client_count..].iter();
    let served = storm.filter(|client| !client.owners.is_empty());
    (served.count(), count_handshake_timeouts(outcome))
}

/// Three nodes without players, which have `core_percents` of a core.
fn run_storm(storm_size: usize, core_percents: [u32; 3]) -> (usize, usize) {
    let mut scenario = create_storm(3, 1, storm_size);
    scenario.workload = create_workload(0.02);
    for (node, percent) in (1..).zip(core_percents) {
        scenario.add_action(START, starve_node(node, percent));
    }
    count_outcomes(&scenario, &run_scenario(&scenario))
}

#[test]
fn storm_takes_the_idle_time_of_a_busy_node_and_hardly_delays_its_players() {
    let mut scenario = create_storm(1, 110, 600);
    (scenario.ingress, scenario.checks_histories) = (Ingress::Direct, false);
    let outcome = run_scenario(&scenario);
    assert_eq!(count_outcomes(&scenario, &outcome), (600, 0));
    let stalls = outcome.clients[..110].iter().map(|it| it.stall.unwrap());
    let max_stall = stalls.max().unwrap();
    assert!(max_stall < millis(100), "{max_stall:?}");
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

#[test]
fn storm_that_fits_the_cpu_time_is_served_completely() {
    assert_eq!(run_storm(1_800, [20, 20, 20]), (1_800, 0));
}
