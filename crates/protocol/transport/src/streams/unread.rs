//! The input that has arrived and that the application has not read.

use quic_handoff_types::StreamId;

use super::{READABLE_EVENT, Streams};
use crate::buffer::BufferPool;

impl Streams {
    /// The readable bytes of all streams, plus one for each clean end that is not reported yet.
    pub fn count_unread_input(&self) -> usize {
        let halves = self.table.iter().filter_map(|it| it.receive.as_ref());
        halves.map(|half| half.count_unread_input()).sum()
    }

    /// Whether any stream lacks a byte below its largest received offset.
    pub fn has_receive_gap(&self) -> bool {
        let mut halves = self.table.iter().filter_map(|it| it.receive.as_ref());
        halves.any(|half| !half.is_discarding() && half.has_gap())
    }

    /// Raises the readable event again for each stream that has unread input.
    pub fn repeat_readable_events(&mut self) {
        for slot in 0..self.count_streams() {
            if (self.table[slot].receive.as_ref()).is_some_and(|it| it.count_unread_input() > 0) {
                self.raise_event(slot, READABLE_EVENT);
            }
        }
    }

    /// Acts as if the client had sent STOP_SENDING for each stream whose writer waits for capacity.
    /// Returns whether there was one.
    pub fn stop_waiting_writers(&mut self, pool: &mut BufferPool) -> bool {
        let mut has_stopped = false;
        for id in self.waiting_writers.clone() {
            if let Some(slot) = self.table.find_slot(id) {
                has_stopped |= self.stop_send_half(slot, 0, pool);
            }
        }
        has_stopped
    }

    /// The streams that are open in either direction.
    pub fn list_ids(&self) -> Vec<StreamId> {
        self.table.iter().map(|stream| stream.id).collect()
    }

    /// Whether the client has yet to acknowledge the end or the reset of the stream `id`.
    pub fn is_sending(&self, id: StreamId) -> bool {
        (self.table.find_slot(id)).is_some_and(|slot| self.table[slot].send.is_some())
    }
}
