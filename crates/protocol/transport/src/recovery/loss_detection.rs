//! ACK processing, loss detection and the probe timeout
//! ([RFC 9002 §6](https://www.rfc-editor.org/rfc/rfc9002#section-6)).

use std::time::Duration;

use quic_handoff_types::Instant;

use super::congestion::AckEvent;
use super::loss_history::Reordering;
use super::mtu::BASE_MTU;
use super::sent_packets::{ACK_ELICITING, ECT0, IN_FLIGHT, MTU_PROBE, SentPacket};
use super::{
    BLACK_HOLE_PTO_COUNT, Outcome, PacketSpace, REQUESTED_ACK_DELAY, Recovery, SentFrame, Space,
    measure_age, select_space,
};
use crate::error::TransportError;
use crate::frame::Ack;

/// The probe timeout stops doubling after this many expirations.
pub(super) const MAX_PTO_COUNT: u8 = 16;
/// A longer sample may span a pause of this process, and would then set the pace, the probe timeout
/// and the idle timeout for dozens of round trips.
const MAX_PLAUSIBLE_RTT_MICROS: u64 = 1_000_000;
/// In probe timeouts ([RFC 9002 §7.6.1](https://www.rfc-editor.org/rfc/rfc9002#section-7.6.1)).
pub(super) const PERSISTENT_CONGESTION_THRESHOLD: u32 = 3;
/// From this probe timeout on, probes alone are too rare to find the end of an outage.
pub(super) const LONG_PTO_MICROS: u32 = 4_000_000;
/// The loss of a packet is real if no ACK follows within this many probe timeouts of its sending.
const SPURIOUS_LOSS_PTO_COUNT: u32 = 2;

/// What one ACK frame newly acknowledged.
#[derive(Default)]
struct AckSummary {
    has_packet: bool,
    includes_largest: bool,
    includes_ack_eliciting: bool,
    marked_count: u64,
    ack_end: u64,
}

impl Recovery {
    /// Processes an ACK frame that arrived at `received_at`, which is before `now` if the packet
    /// was held. It passes the frames that are acknowledged or lost to `sink`.
    #[inline]
    pub fn on_ack_received(
        &mut self,
        space: Space,
        ack: &Ack,
        received_at: Instant,
        now: Instant,
        sink: &mut impl FnMut(SentFrame, Outcome),
    ) -> Result<(), TransportError> {
        if space == Space::Application {
            self.observe_ack(ack);
        }
        let Some(state) = select_space(&mut self.application, &mut self.handshake, space) else {
            return Ok(());
        };
        let is_largest_new = state.sent.largest_acked < Some(ack.largest);
        let (mut summary, mut event) = (AckSummary::default(), AckEvent::default());
        let on_packet = |packet: &SentPacket| {
            summary.has_packet = true;
            event.number = event.number.max(packet.number);
            event.sent_at = event.sent_at.max(packet.sent_at);
            summary.includes_largest |= packet.number == ack.largest;
            summary.includes_ack_eliciting |= packet.has_any(ACK_ELICITING);
            summary.marked_count += u64::from(packet.has_any(ECT0));
            summary.ack_end = summary.ack_end.max(packet.ack_end);
            if packet.has_any(IN_FLIGHT) {
                let size = u64::from(packet.size);
                self.bytes_in_flight -= size;
                event.acked_bytes += size;
                if !self.congestion.is_in_recovery(packet.sent_at) {
                    event.growth_bytes += size;
                }
                if packet.number >= self.rtt_sample_floor {
                    event.sampled_bytes += size;
                }
            }
            self.mtu
                .on_packet_acked(packet.size, packet.has_any(MTU_PROBE));
            if space == Space::Application {
                self.restart.record_acked_packet(packet);
                if packet.number >= self.rtt_sample_floor {
                    self.mtu.trust_size(packet.size);
                }
            }
        };
        state.sent.apply_ack(ack, on_packet, sink)?;
        state.received.confirm_report(summary.ack_end);
        let has_loss_candidate = state.sent.get_loss_deadline(Duration::default).is_some();
        if space == Space::Application && self.loss_history.is_some() {
            self.detect_spurious_losses(ack, received_at, now);
        }
        if summary.has_packet {
            if summary.includes_largest && summary.includes_ack_eliciting {
                let micros = measure_age(event.sent_at, received_at);
                event.rtt_micros = self.sample_rtt(space, ack, now, micros);
            }
            self.pto_count = 0;
            if space == Space::Application
                && is_largest_new
                && self.ecn.validate_counts(ack.ecn, summary.marked_count)
            {
                self.report_congestion_mark(now, event.sent_at);
            }
        }
        if has_loss_candidate {
            self.detect_losses(space, now, sink);
        }
        if summary.has_packet {
            let bytes_in_flight_after_send = self.bytes_in_flight_after_send;
            self.report_ack(&AckEvent {
                now,
                received_at,
                bytes_in_flight: self.bytes_in_flight,
                bytes_in_flight_after_send,
                is_window_used: 2 * bytes_in_flight_after_send >= self.congestion.window().into(),
                mtu: self.mtu.current(),
                ..event
            });
        }
        Ok(())
    }

    #[cold]
    fn detect_spurious_losses(&mut self, ack: &Ack, received_at: Instant, now: Instant) {
        let max_age = self.pto() * SPURIOUS_LOSS_PTO_COUNT;
        let Some(history) = &mut self.loss_history else {
            return;
        };
        let prior_state = history.apply_ack(ack, received_at, &self.rtt);
        history.forget_packets_before(received_at - max_age);
        self.loss_history.take_if(|history| history.is_empty());
        if let Some(prior_state) = prior_state {
            self.undo_recovery(now, prior_state);
        }
    }

    #[inline]
    fn get_reordering(&self) -> Reordering {
        (self.loss_history.as_ref()).map_or_else(Reordering::default, |history| history.reordering)
    }

    #[inline]
    fn compute_loss_delay(&self) -> Duration {
        (self.rtt).compute_loss_delay(self.get_reordering().delay_micros)
    }

    /// Returns the sample without its ACK delay, if it is used.
    #[inline]
    fn sample_rtt(
        &mut self,
        space: Space,
        ack: &Ack,
        now: Instant,
        sample_micros: u64,
    ) -> Option<u32> {
        // A delay on the path would have caused more probe timeouts. A handshake needs no sample.
        if sample_micros > MAX_PLAUSIBLE_RTT_MICROS
            && (space != Space::Application
                || sample_micros > self.get_pto_micros(space) << (self.pto_count + 2))
        {
            return None;
        }
        // https://www.rfc-editor.org/rfc/rfc9002#section-5.3
        let max_ack_delay = match space {
            Space::Initial => 0,
            Space::Handshake => u32::MAX,
            Space::Application if ack.largest < self.rtt_sample_floor => return None,
            Space::Application if self.is_ack_delay_requested => {
                REQUESTED_ACK_DELAY.as_micros() as u32
            }
            Space::Application => self.peer_max_ack_delay_micros,
        };
        let ack_delay = ack.delay.saturating_mul(1 << self.peer_ack_delay_exponent);
        let ack_delay = ack_delay.min(max_ack_delay.into()) as u32;
        Some(self.rtt.add_sample(now, sample_micros, ack_delay))
    }

    /// Removes the lost packets of `space` and reduces the window. Persistent congestion needs an
    /// earlier RTT sample ([RFC 9002 §7.6.2](https://www.rfc-editor.org/rfc/rfc9002#section-7.6.2)).
    fn detect_losses(
        &mut self,
        space: Space,
        now: Instant,
        sink: &mut impl FnMut(SentFrame, Outcome),
    ) {
        let (loss_delay, reordering_count) = (
            self.compute_loss_delay(),
            self.get_reordering().packet_count,
        );
        let persistent_duration = self.pto() * PERSISTENT_CONGESTION_THRESHOLD;
        let mut run_start = None;
        let mut is_persistent = false;
        let mut largest_lost_size = 0;
        while let Some(state) = self.find_space_mut(space)
            && let Some((packet, is_next_acked)) =
                state.sent.pop_lost(now, loss_delay, reordering_count, sink)
        {
            if packet.has_any(ECT0) {
                self.ecn.on_marked_packet_lost();
            }
            if packet.has_any(IN_FLIGHT) {
                self.bytes_in_flight -= u64::from(packet.size);
            }
            // A lost MTU probe is not congestion: https://www.rfc-editor.org/rfc/rfc9000#section-14.4
            if packet.has_any(MTU_PROBE) {
                self.mtu.on_probe_lost(packet.size);
            } else if packet.has_any(IN_FLIGHT) {
                self.counts.lost = self.counts.lost.saturating_add(1);
                if space == Space::Application {
                    let history = self.loss_history.get_or_insert_default();
                    if !self.congestion.is_in_recovery(packet.sent_at) {
                        history.begin_recovery(packet.number, self.congestion.clone());
                    }
                    history.record_loss(&packet);
                }
                self.report_loss(now, packet.sent_at, packet.size);
                largest_lost_size = packet.size.max(largest_lost_size);
                if space == Space::Application && packet.number >= self.rtt_sample_floor {
                    self.mtu.on_own_packet_lost(packet.size);
                }
                if packet.has_any(ACK_ELICITING) && self.rtt.had_sample_at(packet.sent_at) {
                    let start = *run_start.get_or_insert(packet.sent_at);
                    is_persistent |= packet.sent_at - start > persistent_duration;
                }
            }
            if is_next_acked {
                run_start = None;
            }
        }
        if largest_lost_size > BASE_MTU {
            self.mtu.on_large_packet_lost(largest_lost_size);
        }
        if is_persistent {
            self.collapse_window();
            self.rtt.restart_minimum();
        }
    }

    /// The earliest deadline of the loss, probe, delayed ACK and pacing timers.
    #[inline]
    pub fn next_timeout(&self, is_amplification_blocked: bool) -> Instant {
        let (loss_deadline, _, _) = self.find_loss_timer(is_amplification_blocked);
        loss_deadline
            .min(self.application.received.ack_deadline())
            .min(self.pacer.deadline())
    }

    /// Handles the timers that have expired, and passes the frames to retransmit to `sink`.
    pub fn handle_timeout(
        &mut self,
        now: Instant,
        is_amplification_blocked: bool,
        sink: &mut impl FnMut(Space, SentFrame, Outcome),
    ) {
        self.application.received.handle_timeout(now);
        if self.pacer.deadline() <= now {
            self.pacer.handle_timeout(now, self.get_pacing_rate());
        }
        loop {
            let (deadline, space, timer) = self.find_loss_timer(is_amplification_blocked);
            if deadline > now || deadline == Instant::NEVER {
                return;
            }
            let mut space_sink = |frame, outcome| sink(space, frame, outcome);
            match timer {
                LossTimer::TimeThreshold => self.detect_losses(space, now, &mut space_sink),
                LossTimer::Probe => {
                    self.pto_count = MAX_PTO_COUNT.min(self.pto_count + 1);
                    if self.is_new_path_unanswered() {
                        // It may drop marked packets, and after a handoff a second timeout would
                        // make the source take the connection back.
                        self.ecn.restart(false);
                    } else if self.pto_count == BLACK_HOLE_PTO_COUNT && self.handshake.is_none() {
                        self.ecn.on_repeated_timeout();
                        self.application.sent.forget_ecn_marks();
                    }
                    // Probes ignore the congestion window, so the records need their own limit.
                    if self.is_backed_off() && self.get_window_space() < 2 * self.mtu()
                        || self.application.sent.is_probe_limit_reached()
                    {
                        return self.declare_all_lost(now, &mut space_sink);
                    }
                    return self.request_probes(space, now, sink);
                }
            }
        }
    }

    /// Whether no packet since the latest handoff or migration is acknowledged.
    fn is_new_path_unanswered(&self) -> bool {
        self.rtt_sample_floor > 0
            && self.application.sent.largest_acked < Some(self.rtt_sample_floor)
    }

    /// The probe timeouts since the latest new acknowledgment.
    pub fn pto_count(&self) -> u8 {
        self.pto_count
    }

    /// Lowers the probe timeout from which [`Self::is_backed_off`] holds.
    pub fn limit_long_pto(&mut self, micros: u64) {
        self.long_pto_micros = micros.min(LONG_PTO_MICROS.into()) as u32;
    }

    /// Whether probes are unanswered, and the next one is seconds away.
    #[inline]
    pub fn is_backed_off(&self) -> bool {
        self.pto_count > 0
            && self.handshake.is_none()
            && self.get_pto_micros(Space::Application) << self.pto_count
                >= self.long_pto_micros.into()
    }

    /// The alternative to probes that would exceed the window
    /// ([RFC 9002 §6.2.4](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.4)). The minimum window
    /// then has room for one retransmission, and for PING frames until the next probe timeout.
    #[cold]
    fn declare_all_lost(&mut self, now: Instant, sink: &mut impl FnMut(SentFrame, Outcome)) {
        while let Some(packet) = self.application.sent.pop_oldest(sink) {
            self.report_loss(now, packet.sent_at, packet.size);
        }
        self.collapse_window();
        self.mtu.cancel_probe();
        self.bytes_in_flight = 0;
        self.application.sent.probe_count = 1;
    }

    /// Requests probe packets in `space`, and passes the frames for them to `sink`.
    ///
    /// Also probes the Handshake space with the Initial one, because their packets coalesce
    /// ([RFC 9002 §6.2.4](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.4)).
    pub fn request_probes(
        &mut self,
        space: Space,
        now: Instant,
        sink: &mut impl FnMut(Space, SentFrame, Outcome),
    ) {
        let spaces: &[Space] = match space {
            Space::Application => &[Space::Application],
            _ => &[Space::Initial, Space::Handshake],
        };
        for &space in spaces {
            if let Some(state) = self.find_space_mut(space) {
                state
                    .sent
                    .request_probes(now, &mut |frame, outcome| sink(space, frame, outcome));
            }
        }
    }

    /// Passes frames to `sink` for a probe packet that would otherwise have no data.
    pub fn refill_probe(&self, space: Space, sink: &mut impl FnMut(SentFrame, Outcome)) {
        if let Some(state) = self.find_space(space) {
            state.sent.repeat_oldest_frames(sink);
        }
    }

    /// [RFC 9002 §A.8](https://www.rfc-editor.org/rfc/rfc9002#appendix-A.8).
    #[inline]
    fn find_loss_timer(&self, is_amplification_blocked: bool) -> (Instant, Space, LossTimer) {
        const UNSET: (Instant, Space, LossTimer) =
            (Instant::NEVER, Space::Application, LossTimer::Probe);
        let find_timer = |space, state: &PacketSpace| {
            if let Some(deadline) = state.sent.get_loss_deadline(|| self.compute_loss_delay()) {
                return Some((deadline, space, LossTimer::TimeThreshold));
            }
            if is_amplification_blocked || (space == Space::Application && self.handshake.is_some())
            {
                return None;
            }
            let timeout = Duration::from_micros(self.get_pto_micros(space) << self.pto_count);
            Some((
                state.sent.get_probe_origin()? + timeout,
                space,
                LossTimer::Probe,
            ))
        };
        let timer = match self.handshake {
            None => find_timer(Space::Application, &self.application),
            Some(_) => self
                .iter_spaces()
                .filter_map(|(space, state)| find_timer(space, state))
                .min_by_key(|&(deadline, _, timer)| (timer, deadline)),
        };
        timer.unwrap_or(UNSET)
    }
}

/// In order of precedence.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum LossTimer {
    TimeThreshold,
    Probe,
}
