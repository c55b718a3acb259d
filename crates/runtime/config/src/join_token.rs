//! The token with which a new machine joins a site.
//!
//! A token is a short-lived client certificate of the site CA with its key, and the CAs that authenticate the
//! site. A node's token also has an [`Issuer`]. `journal/joining.md` has the reasons.

use std::fmt;
use std::io::Read;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::digest::{SHA256, digest};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use quic_handoff_types::ServerId;
use rcgen::{KeyPair, PublicKeyData, SubjectPublicKeyInfo};
use rustls::RootCertStore;
use rustls::pki_types::{CertificateDer, TrustAnchor};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::authority::generate_key;
use crate::certificates::CertificateSummary;
use crate::{
    CertificateAuthority, ConfigError, HostAddress, MemberKind, Role, SiteCredentials,
    SiteIdentity, Validity,
};

const PREFIX: &str = "qhjoin1.";
const CHECKSUM_LENGTH: usize = 4;
/// The most bytes of a token's text, which has about 2,000.
const MAX_TEXT_LENGTH: u64 = 64 << 10;

/// Decrypts the key of one [`Issuer`]. The registry has it while the token is valid.
#[derive(Clone, PartialEq)]
pub struct WrappingKey(pub [u8; 32]);

impl WrappingKey {
    /// The key encrypts one message, so the nonce is constant.
    fn to_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&AES_256_GCM, &self.0).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}

/// An intermediate CA for nodes' certificates, whose private key is encrypted.
#[derive(Clone, Serialize, Deserialize)]
pub struct Issuer {
    certificate: Vec<u8>,
    wrapped_key: Vec<u8>,
}

impl Issuer {
    fn create(
        authority: &CertificateAuthority,
        site_name: &str,
        validity: Validity,
    ) -> Result<(Self, WrappingKey), ConfigError> {
        let key = generate_key()?;
        let certificate = authority.sign_node_issuer(site_name, validity, &key)?;
        let mut wrapping_key = WrappingKey([0; 32]);
        aws_lc_rs::rand::fill(&mut wrapping_key.0).expect("the system has a random generator");
        let ((cipher, nonce), mut wrapped_key) = (wrapping_key.to_cipher(), key.serialize_der());
        (cipher.seal_in_place_append_tag(nonce, Aad::from(certificate.der()), &mut wrapped_key))
            .expect("a private key is short enough to encrypt");
        let issuer = Self {
            certificate: certificate.der().to_vec(),
            wrapped_key,
        };
        Ok((issuer, wrapping_key))
    }

    /// Returns the PEM chain of node `server_id`, whose public key in DER is `public_key`.
    pub fn issue_certificate(
        &self,
        wrapping_key: &WrappingKey,
        site_name: &str,
        server_id: ServerId,
        public_key: &[u8],
    ) -> Result<String, String> {
        let (cipher, nonce) = wrapping_key.to_cipher();
        let mut buffer = Zeroizing::new(self.wrapped_key.clone());
        let key = (cipher.open_in_place(nonce, Aad::from(&self.certificate), &mut buffer))
            .map_err(|_| "the token's issuer key fails authentication")?;
        let certificate = CertificateDer::from(&*self.certificate);
        let validity = Validity {
            not_after: CertificateSummary::parse(&certificate)?.not_after,
            ..Validity::from_days(0)
        };
        let identity = SiteIdentity {
            site: site_name.to_owned(),
            role: Role::Node(server_id),
        };
        let sign = || -> Result<_, ConfigError> {
            let authority = CertificateAuthority::new(&certificate, KeyPair::try_from(&*key)?)?;
            let public_key = SubjectPublicKeyInfo::from_der(public_key)?;
            authority.sign_site_certificate(&identity, validity, &public_key)
        };
        let leaf = sign().map_err(|error| error.to_string())?;
        Ok(leaf.pem() + &pem::encode(&pem::Pem::new("CERTIFICATE", &*self.certificate)))
    }
}

/// A private key that a joining node has generated.
pub struct NodeKey(KeyPair);

impl NodeKey {
    /// Generates an ECDSA P-256 key.
    pub fn generate() -> Result<Self, ConfigError> {
        Ok(Self(generate_key()?))
    }

    /// The public key in DER.
    pub fn encode_public_key(&self) -> Vec<u8> {
        self.0.subject_public_key_info()
    }

    /// The private key in PEM.
    pub fn encode_private_key(&self) -> Zeroizing<String> {
        Zeroizing::new(self.0.serialize_pem())
    }
}

/// What a new machine needs in order to join.
#[derive(Serialize, Deserialize)]
pub struct JoinToken {
    /// The site's name.
    pub site_name: String,
    /// Site addresses of nodes.
    pub seeds: Vec<HostAddress>,
    /// `None` in a router's token.
    pub issuer: Option<Issuer>,
    /// The subject and the public key of each site CA.
    trust_anchors: Vec<(Vec<u8>, Vec<u8>)>,
    certificate: Vec<u8>,
    private_key: Vec<u8>,
}

impl JoinToken {
    /// Creates a token that is valid for `lifetime`. A node that joins with it gets a certificate that
    /// ends with `validity`. The key is `None` for a router's token.
    pub(crate) fn create(
        authority: &CertificateAuthority,
        trust_roots: &RootCertStore,
        site_name: &str,
        kind: MemberKind,
        lifetime: Duration,
        validity: Validity,
    ) -> Result<(Self, Option<WrappingKey>), ConfigError> {
        let identity = SiteIdentity {
            site: site_name.to_owned(),
            role: Role::Joiner(kind),
        };
        let token_validity = Validity {
            not_after: SystemTime::now() + lifetime,
            ..validity
        };
        let key = generate_key()?;
        let certificate = authority.sign_site_certificate(&identity, token_validity, &key)?;
        let (issuer, wrapping_key) = (kind == MemberKind::Node)
            .then(|| Issuer::create(authority, site_name, validity))
            .transpose()?
            .unzip();
        let token = Self {
            site_name: identity.site,
            seeds: Vec::new(),
            issuer,
            trust_anchors: (trust_roots.roots.iter())
                .map(|it| (it.subject.to_vec(), it.subject_public_key_info.to_vec()))
                .collect(),
            certificate: certificate.der().to_vec(),
            private_key: key.serialize_der(),
        };
        Ok((token, wrapping_key))
    }

    /// Reads a token's text, which white space may surround.
    pub fn read(reader: impl Read) -> Result<Self, String> {
        let mut text = Zeroizing::new(String::new());
        (reader.take(MAX_TEXT_LENGTH).read_to_string(&mut text)).map_err(|it| it.to_string())?;
        text.parse()
    }

    /// The text to give to the new machine.
    pub fn encode(&self) -> Zeroizing<String> {
        let mut bytes = Zeroizing::new(postcard::to_stdvec(self).expect("a token is plain data"));
        let checksum = digest(&SHA256, &bytes);
        bytes.extend(&checksum.as_ref()[..CHECKSUM_LENGTH]);
        Zeroizing::new(PREFIX.to_owned() + &URL_SAFE_NO_PAD.encode(&*bytes))
    }

    /// The token's ID, which is no secret.
    pub fn get_id(&self) -> TokenId {
        TokenId::from_certificate(&self.certificate)
    }

    /// The kind of member that it admits.
    pub fn get_kind(&self) -> MemberKind {
        (self.issuer.as_ref()).map_or(MemberKind::Router, |_| MemberKind::Node)
    }

    /// The credentials with which its holder connects to a node.
    pub fn load_credentials(&self) -> Result<SiteCredentials, String> {
        let anchors = self.trust_anchors.iter().cloned();
        let anchors = anchors.map(|(subject, public_key)| TrustAnchor {
            subject: subject.into(),
            subject_public_key_info: public_key.into(),
            name_constraints: None,
        });
        let (certificate, key) = (self.certificate.clone(), self.private_key.clone());
        SiteCredentials::from_der(anchors.collect(), certificate.into(), key.try_into()?)
    }
}

impl FromStr for JoinToken {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = (text.trim().strip_prefix(PREFIX))
            .ok_or_else(|| format!("it is no join token, which starts with {PREFIX:?}"))?;
        let decode = || {
            let bytes = Zeroizing::new(URL_SAFE_NO_PAD.decode(text).ok()?);
            let (body, checksum) = bytes.split_last_chunk::<CHECKSUM_LENGTH>()?;
            (digest(&SHA256, body).as_ref().starts_with(checksum)).then_some(())?;
            let token: Self = postcard::from_bytes(body).ok()?;
            crate::site::validate_site_name("site", &token.site_name).ok()?;
            Some(token)
        };
        decode().ok_or_else(|| "the token is truncated or damaged; copy it again".to_owned())
    }
}

/// Identifies a token. It is displayed as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TokenId(pub u64);

impl TokenId {
    /// The ID of the token whose certificate in DER is `certificate`.
    pub fn from_certificate(certificate: &[u8]) -> Self {
        Self(compute_short_hash(certificate))
    }

    /// Identifies one holder's attempts to join with this token. `secret` is known only to that holder.
    pub fn derive_attempt_id(self, secret: &[u8]) -> u64 {
        compute_short_hash(&[&self.0.to_be_bytes(), secret].concat())
    }
}

fn compute_short_hash(bytes: &[u8]) -> u64 {
    let hash = digest(&SHA256, bytes);
    u64::from_be_bytes(*hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl FromStr for TokenId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let number = u64::from_str_radix(text, 16).ok();
        (number.filter(|_| text.len() == 16).map(Self))
            .ok_or_else(|| "a token's ID has 16 hexadecimal digits".to_owned())
    }
}
