//! The rate at which a worker starts handshakes while it has more of them than time.

use std::time::Duration;

use quic_handoff_types::Instant;

/// After a burst of starts, the rate stays high for up to four intervals. A client with a timeout of 5 s
/// may have waited before that, and must still get its refusal.
const INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct StartRate {
    started_at: Instant,
    interval_start: Instant,
    start_count: u32,
    /// The handshakes a second in the latest three intervals.
    rates: [Option<f64>; 3],
}

impl StartRate {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            interval_start: now,
            start_count: 0,
            rates: [None; 3],
        }
    }

    pub(super) fn get_age(&self, now: Instant) -> Duration {
        now - self.started_at
    }

    /// The greatest rate of the intervals, so that a pause or a brief overload refuses no client.
    pub(super) fn get_rate(&self) -> Option<f64> {
        (self.rates.iter()).try_fold(0.0, |max: f64, rate| Some(max.max((*rate)?)))
    }

    pub(super) fn record_start(&mut self) {
        self.start_count += 1;
    }

    pub(super) fn advance(&mut self, now: Instant) {
        let duration = now - self.interval_start;
        if duration < INTERVAL {
            return;
        }
        let rate = f64::from(std::mem::take(&mut self.start_count)) / duration.as_secs_f64();
        (self.rates, self.interval_start) = ([self.rates[1], self.rates[2], Some(rate)], now);
    }
}
