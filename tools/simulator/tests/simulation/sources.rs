//! Faults on the source.

use quic_handoff_handoff::Step;
use quic_handoff_load::Outcome::{Completed, Lost};
use quic_handoff_simulator::{
    Action, Direction, Ingress, Member, Scenario, Trigger, create_mixed_workload,
};

use crate::{
    START, at_step, create_drain, create_echo_workload, list_successful_steps, millis,
    run_lossless, run_passing,
};

#[test]
fn source_paused_at_each_step_loses_nothing_while_key_updates_race_the_freeze() {
    for (seed, step) in (0..).zip(list_successful_steps()) {
        for pause in [millis(20), millis(200), millis(1200)] {
            for (updates_client, updates_server) in [(true, false), (false, true), (true, true)] {
                let mut scenario = create_drain(seed, create_echo_workload(), 3);
                scenario.add_action(
                    at_step(step),
                    Action::Pause {
                        member: Member::Node(1),
                        duration: pause,
                    },
                );
                // The first freeze is at about 104 ms, less than one round trip later.
                if updates_server {
                    scenario.add_action(Trigger::Time(millis(102)), Action::UpdateServerKeys(1));
                }
                if updates_client {
                    scenario
                        .add_action(at_step(Step::BeforeFreeze), Action::UpdateClientKeys(0..3));
                }
                assert!(run_lossless(&scenario).report.counts.key_updates >= 3);
            }
        }
    }
}

/// The checker requires that each application got an exact prefix, and never a clean end.
#[test]
fn source_killed_at_each_step_leaves_a_reset_a_timeout_or_a_moved_connection() {
    let commit_index = list_successful_steps()
        .position(|step| step == Step::CommitSent)
        .unwrap();
    for (index, step) in list_successful_steps().enumerate() {
        for restart_after in [None, Some(millis(50))] {
            let mut scenario = create_drain(index as u64, create_echo_workload(), 3);
            scenario.add_action(
                at_step(step),
                Action::Kill {
                    member: Member::Node(1),
                    restart_after,
                },
            );
            for client in run_passing(&scenario).clients {
                let expected = match restart_after {
                    _ if index >= commit_index => Completed,
                    Some(_) => Lost("reset by peer".into()),
                    None => Lost("timed out".into()),
                };
                assert_eq!(client.outcome, expected, "{step:?}");
            }
        }
    }
}

#[test]
fn backed_up_transmit_queue_empties_before_the_commit() {
    for ingress in [Ingress::Relay, Ingress::Direct] {
        for seed in 0..5 {
            // The clients need about 1,200 kbit/s.
            let mut scenario = create_drain(seed, create_echo_workload(), 4);
            scenario.ingress = ingress;
            let limit = Action::LimitTransmitRate {
                node: 1,
                kbit_s: 800,
                duration: millis(1000),
            };
            scenario.add_action(Trigger::Time(millis(0)), limit);
            assert_eq!(run_lossless(&scenario).report.counts.owner_changes, 4);
        }
    }
}

#[test]
fn drain_finishes_while_the_transmit_rate_is_half_of_the_traffic() {
    for ingress in [Ingress::Relay, Ingress::Direct] {
        // The clients need about 30 Mbit/s.
        let mut scenario = create_drain(0, create_echo_workload(), 100);
        scenario.ingress = ingress;
        let limit = Action::LimitTransmitRate {
            node: 1,
            kbit_s: 15_000,
            duration: millis(2000),
        };
        scenario.add_action(Trigger::Time(millis(0)), limit);
        let progress = &run_lossless(&scenario).drains[0].progress;
        assert!(
            progress.aborted == 0 && progress.max_freeze_ms < 50.0,
            "{progress:?}"
        );
    }
}

/// A neighbor that returns within 3 s gets the packets that waited for it, so the checker would see
/// a COMMIT that overtook them.
#[test]
fn unresolved_neighbor_delays_only_its_own_handoff() {
    for (seed, offline_at) in (0..).zip([0, 100, 102, 104, 106]) {
        for duration in [millis(50), millis(2000), millis(7000)] {
            let mut scenario = create_drain(seed, create_echo_workload(), 12);
            scenario.ingress = Ingress::Direct;
            scenario.workload.connection.idle_timeout = millis(30_000);
            let action = Action::UnresolveNeighbor {
                client: 0,
                duration,
            };
            scenario.add_action(Trigger::Time(millis(offline_at)), action);
            let outcome = run_lossless(&scenario);
            let stalls = outcome.clients[1..]
                .iter()
                .map(|client| client.stall.unwrap());
            let (stall, progress) = (stalls.max().unwrap(), &outcome.drains[0].progress);
            assert!(
                stall < millis(25) && progress.max_freeze_ms < 15.0 && progress.elapsed_ms < 4500.0,
                "{stall:?} at {offline_at} ms for {duration:?}: {progress:?}"
            );
        }
    }
}

#[test]
fn clock_jump_on_either_side_at_each_step_loses_nothing() {
    for (seed, step) in (0..).zip(list_successful_steps()) {
        for node in [1, 2] {
            let mut scenario = create_drain(seed, create_mixed_workload(), 5);
            scenario.add_action(
                at_step(step),
                Action::JumpClock {
                    node,
                    distance: millis(1500),
                },
            );
            run_lossless(&scenario);
        }
    }
}

#[test]
fn terminated_node_keeps_its_connections_until_a_cut_off_peer_returns() {
    let mut scenario = Scenario::new(0, create_echo_workload(), 8);
    let partition = Action::Partition {
        members: vec![Member::Node(2)],
        direction: Direction::Both,
        duration: millis(4000),
    };
    scenario
        .add_action(START, partition)
        .add_action(Trigger::Time(millis(1000)), Action::Terminate(1));
    assert_eq!(run_lossless(&scenario).drains[0].progress.moved, 8);
}

/// The ACKs in its socket would give RTT samples of 7 s, and so prolong every wait for a client.
#[test]
fn source_whose_pause_has_outlasted_its_clients_is_soon_safe_to_stop() {
    let mut scenario = create_drain(0, create_echo_workload(), 200);
    let pause = Action::Pause {
        member: Member::Node(1),
        duration: millis(7_000),
    };
    scenario.add_action(at_step(Step::BeforeFreeze), pause);
    let progress = run_passing(&scenario).drains.remove(0).progress;
    assert!(progress.elapsed_ms < 11_000.0, "{progress:?}");
}
