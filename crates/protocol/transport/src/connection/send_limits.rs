//! What the congestion window and the anti-amplification limit allow in the next 1-RTT packet.

use quic_handoff_types::Instant;

use super::Connection;
use super::path::{AMPLE_ALLOWANCE, CHALLENGE_RESERVE};
use super::transmit_handshake::MIN_LONG_PACKET_SPACE;
use crate::packet::MIN_DATAGRAM_SIZE;
use crate::recovery::{CONTROL_RESERVE, Space};

/// The smallest space that is worth a 1-RTT packet: it fits any header with an ACK frame.
const MIN_SHORT_PACKET_SPACE: usize = 96;

/// The frames that a 1-RTT packet may have. Each level includes the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Permission {
    AckOnly,
    PathValidation,
    Control,
    Data,
    /// The packet must be ack-eliciting, even if there is no data.
    Probe,
}

impl Connection {
    /// Whether the anti-amplification limit leaves too little for a datagram on the active path
    /// ([RFC 9000 §8](https://www.rfc-editor.org/rfc/rfc9000#section-8)), other than a challenge.
    #[inline]
    pub(super) fn is_amplification_blocked(&self) -> bool {
        let required = match self.keys {
            Some(_) if self.is_established() => MIN_SHORT_PACKET_SPACE + CHALLENGE_RESERVE,
            Some(_) => MIN_SHORT_PACKET_SPACE,
            // A datagram with CONNECTION_CLOSE, or with only a Handshake probe, needs no padding.
            None if self.is_closed() || self.can_probe_handshake() => MIN_LONG_PACKET_SPACE,
            None => MIN_DATAGRAM_SIZE,
        };
        self.paths.active.send_allowance() < required
    }

    /// Whether stream data precedes the datagrams in the next packet.
    #[inline]
    pub(super) fn is_stream_turn(&self) -> bool {
        self.datagrams.is_stream_turn() && self.streams.has_pending_frames()
    }

    /// Whether the next DATAGRAM frame needs a packet size that only an earlier owner has tested. It does
    /// not wait for that test, and its packet has no stream data, which a smaller path MTU would stall.
    #[inline]
    pub(super) fn is_next_datagram_untested(&self) -> bool {
        self.recovery.is_size_untested(self.recovery.mtu())
            && !self.is_stream_turn()
            && (self.datagrams.peek_unsent_length()).is_some_and(|length| {
                let overhead = self.recovery.mtu() - self.max_datagram_size().unwrap_or(0);
                self.recovery.is_size_untested(length + overhead)
            })
    }

    /// What congestion control allows in the next packet, and the packet's largest size.
    #[inline]
    pub(super) fn check_congestion(&mut self, now: Instant) -> (Permission, usize) {
        let mtu = match self.is_next_datagram_untested() {
            true => self.recovery.mtu(),
            false => self.recovery.get_max_packet_size(),
        };
        if self.recovery.has_probe(Space::Application) {
            return (Permission::Probe, mtu);
        }
        let has_control = self.idle.is_ping_due()
            || self.has_control_work
                && (self.control.has_pending_frames() || self.paths.active.has_pending_frames());
        let has_data =
            has_control || self.has_due_stream_frames(now) || self.datagrams.has_pending_frames();
        let size = match has_data && self.recovery.check_send(Space::Application, now) {
            true => mtu.min(self.recovery.get_window_space()),
            false => 0,
        };
        if has_control
            && size < mtu
            && let Some(limit) = self.check_urgent_frames()
        {
            limit
        } else if size > 0 {
            (Permission::Data, size)
        } else {
            (Permission::AckOnly, mtu)
        }
    }

    /// A request often acknowledges the previous response, which returns that stream's credit. While
    /// the request's ACK is delayed, MAX_STREAMS waits for it or for the response (`journal/http3.md`).
    #[inline]
    fn has_due_stream_frames(&self, now: Instant) -> bool {
        self.streams.has_pending_frames()
            && !(self.streams.can_delay_frames()
                && self.recovery.has_unreported_packets()
                && !self.recovery.is_ack_due(Space::Application, now))
    }

    /// The limit for the frames that precede data and ignore the pacer, if any are pending. The
    /// ACKs that would open the window can depend on them.
    #[cold]
    fn check_urgent_frames(&self) -> Option<(Permission, usize)> {
        let (path, mtu) = (&self.paths.active, self.recovery.mtu());
        let (space, control_space) = (
            self.recovery.get_window_space(),
            self.recovery.get_control_space(),
        );
        if path.has_pending_frames() && space.min(control_space) >= path.get_probe_size() {
            Some((Permission::Control, mtu.min(space)))
        } else if self.control.local_ids.has_pending_frames() && control_space >= CONTROL_RESERVE {
            Some((Permission::Control, space.clamp(CONTROL_RESERVE, mtu)))
        } else if self.idle.is_ping_due()
            && control_space >= CONTROL_RESERVE + MIN_SHORT_PACKET_SPACE
        {
            Some((Permission::Control, MIN_SHORT_PACKET_SPACE))
        } else {
            // Data waits, or it would take each byte that the full-size datagram needs.
            path.has_pending_frames()
                .then_some((Permission::AckOnly, mtu))
        }
    }

    /// [`Self::check_congestion`] for an unvalidated path, or `None` if no packet fits.
    ///
    /// Only the client's packets add to the allowance, and it can stop sending once they are all
    /// acknowledged. So a packet either leaves enough for later challenges, or has a challenge next
    /// to its new ACK: then the client answers it, or misses the ACK and retransmits.
    #[cold]
    pub(super) fn check_allowance(&mut self, now: Instant) -> Option<(Permission, usize)> {
        let (path, has_new_ack) = (
            &mut self.paths.active,
            self.recovery.has_unreported_packets(),
        );
        let allowance = path.send_allowance();
        if !path.can_probe() {
            return None;
        }
        if has_new_ack && allowance < AMPLE_ALLOWANCE {
            path.repeat_challenge();
            self.has_control_work = true;
        }
        let available = match path.is_challenge_due() && has_new_ack {
            true => allowance,
            false => allowance.saturating_sub(CHALLENGE_RESERVE),
        };
        let available = match path.has_pending_frames() && allowance >= MIN_DATAGRAM_SIZE {
            true => available.max(MIN_DATAGRAM_SIZE),
            false => available,
        };
        let (permission, size) = self.check_congestion(now);
        Some(match available >= MIN_SHORT_PACKET_SPACE {
            true => (permission, size.min(available)),
            false => (
                permission.min(Permission::PathValidation),
                size.min(allowance),
            ),
        })
    }
}
