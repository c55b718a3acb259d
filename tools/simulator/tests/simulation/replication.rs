//! Connections with standbys survive the loss of any one member.

use quic_handoff_handoff::Step;
use quic_handoff_load::{ClientSummary, Outcome as ClientOutcome, Workload};
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Outcome, Scenario, Trigger,
    create_rooms_workload, generate_scenario, run_scenario,
};
use quic_handoff_types::Purpose;

use crate::{
    START, at_step, compute_max_stall, create_drain, create_echo_workload, describe_run,
    list_successful_steps, millis, run_lossless, run_passing,
};

const CLIENT_COUNT: usize = 12;

fn at_time(time_ms: u64) -> Trigger {
    Trigger::Time(millis(time_ms))
}

/// All clients are on node 1, and routers learn of a death only after every stall has ended.
fn create_site(node_count: u16) -> Scenario {
    let text = r#"
        [[class]]
        name = "echo"
        rtt_ms = [10, 100]
        echo = { rate_hz = 50, request_bytes = [40, 90], response_bytes = [150, 500] }
    "#;
    let mut scenario = Scenario::new(1, Workload::parse(text).unwrap(), CLIENT_COUNT);
    scenario.node_count = node_count;
    scenario.worker_count = 2;
    scenario.routing_lag = millis(700);
    scenario.enable_replication();
    scenario
}

fn pause(member: Member, duration_ms: u64) -> Action {
    let duration = millis(duration_ms);
    Action::Pause { member, duration }
}

fn isolate(node: u16, direction: Direction, duration_ms: u64) -> Action {
    Action::Partition {
        members: vec![Member::Node(node)],
        direction,
        duration: millis(duration_ms),
    }
}

fn restart(member: Member, delay_ms: u64) -> Action {
    Action::Kill {
        member,
        restart_after: Some(millis(delay_ms)),
    }
}

#[track_caller]
fn run_with_max_stall(scenario: &Scenario, max_stall_ms: u64) -> Outcome {
    let outcome = run_lossless(scenario);
    let stall = compute_max_stall(&outcome);
    assert!(
        stall <= millis(max_stall_ms),
        "stall of {stall:?} in {}",
        describe_run(scenario, &outcome)
    );
    outcome
}

#[test]
fn clients_survive_each_kind_of_loss_of_their_owner_within_250_ms() {
    for fault in [
        Action::kill(1),
        restart(Member::Node(1), 20),
        pause(Member::Node(1), 3_000),
        isolate(1, Direction::Both, 3_000),
        isolate(1, Direction::Outbound, 3_000),
        isolate(1, Direction::Inbound, 3_000),
    ] {
        for node_count in [2, 4] {
            let mut scenario = create_site(node_count);
            scenario.router_count = 2;
            scenario.add_action(at_time(100), fault.clone());
            let outcome = run_with_max_stall(&scenario, 250);
            assert_eq!(outcome.totals.takeover_count, CLIENT_COUNT as u64);
        }
    }
}

#[test]
fn owner_that_stops_receiving_before_it_dies_does_not_waste_the_vote() {
    let mut scenario = create_site(3);
    scenario
        .add_action(at_time(100), isolate(1, Direction::Inbound, 100))
        .add_action(at_time(150), Action::kill(1));
    run_with_max_stall(&scenario, 250);
}

#[test]
fn stall_of_a_takeover_does_not_grow_with_the_clients_round_trip() {
    let text = r#"
        [[class]]
        name = "distant"
        rtt_ms = 200
        echo = { rate_hz = 15, request_bytes = 60, response_bytes = 200 }
    "#;
    let mut scenario = create_site(3);
    (scenario.workload, scenario.router_count) = (Workload::parse(text).unwrap(), 2);
    scenario.add_action(at_time(1_000), Action::kill(1));
    run_with_max_stall(&scenario, 100);
}

#[test]
fn open_handshake_survives_the_loss_of_its_owner() {
    for fault in [Action::kill(1), pause(Member::Node(1), 3_000)] {
        for delay_ms in (0..160).step_by(16) {
            let mut scenario = create_site(2);
            scenario
                .add_action(at_time(100), Action::Connect(16))
                .add_action(at_time(100 + delay_ms), fault.clone());
            let outcome = run_lossless(&scenario);
            let has_completed = |it: &ClientSummary| it.outcome == ClientOutcome::Completed;
            assert!(
                outcome.clients.len() == CLIENT_COUNT + 16
                    && outcome.clients.iter().all(has_completed),
                "{}",
                describe_run(&scenario, &outcome)
            );
        }
    }
}

#[test]
fn takeover_spreads_over_the_peers() {
    let mut scenario = create_site(4);
    (scenario.worker_count, scenario.client_count) = (3, 30);
    scenario.add_action(at_time(100), Action::kill(1));
    let clients = run_lossless(&scenario).clients;
    for node in 2..=4 {
        assert!(clients.iter().any(|it| it.owners.last() == Some(&node)));
    }
}

#[test]
fn owner_that_wakes_during_a_key_update_repeats_no_packet_number() {
    for delay_ms in [0, 2, 20, 70, 90] {
        let mut scenario = create_site(3);
        scenario
            .add_action(at_time(100), Action::UpdateServerKeys(1))
            .add_action(at_time(100), Action::UpdateClientKeys(0..CLIENT_COUNT))
            .add_action(at_time(100 + delay_ms), pause(Member::Node(1), 150));
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.totals.takeover_count, CLIENT_COUNT as u64);
    }
}

#[test]
fn loss_of_a_standby_stalls_for_40_ms_at_most() {
    for fault in [
        Action::kill(2),
        pause(Member::Node(2), 2_000),
        isolate(2, Direction::Both, 2_000),
    ] {
        let mut scenario = create_site(3);
        scenario.add_action(at_time(100), fault);
        assert_eq!(run_with_max_stall(&scenario, 40).totals.takeover_count, 0);
    }
}

#[test]
fn cut_link_between_owner_and_standby_causes_no_takeover() {
    for direction in Direction::ALL {
        let mut scenario = create_site(2);
        let cut = Action::ImpairLink {
            members: [Member::Node(1), Member::Node(2)],
            direction,
            conditions: LinkConditions::CUT,
            duration: millis(2_000),
        };
        scenario.add_action(at_time(100), cut);
        assert_eq!(run_with_max_stall(&scenario, 40).totals.takeover_count, 0);
    }
}

#[test]
fn protection_returns_within_a_second_of_any_loss() {
    for first in [Member::Node(1), Member::Node(2), Member::Router(0)] {
        for second in (1..=4).filter(|node| Member::Node(*node) != first) {
            let mut scenario = create_site(4);
            scenario.router_count = 2;
            let kill = Action::Kill {
                member: first,
                restart_after: None,
            };
            scenario
                .add_action(at_time(100), kill)
                .add_action(at_time(1_100), Action::kill(second));
            run_lossless(&scenario);
        }
    }
}

/// Kills each node of `base` in turn, when `node` reaches `step`.
fn check_kills_at_step(base: &Scenario, node: u16, step: Step) {
    let trigger = Trigger::Step {
        node,
        step,
        skip_count: 0,
    };
    for killed_node in 1..=base.node_count {
        let mut scenario = base.clone();
        scenario.add_action(trigger, Action::kill(killed_node));
        // Joins of new rooms wait for the proof.
        scenario.add_action(
            trigger,
            Action::DeclareDead(killed_node).delay_by(millis(1_200)),
        );
        scenario.enable_replication();
        let outcome = run_passing(&scenario);
        assert!(
            (outcome.fired_actions.iter()).any(|it| matches!(it.0, Trigger::Step { .. }))
                && outcome.count_lost_connections() == 0
                && outcome.drains.iter().all(|it| !it.progress.has_losses()),
            "{}",
            describe_run(&scenario, &outcome)
        );
    }
}

fn check_kills_in_drain(edit_scenario: fn(&mut Scenario), steps: impl Iterator<Item = Step>) {
    let mut scenario = create_drain(1, create_echo_workload(), 4);
    scenario.node_count = 3;
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    edit_scenario(&mut scenario);
    for step in steps {
        check_kills_at_step(&scenario, if step.is_on_source() { 1 } else { 2 }, step);
    }
}

#[test]
fn no_kill_at_any_step_of_a_drain_loses_a_connection() {
    check_kills_in_drain(|_| {}, list_successful_steps());
}

#[test]
fn no_kill_at_any_step_of_a_drain_loses_a_gateway_session() {
    check_kills_in_drain(Scenario::enable_gateway, list_successful_steps());
}

#[test]
fn no_kill_at_any_step_of_a_drain_loses_a_room_with_a_large_state() {
    let edit_scenario = |scenario: &mut Scenario| {
        scenario.client_count = 0;
        scenario.enable_rooms();
        (
            scenario.matches.padding_length,
            scenario.matches.has_estimate,
        ) = (40 << 10, true);
    };
    check_kills_in_drain(
        edit_scenario,
        Step::PRECOPY.into_iter().chain(list_successful_steps()),
    );
}

#[test]
fn no_kill_at_any_step_of_a_join_loses_a_connection() {
    let mut scenario = Scenario::new(1, create_rooms_workload(), 8);
    (scenario.node_count, scenario.is_concentrated) = (3, false);
    for index in 0..8 {
        scenario.add_action(at_time(150 * index), Action::Connect(1));
    }
    scenario.enable_replication();
    let log = run_lossless(&scenario).log;
    for step in list_successful_steps() {
        let suffix = format!(" reaches {}", step.name());
        let line = log.lines().rev().find_map(|it| it.strip_suffix(&suffix));
        let node = line.unwrap().rsplit(' ').next().unwrap();
        check_kills_at_step(&scenario, node.parse().unwrap(), step);
    }
}

#[test]
fn owner_stays_protected_while_its_standby_drains() {
    for standby in [2, 3] {
        for delay_us in (0..12_000).step_by(750) {
            let mut scenario = create_site(3);
            let delay = std::time::Duration::from_micros(delay_us);
            scenario
                .add_action(at_time(100), Action::drain(standby))
                .add_action(at_time(100), Action::kill(1).delay_by(delay));
            let outcome = run_passing(&scenario);
            let lost_count = outcome.count_lost_connections();
            assert_eq!(lost_count, 0, "{}", describe_run(&scenario, &outcome));
        }
    }
}

#[test]
fn without_a_fence_only_a_proof_of_death_causes_a_takeover() {
    for (ingress, router_count) in [(Ingress::Direct, 1), (Ingress::Ecmp, 0)] {
        let mut scenario = create_site(3);
        (scenario.ingress, scenario.router_count) = (ingress, router_count);
        scenario.has_egress_deadline = false;
        let mut paused = scenario.clone();
        paused.add_action(START, pause(Member::Node(1), 1_500));
        assert_eq!(run_lossless(&paused).totals.takeover_count, 0);
        scenario.add_action(START, restart(Member::Node(1), 20));
        let takeover_count = run_lossless(&scenario).totals.takeover_count;
        assert_eq!(takeover_count, CLIENT_COUNT as u64);
    }
}

#[test]
fn noisy_site_starts_no_storm_of_takeovers() {
    let mut scenario = create_site(4);
    scenario.is_concentrated = false;
    for round in 0..40 {
        let node = Member::Node(round % 4 + 1);
        let duration_ms = 40 + 3 * u64::from(round);
        scenario.add_action(at_time(250 * u64::from(round)), pause(node, duration_ms));
    }
    assert_eq!(run_lossless(&scenario).totals.takeover_count, 0);
}

#[test]
fn pause_of_the_whole_site_and_packet_loss_cause_no_takeover() {
    let mut scenario = create_site(3);
    for member in scenario.list_members() {
        scenario.add_action(at_time(100), pause(member, 500));
    }
    let loss = Action::ImpairNetwork {
        conditions: LinkConditions {
            loss_rate: 0.2,
            jitter: millis(5),
            ..LinkConditions::default()
        },
        duration: millis(5_000),
    };
    scenario.add_action(at_time(1_000), loss);
    assert_eq!(run_lossless(&scenario).totals.takeover_count, 0);
}

#[test]
fn worker_serves_new_clients_after_the_loss_of_both_partners() {
    let mut scenario = create_site(2);
    (scenario.routing_lag, scenario.client_count) = (millis(0), 0);
    scenario
        .add_action(at_time(100), Action::kill(2))
        .add_action(at_time(100), restart(Member::Router(0), 300))
        .add_action(at_time(2_000), Action::Connect(4));
    run_lossless(&scenario);
}

#[test]
fn messages_of_an_idle_node_do_not_grow_with_the_site() {
    let [small, large] = [3, 24].map(|node_count| {
        let mut scenario = create_site(node_count);
        (scenario.client_count, scenario.min_duration) = (1, millis(2_000));
        scenario.workload.classes[0].echo = None;
        let samples = run_lossless(&scenario).traffic.0;
        let counts = samples.iter().map(|it| it.purposes[Purpose::Replication]);
        counts.sum::<u64>() / u64::from(node_count)
    });
    assert!(small > 0 && large <= small * 5 / 4, "{small} and {large}");
}

#[test]
fn first_seeds_keep_every_promise() {
    for seed in 0..100 {
        let mut scenario = generate_scenario(seed);
        scenario.enable_replication();
        run_passing(&scenario);
    }
}

#[test]
fn connection_returns_to_its_source_if_the_target_dies_after_ready() {
    let mut scenario = create_drain(1, create_echo_workload(), 4);
    scenario.node_count = 3;
    scenario.add_action(at_step(Step::CommitReceived), Action::kill(2));
    scenario.enable_replication();
    let outcome = run_with_max_stall(&scenario, 250);
    assert!(
        outcome
            .clients
            .iter()
            .all(|it| it.owners.last() == Some(&3))
    );
}

#[test]
fn moved_handshake_outlives_a_short_isolation_of_its_target() {
    let mut scenario = create_drain(1, create_echo_workload(), 1);
    scenario.node_count = 3;
    let isolation =
        isolate(2, Direction::Inbound, 500).delay_by(std::time::Duration::from_micros(100));
    scenario
        .add_action(at_time(95), Action::Connect(8))
        .add_action(at_step(Step::Activated), isolation);
    scenario.enable_replication();
    assert_eq!(run_passing(&scenario).count_lost_connections(), 0);
}

#[test]
fn datagram_is_delivered_once_at_most_across_a_takeover() {
    let text =
        "class = [{ name = 'voice', rtt_ms = 20, datagrams = { rate_hz = 100, bytes = 80 } }]";
    let mut scenario = create_site(3);
    scenario.workload = Workload::parse(text).unwrap();
    scenario.client_link = LinkConditions {
        duplication_rate: 1.0,
        jitter: millis(300),
        ..LinkConditions::default()
    };
    scenario.add_action(at_time(1_000), Action::kill(1));
    run_passing(&scenario);
}

#[test]
fn connections_survive_six_takeovers_within_eight_seconds() {
    for has_rooms in [false, true] {
        let mut scenario = create_site(2);
        if has_rooms {
            scenario.enable_rooms();
        }
        scenario.routing_lag = millis(0);
        // Each fault hits the node that has taken over, which the other replaces again.
        for round in 0..6 {
            let node = round % 2 + 1;
            let fault = match round % 3 {
                0 => pause(Member::Node(node), 700),
                1 => isolate(node, Direction::Both, 700),
                _ => restart(Member::Node(node), 20),
            };
            scenario.add_action(at_time(100 + 1_500 * u64::from(round)), fault);
        }
        let takeover_count = run_lossless(&scenario).totals.takeover_count;
        assert!(
            takeover_count >= 6 * CLIENT_COUNT as u64,
            "{takeover_count}"
        );
    }
}

/// KB898.
#[test]
fn client_that_is_heard_between_two_outages_is_protected_during_the_second() {
    let mut scenario = create_site(2);
    (scenario.routing_lag, scenario.min_duration) = (millis(0), millis(10_000));
    scenario.workload.connection.idle_timeout = millis(20_000);
    for (node, start_ms, duration_ms) in [(1, 100, 1_500), (2, 5_000, 3_000)] {
        let outage = Action::CutClients {
            clients: 0..CLIENT_COUNT,
            direction: Direction::Both,
            duration: millis(duration_ms),
            rebinds: false,
        };
        scenario
            .add_action(at_time(start_ms), outage)
            .add_action(at_time(start_ms), pause(Member::Node(node), 700));
    }
    scenario.add_action(at_time(7_000), Action::kill(1));
    let takeover_count = run_lossless(&scenario).totals.takeover_count;
    assert_eq!(takeover_count, 3 * CLIENT_COUNT as u64);
}

#[test]
fn input_that_crashes_its_owner_crashes_only_one_successor() {
    for round_trip_ms in [10, 100, 400, 900] {
        let text = format!(
            "class = [{{ name = 'fatal', rtt_ms = {round_trip_ms}, echo = {{ rate_hz = 5, request_bytes = 100, response_bytes = 100 }} }}]"
        );
        let mut scenario = create_site(8);
        (scenario.workload, scenario.client_count) = (Workload::parse(&text).unwrap(), 1);
        (scenario.fatal_stream_offset, scenario.min_duration) = (Some(2_000), millis(30_000));
        let outcome = run_scenario(&scenario);
        let crash_count = outcome.log.matches("Kill").count();
        assert!(
            crash_count == 2 && outcome.count_lost_connections() == 1,
            "{crash_count} crashes at {round_trip_ms} ms in {}",
            describe_run(&scenario, &outcome)
        );
    }
}

#[test]
fn with_an_egress_deadline_direct_clients_survive_each_kind_of_loss_within_250_ms() {
    for fault in [
        Action::kill(1),
        pause(Member::Node(1), 150),
        pause(Member::Node(1), 3_000),
        isolate(1, Direction::Both, 3_000),
        isolate(1, Direction::Outbound, 3_000),
        isolate(1, Direction::Inbound, 3_000),
    ] {
        let mut scenario = create_site(3);
        scenario.ingress = Ingress::Direct;
        scenario.add_action(at_time(100), fault);
        let outcome = run_with_max_stall(&scenario, 250);
        assert_eq!(outcome.totals.takeover_count, CLIENT_COUNT as u64);
    }
}

#[test]
fn proof_of_death_after_the_idle_timeout_revives_no_connection() {
    let mut scenario = create_site(3);
    (scenario.ingress, scenario.has_egress_deadline) = (Ingress::Direct, false);
    scenario.workload.connection.idle_timeout = millis(5_000);
    scenario.add_action(START, restart(Member::Node(1), 7_000));
    let outcome = run_passing(&scenario);
    assert_eq!(outcome.totals.takeover_count, 0);
    assert_eq!(outcome.count_lost_connections(), CLIENT_COUNT);
}

#[test]
fn drain_reports_no_loss_if_standbys_have_replaced_its_dead_target() {
    for (worker_count, fault) in [
        (1, Action::kill(2)),
        (3, Action::kill(2)),
        (3, restart(Member::Node(2), 20)),
    ] {
        let mut scenario = create_drain(1, create_echo_workload(), 8);
        (scenario.node_count, scenario.worker_count) = (4, worker_count);
        scenario.add_action(Trigger::Emptied(1), fault.delay_by(millis(100)));
        scenario.enable_replication();
        let outcome = run_lossless(&scenario);
        let progress = &outcome.drains[0].progress;
        assert!(
            outcome.totals.takeover_count > 0 && !progress.has_losses(),
            "{progress:?}"
        );
    }
}

#[test]
fn drain_reports_the_connections_of_a_target_that_dies_with_its_standbys() {
    let mut scenario = create_drain(1, create_echo_workload(), 8);
    scenario.node_count = 3;
    for node in [2, 3] {
        scenario.add_action(
            Trigger::Emptied(1),
            Action::kill(node).delay_by(millis(100)),
        );
    }
    scenario.enable_replication();
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(
        [
            progress.unrecovered,
            outcome.count_lost_connections() as u64
        ],
        [8; 2]
    );
}

/// KB774. The owner loses its rooms to a takeover that it hears of, or ends them in entries that its standby misses.
#[test]
fn room_has_one_copy_while_its_standby_can_revive_it() {
    for seed in 0..24 {
        let mut scenario = Scenario::new(seed, create_rooms_workload(), 8);
        (scenario.node_count, scenario.has_replication) = (3, true);
        (scenario.allows_refusal, scenario.min_duration) = (true, millis(6_000));
        let (members, direction) = if seed % 2 == 0 {
            (scenario.ingress, scenario.router_count) = (Ingress::Ecmp, 0);
            (vec![Member::Node(1)], Direction::Inbound)
        } else {
            (scenario.ingress, scenario.router_count) = (Ingress::Relay, 2);
            scenario.node_count = 6;
            let members = vec![Member::Node(1), Member::Node(2), Member::Router(1)];
            (members, Direction::Both)
        };
        let partition = Action::Partition {
            members,
            direction,
            duration: millis(2_500),
        };
        scenario
            .add_action(at_time(1_500), partition)
            .add_action(at_time(2_000), Action::Connect(16));
        // A router that the standby cannot reach fences late, so P3 does not hold here.
        let outcome = run_scenario(&scenario);
        let description = describe_run(&scenario, &outcome);
        assert!(!outcome.to_string().contains("G1"), "{description}");
    }
}

fn create_voice_workload() -> Workload {
    let text =
        "class = [{ name = 'voice', rtt_ms = 20, datagrams = { rate_hz = 100, bytes = 80 } }]";
    Workload::parse(text).unwrap()
}

/// KB726. After some of these pauses, the lease ends between building the replies and sending them.
#[test]
fn end_of_a_lease_loses_no_datagram() {
    let mut scenario = create_site(3);
    (scenario.workload, scenario.worker_count) = (create_voice_workload(), 1);
    scenario.ingress = Ingress::Direct;
    let cost = std::time::Duration::from_micros(100);
    scenario.add_action(START, Action::SlowDown { node: 1, cost });
    for index in 0..20 {
        let action = pause(Member::Node(1), 25 + index);
        scenario.add_action(at_time(100 + 150 * index), action);
    }
    let outcome = run_lossless(&scenario);
    let lost_counts = outcome.clients.iter().map(|it| it.counters.datagrams_lost);
    assert_eq!([lost_counts.sum(), outcome.totals.takeover_count], [0, 0]);
}

/// KB817. The target and its standby are dead, so nobody answers the source when it returns.
#[test]
fn replaced_source_does_not_wait_for_its_batch_in_doubt() {
    for standby in 3..=5 {
        let mut scenario = create_drain(1, create_echo_workload(), 4);
        (scenario.node_count, scenario.router_count) = (5, 2);
        scenario.workload.connection.idle_timeout = millis(20_000);
        scenario.actions[0].1 = Action::Drain {
            node: 1,
            targets: vec![2],
        };
        let trigger = at_step(Step::CommitSent);
        scenario.add_action(trigger, isolate(1, Direction::Both, 1_400));
        for node in [2, standby] {
            scenario.add_action(trigger, Action::kill(node).delay_by(millis(1_200)));
        }
        scenario.enable_replication();
        let outcome = run_lossless(&scenario);
        let progress = &outcome.drains[0].progress;
        assert!(
            progress.elapsed_ms < 5_000.0 && !progress.has_losses(),
            "{progress:?}"
        );
    }
}

/// KB830. The balancer sends packets to the source while it is cut off. It forwards them to its successor,
/// and later gets RELEASE before it hears of the takeover.
#[test]
fn replaced_source_repeats_no_datagram_of_a_released_batch() {
    for seed in 0..4 {
        let mut scenario = create_drain(seed, create_voice_workload(), 4);
        (scenario.node_count, scenario.router_count) = (3, 0);
        (scenario.ingress, scenario.routing_lag) = (Ingress::Ecmp, millis(1_200));
        let isolation = isolate(1, Direction::Inbound, 1_300 + 7 * seed);
        scenario.add_action(at_step(Step::CommitSent), isolation);
        scenario.enable_gateway();
        scenario.enable_replication();
        scenario.has_egress_deadline = true;
        assert_eq!(run_lossless(&scenario).totals.takeover_count, 4);
    }
}
