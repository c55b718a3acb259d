//! The queues of unreliable datagrams ([RFC 9221](https://www.rfc-editor.org/rfc/rfc9221)).

mod expiry;
mod queue;

use std::mem;
use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField};
use quic_handoff_types::{DatagramExpiry, Instant, PathStatistics};

pub use self::expiry::RoundTrip;
use self::expiry::{Cutoff, Expiry, Stamp};
use self::queue::Queue;
use crate::buffer::BufferPool;
use crate::codec::Writer;
use crate::frame::Frame;
use crate::packet::MIN_DATAGRAM_SIZE;

/// While both wait, datagrams get this many bytes for each byte of the streams.
const DATAGRAM_WEIGHT: usize = 3;

/// The received datagrams that the application has not read, and the unsent ones.
///
/// A full queue drops its oldest datagram, which is the least useful one for real-time traffic
/// ([RFC 9221 §5.3](https://www.rfc-editor.org/rfc/rfc9221#section-5.3)).
#[derive(Debug, Default)]
pub struct Datagrams {
    received: Queue<0>,
    /// Each tag is a [`Stamp`].
    unsent: Queue<8>,
    expiry: Expiry,
    /// The bytes that datagrams have sent beyond their share while stream data waited.
    excess_bytes: u16,
    has_readable_event: bool,
    pub frame_limits: FrameLimits,
}

/// The max_datagram_frame_size transport parameter of each side.
#[derive(Clone, Copy, Debug, Default)]
pub struct FrameLimits {
    pub local: u16,
    pub peer: u16,
}

impl Datagrams {
    pub fn with_frame_limits(self, frame_limits: FrameLimits) -> Self {
        Self {
            frame_limits,
            ..self
        }
    }

    /// Queues the payload of a DATAGRAM frame for the application.
    #[inline]
    pub fn handle_frame(&mut self, payload: &[u8], pool: &mut BufferPool) {
        self.received.push([], &[payload], pool);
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
    pub fn send(
        &mut self,
        now: Instant,
        parts: &[&[u8]],
        expiry: DatagramExpiry,
        pool: &mut BufferPool,
    ) {
        let Stamp(stamp) = self
            .expiry
            .create_stamp(now, expiry, self.unsent.is_empty());
        self.unsent.push(stamp.to_ne_bytes(), parts, pool);
    }

    /// Drops the expired datagrams at the front of the queue.
    #[inline]
    pub fn drop_expired(&mut self, now: Instant, rtt: RoundTrip, pool: &mut BufferPool) {
        self.drop_before(self.expiry.compute_cutoff(now, rtt, false), pool);
    }

    /// Like [`Self::drop_expired`], when the path accepts no datagram. Only this finds it too slow.
    #[inline]
    pub fn handle_blocked_path(&mut self, now: Instant, rtt: RoundTrip, pool: &mut BufferPool) {
        self.expiry.record_block(now);
        self.drop_before(self.expiry.compute_cutoff(now, rtt, true), pool);
    }

    #[inline]
    fn drop_before(&mut self, cutoff: Cutoff, pool: &mut BufferPool) {
        while let Some(tag) = self.unsent.peek_tag()
            && self
                .expiry
                .check_stamp(Stamp(i64::from_ne_bytes(tag)), cutoff)
        {
            pool.expired_datagram_count += 1;
            self.unsent.pop(pool);
        }
    }

    /// Whether [`send`](Self::send) can take `length` bytes without dropping a datagram.
    #[inline]
    pub fn has_send_capacity(&self, length: usize) -> bool {
        self.unsent.has_capacity(length)
    }

    /// Whether a datagram waits for transmission.
    #[inline]
    pub fn has_pending_frames(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// The length of the next datagram to send.
    #[inline]
    pub fn peek_unsent_length(&self) -> Option<usize> {
        self.unsent.peek().map(<[u8]>::len)
    }

    /// Writes queued datagrams while they fit, and returns the size of their frames. It drops those
    /// above `max_payload`, which can happen after the path MTU has decreased. It follows
    /// [`Self::drop_expired`].
    #[inline]
    pub fn write_frames(
        &mut self,
        writer: &mut Writer,
        max_payload: usize,
        now: Instant,
        rtt: RoundTrip,
        pool: &mut BufferPool,
    ) -> usize {
        let start = writer.position();
        while let Some(data) = self.unsent.peek() {
            if data.len() > max_payload {
                pool.dropped_datagram_count += 1;
            } else if !(Frame::Datagram { data }).write(writer) {
                break;
            }
            self.unsent.pop(pool);
            if self.has_pending_frames() {
                self.drop_expired(now, rtt, pool);
            }
        }
        writer.position() - start
    }

    /// Whether datagrams have had their share, so that the next packet begins with stream data.
    #[inline]
    pub fn is_stream_turn(&self) -> bool {
        usize::from(self.excess_bytes) >= DATAGRAM_WEIGHT * MIN_DATAGRAM_SIZE
    }

    /// Accounts for the frames of a packet, after which stream data may be waiting.
    #[inline]
    pub fn record_shares(
        &mut self,
        datagram_bytes: usize,
        stream_bytes: usize,
        has_stream_data: bool,
    ) {
        let excess = (usize::from(self.excess_bytes) + datagram_bytes)
            .saturating_sub(DATAGRAM_WEIGHT * stream_bytes);
        self.excess_bytes = match has_stream_data {
            true => excess.min(2 * DATAGRAM_WEIGHT * MIN_DATAGRAM_SIZE) as u16,
            false => 0,
        };
    }

    /// Sets the fields of `statistics` that are about datagrams.
    pub fn fill_statistics(&self, now: Instant, rtt: RoundTrip, statistics: &mut PathStatistics) {
        statistics.queued_datagram_count = self.unsent.len();
        statistics.queued_datagram_bytes = self.unsent.count_payload_bytes();
        statistics.expired_datagram_count = self.expiry.expired_count;
        statistics.is_too_slow = self.expiry.has_recent_expiry(now)
            || self.has_pending_frames()
                && self
                    .expiry
                    .compute_cutoff(now, rtt, true)
                    .is_path_too_slow();
    }

    /// The number of bytes in the queue of received datagrams.
    pub fn count_unread_bytes(&self) -> usize {
        self.received.buffered_bytes()
    }

    /// The number of bytes in both queues.
    pub fn buffered_bytes(&self) -> usize {
        self.received.buffered_bytes() + self.unsent.buffered_bytes()
    }

    /// Whether no datagram is unread or unsent.
    pub fn is_empty(&self) -> bool {
        self.received.is_empty() && self.unsent.is_empty()
    }

    /// Discards both queues.
    pub fn release(&mut self, pool: &mut BufferPool) {
        self.received.clear(pool);
        self.unsent.clear(pool);
    }

    /// Continues at `now`, `frozen_for` after the freeze that `base` stands for.
    pub fn resume(&mut self, base: Instant, now: Instant, frozen_for: Duration) {
        self.expiry.resume(base, now, frozen_for);
    }

    /// Captures both queues.
    pub fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Datagrams {
        // The restore raises the event again if a datagram is unread.
        let Self {
            received,
            unsent,
            expiry,
            excess_bytes: _,
            has_readable_event: _,
            // The session has them.
            frame_limits: _,
        } = self;
        let stamps = unsent.iter_tags().map(|tag| Stamp(i64::from_ne_bytes(tag)));
        snapshot::Datagrams {
            received: received.to_snapshot(),
            unsent: unsent.to_snapshot(),
            ..expiry.to_snapshot(frozen_at, stamps)
        }
    }

    /// Validates and restores both queues, as if they had been frozen at `base`.
    pub fn from_snapshot(
        saved: &snapshot::Datagrams,
        base: Instant,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let tags = saved
            .unsent_stamps
            .iter()
            .map(|&it| Stamp::decode(it).0.to_ne_bytes());
        Ok(Self {
            expiry: Expiry::from_snapshot(saved, base)?,
            received: Queue::from_snapshot(
                &saved.received,
                std::iter::empty(),
                "datagrams.received length",
                pool,
            )?,
            unsent: Queue::from_snapshot(&saved.unsent, tags, "datagrams.unsent length", pool)?,
            excess_bytes: 0,
            has_readable_event: !saved.received.is_empty(),
            frame_limits: FrameLimits::default(),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::prelude::*;

    use super::queue::MAX_QUEUE_BYTES;
    use super::*;

    const NOW: Instant = Instant::from_micros(1_000_000);

    proptest! {
        #[test]
        fn received_queue_keeps_order_and_boundaries(operations: Vec<(u8, u8)>) {
            let (mut datagrams, pool) = (Datagrams::default(), &mut BufferPool::default());
            let mut expected = VecDeque::new();
            for (kind, length) in operations {
                match kind % 8 {
                    0 => datagrams = Datagrams::from_snapshot(&datagrams.to_snapshot(NOW), NOW, pool).unwrap(),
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
        datagrams.send(NOW, &[&[1; 101]], DatagramExpiry::Never, pool);
        datagrams.send(NOW, &[b"a", b"b"], DatagramExpiry::Never, pool);
        datagrams.send(NOW, &[&[2; 100]], DatagramExpiry::Never, pool);
        let mut buffer = [0; 50];
        let mut writer = Writer::new(&mut buffer);
        assert_eq!(
            datagrams.write_frames(&mut writer, 100, NOW, RoundTrip::default(), pool),
            4
        );
        assert_eq!(writer.written_mut(), b"\x31\x02ab");
        assert_eq!(datagrams.unsent.peek(), Some(&[2; 100][..]));
        assert_eq!(pool.dropped_datagram_count, 1);
    }
}
