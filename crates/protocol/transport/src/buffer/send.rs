//! The bytes of a stream that the peer has not acknowledged.

use std::ops::Range;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};

use super::{BufferCopy, BufferPool, BufferView, MAX_BUFFER_SPAN, Ring};
use crate::codec::MAX_VARINT;
use crate::range_set::RangeSet;

/// Holds a stream's bytes from the first unacknowledged one to the last written one.
///
/// Acknowledgments and losses may repeat, overlap and arrive in any order.
#[derive(Debug, Default)]
pub struct SendBuffer {
    ring: Ring,
    /// The stream offset of the front of `ring`.
    offset: u64,
    /// The end of the bytes that were sent at least once.
    sent_offset: u64,
    /// Present only after loss or reordering.
    gaps: Option<Box<Gaps>>,
}

/// Disjoint subsets of `offset..sent_offset`.
#[derive(Debug, Default)]
struct Gaps {
    acked: RangeSet,
    lost: RangeSet,
}

impl SendBuffer {
    /// Appends `bytes` to the stream.
    #[inline]
    pub fn write(&mut self, bytes: &[u8], pool: &mut BufferPool) {
        self.ring.append(bytes, pool);
    }

    /// Starts to load the storage for a short [`write`](Self::write) into the cache.
    #[inline]
    pub fn prefetch_end(&self) {
        const SHORT_WRITE_LENGTH: usize = 256;
        self.ring.prefetch(self.ring.len(), SHORT_WRITE_LENGTH);
    }

    /// The number of bytes held.
    #[inline]
    pub fn buffered_bytes(&self) -> usize {
        self.ring.len()
    }

    /// The offset after the last written byte.
    #[inline]
    pub fn end_offset(&self) -> u64 {
        self.offset + self.ring.len() as u64
    }

    /// Whether any byte waits for transmission or retransmission.
    #[inline]
    pub fn has_unsent(&self) -> bool {
        self.next_range().is_some()
    }

    /// The range to send next: lost bytes come before new ones.
    #[inline]
    pub fn next_range(&self) -> Option<Range<u64>> {
        let lost = self.gaps.as_ref().and_then(|gaps| gaps.lost.first());
        lost.or_else(|| Some(self.sent_offset..self.end_offset()).filter(|new| !new.is_empty()))
    }

    /// Whether any byte waits for its first transmission.
    pub fn has_new_bytes(&self) -> bool {
        self.sent_offset < self.end_offset()
    }

    /// Whether the byte at `offset` was sent at least once.
    #[inline]
    pub fn was_sent(&self, offset: u64) -> bool {
        offset < self.sent_offset
    }

    /// Copies `range`, a prefix of [`Self::next_range`], to `output` and marks it as sent.
    #[inline]
    pub fn take(&mut self, range: Range<u64>, output: &mut [u8]) {
        let output = &mut output[..(range.end - range.start) as usize];
        self.ring
            .copy_to((range.start - self.offset) as usize, output);
        if range.end < self.end_offset() {
            // A long buffer has left the cache, so load the next packet while this one is sealed.
            self.ring
                .prefetch((range.end - self.offset) as usize, output.len());
        }
        self.sent_offset = self.sent_offset.max(range.end);
        if let Some(gaps) = &mut self.gaps {
            gaps.lost.remove(range);
        }
    }

    /// Records that the peer received `range`, and frees the acknowledged prefix.
    #[inline]
    pub fn on_acked(&mut self, range: Range<u64>, pool: &mut BufferPool) {
        let range = self.clamp_to_outstanding(range);
        if range.is_empty() {
            return;
        }
        let mut new_offset = range.end;
        if self.gaps.is_some() || range.start != self.offset {
            let gaps = self.gaps.get_or_insert_default();
            gaps.lost.remove(range.clone());
            gaps.acked.insert(range);
            match gaps.acked.first() {
                Some(first) if first.start == self.offset => new_offset = first.end,
                _ => return,
            }
            gaps.acked.pop_first();
            if gaps.acked.is_empty() && gaps.lost.is_empty() {
                self.gaps = None;
            }
        }
        self.ring.advance((new_offset - self.offset) as usize, pool);
        self.offset = new_offset;
    }

    /// Schedules the unacknowledged bytes of `range` for retransmission.
    pub fn on_lost(&mut self, range: Range<u64>) {
        let range = self.clamp_to_outstanding(range);
        if range.is_empty() {
            return;
        }
        let Gaps { acked, lost } = &mut **self.gaps.get_or_insert_default();
        lost.insert(range.clone());
        acked
            .iter()
            .skip_while(|acked_range| acked_range.end <= range.start)
            .take_while(|acked_range| acked_range.start < range.end)
            .for_each(|acked_range| lost.remove(acked_range));
    }

    /// Discards all bytes. The stream then ends after the last byte that was sent.
    pub fn release(&mut self, pool: &mut BufferPool) {
        self.ring.clear(pool);
        self.offset = self.sent_offset;
        self.gaps = None;
    }

    #[inline]
    fn clamp_to_outstanding(&self, range: Range<u64>) -> Range<u64> {
        range.start.max(self.offset)..range.end.min(self.sent_offset)
    }

    pub(crate) fn get_view(&self) -> BufferView<'_> {
        BufferView {
            ring: &self.ring,
            offset: self.offset,
            ranges: (self.offset..self.end_offset()).into(),
        }
    }

    /// Takes the bytes out of a buffer that is about to be released.
    pub(crate) fn take_copy(&mut self) -> BufferCopy {
        BufferCopy {
            ranges: self.get_view().ranges,
            offset: self.offset,
            ring: std::mem::take(&mut self.ring),
        }
    }

    /// Captures the buffer.
    pub fn to_snapshot(&self) -> snapshot::SendBuffer {
        self.to_snapshot_after_copy(None)
    }

    /// Captures the buffer, without a prefix that is in `copied`.
    pub(crate) fn to_snapshot_after_copy(&self, copied: Option<&RangeSet>) -> snapshot::SendBuffer {
        let Self {
            ring,
            offset,
            sent_offset,
            gaps,
        } = self;
        let (acked_ranges, lost_ranges) = gaps
            .as_deref()
            .map_or_else(Default::default, |Gaps { acked, lost }| {
                (acked.to_snapshot(*offset), lost.to_snapshot(*offset))
            });
        let prefix = copied.and_then(|copied| copied.iter().find(|range| range.contains(offset)));
        let copied_length =
            prefix.map_or(0, |prefix| ring.len().min((prefix.end - offset) as usize));
        snapshot::SendBuffer {
            offset: *offset,
            copied_length: copied_length as u64,
            data: (ring.get_slices(copied_length, ring.len() - copied_length)).concat(),
            sent_length: sent_offset - offset,
            acked_ranges,
            lost_ranges,
        }
    }

    /// Validates and restores a buffer.
    pub fn from_snapshot(
        saved: &snapshot::SendBuffer,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        Self::from_snapshot_and_copy(saved, BufferCopy::default(), pool)
    }

    /// Validates and restores a buffer whose prefix may be in `copy`.
    pub(crate) fn from_snapshot_and_copy(
        saved: &snapshot::SendBuffer,
        copy: BufferCopy,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let snapshot::SendBuffer {
            offset,
            copied_length,
            ref data,
            sent_length,
            ref acked_ranges,
            ref lost_ranges,
        } = *saved;
        let length = copied_length.saturating_add(data.len() as u64);
        require(
            length <= MAX_BUFFER_SPAN,
            "send_buffer.data length",
            length,
            "at most 1 GiB",
        )?;
        require(
            offset <= MAX_VARINT - length,
            "send_buffer.offset",
            offset,
            "below 2^62 minus the data length",
        )?;
        require(
            sent_length <= length,
            "send_buffer.sent_length",
            sent_length,
            "at most the data length",
        )?;
        let sent_offset = offset + sent_length;
        let acked = RangeSet::from_snapshot(
            acked_ranges,
            offset..sent_offset,
            "send_buffer.acked_ranges",
        )?;
        let lost =
            RangeSet::from_snapshot(lost_ranges, offset..sent_offset, "send_buffer.lost_ranges")?;
        require(
            !acked.contains(offset),
            "send_buffer.acked_ranges",
            acked.first(),
            "above the offset",
        )?;
        let is_disjoint = lost.iter().all(|range| !acked.contains(range.start))
            && acked.iter().all(|range| !lost.contains(range.start));
        require(
            is_disjoint,
            "send_buffer.lost_ranges",
            lost.first(),
            "disjoint from acked_ranges",
        )?;
        let prefix = offset..offset + copied_length;
        let field = "send_buffer.copied_length";
        let mut ring = copy.into_ring(prefix.clone(), &prefix.into(), field, pool)?;
        ring.append(data, pool);
        let gaps = (!acked.is_empty() || !lost.is_empty()).then(|| Box::new(Gaps { acked, lost }));
        Ok(Self {
            ring,
            offset,
            sent_offset,
            gaps,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Clone, Copy, PartialEq)]
    enum ByteState {
        Unsent,
        Sent,
        Acked,
    }

    fn get_byte(offset: u64) -> u8 {
        (offset % 251) as u8
    }

    proptest! {
        #[test]
        fn buffer_offers_exactly_the_new_and_lost_bytes(operations: Vec<(u8, u16, u8)>) {
            let (mut buffer, pool) = (SendBuffer::default(), &mut BufferPool::default());
            let (mut states, mut sent_length) = (Vec::new(), 0);
            for (kind, position, length) in operations {
                let start = usize::from(position) % (sent_length + 1);
                let end = sent_length.min(start + usize::from(length));
                let reported = start as u64..start as u64 + u64::from(length);
                match kind % 6 {
                    0 => {
                        let offsets = (buffer.end_offset()..).take(length.into());
                        buffer.write(&offsets.map(get_byte).collect::<Vec<_>>(), pool);
                        states.resize(states.len() + usize::from(length), ByteState::Unsent);
                    }
                    1 | 2 => {
                        let Some(next) = buffer.next_range() else { continue };
                        let range = next.start..next.end.min(next.start + u64::from(length));
                        let mut output = vec![0; range.clone().count()];
                        buffer.take(range.clone(), &mut output);
                        prop_assert!(range.clone().map(get_byte).eq(output));
                        for state in &mut states[range.start as usize..range.end as usize] {
                            prop_assert!(std::mem::replace(state, ByteState::Sent) == ByteState::Unsent);
                        }
                        sent_length = sent_length.max(range.end as usize);
                    }
                    3 => {
                        buffer.on_acked(reported, pool);
                        states[start..end].fill(ByteState::Acked);
                    }
                    4 => {
                        buffer.on_lost(reported);
                        let sent = states[start..end].iter_mut().filter(|state| **state == ByteState::Sent);
                        sent.for_each(|state| *state = ByteState::Unsent);
                    }
                    _ => buffer = SendBuffer::from_snapshot(&buffer.to_snapshot(), pool).unwrap(),
                }
                let first_unsent = states.iter().position(|&state| state == ByteState::Unsent);
                prop_assert_eq!(buffer.next_range().map(|range| range.start as usize), first_unsent);
                let unacked = states.iter().skip_while(|&&state| state == ByteState::Acked);
                prop_assert_eq!(buffer.buffered_bytes(), unacked.count());
            }
        }
    }
}
