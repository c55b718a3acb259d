//! No frame exceeds the congestion window (RFC 9002 §7), and a full window blocks neither new
//! connection IDs nor a migration.

use std::time::Duration;

use quic_handoff_transport::CongestionController;
use quic_handoff_transport::frame::Frame;
use quic_handoff_types::StreamId;

use crate::scripted::*;
use crate::server::get_recovery_mut;

const INITIAL_WINDOW: usize = 12_000;

fn count_bytes_in_flight(packets: &[Packet]) -> usize {
    let is_in_flight =
        |packet: &&Packet| packet.iter_frames().any(|frame| frame.is_ack_eliciting());
    packets
        .iter()
        .filter(is_in_flight)
        .map(|packet| packet.datagram_size)
        .sum()
}

fn count_new_ids(packets: &[Packet]) -> usize {
    iter_frames(packets)
        .filter(|frame| matches!(frame, Frame::NewConnectionId { .. }))
        .count()
}

/// A client whose echoes fill the server's window, and those unacknowledged packets. It sends faster
/// than the probe timeout, whose packets may exceed the window.
fn fill_window() -> (ScriptedClient, Vec<Packet>) {
    let (mut client, mut packets) = (connect_quietly(), Vec::new());
    for offset in (0..15_000).step_by(1000) {
        packets.extend(client.send(&[Frame::Stream {
            id: StreamId(0),
            offset,
            data: &[0; 1000],
            fin: false,
        }]));
    }
    let byte_count = count_bytes_in_flight(&packets);
    assert!(
        (INITIAL_WINDOW - 1452..=INITIAL_WINDOW).contains(&byte_count),
        "{byte_count} bytes"
    );
    (client, packets)
}

#[test]
fn new_ids_fit_into_a_window_that_data_has_filled() {
    let (mut client, mut packets) = fill_window();
    packets.extend(client.hand_off());
    assert_eq!(count_new_ids(&packets), 2);
    assert!(count_bytes_in_flight(&packets) <= INITIAL_WINDOW);
}

/// RFC 9002 §7.3.2.
#[test]
fn new_ids_are_the_one_packet_that_precedes_a_reduction_of_the_window() {
    let (mut client, packets) = fill_window();
    // BBR lowers its window gradually.
    client.server.node.config.recovery.congestion_controller = CongestionController::Cubic;
    let marked_count = packets[0].number;
    let ack_with_congestion_mark =
        encode_varints(&[3, packets[0].number, 0, 0, 0, marked_count, 0, 1]);
    let mut snapshot =
        quic_handoff_snapshot::Snapshot::decode(&client.server.freeze(client.elapsed)).unwrap();
    let recovery = get_recovery_mut(&mut snapshot);
    recovery
        .ecn
        .as_mut()
        .unwrap()
        .set_state(quic_handoff_snapshot::EcnState::Capable);
    client
        .server
        .activate(client.elapsed, &snapshot.encode(), Duration::ZERO);
    let packets = client.send_payload(ONE_RTT, &ack_with_congestion_mark);
    assert_eq!((packets.len(), count_new_ids(&packets)), (1, 2));
    assert_eq!(
        count_new_ids(&client.send(&[Frame::RetireConnectionId { sequence: 2 }])),
        0
    );
}

#[test]
fn frames_that_a_client_can_demand_stay_within_the_window() {
    let triggers: [fn(u64) -> Frame<'static>; 2] = [
        |_| Frame::PathChallenge { data: [1; 8] },
        |sequence| Frame::RetireConnectionId { sequence },
    ];
    for create_trigger in triggers {
        let (mut client, mut packets) = (connect_quietly(), Vec::new());
        for _ in 0..300 {
            packets.extend(client.send(&[create_trigger(1 + count_new_ids(&packets) as u64)]));
            // No probe timeout expires while the time stands still.
            client.elapsed -= Duration::from_millis(1);
        }
        let byte_count = count_bytes_in_flight(&packets);
        assert!(
            (INITIAL_WINDOW - 1452..=INITIAL_WINDOW).contains(&byte_count),
            "{byte_count} bytes"
        );
    }
}

#[test]
fn validated_standby_path_gets_at_most_the_initial_window() {
    let mut client = connect_quietly();
    let old_address = client.address;
    client.address.set_port(1);
    let mut packets = client.send(&[Frame::Ping]);
    client.address = old_address;
    for _ in 0..20 {
        packets.extend(client.send(&[Frame::PathChallenge { data: [1; 8] }]));
    }
    packets.retain(|packet| packet.destination == old_address);
    assert_eq!(count_bytes_in_flight(&packets), INITIAL_WINDOW);
}

/// RFC 9000 §8.2.2.
#[test]
fn path_response_waits_for_room_for_1200_bytes_and_then_precedes_data() {
    let (mut client, packets) = fill_window();
    assert_eq!(
        count_bytes_in_flight(&client.send(&[Frame::PathChallenge { data: [1; 8] }])),
        0
    );
    let first = &client.acknowledge(&packets[..1])[0];
    assert_eq!(
        first.iter_frames().next(),
        Some(Frame::PathResponse { data: [1; 8] })
    );
    assert!(first.datagram_size >= 1200);
}

#[test]
fn packets_to_a_dead_port_do_not_block_the_challenge_to_the_new_one() {
    let (mut client, _) = fill_window();
    client.wait(Duration::from_millis(500));
    client.address.set_port(1);
    let mut packets = client.send(&[Frame::Datagram { data: &[0; 1000] }]);
    packets.retain(|packet| packet.destination == client.address);
    assert!(iter_frames(&packets).any(|frame| matches!(frame, Frame::PathChallenge { .. })));
}
