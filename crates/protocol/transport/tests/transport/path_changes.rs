//! A path that changes after its validation.

use std::time::Duration;

use quic_handoff_types::Ecn;
use quinn_proto::Dir;

use crate::pair::{Pair, create_client_config, create_test_data};
use crate::server::{create_default_client_tls, create_server_config};
use crate::traffic::{discard_received, request_download};

#[test]
fn download_that_starts_with_the_connection_raises_its_packet_size() {
    let client_config = create_client_config(create_default_client_tls());
    let mut pair = Pair::new(create_server_config(), client_config, 1);
    pair.run_until(|pair| !pair.client.is_handshaking());
    let id = request_download(&mut pair);
    let mut size = 0;
    pair.run_until(|pair| {
        size += discard_received(pair, id);
        size > 200_000
    });
    assert_eq!(pair.server.connection().path_mtu(), 1452);
}

#[test]
fn marking_stops_when_the_path_begins_to_drop_marked_packets() {
    for is_moving in [false, true] {
        let mut pair = Pair::connect_default();
        pair.check_echo(&create_test_data(50_000));
        pair.hands_off_after_each_datagram = is_moving;
        pair.link.drops_marked = true;
        let start = pair.elapsed;
        for _ in 0..10 {
            pair.check_echo(&create_test_data(3000));
        }
        assert!(pair.elapsed - start < Duration::from_secs(2));
        pair.server_datagrams.clear();
        pair.check_echo(&create_test_data(50_000));
        assert!(pair.server_datagrams.iter().all(|it| it.0 == Ecn::NotEct));
    }
}

#[test]
fn client_that_only_sends_gets_its_acks_on_a_path_that_drops_marked_packets() {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(50_000));
    pair.run_for(Duration::from_secs(1));
    pair.link.drops_marked = true;
    let ack_count = pair.client.stats().frame_rx.acks;
    pair.client.ping();
    pair.run_for(Duration::from_secs(1));
    assert!(pair.client.stats().frame_rx.acks > ack_count);
}

#[test]
fn marking_continues_after_an_outage() {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(50_000));
    let data = vec![0; 1000];
    let (server, link) = (&mut pair.server, &mut pair.link);
    for _ in 0..20 {
        let connection = server.connection.as_mut().unwrap();
        (connection.send_datagram(&[&data], &mut server.node.buffers)).unwrap();
    }
    link.loss_probability = 1.0;
    pair.run_for(Duration::from_secs(1));
    pair.link.loss_probability = 0.0;
    pair.check_echo(&create_test_data(50_000));
    pair.server_datagrams.clear();
    pair.check_echo(&create_test_data(50_000));
    assert!(pair.server_datagrams.iter().any(|it| it.0 == Ecn::Ect0));
}

#[test]
fn datagrams_that_still_fit_do_not_hide_a_lower_path_mtu() {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(200_000));
    assert_eq!(pair.server.connection().path_mtu(), 1452);
    pair.link.mtu = 1392;
    pair.link.delay = Duration::from_millis(20);
    let id = pair.server.connection().open_stream(false).unwrap();
    let server = &mut pair.server;
    let connection = server.connection.as_mut().unwrap();
    assert_eq!(
        connection.write(id, &[0; 3000], &mut server.node.buffers),
        Ok(3000)
    );
    for _ in 0..60 {
        let server = &mut pair.server;
        let connection = server.connection.as_mut().unwrap();
        // It is too long while the path MTU is at its base.
        let _ = connection.send_datagram(&[&[0; 1200]], &mut server.node.buffers);
        pair.run_for(Duration::from_millis(16));
    }
    assert!(pair.server.connection().path_mtu() <= 1392);
}

#[test]
fn target_whose_path_drops_marked_packets_is_confirmed_by_its_first_probe() {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(50_000));
    pair.run_for(Duration::from_secs(1));
    pair.link.drops_marked = true;
    pair.hand_off();
    let mut timeout_count = 0;
    pair.run_until(|pair| {
        let now = pair.server.node.create_context(pair.elapsed).now;
        let response = pair.server.connection().get_client_response(now);
        timeout_count = response.elapsed_timeout_count;
        response.is_confirmed
    });
    assert!(timeout_count < 3, "{timeout_count} probe timeouts");
}

/// Sends a packet of the path MTU after a handoff, and drops it. Returns the least MTU from then on.
fn measure_mtu_after_loss(has_long_datagram: bool) -> usize {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(200_000));
    pair.run_for(Duration::from_secs(1));
    pair.hand_off();
    pair.run_for(Duration::from_secs(1));
    let id = pair.server.connection().open_stream(false).unwrap();
    let (server, link) = (&mut pair.server, &mut pair.link);
    let (connection, buffers) = (
        server.connection.as_mut().unwrap(),
        &mut server.node.buffers,
    );
    if has_long_datagram {
        connection.send_datagram(&[&[0; 1300]], buffers).unwrap();
    }
    assert_eq!(connection.write(id, &[0; 1500], buffers), Ok(1500));
    link.mtu = 1300;
    pair.run_for(Duration::from_millis(1));
    pair.link.mtu = 1500;
    let sizes = (0..1_000).map(|_| {
        pair.run_for(Duration::from_millis(1));
        pair.server.connection().path_mtu()
    });
    let min_size = sizes.min().unwrap();
    assert_eq!(pair.server.connection().path_mtu(), 1452);
    min_size
}

#[test]
fn first_large_loss_after_a_handoff_lowers_the_mtu_unless_datagrams_need_it() {
    assert_eq!(measure_mtu_after_loss(false), 1200);
    assert_eq!(measure_mtu_after_loss(true), 1452);
}

/// After a handoff the server sends a long datagram and `chunk_length` stream bytes every 50 ms, on a path
/// with a round trip of 40 ms. Returns the longest delay of a chunk, and the final path MTU.
fn measure_stream_delay(link_mtu: usize, chunk_length: usize) -> (Duration, usize) {
    const INTERVAL_MS: usize = 50;
    let mut pair = Pair::connect_default();
    pair.link.delay = Duration::from_millis(20);
    pair.check_echo(&create_test_data(200_000));
    let id = pair.server.connection().open_stream(false).unwrap();
    let write_chunk = |pair: &mut Pair, length| {
        let server = &mut pair.server;
        let connection = server.connection.as_mut().unwrap();
        let result = connection.write(id, &vec![0; length], &mut server.node.buffers);
        assert_eq!(result, Ok(length));
    };
    write_chunk(&mut pair, 1);
    pair.run_for(Duration::from_secs(1));
    let client_id = pair.client.streams().accept(Dir::Uni).unwrap();
    discard_received(&mut pair, client_id);
    pair.hand_off();
    pair.link.mtu = link_mtu;
    let (mut received_length, mut max_delay_ms) = (0, 0);
    for time_ms in 0..3_000 {
        if time_ms % INTERVAL_MS == 0 {
            let server = &mut pair.server;
            let connection = server.connection.as_mut().unwrap();
            if connection.max_datagram_size() >= Some(1_380) {
                let result = connection.send_datagram(&[&[0; 1_380]], &mut server.node.buffers);
                result.unwrap();
            }
            write_chunk(&mut pair, chunk_length);
        }
        pair.run_for(Duration::from_millis(1));
        received_length += discard_received(&mut pair, client_id);
        let oldest_write_ms = received_length / chunk_length * INTERVAL_MS;
        max_delay_ms = time_ms.saturating_sub(oldest_write_ms).max(max_delay_ms);
    }
    let mtu = pair.server.connection().path_mtu();
    (Duration::from_millis(max_delay_ms as u64), mtu)
}

#[test]
fn long_datagrams_stall_no_stream_on_an_owner_with_a_smaller_path_mtu() {
    for chunk_length in [10, 1_380, 3_000] {
        let (delay, mtu) = measure_stream_delay(1_500, chunk_length);
        assert!(delay < Duration::from_millis(50), "{delay:?}");
        assert_eq!(mtu, 1_452);
        let (delay, mtu) = measure_stream_delay(1_372, chunk_length);
        assert!(
            delay < Duration::from_millis(200),
            "chunks of {chunk_length} bytes: {delay:?}"
        );
        assert!(mtu <= 1_372, "{mtu}");
    }
}
