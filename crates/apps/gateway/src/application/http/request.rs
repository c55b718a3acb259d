//! Turns an HTTP/3 request into the bytes of an HTTP/1.1 one
//! ([RFC 9112](https://www.rfc-editor.org/rfc/rfc9112)).
//!
//! The layer has validated every field, and the body's framing is the gateway's own. So nothing that a
//! client sends can end the request early.

use std::io::Write;
use std::net::IpAddr;

use quic_handoff_application::{ConnectionKey, Incoming, StreamId};
use quic_handoff_http3::http::{Method, StatusCode};
use quic_handoff_http3::{Body, Code, RequestHead, Requests};
use serde::{Deserialize, Serialize};

use crate::HttpRoute;
use crate::protocol::{RequestOptions, encode_error_response};

const MAX_CHUNK_SIZE: usize = 16 << 10;

/// A request between its HEADERS frame and the end of its channel.
#[derive(Serialize, Deserialize)]
pub(super) struct ProxiedRequest {
    pub session_key: ConnectionKey,
    framing: Framing,
    /// What precedes the next bytes of the body on the channel.
    #[serde(with = "serde_bytes")]
    encoded: Vec<u8>,
    consumed_length: usize,
    is_head: bool,
    pub has_response: bool,
}

#[derive(Serialize, Deserialize)]
enum Framing {
    /// The request has no Content-Length, and neither a body nor its end has arrived.
    Unknown {
        options: RequestOptions,
        head: Vec<u8>,
    },
    Length,
    Chunked,
    /// Only `encoded` is left.
    Complete,
    /// The channel has had the request's end, or takes no more.
    Closed,
}

impl ProxiedRequest {
    pub fn new(
        request: &RequestHead<'_>,
        route: &HttpRoute,
        session_key: ConnectionKey,
        requests: &mut Requests<'_>,
        stream: StreamId,
    ) -> Self {
        let (method, length) = (&request.method, request.content_length);
        let has_field = |expected: &[u8]| request.iter_fields().any(|(name, _)| name == expected);
        let has_body = (length.map(|length| length > 0))
            .or_else(|| peek_has_body(requests, stream))
            // Such a client sends its body only when the backend has the head.
            .or_else(|| has_field(b"expect").then_some(true));
        let options = RequestOptions {
            backend: route.backend,
            response_timeout: route.response_timeout,
            is_head: method == Method::HEAD,
            has_body: false,
            // A server may ignore the body of such a request, and would then parse it as the next one.
            closes_connection: ![Method::POST, Method::PUT, Method::PATCH].contains(method),
            // HTTP/3 permits no other value.
            accepts_trailers: has_field(b"te"),
        };
        let client_ip = requests.connection().client_address().ip();
        let head = encode_head(request, client_ip);
        let mut proxied = Self {
            session_key,
            framing: Framing::Closed,
            encoded: Vec::new(),
            consumed_length: 0,
            is_head: options.is_head,
            has_response: false,
        };
        match has_body {
            Some(has_body) => proxied.complete_head(options, &head, has_body, length.is_some()),
            None => proxied.framing = Framing::Unknown { options, head },
        }
        proxied
    }

    fn complete_head(
        &mut self,
        mut options: RequestOptions,
        head: &[u8],
        has_body: bool,
        has_length: bool,
    ) {
        options.has_body = has_body;
        options.closes_connection &= has_body;
        self.encoded.reserve_exact(head.len() + 100);
        options.encode(&mut self.encoded);
        self.encoded.extend_from_slice(head);
        self.framing = Framing::Length;
        if has_body && !has_length {
            self.framing = Framing::Chunked;
            self.encoded.extend(b"transfer-encoding: chunked\r\n");
        }
        if options.closes_connection {
            self.encoded.extend(b"connection: close\r\n");
        }
        self.encoded.extend(b"\r\n");
    }

    pub fn estimate_size(&self) -> usize {
        match &self.framing {
            Framing::Unknown { head, .. } => head.len(),
            _ => self.encoded.len(),
        }
    }

    /// The bytes that have left the connection, and that the channel has not read.
    pub fn count_unsent_bytes(&self) -> usize {
        self.encoded.len().saturating_sub(self.consumed_length)
    }

    /// Whether the channel has nothing more to read.
    pub fn is_input_closed(&self) -> bool {
        matches!(self.framing, Framing::Closed)
    }

    pub fn close_input(&mut self) {
        (self.framing, self.encoded) = (Framing::Closed, Vec::new());
    }

    /// The next bytes for the channel, like [`Connection::peek`](quic_handoff_application::Connection::peek).
    pub fn peek<'a>(
        &'a mut self,
        requests: &'a mut Requests<'_>,
        stream: StreamId,
    ) -> Incoming<'a> {
        if let Framing::Unknown { options, head } = &mut self.framing {
            let Some(has_body) = peek_has_body(requests, stream) else {
                return Incoming::Pending;
            };
            let (options, head) = (*options, std::mem::take(head));
            self.complete_head(options, &head, has_body, false);
        }
        if self.encoded.is_empty() && matches!(self.framing, Framing::Chunked) {
            self.encode_chunk(requests, stream);
        }
        if !self.encoded.is_empty() {
            return Incoming::Data(&self.encoded[self.consumed_length..]);
        }
        let end = match self.framing {
            Framing::Closed => Incoming::Closed,
            Framing::Complete => Incoming::Finished,
            _ => match requests.peek(stream) {
                Body::Data(bytes) => return Incoming::Data(bytes),
                Body::Pending => return Incoming::Pending,
                Body::Finished => Incoming::Finished,
                Body::Aborted => Incoming::Reset(Code::H3_REQUEST_CANCELLED.value()),
            },
        };
        self.framing = Framing::Closed;
        end
    }

    /// Afterwards the body has no data ready, unless `encoded` has some of it.
    fn encode_chunk(&mut self, requests: &mut Requests<'_>, stream: StreamId) {
        let mut chunk = Vec::new();
        let is_finished = loop {
            match requests.peek(stream) {
                Body::Data(bytes) if chunk.len() < MAX_CHUNK_SIZE => {
                    let length = bytes.len().min(MAX_CHUNK_SIZE - chunk.len());
                    chunk.extend_from_slice(&bytes[..length]);
                    requests.consume(stream, length);
                }
                next => break next == Body::Finished,
            }
        };
        if !chunk.is_empty() {
            let size_line = format!("{:x}\r\n", chunk.len());
            self.encoded = [size_line.as_bytes(), &chunk, b"\r\n"].concat();
        }
        if is_finished {
            self.encoded.extend(b"0\r\n\r\n");
            self.framing = Framing::Complete;
        }
    }

    pub fn consume(&mut self, requests: &mut Requests<'_>, stream: StreamId, length: usize) {
        if self.encoded.is_empty() {
            return requests.consume(stream, length);
        }
        self.consumed_length += length;
        if self.consumed_length >= self.encoded.len() {
            (self.encoded, self.consumed_length) = (Vec::new(), 0);
        }
    }

    /// Answers with `status`, or resets a response that has begun.
    pub fn fail(&self, requests: &mut Requests<'_>, stream: StreamId, status: StatusCode) {
        match self.has_response {
            true => requests.abort(stream, Code::H3_INTERNAL_ERROR),
            false => send_error(requests, stream, status, self.is_head),
        }
    }
}

pub(super) fn send_error(
    requests: &mut Requests<'_>,
    stream: StreamId,
    status: StatusCode,
    is_head: bool,
) {
    requests.queue_frames(stream, &encode_error_response(status, is_head));
    requests.finish(stream);
    requests.discard_body(stream);
}

fn peek_has_body(requests: &mut Requests<'_>, stream: StreamId) -> Option<bool> {
    match requests.peek(stream) {
        Body::Pending => None,
        next => Some(next != Body::Finished),
    }
}

/// The request line and the fields, without those of the framing and the empty line.
fn encode_head(request: &RequestHead<'_>, client_ip: IpAddr) -> Vec<u8> {
    let (uri, mut head) = (&request.uri, Vec::with_capacity(512));
    let target = uri.path_and_query().map_or("/", |path| path.as_str());
    let host = uri.authority().map_or("", |authority| authority.as_str());
    for part in [
        request.method.as_str(),
        " ",
        target,
        " HTTP/1.1\r\nhost: ",
        host,
    ] {
        head.extend_from_slice(part.as_bytes());
    }
    for (name, value) in request.iter_fields() {
        if !is_reserved_field(name) {
            for part in [b"\r\n", name, b": ", value] {
                head.extend_from_slice(part);
            }
        }
    }
    let client_ip = client_ip.to_canonical();
    write!(
        head,
        "\r\nx-forwarded-for: {client_ip}\r\nx-forwarded-proto: https\r\n"
    )
    .expect("writing to a vector cannot fail");
    head
}

/// Whether a backend takes the field for a statement of its proxy. Many servers read `_` as `-`, and
/// CGI makes `Proxy` the variable `HTTP_PROXY`.
fn is_reserved_field(name: &[u8]) -> bool {
    if name.contains(&b'_') {
        let replace = |byte: &u8| if *byte == b'_' { b'-' } else { *byte };
        let name: Vec<u8> = name.iter().map(replace).collect();
        return matches!(&*name, b"content-length" | b"transfer-encoding")
            || is_reserved_field(&name);
    }
    name.starts_with(b"x-forwarded-")
        || matches!(name, b"forwarded" | b"x-real-ip" | b"proxy" | b"te")
}
