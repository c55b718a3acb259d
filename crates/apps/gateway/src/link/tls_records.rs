//! The connector's TLS 1.3 record layer for link version 1, after the handshake
//! ([RFC 8446 §5](https://www.rfc-editor.org/rfc/rfc8446#section-5)). Unlike that of rustls, its state
//! is plain data, so the link can move to another process.

use std::io::{self, ErrorKind};
use std::sync::{Mutex, PoisonError};

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA384, KeyType, Prk};
use bytes::BufMut;
use rustls::{CipherSuite, KeyLog, ServerConnection};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

/// The outer content type and the legacy version, which the length follows.
const HEADER_PREFIX: [u8; 3] = [APPLICATION_DATA, 3, 3];
const HEADER_SIZE: usize = 5;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The type and the length of a KeyUpdate message, which `request_update` follows.
const KEY_UPDATE_PREFIX: [u8; 4] = [24, 0, 0, 1];
const MAX_PLAINTEXT_SIZE: usize = 1 << 14;
/// It is below the limit of [§5.5](https://www.rfc-editor.org/rfc/rfc8446#section-5.5).
const MAX_RECORDS_PER_KEY: u64 = 1 << 23;

type Secret = Zeroizing<Vec<u8>>;

/// Collects the traffic secrets of one handshake: the client's, and the server's.
#[derive(Default)]
pub struct TrafficSecrets(Mutex<[Option<Secret>; 2]>);

impl std::fmt::Debug for TrafficSecrets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TrafficSecrets")
    }
}

impl KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _client_random: &[u8], secret: &[u8]) {
        let labels = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];
        if let Some(index) = labels.iter().position(|it| *it == label) {
            let mut secrets = self.0.lock().unwrap_or_else(PoisonError::into_inner);
            secrets[index] = Some(secret.to_vec().into());
        }
    }
}

struct OutputLength(usize);

impl KeyType for OutputLength {
    fn len(&self) -> usize {
        self.0
    }
}

/// HKDF-Expand-Label with an empty context ([§7.1](https://www.rfc-editor.org/rfc/rfc8446#section-7.1)).
fn expand_label(secret: &[u8], label: &str, length: usize) -> Secret {
    let label = format!("tls13 {label}");
    let info = [
        &(length as u16).to_be_bytes()[..],
        &[label.len() as u8],
        label.as_bytes(),
        &[0],
    ];
    let mut output = Zeroizing::new(vec![0; length]);
    (Prk::new_less_safe(HKDF_SHA384, secret).expand(&info, OutputLength(length)))
        .and_then(|material| material.fill(&mut output))
        .expect("the length is at most that of the hash");
    output
}

/// The keys of one direction.
#[derive(Serialize, Deserialize)]
struct Direction {
    secret: Secret,
    record_count: u64,
    #[serde(skip)]
    key_and_iv: Option<(LessSafeKey, Secret)>,
}

impl Direction {
    fn new(secret: Secret) -> Self {
        Self {
            secret,
            record_count: 0,
            key_and_iv: None,
        }
    }

    fn update_key(&mut self) {
        *self = Self::new(expand_label(&self.secret, "traffic upd", self.secret.len()));
    }

    /// The key and the nonce of the next record.
    fn start_record(&mut self) -> (&LessSafeKey, Nonce) {
        let (key, iv) = self.key_and_iv.get_or_insert_with(|| {
            let key = expand_label(&self.secret, "key", AES_256_GCM.key_len());
            let key = UnboundKey::new(&AES_256_GCM, &key).expect("the key has its length");
            (
                LessSafeKey::new(key),
                expand_label(&self.secret, "iv", NONCE_LEN),
            )
        });
        let sequence = u128::from(self.record_count).to_be_bytes();
        self.record_count += 1;
        let nonce = std::array::from_fn(|index| iv[index] ^ sequence[16 - NONCE_LEN + index]);
        (key, Nonce::assume_unique_for_key(nonce))
    }

    fn seal_record(&mut self, content_type: u8, content: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        output.put_slice(&HEADER_PREFIX);
        output.put_u16((content.len() + 1 + AES_256_GCM.tag_len()) as u16);
        output.put_slice(content);
        output.put_u8(content_type);
        let (header, body) = output[start..].split_at_mut(HEADER_SIZE);
        let (key, nonce) = self.start_record();
        let tag = (key.seal_in_place_separate_tag(nonce, Aad::from(header), body))
            .expect("a record is below the AES-GCM size limit");
        output.put_slice(tag.as_ref());
    }
}

#[derive(Serialize, Deserialize)]
pub struct TlsRecordCipher {
    opening: Direction,
    sealing: Direction,
    is_update_requested: bool,
    /// The start of a record.
    partial_record: Vec<u8>,
}

impl TlsRecordCipher {
    /// Continues `tls`, which has sent and received nothing since its handshake. It is `None` for
    /// another cipher suite than the one that every node prefers.
    pub fn new(tls: &ServerConnection, secrets: &TrafficSecrets) -> Option<Self> {
        let suite = tls.negotiated_cipher_suite()?.suite();
        let [client, server] = &mut *secrets.0.lock().unwrap_or_else(PoisonError::into_inner);
        (suite == CipherSuite::TLS13_AES_256_GCM_SHA384).then_some(Self {
            opening: Direction::new(client.take()?),
            sealing: Direction::new(server.take()?),
            is_update_requested: false,
            partial_record: Vec::new(),
        })
    }

    pub fn seal(&mut self, plaintext: &[u8], output: &mut Vec<u8>) {
        for chunk in plaintext.chunks(MAX_PLAINTEXT_SIZE) {
            if std::mem::take(&mut self.is_update_requested)
                || self.sealing.record_count >= MAX_RECORDS_PER_KEY
            {
                let message = [&KEY_UPDATE_PREFIX[..], &[0]].concat();
                self.sealing.seal_record(HANDSHAKE, &message, output);
                self.sealing.update_key();
            }
            self.sealing.seal_record(APPLICATION_DATA, chunk, output);
        }
    }

    /// Appends the plaintext of the records that `ciphertext` completes to `output`.
    pub fn open(&mut self, ciphertext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        self.partial_record.extend_from_slice(ciphertext);
        let mut start = 0;
        while let Some((header, rest)) =
            self.partial_record[start..].split_first_chunk_mut::<HEADER_SIZE>()
            && let length = usize::from(u16::from_be_bytes([header[3], header[4]]))
            && let Some(body) = rest.get_mut(..length)
        {
            start += HEADER_SIZE + length;
            let (key, nonce) = self.opening.start_record();
            let plaintext = (key.open_in_place(nonce, Aad::from(header), body))
                .map_err(|_| io::Error::other("a record is not authentic"))?;
            // Zeros can follow the content type.
            let type_index = plaintext.iter().rposition(|byte| *byte != 0);
            match type_index.map(|index| (plaintext[index], &plaintext[..index])) {
                Some((APPLICATION_DATA, content)) => output.extend_from_slice(content),
                Some((HANDSHAKE, [prefix @ .., request])) if prefix == KEY_UPDATE_PREFIX => {
                    self.is_update_requested |= *request != 0;
                    self.opening.update_key();
                }
                // An alert ends the link, as does a message that a node never sends.
                _ => return Err(ErrorKind::UnexpectedEof.into()),
            }
        }
        self.partial_record.drain(..start);
        Ok(())
    }
}
