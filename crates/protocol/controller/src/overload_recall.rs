//! Takes connections back from a target that cannot keep up with them.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_types::{Instant, ServerId, timing};
use quic_handoff_worker_messages::ConfirmationCommand;

use crate::site_view::SiteView;
use crate::workers::Workers;

/// A saturated worker does not show how much too much it has, so each recall takes back one in
/// this many of the connections that the drain has moved there.
const RECALL_DIVISOR: u64 = 4;
/// The time for a recall to show in the target's load.
const RECALL_INTERVAL: Duration = timing::LOAD_WINDOW.saturating_add(timing::LOAD_SAMPLE_INTERVAL);
/// How long a target gets no connections after its second overload, which shows that it overstates its
/// spare capacity. It doubles with each further one.
const MIN_BACKOFF: Duration = timing::LOAD_WINDOW.saturating_mul(8);
const MAX_BACKOFF: Duration = MIN_BACKOFF.saturating_mul(4);

/// The recalls of one drain.
#[derive(Default)]
pub(crate) struct OverloadRecall {
    targets: BTreeMap<ServerId, TargetRecalls>,
}

#[derive(Default)]
struct TargetRecalls {
    next_recall_time: Instant,
    /// Whether the target has been overloaded ever since the latest recall.
    is_recovering: bool,
    next_backoff: Duration,
    backoff_end: Instant,
}

impl OverloadRecall {
    /// Whether `target` must get no connections now, whatever it has spare.
    pub(crate) fn is_in_backoff(&self, now: Instant, target: ServerId) -> bool {
        (self.targets.get(&target)).is_some_and(|recalls| now < recalls.backoff_end)
    }

    /// Whether a target is in a backoff, and still overloaded.
    pub(crate) fn has_overloaded_backoff(&self, now: Instant) -> bool {
        (self.targets.values()).any(|recalls| recalls.is_recovering && now < recalls.backoff_end)
    }

    /// Recalls connections from each overloaded node that has some of this drain.
    pub(crate) fn recall_from_overloaded(
        &mut self,
        now: Instant,
        site: &SiteView,
        workers: &mut Workers,
    ) {
        // A source that is overloaded itself would serve them no better.
        let own_load = site.membership.local().measured_load;
        if !workers.have_started_drain() || own_load.is_some_and(|load| load.is_overloaded) {
            return;
        }
        for (target, node) in site.iter_peers() {
            let is_overloaded = node.measured_load.is_some_and(|load| load.is_overloaded);
            if let Some(recalls) = self.targets.get_mut(&target) {
                if !is_overloaded && std::mem::take(&mut recalls.is_recovering) {
                    recalls.next_backoff =
                        (2 * recalls.next_backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
                }
                if now < recalls.next_recall_time {
                    continue;
                }
            }
            if !is_overloaded || site.is_replacement(target) {
                continue;
            }
            let reports =
                (workers.statuses()).filter_map(|status| status.confirmations.targets.get(&target));
            let max_moved_count = reports.map(|report| report.confirmed_count).max();
            let count = max_moved_count.unwrap_or(0).div_ceil(RECALL_DIVISOR) as usize;
            if count > 0 {
                tracing::warn!(%target, "a target is overloaded, so connections move back");
                let recalls = self.targets.entry(target).or_default();
                (recalls.next_recall_time, recalls.is_recovering) = (now + RECALL_INTERVAL, true);
                recalls.backoff_end = now + recalls.next_backoff;
                workers.queue_recall(ConfirmationCommand::Recall { target, count });
            }
        }
    }
}
