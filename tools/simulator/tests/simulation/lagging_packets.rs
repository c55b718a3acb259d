//! Packets that reach another node than their connection's owner. A client retransmits no DATAGRAM
//! frame, so each one that the site drops shows as a loss.

use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_simulator::{
    Action, Direction, Ingress, LinkConditions, Member, Scenario, Trigger,
};

use crate::{
    MAX_STALL, START, assert_stall_is_bounded, at_step, create_drain, millis, run_lossless,
};

fn create_datagram_drain(client_count: usize) -> Scenario {
    let mut workload = Workload::reference();
    workload.classes.retain(|class| class.name == "competitive");
    (workload.classes.iter_mut()).for_each(|class| class.impairment = None);
    workload.connection.mean_lifetime = None;
    workload.connection.idle_timeout = millis(30_000);
    create_drain(0, workload, client_count)
}

fn count_lost_datagrams(scenario: &Scenario) -> u64 {
    let clients = run_lossless(scenario).clients;
    (clients.iter().map(|client| client.counters.datagrams_lost)).sum()
}

/// The balancer sends node 3 a share of the packets with the IDs of nodes 1 and 2.
fn create_ecmp_drain(conditions: LinkConditions) -> Scenario {
    let mut scenario = create_datagram_drain(60);
    (scenario.node_count, scenario.ingress, scenario.router_count) = (4, Ingress::Ecmp, 0);
    let impairment = Action::ImpairLink {
        members: [Member::Node(3), Member::Node(2)],
        direction: Direction::Both,
        conditions,
        duration: millis(900),
    };
    scenario.add_action(Trigger::Time(millis(200)), impairment);
    scenario
}

#[test]
fn lossy_link_behind_ecmp_loses_no_datagram_during_a_drain() {
    let scenario = create_ecmp_drain(LinkConditions {
        loss_rate: 0.1,
        ..LinkConditions::default()
    });
    assert_eq!(count_lost_datagrams(&scenario), 0);
}

#[test]
fn cut_link_behind_ecmp_stalls_no_client_during_a_drain() {
    let scenario = create_ecmp_drain(LinkConditions::CUT);
    assert_stall_is_bounded(&scenario, &run_lossless(&scenario));
    assert_eq!(count_lost_datagrams(&scenario), 0);
}

#[test]
fn forwarded_packets_outlast_an_isolation_of_the_source_for_over_a_second() {
    let mut scenario = create_datagram_drain(1);
    scenario.ingress = Ingress::Direct;
    let partition = Action::Partition {
        members: vec![Member::Node(1)],
        direction: Direction::Outbound,
        duration: millis(1_500),
    };
    scenario.add_action(at_step(Step::DoneReceived), partition);
    assert_eq!(count_lost_datagrams(&scenario), 0);
}

#[test]
fn router_that_wakes_after_the_source_has_stopped_loses_no_datagram() {
    let mut scenario = create_datagram_drain(4);
    scenario.ingress = Ingress::Direct;
    let pause = Action::Pause {
        member: Member::Router(0),
        duration: millis(9_000),
    };
    scenario.add_action(START, pause.delay_by(millis(100)));
    assert_eq!(count_lost_datagrams(&scenario), 0);
}

/// The clients are offline while node 1 drains to node 2 and stops, so they return with node 1's IDs.
/// The router hashes some of those to node 3, which owns no connection. Returns each client's stall.
fn measure_stalls_with_old_ids(kills_third_node: bool) -> Vec<Option<Duration>> {
    const CLIENT_COUNT: usize = 100;
    const OFFLINE_DURATION: Duration = millis(3_000);
    let text = r#"
        [connection]
        idle_timeout = "30s"
        keep_alive_interval = "15s"

        [[class]]
        name = "lobby"
        rtt_ms = [40, 40]
        echo = { rate_hz = 0.1, request_bytes = [40, 90], response_bytes = [150, 500] }
    "#;
    let mut scenario = create_drain(0, Workload::parse(text).unwrap(), CLIENT_COUNT);
    scenario.node_count = 3;
    scenario.actions[0].1 = Action::Drain {
        node: 1,
        targets: vec![2],
    };
    let cut = Action::CutClients {
        clients: 0..CLIENT_COUNT,
        direction: Direction::Both,
        duration: OFFLINE_DURATION,
        rebinds: false,
    };
    scenario.add_action(START, cut);
    if kills_third_node {
        scenario.add_action(Trigger::Time(OFFLINE_DURATION), Action::kill(3));
    }
    let outcome = run_lossless(&scenario);
    outcome.clients.iter().map(|client| client.stall).collect()
}

/// Only the clients that stay within the bound while node 3 lives count. The others sent while offline.
#[test]
fn old_id_that_is_hashed_to_a_dead_node_stalls_its_client_within_the_bound() {
    let control_stalls = measure_stalls_with_old_ids(false);
    let stall = (control_stalls
        .into_iter()
        .zip(measure_stalls_with_old_ids(true)))
    .filter(|(control_stall, _)| control_stall.is_some_and(|stall| stall <= MAX_STALL))
    .filter_map(|(_, stall)| stall)
    .max()
    .unwrap();
    assert!(
        stall <= MAX_STALL,
        "the death of a node without connections stalled a client for {stall:?}"
    );
}

/// The balancer sends node 3 packets for the connections of node 1, which is cut off from the site until
/// node 3 has stopped. By then, hundreds of later packets have taken other ways. With `updates_keys`,
/// the clients update their keys halfway through the cut.
fn count_losses_behind_silent_owner(start_ms: u64, updates_keys: bool) -> u64 {
    let mut scenario = create_datagram_drain(24);
    (scenario.node_count, scenario.ingress, scenario.router_count) = (3, Ingress::Ecmp, 0);
    let partition = Action::Partition {
        members: vec![Member::Node(1)],
        direction: Direction::Both,
        duration: millis(4_000),
    };
    scenario.actions = vec![
        (Trigger::Time(millis(start_ms)), Action::drain(3)),
        (Trigger::Time(millis(start_ms + 100)), partition),
        (Trigger::SafeToStop(3), Action::kill(3)),
    ];
    if updates_keys {
        let trigger = Trigger::Time(millis(start_ms + 2_100));
        scenario.add_action(trigger, Action::UpdateClientKeys(0..24));
    }
    let outcome = run_lossless(&scenario);
    assert!(outcome.drains[0].progress.elapsed_ms < 3_500.0);
    let clients = outcome.clients.iter();
    clients.map(|it| it.counters.datagrams_lost).sum()
}

/// quinn updates its keys within its first 1,000 packets, which are over by then.
#[test]
fn drained_node_passes_on_the_packets_that_it_holds_for_a_silent_owner() {
    assert_eq!(count_losses_behind_silent_owner(17_000, false), 0);
}

/// The first run differs from that of the previous test only in its key update. In the second, quinn's
/// own update falls in the cut.
#[test]
#[should_panic(expected = "held DATAGRAM frames were discarded after a key update")]
fn known_issue_owner_discards_held_packets_that_a_key_update_has_overtaken() {
    let lost_count = count_losses_behind_silent_owner(17_000, true);
    assert!(
        lost_count == 0,
        "{lost_count} held DATAGRAM frames were discarded after a key update"
    );
    assert_eq!(count_losses_behind_silent_owner(100, false), 0);
}
