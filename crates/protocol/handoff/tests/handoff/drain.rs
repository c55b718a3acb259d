//! The scheduler: pace, placement, slow links, large snapshots and refusals.

use quic_handoff_handoff::{MoveReason, Refusal};
use quic_handoff_locator::select_worker;
use quic_handoff_types::{ClientResponse, Instant, ServerId};

use crate::network::{Network, get_worker_id, milliseconds};

fn build_loaded_site() -> Network {
    let mut network = Network::new(4, 8, 1);
    network.add_connections(0, 15_000, 1_000);
    network
}

#[test]
fn drain_moves_15000_connections_within_a_second() {
    for targets in [&[1, 2, 3][..], &[1]] {
        let mut network = build_loaded_site();
        let (status, elapsed) = network.drain(0, targets);
        assert_eq!((status.moved_count, status.aborted_count), (15_000, 0));
        assert!(elapsed < milliseconds(1_000));
        assert!(network.get_max_stall() < milliseconds(2));
        let reported = status.freeze_times.0.max();
        assert!(u128::from(reported) >= network.get_max_stall().as_micros());
    }
}

#[test]
fn most_connections_reach_their_home_worker_on_idle_targets() {
    let mut network = build_loaded_site();
    network.drain(0, &[1, 2, 3]);
    let home_counts = network.processes.iter().map(|(id, process)| {
        let keys = process.worker.entries.keys();
        keys.filter(|&&key| select_worker(key, 8) == id.index)
            .count()
    });
    let home_count: usize = home_counts.sum();
    assert!(home_count > 14_000, "{home_count} of 15,000");
}

#[test]
fn at_most_128_connections_are_in_doubt_with_a_near_target() {
    let mut network = build_loaded_site();
    network.start_drain(0, &[1]);
    let count_frozen = |_| {
        network.run_for(milliseconds(1) / 10);
        15_000 - network.count_running(0) - network.count_running(1)
    };
    let max_frozen_count = (0..500).map(count_frozen).max().unwrap();
    assert!((64..=128).contains(&max_frozen_count), "{max_frozen_count}");
}

#[test]
fn drain_to_distant_targets_freezes_no_burst_of_batches() {
    let mut network = Network::new(4, 1, 1);
    network.one_way_delay = milliseconds(15);
    network.add_connections(0, 15_000, 1_000);
    network.start_drain(0, &[1, 2, 3]);
    let count_freezes = |_| {
        let running_count = network.count_running(0);
        network.run_for(milliseconds(2));
        running_count - network.count_running(0)
    };
    let max_freeze_count = (0..750).map(count_freezes).max().unwrap();
    assert!(max_freeze_count <= 150, "{max_freeze_count}");
    assert_eq!(network.count_running(0), 0);
}

#[test]
fn drain_ends_with_the_clients_that_confirm_promptly() {
    let mut network = Network::new(2, 1, 1);
    let slow_keys = network.add_connections(0, 3_000, 1_000);
    network.add_connections(0, 3_000, 1_000);
    let delays = slow_keys.iter().map(|&key| (key, milliseconds(200)));
    network.get_process(0, 0).worker.client_delays = delays.collect();
    network.start_drain(0, &[1]);
    while network.count_running(0) > 1_500 {
        network.run_for(milliseconds(1));
    }
    let entries = &network.get_process(0, 0).worker.entries;
    assert!(!slow_keys.iter().any(|key| entries.contains_key(key)));
    assert_eq!(network.finish_drain(0).0.moved_count, 6_000);
}

#[test]
fn drain_repairs_one_percent_loss_within_milliseconds() {
    let mut network = build_loaded_site();
    network.loss_probability = 0.01;
    let (status, elapsed) = network.drain(0, &[1, 2, 3]);
    assert_eq!((status.moved_count, status.aborted_count), (15_000, 0));
    assert!(elapsed < milliseconds(1_000));
    assert!(network.get_max_stall() < milliseconds(20));
}

#[test]
fn drain_queues_before_the_freeze_on_slow_links() {
    for (bytes_per_second, max_stall, max_elapsed) in [(12.5e6, 50, 2_000), (2.5e6, 150, 10_000)] {
        let mut network = build_loaded_site();
        network.bytes_per_second = bytes_per_second;
        let (status, elapsed) = network.drain(0, &[1, 2, 3]);
        assert_eq!(status.moved_count, 15_000);
        assert!(elapsed < milliseconds(max_elapsed));
        assert!(network.get_max_stall() < milliseconds(max_stall));
    }
}

#[test]
fn drain_progresses_when_every_message_waits_for_the_scheduler() {
    let mut network = build_loaded_site();
    network.jitter = milliseconds(20);
    let (status, elapsed) = network.drain(0, &[1]);
    assert_eq!(status.moved_count, 15_000);
    assert!(elapsed < milliseconds(5_000));
    assert!(network.get_max_stall() < milliseconds(150));
}

#[test]
fn drain_spreads_connections_by_free_capacity() {
    let mut network = build_loaded_site();
    network
        .iter_node(1)
        .for_each(|process| process.worker.capacity = 4_000);
    network
        .iter_node(2)
        .for_each(|process| process.worker.capacity = 2_000);
    network
        .iter_node(3)
        .for_each(|process| process.worker.capacity = 0);
    network.drain(0, &[1, 2, 3]);
    assert!((9_000..11_000).contains(&network.count_running(1)));
    assert_eq!(network.count_running(1) + network.count_running(2), 15_000);
    assert!(
        network
            .iter_node(1)
            .all(|process| (1_000..1_500).contains(&process.worker.entries.len()))
    );
}

#[test]
fn small_snapshots_do_not_wait_behind_large_ones() {
    let mut network = Network::new(2, 2, 1);
    network.bytes_per_second = 125e6;
    network.loss_probability = 0.01;
    let small_keys = network.add_connections(0, 2_000, 1_000);
    network.add_connections(0, 12, 3 << 20);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!(status.moved_count, 2_012);
    assert!(
        small_keys
            .iter()
            .all(|key| network.stalls[key] < milliseconds(20))
    );
    assert!(network.get_max_stall() < milliseconds(150));
}

#[test]
fn large_snapshots_move_one_at_a_time_and_end_before_the_small_ones() {
    let mut network = Network::new(4, 1, 1);
    network.add_connections(0, 4_000, 1_000);
    let large_keys = network.add_connections(0, 8, 80 << 10);
    network.start_drain(0, &[1, 2, 3]);
    let mut moved_count = 0;
    for _ in 0..1_000 {
        network.run_for(milliseconds(2));
        let moved_keys = (large_keys.iter()).filter(|key| network.stalls.contains_key(key));
        let previous_count = std::mem::replace(&mut moved_count, moved_keys.count());
        assert!(moved_count <= previous_count + 1, "{moved_count} at once");
        if moved_count == large_keys.len() {
            break;
        }
    }
    assert_eq!(moved_count, large_keys.len());
    assert!(network.count_running(0) > 0);
}

#[test]
fn snapshot_over_the_stall_budget_is_refused_without_a_freeze() {
    let mut network = Network::new(2, 1, 1);
    network.bytes_per_second = 12.5e6;
    let keys = network.add_connections(0, 1, 8 << 20);
    network.add_connections(0, 100, 1_000);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!(status.moved_count, 100);
    assert_eq!(status.refused_counts, [(Refusal::StallBudget, 1)].into());
    assert!(!network.stalls.contains_key(&keys[0]));
}

#[test]
fn drain_is_refused_with_the_reason() {
    type Setup = fn(&mut Network);
    let cases: [(Setup, Refusal); 5] = [
        (
            |network| network.get_process(1, 0).worker.capacity = 0,
            Refusal::TargetFull,
        ),
        (
            |network| network.get_process(1, 0).stack.handoff.set_accepting(false),
            Refusal::TargetDraining,
        ),
        (
            |network| network.get_process(1, 0).worker.refusal = Some(Refusal::Incompatible),
            Refusal::Incompatible,
        ),
        (
            |network| {
                network
                    .get_process(0, 0)
                    .stack
                    .remove_link(Instant::default(), ServerId(1))
            },
            Refusal::NoTarget,
        ),
        (
            |network| {
                let entries = network.get_process(0, 0).worker.entries.values_mut();
                entries.for_each(|entry| entry.movable_at = Instant::NEVER);
            },
            Refusal::Cooldown,
        ),
    ];
    for (setup, reason) in cases {
        let mut network = Network::new(2, 1, 1);
        network.add_connections(0, 50, 1_000);
        setup(&mut network);
        let (status, elapsed) = network.drain(0, &[1]);
        assert_eq!(status.refused_counts, [(reason, 50)].into());
        assert_eq!(network.count_running(0), 50);
        assert!(elapsed < milliseconds(6_000));
    }
}

#[test]
fn refused_connections_get_another_attempt_before_they_would_be_closed() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 50, 1_000);
    network.get_process(1, 0).worker.refusal = Some(Refusal::Incompatible);
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(6_000));
    network.get_process(1, 0).worker.refusal = None;
    network.run_for(milliseconds(500));
    assert_eq!(network.count_running(0), 50);
    (network.get_process(0, 0).stack.handoff.capacity_mut()).needs_reserve = true;
    network.run_for(milliseconds(500));
    assert_eq!(network.count_running(1), 50);
}

#[test]
fn drain_fills_a_target_exactly_and_refuses_the_rest() {
    let mut network = Network::new(2, 4, 1);
    network.add_connections(0, 400, 1_000);
    network
        .iter_node(1)
        .for_each(|process| process.worker.capacity = 30);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!((status.moved_count, status.aborted_count), (120, 0));
    assert_eq!(status.refused_counts, [(Refusal::TargetFull, 280)].into());
}

#[test]
fn drain_stops_at_its_limit() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 100, 1_000);
    let now = network.now;
    network
        .get_process(0, 0)
        .stack
        .start_drain(now, &[ServerId(1)], Some(37));
    network.finish_drain(0);
    assert_eq!(
        (network.count_running(0), network.count_running(1)),
        (63, 37)
    );
}

#[test]
fn limited_drain_admits_no_new_connection_after_a_second_in_any_round() {
    let mut network = Network::new(2, 1, 1);
    let group = network.add_connections(0, 1, 1_000)[0];
    (network.get_process(0, 0).worker.member_counts).insert(group, 600);
    let start_round = |network: &mut Network| {
        let now = network.now;
        (network.get_process(0, 0).stack).start_drain(now, &[ServerId(1)], Some(500));
    };
    // Each round lasts 0.6 s and gets 10 new connections, the last of them after 0.36 s.
    for expected_count in [10, 20, 20, 20] {
        start_round(&mut network);
        for _ in 0..10 {
            network.add_connections(0, 1, 1_000);
            network.run_for(milliseconds(40));
        }
        network.run_for(milliseconds(200));
        assert_eq!(network.count_running(1), expected_count);
    }
    network.finish_drain(0);
    // The next drain takes those that the first has left.
    start_round(&mut network);
    network.run_for(milliseconds(200));
    assert_eq!(
        (network.count_running(0), network.count_running(1)),
        (1, 40)
    );
}

#[test]
fn limited_drain_waits_for_its_own_confirmations_and_not_for_those_of_joins() {
    let mut network = Network::new(2, 1, 1);
    network.get_process(1, 0).worker.client_response = Some(ClientResponse::default());
    network.add_connections(0, 3, 1_000);
    let now = network.now;
    (network.get_process(0, 0).stack).start_drain(now, &[ServerId(1)], Some(2));
    network.run_for(milliseconds(20));
    let keys = Vec::from_iter(network.get_process(0, 0).worker.entries.keys().copied());
    network.request_moves(
        get_worker_id(0, 0),
        MoveReason::Join,
        get_worker_id(1, 0),
        &keys,
    );
    network.run_for(milliseconds(20));
    assert_eq!(network.count_running(1), 3);
    let stack = &mut network.get_process(0, 0).stack;
    assert_eq!(stack.get_confirmation_status().unsettled_count, 2);
    // The join is still followed, and a full drain waits for it.
    stack.cancel_drain();
    assert_eq!(stack.get_confirmation_status().unsettled_count, 3);
    stack.start_drain(now, &[ServerId(1)], None);
    assert_eq!(stack.get_confirmation_status().unsettled_count, 3);
}

#[test]
fn prioritized_groups_move_ahead_of_the_configured_pace() {
    let mut network = Network::new(2, 1, 1);
    let keys = network.add_connections(0, 2_400, 1_000);
    let (now, source) = (network.now, network.get_process(0, 0));
    source
        .stack
        .handoff
        .set_drain_duration(milliseconds(60_000));
    source
        .stack
        .handoff
        .set_pace_deadline(now + milliseconds(60_000));
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(100));
    let source = network.get_process(0, 0);
    (keys[..200].iter()).for_each(|key| source.stack.handoff.prioritize_group(*key));
    network.run_for(milliseconds(1_000));
    let entries = &network.get_process(0, 0).worker.entries;
    assert!(keys[..200].iter().all(|key| !entries.contains_key(key)));
    // The pace allows 40 others a second, in batches of 16.
    assert!((2_130..2_200).contains(&entries.len()), "{}", entries.len());
}

#[test]
fn group_that_outgrows_the_limit_before_its_freeze_stays() {
    for (member_count, expected_count) in [(5, 0), (6, 1)] {
        let mut network = Network::new(2, 1, 1);
        network.add_connections(0, 1, 1_000);
        let now = network.now;
        let source = network.get_process(0, 0);
        let (&key, entry) = source.worker.entries.iter_mut().next().unwrap();
        entry.movable_at = now + milliseconds(100);
        source.worker.member_counts.insert(key, 4);
        source.stack.start_drain(now, &[ServerId(1)], Some(5));
        network.run_for(milliseconds(50));
        for node in [0, 1] {
            (network.get_process(node, 0).worker.member_counts).insert(key, member_count);
        }
        network.run_for(milliseconds(1_000));
        assert_eq!(network.count_running(0), expected_count);
    }
}

#[test]
fn cancelled_drain_leaves_every_connection_running() {
    let mut network = build_loaded_site();
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(50));
    network
        .iter_node(0)
        .for_each(|process| process.stack.cancel_drain());
    network.run_for(milliseconds(1_000));
    assert!(network.count_running(0) > 5_000);
    assert_eq!(network.count_running(0) + network.count_running(1), 15_000);
    assert!(
        network
            .processes
            .values()
            .all(|process| process.stack.is_idle())
    );
}

#[test]
fn commit_waits_for_the_transmit_queue() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 1_000, 1_000);
    network.get_process(0, 0).worker.flushed_at = network.now + milliseconds(500);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!(status.moved_count, 1_000);
    assert!(
        status.aborted_count <= 16,
        "later batches must wait before their freeze"
    );
    assert!(network.get_max_stall() < milliseconds(110));
}

/// This network has no controller, like a node whose control thread is late.
#[test]
fn target_that_closes_each_arrival_gets_only_its_first_window() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 200, 1_000);
    network.get_process(1, 0).worker.client_response = Some(ClientResponse {
        is_closed_by_server: true,
        ..ClientResponse::default()
    });
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(500));
    let moved_count = 200 - network.count_running(0);
    assert!(
        (1..=16).contains(&moved_count),
        "moved_count = {moved_count}"
    );
}

#[test]
fn close_after_a_join_does_not_count_against_a_target() {
    for (is_join, expected_count) in [(true, 0), (false, 3)] {
        let mut network = Network::new(2, 1, 1);
        network.get_process(1, 0).worker.client_response = Some(ClientResponse {
            is_closed_by_server: true,
            ..ClientResponse::default()
        });
        let keys = network.add_connections(0, 3, 1_000);
        if is_join {
            network.request_moves(
                get_worker_id(0, 0),
                MoveReason::Join,
                get_worker_id(1, 0),
                &keys,
            );
        } else {
            network.start_drain(0, &[1]);
        }
        network.run_for(milliseconds(500));
        assert_eq!(network.count_running(1), 3, "is_join = {is_join}");
        let status = network.get_process(0, 0).stack.get_confirmation_status();
        let closed_counts = status.processes.values().map(|it| it.closed_count);
        assert_eq!(closed_counts.sum::<u64>(), expected_count);
    }
}

#[test]
fn limited_drain_does_not_count_a_join_within_its_node() {
    let mut network = Network::new(2, 2, 1);
    let key = network.add_connections(0, 1, 1_000)[0];
    let (now, owner) = (network.now, network.find_owner(0, key));
    for process in network.iter_node(0) {
        (process.stack).add_link(now, owner.server_id, 2, &[9; 32]);
    }
    // The drain has no target yet, so the join moves the connection first.
    (network.get_process(0, owner.index).stack).start_drain(now, &[], Some(1));
    let other_worker = get_worker_id(0, 1 - owner.index);
    network.run_for(milliseconds(50));
    network.request_moves(owner, MoveReason::Join, other_worker, &[key]);
    network.run_for(milliseconds(450));
    assert_eq!(network.find_owner(0, key), other_worker);
    let status = network
        .get_process(0, owner.index)
        .stack
        .handoff
        .drain_status();
    assert_eq!(status.moved_count, 0, "no connection has left the node");
}
