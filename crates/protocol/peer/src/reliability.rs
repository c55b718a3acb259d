//! Selective acknowledgement and retransmission of numbered messages: the segments of a stream, and
//! the fragments of an OFFER.

use std::collections::VecDeque;

use bytes::{Buf, BufMut};
use quic_handoff_types::{Instant, ServerId};

use crate::channel::PeerChannel;
use crate::path::Delivery;
use crate::retry::RetryTimer;
use crate::route::{PeerOutput, Priority};

/// The messages that an acknowledgement's bitmap covers.
const ACK_RANGE: usize = 2_048;
/// A message this far beyond the first missing one is ignored.
const MAX_REORDERING: usize = 1 << 16;

/// The messages below `first_missing` have arrived, and so has `first_missing + i` for each set bit
/// `i` of `bitmap`.
#[derive(Clone, Copy)]
pub struct StreamAck<'a> {
    /// The sequence that it is about.
    pub stream_id: u128,
    /// The low 32 bits of the index.
    pub first_missing: u32,
    /// It is empty unless there is a gap.
    pub bitmap: &'a [u8],
}

impl<'a> StreamAck<'a> {
    /// Appends the whole plaintext to `buffer`.
    pub fn encode(&self, message_type: u8, buffer: &mut Vec<u8>) {
        buffer.put_u8(message_type);
        buffer.put_u128(self.stream_id);
        buffer.put_u32(self.first_missing);
        buffer.put_slice(self.bitmap);
    }

    /// Parses the `body` that follows the type and the ID.
    pub fn decode(stream_id: u128, mut body: &'a [u8]) -> Option<Self> {
        Some(Self {
            stream_id,
            first_missing: body.try_get_u32().ok()?,
            bitmap: body,
        })
    }
}

/// The index nearest to `reference` whose low 32 bits are `truncated`, unless that is negative.
pub(crate) fn expand_index(truncated: u32, reference: usize) -> Option<usize> {
    reference.checked_add_signed(truncated.wrapping_sub(reference as u32) as i32 as isize)
}

/// Which messages of one sequence are in flight or lost.
pub struct Sender {
    /// It applies from the next acknowledgement or idle period on.
    pub priority: Priority,
    server_id: ServerId,
    next_index: usize,
    /// Unacknowledged messages in the order of their latest transmission.
    in_flight: VecDeque<Sent>,
    in_flight_bytes: usize,
    lost: VecDeque<Sent>,
    /// Every message below this index has arrived.
    first_missing: usize,
    /// Resends a message when nothing is acknowledged, since tail loss leaves no gap to report.
    probe: RetryTimer,
}

#[derive(Clone, Copy)]
struct Sent {
    index: usize,
    length: usize,
    sent_at: Instant,
    is_retransmission: bool,
}

impl Sender {
    /// Creates the sender of a sequence for the node `server_id`.
    pub fn new(server_id: ServerId, priority: Priority) -> Self {
        Self {
            priority,
            server_id,
            next_index: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            lost: VecDeque::new(),
            first_missing: 0,
            probe: RetryTimer::STOPPED,
        }
    }

    /// The number of messages that have been sent at least once.
    pub fn count_sent(&self) -> usize {
        self.next_index
    }

    /// The lowest index that is not known to have arrived.
    pub fn first_missing(&self) -> usize {
        self.first_missing
    }

    /// The size of the messages that are neither acknowledged nor lost.
    pub fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// Whether an acknowledgement could cover another message.
    pub fn has_capacity(&self) -> bool {
        self.next_index < self.first_missing + ACK_RANGE
    }

    /// When [`Self::poll_retransmission`] has work. It can be in the past.
    pub fn next_timeout(&self) -> Instant {
        match (self.lost.is_empty(), self.in_flight.is_empty()) {
            (false, _) => Instant::default(),
            (true, false) => self.probe.due_at,
            (true, true) => Instant::NEVER,
        }
    }

    /// Records the first transmission of a message of `length` bytes, and returns its index.
    pub fn send_next(&mut self, now: Instant, length: usize, channel: &PeerChannel) -> usize {
        let sent = Sent {
            index: self.next_index,
            length,
            sent_at: now,
            is_retransmission: false,
        };
        self.next_index += 1;
        self.record_transmission(sent, channel);
        sent.index
    }

    /// The index of a message to send again. Only a timeout is charged to the budget of `output`: a
    /// message that an acknowledgement shows as lost takes the place of a new one in the window.
    pub fn poll_retransmission(
        &mut self,
        now: Instant,
        channel: &PeerChannel,
        output: &mut impl PeerOutput,
    ) -> Option<usize> {
        // The probe is the newest message, and keeps its position and time. Whichever copy arrives,
        // its acknowledgement then shows which earlier messages were lost.
        if let Some(newest) = self.in_flight.back_mut()
            && self.probe.advance(now)
            && output.take_tokens(self.priority, 1)
        {
            newest.is_retransmission = true;
            return Some(newest.index);
        }
        let sent = Sent {
            sent_at: now,
            is_retransmission: true,
            ..self.lost.pop_front()?
        };
        self.record_transmission(sent, channel);
        Some(sent.index)
    }

    /// Returns the size of the messages in flight that `ack` covers, or `None` if it covers none.
    /// `in_flight_bytes` counts all sequences that share the node's window with this one.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        ack: &StreamAck<'_>,
        in_flight_bytes: usize,
        channel: &mut PeerChannel,
    ) -> Option<usize> {
        let first_missing =
            expand_index(ack.first_missing, self.first_missing)?.min(self.next_index);
        self.first_missing = self.first_missing.max(first_missing);
        let is_acknowledged = |sent: &Sent| {
            sent.index.checked_sub(first_missing).is_none_or(|bit| {
                (ack.bitmap.get(bit / 8)).is_some_and(|byte| byte >> (bit % 8) & 1 != 0)
            })
        };
        self.lost.retain(|sent| !is_acknowledged(sent));
        let position = self.in_flight.iter().rposition(is_acknowledged)?;
        let newest = self.in_flight[position];
        let mut delivery = Delivery {
            rtt: now - newest.sent_at,
            acknowledged_bytes: 0,
            lost_bytes: 0,
            in_flight_bytes,
        };
        // A message is lost if one that was sent after it has arrived.
        for sent in self.in_flight.drain(..=position) {
            self.in_flight_bytes -= sent.length;
            if is_acknowledged(&sent) {
                delivery.acknowledged_bytes += sent.length;
            } else {
                delivery.lost_bytes += sent.length;
                self.lost.push_back(sent);
            }
        }
        channel.record_delivery(now, self.server_id, delivery, newest.is_retransmission);
        self.probe = channel.start_request(now, self.server_id, self.priority);
        Some(delivery.acknowledged_bytes)
    }

    fn record_transmission(&mut self, sent: Sent, channel: &PeerChannel) {
        if self.in_flight.is_empty() {
            self.probe = channel.start_request(sent.sent_at, self.server_id, self.priority);
        }
        self.in_flight_bytes += sent.length;
        self.in_flight.push_back(sent);
    }
}

/// Which messages of one sequence have arrived.
#[derive(Default)]
pub struct ReceivedSet {
    first_missing: usize,
    /// Whether each message from `first_missing` on has arrived.
    is_received: VecDeque<bool>,
}

impl ReceivedSet {
    /// The lowest index that is not known to have arrived.
    pub fn first_missing(&self) -> usize {
        self.first_missing
    }

    /// Whether the message `index` has arrived.
    pub fn contains(&self, index: usize) -> bool {
        let position = index.checked_sub(self.first_missing);
        position.is_none_or(|position| self.is_received.get(position) == Some(&true))
    }

    /// Records a message, and returns whether it is new.
    pub fn insert(&mut self, index: usize) -> bool {
        let position = index.checked_sub(self.first_missing);
        let Some(position) = position.filter(|&position| position < MAX_REORDERING) else {
            return false;
        };
        (self.is_received).resize(self.is_received.len().max(position + 1), false);
        let is_new = !std::mem::replace(&mut self.is_received[position], true);
        while self
            .is_received
            .pop_front_if(|is_received| *is_received)
            .is_some()
        {
            self.first_missing += 1;
        }
        is_new
    }

    /// The bitmap of an acknowledgement.
    pub fn build_bitmap(&self) -> Vec<u8> {
        let mut bitmap = vec![0; self.is_received.len().min(ACK_RANGE).div_ceil(8)];
        for (bit, &is_received) in self.is_received.iter().take(ACK_RANGE).enumerate() {
            bitmap[bit / 8] |= u8::from(is_received) << (bit % 8);
        }
        bitmap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn index_is_expanded_across_the_wrap_of_its_low_bits() {
        assert_eq!(expand_index(2, (1 << 32) - 1), Some((1 << 32) + 2));
        assert_eq!(expand_index(u32::MAX, 1 << 32), Some((1 << 32) - 1));
        assert_eq!(expand_index(u32::MAX, 3), None);
    }
}
