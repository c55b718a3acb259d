//! No datagram that `send_datagram` accepts blocks the later ones.

use std::time::Duration;

use quinn_proto::{Dir, Side, StreamId};

use crate::pair::Pair;
use crate::traffic::{connect_pair, discard_received, request_download};

const FRAME_INTERVAL: Duration = Duration::from_millis(16);

fn send_from_server(pair: &mut Pair, length: usize) {
    let server = &mut pair.server;
    let connection = server.connection.as_mut().unwrap();
    (connection.send_datagram(&[&vec![0; length]], &mut server.node.buffers)).unwrap();
}

fn count_received(pair: &mut Pair) -> usize {
    std::iter::from_fn(|| pair.client.datagrams().recv()).count()
}

#[test]
fn datagrams_near_the_largest_size_all_arrive() {
    for margin in 0..12 {
        let mut pair = connect_pair(true, Duration::from_millis(20), 1);
        pair.run_for(Duration::from_secs(1));
        let length = pair.server.connection().max_datagram_size().unwrap() - margin;
        for length in [[length; 60], [100; 60]].concat() {
            send_from_server(&mut pair, length);
            pair.run_for(FRAME_INTERVAL);
        }
        pair.run_for(Duration::from_secs(1));
        assert_eq!(count_received(&mut pair), 120, "{length} bytes");
    }
}

#[test]
fn download_with_a_small_window_does_not_starve_a_large_datagram() {
    let mut pair = Pair::connect_default();
    pair.link.remark_ecn = |_| quic_handoff_types::Ecn::Ce;
    request_download(&mut pair);
    let id = StreamId::new(Side::Client, Dir::Bi, 0);
    let length = pair.server.connection().max_datagram_size().unwrap();
    for index in 0..50 {
        send_from_server(&mut pair, length);
        for _ in 0..15 {
            pair.run_for(Duration::from_millis(10));
            discard_received(&mut pair, id);
        }
        assert_eq!(count_received(&mut pair), 1, "datagram {index}");
    }
}
