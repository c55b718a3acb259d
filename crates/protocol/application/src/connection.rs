use std::net::SocketAddr;
use std::time::Duration;

use crate::{
    Address, ConnectionKey, DatagramError, DatagramExpiry, GroupError, Incoming, MessageId,
    PathStatistics, ServerId, StreamError, StreamId,
};

/// A running connection, as the application sees it.
pub trait Connection {
    /// The connection's identity, which is the same on every node.
    fn key(&self) -> ConnectionKey;

    /// The ownership epoch. It starts at 0 and is higher on each later owner, so it can fence a
    /// resource outside the node.
    fn epoch(&self) -> u64;

    /// The node that is running the connection.
    fn server_id(&self) -> ServerId;

    /// The client's current address.
    fn client_address(&self) -> SocketAddr;

    /// The negotiated ALPN protocol.
    fn protocol(&self) -> &[u8];

    /// The server name that the client sent in the handshake.
    fn server_name(&self) -> Option<&str>;

    /// The client's verified end-entity certificate, in DER.
    fn client_certificate(&self) -> Option<&[u8]>;

    /// The path and query of the request that opened a WebTransport session. It is `None` for a
    /// native QUIC client.
    fn request_path(&self) -> Option<&str> {
        None
    }

    /// The `Origin` header of the request that opened a WebTransport session.
    fn origin(&self) -> Option<&str> {
        None
    }

    /// Delays the answer to a WebTransport request until [`admit`](Self::admit), which sends status
    /// 200, or [`close`](Self::close), which sends 403. Call it in
    /// [`Application::accept`](crate::Application::accept). The connection does not move meanwhile,
    /// unless it has called [`join_group`](Self::join_group).
    /// A native client gets no answer, so for it this has no effect.
    fn defer_admission(&mut self) {}

    /// Withholds all stream and datagram events until [`admit`](Self::admit), as a connection that
    /// waits for an authentication result needs. [`close`](Self::close) refuses the client instead.
    ///
    /// The input stays in the connection, within its limits, and the timer still fires. A native
    /// connection can move meanwhile. For WebTransport it implies
    /// [`defer_admission`](Self::defer_admission).
    fn hold_input(&mut self) {}

    /// Whether [`hold_input`](Self::hold_input) is in force.
    fn is_input_held(&self) -> bool {
        false
    }

    /// Ends the wait of [`hold_input`](Self::hold_input) and
    /// [`defer_admission`](Self::defer_admission). Opening a stream or sending a datagram ends the
    /// latter too.
    fn admit(&mut self) {}

    /// Whether the connection is between [`prepare_freeze`](crate::Application::prepare_freeze) and
    /// [`cancel_freeze`](crate::Application::cancel_freeze). It is `false` after a move.
    fn is_preparing_freeze(&self) -> bool {
        false
    }

    /// The smoothed round-trip time.
    fn round_trip_time(&self) -> Duration;

    /// The round trip, loss and congestion window of the client's path, and the datagram queue.
    fn path_statistics(&self) -> PathStatistics {
        let mut statistics = PathStatistics::default();
        statistics.round_trip_time = self.round_trip_time();
        statistics
    }

    /// The time since the connection began. This clock moves with the connection, so its readings
    /// can be saved as they are.
    fn age(&self) -> Duration;

    /// Sets the connection's one timer to fire when [`age`](Self::age) reaches `deadline`, or
    /// clears it. The timer moves with the connection.
    fn set_timer(&mut self, deadline: Option<Duration>);

    /// The deadline of [`set_timer`](Self::set_timer), until it has fired.
    fn timer(&self) -> Option<Duration> {
        None
    }

    /// The next bytes of `stream`, without consuming them, or its end.
    ///
    /// Unconsumed bytes stay in the connection, move with it, and hold back the client through
    /// flow control. An end is reported once; after it the result is [`Incoming::Closed`].
    fn peek(&mut self, stream: StreamId) -> Incoming<'_>;

    /// Consumes the first `length` bytes that [`peek`](Self::peek) returned.
    fn consume(&mut self, stream: StreamId, length: usize);

    /// Discards what arrives on `stream`, and asks the client to stop sending with `error_code`.
    fn stop(&mut self, stream: StreamId, error_code: u64);

    /// Opens a stream. At the client's stream limit it returns `None`, and
    /// [`Event::StreamsAvailable`](crate::Event::StreamsAvailable) follows when the limit rises.
    fn open_stream(&mut self, direction: Direction) -> Option<StreamId>;

    /// How many bytes, up to `length`, [`write`](Self::write) would accept now. If that is less
    /// than `length`, [`Event::Writable`](crate::Event::Writable) follows when there is more room.
    fn reserve(&mut self, stream: StreamId, length: usize) -> Result<usize, StreamError>;

    /// Queues a prefix of `bytes` and returns its length. If that is less than all of them,
    /// [`Event::Writable`](crate::Event::Writable) follows when there is more room.
    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError>;

    /// The bytes written to `stream` from the first one that the client has not acknowledged. A
    /// [`reset`](Self::reset) would discard them.
    fn count_unacknowledged_bytes(&self, _stream: StreamId) -> usize {
        0
    }

    /// Ends the sending side of `stream` after the bytes already written.
    fn finish(&mut self, stream: StreamId);

    /// Abandons the sending side of `stream` with `error_code`.
    fn reset(&mut self, stream: StreamId, error_code: u64);

    /// Sends `stream` before all streams of a lower `priority`. Streams of one priority take turns,
    /// and the default is 0. The priority moves with the connection.
    fn set_priority(&mut self, _stream: StreamId, _priority: i8) {}

    /// The longest datagram that fits the path, or `None` if the client accepts no datagrams.
    fn max_datagram_size(&self) -> Option<usize>;

    /// Queues one unreliable datagram, the concatenation of `parts`. It expires
    /// [on a path that is too slow](DatagramExpiry::OnSlowPath).
    fn send_datagram(&mut self, parts: &[&[u8]]) -> Result<(), DatagramError>;

    /// Like [`send_datagram`](Self::send_datagram), with another `expiry`.
    fn send_datagram_with_expiry(
        &mut self,
        parts: &[&[u8]],
        _expiry: DatagramExpiry,
    ) -> Result<(), DatagramError> {
        self.send_datagram(parts)
    }

    /// Whether [`send_datagram`](Self::send_datagram) can queue `length` bytes without dropping an
    /// earlier datagram.
    fn has_datagram_capacity(&self, _length: usize) -> bool {
        true
    }

    /// Leaves any group, and joins the [`Group`](crate::Group) `name`, which is created if no node
    /// holds it. The connection moves to the group's worker. Within 5 s it gets
    /// [`Notice::Joined`](crate::Notice::Joined) or [`JoinFailed`](crate::Notice::JoinFailed).
    ///
    /// This and the next two methods take effect in order, after the current callback.
    fn join_group(&mut self, _name: &str) -> Result<(), GroupError> {
        Err(GroupError::Unsupported)
    }

    /// Leaves the group, which [`Notice::Left`](crate::Notice::Left) confirms, or cancels a join.
    fn leave_group(&mut self) {}

    /// Passes the concatenation of `parts` to the connection's group, exactly once. Outside a group,
    /// and until a join has succeeded, it does nothing.
    fn send_to_group(&mut self, _parts: &[&[u8]]) {}

    /// Sends `message` to a connection or group on any worker of the site.
    ///
    /// It is handled at most once, and follows a receiver that moves. Messages from one worker to
    /// one address are handled in order, except those whose delivery is unknown. Within 5 s,
    /// [`Application::handle_delivery`](crate::Application::handle_delivery) reports the result.
    fn send_message(
        &mut self,
        _address: Address<'_>,
        _message: &[u8],
    ) -> Result<MessageId, GroupError> {
        Err(GroupError::Unsupported)
    }

    /// Closes the connection. Stream bytes that the client has not received are discarded, and so
    /// is unread input.
    fn close(&mut self, error_code: u64, reason: &str);

    /// Whether the connection has ended.
    ///
    /// Unless [`close`](Self::close) or a panic ended it, the application keeps it until it has read
    /// or [stopped](Self::stop) each stream, because the client may hold the acknowledgment of those
    /// bytes. Events, the timer and handoffs go on meanwhile. Output goes nowhere, and a stream that
    /// is short of room gets [`Event::Stopped`](crate::Event::Stopped).
    fn is_closed(&self) -> bool {
        false
    }

    /// Declares that the running callback changes nothing that is [saved](crate::Application::save).
    /// With `[replication]`, the datagrams that it sends then need not wait for the standby.
    fn mark_stateless(&mut self) {}

    /// Asks for [`Notice::Committed`](crate::Notice::Committed) once the standby has the state after
    /// the running callback, or at once if there is none. Start an effect outside the node only then.
    /// A handoff or a takeover can replace the notice with [`activate`](crate::Application::activate),
    /// so ask again there, and make the effect idempotent.
    fn request_commit(&mut self) {}

    /// Whether the worker has a standby, so that [`request_commit`](Self::request_commit) has to wait.
    fn has_standby(&self) -> bool {
        false
    }

    /// For a protocol layer: closes the connection in the way that `shutdown` says. It counts as
    /// [closed](Self::is_closed) at once, but packets and events go on until then.
    fn shut_down(&mut self, _shutdown: Shutdown, error_code: u64, reason: &str) {
        self.close(error_code, reason);
    }

    /// For a protocol layer whose client resets every stream when it closes a session. Such a reset
    /// leaves its stream unfinished, with its unread bytes. It is one with a code in `error_codes`, or
    /// any once the client has ended `session_stream` or that is `None`. Call it again in `activate`.
    fn ignore_session_resets(
        &mut self,
        _session_stream: Option<StreamId>,
        _error_codes: &'static [u64],
    ) {
    }

    /// For a protocol layer: the streams that are open in either direction.
    fn list_streams(&self) -> Vec<StreamId> {
        Vec::new()
    }
}

/// When [`Connection::shut_down`] closes the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shutdown {
    /// A stream whose end the client must acknowledge first. The wait for that is at most 5 s.
    pub final_stream: Option<StreamId>,
    /// The time from then until the close.
    pub delay: Duration,
    /// Whether the application still reads what has arrived, as after a close by the client.
    pub keeps_input: bool,
}

/// Who sends on a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// Both sides.
    Bidirectional,
    /// Only the side that opened it.
    Unidirectional,
}
