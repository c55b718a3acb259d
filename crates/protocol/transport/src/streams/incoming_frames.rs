//! The stream and flow control frames that the client sends
//! ([RFC 9000 §19.4](https://www.rfc-editor.org/rfc/rfc9000#section-19.4) to §19.14).

use quic_handoff_types::StreamId;

use super::{
    Delivery, READABLE_EVENT, ReceiveFlow, ReceiveHalf, STOPPED_EVENT, Streams, build_stream_id,
    can_client_send, can_server_send,
};
use crate::buffer::BufferPool;
use crate::error::{ErrorCode, TransportError};
use crate::frame::Frame;

impl Streams {
    /// Processes a frame about streams or flow control. It ignores other frames.
    #[inline]
    pub fn handle_frame(
        &mut self,
        frame: &Frame,
        pool: &mut BufferPool,
    ) -> Result<(), TransportError> {
        self.has_durable_change = true;
        match *frame {
            Frame::Stream {
                id,
                offset,
                data,
                fin,
            } => self.handle_stream(id, offset, data, fin, pool)?,
            Frame::ResetStream {
                id,
                error_code,
                final_size,
            } => self.handle_reset_stream(id, error_code, final_size, pool)?,
            Frame::StopSending { id, error_code } => {
                self.handle_stop_sending(id, error_code, pool)?
            }
            Frame::MaxStreamData { id, limit } => self.handle_max_stream_data(id, limit)?,
            Frame::MaxData { limit } if limit > self.send_flow.max_data => {
                self.send_flow.max_data = limit;
                self.send_flow.blocked = Delivery::None;
                self.recheck_writers();
            }
            Frame::MaxStreams {
                bidirectional,
                limit,
            } => {
                self.is_available_event_pending |=
                    self.get_counts(bidirectional).raise_local_limit(limit);
            }
            // Credit never waits for a BLOCKED frame, so this one can only open its stream.
            Frame::StreamDataBlocked { id, limit: _ } => {
                self.resolve_stream(id, can_client_send(id))?;
            }
            _ => {}
        }
        Ok(())
    }

    #[inline]
    fn handle_stream(
        &mut self,
        id: StreamId,
        offset: u64,
        data: &[u8],
        fin: bool,
        pool: &mut BufferPool,
    ) -> Result<(), TransportError> {
        let Some(slot) = self.resolve_stream(id, can_client_send(id))? else {
            return Ok(());
        };
        let Some(half) = &mut self.table[slot].receive else {
            return Ok(());
        };
        let readable_bytes = half.buffer.readable_bytes();
        let is_new_fin = fin && !half.is_size_known;
        self.receive_flow
            .record_end_offset(half, id, offset + data.len() as u64, fin)?;
        if half.is_discarding() {
            self.receive_flow
                .add_consumed_bytes(half.discard_bytes(pool));
            self.update_stream_queues(slot);
            return Ok(());
        }
        half.buffer.insert(offset, data, pool).map_err(|error| {
            TransportError::new(ErrorCode::INTERNAL_ERROR, format!("stream {id}: {error}"))
        })?;
        half.check_window();
        if half.buffer.readable_bytes() > readable_bytes {
            (self.receive_flow).grow_for_unread_bytes(self.limits.max_connection_window);
        }
        let needs_settling = is_new_fin || half.has_pending_frames();
        if half.buffer.readable_bytes() > readable_bytes || (is_new_fin && !half.has_gap()) {
            self.raise_event(slot, READABLE_EVENT);
        }
        if needs_settling {
            self.update_stream_queues(slot);
        }
        Ok(())
    }

    fn handle_reset_stream(
        &mut self,
        id: StreamId,
        error_code: u64,
        final_size: u64,
        pool: &mut BufferPool,
    ) -> Result<(), TransportError> {
        let is_session_reset = self.is_session_reset(id, error_code);
        if let Some(slot) = self.resolve_stream(id, can_client_send(id))?
            && let Some(half) = &mut self.table[slot].receive
            && (!is_session_reset || half.is_discarding())
        {
            // The client may hold the ACK of every byte, so a complete stream is still delivered
            // (https://www.rfc-editor.org/rfc/rfc9000#section-3.2).
            let is_fully_received = half.is_fully_received();
            self.receive_flow
                .record_end_offset(half, id, final_size, true)?;
            if is_fully_received {
                return Ok(());
            }
            self.receive_flow
                .add_consumed_bytes(half.discard_bytes(pool));
            if half.stop.is_requested() {
                half.stop = Delivery::Acked;
            } else if !half.is_reset {
                half.is_reset = true;
                half.error_code = error_code;
                self.raise_event(slot, READABLE_EVENT);
            }
            self.update_stream_queues(slot);
        }
        Ok(())
    }

    /// Answers with RESET_STREAM and the same code
    /// ([RFC 9000 §3.5](https://www.rfc-editor.org/rfc/rfc9000#section-3.5)).
    fn handle_stop_sending(
        &mut self,
        id: StreamId,
        error_code: u64,
        pool: &mut BufferPool,
    ) -> Result<(), TransportError> {
        if let Some(slot) = self.resolve_stream(id, can_server_send(id))? {
            self.stop_send_half(slot, error_code, pool);
        }
        Ok(())
    }

    /// Resets the sending half in `slot` and tells the application. Returns whether it was open.
    pub(super) fn stop_send_half(
        &mut self,
        slot: usize,
        error_code: u64,
        pool: &mut BufferPool,
    ) -> bool {
        let is_reset = self.reset_send_half(slot, error_code, pool);
        if is_reset && let Some(half) = &mut self.table[slot].send {
            half.is_stopped = true;
            self.raise_event(slot, STOPPED_EVENT);
            self.update_stream_queues(slot);
        }
        is_reset
    }

    fn handle_max_stream_data(&mut self, id: StreamId, limit: u64) -> Result<(), TransportError> {
        if let Some(slot) = self.resolve_stream(id, can_server_send(id))?
            && let Some(half) = &mut self.table[slot].send
            && limit > half.max_stream_data
        {
            half.max_stream_data = limit;
            half.blocked = Delivery::None;
            self.recheck_writers();
            self.update_stream_queues(slot);
        }
        Ok(())
    }

    /// The slot of the stream that a frame names, or `None` if that stream is closed.
    /// `is_direction_valid` says whether the stream's type permits the frame.
    #[inline]
    fn resolve_stream(
        &mut self,
        id: StreamId,
        is_direction_valid: bool,
    ) -> Result<Option<usize>, TransportError> {
        if !is_direction_valid {
            return Err(TransportError::new(
                ErrorCode::STREAM_STATE_ERROR,
                format!("frame is not permitted in this direction on unidirectional stream {id}"),
            ));
        }
        match self.table.find_slot(id) {
            Some(slot) => Ok(Some(slot)),
            None => self.open_remote_streams(id),
        }
    }

    /// Opens the client's stream `id` and all lower ones of its type
    /// ([RFC 9000 §3.2](https://www.rfc-editor.org/rfc/rfc9000#section-3.2)).
    fn open_remote_streams(&mut self, id: StreamId) -> Result<Option<usize>, TransportError> {
        let counts = self.get_counts(id.is_bidirectional());
        if !id.is_client_initiated() {
            return match id.index() < counts.local_opened {
                true => Ok(None),
                false => Err(TransportError::new(
                    ErrorCode::STREAM_STATE_ERROR,
                    format!("server has not opened stream {id}"),
                )),
            };
        }
        if id.index() >= counts.remote_limit {
            return Err(TransportError::new(
                ErrorCode::STREAM_LIMIT_ERROR,
                format!(
                    "stream {id} exceeds the limit of {} streams",
                    counts.remote_limit
                ),
            ));
        }
        let new_indices = counts.remote_opened..id.index() + 1;
        counts.remote_opened = counts.remote_opened.max(new_indices.end);
        counts.check_update();
        let mut last_slot = None;
        for index in new_indices {
            let slot = self.insert_stream(build_stream_id(index, id.is_bidirectional(), true));
            self.raise_event(slot, READABLE_EVENT);
            last_slot = Some(slot);
        }
        Ok(last_slot)
    }
}

impl ReceiveFlow {
    /// Doubles a window that is nearly full of unread bytes, so that they block no other stream.
    #[inline]
    fn grow_for_unread_bytes(&mut self, max_size: u32) {
        let size = self.window.size;
        if self.received_bytes - self.consumed_bytes > u64::from(size) * 3 / 4 {
            self.window.grow_to(size.saturating_mul(2), max_size);
            (self.window).check_update(self.consumed_bytes, self.received_bytes);
        }
    }

    /// Charges a frame that reaches `end_offset` to stream and connection flow control
    /// ([RFC 9000 §4.1](https://www.rfc-editor.org/rfc/rfc9000#section-4.1)).
    #[inline]
    fn record_end_offset(
        &mut self,
        half: &mut ReceiveHalf,
        id: StreamId,
        end_offset: u64,
        is_final: bool,
    ) -> Result<(), TransportError> {
        let new_bytes = half.check_end_offset(id, end_offset, is_final)?;
        let received_bytes = self.received_bytes + new_bytes;
        if received_bytes > self.window.limit {
            return Err(TransportError::new(
                ErrorCode::FLOW_CONTROL_ERROR,
                format!(
                    "{received_bytes} received bytes exceed the connection limit {}",
                    self.window.limit
                ),
            ));
        }
        self.received_bytes = received_bytes;
        self.window
            .check_update(self.consumed_bytes, received_bytes);
        half.received_offset += new_bytes;
        half.is_size_known |= is_final;
        Ok(())
    }
}
