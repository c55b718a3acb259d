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
/// An outage of all clients ends the packets of all members within this time, as heartbeats show them.
const OUTAGE_SPREAD: Duration = Duration::from_millis(300);
/// Silence in the whole site for longer is taken for idle clients.
const MAX_OUTAGE: Duration = Duration::from_secs(15);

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

/// Tells a balancer's removal of a member from an outage in front of the balancer, which silences the others too.
#[derive(Clone, Copy, Debug, Default)]
pub struct OutageDetector {
    /// Since when another member is known to have had a packet well after the local member's last.
    evidence_time: Option<Instant>,
}

impl OutageDetector {
    /// Whether the silence since `last_packet` may be an outage. `peer_packet` is the latest packet that another
    /// member has announced. Call it at least at every heartbeat.
    pub fn may_be_outage(
        &mut self,
        now: Instant,
        last_packet: Option<Instant>,
        peer_packet: Option<Instant>,
        quiet_period: Duration,
    ) -> bool {
        let (Some(last_packet), Some(peer_packet)) = (last_packet, peer_packet) else {
            return false;
        };
        let has_evidence = peer_packet > last_packet + OUTAGE_SPREAD;
        self.evidence_time = has_evidence.then(|| self.evidence_time.unwrap_or(now));
        // After an outage, the first packet may reach another member.
        let is_in_doubt = (self.evidence_time).is_none_or(|time| now - time < quiet_period / 2);
        is_in_doubt && last_packet - peer_packet < quiet_period && now - last_packet < MAX_OUTAGE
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
