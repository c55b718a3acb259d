//! Presents the requests for one connector to the gateway as a connection, with a stream for each.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{
    Connection, ConnectionKey, DatagramError, Direction, Incoming, ServerId, StreamError, StreamId,
};
use quic_handoff_http3::Requests;
use quic_handoff_http3::http::StatusCode;
use rustc_hash::FxHashMap;

use super::request::ProxiedRequest;
use crate::protocol::ErrorCode;

pub(super) struct SessionView<'a, 'b> {
    pub key: ConnectionKey,
    pub deadline: Option<Duration>,
    /// The gateway has ended the session. The client's connection stays.
    pub is_ended: bool,
    pub proxied: &'a mut FxHashMap<u64, ProxiedRequest>,
    pub requests: &'a mut Requests<'b>,
    /// The streams whose requests may have ended.
    pub ending_streams: &'a mut Vec<StreamId>,
}

impl Connection for SessionView<'_, '_> {
    fn key(&self) -> ConnectionKey {
        self.key
    }

    fn epoch(&self) -> u64 {
        self.requests.connection().epoch()
    }

    fn server_id(&self) -> ServerId {
        self.requests.connection().server_id()
    }

    fn client_address(&self) -> SocketAddr {
        self.requests.connection().client_address()
    }

    fn protocol(&self) -> &[u8] {
        self.requests.connection().protocol()
    }

    fn server_name(&self) -> Option<&str> {
        self.requests.connection().server_name()
    }

    fn client_certificate(&self) -> Option<&[u8]> {
        self.requests.connection().client_certificate()
    }

    fn round_trip_time(&self) -> Duration {
        self.requests.connection().round_trip_time()
    }

    fn age(&self) -> Duration {
        self.requests.connection().age()
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.deadline = deadline;
    }

    fn peek(&mut self, stream: StreamId) -> Incoming<'_> {
        let Some(request) = self.proxied.get_mut(&stream.0) else {
            return Incoming::Closed;
        };
        let next = request.peek(self.requests, stream);
        if matches!(next, Incoming::Finished | Incoming::Reset(_)) {
            self.ending_streams.push(stream);
        }
        next
    }

    fn consume(&mut self, stream: StreamId, length: usize) {
        if let Some(request) = self.proxied.get_mut(&stream.0) {
            request.consume(self.requests, stream, length);
        }
    }

    fn stop(&mut self, stream: StreamId, _error_code: u64) {
        if let Some(request) = self.proxied.get_mut(&stream.0) {
            request.close_input();
            self.requests.discard_body(stream);
            self.ending_streams.push(stream);
        }
    }

    fn open_stream(&mut self, _direction: Direction) -> Option<StreamId> {
        None
    }

    fn reserve(&mut self, _stream: StreamId, _length: usize) -> Result<usize, StreamError> {
        unreachable!("the gateway writes without a reservation")
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError> {
        let length = self.requests.write_frames(stream, bytes)?;
        if let Some(request) = self.proxied.get_mut(&stream.0) {
            request.has_response |= length > 0;
        }
        Ok(length)
    }

    fn count_unacknowledged_bytes(&self, stream: StreamId) -> usize {
        (self.requests.connection()).count_unacknowledged_bytes(stream)
    }

    fn finish(&mut self, stream: StreamId) {
        self.requests.finish(stream);
        self.ending_streams.push(stream);
    }

    fn reset(&mut self, stream: StreamId, _error_code: u64) {
        if let Some(request) = self.proxied.remove(&stream.0) {
            request.fail(self.requests, stream, StatusCode::BAD_GATEWAY);
        }
    }

    fn max_datagram_size(&self) -> Option<usize> {
        None
    }

    fn send_datagram(&mut self, _parts: &[&[u8]]) -> Result<(), DatagramError> {
        Err(DatagramError::Unsupported)
    }

    fn close(&mut self, error_code: u64, _reason: &str) {
        let status = match error_code == ErrorCode::ConnectorCordoned.to_u64() {
            true => StatusCode::SERVICE_UNAVAILABLE,
            false => StatusCode::BAD_GATEWAY,
        };
        for (id, request) in (self.proxied).extract_if(|_, it| it.session_key == self.key) {
            request.fail(self.requests, StreamId(id), status);
        }
        self.is_ended = true;
    }

    fn is_closed(&self) -> bool {
        self.requests.connection().is_closed()
    }
}
