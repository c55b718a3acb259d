//! Successive and simultaneous drains.

use quic_handoff_admin::DrainPhase;
use quic_handoff_handoff::Step;
use quic_handoff_simulator::{Action, Direction, Scenario, Trigger};

use crate::{
    START, assert_stall_is_bounded, at_step, client_paths, create_echo_workload, describe_run,
    millis, run_lossless, run_passing,
};

/// Moves four connections to node 2, and drops what two of the clients send meanwhile, which
/// includes their RETIRE_CONNECTION_ID frames.
fn create_first_hop(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, create_echo_workload(), 4);
    (scenario.node_count, scenario.worker_count) = (3, 1 + seed as u8 % 3);
    scenario.routing_lag = millis(100 * seed);
    scenario.add_action(
        START,
        Action::Drain {
            node: 1,
            targets: vec![2],
        },
    );
    let cut = Action::CutClients {
        clients: 0..2,
        direction: Direction::Outbound,
        duration: millis(1500),
        rebinds: false,
    };
    scenario.add_action(at_step(Step::Frozen), cut);
    scenario
}

#[test]
fn connections_move_from_a_to_b_to_c_with_retirements_lost() {
    for seed in 0..8 {
        let mut scenario = create_first_hop(seed);
        scenario.add_action(Trigger::Emptied(1), Action::drain(2));
        for node in [1, 2] {
            scenario.add_action(Trigger::SafeToStop(node), Action::kill(node));
        }
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.report.counts.owner_changes, 8);
        assert!(
            outcome
                .clients
                .iter()
                .all(|client| client.owners.last() == Some(&3))
        );
    }
}

#[test]
fn connections_move_from_a_to_b_and_back_with_retirements_lost() {
    for seed in 0..8 {
        let mut scenario = create_first_hop(seed);
        scenario.add_action(Trigger::Emptied(1), Action::Undrain(1));
        scenario.add_action(
            Trigger::Emptied(1),
            Action::Drain {
                node: 2,
                targets: vec![1],
            }
            .delay_by(millis(5)),
        );
        scenario.add_action(Trigger::SafeToStop(2), Action::kill(2));
        let outcome = run_passing(&scenario);
        assert_eq!(
            (outcome.unfired_count, outcome.count_lost_connections()),
            (0, 0)
        );
        assert_eq!(outcome.report.counts.owner_changes, 8);
    }
}

#[test]
fn three_nodes_drain_at_once_to_the_fourth() {
    for seed in 0..5 {
        let mut scenario = Scenario::new(seed, create_echo_workload(), 24);
        (
            scenario.node_count,
            scenario.worker_count,
            scenario.is_concentrated,
        ) = (4, 2, false);
        for node in 1..=3 {
            scenario
                .add_action(START, Action::drain(node))
                .add_action(Trigger::SafeToStop(node), Action::kill(node));
        }
        let outcome = run_lossless(&scenario);
        assert!(
            outcome
                .clients
                .iter()
                .all(|client| client.owners.last() == Some(&4))
        );
        assert_stall_is_bounded(&scenario, &outcome);
    }
}

#[test]
fn last_two_nodes_that_drain_at_once_do_not_both_leave() {
    let mut scenario = Scenario::new(0, create_echo_workload(), 8);
    (scenario.is_concentrated, scenario.allows_refusal) = (false, true);
    scenario
        .add_action(START, Action::drain(1))
        .add_action(START, Action::drain(2));
    let outcome = run_passing(&scenario);
    assert!(
        outcome
            .drains
            .iter()
            .any(|drain| drain.progress.phase == DrainPhase::Refused)
    );
    assert_eq!(outcome.count_lost_connections(), 0);
}

/// KB371 in a drain. Node 2 cannot reach one client, and its source has crashed. Node 3 takes it, and
/// drains to node 2 before the client has answered.
#[test]
fn connection_that_leaves_a_node_unconfirmed_does_not_stay_on_a_target_that_cannot_reach_it() {
    for (seed, rtt_ms) in [(0, 20), (1, 150), (2, 300)] {
        let mut scenario = Scenario::new(seed, client_paths::create_workload(rtt_ms), 6);
        (scenario.node_count, scenario.ingress) = (3, quic_handoff_simulator::Ingress::Direct);
        scenario.max_unreached_count = 1;
        scenario.workload.connection.idle_timeout = millis(15_000);
        let drain = |node| Action::Drain {
            node,
            targets: vec![2],
        };
        let arrival = Trigger::Step {
            node: 3,
            step: Step::Activated,
            skip_count: 0,
        };
        scenario
            .add_action(START, Action::DropReplies(2))
            .add_action(Trigger::Time(millis(100)), drain(1))
            .add_action(Trigger::Emptied(1), Action::kill(1).delay_by(millis(20)))
            .add_action(arrival, drain(3))
            .add_action(arrival, Action::Undrain(3).delay_by(millis(5_000)));
        (scenario.allows_refusal, scenario.min_duration) = (true, millis(12_000));
        // That client stalls for as long as it is on node 2.
        let outcome = quic_handoff_simulator::run_scenario(&scenario);
        let counts = (outcome.unfired_count, outcome.count_lost_connections());
        assert_eq!(counts, (0, 0), "{}", describe_run(&scenario, &outcome));
    }
}
