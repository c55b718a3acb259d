//! A QUIC client that starts a handshake with one node, through the service address.
//!
//! Its first packet has a connection ID of that node, so routers and other nodes pass it there. It closes the
//! connection instead of sending its Finished, so no application sees it, and it needs no client certificate.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{
    ClientConfig, Connection, ConnectionId, DatagramEvent, Dir, Endpoint, Event, VarInt,
};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{WebPkiSupportedAlgorithms, aws_lc_rs};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, SignatureScheme};
use serde::{Deserialize, Serialize};

/// HTTP/3 needs this many ([RFC 9114 §6.2](https://www.rfc-editor.org/rfc/rfc9114#section-6.2)).
const REQUIRED_UNIDIRECTIONAL_COUNT: usize = 3;

/// What the node's transport parameters allow a new client.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Permissions {
    has_bidirectional_stream: bool,
    /// At most [`REQUIRED_UNIDIRECTIONAL_COUNT`].
    unidirectional_count: usize,
}

impl Permissions {
    /// Describes what `old` allowed, and `self` does not.
    pub fn find_regression(self, old: Self) -> Option<String> {
        if old.has_bidirectional_stream && !self.has_bidirectional_stream {
            return Some("can open no bidirectional stream".into());
        }
        let count = self.unidirectional_count;
        (count < old.unidirectional_count)
            .then(|| format!("can open only {count} unidirectional streams"))
    }

    fn measure(connection: &mut Connection) -> Self {
        let mut streams = connection.streams();
        Self {
            has_bidirectional_stream: streams.open(Dir::Bi).is_some(),
            unidirectional_count: std::iter::from_fn(|| streams.open(Dir::Uni))
                .take(REQUIRED_UNIDIRECTIONAL_COUNT)
                .count(),
        }
    }
}

/// The parameters of one handshake.
pub struct Attempt<'a> {
    pub address: SocketAddr,
    pub server_name: &'a str,
    pub protocols: &'a [String],
    /// A connection ID of the node, in hexadecimal.
    pub initial_id: &'a str,
}

impl Attempt<'_> {
    /// Fails unless the node completes its side of the handshake within `timeout`.
    pub fn run_handshake(&self, timeout: Duration) -> Result<Permissions> {
        let socket = match self.address {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)),
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)),
        }?;
        socket.connect(self.address)?;
        let (start_time, config) = (Instant::now(), self.create_config()?);
        let mut endpoint = Endpoint::new(Arc::default(), None, false, None);
        let (_, mut connection) =
            endpoint.connect(start_time, config, self.address, self.server_name)?;
        let mut buffer = vec![0; usize::from(u16::MAX)];
        let result = loop {
            let now = Instant::now();
            connection.handle_timeout(now);
            match connection.poll() {
                Some(Event::Connected) => break Ok(Permissions::measure(&mut connection)),
                Some(Event::ConnectionLost { reason }) => bail!(reason),
                Some(_) => continue,
                None if now - start_time >= timeout => break Err(timeout),
                None => send_datagrams(&mut connection, &socket)?,
            }
            let deadline = connection.poll_timeout().unwrap_or(now + timeout);
            let wait = deadline.min(start_time + timeout) - now;
            socket.set_read_timeout(Some(wait.max(Duration::from_millis(1))))?;
            if let Ok(length) = socket.recv(&mut buffer) {
                let (now, datagram) = (Instant::now(), buffer[..length].into());
                if let Some(DatagramEvent::ConnectionEvent(_, event)) =
                    endpoint.handle(now, self.address, None, None, datagram, &mut Vec::new())
                {
                    connection.handle_event(event);
                }
            }
        };
        connection.close(Instant::now(), VarInt::default(), Default::default());
        send_datagrams(&mut connection, &socket)?;
        result
            .ok()
            .with_context(|| format!("no answer within {timeout:?}"))
    }

    fn create_config(&self) -> Result<ClientConfig> {
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = SignatureVerifier(provider.signature_verification_algorithms);
        let mut tls = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(verifier))
            .with_no_client_auth();
        tls.alpn_protocols = self.protocols.iter().map(|it| it.clone().into()).collect();
        let mut id = [0; 20];
        let id =
            (id.get_mut(..self.initial_id.len() / 2)).context("its connection ID is too long")?;
        hex::decode_to_slice(self.initial_id, id)?;
        let id = ConnectionId::new(id);
        let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
        config.initial_dst_cid_provider(Arc::new(move || id));
        Ok(config)
    }
}

fn send_datagrams(connection: &mut Connection, socket: &UdpSocket) -> std::io::Result<()> {
    let mut datagram = Vec::new();
    while (connection.poll_transmit(Instant::now(), 1, &mut datagram)).is_some() {
        socket.send(&std::mem::take(&mut datagram))?;
    }
    Ok(())
}

/// Checks only that the server has its certificate's key. [`Profile`](super::Profile) judges the chain, and the client sends no data.
#[derive(Debug)]
struct SignatureVerifier(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for SignatureVerifier {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
