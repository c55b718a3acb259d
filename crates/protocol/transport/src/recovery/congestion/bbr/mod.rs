//! BBR version 3 ([draft-ietf-ccwg-bbr](https://datatracker.ietf.org/doc/draft-ietf-ccwg-bbr/)), which
//! paces at the path's measured bandwidth. `journal/congestion-control.md` explains each departure
//! from the draft.

mod aggregation;
mod handoff;
mod round;
mod rtt_step;
mod sampler;

use std::time::Duration;

use quic_handoff_snapshot::BbrMode as Mode;
use quic_handoff_types::Instant;

use self::aggregation::AckAggregation;
use self::round::Round;
use self::rtt_step::RttStepDetector;
use self::sampler::{DeliverySampler, RateSample};
use super::{AckEvent, INITIAL_WINDOW, MAX_WINDOW, SendEvent, is_model_needed};
use crate::recovery::pacer::{BURST_MICROS, Rate};

/// BBR.MinPipeCwnd, in packets.
const MIN_WINDOW_PACKET_COUNT: u32 = 4;
/// BBR.Beta.
const BETA_PERCENT: u64 = 70;
/// What BBR.Headroom leaves. ECN-CE has the same factor
/// ([RFC 8511 §3](https://www.rfc-editor.org/rfc/rfc8511#section-3)).
const HEADROOM_PERCENT: u64 = 85;
/// The pipe is full after this many round trips in which the bandwidth has not grown by a quarter.
const PLATEAU_ROUND_COUNT: u8 = 3;
/// BBR.StartupFullLossCnt.
const STARTUP_LOSS_PACKET_COUNT: u32 = 6;
const MAX_DRAIN_ROUND_COUNT: u8 = 3;
/// A bandwidth probe follows the previous one after this time and up to 1 s more, or after as many
/// round trips as the path holds packets. The lower limit keeps a slow path's queue empty most of the time.
const MIN_PROBE_WAIT: Duration = Duration::from_secs(2);
const MIN_PROBE_ROUND_COUNT: u32 = 16;
const MAX_PROBE_ROUND_COUNT: u32 = 63;
/// After a probe, ACKs show its queue for this many round trips.
const PROBE_FEEDBACK_ROUND_COUNT: u8 = 2;
/// BBR.MinRTTFilterLen.
const MIN_RTT_LIFETIME: Duration = Duration::from_secs(10);
/// BBR.ProbeRTTDuration.
const PROBE_RTT_DURATION: Duration = Duration::from_millis(200);
/// The pacer makes up for a timer that is this late. Otherwise a busy machine would send below the
/// rate, and measure that as a slower path in each cycle.
const MAX_LATE_MICROS: u64 = 20_000;
/// The model is discarded once the connection has not needed it for this long.
const IDLE_LIFETIME: Duration = Duration::from_secs(10);

/// Bandwidths are in bytes per second, and windows in bytes. A bound that is not set has its type's maximum.
#[derive(Clone, Debug)]
pub struct Bbr {
    mode: Mode,
    /// The round trips since Drain, ProbeDown, ProbeUp or ProbeRtt's lowest window began.
    mode_round_count: u8,
    /// The time of the next bandwidth probe, or the end of ProbeRtt.
    mode_deadline: Instant,
    round: Round,
    sampler: DeliverySampler,
    aggregation: AckAggregation,
    /// The maxima of the previous and the current probing cycle.
    max_bandwidths: [u64; 2],
    short_term_bandwidth: u64,
    short_term_window: u32,
    long_term_window: u32,
    probe_rtt_window: u32,
    min_rtt_micros: u32,
    min_rtt_deadline: Instant,
    /// Whether the next RTT sample replaces `min_rtt_micros`.
    is_min_rtt_stale: bool,
    rtt_step: RttStepDetector,
    plateau_bandwidth: u64,
    plateau_round_count: u8,
    /// Whether losses are still the result of the latest bandwidth probe.
    is_probe_pending: bool,
    /// The mode that a loss of the current recovery period has ended.
    interrupted_mode: Option<Mode>,
    /// Whether the window or the pacer has refused data since the latest packet.
    is_blocked: bool,
    needed_at: Instant,
}

impl Bbr {
    pub fn new(now: Instant, rtt_micros: u32) -> Self {
        Self {
            mode: Mode::Startup,
            mode_round_count: 0,
            mode_deadline: Instant::NEVER,
            round: Round::new(now),
            sampler: DeliverySampler::default(),
            aggregation: AckAggregation::default(),
            max_bandwidths: [0; 2],
            short_term_bandwidth: u64::MAX,
            short_term_window: u32::MAX,
            long_term_window: u32::MAX,
            probe_rtt_window: u32::MAX,
            min_rtt_micros: rtt_micros,
            min_rtt_deadline: now + MIN_RTT_LIFETIME,
            is_min_rtt_stale: true,
            rtt_step: RttStepDetector::default(),
            plateau_bandwidth: 0,
            plateau_round_count: 0,
            is_probe_pending: true,
            interrupted_mode: None,
            is_blocked: false,
            needed_at: now,
        }
    }

    /// A model of a path that `window` is known to fill. It skips Startup, which would overflow the queue.
    pub fn from_window(now: Instant, rtt_micros: u32, window: u32) -> Self {
        let mut model = Self {
            max_bandwidths: [0, u64::from(window) * 1_000_000 / u64::from(rtt_micros)],
            is_probe_pending: false,
            ..Self::new(now, rtt_micros)
        };
        model.start_cycle(now, Mode::ProbeCruise);
        model
    }

    pub fn is_in_startup(&self) -> bool {
        self.mode == Mode::Startup
    }

    /// The window to continue with, if the model can be discarded: the connection has been sending
    /// little, or a burst has ended before it filled the path.
    pub fn find_final_window(&self, ack: &AckEvent, window: u32) -> Option<u32> {
        if self.is_blocked {
            None
        } else if self.is_in_startup() && ack.bytes_in_flight == 0 {
            Some(window)
        } else {
            (ack.now > self.needed_at + IDLE_LIFETIME)
                .then(|| window.min(self.compute_bdp()).max(INITIAL_WINDOW))
        }
    }

    /// `None` in Startup, which paces like slow start, and while there is no sample.
    pub fn get_pacing_rate(&self, mtu: u16) -> Option<Rate> {
        let bytes = self.get_bandwidth() * self.get_gain_percent() / 100;
        (bytes > 0 && !self.is_in_startup()).then_some(Rate {
            bytes,
            micros: 1_000_000,
            max_late_micros: MAX_LATE_MICROS,
            // Messages leave at once, but a backlog gets no burst that would undo a low gain.
            min_burst_size: match self.is_blocked {
                true => 2 * u32::from(mtu),
                false => INITIAL_WINDOW,
            },
        })
    }

    /// The pacing gain, less BBR.PacingMarginPercent.
    fn get_gain_percent(&self) -> u64 {
        match self.mode {
            Mode::Drain => 50,
            Mode::ProbeDown => 89,
            Mode::Startup | Mode::ProbeCruise | Mode::ProbeRefill | Mode::ProbeRtt => 99,
            Mode::ProbeUp => 124,
        }
    }

    /// The window without the bounds that losses and ProbeRtt have set.
    pub fn compute_unbounded_window(&self) -> u32 {
        2 * compute_volume(self.get_max_bandwidth(), self.min_rtt_micros.into())
    }

    pub fn on_send_refused(&mut self) {
        self.is_blocked = true;
    }

    pub fn on_packet_sent(&mut self, send: &SendEvent, window: u32) {
        if send.is_pacer_idle && !self.is_blocked || self.mode == Mode::ProbeRtt {
            self.sampler.mark_app_limited(send.now);
        }
        (self.sampler).on_packet_sent(send.now, send.number, send.is_alone, send.rtt_micros);
        self.is_blocked = send.is_window_full;
        self.round.is_window_limited |= send.is_window_full;
        if is_model_needed(send.bytes_in_flight, window) {
            self.needed_at = send.now;
        }
    }

    pub fn on_packet_lost(&mut self, size: u16, begins_recovery: bool) {
        self.round.lost_bytes = self.round.lost_bytes.saturating_add(size.into());
        if begins_recovery {
            self.interrupted_mode = None;
        }
    }

    /// Reacts to ECN-CE, at most once in a round trip. The draft leaves that reaction open.
    /// Every packet has had a mark for `round_count` round trips.
    pub fn on_congestion_mark(
        &mut self,
        now: Instant,
        bytes_in_flight: u64,
        window: u32,
        round_count: u8,
    ) {
        let volume = bytes_in_flight.min(window.into()) as u32;
        if self.is_probe_pending {
            self.end_probe(now, window, volume, true);
        } else if round_count > 1 + PROBE_FEEDBACK_ROUND_COUNT {
            self.short_term_window = scale_window(volume, BETA_PERCENT);
        } else if self.is_steady() {
            self.short_term_window = scale_window(volume, HEADROOM_PERCENT);
        }
    }

    /// Whether congestion cannot be the result of a probe. Only such congestion lowers the short-term
    /// bounds, which last until the next probe.
    fn is_steady(&self) -> bool {
        matches!(self.mode, Mode::ProbeDown | Mode::ProbeCruise)
            && self.mode_round_count >= PROBE_FEEDBACK_ROUND_COUNT
    }

    /// Reverts the reaction to the losses of the current recovery period, which were spurious.
    pub fn undo_losses(&mut self, now: Instant) {
        self.round.lost_bytes = 0;
        if let Some(mode) = self.interrupted_mode.take()
            && self.mode != Mode::ProbeRtt
        {
            self.long_term_window = u32::MAX;
            self.start_refill(now);
            if mode == Mode::Startup {
                (self.mode, self.is_probe_pending) = (mode, true);
                self.restart_plateau(0);
            }
        }
    }

    /// Updates the model, and returns the new window.
    pub fn on_ack_received(&mut self, ack: &AckEvent, window: u32) -> u32 {
        if let Some(micros) = ack.rtt_micros {
            self.update_min_rtt(ack, micros);
        }
        let sample = self.sampler.take_sample(ack, self.min_rtt_micros);
        if let Some(sample) = sample {
            self.round.add_sample(sample);
            if !sample.is_app_limited || sample.bandwidth > self.get_max_bandwidth() {
                self.max_bandwidths[1] = self.max_bandwidths[1].max(sample.bandwidth);
            }
        }
        let full_sample = sample.filter(|sample| !sample.is_app_limited);
        if self.is_probe_pending && self.has_probe_overflowed(ack) {
            self.interrupted_mode = Some(self.mode);
            let has_queue = self.round.has_queue(self.min_rtt_micros);
            self.end_probe(ack.now, window, self.round.volume, has_queue);
        }
        if ack.sent_at >= self.round.start {
            self.finish_round(ack, full_sample, window);
        }
        let bandwidth = self.get_bandwidth();
        (self.aggregation).add_ack(ack.received_at, ack.sampled_bytes, bandwidth, window);
        self.advance_mode(ack, window);
        if ack.now >= self.min_rtt_deadline && sample.is_some() {
            self.refresh_min_rtt(ack.now, full_sample.is_some() || self.is_blocked);
        }
        self.compute_window(ack, window)
    }

    fn update_min_rtt(&mut self, ack: &AckEvent, micros: u32) {
        self.round.min_rtt_micros = self.round.min_rtt_micros.min(micros);
        if std::mem::take(&mut self.is_min_rtt_stale) {
            self.min_rtt_micros = micros;
        } else if micros < self.min_rtt_micros {
            (self.min_rtt_micros, self.min_rtt_deadline) = (micros, ack.now + MIN_RTT_LIFETIME);
        }
        if let Some(micros) = self.rtt_step.add_sample(ack, micros, self.min_rtt_micros) {
            (self.min_rtt_micros, self.long_term_window) = (micros, u32::MAX);
            self.clear_short_term_bounds();
        }
    }

    /// An application-limited sender has no queue of its own to drain, and so skips ProbeRtt.
    fn refresh_min_rtt(&mut self, now: Instant, is_path_full: bool) {
        if is_path_full && !self.is_in_startup() {
            self.probe_rtt_window = self.compute_bdp() / 2;
            (self.mode, self.mode_deadline) = (Mode::ProbeRtt, Instant::NEVER);
            self.is_probe_pending = false;
        }
        (self.is_min_rtt_stale, self.min_rtt_deadline) = (true, now + MIN_RTT_LIFETIME);
    }

    fn has_probe_overflowed(&self, ack: &AckEvent) -> bool {
        let is_loss_tolerated = self.is_in_startup()
            && self.round.lost_bytes < STARTUP_LOSS_PACKET_COUNT * u32::from(ack.mtu);
        !is_loss_tolerated && self.is_congested(ack)
    }

    fn is_congested(&self, ack: &AckEvent) -> bool {
        (self.round).is_congested(self.min_rtt_micros, ack.bytes_in_flight_after_send, ack.mtu)
    }

    /// Stops probing, because the path holds no more than `volume`.
    ///
    /// The draft keeps all of that volume, and so takes most of a queue that it shares with CUBIC. This
    /// gives up as much of a queue as CUBIC does, but none of the bytes that keep the path itself full.
    fn end_probe(&mut self, now: Instant, window: u32, volume: u32, has_queue: bool) {
        let bdp = self.compute_bdp();
        self.is_probe_pending = false;
        self.long_term_window = if has_queue {
            let path_bytes = bdp.saturating_add(self.aggregation.get_extra_bytes());
            let min_volume = (path_bytes / HEADROOM_PERCENT as u32).saturating_mul(100);
            scale_window(volume, BETA_PERCENT).max(min_volume)
        } else if self.is_in_startup() {
            volume.max(bdp)
        } else {
            volume.max(scale_window(bdp.min(window), BETA_PERCENT))
        };
        match self.mode {
            Mode::Startup => self.start_drain(),
            Mode::ProbeUp => self.start_cycle(now, Mode::ProbeDown),
            _ => {}
        }
    }

    /// `full_sample` is the sample of the ACK that ends the round, unless it is application-limited.
    fn finish_round(&mut self, ack: &AckEvent, full_sample: Option<RateSample>, window: u32) {
        if self.is_steady() && full_sample.is_some() && self.is_congested(ack) {
            self.lower_short_term_bounds(window);
        }
        if full_sample.is_some() && self.has_path_slowed() {
            self.advance_bandwidth_filter();
        }
        self.mode_round_count = self.mode_round_count.saturating_add(1);
        match self.mode {
            Mode::Startup => {
                if self.detect_plateau(full_sample) {
                    self.start_drain();
                }
            }
            Mode::ProbeRefill => {
                (self.mode, self.mode_round_count) = (Mode::ProbeUp, 0);
                self.is_probe_pending = true;
                self.restart_plateau(self.round.bandwidth);
            }
            Mode::ProbeUp if self.round.is_window_limited && window >= self.long_term_window => {
                let growth = u32::from(ack.mtu) << (self.mode_round_count - 1).min(15);
                self.long_term_window = window + growth.min(window);
                self.restart_plateau(self.round.bandwidth);
            }
            Mode::ProbeUp => {
                if self.detect_plateau(full_sample) {
                    self.start_cycle(ack.now, Mode::ProbeDown);
                }
            }
            Mode::Drain | Mode::ProbeDown | Mode::ProbeCruise | Mode::ProbeRtt => {
                self.is_probe_pending = false;
                if self.mode != Mode::Drain && self.mode_round_count == 1 && full_sample.is_some() {
                    self.advance_bandwidth_filter();
                }
            }
        }
        self.aggregation.start_round(self.is_in_startup());
        self.round = Round::new(ack.now);
    }

    /// Whether the round has had a standing queue, and still delivered under half of the estimate.
    ///
    /// The draft keeps the estimate for two probing cycles, which that queue lengthens to many seconds.
    /// It overflows the queue meanwhile, and ProbeRtt's window is too large to drain it.
    fn has_path_slowed(&self) -> bool {
        self.round.has_queue(self.min_rtt_micros)
            && self.round.bandwidth < self.get_max_bandwidth() / 2
    }

    /// A maximum expires with the second call, so one pause of the path lowers no estimate.
    fn advance_bandwidth_filter(&mut self) {
        self.max_bandwidths = [self.max_bandwidths[1], self.round.bandwidth];
    }

    fn lower_short_term_bounds(&mut self, window: u32) {
        let reduced_window = scale_window(window.min(self.short_term_window), BETA_PERCENT);
        self.short_term_window = self.round.volume.max(reduced_window);
        // No sample exceeds the pacing rate, so one at a low gain does not show a slower path.
        let bandwidth = self.get_bandwidth();
        self.short_term_bandwidth = (self.round.bandwidth * 100 / self.get_gain_percent())
            .clamp(bandwidth * BETA_PERCENT / 100, bandwidth);
    }

    fn detect_plateau(&mut self, full_sample: Option<RateSample>) -> bool {
        if full_sample.is_some() {
            match self.round.bandwidth >= self.plateau_bandwidth + self.plateau_bandwidth / 4 {
                true => self.restart_plateau(self.round.bandwidth),
                false => self.plateau_round_count += 1,
            }
        }
        self.plateau_round_count >= PLATEAU_ROUND_COUNT
    }

    fn restart_plateau(&mut self, bandwidth: u64) {
        (self.plateau_bandwidth, self.plateau_round_count) = (bandwidth, 0);
    }

    /// The transitions that need not wait for the end of a round.
    fn advance_mode(&mut self, ack: &AckEvent, window: u32) {
        let min_window = compute_min_window(ack.mtu);
        let is_within = |limit: u32| ack.bytes_in_flight <= limit.max(min_window).into();
        let bdp = self.compute_bdp();
        let reno_round_count = bdp.min(window) / u32::from(ack.mtu);
        let is_probe_due = ack.now >= self.mode_deadline
            || u32::from(self.mode_round_count)
                >= reno_round_count.clamp(MIN_PROBE_ROUND_COUNT, MAX_PROBE_ROUND_COUNT);
        match self.mode {
            Mode::Drain if is_within(bdp) || self.mode_round_count > MAX_DRAIN_ROUND_COUNT => {
                match self.plateau_round_count {
                    // A small queue has overflowed while the bandwidth was still growing.
                    0 => self.start_refill(ack.now),
                    _ => self.start_cycle(ack.now, Mode::ProbeDown),
                }
            }
            Mode::ProbeDown | Mode::ProbeCruise if is_probe_due => self.start_refill(ack.now),
            Mode::ProbeDown if is_within(bdp.min(self.compute_cruise_window())) => {
                self.mode = Mode::ProbeCruise;
            }
            Mode::ProbeRtt
                if self.mode_deadline == Instant::NEVER
                    && is_within(self.probe_rtt_window.min(bdp / 2)) =>
            {
                (self.mode_deadline, self.mode_round_count) = (ack.now + PROBE_RTT_DURATION, 0);
                self.round.start = ack.now;
            }
            Mode::ProbeRtt if ack.now >= self.mode_deadline && self.mode_round_count > 0 => {
                self.clear_short_term_bounds();
                self.min_rtt_deadline = ack.now + MIN_RTT_LIFETIME;
                self.start_cycle(ack.now, Mode::ProbeCruise);
            }
            _ => {}
        }
    }

    fn start_drain(&mut self) {
        (self.mode, self.mode_round_count) = (Mode::Drain, 0);
    }

    fn start_cycle(&mut self, now: Instant, mode: Mode) {
        // The clock's low digits keep connections from probing together.
        let jitter = Duration::from_millis(now.as_micros() % 1000);
        (self.mode, self.mode_round_count) = (mode, 0);
        self.mode_deadline = now + MIN_PROBE_WAIT + jitter;
        (self.round.start, self.round.lost_bytes) = (now, 0);
    }

    fn start_refill(&mut self, now: Instant) {
        self.clear_short_term_bounds();
        (self.mode, self.round.start) = (Mode::ProbeRefill, now);
        self.is_probe_pending = false;
    }

    fn clear_short_term_bounds(&mut self) {
        (self.short_term_bandwidth, self.short_term_window) = (u64::MAX, u32::MAX);
    }

    fn compute_window(&self, ack: &AckEvent, window: u32) -> u32 {
        let bdp = self.compute_bdp();
        let probe_bytes = match self.mode {
            Mode::ProbeUp => bdp / 4 + 2 * u32::from(ack.mtu),
            _ => 0,
        };
        // The pacer's bursts must fit too, which matters if the round trip is shorter than they are.
        let target = (2 * bdp + probe_bytes)
            .saturating_add(self.aggregation.get_extra_bytes())
            .saturating_add(compute_volume(self.get_bandwidth(), BURST_MICROS));
        let is_unmeasured = self.mode_round_count <= 1 || self.get_bandwidth() == 0;
        let limit = match self.mode {
            Mode::Startup if is_unmeasured && ack.is_window_used => MAX_WINDOW,
            Mode::Startup => target.max(window),
            Mode::Drain | Mode::ProbeDown | Mode::ProbeRefill | Mode::ProbeUp => {
                target.min(self.long_term_window)
            }
            Mode::ProbeCruise => target.min(self.compute_cruise_window()),
            Mode::ProbeRtt => (bdp / 2).min(self.probe_rtt_window),
        };
        // A falling window still frees half of each ACK's bytes, as in RFC 6937. Otherwise the
        // connection's datagrams would wait until the excess has drained.
        let floor = (ack.bytes_in_flight + ack.acked_bytes / 2).min(window.into());
        (u64::from(window) + ack.acked_bytes)
            .min(limit.min(self.short_term_window).into())
            .max(floor)
            .clamp(compute_min_window(ack.mtu).into(), MAX_WINDOW.into()) as u32
    }

    fn compute_cruise_window(&self) -> u32 {
        scale_window(self.long_term_window, HEADROOM_PERCENT)
    }

    /// The bandwidth-delay product.
    fn compute_bdp(&self) -> u32 {
        compute_volume(self.get_bandwidth(), self.min_rtt_micros.into())
    }

    fn get_max_bandwidth(&self) -> u64 {
        self.max_bandwidths[0].max(self.max_bandwidths[1])
    }

    fn get_bandwidth(&self) -> u64 {
        self.get_max_bandwidth().min(self.short_term_bandwidth)
    }
}

/// The bytes that `bandwidth` delivers in `micros`, up to the largest window.
fn compute_volume(bandwidth: u64, micros: u64) -> u32 {
    (bandwidth.saturating_mul(micros) / 1_000_000).min(MAX_WINDOW.into()) as u32
}

fn compute_min_window(mtu: u16) -> u32 {
    MIN_WINDOW_PACKET_COUNT * u32::from(mtu)
}

fn scale_window(window: u32, percent: u64) -> u32 {
    (u64::from(window) * percent / 100) as u32
}
