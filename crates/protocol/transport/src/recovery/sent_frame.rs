//! References to sent frames, kept until their packet is acknowledged or lost.

use std::collections::VecDeque;

use quic_handoff_snapshot::{self as snapshot, FrameKind, InvalidField, require};
use quic_handoff_types::StreamId;

use crate::codec::MAX_VARINT;

/// What happened to a sent frame. One frame can be reported as lost repeatedly, and then as
/// acknowledged, because a probe timeout retransmits frames that are still in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The peer received it.
    Acked,
    /// Its information must be sent again, if it is still needed.
    Lost,
}

/// Identifies the information that a frame carried
/// ([RFC 9000 §13.3](https://www.rfc-editor.org/rfc/rfc9000#section-13.3)).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SentFrame {
    Stream {
        id: StreamId,
        offset: u64,
        length: u16,
        fin: bool,
    },
    ResetStream {
        id: StreamId,
    },
    StopSending {
        id: StreamId,
    },
    MaxData,
    MaxStreamData {
        id: StreamId,
    },
    MaxStreams {
        bidirectional: bool,
    },
    DataBlocked,
    StreamDataBlocked {
        id: StreamId,
    },
    StreamsBlocked {
        bidirectional: bool,
    },
    /// A frame that is not about streams. The connection defines the meaning of the fields.
    Control {
        kind: u8,
        value: u64,
        length: u16,
    },
}

impl SentFrame {
    pub(super) fn to_snapshot(self) -> snapshot::SentFrame {
        let (kind, subject, value, length) = match self {
            Self::Stream {
                id,
                offset,
                length,
                fin,
            } => {
                let kind = if fin {
                    FrameKind::StreamWithFin
                } else {
                    FrameKind::Stream
                };
                (kind, id.0, offset, length)
            }
            Self::ResetStream { id } => (FrameKind::ResetStream, id.0, 0, 0),
            Self::StopSending { id } => (FrameKind::StopSending, id.0, 0, 0),
            Self::MaxData => (FrameKind::MaxData, 0, 0, 0),
            Self::MaxStreamData { id } => (FrameKind::MaxStreamData, id.0, 0, 0),
            Self::MaxStreams { bidirectional } => {
                (FrameKind::MaxStreams, bidirectional.into(), 0, 0)
            }
            Self::DataBlocked => (FrameKind::DataBlocked, 0, 0, 0),
            Self::StreamDataBlocked { id } => (FrameKind::StreamDataBlocked, id.0, 0, 0),
            Self::StreamsBlocked { bidirectional } => {
                (FrameKind::StreamsBlocked, bidirectional.into(), 0, 0)
            }
            Self::Control {
                kind,
                value,
                length,
            } => (FrameKind::Control, kind.into(), value, length),
        };
        snapshot::SentFrame {
            kind: kind.into(),
            subject,
            value,
            length: length.into(),
        }
    }

    pub(super) fn from_snapshot(saved: &snapshot::SentFrame) -> Result<Self, InvalidField> {
        let snapshot::SentFrame {
            kind,
            subject,
            value,
            length,
        } = *saved;
        let kind = FrameKind::try_from(kind)
            .map_err(|_| InvalidField::new("sent.frames.kind", kind, "a known frame kind"))?;
        let length = u16::try_from(length)
            .map_err(|_| InvalidField::new("sent.frames.length", length, "below 2^16"))?;
        let (id, bidirectional) = (StreamId(subject), subject == 1);
        Ok(match kind {
            FrameKind::Stream | FrameKind::StreamWithFin => {
                require(
                    value <= MAX_VARINT,
                    "sent.frames.value",
                    value,
                    "below 2^62",
                )?;
                Self::Stream {
                    id,
                    offset: value,
                    length,
                    fin: kind == FrameKind::StreamWithFin,
                }
            }
            FrameKind::ResetStream => Self::ResetStream { id },
            FrameKind::StopSending => Self::StopSending { id },
            FrameKind::MaxData => Self::MaxData,
            FrameKind::MaxStreamData => Self::MaxStreamData { id },
            FrameKind::MaxStreams => Self::MaxStreams { bidirectional },
            FrameKind::DataBlocked => Self::DataBlocked,
            FrameKind::StreamDataBlocked => Self::StreamDataBlocked { id },
            FrameKind::StreamsBlocked => Self::StreamsBlocked { bidirectional },
            FrameKind::Control => {
                let kind = u8::try_from(subject).map_err(|_| {
                    InvalidField::new(
                        "sent.frames.subject",
                        subject,
                        "a control frame kind below 256",
                    )
                })?;
                Self::Control {
                    kind,
                    value,
                    length,
                }
            }
        })
    }
}

/// The frames of all tracked packets of one space, in one queue, so that a packet needs no
/// allocation of its own. Positions count all frames ever pushed, and wrap.
#[derive(Debug, Default)]
pub struct FrameLog {
    frames: VecDeque<SentFrame>,
    start_position: u32,
    /// Whether the packet that is being built repeats stream data.
    pub has_retransmission: bool,
}

impl FrameLog {
    #[inline]
    pub(super) fn prefetch(&self) {
        crate::prefetch::prefetch_ends(&self.frames);
    }

    /// Records `frame` as part of the packet that is being built.
    #[inline]
    pub fn push(&mut self, frame: SentFrame) {
        self.frames.push_back(frame);
    }

    #[inline]
    pub(super) fn start_position(&self) -> u32 {
        self.start_position
    }

    #[inline]
    pub(super) fn end_position(&self) -> u32 {
        self.start_position.wrapping_add(self.frames.len() as u32)
    }

    #[inline]
    pub(super) fn iter_range(
        &self,
        start: u32,
        end: u32,
    ) -> impl ExactSizeIterator<Item = SentFrame> + '_ {
        self.frames
            .range(self.get_index(start)..self.get_index(end))
            .copied()
    }

    #[inline]
    pub(super) fn discard_before(&mut self, position: u32) {
        self.frames.drain(..self.get_index(position));
        self.start_position = position;
        shrink_if_sparse(&mut self.frames);
    }

    #[inline]
    fn get_index(&self, position: u32) -> usize {
        position.wrapping_sub(self.start_position) as usize
    }
}

/// Frees most of the capacity that a burst left in `queue`.
#[inline]
pub(super) fn shrink_if_sparse<T>(queue: &mut VecDeque<T>) {
    const RETAINED_CAPACITY: usize = 32;
    const IDLE_CAPACITY: usize = 8;
    if queue.is_empty() {
        queue.shrink_to(IDLE_CAPACITY);
    } else if queue.capacity() > RETAINED_CAPACITY.max(queue.len() * 16) {
        queue.shrink_to(RETAINED_CAPACITY.max(queue.len() * 2));
    }
}
