//! The rate at which a worker starts handshakes while it has more of them than time.

use std::time::Duration;

use quic_handoff_types::Instant;

const INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct StartRate {
    started_at: Instant,
    interval_start: Instant,
    start_count: u32,
    /// The handshakes a second in the latest two intervals.
    rates: [Option<f64>; 2],
}

impl StartRate {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            interval_start: now,
            start_count: 0,
            rates: [None; 2],
        }
    }

    pub(super) fn get_age(&self, now: Instant) -> Duration {
        now - self.started_at
    }

    /// The greater rate of two intervals, so that one pause of the thread refuses no client.
    pub(super) fn get_rate(&self) -> Option<f64> {
        Some(self.rates[0]?.max(self.rates[1]?))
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
        (self.rates, self.interval_start) = ([self.rates[1], Some(rate)], now);
    }
}
