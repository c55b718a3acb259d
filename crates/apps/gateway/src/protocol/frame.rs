use bytes::{Buf, BufMut};
use quic_handoff_application::ConnectionKey;

use super::{Attachment, ErrorCode};

/// The key in frames that belong to no session.
pub const NO_SESSION: ConnectionKey = ConnectionKey::from_bits(0);

const LENGTH_SIZE: usize = 4;
/// The largest frame. A link that announces a larger one is closed.
const MAX_FRAME_SIZE: usize = 1 << 20;

/// A part of one direction of a channel, with the confirmation for the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Data<'a> {
    /// The stream offset of `payload`.
    pub offset: u64,
    /// The sender has delivered the opposite direction up to this offset.
    pub confirmed_offset: u64,
    /// Whether the stream ends after `payload`.
    pub is_end: bool,
    /// The bytes, which can be none.
    pub payload: &'a [u8],
}

/// A message about one session. Channels are numbered from 0 in the order that they are opened.
///
/// It is encoded as its length (4 bytes), type (1), connection key (8) and fields, big-endian.
/// A receiver skips unknown types.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Frame<'a> {
    /// Node: creates the session from a [`SessionInfo`](super::SessionInfo) in postcard format.
    Open(Attachment, &'a [u8]),
    /// Connector: the session exists. The node sends no data before this.
    Opened,
    /// Node: claims the session. It lists its open channels, 8 bytes each; the others are removed.
    Attach(Attachment, &'a [u8]),
    /// Node: the connection has been committed to another node.
    Detach,
    /// Node: the client's connection has ended.
    Close,
    /// Connector: the session has ended, with this error code.
    Closed(u64),
    /// Node: opens a channel with this number, for this QUIC stream ID.
    OpenChannel(u64, u64),
    /// Either side: data of a channel.
    Data(u64, Data<'a>),
    /// Node: a channel is complete, or the client abandoned it.
    RemoveChannel(u64),
    /// Connector: a channel's TCP connection failed, with this error code. The failure follows the
    /// output up to this offset. An offset of 0 is omitted, and earlier releases send none.
    ChannelFailed(u64, u64, u64),
    /// Either side: a datagram. It travels unreliably.
    Datagram(&'a [u8]),
    /// Node: a datagram that arrived while the connection was frozen or gone.
    ReturnedDatagram(&'a [u8]),
    /// Node: checks the link. The connector echoes it. It belongs to no session.
    Ping,
    /// Node: pads a UDP packet to a size under test. The connector echoes it.
    Probe(&'a [u8]),
    /// Node: the largest UDP payload that crosses the link in both directions, or 0 if none does.
    PacketSize(u64),
    /// Connector: follows the last datagram of a session that has left this link, on their path.
    Barrier,
    /// Node: it has returned every datagram before the barrier.
    BarrierReached,
    /// Node: it answers barriers, and asks whether the connector is cordoned.
    Hello,
    /// Connector: whether it refuses new sessions.
    Cordoned(bool),
    /// Node: the client's connection has ended, and the rest of its bytes follow. The connector
    /// confirms them as soon as it has stored them. Each attachment repeats it, and the connector
    /// echoes it.
    Closing,
    /// Connector: it handles [`Closing`](Self::Closing). The value is always true.
    SupportsClosing(bool),
    /// Node: the ID of the link's worker, and a number that is drawn when that worker starts. It
    /// answers each `SupportsClosing(true)`.
    Origin(u64, u64),
    /// Node: the ID of the worker that a connection has been committed to. [`Detach`](Self::Detach) follows.
    NextOwner(u64),
    /// Either side, in a probe's packet: the bytes a second that arrive by UDP, and the percentage of
    /// packets that are lost.
    Congestion(u64, u64),
    /// Connector: the backend ends the session, with this reason, which is not empty. Release 0.1.1
    /// reads it as [`Closed`](Self::Closed) with [`ErrorCode::ClosedByBackend`].
    ClosedByBackend(&'a [u8]),
    /// Connector: asks for a [`PathReport`](Self::PathReport).
    QueryPath,
    /// Node: a [`PathReport`](super::PathReport) in postcard format.
    PathReport(&'a [u8]),
    /// Node: the server IDs of the nodes that have been removed from the site, 2 bytes each. It follows
    /// each change, and each [`Origin`](Self::Origin).
    RemovedNodes(&'a [u8]),
}

impl<'a> Frame<'a> {
    /// The bytes of a frame besides its fields and its payload.
    pub(crate) const HEADER_SIZE: usize = LENGTH_SIZE + 1 + 8;

    pub(crate) fn encode(&self, key: ConnectionKey, buffer: &mut Vec<u8>) {
        let mut put = |frame_type: u8, fields: &[u64], rest: &[u8]| {
            buffer.put_u32((1 + 8 + 8 * fields.len() + rest.len()) as u32);
            buffer.put_u8(frame_type);
            buffer.put_u64(key.to_bits());
            fields.iter().for_each(|field| buffer.put_u64(*field));
            buffer.put_slice(rest);
        };
        match *self {
            Self::Open(claim, info) => put(1, &[claim.epoch, claim.sequence.into()], info),
            Self::Opened => put(2, &[], &[]),
            Self::Attach(claim, channels) => {
                put(3, &[claim.epoch, claim.sequence.into()], channels)
            }
            Self::Detach => put(4, &[], &[]),
            Self::Close => put(5, &[], &[]),
            Self::Closed(code) => put(6, &[code], &[]),
            Self::OpenChannel(channel, stream) => put(7, &[channel, stream], &[]),
            Self::Data(channel, data) => put(
                8 + u8::from(data.is_end),
                &[channel, data.offset, data.confirmed_offset],
                data.payload,
            ),
            Self::RemoveChannel(channel) => put(10, &[channel], &[]),
            Self::ChannelFailed(channel, code, 0) => put(11, &[channel, code], &[]),
            Self::ChannelFailed(channel, code, offset) => put(11, &[channel, code, offset], &[]),
            Self::Datagram(payload) => put(12, &[], payload),
            Self::ReturnedDatagram(payload) => put(13, &[], payload),
            Self::Ping => put(14, &[], &[]),
            Self::Probe(padding) => put(15, &[], padding),
            Self::PacketSize(size) => put(16, &[size], &[]),
            Self::Barrier => put(17, &[], &[]),
            Self::BarrierReached => put(18, &[], &[]),
            Self::Hello => put(20, &[], &[]),
            Self::Cordoned(is_cordoned) => put(19, &[is_cordoned.into()], &[]),
            Self::Closing => put(21, &[], &[]),
            Self::SupportsClosing(is_supported) => put(22, &[is_supported.into()], &[]),
            Self::Origin(worker, instance) => put(23, &[worker, instance], &[]),
            Self::NextOwner(worker) => put(24, &[worker], &[]),
            Self::Congestion(rate, loss_percent) => put(25, &[rate, loss_percent], &[]),
            Self::ClosedByBackend(reason) => put(6, &[ErrorCode::ClosedByBackend.to_u64()], reason),
            Self::QueryPath => put(30, &[], &[]),
            Self::PathReport(report) => put(31, &[], report),
            Self::RemovedNodes(ids) => put(32, &[], ids),
        }
    }

    /// Decodes the bytes after the length. Returns `None` for an unknown or truncated frame.
    fn decode(mut bytes: &'a [u8]) -> Option<(ConnectionKey, Self)> {
        let frame_type = bytes.try_get_u8().ok()?;
        let mut get = || bytes.try_get_u64().ok();
        let key = ConnectionKey::from_bits(get()?);
        let frame = match frame_type {
            1 | 3 => {
                let claim = Attachment {
                    epoch: get()?,
                    sequence: get()?.try_into().ok()?,
                };
                if frame_type == 1 {
                    Self::Open(claim, bytes)
                } else {
                    Self::Attach(claim, bytes)
                }
            }
            2 => Self::Opened,
            4 => Self::Detach,
            5 => Self::Close,
            6 => match (get()?, bytes) {
                (code, []) => Self::Closed(code),
                (_, reason) => Self::ClosedByBackend(reason),
            },
            7 => Self::OpenChannel(get()?, get()?),
            8 | 9 => Self::Data(
                get()?,
                Data {
                    offset: get()?,
                    confirmed_offset: get()?,
                    is_end: frame_type == 9,
                    payload: bytes,
                },
            ),
            10 => Self::RemoveChannel(get()?),
            11 => Self::ChannelFailed(get()?, get()?, get().unwrap_or(0)),
            12 => Self::Datagram(bytes),
            13 => Self::ReturnedDatagram(bytes),
            14 => Self::Ping,
            15 => Self::Probe(bytes),
            16 => Self::PacketSize(get()?),
            17 => Self::Barrier,
            18 => Self::BarrierReached,
            19 => Self::Cordoned(get()? != 0),
            20 => Self::Hello,
            21 => Self::Closing,
            22 => Self::SupportsClosing(get()? != 0),
            23 => Self::Origin(get()?, get()?),
            24 => Self::NextOwner(get()?),
            25 => Self::Congestion(get()?, get()?),
            30 => Self::QueryPath,
            31 => Self::PathReport(bytes),
            32 => Self::RemovedNodes(bytes),
            _ => return None,
        };
        Some((key, frame))
    }
}

/// Passes each complete frame at the start of `bytes` to `handle`, and returns their total size,
/// or `None` if a frame is over the size limit.
pub fn read_frames<'a>(
    bytes: &'a [u8],
    mut handle: impl FnMut(ConnectionKey, Frame<'a>),
) -> Option<usize> {
    let mut rest = bytes;
    while let Some((length, after)) = rest.split_first_chunk::<LENGTH_SIZE>() {
        let length = u32::from_be_bytes(*length) as usize;
        if length > MAX_FRAME_SIZE {
            return None;
        }
        let Some((body, after)) = after.split_at_checked(length) else {
            break;
        };
        if let Some((key, frame)) = Frame::decode(body) {
            handle(key, frame);
        }
        rest = after;
    }
    Some(bytes.len() - rest.len())
}
