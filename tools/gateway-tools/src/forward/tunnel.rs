//! The QUIC connections of `forward`, which are opened when a local client needs one.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use quic_handoff_config::HostAddress;
use quic_handoff_gateway::protocol::ErrorCode;
use quic_handoff_history::print_progress;
use quinn::{Connection, ConnectionError, Endpoint, RecvStream, SendStream, VarInt};
use tokio::sync::Mutex;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};

use super::ForwardArguments;
use crate::create_client_endpoint;

/// How long a local client waits for a connection. It exceeds the handshake's own timeout.
const OPEN_TIMEOUT: Duration = Duration::from_secs(15);
/// The time between attempts to the addresses of one host
/// ([RFC 8305 §5](https://www.rfc-editor.org/rfc/rfc8305#section-5)).
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Tunnel {
    arguments: ForwardArguments,
    /// By whether they are for IPv6.
    endpoints: Mutex<BTreeMap<bool, Endpoint>>,
    shared: Mutex<Vec<SharedConnection>>,
}

/// A connection for the streams of all TCP clients.
struct SharedConnection {
    connection: Connection,
    /// The backend has one UDP peer for a connection, so it serves only one UDP client, ever.
    has_datagram_client: bool,
}

impl Tunnel {
    /// Opens the first connection.
    pub async fn start(arguments: ForwardArguments) -> Result<Self> {
        let tunnel = Self {
            arguments,
            endpoints: Mutex::default(),
            shared: Mutex::default(),
        };
        (tunnel.add_shared_connection(&mut *tunnel.shared.lock().await)).await?;
        Ok(tunnel)
    }

    /// Opens a stream, on a new connection if the others have ended or are at their stream limit.
    pub async fn open_stream(&self) -> Result<(SendStream, RecvStream)> {
        let open = async {
            let mut shared = self.shared.lock().await;
            for SharedConnection { connection, .. } in shared.iter() {
                // A timeout of zero would wait for the timer's next tick, with the lock held.
                tokio::select! {
                    biased;
                    Ok(stream) = connection.open_bi() => return Ok(stream),
                    () = std::future::ready(()) => {}
                }
            }
            let connection = self.add_shared_connection(&mut shared).await?;
            Ok(connection.open_bi().await?)
        };
        (timeout(OPEN_TIMEOUT, open).await)
            .with_context(|| format!("no connection within {OPEN_TIMEOUT:?}"))?
    }

    /// A shared connection that no UDP client has used. The TCP and UDP traffic of one program then
    /// reach the backend as one session.
    pub async fn claim_shared_connection(&self) -> Option<Connection> {
        let mut shared = self.shared.lock().await;
        let entry = (shared.iter_mut()).find(|entry| {
            !entry.has_datagram_client && entry.connection.close_reason().is_none()
        })?;
        entry.has_datagram_client = true;
        Some(entry.connection.clone())
    }

    async fn add_shared_connection(
        &self,
        shared: &mut Vec<SharedConnection>,
    ) -> Result<Connection> {
        shared.retain(|entry| entry.connection.close_reason().is_none());
        let connection = self.open_connection().await?;
        shared.push(SharedConnection {
            connection: connection.clone(),
            has_datagram_client: false,
        });
        Ok(connection)
    }

    /// Opens a connection, and reports its end unless this side closes it.
    pub async fn open_connection(&self) -> Result<Connection> {
        let server = self.arguments.server.clone();
        let connection = (self.connect_to_any_address().await)
            .with_context(|| format!("cannot connect to {server}"))?;
        let observed = connection.clone();
        tokio::spawn(async move {
            let cause = match observed.closed().await {
                ConnectionError::LocallyClosed => return,
                ConnectionError::ApplicationClosed(close) => format!(
                    "close {}: {:?}",
                    describe_code(close.error_code),
                    String::from_utf8_lossy(&close.reason)
                ),
                error => error.to_string().escape_debug().to_string(),
            };
            print_progress(format_args!("a connection to {server} has ended: {cause}"));
        });
        Ok(connection)
    }

    async fn connect_to_any_address(&self) -> Result<Connection> {
        let server = self.arguments.server.clone();
        let name = (self.arguments.server_name.clone()).unwrap_or_else(|| match &server {
            HostAddress::Ip(_) => "localhost".to_owned(),
            HostAddress::Name(host, _) => host.clone(),
        });
        let (mut attempts, mut failure) = (JoinSet::new(), anyhow!("the host has no address"));
        for address in spawn_blocking(move || server.resolve()).await?? {
            match self.get_endpoint(address).await {
                Ok(endpoint) => {
                    let (delay, name) = (ATTEMPT_DELAY * attempts.len() as u32, name.clone());
                    attempts.spawn(async move {
                        sleep(delay).await;
                        anyhow::Ok(endpoint.connect(address, &name)?.await?)
                    });
                }
                Err(error) => failure = error,
            }
        }
        while let Some(result) = attempts.join_next().await {
            match result? {
                Ok(connection) => return Ok(connection),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    async fn get_endpoint(&self, server: SocketAddr) -> Result<Endpoint> {
        let ForwardArguments {
            ca_certificate,
            protocol,
            ..
        } = &self.arguments;
        Ok(match self.endpoints.lock().await.entry(server.is_ipv6()) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                (entry.insert(create_client_endpoint(server, ca_certificate, protocol)?)).clone()
            }
        })
    }
}

/// For example `0x4704 (the connector is unreachable)`.
pub(super) fn describe_code(code: VarInt) -> String {
    let code = code.into_inner();
    match ErrorCode::describe(code) {
        Some(meaning) => format!("{code:#x} ({meaning})"),
        None => format!("{code:#x}"),
    }
}
