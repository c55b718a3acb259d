//! The source's side of a handoff, from the freeze to the outcome.

mod batch;
mod drain;
mod overruns;
mod path;
mod placement;
mod plan;
mod precopy;
mod queue;
mod queueing;
mod scheduler;
mod selection;
mod spares;

use std::time::Duration;

use quic_handoff_peer::{Peer, RetryTimer, Route, SEAL_OVERHEAD, StreamAck};
use quic_handoff_types::{ConnectionKey, Instant, ServerId};

use self::batch::Batch;
use self::drain::exceeds_limit;
use self::plan::{Loads, Plan, Purpose};
use self::precopy::{ChunkSender, Precopies, Precopy};
use crate::host::{Candidate, Snapshot, SourceHost};
use crate::reason::{MoveReason, MoveRequest};
use crate::refusal::Refusal;
use crate::statistics::DrainStatus;
use crate::step::Step;

use self::scheduler::Scheduler;
use self::selection::{Selection, is_any_member_held};
use crate::context::Context;
use crate::machine::{
    HandoffId, Preparation, ReadyAction, Resolution, Resolved, SourceMachine, SourceState,
};
use crate::message::{Credit, Decision, FRAGMENT_HEADER_SIZE, Message, decode_result};
use crate::offer::encode_offer;
use crate::transfer::{MIN_REDUNDANCY_RTT, OutgoingTransfer};

/// While a batch has waited this long for the transmit queue, no other is frozen.
const SLOW_OUTPUT_TIME: Duration = Duration::from_millis(1);
/// COMMIT needs a READY that is at most this old, or one round trip, as evidence that the target is still there.
const MAX_READY_AGE: Duration = Duration::from_millis(10);
/// The connections frozen before the CPU time bound applies. Each batch has a fixed cost.
const MIN_BATCH_COUNT: usize = 4;

/// The outgoing handoffs of one worker.
pub(crate) struct Source<F> {
    /// A batch has a frozen connection for each of its entries, in the same order.
    machine: SourceMachine<Vec<F>, Batch>,
    scheduler: Scheduler,
    copies: Precopies,
}

impl<F> Source<F> {
    pub fn new() -> Self {
        Self {
            machine: SourceMachine::default(),
            scheduler: Scheduler::default(),
            copies: Precopies::default(),
        }
    }

    pub fn start_drain(&mut self, now: Instant, limit: Option<usize>) {
        self.scheduler.start_round(now, limit);
    }

    pub fn set_targets(&mut self, targets: Vec<ServerId>) {
        self.scheduler.targets.server_ids = targets;
    }

    pub fn prioritize_group(&mut self, key: ConnectionKey) {
        self.scheduler.queue.prioritize(key);
    }

    pub fn handle_prepared(&mut self, key: ConnectionKey) {
        self.scheduler.queue.handle_prepared(key);
    }

    pub fn cancel_drain(&mut self) {
        self.scheduler.end_round();
    }

    pub fn request_move(&mut self, request: MoveRequest) {
        self.scheduler.queue.request(request);
    }

    pub fn withdraw_move(&mut self, unit: ConnectionKey, reason: MoveReason) {
        self.scheduler.queue.withdraw(unit, reason);
    }

    pub fn is_move_pending(&self, unit: ConnectionKey) -> bool {
        self.scheduler.queue.contains(unit)
    }

    /// Notes that a connection has started to run on the worker.
    pub fn handle_arrival(&mut self) {
        let queue = &mut self.scheduler.queue;
        queue.needs_listing = true;
        queue.status.is_finished &= self.scheduler.round.is_none();
    }

    /// Makes every unanswered COMMIT due now. A target that has just become drained is about to
    /// stop, and only it knows the outcome.
    pub fn retransmit_commits(&mut self) {
        for batch in self.machine.list_details() {
            batch.retransmission.due_at = Instant::default();
        }
    }

    /// Ends the wait of each batch with a connection for which `has_dead_target` is true.
    pub fn expire_batches(&mut self, has_dead_target: impl Fn(ConnectionKey) -> bool) {
        for batch in self.machine.list_details() {
            // A group may have no member.
            let connections = batch.entries.iter().flat_map(|it| it.list_connections());
            let mut keys = (connections.map(|(key, _)| key))
                .chain(batch.entries.iter().map(|entry| entry.key));
            if keys.any(&has_dead_target) {
                batch.deadline = Instant::default();
            }
        }
    }

    /// Soon stops waiting for the batches that a standby has taken over.
    pub fn disown_batches(&mut self, now: Instant, host: &impl SourceHost) {
        for batch in self.machine.list_details() {
            batch.limit_deadline_if_replaced(now, host);
        }
    }

    pub fn is_drain_limited(&self) -> bool {
        self.scheduler.queue.drain_limit.is_some()
    }

    pub fn drain_status(&self) -> &DrainStatus {
        &self.scheduler.queue.status
    }

    pub fn has_planned_moves(&self) -> bool {
        let scheduler = &self.scheduler;
        scheduler.round.is_some()
            || scheduler.has_planned_units()
            || scheduler.queue.list_ready(..).next().is_some()
    }

    fn is_awaiting_target(&self) -> bool {
        self.scheduler.has_planned_units()
            || (self.machine.list_batches())
                .any(|(state, _)| !matches!(state, SourceState::Committed(_)))
    }

    pub fn is_idle(&self) -> bool {
        self.machine.is_empty() && self.copies.0.is_empty()
    }

    pub fn next_timeout(&self, now: Instant) -> Instant {
        (self.machine.list_batches())
            .map(|(state, batch)| batch.next_timeout(now, state))
            .chain(self.copies.next_timeout())
            .chain(self.get_freeze_time(now))
            .fold(self.scheduler.next_timeout(), Instant::min)
    }

    /// Since when a plan could be frozen. None is while the link is so slow that a batch waits for
    /// its packets, because the next would only wait frozen too.
    fn get_freeze_time(&self, now: Instant) -> Option<Instant> {
        let is_link_slow = self.machine.list_batches().any(|(state, batch)| {
            matches!(state, SourceState::Ready(..))
                && now - (batch.frozen_at + batch.frozen_until_ready) > SLOW_OUTPUT_TIME
        });
        (self.scheduler.get_first_grant_time()).filter(|_| !is_link_slow)
    }

    pub fn handle_credit<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        target: Peer,
        credit: Credit<'_>,
    ) {
        self.scheduler.handle_credit(context, target, credit);
    }

    pub fn handle_fragment_ack<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        ack: &StreamAck<'_>,
    ) {
        if let Some((SourceState::Offered(_), batch)) =
            self.machine.get_batch(HandoffId(ack.stream_id))
            && (batch.transfer).handle_ack(context.now, ack, context.channel)
        {
            // Restoring megabytes takes the target longer than a round trip.
            batch.extend_deadline(context, batch.purpose == Purpose::Large);
        }
    }

    pub fn handle_chunk_ack<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        target: Peer,
        ack: &StreamAck<'_>,
    ) {
        let server_id = target.worker.server_id;
        (self.copies).handle_ack(context, server_id, ack);
        if let Some((SourceState::Offered(_), batch)) =
            self.machine.get_batch(HandoffId(ack.stream_id))
            && let Some(chunks) = &mut batch.chunks
            && (chunks.stream).handle_shared_ack(context.now, ack, usize::MAX, context.channel)
        {
            batch.extend_deadline(context, true);
        }
    }

    pub fn handle_ready<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        target: Peer,
        preparation: Preparation,
        attempt: u8,
        results: &[u8],
    ) {
        let handoff_id = preparation.handoff_id;
        match (
            self.machine.handle_ready(preparation),
            self.machine.get_batch(handoff_id),
        ) {
            (ReadyAction::Accept(handoff_id), _) => self.accept_ready(context, handoff_id, results),
            (ReadyAction::Refresh, Some((_, batch))) => batch.last_ready_at = Some(context.now),
            // The batch's own timer also repeats COMMIT, but its interval grows much longer.
            (ReadyAction::RetransmitCommit, Some((_, batch))) => {
                batch.send_commit(context, preparation, attempt)
            }
            (ReadyAction::Abort, _) => {
                context.send_attempt(target, attempt, &Message::Abort(handoff_id))
            }
            _ => {}
        }
        // COMMIT leaves now, not after the worker's packets, while READY is still fresh.
        self.poll_batch(context, handoff_id);
    }

    /// Resumes the refused connections, and lets the rest wait for the transmit queue.
    fn accept_ready<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        handoff_id: HandoffId,
        results: &[u8],
    ) {
        let now = context.now;
        let Some((SourceState::Ready(_, connections), batch)) = self.machine.get_batch(handoff_id)
        else {
            return;
        };
        batch.frozen_until_ready = now - batch.frozen_at;
        let path = self
            .scheduler
            .get_path(context, batch.target.worker.server_id);
        if batch.purpose == Purpose::Small {
            let target = batch.target.worker.server_id;
            (context.channel).record_rtt(now, target, batch.frozen_until_ready);
            path.record_ready(batch.frozen_until_ready, &context.channel.get_path(target));
        } else if batch.transfer.payload.len() > context.shared.config.max_batch_bytes {
            path.record_rate(now, batch.transfer.payload.len(), batch.frozen_until_ready);
        }
        // A READY that waited through a pause of this worker says little about the target now.
        let is_fresh = now < batch.deadline;
        batch.last_ready_at = Some(if is_fresh { now } else { batch.frozen_at });
        batch.extend_deadline(context, true);
        let entries = std::mem::take(&mut batch.entries).into_iter();
        for (index, (entry, frozen)) in entries.zip(std::mem::take(connections)).enumerate() {
            match results
                .get(index)
                .map_or(Err(Refusal::Unknown), |code| decode_result(*code))
            {
                Ok(()) => {
                    batch.entries.push(entry);
                    connections.push(frozen);
                }
                Err(reason) => {
                    batch.resume(context, &mut self.scheduler.queue, &entry, frozen, reason)
                }
            }
        }
        if batch.entries.is_empty() {
            let resolution = self.machine.abandon(handoff_id);
            self.apply_resolution(context, resolution, None);
        } else {
            context.host.reach_step(Step::ReadyReceived);
        }
    }

    pub fn handle_done<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        done: Decision,
    ) {
        let resolution = self.machine.handle_done(done.preparation);
        self.apply_resolution(context, resolution, Some(done));
    }

    /// Handles the outcome of a batch, as the standby that has replaced its target reports it.
    pub fn handle_outcome<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        preparation: Preparation,
        is_activated: bool,
    ) {
        let resolution = match is_activated {
            true => self.machine.handle_done(preparation),
            false => self.machine.handle_release(preparation),
        };
        self.apply_resolution(context, resolution, None);
    }

    pub fn handle_release<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        target: Peer,
        preparation: Preparation,
        attempt: u8,
    ) {
        let handoff_id = preparation.handoff_id;
        let resolution = self.machine.handle_release(preparation);
        self.apply_resolution(context, resolution, None);
        if self.machine.is_resolved(handoff_id) {
            context.send_attempt(target, attempt, &Message::Abort(handoff_id));
        }
    }

    /// Whether the connection `key` is frozen, or committed without an answer.
    pub fn is_in_batch(&self, key: ConnectionKey) -> bool {
        let entries = (self.machine.list_batches()).flat_map(|(_, batch)| &batch.entries);
        (entries.flat_map(|entry| entry.list_connections())).any(|it| it.0 == key)
    }

    /// Finishes the batch that committed `key`, if an OFFER brings it back at a later epoch.
    pub fn handle_offered_epoch<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        key: ConnectionKey,
        epoch: u64,
    ) {
        let is_superseded = |batch: &&mut Batch| {
            batch
                .entries
                .iter()
                .any(|e| e.key == key && e.epoch < epoch)
        };
        let superseded = self.machine.list_details().find(is_superseded);
        if let Some(handoff_id) = superseded.map(|batch| batch.handoff_id) {
            let resolution = self.machine.handle_later_epoch(handoff_id);
            self.apply_resolution(context, resolution, None);
        }
    }

    pub fn poll<H: SourceHost<Frozen = F>>(&mut self, context: &mut Context<'_, H>) {
        let handoff_ids = self.machine.list_details().map(|batch| batch.handoff_id);
        for handoff_id in handoff_ids.collect::<Vec<_>>() {
            self.poll_batch(context, handoff_id);
        }
        // Running connections wait for the frozen ones, whose encoding they would slow.
        let is_encoding = (self.machine.list_batches()).any(|(state, batch)| {
            matches!(state, SourceState::Offered(_))
                && batch.chunks.as_ref().is_some_and(|it| it.is_interrupted)
        });
        if !is_encoding {
            self.freeze_granted_plans(context);
            if let Some((plan, chunks)) = self.copies.poll(context, &mut self.scheduler) {
                self.freeze_plan(context, plan, Some(chunks), Instant::NEVER);
            }
        }
        // A group can fill the limit of connections in doubt for the whole time of its copy.
        if (self.copies.0.iter()).any(|copy| copy.plan.extra_member_count > 0) {
            self.scheduler.record_progress(context.now);
        }
        let loads = self.sum_loads(context);
        self.scheduler.poll(context, loads);
        self.scheduler.queue.status.is_finished =
            self.is_idle() && self.scheduler.is_round_finished();
        self.scheduler.queue.status.is_awaiting_target = self.is_awaiting_target();
    }

    /// What is being copied, is frozen or is in doubt with each target.
    fn sum_loads<H>(&self, context: &Context<'_, H>) -> Loads {
        let mut loads = Loads::new();
        for copy in &self.copies.0 {
            let load = loads.entry(copy.plan.target.worker.server_id).or_default();
            load.add_plan(&copy.plan, copy.count_unread_bytes());
        }
        for (state, batch) in self.machine.list_batches() {
            // A batch that is in doubt with an earlier process does not limit its successor.
            if context.channel.get_peer(batch.target.worker) != Some(batch.target) {
                continue;
            }
            let is_offered = matches!(state, SourceState::Offered(_));
            let byte_count = if is_offered {
                batch.transfer.payload.len()
            } else {
                0
            };
            let load = loads.entry(batch.target.worker.server_id).or_default();
            let counts = (batch.entries.iter()).map(|it| it.list_connections().count().max(1));
            load.add(batch.purpose, counts.sum(), byte_count);
        }
        loads
    }

    fn poll_batch<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        handoff_id: HandoffId,
    ) {
        let Some((state, batch)) = self.machine.get_batch(handoff_id) else {
            return;
        };
        let path = self
            .scheduler
            .get_path(context, batch.target.worker.server_id);
        if matches!(state, SourceState::Committed(_)) {
            batch.extend_deadline_after_pause(context.now);
        }
        let mut must_abandon = context.now >= batch.deadline;
        match state {
            SourceState::Offered(connections) if !must_abandon => {
                batch.send_fragments(context, connections)
            }
            SourceState::Offered(_)
                if batch.purpose != Purpose::Small && batch.transfer.acknowledged_bytes > 0 =>
            {
                // Half the measured rate, so that the same snapshot is not frozen again.
                let elapsed = context.now - batch.frozen_at;
                path.record_rate(context.now, batch.transfer.acknowledged_bytes / 2, elapsed);
            }
            SourceState::Offered(_) => path.record_timeout(batch.target.worker.index),
            _ if must_abandon => {}
            SourceState::Ready(..) if !batch.poll_output(context.host) => {
                must_abandon = batch.is_output_blocked(context.host);
            }
            SourceState::Ready(..) => {
                let ready_age = context.refresh_clock() - batch.last_ready_at.unwrap_or_default();
                let rtt = context.channel.get_rtt(batch.target.worker.server_id);
                if ready_age <= MAX_READY_AGE.max(rtt)
                    && let Some((preparation, connections, batch)) = self.machine.commit(handoff_id)
                {
                    batch.commit(context, preparation, connections);
                }
            }
            SourceState::Committed(preparation) => {
                if let Some(attempt) = batch.retransmission.poll(context.now, context.host) {
                    batch.send_commit(context, preparation, attempt);
                }
            }
        }
        if must_abandon {
            let resolution = self.machine.abandon(handoff_id);
            self.apply_resolution(context, resolution, None);
        }
    }

    /// Applies the machine's `resolution` to the connections of a batch.
    fn apply_resolution<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        resolution: Resolved<Vec<F>, Batch>,
        done: Option<Decision>,
    ) {
        let Some((resolution, batch)) = resolution else {
            return;
        };
        if !matches!(resolution, Resolution::Aborted(_)) {
            context.host.record_resolution(batch.handoff_id);
        }
        let queue = &mut self.scheduler.queue;
        match resolution {
            Resolution::Aborted(connections) => {
                let reason = match batch.last_ready_at {
                    Some(_) if !batch.poll_output(context.host) => Refusal::TransmitQueue,
                    None if batch.purpose == Purpose::Large => Refusal::StallBudget,
                    _ => Refusal::TargetUnresponsive,
                };
                context.send(
                    batch.target,
                    Route::Direct,
                    &Message::Abort(batch.handoff_id),
                );
                for (entry, frozen) in batch.entries.iter().zip(connections) {
                    batch.resume(context, queue, entry, frozen, reason);
                }
                context.host.reach_step(Step::Aborted);
            }
            Resolution::Done => batch.finish_done(context, queue, done),
            Resolution::Released => batch.finish_released(context, queue),
            Resolution::Lost => batch.finish_lost(context, queue),
        }
        if batch.chunks.is_some() {
            context.host.end_copy(batch.handoff_id.to_copy_id());
        }
        if self.machine.is_empty() {
            self.handle_arrival();
        }
    }

    fn freeze_granted_plans<H: SourceHost<Frozen = F>>(&mut self, context: &mut Context<'_, H>) {
        let Some(granted_at) = self.get_freeze_time(context.now) else {
            return;
        };
        let deadline = context.compute_work_deadline(granted_at);
        let mut loads = self.sum_loads(context);
        while let Some(plan) = self.scheduler.take_granted_plan(&loads) {
            (loads.entry(plan.target.worker.server_id).or_default()).add_plan(&plan, 0);
            if let (1.., &[key]) = (plan.copy_bytes, &plan.keys[..]) {
                // It may have closed, or joined a group, since the plan was made.
                if context.host.check_candidate(key) != Candidate::Gone {
                    self.copies.0.push(Precopy::start(context, plan, key));
                    continue;
                }
            }
            self.freeze_plan(context, plan, None, deadline);
            if context.refresh_clock() >= deadline {
                break;
            }
        }
    }

    /// Freezes a plan's connections and sends their OFFER.
    fn freeze_plan<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        plan: Plan,
        chunks: Option<ChunkSender>,
        deadline: Instant,
    ) {
        context.host.reach_step(Step::BeforeFreeze);
        let frozen_at = context.refresh_clock();
        let credit_age = frozen_at - plan.granted_at.unwrap_or_default();
        let target = plan.target.worker.server_id;
        let timeouts = context.compute_timeouts(target, plan.reason);
        let is_credit_fresh = credit_age < timeouts.silence && timeouts.can_freeze;
        let (mut connections, mut snapshots) = (Vec::new(), Vec::new());
        if is_credit_fresh {
            let copy_id = chunks.is_some().then(|| plan.handoff_id.to_copy_id());
            (connections, snapshots) = self.freeze_connections(context, &plan, copy_id, deadline);
        } else {
            self.scheduler.requeue(plan.reason, &plan.keys);
        }
        let is_rate_probe = is_credit_fresh && plan.purpose == Purpose::RateProbe;
        if snapshots.is_empty() && !is_rate_probe {
            context.send(plan.target, Route::Direct, &Message::Abort(plan.handoff_id));
            if chunks.is_some() {
                context.host.end_copy(plan.handoff_id.to_copy_id());
            }
            return;
        }
        let frozen_share = snapshots.len() as f64 / plan.keys.len().max(1) as f64;
        (context.shared.capacity).record_departure(plan.cost.scale(frozen_share));
        let (payload, mut entries) =
            encode_offer(&snapshots, if is_rate_probe { plan.byte_count } else { 0 });
        for entry in &mut entries {
            entry.members = context.host.list_members(entry.key);
        }
        let output_mark = context.host.mark_output();
        context.host.reach_step(Step::Frozen);
        context.refresh_clock();
        let config = &context.shared.config;
        let fragment_size = config.max_message_size - SEAL_OVERHEAD - FRAGMENT_HEADER_SIZE;
        let mut batch = Batch {
            handoff_id: plan.handoff_id,
            target: plan.target,
            purpose: plan.purpose,
            reason: plan.reason,
            entries,
            transfer: OutgoingTransfer::new(payload, fragment_size, target),
            chunks,
            output_mark,
            deferred: 0,
            frozen_at,
            frozen_until_ready: Duration::ZERO,
            last_ready_at: None,
            retransmission: RetryTimer::STOPPED,
            deadline: Instant::NEVER,
        };
        batch.extend_deadline(context, false);
        batch.send_fragments(context, &connections);
        context.host.flush_messages();
        if context.channel.get_path(target).get_min_rtt() >= MIN_REDUNDANCY_RTT {
            batch.send_redundancy(context);
        }
        // The wait for the transmit queue starts now, and overlaps that for READY.
        batch.poll_output(context.host);
        self.machine.offer(plan.handoff_id, connections, batch);
        context.host.reach_step(Step::OfferSent);
    }

    /// Freezes the connections that are still movable, until `deadline`.
    fn freeze_connections<H: SourceHost<Frozen = F>>(
        &mut self,
        context: &mut Context<'_, H>,
        plan: &Plan,
        copy_id: Option<u64>,
        deadline: Instant,
    ) -> (Vec<F>, Vec<(ConnectionKey, Snapshot)>) {
        // A snapshot that has grown much since the plan needs a new prediction.
        let max_size = context
            .shared
            .config
            .max_batch_bytes
            .max(plan.byte_count + plan.byte_count / 4);
        let max_size = copy_id.map_or(max_size, |_| usize::MAX);
        // The rest of a batch that is cut short needs new credit, so only slow applications may cause that.
        let rtt = context.channel.get_rtt(plan.target.worker.server_id);
        let deadline =
            deadline.max(context.now + rtt.min(context.shared.config.compute_frozen_cpu_time()));
        let mut connections = Vec::with_capacity(plan.keys.len());
        let mut snapshots = Vec::with_capacity(plan.keys.len());
        for (index, &key) in plan.keys.iter().enumerate() {
            if index >= MIN_BATCH_COUNT && context.now >= deadline {
                self.scheduler.requeue(plan.reason, &plan.keys[index..]);
                break;
            }
            let queue = &mut self.scheduler.queue;
            let target = plan.target.worker.server_id;
            if is_any_member_held(context, key, |it, key| it.must_avoid(key, target)) {
                queue.delay(context, key, Refusal::Cooldown);
            } else if !plan.reason.is_directed() && exceeds_limit(context.host, queue, key) {
                queue.remove(key);
            } else if Selection::default().take_unit(context, queue, key, max_size) {
                let start_time = context.refresh_clock();
                let result = match copy_id {
                    Some(copy_id) => context.host.freeze_with_copy(copy_id, key, target),
                    None => context.host.freeze(key, target),
                };
                if context.refresh_clock() - start_time >= context.shared.config.stall_budget {
                    queue.overruns.record_overrun(context.now, key);
                }
                match result {
                    Ok((frozen, snapshot)) => {
                        connections.push(frozen);
                        snapshots.push((key, snapshot));
                    }
                    Err(reason) => queue.delay(context, key, reason),
                }
            }
        }
        (connections, snapshots)
    }
}
