//! Acknowledgments, loss recovery, congestion control, ECN and path MTU, also across a freeze.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, Snapshot};
use quic_handoff_transport::frame::Frame;
use quic_handoff_transport::{CongestionController, ErrorCode};
use quic_handoff_types::{Ecn, StreamId};
use quinn_proto::Dir;

use crate::pair::{Pair, create_test_data};
use crate::scripted::{
    INITIAL, ONE_RTT, Packet, ScriptedClient, connect_quietly, encode_frames, encode_varints,
    find_close_code, iter_frames,
};
use crate::server::get_recovery_mut;
use crate::traffic::{discard_received, request_download};

const INITIAL_WINDOW: usize = 12_000;

fn count_acks(packets: &[Packet]) -> usize {
    iter_frames(packets)
        .filter(|frame| matches!(frame, Frame::Ack(_)))
        .count()
}

fn create_request(id: u64) -> Frame<'static> {
    Frame::Stream {
        id: StreamId(id),
        offset: 0,
        data: b"request",
        fin: false,
    }
}

fn has_reply(packets: &[Packet], id: u64) -> bool {
    iter_frames(packets).any(|frame| frame == create_request(id))
}

#[test]
fn ack_is_delayed_for_one_packet_and_immediate_for_the_second() {
    let mut client = connect_quietly();
    assert_eq!(count_acks(&client.send(&[Frame::Ping])), 0);
    assert_eq!(count_acks(&client.send(&[Frame::Ping])), 1);
    assert_eq!(count_acks(&client.send(&[Frame::Ping])), 0);
    assert_eq!(count_acks(&client.wait(Duration::from_millis(20))), 0);
    assert_eq!(count_acks(&client.wait(Duration::from_millis(5))), 1);
}

#[test]
fn ack_is_immediate_for_a_keep_alive() {
    let mut client = connect_quietly();
    client.wait(Duration::from_millis(500));
    assert_eq!(count_acks(&client.send(&[Frame::Ping])), 1);
    assert_eq!(count_acks(&client.send(&[Frame::Ping])), 0);
}

#[test]
fn ack_is_immediate_after_a_gap_and_rides_on_a_reply() {
    let mut client = connect_quietly();
    client.next_number += 1;
    assert_eq!(count_acks(&client.send(&[Frame::Ping])), 1);
    let packets = client.send(&[create_request(0)]);
    assert!(packets.len() == 1 && count_acks(&packets) == 1 && has_reply(&packets, 0));
}

#[test]
fn duplicate_packet_is_not_processed_again_after_a_handoff() {
    let mut client = connect_quietly();
    let datagram = client.seal(
        ONE_RTT,
        &encode_frames(&[Frame::Datagram { data: b"once" }]),
    );
    let mut packets = client.send_datagram(datagram.clone());
    packets.extend(client.hand_off());
    packets.extend(client.send_datagram(datagram));
    assert_eq!(
        iter_frames(&packets)
            .filter(|frame| matches!(frame, Frame::Datagram { .. }))
            .count(),
        1
    );
}

#[test]
fn third_later_packet_triggers_retransmission() {
    let mut client = connect_quietly();
    // A long first round trip keeps the time threshold from expiring.
    let packets = client.send(&[create_request(0)]);
    client.elapsed += Duration::from_millis(20);
    client.acknowledge(&packets);
    let replies: Vec<_> = [4, 8, 12, 16]
        .iter()
        .flat_map(|&id| client.send(&[create_request(id)]))
        .collect();
    client.elapsed += Duration::from_millis(20);
    assert!(!has_reply(&client.acknowledge(&replies[1..2]), 4));
    assert!(has_reply(&client.acknowledge(&replies[2..]), 4));
}

#[test]
fn probe_timeout_retransmits_with_backoff_across_handoffs() {
    let mut client = connect_quietly();
    assert!(has_reply(&client.send(&[create_request(0)]), 0));
    let (start, mut times) = (client.elapsed, Vec::new());
    client.hand_off();
    while times.len() < 4 {
        if has_reply(&client.wait(Duration::from_millis(1)), 0) {
            times.push((client.elapsed - start).as_secs_f64());
            client.hand_off();
        }
    }
    for (time, multiple) in times.iter().zip([1.0, 3.0, 7.0, 15.0]) {
        assert!(
            (time / times[0] / multiple - 1.0).abs() < 0.1,
            "probe times {times:?}"
        );
    }
}

#[test]
fn ack_of_a_skipped_packet_number_is_a_protocol_violation_after_a_handoff() {
    let mut client = connect_quietly();
    let mut previous_number = None;
    let skipped_number = loop {
        let packets = client.send(&[Frame::Datagram { data: b"x" }]);
        client.acknowledge(&packets);
        match previous_number.replace(packets[0].number) {
            Some(previous) if packets[0].number == previous + 2 => break previous + 1,
            _ => assert!(packets[0].number < 300, "no packet number was skipped"),
        }
    };
    client.hand_off();
    let packets = client.send_payload(ONE_RTT, &encode_varints(&[0x02, skipped_number, 0, 0, 0]));
    assert!(iter_frames(&packets).any(
        |frame| matches!(frame, Frame::TransportClose { error_code, .. } if error_code == ErrorCode::PROTOCOL_VIOLATION.0)
    ));
}

#[test]
fn freeze_causes_no_rtt_sample_and_no_probe_but_counts_as_ack_delay() {
    const FROZEN_FOR: Duration = Duration::from_millis(250);
    let mut client = connect_quietly();
    let reply = client.send(&[create_request(0)]);
    client.send(&[Frame::Ping]);
    let rtt = client.server.connection().round_trip_time();
    let snapshot = client.server.freeze(client.elapsed);
    client.elapsed += FROZEN_FOR;
    client
        .server
        .activate(client.elapsed, &snapshot, FROZEN_FOR);

    let packets = client.receive();
    assert!(!has_reply(&packets, 0));
    assert!(
        iter_frames(&packets)
            .any(|frame| matches!(frame, Frame::Ack(ack) if ack.delay * 8 == 250_000))
    );
    client.elapsed += Duration::from_millis(10);
    client.acknowledge(&reply);
    assert_eq!(client.server.connection().round_trip_time(), rtt);
}

/// A pair whose server writes without end, after slow start has opened its window.
fn start_download() -> Pair {
    let mut pair = Pair::connect_default();
    request_download(&mut pair);
    let start = pair.server_datagrams.len();
    pair.run_until(|pair| pair.server_datagrams.len() > start + 300);
    pair
}

fn decode_recovery(snapshot: &[u8]) -> snapshot::Recovery {
    Snapshot::decode(snapshot)
        .unwrap()
        .transport
        .unwrap()
        .recovery
        .unwrap()
}

#[test]
fn restore_with_an_empty_window_is_paced() {
    let mut pair = start_download();
    // As if the held ACKs had covered everything in flight: the whole window is free at once.
    let mut snapshot = Snapshot::decode(&pair.server.freeze(pair.elapsed)).unwrap();
    let recovery = get_recovery_mut(&mut snapshot);
    let sent = recovery.sent.as_mut().unwrap();
    sent.packets.clear();
    sent.frames.clear();
    recovery.pacer_tokens = u32::MAX;
    let window = f64::from(recovery.congestion.unwrap().window);
    let bytes_per_micro = 2.0 * window / f64::from(recovery.rtt.unwrap().smoothed_micros);
    assert!(window > 10.0 * INITIAL_WINDOW as f64);
    pair.elapsed += Duration::from_millis(20);
    pair.server
        .activate(pair.elapsed, &snapshot.encode(), Duration::from_millis(20));

    let mut sent_bytes = 0;
    for micros in (0..4000).step_by(100) {
        while let Some((transmit, _)) = pair
            .server
            .poll_transmit(pair.elapsed + Duration::from_micros(micros))
        {
            sent_bytes += transmit.length;
        }
        let allowed_bytes = INITIAL_WINDOW + (micros as f64 * bytes_per_micro) as usize;
        assert!(
            sent_bytes <= allowed_bytes,
            "{sent_bytes} bytes in {micros} µs exceed {allowed_bytes}"
        );
        assert!(
            sent_bytes + 2000 > allowed_bytes,
            "{sent_bytes} bytes in {micros} µs are far below {allowed_bytes}"
        );
    }
}

#[test]
fn window_is_kept_after_a_short_freeze_and_revalidated_after_a_long_one() {
    let mut pair = start_download();
    let snapshot = pair.server.freeze(pair.elapsed);
    let mut restore_window = |frozen_for| {
        pair.server
            .activate(pair.elapsed, &snapshot, Duration::from_millis(frozen_for));
        decode_recovery(&pair.server.freeze(pair.elapsed))
            .congestion
            .unwrap()
            .window as usize
    };
    let window = decode_recovery(&snapshot).congestion.unwrap().window as usize;
    assert!(window > 10 * INITIAL_WINDOW);
    assert_eq!(restore_window(50), window);
    assert_eq!(restore_window(1000), INITIAL_WINDOW);
}

#[test]
fn send_buffer_follows_the_congestion_window() {
    let mut pair = start_download();
    let snapshot = pair.server.freeze(pair.elapsed);
    let window = decode_recovery(&snapshot).congestion.unwrap().window as usize;
    assert!(
        (window..window * 21 / 10).contains(&snapshot.len()),
        "{} bytes for a window of {window}",
        snapshot.len()
    );
}

#[test]
fn outage_collapses_the_window() {
    check_collapse(CongestionController::Cubic, 2);
    check_collapse(CongestionController::Bbr, 4);
}

fn check_collapse(controller: CongestionController, min_packet_count: u32) {
    let mut pair = start_download();
    pair.server.switch_controller(pair.elapsed, controller);
    pair.link.loss_probability = 1.0;
    pair.run_for(Duration::from_secs(1));
    pair.link.loss_probability = 0.0;
    let mut min_window = u32::MAX;
    for _ in 0..400 {
        pair.run_for(Duration::from_millis(5));
        let snapshot = pair.server.freeze(pair.elapsed);
        min_window = min_window.min(decode_recovery(&snapshot).congestion.unwrap().window);
        pair.server
            .activate(pair.elapsed, &snapshot, Duration::ZERO);
    }
    assert!(
        min_window <= min_packet_count * 1452,
        "smallest window {min_window}"
    );
}

#[test]
fn congestion_mark_reduces_the_window() {
    let mut pair = start_download();
    pair.link.remark_ecn = |_| Ecn::Ce;
    pair.run_for(Duration::from_millis(60));
    let congestion = decode_recovery(&pair.server.freeze(pair.elapsed))
        .congestion
        .unwrap();
    assert_eq!(congestion.slow_start_threshold, Some(congestion.window));
}

#[test]
fn ecn_stays_on_across_handoffs_and_stops_when_marks_are_removed() {
    let mut pair = Pair::connect_default();
    pair.hands_off_after_each_datagram = true;
    pair.check_echo(&create_test_data(50_000));
    assert_eq!(pair.server_datagrams.last().unwrap().0, Ecn::Ect0);
    pair.link.remark_ecn = |_| Ecn::NotEct;
    pair.check_echo(&create_test_data(50_000));
    assert_eq!(pair.server_datagrams.last().unwrap().0, Ecn::NotEct);
}

#[test]
fn path_mtu_is_found_and_found_again_after_it_shrinks() {
    let mut pair = start_download();
    assert_eq!(pair.server.connection().path_mtu(), 1452);
    pair.link.mtu = 1350;
    let id = quinn_proto::StreamId::new(quinn_proto::Side::Client, Dir::Bi, 0);
    pair.run_until(|pair| {
        discard_received(pair, id);
        (1310..=1350).contains(&pair.server.connection().path_mtu())
    });
}

#[test]
fn target_with_a_smaller_mtu_caps_the_path_mtu() {
    let mut pair = Pair::connect_default();
    pair.server.node.config.recovery.max_udp_payload_size = 1280;
    pair.hand_off();
    pair.server_datagrams.clear();
    pair.check_echo(&create_test_data(50_000));
    assert_eq!(
        pair.server_datagrams
            .iter()
            .map(|&(_, length)| length)
            .max(),
        Some(1280)
    );
}

#[test]
fn probes_and_repeated_path_challenges_repeat_the_ack() {
    let mut client = connect_quietly();
    client.address.set_port(1000);
    client.send(&[create_request(0), Frame::Datagram { data: &[0; 1150] }]);
    for _ in 0..5 {
        client.send_payload(ONE_RTT, &[0; 1200]);
    }
    let mut packets = client.wait(Duration::from_millis(500));
    packets.retain(|packet| packet.destination == client.address);
    assert!(has_reply(&packets, 0));
    assert!(iter_frames(&packets).any(|frame| matches!(frame, Frame::PathChallenge { .. })));
    assert_eq!(count_acks(&packets), packets.len());
}

#[test]
fn initial_ping_gets_the_server_hello_in_each_probe() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    for expected_count in [1, 2] {
        let mut packets = client.send_payload(INITIAL, &encode_frames(&[Frame::Ping]));
        packets.retain(|packet| packet.space == INITIAL);
        let hellos =
            iter_frames(&packets).filter(|frame| matches!(frame, Frame::Crypto { offset: 0, .. }));
        assert_eq!(
            (packets.len(), hellos.count()),
            (expected_count, expected_count)
        );
    }
}

#[test]
fn ack_of_another_nodes_initial_packet_does_not_end_the_handshake() {
    let mut client = ScriptedClient::new_default();
    let foreign_number = client.send_tls_flight()[0].number + 1000;
    let ack = encode_varints(&[2, foreign_number, 0, 0, 0]);
    assert_eq!(find_close_code(&client.send_payload(INITIAL, &ack)), None);
    // The client would discard a lower number as a duplicate.
    client.largest_received[INITIAL] = client.largest_received[INITIAL].max(Some(foreign_number));
    assert!(
        client.send_payload(INITIAL, &encode_frames(&[Frame::Ping]))[0].number > foreign_number
    );
    let packets = client.send_tls_flight();
    assert!(iter_frames(&packets).any(|frame| matches!(frame, Frame::HandshakeDone)));
}

#[test]
fn sending_stops_at_32_768_unacknowledged_packets_in_any_window() {
    let mut client = connect_quietly();
    let mut snapshot = Snapshot::decode(&client.server.freeze(client.elapsed)).unwrap();
    let recovery = get_recovery_mut(&mut snapshot);
    recovery.congestion.as_mut().unwrap().window = 1 << 30;
    client
        .server
        .activate(client.elapsed, &snapshot.encode(), Duration::ZERO);
    for _ in 0..34_000 {
        client.send(&[Frame::Datagram { data: b"x" }]);
    }
    let recovery = decode_recovery(&client.server.freeze(client.elapsed));
    // Each probe timeout adds two packets.
    assert_eq!(
        recovery.sent.unwrap().packets.len(),
        32_768 + 2 * recovery.pto_count as usize
    );
}
