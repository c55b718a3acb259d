//! The messages between a client and the rooms application.

use bytes::{Buf, BufMut, TryGetError};

/// The ALPN protocol of native clients.
pub const PROTOCOL: &[u8] = b"handoff-rooms/1";

/// The longest room name in bytes.
pub const MAX_NAME_LENGTH: usize = 255;
/// The longest chat payload in bytes.
pub const MAX_CHAT_LENGTH: usize = 4_096;
/// The longest voice payload in bytes. It fits the smallest QUIC packet, also in WebTransport.
pub const MAX_VOICE_LENGTH: usize = 1_024;
/// The most members of a room.
pub const MAX_MEMBER_COUNT: usize = 4_096;
/// The bytes of a frame before its body: the type and the length.
pub const HEADER_SIZE: usize = 3;

/// The application error code of a connection that is closed for an invalid request.
pub const INVALID_REQUEST: u64 = 1;
/// The application error code of a connection that is closed because it does not read its events.
pub const SLOW_READER: u64 = 2;

/// Identifies one stay of one client in a room.
pub type MemberId = u32;

/// A frame from the client on the control stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// Joins the room of this name, and creates it if it does not exist.
    Join(&'a str),
    /// Leaves the room.
    Leave,
    /// Sends this payload to every member, the sender included.
    Chat(&'a [u8]),
}

/// A frame from the server on the control stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response<'a> {
    /// The client is a member. Its first event is its own [`RoomEvent::MemberJoined`].
    Joined {
        /// A random number that differs between two rooms that had the same name.
        room_id: u64,
        /// The client's ID in the room.
        member_id: MemberId,
        /// The members that were there before it.
        members: Vec<MemberId>,
    },
    /// The client is in no room, and may join again.
    JoinFailed {
        /// One of the constants of [`join_failure`].
        code: u8,
        /// A human-readable description.
        reason: &'a str,
    },
    /// Something that happened in the room. Every member gets the same events in the same order.
    Event {
        /// The event's number in the room, from 0 without gaps.
        sequence: u64,
        /// The node that ran the room.
        server_id: u32,
        /// The member that caused the event.
        member_id: MemberId,
        /// What happened.
        event: RoomEvent<'a>,
    },
}

/// The codes of [`Response::JoinFailed`].
pub mod join_failure {
    /// The site cannot reach the room, or cannot tell whether it exists.
    pub const UNAVAILABLE: u8 = 1;
    /// The room has [`MAX_MEMBER_COUNT`](super::MAX_MEMBER_COUNT) members.
    pub const ROOM_FULL: u8 = 2;
}

/// What a member did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoomEvent<'a> {
    /// It joined.
    MemberJoined,
    /// It left, or its connection ended. A client's own is its last event of the room.
    MemberLeft,
    /// It sent this chat payload.
    Chat(&'a [u8]),
}

/// A datagram in either direction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Voice<'a> {
    /// The speaker.
    pub member_id: MemberId,
    /// At most [`MAX_VOICE_LENGTH`] bytes.
    pub payload: &'a [u8],
}

/// Why a frame is invalid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The type is not defined for this direction.
    #[error("unknown frame type {0}")]
    UnknownType(u8),
    /// The length is outside the range of the type.
    #[error("length {length} of frame type {frame_type} must be from {min} to {max}")]
    InvalidLength {
        /// The frame's type.
        frame_type: u8,
        /// The length of its body.
        length: usize,
        /// The shortest body of that type.
        min: usize,
        /// The longest body of that type.
        max: usize,
    },
    /// The body ends inside a field.
    #[error("frame body ends inside a field")]
    Truncated,
    /// A name or a reason is not UTF-8.
    #[error("name or reason is not UTF-8")]
    InvalidText,
}

impl From<TryGetError> for DecodeError {
    fn from(_: TryGetError) -> Self {
        Self::Truncated
    }
}

const JOIN: u8 = 1;
const LEAVE: u8 = 2;
const CHAT: u8 = 3;
const JOINED: u8 = 0x81;
const JOIN_FAILED: u8 = 0x82;
const MEMBER_JOINED: u8 = 0x83;
const MEMBER_LEFT: u8 = 0x84;
const MEMBER_CHAT: u8 = 0x85;

impl<'a> Request<'a> {
    /// Appends the frame to `output`.
    ///
    /// # Panics
    /// If the body is longer than 65,535 bytes.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let (frame_type, body) = match *self {
            Self::Join(name) => (JOIN, name.as_bytes()),
            Self::Leave => (LEAVE, &[][..]),
            Self::Chat(payload) => (CHAT, payload),
        };
        put_frame(output, frame_type, |output| output.put_slice(body));
    }

    /// The size of the frame that `bytes` starts with, or `None` if its header is incomplete.
    pub fn parse_size(bytes: &[u8]) -> Result<Option<usize>, DecodeError> {
        let Some((frame_type, length)) = parse_header(bytes) else {
            return Ok(None);
        };
        let (min, max) = match frame_type {
            JOIN => (1, MAX_NAME_LENGTH),
            LEAVE => (0, 0),
            CHAT => (0, MAX_CHAT_LENGTH),
            _ => return Err(DecodeError::UnknownType(frame_type)),
        };
        if !(min..=max).contains(&length) {
            return Err(DecodeError::InvalidLength {
                frame_type,
                length,
                min,
                max,
            });
        }
        Ok(Some(HEADER_SIZE + length))
    }

    /// The frame that `bytes` starts with and its size, or `None` if it is incomplete.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, DecodeError> {
        let Some(frame) = Self::parse_size(bytes)?.and_then(|size| bytes.get(..size)) else {
            return Ok(None);
        };
        let body = &frame[HEADER_SIZE..];
        let request = match frame[0] {
            JOIN => Self::Join(decode_text(body)?),
            LEAVE => Self::Leave,
            _ => Self::Chat(body),
        };
        Ok(Some((request, frame.len())))
    }
}

impl<'a> Response<'a> {
    /// Appends the frame to `output`.
    ///
    /// # Panics
    /// If the body is longer than 65,535 bytes.
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Joined {
                room_id,
                member_id,
                members,
            } => put_frame(output, JOINED, |output| {
                output.put_u64(*room_id);
                output.put_u32(*member_id);
                members.iter().for_each(|member| output.put_u32(*member));
            }),
            Self::JoinFailed { code, reason } => put_frame(output, JOIN_FAILED, |output| {
                output.put_u8(*code);
                output.put_slice(reason.as_bytes());
            }),
            Self::Event {
                sequence,
                server_id,
                member_id,
                event,
            } => {
                let (frame_type, payload) = match *event {
                    RoomEvent::MemberJoined => (MEMBER_JOINED, &[][..]),
                    RoomEvent::MemberLeft => (MEMBER_LEFT, &[][..]),
                    RoomEvent::Chat(payload) => (MEMBER_CHAT, payload),
                };
                put_frame(output, frame_type, |output| {
                    output.put_u64(*sequence);
                    output.put_u32(*server_id);
                    output.put_u32(*member_id);
                    output.put_slice(payload);
                });
            }
        }
    }

    /// The frame that `bytes` starts with and its size, or `None` if it is incomplete.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<(Self, usize)>, DecodeError> {
        let Some((frame_type, length)) = parse_header(bytes) else {
            return Ok(None);
        };
        let Some(mut body) = bytes[HEADER_SIZE..].get(..length) else {
            return Ok(None);
        };
        let response = match frame_type {
            JOINED => Self::Joined {
                room_id: body.try_get_u64()?,
                member_id: body.try_get_u32()?,
                members: (body.chunks(size_of::<MemberId>()))
                    .map(|mut member| member.try_get_u32())
                    .collect::<Result<_, _>>()?,
            },
            JOIN_FAILED => Self::JoinFailed {
                code: body.try_get_u8()?,
                reason: decode_text(body)?,
            },
            MEMBER_JOINED | MEMBER_LEFT | MEMBER_CHAT => Self::Event {
                sequence: body.try_get_u64()?,
                server_id: body.try_get_u32()?,
                member_id: body.try_get_u32()?,
                event: match frame_type {
                    MEMBER_JOINED => RoomEvent::MemberJoined,
                    MEMBER_LEFT => RoomEvent::MemberLeft,
                    _ => RoomEvent::Chat(body),
                },
            },
            _ => return Err(DecodeError::UnknownType(frame_type)),
        };
        Ok(Some((response, HEADER_SIZE + length)))
    }
}

impl<'a> Voice<'a> {
    /// Appends the datagram to `output`.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.put_u32(self.member_id);
        output.put_slice(self.payload);
    }

    /// Returns `None` if `datagram` has no member ID, or its payload is too long.
    pub fn decode(mut datagram: &'a [u8]) -> Option<Self> {
        let member_id = datagram.try_get_u32().ok()?;
        (datagram.len() <= MAX_VOICE_LENGTH).then_some(Self {
            member_id,
            payload: datagram,
        })
    }
}

fn put_frame(output: &mut Vec<u8>, frame_type: u8, put_body: impl FnOnce(&mut Vec<u8>)) {
    output.put_slice(&[frame_type, 0, 0]);
    let start = output.len();
    put_body(output);
    let length = u16::try_from(output.len() - start).expect("a frame body is under 64 KiB");
    output[start - 2..start].copy_from_slice(&length.to_be_bytes());
}

fn parse_header(mut bytes: &[u8]) -> Option<(u8, usize)> {
    Some((bytes.try_get_u8().ok()?, bytes.try_get_u16().ok()?.into()))
}

fn decode_text(bytes: &[u8]) -> Result<&str, DecodeError> {
    str::from_utf8(bytes).map_err(|_| DecodeError::InvalidText)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_has_the_documented_bytes_and_needs_all_of_them() {
        for (request, expected) in [
            (Request::Join("ab"), &b"\x01\x00\x02ab"[..]),
            (Request::Leave, b"\x02\x00\x00"),
            (Request::Chat(b"hi"), b"\x03\x00\x02hi"),
        ] {
            let mut bytes = Vec::new();
            request.encode(&mut bytes);
            assert_eq!(bytes, expected);
            assert_eq!(Request::decode(&bytes), Ok(Some((request, bytes.len()))));
            assert_eq!(Request::decode(&bytes[..bytes.len() - 1]), Ok(None));
        }
    }

    #[test]
    fn invalid_request_is_rejected_by_its_header() {
        let describe = |bytes| Request::decode(bytes).unwrap_err().to_string();
        assert_eq!(describe(b"\x09\x00\x01"), "unknown frame type 9");
        assert_eq!(
            describe(b"\x03\x10\x01"),
            "length 4097 of frame type 3 must be from 0 to 4096"
        );
        assert!(describe(b"\x01\x00\x00").contains("from 1 to 255"));
        assert!(describe(b"\x01\x00\x01\xff").contains("UTF-8"));
    }

    #[test]
    fn response_survives_encoding() {
        let events = [
            RoomEvent::MemberJoined,
            RoomEvent::MemberLeft,
            RoomEvent::Chat(b"hi"),
        ];
        let events = events.map(|event| Response::Event {
            sequence: 1,
            server_id: 2,
            member_id: 3,
            event,
        });
        let joined = Response::Joined {
            room_id: 7,
            member_id: 9,
            members: vec![4, 8],
        };
        let failed = Response::JoinFailed {
            code: join_failure::ROOM_FULL,
            reason: "full",
        };
        for response in events.into_iter().chain([joined, failed]) {
            let mut bytes = Vec::new();
            response.encode(&mut bytes);
            assert_eq!(Response::decode(&bytes[..bytes.len() - 1]), Ok(None));
            assert_eq!(Response::decode(&bytes), Ok(Some((response, bytes.len()))));
        }
    }
}
