//! Estimates how long a silence must last to show that a sender has stopped.

use std::time::Duration;

use crate::Instant;

/// A longer interval counts as this long, so that an idle night does not dominate the mean.
const MAX_INTERVAL: Duration = Duration::from_secs(2);
/// The inverse of the weight of the latest interval in the mean.
const SMOOTHING_DIVISOR: u32 = 8;
/// Independent arrivals leave a gap of this many mean intervals once in 9 million.
const QUIET_INTERVAL_COUNT: u32 = 16;
const MAX_QUIET_PERIOD: Duration = Duration::from_secs(6);

/// The mean interval between recent arrivals. A few quiet clients leave long gaps.
#[derive(Clone, Copy, Debug, Default)]
pub struct ArrivalIntervals {
    latest_arrival: Option<Instant>,
    mean_interval: Duration,
}

impl ArrivalIntervals {
    /// Records a sample, in which the latest packet had arrived at `arrival_time`. A gap of up to
    /// `sample_interval` is that of the samples, and not that of the packets.
    pub fn record_arrival(&mut self, arrival_time: Instant, sample_interval: Duration) {
        if self.latest_arrival < Some(arrival_time)
            && let Some(previous) = self.latest_arrival.replace(arrival_time)
        {
            let interval = (arrival_time - previous)
                .saturating_sub(sample_interval)
                .min(MAX_INTERVAL);
            self.mean_interval =
                (self.mean_interval * (SMOOTHING_DIVISOR - 1) + interval) / SMOOTHING_DIVISOR;
        }
    }

    /// The time of the latest arrival.
    pub fn latest_arrival(&self) -> Option<Instant> {
        self.latest_arrival
    }

    /// The silence that shows the end of the arrivals. It is at least `min_period`.
    pub fn compute_quiet_period(&self, min_period: Duration) -> Duration {
        min_period.max(MAX_QUIET_PERIOD.min(self.mean_interval * QUIET_INTERVAL_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quiet_period_follows_the_recent_intervals() {
        let (mut intervals, mut now) = (ArrivalIntervals::default(), Instant::default());
        for (interval_ms, expected_ms) in [(5_000, 6_000), (300, 3_200), (100, 1_000)] {
            for _ in 0..200 {
                now += Duration::from_millis(interval_ms);
                intervals.record_arrival(now, Duration::from_millis(100));
                intervals.record_arrival(now, Duration::ZERO);
            }
            let period = intervals.compute_quiet_period(Duration::from_secs(1));
            assert_eq!(period.as_millis(), expected_ms);
        }
    }
}
