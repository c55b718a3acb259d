//! A minimal HTTP/3 client against a handler, in virtual time and with a handoff at every step.

mod client;
mod malformed;
mod server;

use std::time::Duration;

use quic_handoff_application::{Application, Connection, Descriptor, Event, RestoreError};
use quic_handoff_harness::{Handoffs, Session, StreamEnd};
use quic_handoff_http3::Http3;

use client::{connect, encode_data, encode_fields, encode_request, read_response};
use server::get_body_byte;

#[test]
fn upload_is_read_once_with_a_handoff_after_every_byte() {
    let (mut client, log) = connect();
    let stream = client.open_stream();
    let bytes = [
        encode_request("POST", "/echo", &[("content-length", b"11")]),
        encode_data(b"hello"),
        b"\x21\x03unk".to_vec(),
        encode_data(b""),
        encode_data(b" world"),
        encode_fields(&[("checksum", b"1")]),
    ];
    for byte in bytes.concat() {
        client.write(stream, &[byte]);
    }
    client.finish(stream);
    let response = read_response(&client, stream);
    assert_eq!(
        (response.status, response.body),
        (200, b"hello world".into())
    );
    assert_eq!(response.end, Some(StreamEnd::Finished));
    assert_eq!(log.borrow().requests.len(), 1);
    assert!(client.count_handoffs() > 50);
}

#[test]
fn download_follows_flow_control_across_handoffs() {
    let (mut client, log) = connect();
    let length = 8_000_000;
    client.set_reading(false);
    let stream = client.open_stream();
    client.write(stream, &encode_request("GET", "/bytes?8000000", &[]));
    client.finish(stream);
    client.run_for(Duration::from_secs(1));
    assert!(log.borrow().written_length < length / 2);
    client.set_reading(true);
    client.run_for(Duration::from_secs(20));
    let response = read_response(&client, stream);
    assert_eq!(response.end, Some(StreamEnd::Finished));
    assert!(response.body.into_iter().eq((0..length).map(get_body_byte)));
    assert!(client.count_handoffs() > 2);
}

/// A browser reads its response only after the upload. The requests outnumber the stream limit.
#[test]
fn upload_continues_to_its_end_after_an_early_response() {
    let (mut client, log) = connect();
    for index in 0..140 {
        let stream = client.open_stream();
        client.write(stream, &encode_request("POST", "/", &[]));
        let response = read_response(&client, stream);
        assert_eq!(response.end, Some(StreamEnd::Finished));
        let length = if index == 0 { 1_000_000 } else { 10 };
        client.write(stream, &encode_data(&vec![7; length]));
        client.finish(stream);
    }
    assert_eq!(log.borrow().requests.len(), 140);
}

#[test]
fn head_response_has_no_body() {
    let (mut client, _) = connect();
    for path in ["/", "/bytes?100"] {
        let stream = client.open_stream();
        client.write(stream, &encode_request("HEAD", path, &[]));
        let response = read_response(&client, stream);
        assert_eq!((response.status, response.body.len()), (200, 0));
        assert_eq!(response.end, Some(StreamEnd::Finished));
    }
}

#[test]
fn result_from_poll_reaches_a_request_that_has_moved() {
    let (mut client, log) = connect();
    let stream = client.open_stream();
    client.write(stream, &encode_request("GET", "/wait", &[]));
    client.finish(stream);
    client.run_for(Duration::from_secs(40));
    log.borrow_mut().is_result_ready = true;
    client.run_for(Duration::from_secs(1));
    assert_eq!(read_response(&client, stream).body, b"result");
}

#[test]
fn busy_request_resumes_when_its_connection_prepares_a_freeze() {
    let (mut client, _) = connect();
    let (stream, handoff_count) = (client.open_stream(), client.count_handoffs());
    client.write(stream, &encode_request("GET", "/busy", &[]));
    assert_eq!(client.count_handoffs(), handoff_count + 1);
    client.step();
    assert_eq!(read_response(&client, stream).body, b"prepared");
}

#[test]
fn handler_learns_of_each_cancelled_request_once() {
    let (mut client, log) = connect();
    let streams = [(); 3].map(|()| client.open_stream());
    for stream in streams {
        client.write(stream, &encode_request("POST", "/echo", &[]));
    }
    client.reset(streams[0], 0x10c);
    client.stop(streams[1], 0x10c);
    assert_eq!(log.borrow().cancelled, streams[..2]);
    client.close(0x100, "");
    client.run_for(Duration::from_secs(1));
    assert_eq!(log.borrow().cancelled, streams);
}

#[test]
fn handler_gets_joined_cookies_and_the_bytes_of_each_value() {
    let (mut client, log) = connect();
    let stream = client.open_stream();
    let fields: [(_, &[u8]); 5] = [
        ("cookie", b"a=1"),
        ("name", b"Ren\xe9"),
        ("cookie", b"b=2"),
        ("name", b""),
        ("host", b"LOCALHOST"),
    ];
    client.write(stream, &encode_request("GET", "/?q=1", &fields));
    let request = &log.borrow().requests[0];
    assert_eq!(request.uri(), "https://localhost/?q=1");
    assert_eq!(request.headers()["cookie"], "a=1; b=2");
    assert!((request.headers().get_all("name").iter()).eq([&b"Ren\xe9"[..], b""]));
}

/// Its state is what the client has sent in datagrams, and it echoes that state.
struct Accumulator;

impl Application for Accumulator {
    type State = Vec<u8>;

    fn describe(&self) -> Descriptor {
        Descriptor::new("accumulator", b"accumulator")
    }

    fn accept(&mut self, _: &mut dyn Connection) -> Vec<u8> {
        Vec::new()
    }

    fn handle_event(&mut self, state: &mut Vec<u8>, connection: &mut dyn Connection, event: Event) {
        if let Event::Datagram(payload) = event {
            state.extend(payload);
            connection.send_datagram(&[state]).unwrap();
        }
    }

    fn save(&self, state: &Vec<u8>, output: &mut Vec<u8>) {
        output.extend(state);
    }

    fn restore(&self, _: u32, bytes: &[u8]) -> Result<Vec<u8>, RestoreError> {
        Ok(bytes.to_vec())
    }
}

#[test]
fn layer_keeps_the_name_and_the_native_state_of_its_application() {
    let layer = Http3::new(Accumulator).with_handler(server::Server::default());
    assert_eq!(layer.describe().name, "accumulator");
    let mut saved = Vec::new();
    layer.save(&layer.restore(1, b"\0native").unwrap(), &mut saved);
    assert_eq!(saved, b"\0native");
}

#[test]
fn native_state_that_looks_like_the_layers_survives_handoffs() {
    let mut client = Session::connect(|_| Http3::new(Accumulator), Handoffs::EveryStep);
    let bytes = b"\xf3qh-http3-state\x01\x01rest";
    for byte in bytes {
        client.send_datagram(&[*byte]);
    }
    assert_eq!(client.transcript().datagrams.last().unwrap(), bytes);
    assert!(client.count_handoffs() >= bytes.len() as u64);
}
