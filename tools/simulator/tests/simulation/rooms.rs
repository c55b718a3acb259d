//! Rooms move whole: the group promises, with joins, leaves and a fault at each step of a move.

use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, Ingress, Member, Outcome, Scenario, Trigger, create_rooms_workload,
    generate_scenario,
};

use crate::{
    assert_stall_is_bounded, at_step, create_drain, list_successful_steps, millis, run_lossless,
    run_passing,
};

fn create_rooms_drain(seed: u64) -> Scenario {
    let mut scenario = create_drain(seed, create_rooms_workload(), 12);
    scenario.worker_count = 1 + (seed % 2) as u8;
    scenario
}

/// Clients join and leave while the handoff is at `step`, and the fault keeps it there.
fn create_fault_at_step(seed: u64, step: Step, fault: Action) -> Scenario {
    let mut scenario = create_rooms_drain(seed);
    let leave = |clients, is_graceful| Action::Close {
        clients,
        is_graceful,
    };
    for action in [
        fault,
        Action::Connect(4),
        leave(0..2, false),
        leave(2..4, true),
    ] {
        scenario.add_action(at_step(step), action);
    }
    scenario
}

#[track_caller]
fn assert_no_voice_is_lost(outcome: &Outcome) {
    let counters = outcome.clients.iter().map(|client| client.counters);
    assert!(counters.clone().map(|it| it.replies_verified).sum::<u64>() > 1_000);
    assert_eq!(counters.map(|it| it.datagrams_lost).sum::<u64>(), 0);
}

#[test]
fn ten_rolling_restarts_lose_no_chat_and_no_voice() {
    const SITE_SIZE: u16 = 3;
    const RESTART_INTERVAL: Duration = millis(1_200);
    let mut scenario = Scenario::new(1, create_rooms_workload(), 16);
    (scenario.node_count, scenario.worker_count) = (SITE_SIZE, 2);
    (scenario.routing_lag, scenario.is_concentrated) = (millis(100), false);
    for (index, node) in (0..).zip((1..=SITE_SIZE).cycle().take(10 * usize::from(SITE_SIZE))) {
        let start = RESTART_INTERVAL * index;
        let restart = Action::Kill {
            member: Member::Node(node),
            restart_after: Some(millis(50)),
        };
        scenario.add_action(Trigger::Time(start), Action::drain(node));
        scenario.add_action(Trigger::Time(start + millis(700)), restart);
    }
    let outcome = run_lossless(&scenario);
    assert_eq!(outcome.drains.len(), 30);
    assert_no_voice_is_lost(&outcome);
    assert_stall_is_bounded(&scenario, &outcome);
    for client in &outcome.clients {
        assert!(client.room_memberships.len() > 10 && client.owners.len() > 10);
        assert_eq!(client.counters.failed_joins, 0);
    }
}

/// The pace ends 7 s after the drain's start, and a join times out after 5 s.
#[test]
fn joins_succeed_during_a_paced_drain_that_outlasts_their_timeout() {
    for seed in 0..2 {
        let mut scenario = create_rooms_drain(seed);
        (scenario.client_count, scenario.drain_duration) = (600, millis(120_000));
        let rooms = scenario.workload.rooms.as_mut().unwrap();
        (rooms.members.max, rooms.voice, rooms.chat_rate_hz) = (2, None, 0.1);
        rooms.mean_membership_duration = Some(millis(20_000));
        let outcome = run_lossless(&scenario);
        let failure_counts = outcome.clients.iter().map(|it| it.counters.failed_joins);
        assert_eq!(failure_counts.sum::<u64>(), 0);
        assert!(outcome.drains[0].progress.ownership_ms > 5_500.0);
    }
}

#[test]
fn large_site_links_only_neighbors_and_the_nodes_that_joins_need() {
    let mut scenario = Scenario::new(0, create_rooms_workload(), 60);
    (scenario.node_count, scenario.is_concentrated) = (60, false);
    let outcome = run_lossless(&scenario);
    assert!(
        outcome
            .clients
            .iter()
            .all(|it| it.counters.failed_joins == 0)
    );
    // Each node has a link to itself and to 32 neighbors, and some to those of its first member tables.
    let link_count = outcome.totals.link_count;
    assert!((60 * 33 + 1..60 * 42).contains(&link_count), "{link_count}");
}

/// One room whose members stay. Above 32 members, its keys are copied and it travels in parts.
fn create_large_room_workload(member_count: u32) -> Workload {
    let mut workload = create_rooms_workload();
    let rooms = workload.rooms.as_mut().unwrap();
    (rooms.members.min, rooms.members.max) = (member_count, member_count);
    (
        rooms.speakers,
        rooms.chat_rate_hz,
        rooms.mean_membership_duration,
    ) = (1, 0.001, None);
    rooms.voice.as_mut().unwrap().rate_hz = 5.0;
    workload
}

#[test]
fn crash_of_a_large_rooms_former_node_resets_no_member() {
    let mut scenario = Scenario::new(1, create_large_room_workload(1_000), 1_000);
    // These members receive no new IDs, and return after the survivor query with those of node 1.
    let cut = Action::CutClients {
        clients: 0..20,
        direction: Direction::Both,
        duration: millis(1_500),
        rebinds: false,
    };
    let crash = Action::Kill {
        member: Member::Node(1),
        restart_after: Some(millis(20)),
    };
    scenario
        .add_action(Trigger::Time(millis(400)), cut)
        .add_action(Trigger::Time(millis(450)), Action::drain(1))
        .add_action(Trigger::SafeToStop(1), Action::Undrain(1))
        .add_action(Trigger::SafeToStop(1), crash.delay_by(millis(50)));
    let outcome = run_passing(&scenario);
    assert_eq!(
        (outcome.unfired_count, outcome.count_lost_connections()),
        (0, 0)
    );
}

#[test]
fn large_room_survives_a_pause_at_each_step_during_key_updates() {
    for (seed, step) in (0..).zip(Step::PRECOPY.into_iter().chain(list_successful_steps())) {
        for (node, duration) in [(1, 80), (2, 80), (1, 400), (2, 400)] {
            let (member, duration) = (Member::Node(node), millis(duration));
            let mut scenario =
                create_fault_at_step(2 * seed, step, Action::Pause { member, duration });
            (scenario.workload, scenario.client_count) = (create_large_room_workload(44), 40);
            scenario.workload.connection.key_update_interval = Some(millis(300));
            run_lossless(&scenario);
        }
    }
}

#[test]
fn room_on_a_node_without_spare_capacity_still_gets_joins() {
    // The room then takes about 90% of a core.
    assert_late_joins_succeed(2, Duration::from_micros(180));
}

#[test]
fn room_on_a_worker_that_stays_behind_still_gets_joins() {
    assert_late_joins_succeed(2, Duration::from_micros(700));
}

/// Six clients join a room of 24, on nodes where each datagram takes `cost`.
fn assert_late_joins_succeed(speaker_count: u32, cost: Duration) {
    let mut workload = create_large_room_workload(30);
    let rooms = workload.rooms.as_mut().unwrap();
    (rooms.speakers, rooms.voice.as_mut().unwrap().rate_hz) = (speaker_count, 100.0);
    let mut scenario = Scenario::new(1, workload, 24);
    scenario.ingress = Ingress::Direct;
    for node in [1, 2] {
        scenario.add_action(crate::START, Action::SlowDown { node, cost });
    }
    // The last action only extends the run beyond the timeout of a join.
    scenario
        .add_action(Trigger::Time(millis(1_000)), Action::Connect(6))
        .add_action(Trigger::Time(millis(7_000)), Action::Undrain(1));
    for client in run_passing(&scenario).clients {
        assert_eq!(
            (client.room_memberships.len(), client.counters.failed_joins),
            (1, 0)
        );
    }
}

#[test]
fn router_that_cannot_send_a_packet_for_each_frame_keeps_the_stall_bounded() {
    let mut workload = create_large_room_workload(100);
    let rooms = workload.rooms.as_mut().unwrap();
    (rooms.speakers, rooms.chat_rate_hz) = (3, 0.2);
    rooms.voice.as_mut().unwrap().rate_hz = 50.0;
    let mut scenario = Scenario::new(1, workload, 100);
    // The router sends 6,700 packets a second, and members get 17,000 messages.
    let cost = Duration::from_micros(150);
    scenario
        .add_action(crate::START, Action::SlowDownRouter { index: 0, cost })
        .add_action(Trigger::Time(millis(2_000)), Action::drain(1))
        .add_action(Trigger::Time(millis(4_000)), Action::Undrain(1));
    let outcome = run_lossless(&scenario);
    assert_no_voice_is_lost(&outcome);
    println!("{outcome}");
    assert_stall_is_bounded(&scenario, &outcome);
}

#[test]
fn rooms_leave_a_worker_that_cannot_carry_them() {
    assert_rooms_are_balanced(None);
}

#[test]
fn busy_rooms_prepare_and_leave_a_worker_that_cannot_carry_them() {
    assert_rooms_are_balanced(Some(millis(150)));
}

fn assert_rooms_are_balanced(call_duration: Option<Duration>) {
    for seed in 0..8 {
        let mut workload = create_large_room_workload(6);
        let rooms = workload.rooms.as_mut().unwrap();
        (rooms.chat_rate_hz, rooms.voice.as_mut().unwrap().rate_hz) = (2.0, 100.0);
        // Six rooms take more than a core, and some seeds create most of them on one worker.
        let mut scenario = Scenario::new(seed, workload, 36);
        (scenario.ingress, scenario.worker_count) = (Ingress::Direct, 2);
        scenario.matches.call_duration = call_duration;
        let cost = Duration::from_micros(230);
        scenario
            .add_action(crate::START, Action::SlowDown { node: 1, cost })
            .add_action(Trigger::Time(millis(5_000)), Action::Undrain(1));
        // A worker that falls behind sends several voice frames in one packet.
        for client in run_lossless(&scenario).clients {
            let counters = client.counters;
            let ratio = counters.replies_verified as f64 / counters.packets_received as f64;
            assert!(
                ratio < 1.05 && counters.datagrams_lost == 0,
                "seed {seed}: {counters:?}"
            );
        }
    }
}

#[test]
fn room_is_removed_from_its_worker_before_another_of_that_node_gets_commit() {
    let mut commit_count = 0;
    for seed in 0..4 {
        let mut workload = create_large_room_workload(6);
        workload
            .rooms
            .as_mut()
            .unwrap()
            .voice
            .as_mut()
            .unwrap()
            .rate_hz = 100.0;
        let mut scenario = Scenario::new(seed, workload, 36);
        (scenario.ingress, scenario.worker_count) = (Ingress::Direct, 2);
        let cost = Duration::from_micros(230);
        scenario
            .add_action(crate::START, Action::SlowDown { node: 1, cost })
            .add_action(Trigger::Time(millis(2_000)), Action::Undrain(1));
        let log = run_lossless(&scenario).log;
        let (_, log) = log.split_once("SlowDown").unwrap();
        commit_count += log.matches("commit_sent").count();
        assert!(!log.contains("before its last removal"), "{log}");
    }
    assert!(commit_count > 0);
}

#[test]
fn room_of_a_thousand_moves_in_one_commit() {
    let scenario = create_drain(1, create_large_room_workload(1_000), 1_000);
    let outcome = run_lossless(&scenario);
    assert_eq!(outcome.drains[0].progress.moved, 1_000);
    assert_eq!(
        outcome.log.matches("commit_sent").count(),
        1,
        "{}",
        outcome.log
    );
    assert_no_voice_is_lost(&outcome);
    assert_stall_is_bounded(&scenario, &outcome);
}

#[test]
fn pause_at_each_step_loses_nothing() {
    for (seed, step) in (0..).zip(list_successful_steps()) {
        for (node, duration) in [(1, 400), (2, 400), (1, 1_300), (2, 1_300)] {
            let (member, duration) = (Member::Node(node), millis(duration));
            run_lossless(&create_fault_at_step(
                seed,
                step,
                Action::Pause { member, duration },
            ));
        }
    }
}

#[test]
fn partition_at_each_step_loses_nothing() {
    for (seed, step) in (0..).zip(list_successful_steps()) {
        for (node, direction) in [1, 2]
            .into_iter()
            .flat_map(|n| Direction::ALL.map(|d| (n, d)))
        {
            let partition = Action::Partition {
                members: vec![Member::Node(node)],
                direction,
                duration: millis(1_300),
            };
            run_lossless(&create_fault_at_step(seed, step, partition));
        }
    }
}

#[test]
fn crash_at_each_step_ends_whole_rooms_and_frees_their_names() {
    for (seed, step) in (0..).zip(list_successful_steps()) {
        for node in [1, 2] {
            let crash = Action::Kill {
                member: Member::Node(node),
                restart_after: Some(millis(100)),
            };
            let mut scenario = create_fault_at_step(seed, step, crash);
            scenario.node_count = 3;
            scenario.actions[0].1 = Action::Drain {
                node: 1,
                targets: vec![2],
            };
            scenario.add_action(Trigger::Time(millis(2_000)), Action::Connect(12));
            let outcome = run_passing(&scenario);
            let late_clients = &outcome.clients[outcome.clients.len() - 12..];
            assert!(
                late_clients
                    .iter()
                    .all(|client| !client.room_memberships.is_empty()),
                "{step:?}"
            );
        }
    }
}

#[test]
fn random_scenarios_keep_the_promises() {
    for seed in (0..100).chain([
        235, 802, 815, 973, 1169, 1276, 1348, 1459, 1634, 2100, 2125, 2286, 2764, 3794, 4069, 5557,
        5597, 6071, 7373, 8920, 10638, 11451, 14757, 15576, 15614, 15960, 17127, 17951, 18348,
        18395, 4213817,
    ]) {
        let mut scenario = generate_scenario(seed);
        scenario.enable_rooms();
        run_passing(&scenario);
    }
}

/// Each deliberate bug fails its check, in a scenario that otherwise passes.
#[cfg(debug_assertions)]
mod mutations {
    use quic_handoff_simulator::run_scenario;
    use quic_handoff_types::mutation::{Mutation, set_active_mutation};

    use super::*;
    use crate::START;

    fn assert_caught(mutation: Mutation, create: impl Fn(u64) -> Scenario, expected: &[&str]) {
        set_active_mutation(Some(mutation));
        let failing = (0..20).map(create).find(|scenario| {
            let outcome = run_scenario(scenario);
            let text = format!(
                "{outcome}{:?}",
                outcome
                    .clients
                    .iter()
                    .map(|client| &client.outcome)
                    .collect::<Vec<_>>()
            );
            !outcome.is_passed() && expected.iter().all(|part| text.contains(part))
        });
        set_active_mutation(None);
        run_passing(&failing.unwrap_or_else(|| panic!("no scenario catches {mutation:?}")));
    }

    #[test]
    fn silence_as_proof_of_death_splits_a_room() {
        let create = |seed| {
            let mut scenario = Scenario::new(seed, create_rooms_workload(), 12);
            (scenario.node_count, scenario.router_count) = (3, 0);
            scenario.ingress = Ingress::Ecmp;
            let partition = Action::Partition {
                members: vec![Member::Node(1)],
                direction: Direction::Both,
                duration: millis(3_000),
            };
            scenario.add_action(START, partition);
            scenario.add_action(Trigger::Time(millis(1_500)), Action::Connect(12));
            scenario
        };
        let expected = ["runs on nodes", "clients were in two rooms"];
        assert_caught(Mutation::SilenceProvesGroupDeath, create, &expected);
    }

    #[test]
    fn stale_derived_keys_break_a_member_that_updates_its_keys_before_the_freeze() {
        let create = |seed| {
            let mut scenario = create_drain(seed, create_large_room_workload(40), 40);
            scenario.workload.connection.key_update_interval = Some(millis(300));
            let pause = Action::Pause {
                member: Member::Node(2),
                duration: millis(150),
            };
            scenario.add_action(at_step(Step::CopyReceived), pause);
            scenario
        };
        assert_caught(Mutation::UseStaleDerivedKeys, create, &["FAIL"]);
    }

    #[test]
    fn partial_activation_runs_a_room_without_a_member() {
        let expected = ["runs without one of its members", "P4       FAIL"];
        assert_caught(Mutation::ActivateGroupPartly, create_rooms_drain, &expected);
    }

    #[test]
    fn members_that_run_before_their_room_lose_a_chat_message() {
        let create = |seed| {
            let mut scenario = create_rooms_drain(seed);
            scenario.workload.rooms.as_mut().unwrap().chat_rate_hz = 100.0;
            // The source then holds client packets, and aborts.
            let pause = Action::Pause {
                member: Member::Node(2),
                duration: millis(200),
            };
            scenario.add_action(at_step(Step::Prepared), pause);
            scenario
        };
        assert_caught(Mutation::RunMembersBeforeGroup, create, &["chat message"]);
    }
}

/// Handoff messages cross a cut link through a third member, but a link's key needs a direct dial.
/// So the connections move through the third node.
#[test]
fn joins_cross_a_cut_link_after_one_end_has_restarted() {
    let count_failures = |restarts: bool| {
        let mut scenario = Scenario::new(0, create_rooms_workload(), 12);
        scenario.node_count = 3;
        let cut = Action::ImpairLink {
            members: [Member::Node(1), Member::Node(2)],
            direction: Direction::Both,
            conditions: quic_handoff_simulator::LinkConditions::CUT,
            duration: millis(15_000),
        };
        let end_drain = match restarts {
            true => Action::Kill {
                member: Member::Node(2),
                restart_after: Some(millis(100)),
            },
            false => Action::Undrain(2),
        };
        scenario
            .add_action(Trigger::Time(millis(100)), cut)
            .add_action(Trigger::Time(millis(2_000)), Action::drain(2))
            .add_action(Trigger::SafeToStop(2), end_drain)
            .add_action(Trigger::Time(millis(5_000)), Action::Connect(24));
        let outcome = quic_handoff_simulator::run_scenario(&scenario);
        let clients = outcome.clients.iter();
        clients.map(|it| it.counters.failed_joins).sum::<u64>()
    };
    assert_eq!(count_failures(false), 0);
    assert_eq!(
        count_failures(true),
        0,
        "clients could not join across the cut link"
    );
}

/// Node 2 restarts while its links to `cut_nodes` are cut, and new clients then join rooms.
fn count_failed_joins_after_restart(seed: u64, node_count: usize, cut_nodes: &[u16]) -> u64 {
    let cuts: Vec<_> = cut_nodes.iter().map(|&node| (node, 15_000)).collect();
    count_failed_joins_with_cuts(seed, node_count, &cuts)
}

/// `cuts` has each node whose link to node 2 is cut, and the cut's duration in milliseconds.
fn count_failed_joins_with_cuts(seed: u64, node_count: usize, cuts: &[(u16, u64)]) -> u64 {
    let mut scenario = Scenario::new(seed, create_rooms_workload(), 12);
    (scenario.node_count, scenario.worker_count) = (node_count as _, 1 + (seed % 2) as u8);
    for &(node, duration_ms) in cuts {
        let cut = Action::ImpairLink {
            members: [Member::Node(node), Member::Node(2)],
            direction: Direction::Both,
            conditions: quic_handoff_simulator::LinkConditions::CUT,
            duration: millis(duration_ms),
        };
        scenario.add_action(Trigger::Time(millis(100)), cut);
    }
    let restart = Action::Kill {
        member: Member::Node(2),
        restart_after: Some(millis(100)),
    };
    scenario
        .add_action(Trigger::Time(millis(2_000)), restart)
        .add_action(Trigger::Time(millis(5_000)), Action::Connect(24))
        // The run then outlasts the timeout of those joins.
        .add_action(Trigger::Time(millis(10_500)), Action::Undrain(1));
    let clients = run_lossless(&scenario).clients;
    clients.iter().map(|it| it.counters.failed_joins).sum()
}

#[test]
fn joins_find_the_only_node_that_has_a_link_to_a_restarted_one() {
    for seed in 0..2 {
        assert_eq!(count_failed_joins_after_restart(seed, 4, &[1, 3]), 0);
    }
}

/// The router becomes the relay, because it reaches the restarted node before node 7 does.
#[test]
fn joins_find_the_only_node_with_a_link_while_a_router_is_the_relay() {
    let cuts = [1, 3, 4, 5, 6, 7].map(|node| (node, if node == 7 { 3_000 } else { 15_000 }));
    for seed in 0..2 {
        assert_eq!(count_failed_joins_with_cuts(seed, 7, &cuts), 0);
    }
}

/// Only the router reaches both nodes, and it holds no connection.
#[test]
#[should_panic(expected = "clients could not join across the cut link")]
fn known_issue_joins_do_not_cross_the_cut_link_of_two_nodes_after_one_has_restarted() {
    assert_eq!(count_failed_joins_after_restart(0, 2, &[]), 0);
    let failure_count = count_failed_joins_after_restart(0, 2, &[1]);
    assert_eq!(
        failure_count, 0,
        "clients could not join across the cut link"
    );
}
