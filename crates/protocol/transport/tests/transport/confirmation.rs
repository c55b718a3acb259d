//! What a connection reports about its client after a handoff, and the IDs of a recalled one.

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
