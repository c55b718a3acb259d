//! A path that changes after its validation.

use std::time::Duration;

use quic_handoff_types::Ecn;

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
