//! A connection from its handshake until the connector has confirmed its session.

use std::net::SocketAddr;
use std::time::Duration;

use base64::Engine;
use quic_handoff_application::{Connection, Incoming, Instant, StreamId};
use serde::{Deserialize, Serialize};

use crate::Route;
use crate::protocol::{ClientInfo, DatagramQueue, DropCounts, DropReason, SessionInfo};

/// The datagram bytes kept for a session that is not open yet.
const MAX_EARLY_BYTES: usize = 256 << 10;

/// The JSON body of the authorization callback.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct AuthorizationRequest {
    /// The connection's ID, which is the same on every node and in the PROXY header.
    pub connection_id: String,
    /// The client's IP address and port.
    pub client_address: SocketAddr,
    /// The TLS server name.
    pub server_name: Option<String>,
    /// The negotiated ALPN protocol.
    pub protocol: String,
    /// The path and query of a WebTransport session.
    pub path: Option<String>,
    /// The Origin header of a WebTransport session.
    pub origin: Option<String>,
    /// The first message of a native client, in base64.
    pub first_message: Option<String>,
}

/// The outcome of the authorization callback.
#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// Use this route, if it is on the allowlist.
    Accepted(Route),
    /// Close the connection with this reason.
    Rejected(String),
    /// The callback gave no valid answer. The text is for the log, not for the client.
    Failed(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Stage {
    /// The limits are those at the connection's start, whatever a reload does.
    FirstMessage {
        /// The length and the bytes of the message so far.
        buffer: Vec<u8>,
        max_size: usize,
        callback_timeout: Duration,
    },
    /// With the first message, for which a standby asks the callback again.
    Authorizing(Option<Vec<u8>>),
    /// The encoded [`SessionInfo`], which is sent again on a new link.
    Opening(Vec<u8>),
}

#[derive(Debug)]
pub(super) struct Admission {
    pub stage: Stage,
    pub early_datagrams: DatagramQueue,
}

impl Admission {
    pub fn new(stage: Stage) -> Box<Self> {
        Box::new(Self {
            stage,
            early_datagrams: DatagramQueue::default(),
        })
    }

    pub fn hold_datagram(&mut self, payload: &[u8], drops: &mut DropCounts) {
        let count = (self.early_datagrams).push(Instant::default(), payload, MAX_EARLY_BYTES);
        drops.add(DropReason::QueueFull, count);
    }
}

impl AuthorizationRequest {
    pub(super) fn new(connection: &dyn Connection, first_message: Option<&[u8]>) -> Self {
        Self {
            connection_id: connection.key().to_string(),
            client_address: connection.client_address(),
            server_name: connection.server_name().map(str::to_owned),
            protocol: String::from_utf8_lossy(connection.protocol()).into_owned(),
            path: connection.request_path().map(str::to_owned),
            origin: connection.origin().map(str::to_owned),
            first_message: first_message
                .map(|bytes| base64::engine::general_purpose::STANDARD.encode(bytes)),
        }
    }
}

/// Reads more of the first message into `buffer`, and returns the message once it is complete.
pub(super) fn read_first_message<'a>(
    connection: &mut dyn Connection,
    stream: StreamId,
    buffer: &'a mut Vec<u8>,
    max_size: usize,
) -> Result<Option<&'a [u8]>, String> {
    loop {
        let size = buffer
            .first_chunk()
            .map_or(0, |length| usize::from(u16::from_be_bytes(*length)));
        if size > max_size {
            return Err(format!(
                "first message of {size} bytes exceeds the limit of {max_size}"
            ));
        }
        let missing_length = 2 + size - buffer.len();
        if missing_length == 0 {
            return Ok(Some(&buffer[2..]));
        }
        match connection.peek(stream) {
            Incoming::Data(bytes) => {
                let length = bytes.len().min(missing_length);
                buffer.extend_from_slice(&bytes[..length]);
                connection.consume(stream, length);
            }
            Incoming::Pending => return Ok(None),
            _ => return Err("stream ended inside the first message".to_owned()),
        }
    }
}

pub(super) fn encode_session_info(connection: &dyn Connection, route: &Route) -> Vec<u8> {
    let info = SessionInfo {
        backend: route.backend,
        datagram_backend: route.datagram_backend.unwrap_or(route.backend),
        client: route.proxy_protocol.then(|| ClientInfo {
            address: connection.client_address(),
            player_id: route.player_id.clone(),
            protocol: connection.protocol().to_vec(),
            server_name: connection.server_name().map(str::to_owned),
        }),
    };
    postcard::to_stdvec(&info).expect("writing to a vector cannot fail")
}
