//! Removes QUIC packet protection.

use ring::{aead, hkdf, hmac};
use rustls::CipherSuite;

use crate::capture::{Packet, Space};
use crate::record::KeyRecord;

/// [RFC 9001 §5.2](https://www.rfc-editor.org/rfc/rfc9001#section-5.2).
const INITIAL_SALT: &[u8] =
    b"\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a";
/// [RFC 9001 §5.8](https://www.rfc-editor.org/rfc/rfc9001#section-5.8).
const RETRY_KEY: &[u8] = b"\xbe\x0c\x69\x0b\x9f\x66\x57\x5a\x1d\x76\x6b\x54\xe3\x68\xc8\x4e";
const RETRY_NONCE: [u8; 12] = *b"\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb";
/// Generation 0, and the key updates that either endpoint starts by itself.
const UNFORCED_GENERATION_COUNT: usize = 6;
/// Packets are lost in outages, and each takeover skips hundreds of numbers.
const MAX_UNRECEIVED_NUMBERS: u64 = 8192;

/// One endpoint's keys for one space ([RFC 9001 §5](https://www.rfc-editor.org/rfc/rfc9001#section-5)).
pub struct PacketKeys {
    space: Space,
    header_key: aead::quic::HeaderProtectionKey,
    /// The key and IV of each key generation.
    generations: Vec<(aead::LessSafeKey, Vec<u8>)>,
    /// An upper bound of the packet numbers.
    max_number: u64,
}

impl PacketKeys {
    pub fn new(record: &KeyRecord, space: Space, mut secret: Vec<u8>) -> Self {
        let (cipher_suite, generation_count) = match space {
            Space::Initial => (CipherSuite::TLS13_AES_128_GCM_SHA256, 1),
            Space::Handshake => (record.cipher_suite.into(), 1),
            Space::Application => (
                record.cipher_suite.into(),
                record.forced_key_updates + UNFORCED_GENERATION_COUNT,
            ),
        };
        let (hash, cipher, header_cipher) = match cipher_suite {
            CipherSuite::TLS13_AES_128_GCM_SHA256 => {
                (hkdf::HKDF_SHA256, &aead::AES_128_GCM, &aead::quic::AES_128)
            }
            CipherSuite::TLS13_AES_256_GCM_SHA384 => {
                (hkdf::HKDF_SHA384, &aead::AES_256_GCM, &aead::quic::AES_256)
            }
            _ => (
                hkdf::HKDF_SHA256,
                &aead::CHACHA20_POLY1305,
                &aead::quic::CHACHA20,
            ),
        };
        let header_key = expand_label(hash, &secret, "quic hp", cipher.key_len());
        let derive_generation = |_| {
            let key = expand_label(hash, &secret, "quic key", cipher.key_len());
            let key = aead::UnboundKey::new(cipher, &key).expect("the key has the cipher's length");
            let iv = expand_label(hash, &secret, "quic iv", aead::NONCE_LEN);
            secret = expand_label(hash, &secret, "quic ku", secret.len());
            (aead::LessSafeKey::new(key), iv)
        };
        Self {
            space,
            header_key: aead::quic::HeaderProtectionKey::new(header_cipher, &header_key)
                .expect("the key has the cipher's length"),
            generations: (0..generation_count).map(derive_generation).collect(),
            max_number: 2 * record.received_datagrams + MAX_UNRECEIVED_NUMBERS,
        }
    }

    /// Returns the packet number under which `packet` authenticates.
    pub fn decrypt_number(&self, packet: &Packet, expected_number: u64) -> Option<u64> {
        let &Packet {
            bytes,
            number_offset,
            ..
        } = packet;
        let (protected_mask, reserved_mask) = match self.space {
            Space::Application => (0x1f, 0x18),
            Space::Initial | Space::Handshake => (0x0f, 0x0c),
        };
        let sample = bytes.get(number_offset + 4..number_offset + 20)?;
        let mask = self.header_key.new_mask(sample).ok()?;
        let first_byte = bytes[0] ^ mask[0] & protected_mask;
        if first_byte & reserved_mask != 0 {
            return None;
        }
        let number_length = usize::from(first_byte & 3) + 1;
        let (header, payload) = bytes.split_at(number_offset + number_length);
        let mut header = header.to_vec();
        header[0] = first_byte;
        let mut truncated = 0;
        for (byte, mask_byte) in header[number_offset..].iter_mut().zip(&mask[1..]) {
            *byte ^= mask_byte;
            truncated = truncated << 8 | u64::from(*byte);
        }
        // Other nodes may have sent any number of packets since this node's last, so every
        // expansion of the truncated number is a candidate. The likeliest comes first.
        let window = 1u64 << (8 * number_length);
        let likeliest = expected_number & !(window - 1) | truncated;
        let mut numbers = [likeliest, likeliest + window]
            .into_iter()
            .chain((truncated..self.max_number).step_by(window as usize));
        let key_phase = usize::from(first_byte >> 2 & 1);
        numbers.find(|number| {
            self.generations
                .iter()
                .skip(key_phase)
                .step_by(2)
                .any(|(key, iv)| {
                    let padded_number = u128::from(*number).to_be_bytes();
                    let nonce = aead::Nonce::assume_unique_for_key(std::array::from_fn(|index| {
                        iv[index] ^ padded_number[index + 4]
                    }));
                    key.open_in_place(nonce, aead::Aad::from(&header), &mut payload.to_vec())
                        .is_ok()
                })
        })
    }
}

/// `label` is "client in" or "server in".
pub fn derive_initial_secret(connection_id: &[u8], label: &str) -> Vec<u8> {
    let salt = hmac::Key::new(hmac::HMAC_SHA256, INITIAL_SALT);
    let secret = hmac::sign(&salt, connection_id);
    expand_label(hkdf::HKDF_SHA256, secret.as_ref(), label, 32)
}

/// HKDF-Expand-Label with an empty context ([RFC 8446 §7.1](https://www.rfc-editor.org/rfc/rfc8446#section-7.1)).
fn expand_label(hash: hkdf::Algorithm, secret: &[u8], label: &str, length: usize) -> Vec<u8> {
    struct OutputLength(usize);
    impl hkdf::KeyType for OutputLength {
        fn len(&self) -> usize {
            self.0
        }
    }
    let info = [
        &[0, length as u8, 6 + label.len() as u8][..],
        b"tls13 ",
        label.as_bytes(),
        &[0],
    ];
    let mut output = vec![0; length];
    hkdf::Prk::new_less_safe(hash, secret)
        .expand(&info, OutputLength(length))
        .and_then(|material| material.fill(&mut output))
        .expect("length is at most one hash");
    output
}

/// Whether `datagram` is a Retry packet that answers an Initial packet for `original_id`.
pub fn verify_retry_tag(original_id: &[u8], datagram: &[u8]) -> bool {
    let key = aead::UnboundKey::new(&aead::AES_128_GCM, RETRY_KEY).expect("the key has 16 bytes");
    let nonce = aead::Nonce::assume_unique_for_key(RETRY_NONCE);
    datagram
        .split_last_chunk::<16>()
        .is_some_and(|(packet, tag)| {
            let header =
                aead::Aad::from([&[original_id.len() as u8], original_id, packet].concat());
            (aead::LessSafeKey::new(key).open_in_place(nonce, header, &mut tag.to_vec())).is_ok()
        })
}
