//! Mutual TLS 1.3 between members of a site, carrying lines of JSON.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quic_handoff_config::{Role, SiteCredentials, SiteIdentity};
use quic_handoff_io::open_with_reserve;
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{Domain, Socket, Type};

use crate::DeadlineSocket;

const MAX_MESSAGE_LENGTH: u64 = 4 << 20;

/// What a channel is for. ALPN selects it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// The admin API.
    Admin,
    /// The exchange in which two nodes agree on versions and on a link key.
    PeerLink,
    /// The admission of a new member.
    Join,
}

impl Protocol {
    const ALL: [Self; 3] = [Self::Admin, Self::PeerLink, Self::Join];

    fn alpn(self) -> &'static [u8] {
        match self {
            Self::Admin => b"quic-handoff-admin/1",
            Self::PeerLink => b"quic-handoff-link/1",
            Self::Join => b"quic-handoff-join/1",
        }
    }
}

/// The TLS settings of both ends, built from a member's site credentials.
#[derive(Clone, Debug)]
pub struct SiteTls {
    site: String,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    local_ip: Option<IpAddr>,
}

impl SiteTls {
    /// Settings that present `credentials`, and trust only their site.
    pub fn new(credentials: &SiteCredentials) -> Self {
        let mut server = credentials.build_server_config();
        server.alpn_protocols = Protocol::ALL
            .map(|protocol| protocol.alpn().to_vec())
            .into();
        Self {
            site: credentials.identity.site.clone(),
            client: Arc::new(credentials.build_client_config()),
            server: Arc::new(server),
            local_ip: None,
        }
    }

    /// Makes outgoing connections come from `ip`.
    pub fn with_local_ip(self, ip: IpAddr) -> Self {
        Self {
            local_ip: Some(ip),
            ..self
        }
    }

    /// Connects to `address`, and checks that the server is a node of the site.
    pub fn connect(
        &self,
        address: SocketAddr,
        protocol: Protocol,
        timeout: Duration,
    ) -> io::Result<Channel> {
        let mut config = ClientConfig::clone(&self.client);
        config.alpn_protocols = vec![protocol.alpn().to_vec()];
        let name = SiteIdentity::site_server_name(&self.site);
        let connection = ClientConnection::new(Arc::new(config), name).map_err(io::Error::other)?;
        let socket =
            open_with_reserve(|| Socket::new(Domain::for_address(address), Type::STREAM, None))?;
        if let Some(ip) = self.local_ip {
            socket.bind(&SocketAddr::new(ip, 0).into())?;
        }
        socket.connect_timeout(&address.into(), timeout)?;
        self.complete_handshake(connection.into(), socket.into(), timeout)
    }

    /// Completes the server's handshake with a member of the site. The caller must then check
    /// [`Channel::peer_role`].
    pub fn accept(&self, socket: TcpStream, timeout: Duration) -> io::Result<Channel> {
        let connection = ServerConnection::new(self.server.clone()).map_err(io::Error::other)?;
        self.complete_handshake(connection.into(), socket, timeout)
    }

    fn complete_handshake(
        &self,
        mut connection: Connection,
        socket: TcpStream,
        timeout: Duration,
    ) -> io::Result<Channel> {
        socket.set_nodelay(true)?;
        connection.set_buffer_limit(None);
        let mut socket = DeadlineSocket {
            socket,
            deadline: Instant::now() + timeout,
        };
        while connection.is_handshaking() {
            connection.complete_io(&mut socket)?;
        }
        let peer_role =
            SiteIdentity::read_peer_role(&connection, &self.site).map_err(io::Error::other)?;
        Ok(Channel {
            peer_role,
            stream: BufReader::new(TlsStream { connection, socket }),
        })
    }
}

/// An established, mutually authenticated connection.
pub struct Channel {
    peer_role: Role,
    stream: BufReader<TlsStream>,
}

impl Channel {
    /// The protocol that ALPN selected.
    pub fn protocol(&self) -> Option<Protocol> {
        let alpn = self.connection().alpn_protocol()?;
        Protocol::ALL
            .into_iter()
            .find(|protocol| protocol.alpn() == alpn)
    }

    /// The role in the peer's verified certificate.
    pub fn peer_role(&self) -> Role {
        self.peer_role
    }

    /// The peer's verified certificate, in DER.
    pub fn peer_certificate(&self) -> &[u8] {
        let chain = self.connection().peer_certificates();
        &chain.expect("the peer's role is from its certificate")[0]
    }

    /// Fills `key` with a secret that only the two ends know
    /// ([RFC 8446 §7.5](https://www.rfc-editor.org/rfc/rfc8446#section-7.5)).
    pub fn export_key(&self, label: &[u8], key: &mut [u8]) -> io::Result<()> {
        self.connection()
            .export_keying_material(key, label, None)
            .map(drop)
            .map_err(io::Error::other)
    }

    /// Sends one message within `timeout`.
    pub fn send_message(&mut self, message: &impl Serialize, timeout: Duration) -> io::Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        let TlsStream { connection, socket } = self.stream.get_mut();
        socket.deadline = Instant::now() + timeout;
        connection.writer().write_all(&line)?;
        while connection.wants_write() {
            connection.write_tls(socket)?;
        }
        Ok(())
    }

    /// Receives one message within `timeout`. One that does not parse gives `InvalidData`.
    pub fn receive_message<T: DeserializeOwned>(&mut self, timeout: Duration) -> io::Result<T> {
        self.stream.get_mut().socket.deadline = Instant::now() + timeout;
        let mut line = Vec::new();
        self.stream
            .by_ref()
            .take(MAX_MESSAGE_LENGTH)
            .read_until(b'\n', &mut line)?;
        if line.last() == Some(&b'\n') {
            serde_json::from_slice(&line)
                .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
        } else if line.len() as u64 == MAX_MESSAGE_LENGTH {
            Err(io::Error::other(format!(
                "message is longer than {MAX_MESSAGE_LENGTH} bytes"
            )))
        } else {
            Err(io::Error::new(
                io::ErrorKind::UnexpectedEof,
                "the peer closed the connection",
            ))
        }
    }

    fn connection(&self) -> &Connection {
        &self.stream.get_ref().connection
    }
}

struct TlsStream {
    connection: Connection,
    socket: DeadlineSocket,
}

impl Read for TlsStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.connection.reader().read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.connection.complete_io(&mut self.socket)?;
                }
                // Messages delimit themselves, so a missing close_notify alert hides nothing.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => return Ok(0),
                result => return result,
            }
        }
    }
}
