//! Round-trip time estimation ([RFC 9002 §5](https://www.rfc-editor.org/rfc/rfc9002#section-5)).

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::Instant;

/// [RFC 9002 §6.2.2](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.2).
const INITIAL_RTT_MICROS: u32 = 333_000;
/// [RFC 9002 §6.1.2](https://www.rfc-editor.org/rfc/rfc9002#section-6.1.2).
const GRANULARITY_MICROS: u32 = 1000;
/// Samples are capped at about two minutes, so that the arithmetic fits in 32 bits.
const MAX_RTT_MICROS: u32 = 1 << 27;

/// All values are in microseconds, and `smoothed` is at least 1.
#[derive(Clone, Copy, Debug)]
pub(super) struct RttEstimator {
    latest: u32,
    smoothed: u32,
    variation: u32,
    minimum: u32,
    /// [`Instant::NEVER`] until there is a sample.
    first_sample_at: Instant,
}

impl RttEstimator {
    pub fn new() -> Self {
        Self {
            latest: INITIAL_RTT_MICROS,
            smoothed: INITIAL_RTT_MICROS,
            variation: INITIAL_RTT_MICROS / 2,
            minimum: u32::MAX,
            first_sample_at: Instant::NEVER,
        }
    }

    pub fn set_initial_estimate(&mut self, micros: u32) {
        if self.first_sample_at == Instant::NEVER {
            (self.latest, self.smoothed, self.variation) = (micros, micros, micros / 2);
        }
    }

    /// [RFC 9002 §5.3](https://www.rfc-editor.org/rfc/rfc9002#section-5.3). Returns the sample without
    /// its ACK delay.
    #[inline]
    pub fn add_sample(&mut self, now: Instant, sample_micros: u64, ack_delay_micros: u32) -> u32 {
        self.latest = sample_micros.clamp(1, MAX_RTT_MICROS.into()) as u32;
        self.minimum = self.minimum.min(self.latest);
        if self.first_sample_at == Instant::NEVER {
            self.first_sample_at = now;
            self.smoothed = self.latest;
            self.variation = self.latest / 2;
            return self.latest;
        }
        let is_delay_plausible = self.latest - self.minimum >= ack_delay_micros;
        let adjusted = self.latest
            - if is_delay_plausible {
                ack_delay_micros
            } else {
                0
            };
        self.variation = (3 * self.variation + self.smoothed.abs_diff(adjusted)) / 4;
        self.smoothed = (7 * self.smoothed + adjusted) / 8;
        adjusted
    }

    /// Follows persistent congestion
    /// ([RFC 9002 §5.2](https://www.rfc-editor.org/rfc/rfc9002#section-5.2)).
    pub fn restart_minimum(&mut self) {
        self.minimum = self.latest;
    }

    /// Whether a sample existed at `time`.
    #[inline]
    pub fn had_sample_at(&self, time: Instant) -> bool {
        self.first_sample_at <= time
    }

    #[inline]
    pub fn smoothed_micros(&self) -> u32 {
        self.smoothed
    }

    /// The least sample, the greater of the latest and the smoothed one, and the variation.
    #[inline]
    pub fn get_spread(&self) -> [Duration; 3] {
        let (least, greatest) = (
            self.minimum.min(self.smoothed),
            self.latest.max(self.smoothed),
        );
        [least, greatest, self.variation].map(|micros| Duration::from_micros(micros.into()))
    }

    /// The probe timeout without max_ack_delay and backoff
    /// ([RFC 9002 §6.2.1](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.1)).
    #[inline]
    pub fn base_pto_micros(&self) -> u64 {
        (self.smoothed + GRANULARITY_MICROS.max(4 * self.variation)).into()
    }

    /// The time threshold ([RFC 9002 §6.1.2](https://www.rfc-editor.org/rfc/rfc9002#section-6.1.2)),
    /// on a path whose packets can be `reordering_micros` late.
    #[inline]
    pub fn compute_loss_delay(&self, reordering_micros: u32) -> Duration {
        let rtt = self.latest.max(self.smoothed);
        let micros = rtt.saturating_add(reordering_micros.max(rtt / 8));
        Duration::from_micros(GRANULARITY_MICROS.max(micros).into())
    }

    pub fn to_snapshot(self) -> snapshot::RttEstimate {
        // The path from the target differs, so its first sample sets the minimum again.
        let Self {
            latest,
            smoothed,
            variation,
            minimum: _,
            first_sample_at,
        } = self;
        snapshot::RttEstimate {
            latest_micros: latest,
            smoothed_micros: smoothed,
            variation_micros: variation,
            has_sample: first_sample_at != Instant::NEVER,
        }
    }

    pub fn from_snapshot(saved: &snapshot::RttEstimate) -> Result<Self, InvalidField> {
        let snapshot::RttEstimate {
            latest_micros: latest,
            smoothed_micros: smoothed,
            variation_micros: variation,
            has_sample,
        } = *saved;
        require(
            smoothed > 0 && latest.max(smoothed).max(variation) <= MAX_RTT_MICROS,
            "rtt",
            saved,
            "at most 2^27 microseconds in each value, with a positive smoothed_micros",
        )?;
        Ok(Self {
            latest,
            smoothed,
            variation,
            minimum: u32::MAX,
            first_sample_at: match has_sample {
                true => Instant::default(),
                false => Instant::NEVER,
            },
        })
    }
}
