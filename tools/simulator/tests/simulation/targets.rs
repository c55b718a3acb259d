//! Targets that refuse or fail.

use quic_handoff_admin::DrainPhase;
use quic_handoff_handoff::Step;
use quic_handoff_simulator::{Action, Direction, Member, Scenario, Trigger};

use crate::{
    START, assert_stall_is_bounded, at_step, create_drain, create_echo_workload, millis,
    run_lossless, run_passing,
};

const STEPS_BEFORE_READY: [Step; 5] = [
    Step::BeforeFreeze,
    Step::Frozen,
    Step::OfferSent,
    Step::OfferReceived,
    Step::Prepared,
];

fn assert_connections_stay_on_the_source(fault: &Action) {
    for (seed, step) in (0..).zip(STEPS_BEFORE_READY) {
        let mut scenario = Scenario::new(seed, create_echo_workload(), 4);
        scenario
            .add_action(START, Action::drain(1))
            .add_action(at_step(step), fault.clone());
        scenario.add_action(Trigger::Time(millis(1500)), Action::Undrain(1));
        let outcome = run_passing(&scenario);
        assert_eq!(
            (outcome.unfired_count, outcome.count_lost_connections()),
            (0, 0),
            "{step:?}"
        );
        assert!(
            outcome.clients.iter().all(|client| client.owners == [1]),
            "{step:?}"
        );
        assert_stall_is_bounded(&scenario, &outcome);
    }
}

#[test]
fn target_that_dies_before_ready_leaves_connections_on_the_source() {
    assert_connections_stay_on_the_source(&Action::kill(2));
}

#[test]
fn target_that_pauses_before_ready_leaves_connections_on_the_source() {
    assert_connections_stay_on_the_source(&Action::Pause {
        member: Member::Node(2),
        duration: millis(2000),
    });
}

#[test]
fn target_that_is_cut_off_before_ready_leaves_connections_on_the_source() {
    for direction in [Direction::Outbound, Direction::Both] {
        let members = vec![Member::Node(2)];
        assert_connections_stay_on_the_source(&Action::Partition {
            members,
            direction,
            duration: millis(2000),
        });
    }
}

#[test]
fn drain_continues_to_another_target_when_one_dies_before_ready() {
    for (seed, step) in (0..).zip(STEPS_BEFORE_READY) {
        let mut scenario = create_drain(seed, create_echo_workload(), 40);
        scenario.node_count = 3;
        scenario.add_action(at_step(step), Action::kill(2));
        let outcome = run_lossless(&scenario);
        assert!(
            outcome.clients.iter().all(|client| client.owners == [1, 3]),
            "{step:?}"
        );
    }
}

#[test]
fn target_that_fills_up_refuses_the_rest_which_stay_on_the_source() {
    let mut scenario = Scenario::new(0, create_echo_workload(), 6);
    scenario.peer_capacity = 6;
    scenario.allows_refusal = true;
    scenario.add_action(START, Action::drain(1));
    // These handshakes go to node 2, and take room after the plan was made.
    scenario.add_action(Trigger::Time(millis(1)), Action::Connect(3));
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert!(
        !progress.phase.is_success() && progress.remaining > 0,
        "{progress:?}"
    );
    assert!(
        outcome.clients[..6]
            .iter()
            .all(|client| client.outcome == quic_handoff_load::Outcome::Completed)
    );
    assert_stall_is_bounded(&scenario, &outcome);
}

#[test]
fn drain_is_refused_with_the_reason_when_all_peers_are_full() {
    let mut scenario = Scenario::new(0, create_echo_workload(), 8);
    scenario.node_count = 3;
    scenario.peer_capacity = 2;
    scenario.allows_refusal = true;
    scenario.add_action(START, Action::drain(1));
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(progress.phase, DrainPhase::Refused);
    assert!(
        progress.reasons[0].contains("room for 4 connections"),
        "{progress:?}"
    );
    assert_eq!(
        (
            outcome.count_lost_connections(),
            outcome.report.counts.owner_changes
        ),
        (0, 0)
    );
}

#[test]
fn target_that_gets_sigterm_just_after_ready_passes_the_connections_on() {
    for seed in 0..10 {
        let mut scenario = create_drain(seed, create_echo_workload(), 8);
        scenario.node_count = 3;
        scenario.actions[0].1 = Action::Drain {
            node: 1,
            targets: vec![2],
        };
        scenario.add_action(at_step(Step::ReadySent), Action::Terminate(2));
        let outcome = run_lossless(&scenario);
        assert!(
            outcome
                .clients
                .iter()
                .all(|client| client.owners.last() == Some(&3))
        );
        assert_stall_is_bounded(&scenario, &outcome);
    }
}

#[test]
fn target_that_dies_after_ready_takes_only_that_batch() {
    let mut scenario = create_drain(0, create_echo_workload(), 100);
    scenario.node_count = 3;
    scenario.add_action(at_step(Step::ReadySent), Action::kill(2));
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(progress.phase, DrainPhase::SafeToStop);
    assert_eq!(outcome.count_lost_connections() as u64, progress.lost);
    assert!((1..=16).contains(&progress.lost), "{progress:?}");
}
