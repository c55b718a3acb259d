//! A queue of datagrams in one ring buffer.

use quic_handoff_snapshot::{InvalidField, require};

use crate::buffer::{BufferPool, Ring};

/// The most bytes in a queue, including the length prefixes. Its tags may take as many again.
pub(super) const MAX_QUEUE_BYTES: usize = 128 << 10;
const PREFIX_LENGTH: usize = size_of::<u16>();

/// Records of a length prefix, a tag and a payload. The first payload never wraps around the ring.
#[derive(Debug, Default)]
pub(super) struct Queue<const TAG_LENGTH: usize> {
    ring: Ring,
    count: u32,
}

impl<const TAG_LENGTH: usize> Queue<TAG_LENGTH> {
    const HEADER_LENGTH: usize = PREFIX_LENGTH + TAG_LENGTH;

    #[inline]
    pub fn len(&self) -> usize {
        self.count as usize
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn buffered_bytes(&self) -> usize {
        self.ring.len()
    }

    #[inline]
    pub fn count_payload_bytes(&self) -> usize {
        self.ring.len() - self.len() * Self::HEADER_LENGTH
    }

    #[inline]
    pub fn has_capacity(&self, length: usize) -> bool {
        let count = self.len() + 1;
        self.count_payload_bytes() + length + count * PREFIX_LENGTH <= MAX_QUEUE_BYTES
            && count * TAG_LENGTH <= MAX_QUEUE_BYTES
    }

    /// Appends the concatenation of `parts`, and drops the oldest datagrams to make room.
    #[inline]
    pub fn push(&mut self, tag: [u8; TAG_LENGTH], parts: &[&[u8]], pool: &mut BufferPool) {
        // No UDP datagram can carry a longer payload.
        let Ok(length) = u16::try_from(parts.iter().map(|part| part.len()).sum::<usize>()) else {
            return;
        };
        while !self.has_capacity(length.into()) {
            pool.dropped_datagram_count += 1;
            self.pop(pool);
        }
        self.ring.append(&length.to_be_bytes(), pool);
        if TAG_LENGTH > 0 {
            self.ring.append(&tag, pool);
        }
        for part in parts {
            self.ring.append(part, pool);
        }
        self.count += 1;
    }

    #[inline]
    pub fn peek(&self) -> Option<&[u8]> {
        (!self.is_empty()).then(|| self.get_payload(0)[0])
    }

    #[inline]
    pub fn peek_tag(&self) -> Option<[u8; TAG_LENGTH]> {
        (!self.is_empty()).then(|| self.read_array(PREFIX_LENGTH))
    }

    #[inline]
    pub fn pop(&mut self, pool: &mut BufferPool) {
        let Some(payload) = self.peek() else { return };
        self.ring.advance(Self::HEADER_LENGTH + payload.len(), pool);
        self.count -= 1;
        if !self.is_empty() && !self.get_payload(0)[1].is_empty() {
            self.ring.make_contiguous(pool);
        }
    }

    pub fn clear(&mut self, pool: &mut BufferPool) {
        self.ring.clear(pool);
        self.count = 0;
    }

    #[inline]
    fn read_array<const LENGTH: usize>(&self, position: usize) -> [u8; LENGTH] {
        let mut bytes = [0; LENGTH];
        self.ring.copy_to(position, &mut bytes);
        bytes
    }

    #[inline]
    fn read_length(&self, position: usize) -> usize {
        u16::from_be_bytes(self.read_array(position)).into()
    }

    #[inline]
    fn get_payload(&self, position: usize) -> [&[u8]; 2] {
        (self.ring).get_slices(position + Self::HEADER_LENGTH, self.read_length(position))
    }

    fn iter_positions(&self) -> impl Iterator<Item = usize> {
        (0..self.count).scan(0, |next, _| {
            let position = *next;
            *next += Self::HEADER_LENGTH + self.read_length(position);
            Some(position)
        })
    }

    pub fn iter_tags(&self) -> impl Iterator<Item = [u8; TAG_LENGTH]> {
        (self.iter_positions()).map(|position| self.read_array(position + PREFIX_LENGTH))
    }

    /// The records without their tags.
    pub fn to_snapshot(&self) -> Vec<u8> {
        let mut records = Vec::with_capacity(self.ring.len());
        for position in self.iter_positions() {
            records.extend(self.read_array::<PREFIX_LENGTH>(position));
            (self.get_payload(position).iter()).for_each(|part| records.extend_from_slice(part));
        }
        records
    }

    /// A record beyond the end of `tags` gets a tag of zeros.
    pub fn from_snapshot(
        records: &[u8],
        mut tags: impl Iterator<Item = [u8; TAG_LENGTH]>,
        field: &'static str,
        pool: &mut BufferPool,
    ) -> Result<Self, InvalidField> {
        let length = records.len();
        require(length <= MAX_QUEUE_BYTES, field, length, "at most 128 KiB")?;
        let (mut queue, mut unread) = (Self::default(), records);
        while let Some((prefix, rest)) = unread.split_first_chunk()
            && let Some((payload, rest)) = rest.split_at_checked(u16::from_be_bytes(*prefix).into())
        {
            queue.push(tags.next().unwrap_or([0; TAG_LENGTH]), &[payload], pool);
            unread = rest;
        }
        require(
            unread.is_empty(),
            field,
            length,
            "the total length of whole records",
        )?;
        Ok(queue)
    }
}
