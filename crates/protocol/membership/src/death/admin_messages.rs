//! Carries an operator's requests from a node to a router, and their responses. The sender repeats lost ones.

use quic_handoff_routing::Endpoint;
use quic_handoff_types::Instant;

use super::message::Message;
use crate::Membership;

/// Further messages are dropped until these have been taken.
const MAX_INBOX_LENGTH: usize = 1024;

impl Membership {
    /// Queues `bytes` for the next [`flush`](Self::flush).
    pub fn send_admin_message(&mut self, now: Instant, recipient: Endpoint, bytes: Vec<u8>) {
        let message = Message {
            admin_message: Some(bytes),
            ..Message::default()
        };
        self.deaths.outbox.push((vec![recipient], message));
        self.send_death_messages(now);
    }

    /// The messages that have arrived since the previous call, each with its sender.
    pub fn take_admin_messages(&mut self) -> Vec<(Endpoint, Vec<u8>)> {
        std::mem::take(&mut self.deaths.admin_inbox)
    }

    pub(super) fn receive_admin_message(&mut self, sender: Endpoint, bytes: &[u8]) {
        if self.deaths.admin_inbox.len() < MAX_INBOX_LENGTH {
            self.deaths.admin_inbox.push((sender, bytes.into()));
        }
    }
}
