//! The application's view of a running connection.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{
    self as application, Address, DatagramError, DatagramExpiry, Direction, GroupError, Incoming,
    MessageId, PathStatistics, Shutdown, StreamError,
};
use quic_handoff_transport::{self as transport, BufferPool};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, StreamId};

use super::metadata::Metadata;
use super::requests::Requests;
use crate::replication::{Effect, Log};

pub(crate) struct ConnectionHandle<'a> {
    pub(super) now: Instant,
    pub(super) server_id: ServerId,
    pub(crate) metadata: &'a mut Metadata,
    pub(crate) transport: &'a mut transport::LazyConnection,
    pub(super) buffers: &'a mut BufferPool,
    pub(super) requests: &'a mut Requests,
    pub(super) log: &'a mut Log,
    /// Whether the running callback has declared that it changes no saved state.
    pub(super) is_stateless: bool,
}

impl ConnectionHandle<'_> {
    /// Runs a callback of the application, and notes its changes for the replication log. The
    /// application reaches an established connection in no other way.
    #[inline]
    pub(super) fn run_callback(&mut self, callback: impl FnOnce(&mut Self)) {
        let timer = self.metadata.application_timer;
        callback(self);
        let (key, is_stateless) = (self.metadata.key, std::mem::take(&mut self.is_stateless));
        // A layer's state follows the streams, also in a callback that its application calls stateless.
        if let Some(protection) = &mut self.metadata.protection
            && (!is_stateless
                || self.metadata.application_timer != timer
                || self.transport.has_durable_change(&protection.transport))
        {
            self.log.record_state_change(key, protection);
        }
    }
}

impl application::Connection for ConnectionHandle<'_> {
    fn key(&self) -> ConnectionKey {
        self.metadata.key
    }

    fn epoch(&self) -> u64 {
        self.metadata.epoch
    }

    fn server_id(&self) -> ServerId {
        self.server_id
    }

    fn client_address(&self) -> SocketAddr {
        self.transport.client_address()
    }

    fn protocol(&self) -> &[u8] {
        self.transport.protocol()
    }

    fn server_name(&self) -> Option<&str> {
        self.transport.server_name()
    }

    fn client_certificate(&self) -> Option<&[u8]> {
        self.transport.client_certificate()
    }

    fn hold_input(&mut self) {
        self.transport.set_input_held(true);
    }

    fn is_input_held(&self) -> bool {
        self.transport.is_input_held()
    }

    fn admit(&mut self) {
        self.transport.set_input_held(false);
    }

    fn is_preparing_freeze(&self) -> bool {
        self.metadata.is_preparing_freeze
    }

    fn mark_stateless(&mut self) {
        self.is_stateless = true;
    }

    fn has_standby(&self) -> bool {
        self.log.is_open()
    }

    fn request_commit(&mut self) {
        if let Some(protection) = &mut self.metadata.protection {
            self.log.record_state_change(self.metadata.key, protection);
        }
        self.log.hold_effect(Effect::Notice(self.metadata.key));
    }

    fn round_trip_time(&self) -> Duration {
        self.transport.round_trip_time()
    }

    fn path_statistics(&self) -> PathStatistics {
        self.transport.path_statistics(self.now)
    }

    fn age(&self) -> Duration {
        self.metadata.compute_age(self.now)
    }

    fn set_timer(&mut self, deadline: Option<Duration>) {
        self.metadata.set_application_timer(self.now, deadline);
    }

    fn timer(&self) -> Option<Duration> {
        let timer = self.metadata.application_timer;
        (timer != Instant::NEVER).then(|| self.age() + (timer - self.now))
    }

    fn peek(&mut self, stream: StreamId) -> Incoming<'_> {
        self.transport.peek(stream)
    }

    fn consume(&mut self, stream: StreamId, length: usize) {
        self.transport.consume(stream, length, self.buffers);
    }

    fn stop(&mut self, stream: StreamId, error_code: u64) {
        self.transport.stop(stream, error_code, self.buffers);
    }

    fn open_stream(&mut self, direction: Direction) -> Option<StreamId> {
        (self.transport).open_stream(direction == Direction::Bidirectional)
    }

    fn reserve(&mut self, stream: StreamId, length: usize) -> Result<usize, StreamError> {
        self.transport.reserve(stream, length)
    }

    fn write(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError> {
        self.transport.write(stream, bytes, self.buffers)
    }

    fn count_unacknowledged_bytes(&self, stream: StreamId) -> usize {
        self.transport.count_unacknowledged_bytes(stream)
    }

    fn finish(&mut self, stream: StreamId) {
        self.transport.finish(stream);
    }

    fn reset(&mut self, stream: StreamId, error_code: u64) {
        self.transport.reset(stream, error_code, self.buffers);
    }

    fn set_priority(&mut self, stream: StreamId, priority: i8) {
        self.transport.set_priority(stream, priority);
    }

    fn max_datagram_size(&self) -> Option<usize> {
        self.transport.max_datagram_size()
    }

    fn send_datagram(&mut self, parts: &[&[u8]]) -> Result<(), DatagramError> {
        self.send_datagram_with_expiry(parts, DatagramExpiry::default())
    }

    fn send_datagram_with_expiry(
        &mut self,
        parts: &[&[u8]],
        expiry: DatagramExpiry,
    ) -> Result<(), DatagramError> {
        (self.transport).send_datagram_with_expiry(self.now, parts, expiry, self.buffers)
    }

    fn has_datagram_capacity(&self, length: usize) -> bool {
        self.transport.has_datagram_capacity(length)
    }

    fn join_group(&mut self, name: &str) -> Result<(), GroupError> {
        self.requests.join_group(self.metadata.key, name)
    }

    fn leave_group(&mut self) {
        self.requests.leave_group(self.metadata.key);
    }

    fn send_to_group(&mut self, parts: &[&[u8]]) {
        self.requests.send_to_group(self.metadata.key, parts);
    }

    fn send_message(
        &mut self,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        self.requests.send_message(self.now, address, message)
    }

    fn close(&mut self, error_code: u64, reason: &str) {
        self.metadata.is_input_discarded = true;
        self.transport.close(self.now, error_code, reason);
    }

    fn is_closed(&self) -> bool {
        self.transport.is_closed() || self.metadata.close_state.is_some()
    }

    fn shut_down(&mut self, shutdown: Shutdown, error_code: u64, reason: &str) {
        self.metadata.is_input_discarded |= !shutdown.keeps_input;
        if !self.transport.is_closed() {
            (self.metadata).delay_close(self.now, shutdown, error_code, reason);
        }
    }

    fn ignore_session_resets(
        &mut self,
        session_stream: Option<StreamId>,
        error_codes: &'static [u64],
    ) {
        self.transport
            .ignore_session_resets(session_stream, error_codes);
    }

    fn list_streams(&self) -> Vec<StreamId> {
        self.transport.list_streams()
    }
}
