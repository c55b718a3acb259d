//! Measures the pauses of this process, in which its clients may time out without its knowledge.
//! During an upgrade, the time for which no router passes their packets counts as a pause too.

use std::time::Duration;

use quic_handoff_types::Instant;

use super::Controller;
use super::losses::{ABSENCE_TIMEOUT, ASSUMED_IDLE_TIMEOUT, has_dependencies, may_time_out};

#[derive(Default)]
pub(super) struct Pauses {
    /// The time of the previous poll, if the process had connections then.
    poll_time: Option<Instant>,
    /// The longest interval between such a poll and the next, in the current drain or upgrade.
    pub(super) longest_duration: Duration,
    /// Whether a pause in the current drain or upgrade may have ended connections before they moved.
    pub(super) may_have_closed_connections: bool,
    /// The connections that had ended by their idle timeout at the previous poll.
    idle_close_count: u64,
    /// Whether the connections had dependencies at the previous poll.
    had_dependencies: bool,
    has_had_router: bool,
    /// For how long of the current upgrade the connections have been without any router.
    outage_duration: Duration,
}

impl Controller {
    pub(super) fn measure_pause(&mut self, now: Instant) {
        let is_interim = self.interim_state.is_some();
        let is_upgrading = is_interim || self.site.is_upgrade_reserved;
        let is_measuring = is_upgrading || self.is_drain_active();
        let has_router = self.site.has_router();
        let pauses = &mut self.site.pauses;
        let interval = pauses.poll_time.map_or(Duration::ZERO, |time| now - time);
        pauses.has_had_router |= has_router;
        let is_cut_off = pauses.has_had_router
            && !has_router
            && self.workers.get_last_service_packet().is_none();
        pauses.outage_duration = match is_upgrading && is_cut_off {
            true => pauses.outage_duration + interval,
            false => Duration::ZERO,
        };
        pauses.longest_duration = match is_measuring {
            true => (pauses.longest_duration.max(interval)).max(pauses.outage_duration),
            false => Duration::ZERO,
        };
        // The idle timeout of a connection that has ended is unknown, and may be the shortest.
        let idle_close_count = (self.workers.statuses())
            .map(|status| status.counters.closes.idle_timeout)
            .sum();
        pauses.may_have_closed_connections |= idle_close_count > pauses.idle_close_count
            && may_time_out(pauses.longest_duration, ASSUMED_IDLE_TIMEOUT)
            || pauses.had_dependencies && interval >= ABSENCE_TIMEOUT;
        pauses.may_have_closed_connections &= is_measuring;
        pauses.idle_close_count = idle_close_count;
        pauses.had_dependencies = has_dependencies(&self.workers);
        // The connections that leave an interim node stay in its process.
        let has_connections =
            self.workers.count_connections() > 0 || is_interim && pauses.poll_time.is_some();
        pauses.poll_time = has_connections.then_some(now);
    }
}
