//! The sending part of a stream ([RFC 9000 §3.1](https://www.rfc-editor.org/rfc/rfc9000#section-3.1)).

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::StreamId;

use super::StreamError;
use super::delivery::{Delivery, PacketOutput};
use crate::buffer::{BufferCopy, BufferPool, SendBuffer};
use crate::codec::MAX_VARINT;
use crate::frame::{Frame, write_stream_header};
use crate::range_set::RangeSet;
use crate::recovery::SentFrame;

/// Bytes are accepted only within `max_stream_data`, so everything buffered can be sent.
#[derive(Debug, Default)]
pub(super) struct SendHalf {
    pub buffer: SendBuffer,
    pub max_stream_data: u64,
    pub reset_code: u64,
    pub fin: Delivery,
    pub reset: Delivery,
    pub blocked: Delivery,
    /// The reset answers a STOP_SENDING frame.
    pub is_stopped: bool,
    /// The stream is in the queue of writers that wait for capacity.
    pub is_writer_waiting: bool,
    pub priority: i8,
}

impl SendHalf {
    pub fn new(max_stream_data: u64) -> Self {
        Self {
            max_stream_data,
            ..Self::default()
        }
    }

    #[inline]
    pub fn check_writable(&self) -> Result<(), StreamError> {
        if self.is_stopped {
            Err(StreamError::Stopped(self.reset_code))
        } else if self.fin.is_requested() || self.reset.is_requested() {
            Err(StreamError::Closed)
        } else {
            Ok(())
        }
    }

    /// The bytes that stream flow control still allows.
    #[inline]
    pub fn get_credit(&self) -> u64 {
        self.max_stream_data - self.buffer.end_offset()
    }

    /// Whether the client has acknowledged the whole stream or its reset.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.reset == Delivery::Acked
            || (self.fin == Delivery::Acked && self.buffer.buffered_bytes() == 0)
    }

    #[inline]
    pub fn has_pending_frames(&self) -> bool {
        self.buffer.has_unsent()
            || self.fin.is_pending()
            || self.reset.is_pending()
            || self.blocked.is_pending()
    }

    #[inline]
    pub fn write_frames(&mut self, id: StreamId, packet: &mut PacketOutput) {
        if self.reset.is_requested() {
            let frame = Frame::ResetStream {
                id,
                error_code: self.reset_code,
                final_size: self.buffer.end_offset(),
            };
            return self
                .reset
                .write_frame(frame, SentFrame::ResetStream { id }, packet);
        }
        while self.write_stream_frame(id, packet) {}
        if self.blocked.is_pending() && !self.buffer.has_unsent() {
            let frame = Frame::StreamDataBlocked {
                id,
                limit: self.max_stream_data,
            };
            self.blocked
                .write_frame(frame, SentFrame::StreamDataBlocked { id }, packet);
        }
    }

    #[inline]
    fn write_stream_frame(&mut self, id: StreamId, packet: &mut PacketOutput) -> bool {
        let end_offset = self.buffer.end_offset();
        let range = match self.buffer.next_range() {
            Some(range) => range,
            None if self.fin.is_pending() => end_offset..end_offset,
            None => return false,
        };
        let offset = range.start;
        let available = (range.end - offset).min(u16::MAX.into());
        let reaches_fin = self.fin.is_requested() && offset + available == end_offset;
        let Some(length) =
            write_stream_header(packet.writer, id, offset, available as usize, reaches_fin)
        else {
            return false;
        };
        packet.log.has_retransmission |= self.buffer.was_sent(offset);
        self.buffer.take(
            offset..offset + length as u64,
            packet.writer.reserve_bytes(length),
        );
        let fin = reaches_fin && length as u64 == available;
        if fin && self.fin.is_pending() {
            self.fin = Delivery::Sent;
        }
        packet.log.push(SentFrame::Stream {
            id,
            offset,
            length: length as u16,
            fin,
        });
        true
    }

    pub fn to_snapshot(&self, copied: Option<&RangeSet>) -> snapshot::SendHalf {
        let Self {
            ref buffer,
            max_stream_data,
            reset_code,
            fin,
            reset,
            blocked,
            is_stopped,
            is_writer_waiting,
            priority,
        } = *self;
        snapshot::SendHalf {
            buffer: Some(buffer.to_snapshot_after_copy(copied)),
            max_stream_data,
            fin: fin.to_snapshot(),
            reset: reset.to_snapshot(),
            reset_code,
            is_stopped,
            is_writer_waiting,
            blocked: blocked.to_snapshot(),
            priority: priority.into(),
        }
    }

    pub fn from_snapshot(
        saved: &snapshot::SendHalf,
        copy: BufferCopy,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let snapshot::SendHalf {
            ref buffer,
            max_stream_data,
            fin,
            reset,
            reset_code,
            is_stopped,
            is_writer_waiting,
            blocked,
            priority,
        } = *saved;
        require(
            i8::try_from(priority).is_ok(),
            "send.priority",
            priority,
            "from -128 to 127",
        )?;
        let half = Self {
            buffer: SendBuffer::from_snapshot_and_copy(
                require_present(buffer, "send.buffer")?,
                copy,
                pool,
            )?,
            max_stream_data,
            reset_code,
            fin: Delivery::from_snapshot(fin, "send.fin")?,
            reset: Delivery::from_snapshot(reset, "send.reset")?,
            blocked: Delivery::from_snapshot(blocked, "send.blocked")?,
            is_stopped,
            is_writer_waiting,
            priority: priority as i8,
        };
        require(
            (half.buffer.end_offset()..=MAX_VARINT).contains(&max_stream_data),
            "send.max_stream_data",
            max_stream_data,
            "from the end of the buffer to 2^62 - 1",
        )?;
        require(
            reset_code <= MAX_VARINT,
            "send.reset_code",
            reset_code,
            "below 2^62",
        )?;
        let is_consistent = match half.reset {
            Delivery::None => !is_stopped,
            _ => {
                half.buffer.buffered_bytes() == 0
                    && !half.fin.is_requested()
                    && !half.blocked.is_requested()
            }
        };
        require(
            is_consistent,
            "send.reset",
            half.reset,
            "set if the stream is stopped, and only with nothing else to send",
        )?;
        Ok(half)
    }
}
