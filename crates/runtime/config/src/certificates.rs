//! Reading of PEM certificates and private keys.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use humantime::format_rfc3339_seconds;
use rustls::RootCertStore;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use x509_parser::extensions::GeneralName;
use x509_parser::time::ASN1Time;
use zeroize::Zeroizing;

use crate::error::ConfigError;
use crate::file::{Secrecy, read_text};

pub(crate) fn create_crypto_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// The fields of a certificate that this crate checks and reports.
pub(crate) struct CertificateSummary {
    pub(crate) dns_names: Vec<String>,
    pub(crate) public_key: Vec<u8>,
    not_before: SystemTime,
    pub(crate) not_after: SystemTime,
}

impl CertificateSummary {
    pub(crate) fn parse(der: &CertificateDer<'_>) -> Result<Self, String> {
        let (_, certificate) = x509_parser::parse_x509_certificate(der)
            .map_err(|error| format!("not an X.509 certificate: {error}"))?;
        let extension = certificate.subject_alternative_name().ok().flatten();
        let dns_names = extension
            .iter()
            .flat_map(|extension| &extension.value.general_names)
            .filter_map(|name| match name {
                GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
                _ => None,
            })
            .collect();
        let convert_time = |time: ASN1Time| {
            SystemTime::UNIX_EPOCH + Duration::from_secs(time.timestamp().max(0) as u64)
        };
        Ok(Self {
            dns_names,
            public_key: certificate.public_key().subject_public_key.data.to_vec(),
            not_before: convert_time(certificate.validity().not_before),
            not_after: convert_time(certificate.validity().not_after),
        })
    }

    pub(crate) fn check_validity(&self, now: SystemTime) -> Result<(), String> {
        if now > self.not_after {
            Err(format!(
                "the certificate expired at {}; replace it with a new one",
                format_rfc3339_seconds(self.not_after)
            ))
        } else if now < self.not_before {
            Err(format!(
                "the certificate is not valid before {}; check this machine's clock",
                format_rfc3339_seconds(self.not_before)
            ))
        } else {
            Ok(())
        }
    }
}

/// Reads a certificate chain whose first certificate is valid now and matches the private key.
/// The summary's `not_after` is the earliest of the chain.
pub(crate) fn load_certified_key(
    certificate_path: &Path,
    key_path: &Path,
) -> Result<
    (
        Arc<CertifiedKey>,
        PrivateKeyDer<'static>,
        CertificateSummary,
    ),
    ConfigError,
> {
    let chain = read_certificates(certificate_path)?;
    let mut summary = CertificateSummary::parse(&chain[0])
        .and_then(|summary| summary.check_validity(SystemTime::now()).map(|()| summary))
        .map_err(|reason| ConfigError::invalid(certificate_path, reason))?;
    for issuer in chain[1..].iter().flat_map(CertificateSummary::parse) {
        summary.not_after = summary.not_after.min(issuer.not_after);
    }
    let key_text = read_pem(key_path, Secrecy::Secret)?;
    let key = PrivateKeyDer::from_pem_slice(key_text.as_bytes()).map_err(|_| {
        ConfigError::invalid(
            key_path,
            "holds no unencrypted PEM private key (PKCS #8, SEC 1 or PKCS #1)",
        )
    })?;
    match CertifiedKey::from_der(chain, key.clone_key(), &create_crypto_provider()) {
        Ok(certified_key) => Ok((Arc::new(certified_key), key, summary)),
        Err(rustls::Error::InconsistentKeys(_)) => Err(ConfigError::invalid(
            key_path,
            format_args!(
                "is not the private key of the certificate in {}",
                certificate_path.display()
            ),
        )),
        Err(error) => Err(ConfigError::invalid(key_path, error)),
    }
}

/// Reads a bundle of one or more CA certificates.
pub fn load_trust_roots(path: &Path) -> Result<Arc<RootCertStore>, ConfigError> {
    let mut roots = RootCertStore::empty();
    for certificate in read_certificates(path)? {
        roots
            .add(certificate)
            .map_err(|error| ConfigError::invalid(path, error))?;
    }
    Ok(Arc::new(roots))
}

/// Reads a file of certificates, with one PEM section after another and no indentation.
pub fn read_certificate_pem(path: &Path) -> Result<Zeroizing<String>, ConfigError> {
    read_pem(path, Secrecy::Public)
}

/// Reads a PEM file, and starts a line at each section. The parser would skip one that follows a byte
/// order mark, indentation, or a concatenated file that lacks its final newline.
pub(crate) fn read_pem(path: &Path, secrecy: Secrecy) -> Result<Zeroizing<String>, ConfigError> {
    let text = read_text(path, secrecy)?;
    // The file may hold a private key, so the buffer must not be reallocated.
    let mut pem = Zeroizing::new(String::with_capacity(2 * text.len() + 1));
    for line in text.split(['\n', '\r']) {
        let line = line.trim_matches(is_blank);
        let next_section = (line.find("-----BEGIN ")).filter(|_| line.starts_with("-----END "));
        let (end, rest) = line.split_at(next_section.unwrap_or(0));
        for part in [end.trim_matches(is_blank), rest] {
            if !part.is_empty() {
                pem.extend([part, "\n"]);
            }
        }
    }
    Ok(pem)
}

fn is_blank(character: char) -> bool {
    character.is_whitespace() || character == '\u{feff}'
}

/// Reads the certificates of a PEM file, which must hold at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    let text = read_certificate_pem(path)?;
    let certificates: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .map_err(|error| ConfigError::invalid(path, format_args!("invalid PEM: {error}")))?;
    if certificates.is_empty() {
        return Err(ConfigError::invalid(path, "holds no PEM certificate"));
    }
    Ok(certificates)
}
