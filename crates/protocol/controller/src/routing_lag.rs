//! Measures how long routers take to apply each state of this node, the first of them when it starts.

use std::time::Duration;

use quic_handoff_membership::{JoinStatus, Membership};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, timing};

/// The part of the known lag over which a transfer is spread. Its confirmations take the rest.
const SPREAD_FRACTION: f64 = 0.9;

/// A longer lag may be one router's pause, and spreads a transfer no further.
const MAX_SPREAD_LAG: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(5);

/// How long the fastest router takes to apply a state of this node.
#[derive(Default)]
pub(crate) struct RoutingLag {
    /// The state that no router has applied yet, and since when.
    pending: Option<(MemberState, Instant)>,
    /// The lag of the previous state, or the age of the pending one if that is longer.
    estimate: Duration,
}

impl RoutingLag {
    pub(crate) fn estimate(&self) -> Duration {
        self.estimate
    }

    /// How long a transfer can take without making the node safe to stop much later. A faster one
    /// would only raise the load on routers, targets and links.
    pub(crate) fn compute_drain_duration(&self) -> Duration {
        self.estimate.min(MAX_SPREAD_LAG).mul_f64(SPREAD_FRACTION)
    }

    pub(crate) fn update_estimate(&mut self, now: Instant, membership: &Membership) {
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
