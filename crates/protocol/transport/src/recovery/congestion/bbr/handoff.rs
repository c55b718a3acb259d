//! Capture and restore of [`Bbr`].

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::Instant;

use super::aggregation::PERIOD_ROUND_COUNT;
use super::{
    AckAggregation, Bbr, DeliverySampler, Mode, PLATEAU_ROUND_COUNT, Round, RttStepDetector,
};
use crate::recovery::{measure_age, subtract_age};

/// In bytes per second. It keeps the arithmetic within 64 bits.
const MAX_BANDWIDTH: u64 = 1 << 50;

impl Bbr {
    /// Continues after a freeze, during which no timer has run. The minimum RTT stays, because the
    /// next sample can include a queue. A jump from `smoothed_rtt_micros` shows a longer path.
    pub fn resume(&mut self, shift: Duration, smoothed_rtt_micros: u32) {
        for time in [
            &mut self.mode_deadline,
            &mut self.round.start,
            &mut self.min_rtt_deadline,
            &mut self.needed_at,
        ] {
            *time += shift;
        }
        self.sampler = DeliverySampler::default();
        self.aggregation.burst_bytes = 0;
        self.is_min_rtt_stale = false;
        self.rtt_step = RttStepDetector::new(smoothed_rtt_micros);
    }

    pub fn to_snapshot(&self, frozen_at: Instant) -> snapshot::Bbr {
        // `resume` restarts the ignored fields.
        let Self {
            mode,
            mode_round_count,
            mode_deadline,
            round:
                Round {
                    start,
                    bandwidth,
                    volume,
                    min_rtt_micros: round_min_rtt_micros,
                    lost_bytes,
                    is_window_limited,
                },
            sampler: _,
            aggregation:
                AckAggregation {
                    extra_bytes: [previous_extra_acked, extra_acked],
                    round_count: aggregation_round_count,
                    burst_start: _,
                    burst_bytes: _,
                },
            max_bandwidths: [previous_max_bandwidth, max_bandwidth],
            short_term_bandwidth,
            short_term_window,
            long_term_window,
            probe_rtt_window,
            min_rtt_micros,
            min_rtt_deadline,
            is_min_rtt_stale: _,
            rtt_step: _,
            plateau_bandwidth,
            plateau_round_count,
            is_probe_pending,
            interrupted_mode,
            is_blocked,
            needed_at,
        } = *self;
        let save_bound = |bound| (bound != u32::MAX).then_some(bound);
        snapshot::Bbr {
            mode: mode.into(),
            mode_round_count: mode_round_count.into(),
            mode_micros: (mode_deadline != Instant::NEVER)
                .then(|| measure_age(frozen_at, mode_deadline)),
            round_age: measure_age(start, frozen_at),
            round_bandwidth: bandwidth,
            round_volume: volume,
            round_min_rtt_micros: save_bound(round_min_rtt_micros),
            round_lost_bytes: lost_bytes,
            is_window_limited,
            previous_extra_acked,
            extra_acked,
            aggregation_round_count: aggregation_round_count.into(),
            previous_max_bandwidth,
            max_bandwidth,
            short_term_bandwidth: (short_term_bandwidth != u64::MAX)
                .then_some(short_term_bandwidth),
            short_term_window: save_bound(short_term_window),
            long_term_window: save_bound(long_term_window),
            probe_rtt_window: save_bound(probe_rtt_window),
            min_rtt_micros,
            min_rtt_lifetime_micros: measure_age(frozen_at, min_rtt_deadline),
            plateau_bandwidth,
            plateau_round_count: plateau_round_count.into(),
            is_probe_pending,
            interrupted_mode: interrupted_mode.map(Into::into),
            is_blocked,
            needed_age: measure_age(needed_at, frozen_at),
        }
    }

    pub fn from_snapshot(saved: &snapshot::Bbr, base: Instant) -> Result<Self, InvalidField> {
        let snapshot::Bbr {
            mode,
            mode_round_count,
            mode_micros,
            round_age,
            round_bandwidth,
            round_volume,
            round_min_rtt_micros,
            round_lost_bytes,
            is_window_limited,
            previous_extra_acked,
            extra_acked,
            aggregation_round_count,
            previous_max_bandwidth,
            max_bandwidth,
            short_term_bandwidth,
            short_term_window,
            long_term_window,
            probe_rtt_window,
            min_rtt_micros,
            min_rtt_lifetime_micros,
            plateau_bandwidth,
            plateau_round_count,
            is_probe_pending,
            interrupted_mode,
            is_blocked,
            needed_age,
        } = *saved;
        let bandwidth =
            (round_bandwidth.max(plateau_bandwidth)).max(previous_max_bandwidth.max(max_bandwidth));
        require(
            bandwidth <= MAX_BANDWIDTH,
            "bbr bandwidth",
            bandwidth,
            "at most 2^50",
        )?;
        let restore_mode = |mode| {
            Mode::try_from(mode).map_err(|_| InvalidField::new("bbr.mode", mode, "a known mode"))
        };
        let restore_deadline = |micros| base + Duration::from_micros(micros);
        Ok(Self {
            mode: restore_mode(mode)?,
            mode_round_count: mode_round_count.try_into().unwrap_or(u8::MAX),
            mode_deadline: mode_micros.map_or(Instant::NEVER, restore_deadline),
            round: Round {
                start: subtract_age(base, round_age),
                bandwidth: round_bandwidth,
                volume: round_volume,
                min_rtt_micros: round_min_rtt_micros.unwrap_or(u32::MAX),
                lost_bytes: round_lost_bytes,
                is_window_limited,
            },
            sampler: DeliverySampler::default(),
            aggregation: AckAggregation {
                extra_bytes: [previous_extra_acked, extra_acked],
                round_count: aggregation_round_count.min(PERIOD_ROUND_COUNT.into()) as u8,
                ..AckAggregation::default()
            },
            max_bandwidths: [previous_max_bandwidth, max_bandwidth],
            short_term_bandwidth: short_term_bandwidth.unwrap_or(u64::MAX),
            short_term_window: short_term_window.unwrap_or(u32::MAX),
            long_term_window: long_term_window.unwrap_or(u32::MAX),
            probe_rtt_window: probe_rtt_window.unwrap_or(u32::MAX),
            min_rtt_micros,
            min_rtt_deadline: restore_deadline(min_rtt_lifetime_micros),
            is_min_rtt_stale: false,
            rtt_step: RttStepDetector::default(),
            plateau_bandwidth,
            plateau_round_count: plateau_round_count.min(PLATEAU_ROUND_COUNT.into()) as u8,
            is_probe_pending,
            interrupted_mode: interrupted_mode.map(restore_mode).transpose()?,
            is_blocked,
            needed_at: subtract_age(base, needed_age),
        })
    }
}
