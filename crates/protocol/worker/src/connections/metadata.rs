//! What the worker keeps for a connection besides its transport and application state.

use std::time::Duration;

use quic_handoff_application::{CloseReason, Shutdown};
use quic_handoff_types::{ConnectionKey, Instant, StreamId};

use super::fair_queue::Flow;
use crate::egress::ReplyRoute;
use crate::load::Account;
use crate::replication::Protection;

/// What the worker keeps for a connection besides its transport and application state.
pub(crate) struct Metadata {
    pub(crate) key: ConnectionKey,
    pub(crate) epoch: u64,
    /// The connection's age, less the worker's clock, in wrapping microseconds.
    age_offset: u64,
    pub(crate) application_timer: Instant,
    /// The connection is not frozen before this instant.
    pub(crate) cooldown_end: Instant,
    /// The latest turn that sent something and left no backlog.
    pub(super) sent_at: Instant,
    /// The latest turn in which it was not compact, while its worker compacts connections.
    pub(super) last_turn_at: Instant,
    /// The size of the application's state at the last freeze, if that was above its estimate.
    pub(crate) saved_state_size: u32,
    /// Whether the slot is in the queue of connections that may have output.
    pub(crate) is_scheduled: bool,
    /// The application has had `prepare_freeze`, and no `cancel_freeze` since.
    pub(crate) is_preparing_freeze: bool,
    /// The application has closed the connection, and so gives up its unread input.
    pub(crate) is_input_discarded: bool,
    /// It has arrived while idle, and gets new IDs and a confirmation with its next packet.
    pub(crate) is_arrival_deferred: bool,
    /// It has been silent for long, and is compacted as soon as it has no work.
    pub(crate) is_compaction_due: bool,
    /// Its latest turn has set a timer for its compaction.
    pub(super) has_compaction_timer: bool,
    pub(super) close_state: Option<Box<CloseState>>,
    pub(crate) account: Account,
    /// Allocated when the connection first waits in the fair queue.
    pub(super) flow: Option<Box<Flow>>,
    pub(crate) reply_route: ReplyRoute,
    /// Present while the replication log has the connection.
    pub(crate) protection: Option<Box<Protection>>,
}

/// How long a delayed close waits for the acknowledgment of its final stream.
const FINAL_STREAM_TIMEOUT: Duration = Duration::from_secs(5);
/// How long unread input stays without progress or backpressure on a node that closes its
/// connections in order to stop. It is below the time for which the drain then waits.
pub(super) const STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// The state of a connection between its end and the removal of the application's state.
pub(crate) struct CloseState {
    pub(super) delayed_close: Option<DelayedClose>,
    pub(super) retention: Option<Retention>,
    /// The node is about to stop, and discards unread input at this instant unless there is progress.
    pub(super) final_deadline: Instant,
}

#[derive(Clone)]
pub(crate) struct DelayedClose {
    /// Present until the client has acknowledged it.
    pub(crate) final_stream: Option<StreamId>,
    pub(crate) delay: Duration,
    pub(crate) deadline: Instant,
    pub(crate) error_code: u64,
    pub(crate) reason: String,
}

/// The transport has closed, and the application has input left.
pub(crate) struct Retention {
    pub(super) reason: CloseReason,
    pub(super) input_count: usize,
    /// When the input is discarded, unless `input_count` changes.
    pub(super) deadline: Instant,
}

impl Metadata {
    /// The metadata of a connection that is `age` old at `now`.
    pub(crate) fn new(key: ConnectionKey, epoch: u64, now: Instant, age: Duration) -> Self {
        Self {
            key,
            epoch,
            age_offset: (age.as_micros() as u64).wrapping_sub(now.as_micros()),
            application_timer: Instant::NEVER,
            cooldown_end: now,
            sent_at: Instant::default(),
            last_turn_at: now,
            saved_state_size: 0,
            is_scheduled: false,
            is_preparing_freeze: false,
            is_input_discarded: false,
            is_arrival_deferred: false,
            is_compaction_due: false,
            has_compaction_timer: false,
            close_state: None,
            account: Account::default(),
            flow: None,
            reply_route: ReplyRoute::default(),
            protection: None,
        }
    }

    /// Whether the connection waits for a turn, and so may have output.
    pub(crate) fn is_waiting(&self) -> bool {
        self.is_scheduled || self.flow.as_ref().is_some_and(|flow| flow.is_waiting())
    }

    /// The connection's age at `instant`.
    #[inline]
    pub(crate) fn compute_age(&self, instant: Instant) -> Duration {
        Duration::from_micros(instant.as_micros().wrapping_add(self.age_offset))
    }

    /// Sets the application's timer to the instant at which the connection is `age` old, or to
    /// `now` if that has passed.
    #[inline]
    pub(crate) fn set_application_timer(&mut self, now: Instant, age: Option<Duration>) {
        self.application_timer = match age {
            Some(age) => now + age.saturating_sub(self.compute_age(now)),
            None => Instant::NEVER,
        };
    }

    pub(super) fn get_or_insert_close_state(&mut self) -> &mut CloseState {
        self.close_state.get_or_insert_with(|| {
            Box::new(CloseState {
                delayed_close: None,
                retention: None,
                final_deadline: Instant::NEVER,
            })
        })
    }

    /// The next deadline of the application's timer and of the connection's end.
    #[inline]
    pub(super) fn next_timeout(&self) -> Instant {
        let Some(close_state) = &self.close_state else {
            return self.application_timer;
        };
        ((close_state.delayed_close.iter()).map(|close| close.deadline))
            .chain(
                close_state
                    .retention
                    .iter()
                    .map(|retention| retention.deadline),
            )
            .fold(
                self.application_timer.min(close_state.final_deadline),
                Ord::min,
            )
    }

    /// Whether the connection has ended and may not move, because the next owner would not finish
    /// what this one has begun.
    pub(crate) fn is_pinned_by_close(&self) -> bool {
        self.is_input_discarded
            || (self.close_state.as_ref()).is_some_and(|close_state| {
                close_state.delayed_close.is_some() || close_state.final_deadline != Instant::NEVER
            })
    }

    /// Bounds the wait for unread input, because the node is about to stop.
    pub(crate) fn limit_retention(&mut self, now: Instant) {
        let close_state = self.get_or_insert_close_state();
        close_state.final_deadline = close_state.final_deadline.min(now + STOP_TIMEOUT);
    }

    /// Undoes [`Self::limit_retention`], because the node goes on running.
    pub(crate) fn restore_retention(&mut self) {
        if let Some(close_state) = &mut self.close_state {
            close_state.final_deadline = Instant::NEVER;
        }
    }

    #[inline]
    pub(crate) fn get_delayed_close(&self) -> Option<&DelayedClose> {
        self.close_state.as_ref()?.delayed_close.as_ref()
    }

    /// Schedules the close that `shutdown` describes, unless one is scheduled.
    pub(crate) fn delay_close(
        &mut self,
        now: Instant,
        shutdown: Shutdown,
        error_code: u64,
        reason: &str,
    ) {
        let timeout = (shutdown.final_stream).map_or(shutdown.delay, |_| FINAL_STREAM_TIMEOUT);
        let close_state = self.get_or_insert_close_state();
        close_state
            .delayed_close
            .get_or_insert_with(|| DelayedClose {
                final_stream: shutdown.final_stream,
                delay: shutdown.delay,
                deadline: now + timeout,
                error_code,
                reason: reason.to_owned(),
            });
    }
}
