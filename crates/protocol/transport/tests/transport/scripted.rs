//! A client that sends exactly the frames that a test gives it. rustls protects its packets, so it
//! also checks the transport's key derivation.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_transport::codec::{Reader, Writer};
use quic_handoff_transport::frame::{Frame, write_ack};
use quic_handoff_transport::{ErrorCode, ServerConfig, Transmit};
use quic_handoff_types::{ConnectionId, Ecn};
use rustls::quic::{self, KeyChange, Keys, PacketKeySet, Secrets, Version};

use crate::server::{SERVER_NAME, Server, create_client_tls, create_server_config};

pub const INITIAL: usize = 0;
pub const HANDSHAKE: usize = 1;
pub const ONE_RTT: usize = 2;

pub const CLIENT_ID: &[u8] = b"client-0";
const TAG_LENGTH: usize = 16;

/// A decrypted packet from the server.
#[derive(Clone, Debug)]
pub struct Packet {
    pub space: usize,
    pub number: u64,
    pub key_phase: bool,
    pub destination: SocketAddr,
    pub destination_id: Vec<u8>,
    pub datagram_size: usize,
    pub payload: Vec<u8>,
}

impl Packet {
    pub fn iter_frames(&self) -> impl Iterator<Item = Frame<'_>> {
        let mut reader = Reader::new(&self.payload);
        std::iter::from_fn(move || {
            (!reader.is_empty()).then(|| Frame::parse(&mut reader).unwrap().1)
        })
    }
}

pub fn iter_frames(packets: &[Packet]) -> impl Iterator<Item = Frame<'_>> {
    packets.iter().flat_map(Packet::iter_frames)
}

pub fn encode_frames(frames: &[Frame]) -> Vec<u8> {
    let mut buffer = [0; 4096];
    let mut writer = Writer::new(&mut buffer);
    frames
        .iter()
        .for_each(|frame| assert!(frame.write(&mut writer)));
    writer.written_mut().to_vec()
}

/// One ACK frame for each 1-RTT packet among `packets`.
pub fn encode_acks(packets: &[Packet]) -> Vec<u8> {
    let mut buffer = [0; 1024];
    let mut writer = Writer::new(&mut buffer);
    for packet in packets.iter().filter(|packet| packet.space == ONE_RTT) {
        write_ack(
            &mut writer,
            0,
            std::iter::once(packet.number..packet.number + 1),
            None,
        );
    }
    writer.written_mut().to_vec()
}

pub fn encode_varints(values: &[u64]) -> Vec<u8> {
    let mut buffer = [0; 256];
    let mut writer = Writer::new(&mut buffer);
    assert!(writer.try_write_fields(values, &[]));
    writer.written_mut().to_vec()
}

pub fn encode_integer_parameter(id: u64, value: u64) -> Vec<u8> {
    let value = encode_varints(&[value]);
    [encode_varints(&[id, value.len() as u64]), value].concat()
}

/// Valid transport parameters with `source_id`, ample flow control credit, and datagrams.
pub fn encode_parameters(source_id: &[u8]) -> Vec<u8> {
    let integers = [
        (0x04, 1 << 20),
        (0x05, 1 << 20),
        (0x06, 1 << 20),
        (0x07, 1 << 20),
        (0x20, 1200),
    ];
    let integers = integers
        .map(|(id, value)| encode_integer_parameter(id, value))
        .concat();
    [&[0x0f, source_id.len() as u8], source_id, &integers].concat()
}

pub struct ScriptedClient {
    pub server: Server,
    pub elapsed: Duration,
    pub address: SocketAddr,
    pub destination_id: Vec<u8>,
    /// The number of the next packet, in any space.
    pub next_number: u64,
    /// The bytes of a 1-RTT packet's number that its header has.
    pub number_length: usize,
    /// Bits that are flipped in the first byte of each packet before it is protected.
    pub flipped_header_bits: u8,
    /// The token of Initial packets.
    pub token: Vec<u8>,
    /// The key generation of 1-RTT packets that are sent.
    pub generation: usize,
    source_id: Vec<u8>,
    tls: quic::ClientConnection,
    keys: Vec<Keys>,
    /// The packet keys of generations 1 and later.
    updated_keys: Vec<PacketKeySet>,
    next_secrets: Option<Secrets>,
    crypto_offsets: [u64; 3],
    /// The largest packet number of the server in each space.
    pub largest_received: [Option<u64>; 3],
}

impl ScriptedClient {
    pub fn new(config: ServerConfig, source_id: &[u8], parameters: Vec<u8>) -> Self {
        let mut provider = rustls::crypto::aws_lc_rs::default_provider();
        // The ClientHello then fits in one packet.
        provider.kx_groups = vec![rustls::crypto::aws_lc_rs::kx_group::X25519];
        let tls_config = Arc::new(create_client_tls(provider, None));
        let destination_id = b"first-destination".to_vec();
        Self {
            server: Server::new(config, 1),
            elapsed: Duration::ZERO,
            address: "192.0.2.1:40000".parse().unwrap(),
            next_number: 0,
            number_length: 4,
            flipped_header_bits: 0,
            token: Vec::new(),
            generation: 0,
            source_id: source_id.to_vec(),
            tls: quic::ClientConnection::new(
                tls_config,
                Version::V1,
                SERVER_NAME.try_into().unwrap(),
                parameters,
            )
            .unwrap(),
            keys: vec![derive_initial_keys(&destination_id)],
            destination_id,
            updated_keys: Vec::new(),
            next_secrets: None,
            crypto_offsets: [0; 3],
            largest_received: [None; 3],
        }
    }

    /// A client with valid parameters that has sent nothing.
    pub fn new_default() -> Self {
        Self::new(
            create_server_config(),
            CLIENT_ID,
            encode_parameters(CLIENT_ID),
        )
    }

    /// An established connection on which everything is acknowledged.
    pub fn connect_default() -> Self {
        let mut client = Self::new_default();
        let packets = client.connect();
        client.acknowledge(&packets);
        client
    }

    /// Completes the handshake, and returns the server's first 1-RTT packets unacknowledged.
    pub fn connect(&mut self) -> Vec<Packet> {
        self.send_tls_flight();
        let packets = self.send_tls_flight();
        assert!(
            self.server.connection().is_established(),
            "{:?}",
            self.server.events
        );
        packets
    }

    /// The CRYPTO frame with the next TLS message, and its space.
    pub fn create_tls_flight(&mut self) -> (usize, Vec<u8>) {
        let (space, mut message) = (self.keys.len() - 1, Vec::new());
        self.collect_tls_output(&mut message);
        (
            space,
            encode_frames(&[Frame::Crypto {
                offset: 0,
                data: &message,
            }]),
        )
    }

    pub fn send_tls_flight(&mut self) -> Vec<Packet> {
        let (space, payload) = self.create_tls_flight();
        self.send_payload(space, &payload)
    }

    /// Continues after `retry`, a Retry packet.
    pub fn follow_retry(&mut self, retry: &[u8]) {
        let mut reader = Reader::new(&retry[5..retry.len() - TAG_LENGTH]);
        reader.read_prefixed_bytes();
        self.destination_id = reader.read_prefixed_bytes().unwrap().to_vec();
        self.token = reader.remaining().to_vec();
        self.keys[INITIAL] = derive_initial_keys(&self.destination_id);
    }

    /// Sends one 1-RTT packet, and returns the server's answer.
    pub fn send(&mut self, frames: &[Frame]) -> Vec<Packet> {
        self.send_payload(ONE_RTT, &encode_frames(frames))
    }

    pub fn send_payload(&mut self, space: usize, payload: &[u8]) -> Vec<Packet> {
        let datagram = self.seal(space, payload);
        self.send_datagram(datagram)
    }

    pub fn send_datagram(&mut self, datagram: Vec<u8>) -> Vec<Packet> {
        self.deliver(datagram);
        self.receive()
    }

    /// Gives `datagram` to the server, 1 ms later, without letting the server answer.
    pub fn deliver(&mut self, mut datagram: Vec<u8>) {
        self.elapsed += Duration::from_millis(1);
        self.server
            .handle_datagram(self.elapsed, self.address, Ecn::NotEct, &mut datagram);
    }

    /// Acknowledges the 1-RTT packets among `packets`, and returns the server's answer.
    pub fn acknowledge(&mut self, packets: &[Packet]) -> Vec<Packet> {
        self.send_payload(ONE_RTT, &encode_acks(packets))
    }

    /// Moves the connection, and returns the first packets of its new owner.
    pub fn hand_off(&mut self) -> Vec<Packet> {
        self.server.hand_off(self.elapsed);
        self.receive()
    }

    /// Stays silent for `duration`, and returns what the server sends meanwhile.
    pub fn wait(&mut self, duration: Duration) -> Vec<Packet> {
        let (deadline, mut packets) = (self.elapsed + duration, self.receive());
        while let Some(time) = self.server.next_timeout().filter(|&time| time <= deadline) {
            assert!(
                time > self.elapsed,
                "a server timer stays expired at {time:?}"
            );
            self.elapsed = time;
            packets.extend(self.receive());
        }
        self.elapsed = deadline;
        packets
    }

    /// Encrypts a packet. An Initial packet is padded to 1,200 bytes.
    pub fn seal(&mut self, space: usize, payload: &[u8]) -> Vec<u8> {
        let mut payload = payload.to_vec();
        let number_length = [4, 4, self.number_length][space];
        let type_bits = [0xc0, 0xe0, 0x40 | (self.generation as u8 & 1) << 2][space];
        let mut header = vec![(type_bits | (number_length as u8 - 1)) ^ self.flipped_header_bits];
        if space == ONE_RTT {
            header.extend(&self.destination_id);
        } else {
            header.extend([0, 0, 0, 1]);
            for id in [&self.destination_id, &self.source_id] {
                header.push(id.len() as u8);
                header.extend(id);
            }
            if space == INITIAL {
                header.extend(encode_varints(&[self.token.len() as u64]));
                header.extend(&self.token);
                payload.resize(
                    payload.len().max(1200 - header.len() - 2 - 4 - TAG_LENGTH),
                    0,
                );
            }
            header.extend((0x4000 | (4 + payload.len() + TAG_LENGTH) as u16).to_be_bytes());
        }
        let (number, number_offset) = (self.next_number, header.len());
        self.next_number += 1;
        header.extend(&(number as u32).to_be_bytes()[4 - number_length..]);
        self.derive_keys_through(self.generation);
        let key = match self.generation.checked_sub(1).filter(|_| space == ONE_RTT) {
            Some(index) => &self.updated_keys[index].local,
            None => &self.keys[space].local.packet,
        };
        let tag = key.encrypt_in_place(number, &header, &mut payload).unwrap();
        payload.extend(tag.as_ref());
        let (first, rest) = header.split_first_mut().unwrap();
        self.keys[space]
            .local
            .header
            .encrypt_in_place(
                &payload[4 - number_length..][..16],
                first,
                &mut rest[number_offset - 1..],
            )
            .unwrap();
        [header, payload].concat()
    }

    /// Decrypts what the server has to send now.
    pub fn receive(&mut self) -> Vec<Packet> {
        let mut packets = Vec::new();
        while let Some((transmit, datagram)) = self.server.poll_transmit(self.elapsed) {
            packets.extend(self.open_datagram(transmit, &datagram));
        }
        packets
    }

    /// Decrypts the packets of one datagram from the server.
    pub fn open_datagram(&mut self, transmit: Transmit, mut datagram: &[u8]) -> Vec<Packet> {
        let mut packets = Vec::new();
        while !datagram.is_empty() {
            // A test may have issued connection IDs of any length.
            let (length, packet) = std::iter::once(self.source_id.len())
                .chain(1..=ConnectionId::MAX_LENGTH)
                .find_map(|id_length| self.open(&mut datagram.to_vec(), id_length, transmit))
                .expect("the server's packet is authentic");
            datagram = &datagram[length..];
            packets.extend(packet.inspect(|packet| self.handle_crypto(packet)));
        }
        packets
    }

    /// Returns the length of the first packet in `bytes`, and the packet if the client has keys.
    /// Returns `None` if it does not decrypt with a destination ID of `id_length` bytes.
    fn open(
        &mut self,
        bytes: &mut [u8],
        id_length: usize,
        transmit: Transmit,
    ) -> Option<(usize, Option<Packet>)> {
        let Transmit {
            destination,
            length: datagram_size,
            ..
        } = transmit;
        let mut reader = Reader::new(&bytes[1..]);
        let (space, destination_id, protected_length) = if bytes[0] & 0x80 == 0 {
            (
                ONE_RTT,
                reader.read_bytes(id_length)?,
                reader.remaining().len(),
            )
        } else {
            let space = usize::from(bytes[0] >> 5 & 1);
            reader.read_bytes(4);
            let destination_id = reader.read_prefixed_bytes().unwrap();
            self.destination_id = reader.read_prefixed_bytes().unwrap().to_vec();
            if space == INITIAL {
                assert_eq!(reader.read_u8(), Some(0));
            }
            (
                space,
                destination_id,
                reader.read_varint().unwrap() as usize,
            )
        };
        let (destination_id, number_offset) = (
            destination_id.to_vec(),
            bytes.len() - reader.remaining().len(),
        );
        let length = number_offset + protected_length;
        self.derive_keys_through(self.generation + 1);
        let Some(keys) = self.keys.get(space) else {
            return Some((length, None));
        };
        let (header, sample) = bytes
            .get_mut(..number_offset + 20)?
            .split_at_mut(number_offset + 4);
        let (first, rest) = header.split_first_mut().unwrap();
        keys.remote
            .header
            .decrypt_in_place(&sample[..16], first, &mut rest[number_offset - 1..])
            .unwrap();
        let header_length = number_offset + 1 + usize::from(bytes[0] & 3);
        let (header, body) = bytes[..length].split_at_mut(header_length);
        let truncated = header[number_offset..]
            .iter()
            .fold(0, |number, &byte| number << 8 | u64::from(byte));
        // Nothing is lost or reordered, so the number is the next one with these low bits.
        let (expected, window) = (
            self.largest_received[space].map_or(0, |largest| largest + 1),
            1u64 << (8 * (header.len() - number_offset)),
        );
        let number = expected + truncated.wrapping_sub(expected) % window;
        let updated_keys = self.updated_keys.iter().map(|keys| &keys.remote);
        let payload = updated_keys.chain([&keys.remote.packet]).find_map(|key| {
            key.decrypt_in_place(number, header, &mut body.to_vec())
                .map(<[u8]>::to_vec)
                .ok()
        })?;
        self.largest_received[space] = Some(number);
        Some((
            length,
            Some(Packet {
                space,
                number,
                key_phase: header[0] & 0x84 == 4,
                destination,
                destination_id,
                datagram_size,
                payload,
            }),
        ))
    }

    fn handle_crypto(&mut self, packet: &Packet) {
        for frame in packet.iter_frames() {
            if let Frame::Crypto { offset, data } = frame
                && offset == self.crypto_offsets[packet.space]
            {
                self.crypto_offsets[packet.space] += data.len() as u64;
                let space = [
                    quic::Space::Initial,
                    quic::Space::Handshake,
                    quic::Space::ApplicationData,
                ][packet.space];
                self.tls.read_hs_in_space(data, space).unwrap();
                if packet.space == INITIAL {
                    self.collect_tls_output(&mut Vec::new());
                }
            }
        }
    }

    fn collect_tls_output(&mut self, message: &mut Vec<u8>) {
        match self.tls.write_hs(message) {
            Some(KeyChange::Handshake { keys }) => self.keys.push(keys),
            Some(KeyChange::OneRtt { keys, next }) => {
                self.keys.push(keys);
                self.next_secrets = Some(next);
            }
            None => {}
        }
    }

    fn derive_keys_through(&mut self, generation: usize) {
        while let Some(secrets) = self
            .next_secrets
            .as_mut()
            .filter(|_| self.updated_keys.len() < generation)
        {
            self.updated_keys.push(secrets.next_packet_keys());
        }
    }
}

fn derive_initial_keys(destination_id: &[u8]) -> Keys {
    let suite = rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256
        .tls13()
        .unwrap();
    suite
        .quic_suite()
        .unwrap()
        .keys(destination_id, rustls::Side::Client, Version::V1)
}

/// The code of the first transport CONNECTION_CLOSE frame in `packets`.
pub fn find_close_code(packets: &[Packet]) -> Option<ErrorCode> {
    iter_frames(packets).find_map(|frame| match frame {
        Frame::TransportClose { error_code, .. } => Some(ErrorCode(error_code)),
        _ => None,
    })
}

/// A NEW_CONNECTION_ID frame of the client, whose token is the low byte of `sequence`, repeated.
pub fn create_new_id(sequence: u64, retire_prior_to: u64) -> Frame<'static> {
    let id = ConnectionId::new(&[b"client-", &[b'0' + sequence as u8][..]].concat()).unwrap();
    Frame::NewConnectionId {
        sequence,
        retire_prior_to,
        id,
        reset_token: [sequence as u8; 16],
    }
}

/// A client that has acknowledged everything, the path MTU probe included.
pub fn connect_quietly() -> ScriptedClient {
    let mut client = ScriptedClient::new_default();
    let mut packets = client.connect();
    while !packets.is_empty() {
        packets = client.acknowledge(&packets);
    }
    client
}
