//! The rustls configuration: certificates by SNI, client certificates and site-wide tickets.

mod key_schedule;
mod record;
mod session;
mod tickets;

use std::sync::Arc;

use rustls::client::verify_server_name;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{
    ClientHello, NoServerSessionStorage, ParsedCertificate, ResolvesServerCert,
    WebPkiClientVerifier,
};
use rustls::sign::CertifiedKey;
use rustls::{CipherSuite, RootCertStore, SignatureScheme};

pub(crate) use self::session::{TlsOutput, TlsSession};
use self::tickets::SiteTicketer;
use crate::config::ConfigError;
use crate::crypto::SiteKey;

const PKCS1_SCHEMES: [SignatureScheme; 3] = [
    SignatureScheme::RSA_PKCS1_SHA256,
    SignatureScheme::RSA_PKCS1_SHA384,
    SignatureScheme::RSA_PKCS1_SHA512,
];

/// What the server presents and accepts in the TLS handshake.
pub struct TlsSettings {
    /// The server uses the first identity that covers the client's server name and has one of its
    /// signature schemes. Without one, it uses the first with such a scheme.
    pub identities: Vec<Identity>,
    /// The ALPN protocols, most preferred first.
    pub protocols: Vec<Vec<u8>>,
    /// How to verify client certificates, or `None` to request none.
    pub client_authentication: Option<ClientAuthentication>,
    /// The cipher suite for every client that offers it. With `None`, the client's order decides.
    pub preferred_cipher_suite: Option<CipherSuite>,
}

/// A certificate chain with its private key.
pub struct Identity {
    /// The end-entity certificate, followed by intermediates.
    pub chain: Vec<CertificateDer<'static>>,
    /// The private key of the end-entity certificate.
    pub key: PrivateKeyDer<'static>,
}

/// The verification of client certificates.
pub struct ClientAuthentication {
    /// The trust anchors.
    pub roots: Vec<CertificateDer<'static>>,
    /// Whether a client without a certificate is refused.
    pub is_required: bool,
}

/// The configuration of every [`TlsSession`]. Its hooks work only inside one.
#[derive(Clone)]
pub(crate) struct TlsConfig {
    server: Arc<rustls::ServerConfig>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

pub(crate) fn build_tls_config(
    settings: TlsSettings,
    site_keys: &[SiteKey],
) -> Result<TlsConfig, ConfigError> {
    let TlsSettings {
        identities,
        protocols,
        client_authentication,
        preferred_cipher_suite,
    } = settings;
    if protocols.is_empty() {
        return Err(ConfigError::Empty("protocols"));
    }
    if let Some(length) = protocols
        .iter()
        .map(Vec::len)
        .find(|length| !(1..=255).contains(length))
    {
        return Err(ConfigError::ProtocolLength(length));
    }
    let mut provider = CryptoProvider {
        cipher_suites: key_schedule::list_cipher_suites(),
        kx_groups: record::list_key_exchange_groups(),
        secure_random: &record::RecordingRandom,
        ..rustls::crypto::aws_lc_rs::default_provider()
    };
    (provider.cipher_suites).sort_by_key(|suite| Some(suite.suite()) != preferred_cipher_suite);
    let provider = Arc::new(provider);
    let resolver = IdentityResolver::new(identities, &provider)?;
    let ticketer = SiteTicketer::new(site_keys, client_authentication.as_ref());
    let verifier = match client_authentication {
        Some(authentication) => build_client_verifier(authentication, provider.clone())?,
        None => WebPkiClientVerifier::no_client_auth(),
    };
    let mut config = rustls::ServerConfig::builder_with_provider(provider)
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the default provider supports TLS 1.3")
        .with_client_cert_verifier(verifier.clone())
        .with_cert_resolver(Arc::new(resolver));
    config.ignore_client_order = preferred_cipher_suite.is_some();
    config.alpn_protocols = protocols;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.ticketer = Arc::new(ticketer);
    Ok(TlsConfig {
        server: Arc::new(config),
        client_verifier: verifier,
    })
}

fn build_client_verifier(
    authentication: ClientAuthentication,
    provider: Arc<CryptoProvider>,
) -> Result<Arc<dyn ClientCertVerifier>, ConfigError> {
    let mut roots = RootCertStore::empty();
    for (index, root) in authentication.roots.into_iter().enumerate() {
        roots
            .add(root)
            .map_err(|error| ConfigError::ClientRoots(format!("root {index}: {error}")))?;
    }
    let mut builder = WebPkiClientVerifier::builder_with_provider(roots.into(), provider);
    if !authentication.is_required {
        builder = builder.allow_unauthenticated();
    }
    builder
        .build()
        .map_err(|error| ConfigError::ClientRoots(error.to_string()))
}

/// Selects a certificate by the subject alternative names that it covers, wildcards included, and by
/// its key type.
#[derive(Debug)]
struct IdentityResolver {
    identities: Vec<Arc<CertifiedKey>>,
}

impl IdentityResolver {
    fn new(identities: Vec<Identity>, provider: &CryptoProvider) -> Result<Self, ConfigError> {
        if identities.is_empty() {
            return Err(ConfigError::Empty("identities"));
        }
        let load_identity = |(index, Identity { chain, key })| {
            CertifiedKey::from_der(chain, key, provider)
                .map(|identity| Arc::new(record::wrap_identity(identity)))
                .map_err(|source| ConfigError::Identity { index, source })
        };
        let identities = identities
            .into_iter()
            .enumerate()
            .map(load_identity)
            .collect::<Result<_, _>>()?;
        Ok(Self { identities })
    }
}

fn covers_name(identity: &CertifiedKey, server_name: &ServerName<'_>) -> bool {
    (identity.end_entity_cert())
        .and_then(ParsedCertificate::try_from)
        .and_then(|certificate| verify_server_name(&certificate, server_name))
        .is_ok()
}

impl ResolvesServerCert for IdentityResolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        if let Some(identity) = record::find_replayed_identity() {
            return Some(identity);
        }
        if let [identity] = &self.identities[..] {
            return Some(identity.clone());
        }
        // https://www.rfc-editor.org/rfc/rfc8446#section-4.2.3. TLS 1.3 permits the PKCS #1 schemes
        // only in certificates.
        let mut schemes = hello.signature_schemes().to_vec();
        schemes.retain(|scheme| !PKCS1_SCHEMES.contains(scheme));
        let server_name = (hello.server_name()).and_then(|name| ServerName::try_from(name).ok());
        let named = self.identities.iter().filter(|identity| {
            (server_name.as_ref()).is_some_and(|name| covers_name(identity, name))
        });
        let can_sign =
            |identity: &&Arc<CertifiedKey>| identity.key.choose_scheme(&schemes).is_some();
        (named.chain(&self.identities).find(can_sign))
            .or(self.identities.first())
            .cloned()
    }
}
