//! What the application sees of a connection: events, streams, datagrams and handshake results.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_types::{
    DatagramError, DatagramExpiry, Incoming, Instant, PathStatistics, StreamError, StreamId,
};

use super::{CloseReason, Connection};
use crate::buffer::BufferPool;
use crate::codec::get_varint_length;
use crate::packet::PacketDraft;
use crate::streams::StreamEvent;

/// Something that the application should know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// The handshake is confirmed. It is the first event, unless the handshake fails.
    Established,
    /// A stream has new bytes, or has ended.
    Readable(StreamId),
    /// A stream that refused bytes accepts more.
    Writable(StreamId),
    /// The client sent STOP_SENDING, and the stream has been reset with the same code.
    Stopped {
        /// The stream that the client no longer reads.
        id: StreamId,
        /// The client's application error code.
        error_code: u64,
    },
    /// The client raised its stream limit.
    StreamsAvailable,
    /// [`Connection::peek_datagram`] has a datagram.
    DatagramReadable,
    /// The connection ended. Data that arrived before has been announced.
    Closed(CloseReason),
}

impl Connection {
    /// The next event, if there is one.
    #[inline]
    pub fn poll_event(&mut self) -> Option<Event> {
        if std::mem::take(&mut self.is_established_event_pending) {
            return Some(Event::Established);
        }
        if !self.is_input_held()
            && let Some(event) = self.streams.poll_event()
        {
            return Some(match event {
                StreamEvent::Readable(id) => Event::Readable(id),
                StreamEvent::Writable(id) => Event::Writable(id),
                StreamEvent::Stopped { id, error_code } => Event::Stopped { id, error_code },
                StreamEvent::Available => Event::StreamsAvailable,
            });
        }
        if !self.is_input_held() && self.datagrams.take_readable_event() {
            return Some(Event::DatagramReadable);
        }
        self.closing
            .as_mut()?
            .unreported_reason
            .take()
            .map(Event::Closed)
    }

    /// While `is_held`, streams and datagrams raise no event, and no datagram can be read. When that
    /// ends, all unread input is announced.
    pub fn set_input_held(&mut self, is_held: bool) {
        if std::mem::replace(&mut self.streams.is_input_held, is_held) && !is_held {
            self.streams.repeat_readable_events();
        }
        self.datagrams.repeat_readable_event();
    }

    /// The latest value of [`Self::set_input_held`].
    #[inline]
    pub fn is_input_held(&self) -> bool {
        self.streams.is_input_held
    }

    /// Opens a stream, or returns `None` at the client's stream limit.
    pub fn open_stream(&mut self, is_bidirectional: bool) -> Option<StreamId> {
        self.streams.open(is_bidirectional)
    }

    /// The next bytes of stream `id`, without consuming them, or its end.
    #[inline]
    pub fn peek(&mut self, id: StreamId) -> Incoming<'_> {
        self.streams.peek(id)
    }

    /// Consumes the first `length` bytes that [`Self::peek`] returned.
    #[inline]
    pub fn consume(&mut self, id: StreamId, length: usize, buffers: &mut BufferPool) {
        self.streams.consume(id, length, buffers);
    }

    /// Discards what arrives on stream `id`, and sends STOP_SENDING.
    pub fn stop(&mut self, id: StreamId, error_code: u64, buffers: &mut BufferPool) {
        self.streams.stop(id, error_code, buffers);
    }

    /// How many bytes, up to `length`, [`Self::write`] would accept now. If they are fewer,
    /// [`Event::Writable`] follows.
    #[inline]
    pub fn reserve(&mut self, id: StreamId, length: usize) -> Result<usize, StreamError> {
        self.streams.reserve(id, length)
    }

    /// The bytes that the stream `id` keeps until the client acknowledges them.
    pub fn count_unacknowledged_bytes(&self, id: StreamId) -> usize {
        self.streams.count_unacknowledged_bytes(id)
    }

    /// Queues a prefix of `bytes` and returns its length. If that is not all of them,
    /// [`Event::Writable`] follows.
    #[inline]
    pub fn write(
        &mut self,
        id: StreamId,
        bytes: &[u8],
        buffers: &mut BufferPool,
    ) -> Result<usize, StreamError> {
        self.streams.write(id, bytes, buffers)
    }

    /// Ends the sending side of stream `id` after the bytes already written.
    pub fn finish(&mut self, id: StreamId) {
        self.streams.finish(id);
    }

    /// Abandons the sending side of stream `id`, and sends RESET_STREAM.
    pub fn reset(&mut self, id: StreamId, error_code: u64, buffers: &mut BufferPool) {
        self.streams.reset(id, error_code, buffers);
    }

    /// Sends stream `id` before all streams of a lower `priority`.
    pub fn set_priority(&mut self, id: StreamId, priority: i8) {
        self.streams.set_priority(id, priority);
    }

    /// The streams that are open in either direction.
    pub fn list_streams(&self) -> Vec<StreamId> {
        self.streams.list_ids()
    }

    /// Whether the client has yet to acknowledge the end or the reset of stream `id`.
    pub fn is_sending(&self, id: StreamId) -> bool {
        self.streams.is_sending(id)
    }

    /// The oldest unread datagram.
    #[inline]
    pub fn peek_datagram(&self) -> Option<&[u8]> {
        self.datagrams.peek().filter(|_| !self.is_input_held())
    }

    /// Removes the datagram that [`Self::peek_datagram`] returned.
    #[inline]
    pub fn pop_datagram(&mut self, buffers: &mut BufferPool) {
        self.datagrams.pop(buffers);
    }

    /// The longest datagram that fits the path and the client's limit, or `None` if the client
    /// accepts no datagrams.
    #[inline]
    pub fn max_datagram_size(&self) -> Option<usize> {
        let packet_space = self.recovery.mtu()
            - PacketDraft::MAX_SHORT_OVERHEAD
            - self.paths.active.remote_id.len();
        let frame_size = packet_space.min(self.datagrams.frame_limits.peer.into());
        frame_size.checked_sub(1 + get_varint_length(frame_size as u64))
    }

    /// [`Self::send_datagram_with_expiry`] with [`DatagramExpiry::Never`], which needs no clock.
    pub fn send_datagram(
        &mut self,
        parts: &[&[u8]],
        buffers: &mut BufferPool,
    ) -> Result<(), DatagramError> {
        self.send_datagram_with_expiry(
            buffers.last_activity_at,
            parts,
            DatagramExpiry::Never,
            buffers,
        )
    }

    /// Queues one datagram, the concatenation of `parts`. A full queue drops its oldest datagram.
    #[inline]
    pub fn send_datagram_with_expiry(
        &mut self,
        now: Instant,
        parts: &[&[u8]],
        expiry: DatagramExpiry,
        buffers: &mut BufferPool,
    ) -> Result<(), DatagramError> {
        let limit = self.max_datagram_size().ok_or(DatagramError::Unsupported)?;
        let length = parts.iter().map(|part| part.len()).sum();
        if length > limit {
            return Err(DatagramError::TooLong { length, limit });
        }
        let overhead = self.recovery.mtu() - limit;
        self.recovery.record_datagram_need(length + overhead);
        self.datagrams.send(now, parts, expiry, buffers);
        Ok(())
    }

    /// Whether a datagram of `length` bytes fits in the queue without dropping another.
    #[inline]
    pub fn has_datagram_capacity(&self, length: usize) -> bool {
        self.datagrams.has_send_capacity(length)
    }

    /// The negotiated ALPN protocol. It is empty during the handshake.
    pub fn protocol(&self) -> &[u8] {
        &self.control.session.protocol
    }

    /// The server name that the client sent.
    pub fn server_name(&self) -> Option<&str> {
        self.control.session.server_name.as_deref()
    }

    /// The client's verified end-entity certificate, in DER.
    pub fn client_certificate(&self) -> Option<&[u8]> {
        self.control.session.client_certificate.as_deref()
    }

    /// The client's address on the active path.
    #[inline]
    pub fn client_address(&self) -> SocketAddr {
        self.paths.active.address
    }

    /// The smoothed round-trip time.
    pub fn round_trip_time(&self) -> Duration {
        self.recovery.rtt()
    }

    /// The measurements of the active path, and the state of the datagram queue.
    pub fn path_statistics(&self, now: Instant) -> PathStatistics {
        let mut statistics = self.recovery.path_statistics();
        self.datagrams
            .fill_statistics(now, self.recovery.get_round_trip(), &mut statistics);
        statistics
    }

    /// The largest UDP payload that is known to fit the path.
    pub fn path_mtu(&self) -> usize {
        self.recovery.mtu()
    }

    /// The number of key updates so far, by either side.
    pub fn key_generation(&self) -> u64 {
        self.keys.as_ref().map_or(0, |keys| keys.generation())
    }
}
