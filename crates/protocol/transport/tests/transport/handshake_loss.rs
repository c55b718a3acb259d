//! Handshakes that meet an overloaded node, a drain or a change of routing.

use std::time::Duration;

use itertools::iproduct;
use quic_handoff_transport::CloseReason;
use quic_handoff_transport::frame::Frame;
use quic_handoff_types::Ecn;

use crate::delayed_handshake::{DelayedHandshake, Load, Retry};
use crate::pair::{CLIENT_ADDRESS, Pair, create_client_config, create_test_data};
use crate::scripted::{HANDSHAKE, INITIAL, ScriptedClient, encode_frames};
use crate::server::*;

/// A pair with a 5 s idle timeout, whose client has just lost its Finished and has a probe timeout
/// of about 6 s, as after a wait for an overloaded node.
fn create_pair_with_lost_finished() -> Pair {
    let mut transport = quinn_proto::TransportConfig::default();
    transport
        .initial_rtt(Duration::from_millis(100))
        .max_idle_timeout(Some(Duration::from_secs(5).try_into().unwrap()));
    let mut client_config = create_client_config(create_default_client_tls());
    client_config.transport_config(transport.into());
    let mut pair = Pair::new(create_server_config(), client_config, 1);
    // Two Initial flights are dropped, the third waits 500 ms, and the Finished is dropped.
    lose_finished(
        &mut pair,
        [
            (1.0, 10, 850),
            (0.0, 500, 100),
            (0.0, 10, 455),
            (1.0, 10, 20),
        ],
    );
    pair
}

/// Runs the handshake through `phases`: a loss probability, a delay and a duration, in milliseconds.
fn lose_finished(pair: &mut Pair, phases: [(f64, u64, u64); 4]) {
    for (loss_probability, delay_ms, duration_ms) in phases {
        pair.link.loss_probability = loss_probability;
        pair.link.delay = Duration::from_millis(delay_ms);
        pair.run_for(Duration::from_millis(duration_ms));
    }
    pair.link.loss_probability = 0.0;
    assert!(!pair.client.is_handshaking() && !pair.server.connection().can_freeze());
}

#[test]
fn lost_finished_is_retransmitted_before_a_deadline_that_precedes_the_clients_probe() {
    let mut pair = create_pair_with_lost_finished();
    let deadline = pair.server.node.create_context(pair.elapsed).now + Duration::from_secs(4);
    pair.server.connection().limit_handshake_deadline(deadline);
    pair.run_for(Duration::from_secs(4));
    assert!(pair.server.connection().can_freeze());
    pair.check_echo(b"hello");
}

#[test]
fn client_with_a_full_congestion_window_survives_a_lost_finished() {
    create_pair_with_lost_finished().check_echo(&create_test_data(50_000));
}

#[test]
fn one_rtt_packet_that_precedes_the_finished_is_processed_with_it() {
    let mut pair = create_pair_with_lost_finished();
    let id = pair.client.streams().open(quinn_proto::Dir::Bi).unwrap();
    pair.client.send_stream(id).write(b"early").unwrap();
    pair.run_until(|pair| pair.server.connection().can_freeze());
    // The echo takes one link delay, which leaves no time for a retransmission of the request.
    pair.run_for(pair.link.delay * 3 / 2);
    assert_eq!(pair.client.stats().frame_rx.stream, 1);
}

#[test]
fn lost_finished_may_wait_for_a_probe_timeout_that_exceeds_the_handshake_timeout() {
    let client_config = create_client_config(create_default_client_tls());
    let mut pair = Pair::new(create_server_config(), client_config, 1);
    // The third flight waits 950 ms, which makes the client's probe timeout 11.5 s.
    lose_finished(
        &mut pair,
        [
            (1.0, 10, 2_900),
            (0.0, 950, 200),
            (0.0, 10, 852),
            (1.0, 10, 20),
        ],
    );
    pair.check_echo(&create_test_data(50_000));
}

#[test]
fn client_that_withholds_its_finished_gets_three_handshake_timeouts() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    for _ in 0..6 {
        assert_eq!(client.server.find_close_reason(), None);
        client.send_payload(HANDSHAKE, &encode_frames(&[Frame::Ping]));
        client.wait(Duration::from_secs(5));
    }
    assert_eq!(
        client.server.find_close_reason(),
        Some(&CloseReason::HandshakeTimeout)
    );
}

/// A pair whose ClientHello takes two datagrams, and the server of another node.
fn create_post_quantum_pair_and_server(seed: u64) -> (Pair, Server) {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519MLKEM768];
    let client_config = create_client_config(create_client_tls(provider, None));
    let pair = Pair::new(create_server_config(), client_config, seed);
    let mut other_server = Server::new(create_server_config(), seed);
    other_server.node.issuer.node_index = 9;
    (pair, other_server)
}

#[test]
fn handshake_completes_when_two_nodes_each_get_half_of_the_client_hello() {
    for seed in 0..20 {
        let (mut pair, mut other_server) = create_post_quantum_pair_and_server(seed);
        let acks = [&mut pair.server, &mut other_server].map(|server| {
            let mut bytes = Vec::new();
            assert!(
                pair.client
                    .poll_transmit(pair.origin, 1, &mut bytes)
                    .is_some()
            );
            server.handle_datagram(Duration::ZERO, CLIENT_ADDRESS, Ecn::NotEct, &mut bytes);
            server.poll_transmit(Duration::ZERO).unwrap().1
        });
        acks.into_iter().for_each(|ack| pair.send_to_client(ack));
        pair.connect();
        pair.check_echo(b"hello");
    }
}

/// The client answers the first node. The other one gets a part again, as from a retransmission,
/// and sends a ServerHello too.
#[test]
fn handshake_completes_when_a_second_node_gets_the_whole_client_hello() {
    // Each delivery is the index of a node and that of a part.
    let orders = [
        &[(0, 0), (1, 1), (1, 0)][..],
        &[(0, 1), (1, 0), (1, 1)],
        &[(0, 0), (1, 1), (1, 0), (0, 1)],
    ];
    for (deliveries, seed) in iproduct!(orders, 0..20) {
        let (mut pair, mut other_server) = create_post_quantum_pair_and_server(seed);
        let parts = [(); 2].map(|()| {
            let mut bytes = Vec::new();
            let transmit = pair.client.poll_transmit(pair.origin, 1, &mut bytes);
            assert!(transmit.is_some());
            bytes
        });
        for &(node_index, part_index) in deliveries {
            let server = match node_index {
                0 => &mut pair.server,
                _ => &mut other_server,
            };
            let mut bytes = parts[part_index].clone();
            server.handle_datagram(Duration::ZERO, CLIENT_ADDRESS, Ecn::NotEct, &mut bytes);
            let replies =
                Vec::from_iter(std::iter::from_fn(|| server.poll_transmit(Duration::ZERO)));
            (replies.into_iter()).for_each(|(_, bytes)| pair.send_to_client(bytes));
        }
        pair.connect();
        assert!(pair.elapsed < Duration::from_secs(1), "{:?}", pair.elapsed);
        pair.check_echo(b"hello");
    }
}

#[test]
fn drain_repeats_a_lost_first_flight_before_the_clients_probe_timeout() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    let deadline = client.server.node.create_context(client.elapsed).now + Duration::from_secs(4);
    client
        .server
        .connection()
        .limit_handshake_deadline(deadline);
    assert!(client.wait(Duration::from_millis(200)).is_empty());
    assert_eq!(client.wait(Duration::from_millis(100))[0].space, INITIAL);
}

/// The load generator's mobile client, whose third flight waits 710 ms in the node's queue.
const QUEUED_HANDSHAKE: DelayedHandshake = DelayedHandshake {
    seed: 1,
    initial_rtt: Duration::from_millis(100),
    idle_timeout: Duration::from_secs(5),
    is_post_quantum: false,
    retry: Retry::Never,
    dropped_flight_count: 2,
    queue_time: Duration::from_millis(710),
    finished_drop_count: 0,
    load: Load::Messages { interval_ms: 444 },
    loss_probability: 0.0,
    has_outages: false,
};

/// An RTT sample of 750 ms makes the probe timeout 9 s, so that every probe meets an outage.
#[test]
fn queued_handshake_survives_periodic_outages() {
    let handshake = DelayedHandshake {
        has_outages: true,
        ..QUEUED_HANDSHAKE
    };
    let (mut pair, duration) = handshake.run();
    assert_eq!(pair.server.find_close_reason(), None);
    assert!(duration.unwrap() < Duration::from_secs(2), "{duration:?}");
    pair.check_echo(b"hello");
}

#[test]
fn queue_time_does_not_delay_the_retransmission_of_a_lost_finished() {
    let retries = [Retry::Never, Retry::BeforeDelay, Retry::AfterDelay];
    let loads = [
        Load::Silent,
        Load::Messages { interval_ms: 16 },
        Load::Bulk { start_ms: 0 },
    ];
    for (is_post_quantum, retry, load) in iproduct!([false, true], retries, loads) {
        let handshake = DelayedHandshake {
            is_post_quantum,
            retry,
            load,
            finished_drop_count: 1,
            ..QUEUED_HANDSHAKE
        };
        let (mut pair, duration) = handshake.run();
        // The client's initial probe timeout of 300 ms has doubled twice.
        assert!(
            duration.is_some_and(|duration| duration < Duration::from_millis(1_300)),
            "{duration:?} for {handshake:?}"
        );
        pair.check_echo(b"hello");
    }
}

#[test]
fn initial_packet_is_acknowledged_unless_the_latest_waited_over_100_ms() {
    // The client retransmits after 300 ms, so the latest packet of the third case waits 50 ms.
    for (queue_time_ms, expected_ack_count, expected_rtt_ms) in
        [(100, 1, 140), (101, 0, 100), (350, 1, 90)]
    {
        let handshake = DelayedHandshake {
            dropped_flight_count: 0,
            queue_time: Duration::from_millis(queue_time_ms),
            ..QUEUED_HANDSHAKE
        };
        let (pair, duration) = handshake.run();
        assert!(duration.is_some(), "{handshake:?}");
        assert_eq!(
            (
                pair.client.stats().frame_rx.acks,
                pair.client.rtt().as_millis()
            ),
            (expected_ack_count, expected_rtt_ms)
        );
    }
}

/// The client sends its fifth flight 500 ms before its idle timeout, and no sixth.
#[test]
fn lost_answer_to_the_clients_last_flight_is_repeated_before_its_idle_timeout() {
    for retry in [Retry::Never, Retry::BeforeDelay] {
        let handshake = DelayedHandshake {
            retry,
            dropped_flight_count: 4,
            queue_time: Duration::ZERO,
            ..QUEUED_HANDSHAKE
        };
        let mut pair = handshake.run_until_answer();
        let sent_count = pair.server_datagrams.len();
        pair.link.loss_probability = 1.0;
        pair.run_for(Duration::from_millis(100));
        assert_eq!(pair.server_datagrams.len(), sent_count + 1);
        pair.link.loss_probability = 0.0;
        pair.connect();
        pair.check_echo(b"hello");
    }
}

#[test]
fn two_handshake_probes_without_the_finished_get_no_ack() {
    let mut client = ScriptedClient::new_default();
    client.send_tls_flight();
    let is_acknowledged = [(); 3].map(|()| {
        let packets = client.send_payload(HANDSHAKE, &encode_frames(&[Frame::Ping]));
        crate::scripted::iter_frames(&packets).any(|frame| matches!(frame, Frame::Ack(_)))
    });
    assert_eq!(is_acknowledged, [false, false, true]);
}

/// The server would pace and retransmit too slowly for seconds after a pause of its process.
#[test]
fn finished_that_waited_for_seconds_does_not_become_the_round_trip_time() {
    let client_config = create_client_config(create_default_client_tls());
    let mut pair = Pair::new(create_server_config(), client_config, 1);
    let phases = [
        (0.0, 10, 15),
        (0.0, 3_000, 10),
        (1.0, 10, 2_990),
        (0.0, 10, 0),
    ];
    lose_finished(&mut pair, phases);
    pair.run_for(Duration::from_millis(100));
    assert!(pair.server.connection().round_trip_time() < Duration::from_millis(100));
}

/// A default client with a request, whose path is cut for `outage` from its Finished on.
fn cut_path_at_finished(delay_ms: u64, outage: Duration) -> Pair {
    let client_config = create_client_config(create_default_client_tls());
    let mut pair = Pair::new(create_server_config(), client_config, 1);
    pair.link.delay = Duration::from_millis(delay_ms);
    pair.finished_drop_count = 1;
    pair.run_until(|pair| !pair.client.is_handshaking());
    let id = pair.client.streams().open(quinn_proto::Dir::Bi).unwrap();
    pair.client.send_stream(id).write(&[0; 100]).unwrap();
    pair.link.loss_probability = 1.0;
    pair.run_for(outage);
    pair.link.loss_probability = 0.0;
    pair
}

#[test]
fn handshake_survives_an_outage_of_five_seconds_at_the_finished() {
    for (delay_ms, outage_ms) in iproduct!((5..=50).step_by(5), [3_500, 4_500, 5_500]) {
        let mut pair = cut_path_at_finished(delay_ms, Duration::from_millis(outage_ms));
        pair.run_for(Duration::from_secs(22));
        let is_established = pair.server.connection().is_established();
        assert!(is_established, "delay {delay_ms} ms, outage {outage_ms} ms");
    }
}
