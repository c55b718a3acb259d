//! Sends the messages of replication.

use quic_handoff_peer::{PeerOutput, Route};
use quic_handoff_routing::{Destination, RecordKind, SessionTerm};
use quic_handoff_types::{Instant, Purpose, WorkerId};

use super::Egress;
use crate::output::Output;

impl Egress {
    /// Queues a sealed message between an owner and its standby.
    pub(crate) fn send_log_message(&mut self, worker: WorkerId, route: Route, message: &[u8]) {
        self.send_message(worker, route, message);
        // Its envelope is that of a handoff message.
        self.sent_counts[Purpose::Handoff] -= 1;
        self.sent_counts[Purpose::Replication] += 1;
    }

    /// Queues a message to or from a witness, or a fence.
    pub(crate) fn send_takeover_message(&mut self, destination: &Destination, message: &[u8]) {
        self.sent_counts[Purpose::Replication] += 1;
        self.sender.push(destination, RecordKind::Takeover, message);
    }

    pub(crate) fn get_session_term(&self) -> SessionTerm {
        self.sender.term()
    }

    /// Sends what is queued in the present term, and starts the next.
    pub(crate) fn start_term(&mut self, now: Instant, output: &mut impl Output) {
        self.flush(now, output);
        self.sender.start_term();
    }
}
