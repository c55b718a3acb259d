//! Stateless resets that clients send.

use std::time::Duration;

use quic_handoff_types::Ecn;
use quinn_proto::{ConnectionHandle, EndpointEvent};

use crate::support::Fixture;

/// RFC 9000 §10.3.1.
#[test]
fn reset_with_a_random_connection_id_ends_the_connection_of_its_address() {
    let mut fixture = Fixture::new(|_| {});
    assert_eq!(fixture.connect("192.0.2.1", 2), 2);
    // After a migration, the server uses an ID that has a reset token.
    let (address, other_address) = ("192.0.2.2:0".parse().unwrap(), fixture.clients[1].address);
    fixture.clients[0].address = address;
    fixture.clients[0].connection.local_address_changed();
    fixture.run_for(Duration::from_secs(4));
    let Fixture {
        worker,
        network,
        clients,
        ..
    } = &mut fixture;
    let endpoint = &mut clients[0].endpoint;
    endpoint.handle_event(ConnectionHandle(0), EndpointEvent::drained());

    network.now += Duration::from_secs(20);
    worker.poll(network.now, false, network);
    let (_, ping) = network
        .replies
        .iter()
        .find(|reply| reply.0 == address)
        .unwrap();
    let mut reset = Vec::new();
    endpoint.handle(
        std::time::Instant::now(),
        other_address,
        None,
        None,
        ping[..].into(),
        &mut reset,
    );
    for (source, expected_count) in [(other_address, 2), (address, 1)] {
        worker.handle_service_datagram(
            network.now,
            source,
            Ecn::NotEct,
            &mut reset.clone(),
            network,
        );
        assert_eq!(
            worker.get_status().connections.established_count,
            expected_count
        );
    }
}
