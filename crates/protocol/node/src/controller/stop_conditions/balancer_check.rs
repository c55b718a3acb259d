//! Tests that moved clients still reach their targets once a balancer has stopped using this node.
//!
//! Until then their packets may all have come through this node. No probe can take the balancer's way to
//! the other nodes, so the clients themselves are asked.

use std::time::Duration;

use quic_handoff_types::Instant;

use crate::Command;
use crate::controller::workers::Workers;

/// The check starts once no packet has arrived on the service address for this long.
const MIN_QUIET_DURATION: Duration = Duration::from_millis(100);
/// It fails with this many silent clients if none answers.
const MIN_SILENT_COUNT: u64 = 3;
/// Otherwise it takes this many, and more than half as many as answer.
const MIN_PARTIAL_SILENT_COUNT: u64 = 8;

#[derive(Default)]
pub(crate) struct BalancerCheck {
    /// The start of the latest check.
    start_time: Option<Instant>,
    has_result: bool,
}

impl BalancerCheck {
    /// Returns whether a check has passed during which this node got no client packet from the
    /// balancer, and no connection moved. Fails with the reason for the drain's refusal.
    pub(in crate::controller) fn poll_result(
        &mut self,
        now: Instant,
        workers: &mut Workers,
    ) -> Result<bool, String> {
        let Some(last_packet) = workers.get_last_service_packet() else {
            return Ok(true);
        };
        let last_change = last_packet.max(workers.get_last_commit().unwrap_or_default());
        if self.start_time.is_none_or(|time| time <= last_change) {
            if workers.are_settled()
                && workers.oldest_sample_time() >= last_change + MIN_QUIET_DURATION
            {
                (self.start_time, self.has_result) = (Some(now), false);
                workers.broadcast(&Command::ReconfirmClients);
            }
            return Ok(false);
        }
        self.has_result |= workers.have_applied_commands() && workers.are_settled();
        let counts = workers
            .statuses()
            .map(|it| it.confirmations.reconfirmation_counts);
        let (answered, silent) = counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        let has_failed = silent >= MIN_SILENT_COUNT && answered == 0
            || silent >= MIN_PARTIAL_SILENT_COUNT && 2 * silent > answered;
        match self.has_result && has_failed {
            false => Ok(self.has_result),
            true => Err(format!(
                "{silent} of {} clients stopped answering when the balancer stopped using this node; \
                 check that the other nodes receive on the service address",
                silent + answered
            )),
        }
    }
}
