//! The limits bound what one client costs, and block no client that is within them.

use std::time::Duration;

use quic_handoff_transport::frame::Frame;
use quic_handoff_types::StreamId;
use quinn_proto::Dir;

use crate::pair::Pair;
use crate::scripted::*;
use crate::server::create_server_config;

#[test]
fn finished_streams_do_not_count_against_the_limit() {
    for finished_count in [1, 15] {
        let mut pair = Pair::connect_default();
        for _ in 0..finished_count {
            pair.check_echo(b"hello");
        }
        pair.run_for(Duration::from_secs(1));
        let streams = std::iter::from_fn(|| pair.client.streams().open(Dir::Bi));
        assert_eq!(streams.count(), 128);
    }
}

#[test]
fn unacknowledged_frames_are_bounded_and_count_in_the_snapshot_estimate() {
    const STREAM_COUNT: u64 = 100;
    let parameters = [
        &[0x0f, 1, 7][..],
        &encode_integer_parameter(0x04, 1 << 30),
        &encode_integer_parameter(0x05, 0),
    ];
    let mut client = ScriptedClient::new(create_server_config(), &[7], parameters.concat());
    let mut packets = client.connect();
    while !packets.is_empty() {
        packets = client.acknowledge(&packets);
    }
    let list_ids = || (0..STREAM_COUNT).map(|index| StreamId(4 * index));
    for id in list_ids() {
        let data = &[0; 1100];
        for offset in [0, 1100] {
            client.send(&[Frame::Stream {
                id,
                offset,
                data,
                fin: false,
            }]);
        }
    }
    // Each change of port takes the packets so far out of the congestion window.
    for limit in 1..2000 {
        client.address.set_port(1 + limit as u16 % 2);
        let frames: Vec<_> = list_ids()
            .map(|id| Frame::MaxStreamData { id, limit })
            .collect();
        client.send(&frames);
    }
    let estimate = client.server.connection().estimate_snapshot_size();
    let snapshot = client.server.freeze(client.elapsed);
    let mut decoded = quic_handoff_snapshot::Snapshot::decode(&snapshot).unwrap();
    let recovery = crate::server::get_recovery_mut(&mut decoded);
    let frame_count = recovery.sent.as_ref().unwrap().frames.len();
    assert!(
        (10_000..70_000).contains(&frame_count),
        "{frame_count} frames"
    );
    assert!(
        snapshot.len() < 2 * estimate,
        "{} bytes, estimated as {estimate}",
        snapshot.len()
    );
}

#[test]
#[should_panic(expected = "unread streams have used the connection's window")]
fn known_issue_thirty_unread_streams_block_another() {
    let mut pair = Pair::connect_default();
    pair.server.handler = Box::new(|_, _, _| {});
    let unread_ids: Vec<_> = (0..30)
        .map(|_| pair.client.streams().open(Dir::Bi).unwrap())
        .collect();
    for _ in 0..200 {
        for &id in &unread_ids {
            // Flow control refuses most of these writes.
            let _ = pair.client.send_stream(id).write(&[0; 16 << 10]);
        }
        pair.run_for(Duration::from_millis(20));
    }
    let id = pair.client.streams().open(Dir::Bi).unwrap();
    let result = pair.client.send_stream(id).write(b"request");
    assert!(
        result.is_ok(),
        "unread streams have used the connection's window"
    );
}
