//! Stream states, flow control and scheduling.

use std::time::Duration;

use quic_handoff_snapshot::Snapshot;
use quic_handoff_transport::frame::Frame;
use quic_handoff_transport::{ErrorCode, Event, Incoming, StreamConfig, StreamError};
use quic_handoff_types::StreamId;

use crate::pair::{Pair, create_test_data};
use crate::scripted::{CLIENT_ID, Packet, ScriptedClient, encode_parameters, iter_frames};
use crate::server::create_server_config;

/// A client whose server has small limits and an application that does nothing.
fn connect_with_small_limits() -> ScriptedClient {
    let mut config = create_server_config();
    config.streams = StreamConfig {
        max_bidirectional_streams: 3,
        max_unidirectional_streams: 2,
        initial_stream_window: 10_000,
        initial_connection_window: 15_000,
        ..StreamConfig::default()
    };
    let mut client = ScriptedClient::new(config, CLIENT_ID, encode_parameters(CLIENT_ID));
    client.server.handler = Box::new(|_, _, _| {});
    let packets = client.connect();
    client.acknowledge(&packets);
    client.server.events.clear();
    client
}

fn create_data_frame(id: u64, offset: u64, data: &[u8], fin: bool) -> Frame<'_> {
    Frame::Stream {
        id: StreamId(id),
        offset,
        data,
        fin,
    }
}

fn create_reset_frame(id: u64, final_size: u64) -> Frame<'static> {
    Frame::ResetStream {
        id: StreamId(id),
        error_code: 9,
        final_size,
    }
}

fn find_error_code(packets: &[Packet]) -> Option<ErrorCode> {
    iter_frames(packets).find_map(|frame| match frame {
        Frame::TransportClose { error_code, .. } => Some(ErrorCode(error_code)),
        _ => None,
    })
}

/// Checks that the last of `frames` causes `expected`, with a handoff before each frame.
#[track_caller]
fn check_violation(frames: &[Frame], expected: ErrorCode) {
    let mut client = connect_with_small_limits();
    for (index, frame) in frames.iter().enumerate() {
        client.hand_off();
        let expected = (index + 1 == frames.len()).then_some(expected);
        assert_eq!(
            find_error_code(&client.send(&[*frame])),
            expected,
            "{frame:?}"
        );
    }
}

#[test]
fn data_beyond_a_limit_is_a_flow_control_error() {
    let expected = ErrorCode::FLOW_CONTROL_ERROR;
    let last_allowed = create_data_frame(0, 9999, b"a", false);
    check_violation(
        &[last_allowed, create_data_frame(0, 10_000, b"a", false)],
        expected,
    );
    check_violation(&[create_reset_frame(0, 10_001)], expected);
    check_violation(
        &[
            last_allowed,
            create_data_frame(4, 4999, b"a", false),
            create_data_frame(8, 0, b"a", false),
        ],
        expected,
    );
}

#[test]
fn changed_final_size_is_a_final_size_error() {
    let expected = ErrorCode::FINAL_SIZE_ERROR;
    let fin = create_data_frame(0, 0, b"abc", true);
    check_violation(&[fin, fin, create_data_frame(0, 3, b"d", false)], expected);
    check_violation(&[fin, create_data_frame(0, 0, b"ab", true)], expected);
    check_violation(&[fin, create_reset_frame(0, 4)], expected);
    check_violation(
        &[
            create_data_frame(0, 0, b"abc", false),
            create_reset_frame(0, 2),
        ],
        expected,
    );
    check_violation(&[create_reset_frame(0, 2), fin], expected);
}

#[test]
fn stream_beyond_the_limit_is_a_stream_limit_error() {
    for (allowed, refused) in [(8, 12), (6, 10), (0, (1 << 62) - 4)] {
        let frames = [allowed, refused].map(|id| create_data_frame(id, 0, b"a", false));
        check_violation(&frames, ErrorCode::STREAM_LIMIT_ERROR);
    }
}

#[test]
fn frame_for_the_wrong_direction_or_an_unopened_stream_is_a_stream_state_error() {
    for frame in [
        create_data_frame(3, 0, b"a", false),
        create_data_frame(1, 0, b"a", false),
        create_reset_frame(3, 0),
        Frame::StreamDataBlocked {
            id: StreamId(3),
            limit: 0,
        },
        Frame::StopSending {
            id: StreamId(2),
            error_code: 0,
        },
        Frame::StopSending {
            id: StreamId(3),
            error_code: 0,
        },
        Frame::MaxStreamData {
            id: StreamId(2),
            limit: 1,
        },
        Frame::MaxStreamData {
            id: StreamId(1),
            limit: 1,
        },
    ] {
        check_violation(&[frame], ErrorCode::STREAM_STATE_ERROR);
    }
}

#[test]
fn too_many_gaps_close_the_connection() {
    let mut client = connect_with_small_limits();
    let mut offsets = (1..10_000).step_by(2);
    let error_code = (0..30).find_map(|_| {
        let frames: Vec<_> = offsets
            .by_ref()
            .take(100)
            .map(|offset| create_data_frame(0, offset, b"a", false))
            .collect();
        find_error_code(&client.send(&frames))
    });
    assert_eq!(error_code, Some(ErrorCode::INTERNAL_ERROR));
    assert_eq!(offsets.next(), Some(2 * 2100 + 1));
}

#[test]
fn frame_opens_all_lower_streams_of_its_type() {
    let mut client = connect_with_small_limits();
    client.send(&[create_data_frame(8, 0, b"a", false)]);
    assert_eq!(
        client.server.events,
        [0, 4, 8].map(|id| Event::Readable(StreamId(id)))
    );
    assert_eq!(
        client.server.connection().peek(StreamId(4)),
        Incoming::Pending
    );
}

#[test]
fn closed_stream_returns_its_credit_and_is_not_reopened_by_a_retransmission() {
    let mut client = connect_with_small_limits();
    let (id, frame) = (StreamId(2), create_data_frame(2, 0, b"abc", true));
    client.send(&[frame]);
    let (connection, buffers) = (
        client.server.connection.as_mut().unwrap(),
        &mut client.server.node.buffers,
    );
    assert_eq!(connection.peek(id), Incoming::Data(b"abc"));
    connection.consume(id, 3, buffers);
    assert_eq!(connection.peek(id), Incoming::Finished);
    assert!(iter_frames(&client.hand_off()).any(|frame| frame
        == Frame::MaxStreams {
            bidirectional: false,
            limit: 3
        }));
    client.server.events.clear();
    client.send(&[frame]);
    assert_eq!(client.server.events, []);
    assert_eq!(client.server.connection().peek(id), Incoming::Closed);
}

#[test]
fn stream_credit_waits_for_a_delayed_ack_only_while_the_client_has_half_left() {
    let find_limit = |packets: &[Packet]| {
        iter_frames(packets).find_map(|frame| match frame {
            Frame::MaxStreams { limit, .. } => Some(limit),
            _ => None,
        })
    };
    let concurrency = u64::from(create_server_config().streams.max_unidirectional_streams);
    for (index, is_delayed) in [(0, true), (concurrency / 2, false)] {
        let mut client = crate::scripted::connect_quietly();
        client.server.handler = Box::new(|connection, _, event| {
            if let Event::Readable(id) = event {
                connection.peek(*id);
            }
        });
        let packets = client.send(&[create_data_frame(4 * index + 2, 0, b"", true)]);
        let later_packets = client.wait(Duration::from_millis(25));
        assert_eq!(packets.is_empty(), is_delayed);
        let packets = if is_delayed { later_packets } else { packets };
        assert_eq!(find_limit(&packets), Some(concurrency + 1));
    }
}

#[test]
fn reset_returns_connection_credit_and_a_lost_update_is_repeated() {
    let mut client = connect_with_small_limits();
    let has_update = |packets: &[Packet]| {
        iter_frames(packets).any(|frame| frame == Frame::MaxData { limit: 24_000 })
    };
    assert!(has_update(&client.send(&[create_reset_frame(0, 9000)])));
    client.hand_off();
    assert!(has_update(&client.wait(Duration::from_secs(1))));
    assert_eq!(
        client.server.connection().peek(StreamId(0)),
        Incoming::Reset(9)
    );
}

#[test]
fn stop_sending_is_answered_with_the_size_that_was_sent() {
    let mut client = connect_with_small_limits();
    let id = StreamId(0);
    client.send(&[create_data_frame(0, 0, b"a", false)]);
    let (connection, buffers) = (
        client.server.connection.as_mut().unwrap(),
        &mut client.server.node.buffers,
    );
    assert_eq!(connection.write(id, &[0; 30_000], buffers), Ok(30_000));
    let sent_length: usize = iter_frames(&client.receive())
        .map(|frame| {
            if let Frame::Stream { data, .. } = frame {
                data.len()
            } else {
                0
            }
        })
        .sum();
    assert!(sent_length < 30_000);
    let mut packets = client.send(&[Frame::StopSending { id, error_code: 5 }]);
    packets.extend(client.wait(Duration::from_secs(1)));
    assert!(iter_frames(&packets).any(|frame| frame
        == Frame::ResetStream {
            id,
            error_code: 5,
            final_size: sent_length as u64
        }));
    assert!(
        client
            .server
            .events
            .contains(&Event::Stopped { id, error_code: 5 })
    );
    assert_eq!(
        client.server.connection().reserve(id, 1),
        Err(StreamError::Stopped(5))
    );
}

#[test]
fn bulk_stream_does_not_delay_a_small_message() {
    let mut client = connect_with_small_limits();
    client.send(&[create_data_frame(4, 0, b"a", false)]);
    let (connection, buffers) = (
        client.server.connection.as_mut().unwrap(),
        &mut client.server.node.buffers,
    );
    assert!(
        connection
            .write(StreamId(0), &[0; 100_000], buffers)
            .unwrap()
            < 100_000
    );
    assert_eq!(connection.write(StreamId(4), b"urgent", buffers), Ok(6));
    assert!(
        iter_frames(&client.receive()[..2])
            .any(|frame| frame == create_data_frame(4, 0, b"urgent", false))
    );
}

#[test]
fn stream_of_a_higher_priority_is_sent_whole_before_the_others_also_after_a_handoff() {
    for (bulk_priority, urgent_priority) in [(0, 1), (-1, 0)] {
        let mut client = crate::scripted::connect_quietly();
        client.send(&[0, 4].map(|id| create_data_frame(id, 0, b"a", false)));
        let (connection, buffers) = (
            client.server.connection.as_mut().unwrap(),
            &mut client.server.node.buffers,
        );
        connection.set_priority(StreamId(0), bulk_priority);
        connection.set_priority(StreamId(4), urgent_priority);
        assert!(
            connection
                .write(StreamId(0), &[0; 100_000], buffers)
                .unwrap()
                < 100_000
        );
        assert_eq!(
            connection.write(StreamId(4), &[1; 20_000], buffers),
            Ok(20_000)
        );
        let mut packets = client.hand_off();
        let mut urgent_end = 0;
        'transfer: loop {
            assert!(client.elapsed < Duration::from_secs(10));
            for frame in iter_frames(&packets) {
                match frame {
                    Frame::Stream {
                        id: StreamId(4),
                        offset,
                        data,
                        ..
                    } => urgent_end = urgent_end.max(offset + data.len() as u64),
                    Frame::Stream { .. } => break 'transfer,
                    _ => {}
                }
            }
            packets = client.acknowledge(&packets);
            packets.extend(client.wait(Duration::from_millis(1)));
        }
        // The stream begins with the echo of one byte.
        assert_eq!(urgent_end, 20_001);
    }
}

#[test]
fn receive_window_grows_for_a_fast_transfer_and_buffers_are_empty_afterwards() {
    let mut pair = Pair::connect_default();
    pair.check_echo(&create_test_data(8_000_000));
    pair.run_for(Duration::from_secs(1));
    let snapshot = pair.server.freeze(pair.elapsed);
    let streams = Snapshot::decode(&snapshot)
        .unwrap()
        .transport
        .unwrap()
        .streams
        .unwrap();
    let config = StreamConfig::default();
    let size = streams.window.unwrap().size;
    assert!(
        size > config.initial_connection_window && size <= config.max_connection_window,
        "window of {size} bytes"
    );
    assert_eq!(streams.streams, []);
}

#[test]
fn stream_for_each_message_leaves_no_state() {
    let mut pair = Pair::connect_default();
    for length in 1..=400 {
        pair.check_echo(&create_test_data(length));
    }
    pair.run_for(Duration::from_secs(1));
    let snapshot = pair.server.freeze(pair.elapsed);
    let streams = Snapshot::decode(&snapshot)
        .unwrap()
        .transport
        .unwrap()
        .streams
        .unwrap();
    assert_eq!(streams.streams, []);
    assert!(
        snapshot.len() < 1000,
        "snapshot of {} bytes",
        snapshot.len()
    );
}

#[test]
fn unread_streams_leave_connection_credit_for_another_stream() {
    let mut client = connect_with_small_limits();
    let mut limit = 15_000;
    for id in [0, 4] {
        for offset in (0..10_000).step_by(1_000) {
            let packets = client.send(&[create_data_frame(id, offset, &[1; 1_000], false)]);
            assert_eq!(find_error_code(&packets), None);
            for frame in iter_frames(&packets) {
                if let Frame::MaxData { limit: new_limit } = frame {
                    limit = new_limit;
                }
            }
            client.hand_off();
        }
    }
    assert!(limit >= 25_000, "the connection's limit is {limit}");
}
