//! Counts a drain's connections, and reports them.

use quic_handoff_admin_messages::DrainProgress;
use quic_handoff_types::Instant;

use super::Drain;
use super::stage::Stage;
use crate::losses::{ASSUMED_IDLE_TIMEOUT, may_time_out};
use crate::workers::Workers;

impl Drain {
    pub(crate) fn get_progress(&self, now: Instant, workers: &Workers) -> DrainProgress {
        if let Stage::Finished(progress) = &self.stage {
            return DrainProgress::clone(progress);
        }
        let totals = workers.sum_drains().subtract(&self.initial_totals);
        let get_freeze_ms =
            |quantile| totals.freeze_times.0.value_at_quantile(quantile) as f64 / 1e3;
        let get_millis_until = |time: Instant| (time - self.start_time).as_micros() as f64 / 1e3;
        let (last_commit, losses) = (workers.get_last_commit(), self.health.count_losses());
        let refusals = totals.refused_counts.iter();
        let moved = totals.moved_count.saturating_sub(totals.returned_count);
        let confirmed = self.health.count_confirmed().min(moved);
        let idle_timeout = (self.health.find_min_idle_timeout())
            .or((workers.count_connections() == 0).then_some(ASSUMED_IDLE_TIMEOUT));
        DrainProgress {
            phase: self.phase(),
            moved,
            confirmed,
            unconfirmed: moved - confirmed,
            returned: totals.returned_count,
            unrecovered: losses.connection_count,
            failed_targets: (self.health)
                .list_failures(totals.lost_count + totals.lost_group_count > 0),
            remaining: workers.count_connections(),
            lost: totals.lost_count,
            lost_groups: totals.lost_group_count + losses.group_count,
            has_unknown_losses: losses.is_uncertain
                || self.has_pause_losses
                || idle_timeout.is_some_and(|it| may_time_out(self.longest_pause, it)),
            closed: totals.closed_count,
            aborted: totals.aborted_count,
            refusals: refusals
                .map(|(reason, &count)| (reason.name().to_owned(), count))
                .collect(),
            targets: self.targets.clone(),
            elapsed_ms: get_millis_until(now),
            ownership_ms: get_millis_until(last_commit.unwrap_or_default()),
            safe_to_stop_ms: None,
            median_freeze_ms: get_freeze_ms(0.5),
            p999_freeze_ms: get_freeze_ms(0.999),
            max_freeze_ms: get_freeze_ms(1.0),
            median_snapshot_bytes: totals.snapshot_sizes.0.value_at_quantile(0.5),
            max_snapshot_bytes: totals.snapshot_sizes.0.max(),
            reasons: Vec::new(),
            options: (!self.is_shutdown()).then(|| self.options.clone().into()),
        }
    }

    pub(super) fn count_departures(&self, workers: &Workers) -> u64 {
        let initial = &self.initial_totals;
        (workers.count_departures() + initial.returned_count)
            .saturating_sub(initial.moved_count + initial.lost_count + workers.count_returns())
    }

    pub(super) fn count_unmoved(&self, workers: &Workers) -> u64 {
        let departure_count = self.count_departures(workers);
        let limit = self
            .kind
            .get_limit()
            .map_or(u64::MAX, |limit| limit.saturating_sub(departure_count));
        workers.count_connections().min(limit)
    }
}
