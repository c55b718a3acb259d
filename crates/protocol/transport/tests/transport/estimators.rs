//! Which events may change the RTT estimate, the congestion window and ECN validation.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, EcnState, Snapshot};
use quic_handoff_transport::CongestionController;
use quic_handoff_transport::frame::Frame;

use crate::scripted::*;

const INITIAL_WINDOW: u32 = 12_000;
const MESSAGE: Frame = Frame::Datagram { data: &[0; 1000] };

fn freeze_recovery(client: &mut ScriptedClient) -> snapshot::Recovery {
    let snapshot = Snapshot::decode(&client.server.freeze(client.elapsed)).unwrap();
    snapshot.transport.unwrap().recovery.unwrap()
}

/// Acknowledges the packet `number` with the ECT(0), ECT(1) and CE `counts`.
fn send_ecn_ack(client: &mut ScriptedClient, number: u64, counts: [u64; 3]) {
    let fields = [&[0x03, number, 0, 0, 0][..], &counts].concat();
    client.send_payload(ONE_RTT, &encode_varints(&fields));
}

/// Sends [`MESSAGE`], and returns the number of the last reply to the client's address.
fn request_echo(client: &mut ScriptedClient) -> u64 {
    let packets = client.send(&[MESSAGE]);
    let reply = (packets.iter()).rfind(|packet| packet.destination == client.address);
    reply.unwrap().number
}

/// RFC 9002 §5.3.
#[test]
fn ack_delay_of_a_handshake_packet_is_subtracted_in_full() {
    let mut client = ScriptedClient::new_default();
    let number = client.send_tls_flight()[0].number;
    client.elapsed += Duration::from_millis(99);
    client.send_payload(INITIAL, &encode_varints(&[0x02, number, 0, 0, 0]));
    client.elapsed += Duration::from_millis(79);
    // The ACK Delay field is 80 ms, which is above max_ack_delay.
    client.send_payload(HANDSHAKE, &encode_varints(&[0x02, 0, 10_000, 0, 0]));
    let rtt = client.server.connection().round_trip_time();
    assert_eq!(rtt, Duration::from_millis(100));
}

/// RFC 9002 §7.6.2.
#[test]
fn packets_sent_before_the_first_rtt_sample_establish_no_persistent_congestion() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    // Raises the anti-amplification limit for the probes after 1 s and 3 s.
    client.send_payload(INITIAL, &[0]);
    let probes = client.wait(Duration::from_millis(3_000));
    for space in [INITIAL, HANDSHAKE] {
        let last = probes.iter().rfind(|packet| packet.space == space).unwrap();
        client.send_payload(space, &encode_varints(&[0x02, last.number, 0, 0, 0]));
    }
    client.send_tls_flight();
    let window = freeze_recovery(&mut client).congestion.unwrap().window;
    assert_eq!(window, INITIAL_WINDOW * 7 / 10);
}

/// RFC 9000 §9.4.
#[test]
fn congestion_mark_of_the_previous_path_does_not_reduce_the_new_window() {
    let mut client = ScriptedClient::new_default();
    client.connect();
    let old_number = request_echo(&mut client);
    client.address = "192.0.2.2:1".parse().unwrap();
    request_echo(&mut client);
    send_ecn_ack(&mut client, old_number, [0, 0, 1]);
    let window = freeze_recovery(&mut client).congestion.unwrap().window;
    assert_eq!(window, INITIAL_WINDOW);
}

/// RFC 9000 §A.4.
#[test]
fn ecn_validation_of_a_new_path_starts_from_the_latest_counts() {
    let mut client = ScriptedClient::new_default();
    client.connect();
    // The first path changes ECT(0) to ECT(1).
    let number = request_echo(&mut client);
    send_ecn_ack(&mut client, number, [0, 1, 0]);
    client.address = "192.0.2.2:1".parse().unwrap();
    let number = request_echo(&mut client);
    send_ecn_ack(&mut client, number, [1, 1, 0]);
    let state = freeze_recovery(&mut client).ecn.unwrap().state;
    assert_eq!(state, i32::from(EcnState::Capable));
}

/// RFC 9438 §4.9.
#[test]
fn window_is_restored_once_every_lost_packet_is_acknowledged() {
    for (late_count, expected_window) in [(1, INITIAL_WINDOW * 7 / 10), (2, INITIAL_WINDOW)] {
        let mut client = connect_quietly();
        client
            .server
            .switch_controller(client.elapsed, CongestionController::Cubic);
        let packets: Vec<_> = (0..5)
            .flat_map(|_| client.send(&[Frame::Datagram { data: b"x" }]))
            .collect();
        client.acknowledge(&packets[2..]);
        client.hand_off();
        client.acknowledge(&packets[..late_count]);
        let window = freeze_recovery(&mut client).congestion.unwrap().window;
        assert_eq!(window, expected_window);
    }
}
