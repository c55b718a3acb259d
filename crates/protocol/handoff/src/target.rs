//! The target's side of a handoff: credit, reassembly, preparation and activation.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_health::request_confirmation;
use quic_handoff_locator::Redirect;
use quic_handoff_peer::{
    MAX_RETRY_TIMEOUT, Peer, Priority, RetryTimer, Route, Segment, StreamAck, StreamKind,
    StreamReceiver,
};
use quic_handoff_types::{Cost, Instant, SecretBytes, ServerId, WorkerId, timing};
use rand::RngExt;

use crate::config::RESERVATION_LIFETIME;
use crate::context::Context;
use crate::deferral::DeferredSet;
use crate::host::{SourceHost, TargetHost};
use crate::machine::{CommitAction, HandoffId, Nonce, Preparation, TargetMachine, TimeoutAction};
use crate::message::{Credit, Decision, Fragment, Message, Request, SpareReport, encode_result};
use crate::offer::{MAX_OFFER_COUNT, OfferEntry, decode_offer};
use crate::refusal::Refusal;
use crate::source::Source;
use crate::step::Step;
use crate::transfer::{IncomingTransfer, MIN_REDUNDANCY_RTT};

const MAX_UNWRITTEN_CHUNK_COUNT: usize = 256;
/// Other handoffs wait for a frozen group's next part for this long.
const MAX_PART_INTERVAL: Duration = Duration::from_millis(3);
const MAX_RESERVATION_COUNT: usize = 1_024;
/// The least time for which RELEASE is repeated. Afterwards, only a COMMIT triggers it.
const MIN_RELEASE_DURATION: Duration = Duration::from_secs(1);

/// Credit that was granted, and as much of its OFFER as has arrived.
struct Reservation {
    source: Peer,
    connection_count: u16,
    /// How many of them fit the worker's limit, which applies to all but recalled connections.
    free_count: usize,
    byte_count: usize,
    cost: Cost,
    /// When the source last sent a part of it.
    received_at: Instant,
    transfer: Option<IncomingTransfer>,
    needs_ack: bool,
    /// The source's, which has measured the round trip.
    retry_timeout: Duration,
}

impl Reservation {
    fn get_expiry(&self) -> Instant {
        self.received_at + RESERVATION_LIFETIME + 4 * self.retry_timeout
    }
}

/// The chunks of a reservation's copy, whose data the host stores.
struct IncomingCopy {
    stream: StreamReceiver,
    /// The chunks that the host has not been given.
    chunks: VecDeque<SecretBytes>,
    has_last_chunk: bool,
}

/// The connections of a batch that were restored.
struct PreparedBatch<R> {
    source: Peer,
    connections: Vec<(OfferEntry, R)>,
    /// Whether this worker has asked for them back.
    is_return: bool,
    ready_sent_at: Instant,
}

/// The READY or RELEASE of a batch, which is retransmitted until the source answers.
struct Answer {
    source: Peer,
    preparation: Preparation,
    results: Vec<u8>,
    /// Whether the source has drained or restarted, and so waits for no outcome.
    has_source_left: bool,
    retransmission: RetryTimer,
    deadline: Instant,
}

/// The incoming handoffs of one worker.
pub(crate) struct Target<R> {
    pub is_refusing: bool,
    machine: TargetMachine<PreparedBatch<R>>,
    reservations: BTreeMap<HandoffId, Reservation>,
    copies: BTreeMap<HandoffId, IncomingCopy>,
    /// Complete offers, with the time of their last fragment.
    complete_offers: VecDeque<(Instant, HandoffId)>,
    answers: BTreeMap<HandoffId, Answer>,
    /// Outcomes, with the time to forget each, and the freeze time that its DONE reports.
    outcomes: VecDeque<(Instant, HandoffId, Duration)>,
}

impl<R> Target<R> {
    pub fn new() -> Self {
        Self {
            is_refusing: false,
            machine: TargetMachine::default(),
            reservations: BTreeMap::new(),
            copies: BTreeMap::new(),
            complete_offers: VecDeque::new(),
            answers: BTreeMap::new(),
            outcomes: VecDeque::new(),
        }
    }

    pub fn count_outcomes(&self) -> usize {
        self.outcomes.len()
    }

    pub fn is_idle(&self) -> bool {
        self.answers.is_empty() && self.complete_offers.is_empty()
    }

    pub fn has_reservations(&self) -> bool {
        !self.reservations.is_empty()
    }

    pub fn handle_source_departure(&mut self, now: Instant, server_id: ServerId) {
        for answer in self.answers.values_mut() {
            if answer.source.worker.server_id == server_id {
                answer.has_source_left = true;
                answer.deadline = answer.deadline.min(now + MIN_RELEASE_DURATION);
            }
        }
    }

    pub fn next_timeout(&self) -> Instant {
        if self.copies.values().any(IncomingCopy::has_next_chunk) {
            return Instant::default();
        }
        let reservations = self.reservations.values().map(Reservation::get_expiry);
        let answers =
            (self.answers.values()).map(|answer| answer.deadline.min(answer.retransmission.due_at));
        reservations
            .chain(answers)
            .chain(self.complete_offers.front().map(|offer| offer.0))
            .chain(self.outcomes.front().map(|outcome| outcome.0))
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Reserves room for one batch, and answers with CREDIT. A request for nothing is a probe.
    pub fn handle_request<H: TargetHost>(
        &mut self,
        context: &mut Context<'_, H>,
        source: Peer,
        request: Request,
    ) {
        let (handoff_id, byte_count) = (request.handoff_id, request.byte_count as usize);
        // A recalled connection was this worker's, and may work nowhere else, so no limit applies.
        let health = &*context.health;
        let is_return = health.is_recalling_from(source.worker.server_id);
        // A join has no cost and no other target, so a worker that is behind takes it too.
        let is_join = request.is_directed && request.cost.cpu == 0;
        let is_overloaded =
            context.shared.capacity.is_behind(context.now) && !is_join && !is_return
                || self.is_restoring_parts(context.now);
        // The source repeats an unanswered request, and then prefers other targets.
        if is_overloaded || self.machine.is_known(handoff_id) {
            return;
        }
        let reserved_count = self
            .reservations
            .values()
            .map(|r| usize::from(r.connection_count))
            .sum();
        let free_capacity = count_free_slots(context, source).saturating_sub(reserved_count);
        let capacity = &mut context.shared.capacity;
        capacity.publish_credit(self.sum_credit(), free_capacity == 0);
        let cost = request.cost;
        // An upgrade in place adds no load to the machine.
        let is_upgrade = context.host.is_replacing(source.worker.server_id);
        let added_cost = if is_upgrade { Cost::default() } else { cost };
        let carried_count = match is_return {
            true => request.connection_count,
            false => (capacity.count_grantable(context.now, &request, added_cost))
                .min(free_capacity.try_into().unwrap_or(u16::MAX)),
        };
        let grant = if self.is_refusing && !is_return {
            Err(Refusal::TargetDraining)
        } else if request.has_group && !context.host.can_hold_groups() {
            Err(Refusal::NotEnrolled)
        } else if let Some(reservation) = self.reservations.get(&handoff_id) {
            Ok(reservation.connection_count)
        } else if free_capacity == 0 && !is_return
            || carried_count == 0 && request.connection_count > 0
            || byte_count > self.get_free_bytes(context)
            || self.reservations.len() == MAX_RESERVATION_COUNT
        {
            Err(Refusal::TargetFull)
        } else if byte_count == 0 {
            Ok(0)
        } else {
            let connection_count = carried_count.min(MAX_OFFER_COUNT as u16);
            let reservation = Reservation {
                source,
                connection_count,
                free_count: free_capacity,
                byte_count,
                cost: cost.scale(
                    f64::from(connection_count) / f64::from(request.connection_count.max(1)),
                ),
                received_at: context.now,
                transfer: None,
                needs_ack: false,
                retry_timeout: request.repeat_interval.min(MAX_RETRY_TIMEOUT),
            };
            self.reservations.insert(handoff_id, reservation);
            let capacity = &mut context.shared.capacity;
            capacity.record_grant(context.now, connection_count);
            capacity.publish_credit(self.sum_credit(), false);
            Ok(connection_count)
        };
        let worker_spares = context.shared.capacity.list_worker_spares();
        let credit = Credit {
            spares: context.owners.is_index_shared().then_some(SpareReport {
                core_capacity: context.shared.capacity.core_capacity(),
                worker_spares: &worker_spares,
            }),
            handoff_id,
            requested_at: request.sent_at,
            grant,
            free_capacity: u32::try_from(free_capacity).unwrap_or(u32::MAX),
        };
        context.send(source, Route::Direct, &Message::Credit(credit));
    }

    /// The cost of the connections that have credit and have not arrived.
    fn sum_credit(&self) -> Cost {
        self.reservations.values().map(|r| r.cost).sum()
    }

    fn get_free_bytes<H>(&self, context: &Context<'_, H>) -> usize {
        let reserved_bytes = self.reservations.values().map(|r| r.byte_count).sum();
        context
            .shared
            .config
            .max_offer_bytes
            .saturating_sub(reserved_bytes)
    }

    /// Stores a fragment that has credit. Any other is a duplicate or has been aborted.
    pub fn handle_fragment<H: TargetHost>(
        &mut self,
        context: &mut Context<'_, H>,
        fragment: &Fragment<'_>,
        is_parity: bool,
    ) {
        let free_bytes = self.get_free_bytes(context);
        let Some(reservation) = self.reservations.get_mut(&fragment.handoff_id) else {
            return;
        };
        if reservation.transfer.is_none() {
            reservation.transfer =
                IncomingTransfer::new(fragment, reservation.byte_count + free_bytes);
        }
        let Some(transfer) = reservation.transfer.as_mut().filter(|t| !t.is_complete()) else {
            return;
        };
        match is_parity {
            true => transfer.apply_parity(fragment),
            false => transfer.insert(fragment),
        }
        reservation.byte_count = transfer.payload.len();
        reservation.received_at = context.now;
        let copy = self.copies.get(&fragment.handoff_id);
        let is_complete = transfer.is_complete() && copy.is_none_or(IncomingCopy::is_complete);
        reservation.needs_ack = !is_complete;
        if is_complete {
            self.complete_offers
                .push_back((context.now, fragment.handoff_id));
        }
    }

    /// Stores a new chunk that has credit.
    pub fn handle_chunk<H: TargetHost>(
        &mut self,
        context: &mut Context<'_, H>,
        chunk: &Segment<'_>,
    ) {
        let handoff_id = HandoffId(chunk.stream_id);
        let Some(reservation) = self.reservations.get_mut(&handoff_id) else {
            return;
        };
        reservation.received_at = context.now;
        let is_first = !self.copies.contains_key(&handoff_id);
        let copy = self
            .copies
            .entry(handoff_id)
            .or_insert_with(|| IncomingCopy {
                stream: StreamReceiver::new(StreamKind::Copy, chunk.stream_id, reservation.source),
                chunks: VecDeque::new(),
                has_last_chunk: false,
            });
        copy.stream.receive_segments(chunk, |data, is_last| {
            copy.chunks.push_back(data.to_vec().into());
            copy.has_last_chunk |= is_last;
        });
        if is_first {
            context.host.reach_step(Step::CopyReceived);
        }
    }

    /// The incomplete copies whose connections are frozen, as an OFFER shows.
    fn list_frozen_copies(&self) -> impl Iterator<Item = (&IncomingCopy, &Reservation)> {
        (self.copies.iter())
            .filter_map(|(id, copy)| Some((copy, self.reservations.get(id)?)))
            .filter(|(copy, reservation)| reservation.transfer.is_some() && !copy.is_complete())
    }

    /// While it is true, no source gets the answer that would let it freeze further connections.
    fn is_restoring_parts(&self, now: Instant) -> bool {
        self.list_frozen_copies().any(|(copy, reservation)| {
            copy.has_next_chunk() || now < reservation.received_at + MAX_PART_INTERVAL
        })
    }

    /// Passes chunks to the host in order, for one time slice. Frozen connections come first.
    fn write_copies<H: TargetHost>(&mut self, context: &mut Context<'_, H>) {
        let mut deadline = None;
        let has_frozen_chunk = self.list_frozen_copies().any(|it| it.0.has_next_chunk());
        let slice_time = match has_frozen_chunk {
            true => context.shared.config.compute_frozen_cpu_time(),
            false => context.shared.config.batch_cpu_time,
        };
        for (handoff_id, copy) in &mut self.copies {
            let transfer = (self.reservations.get(handoff_id)).and_then(|it| it.transfer.as_ref());
            if has_frozen_chunk && transfer.is_none() {
                continue;
            }
            while let Some(data) = copy.chunks.pop_front() {
                let slice_end =
                    *deadline.get_or_insert_with(|| context.refresh_clock() + slice_time);
                context.host.write_copy(handoff_id.to_copy_id(), &data);
                if copy.is_complete() && transfer.is_some_and(IncomingTransfer::is_complete) {
                    self.complete_offers.push_back((context.now, *handoff_id));
                }
                if context.refresh_clock() >= slice_end {
                    return;
                }
            }
        }
    }

    /// Handles COMMIT, and returns whether it activated a batch.
    pub fn handle_commit<H: TargetHost<Prepared = R>>(
        &mut self,
        context: &mut Context<'_, H>,
        source: Peer,
        commit: Decision,
    ) -> bool {
        let Decision {
            preparation,
            attempt,
            ..
        } = commit;
        if self.machine.is_prepared(preparation.handoff_id) {
            context.host.reach_step(Step::CommitReceived);
        }
        let action = self.machine.handle_commit(preparation);
        let is_activated = matches!(action, CommitAction::Activate(_));
        let answer = match action {
            CommitAction::Activate(batch) => Message::Done(Decision {
                frozen_for: self.activate(
                    context,
                    preparation.handoff_id,
                    batch,
                    commit.frozen_for,
                    commit.deferred,
                ),
                deferred: 0,
                ..commit
            }),
            CommitAction::RetransmitDone => Message::Done(Decision {
                frozen_for: (self.outcomes.iter())
                    .rfind(|outcome| outcome.1 == preparation.handoff_id)
                    .map_or(Duration::MAX, |outcome| outcome.2),
                deferred: 0,
                ..commit
            }),
            CommitAction::RetransmitRelease => Message::Release {
                preparation,
                attempt,
            },
            CommitAction::Ignore => return false,
        };
        context.send_attempt(source, attempt, &answer);
        is_activated
    }

    /// Activates a batch, and returns an upper bound on its freeze time: the source's time until
    /// it got READY, plus the target's time since it sent READY.
    fn activate<H: TargetHost<Prepared = R>>(
        &mut self,
        context: &mut Context<'_, H>,
        handoff_id: HandoffId,
        batch: PreparedBatch<R>,
        frozen_until_ready: Duration,
        deferred: DeferredSet,
    ) -> Duration {
        self.answers.remove(&handoff_id);
        let frozen_for = frozen_until_ready + (context.refresh_clock() - batch.ready_sent_at);
        if batch.source.worker.server_id != context.shared.local.server_id {
            context.shared.statistics.remote_activation_time = Some(context.now);
        }
        (context.shared.capacity).record_deferrals(deferred.count_ones(), batch.connections.len());
        for (index, (entry, prepared)) in batch.connections.into_iter().enumerate() {
            context.shared.statistics.activated_count += entry.count_connections();
            (entry.list_connections()).for_each(|(key, _)| context.owners.remove_redirect(key));
            let source_id = batch.source.worker.server_id;
            let mut needs_new_ids = false;
            if batch.is_return {
                context.shared.statistics.returned_count += entry.count_connections();
                needs_new_ids = (context.health).record_return(
                    context.now,
                    source_id,
                    entry.members.is_some().then_some(entry.key),
                    entry.list_connections().map(|(key, _)| key),
                );
            }
            let epoch = entry.epoch.saturating_add(1);
            context
                .host
                .activate(entry.key, prepared, epoch, frozen_for);
            if deferred >> index & 1 != 0 && context.host.defer_arrival(entry.key) {
                context.shared.statistics.deferred_count += 1;
                continue;
            }
            for (key, epoch) in entry.list_connections() {
                (context.health).record_activation(context.now, key, epoch.saturating_add(1));
            }
            if source_id == context.shared.local.server_id {
                continue;
            }
            for (key, _) in entry.list_connections() {
                if needs_new_ids {
                    context.host.force_id_rotation(key);
                }
                // This pads the first packet, so the confirmation takes no further round trip.
                request_confirmation(context.host, key);
            }
        }
        context.host.reach_step(Step::Activated);
        let frozen_for = frozen_until_ready + (context.refresh_clock() - batch.ready_sent_at);
        let expires_at = context.now + timing::HANDOFF_RECORD_LIFETIME;
        self.outcomes
            .push_back((expires_at, handoff_id, frozen_for));
        frozen_for
    }

    pub fn handle_abort<H: TargetHost<Prepared = R>>(
        &mut self,
        context: &mut Context<'_, H>,
        handoff_id: HandoffId,
    ) {
        self.reservations.remove(&handoff_id);
        if let Some((_, batch)) = self.machine.release(handoff_id) {
            self.discard(context, handoff_id, batch);
        }
        self.answers.remove(&handoff_id);
    }

    /// Releases a batch if it is prepared, and returns whether it has been activated, if that is known.
    pub fn settle_batch<H: TargetHost<Prepared = R>>(
        &mut self,
        context: &mut Context<'_, H>,
        preparation: Preparation,
    ) -> Option<bool> {
        if let Some((_, batch)) = self.machine.release(preparation.handoff_id) {
            self.discard(context, preparation.handoff_id, batch);
        }
        self.machine.find_outcome(preparation)
    }

    /// Releases every prepared batch, and forgets the earlier outcomes.
    pub fn disown_batches<H: TargetHost<Prepared = R>>(&mut self, context: &mut Context<'_, H>) {
        for (_, handoff_id, _) in self.outcomes.drain(..) {
            self.machine.forget_outcome(handoff_id);
        }
        self.release_batches(context, |_| true);
    }

    /// Releases the prepared batches whose source `is_selected`.
    pub fn release_batches<H: TargetHost<Prepared = R>>(
        &mut self,
        context: &mut Context<'_, H>,
        is_selected: impl Fn(WorkerId) -> bool,
    ) {
        (self.reservations).retain(|_, it| !is_selected(it.source.worker));
        let answers = (self.answers.iter()).filter(|(_, it)| is_selected(it.source.worker));
        for handoff_id in Vec::from_iter(answers.map(|(id, _)| *id)) {
            if let Some((_, batch)) = self.machine.release(handoff_id) {
                self.discard(context, handoff_id, batch);
            }
        }
    }

    /// Drops the connections of a batch that the machine has released, and schedules RELEASE.
    fn discard<H: TargetHost<Prepared = R>>(
        &mut self,
        context: &mut Context<'_, H>,
        handoff_id: HandoffId,
        batch: PreparedBatch<R>,
    ) {
        let now = context.now;
        let mut idle_timeout = MIN_RELEASE_DURATION;
        for (entry, prepared) in batch.connections {
            for (key, epoch) in entry.list_connections() {
                let redirect = Redirect {
                    owner: batch.source.worker,
                    epoch,
                    route: Route::Direct,
                };
                context.owners.insert_redirect(now, key, redirect);
            }
            idle_timeout = idle_timeout.max(context.host.discard(
                entry.key,
                prepared,
                batch.source.worker,
            ));
            context.shared.statistics.discarded_count += entry.count_connections();
        }
        // A source that has committed waits this long, and only this node can let it resume. Until
        // the source answers, the batch therefore keeps the node from being safe to stop.
        if let Some(answer) = self.answers.get_mut(&handoff_id) {
            let max_duration = if answer.has_source_left {
                MIN_RELEASE_DURATION
            } else {
                context.shared.config.max_in_doubt_timeout
            };
            answer.deadline = now + idle_timeout.min(max_duration);
            answer.retransmission.due_at = now;
        }
        self.outcomes.push_back((
            now + timing::HANDOFF_RECORD_LIFETIME,
            handoff_id,
            Duration::MAX,
        ));
        context.host.reach_step(Step::Released);
    }

    pub fn poll<H: TargetHost<Prepared = R> + SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        source: &mut Source<H::Frozen>,
    ) {
        let now = context.now;
        self.reservations
            .retain(|_, reservation| now < reservation.get_expiry());
        self.write_copies(context);
        self.send_acks(context);
        self.poll_answers(context);
        if let Some(&(completed_at, _)) = self.complete_offers.front() {
            let deadline = context.compute_work_deadline(completed_at);
            while let Some((_, handoff_id)) = self.complete_offers.pop_front() {
                self.prepare(context, source, handoff_id);
                if context.refresh_clock() >= deadline {
                    break;
                }
            }
        }
        self.copies.retain(|handoff_id, _| {
            let is_reserved = self.reservations.contains_key(handoff_id);
            if !is_reserved {
                context.host.end_copy(handoff_id.to_copy_id());
            }
            is_reserved
        });
        while let Some((_, handoff_id, _)) = self.outcomes.pop_front_if(|outcome| outcome.0 <= now)
        {
            self.machine.forget_outcome(handoff_id);
        }
    }

    fn send_acks<H: TargetHost>(&mut self, context: &mut Context<'_, H>) {
        let is_restoring_parts = self.is_restoring_parts(context.now);
        for (&handoff_id, reservation) in &mut self.reservations {
            if std::mem::take(&mut reservation.needs_ack)
                && let Some(IncomingTransfer { received, .. }) = &reservation.transfer
            {
                let ack = Message::FragmentAck(StreamAck {
                    stream_id: handoff_id.0,
                    first_missing: received.first_missing() as u32,
                    bitmap: &received.build_bitmap(),
                });
                context.send(reservation.source, Route::Direct, &ack);
            }
            if let Some(copy) = self.copies.get_mut(&handoff_id)
                // A target that is behind delays its acknowledgement, which slows the source.
                && !copy.is_behind()
                && (reservation.transfer.is_some() || !is_restoring_parts)
                && copy.stream.needs_ack()
            {
                copy.stream.send_ack(context.channel, context.host);
            }
        }
    }

    fn poll_answers<H: TargetHost<Prepared = R>>(&mut self, context: &mut Context<'_, H>) {
        let now = context.now;
        let expired = self
            .answers
            .iter()
            .filter(|(_, answer)| now >= answer.deadline);
        for handoff_id in expired.map(|(id, _)| *id).collect::<Vec<_>>() {
            match self.machine.handle_source_timeout(handoff_id) {
                Some(TimeoutAction::Release(_, batch)) => self.discard(context, handoff_id, batch),
                Some(TimeoutAction::Activate(batch)) => {
                    _ = self.activate(context, handoff_id, batch, Duration::ZERO, 0)
                }
                None => _ = self.answers.remove(&handoff_id),
            }
        }
        for (&handoff_id, answer) in &mut self.answers {
            if answer.retransmission.poll(now, context.host).is_some() {
                answer.send(context, self.machine.is_prepared(handoff_id));
            }
        }
    }

    /// Restores a complete OFFER and answers with READY. A malformed one gets no answer.
    fn prepare<H: TargetHost<Prepared = R> + SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        source: &mut Source<H::Frozen>,
        handoff_id: HandoffId,
    ) -> Option<()> {
        let reservation = self.reservations.remove(&handoff_id)?;
        let payload = reservation
            .transfer
            .filter(IncomingTransfer::is_complete)?
            .payload;
        let entries = decode_offer(&payload)?;
        context.host.reach_step(Step::OfferReceived);
        let unused_count = usize::from(reservation.connection_count).saturating_sub(entries.len());
        (context.shared.capacity).refund_grant(context.now, unused_count);
        let health = &*context.health;
        let is_return = health.is_recalling_from(reservation.source.worker.server_id)
            && entries.iter().any(|entry| {
                let members = context
                    .host
                    .list_offered_members(&payload[entry.range.clone()]);
                (members.into_iter().chain([entry.key])).any(|key| health.is_recalled(key))
            });
        let mut results = Vec::with_capacity(entries.len());
        let mut connections = Vec::with_capacity(entries.len());
        for mut entry in entries {
            source.handle_offered_epoch(context, entry.key, entry.epoch);
            // Credit counts a group once, and the workers of a node with groups share their capacity.
            let is_full = !is_return && context.host.can_hold_groups() && {
                let members = (context.host).list_offered_members(&payload[entry.range.clone()]);
                members.len().max(1) > count_free_slots(context, reservation.source)
            };
            let result = if self.is_refusing && !is_return {
                Err(Refusal::TargetDraining)
            } else if is_full
                || results.len() >= reservation.connection_count.into()
                || results.len() >= reservation.free_count && !is_return
            {
                Err(Refusal::TargetFull)
            } else {
                context
                    .host
                    .prepare(entry.key, &payload[entry.range.clone()])
            };
            entry.members = context.host.list_members(entry.key);
            let result = result.map(|prepared| connections.push((entry, prepared)));
            results.push(encode_result(result));
        }
        for (key, _) in connections
            .iter()
            .flat_map(|(entry, _)| entry.list_connections())
        {
            context.owners.index_connection(context.now, key);
        }
        let fraction = connections.len() as f64 / f64::from(reservation.connection_count.max(1));
        (context.shared.capacity).record_arrival(reservation.cost.scale(fraction));
        let nonce = Nonce(context.random.random());
        let preparation = Preparation { handoff_id, nonce };
        let batch = PreparedBatch {
            source: reservation.source,
            connections,
            is_return,
            ready_sent_at: context.refresh_clock(),
        };
        self.machine.prepare(preparation, batch);
        context.host.reach_step(Step::Prepared);
        let now = context.refresh_clock();
        let answer = Answer {
            source: reservation.source,
            preparation,
            results,
            has_source_left: false,
            retransmission: RetryTimer::start(now, reservation.retry_timeout, Priority::Urgent),
            deadline: now
                + context
                    .shared
                    .config
                    .commit_timeout
                    .max(3 * reservation.retry_timeout),
        };
        answer.send(context, true);
        if reservation.retry_timeout >= MIN_REDUNDANCY_RTT {
            // The source answers each READY with a COMMIT. The flush keeps them in two packets.
            context.host.flush_messages();
            answer.send(context, true);
        }
        self.answers.insert(handoff_id, answer);
        context.host.flush_messages();
        context.host.reach_step(Step::ReadySent);
        Some(())
    }
}

/// How many more connections of `source` fit the limit. The workers of a node with groups share one
/// limit, so a move between them needs no free slot.
fn count_free_slots<H: TargetHost>(context: &mut Context<'_, H>, source: Peer) -> usize {
    let is_local = source.worker.server_id == context.shared.local.server_id;
    match is_local && context.host.can_hold_groups() {
        true => usize::MAX,
        false => context.host.get_free_capacity(),
    }
}

impl IncomingCopy {
    /// An empty chunk ends the first pass, and its acknowledgement lets the source freeze.
    fn is_behind(&self) -> bool {
        self.chunks.len() > MAX_UNWRITTEN_CHUNK_COUNT || self.chunks.iter().any(|it| it.is_empty())
    }

    fn has_next_chunk(&self) -> bool {
        !self.chunks.is_empty()
    }

    fn is_complete(&self) -> bool {
        self.has_last_chunk && self.chunks.is_empty()
    }
}

impl Answer {
    /// Sends READY, or RELEASE once the batch is released.
    fn send<H: TargetHost>(&self, context: &mut Context<'_, H>, is_prepared: bool) {
        let (preparation, attempt) = (self.preparation, self.retransmission.attempt);
        let message = if !is_prepared {
            Message::Release {
                preparation,
                attempt,
            }
        } else {
            Message::Ready {
                preparation,
                attempt,
                results: &self.results,
            }
        };
        context.send_attempt(self.source, attempt, &message);
    }
}
