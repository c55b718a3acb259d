//! A bad request fails alone, unless RFC 9114 makes it a connection error.

use quic_handoff_harness::StreamEnd;
use quic_handoff_http3::{MAX_FIELD_SECTION_SIZE, encode_frame};
use rand::{RngExt, SeedableRng};

use crate::client::{
    Client, Field, Response, connect, encode_data, encode_fields, encode_request,
    list_pseudo_headers, read_response,
};

const MESSAGE_ERROR: Option<StreamEnd> = Some(StreamEnd::Reset(0x10e));

fn send_request(client: &mut Client, bytes: &[u8]) -> Response {
    let stream = client.open_stream();
    client.run_in_one_step(|client| {
        client.write(stream, bytes);
        client.finish(stream);
    });
    client.run_for(std::time::Duration::from_millis(50));
    read_response(client, stream)
}

fn check_connection_serves(client: &mut Client) {
    let response = send_request(client, &encode_request("GET", "/", &[]));
    assert_eq!(response.body, b"hello");
}

#[test]
fn malformed_fields_reset_only_their_stream() {
    let valid = list_pseudo_headers("GET", "/");
    let mut requests: Vec<Vec<Field>> = Vec::new();
    for index in 0..valid.len() {
        requests.push([&valid[..index], &valid[index + 1..]].concat());
        requests.push([&valid[..], &[valid[index]]].concat());
        requests.push([&valid[..index], &[("a", b"b")], &valid[index..]].concat());
    }
    let replacements: [(usize, &[u8]); 15] = [
        (0, b""),
        (0, b"GET / HTTP/1.1\r\n"),
        (0, b"CONNECT"),
        (1, b"ftp"),
        (2, b""),
        (2, b"user@localhost"),
        (2, b"localhost/a"),
        (2, b"localhost:x"),
        (2, b"localhost\r\na: b"),
        (3, b""),
        (3, b"*"),
        (3, b"http://other/"),
        (3, b"/ HTTP/1.1"),
        (3, b"/?a\nb"),
        (3, b"/#\r\n"),
    ];
    for (index, value) in replacements {
        let mut fields = valid.clone();
        fields[index].1 = value;
        requests.push(fields);
    }
    let additions: [&[Field]; 22] = [
        &[(":status", b"200")],
        &[(":protocol", b"webtransport")],
        &[("Upper", b"a")],
        &[("", b"a")],
        &[("a b", b"a")],
        &[("a:", b"a")],
        &[("a\"", b"a")],
        &[("a\r\nb", b"a")],
        &[("a", b"b\r\nc: d")],
        &[("a", b"b\nc")],
        &[("a", b"b\0")],
        &[("a", b" b")],
        &[("connection", b"close")],
        &[("upgrade", b"h2c")],
        &[("transfer-encoding", b"chunked")],
        &[("te", b"gzip")],
        &[("host", b"other")],
        &[("host", b"localhost"), ("host", b"other")],
        &[("content-length", b"+0")],
        &[("content-length", b"0, 0")],
        &[("content-length", b"18446744073709551616")],
        &[("content-length", b"0"), ("content-length", b"1")],
    ];
    requests.extend(additions.map(|fields| [&valid, fields].concat()));
    let (mut client, log) = connect();
    for fields in requests {
        let response = send_request(&mut client, &encode_fields(&fields));
        assert_eq!(response.end, MESSAGE_ERROR, "{fields:?}");
    }
    assert_eq!(log.borrow().requests.len(), 0);
    check_connection_serves(&mut client);
}

#[test]
fn body_that_contradicts_its_length_or_has_bad_trailers_is_never_complete() {
    let (mut client, _) = connect();
    for rest in [
        encode_data(b"123"),
        encode_data(b"12345"),
        [encode_data(b"1234"), encode_data(b"5")].concat(),
        [encode_data(b"1234"), encode_fields(&[(":path", b"/")])].concat(),
    ] {
        let head = encode_request("POST", "/echo", &[("content-length", b"4")]);
        let response = send_request(&mut client, &[head, rest].concat());
        assert_eq!(response.end, MESSAGE_ERROR);
    }
    check_connection_serves(&mut client);
}

#[test]
fn oversized_or_unsupported_request_gets_a_status() {
    let (mut client, log) = connect();
    // Each byte is a reference to the static table, of 85 bytes.
    let references = encode_frame(0x01, &[&[0, 0][..], &[0xc0 | 58; 1000]].concat());
    let long_value = vec![b'a'; MAX_FIELD_SECTION_SIZE];
    for (bytes, expected_status) in [
        (references, 431),
        (encode_request("GET", "/", &[("a", &long_value)]), 431),
        (b"\x01\xbf\xff\xff\xff".to_vec(), 431),
        (
            encode_request("CONNECT", "/", &[(":protocol", b"other")]),
            501,
        ),
        (
            encode_fields(&[(":method", b"CONNECT"), (":authority", b"a:1")]),
            501,
        ),
    ] {
        assert_eq!(send_request(&mut client, &bytes).status, expected_status);
    }
    assert_eq!(log.borrow().requests.len(), 0);
    check_connection_serves(&mut client);
}

/// The client's writes would fail after STOP_SENDING. The requests outnumber the stream limit.
#[test]
fn upload_continues_to_its_end_after_status_431() {
    let (mut client, log) = connect();
    let heads = [
        encode_frame(0x01, &[&[0, 0][..], &[0xc0 | 58; 1000]].concat()),
        encode_request("POST", "/", &[("a", &[b'~'; MAX_FIELD_SECTION_SIZE])]),
    ];
    for index in 0..140 {
        let stream = client.open_stream();
        client.write(stream, &heads[usize::from(index == 1)]);
        let response = read_response(&client, stream);
        assert_eq!(
            (response.status, response.end),
            (431, Some(StreamEnd::Finished))
        );
        let length = if index < 2 { 1_000_000 } else { 10 };
        client.write(stream, &encode_data(&vec![7; length]));
        client.finish(stream);
    }
    assert_eq!(log.borrow().requests.len(), 0);
    check_connection_serves(&mut client);
}

#[test]
fn invalid_frame_sequence_closes_the_connection() {
    let trailers = encode_fields(&[("a", b"b")]);
    for (rest, expected_code) in [
        (b"\x04\x00".to_vec(), 0x105),
        ([&trailers[..], b"\x00\x00"].concat(), 0x105),
        (trailers.repeat(2), 0x105),
        (b"\x00\x05abc".to_vec(), 0x106),
        (b"\x01\x03\x00\x00\x80".to_vec(), 0x200),
    ] {
        let (mut client, _) = connect();
        let stream = client.open_stream();
        client.run_in_one_step(|client| {
            client.write(
                stream,
                &[encode_request("POST", "/echo", &[]), rest].concat(),
            );
            client.finish(stream);
        });
        assert_eq!(client.transcript().close.as_ref().unwrap().0, expected_code);
    }
}

#[test]
fn mutated_requests_never_cause_a_panic() {
    let mut random = rand::rngs::StdRng::seed_from_u64(7);
    for _ in 0..300 {
        let head = encode_request("POST", "/echo", &[("name", b"a long enough value")]);
        let mut bytes = [head, encode_data(b"body"), encode_fields(&[("a", b"b")])].concat();
        for _ in 0..random.random_range(1..4) {
            let start = random.random_range(0..bytes.len());
            let end = bytes.len().min(start + random.random_range(1..14));
            bytes[start..end].fill(random.random());
        }
        let (mut client, _) = connect();
        let stream = client.open_stream();
        client.write(stream, &bytes);
        assert_eq!(client.transcript().transport_error, None, "{bytes:02x?}");
    }
}
