//! One drain, from the request until the node is safe to stop. [`stage`] has its states, and
//! [`transitions`] moves it between them.

mod conditions;
mod deadline;
mod progress;
mod rounds;
mod stage;
mod transitions;

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_admin_messages::{DrainOptions, DrainPhase, DrainProgress, TimeoutAction};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::DrainCommand;

use self::stage::{ClosePolicy, DrainKind, Stage};
use crate::bypass::Bypass;
use crate::group_order::GroupOrder;
use crate::site_view::SiteView;
use crate::stop_conditions::{BalancerCheck, StopConditions};
use crate::target_health::TargetHealth;
use crate::totals::DrainTotals;
use crate::workers::Workers;

/// For this long before it would close connections, a drain uses targets that only some client
/// packets reach, and the capacity that targets keep in reserve.
const PARTIAL_PATH_PERIOD: Duration = Duration::from_secs(5);

pub(crate) struct Drain {
    options: DrainOptions,
    kind: DrainKind,
    close_policy: ClosePolicy,
    stage: Stage,
    start_time: Instant,
    deadline: Instant,

    has_cut_off_clients: bool,
    keeps_registration: bool,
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
    group_order: GroupOrder,
    /// Set while a full drain has announced `Draining`.
    bypass: Option<Bypass>,
    /// How long each condition has been the first that kept the empty node from being safe to stop.
    wait_times: BTreeMap<&'static str, Duration>,
}

/// A period in which the targets' load leaves too little capacity.
#[derive(Clone, Copy)]
struct Shortage {
    start_time: Instant,
    /// The connections that had not moved at `start_time`.
    unmoved_count: u64,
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
            kind: options.limit.map_or(DrainKind::Full, DrainKind::Limited),
            close_policy: match options.on_timeout {
                TimeoutAction::Keep => ClosePolicy::Never,
                TimeoutAction::Close => ClosePolicy::AtDeadline,
            },
            stage: Stage::Connecting,
            start_time: now,
            deadline: now + Duration::from_millis(options.timeout_ms),
            pace_deadline: None,

            has_cut_off_clients: false,
            keeps_registration: false,
            initial_state: site.state(),
            targets: Vec::new(),
            next_selection: now,
            capacity_errors: Vec::new(),
            shortage: None,
            has_started_workers: false,

            poll_time: now,
            empty_round_count: 0,
            initial_totals: workers.sum_drains(),
            longest_pause: Duration::ZERO,
            has_pause_losses: false,
            stop_conditions: StopConditions::new(now, workers),
            balancer_check: BalancerCheck::default(),
            health: TargetHealth::new(workers),
            group_order: GroupOrder::default(),
            bypass: None,
            wait_times: BTreeMap::new(),
            options,
        }
    }

    /// Turns the drain into a shutdown that may use any target, and closes what is left at
    /// `deadline`.
    pub(crate) fn convert_to_shutdown(&mut self, deadline: Instant, balancer_deadline: Instant) {
        if !self.is_shutdown() {
            self.kind = DrainKind::Shutdown { balancer_deadline };
            self.stop_conditions.is_shutdown = true;
            self.close_policy = self.close_policy.max(ClosePolicy::AtDeadline);
            // The selection of targets reads the options.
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
        !matches!(self.kind, DrainKind::Limited(_))
    }

    pub(crate) fn is_shutdown(&self) -> bool {
        matches!(self.kind, DrainKind::Shutdown { .. })
    }

    /// Whether the drained node must stay in the directory's registry. The drain may still recall a
    /// group, and no process can register again while another node is silent.
    pub(crate) fn keeps_registration(&self) -> bool {
        self.keeps_registration
    }

    pub(crate) fn has_cut_off_clients(&self) -> bool {
        self.has_cut_off_clients
    }

    /// Whether overdue clients may come back, because no outage of the site explains their silence.
    pub(crate) fn allows_returns(&self, now: Instant) -> bool {
        now >= self.health.source_outage.full_recovery_time
    }

    pub(crate) fn phase(&self) -> DrainPhase {
        self.stage.get_phase()
    }

    fn is_closing(&self) -> bool {
        self.close_policy == ClosePolicy::Closing
    }

    /// Whether the drain may end with connections left on the node.
    fn may_give_up(&self) -> bool {
        self.close_policy == ClosePolicy::Never
    }

    /// Whether the drain empties the node, and the node can still return to service instead.
    fn is_refusable(&self) -> bool {
        self.kind == DrainKind::Full && !self.is_closing()
    }

    fn is_upgrade(&self, site: &SiteView) -> bool {
        (self.options.targets.iter()).any(|&id| site.is_upgrade_peer(id))
    }

    /// Changes the stage, and announces the member state that belongs to it.
    fn enter_stage(&mut self, stage: Stage, site: &mut SiteView) {
        if let Some(state) = stage.get_member_state(self.kind, self.initial_state) {
            site.set_state(state);
        }
        self.stage = stage;
    }

    /// Ends the drain, and returns the node to the state that it had before.
    fn refuse(
        &mut self,
        now: Instant,
        reasons: Vec<String>,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        self.fail(
            now,
            DrainPhase::Refused,
            reasons,
            self.initial_state,
            site,
            workers,
        );
    }

    /// Ends the drain in `phase`. A full drain leaves the node in `state`.
    fn fail(
        &mut self,
        now: Instant,
        phase: DrainPhase,
        reasons: Vec<String>,
        state: MemberState,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        if self.is_full() {
            site.set_state(state);
        }
        self.finish(now, phase, reasons, workers);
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
            wait_times = ?self.wait_times,
            "the drain has ended"
        );
        self.stage = Stage::Finished(Box::new(progress));
    }
}
