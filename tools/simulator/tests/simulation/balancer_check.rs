//! Clients that fall silent when the balancer leaves the source: its fault, or their own outage.

use quic_handoff_admin::DrainPhase;
use quic_handoff_simulator::{Action, Direction, Ingress, Scenario, Trigger, run_scenario};

use crate::client_paths::{create_scenario, create_workload};
use crate::{START, millis, run_passing};

/// The drain starts after 1 s.
fn create_ecmp_drain(seed: u64, node_count: u16, rtt_ms: u32, lag_ms: u64) -> Scenario {
    let mut scenario = create_scenario(seed, Ingress::Ecmp, node_count);
    (scenario.workload, scenario.routing_lag) = (create_workload(rtt_ms), millis(lag_ms));
    scenario.actions[0].0 = Trigger::Time(millis(1_000));
    scenario
}

#[track_caller]
fn assert_refusal_names(scenario: &Scenario, expected: &str) {
    let progress = run_scenario(scenario).drains.remove(0).progress;
    assert_eq!(progress.phase, DrainPhase::Refused, "{progress:?}");
    assert!(progress.reasons[0].contains(expected), "{progress:?}");
}

#[test]
fn drain_is_refused_if_the_balancer_leaves_early_for_a_blocked_node() {
    for (node_count, rtt_ms, lag_ms) in [(2, 200, 0), (3, 50, 0), (3, 850, 300), (6, 200, 50)] {
        let mut scenario = create_ecmp_drain(0, node_count, rtt_ms, lag_ms);
        scenario.add_action(START, Action::BlockServiceAddress(2));
        assert_refusal_names(&scenario, "service address of node 2;");
    }
}

/// A fifth of the sample is silent, which an outage of the clients could also explain.
#[test]
fn drain_is_refused_if_the_balancer_leaves_late_for_one_blocked_node_of_five() {
    let mut scenario = create_ecmp_drain(0, 6, 20, 1_500);
    let block = Action::BlockServiceAddress(2).delay_by(millis(500));
    scenario.add_action(Trigger::Emptied(1), block);
    assert_refusal_names(&scenario, "service address of node 2;");
}

#[test]
fn closed_connections_in_the_sample_are_replaced() {
    for seed in 0..4 {
        let mut scenario = create_ecmp_drain(seed, 2, 20, 1_500);
        (scenario.client_count, scenario.worker_count) = (100, 1);
        let close = Action::Close {
            clients: 4..100,
            is_graceful: false,
        };
        scenario.add_action(Trigger::Emptied(1), close.delay_by(millis(200)));
        let block = Action::BlockServiceAddress(2).delay_by(millis(500));
        scenario.add_action(Trigger::Emptied(1), block);
        assert_refusal_names(&scenario, "4 of 4 clients");
    }
}

#[test]
fn outage_of_clients_before_they_confirm_refuses_no_drain() {
    for (node_count, silent_count) in [(2, 60), (3, 60), (3, 30)] {
        for start_ms in [0, 950, 1_020, 1_100] {
            let mut scenario = create_ecmp_drain(0, node_count, 200, 50);
            let cut = Action::CutClients {
                clients: 0..silent_count,
                direction: Direction::Both,
                duration: millis(4_000),
                rebinds: false,
            };
            scenario.add_action(Trigger::Time(millis(start_ms)), cut);
            let progress = run_passing(&scenario).drains.remove(0).progress;
            assert_eq!(
                progress.phase,
                DrainPhase::SafeToStop,
                "{silent_count} clients from {start_ms} ms: {progress:?}"
            );
        }
    }
}

/// The drain starts after 3 s, in which no client has sent anything, and the balancer leaves at once.
fn create_idle_drain() -> Scenario {
    let mut scenario = create_ecmp_drain(0, 3, 200, 0);
    scenario.workload.classes[0].echo.as_mut().unwrap().rate_hz = 0.001;
    let connection = &mut scenario.workload.connection;
    (connection.idle_timeout, connection.keep_alive_interval) = (millis(30_000), millis(15_000));
    scenario.actions[0].0 = Trigger::Time(millis(3_000));
    scenario
}

#[test]
#[should_panic(expected = "clients that had vanished refused a healthy drain")]
fn known_issue_idle_clients_that_vanished_earlier_refuse_a_drain_beside_an_unused_node() {
    let mut scenario = create_idle_drain();
    let cut = Action::CutClients {
        clients: 0..24,
        direction: Direction::Both,
        duration: millis(12_000),
        rebinds: false,
    };
    (scenario.add_action(START, Action::RemoveFromBalancer(2)))
        .add_action(Trigger::Time(millis(1_000)), cut);
    let progress = run_scenario(&scenario).drains.remove(0).progress;
    assert_eq!(
        (progress.phase, progress.unconfirmed),
        (DrainPhase::SafeToStop, 24),
        "clients that had vanished refused a healthy drain: {progress:?}"
    );
}

/// Every node sees the same as in the previous test.
#[test]
fn idle_clients_that_the_balancer_cuts_off_before_they_confirm_fail_its_check() {
    let mut scenario = create_idle_drain();
    scenario.add_action(START, Action::BlockServiceAddress(2));
    let progress = run_scenario(&scenario).drains.remove(0).progress;
    assert!(progress.unconfirmed > 15, "{progress:?}");
    assert!(
        progress.phase != DrainPhase::SafeToStop,
        "a drain whose idle clients the balancer has cut off is safe to stop"
    );
}
