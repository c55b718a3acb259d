//! The authorization callback over TLS.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quic_handoff_config::{CertificateAuthority, CertificateFiles, Validity, read_certificates};
use quic_handoff_gateway::AuthorizationSettings;
use quic_handoff_gateway::protocol::ErrorCode;
use rustls::ServerConfig;
use rustls::pki_types::PrivateKeyDer;
use rustls::pki_types::pem::PemObject;
use serde_json::json;
use tempfile::TempDir;
use tokio_rustls::TlsAcceptor;

use crate::callback::Callback;
use crate::support::*;

struct TestAuthority {
    authority: CertificateAuthority,
    directory: TempDir,
}

impl TestAuthority {
    fn generate() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let files = name_files(directory.path(), "ca");
        Self {
            authority: CertificateAuthority::generate("callback CA", &files).unwrap(),
            directory,
        }
    }

    fn certificate_path(&self) -> PathBuf {
        name_files(self.directory.path(), "ca").certificate
    }

    /// Terminates TLS in front of `callback`, with a new certificate for `name`.
    fn start_proxy(&self, callback: &Callback, name: &str, validity: Validity) -> SocketAddr {
        let files = name_files(self.directory.path(), "server");
        (self.authority)
            .issue_server_certificate(&[name.to_owned()], validity, &files)
            .unwrap();
        let chain = read_certificates(&files.certificate).unwrap();
        let key = PrivateKeyDer::from_pem_file(&files.private_key).unwrap();
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let builder = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth();
        let config = Arc::new(builder.with_single_cert(chain, key).unwrap());
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(run_proxy(listener, config.into(), callback.address()));
        address
    }
}

fn name_files(directory: &Path, stem: &str) -> CertificateFiles {
    CertificateFiles {
        certificate: directory.join(format!("{stem}.pem")),
        private_key: directory.join(format!("{stem}.key")),
    }
}

async fn run_proxy(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    upstream_address: SocketAddr,
) -> io::Result<()> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    loop {
        let handshake = acceptor.accept(listener.accept().await?.0);
        tokio::spawn(async move {
            let mut client = handshake.await?;
            let mut upstream = tokio::net::TcpStream::connect(upstream_address).await?;
            tokio::io::copy_bidirectional(&mut client, &mut upstream).await
        });
    }
}

fn start_site(proxy_address: SocketAddr, ca_certificate: Option<PathBuf>) -> GatewaySite {
    GatewaySite::start_with_authorization(&AuthorizationSettings {
        url: format!("https://node:secret-password@{proxy_address}/authorize"),
        ca_certificate,
        timeout: Duration::from_secs(60),
        max_first_message_size: 0,
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn trusted_callback_admits_and_rejects_clients() {
    let (authority, callback) = (TestAuthority::generate(), Callback::start());
    let address = authority.start_proxy(&callback, "127.0.0.1", Validity::from_days(1));
    // A bundle as a Windows editor saves it.
    let path = authority.certificate_path();
    let bundle = [&authority, &TestAuthority::generate()]
        .map(|authority| std::fs::read_to_string(authority.certificate_path()).unwrap());
    let text = format!("\u{feff}{}", bundle.concat().replace('\n', "\r\n"));
    std::fs::write(&path, text).unwrap();
    let site = start_site(address, Some(path));

    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let route = json!({"connector": "default", "backend": site.backend_address});
    assert_eq!(
        callback.answer_request(200, &route)["protocol"],
        "gateway/1"
    );
    backend.open_stream(&client).await;

    let client = site.connect_client().await;
    callback.answer_request(403, &json!({"reason": "banned"}));
    assert_eq!(expect_close(&client, ErrorCode::Rejected).await, "banned");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn callback_with_an_invalid_certificate_gets_no_request() {
    let (authority, other_authority) = (TestAuthority::generate(), TestAuthority::generate());
    let callback = Callback::start();
    let valid = Validity::from_days(1);
    let expired = Validity {
        not_after: SystemTime::now() - Duration::from_secs(60),
        ..valid
    };
    for (trusted_authority, name, validity, expected_cause) in [
        (None, "127.0.0.1", valid, "UnknownIssuer"),
        (Some(&other_authority), "127.0.0.1", valid, "BadSignature"),
        (Some(&authority), "localhost", valid, "not valid for name"),
        (
            Some(&authority),
            "127.0.0.1",
            expired,
            "certificate expired",
        ),
    ] {
        let address = authority.start_proxy(&callback, name, validity);
        let site = start_site(
            address,
            trusted_authority.map(TestAuthority::certificate_path),
        );
        expect_close(&site.connect_client().await, ErrorCode::AuthorizationFailed).await;
        let log = std::fs::read_to_string(site.cluster.nodes[0].log_path()).unwrap();
        assert!(log.contains(expected_cause), "{log}");
        assert!(!log.contains("secret-password"), "{log}");
    }
    callback.expect_no_request();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn config_check_reads_the_ca_certificate() {
    let (authority, callback) = (TestAuthority::generate(), Callback::start());
    let site = start_site(callback.address(), Some(authority.certificate_path()));
    std::fs::write(authority.certificate_path(), "truncated").unwrap();
    let output = Command::new(BINARY)
        .args(["config", "check", "--config"])
        .arg(site.cluster.nodes[0].config_path())
        .output()
        .unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(
        message.contains("authorization.ca_certificate"),
        "{message}"
    );
    assert!(message.contains("holds no PEM certificate"), "{message}");
}
