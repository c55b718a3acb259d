//! HTTP/3 requests through the gateway, with a handoff in every step.

mod site;

use std::io::ErrorKind;
use std::time::Duration;

use quic_handoff_harness::StreamEnd;

use site::Site;

const OK: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok";
const FORWARDED: &str = "x-forwarded-proto: https\r\n";
const FINISHED: Option<StreamEnd> = Some(StreamEnd::Finished);
const INTERNAL_ERROR: Option<StreamEnd> = Some(StreamEnd::Reset(0x102));

fn take_request(site: &Site) -> String {
    String::from_utf8(std::mem::take(
        &mut site.get_last_socket().borrow_mut().received,
    ))
    .unwrap()
}

#[test]
fn requests_share_one_connection_and_arrive_once() {
    let mut site = Site::start();
    let fields = [
        ("cookie", "a=1"),
        ("cookie", "b=2"),
        ("x-forwarded-for", "10.0.0.1"),
        ("x_forwarded_for", "10.0.0.1"),
        ("transfer_encoding", "chunked"),
        ("forwarded", "for=10.0.0.1"),
        ("te", "trailers"),
    ];
    for _ in 0..3 {
        let stream = site.start_request("GET", &fields);
        site.finish_request(stream);
        let request = take_request(&site);
        let lines: Vec<_> = request.split("\r\n").collect();
        assert_eq!(
            lines[..3],
            ["GET /a?b HTTP/1.1", "host: localhost", "cookie: a=1; b=2"]
        );
        assert!(lines[3].starts_with("x-forwarded-for: ") && !request.contains("10.0.0.1"));
        assert_eq!(lines[4..], ["x-forwarded-proto: https", "", ""]);
        site.respond(OK, None);
        let response = site.read_response(stream);
        assert_eq!(response.sections, [":status: 200\ncontent-length: 2\n"]);
        assert_eq!((response.body, response.end), (b"ok".into(), FINISHED));
    }
    assert_eq!(site.list_sockets().len(), 1);
    assert!(site.client.count_handoffs() > 30);
    site.run_for(Duration::from_secs(5));
    assert!(site.get_last_socket().borrow().is_closed);
    site.act(|client| client.close(0x100, ""));
    site.settle();
    assert_eq!(site.count_sessions(), 0);
}

#[test]
fn body_is_framed_by_the_gateway() {
    let body = "0\r\n\r\nGET /second HTTP/1.1\r\n\r\n";
    let chunked = format!("\r\n1d\r\n{body}\r\n0\r\n\r\n");
    for (method, fields, expected_end) in [
        (
            "POST",
            &[("content-length", "29")][..],
            format!("\r\n{body}"),
        ),
        (
            "POST",
            &[],
            format!("transfer-encoding: chunked\r\n{chunked}"),
        ),
        (
            "GET",
            &[("content-length", "29")],
            format!("connection: close\r\n\r\n{body}"),
        ),
    ] {
        let mut site = Site::start();
        let stream = site.start_request(method, fields);
        site.settle();
        site.send_body(stream, body.as_bytes());
        site.finish_request(stream);
        assert_eq!(
            take_request(&site).split_once(FORWARDED).unwrap().1,
            expected_end
        );
        site.respond(OK, None);
        assert_eq!(site.get_last_socket().borrow().is_closed, method == "GET");
    }
}

#[test]
fn incomplete_or_overlong_request_resets_its_connection() {
    for (fields, is_cancelled) in [(&[("content-length", "9")][..], false), (&[], true)] {
        let mut site = Site::start();
        let stream = site.start_request("POST", fields);
        site.send_body(stream, b"first");
        site.settle();
        match is_cancelled {
            true => site.act(|client| client.reset(stream, 0x10c)),
            false => site.send_body(stream, b"+GET / HTTP/1.1\r\n\r\n"),
        }
        site.settle();
        assert!(take_request(&site).trim_end().ends_with("first"));
        assert!(site.get_last_socket().borrow().is_reset);
    }
}

#[test]
fn response_is_translated_whichever_way_its_bytes_arrive() {
    let bytes = b"HTTP/1.1 103 Early Hints\r\nLink: </a>\r\n\r\n\
        HTTP/1.1 200 OK\r\nConnection: keep-alive, X-Hop\r\nX-Hop: 1\r\nKeep-Alive: timeout=5\r\n\
        Transfer-Encoding: Chunked\r\nSet-Cookie: a\r\nSet-Cookie: \xe9\r\n\r\n\
        5;name=value\r\nhello\r\n6\r\n world\r\n0\r\nChecksum: 1\r\n\r\n";
    for part_size in [1, 7, bytes.len()] {
        let mut site = Site::start();
        let stream = site.start_request("GET", &[("te", "trailers")]);
        site.finish_request(stream);
        for part in bytes.chunks(part_size) {
            site.get_last_socket().borrow_mut().unread.extend(part);
            site.act(|_| {});
        }
        site.settle();
        let response = site.read_response(stream);
        let expected_sections = [
            ":status: 103\nlink: </a>\n",
            ":status: 200\nset-cookie: a\nset-cookie: \\xe9\n",
            "checksum: 1\n",
        ];
        assert_eq!(response.sections, expected_sections);
        assert_eq!(
            (response.body, response.end),
            (b"hello world".into(), FINISHED)
        );
    }
}

#[test]
fn trailers_reach_only_a_client_that_accepts_them_and_have_no_framing_fields() {
    let te_field = &[("te", "trailers")][..];
    for (fields, trailers, expected_sections) in [
        (&[][..], "Checksum: 1", &[][..]),
        (
            te_field,
            "Content-Length: 7\r\nChecksum: 1",
            &["checksum: 1\n"],
        ),
        (te_field, "Connection: close", &[]),
    ] {
        let mut site = Site::start();
        let stream = site.start_request("GET", fields);
        site.finish_request(stream);
        let head = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n";
        let bytes = format!("{head}1\r\na\r\n0\r\n{trailers}\r\n\r\n");
        site.respond(bytes.as_bytes(), None);
        let response = site.read_response(stream);
        assert_eq!(&response.sections[1..], expected_sections, "{trailers}");
        assert_eq!((response.body, response.end), (b"a".into(), FINISHED));
    }
}

#[test]
fn connection_is_reused_only_after_a_response_with_a_certain_end() {
    for (method, bytes, is_reused) in [
        ("HEAD", "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", true),
        (
            "GET",
            "HTTP/1.1 304 Not Modified\r\nContent-Length: 9\r\n\r\n",
            true,
        ),
        ("GET", "HTTP/1.1 204 No Content\r\n\r\n", true),
        (
            "GET",
            "HTTP/1.0 200 OK\r\nConnection: keep-alive\r\nContent-Length: 0\r\n\r\n",
            true,
        ),
        ("GET", "HTTP/1.0 200 OK\r\nContent-Length: 0\r\n\r\n", false),
        (
            "GET",
            "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 0\r\n\r\n",
            false,
        ),
        (
            "GET",
            "HTTP/1.1 204 No Content\r\n\r\nHTTP/1.1 200 OK\r\n\r\n",
            false,
        ),
    ] {
        let mut site = Site::start();
        let stream = site.send_request(method);
        site.respond(bytes.as_bytes(), None);
        let response = site.read_response(stream);
        assert_eq!(
            (response.sections.len(), response.body.len(), response.end),
            (1, 0, FINISHED)
        );
        site.send_request("GET");
        assert_eq!(site.list_sockets().len() == 1, is_reused, "{bytes}");
    }
}

#[test]
fn invalid_response_is_a_502_and_truncated_one_a_reset() {
    let (fin, reset) = (Some(Ok(())), Some(Err(ErrorKind::ConnectionReset)));
    let long_head = format!("HTTP/1.1 200 OK\r\nA: {}", "a".repeat(70_000));
    let (bad_gateway, truncated) = (("502", FINISHED), ("200", INTERNAL_ERROR));
    for (bytes, end, expected) in [
        ("", fin, bad_gateway),
        ("", reset, bad_gateway),
        ("HTTP/1.1 200 OK\r\n", fin, bad_gateway),
        ("SSH-2.0\r\n", None, bad_gateway),
        (&long_head, None, bad_gateway),
        (
            "HTTP/1.1 101 Switching Protocols\r\n\r\n",
            None,
            bad_gateway,
        ),
        (
            "HTTP/1.1 200 OK\r\nContent-Length: 1, 2\r\n\r\na",
            None,
            bad_gateway,
        ),
        (
            "HTTP/1.1 200 OK\r\nContent-Length: +1\r\n\r\na",
            None,
            bad_gateway,
        ),
        (
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip\r\n\r\n",
            None,
            bad_gateway,
        ),
        (
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\nContent-Length: 1\r\n\r\n",
            None,
            bad_gateway,
        ),
        (
            "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\nshort",
            fin,
            truncated,
        ),
        (
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n",
            fin,
            truncated,
        ),
        (
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nab\r\n",
            None,
            truncated,
        ),
        (
            "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n\r\n\r\n",
            None,
            truncated,
        ),
        ("HTTP/1.0 200 OK\r\n\r\nuntil the end", reset, truncated),
        (
            "HTTP/1.0 200 OK\r\n\r\nuntil the end",
            fin,
            ("200", FINISHED),
        ),
    ] {
        let mut site = Site::start();
        let stream = site.send_request("GET");
        site.respond(bytes.as_bytes(), end);
        site.run_for(Duration::from_secs(1));
        let response = site.read_response(stream);
        let status = &response.sections[0][":status: ".len()..][..3];
        assert_eq!((status, response.end), expected, "{bytes:.80}");
    }
}

#[test]
fn request_is_repeated_only_if_it_never_reached_the_backend() {
    for has_arrived in [false, true] {
        let mut site = Site::start();
        site.send_request("GET");
        site.respond(OK, None);
        site.get_last_socket().borrow_mut().closes_before_next_write = !has_arrived;
        let stream = site.send_request("POST");
        assert_eq!(site.list_sockets().len(), if has_arrived { 1 } else { 2 });
        assert_eq!(take_request(&site).matches("POST /a?b").count(), 1);
        site.respond(if has_arrived { b"" } else { OK }, Some(Ok(())));
        let expected = if has_arrived {
            ":status: 502"
        } else {
            ":status: 200"
        };
        assert!(site.read_response(stream).sections[0].starts_with(expected));
    }
}

#[test]
fn only_the_wait_for_the_backends_head_has_a_timeout() {
    let mut site = Site::start();
    let streaming = site.send_request("GET");
    site.respond(b"HTTP/1.1 200 OK\r\n\r\nfirst event", None);
    let uploading = site.start_request("POST", &[("content-length", "9")]);
    let unanswered = site.send_request("GET");
    site.run_for(Duration::from_secs(9));
    assert_eq!(site.read_response(unanswered).end, None);
    site.run_for(Duration::from_secs(3));
    assert!(site.read_response(unanswered).sections[0].starts_with(":status: 504"));
    assert_eq!(
        [streaming, uploading].map(|it| site.read_response(it).end),
        [None; 2]
    );
}

#[test]
fn slow_client_holds_back_the_backend_and_its_cancellation_closes_the_connection() {
    let mut site = Site::start();
    let stream = site.send_request("GET");
    site.client.set_reading(false);
    let bytes = [&b"HTTP/1.1 200 OK\r\n\r\n"[..], &vec![7; 20 << 20]].concat();
    site.respond(&bytes, None);
    site.run_for(Duration::from_secs(20));
    assert!(site.get_last_socket().borrow().unread.len() > 17 << 20);
    site.act(|client| client.stop(stream, 0x10c));
    site.settle();
    assert!(site.get_last_socket().borrow().is_closed);
}

#[test]
fn acknowledged_upload_outlives_its_client() {
    let mut site = Site::start();
    let stream = site.start_request("PUT", &[("content-length", "200000")]);
    site.settle();
    take_request(&site);
    site.get_last_socket().borrow_mut().is_full = true;
    let body: String = (0..40_000).map(|number| format!("{number:05}")).collect();
    for part in body.as_bytes().chunks(10_000) {
        site.send_body(stream, part);
    }
    site.finish_request(stream);
    site.act(|client| client.close(0x100, ""));
    site.settle();
    site.get_last_socket().borrow_mut().is_full = false;
    site.run_for(Duration::from_secs(8));
    assert!(take_request(&site) == body);
    assert!(site.get_last_socket().borrow().is_closed);
    assert_eq!(site.count_sessions(), 0);
}

#[test]
fn early_error_response_ends_the_upload() {
    let mut site = Site::start();
    let stream = site.start_request("POST", &[("content-length", "1000000")]);
    site.settle();
    site.respond(
        b"HTTP/1.1 413 Too Large\r\nContent-Length: 2\r\n\r\nno",
        None,
    );
    let response = site.read_response(stream);
    assert_eq!((response.body, response.end), (b"no".into(), FINISHED));
    assert!(site.get_last_socket().borrow().is_reset);
}

#[test]
fn connector_restart_fails_the_open_requests_and_not_the_connection() {
    let mut site = Site::start();
    let started = site.send_request("GET");
    site.respond(b"HTTP/1.1 200 OK\r\n\r\nfirst event", None);
    let unanswered = site.send_request("GET");
    site.restart_connector();
    site.settle();
    assert_eq!(site.read_response(started).end, INTERNAL_ERROR);
    assert!(site.read_response(unanswered).sections[0].starts_with(":status: 502"));
    let stream = site.send_request("GET");
    site.respond(OK, None);
    assert_eq!(site.read_response(stream).body, b"ok");
    assert_eq!(site.list_sockets().len(), 3);
}

#[test]
fn cancelled_requests_for_a_stopped_backend_do_not_accumulate() {
    let mut site = Site::start();
    site.stop_backend();
    // The first batch is dropped before its session opens, and the next 256 requests get channels.
    for _ in 0..1 + (256 + 128) / 32 {
        let streams = [(); 32].map(|()| site.client.open_stream());
        site.act(|client| {
            for stream in streams {
                client.write(stream, &Site::encode_request("GET", &[]));
                client.finish(stream);
            }
        });
        site.act(|client| streams.into_iter().for_each(|it| client.stop(it, 0x10c)));
        site.act(|_| {});
    }
    let stream = site.start_request("GET", &[]);
    assert_eq!(
        site.read_response(stream).end,
        Some(StreamEnd::Reset(0x10b))
    );
    assert_eq!(site.list_sockets().len(), 256);
}

#[test]
fn stalled_responses_share_one_window_and_all_complete() {
    let mut site = Site::start();
    let streams = [(); 40].map(|()| site.start_request("GET", &[]));
    site.act(|client| streams.into_iter().for_each(|it| client.finish(it)));
    site.settle();
    let (sockets, length) = (site.list_sockets(), 200_000);
    for socket in &sockets {
        let unread = &mut socket.borrow_mut().unread;
        unread.extend(format!("HTTP/1.1 200 OK\r\nContent-Length: {length}\r\n\r\n").bytes());
        unread.extend(vec![7; length]);
    }
    site.act(|_| {});
    let read_size: usize = sockets
        .iter()
        .map(|it| length - it.borrow().unread.len())
        .sum();
    assert!(
        read_size <= (512 << 10) + streams.len() * (16 << 10),
        "{read_size}"
    );
    site.run_for(Duration::from_secs(20));
    for stream in streams {
        let response = site.read_response(stream);
        assert_eq!((response.body.len(), response.end), (length, FINISHED));
    }
}
