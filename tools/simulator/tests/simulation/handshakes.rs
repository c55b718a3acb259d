//! Handshakes that move.

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{Action, Direction, Ingress, Member, Scenario, Trigger};

use crate::{at_step, create_drain, millis, run_lossless, run_passing};

const HANDSHAKE_COUNT: usize = 12;

/// Drains node 1 while about half of [`HANDSHAKE_COUNT`] handshakes are open on it. Their round
/// trip is longer than the drain.
pub fn create_handshake_drain(seed: u64) -> Scenario {
    let text = r#"
        [[class]]
        name = "distant"
        rtt_ms = [150, 250]
        echo = { rate_hz = 10, request_bytes = 40, response_bytes = 150 }
    "#;
    let mut scenario = create_drain(seed, Workload::parse(text).unwrap(), 0);
    scenario.routing_lag = millis(seed % 2 * 500);
    scenario.retry_threshold = 1024;
    scenario.ingress = [Ingress::Relay, Ingress::Direct][seed as usize / 2 % 2];
    scenario.worker_count = 1 + (seed / 4 % 2) as u8;
    scenario.add_action(Trigger::Time(millis(90)), Action::Connect(HANDSHAKE_COUNT));
    scenario
}

/// Cuts the paths of the handshakes after their first flight.
pub fn cut_handshakes(scenario: &mut Scenario, direction: Direction, duration_ms: u64) {
    let cut = Action::CutClients {
        clients: 0..HANDSHAKE_COUNT,
        direction,
        duration: millis(duration_ms),
        rebinds: false,
    };
    scenario.add_action(Trigger::Time(millis(90)), cut);
}

#[test]
fn handshakes_complete_on_the_target_also_after_the_source_is_gone() {
    for seed in 0..16 {
        let outcome = run_lossless(&create_handshake_drain(seed));
        let moved_count = outcome.drains[0].progress.moved;
        assert!(moved_count > 0);
        assert_eq!(outcome.report.counts.moved_handshakes, moved_count);
        assert_eq!(outcome.totals.invalid_packet_count, 0);
    }
}

#[test]
fn handshakes_move_after_a_retry() {
    for seed in 0..8 {
        let mut scenario = create_handshake_drain(seed);
        scenario.retry_threshold = 0;
        // The answers to the Retry packets arrive from 150 to 250 ms after the first flight.
        scenario.actions[0].0 = Trigger::Time(millis(350));
        assert!(run_lossless(&scenario).report.counts.moved_handshakes > 0);
    }
}

#[test]
fn unreachable_handshakes_do_not_delay_safe_to_stop() {
    for (seed, direction) in (0..12).zip(Direction::ALL.into_iter().cycle()) {
        let mut scenario = create_handshake_drain(seed);
        cut_handshakes(&mut scenario, direction, 2_000);
        let outcome = run_lossless(&scenario);
        let progress = &outcome.drains[0].progress;
        let limit_ms = scenario.routing_lag.as_millis() as f64 + 200.0;
        assert!(progress.moved > 0, "{progress:?}");
        assert!(progress.safe_to_stop_ms < Some(limit_ms), "{progress:?}");
    }
}

#[test]
fn handshakes_move_twice() {
    for seed in 0..8 {
        let mut scenario = create_handshake_drain(seed);
        scenario.node_count = 3;
        scenario.actions[0].1 = Action::Drain {
            node: 1,
            targets: vec![2],
        };
        cut_handshakes(&mut scenario, Direction::Outbound, 1_500);
        scenario
            .add_action(Trigger::Emptied(1), Action::drain(2))
            .add_action(Trigger::SafeToStop(2), Action::kill(2));
        let outcome = run_lossless(&scenario);
        assert!(outcome.clients.iter().all(|client| client.owners == [3]));
    }
}

#[test]
fn handshakes_keep_every_promise_with_a_fault_at_each_step() {
    for (seed, step) in (0..)
        .zip(Step::ALL)
        .filter(|(_, step)| !Step::PRECOPY.contains(step))
    {
        for member in [Member::Node(1), Member::Node(2)] {
            let duration = millis(400);
            let faults = [
                Action::Pause { member, duration },
                Action::Partition {
                    members: vec![member],
                    direction: Direction::Both,
                    duration,
                },
                Action::Kill {
                    member,
                    restart_after: Some(duration),
                },
            ];
            for fault in faults {
                let mut scenario = create_handshake_drain(seed);
                scenario.allows_refusal = true;
                // The checker needs one completed handshake, also if a crash takes all others.
                scenario.add_action(Trigger::Time(millis(1_500)), Action::Connect(1));
                if matches!(step, Step::Aborted | Step::Released) {
                    let pause = Action::Pause {
                        member: Member::Node(1),
                        duration: millis(250),
                    };
                    scenario.add_action(at_step(Step::OfferSent), pause);
                }
                scenario.add_action(at_step(step), fault.clone());
                let outcome = run_passing(&scenario);
                assert!(
                    outcome.log.contains(&format!("{fault:?}")),
                    "{step:?} {fault:?}"
                );
                if !matches!(fault, Action::Kill { .. }) {
                    assert_eq!(outcome.count_lost_connections(), 0, "{step:?} {fault:?}");
                }
            }
        }
    }
}

/// The ACK that precedes the end of a handshake can block a quinn client that lost its Finished.
#[test]
fn handshakes_outlast_a_target_that_delays_their_handoff() {
    run_passing(&quic_handoff_simulator::generate_scenario(3_004_674));
    let mut scenario = create_handshake_drain(0);
    scenario.workload.connection.idle_timeout = millis(30_000);
    cut_handshakes(&mut scenario, Direction::Outbound, 4_500);
    let cut = Action::ImpairLink {
        members: [Member::Node(1), Member::Node(2)],
        direction: Direction::Both,
        conditions: quic_handoff_simulator::LinkConditions::CUT,
        duration: millis(4_200),
    };
    scenario.add_action(at_step(Step::BeforeFreeze), cut);
    assert_eq!(run_lossless(&scenario).report.counts.failed_handshakes, 0);
}

#[test]
fn handshake_whose_second_handoff_is_in_doubt_with_a_dead_target_starts_again() {
    run_passing(&crate::gateway::generate_gateway_scenario(4_316_881));
}
