//! The resets with which a client ends the streams of a WebTransport session
//! ([draft-ietf-webtrans-http3 §6](https://datatracker.ietf.org/doc/html/draft-ietf-webtrans-http3#section-6)).
//! They belong to its close, so they must not discard bytes that were acknowledged.

use quic_handoff_types::StreamId;

use super::Streams;

/// See [`Connection::ignore_session_resets`](crate::Connection::ignore_session_resets).
#[derive(Clone, Copy, Debug)]
pub struct SessionResets {
    session_stream: Option<StreamId>,
    error_codes: &'static [u64],
}

impl SessionResets {
    pub fn new(session_stream: Option<StreamId>, error_codes: &'static [u64]) -> Self {
        Self {
            session_stream,
            error_codes,
        }
    }
}

impl Streams {
    pub fn ignore_session_resets(&mut self, resets: SessionResets) {
        self.session_resets = Some(Box::new(resets));
    }

    pub fn get_session_resets(&self) -> Option<SessionResets> {
        self.session_resets.as_deref().copied()
    }

    pub(super) fn is_session_reset(&self, id: StreamId, error_code: u64) -> bool {
        let Some(resets) = &self.session_resets else {
            return false;
        };
        let has_ended = |stream| {
            let half =
                (self.table.find_slot(stream)).and_then(|it| self.table[it].receive.as_ref());
            half.is_none_or(|half| half.is_size_known)
        };
        resets.session_stream != Some(id)
            && (resets.error_codes.contains(&error_code)
                || resets.session_stream.is_none_or(has_ended))
    }
}
