//! TLS towards clients.

use std::path::PathBuf;
use std::time::SystemTime;

use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::certificates::{load_certified_key, read_certificates};

/// The `[tls]` section.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    /// If set, clients are asked for a certificate from a CA in this PEM file.
    pub client_ca: Option<PathBuf>,
    /// With `client_ca`, `false` also admits a client without a certificate.
    pub require_client_certificate: Option<bool>,
    /// An IANA name, such as `"TLS_AES_256_GCM_SHA384"`. By default the client's order decides.
    pub preferred_cipher_suite: Option<CipherSuite>,
    /// A client gets the first certificate that fits its SNI and signature schemes, or else the first that
    /// fits its schemes. An unusable one is skipped.
    pub certificates: Vec<CertificateFiles>,
}

/// A TLS 1.3 cipher suite, by its IANA name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub enum CipherSuite {
    /// AES-128-GCM with SHA-256.
    #[serde(rename = "TLS_AES_128_GCM_SHA256")]
    Aes128Gcm = 0x1301,
    /// AES-256-GCM with SHA-384.
    #[serde(rename = "TLS_AES_256_GCM_SHA384")]
    Aes256Gcm = 0x1302,
    /// ChaCha20-Poly1305 with SHA-256.
    #[serde(rename = "TLS_CHACHA20_POLY1305_SHA256")]
    ChaCha20Poly1305 = 0x1303,
}

impl From<CipherSuite> for rustls::CipherSuite {
    fn from(suite: CipherSuite) -> Self {
        Self::from(suite as u16)
    }
}

/// The PEM files of one certificate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    /// The PEM file of the certificate chain.
    pub certificate: PathBuf,
    /// The PEM file of its key.
    pub private_key: PathBuf,
}

/// The content of the files that [`TlsConfig`] names.
#[derive(Debug)]
pub struct PublicCredentials {
    /// The certificates, in the configured order.
    pub certificates: Vec<PublicCertificate>,
    /// The configured certificates that cannot be used.
    pub failures: Vec<CertificateFailure>,
    /// The CAs that issue client certificates, if clients need one.
    pub client_roots: Option<Vec<CertificateDer<'static>>>,
}

/// Why the files of a certificate cannot be used.
#[derive(Debug)]
pub struct CertificateFailure {
    /// The entry of [`TlsConfig::certificates`].
    pub files: CertificateFiles,
    /// The cause, which names the file.
    pub error: ConfigError,
}

/// A certificate that is valid now, with the matching key.
#[derive(Debug)]
pub struct PublicCertificate {
    /// The files that it came from.
    pub files: CertificateFiles,
    /// The certificate, followed by any intermediate certificates.
    pub chain: Vec<CertificateDer<'static>>,
    /// The certificate's private key.
    pub private_key: PrivateKeyDer<'static>,
    /// When the certificate expires.
    pub expiry: SystemTime,
}

impl Clone for PublicCertificate {
    fn clone(&self) -> Self {
        Self {
            files: self.files.clone(),
            chain: self.chain.clone(),
            private_key: self.private_key.clone_key(),
            expiry: self.expiry,
        }
    }
}

impl CertificateFiles {
    /// Reads the files, and checks that the certificate is valid now and matches the key.
    pub fn load(&self) -> Result<PublicCertificate, ConfigError> {
        let (certified_key, private_key, summary) =
            load_certified_key(&self.certificate, &self.private_key)?;
        Ok(PublicCertificate {
            files: self.clone(),
            chain: certified_key.cert.clone(),
            private_key,
            expiry: summary.not_after,
        })
    }
}

impl TlsConfig {
    /// Reads and checks the files. Any unusable certificate is an error.
    pub fn load(&self) -> Result<PublicCredentials, ConfigError> {
        let mut credentials = self.load_usable(&[])?;
        match credentials.failures.is_empty() {
            true => Ok(credentials),
            false => Err(credentials.failures.remove(0).error),
        }
    }

    /// Like [`Self::load`], but fails for certificates only if none loads. An unusable one is
    /// replaced by its unexpired version in `previous`, or else left out.
    pub fn load_usable(
        &self,
        previous: &[PublicCertificate],
    ) -> Result<PublicCredentials, ConfigError> {
        let (mut certificates, mut failures) = (Vec::new(), Vec::new());
        for files in &self.certificates {
            match files.load() {
                Ok(certificate) => certificates.push(certificate),
                Err(error) => {
                    let kept = (previous.iter())
                        .find(|it| it.files == *files && it.expiry >= SystemTime::now());
                    certificates.extend(kept.cloned());
                    let files = files.clone();
                    failures.push(CertificateFailure { files, error });
                }
            }
        }
        if !failures.is_empty() && failures.len() == self.certificates.len() {
            return Err(failures.remove(0).error);
        }
        Ok(PublicCredentials {
            certificates,
            failures,
            client_roots: self
                .client_ca
                .as_deref()
                .map(read_certificates)
                .transpose()?,
        })
    }

    pub(crate) fn collect_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        self.certificates
            .iter_mut()
            .flat_map(|files| [&mut files.certificate, &mut files.private_key])
            .chain(&mut self.client_ca)
    }
}
