//! Prioritizes handoff messages when an iteration of a worker that is far behind exceeds [`MIN_WORK_TIME`].
//!
//! Its work between two reads of peer messages can outlast the timeouts of a handoff, so that every
//! attempt would abort. It therefore waits for the target's answers before it resumes that work, and
//! likewise for the connections that it has recalled.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_types::Instant;

use super::Worker;
use crate::output::Output;

/// Work that is shorter than this ends before any timeout of a handoff.
const MIN_WORK_TIME: Duration = Duration::from_millis(20);
/// A wait lasts at most this many times as long as the work before it, and [`MAX_WAIT_TIME`].
const WAIT_FACTOR: u32 = 3;
const MAX_WAIT_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct HandoffWait {
    /// When the current wait ends, if there is one.
    end_time: Option<Instant>,
    /// When the worker last turned from peer messages to other work.
    work_start_time: Instant,
}

impl<A: Application> Worker<A> {
    /// Whether the owner should read peer messages once more before [`Self::poll`], which would
    /// otherwise expire handoffs whose answers have arrived.
    pub fn needs_peer_messages(&self, now: Instant) -> bool {
        self.protocols.handoff.capacity().is_far_behind(now)
            && (self.protocols.handoff.drain_status().is_awaiting_target
                || self.is_awaiting_return())
    }

    /// Whether a target may be returning connections, whose clients it does not serve.
    fn is_awaiting_return(&self) -> bool {
        self.protocols.handoff.is_awaiting_source()
            && self.protocols.get_confirmation_status().recalled_count > 0
    }

    /// Whether the owner should read peer messages after every few client packets.
    pub fn needs_short_slices(&self, now: Instant) -> bool {
        let is_checking_paths = || self.core.forwarder.prober.next_timeout() != Instant::NEVER;
        self.protocols.handoff.capacity().is_far_behind(now)
            && self.count_connections() > 0
            && (self.protocols.handoff.is_moving_connections() || is_checking_paths())
    }

    /// Call it after peer messages and [`Self::poll_handoffs`]. While it returns a time, the owner
    /// does nothing but repeat those, when a peer message arrives or at that time.
    pub fn poll_handoff_wait(&mut self, now: Instant, output: &mut impl Output) -> Option<Instant> {
        let work_time = now - self.handoff_wait.work_start_time;
        let end_time = (self.handoff_wait.end_time)
            .or((work_time >= MIN_WORK_TIME)
                .then(|| now + (work_time * WAIT_FACTOR).min(MAX_WAIT_TIME)))
            .filter(|&end_time| now < end_time && self.needs_peer_messages(now));
        self.handoff_wait = HandoffWait {
            end_time,
            work_start_time: now,
        };
        let wake_time = end_time?.min(self.protocols.next_timeout());
        self.core.flush_output(now, output);
        Some(wake_time)
    }
}
