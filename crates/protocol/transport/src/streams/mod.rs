//! Streams and flow control ([RFC 9000 §2](https://www.rfc-editor.org/rfc/rfc9000#section-2) to §4).
//!
//! [`Streams`] has three sides, each in its own file: the application's calls, the frames that
//! arrive, and the frames that leave.

mod application;
mod counts;
mod delivery;
mod delta;
mod handoff;
mod incoming_frames;
mod outgoing_frames;
mod precopy;
mod priority;
mod receive_half;
mod send_half;
mod session;
mod table;
mod unread;
mod window;

use std::mem;
use std::ops::Range;

use quic_handoff_types::{Incoming, StreamError, StreamId};

use self::counts::StreamCounts;
pub use self::delivery::{Delivery, PacketOutput};
pub(crate) use self::delta::{LoggedStreams, ReplayedStreams};
pub use self::precopy::{CopyProgress, RetainedStreams, StreamCopy};
use self::receive_half::ReceiveHalf;
use self::send_half::SendHalf;
pub use self::session::SessionResets;
use self::table::{IdQueue, READABLE_EVENT, STOPPED_EVENT, Stream, StreamTable};
use self::window::ReceiveWindow;
use crate::buffer::BufferPool;

/// The send budget is at least this, even when the congestion window is small.
const MIN_SEND_BUDGET: u32 = 32 << 10;

/// The server's limits for streams. Sizes are in bytes.
///
/// A window bounds the bytes that the application leaves unconsumed. It costs no memory otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamConfig {
    /// Concurrent bidirectional streams of the client, up to 65,536.
    pub max_bidirectional_streams: u32,
    /// Concurrent unidirectional streams of the client, up to 65,536.
    pub max_unidirectional_streams: u32,
    /// The receive window of a new stream.
    pub initial_stream_window: u32,
    /// The receive window of a new connection.
    pub initial_connection_window: u32,
    /// The size up to which a stream's receive window is auto-tuned.
    pub max_stream_window: u32,
    /// The size up to which the connection's receive window is auto-tuned.
    pub max_connection_window: u32,
    /// The upper bound of the send budget, which otherwise follows the congestion window.
    pub max_send_buffer: u32,
}

impl Default for StreamConfig {
    fn default() -> Self {
        Self {
            max_bidirectional_streams: 128,
            max_unidirectional_streams: 128,
            initial_stream_window: 256 << 10,
            initial_connection_window: 512 << 10,
            max_stream_window: 4 << 20,
            max_connection_window: 6 << 20,
            max_send_buffer: 4 << 20,
        }
    }
}

/// The client's `initial_max_*` transport parameters
/// ([RFC 9000 §18.2](https://www.rfc-editor.org/rfc/rfc9000#section-18.2)).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerLimits {
    pub max_data: u64,
    pub max_stream_data_bidi_local: u64,
    pub max_stream_data_bidi_remote: u64,
    pub max_stream_data_uni: u64,
    pub max_streams_bidi: u64,
    pub max_streams_uni: u64,
}

/// Something that the application may react to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamEvent {
    /// The stream is new, has new bytes, or has ended.
    Readable(StreamId),
    /// The stream has capacity after a short write.
    Writable(StreamId),
    /// The client sent STOP_SENDING, and the sending half was reset with the same code.
    Stopped {
        /// The stream that the client no longer reads.
        id: StreamId,
        /// The client's application error code.
        error_code: u64,
    },
    /// The client raised its stream limit after an open call failed.
    Available,
}

/// All streams of a connection.
#[derive(Debug)]
pub struct Streams {
    table: StreamTable,
    /// The streams that have events, in the order of their first one.
    event_queue: IdQueue,
    /// The streams that have frames to send, by priority and then in round-robin order.
    send_queue: IdQueue,
    /// The streams whose writers wait for capacity, longest first.
    waiting_writers: IdQueue,
    /// The indices of `waiting_writers` that were not checked since capacity last increased.
    unchecked_writers: Range<u32>,
    send_flow: SendFlow,
    receive_flow: ReceiveFlow,
    /// Unidirectional, then bidirectional.
    counts: [StreamCounts; 2],
    is_available_event_pending: bool,
    /// The application takes no events yet.
    pub is_input_held: bool,
    /// Since [`Self::write_delta`]: a frame has arrived, the application has changed a stream, or a
    /// limit was advertised.
    pub has_durable_change: bool,
    session_resets: Option<Box<session::SessionResets>>,
    limits: Limits,
}

/// Connection-wide accounting of the sending halves.
#[derive(Clone, Copy, Debug)]
struct SendFlow {
    max_data: u64,
    /// The sum of the end offsets of all streams, closed ones included.
    written_bytes: u64,
    buffered_bytes: u64,
    /// The limit on `buffered_bytes`.
    budget: u32,
    blocked: Delivery,
    /// The lowest of 0 and all priorities that were set, if one was.
    lowest_priority: Option<i8>,
}

/// Connection-wide accounting of the receiving halves, closed ones included.
#[derive(Clone, Copy, Debug)]
struct ReceiveFlow {
    window: ReceiveWindow,
    received_bytes: u64,
    /// Bytes that were consumed or discarded.
    consumed_bytes: u64,
}

impl ReceiveFlow {
    #[inline]
    fn add_consumed_bytes(&mut self, count: u64) {
        self.consumed_bytes += count;
        self.window
            .check_update(self.consumed_bytes, self.received_bytes);
    }
}

/// Values that are constant after the handshake.
#[derive(Clone, Copy, Debug)]
struct Limits {
    initial_stream_window: u32,
    max_stream_window: u32,
    max_connection_window: u32,
    max_send_buffer: u32,
    peer_max_stream_data_bidi_local: u64,
    peer_max_stream_data_bidi_remote: u64,
    peer_max_stream_data_uni: u64,
}

impl Streams {
    /// Starts to load the stream table into the cache.
    #[inline]
    pub fn prefetch(&self) {
        self.table.prefetch();
    }

    /// Starts to load the ends of the send buffers.
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.table.prefetch_buffers();
    }

    /// The state of a new connection. Nothing can be sent before [`Self::set_peer_limits`].
    pub fn new(config: &StreamConfig) -> Self {
        Self {
            table: StreamTable::default(),
            event_queue: IdQueue::new(),
            send_queue: IdQueue::new(),
            waiting_writers: IdQueue::new(),
            unchecked_writers: 0..0,
            send_flow: SendFlow {
                max_data: 0,
                written_bytes: 0,
                buffered_bytes: 0,
                budget: MIN_SEND_BUDGET.min(config.max_send_buffer),
                blocked: Delivery::None,
                lowest_priority: None,
            },
            receive_flow: ReceiveFlow {
                window: ReceiveWindow::new(config.initial_connection_window),
                received_bytes: 0,
                consumed_bytes: 0,
            },
            counts: [
                config.max_unidirectional_streams,
                config.max_bidirectional_streams,
            ]
            .map(StreamCounts::new),
            is_available_event_pending: false,
            is_input_held: false,
            has_durable_change: false,
            session_resets: None,
            limits: Limits {
                initial_stream_window: config.initial_stream_window,
                max_stream_window: config.max_stream_window,
                max_connection_window: config.max_connection_window,
                max_send_buffer: config.max_send_buffer,
                peer_max_stream_data_bidi_local: 0,
                peer_max_stream_data_bidi_remote: 0,
                peer_max_stream_data_uni: 0,
            },
        }
    }

    /// Applies the client's transport parameters, before any stream is open.
    pub fn set_peer_limits(&mut self, limits: &PeerLimits) {
        self.send_flow.max_data = limits.max_data;
        self.limits.peer_max_stream_data_bidi_local = limits.max_stream_data_bidi_local;
        self.limits.peer_max_stream_data_bidi_remote = limits.max_stream_data_bidi_remote;
        self.limits.peer_max_stream_data_uni = limits.max_stream_data_uni;
        self.get_counts(true).local_limit = limits.max_streams_bidi;
        self.get_counts(false).local_limit = limits.max_streams_uni;
    }

    /// Bounds the bytes in all send buffers by `budget`, the amount that keeps the path busy.
    #[inline]
    pub fn set_send_budget(&mut self, budget: usize) {
        let budget = budget
            .max(MIN_SEND_BUDGET as usize)
            .min(self.limits.max_send_buffer as usize) as u32;
        if budget > mem::replace(&mut self.send_flow.budget, budget) {
            self.recheck_writers();
        }
    }

    /// An upper bound of the bytes in all send and receive buffers.
    pub fn buffered_bytes(&self) -> usize {
        let unconsumed_bytes = self.receive_flow.received_bytes - self.receive_flow.consumed_bytes;
        (self.send_flow.buffered_bytes + unconsumed_bytes) as usize
    }

    /// The number of open streams.
    pub fn count_streams(&self) -> usize {
        self.table.iter().len()
    }

    /// Drops all streams of a closed connection, and returns their buffers to `pool`.
    pub fn release(&mut self, pool: &mut BufferPool) {
        for stream in mem::take(&mut self.table).into_streams() {
            stream
                .send
                .into_iter()
                .for_each(|mut half| half.buffer.release(pool));
            stream
                .receive
                .into_iter()
                .for_each(|mut half| half.buffer.release(pool));
        }
        self.event_queue.clear();
        self.send_queue.clear();
        self.send_flow.buffered_bytes = 0;
        self.receive_flow.consumed_bytes = self.receive_flow.received_bytes;
    }

    #[inline]
    fn get_counts(&mut self, is_bidirectional: bool) -> &mut StreamCounts {
        &mut self.counts[usize::from(is_bidirectional)]
    }

    /// Creates the stream `id` with the halves that its type has, and returns its slot.
    fn insert_stream(&mut self, id: StreamId) -> usize {
        let max_stream_data = match (id.is_bidirectional(), id.is_client_initiated()) {
            (true, true) => self.limits.peer_max_stream_data_bidi_local,
            (true, false) => self.limits.peer_max_stream_data_bidi_remote,
            (false, _) => self.limits.peer_max_stream_data_uni,
        };
        self.table.insert(Stream {
            id,
            send: can_server_send(id).then(|| SendHalf::new(max_stream_data)),
            receive: can_client_send(id)
                .then(|| ReceiveHalf::new(self.limits.initial_stream_window)),
            events: 0,
            is_in_send_queue: false,
        })
    }

    #[inline]
    fn raise_event(&mut self, slot: usize, event: u8) {
        let stream = &mut self.table[slot];
        if stream.events == 0 {
            self.event_queue.push(stream.id);
        }
        stream.events |= event;
    }

    #[inline]
    fn recheck_writers(&mut self) {
        self.unchecked_writers = 0..self.waiting_writers.len() as u32;
    }

    /// Follows every change of a stream: closes the halves that are complete, updates the send
    /// queue, and removes the stream when nothing is left of it. That invalidates all slots.
    #[inline]
    fn update_stream_queues(&mut self, slot: usize) {
        let stream = &mut self.table[slot];
        let id = stream.id;
        if stream.events & STOPPED_EVENT == 0
            && stream.send.as_ref().is_some_and(SendHalf::is_complete)
        {
            stream.send = None;
        }
        if stream
            .receive
            .as_ref()
            .is_some_and(|half| half.is_size_known && half.stop == Delivery::Acked)
        {
            stream.receive = None;
        }
        let has_pending_frames = stream.has_pending_frames();
        let (is_closed, events) = (
            stream.send.is_none() && stream.receive.is_none(),
            stream.events,
        );
        match (
            mem::replace(&mut stream.is_in_send_queue, has_pending_frames),
            has_pending_frames,
        ) {
            (false, true) => self.enqueue_for_sending(id),
            (true, false) => remove_id(&mut self.send_queue, id),
            _ => {}
        }
        if is_closed {
            if events & READABLE_EVENT != 0 {
                remove_id(&mut self.event_queue, id);
            }
            self.table.remove(slot);
            if id.is_client_initiated() {
                self.get_counts(id.is_bidirectional()).close_remote_stream();
            }
        }
    }

    /// Resets the sending half in `slot`, unless it is closed or reset. Returns whether it did.
    fn reset_send_half(&mut self, slot: usize, error_code: u64, pool: &mut BufferPool) -> bool {
        let Some(half) = self.table[slot]
            .send
            .as_mut()
            .filter(|half| !half.reset.is_requested())
        else {
            return false;
        };
        // The final size excludes the bytes that were never sent, so their credit is free again.
        let written_offset = half.buffer.end_offset();
        self.send_flow.buffered_bytes -= half.buffer.buffered_bytes() as u64;
        half.buffer.release(pool);
        self.send_flow.written_bytes -= written_offset - half.buffer.end_offset();
        if self.send_flow.written_bytes < self.send_flow.max_data {
            self.send_flow.blocked = Delivery::None;
        }
        half.reset_code = error_code;
        half.reset = Delivery::Pending;
        half.fin = Delivery::None;
        half.blocked = Delivery::None;
        self.recheck_writers();
        true
    }
}

#[inline]
fn remove_id(queue: &mut IdQueue, id: StreamId) {
    if let Some(index) = queue.iter().position(|&queued_id| queued_id == id) {
        queue.remove(index);
    }
}

/// [RFC 9000 §2.1](https://www.rfc-editor.org/rfc/rfc9000#section-2.1).
fn build_stream_id(index: u64, is_bidirectional: bool, is_client_initiated: bool) -> StreamId {
    StreamId(index << 2 | u64::from(!is_bidirectional) << 1 | u64::from(!is_client_initiated))
}

#[inline]
fn can_server_send(id: StreamId) -> bool {
    id.is_bidirectional() || !id.is_client_initiated()
}

#[inline]
fn can_client_send(id: StreamId) -> bool {
    id.is_bidirectional() || id.is_client_initiated()
}
