//! The repetition schedule of an unanswered message.

use std::time::Duration;

use quic_handoff_types::Instant;

use crate::route::FIRST_RELAYED_ATTEMPT;

/// A timer whose interval grows by half at each expiry.
#[derive(Clone, Copy)]
pub struct Backoff {
    /// When the message is next repeated.
    pub due_at: Instant,
    /// How many times it has been repeated.
    pub attempt: u8,
    /// The time between the latest two repetitions.
    pub interval: Duration,
    max_interval: Duration,
}

impl Backoff {
    /// A timer that never expires.
    pub const STOPPED: Self = Self {
        due_at: Instant::NEVER,
        attempt: 0,
        interval: Duration::ZERO,
        max_interval: Duration::ZERO,
    };

    /// A timer that first expires after `interval`.
    pub fn start(now: Instant, interval: Duration, max_interval: Duration) -> Self {
        let interval = interval.min(max_interval);
        Self {
            due_at: now + interval,
            attempt: 0,
            interval,
            max_interval,
        }
    }

    /// Whether the message is due. If so, this schedules the next repetition.
    pub fn poll(&mut self, now: Instant) -> bool {
        if now < self.due_at {
            return false;
        }
        self.attempt = self.attempt.checked_add(1).unwrap_or(FIRST_RELAYED_ATTEMPT);
        self.interval = (self.interval + self.interval / 2).min(self.max_interval);
        self.due_at = now + self.interval;
        true
    }
}
