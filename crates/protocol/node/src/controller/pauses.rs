//! Measures the pauses of this process, in which its clients may time out without its knowledge.

use std::time::Duration;

use quic_handoff_types::Instant;

use super::Controller;

#[derive(Default)]
pub(super) struct Pauses {
    /// The time of the previous poll, if the process had connections then.
    poll_time: Option<Instant>,
    /// The longest interval between such a poll and the next, in the current drain or upgrade.
    pub(super) longest_duration: Duration,
}

impl Controller {
    pub(super) fn measure_pause(&mut self, now: Instant) {
        let is_interim = self.interim_state.is_some();
        let is_measuring = is_interim || self.site.is_upgrade_reserved || self.is_drain_active();
        let pauses = &mut self.site.pauses;
        let interval = pauses.poll_time.map_or(Duration::ZERO, |time| now - time);
        pauses.longest_duration = match is_measuring {
            true => pauses.longest_duration.max(interval),
            false => Duration::ZERO,
        };
        // The connections that leave an interim node stay in its process.
        let has_connections =
            self.workers.count_connections() > 0 || is_interim && pauses.poll_time.is_some();
        pauses.poll_time = has_connections.then_some(now);
    }
}
