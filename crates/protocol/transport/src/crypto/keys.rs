//! Cipher suites, key derivation, and the keys that protect one direction of a packet space.

use std::ops::Deref;
use std::sync::LazyLock;

use aws_lc_rs::hmac;
use zeroize::zeroize_bytes;

use super::primitives::{HeaderKey, IV_LENGTH, PacketKey};

/// The length of the authentication tag in all three cipher suites.
pub(crate) const TAG_LENGTH: usize = 16;

/// A TLS 1.3 cipher suite. The discriminant is its identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u16)]
pub(crate) enum CipherSuite {
    Aes128Gcm = 0x1301,
    Aes256Gcm = 0x1302,
    ChaCha20Poly1305 = 0x1303,
}

impl CipherSuite {
    pub(crate) fn from_identifier(identifier: u32) -> Option<Self> {
        [Self::Aes128Gcm, Self::Aes256Gcm, Self::ChaCha20Poly1305]
            .into_iter()
            .find(|&suite| suite as u32 == identifier)
    }

    /// The most packets that one key may encrypt
    /// ([RFC 9001 §6.6](https://www.rfc-editor.org/rfc/rfc9001#section-6.6)).
    #[inline]
    pub(crate) const fn confidentiality_limit(self) -> u64 {
        match self {
            Self::Aes128Gcm | Self::Aes256Gcm => 1 << 23,
            Self::ChaCha20Poly1305 => 1 << 62,
        }
    }

    /// The most packets that may fail authentication in one connection.
    pub(crate) const fn integrity_limit(self) -> u64 {
        match self {
            Self::Aes128Gcm | Self::Aes256Gcm => 1 << 52,
            Self::ChaCha20Poly1305 => 1 << 36,
        }
    }

    pub(crate) fn secret_length(self) -> usize {
        self.hmac().tag_len()
    }

    pub(crate) fn key_length(self) -> usize {
        match self {
            Self::Aes128Gcm => 16,
            Self::Aes256Gcm | Self::ChaCha20Poly1305 => 32,
        }
    }

    pub(crate) fn compute_hmac(self, key: &[u8], message: &[u8]) -> Secret {
        Secret::new(hmac::sign(&hmac::Key::new(self.hmac(), key), message).as_ref())
    }

    fn hmac(self) -> hmac::Algorithm {
        match self {
            Self::Aes128Gcm | Self::ChaCha20Poly1305 => hmac::HMAC_SHA256,
            Self::Aes256Gcm => hmac::HMAC_SHA384,
        }
    }
}

/// Key material of up to 48 bytes, which is zeroized on drop.
#[derive(Clone)]
pub(crate) struct Secret {
    bytes: [u8; 48],
    length: u8,
}

impl Secret {
    /// Panics if `value` is longer than a SHA-384 digest.
    pub(crate) fn new(value: &[u8]) -> Self {
        let mut secret = Self {
            bytes: [0; 48],
            length: value.len() as u8,
        };
        secret.bytes[..value.len()].copy_from_slice(value);
        secret
    }
}

impl Deref for Secret {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

impl Drop for Secret {
    fn drop(&mut self) {
        zeroize_bytes(&mut self.bytes);
    }
}

/// Derives keys from one traffic secret, with one HMAC key schedule for all of them.
pub(super) struct KeyDeriver {
    suite: CipherSuite,
    key: hmac::Key,
}

impl KeyDeriver {
    pub(super) fn new(suite: CipherSuite, secret: &[u8]) -> Self {
        Self {
            suite,
            key: hmac::Key::new(suite.hmac(), secret),
        }
    }

    pub(super) fn derive_packet_key(&self) -> PacketKey {
        let key = self.expand_label(b"quic key", self.suite.key_length());
        let mut iv = [0; IV_LENGTH];
        iv.copy_from_slice(&self.expand_label(b"quic iv", IV_LENGTH));
        PacketKey::new(self.suite, &key, iv)
    }

    pub(super) fn derive_header_key(&self) -> Secret {
        self.expand_label(b"quic hp", self.suite.key_length())
    }

    /// [RFC 9001 §6.1](https://www.rfc-editor.org/rfc/rfc9001#section-6.1).
    pub(super) fn derive_next_secret(&self) -> Secret {
        self.expand_label(b"quic ku", self.suite.secret_length())
    }

    /// HKDF-Expand-Label ([RFC 8446 §7.1](https://www.rfc-editor.org/rfc/rfc8446#section-7.1))
    /// with an empty context. `length` never exceeds one digest, so it is a single HMAC.
    fn expand_label(&self, label: &[u8], length: usize) -> Secret {
        const PREFIX: &[u8] = b"tls13 ";
        let mut context = hmac::Context::with_key(&self.key);
        context.update(&[0, length as u8, (PREFIX.len() + label.len()) as u8]);
        context.update(PREFIX);
        context.update(label);
        context.update(&[0, 1]);
        Secret::new(&context.sign().as_ref()[..length])
    }
}

/// The keys of the Initial or the Handshake packet space. Moving them copies no secret.
pub(crate) struct LongHeaderKeys {
    pub(crate) read: PacketKey,
    pub(crate) read_header: Box<HeaderKey>,
    pub(crate) write: PacketKey,
    pub(crate) write_header: Box<HeaderKey>,
}

impl LongHeaderKeys {
    pub(crate) fn new(suite: CipherSuite, client_secret: &[u8], server_secret: &[u8]) -> Self {
        let (client, server) = (
            KeyDeriver::new(suite, client_secret),
            KeyDeriver::new(suite, server_secret),
        );
        Self {
            read: client.derive_packet_key(),
            read_header: Box::new(HeaderKey::new(suite, &client.derive_header_key())),
            write: server.derive_packet_key(),
            write_header: Box::new(HeaderKey::new(suite, &server.derive_header_key())),
        }
    }

    /// [RFC 9001 §5.2](https://www.rfc-editor.org/rfc/rfc9001#section-5.2).
    pub(crate) fn derive_initial(destination_id: &[u8]) -> Self {
        const SUITE: CipherSuite = CipherSuite::Aes128Gcm;
        const SALT: &[u8] =
            b"\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a";
        let secret = SUITE.compute_hmac(SALT, destination_id);
        let deriver = KeyDeriver::new(SUITE, &secret);
        let derive_secret = |label: &[u8]| deriver.expand_label(label, SUITE.secret_length());
        Self::new(
            SUITE,
            &derive_secret(b"client in"),
            &derive_secret(b"server in"),
        )
    }
}

/// The integrity tag of `retry_packet`
/// ([RFC 9001 §5.8](https://www.rfc-editor.org/rfc/rfc9001#section-5.8)).
pub(crate) fn compute_retry_tag(
    original_destination_id: &[u8],
    retry_packet: &[u8],
) -> [u8; TAG_LENGTH] {
    static KEY: LazyLock<PacketKey> = LazyLock::new(|| {
        let key = 0xbe0c690b9f66575a1d766b54e368c84e_u128.to_be_bytes();
        PacketKey::new(
            CipherSuite::Aes128Gcm,
            &key,
            *b"\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb",
        )
    });
    let length = [original_destination_id.len() as u8];
    KEY.seal(
        0,
        &[&length, original_destination_id, retry_packet].concat(),
        &mut [],
    )
}
