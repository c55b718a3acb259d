//! Drains between nodes whose CPU time is scarce.

use quic_handoff_simulator::Ingress;

use super::*;

/// With [`COST`], these clients keep about 65% of a core busy.
const CLIENT_COUNT: usize = 50;
const COST: Duration = Duration::from_micros(60);
const DRAIN_TIME: Trigger = Trigger::Time(millis(1_000));

fn create_costly_site(node_count: u16, client_count: usize) -> Scenario {
    let mut scenario = Scenario::new(1, create_echo_workload(), client_count);
    (scenario.node_count, scenario.routing_lag) = (node_count, millis(500));
    scenario.ingress = Ingress::Direct;
    for node in 1..=node_count {
        scenario.add_action(START, Action::SlowDown { node, cost: COST });
    }
    scenario
        .add_action(DRAIN_TIME, Action::drain(1))
        .add_action(Trigger::SafeToStop(1), Action::kill(1));
    scenario
}

#[test]
fn drain_that_would_overload_the_peer_is_refused_before_anything_moves() {
    let mut scenario = create_costly_site(2, 2 * CLIENT_COUNT);
    (scenario.is_concentrated, scenario.allows_refusal) = (false, true);
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!((progress.phase, progress.moved), (DrainPhase::Refused, 0));
    assert!(progress.reasons[1].contains("CPU time"), "{progress:?}");
    assert!(compute_max_stall(&outcome) < millis(10));
}

#[test]
fn same_drain_succeeds_with_a_second_peer() {
    let mut scenario = create_costly_site(3, 2 * CLIENT_COUNT);
    scenario.is_concentrated = false;
    let outcome = run_lossless(&scenario);
    assert!(compute_max_stall(&outcome) < millis(20));
}

/// The clients keep 79% and 89% of a core busy.
#[test]
fn busy_node_drains_to_an_identical_empty_one() {
    for client_count in [61, 68] {
        let outcome = run_lossless(&create_costly_site(2, client_count));
        let (progress, stall) = (&outcome.drains[0].progress, compute_max_stall(&outcome));
        assert!(progress.returned == 0 && stall < millis(50), "{stall:?}");
    }
}

/// Node 2 becomes `factor` times slower, `delay_ms` after the drain's start.
fn create_slowing_target(seed: u64, factor: u32, delay_ms: u64) -> Scenario {
    let mut scenario = create_costly_site(3, CLIENT_COUNT);
    (scenario.seed, scenario.routing_lag) = (seed, millis(1_000));
    let (node, cost) = (2, factor * COST);
    let slow_down = Action::SlowDown { node, cost }.delay_by(millis(delay_ms));
    scenario.add_action(DRAIN_TIME, slow_down);
    scenario
}

/// No estimate can foresee that, but the first load sample shows it.
#[test]
fn target_that_is_five_times_slower_than_estimated_stalls_no_client_for_long() {
    for seed in 0..3 {
        let stall = compute_max_stall(&run_lossless(&create_slowing_target(seed, 5, 0)));
        assert!(stall < millis(150), "seed {seed}: {stall:?}");
    }
}

#[test]
fn connections_move_back_from_a_target_that_falls_behind() {
    let outcome = run_lossless(&create_slowing_target(1, 4, 500));
    assert!(outcome.drains[0].progress.returned > 0);
}

/// In about a quarter of the seeds, the first load sample comes before the target has too many.
#[test]
fn connections_move_back_from_a_target_that_is_slow_from_the_start() {
    let has_returns = |&seed: &u64| {
        run_lossless(&create_slowing_target(seed, 5, 0)).drains[0]
            .progress
            .returned
            > 0
    };
    let seeds = Vec::from_iter((0..8).filter(has_returns));
    assert!(seeds.len() >= 3, "only the seeds {seeds:?} had returns");
}
