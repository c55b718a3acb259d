//! What asking for fewer ACKs saves and costs, with a quinn client in virtual time.
//!
//! `cargo bench -p quic-handoff-transport --bench ack_frequency`

#![expect(
    dead_code,
    reason = "the test modules have more than the benchmark uses"
)]

#[path = "../tests/transport/pair.rs"]
mod pair;
#[path = "../tests/transport/server.rs"]
mod server;
#[path = "../tests/transport/standby.rs"]
mod standby;
#[path = "../tests/transport/traffic.rs"]
mod traffic;

use std::time::Duration;

use crate::traffic::*;

const MESSAGE_COUNT: usize = 100_000;
const DOWNLOAD_BYTES: usize = 20_000_000;
const DOWNLOAD_COUNT: u64 = 20;

fn main() {
    let millis = Duration::from_millis;
    for (pattern, rtt, loss_probability) in [
        (Pattern::Echo(millis(33)), millis(36), 0.01),
        (Pattern::Echo(millis(67)), millis(80), 0.01),
        (Pattern::Echo(millis(500)), millis(56), 0.01),
        (Pattern::Ticks(millis(40)), millis(46), 0.01),
        (Pattern::Ticks(millis(8)), millis(20), 0.01),
        (Pattern::ClosedLoop, millis(36), 0.01),
    ] {
        println!("{pattern:?}, RTT {rtt:?}, loss {loss_probability}");
        for is_enabled in [false, true] {
            let mut pair = connect_pair(is_enabled, rtt, 1);
            pair.link.loss_probability = loss_probability;
            let mut latencies = run_messages(&mut pair, pattern, MESSAGE_COUNT);
            latencies.sort();
            println!(
                "  enabled {is_enabled:5}: {:.3} received and {:.3} sent for a message, p99 {:?}, p99.9 {:?}",
                count_client_datagrams(&pair) as f64 / MESSAGE_COUNT as f64,
                pair.server_datagrams.len() as f64 / MESSAGE_COUNT as f64,
                latencies[MESSAGE_COUNT * 99 / 100],
                latencies[MESSAGE_COUNT * 999 / 1000],
            );
        }
    }
    for loss_probability in [0.0, 0.0001, 0.001, 0.02] {
        println!("Download, RTT 50ms, loss {loss_probability}");
        for is_enabled in [false, true] {
            measure_downloads(is_enabled, loss_probability);
        }
    }
}

fn measure_downloads(is_enabled: bool, loss_probability: f64) {
    let (mut time, mut received_count, mut sent_count) = (Duration::ZERO, 0, 0);
    for seed in 0..DOWNLOAD_COUNT {
        let mut pair = connect_pair(is_enabled, Duration::from_millis(50), seed);
        pair.link.loss_probability = loss_probability;
        let (id, start, mut byte_count) = (request_download(&mut pair), pair.elapsed, 0);
        pair.run_until(|pair| {
            byte_count += discard_received(pair, id);
            byte_count >= DOWNLOAD_BYTES
        });
        time += pair.elapsed - start;
        received_count += count_client_datagrams(&pair);
        sent_count += pair.server_datagrams.len();
    }
    println!(
        "  enabled {is_enabled:5}: {:.3} received for each sent, {:.2} Mbit/s",
        received_count as f64 / sent_count as f64,
        (8 * DOWNLOAD_BYTES as u64 * DOWNLOAD_COUNT) as f64 / time.as_micros() as f64,
    );
}
