//! Decrypts the packets that left one node, and prints their packet numbers as ranges.

use std::collections::HashMap;
use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};
use etherparse::{SlicedPacket, TransportSlice};
use pcap_file::{DataLink, pcap::PcapReader};
use ring::{aead, hkdf, hmac};
use rustls::CipherSuite;
use serde::Serialize;

use crate::capture::{Packet, Reply, SiteDecoder, Space, take_packet};
use crate::record::KeyRecord;
use crate::secrets::SecretScanner;

const SERVICE_PORT: u16 = 4433;
/// [RFC 9001 §5.2](https://www.rfc-editor.org/rfc/rfc9001#section-5.2).
const INITIAL_SALT: &[u8] =
    b"\x38\x76\x2c\xf7\xf5\x59\x34\xb3\x4d\x17\x9a\xe6\xa4\xc8\x0c\xad\xcc\xbb\x7f\x0a";
/// Generation 0, and the key updates that either endpoint starts by itself.
const UNFORCED_GENERATION_COUNT: usize = 6;

#[derive(clap::Args)]
pub struct Options {
    /// The run's directory, with the node's capture and the clients' keys.jsonl
    directory: PathBuf,
    /// The node's name, such as node-1
    node: String,
}

#[derive(Default, Serialize)]
struct Summary {
    ranges: Vec<PacketRange>,
    /// The time and client port of each short header packet that no key decrypts.
    undecryptable: Vec<(u64, u16)>,
    leaks: Vec<String>,
}

/// Consecutive packet numbers of one connection, in the order in which they left the node.
#[derive(Serialize)]
struct PacketRange {
    id: u64,
    space: Space,
    first_number: u64,
    last_number: u64,
    first_us: u64,
    last_us: u64,
}

pub fn summarize_capture(options: &Options) -> Result<()> {
    let Options { directory, node } = options;
    let keys: Vec<KeyRecord> = (fs::read_to_string(directory.join("keys.jsonl"))?.lines())
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?;
    let scanner = SecretScanner::new(&keys);
    let mut decryptor = Decryptor::new(&keys);
    let mut site_decoder = SiteDecoder::default();
    let mut summary = Summary::default();
    scanner.scan_directory(&directory.join("site").join(node), &mut summary.leaks)?;

    let mut reader = PcapReader::new(File::open(directory.join(format!("{node}.pcap")))?)?;
    let link_type = reader.header().datalink;
    while let Some(packet) = reader.next_packet() {
        let packet = packet?;
        let time_us = packet.timestamp.as_micros() as u64;
        let sliced = match link_type {
            DataLink::ETHERNET => SlicedPacket::from_ethernet(&packet.data),
            _ => SlicedPacket::from_ip(&packet.data),
        };
        let mut replies = Vec::new();
        if let Some(TransportSlice::Udp(udp)) =
            sliced.context("a captured packet is truncated")?.transport
        {
            if udp.source_port() == SERVICE_PORT {
                replies.push(Reply {
                    client_port: udp.destination_port(),
                    datagram: udp.payload().to_vec(),
                });
            } else {
                site_decoder.extract_replies(udp.payload(), &mut replies);
            }
        }
        if replies.is_empty() && scanner.contains_secret(&packet.data) {
            summary
                .leaks
                .push(format!("the packet sent at {time_us} us"));
        }
        for Reply {
            client_port,
            datagram,
        } in replies
        {
            let mut rest = &datagram[..];
            while let Some(packet) = take_packet(&mut rest) {
                let result = decryptor.record_packet(client_port, &packet, time_us);
                // If two nodes answer one client, it learns the Handshake keys of only one.
                if result.is_none() && packet.space == Space::Application {
                    summary.undecryptable.push((time_us, client_port));
                }
            }
        }
    }
    summary.ranges = (decryptor.connections.into_iter())
        .flat_map(|connection| connection.ranges)
        .collect();
    fs::write(
        directory.join(format!("{node}-wire.json")),
        serde_json::to_vec(&summary)?,
    )?;
    Ok(())
}

#[derive(Default)]
struct Decryptor {
    connections: Vec<ConnectionKeys>,
    indices_by_port: HashMap<(Space, u16), Vec<usize>>,
    index_by_connection_id: HashMap<(Space, Vec<u8>), usize>,
}

impl Decryptor {
    fn new(keys: &[KeyRecord]) -> Self {
        let mut decryptor = Self::default();
        for record in keys {
            let salt = hmac::Key::new(hmac::HMAC_SHA256, INITIAL_SALT);
            let initial_secret = hmac::sign(&salt, &record.initial_connection_id);
            let server_initial_secret =
                expand_label(hkdf::HKDF_SHA256, initial_secret.as_ref(), "server in", 32);
            let secrets = [
                (Space::Initial, &server_initial_secret),
                (Space::Handshake, &record.server_handshake_secret),
                (Space::Application, &record.server_secret),
            ];
            for (space, secret) in secrets.into_iter().filter(|(_, secret)| !secret.is_empty()) {
                for &port in &record.ports {
                    let indices = decryptor.indices_by_port.entry((space, port)).or_default();
                    indices.push(decryptor.connections.len());
                }
                decryptor
                    .connections
                    .push(ConnectionKeys::new(record, space, secret.clone()));
            }
        }
        decryptor
    }

    /// A new connection ID belongs to the connection on that port whose keys decrypt the packet.
    fn record_packet(&mut self, client_port: u16, packet: &Packet, time_us: u64) -> Option<()> {
        let connection_id = (packet.space, packet.connection_id.to_vec());
        let known_index = self.index_by_connection_id.get(&connection_id).copied();
        let (index, number) = (known_index.iter())
            .chain(self.indices_by_port.get(&(packet.space, client_port))?)
            .find_map(|&index| Some((index, self.connections[index].decrypt_number(packet)?)))?;
        if known_index != Some(index) {
            self.index_by_connection_id.insert(connection_id, index);
        }
        let connection = &mut self.connections[index];
        match connection.ranges.last_mut() {
            Some(range) if range.last_number + 1 == number => {
                (range.last_number, range.last_us) = (number, time_us)
            }
            _ => connection.ranges.push(PacketRange {
                id: connection.id,
                space: connection.space,
                first_number: number,
                last_number: number,
                first_us: time_us,
                last_us: time_us,
            }),
        }
        Some(())
    }
}

/// The server's keys for one space ([RFC 9001 §5](https://www.rfc-editor.org/rfc/rfc9001#section-5)).
struct ConnectionKeys {
    id: u64,
    space: Space,
    header_key: aead::quic::HeaderProtectionKey,
    /// The key and IV of each key generation.
    generations: Vec<(aead::LessSafeKey, Vec<u8>)>,
    /// An upper bound of the packet numbers.
    max_number: u64,
    ranges: Vec<PacketRange>,
}

impl ConnectionKeys {
    fn new(record: &KeyRecord, space: Space, mut secret: Vec<u8>) -> Self {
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
            id: record.id,
            space,
            header_key: aead::quic::HeaderProtectionKey::new(header_cipher, &header_key)
                .expect("the key has the cipher's length"),
            generations: (0..generation_count).map(derive_generation).collect(),
            max_number: 2 * record.received_datagrams + 1024,
            ranges: Vec::new(),
        }
    }

    /// Returns the packet number under which `packet` authenticates.
    fn decrypt_number(&self, packet: &Packet) -> Option<u64> {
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
        let expected = self.ranges.last().map_or(0, |range| range.last_number + 1);
        let likeliest = expected & !(window - 1) | truncated;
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
