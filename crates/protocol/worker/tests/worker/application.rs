//! When the worker calls its application.

use crate::support::{Fixture, STEP};

use quic_handoff_worker_messages::ConnectionCommand;

#[test]
fn application_is_flushed_in_the_iteration_that_replies() {
    let mut fixture = Fixture::new(|_| {});
    fixture.connect("192.0.2.1", 1);
    let mut datagrams = fixture.clients[0].connection.datagrams();
    datagrams.send("a".into(), false).unwrap();
    fixture.run_for(STEP);
    assert!(fixture.clients[0].connection.datagrams().recv().is_some());
    assert_eq!(fixture.network.flushed_count.get(), 1);
}

#[test]
fn application_is_flushed_before_a_reply_can_reach_a_socket() {
    let mut fixture = Fixture::new(|_| {});
    fixture.connect("192.0.2.1", 1);
    let mut datagrams = fixture.clients[0].connection.datagrams();
    datagrams.send("a".into(), false).unwrap();
    fixture.run_for(STEP);
    assert_eq!(fixture.network.flushed_count_at_reply, 1);
}

#[test]
fn close_by_a_drain_has_the_reason_server() {
    let mut fixture = Fixture::new(|_| {});
    assert_eq!(fixture.connect("192.0.2.1", 3), 3);
    let command = quic_handoff_worker_messages::Command::Connection(ConnectionCommand::CloseAll);
    fixture.worker.handle_command(fixture.network.now, command);
    fixture.run_for(10 * crate::support::STEP);
    let closes = fixture.worker.get_status().counters.closes;
    assert_eq!((closes.server, closes.transport_error), (3, 0));
    let expected = Some(quinn_proto::TransportErrorCode::NO_ERROR);
    assert!(fixture.clients.iter().all(|it| it.close_code == expected));
}
