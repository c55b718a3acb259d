//! The end of a connection that the application knows: a layer's delayed close, and the wait until
//! the application has read what the client has seen acknowledged.

use quic_handoff_application::{Application, CloseReason};
use quic_handoff_transport as transport;
use quic_handoff_types::{Instant, StreamId};

use super::metadata::{CloseState, Retention, STOP_TIMEOUT};
use super::table::ApplicationSession;
use super::{Core, Slot};
use crate::output::Output;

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
        let close_state = metadata.get_or_insert_close_state();
        close_state.delayed_close = None;
        close_state.retention = Some(Retention {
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
            && let Some(close) =
                (metadata.close_state.as_mut()).and_then(|it| it.delayed_close.as_mut())
        {
            (close.final_stream, close.deadline) = (None, now);
            self.serve_connection(now, slot, output);
        }
    }

    /// Takes the steps that are due for a connection that has an [`CloseState`].
    #[cold]
    pub(super) fn advance_close(&mut self, now: Instant, slot: Slot) {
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
            && let Some(close_state) = &mut metadata.close_state
            && let Some(close) = &mut close_state.delayed_close
        {
            let is_acknowledged = |stream: &mut StreamId| !connection.is_sending(*stream);
            if close.final_stream.take_if(is_acknowledged).is_some() {
                close.deadline = now + close.delay;
            }
            if close.deadline <= now {
                connection.close(now, close.error_code, &close.reason);
                close_state.delayed_close = None;
            }
        }
    }

    fn advance_retention(&mut self, now: Instant, slot: Slot) {
        let input_count = self.count_input(slot);
        let Some((metadata, _, session)) = self.table.get_running(slot) else {
            return;
        };
        let Some(CloseState {
            retention: Some(retention),
            final_deadline,
            ..
        }) = metadata.close_state.as_deref_mut()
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
