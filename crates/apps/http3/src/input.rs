//! Parses one of the client's streams, up to the point where it belongs to a request or a session.

use h3::error::Code;
use quic_handoff_application::StreamId;
use serde::{Deserialize, Serialize};

use crate::field_section::MAX_FIELD_SECTION_SIZE;
use crate::frame_reader::{FrameReader, Part};
use crate::session::{SessionMessage, SessionSyntax};

/// Stream types ([RFC 9114 §6.2](https://www.rfc-editor.org/rfc/rfc9114#section-6.2)).
pub(crate) mod stream_type {
    pub(crate) const CONTROL: u64 = 0x00;
    pub(crate) const PUSH: u64 = 0x01;
    pub(crate) const QPACK_ENCODER: u64 = 0x02;
    pub(crate) const QPACK_DECODER: u64 = 0x03;
}

/// Frame types ([RFC 9114 §7.2](https://www.rfc-editor.org/rfc/rfc9114#section-7.2)).
pub mod frame_type {
    /// A part of a message's body.
    pub const DATA: u64 = 0x00;
    pub(crate) const HEADERS: u64 = 0x01;
    pub(crate) const CANCEL_PUSH: u64 = 0x03;
    pub(crate) const SETTINGS: u64 = 0x04;
    pub(crate) const PUSH_PROMISE: u64 = 0x05;
    pub(crate) const GOAWAY: u64 = 0x07;
    pub(crate) const MAX_PUSH_ID: u64 = 0x0d;
    pub(crate) const RESERVED_FOR_HTTP2: [u64; 4] = [0x02, 0x06, 0x08, 0x09];
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Input {
    pub(crate) id: u64,
    pub(crate) role: Role,
    frames: FrameReader,
    capsules: FrameReader,
    /// The start of a SETTINGS frame, a HEADERS frame or a session's capsule.
    payload: Vec<u8>,
    /// See [`Self::defer_request`]. After a move, the request is decoded and deferred again.
    #[serde(skip)]
    pub(crate) is_deferred: bool,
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
    /// The CONNECT stream of a session.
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
    /// A HEADERS frame is longer than [`MAX_FIELD_SECTION_SIZE`].
    OversizedHeaders,
    Session(SessionMessage),
}

/// An HTTP/3 connection error.
pub(crate) struct Violation(pub(crate) Code, pub(crate) String);

impl Violation {
    pub(crate) fn for_truncated_frame(stream: StreamId) -> Self {
        let detail = format!("stream {} ended inside a frame", stream.0);
        Self(Code::H3_FRAME_ERROR, detail)
    }

    pub(crate) fn for_invalid_qpack(stream: StreamId) -> Self {
        let detail = format!("invalid field section on stream {}", stream.0);
        Self(Code::QPACK_DECOMPRESSION_FAILED, detail)
    }
}

impl Input {
    pub(crate) fn new(stream: StreamId) -> Self {
        Self {
            id: stream.0,
            role: Role::Unknown,
            frames: FrameReader::default(),
            capsules: FrameReader::default(),
            payload: Vec::new(),
            is_deferred: false,
        }
    }

    pub(crate) fn estimate_size(&self) -> usize {
        16 + self.payload.len()
    }

    pub(crate) fn is_between_frames(&self) -> bool {
        self.frames.is_between_frames()
    }

    /// Takes back the `payload` of [`Message::Headers`], whose last `unread_length` bytes stay in the stream.
    pub(crate) fn defer_request(&mut self, mut payload: Vec<u8>, unread_length: usize) {
        payload.truncate(payload.len() - unread_length);
        self.frames = FrameReader::inside_payload(frame_type::HEADERS, unread_length as u64);
        (self.role, self.payload, self.is_deferred) = (Role::RequestBeforeHeaders, payload, true);
    }

    /// Takes bytes from `bytes`, up to the end of one part of a frame.
    pub(crate) fn parse(
        &mut self,
        bytes: &mut &[u8],
        syntax: Option<&SessionSyntax>,
    ) -> Result<Option<Message>, Violation> {
        if self.role == Role::Qpack {
            *bytes = &[];
            return Ok(None);
        }
        let Some(part) = self.frames.read(bytes) else {
            return Ok(None);
        };
        match (self.role, part) {
            (Role::Unknown, Part::Type(first)) => self.classify_stream(first, syntax),
            (Role::Unknown, Part::Length { length, .. }) => {
                self.role = Role::Data { session_id: length };
                if length % 4 != 0 {
                    let detail = format!("session ID {length} is not a request stream");
                    return Err(Violation(Code::H3_ID_ERROR, detail));
                }
                Ok(None)
            }
            (_, Part::Type(actual)) if syntax.is_some_and(|it| it.stream_signal == actual) => {
                let detail = format!("frame type {actual:#x} inside stream {}", self.id);
                Err(Violation(Code::H3_FRAME_ERROR, detail))
            }
            (_, Part::Type(actual)) => self.check_frame_type(actual).map(|()| None),
            (_, Part::Length { frame_type, length }) => match frame_type {
                frame_type::HEADERS if length > MAX_FIELD_SECTION_SIZE as u64 => {
                    Ok(Some(Message::OversizedHeaders))
                }
                frame_type::SETTINGS if length > MAX_FIELD_SECTION_SIZE as u64 => {
                    let detail = format!(
                        "SETTINGS length {length} exceeds the limit of {MAX_FIELD_SECTION_SIZE}"
                    );
                    Err(Violation(Code::H3_EXCESSIVE_LOAD, detail))
                }
                _ => self.parse_payload(frame_type, &[], syntax),
            },
            (_, Part::Payload { frame_type, bytes }) => {
                self.parse_payload(frame_type, bytes, syntax)
            }
        }
    }

    fn classify_stream(
        &mut self,
        first: u64,
        syntax: Option<&SessionSyntax>,
    ) -> Result<Option<Message>, Violation> {
        if StreamId(self.id).is_bidirectional() {
            if syntax.is_none_or(|syntax| first != syntax.stream_signal) {
                self.role = Role::RequestBeforeHeaders;
                self.check_frame_type(first)?;
            }
            return Ok(None);
        }
        self.role = match first {
            stream_type::CONTROL => Role::ControlBeforeSettings,
            stream_type::QPACK_ENCODER | stream_type::QPACK_DECODER => Role::Qpack,
            stream_type::PUSH => {
                let detail = "push stream from a client".into();
                return Err(Violation(Code::H3_STREAM_CREATION_ERROR, detail));
            }
            _ if syntax.is_some_and(|syntax| first == syntax.stream_type) => return Ok(None),
            _ => return Ok(Some(Message::UnknownStream)),
        };
        self.frames = FrameReader::default();
        Ok(Some(Message::CriticalStream(first)))
    }

    fn check_frame_type(&self, actual: u64) -> Result<(), Violation> {
        use frame_type::*;
        let allowed_types: &[u64] = match self.role {
            Role::ControlBeforeSettings if actual != SETTINGS => {
                let detail = format!("frame type {actual:#x} before SETTINGS");
                return Err(Violation(Code::H3_MISSING_SETTINGS, detail));
            }
            Role::ControlBeforeSettings => &[SETTINGS],
            Role::Control => &[CANCEL_PUSH, GOAWAY, MAX_PUSH_ID],
            Role::RequestBeforeHeaders => &[HEADERS],
            _ => &[DATA],
        };
        check_frame_type(StreamId(self.id), actual, allowed_types)
    }

    fn parse_payload(
        &mut self,
        actual: u64,
        bytes: &[u8],
        syntax: Option<&SessionSyntax>,
    ) -> Result<Option<Message>, Violation> {
        if let (frame_type::DATA, Some(syntax)) = (actual, syntax) {
            return self.parse_capsules(bytes, syntax);
        }
        if !matches!(actual, frame_type::SETTINGS | frame_type::HEADERS) {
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
    fn parse_capsules(
        &mut self,
        mut input: &[u8],
        syntax: &SessionSyntax,
    ) -> Result<Option<Message>, Violation> {
        while let Some(part) = self.capsules.read(&mut input) {
            match part {
                Part::Length { frame_type, length }
                    if frame_type == syntax.close_capsule_type
                        && !syntax.close_capsule_lengths.contains(&length) =>
                {
                    let detail = format!("close capsule length {length}");
                    return Err(Violation(Code::H3_MESSAGE_ERROR, detail));
                }
                Part::Payload { frame_type, bytes } if frame_type == syntax.close_capsule_type => {
                    self.payload.extend_from_slice(bytes);
                    if self.capsules.is_between_frames() {
                        let payload = std::mem::take(&mut self.payload);
                        return Ok(Some(Message::Session(SessionMessage::Close(payload))));
                    }
                }
                _ => {}
            }
        }
        Ok(None)
    }
}

/// Accepts `allowed_types`, and the unknown ones ([RFC 9114 §9](https://www.rfc-editor.org/rfc/rfc9114#section-9)).
pub(crate) fn check_frame_type(
    stream: StreamId,
    actual: u64,
    allowed_types: &[u64],
) -> Result<(), Violation> {
    use frame_type::*;
    let is_known = RESERVED_FOR_HTTP2.contains(&actual)
        || matches!(
            actual,
            DATA | HEADERS | CANCEL_PUSH | SETTINGS | PUSH_PROMISE | GOAWAY | MAX_PUSH_ID
        );
    if is_known && !allowed_types.contains(&actual) {
        let detail = format!("frame type {actual:#x} on stream {}", stream.0);
        return Err(Violation(Code::H3_FRAME_UNEXPECTED, detail));
    }
    Ok(())
}
