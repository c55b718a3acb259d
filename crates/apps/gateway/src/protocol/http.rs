//! HTTP requests on the link.
//!
//! A connection's requests use a session of their own for each connector, with one channel for each
//! request. The node sends [`RequestOptions`] and then the request in HTTP/1.1, and ends the channel when
//! the request is complete. The connector answers with the HTTP/3 frames of the response.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use quic_handoff_http3::http::StatusCode;
use quic_handoff_http3::{encode_headers, frame_type};
use serde::{Deserialize, Serialize};

use super::SessionInfo;

/// It follows the [`SessionInfo`] of an HTTP session.
pub(crate) const HTTP_SESSION_SUFFIX: &[u8] = b"http/1";

/// The payload that opens an HTTP session. No connector allows its backend, so one without HTTP refuses it.
pub(crate) fn encode_http_session_info() -> Vec<u8> {
    let backend = SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0));
    let info = SessionInfo {
        backend,
        datagram_backend: backend,
        client: None,
    };
    let bytes = postcard::to_stdvec(&info).expect("writing to a vector cannot fail");
    [&bytes, HTTP_SESSION_SUFFIX].concat()
}

/// What the connector needs to know about a request. Its length, in one byte, precedes it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RequestOptions {
    pub backend: SocketAddr,
    pub response_timeout: Duration,
    pub is_head: bool,
    pub has_body: bool,
    /// The request has `Connection: close`.
    pub closes_connection: bool,
    /// The request has `TE: trailers`. Chromium, which never sends that, fails a response whose trailers
    /// arrive after it has read the body.
    pub accepts_trailers: bool,
}

impl RequestOptions {
    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut buffer = [0; u8::MAX as usize];
        let bytes = postcard::to_slice(self, &mut buffer).expect("the options have under 50 bytes");
        output.push(bytes.len() as u8);
        output.extend_from_slice(bytes);
    }

    /// Returns the options and their encoded length, or `None` until `bytes` has all of them.
    pub fn decode(bytes: &[u8]) -> Option<(postcard::Result<Self>, usize)> {
        let length = 1 + usize::from(*bytes.first()?);
        Some((postcard::from_bytes(bytes.get(1..length)?), length))
    }
}

/// The frames of a response that the gateway itself gives.
pub(crate) fn encode_error_response(status: StatusCode, is_head: bool) -> Vec<u8> {
    let (mut frames, body) = (Vec::new(), format!("{status}\n"));
    encode_headers(
        Some(status),
        [("content-type", &b"text/plain"[..])],
        &mut frames,
    );
    if !is_head {
        frames.extend(quic_handoff_http3::encode_frame(
            frame_type::DATA,
            body.as_bytes(),
        ));
    }
    frames
}
