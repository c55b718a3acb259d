//! A growable ring buffer.

use std::mem;

use super::BufferPool;
use crate::prefetch::prefetch_prefix;

/// Storage of at most this size is never exchanged for a smaller block.
const MIN_SHRINK_SIZE: usize = 4096;
/// Larger storage is at most this many times as long as its contents. Flow control counts only the
/// contents, so this bounds a connection's memory. At 2, each byte could cause a copy of all.
const MAX_STORAGE_RATIO: usize = 3;

/// A byte queue that can also be written beyond its end, which leaves a gap of arbitrary bytes.
///
/// Positions count from the front. The length never exceeds `u32::MAX`: flow control windows and
/// send budgets are `u32` values.
#[derive(Debug, Default)]
pub(crate) struct Ring {
    /// Empty, or a power of two long.
    storage: Box<[u8]>,
    head: u32,
    length: u32,
}

impl Ring {
    #[inline]
    pub(crate) fn len(&self) -> usize {
        self.length as usize
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.length == 0
    }

    #[inline]
    pub(crate) fn append(&mut self, bytes: &[u8], pool: &mut BufferPool) {
        self.write_at(self.len(), bytes, pool);
    }

    #[inline]
    pub(crate) fn write_at(&mut self, position: usize, bytes: &[u8], pool: &mut BufferPool) {
        let end = position + bytes.len();
        if end > self.storage.len() {
            self.replace_storage(end, pool);
        }
        let index = self.wrap_position(position);
        let (first, second) = bytes.split_at(bytes.len().min(self.storage.len() - index));
        self.storage[index..][..first.len()].copy_from_slice(first);
        if !second.is_empty() {
            self.storage[..second.len()].copy_from_slice(second);
        }
        self.length = self.length.max(end as u32);
    }

    /// The `length` bytes at `position`. The second slice is empty unless they wrap.
    #[inline]
    pub(crate) fn get_slices(&self, position: usize, length: usize) -> [&[u8]; 2] {
        debug_assert!(position + length <= self.len());
        let index = self.wrap_position(position);
        let first_length = length.min(self.storage.len() - index);
        [
            &self.storage[index..][..first_length],
            &self.storage[..length - first_length],
        ]
    }

    /// Fills `output` with the bytes at `position`.
    #[inline]
    pub(crate) fn copy_to(&self, position: usize, output: &mut [u8]) {
        let [first, second] = self.get_slices(position, output.len());
        output[..first.len()].copy_from_slice(first);
        if !second.is_empty() {
            output[first.len()..].copy_from_slice(second);
        }
    }

    /// Starts to load `length` bytes of storage at `position`, or those before the storage wraps.
    #[inline]
    pub(crate) fn prefetch(&self, position: usize, length: usize) {
        let storage = &self.storage[self.wrap_position(position)..];
        prefetch_prefix(storage, length.min(storage.len()));
    }

    /// Removes the bytes after the first `length`, which is not 0.
    pub(crate) fn truncate(&mut self, length: usize) {
        self.length = self.len().min(length) as u32;
    }

    /// Moves the contents so that they do not wrap.
    pub(crate) fn make_contiguous(&mut self, pool: &mut BufferPool) {
        self.replace_storage(self.storage.len(), pool);
    }

    /// Removes `count` bytes from the front, and returns storage that is no longer needed.
    #[inline]
    pub(crate) fn advance(&mut self, count: usize, pool: &mut BufferPool) {
        self.head = self.wrap_position(count) as u32;
        self.length -= count as u32;
        if self.is_empty() {
            self.clear(pool);
        } else if self.storage.len() > MIN_SHRINK_SIZE.max(self.len() * MAX_STORAGE_RATIO) {
            self.replace_storage(self.len(), pool);
        }
    }

    #[inline]
    pub(crate) fn clear(&mut self, pool: &mut BufferPool) {
        pool.return_block(mem::take(self).storage);
    }

    #[inline]
    fn wrap_position(&self, position: usize) -> usize {
        (self.head as usize + position) & self.storage.len().saturating_sub(1)
    }

    fn replace_storage(&mut self, min_size: usize, pool: &mut BufferPool) {
        let mut storage = pool.take_block(min_size);
        if !self.is_empty() {
            self.copy_to(0, &mut storage[..self.len()]);
        }
        pool.return_block(mem::replace(&mut self.storage, storage));
        self.head = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn storage_stays_within_three_times_the_contents() {
        let (mut ring, pool) = (Ring::default(), &mut BufferPool::default());
        ring.append(&vec![0; 256 << 10], pool);
        while ring.len() > MIN_SHRINK_SIZE {
            ring.advance(1000, pool);
            assert!(ring.storage.len() <= 3 * ring.len(), "{} bytes", ring.len());
        }
    }

    #[test]
    fn ring_holds_storage_only_in_proportion_to_its_contents() {
        let (mut ring, pool) = (Ring::default(), &mut BufferPool::default());
        let bytes: Vec<u8> = (0..100_000).map(|index| (index % 251) as u8).collect();
        ring.append(&bytes, pool);
        ring.advance(99_900, pool);
        assert_eq!(
            (ring.storage.len(), ring.get_slices(0, ring.len()).concat()),
            (256, bytes[99_900..].to_vec())
        );
        let address = ring.storage.as_ptr();
        ring.advance(100, pool);
        assert!(ring.storage.is_empty());
        ring.append(b"reuse", pool);
        assert_eq!(ring.storage.as_ptr(), address);
    }
}
