//! The schedule of an unanswered message's retransmissions.

use std::time::Duration;

use quic_handoff_types::Instant;

use crate::path::{MAX_RETRY_TIMEOUT, MIN_RETRY_TIMEOUT};
use crate::route::{FIRST_RELAYED_ATTEMPT, PeerOutput, Priority, list_routes};

/// The longest interval on a path with a short round trip.
pub const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// The interval reaches this quickly. It then stays at a quarter of the message's age, so the end of an
/// outage is noticed within a quarter of its duration.
const SHORT_RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// The timer of one request. Its interval starts at the path's retry timeout, and grows by half.
#[derive(Clone, Copy, Debug)]
pub struct RetryTimer {
    /// When [`Self::poll`] has work.
    pub due_at: Instant,
    /// The number of retransmissions so far.
    pub attempt: u8,
    pub(crate) started_at: Instant,
    interval: Duration,
    timeout: Duration,
    priority: Priority,
}

impl RetryTimer {
    /// A timer that never expires.
    pub const STOPPED: Self = Self {
        due_at: Instant::NEVER,
        attempt: 0,
        started_at: Instant::NEVER,
        interval: Duration::ZERO,
        timeout: Duration::ZERO,
        priority: Priority::Background,
    };

    /// The timer of a message that is sent `now`, on a path with the retry timeout `timeout`.
    pub fn start(now: Instant, timeout: Duration, priority: Priority) -> Self {
        let timeout = timeout.clamp(MIN_RETRY_TIMEOUT, MAX_RETRY_TIMEOUT);
        let interval = match priority {
            // On a long path, a copy that may be needless costs less than a further round trip.
            Priority::Urgent => timeout.min(SHORT_RETRY_INTERVAL.max(timeout / 2)),
            _ => timeout,
        };
        Self {
            due_at: now + interval,
            attempt: 0,
            started_at: now,
            interval,
            timeout,
            priority,
        }
    }

    /// The attempt number of the retransmission to send now, if one is due and the budget of `output`
    /// pays for its routes. A retransmission that the budget denies is skipped.
    pub fn poll(&mut self, now: Instant, output: &mut impl PeerOutput) -> Option<u8> {
        if !self.advance(now) {
            return None;
        }
        let route_count = list_routes(self.attempt).count() as u32;
        (output.take_tokens(self.priority, route_count)).then_some(self.attempt)
    }

    /// Like [`Self::poll`], for a caller that charges the budget itself. Returns whether the timer was due.
    pub fn advance(&mut self, now: Instant) -> bool {
        if now < self.due_at {
            return false;
        }
        self.attempt = self.attempt.checked_add(1).unwrap_or(FIRST_RELAYED_ATTEMPT);
        let max_interval = ((now - self.started_at) / 4)
            .clamp(SHORT_RETRY_INTERVAL, MAX_RETRY_INTERVAL)
            .max(2 * self.timeout);
        self.interval = (self.interval + self.interval / 2).min(max_interval);
        self.due_at = now + self.interval;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_retransmissions(timeout_ms: u64, duration_ms: u64) -> usize {
        let timeout = Duration::from_millis(timeout_ms);
        let mut timer = RetryTimer::start(Instant::default(), timeout, Priority::Query);
        let end = Instant::from_micros(1_000 * duration_ms);
        std::iter::from_fn(|| (timer.due_at < end).then(|| timer.advance(timer.due_at))).count()
    }

    #[test]
    fn retransmissions_follow_the_round_trip_and_slow_down_with_age() {
        assert_eq!(count_retransmissions(2, 100), 8);
        assert_eq!(count_retransmissions(100, 100), 0);
        assert_eq!(count_retransmissions(2, 20_000), 95);
        assert_eq!(count_retransmissions(500, 20_000), 20);
    }
}
