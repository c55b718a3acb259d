//! Matches, whose members start on both nodes.

use quic_handoff_async::error_code;
use quic_handoff_harness::{Handoffs, StreamEnd};

use crate::support::{Site, TestServer};

fn start_match(name: &str, member_count: usize, handoffs: Handoffs) -> Site {
    let mut site = Site::start(TestServer::default(), handoffs);
    for _ in 1..member_count {
        site.session.add_client();
    }
    for index in 0..member_count {
        site.send(index, &format!("0 join {name}"));
    }
    site.run_for(1500);
    site
}

fn assert_no_tick_is_missed(site: &mut Site, client_index: usize, min_count: usize) {
    site.session.select_client(client_index);
    let datagrams = site.session.transcript().datagrams.iter();
    let ticks = Vec::from_iter(datagrams.map(|it| u32::from_be_bytes(it[..].try_into().unwrap())));
    assert!(ticks.len() >= min_count, "{ticks:?}");
    assert!(
        ticks.is_sorted_by(|first, second| first + 1 == *second),
        "{ticks:?}"
    );
}

#[test]
fn busy_match_moves_without_a_missed_tick_or_chat_message() {
    for (delay_ms, round_count) in [(150, 20), (1500, 70)] {
        let mut site = start_match("arena", 6, Handoffs::Never);
        let handoff_count = site.session.count_handoffs();
        for round in 0..round_count {
            site.send(round % 6, &format!("{delay_ms} chat {round}"));
            if round == 5 {
                site.start_drain();
            }
        }
        assert!(
            site.session.count_handoffs() >= handoff_count + 6,
            "{delay_ms}"
        );
        site.run_for(delay_ms + 200);
        let chat = site.get_pushes(0);
        let mut rounds = Vec::from_iter(
            chat.split_terminator(';')
                .map(|it| it.parse::<usize>().unwrap()),
        );
        rounds.sort();
        assert_eq!(rounds, Vec::from_iter(0..round_count));
        for index in 0..6 {
            assert_eq!(site.get_pushes(index), chat);
            assert_no_tick_is_missed(&mut site, index, 80);
        }
        assert_eq!(site.count_effects("load"), 1);
    }
}

#[test]
fn match_moves_after_every_step() {
    let mut site = start_match("arena", 3, Handoffs::EveryStep);
    for index in 0..3 {
        site.send(index, &format!("0 chat {index}"));
        site.run_for(300);
    }
    assert!(site.session.count_handoffs() > 30);
    for index in 0..3 {
        assert_eq!(site.get_pushes(index), "0;1;2;");
        assert_no_tick_is_missed(&mut site, index, 50);
    }
}

#[test]
fn stuck_member_does_not_stall_the_requests_of_the_others() {
    let mut site = start_match("arena", 3, Handoffs::Never);
    let handoff_count = site.session.count_handoffs();
    site.send(0, "999999 buy stuck");
    site.start_drain();
    for round in 0..15 {
        let streams = site.send_all(&[(1, "0 buy fast"), (0, "999999 buy stuck")]);
        site.run_for(540);
        assert_eq!(
            site.get_reply(1, streams[0]).1,
            Some(StreamEnd::Finished),
            "{round}"
        );
    }
    assert_eq!(site.session.count_handoffs(), handoff_count);
    site.run_for(1800);
    assert!(site.session.count_handoffs() >= handoff_count + 3);
    assert_no_tick_is_missed(&mut site, 0, 300);
}

#[test]
fn request_after_a_join_waits_for_the_load() {
    let mut site = Site::start(TestServer::default(), Handoffs::Never);
    site.send_all(&[(0, "0 join arena"), (0, "0 chat hello")]);
    site.run_for(1500);
    assert_eq!(site.get_pushes(0), "hello;");
}

#[test]
fn failed_load_and_refused_join_close_the_connection() {
    for (name, reason) in [
        ("missing", "the group could not be loaded"),
        ("solo", "the match is full"),
        (
            &"x".repeat(256),
            "group name of 256 bytes must have 1 to 255",
        ),
    ] {
        let mut site = start_match("solo", 1, Handoffs::Never);
        let index = site.session.add_client();
        site.send(index, &format!("0 join {name}"));
        site.run_for(600);
        let expected = Some((error_code::REFUSED, reason.to_owned()));
        assert_eq!(site.session.transcript().close, expected);
        assert_eq!(site.get_pushes(0), "");
    }
}

#[test]
fn last_store_precedes_the_next_load() {
    let mut site = start_match("arena", 2, Handoffs::Never);
    site.session.select_client(1);
    site.session.close(0, "");
    assert_eq!(site.get_pushes(0), "left;");
    site.send(0, "0 leave now");
    site.run_for(600);
    let stream = site.send(0, "0 chat nobody");
    let failed = Some(StreamEnd::Reset(error_code::REQUEST_FAILED));
    assert_eq!(site.get_reply(0, stream).1, failed);
    site.send(0, "0 join arena");
    site.run_for(600);
    let mut effects = site.list_effects();
    effects.retain(|it| it.starts_with("load") || it.starts_with("store"));
    effects.dedup();
    let expected = [
        "load arena",
        "store arena with 2",
        "store arena with 0",
        "load arena",
    ];
    assert_eq!(effects, expected);
}
