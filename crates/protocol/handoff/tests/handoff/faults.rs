//! Crashes, pauses and partitions. The network asserts throughout that no connection has two owners.

use quic_handoff_handoff::{MoveReason, Step};

use crate::network::{Fault, Network, get_worker_id, milliseconds};

/// The steps of a successful handoff.
fn list_steps() -> impl Iterator<Item = Step> {
    Step::ALL
        .into_iter()
        .filter(|step| *step <= Step::DoneReceived)
}

fn build_site(step: Step, faults: &[Fault]) -> Network {
    println!("{faults:?} at {step:?}");
    let mut network = Network::new(3, 2, 1);
    network.add_connections(0, 200, 1_000);
    network.trigger = Some((step, faults.to_vec()));
    network
}

fn count_all_running(network: &mut Network) -> usize {
    (0..3).map(|node| network.count_running(node)).sum()
}

#[test]
fn cut_link_loses_nothing_at_any_step() {
    let (forward, backward) = (Fault::Cut(0, 1), Fault::Cut(1, 0));
    for faults in [&[forward][..], &[backward], &[forward, backward]] {
        for step in list_steps() {
            let mut network = build_site(step, faults);
            let (status, _) = network.drain(0, &[1]);
            assert!(network.trigger.is_none());
            assert_eq!(
                (status.lost_count, count_all_running(&mut network)),
                (0, 200)
            );
            assert!(network.get_max_stall() < milliseconds(50));
        }
    }
}

#[test]
fn target_releases_a_batch_whose_commit_never_arrives() {
    let mut network = build_site(Step::Committed, &[Fault::Block(0, 1)]);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!((status.lost_count, network.count_running(0)), (0, 200));
    assert!(network.get_max_stall() < milliseconds(200));
    assert!(
        network
            .iter_node(0)
            .flat_map(|process| process.worker.entries.values())
            .any(|entry| entry.epoch == 2)
    );
}

#[test]
fn pause_of_either_side_loses_nothing_at_any_step() {
    for (node, duration) in [(0, 60), (0, 400), (1, 60), (1, 2_000)] {
        for step in list_steps() {
            let mut network = build_site(step, &[Fault::Pause(node, milliseconds(duration))]);
            let (status, _) = network.drain(0, &[1]);
            assert_eq!((status.moved_count, network.count_running(1)), (200, 200));
        }
    }
}

#[test]
fn pause_within_the_idle_timeout_loses_nothing_at_any_step() {
    let pause = Fault::Pause(1, crate::worker::IDLE_TIMEOUT - milliseconds(1_000));
    for step in list_steps() {
        let mut network = build_site(step, &[pause]);
        let (status, _) = network.drain(0, &[1]);
        assert_eq!(
            (status.lost_count, count_all_running(&mut network)),
            (0, 200)
        );
    }
}

#[test]
fn source_that_wakes_after_its_deadline_still_gets_the_release() {
    // The target is cut off while the source sends COMMIT, and releases the batch.
    let pause = Fault::Pause(0, crate::worker::IDLE_TIMEOUT + milliseconds(2_000));
    let mut network = build_site(Step::Committed, &[pause, Fault::Block(0, 1)]);
    let (status, _) = network.drain(0, &[1]);
    assert_eq!(
        (status.lost_count, count_all_running(&mut network)),
        (0, 200)
    );
}

#[test]
fn target_takes_nothing_until_it_has_caught_up_with_client_packets() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 200, 1_000);
    let watermark = network.now;
    (network.get_process(1, 0).stack)
        .handoff
        .set_input_watermark(watermark);
    network.run_for(milliseconds(20));
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(2_000));
    assert_eq!(network.count_running(0), 200);
    let watermark = network.now + milliseconds(10_000);
    (network.get_process(1, 0).stack)
        .handoff
        .set_input_watermark(watermark);
    let (status, _) = network.finish_drain(0);
    assert_eq!((status.moved_count, status.aborted_count), (200, 0));
}

#[test]
fn source_that_is_behind_its_client_packets_drains_slower_but_finishes() {
    let [normal_time, overloaded_time] = [false, true].map(|is_overloaded| {
        let mut network = Network::new(2, 1, 1);
        network.add_connections(0, 15_000, 300);
        let start = network.now;
        if is_overloaded {
            (network.get_process(0, 0).stack)
                .handoff
                .set_input_watermark(start);
        }
        assert_eq!(network.drain(0, &[1]).0.moved_count, 15_000);
        network.now - start
    });
    assert!(normal_time < milliseconds(2_000), "{normal_time:?}");
    let expected = milliseconds(4_000)..milliseconds(5_000);
    assert!(expected.contains(&overloaded_time), "{overloaded_time:?}");
}

#[test]
fn dead_target_takes_only_committed_connections() {
    for step in list_steps() {
        let mut network = build_site(step, &[Fault::Kill(1)]);
        let (status, _) = network.drain(0, &[1]);
        assert_eq!(
            network.count_running(0) as u64 + status.moved_count + status.lost_count,
            200
        );
        assert!(status.lost_count <= if step < Step::ReadySent { 0 } else { 32 });
        assert!(network.get_max_stall() < milliseconds(50));
    }
}

#[test]
fn drain_continues_to_other_targets_when_one_dies() {
    let mut network = Network::new(4, 8, 1);
    network.add_connections(0, 15_000, 1_000);
    network.start_drain(0, &[1, 2, 3]);
    network.run_for(milliseconds(200));
    network.apply_fault(Fault::Kill(1));
    network.run_for(milliseconds(700));
    assert_eq!(network.count_running(0), 0);
    assert!(network.finish_drain(0).0.lost_count <= 128);
    assert!(network.get_max_stall() < milliseconds(50));
}

#[test]
fn restarted_target_never_releases() {
    let mut network = build_site(Step::Activated, &[Fault::Kill(1)]);
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(20));
    network.start_node(1);
    let (status, _) = network.finish_drain(0);
    assert!(status.lost_count > 0);
    assert_eq!(
        (
            network.count_running(0),
            status.lost_count + status.moved_count
        ),
        (0, 200)
    );
}

#[test]
fn connection_returns_while_its_first_source_waits_for_done() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 10, 1_000);
    network.trigger = Some((Step::Activated, vec![Fault::Block(1, 0)]));
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(1_000));
    network.get_process(0, 0).stack.cancel_drain();
    assert!(!network.get_process(0, 0).stack.is_idle());
    network.heal();
    let (status, elapsed) = network.drain(1, &[0]);
    assert_eq!(
        (
            status.moved_count,
            status.aborted_count,
            network.count_running(0)
        ),
        (10, 0, 10)
    );
    assert!(elapsed < milliseconds(5));
}

#[test]
fn simultaneous_drains_survive_loss_duplication_and_reordering() {
    for seed in 0..20 {
        let mut network = Network::new(3, 2, seed);
        (network.loss_probability, network.duplicate_probability) = (0.15, 0.15);
        network.jitter = milliseconds(seed);
        for node in [0, 1] {
            network.add_connections(node, 200, 1_500);
            network.add_connections(node, 2, 50_000);
        }
        network.start_drain(0, &[1, 2]);
        network.start_drain(1, &[0, 2]);
        network.run_for(milliseconds(10_000));
        assert_eq!(network.count_running(2), 404, "seed {seed}");
        assert!(
            network
                .processes
                .values()
                .all(|process| process.stack.is_idle())
        );
    }
}

#[test]
fn loss_between_distant_nodes_adds_no_round_trip_to_a_freeze() {
    let freeze_times = [1, 2, 3].map(|seed| {
        let mut network = Network::new(4, 2, seed);
        (network.one_way_delay, network.loss_interval) = (milliseconds(15), 500);
        network.add_connections(0, 15_000, 1_000);
        let (status, _) = network.drain(0, &[1, 2, 3]);
        status.freeze_times.0.max() / 1_000
    });
    assert!(freeze_times.iter().all(|&ms| ms < 70), "{freeze_times:?}");
}

#[test]
fn random_loss_between_distant_nodes_adds_no_round_trip_to_a_freeze() {
    let freeze_times = [1, 2, 3].map(|seed| {
        let mut network = Network::new(4, 2, seed);
        (network.one_way_delay, network.loss_probability) = (milliseconds(15), 0.001);
        network.add_connections(0, 15_000, 1_000);
        let (status, _) = network.drain(0, &[1, 2, 3]);
        status.freeze_times.0.max() / 1_000
    });
    assert!(
        freeze_times.iter().all(|&ms| ms < 70),
        "freeze times in ms: {freeze_times:?}"
    );
}

#[test]
fn lost_done_does_not_count_as_freeze_time() {
    let mut network = Network::new(2, 1, 1);
    network.add_connections(0, 1, 1_000);
    network.trigger = Some((Step::Activated, vec![Fault::Block(1, 0)]));
    network.start_drain(0, &[1]);
    network.run_for(milliseconds(100));
    network.heal();
    let (status, _) = network.finish_drain(0);
    let reported_micros = u128::from(status.freeze_times.0.max());
    assert!((network.get_max_stall().as_micros()..5_000).contains(&reported_micros));
}

#[test]
fn commit_to_a_worker_of_the_same_node_leaves_after_the_removal() {
    for (target_node, expected) in [(1, true), (0, false)] {
        let mut network = Network::new(2, 2, 1);
        let key = network.add_connections(0, 1, 100_000)[0];
        let (now, source) = (network.now, network.find_owner(0, key));
        for process in network.iter_node(0) {
            (process.stack).add_link(now, source.server_id, 2, &[9; 32]);
        }
        let target = get_worker_id(target_node, 1 - source.index);
        network.request_moves(source, MoveReason::Join, target, &[key]);
        network.run_for(milliseconds(500));
        assert_eq!(network.find_owner(target_node, key), target);
        let worker = &network.get_process(0, source.index).worker;
        assert_eq!(worker.has_flushed_before_removal, expected);
    }
}

#[test]
fn target_that_is_behind_its_client_packets_grants_the_first_request_of_a_join() {
    let durations = [false, true].map(|is_behind| {
        let mut network = Network::new(2, 1, 1);
        let keys = network.add_connections(0, 2, 300);
        let move_connection = |network: &mut Network, key| {
            network.request_moves(
                get_worker_id(0, 0),
                MoveReason::Join,
                get_worker_id(1, 0),
                &[key],
            );
        };
        if is_behind {
            let now = network.now;
            (network.get_process(1, 0).stack.handoff).set_input_watermark(now);
        }
        // The first move sets up the link.
        move_connection(&mut network, keys[0]);
        network.run_for(milliseconds(1_000));
        let start = network.now;
        move_connection(&mut network, keys[1]);
        while network.count_running(1) < 2 && network.now - start < milliseconds(1_000) {
            network.run_for(milliseconds(1));
        }
        network.now - start
    });
    assert_eq!(durations[0], durations[1]);
}
