//! Presents an open WebTransport session as a [`Connection`].

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{
    Address, Connection, ConnectionKey, DatagramError, Direction, GroupError, Incoming, MessageId,
    ServerId, StreamError, StreamId,
};
use smallvec::SmallVec;
use wtransport_proto::bytes::{BufferWriter, BytesWriter};
use wtransport_proto::varint::VarInt;

use crate::error_code::{decode_stream_error, encode_stream_error};
use crate::http3::{Admission, Http3};
use crate::input::{frame_type, stream_type};
use crate::output::encode_integers;

pub(crate) struct SessionHandle<'a, 'b> {
    pub(crate) http3: &'a mut Http3,
    pub(crate) connection: &'a mut (dyn Connection + 'b),
}

impl SessionHandle<'_, '_> {
    fn get_session_id(&self) -> u64 {
        self.http3.session.as_ref().map_or(0, |session| session.id)
    }

    /// The prefix of each datagram ([RFC 9297 §2.1](https://www.rfc-editor.org/rfc/rfc9297#section-2.1)).
    fn get_quarter_stream_id(&self) -> VarInt {
        VarInt::try_from_u64(self.get_session_id() / 4).expect("a quarter of 64 bits has 62")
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
        Some(&self.http3.session.as_ref()?.path)
    }

    fn origin(&self) -> Option<&str> {
        self.http3.session.as_ref()?.origin.as_deref()
    }

    fn defer_admission(&mut self) {
        if self.http3.admission == Admission::Pending {
            self.http3.admission = Admission::Deferred;
        }
    }

    fn hold_input(&mut self) {
        self.defer_admission();
        self.connection.hold_input();
    }

    fn is_input_held(&self) -> bool {
        self.connection.is_input_held()
    }

    fn admit(&mut self) {
        self.connection.admit();
        self.http3.admit_session(self.connection);
    }

    fn round_trip_time(&self) -> Duration {
        self.connection.round_trip_time()
    }

    fn age(&self) -> Duration {
        self.connection.age()
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.connection.set_timer(deadline);
    }

    fn peek(&mut self, stream: StreamId) -> Incoming<'_> {
        let end = match self.connection.peek(stream) {
            open @ (Incoming::Data(_) | Incoming::Pending) => return open,
            Incoming::Reset(error_code) => Incoming::Reset(decode_stream_error(error_code)),
            end => end,
        };
        self.http3.data_streams.remove(&stream.0);
        end
    }

    fn consume(&mut self, stream: StreamId, length: usize) {
        self.connection.consume(stream, length);
    }

    fn stop(&mut self, stream: StreamId, error_code: u64) {
        self.http3.data_streams.remove(&stream.0);
        self.connection
            .stop(stream, encode_stream_error(error_code));
    }

    fn open_stream(&mut self, direction: Direction) -> Option<StreamId> {
        self.http3.admit_session(self.connection);
        let stream = self.connection.open_stream(direction)?;
        let signal = match direction {
            Direction::Bidirectional => frame_type::WEBTRANSPORT,
            Direction::Unidirectional => stream_type::WEBTRANSPORT,
        };
        let header = encode_integers(&[signal, self.get_session_id()]);
        self.http3.output.write(self.connection, stream, &header);
        Some(stream)
    }

    fn reserve(&mut self, stream: StreamId, length: usize) -> Result<usize, StreamError> {
        if self.http3.output.is_blocked(stream) {
            return Ok(0);
        }
        self.connection
            .reserve(stream, length)
            .map_err(convert_error)
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError> {
        if self.http3.output.is_blocked(stream) {
            return Ok(0);
        }
        self.connection.write(stream, bytes).map_err(convert_error)
    }

    fn count_unacknowledged_bytes(&self, stream: StreamId) -> usize {
        self.connection.count_unacknowledged_bytes(stream)
    }

    fn finish(&mut self, stream: StreamId) {
        self.http3.output.finish(self.connection, stream);
    }

    fn reset(&mut self, stream: StreamId, error_code: u64) {
        self.http3.output.discard(stream);
        self.connection
            .reset(stream, encode_stream_error(error_code));
    }

    fn set_priority(&mut self, stream: StreamId, priority: i8) {
        self.connection.set_priority(stream, priority);
    }

    fn max_datagram_size(&self) -> Option<usize> {
        (self.connection.max_datagram_size())
            .filter(|_| self.http3.client_accepts_datagrams == Some(true))?
            .checked_sub(self.get_quarter_stream_id().size())
    }

    fn send_datagram(&mut self, parts: &[&[u8]]) -> Result<(), DatagramError> {
        self.http3.admit_session(self.connection);
        let limit = self.max_datagram_size().ok_or(DatagramError::Unsupported)?;
        let length = parts.iter().map(|part| part.len()).sum();
        if length > limit {
            return Err(DatagramError::TooLong { length, limit });
        }
        let mut prefix = [0; VarInt::MAX_SIZE];
        let mut writer = BufferWriter::new(&mut prefix);
        (writer.put_varint(self.get_quarter_stream_id())).expect("the buffer fits any integer");
        let mut all_parts = SmallVec::<[&[u8]; 8]>::from_elem(writer.buffer_written(), 1);
        all_parts.extend_from_slice(parts);
        self.connection.send_datagram(&all_parts)
    }

    fn has_datagram_capacity(&self, length: usize) -> bool {
        (self.connection).has_datagram_capacity(length + VarInt::MAX_SIZE)
    }

    fn join_group(&mut self, name: &str) -> Result<(), GroupError> {
        self.connection.join_group(name)?;
        self.http3.has_requested_join = true;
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
        self.http3
            .close_session(self.connection, error_code, reason);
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
