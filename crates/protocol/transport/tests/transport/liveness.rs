//! The PING frames that a silent client gets before its idle timeout.

use std::time::Duration;

use quic_handoff_transport::CloseReason;
use quic_handoff_transport::frame::Frame;

use crate::scripted::*;
use crate::server::create_server_config;

/// The seconds within `second_count` in which the server sends a PING frame.
fn list_ping_times(client: &mut ScriptedClient, second_count: u64, is_answered: bool) -> Vec<u64> {
    let has_ping = |_: &u64| {
        let packets = client.wait(Duration::from_millis(10));
        if is_answered && !packets.is_empty() {
            client.acknowledge(&packets);
        }
        iter_frames(&packets).any(|frame| frame == Frame::Ping)
    };
    let mut times: Vec<_> = (0..100 * second_count)
        .filter(has_ping)
        .map(|step| step / 100)
        .collect();
    times.dedup();
    times
}

#[test]
fn idle_client_that_answers_gets_one_ping_and_then_times_out() {
    let mut client = connect_quietly();
    assert_eq!(list_ping_times(&mut client, 93, true), [33]);
    assert_eq!(client.server.find_close_reason(), None);
    assert!(client.wait(Duration::from_secs(1)).is_empty());
    assert_eq!(
        client.server.find_close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
}

#[test]
fn activity_after_an_answered_ping_schedules_another() {
    let mut client = connect_quietly();
    list_ping_times(&mut client, 40, true);
    client.send(&[Frame::Ping]);
    assert_eq!(list_ping_times(&mut client, 40, true), [33]);
}

#[test]
fn unanswered_pings_do_not_back_off_before_the_clients_timeout() {
    let times = list_ping_times(&mut connect_quietly(), 60, false);
    assert!(
        times.windows(2).all(|pair| pair[1] - pair[0] <= 4) && times.last() >= Some(&56),
        "{times:?}"
    );
}

#[test]
fn bare_ack_after_silence_and_a_gap_is_acknowledged_so_that_the_client_detects_its_loss() {
    let mut client = connect_quietly();
    let packets = client.send(&[Frame::Datagram { data: b"x" }]);
    client.wait(Duration::from_secs(1));
    client.next_number += 3;
    let number = client.next_number;
    let packets = client.acknowledge(&packets);
    assert!(
        iter_frames(&packets)
            .any(|frame| matches!(frame, Frame::Ack(ack) if ack.largest == number))
    );
}

#[test]
fn full_window_does_not_block_the_pings_before_a_short_timeout() {
    let parameters = [
        encode_parameters(CLIENT_ID),
        encode_integer_parameter(0x01, 5_000),
    ]
    .concat();
    let mut client = ScriptedClient::new(create_server_config(), CLIENT_ID, parameters);
    let packets = client.connect();
    client.acknowledge(&packets);
    for offset in (0..15_000).step_by(1000) {
        client.send(&[Frame::Stream {
            id: quic_handoff_types::StreamId(0),
            offset,
            data: &[0; 1000],
            fin: false,
        }]);
    }
    client.wait(Duration::from_millis(4_370));
    for _ in 0..6 {
        assert_eq!(client.wait(Duration::from_millis(100)).len(), 1);
    }
}

#[test]
fn client_that_cannot_answer_pings_has_until_twice_the_timeout() {
    let mut client = connect_quietly();
    client.send(&[Frame::Datagram {
        data: b"unacknowledged",
    }]);
    client.wait(Duration::from_secs(50));
    client.hand_off();
    client.wait(Duration::from_secs(69));
    assert_eq!(client.server.find_close_reason(), None);
    client.wait(Duration::from_secs(2));
    assert_eq!(
        client.server.find_close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
}

/// The idle timeouts of silence after which the client gets CONNECTION_CLOSE.
fn count_timeouts_until_close(has_other_client: bool) -> f64 {
    let (mut client, mut other) = (connect_quietly(), connect_quietly());
    let is_closed = |_: &u32| {
        if has_other_client {
            other.elapsed = client.elapsed;
            std::mem::swap(
                &mut client.server.node.buffers,
                &mut other.server.node.buffers,
            );
            other.send(&[Frame::Ping]);
            std::mem::swap(
                &mut client.server.node.buffers,
                &mut other.server.node.buffers,
            );
        }
        find_close_code(&client.wait(Duration::from_secs(1))).is_some()
    };
    f64::from((1..200).find(is_closed).expect("a close is sent")) / 60.0
}

#[test]
fn client_that_the_server_cannot_hear_gets_a_close_and_sooner_if_no_client_is_heard() {
    assert!((1.95..2.05).contains(&count_timeouts_until_close(true)));
    assert!((1.3..1.5).contains(&count_timeouts_until_close(false)));
}
