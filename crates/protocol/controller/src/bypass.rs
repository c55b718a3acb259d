//! Overlaps the routers' lag with the transfer.
//!
//! Once the rest of a transfer is shorter than the routing lag, a node asks the routers to bypass it.
//! If the prediction is wrong, packets reach the remaining connections through a lookup.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::site_view::SiteView;

/// The rate of the transfer is measured over this time.
const RATE_WINDOW: Duration = Duration::from_millis(40);

/// The state of one drain's request.
#[derive(Default)]
pub(crate) struct Bypass {
    /// Recent times, each with the connections that then remained.
    remaining_counts: VecDeque<(Instant, u64)>,
    requested_at: Option<Instant>,
}

impl Bypass {
    /// Makes or withdraws the request, at most once each, while `remaining_count` connections move.
    pub(crate) fn update_request(
        &mut self,
        now: Instant,
        remaining_count: u64,
        site: &mut SiteView,
    ) {
        let (lag, membership) = (site.routing_lag.estimate(), &mut site.membership);
        if let Some(requested_at) = self.requested_at {
            if now - requested_at > 2 * lag {
                membership.set_bypassed(false);
            }
            return;
        }
        let remaining_time = self.predict_remaining_time(now, remaining_count);
        if remaining_time.is_some_and(|time| time < lag) {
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
