//! What a connection reports about its client after a handoff, and the IDs of a recalled one.

use std::time::Duration;

use quic_handoff_transport::BufferPool;
use quic_handoff_transport::frame::Frame;
use quic_handoff_types::{ClientResponse, Instant};

use crate::scripted::*;

fn get_response(client: &mut ScriptedClient) -> ClientResponse {
    (client.server.connection()).get_client_response(Instant::default())
}

/// Moves the connection as a recall does, and returns the sequence number and Retire Prior To of each
/// new ID.
fn recall(client: &mut ScriptedClient) -> Vec<(u64, u64)> {
    client.server.hand_off(client.elapsed);
    client.server.connection().force_id_rotation();
    let packets = client.receive();
    let select = |frame| match frame {
        Frame::NewConnectionId {
            sequence,
            retire_prior_to,
            ..
        } => Some((sequence, retire_prior_to)),
        _ => None,
    };
    iter_frames(&packets).filter_map(select).collect()
}

#[test]
fn close_for_a_protocol_violation_names_the_clients_address() {
    let hashes = ["192.0.2.1:1", "192.0.2.1:2", "192.0.2.2:1"].map(|address| {
        let mut client = ScriptedClient::new_default();
        client.address = address.parse().unwrap();
        client.connect();
        client.hand_off();
        client.send(&[Frame::RetireConnectionId { sequence: 99 }]);
        get_response(&mut client).closing_client_hash.unwrap()
    });
    assert!(
        hashes[0] == hashes[1] && hashes[0] != hashes[2],
        "{hashes:?}"
    );
}

#[test]
fn close_before_any_packet_of_the_client_is_the_servers_alone() {
    let mut client = ScriptedClient::connect_default();
    client.hand_off();
    client.server.connection().close(Instant::default(), 1, "");
    let response = get_response(&mut client);
    assert!(response.is_closed_by_server && response.closing_client_hash.is_none());
}

/// Firefox acknowledges no packet that holds only an ACK frame.
#[test]
fn client_that_returns_between_two_probes_gets_one_packet_to_acknowledge() {
    let is_ack_eliciting = |packet: &Packet| {
        (packet.iter_frames()).any(|frame| !matches!(frame, Frame::Ack(_) | Frame::Padding { .. }))
    };
    // With the second count, the congestion window is full.
    for datagram_count in [0, 30] {
        let mut client = ScriptedClient::connect_default();
        client.hand_off();
        let (connection, buffers) = (client.server.connection(), &mut BufferPool::default());
        for _ in 0..datagram_count {
            connection.send_datagram(&[&[0; 1000]], buffers).unwrap();
        }
        client.wait(Duration::from_secs(1));
        while client.wait(Duration::from_millis(10)).is_empty() {}

        let mut answers = Vec::new();
        for _ in 0..10 {
            answers.extend(client.send(&[Frame::Ping]));
            answers.extend(client.wait(Duration::from_millis(20)));
        }
        answers.retain(is_ack_eliciting);
        assert_eq!(answers.len(), 1, "datagram_count = {datagram_count}");
        client.acknowledge(&answers);
        assert!(get_response(&mut client).is_confirmed);
    }
}

#[test]
fn recall_replaces_unacknowledged_ids_once() {
    let mut client = ScriptedClient::connect_default();
    client.hand_off();
    assert_eq!(recall(&mut client), [(4, 4), (5, 4)]);
    client.hand_off();
    assert!(
        recall(&mut client)
            .iter()
            .all(|&(sequence, _)| sequence <= 5)
    );
}

#[test]
fn full_size_confirmation_is_awaited_only_from_its_requirement_until_its_acknowledgment() {
    let is_awaited =
        |client: &mut ScriptedClient| client.server.connection().awaits_full_size_confirmation();
    let mut client = ScriptedClient::connect_default();
    client.hand_off();
    assert!(!is_awaited(&mut client));
    client.server.connection().require_full_size_confirmation();
    client.server.connection().request_confirmation();
    let packets = client.wait(Duration::from_millis(100));
    assert!(is_awaited(&mut client));
    client.acknowledge(&packets);
    assert!(!is_awaited(&mut client));
}
