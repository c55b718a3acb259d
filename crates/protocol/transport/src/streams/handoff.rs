//! Capture and restore of [`Streams`].

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::StreamId;

use super::{
    CopyProgress, Delivery, Limits, READABLE_EVENT, ReceiveFlow, ReceiveHalf, ReceiveWindow,
    STOPPED_EVENT, SendFlow, SendHalf, Stream, StreamConfig, StreamCopy, StreamCounts, Streams,
    can_client_send, can_server_send,
};
use crate::buffer::{BufferPool, MAX_BUFFER_SPAN};
use crate::codec::MAX_VARINT;

impl Streams {
    /// Whether no stream has data, a frame to send, an event or a waiting writer.
    pub fn is_quiescent(&self) -> bool {
        self.buffered_bytes() == 0
            && !self.has_pending_frames()
            && self.event_queue.is_empty()
            && self.waiting_writers.is_empty()
            && !self.is_available_event_pending
    }

    /// Captures all streams, without the bytes that `progress` has.
    pub fn to_snapshot(&self, progress: &CopyProgress) -> snapshot::Streams {
        // The restore rebuilds the queues and the totals from the streams, and takes the upper
        // bounds from the target's configuration.
        let Self {
            ref table,
            event_queue: _,
            send_queue: _,
            waiting_writers: _,
            unchecked_writers: _,
            send_flow:
                SendFlow {
                    max_data,
                    written_bytes,
                    buffered_bytes: _,
                    budget,
                    blocked,
                    lowest_priority: _,
                },
            receive_flow:
                ReceiveFlow {
                    window,
                    received_bytes,
                    consumed_bytes: _,
                },
            counts: [unidirectional, bidirectional],
            is_available_event_pending,
            is_input_held,
            has_durable_change: _,
            // The application sets it again when the connection runs.
            session_resets: _,
            limits:
                Limits {
                    initial_stream_window,
                    max_stream_window: _,
                    max_connection_window: _,
                    max_send_buffer: _,
                    peer_max_stream_data_bidi_local,
                    peer_max_stream_data_bidi_remote,
                    peer_max_stream_data_uni,
                },
        } = *self;
        snapshot::Streams {
            segment_stream_count: progress.segment_stream_count as u32,
            streams: table
                .iter_after(progress.segment_stream_count)
                .map(|stream| save_stream(stream, progress))
                .collect(),
            bidirectional: Some(bidirectional.to_snapshot()),
            unidirectional: Some(unidirectional.to_snapshot()),
            max_data,
            written_bytes,
            blocked: blocked.to_snapshot(),
            window: Some(window.to_snapshot()),
            received_bytes,
            initial_stream_window,
            peer_max_stream_data_bidi_local,
            peer_max_stream_data_bidi_remote,
            peer_max_stream_data_uni,
            send_budget: budget,
            is_available_event_pending,
            is_input_held,
        }
    }

    /// Validates and restores all streams. The windows and stream limits that the source advertised
    /// stay in force, and `config` bounds only their further growth. The bytes that `saved` lacks
    /// are taken out of `copy`.
    pub fn from_snapshot(
        saved: &snapshot::Streams,
        copy: &mut StreamCopy,
        config: &StreamConfig,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let snapshot::Streams {
            ref streams,
            segment_stream_count,
            ref bidirectional,
            ref unidirectional,
            max_data,
            written_bytes,
            blocked,
            ref window,
            received_bytes,
            initial_stream_window,
            peer_max_stream_data_bidi_local,
            peer_max_stream_data_bidi_remote,
            peer_max_stream_data_uni,
            send_budget,
            is_available_event_pending,
            is_input_held,
        } = *saved;
        let largest_limit = max_data
            .max(peer_max_stream_data_bidi_local)
            .max(peer_max_stream_data_bidi_remote)
            .max(peer_max_stream_data_uni);
        require(
            largest_limit <= MAX_VARINT,
            "streams flow control limit",
            largest_limit,
            "below 2^62",
        )?;
        require(
            written_bytes <= max_data,
            "streams.written_bytes",
            written_bytes,
            "at most max_data",
        )?;
        require(
            copy.streams.len() == segment_stream_count as usize,
            "streams.segment_stream_count",
            segment_stream_count,
            "the number of streams in the segments",
        )?;
        let (saved_streams, mut streams) = (streams, std::mem::take(&mut copy.streams));
        for stream in saved_streams {
            streams.push(restore_stream(stream, copy, pool)?);
        }
        require(
            streams.is_sorted_by(|left, right| left.id < right.id),
            "streams.streams",
            format_args!("unordered"),
            "in ascending order of ID",
        )?;

        let mut restored = Self::new(config);
        restored.counts = [
            restore_counts(unidirectional, &streams, false, "streams.unidirectional")?,
            restore_counts(bidirectional, &streams, true, "streams.bidirectional")?,
        ];
        let mut totals = Totals::default();
        for stream in streams {
            check_opened(stream.id, &restored.counts)?;
            totals.add_stream(&stream)?;
            restored.adopt_stream(stream);
        }
        require(
            totals.written_bytes <= written_bytes,
            "streams.written_bytes",
            written_bytes,
            "at least the sum over the open streams",
        )?;
        require(
            totals.received_bytes <= received_bytes,
            "streams.received_bytes",
            received_bytes,
            "at least the sum over the open streams",
        )?;
        let consumed_bytes = received_bytes - totals.unconsumed_bytes;
        let window = require_present(window, "streams.window")?;
        restored.receive_flow = ReceiveFlow {
            window: ReceiveWindow::from_snapshot(
                window,
                consumed_bytes,
                received_bytes,
                "streams.window",
            )?,
            received_bytes,
            consumed_bytes,
        };
        restored.send_flow = SendFlow {
            max_data,
            written_bytes,
            buffered_bytes: totals.unacked_bytes,
            budget: send_budget.min(config.max_send_buffer),
            blocked: Delivery::from_snapshot(blocked, "streams.blocked")?,
            lowest_priority: restored.send_flow.lowest_priority,
        };
        restored.limits = Limits {
            initial_stream_window,
            peer_max_stream_data_bidi_local,
            peer_max_stream_data_bidi_remote,
            peer_max_stream_data_uni,
            ..restored.limits
        };
        restored.is_available_event_pending = is_available_event_pending;
        restored.is_input_held = is_input_held;
        restored.recheck_writers();
        Ok(restored)
    }

    /// Adds a restored stream to the table and to the queues that its state implies.
    fn adopt_stream(&mut self, stream: Stream) {
        if stream.events != 0 {
            self.event_queue.push(stream.id);
        }
        if stream
            .send
            .as_ref()
            .is_some_and(|half| half.is_writer_waiting)
        {
            self.waiting_writers.push(stream.id);
        }
        if let Some(half) = &stream.send {
            self.send_flow.record_priority(half.priority);
        }
        let slot = self.table.insert(stream);
        self.update_stream_queues(slot);
    }
}

/// Sums over the open streams.
#[derive(Default)]
struct Totals {
    written_bytes: u64,
    unacked_bytes: u64,
    received_bytes: u64,
    unconsumed_bytes: u64,
}

impl Totals {
    fn add_stream(&mut self, stream: &Stream) -> Result<(), InvalidField> {
        if let Some(half) = &stream.send {
            self.written_bytes = self.written_bytes.saturating_add(half.buffer.end_offset());
            self.unacked_bytes += half.buffer.buffered_bytes() as u64;
        }
        if let Some(half) = &stream.receive {
            self.received_bytes = self.received_bytes.saturating_add(half.received_offset);
            self.unconsumed_bytes += half.count_unconsumed_bytes();
        }
        // Gaps need memory but no snapshot bytes, so the snapshot's size does not bound them.
        require(
            self.unconsumed_bytes <= MAX_BUFFER_SPAN,
            "sum of receive.received_length",
            self.unconsumed_bytes,
            "at most 1 GiB",
        )
    }
}

fn restore_counts(
    saved: &Option<snapshot::StreamCounts>,
    streams: &[Stream],
    is_bidirectional: bool,
    field: &'static str,
) -> Result<StreamCounts, InvalidField> {
    let ids = streams.iter().map(|stream| stream.id);
    let remote_ids =
        ids.filter(|id| id.is_client_initiated() && id.is_bidirectional() == is_bidirectional);
    StreamCounts::from_snapshot(
        require_present(saved, field)?,
        remote_ids.count() as u64,
        field,
    )
}

pub(super) fn save_stream(stream: &Stream, progress: &CopyProgress) -> snapshot::Stream {
    let Stream {
        id,
        send,
        receive,
        events,
        is_in_send_queue: _,
    } = stream;
    let [copied_send, copied_receive] = progress.get_ranges(*id);
    snapshot::Stream {
        id: id.0,
        send: send.as_ref().map(|half| half.to_snapshot(copied_send)),
        receive: receive
            .as_ref()
            .map(|half| half.to_snapshot(copied_receive)),
        events: (*events).into(),
    }
}

fn check_opened(id: StreamId, counts: &[StreamCounts; 2]) -> Result<(), InvalidField> {
    let counts = &counts[usize::from(id.is_bidirectional())];
    let opened_count = if id.is_client_initiated() {
        counts.remote_opened
    } else {
        counts.local_opened
    };
    require(
        id.index() < opened_count,
        "stream.id",
        id.0,
        "the ID of a stream that was opened",
    )
}

pub(super) fn restore_stream(
    saved: &snapshot::Stream,
    copy: &mut StreamCopy,
    pool: &mut BufferPool,
) -> Result<Stream, InvalidField> {
    let snapshot::Stream {
        id,
        ref send,
        ref receive,
        events,
    } = *saved;
    let id = StreamId(id);
    require(
        (send.is_none() || can_server_send(id)) && (receive.is_none() || can_client_send(id)),
        "stream.id",
        id.0,
        "of a type that has the stream's halves",
    )?;
    let is_stopped = send.as_ref().is_some_and(|half| half.is_stopped);
    let possible_events = READABLE_EVENT | if is_stopped { STOPPED_EVENT } else { 0 };
    require(
        events & !u32::from(possible_events) == 0,
        "stream.events",
        events,
        "a set of events that the stream can have",
    )?;
    let [send_copy, receive_copy] = copy.take_buffers(id);
    Ok(Stream {
        id,
        send: send
            .as_ref()
            .map(|half| SendHalf::from_snapshot(half, send_copy, pool))
            .transpose()?,
        receive: receive
            .as_ref()
            .map(|half| ReceiveHalf::from_snapshot(half, receive_copy, pool))
            .transpose()?,
        events: events as u8,
        is_in_send_queue: false,
    })
}
