//! A group's move that is released, aborted or refused leaves the earlier state.

use std::time::Duration;

use quic_handoff_harness::{Handoffs, Session};

use crate::match_server::{FRAGILE_LENGTH, MatchServer, connect_session, run_commands};

#[test]
fn group_without_members_survives_an_outage_at_its_commit() {
    for outage_millis in [1_500, 15_000] {
        let session = &mut connect_session(MatchServer::default());
        let expected = run_commands(session, 0, &["join a", "timer 60000", "show match"]);
        run_commands(session, 0, &["leave"]);
        session.close(0, "");
        session.run_for(Duration::from_secs(1));
        session.cut_link_at_next_commit(Duration::from_millis(outage_millis));
        session.start_drain(0);
        session.step();
        session.cancel_drain(0);
        session.run_for(Duration::from_millis(outage_millis + 1_000));
        let client = session.add_client();
        run_commands(session, client, &["join a"]);
        session.run_for(Duration::from_secs(1));
        assert_eq!(run_commands(session, client, &["show match"]), expected);
    }
}

#[test]
fn timer_of_a_group_fires_once_after_a_release() {
    let session = &mut connect_session(MatchServer::default());
    run_commands(session, 0, &["join a", "timer 1000"]);
    session.cut_link_at_next_commit(Duration::from_millis(250));
    session.start_drain(0);
    session.step();
    session.cancel_drain(0);
    // The restored timer is then due slightly before the one from before the freeze.
    session.set_processing_time(Duration::from_micros(50));
    session.run_for(Duration::from_secs(2));
    assert_eq!(session.count_handoffs(), 0);
    let reply = run_commands(session, 0, &["show match"]);
    assert!(reply.starts_with("round 1 "), "{reply}");
}

#[test]
fn late_offer_of_an_ended_group_leaves_its_successor_joinable() {
    let session = &mut connect_session(MatchServer::default());
    run_commands(session, 0, &["join a"]);
    (0..3).for_each(|_| _ = session.add_client());
    session.select_client(2);
    session.close(0, "");
    session.delay_next_offer(1, Duration::from_millis(280));
    session.start_drain(0);
    session.step();
    session.cancel_drain(0);
    session.select_client(0);
    session.close(0, "");
    assert_eq!(
        run_commands(session, 1, &["join a", "show match"])[..7],
        *"round 0"
    );
    session.run_for(Duration::from_secs(1));
    assert_eq!(run_commands(session, 3, &["join a"]), "Joined");
}

#[test]
fn panic_in_can_freeze_ends_the_group() {
    let session = &mut connect_session(MatchServer::default());
    run_commands(session, 0, &["join a", "break now"]);
    session.start_drain(0);
    session.step();
    assert!(session.transcript().transport_error.is_some());
}

#[test]
fn join_moves_a_connection_only_to_a_node_that_meets_its_dependencies() {
    for (first_database, expected_node) in [("players", 1), ("other", 2)] {
        let mut databases = [first_database, "players"].into_iter();
        let create_server = |_| MatchServer {
            database: databases.next(),
            ..MatchServer::default()
        };
        let session = &mut Session::connect(create_server, Handoffs::Never);
        run_commands(session, 0, &["join a"]);
        session.add_client();
        let reply = run_commands(session, 1, &["join a", "check"]);
        assert_eq!(reply, format!("0 bytes on node {expected_node}"));
    }
}

#[test]
fn panic_in_the_drop_of_a_discarded_state_ends_nothing() {
    let session = &mut connect_session(MatchServer::default());
    run_commands(session, 0, &[&format!("grow {FRAGILE_LENGTH}")]);
    session.cut_link_at_next_commit(Duration::from_millis(250));
    session.start_drain(0);
    session.step();
    session.cancel_drain(0);
    session.run_for(Duration::from_secs(1));
    let reply = run_commands(session, 0, &["grow 1", "check"]);
    assert_eq!(reply, "1 bytes on node 1");
}
