//! An ordered, reliable sequence of segments from one worker to another.
//!
//! After its type and stream ID, a segment has the low 32 bits of its index, a byte that marks the
//! last one, and its data. A segment is one message. Neither end has a timeout of its own.

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, BufMut};
use quic_handoff_types::{Instant, SecretBytes};

use crate::channel::PeerChannel;
use crate::link::Peer;
use crate::message::Payload;
use crate::reliability::{ReceivedSet, Sender, StreamAck, expand_index};
use crate::route::{PeerOutput, Priority, Route};

/// Clients wait for an urgent stream, so it may have this much in flight whatever the window.
const MIN_URGENT_WINDOW_BYTES: usize = 256 << 10;

/// The user of a stream. Its value is the message type of segments, and the next is that of acknowledgements.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamKind {
    /// The copy of a large connection that precedes its freeze.
    Copy = 20,
    /// The log of a replication pair.
    Replication = 80,
}

/// One message of a stream.
#[derive(Clone, Copy)]
pub struct Segment<'a> {
    /// The stream that it belongs to.
    pub stream_id: u128,
    /// The low 32 bits of its position.
    pub index: u32,
    /// The sender's mark, such as for the end of its data.
    pub is_last: bool,
    /// The sender's bytes.
    pub data: &'a [u8],
}

/// A message between the two ends of a stream.
#[derive(Clone, Copy)]
pub enum StreamMessage<'a> {
    /// For [`StreamReceiver::receive`].
    Segment(Segment<'a>),
    /// For [`StreamSender::handle_ack`].
    Ack(StreamAck<'a>),
}

impl<'a> StreamMessage<'a> {
    /// Returns `None` if `plaintext` is malformed, or no message of a stream of `kind`.
    pub fn decode(kind: StreamKind, mut plaintext: &'a [u8]) -> Option<Self> {
        let message_type = plaintext.try_get_u8().ok()?;
        let stream_id = plaintext.try_get_u128().ok()?;
        match message_type.checked_sub(kind as u8)? {
            0 => Some(Self::Segment(Segment {
                stream_id,
                index: plaintext.try_get_u32().ok()?,
                is_last: plaintext.try_get_u8().ok()? != 0,
                data: plaintext,
            })),
            1 => StreamAck::decode(stream_id, plaintext).map(Self::Ack),
            _ => None,
        }
    }
}

impl Payload for (StreamKind, StreamMessage<'_>) {
    fn encode(&self, buffer: &mut Vec<u8>) {
        match self.1 {
            StreamMessage::Segment(segment) => {
                buffer.put_u8(self.0 as u8);
                buffer.put_u128(segment.stream_id);
                buffer.put_u32(segment.index);
                buffer.put_u8(segment.is_last.into());
                buffer.put_slice(segment.data);
            }
            StreamMessage::Ack(ack) => ack.encode(self.0 as u8 + 1, buffer),
        }
    }
}

/// The sending end of a stream.
pub struct StreamSender {
    /// What is in flight, and the stream's priority.
    pub sender: Sender,
    kind: StreamKind,
    stream_id: u128,
    peer: Peer,
    /// The data and `is_last` of the segments from the first missing one on.
    segments: VecDeque<(SecretBytes, bool)>,
}

impl StreamSender {
    /// Opens a stream, which needs no message. `stream_id` must be new to `peer`.
    pub fn new(kind: StreamKind, stream_id: u128, peer: Peer, priority: Priority) -> Self {
        Self {
            sender: Sender::new(peer.worker.server_id, priority),
            kind,
            stream_id,
            peer,
            segments: VecDeque::new(),
        }
    }

    /// Whether the window has room for another segment.
    pub fn can_send(&self, channel: &PeerChannel) -> bool {
        let in_flight_bytes = self.sender.in_flight_bytes();
        self.sender.has_capacity()
            && (self.sender.priority == Priority::Urgent
                && in_flight_bytes < MIN_URGENT_WINDOW_BYTES
                || in_flight_bytes
                    < (channel.get_path(self.peer.worker.server_id)).get_window_size())
    }

    /// Sends a segment of at most [`PeerChannel::max_segment_size`] bytes, and returns its index.
    pub fn send(
        &mut self,
        now: Instant,
        data: SecretBytes,
        is_last: bool,
        channel: &mut PeerChannel,
        output: &mut impl PeerOutput,
    ) -> usize {
        let index = self.sender.send_next(now, data.len(), channel);
        self.segments.push_back((data, is_last));
        self.transmit(index, channel, output);
        index
    }

    /// Sends the segment `index` once more, unless it is acknowledged.
    pub fn transmit(&self, index: usize, channel: &mut PeerChannel, output: &mut impl PeerOutput) {
        let position = index.checked_sub(self.first_missing());
        if let Some((data, is_last)) = position.and_then(|position| self.segments.get(position)) {
            let segment = StreamMessage::Segment(Segment {
                stream_id: self.stream_id,
                index: index as u32,
                is_last: *is_last,
                data,
            });
            channel.send(self.peer, Route::Direct, &(self.kind, segment), output);
        }
    }

    /// Every segment below this index is acknowledged.
    pub fn first_missing(&self) -> usize {
        self.sender.first_missing()
    }

    /// Returns whether `ack` covered a segment that was in flight.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        ack: &StreamAck<'_>,
        channel: &mut PeerChannel,
    ) -> bool {
        self.handle_shared_ack(now, ack, self.sender.in_flight_bytes(), channel)
    }

    /// Like [`Self::handle_ack`], for one of several streams that have `in_flight_bytes` in one window.
    pub fn handle_shared_ack(
        &mut self,
        now: Instant,
        ack: &StreamAck<'_>,
        in_flight_bytes: usize,
        channel: &mut PeerChannel,
    ) -> bool {
        let previous_index = self.first_missing();
        let result = self.sender.handle_ack(now, ack, in_flight_bytes, channel);
        self.segments.drain(..self.first_missing() - previous_index);
        result.is_some()
    }

    /// Sends the retransmissions that are due, and returns their number.
    pub fn poll(
        &mut self,
        now: Instant,
        channel: &mut PeerChannel,
        output: &mut impl PeerOutput,
    ) -> u64 {
        let mut count = 0;
        while let Some(index) = self.sender.poll_retransmission(now, channel, output) {
            self.transmit(index, channel, output);
            count += 1;
        }
        count
    }

    /// When [`Self::poll`] has work. It can be in the past.
    pub fn next_timeout(&self) -> Instant {
        self.sender.next_timeout()
    }
}

/// The receiving end of a stream.
pub struct StreamReceiver {
    kind: StreamKind,
    stream_id: u128,
    peer: Peer,
    received: ReceivedSet,
    /// The data and `is_last` of the segments behind a gap.
    pending: BTreeMap<usize, (SecretBytes, bool)>,
    needs_ack: bool,
}

impl StreamReceiver {
    /// Accepts the stream `stream_id` of `peer`.
    pub fn new(kind: StreamKind, stream_id: u128, peer: Peer) -> Self {
        Self {
            kind,
            stream_id,
            peer,
            received: ReceivedSet::default(),
            pending: BTreeMap::new(),
            needs_ack: false,
        }
    }

    /// Passes `segment` and those that waited for it to `deliver`, in order and once each.
    pub fn receive(&mut self, segment: &Segment<'_>, mut deliver: impl FnMut(&[u8])) {
        self.receive_segments(segment, |data, _| deliver(data));
    }

    /// Like [`Self::receive`], and `deliver` also gets [`Segment::is_last`].
    pub fn receive_segments(
        &mut self,
        segment: &Segment<'_>,
        mut deliver: impl FnMut(&[u8], bool),
    ) {
        self.needs_ack = true;
        let next_index = self.first_missing();
        let index = expand_index(segment.index, next_index);
        let Some(index) = index.filter(|&index| self.received.insert(index)) else {
            return;
        };
        if index > next_index {
            (self.pending).insert(index, (segment.data.to_vec().into(), segment.is_last));
            return;
        }
        deliver(segment.data, segment.is_last);
        for index in next_index + 1..self.first_missing() {
            let (data, is_last) = self.pending.remove(&index).expect("it has arrived");
            deliver(&data, is_last);
        }
    }

    /// The number of segments that have been delivered.
    pub fn first_missing(&self) -> usize {
        self.received.first_missing()
    }

    /// Whether a segment has arrived since the latest acknowledgement.
    pub fn needs_ack(&self) -> bool {
        self.needs_ack
    }

    /// Acknowledges everything that has arrived. Without a call the sender learns nothing.
    pub fn send_ack(&mut self, channel: &mut PeerChannel, output: &mut impl PeerOutput) {
        self.needs_ack = false;
        let ack = StreamMessage::Ack(StreamAck {
            stream_id: self.stream_id,
            first_missing: self.first_missing() as u32,
            bitmap: &self.received.build_bitmap(),
        });
        channel.send(self.peer, Route::Direct, &(self.kind, ack), output);
    }
}
