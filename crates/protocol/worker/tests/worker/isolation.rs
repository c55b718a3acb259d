//! One bad connection or packet affects no other connection.

use std::time::Duration;

use quic_handoff_routing::Channel;
use quic_handoff_types::{Ecn, Random};
use quinn_proto::TransportErrorCode;
use rand::{RngExt, SeedableRng};

use crate::support::Fixture;

/// Sends one datagram from each client, and returns which of them are echoed.
fn exchange_datagrams(fixture: &mut Fixture, payloads: [&'static str; 3]) -> Vec<bool> {
    for (client, payload) in fixture.clients.iter_mut().zip(payloads) {
        client
            .connection
            .datagrams()
            .send(payload.into(), false)
            .unwrap();
    }
    fixture.run_for(Duration::from_millis(10));
    fixture
        .clients
        .iter_mut()
        .map(|client| client.connection.datagrams().recv().is_some())
        .collect()
}

#[test]
fn application_panic_closes_only_its_connection() {
    let mut fixture = Fixture::new(|_| {});
    fixture.connect("192.0.2.1", 3);
    assert_eq!(
        exchange_datagrams(&mut fixture, ["a", "panic", "c"]),
        [true, false, true]
    );
    assert_eq!(
        fixture.clients[1].close_code,
        Some(TransportErrorCode::INTERNAL_ERROR)
    );
    assert_eq!(fixture.connect("192.0.2.1", 1), 1);
    assert_eq!(fixture.worker.get_status().connections.established_count, 3);
}

#[test]
fn duplicated_and_corrupted_packets_are_counted() {
    let mut fixture = Fixture::new(|_| {});
    fixture.connect("192.0.2.1", 1);
    let (client, mut datagram) = (&mut fixture.clients[0], Vec::new());
    client.connection.ping();
    let send_time = std::time::Instant::now() + Duration::from_secs(1);
    assert!((client.connection.poll_transmit(send_time, 1, &mut datagram)).is_some());
    let mut corrupted = datagram.clone();
    *corrupted.last_mut().unwrap() ^= 1;
    let (worker, network) = (&mut fixture.worker, &mut fixture.network);
    let initial_count = worker.get_status().counters.discarded_packets;
    for (mut bytes, expected_count) in [(datagram.clone(), 0), (datagram, 1), (corrupted, 2)] {
        worker.handle_service_datagram(
            network.now,
            client.address,
            Ecn::NotEct,
            &mut bytes,
            network,
        );
        let count = worker.get_status().counters.discarded_packets;
        assert_eq!(count - initial_count, expected_count);
    }
}

#[test]
fn junk_on_the_service_and_site_sockets_creates_no_state() {
    let mut fixture = Fixture::new(|_| {});
    fixture.connect("192.0.2.1", 3);
    let (worker, network) = (&mut fixture.worker, &mut fixture.network);
    let mut random = Random::seed_from_u64(1);
    let client_address = "192.0.2.1:0".parse().unwrap();
    // No header, a short header, an Initial header, and a site datagram's header.
    let prefixes = [
        &b""[..],
        b"\x40\x10",
        b"\xc0\0\0\0\x01\x08abcdefgh\0\0\x44",
        b"\x01\0",
    ];
    for prefix in prefixes.repeat(500) {
        let mut datagram = prefix.to_vec();
        datagram.resize_with(random.random_range(0..1500), || random.random());
        worker.handle_site_datagram(network.now, Channel::Tunnel, &mut datagram.clone(), network);
        worker.handle_service_datagram(
            network.now,
            client_address,
            Ecn::NotEct,
            &mut datagram,
            network,
        );
    }
    assert_eq!(exchange_datagrams(&mut fixture, ["a", "b", "c"]), [true; 3]);
    let status = fixture.worker.get_status();
    assert_eq!(status.counters.rejected_site_datagrams, 2000);
    assert_eq!(
        (
            status.connections.handshake_count,
            status.connections.closing_count
        ),
        (0, 0)
    );
}
