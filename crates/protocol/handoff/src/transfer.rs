//! Fragmentation and reassembly of one OFFER.

use std::time::Duration;

use quic_handoff_peer::{PeerChannel, PeerOutput, Priority, ReceivedSet, Sender, StreamAck};
use quic_handoff_types::{Instant, SecretBytes, ServerId};

use crate::machine::HandoffId;
use crate::message::Fragment;

/// From this round trip on, a lost message would add more to a freeze than its redundancy costs.
pub(crate) const MIN_REDUNDANCY_RTT: Duration = Duration::from_millis(8);
/// An OFFER may have this much in flight whatever the window, so a small batch leaves at once.
/// After so many bytes in a row, the worker returns to its client packets.
const MIN_WINDOW_BYTES: usize = 64 << 10;
const MIN_FRAGMENT_SIZE: usize = 256;
/// One parity message repairs the loss of one among this many fragments.
const PARITY_GROUP_SIZE: usize = 6;

/// The sending side of one OFFER.
pub(crate) struct OutgoingTransfer {
    pub payload: SecretBytes,
    sender: Sender,
    target: ServerId,
    fragment_size: usize,
    /// The new bytes since `poll_fragment` last returned `None`.
    burst_bytes: usize,
    /// Whether only the size of a burst has stopped the last one.
    is_interrupted: bool,
    pub acknowledged_bytes: usize,
}

impl OutgoingTransfer {
    pub fn new(payload: SecretBytes, fragment_size: usize, target: ServerId) -> Self {
        Self {
            payload,
            sender: Sender::new(target, Priority::Urgent),
            target,
            fragment_size,
            burst_bytes: 0,
            is_interrupted: false,
            acknowledged_bytes: 0,
        }
    }

    pub fn next_timeout(&self) -> Instant {
        if self.is_interrupted {
            Instant::default()
        } else {
            self.sender.next_timeout()
        }
    }

    /// The next fragment to send, and whether it is a retransmission.
    pub fn poll_fragment(
        &mut self,
        now: Instant,
        handoff_id: HandoffId,
        channel: &PeerChannel,
        output: &mut impl PeerOutput,
    ) -> Option<(Fragment<'_>, bool)> {
        let retransmission = self.sender.poll_retransmission(now, channel, output);
        let index = retransmission.or_else(|| {
            let start = self.sender.count_sent() * self.fragment_size;
            let length = self
                .fragment_size
                .min(self.payload.len().saturating_sub(start));
            let window_size = channel.get_path(self.target).get_window_size();
            let has_capacity = self.sender.has_capacity()
                && self.sender.in_flight_bytes() < window_size.max(MIN_WINDOW_BYTES);
            let can_send = length > 0 && has_capacity;
            self.is_interrupted = can_send && self.burst_bytes >= MIN_WINDOW_BYTES;
            if !can_send || self.is_interrupted {
                self.burst_bytes = 0;
                return None;
            }
            self.burst_bytes += length;
            Some(self.sender.send_next(now, length, channel))
        })?;
        let start = index * self.fragment_size;
        let end = self.payload.len().min(start + self.fragment_size);
        let fragment = Fragment {
            handoff_id,
            total_size: self.payload.len() as u32,
            fragment_size: self.fragment_size as u32,
            index: index as u32,
            data: &self.payload[start..end],
        };
        Some((fragment, retransmission.is_some()))
    }

    /// Passes the parity of each group of fragments that has been sent to `send`.
    pub fn send_parity(&self, handoff_id: HandoffId, mut send: impl FnMut(Fragment<'_>)) {
        let sent_length = self.sender.count_sent() * self.fragment_size;
        let groups = self.payload.chunks(PARITY_GROUP_SIZE * self.fragment_size);
        for (index, group) in groups.enumerate() {
            if index * PARITY_GROUP_SIZE * self.fragment_size + group.len() > sent_length {
                return;
            }
            let mut parity = SecretBytes::from(vec![0; self.fragment_size.min(group.len())]);
            (group.chunks(self.fragment_size)).for_each(|bytes| xor_bytes(&mut parity, bytes));
            send(Fragment {
                handoff_id,
                total_size: self.payload.len() as u32,
                fragment_size: self.fragment_size as u32,
                index: index as u32,
                data: &parity,
            });
        }
    }

    /// Handles an acknowledgement, and returns whether it covered a new fragment.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        ack: &StreamAck<'_>,
        channel: &mut PeerChannel,
    ) -> bool {
        let in_flight_bytes = self.sender.in_flight_bytes();
        let byte_count = self.sender.handle_ack(now, ack, in_flight_bytes, channel);
        self.acknowledged_bytes += byte_count.unwrap_or(0);
        byte_count.is_some()
    }
}

/// The receiving side of one OFFER.
pub(crate) struct IncomingTransfer {
    pub payload: SecretBytes,
    pub received: ReceivedSet,
    fragment_size: usize,
}

impl IncomingTransfer {
    /// Allocates the buffer that `fragment` belongs to, unless its sizes are invalid or its total
    /// is over `max_size`.
    pub fn new(fragment: &Fragment<'_>, max_size: usize) -> Option<Self> {
        let total_size = fragment.total_size as usize;
        let fragment_size = fragment.fragment_size as usize;
        ((1..=max_size).contains(&total_size) && fragment_size >= MIN_FRAGMENT_SIZE).then(|| Self {
            payload: SecretBytes::from(vec![0; total_size]),
            received: ReceivedSet::default(),
            fragment_size,
        })
    }

    /// Stores `fragment`, unless it does not fit the transfer.
    pub fn insert(&mut self, fragment: &Fragment<'_>) {
        let index = fragment.index as usize;
        if let Some(chunk) = self.payload.chunks_mut(self.fragment_size).nth(index)
            && chunk.len() == fragment.data.len()
            && self.received.insert(index)
        {
            chunk.copy_from_slice(fragment.data);
        }
    }

    /// Rebuilds a fragment of the parity's group, if it is the only one that is missing.
    pub fn apply_parity(&mut self, parity: &Fragment<'_>) {
        let fragments = self.payload.chunks(self.fragment_size).enumerate();
        let group =
            (fragments.skip(parity.index as usize * PARITY_GROUP_SIZE)).take(PARITY_GROUP_SIZE);
        let mut missing = group
            .clone()
            .filter(|(index, _)| !self.received.contains(*index));
        let (Some((index, fragment)), None) = (missing.next(), missing.next()) else {
            return;
        };
        // The missing fragment's bytes are still zero.
        let mut data = SecretBytes::from(parity.data.to_vec());
        group.for_each(|(_, bytes)| xor_bytes(&mut data, bytes));
        data.truncate(fragment.len());
        self.insert(&Fragment {
            index: index as u32,
            data: &data,
            ..*parity
        });
    }

    pub fn is_complete(&self) -> bool {
        self.received.first_missing() * self.fragment_size >= self.payload.len()
    }
}

fn xor_bytes(sum: &mut [u8], bytes: &[u8]) {
    sum.iter_mut()
        .zip(bytes)
        .for_each(|(sum, byte)| *sum ^= byte);
}

#[cfg(test)]
mod tests {
    use quic_handoff_peer::Route;
    use quic_handoff_types::WorkerId;

    use super::*;

    struct DiscardingOutput;

    impl PeerOutput for DiscardingOutput {
        fn send_message(&mut self, _: WorkerId, _: Route, _: &[u8]) {}
    }

    #[test]
    fn parity_repairs_the_loss_of_any_one_fragment() {
        let (now, handoff_id) = (Instant::default(), HandoffId(1));
        let (server_id, index) = (ServerId(1), 0);
        let channel = PeerChannel::new(WorkerId { server_id, index }, 1_200);
        for length in [1, 300, 301, 1_800, 2_345] {
            let payload: Vec<u8> = (0..length).map(|index| (index % 251 + 1) as u8).collect();
            for lost_index in 0..payload.len().div_ceil(300) as u32 {
                let mut outgoing = OutgoingTransfer::new(payload.clone().into(), 300, server_id);
                let mut incoming = None;
                while let Some((fragment, _)) =
                    outgoing.poll_fragment(now, handoff_id, &channel, &mut DiscardingOutput)
                {
                    let incoming = incoming
                        .get_or_insert_with(|| IncomingTransfer::new(&fragment, length).unwrap());
                    if fragment.index != lost_index {
                        incoming.insert(&fragment);
                    }
                }
                let mut incoming = incoming.unwrap();
                assert!(!incoming.is_complete());
                outgoing.send_parity(handoff_id, |parity| incoming.apply_parity(&parity));
                assert!(incoming.is_complete() && *incoming.payload == payload);
            }
        }
    }
}
