//! Moves to one destination, and how they share the queue with each other and with a drain.

use quic_handoff_handoff::{MoveReason, Refusal};
use quic_handoff_types::{ConnectionKey, ServerId};

use crate::network::{Fault, Network, get_worker_id, milliseconds};

/// Node 0 of three has `count` connections.
fn create_site(count: usize) -> (Network, Vec<ConnectionKey>) {
    let mut network = Network::new(3, 1, 1);
    let keys = network.add_connections(0, count, 1_000);
    (network, keys)
}

fn request_moves(network: &mut Network, reason: MoveReason, node: u16, keys: &[ConnectionKey]) {
    network.request_moves(get_worker_id(0, 0), reason, get_worker_id(node, 0), keys);
}

fn count_connections(network: &mut Network) -> [usize; 3] {
    [0, 1, 2].map(|node| network.count_running(node))
}

fn delay_all(network: &mut Network, duration_ms: u64) {
    let movable_at = network.now + milliseconds(duration_ms);
    let entries = network.get_process(0, 0).worker.entries.values_mut();
    entries.for_each(|entry| entry.movable_at = movable_at);
}

#[test]
fn one_request_outlasts_a_cooldown_a_refusal_and_a_cut_link() {
    let (mut network, keys) = create_site(500);
    delay_all(&mut network, 300);
    network.get_process(1, 0).stack.handoff.set_accepting(false);
    request_moves(&mut network, MoveReason::Join, 1, &keys);
    network.run_for(milliseconds(600));
    network.apply_fault(Fault::Block(0, 1));
    network.get_process(1, 0).stack.handoff.set_accepting(true);
    network.run_for(milliseconds(600));
    assert_eq!(count_connections(&mut network), [500, 0, 0]);
    network.heal();
    network.run_for(milliseconds(1_000));
    assert_eq!(count_connections(&mut network), [0, 500, 0]);
}

#[test]
fn request_ends_at_its_deadline_or_its_withdrawal() {
    let (mut network, keys) = create_site(2);
    delay_all(&mut network, 5_300);
    request_moves(&mut network, MoveReason::Join, 1, &keys);
    network.run_for(milliseconds(100));
    let handoff = &mut network.get_process(0, 0).stack.handoff;
    handoff.withdraw_move(keys[0], MoveReason::Join);
    handoff.withdraw_move(keys[1], MoveReason::Balance);
    assert!(!handoff.is_move_pending(keys[0]) && handoff.is_move_pending(keys[1]));
    network.run_for(milliseconds(6_000));
    assert_eq!(count_connections(&mut network), [2, 0, 0]);
    let handoff = &network.get_process(0, 0).stack.handoff;
    assert!(!handoff.is_move_pending(keys[1]));
}

#[test]
fn request_of_the_higher_priority_wins_in_either_order() {
    let requests = [(MoveReason::UnreachedClient, 1), (MoveReason::Join, 2)];
    for order in [[0, 1], [1, 0]] {
        let (mut network, keys) = create_site(20);
        delay_all(&mut network, 50);
        for (reason, node) in order.map(|index| requests[index]) {
            request_moves(&mut network, reason, node, &keys);
            network.run_for(milliseconds(10));
        }
        network.run_for(milliseconds(200));
        assert_eq!(count_connections(&mut network), [0, 20, 0], "{order:?}");
    }
}

#[test]
fn silent_destination_delays_no_other_request() {
    let (mut network, keys) = create_site(1_010);
    network.apply_fault(Fault::Block(0, 1));
    request_moves(&mut network, MoveReason::Join, 1, &keys[10..]);
    network.run_for(milliseconds(10));
    request_moves(&mut network, MoveReason::Join, 2, &keys[..10]);
    network.run_for(milliseconds(10));
    assert_eq!(count_connections(&mut network), [1_000, 0, 10]);
}

#[test]
fn drain_sends_joining_connections_straight_to_their_groups() {
    let (mut network, keys) = create_site(300);
    delay_all(&mut network, 50);
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(10));
    request_moves(&mut network, MoveReason::Join, 2, &keys[..40]);
    assert_eq!(network.finish_drain(0).0.moved_count, 300);
    assert_eq!(count_connections(&mut network), [0, 260, 40]);
}

#[test]
fn joins_that_keep_failing_do_not_delay_a_drain() {
    type Setup = fn(&mut Network);
    let setups: [Setup; 3] = [
        |network| network.apply_fault(Fault::Block(0, 2)),
        |network| network.get_process(2, 0).stack.handoff.set_accepting(false),
        |network| network.get_process(2, 0).worker.refusal = Some(Refusal::Incompatible),
    ];
    for (index, setup) in setups.into_iter().enumerate() {
        let (mut network, keys) = create_site(100);
        setup(&mut network);
        network.start_drain(0, &[1]);
        for _ in 0..80 {
            request_moves(&mut network, MoveReason::Join, 2, &keys);
            network.run_for(milliseconds(5));
        }
        assert_eq!(count_connections(&mut network), [0, 100, 0], "{index}");
    }
}

/// KB370.
#[test]
fn limited_drain_replaces_the_connections_that_joins_take() {
    let (mut network, keys) = create_site(20);
    delay_all(&mut network, 50);
    let now = network.now;
    (network.get_process(0, 0).stack).start_drain(now, &[ServerId(1)], Some(5));
    network.run_for(milliseconds(10));
    let handoff = &network.get_process(0, 0).stack.handoff;
    let selected = Vec::from_iter(keys.into_iter().filter(|it| handoff.is_move_pending(*it)));
    request_moves(&mut network, MoveReason::Join, 2, &selected);
    assert_eq!(network.finish_drain(0).0.moved_count, 5);
    network.run_for(milliseconds(50));
    assert_eq!(count_connections(&mut network), [10, 5, 5]);
}

#[test]
fn requests_outlast_the_rounds_and_the_end_of_a_drain() {
    let (mut network, keys) = create_site(20);
    delay_all(&mut network, 100);
    request_moves(&mut network, MoveReason::Join, 2, &keys[..5]);
    for _ in 0..2 {
        network.start_drain(0, &[1]);
        network.run_for(milliseconds(20));
    }
    network.get_process(0, 0).stack.cancel_drain();
    network.run_for(milliseconds(200));
    assert_eq!(count_connections(&mut network), [15, 0, 5]);
}
