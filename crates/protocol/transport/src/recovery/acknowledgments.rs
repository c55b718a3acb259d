//! The receiving side of [`Recovery`]: duplicate detection, and the ACK frames that the server sends.

use std::time::Duration;

use quic_handoff_types::{Ecn, Instant};

use super::{Recovery, Space};
use crate::codec::Writer;

/// A PING frame after this long without a packet is a keep-alive.
const MIN_KEEP_ALIVE_GAP: Duration = Duration::from_millis(500);
/// An Initial packet that waited longer inside the site gets no ACK. Clients ignore its ACK delay
/// ([RFC 9002 §5.3](https://www.rfc-editor.org/rfc/rfc9002#section-5.3)), so the wait would become
/// their first RTT sample, and a lost Finished would cost three times that, times their backoff.
/// This departs from RFC 9000 §13.2.1 (`journal/lost-finished.md`).
const MAX_INITIAL_ACK_DELAY: Duration = Duration::from_millis(100);

impl Recovery {
    /// The largest packet number received in `space`.
    #[inline]
    pub fn largest_received(&self, space: Space) -> Option<u64> {
        self.find_space(space)?.received.end_number().checked_sub(1)
    }

    /// The 1-RTT packet number near which a truncated one is expanded.
    #[inline]
    pub fn estimate_largest_received(&self) -> Option<u64> {
        self.application.received.estimate_end().checked_sub(1)
    }

    /// The first 1-RTT packet that may still wait on the previous owner, if later ones have arrived.
    #[inline]
    pub fn find_overtaken_number(&self) -> Option<u64> {
        (self.find_space(Space::Application)?.received).find_overtaken_number()
    }

    /// The missing 1-RTT packets that a one-byte number, decoded as `number`, may also stand for.
    #[inline]
    pub fn iter_missing_aliases(&self, number: u64) -> impl Iterator<Item = u64> {
        self.application.received.iter_missing_aliases(number)
    }

    /// The first number of each run of missing 1-RTT packets, the longest first.
    #[cold]
    pub fn list_gap_starts(&self) -> Vec<u64> {
        (self.find_space(Space::Application)).map_or(Vec::new(), |it| it.received.list_gap_starts())
    }

    /// Notes that the previous owner will forward no more packets.
    pub fn forget_backlog(&mut self) {
        if let Some(state) = self.find_space_mut(Space::Application) {
            state.received.forget_backlog();
        }
    }

    /// Whether the packet `number` was, or may have been, received before.
    #[inline]
    pub fn is_duplicate(&self, space: Space, number: u64) -> bool {
        self.find_space(space)
            .is_none_or(|state| state.received.is_duplicate(number))
    }

    /// Whether the 1-RTT packet `number` is the first for a second or since a takeover, and earlier ones are missing.
    #[inline]
    pub fn is_gap_after_silence(&self, number: u64, now: Instant) -> bool {
        let received = &self.application.received;
        (1..number).contains(&received.end_number())
            && (received.is_end_uncertain
                || now - received.largest_received_at >= Duration::from_secs(1))
    }

    /// Acknowledges a keep-alive at once. No reply follows that could carry the ACK, so a delay
    /// would only cost a timer's wake-up (`journal/data-path.md`).
    pub fn on_ping_received(&mut self, space: Space, now: Instant) {
        if space == Space::Application
            && now - self.application.received.largest_received_at >= MIN_KEEP_ALIVE_GAP
        {
            self.request_immediate_ack(space);
        }
    }

    /// Records a packet whose frames were processed.
    #[inline]
    pub fn on_packet_received(
        &mut self,
        space: Space,
        number: u64,
        is_ack_eliciting: bool,
        ecn: Ecn,
        received_at: Instant,
    ) {
        if let Some(state) = self.find_space_mut(space) {
            state
                .received
                .record_packet(number, is_ack_eliciting, ecn, received_at);
        }
    }

    /// Applies an ACK_FREQUENCY frame, unless one with a later `sequence` was applied.
    pub fn set_ack_frequency(
        &mut self,
        sequence: u64,
        threshold: u64,
        max_delay: Duration,
        reordering: u64,
    ) {
        self.application
            .received
            .set_ack_frequency(sequence, threshold, max_delay, reordering);
    }

    /// Makes the next ACK in `space` due without delay.
    pub fn request_immediate_ack(&mut self, space: Space) {
        if let Some(state) = self.find_space_mut(space) {
            state.received.request_immediate_ack();
        }
    }

    /// Lets the ACK of an idle client's current 1-RTT packet leave with those of other connections.
    pub fn batch_idle_ack(&mut self, received_at: Instant) {
        self.application.received.batch_idle_ack(received_at);
    }

    /// Adds an ACK frame to the next 1-RTT packet, in case the previous one was lost.
    pub fn repeat_ack(&mut self) {
        self.application.received.repeat_ack();
    }

    /// Adds an ACK frame to the next Handshake packet, so that the client detects a gap.
    pub fn repeat_handshake_ack(&mut self) {
        if let Some(state) = self.find_space_mut(Space::Handshake) {
            state.received.repeat_ack();
        }
    }

    /// Cancels the pending Handshake ACK, and returns whether there was one.
    pub fn cancel_handshake_ack(&mut self) -> bool {
        self.find_space_mut(Space::Handshake).is_some_and(|state| {
            let was_pending = state.received.has_unreported_packets();
            state.received.clear_pending_ack();
            was_pending
        })
    }

    /// Cancels the pending Initial ACK if its delay exceeds [`MAX_INITIAL_ACK_DELAY`]. The ACK of a
    /// later packet still covers the same packet numbers.
    pub fn cancel_late_initial_ack(&mut self, now: Instant) {
        if let Some(state) = self.find_space_mut(Space::Initial)
            && now - state.received.largest_received_at > MAX_INITIAL_ACK_DELAY
        {
            state.received.clear_pending_ack();
        }
    }

    /// Whether the next 1-RTT packet gets an ACK frame.
    pub fn has_unreported_packets(&self) -> bool {
        self.application.received.has_unreported_packets()
    }

    /// Whether an ACK must be sent even if there is nothing else to send.
    #[inline]
    pub fn is_ack_due(&self, space: Space, now: Instant) -> bool {
        self.find_space(space)
            .is_some_and(|state| state.received.is_ack_due(now))
    }

    /// Writes an ACK frame if an ack-eliciting packet is unreported, and returns whether it did.
    #[inline]
    pub fn write_ack(&mut self, space: Space, now: Instant, writer: &mut Writer) -> bool {
        self.find_space_mut(space)
            .is_some_and(|state| state.received.write_ack(now, writer))
    }
}
