//! Gives the workers their targets and their shares of a limit.

use std::time::Duration;

use quic_handoff_health::Fault;
use quic_handoff_health::TargetState::Failed;
use quic_handoff_types::{Cost, Instant};
use quic_handoff_worker_messages::DrainCommand;

use super::stage::Stage;
use super::{Drain, Shortage};
use crate::selection::{Selection, select_targets};
use crate::site_view::SiteView;
use crate::workers::{Workers, count_connections};

/// The interval at which targets are chosen again while connections move.
const SELECTION_INTERVAL: Duration = Duration::from_millis(10);

impl Drain {
    pub(super) fn start_round(&mut self, now: Instant, site: &mut SiteView, workers: &mut Workers) {
        self.empty_round_count = 0;
        self.start_workers(now, site, workers);
    }

    /// A limit is shared out in proportion to the workers' connections. Groups can exceed those
    /// shares, so after an empty round each worker in turn gets the whole limit.
    pub(super) fn start_workers(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        self.update_pace_deadline(workers);
        let mut unassigned_limit = self.count_unmoved(workers);
        let mut connection_counts: Vec<_> = workers.statuses().map(count_connections).collect();
        if let Some(worker_index) = self.empty_round_count.checked_sub(1) {
            connection_counts.fill(0);
            connection_counts[worker_index] = 1;
        }
        let mut unassigned_count: u64 = connection_counts.iter().sum();
        for (worker_index, connection_count) in connection_counts.into_iter().enumerate() {
            let share = (unassigned_limit * connection_count)
                .checked_div(unassigned_count)
                .unwrap_or(0);
            unassigned_limit -= share;
            unassigned_count -= connection_count;
            let limit = self.kind.get_limit().map(|_| share as usize);
            workers.send(
                worker_index,
                DrainCommand::Start {
                    targets: self.targets.clone(),
                    limit,
                },
            );
        }
        self.has_started_workers = true;
        self.enter_stage(Stage::Moving { round_start: now }, site);
    }

    pub(super) fn select_targets(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &Workers,
    ) -> Selection {
        let counts = (self.count_unmoved(workers), workers.find_max_group_size());
        let selection = select_targets(
            site,
            now,
            counts,
            &self.options,
            &self.targets,
            &mut self.health,
        );
        // A lossy link loses fewer connections than closing them does.
        if !self.may_give_up()
            && !selection.plan.reasons.is_empty()
            && selection.plan.targets.is_empty()
            && self
                .health
                .has_state(|it| matches!(it, Failed(Fault::ProbeLoss(..) | Fault::ReplyLoss(_))))
        {
            tracing::warn!("the other targets lack room, so the drain uses those with lossy links");
            self.health.baseline.accepts_loss = true;
            return self.select_targets(now, site, workers);
        }
        selection
    }

    pub(super) fn update_targets(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        if now < self.next_selection {
            return;
        }
        self.next_selection = now + SELECTION_INTERVAL;
        self.update_pace_deadline(workers);
        if self.is_behind_pace(now, site, workers)
            || self.health.describe_partial_failures().next().is_some()
        {
            self.options.preferred_targets.clear();
        }
        if self.health.baseline.accepts_partial
            && self.is_full()
            && !self.health.uses_reserve
            && (self.count_unmoved(workers) > 0 || workers.find_max_group_size().is_some())
            && (!self.capacity_errors.is_empty() || self.is_behind_pace(now, site, workers))
        {
            tracing::warn!("the deadline is near, so the targets are asked for their reserve");
            self.health.uses_reserve = true;
            workers.broadcast(DrainCommand::SetNeedsReserve(true));
        }
        let selection = self.select_targets(now, site, workers);
        self.capacity_errors = selection.plan.reasons;
        let unmoved_count = selection.plan.connections;
        let shortage = self
            .shortage
            .filter(|it| 4 * unmoved_count > 3 * it.unmoved_count);
        let has_shortage = selection.plan.missing != Cost::default()
            || !self.capacity_errors.is_empty() && self.health.has_overloaded_backoff(now);
        self.shortage = has_shortage.then(|| {
            shortage.unwrap_or(Shortage {
                start_time: now,
                unmoved_count,
            })
        });
        if !self.capacity_errors.is_empty() && self.health.readmit_unconfirmed_targets() {
            self.next_selection = now;
            return self.update_targets(now, site, workers);
        }
        if selection.ready_targets != self.targets {
            self.targets = selection.ready_targets;
            tracing::info!(targets = ?self.targets, "the drain's targets changed");
            workers.broadcast(DrainCommand::SetTargets(self.targets.clone()));
        }
        self.group_order.update(now, &self.targets, site, workers);
    }
}
