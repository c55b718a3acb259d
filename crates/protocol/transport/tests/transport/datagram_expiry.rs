//! Datagrams expire on a path that is too slow for them, and on no other.

use std::time::Duration;

use quic_handoff_transport::RecoveryConfig;
use quic_handoff_types::{DatagramExpiry, PathStatistics};

use crate::bottleneck::{Network, Path};
use crate::pair::Pair;
use crate::traffic::{discard_received, request_download};

const DATAGRAM_LENGTH: usize = 1000;
const MILLISECOND: Duration = Duration::from_millis(1);

/// A server that sends datagrams with the time of their creation.
struct Sender {
    pair: Pair,
    sent_count: usize,
    /// The age of each datagram when it arrived.
    ages: Vec<Duration>,
}

impl Sender {
    fn connect(path: Path) -> Self {
        let mut network =
            Network::connect(path, &[RecoveryConfig::default().congestion_controller], 1);
        Self {
            pair: network.flows.remove(0).pair,
            sent_count: 0,
            ages: Vec::new(),
        }
    }

    fn send_burst(&mut self, count: usize, expiry: DatagramExpiry) {
        let server = &mut self.pair.server;
        let context = server.node.create_context(self.pair.elapsed);
        let connection = server.connection.as_mut().unwrap();
        let time = (self.pair.elapsed.as_micros() as u64).to_be_bytes();
        for _ in 0..count {
            let parts = [&time[..], &[0; DATAGRAM_LENGTH - 8]];
            (connection.send_datagram_with_expiry(context.now, &parts, expiry, context.buffers))
                .unwrap();
        }
        self.sent_count += count;
    }

    fn run_at_rate(&mut self, mbit_s: f64, millis: usize) {
        let count_due = |millis| (mbit_s * 125.0 * millis as f64) as usize / DATAGRAM_LENGTH;
        for step in 0..millis {
            self.send_burst(
                count_due(step + 1) - count_due(step),
                DatagramExpiry::default(),
            );
            self.pair.run_for(MILLISECOND);
            while let Some(payload) = self.pair.client.datagrams().recv() {
                let micros = u64::from_be_bytes(*payload.first_chunk().unwrap());
                (self.ages).push(self.pair.elapsed - Duration::from_micros(micros));
            }
        }
    }

    fn hand_off(&mut self, frozen_millis: u32) {
        let (pair, frozen_for) = (&mut self.pair, MILLISECOND * frozen_millis);
        let snapshot = pair.server.freeze(pair.elapsed);
        pair.elapsed += frozen_for;
        pair.has_server_queue = true;
        pair.server.activate(pair.elapsed, &snapshot, frozen_for);
    }

    fn read_statistics(&mut self) -> PathStatistics {
        let now = self.pair.server.node.create_context(self.pair.elapsed).now;
        self.pair.server.connection().path_statistics(now)
    }
}

#[test]
fn no_datagram_arrives_stale_on_a_slow_path_even_across_handoffs() {
    for (mbit_s, rtt_millis) in [(0.5, 40), (1.0, 10), (1.0, 40), (1.0, 150), (3.0, 80)] {
        for overload in [1.2, 2.0, 5.0] {
            let mut sender = Sender::connect(Path::new(mbit_s, rtt_millis).with_queue(100));
            for _ in 0..3 {
                sender.run_at_rate(overload * mbit_s, 3000);
                sender.hand_off(20);
            }
            let max_age = *sender.ages.iter().max().unwrap();
            let share = (sender.ages.len() * DATAGRAM_LENGTH) as f64 / (mbit_s * 125_000.0 * 9.0);
            assert!(
                max_age <= 500 * MILLISECOND && share > 0.7,
                "{overload} times {mbit_s} Mbit/s, {rtt_millis} ms: age {max_age:?}, share {share}"
            );
        }
    }
}

#[test]
fn burst_on_a_fast_path_loses_nothing_whatever_the_round_trip_or_the_freeze() {
    for (rtt_millis, frozen_millis) in [(1, 600), (40, 300), (150, 0), (300, 300), (600, 0)] {
        let mut sender = Sender::connect(Path::new(100.0, rtt_millis).with_queue(100));
        sender.send_burst(120, DatagramExpiry::default());
        sender.run_at_rate(0.0, 1);
        sender.hand_off(frozen_millis);
        sender.run_at_rate(0.1, 5000);
        sender.run_at_rate(0.0, 1000);
        assert_eq!(sender.ages.len(), sender.sent_count, "{rtt_millis} ms");
    }
}

#[test]
fn pause_of_the_server_on_a_fast_path_loses_nothing() {
    // The larger burst exceeds the congestion window.
    for burst_count in [1, 60] {
        let mut sender = Sender::connect(Path::new(100.0, 2).with_queue(100));
        sender.send_burst(burst_count, DatagramExpiry::default());
        sender.pair.elapsed += 500 * MILLISECOND;
        sender.run_at_rate(0.0, 1000);
        assert_eq!(sender.ages.len(), burst_count);
    }
}

#[test]
fn sudden_rise_of_the_round_trip_loses_nothing() {
    let mut sender = Sender::connect(Path::new(100.0, 20));
    sender.run_at_rate(0.4, 2000);
    sender.pair.link.shaper = Some(Box::new(|_, datagram| {
        Some(480 * MILLISECOND * u32::from(!datagram.is_to_server))
    }));
    sender.run_at_rate(0.4, 5000);
    sender.run_at_rate(0.0, 2000);
    assert_eq!(sender.ages.len(), sender.sent_count);
}

#[test]
fn each_datagram_has_its_own_expiry_and_statistics_move() {
    let mut sender = Sender::connect(Path::new(0.5, 40).with_queue(1000));
    let lifetime = DatagramExpiry::After(100 * MILLISECOND);
    for _ in 0..50 {
        sender.send_burst(1, DatagramExpiry::Never);
        sender.send_burst(1, lifetime);
    }
    let statistics = sender.read_statistics();
    assert_eq!(statistics.queued_datagram_count, 100);
    assert_eq!(statistics.queued_datagram_bytes, 100 * DATAGRAM_LENGTH);
    sender.hand_off(101);
    sender.run_at_rate(0.0, 3000);
    sender.hand_off(0);
    let statistics = sender.read_statistics();
    assert_eq!(
        (sender.ages.len(), statistics.expired_datagram_count),
        (50, 50)
    );
    assert_eq!(sender.pair.server.node.buffers.expired_datagram_count, 50);
    assert!(statistics.sent_packet_count >= 50 && !statistics.is_too_slow);
}

#[test]
fn streams_get_a_quarter_of_a_path_that_datagrams_overload() {
    let mut sender = Sender::connect(Path::new(2.0, 40).with_queue(50));
    sender.run_at_rate(4.0, 2000);
    let id = request_download(&mut sender.pair);
    sender.run_at_rate(4.0, 4000);
    let share = discard_received(&mut sender.pair, id) as f64 / 1e6;
    assert!((0.18..0.3).contains(&share), "{share}");
    let statistics = sender.read_statistics();
    assert!(statistics.is_too_slow && statistics.round_trip_time >= 40 * MILLISECOND);
}

#[test]
fn statistics_count_lost_packets() {
    let mut sender = Sender::connect(Path::new(10.0, 40).with_loss(5.0));
    sender.run_at_rate(0.2, 20_000);
    sender.hand_off(0);
    let statistics = sender.read_statistics();
    let loss = statistics.lost_packet_count as f64 / statistics.sent_packet_count as f64;
    assert!((0.02..0.08).contains(&loss), "{statistics:?}");
}
