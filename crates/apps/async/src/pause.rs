//! Decides when no handler may start, so that a connection or group becomes free to move.

use std::cell::Cell;
use std::time::Duration;

/// A node ends a preparation after 5 s, and starts the next within this time if it still needs the
/// move. A busy connection stays paused in between, or slow handlers would overlap for ever.
const RENEWAL_TIMEOUT: Duration = Duration::from_millis(500);
/// A group's pause lasts at least this long before it takes a handler for stuck.
const MIN_STUCK_DURATION: Duration = Duration::from_millis(300);

/// The node's timers count whole microseconds, and must not fire before `deadline`.
pub(crate) fn round_up(deadline: Duration) -> Duration {
    let micros = deadline.as_nanos().div_ceil(1000);
    Duration::from_micros(micros.try_into().unwrap_or(u64::MAX))
}

/// The pause of a connection or a group. Its times are ages of that.
#[derive(Default)]
pub(crate) struct Pause {
    /// [`Duration::MAX`] during a preparation.
    end_age: Cell<Duration>,
}

impl Pause {
    pub(crate) fn start(&self) {
        self.end_age.set(Duration::MAX);
    }

    /// Handles the end of a preparation. `is_busy` says whether it was still waiting for a handler.
    pub(crate) fn cancel(&self, age: Duration, is_busy: bool) {
        (self.end_age).set(age + RENEWAL_TIMEOUT * u32::from(is_busy));
    }

    pub(crate) fn is_active(&self, age: Duration) -> bool {
        age < self.end_age.get()
    }

    /// When the pause ends without a further callback.
    pub(crate) fn get_deadline(&self, age: Duration) -> Option<Duration> {
        Some(self.end_age.get()).filter(|&end_age| age < end_age && end_age < Duration::MAX)
    }
}

#[derive(Default)]
pub(crate) struct SessionPause {
    pub(crate) pause: Pause,
    /// Whether one of its handlers has been stuck during its group's current pause.
    pub(crate) has_been_stuck: Cell<bool>,
}

/// A group cannot move before a member's stuck handler ends, so pausing its other members until then
/// would only stall them. A handler is stuck once it has run for twice as long as any that has
/// returned during the pause, so uniformly slow handlers do not count.
#[derive(Default)]
pub(crate) struct GroupPause {
    pub(crate) pause: Pause,
    longest_duration: Cell<Duration>,
    /// Whether a handler was running at the latest check.
    pub(crate) is_busy: Cell<bool>,
    /// Whether one was stuck.
    pub(crate) is_suspended: Cell<bool>,
}

impl GroupPause {
    pub(crate) fn reset(&self) {
        self.longest_duration.take();
        self.is_busy.take();
        self.is_suspended.take();
    }

    pub(crate) fn record_duration(&self, duration: Duration) {
        (self.longest_duration).update(|longest| longest.max(duration));
    }

    pub(crate) fn is_stuck(&self, duration: Duration) -> bool {
        duration > MIN_STUCK_DURATION.max(2 * self.longest_duration.get())
    }
}
