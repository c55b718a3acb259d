//! Moves between the workers of one large node.

use quic_handoff_simulator::{Ingress, generate_scenario};

use super::*;

/// The clients of [`create_large_node`] then keep about 0.8 cores busy.
const COST: Duration = Duration::from_micros(60);

/// Node 1 starts to concentrate its connections after 1 s.
fn create_large_node(seed: u64, ingress: Ingress) -> Scenario {
    let mut scenario = Scenario::new(seed, create_echo_workload(), 64);
    (scenario.node_count, scenario.worker_count) = (3, 8);
    (scenario.ingress, scenario.router_count) = (ingress, (ingress != Ingress::Ecmp).into());
    for node in 1..=3 {
        scenario.add_action(START, Action::SlowDown { node, cost: COST });
    }
    scenario
}

fn set_cost_at(scenario: &mut Scenario, time_ms: u64, cost: Duration) {
    scenario.add_action(
        Trigger::Time(millis(time_ms)),
        Action::SlowDown { node: 1, cost },
    );
}

fn count_freezes(outcome: &Outcome) -> usize {
    outcome.log.matches("reaches frozen").count()
}

#[test]
fn connections_concentrate_only_if_their_packets_follow_the_id() {
    for (ingress, expects_moves) in [(Ingress::Relay, true), (Ingress::Ecmp, false)] {
        let mut scenario = create_large_node(1, ingress);
        set_cost_at(&mut scenario, 2_000, COST);
        let outcome = run_lossless(&scenario);
        assert_eq!(
            count_freezes(&outcome) > 0,
            expects_moves,
            "{}",
            outcome.log
        );
        assert!(
            compute_max_stall(&outcome) < millis(10),
            "{:?}",
            compute_max_stall(&outcome)
        );
    }
}

/// The two active workers would each need 1.6 cores. Each handoff message and forwarded packet
/// takes 240 µs too.
#[test]
fn connections_spread_again_when_their_load_quadruples() {
    let mut scenario = create_large_node(1, Ingress::Direct);
    set_cost_at(&mut scenario, 2_000, 4 * COST);
    set_cost_at(&mut scenario, 4_000, COST);
    let outcome = run_lossless(&scenario);
    let stall = compute_max_stall(&outcome);
    assert!(stall < millis(100), "stall of {stall:?}\n{}", outcome.log);
}

#[test]
fn drain_or_crash_during_the_concentration_keeps_the_guarantees() {
    for index in 0..8 {
        let time = Trigger::Time(millis(850 + 41 * index));
        let mut drain = create_large_node(index, Ingress::Relay);
        let mut crash = drain.clone();
        drain
            .add_action(time, Action::drain(1))
            .add_action(Trigger::SafeToStop(1), Action::kill(1));
        assert_stall_is_bounded(&drain, &run_lossless(&drain));
        run_passing(crash.add_action(time, Action::kill(1)));
    }
}

#[test]
fn drain_that_starts_at_any_step_of_a_local_move_loses_nothing() {
    for step in list_successful_steps() {
        let mut scenario = create_large_node(2, Ingress::Direct);
        set_cost_at(&mut scenario, 1_200, COST);
        scenario
            .add_action(
                Trigger::Step {
                    node: 1,
                    step,
                    skip_count: 0,
                },
                Action::drain(1),
            )
            .add_action(Trigger::SafeToStop(1), Action::kill(1));
        assert_stall_is_bounded(&scenario, &run_lossless(&scenario));
    }
}

/// The faults and drains of generated scenarios, on nodes whose load rises and falls meanwhile.
#[test]
fn generated_faults_during_local_moves_keep_the_guarantees() {
    for seed in 0..12 {
        let mut scenario = generate_scenario(seed);
        (scenario.worker_count, scenario.client_count) = (8, 64);
        (scenario.workload, scenario.is_concentrated) = (create_echo_workload(), true);
        for (trigger, _) in &mut scenario.actions {
            if let Trigger::Time(time) = trigger {
                *time += millis(900);
            }
        }
        for (time_ms, cost) in [(0, COST), (1_000, 3 * COST), (1_100, Duration::ZERO)] {
            set_cost_at(&mut scenario, time_ms, cost);
        }
        run_passing(&scenario);
    }
}

#[test]
fn connections_with_large_buffers_stay_on_their_workers() {
    let text = r#"
        [[class]]
        name = "download"
        rtt_ms = 100
        downlink_mbit_s = 8
        transfer = { request_bytes = 16, response_bytes = 4_000_000 }
    "#;
    let mut scenario = create_large_node(1, Ingress::Relay);
    (scenario.workload, scenario.client_count) = (Workload::parse(text).unwrap(), 8);
    set_cost_at(&mut scenario, 2_500, COST);
    // The downloads then complete without their rate limit, which empties the buffers.
    let log = run_lossless(&scenario).log;
    let (download_log, _) = log.split_once("clients finish").unwrap();
    assert!(!download_log.contains("reaches frozen"), "{log}");
}

#[test]
fn no_worker_is_filled_beyond_half_of_its_share_of_the_limit() {
    // Node 1 has no limit, so node 2 takes the clients. Each of its workers gets about 12.
    for (worker_share, expects_moves) in [(1_000, true), (14, false)] {
        let mut scenario = create_large_node(1, Ingress::Relay);
        (scenario.node_count, scenario.client_count) = (2, 0);
        scenario.peer_capacity = 8 * worker_share;
        scenario
            .add_action(START, Action::drain(1))
            .add_action(Trigger::SafeToStop(1), Action::Connect(96));
        set_cost_at(&mut scenario, 3_000, COST);
        let freeze_count = count_freezes(&run_lossless(&scenario));
        assert_eq!(freeze_count > 0, expects_moves, "{worker_share}");
    }
}

#[test]
fn saturated_target_keeps_arrivals_on_the_worker_that_a_recall_asks() {
    let mut scenario = create_large_node(1, Ingress::Direct);
    scenario.node_count = 2;
    scenario.actions.clear();
    let slow_down = Action::SlowDown {
        node: 2,
        cost: 10 * COST,
    };
    scenario
        .add_action(START, Action::drain(1))
        .add_action(Trigger::SafeToStop(1), slow_down);
    set_cost_at(&mut scenario, 3_000, Duration::ZERO);
    let log = run_passing(&scenario).log;
    assert_eq!(log.matches("node 2 reaches frozen").count(), 0);
}

#[test]
fn connections_of_a_cordoned_node_spread_when_their_load_quadruples() {
    let mut scenario = create_large_node(1, Ingress::Direct);
    scenario.add_action(Trigger::Time(millis(1_800)), Action::Cordon(1));
    set_cost_at(&mut scenario, 2_000, 4 * COST);
    set_cost_at(&mut scenario, 4_000, COST);
    let stall = compute_max_stall(&run_lossless(&scenario));
    assert!(stall < MAX_STALL, "stall of {stall:?}");
}
