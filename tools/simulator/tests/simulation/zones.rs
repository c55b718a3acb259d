//! A site of two zones, 30 ms apart. Nodes 1 to 3 and router 0 are in the one that is nearer to the clients.

use quic_handoff_simulator::{Ingress, Member, create_rooms_workload};

use super::*;

const CLIENT_COUNT: usize = 30;
const FIRST_ZONE: [Member; 4] = [
    Member::Node(1),
    Member::Node(2),
    Member::Node(3),
    Member::Router(0),
];

fn at_time(time_ms: u64) -> Trigger {
    Trigger::Time(millis(time_ms))
}

fn create_site(seed: u64, workload: Workload) -> Scenario {
    let mut scenario = Scenario::new(seed, workload, CLIENT_COUNT);
    (scenario.node_count, scenario.router_count) = (5, 2);
    (scenario.worker_count, scenario.is_concentrated) = (1 + (seed % 2) as u8, false);
    scenario.second_zone = vec![Member::Node(4), Member::Node(5), Member::Router(1)];
    scenario.zone_round_trip = millis(30);
    scenario
}

/// Besides players, it has clients that only listen, and clients that are silent throughout.
fn create_varied_workload() -> Workload {
    let text = r#"
        [connection]
        idle_timeout = "30s"
        keep_alive_interval = "0s"

        [[class]]
        name = "player"
        rtt_ms = [2, 40]
        echo = { rate_hz = 30, request_bytes = [40, 90], response_bytes = [150, 500] }

        [[class]]
        name = "listener"
        rtt_ms = [2, 40]
        ticks = { rate_hz = 20, bytes = 100 }

        [[class]]
        name = "idle"
        rtt_ms = [2, 40]
        echo = { rate_hz = 0.1, request_bytes = 50, response_bytes = 200 }
    "#;
    Workload::parse(text).unwrap()
}

/// Drains the first zone, powers it off for 2 s, and then drains the second into it.
fn add_evacuation(scenario: &mut Scenario) {
    let mut add_drains = |time_ms, nodes: &[u16], targets: &[u16]| {
        for &node in nodes {
            let targets = targets.into();
            scenario.add_action(at_time(time_ms), Action::Drain { node, targets });
        }
    };
    add_drains(1_500, &[1, 2, 3], &[4, 5]);
    add_drains(10_000, &[4, 5], &[1, 2, 3]);
    scenario.add_action(at_time(3_000), Action::DrainRouter(0));
    for member in FIRST_ZONE {
        let restart_after = Some(millis(2_000));
        let action = Action::Kill {
            member,
            restart_after,
        };
        scenario.add_action(at_time(6_000), action);
    }
}

fn count_moved(outcome: &Outcome, nodes: &[u16]) -> usize {
    let drains = outcome.drains.iter().filter(|it| nodes.contains(&it.node));
    drains.map(|it| it.progress.moved as usize).sum()
}

#[test]
fn drain_stays_in_its_zone() {
    let mut scenario = create_site(0, create_echo_workload());
    let outcome = run_lossless(scenario.add_action(at_time(500), Action::drain(1)));
    let targets = outcome.drains[0].progress.targets.iter();
    assert_eq!(Vec::from_iter(targets.map(|it| it.0)), [2, 3]);
}

#[test]
fn clients_and_drains_overflow_from_a_full_zone() {
    let mut scenario = create_site(0, create_echo_workload());
    scenario.second_zone = (2..=5)
        .map(Member::Node)
        .chain([Member::Router(1)])
        .collect();
    scenario.source_capacity = Some(10);
    let outcome = run_lossless(scenario.add_action(at_time(500), Action::drain(1)));
    assert!((8..=10).contains(&count_moved(&outcome, &[1])));
}

#[test]
fn evacuated_zone_is_powered_off_and_returns_without_a_loss_or_a_stall() {
    for (seed, ingress) in (0..).zip([Ingress::Relay, Ingress::Direct, Ingress::Relay]) {
        let mut scenario = create_site(seed, create_varied_workload());
        (scenario.ingress, scenario.routing_lag) = (ingress, millis(100 * seed));
        add_evacuation(&mut scenario);
        if seed == 2 {
            scenario.enable_replication();
        }
        let outcome = run_lossless(&scenario);
        assert_stall_is_bounded(&scenario, &outcome);
        assert!(outcome.log.contains("router 0 stops after its drain"));
        assert_eq!(count_moved(&outcome, &[1, 2, 3]), CLIENT_COUNT);
        assert_eq!(count_moved(&outcome, &[4, 5]), CLIENT_COUNT);
    }
}

/// Its seeds are in its own zone, and answer a round trip before the nodes that have the connections.
#[test]
fn returning_router_is_not_ready_until_it_has_heard_the_distant_nodes() {
    let mut scenario = create_site(0, quic_handoff_simulator::create_mixed_workload());
    add_evacuation(&mut scenario);
    assert!(compute_max_stall(&run_lossless(&scenario)) < millis(100));
}

#[test]
fn rooms_are_joined_throughout_an_evacuation() {
    for seed in 0..2 {
        let mut scenario = create_site(seed, create_rooms_workload());
        add_evacuation(&mut scenario);
        for client in run_lossless(&scenario).clients {
            assert_eq!(client.counters.failed_joins, 0);
        }
    }
}

/// About half of these seeds show it.
#[test]
#[should_panic(expected = "a room's message is late")]
fn known_issue_room_messages_are_late_if_a_join_overlaps_an_evacuation() {
    for seed in (5..240).step_by(10) {
        let mut scenario = create_site(seed, create_rooms_workload());
        scenario.routing_lag = Duration::ZERO;
        add_evacuation(&mut scenario);
        let stall = compute_max_stall(&run_lossless(&scenario));
        assert!(stall <= MAX_STALL, "a room's message is late by {stall:?}");
    }
}

/// Only a registry with a quorum evicts, and only then are the dead node's clients reset.
#[test]
fn registry_keeps_its_quorum_without_the_evacuated_zone() {
    let mut scenario = create_site(0, create_echo_workload());
    (scenario.node_count, scenario.eviction_timeout) = (6, Some(millis(2_000)));
    scenario.second_zone.push(Member::Node(6));
    for node in 1..=3 {
        let targets = vec![4];
        scenario.add_action(at_time(2_000), Action::Drain { node, targets });
        scenario.add_action(Trigger::SafeToStop(node), Action::kill(node));
    }
    scenario.add_action(at_time(6_000), Action::kill(4));
    scenario.min_duration = millis(10_000);
    for client in run_passing(&scenario).clients {
        let expected = quic_handoff_load::Outcome::Lost("reset by peer".into());
        assert_eq!(client.outcome, expected);
    }
}

#[test]
fn drained_router_takes_the_clients_again_when_the_last_other_one_fails() {
    let mut scenario = create_site(0, create_echo_workload());
    let crash = Action::Kill {
        member: Member::Router(1),
        restart_after: None,
    };
    scenario
        .add_action(at_time(500), Action::DrainRouter(0))
        .add_action(at_time(3_000), crash)
        .min_duration = millis(12_000);
    assert!(compute_max_stall(&run_lossless(&scenario)) < millis(3_000));
}

#[test]
#[ignore = "needs a release build to be quick"]
fn zone_of_15_000_connections_is_evacuated_within_the_limits() {
    let mut workload = Workload::reference().scale_rates(0.2).unwrap();
    workload.connection.mean_lifetime = None;
    let mut scenario = create_site(0, workload);
    (scenario.client_count, scenario.worker_count) = (15_000, 8);
    scenario.checks_histories = false;
    for node in 1..=3 {
        let targets = vec![4, 5];
        scenario.add_action(at_time(500), Action::Drain { node, targets });
        scenario.add_action(Trigger::SafeToStop(node), Action::kill(node));
    }
    let outcome = run_scenario(&scenario);
    assert_eq!(
        (
            outcome.count_lost_connections(),
            count_moved(&outcome, &[1, 2, 3])
        ),
        (0, 15_000)
    );
    for drain in &outcome.drains {
        println!("node {}: {}", drain.node, drain.progress);
        assert!(drain.progress.safe_to_stop_ms.unwrap() <= 10_000.0);
    }
    println!("stall {:?}", compute_max_stall(&outcome));
    assert_stall_is_bounded(&scenario, &outcome);
}
