use std::time::Duration;

use quic_handoff_types::Instant;

/// A longer gap counts as this many intervals, so that batching resumes soon after an idle time.
const MAX_GAP_INTERVALS: u32 = 4;

/// Spaces out the iterations of a busy event loop, so that each wake-up serves a batch of packets.
///
/// A wake-up costs as much as ten packets. Without a limit on their rate, a thread under light
/// load spends most of its time on them (`journal/data-path.md`).
pub struct WakeupLimiter {
    interval: Duration,
    previous_start: Instant,
    /// A moving average of the time between iterations.
    mean_gap: Duration,
}

impl WakeupLimiter {
    /// A limiter that adds at most `interval` to the delay of a packet.
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            previous_start: Instant::default(),
            mean_gap: MAX_GAP_INTERVALS * interval,
        }
    }

    /// Records an iteration that began at `start`, and returns the earliest start of the next.
    /// Sparse iterations have no limit, because a wait that collects no packet is a further wake-up.
    pub fn record_iteration(&mut self, start: Instant) -> Instant {
        let gap = start - std::mem::replace(&mut self.previous_start, start);
        self.mean_gap = (15 * self.mean_gap + gap.min(MAX_GAP_INTERVALS * self.interval)) / 16;
        if 2 * self.mean_gap < 3 * self.interval {
            start + self.interval
        } else {
            start
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_frequent_iterations_are_delayed() {
        let mut limiter = WakeupLimiter::new(Duration::from_micros(100));
        let mut start = Instant::default();
        for (gaps, expected_delay) in [([10, 140], 100), ([10_000, 10], 0), ([10, 200], 100)] {
            let mut delay = Duration::MAX;
            for gap in gaps.repeat(20) {
                start += Duration::from_micros(gap);
                delay = limiter.record_iteration(start) - start;
            }
            assert_eq!(delay.as_micros(), expected_delay, "{gaps:?}");
        }
    }
}
