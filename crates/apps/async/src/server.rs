//! The trait that a program implements.

use std::time::Duration;

use quic_handoff_application::{Bytes, Connection, Descriptor};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Group, Session};

/// The error of a handler. Its text is logged, and reaches a client only where a method says so.
pub type Error = Box<dyn std::error::Error + Send + Sync>;

/// The result of a handler.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The application error codes that this crate sends.
pub mod error_code {
    /// A stream's handler has returned an error, or its request was truncated or reset.
    pub const REQUEST_FAILED: u64 = 1;
    /// A stream's request exceeds [`max_request_length`](crate::Limits::max_request_length).
    pub const REQUEST_TOO_LONG: u64 = 2;
    /// A stream's handler has exceeded [`handler_timeout`](crate::Limits::handler_timeout).
    pub const HANDLER_TIMEOUT: u64 = 3;
    /// [`accept`](crate::Server::accept) or a join has failed, and the connection is closed.
    pub const REFUSED: u64 = 4;
    /// The client has exceeded [`max_push_backlog`](crate::Limits::max_push_backlog), and the
    /// connection is closed.
    pub const SLOW_CLIENT: u64 = 5;
    /// A standby has taken over while a stream's handler, or [`accept`](crate::Server::accept), was
    /// running. Any of its effects outside the node may have happened.
    pub const INTERRUPTED: u64 = 6;
}

/// A server whose handlers are asynchronous. Each worker thread has its own instance.
///
/// Handlers run on the connection's worker thread, inside the tokio runtime's context, so their
/// futures need not be `Send`. They must not block: await `tokio::task::spawn_blocking` instead. A
/// panic closes the handler's connection and no other.
pub trait Server: Sized + 'static {
    /// What the server keeps for each connection. It is saved as MessagePack with field names.
    type State: Default + Serialize + DeserializeOwned + 'static;
    /// What the members of a group share, or `()` for a server without groups.
    type Group: Group<Self>;

    /// Names the application, its state format and its ALPN protocols.
    fn describe(&self) -> Descriptor;

    /// The limits of each connection. A worker reads them once.
    fn limits(&self) -> Limits {
        Limits::default()
    }

    /// Admits a new connection, whose input waits meanwhile. An error closes it with
    /// [`REFUSED`](error_code::REFUSED), and a browser gets status 403.
    fn accept(
        &self,
        _session: &Session<Self>,
        _client: ClientInfo,
    ) -> impl Future<Output = Result<()>> {
        async { Ok(()) }
    }

    /// The length of the first request in `input`, the unhandled bytes of a stream, if it is known.
    /// `is_finished` says whether the client has ended the stream. By default a stream is one request.
    ///
    /// The requests of one stream are handled one after the other, and their replies are concatenated.
    fn measure_request(&self, input: &[u8], is_finished: bool) -> Option<usize> {
        is_finished.then_some(input.len())
    }

    /// Returns the reply to a complete `request`. On a unidirectional stream it is discarded.
    ///
    /// An error resets the stream with [`REQUEST_FAILED`](error_code::REQUEST_FAILED). A stream
    /// that has earlier replies ends after those instead.
    fn handle_request(
        &self,
        session: &Session<Self>,
        request: Bytes,
    ) -> impl Future<Output = Result<Vec<u8>>>;

    /// Handles a datagram, also while a move waits for other handlers.
    fn handle_datagram(&self, _session: &Session<Self>, _datagram: &[u8]) {}

    /// Handles the expiry of [`Session::set_timer`].
    fn handle_timer(&self, _session: &Session<Self>) -> impl Future<Output = Result<()>> {
        async { Ok(()) }
    }

    /// Handles the failure of [`Session::join_group`]. By default it closes the connection with
    /// [`REFUSED`](error_code::REFUSED) and `reason`.
    fn handle_join_failure(&self, session: &Session<Self>, reason: &str) {
        session.close(error_code::REFUSED, reason);
    }

    /// Runs once, when the connection has ended and its other handlers have returned. A move does
    /// not call it.
    fn handle_close(&self, _session: &Session<Self>) -> impl Future<Output = Result<()>> {
        async { Ok(()) }
    }
}

/// The bounds of one connection's memory and of a handler's duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    /// A longer request stops its stream. The default is 64 KiB.
    pub max_request_length: usize,
    /// Further requests wait, under flow control. The default is 32.
    pub max_running_handlers: usize,
    /// No request starts while more bytes of replies wait for the client. The default is 1 MiB.
    pub max_reply_backlog: usize,
    /// [`Session::send`] and [`Session::send_stream`] close a connection for which more of their bytes
    /// already wait. The default is 4 MiB.
    pub max_push_backlog: usize,
    /// A future that runs for longer is dropped. The default is 10 s. Keep it below half of
    /// `drain.timeout`, because a move waits for the running handlers.
    pub handler_timeout: Duration,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            max_request_length: 64 << 10,
            max_running_handlers: 32,
            max_reply_backlog: 1 << 20,
            max_push_backlog: 4 << 20,
            handler_timeout: Duration::from_secs(10),
        }
    }
}

/// What a client has sent in its handshake.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct ClientInfo {
    /// The negotiated ALPN protocol.
    pub protocol: Vec<u8>,
    /// The server name.
    pub server_name: Option<String>,
    /// The client's verified end-entity certificate, in DER.
    pub certificate: Option<Vec<u8>>,
    /// The path and query of a WebTransport request.
    pub request_path: Option<String>,
    /// The `Origin` header of a WebTransport request.
    pub origin: Option<String>,
}

impl ClientInfo {
    pub(crate) fn new(connection: &dyn Connection) -> Self {
        Self {
            protocol: connection.protocol().to_vec(),
            server_name: connection.server_name().map(Into::into),
            certificate: connection.client_certificate().map(Into::into),
            request_path: connection.request_path().map(Into::into),
            origin: connection.origin().map(Into::into),
        }
    }
}
