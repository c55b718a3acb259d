//! What a drain does at its deadline, and the pace that the deadline requires.

use std::time::Duration;

use quic_handoff_admin_messages::DrainPhase;
use quic_handoff_routing::MemberState;
use quic_handoff_types::Instant;
use quic_handoff_worker_messages::{ConnectionCommand, DrainCommand};

use super::stage::{ClosePolicy, Stage};
use super::{Drain, PARTIAL_PATH_PERIOD};
use crate::site_view::SiteView;
use crate::workers::Workers;

/// A drain that is more than [`MAX_PACE_LAG`] behind the pace that takes this long also uses targets
/// that are not preferred. It then still has time to end within the 10 s of P5.
const SLOWEST_PACE_DURATION: Duration = Duration::from_secs(5);
const MAX_PACE_LAG: Duration = Duration::from_secs(1);
/// The extra time that a drain gets to become safe to stop, after it closed connections or the
/// application last took their input.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

impl Drain {
    pub(super) fn handle_deadline(
        &mut self,
        now: Instant,
        unmet_condition: Option<&str>,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        let may_close = self.close_policy == ClosePolicy::AtDeadline && self.is_full();
        let has_started = matches!(self.stage, Stage::Moving { .. });
        if has_started && let Some(reason) = self.find_min_serving_nodes_error(site) {
            return self.refuse(now, vec![reason], site, workers);
        }
        if may_close && (has_started || self.is_shutdown() && self.phase() == DrainPhase::Starting)
        {
            if !has_started {
                self.start_round(now, site, workers);
            }
            let connection_count = workers.count_connections();
            tracing::warn!(
                connection_count,
                "closing the connections that no target took"
            );
            self.close_policy = ClosePolicy::Closing;
            self.deadline = compute_close_deadline(now, site);
            workers.broadcast(DrainCommand::Cancel);
            workers.broadcast(ConnectionCommand::CloseAll);
            return;
        }
        let (state, mut reasons) = match self.stage {
            Stage::Moving { .. } => (
                self.select_state_after_failure(site),
                self.describe_remaining(now, workers),
            ),
            // The peers would count a node that exits in any other state as crashed.
            Stage::Emptied if self.is_shutdown() => {
                self.has_cut_off_clients = self.is_needed_by_balancer(site);
                let reasons = Vec::from_iter(unmet_condition.map(str::to_owned));
                (MemberState::Drained, reasons)
            }
            Stage::Emptied => (
                self.select_state_after_failure(site),
                Vec::from_iter(unmet_condition.map(str::to_owned)),
            ),
            _ => (
                self.initial_state,
                vec!["the other nodes had not answered yet".to_owned()],
            ),
        };
        reasons.extend(site.describe_dependent_link());
        if self.has_unroutable_unconfirmed_client(now, site, workers) {
            reasons.extend(self.health.find_unreached_hash_target(site).map(|id| {
                format!("unconfirmed clients would depend on node {id}, which client packets do not reach; repair or cordon it")
            }));
        }
        reasons.insert(
            0,
            format!(
                "the drain did not finish within {:?}",
                now - self.start_time
            ),
        );
        self.fail(now, DrainPhase::TimedOut, reasons, state, site, workers);
    }

    /// The state after a drain that has failed halfway. New clients need some node.
    pub(super) fn select_state_after_failure(&self, site: &SiteView) -> MemberState {
        match self.is_shutdown() || site.has_peer_in_state(MemberState::Serving) {
            true => MemberState::Cordoned,
            false => self.initial_state,
        }
    }

    fn describe_remaining(&self, now: Instant, workers: &Workers) -> Vec<String> {
        let refusals = self.get_progress(now, workers).refusals;
        let refusals = refusals.iter().map(|(reason, count)| {
            format!("{count} handoffs were refused with the reason `{reason}`")
        });
        let summary = format!("{} connections have not moved", self.count_unmoved(workers));
        [summary]
            .into_iter()
            .chain(refusals)
            .chain(self.health.describe_partial_failures())
            .chain(self.capacity_errors.clone())
            .collect()
    }

    /// When a drain that is only slowed by its configuration must have moved everything. The rest of
    /// its time is for confirmations, recalls and the routing lag.
    pub(super) fn compute_pace_deadline(&self) -> Instant {
        self.deadline - PARTIAL_PATH_PERIOD.min((self.deadline - self.start_time) / 2)
    }

    /// A shutdown can change the deadline of a drain in progress.
    pub(super) fn update_pace_deadline(&mut self, workers: &mut Workers) {
        let deadline = self.compute_pace_deadline();
        if self.pace_deadline.replace(deadline) != Some(deadline) {
            workers.broadcast(DrainCommand::SetPaceDeadline(deadline));
        }
    }

    pub(super) fn is_behind_pace(&self, now: Instant, site: &SiteView, workers: &Workers) -> bool {
        let moved_count = self.count_departures(workers) as f64;
        let fraction = moved_count / (moved_count + self.count_unmoved(workers) as f64).max(1.0);
        let duration = SLOWEST_PACE_DURATION.max(
            (site.lifecycle.get_policy().min_duration)
                .min(self.compute_pace_deadline() - self.start_time),
        );
        now - self.start_time > MAX_PACE_LAG + duration.mul_f64(fraction)
    }
}

pub(super) fn compute_close_deadline(progress_time: Instant, site: &SiteView) -> Instant {
    progress_time + CLOSE_TIMEOUT + site.lifecycle.get_policy().balancer_quiet_period
}
