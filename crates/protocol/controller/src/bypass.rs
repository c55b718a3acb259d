//! Overlaps the routers' lag with the transfer.
//!
//! A node times how long routers take to apply each of its states, the first of them when it starts.
//! Once the rest of a transfer is shorter than that, it asks them to bypass it.
//! If the prediction is wrong, packets reach the remaining connections through a lookup.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_membership::{JoinStatus, Membership};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, timing};

use super::site_view::SiteView;

/// The part of the known lag that the rest of the transfer may be predicted to take.
const LAG_FRACTION: f64 = 0.75;
/// The part of the known lag over which a transfer is spread. Its first confirmations take the rest.
const SPREAD_FRACTION: f64 = 0.85;
/// A longer lag may be one router's pause, and spreads a transfer no further.
const MAX_SPREAD_LAG: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(5);
/// The rate of the transfer is measured over this time.
const RATE_WINDOW: Duration = Duration::from_millis(60);

/// How long the fastest router takes to apply a state of this node.
#[derive(Default)]
pub(super) struct RoutingLag {
    /// The state that no router has applied yet, and since when.
    pending: Option<(MemberState, Instant)>,
    /// The lag of the previous state, or the age of the pending one if that is longer.
    estimate: Duration,
}

impl RoutingLag {
    /// How long a transfer can take without making the node safe to stop much later. A faster one
    /// would only raise the load on routers, targets and links.
    pub(super) fn compute_drain_duration(&self) -> Duration {
        self.estimate.min(MAX_SPREAD_LAG).mul_f64(SPREAD_FRACTION)
    }

    pub(super) fn update_estimate(&mut self, now: Instant, membership: &Membership) {
        let state = membership.local().state;
        let pending = self.pending.take().filter(|it| it.0 == state);
        if membership.is_state_applied_by_any_router() {
            self.estimate = pending.map_or(self.estimate, |(_, since)| now - since);
        } else if membership.has_router() && membership.join_status() == JoinStatus::Joined {
            let (_, since) = *self.pending.insert(pending.unwrap_or((state, now)));
            self.estimate = self.estimate.max(now - since);
        } else {
            self.estimate = Duration::ZERO;
        }
    }
}

/// The state of one drain's request.
#[derive(Default)]
pub(super) struct Bypass {
    /// Recent times, each with the connections that then remained.
    remaining_counts: VecDeque<(Instant, u64)>,
    requested_at: Option<Instant>,
}

impl Bypass {
    /// Makes or withdraws the request, at most once each, while `remaining_count` connections move.
    pub(super) fn update_request(
        &mut self,
        now: Instant,
        remaining_count: u64,
        site: &mut SiteView,
    ) {
        let (lag, membership) = (site.routing_lag.estimate, &mut site.membership);
        if let Some(requested_at) = self.requested_at {
            if now - requested_at > 2 * lag {
                membership.set_bypassed(false);
            }
            return;
        }
        let remaining_time = self.predict_remaining_time(now, remaining_count);
        if remaining_time.is_some_and(|time| time < lag.mul_f64(LAG_FRACTION)) {
            self.requested_at = Some(now);
            membership.set_bypassed(true);
        }
    }

    /// Returns `None` if no connection has left recently.
    fn predict_remaining_time(&mut self, now: Instant, remaining_count: u64) -> Option<Duration> {
        let counts = &mut self.remaining_counts;
        counts.push_back((now, remaining_count));
        while counts.get(1).is_some_and(|it| now - it.0 >= RATE_WINDOW) {
            counts.pop_front();
        }
        let (start, start_count) = counts[0];
        let moved_count = start_count.saturating_sub(remaining_count);
        (moved_count > 0 && now - start >= RATE_WINDOW)
            .then(|| (now - start).mul_f64(remaining_count as f64 / moved_count as f64))
    }
}
