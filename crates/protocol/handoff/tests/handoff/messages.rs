//! Confidentiality, authentication and replay of peer messages.

use std::collections::BTreeSet;

use quic_handoff_types::ConnectionKey;

use crate::network::{Datagram, Network, get_worker_id, milliseconds};
use crate::worker::build_snapshot;

fn record_drain() -> (Network, Vec<ConnectionKey>, Vec<Datagram>) {
    let mut network = Network::new(2, 2, 1);
    let keys = network.add_connections(0, 4, 1_000);
    network.record = Some(Vec::new());
    network.drain(0, &[1]);
    let record = network.record.take().unwrap();
    (network, keys, record)
}

fn count_rejected(network: &Network) -> usize {
    network
        .processes
        .values()
        .map(|p| p.stack.handoff.statistics().rejected_message_count as usize)
        .sum()
}

#[test]
fn snapshots_are_encrypted_and_no_nonce_repeats() {
    let (_, keys, record) = record_drain();
    let plaintext = build_snapshot(keys[0], 16);
    assert!(
        record
            .iter()
            .all(|d| d.bytes.windows(16).all(|window| window != plaintext))
    );
    let nonces: BTreeSet<_> = record
        .iter()
        .map(|d| (d.origin, &d.bytes[10..18]))
        .collect();
    assert_eq!(nonces.len(), record.len());
}

#[test]
fn altered_truncated_and_misaddressed_messages_are_rejected() {
    let (mut network, _, record) = record_drain();
    let mut invalid = Vec::new();
    for datagram in record {
        // Byte 1 selects the message kind, and the other kinds are not sealed.
        for index in (0..datagram.bytes.len()).filter(|index| *index != 1) {
            let (mut altered, mut truncated) = (datagram.clone(), datagram.clone());
            altered.bytes[index] ^= 1;
            truncated.bytes.truncate(index);
            invalid.extend([altered, truncated]);
        }
        let (origin, destination) = (datagram.origin, datagram.destination);
        let other_origin = get_worker_id(origin.server_id.0, origin.index ^ 1);
        let other_destination = get_worker_id(destination.server_id.0, destination.index ^ 1);
        for (origin, destination) in [
            (other_origin, destination),
            (origin, other_destination),
            (destination, origin),
        ] {
            invalid.push(Datagram {
                origin,
                destination,
                ..datagram.clone()
            });
        }
    }
    let invalid_count = invalid.len();
    invalid
        .into_iter()
        .for_each(|datagram| network.inject(network.now, datagram));
    network.run_for(milliseconds(1));
    assert_eq!(count_rejected(&network), invalid_count);
}

#[test]
fn replay_never_activates_again_even_after_the_outcome_is_forgotten() {
    for delay in [0, 60_000] {
        let (mut network, _, record) = record_drain();
        network
            .iter_node(1)
            .for_each(|process| process.worker.entries.clear());
        network.run_for(milliseconds(delay));
        for (index, datagram) in (0..).zip(record) {
            network.inject(network.now + milliseconds(index), datagram);
        }
        network.run_for(milliseconds(2_000));
        assert_eq!(count_rejected(&network), 0);
        assert!(
            network
                .processes
                .values()
                .all(|process| process.worker.entries.is_empty())
        );
    }
}
