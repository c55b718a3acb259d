//! Reads the frames of a request that follow its HEADERS frame.

use h3::error::Code;
use quic_handoff_application::{Connection, Incoming, StreamId};
use serde::{Deserialize, Serialize};

use crate::field_section::{DecodeError, MAX_FIELD_SECTION_SIZE, decode_fields};
use crate::frame_reader::{FrameReader, Part};
use crate::input::frame_type::{DATA, HEADERS};
use crate::input::{Violation, check_frame_type};
use crate::request::is_valid_field;

/// What is next in a request's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Body<'a> {
    /// At least one byte. More may follow once these are consumed.
    Data(&'a [u8]),
    /// Nothing yet.
    Pending,
    /// The body is complete, and has been consumed.
    Finished,
    /// The request was cancelled, is malformed or has had its answer, so the body is incomplete.
    Aborted,
}

pub(crate) enum BodyError {
    Stream(Code),
    Connection(Violation),
}

#[derive(Serialize, Deserialize)]
pub(crate) struct BodyReader {
    frames: FrameReader,
    /// The part of Content-Length that no DATA frame has announced.
    remaining_length: Option<u64>,
    /// The start of the trailers, or nothing once they are complete. They are checked and discarded.
    trailers: Option<Vec<u8>>,
    is_finished: bool,
}

impl BodyReader {
    pub(crate) fn new(content_length: Option<u64>) -> Self {
        Self {
            frames: FrameReader::default(),
            remaining_length: content_length,
            trailers: None,
            is_finished: false,
        }
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub(crate) fn estimate_size(&self) -> usize {
        16 + self.trailers.as_ref().map_or(0, Vec::len)
    }

    /// Reads up to the next bytes of the body, and returns how many of them `stream` has ready.
    pub(crate) fn advance(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
    ) -> Result<usize, BodyError> {
        while !self.is_finished {
            let mut bytes = match connection.peek(stream) {
                Incoming::Data(bytes) => bytes,
                Incoming::Pending => break,
                Incoming::Finished if !self.frames.is_between_frames() => {
                    return Err(BodyError::Connection(Violation::for_truncated_frame(
                        stream,
                    )));
                }
                Incoming::Finished if self.remaining_length > Some(0) => {
                    return Err(BodyError::Stream(Code::H3_MESSAGE_ERROR));
                }
                Incoming::Finished => {
                    self.is_finished = true;
                    break;
                }
                Incoming::Reset(_) | Incoming::Closed => {
                    return Err(BodyError::Stream(Code::H3_REQUEST_INCOMPLETE));
                }
            };
            let available_length = bytes.len();
            if let Some(length) = self.frames.get_remaining_length(DATA) {
                return Ok(length.min(available_length as u64) as usize);
            }
            if let Some(part) = self.frames.read(&mut bytes) {
                self.handle_part(stream, part)?;
            }
            let length = available_length - bytes.len();
            connection.consume(stream, length);
        }
        Ok(0)
    }

    /// Consumes `length` of the bytes that [`advance`](Self::advance) has counted.
    pub(crate) fn consume(
        &mut self,
        connection: &mut dyn Connection,
        stream: StreamId,
        length: usize,
    ) {
        let length = (self.frames.get_remaining_length(DATA).unwrap_or(0)).min(length as u64);
        self.frames.skip_payload(length);
        connection.consume(stream, length as usize);
    }

    fn handle_part(&mut self, stream: StreamId, part: Part<'_>) -> Result<(), BodyError> {
        match part {
            Part::Type(actual) => {
                let allowed_types: &[u64] = match self.trailers {
                    None => &[DATA, HEADERS],
                    Some(_) => &[],
                };
                check_frame_type(stream, actual, allowed_types).map_err(BodyError::Connection)
            }
            Part::Length {
                frame_type: DATA,
                length,
            } => {
                if let Some(remaining_length) = &mut self.remaining_length {
                    *remaining_length = (remaining_length.checked_sub(length))
                        .ok_or(BodyError::Stream(Code::H3_MESSAGE_ERROR))?;
                }
                Ok(())
            }
            Part::Length {
                frame_type: HEADERS,
                length,
            } => match length > MAX_FIELD_SECTION_SIZE as u64 {
                true => Err(BodyError::Stream(Code::H3_EXCESSIVE_LOAD)),
                false => self.read_trailers(stream, &[]),
            },
            Part::Payload {
                frame_type: HEADERS,
                bytes,
            } => self.read_trailers(stream, bytes),
            Part::Length { .. } | Part::Payload { .. } => Ok(()),
        }
    }

    fn read_trailers(&mut self, stream: StreamId, bytes: &[u8]) -> Result<(), BodyError> {
        let payload = self.trailers.get_or_insert_default();
        payload.extend_from_slice(bytes);
        if !self.frames.is_between_frames() {
            return Ok(());
        }
        match decode_fields(&std::mem::take(payload)).map(|it| it.iter().all(is_valid_field)) {
            Ok(true) => Ok(()),
            Ok(false) => Err(BodyError::Stream(Code::H3_MESSAGE_ERROR)),
            Err(DecodeError::TooLarge) => Err(BodyError::Stream(Code::H3_EXCESSIVE_LOAD)),
            Err(DecodeError::InvalidEncoding) => {
                Err(BodyError::Connection(Violation::for_invalid_qpack(stream)))
            }
        }
    }
}
