//! The checks can fail: each deliberate bug breaks a promise in a scenario that otherwise passes.

use std::time::Duration;

use quic_handoff_checker::Promise;
use quic_handoff_handoff::Step;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Scenario, Trigger, generate_scenario,
    run_scenario,
};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};

use crate::{START, at_step, create_echo_workload, millis, run_passing};

/// Longer than a target remembers the outcome of a batch.
const FORGETTING_JUMP: Action = Action::JumpClock {
    node: 2,
    distance: Duration::from_secs(40),
};

fn assert_mutation_is_caught(
    mutation: Mutation,
    promise: Promise,
    scenarios: impl IntoIterator<Item = Scenario>,
) {
    set_active_mutation(Some(mutation));
    let failing = scenarios.into_iter().find(|scenario| {
        run_scenario(scenario)
            .report
            .list_violated()
            .contains(&promise)
    });
    set_active_mutation(None);
    run_passing(
        &failing
            .unwrap_or_else(|| panic!("no scenario shows that {mutation:?} violates {promise:?}")),
    );
}

/// Replies go directly to the clients, so a node that is cut off from the site can still send.
fn create_direct_drain() -> Scenario {
    let mut scenario = Scenario::new(0, create_echo_workload(), 2);
    scenario.ingress = Ingress::Direct;
    scenario.add_action(START, Action::drain(1));
    scenario
}

fn mute_target(duration: Duration) -> Action {
    Action::Partition {
        members: vec![Member::Node(2)],
        direction: Direction::Outbound,
        duration,
    }
}

/// Delays what the source sends to the target during `duration`.
fn delay_source_messages(duration: Duration, delay: Duration) -> Action {
    Action::ImpairLink {
        members: [Member::Node(1), Member::Node(2)],
        direction: Direction::Outbound,
        conditions: LinkConditions {
            delay,
            ..LinkConditions::default()
        },
        duration,
    }
}

/// The first copies of REQUEST, OFFER and COMMIT arrive after the target has forgotten the batch.
#[test]
fn commit_without_the_nonce_activates_a_snapshot_twice() {
    // One of these times is just before the first request for credit.
    let scenarios = (0..40).map(|index| {
        let mut scenario = create_direct_drain();
        // The source would abort the second preparation.
        scenario.add_action(Trigger::SafeToStop(1), Action::kill(1));
        let request = Trigger::Time(Duration::from_micros(250) * index);
        for trigger in [request, at_step(Step::Frozen), at_step(Step::Committed)] {
            scenario.add_action(trigger, delay_source_messages(millis(1), millis(1000)));
        }
        scenario.add_action(
            at_step(Step::Activated),
            FORGETTING_JUMP.delay_by(millis(200)),
        );
        scenario
    });
    assert_mutation_is_caught(Mutation::CommitWithoutNonce, Promise::P2, scenarios);
}

/// DONE is lost, and the repeated COMMIT arrives after the target has forgotten the batch.
#[test]
fn release_of_an_unknown_nonce_resumes_a_connection_that_has_moved() {
    let mut scenario = create_direct_drain();
    scenario.add_action(at_step(Step::CommitReceived), mute_target(millis(300)));
    scenario.add_action(
        at_step(Step::Activated),
        FORGETTING_JUMP.delay_by(millis(200)),
    );
    assert_mutation_is_caught(Mutation::ReleaseUnknownNonce, Promise::P2, [scenario]);
}

#[test]
fn resuming_on_a_timeout_after_commit_makes_two_senders() {
    let mut scenario = create_direct_drain();
    // The source waits for the clients' idle timeout of 5 s.
    scenario.add_action(at_step(Step::CommitReceived), mute_target(millis(5500)));
    assert_mutation_is_caught(Mutation::ResumeAfterCommitTimeout, Promise::P3, [scenario]);
}

#[test]
fn activating_because_the_source_seems_dead_makes_two_senders() {
    let mut scenario = create_direct_drain();
    let cut = Action::Partition {
        members: vec![Member::Node(2)],
        direction: Direction::Both,
        duration: millis(400),
    };
    scenario.add_action(at_step(Step::Prepared), cut);
    assert_mutation_is_caught(Mutation::ActivateOnSourceDeath, Promise::P3, [scenario]);
}

/// Clock jumps make the source abort a batch while it is cut off, and offer it again as the cut
/// ends. For some durations, the first batch's READY is repeated while that OFFER is unanswered.
#[test]
fn ready_that_is_not_matched_commits_a_stale_snapshot() {
    let scenarios = (2..60).map(|index| {
        let cut_duration = millis(index);
        let mut scenario = create_direct_drain();
        scenario.client_count = 1;
        let cut = Action::Partition {
            members: vec![Member::Node(1)],
            direction: Direction::Both,
            duration: cut_duration,
        };
        let second_freeze = Trigger::Step {
            node: 1,
            step: Step::Frozen,
            skip_count: 1,
        };
        scenario
            .add_action(at_step(Step::OfferSent), cut)
            .add_action(
                at_step(Step::ReadySent),
                Action::JumpClock {
                    node: 1,
                    distance: millis(110),
                },
            )
            .add_action(
                at_step(Step::Aborted),
                Action::JumpClock {
                    node: 1,
                    distance: millis(300),
                }
                .delay_by(cut_duration),
            )
            .add_action(second_freeze, delay_source_messages(millis(10), millis(20)));
        scenario
    });
    assert_mutation_is_caught(Mutation::ReadyNotMatched, Promise::P2, scenarios);
}

#[test]
fn dropping_an_out_of_order_range_loses_acknowledged_bytes() {
    assert_mutation_is_caught(
        Mutation::DropOutOfOrderRange,
        Promise::P1,
        (0..1000).map(generate_scenario),
    );
}

#[test]
fn dropping_a_held_packet_is_seen_as_a_missing_acknowledgment() {
    assert_mutation_is_caught(
        Mutation::DropHeldPacket,
        Promise::P6,
        (0..1000).map(generate_scenario),
    );
}

#[test]
fn deriving_header_keys_again_after_a_key_update_breaks_the_connection() {
    assert_mutation_is_caught(
        Mutation::DeriveHeaderKeysAgain,
        Promise::P4,
        (0..1000).map(generate_scenario),
    );
}

#[test]
fn connector_without_a_fence_strands_a_session_on_a_stale_link() {
    let scenarios = (0..1000).map(crate::gateway::generate_gateway_scenario);
    assert_mutation_is_caught(Mutation::SkipConnectorFence, Promise::P4, scenarios);
}

#[test]
fn snapshot_without_earlier_owners_resets_a_connection_that_has_moved_twice() {
    let scenario = crate::crashes::create_crash_of_first_owner();
    assert_mutation_is_caught(Mutation::ForgetEarlierOwners, Promise::P6, [scenario]);
}

#[test]
fn saved_generation_that_outlasts_a_freeze_resets_moved_connections() {
    let mut scenario = crate::crashes::create_crash_while_the_owner_is_paused();
    scenario.keeps_generations = true;
    assert_mutation_is_caught(Mutation::KeepSavedGeneration, Promise::P6, [scenario]);
}

#[test]
fn survivor_query_that_skips_a_silent_node_resets_its_connections() {
    let scenario = crate::crashes::create_crash_while_the_owner_is_paused();
    assert_mutation_is_caught(Mutation::CountSilenceAsDenial, Promise::P6, [scenario]);
}

#[test]
fn restarting_the_packet_numbers_of_a_moved_handshake_reuses_them() {
    // The target retransmits the flight, because the client's Finished is lost.
    let mut scenario = crate::handshakes::create_handshake_drain(0);
    crate::handshakes::cut_handshakes(&mut scenario, Direction::Outbound, 1_000);
    assert_mutation_is_caught(Mutation::RestartHandshakeNumbers, Promise::P2, [scenario]);
}

fn create_replicated_site() -> Scenario {
    let mut scenario = Scenario::new(0, create_echo_workload(), 4);
    scenario.node_count = 3;
    scenario.enable_replication();
    scenario
}

#[test]
fn router_that_sends_a_replaced_owners_replies_shows_two_senders() {
    let mut scenario = create_replicated_site();
    let isolation = Action::Partition {
        members: vec![Member::Node(1)],
        direction: Direction::Inbound,
        duration: millis(1000),
    };
    scenario.add_action(START, isolation);
    assert_mutation_is_caught(Mutation::SkipRouterFence, Promise::P3, [scenario]);
}

#[test]
fn commit_that_the_standby_does_not_know_makes_two_senders() {
    let scenarios = [2, 3].map(|target| {
        let mut scenario = create_replicated_site();
        let targets = vec![target];
        scenario
            .add_action(START, Action::Drain { node: 1, targets })
            .add_action(at_step(Step::CommitSent), Action::kill(1));
        scenario
    });
    assert_mutation_is_caught(Mutation::CommitBeforeNote, Promise::P3, scenarios);
}

#[test]
fn reply_before_its_commit_loses_bytes_in_a_takeover() {
    let mut scenario = create_replicated_site();
    // A router would replay the lost input, from which the probe computes the same replies.
    (scenario.ingress, scenario.router_count) = (quic_handoff_simulator::Ingress::Ecmp, 0);
    scenario.has_egress_deadline = true;
    for standby in [2, 3] {
        let cut = Action::ImpairLink {
            members: [Member::Node(1), Member::Node(standby)],
            direction: Direction::Outbound,
            conditions: LinkConditions::CUT,
            duration: millis(20),
        };
        scenario.add_action(START, cut);
    }
    scenario.add_action(START, Action::kill(1).delay_by(millis(18)));
    set_active_mutation(Some(Mutation::SkipOutputGate));
    let outcome = run_scenario(&scenario);
    set_active_mutation(None);
    assert!(outcome.count_lost_connections() > 0 || !outcome.report.list_violated().is_empty());
    crate::run_lossless(&scenario);
}
