//! The queues of unreliable datagrams ([RFC 9221](https://www.rfc-editor.org/rfc/rfc9221)).

use std::mem;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};

use crate::buffer::{BufferPool, Ring};
use crate::codec::Writer;
use crate::frame::Frame;

/// The most bytes in each queue, including a length prefix for each datagram.
const MAX_QUEUE_BYTES: usize = 128 << 10;
const PREFIX_LENGTH: usize = size_of::<u16>();

/// The received datagrams that the application has not read, and the unsent ones.
///
/// A full queue drops its oldest datagram, which is the least useful one for real-time traffic
/// ([RFC 9221 §5.3](https://www.rfc-editor.org/rfc/rfc9221#section-5.3)).
#[derive(Debug, Default)]
pub struct Datagrams {
    received: Queue,
    unsent: Queue,
    has_readable_event: bool,
}

impl Datagrams {
    /// Queues the payload of a DATAGRAM frame for the application.
    #[inline]
    pub fn handle_frame(&mut self, payload: &[u8], pool: &mut BufferPool) {
        self.received.push(&[payload], pool);
        self.has_readable_event = true;
    }

    /// Whether a datagram has arrived since the last call.
    #[inline]
    pub fn take_readable_event(&mut self) -> bool {
        mem::take(&mut self.has_readable_event)
    }

    /// Raises the event again if a datagram is unread.
    pub fn repeat_readable_event(&mut self) {
        self.has_readable_event |= self.peek().is_some();
    }

    /// The oldest unread datagram.
    #[inline]
    pub fn peek(&self) -> Option<&[u8]> {
        self.received.peek()
    }

    /// Removes the oldest unread datagram.
    #[inline]
    pub fn pop(&mut self, pool: &mut BufferPool) {
        self.received.pop(pool);
    }

    /// Queues the concatenation of `parts` for transmission. The caller has checked that it fits
    /// in a packet.
    #[inline]
    pub fn send(&mut self, parts: &[&[u8]], pool: &mut BufferPool) {
        self.unsent.push(parts, pool);
    }

    /// Whether [`send`](Self::send) can take `length` bytes without dropping a datagram.
    #[inline]
    pub fn has_send_capacity(&self, length: usize) -> bool {
        self.unsent.has_capacity(length)
    }

    /// Whether a datagram waits for transmission.
    #[inline]
    pub fn has_pending_frames(&self) -> bool {
        !self.unsent.ring.is_empty()
    }

    /// The length of the next datagram to send.
    #[inline]
    pub fn peek_unsent_length(&self) -> Option<usize> {
        self.unsent.peek().map(<[u8]>::len)
    }

    /// Writes queued datagrams while they fit, and returns whether it wrote any. It drops those
    /// above `max_payload`, which can happen after the path MTU has decreased.
    #[inline]
    pub fn write_frames(
        &mut self,
        writer: &mut Writer,
        max_payload: usize,
        pool: &mut BufferPool,
    ) -> bool {
        let start = writer.position();
        while let Some(data) = self.unsent.peek() {
            if data.len() > max_payload {
                pool.dropped_datagram_count += 1;
            } else if !(Frame::Datagram { data }).write(writer) {
                break;
            }
            self.unsent.pop(pool);
        }
        writer.position() > start
    }

    /// The number of bytes in the queue of received datagrams.
    pub fn count_unread_bytes(&self) -> usize {
        self.received.ring.len()
    }

    /// The number of bytes in both queues.
    pub fn buffered_bytes(&self) -> usize {
        self.received.ring.len() + self.unsent.ring.len()
    }

    /// Discards both queues.
    pub fn release(&mut self, pool: &mut BufferPool) {
        self.received.ring.clear(pool);
        self.unsent.ring.clear(pool);
    }

    /// Captures both queues.
    pub fn to_snapshot(&self) -> snapshot::Datagrams {
        // The restore raises the event again if a datagram is unread.
        let Self {
            received,
            unsent,
            has_readable_event: _,
        } = self;
        snapshot::Datagrams {
            received: received.ring.to_vec(),
            unsent: unsent.ring.to_vec(),
        }
    }

    /// Validates and restores both queues.
    pub fn from_snapshot(
        saved: &snapshot::Datagrams,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let snapshot::Datagrams { received, unsent } = saved;
        Ok(Self {
            received: Queue::from_snapshot(received, "datagrams.received length", pool)?,
            unsent: Queue::from_snapshot(unsent, "datagrams.unsent length", pool)?,
            has_readable_event: !received.is_empty(),
        })
    }
}

/// Length-prefixed records. The payload of the first one never wraps around the ring.
#[derive(Debug, Default)]
struct Queue {
    ring: Ring,
}

impl Queue {
    #[inline]
    fn has_capacity(&self, length: usize) -> bool {
        self.ring.len() + PREFIX_LENGTH + length <= MAX_QUEUE_BYTES
    }

    #[inline]
    fn push(&mut self, parts: &[&[u8]], pool: &mut BufferPool) {
        // No UDP datagram can carry a longer payload.
        let Ok(length) = u16::try_from(parts.iter().map(|part| part.len()).sum::<usize>()) else {
            return;
        };
        while !self.has_capacity(length.into()) {
            pool.dropped_datagram_count += 1;
            self.pop(pool);
        }
        self.ring.append(&length.to_be_bytes(), pool);
        for part in parts {
            self.ring.append(part, pool);
        }
    }

    #[inline]
    fn peek(&self) -> Option<&[u8]> {
        self.get_first_payload().map(|[payload, _]| payload)
    }

    #[inline]
    fn pop(&mut self, pool: &mut BufferPool) {
        let Some(payload) = self.peek() else { return };
        self.ring.advance(PREFIX_LENGTH + payload.len(), pool);
        if self
            .get_first_payload()
            .is_some_and(|[_, wrapped]| !wrapped.is_empty())
        {
            self.ring.make_contiguous(pool);
        }
    }

    #[inline]
    fn get_first_payload(&self) -> Option<[&[u8]; 2]> {
        if self.ring.is_empty() {
            return None;
        }
        let mut prefix = [0; PREFIX_LENGTH];
        self.ring.copy_to(0, &mut prefix);
        Some(
            self.ring
                .get_slices(PREFIX_LENGTH, u16::from_be_bytes(prefix).into()),
        )
    }

    fn from_snapshot(
        records: &[u8],
        field: &'static str,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let length = records.len();
        require(length <= MAX_QUEUE_BYTES, field, length, "at most 128 KiB")?;
        let mut position = 0;
        while let Some(&[high, low]) = records.get(position..position + PREFIX_LENGTH) {
            position += PREFIX_LENGTH + usize::from(u16::from_be_bytes([high, low]));
        }
        require(
            position == length,
            field,
            length,
            "the total length of whole records",
        )?;
        let mut ring = Ring::default();
        ring.append(records, pool);
        Ok(Self { ring })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn received_queue_keeps_order_and_boundaries(operations: Vec<(u8, u8)>) {
            let (mut datagrams, pool) = (Datagrams::default(), &mut BufferPool::default());
            let mut expected = VecDeque::new();
            for (kind, length) in operations {
                match kind % 8 {
                    0 => datagrams = Datagrams::from_snapshot(&datagrams.to_snapshot(), pool).unwrap(),
                    1..4 => {
                        datagrams.pop(pool);
                        expected.pop_front();
                    }
                    _ => {
                        let payload: Vec<_> = (0..length).map(|index| index ^ kind).collect();
                        datagrams.handle_frame(&payload, pool);
                        expected.push_back(payload);
                    }
                }
                prop_assert_eq!(datagrams.peek(), expected.front().map(Vec::as_slice));
            }
        }
    }

    #[test]
    fn full_queue_drops_the_oldest_datagrams() {
        let (mut datagrams, pool) = (Datagrams::default(), &mut BufferPool::default());
        for index in 0..200 {
            datagrams.handle_frame(&[index; 1022], pool);
        }
        assert_eq!(datagrams.buffered_bytes(), MAX_QUEUE_BYTES);
        assert_eq!(datagrams.peek(), Some(&[72; 1022][..]));
        assert_eq!(pool.dropped_datagram_count, 72);
    }

    #[test]
    fn oversized_datagram_is_dropped_and_one_that_does_not_fit_waits() {
        let (mut datagrams, pool) = (Datagrams::default(), &mut BufferPool::default());
        datagrams.send(&[&[1; 101]], pool);
        datagrams.send(&[b"a", b"b"], pool);
        datagrams.send(&[&[2; 100]], pool);
        let mut buffer = [0; 50];
        let mut writer = Writer::new(&mut buffer);
        assert!(datagrams.write_frames(&mut writer, 100, pool));
        assert_eq!(writer.written_mut(), b"\x31\x02ab");
        assert_eq!(datagrams.unsent.peek(), Some(&[2; 100][..]));
        assert_eq!(pool.dropped_datagram_count, 1);
    }
}
