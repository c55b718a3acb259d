//! The request that opens a session, and other requests beside it.

use std::time::Duration;

use quic_handoff_application::{Application, StreamId};
use quic_handoff_harness::{Handoffs, Session, StreamEnd};
use quic_handoff_http3::http::Request;
use quic_handoff_http3::{Exchange, Handler, Http3};
use quic_handoff_probe::Probe;
use quic_handoff_webtransport::{WebTransport, WebTransportSession};

use crate::{CONNECT_FIELDS, CONTROL_PREFACE, DATA_STREAM_HEADER, encode_headers, read_status};

fn send_first_request<A: Application>(
    create_application: impl Fn() -> A,
    frame: &[u8],
) -> Session<A> {
    let mut client =
        Session::connect_with_protocol(|_| create_application(), Handoffs::EveryStep, b"h3");
    let control = client.open_unidirectional_stream();
    client.write(control, CONTROL_PREFACE);
    let stream = client.open_stream();
    client.write(stream, frame);
    client
}

#[test]
fn field_value_need_not_be_utf8() {
    let mut frame = encode_headers(&CONNECT_FIELDS);
    let field = b"\x21x\x04Ren\xe9";
    frame.extend(field);
    frame[2] += field.len() as u8;
    let client = send_first_request(|| WebTransport(Probe::default()), &frame);
    assert_eq!(read_status(&client, StreamId(0)), "200");
}

#[test]
fn foreign_origin_needs_to_be_allowed() {
    for (origin, default_status, listed_status) in [
        ("https://game.example", "200", "200"),
        ("https://game.example:8443", "200", "200"),
        ("http://localhost:3000", "200", "200"),
        ("http://[::1]:3000", "200", "200"),
        ("https://play.example", "403", "200"),
        ("http://game.example", "403", "403"),
        ("https://game.example.net", "403", "403"),
        ("https://localhost.example", "403", "403"),
        ("http://127.0.0.1.example", "403", "403"),
        ("null", "403", "403"),
    ] {
        let mut fields = [&CONNECT_FIELDS[..], &[("origin", origin)]].concat();
        fields[3].1 = "game.example:4433";
        let get_status = |configure: fn(WebTransport<Probe>) -> WebTransport<Probe>| {
            let create_application = || configure(WebTransport(Probe::default()));
            let client = send_first_request(create_application, &encode_headers(&fields));
            read_status(&client, StreamId(0))
        };
        let statuses = [
            get_status(|layer| layer),
            get_status(|layer| layer.allow_origins(["https://play.example"])),
            get_status(|layer| layer.allow_any_origin()),
        ];
        assert_eq!(statuses, [default_status, listed_status, "200"], "{origin}");
    }
}

/// Answers each request after 700 ms.
struct Delay;

impl Handler for Delay {
    type State = Duration;

    fn handle_request(&mut self, _: Request<()>, exchange: &mut Exchange) -> Option<Duration> {
        let deadline = exchange.connection().age() + Duration::from_millis(700);
        exchange.set_timer(Some(deadline));
        Some(deadline)
    }

    fn resume(&mut self, deadline: &mut Duration, exchange: &mut Exchange) {
        if exchange.connection().age() >= *deadline {
            exchange.finish();
        }
    }
}

#[test]
fn only_the_request_of_a_session_waits_for_settings() {
    let create_application = |_| WebTransport(Probe::default()).with_handler(Delay);
    let mut client = Session::connect_with_protocol(create_application, Handoffs::EveryStep, b"h3");
    let [connect, get] = [client.open_stream(), client.open_stream()];
    client.write(connect, &encode_headers(&CONNECT_FIELDS));
    let fields = [&[(":method", "GET")], &CONNECT_FIELDS[2..]].concat();
    client.write(get, &encode_headers(&fields));
    client.run_for(Duration::from_secs(1));
    let has_response = |client: &Session<_>, stream| {
        (client.transcript().streams.get(&stream)).is_some_and(|it| !it.bytes.is_empty())
    };
    assert!(has_response(&client, get));
    assert!(!has_response(&client, connect));
    let control = client.open_unidirectional_stream();
    client.write(control, CONTROL_PREFACE);
    assert_eq!(read_status(&client, connect), "200");
}

#[test]
fn session_and_request_each_keep_their_timer() {
    fn check_timers<A: Application>(create_application: impl Fn() -> A) {
        let mut client = send_first_request(create_application, &encode_headers(&CONNECT_FIELDS));
        let [subscription, get] = [client.open_stream(), client.open_stream()];
        let request = [&[1][..], &100_000u32.to_be_bytes(), &[0; 4]].concat();
        client.write(subscription, &[DATA_STREAM_HEADER, &request].concat());
        let fields = [&[(":method", "GET")], &CONNECT_FIELDS[2..]].concat();
        client.write(get, &encode_headers(&fields));
        client.run_for(Duration::from_millis(400));
        assert_eq!(client.transcript().streams[&get].end, None);
        client.run_for(Duration::from_millis(1600));
        let streams = &client.transcript().streams;
        assert_eq!(streams[&get].end, Some(StreamEnd::Finished));
        let tick_count = streams[&StreamId(7)].bytes.len() / 12;
        assert!((20..=24).contains(&tick_count), "{tick_count} ticks");
    }
    check_timers(|| WebTransport(Probe::default()).with_handler(Delay));
    check_timers(|| {
        (Http3::new(Probe::default()).with_handler(Delay)).with_sessions::<WebTransportSession>()
    });
}
