//! The frames that wait for a link, and the order in which its channels send.

use std::collections::VecDeque;

use quic_handoff_application::ConnectionKey;

use super::pipe::MIN_WINDOW_SIZE;
use super::{Frame, Pipe};

/// While this many bytes wait for a link's socket, bulk data stays in its pipes. That bounds the
/// delay of pings and short messages.
const MAX_BACKLOG_SIZE: usize = 256 << 10;

/// The encoded frames that wait for one link.
#[derive(Debug, Default)]
pub struct Output {
    /// Frames for the ordered, reliable stream.
    pub reliable: Vec<u8>,
    /// Datagram and barrier frames.
    pub unreliable: Vec<u8>,
    /// The offset in `unreliable` after each of its frames.
    pub unreliable_ends: Vec<usize>,
    /// The bytes of earlier reliable frames that the link's socket has not taken.
    pub backlog_size: usize,
    /// The bytes of `reliable` that need no write of their own.
    delayable_size: usize,
    /// The channels whose data waits for capacity. They send one frame each, in turn.
    deferred_channels: VecDeque<(ConnectionKey, u64)>,
    /// The channel that has just left that queue.
    selected_channel: Option<(ConnectionKey, u64)>,
}

impl Output {
    /// Appends `frame` to the buffer that suits it.
    #[inline]
    pub fn push(&mut self, key: ConnectionKey, frame: Frame<'_>) {
        if let Frame::Datagram(_) | Frame::Barrier = frame {
            frame.encode(key, &mut self.unreliable);
            self.unreliable_ends.push(self.unreliable.len());
        } else {
            frame.encode(key, &mut self.reliable);
        }
    }

    /// Appends the frames of the channel `number`, and defers the data that the link has no
    /// capacity for. A channel with at most [`MIN_WINDOW_SIZE`] unconfirmed bytes never waits.
    pub(crate) fn push_channel(&mut self, key: ConnectionKey, number: u64, pipe: &mut Pipe) {
        let mut is_selected = self.selected_channel.take() == Some((key, number));
        if is_selected {
            pipe.set_deferred(false);
        }
        let is_small = pipe.count_unconfirmed_bytes() <= MIN_WINDOW_SIZE;
        loop {
            let has_payload = std::mem::take(&mut is_selected)
                || is_small
                || self.has_capacity() && self.deferred_channels.is_empty();
            match pipe.poll_frame(has_payload) {
                Some(data) => self.push(key, Frame::Data(number, data)),
                None => break,
            }
        }
        if pipe.count_sendable_bytes() > 0 && !pipe.set_deferred(true) {
            self.deferred_channels.push_back((key, number));
        }
    }

    /// Lets the reliable frames that `push_frames` appends wait for a later frame, such as a ping.
    pub(crate) fn push_delayable(&mut self, push_frames: impl FnOnce(&mut Self)) {
        let start = self.reliable.len();
        push_frames(self);
        self.delayable_size += self.reliable.len() - start;
    }

    /// Whether any frame is not [delayable](Self::push_delayable).
    #[inline]
    pub(crate) fn has_urgent_frames(&self) -> bool {
        self.reliable.len() > self.delayable_size || !self.unreliable.is_empty()
    }

    fn has_capacity(&self) -> bool {
        self.backlog_size + self.reliable.len() < MAX_BACKLOG_SIZE
    }

    /// Whether [`select_channel`](Self::select_channel) would return one.
    pub(crate) fn has_ready_channel(&self) -> bool {
        !self.deferred_channels.is_empty() && self.has_capacity()
    }

    /// The deferred channel that may send next. The caller passes it to
    /// [`push_channel`](Self::push_channel), unless it has ended or will be rewound.
    pub(crate) fn select_channel(&mut self) -> Option<(ConnectionKey, u64)> {
        let has_capacity = self.has_capacity();
        self.selected_channel = self.deferred_channels.pop_front_if(|_| has_capacity);
        self.selected_channel
    }

    /// Whether nothing waits.
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.reliable.is_empty() && self.unreliable.is_empty()
    }

    /// Drops all frames.
    pub fn clear(&mut self) {
        /// The capacity kept after a burst.
        const IDLE_CAPACITY: usize = 2 * MAX_BACKLOG_SIZE;
        self.delayable_size = 0;
        self.reliable.clear();
        self.reliable.shrink_to(IDLE_CAPACITY);
        self.unreliable.clear();
        self.unreliable_ends.clear();
    }
}
