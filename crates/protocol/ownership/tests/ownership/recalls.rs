//! Connections that a source takes back from its target.

use std::time::Duration;

use quic_handoff_types::ServerId;

use crate::network::{Network, get_worker_id};

const CONNECTION_COUNT: usize = 40;

/// Node 1 has every connection of node 0's drain.
fn create_drained_network() -> Network {
    let mut network = Network::new(2, 2, 1);
    network.add_connections(0, CONNECTION_COUNT, 1_000);
    network.start_drain(0, &[1]);
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.count_running(1), CONNECTION_COUNT);
    network
}

fn assert_rejection_returns_all(network: &mut Network) {
    let now = network.now;
    for process in network.iter_node(0) {
        process.endpoint.set_targets(&[]);
        process.endpoint.reject_target(now, ServerId(1));
    }
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.count_running(0), CONNECTION_COUNT);
}

#[test]
fn recall_follows_a_connection_to_another_worker_of_the_target() {
    let mut network = create_drained_network();
    let now = network.now;
    for process in network.iter_node(1) {
        process.endpoint.add_link(now, ServerId(1), 2, &[7; 32]);
    }
    let process = network.get_process(1, 0);
    let keys: Vec<_> = process.worker.entries.keys().copied().collect();
    assert!(!keys.is_empty());
    process.worker.now = now;
    (process.endpoint).move_connections(now, get_worker_id(1, 1), &keys, &mut process.worker);
    network.run_for(Duration::from_secs(1));
    assert!(network.get_process(1, 0).worker.entries.is_empty());
    assert_rejection_returns_all(&mut network);
}
