//! Presents an open WebTransport session as a [`Connection`].

use std::net::SocketAddr;
use std::time::Duration;

use h3::proto::varint::VarInt;
use quic_handoff_application::{
    Address, Connection, ConnectionKey, DatagramError, DatagramExpiry, Direction, GroupError,
    Incoming, MessageId, PathStatistics, ServerId, StreamError, StreamId,
};
use quic_handoff_http3::{Endpoint, encode_integers};
use smallvec::SmallVec;

use crate::error_code::{decode_stream_error, encode_stream_error};
use crate::state::{Admission, SYNTAX, WebTransportSession};

/// It ignores `stop` and `reset` for the layer's own streams, whose end would close the connection.
pub(crate) struct SessionHandle<'a, 'b> {
    pub(crate) session: &'a mut WebTransportSession,
    pub(crate) endpoint: &'a mut Endpoint,
    pub(crate) connection: &'a mut (dyn Connection + 'b),
}

impl SessionHandle<'_, '_> {
    fn get_session_id(&self) -> u64 {
        self.session.request.id
    }

    /// The prefix of each datagram ([RFC 9297 §2.1](https://www.rfc-editor.org/rfc/rfc9297#section-2.1)).
    fn get_quarter_stream_id(&self) -> VarInt {
        VarInt::from_u64(self.get_session_id() / 4).expect("a quarter of 64 bits has 62")
    }
}

impl Connection for SessionHandle<'_, '_> {
    fn key(&self) -> ConnectionKey {
        self.connection.key()
    }

    fn epoch(&self) -> u64 {
        self.connection.epoch()
    }

    fn server_id(&self) -> ServerId {
        self.connection.server_id()
    }

    fn client_address(&self) -> SocketAddr {
        self.connection.client_address()
    }

    fn protocol(&self) -> &[u8] {
        self.connection.protocol()
    }

    fn server_name(&self) -> Option<&str> {
        self.connection.server_name()
    }

    fn client_certificate(&self) -> Option<&[u8]> {
        self.connection.client_certificate()
    }

    fn request_path(&self) -> Option<&str> {
        Some(&self.session.request.path)
    }

    fn origin(&self) -> Option<&str> {
        self.session.request.origin.as_deref()
    }

    fn defer_admission(&mut self) {
        if self.session.admission == Admission::Pending {
            self.session.admission = Admission::Deferred;
        }
    }

    fn hold_input(&mut self) {
        self.defer_admission();
        self.connection.hold_input();
    }

    fn mark_stateless(&mut self) {
        self.connection.mark_stateless();
    }

    fn has_standby(&self) -> bool {
        self.connection.has_standby()
    }

    fn request_commit(&mut self) {
        self.connection.request_commit();
    }

    fn is_preparing_freeze(&self) -> bool {
        self.connection.is_preparing_freeze()
    }

    fn is_input_held(&self) -> bool {
        self.connection.is_input_held()
    }

    fn admit(&mut self) {
        self.connection.admit();
        self.session.admit(self.endpoint, self.connection);
    }

    fn round_trip_time(&self) -> Duration {
        self.connection.round_trip_time()
    }

    fn path_statistics(&self) -> PathStatistics {
        self.connection.path_statistics()
    }

    fn age(&self) -> Duration {
        self.connection.age()
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.endpoint.set_session_timer(self.connection, deadline);
    }

    fn timer(&self) -> Option<Duration> {
        self.endpoint.get_session_timer(self.connection)
    }

    fn peek(&mut self, stream: StreamId) -> Incoming<'_> {
        let end = match self.connection.peek(stream) {
            open @ (Incoming::Data(_) | Incoming::Pending) => return open,
            Incoming::Reset(error_code) => Incoming::Reset(decode_stream_error(error_code)),
            end => end,
        };
        self.session.data_streams.remove(&stream.0);
        end
    }

    fn consume(&mut self, stream: StreamId, length: usize) {
        self.connection.consume(stream, length);
    }

    fn stop(&mut self, stream: StreamId, error_code: u64) {
        if !self.endpoint.has_stream(stream) {
            self.session.data_streams.remove(&stream.0);
            (self.connection).stop(stream, encode_stream_error(error_code));
        }
    }

    fn open_stream(&mut self, direction: Direction) -> Option<StreamId> {
        self.session.admit(self.endpoint, self.connection);
        let stream = self.connection.open_stream(direction)?;
        let signal = match direction {
            Direction::Bidirectional => SYNTAX.stream_signal,
            Direction::Unidirectional => SYNTAX.stream_type,
        };
        let header = encode_integers(&[signal, self.get_session_id()]);
        self.endpoint.output.write(self.connection, stream, &header);
        Some(stream)
    }

    fn reserve(&mut self, stream: StreamId, length: usize) -> Result<usize, StreamError> {
        if self.endpoint.output.is_blocked(stream) {
            return Ok(0);
        }
        self.connection
            .reserve(stream, length)
            .map_err(convert_error)
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError> {
        if self.endpoint.output.is_blocked(stream) {
            return Ok(0);
        }
        self.connection.write(stream, bytes).map_err(convert_error)
    }

    fn count_unacknowledged_bytes(&self, stream: StreamId) -> usize {
        self.connection.count_unacknowledged_bytes(stream)
    }

    fn finish(&mut self, stream: StreamId) {
        self.endpoint.output.finish(self.connection, stream);
    }

    fn reset(&mut self, stream: StreamId, error_code: u64) {
        if !self.endpoint.has_stream(stream) {
            self.endpoint.output.discard(stream);
            (self.connection).reset(stream, encode_stream_error(error_code));
        }
    }

    fn set_priority(&mut self, stream: StreamId, priority: i8) {
        self.connection.set_priority(stream, priority);
    }

    fn max_datagram_size(&self) -> Option<usize> {
        (self.connection.max_datagram_size())
            .filter(|_| self.endpoint.client_accepts_datagrams())?
            .checked_sub(self.get_quarter_stream_id().size())
    }

    fn send_datagram(&mut self, parts: &[&[u8]]) -> Result<(), DatagramError> {
        self.send_datagram_with_expiry(parts, DatagramExpiry::default())
    }

    fn send_datagram_with_expiry(
        &mut self,
        parts: &[&[u8]],
        expiry: DatagramExpiry,
    ) -> Result<(), DatagramError> {
        self.session.admit(self.endpoint, self.connection);
        let limit = self.max_datagram_size().ok_or(DatagramError::Unsupported)?;
        let length = parts.iter().map(|part| part.len()).sum();
        if length > limit {
            return Err(DatagramError::TooLong { length, limit });
        }
        let mut prefix = [0; VarInt::MAX_SIZE];
        let quarter_id = self.get_quarter_stream_id();
        quarter_id.encode(&mut &mut prefix[..]);
        let mut all_parts = SmallVec::<[&[u8]; 8]>::from_elem(&prefix[..quarter_id.size()], 1);
        all_parts.extend_from_slice(parts);
        self.connection
            .send_datagram_with_expiry(&all_parts, expiry)
    }

    fn has_datagram_capacity(&self, length: usize) -> bool {
        (self.connection).has_datagram_capacity(length + VarInt::MAX_SIZE)
    }

    fn join_group(&mut self, name: &str) -> Result<(), GroupError> {
        self.connection.join_group(name)?;
        self.session.has_requested_join = true;
        Ok(())
    }

    fn leave_group(&mut self) {
        self.connection.leave_group();
    }

    fn send_to_group(&mut self, parts: &[&[u8]]) {
        self.connection.send_to_group(parts);
    }

    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        self.connection.send_message(address, message)
    }

    fn close(&mut self, error_code: u64, reason: &str) {
        self.session
            .close(self.endpoint, self.connection, error_code, reason);
    }

    fn is_closed(&self) -> bool {
        self.connection.is_closed()
    }
}

fn convert_error(error: StreamError) -> StreamError {
    match error {
        StreamError::Stopped(error_code) => StreamError::Stopped(decode_stream_error(error_code)),
        StreamError::Closed => StreamError::Closed,
    }
}
