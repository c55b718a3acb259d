//! Decides when the queue's units move, and gets credit for them before any freeze.

use std::ops::Range;
use std::time::Duration;

use quic_handoff_locator::{get_first_position, select_worker};
use quic_handoff_peer::Peer;
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId, timing};
use rand::RngExt;

use super::drain::DrainRound;
use super::path::{Path, count_copy_bytes};
use super::placement::Targets;
use super::plan::{Loads, Plan, Purpose, compute_batch_cost};
use super::queue::{Class, MoveQueue, Rank};
use super::selection::{Selection, count_connections, delay_request, find_canary};
use crate::context::Context;
use crate::host::SourceHost;
use crate::message::Credit;
use crate::reason::MoveReason;
use crate::refusal::Refusal;

/// How often a waiting drain checks for links, paused targets and its timeouts.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// How far a drain that fell behind its pace can catch up in one burst.
const MAX_PACING_DEBT: Duration = Duration::from_millis(20);
const MAX_PACING_INTERVAL: Duration = Duration::from_secs(1);
/// The pause while client packets wait for the link, or are more work for the worker than that.
const CONGESTION_PAUSE: Duration = Duration::from_millis(1);
/// The pause after a target refuses credit.
const REFUSAL_PAUSE: Duration = Duration::from_millis(10);
/// Large snapshots overlap only while their total predicted time is below this.
const MAX_LARGE_BACKLOG: Duration = Duration::from_millis(10);
/// The most time between the starts of two large snapshots, while small ones wait too.
const MAX_LARGE_INTERVAL: Duration = Duration::from_millis(10);
/// The least time between the preparations of two connections. Calls of 150 ms then pause at most 1,000
/// of a worker's connections at once, and 15,000 take 2.3 s (`journal/prepare-freeze.md`).
const MIN_PREPARATION_INTERVAL: Duration = Duration::from_micros(150);
/// For that interval, this many snapshot bytes count as a connection.
const PREPARATION_BYTES: usize = 16 << 10;
/// The most requested batches that wait for one node's credit, or for their freeze.
const MAX_REQUESTED_PLAN_COUNT: usize = 16;
const MAX_RATE_PROBE_BYTES: usize = 1 << 20;
/// The units of a drain that have small snapshots.
const SMALL_RANKS: Range<Rank> = (Class::Prepared, 0)..(Class::PreparedLarge, 0);

#[derive(Default)]
pub(super) struct Scheduler {
    pub queue: MoveQueue,
    pub round: Option<DrainRound>,
    pub targets: Targets,
    plans: Vec<Plan>,
    /// When the drain's pace allows the next batch, and the time that it gives each unit.
    next_batch_at: Instant,
    pacing_interval: Duration,
    /// Until then only prepared units are planned, so that few are paused at once.
    next_preparation_at: Instant,
    /// Until then no large snapshot starts while small ones wait.
    next_large_at: Instant,
    /// When the slowest pace requires the next batch, however congested the worker, its link or the site is.
    latest_batch_at: Instant,
    /// The previous call of [`Self::plan_drain_batches`].
    planned_at: Instant,
    /// The last time that the drain got credit, or needed none.
    progress_at: Instant,
    check_at: Instant,
}

impl Scheduler {
    pub fn start_round(&mut self, now: Instant, limit: Option<usize>) {
        let round = DrainRound::new(self.round.take());
        self.end_round();
        *self = Self {
            queue: std::mem::take(&mut self.queue),
            plans: std::mem::take(&mut self.plans),
            round: Some(round),
            next_batch_at: now,
            latest_batch_at: now,
            planned_at: now,
            progress_at: now,
            ..Self::default()
        };
        (self.queue.drain_limit, self.queue.status) = (limit, Default::default());
    }

    /// Freezes nothing more for the drain, and keeps its counters.
    pub fn end_round(&mut self) {
        self.round = None;
        self.drop_drain_plans();
        self.queue.end_round();
    }

    /// The path to `server_id`. A new one starts at a random worker, so sources do not converge.
    pub fn get_path<H>(&mut self, context: &mut Context<'_, H>, server_id: ServerId) -> &mut Path {
        let random = &mut *context.random;
        (self.targets.paths.entry(server_id)).or_insert_with(|| Path::new(random.random()))
    }

    /// Whether every unit of the drain is refused or gone.
    pub fn is_round_finished(&self) -> bool {
        self.queue.count_drain_units() == 0
            && (self.round.as_ref()).is_none_or(|it| it.is_admitted() && !self.queue.needs_listing)
    }

    /// Whether units have requested credit and are not frozen yet.
    pub fn has_planned_units(&self) -> bool {
        self.plans.iter().any(|plan| !plan.keys.is_empty())
    }

    /// Whether the drain has units that are ready or planned.
    fn needs_credit(&self) -> bool {
        self.round.as_ref().is_some_and(DrainRound::is_admitted)
            && self.queue.list_ready(SMALL_RANKS.start..).next().is_some()
            || (self.plans.iter()).any(|it| !it.keys.is_empty() && !it.reason.is_directed())
    }

    pub fn next_timeout(&self) -> Instant {
        let plans = self.plans.iter().filter(|plan| plan.granted_at.is_none());
        plans
            .map(|plan| plan.deadline.min(plan.retry.due_at))
            .chain(self.needs_credit().then_some(self.check_at))
            .chain(self.round.as_ref().map(|it| it.next_timeout(&self.queue)))
            .fold(self.queue.next_timeout(), Instant::min)
    }

    /// Notes that the wait for credit is no sign of a failed target.
    pub fn record_progress(&mut self, now: Instant) {
        self.progress_at = now;
    }

    /// When the oldest plan that could freeze got its credit.
    pub fn get_first_grant_time(&self) -> Option<Instant> {
        let plans = self.plans.iter().filter(|plan| !plan.is_held);
        plans.filter_map(|plan| plan.granted_at).min()
    }

    /// Takes the oldest of the plans with credit that have the highest priority. A plan is held while it
    /// would exceed the limit of connections in doubt, with those in `loads`.
    pub fn take_granted_plan(&mut self, loads: &Loads) -> Option<Plan> {
        self.hold_plans(loads);
        let granted = (self.plans.iter().enumerate())
            .filter(|(_, plan)| plan.granted_at.is_some() && !plan.is_held);
        let (index, _) = granted.min_by_key(|(_, plan)| plan.reason)?;
        Some(self.plans.remove(index))
    }

    fn hold_plans(&mut self, loads: &Loads) {
        let mut loads = loads.clone();
        for plan in self.plans.iter_mut().filter(|it| it.granted_at.is_some()) {
            // Later plans wait too, or a large group would never fit.
            let load = loads.entry(plan.target.worker.server_id).or_default();
            let is_first = load.connection_count == 0;
            load.add_plan(plan, 0);
            plan.is_held = !is_first && load.connection_count > plan.max_in_doubt_count;
        }
    }

    /// Returns planned units to the queue, and their time to the drain's pace.
    pub fn requeue(&mut self, reason: MoveReason, keys: &[ConnectionKey]) {
        if !reason.is_directed() {
            self.refund_pace(keys);
        }
        keys.iter().for_each(|&key| self.queue.requeue(key));
    }

    /// A unit that is prepared has had its turn.
    fn refund_pace(&mut self, keys: &[ConnectionKey]) {
        let count = keys
            .iter()
            .filter(|it| !self.queue.is_preparing(**it))
            .count();
        self.next_batch_at = self.next_batch_at - self.pacing_interval * count as u32;
    }

    pub fn handle_credit<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        target: Peer,
        credit: Credit<'_>,
    ) {
        let (now, server_id) = (context.now, target.worker.server_id);
        // The answer to a request that has timed out shows that the timeout was too short.
        let rtt = now - Instant::from_micros(credit.requested_at);
        context.channel.record_rtt(now, server_id, rtt);
        let Some(index) = (self.plans.iter()).position(|it| it.handoff_id == credit.handoff_id)
        else {
            return;
        };
        let path = self.get_path(context, server_id);
        let is_unloaded = context.health.is_unproven(server_id);
        path.record_credit(now, (rtt, is_unloaded), context.channel, server_id);
        path.pace.deferred_fraction = context.shared.capacity.deferred_fraction;
        path.record_free_capacity(credit.free_capacity);
        path.is_responsive = (context.compute_timeouts(server_id, MoveReason::Drain)).can_freeze;
        path.refusal = credit.grant.err();
        if let Some(report) = credit.spares {
            path.spares.record_report(report);
        }
        let is_full = credit.grant == Err(Refusal::TargetFull);
        let may_use_node = is_full && path.spares.record_refusal(now, target.worker.index);
        if credit.grant.is_err() && !may_use_node {
            path.paused_until = now + REFUSAL_PAUSE;
        }
        let plan = &mut self.plans[index];
        if let (Ok(count), false) = (credit.grant, plan.purpose == Purpose::LivenessProbe) {
            plan.granted_at.get_or_insert(now);
            let granted_count = plan.keys.len().min(count.into());
            plan.cost = (plan.cost).scale(granted_count as f64 / plan.keys.len().max(1) as f64);
            let surplus = plan.keys.split_off(granted_count);
            let reason = plan.reason;
            if !reason.is_directed() {
                self.progress_at = now;
            }
            return self.requeue(reason, &surplus);
        }
        let (plan, refusal) = (self.plans.remove(index), credit.grant.err());
        if !plan.reason.is_directed() {
            // One unit's time is not refunded, so that the pace also bounds the rate of refused requests.
            self.refund_pace(plan.keys.get(1..).unwrap_or_default());
        }
        for key in plan.keys {
            let class = self.queue.get_drain_class(key);
            match refusal {
                Some(refusal) if plan.reason.is_directed() => {
                    delay_request(context, &mut self.queue, key, refusal)
                }
                // It may fit nowhere, and must not keep the others waiting.
                Some(refusal) if is_full && class <= Some(Class::Hot) => {
                    self.queue.delay(context, key, refusal)
                }
                _ => self.queue.requeue(key),
            }
        }
    }

    /// Repeats and expires requests for credit, and makes new ones. `loads` covers the frozen batches.
    pub fn poll<H: SourceHost>(&mut self, context: &mut Context<'_, H>, mut loads: Loads) {
        let now = context.now;
        if !self.needs_credit() || !context.health.is_empty() {
            self.progress_at = now;
        }
        if self.is_round_finished() {
            (self.plans).retain(|plan| plan.purpose != Purpose::LivenessProbe);
        }
        self.queue.poll(now);
        if let Some(round) = &mut self.round {
            round.poll(context, &mut self.queue);
        }
        self.poll_plans(context);
        self.refuse_without_credit(context);
        self.hold_plans(&loads);
        for plan in &self.plans {
            let load = loads.entry(plan.target.worker.server_id).or_default();
            load.add_plan(plan, plan.copy_bytes);
        }
        self.plan_requested_batches(context, &mut loads);
        if self.needs_credit() {
            self.probe_targets(context, &mut loads);
            self.plan_drain_batches(context, &mut loads);
        }
    }

    fn poll_plans<H: SourceHost>(&mut self, context: &mut Context<'_, H>) {
        let now = context.now;
        let is_expired = |plan: &mut Plan| plan.granted_at.is_none() && now >= plan.deadline;
        for plan in self.plans.extract_if(.., is_expired).collect::<Vec<_>>() {
            let worker = plan.target.worker;
            (self.get_path(context, worker.server_id)).record_timeout(worker.index);
            match plan.reason {
                MoveReason::Drain => self.requeue(plan.reason, &plan.keys),
                _ => plan.keys.into_iter().for_each(|key| {
                    delay_request(context, &mut self.queue, key, Refusal::TargetUnresponsive)
                }),
            }
        }
        for plan in &mut self.plans {
            if plan.granted_at.is_none() && plan.retry.poll(now, context.host).is_some() {
                plan.send_request(context);
            }
        }
    }

    fn drop_drain_plans(&mut self) {
        for plan in self.plans.extract_if(.., |it| !it.reason.is_directed()) {
            (plan.keys.into_iter()).for_each(|key| self.queue.requeue(key));
        }
    }

    /// Refuses the drain's waiting units if no target has granted credit for too long.
    fn refuse_without_credit<H: SourceHost>(&mut self, context: &Context<'_, H>) {
        let (config, targets) = (&context.shared.config, &self.targets);
        let waited_for = context.now - self.progress_at;
        if waited_for < config.capacity_timeout.min(config.refusal_timeout) {
            return;
        }
        let reasons: Vec<_> = (targets.server_ids.iter())
            .filter(|id| context.channel.get_worker_count(**id).is_some())
            .map(|id| targets.paths.get(id).filter(|it| it.is_responsive)?.refusal)
            .collect();
        let is_refused_by_all =
            reasons.len() == targets.server_ids.len() && !reasons.contains(&None);
        if !is_refused_by_all && waited_for < config.refusal_timeout {
            return;
        }
        let reason = match reasons.iter().flatten().min() {
            Some(reason) => *reason,
            None if reasons.is_empty() => Refusal::NoTarget,
            None => Refusal::TargetUnresponsive,
        };
        self.drop_drain_plans();
        self.queue.refuse_ready(reason);
    }

    /// Requests wait for no pace, and a silent destination delays only its own.
    fn plan_requested_batches<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
    ) {
        let mut start = (Class::Requested(MoveReason::Recall), 0);
        while let Some((rank @ (Class::Requested(reason), destination), _)) =
            { self.queue.list_ready(start..).next() }
        {
            let server_id = ServerId((destination >> 8) as u16);
            let plans = (self.plans.iter())
                .filter(|it| it.reason.is_directed() && it.target.worker.server_id == server_id);
            if plans.count() < MAX_REQUESTED_PLAN_COUNT
                && let Some((worker, batch)) =
                    Selection::take_requested(context, &mut self.queue, rank)
            {
                let purpose = match batch.byte_count > context.shared.config.max_batch_bytes {
                    true => Purpose::Large,
                    false => Purpose::Small,
                };
                self.add_plan(context, loads, worker, (reason, purpose), batch);
            } else {
                start = (rank.0, destination + 1);
            }
        }
    }

    fn probe_targets<H: SourceHost>(&mut self, context: &mut Context<'_, H>, loads: &mut Loads) {
        for server_id in self.targets.server_ids.clone() {
            let has_probe = (loads.get(&server_id)).is_some_and(|load| load.has_liveness_probe);
            let path = self.get_path(context, server_id);
            if !path.is_responsive
                && !has_probe
                && let Some(worker_count) = context.channel.get_worker_count(server_id)
            {
                let index = path.probe_worker_index % worker_count;
                let worker = WorkerId { server_id, index };
                let kind = (MoveReason::Drain, Purpose::LivenessProbe);
                self.add_plan(context, loads, worker, kind, Selection::default());
            }
        }
    }

    fn plan_drain_batches<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
    ) {
        let (now, shared) = (context.now, &context.shared);
        let round = self.round.as_ref();
        let interval = round.map(|it| it.compute_pacing_interval(now, shared, &self.queue));
        let configured_interval = interval.unwrap_or_default().min(MAX_PACING_INTERVAL);
        self.pacing_interval =
            configured_interval.max(shared.capacity.compute_handoff_interval(now));
        self.next_batch_at = self.next_batch_at.max(now - MAX_PACING_DEBT);
        // A starved worker runs rarely, and must make up for that time to keep the slowest pace.
        let gap = now - std::mem::replace(&mut self.planned_at, now);
        let max_debt = gap.clamp(MAX_PACING_DEBT, timing::MAX_STALL);
        self.latest_batch_at = self.latest_batch_at.max(now - max_debt);
        let backlog = shared.capacity.estimate_backlog(now);
        if backlog > CONGESTION_PAUSE || context.host.is_link_congested() {
            self.next_batch_at = self.next_batch_at.max(now + CONGESTION_PAUSE);
        }
        while self.plan_small_batch(context, loads).is_some() {}
        while self.plan_large_batch(context, loads).is_some() {}
        self.check_at = (self.targets.paths.values())
            .map(|path| path.pace.next_batch_at)
            .chain([
                self.next_batch_at,
                self.latest_batch_at,
                self.next_preparation_at,
                self.next_large_at,
            ])
            .filter(|&time| time > now)
            .fold(now + CHECK_INTERVAL, Instant::min);
    }

    /// Returns `None` if no batch is due, or no target has room.
    fn plan_small_batch<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
    ) -> Option<()> {
        let now = context.now;
        let ((class, _), first_key) = self.queue.list_ready(SMALL_RANKS).next()?;
        let is_prepared = self.queue.is_preparing(first_key);
        let is_overdue = self.latest_batch_at <= now;
        let is_due = (is_overdue || self.next_batch_at <= now) && self.next_preparation_at <= now;
        if !is_due && !is_prepared {
            return None;
        }
        let has_tokens = context.host.take_congestion_tokens(0);
        if !has_tokens && !is_overdue {
            return None;
        }
        let travels_alone = matches!(class, Class::Awaited | Class::Hot);
        let min_cpu = match travels_alone {
            true => compute_batch_cost(context, &[first_key], 0).cpu,
            false => 0,
        };
        let demand = (Purpose::Small, min_cpu);
        let Some(mut choice) = self.targets.choose_target(context, loads, demand, None) else {
            // Only a late worker catches up. The wait for a target would end in a burst.
            self.next_batch_at = self.next_batch_at.max(now);
            self.latest_batch_at = self.latest_batch_at.max(now);
            return None;
        };
        let (config, capacity) = (&context.shared.config, &context.shared.capacity);
        let max_size = config.max_batch_bytes;
        let limits = (choice.max_count, choice.max_bytes.min(max_size));
        // Joins can outnumber the configured pace.
        let pacing_interval = match class {
            Class::Awaited => capacity.compute_handoff_interval(now),
            _ => self.pacing_interval,
        };
        let max_interval = capacity
            .compute_slowest_interval(has_tokens)
            .max(self.pacing_interval);
        let is_behind = capacity.is_behind(now);
        let needs_canary = context.health.is_unproven(choice.server_id)
            && self.queue.count_batched() > limits.0
            && !is_prepared;
        let path = self.targets.paths.get_mut(&choice.server_id)?;
        let mut batch = Selection::default();
        if needs_canary {
            let key = find_canary(context.host, &self.queue)?;
            batch.take_unit(context, &mut self.queue, key, max_size);
        } else if travels_alone {
            batch.take_unit(context, &mut self.queue, first_key, max_size);
        } else {
            // A key on its default worker is the cheapest to look up, and a gateway's worker then writes to
            // few links (`journal/gateway-speed.md`).
            if let Some(index) = choice.worker_index {
                path.next_position = get_first_position(index, choice.worker_count) as u32;
            }
            // While a target measures the load that it has got, it still takes cheap units.
            let takes_cheap_units = path.refusal.is_some() && !is_behind && !is_prepared;
            let batched = (Class::Batched(0), 0)..(Class::Prompt, 0);
            let cheapest = self.queue.list_ready(batched).next_back();
            let class = (cheapest.filter(|_| takes_cheap_units)).map_or(class, |it| it.0.0);
            let start = (class, &mut path.next_position);
            batch =
                Selection::take_batch(context, &mut self.queue, start, choice.worker_count, limits);
        }
        if let (Some(&key), Some(index), false) =
            (batch.keys.first(), choice.worker_index, travels_alone)
            && (path.spares).can_use_default_worker(
                now,
                select_worker(key, choice.worker_count),
                index,
                context.host.is_dormant(key),
            )
        {
            choice.worker_index = None;
        }
        if !batch.started_preparations.is_empty() && path.refusal.is_none() {
            // The drain waits for its units, and not for this target.
            self.progress_at = now;
        }
        self.charge_preparations(context, &batch);
        for key in batch.keys.clone() {
            let retry_target = context.health.poll_retry_target(now, key);
            if let Some(server_id) = retry_target.filter(|id| *id != choice.server_id) {
                batch.keys.retain(|it| *it != key);
                self.plan_small_retry(context, loads, key, server_id);
            }
        }
        if let (Some(&key), count) = (batch.keys.first(), batch.keys.len() as u32) {
            if !is_prepared {
                // An overdue batch has not had its turn of the pace, and so uses no later one.
                self.next_batch_at = self.next_batch_at.min(now) + pacing_interval * count;
            }
            self.latest_batch_at = self.latest_batch_at.min(now) + max_interval * count;
            let kind = (MoveReason::Drain, Purpose::Small);
            self.add_plan(context, loads, choice.get_worker(key), kind, batch);
        }
        Some(())
    }

    /// A unit uses its turn of the pace when its preparation starts, and not when it moves.
    fn charge_preparations<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        selection: &Selection,
    ) {
        for &(key, snapshot_size) in &selection.started_preparations {
            let weight =
                count_connections(context.host, key).max(snapshot_size / PREPARATION_BYTES);
            self.next_batch_at += self.pacing_interval;
            self.latest_batch_at = self.latest_batch_at.max(self.next_batch_at);
            self.next_preparation_at = self.next_preparation_at.max(context.now - MAX_PACING_DEBT)
                + MIN_PREPARATION_INTERVAL * weight.max(1) as u32;
        }
    }

    /// Plans the returned group `key` alone for `retry_target`, or delays it.
    fn plan_small_retry<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
        key: ConnectionKey,
        retry_target: ServerId,
    ) {
        let (mut batch, max_size) = (Selection::default(), context.shared.config.max_batch_bytes);
        let demand = (Purpose::Small, compute_batch_cost(context, &[key], 0).cpu);
        match (self.targets).choose_target(context, loads, demand, Some(retry_target)) {
            Some(choice) if batch.take_unit(context, &mut self.queue, key, max_size) => {
                let kind = (MoveReason::Drain, Purpose::Small);
                self.add_plan(context, loads, choice.get_worker(key), kind, batch);
            }
            Some(_) => {}
            None => self.queue.delay(context, key, Refusal::Cooldown),
        }
    }

    /// Plans the smallest large snapshot, measures the link for it, or delays it. Returns `None`
    /// if it has to wait for the transfers in flight.
    fn plan_large_batch<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
    ) -> Option<()> {
        let ((class, total_size), key) = self.queue.list_ready(SMALL_RANKS.end..).next()?;
        let (now, total_size) = (context.now, total_size as usize);
        let is_early = now < self.next_large_at && self.queue.count_batched() > 0;
        if class == Class::Large && (is_early || now < self.next_preparation_at) {
            return None;
        }
        let demand = (Purpose::Large, compute_batch_cost(context, &[key], 0).cpu);
        let retry_target = context.health.poll_retry_target(now, key);
        let choice = (self.targets).choose_target(context, loads, demand, retry_target)?;
        let (config, path) = (
            &context.shared.config,
            &self.targets.paths[&choice.server_id],
        );
        let peer = context.channel.get_path(choice.server_id);
        let backlog_bytes: usize = loads.values().map(|load| load.large_bytes).sum();
        let size = total_size - count_copy_bytes(context.host, &[key], total_size);
        let copy_backlog = loads.get(&choice.server_id).map_or(0, |it| it.copy_bytes);
        if size < total_size && copy_backlog > 2 * peer.get_window_size() {
            // The target is taking data, so the wait is no sign of a failure.
            self.progress_at = now;
            return None;
        }
        let stall = path.predict_stall(now, size + backlog_bytes, &peer, config);
        if backlog_bytes > 0 && stall > MAX_LARGE_BACKLOG + peer.get_min_rtt() {
            return None;
        }
        let can_fit = size < config.max_offer_bytes;
        let timeouts = context.compute_timeouts(choice.server_id, MoveReason::Drain);
        let (mut batch, worker) = (Selection::default(), choice.get_worker(key));
        // The rate is less certain than the round trip.
        if can_fit && stall + (stall - peer.get_rtt()) / 2 <= timeouts.abort {
            let is_movable = batch.take_unit(context, &mut self.queue, key, usize::MAX);
            self.charge_preparations(context, &batch);
            if is_movable {
                // The freeze checks its size against this prediction.
                batch.byte_count = total_size;
                let kind = (MoveReason::Drain, Purpose::Large);
                self.add_plan(context, loads, worker, kind, batch);
                self.next_large_at = now + self.compute_large_interval();
            }
        } else if can_fit && path.get_measured_rate(now).is_none() {
            batch.byte_count = size.min(MAX_RATE_PROBE_BYTES);
            let kind = (MoveReason::Drain, Purpose::RateProbe);
            self.add_plan(context, loads, worker, kind, batch);
        } else {
            self.queue.delay(context, key, Refusal::StallBudget);
            // The target is answering, so only the unit's own timeout applies.
            self.progress_at = now;
        }
        Some(())
    }

    /// Spreads the large snapshots over the time of the small ones, whose pace fills the worker's idle time.
    /// Together, their copies would delay client packets for milliseconds.
    fn compute_large_interval(&self) -> Duration {
        let small_count = self.queue.count_batched();
        let large_units = self.queue.list_ready(SMALL_RANKS.end..);
        let large_count = large_units.take(small_count).count();
        (self.pacing_interval * small_count as u32 / (large_count + 1) as u32)
            .min(MAX_LARGE_INTERVAL)
    }

    fn add_plan<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
        worker: WorkerId,
        kind: (MoveReason, Purpose),
        selection: Selection,
    ) {
        let target = (context.channel.get_peer(worker)).expect("the target has a link");
        let mut plan = Plan::start(context, target, kind, selection);
        let path = self.get_path(context, worker.server_id);
        path.spares.record_request(worker.index, plan.cost.cpu);
        let peer = context.channel.get_path(worker.server_id);
        let config = &context.shared.config;
        path.record_batch(context.now, plan.keys.len(), &peer, config);
        if kind == (MoveReason::Drain, Purpose::Small) {
            plan.max_in_doubt_count = path.compute_max_in_doubt_count(&peer, config);
        }
        (loads.entry(worker.server_id).or_default()).add_plan(&plan, plan.copy_bytes);
        self.plans.push(plan);
    }
}
