//! `forward`: a local TCP and UDP port that leads to a gateway's backend.

mod datagrams;
mod stream;
mod tunnel;

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_config::HostAddress;
use quic_handoff_gateway::connector::raise_open_file_limit;
use quic_handoff_history::print_progress;
use socket2::SockRef;
use tokio::net::{TcpListener, UdpSocket};

use self::datagrams::forward_datagrams;
use self::stream::forward_stream;
use self::tunnel::Tunnel;
use crate::DEFAULT_PROTOCOL;
use crate::client::RECEIVE_BUFFER_SIZE;

/// The pause after an error such as a lack of descriptors.
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Forwards a local TCP and UDP port to a gateway's backend, over QUIC
#[derive(Clone, Debug, clap::Args)]
pub struct ForwardArguments {
    /// The local address for TCP and UDP. Whoever reaches it reaches the backend
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The site's service address
    #[arg(long, value_name = "HOST:PORT")]
    server: HostAddress,
    /// The name in the server's certificate [default: the host name of --server, or localhost]
    #[arg(long, value_name = "NAME")]
    server_name: Option<String>,
    /// The PEM file of the CA that signed the server's certificate
    #[arg(long, value_name = "FILE")]
    ca_certificate: PathBuf,
    /// The ALPN protocol
    #[arg(long, value_name = "NAME", default_value = DEFAULT_PROTOCOL)]
    protocol: String,
}

/// Runs the command until it is killed. Only a failure of the first connection is an error: a
/// connection that ends later is replaced when a local client needs one.
pub fn run_forward(arguments: &ForwardArguments) -> Result<()> {
    raise_open_file_limit()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async {
        let (listen, server) = (arguments.listen, &arguments.server);
        let (listener, socket) =
            (bind_sockets(listen).await).with_context(|| format!("cannot listen on {listen}"))?;
        let tunnel = Arc::new(Tunnel::start(arguments.clone()).await?);
        print_progress(format_args!(
            "forwarding {} to {server}",
            listener.local_addr()?
        ));
        tokio::spawn(forward_datagrams(Arc::new(socket), tunnel.clone()));
        loop {
            match listener.accept().await {
                Ok((socket, address)) => {
                    let tunnel = tunnel.clone();
                    tokio::spawn(async move {
                        if let Err(error) = forward_stream(socket, &tunnel).await {
                            print_progress(format_args!("TCP client {address}: {error:#}"));
                        }
                    });
                }
                Err(error) => {
                    print_progress(format_args!("cannot accept a TCP connection: {error}"));
                    tokio::time::sleep(RETRY_DELAY).await;
                }
            }
        }
    })
}

async fn bind_sockets(address: SocketAddr) -> io::Result<(TcpListener, UdpSocket)> {
    let listener = TcpListener::bind(address).await?;
    let socket = UdpSocket::bind(listener.local_addr()?).await?;
    SockRef::from(&socket).set_recv_buffer_size(RECEIVE_BUFFER_SIZE)?;
    Ok((listener, socket))
}
