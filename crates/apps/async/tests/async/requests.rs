//! Connections outside a group.

use std::time::Duration;

use quic_handoff_application::{Application, StreamId};
use quic_handoff_async::{Limits, error_code};
use quic_handoff_harness::Handoffs;
use quic_handoff_harness::StreamEnd::{Finished, Reset};

use crate::support::{Site, TestServer, create_bytes};

fn start_site(handoffs: Handoffs) -> Site {
    Site::start(TestServer::default(), handoffs)
}

fn start_line_based_site() -> Site {
    let server = TestServer {
        is_line_based: true,
        ..TestServer::default()
    };
    Site::start(server, Handoffs::EveryStep)
}

#[test]
fn overlapping_handlers_run_once_and_do_not_starve_a_drain() {
    let mut site = start_site(Handoffs::Never);
    let mut streams = Vec::new();
    for index in 0..30 {
        streams.push(site.send(0, &format!("200 buy {index}")));
        if index == 5 {
            site.start_drain();
        }
    }
    assert_eq!(site.session.count_handoffs(), 1);
    site.run_for(300);
    let expected_effects = Vec::from_iter((0..30).map(|index| format!("200 buy {index}")));
    assert_eq!(site.list_effects(), expected_effects);
    for (index, stream) in streams.into_iter().enumerate() {
        let (reply, end) = site.get_reply(0, stream);
        assert!(
            reply.ends_with(&format!(" {index};")) && end == Some(Finished),
            "{reply}"
        );
    }
    let stream = site.send(0, "0 buy last");
    assert_eq!(site.get_reply(0, stream).0, "31 last;");
}

#[test]
fn handlers_longer_than_a_preparation_do_not_starve_a_drain() {
    let mut site = start_site(Handoffs::Never);
    site.send(0, "8000 buy first");
    site.start_drain();
    for _ in 0..9 {
        site.run_for(900);
        site.send(0, "8000 buy next");
    }
    assert_eq!(site.session.count_handoffs(), 1);
    assert_eq!(site.get_reply(0, StreamId(0)).0, "1 first;");
}

#[test]
fn datagrams_flow_during_a_pause_and_a_cancelled_drain_resumes_requests() {
    let mut site = start_site(Handoffs::Never);
    site.send(0, "3000 buy slow");
    site.start_drain();
    site.run_for(120);
    let stream = site.send(0, "0 buy fast");
    site.session.send_datagram(b"ping");
    assert_eq!(site.session.transcript().datagrams, [b"ping"]);
    assert_eq!(site.get_reply(0, stream).1, None);
    site.session.cancel_drain(0);
    site.run_for(1100);
    assert_eq!(
        site.get_reply(0, stream),
        ("1 fast;".into(), Some(Finished))
    );
}

#[test]
fn unread_replies_of_any_size_move() {
    for length in [0, 20_000, 300_000, 12_000_000] {
        let mut site = start_site(Handoffs::Never);
        site.session.set_reading(false);
        let stream = site.send(0, &format!("100 bytes {length}"));
        site.start_drain();
        site.run_for(2000);
        assert_eq!(site.session.count_handoffs(), 1, "{length}");
        site.session.set_reading(true);
        site.run_for(3000);
        let reply = &site.session.transcript().streams[&stream];
        assert!(reply.bytes == create_bytes(length), "{length}");
        assert_eq!(reply.end, Some(Finished));
    }
}

#[test]
fn incomplete_request_moves_with_its_connection() {
    let mut site = start_site(Handoffs::EveryStep);
    let stream = site.session.open_stream();
    for byte in b"0 buy sword" {
        site.session.write(stream, &[*byte]);
    }
    assert!(site.session.count_handoffs() >= 10);
    site.session.finish(stream);
    assert_eq!(
        site.get_reply(0, stream),
        ("1 sword;".into(), Some(Finished))
    );
}

#[test]
fn requests_of_one_stream_are_answered_in_order() {
    let mut site = start_line_based_site();
    let stream = site.session.open_stream();
    site.session.write(stream, b"200 buy a\n0 buy b\n100 b");
    site.run_for(600);
    site.session.write(stream, b"uy c\n");
    site.session.finish(stream);
    site.run_for(600);
    let expected = ("1 a;2 b;3 c;".into(), Some(Finished));
    assert_eq!(site.get_reply(0, stream), expected);
    assert!(site.session.count_handoffs() > 5);
}

#[test]
fn failed_or_truncated_request_keeps_earlier_replies_and_ends_its_stream() {
    for input in ["0 buy a\nmalformed\n0 buy b\n", "0 buy a\n0 buy trunc"] {
        let mut site = start_line_based_site();
        let stream = site.send(0, input);
        site.run_for(120);
        assert_eq!(site.get_reply(0, stream), ("1 a;".into(), Some(Finished)));
        assert_eq!(site.list_effects(), ["0 buy a"]);
    }
}

#[test]
fn invalid_requests_reset_only_their_streams() {
    let mut server = TestServer::default();
    server.limits.max_request_length = 8;
    let mut site = Site::start(server, Handoffs::EveryStep);
    let streams = site.send_all(&[(0, "bad"), (0, "0 buy abc"), (0, "0 buy ab")]);
    let abandoned = site.session.open_stream();
    site.session.write(abandoned, b"0 buy x");
    site.session.reset(abandoned, 7);
    let failed = Some(Reset(error_code::REQUEST_FAILED));
    assert_eq!(site.get_reply(0, streams[0]).1, failed);
    assert_eq!(site.get_reply(0, abandoned).1, failed);
    let too_long = Some(Reset(error_code::REQUEST_TOO_LONG));
    assert_eq!(site.get_reply(0, streams[1]).1, too_long);
    assert_eq!(site.list_effects(), ["0 buy ab"]);
}

#[test]
fn stuck_handler_delays_only_its_connection_until_its_timeout() {
    let mut site = start_site(Handoffs::Never);
    site.session.add_client();
    site.session.add_client();
    let streams = site.send_all(&[(0, "999999 buy a"), (2, "200 buy b")]);
    site.start_drain();
    site.run_for(600);
    assert_eq!(site.session.count_handoffs(), 1);
    site.run_for(10_000);
    assert_eq!(site.session.count_handoffs(), 2);
    let timeout = Some(Reset(error_code::HANDLER_TIMEOUT));
    assert_eq!(site.get_reply(0, streams[0]).1, timeout);
}

#[test]
fn panic_closes_only_its_connection_and_interrupts_no_other_handler() {
    for delay_ms in [0, 100] {
        let mut site = start_site(Handoffs::Never);
        site.session.add_client();
        site.session.add_client();
        let streams = site.send_all(&[(0, "400 record done"), (2, "400 buy b")]);
        site.send(0, &format!("{delay_ms} panic expected"));
        site.run_for(900);
        assert!(site.session.transcript().transport_error.is_some());
        assert_eq!(site.get_reply(2, streams[1]).0, "1 b;");
        assert_eq!(site.list_effects()[3..], ["done", "close after 1"]);
    }
}

#[test]
fn requests_that_precede_a_close_are_handled_once() {
    let mut site = start_site(Handoffs::Never);
    site.send(0, "300 buy a");
    site.start_drain();
    site.run_for(60);
    site.send(0, "100 buy b");
    site.session.close(0, "");
    site.run_for(1000);
    assert_eq!(
        site.list_effects(),
        ["300 buy a", "100 buy b", "close after 2"]
    );
}

#[test]
fn node_is_not_idle_before_the_handlers_of_a_closed_connection_return() {
    let mut site = start_site(Handoffs::Never);
    site.send(0, "300 record done");
    site.session.send_datagram(b"close");
    assert_eq!(site.session.transcript().close, Some((9, "closed".into())));
    assert!(!site.session.get_application(0).is_idle());
    site.run_for(600);
    assert!(site.session.get_application(0).is_idle());
    assert_eq!(site.list_effects()[1..], ["done", "close after 1"]);
}

#[test]
fn input_waits_for_accept() {
    for refuses_clients in [false, true] {
        let server = TestServer {
            accept_duration: Duration::from_millis(300),
            refuses_clients,
            ..TestServer::default()
        };
        let mut site = Site::start(server, Handoffs::EveryStep);
        site.send(0, "0 buy a");
        assert_eq!(site.count_effects("0 buy"), 0);
        site.run_for(600);
        assert_eq!(site.count_effects("0 buy"), usize::from(!refuses_clients));
        let refusal = (
            error_code::REFUSED,
            "the server refused the connection".into(),
        );
        assert_eq!(
            site.session.transcript().close,
            refuses_clients.then_some(refusal)
        );
    }
}

#[test]
fn running_handlers_and_unread_replies_hold_back_further_requests() {
    let mut server = TestServer::default();
    server.limits.max_running_handlers = 2;
    let mut site = Site::start(server, Handoffs::Never);
    site.session.set_reading(false);
    let streams = site.send_all(&[(0, "100 bytes 4000000"); 6]);
    assert_eq!(site.list_effects().len(), 2);
    site.run_for(1000);
    assert_eq!(site.list_effects().len(), 2);
    site.session.set_reading(true);
    site.run_for(6000);
    for stream in streams {
        assert_eq!(
            site.session.transcript().streams[&stream].bytes.len(),
            4_000_000
        );
    }
}

#[test]
fn client_that_does_not_read_pushes_is_closed() {
    let mut site = start_site(Handoffs::Never);
    site.session.set_reading(false);
    for _ in 0..3 {
        site.send(0, &format!("0 push {}", Limits::default().max_push_backlog));
    }
    let close = site.session.transcript().close.as_ref();
    assert_eq!(close.map(|close| close.0), Some(error_code::SLOW_CLIENT));
}

#[test]
fn pushed_streams_wait_for_the_stream_limit_and_move() {
    let mut site = start_site(Handoffs::EveryStep);
    site.session.set_reading(false);
    site.send(0, "0 streams 250");
    site.run_for(300);
    site.session.set_reading(true);
    site.run_for(600);
    let streams = site.session.transcript().streams.iter();
    let pushes = streams.filter(|(id, _)| !id.is_client_initiated());
    let bytes = Vec::from_iter(pushes.flat_map(|(_, stream)| stream.bytes.clone()));
    assert_eq!(bytes, Vec::from_iter(0..250));
}

#[test]
fn timer_moves_and_runs_once() {
    let mut site = start_site(Handoffs::EveryStep);
    site.send(0, "0 timer 500");
    site.run_for(360);
    assert_eq!(site.count_effects("timer"), 0);
    site.run_for(1000);
    assert_eq!(
        (site.count_effects("timer"), site.get_pushes(0)),
        (1, "timer;".into())
    );
}

#[test]
fn returned_handoff_repeats_no_request() {
    let mut site = start_site(Handoffs::Never);
    site.session
        .cut_link_at_next_commit(Duration::from_millis(400));
    site.send(0, "200 buy a");
    site.start_drain();
    site.run_for(60);
    let stream = site.send(0, "0 buy b");
    site.run_for(3000);
    assert_eq!(site.list_effects(), ["200 buy a", "0 buy b"]);
    assert_eq!(site.get_reply(0, stream).0, "2 b;");
}

#[test]
fn timer_that_repeats_without_a_delay_does_not_block_the_worker() {
    let server = TestServer {
        repeats_timer: true,
        ..TestServer::default()
    };
    let mut site = Site::start(server, Handoffs::Never);
    site.send(0, "0 timer 0");
    assert!((1..=60).contains(&site.count_effects("timer")));
}
