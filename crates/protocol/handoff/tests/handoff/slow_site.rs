//! Drains whose round trips take tens to hundreds of milliseconds.

use quic_handoff_handoff::{LoadSample, Refusal, SAMPLE_INTERVAL};
use quic_handoff_types::timing::MAX_STALL;

use crate::network::{Fault, Network, milliseconds};

const TARGETS: [u16; 6] = [1, 2, 3, 4, 5, 6];

/// Each message takes between `min_delay_ms` and `max_delay_ms`.
fn build_site(connection_count: usize, min_delay_ms: u64, max_delay_ms: u64) -> Network {
    let mut network = Network::new(7, 1, 1);
    network.add_connections(0, connection_count, 900);
    network.one_way_delay = milliseconds(min_delay_ms);
    network.queue_jitter = milliseconds(max_delay_ms - min_delay_ms);
    network
}

#[test]
fn drain_over_slow_and_uneven_links_keeps_the_stall_limit() {
    for (min_delay_ms, max_delay_ms) in [(65, 65), (0, 40), (0, 80)] {
        let mut network = build_site(15_000, min_delay_ms, max_delay_ms);
        network.loss_probability = 0.005;
        let (status, elapsed) = network.drain(0, &TARGETS);
        assert_eq!(status.moved_count, 15_000);
        assert!(elapsed < milliseconds(10_000) && network.get_max_stall() <= MAX_STALL);
    }
}

#[test]
fn drain_of_a_site_that_delays_its_clients_as_much_as_its_peers_finishes() {
    for (min_delay_ms, max_delay_ms, max_seconds) in [(0, 150, 10), (20, 300, 15), (250, 250, 20)] {
        let mut network = build_site(15_000, min_delay_ms, max_delay_ms);
        network.loss_probability = 0.02;
        network.router_rtt = milliseconds(min_delay_ms + max_delay_ms);
        let (status, elapsed) = network.drain(0, &TARGETS);
        assert_eq!(status.moved_count, 15_000);
        assert!(elapsed.as_secs() < max_seconds && status.aborted_count < 750);
    }
}

#[test]
fn peer_link_beyond_the_stall_budget_is_used_only_if_the_clients_would_be_closed() {
    for is_close_imminent in [false, true] {
        let mut network = build_site(1_000, 400, 400);
        (network.get_process(0, 0).stack.handoff.capacity_mut()).needs_reserve = is_close_imminent;
        let (status, _) = network.drain(0, &TARGETS);
        let refused_count = status.refused_counts.get(&Refusal::TargetUnresponsive);
        match is_close_imminent {
            true => assert_eq!(status.moved_count, 1_000),
            false => assert_eq!((refused_count, network.stalls.len()), (Some(&1_000), 0)),
        }
    }
}

/// A few round trips are short, so most of the others look like a queue.
#[test]
fn delays_that_the_site_had_before_do_not_slow_a_drain_to_one_target() {
    for (min_delay_ms, max_delay_ms, max_elapsed_ms) in [(0, 6, 2_000), (20, 40, 4_000)] {
        let mut network = build_site(16_500, min_delay_ms, max_delay_ms);
        network.router_rtt = milliseconds(2 * max_delay_ms);
        let (status, elapsed) = network.drain(0, &[1]);
        assert_eq!(status.moved_count, 16_500);
        assert!(elapsed < milliseconds(max_elapsed_ms), "{elapsed:?}");
    }
}

/// Both workers share their cores, a handoff takes 55 µs of wall-clock time, and the target pauses now and then.
#[test]
fn drain_between_busy_hosts_is_limited_by_the_time_of_its_handoffs() {
    for (min_delay_ms, max_delay_ms, max_elapsed_ms) in
        [(1, 6, 1_700), (1, 20, 2_500), (5, 80, 7_000)]
    {
        let mut network = build_site(16_500, min_delay_ms, max_delay_ms);
        network.router_rtt = milliseconds(4);
        for process in network.processes.values_mut() {
            (process.stack.handoff.capacity_mut()).record_sample(LoadSample {
                duration: SAMPLE_INTERVAL,
                withheld_fraction: 0.5,
                handoff_time: milliseconds(55),
                handoff_count: 1_000,
                ..LoadSample::default()
            });
        }
        network.start_drain(0, &[1]);
        for _ in 0..5 {
            network.run_for(milliseconds(200));
            network.apply_fault(Fault::Pause(1, milliseconds(25)));
        }
        let (status, elapsed) = network.finish_drain(0);
        assert_eq!(status.moved_count, 16_500);
        assert!(
            elapsed < milliseconds(max_elapsed_ms - 1_000),
            "{elapsed:?}"
        );
    }
}

/// The source runs for 5 ms of every 50, is behind its client packets, and has no recovery budget.
#[test]
fn starved_source_keeps_the_slowest_pace() {
    let mut network = build_site(15_000, 1, 6);
    network.get_process(0, 0).worker.lacks_tokens = true;
    network.start_drain(0, &[1]);
    for _ in 0..110 {
        let now = network.now;
        (network.get_process(0, 0).stack.handoff).set_input_watermark(now - milliseconds(45));
        network.run_for(milliseconds(5));
        network.apply_fault(Fault::Pause(0, milliseconds(45)));
        network.run_for(milliseconds(45));
    }
    assert_eq!(network.count_running(0), 0);
    assert_eq!(network.finish_drain(0).0.moved_count, 15_000);
}
