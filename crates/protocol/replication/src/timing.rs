//! The timeouts of failure detection. Only the leases of P3 depend on one.

use std::time::Duration;

use quic_handoff_types::{Instant, timing};

/// The longest time between two items of a log.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
/// The least silence of a standby after which its owner continues without it.
pub(crate) const MIN_STANDBY_TIMEOUT: Duration = Duration::from_millis(25);
/// A standby that answers, but is this far behind, is late too.
pub(crate) const MAX_LAG: Duration = timing::MAX_STALL.checked_div(2).unwrap();
/// The least silence of an owner after which its standby asks for the vote.
pub(crate) const MIN_OWNER_TIMEOUT: Duration = HEARTBEAT_INTERVAL.saturating_mul(6);
/// The least time for which a witness probes a suspected owner.
pub(crate) const MIN_PROBE_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// How long a member that is refused the vote waits for the winner, and a standby that is not eligible
/// for its owner.
pub(crate) const LOSER_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a member waits while neither its partner nor the witness answers.
pub(crate) const ISOLATION_TIMEOUT: Duration = timing::HANDOFF_RECORD_LIFETIME;
/// After the proof of a target's death, its standby has this long to answer for it.
pub const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(2);
/// The time in which a disturbance loses half of its weight.
pub(crate) const HALF_LIFE: Duration = Duration::from_secs(10);

/// The most that one reading advances a [`RunningClock`].
pub(crate) const MAX_CLOCK_STEP: Duration =
    HEARTBEAT_INTERVAL.saturating_add(Duration::from_millis(2));

/// Counts only the time in which its thread runs, so that a pause of the thread or of the whole
/// site is not taken for a peer's silence. The thread must advance it once in each heartbeat interval.
#[derive(Default)]
pub(crate) struct RunningClock {
    latest_reading: Option<Instant>,
    time: Instant,
}

impl RunningClock {
    /// Returns for how long the thread has not run since the previous call.
    pub fn advance(&mut self, now: Instant) -> Duration {
        let previous = self.latest_reading.unwrap_or(now);
        self.latest_reading = Some(now.max(previous));
        let step = (now - previous).min(MAX_CLOCK_STEP);
        self.time += step;
        (now - previous) - step
    }

    pub fn get_latest_reading(&self) -> Instant {
        self.latest_reading.unwrap_or_default()
    }

    pub fn get_time(&self) -> Instant {
        self.time
    }
}

/// The longest recent silence that has turned out to be harmless.
#[derive(Clone, Copy, Default)]
pub(crate) struct PeakSilence {
    peak: Duration,
    recorded_at: Instant,
}

impl PeakSilence {
    pub fn record_silence(&mut self, now: Instant, silence: Duration) {
        let peak = silence.min(timing::MAX_STALL);
        if peak > self.get_peak(now) {
            (self.peak, self.recorded_at) = (peak, now);
        }
    }

    pub fn get_peak(&self, now: Instant) -> Duration {
        let half_life_count = (now - self.recorded_at).as_secs() / HALF_LIFE.as_secs();
        self.peak / (1 << half_life_count.min(16))
    }
}
