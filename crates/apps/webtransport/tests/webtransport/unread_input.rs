//! Input that was acknowledged reaches the application, however the client ends the connection.

use std::time::Duration;

use quic_handoff_application::{CloseReason, Incoming, Removal};
use quic_handoff_harness::Handoffs;

use crate::reader::{CLOSE_CAPSULE, Mode, Protocol, REQUEST};
use crate::{CONNECT_FIELDS, CONTROL_PREFACE, encode_headers};

const UPLOAD_SIZE: usize = 150_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Finish,
    Reset,
    Stop,
    CloseSession,
    CloseConnection,
}

fn create_upload() -> Vec<u8> {
    (0..UPLOAD_SIZE).map(|index| (index % 251) as u8).collect()
}

fn check_upload(protocol: Protocol, mode: Mode, handoffs: Handoffs, actions: &[Action]) {
    let case = format!("{protocol:?}, {mode:?}, {handoffs:?}, {actions:?}");
    let (mut client, log) = protocol.connect(mode, handoffs);
    client.set_reading(false);
    protocol.open_session(&mut client);
    let (stream, upload) = (protocol.open_stream(&mut client), create_upload());
    client.write(stream, &upload);
    client.step();
    for (index, action) in actions.iter().enumerate() {
        match action {
            // The FIN is still unacknowledged, or quinn would not send the reset.
            Action::Finish if actions.get(index + 1) == Some(&Action::Reset) => {
                client.drop_replies(Duration::from_millis(1));
                client.finish(stream);
            }
            Action::Finish => client.finish(stream),
            Action::Reset => client.reset(stream, 0),
            Action::Stop => client.stop(stream, 0),
            Action::CloseSession => client.write(REQUEST, CLOSE_CAPSULE),
            Action::CloseConnection => client.close(7, "bye"),
        }
    }
    client.run_for(Duration::from_secs(5));
    let log = log.borrow();
    assert_eq!(
        log.bytes.get(&stream).map(Vec::len),
        Some(UPLOAD_SIZE),
        "{case}"
    );
    assert!(log.bytes[&stream] == upload, "{case}");
    let expected_end = actions
        .contains(&Action::Finish)
        .then_some(&Incoming::Finished);
    assert_eq!(log.ends.get(&stream), expected_end, "{case}");
    let reason = CloseReason::Client {
        error_code: 7,
        reason: "bye".into(),
    };
    assert_eq!(log.closes, [Removal::Closed(reason)], "{case}");
}

fn check_all_orders(protocol: Protocol, closes: &[Action]) {
    use Action::{Finish, Reset, Stop};
    let orders: [&[Action]; 7] = [
        &[],
        &[Finish],
        &[Stop],
        &[Stop, Finish],
        &[Finish, Stop],
        &[Finish, Reset, Stop],
        &[Stop, Finish, Reset],
    ];
    for mode in [Mode::Slow, Mode::Held, Mode::Amplifying] {
        for handoffs in [Handoffs::Never, Handoffs::EveryStep] {
            for order in orders {
                check_upload(protocol, mode, handoffs, &[order, closes].concat());
            }
        }
    }
}

#[test]
fn native_upload_outlives_its_connection() {
    check_all_orders(Protocol::Native, &[Action::CloseConnection]);
}

#[test]
fn upload_outlives_its_session() {
    check_all_orders(Protocol::Http3, &[Action::CloseSession]);
}

#[test]
fn upload_outlives_its_session_and_connection() {
    check_all_orders(Protocol::Http3, &[Action::CloseConnection]);
    check_all_orders(
        Protocol::Http3,
        &[Action::CloseSession, Action::CloseConnection],
    );
}

#[test]
fn closed_connection_moves_with_its_unread_input() {
    for protocol in [Protocol::Native, Protocol::Http3] {
        let (mut client, log) = protocol.connect(Mode::Slow, Handoffs::EveryStep);
        protocol.open_session(&mut client);
        let stream = protocol.open_stream(&mut client);
        client.write(stream, &create_upload());
        client.close(0, "");
        let handoff_count = client.count_handoffs();
        client.run_for(Duration::from_secs(3));
        assert!(client.count_handoffs() > handoff_count + 5);
        assert!(log.borrow().bytes[&stream] == create_upload());
    }
}

#[test]
fn reset_before_the_end_is_never_a_clean_end() {
    for protocol in [Protocol::Native, Protocol::Http3] {
        let (mut client, log) = protocol.connect(Mode::Slow, Handoffs::EveryStep);
        protocol.open_session(&mut client);
        let stream = protocol.open_stream(&mut client);
        client.write(stream, &create_upload());
        client.reset(stream, 0);
        client.run_for(Duration::from_secs(1));
        client.close(0, "");
        assert_eq!(log.borrow().ends[&stream], Incoming::Reset(0));
        assert_eq!(log.borrow().closes.len(), 1);
    }
}

/// Chromium's reset overtakes its capsule if that packet is lost.
#[test]
fn resets_of_a_browsers_close_keep_the_unread_input() {
    for handoffs in [Handoffs::Never, Handoffs::EveryStep] {
        for (error_code, is_reset_first) in [
            (0x10f, false),
            (0x10f, true),
            (0x170d_7b68, true),
            (0x10c, false),
        ] {
            let protocol = Protocol::Http3;
            let (mut client, log) = protocol.connect(Mode::Slow, handoffs);
            protocol.open_session(&mut client);
            let stream = protocol.open_stream(&mut client);
            client.write(stream, &create_upload());
            if is_reset_first {
                client.reset(stream, error_code);
            }
            client.write(REQUEST, CLOSE_CAPSULE);
            if !is_reset_first {
                client.reset(stream, error_code);
            }
            client.run_for(Duration::from_secs(3));
            let log = log.borrow();
            let case = format!("{handoffs:?}, {error_code:#x}, {is_reset_first}");
            assert_eq!(log.bytes[&stream].len(), UPLOAD_SIZE, "{case}");
            assert_eq!(
                (log.ends.get(&stream), log.closes.len()),
                (None, 1),
                "{case}"
            );
        }
    }
}

#[test]
fn cancelled_stream_of_an_open_session_is_reset() {
    let protocol = Protocol::Http3;
    let (mut client, log) = protocol.connect(Mode::Slow, Handoffs::Never);
    protocol.open_session(&mut client);
    let stream = protocol.open_stream(&mut client);
    client.write(stream, &create_upload());
    client.reset(stream, 0x10c);
    client.run_for(Duration::from_secs(1));
    assert_eq!(log.borrow().ends[&stream], Incoming::Reset(0));
}

#[test]
fn input_that_shares_a_packet_with_the_close_capsule_is_delivered() {
    let protocol = Protocol::Http3;
    let (mut client, log) = protocol.connect(Mode::Slow, Handoffs::Never);
    protocol.open_session(&mut client);
    client.run_in_one_step(|client| {
        protocol.send_datagram(client, b"last datagram");
        let stream = protocol.open_stream(client);
        client.write(stream, b"last words");
        client.finish(stream);
        client.write(REQUEST, CLOSE_CAPSULE);
    });
    client.run_for(Duration::from_secs(1));
    let log = log.borrow();
    assert_eq!(log.datagrams, [b"last datagram"]);
    assert_eq!(Vec::from_iter(log.bytes.values()), [b"last words"]);
    assert_eq!(Vec::from_iter(log.ends.values()), [&Incoming::Finished]);
}

#[test]
fn stream_that_precedes_a_held_request_is_delivered() {
    let protocol = Protocol::Http3;
    let (mut client, log) = protocol.connect(Mode::Held, Handoffs::Never);
    let (control, request) = (client.open_unidirectional_stream(), client.open_stream());
    let stream = protocol.open_stream(&mut client);
    client.write(stream, b"early words");
    client.finish(stream);
    client.write(control, CONTROL_PREFACE);
    client.write(request, &encode_headers(&CONNECT_FIELDS));
    assert!(log.borrow().bytes.is_empty());
    client.run_for(Duration::from_secs(3));
    assert_eq!(
        Vec::from_iter(log.borrow().bytes.values()),
        [b"early words"]
    );
}

#[test]
fn input_that_the_application_never_reads_is_discarded_after_a_timeout() {
    for protocol in [Protocol::Native, Protocol::Http3] {
        let (mut client, log) = protocol.connect(Mode::Idle, Handoffs::Never);
        protocol.open_session(&mut client);
        let stream = protocol.open_stream(&mut client);
        client.write(stream, b"unread");
        client.close(0, "");
        client.run_for(Duration::from_secs(19));
        assert_eq!(log.borrow().closes.len(), 0);
        client.run_for(Duration::from_secs(2));
        assert_eq!(log.borrow().closes.len(), 1);
    }
}

#[test]
fn stopping_node_keeps_input_for_as_long_as_the_application_takes_it() {
    for protocol in [Protocol::Native, Protocol::Http3] {
        for (mode, expected_size) in [(Mode::Held, 250_000), (Mode::Idle, 0)] {
            let (mut client, log) = protocol.connect(mode, Handoffs::Never);
            protocol.open_session(&mut client);
            let stream = protocol.open_stream(&mut client);
            client.write(stream, &vec![1; 250_000]);
            client.close(0, "");
            client.close_connections(0);
            client.run_for(Duration::from_secs(6));
            let log = log.borrow();
            assert_eq!(log.bytes.get(&stream).map_or(0, Vec::len), expected_size);
            assert_eq!(log.closes.len(), 1);
        }
    }
}

/// The reader's `unread_input_timeout` is 20 s.
#[test]
fn stopping_node_keeps_backpressured_input_until_the_unread_input_timeout() {
    for protocol in [Protocol::Native, Protocol::Http3] {
        for (interval_s, expected_size) in [(15, 20_000), (25, 0)] {
            let mode = Mode::Backpressured(Duration::from_secs(interval_s));
            let (mut client, log) = protocol.connect(mode, Handoffs::Never);
            protocol.open_session(&mut client);
            let stream = protocol.open_stream(&mut client);
            client.write(stream, &vec![1; 20_000]);
            client.close_connections(0);
            client.run_for(Duration::from_secs(50));
            let log = log.borrow();
            assert_eq!(log.bytes.get(&stream).map_or(0, Vec::len), expected_size);
            assert_eq!(log.closes.len(), 1);
        }
    }
}

#[test]
fn unread_input_moves_after_a_cancelled_drain_has_closed_its_connection() {
    let protocol = Protocol::Native;
    let mode = Mode::Backpressured(Duration::from_secs(15));
    let (mut client, _log) = protocol.connect(mode, Handoffs::Never);
    let stream = protocol.open_stream(&mut client);
    client.write(stream, &vec![1; 20_000]);
    client.close_connections(0);
    client.run_for(Duration::from_secs(1));
    client.cancel_drain(0);
    client.start_drain(0);
    client.run_for(Duration::from_secs(3));
    assert_eq!(client.count_handoffs(), 1);
}

#[test]
fn close_by_the_application_gives_up_unread_input() {
    for protocol in [Protocol::Native, Protocol::Http3] {
        let (mut client, log) = protocol.connect(Mode::Idle, Handoffs::Never);
        protocol.open_session(&mut client);
        let stream = protocol.open_stream(&mut client);
        client.write(stream, b"unread");
        protocol.send_datagram(&mut client, b"close");
        client.run_for(Duration::from_millis(500));
        assert_eq!(log.borrow().closes, [Removal::Closed(CloseReason::Server)]);
    }
}

#[test]
fn member_that_has_ended_its_session_moves_with_its_group_until_its_input_is_read() {
    let protocol = Protocol::Http3;
    let (mut client, log) = protocol.connect(Mode::Slow, Handoffs::EveryStep);
    protocol.open_session(&mut client);
    protocol.send_datagram(&mut client, b"join");
    client.run_for(Duration::from_millis(500));
    let stream = protocol.open_stream(&mut client);
    client.write(stream, &create_upload());
    client.write(REQUEST, CLOSE_CAPSULE);
    let handoff_count = client.count_handoffs();
    client.run_for(Duration::from_secs(3));
    assert!(client.count_handoffs() > handoff_count + 5);
    assert!(log.borrow().bytes[&stream] == create_upload());
    assert_eq!(log.borrow().left_count, 0);
}
