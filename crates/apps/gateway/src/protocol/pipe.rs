use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::Data;

/// The most bytes of one direction that can be unconfirmed. It bounds both ends' buffers.
pub const WINDOW_SIZE: usize = 128 << 10;

/// The delivered bytes that justify a frame of their own. Fewer are confirmed by the next data.
const CONFIRMATION_THRESHOLD: u64 = 2 << 10;
/// The window after an attachment, which each confirmed byte widens. It exceeds the confirmation
/// threshold, so a receiver that delivers all of it confirms.
pub(super) const MIN_WINDOW_SIZE: usize = 2 * CONFIRMATION_THRESHOLD as usize;
const MAX_PAYLOAD_SIZE: usize = 16 << 10;
/// The capacity that an empty buffer keeps.
const IDLE_CAPACITY: usize = 1 << 10;

/// One end of a channel: two byte streams that resume by offset on another link.
///
/// As in TCP, the end of a stream takes one offset. A receiver confirms bytes only once it has
/// delivered them, so a snapshot needs no undelivered input: the other end still has it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pipe {
    /// The offset of the first byte of `unconfirmed`.
    confirmed_offset: u64,
    #[serde(with = "byte_queue")]
    unconfirmed: VecDeque<u8>,
    is_finished: bool,
    is_finish_confirmed: bool,
    delivered_offset: u64,
    is_end_delivered: bool,
    #[serde(skip)]
    transient: Transient,
}

/// When a pipe confirms the input that it has delivered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Confirmation {
    /// With the next data, at [`CONFIRMATION_THRESHOLD`], and at the end.
    #[default]
    Batched,
    /// The same, but the end stays unconfirmed.
    WithoutEnd,
    /// After every delivery, and the end as soon as it is next.
    Immediate,
}

/// The part of a pipe that [`Pipe::rewind`] or the other end can rebuild.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Transient {
    /// How much of `unconfirmed` has been sent on the current link.
    sent_length: usize,
    is_finish_sent: bool,
    #[serde(with = "byte_queue")]
    undelivered: VecDeque<u8>,
    has_end: bool,
    reported_offset: u64,
    needs_frame: bool,
    /// How far the window is below [`WINDOW_SIZE`].
    #[serde(skip)]
    window_reduction: usize,
    #[serde(skip)]
    confirmation: Confirmation,
    #[serde(skip)]
    is_end_reported: bool,
    /// The channel waits in its link's queue.
    #[serde(skip)]
    is_deferred: bool,
}

impl Pipe {
    /// How many bytes [`push`](Self::push) can take.
    pub fn get_free_capacity(&self) -> usize {
        WINDOW_SIZE.saturating_sub(self.unconfirmed.len())
    }

    /// The output that the other end has not confirmed.
    pub fn count_unconfirmed_bytes(&self) -> usize {
        self.unconfirmed.len()
    }

    /// The input that has arrived and is not delivered.
    pub(crate) fn count_undelivered_bytes(&self) -> usize {
        self.transient.undelivered.len()
    }

    /// The input that has been delivered.
    pub(crate) fn get_delivered_offset(&self) -> u64 {
        self.delivered_offset
    }

    /// The input that has arrived without a gap.
    pub(crate) fn get_received_offset(&self) -> u64 {
        (self.delivered_offset).saturating_add(self.transient.undelivered.len() as u64)
    }

    /// The offset after all output so far.
    pub(crate) fn get_output_offset(&self) -> u64 {
        (self.confirmed_offset).saturating_add(self.unconfirmed.len() as u64)
    }

    /// Whether all output so far has been sent on the current link.
    pub(crate) fn is_output_sent(&self) -> bool {
        self.transient.sent_length == self.unconfirmed.len()
    }

    /// The output that the window permits to send now.
    pub(super) fn count_sendable_bytes(&self) -> usize {
        let window_size = WINDOW_SIZE - self.transient.window_reduction;
        (self.unconfirmed.len().min(window_size)).saturating_sub(self.transient.sent_length)
    }

    /// The unconfirmed output and the undelivered input, each with the offset of its first byte.
    pub(crate) fn get_buffers(&mut self) -> [(u64, &mut VecDeque<u8>); 2] {
        [
            (self.confirmed_offset, &mut self.unconfirmed),
            (self.delivered_offset, &mut self.transient.undelivered),
        ]
    }

    /// Removes the unconfirmed output before `offset`, so that only the rest is serialized.
    /// [`Self::prepend_output`] must follow before any other call.
    pub(crate) fn take_output_before(&mut self, offset: u64) -> VecDeque<u8> {
        match offset.saturating_sub(self.confirmed_offset) as usize {
            0 => VecDeque::new(),
            length => {
                let rest = (self.unconfirmed).split_off(length.min(self.unconfirmed.len()));
                std::mem::replace(&mut self.unconfirmed, rest)
            }
        }
    }

    pub(crate) fn prepend_output(&mut self, mut prefix: VecDeque<u8>) {
        if !prefix.is_empty() {
            prefix.append(&mut self.unconfirmed);
            self.unconfirmed = prefix;
        }
    }

    /// Takes back the output that was left out, from the `earlier` state of this pipe.
    pub(crate) fn prepend_output_of(&mut self, earlier: &mut Self) {
        earlier.confirm(self.confirmed_offset);
        self.prepend_output(std::mem::take(&mut earlier.unconfirmed));
    }

    /// Returns the previous value.
    pub(super) fn set_deferred(&mut self, is_deferred: bool) -> bool {
        std::mem::replace(&mut self.transient.is_deferred, is_deferred)
    }

    pub(crate) fn set_confirmation(&mut self, confirmation: Confirmation) {
        self.transient.confirmation = confirmation;
    }

    /// Appends output, at most [`get_free_capacity`](Self::get_free_capacity) bytes.
    pub fn push(&mut self, bytes: &[u8]) {
        self.unconfirmed.extend(bytes);
    }

    /// Ends the output.
    pub fn finish(&mut self) {
        self.is_finished = true;
    }

    /// Drops the output, because the other end takes no more.
    pub fn abandon_output(&mut self) {
        (self.is_finished, self.is_finish_confirmed) = (true, true);
        self.discard_unconfirmed();
    }

    /// Drops the output so far, because nobody will read it.
    pub fn discard_unconfirmed(&mut self) {
        self.confirm(self.get_output_offset());
    }

    /// Whether the output has ended.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Whether the end of the input has arrived.
    pub fn has_end(&self) -> bool {
        self.transient.has_end || self.is_end_delivered
    }

    /// Whether all input, and its end, has been delivered.
    pub fn is_end_delivered(&self) -> bool {
        self.is_end_delivered
    }

    /// Whether the other end has delivered all output, and its end.
    pub fn is_finish_confirmed(&self) -> bool {
        self.is_finish_confirmed
    }

    /// Sends everything unconfirmed again, and the confirmation. Call it for each attachment.
    ///
    /// A full window usually has a slow reader, so the bytes follow at the pace of its confirmations.
    pub fn rewind(&mut self) {
        self.transient.sent_length = 0;
        self.transient.is_finish_sent = false;
        self.transient.needs_frame = true;
        self.transient.is_deferred = false;
        if self.unconfirmed.len() > MIN_WINDOW_SIZE {
            self.transient.window_reduction = WINDOW_SIZE - MIN_WINDOW_SIZE;
        }
    }

    /// The next frame to send.
    pub fn poll_data(&mut self) -> Option<Data<'_>> {
        self.poll_frame(true)
    }

    /// Without `has_payload`, the frame carries only a confirmation or the end.
    pub(super) fn poll_frame(&mut self, has_payload: bool) -> Option<Data<'_>> {
        let max_length = match has_payload {
            true => self.count_sendable_bytes().min(MAX_PAYLOAD_SIZE),
            false => 0,
        };
        let transient = &mut self.transient;
        let start = transient.sent_length;
        let (front, back) = self.unconfirmed.as_slices();
        let unsent = if start < front.len() {
            &front[start..]
        } else {
            &back[start - front.len()..]
        };
        let payload = &unsent[..unsent.len().min(max_length)];
        transient.sent_length += payload.len();
        let is_end = self.is_finished
            && !(self.is_finish_confirmed || transient.is_finish_sent)
            && transient.sent_length == self.unconfirmed.len();
        transient.is_finish_sent |= is_end;
        let (confirms_end, threshold) = match transient.confirmation {
            Confirmation::Batched => (self.is_end_delivered, CONFIRMATION_THRESHOLD),
            Confirmation::WithoutEnd => (false, CONFIRMATION_THRESHOLD),
            Confirmation::Immediate => (transient.has_end && transient.undelivered.is_empty(), 1),
        };
        let needs_frame = std::mem::take(&mut transient.needs_frame)
            || confirms_end && !transient.is_end_reported
            || self
                .delivered_offset
                .saturating_sub(transient.reported_offset)
                >= threshold;
        if payload.is_empty() && !is_end && !needs_frame {
            return None;
        }
        (transient.reported_offset, transient.is_end_reported) =
            (self.delivered_offset, confirms_end);
        Some(Data {
            offset: self.confirmed_offset.saturating_add(start as u64),
            confirmed_offset: self.delivered_offset.saturating_add(confirms_end.into()),
            is_end,
            payload,
        })
    }

    /// Handles a frame. Repeated bytes are skipped. Bytes after a gap are dropped: frames are lost
    /// only before a new attachment, which makes the other end rewind.
    pub fn handle_data(&mut self, data: &Data<'_>) {
        self.confirm(data.confirmed_offset);
        let has_end = self.has_end();
        let repeated_length = self.get_received_offset().checked_sub(data.offset);
        let undelivered = &mut self.transient.undelivered;
        if let Some(bytes) = repeated_length.and_then(|length| data.payload.get(length as usize..))
            && !has_end
            && undelivered.len() + bytes.len() <= WINDOW_SIZE
        {
            undelivered.extend(bytes);
            self.transient.has_end = data.is_end;
        }
    }

    fn confirm(&mut self, offset: u64) {
        let length = offset.saturating_sub(self.confirmed_offset) as usize;
        self.is_finish_confirmed |= self.is_finished && length > self.unconfirmed.len();
        let length = length.min(self.unconfirmed.len());
        discard_front(&mut self.unconfirmed, length);
        self.confirmed_offset = self.confirmed_offset.saturating_add(length as u64);
        self.transient.sent_length = self.transient.sent_length.saturating_sub(length);
        self.transient.window_reduction = self.transient.window_reduction.saturating_sub(length);
    }

    /// Passes input to `write`, which returns how much it took, until it takes less than it got.
    /// Returns `true` once, when the caller must deliver the end of the input.
    pub fn deliver<E>(&mut self, write: impl FnMut(&[u8]) -> Result<usize, E>) -> Result<bool, E> {
        let is_end = self.deliver_bytes(write)? && self.transient.has_end && !self.is_end_delivered;
        self.is_end_delivered |= is_end;
        Ok(is_end)
    }

    /// Like [`deliver`](Self::deliver), but the end stays. Returns whether `write` took everything.
    pub(crate) fn deliver_bytes<E>(
        &mut self,
        mut write: impl FnMut(&[u8]) -> Result<usize, E>,
    ) -> Result<bool, E> {
        let undelivered = &mut self.transient.undelivered;
        while !undelivered.is_empty() {
            let bytes = undelivered.as_slices().0;
            let (offered_length, length) = (bytes.len(), write(bytes)?);
            discard_front(undelivered, length);
            self.delivered_offset = self.delivered_offset.saturating_add(length as u64);
            if length < offered_length {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// For `#[serde(with = "...")]`: the whole pipe, for a process that continues on the same link.
pub(crate) mod whole {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    use super::Pipe;

    pub fn serialize<S: Serializer>(pipe: &Pipe, serializer: S) -> Result<S::Ok, S::Error> {
        (pipe, &pipe.transient).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Pipe, D::Error> {
        let (pipe, transient) = Deserialize::deserialize(deserializer)?;
        Ok(Pipe { transient, ..pipe })
    }
}

/// For `#[serde(with = "...")]`: the same postcard encoding as a sequence, without a call for each byte.
pub(crate) mod byte_queue {
    use std::collections::VecDeque;

    use serde::{Deserializer, Serializer};

    pub fn serialize<S: Serializer>(
        queue: &VecDeque<u8>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        match queue.as_slices() {
            (front, []) => serializer.serialize_bytes(front),
            (front, back) => serializer.serialize_bytes(&[front, back].concat()),
        }
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<VecDeque<u8>, D::Error> {
        serde_bytes::deserialize::<Vec<u8>, _>(deserializer).map(VecDeque::from)
    }
}

fn discard_front(buffer: &mut VecDeque<u8>, length: usize) {
    if length == buffer.len() {
        // Clearing moves the start to the front, so the next bytes are contiguous.
        buffer.clear();
        buffer.shrink_to(IDLE_CAPACITY);
    } else {
        buffer.drain(..length);
    }
}
