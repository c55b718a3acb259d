//! Sends the packets whose log entry the standby has.

use quic_handoff_application::Application;
use quic_handoff_types::Instant;

use super::Core;
use crate::output::Output;

impl<A: Application> Core<A> {
    /// Sends the held packets of the entries that are committed.
    #[inline]
    pub(crate) fn release_output(&mut self, now: Instant, output: &mut impl Output) {
        if !self.log.gate.has_committed_entry() {
            return;
        }
        // The application may hold output too, so it needs another poll.
        self.event_count += 1;
        while let Some(batch) = self.log.gate.pop_committed() {
            let mut remaining = &batch.bytes[..];
            for datagram in &batch.datagrams {
                let bytes;
                (bytes, remaining) = remaining.split_at(datagram.length);
                let entry = (self.egress.has_several_reply_routes())
                    .then(|| self.table.get_by_key(datagram.key))
                    .flatten();
                let is_sent = self.egress.send_to_client(
                    datagram.key,
                    (datagram.destination, datagram.ingress),
                    entry.map(|entry| &mut entry.metadata.reply_route.rotation),
                    (datagram.ecn, datagram.purpose),
                    bytes,
                    output,
                );
                self.counters.sent_packets += u64::from(is_sent);
                self.counters.dropped_packets += u64::from(!is_sent);
            }
            self.log.gate.recycle_batch(batch);
        }
        if self.log.finish_removals() {
            self.mark_released_output(now, output);
        }
    }

    /// Makes the COMMIT of each frozen connection wait for the packets that were released after its freeze.
    pub(crate) fn mark_released_output(&mut self, now: Instant, output: &mut impl Output) {
        if self.table.count(super::Category::Frozen) > 0 {
            self.flush_output(now, output);
            self.log.release_mark = output.mark_output();
        }
    }
}
