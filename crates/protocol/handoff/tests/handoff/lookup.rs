//! Redirects, and finding a connection after its source has gone.

use std::time::Duration;

use quic_handoff_locator::{LocatorConfig, Search, encode_registrations, select_worker};
use quic_handoff_types::{ConnectionKey, WorkerId};

use crate::network::{Fault, Network, get_worker_id, milliseconds};

const WORKER_COUNT: u8 = 4;

fn get_owner(node: u16, key: ConnectionKey) -> WorkerId {
    get_worker_id(node, select_worker(key, WORKER_COUNT))
}

/// Gives worker 0 of `node` one packet for each key, and asserts that all reach `owner_node`.
fn assert_found(
    network: &mut Network,
    node: u16,
    keys: &[ConnectionKey],
    owner_node: u16,
    within: u64,
) {
    let now = network.now;
    for (number, key) in (0..).zip(keys) {
        network.get_process(node, 0).stack.locator.hold_packet(
            now,
            *key,
            Search::default(),
            number,
            100,
        );
    }
    network.run_for(milliseconds(within));
    let mut packets = std::mem::take(&mut network.get_process(node, 0).worker.forwarded_packets);
    packets.sort_by_key(|(_, number)| *number);
    let expected: Vec<_> = keys
        .iter()
        .map(|key| network.find_owner(owner_node, *key))
        .zip(0..)
        .collect();
    assert!(
        packets == expected,
        "{} of {} packets were forwarded",
        packets.len(),
        keys.len()
    );
}

#[test]
fn thousands_of_old_ids_are_resolved_after_the_source_is_killed_and_restarted() {
    let mut network = Network::new(4, WORKER_COUNT, 1);
    let keys = network.add_connections(0, 3_000, 300);
    network.drain(0, &[1]);
    network.apply_fault(Fault::Kill(0));
    network.publish_members();
    assert_found(&mut network, 2, &keys, 1, 20);
    assert_found(&mut network, 1, &keys, 1, 20);
    network.start_node(0);
    assert_found(&mut network, 0, &keys, 1, 20);
}

#[test]
fn owner_wins_over_stale_redirects_despite_reordering() {
    let mut network = Network::new(4, WORKER_COUNT, 1);
    let keys = network.add_connections(0, 100, 300);
    network.drain(0, &[1]);
    network.drain(1, &[2]);
    network.jitter = milliseconds(2);
    assert_found(&mut network, 3, &keys, 2, 10);
}

#[test]
fn lookup_finds_owner_that_rejoins_after_its_last_query() {
    let mut network = Network::new(2, WORKER_COUNT, 1);
    let key = network.add_connections(1, 1, 300)[0];
    let now = network.now;
    let stack = &mut network.get_process(0, 0).stack;
    stack.locator.set_members(&[]);
    stack
        .locator
        .hold_packet(now, key, Search::default(), 7, 100);
    network.run_for(milliseconds(400));
    network.publish_members();
    network.run_for(milliseconds(5));
    let forwarded_packets = &network.get_process(0, 0).worker.forwarded_packets;
    assert_eq!(*forwarded_packets, [(get_owner(1, key), 7)]);
}

#[test]
fn owner_that_returns_after_the_lookups_have_failed_gets_the_newest_packet() {
    for packet_count in 1..20 {
        let mut network = Network::new(2, WORKER_COUNT, 1);
        let key = network.add_connections(1, 1, 300)[0];
        network.get_process(0, 0).stack.locator.set_members(&[]);
        for number in 0..packet_count {
            let now = network.now;
            (network.get_process(0, 0).stack).locator.hold_packet(
                now,
                key,
                Search::default(),
                number,
                100,
            );
            network.run_for(milliseconds(300));
        }
        network.run_for(milliseconds(10_000));
        network.publish_members();
        network.run_for(milliseconds(400));
        let forwarded_packets = &network.get_process(0, 0).worker.forwarded_packets;
        let expected = (0..packet_count).map(|number| (get_owner(1, key), number));
        assert_eq!(*forwarded_packets, Vec::from_iter(expected));
    }
}

#[test]
fn lookup_is_relayed_around_a_cut_link() {
    let mut network = Network::new(3, WORKER_COUNT, 1);
    let keys = network.add_connections(1, 10, 300);
    network.apply_fault(Fault::Cut(1, 2));
    assert_found(&mut network, 2, &keys, 1, 20);
}

#[test]
fn lookup_tries_another_relay_after_a_dead_one() {
    for dead_relay_index in [0, 1] {
        let mut network = Network::new(3, WORKER_COUNT, 1);
        let keys = network.add_connections(1, 1, 300);
        network.apply_fault(Fault::Cut(1, 2));
        network.dead_relay_index = Some(dead_relay_index);
        assert_found(&mut network, 2, &keys, 1, 80);
    }
}

#[test]
fn redirect_ends_when_the_owner_leaves_or_it_expires() {
    for is_killed in [true, false] {
        let mut network = Network::new(2, WORKER_COUNT, 1);
        let key = network.add_connections(0, 1, 300)[0];
        network.drain(0, &[1]);
        let now = network.now;
        assert_eq!(
            network.get_process(0, 0).stack.locator.get_owner(now, key),
            Some(get_owner(1, key))
        );
        if is_killed {
            network.apply_fault(Fault::Kill(1));
            network.publish_members();
        } else {
            network.run_for(milliseconds(31_000));
        }
        let now = network.now;
        assert_eq!(
            network.get_process(0, 0).stack.locator.get_owner(now, key),
            None
        );
    }
}

#[test]
fn unanswered_lookups_are_bounded_and_not_cached() {
    let mut network = Network::new(40, WORKER_COUNT, 1);
    let keys = network.add_connections(1, 1, 300);
    network.apply_fault(Fault::Block(0, 1));
    network.record = Some(Vec::new());
    let now = network.now;
    let stack = &mut network.get_process(0, 0).stack;
    for key in keys
        .iter()
        .copied()
        .chain((1..50_000).map(ConnectionKey::from_bits))
    {
        stack
            .locator
            .hold_packet(now, key, Search::default(), 0, 4_096);
    }
    assert_eq!(
        stack.locator.statistics().dropped_packet_count,
        50_000 - 8_192
    );
    network.run_for(milliseconds(500));
    assert!(network.record.take().unwrap().len() <= 10_200);
    network.run_for(milliseconds(2_000));
    assert!(network.get_process(0, 0).stack.is_idle());
    network.run_for(LocatorConfig::default().packet_lifetime);
    let stack = &network.get_process(0, 0).stack;
    assert_eq!(stack.locator.statistics().dropped_packet_count, 50_000);
    network.heal();
    assert_found(&mut network, 0, &keys, 1, 2);
}

#[test]
fn clients_of_a_dead_node_cause_few_queries_once_their_lookups_have_failed() {
    let mut network = Network::new(40, 1, 1);
    let count_queries = |network: &mut Network| {
        network.record = Some(Vec::new());
        for index in 0..1_000 {
            let (now, key) = (network.now, ConnectionKey::from_bits(index % 50));
            let stack = &mut network.get_process(0, 0).stack;
            stack
                .locator
                .hold_packet(now, key, Search::default(), 0, 100);
            network.run_for(Duration::from_micros(10_300));
        }
        network.record.take().unwrap().len()
    };
    count_queries(&mut network);
    let query_count = count_queries(&mut network);
    assert!(query_count <= 20_000, "{query_count} queries");
}

#[test]
fn lookup_that_the_directory_answers_takes_two_messages_in_any_site() {
    for node_count in [4, 100] {
        let mut network = Network::new(node_count, WORKER_COUNT, 1);
        let key = network.add_connections(1, 1, 300)[0];
        let (now, owner, directory) = (network.now, get_owner(1, key), get_worker_id(2, 0));
        for message in encode_registrations(owner, &[(key, 0)], 1200) {
            let process = network.get_process(2, 0);
            (process.stack).handle_message(now, owner, &message, &mut process.worker);
        }
        network.record = Some(Vec::new());
        let search = Search {
            first_workers: [None, Some(directory)],
            ..Search::default()
        };
        (network.get_process(0, 0).stack)
            .locator
            .hold_packet(now, key, search, 7, 100);
        network.run_for(milliseconds(2));
        assert_eq!(network.record.take().unwrap().len(), 2);
        let forwarded_packets = &network.get_process(0, 0).worker.forwarded_packets;
        assert_eq!(*forwarded_packets, [(owner, 7)]);
    }
}

const UNLIKELY_SEARCH: Search = Search {
    first_workers: [None; 2],
    is_unlikely: true,
    id: None,
    is_reset: false,
};

#[test]
fn owner_that_the_directory_has_lost_is_still_found() {
    let mut network = Network::new(12, WORKER_COUNT, 1);
    let key = network.add_connections(1, 1, 300)[0];
    let now = network.now;
    (network.get_process(0, 0).stack)
        .locator
        .hold_packet(now, key, UNLIKELY_SEARCH, 7, 100);
    network.run_for(milliseconds(200));
    let forwarded_packets = &network.get_process(0, 0).worker.forwarded_packets;
    assert_eq!(*forwarded_packets, [(get_owner(1, key), 7)]);
}

#[test]
fn clients_of_a_silent_or_drained_node_cause_no_more_queries_in_a_larger_site() {
    let drained_search = Search {
        id: Some((get_worker_id(999, 0), 1)),
        ..Search::default()
    };
    let cases = [4, 40, 200].map(|node_count| (node_count, UNLIKELY_SEARCH));
    for (node_count, search) in cases.into_iter().chain([(100, drained_search)]) {
        let mut network = Network::new(node_count, 1, 1);
        network.record = Some(Vec::new());
        for _ in 0..40 {
            for index in 0..2_000 {
                let (now, key) = (network.now, ConnectionKey::from_bits(index.into()));
                let stack = &mut network.get_process(index % node_count, 0).stack;
                stack.locator.hold_packet(now, key, search, 0, 100);
            }
            network.run_for(milliseconds(100));
        }
        let query_count = network.record.take().unwrap().len();
        assert!(
            (1..=20_000).contains(&query_count),
            "{query_count} in a site of {node_count}"
        );
    }
}

#[test]
fn key_that_fails_twice_is_not_looked_up_until_its_backoff_ends_or_a_node_returns() {
    let mut network = Network::new(2, 1, 1);
    let start_lookup = |network: &mut Network| {
        let now = network.now;
        let stack = &mut network.get_process(0, 0).stack;
        stack
            .locator
            .hold_packet(now, ConnectionKey::from_bits(1), Search::default(), 0, 100);
        let has_started = !stack.is_idle();
        while !network.get_process(0, 0).stack.is_idle() {
            network.run_for(milliseconds(10));
        }
        has_started
    };
    assert_eq!(
        [(); 3].map(|()| start_lookup(&mut network)),
        [true, true, false]
    );
    network.run_for(milliseconds(500));
    assert_eq!([(); 2].map(|()| start_lookup(&mut network)), [true, false]);
    network.get_process(0, 0).stack.locator.set_members(&[]);
    network.publish_members();
    assert!(start_lookup(&mut network));
}

#[test]
fn packets_of_a_late_lookup_can_be_taken_before_it_fails() {
    let mut network = Network::new(2, 1, 1);
    let (now, key) = (network.now, ConnectionKey::from_bits(7));
    let locator = &mut network.get_process(0, 0).stack.locator;
    locator.hold_packet(now, key, Search::default(), 1, 100);
    assert!(!locator.are_all_lookups_late());
    network.run_for(milliseconds(400));
    let locator = &mut network.get_process(0, 0).stack.locator;
    assert!(locator.are_all_lookups_late() && !locator.is_idle());
    assert_eq!(locator.take_lookup_packets(), [1]);
    assert!(locator.is_idle());
}

#[test]
fn lookup_without_a_packet_keeps_no_node_from_stopping() {
    let mut network = Network::new(2, 1, 1);
    let (now, key) = (network.now, quic_handoff_types::ConnectionKey::from_bits(7));
    let stack = &mut network.get_process(0, 0).stack;
    stack.locator.start_lookup(now, key);
    assert!(stack.is_idle());
    stack
        .locator
        .hold_packet(now, key, Search::default(), 1, 100);
    assert!(!stack.is_idle());
}

#[test]
fn packets_that_arrive_during_a_backoff_reach_the_owner() {
    let mut network = Network::new(2, WORKER_COUNT, 1);
    let key = network.add_connections(1, 1, 300)[0];
    network.apply_fault(Fault::Pause(1, milliseconds(2_900)));
    for number in [100, 101] {
        let now = network.now;
        (network.get_process(0, 0).stack).locator.hold_packet(
            now,
            key,
            Search::default(),
            number,
            100,
        );
        while !network.get_process(0, 0).stack.is_idle() {
            network.run_for(milliseconds(10));
        }
    }
    let now = network.now;
    for number in 102..107 {
        (network.get_process(0, 0).stack).locator.hold_packet(
            now,
            key,
            Search::default(),
            number,
            100,
        );
    }
    network.run_for(milliseconds(3_000));
    let expected = (100..107).map(|number| (get_owner(1, key), number));
    let forwarded_packets = &network.get_process(0, 0).worker.forwarded_packets;
    assert_eq!(*forwarded_packets, Vec::from_iter(expected));
}

#[test]
fn failed_lookup_keeps_all_its_packets() {
    let mut network = Network::new(2, WORKER_COUNT, 1);
    let key = network.add_connections(1, 1, 300)[0];
    network.get_process(0, 0).stack.locator.set_members(&[]);
    let now = network.now;
    for number in 0..5 {
        (network.get_process(0, 0).stack).locator.hold_packet(
            now,
            key,
            Search::default(),
            number,
            100,
        );
    }
    network.run_for(milliseconds(1_000));
    network.publish_members();
    network.run_for(milliseconds(100));
    let count = network.get_process(0, 0).worker.forwarded_packets.len();
    assert_eq!(count, 5, "{count} of 5 packets were forwarded");
}

#[test]
fn lookup_holds_more_than_256_packets_of_one_connection() {
    let mut network = Network::new(2, WORKER_COUNT, 1);
    let key = network.add_connections(1, 1, 300)[0];
    assert_found(&mut network, 0, &[key; 5_000], 1, 20);
}

#[test]
fn answer_after_the_end_of_a_lookup_delivers_its_packets() {
    let mut network = Network::new(2, WORKER_COUNT, 1);
    let key = network.add_connections(1, 1, 300)[0];
    network.apply_fault(Fault::Pause(1, milliseconds(800)));
    assert_found(&mut network, 0, &[key; 5], 1, 900);
}

#[test]
fn connection_that_fills_the_lookup_buffer_evicts_only_its_own_oldest_packets() {
    let mut network = Network::new(2, 1, 1);
    let keys = network.add_connections(1, 2, 300);
    let (now, size) = (network.now, LocatorConfig::default().max_lookup_bytes / 4);
    for number in 0..10 {
        let key = keys[usize::from(number > 0)];
        (network.get_process(0, 0).stack).locator.hold_packet(
            now,
            key,
            Search::default(),
            number,
            size,
        );
    }
    network.run_for(milliseconds(20));
    let process = network.get_process(0, 0);
    let mut numbers = Vec::from_iter(process.worker.forwarded_packets.iter().map(|it| it.1));
    numbers.sort_unstable();
    assert_eq!(numbers, [0, 7, 8, 9]);
    assert_eq!(process.stack.locator.statistics().dropped_packet_count, 6);
}

#[test]
fn worker_that_forgets_a_redirect_accepts_no_older_one() {
    let mut network = Network::new(4, 1, 1);
    let key = network.add_connections(0, 1, 300)[0];
    for node in 0..3 {
        network.drain(node, &[node + 1]);
    }
    // Node 0 still points to node 1, which points to node 2.
    let search = Search {
        first_workers: [Some(get_worker_id(0, 0)), None],
        ..Search::default()
    };
    let now = network.now;
    let stack = &mut network.get_process(2, 0).stack;
    stack.locator.forget_redirect(key);
    stack.locator.hold_packet(now, key, search, 7, 100);
    network.run_for(milliseconds(20));
    let forwarded_packets = &network.get_process(2, 0).worker.forwarded_packets;
    assert_eq!(*forwarded_packets, [(get_worker_id(3, 0), 7)]);
}

/// A drained worker is not idle until it has given these to a serving node.
#[test]
fn packets_for_a_silent_owner_can_be_taken_from_their_failed_lookup() {
    let mut network = Network::new(2, 1, 1);
    let key = network.add_connections(1, 1, 300)[0];
    network.apply_fault(Fault::Pause(1, milliseconds(3_000)));
    let now = network.now;
    for packet in [7, 8] {
        (network.get_process(0, 0).stack).locator.hold_packet(
            now,
            key,
            Search::default(),
            packet,
            100,
        );
    }
    network.run_for(milliseconds(1_000));
    let stack = &mut network.get_process(0, 0).stack;
    assert!(stack.locator.has_lookup_packets());
    assert_eq!(stack.locator.take_lookup_packets(), [7, 8]);
    assert!(!stack.locator.has_lookup_packets());
}
