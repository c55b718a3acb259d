//! When the worker calls its application.

use crate::support::{Fixture, STEP};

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
