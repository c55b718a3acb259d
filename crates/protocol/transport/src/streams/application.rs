//! The operations that the application performs on streams
//! ([RFC 9000 §2.4](https://www.rfc-editor.org/rfc/rfc9000#section-2.4)).

use std::mem;

use quic_handoff_types::StreamId;

use super::{
    Delivery, Incoming, READABLE_EVENT, STOPPED_EVENT, SendFlow, SendHalf, StreamError,
    StreamEvent, Streams, build_stream_id,
};
use crate::buffer::BufferPool;
use crate::codec::MAX_VARINT;

/// A stream may buffer this much even when the send budget is exhausted, so that a bulk transfer
/// does not delay the small messages of other streams.
const STREAM_RESERVE: u64 = 4 << 10;

impl Streams {
    /// The next event.
    #[inline]
    pub fn poll_event(&mut self) -> Option<StreamEvent> {
        while let Some(&id) = self.event_queue.first() {
            if let Some(event) = self.take_stream_event(id) {
                return Some(event);
            }
        }
        if !self.unchecked_writers.is_empty()
            && let Some(id) = self.wake_writer()
        {
            return Some(StreamEvent::Writable(id));
        }
        mem::take(&mut self.is_available_event_pending).then_some(StreamEvent::Available)
    }

    /// Clears one event of the stream `id`, which is first in the event queue.
    #[inline]
    fn take_stream_event(&mut self, id: StreamId) -> Option<StreamEvent> {
        let Some(slot) = self.table.find_slot(id) else {
            self.event_queue.remove(0);
            return None;
        };
        let stream = &mut self.table[slot];
        let event = if stream.events & READABLE_EVENT != 0 {
            READABLE_EVENT
        } else {
            STOPPED_EVENT
        };
        stream.events &= !event;
        if stream.events == 0 {
            self.event_queue.remove(0);
        }
        if event == READABLE_EVENT {
            // The application may have stopped the stream since the event was raised.
            return (stream.receive.as_ref())
                .is_some_and(|half| !half.stop.is_requested())
                .then_some(StreamEvent::Readable(id));
        }
        let error_code = stream.send.as_ref()?.reset_code;
        self.update_stream_queues(slot);
        Some(StreamEvent::Stopped { id, error_code })
    }

    /// Finds the longest-waiting writer that has capacity. Writers are woken one at a time, so each
    /// sees what the previous one left, and those that get nothing keep their turn.
    fn wake_writer(&mut self) -> Option<StreamId> {
        while !self.unchecked_writers.is_empty() {
            let index = self.unchecked_writers.start as usize;
            let id = self.waiting_writers[index];
            let half = self
                .table
                .find_slot(id)
                .and_then(|slot| self.table[slot].send.as_mut());
            let half = half.filter(|half| half.check_writable().is_ok());
            if half
                .as_ref()
                .is_some_and(|half| self.send_flow.get_capacity(half) == 0)
            {
                self.unchecked_writers.start += 1;
                continue;
            }
            self.waiting_writers.remove(index);
            self.unchecked_writers.end -= 1;
            if let Some(half) = half {
                half.is_writer_waiting = false;
                return Some(id);
            }
        }
        None
    }

    /// Opens a stream. At the client's limit it returns `None`, and [`StreamEvent::Available`]
    /// follows when the limit rises.
    pub fn open(&mut self, is_bidirectional: bool) -> Option<StreamId> {
        self.has_durable_change = true;
        let counts = self.get_counts(is_bidirectional);
        if counts.local_opened >= counts.local_limit {
            counts.blocked.request();
            return None;
        }
        let id = build_stream_id(counts.local_opened, is_bidirectional, false);
        counts.local_opened += 1;
        self.insert_stream(id);
        Some(id)
    }

    /// The next bytes of the stream `id`, or its end. Reporting the end closes the receiving half.
    #[inline]
    pub fn peek(&mut self, id: StreamId) -> Incoming<'_> {
        let Some(slot) = self.table.find_slot(id) else {
            return Incoming::Closed;
        };
        if let Some(half) = self.table[slot].receive.take_if(|half| half.is_at_end()) {
            self.has_durable_change = true;
            self.update_stream_queues(slot);
            return if half.is_reset {
                Incoming::Reset(half.error_code)
            } else {
                Incoming::Finished
            };
        }
        match &self.table[slot].receive {
            Some(half) if !half.is_discarding() => match half.buffer.peek() {
                [] => Incoming::Pending,
                bytes => Incoming::Data(bytes),
            },
            _ => Incoming::Closed,
        }
    }

    /// Consumes up to `length` readable bytes of the stream `id`.
    #[inline]
    pub fn consume(&mut self, id: StreamId, length: usize, pool: &mut BufferPool) {
        if let Some(slot) = self.table.find_slot(id)
            && let Some(half) = &mut self.table[slot].receive
        {
            self.has_durable_change = true;
            let length = half.buffer.consume(length, pool);
            self.receive_flow.add_consumed_bytes(length as u64);
            half.check_window();
            if half.has_pending_frames() {
                self.update_stream_queues(slot);
            }
        }
    }

    /// Discards what arrives on the stream `id`, and asks the client to stop sending
    /// ([RFC 9000 §3.5](https://www.rfc-editor.org/rfc/rfc9000#section-3.5)). An `error_code` above
    /// 2^62 - 1 is sent as that value.
    pub fn stop(&mut self, id: StreamId, error_code: u64, pool: &mut BufferPool) {
        if let Some(slot) = self.table.find_slot(id)
            && let Some(half) = &mut self.table[slot].receive
            && !half.stop.is_requested()
        {
            self.has_durable_change = true;
            // After the last byte or a reset, the client has nothing left to stop.
            half.stop = match half.is_size_known && !half.has_gap() {
                true => Delivery::Acked,
                false => Delivery::Pending,
            };
            half.error_code = error_code.min(MAX_VARINT);
            self.receive_flow
                .add_consumed_bytes(half.discard_bytes(pool));
            self.update_stream_queues(slot);
        }
    }

    /// How many bytes, up to `length`, [`Self::write`] would accept. If that is less than
    /// `length`, [`StreamEvent::Writable`] follows when there is more capacity.
    #[inline]
    pub fn reserve(&mut self, id: StreamId, length: usize) -> Result<usize, StreamError> {
        self.accept_bytes(id, length, |_, _| 0)
    }

    /// The bytes that the stream `id` keeps until the client acknowledges them.
    pub fn count_unacknowledged_bytes(&self, id: StreamId) -> usize {
        let half = (self.table.find_slot(id)).and_then(|slot| self.table[slot].send.as_ref());
        half.map_or(0, |half| half.buffer.buffered_bytes())
    }

    /// Queues a prefix of `bytes` and returns its length. If that is less than all of them,
    /// [`StreamEvent::Writable`] follows when there is more capacity.
    #[inline]
    pub fn write(
        &mut self,
        id: StreamId,
        bytes: &[u8],
        pool: &mut BufferPool,
    ) -> Result<usize, StreamError> {
        self.accept_bytes(id, bytes.len(), |half, length| {
            half.buffer.write(&bytes[..length], pool);
            length
        })
    }

    /// Offers the capacity of the stream `id`, up to `length`, to `append`, which returns how many
    /// bytes it buffered.
    #[inline]
    fn accept_bytes(
        &mut self,
        id: StreamId,
        length: usize,
        append: impl FnOnce(&mut SendHalf, usize) -> usize,
    ) -> Result<usize, StreamError> {
        let slot = self.table.find_slot(id).ok_or(StreamError::Closed)?;
        let half = self.table[slot].send.as_mut().ok_or(StreamError::Closed)?;
        half.check_writable()?;
        self.has_durable_change = true;
        let accepted = self.send_flow.get_capacity(half).min(length as u64) as usize;
        let appended = append(half, accepted) as u64;
        self.send_flow.written_bytes += appended;
        self.send_flow.buffered_bytes += appended;
        if accepted < length {
            if !mem::replace(&mut half.is_writer_waiting, true) {
                self.waiting_writers.push(id);
            }
            // https://www.rfc-editor.org/rfc/rfc9000#section-4.1
            if half.get_credit() == 0 {
                half.blocked.request();
            }
            if self.send_flow.written_bytes == self.send_flow.max_data {
                self.send_flow.blocked.request();
            }
        }
        self.update_stream_queues(slot);
        Ok(accepted)
    }

    /// Ends the sending half of the stream `id` after the bytes already written.
    pub fn finish(&mut self, id: StreamId) {
        if let Some(slot) = self.table.find_slot(id)
            && let Some(half) = &mut self.table[slot].send
            && half.check_writable().is_ok()
        {
            self.has_durable_change = true;
            half.fin.request();
            half.blocked = Delivery::None;
            self.update_stream_queues(slot);
        }
    }

    /// Abandons the sending half of the stream `id`. An `error_code` above 2^62 - 1 is sent as that
    /// value.
    pub fn reset(&mut self, id: StreamId, error_code: u64, pool: &mut BufferPool) {
        if let Some(slot) = self.table.find_slot(id) {
            self.has_durable_change = true;
            self.reset_send_half(slot, error_code.min(MAX_VARINT), pool);
            self.update_stream_queues(slot);
        }
    }
}

impl SendFlow {
    /// The bytes that flow control and the send budget allow `half` to accept.
    #[inline]
    fn get_capacity(&self, half: &SendHalf) -> u64 {
        // Streams of the lowest priority can fill the budget, so the others have a second one.
        let is_prioritized = self
            .lowest_priority
            .is_some_and(|lowest| half.priority > lowest);
        let shared_space = (u64::from(self.budget) << u8::from(is_prioritized))
            .saturating_sub(self.buffered_bytes);
        let reserved_space = STREAM_RESERVE.saturating_sub(half.buffer.buffered_bytes() as u64);
        let credit = half.get_credit().min(self.max_data - self.written_bytes);
        shared_space.max(reserved_space).min(credit)
    }
}
