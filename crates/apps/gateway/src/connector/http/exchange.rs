//! One request and its response, between a channel and a connection of the pool.

use std::convert::Infallible;
use std::io::ErrorKind;

use quic_handoff_application::{ConnectionKey, Instant};
use quic_handoff_http3::http::StatusCode;
use serde::{Deserialize, Serialize};

use super::pool::{BackendConnection, Pool};
use super::response::{Cause, ResponseParser};
use super::{Failures, Resources};
use crate::config::is_allowed;
use crate::connector::{Backend, BackendStream, SocketId, state};
use crate::protocol::{
    Confirmation, ErrorCode, Frame, Output, Pipe, RequestOptions, encode_error_response,
};

/// The request is written from a buffer of this size. One that fits can be written again.
const REQUEST_BUFFER_SIZE: usize = 32 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct Exchange {
    pub number: u64,
    #[serde(with = "crate::protocol::whole_pipe")]
    pub pipe: Pipe,
    /// The connector will call [`transfer`](Self::transfer) in a flush.
    pub is_scheduled: bool,
    options: Option<RequestOptions>,
    /// The number of its connection in the pool.
    connection: Option<u64>,
    #[serde(with = "serde_bytes")]
    request: Vec<u8>,
    /// Where the bytes for the backend start in `request`, and how far they have been written.
    start_index: usize,
    written_index: usize,
    /// `request` has all of the request so far, and the backend has sent nothing.
    is_repeatable: bool,
    /// The backend gets no more of the request.
    is_request_abandoned: bool,
    /// The backend's connection has reported a reset, so the end of its bytes is no FIN.
    is_reset: bool,
    parser: ResponseParser,
    /// The response has failed after its head.
    is_truncated: bool,
    is_stop_sent: bool,
    is_reset_sent: bool,
    /// The first timeout check since the latest progress.
    #[serde(with = "state::instant")]
    waiting_since: Instant,
    /// Until the first timeout check, the request's end is confirmed only with the response, which saves a frame.
    is_confirmation_due: bool,
}

enum Failure {
    /// The backend had closed a reused connection before the request reached it.
    ClosedBeforeRequest,
    Timeout,
    Other(Cause),
}

impl Exchange {
    pub fn new(number: u64) -> Self {
        Self {
            number,
            pipe: Pipe::default(),
            is_scheduled: false,
            options: None,
            connection: None,
            request: Vec::new(),
            start_index: 0,
            written_index: 0,
            is_repeatable: true,
            is_request_abandoned: false,
            is_reset: false,
            parser: ResponseParser::default(),
            is_truncated: false,
            is_stop_sent: false,
            is_reset_sent: false,
            waiting_since: Instant::NEVER,
            is_confirmation_due: false,
        }
    }

    /// Repeats the unconfirmed output and the failures, for a new attachment.
    pub fn rewind(&mut self) {
        self.pipe.rewind();
        (self.is_stop_sent, self.is_reset_sent) = (false, false);
    }

    fn has_response_ended(&self) -> bool {
        self.pipe.is_finished() || self.is_truncated
    }

    /// Moves as many bytes as possible between the pipe and the backend, in both directions.
    pub fn transfer<B: Backend>(&mut self, id: SocketId, resources: &mut Resources<'_, B>) {
        let mut result = self.try_transfer(id, resources, true);
        if let Err(Failure::ClosedBeforeRequest) = result {
            self.connection
                .take()
                .into_iter()
                .for_each(|it| resources.pool.reset(it));
            (self.written_index, self.is_request_abandoned) = (self.start_index, false);
            result = self.try_transfer(id, resources, false);
        }
        if let Err(failure) = result {
            self.fail(resources.pool, resources.failures, failure);
        }
    }

    fn try_transfer<B: Backend>(
        &mut self,
        id: SocketId,
        resources: &mut Resources<'_, B>,
        may_reuse: bool,
    ) -> Result<(), Failure> {
        if self.connection.is_none() && self.has_response_ended() {
            return Ok(());
        }
        let Some(options) = self.read_options()? else {
            return Ok(());
        };
        let Resources { pool, backend, .. } = resources;
        let number = match self.connection {
            Some(number) => number,
            None if !is_allowed(resources.allowed_backends, options.backend) => {
                return Err(Failure::Other("the backend is not in allowed_backends"));
            }
            None => match may_reuse
                .then(|| pool.take_idle(options.backend, id))
                .flatten()
            {
                Some(number) => number,
                None => (pool.connect(*backend, options.backend, id))
                    .or(Err(Failure::Other("no socket could be opened")))?,
            },
        };
        self.connection = Some(number);
        let connection = pool
            .get_mut(number)
            .ok_or(Failure::Other("its socket is lost"))?;
        if !self.complete_connect(connection)? {
            return Ok(());
        }
        self.write_request(connection);
        let buffers = (&mut *resources.buffer, &mut *resources.frames);
        self.read_response(connection, options, resources.window_size, buffers)?;
        if self.parser.is_complete() {
            self.pipe.finish();
            self.release_connection(pool, number, options);
        }
        Ok(())
    }

    fn fill_request_buffer(&mut self) {
        let Ok(_) = self.pipe.deliver_bytes(|bytes| {
            let length = bytes
                .len()
                .min(REQUEST_BUFFER_SIZE.saturating_sub(self.request.len()));
            self.request.extend_from_slice(&bytes[..length]);
            Ok::<_, Infallible>(length)
        });
    }

    fn read_options(&mut self) -> Result<Option<RequestOptions>, Failure> {
        if self.options.is_none() {
            self.fill_request_buffer();
            if let Some((options, length)) = RequestOptions::decode(&self.request) {
                let cause = "the node's request options are invalid";
                self.options = Some(options.or(Err(Failure::Other(cause)))?);
                (self.start_index, self.written_index) = (length, length);
            }
        }
        Ok(self.options)
    }

    /// Returns whether the connection is established.
    fn complete_connect<S: BackendStream>(
        &mut self,
        connection: &mut BackendConnection<S>,
    ) -> Result<bool, Failure> {
        if !connection.is_connected && connection.readiness.is_writable {
            match (connection.stream.as_mut().and_then(S::complete_connect)).map(|it| it.kind()) {
                None => connection.is_connected = true,
                Some(ErrorKind::TimedOut) => return Err(Failure::Timeout),
                Some(_) => return Err(Failure::Other("the backend refused the connection")),
            }
        }
        Ok(connection.is_connected)
    }

    fn write_request<S: BackendStream>(&mut self, connection: &mut BackendConnection<S>) {
        while let Some(stream) = connection
            .stream
            .as_mut()
            .filter(|_| !self.is_request_abandoned)
        {
            if self.written_index == self.request.len() {
                if self.pipe.count_undelivered_bytes() == 0 {
                    let Ok(_) = self.pipe.deliver(|_| Ok::<_, Infallible>(0));
                    return;
                }
                if !self.is_repeatable || self.request.len() >= REQUEST_BUFFER_SIZE {
                    self.request.clear();
                    (self.written_index, self.is_repeatable) = (0, false);
                }
            }
            self.fill_request_buffer();
            if !connection.readiness.is_writable {
                return;
            }
            match stream.write(&self.request[self.written_index..]) {
                Ok(length) => {
                    self.written_index += length;
                    self.waiting_since = Instant::NEVER;
                    connection.readiness.is_writable = self.written_index == self.request.len();
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    connection.readiness.is_writable = false;
                }
                // The backend may have answered before it closed. EPIPE follows its FIN, and a reset before
                // the first byte is as good.
                Err(error) => {
                    self.is_request_abandoned = true;
                    self.is_reset = error.kind() != ErrorKind::BrokenPipe
                        && !(connection.is_reused
                            && self.is_repeatable
                            && self.written_index == self.start_index);
                    (
                        connection.readiness.is_readable,
                        connection.readiness.is_closed,
                    ) = (true, true);
                }
            }
        }
    }

    fn read_response<S: BackendStream>(
        &mut self,
        connection: &mut BackendConnection<S>,
        options: RequestOptions,
        window_size: usize,
        (buffer, frames): (&mut [u8], &mut Vec<u8>),
    ) -> Result<(), Failure> {
        while let Some(stream) = &mut connection.stream
            && connection.readiness.is_readable
            && !self.parser.is_complete()
            && self.pipe.count_unconfirmed_bytes() < window_size
        {
            let capacity = buffer
                .len()
                .min(window_size - self.pipe.count_unconfirmed_bytes());
            match stream.read(&mut buffer[..capacity]) {
                Ok(0) if !self.is_reset && self.parser.handle_end() => {}
                // A FIN that acknowledges none of the request was sent before the request arrived.
                Ok(0)
                    if connection.is_reused
                        && self.is_repeatable
                        && !self.is_reset
                        && stream.count_unacknowledged_bytes()
                            >= self.written_index - self.start_index =>
                {
                    return Err(Failure::ClosedBeforeRequest);
                }
                Ok(0) => return Err(Failure::Other("the backend closed its connection early")),
                Ok(length) => {
                    (self.is_repeatable, self.waiting_since) = (false, Instant::NEVER);
                    frames.clear();
                    let result = self.parser.parse(&buffer[..length], options, frames);
                    self.pipe.push(frames);
                    result.map_err(Failure::Other)?;
                    // A short read has emptied the socket, which saves the call that would block.
                    connection.readiness.is_readable =
                        length == capacity || connection.readiness.is_closed;
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    connection.readiness.is_readable = false;
                }
                Err(_) => return Err(Failure::Other("the backend reset its connection")),
            }
        }
        Ok(())
    }

    fn is_request_written(&self) -> bool {
        self.pipe.is_end_delivered() && self.written_index == self.request.len()
    }

    /// Gives up the connection of a complete response, unless the backend may want the rest of the request.
    fn release_connection<S: BackendStream>(
        &mut self,
        pool: &mut Pool<S>,
        number: u64,
        options: RequestOptions,
    ) {
        let is_success = self.parser.get_status() < Some(300);
        // A backend that has refused a request may not have read its body.
        let is_persistent = self.parser.is_persistent()
            && !options.closes_connection
            && (is_success || !options.has_body);
        match self.is_request_written() {
            true if is_persistent => pool.release(number, options.backend),
            true => pool.close(number),
            false if is_success && !self.is_request_abandoned => return,
            false => {
                self.is_request_abandoned = true;
                pool.reset(number);
            }
        }
        (self.connection, self.request) = (None, Vec::new());
    }

    fn fail<S: BackendStream>(
        &mut self,
        pool: &mut Pool<S>,
        failures: &mut Failures,
        failure: Failure,
    ) {
        self.connection
            .take()
            .into_iter()
            .for_each(|it| pool.reset(it));
        (self.is_request_abandoned, self.request) = (true, Vec::new());
        let (status, cause) = match failure {
            Failure::Timeout => (
                StatusCode::GATEWAY_TIMEOUT,
                "the backend did not answer in time",
            ),
            Failure::Other(cause) => (StatusCode::BAD_GATEWAY, cause),
            Failure::ClosedBeforeRequest => unreachable!("a new connection is not reused"),
        };
        self.is_truncated = self.parser.get_status().is_some();
        if !self.is_truncated {
            let is_head = self.options.is_some_and(|options| options.is_head);
            self.pipe.push(&encode_error_response(status, is_head));
            self.pipe.finish();
        }
        let backend = self.options.map(|options| options.backend);
        failures.record(backend, (!self.is_truncated).then_some(status), cause);
    }

    /// Fails a request whose backend has done nothing for too long. Returns whether there is a frame to send.
    pub fn check_timeout<S: BackendStream>(
        &mut self,
        now: Instant,
        pool: &mut Pool<S>,
        failures: &mut Failures,
    ) -> bool {
        let is_backends_turn = self.pipe.has_end() || self.written_index < self.request.len();
        self.waiting_since = match is_backends_turn && self.parser.get_status().is_none() {
            true => self.waiting_since.min(now),
            false => Instant::NEVER,
        };
        let is_expired =
            (self.options).is_some_and(|it| now - self.waiting_since >= it.response_timeout);
        if is_expired {
            self.fail(pool, failures, Failure::Timeout);
        }
        !std::mem::replace(&mut self.is_confirmation_due, true) || is_expired
    }

    /// Queues the frames for the node. With `is_closing`, the client has gone.
    pub fn send_frames(&mut self, key: ConnectionKey, is_closing: bool, output: &mut Output) {
        let is_due = is_closing || self.is_confirmation_due || self.pipe.get_output_offset() > 0;
        self.pipe.set_confirmation(match is_due {
            true if is_closing && !self.pipe.has_end() => Confirmation::Immediate,
            true => Confirmation::Batched,
            false => Confirmation::WithoutEnd,
        });
        output.push_channel(key, self.number, &mut self.pipe);
        if self.is_request_abandoned
            && !self.pipe.is_end_delivered()
            && !std::mem::replace(&mut self.is_stop_sent, true)
        {
            let code = ErrorCode::BackendClosed.to_u64();
            output.push(key, Frame::ChannelFailed(self.number, code, 0));
        }
        // A reset follows everything that the backend wrote.
        if self.is_truncated
            && self.pipe.is_output_sent()
            && !std::mem::replace(&mut self.is_reset_sent, true)
        {
            let (code, offset) = (
                ErrorCode::BackendReset.to_u64(),
                self.pipe.get_output_offset(),
            );
            output.push(key, Frame::ChannelFailed(self.number, code, offset));
        }
    }

    /// Ends an exchange that no node has any longer. The backend still gets a request that is complete,
    /// and a reset after any other.
    pub fn cancel<S: BackendStream>(&self, pool: &mut Pool<S>) {
        match self.connection {
            Some(number) if self.is_request_written() => pool.close(number),
            Some(number) => pool.reset(number),
            None => {}
        }
    }
}
