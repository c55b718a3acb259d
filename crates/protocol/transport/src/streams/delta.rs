//! The deltas of [`Streams`] in a replication log, and the state that a successor builds from them.
//!
//! A delta has the changed connection-wide fields, and then each changed stream: its ID plus one, its
//! changed fields, and its new chunks. A chunk has twice its length, plus one for received bytes, then
//! its offset and its bytes. A zero ends each list. A stream whose fields are all zero is closed.

use std::collections::BTreeMap;
use std::ops::Range;

use quic_handoff_snapshot::{
    self as snapshot, append_changed_fields, append_varint, apply_changed_fields, read_varint,
};
use quic_handoff_types::StreamId;
use smallvec::SmallVec;

use super::{Delivery, Stream, Streams};
use crate::buffer::BufferView;
use crate::range_set::RangeSet;

type FlowFields = [u64; 16];
type StreamFields = [u64; 10];

/// The index of the offset after the last written byte in [`StreamFields`].
const SEND_END_INDEX: usize = 1;

/// The bit positions in a stream's flags. A [`Delivery`] and the events have two bits each.
mod flag {
    pub const HAS_SEND: u32 = 0;
    pub const HAS_RECEIVE: u32 = 1;
    pub const IS_WRITER_WAITING: u32 = 2;
    pub const EVENTS: u32 = 3;
    pub const FIN: u32 = 5;
    pub const IS_SIZE_KNOWN: u32 = 7;
    pub const IS_RESET: u32 = 8;
    pub const IS_STOPPED: u32 = 9;
    pub const RESET: u32 = 10;
    pub const BLOCKED: u32 = 12;
    pub const STOP: u32 = 14;
    pub const PRIORITY: u32 = 16;
}

/// What the deltas so far say about the streams.
#[derive(Default)]
pub(crate) struct LoggedStreams {
    flow: FlowFields,
    /// In ascending order of ID.
    streams: SmallVec<[LoggedStream; 2]>,
}

struct LoggedStream {
    id: StreamId,
    fields: StreamFields,
    /// The unconsumed received bytes, if there are any.
    received: Option<Box<RangeSet>>,
}

/// A successor repeats each frame that is not acknowledged.
fn encode_delivery(delivery: Delivery) -> u64 {
    match delivery {
        Delivery::Sent => Delivery::Pending.to_snapshot() as u64,
        _ => delivery.to_snapshot() as u64,
    }
}

impl Streams {
    /// Appends what differs from `logged`, and updates that.
    #[inline]
    pub(crate) fn write_delta(&mut self, logged: &mut LoggedStreams, output: &mut Vec<u8>) {
        self.has_durable_change = false;
        append_changed_fields(output, &mut logged.flow, &self.list_flow_fields());
        // `logged.streams[..index]` is up to date.
        let mut index = 0;
        for stream in self.table.iter() {
            let closed = logged.streams[index..].iter();
            let closed_count = closed.take_while(|it| it.id < stream.id).count();
            logged.remove_streams(index..index + closed_count, output);
            if (logged.streams.get(index)).is_none_or(|it| it.id != stream.id) {
                let new = LoggedStream {
                    id: stream.id,
                    fields: StreamFields::default(),
                    received: None,
                };
                logged.streams.insert(index, new);
            }
            logged.streams[index].write_delta(stream, output);
            index += 1;
        }
        logged.remove_streams(index..logged.streams.len(), output);
        output.push(0);
    }

    #[inline]
    fn list_flow_fields(&self) -> FlowFields {
        let [unidirectional, bidirectional] = &self.counts;
        [
            self.send_flow.written_bytes,
            self.receive_flow.received_bytes,
            self.send_flow.max_data,
            self.receive_flow.window.limit,
            self.receive_flow.window.size.into(),
            encode_delivery(self.send_flow.blocked),
            u64::from(self.is_input_held) | u64::from(self.is_available_event_pending) << 1,
            encode_delivery(bidirectional.blocked) | encode_delivery(unidirectional.blocked) << 2,
            bidirectional.local_opened,
            bidirectional.local_limit,
            bidirectional.remote_opened,
            bidirectional.remote_limit,
            unidirectional.local_opened,
            unidirectional.local_limit,
            unidirectional.remote_opened,
            unidirectional.remote_limit,
        ]
    }
}

impl LoggedStreams {
    #[inline]
    fn remove_streams(&mut self, indices: Range<usize>, output: &mut Vec<u8>) {
        if !indices.is_empty() {
            for mut stream in self.streams.drain(indices) {
                append_varint(output, stream.id.0 + 1);
                append_changed_fields(output, &mut stream.fields, &StreamFields::default());
                output.push(0);
            }
        }
    }
}

impl LoggedStream {
    #[inline]
    fn write_delta(&mut self, stream: &Stream, output: &mut Vec<u8>) {
        let fields = list_stream_fields(stream);
        let unread = (stream.receive.as_ref())
            .filter(|half| half.buffer.end_offset() > half.buffer.read_offset())
            .map(|half| half.buffer.get_view());
        if fields == self.fields && unread.as_ref().map(|it| &it.ranges) == self.received.as_deref()
        {
            return;
        }
        let logged_end = self.fields[SEND_END_INDEX];
        append_varint(output, stream.id.0 + 1);
        append_changed_fields(output, &mut self.fields, &fields);
        if let Some(half) = &stream.send
            && half.buffer.end_offset() > logged_end
        {
            let view = half.buffer.get_view();
            let range = logged_end.max(view.get_span().start)..half.buffer.end_offset();
            append_chunk(output, &view, range, false);
        }
        let logged_ranges = self.received.take();
        if let Some(view) = unread {
            let mut ranges = logged_ranges.unwrap_or_default();
            for range in view.ranges.subtract(&ranges).iter() {
                append_chunk(output, &view, range, true);
            }
            *ranges = view.ranges;
            self.received = Some(ranges);
        }
        output.push(0);
    }
}

#[inline]
fn append_chunk(output: &mut Vec<u8>, view: &BufferView, range: Range<u64>, is_received: bool) {
    if !range.is_empty() {
        append_varint(
            output,
            (range.end - range.start) << 1 | u64::from(is_received),
        );
        append_varint(output, range.start);
        view.append_range(range, output);
    }
}

#[inline]
fn list_stream_fields(stream: &Stream) -> StreamFields {
    let mut flags = u64::from(stream.events) << flag::EVENTS;
    let (mut send, mut receive) = ([0; 4], [0; 5]);
    if let Some(half) = &stream.send {
        flags |= 1 << flag::HAS_SEND
            | u64::from(half.is_writer_waiting) << flag::IS_WRITER_WAITING
            | u64::from(half.is_stopped) << flag::IS_STOPPED
            | encode_delivery(half.fin) << flag::FIN
            | encode_delivery(half.reset) << flag::RESET
            | encode_delivery(half.blocked) << flag::BLOCKED
            | u64::from(half.priority as u8) << flag::PRIORITY;
        let end = half.buffer.end_offset();
        let start = end - half.buffer.buffered_bytes() as u64;
        send = [start, end, half.max_stream_data, half.reset_code];
    }
    if let Some(half) = &stream.receive {
        flags |= 1 << flag::HAS_RECEIVE
            | u64::from(half.is_size_known) << flag::IS_SIZE_KNOWN
            | u64::from(half.is_reset) << flag::IS_RESET
            | encode_delivery(half.stop) << flag::STOP;
        receive = [
            half.buffer.read_offset(),
            half.received_offset,
            half.window.limit,
            half.window.size.into(),
            half.error_code,
        ];
    }
    // The fields that each message changes come first, so that their bit set is one byte long.
    let [start, end, max_stream_data, reset_code] = send;
    let [read_offset, received_offset, limit, size, error_code] = receive;
    [
        start,
        end,
        read_offset,
        received_offset,
        flags,
        max_stream_data,
        limit,
        size,
        reset_code,
        error_code,
    ]
}

/// The streams after a series of deltas, whose bytes it borrows.
#[derive(Default)]
pub(crate) struct ReplayedStreams<'a> {
    flow: FlowFields,
    streams: BTreeMap<u64, ReplayedStream<'a>>,
}

#[derive(Default)]
struct ReplayedStream<'a> {
    fields: StreamFields,
    /// The offset and the bytes of each written chunk, and of each received one.
    chunks: [Vec<(u64, &'a [u8])>; 2],
}

impl<'a> ReplayedStreams<'a> {
    /// Reads what [`Streams::write_delta`] wrote. Returns `None` if `input` is malformed.
    pub(crate) fn apply_delta(&mut self, input: &mut &'a [u8]) -> Option<()> {
        apply_changed_fields(input, &mut self.flow)?;
        while let Some(id) = read_varint(input)?.checked_sub(1) {
            let stream = self.streams.entry(id).or_default();
            apply_changed_fields(input, &mut stream.fields)?;
            while let header @ 1.. = read_varint(input)? {
                let offset = read_varint(input).filter(|&offset| offset < 1 << 62)?;
                let bytes = input.split_off(..usize::try_from(header >> 1).ok()?)?;
                stream.chunks[header as usize & 1].push((offset, bytes));
            }
            if stream.fields == StreamFields::default() {
                self.streams.remove(&id);
            }
        }
        Some(())
    }

    /// Completes `saved`, the streams of a base. The client may have any byte that is not
    /// acknowledged and may lack any limit, so all of them count as sent and lost.
    pub(crate) fn complete_snapshot(self, saved: &mut snapshot::Streams) -> Option<()> {
        let [
            written_bytes,
            received_bytes,
            max_data,
            limit,
            size,
            blocked,
            flags,
            blocked_counts,
            counts @ ..,
        ] = self.flow;
        (saved.written_bytes, saved.received_bytes) = (written_bytes, received_bytes);
        (saved.max_data, saved.blocked) = (max_data, blocked as i32);
        (saved.is_input_held, saved.is_available_event_pending) = (flags & 1 != 0, flags & 2 != 0);
        saved.window = Some(build_window(limit, size, true)?);
        let directions = [&mut saved.bidirectional, &mut saved.unidirectional];
        for (index, saved) in directions.into_iter().enumerate() {
            let saved = saved.as_mut()?;
            [
                saved.local_opened,
                saved.local_limit,
                saved.remote_opened,
                saved.remote_limit,
            ] = counts.as_chunks().0[index];
            saved.blocked = (blocked_counts >> (2 * index) & 3) as i32;
            saved.is_update_pending = saved.remote_opened > 0;
        }
        saved.segment_stream_count = 0;
        saved.streams = (self.streams.into_iter())
            .map(|(id, stream)| stream.into_snapshot(id))
            .collect::<Option<_>>()?;
        Some(())
    }
}

impl ReplayedStream<'_> {
    fn into_snapshot(self, id: u64) -> Option<snapshot::Stream> {
        let [
            start,
            end,
            read_offset,
            received_offset,
            flags,
            max_stream_data,
            limit,
            size,
            reset_code,
            error_code,
        ] = self.fields;
        let [written, received] = self.chunks;
        let is_set = |position: u32| flags >> position & 1 != 0;
        let get_two_bits = |position: u32| (flags >> position & 3) as i32;
        let mut stream = snapshot::Stream {
            id,
            events: get_two_bits(flag::EVENTS) as u32,
            ..snapshot::Stream::default()
        };
        if is_set(flag::HAS_SEND) {
            let (ranges, data) = join_chunks(written, start..end);
            (data.len() as u64 == end.checked_sub(start)?).then_some(())?;
            stream.send = Some(snapshot::SendHalf {
                buffer: Some(snapshot::SendBuffer {
                    offset: start,
                    sent_length: data.len() as u64,
                    data,
                    lost_ranges: ranges,
                    ..snapshot::SendBuffer::default()
                }),
                max_stream_data,
                fin: get_two_bits(flag::FIN),
                reset: get_two_bits(flag::RESET),
                reset_code,
                is_stopped: is_set(flag::IS_STOPPED),
                is_writer_waiting: is_set(flag::IS_WRITER_WAITING),
                blocked: get_two_bits(flag::BLOCKED),
                priority: ((flags >> flag::PRIORITY) as i8).into(),
            });
        }
        if is_set(flag::HAS_RECEIVE) {
            let (ranges, data) = join_chunks(received, read_offset..received_offset);
            stream.receive = Some(snapshot::ReceiveHalf {
                buffer: Some(snapshot::ReceiveBuffer {
                    offset: read_offset,
                    ranges,
                    data,
                    copied_ranges: Vec::new(),
                }),
                window: Some(build_window(limit, size, read_offset > 0)?),
                received_length: received_offset.checked_sub(read_offset)?,
                is_size_known: is_set(flag::IS_SIZE_KNOWN),
                reset_code: is_set(flag::IS_RESET).then_some(error_code),
                stop: get_two_bits(flag::STOP),
                stop_code: error_code,
            });
        }
        Some(stream)
    }
}

/// With `is_update_pending` the successor advertises the limit, which may be lost or due to rise.
fn build_window(limit: u64, size: u64, is_update_pending: bool) -> Option<snapshot::ReceiveWindow> {
    Some(snapshot::ReceiveWindow {
        limit,
        size: size.try_into().ok()?,
        is_update_pending,
    })
}

/// The encoded range set and the concatenated bytes of the parts of `chunks` within `bounds`.
fn join_chunks(mut chunks: Vec<(u64, &[u8])>, bounds: Range<u64>) -> (Vec<u64>, Vec<u8>) {
    chunks.sort_unstable_by_key(|&(offset, _)| offset);
    let (mut ranges, mut data) = (RangeSet::default(), Vec::new());
    for (offset, bytes) in chunks {
        let range = offset.max(bounds.start)..bounds.end.min(offset + bytes.len() as u64);
        if !range.is_empty() {
            data.extend_from_slice(
                &bytes[(range.start - offset) as usize..(range.end - offset) as usize],
            );
            ranges.insert(range);
        }
    }
    (ranges.to_snapshot(bounds.start), data)
}
