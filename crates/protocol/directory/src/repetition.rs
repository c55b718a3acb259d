//! The pace at which the directory repeats its messages.

use std::time::Duration;

use quic_handoff_peer::{MIN_RETRY_TIMEOUT, Priority, RetryTimer};
use quic_handoff_types::{Instant, Random};
use rand::seq::SliceRandom;

/// The most requests that leave at once, so that their answers fit the socket's buffer.
pub(crate) const MAX_BURST_LENGTH: usize = 256;

/// What the worker's peer channel and recovery budget allow. The worker keeps it current.
#[derive(Default)]
pub struct RetryLimits {
    /// The site's retry timeout.
    pub timeout: Duration,
    /// Whether the budget is spent.
    pub is_denied: bool,
    /// The retransmissions that have yet to be charged to it.
    pub uncharged_count: u32,
}

impl RetryLimits {
    /// The timer of a message that is first sent `now`. Its answer may need a further exchange.
    pub fn start_timer(&self, now: Instant) -> RetryTimer {
        let timeout = self.timeout.max(MIN_RETRY_TIMEOUT) + 2 * MIN_RETRY_TIMEOUT;
        RetryTimer::start(now, timeout, Priority::Query)
    }

    /// Whether the `message_count` messages of `timer` should be sent again now.
    pub(crate) fn poll_timer(
        &mut self,
        now: Instant,
        timer: &mut RetryTimer,
        message_count: usize,
    ) -> bool {
        let is_due = timer.advance(now) && !self.is_denied;
        self.uncharged_count += u32::from(is_due) * message_count.min(MAX_BURST_LENGTH) as u32;
        is_due
    }
}

/// Keeps `max_count` random elements of `requests`, so that silent receivers starve no others.
pub(crate) fn select_burst<T>(requests: &mut Vec<T>, max_count: usize, random: &mut Random) {
    if requests.len() > max_count {
        requests.shuffle(random);
        requests.truncate(max_count);
    }
}
