//! Drains of connections that are busy until a call's duration after their preparation has started.

use std::time::Duration;

use crate::network::{Network, milliseconds};

const CALL_DURATION: Duration = Duration::from_millis(150);

/// Returns the drain's duration, the most connections paused at once, and the longest pause.
fn drain_busy_connections(
    connection_count: usize,
    snapshot_size: usize,
    drain_duration: Duration,
) -> (Duration, usize, Duration) {
    let mut network = Network::new(4, 1, 1);
    network.add_connections(0, connection_count, snapshot_size);
    let source = network.get_process(0, 0);
    source.worker.call_duration = Some(CALL_DURATION);
    source.stack.handoff.set_drain_duration(drain_duration);
    network.start_drain(0, &[1, 2, 3]);
    let (start_time, mut max_paused_count, mut max_pause) = (network.now, 0, Duration::ZERO);
    let (step, mut previous_time) = (milliseconds(2), network.now);
    while network.count_running(0) > 0 {
        assert!(network.now - start_time < drain_duration + milliseconds(10_000));
        network.run_for(step);
        let (now, source) = (network.now, network.get_process(0, 0));
        let paused = &source.worker.preparation_times;
        max_paused_count = max_paused_count.max(paused.len());
        for (&key, &started_at) in paused {
            max_pause = max_pause.max(now - started_at);
            if (previous_time..now).contains(&(started_at + CALL_DURATION)) {
                source.stack.handoff.handle_prepared(key);
            }
        }
        previous_time = now;
    }
    (network.now - start_time, max_paused_count, max_pause)
}

#[test]
fn drain_of_15000_busy_connections_pauses_each_for_one_call() {
    let result @ (elapsed, paused_count, pause) =
        drain_busy_connections(15_000, 1_000, Duration::ZERO);
    assert!(elapsed < milliseconds(3_000), "{result:?}");
    assert!(paused_count < 1_300, "{result:?}");
    assert!(pause < CALL_DURATION + milliseconds(30), "{result:?}");
}

#[test]
fn slow_drain_keeps_its_duration_and_pauses_only_the_next_connections() {
    let result @ (elapsed, paused_count, pause) =
        drain_busy_connections(2_400, 1_000, milliseconds(10_000));
    assert!((9_500..10_500).contains(&elapsed.as_millis()), "{result:?}");
    assert!(paused_count <= 64, "{result:?}");
    assert!(pause < CALL_DURATION + milliseconds(30), "{result:?}");
}

#[test]
fn large_connections_prepare_only_shortly_before_their_turn() {
    let result @ (_, paused_count, pause) = drain_busy_connections(600, 100_000, Duration::ZERO);
    assert!(paused_count < 250, "{result:?}");
    assert!(pause < milliseconds(500), "{result:?}");
}
