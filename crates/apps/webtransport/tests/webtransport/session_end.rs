//! What the end of a session or of a stream's direction must not harm.

use std::time::Duration;

use quic_handoff_application::Delivery;
use quic_handoff_harness::{Handoffs, StreamEnd};

use crate::reader::{CLOSE_CAPSULE, Mode, Protocol, REQUEST, ReaderSession};
use crate::{CONTROL_PREFACE, connect, encode_headers, read_status};

const HTTP3: Protocol = Protocol::Http3;
const SESSION_ENDS: [fn(&mut ReaderSession); 2] = [
    |client| client.write(REQUEST, CLOSE_CAPSULE),
    |client| HTTP3.send_datagram(client, b"close"),
];

#[test]
fn group_moves_while_its_members_end_their_sessions() {
    const LEAVING_COUNT: usize = 8;
    for end_session in SESSION_ENDS {
        let (mut client, _) = HTTP3.connect(Mode::Slow, Handoffs::EveryStep);
        for index in 0..=LEAVING_COUNT {
            if index > 0 {
                client.add_client();
            }
            HTTP3.open_session(&mut client);
            HTTP3.send_datagram(&mut client, b"join");
            client.run_for(Duration::from_millis(500));
        }
        let handoff_count = client.count_handoffs();
        for index in 0..LEAVING_COUNT {
            client.select_client(index);
            end_session(&mut client);
            client.step();
        }
        assert!(client.count_handoffs() > handoff_count);
    }
}

#[test]
fn message_to_an_ended_session_is_delivered_only_if_it_is_handled() {
    for end_session in SESSION_ENDS {
        let (mut client, log) = HTTP3.connect(Mode::Slow, Handoffs::Never);
        HTTP3.open_session(&mut client);
        client.add_client();
        HTTP3.open_session(&mut client);
        HTTP3.send_datagram(&mut client, b"message");
        client.select_client(0);
        end_session(&mut client);
        client.select_client(1);
        HTTP3.send_datagram(&mut client, b"message");
        client.run_for(Duration::from_secs(6));
        let log = log.borrow();
        assert_eq!(log.deliveries, [Delivery::Delivered, Delivery::Undelivered]);
        assert_eq!(log.handled_message_count, 1);
    }
}

#[test]
fn queued_event_of_a_stopped_stream_does_not_reset_its_response() {
    let mut client = connect(b"h3");
    let (control, request) = (client.open_unidirectional_stream(), client.open_stream());
    // It waits for SETTINGS, and is then refused before the event of its body.
    let mut fields = crate::CONNECT_FIELDS;
    fields[1].1 = "websocket";
    client.write(request, &encode_headers(&fields));
    client.run_in_one_step(|client| {
        client.write(control, CONTROL_PREFACE);
        client.write(request, b"\x00\x04body");
    });
    assert_eq!(
        client.transcript().streams[&request].end,
        Some(StreamEnd::Finished)
    );
    assert_eq!(read_status(&client, request), "501");
}

#[test]
fn close_capsule_arrives_after_an_outage() {
    let (mut client, _) = HTTP3.connect(Mode::Slow, Handoffs::EveryStep);
    HTTP3.open_session(&mut client);
    client.drop_replies(Duration::from_secs(1));
    HTTP3.send_datagram(&mut client, b"close");
    client.run_for(Duration::from_secs(4));
    let transcript = client.transcript();
    assert!(
        transcript.streams[&REQUEST]
            .bytes
            .ends_with(b"\x68\x43\x08\0\0\0\x01done")
    );
    assert_eq!(transcript.close.as_ref().unwrap().0, 0x100);
}
