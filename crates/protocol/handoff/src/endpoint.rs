//! One worker's handoffs in both directions.

use std::time::Duration;

use quic_handoff_peer::{Peer, StreamKind, StreamMessage};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId};

use crate::capacity::{Capacity, LoadBoard};
use crate::config::{Config, GroupPriority};
use crate::context::{Context, Shared};
use crate::host::{SourceHost, TargetHost};
use crate::message::Message;
use crate::offer::MAX_OFFER_COUNT;
use crate::reason::{MoveReason, MoveRequest};
use crate::source::Source;
use crate::statistics::{DrainStatus, Statistics};
use crate::target::Target;

/// One worker's handoffs in both directions. `F` and `R` are the host's types of a frozen connection
/// and of a prepared one.
pub struct HandoffEndpoint<F = (), R = ()> {
    pub(crate) shared: Shared,
    pub(crate) source: Source<F>,
    pub(crate) target: Target<R>,
    /// Whether a method has made work for the next poll.
    pub(crate) needs_poll: bool,
}

impl<F, R> HandoffEndpoint<F, R> {
    pub(crate) fn new(local: WorkerId, mut config: Config) -> Self {
        config.worker_count = config.worker_count.max(1);
        config.max_batch_count = config.max_batch_count.clamp(1, MAX_OFFER_COUNT);
        config.max_batch_bytes = config.max_batch_bytes.max(1);
        Self {
            shared: Shared {
                local,
                statistics: Statistics::default(),
                drain_duration: Duration::ZERO,
                pace_deadline: Instant::NEVER,
                group_priority: GroupPriority::default(),
                capacity: Capacity::new(LoadBoard::default(), local.index, config.worker_count),
                config,
            },
            source: Source::new(),
            target: Target::new(),
            needs_poll: false,
        }
    }

    /// Makes a new endpoint use the same `board` as the other workers of its node.
    pub fn share_load_board(&mut self, board: LoadBoard) {
        let shared = &mut self.shared;
        shared.capacity = Capacity::new(board, shared.local.index, shared.config.worker_count);
    }

    /// Makes every unanswered COMMIT due, because the site's members have changed.
    pub fn retransmit_commits(&mut self) {
        self.source.retransmit_commits();
        self.needs_poll = true;
    }

    /// Stops waiting for the targets that are proven dead: a frozen batch resumes, and a committed
    /// one is lost. `has_dead_target` tells whether a frozen or committed connection has one.
    pub fn handle_target_deaths(&mut self, has_dead_target: impl Fn(ConnectionKey) -> bool) {
        self.source.expire_batches(has_dead_target);
        self.needs_poll = true;
    }

    /// Sets whether the worker takes connections. `false` also revokes the credit that it has
    /// granted, but batches that are already prepared can still be activated.
    pub fn set_accepting(&mut self, is_accepting: bool) {
        self.target.is_refusing = !is_accepting;
    }

    /// Reports that the worker has handled all client packets that arrived before `watermark`.
    /// While that is far in the past, the worker takes no more connections, and drains slower.
    #[inline]
    pub fn set_input_watermark(&mut self, watermark: Instant) {
        self.shared.capacity.input_watermark = Some(watermark);
    }

    /// What the worker carries and has spare.
    pub fn capacity(&self) -> &Capacity {
        &self.shared.capacity
    }

    /// Takes the worker's measurements.
    #[inline]
    pub fn capacity_mut(&mut self) -> &mut Capacity {
        &mut self.shared.capacity
    }

    /// Spreads the next drain over `duration`, unless [`Config::drain_duration`] is longer.
    pub fn set_drain_duration(&mut self, duration: Duration) {
        self.shared.drain_duration = duration;
    }

    /// Shortens the time over which a drain is spread, so that it ends by `deadline`. Spare capacity
    /// still limits its pace.
    pub fn set_pace_deadline(&mut self, deadline: Instant) {
        self.shared.pace_deadline = deadline;
    }

    /// Restricts what a drain queues from now on, and where it sends it.
    pub fn set_group_priority(&mut self, priority: GroupPriority) {
        self.shared.group_priority = priority;
        self.source.handle_arrival();
    }

    /// Sets [`Config::limit_divisor`].
    pub fn set_limit_divisor(&mut self, divisor: usize) {
        self.shared.config.limit_divisor = divisor;
    }

    /// Queues a move, or renews it. The queue repeats its attempts until the deadline.
    pub fn request_move(&mut self, request: MoveRequest) {
        self.source.request_move(request);
        self.needs_poll = true;
    }

    /// Starts no further attempt to move `unit` for `reason`.
    pub fn withdraw_move(&mut self, unit: ConnectionKey, reason: MoveReason) {
        self.source.withdraw_move(unit, reason);
        self.needs_poll = true;
    }

    /// Whether `unit` is queued for a move, or is in one.
    pub fn is_move_pending(&self, unit: ConnectionKey) -> bool {
        self.source.is_move_pending(unit)
    }

    /// Whether the worker drains, or has a batch that is planned, frozen or in doubt.
    pub fn is_moving_connections(&self) -> bool {
        !self.source.is_idle() || self.source.has_planned_moves()
    }

    /// Replaces the targets of the drain.
    pub fn set_targets(&mut self, targets: &[ServerId]) {
        let mut targets = targets.to_vec();
        targets.retain(|target| *target != self.shared.local.server_id);
        self.source.set_targets(targets);
        self.needs_poll = true;
    }

    /// Moves the group `key` ahead of the drain's configured pace, if it is queued. A join waits for it.
    pub fn prioritize_group(&mut self, key: ConnectionKey) {
        self.source.prioritize_group(key);
    }

    /// Moves `key` next if its move waits for its [preparation](SourceHost::prepare_freeze).
    pub fn handle_prepared(&mut self, key: ConnectionKey) {
        self.source.handle_prepared(key);
        self.needs_poll = true;
    }

    /// Like [`cancel_drain`](crate::ProtocolStack::cancel_drain), but the moved connections are still followed, and the
    /// next [`start_drain`](crate::ProtocolStack::start_drain) keeps their results.
    pub fn pause_drain(&mut self) {
        self.source.cancel_drain();
        self.shared.drain_duration = Duration::ZERO;
        self.needs_poll = true;
    }

    /// Notes that a node has drained or restarted, so that it waits for no RELEASE from this worker.
    pub fn handle_source_departure(&mut self, now: Instant, server_id: ServerId) {
        self.target.handle_source_departure(now, server_id);
    }

    /// Whether a batch has this worker's credit, or is frozen, prepared or in doubt.
    pub fn is_handoff_in_progress(&self) -> bool {
        !self.source.is_idle() || self.is_awaiting_source()
    }

    /// Whether an incoming handoff has credit, and no outcome yet.
    pub fn is_awaiting_source(&self) -> bool {
        !self.target.is_idle() || self.target.has_reservations()
    }

    /// The progress of the latest drain.
    pub fn drain_status(&self) -> &DrainStatus {
        self.source.drain_status()
    }

    /// Counters since the worker started.
    pub fn statistics(&self) -> &Statistics {
        &self.shared.statistics
    }

    /// Whether no batch is frozen, in doubt or prepared.
    pub fn is_idle(&self) -> bool {
        self.source.is_idle() && self.target.is_idle()
    }
}

/// Passes a handoff message to the source or the target. Returns `None` if it is malformed.
pub(crate) fn handle_message<H: SourceHost + TargetHost>(
    context: &mut Context<'_, H>,
    source: &mut Source<H::Frozen>,
    target: &mut Target<H::Prepared>,
    peer: Peer,
    plaintext: &[u8],
) -> Option<()> {
    if let Some(message) = StreamMessage::decode(StreamKind::Copy, plaintext) {
        match message {
            StreamMessage::Segment(chunk) => target.handle_chunk(context, &chunk),
            StreamMessage::Ack(ack) => source.handle_chunk_ack(context, peer, &ack),
        }
        return Some(());
    }
    match Message::decode(plaintext)? {
        Message::Request(request) => target.handle_request(context, peer, request),
        Message::Credit(credit) => source.handle_credit(context, peer, credit),
        Message::Fragment(fragment) => target.handle_fragment(context, &fragment, false),
        Message::Parity(parity) => target.handle_fragment(context, &parity, true),
        Message::FragmentAck(ack) => source.handle_fragment_ack(context, &ack),
        Message::Ready {
            preparation,
            attempt,
            results,
        } => {
            source.handle_ready(context, peer, preparation, attempt, results);
        }
        Message::Commit(commit) => {
            if target.handle_commit(context, peer, commit) {
                source.handle_arrival();
            }
        }
        Message::Done(done) => source.handle_done(context, done),
        Message::Release {
            preparation,
            attempt,
        } => {
            source.handle_release(context, peer, preparation, attempt);
        }
        Message::Abort(handoff_id) => target.handle_abort(context, handoff_id),
    }
    Some(())
}
