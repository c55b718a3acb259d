//! Clients whose outgoing packets a test can drop.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};

use quic_handoff_cluster::SERVER_NAME;
use quic_handoff_gateway_tools::{DEFAULT_PROTOCOL, create_client_endpoint};
use quinn::udp::{RecvMeta, Transmit};
use quinn::{AsyncUdpSocket, Connection, Runtime, TokioRuntime, UdpPoller};

use crate::support::GatewaySite;

/// Connects a client that sends nothing while `is_muted` is set. It still receives.
pub async fn connect_client_with_mute_flag(
    site: &GatewaySite,
    is_muted: Arc<AtomicBool>,
) -> Connection {
    let server = site.cluster.service_address();
    let endpoint =
        create_client_endpoint(server, &site.cluster.ca_certificate(), DEFAULT_PROTOCOL).unwrap();
    let socket = UdpSocket::bind((endpoint.local_addr().unwrap().ip(), 0)).unwrap();
    let inner = TokioRuntime.wrap_udp_socket(socket).unwrap();
    (endpoint.rebind_abstract(Arc::new(MutingSocket { inner, is_muted }))).unwrap();
    let connecting = endpoint.connect(server, SERVER_NAME).unwrap();
    connecting.await.unwrap()
}

#[derive(Debug)]
struct MutingSocket {
    inner: Arc<dyn AsyncUdpSocket>,
    is_muted: Arc<AtomicBool>,
}

impl AsyncUdpSocket for MutingSocket {
    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.inner.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        match self.is_muted.load(Ordering::Relaxed) {
            true => Ok(()),
            false => self.inner.try_send(transmit),
        }
    }

    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut<'_>],
        metadata: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        self.inner.poll_recv(context, buffers, metadata)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.inner.local_addr()
    }
}
