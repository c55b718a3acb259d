//! What a worker does around a handoff, and on which sockets.

use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_routing::{
    Channel, Endpoint, Incarnation, MemberState, MemberTable, NodeEntry, RouterEntry,
};
use quic_handoff_snapshot::HANDSHAKE_FEATURE;
use quic_handoff_types::{Ecn, ServerId};
use quic_handoff_worker::NodeShared;
use quic_handoff_worker_messages::{Command, ConnectionCommand, DrainCommand, SiteCommand};
use quinn_proto::TransportErrorCode;
use quinn_proto::crypto::rustls::QuicClientConfig;

use crate::support::{Fixture, STEP};

const SOURCE: u16 = 1;
const TARGET: u16 = 2;
const THIRD_NODE: u16 = 3;

pub fn create_node_entry(server_id: u16, is_reachable: bool) -> NodeEntry {
    NodeEntry {
        server_id: ServerId(server_id),
        endpoint: Endpoint {
            site_address: ([192, 0, 2, server_id as u8], 7000).into(),
            incarnation: Incarnation(server_id.into()),
            worker_count: 1,
        },
        state: MemberState::Serving,
        capacity: 100,
        is_reachable,
    }
}

pub fn set_members(fixture: &mut Fixture, nodes: &[(u16, bool)]) {
    let nodes = nodes
        .iter()
        .map(|&(server_id, is_reachable)| create_node_entry(server_id, is_reachable));
    let table = MemberTable::new(nodes.collect(), Vec::new());
    (fixture.worker).handle_command(fixture.network.now, SiteCommand::SetMembers(table.into()));
}

pub fn deliver_handoff_messages(sender: &mut Fixture, receiver: &mut Fixture) {
    let network = &mut receiver.network;
    for (_, _, mut datagram) in sender.network.site_datagrams.drain(..) {
        (receiver.worker).handle_site_datagram(
            network.now,
            Channel::Handoff,
            &mut datagram,
            network,
        );
    }
}

/// A source and a target whose link has `features`.
pub fn create_linked_workers(features: u64) -> [Fixture; 2] {
    create_linked_workers_with(features, |id| Fixture::with_server_id(id, |_| {}))
}

fn create_linked_workers_with(
    features: u64,
    create_fixture: impl Fn(u16) -> Fixture,
) -> [Fixture; 2] {
    [(SOURCE, TARGET), (TARGET, SOURCE)].map(|(server_id, peer)| {
        let mut fixture = create_fixture(server_id);
        set_members(&mut fixture, &[(SOURCE, true), (TARGET, true)]);
        let link = Command::Site(SiteCommand::AddLink {
            protocol_version: quic_handoff_peer::PROTOCOL_VERSION,
            peer: ServerId(peer),
            worker_count: 1,
            incarnation: Incarnation(peer.into()),
            key: [4; 32].into(),
            features,
        });
        fixture.worker.handle_command(fixture.network.now, link);
        fixture
    })
}

/// Starts the drain, and exchanges messages for `round_count` round trips.
pub fn run_drain(source: &mut Fixture, target: &mut Fixture, round_count: usize) {
    let drain = Command::Drain(DrainCommand::Start {
        targets: vec![ServerId(TARGET)],
        limit: None,
    });
    source.worker.handle_command(source.network.now, drain);
    for _ in 0..round_count {
        source.run_for(STEP);
        deliver_handoff_messages(source, target);
        target.run_for(STEP);
        deliver_handoff_messages(target, source);
    }
}

/// Runs two workers without their clients for `round_count` round trips.
pub fn exchange_messages(first: &mut Fixture, second: &mut Fixture, round_count: usize) {
    for _ in 0..round_count {
        for fixture in [&mut *first, &mut *second] {
            fixture.network.now += STEP;
            (fixture.worker).poll(fixture.network.now, false, &mut fixture.network);
        }
        deliver_handoff_messages(first, second);
        deliver_handoff_messages(second, first);
    }
}

/// A draining worker with one connection, which has received credit since its latest poll.
fn create_source_with_credit() -> Fixture {
    let [mut source, mut target] = create_linked_workers(0);
    for fixture in [&mut source, &mut target] {
        assert_eq!(fixture.connect("192.0.2.100", 1), 1);
    }
    // A liveness probe precedes the request for credit.
    run_drain(&mut source, &mut target, 2);
    source
}

#[test]
fn handshake_moves_only_to_a_target_that_has_the_feature() {
    for (features, expected) in [(0, [1, 0]), (HANDSHAKE_FEATURE, [0, 1])] {
        let [mut source, mut target] = create_linked_workers(features);
        source.send_spoofed_initials("192.0.2.100", 1);
        run_drain(&mut source, &mut target, 20);
        let counts =
            [source, target].map(|fixture| fixture.worker.get_status().connections.handshake_count);
        assert_eq!(counts, expected);
    }
}

#[test]
fn link_to_a_node_that_is_no_target_does_not_prolong_the_wait_for_a_handshake() {
    let [mut source, mut target] = create_linked_workers(0);
    let link = Command::Site(SiteCommand::AddLink {
        protocol_version: quic_handoff_peer::PROTOCOL_VERSION,
        peer: ServerId(9),
        worker_count: 1,
        incarnation: Incarnation(9),
        key: [9; 32].into(),
        features: HANDSHAKE_FEATURE,
    });
    source.worker.handle_command(source.network.now, link);
    source.send_spoofed_initials("192.0.2.100", 1);
    run_drain(&mut source, &mut target, 20);
    assert_eq!(source.worker.get_status().connections.handshake_count, 1);
    source.run_for(4_100 * STEP);
    assert_eq!(source.worker.get_status().connections.handshake_count, 0);
}

#[test]
fn second_half_of_a_client_hello_follows_the_first_to_the_target() {
    let [mut source, mut target] = create_linked_workers(HANDSHAKE_FEATURE);
    let mut tls = source.client_tls.clone();
    (tls.alpn_protocols).extend((0..6).map(|byte| vec![byte; 250]));
    let config = QuicClientConfig::try_from(tls).unwrap();
    let mut endpoint = quinn_proto::Endpoint::new(Default::default(), None, false, None);
    let (address, now) = (([192, 0, 2, 100], 1).into(), source.client_now);
    let config = quinn_proto::ClientConfig::new(std::sync::Arc::new(config));
    let (_, mut client) = endpoint.connect(now, config, address, "localhost").unwrap();
    let mut send_datagram = |source: &mut Fixture| {
        let (network, mut datagram) = (&mut source.network, Vec::new());
        let _ = client.poll_transmit(now, 1, &mut datagram).unwrap();
        (source.worker).handle_service_datagram(
            network.now,
            address,
            Ecn::NotEct,
            &mut datagram,
            network,
        );
        source.worker.poll(network.now, false, network);
        network.replies.clear();
    };

    send_datagram(&mut source);
    run_drain(&mut source, &mut target, 20);
    send_datagram(&mut source);
    deliver_handoff_messages(&mut source, &mut target);
    (target.worker).poll(target.network.now, false, &mut target.network);
    // Only the ServerHello's datagram is padded.
    assert_eq!(target.network.replies[0].1.len(), 1_200);
    let counts =
        [source, target].map(|fixture| fixture.worker.get_status().connections.handshake_count);
    assert_eq!(counts, [0, 1]);
}

#[test]
fn application_is_flushed_before_a_snapshot_is_offered() {
    let mut source = create_source_with_credit();
    let mut datagrams = source.clients[0].connection.datagrams();
    datagrams.send("a".into(), false).unwrap();
    source.run_for(STEP);
    let expected = [Step::Frozen, Step::OfferSent].map(|step| (step, 1));
    assert_eq!(source.network.steps[1..], expected);
}

#[test]
fn pace_deadline_shortens_a_drain_with_a_long_duration() {
    for (deadline_ms, expected) in [(50, true), (60_000, false)] {
        let [mut source, mut target] = create_linked_workers(HANDSHAKE_FEATURE);
        source.send_spoofed_initials("192.0.2.100", 40);
        let now = source.network.now;
        for command in [
            Command::Drain(DrainCommand::SetDuration(Duration::from_secs(30))),
            Command::Drain(DrainCommand::SetPaceDeadline(
                now + Duration::from_millis(deadline_ms),
            )),
        ] {
            source.worker.handle_command(now, command);
        }
        run_drain(&mut source, &mut target, 100);
        let moved_count = target.worker.get_status().connections.handshake_count;
        assert_eq!(moved_count == 40, expected, "{moved_count} have moved");
    }
}

#[test]
fn connection_that_moves_between_workers_causes_no_refusal_below_the_limit() {
    // The two workers share their counts, as those of one node do.
    let node = NodeShared::default();
    let [mut source, mut target] = create_linked_workers_with(0, |server_id| {
        let mut fixture = Fixture::with_server_id(server_id, |it| it.max_connections = 2);
        fixture.worker = fixture.worker.with_node(&node);
        fixture
    });
    assert_eq!(source.connect("192.0.2.100", 1), 1);
    // The source has sent its offer, and the target has prepared the connection.
    run_drain(&mut source, &mut target, 3);
    assert!((target.network.steps.iter()).any(|it| it.0 == Step::Prepared));
    assert_eq!(target.connect("192.0.2.101", 1), 0);
    assert_eq!(target.clients[0].close_code, None);

    exchange_messages(&mut source, &mut target, 20);
    assert_eq!(source.worker.get_status().drain.moved_count, 1);
    target.run_for(1_500 * STEP);
    assert!(target.clients[0].is_connected);
    assert_eq!(target.connect("192.0.2.102", 1), 0);
    let expected = Some(TransportErrorCode::CONNECTION_REFUSED);
    assert_eq!(target.clients[1].close_code, expected);
}

#[test]
fn credit_of_an_ended_link_freezes_no_connection() {
    let mut source = create_source_with_credit();
    (source.worker).handle_command(
        source.network.now,
        SiteCommand::RemoveLink(ServerId(TARGET)),
    );
    source.run_for(STEP);
    assert_eq!(source.worker.get_status().connections.suspended_count, 0);
}

/// On the socket of the replies, a slow link to the third node would close the transmit window.
#[test]
fn packet_relayed_through_a_node_leaves_from_the_handoff_socket() {
    let mut owner = Fixture::with_server_id(TARGET, |_| {});
    owner.connect("192.0.2.100", 1);
    let (client, mut datagram) = (&mut owner.clients[0], Vec::new());
    client.connection.ping();
    let _ = (client.connection)
        .poll_transmit(owner.client_now, 1, &mut datagram)
        .unwrap();

    let mut source = Fixture::with_server_id(SOURCE, |_| {});
    set_members(
        &mut source,
        &[(SOURCE, true), (TARGET, false), (THIRD_NODE, true)],
    );
    let network = &mut source.network;
    source.worker.handle_service_datagram(
        network.now,
        client.address,
        Ecn::NotEct,
        &mut datagram,
        network,
    );
    source.run_for(STEP);
    let relay = create_node_entry(THIRD_NODE, true)
        .endpoint
        .get_destination(0, Channel::Tunnel);
    let sent = source
        .network
        .site_datagrams
        .iter()
        .map(|&(channel, destination, _)| (channel, destination));
    assert_eq!(Vec::from_iter(sent), [(Channel::Handoff, relay.address)]);
}

/// The restarted source has the same incarnation, so it issues the serials of its predecessor again.
#[test]
fn packet_with_the_serial_of_an_ended_connection_still_reaches_its_owner() {
    let [mut source, mut target] = create_linked_workers(0);
    assert_eq!(source.connect("192.0.2.100", 1), 1);
    let (client, mut datagram) = (&mut source.clients[0], Vec::new());
    (client.connection.datagrams().send("a".into(), false)).unwrap();
    let _ = (client.connection)
        .poll_transmit(source.client_now, 1, &mut datagram)
        .unwrap();
    let address = client.address;
    run_drain(&mut source, &mut target, 0);
    exchange_messages(&mut source, &mut target, 200);
    assert_eq!(target.worker.get_status().connections.established_count, 1);

    let mut successor = Fixture::with_seed(SOURCE, 2, |_| {});
    set_members(&mut successor, &[(SOURCE, true), (TARGET, true)]);
    successor.network.now = target.network.now;
    (successor.worker).handle_command(
        successor.network.now,
        ConnectionCommand::SkipToIdIndex(1_000),
    );
    let network = &mut successor.network;
    (successor.worker).handle_service_datagram(
        network.now,
        address,
        Ecn::NotEct,
        &mut datagram,
        network,
    );
    assert_eq!(successor.worker.get_status().counters.stateless_resets, 1);
    exchange_messages(&mut successor, &mut target, 200);
    assert_eq!(target.network.flushed_count.get(), 1);
}

#[test]
fn records_for_an_unreachable_node_avoid_a_silent_router() {
    let mut source = create_source_with_credit();
    let nodes = [(SOURCE, true), (TARGET, false), (THIRD_NODE, true)];
    let nodes = nodes.map(|(server_id, is_reachable)| create_node_entry(server_id, is_reachable));
    let router = RouterEntry {
        endpoint: create_node_entry(9, false).endpoint,
        total_worker_count: 4,
        ingress: None,
        is_reachable: false,
        is_preferred: false,
        is_remote: false,
    };
    let table = MemberTable::new(nodes.into(), vec![router.endpoint]);
    let command = Command::Site(SiteCommand::SetMembers(
        table.with_router_entries(vec![router]).into(),
    ));
    source.worker.handle_command(source.network.now, command);
    source.run_for(STEP);
    let (_, next_hop, _) = source.network.site_datagrams[0];
    assert_eq!(next_hop.ip(), nodes[2].endpoint.site_address.ip());
}

#[test]
fn close_on_arrival_is_reported_to_a_query_after_the_closing_period() {
    let [mut source, mut target] = create_linked_workers(0);
    assert_eq!(source.connect("192.0.2.100", 1), 1);
    target.closes_on_activation.set(true);
    let count_closes = |fixture: &mut Fixture| fixture.worker.get_status().counters.closes.server;
    run_drain(&mut source, &mut target, 0);
    for _ in 0..200 {
        if count_closes(&mut target) == 0 {
            exchange_messages(&mut source, &mut target, 1);
        }
    }
    assert_eq!(count_closes(&mut target), 1);
    // The source is paused until the target has removed the connection.
    target.network.now += Duration::from_secs(1);
    (target.worker).poll(target.network.now, false, &mut target.network);
    source.network.now = target.network.now;
    exchange_messages(&mut source, &mut target, 200);
    let confirmations = source.worker.get_status().confirmations;
    let closed_counts = confirmations.processes.values().map(|it| it.closed_count);
    assert_eq!(Vec::from_iter(closed_counts), [1]);
}
