//! Congestion control ([RFC 9002 §7](https://www.rfc-editor.org/rfc/rfc9002#section-7)).
//!
//! [`Cubic`] holds every connection's window and recovery period. With [`CongestionController::Bbr`], it
//! controls only the handshake. A connection then has a [`Bbr`] model only while it needs one: one
//! that keeps few bytes in flight has a fixed window, and pays no memory or CPU time for a model.

mod bbr;
mod cubic;
mod hystart;

use std::time::Duration;

use quic_handoff_types::Instant;

pub(super) use self::bbr::Bbr;
pub(super) use self::cubic::Cubic;
use super::Recovery;
use super::pacer::Rate;

/// Ten packets of the initial size ([RFC 9002 §7.2](https://www.rfc-editor.org/rfc/rfc9002#section-7.2)).
pub const INITIAL_WINDOW: u32 = 12_000;
const MIN_WINDOW: u32 = 2400;
const MAX_WINDOW: u32 = 1 << 30;

/// A congestion control algorithm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CongestionController {
    /// BBR version 3, which keeps queues short and tolerates random loss.
    Bbr,
    /// CUBIC with HyStart++. It gets a larger share of a deep queue that other CUBIC flows fill, but
    /// fills every queue, and gets 15% of a path with 1% loss. Choose it if downloads matter more than
    /// delay, and paths lose nothing (`journal/congestion-control.md`).
    Cubic,
}

/// A 1-RTT packet that counts as in flight.
pub(super) struct SendEvent {
    now: Instant,
    number: u64,
    /// With this packet.
    bytes_in_flight: u64,
    rtt_micros: u32,
    /// No other packet is in flight.
    is_alone: bool,
    is_window_full: bool,
    /// The pacer has had more tokens than it can hold.
    is_pacer_idle: bool,
}

/// An ACK frame that newly acknowledges packets.
#[derive(Default)]
pub(super) struct AckEvent {
    pub now: Instant,
    pub received_at: Instant,
    /// The number and the send time of the latest of those packets.
    pub number: u64,
    pub sent_at: Instant,
    pub acked_bytes: u64,
    /// The part of `acked_bytes` that was sent after the latest recovery period began.
    pub growth_bytes: u64,
    /// The part of `acked_bytes` that was sent after the latest freeze or migration.
    pub sampled_bytes: u64,
    /// The RTT sample, without the ACK delay.
    pub rtt_micros: Option<u32>,
    pub bytes_in_flight: u64,
    pub bytes_in_flight_after_send: u64,
    /// An underused window does not grow ([RFC 9002 §7.8](https://www.rfc-editor.org/rfc/rfc9002#section-7.8)).
    pub is_window_used: bool,
    pub mtu: u16,
}

/// Below half of the initial window, a sender is within BBR's smallest window, which no loss reduces.
#[inline]
fn is_model_needed(bytes_in_flight: u64, window: u32) -> bool {
    2 * bytes_in_flight >= window.min(INITIAL_WINDOW).into()
}

impl Recovery {
    #[inline]
    fn is_bbr_active(&self) -> bool {
        self.controller == CongestionController::Bbr && self.handshake.is_none()
    }

    /// Follows the addition of a packet of `size` to the bytes in flight, and precedes its pacing.
    #[inline]
    pub(super) fn report_sent_packet(&mut self, now: Instant, size: u16) {
        if self.model.is_some()
            || is_model_needed(self.bytes_in_flight, self.congestion.window())
                && self.is_bbr_active()
        {
            self.report_sent_packet_to_model(now, size);
        }
    }

    fn report_sent_packet_to_model(&mut self, now: Instant, size: u16) {
        let send = SendEvent {
            now,
            number: self.application.sent.next_number,
            bytes_in_flight: self.bytes_in_flight,
            rtt_micros: self.rtt.smoothed_micros(),
            is_alone: self.bytes_in_flight == u64::from(size),
            is_window_full: self.get_window_space() < self.mtu.current().into(),
            is_pacer_idle: self.pacer.is_full(now, self.get_pacing_rate()),
        };
        let window = self.congestion.window();
        // Such a window comes from a discarded model, or from CUBIC on the previous owner.
        let is_window_measured = !self.congestion.is_in_slow_start() && window > 2 * INITIAL_WINDOW;
        let create_model = || match is_window_measured {
            true => Box::new(Bbr::from_window(now, send.rtt_micros, window)),
            false => Box::new(Bbr::new(now, send.rtt_micros)),
        };
        (self.model.get_or_insert_with(create_model)).on_packet_sent(&send, window);
    }

    #[inline]
    pub(super) fn report_ack(&mut self, ack: &AckEvent) {
        if let Some(model) = &mut self.model {
            let window = model.on_ack_received(ack, self.congestion.window());
            let final_window = model.find_final_window(ack, window);
            (self.congestion).set_window(final_window.unwrap_or(window), model.is_in_startup());
            self.model.take_if(|_| final_window.is_some());
        } else if ack.is_window_used && !self.congestion.is_in_recovery(ack.sent_at) {
            if let Some(micros) = ack.rtt_micros {
                self.congestion.add_rtt_sample(ack.now, ack.sent_at, micros);
            }
            let rtt_micros = self.rtt.smoothed_micros();
            (self.congestion).grow_window(ack.now, ack.growth_bytes, rtt_micros, ack.mtu);
        }
    }

    pub(super) fn report_loss(&mut self, now: Instant, sent_at: Instant, size: u16) {
        if let Some(model) = &mut self.model {
            model.on_packet_lost(size, !self.congestion.is_in_recovery(sent_at));
        }
        self.begin_recovery(now, sent_at);
    }

    /// Reacts to ECN-CE in an ACK whose latest packet was sent at `sent_at`.
    #[cold]
    pub(super) fn report_congestion_mark(&mut self, now: Instant, sent_at: Instant) {
        self.cancel_undo();
        if self.congestion.is_in_recovery(sent_at) {
            return;
        }
        if self.ecn.count_congested_round() {
            self.model = None;
            return self.congestion.restart_slow_start();
        }
        if let Some(model) = &mut self.model {
            model.on_congestion_mark(
                now,
                self.bytes_in_flight_after_send,
                self.congestion.window(),
                self.ecn.congested_round_count(),
            );
        }
        self.begin_recovery(now, sent_at);
    }

    fn begin_recovery(&mut self, now: Instant, sent_at: Instant) {
        match self.is_bbr_active() {
            true => self.congestion.mark_recovery(now, sent_at),
            false => (self.congestion).reduce_window(now, sent_at, self.mtu.current()),
        }
    }

    /// Reacts to persistent congestion, after which the model no longer describes the path.
    pub(super) fn collapse_window(&mut self) {
        self.cancel_undo();
        self.model = None;
        self.congestion.collapse_window(self.mtu.current());
    }

    /// Reverts the latest recovery period, whose losses were spurious.
    pub(super) fn undo_recovery(&mut self, now: Instant, prior_state: Cubic) {
        self.congestion.undo_reduction(prior_state);
        if let Some(model) = &mut self.model {
            model.undo_losses(now);
        }
    }

    pub(super) fn cancel_undo(&mut self) {
        if let Some(history) = &mut self.loss_history {
            history.cancel_undo();
        }
    }

    /// Moves the times of congestion control later by `shift`, after a freeze.
    pub(super) fn resume_congestion_control(&mut self, shift: Duration) {
        self.congestion.shift_times(shift);
        if let Some(history) = &mut self.loss_history {
            history.shift_times(shift);
        }
        if let Some(model) = &mut self.model {
            model.resume(shift, self.rtt.smoothed_micros());
        }
    }

    /// The model's rate. Without one, it is faster than one window for each round trip, so that pacing
    /// does not limit the window's use.
    #[inline]
    pub(super) fn get_pacing_rate(&self) -> Rate {
        if let Some(rate) =
            (self.model.as_ref()).and_then(|it| it.get_pacing_rate(self.mtu.current()))
        {
            return rate;
        }
        let window = u64::from(self.congestion.window());
        Rate {
            bytes: match self.congestion.is_in_slow_start() {
                true => 2 * window,
                false => window + window / 4,
            },
            micros: self.rtt.smoothed_micros().into(),
            min_burst_size: INITIAL_WINDOW,
            max_late_micros: 0,
        }
    }
}
