//! Sends the bulk of a large connection's state while the connection still runs.
//!
//! The host reads the state in passes, each of which has what is new since the last. When the first
//! pass has arrived and a later one is short, the connection freezes, and its snapshot has only the
//! rest. A copy grants no ownership, so either side may drop it at any time.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_peer::{Priority, Route, StreamAck, StreamKind, StreamSender};
use quic_handoff_types::{ConnectionKey, Instant, SecretBytes, ServerId};

use super::path::Path;
use super::plan::Plan;
use super::scheduler::Scheduler;
use crate::config::RESERVATION_LIFETIME;
use crate::context::Context;
use crate::host::SourceHost;
use crate::machine::HandoffId;
use crate::message::Message;
use crate::refusal::Refusal;
use crate::step::Step;

/// The pause between two passes.
const PASS_INTERVAL: Duration = Duration::from_millis(1);
/// A pass within this time or this size leaves so little behind that the connection can freeze.
const SHORT_PASS_TIME: Duration = Duration::from_millis(2);
const SHORT_PASS_BYTES: usize = 16 << 10;
/// A copy that waits for its turn sends a chunk this often, which keeps its credit.
const KEEP_ALIVE_INTERVAL: Duration = RESERVATION_LIFETIME.checked_div(6).unwrap();
/// How far the pace can catch up in one burst.
const MAX_PACING_DEBT: Duration = Duration::from_micros(500);
/// While more peer messages than this wait in the node's transmit queue, a copy only trickles.
/// Client packets wait behind them: 0.5 ms at 1 Gbit/s.
const MAX_NODE_UNSENT_BYTES: usize = 64 << 10;
/// Each stream can write a little despite the throttle, so passes may never become short. After this
/// many throttled passes, one within a quarter of the stall budget is enough.
const MAX_THROTTLED_PASS_COUNT: usize = 4;
/// A copy without such a pass is refused once it has been throttled for this long.
const MAX_THROTTLED_TIME: Duration = Duration::from_secs(2);
const TRICKLE_INTERVAL: Duration = Duration::from_millis(2);
const QUEUE_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The chunks of one copy that may need retransmission.
pub(super) struct ChunkSender {
    handoff_id: HandoffId,
    pub stream: StreamSender,
    last_index: Option<usize>,
    pub sent_bytes: usize,
    /// Whether only the time slice has ended the last call of `send_frozen_chunks`.
    pub is_interrupted: bool,
}

/// A plan that has credit, and whose connection is being copied.
pub(super) struct Precopy {
    pub plan: Plan,
    chunks: ChunkSender,
    started_at: Instant,
    acknowledged_at: Instant,
    sent_at: Instant,
    /// When the current pass starts, and `sent_bytes` then.
    pass_start: (Instant, usize),
    /// The number of chunks in the first pass, once it has ended.
    first_pass_count: Option<usize>,
    has_caught_up: bool,
    /// When the connection's writes were throttled, and the passes that have ended since.
    throttling: Option<(Instant, usize)>,
    /// When the next chunk can be read, unless it waits for an acknowledgement.
    read_at: Instant,
}

/// What the copies may send in one poll.
struct Budget {
    /// Bytes before the transmit queue is measured again.
    remaining_bytes: usize,
    is_queue_long: bool,
    /// When the worker returns to its client packets.
    deadline: Instant,
}

/// The state of a copy after a poll.
enum Progress {
    Copying,
    CanFreeze,
    TimedOut,
    /// The connection cannot move within the stall budget.
    Refused(Refusal),
}

impl Budget {
    fn measure<H: SourceHost>(context: &mut Context<'_, H>) -> Self {
        let share = MAX_NODE_UNSENT_BYTES / usize::from(context.shared.config.get_limit_divisor());
        let share = share.max(16 << 10);
        let remaining_bytes = share.saturating_sub(context.host.count_unsent_message_bytes());
        Self {
            remaining_bytes: remaining_bytes.max(1),
            is_queue_long: remaining_bytes < share / 2,
            deadline: context.now + context.shared.config.batch_cpu_time,
        }
    }

    /// Whether another chunk may be sent. A budget that is spent is renewed if time remains, and the
    /// link has taken the previous chunks.
    fn allows_chunk<H: SourceHost>(&mut self, context: &mut Context<'_, H>) -> bool {
        if self.remaining_bytes == 0
            && !self.is_queue_long
            && context.refresh_clock() < self.deadline
        {
            context.host.flush_messages();
            let renewed = Self::measure(context);
            self.is_queue_long = renewed.is_queue_long;
            self.remaining_bytes = renewed.remaining_bytes * usize::from(!renewed.is_queue_long);
        }
        self.remaining_bytes > 0
    }
}

impl ChunkSender {
    fn send_next<H: SourceHost>(&mut self, context: &mut Context<'_, H>, data: SecretBytes) {
        context.shared.statistics.copied_bytes += data.len() as u64;
        self.sent_bytes += data.len();
        let is_last = self.last_index.is_some();
        (self.stream).send(context.now, data, is_last, context.channel, context.host);
    }

    /// Sends more of what the frozen connection's snapshot has left out, and marks the last chunk.
    pub fn send_frozen_chunks<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        frozen: &H::Frozen,
    ) {
        self.stream.sender.priority = Priority::Urgent;
        let deadline = context.now + context.shared.config.compute_frozen_cpu_time();
        let mut flush_at = context.now;
        let max_length = context.channel.max_segment_size();
        self.is_interrupted = false;
        while self.last_index.is_none()
            && !self.is_interrupted
            && self.stream.can_send(context.channel)
        {
            let mut data = SecretBytes::from(Vec::with_capacity(max_length));
            let copy_id = self.handoff_id.to_copy_id();
            if (context.host).read_frozen_copy(copy_id, frozen, &mut data, max_length) {
                self.last_index = Some(self.stream.sender.count_sent());
            }
            self.send_next(context, data);
            self.is_interrupted = self.last_index.is_none() && context.refresh_clock() >= deadline;
            if context.now >= flush_at {
                // The target restores these chunks while the next are encoded.
                context.host.flush_messages();
                flush_at = context.now + context.shared.config.batch_cpu_time / 2;
            }
        }
    }

    pub fn next_timeout(&self) -> Instant {
        if self.is_interrupted {
            Instant::default()
        } else {
            self.stream.sender.next_timeout()
        }
    }

    pub fn retransmit_last<H: SourceHost>(&self, context: &mut Context<'_, H>) {
        if let Some(index) = self.last_index {
            self.stream.transmit(index, context.channel, context.host);
        }
    }

    pub fn retransmit_chunks<H: SourceHost>(&mut self, context: &mut Context<'_, H>) {
        context.shared.statistics.retransmitted_fragment_count +=
            (self.stream).poll(context.now, context.channel, context.host);
    }
}

impl Precopy {
    /// Starts the copy of `key`, which is the only one of `plan`.
    pub fn start<H: SourceHost>(
        context: &mut Context<'_, H>,
        plan: Plan,
        key: ConnectionKey,
    ) -> Self {
        let (now, stall_budget) = (context.now, context.shared.config.stall_budget);
        (context.host).start_copy(plan.handoff_id.to_copy_id(), key, stall_budget);
        Self {
            chunks: ChunkSender {
                handoff_id: plan.handoff_id,
                stream: StreamSender::new(
                    StreamKind::Copy,
                    plan.handoff_id.0,
                    plan.target,
                    Priority::Handoff,
                ),
                last_index: None,
                sent_bytes: 0,
                is_interrupted: false,
            },
            plan,
            started_at: now,
            acknowledged_at: now,
            sent_at: now,
            pass_start: (now, 0),
            first_pass_count: None,
            has_caught_up: false,
            throttling: None,
            read_at: now,
        }
    }

    /// About how many bytes of the first pass have not been read.
    pub fn count_unread_bytes(&self) -> usize {
        match self.first_pass_count {
            None => self.plan.copy_bytes.saturating_sub(self.chunks.sent_bytes),
            Some(_) => 0,
        }
    }

    pub fn next_timeout(&self) -> Instant {
        (self.chunks.stream.sender.next_timeout())
            .min(self.read_at)
            .min(self.sent_at + KEEP_ALIVE_INTERVAL)
    }

    /// Sends what is due. `in_flight_bytes` counts all copies to the same node.
    fn poll<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        path: &mut Path,
        in_flight_bytes: &mut usize,
        budget: &mut Budget,
    ) -> Progress {
        let now = context.now;
        let target = self.plan.target.worker.server_id;
        let peer_path = context.channel.get_path(target);
        let timeout =
            context.compute_timeouts(target, self.plan.reason).silence + 2 * KEEP_ALIVE_INTERVAL;
        if now - self.acknowledged_at > timeout {
            return Progress::TimedOut;
        }
        self.chunks.retransmit_chunks(context);
        let was_empty = self.chunks.stream.sender.count_sent() == 0;
        let mut can_freeze = false;
        loop {
            self.read_at = if *in_flight_bytes >= peer_path.get_window_size()
                || !self.chunks.stream.sender.has_capacity()
            {
                Instant::NEVER
            } else if budget.is_queue_long && now < path.next_chunk_at + TRICKLE_INTERVAL {
                now + QUEUE_POLL_INTERVAL
            } else {
                path.next_chunk_at.max(self.pass_start.0)
            };
            if now < self.read_at || can_freeze || !budget.allows_chunk(context) {
                break;
            }
            let (length, is_short_pass) = match self.send_next_chunk(context) {
                Ok(result) => result,
                Err(reason) => return Progress::Refused(reason),
            };
            *in_flight_bytes += length;
            // A call that finds nothing takes time too.
            budget.remaining_bytes = budget.remaining_bytes.saturating_sub(length.max(1 << 10));
            path.next_chunk_at = path.next_chunk_at.max(now - MAX_PACING_DEBT)
                + peer_path.compute_pacing_delay(length);
            can_freeze = is_short_pass && self.has_first_pass_arrived();
        }
        if now >= self.sent_at + KEEP_ALIVE_INTERVAL {
            self.sent_at = now;
            self.chunks.send_next(context, SecretBytes::default());
        }
        if was_empty && self.chunks.stream.sender.count_sent() > 0 {
            context.host.flush_messages();
            context.host.reach_step(Step::CopySent);
        }
        // Past twice the expected size, the application writes at least half as fast as the copy.
        let is_behind = !self.has_caught_up || now - self.pass_start.0 > 10 * SHORT_PASS_TIME;
        let is_throttled = self.throttling.is_some();
        if is_behind && !is_throttled && self.chunks.sent_bytes > 2 * self.plan.copy_bytes {
            self.throttling = Some((now, 0));
            context
                .host
                .throttle_copy(self.plan.handoff_id.to_copy_id());
        }
        let is_diverging = self.throttling.is_some_and(|(start_time, pass_count)| {
            pass_count >= MAX_THROTTLED_PASS_COUNT && now - start_time >= MAX_THROTTLED_TIME
        });
        if !can_freeze && is_diverging && !self.has_caught_up {
            return Progress::Refused(Refusal::StallBudget);
        } else if !can_freeze {
            return Progress::Copying;
        }
        if self.chunks.sent_bytes > 8 * peer_path.get_window_size() {
            path.record_rate(now, self.chunks.sent_bytes, now - self.started_at);
        }
        Progress::CanFreeze
    }

    fn has_first_pass_arrived(&self) -> bool {
        (self.first_pass_count)
            .is_some_and(|count| self.chunks.stream.sender.first_missing() >= count)
    }

    /// Returns the chunk's length, and whether it ended a short pass.
    fn send_next_chunk<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
    ) -> Result<(usize, bool), Refusal> {
        let now = context.now;
        let max_length = context.channel.max_segment_size();
        let mut data = Vec::with_capacity(max_length);
        let copy_id = self.plan.handoff_id.to_copy_id();
        let start_time = context.host.read_clock();
        let has_pass_ended = context.host.read_copy(copy_id, &mut data, max_length)?;
        let read_time = context.host.read_clock() - start_time;
        if read_time >= context.shared.config.stall_budget {
            // The freeze would call the same `save`.
            return Err(Refusal::StallBudget);
        } else if read_time > SHORT_PASS_TIME {
            // The worker has not listened meanwhile, so that is no silence of the target.
            self.acknowledged_at += read_time;
        }
        let length = data.len();
        if length > 0 {
            self.sent_at = now;
            self.chunks.send_next(context, data.into());
        }
        if has_pass_ended && self.first_pass_count.is_none() {
            // The target acknowledges an empty chunk when it has processed all earlier ones.
            self.chunks.send_next(context, SecretBytes::default());
            self.first_pass_count = Some(self.chunks.stream.sender.count_sent());
        }
        if has_pass_ended {
            let (start, start_bytes) = self.pass_start;
            self.has_caught_up = now - start <= SHORT_PASS_TIME
                || self.chunks.sent_bytes - start_bytes <= SHORT_PASS_BYTES;
            self.pass_start = (now + PASS_INTERVAL, self.chunks.sent_bytes);
            if let Some((_, pass_count)) = &mut self.throttling {
                *pass_count += 1;
                self.has_caught_up |= *pass_count >= MAX_THROTTLED_PASS_COUNT
                    && now - start <= context.shared.config.stall_budget / 4;
            }
        }
        Ok((length, has_pass_ended && self.has_caught_up))
    }
}

/// The copies of one worker, oldest first, which is the order in which they use the link.
#[derive(Default)]
pub(super) struct Precopies(pub Vec<Precopy>);

impl Precopies {
    pub fn next_timeout(&self) -> Option<Instant> {
        self.0.iter().map(Precopy::next_timeout).min()
    }

    pub fn handle_ack<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        server_id: ServerId,
        ack: &StreamAck<'_>,
    ) {
        let in_flight_bytes = self.count_in_flight_bytes(server_id);
        if let Some(copy) = self
            .0
            .iter_mut()
            .find(|it| it.plan.handoff_id.0 == ack.stream_id)
        {
            let had_first_pass_arrived = copy.has_first_pass_arrived();
            if (copy.chunks.stream).handle_shared_ack(
                context.now,
                ack,
                in_flight_bytes,
                context.channel,
            ) {
                copy.acknowledged_at = context.now;
            }
            if copy.has_first_pass_arrived() && !had_first_pass_arrived {
                copy.pass_start.0 = copy.pass_start.0.min(context.now);
            }
        }
    }

    /// Advances the copies, and returns one whose connection must freeze now.
    pub fn poll<H: SourceHost>(
        &mut self,
        context: &mut Context<'_, H>,
        scheduler: &mut Scheduler,
    ) -> Option<(Plan, ChunkSender)> {
        if self.0.is_empty() {
            return None;
        }
        let mut budget = Budget::measure(context);
        let mut in_flight_by_node = BTreeMap::new();
        let mut index = 0;
        while let Some(copy) = self.0.get(index) {
            let worker = copy.plan.target.worker;
            let is_cancelled = scheduler.round.is_none() && !copy.plan.reason.is_directed();
            let in_flight_bytes = (in_flight_by_node.entry(worker.server_id))
                .or_insert_with(|| self.count_in_flight_bytes(worker.server_id));
            let path = scheduler.get_path(context, worker.server_id);
            let reason = match self.0[index].poll(context, path, in_flight_bytes, &mut budget) {
                Progress::Refused(reason) => {
                    for &key in &self.0[index].plan.keys {
                        (scheduler.queue.overruns).record_overrun(context.refresh_clock(), key);
                    }
                    reason
                }
                _ if is_cancelled => Refusal::TargetUnresponsive,
                Progress::Copying => {
                    index += 1;
                    continue;
                }
                Progress::CanFreeze => {
                    let Precopy {
                        mut plan, chunks, ..
                    } = self.0.remove(index);
                    // The acknowledgements have shown that the credit still stands.
                    plan.granted_at = Some(context.now);
                    return Some((plan, chunks));
                }
                Progress::TimedOut => {
                    path.record_timeout(worker.index);
                    Refusal::TargetUnresponsive
                }
            };
            let plan = self.0.remove(index).plan;
            context.send(plan.target, Route::Direct, &Message::Abort(plan.handoff_id));
            context.host.end_copy(plan.handoff_id.to_copy_id());
            for &key in &plan.keys {
                if plan.reason.is_directed() {
                    scheduler.queue.fail_request(key);
                }
                scheduler.queue.delay(context, key, reason);
            }
        }
        None
    }

    fn count_in_flight_bytes(&self, server_id: ServerId) -> usize {
        let copies = (self.0.iter()).filter(|copy| copy.plan.target.worker.server_id == server_id);
        copies
            .map(|copy| copy.chunks.stream.sender.in_flight_bytes())
            .sum()
    }
}
