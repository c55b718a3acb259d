//! Connections that a source takes back from its target.

use std::time::Duration;

use quic_handoff_handoff::MoveReason;
use quic_handoff_types::{ClientResponse, ServerId};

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
        process.stack.handoff.set_targets(&[]);
        process.stack.health.reject_target(now, ServerId(1));
    }
    network.run_for(Duration::from_secs(1));
    assert_eq!(network.count_running(0), CONNECTION_COUNT);
}

#[test]
fn recall_follows_a_connection_to_another_worker_of_the_target() {
    let mut network = create_drained_network();
    let now = network.now;
    for process in network.iter_node(1) {
        process.stack.add_link(now, ServerId(1), 2, &[7; 32]);
    }
    let process = network.get_process(1, 0);
    let keys: Vec<_> = process.worker.entries.keys().copied().collect();
    assert!(!keys.is_empty());
    network.request_moves(
        get_worker_id(1, 0),
        MoveReason::Join,
        get_worker_id(1, 1),
        &keys,
    );
    network.run_for(Duration::from_secs(1));
    assert!(network.get_process(1, 0).worker.entries.is_empty());
    assert_rejection_returns_all(&mut network);
}

/// The acknowledged full-size packet may be the source's own, from before the handoff.
#[test]
fn returned_client_confirms_a_target_only_if_it_has_that_targets_last_packet() {
    for (has_last_packet, expected) in [(false, (0, 1)), (true, (1, 0))] {
        let mut network = Network::new(2, 1, 1);
        network.add_connections(0, 1, 1_000);
        network.get_process(1, 0).worker.client_response = Some(ClientResponse {
            elapsed_timeout_count: u8::MAX,
            ..ClientResponse::default()
        });
        network.get_process(0, 0).worker.client_response = Some(ClientResponse {
            is_confirmed: true,
            is_previous_full_size_confirmed: true,
            is_previous_owner_confirmed: has_last_packet,
            ..ClientResponse::default()
        });
        network.start_drain(0, &[1]);
        network.run_for(Duration::from_millis(300));
        let now = network.now;
        network.get_process(0, 0).stack.health.allow_returns(now);
        network.run_for(Duration::from_millis(100));
        let status = network.get_process(0, 0).stack.get_confirmation_status();
        let trials = status.processes[&1].trials;
        assert_eq!((trials.count_reached(), trials.failure_count), expected);
    }
}

#[test]
fn drain_recalls_a_connection_from_an_overloaded_target_only_once() {
    let mut network = create_drained_network();
    for expected_count in [CONNECTION_COUNT, 0] {
        let now = network.now;
        for process in network.iter_node(0) {
            process.stack.handoff.set_targets(&[]);
            (process.stack.health).recall_latest(now, ServerId(1), CONNECTION_COUNT);
        }
        network.run_for(Duration::from_millis(500));
        assert_eq!(network.count_running(0), expected_count);
        network.start_drain(0, &[1]);
        network.run_for(Duration::from_secs(1));
        assert_eq!(network.count_running(1), CONNECTION_COUNT);
    }
}
