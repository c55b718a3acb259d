//! The link's encoding, which must not change within a version.

use quic_handoff_application::ConnectionKey;
use quic_handoff_gateway::protocol::{Attachment, Data, Frame, Output, read_frames};

const KEY: ConnectionKey = ConnectionKey::from_bits(9);

fn encode_frame(frame_type: u8, fields: &[u64], rest: &[u8]) -> Vec<u8> {
    let mut body = vec![frame_type];
    body.extend(
        [KEY.to_bits()]
            .iter()
            .chain(fields)
            .flat_map(|field| field.to_be_bytes()),
    );
    body.extend(rest);
    [&(body.len() as u32).to_be_bytes()[..], &body].concat()
}

#[test]
fn frames_have_the_documented_encoding_and_only_datagrams_are_unreliable() {
    let attachment = Attachment {
        epoch: 1,
        sequence: 2,
    };
    let data = Data {
        offset: 2,
        confirmed_offset: 3,
        is_end: false,
        payload: b"x",
    };
    for (frame, expected) in [
        (
            Frame::Open(attachment, b"x"),
            encode_frame(1, &[1, 2], b"x"),
        ),
        (Frame::Opened, encode_frame(2, &[], b"")),
        (
            Frame::Attach(attachment, b"x"),
            encode_frame(3, &[1, 2], b"x"),
        ),
        (Frame::Detach, encode_frame(4, &[], b"")),
        (Frame::Close, encode_frame(5, &[], b"")),
        (Frame::Closed(1), encode_frame(6, &[1], b"")),
        (
            Frame::ClosedByBackend(b"x"),
            encode_frame(6, &[0x4708], b"x"),
        ),
        (Frame::QueryPath, encode_frame(30, &[], b"")),
        (Frame::PathReport(b"x"), encode_frame(31, &[], b"x")),
        (Frame::OpenChannel(1, 2), encode_frame(7, &[1, 2], b"")),
        (Frame::Data(1, data), encode_frame(8, &[1, 2, 3], b"x")),
        (
            Frame::Data(
                1,
                Data {
                    is_end: true,
                    ..data
                },
            ),
            encode_frame(9, &[1, 2, 3], b"x"),
        ),
        (Frame::RemoveChannel(1), encode_frame(10, &[1], b"")),
        (
            Frame::ChannelFailed(1, 2, 0),
            encode_frame(11, &[1, 2], b""),
        ),
        (
            Frame::ChannelFailed(1, 2, 3),
            encode_frame(11, &[1, 2, 3], b""),
        ),
        (Frame::Datagram(b"x"), encode_frame(12, &[], b"x")),
        (Frame::ReturnedDatagram(b"x"), encode_frame(13, &[], b"x")),
        (Frame::Ping, encode_frame(14, &[], b"")),
    ] {
        let mut output = Output::default();
        output.push(KEY, frame);
        let is_datagram = matches!(frame, Frame::Datagram(_));
        assert_eq!(
            if is_datagram {
                output.unreliable
            } else {
                output.reliable
            },
            expected
        );

        // A later release's frame is skipped, and an incomplete one waits.
        let bytes = [&encode_frame(200, &[1], b"new"), &expected, &expected[..6]].concat();
        let mut frames = Vec::new();
        assert_eq!(
            read_frames(&bytes, |key, frame| frames.push((key, frame))),
            Some(bytes.len() - 6)
        );
        assert_eq!(frames, [(KEY, frame)]);
    }
}
