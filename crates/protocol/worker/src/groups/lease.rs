//! Stops the groups when the node's lease ends, because the site may then evict it and create them again.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_transport::{ErrorCode, TransportError};
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{Instant, timing};

use super::Groups;
use crate::connections::Core;

/// Stopped groups end unless the lease is renewed within this time, as it is after a pause without an eviction.
const RENEWAL_TIMEOUT: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(30);

pub(super) struct GroupLease {
    end: Instant,
    /// When the worker first found the lease ended.
    stop_time: Option<Instant>,
    /// Whether the stopped groups have ended.
    has_timed_out: bool,
}

impl GroupLease {
    pub(super) const UNLIMITED: Self = Self {
        end: Instant::NEVER,
        stop_time: None,
        has_timed_out: false,
    };

    pub(super) fn renew(&mut self, now: Instant, end: Instant) {
        if !Mutation::RunGroupsWithoutLease.is_active() {
            self.end = end;
            self.stop_time.take_if(|_| now < end);
            self.has_timed_out &= self.is_stopped();
        }
    }

    pub(super) fn has_ended(&self, now: Instant) -> bool {
        now >= self.end
    }

    /// Whether the worker has noticed that.
    pub(super) fn is_stopped(&self) -> bool {
        self.stop_time.is_some()
    }

    /// When the worker must notice the lease's end, unless it has.
    pub(super) fn next_timeout(&self) -> Instant {
        self.stop_time.map_or(self.end, |_| Instant::NEVER)
    }

    /// When the stopped groups end, if they still wait.
    pub(super) fn get_renewal_deadline(&self) -> Option<Instant> {
        (self.stop_time.filter(|_| !self.has_timed_out)).map(|time| time + RENEWAL_TIMEOUT)
    }
}

impl<A: Application> Groups<A> {
    pub(crate) fn has_lease(&self, now: Instant) -> bool {
        !self.lease.has_ended(now)
    }

    /// Whether groups wait for a renewal. They must then neither handle a request nor move.
    #[inline]
    pub(crate) fn are_groups_stopped(&self, now: Instant) -> bool {
        self.lease.has_ended(now) && self.list_running_groups().next().is_some()
    }

    /// Returns whether the groups must wait for a renewal. Without one it ends them, and closes their members.
    pub(super) fn enforce_lease(&mut self, core: &mut Core<A>, now: Instant) -> bool {
        if !self.lease.has_ended(now) {
            return false;
        }
        if now < *self.lease.stop_time.get_or_insert(now) + RENEWAL_TIMEOUT {
            return true;
        }
        self.lease.has_timed_out = true;
        let keys: Vec<_> = self.list_running_groups().collect();
        if !keys.is_empty() {
            tracing::error!(
                group_count = keys.len(),
                "ending the groups, because this node has reached neither the registry nor a third of the site for site.eviction_timeout"
            );
        }
        for key in keys {
            for slot in self.end_group(core, key) {
                if let Some((_, connection, _)) = core.table.get_running(slot) {
                    let reason = "the server is cut off from its site";
                    connection.abort(now, TransportError::new(ErrorCode::INTERNAL_ERROR, reason));
                    core.schedule(slot);
                }
            }
        }
        false
    }
}
