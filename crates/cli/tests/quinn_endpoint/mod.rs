//! A plain quinn client for a local site.

use std::sync::Arc;

use quic_handoff_cluster::Cluster;
use quinn::crypto::rustls::QuicClientConfig;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

pub fn create_endpoint(cluster: &Cluster, protocol: &[u8]) -> quinn::Endpoint {
    let mut roots = rustls::RootCertStore::empty();
    let certificate = CertificateDer::from_pem_file(cluster.ca_certificate()).unwrap();
    roots.add(certificate).unwrap();
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let mut tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    tls.alpn_protocols = vec![protocol.to_vec()];
    let mut endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
    let tls = Arc::new(QuicClientConfig::try_from(tls).unwrap());
    endpoint.set_default_client_config(quinn::ClientConfig::new(tls));
    endpoint
}
