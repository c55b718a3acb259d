//! Drains beside a node whose links lose packets.

use quic_handoff_simulator::{Direction, Ingress, LinkConditions, Member};

use super::overload::{DRAIN_TIME, create_site};
use super::*;

const ROUTER_LINK: [Member; 2] = [Member::Router(0), Member::Node(2)];

fn impair_link(members: [Member; 2], loss_rate: f64, duration_ms: u64) -> Action {
    Action::ImpairLink {
        members,
        direction: Direction::Both,
        conditions: LinkConditions {
            loss_rate,
            ..LinkConditions::default()
        },
        duration: millis(duration_ms),
    }
}

/// All clients are on node 1. From 1 s on, the link between the router and node 2 loses packets.
fn create_lossy_site(seed: u64, ingress: Ingress, node_count: u16, loss_rate: f64) -> Scenario {
    let mut scenario = create_site(seed, node_count, 40);
    scenario.ingress = ingress;
    let loss = impair_link(ROUTER_LINK, loss_rate, 20_000);
    scenario.add_action(Trigger::Time(millis(1_000)), loss);
    scenario
}

#[test]
fn drain_leaves_no_connection_on_a_node_with_a_lossy_link() {
    let cases = [
        (Ingress::Relay, 0.45),
        (Ingress::Relay, 0.5),
        (Ingress::Relay, 0.75),
        (Ingress::Direct, 0.45),
        (Ingress::Direct, 0.75),
    ];
    for (ingress, loss_rate) in cases {
        for seed in 0..4 {
            let mut scenario = create_lossy_site(seed, ingress, 2, loss_rate);
            if loss_rate == 0.5 {
                assert_eq!(run_scenario(&scenario).count_lost_connections(), 0);
            }
            let outcome = run_scenario(scenario.add_action(DRAIN_TIME, Action::drain(1)));
            let lost_count = outcome.count_lost_connections();
            assert!(
                lost_count == 0,
                "{ingress:?}, {loss_rate}, seed {seed}: {lost_count} connections were lost only because they moved to a node with a lossy link"
            );
            let progress = &outcome.drains[0].progress;
            assert_eq!(
                (progress.phase, progress.moved),
                (DrainPhase::Refused, 0),
                "{ingress:?}, {loss_rate}, seed {seed}: {progress:?}"
            );
        }
    }
}

#[test]
fn drain_and_sigterm_use_the_other_node() {
    for action in [Action::drain(1), Action::Terminate(1)] {
        for seed in 0..4 {
            let mut scenario = create_lossy_site(seed, Ingress::Relay, 3, 0.5);
            scenario.client_count = 20;
            let outcome = run_lossless(scenario.add_action(DRAIN_TIME, action.clone()));
            let progress = &outcome.drains[0].progress;
            assert!(progress.targets.iter().all(|it| it.0 == 3), "{progress:?}");
        }
    }
}

#[test]
fn sigterm_uses_a_lossy_node_at_once_if_there_is_no_other() {
    for (seed, node_count) in [(0, 2), (1, 2), (2, 3), (3, 3)] {
        let mut scenario = create_lossy_site(seed, Ingress::Relay, node_count, 0.35);
        if node_count == 3 {
            scenario.add_action(Trigger::Time(millis(1_000)), Action::Cordon(3));
        }
        let outcome = run_scenario(scenario.add_action(DRAIN_TIME, Action::Terminate(1)));
        let progress = &outcome.drains[0].progress;
        assert_eq!((progress.moved, progress.closed), (40, 0), "{progress:?}");
        assert!(progress.ownership_ms < 10_000.0, "{progress:?}");
    }
}

#[test]
fn loss_that_is_slight_or_shared_or_over_or_elsewhere_refuses_no_drain() {
    let source_link = [Member::Router(0), Member::Node(1)];
    let peer_link = [Member::Node(1), Member::Node(2)];
    let cases: [(&[_], f64, u64); 6] = [
        (&[ROUTER_LINK], 0.05, 20_000),
        (&[ROUTER_LINK], 0.1, 20_000),
        (&[ROUTER_LINK, source_link, peer_link], 0.25, 20_000),
        (&[ROUTER_LINK], 0.5, 600),
        (&[source_link], 0.4, 20_000),
        (&[peer_link], 0.4, 20_000),
    ];
    for (links, loss_rate, duration_ms) in cases {
        for (seed, ingress) in (0..4).zip([Ingress::Relay, Ingress::Direct].into_iter().cycle()) {
            let mut scenario = create_site(seed, 2, 20);
            scenario.ingress = ingress;
            for &members in links {
                let loss = impair_link(members, loss_rate, duration_ms);
                scenario.add_action(Trigger::Time(millis(1_000)), loss);
            }
            let outcome = run_scenario(scenario.add_action(DRAIN_TIME, Action::drain(1)));
            let progress = &outcome.drains[0].progress;
            assert_eq!(
                progress.phase,
                DrainPhase::SafeToStop,
                "{links:?}, {loss_rate}, seed {seed}: {progress:?}"
            );
        }
    }
}

#[test]
fn connections_return_from_a_target_whose_link_becomes_lossy_during_the_drain() {
    for seed in 0..4 {
        let mut scenario = create_site(seed, 3, 40);
        (scenario.ingress, scenario.routing_lag) = (Ingress::Relay, millis(2_000));
        let loss = impair_link(ROUTER_LINK, 0.5, 20_000);
        (scenario.add_action(DRAIN_TIME, Action::drain(1))).add_action(Trigger::Emptied(1), loss);
        let progress = run_lossless(&scenario).drains.remove(0).progress;
        assert!(progress.returned > 0, "{progress:?}");
    }
}

/// Node 1 cannot reach router 0, so the nodes' lists of preferred routers differ.
#[test]
fn lossy_target_is_found_if_the_source_cannot_reach_another_router() {
    let cases = [(0.0, DrainPhase::SafeToStop), (0.5, DrainPhase::Refused)];
    for (seed, (loss_rate, expected)) in (0..6).zip(cases.into_iter().cycle()) {
        let mut scenario = create_site(seed, 2, 20);
        (scenario.ingress, scenario.router_count) = (Ingress::Relay, 2);
        let cut = impair_link([Member::Router(0), Member::Node(1)], 1.0, 20_000);
        let loss = impair_link([Member::Router(1), Member::Node(2)], loss_rate, 20_000);
        for action in [cut, loss] {
            scenario.add_action(Trigger::Time(millis(1_000)), action);
        }
        let outcome = run_scenario(scenario.add_action(DRAIN_TIME, Action::drain(1)));
        let progress = &outcome.drains[0].progress;
        assert_eq!(progress.phase, expected, "seed {seed}: {progress:?}");
    }
}

#[test]
fn drain_avoids_a_target_whose_direct_replies_are_lossy() {
    for seed in 0..4 {
        let mut scenario = create_site(seed, 2, 20);
        scenario.reply_drop_rate = Some(0.4);
        (scenario.add_action(START, Action::DropReplies(2)))
            .add_action(DRAIN_TIME, Action::drain(1));
        let progress = run_scenario(&scenario).drains.remove(0).progress;
        assert!(
            progress.phase != DrainPhase::SafeToStop,
            "connections stayed on a node that loses many of its replies: {progress:?}"
        );
    }
}
