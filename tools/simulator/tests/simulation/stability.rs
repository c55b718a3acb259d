//! A site with 30% of spare capacity returns to its usual traffic after a fault.

use std::ops::Range;

use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Bottleneck, LinkConditions, Outcome, Scenario, TrafficSample, Trigger, run_scenario,
};

use crate::millis;

const WORKLOAD: &str = r#"
    [connection]
    idle_timeout = "15s"
    keep_alive_interval = "5s"
    [[class]]
    name = "lobby"
    share = 99
    rtt_ms = [10, 100]
    echo = { rate_hz = 0.2, poisson = true, request_bytes = [50, 200], response_bytes = [200, 2000] }
    [[class]]
    name = "player"
    share = 1
    rtt_ms = [10, 60]
    echo = { rate_hz = 20, request_bytes = [40, 90], response_bytes = [150, 500] }
"#;

/// Keep-alives have begun by then, and the capacity is not limited yet.
const USUAL_SECONDS: Range<usize> = 5..8;
const FAULT_TIME: Trigger = Trigger::Time(millis(9_000));
/// From 8 s after a fault of 1 s. With no wasted packet, the backlog of an outage takes 3.3 s.
const RECOVERED_SECONDS: Range<usize> = 18..21;

fn create_site(
    (node_count, router_count, client_count): (u16, u8, usize),
    bottleneck: Bottleneck,
    queue_ms: u64,
) -> Scenario {
    let mut scenario = Scenario::new(0, Workload::parse(WORKLOAD).unwrap(), client_count);
    (scenario.node_count, scenario.router_count) = (node_count, router_count);
    (scenario.is_concentrated, scenario.checks_histories) = (false, false);
    scenario.min_duration = millis(1000 * RECOVERED_SECONDS.end as u64);
    let limit = Action::LimitCapacity {
        bottleneck,
        percent: 130,
        queue_time: millis(queue_ms),
    };
    scenario.add_action(
        Trigger::Time(millis(1000 * USUAL_SECONDS.end as u64)),
        limit,
    );
    scenario
}

fn create_outage() -> Action {
    Action::ImpairNetwork {
        conditions: LinkConditions::CUT,
        duration: millis(1000),
    }
}

#[track_caller]
fn run_recovering(scenario: &Scenario) -> Outcome {
    let outcome = run_scenario(scenario);
    let samples = &outcome.traffic.0;
    let compute_ratio = |get_count: fn(&TrafficSample) -> u64| {
        let sum = |seconds: Range<usize>| samples[seconds].iter().map(get_count).sum::<u64>();
        sum(RECOVERED_SECONDS) as f64 / sum(USUAL_SECONDS) as f64
    };
    let max_delay = (samples[RECOVERED_SECONDS].iter())
        .map(|it| it.max_delay)
        .max();
    let description = format!("{:?}\n{}", scenario.actions, outcome.traffic);
    println!("{description}");
    assert!(
        compute_ratio(TrafficSample::count_site_datagrams) <= 1.25
            && compute_ratio(TrafficSample::count_client_packets) <= 1.25
            && max_delay <= Some(millis(1000)),
        "the traffic has not returned to its usual level"
    );
    assert_eq!(outcome.invariant_violations, [""; 0]);
    outcome
}

fn assert_outage_is_harmless(mut scenario: Scenario) {
    let outcome = run_recovering(scenario.add_action(FAULT_TIME, create_outage()));
    assert_eq!(outcome.count_lost_connections(), 0);
}

#[test]
fn site_behind_a_policer_keeps_its_traffic_without_a_fault() {
    let outcome = run_recovering(&create_site((2, 2, 500), Bottleneck::Network, 300));
    assert_eq!(outcome.count_lost_connections(), 0);
}

#[test]
#[should_panic(expected = "the traffic has not returned to its usual level")]
fn known_issue_site_behind_a_policer_recovers_from_an_outage() {
    assert_outage_is_harmless(create_site((4, 4, 2000), Bottleneck::Network, 100));
}

#[test]
#[ignore = "needs minutes of CPU time"]
fn site_of_400_nodes_and_80_routers_recovers_from_an_outage() {
    let mut scenario = create_site((400, 80, 60_000), Bottleneck::Interfaces, 100);
    scenario.has_router_nat = true;
    assert_outage_is_harmless(scenario);
}
