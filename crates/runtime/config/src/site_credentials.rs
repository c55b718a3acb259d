//! Mutual TLS between the members of a site.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::certificates::{
    CertificateSummary, create_crypto_provider, load_certified_key, load_trust_roots,
};
use crate::{ConfigError, Role, SiteIdentity};

/// The `[credentials]` section: PEM files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SiteCredentialFiles {
    /// The PEM file of the site CA, or of two while the CA is replaced.
    pub ca_certificate: PathBuf,
    /// The PEM file of the site certificate chain.
    pub certificate: PathBuf,
    /// The PEM file of its key.
    pub private_key: PathBuf,
}

impl SiteCredentialFiles {
    /// The three paths, for [`ConfigFile::collect_paths`](crate::ConfigFile::collect_paths).
    pub fn collect_paths(&mut self) -> [&mut PathBuf; 3] {
        [
            &mut self.ca_certificate,
            &mut self.certificate,
            &mut self.private_key,
        ]
    }
}

/// A member's verified certificate and key, and the CAs that it trusts.
///
/// The TLS configurations accept any certificate from a trusted CA. After the handshake, the
/// caller checks the peer's site and role with [`SiteIdentity::read_peer_role`].
#[derive(Clone, Debug)]
pub struct SiteCredentials {
    /// The identity in the certificate.
    pub identity: SiteIdentity,
    /// When the certificate expires.
    pub expiry: SystemTime,
    certified_key: Arc<CertifiedKey>,
    trust_roots: Arc<RootCertStore>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl SiteCredentials {
    /// Reads the files, and checks that the certificate is valid now, matches its key, comes from
    /// a trusted CA, has the key usages of its role and names the site `site_name`.
    pub fn load(files: &SiteCredentialFiles, site_name: &str) -> Result<Self, ConfigError> {
        let refuse = |reason: String| ConfigError::invalid(&files.certificate, reason);
        let (certified_key, _, summary) =
            load_certified_key(&files.certificate, &files.private_key)?;
        let trust_roots = load_trust_roots(&files.ca_certificate)?;
        let client_verifier = WebPkiClientVerifier::builder_with_provider(
            trust_roots.clone(),
            create_crypto_provider(),
        )
        .build()
        .map_err(|error| ConfigError::invalid(&files.ca_certificate, error))?;
        let (leaf, intermediates) = (&certified_key.cert[0], &certified_key.cert[1..]);
        client_verifier
            .verify_client_cert(leaf, intermediates, UnixTime::now())
            .map_err(|error| {
                refuse(format!(
                    "this certificate fails verification against the CA in {} ({error}); use a certificate that the site's CA issued",
                    files.ca_certificate.display()
                ))
            })?;
        let identity = SiteIdentity::from_certificate(leaf).map_err(refuse)?;
        if identity.site != site_name {
            return Err(refuse(format!(
                "the certificate is for site {:?}, but the configured site is {site_name:?}",
                identity.site
            )));
        }
        let required_names = identity.list_dns_names();
        if !(required_names.iter()).all(|name| summary.dns_names.contains(name)) {
            return Err(refuse(format!(
                "the certificate must have the DNS names {required_names:?}, but has {:?}",
                summary.dns_names
            )));
        }
        if identity.role != Role::Admin {
            let algorithms = create_crypto_provider().signature_verification_algorithms;
            ParsedCertificate::try_from(leaf)
                .and_then(|leaf| {
                    let now = UnixTime::now();
                    verify_server_cert_signed_by_trust_anchor(&leaf, &trust_roots, intermediates, now, algorithms.all)
                })
                .map_err(|error| {
                    refuse(format!(
                        "the role {} accepts connections, but this certificate fails verification as a server's ({error}); it needs the extended key usages serverAuth and clientAuth",
                        identity.role
                    ))
                })?;
        }
        Ok(Self {
            identity,
            expiry: summary.not_after,
            certified_key,
            trust_roots,
            client_verifier,
        })
    }

    /// The credentials of a join token. Only the server verifies its certificate.
    pub(crate) fn from_der(
        trust_roots: RootCertStore,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, String> {
        let (trust_roots, provider) = (Arc::new(trust_roots), create_crypto_provider());
        let verifier =
            WebPkiClientVerifier::builder_with_provider(trust_roots.clone(), provider.clone());
        Ok(Self {
            identity: SiteIdentity::from_certificate(&certificate)?,
            expiry: CertificateSummary::parse(&certificate)?.not_after,
            certified_key: (CertifiedKey::from_der(vec![certificate], key, &provider))
                .map_err(|error| error.to_string())?
                .into(),
            trust_roots,
            client_verifier: verifier.build().map_err(|error| error.to_string())?,
        })
    }

    /// Like [`Self::load`], and also checks that the certificate has `role`.
    pub fn load_for_role(
        files: &SiteCredentialFiles,
        site_name: &str,
        role: Role,
    ) -> Result<Self, ConfigError> {
        let credentials = Self::load(files, site_name)?;
        if credentials.identity.role != role {
            return Err(ConfigError::invalid(
                &files.certificate,
                format_args!(
                    "the certificate is for {}, but the configuration needs one for {role}",
                    credentials.identity.role
                ),
            ));
        }
        Ok(credentials)
    }

    /// The member's own certificate, without intermediates.
    pub fn get_certificate(&self) -> &CertificateDer<'static> {
        &self.certified_key.cert[0]
    }

    /// A TLS 1.3 server that requires a client certificate and never resumes a session.
    pub fn build_server_config(&self) -> ServerConfig {
        let mut config = ServerConfig::builder_with_provider(create_crypto_provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(self.client_verifier.clone())
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(self.certified_key.clone())));
        config.send_tls13_tickets = 0;
        config
    }

    /// A TLS 1.3 client that presents the member's certificate.
    pub fn build_client_config(&self) -> ClientConfig {
        ClientConfig::builder_with_provider(create_crypto_provider())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider supports TLS 1.3")
            .with_root_certificates(self.trust_roots.clone())
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(self.certified_key.clone())))
    }
}
