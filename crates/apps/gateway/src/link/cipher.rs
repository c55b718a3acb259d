//! The encryption of a link, under keys that are exported from its TLS handshake. Its state is
//! plain data, so a link can move to another process.
//!
//! A UDP packet is the link's ID (8 bytes), a counter (8), and frames under AES-256-GCM. A record
//! of the TCP stream is its length (4 bytes), and stream bytes under AES-256-GCM.

use std::io;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use bytes::BufMut;
use quic_handoff_types::ReplayWindow;
use rustls::Side;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

const HEADER_SIZE: usize = 16;
const TAG_SIZE: usize = 16;
/// The bytes of a UDP packet besides its frames.
pub const PACKET_OVERHEAD: usize = HEADER_SIZE + TAG_SIZE;
/// Probes are counted apart from other packets, because their loss is expected.
const PROBE_COUNTER_BIT: u64 = 1 << 63;
const MAX_RECORD_SIZE: usize = 32 << 10;
/// A key seals 2^20 records, a tenth of the bytes that
/// [RFC 8446 §5.5](https://www.rfc-editor.org/rfc/rfc8446#section-5.5) allows.
const RECORD_KEY_SHIFT: u32 = 20;

#[derive(Serialize, Deserialize)]
struct Secret {
    bytes: Zeroizing<[u8; 32]>,
    #[serde(skip)]
    key: Option<(Option<u64>, LessSafeKey)>,
}

impl Secret {
    /// The secret itself as a key, or the key that it derives for `generation`.
    fn get_key(&mut self, generation: Option<u64>) -> &LessSafeKey {
        self.key.take_if(|(cached, _)| *cached != generation);
        let derive_key = || match generation {
            None => UnboundKey::new(&AES_256_GCM, &*self.bytes),
            Some(generation) => Prk::new_less_safe(HKDF_SHA256, &*self.bytes)
                .expand(&[&generation.to_be_bytes()], &AES_256_GCM)
                .map(UnboundKey::from),
        };
        let create_entry = || {
            let key = derive_key().expect("the secret has 32 bytes");
            (generation, LessSafeKey::new(key))
        };
        &self.key.get_or_insert_with(create_entry).1
    }
}

/// Derives an ID, and the sealing and the opening secret, with the TLS exporter
/// ([RFC 8446 §7.5](https://www.rfc-editor.org/rfc/rfc8446#section-7.5)).
fn export_secrets(
    tls: &rustls::Connection,
    side: Side,
    label: &[u8],
) -> Result<(u64, [Secret; 2]), rustls::Error> {
    let material = tls.export_keying_material(Zeroizing::new([0; 72]), label, None)?;
    let starts = if side == Side::Client {
        [8, 40]
    } else {
        [40, 8]
    };
    let secrets = starts.map(|start| Secret {
        bytes: Zeroizing::new(std::array::from_fn(|index| material[start + index])),
        key: None,
    });
    let id = get_link_id(&*material).expect("the material has over 8 bytes");
    Ok((id, secrets))
}

fn build_nonce(counter: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

fn append_sealed(key: &LessSafeKey, counter: u64, plaintext: &[u8], output: &mut Vec<u8>) {
    let start = output.len();
    output.put_slice(plaintext);
    let tag = key
        .seal_in_place_separate_tag(build_nonce(counter), Aad::empty(), &mut output[start..])
        .expect("the plaintext is below the AES-GCM size limit");
    output.put_slice(tag.as_ref());
}

/// The link that a packet claims to belong to.
pub fn get_link_id(packet: &[u8]) -> Option<u64> {
    packet.first_chunk().copied().map(u64::from_be_bytes)
}

pub fn is_probe(packet: &[u8]) -> bool {
    let counter = packet.get(..HEADER_SIZE).and_then(|it| it.last_chunk());
    counter.is_some_and(|counter| u64::from_be_bytes(*counter) & PROBE_COUNTER_BIT != 0)
}

/// If `counter` is new, returns how many counters it skips. They start at 1.
fn record_counter(window: &mut ReplayWindow, counter: u64) -> Option<u64> {
    let skipped_count = counter.saturating_sub(window.end().max(1));
    window.insert(counter).then_some(skipped_count)
}

#[derive(Serialize, Deserialize)]
pub struct PacketCipher {
    pub link_id: u64,
    sealing_secret: Secret,
    opening_secret: Secret,
    /// Of other packets, and of probes.
    sent_counts: [u64; 2],
    windows: [ReplayWindow; 2],
    #[serde(skip)]
    buffer: Vec<u8>,
}

impl PacketCipher {
    pub fn new(tls: &rustls::Connection, side: Side) -> Result<Self, rustls::Error> {
        let (link_id, [sealing_secret, opening_secret]) =
            export_secrets(tls, side, b"EXPORTER-quic-handoff-gateway")?;
        Ok(Self {
            link_id,
            sealing_secret,
            opening_secret,
            sent_counts: [0; 2],
            windows: Default::default(),
            buffer: Vec::new(),
        })
    }

    pub fn seal(&mut self, frames: &[u8], is_probe: bool) -> &[u8] {
        let count = &mut self.sent_counts[usize::from(is_probe)];
        *count += 1;
        let counter = *count | if is_probe { PROBE_COUNTER_BIT } else { 0 };
        self.buffer.clear();
        self.buffer.put_u64(self.link_id);
        self.buffer.put_u64(counter);
        let key = self.sealing_secret.get_key(None);
        append_sealed(key, counter, frames, &mut self.buffer);
        &self.buffer
    }

    /// It grows with the highest counter of the packets that are no probes.
    pub fn get_counter_end(&self) -> u64 {
        self.windows[0].end()
    }

    /// The frames of a packet that is authentic and not a replay, and the number of earlier packets
    /// that it shows to be missing.
    pub fn open<'a>(&mut self, packet: &'a mut [u8]) -> Option<(&'a [u8], u64)> {
        let is_probe = is_probe(packet);
        let (header, ciphertext) = packet.split_at_mut_checked(HEADER_SIZE)?;
        let counter = u64::from_be_bytes(*header.last_chunk()?);
        let frames = (self.opening_secret.get_key(None))
            .open_in_place(build_nonce(counter), Aad::empty(), ciphertext)
            .ok()?;
        let missing_count = record_counter(
            &mut self.windows[usize::from(is_probe)],
            counter & !PROBE_COUNTER_BIT,
        )?;
        Some((frames, if is_probe { 0 } else { missing_count }))
    }
}

#[derive(Serialize, Deserialize)]
pub struct RecordCipher {
    sealing_secret: Secret,
    opening_secret: Secret,
    sent_count: u64,
    received_count: u64,
    /// The start of a record.
    partial_record: Vec<u8>,
}

impl RecordCipher {
    pub fn new(tls: &rustls::Connection, side: Side) -> Result<Self, rustls::Error> {
        let (_, [sealing_secret, opening_secret]) =
            export_secrets(tls, side, b"EXPORTER-quic-handoff-gateway-records")?;
        Ok(Self {
            sealing_secret,
            opening_secret,
            sent_count: 0,
            received_count: 0,
            partial_record: Vec::new(),
        })
    }

    pub fn seal(&mut self, plaintext: &[u8], output: &mut Vec<u8>) {
        for chunk in plaintext.chunks(MAX_RECORD_SIZE) {
            let key = (self.sealing_secret).get_key(Some(self.sent_count >> RECORD_KEY_SHIFT));
            output.put_u32((chunk.len() + TAG_SIZE) as u32);
            append_sealed(key, self.sent_count, chunk, output);
            self.sent_count += 1;
        }
    }

    /// Appends the plaintext of the records that `ciphertext` completes to `output`.
    pub fn open(&mut self, ciphertext: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        self.partial_record.extend_from_slice(ciphertext);
        let mut start = 0;
        while let Some((length, rest)) = self.partial_record[start..].split_first_chunk_mut() {
            let length = u32::from_be_bytes(*length) as usize;
            if length > MAX_RECORD_SIZE + TAG_SIZE {
                return Err(io::Error::other("a record is over the size limit"));
            }
            let Some(record) = rest.get_mut(..length) else {
                break;
            };
            let plaintext = (self.opening_secret)
                .get_key(Some(self.received_count >> RECORD_KEY_SHIFT))
                .open_in_place(build_nonce(self.received_count), Aad::empty(), record)
                .map_err(|_| io::Error::other("a record is not authentic"))?;
            output.extend_from_slice(plaintext);
            self.received_count += 1;
            start += 4 + length;
        }
        self.partial_record.drain(..start);
        Ok(())
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    fn create_secrets() -> [Secret; 2] {
        [(); 2].map(|()| Secret {
            bytes: Zeroizing::new([7; 32]),
            key: None,
        })
    }

    pub fn create_packet_cipher() -> PacketCipher {
        let [sealing_secret, opening_secret] = create_secrets();
        PacketCipher {
            link_id: 1,
            sealing_secret,
            opening_secret,
            sent_counts: [0; 2],
            windows: Default::default(),
            buffer: Vec::new(),
        }
    }

    /// A cipher that opens its own records, and is about to change its key.
    pub fn create_cipher() -> RecordCipher {
        let [sealing_secret, opening_secret] = create_secrets();
        let count = (1 << RECORD_KEY_SHIFT) - 2;
        RecordCipher {
            sealing_secret,
            opening_secret,
            sent_count: count,
            received_count: count,
            partial_record: Vec::new(),
        }
    }

    #[test]
    fn records_survive_a_key_change_and_a_move_inside_a_record() {
        let (mut cipher, plaintext) = (create_cipher(), vec![1; 4 * MAX_RECORD_SIZE]);
        let (mut records, mut opened) = (Vec::new(), Vec::new());
        cipher.seal(&plaintext, &mut records);
        for chunk in records.chunks(9_999) {
            cipher = postcard::from_bytes(&postcard::to_stdvec(&cipher).unwrap()).unwrap();
            cipher.open(chunk, &mut opened).unwrap();
        }
        assert!(opened == plaintext);
    }

    #[test]
    fn altered_and_repeated_records_are_refused() {
        let mut record = Vec::new();
        create_cipher().seal(b"frames", &mut record);
        assert!((create_cipher().open(&record.repeat(2), &mut Vec::new())).is_err());
        for index in 0..record.len() {
            let (mut altered, mut opened) = (record.clone(), Vec::new());
            altered[index] ^= 1;
            let _ = create_cipher().open(&altered, &mut opened);
            assert_eq!(opened, b"");
        }
    }

    #[test]
    fn replay_window_counts_gaps_and_refuses_repeats() {
        let mut window = ReplayWindow::default();
        assert_eq!(
            [1, 4, 2, 2, 5000, 3].map(|counter| record_counter(&mut window, counter)),
            [Some(0), Some(2), Some(0), None, Some(4995), None]
        );
    }
}
