//! Frames ([RFC 9000 §19](https://www.rfc-editor.org/rfc/rfc9000#section-19)).

use std::ops::Range;

use super::reader::Reader;

/// The frames that the checks need.
#[derive(Debug)]
pub(super) enum Frame<'a> {
    /// One range of an ACK frame.
    AckRange(Range<u64>),
    Crypto {
        offset: u64,
        data: &'a [u8],
    },
    Stream {
        stream: u64,
        range: Range<u64>,
        has_fin: bool,
    },
    Datagram,
    ResetStream(u64),
    StopSending(u64),
    NewConnectionId {
        id: &'a [u8],
        reset_token: [u8; 16],
    },
    Close,
    HandshakeDone,
}

/// Passes the frames of `payload` to `visit`. Returns whether the packet is ack-eliciting, or
/// `None` if a frame is malformed or unknown.
pub(super) fn parse_frames<'a>(
    payload: &'a [u8],
    mut visit: impl FnMut(Frame<'a>),
) -> Option<bool> {
    let mut reader = Reader(payload);
    let mut is_ack_eliciting = false;
    while !reader.0.is_empty() {
        let frame_type = reader.read_varint()?;
        is_ack_eliciting |= !matches!(frame_type, 0x00 | 0x02 | 0x03 | 0x1c | 0x1d);
        parse_frame(frame_type, &mut reader, &mut visit)?;
    }
    Some(is_ack_eliciting)
}

fn parse_frame<'a>(
    frame_type: u64,
    reader: &mut Reader<'a>,
    visit: &mut impl FnMut(Frame<'a>),
) -> Option<()> {
    match frame_type {
        0x00 | 0x01 => {}
        0x02 | 0x03 => {
            parse_ack_ranges(reader, visit)?;
            reader.skip_varints(if frame_type == 0x03 { 3 } else { 0 })?;
        }
        0x04 => {
            visit(Frame::ResetStream(reader.read_varint()?));
            reader.skip_varints(2)?;
        }
        0x05 => {
            visit(Frame::StopSending(reader.read_varint()?));
            reader.skip_varints(1)?;
        }
        0x06 => visit(Frame::Crypto {
            offset: reader.read_varint()?,
            data: reader.read_varint_prefixed()?,
        }),
        0x07 => drop(reader.read_varint_prefixed()?),
        0x08..=0x0f => {
            let stream = reader.read_varint()?;
            let offset = match frame_type & 0x04 {
                0 => 0,
                _ => reader.read_varint()?,
            };
            let data = match frame_type & 0x02 {
                0 => reader.read_rest(),
                _ => reader.read_varint_prefixed()?,
            };
            let range = offset..offset + data.len() as u64;
            visit(Frame::Stream {
                stream,
                range,
                has_fin: frame_type & 0x01 != 0,
            });
        }
        0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 => reader.skip_varints(1)?,
        0x11 | 0x15 => reader.skip_varints(2)?,
        0x18 => {
            reader.skip_varints(2)?;
            visit(Frame::NewConnectionId {
                id: reader.read_prefixed(1)?,
                reset_token: reader.read_bytes(16)?.try_into().ok()?,
            });
        }
        0x1a | 0x1b => drop(reader.read_bytes(8)?),
        0x1c | 0x1d => {
            reader.skip_varints(if frame_type == 0x1c { 2 } else { 1 })?;
            reader.read_varint_prefixed()?;
            visit(Frame::Close);
        }
        0x1e => visit(Frame::HandshakeDone),
        // IMMEDIATE_ACK and ACK_FREQUENCY, of draft-ietf-quic-ack-frequency.
        0x1f => {}
        0xaf => reader.skip_varints(4)?,
        0x30 => {
            reader.read_rest();
            visit(Frame::Datagram);
        }
        0x31 => {
            reader.read_varint_prefixed()?;
            visit(Frame::Datagram);
        }
        _ => return None,
    }
    Some(())
}

/// [RFC 9000 §19.3.1](https://www.rfc-editor.org/rfc/rfc9000#section-19.3.1)
fn parse_ack_ranges<'a>(reader: &mut Reader<'a>, visit: &mut impl FnMut(Frame<'a>)) -> Option<()> {
    let mut largest = reader.read_varint()?;
    reader.skip_varints(1)?;
    let gap_count = reader.read_varint()?;
    for index in 0..=gap_count {
        let smallest = largest.checked_sub(reader.read_varint()?)?;
        visit(Frame::AckRange(smallest..largest + 1));
        if index < gap_count {
            largest = smallest.checked_sub(reader.read_varint()? + 2)?;
        }
    }
    Some(())
}
