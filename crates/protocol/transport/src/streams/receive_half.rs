//! The receiving part of a stream ([RFC 9000 §3.2](https://www.rfc-editor.org/rfc/rfc9000#section-3.2)).

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::StreamId;

use super::delivery::{Delivery, PacketOutput};
use super::window::{ReceiveWindow, Tuning};
use crate::buffer::{BufferCopy, BufferPool, ReceiveBuffer};
use crate::codec::MAX_VARINT;
use crate::error::{ErrorCode, TransportError};
use crate::frame::Frame;
use crate::range_set::RangeSet;
use crate::recovery::SentFrame;

#[derive(Debug)]
pub(super) struct ReceiveHalf {
    pub buffer: ReceiveBuffer,
    pub window: ReceiveWindow,
    /// The largest received offset, which is the final size if `is_size_known`.
    pub received_offset: u64,
    /// The code of RESET_STREAM if `is_reset`, and otherwise that of STOP_SENDING.
    pub error_code: u64,
    pub is_size_known: bool,
    pub is_reset: bool,
    pub stop: Delivery,
}

impl ReceiveHalf {
    pub fn new(window_size: u32) -> Self {
        Self {
            buffer: ReceiveBuffer::default(),
            window: ReceiveWindow::new(window_size),
            received_offset: 0,
            error_code: 0,
            is_size_known: false,
            is_reset: false,
            stop: Delivery::None,
        }
    }

    /// Checks a frame that reaches `end_offset` against the final size
    /// ([RFC 9000 §4.5](https://www.rfc-editor.org/rfc/rfc9000#section-4.5)) and stream flow
    /// control. Returns by how much it exceeds the largest received offset.
    #[inline]
    pub fn check_end_offset(
        &self,
        id: StreamId,
        end_offset: u64,
        is_final: bool,
    ) -> Result<u64, TransportError> {
        let received_offset = self.received_offset;
        if (self.is_size_known && end_offset > received_offset)
            || (is_final && end_offset < received_offset)
        {
            return Err(TransportError::new(
                ErrorCode::FINAL_SIZE_ERROR,
                format!(
                    "stream {id}: end offset {end_offset} contradicts the earlier end offset {received_offset}"
                ),
            ));
        }
        if end_offset > self.window.limit {
            return Err(TransportError::new(
                ErrorCode::FLOW_CONTROL_ERROR,
                format!(
                    "stream {id}: end offset {end_offset} exceeds the limit {}",
                    self.window.limit
                ),
            ));
        }
        Ok(end_offset.saturating_sub(received_offset))
    }

    /// Whether received bytes are dropped instead of being stored.
    #[inline]
    pub fn is_discarding(&self) -> bool {
        self.is_reset || self.stop.is_requested()
    }

    /// Whether nothing but the stream's end is left to report.
    #[inline]
    pub fn is_at_end(&self) -> bool {
        self.is_size_known
            && self.buffer.read_offset() == self.received_offset
            && !self.stop.is_requested()
    }

    /// Whether a byte below the largest received offset is missing.
    #[inline]
    pub fn has_gap(&self) -> bool {
        self.count_unconsumed_bytes() != self.buffer.readable_bytes() as u64
    }

    /// The bytes that count against flow control and are not consumed, gaps included.
    pub fn count_unconsumed_bytes(&self) -> u64 {
        self.received_offset - self.buffer.read_offset()
    }

    /// Whether the FIN and all bytes before it have arrived, and are not discarded.
    pub fn is_fully_received(&self) -> bool {
        self.is_size_known && !self.has_gap() && !self.is_discarding()
    }

    /// The readable bytes, plus one if the stream's clean end follows them.
    pub fn count_unread_input(&self) -> usize {
        self.buffer.readable_bytes() + usize::from(self.is_fully_received())
    }

    /// Drops all unconsumed bytes, and returns their count.
    pub fn discard_bytes(&mut self, pool: &mut BufferPool) -> u64 {
        let count = self.count_unconsumed_bytes();
        self.buffer.skip_to(self.received_offset, pool);
        count
    }

    #[inline]
    pub fn check_window(&mut self) {
        self.window
            .check_update(self.buffer.read_offset(), self.received_offset);
    }

    #[inline]
    pub fn has_pending_frames(&self) -> bool {
        self.stop.is_pending()
            || (self.window.is_update_pending && !self.is_size_known && !self.stop.is_requested())
    }

    /// Writes the frame that [`Self::has_pending_frames`] announced, if it fits.
    pub fn write_frames(&mut self, id: StreamId, tuning: Tuning, packet: &mut PacketOutput) {
        if self.stop.is_requested() {
            let frame = Frame::StopSending {
                id,
                error_code: self.error_code,
            };
            self.stop
                .write_frame(frame, SentFrame::StopSending { id }, packet);
        } else {
            self.window
                .write_update(self.buffer.read_offset(), tuning, |limit| {
                    packet.write_frame(
                        Frame::MaxStreamData { id, limit },
                        SentFrame::MaxStreamData { id },
                    )
                });
        }
    }

    pub fn to_snapshot(&self, copied: Option<&RangeSet>) -> snapshot::ReceiveHalf {
        let Self {
            ref buffer,
            window,
            received_offset,
            error_code,
            is_size_known,
            is_reset,
            stop,
        } = *self;
        snapshot::ReceiveHalf {
            buffer: Some(buffer.to_snapshot_after_copy(copied)),
            window: Some(window.to_snapshot()),
            received_length: received_offset - buffer.read_offset(),
            is_size_known,
            reset_code: is_reset.then_some(error_code),
            stop: stop.to_snapshot(),
            stop_code: if is_reset { 0 } else { error_code },
        }
    }

    pub fn from_snapshot(
        saved: &snapshot::ReceiveHalf,
        copy: BufferCopy,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let snapshot::ReceiveHalf {
            ref buffer,
            ref window,
            received_length,
            is_size_known,
            reset_code,
            stop,
            stop_code,
        } = *saved;
        let buffer = ReceiveBuffer::from_snapshot_and_copy(
            require_present(buffer, "receive.buffer")?,
            copy,
            pool,
        )?;
        let received_offset = buffer.read_offset().saturating_add(received_length);
        let window = require_present(window, "receive.window")?;
        let half = Self {
            window: ReceiveWindow::from_snapshot(
                window,
                buffer.read_offset(),
                received_offset,
                "receive.window",
            )?,
            buffer,
            received_offset,
            error_code: reset_code.unwrap_or(stop_code),
            is_size_known,
            is_reset: reset_code.is_some(),
            stop: Delivery::from_snapshot(stop, "receive.stop")?,
        };
        require(
            received_offset >= half.buffer.end_offset()
                && (received_length == 0 || !half.is_discarding()),
            "receive.received_length",
            received_length,
            "at least the length of the buffer, and 0 after a reset or a stop",
        )?;
        require(
            half.error_code <= MAX_VARINT,
            "receive error code",
            half.error_code,
            "below 2^62",
        )?;
        require(
            is_size_known || !half.is_reset,
            "receive.is_size_known",
            is_size_known,
            "true after a reset",
        )?;
        Ok(half)
    }
}
