//! How soon a quinn client repeats a lost Finished after an overloaded node's answer, in virtual time.
//!
//! `cargo bench -p quic-handoff-transport --bench lost_finished`

#![expect(
    dead_code,
    reason = "the test modules have more than the benchmark uses"
)]

#[path = "../tests/transport/delayed_handshake.rs"]
mod delayed_handshake;
#[path = "../tests/transport/pair.rs"]
mod pair;
#[path = "../tests/transport/server.rs"]
mod server;
#[path = "../tests/transport/standby.rs"]
mod standby;

use std::fmt::Debug;
use std::time::Duration;

use itertools::{Itertools, iproduct};

use crate::delayed_handshake::{DelayedHandshake, Load, Retry};

/// A handshake, and its completion time unless it failed.
type Trial = (DelayedHandshake, Option<Duration>);

fn main() {
    let trials: Vec<Trial> = list_handshakes()
        .into_iter()
        .map(|handshake| (handshake, handshake.run().1))
        .collect();
    println!("| parameter | value | handshakes | failed | median | p90 | p99 |");
    println!("|---|---|---|---|---|---|---|");
    print_rows(&trials, "all", |_| ());
    print_rows(&trials, "initial_rtt", |it| it.initial_rtt);
    print_rows(&trials, "initial_rtt, dropped_flight_count", |it| {
        (it.initial_rtt, it.dropped_flight_count)
    });
    print_rows(&trials, "initial_rtt, queue_time", |it| {
        (it.initial_rtt, it.queue_time)
    });
    print_rows(&trials, "finished_drop_count", |it| it.finished_drop_count);
    print_rows(&trials, "load", |it| it.load);
    print_rows(&trials, "loss_probability", |it| it.loss_probability);
    print_rows(&trials, "is_post_quantum", |it| it.is_post_quantum);
    print_rows(&trials, "retry", |it| it.retry);
}

fn list_handshakes() -> Vec<DelayedHandshake> {
    let loads = [
        Load::Silent,
        Load::Messages { interval_ms: 500 },
        Load::Messages { interval_ms: 16 },
        Load::Messages { interval_ms: 1 },
        Load::Bulk { start_ms: 0 },
        Load::Bulk { start_ms: 2_050 },
    ];
    // The initial RTT and the idle timeout of the load generator, and quinn's defaults.
    let clients = [(100, 5_000), (333, 30_000)];
    let queue_times_ms = [0, 50, 90, 150, 280, 500, 700, 950, 2_000];
    let hellos = iproduct!(
        [false, true],
        [Retry::Never, Retry::BeforeDelay, Retry::AfterDelay]
    );
    let drop_counts = iproduct!(0..=3, 1..=3);
    iproduct!(
        clients,
        hellos,
        drop_counts,
        queue_times_ms,
        loads,
        [0.0, 0.02, 0.1]
    )
    .zip(0..)
    .map(
        |((client, hello, drop_counts, queue_ms, load, loss_probability), seed)| DelayedHandshake {
            seed,
            initial_rtt: Duration::from_millis(client.0),
            idle_timeout: Duration::from_millis(client.1),
            is_post_quantum: hello.0,
            retry: hello.1,
            dropped_flight_count: drop_counts.0,
            queue_time: Duration::from_millis(queue_ms),
            finished_drop_count: drop_counts.1,
            load,
            loss_probability,
            has_outages: false,
        },
    )
    .collect()
}

/// Prints a row for each result of `get_value`. The percentiles cover the completed handshakes.
fn print_rows<T: Debug + PartialEq>(
    trials: &[Trial],
    name: &str,
    get_value: fn(&DelayedHandshake) -> T,
) {
    let values = trials.iter().map(|(handshake, _)| get_value(handshake));
    for value in values.unique_by(|value| format!("{value:?}")) {
        let group = trials
            .iter()
            .filter(|(handshake, _)| get_value(handshake) == value);
        let count = group.clone().count();
        let times = group.filter_map(|&(_, time)| time).sorted().collect_vec();
        let [median, p90, p99] =
            [50, 90, 99].map(|percent| times[times.len() * percent / 100].as_secs_f64());
        let failure_count = count - times.len();
        println!(
            "| {name} | {value:?} | {count} | {failure_count} | {median:.2} s | {p90:.2} s | {p99:.2} s |"
        );
    }
}
