//! Faults that are not a target's, and for which no target may be blamed.

use quic_handoff_admin::DrainProgress;
use quic_handoff_simulator::{Direction, Ingress, LinkConditions, Member};

use super::client_paths::create_workload;
use super::*;

#[track_caller]
fn run_blameless(scenario: &Scenario) -> DrainProgress {
    let progress = run_lossless(scenario).drains.remove(0).progress;
    assert!(
        progress.failed_targets.is_empty() && !progress.has_losses(),
        "seed {}: {progress:?}",
        scenario.seed
    );
    progress
}

fn cut_clients(count: usize, direction: Direction, duration_ms: u64) -> Action {
    Action::CutClients {
        clients: 0..count,
        direction,
        duration: millis(duration_ms),
        rebinds: false,
    }
}

fn isolate_member(member: Member, duration_ms: u64) -> Action {
    Action::Partition {
        members: vec![member],
        direction: Direction::Both,
        duration: millis(duration_ms),
    }
}

#[test]
fn outages_of_the_only_router_fail_no_target() {
    for seed in 0..12 {
        let mut scenario = create_drain(seed, create_echo_workload(), 10);
        (scenario.node_count, scenario.ingress) = (4, Ingress::Relay);
        let outage = isolate_member(Member::Router(0), 200 + 50 * (seed % 3));
        if seed % 2 == 1 {
            scenario.add_action(at_step(Step::Frozen), outage.clone().delay_by(millis(400)));
        }
        run_blameless(scenario.add_action(at_step(Step::Frozen), outage));
    }
}

#[test]
fn one_outage_of_all_clients_fails_none_of_several_targets() {
    for seed in 0..12 {
        let mut scenario = create_drain(seed, create_echo_workload(), 30);
        (scenario.node_count, scenario.ingress) = (4, Ingress::Direct);
        let cut = cut_clients(30, Direction::Inbound, 150 + 50 * (seed % 4));
        run_blameless(scenario.add_action(at_step(Step::Frozen), cut));
    }
}

#[test]
fn outage_of_a_third_of_the_clients_brings_few_connections_back() {
    for (ingress, direction, max_count) in [
        (Ingress::Relay, Direction::Both, 4),
        (Ingress::Relay, Direction::Inbound, 4),
        (Ingress::Direct, Direction::Both, 24),
    ] {
        let mut scenario = create_drain(0, create_workload(40), 300);
        (scenario.node_count, scenario.ingress) = (3, ingress);
        scenario.add_action(
            Trigger::Time(millis(100)),
            cut_clients(100, direction, 2_500),
        );
        let progress = run_blameless(&scenario);
        assert!(
            progress.returned <= max_count && progress.elapsed_ms < 2_000.0,
            "{ingress:?}, {direction:?}: {progress:?}"
        );
    }
}

#[test]
fn isolation_of_the_source_fails_no_target_and_reports_no_loss() {
    for (seed, duration_ms) in (0..).zip([1_000, 7_000, 14_000]) {
        let mut scenario = create_drain(seed, create_workload(40), 30);
        (scenario.node_count, scenario.ingress) = (3, Ingress::Direct);
        scenario.workload.connection.idle_timeout = millis(60_000);
        let isolation = isolate_member(Member::Node(1), duration_ms);
        scenario.add_action(Trigger::Emptied(1), isolation);
        let progress = run_passing(&scenario).drains.remove(0).progress;
        // The longest isolation outlasts the drain's timeout.
        assert!(
            progress.phase.is_success() == (duration_ms < 14_000)
                && progress.failed_targets.is_empty()
                && !progress.has_losses(),
            "{duration_ms} ms: {progress:?}"
        );
    }
}

#[test]
fn target_that_returns_from_an_outage_during_the_drain_has_lost_nothing() {
    let mut scenario = create_drain(0, create_workload(200), 30);
    (scenario.node_count, scenario.ingress) = (3, Ingress::Direct);
    (
        scenario.workload.connection.idle_timeout,
        scenario.routing_lag,
    ) = (millis(60_000), millis(8_000));
    let outage = isolate_member(Member::Node(2), 7_000).delay_by(millis(50));
    let mut outcome = run_passing(scenario.add_action(at_step(Step::DoneReceived), outage));
    let progress = outcome.drains.remove(0).progress;
    assert_eq!(outcome.count_lost_connections(), 0);
    assert!(
        progress.failed_targets.is_empty() && !progress.has_losses(),
        "{progress:?}"
    );
}

#[test]
fn clients_that_are_lossy_on_every_node_fail_no_target() {
    for (seed, loss_start_ms) in (0..).zip([0, 0, 2_000, 2_000]) {
        let mut scenario = create_drain(seed, create_workload(40), 40);
        (scenario.node_count, scenario.ingress) = (2 + seed as u16 % 2, Ingress::Direct);
        scenario.workload.connection.idle_timeout = millis(30_000);
        scenario.reply_drop_rate = Some(0.3);
        scenario.actions[0].0 = Trigger::Time(millis(2_000));
        for node in 1..=scenario.node_count {
            scenario.add_action(
                Trigger::Time(millis(loss_start_ms)),
                Action::DropReplies(node),
            );
        }
        let progress = run_scenario(&scenario).drains.remove(0).progress;
        assert!(
            progress.phase == DrainPhase::SafeToStop && progress.failed_targets.is_empty(),
            "seed {seed}: {progress:?}"
        );
    }
}

/// The clients have sent nothing since the site became slow, so their probe timeouts are too short.
#[test]
fn slow_and_lossy_site_with_idle_clients_only_slows_a_drain() {
    for (seed, delay_ms) in (0..).zip([20, 20, 60, 60]) {
        let mut scenario = create_drain(seed, create_workload(20), 100);
        scenario.workload.classes[0].echo.as_mut().unwrap().rate_hz = 0.001;
        let connection = &mut scenario.workload.connection;
        (connection.idle_timeout, connection.keep_alive_interval) =
            (millis(30_000), millis(10_000));
        (scenario.node_count, scenario.router_count) = (5, 12);
        scenario.ingress = [Ingress::Relay, Ingress::Direct][seed as usize % 2];
        scenario.actions[0].0 = Trigger::Time(millis(2_000));
        let congestion = Action::ImpairNetwork {
            conditions: LinkConditions {
                delay: millis(delay_ms),
                loss_rate: 0.05,
                ..LinkConditions::default()
            },
            duration: millis(20_000),
        };
        let progress = run_blameless(scenario.add_action(START, congestion));
        assert!(progress.returned <= 2, "seed {seed}: {progress:?}");
    }
}
