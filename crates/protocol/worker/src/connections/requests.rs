//! What connections ask of their groups.
//!
//! A connection's callback has borrowed that connection, and a group's callback reaches all of its
//! members, so a request waits here until the first has returned.

use std::ops::Range;

use quic_handoff_application::{
    Address, GroupError, MAX_GROUP_NAME_LENGTH, MAX_MESSAGE_LENGTH, MessageId,
};
use quic_handoff_directory::{MessageQueue, NameHash, Recipient};
use quic_handoff_routing::Incarnation;
use quic_handoff_types::{ConnectionKey, Instant};

pub(crate) enum Request {
    Join(String),
    /// The connection leaves its group or cancels its join, or it has ended.
    Leave,
    /// A message for the connection's group, in [`RequestBatch::bytes`].
    Send(Range<usize>),
}

#[derive(Default)]
pub(crate) struct RequestBatch {
    pub(crate) requests: Vec<(ConnectionKey, Request)>,
    pub(crate) bytes: Vec<u8>,
}

pub(crate) struct Requests {
    /// Whether the application uses groups.
    pub(crate) is_enabled: bool,
    pub(crate) message_queue: MessageQueue,
    pending: RequestBatch,
    /// An empty batch, which keeps its allocations.
    spare: RequestBatch,
}

impl Requests {
    pub(super) fn new(is_enabled: bool, incarnation: Incarnation) -> Self {
        Self {
            is_enabled,
            message_queue: MessageQueue::new(incarnation.0),
            pending: RequestBatch::default(),
            spare: RequestBatch::default(),
        }
    }

    pub(super) fn join_group(&mut self, key: ConnectionKey, name: &str) -> Result<(), GroupError> {
        self.check_name(name)?;
        (self.pending.requests).push((key, Request::Join(name.to_owned())));
        Ok(())
    }

    pub(crate) fn leave_group(&mut self, key: ConnectionKey) {
        if self.is_enabled {
            self.pending.requests.push((key, Request::Leave));
        }
    }

    pub(super) fn send_to_group(&mut self, key: ConnectionKey, parts: &[&[u8]]) {
        if self.is_enabled {
            let RequestBatch { requests, bytes } = &mut self.pending;
            let start = bytes.len();
            parts.iter().for_each(|part| bytes.extend_from_slice(part));
            requests.push((key, Request::Send(start..bytes.len())));
        }
    }

    pub(super) fn send_message(
        &mut self,
        now: Instant,
        address: Address<'_>,
        message: &[u8],
    ) -> Result<MessageId, GroupError> {
        let recipient = match address {
            _ if !self.is_enabled => return Err(GroupError::Unsupported),
            _ if message.len() > MAX_MESSAGE_LENGTH => {
                return Err(GroupError::MessageLength(message.len()));
            }
            Address::Connection(key) => Recipient::Connection(key),
            Address::Group(name) => {
                self.check_name(name)?;
                Recipient::Group(NameHash::new(name))
            }
        };
        let number = self.message_queue.push_message(now, recipient, message);
        number.map(MessageId).ok_or(GroupError::QueueFull)
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.pending.requests.is_empty()
    }

    /// The connections that have requests.
    pub(crate) fn list_senders(&self) -> impl Iterator<Item = ConnectionKey> {
        self.pending.requests.iter().map(|(key, _)| *key)
    }

    pub(crate) fn take_batch(&mut self) -> RequestBatch {
        std::mem::replace(&mut self.pending, std::mem::take(&mut self.spare))
    }

    pub(crate) fn recycle_batch(&mut self, mut batch: RequestBatch) {
        batch.bytes.clear();
        self.spare = batch;
    }

    fn check_name(&self, name: &str) -> Result<(), GroupError> {
        match name.len() {
            _ if !self.is_enabled => Err(GroupError::Unsupported),
            1..=MAX_GROUP_NAME_LENGTH => Ok(()),
            length => Err(GroupError::NameLength(length)),
        }
    }
}
