//! Faults on the link between source and target.

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, create_mixed_workload,
};

use crate::{
    START, assert_stall_is_bounded, at_step, create_drain, create_echo_workload,
    list_successful_steps, millis, run_lossless,
};

const PEER_LINK: [Member; 2] = [Member::Node(1), Member::Node(2)];

#[test]
fn link_cut_at_each_step_in_each_direction_loses_nothing() {
    for (seed, step) in (0..).zip(list_successful_steps()) {
        for direction in Direction::ALL {
            for ingress in [Ingress::Relay, Ingress::Direct] {
                let mut scenario = create_drain(seed, create_echo_workload(), 4);
                scenario.ingress = ingress;
                // The cut outlasts the clients' idle timeout.
                let cut = Action::ImpairLink {
                    members: PEER_LINK,
                    direction,
                    conditions: LinkConditions::CUT,
                    duration: millis(6000),
                };
                scenario.add_action(at_step(step), cut);
                assert_stall_is_bounded(&scenario, &run_lossless(&scenario));
            }
        }
    }
}

/// The balancer hashes addresses, so new connection IDs do not take a client off the source.
#[test]
fn link_cut_after_done_does_not_stall_clients_that_still_reach_the_source() {
    for seed in 0..8 {
        let mut scenario = create_drain(seed, create_echo_workload(), 12);
        (scenario.ingress, scenario.router_count) = (Ingress::Ecmp, 0);
        scenario.node_count = 3;
        let cut = Action::ImpairLink {
            members: PEER_LINK,
            direction: Direction::Both,
            conditions: LinkConditions::CUT,
            duration: millis(6000),
        };
        scenario.add_action(at_step(Step::DoneReceived), cut);
        assert_stall_is_bounded(&scenario, &run_lossless(&scenario));
    }
}

/// A client would repair a lost forwarded packet only after its own round trip, and a lost
/// DATAGRAM frame never.
#[test]
fn loss_on_the_peer_link_loses_no_datagram_and_stalls_under_50_ms() {
    for seed in 0..3 {
        let mut workload = Workload::reference();
        workload.classes.retain(|class| class.transfer.is_none());
        (workload.classes.iter_mut()).for_each(|class| class.impairment = None);
        let mut scenario = create_drain(seed, workload, 200);
        let impairment = Action::ImpairLink {
            members: PEER_LINK,
            direction: Direction::Both,
            conditions: LinkConditions {
                loss_rate: 0.05,
                ..LinkConditions::default()
            },
            duration: millis(3000),
        };
        scenario.add_action(START, impairment);
        for client in run_lossless(&scenario).clients {
            assert_eq!(client.counters.datagrams_lost, 0, "seed {seed}");
            assert!(client.stall < Some(millis(50)), "seed {seed}: {client:?}");
        }
    }
}

#[test]
fn loss_duplication_and_reordering_on_all_links_lose_nothing() {
    let conditions = LinkConditions {
        loss_rate: 0.05,
        duplication_rate: 0.2,
        jitter: millis(5),
        ..LinkConditions::default()
    };
    for seed in 0..10 {
        let mut scenario = create_drain(seed, create_mixed_workload(), 20);
        scenario.worker_count = 2;
        scenario.client_link = LinkConditions {
            loss_rate: 0.0,
            ..conditions
        };
        let duration = millis(3000);
        scenario.add_action(
            START,
            Action::ImpairLink {
                members: PEER_LINK,
                direction: Direction::Both,
                conditions,
                duration,
            },
        );
        assert_eq!(run_lossless(&scenario).drains[0].progress.moved, 20);
    }
}
