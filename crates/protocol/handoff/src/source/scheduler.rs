//! Decides which connections move when and where, and gets credit for them before any freeze.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_locator::{get_first_position, select_worker};
use quic_handoff_peer::{Peer, Priority, RetryTimer, Route};
use quic_handoff_types::{ConnectionKey, Cost, Instant, ServerId, WorkerId};
use rand::RngExt;

use super::path::{Path, count_copy_bytes};
use super::queue::{DrainQueue, count_connections};
use crate::context::Context;
use crate::host::{Candidate, SourceHost};
use crate::machine::HandoffId;
use crate::message::{Credit, Message, Request};
use crate::reason::MoveReason;
use crate::refusal::Refusal;

/// How often a waiting drain checks for links, paused targets and its timeouts.
const CHECK_INTERVAL: Duration = Duration::from_millis(5);
/// How far a drain that fell behind its pace can catch up in one burst.
const MAX_PACING_DEBT: Duration = Duration::from_millis(20);
/// The memory of a connection besides what its snapshot holds.
const CONNECTION_MEMORY: u64 = 8 << 10;
const MAX_PACING_INTERVAL: Duration = Duration::from_secs(1);
/// The pause while client packets wait for the link.
const CONGESTION_PAUSE: Duration = Duration::from_millis(1);
/// The pause after a target refuses credit.
const REFUSAL_PAUSE: Duration = Duration::from_millis(10);
/// Large snapshots overlap only while their total predicted time is below this.
const MAX_LARGE_BACKLOG: Duration = Duration::from_millis(10);
/// The most directed batches that wait for credit or their freeze.
const MAX_DIRECTED_PLAN_COUNT: usize = 16;
const MAX_RATE_PROBE_BYTES: usize = 1 << 20;

/// What a batch is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It asks whether the target answers, and has no OFFER.
    LivenessProbe,
    /// It measures the link with padding, before a large snapshot is frozen.
    RateProbe,
    /// It moves connections with small snapshots.
    Small,
    /// It moves one connection with a large snapshot.
    Large,
}

/// A batch that is not frozen yet.
pub(super) struct Plan {
    pub handoff_id: HandoffId,
    pub target: Peer,
    pub purpose: Purpose,
    pub reason: MoveReason,
    pub keys: Vec<ConnectionKey>,
    /// The members of the groups in `keys`, without the first of each.
    pub extra_member_count: usize,
    /// The expected size of the OFFER.
    pub byte_count: usize,
    /// The further bytes that are copied before the freeze.
    pub copy_bytes: usize,
    cost: Cost,
    pub granted_at: Option<Instant>,
    repeat: RetryTimer,
    deadline: Instant,
}

/// What is planned, frozen or in doubt with one target.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    /// A group counts as its members, and at least as one.
    connection_count: usize,
    small_bytes: usize,
    large_bytes: usize,
    /// Bytes that copies have yet to send.
    copy_bytes: usize,
    has_liveness_probe: bool,
}

impl Load {
    /// Adds a plan, of whose copy `copy_bytes` are left.
    pub fn add_plan(&mut self, plan: &Plan, copy_bytes: usize) {
        let is_frozen_next = plan.copy_bytes == 0 || plan.byte_count > plan.copy_bytes;
        let byte_count = if is_frozen_next { plan.byte_count } else { 0 };
        let connection_count = plan.keys.len() + plan.extra_member_count;
        self.add(plan.purpose, connection_count, byte_count);
        self.copy_bytes += copy_bytes;
    }

    pub fn add(&mut self, purpose: Purpose, connection_count: usize, byte_count: usize) {
        self.connection_count += connection_count;
        match purpose {
            Purpose::LivenessProbe => self.has_liveness_probe = true,
            Purpose::Small => self.small_bytes += byte_count,
            Purpose::RateProbe | Purpose::Large => self.large_bytes += byte_count,
        }
    }
}

pub(super) type Loads = BTreeMap<ServerId, Load>;

/// A target that can take a batch now.
#[derive(Clone, Copy)]
struct Choice {
    server_id: ServerId,
    worker_count: u8,
    max_count: usize,
    max_bytes: usize,
    weight: f64,
    /// Whether no client has confirmed it yet.
    is_unproven: bool,
    /// How many more connections it may get before further clients confirm it.
    allowance: usize,
}

#[derive(Default)]
pub(super) struct Scheduler {
    pub queue: DrainQueue,
    pub targets: Vec<ServerId>,
    paths: BTreeMap<ServerId, Path>,
    plans: Vec<Plan>,
    /// When the pace allows the next batch, and the time that it gives each connection.
    next_batch_at: Instant,
    pacing_interval: Duration,
    /// Until then only prepared connections are planned, so that few are paused at once.
    next_preparation_at: Instant,
    /// When the slowest pace requires it, even on a congested link.
    latest_batch_at: Instant,
    /// The last time that credit was granted, or that no connection needed any.
    progress_at: Instant,
    check_at: Instant,
}

impl Scheduler {
    pub fn start(&mut self, now: Instant, limit: Option<usize>) {
        *self = Self {
            queue: self.queue.start_round(limit),
            next_batch_at: now,
            progress_at: now,
            ..Self::default()
        };
    }

    pub fn cancel(&mut self) {
        self.queue.cancel();
        self.plans.clear();
    }

    /// The path to `server_id`. A new one starts at a random worker, so sources do not converge.
    pub fn get_path<H>(&mut self, context: &mut Context<'_, H>, server_id: ServerId) -> &mut Path {
        let random = &mut *context.random;
        self.paths
            .entry(server_id)
            .or_insert_with(|| Path::new(random.random()))
    }

    /// Whether every connection is refused, gone or in a frozen batch.
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.plans.iter().all(|plan| plan.keys.is_empty())
    }

    /// Whether connections have requested credit and are not frozen yet.
    pub fn has_planned_connections(&self) -> bool {
        self.plans.iter().any(|plan| !plan.keys.is_empty())
    }

    pub fn needs_credit(&self) -> bool {
        self.queue.has_ready() || !self.queue.large.is_empty() || self.has_planned_connections()
    }

    pub fn next_timeout(&self) -> Instant {
        let plans = self.plans.iter().filter(|plan| plan.granted_at.is_none());
        let check_at = self.needs_credit().then_some(self.check_at);
        plans
            .map(|plan| plan.deadline.min(plan.repeat.due_at))
            .chain(check_at)
            .fold(self.queue.next_timeout(), Instant::min)
    }

    /// Notes that the wait for credit is no sign of a failed target.
    pub fn record_progress(&mut self, now: Instant) {
        self.progress_at = now;
    }

    /// When the oldest plan with credit got it.
    pub fn get_first_grant_time(&self) -> Option<Instant> {
        self.plans.iter().filter_map(|plan| plan.granted_at).min()
    }

    pub fn take_granted_plan(&mut self) -> Option<Plan> {
        let index = self
            .plans
            .iter()
            .position(|plan| plan.granted_at.is_some())?;
        Some(self.plans.remove(index))
    }

    /// Returns planned connections to the queue, and their time to the pace.
    pub fn requeue(&mut self, keys: &[ConnectionKey]) {
        let count = keys.iter().filter(|key| self.queue.requeue(**key)).count();
        self.next_batch_at = self.next_batch_at - self.pacing_interval * count as u32;
    }

    /// Requests credit on `worker` for those of `keys` that can freeze and are in no other plan.
    pub fn plan_directed_batches<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        reason: MoveReason,
        worker: WorkerId,
        keys: &[ConnectionKey],
    ) {
        if keys.is_empty() || context.channel.get_peer(worker).is_none() {
            return;
        }
        let config = &context.shared.config;
        let (max_count, max_bytes) = (config.max_batch_count, config.max_batch_bytes);
        let mut batches: Vec<(Vec<ConnectionKey>, usize)> = Vec::new();
        for &key in keys {
            if self.plans.iter().any(|plan| plan.keys.contains(&key)) {
                continue;
            }
            let candidate = context.host.check_candidate(key);
            if let Candidate::Busy { .. } = candidate {
                let balancing_target = (reason == MoveReason::Balance).then_some(worker);
                context.host.prepare_freeze(key, balancing_target);
            } else if let Candidate::Movable { snapshot_size } = candidate {
                match batches.last_mut() {
                    Some((keys, size))
                        if keys.len() < max_count && *size + snapshot_size <= max_bytes =>
                    {
                        keys.push(key);
                        *size += snapshot_size;
                    }
                    _ => batches.push((vec![key], snapshot_size.max(1))),
                }
            }
        }
        let plan_count = self
            .plans
            .iter()
            .filter(|plan| plan.reason.is_directed())
            .count();
        batches.truncate(MAX_DIRECTED_PLAN_COUNT.saturating_sub(plan_count));
        if !self.needs_credit() {
            self.progress_at = context.now;
        }
        for batch in batches {
            let purpose = if batch.1 > max_bytes {
                Purpose::Large
            } else {
                Purpose::Small
            };
            self.add_plan(context, &mut Loads::new(), reason, worker, purpose, batch);
        }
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
        let Some(index) = self
            .plans
            .iter()
            .position(|plan| plan.handoff_id == credit.handoff_id)
        else {
            return;
        };
        let path = self.get_path(context, server_id);
        (path.pace).record_rtt(now, rtt, &context.channel.get_path(server_id));
        path.idle_rtt.get_or_insert(rtt);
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
        let surplus = match credit.grant {
            Ok(count) if plan.purpose != Purpose::LivenessProbe => {
                self.progress_at = now;
                plan.granted_at.get_or_insert(now);
                plan.keys.split_off(plan.keys.len().min(count.into()))
            }
            // The pace is not refunded, so it also bounds the rate of refused requests.
            _ => {
                for key in self.plans.remove(index).keys {
                    if is_full && self.queue.is_hot(key) {
                        // It may fit nowhere, and must not keep the others waiting.
                        self.queue.delay(context, key, Refusal::TargetFull);
                    } else {
                        self.queue.requeue(key);
                    }
                }
                return;
            }
        };
        self.requeue(&surplus);
    }

    /// Repeats and expires requests, and makes new ones. `loads` covers the frozen batches.
    pub fn poll<H: SourceHost>(&mut self, context: &mut Context<'_, H>, mut loads: Loads) {
        let now = context.now;
        if !self.needs_credit() || !context.health.is_empty() {
            self.progress_at = now;
        }
        if self.is_empty() {
            self.plans
                .retain(|plan| plan.purpose != Purpose::LivenessProbe);
        }
        self.queue.poll(context);
        self.poll_plans(context);
        if !self.needs_credit() {
            return;
        }
        self.refuse_without_credit(context);
        for plan in &self.plans {
            let load = loads.entry(plan.target.worker.server_id).or_default();
            load.add_plan(plan, plan.copy_bytes);
        }
        self.probe_targets(context, &mut loads);
        let interval = context.shared.capacity.compute_handoff_interval(now);
        let max_interval = (self.queue).compute_max_interval(context.shared.pace_deadline - now);
        let configured_interval = self.queue.pacing_interval.min(MAX_PACING_INTERVAL);
        self.pacing_interval = interval.max(configured_interval.min(max_interval));
        self.next_batch_at = self.next_batch_at.max(now - MAX_PACING_DEBT);
        if context.host.is_link_congested() {
            let retry_at = self.latest_batch_at.min(now + CONGESTION_PAUSE);
            self.next_batch_at = self.next_batch_at.max(retry_at);
        }
        self.charge_preparations(now);
        while self.queue.has_prepared()
            || self.next_batch_at.max(self.next_preparation_at) <= now && self.queue.has_ready()
        {
            if !context.host.take_congestion_tokens(0)
                || self.plan_small_batch(context, &mut loads).is_none()
            {
                break;
            }
            self.charge_preparations(now);
        }
        while self.plan_large_batch(context, &mut loads).is_some() {
            self.charge_preparations(now);
        }
        self.check_at = (self.paths.values().map(|path| path.pace.next_batch_at))
            .chain([self.next_batch_at, self.next_preparation_at])
            .filter(|&time| time > now)
            .fold(now + CHECK_INTERVAL, Instant::min);
    }

    /// A connection uses its turn of the pace when its preparation starts, and not when it moves.
    fn charge_preparations(&mut self, now: Instant) {
        let cost = std::mem::take(&mut self.queue.preparation_cost);
        self.next_batch_at += self.pacing_interval * cost.unit_count as u32;
        self.next_preparation_at =
            self.next_preparation_at.max(now - MAX_PACING_DEBT) + cost.interval;
    }

    fn poll_plans<H: SourceHost>(&mut self, context: &mut Context<'_, H>) {
        let now = context.now;
        let is_expired = |plan: &mut Plan| plan.granted_at.is_none() && now >= plan.deadline;
        for plan in self.plans.extract_if(.., is_expired).collect::<Vec<_>>() {
            let worker = plan.target.worker;
            self.get_path(context, worker.server_id)
                .record_timeout(worker.index);
            self.requeue(&plan.keys);
        }
        for plan in &mut self.plans {
            if plan.granted_at.is_none() && plan.repeat.poll(now, context.host).is_some() {
                plan.send_request(context);
            }
        }
    }

    /// Refuses the waiting connections if no target has granted credit for too long.
    fn refuse_without_credit<H: SourceHost>(&mut self, context: &Context<'_, H>) {
        let config = &context.shared.config;
        let waited_for = context.now - self.progress_at;
        if waited_for < config.capacity_timeout.min(config.refusal_timeout) {
            return;
        }
        let linked = self
            .targets
            .iter()
            .filter(|id| context.channel.get_worker_count(**id).is_some());
        let reasons: Vec<_> = linked
            .map(|server_id| match self.paths.get(server_id) {
                Some(path) if path.is_responsive => path.refusal,
                _ => None,
            })
            .collect();
        let is_refused_by_all = reasons.len() == self.targets.len() && !reasons.contains(&None);
        if !is_refused_by_all && waited_for < config.refusal_timeout {
            return;
        }
        let reason = match reasons.iter().flatten().min() {
            Some(reason) => *reason,
            None if reasons.is_empty() => Refusal::NoTarget,
            None => Refusal::TargetUnresponsive,
        };
        for plan in std::mem::take(&mut self.plans) {
            self.requeue(&plan.keys);
        }
        self.queue.refuse_waiting(reason);
    }

    fn probe_targets<H: SourceHost>(&mut self, context: &mut Context<'_, H>, loads: &mut Loads) {
        for index in 0..self.targets.len() {
            let server_id = self.targets[index];
            let has_probe = loads
                .get(&server_id)
                .is_some_and(|load| load.has_liveness_probe);
            let path = self.get_path(context, server_id);
            if !path.is_responsive
                && !has_probe
                && let Some(worker_count) = context.channel.get_worker_count(server_id)
            {
                let index = path.probe_worker_index % worker_count;
                let worker = WorkerId { server_id, index };
                self.add_plan(
                    context,
                    loads,
                    MoveReason::Drain,
                    worker,
                    Purpose::LivenessProbe,
                    (Vec::new(), 0),
                );
            }
        }
    }

    /// Draws a responsive target with room in its window, weighted by its free connections and by
    /// the spare CPU time of those workers that have at least `min_cpu`. It considers only
    /// `retry_target`, if that is given and is still a target.
    fn choose_target<H>(
        &self,
        context: &mut Context<'_, H>,
        loads: &Loads,
        (purpose, min_cpu): (Purpose, u64),
        retry_target: Option<ServerId>,
    ) -> Option<Choice> {
        let config = &context.shared.config;
        let limit_divisor = usize::from(config.get_limit_divisor());
        let window_bytes = config.window_bytes / limit_divisor / self.targets.len().max(1);
        let to_choice = |&server_id: &ServerId| {
            let path = self.paths.get(&server_id)?;
            let worker_count = context.channel.get_worker_count(server_id)?;
            let load = loads.get(&server_id).copied().unwrap_or_default();
            let peer = context.channel.get_path(server_id);
            let window_bytes = path.compute_small_window(window_bytes, &peer);
            let max_in_doubt_count = Path::compute_max_in_doubt_count(&peer, config);
            let health = &*context.health;
            let allowance =
                health.get_allowance(context.now, server_id, config.get_limit_divisor());
            let choice = Choice {
                is_unproven: health.is_unproven(server_id),
                server_id,
                worker_count,
                allowance,
                max_count: (max_in_doubt_count.min(allowance))
                    .saturating_sub(load.connection_count),
                max_bytes: window_bytes.saturating_sub(load.small_bytes),
                weight: path.free_capacity.max(1.0)
                    * (path.spares).compute_weight(context.now, min_cpu, worker_count)?,
            };
            // Waiting for half of the window keeps batches large, and their fixed cost small.
            let has_bytes = 2 * choice.max_bytes >= window_bytes || purpose != Purpose::Small;
            let has_capacity =
                choice.max_count > 0 && path.pace.next_batch_at <= context.now && has_bytes;
            (path.is_responsive && context.now >= path.paused_until && has_capacity)
                .then_some(choice)
        };
        if let Some(server_id) = retry_target.filter(|id| self.targets.contains(id)) {
            return to_choice(&server_id);
        }
        let excluded = &context.shared.group_priority.excluded_targets;
        let targets = self.targets.iter().filter(|id| !excluded.contains(id));
        let choices: Vec<_> = targets.filter_map(to_choice).collect();
        let total_weight: f64 = choices.iter().map(|choice| choice.weight).sum();
        let mut point = context.random.random::<f64>() * total_weight;
        let drawn = choices.iter().find(|choice| {
            point -= choice.weight;
            point < 0.0
        });
        drawn.or(choices.last()).copied()
    }

    /// Returns `None` for a node that needs each key on its default worker.
    fn draw_worker<H>(
        &self,
        context: &mut Context<'_, H>,
        choice: Choice,
        min_cpu: u64,
    ) -> Option<u8> {
        let spares = &self.paths.get(&choice.server_id)?.spares;
        let index = spares.draw_worker(context.now, min_cpu, &mut *context.random)?;
        Some(index % choice.worker_count)
    }

    /// Returns `None` if no target has room.
    fn plan_small_batch<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
    ) -> Option<()> {
        let hottest_cost = self.queue.get_hottest_cost();
        let min_cpu = hottest_cost.unwrap_or(0);
        let choice = self.choose_target(context, loads, (Purpose::Small, min_cpu), None)?;
        let config = &context.shared.config;
        let mut limits = (
            choice.max_count.min(config.max_batch_count),
            choice.max_bytes.min(config.max_batch_bytes),
        );
        let drawn_index = self.draw_worker(context, choice, min_cpu);
        let position = &mut self.paths.get_mut(&choice.server_id)?.next_position;
        // A key on its default worker is the cheapest to look up, and a gateway's worker then writes to
        // few links (`journal/gateway-speed.md`).
        if let Some(index) = drawn_index {
            *position = get_first_position(index, choice.worker_count) as u32;
        }
        let is_prepared = self.queue.has_prepared();
        let needs_canary =
            choice.is_unproven && self.queue.count_ready() > limits.0 && !is_prepared;
        if needs_canary {
            *position = self.queue.find_canary(context.host, *position)?;
            limits.0 = 1;
        }
        let mut pacing_interval = self.pacing_interval;
        let (mut keys, byte_count) = if hottest_cost.is_some() && !needs_canary {
            self.queue.take_hottest(context).unwrap_or_default()
        } else if !needs_canary
            && !is_prepared
            && let Some(batch) = self.queue.take_awaited(context)
        {
            // Only capacity paces these groups, because joins can outnumber the configured pace.
            pacing_interval = (context.shared.capacity).compute_handoff_interval(context.now);
            batch
        } else {
            let needs_confirmations = choice.allowance < self.queue.count_ready();
            (self.queue).take_batch(
                context,
                position,
                choice.worker_count,
                limits,
                needs_confirmations,
            )
        };
        keys.retain(
            |&key| match (context.health).poll_retry_target(context.now, key) {
                Some(server_id) if server_id != choice.server_id => {
                    self.plan_small_retry(context, loads, key, server_id);
                    false
                }
                _ => true,
            },
        );
        if self.queue.preparation_cost.unit_count > 0
            && self.paths.get(&choice.server_id)?.refusal.is_none()
        {
            // The drain waits for its connections, and not for this target.
            self.progress_at = context.now;
        }
        if let Some(&key) = keys.first() {
            if !is_prepared {
                self.next_batch_at += pacing_interval * keys.len() as u32;
            }
            self.latest_batch_at =
                context.now + context.shared.capacity.max_source_interval * keys.len() as u32;
            let spares = &self.paths.get(&choice.server_id)?.spares;
            let default_index = select_worker(key, choice.worker_count);
            let drawn_index = drawn_index.filter(|&index| {
                hottest_cost.is_some()
                    || !spares.can_use_default_worker(context.now, default_index, index)
            });
            let worker = choice.get_worker(drawn_index, key);
            self.add_plan(
                context,
                loads,
                MoveReason::Drain,
                worker,
                Purpose::Small,
                (keys, byte_count),
            );
        }
        Some(())
    }

    /// Plans the returned group `key` alone for `retry_target`, or delays it.
    fn plan_small_retry<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
        key: ConnectionKey,
        retry_target: ServerId,
    ) {
        let max_size = context.shared.config.max_batch_bytes;
        let Some(size) = self.queue.check_candidate(context, key, max_size) else {
            return;
        };
        let min_cpu = compute_batch_cost(context, &[key], size).cpu;
        match self.choose_target(
            context,
            loads,
            (Purpose::Small, min_cpu),
            Some(retry_target),
        ) {
            Some(choice) => {
                let worker = choice.get_worker(self.draw_worker(context, choice, min_cpu), key);
                self.add_plan(
                    context,
                    loads,
                    MoveReason::Drain,
                    worker,
                    Purpose::Small,
                    (vec![key], size),
                );
            }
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
        let &(needs_turn, size, key) = self.queue.large.first()?;
        if needs_turn && context.now < self.next_preparation_at {
            return None;
        }
        let min_cpu = compute_batch_cost(context, &[key], size).cpu;
        let retry_target = (context.health).poll_retry_target(context.now, key);
        let choice = self.choose_target(context, loads, (Purpose::Large, min_cpu), retry_target)?;
        let worker = choice.get_worker(self.draw_worker(context, choice, min_cpu), key);
        let (now, config) = (context.now, &context.shared.config);
        let path = self.paths.get(&choice.server_id)?;
        let peer = context.channel.get_path(choice.server_id);
        let backlog_bytes: usize = loads.values().map(|load| load.large_bytes).sum();
        let total_size = size;
        let size = total_size - count_copy_bytes(context.host, &[key], total_size);
        let copy_backlog = loads
            .get(&choice.server_id)
            .map_or(0, |load| load.copy_bytes);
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
        // The rate is less certain than the round trip.
        if can_fit && stall + (stall - peer.get_rtt()) / 2 <= timeouts.abort {
            self.queue.large.pop_first();
            if let Candidate::Busy { snapshot_size } = context.host.check_candidate(key) {
                self.queue.prepare(context, key, snapshot_size);
                return Some(());
            }
            self.add_plan(
                context,
                loads,
                MoveReason::Drain,
                worker,
                Purpose::Large,
                (vec![key], total_size),
            );
        } else if can_fit && path.get_measured_rate(now).is_none() {
            let padding = (Vec::new(), size.min(MAX_RATE_PROBE_BYTES));
            self.add_plan(
                context,
                loads,
                MoveReason::Drain,
                worker,
                Purpose::RateProbe,
                padding,
            );
        } else {
            self.queue.large.pop_first();
            self.queue.delay(context, key, Refusal::StallBudget);
            // The target is answering, so only the connection's own timeout applies.
            self.progress_at = now;
        }
        Some(())
    }

    fn add_plan<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        loads: &mut Loads,
        reason: MoveReason,
        worker: WorkerId,
        purpose: Purpose,
        (keys, byte_count): (Vec<ConnectionKey>, usize),
    ) {
        let now = context.now;
        let target = context
            .channel
            .get_peer(worker)
            .expect("the target has a link");
        let cost = compute_batch_cost(context, &keys, byte_count);
        let path = self.get_path(context, worker.server_id);
        path.spares.record_request(worker.index, cost.cpu);
        let (peer, config) = (
            context.channel.get_path(worker.server_id),
            &context.shared.config,
        );
        path.record_batch(now, keys.len(), &peer, config);
        // Nothing is frozen yet, so a late answer costs no stall. A probe holds no connection.
        let mut timeout = context.compute_timeouts(worker.server_id, reason).silence;
        if purpose == Purpose::LivenessProbe {
            timeout = timeout.max(config.capacity_timeout / 2);
        }
        (context.host).take_congestion_tokens(keys.len() as u32 + 1);
        let copy_bytes = match purpose {
            Purpose::Large => count_copy_bytes(context.host, &keys, byte_count),
            _ => 0,
        };
        let plan = Plan {
            handoff_id: HandoffId(context.random.random()),
            target,
            purpose,
            reason,
            extra_member_count: (keys.iter())
                .map(|key| count_connections(context.host, *key).saturating_sub(1))
                .sum(),
            keys,
            byte_count: byte_count - copy_bytes,
            copy_bytes,
            cost,
            granted_at: None,
            repeat: (context.channel).start_request(now, worker.server_id, Priority::Handoff),
            deadline: now + timeout,
        };
        (loads.entry(worker.server_id).or_default()).add_plan(&plan, copy_bytes);
        plan.send_request(context);
        self.plans.push(plan);
    }
}

fn compute_batch_cost<H: SourceHost>(
    context: &mut Context<'_, H>,
    keys: &[ConnectionKey],
    byte_count: usize,
) -> Cost {
    let capacity = &context.shared.capacity;
    let costs = (keys.iter()).map(|&key| capacity.compute_cost(context.host.get_usage(key)));
    Cost {
        memory: byte_count as u64 + CONNECTION_MEMORY * keys.len() as u64,
        ..costs.sum()
    }
}

impl Choice {
    /// The worker that was drawn, or else the default worker of `key`.
    fn get_worker(&self, drawn_index: Option<u8>, key: ConnectionKey) -> WorkerId {
        WorkerId {
            server_id: self.server_id,
            index: drawn_index.unwrap_or_else(|| select_worker(key, self.worker_count)),
        }
    }
}

impl Plan {
    /// Requests are never relayed: credit also proves that the direct link works both ways.
    fn send_request<H: SourceHost>(&self, context: &mut Context<'_, H>) {
        let request = Request {
            repeat_interval: (context.channel.get_path(self.target.worker.server_id))
                .get_retry_timeout(),
            cost: self.cost,
            is_directed: self.reason.is_directed(),
            has_group: (self.keys.iter()).any(|key| context.host.list_members(*key).is_some()),
            needs_reserve: context.shared.capacity.needs_reserve && !self.reason.is_directed(),
            handoff_id: self.handoff_id,
            sent_at: context.now.as_micros(),
            connection_count: self.keys.len() as u16,
            byte_count: u32::try_from(self.byte_count).unwrap_or(u32::MAX),
        };
        context.send(self.target, Route::Direct, &Message::Request(request));
    }
}
