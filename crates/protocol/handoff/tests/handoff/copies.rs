//! Each connection is in one move at a time, and each move ends.

use std::time::Duration;

use quic_handoff_handoff::{MoveReason, Refusal};
use quic_handoff_types::ConnectionKey;

use crate::network::{Network, get_worker_id, milliseconds};

/// Node 0 has one connection of 64 KiB, for which every pass of a copy finds `pass_size` new bytes.
/// Its link has 100 Mbit/s.
fn create_copying_site(pass_size: usize) -> (Network, Vec<ConnectionKey>) {
    let mut network = Network::new(3, 1, 1);
    (network.bytes_per_second, network.one_way_delay) = (12.5e6, milliseconds(2));
    network.get_process(0, 0).worker.pass_size = pass_size;
    let keys = network.add_connections(0, 1, 64 << 10);
    (network, keys)
}

#[test]
fn repeated_directed_moves_and_a_drain_share_one_copy() {
    for drain_start_millis in 0..30 {
        let (mut network, keys) = create_copying_site(200 << 10);
        for millis in 0..600 {
            if millis == drain_start_millis {
                network.start_drain(0, &[2]);
            }
            if millis >= 15 {
                network.request_moves(
                    get_worker_id(0, 0),
                    MoveReason::Join,
                    get_worker_id(1, 0),
                    &keys,
                );
            }
            network.run_for(milliseconds(1));
        }
        assert_eq!(network.count_running(1) + network.count_running(2), 1);
        assert_eq!(network.get_process(0, 0).worker.copy_count, 1);
    }
}

#[test]
fn copy_whose_passes_never_become_short_ends_in_a_freeze_within_the_budget() {
    let (mut network, _) = create_copying_site(360 << 10);
    let (status, elapsed) = network.drain(0, &[1]);
    assert_eq!(status.moved_count, 1);
    assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
}

#[test]
fn copy_whose_passes_exceed_the_budget_is_refused() {
    let (mut network, _) = create_copying_site(4 << 20);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!(status.refused_counts, [(Refusal::StallBudget, 1)].into());
}

#[test]
fn save_that_exceeds_the_budget_is_repeated_rarely_and_refused_for_that() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 1, 1_000);
    network.get_process(0, 0).worker.save_time = milliseconds(400);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!(status.refused_counts, [(Refusal::StallBudget, 1)].into());
    assert_eq!(network.get_process(0, 0).worker.freeze_count, 2);
}

#[test]
fn connection_whose_save_has_become_fast_moves_before_the_drain_would_close_it() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 1, 1_000);
    network.get_process(0, 0).worker.save_time = milliseconds(400);
    // The third overrun starts a delay of 30 s.
    while network.get_process(0, 0).worker.freeze_count < 3 {
        network.drain(0, &[1]);
    }
    let source = network.get_process(0, 0);
    source.worker.save_time = Duration::ZERO;
    source.stack.handoff.capacity_mut().needs_reserve = true;
    let (status, elapsed) = network.drain(0, &[1]);
    assert_eq!(status.moved_count, 1);
    assert!(elapsed < Duration::from_secs(2), "{elapsed:?}");
}

#[test]
fn members_of_groups_count_against_the_limit_of_connections_in_doubt() {
    const GROUP_COUNT: usize = 1_000;
    const MEMBER_COUNT: usize = 10;
    let mut network = Network::new(2, 1, 1);
    for key in network.add_connections(0, GROUP_COUNT, 1_000) {
        for node in [0, 1] {
            let worker = &mut network.get_process(node, 0).worker;
            worker.member_counts.insert(key, MEMBER_COUNT as u64);
        }
    }
    network.start_drain(0, &[1]);
    let count_frozen = |_| {
        network.run_for(milliseconds(1) / 10);
        MEMBER_COUNT * (GROUP_COUNT - network.count_running(0) - network.count_running(1))
    };
    let max_frozen_count = (0..5_000).map(count_frozen).max().unwrap();
    assert!(
        (64..128 + MEMBER_COUNT).contains(&max_frozen_count),
        "{max_frozen_count}"
    );
    assert_eq!(network.count_running(1), GROUP_COUNT);
}
