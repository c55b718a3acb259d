//! The receive path: datagrams, packets and frames.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_types::{ConnectionId, Ecn, Instant};

use super::local_ids::{IdFingerprint, compute_id_fingerprint};
use super::{CloseReason, Connection, Phase};
use crate::codec::Reader;
use crate::context::Context;
use crate::crypto::LongHeaderKeys;
use crate::error::{ErrorCode, TransportError};
use crate::frame::{Ack, Frame};
use crate::packet::{DatagramHeader, MIN_DATAGRAM_SIZE, PacketKind, UnmaskedPacket};
use crate::parameters::MIN_ACK_DELAY;
use crate::recovery::Space;

/// A packet that was held for this long has waited for a silent owner, and not only for a handoff.
const MIN_OVERTAKEN_HOLD_TIME: Duration = Duration::from_secs(1);
/// Such a packet may belong to this many gaps of the received numbers. Each can cost a decryption.
const MAX_TRIED_GAP_COUNT: usize = 4;

/// How a datagram arrived.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    pub(crate) address: SocketAddr,
    pub(crate) ecn: Ecn,
    /// When it reached the site, which is before now if it was held during a handoff.
    pub(crate) received_at: Instant,
    pub(crate) datagram_size: usize,
}

/// An authenticated packet.
pub(crate) struct DecryptedPacket<'a> {
    space: Space,
    pub(super) number: u64,
    has_reserved_bits: bool,
    /// Present for a 1-RTT packet.
    pub(super) id_fingerprint: Option<IdFingerprint>,
    payload: &'a [u8],
}

impl<'a> DecryptedPacket<'a> {
    /// The frames before the first malformed one.
    pub(super) fn iter_frames(&self) -> impl Iterator<Item = Frame<'a>> {
        let mut reader = Reader::new(self.payload);
        std::iter::from_fn(move || Some(Frame::parse(&mut reader).ok()?.1))
    }

    /// Decrypts an Initial or Handshake packet in place.
    pub(crate) fn open_long(
        space: Space,
        packet: &'a mut [u8],
        number_offset: usize,
        keys: &LongHeaderKeys,
        largest_received: Option<u64>,
    ) -> Option<Self> {
        let packet =
            UnmaskedPacket::new(packet, number_offset, &keys.read_header, largest_received)?;
        Some(Self {
            space,
            number: packet.number,
            has_reserved_bits: packet.has_reserved_bits(),
            id_fingerprint: None,
            payload: packet.decrypt(&keys.read)?,
        })
    }
}

impl Connection {
    /// Processes a datagram from `client_address`, decrypting it in place. `held_for` is the time
    /// that it waited inside the site, which is kept out of the round-trip time.
    ///
    /// Returns `false` if the datagram was discarded, because no packet of it was authentic and new.
    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        client_address: SocketAddr,
        ecn: Ecn,
        held_for: Duration,
        datagram: &mut [u8],
    ) -> bool {
        let arrival = Arrival {
            address: client_address,
            ecn,
            received_at: context.now - held_for,
            datagram_size: datagram.len(),
        };
        if self.has_reached_aead_limit() {
            return false;
        }
        if client_address == self.paths.active.address {
            self.paths.active.record_received(datagram.len());
        } else if self.keys.is_none()
            || is_loopback(client_address) && !is_loopback(self.paths.active.address)
        {
            // A client may not migrate before the handshake is confirmed
            // (https://www.rfc-editor.org/rfc/rfc9000#section-9), nor to loopback (section 21.5.6).
            return false;
        }
        (self.process_packets(context, &arrival, datagram, None)).unwrap_or_else(|error| {
            self.abort(context.now, error);
            true
        })
    }

    /// Processes the datagram that created the connection, whose first packet is decrypted.
    pub(crate) fn handle_first_datagram(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        packet: DecryptedPacket,
        coalesced: &mut [u8],
    ) {
        self.paths.active.record_received(arrival.datagram_size);
        self.select_initial_rtt(packet.number);
        let first_id = self.initial_destination_id();
        let result = self
            .handle_packet(context, arrival, packet)
            .and_then(|_| self.handle_packets(context, arrival, coalesced, first_id));
        if let Err(error) = result {
            self.abort(context.now, error);
        }
    }

    /// Processes packets that were counted when their datagram arrived.
    pub(super) fn handle_packets(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        packets: &mut [u8],
        first_id: Option<ConnectionId>,
    ) -> Result<(), TransportError> {
        (self.process_packets(context, arrival, packets, first_id)).map(drop)
    }

    /// Processes coalesced packets. It ignores those whose destination ID differs from the first
    /// packet's ([RFC 9000 §12.2](https://www.rfc-editor.org/rfc/rfc9000#section-12.2)). Returns
    /// whether any was used.
    #[inline]
    fn process_packets(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        mut packets: &mut [u8],
        mut first_id: Option<ConnectionId>,
    ) -> Result<bool, TransportError> {
        let mut is_processed = false;
        let datagram_tail = packets.last_chunk().copied();
        while self.phase < Phase::Draining
            && let Some(header) = DatagramHeader::parse(packets, context.issuer)
            && first_id.is_none_or(|id| *id == *header.destination_id)
        {
            let protected = header.protected.clone();
            if header.kind == PacketKind::Short {
                if self.keys.is_none()
                    && let Some(handshake) = &mut self.handshake
                {
                    handshake.buffer_early_packet(context, arrival, packets);
                    is_processed = true;
                }
                match self.handle_short_packet(context, arrival, packets, protected.start)? {
                    Some(is_new) => return Ok(is_processed || is_new),
                    None => break,
                }
            }
            first_id = ConnectionId::new(header.destination_id);
            let is_from_client = self
                .handshake
                .as_ref()
                .is_some_and(|handshake| *handshake.ids.client == *header.source_id);
            let space = match header.kind {
                // https://www.rfc-editor.org/rfc/rfc9000#section-14.1
                PacketKind::Initial
                    if is_from_client && arrival.datagram_size >= MIN_DATAGRAM_SIZE =>
                {
                    Some(Space::Initial)
                }
                PacketKind::Handshake if is_from_client => Some(Space::Handshake),
                _ => None,
            };
            let is_node_chosen = space == Some(Space::Initial)
                && (self.handshake.as_ref())
                    .is_some_and(|handshake| *handshake.ids.server == *header.destination_id);
            let (packet, rest) = packets.split_at_mut(protected.end);
            packets = rest;
            if let Some(space) = space
                && let Some(level) = self
                    .handshake
                    .as_mut()
                    .and_then(|handshake| handshake.get_level_mut(space))
            {
                let largest = self.recovery.largest_received(space);
                match DecryptedPacket::open_long(
                    space,
                    packet,
                    protected.start,
                    &level.keys,
                    largest,
                ) {
                    Some(packet) => {
                        is_processed |= self.handle_packet(context, arrival, packet)?;
                        if is_node_chosen {
                            self.recovery.record_choice_of_node(context.random);
                        }
                    }
                    None => level.failure_count += 1,
                }
            }
        }
        // A reset can have any header form: https://www.rfc-editor.org/rfc/rfc9000#section-10.3
        if datagram_tail.is_some_and(|tail| self.is_reset_token(arrival.address, &tail)) {
            self.start_draining(context.now, CloseReason::StatelessReset, false);
            return Ok(true);
        }
        Ok(is_processed)
    }

    /// Returns whether `packet` is new, or `None` if it is not authentic.
    #[inline]
    fn handle_short_packet(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        packet: &mut [u8],
        number_offset: usize,
    ) -> Result<Option<bool>, TransportError> {
        const SPACE: Space = Space::Application;

        let Some(keys) = &mut self.keys else {
            return Ok(None);
        };
        let id_fingerprint = compute_id_fingerprint(&packet[..number_offset]);
        let largest_received = self.recovery.estimate_largest_received();
        let Some(mut packet) = UnmaskedPacket::new(
            packet,
            number_offset,
            keys.read_header_key(),
            largest_received,
        ) else {
            return Ok(None);
        };
        if let Some(first_missing) = self.recovery.find_overtaken_number() {
            match keys.may_get_backlog(context.now) {
                true => keys.correct_overtaken_number(&mut packet, first_missing, &self.recovery),
                false => self.recovery.forget_backlog(),
            }
        }
        // The client's later packets may have taken another way while a node held this one.
        if context.now - arrival.received_at >= MIN_OVERTAKEN_HOLD_TIME {
            for start in self
                .recovery
                .list_gap_starts()
                .into_iter()
                .take(MAX_TRIED_GAP_COUNT)
            {
                keys.correct_overtaken_number(&mut packet, start, &self.recovery);
            }
        }
        if packet.get_number_length() == 1 {
            for alias in self.recovery.iter_missing_aliases(packet.number) {
                keys.correct_overtaken_number(&mut packet, alias, &self.recovery);
            }
        }
        let (number, has_reserved_bits) = (packet.number, packet.has_reserved_bits());
        let key_phase = packet.key_phase();
        let Some(payload) = keys.open(packet, &self.recovery, context.now)? else {
            self.has_authentication_failure = true;
            if keys.check_reverted_keys(number, key_phase, &self.recovery) {
                // Such a client takes the current keys again when a packet has them.
                self.idle.request_ping();
            }
            return Ok(None);
        };
        let packet = DecryptedPacket {
            space: SPACE,
            number,
            has_reserved_bits,
            id_fingerprint,
            payload,
        };
        self.handle_packet(context, arrival, packet).map(Some)
    }

    /// Returns whether `packet` is new.
    #[inline]
    fn handle_packet(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        packet: DecryptedPacket,
    ) -> Result<bool, TransportError> {
        if self.recovery.is_duplicate(packet.space, packet.number) {
            return Ok(false);
        }
        self.handle_new_packet(context, arrival, packet)
            .map(|()| true)
    }

    fn handle_new_packet(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        packet: DecryptedPacket,
    ) -> Result<(), TransportError> {
        let DecryptedPacket {
            space,
            number,
            has_reserved_bits,
            id_fingerprint,
            payload,
        } = packet;
        let now = context.now;
        if let Some(qlog) = &mut self.qlog {
            qlog.record_packet(now, "packet_received", space, number, payload);
        }
        if self.is_closed() {
            self.handle_packet_while_closing(&packet);
            return Ok(());
        }
        // https://www.rfc-editor.org/rfc/rfc9000#section-17.2, and section 12.4
        if has_reserved_bits || payload.is_empty() {
            return Err(TransportError::new(
                ErrorCode::PROTOCOL_VIOLATION,
                format!("packet {number} has reserved bits set or no frames"),
            ));
        }
        if arrival.address != self.paths.active.address {
            self.record_arrival_on_other_path(now, arrival, &packet);
        }

        let (mut is_ack_eliciting, mut is_probing) = (false, true);
        let previous_largest_acked = self.recovery.largest_acked(Space::Application);
        let mut reader = Reader::new(payload);
        while !reader.is_empty() {
            let unread_length = reader.remaining().len();
            let (frame_type, frame) = Frame::parse(&mut reader)?;
            is_ack_eliciting |= frame.is_ack_eliciting();
            is_probing &= frame.is_probing();
            if self.has_takeover
                && matches!(frame, Frame::Datagram { .. })
                && self.may_repeat_datagrams(number)
            {
                continue;
            }
            let frame_size = unread_length - reader.remaining().len();
            self.handle_frame(context, arrival, space, &frame, frame_size)
                .map_err(|error| TransportError {
                    frame_type,
                    ..error
                })?;
            if self.is_closed() {
                return Ok(());
            }
            if self.has_takeover && matches!(frame, Frame::Ack(_)) {
                self.lower_datagram_floor(now, number, previous_largest_acked);
            }
        }

        // A client whose probe timeout is inflated or backed off learns of its losses only from an ACK.
        let shows_client_loss = !is_ack_eliciting
            && space == Space::Application
            && self.recovery.is_gap_after_silence(number, now);
        if shows_client_loss || self.recovery.is_backed_off() {
            self.idle.request_ping();
            self.idle.end_liveness_test();
        } else if is_ack_eliciting {
            self.idle.end_liveness_test();
        }
        if self.recovery.is_first_packet_after_missed_restart(now) {
            self.request_ping();
        }
        self.recovery.on_packet_received(
            space,
            number,
            is_ack_eliciting,
            arrival.ecn,
            arrival.received_at,
        );
        context.buffers.last_activity_at = now;
        let keep_alive_interval = self.select_keep_alive_interval(context, space);
        let is_ack_missing = self.recovery.is_awaiting_ack()
            && self.recovery.largest_acked(Space::Application) == previous_largest_acked;
        self.idle.record_received(
            now,
            self.recovery.pto(),
            keep_alive_interval,
            is_ack_missing,
        );
        match space {
            Space::Initial if is_ack_eliciting => self.repeat_server_hello(context),
            Space::Initial => {}
            Space::Handshake => self.advance_handshake(context, number)?,
            Space::Application => {
                if !is_probing && self.paths.record_non_probing(number) {
                    self.follow_client(now, arrival.address, id_fingerprint);
                }
            }
        }
        Ok(())
    }

    #[inline]
    fn handle_frame(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        space: Space,
        frame: &Frame,
        frame_size: usize,
    ) -> Result<(), TransportError> {
        let reject = |reason| Err(TransportError::new(ErrorCode::PROTOCOL_VIOLATION, reason));
        let now = context.now;
        match *frame {
            Frame::Padding => {}
            Frame::Ping => self.recovery.on_ping_received(space, now),
            Frame::Ack(ref ack) => self.handle_ack(context, arrival, space, ack)?,
            Frame::Crypto { offset, data } => {
                self.handle_crypto_frame(context, space, offset, data)?
            }
            Frame::TransportClose {
                error_code,
                frame_type: _,
                reason,
            } => {
                let reason = String::from_utf8_lossy(reason).into_owned();
                self.start_draining(
                    now,
                    CloseReason::PeerTransport {
                        code: ErrorCode(error_code),
                        reason,
                    },
                    true,
                );
            }
            // https://www.rfc-editor.org/rfc/rfc9000#section-12.4
            _ if space != Space::Application => {
                return reject(
                    "frame is not permitted in an Initial or Handshake packet".to_owned(),
                );
            }
            Frame::Stream { .. }
            | Frame::ResetStream { .. }
            | Frame::StopSending { .. }
            | Frame::MaxData { .. }
            | Frame::MaxStreamData { .. }
            | Frame::MaxStreams { .. }
            | Frame::DataBlocked { .. }
            | Frame::StreamDataBlocked { .. }
            | Frame::StreamsBlocked { .. } => self.streams.handle_frame(frame, context.buffers)?,
            Frame::Datagram { data } => {
                // https://www.rfc-editor.org/rfc/rfc9221#section-3
                let limit = self.datagrams.frame_limits.local;
                if frame_size > limit.into() {
                    return reject(format!(
                        "DATAGRAM frame of {frame_size} bytes exceeds the limit of {limit}"
                    ));
                }
                self.datagrams.handle_frame(data, context.buffers);
            }
            Frame::NewConnectionId {
                sequence,
                retire_prior_to,
                id,
                reset_token,
            } => {
                let result = self.control.remote_ids.handle_new_id(
                    sequence,
                    retire_prior_to,
                    id,
                    reset_token,
                );
                self.update_paths(now, |_, _| {});
                result?;
            }
            Frame::RetireConnectionId { sequence } => {
                self.control.local_ids.handle_retirement(sequence)?;
                // A drain makes thousands of clients send this frame within a second.
                self.recovery.batch_idle_ack(arrival.received_at);
                self.has_control_work = true;
            }
            Frame::PathChallenge { data } => self.update_paths(now, |paths, _| {
                paths
                    .find_mut(arrival.address)
                    .into_iter()
                    .for_each(|path| path.queue_response(data))
            }),
            Frame::PathResponse { data } => {
                self.update_paths(now, |paths, _| paths.handle_response(data))
            }
            Frame::ApplicationClose { error_code, reason } => {
                let reason = String::from_utf8_lossy(reason).into_owned();
                self.start_draining(
                    now,
                    CloseReason::PeerApplication { error_code, reason },
                    true,
                );
            }
            Frame::NewToken { .. } | Frame::HandshakeDone => {
                return reject("frame may only be sent by a server".to_owned());
            }
            Frame::ImmediateAck => self.recovery.request_immediate_ack(space),
            Frame::AckFrequency {
                sequence,
                ack_eliciting_threshold,
                max_ack_delay,
                reordering_threshold,
            } => {
                let delay = Duration::from_micros(max_ack_delay);
                if !(MIN_ACK_DELAY..Duration::from_millis(1 << 14)).contains(&delay) {
                    return reject(format!(
                        "requested max_ack_delay {delay:?} is outside the range {MIN_ACK_DELAY:?} to 2^14 ms"
                    ));
                }
                self.has_control_change = true;
                self.recovery.set_ack_frequency(
                    sequence,
                    ack_eliciting_threshold,
                    delay,
                    reordering_threshold,
                );
            }
        }
        Ok(())
    }

    #[inline]
    fn handle_ack(
        &mut self,
        context: &mut Context,
        arrival: &Arrival,
        space: Space,
        ack: &Ack,
    ) -> Result<(), TransportError> {
        // Another node can have answered the same Initial packet, from a higher random number, and
        // the client then acknowledges the packets of both.
        if space == Space::Initial {
            self.recovery
                .skip_initial_numbers(ack.largest, context.random);
        }
        let (recovery, mut senders) = self.split_senders(context.buffers);
        recovery.on_ack_received(
            space,
            ack,
            arrival.received_at,
            context.now,
            &mut |frame, outcome| senders.report_outcome(space, frame, outcome),
        )?;
        self.streams.set_send_budget(self.recovery.send_budget());
        Ok(())
    }
}

fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}
