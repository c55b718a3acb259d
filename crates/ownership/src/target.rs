//! The target's side of a handoff: credit, reassembly, preparation and activation.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_types::{Instant, ServerId};
use rand::RngExt;

use crate::backoff::{Backoff, MIN_REPEAT_INTERVAL};
use crate::context::Context;
use crate::link::Peer;
use crate::machine::{CommitAction, HandoffId, Nonce, Preparation, TargetMachine, TimeoutAction};
use crate::message::{Credit, Decision, Fragment, Message, Request, encode_verdict};
use crate::offer::{MAX_OFFER_COUNT, OfferEntry, decode_offer};
use crate::redirect::Redirect;
use crate::source::Source;
use crate::transfer::IncomingTransfer;
use crate::{Host, Refusal, Route, Step};

/// How long credit stays reserved for a source that sends nothing.
const RESERVATION_LIFETIME: Duration = Duration::from_millis(300);
/// A worker whose client packets wait longer than this gives no credit. Peer messages bypass that
/// queue, so without the limit it would take connections faster than it can serve them.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(10);
const MAX_RESERVATION_COUNT: usize = 1_024;
/// The longest time between two copies of READY or RELEASE.
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(30);
/// The least time for which RELEASE is repeated. Afterwards, only a COMMIT triggers it.
const MIN_RELEASE_DURATION: Duration = Duration::from_secs(1);
/// How long an outcome is remembered. It must exceed the source's `max_in_doubt_timeout`.
const OUTCOME_LIFETIME: Duration = Duration::from_secs(30);

/// Credit that was granted, and as much of its OFFER as has arrived.
struct Reservation {
    source: Peer,
    connection_count: u16,
    byte_count: usize,
    expires_at: Instant,
    transfer: Option<IncomingTransfer>,
    needs_ack: bool,
    repeat_interval: Duration,
}

/// A batch that is prepared, or released without the source's acknowledgement.
struct Batch {
    source: Peer,
    preparation: Preparation,
    /// The connections that were restored.
    entries: Vec<OfferEntry>,
    verdicts: Vec<u8>,
    ready_sent_at: Instant,
    is_released: bool,
    /// Whether the source has drained or restarted, and so waits for no outcome.
    has_source_left: bool,
    repeat: Backoff,
    deadline: Instant,
}

/// The incoming handoffs of one worker.
#[derive(Default)]
pub(crate) struct Target {
    pub is_refusing: bool,
    machine: TargetMachine,
    reservations: BTreeMap<HandoffId, Reservation>,
    /// Complete offers, with the time of their last fragment.
    complete_offers: VecDeque<(Instant, HandoffId)>,
    batches: BTreeMap<HandoffId, Batch>,
    /// Outcomes, with the time to forget each.
    outcomes: VecDeque<(Instant, HandoffId)>,
}

impl Target {
    pub fn count_outcomes(&self) -> usize {
        self.outcomes.len()
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty() && self.complete_offers.is_empty()
    }

    pub fn has_reservations(&self) -> bool {
        !self.reservations.is_empty()
    }

    pub fn handle_source_departure(&mut self, now: Instant, server_id: ServerId) {
        for batch in self.batches.values_mut() {
            if batch.source.worker.server_id == server_id {
                batch.has_source_left = true;
                batch.deadline = batch.deadline.min(now + MIN_RELEASE_DURATION);
            }
        }
    }

    pub fn next_timeout(&self) -> Instant {
        let reservations = self.reservations.values().map(|r| r.expires_at);
        let batches = self
            .batches
            .values()
            .map(|b| b.deadline.min(b.repeat.due_at));
        let queues = [&self.complete_offers, &self.outcomes];
        let fronts = queues
            .into_iter()
            .filter_map(|queue| Some(queue.front()?.0));
        reservations
            .chain(batches)
            .chain(fronts)
            .min()
            .unwrap_or(Instant::NEVER)
    }

    /// Reserves room for one batch, and answers with CREDIT. A request for nothing is a probe.
    pub fn handle_request<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        source: Peer,
        request: Request,
    ) {
        let (handoff_id, byte_count) = (request.handoff_id, request.byte_count as usize);
        let is_overloaded = context.shared.get_input_delay(context.now) > MAX_INPUT_DELAY;
        // The source repeats an unanswered request, and then prefers other targets.
        if is_overloaded || self.machine.is_known(handoff_id) {
            return;
        }
        let reserved_count = self
            .reservations
            .values()
            .map(|r| usize::from(r.connection_count))
            .sum();
        let free_capacity = context
            .host
            .get_free_capacity()
            .saturating_sub(reserved_count);
        let grant = if self.is_refusing {
            Err(Refusal::TargetDraining)
        } else if let Some(reservation) = self.reservations.get(&handoff_id) {
            Ok(reservation.connection_count)
        } else if free_capacity == 0
            || byte_count > self.get_free_bytes(context)
            || self.reservations.len() == MAX_RESERVATION_COUNT
        {
            Err(Refusal::TargetFull)
        } else if byte_count == 0 {
            Ok(0)
        } else {
            let connection_count = request
                .connection_count
                .min(free_capacity.min(MAX_OFFER_COUNT) as u16);
            let reservation = Reservation {
                source,
                connection_count,
                byte_count,
                expires_at: context.now + RESERVATION_LIFETIME,
                transfer: None,
                needs_ack: false,
                repeat_interval: request.repeat_interval.max(MIN_REPEAT_INTERVAL),
            };
            self.reservations.insert(handoff_id, reservation);
            Ok(connection_count)
        };
        let credit = Credit {
            handoff_id,
            requested_at: request.sent_at,
            grant,
            free_capacity: u32::try_from(free_capacity).unwrap_or(u32::MAX),
        };
        context.send(source, Route::Direct, &Message::Credit(credit));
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
    pub fn handle_fragment<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        fragment: &Fragment<'_>,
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
        transfer.insert(fragment);
        reservation.byte_count = transfer.payload.len();
        reservation.expires_at = context.now + RESERVATION_LIFETIME;
        reservation.needs_ack = !transfer.is_complete();
        if transfer.is_complete() {
            self.complete_offers
                .push_back((context.now, fragment.handoff_id));
        }
    }

    /// Handles COMMIT, and returns whether it activated a batch.
    pub fn handle_commit<H: Host>(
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
        let is_prepared = self
            .batches
            .get(&preparation.handoff_id)
            .is_some_and(|b| !b.is_released);
        if is_prepared {
            context.host.reach_step(Step::CommitReceived);
        }
        let action = self.machine.handle_commit(preparation);
        let answer = match action {
            CommitAction::Activate => Message::Done(Decision {
                frozen_for: self.activate(context, preparation.handoff_id, commit.frozen_for),
                ..commit
            }),
            // The source then uses its own bound on the freeze time.
            CommitAction::RepeatDone => Message::Done(Decision {
                frozen_for: Duration::MAX,
                ..commit
            }),
            CommitAction::RepeatRelease => Message::Release {
                preparation,
                attempt,
            },
            CommitAction::Ignore => return false,
        };
        context.send_attempt(source, attempt, &answer);
        action == CommitAction::Activate
    }

    /// Activates a batch, and returns an upper bound on its freeze time: the source's time until
    /// it got READY, plus the target's time since it sent READY.
    fn activate<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        handoff_id: HandoffId,
        frozen_until_ready: Duration,
    ) -> Duration {
        let batch = self
            .batches
            .remove(&handoff_id)
            .expect("a prepared batch has an entry");
        let frozen_for = frozen_until_ready + (context.refresh_clock() - batch.ready_sent_at);
        for entry in &batch.entries {
            context.shared.redirects.remove(entry.key);
            context
                .host
                .activate(entry.key, entry.epoch.saturating_add(1), frozen_for);
        }
        context.shared.statistics.activated_count += batch.entries.len() as u64;
        self.outcomes
            .push_back((context.now + OUTCOME_LIFETIME, handoff_id));
        context.host.reach_step(Step::Activated);
        frozen_until_ready + (context.refresh_clock() - batch.ready_sent_at)
    }

    pub fn handle_abort<H: Host>(&mut self, context: &mut Context<'_, H>, handoff_id: HandoffId) {
        self.reservations.remove(&handoff_id);
        if self.machine.release(handoff_id).is_some() {
            self.discard(context, handoff_id);
        }
        self.batches.remove(&handoff_id);
    }

    /// Drops the connections of a batch that the machine has released, and schedules RELEASE.
    fn discard<H: Host>(&mut self, context: &mut Context<'_, H>, handoff_id: HandoffId) {
        let now = context.now;
        let batch = self
            .batches
            .get_mut(&handoff_id)
            .expect("a prepared batch has an entry");
        let mut idle_timeout = MIN_RELEASE_DURATION;
        for entry in batch.entries.drain(..) {
            let redirect = Redirect {
                owner: batch.source.worker,
                epoch: entry.epoch,
                route: Route::Direct,
            };
            context.shared.redirects.insert(now, entry.key, redirect);
            idle_timeout = idle_timeout.max(context.host.discard(entry.key, batch.source.worker));
            context.shared.statistics.discarded_count += 1;
        }
        batch.is_released = true;
        // A source that has committed waits this long, and only this node can let it resume. Until
        // the source answers, the batch therefore keeps the node from being safe to stop.
        let max_duration = if batch.has_source_left {
            MIN_RELEASE_DURATION
        } else {
            context.shared.config.max_in_doubt_timeout
        };
        batch.deadline = now + idle_timeout.min(max_duration);
        batch.repeat.due_at = now;
        self.outcomes
            .push_back((now + OUTCOME_LIFETIME, handoff_id));
        context.host.reach_step(Step::Released);
    }

    pub fn poll<H: Host>(&mut self, context: &mut Context<'_, H>, source: &mut Source) {
        let now = context.now;
        self.reservations
            .retain(|_, reservation| now < reservation.expires_at);
        self.send_acks(context);
        self.poll_batches(context);
        if let Some(&(completed_at, _)) = self.complete_offers.front() {
            let deadline = context.compute_work_deadline(completed_at);
            while let Some((_, handoff_id)) = self.complete_offers.pop_front() {
                self.prepare(context, source, handoff_id);
                if context.refresh_clock() >= deadline {
                    break;
                }
            }
        }
        while let Some((_, handoff_id)) = self.outcomes.pop_front_if(|outcome| outcome.0 <= now) {
            self.machine.forget_outcome(handoff_id);
        }
    }

    fn send_acks<H: Host>(&mut self, context: &mut Context<'_, H>) {
        for (&handoff_id, reservation) in &mut self.reservations {
            if std::mem::take(&mut reservation.needs_ack)
                && let Some(transfer) = &reservation.transfer
            {
                let (first_missing, bitmap) = transfer.build_ack();
                let ack = Message::FragmentAck {
                    handoff_id,
                    first_missing,
                    bitmap: &bitmap,
                };
                context.send(reservation.source, Route::Direct, &ack);
            }
        }
    }

    fn poll_batches<H: Host>(&mut self, context: &mut Context<'_, H>) {
        let now = context.now;
        let expired = self
            .batches
            .iter()
            .filter(|(_, batch)| now >= batch.deadline);
        for handoff_id in expired.map(|(id, _)| *id).collect::<Vec<_>>() {
            match self.machine.handle_source_timeout(handoff_id) {
                Some(TimeoutAction::Release(_)) => self.discard(context, handoff_id),
                Some(TimeoutAction::Activate) => {
                    _ = self.activate(context, handoff_id, Duration::ZERO)
                }
                None => _ = self.batches.remove(&handoff_id),
            }
        }
        for batch in self.batches.values_mut() {
            if batch.repeat.poll(now) {
                batch.send_state(context);
            }
        }
    }

    /// Restores a complete OFFER and answers with READY. A malformed one gets no answer.
    fn prepare<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        source: &mut Source,
        handoff_id: HandoffId,
    ) -> Option<()> {
        let reservation = self.reservations.remove(&handoff_id)?;
        let payload = reservation
            .transfer
            .filter(IncomingTransfer::is_complete)?
            .payload;
        let mut entries = decode_offer(&payload)?;
        context.host.reach_step(Step::OfferReceived);
        let mut verdicts = Vec::with_capacity(entries.len());
        entries.retain(|entry| {
            source.handle_offered_epoch(context, entry.key, entry.epoch);
            let verdict = if self.is_refusing {
                Err(Refusal::TargetDraining)
            } else if verdicts.len() >= reservation.connection_count.into() {
                Err(Refusal::TargetFull)
            } else {
                context
                    .host
                    .prepare(entry.key, &payload[entry.range.clone()])
            };
            verdicts.push(encode_verdict(verdict));
            verdict.is_ok()
        });
        let nonce = Nonce(context.shared.random.random());
        let preparation = Preparation { handoff_id, nonce };
        self.machine.prepare(preparation);
        context.host.reach_step(Step::Prepared);
        let now = context.refresh_clock();
        let batch = Batch {
            source: reservation.source,
            preparation,
            entries,
            verdicts,
            ready_sent_at: now,
            is_released: false,
            has_source_left: false,
            repeat: Backoff::start(now, reservation.repeat_interval, MAX_REPEAT_INTERVAL),
            deadline: now + context.shared.config.commit_timeout,
        };
        batch.send_state(context);
        self.batches.insert(handoff_id, batch);
        context.host.reach_step(Step::ReadySent);
        Some(())
    }
}

impl Batch {
    /// Sends READY, or RELEASE once the batch is released.
    fn send_state<H: Host>(&self, context: &mut Context<'_, H>) {
        let (preparation, attempt) = (self.preparation, self.repeat.attempt);
        let message = if self.is_released {
            Message::Release {
                preparation,
                attempt,
            }
        } else {
            Message::Ready {
                preparation,
                attempt,
                verdicts: &self.verdicts,
            }
        };
        context.send_attempt(self.source, attempt, &message);
    }
}
