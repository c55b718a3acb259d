//! Measures the pauses of this process, in which its clients may time out without its knowledge.
//! During an upgrade, the time for which no router passes their packets counts as a pause too.

use std::time::Duration;

use quic_handoff_types::Instant;

use crate::losses::{ABSENCE_TIMEOUT, ASSUMED_IDLE_TIMEOUT, has_dependencies, may_time_out};
use crate::workers::Workers;

#[derive(Default)]
pub(crate) struct Pauses {
    /// The time of the previous poll, if the process had connections then.
    poll_time: Option<Instant>,
    /// The longest interval between such a poll and the next, in the current drain or upgrade.
    pub(crate) longest_duration: Duration,
    /// Whether a pause in the current drain or upgrade may have ended connections before they moved.
    pub(crate) may_have_closed_connections: bool,
    /// The connections that had ended by their idle timeout at the previous poll.
    idle_close_count: u64,
    /// Whether the connections had dependencies at the previous poll.
    had_dependencies: bool,
    has_had_router: bool,
    /// For how long of the current upgrade the connections have been without any router.
    outage_duration: Duration,
}

/// What the node is doing while a pause is measured.
pub(crate) struct Activity {
    pub(crate) is_interim: bool,
    pub(crate) is_upgrade_reserved: bool,
    pub(crate) is_draining: bool,
    pub(crate) has_router: bool,
}

impl Pauses {
    pub(crate) fn measure_pause(&mut self, now: Instant, activity: Activity, workers: &Workers) {
        let Activity {
            is_interim,
            has_router,
            ..
        } = activity;
        let is_upgrading = is_interim || activity.is_upgrade_reserved;
        let is_measuring = is_upgrading || activity.is_draining;
        let interval = self.poll_time.map_or(Duration::ZERO, |time| now - time);
        self.has_had_router |= has_router;
        let is_cut_off =
            self.has_had_router && !has_router && workers.get_last_service_packet().is_none();
        self.outage_duration = match is_upgrading && is_cut_off {
            true => self.outage_duration + interval,
            false => Duration::ZERO,
        };
        self.longest_duration = match is_measuring {
            true => (self.longest_duration.max(interval)).max(self.outage_duration),
            false => Duration::ZERO,
        };
        // The idle timeout of a connection that has ended is unknown, and may be the shortest.
        let idle_close_count = (workers.statuses())
            .map(|status| status.counters.closes.idle_timeout)
            .sum();
        self.may_have_closed_connections |= idle_close_count > self.idle_close_count
            && may_time_out(self.longest_duration, ASSUMED_IDLE_TIMEOUT)
            || self.had_dependencies && interval >= ABSENCE_TIMEOUT;
        self.may_have_closed_connections &= is_measuring;
        self.idle_close_count = idle_close_count;
        self.had_dependencies = has_dependencies(workers);
        // The connections that leave an interim node stay in its process.
        let has_connections =
            workers.count_connections() > 0 || is_interim && self.poll_time.is_some();
        self.poll_time = has_connections.then_some(now);
    }
}
