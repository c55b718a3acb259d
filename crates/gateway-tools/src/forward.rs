//! `forward`: a local TCP and UDP port that leads through one QUIC connection.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use quinn::Connection;
use socket2::SockRef;
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::{DEFAULT_PROTOCOL, create_client_endpoint};

/// Forwards a local TCP and UDP port to a gateway's backend, over one QUIC connection
#[derive(Debug, clap::Args)]
pub struct ForwardArguments {
    /// The local address for TCP and UDP. Whoever reaches it reaches the backend
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The site's service address
    #[arg(long, value_name = "IP:PORT")]
    server: SocketAddr,
    /// The name in the server's certificate
    #[arg(long, value_name = "NAME", default_value = "localhost")]
    server_name: String,
    /// The PEM file of the CA that signed the server's certificate
    #[arg(long, value_name = "FILE")]
    ca_certificate: PathBuf,
    /// The ALPN protocol
    #[arg(long, value_name = "NAME", default_value = DEFAULT_PROTOCOL)]
    protocol: String,
}

/// Runs the command until the QUIC connection ends, which is an error.
pub fn run_forward(arguments: &ForwardArguments) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let (listen, server) = (arguments.listen, arguments.server);
        let forwarder = Forwarder::bind(listen)
            .await
            .with_context(|| format!("cannot listen on {listen}"))?;
        let endpoint =
            create_client_endpoint(server, &arguments.ca_certificate, &arguments.protocol)?;
        let connecting = endpoint.connect(server, &arguments.server_name)?;
        let connection = connecting
            .await
            .with_context(|| format!("cannot connect to {server}"))?;
        eprintln!(
            "forwarding {} to {server}",
            forwarder.listener.local_addr()?
        );
        forwarder
            .run(connection)
            .await
            .context("forwarding has stopped")
    })
}

/// The local sockets of `forward`.
struct Forwarder {
    listener: TcpListener,
    socket: UdpSocket,
}

impl Forwarder {
    /// Listens for TCP and UDP on `address`.
    async fn bind(address: SocketAddr) -> io::Result<Self> {
        let listener = TcpListener::bind(address).await?;
        let socket = UdpSocket::bind(listener.local_addr()?).await?;
        SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
        Ok(Self { listener, socket })
    }

    /// Makes each TCP connection a stream. Datagrams from the backend go to the latest UDP sender.
    async fn run(self, connection: Connection) -> Result<()> {
        let mut buffer = vec![0; 64 << 10];
        let mut latest_sender = None;
        loop {
            tokio::select! {
                accepted = self.listener.accept() => {
                    tokio::spawn(forward_stream(accepted?.0, connection.clone()));
                }
                received = self.socket.recv_from(&mut buffer) => {
                    let (length, sender) = received?;
                    latest_sender = Some(sender);
                    // A datagram that does not fit in a QUIC packet is dropped.
                    let _ = connection.send_datagram(buffer[..length].to_vec().into());
                }
                datagram = connection.read_datagram() => {
                    if let (datagram, Some(sender)) = (datagram?, latest_sender) {
                        let _ = self.socket.send_to(&datagram, sender).await;
                    }
                }
            }
        }
    }
}

/// Copies both directions. A failure on either side becomes a reset on the other.
async fn forward_stream(mut socket: TcpStream, connection: Connection) -> Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    let (mut send, mut receive) = connection.open_bi().await?;
    let mut stream = tokio::io::join(&mut receive, &mut send);
    match tokio::io::copy_bidirectional(&mut socket, &mut stream).await {
        Ok(_) => SockRef::from(&socket).set_linger(None)?,
        Err(_) => send.reset(0u32.into())?,
    }
    Ok(())
}
