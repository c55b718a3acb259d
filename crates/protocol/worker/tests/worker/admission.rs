//! The limits on new connections.

use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation, MemberState, MemberTable, NodeEntry};
use quic_handoff_types::{Ecn, ServerId};
use quic_handoff_worker_messages::{
    Command, ConnectionCommand, DrainCommand, SiteCommand, WorkerLimits,
};
use quinn_proto::TransportErrorCode;

use crate::support::Fixture;

const ADDRESS: &str = "192.0.2.1";
const OTHER_ADDRESS: &str = "192.0.2.2";

/// The clients that are connected, and those that were refused.
fn count_outcomes(fixture: &Fixture) -> (usize, usize) {
    let refusal = Some(TransportErrorCode::CONNECTION_REFUSED);
    let clients = fixture.clients.iter();
    (
        clients.clone().filter(|it| it.is_connected).count(),
        clients.filter(|it| it.close_code == refusal).count(),
    )
}

/// Nodes 1 and 2, whose weights for handshakes are 1 and `peer_weight`.
fn create_pair(peer_weight: u64, edit_limits: fn(&mut WorkerLimits)) -> [Fixture; 2] {
    create_pair_in_zones(peer_weight, false, edit_limits)
}

fn create_pair_in_zones(
    peer_weight: u64,
    is_peer_remote: bool,
    edit_limits: fn(&mut WorkerLimits),
) -> [Fixture; 2] {
    let nodes = [1, 2].map(|id| NodeEntry {
        server_id: ServerId(id),
        endpoint: Endpoint {
            site_address: ([192, 0, 2, 9], 100 * id).into(),
            incarnation: Incarnation(id.into()),
            worker_count: 1,
        },
        state: MemberState::Serving,
        capacity: 1,
        is_reachable: true,
    });
    let table = MemberTable::new(nodes.into(), Vec::new()).with_handshake_shares(|id| {
        quic_handoff_routing::HandshakeShare {
            weight: if id.0 == 2 { peer_weight } else { 1 },
            is_remote: is_peer_remote && id.0 == 2,
            has_room: true,
        }
    });
    let mut first = Fixture::with_server_id(1, edit_limits);
    (first.worker).handle_command(first.network.now, SiteCommand::SetMembers(table.into()));
    [first, Fixture::with_server_id(2, |_| {})]
}

/// The handshakes that `peer` starts for what `source` has sent to it.
fn count_forwarded_handshakes(source: Fixture, mut peer: Fixture) -> usize {
    peer.network.now = source.network.now;
    for (channel, _, mut bytes) in source.network.site_datagrams {
        (peer.worker).handle_site_datagram(
            peer.network.now,
            channel,
            &mut bytes,
            &mut peer.network,
        );
    }
    peer.worker.poll(peer.network.now, false, &mut peer.network);
    peer.worker.get_status().connections.handshake_count
}

fn count_entries(fixture: &Fixture) -> usize {
    let status = fixture.worker.get_status();
    status.connections.established_count
        + status.connections.handshake_count
        + status.connections.closing_count
}

#[test]
fn spoofed_handshakes_stop_at_the_retry_threshold_even_if_they_fail() {
    for protocol in [&b"echo"[..], b"unknown"] {
        let mut fixture = Fixture::new(|limits| limits.retry_threshold = 5);
        let protocols = std::mem::replace(
            &mut fixture.client_tls.alpn_protocols,
            vec![protocol.to_vec()],
        );
        (0..20).for_each(|_| fixture.send_spoofed_initials(ADDRESS, 1));
        assert_eq!(count_entries(&fixture), 5);
        fixture.client_tls.alpn_protocols = protocols;
        assert_eq!(fixture.connect(ADDRESS, 3), 3);
    }
}

#[test]
fn handshakes_without_a_token_are_paced_from_half_of_the_retry_threshold() {
    let mut fixture = Fixture::new(|limits| limits.retry_threshold = 40);
    fixture.send_spoofed_initials(ADDRESS, 20);
    fixture.send_spoofed_initials(ADDRESS, 10);
    assert_eq!(count_entries(&fixture), 21);
    assert_eq!(fixture.connect(ADDRESS, 5), 5);
}

#[test]
fn initial_repeated_after_the_handshake_starts_no_second_one() {
    let mut fixture = Fixture::new(|_| {});
    assert_eq!(fixture.connect(ADDRESS, 1), 1);
    let (address, mut initial) = fixture.first_datagram.take().unwrap();
    let Fixture {
        worker, network, ..
    } = &mut fixture;
    worker.handle_service_datagram(network.now, address, Ecn::NotEct, &mut initial, network);
    fixture.run_for(Duration::from_millis(100));
    assert_eq!(count_entries(&fixture), 1);
}

#[test]
fn spoofed_handshakes_exhaust_no_limit() {
    for mut fixture in [
        Fixture::new(|limits| limits.max_connections = 10),
        Fixture::new(|limits| limits.max_connections_per_address = Some(4)),
        Fixture::new(|limits| limits.max_handshakes_per_second = 10),
    ] {
        fixture.send_spoofed_initials(ADDRESS, 30);
        assert_eq!(fixture.connect(ADDRESS, 4), 4);
    }
}

#[test]
fn handshakes_beyond_the_limit_start_as_earlier_ones_end() {
    let mut fixture = Fixture::new(|limits| limits.max_handshakes = 4);
    assert_eq!(fixture.connect(ADDRESS, 7), 7);
    fixture.start_unfinished_handshakes(ADDRESS, 7);
    assert_eq!(fixture.worker.get_status().connections.handshake_count, 4);
}

#[test]
fn burst_that_takes_seconds_starts_at_the_full_rate_with_one_retry_each() {
    let mut fixture = Fixture::new(|limits| limits.max_handshakes_per_second = 10);
    fixture.connect(ADDRESS, 80);
    fixture.run_for(Duration::from_millis(7_100));
    assert_eq!(count_outcomes(&fixture), (80, 0));
    assert!(fixture.worker.get_status().counters.stateless_responses <= 80);
}

#[test]
fn handshakes_that_cannot_start_in_time_are_refused_early() {
    let mut fixture = Fixture::new(|limits| limits.max_handshakes_per_second = 10);
    fixture.connect(ADDRESS, 300);
    fixture.run_for(Duration::from_millis(3_100));
    assert!(count_outcomes(&fixture).1 >= 100);
    fixture.connect(ADDRESS, 120);
    let newest = fixture.clients.last().unwrap();
    assert_eq!(
        newest.close_code,
        Some(TransportErrorCode::CONNECTION_REFUSED)
    );
    fixture.run_for(Duration::from_millis(10_000));
    let (connected_count, refused_count) = count_outcomes(&fixture);
    assert!(connected_count >= 100, "{connected_count}");
    assert_eq!(connected_count + refused_count, 420);
    fixture.run_for(Duration::from_millis(500));
    assert_eq!(fixture.connect(ADDRESS, 3), 3);
}

#[test]
fn lasting_excess_of_handshakes_shortens_the_wait() {
    let mut fixture = Fixture::new(|limits| limits.max_handshakes_per_second = 4);
    for _ in 0..22 {
        fixture.connect(ADDRESS, 8);
        fixture.run_for(Duration::from_millis(990));
    }
    let (connected_count, refused_count) = count_outcomes(&fixture);
    assert!(connected_count >= 22 * 4, "{connected_count}");
    let waiting_count = fixture.clients.len() - connected_count - refused_count;
    assert!(waiting_count <= 4 * 4, "{waiting_count}");
}

#[test]
fn only_the_excess_of_a_backlog_goes_to_an_equally_loaded_node() {
    for (client_count, expected_counts) in [(95, 0..=0), (200, 45..=65)] {
        let [mut source, peer] = create_pair(1, |limits| limits.max_handshakes_per_second = 10);
        source.connect(ADDRESS, client_count);
        source.run_for(Duration::from_millis(4_500));
        assert_eq!(count_outcomes(&source).1, 0);
        let count = count_forwarded_handshakes(source, peer);
        assert!(expected_counts.contains(&count), "{client_count}: {count}");
    }
}

#[test]
fn full_node_passes_new_clients_to_another_zone_instead_of_refusing_them() {
    for (is_peer_remote, expected_counts) in [(true, (0, 3)), (false, (3, 0))] {
        let [mut full, peer] = create_pair_in_zones(1, is_peer_remote, |it| it.max_connections = 2);
        for address in [ADDRESS, OTHER_ADDRESS] {
            assert_eq!(full.connect(address, 1), 1);
        }
        assert_eq!(full.connect("192.0.2.3", 3), 0);
        let refused_count = count_outcomes(&full).1;
        let forwarded_count = count_forwarded_handshakes(full, peer);
        assert_eq!((refused_count, forwarded_count), expected_counts);
    }
}

#[test]
fn one_address_may_fill_four_fifths_of_a_node_by_default() {
    let mut fixture = Fixture::new(|limits| limits.max_connections = 1_400);
    assert_eq!(fixture.connect(ADDRESS, 1_100), 1_100);
    (0..30).for_each(|_| _ = fixture.connect(ADDRESS, 1));
    // The handshake that reaches four fifths is refused at its end.
    assert_eq!(count_outcomes(&fixture), (1_119, 11));
    assert_eq!(fixture.connect(OTHER_ADDRESS, 20), 20);
}

#[test]
fn unfinished_handshakes_of_one_address_delay_no_other_address() {
    let mut fixture = Fixture::new(|limits| {
        (limits.max_handshakes, limits.retry_threshold) = (1_100, 0);
    });
    fixture.start_unfinished_handshakes(ADDRESS, 1_200);
    assert_eq!(
        fixture.worker.get_status().connections.handshake_count,
        1_000
    );
    fixture
        .clients
        .iter_mut()
        .for_each(|it| it.is_spoofed = true);
    fixture.run_for(Duration::from_millis(3_100));
    assert_eq!(fixture.connect(OTHER_ADDRESS, 20), 20);
}

#[test]
fn handshake_rate_is_limited_to_a_burst_of_one_second() {
    let mut fixture = Fixture::new(|limits| limits.max_handshakes_per_second = 10);
    let connected_count = fixture.connect(ADDRESS, 15);
    assert!((10..=11).contains(&connected_count), "{connected_count}");
    fixture.run_for(Duration::from_secs(2));
    assert_eq!(
        fixture.worker.get_status().connections.established_count,
        15
    );
}

#[test]
fn address_limit_covers_simultaneous_handshakes_and_ipv6_prefixes() {
    for (address, equivalent_address, other_address) in [
        (ADDRESS, "::ffff:192.0.2.1", "::ffff:192.0.2.2"),
        ("2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"),
    ] {
        let mut fixture = Fixture::new(|limits| limits.max_connections_per_address = Some(3));
        assert_eq!(fixture.connect(address, 8), 3);
        assert_eq!(fixture.connect(equivalent_address, 1), 0);
        for client in &fixture.clients[3..] {
            assert_eq!(
                client.close_code,
                Some(TransportErrorCode::CONNECTION_REFUSED)
            );
        }
        assert_eq!(fixture.connect(other_address, 1), 1);
        fixture
            .worker
            .handle_command(fixture.network.now, ConnectionCommand::CloseAll);
        fixture.run_for(Duration::from_secs(4));
        assert_eq!(fixture.connect(address, 3), 3);
    }
}

#[test]
fn handshake_ends_after_10_seconds_or_4_seconds_into_a_drain() {
    for (is_draining, timeout_millis) in [(false, 10_000), (true, 4_000)] {
        let mut fixture = Fixture::new(|_| {});
        fixture.send_spoofed_initials(ADDRESS, 2);
        if is_draining {
            let command = Command::Drain(DrainCommand::Start {
                targets: Vec::new(),
                limit: None,
            });
            fixture.worker.handle_command(fixture.network.now, command);
        }
        fixture.run_for(Duration::from_millis(timeout_millis - 50));
        assert_eq!(count_entries(&fixture), 2);
        fixture.run_for(Duration::from_millis(100));
        assert_eq!(count_entries(&fixture), 0);
    }
}

#[test]
fn queue_holds_at_most_4096_initial_packets() {
    let Fixture {
        mut worker,
        mut network,
        ..
    } = Fixture::new(|_| {});
    let mut packet = b"\xc0\0\0\0\x01\x08abcdefgh".to_vec();
    packet.resize(1200, 0);
    let address = "192.0.2.1:1".parse().unwrap();
    for index in 0..5000u64 {
        packet[6..14].copy_from_slice(&index.to_be_bytes());
        worker.handle_service_datagram(
            network.now,
            address,
            Ecn::NotEct,
            &mut packet,
            &mut network,
        );
    }
    assert_eq!(worker.get_status().counters.dropped_packets, 5000 - 4096);
}

#[test]
fn long_queue_time_stays_out_of_the_clients_rtt() {
    let mut fixture = Fixture::new(|limits| limits.max_handshakes_per_second = 1);
    fixture.connect(ADDRESS, 4);
    fixture.run_for(Duration::from_millis(3_100));
    assert_eq!(count_outcomes(&fixture), (4, 0));
    for client in &fixture.clients {
        let rtt = client.connection.rtt();
        assert!(rtt < Duration::from_millis(30), "{rtt:?}");
    }
}

#[test]
fn worker_that_is_behind_without_an_overload_starts_handshakes_after_a_retry() {
    let mut fixture = Fixture::new(|_| {});
    fixture.worker.set_input_watermark(fixture.network.now);
    fixture.run_for(Duration::from_millis(100));
    assert_eq!(fixture.connect(ADDRESS, 3), 3);
    assert_eq!(fixture.worker.get_status().counters.stateless_responses, 3);
}

#[test]
fn worker_that_is_behind_forwards_handshakes_only_to_an_emptier_node() {
    for (peer_weight, expected_count) in [(1 << 30, 3), (1, 0)] {
        let [mut busy, peer] = create_pair(peer_weight, |_| {});
        busy.worker.set_input_watermark(busy.network.now);
        busy.run_for(Duration::from_millis(100));
        assert_eq!(busy.connect(ADDRESS, 3), 3 - expected_count);
        assert_eq!(count_forwarded_handshakes(busy, peer), expected_count);
    }
}

#[test]
fn starting_node_serves_a_client_at_its_retransmission_instead_of_refusing_it() {
    let mut fixture = Fixture::new(|_| {});
    crate::handoffs::set_members(&mut fixture, &[(1, true)]);
    for is_accepting in [false, true] {
        let command =
            quic_handoff_worker_messages::Command::Connection(ConnectionCommand::SetAccepting {
                new_connections: is_accepting,
                handoffs: is_accepting,
            });
        fixture.worker.handle_command(fixture.network.now, command);
        assert_eq!(fixture.connect("192.0.2.1", 1), usize::from(is_accepting));
    }
    fixture.run_for(std::time::Duration::from_millis(1_500));
    assert_eq!(fixture.clients[0].close_code, None);
    assert!(fixture.clients[0].is_connected);
}

#[test]
fn site_without_a_serving_node_refuses_a_client_at_once_only_if_no_node_drains() {
    for (state, refused_count) in [(MemberState::Draining, 0), (MemberState::Cordoned, 1)] {
        let mut fixture = Fixture::new(|_| {});
        let node = NodeEntry {
            state,
            ..crate::handoffs::create_node_entry(1, true)
        };
        let table = MemberTable::new(vec![node], Vec::new());
        let now = fixture.network.now;
        (fixture.worker).handle_command(now, SiteCommand::SetMembers(table.into()));
        let command = Command::Connection(ConnectionCommand::SetAccepting {
            new_connections: false,
            handoffs: false,
        });
        fixture.worker.handle_command(now, command);
        fixture.connect(ADDRESS, 1);
        assert_eq!(count_outcomes(&fixture), (0, refused_count));
        // The client's retransmission finds that no node has returned to service.
        fixture.run_for(Duration::from_secs(2));
        assert_eq!(count_outcomes(&fixture), (0, 1));
    }
}
