//! A test for each bug that a seed has found. A seed's timing changes with the code, so most tests
//! also build the bug's situation by hand.

use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Scenario, Trigger, generate_scenario,
};

use crate::gateway::generate_gateway_scenario;
use crate::{
    START, at_step, create_drain, create_echo_workload, millis, run_lossless, run_passing,
};

fn run_seeds(seeds: &[u64]) {
    for &seed in seeds {
        run_passing(&generate_scenario(seed));
    }
}

/// Drains node 1 to node 2 in a site of `node_count` nodes. The clients get no new IDs for 1.5 s.
fn create_drain_with_old_ids(node_count: u16) -> Scenario {
    let mut scenario = create_drain(0, create_echo_workload(), 12);
    (scenario.node_count, scenario.routing_lag) = (node_count, millis(0));
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    let cut = Action::CutClients {
        clients: 0..12,
        direction: Direction::Inbound,
        duration: millis(1500),
        rebinds: false,
    };
    scenario.add_action(Trigger::Time(millis(100)), cut);
    scenario
}

fn pause_node(node: u16, duration_ms: u64) -> Action {
    Action::Pause {
        member: Member::Node(node),
        duration: millis(duration_ms),
    }
}

/// Also counts the packets whose loss the checker would attribute to a fault.
#[track_caller]
fn assert_no_packet_is_lost(scenario: &Scenario) {
    let counts = run_lossless(scenario).report.counts;
    assert!(
        counts.redirected_packets > 0 && counts.packets_lost_to_faults == 0,
        "{counts:?}"
    );
}

#[test]
fn redirect_to_a_drained_node_is_forgotten() {
    run_seeds(&[1378, 2021]);
    let mut scenario = create_drain_with_old_ids(4);
    scenario
        .add_action(Trigger::Time(millis(250)), Action::drain(2))
        .add_action(Trigger::SafeToStop(2), Action::kill(2));
    assert_no_packet_is_lost(&scenario);
}

#[test]
fn late_release_leaves_no_redirect_to_a_drained_source() {
    run_seeds(&[92532]);
}

#[test]
fn old_id_behind_ecmp_does_not_depend_on_a_third_node() {
    run_seeds(&[1071, 1269, 1589]);
    let mut scenario = create_drain_with_old_ids(6);
    (scenario.ingress, scenario.router_count) = (Ingress::Ecmp, 0);
    // No packet arrives before the source has stopped.
    scenario.actions[2].1 = Action::CutClients {
        clients: 0..12,
        direction: Direction::Both,
        duration: millis(1500),
        rebinds: false,
    };
    assert_eq!(run_lossless(&scenario).totals.max_hop_count, 1);
}

#[test]
fn handshake_survives_a_router_that_considers_its_node_dead() {
    run_seeds(&[2466]);
    let mut scenario = Scenario::new(0, create_echo_workload(), 1);
    scenario.ingress = Ingress::Direct;
    let cut = Action::ImpairLink {
        members: [Member::Node(2), Member::Router(0)],
        direction: Direction::Outbound,
        conditions: LinkConditions::CUT,
        duration: millis(1000),
    };
    scenario.add_action(START, cut);
    for delay in (400..800).step_by(4) {
        scenario.add_action(Trigger::Time(millis(delay)), Action::Connect(1));
    }
    assert_eq!(run_lossless(&scenario).totals.invalid_packet_count, 0);
}

#[test]
fn client_packets_are_not_relayed_through_a_drained_node() {
    run_seeds(&[6974]);
    // Node 3's lookups succeed only through a relay, while the drained node 1 still runs.
    let mut scenario = create_drain_with_old_ids(4);
    scenario.actions[1].1 = Action::kill(1).delay_by(millis(100));
    (
        scenario.ingress,
        scenario.router_count,
        scenario.worker_count,
    ) = (Ingress::Ecmp, 0, 3);
    scenario.add_action(Trigger::Emptied(1), pause_node(2, 100));
    assert_no_packet_is_lost(&scenario);
}

#[test]
fn node_that_missed_a_drain_does_not_forward_to_the_stopped_issuer() {
    run_seeds(&[15545]);
    let mut scenario = create_drain_with_old_ids(3);
    scenario.actions[0].0 = Trigger::Time(millis(1000));
    let cut = Action::CutClients {
        clients: 0..12,
        direction: Direction::Both,
        duration: millis(350),
        rebinds: false,
    };
    scenario.actions[2] = (Trigger::Time(millis(1000)), cut);
    scenario.add_action(START, pause_node(3, 1200));
    assert_no_packet_is_lost(&scenario);
}

#[test]
fn committed_packets_do_not_depend_on_a_dead_relay() {
    run_seeds(&[23557]);
    for (router, pause_ms) in [0, 1]
        .into_iter()
        .flat_map(|router| [8, 12, 20].map(|pause_ms| (router, pause_ms)))
    {
        let mut scenario = create_drain(0, create_echo_workload(), 12);
        (scenario.ingress, scenario.router_count) = (Ingress::Direct, 2);
        scenario
            .add_action(
                at_step(Step::Frozen),
                Action::Kill {
                    member: Member::Router(router),
                    restart_after: None,
                },
            )
            .add_action(at_step(Step::Prepared), pause_node(1, pause_ms));
        assert_no_packet_is_lost(&scenario);
    }
}

#[test]
fn source_learns_the_outcome_before_a_target_drains_and_stops() {
    run_seeds(&[69538]);
    for cut_ms in (300..700).step_by(40) {
        let mut scenario = create_drain_with_old_ids(3);
        let cut = Action::Partition {
            members: vec![Member::Node(2)],
            direction: Direction::Outbound,
            duration: millis(cut_ms),
        };
        scenario
            .add_action(at_step(Step::CommitReceived), cut)
            .add_action(at_step(Step::Activated), Action::drain(2))
            .add_action(Trigger::SafeToStop(2), Action::kill(2));
        scenario.client_count = 1;
        // A node that reaches no target for 500 ms may refuse its drain.
        let outcome = match cut_ms {
            ..500 => run_lossless(&scenario),
            _ => run_passing(&scenario),
        };
        assert_eq!(outcome.count_lost_connections(), 0);
        assert!(outcome.drains.iter().all(|drain| drain.progress.lost == 0));
    }
}

#[test]
fn packets_do_not_multiply_between_a_source_and_a_restarted_target() {
    run_seeds(&[44456]);
    // Node 1 keeps a redirect to node 2, which commits to node 3 just before that restarts.
    let mut scenario = Scenario::new(0, create_echo_workload(), 1);
    scenario.node_count = 3;
    let commit = Trigger::Step {
        node: 2,
        step: Step::Committed,
        skip_count: 0,
    };
    scenario
        .add_action(
            START,
            Action::Drain {
                node: 1,
                targets: vec![2],
            },
        )
        .add_action(Trigger::Emptied(1), Action::Undrain(1))
        .add_action(
            Trigger::Time(millis(200)),
            Action::Drain {
                node: 2,
                targets: vec![3],
            },
        )
        .add_action(
            commit,
            Action::Kill {
                member: Member::Node(3),
                restart_after: Some(millis(10)),
            },
        );
    // The client sends about 200 packets, and COMMIT is repeated about 25 times.
    let totals = run_passing(&scenario).totals;
    assert!(totals.forwarded_packet_count < 100_000, "{totals:?}");
}

#[test]
fn id_that_is_issued_during_the_freeze_gets_no_stateless_reset() {
    run_seeds(&[632, 31691, 34642]);
    // At one of these times, the rotation waits for the source's pause together with the credit.
    for index in 0..40 {
        let mut scenario = Scenario::new(0, create_echo_workload(), 1);
        (scenario.node_count, scenario.routing_lag) = (3, millis(300));
        let trigger = Trigger::Time(millis(203) + Duration::from_micros(50) * index);
        // The client uses its new ID only after node 2 has drained too, which removes the redirect.
        let cut = Action::CutClients {
            clients: 0..1,
            direction: Direction::Outbound,
            duration: millis(150),
            rebinds: false,
        };
        scenario
            .add_action(
                Trigger::Time(millis(200)),
                Action::Drain {
                    node: 1,
                    targets: vec![2],
                },
            )
            .add_action(at_step(Step::Frozen), cut)
            .add_action(trigger, Action::ActivateNewIdConfig(1))
            .add_action(trigger, pause_node(1, 1))
            .add_action(at_step(Step::Activated), Action::drain(2));
        run_lossless(&scenario);
    }
}

/// The transport's `initial_ping_gets_the_server_hello_in_each_probe` builds this situation.
#[test]
fn handshake_survives_an_answer_from_a_second_node() {
    run_seeds(&[25478]);
}

#[test]
fn site_whose_nodes_all_drain_refuses_a_forwarded_initial_packet() {
    run_seeds(&[27640]);
}

#[test]
fn checker_and_simulator_raise_no_false_alarm() {
    run_seeds(&[
        4150, 4198, 4701, 4999, 21913, 23400, 24303, 24797, 25183, 26047, 39058, 46464, 47983,
        73754, 81309, 81379, 89361, 89514, 96846,
    ]);
}

/// The restarted node answered an Initial packet that had been retransmitted to it for 730 ms, and
/// the client then took 4.8 s to repeat its lost Finished.
#[test]
fn stale_forwarded_initial_does_not_inflate_the_probe_timeout() {
    run_seeds(&[49_222]);
}

#[test]
fn checker_decodes_a_connection_that_another_node_refused_late() {
    run_seeds(&[85_897]);
}

#[test]
fn checker_ignores_a_second_handshake_of_a_connection_in_doubt() {
    run_seeds(&[238_774]);
}

#[test]
fn checker_allows_a_handshake_that_a_cut_link_keeps_from_the_only_serving_node() {
    run_seeds(&[109_459, 167_477]);
}

/// The target stopped repeating RELEASE after 1 s, finished its own drain and was powered off.
#[test]
fn target_is_not_safe_to_stop_until_an_isolated_source_has_its_release() {
    run_seeds(&[115_727, 202_719, 218_292]);
    let mut scenario = create_drain(0, create_echo_workload(), 4);
    (scenario.node_count, scenario.routing_lag) = (3, millis(0));
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    let isolation = Action::Partition {
        members: vec![Member::Node(1)],
        direction: Direction::Both,
        duration: millis(1800),
    };
    scenario
        .add_action(at_step(Step::Committed), isolation)
        .add_action(at_step(Step::Committed), Action::drain(2))
        .add_action(Trigger::SafeToStop(2), Action::kill(2));
    assert_eq!(run_passing(&scenario).count_lost_connections(), 0);
}

#[test]
fn target_does_not_wait_for_a_restarted_source_to_acknowledge_its_release() {
    let mut scenario = create_drain(0, create_echo_workload(), 4);
    scenario.node_count = 3;
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    let restart = Action::Kill {
        member: Member::Node(1),
        restart_after: Some(millis(300)),
    };
    scenario
        .add_action(at_step(Step::Committed), restart)
        .add_action(Trigger::Time(millis(1000)), Action::drain(2));
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains.last().unwrap().progress;
    assert!(progress.safe_to_stop_ms.unwrap() < 2000.0, "{progress:?}");
}

#[test]
fn client_survives_an_outage_that_ends_shortly_before_its_idle_timeout() {
    run_seeds(&[5_956, 12_684, 51_285]);
}

/// The node still got packets for 700 ms, so its PING frames began after the clients' idle timeout.
#[test]
fn client_survives_a_long_outage_of_only_its_replies() {
    run_passing(&generate_gateway_scenario(7_959));
}

/// The controller's own tests build this situation directly.
#[test]
fn clock_jump_does_not_shorten_the_wait_for_the_balancer() {
    run_seeds(&[187_722]);
}

/// The membership and lookup tests build its two causes directly.
#[test]
fn restarted_node_finds_an_owner_behind_a_cut_link() {
    assert_no_packet_is_lost(&generate_scenario(316_237));
}

#[test]
fn history_shows_that_an_old_id_was_routed_to_a_failed_node() {
    run_seeds(&[450_079, 457_600]);
}

#[test]
fn history_shows_that_a_router_pause_delayed_the_detection_of_a_crash() {
    run_seeds(&[749_639, 944_388]);
}

#[test]
fn last_node_stays_ready_for_the_balancer_while_it_drains() {
    run_seeds(&[900860]);
    let mut scenario = create_drain(0, create_echo_workload(), 12);
    (scenario.ingress, scenario.router_count) = (Ingress::Ecmp, 0);
    // A balancer that failed open now would send packets to node 1 after its power-off.
    scenario.add_action(
        Trigger::Emptied(1),
        Action::Terminate(2).delay_by(millis(750)),
    );
    scenario.allows_refusal = true;
    let outcome = run_passing(&scenario);
    crate::assert_stall_is_bounded(&scenario, &outcome);
}

#[test]
fn router_without_a_live_node_keeps_sending_to_a_paused_one() {
    run_seeds(&[979954]);
    let text =
        "class = [{ name = 'voice', rtt_ms = 20, datagrams = { rate_hz = 10, bytes = 80 } }]";
    let mut scenario = Scenario::new(0, quic_handoff_load::Workload::parse(text).unwrap(), 3);
    scenario.node_count = 1;
    scenario.add_action(START, pause_node(1, 2_000));
    let clients = run_lossless(&scenario).clients;
    assert!(
        clients
            .iter()
            .all(|client| client.counters.datagrams_lost == 0)
    );
}

#[test]
fn router_does_not_bypass_the_only_node() {
    run_seeds(&[2001884]);
}

#[test]
fn handshake_survives_a_probe_that_arrives_without_the_finished() {
    run_seeds(&[2004114, 2013499, 2014204]);
}

#[test]
fn handshake_in_doubt_with_a_dead_target_starts_again() {
    run_seeds(&[2005275, 2016413]);
}

/// The client changes its address after its last probe to a paused owner, and loses the next probe
/// to a cut of its own path. No packet from that address reaches the site before its idle timeout.
#[test]
#[should_panic(expected = "which no fault explains")]
fn known_issue_short_pause_loses_a_client_whose_new_address_is_never_seen() {
    run_seeds(&[4_104_505]);
}
