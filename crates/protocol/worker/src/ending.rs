//! The end of a connection that the application knows: a layer's delayed close, and the wait until
//! the application has read what the client has seen acknowledged.

use std::time::Duration;

use quic_handoff_application::{Application, CloseReason, Shutdown};
use quic_handoff_transport as transport;
use quic_handoff_types::{Instant, StreamId};

use super::Output;
use super::core::Core;
use super::table::{ApplicationSession, Metadata, Slot};

/// How long a delayed close waits for the acknowledgment of its final stream.
const FINAL_STREAM_TIMEOUT: Duration = Duration::from_secs(5);
/// How long unread input stays without progress or backpressure on a node that closes its
/// connections in order to stop. It is below the time for which the drain then waits.
const STOP_TIMEOUT: Duration = Duration::from_secs(4);

/// The state of a connection between its end and the removal of the application's state.
pub(crate) struct Ending {
    delayed_close: Option<DelayedClose>,
    retention: Option<Retention>,
    /// The node is about to stop, and discards unread input at this instant unless there is progress.
    final_deadline: Instant,
}

struct DelayedClose {
    /// Present until the client has acknowledged it.
    final_stream: Option<StreamId>,
    delay: Duration,
    deadline: Instant,
    error_code: u64,
    reason: String,
}

/// The transport has closed, and the application has input left.
struct Retention {
    reason: CloseReason,
    input_count: usize,
    /// When the input is discarded, unless `input_count` changes.
    deadline: Instant,
}

impl Metadata {
    fn get_or_insert_ending(&mut self) -> &mut Ending {
        self.ending.get_or_insert_with(|| {
            Box::new(Ending {
                delayed_close: None,
                retention: None,
                final_deadline: Instant::NEVER,
            })
        })
    }

    /// The next deadline of the application's timer and of the connection's end.
    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        let Some(ending) = &self.ending else {
            return self.application_timer;
        };
        ((ending.delayed_close.iter()).map(|close| close.deadline))
            .chain(ending.retention.iter().map(|retention| retention.deadline))
            .fold(self.application_timer.min(ending.final_deadline), Ord::min)
    }

    /// Whether the connection has ended and may not move, because the next owner would not finish
    /// what this one has begun.
    pub(crate) fn must_end_here(&self) -> bool {
        self.is_input_discarded
            || (self.ending.as_ref()).is_some_and(|ending| {
                ending.delayed_close.is_some() || ending.final_deadline != Instant::NEVER
            })
    }

    /// Bounds the wait for unread input, because the node is about to stop.
    pub(crate) fn limit_retention(&mut self, now: Instant) {
        let ending = self.get_or_insert_ending();
        ending.final_deadline = ending.final_deadline.min(now + STOP_TIMEOUT);
    }

    /// Undoes [`Self::limit_retention`], because the node goes on running.
    pub(crate) fn restore_retention(&mut self) {
        if let Some(ending) = &mut self.ending {
            ending.final_deadline = Instant::NEVER;
        }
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
        let ending = self.get_or_insert_ending();
        ending.delayed_close.get_or_insert_with(|| DelayedClose {
            final_stream: shutdown.final_stream,
            delay: shutdown.delay,
            deadline: now + timeout,
            error_code,
            reason: reason.to_owned(),
        });
    }
}

impl<A: Application> Core<A> {
    /// Ends the session of a connection whose transport has closed, unless it has input left.
    pub(super) fn handle_close(
        &mut self,
        now: Instant,
        slot: Slot,
        reason: transport::CloseReason,
    ) {
        self.call_application(now, slot, |application, state, handle| {
            application.handle_close(state, handle);
        });
        let input_count = self.count_input(slot);
        let Some((metadata, connection, _)) = self.table.get_running(slot) else {
            return;
        };
        if input_count == 0 {
            return self.end_session(slot, convert_close_reason(reason));
        }
        connection.retain_input(reason.clone());
        let ending = metadata.get_or_insert_ending();
        ending.delayed_close = None;
        ending.retention = Some(Retention {
            reason: convert_close_reason(reason),
            input_count,
            deadline: now + self.application.unread_input_timeout(),
        });
    }

    /// The input that the application in `slot` has yet to read or to pass on.
    fn count_input(&mut self, slot: Slot) -> usize {
        match self.table.get_running(slot) {
            Some((metadata, connection, ApplicationSession::Established(state)))
                if !metadata.is_input_discarded =>
            {
                (connection.count_unread_input())
                    .saturating_add(self.application.count_pending_input(state))
            }
            _ => 0,
        }
    }

    /// Closes the connection in `slot` now if it only waits for a delayed close and keeps its input,
    /// so that it can move with its group as a closed connection.
    pub(crate) fn skip_close_delay(&mut self, now: Instant, slot: Slot, output: &mut impl Output) {
        if let Some((metadata, _, _)) = self.table.get_running(slot)
            && !metadata.is_input_discarded
            && let Some(close) = (metadata.ending.as_mut()).and_then(|it| it.delayed_close.as_mut())
        {
            (close.final_stream, close.deadline) = (None, now);
            self.serve_connection(now, slot, output);
        }
    }

    /// Takes the steps that are due for a connection that has an [`Ending`].
    #[cold]
    pub(super) fn advance_ending(&mut self, now: Instant, slot: Slot) {
        self.advance_delayed_close(now, slot);
        if let Some((_, connection, _)) = self.table.get_running(slot)
            && connection.is_closed()
            && connection.stop_waiting_writers(&mut self.transport.buffers)
        {
            // The events can block further writers, which the next turn stops.
            self.schedule(slot);
        }
        self.dispatch_events(now, slot);
        self.advance_retention(now, slot);
    }

    fn advance_delayed_close(&mut self, now: Instant, slot: Slot) {
        if let Some((metadata, connection, _)) = self.table.get_running(slot)
            && let Some(ending) = &mut metadata.ending
            && let Some(close) = &mut ending.delayed_close
        {
            let is_acknowledged = |stream: &mut StreamId| !connection.is_sending(*stream);
            if close.final_stream.take_if(is_acknowledged).is_some() {
                close.deadline = now + close.delay;
            }
            if close.deadline <= now {
                connection.close(now, close.error_code, &close.reason);
                ending.delayed_close = None;
            }
        }
    }

    fn advance_retention(&mut self, now: Instant, slot: Slot) {
        let input_count = self.count_input(slot);
        let Some((metadata, _, session)) = self.table.get_running(slot) else {
            return;
        };
        let Some(Ending {
            retention: Some(retention),
            final_deadline,
            ..
        }) = metadata.ending.as_deref_mut()
        else {
            return;
        };
        let previous_count = std::mem::replace(&mut retention.input_count, input_count);
        if input_count != previous_count {
            retention.deadline = now + self.application.unread_input_timeout();
        }
        // Under backpressure, only `retention.deadline` limits the wait.
        let is_backpressured = matches!(session, ApplicationSession::Established(state)
            if (input_count > 0 || metadata.is_input_discarded)
                && self.application.is_input_backpressured(state));
        if (input_count < previous_count || is_backpressured) && *final_deadline != Instant::NEVER {
            *final_deadline = now + STOP_TIMEOUT;
            self.last_input_progress = Some(now);
        }
        if input_count > 0 && now < retention.deadline.min(*final_deadline) {
            return;
        }
        // An application that closes under backpressure has given up on its receiver.
        if input_count > 0 || is_backpressured {
            tracing::warn!(
                connection = %metadata.key,
                input_count = if input_count > 0 { input_count } else { previous_count },
                "discarding a closed connection's input that the application has not taken"
            );
            self.counters.abandoned_inputs += 1;
            self.counters.inputs_abandoned_by_drain += u64::from(*final_deadline != Instant::NEVER);
        }
        let reason = retention.reason.clone();
        self.end_session(slot, reason);
    }
}

fn convert_close_reason(reason: transport::CloseReason) -> CloseReason {
    match reason {
        transport::CloseReason::PeerApplication { error_code, reason } => {
            CloseReason::Client { error_code, reason }
        }
        transport::CloseReason::Application => CloseReason::Server,
        transport::CloseReason::IdleTimeout | transport::CloseReason::HandshakeTimeout => {
            CloseReason::IdleTimeout
        }
        transport::CloseReason::PeerTransport { .. }
        | transport::CloseReason::Transport(_)
        | transport::CloseReason::StatelessReset => CloseReason::TransportError,
    }
}
