//! Targets that cannot serve the connections, and clients that confirm nothing.

use quic_handoff_admin::DrainPhase;
use quic_handoff_handoff::Step;
use quic_handoff_simulator::{
    Action, Direction, Ingress, Member, Scenario, TargetDefect, Trigger, generate_scenario,
};

use crate::{
    START, assert_stall_is_bounded, at_step, create_drain, create_echo_workload, millis,
    run_lossless, run_passing,
};

fn create_direct_drain(seed: u64, node_count: u16, client_count: usize) -> Scenario {
    let mut scenario = create_drain(seed, create_echo_workload(), client_count);
    (scenario.ingress, scenario.node_count) = (Ingress::Direct, node_count);
    scenario.worker_count = 1 + seed as u8 % 3;
    scenario
}

#[test]
fn few_connections_try_a_target_whose_replies_are_dropped_and_come_back() {
    for seed in 0..6 {
        let mut scenario = create_direct_drain(seed, 3, 100);
        scenario.add_action(START, Action::DropReplies(2));
        let outcome = run_lossless(&scenario);
        let progress = &outcome.drains[0].progress;
        assert_eq!((progress.confirmed, progress.unconfirmed), (100, 0));
        assert!((1..=16).contains(&progress.returned), "{progress:?}");
        assert_eq!(progress.failed_targets[0].server_id.0, 2);
        assert_stall_is_bounded(&scenario, &outcome);
    }
}

#[test]
fn target_whose_path_drops_only_full_size_replies_fails() {
    for seed in 0..6 {
        let mut scenario = create_direct_drain(seed, 3, 100);
        scenario.min_dropped_length = [600, 1200][seed as usize % 2];
        scenario.add_action(START, Action::DropReplies(2));
        let outcome = run_lossless(&scenario);
        let progress = &outcome.drains[0].progress;
        assert_eq!((progress.confirmed, progress.unconfirmed), (100, 0));
        let failed_ids = progress.failed_targets.iter().map(|it| it.server_id.0);
        assert_eq!(Vec::from_iter(failed_ids), [2], "{progress:?}");
        assert_stall_is_bounded(&scenario, &outcome);
    }
}

#[test]
fn drain_is_refused_if_the_replies_of_every_target_are_dropped() {
    for seed in 0..3 {
        let mut scenario = create_direct_drain(seed, 3, 20);
        for node in [2, 3] {
            scenario.add_action(START, Action::DropReplies(node));
        }
        let outcome = run_passing(&scenario);
        let progress = &outcome.drains[0].progress;
        assert_eq!((progress.phase, progress.moved), (DrainPhase::Refused, 0));
        assert_eq!(progress.failed_targets.len(), 2);
        assert_eq!(outcome.count_lost_connections(), 0);
    }
}

#[test]
fn confirmed_connections_come_back_from_a_target_that_fails_during_the_drain() {
    for seed in 0..3 {
        let mut scenario = create_direct_drain(seed, 3, 200);
        let trigger = Trigger::Step {
            node: 2,
            step: Step::Activated,
            skip_count: 17,
        };
        scenario.add_action(trigger, Action::DropReplies(2));
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.drains[0].progress.confirmed, 200);
    }
}

#[test]
fn misconfigured_target_gets_no_connection() {
    for (seed, defect) in (0..).zip(TargetDefect::ALL) {
        let mut scenario = create_direct_drain(seed, 3, 20);
        scenario.unfit_node = Some((2, defect));
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.report.counts.owner_changes, 20, "{defect:?}");
    }
}

#[test]
fn clients_that_were_silent_before_the_drain_do_not_delay_it() {
    let measure_drain = |silent_count| {
        let mut scenario = create_direct_drain(1, 3, 60);
        scenario.actions[0].0 = Trigger::Time(millis(600));
        let cut = cut_clients(silent_count, Direction::Both, 2000);
        scenario.add_action(START, cut);
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        let counts = (progress.unconfirmed, progress.returned);
        assert_eq!(counts, (silent_count as u64, 0));
        progress.elapsed_ms
    };
    for silent_count in [0, 30, 60] {
        let elapsed_ms = measure_drain(silent_count);
        assert!(elapsed_ms < 600.0, "{silent_count}: {elapsed_ms} ms");
    }
}

#[test]
fn drain_does_not_wait_for_a_target_whose_restart_proves_its_death() {
    for (seed, step) in (0..).zip([Step::ReadySent, Step::Activated, Step::DoneReceived]) {
        let mut scenario = create_direct_drain(seed, 3, 60);
        scenario.actions[0].1 = drain_to_node_2();
        let kill = Action::Kill {
            member: Member::Node(2),
            restart_after: Some(millis(50)),
        };
        scenario.add_action(at_step(step), kill);
        let progress = run_passing(&scenario).drains.remove(0).progress;
        assert!(
            progress.has_losses() && progress.failed_targets.len() == 1,
            "{progress:?}"
        );
        assert!(
            progress.safe_to_stop_ms.unwrap() < 1500.0,
            "{step:?}: {progress:?}"
        );
    }
}

/// The only router is down while the clients are tested, so one moves on as a silent client.
#[test]
fn silent_client_does_not_stay_on_a_target_that_no_client_has_confirmed() {
    let outcome = run_lossless(&generate_scenario(16_829));
    assert!(outcome.drains[0].progress.failed_targets.is_empty());
}

#[test]
fn outage_of_one_client_does_not_fail_a_target_that_the_rest_of_its_batch_confirms() {
    let outcome = run_passing(&generate_scenario(23_001));
    assert_eq!(outcome.count_lost_connections(), 0);
}

#[test]
fn outages_of_a_few_clients_do_not_fail_a_target_that_hundreds_confirm() {
    let mut returned_count = 0;
    for duration_ms in [450, 500, 550, 600] {
        let mut scenario = create_direct_drain(0, 2, 400);
        let cut = cut_clients(10, Direction::Inbound, duration_ms);
        scenario.add_action(at_step(Step::OfferSent), cut);
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert!(progress.returned <= 20, "{duration_ms} ms: {progress:?}");
        returned_count += progress.returned;
    }
    assert!(returned_count >= 3, "{returned_count}");
}

#[test]
fn target_that_hundreds_have_confirmed_still_fails_when_its_replies_are_dropped() {
    let mut scenario = create_direct_drain(0, 3, 1_000);
    let trigger = Trigger::Step {
        node: 2,
        step: Step::Activated,
        skip_count: 40,
    };
    scenario.add_action(trigger, Action::DropReplies(2));
    let progress = run_lossless(&scenario).drains.remove(0).progress;
    assert_eq!(progress.confirmed, 1_000);
    assert!(progress.returned > 300, "{progress:?}");
}

fn drain_to_node_2() -> Action {
    Action::Drain {
        node: 1,
        targets: vec![2],
    }
}

fn cut_clients(count: usize, direction: Direction, duration_ms: u64) -> Action {
    Action::CutClients {
        clients: 0..count,
        direction,
        duration: millis(duration_ms),
        rebinds: false,
    }
}

#[test]
fn target_whose_replies_are_dropped_passes_its_connections_on_after_the_source_crashes() {
    for seed in 0..6 {
        // Node 3 is the first that node 2 tries.
        let mut scenario = create_direct_drain(seed, 4, 2);
        scenario.actions[0].1 = drain_to_node_2();
        scenario.actions[1].0 = Trigger::Emptied(1);
        scenario.add_action(START, Action::DropReplies(2));
        if seed % 2 == 1 {
            scenario.add_action(START, Action::DropReplies(3));
        }
        let outcome = run_passing(&scenario);
        assert_eq!(outcome.unfired_count, 0);
        assert_eq!(outcome.count_lost_connections(), 0);
    }
}

#[test]
fn clients_that_were_silent_for_the_whole_drain_leave_a_target_whose_replies_are_dropped() {
    for seed in 0..3 {
        let mut scenario = create_direct_drain(seed, 3, 20);
        scenario.actions[0] = (Trigger::Time(millis(500)), drain_to_node_2());
        scenario.add_action(START, Action::DropReplies(2));
        scenario.add_action(START, cut_clients(20, Direction::Both, 1_300));
        assert_eq!(run_lossless(&scenario).drains[0].progress.unconfirmed, 20);
    }
}

/// Every client seems to fail on the target if the outage ends just as they come back.
#[test]
fn one_outage_of_any_number_of_clients_does_not_fail_the_only_target() {
    let mut returned_count = 0;
    for (client_count, cut_count) in [(1, 1), (2, 2), (6, 3), (40, 40)] {
        for duration_ms in (150..=450).step_by(50) {
            let mut scenario = create_direct_drain(duration_ms, 2, client_count);
            let cut = cut_clients(cut_count, Direction::Inbound, duration_ms);
            scenario.add_action(at_step(Step::OfferSent), cut);
            let outcome = run_lossless(&scenario);
            let progress = &outcome.drains[0].progress;
            assert!(progress.returned <= cut_count as u64, "{progress:?}");
            returned_count += progress.returned;
        }
    }
    assert!(returned_count >= 40, "{returned_count}");
}

#[test]
fn outages_of_two_clients_do_not_fail_one_of_several_targets() {
    for seed in 0..24 {
        let mut scenario = create_direct_drain(seed, 4, 6);
        let cut = cut_clients(2, Direction::Inbound, 150 + 50 * (seed % 8));
        scenario.add_action(at_step(Step::OfferSent), cut);
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert_eq!(progress.failed_targets, [], "seed {seed}");
    }
}

#[test]
fn target_that_pauses_for_seconds_has_no_unrecovered_connection() {
    for (seed, delay_ms) in (0..).zip([0, 0, 100, 100]) {
        let mut scenario = create_direct_drain(seed, 3, 60);
        scenario.workload.connection.idle_timeout = millis(30_000);
        (scenario.actions[0].1, scenario.routing_lag) = (drain_to_node_2(), millis(1_500));
        let pause = Action::Pause {
            member: Member::Node(2),
            duration: millis(2_500),
        };
        scenario.add_action(Trigger::Emptied(1), pause.delay_by(millis(delay_ms)));
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert_eq!((progress.unrecovered, progress.failed_targets), (0, vec![]));
    }
}

#[test]
fn last_node_serves_again_if_its_only_target_dies_with_every_connection() {
    let mut scenario = create_direct_drain(0, 2, 2);
    let trigger = at_step(Step::CommitReceived);
    scenario
        .add_action(trigger, Action::kill(2))
        .add_action(trigger, Action::DeclareDead(2).delay_by(millis(1_200)))
        .add_action(trigger, Action::Connect(4).delay_by(millis(3_000)));
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!((progress.phase, progress.lost), (DrainPhase::Refused, 2));
    assert_eq!(outcome.report.counts.failed_handshakes, 0);
}

/// The connection comes back, and the source has nothing to send before it crashes.
#[test]
fn crash_of_an_owner_that_has_sent_nothing_explains_the_loss() {
    let mut lost_count = 0;
    for seed in 0..3 {
        let mut scenario = create_direct_drain(seed, 2, 1);
        let trigger = Trigger::Step {
            node: 1,
            step: Step::Activated,
            skip_count: 0,
        };
        let limit = Action::LimitTransmitRate {
            node: 1,
            kbit_s: 10,
            duration: millis(1_000),
        };
        scenario
            .add_action(
                at_step(Step::Frozen),
                cut_clients(1, Direction::Both, 1_000),
            )
            .add_action(Trigger::Emptied(1), limit)
            .add_action(trigger, Action::kill(1).delay_by(millis(1)));
        lost_count += run_passing(&scenario).report.counts.lost_with_owner;
    }
    assert_eq!(lost_count, 3);
}

/// The clients seem silent on the target, and then on the source.
#[test]
fn outage_of_the_router_does_not_hide_that_the_only_targets_replies_are_dropped() {
    let member = Member::Router(0);
    for duration in [400, 550, 1_000, 2_000].map(millis) {
        let restart_after = Some(duration);
        for outage in [
            Action::Pause { member, duration },
            Action::Kill {
                member,
                restart_after,
            },
        ] {
            let mut scenario = create_direct_drain(0, 2, 4);
            scenario.routing_lag = millis(0);
            scenario.add_action(START, Action::DropReplies(2));
            scenario.add_action(at_step(Step::Frozen), outage);
            let outcome = run_passing(&scenario);
            assert_eq!(
                outcome.drains[0].progress.phase,
                DrainPhase::Refused,
                "{:?}",
                scenario.actions
            );
            assert_eq!(outcome.count_lost_connections(), 0);
        }
    }
}

#[test]
fn crash_of_a_third_node_does_not_hide_that_a_targets_replies_are_dropped() {
    assert_eq!(
        run_passing(&generate_scenario(3_065_751)).count_lost_connections(),
        0
    );
}

#[test]
fn clients_that_fall_silent_do_not_stay_on_the_target_that_they_have_failed() {
    let mut scenario = create_direct_drain(0, 2, 2);
    let trigger = Trigger::Step {
        node: 1,
        step: Step::Activated,
        skip_count: 0,
    };
    let cut = cut_clients(2, Direction::Both, 1_800).delay_by(millis(70));
    (scenario.add_action(START, Action::DropReplies(2))).add_action(trigger, cut);
    assert_eq!(run_passing(&scenario).count_lost_connections(), 0);
    run_passing(&generate_scenario(65_070));
}

#[test]
fn clients_on_very_bad_paths_neither_fail_a_target_nor_hold_up_the_others() {
    let text = r#"
        connection = { idle_timeout = "60s" }
        [[class]]
        name = "mobile"
        rtt_ms = [5, 60]
        echo = { rate_hz = 10, request_bytes = 50, response_bytes = 100 }
        impairment = { fraction = 0.1, loss_percent = 15, outage = { duration = "700ms", interval = "2300ms" } }
    "#;
    for seed in 2..4 {
        let mut scenario = create_direct_drain(seed, [2, 4][seed as usize % 2], 400);
        scenario.workload = quic_handoff_load::Workload::parse(text).unwrap();
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert!(
            progress.failed_targets.is_empty() && progress.elapsed_ms < 3_000.0,
            "{progress:?}"
        );
    }
}

#[test]
fn client_that_acknowledges_no_node_neither_delays_the_drain_nor_keeps_moving() {
    let mut scenario = create_direct_drain(0, 4, 30);
    scenario.workload.connection.idle_timeout = millis(30_000);
    scenario.add_action(START, cut_clients(1, Direction::Inbound, 8_000));
    let outcome = run_lossless(&scenario);
    assert!(outcome.drains[0].progress.elapsed_ms < 1_500.0);
    let handoff_count = outcome.report.counts.owner_changes;
    // It comes back for at most two tests.
    assert!(handoff_count <= 30 + 2 * 2, "{handoff_count}");
}

#[test]
fn few_clients_on_congested_paths_do_not_delay_a_large_drain() {
    let text = r#"
        [connection]
        idle_timeout = "60s"

        [[class]]
        name = "ordinary"
        share = 98
        rtt_ms = [10, 60]
        echo = { rate_hz = 1, request_bytes = 50, response_bytes = 200 }

        [[class]]
        name = "congested"
        share = 2
        rtt_ms = 20
        echo = { rate_hz = 5, request_bytes = 50, response_bytes = 200 }
        impairment = { fraction = 1, jitter = "1s", loss_percent = 10 }
    "#;
    for seed in 0..3 {
        let workload = quic_handoff_load::Workload::parse(text).unwrap();
        let mut scenario = create_drain(seed, workload, 600);
        // These receive nothing, and one after another their own packets arrive again.
        for index in 0..50 {
            let durations = [
                (Direction::Inbound, 9000),
                (Direction::Outbound, 150 * index),
            ];
            for (direction, duration_ms) in durations {
                let cut = Action::CutClients {
                    clients: index..index + 1,
                    direction,
                    duration: millis(duration_ms as u64),
                    rebinds: false,
                };
                scenario.add_action(START, cut);
            }
        }
        let outcome = run_passing(&scenario);
        let progress = &outcome.drains[0].progress;
        assert_eq!(outcome.count_lost_connections(), 0);
        assert!(progress.safe_to_stop_ms.unwrap() < 2000.0, "{progress:?}");
    }
}

#[test]
fn few_clients_that_one_target_cannot_reach_soon_move_to_another() {
    for seed in 0..6 {
        let mut scenario = create_direct_drain(seed, 3, 100);
        scenario.max_unreached_count = 10;
        scenario.add_action(START, Action::DropReplies(2));
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert_eq!(progress.confirmed, 100);
        assert!(progress.elapsed_ms < 2_000.0, "{progress:?}");
    }
}

#[test]
fn few_clients_that_the_only_target_cannot_reach_stay_on_the_source() {
    let mut scenario = create_direct_drain(0, 2, 30);
    scenario.max_unreached_count = 2;
    scenario.add_action(START, Action::DropReplies(2));
    let outcome = run_passing(&scenario);
    assert!(!outcome.drains[0].progress.phase.is_success());
    assert_eq!(outcome.count_lost_connections(), 0);
}

/// A drained node takes a group back only when every node has answered or is proven dead.
#[test]
fn rooms_come_back_from_a_target_whose_replies_are_dropped_while_a_third_node_is_silent() {
    for seed in 0..4 {
        let mut scenario = create_direct_drain(seed, 3, 12);
        scenario.workload = quic_handoff_simulator::create_rooms_workload();
        scenario.actions[0].1 = drain_to_node_2();
        scenario.add_action(START, Action::DropReplies(2));
        scenario.add_action(at_step(Step::DoneReceived), Action::kill(3));
        scenario.add_action(Trigger::Time(millis(7_000)), Action::DeclareDead(3));
        assert_eq!(run_passing(&scenario).count_lost_connections(), 0);
    }
}

#[test]
fn emptied_source_accepts_clients_while_its_only_target_is_silent() {
    let member = Member::Node(2);
    let pause = Action::Pause {
        member,
        duration: millis(2_500),
    };
    for (fault, expected) in [
        (Action::kill(2), DrainPhase::Refused),
        (pause, DrainPhase::SafeToStop),
    ] {
        let mut scenario = create_direct_drain(0, 2, 2);
        scenario.add_action(Trigger::Emptied(1), fault);
        scenario.add_action(Trigger::Time(millis(1_700)), Action::Connect(4));
        let outcome = run_passing(&scenario);
        assert_eq!(outcome.drains[0].progress.phase, expected);
        assert!(
            outcome.clients[2..]
                .iter()
                .all(|client| client.owners.first() == Some(&1))
        );
    }
}

#[test]
fn wait_for_the_balancer_starts_when_the_node_stops_being_ready() {
    run_passing(&crate::gateway::generate_gateway_scenario(4_301_202));
}

#[test]
fn planned_stop_of_another_node_does_not_prolong_the_wait_for_silent_clients() {
    let mut scenario = create_direct_drain(0, 3, 2);
    scenario.routing_lag = millis(0);
    scenario.actions[0].0 = Trigger::SafeToStop(3);
    scenario
        .add_action(START, cut_clients(2, Direction::Both, 3_000))
        .add_action(Trigger::Time(millis(500)), Action::drain(3))
        .add_action(Trigger::SafeToStop(3), Action::kill(3));
    scenario.workload.connection.idle_timeout = millis(30_000);
    let progress = run_lossless(&scenario).drains.remove(1).progress;
    assert!(
        progress.unconfirmed == 2 && progress.elapsed_ms < 1_000.0,
        "{progress:?}"
    );
}

/// The site has more nodes than a drain uses, and one client confirms one of them.
#[test]
fn silent_clients_move_to_the_confirmed_target_instead_of_trying_further_nodes() {
    for seed in 0..3 {
        let mut scenario = create_direct_drain(seed, 20, 13);
        scenario.workload.connection.idle_timeout = millis(30_000);
        scenario.actions[0].0 = Trigger::Time(millis(1_000));
        scenario.add_action(START, cut_clients(12, Direction::Both, 6_000));
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert!((1..=12).contains(&progress.returned), "{progress:?}");
        assert_eq!(progress.targets.len(), 1, "{progress:?}");
    }
}
