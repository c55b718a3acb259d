//! Which states are copied before the freeze, and that each connection has one copy at a time.

use std::time::Duration;

use quic_handoff_harness::{Handoffs, Session};

use crate::match_server::{KIB, MatchServer, connect_session, run_commands};

fn create_server(has_pages: bool) -> MatchServer {
    MatchServer {
        estimate_factor: 1,
        has_pages,
        ..MatchServer::default()
    }
}

#[test]
fn drain_starts_no_second_copy_of_a_joining_connection() {
    for delay_millis in 5..20 {
        let session = &mut connect_session(create_server(delay_millis % 2 == 0));
        run_commands(session, 0, &["join a"]);
        session.add_client();
        run_commands(session, 1, &["grow 40000"]);
        session.set_peer_delay(Duration::from_millis(delay_millis));
        session.start_drain(1);
        run_commands(session, 1, &["join a"]);
        session.run_for(Duration::from_secs(1));
        assert_eq!(
            run_commands(session, 1, &["check"]),
            "40000 bytes on node 1"
        );
        // One save is for the copy, and one for the freeze.
        assert_eq!(session.get_application(1).save_count.get(), 2);
    }
}

#[test]
fn connection_that_its_source_cannot_restore_is_counted_as_lost() {
    let mut refuses_states = false;
    let create_server = |_| {
        refuses_states = !refuses_states;
        MatchServer {
            refuses_states,
            ..MatchServer::default()
        }
    };
    let session = &mut Session::connect(create_server, Handoffs::Never);
    session.cut_link_at_next_commit(Duration::from_millis(200));
    session.start_drain(0);
    session.run_for(Duration::from_secs(1));
    assert_eq!(session.count_lost_connections(), 1);
}

#[test]
fn members_without_an_estimate_are_all_measured_in_one_attempt_and_copied() {
    const MEMBER_COUNT: usize = 40;
    for length in [12 * KIB, 36 * KIB] {
        let session = &mut connect_session(MatchServer::default());
        for client in 0..MEMBER_COUNT {
            if client > 0 {
                session.add_client();
            }
            run_commands(session, client, &["join a", &format!("grow {length}")]);
        }
        session.start_drain(0);
        session.run_for(Duration::from_millis(300));
        let target = session.get_application(1);
        let counts = (target.copied_count.get(), target.uncopied_count.get());
        assert_eq!(counts, (MEMBER_COUNT, 0), "{length} bytes");
    }
}

#[test]
fn state_without_an_estimate_is_copied_although_stream_bytes_have_started_a_copy() {
    let session = &mut connect_session(MatchServer::default());
    let stream = session.open_stream();
    session.write(stream, &[1; 64 * KIB]);
    run_commands(session, 0, &["grow 1000000"]);
    session.start_drain(0);
    session.run_for(Duration::from_millis(500));
    let target = session.get_application(1);
    assert_eq!(
        (target.copied_count.get(), target.uncopied_count.get()),
        (1, 0)
    );
}

#[test]
fn state_too_large_for_the_stall_budget_is_never_saved_unless_it_has_pages() {
    for (has_pages, expected_save_count, expected_node) in [(false, 0, 1), (true, 2, 2)] {
        let session = &mut connect_session(MatchServer {
            estimate_factor: 768 * KIB / 100,
            ..create_server(has_pages)
        });
        run_commands(session, 0, &["grow 100000"]);
        session.start_drain(0);
        session.run_for(Duration::from_secs(2));
        assert_eq!(
            session.get_application(0).save_count.get(),
            expected_save_count
        );
        let expected_reply = format!("100000 bytes on node {expected_node}");
        assert_eq!(run_commands(session, 0, &["check"]), expected_reply);
    }
}

#[test]
fn state_that_was_measured_above_the_stall_budget_moves_once_it_has_shrunk() {
    let session = &mut connect_session(MatchServer::default());
    run_commands(session, 0, &[&format!("grow {}", 220 * KIB * KIB)]);
    session.start_drain(0);
    session.run_for(Duration::from_millis(500));
    session.cancel_drain(0);
    assert_eq!(session.get_application(0).save_count.get(), 1);
    run_commands(session, 0, &["grow 1"]);
    session.start_drain(0);
    session.run_for(Duration::from_secs(4));
    assert_eq!(run_commands(session, 0, &["check"]), "1 bytes on node 2");
}
