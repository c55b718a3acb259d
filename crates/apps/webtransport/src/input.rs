//! Parses one of the client's streams, up to the point where it belongs to the application.

use quic_handoff_application::StreamId;
use serde::{Deserialize, Serialize};
use wtransport_proto::error::ErrorCode;

use crate::frame_reader::{FrameReader, Part};

/// Stream types ([RFC 9114 §6.2](https://www.rfc-editor.org/rfc/rfc9114#section-6.2)).
pub(crate) mod stream_type {
    pub(crate) const CONTROL: u64 = 0x00;
    pub(crate) const PUSH: u64 = 0x01;
    pub(crate) const QPACK_ENCODER: u64 = 0x02;
    pub(crate) const QPACK_DECODER: u64 = 0x03;
    pub(crate) const WEBTRANSPORT: u64 = 0x54;
}

/// Frame types ([RFC 9114 §7.2](https://www.rfc-editor.org/rfc/rfc9114#section-7.2)).
pub(crate) mod frame_type {
    pub(crate) const DATA: u64 = 0x00;
    pub(crate) const HEADERS: u64 = 0x01;
    pub(crate) const CANCEL_PUSH: u64 = 0x03;
    pub(crate) const SETTINGS: u64 = 0x04;
    pub(crate) const PUSH_PROMISE: u64 = 0x05;
    pub(crate) const GOAWAY: u64 = 0x07;
    pub(crate) const MAX_PUSH_ID: u64 = 0x0d;
    pub(crate) const RESERVED_FOR_HTTP2: [u64; 4] = [0x02, 0x06, 0x08, 0x09];
    /// Not a frame: the rest of the stream belongs to a session.
    pub(crate) const WEBTRANSPORT: u64 = 0x41;
}

pub(crate) const CLOSE_SESSION_CAPSULE: u64 = 0x2843;
pub(crate) const MAX_CLOSE_REASON_LENGTH: usize = 1024;
/// The longest SETTINGS or HEADERS frame.
pub(crate) const MAX_FRAME_LENGTH: u64 = 16 * 1024;

#[derive(Serialize, Deserialize)]
pub(crate) struct Input {
    pub(crate) id: u64,
    pub(crate) role: Role,
    frames: FrameReader,
    capsules: FrameReader,
    /// The start of a SETTINGS frame, a HEADERS frame or a close capsule.
    payload: Vec<u8>,
}

/// What a stream has turned out to be so far.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Role {
    Unknown,
    ControlBeforeSettings,
    Control,
    /// Its instructions concern the dynamic table, whose capacity is 0, so they are discarded.
    Qpack,
    RequestBeforeHeaders,
    RequestBody,
    /// Its header has been read, and the rest belongs to the session with this ID.
    Data {
        session_id: u64,
    },
}

/// A complete unit of a stream.
pub(crate) enum Message {
    /// The stream is one of which a connection has at most one, of this type.
    CriticalStream(u64),
    UnknownStream,
    Settings(Vec<u8>),
    Headers(Vec<u8>),
    CloseSession {
        error_code: u32,
        reason: String,
    },
}

/// An HTTP/3 connection error.
pub(crate) struct Violation(pub(crate) ErrorCode, pub(crate) String);

impl Input {
    pub(crate) fn new(stream: StreamId) -> Self {
        Self {
            id: stream.0,
            role: Role::Unknown,
            frames: FrameReader::default(),
            capsules: FrameReader::default(),
            payload: Vec::new(),
        }
    }

    pub(crate) fn estimate_size(&self) -> usize {
        16 + self.payload.len()
    }

    pub(crate) fn is_between_frames(&self) -> bool {
        self.frames.is_between_frames()
    }

    /// Takes bytes from `bytes`, up to the end of one part of a frame.
    pub(crate) fn parse(&mut self, bytes: &mut &[u8]) -> Result<Option<Message>, Violation> {
        if self.role == Role::Qpack {
            *bytes = &[];
            return Ok(None);
        }
        let Some(part) = self.frames.read(bytes) else {
            return Ok(None);
        };
        match (self.role, part) {
            (Role::Unknown, Part::Type(first)) => self.classify_stream(first),
            (Role::Unknown, Part::Length { length, .. }) => {
                self.role = Role::Data { session_id: length };
                if length % 4 != 0 {
                    let detail = format!("session ID {length} is not a request stream");
                    return Err(Violation(ErrorCode::Id, detail));
                }
                Ok(None)
            }
            (_, Part::Type(frame_type)) => self.check_frame_type(frame_type).map(|()| None),
            (_, Part::Length { frame_type, length }) => {
                if self.needs_payload(frame_type) && length > MAX_FRAME_LENGTH {
                    let detail =
                        format!("frame length {length} exceeds the limit of {MAX_FRAME_LENGTH}");
                    return Err(Violation(ErrorCode::ExcessiveLoad, detail));
                }
                self.parse_payload(frame_type, &[])
            }
            (_, Part::Payload { frame_type, bytes }) => self.parse_payload(frame_type, bytes),
        }
    }

    fn classify_stream(&mut self, first: u64) -> Result<Option<Message>, Violation> {
        if StreamId(self.id).is_bidirectional() {
            if first != frame_type::WEBTRANSPORT {
                self.role = Role::RequestBeforeHeaders;
                self.check_frame_type(first)?;
            }
            return Ok(None);
        }
        self.role = match first {
            stream_type::WEBTRANSPORT => return Ok(None),
            stream_type::CONTROL => Role::ControlBeforeSettings,
            stream_type::QPACK_ENCODER | stream_type::QPACK_DECODER => Role::Qpack,
            stream_type::PUSH => {
                return Err(Violation(
                    ErrorCode::StreamCreation,
                    "push stream from a client".into(),
                ));
            }
            _ => return Ok(Some(Message::UnknownStream)),
        };
        self.frames = FrameReader::default();
        Ok(Some(Message::CriticalStream(first)))
    }

    fn check_frame_type(&self, actual: u64) -> Result<(), Violation> {
        use frame_type::*;
        let error_code = match (self.role, actual) {
            (Role::ControlBeforeSettings, SETTINGS) => return Ok(()),
            (Role::ControlBeforeSettings, _) => ErrorCode::MissingSettings,
            (_, WEBTRANSPORT) => ErrorCode::Frame,
            (Role::Control, CANCEL_PUSH | GOAWAY | MAX_PUSH_ID)
            | (Role::RequestBeforeHeaders, HEADERS)
            | (Role::RequestBody, DATA) => return Ok(()),
            (_, DATA | HEADERS | CANCEL_PUSH | SETTINGS | PUSH_PROMISE | GOAWAY | MAX_PUSH_ID) => {
                ErrorCode::FrameUnexpected
            }
            _ if RESERVED_FOR_HTTP2.contains(&actual) => ErrorCode::FrameUnexpected,
            _ => return Ok(()),
        };
        Err(Violation(
            error_code,
            format!("frame type {actual:#x} on stream {}", self.id),
        ))
    }

    fn needs_payload(&self, actual: u64) -> bool {
        matches!(actual, frame_type::SETTINGS | frame_type::HEADERS)
    }

    fn parse_payload(&mut self, actual: u64, bytes: &[u8]) -> Result<Option<Message>, Violation> {
        if actual == frame_type::DATA {
            return self.parse_capsules(bytes);
        }
        if !self.needs_payload(actual) {
            return Ok(None);
        }
        self.payload.extend_from_slice(bytes);
        if !self.frames.is_between_frames() {
            return Ok(None);
        }
        let payload = std::mem::take(&mut self.payload);
        let (role, message) = match actual {
            frame_type::SETTINGS => (Role::Control, Message::Settings(payload)),
            _ => (Role::RequestBody, Message::Headers(payload)),
        };
        self.role = role;
        Ok(Some(message))
    }

    /// Skips every capsule but the one that closes the session
    /// ([RFC 9297 §3.2](https://www.rfc-editor.org/rfc/rfc9297#section-3.2)).
    fn parse_capsules(&mut self, mut input: &[u8]) -> Result<Option<Message>, Violation> {
        while let Some(part) = self.capsules.read(&mut input) {
            match part {
                Part::Length {
                    frame_type: CLOSE_SESSION_CAPSULE,
                    length,
                } if !(4..=4 + MAX_CLOSE_REASON_LENGTH as u64).contains(&length) => {
                    return Err(Violation(
                        ErrorCode::Message,
                        format!("close capsule length {length}"),
                    ));
                }
                Part::Payload {
                    frame_type: CLOSE_SESSION_CAPSULE,
                    bytes,
                } => {
                    self.payload.extend_from_slice(bytes);
                    if self.capsules.is_between_frames()
                        && let Some((error_code, reason)) = self.payload.split_first_chunk()
                    {
                        let message = Message::CloseSession {
                            error_code: u32::from_be_bytes(*error_code),
                            reason: String::from_utf8_lossy(reason).into_owned(),
                        };
                        self.payload.clear();
                        return Ok(Some(message));
                    }
                }
                _ => {}
            }
        }
        Ok(None)
    }
}
