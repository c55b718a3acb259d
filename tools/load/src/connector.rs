//! The TLS and QUIC configuration that all clients of a workload share.

use std::fs::{File, OpenOptions};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quic_handoff_history::print_progress;
use quinn_proto::crypto::rustls::QuicClientConfig;
use quinn_proto::{ClientConfig, EndpointConfig, TransportConfig};
use rustls::crypto::aws_lc_rs::{self, cipher_suite, kx_group};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};

use crate::workload::{CipherSuite, ConnectionSettings, Workload};

/// The ALPN identifier of the probe protocol.
pub const PROBE_ALPN: &[u8] = b"handoff-probe/1";
/// As in browsers. With 333 ms, three lost handshake packets outlast a 5 s idle timeout.
const INITIAL_RTT: Duration = Duration::from_millis(100);

/// How clients authenticate the server.
#[derive(Clone, Debug)]
pub struct TlsOptions {
    /// The trusted certificate authorities, in PEM format.
    pub ca_pem: Vec<u8>,
    /// The name that the server's certificate must have.
    pub server_name: String,
    /// Receives the TLS secrets of every connection.
    pub key_log: Option<Arc<dyn rustls::KeyLog>>,
}

/// Everything that clients need to connect to one server.
#[derive(Clone)]
pub struct Connector {
    pub(crate) client_config: ClientConfig,
    pub(crate) endpoint_config: EndpointConfig,
    pub(crate) settings: ConnectionSettings,
    pub(crate) server_address: SocketAddr,
    pub(crate) server_name: String,
}

impl Connector {
    /// Validates `tls` and `server_address`, and builds the shared configuration.
    pub fn new(workload: &Workload, tls: &TlsOptions, server_address: SocketAddr) -> Result<Self> {
        ensure!(
            server_address.port() != 0 && !server_address.ip().is_unspecified(),
            "server address {server_address} needs a specific IP address and port"
        );
        ServerName::try_from(tls.server_name.as_str())
            .with_context(|| format!("invalid server name {:?}", tls.server_name))?;
        let settings = workload.connection.clone();
        let mut client_config = ClientConfig::new(Arc::new(build_tls_config(tls, workload)?));
        client_config.transport_config(Arc::new(build_transport_config(workload)?));
        Ok(Self {
            client_config,
            endpoint_config: EndpointConfig::default(),
            settings,
            server_address,
            server_name: tls.server_name.clone(),
        })
    }
}

fn build_tls_config(tls: &TlsOptions, workload: &Workload) -> Result<QuicClientConfig> {
    let settings = &workload.connection;
    let mut roots = rustls::RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(&tls.ca_pem) {
        roots
            .add(certificate.context("the CA file is not valid PEM")?)
            .context("invalid CA certificate")?;
    }
    ensure!(!roots.is_empty(), "the CA file has no PEM certificate");
    let mut cipher_suites = match settings.cipher_suite {
        CipherSuite::Aes128Gcm => Vec::new(),
        CipherSuite::Aes256Gcm => vec![cipher_suite::TLS13_AES_256_GCM_SHA384],
        CipherSuite::ChaCha20Poly1305 => vec![cipher_suite::TLS13_CHACHA20_POLY1305_SHA256],
    };
    // rustls needs this suite for Initial packets.
    cipher_suites.push(cipher_suite::TLS13_AES_128_GCM_SHA256);
    let provider = rustls::crypto::CryptoProvider {
        cipher_suites,
        kx_groups: vec![kx_group::X25519],
        ..aws_lc_rs::default_provider()
    };
    // The first call seeds the provider's generator, which takes about 50 ms.
    provider
        .secure_random
        .fill(&mut [0])
        .map_err(rustls::Error::from)?;
    let mut config = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_root_certificates(roots)
        .with_no_client_auth();
    let protocol = if settings.webtransport {
        crate::webtransport::ALPN
    } else if workload.rooms.is_some() {
        quic_handoff_rooms::protocol::PROTOCOL
    } else {
        PROBE_ALPN
    };
    config.alpn_protocols = vec![protocol.to_vec()];
    config.resumption = rustls::client::Resumption::disabled();
    if let Some(key_log) = &tls.key_log {
        config.key_log = key_log.clone();
    }
    Ok(QuicClientConfig::try_from(config)?)
}

fn build_transport_config(workload: &Workload) -> Result<TransportConfig> {
    let settings = &workload.connection;
    let subscription_counts = workload
        .classes
        .iter()
        .filter_map(|class| Some(class.ticks.as_ref()?.subscriptions));
    let server_stream_count =
        subscription_counts.max().unwrap_or(0) + u32::from(settings.webtransport);
    let mut config = TransportConfig::default();
    config
        .max_idle_timeout(Some(settings.idle_timeout.try_into()?))
        .keep_alive_interval(Some(settings.keep_alive_interval).filter(|it| !it.is_zero()))
        .max_concurrent_bidi_streams(0_u32.into())
        .max_concurrent_uni_streams(server_stream_count.into())
        .stream_receive_window(settings.stream_window_bytes.into())
        .initial_rtt(INITIAL_RTT)
        .mtu_discovery_config(None);
    Ok(config)
}

/// Writes TLS secrets in the NSS key log format, to a file that only its owner can read.
#[derive(Debug)]
pub struct KeyLogFile(File);

impl KeyLogFile {
    /// Opens `path` for appending, and creates it if necessary.
    pub fn create(path: &Path) -> Result<Self> {
        let mut options = OpenOptions::new();
        let file = options.create(true).append(true).mode(0o600).open(path);
        Ok(Self(file.with_context(|| {
            format!("cannot open key log {}", path.display())
        })?))
    }
}

impl rustls::KeyLog for KeyLogFile {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        let [client_random, secret] = [client_random, secret].map(hex::encode);
        let line = format!("{label} {client_random} {secret}\n");
        if let Err(error) = (&self.0).write_all(line.as_bytes()) {
            print_progress(format_args!("cannot write to the key log: {error}"));
        }
    }
}
