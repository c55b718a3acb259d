//! The default worker of a connection key.
//!
//! A connection begins on its key's default worker, and a lookup asks only that worker of each node. A
//! handoff prefers it too, but takes a connection to any worker that has room for it.

use quic_handoff_types::{ConnectionKey, Random};
use rand::RngExt;

/// The index of the default worker of `key` on a node with `worker_count` workers.
#[inline]
pub fn select_worker(key: ConnectionKey, worker_count: u8) -> u8 {
    ((u64::from(get_position(key)) * u64::from(worker_count)) >> 32) as u8
}

/// A random key for a new connection, which [`select_worker`] maps to `worker_index`.
///
/// # Panics
///
/// If `worker_index` is not below `worker_count`.
pub fn generate_connection_key(
    random: &mut Random,
    worker_index: u8,
    worker_count: u8,
) -> ConnectionKey {
    assert!(
        worker_index < worker_count,
        "worker_index {worker_index} must be below worker_count {worker_count}"
    );
    let start = get_first_position(worker_index, worker_count);
    let end = get_first_position(worker_index + 1, worker_count);
    ConnectionKey::from_bits(random.random::<u64>() << 32 | random.random_range(start..end))
}

/// The bits of `key` that select its worker. Each worker has one contiguous range of positions.
#[inline]
pub fn get_position(key: ConnectionKey) -> u32 {
    key.to_bits() as u32
}

/// The lowest position of worker `worker_index`, or 2^32 if that equals `worker_count`.
pub fn get_first_position(worker_index: u8, worker_count: u8) -> u64 {
    (u64::from(worker_index) << 32).div_ceil(worker_count.into())
}
