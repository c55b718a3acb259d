//! Targets that some or all clients cannot use without the source, in either direction.

use std::time::Duration;

use quic_handoff_admin::{DrainPhase, DrainProgress};
use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Scenario, Trigger, create_rooms_workload,
};

use crate::{
    MAX_STALL, START, assert_stall_is_bounded, compute_max_stall, create_drain,
    create_echo_workload, millis, run_lossless, run_passing,
};

const ROUTER: Member = Member::Router(0);

pub(crate) fn create_scenario(seed: u64, ingress: Ingress, node_count: u16) -> Scenario {
    let mut scenario = create_drain(seed, create_echo_workload(), 60);
    (scenario.ingress, scenario.node_count) = (ingress, node_count);
    (scenario.worker_count, scenario.router_count) = (2, u8::from(ingress != Ingress::Ecmp));
    scenario.workload.connection.idle_timeout = millis(8_000);
    scenario
}

pub(crate) fn create_workload(rtt_ms: u32) -> Workload {
    let echo = "{ rate_hz = 20, request_bytes = 50, response_bytes = 100 }";
    let text = format!("class = [{{ name = 'echo', rtt_ms = {rtt_ms}, echo = {echo} }}]");
    Workload::parse(&text).unwrap()
}

fn block_tunnel(sender: Member, first_worker: u8) -> Action {
    Action::BlockTunnel {
        sender,
        receiver: Member::Node(2),
        first_worker,
    }
}

fn at_activation(skip_count: u32) -> Trigger {
    Trigger::Step {
        node: 2,
        step: Step::Activated,
        skip_count,
    }
}

/// Requires that the drain is refused because of node 2, and that every client survives.
#[track_caller]
fn run_refused(scenario: &Scenario) -> DrainProgress {
    let mut outcome = run_passing(scenario);
    let progress = outcome.drains.remove(0).progress;
    assert_eq!(outcome.count_lost_connections(), 0, "{progress:?}");
    assert_eq!(progress.phase, DrainPhase::Refused, "{progress:?}");
    assert_eq!(progress.failed_targets[0].server_id.0, 2, "{progress:?}");
    assert!(!progress.has_losses(), "{progress:?}");
    progress
}

#[test]
fn drain_is_refused_if_a_router_does_not_reach_the_only_target() {
    for router_count in [1, 2] {
        let mut scenario = create_scenario(0, Ingress::Direct, 2);
        scenario.router_count = router_count;
        let cut = Action::ImpairLink {
            members: [Member::Node(2), ROUTER],
            direction: Direction::Both,
            conditions: LinkConditions::CUT,
            duration: millis(14_000),
        };
        scenario.actions[0].0 = Trigger::Time(millis(2_000));
        scenario.add_action(START, cut);
        assert_eq!(run_refused(&scenario).returned, 0);
    }
}

#[test]
fn target_with_a_blocked_tunnel_port_gets_no_connection() {
    for (ingress, sender) in [
        (Ingress::Direct, ROUTER),
        (Ingress::Relay, ROUTER),
        (Ingress::Ecmp, Member::Node(1)),
    ] {
        for first_worker in [0, 1] {
            let mut scenario = create_scenario(0, ingress, 2);
            scenario.add_action(START, block_tunnel(sender, first_worker));
            let progress = run_refused(&scenario);
            assert_eq!((progress.moved, progress.returned), (0, 0));
            let expected = "do not reach its worker 1";
            assert!(progress.reasons.concat().contains(expected), "{progress:?}");
        }
    }
}

#[test]
fn other_targets_take_the_share_of_one_with_a_blocked_tunnel() {
    for (ingress, sender) in [(Ingress::Direct, ROUTER), (Ingress::Ecmp, Member::Node(3))] {
        let mut scenario = create_scenario(0, ingress, 3);
        scenario.add_action(START, block_tunnel(sender, 0));
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.drains[0].progress.confirmed, 60);
        assert!(outcome.clients.iter().all(|it| !it.owners.contains(&2)));
    }
}

/// The clients have switched to the target's IDs, whose packets the router goes on sending there.
#[test]
fn connections_work_again_after_their_targets_tunnel_is_blocked_during_the_drain() {
    for seed in 0..4 {
        for trigger in [at_activation(0), at_activation(5), Trigger::Emptied(1)] {
            let ingress = [Ingress::Direct, Ingress::Relay][seed as usize % 2];
            let mut scenario = create_scenario(seed, ingress, 2);
            scenario.add_action(trigger, block_tunnel(ROUTER, (seed / 2) as u8));
            assert_eq!(run_refused(&scenario).moved, 0);
            scenario.node_count = 3;
            assert_eq!(run_lossless(&scenario).drains[0].progress.confirmed, 60);
        }
    }
}

#[test]
fn member_that_the_target_cannot_reach_brings_its_room_back() {
    for seed in 0..4 {
        let mut scenario = create_scenario(seed, Ingress::Direct, 3);
        scenario.workload = create_rooms_workload();
        let rooms = scenario.workload.rooms.as_mut().unwrap();
        rooms.mean_membership_duration = None;
        (scenario.client_count, scenario.max_unreached_count) = (24, 1);
        scenario.actions[0].1 = Action::Drain {
            node: 1,
            targets: vec![2],
        };
        scenario.add_action(START, Action::DropReplies(2));
        let outcome = run_passing(&scenario);
        let progress = &outcome.drains[0].progress;
        assert!(!progress.phase.is_success(), "{progress:?}");
        assert_eq!(outcome.count_lost_connections(), 0);
    }
}

/// The target is confirmed by others before these clients move.
#[test]
fn few_clients_whose_full_size_replies_are_dropped_move_to_another_target() {
    for seed in 0..4 {
        let mut scenario = create_scenario(seed, Ingress::Direct, 3);
        scenario.client_count = 200;
        (scenario.max_unreached_count, scenario.min_dropped_length) = (10, 1_200);
        scenario.add_action(START, Action::DropReplies(2));
        let outcome = run_lossless(&scenario);
        assert_eq!(outcome.drains[0].progress.confirmed, 200);
        let mut clients = outcome.clients[..10].iter();
        assert!(clients.all(|client| client.owners.last() == Some(&3)));
    }
}

/// Handshakes fill the workers unevenly, so some are above their share of the limit.
#[test]
fn source_at_its_connection_limit_takes_every_connection_back() {
    for seed in 0..4 {
        let mut scenario = create_scenario(seed, Ingress::Direct, 2);
        (scenario.worker_count, scenario.source_capacity) = (4, Some(60));
        scenario.add_action(START, Action::DropReplies(2));
        run_refused(&scenario);
    }
}

/// Node 3 has no connection, but the balancer sends packets for those of node 1 to node 2.
#[test]
fn only_relay_of_a_cut_link_is_not_safe_to_stop() {
    // The link is cut before the drain, or while it waits for the balancer.
    for (cut_time, node_count, expected) in [
        (0, 3, DrainPhase::Refused),
        (2_100, 3, DrainPhase::TimedOut),
        (0, 4, DrainPhase::SafeToStop),
    ] {
        let mut scenario = create_scenario(0, Ingress::Ecmp, node_count);
        scenario.client_count = 12;
        let cut = Action::ImpairLink {
            members: [Member::Node(1), Member::Node(2)],
            direction: Direction::Both,
            conditions: LinkConditions::CUT,
            duration: millis(40_000),
        };
        scenario.actions = vec![
            (Trigger::Time(millis(cut_time)), cut),
            (Trigger::Time(millis(2_000)), Action::drain(3)),
            (Trigger::SafeToStop(3), Action::kill(3)),
        ];
        let outcome = run_passing(&scenario);
        let progress = &outcome.drains[0].progress;
        assert_eq!(progress.phase, expected, "{progress:?}");
        assert_eq!(outcome.count_lost_connections(), 0);
    }
}

#[test]
fn cut_link_to_one_of_two_routers_does_not_delay_a_drain() {
    for direction in Direction::ALL {
        let mut scenario = create_scenario(0, Ingress::Direct, 2);
        (scenario.router_count, scenario.client_count) = (2, 6);
        scenario.actions[0].0 = Trigger::Time(millis(7_000));
        let cut = Action::ImpairLink {
            members: [Member::Node(1), ROUTER],
            direction,
            conditions: LinkConditions::CUT,
            duration: millis(12_000),
        };
        scenario.add_action(START, cut);
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert!(progress.elapsed_ms < 1_000.0, "{direction:?}: {progress:?}");
    }
}

/// On a target that others confirm, a client gets 400 ms, which outlasts most outages of its own.
#[test]
#[should_panic(expected = "stall of")]
fn known_issue_client_that_a_confirmed_target_cannot_reach_stalls_beyond_the_bound() {
    let mut scenario = create_scenario(0, Ingress::Direct, 3);
    (scenario.client_count, scenario.max_unreached_count) = (100, 10);
    scenario.add_action(START, Action::DropReplies(2));
    assert_stall_is_bounded(&scenario, &run_lossless(&scenario));
}

/// The clients confirm the target while the balancer still sends their packets through the source.
#[test]
fn node_is_not_safe_to_stop_if_the_balancer_reaches_no_other() {
    let mut scenario = create_scenario(0, Ingress::Ecmp, 2);
    let block = Action::BlockServiceAddress(2).delay_by(millis(200));
    scenario.add_action(Trigger::Emptied(1), block);
    let outcome = run_passing(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(
        (progress.phase, progress.confirmed),
        (DrainPhase::Refused, 60)
    );
    assert!(
        progress.reasons[0].contains("service address"),
        "{progress:?}"
    );
    assert!(outcome.count_lost_connections() < 60);
}

/// The router would hash the source's IDs to the blocked node too. Returns the number of lost clients.
fn drain_offline_clients_beside_blocked_node(targets: Vec<u16>) -> usize {
    let mut scenario = create_scenario(0, Ingress::Direct, 3);
    scenario.client_count = 16;
    scenario.actions[0].1 = Action::Drain { node: 1, targets };
    let cut = Action::CutClients {
        clients: 0..16,
        direction: Direction::Both,
        duration: millis(3_000),
        rebinds: true,
    };
    (scenario.add_action(START, cut)).add_action(START, block_tunnel(ROUTER, 0));
    run_passing(&scenario).count_lost_connections()
}

#[test]
fn offline_clients_keep_the_source_while_a_serving_node_gets_no_packets() {
    assert_eq!(drain_offline_clients_beside_blocked_node(Vec::new()), 0);
}

#[test]
fn offline_clients_keep_the_source_if_the_blocked_node_is_no_target() {
    assert_eq!(drain_offline_clients_beside_blocked_node(vec![3]), 0);
}

fn block_relay_from_source(relay: Member) -> Action {
    Action::BlockTunnel {
        sender: Member::Node(1),
        receiver: relay,
        first_worker: 0,
    }
}

/// The probes then enter the router by its control port.
#[test]
fn blocked_target_is_not_used_if_the_source_cannot_reach_the_routers_tunnel() {
    for (router_count, first_worker) in [(1, 0), (1, 1), (2, 0)] {
        let mut scenario = create_scenario(0, Ingress::Direct, 2);
        scenario.router_count = router_count;
        scenario.add_action(START, block_relay_from_source(ROUTER));
        assert_eq!(run_lossless(&scenario).drains[0].progress.confirmed, 60);

        scenario.add_action(START, block_tunnel(ROUTER, first_worker));
        let lost_count = quic_handoff_simulator::run_scenario(&scenario).count_lost_connections();
        assert_eq!(lost_count, 0, "clients were lost on the blocked target");
        assert_eq!(run_refused(&scenario).returned, 0);
    }
}

#[test]
fn blocked_target_is_not_used_if_the_source_cannot_reach_the_tunnel_of_a_relaying_node() {
    let mut scenario = create_scenario(0, Ingress::Ecmp, 3);
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    scenario
        .add_action(START, block_relay_from_source(Member::Node(3)))
        .add_action(START, block_tunnel(Member::Node(3), 0));
    assert_eq!(run_refused(&scenario).returned, 0);
}

/// A connection is still on its target for three probe timeouts after its client's close.
#[test]
fn clients_that_close_do_not_fail_the_check_of_the_balancer() {
    let mut scenario = create_scenario(0, Ingress::Ecmp, 2);
    scenario.workload = create_workload(200);
    (scenario.client_count, scenario.routing_lag) = (12, millis(1_500));
    let close = Action::Close {
        clients: 0..12,
        is_graceful: false,
    };
    scenario.add_action(Trigger::Time(millis(1_600)), close);
    assert_eq!(run_lossless(&scenario).drains[0].progress.confirmed, 12);
}

#[test]
fn distant_clients_do_not_fail_the_check_of_the_balancer() {
    let mut scenario = create_scenario(0, Ingress::Ecmp, 2);
    (scenario.workload, scenario.client_count) = (create_workload(900), 12);
    assert_eq!(run_lossless(&scenario).drains[0].progress.confirmed, 12);
}

/// The clients that reach node 3 answer long before the others have missed two probe timeouts.
#[test]
fn distant_clients_that_the_balancer_cuts_off_fail_its_check() {
    let mut scenario = create_scenario(0, Ingress::Ecmp, 3);
    (scenario.workload, scenario.routing_lag) = (create_workload(400), millis(3_000));
    let block = Action::BlockServiceAddress(2).delay_by(millis(1_500));
    scenario.add_action(Trigger::Emptied(1), block);
    // The balancer goes on sending some clients to node 2, so they are lost in either case.
    let outcome = quic_handoff_simulator::run_scenario(&scenario);
    let progress = &outcome.drains[0].progress;
    assert_eq!(progress.phase, DrainPhase::Refused, "{progress:?}");
    assert!(
        progress.reasons[0].contains("service address"),
        "{progress:?}"
    );
}

/// The source has a second to raise the path MTU, so that each response fits in one packet.
fn measure_stall_with_large_responses(has_smaller_mtu: bool) -> Duration {
    /// The MTU of 1,400 bytes, without the IPv4 and UDP headers.
    const MAX_PAYLOAD_LENGTH: usize = 1_400 - 28;
    let text = r#"
        [[class]]
        name = "echo"
        rtt_ms = [40, 40]
        echo = { rate_hz = 20, request_bytes = [40, 90], response_bytes = [1380, 1380] }
    "#;
    let mut scenario = create_drain(0, Workload::parse(text).unwrap(), 20);
    (scenario.ingress, scenario.min_dropped_length) = (Ingress::Direct, MAX_PAYLOAD_LENGTH + 1);
    scenario.actions[0].0 = Trigger::Time(millis(1_000));
    if has_smaller_mtu {
        scenario.add_action(START, Action::DropReplies(2));
    }
    compute_max_stall(&run_passing(&scenario))
}

#[test]
fn target_with_a_smaller_path_mtu_stalls_no_client_beyond_the_bound() {
    assert!(measure_stall_with_large_responses(false) <= MAX_STALL);
    let stall = measure_stall_with_large_responses(true);
    assert!(
        stall <= MAX_STALL,
        "the target's smaller path MTU stalled a client for {stall:?}"
    );
}

/// Only the target knows that the router is alive.
#[test]
fn blocked_target_is_not_used_if_the_source_has_never_heard_the_router() {
    for direction in Direction::ALL {
        let mut scenario = create_scenario(0, Ingress::Direct, 3);
        (scenario.router_count, scenario.workload) = (2, create_workload(20));
        let cut = Action::ImpairLink {
            members: [Member::Node(1), ROUTER],
            direction,
            conditions: LinkConditions::CUT,
            duration: millis(14_000),
        };
        let restart = Action::Kill {
            member: ROUTER,
            restart_after: Some(millis(100)),
        };
        scenario.actions = vec![
            (START, cut),
            (START, restart),
            (START, block_tunnel(ROUTER, 1)),
        ];
        scenario.add_action(Trigger::Time(millis(2_000)), Action::drain(1));
        let outcome = quic_handoff_simulator::run_scenario(&scenario);
        let progress = &outcome.drains[0].progress;
        assert!(progress.moved > 0, "{progress:?}");
        assert!(
            outcome.clients.iter().all(|it| !it.owners.contains(&2)),
            "{direction:?}: {progress:?}"
        );
    }
}

/// That router hashes the source's IDs to the other nodes, so some clients are lost without a drain too.
#[test]
fn paths_of_a_router_that_is_cut_off_from_the_source_are_tested() {
    let mut scenario = create_scenario(0, Ingress::Direct, 3);
    (scenario.router_count, scenario.workload) = (2, create_workload(20));
    let cut = Action::ImpairLink {
        members: [Member::Node(1), ROUTER],
        direction: Direction::Both,
        conditions: LinkConditions::CUT,
        duration: millis(14_000),
    };
    scenario.actions = vec![(START, cut), (START, block_tunnel(ROUTER, 0))];
    let control_count = quic_handoff_simulator::run_scenario(&scenario).count_lost_connections();
    let drain = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    scenario.add_action(Trigger::Time(millis(2_000)), drain);
    let lost_count = quic_handoff_simulator::run_scenario(&scenario).count_lost_connections();
    assert!(
        lost_count <= control_count,
        "the drain moved working clients to the blocked target: {lost_count} lost, not {control_count}"
    );
}

#[test]
fn clients_that_the_balancer_cuts_off_before_they_confirm_fail_its_check() {
    let hides_losses = |seed| {
        let mut scenario = create_scenario(seed, Ingress::Ecmp, 3);
        (scenario.workload, scenario.routing_lag) = (create_workload(200), millis(50));
        // The clients' packets reach node 1 until the balancer leaves it.
        scenario.add_action(crate::START, Action::BlockServiceAddress(2));
        let outcome = quic_handoff_simulator::run_scenario(&scenario);
        outcome.drains[0].progress.phase == DrainPhase::SafeToStop
            && outcome.count_lost_connections() > 0
    };
    assert!(
        !(0..4).any(hides_losses),
        "a drain that has lost clients is safe to stop"
    );
}
