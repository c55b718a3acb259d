//! The open requests of a connection, as a [`Service`](crate::Service) uses them.

use std::time::Duration;

use h3::error::Code;
use quic_handoff_application::{Connection, Incoming, StreamError, StreamId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::body::{Body, BodyError, BodyReader};
use crate::endpoint::Endpoint;
use crate::input::frame_type;
use crate::output::append_frame_header;

/// The requests that have an open direction, by stream ID.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RequestStreams(FxHashMap<u64, RequestStream>);

#[derive(Serialize, Deserialize)]
struct RequestStream {
    /// It is `None` once the rest of the body is discarded.
    body: Option<BodyReader>,
    /// The client is still sending that rest.
    is_discarding: bool,
    is_response_open: bool,
}

impl RequestStreams {
    #[inline]
    pub(crate) fn contains(&self, stream: StreamId) -> bool {
        self.0.contains_key(&stream.0)
    }

    pub(crate) fn estimate_size(&self) -> usize {
        let bodies = self.0.values().filter_map(|request| request.body.as_ref());
        bodies.map(BodyReader::estimate_size).sum()
    }
}

/// The requests of one connection. A request stays until its response has ended, and its body has been
/// read or discarded. Calls for any other stream do nothing.
pub struct Requests<'a> {
    pub(crate) streams: &'a mut RequestStreams,
    pub(crate) endpoint: &'a mut Endpoint,
    pub(crate) connection: &'a mut dyn Connection,
}

impl Requests<'_> {
    /// Returns `false` if what has arrived of the request is malformed, and it has been aborted.
    pub(crate) fn add(&mut self, stream: StreamId, content_length: Option<u64>) -> bool {
        let request = RequestStream {
            body: Some(BodyReader::new(content_length)),
            is_discarding: false,
            is_response_open: true,
        };
        self.streams.0.insert(stream.0, request);
        self.peek(stream) != Body::Aborted
    }

    /// Discards the rest of a request that has its response, and that the service has not seen.
    pub(crate) fn discard_request(&mut self, stream: StreamId) {
        let request = RequestStream {
            body: None,
            is_discarding: true,
            is_response_open: false,
        };
        self.streams.0.insert(stream.0, request);
        self.skip_discarded_input(stream);
    }

    /// The connection, for its identity and its addresses.
    pub fn connection(&self) -> &dyn Connection {
        self.connection
    }

    /// Sets the requests' one timer, like [`Connection::set_timer`].
    pub fn set_timer(&mut self, deadline: Option<Duration>) {
        (self.endpoint).change_deadlines(self.connection, |it| it.requests = deadline);
    }

    /// The next bytes of the body, or its end. Unconsumed bytes hold back the client through flow
    /// control. If the request turns out to be malformed or cancelled, its response is reset.
    pub fn peek(&mut self, stream: StreamId) -> Body<'_> {
        let Some(body) = (self.streams.0.get_mut(&stream.0)).and_then(|it| it.body.as_mut()) else {
            return Body::Aborted;
        };
        match body.advance(self.connection, stream) {
            Ok(0) if body.is_finished() => {
                self.remove_if_ended(stream);
                Body::Finished
            }
            Ok(0) => Body::Pending,
            Ok(length) => match self.connection.peek(stream) {
                Incoming::Data(bytes) => Body::Data(&bytes[..length]),
                _ => unreachable!("`advance` has seen these bytes"),
            },
            Err(BodyError::Stream(code)) => {
                self.abort(stream, code);
                Body::Aborted
            }
            Err(BodyError::Connection(violation)) => {
                self.abort(stream, violation.0);
                self.endpoint.fail(self.connection, violation);
                Body::Aborted
            }
        }
    }

    /// Consumes the first `length` bytes that [`peek`](Self::peek) returned.
    pub fn consume(&mut self, stream: StreamId, length: usize) {
        if let Some(body) = (self.streams.0.get_mut(&stream.0)).and_then(|it| it.body.as_mut()) {
            body.consume(self.connection, stream, length);
        }
    }

    /// Discards the rest of the body as it arrives.
    ///
    /// [RFC 9114 §4.1](https://www.rfc-editor.org/rfc/rfc9114#section-4.1) also allows STOP_SENDING. After
    /// that, Chromium neither ends a blocked upload nor reads its response.
    pub fn discard_body(&mut self, stream: StreamId) {
        if let Some(request) = self.streams.0.get_mut(&stream.0) {
            request.is_discarding |= request.body.take().is_some_and(|body| !body.is_finished());
            self.skip_discarded_input(stream);
            self.remove_if_ended(stream);
        }
    }

    /// Consumes what has arrived of a discarded body. Returns `false` if `stream` has none.
    pub(crate) fn skip_discarded_input(&mut self, stream: StreamId) -> bool {
        let Some(request) = (self.streams.0.get_mut(&stream.0)).filter(|it| it.is_discarding)
        else {
            return false;
        };
        while request.is_discarding {
            match self.connection.peek(stream) {
                Incoming::Data(bytes) => {
                    let length = bytes.len();
                    self.connection.consume(stream, length);
                }
                Incoming::Pending => break,
                Incoming::Finished | Incoming::Reset(_) | Incoming::Closed => {
                    request.is_discarding = false;
                }
            }
        }
        self.remove_if_ended(stream);
        true
    }

    /// Whether the response has been neither finished, reset nor stopped by the client.
    pub fn is_response_open(&self, stream: StreamId) -> bool {
        (self.streams.0.get(&stream.0)).is_some_and(|request| request.is_response_open)
    }

    /// Queues all of the encoded `frames`, whatever flow control allows now.
    pub fn queue_frames(&mut self, stream: StreamId, frames: &[u8]) {
        if self.is_response_open(stream) {
            self.endpoint.output.write(self.connection, stream, frames);
        }
    }

    /// Writes a prefix of the encoded `frames`, like [`Connection::write`].
    pub fn write_frames(&mut self, stream: StreamId, frames: &[u8]) -> Result<usize, StreamError> {
        match self.is_response_open(stream) {
            false => Err(StreamError::Closed),
            true if self.endpoint.output.is_blocked(stream) => Ok(0),
            true => self.connection.write(stream, frames),
        }
    }

    /// Writes a prefix of `bytes` as a DATA frame, like [`Connection::write`].
    pub fn write_body(&mut self, stream: StreamId, bytes: &[u8]) -> Result<usize, StreamError> {
        let length = match self.is_response_open(stream) {
            false => return Err(StreamError::Closed),
            true if self.endpoint.output.is_blocked(stream) => 0,
            true => self.connection.reserve(stream, bytes.len())?,
        };
        if length > 0 {
            let mut header = Vec::new();
            append_frame_header(frame_type::DATA, length, &mut header);
            for part in [&header, &bytes[..length]] {
                self.endpoint.output.write(self.connection, stream, part);
            }
        }
        Ok(length)
    }

    /// Ends the response. The body can still be read.
    pub fn finish(&mut self, stream: StreamId) {
        if self.is_response_open(stream) {
            self.endpoint.output.finish(self.connection, stream);
            self.end_response(stream);
        }
    }

    /// Ends the request and its response with the stream error `code`.
    pub fn abort(&mut self, stream: StreamId, code: Code) {
        match self.streams.0.remove(&stream.0) {
            Some(request) if request.is_response_open => {
                (self.endpoint).abort_stream(self.connection, stream, code.value());
            }
            Some(_) => self.connection.stop(stream, code.value()),
            None => {}
        }
    }

    pub(crate) fn end_response(&mut self, stream: StreamId) {
        if let Some(request) = self.streams.0.get_mut(&stream.0) {
            request.is_response_open = false;
            self.remove_if_ended(stream);
        }
    }

    fn remove_if_ended(&mut self, stream: StreamId) {
        if let Some(request) = self.streams.0.get(&stream.0)
            && !request.is_response_open
            && !request.is_discarding
            && request.body.as_ref().is_none_or(BodyReader::is_finished)
        {
            self.streams.0.remove(&stream.0);
            if self.streams.0.is_empty() {
                self.streams.0.shrink_to(1);
            }
        }
    }
}
