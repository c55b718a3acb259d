//! The expiry of a removed or replaced link's key.

use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_types::ServerId;

use crate::network::{Fault, Network};

#[test]
fn key_of_a_removed_link_expires_without_another_link_change() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 10, 1_000);
    let now = network.now;
    (network.get_process(1, 0).stack).remove_link(now, ServerId(0));
    network.run_for(Duration::from_secs(31));
    assert_eq!(network.get_process(1, 0).stack.measure_tables().links, 0);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!((status.moved_count, network.count_running(0)), (0, 10));
}

fn replace_link(network: &mut Network, local: u16, remote: u16) {
    let now = network.now;
    (network.get_process(local, 0).stack).add_link(now, ServerId(remote), 1, &[9; 32]);
}

#[test]
fn batch_in_doubt_outlives_the_key_of_its_replaced_link() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 1, 1_000);
    replace_link(&mut network, 1, 0);
    network.run_for(Duration::from_secs(26));
    network.trigger = Some((
        Step::Committed,
        vec![Fault::Block(0, 1), Fault::Block(1, 0)],
    ));
    network.start_drain(0, &[1]);
    network.run_for(Duration::from_secs(1));
    replace_link(&mut network, 0, 1);
    network.run_for(Duration::from_secs(4));
    network.heal();
    let (status, _) = network.finish_drain(0);
    assert_eq!((status.lost_count, network.count_running(1)), (0, 1));
}

#[test]
fn message_under_a_key_that_only_its_sender_has_is_reported() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 1, 1_000);
    replace_link(&mut network, 0, 1);
    network.start_drain(0, &[1]);
    network.run_for(Duration::from_millis(10));
    let times = network.get_process(1, 0).stack.channel.link_request_times();
    assert!(times.keys().eq(&[ServerId(0)]));
}
