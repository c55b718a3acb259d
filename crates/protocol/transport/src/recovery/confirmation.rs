//! Whether the client receives the packets of the connection's current owner.

use std::time::Duration;

use quic_handoff_types::{ClientResponse, Instant};

use super::sent_packets::SentPacket;
use super::{ACK_ELICITING, MTU_PROBE, Recovery};
use crate::frame::Ack;
use crate::packet::MIN_DATAGRAM_SIZE;

/// A client is silent after this many consecutive probe timeouts.
const SILENT_PTO_COUNT: u8 = 2;
/// The time since a client's last packet, divided by this, counts towards its expected delay.
pub(super) const SILENCE_DIVISOR: u32 = 8;
/// A client that loses one packet in this many has a lossy path of its own.
const LOSSY_PATH_DIVISOR: u64 = 8;

/// The latest activation or resumption. It is not part of a snapshot.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Restart {
    time: Instant,
    /// The number of the first 1-RTT packet after it.
    first_number: u64,
    /// The low bits of one more than the largest number of a 1-RTT packet that had been received.
    received_end_number: u32,
    was_silent: bool,
    was_only_sending: bool,
    was_active: bool,
    was_lossy: bool,
    is_previous_packet_acked: bool,
    /// Whether only a packet of at least [`MIN_DATAGRAM_SIZE`] confirms an owner.
    requires_full_size: bool,
    /// Whether the client has acknowledged such a packet of this owner, and of the previous one.
    is_full_size_acked: bool,
    is_previous_full_size_acked: bool,
    /// Whether the next probe must be such a packet.
    is_padding_due: bool,
    /// The number of the first such probe minus `first_number`, and whether it is acknowledged.
    request_offset: Option<u8>,
    is_request_acked: bool,
}

impl Restart {
    pub(super) fn count_elapsed_timeouts(&self, now: Instant, pto: Duration) -> u8 {
        let count = (now - self.time).as_micros() / pto.as_micros().max(1);
        count.try_into().unwrap_or(u8::MAX)
    }

    fn get_request_number(&self) -> Option<u64> {
        (self.request_offset).map(|offset| self.first_number + u64::from(offset))
    }

    #[inline]
    pub(super) fn record_acked_packet(&mut self, packet: &SentPacket) {
        if is_full_size(packet) {
            self.is_request_acked |= Some(packet.number) == self.get_request_number();
            self.is_full_size_acked |= packet.number >= self.first_number;
            self.is_previous_full_size_acked |= packet.number < self.first_number;
        }
    }
}

#[inline]
fn is_full_size(packet: &SentPacket) -> bool {
    usize::from(packet.size) >= MIN_DATAGRAM_SIZE
}

impl Recovery {
    pub fn record_restart(&mut self, now: Instant) {
        let was_silent = self.pto_count >= SILENT_PTO_COUNT;
        let mut outstanding = self
            .application
            .sent
            .iter_outstanding()
            .map(|(_, packet)| packet);
        let was_only_sending = was_silent
            && (outstanding.find(|packet| packet.has_any(ACK_ELICITING))).is_some_and(|oldest| {
                self.application.received.largest_received_at > oldest.sent_at + self.pto()
            });
        drop(outstanding);
        self.restart = Restart {
            time: now,
            first_number: self.application.sent.next_number,
            received_end_number: self.application.received.end_number() as u32,
            was_silent,
            was_only_sending,
            was_lossy: match self.restart.requires_full_size {
                // The losses since the previous restart are this owner's.
                true => self.restart.was_lossy,
                false => self.counts.lost.saturating_mul(LOSSY_PATH_DIVISOR) > self.counts.sent,
            },
            was_active: now - self.application.received.largest_received_at < self.pto()
                || self.is_awaiting_ack(),
            ..Restart::default()
        };
    }

    /// The probe timeouts alone do not show a silence while each new packet postpones them.
    #[inline]
    pub fn count_silence_doublings(&self, now: Instant) -> u8 {
        let pto = self.pto();
        if now - self.application.received.largest_received_at < 2 * pto {
            return 0;
        }
        let mut outstanding = self.application.sent.iter_outstanding();
        let oldest = outstanding.find(|(_, packet)| packet.has_any(ACK_ELICITING));
        let age = oldest.map_or(Duration::ZERO, |(_, packet)| now - packet.sent_at);
        let count = (age.as_micros() / pto.as_micros().max(1)).checked_ilog2();
        (count.unwrap_or(0) as u8).max(self.pto_count.saturating_sub(1))
    }

    /// The 1-RTT probes that were requested and not sent yet.
    #[inline]
    pub fn count_probes(&self) -> u8 {
        self.application.sent.probe_count
    }

    /// Leaves at most one of those.
    pub fn cancel_second_probe(&mut self) {
        self.application.sent.probe_count = self.count_probes().min(1);
    }

    /// Makes the next 1-RTT packet a probe, if the congestion window may have no room for a PING.
    pub fn request_probe_if_blocked(&mut self) {
        if self.get_control_space() < self.mtu() && !self.application.sent.is_probe_limit_reached()
        {
            let sent = &mut self.application.sent;
            sent.probe_count = sent.probe_count.max(1);
        }
    }

    /// Precedes the processing of a 1-RTT ACK frame.
    #[inline]
    pub(super) fn observe_ack(&mut self, ack: &Ack) {
        if !self.is_restart_confirmed()
            && let Some(number) = self.restart.first_number.checked_sub(1)
        {
            self.restart.is_previous_packet_acked |=
                ack.iter_ranges().any(|range| range.contains(&number));
        }
    }

    #[inline]
    fn is_restart_confirmed(&self) -> bool {
        match self.restart.requires_full_size {
            true => self.restart.is_full_size_acked,
            false => self.has_ack_since_restart(),
        }
    }

    /// Whether the client has acknowledged a packet that was sent after the restart.
    #[inline]
    pub fn has_ack_since_restart(&self) -> bool {
        self.application.sent.largest_acked >= Some(self.restart.first_number)
    }

    pub fn awaits_full_size_confirmation(&self) -> bool {
        self.restart.requires_full_size && !self.restart.is_full_size_acked
    }

    pub fn require_full_size_confirmation(&mut self) {
        self.restart.requires_full_size = true;
    }

    pub fn has_received_since_restart(&self) -> bool {
        self.application.received.end_number() as u32 != self.restart.received_end_number
    }

    /// Whether a packet that arrives at `now` is the first of a client that has missed the probes since
    /// the restart. It makes [`ClientResponse::is_sending`] true, so the client needs a packet to
    /// acknowledge before the next probe, which may be seconds away.
    #[inline]
    pub fn is_first_packet_after_missed_restart(&self, now: Instant) -> bool {
        self.pto_count >= SILENT_PTO_COUNT
            && self.handshake.is_none()
            && !self.is_sending_at(self.application.received.largest_received_at)
            && self.is_sending_at(now)
    }

    /// Whether a packet at `received_at` is too late to have been in flight at the restart.
    fn is_sending_at(&self, received_at: Instant) -> bool {
        received_at > self.restart.time + self.pto()
    }

    /// Whether the probe that is being written must be padded to [`MIN_DATAGRAM_SIZE`].
    pub fn take_padding_request(&mut self) -> bool {
        let is_due = std::mem::take(&mut self.restart.is_padding_due);
        if is_due && self.restart.request_offset.is_none() {
            let offset = self.application.sent.next_number - self.restart.first_number;
            self.restart.request_offset = offset.try_into().ok();
        }
        is_due
    }

    /// The fields of [`ClientResponse`] that depend on acknowledgments. A client that has gone
    /// silent since its confirmation is no longer confirmed.
    pub fn get_client_response(&self, now: Instant) -> ClientResponse {
        let (pto, received_at) = (self.pto(), self.application.received.largest_received_at);
        let is_silent = self.pto_count >= SILENT_PTO_COUNT;
        ClientResponse {
            is_confirmed: self.is_restart_confirmed() && !is_silent,
            is_previous_owner_confirmed: self.restart.is_previous_packet_acked,
            is_previous_full_size_confirmed: self.restart.is_previous_full_size_acked,
            was_silent: self.restart.was_silent || self.handshake.is_some(),
            was_only_sending: self.restart.was_only_sending,
            was_active: self.restart.was_active,
            was_lossy: self.restart.was_lossy,
            has_lost_request: !self.restart.is_request_acked
                && (self.restart.get_request_number())
                    .is_some_and(|it| self.application.sent.largest_acked > Some(it)),
            is_sending: self.is_sending_at(received_at),
            elapsed_timeout_count: self.restart.count_elapsed_timeouts(now, pto),
            expected_delay: match is_silent || self.handshake.is_some() {
                true => Duration::MAX,
                false => pto * (1 << self.pto_count) + (now - received_at) / SILENCE_DIVISOR,
            },
            ..ClientResponse::default()
        }
    }

    /// Makes the next 1-RTT packet ack-eliciting whatever the congestion window is, unless an
    /// ack-eliciting one has been sent since the restart
    /// ([RFC 9002 §7.5](https://www.rfc-editor.org/rfc/rfc9002#section-7.5)). Returns whether it did.
    pub fn request_confirmation(&mut self, can_pad: bool) -> bool {
        let must_pad = self.restart.requires_full_size && can_pad;
        let is_requested = (self.application.sent.iter_outstanding()).any(|(_, packet)| {
            packet.number >= self.restart.first_number
                && packet.has_any(ACK_ELICITING)
                && (!must_pad || is_full_size(packet) && !packet.has_any(MTU_PROBE))
        });
        let is_needed = !is_requested && !self.is_restart_confirmed() && self.handshake.is_none();
        if is_needed {
            let sent = &mut self.application.sent;
            sent.probe_count = sent.probe_count.max(1);
            self.restart.is_padding_due = must_pad;
        }
        is_needed
    }
}
