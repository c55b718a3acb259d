//! A minimal HTTP/3 client against the probe application, with a handoff at every step.

mod expiry;
mod preparation;
mod reader;
mod requests;
mod session_end;
mod unread_input;

use std::time::Duration;

use quic_handoff_application::{
    Application, Connection, Descriptor, Event, RestoreError, StreamId,
};
use quic_handoff_harness::{Handoffs, Session, StreamEnd};
use quic_handoff_probe::Probe;
use quic_handoff_webtransport::WebTransport;
use rand::{RngExt, SeedableRng};
use wtransport_proto::qpack::{Decoder, Encoder};

type Client = Session<WebTransport<Probe>>;

/// The control stream type, and SETTINGS with SETTINGS_H3_DATAGRAM = 1.
const CONTROL_PREFACE: &[u8] = &[0x00, 0x04, 0x02, 0x33, 0x01];
/// The header of a bidirectional stream of session 0.
const DATA_STREAM_HEADER: &[u8] = &[0x40, 0x41, 0x00];
const ECHO_REQUEST: &[u8] = &[0, 0, 0, 0, 1, 0, 0, 0, 2, b'x'];
const CONNECT_FIELDS: [(&str, &str); 5] = [
    (":method", "CONNECT"),
    (":protocol", "webtransport"),
    (":scheme", "https"),
    (":authority", "localhost"),
    (":path", "/"),
];

fn connect(protocol: &[u8]) -> Client {
    Session::connect_with_protocol(
        |_| WebTransport(Probe::default()),
        Handoffs::EveryStep,
        protocol,
    )
}

fn encode_headers(fields: &[(&str, &str)]) -> Vec<u8> {
    let block = Encoder::encode(fields.iter().copied());
    [&[0x01, 0x40, block.len() as u8][..], &block].concat()
}

fn read_status(client: &Session<impl Application>, stream: StreamId) -> String {
    let bytes = &client.transcript().streams[&stream].bytes;
    assert_eq!(bytes[0], 0x01);
    Decoder::decode(&bytes[2..][..bytes[1].into()]).unwrap()[":status"].clone()
}

fn write_each_byte(client: &mut Client, stream: StreamId, bytes: &[u8]) {
    for byte in bytes {
        client.write(stream, &[*byte]);
    }
}

fn open_session() -> (Client, StreamId) {
    let mut client = connect(b"h3");
    let control = client.open_unidirectional_stream();
    client.write(control, CONTROL_PREFACE);
    let request = client.open_stream();
    client.write(request, &encode_headers(&CONNECT_FIELDS));
    assert_eq!(read_status(&client, request), "200");
    (client, request)
}

#[test]
fn session_opens_with_streams_in_reverse_order_and_a_handoff_after_every_byte() {
    let mut client = connect(b"h3");
    let [request, data] = [client.open_stream(), client.open_stream()];
    let control = client.open_unidirectional_stream();
    write_each_byte(
        &mut client,
        data,
        &[DATA_STREAM_HEADER, ECHO_REQUEST].concat(),
    );
    write_each_byte(&mut client, request, &encode_headers(&CONNECT_FIELDS));
    write_each_byte(&mut client, control, CONTROL_PREFACE);
    client.finish(data);
    assert_eq!(read_status(&client, request), "200");
    let response = &client.transcript().streams[&data];
    assert_eq!(response.bytes.len(), 22);
    assert_eq!(response.bytes[4..12], 1u64.to_be_bytes());
    assert_eq!(response.end, Some(StreamEnd::Finished));
    assert!(client.count_handoffs() > 50);
}

#[test]
fn datagrams_and_server_streams_carry_the_session_id() {
    let (mut client, _) = open_session();
    client.send_datagram(b"\x00hello");
    client.send_datagram(b"\x01other session");
    assert_eq!(client.transcript().datagrams, [b"\x00\0\0\0\x02hello"]);
    let stream = client.open_stream();
    client.write(
        stream,
        &[DATA_STREAM_HEADER, &[1, 1, 0, 0, 0, 0, 0, 0, 0]].concat(),
    );
    let ticks = &client.transcript().streams[&StreamId(7)].bytes;
    assert_eq!(ticks[..3], [0x40, 0x54, 0x00]);
    assert_eq!(ticks.len(), 3 + 12);
}

#[test]
fn native_client_reaches_the_same_application() {
    let mut client = connect(quic_handoff_probe::PROTOCOL);
    let stream = client.open_stream();
    write_each_byte(&mut client, stream, ECHO_REQUEST);
    assert_eq!(client.transcript().streams[&stream].bytes.len(), 22);
}

#[test]
fn application_close_becomes_a_capsule_and_then_closes_the_connection() {
    let (mut client, request) = open_session();
    let stream = client.open_stream();
    client.write(stream, &[DATA_STREAM_HEADER, &[9]].concat());
    let response = &client.transcript().streams[&request];
    assert!(
        response
            .bytes
            .ends_with(b"\x68\x43\x1a\0\0\0\x01unknown request kind 9")
    );
    assert_eq!(response.end, Some(StreamEnd::Finished));
    client.run_for(Duration::from_secs(1));
    assert_eq!(client.transcript().close.as_ref().unwrap().0, 0x100);
}

#[test]
fn client_close_capsule_ends_the_session() {
    let (mut client, request) = open_session();
    write_each_byte(
        &mut client,
        request,
        b"\x00\x0b\x17\x01?\x68\x43\x05\0\0\0\x07!",
    );
    assert_eq!(
        client.transcript().streams[&request].end,
        Some(StreamEnd::Finished)
    );
}

#[test]
fn other_requests_are_refused_without_ending_the_session() {
    let (mut client, _) = open_session();
    let [get, second_session] = [client.open_stream(), client.open_stream()];
    client.write(
        get,
        &encode_headers(&[&[(":method", "GET")], &CONNECT_FIELDS[2..]].concat()),
    );
    client.write(second_session, &encode_headers(&CONNECT_FIELDS));
    assert_eq!(read_status(&client, get), "404");
    assert_eq!(
        client.transcript().streams[&second_session].end,
        Some(StreamEnd::Reset(0x10b))
    );
    assert_eq!(client.transcript().close, None);
}

#[test]
fn violations_close_the_connection_with_the_rfc_error_code() {
    for (control_bytes, request_bytes, expected_code) in [
        (&[0x00, 0x07, 0x01, 0x00][..], &[][..], 0x10a),
        (&[0x01], &[], 0x103),
        (&[0x00, 0x04, 0x00, 0x04, 0x00], &[], 0x105),
        (&[0x00, 0x04, 0x02, 0x02, 0x00], &[], 0x109),
        (&[0x00, 0x04, 0x02, 0x33, 0x02], &[], 0x109),
        (CONTROL_PREFACE, &[0x00, 0x00], 0x105),
        (&[0x00, 0x04, 0x80, 0x10, 0x00, 0x00], &[], 0x107),
        (CONTROL_PREFACE, &[0x01, 0x03, 0x00, 0x00, 0x80], 0x200),
        (CONTROL_PREFACE, &[0x40, 0x41, 0x01], 0x108),
    ] {
        let mut client = connect(b"h3");
        let (control, request) = (client.open_unidirectional_stream(), client.open_stream());
        client.write(control, control_bytes);
        client.write(request, request_bytes);
        let (error_code, reason) = client.transcript().close.clone().unwrap();
        assert_eq!(error_code, expected_code, "{reason}");
    }
}

#[test]
fn mutated_requests_never_cause_an_internal_error() {
    let mut random = rand::rngs::StdRng::seed_from_u64(7);
    for _ in 0..300 {
        let mut bytes = [
            encode_headers(&CONNECT_FIELDS),
            b"\x00\x07\x68\x43\x04\0\0\0\x07".to_vec(),
        ]
        .concat();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..bytes.len());
            let end = bytes.len().min(start + random.random_range(1..14));
            bytes[start..end].fill(random.random());
        }
        let mut client = connect(b"h3");
        let (control, request) = (client.open_unidirectional_stream(), client.open_stream());
        client.write(control, CONTROL_PREFACE);
        client.write(request, &bytes);
        assert_eq!(client.transcript().transport_error, None, "{bytes:02x?}");
    }
}

/// Closes the connection in `accept`, or defers its answer until a timer.
struct Authenticator {
    is_deferred: bool,
    is_admitted: bool,
}

impl Authenticator {
    fn answer_request(&self, connection: &mut dyn Connection) {
        match self.is_admitted {
            true => connection.admit(),
            false => connection.close(1, "refused"),
        }
    }
}

impl Application for Authenticator {
    type State = ();

    fn describe(&self) -> Descriptor {
        Descriptor::new("gatekeeper", b"gatekeeper")
    }

    fn accept(&mut self, connection: &mut dyn Connection) {
        if !self.is_deferred {
            return self.answer_request(connection);
        }
        connection.defer_admission();
        connection.set_timer(Some(connection.age() + Duration::from_secs(1)));
    }

    fn handle_event(&mut self, _: &mut (), connection: &mut dyn Connection, _: Event<'_>) {
        self.answer_request(connection);
    }

    fn save(&self, _: &(), _: &mut Vec<u8>) {}

    fn restore(&self, _: u32, _: &[u8]) -> Result<(), RestoreError> {
        Ok(())
    }
}

#[test]
fn held_session_joins_a_group_on_another_node() {
    let protocol = reader::Protocol::Http3;
    let (mut client, _) = protocol.connect(reader::Mode::Joining, Handoffs::Never);
    protocol.open_session(&mut client);
    client.add_client();
    protocol.open_session(&mut client);
    client.run_for(Duration::from_secs(1));
    assert_eq!(client.count_handoffs(), 1);
    assert_eq!(read_status(&client, reader::REQUEST), "200");
}

#[test]
fn request_gets_its_status_when_the_application_has_decided() {
    for (is_deferred, is_admitted, expected) in [
        (false, false, "403"),
        (true, false, "403"),
        (true, true, "200"),
    ] {
        let create_application = |_| {
            WebTransport(Authenticator {
                is_deferred,
                is_admitted,
            })
        };
        let mut client = Session::connect_with_protocol(create_application, Handoffs::Never, b"h3");
        let control = client.open_unidirectional_stream();
        client.write(control, CONTROL_PREFACE);
        let request = client.open_stream();
        client.write(request, &encode_headers(&CONNECT_FIELDS));
        let response = client.transcript().streams.get(&request);
        let is_unanswered = response.is_none_or(|response| response.bytes.is_empty());
        assert_eq!(is_unanswered, is_deferred);
        client.run_for(Duration::from_secs(2));
        assert_eq!(read_status(&client, request), expected);
    }
}
