//! One frozen batch: its messages, its timers and what its outcome does to each connection.

use std::time::Duration;

use quic_handoff_locator::Redirect;
use quic_handoff_peer::{
    MAX_RETRY_INTERVAL, Peer, Priority, RetryTimer, Route, get_relayed_route, list_routes,
};
use quic_handoff_types::Instant;

use super::plan::Purpose;
use super::precopy::ChunkSender;
use super::queue::MoveQueue;
use crate::config::compute_cooldown;
use crate::context::Context;
use crate::deferral::{DeferredSet, select_deferred};
use crate::host::{Outcome, SourceHost, Transition};
use crate::machine::{HandoffId, Preparation, SourceState};
use crate::message::{Decision, Message};
use crate::offer::OfferEntry;
use crate::reason::MoveReason;
use crate::refusal::Refusal;
use crate::step::Step;
use crate::transfer::OutgoingTransfer;

const OUTPUT_POLL_INTERVAL: Duration = Duration::from_micros(200);
/// How long a worker that wakes with a batch in doubt waits at least.
const ANSWER_TIMEOUT_AFTER_PAUSE: Duration = Duration::from_secs(1);

/// What the source keeps for a batch besides its state, which is in the state machine.
pub(super) struct Batch {
    pub handoff_id: HandoffId,
    pub target: Peer,
    pub purpose: Purpose,
    pub reason: MoveReason,

    /// The connections that the target has not refused.
    pub entries: Vec<OfferEntry>,
    pub transfer: OutgoingTransfer,
    /// The copy that the snapshots depend on.
    pub chunks: Option<ChunkSender>,
    /// It covers the last packets of the connections.
    pub output_mark: u64,
    /// Which of `entries` COMMIT has deferred.
    pub deferred: DeferredSet,
    pub frozen_at: Instant,
    /// The time from the freeze until the first READY.
    pub frozen_until_ready: Duration,
    /// When READY last showed that the target is there.
    pub last_ready_at: Option<Instant>,
    /// The schedule of COMMIT's retransmissions.
    pub retransmission: RetryTimer,
    /// When the source stops waiting.
    pub deadline: Instant,
}

impl Batch {
    pub fn next_timeout<F>(&self, now: Instant, state: &SourceState<F>) -> Instant {
        self.deadline.min(match state {
            SourceState::Offered(_) => (self.chunks.iter().map(|chunks| chunks.next_timeout()))
                .fold(self.transfer.next_timeout(), Instant::min),
            SourceState::Ready(..) => now + OUTPUT_POLL_INTERVAL,
            SourceState::Committed(_) => self.retransmission.due_at,
        })
    }

    /// Waits for a further answer of the target, but not beyond the stall budget. `has_work` says that
    /// it needs longer than a round trip.
    pub fn extend_deadline<H>(&mut self, context: &Context<'_, H>, has_work: bool) {
        let timeouts = context.compute_timeouts(self.target.worker.server_id, self.reason);
        let timeout = if has_work {
            timeouts.silence
        } else {
            timeouts.ready
        };
        self.deadline = (self.frozen_at + timeouts.abort).min(context.now + timeout);
    }

    /// Sends the fragments that are due.
    pub fn send_fragments<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        connections: &[H::Frozen],
    ) {
        if let (Some(chunks), [frozen]) = (&mut self.chunks, connections) {
            chunks.retransmit_chunks(context);
            chunks.send_frozen_chunks(context, frozen);
        }
        while let Some((fragment, is_retransmission)) =
            self.transfer
                .poll_fragment(context.now, self.handoff_id, context.channel, context.host)
        {
            context.shared.statistics.retransmitted_fragment_count += u64::from(is_retransmission);
            context.send(self.target, Route::Direct, &Message::Fragment(fragment));
        }
    }

    /// Sends what lets the target repair one lost message without a round trip.
    pub fn send_redundancy<H: SourceHost>(&self, context: &mut Context<'_, H>) {
        if let Some(chunks) = &self.chunks {
            chunks.retransmit_last(context);
        }
        self.transfer.send_parity(self.handoff_id, |parity| {
            context.send(self.target, Route::Direct, &Message::Parity(parity));
        });
        context.host.flush_messages();
    }

    /// Whether the connections' last packets have left the machine, so that COMMIT cannot make two
    /// machines send at once.
    pub fn poll_output(&self, host: &mut impl SourceHost) -> bool {
        (self.entries.iter()).all(|entry| host.poll_output(entry.key, self.output_mark))
    }

    /// Gives the target time to answer a COMMIT that this worker was too late to repeat.
    pub fn extend_deadline_after_pause(&mut self, now: Instant) {
        let is_expired_by_proof = self.deadline == Instant::default();
        if now - self.retransmission.due_at > MAX_RETRY_INTERVAL && !is_expired_by_proof {
            self.deadline = self.deadline.max(now + ANSWER_TIMEOUT_AFTER_PAUSE);
        }
    }

    /// Shortens the wait for the outcome if a standby has taken over every unit, and asks the target itself.
    pub fn limit_deadline_if_replaced(&mut self, now: Instant, host: &impl SourceHost) {
        if (self.entries.iter()).all(|entry| host.is_replaced(entry.key)) {
            self.deadline = self.deadline.min(now + ANSWER_TIMEOUT_AFTER_PAUSE);
        }
    }

    /// Whether a connection's last packets will not leave the machine soon.
    pub fn is_output_blocked(&self, host: &mut impl SourceHost) -> bool {
        (self.entries.iter()).any(|entry| host.is_output_blocked(entry.key))
    }

    /// Sends COMMIT, and then the held packets.
    pub fn commit<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        preparation: Preparation,
        connections: Vec<H::Frozen>,
    ) {
        context.host.reach_step(Step::Committed);
        let now = context.refresh_clock();
        let target = self.target.worker.server_id;
        self.retransmission = context.channel.start_request(now, target, Priority::Urgent);
        self.deferred =
            select_deferred(context, (target, self.reason), &self.entries, &connections);
        (context.shared.capacity).record_deferrals(self.deferred.count_ones(), self.entries.len());
        self.send_commit(context, preparation, 0);
        // Dropping a thousand members or megabytes takes milliseconds. Within one process, however,
        // the application must see `remove` before `activate`.
        if self.purpose == Purpose::Large
            && !target.may_share_process(context.shared.local.server_id)
        {
            context.host.flush_messages();
        }
        let mut idle_timeout = Duration::ZERO;
        // The cache misses of a short loop overlap.
        (self.entries.iter()).for_each(|entry| self.insert_redirect(context, entry, Route::Direct));
        for (entry, frozen) in self.entries.iter().zip(connections) {
            let min_timeout = context.host.find_min_idle_timeout(&frozen);
            let timeout = context.host.commit(entry.key, frozen, self.target.worker);
            idle_timeout = idle_timeout.max(timeout);
            if let Some(min_timeout) = min_timeout.filter(|_| self.needs_confirmation(context)) {
                (context.health).record_idle_timeout(self.target.worker.server_id, min_timeout);
            }
        }
        self.deadline = now + idle_timeout.min(context.shared.config.max_in_doubt_timeout);
        context.host.flush_messages();
        context.host.reach_step(Step::CommitSent);
    }

    /// Sends COMMIT by the routes of `attempt`.
    pub fn send_commit<H: SourceHost>(
        &self,
        context: &mut Context<'_, H>,
        preparation: Preparation,
        attempt: u8,
    ) {
        for route in list_routes(attempt) {
            let commit = Decision {
                preparation,
                frozen_for: self.frozen_until_ready,
                attempt,
                deferred: self.deferred,
                is_relayed: route != Route::Direct,
            };
            let message = Message::Commit(commit);
            let keys = &mut self.entries.iter().map(|entry| entry.key);
            let transition = Transition::Committed(preparation, keys);
            if !(context.host).hold_message(transition, (self.target, route), &message) {
                context.send(self.target, route, &message);
            }
        }
    }

    fn leaves_node<H>(&self, context: &Context<'_, H>) -> bool {
        self.target.worker.server_id != context.shared.local.server_id
    }

    fn needs_confirmation<H>(&self, context: &Context<'_, H>) -> bool {
        self.reason.needs_confirmation() && self.leaves_node(context)
    }

    fn insert_redirect<H>(&self, context: &mut Context<'_, H>, entry: &OfferEntry, route: Route) {
        for (key, epoch) in entry.list_connections() {
            let redirect = Redirect {
                owner: self.target.worker,
                epoch: epoch.saturating_add(1),
                route,
            };
            context.owners.insert_redirect(context.now, key, redirect);
        }
    }

    /// Resumes one connection that was never committed.
    pub fn resume<H: SourceHost>(
        &self,
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
        entry: &OfferEntry,
        frozen: H::Frozen,
        reason: Refusal,
    ) {
        let frozen_for = context.refresh_clock() - self.frozen_at;
        context.host.resume(entry.key, frozen, frozen_for);
        self.record_return(context, queue, entry, frozen_for, reason);
    }

    /// Restores the connections after RELEASE.
    pub fn finish_released<H: SourceHost>(
        &self,
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
    ) {
        for entry in &self.entries {
            let frozen_for = context.refresh_clock() - self.frozen_at;
            let outcome = Outcome::Released {
                snapshot: &self.transfer.payload[entry.range.clone()],
                // It must exceed the epoch of the redirects to the target that others have cached.
                epoch: entry.epoch.saturating_add(2),
                frozen_for,
            };
            (entry.list_connections()).for_each(|(key, _)| context.owners.remove_redirect(key));
            let is_replaced = context.host.is_replaced(entry.key);
            context.host.finish(entry.key, outcome);
            if context.host.get_epoch(entry.key).is_none() {
                // The application has refused the state that it had saved.
                record_loss(context, queue, entry, is_replaced);
                continue;
            }
            // The check of an earlier arrival has ended with the COMMIT.
            for (key, epoch) in entry.list_connections() {
                context
                    .health
                    .record_activation(context.now, key, epoch.saturating_add(2));
            }
            self.record_return(
                context,
                queue,
                entry,
                frozen_for,
                Refusal::TargetUnresponsive,
            );
        }
    }

    /// Drops the connections after the target activated them. `done` is its DONE, if that arrived.
    pub fn finish_done<H: SourceHost>(
        &self,
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
        done: Option<Decision>,
    ) {
        let frozen_for =
            (context.now - self.frozen_at).min(done.map_or(Duration::MAX, |done| done.frozen_for));
        let relayed_route = done
            .filter(|done| done.is_relayed)
            .and_then(|done| get_relayed_route(done.attempt));
        for entry in &self.entries {
            if let Some(route) = relayed_route {
                self.insert_redirect(context, entry, route);
            }
            context.host.finish(entry.key, Outcome::Done);
            context.shared.statistics.moved_count += entry.count_connections();
            // Any departure helps to empty a node, but a limit counts only moves to the drain's own targets.
            let helps_drain =
                queue.remove(entry.key) && queue.drain_limit.is_none() && self.leaves_node(context);
            if self.reason.is_directed() && !helps_drain {
                context.shared.statistics.directed_count += entry.count_connections();
                continue;
            }
            queue.status.moved_count += entry.count_connections();
            let copied_bytes = self.chunks.as_ref().map_or(0, |chunks| chunks.sent_bytes);
            let size = (entry.range.len() + copied_bytes) as u64;
            queue.status.snapshot_bytes += size;
            queue.status.snapshot_sizes.record(size);
            (entry.list_connections())
                .for_each(|_| queue.status.freeze_times.record_duration(frozen_for));
        }
        if self.needs_confirmation(context) {
            // Each member of a group has its own path, and can leave the group at any time.
            let [mut keys, mut deferred_keys] = [Vec::new(), Vec::new()];
            for (index, entry) in self.entries.iter().enumerate() {
                match self.deferred >> index & 1 {
                    0 => keys.extend(entry.list_connections().map(|(key, _)| key)),
                    _ => deferred_keys.push(entry.key),
                }
            }
            (context.health).record_deferred_moves(context.now, self.target, &deferred_keys);
            let groups = self.entries.iter().filter(|entry| entry.members.is_some());
            context.health.record_moves(
                context.now,
                self.target,
                &keys,
                groups.count(),
                self.reason.is_directed(),
            );
        }
        context.host.reach_step(Step::DoneReceived);
    }

    /// Drops the connections of a batch whose outcome is unknown. Their redirects stay, because
    /// the target may own them.
    pub fn finish_lost<H: SourceHost>(&self, context: &mut Context<'_, H>, queue: &mut MoveQueue) {
        for entry in &self.entries {
            let is_replaced = context.host.is_replaced(entry.key);
            context.host.finish(entry.key, Outcome::Lost);
            record_loss(context, queue, entry, is_replaced);
        }
    }

    /// Counts a unit that runs on the source again, and queues its next attempt.
    fn record_return<H>(
        &self,
        context: &mut Context<'_, H>,
        queue: &mut MoveQueue,
        entry: &OfferEntry,
        frozen_for: Duration,
        reason: Refusal,
    ) {
        context.shared.statistics.aborted_count += entry.count_connections();
        queue.status.aborted_count += entry.count_connections();
        queue.status.freeze_times.record_duration(frozen_for);
        if self.reason.is_directed() {
            queue.fail_request(entry.key);
        }
        let retry_at = context.now + compute_cooldown(frozen_for);
        queue.delay_until(context, entry.key, reason, retry_at);
    }
}

fn record_loss<H>(
    context: &mut Context<'_, H>,
    queue: &mut MoveQueue,
    entry: &OfferEntry,
    is_replaced: bool,
) {
    queue.remove(entry.key);
    if is_replaced {
        return;
    }
    context.shared.statistics.lost_count += entry.count_connections();
    context.shared.statistics.lost_group_count += u64::from(entry.members.is_some());
    queue.status.lost_count += entry.count_connections();
}
