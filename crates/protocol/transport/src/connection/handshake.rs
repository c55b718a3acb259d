//! The TLS handshake ([RFC 9001 §4](https://www.rfc-editor.org/rfc/rfc9001#section-4)). All of its
//! state is dropped when it is confirmed.

use std::time::Duration;

use quic_handoff_types::{Instant, ResetToken};

use super::ack_frequency::AckFrequency;
use super::control::CryptoOutput;
use super::final_flight::FinalFlight;
use super::handshake_acks::AckPolicy;
use super::receive::Arrival;
use super::{Connection, Phase};
use crate::buffer::{BufferPool, ReceiveBuffer};
use crate::context::Context;
use crate::crypto::LongHeaderKeys;
use crate::error::{ErrorCode, TransportError};
use crate::parameters::{ClientParameters, HandshakeIds, encode_server_parameters};
use crate::recovery::{REQUESTED_ACK_DELAY, Space};
use crate::tls::{TlsOutput, TlsSession};
use crate::token::create_new_token;

/// How far beyond the next expected byte CRYPTO data may be.
pub(super) const MAX_CRYPTO_WINDOW: u64 = 16 * 1024;

/// How often an Initial packet triggers a retransmission before the probe timeout.
pub(super) const MAX_EARLY_PROBE_COUNT: u8 = 8;

/// The keep-alive interval while the client's Finished is missing. After a wait in the Initial
/// queue, a client's probe timeout can exceed the idle timeout.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Only a keep-alive this close to the handshake's deadline carries an ACK. That makes the client
/// declare its Finished lost, and if 1-RTT packets fill quinn's congestion window, it then never
/// retransmits it. Its probe timeout has no such risk.
const FINAL_ACK_PERIOD: Duration = Duration::from_millis(2_500);

/// Each Handshake or 1-RTT packet restarts the handshake timeout, up to this many timeouts in all. After
/// dropped Initial packets, a client's probe timeout can exceed one.
const MAX_TIMEOUT_COUNT: u32 = 3;

/// The RTT that a handshake with a limited deadline assumes until it has a sample. A lost flight is
/// then repeated twice before the client repeats its Initial packet, which goes to another node.
/// A handshake that starts at [`MIN_LATE_PACKET_NUMBER`] or later assumes it too.
const LIMITED_INITIAL_RTT: Duration = Duration::from_millis(80);

/// From this number on, the packet that starts a handshake has probably followed unanswered flights.
/// A two-packet ClientHello and a Retry explain lower numbers.
const MIN_LATE_PACKET_NUMBER: u64 = 4;

/// The largest 1-RTT packet that is buffered until the client's Finished arrives.
pub(super) const MAX_EARLY_PACKET_SIZE: usize = 1_500;

/// The offset in a ClientHello of the length of `legacy_session_id`.
const SESSION_ID_LENGTH_OFFSET: u64 = 38;
const UNEXPECTED_MESSAGE_ALERT: u8 = 10;

pub(super) struct Handshake {
    pub(super) ids: HandshakeIds,
    pub(super) deadline: Instant,
    pub(super) max_deadline: Instant,
    /// Bounds both deadlines for as long as the handshake stays on this node.
    pub(super) deadline_limit: Instant,
    pub(super) tls: TlsSession,
    pub(super) initial: Option<Level>,
    pub(super) handshake: Option<Level>,
    pub(super) tickets: CryptoOutput,
    pub(super) early_probe_count: u8,
    /// The latest 1-RTT packet that preceded the client's Finished. Its ACK reopens a congestion
    /// window that such packets have filled.
    pub(super) early_packet: Option<(Arrival, Box<[u8]>)>,
    pub(super) ack_policy: AckPolicy,
}

/// The keys and the CRYPTO stream of the Initial or the Handshake packet space.
pub(super) struct Level {
    pub(super) keys: LongHeaderKeys,
    pub(super) output: CryptoOutput,
    /// The packets that failed authentication.
    pub(super) failure_count: u64,
    pub(super) input: ReceiveBuffer,
    /// The end of the highest CRYPTO data received.
    pub(super) input_end: u64,
}

impl Level {
    fn new(keys: LongHeaderKeys) -> Self {
        Self {
            keys,
            output: CryptoOutput::default(),
            failure_count: 0,
            input: ReceiveBuffer::default(),
            input_end: 0,
        }
    }
}

impl Handshake {
    pub(super) fn new(
        context: &Context,
        ids: HandshakeIds,
        reset_token: &ResetToken,
        initial_keys: LongHeaderKeys,
    ) -> Box<Self> {
        let parameters = encode_server_parameters(context.config, &ids, reset_token);
        Box::new(Self {
            ids,
            deadline: context.now + context.config.handshake_timeout,
            max_deadline: context.now
                + context
                    .config
                    .handshake_timeout
                    .saturating_mul(MAX_TIMEOUT_COUNT),
            deadline_limit: Instant::NEVER,
            tls: TlsSession::new(&context.config.tls, parameters),
            initial: Some(Level::new(initial_keys)),
            handshake: None,
            tickets: CryptoOutput::default(),
            early_probe_count: 0,
            early_packet: None,
            ack_policy: AckPolicy::default(),
        })
    }

    /// When the handshake is abandoned.
    pub(super) fn get_deadline(&self) -> Instant {
        self.deadline.min(self.deadline_limit)
    }

    /// The level of `space`, if it has keys.
    pub(super) fn get_level_mut(&mut self, space: Space) -> Option<&mut Level> {
        match space {
            Space::Initial => self.initial.as_mut(),
            Space::Handshake => self.handshake.as_mut(),
            Space::Application => None,
        }
    }

    /// Returns whether the Initial level still had keys.
    pub(super) fn discard_initial_level(&mut self, buffers: &mut BufferPool) -> bool {
        discard_level(&mut self.initial, buffers)
    }

    pub(super) fn release(&mut self, buffers: &mut BufferPool) {
        discard_level(&mut self.initial, buffers);
        discard_level(&mut self.handshake, buffers);
        self.tickets.0.release(buffers);
    }

    /// Passes CRYPTO data to TLS and queues its answer. Returns the client's transport parameters
    /// when the ClientHello has been accepted.
    fn handle_crypto(
        &mut self,
        space: Space,
        offset: u64,
        data: &[u8],
        buffers: &mut BufferPool,
    ) -> Result<Option<ClientParameters>, TransportError> {
        let (level, is_finished) = match space {
            Space::Initial => (&mut self.initial, self.handshake.is_some()),
            _ => (&mut self.handshake, !self.tls.is_handshaking()),
        };
        let Some(level) = level else {
            return Ok(None);
        };
        let end = offset + data.len() as u64;
        let exceed_buffer = || {
            TransportError::new(
                ErrorCode::CRYPTO_BUFFER_EXCEEDED,
                format!("CRYPTO data up to offset {end} exceeds the reassembly limits"),
            )
        };
        level.input_end = level.input_end.max(end);
        if is_finished {
            return level.require_consumed().map(|()| None);
        }
        if end > level.input.read_offset() + MAX_CRYPTO_WINDOW {
            return Err(exceed_buffer());
        }
        level
            .input
            .insert(offset, data, buffers)
            .map_err(|_| exceed_buffer())?;
        let mut output = TlsOutput::default();
        while let bytes @ [_, ..] = level.input.peek() {
            let length = bytes.len();
            self.tls.read_input(space, bytes, &mut output)?;
            level.input.consume(length, buffers);
        }
        let mut parameters = None;
        if space == Space::Initial {
            require_empty_session_id(offset, data)?;
            if self.tls.has_handshake_keys() {
                level.require_consumed()?;
                // rustls has already refused a ClientHello without the extension.
                let extension = self.tls.quic_transport_parameters().unwrap_or_default();
                parameters = Some(ClientParameters::parse(extension, &self.ids.client)?);
                self.handshake = Some(Level::new(self.tls.derive_handshake_keys()?));
            }
        }
        let [initial, handshake, tickets] = output;
        for (level, messages) in [
            (&mut self.initial, initial),
            (&mut self.handshake, handshake),
        ] {
            if let Some(level) = level {
                level.output.0.write(&messages, buffers);
            }
        }
        self.tickets.0.write(&tickets, buffers);
        Ok(parameters)
    }

    /// The keep-alive interval after a packet in `space`, if the handshake needs its own.
    pub(super) fn get_keep_alive_interval(&self, space: Space) -> Option<Duration> {
        (space == Space::Handshake && self.tls.is_handshaking()).then_some(KEEP_ALIVE_INTERVAL)
    }

    /// Whether a keep-alive also acknowledges the client's Handshake packets.
    pub(super) fn is_final_ack_due(&self, now: Instant) -> bool {
        self.max_deadline.min(self.deadline_limit) <= now + FINAL_ACK_PERIOD
    }

    fn extend_deadline(&mut self, context: &Context) {
        self.deadline = (self.max_deadline).min(context.now + context.config.handshake_timeout);
    }

    /// [RFC 9001 §5.7](https://www.rfc-editor.org/rfc/rfc9001#section-5.7). Such a packet shows that
    /// the client has sent its Finished, and quinn repeats that only in every second probe.
    #[cold]
    pub(super) fn buffer_early_packet(
        &mut self,
        context: &Context,
        arrival: &Arrival,
        packet: &[u8],
    ) {
        if self.handshake.is_some() {
            self.extend_deadline(context);
        }
        self.ack_policy.record_early_packet();
        if packet.len() <= MAX_EARLY_PACKET_SIZE {
            self.early_packet = Some((*arrival, packet.into()));
        }
    }
}

impl Level {
    /// Fails if CRYPTO data follows the last message of the level
    /// ([RFC 9001 §4.1.3](https://www.rfc-editor.org/rfc/rfc9001#section-4.1.3)).
    fn require_consumed(&self) -> Result<(), TransportError> {
        let (end, consumed) = (self.input_end, self.input.read_offset());
        if end > consumed {
            return Err(TransportError::new(
                ErrorCode::PROTOCOL_VIOLATION,
                format!(
                    "CRYPTO data up to offset {end} follows the level's last message at {consumed}"
                ),
            ));
        }
        Ok(())
    }
}

/// Fails if `data`, at `offset` of a ClientHello, requests the middlebox compatibility mode
/// ([RFC 9001 §8.4](https://www.rfc-editor.org/rfc/rfc9001#section-8.4)).
fn require_empty_session_id(offset: u64, data: &[u8]) -> Result<(), TransportError> {
    let index = SESSION_ID_LENGTH_OFFSET.checked_sub(offset);
    match index.and_then(|index| data.get(index as usize)) {
        None | Some(0) => Ok(()),
        Some(length) => Err(TransportError::new(
            ErrorCode::PROTOCOL_VIOLATION,
            format!("ClientHello has a legacy_session_id of {length} bytes"),
        )),
    }
}

/// Returns whether there was a level to discard.
fn discard_level(level: &mut Option<Level>, buffers: &mut BufferPool) -> bool {
    let Some(mut level) = level.take() else {
        return false;
    };
    level.input.release(buffers);
    level.output.0.release(buffers);
    true
}

impl Connection {
    /// Abandons the handshake at `deadline` at the latest, unless it moves to another node. Does
    /// nothing once it is confirmed.
    pub fn limit_handshake_deadline(&mut self, deadline: Instant) {
        if let Some(handshake) = &mut self.handshake {
            handshake.deadline_limit = handshake.deadline_limit.min(deadline);
            self.recovery.set_initial_rtt(LIMITED_INITIAL_RTT);
        }
    }

    /// Shortens the probe timeout if `first_packet_number` shows that the client has already waited.
    /// Its idle timeout can precede both its next flight and the default probe timeout of 1 s.
    pub(super) fn select_initial_rtt(&mut self, first_packet_number: u64) {
        if first_packet_number >= MIN_LATE_PACKET_NUMBER {
            self.recovery.set_initial_rtt(LIMITED_INITIAL_RTT);
        }
    }

    pub(super) fn handle_crypto_frame(
        &mut self,
        context: &mut Context,
        space: Space,
        offset: u64,
        data: &[u8],
    ) -> Result<(), TransportError> {
        let Some(handshake) = &mut self.handshake else {
            // A client has no TLS message after the handshake, not even KeyUpdate:
            // https://www.rfc-editor.org/rfc/rfc9001#section-6
            return match data {
                [] => Ok(()),
                _ => Err(TransportError::new(
                    ErrorCode::from_alert(UNEXPECTED_MESSAGE_ALERT),
                    "client sent a TLS message after the handshake",
                )),
            };
        };
        if let Some(parameters) = handshake.handle_crypto(space, offset, data, context.buffers)? {
            let ClientParameters {
                idle_timeout,
                max_udp_payload_size,
                stream_limits,
                ack_delay_exponent,
                max_ack_delay,
                supports_ack_frequency,
                max_datagram_frame_size,
            } = parameters;
            self.control.session.protocol =
                handshake.tls.alpn_protocol().unwrap_or_default().into();
            // If routing changed within the ClientHello, another node has acknowledged a part of it.
            if self.recovery.has_sent_initial_packet() {
                self.recovery.record_split_client_hello(context.random);
            }
            self.idle.limit_timeout(idle_timeout);
            self.recovery.set_peer_parameters(
                max_ack_delay,
                ack_delay_exponent,
                max_udp_payload_size,
            );
            if supports_ack_frequency
                && context.config.is_ack_frequency_enabled
                && max_ack_delay <= REQUESTED_ACK_DELAY
            {
                self.ack_frequency = Some(AckFrequency::default());
            }
            self.streams.set_peer_limits(&stream_limits);
            self.datagrams.frame_limits.peer = max_datagram_frame_size;
        }
        Ok(())
    }

    /// Retransmits the unacknowledged handshake data after an ack-eliciting Initial packet, which
    /// shows that the client lacks the ServerHello
    /// ([RFC 9002 §6.2.3](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.3)).
    ///
    /// A bare ACK would bind the client to this node, and another node's answer with a higher
    /// packet number would then make it discard this node's Initial packets as duplicates.
    pub(super) fn repeat_server_hello(&mut self, context: &mut Context) {
        if let Some(handshake) = &mut self.handshake
            && handshake.handshake.is_some()
            && handshake.early_probe_count < MAX_EARLY_PROBE_COUNT
        {
            handshake.early_probe_count += 1;
            let (recovery, mut senders) = self.split_senders(context.buffers);
            recovery.request_probes(Space::Initial, context.now, &mut |space, frame, outcome| {
                senders.report_outcome(space, frame, outcome)
            });
        }
    }

    /// Advances the handshake after a Handshake packet, which validates the client's address
    /// ([RFC 9000 §8.1](https://www.rfc-editor.org/rfc/rfc9000#section-8.1)) and ends the Initial
    /// space ([RFC 9001 §4.9.1](https://www.rfc-editor.org/rfc/rfc9001#section-4.9.1)).
    pub(super) fn advance_handshake(
        &mut self,
        context: &mut Context,
        packet_number: u64,
    ) -> Result<(), TransportError> {
        let Some(handshake) = &mut self.handshake else {
            return Ok(());
        };
        self.paths.active.set_validated();
        if handshake.discard_initial_level(context.buffers) {
            self.recovery.discard_space(Space::Initial);
        }
        if handshake.tls.is_handshaking() {
            if (handshake.handshake.as_ref()).is_some_and(|level| level.input_end == 0) {
                (handshake.ack_policy).handle_packet(packet_number, &mut self.recovery);
            }
            handshake.extend_deadline(context);
            return Ok(());
        }

        // A server's handshake is confirmed when it is complete:
        // https://www.rfc-editor.org/rfc/rfc9001#section-4.1.2
        handshake
            .handshake
            .iter()
            .try_for_each(Level::require_consumed)?;
        let keys = handshake.tls.derive_one_rtt_keys(&mut self.keys)?;
        if let Some(level) = &handshake.handshake {
            keys.add_failures(level.failure_count);
        }
        self.control.session.server_name = handshake.tls.server_name().map(Box::from);
        self.control.session.client_certificate = handshake
            .tls
            .peer_certificates()
            .and_then(<[_]>::first)
            .map(|certificate| certificate[..].into());
        let token = create_new_token(context, self.paths.active.address);
        self.control.final_flight = Some(FinalFlight::new(
            std::mem::take(&mut handshake.tickets),
            token,
        ));
        let early_packet = handshake.early_packet.take();
        handshake.release(context.buffers);
        self.handshake = None;
        self.recovery.discard_space(Space::Handshake);
        self.phase = Phase::Established;
        self.is_established_event_pending = true;
        self.has_control_work = true;
        early_packet.map_or(Ok(()), |(arrival, mut packet)| {
            self.handle_packets(context, &arrival, &mut packet, None)
        })
    }
}
