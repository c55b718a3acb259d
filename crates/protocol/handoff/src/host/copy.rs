//! The worker's part in a copy that precedes a freeze.

use std::time::Duration;

use quic_handoff_types::ConnectionKey;

use crate::refusal::Refusal;

/// Reads a large connection's state while it runs, and stores it on the target.
pub trait CopyHost {
    /// How many bytes of the connection's snapshot a copy could take while it runs.
    fn count_copyable_bytes(&mut self, _key: ConnectionKey) -> usize {
        0
    }

    /// Starts a copy of a running connection, which lasts until [`Self::end_copy`]. Meanwhile `key`
    /// is in no other copy or batch. `max_save_time` bounds the application's part of the freeze.
    fn start_copy(&mut self, _copy_id: u64, _key: ConnectionKey, _max_save_time: Duration) {}

    /// Fills the empty `chunk` with up to `max_length` bytes that the copy lacks. Returns whether
    /// that ended a pass over the connections' state. An error ends the copy.
    fn read_copy(
        &mut self,
        _copy_id: u64,
        _chunk: &mut Vec<u8>,
        _max_length: usize,
    ) -> Result<bool, Refusal> {
        Ok(true)
    }

    /// Slows the growth of the connections' state, because the copy does not keep up with it.
    fn throttle_copy(&mut self, _copy_id: u64) {}

    /// Stores a chunk on the target. Chunks arrive once each and in order, before [`prepare`](crate::TargetHost::prepare).
    fn write_copy(&mut self, _copy_id: u64, _chunk: &[u8]) {}

    /// Drops what the source or the target has of a copy.
    fn end_copy(&mut self, _copy_id: u64) {}

    /// The bytes of peer messages that have not left the machine.
    fn count_unsent_message_bytes(&mut self) -> usize {
        0
    }
}
