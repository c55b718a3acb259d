//! Establishes links. These functions block, so they run on threads of their own.
//!
//! After the TLS handshake the connector sends its worker count, one byte, and its ID, 8 bytes.
//! The link then continues in its own records, whose state can move to another process.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use quic_handoff_admin::DeadlineSocket;
use quic_handoff_config::{Role, SiteCredentialFiles, SiteCredentials, SiteIdentity};
use rustls::{ClientConnection, ServerConnection, Side, StreamOwned};
use socket2::{SockRef, TcpKeepalive};

use super::cipher::RecordCipher;
use super::connect::connect_socket;
use super::{LinkEnd, LinkStream, PacketCipher, bind_datagram_socket};
use crate::protocol::{ConnectorId, LINK_PROTOCOL};

/// The ALPN protocol of a connector's admin API, which shares the port of its links.
pub const ADMIN_PROTOCOL: &[u8] = b"quic-handoff-connector-admin/1";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a node can take to have a link again once its path works. Sessions wait this much longer
/// than `resume_timeout`, at both ends.
pub(crate) const REDIAL_TIME: Duration = Duration::from_millis(500);
/// A link on which nothing arrives for this long has failed.
pub(crate) const LINK_TIMEOUT: Duration = Duration::from_secs(3);
/// The kernel would queue megabytes, and every later frame would wait behind them.
const MAX_UNSENT_KERNEL_BYTES: u32 = 128 << 10;
/// The largest value of `TCP_MAXSEG`.
const MAX_SEGMENT_SIZE: usize = 32_767;

/// A process's certificate. It is read again for each link, so a renewed one needs no restart.
#[derive(Clone)]
pub struct Identity {
    files: SiteCredentialFiles,
    pub site: String,
    pub role: Role,
    cache: Arc<Mutex<CredentialCache>>,
}

struct CredentialCache {
    credentials: SiteCredentials,
    /// The error of the latest load, so that a lasting one is logged once.
    error: Option<String>,
}

impl Identity {
    /// Fails unless `files` hold valid credentials of `role` in `site`.
    pub fn load(files: SiteCredentialFiles, site: String, role: Role) -> Result<Self> {
        let cache = CredentialCache {
            credentials: SiteCredentials::load_for_role(&files, &site, role)?,
            error: None,
        };
        Ok(Self {
            files,
            site,
            role,
            cache: Arc::new(Mutex::new(cache)),
        })
    }

    /// The credentials in the files, or the latest valid ones while the files are missing or invalid.
    pub fn load_credentials(&self) -> SiteCredentials {
        let result = SiteCredentials::load_for_role(&self.files, &self.site, self.role);
        let mut cache = self.cache.lock().unwrap_or_else(PoisonError::into_inner);
        match result {
            Ok(credentials) => (cache.credentials, cache.error) = (credentials, None),
            Err(error) => {
                let error = format!("{:#}", anyhow::Error::new(error));
                if cache.error.as_ref() != Some(&error) {
                    tracing::error!(
                        error,
                        "cannot load the credentials, so new links use the previous ones"
                    );
                    cache.error = Some(error);
                }
            }
        }
        cache.credentials.clone()
    }
}

/// A node's end of a new link.
pub struct DialedLink {
    pub end: LinkEnd,
    pub socket: TcpStream,
    /// It is not connected, because a connector with several addresses can answer from another.
    pub datagram_socket: UdpSocket,
    pub connector_id: ConnectorId,
    pub worker_count: u8,
}

/// Connects to a connector's port, with TCP segments that fit `mtu` in both directions.
pub fn connect_tls(
    site: &str,
    load_credentials: impl FnOnce() -> SiteCredentials,
    (address, mtu): (SocketAddr, usize),
    protocols: &[&[u8]],
) -> Result<StreamOwned<ClientConnection, TcpStream>> {
    let header_size = if address.is_ipv4() { 40 } else { 60 };
    let segment_size = (mtu - header_size).min(MAX_SEGMENT_SIZE) as u32;
    let mut socket = connect_socket(address, segment_size, HANDSHAKE_TIMEOUT)?;
    configure_socket(&socket)?;
    let mut config = load_credentials().build_client_config();
    config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
    let connector = SiteIdentity {
        site: site.to_owned(),
        role: Role::Connector,
    };
    let mut tls = ClientConnection::new(Arc::new(config), connector.to_server_name())?;
    while tls.is_handshaking() {
        tls.complete_io(&mut socket).context("TLS handshake")?;
    }
    Ok(StreamOwned::new(tls, socket))
}

/// Connects to the worker of a connector that listens on `address`.
pub fn dial_link(identity: &Identity, address: SocketAddr, mtu: usize) -> Result<DialedLink> {
    let mut stream = connect_tls(
        &identity.site,
        || identity.load_credentials(),
        (address, mtu),
        &[LINK_PROTOCOL],
    )?;
    let mut greeting = [0; 9];
    stream.read_exact(&mut greeting).context("TLS handshake")?;
    let [worker_count, id @ ..] = greeting;
    let (tls, socket) = stream.into_parts();
    let datagram_socket = bind_datagram_socket(match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    })?;
    let mut end = create_link_end(tls.into(), Side::Client, &socket)?;
    end.datagram_address = Some(address);
    Ok(DialedLink {
        end,
        socket,
        datagram_socket,
        connector_id: ConnectorId(u64::from_be_bytes(id)),
        worker_count,
    })
}

/// Authenticates a member of the site, and returns its role.
pub fn accept_tls(
    identity: &Identity,
    socket: TcpStream,
) -> Result<(StreamOwned<ServerConnection, DeadlineSocket>, Role)> {
    configure_socket(&socket)?;
    let mut config = identity.load_credentials().build_server_config();
    let protocols = [LINK_PROTOCOL, ADMIN_PROTOCOL];
    config.alpn_protocols = protocols.map(<[u8]>::to_vec).into();
    config.send_tls13_tickets = 0;
    let mut tls = ServerConnection::new(Arc::new(config))?;
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    let mut socket = DeadlineSocket { socket, deadline };
    tls.complete_io(&mut socket).context("TLS handshake")?;
    (tls.alpn_protocol()).context("the peer offered no link protocol version")?;
    let peer = SiteIdentity::read_peer_role(&tls, &identity.site).map_err(anyhow::Error::msg)?;
    anyhow::ensure!(
        !matches!(peer, Role::Joiner(_)),
        "the peer has only a join token"
    );
    Ok((StreamOwned::new(tls, socket), peer))
}

/// Greets an authenticated node.
pub fn accept_link(
    mut stream: StreamOwned<ServerConnection, DeadlineSocket>,
    id: ConnectorId,
    worker_count: u8,
) -> Result<(LinkEnd, TcpStream)> {
    stream.write_all(&[&[worker_count], &id.0.to_be_bytes()[..]].concat())?;
    stream.flush()?;
    let (tls, DeadlineSocket { socket, .. }) = stream.into_parts();
    Ok((create_link_end(tls.into(), Side::Server, &socket)?, socket))
}

fn create_link_end(tls: rustls::Connection, side: Side, socket: &TcpStream) -> Result<LinkEnd> {
    socket.set_nonblocking(true)?;
    let stream = LinkStream::new(RecordCipher::new(&tls, side)?);
    Ok(LinkEnd::new(stream, PacketCipher::new(&tls, side)?))
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    socket.set_write_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let interval = Duration::from_secs(1);
    let socket = SockRef::from(socket);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_KERNEL_BYTES)?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(interval)
            .with_interval(interval),
    )?;
    socket.set_tcp_user_timeout(Some(LINK_TIMEOUT))
}
