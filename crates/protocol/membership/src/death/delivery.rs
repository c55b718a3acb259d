//! Sends the messages about deaths and those of the registry, through a relay too if the direct link is cut.

use prost::Message as _;
use quic_handoff_routing::{Channel, Endpoint, RecordKind};
use quic_handoff_types::Instant;

use super::message::Message;
use crate::{JoinStatus, Membership};

impl Membership {
    pub(crate) fn handle_death_record(&mut self, now: Instant, payload: &[u8]) -> Option<()> {
        let message = Message::decode(payload).ok()?;
        if let Some(relayed) = &message.relayed {
            self.push_death_record(&relayed.decode_recipient()?, &relayed.payload);
            return Some(());
        }
        if let Some(bytes) = &message.admin_message {
            self.receive_admin_message(message.decode_sender()?, bytes);
            return Some(());
        }
        if let Some(bytes) = &message.registry_message {
            return match self.join_status {
                JoinStatus::Joined => {
                    (self.registry).handle_message(now, message.decode_sender()?, bytes)
                }
                _ => Some(()),
            };
        }
        self.handle_death_message(now, message)
    }

    pub(super) fn send_death_messages(&mut self, now: Instant) {
        while let Some((recipients, mut message)) = self.deaths.outbox.pop() {
            message.set_sender(&self.local.endpoint);
            let payload = message.encode_to_vec();
            for recipient in recipients {
                if recipient.incarnation == self.local.endpoint.incarnation {
                    self.handle_death_message(now, message.clone());
                    continue;
                }
                self.push_death_record(&recipient, &payload);
                let peer = self.peers.get(&recipient.site_address);
                if let Some(relay) = peer.and_then(|it| Some(self.find_relay(it)?.endpoint)) {
                    let mut envelope = Message::new_relayed(&recipient, payload.clone());
                    envelope.set_sender(&self.local.endpoint);
                    self.push_death_record(&relay, &envelope.encode_to_vec());
                }
            }
        }
    }

    fn push_death_record(&mut self, recipient: &Endpoint, payload: &[u8]) {
        let destination = recipient.get_destination(0, Channel::Control);
        self.sender.push(&destination, RecordKind::Death, payload);
    }
}
