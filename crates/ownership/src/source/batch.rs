//! One frozen batch: its messages, its timers and what its outcome does to each connection.

use std::time::Duration;

use quic_handoff_types::Instant;

use super::queue::DrainQueue;
use super::scheduler::Purpose;
use crate::backoff::{Backoff, get_relayed_route, list_routes};
use crate::context::Context;
use crate::link::Peer;
use crate::machine::{HandoffId, Preparation};
use crate::message::{Decision, Message};
use crate::offer::OfferEntry;
use crate::redirect::Redirect;
use crate::transfer::OutgoingTransfer;
use crate::{Host, Outcome, Refusal, Route, Step};

const MAX_COMMIT_INTERVAL: Duration = Duration::from_millis(250);
/// The longest time until the first repetition of COMMIT, however slow the target has been.
const MAX_FIRST_COMMIT_INTERVAL: Duration = Duration::from_millis(30);

/// What a batch waits for. The state machine, not this, decides which transitions are allowed.
#[derive(Clone, Copy)]
pub(super) enum Phase {
    Offered,
    /// READY has arrived, most recently at `confirmed_at`.
    Ready {
        confirmed_at: Instant,
    },
    Committed {
        preparation: Preparation,
        repeat: Backoff,
    },
}

pub(super) struct Batch {
    pub handoff_id: HandoffId,
    pub target: Peer,
    pub purpose: Purpose,
    /// The connections that the target has not refused.
    pub entries: Vec<OfferEntry>,
    pub transfer: OutgoingTransfer,
    pub barrier_sequence: u64,
    pub frozen_at: Instant,
    /// The time from the freeze until the first READY.
    pub frozen_until_ready: Duration,
    pub phase: Phase,
    /// When the source stops waiting.
    pub deadline: Instant,
}

impl Batch {
    pub fn next_timeout(&self) -> Instant {
        self.deadline.min(match self.phase {
            Phase::Offered => self.transfer.next_timeout(),
            Phase::Ready { .. } => Instant::NEVER,
            Phase::Committed { repeat, .. } => repeat.due_at,
        })
    }

    /// Waits for `timeout` from now, but not beyond the stall budget.
    pub fn extend_deadline<H>(&mut self, context: &Context<'_, H>, timeout: Duration) {
        let limit = self.frozen_at + context.shared.config.stall_budget;
        self.deadline = limit.min(context.now + timeout);
    }

    /// Sends the fragments or the repetition of COMMIT that are due.
    pub fn poll_transmit<H: Host>(&mut self, context: &mut Context<'_, H>) {
        match &mut self.phase {
            Phase::Offered => {
                while let Some((fragment, is_retransmission)) =
                    self.transfer.poll_fragment(context.now, self.handoff_id)
                {
                    context.shared.statistics.retransmitted_fragment_count +=
                        u64::from(is_retransmission);
                    context.send(self.target, Route::Direct, &Message::Fragment(fragment));
                }
            }
            Phase::Ready { .. } => {}
            Phase::Committed { repeat, .. } => {
                if repeat.poll(context.now) {
                    let attempt = repeat.attempt;
                    self.send_commit(context, attempt);
                }
            }
        }
    }

    /// Sends COMMIT, and then the held packets.
    pub fn commit<H: Host>(
        &mut self,
        context: &mut Context<'_, H>,
        preparation: Preparation,
        repeat_interval: Duration,
    ) {
        context.host.reach_step(Step::Committed);
        let now = context.refresh_clock();
        let repeat = Backoff::start(
            now,
            repeat_interval.min(MAX_FIRST_COMMIT_INTERVAL),
            MAX_COMMIT_INTERVAL,
        );
        self.phase = Phase::Committed {
            preparation,
            repeat,
        };
        self.send_commit(context, 0);
        let mut idle_timeout = Duration::ZERO;
        for entry in &self.entries {
            self.redirect(context, entry, Route::Direct);
            idle_timeout = idle_timeout.max(context.host.commit(entry.key, self.target.worker));
        }
        self.deadline = now + idle_timeout.min(context.shared.config.max_in_doubt_timeout);
        context.host.reach_step(Step::CommitSent);
    }

    /// Sends COMMIT by the routes of `attempt`.
    pub fn send_commit<H: Host>(&self, context: &mut Context<'_, H>, attempt: u8) {
        let Phase::Committed { preparation, .. } = self.phase else {
            return;
        };
        for route in list_routes(attempt) {
            let commit = Decision {
                preparation,
                frozen_for: self.frozen_until_ready,
                attempt,
                is_relayed: route != Route::Direct,
            };
            context.send(self.target, route, &Message::Commit(commit));
        }
    }

    fn redirect<H>(&self, context: &mut Context<'_, H>, entry: &OfferEntry, route: Route) {
        let redirect = Redirect {
            owner: self.target.worker,
            epoch: entry.epoch.saturating_add(1),
            route,
        };
        context
            .shared
            .redirects
            .insert(context.now, entry.key, redirect);
    }

    /// Resumes one connection that was never committed.
    pub fn resume<H: Host>(
        &self,
        context: &mut Context<'_, H>,
        queue: &mut DrainQueue,
        entry: &OfferEntry,
        reason: Refusal,
    ) {
        let frozen_for = context.refresh_clock() - self.frozen_at;
        context.host.resume(entry.key, frozen_for);
        record_return(context, queue, entry, frozen_for, reason);
    }

    /// Restores the connections after RELEASE.
    pub fn finish_released<H: Host>(&self, context: &mut Context<'_, H>, queue: &mut DrainQueue) {
        for entry in &self.entries {
            let frozen_for = context.refresh_clock() - self.frozen_at;
            let outcome = Outcome::Released {
                snapshot: &self.transfer.payload[entry.range.clone()],
                // It must exceed the epoch of the redirects to the target that others have cached.
                epoch: entry.epoch.saturating_add(2),
                frozen_for,
            };
            context.shared.redirects.remove(entry.key);
            context.host.finish(entry.key, outcome);
            record_return(
                context,
                queue,
                entry,
                frozen_for,
                Refusal::TargetUnresponsive,
            );
        }
    }

    /// Drops the connections after the target activated them. `done` is its DONE, if that arrived.
    pub fn finish_done<H: Host>(
        &self,
        context: &mut Context<'_, H>,
        queue: &mut DrainQueue,
        done: Option<Decision>,
    ) {
        let frozen_for =
            (context.now - self.frozen_at).min(done.map_or(Duration::MAX, |done| done.frozen_for));
        let relayed_route = done
            .filter(|done| done.is_relayed)
            .and_then(|done| get_relayed_route(done.attempt));
        for entry in &self.entries {
            if let Some(route) = relayed_route {
                self.redirect(context, entry, route);
            }
            context.host.finish(entry.key, Outcome::Done);
            context.shared.statistics.moved_count += 1;
            queue.remove(entry.key);
            queue.status.moved_count += 1;
            queue.status.snapshot_bytes += entry.range.len() as u64;
            queue.status.snapshot_sizes.record(entry.range.len() as u64);
            queue.status.freeze_times.record_duration(frozen_for);
        }
        context.host.reach_step(Step::DoneReceived);
    }

    /// Drops the connections of a batch whose outcome is unknown. Their redirects stay, because
    /// the target may own them.
    pub fn finish_lost<H: Host>(&self, context: &mut Context<'_, H>, queue: &mut DrainQueue) {
        for entry in &self.entries {
            context.host.finish(entry.key, Outcome::Lost);
            context.shared.statistics.lost_count += 1;
            queue.remove(entry.key);
            queue.status.lost_count += 1;
        }
    }
}

/// Counts a connection that runs on the source again, and queues its next attempt.
fn record_return<H>(
    context: &mut Context<'_, H>,
    queue: &mut DrainQueue,
    entry: &OfferEntry,
    frozen_for: Duration,
    reason: Refusal,
) {
    context.shared.statistics.aborted_count += 1;
    queue.status.aborted_count += 1;
    queue.status.freeze_times.record_duration(frozen_for);
    let retry_at = context.now + crate::compute_cooldown(frozen_for);
    queue.delay_until(context, entry.key, reason, retry_at);
}
