//! Carries out the steps of a copy that precedes a freeze.

use quic_handoff_application::Application;
use quic_handoff_handoff::{CopyHost, Refusal};
use quic_handoff_types::ConnectionKey;
use std::time::Duration;

use super::WorkerHost;
use super::copy_size::count_copyable_bytes;
use crate::output::Output;

impl<A: Application, O: Output> CopyHost for WorkerHost<'_, A, O> {
    fn count_copyable_bytes(&mut self, key: ConnectionKey) -> usize {
        count_copyable_bytes(self.groups, self.core, key)
    }

    fn start_copy(&mut self, copy_id: u64, key: ConnectionKey, max_save_time: Duration) {
        (self.transfers).start_copy(self.core, self.groups, (copy_id, key), max_save_time);
    }

    fn read_copy(
        &mut self,
        copy_id: u64,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> Result<bool, Refusal> {
        let has_pass_ended = self.transfers.read_copy(
            self.core,
            self.groups,
            self.now,
            copy_id,
            chunk,
            max_length,
        )?;
        if has_pass_ended {
            // A freeze may follow, during which a group's pending fan-out would have to be sent.
            self.core.serve_scheduled(self.now, usize::MAX, self.output);
        }
        Ok(has_pass_ended)
    }

    fn throttle_copy(&mut self, copy_id: u64) {
        self.transfers.set_copy_throttled(self.core, copy_id, true);
    }

    fn write_copy(&mut self, copy_id: u64, chunk: &[u8]) {
        // A chunk that is not stored makes the snapshot that needs it invalid.
        self.transfers
            .write_copy(self.core, self.now, copy_id, chunk);
    }

    fn end_copy(&mut self, copy_id: u64) {
        self.transfers.end_copy(self.core, copy_id);
    }

    fn count_unsent_message_bytes(&mut self) -> usize {
        self.core.flush_output(self.now, self.output);
        self.output.count_unsent_peer_bytes()
    }
}
