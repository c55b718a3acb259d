//! HyStart++, which ends the first slow start when a queue builds
//! ([RFC 9406](https://www.rfc-editor.org/rfc/rfc9406)).

use std::time::Duration;

use quic_handoff_snapshot as snapshot;
use quic_handoff_types::Instant;

use crate::recovery::{measure_age, subtract_age};

/// [RFC 9406 §4.3](https://www.rfc-editor.org/rfc/rfc9406#section-4.3).
const MIN_RTT_INCREASE_MICROS: u32 = 4000;
const MAX_RTT_INCREASE_MICROS: u32 = 16_000;
const RTT_INCREASE_DIVISOR: u32 = 8;
const MIN_SAMPLE_COUNT: u8 = 8;
const CONSERVATIVE_GROWTH_DIVISOR: u64 = 4;
const CONSERVATIVE_ROUND_COUNT: u8 = 5;

/// Round-trip times are in microseconds, and 0 if there is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(Rust, packed(4))]
pub(super) struct HyStart {
    /// The ACK of a packet that was sent from this time on ends the round.
    round_start: Instant,
    round_min_rtt: u32,
    /// The previous round's minimum, or in conservative slow start the one that began it.
    baseline_rtt: u32,
    sample_count: u8,
    /// The number of the current round of conservative slow start, or 0 before it.
    conservative_round: u8,
}

impl HyStart {
    /// Adds the RTT sample of a packet sent at `sent_at`
    /// ([RFC 9406 §4.2](https://www.rfc-editor.org/rfc/rfc9406#section-4.2)).
    pub fn add_sample(&mut self, now: Instant, sent_at: Instant, rtt_micros: u32) {
        if sent_at >= { self.round_start } {
            match self.conservative_round {
                0 => self.baseline_rtt = self.round_min_rtt,
                _ => self.conservative_round += 1,
            }
            (self.round_start, self.round_min_rtt, self.sample_count) = (now, rtt_micros, 0);
        }
        self.round_min_rtt = self.round_min_rtt.min(rtt_micros);
        self.sample_count = MIN_SAMPLE_COUNT.min(self.sample_count + 1);
        if self.sample_count < MIN_SAMPLE_COUNT || self.baseline_rtt == 0 {
            return;
        }
        let threshold = (self.baseline_rtt / RTT_INCREASE_DIVISOR)
            .clamp(MIN_RTT_INCREASE_MICROS, MAX_RTT_INCREASE_MICROS);
        if self.round_min_rtt < self.baseline_rtt {
            self.conservative_round = 0;
        } else if self.conservative_round == 0
            && self.round_min_rtt - self.baseline_rtt >= threshold
        {
            (self.baseline_rtt, self.conservative_round) = (self.round_min_rtt, 1);
        }
    }

    /// Whether congestion avoidance must begin.
    pub fn is_finished(&self) -> bool {
        self.conservative_round > CONSERVATIVE_ROUND_COUNT
    }

    /// The bytes that `acked_bytes` add to the window.
    pub fn compute_growth(&self, acked_bytes: u64) -> u64 {
        match self.conservative_round {
            0 => acked_bytes,
            _ => acked_bytes / CONSERVATIVE_GROWTH_DIVISOR,
        }
    }

    pub fn shift_times(&mut self, shift: Duration) {
        if self.sample_count > 0 {
            self.round_start = { self.round_start } + shift;
        }
    }

    pub fn to_snapshot(self, frozen_at: Instant) -> Option<snapshot::HyStart> {
        let Self {
            round_start,
            round_min_rtt,
            baseline_rtt,
            sample_count,
            conservative_round,
        } = self;
        (sample_count > 0).then(|| snapshot::HyStart {
            round_age: measure_age(round_start, frozen_at),
            round_min_rtt_micros: round_min_rtt,
            baseline_rtt_micros: baseline_rtt,
            sample_count: sample_count.into(),
            conservative_round: conservative_round.into(),
        })
    }

    pub fn from_snapshot(saved: snapshot::HyStart, base: Instant) -> Self {
        let snapshot::HyStart {
            round_age,
            round_min_rtt_micros,
            baseline_rtt_micros,
            sample_count,
            conservative_round,
        } = saved;
        Self {
            round_start: subtract_age(base, round_age),
            round_min_rtt: round_min_rtt_micros,
            baseline_rtt: baseline_rtt_micros,
            sample_count: sample_count.min(MIN_SAMPLE_COUNT.into()) as u8,
            conservative_round: conservative_round.min(CONSERVATIVE_ROUND_COUNT.into()) as u8,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether slow start ends within rounds that have these round-trip times.
    fn is_finished_after(rtts_millis: &[u32]) -> bool {
        let (mut hystart, mut now) = (HyStart::default(), Instant::default());
        for &rtt_millis in rtts_millis {
            let rtt = Duration::from_millis(rtt_millis.into());
            for _ in 0..MIN_SAMPLE_COUNT {
                hystart.add_sample(now + rtt, now, rtt_millis * 1000);
            }
            now += rtt;
        }
        hystart.is_finished()
    }

    #[test]
    fn lasting_delay_ends_slow_start_and_a_spike_does_not() {
        assert!(is_finished_after(&[40, 46, 46, 46, 46, 46, 46]));
        assert!(!is_finished_after(&[40, 44, 44, 44, 44, 44, 44]));
        assert!(!is_finished_after(&[40, 60, 40, 40, 40, 40, 40]));
    }
}
