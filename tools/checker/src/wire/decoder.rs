//! Decrypts one connection's datagrams into its [`Trace`].

use quic_handoff_history::{Direction, WireRecord};

use super::frames::{Frame, parse_frames};
use super::header::{LongPacket, LongType, parse_long_packet};
use super::keys::{Decrypted, Decryptor};
use super::tls::{CryptoPrefix, KeyLog};
use super::trace::{KeyId, ReceivedPacket, SentPacket, StreamFrame, Trace};
use crate::Drain;
use crate::connection_id::IdDecoder;

/// What decoders of one thread share.
pub(super) struct Context<'a> {
    pub key_log: &'a KeyLog<'a>,
    pub drains: &'a [Drain],
    pub id_decoder: IdDecoder,
    pub scratch: Vec<u8>,
    /// Connection IDs found in the last datagram, with the direction of the packets that use them.
    pub new_ids: Vec<(Direction, Vec<u8>)>,
}

/// The arrays are indexed by [`Direction`].
#[derive(Default)]
pub(super) struct Decoder {
    trace: Trace,
    initial_keys: Vec<[Decryptor; 2]>,
    /// The ID from which each of `initial_keys` derives.
    initial_destination_ids: Vec<Vec<u8>>,
    handshake_keys: [Option<Decryptor>; 2],
    one_rtt_keys: [Option<Decryptor>; 2],
    hellos: [CryptoPrefix; 2],
    encrypted_extensions: CryptoPrefix,
    id_lengths: [usize; 2],
    /// Each node that answered the client's Initial packet, with the connection ID that it chose.
    answers: Vec<(u16, Vec<u8>)>,
    /// The node that got each of the client's Initial packets, and when.
    initial_receivers: Vec<(u16, u64)>,
    /// The source ID and the successive senders of a handshake whose first flight is missing, each with
    /// the time of its first packet.
    keyless_senders: Vec<(Vec<u8>, u16, u64)>,
}

impl Decoder {
    pub fn new(first_packet: &LongPacket) -> Self {
        let mut decoder = Self::default();
        decoder.trace.original_destination_id = first_packet.destination_id.to_vec();
        decoder.initial_keys = vec![Decryptor::derive_initial_pair(first_packet.destination_id)];
        decoder.initial_destination_ids = vec![first_packet.destination_id.to_vec()];
        decoder
    }

    pub fn finish(mut self) -> Trace {
        let token = self.encrypted_extensions.read_reset_token();
        self.trace.reset_tokens.extend(token);
        let messages = [
            &self.hellos[Direction::FromClient as usize],
            &self.encrypted_extensions,
        ];
        self.trace.idle_timeout_us = messages
            .into_iter()
            .filter_map(CryptoPrefix::read_idle_timeout)
            .min();
        self.trace.finish();
        self.trace
    }

    /// Returns whether the datagram is accounted for as this connection's: for a client's, that
    /// any packet is authentic; for a node's, that every packet is.
    pub fn decode_datagram(&mut self, record: &WireRecord, context: &mut Context) -> bool {
        let mut remaining = record.datagram;
        let (mut is_any_valid, mut is_each_valid) = (false, true);
        while !remaining.is_empty() {
            let is_valid = match parse_long_packet(remaining) {
                Some(packet) => {
                    remaining = &remaining[packet.bytes.len()..];
                    self.decode_long_packet(record, &packet, context)
                }
                None => self.decode_short_packet(record, std::mem::take(&mut remaining), context),
            };
            is_any_valid |= is_valid;
            is_each_valid &= is_valid;
        }
        match record.direction {
            Direction::FromClient => is_any_valid,
            Direction::ToClient => is_any_valid && is_each_valid,
        }
    }

    fn decode_long_packet(
        &mut self,
        record: &WireRecord,
        packet: &LongPacket,
        context: &mut Context,
    ) -> bool {
        if !self.trace.handshake_server_ids.contains(&record.server_id) {
            self.trace.handshake_server_ids.push(record.server_id);
        }
        match (packet.packet_type, record.direction) {
            (LongType::Initial, _) => self.decode_initial(record, packet, context),
            (LongType::Handshake, _) => self.decode_handshake(record, packet, context),
            (LongType::Retry, Direction::ToClient) => {
                let keys = Decryptor::derive_initial_pair(packet.source_id);
                self.initial_keys.push(keys);
                let id = packet.source_id.to_vec();
                self.initial_destination_ids.push(id.clone());
                context.new_ids.push((Direction::FromClient, id));
                true
            }
            _ => false,
        }
    }

    fn decode_initial(
        &mut self,
        record: &WireRecord,
        packet: &LongPacket,
        context: &mut Context,
    ) -> bool {
        let side = record.direction as usize;
        for index in 0..self.initial_keys.len() {
            let keys = &mut self.initial_keys[index][side];
            let scratch = &mut context.scratch;
            let Some(decrypted) = keys.decrypt(packet.bytes, packet.number_offset, scratch) else {
                continue;
            };
            let key = KeyId::Initial(index as u32);
            self.add_packet(record, key, &decrypted, &mut context.new_ids);
            let id = packet.source_id.to_vec();
            if record.direction == Direction::ToClient {
                self.record_answer(record.server_id, packet.source_id);
            } else {
                self.initial_receivers
                    .push((record.server_id, record.time_us));
            }
            // Another node's late refusal can have an ID of another length.
            if record.direction == Direction::FromClient || self.trace.accepted_source_id.is_none()
            {
                self.id_lengths[1 - side] = id.len();
            }
            context.new_ids.push((reverse(record.direction), id));
            return true;
        }
        false
    }

    /// Assigns the latest sent packet, an Initial one, to the handshake that has `source_id`.
    fn record_answer(&mut self, server_id: u16, source_id: &[u8]) {
        self.answers.push((server_id, source_id.to_vec()));
        // A refusal echoes the ID that the client chose, or that a Retry gave it.
        let is_refusal = self
            .initial_destination_ids
            .iter()
            .any(|id| id == source_id);
        let index = self.answers.iter().position(|(_, id)| id == source_id);
        if let Some(packet) = self.trace.sent.last_mut().filter(|_| !is_refusal) {
            packet.handshake_index = index.and_then(|index| index.try_into().ok());
        }
    }

    fn decode_handshake(
        &mut self,
        record: &WireRecord,
        packet: &LongPacket,
        context: &mut Context,
    ) -> bool {
        self.install_keys(context.key_log);
        let keys = self.handshake_keys[record.direction as usize].as_mut();
        let scratch = &mut context.scratch;
        match keys.and_then(|keys| keys.decrypt(packet.bytes, packet.number_offset, scratch)) {
            Some(decrypted) => {
                if record.direction == Direction::ToClient {
                    self.trace.accepted_source_id = Some(packet.source_id.to_vec());
                    self.id_lengths[Direction::FromClient as usize] = packet.source_id.len();
                }
                self.add_packet(record, KeyId::Handshake, &decrypted, &mut context.new_ids);
                true
            }
            None => {
                // A handshake keeps its connection ID when it moves to another node.
                let is_unaccepted = record.direction == Direction::ToClient
                    && self.trace.accepted_source_id.as_deref() != Some(packet.source_id)
                    && self.answers.iter().any(|(_, id)| id == packet.source_id);
                is_unaccepted || self.accept_keyless_packet(record, packet.source_id, context)
            }
        }
    }

    fn decode_short_packet(
        &mut self,
        record: &WireRecord,
        packet: &[u8],
        context: &mut Context,
    ) -> bool {
        let side = record.direction as usize;
        let number_offset = 1 + self.id_lengths[side];
        let keys = self.one_rtt_keys[side].as_mut();
        let has_keys = keys.is_some();
        match keys.and_then(|keys| keys.decrypt(packet, number_offset, &mut context.scratch)) {
            Some(decrypted) => {
                let key = KeyId::OneRtt(decrypted.generation as u32);
                self.add_packet(record, key, &decrypted, &mut context.new_ids);
                true
            }
            None => {
                let is_unconfirmed = !has_keys && self.trace.confirmed_us.is_none();
                is_unconfirmed && record.direction == Direction::ToClient
                    || self.is_from_unaccepted_handshake(record)
            }
        }
    }

    /// Whether the sender began a handshake that the client did not continue, and whose secrets
    /// are therefore not in the key log.
    fn is_from_unaccepted_handshake(&self, record: &WireRecord) -> bool {
        record.direction == Direction::ToClient
            && self.answers.iter().any(|(server_id, id)| {
                *server_id == record.server_id && self.trace.accepted_source_id.as_ref() != Some(id)
            })
    }

    /// Whether a Handshake packet belongs to a handshake whose first flight is missing, and comes from
    /// its one owner: the node that began it, or one to which the previous owner's drain has moved it.
    fn accept_keyless_packet(
        &mut self,
        record: &WireRecord,
        source_id: &[u8],
        context: &Context,
    ) -> bool {
        // A draining node also gets Initial packets that it only passes on. Those have no ID of its own.
        let issuer = context.id_decoder.decode_server_id(source_id);
        let is_moved = self.keyless_senders.iter().all(|(id, ..)| id == source_id)
            && self.may_follow_keyless_sender(record, context.drains)
            && context.drains.iter().any(|drain| {
                issuer == Some(drain.server_id)
                    && drain.start_us <= record.time_us
                    && self.is_first_flight_missing(drain.server_id, drain.end_us)
            });
        let senders = self
            .keyless_senders
            .iter()
            .filter(|(id, ..)| id == source_id);
        // 0 is the latest sender, and any other index a former owner.
        let sender_index = (senders.rev()).position(|(_, sender, _)| *sender == record.server_id);
        // The key log has the keys of the handshake that the client continued.
        let is_accepted = record.direction == Direction::ToClient
            && self.trace.accepted_source_id.as_deref() != Some(source_id)
            && sender_index.is_none_or(|index| index == 0)
            && (is_moved || self.is_first_flight_missing(record.server_id, u64::MAX));
        if is_accepted && sender_index.is_none() {
            (self.keyless_senders).push((source_id.to_vec(), record.server_id, record.time_us));
        }
        is_accepted
    }

    /// Whether the latest sender of keyless packets, if there is one, sent `record` or has drained since
    /// its first packet.
    fn may_follow_keyless_sender(&self, record: &WireRecord, drains: &[Drain]) -> bool {
        (self.keyless_senders.last()).is_none_or(|&(_, sender, first_us)| {
            sender == record.server_id
                || drains.iter().any(|drain| {
                    drain.server_id == sender
                        && drain.start_us <= record.time_us
                        && first_us <= drain.end_us
                })
        })
    }

    /// Whether node `server_id` got the client's Initial packet by `deadline_us`, but a firewall or a
    /// queue dropped its own. The client then has no Handshake keys from it, and neither has the key log.
    fn is_first_flight_missing(&self, server_id: u16, deadline_us: u64) -> bool {
        (self.initial_receivers.iter())
            .any(|&(id, time_us)| id == server_id && time_us <= deadline_us)
            && self.answers.iter().all(|(id, _)| *id != server_id)
    }

    fn install_keys(&mut self, key_log: &KeyLog) {
        if self.handshake_keys[0].is_some() {
            return;
        }
        let [client_hello, server_hello] = &self.hellos;
        let (Some(random), Some(suite)) = (
            client_hello.read_client_random(),
            server_hello.read_server_suite(),
        ) else {
            return;
        };
        let derive = |label| Some(Decryptor::new(suite, key_log.find_secret(label, random)?));
        self.handshake_keys = [
            "CLIENT_HANDSHAKE_TRAFFIC_SECRET",
            "SERVER_HANDSHAKE_TRAFFIC_SECRET",
        ]
        .map(derive);
        self.one_rtt_keys = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"].map(derive);
    }

    fn add_packet(
        &mut self,
        record: &WireRecord,
        key: KeyId,
        packet: &Decrypted,
        new_ids: &mut Vec<(Direction, Vec<u8>)>,
    ) {
        let is_ack_eliciting = parse_frames(packet.payload, |frame| {
            if let Frame::NewConnectionId { id, .. } = frame {
                new_ids.push((reverse(record.direction), id.to_vec()));
            }
            self.add_frame(record, key, packet.number, frame);
        });
        match (record.direction, key) {
            (Direction::ToClient, _) => {
                if is_ack_eliciting.is_none() {
                    self.trace.malformed_us.get_or_insert(record.time_us);
                }
                self.trace.sent.push(SentPacket {
                    time_us: record.time_us,
                    number: packet.number,
                    key,
                    server_id: record.server_id,
                    length: record.datagram.len() as u16,
                    handshake_index: None,
                });
            }
            (Direction::FromClient, KeyId::OneRtt(_)) => self.trace.received.push(ReceivedPacket {
                time_us: record.time_us,
                number: packet.number,
                key,
                server_id: record.server_id,
                is_ack_eliciting: is_ack_eliciting == Some(true),
            }),
            (Direction::FromClient, _) => {}
        }
    }

    fn add_frame(&mut self, record: &WireRecord, key: KeyId, packet_number: u64, frame: Frame) {
        use Direction::{FromClient, ToClient};
        let trace = &mut self.trace;
        match (frame, record.direction, key) {
            (Frame::Crypto { offset, data }, direction, KeyId::Initial(_)) => {
                self.hellos[direction as usize].insert(offset, data);
            }
            (Frame::Crypto { offset, data }, ToClient, KeyId::Handshake) => {
                self.encrypted_extensions.insert(offset, data);
            }
            (Frame::AckRange(range), ToClient, KeyId::OneRtt(_)) => {
                trace.acknowledged.insert(range)
            }
            (Frame::AckRange(range), FromClient, KeyId::OneRtt(_)) => {
                trace.acknowledged_by_client.insert(range)
            }
            (Frame::Stream { .. } | Frame::Datagram, ToClient, _) => trace.has_sent_data = true,
            (
                Frame::Stream {
                    stream,
                    range,
                    has_fin,
                },
                FromClient,
                _,
            ) => {
                trace.stream_frames.push(StreamFrame {
                    packet_number,
                    stream,
                    range,
                    has_fin,
                });
            }
            (Frame::ResetStream(stream), FromClient, _)
            | (Frame::StopSending(stream), ToClient, _) => trace.aborted_uploads.push(stream),
            (Frame::ResetStream(_) | Frame::StopSending(_), ..) => trace.has_aborted_reply = true,
            (Frame::NewConnectionId { reset_token, .. }, ToClient, _) => {
                trace.reset_tokens.push(reset_token);
            }
            (Frame::HandshakeDone, ..) => drop(trace.confirmed_us.get_or_insert(record.time_us)),
            // An Initial close may come from a node whose handshake the client did not continue.
            (Frame::Close, _, KeyId::Handshake | KeyId::OneRtt(_)) => {
                trace.closed_us.get_or_insert(record.time_us);
            }
            _ => {}
        }
    }
}

fn reverse(direction: Direction) -> Direction {
    match direction {
        Direction::FromClient => Direction::ToClient,
        Direction::ToClient => Direction::FromClient,
    }
}
