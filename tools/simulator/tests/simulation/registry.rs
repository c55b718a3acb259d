//! A site with a registry: evictions, rooms beside a silent node, and faults of the voters.

use std::time::Duration;

use quic_handoff_load::Outcome::{Completed, Lost};
use quic_handoff_simulator::{
    Action, Direction, DiskFault, Ingress, Member, Outcome, Scenario, Trigger,
    create_rooms_workload,
};
use quic_handoff_types::Random;
use rand::{RngExt, SeedableRng};

use crate::{create_echo_workload, describe_run, millis, run_lossless, run_passing};

const EVICTION_TIMEOUT: Duration = millis(2_000);

/// The registry has all of its voters by then.
fn after_start(delay_ms: u64) -> Trigger {
    Trigger::Time(millis(1_500 + delay_ms))
}

fn isolate_node(node: u16, duration: Duration) -> Action {
    Action::Partition {
        members: vec![Member::Node(node)],
        direction: Direction::Both,
        duration,
    }
}

fn create_rooms_site(seed: u64, node_count: u16) -> Scenario {
    let mut scenario = Scenario::new(seed, create_rooms_workload(), 16);
    (scenario.node_count, scenario.worker_count) = (node_count, 1 + (seed % 2) as u8);
    scenario
}

fn count_failed_joins(outcome: &Outcome) -> u64 {
    outcome
        .clients
        .iter()
        .map(|it| it.counters.failed_joins)
        .sum()
}

#[test]
fn clients_of_a_machine_without_power_are_reset_behind_any_ingress() {
    for ingress in [Ingress::Relay, Ingress::Direct, Ingress::Ecmp] {
        let mut scenario = Scenario::new(1, create_echo_workload(), 6);
        (scenario.ingress, scenario.node_count) = (ingress, 3);
        scenario.router_count = u8::from(ingress != Ingress::Ecmp);
        scenario.eviction_timeout = Some(EVICTION_TIMEOUT);
        scenario.min_duration = millis(1_500) + 2 * EVICTION_TIMEOUT;
        scenario.add_action(after_start(0), Action::kill(1));
        for client in run_passing(&scenario).clients {
            assert_eq!(client.outcome, Lost("reset by peer".into()), "{ingress:?}");
        }
    }
}

/// Node 3 has no client, but leads a third of the shards in each lane.
#[test]
fn rooms_are_created_and_joined_beside_a_silent_node() {
    for seed in 0..4 {
        let mut scenario = create_rooms_site(seed, 3);
        scenario.min_duration = millis(9_000);
        let outcome = run_lossless(scenario.add_action(after_start(0), Action::kill(3)));
        assert_eq!(count_failed_joins(&outcome), 0);
        for client in &outcome.clients {
            let periods = client.room_memberships.windows(2);
            let longest_join_us = periods
                .map(|it| it[1].period_us.0 - it[0].period_us.1)
                .max();
            assert!(longest_join_us.unwrap() < 500_000, "{longest_join_us:?}");
        }
    }
}

#[test]
#[should_panic(expected = "joins fail beside the silent node")]
fn known_issue_rooms_are_not_created_while_one_of_two_nodes_is_silent() {
    let mut scenario = create_rooms_site(0, 2);
    scenario.min_duration = millis(12_000);
    scenario.add_action(after_start(0), Action::kill(2));
    let outcome = quic_handoff_simulator::run_scenario(&scenario);
    assert_eq!(
        count_failed_joins(&outcome),
        0,
        "joins fail beside the silent node"
    );
}

#[test]
fn rooms_move_to_a_peer_that_has_started_beside_a_silent_node() {
    for seed in 0..4 {
        let mut scenario = create_rooms_site(seed, 3);
        scenario
            .workload
            .rooms
            .as_mut()
            .unwrap()
            .mean_membership_duration = None;
        let restart = Action::Kill {
            member: Member::Node(2),
            restart_after: Some(millis(50)),
        };
        scenario
            .add_action(after_start(0), isolate_node(3, millis(9_000)))
            .add_action(after_start(1_000), restart)
            .add_action(after_start(1_200), Action::Terminate(1));
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.drains[0].progress.moved, 16);
    }
}

/// Node 1 is a seed. It is evicted, or has drained, and never returns.
#[test]
fn rooms_start_after_all_nodes_restart_without_a_seed_that_has_left() {
    for is_drained in [false, true] {
        let mut scenario = create_rooms_site(1, 4);
        scenario.eviction_timeout = Some(EVICTION_TIMEOUT);
        match is_drained {
            true => scenario
                .add_action(after_start(0), Action::drain(1))
                .add_action(Trigger::SafeToStop(1), Action::kill(1)),
            false => scenario.add_action(after_start(0), Action::kill(1)),
        };
        for member in (2..=4).map(Member::Node) {
            let restart_after = Some(millis(50));
            let restart = Action::Kill {
                member,
                restart_after,
            };
            scenario.add_action(after_start(4_000), restart);
        }
        scenario.add_action(after_start(8_000), Action::Connect(16));
        scenario.min_duration = millis(16_000);
        for client in &run_passing(&scenario).clients[16..] {
            assert_eq!(
                (&client.outcome, client.counters.failed_joins),
                (&Completed, 0)
            );
            assert!(!client.room_memberships.is_empty());
        }
    }
}

#[test]
fn drain_succeeds_without_a_quorum() {
    let mut scenario = create_rooms_site(1, 5);
    scenario.eviction_timeout = Some(EVICTION_TIMEOUT);
    scenario
        .workload
        .rooms
        .as_mut()
        .unwrap()
        .mean_membership_duration = None;
    (3..=5).for_each(|node| _ = scenario.add_action(after_start(0), Action::kill(node)));
    let outcome = run_lossless(scenario.add_action(after_start(6_000), Action::drain(1)));
    assert_eq!(outcome.drains[0].progress.moved, 16);
}

/// Node 1 has every room, and is cut off. Later clients join the same names.
fn create_eviction_of_rooms() -> Scenario {
    let mut scenario = create_rooms_site(1, 3);
    scenario.eviction_timeout = Some(EVICTION_TIMEOUT);
    scenario
        .add_action(after_start(0), isolate_node(1, millis(6_000)))
        .add_action(after_start(2_500), Action::Connect(16));
    scenario
}

#[test]
fn rooms_of_an_evicted_node_stop_before_they_are_created_again() {
    let scenario = create_eviction_of_rooms();
    let outcome = run_passing(&scenario);
    assert!(outcome.log.contains("node 1 is evicted") && outcome.log.contains("Node(1) restarts"));
    assert!(
        outcome.clients[16..]
            .iter()
            .all(|it| it.outcome == Completed)
    );
    assert_eq!(count_failed_joins(&outcome), 0);
}

#[test]
#[cfg(debug_assertions)]
fn groups_that_outlast_the_lease_run_twice() {
    use quic_handoff_simulator::run_scenario;
    use quic_handoff_types::mutation::{Mutation, set_active_mutation};

    set_active_mutation(Some(Mutation::RunGroupsWithoutLease));
    assert!(
        run_scenario(&create_eviction_of_rooms())
            .to_string()
            .contains("G1")
    );
}

/// Kills, pauses and cuts off up to two members at a time, and damages the disks of the killed ones.
fn create_voter_faults(seed: u64, eviction_timeout: Option<Duration>) -> Scenario {
    let mut random = Random::seed_from_u64(seed);
    let mut scenario = create_rooms_site(seed, random.random_range(3..=6));
    (scenario.is_concentrated, scenario.eviction_timeout) = (false, eviction_timeout);
    scenario.workload.connection.idle_timeout = millis(30_000);
    for round in 0..3 {
        for offset_ms in [0, random.random_range(0..2_000)] {
            let node = random.random_range(1..=scenario.node_count);
            let (member, duration) = (Member::Node(node), millis(random.random_range(50..4_000)));
            let time_ms = round * 7_000 + offset_ms;
            let restart_after = Some(duration);
            let fault = match random.random_range(0..3) {
                0 => Action::Pause { member, duration },
                1 => isolate_node(node, duration),
                _ => Action::Kill {
                    member,
                    restart_after,
                },
            };
            scenario.add_action(after_start(time_ms), fault);
            if offset_ms == 0 {
                let faults = [
                    DiskFault::Erase,
                    DiskFault::RestoreFile,
                    DiskFault::RollBack,
                ];
                let damage = Action::DamageDisk(member, faults[random.random_range(0..3)]);
                scenario.add_action(after_start(time_ms + 1), damage);
            }
        }
        scenario.add_action(after_start(round * 7_000 + 3_000), Action::Connect(4));
    }
    scenario
}

/// The checker allows a reset only after a crash or an eviction of the connection's owner.
#[test]
fn faults_of_voters_run_no_room_twice_and_reset_no_live_connection() {
    let seed_count = std::env::var("REGISTRY_SEED_COUNT").map_or(4, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let scenario = create_voter_faults(seed, (seed % 2 == 1).then_some(EVICTION_TIMEOUT));
        let outcome = run_passing(&scenario);
        let has_outage = |(_, action): &(Trigger, Action)| match *action {
            Action::Pause { duration, .. } | Action::Partition { duration, .. } => {
                duration > millis(700)
            }
            _ => false,
        };
        assert!(
            !outcome.log.contains("is evicted") || scenario.actions.iter().any(has_outage),
            "{}",
            describe_run(&scenario, &outcome)
        );
    }
}

/// The clients still reach node 1, and their requests queue. Before the node learns of its eviction, a
/// handoff or an entry for its standby must not carry those out.
#[test]
fn rooms_without_a_lease_run_neither_for_a_handoff_nor_for_a_standby() {
    for (seed, has_replication) in [(0, false), (5, false), (8, false), (0, true)] {
        let mut scenario = create_rooms_site(seed, 6);
        (scenario.ingress, scenario.router_count) = (Ingress::Relay, 2);
        (scenario.eviction_timeout, scenario.has_replication) =
            (Some(EVICTION_TIMEOUT), has_replication);
        (scenario.allows_refusal, scenario.min_duration) = (true, millis(8_000));
        let partition = Action::Partition {
            members: vec![Member::Node(1), Member::Node(2), Member::Router(1)],
            direction: Direction::Both,
            duration: millis(4_200),
        };
        scenario
            .add_action(after_start(0), partition)
            .add_action(after_start(2_300), Action::Connect(16))
            .add_action(after_start(3_800), Action::drain(1));
        // A router that the standby cannot reach fences late, so P3 does not hold here.
        let outcome = quic_handoff_simulator::run_scenario(&scenario);
        assert!(outcome.log.contains("node 1 is evicted"));
        assert!(
            !outcome.to_string().contains("G1"),
            "{}",
            describe_run(&scenario, &outcome)
        );
    }
}
