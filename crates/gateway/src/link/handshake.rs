//! Establishes links. These functions block, so they run on threads of their own.
//!
//! After the TLS handshake the connector sends its worker count, one byte. The node then pings over
//! UDP, so a link is up only if both of its halves work.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::DeadlineSocket;
use quic_handoff_config::{Role, SiteCredentialFiles, SiteCredentials, SiteIdentity};
use rustls::{ClientConnection, ServerConnection, Side};
use socket2::{SockRef, TcpKeepalive};

use super::{LinkStream, PacketCipher};
use crate::protocol::LINK_PROTOCOL;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(2);
/// A link whose peer acknowledges or reads nothing for this long has failed.
const LINK_TIMEOUT: Duration = Duration::from_secs(3);
const PING_COUNT: u32 = 40;
const DATAGRAM_BUFFER_SIZE: usize = 4 << 20;

/// A process's certificate. It is read again for each link, so a renewed one needs no restart.
#[derive(Clone)]
pub struct Identity {
    pub files: SiteCredentialFiles,
    pub site: String,
    pub role: Role,
}

impl Identity {
    pub fn load_credentials(&self) -> Result<SiteCredentials> {
        Ok(SiteCredentials::load_for_role(
            &self.files,
            &self.site,
            self.role,
        )?)
    }
}

pub fn bind_datagram_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(DATAGRAM_BUFFER_SIZE)?;
    SockRef::from(&socket).set_send_buffer_size(DATAGRAM_BUFFER_SIZE)?;
    Ok(socket)
}

/// Connects to one worker of a connector. Also returns the connector's worker count.
pub fn dial_link(
    identity: &Identity,
    address: SocketAddr,
) -> Result<(LinkStream, UdpSocket, PacketCipher, u8)> {
    let mut socket = TcpStream::connect_timeout(&address, HANDSHAKE_TIMEOUT)?;
    configure_socket(&socket)?;
    let mut config = identity.load_credentials()?.build_client_config();
    config.alpn_protocols = vec![LINK_PROTOCOL.to_vec()];
    let connector = SiteIdentity {
        site: identity.site.clone(),
        role: Role::Connector,
    };
    let mut tls = ClientConnection::new(Arc::new(config), connector.to_server_name())?;
    let mut worker_count = [0];
    rustls::Stream::new(&mut tls, &mut socket)
        .read_exact(&mut worker_count)
        .context("TLS handshake")?;
    let tls = rustls::Connection::from(tls);
    let mut cipher = PacketCipher::new(&tls, Side::Client)?;
    let datagram_socket = connect_datagram_socket(address, &mut cipher)?;
    Ok((
        LinkStream::new(socket, tls)?,
        datagram_socket,
        cipher,
        worker_count[0],
    ))
}

fn connect_datagram_socket(address: SocketAddr, cipher: &mut PacketCipher) -> Result<UdpSocket> {
    let socket = bind_datagram_socket(match address {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    })?;
    socket.connect(address)?;
    socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT / PING_COUNT))?;
    let mut buffer = [0; 64];
    for _ in 0..PING_COUNT {
        socket.send(cipher.seal(&[]))?;
        if let Ok(length) = socket.recv(&mut buffer)
            && cipher.open(&mut buffer[..length]).is_some()
        {
            socket.set_nonblocking(true)?;
            return Ok(socket);
        }
    }
    bail!(
        "the connector answers on TCP, but not on UDP port {}",
        address.port()
    )
}

/// Authenticates a node. Also returns its role.
pub fn accept_link(
    identity: &Identity,
    socket: TcpStream,
    worker_count: u8,
) -> Result<(LinkStream, PacketCipher, Role)> {
    configure_socket(&socket)?;
    let mut config = identity.load_credentials()?.build_server_config();
    config.alpn_protocols = vec![LINK_PROTOCOL.to_vec()];
    let mut tls = ServerConnection::new(Arc::new(config))?;
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    let mut stream = DeadlineSocket { socket, deadline };
    tls.complete_io(&mut stream).context("TLS handshake")?;
    ensure!(
        tls.alpn_protocol() == Some(LINK_PROTOCOL),
        "the peer offered no link protocol version"
    );
    let peer = SiteIdentity::read_peer_role(&tls, &identity.site).map_err(anyhow::Error::msg)?;
    ensure!(
        matches!(peer, Role::Node(_)),
        "the peer is {peer}, not a node"
    );
    rustls::Stream::new(&mut tls, &mut stream).write_all(&[worker_count])?;
    let tls = rustls::Connection::from(tls);
    let cipher = PacketCipher::new(&tls, Side::Server)?;
    Ok((LinkStream::new(stream.socket, tls)?, cipher, peer))
}

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    socket.set_write_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let interval = Duration::from_secs(1);
    let socket = SockRef::from(socket);
    socket.set_tcp_keepalive(
        &TcpKeepalive::new()
            .with_time(interval)
            .with_interval(interval),
    )?;
    socket.set_tcp_user_timeout(Some(LINK_TIMEOUT))
}
