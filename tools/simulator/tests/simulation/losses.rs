//! The counts of a drain whose targets restart, pass connections on or die.

use quic_handoff_admin::{DrainPhase, DrainProgress};
use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{Action, Member, Scenario, Trigger, create_rooms_workload};

use crate::{create_drain, create_echo_workload, millis, run_passing};

/// The routing lag keeps the drain open while its targets change.
fn create_long_drain(seed: u64) -> Scenario {
    let mut scenario = create_drain(seed, create_echo_workload(), 120);
    (scenario.node_count, scenario.routing_lag) = (3, millis(3_000));
    scenario
}

/// The report of node 1, and the number of clients that were lost.
fn run_drain(scenario: &Scenario) -> (DrainProgress, u64) {
    let outcome = run_passing(scenario);
    assert_eq!(outcome.unfired_count, 0);
    let drain = outcome.drains.iter().find(|drain| drain.node == 1).unwrap();
    (
        drain.progress.clone(),
        outcome.count_lost_connections() as u64,
    )
}

#[test]
fn connections_on_the_new_process_of_a_crashed_target_are_not_counted_as_lost() {
    // The later crash follows the first confirmations.
    for (seed, skip_count) in [(0, 4), (1, 4), (2, 16), (3, 16)] {
        let mut scenario = create_long_drain(seed);
        (scenario.node_count, scenario.routing_lag) = (2, millis(500));
        let trigger = Trigger::Step {
            node: 1,
            step: Step::DoneReceived,
            skip_count,
        };
        let restart = Action::Kill {
            member: Member::Node(2),
            restart_after: Some(millis(50)),
        };
        scenario.add_action(trigger, restart);
        let (progress, lost_count) = run_drain(&scenario);
        assert!((1..100).contains(&lost_count), "{progress:?}");
        assert_eq!(
            progress.lost + progress.unrecovered,
            lost_count,
            "{progress:?}"
        );
        assert!(!progress.has_unknown_losses);
    }
}

#[test]
fn losses_are_unknown_if_a_target_passes_its_connections_on_to_a_node_that_dies() {
    let mut scenario = create_long_drain(0);
    scenario.node_count = 4;
    let drain = |node, target| Action::Drain {
        node,
        targets: vec![target],
    };
    scenario.actions[0].1 = drain(1, 2);
    scenario
        .add_action(Trigger::Emptied(1), drain(2, 3).delay_by(millis(200)))
        .add_action(Trigger::Emptied(2), Action::kill(3).delay_by(millis(200)));
    let (progress, lost_count) = run_drain(&scenario);
    assert_eq!(lost_count, 120);
    assert!(
        progress.has_unknown_losses && progress.has_losses(),
        "{progress:?}"
    );
    assert_eq!(progress.failed_targets[0].server_id.0, 3);
}

#[test]
fn groups_on_a_target_that_dies_are_counted() {
    for trigger in [crate::at_step(Step::CommitReceived), Trigger::Emptied(1)] {
        let mut scenario = create_long_drain(0);
        (scenario.workload, scenario.client_count) = (create_rooms_workload(), 12);
        scenario.actions[0].1 = Action::Drain {
            node: 1,
            targets: vec![2],
        };
        scenario
            .add_action(trigger, Action::kill(2))
            .add_action(trigger, Action::DeclareDead(2).delay_by(millis(1_200)));
        let progress = run_drain(&scenario).0;
        assert!(progress.lost_groups > 0, "{progress:?}");
    }
}

#[test]
fn losses_are_unknown_if_a_target_returns_after_its_clients_idle_timeout() {
    for (duration, expected) in [(millis(2_000), false), (millis(5_500), true)] {
        let mut scenario = create_long_drain(0);
        (scenario.node_count, scenario.client_count) = (3, 20);
        scenario.workload.connection.idle_timeout = millis(5_000);
        let member = Member::Node(2);
        let pause = Action::Pause { member, duration };
        scenario.add_action(Trigger::Emptied(1), pause.delay_by(millis(200)));
        let (progress, lost_count) = run_drain(&scenario);
        assert_eq!(
            (lost_count > 0, progress.has_losses()),
            (expected, expected),
            "{progress:?}"
        );
    }
}

#[test]
fn losses_are_unknown_if_the_source_pauses_with_connections_for_their_idle_timeout() {
    let first_move = crate::at_step(Step::DoneReceived);
    for (trigger, delay, duration, expected) in [
        (first_move, millis(0), millis(2_000), false),
        (first_move, millis(0), millis(5_500), true),
        (Trigger::Emptied(1), millis(200), millis(5_500), false),
    ] {
        let mut scenario = create_long_drain(0);
        (scenario.client_count, scenario.routing_lag) = (40, millis(300));
        scenario.workload.connection.idle_timeout = millis(5_000);
        let member = Member::Node(1);
        scenario.add_action(trigger, Action::Pause { member, duration }.delay_by(delay));
        let (progress, lost_count) = run_drain(&scenario);
        assert_eq!(
            (lost_count > 0, progress.has_losses()),
            (expected, expected),
            "{progress:?}"
        );
    }
}

/// One room of `member_count` on node 1, whose drain starts after 1 s.
fn create_room_drain(member_count: usize) -> Scenario {
    let mut scenario = create_long_drain(0);
    let text = format!(
        "connection = {{ idle_timeout = '5s' }}
        rooms = {{ members = {member_count}, chat_rate_hz = 5, chat_bytes = 40 }}
        class = [{{ name = 'member', rtt_ms = 20 }}]"
    );
    (scenario.workload, scenario.client_count) = (Workload::parse(&text).unwrap(), member_count);
    scenario.actions[0].0 = Trigger::Time(millis(1_000));
    scenario
}

/// A RELEASE can save such a room after any time, which says nothing about its members' timeouts.
#[test]
fn losses_are_unknown_if_the_target_of_a_room_with_a_timer_pauses_for_the_idle_timeout() {
    let mut scenario = create_room_drain(4);
    scenario.matches.has_permanent_timer = true;
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    let (member, duration) = (Member::Node(2), millis(5_300));
    let pause = Action::Pause { member, duration };
    scenario.add_action(Trigger::Emptied(1), pause.delay_by(millis(200)));
    let (progress, lost_count) = run_drain(&scenario);
    assert_eq!(
        (lost_count, progress.has_losses()),
        (4, true),
        "{progress:?}"
    );
}

#[test]
fn group_without_members_or_a_target_refuses_a_drain_and_is_lost_in_a_shutdown() {
    for (action, expected) in [
        (Action::drain(1), (DrainPhase::Refused, 0)),
        (Action::Terminate(1), (DrainPhase::SafeToStop, 1)),
    ] {
        let mut scenario = create_room_drain(2);
        (scenario.node_count, scenario.routing_lag) = (2, millis(100));
        scenario.matches.empty_lifetime = Some(millis(20_000));
        let close = Action::Close {
            clients: 0..2,
            is_graceful: true,
        };
        let block = Action::BlockTunnel {
            sender: Member::Router(0),
            receiver: Member::Node(2),
            first_worker: 0,
        };
        scenario.actions = vec![
            (Trigger::Time(millis(400)), close),
            (Trigger::Time(millis(1_900)), block),
            (Trigger::Time(millis(2_000)), action),
        ];
        let progress = run_drain(&scenario).0;
        assert_eq!(
            (progress.phase, progress.lost_groups),
            expected,
            "{progress:?}"
        );
    }
}

#[test]
fn drain_is_refused_at_once_if_a_room_fits_no_single_target() {
    for (capacity, expected) in [(4, DrainPhase::Refused), (6, DrainPhase::SafeToStop)] {
        let mut scenario = create_room_drain(6);
        scenario.routing_lag = millis(100);
        (scenario.peer_capacity, scenario.source_capacity) = (capacity, Some(100));
        scenario.allows_refusal = true;
        let progress = run_passing(&scenario).drains.remove(0).progress;
        assert_eq!(
            (progress.phase, progress.aborted),
            (expected, 0),
            "{progress:?}"
        );
    }
}

/// An even share of the small rooms would leave no peer with slots for the large one.
#[test]
fn small_rooms_do_not_take_the_slots_that_a_large_room_needs() {
    for (seed, worker_count) in [(0, 1), (1, 2), (6, 1), (7, 2)] {
        let text = "connection = { idle_timeout = '5s' }
            rooms = { members = 2, largest_room = 20, chat_rate_hz = 0.1, chat_bytes = 40 }
            class = [{ name = 'member', rtt_ms = 20 }]";
        let mut scenario = Scenario::new(seed, Workload::parse(text).unwrap(), 200);
        (scenario.node_count, scenario.worker_count) = (9, worker_count);
        (scenario.peer_capacity, scenario.source_capacity) = (28, Some(1_000));
        scenario.add_action(Trigger::Time(millis(2_000)), Action::Terminate(1));
        let (progress, lost_count) = run_drain(&scenario);
        assert_eq!((progress.moved, lost_count), (200, 0), "{progress:?}");
        assert!(progress.elapsed_ms < 3_000.0, "{progress:?}");
    }
}

/// The source keeps the connections that do not fit, and serves again while it has no peer.
#[test]
fn shutdown_that_waits_for_a_peer_counts_what_died_with_its_earlier_target() {
    for restart_after in [None, Some(millis(2_000))] {
        let mut scenario = Scenario::new(0, create_echo_workload(), 12);
        (scenario.peer_capacity, scenario.allows_refusal) = (8, true);
        let member = Member::Node(2);
        let kill = Action::Kill {
            member,
            restart_after,
        };
        scenario
            .add_action(Trigger::Time(millis(100)), Action::Terminate(1))
            .add_action(Trigger::Time(millis(1_500)), kill);
        let (progress, lost_count) = run_drain(&scenario);
        assert!(lost_count >= 8, "{progress:?}");
        assert_eq!(progress.unrecovered, 8, "{progress:?}");
    }
}
