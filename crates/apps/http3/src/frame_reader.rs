//! Splits a byte stream into type-length-value items: HTTP/3 frames, or capsules.
//!
//! The reader can stop, and be saved, after any byte.

use h3::proto::varint::VarInt;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FrameReader {
    position: Position,
    /// The start of an integer.
    partial_integer: Vec<u8>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
enum Position {
    #[default]
    Type,
    Length {
        frame_type: u64,
    },
    Payload {
        frame_type: u64,
        remaining_length: u64,
    },
}

/// A part of a frame.
pub(crate) enum Part<'a> {
    Type(u64),
    Length { frame_type: u64, length: u64 },
    Payload { frame_type: u64, bytes: &'a [u8] },
}

impl FrameReader {
    /// A reader that has `remaining_length` bytes of a payload left, which must be above 0.
    pub(crate) fn inside_payload(frame_type: u64, remaining_length: u64) -> Self {
        Self {
            position: Position::Payload {
                frame_type,
                remaining_length,
            },
            partial_integer: Vec::new(),
        }
    }

    /// Whether the last part ended a frame.
    pub(crate) fn is_between_frames(&self) -> bool {
        matches!(self.position, Position::Type) && self.partial_integer.is_empty()
    }

    /// The unread length of the current frame's payload, if the frame is of `expected_type`.
    pub(crate) fn get_remaining_length(&self, expected_type: u64) -> Option<u64> {
        match self.position {
            Position::Payload {
                frame_type,
                remaining_length,
            } if frame_type == expected_type => Some(remaining_length),
            _ => None,
        }
    }

    /// Skips `length` bytes of the current payload, which the caller has read itself.
    pub(crate) fn skip_payload(&mut self, length: u64) {
        if let Position::Payload {
            remaining_length, ..
        } = &mut self.position
        {
            *remaining_length = remaining_length.saturating_sub(length);
            if *remaining_length == 0 {
                self.position = Position::Type;
            }
        }
    }

    /// Takes bytes from `input` up to the end of one part. Returns `None` if `input` ends first.
    pub(crate) fn read<'a>(&mut self, input: &mut &'a [u8]) -> Option<Part<'a>> {
        let (part, frame_type, remaining_length) = match self.position {
            Position::Type => {
                let frame_type = self.read_integer(input)?;
                self.position = Position::Length { frame_type };
                return Some(Part::Type(frame_type));
            }
            Position::Length { frame_type } => {
                let length = self.read_integer(input)?;
                (Part::Length { frame_type, length }, frame_type, length)
            }
            Position::Payload { .. } if input.is_empty() => return None,
            Position::Payload {
                frame_type,
                remaining_length,
            } => {
                let length = remaining_length.min(input.len() as u64);
                let bytes = input.split_off(..length as usize)?;
                (
                    Part::Payload { frame_type, bytes },
                    frame_type,
                    remaining_length - length,
                )
            }
        };
        self.position = match remaining_length {
            0 => Position::Type,
            _ => Position::Payload {
                frame_type,
                remaining_length,
            },
        };
        Some(part)
    }

    fn read_integer(&mut self, input: &mut &[u8]) -> Option<u64> {
        let mut rest = *input;
        if self.partial_integer.is_empty()
            && let Some(integer) = decode_integer(&mut rest)
        {
            *input = rest;
            return Some(integer);
        }
        loop {
            self.partial_integer.push(*input.split_off_first()?);
            if let Some(integer) = decode_integer(&mut self.partial_integer.as_slice()) {
                self.partial_integer.clear();
                return Some(integer);
            }
        }
    }
}

/// Takes a variable-length integer from `input`.
pub(crate) fn decode_integer(input: &mut &[u8]) -> Option<u64> {
    VarInt::decode(input).ok().map(VarInt::into_inner)
}
