//! Free lists of storage blocks.

use quic_handoff_types::Instant;

const MIN_BLOCK_SIZE: usize = 256;
/// Blocks of 256 bytes to 2 MiB are reused.
const SIZE_CLASS_COUNT: usize = 14;
/// A free list retains this many blocks, within these bounds on their bytes.
const FREE_LIST_LENGTH: usize = 32;
const MIN_FREE_LIST_BYTES: usize = 256 << 10;
const MAX_FREE_LIST_BYTES: usize = 2 << 20;

/// The unused storage blocks of one worker, in power-of-two size classes, and what its connections
/// record together.
///
/// Each free list is a stack, so a reused block is the one most likely to be in the CPU cache.
#[derive(Debug, Default)]
pub struct BufferPool {
    free_lists: [Vec<Box<[u8]>>; SIZE_CLASS_COUNT],
    /// The datagrams that the worker's connections have dropped from their queues.
    pub dropped_datagram_count: u64,
    /// The datagrams that have expired in those queues.
    pub expired_datagram_count: u64,
    /// When any of those connections last got a packet or was activated.
    pub(crate) last_activity_at: Instant,
}

impl BufferPool {
    /// A block of at least `min_size` bytes whose size is a power of two. Its contents are
    /// arbitrary, and may be another connection's data.
    #[inline]
    pub(super) fn take_block(&mut self, min_size: usize) -> Box<[u8]> {
        let size = min_size.next_power_of_two().max(MIN_BLOCK_SIZE);
        self.find_free_list(size)
            .and_then(Vec::pop)
            .unwrap_or_else(|| vec![0; size].into_boxed_slice())
    }

    /// Takes back a block from [`Self::take_block`], or an empty slice.
    #[inline]
    pub(super) fn return_block(&mut self, block: Box<[u8]>) {
        let max_bytes =
            (FREE_LIST_LENGTH * block.len()).clamp(MIN_FREE_LIST_BYTES, MAX_FREE_LIST_BYTES);
        if let Some(free_list) = self.find_free_list(block.len())
            && free_list.len() * block.len() < max_bytes
        {
            free_list.push(block);
        }
    }

    #[inline]
    fn find_free_list(&mut self, size: usize) -> Option<&mut Vec<Box<[u8]>>> {
        let size_class = (size / MIN_BLOCK_SIZE).checked_ilog2()?;
        self.free_lists.get_mut(size_class as usize)
    }
}
