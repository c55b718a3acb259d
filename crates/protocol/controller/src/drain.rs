//! One drain, from the request until the node is safe to stop.

use std::time::Duration;

use quic_handoff_admin_messages::{DrainOptions, DrainPhase, DrainProgress, TimeoutAction};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Cost, Instant, ServerId, timing};
use quic_handoff_worker_messages::{ConnectionCommand, DrainCommand};

use crate::bypass::Bypass;
use crate::group_order::GroupOrder;
use crate::losses::{ASSUMED_IDLE_TIMEOUT, may_time_out};
use crate::overload_recall::OverloadRecall;
use crate::selection::{Selection, select_targets};
use crate::site_view::SiteView;
use crate::stop_conditions::{BalancerCheck, StopConditions};
use crate::survivor_reports::fix_drained_id_limit;
use crate::target_health::TargetHealth;
use crate::totals::DrainTotals;
use crate::workers::{Workers, count_connections};

/// How long the start waits for the remaining links, once those that are ready have enough room.
const SLOW_LINK_TIMEOUT: Duration = Duration::from_millis(50);
/// How long a drain that would leave too few nodes waits for simultaneous drains to withdraw.
const WITHDRAWAL_TIMEOUT: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(5);
/// How long a drain waits before it is refused for the load of its targets, which may be a burst.
const LOAD_TIMEOUT: Duration = timing::LOAD_WINDOW.saturating_mul(2);
/// How long a drain in progress waits for its targets' load to fall, unless it moves a quarter of
/// the rest. Meanwhile the node takes no new clients, which adds to that load.
const SHORTAGE_TIMEOUT: Duration = LOAD_TIMEOUT.saturating_mul(4);
/// The interval at which targets are chosen again while connections move.
const SELECTION_INTERVAL: Duration = Duration::from_millis(10);
/// The shortest interval between the starts of two rounds.
const ROUND_INTERVAL: Duration = Duration::from_millis(250);
/// A drain that is more than [`MAX_PACE_LAG`] behind the pace that takes this long also uses targets
/// that are not preferred. It then still has time to end within the 10 s of P5.
const SLOWEST_PACE_DURATION: Duration = Duration::from_secs(5);
const MAX_PACE_LAG: Duration = Duration::from_secs(1);
/// For this long before it would close connections, a drain uses targets that only some client
/// packets reach, and the capacity that targets keep in reserve.
const PARTIAL_PATH_PERIOD: Duration = Duration::from_secs(5);
/// How long after its last commit a drain waits for unconfirmed clients, if client packets may not
/// reach some target. A client that has tried that target answers only at its next probe timeout.
const UNCONFIRMED_CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The extra time that a drain gets to become safe to stop, after it closed connections or the
/// application last took their input.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);
/// Any more time between two decisions is a pause of the process.
const MAX_POLL_INTERVAL: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(2);
/// This long before its deadline, a shutdown leaves the directory's registry whatever else it waits
/// for. A process that exits in the registry blocks joins until its death is proven.
const DEPARTURE_PERIOD: Duration = Duration::from_secs(1);
/// While a balancer uses the node, a shutdown's deadline stays this far ahead. That outlasts a false
/// alarm about the other nodes.
const BALANCER_EXTENSION: Duration = Duration::from_secs(3);

pub(crate) struct Drain {
    options: DrainOptions,
    stage: Stage,
    start_time: Instant,
    deadline: Instant,
    /// Set for a shutdown, which nothing refuses: until when the empty node forwards for a balancer that still uses it.
    balancer_deadline: Option<Instant>,
    has_cut_off_clients: bool,
    /// The latest [`DrainCommand::SetPaceDeadline`].
    pace_deadline: Option<Instant>,
    /// The state to return to after a refusal.
    initial_state: MemberState,
    targets: Vec<ServerId>,
    next_selection: Instant,
    /// Why the latest selection lacks room, if it does.
    capacity_errors: Vec<String>,
    shortage: Option<Shortage>,
    /// Whether the workers have got a [`DrainCommand::Start`], which a deferred shutdown may have.
    has_started_workers: bool,
    /// Whether the deadline has passed, so that the remaining connections are closed.
    is_closing: bool,
    /// The previous call of [`Self::handle_timeout`].
    poll_time: Instant,
    /// The consecutive rounds in which nothing fitted a worker's share of the limit.
    empty_round_count: usize,
    initial_totals: DrainTotals,
    /// The longest pause of this process while it had connections.
    longest_pause: Duration,
    /// Whether a pause may have ended connections before they moved.
    has_pause_losses: bool,
    stop_conditions: StopConditions,
    balancer_check: BalancerCheck,
    health: TargetHealth,
    overload_recall: OverloadRecall,
    group_order: GroupOrder,
    /// Set while a full drain has announced `Draining`.
    bypass: Option<Bypass>,
}

/// A period in which the targets' load leaves too little capacity.
#[derive(Clone, Copy)]
struct Shortage {
    start_time: Instant,
    /// The connections that had not moved at `start_time`.
    unmoved_count: u64,
}

enum Stage {
    /// Waits for fresh statuses and for links.
    Connecting,
    /// Has announced `Draining`, and waits to learn which nodes announced it at the same time.
    Confirming {
        announcement_time: Instant,
    },
    /// A later round retries the connections that the workers gave up on in an earlier one.
    Moving {
        round_start: Instant,
    },
    /// A shutdown that serves again, because no other node serves, or as the target
    /// of simultaneous shutdowns.
    Deferred,
    /// Has announced `Drained`.
    Emptied,
    /// Is empty but serves again, because every other node is silent and clients need one.
    LastNode,
    Finished(Box<DrainProgress>),
}

impl Drain {
    pub(crate) fn start(
        now: Instant,
        options: DrainOptions,
        site: &mut SiteView,
        workers: &mut Workers,
    ) -> Self {
        tracing::info!(?options, "starting a drain");
        site.forget_target_checks();
        workers.require_statuses(now);
        Self {
            stage: Stage::Connecting,
            start_time: now,
            deadline: now + Duration::from_millis(options.timeout_ms),
            pace_deadline: None,
            balancer_deadline: None,
            has_cut_off_clients: false,
            initial_state: site.state(),
            targets: Vec::new(),
            next_selection: now,
            capacity_errors: Vec::new(),
            shortage: None,
            has_started_workers: false,
            is_closing: false,
            poll_time: now,
            empty_round_count: 0,
            initial_totals: workers.sum_drains(),
            longest_pause: Duration::ZERO,
            has_pause_losses: false,
            stop_conditions: StopConditions::new(now, workers),
            balancer_check: BalancerCheck::default(),
            health: TargetHealth::default(),
            overload_recall: OverloadRecall::default(),
            group_order: GroupOrder::default(),
            bypass: None,
            options,
        }
    }

    /// Turns the drain into a shutdown that may use any target, and closes what is left at
    /// `deadline`.
    pub(crate) fn force_shutdown(&mut self, deadline: Instant, balancer_deadline: Instant) {
        if !self.is_forced() {
            self.balancer_deadline = Some(balancer_deadline);
            self.stop_conditions.is_shutdown = true;
            self.options.on_timeout = TimeoutAction::Close;
            self.options.targets.clear();
            self.deadline = deadline;
        }
    }

    pub(crate) fn cancel(&mut self, now: Instant, workers: &mut Workers) {
        if !self.phase().is_finished() {
            self.finish(
                now,
                DrainPhase::Cancelled,
                vec!["the drain was cancelled".into()],
                workers,
            );
        }
    }

    /// Whether the drain empties the node, rather than moving a limited number of connections.
    pub(crate) fn is_full(&self) -> bool {
        self.options.limit.is_none()
    }

    pub(crate) fn is_forced(&self) -> bool {
        self.balancer_deadline.is_some()
    }

    pub(crate) fn has_cut_off_clients(&self) -> bool {
        self.has_cut_off_clients
    }

    pub(crate) fn phase(&self) -> DrainPhase {
        match &self.stage {
            Stage::Connecting | Stage::Confirming { .. } | Stage::Deferred => DrainPhase::Starting,
            Stage::Moving { .. } => DrainPhase::Moving,
            Stage::Emptied | Stage::LastNode => DrainPhase::WaitingForRouters,
            Stage::Finished(progress) => progress.phase,
        }
    }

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
            options: (!self.is_forced()).then(|| self.options.clone().into()),
        }
    }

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
        site.paths.allows_partial = self.options.on_timeout == TimeoutAction::Close
            && now + PARTIAL_PATH_PERIOD >= self.deadline;
        if site.paths.allows_partial
            || self.is_upgrade(site)
            || self.options.on_timeout == TimeoutAction::Close && site.iter_peers().count() == 1
        {
            site.paths.allow_loss();
        }
        if self.has_started_workers {
            self.health.update(now, &self.targets, site, workers);
            // A connection that came back to a node that closes the rest would end.
            if !self.is_closing && self.phase() != DrainPhase::Starting {
                if !self.health.uses_reserve {
                    self.overload_recall
                        .recall_from_overloaded(now, site, workers);
                }
                if workers.have_started_drain()
                    && workers.are_settled()
                    && self.count_unmoved(workers) == 0
                {
                    (self.health).recall_from_unconfirmed_targets(now, &self.targets, workers);
                }
            }
        }
        if matches!(self.stage, Stage::Emptied)
            && (workers.has_pending_recalls()
                || self.is_needed_as_relay(site)
                || self.has_unreached_hash_target(site))
        {
            site.set_state(MemberState::Draining);
            self.stage = Stage::Moving { round_start: now };
        }
        let unmet_condition = (self.stop_conditions).poll_unmet_condition(now, site, workers);
        let unmet_target_condition = self.poll_unmet_target_condition(now, site, workers);
        let unmet_condition = unmet_condition.or(unmet_target_condition);
        if let Some(deadline) = self.balancer_deadline
            && self.is_needed_by_balancer(site)
        {
            self.deadline = self.deadline.max(deadline.min(now + BALANCER_EXTENSION));
        }
        match self.stage {
            Stage::Connecting => self.advance_connecting(now, site, workers),
            Stage::Confirming { announcement_time } => {
                self.advance_confirming(now, announcement_time, site, workers)
            }
            Stage::Moving { .. }
                if self.needs_balancer_check(site)
                    && let Err(reason) =
                        (self.balancer_check).poll_ingress(now, site, workers, &self.health) =>
            {
                site.set_state(self.initial_state);
                self.finish(now, DrainPhase::Refused, vec![reason], workers);
            }
            Stage::Moving { round_start } => {
                let are_targets_usable = unmet_target_condition.is_none();
                self.advance_moving(now, round_start, are_targets_usable, site, workers)
            }
            Stage::Emptied if self.is_last_node(site) => {
                site.set_state(self.initial_state);
                self.stage = Stage::LastNode;
            }
            Stage::Emptied => self.advance_emptied(now, unmet_condition.is_none(), site, workers),
            Stage::LastNode if !self.is_last_node(site) => {
                site.set_state(MemberState::Draining);
                // The workers of a closing drain have ended theirs, and another would reset their reports.
                match self.is_closing {
                    true => self.stage = Stage::Moving { round_start: now },
                    false => self.start_round(now, workers),
                }
            }
            Stage::LastNode if !self.health.may_target_return() => {
                let reasons = Vec::from_iter(site.check_serving_nodes().err());
                self.finish(now, DrainPhase::Refused, reasons, workers);
            }
            Stage::Deferred
                if site.has_capacity_for_drains(workers.count_connections())
                    || site.has_peer_in_state(MemberState::Serving)
                        && !site.has_peer_in_state(MemberState::Draining) =>
            {
                self.stage = Stage::Connecting
            }
            Stage::Deferred | Stage::LastNode | Stage::Finished(_) => {}
        }
        if let Some(time) = workers
            .get_last_input_progress()
            .filter(|_| self.is_closing)
        {
            self.deadline = self.deadline.max(compute_close_deadline(time, site));
        }
        let interval = now - std::mem::replace(&mut self.poll_time, now);
        if self.is_closing {
            // The application could take no input while the process was paused.
            self.deadline += interval.saturating_sub(MAX_POLL_INTERVAL);
        }
        if now >= self.deadline && !self.phase().is_finished() {
            self.handle_deadline(now, unmet_condition, site, workers);
        }
    }

    /// Why the targets are not yet known to serve the moved connections without this node.
    fn poll_unmet_target_condition(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &Workers,
    ) -> Option<&'static str> {
        let mut min_start_time = None;
        if self.count_unmoved(workers) == 0 {
            min_start_time =
                (workers.get_last_commit()).max(self.stop_conditions.get_acknowledgement_time());
        }
        let are_reached = (self.health).poll_paths(now, min_start_time.unwrap_or_default(), site);
        // The measurement overlaps the tunnel's quiet period.
        let is_ending = match self.is_full() {
            true => self.stop_conditions.get_acknowledgement_time().is_some(),
            false => self.count_unmoved(workers) == 0,
        };
        let is_loss_unknown = is_ending && !self.health.poll_loss_checks(site);
        let are_hash_targets_checked = !self.depends_on_hash_targets(site)
            || (site.paths).poll_hash_targets(now, site.server_id, site.membership.table());
        if self.health.has_absent_target() {
            Some("a target has stopped answering")
        } else if !are_hash_targets_checked {
            Some("client packets may not reach every serving node")
        } else {
            (!are_reached || is_loss_unknown).then_some("client packets may not reach a target")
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
        if !reasons.is_empty() && !self.is_forced() {
            // Workers report at different times, so a group that moves between two can count twice.
            let may_be_transient = selection.plan.missing != Cost::default()
                || workers.statuses().any(|it| it.groups.count > 0);
            if !may_be_transient || now - self.start_time >= LOAD_TIMEOUT {
                self.finish(now, DrainPhase::Refused, reasons, workers);
            }
        } else if self.is_full() {
            site.set_state(MemberState::Draining);
            let times = (now, self.compute_pace_deadline());
            self.group_order = GroupOrder::start(times, &self.targets, site, workers);
            self.bypass = Some(Bypass::default());
            self.balancer_check.start(now, workers);
            let duration = site.routing_lag.compute_drain_duration();
            workers.broadcast(DrainCommand::SetDuration(duration));
            self.stage = Stage::Confirming {
                announcement_time: now,
            };
        } else {
            self.start_round(now, workers);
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
        if self.is_forced() {
            return self.start_round(now, workers);
        }
        if site.membership.count_serving_acknowledgers() < site.policy.min_serving_nodes
            && !site.membership.is_state_applied_by_nodes()
        {
            return site.membership.widen_announcement();
        }
        let check_load = |()| match self.options.on_timeout {
            TimeoutAction::Keep => site.check_load_of_drains(workers.count_connections()),
            TimeoutAction::Close => Ok(()),
        };
        match site.check_serving_nodes().and_then(check_load) {
            Ok(()) => self.start_round(now, workers),
            Err(_)
                if site.has_draining_successor()
                    && now - announcement_time < WITHDRAWAL_TIMEOUT => {}
            Err(reason) => {
                site.set_state(self.initial_state);
                self.finish(now, DrainPhase::Refused, vec![reason], workers);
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
            if self.has_unroutable_unconfirmed_client(now, site, workers)
                || self.is_needed_as_relay(site)
            {
                return site.membership.set_bypassed(false);
            }
            fix_drained_id_limit(&mut site.membership, workers);
            site.set_state(MemberState::Drained);
            site.keeps_registration = site.capabilities.uses_groups && !self.is_closing;
            self.stage = Stage::Emptied;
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
                self.start_workers(now, workers);
            } else {
                self.finish(now, DrainPhase::LimitReached, Vec::new(), workers);
            }
        } else if self.is_closing {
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
            if self.is_forced() && site.is_only_node() {
                tracing::warn!("the site has no other node; `upgrade` would keep the connections");
                self.deadline = now;
            } else if self.is_forced()
                && (is_last || site.is_needed_as_target(workers.count_connections()))
            {
                tracing::warn!(
                    "too few nodes are serving, so this one serves until a peer returns"
                );
                workers.broadcast(DrainCommand::Pause);
                site.set_state(MemberState::Serving);
                self.stage = Stage::Deferred;
            } else if self.health.has_excluded_target() && !self.capacity_errors.is_empty() {
                self.retry_failed_targets(now, site, workers);
            } else if self.options.on_timeout == TimeoutAction::Keep
                && self
                    .shortage
                    .is_some_and(|it| now - it.start_time >= SHORTAGE_TIMEOUT)
                && workers.are_settled()
            {
                site.set_state(self.initial_state);
                let reasons = self.capacity_errors.clone();
                self.finish(now, DrainPhase::Refused, reasons, workers);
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
                self.start_round(now, workers);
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
        if site.keeps_registration && result.is_ok() {
            // The conditions include the departure from the registry only once that has started.
            let is_exit_near = self.is_forced() && now + DEPARTURE_PERIOD >= self.deadline;
            site.keeps_registration = !is_safe && !is_exit_near;
            return;
        }
        match result {
            Ok(_) if is_safe && workers.has_applied_group_site() => {
                self.finish(now, DrainPhase::SafeToStop, Vec::new(), workers)
            }
            Ok(_) => {}
            Err(reason) => {
                site.set_state(self.initial_state);
                self.finish(now, DrainPhase::Refused, vec![reason], workers);
            }
        }
    }

    /// A shutdown cannot be refused, and an upgrade in place keeps the machine's service address.
    fn needs_balancer_check(&self, site: &SiteView) -> bool {
        self.is_full() && !self.is_forced() && !self.is_closing && !self.is_upgrade(site)
    }

    /// An unconfirmed client still uses this node's IDs. Once the node is drained, those are hashed to
    /// every serving node, also to one that gets no client packets.
    fn has_unroutable_unconfirmed_client(
        &self,
        now: Instant,
        site: &SiteView,
        workers: &Workers,
    ) -> bool {
        let wait_end = workers.get_last_commit().unwrap_or_default() + UNCONFIRMED_CLIENT_TIMEOUT;
        !self.is_closing
            && self.health.has_unconfirmed_client(workers)
            && (now < wait_end && !site.paths.list_in_doubt().is_empty()
                || site
                    .paths
                    .find_unreached_hash_target(&site.membership)
                    .is_some())
    }

    fn is_upgrade(&self, site: &SiteView) -> bool {
        (self.options.targets.iter()).any(|&id| site.is_upgrade_peer(id))
    }

    /// Whether silent clients will return with this node's IDs after it has stopped.
    fn depends_on_hash_targets(&self, site: &SiteView) -> bool {
        self.is_full()
            && !self.is_closing
            && !self.is_upgrade(site)
            && self.health.has_silent_client()
    }

    fn has_unreached_hash_target(&self, site: &SiteView) -> bool {
        self.depends_on_hash_targets(site)
            && (site.paths.find_unreached_hash_target(&site.membership)).is_some()
    }

    /// Whether a balancer still sends this empty node packets that it could send to another machine.
    fn is_needed_by_balancer(&self, site: &SiteView) -> bool {
        matches!(self.stage, Stage::Emptied)
            && self.stop_conditions.has_balancer_traffic
            && site.has_peer_in_state(MemberState::Serving)
            && (site.membership.table().get_upgrade_peer(site.server_id)).is_none()
    }

    /// Members pass no client packets through a drained node.
    fn is_needed_as_relay(&self, site: &SiteView) -> bool {
        !self.is_closing && site.membership.find_dependent_link().is_some()
    }

    fn is_last_node(&self, site: &SiteView) -> bool {
        !self.is_forced()
            && site.policy.min_serving_nodes > 0
            && (site.iter_peers()).all(|(_, node)| node.state == MemberState::Drained)
    }

    /// Why too few nodes would now remain, if the drain can still be refused for that.
    fn find_min_serving_nodes_error(&self, site: &SiteView) -> Option<String> {
        let can_refuse = self.is_full() && !self.is_forced() && !self.is_closing;
        site.check_serving_nodes().err().filter(|_| can_refuse)
    }

    /// The state after a drain that has failed halfway. New clients need some node.
    fn select_state_after_failure(&self, site: &SiteView) -> MemberState {
        match self.is_forced() || site.has_peer_in_state(MemberState::Serving) {
            true => MemberState::Cordoned,
            false => self.initial_state,
        }
    }

    /// Gives the failed targets another attempt, because the others lack capacity. A drain that
    /// may close connections keeps trying until its deadline.
    fn retry_failed_targets(&mut self, now: Instant, site: &mut SiteView, workers: &mut Workers) {
        if !workers.are_settled() {
            return;
        }
        let may_give_up = self.options.on_timeout == TimeoutAction::Keep;
        if may_give_up && !self.health.has_attempts_left() {
            if self.is_full() {
                site.set_state(match self.get_progress(now, workers).moved {
                    0 => self.initial_state,
                    _ => self.select_state_after_failure(site),
                });
            }
            let reasons = self.capacity_errors.clone();
            self.finish(now, DrainPhase::Refused, reasons, workers);
        } else if self.health.readmit_targets(now) {
            self.next_selection = now;
            self.update_targets(now, site, workers);
            self.start_round(now, workers);
        }
    }

    fn handle_deadline(
        &mut self,
        now: Instant,
        unmet_condition: Option<&str>,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        let may_close =
            self.options.on_timeout == TimeoutAction::Close && self.is_full() && !self.is_closing;
        let has_started = matches!(self.stage, Stage::Moving { .. });
        if has_started && let Some(reason) = self.find_min_serving_nodes_error(site) {
            site.set_state(self.initial_state);
            return self.finish(now, DrainPhase::Refused, vec![reason], workers);
        }
        if may_close && (has_started || self.is_forced() && self.phase() == DrainPhase::Starting) {
            if !has_started {
                site.set_state(MemberState::Draining);
                self.start_round(now, workers);
            }
            let connection_count = workers.count_connections();
            tracing::warn!(
                connection_count,
                "closing the connections that no target took"
            );
            self.is_closing = true;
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
            Stage::Emptied if self.is_forced() => {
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
            reasons.extend(site.paths.find_unreached_hash_target(&site.membership).map(|id| {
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
        if self.is_full() {
            site.set_state(state);
        }
        self.finish(now, DrainPhase::TimedOut, reasons, workers);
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
    fn compute_pace_deadline(&self) -> Instant {
        self.deadline - PARTIAL_PATH_PERIOD.min((self.deadline - self.start_time) / 2)
    }

    /// A shutdown can change the deadline of a drain in progress.
    fn update_pace_deadline(&mut self, workers: &mut Workers) {
        let deadline = self.compute_pace_deadline();
        if self.pace_deadline.replace(deadline) != Some(deadline) {
            workers.broadcast(DrainCommand::SetPaceDeadline(deadline));
        }
    }

    fn is_behind_pace(&self, now: Instant, site: &SiteView, workers: &Workers) -> bool {
        let moved_count = self.count_departures(workers) as f64;
        let fraction = moved_count / (moved_count + self.count_unmoved(workers) as f64).max(1.0);
        let duration = SLOWEST_PACE_DURATION
            .max((site.policy.min_duration).min(self.compute_pace_deadline() - self.start_time));
        now - self.start_time > MAX_PACE_LAG + duration.mul_f64(fraction)
    }

    fn count_departures(&self, workers: &Workers) -> u64 {
        let initial = &self.initial_totals;
        (workers.count_departures() + initial.returned_count)
            .saturating_sub(initial.moved_count + initial.lost_count + workers.count_returns())
    }

    fn count_unmoved(&self, workers: &Workers) -> u64 {
        let departure_count = self.count_departures(workers);
        let limit = self
            .options
            .limit
            .map_or(u64::MAX, |limit| limit.saturating_sub(departure_count));
        workers.count_connections().min(limit)
    }

    fn select_targets(&self, now: Instant, site: &mut SiteView, workers: &Workers) -> Selection {
        let counts = (self.count_unmoved(workers), workers.find_max_group_size());
        let selection = select_targets(
            site,
            now,
            counts,
            &self.options,
            &self.targets,
            &self.health,
        );
        // A lossy link loses fewer connections than closing them does.
        if self.options.on_timeout == TimeoutAction::Close
            && !selection.plan.reasons.is_empty()
            && selection.plan.targets.is_empty()
            && site.paths.has_lossy_node()
        {
            tracing::warn!("the other targets lack room, so the drain uses those with lossy links");
            site.paths.allow_loss();
            return self.select_targets(now, site, workers);
        }
        selection
    }

    fn update_targets(&mut self, now: Instant, site: &mut SiteView, workers: &mut Workers) {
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
        if site.paths.allows_partial
            && self.is_full()
            && !self.health.uses_reserve
            && (self.count_unmoved(workers) > 0 || workers.find_max_group_size().is_some())
            && (!self.capacity_errors.is_empty() || self.is_behind_pace(now, site, workers))
        {
            tracing::warn!("the deadline is near, so the targets are asked for their reserve");
            self.health.uses_reserve = true;
            workers.broadcast(DrainCommand::SetNeedsReserve(true));
        }
        (self.health).set_backoffs(|id| self.overload_recall.is_in_backoff(now, id));
        let selection = self.select_targets(now, site, workers);
        self.capacity_errors = selection.plan.reasons;
        let unmoved_count = selection.plan.connections;
        let shortage = self
            .shortage
            .filter(|it| 4 * unmoved_count > 3 * it.unmoved_count);
        let has_shortage = selection.plan.missing != Cost::default()
            || !self.capacity_errors.is_empty() && self.overload_recall.has_overloaded_backoff(now);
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

    fn start_round(&mut self, now: Instant, workers: &mut Workers) {
        self.empty_round_count = 0;
        self.start_workers(now, workers);
    }

    /// A limit is shared out in proportion to the workers' connections. Groups can exceed those
    /// shares, so after an empty round each worker in turn gets the whole limit.
    fn start_workers(&mut self, now: Instant, workers: &mut Workers) {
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
            let limit = self.options.limit.map(|_| share as usize);
            workers.send(
                worker_index,
                DrainCommand::Start {
                    targets: self.targets.clone(),
                    limit,
                },
            );
        }
        self.has_started_workers = true;
        self.stage = Stage::Moving { round_start: now };
    }

    fn finish(
        &mut self,
        now: Instant,
        phase: DrainPhase,
        reasons: Vec<String>,
        workers: &mut Workers,
    ) {
        if self.has_started_workers {
            workers.broadcast(DrainCommand::Cancel);
        }
        self.group_order.release(workers);
        if self.health.uses_reserve {
            workers.broadcast(DrainCommand::SetNeedsReserve(false));
        }
        let mut progress = DrainProgress {
            phase,
            reasons,
            options: None,
            ..self.get_progress(now, workers)
        };
        progress.safe_to_stop_ms = (phase == DrainPhase::SafeToStop).then_some(progress.elapsed_ms);
        tracing::info!(
            ?phase,
            moved = progress.moved,
            confirmed = progress.confirmed,
            unrecovered = progress.unrecovered,
            failed_targets = ?progress.failed_targets,
            remaining = progress.remaining,
            lost = progress.lost,
            lost_groups = progress.lost_groups,
            has_unknown_losses = progress.has_unknown_losses,
            closed = progress.closed,
            elapsed_ms = progress.elapsed_ms,
            max_freeze_ms = progress.max_freeze_ms,
            reasons = ?progress.reasons,
            "the drain has ended"
        );
        self.stage = Stage::Finished(Box::new(progress));
    }
}

fn compute_close_deadline(progress_time: Instant, site: &SiteView) -> Instant {
    progress_time + CLOSE_TIMEOUT + site.policy.balancer_quiet_period
}
