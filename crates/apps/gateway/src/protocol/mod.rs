//! The link protocol between nodes and connectors, without I/O.
//!
//! A **session** is one client connection, and a **channel** is one of its streams. A link carries
//! the frames of many sessions. Stream frames travel in order; datagram frames can be lost.

mod datagrams;
mod fence;
mod frame;
mod http;
mod output;
mod pipe;

use std::fmt;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_application::{Connection, ConnectionKey};
use serde::{Deserialize, Serialize};

pub(crate) use datagrams::{DatagramQueue, DropCounts, DropReason};
pub use fence::{Attachment, Fence};
pub use frame::{Data, Frame, NO_SESSION, read_frames};
pub(crate) use http::{
    HTTP_SESSION_SUFFIX, RequestOptions, encode_error_response, encode_http_session_info,
};
pub use output::Output;
pub(crate) use pipe::{Confirmation, byte_queue, whole as whole_pipe};
pub use pipe::{Pipe, WINDOW_SIZE};

/// The ALPN protocol of a link, which carries its version. A release that changes the frames adds
/// a new name and keeps this one, because connectors and nodes are upgraded separately.
pub const LINK_PROTOCOL: &[u8] = b"quic-handoff-gateway/1.1";

/// How long the rest of a closed client's stream waits for a backend that takes none of it.
pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(600);

/// Identifies the holder of a set of sessions. It is drawn when a connector starts, and a handover
/// keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectorId(pub u64);

impl fmt::Display for ConnectorId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// What a connector needs to open a session's sockets.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionInfo {
    /// The TCP address for streams.
    pub backend: SocketAddr,
    /// The UDP address for datagrams.
    pub datagram_backend: SocketAddr,
    /// The fields of the PROXY header, if the backend expects one.
    pub client: Option<ClientInfo>,
}

/// What the backend learns about a client.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClientInfo {
    /// The client's address when it was authorized.
    pub address: SocketAddr,
    /// The player ID of the route.
    pub player_id: Option<String>,
    /// The negotiated ALPN protocol.
    pub protocol: Vec<u8>,
    /// The TLS server name.
    pub server_name: Option<String>,
}

/// The current path of a client, as its node sees it. The connector's `control_socket` returns it as JSON.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathReport {
    /// The client's address, which a NAT or a change of network can replace.
    pub client_address: SocketAddr,
    /// The smoothed round-trip time between the client and the node.
    pub round_trip_time_us: u64,
    /// The mean deviation of its samples.
    pub round_trip_variation_us: u64,
    /// The packets that the client had to acknowledge.
    pub sent_packets: u64,
    /// Those of them that were declared lost.
    pub lost_packets: u64,
    /// The node.
    pub server_id: u16,
}

impl PathReport {
    pub(crate) fn new(connection: &dyn Connection) -> Self {
        let statistics = connection.path_statistics();
        Self {
            client_address: connection.client_address(),
            round_trip_time_us: statistics.round_trip_time.as_micros() as u64,
            round_trip_variation_us: statistics.round_trip_variation.as_micros() as u64,
            sent_packets: statistics.sent_packet_count,
            lost_packets: statistics.lost_packet_count,
            server_id: connection.server_id().0,
        }
    }
}

/// The index of the connector's worker that has the session `key`.
#[inline]
pub(crate) fn select_worker(key: ConnectionKey, worker_count: usize) -> u8 {
    // These bits also select the node's worker, so each worker uses few links, in large batches.
    let position = key.to_bits() & u64::from(u32::MAX);
    ((position * worker_count as u64) >> 32) as u8
}

/// The application error codes with which the gateway ends a stream or a connection.
// A connector's handover serializes the variant's index, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(u16)]
pub enum ErrorCode {
    /// Connection: the callback rejected the client.
    Rejected = 0x4701,
    /// Connection: the callback failed, timed out or gave an invalid answer.
    AuthorizationFailed = 0x4702,
    /// Connection: the first message was too long, incomplete or late.
    InvalidFirstMessage = 0x4703,
    /// Connection: the connector was unreachable for the whole `resume_timeout`.
    ConnectorUnreachable = 0x4704,
    /// Connection: the connector no longer has the session, as after its restart.
    SessionLost = 0x4705,
    /// Connection: the backend is not on the connector's allowlist.
    BackendNotAllowed = 0x4706,
    /// Connection: the connector is cordoned, so it opens no new session.
    ConnectorCordoned = 0x4707,
    /// Stream: the TCP connection to the backend could not be opened.
    BackendUnreachable = 0x4711,
    /// Stream: the TCP connection was reset or failed.
    BackendReset = 0x4712,
    /// Stream, STOP_SENDING only: the backend closed its socket, and takes no more bytes.
    BackendClosed = 0x4713,
    /// Connection: the backend has closed it through the connector's `control_socket`.
    ClosedByBackend = 0x4708,
}

impl ErrorCode {
    /// The code on the wire.
    pub const fn to_u64(self) -> u64 {
        self as u64
    }

    /// The meaning of a code on the wire, if it is one of the gateway's.
    pub fn describe(code: u64) -> Option<&'static str> {
        use ErrorCode::*;
        let meanings = [
            (Rejected, "the client was rejected"),
            (AuthorizationFailed, "the authorization callback failed"),
            (InvalidFirstMessage, "the first message is invalid"),
            (ConnectorUnreachable, "the connector is unreachable"),
            (SessionLost, "the connector no longer has the session"),
            (
                BackendNotAllowed,
                "the connector does not allow the backend",
            ),
            (ConnectorCordoned, "the connector is cordoned"),
            (ClosedByBackend, "the backend closed the session"),
            (BackendUnreachable, "the backend is unreachable"),
            (BackendReset, "the backend reset the connection"),
            (BackendClosed, "the backend closed its socket"),
        ];
        (meanings.into_iter()).find_map(|(known, text)| (known.to_u64() == code).then_some(text))
    }
}
