//! Writing of stream and flow control frames, and the reaction to their acknowledgment or loss
//! ([RFC 9000 §13.3](https://www.rfc-editor.org/rfc/rfc9000#section-13.3)).

use std::time::Duration;

use quic_handoff_types::{Instant, StreamId};

use super::delivery::PacketOutput;
use super::window::{Tuning, compute_stream_share};
use super::{Delivery, StreamCounts, Streams};
use crate::buffer::BufferPool;
use crate::codec::Writer;
use crate::frame::Frame;
use crate::recovery::{FrameLog, Outcome, SentFrame};

impl Streams {
    /// Whether [`Self::write_frames`] has anything to write.
    #[inline]
    pub fn has_pending_frames(&self) -> bool {
        !self.send_queue.is_empty() || self.has_connection_frames()
    }

    /// Whether at most MAX_STREAMS is pending, for a client with over half of its credit left.
    #[inline]
    pub fn can_delay_frames(&self) -> bool {
        self.send_queue.is_empty()
            && !self.receive_flow.window.is_update_pending
            && !self.send_flow.blocked.is_pending()
            && self.counts.iter().all(StreamCounts::can_delay_frames)
    }

    /// Whether a stream has bytes that were never sent.
    pub fn has_new_data(&self) -> bool {
        (self.send_queue.iter())
            .filter_map(|&id| self.table[self.table.find_slot(id)?].send.as_ref())
            .any(|half| half.buffer.has_new_bytes())
    }

    #[inline]
    fn has_connection_frames(&self) -> bool {
        self.receive_flow.window.is_update_pending
            || self.send_flow.blocked.is_pending()
            || self.counts.iter().any(StreamCounts::has_pending_frames)
    }

    /// Whether a writer waits for the client's credit, with no data in flight.
    #[inline]
    pub fn is_flow_control_blocked(&self) -> bool {
        self.send_flow.buffered_bytes == 0
            && self
                .waiting_writers
                .iter()
                .any(|&id| self.find_writable_slot(id).is_some())
    }

    /// Schedules DATA_BLOCKED and STREAM_DATA_BLOCKED frames for the writers that have no credit
    /// ([RFC 9000 §4.1](https://www.rfc-editor.org/rfc/rfc9000#section-4.1)).
    #[cold]
    pub fn repeat_blocked_frames(&mut self) {
        for id in self.waiting_writers.clone() {
            if let Some(slot) = self.find_writable_slot(id)
                && let Some(half) = &mut self.table[slot].send
            {
                if half.get_credit() == 0 {
                    half.blocked = Delivery::Pending;
                }
                if self.send_flow.written_bytes == self.send_flow.max_data {
                    self.send_flow.blocked = Delivery::Pending;
                }
                self.update_stream_queues(slot);
            }
        }
    }

    fn find_writable_slot(&self, id: StreamId) -> Option<usize> {
        let slot = self.table.find_slot(id)?;
        let half = self.table[slot].send.as_ref()?;
        half.check_writable().is_ok().then_some(slot)
    }

    /// Fills the packet in `writer`, and returns whether it wrote a frame. Streams take turns, and
    /// one that fills the packet goes behind the others of its priority.
    #[inline]
    pub fn write_frames(
        &mut self,
        writer: &mut Writer,
        log: &mut FrameLog,
        now: Instant,
        rtt: Duration,
    ) -> bool {
        let start = writer.position();
        let mut packet = PacketOutput { writer, log };
        if self.has_connection_frames() {
            self.write_connection_frames(&mut packet, now, rtt);
        }
        while let Some(slot) = self
            .send_queue
            .first()
            .and_then(|&id| self.table.find_slot(id))
        {
            let tuning = (self.table[slot].receive.as_ref())
                .filter(|half| half.has_pending_frames())
                .map(|_| self.create_stream_tuning(self.table[slot].id, now, rtt));
            let stream = &mut self.table[slot];
            let stream_start = packet.writer.position();
            if let (Some(half), Some(tuning)) = (&mut stream.receive, tuning) {
                self.has_durable_change = true;
                half.write_frames(stream.id, tuning, &mut packet);
                // One stream must not be able to use the whole connection window.
                let connection_window = half.window.size.saturating_add(half.window.size / 2);
                if half.window.size > self.limits.initial_stream_window {
                    self.receive_flow
                        .window
                        .grow_to(connection_window, self.limits.max_connection_window);
                }
            }
            if let Some(half) = &mut stream.send {
                half.write_frames(stream.id, &mut packet);
            }
            if stream.has_pending_frames() {
                if packet.writer.position() > stream_start {
                    let id = self.send_queue.remove(0);
                    self.enqueue_for_sending(id);
                }
                break;
            }
            stream.is_in_send_queue = false;
            self.send_queue.remove(0);
        }
        packet.writer.position() > start
    }

    fn create_stream_tuning(&self, id: StreamId, now: Instant, rtt: Duration) -> Tuning {
        let other_streams = self.table.iter().filter(|stream| stream.id != id);
        let committed_bytes = other_streams
            .filter_map(|stream| stream.receive.as_ref())
            .map(|half| {
                (half.window).count_committed_bytes(
                    half.buffer.read_offset(),
                    half.received_offset,
                    now,
                )
            })
            .sum();
        let share = compute_stream_share(self.limits.max_connection_window, committed_bytes);
        Tuning {
            now,
            rtt,
            min_size: self.limits.initial_stream_window,
            max_size: self.limits.max_stream_window.min(share),
        }
    }

    fn write_connection_frames(&mut self, packet: &mut PacketOutput, now: Instant, rtt: Duration) {
        self.has_durable_change = true;
        let flow = &mut self.receive_flow;
        if flow.window.is_update_pending {
            let tuning = Tuning {
                now,
                rtt,
                min_size: 0,
                max_size: self.limits.max_connection_window,
            };
            flow.window
                .write_update(flow.consumed_bytes, tuning, |limit| {
                    packet.write_frame(Frame::MaxData { limit }, SentFrame::MaxData)
                });
        }
        for bidirectional in [true, false] {
            self.get_counts(bidirectional)
                .write_frames(bidirectional, packet);
        }
        let frame = Frame::DataBlocked {
            limit: self.send_flow.max_data,
        };
        self.send_flow
            .blocked
            .write_frame(frame, SentFrame::DataBlocked, packet);
    }

    /// Reacts to the acknowledgment or loss of `frame`. It ignores a reference that is obsolete.
    #[inline]
    pub fn on_frame_outcome(&mut self, frame: SentFrame, outcome: Outcome, pool: &mut BufferPool) {
        let is_lost = outcome == Outcome::Lost;
        match frame {
            SentFrame::MaxData => self.receive_flow.window.is_update_pending |= is_lost,
            SentFrame::DataBlocked => self.send_flow.blocked.apply_outcome(outcome),
            SentFrame::MaxStreams { bidirectional } => {
                self.get_counts(bidirectional).is_update_pending |= is_lost
            }
            SentFrame::StreamsBlocked { bidirectional } => self
                .get_counts(bidirectional)
                .blocked
                .apply_outcome(outcome),
            SentFrame::Stream { id, .. }
            | SentFrame::ResetStream { id }
            | SentFrame::StreamDataBlocked { id }
            | SentFrame::StopSending { id }
            | SentFrame::MaxStreamData { id } => {
                if let Some(slot) = self.table.find_slot(id) {
                    self.apply_stream_outcome(slot, frame, outcome, pool);
                    self.update_stream_queues(slot);
                }
            }
            SentFrame::Control { .. } => {}
        }
    }

    #[inline]
    fn apply_stream_outcome(
        &mut self,
        slot: usize,
        frame: SentFrame,
        outcome: Outcome,
        pool: &mut BufferPool,
    ) {
        let stream = &mut self.table[slot];
        match (frame, &mut stream.send, &mut stream.receive) {
            (
                SentFrame::Stream {
                    id: _,
                    offset,
                    length,
                    fin,
                },
                Some(half),
                _,
            ) => {
                let range = offset..offset + u64::from(length);
                if fin {
                    half.fin.apply_outcome(outcome);
                }
                if outcome == Outcome::Lost {
                    return half.buffer.on_lost(range);
                }
                let buffered_bytes = half.buffer.buffered_bytes();
                half.buffer.on_acked(range, pool);
                let freed_bytes = buffered_bytes - half.buffer.buffered_bytes();
                if freed_bytes > 0 {
                    self.send_flow.buffered_bytes -= freed_bytes as u64;
                    self.recheck_writers();
                }
            }
            (SentFrame::ResetStream { .. }, Some(half), _) => half.reset.apply_outcome(outcome),
            (SentFrame::StreamDataBlocked { .. }, Some(half), _) => {
                half.blocked.apply_outcome(outcome)
            }
            (SentFrame::StopSending { .. }, _, Some(half)) => half.stop.apply_outcome(outcome),
            (SentFrame::MaxStreamData { .. }, _, Some(half)) => {
                half.window.is_update_pending |= outcome == Outcome::Lost
            }
            _ => {}
        }
    }
}
