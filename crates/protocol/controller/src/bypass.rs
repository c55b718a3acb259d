//! Overlaps the routers' lag with the transfer.
//!
//! Once the rest of a transfer is shorter than the routing lag, a node asks the routers to bypass it.
//! If the prediction is wrong, packets reach the remaining connections through a lookup.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::site_view::SiteView;

/// The first request follows the rate of this time, because a fast transfer is shorter than the lag.
const MIN_RATE_WINDOW: Duration = Duration::from_millis(20);
/// The request is withdrawn if the rest of the transfer would take this many lags.
const WITHDRAWAL_LAG_COUNT: u32 = 3;

/// The state of one drain's request.
#[derive(Default)]
pub(crate) struct Bypass {
    /// The times of the latest lag, each with the connections that then remained.
    remaining_counts: VecDeque<(Instant, u64)>,
    is_requested: bool,
    changed_at: Option<Instant>,
}

impl Bypass {
    /// Makes or withdraws the request, while `remaining_count` connections move.
    pub(crate) fn update_request(
        &mut self,
        now: Instant,
        remaining_count: u64,
        site: &mut SiteView,
    ) {
        if let Some(is_requested) =
            self.poll_change(now, remaining_count, site.routing_lag.estimate())
        {
            site.membership.set_bypassed(is_requested);
        }
    }

    /// Returns the new value if the request changes. Each change is announced to the whole site, so the
    /// next one waits until routers have applied it and the rate shows its effect.
    fn poll_change(&mut self, now: Instant, remaining_count: u64, lag: Duration) -> Option<bool> {
        let window = match self.changed_at {
            Some(_) => lag.max(MIN_RATE_WINDOW),
            None => MIN_RATE_WINDOW,
        };
        let remaining_time = self.predict_remaining_time(now, remaining_count, window);
        let factor = if self.is_requested {
            WITHDRAWAL_LAG_COUNT
        } else {
            1
        };
        let is_end_near = remaining_time.is_some_and(|time| time < lag * factor);
        let may_change = self.changed_at.is_none_or(|time| now - time > 2 * window);
        (may_change && is_end_near != self.is_requested).then(|| {
            (self.is_requested, self.changed_at) = (is_end_near, Some(now));
            is_end_near
        })
    }

    /// Returns `None` if no connection has left within `window`.
    fn predict_remaining_time(
        &mut self,
        now: Instant,
        remaining_count: u64,
        window: Duration,
    ) -> Option<Duration> {
        let counts = &mut self.remaining_counts;
        counts.push_back((now, remaining_count));
        while counts.get(1).is_some_and(|it| now - it.0 >= window) {
            counts.pop_front();
        }
        let (start, start_count) = counts[0];
        let moved_count = start_count.saturating_sub(remaining_count);
        (moved_count > 0 && now - start >= window)
            .then(|| (now - start).mul_f64(remaining_count as f64 / moved_count as f64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The changes of the request and their times in ms, for 10,000 connections and a lag of 500 ms.
    /// `get_rate` gives the connections that move in each millisecond.
    fn list_changes(get_rate: impl Fn(u64) -> u64) -> Vec<(u64, bool)> {
        let (mut bypass, mut remaining_count) = (Bypass::default(), 10_000u64);
        let poll_change = |millis| {
            remaining_count = remaining_count.checked_sub(get_rate(millis))?;
            let (now, lag) = (
                Instant::from_micros(1_000 * millis),
                Duration::from_millis(500),
            );
            Some((millis, bypass.poll_change(now, remaining_count, lag)))
        };
        let changes = (0..10_000).map_while(poll_change);
        changes
            .filter_map(|(millis, change)| Some((millis, change?)))
            .collect()
    }

    #[test]
    fn request_that_follows_a_burst_stays_while_the_transfer_nears_its_end() {
        let changes = list_changes(|millis| if (500..540).contains(&millis) { 20 } else { 4 });
        assert!(matches!(changes[..], [(500..540, true)]), "{changes:?}");
    }

    #[test]
    fn request_is_withdrawn_during_a_stall_and_repeated_after_it() {
        let changes = list_changes(|millis| {
            if (100..3_000).contains(&millis) {
                0
            } else {
                20
            }
        });
        assert!(
            matches!(
                changes[..],
                [(20, true), (1_021, false), (3_000..3_400, true)]
            ),
            "{changes:?}"
        );
    }
}
