//! When a drain leaves each of its stages.

use std::time::Duration;

use quic_handoff_admin_messages::DrainPhase;
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Cost, Instant, timing};
use quic_handoff_worker_messages::{ConnectionCommand, DrainCommand};

use super::deadline::compute_close_deadline;
use super::stage::{DrainKind, Stage};
use super::{Drain, PARTIAL_PATH_PERIOD};
use crate::bypass::Bypass;
use crate::group_order::GroupOrder;
use crate::site_view::SiteView;
use crate::survivor_reports::fix_drained_id_limit;
use crate::workers::Workers;

/// How long the start waits for the remaining links, once those that are ready have enough room.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_millis(50);
/// How long a drain that would leave too few nodes waits for simultaneous drains to withdraw.
const WITHDRAWAL_TIMEOUT: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(5);
/// How long a drain waits before it is refused for the load of its targets, which may be a burst.
const LOAD_TIMEOUT: Duration = timing::LOAD_WINDOW.saturating_mul(2);
/// How long a drain in progress waits for its targets' load to fall, unless it moves a quarter of
/// the rest. Meanwhile the node takes no new clients, which adds to that load.
const SHORTAGE_TIMEOUT: Duration = LOAD_TIMEOUT.saturating_mul(4);
/// The shortest interval between the starts of two rounds.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// Any more time between two decisions is a pause of the process.
const MAX_POLL_INTERVAL: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(2);
/// This long before its deadline, a shutdown leaves the directory's registry whatever else it waits
/// for. A process that exits in the registry blocks joins until its death is proven.
const DEPARTURE_PERIOD: Duration = Duration::from_secs(1);
/// While a balancer uses the node, a shutdown's deadline stays this far ahead. That outlasts a false
/// alarm about the other nodes.
const BALANCER_EXTENSION: Duration = Duration::from_secs(3);

impl Drain {
    pub(crate) fn handle_timeout(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        if self.phase().is_finished() {
            return;
        }
        self.longest_pause = site.pauses.longest_duration;
        self.has_pause_losses = site.pauses.may_have_closed_connections;
        let (may_close, baseline) = (!self.may_give_up(), &mut self.health.baseline);
        baseline.accepts_partial = may_close && now + PARTIAL_PATH_PERIOD >= self.deadline;
        baseline.accepts_loss |=
            baseline.accepts_partial || may_close && site.iter_peers().count() == 1;
        if self.has_started_workers {
            // A connection that came back to a node that closes the rest would end.
            let may_relieve = !self.is_closing() && self.phase() != DrainPhase::Starting;
            let conditions = (may_relieve, self.count_unmoved(workers) == 0);
            (self.health).update(now, &self.targets, conditions, site, workers);
        }
        if matches!(self.stage, Stage::Emptied)
            && (workers.has_pending_recalls()
                || self.is_needed_as_relay(site)
                || self.has_unreached_hash_target(site))
        {
            self.enter_stage(Stage::Moving { round_start: now }, site);
        }
        let unmet_condition = (self.stop_conditions).poll_unmet_condition(now, site, workers);
        let unmet_target_condition = self.poll_unmet_target_condition(now, site, workers);
        let unmet_condition = unmet_condition.or(unmet_target_condition);
        if let (Stage::Emptied, Some(condition)) = (&self.stage, unmet_condition) {
            *self.wait_times.entry(condition).or_default() += now - self.poll_time;
        }
        if let DrainKind::Shutdown { balancer_deadline } = self.kind
            && self.is_needed_by_balancer(site)
        {
            self.deadline = self
                .deadline
                .max(balancer_deadline.min(now + BALANCER_EXTENSION));
        }
        match self.stage {
            Stage::Connecting => self.advance_connecting(now, site, workers),
            Stage::Confirming { announcement_time } => {
                self.advance_confirming(now, announcement_time, site, workers)
            }
            Stage::Moving { .. }
                if self.needs_balancer_check(site)
                    && let Err(reason) = (self.balancer_check).check_ingress(
                        now,
                        site,
                        workers,
                        &self.health,
                        None,
                    ) =>
            {
                self.refuse(now, vec![reason], site, workers);
            }
            Stage::Moving { round_start } => {
                let are_targets_usable = unmet_target_condition.is_none();
                self.advance_moving(now, round_start, are_targets_usable, site, workers)
            }
            Stage::Emptied if self.is_last_node(site) => {
                self.enter_stage(Stage::LastNode, site);
            }
            Stage::Emptied => self.advance_emptied(now, unmet_condition.is_none(), site, workers),
            Stage::LastNode if !self.is_last_node(site) => {
                // The workers of a closing drain have ended theirs, and another would reset their reports.
                match self.is_closing() {
                    true => self.enter_stage(Stage::Moving { round_start: now }, site),
                    false => self.start_round(now, site, workers),
                }
            }
            Stage::LastNode if !self.health.may_target_return() => {
                let reasons = Vec::from_iter(site.check_serving_nodes().err());
                self.refuse(now, reasons, site, workers);
            }
            Stage::Deferred
                if site.has_capacity_for_drains(workers.count_connections())
                    || site.has_peer_in_state(MemberState::Serving)
                        && !site.has_peer_in_state(MemberState::Draining) =>
            {
                self.enter_stage(Stage::Connecting, site)
            }
            Stage::Deferred | Stage::LastNode | Stage::Finished(_) => {}
        }
        if let Some(time) = workers
            .get_last_input_progress()
            .filter(|_| self.is_closing())
        {
            self.deadline = self.deadline.max(compute_close_deadline(time, site));
        }
        let interval = now - std::mem::replace(&mut self.poll_time, now);
        if self.is_closing() {
            // The application could take no input while the process was paused.
            self.deadline += interval.saturating_sub(MAX_POLL_INTERVAL);
        }
        if now >= self.deadline && !self.phase().is_finished() {
            self.handle_deadline(now, unmet_condition, site, workers);
        }
    }

    fn advance_connecting(&mut self, now: Instant, site: &mut SiteView, workers: &mut Workers) {
        // A dial carries the dependencies in the statuses.
        if workers.oldest_sample_time() < self.start_time {
            return;
        }
        let mut selection = self.select_targets(now, site, workers);
        let may_skip_slow_links =
            now - self.start_time >= SLOW_LINK_TIMEOUT && selection.is_sufficient();
        if !(selection.is_complete() || may_skip_slow_links) {
            return;
        }
        site.apply_policy(&self.options, &mut selection.plan);
        self.targets = selection.ready_targets;
        let reasons = selection.plan.reasons;
        if !reasons.is_empty() && !self.is_shutdown() {
            // Workers report at different times, so a group that moves between two can count twice.
            let may_be_transient = selection.plan.missing != Cost::default()
                || workers.statuses().any(|it| it.groups.count > 0);
            if !may_be_transient || now - self.start_time >= LOAD_TIMEOUT {
                self.refuse(now, reasons, site, workers);
            }
        } else if self.is_full() {
            self.enter_stage(
                Stage::Confirming {
                    announcement_time: now,
                },
                site,
            );
            let times = (now, self.compute_pace_deadline());
            self.group_order = GroupOrder::start(times, &self.targets, site, workers);
            self.bypass = Some(Bypass::default());
            self.balancer_check.start(now, workers);
            let duration = site.routing_lag.compute_drain_duration();
            workers.broadcast(DrainCommand::SetDuration(duration));
        } else {
            self.start_round(now, site, workers);
        }
    }

    /// An acknowledgement carries its sender's state. So of two nodes that announce a drain at the
    /// same instant, each sees the other before it counts the nodes that remain. Once enough
    /// serving nodes have answered, the drain waits for no slower one.
    fn advance_confirming(
        &mut self,
        now: Instant,
        announcement_time: Instant,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        if self.is_shutdown() {
            return self.start_round(now, site, workers);
        }
        if site.membership.count_serving_acknowledgers()
            < site.lifecycle.get_policy().min_serving_nodes
            && !site.membership.is_state_applied_by_nodes()
        {
            return site.membership.widen_announcement();
        }
        let check_load = |()| match self.may_give_up() {
            true => site.check_load_of_drains(workers.count_connections()),
            false => Ok(()),
        };
        match site.check_serving_nodes().and_then(check_load) {
            Ok(()) => self.start_round(now, site, workers),
            Err(_)
                if site.has_draining_successor()
                    && now - announcement_time < WITHDRAWAL_TIMEOUT => {}
            Err(reason) => {
                self.refuse(now, vec![reason], site, workers);
            }
        }
    }

    fn advance_moving(
        &mut self,
        now: Instant,
        round_start: Instant,
        are_targets_usable: bool,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        if !workers.have_started_drain() {
            return;
        }
        let is_round_finished = workers
            .statuses()
            .all(|status| status.drain.is_finished && status.confirmations.unsettled_count == 0);
        let is_round_empty = workers.statuses().all(|status| {
            let drain = &status.drain;
            drain.moved_count + drain.lost_count == 0 && drain.refused_counts.is_empty()
        });
        // Packets of ended connections start lookups until routers stop sending them here, so
        // the announcement must not wait for those.
        if self.is_full() && !workers.have_connections() && !workers.has_pending_recalls() {
            if self.is_needed_as_relay(site) || self.has_unreached_hash_target(site) {
                return site.membership.set_bypassed(false);
            }
            if self.has_unroutable_unconfirmed_client(now, site, workers) {
                // A new request would take the whole routing lag, and most late probes are answered soon.
                if now - workers.get_last_commit().unwrap_or_default() >= timing::MAX_STALL {
                    site.membership.set_bypassed(false);
                }
                return;
            }
            if !self.is_closing()
                && workers
                    .statuses()
                    .any(|it| it.replication.is_standby_needed)
            {
                return;
            }
            fix_drained_id_limit(&mut site.membership, workers);
            self.enter_stage(Stage::Emptied, site);
            self.keeps_registration = site.capabilities.uses_groups && !self.is_closing();
        } else if !self.is_full()
            && is_round_finished
            && !workers.has_pending_recalls()
            && are_targets_usable
            && (self.count_unmoved(workers) == 0 || is_round_empty)
        {
            if self.count_unmoved(workers) > 0
                && self.empty_round_count < workers.statuses().count()
            {
                self.empty_round_count += 1;
                self.start_workers(now, site, workers);
            } else {
                self.finish(now, DrainPhase::LimitReached, Vec::new(), workers);
            }
        } else if self.is_closing() {
            // A batch that was in flight at the deadline may have been aborted since.
            if workers.have_applied_commands() {
                workers.broadcast(ConnectionCommand::CloseAll);
            }
        } else {
            self.update_targets(now, site, workers);
            if let Some(bypass) = &mut self.bypass {
                bypass.update_request(now, workers.count_connections(), site);
            }
            // A cordoned node serves only for a peer's shutdown, which its state lets that peer see.
            let is_last = self.initial_state == MemberState::Serving
                && !site.has_peer_in_state(MemberState::Serving)
                && !site.has_peer_in_state(MemberState::Draining);
            if self.is_shutdown() && site.is_only_node() {
                tracing::warn!("the site has no other node; `upgrade` would keep the connections");
                self.deadline = now;
            } else if self.is_shutdown()
                && (is_last || site.is_needed_as_target(workers.count_connections()))
            {
                tracing::warn!(
                    "too few nodes are serving, so this one serves until a peer returns"
                );
                workers.broadcast(DrainCommand::Pause);
                self.enter_stage(Stage::Deferred, site);
            } else if self.health.has_excluded_target() && !self.capacity_errors.is_empty() {
                self.retry_failed_targets(now, site, workers);
            } else if self.may_give_up()
                && self
                    .shortage
                    .is_some_and(|it| now - it.start_time >= SHORTAGE_TIMEOUT)
                && workers.are_settled()
            {
                let reasons = self.capacity_errors.clone();
                self.refuse(now, reasons, site, workers);
            } else if is_round_finished
                // A group with a timer may have no member.
                && (self.count_unmoved(workers) > 0
                    || self.is_full() && workers.statuses().any(|it| it.groups.count > 0))
                && now - round_start >= ROUND_INTERVAL
            {
                // A preferred target may run a release that refuses every snapshot.
                if workers
                    .statuses()
                    .any(|status| !status.drain.refused_counts.is_empty())
                {
                    self.options.preferred_targets.clear();
                    self.health.readmit_unconfirmed_targets();
                }
                self.start_round(now, site, workers);
            }
        }
    }

    fn advance_emptied(
        &mut self,
        now: Instant,
        are_conditions_met: bool,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        let result = match self.needs_balancer_check(site) {
            true => (self.balancer_check).poll_result(now, site, workers, &self.health),
            false => Ok(true),
        };
        let is_safe = are_conditions_met && result == Ok(true);
        if self.keeps_registration && result.is_ok() {
            // The conditions include the departure from the registry only once that has started.
            let is_exit_near = self.is_shutdown() && now + DEPARTURE_PERIOD >= self.deadline;
            self.keeps_registration = !is_safe && !is_exit_near;
            return;
        }
        match result {
            Ok(_) if is_safe && workers.has_applied_group_site() => {
                self.finish(now, DrainPhase::SafeToStop, Vec::new(), workers)
            }
            Ok(_) => {}
            Err(reason) => {
                self.refuse(now, vec![reason], site, workers);
            }
        }
    }

    /// Refuses the drain, because a target has failed and the others lack capacity. One that would
    /// close the connections tries that target again until its deadline.
    fn retry_failed_targets(&mut self, now: Instant, site: &mut SiteView, workers: &mut Workers) {
        if !workers.are_settled() {
            return;
        }
        if self.may_give_up() {
            let state = match self.get_progress(now, workers).moved {
                0 => self.initial_state,
                _ => self.select_state_after_failure(site),
            };
            let reasons = self.capacity_errors.clone();
            self.fail(now, DrainPhase::Refused, reasons, state, site, workers);
        } else if self.health.readmit_targets(now, workers) {
            self.next_selection = now;
            self.update_targets(now, site, workers);
            self.start_round(now, site, workers);
        }
    }
}
