//! Keeps the input of a closed connection readable and movable, because the client may hold its
//! acknowledgment.

use quic_handoff_snapshot::{self as snapshot, close::Cause};
use quic_handoff_types::StreamId;

use super::close::Closing;
use super::{CloseReason, Connection};
use crate::buffer::BufferPool;
use crate::error::{ErrorCode, TransportError};
use crate::streams::SessionResets;

impl Connection {
    /// The unread bytes of all streams and datagrams, plus one for each unreported clean end.
    pub fn count_unread_input(&self) -> usize {
        self.streams.count_unread_input() + self.datagrams.count_unread_bytes()
    }

    /// Announces the unread input of a connection that has reported its close with `reason`, and
    /// lets it freeze. Its restored copy reports the close again.
    pub fn retain_input(&mut self, reason: CloseReason) {
        if let Some(closing) = &mut self.closing {
            closing.retained_reason = Some(reason);
            self.streams.repeat_readable_events();
        }
    }

    /// Ignores RESET_STREAM on the other streams that are still read, if it has one of `error_codes`,
    /// if the client has ended `session_stream`, or if that is `None`. No snapshot has this setting.
    pub fn ignore_session_resets(
        &mut self,
        session_stream: Option<StreamId>,
        error_codes: &'static [u64],
    ) {
        (self.streams).ignore_session_resets(SessionResets::new(session_stream, error_codes));
    }

    /// Raises [`Event::Stopped`](super::Event::Stopped) for each stream whose writer waits for
    /// capacity, which a closed connection never gets. Returns whether there was one.
    pub fn stop_waiting_writers(&mut self, buffers: &mut BufferPool) -> bool {
        self.streams.stop_waiting_writers(buffers)
    }
}

impl Closing {
    pub(super) fn can_freeze(&self) -> bool {
        self.retained_reason.is_some() && !self.is_frame_due
    }

    /// Returns `None` if the close has been reported, and the input is not retained.
    pub(super) fn to_snapshot(&self) -> Option<snapshot::Close> {
        let reason = (self.retained_reason.as_ref()).or(self.unreported_reason.as_ref())?;
        let (cause, error_code, reason) = match reason {
            CloseReason::PeerApplication { error_code, reason } => {
                (Cause::ClientApplication, *error_code, reason.as_str())
            }
            CloseReason::Application => (Cause::ServerApplication, 0, ""),
            CloseReason::IdleTimeout | CloseReason::HandshakeTimeout => (Cause::IdleTimeout, 0, ""),
            CloseReason::PeerTransport { .. }
            | CloseReason::Transport(_)
            | CloseReason::StatelessReset => (Cause::TransportError, 0, ""),
        };
        Some(snapshot::Close {
            cause: cause.into(),
            error_code,
            reason: reason.to_owned(),
        })
    }

    pub(super) fn from_snapshot(saved: &snapshot::Close) -> Self {
        let snapshot::Close {
            cause: _,
            error_code,
            reason,
        } = saved;
        Self::restore(match saved.cause() {
            Cause::ClientApplication => CloseReason::PeerApplication {
                error_code: *error_code,
                reason: reason.clone(),
            },
            Cause::ServerApplication => CloseReason::Application,
            Cause::IdleTimeout => CloseReason::IdleTimeout,
            Cause::TransportError => CloseReason::Transport(TransportError::new(
                ErrorCode::NO_ERROR,
                "the connection closed on an earlier owner",
            )),
        })
    }
}
