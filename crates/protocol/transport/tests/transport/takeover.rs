//! A connection continues from its replica after its owner has crashed.

use std::time::Duration;

use quic_handoff_snapshot::Snapshot;
use quic_handoff_transport::{Prepared, ReplayedTransport};
use quic_handoff_types::Random;
use rand::{RngExt, SeedableRng};
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;

use crate::exchange::Exchange;
use crate::pair::{Pair, create_test_data};
use crate::server::KEY;
use crate::standby::Standby;

const STEP: Duration = Duration::from_millis(1);
/// The time from a crash to the takeover.
const OUTAGE: Duration = Duration::from_millis(110);

/// Runs the scripted exchange, in which the owner crashes about every `mean_step_count` steps:
/// before the step's record, or between it and the release of its packets.
fn run_exchange(seed: u64, mean_step_count: u32) {
    let expected = Exchange::new(TLS13_AES_128_GCM_SHA256, seed).run_to_end();
    let mut exchange = Exchange::new(TLS13_AES_128_GCM_SHA256, seed);
    exchange.pair.server.standby = Some(Standby::default());
    let mut random = Random::seed_from_u64(seed);
    exchange.pair.write_record();
    let mut checkpoint = exchange.save_application();
    let actual = exchange.run_with(|exchange| {
        let has_crashed = random.random_ratio(1, mean_step_count);
        if (!has_crashed || random.random()) && exchange.pair.write_record() {
            checkpoint = exchange.save_application();
        }
        if has_crashed {
            // With more outages, all of the client's backed-off probes could fall into them.
            let outage = OUTAGE * random.random_ratio(mean_step_count, 400).into();
            exchange.pair.take_over(outage);
            exchange.restore_application(checkpoint.clone());
            exchange.pair.write_record();
        } else {
            exchange.pair.server.standby().release_datagrams();
        }
    });
    let actual = actual.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    assert!(Ok(actual) == expected, "transcripts differ for seed {seed}");
    let server = &mut exchange.pair.server;
    assert!(server.connection().key_generation() >= 4);
    assert!(server.node.issuer.node_index > 600 / mean_step_count);
}

#[test]
fn takeovers_at_random_steps_are_invisible() {
    let seed_count = std::env::var("TAKEOVER_TEST_SEEDS").map_or(8, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        run_exchange(seed, [25, 100][seed as usize % 2]);
    }
}

impl Pair {
    /// Writes a record if one is due, and returns whether it did.
    fn write_record(&mut self) -> bool {
        let server = &mut self.server;
        let now = server.node.create_context(self.elapsed).now;
        let (standby, connection) = (server.standby.as_mut().unwrap(), server.connection.as_mut());
        let connection = connection.filter(|it| standby.is_record_due(it));
        connection.map(|it| standby.write_record(now, it)).is_some()
    }

    /// Ends the owner, and continues from the replica after `outage`.
    fn take_over(&mut self, outage: Duration) {
        self.server.connection = None;
        self.run_for(outage);
        let snapshot = self.server.standby().build_snapshot(outage);
        (self.server).activate(self.elapsed, &snapshot, Duration::ZERO);
        self.server.connection().force_id_rotation();
    }

    fn run_replicated(&mut self, step_count: u32, mut before_step: impl FnMut(&mut Self, u32)) {
        for index in 0..step_count {
            before_step(self, index);
            self.run_for(STEP);
            self.write_record();
            self.server.standby().release_datagrams();
        }
    }

    fn send_datagram(&mut self) {
        let _ = self.client.datagrams().send(vec![7; 20].into(), true);
    }

    fn count_received_datagrams(&mut self) -> usize {
        std::iter::from_fn(|| self.client.datagrams().recv()).count()
    }
}

fn connect_replicated() -> Pair {
    let mut pair = Pair::connect_default();
    pair.server.standby = Some(Standby::default());
    pair.run_replicated(100, |_, _| {});
    pair
}

#[test]
fn datagrams_never_wait_and_need_few_records() {
    let mut pair = connect_replicated();
    let (records, held) = (
        pair.server.standby().record_count,
        pair.server.standby().held_count,
    );
    pair.run_replicated(2000, |pair, _| pair.send_datagram());
    assert!(pair.count_received_datagrams() > 1000);
    let standby = pair.server.standby();
    // The client's request for an ACK frequency is durable.
    assert!(
        standby.held_count - held <= 2,
        "{}",
        standby.held_count - held
    );
    assert!(standby.record_count - records < 60);
}

/// The successor must expand one-byte packet numbers that are far above the logged ones.
#[test]
fn successor_reads_the_first_datagrams_at_every_phase_of_the_reservation() {
    for step_count in (300..400).step_by(3) {
        let mut pair = connect_replicated();
        pair.run_replicated(step_count, |pair, _| pair.send_datagram());
        pair.server.connection = None;
        (0..90).for_each(|_| {
            pair.send_datagram();
            pair.run_for(STEP);
        });
        pair.take_over(Duration::ZERO);
        pair.count_received_datagrams();
        pair.run_replicated(60, |pair, _| pair.send_datagram());
        let echo_count = pair.count_received_datagrams();
        assert!(echo_count >= 40, "{echo_count} after {step_count} steps");
    }
}

/// The client answers the server's update and then starts its own, while it sends only datagrams.
#[test]
fn takeover_at_every_step_of_two_key_updates_keeps_the_connection() {
    for step_count in (0..400).step_by(5) {
        let mut pair = connect_replicated();
        pair.server.connection().request_key_update();
        pair.run_replicated(step_count, |pair, index| {
            if index % 10 == 0 {
                pair.send_datagram();
                pair.client.force_key_update();
            }
        });
        pair.client.force_key_update();
        pair.send_datagram();
        pair.run_for(15 * STEP);
        pair.take_over(OUTAGE);
        pair.server.standby = None;
        pair.check_echo(b"after the takeover");
    }
}

/// The outage loses the client's answer to the server's update, and quinn starts its own regardless.
#[test]
fn successor_follows_a_client_that_skips_a_key_generation() {
    let mut pair = connect_replicated();
    let generation = pair.server.connection().key_generation();
    pair.server.connection().request_key_update();
    pair.run_replicated(5, |_, _| {});
    pair.server.connection = None;
    pair.run_for(4 * OUTAGE);
    pair.client.force_key_update();
    pair.take_over(Duration::ZERO);
    pair.server.standby = None;
    pair.check_echo(b"after the takeover");
    assert_eq!(pair.server.connection().key_generation(), generation + 2);
}

#[test]
fn successor_repeats_unacknowledged_bytes_without_a_congestion_event() {
    let mut pair = connect_replicated();
    let data = create_test_data(9_000);
    let id = pair.client.streams().open(quinn_proto::Dir::Bi).unwrap();
    pair.client.send_stream(id).write(&data).unwrap();
    pair.run_for(19 * STEP);
    pair.write_record();
    let window = pair
        .server
        .connection()
        .path_statistics(Default::default())
        .congestion_window;
    pair.take_over(Duration::ZERO);
    pair.run_replicated(100, |_, _| {});
    assert_eq!(crate::traffic::discard_received(&mut pair, id), data.len());
    let statistics = pair.server.connection().path_statistics(Default::default());
    assert!(statistics.congestion_window >= window);
}

#[test]
fn damaged_deltas_are_refused_or_restored_without_a_panic() {
    let mut exchange = Exchange::new(TLS13_AES_128_GCM_SHA256, 1);
    exchange.pair.server.standby = Some(Standby::default());
    for _ in 0..30 {
        exchange.run_step().unwrap();
        exchange.pair.write_record();
        exchange.pair.server.standby().release_datagrams();
    }
    let standby = exchange.pair.server.standby.take().unwrap();
    let (mut random, mut refused_count) = (Random::seed_from_u64(1), 0);
    for _ in 0..3000 {
        let mut deltas = standby.deltas().to_vec();
        for _ in 0..20 {
            deltas[random.random_range(0..standby.deltas().len())] = random.random();
        }
        let (mut transport, mut input) = (ReplayedTransport::default(), &deltas[..]);
        while !input.is_empty() && transport.apply_delta(&mut input).is_some() {}
        let mut saved = Snapshot::decode(standby.base()).unwrap().transport.unwrap();
        let context = &mut exchange.pair.server.node.create_context(Duration::ZERO);
        let result = (transport.complete_snapshot(&mut saved, OUTAGE))
            .and_then(|()| Prepared::restore(&saved, KEY, context));
        refused_count += usize::from(result.is_err());
    }
    assert!(refused_count > 10, "{refused_count}");
}
