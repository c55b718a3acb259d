//! Closing, timeouts, and the timers of a frozen connection.

use std::time::Duration;

use quic_handoff_transport::frame::Frame;
use quic_handoff_transport::{CloseReason, ErrorCode, Event};
use quinn_proto::{ConnectionError, VarInt};

use crate::pair::Pair;
use crate::scripted::*;
use crate::server::create_server_config;

fn close_server(client: &mut ScriptedClient, reason: &str) {
    let now = client.server.node.create_context(client.elapsed).now;
    client.server.connection().close(now, 7, reason);
}

#[test]
fn client_sees_the_applications_close_with_a_truncated_reason() {
    let mut pair = Pair::connect_default();
    pair.hand_off();
    let now = pair.server.node.create_context(pair.elapsed).now;
    pair.server.connection().close(now, 7, &"€".repeat(1000));
    assert!(!pair.server.connection().can_freeze());
    pair.run_until(|pair| pair.server.connection().is_drained());
    let Some(ConnectionError::ApplicationClosed(close)) = pair.find_client_error() else {
        panic!("{:?}", pair.find_client_error());
    };
    assert_eq!(
        (close.error_code.into_inner(), &close.reason[..]),
        (7, "€".repeat(133).as_bytes())
    );
    assert_eq!(
        pair.server.events,
        [Event::Established, Event::Closed(CloseReason::Application)]
    );
}

#[test]
fn server_sees_the_clients_close() {
    let mut pair = Pair::connect_default();
    pair.client.close(
        pair.origin + pair.elapsed,
        VarInt::from_u32(9),
        "done".into(),
    );
    pair.run_until(|pair| pair.server.connection().is_drained());
    assert_eq!(
        pair.server.find_close_reason(),
        Some(&CloseReason::PeerApplication {
            error_code: 9,
            reason: "done".into()
        })
    );
}

#[test]
fn data_before_a_close_frame_is_announced_first_and_one_close_replies() {
    let mut client = ScriptedClient::connect_default();
    let reply = client.send(&[
        Frame::Datagram { data: b"last" },
        Frame::ApplicationClose {
            error_code: 0,
            reason: &[],
        },
    ]);
    assert!(matches!(
        client.server.events[..],
        [
            Event::Established,
            Event::DatagramReadable,
            Event::Closed(_)
        ]
    ));
    assert_eq!(find_close_code(&reply), Some(ErrorCode::NO_ERROR));
    assert!(client.send(&[Frame::Ping]).is_empty());
}

/// As when the callback that closes the connection has blocked the worker.
#[test]
fn close_is_sent_although_its_period_ends_before_the_first_transmission() {
    let mut client = ScriptedClient::connect_default();
    close_server(&mut client, "");
    client.elapsed += Duration::from_secs(5);
    assert_eq!(client.receive().len(), 1);
    assert_eq!(client.send(&[Frame::Ping]).len(), 1);
    client.wait(Duration::from_secs(5));
    assert!(client.server.connection().is_drained());
}

#[test]
fn close_is_repeated_with_new_packet_numbers_at_a_falling_rate() {
    let mut client = ScriptedClient::connect_default();
    close_server(&mut client, "");
    let mut packets = client.receive();
    for _ in 0..40 {
        packets.extend(client.send(&[Frame::Ping]));
    }
    assert_eq!(packets.len(), 7);
    assert!(packets.is_sorted_by(|earlier, later| earlier.number < later.number));
}

#[test]
fn application_close_during_the_handshake_reveals_nothing() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    close_server(&mut client, "private");
    let packets = client.receive();
    assert_eq!(
        packets
            .iter()
            .map(|packet| packet.space)
            .collect::<Vec<_>>(),
        [INITIAL, HANDSHAKE]
    );
    let expected = Frame::TransportClose {
        error_code: ErrorCode::APPLICATION_ERROR.0,
        frame_type: 0,
        reason: &[],
    };
    assert!(iter_frames(&packets).all(|frame| frame == expected));
}

#[test]
fn clients_shorter_idle_timeout_runs_through_a_freeze() {
    let parameters = [
        encode_parameters(CLIENT_ID),
        encode_integer_parameter(0x01, 10_000),
    ]
    .concat();
    let mut client = ScriptedClient::new(create_server_config(), CLIENT_ID, parameters);
    client.connect();
    client.wait(Duration::from_secs(5));
    let snapshot = client.server.freeze(client.elapsed);
    client.elapsed += Duration::from_secs(3);
    client
        .server
        .activate(client.elapsed, &snapshot, Duration::from_secs(3));
    // An unanswered liveness test doubles the timeout.
    client.wait(Duration::from_millis(11_990));
    assert_eq!(client.server.find_close_reason(), None);
    assert_eq!(
        find_close_code(&client.wait(Duration::from_millis(20))),
        Some(ErrorCode::NO_VIABLE_PATH)
    );
    assert_eq!(
        client.server.find_close_reason(),
        Some(&CloseReason::IdleTimeout)
    );
}

#[test]
fn keep_alive_outlasts_the_idle_timeout() {
    let mut pair = Pair::connect_default();
    pair.server.node.config.keep_alive_interval = Some(Duration::from_secs(10));
    pair.check_echo(b"before");
    pair.hand_off();
    pair.run_for(Duration::from_secs(200));
    pair.check_echo(b"after");
}

#[test]
fn aborted_handoff_resumes_without_a_rotation() {
    let mut pair = Pair::connect_default();
    let now = pair.server.node.create_context(pair.elapsed).now;
    let frozen = pair
        .server
        .connection
        .take()
        .unwrap()
        .freeze(now)
        .ok()
        .unwrap();
    pair.run_for(Duration::from_millis(100));
    pair.server.connection =
        Some(frozen.resume(&mut pair.server.node.create_context(pair.elapsed)));
    pair.check_echo(b"hello");
    assert_eq!(pair.client.stats().frame_rx.new_connection_id, 1);
}
