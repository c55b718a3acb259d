//! What a client concludes from one certificate chain.

use std::net::IpAddr;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use quic_handoff_config::load_trust_roots;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, RootCertStore};
use serde::{Deserialize, Serialize};
use x509_parser::oid_registry::{OID_EC_P256, OID_NIST_EC_P384, OID_PKCS1_RSAENCRYPTION};
use x509_parser::prelude::{GeneralName, ParsedExtension, X509Certificate};

/// The CAs that clients may trust.
pub struct Roots {
    /// Those that the operator has named.
    pub named: Option<Arc<RootCertStore>>,
    /// Those of this machine.
    pub system: OnceLock<RootCertStore>,
}

impl Roots {
    pub fn load(path: Option<&Path>) -> Result<Self> {
        Ok(Self {
            named: path.map(load_trust_roots).transpose()?,
            system: OnceLock::new(),
        })
    }

    fn get_store(&self) -> &RootCertStore {
        self.named.as_deref().unwrap_or_else(|| {
            self.system.get_or_init(|| {
                let mut store = RootCertStore::empty();
                store.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
                store
            })
        })
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    /// The DNS names and IP addresses for which it is valid.
    pub names: Vec<String>,
    /// The signature of its first certificate, which identifies that.
    #[serde(default)]
    pub signature: String,
    /// Whether its key is RSA, P-256 or P-384, which browsers accept.
    pub has_common_key: bool,
    /// Why a client rejects its first certificate, whichever CAs it trusts.
    pub defect: Option<String>,
    /// Whether it leads to one of the [`Roots`].
    pub is_trusted: bool,
    /// The CAs to which it leads.
    pub issuers: Vec<Authority>,
    /// Those whose own issuer it does not show. Clients must trust one, or an intermediate CA.
    pub anchors: Vec<Authority>,
}

/// A CA, as a certificate names it.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Authority {
    pub name: String,
    /// [RFC 5280 §4.2.1.1](https://www.rfc-editor.org/rfc/rfc5280#section-4.2.1.1).
    key_id: Option<String>,
    /// Its public key, if the certificate is its own.
    public_key: Option<String>,
}

impl Authority {
    /// The CA whose certificate is `der_hex`.
    pub fn parse_subject(der_hex: &str) -> Result<Self> {
        let der = hex::decode(der_hex)?;
        Ok(Self::describe_subject(&parse_certificate(&der)?))
    }

    /// Without a key or its identifier, only the name counts.
    pub fn is_same(&self, other: &Self) -> bool {
        self.name == other.name && self.compare_keys(other) != Some(false)
    }

    /// Whether both have the same key, if that is known.
    pub fn compare_keys(&self, other: &Self) -> Option<bool> {
        let compare =
            |left: &Option<String>, right: &Option<String>| Some(left.as_ref()? == right.as_ref()?);
        compare(&self.public_key, &other.public_key)
            .or_else(|| compare(&self.key_id, &other.key_id))
    }

    fn describe_subject(certificate: &X509Certificate) -> Self {
        let mut extensions = certificate.iter_extensions();
        Self {
            name: certificate.subject().to_string(),
            key_id: extensions.find_map(|extension| match extension.parsed_extension() {
                ParsedExtension::SubjectKeyIdentifier(id) => Some(hex::encode(id.0)),
                _ => None,
            }),
            public_key: Some(hex::encode(&certificate.public_key().subject_public_key)),
        }
    }

    fn describe_issuer(certificate: &X509Certificate) -> Self {
        let mut extensions = certificate.iter_extensions();
        let issuer = Self {
            name: certificate.issuer().to_string(),
            key_id: extensions.find_map(|extension| match extension.parsed_extension() {
                ParsedExtension::AuthorityKeyIdentifier(it) => {
                    Some(hex::encode(it.key_identifier.as_ref()?.0))
                }
                _ => None,
            }),
            public_key: None,
        };
        let subject = Self::describe_subject(certificate);
        if subject.is_same(&issuer) {
            subject
        } else {
            issuer
        }
    }
}

impl Chain {
    pub fn describe(chain_hex: &[String], roots: &Roots) -> Result<Self> {
        let ders = (chain_hex.iter().map(|der| Ok(hex::decode(der)?.into())))
            .collect::<Result<Vec<CertificateDer>>>()?;
        let (leaf_der, intermediates) = ders.split_first().context("a chain is empty")?;
        let leaf = parse_certificate(leaf_der)?;
        let (mut issuers, mut subjects) = (vec![Authority::describe_issuer(&leaf)], Vec::new());
        for der in intermediates {
            let mut store = RootCertStore::empty();
            if let Ok(certificate) = parse_certificate(der)
                && certificate.is_ca()
                && certificate.validity().is_valid()
                && store.add(der.clone()).is_ok()
                && verify_chain(leaf_der, intermediates, &store).is_ok()
            {
                let subject = Authority::describe_subject(&certificate);
                let issuer = Authority::describe_issuer(&certificate);
                subjects.extend((subject != issuer).then_some(subject));
                issuers.push(issuer);
            }
        }
        let is_anchor = |issuer: &&Authority| !subjects.iter().any(|it| it.is_same(issuer));
        // A certificate's own properties are checked before its issuer is looked for.
        let defect = verify_chain(leaf_der, &[], &RootCertStore::empty()).err();
        let unknown_issuer = CertificateError::UnknownIssuer.into();
        Ok(Self {
            names: list_names(&leaf),
            signature: hex::encode(&leaf.signature_value.data),
            has_common_key: has_common_key(&leaf),
            defect: (defect.filter(|it| *it != unknown_issuer)).map(|it| it.to_string()),
            is_trusted: verify_chain(leaf_der, intermediates, roots.get_store()).is_ok(),
            anchors: issuers.iter().filter(is_anchor).cloned().collect(),
            issuers,
        })
    }

    /// A wildcard covers one label ([RFC 9525 §6.3](https://www.rfc-editor.org/rfc/rfc9525#section-6.3)).
    pub fn covers_name(&self, name: &str) -> bool {
        let wildcard = name
            .split_once('.')
            .map(|(_, parent)| format!("*.{parent}"));
        (self.names.iter()).any(|it| it == name || Some(it) == wildcard.as_ref())
    }
}

fn parse_certificate(der: &[u8]) -> Result<X509Certificate<'_>> {
    Ok(x509_parser::parse_x509_certificate(der)?.1)
}

fn verify_chain(
    leaf: &CertificateDer,
    intermediates: &[CertificateDer],
    roots: &RootCertStore,
) -> Result<(), rustls::Error> {
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let algorithms = provider.signature_verification_algorithms.all;
    let leaf = ParsedCertificate::try_from(leaf)?;
    verify_server_cert_signed_by_trust_anchor(
        &leaf,
        roots,
        intermediates,
        UnixTime::now(),
        algorithms,
    )
}

fn list_names(certificate: &X509Certificate) -> Vec<String> {
    let convert_name = |name: &GeneralName| match *name {
        GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
        GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
            .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
            .ok()
            .map(|address| address.to_string()),
        _ => None,
    };
    let extension = certificate.subject_alternative_name().ok().flatten();
    let names = extension.iter().flat_map(|it| &it.value.general_names);
    names.filter_map(convert_name).collect()
}

fn has_common_key(certificate: &X509Certificate) -> bool {
    let algorithm = &certificate.public_key().algorithm;
    let curve = (algorithm.parameters.as_ref()).and_then(|it| it.as_oid().ok());
    algorithm.algorithm == OID_PKCS1_RSAENCRYPTION
        || curve.is_some_and(|curve| [OID_EC_P256, OID_NIST_EC_P384].contains(&curve))
}
