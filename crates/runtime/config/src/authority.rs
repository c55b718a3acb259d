//! Generation of certificates.

use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, Certificate, CertificateParams, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, PublicKeyData,
};
use rustls::pki_types::CertificateDer;
use zeroize::Zeroizing;

use crate::certificates::{CertificateSummary, read_certificates, read_pem};
use crate::file::Secrecy;
use crate::{CertificateFiles, ConfigError, SiteIdentity, StagedFile};

const DAY: Duration = Duration::from_secs(86_400);

/// The period in which a certificate is valid.
#[derive(Clone, Copy, Debug)]
pub struct Validity {
    /// The start of the period.
    pub not_before: SystemTime,
    /// The end of the period.
    pub not_after: SystemTime,
}

impl Validity {
    /// Ends after `day_count` days. Starts an hour ago, to tolerate clock differences.
    pub fn from_days(day_count: u16) -> Self {
        let now = SystemTime::now();
        Self {
            not_before: now - DAY / 24,
            not_after: now + DAY * day_count.into(),
        }
    }
}

/// A CA with its private key. All its keys are ECDSA P-256.
pub struct CertificateAuthority {
    issuer: Issuer<'static, KeyPair>,
}

impl CertificateAuthority {
    /// Generates a CA that is valid for ten years, and writes its files.
    pub fn generate(common_name: &str, files: &CertificateFiles) -> Result<Self, ConfigError> {
        let mut parameters = create_parameters(common_name, Vec::new(), Validity::from_days(3650))?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(1));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let key = generate_key()?;
        StagedCertificate::create(files, &parameters.self_signed(&key)?, &key)?.commit()?;
        Ok(Self {
            issuer: Issuer::new(parameters, key),
        })
    }

    /// Reads a CA whose key is in PKCS #8 format. Of several certificates, it takes the last valid
    /// one of that key.
    pub fn load(files: &CertificateFiles) -> Result<Self, ConfigError> {
        let key = KeyPair::from_pem(&read_pem(&files.private_key, Secrecy::Secret)?)
            .map_err(|error| ConfigError::invalid(&files.private_key, error))?;
        let mut selection = Err(format!(
            "has no certificate for the private key in {}",
            files.private_key.display()
        ));
        for certificate in read_certificates(&files.certificate)? {
            let summary = CertificateSummary::parse(&certificate)
                .map_err(|reason| ConfigError::invalid(&files.certificate, reason))?;
            if summary.public_key == key.public_key_raw() {
                let validity = summary.check_validity(SystemTime::now());
                selection =
                    (validity.map(|()| certificate)).or_else(|reason| selection.or(Err(reason)));
            }
        }
        let certificate =
            selection.map_err(|reason| ConfigError::invalid(&files.certificate, reason))?;
        Self::new(&certificate, key)
            .map_err(|error| ConfigError::invalid(&files.certificate, error))
    }

    pub(crate) fn new(
        certificate: &CertificateDer<'_>,
        key: KeyPair,
    ) -> Result<Self, rcgen::Error> {
        Issuer::from_ca_cert_der(certificate, key).map(|issuer| Self { issuer })
    }

    /// Signs an intermediate CA that can issue only the certificates of the nodes of `site`.
    pub(crate) fn sign_node_issuer(
        &self,
        site: &str,
        validity: Validity,
        key: &KeyPair,
    ) -> Result<Certificate, ConfigError> {
        let mut parameters = create_parameters("quic-handoff node CA", Vec::new(), validity)?;
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        parameters.use_authority_key_identifier_extension = true;
        let (domain, other_names) = SiteIdentity::list_node_name_constraints(site);
        parameters.name_constraints = Some(NameConstraints {
            permitted_subtrees: vec![GeneralSubtree::DnsName(domain)],
            excluded_subtrees: Vec::from_iter(other_names.into_iter().map(GeneralSubtree::DnsName)),
        });
        Ok(parameters.signed_by(key, &self.issuer)?)
    }

    /// Writes a new key, and a certificate with which `identity` authenticates within its site.
    pub fn issue_site_certificate(
        &self,
        identity: &SiteIdentity,
        validity: Validity,
        files: &CertificateFiles,
    ) -> Result<(), ConfigError> {
        self.stage_site_certificate(identity, validity, files)?
            .commit()
    }

    pub(crate) fn stage_site_certificate(
        &self,
        identity: &SiteIdentity,
        validity: Validity,
        files: &CertificateFiles,
    ) -> Result<StagedCertificate, ConfigError> {
        let key = generate_key()?;
        let certificate = self.sign_site_certificate(identity, validity, &key)?;
        StagedCertificate::create(files, &certificate, &key)
    }

    pub(crate) fn sign_site_certificate(
        &self,
        identity: &SiteIdentity,
        validity: Validity,
        public_key: &impl PublicKeyData,
    ) -> Result<Certificate, ConfigError> {
        let names = identity.list_dns_names();
        let mut parameters = create_parameters(&identity.role.to_string(), names, validity)?;
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        self.sign_certificate(parameters, public_key)
    }

    /// Writes a new key, and a server certificate for the DNS names and IP addresses in `names`.
    pub fn issue_server_certificate(
        &self,
        names: &[String],
        validity: Validity,
        files: &CertificateFiles,
    ) -> Result<(), ConfigError> {
        let parameters = create_parameters("quic-handoff server", names.to_vec(), validity)?;
        let key = generate_key()?;
        StagedCertificate::create(files, &self.sign_certificate(parameters, &key)?, &key)?.commit()
    }

    fn sign_certificate(
        &self,
        mut parameters: CertificateParams,
        public_key: &impl PublicKeyData,
    ) -> Result<Certificate, ConfigError> {
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        parameters.insert_extended_key_usage(ExtendedKeyUsagePurpose::ServerAuth);
        parameters.use_authority_key_identifier_extension = true;
        Ok(parameters.signed_by(public_key, &self.issuer)?)
    }
}

fn create_parameters(
    common_name: &str,
    alternative_names: Vec<String>,
    validity: Validity,
) -> Result<CertificateParams, ConfigError> {
    let mut parameters = CertificateParams::new(alternative_names)?;
    (parameters.distinguished_name).push(DnType::CommonName, common_name);
    parameters.not_before = validity.not_before.into();
    parameters.not_after = validity.not_after.into();
    Ok(parameters)
}

/// A certificate and its key, which replace their files only together.
pub(crate) struct StagedCertificate {
    pub(crate) certificate: StagedFile,
    pub(crate) private_key: StagedFile,
}

impl StagedCertificate {
    fn create(
        files: &CertificateFiles,
        certificate: &Certificate,
        key: &KeyPair,
    ) -> Result<Self, ConfigError> {
        let key_text = Zeroizing::new(key.serialize_pem());
        Ok(Self {
            private_key: StagedFile::create_secret(&files.private_key, key_text.as_bytes())?,
            certificate: StagedFile::create_public(
                &files.certificate,
                certificate.pem().as_bytes(),
            )?,
        })
    }

    pub(crate) fn commit(self) -> Result<(), ConfigError> {
        self.private_key.commit()?;
        self.certificate.commit()
    }
}

/// P-256, because signing and verifying with rcgen's default, P-384, costs several times as much.
pub(crate) fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}
