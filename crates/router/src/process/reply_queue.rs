//! Lets a worker with spare time send half of the replies of one that is behind.
//!
//! Sends are most of a router's work, and any worker's service socket can do them. Without this,
//! the busiest worker or the slowest core limits the whole router (`journal/drain-stall.md`).

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use quic_handoff_io::{SendQueue, UdpSocket};
use quic_handoff_types::Ecn;
use rustc_hash::FxBuildHasher;

/// The capacity of each of the three queues of a [`ReplyQueue`], in bytes.
const QUEUE_CAPACITY: usize = 5 << 20;
/// A longer batch is not offered, because it would delay the other worker's own clients.
const MAX_OFFERED_MESSAGES: usize = 256;

/// One [`SharedBatch`] for each worker of one service address.
pub(super) type SharedBatches = Arc<[SharedBatch]>;

pub(super) fn create_shared_batches(worker_count: usize) -> SharedBatches {
    let create_batch = |_| SharedBatch {
        is_offered: AtomicBool::new(false),
        queue: Mutex::new(SendQueue::new(QUEUE_CAPACITY)),
    };
    (0..worker_count).map(create_batch).collect()
}

/// Replies that the holder of the lock sends. No worker waits for the lock.
pub(super) struct SharedBatch {
    is_offered: AtomicBool,
    queue: Mutex<SendQueue>,
}

/// One worker's unsent replies for one service address. Those of one client keep their order.
pub(super) struct ReplyQueue {
    worker_index: usize,
    /// The replies to one half of the clients, which only this worker sends.
    private: SendQueue,
    /// The replies to the other half, until the shared batch is empty.
    pending: SendQueue,
    batches: SharedBatches,
    /// The drops of the shared batch when this worker last held its lock.
    shared_drop_count: u64,
}

impl ReplyQueue {
    pub(super) fn new(worker_index: usize, batches: SharedBatches) -> Self {
        Self {
            worker_index,
            private: SendQueue::new(QUEUE_CAPACITY),
            pending: SendQueue::new(QUEUE_CAPACITY),
            batches,
            shared_drop_count: 0,
        }
    }

    #[inline]
    pub(super) fn push(&mut self, client_address: SocketAddr, ecn: Ecn, payload: &[u8]) {
        let queue = match FxBuildHasher.hash_one(client_address) % 2 {
            0 => &mut self.private,
            _ => &mut self.pending,
        };
        queue.push(client_address, ecn, payload);
    }

    /// Sends the replies, and offers half of them to other workers if `is_behind` is set. Returns
    /// false if some may remain.
    pub(super) fn flush(&mut self, socket: &UdpSocket, is_behind: bool) -> bool {
        self.publish_batch(is_behind);
        let is_flushed = self.private.flush(socket);
        let Ok(mut queue) = self.batches[self.worker_index].queue.try_lock() else {
            return false;
        };
        let is_shared_half_flushed = queue.flush(socket) && self.pending.flush(socket);
        self.shared_drop_count = queue.counters().count_drops();
        is_flushed && is_shared_half_flushed
    }

    fn publish_batch(&mut self, is_behind: bool) {
        let batch = &self.batches[self.worker_index];
        if is_behind
            && self.pending.count_sendable_messages() <= MAX_OFFERED_MESSAGES
            && let Ok(mut queue) = batch.queue.try_lock()
            && queue.is_empty()
        {
            std::mem::swap(&mut *queue, &mut self.pending);
            self.shared_drop_count = queue.counters().count_drops();
            drop(queue);
            batch.is_offered.store(true, Ordering::Release);
        }
    }

    /// Sends a batch that another worker has offered. Returns whether there was one.
    pub(super) fn send_offered_batch(&self, socket: &UdpSocket) -> bool {
        let (earlier, later) = self.batches.split_at(self.worker_index);
        for batch in later[1..].iter().chain(earlier) {
            if batch.is_offered.load(Ordering::Relaxed)
                && batch.is_offered.swap(false, Ordering::Acquire)
                && let Ok(mut queue) = batch.queue.try_lock()
                && !queue.is_empty()
            {
                queue.flush(socket);
                return true;
            }
        }
        false
    }

    /// The replies that a full queue discarded or the kernel refused.
    pub(super) fn count_drops(&self) -> u64 {
        self.private.counters().count_drops()
            + self.pending.counters().count_drops()
            + self.shared_drop_count
    }
}
