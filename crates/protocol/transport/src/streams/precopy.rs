//! Copies the streams' buffers to the next owner while the connection runs, so that its snapshot
//! needs only the bytes that came later. See `journal/large-snapshots.md`.
//!
//! A record has five big-endian fields and then its bytes: the buffer (8 bytes: twice the stream
//! ID, plus 1 for the receiving half), the offset of the buffer's first byte (8), the buffer's
//! length (4), the record's position in the buffer (4), and its length (2).

use bytes::{Buf, BufMut};
use quic_handoff_snapshot::{self as snapshot, InvalidField};
use quic_handoff_types::StreamId;
use rustc_hash::FxHashMap;

use super::handoff::{restore_stream, save_stream};
use super::{MIN_SEND_BUDGET, Stream, StreamConfig, Streams};
use crate::buffer::{BufferCopy, BufferPool, BufferView, MAX_BUFFER_SPAN};
use crate::codec::MAX_VARINT;
use crate::range_set::RangeSet;

const RECORD_HEADER_SIZE: usize = 8 + 8 + 4 + 4 + 2;
/// Fewer bytes stay for the snapshot.
const MIN_RECORD_LENGTH: usize = 64;
/// Bounds the time of one call.
const MAX_STREAMS_PER_CALL: usize = 256;
/// The streams that are encoded or restored at once, in about 0.1 ms.
const SEGMENT_STREAM_COUNT: usize = 128;

/// Which bytes of a running connection have been copied.
#[derive(Debug, Default)]
pub struct CopyProgress {
    copied_ranges: FxHashMap<u64, RangeSet>,
    /// The stream at which the current pass continues.
    next_stream: u64,
    /// How many of the frozen connection's streams have left in segments.
    pub(super) segment_stream_count: usize,
}

/// The copied bytes of a connection. They include no key, so nothing can run from them.
#[derive(Debug, Default)]
pub struct StreamCopy {
    buffers: FxHashMap<u64, BufferCopy>,
    /// The streams that have been restored from segments.
    pub(super) streams: Vec<Stream>,
}

/// The streams of a connection that has been committed. Only their bytes can be used.
pub struct RetainedStreams(Streams);

impl CopyProgress {
    /// The progress with which a snapshot leaves out its first `stream_count` streams.
    pub(crate) fn skip_streams(stream_count: usize) -> Self {
        Self {
            segment_stream_count: stream_count,
            ..Self::default()
        }
    }

    /// The copied ranges of the stream's sending and receiving half.
    pub(super) fn get_ranges(&self, id: StreamId) -> [Option<&RangeSet>; 2] {
        list_buffer_ids(id).map(|buffer_id| self.copied_ranges.get(&buffer_id))
    }

    /// Appends records for `buffer`, and returns whether all of them fit in `max_length`.
    fn write_records(
        &mut self,
        buffer_id: u64,
        buffer: &BufferView,
        output: &mut Vec<u8>,
        max_length: usize,
    ) -> bool {
        let span = buffer.get_span();
        if span.end - span.start < MIN_RECORD_LENGTH as u64 {
            return true;
        }
        let copied = self.copied_ranges.entry(buffer_id).or_default();
        copied.remove(0..span.start);
        for range in buffer.ranges.subtract(copied).iter() {
            let length = (range.end - range.start) as usize;
            if length < MIN_RECORD_LENGTH {
                continue;
            }
            let capacity = max_length.saturating_sub(output.len() + RECORD_HEADER_SIZE);
            if capacity < MIN_RECORD_LENGTH {
                return false;
            }
            let record_length = length.min(capacity).min(u16::MAX.into());
            output.put_u64(buffer_id);
            output.put_u64(span.start);
            output.put_u32((span.end - span.start) as u32);
            output.put_u32((range.start - span.start) as u32);
            output.put_u16(record_length as u16);
            let range = range.start..range.start + record_length as u64;
            buffer.append_range(range.clone(), output);
            copied.insert(range);
            if record_length < length {
                return false;
            }
        }
        true
    }
}

impl StreamCopy {
    /// Stores the records of [`Connection::read_copy`](crate::Connection::read_copy), which may
    /// arrive in any order. Returns `None` if they are malformed.
    pub fn write_records(&mut self, mut records: &[u8], pool: &mut BufferPool) -> Option<()> {
        while !records.is_empty() {
            let (buffer_id, start) = (records.try_get_u64().ok()?, records.try_get_u64().ok()?);
            let span_length = u64::from(records.try_get_u32().ok()?);
            let position = u64::from(records.try_get_u32().ok()?);
            let length = records.try_get_u16().ok()?;
            let bytes = records.split_off(..usize::from(length))?;
            if start > MAX_VARINT
                || span_length > MAX_BUFFER_SPAN
                || position + u64::from(length) > span_length
            {
                return None;
            }
            let buffer = self.buffers.entry(buffer_id).or_default();
            buffer.insert(start..start + span_length, start + position, bytes, pool);
        }
        Some(())
    }

    /// Restores the streams of a segment, whose copied bytes have all been written.
    pub fn restore_segment(
        &mut self,
        segment: &snapshot::Streams,
        pool: &mut BufferPool,
    ) -> Result<(), InvalidField> {
        for saved in &segment.streams {
            let stream = restore_stream(saved, self, pool)?;
            self.streams.push(stream);
        }
        Ok(())
    }

    /// Returns the storage to `pool`.
    pub fn release(self, pool: &mut BufferPool) {
        (self.buffers.into_values()).for_each(|buffer| buffer.release(pool));
    }

    /// Removes the copies of the stream's sending and receiving half.
    pub(super) fn take_buffers(&mut self, id: StreamId) -> [BufferCopy; 2] {
        list_buffer_ids(id).map(|buffer_id| self.buffers.remove(&buffer_id).unwrap_or_default())
    }
}

impl Streams {
    /// Appends records of bytes that `progress` lacks, until `output` has `max_length` bytes.
    /// Returns whether that ended a pass over all streams.
    pub fn read_copy(
        &self,
        progress: &mut CopyProgress,
        output: &mut Vec<u8>,
        max_length: usize,
    ) -> bool {
        let streams = self.table.iter_from(StreamId(progress.next_stream));
        for (index, stream) in streams.enumerate() {
            progress.next_stream = stream.id.0;
            let buffers = [
                stream.send.as_ref().map(|half| half.buffer.get_view()),
                stream.receive.as_ref().map(|half| half.buffer.get_view()),
            ];
            let mut buffers = list_buffer_ids(stream.id).into_iter().zip(buffers);
            let has_fit = buffers.all(|(id, buffer)| {
                buffer.is_none_or(|buffer| progress.write_records(id, &buffer, output, max_length))
            });
            if !has_fit || index == MAX_STREAMS_PER_CALL {
                return false;
            }
        }
        progress.next_stream = 0;
        true
    }

    /// Whether the streams fill more than two segments.
    pub fn has_segments(&self) -> bool {
        self.count_streams() > 2 * SEGMENT_STREAM_COUNT
    }

    /// The next streams, which the snapshot then leaves out, unless few remain.
    pub fn save_segment(&self, progress: &mut CopyProgress) -> Option<snapshot::Streams> {
        let streams = self.table.iter_after(progress.segment_stream_count);
        if streams.len() <= SEGMENT_STREAM_COUNT {
            return None;
        }
        progress.segment_stream_count += SEGMENT_STREAM_COUNT;
        let streams = streams.take(SEGMENT_STREAM_COUNT);
        Some(snapshot::Streams {
            streams: streams
                .map(|stream| save_stream(stream, progress))
                .collect(),
            ..snapshot::Streams::default()
        })
    }

    /// Leaves no stream behind.
    pub fn take_retained(&mut self) -> RetainedStreams {
        RetainedStreams(std::mem::replace(self, Self::new(&StreamConfig::default())))
    }

    /// While throttled, writes are accepted only as far as the least send budget allows.
    pub fn set_throttled(&mut self, is_throttled: bool, config: &StreamConfig) {
        self.limits.max_send_buffer = match is_throttled {
            true => MIN_SEND_BUDGET.min(config.max_send_buffer),
            false => config.max_send_buffer,
        };
    }
}

impl RetainedStreams {
    /// The bytes that a snapshot with `progress` refers to. It does not copy them.
    pub fn into_copy(mut self, progress: &CopyProgress, pool: &mut BufferPool) -> StreamCopy {
        let table = &mut self.0.table;
        let take_buffer = |&buffer_id: &u64| {
            let slot = table.find_slot(StreamId(buffer_id >> 1))?;
            let copy = match buffer_id & 1 {
                0 => table[slot].send.as_mut()?.buffer.take_copy(),
                _ => table[slot].receive.as_mut()?.buffer.take_copy(),
            };
            Some((buffer_id, copy))
        };
        let buffers = progress
            .copied_ranges
            .keys()
            .filter_map(take_buffer)
            .collect();
        self.release(pool);
        StreamCopy {
            buffers,
            streams: Vec::new(),
        }
    }

    /// Returns the storage to `pool`.
    pub fn release(mut self, pool: &mut BufferPool) {
        self.0.release(pool);
    }
}

fn list_buffer_ids(id: StreamId) -> [u64; 2] {
    [id.0 << 1, id.0 << 1 | 1]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::streams::PeerLimits;

    const STREAM_COUNT: u64 = 3 * SEGMENT_STREAM_COUNT as u64;

    /// The target restores from the records, and a source after RELEASE from its own buffers.
    #[test]
    fn segments_and_either_copy_rebuild_the_streams() {
        let (config, pool) = (StreamConfig::default(), &mut BufferPool::default());
        let mut streams = Streams::new(&config);
        streams.set_peer_limits(&PeerLimits {
            max_data: 1 << 20,
            max_stream_data_uni: 1 << 20,
            max_streams_uni: STREAM_COUNT,
            ..PeerLimits::default()
        });
        streams.set_send_budget(1 << 20);
        let ids: Vec<_> = (0..STREAM_COUNT)
            .map(|_| streams.open(false).unwrap())
            .collect();
        let write_bytes = |streams: &mut Streams, pool: &mut BufferPool| {
            for (index, &id) in ids.iter().enumerate() {
                assert_eq!(
                    streams.write(id, &vec![index as u8; index], pool),
                    Ok(index)
                );
            }
        };
        write_bytes(&mut streams, pool);
        let (mut progress, mut target_copy) = (CopyProgress::default(), StreamCopy::default());
        let mut has_ended = false;
        while !has_ended {
            let mut records = Vec::new();
            has_ended = streams.read_copy(&mut progress, &mut records, 1_200);
            target_copy.write_records(&records, pool).unwrap();
        }
        write_bytes(&mut streams, pool);

        let expected = streams.to_snapshot(&CopyProgress::default());
        let segments: Vec<_> = std::iter::from_fn(|| streams.save_segment(&mut progress)).collect();
        let saved = streams.to_snapshot(&progress);
        assert_eq!(
            (segments.len(), saved.streams.len()),
            (2, SEGMENT_STREAM_COUNT)
        );
        assert!(Streams::from_snapshot(&saved, &mut StreamCopy::default(), &config, pool).is_err());
        let source_copy = streams.take_retained().into_copy(&progress, pool);
        for mut copy in [target_copy, source_copy] {
            (segments.iter()).for_each(|segment| copy.restore_segment(segment, pool).unwrap());
            let restored = Streams::from_snapshot(&saved, &mut copy, &config, pool).unwrap();
            assert_eq!(restored.to_snapshot(&CopyProgress::default()), expected);
        }
    }
}
