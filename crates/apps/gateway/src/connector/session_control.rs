//! A backend's requests about one session, which the session's node answers.

use std::sync::Weak;

use crossbeam_channel::Sender;
use quic_handoff_application::ConnectionKey;

use super::{Backend, Connector, get_attached};
use crate::protocol::{Frame, PathReport};

#[derive(Clone)]
pub(super) enum SessionRequest {
    GetPath,
    /// The reason is not empty.
    Close(String),
}

pub(super) enum SessionReply {
    Path(PathReport),
    /// The session has ended, or has never existed.
    Absent,
    /// It exists, and its node may answer. A handoff or a link's failure loses the request.
    Pending,
}

/// The callers that wait for a [`Frame::PathReport`].
#[derive(Default)]
pub(super) struct PathQueries(Vec<(ConnectionKey, Weak<Sender<SessionReply>>)>);

/// The caller may have stopped waiting.
fn send_reply(sender: &Weak<Sender<SessionReply>>, reply: SessionReply) {
    sender.upgrade().map(|sender| sender.send(reply));
}

impl PathQueries {
    pub fn handle_report(&mut self, key: ConnectionKey, bytes: &[u8]) {
        if let Ok(report) = postcard::from_bytes::<PathReport>(bytes) {
            for (_, sender) in self.0.extract_if(.., |query| query.0 == key) {
                send_reply(&sender, SessionReply::Path(report.clone()));
            }
        }
    }
}

impl<B: Backend> Connector<B> {
    pub(super) fn handle_session_request(
        &mut self,
        key: ConnectionKey,
        request: &SessionRequest,
        sender: Weak<Sender<SessionReply>>,
    ) {
        (self.path_queries.0)
            .retain(|query| query.1.strong_count() > 0 && !query.1.ptr_eq(&sender));
        let Some(session) = self.sessions.get(&key).filter(|session| !session.is_closed) else {
            return send_reply(&sender, SessionReply::Absent);
        };
        send_reply(&sender, SessionReply::Pending);
        if let Some((_, output)) = get_attached(&mut self.outputs, &session.fence) {
            match request {
                SessionRequest::GetPath => {
                    output.push(key, Frame::QueryPath);
                    self.path_queries.0.push((key, sender));
                }
                SessionRequest::Close(reason) => {
                    output.push(key, Frame::ClosedByBackend(reason.as_bytes()));
                }
            }
        }
    }
}
