//! When the loss on one node's links is measured, and the result.

use std::time::Duration;

use quic_handoff_types::Instant;
use quic_handoff_worker_messages::LossResult;

/// The shortest interval between the starts of two checks.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct LossRecord {
    is_requested: bool,
    next_check_time: Instant,
    pending_id: Option<u32>,
    /// The result of the latest check that has ended.
    result: Option<LossResult>,
}

impl LossRecord {
    /// Requests a check, because a path check has lost a probe.
    pub(crate) fn record_lost_probe(&mut self) {
        self.is_requested |= self.pending_id.is_none();
    }

    /// Requests the first check. Returns whether the latest one has ended and passed.
    pub(crate) fn poll_pass(&mut self) -> bool {
        self.is_requested |= self.result.is_none() && self.pending_id.is_none();
        self.result == Some(LossResult::Passed) && self.pending_id.is_none()
    }

    /// Whether the node has passed its latest check, or needs none.
    pub(crate) fn is_acceptable(&self) -> bool {
        match self.result {
            Some(result) => result == LossResult::Passed,
            None => !self.is_requested && self.pending_id.is_none(),
        }
    }

    pub(crate) fn is_check_due(&self, now: Instant) -> bool {
        self.is_requested && now >= self.next_check_time
    }

    pub(crate) fn record_start(&mut self, now: Instant, id: u32) {
        (self.is_requested, self.pending_id) = (false, Some(id));
        self.next_check_time = now + CHECK_INTERVAL;
    }

    /// A check that has failed is repeated, so that a repaired link is used again.
    pub(crate) fn record_result(&mut self, id: u32, result: LossResult) {
        if result != LossResult::Pending && self.pending_id.take_if(|it| *it == id).is_some() {
            (self.result, self.is_requested) = (Some(result), result != LossResult::Passed);
        }
    }

    /// Why the latest check has failed, if it has.
    pub(crate) fn describe_failure(&self) -> Option<String> {
        let LossResult::Failed {
            relay,
            loss_percent,
        } = self.result?
        else {
            return None;
        };
        Some(format!(
            "{loss_percent}% of the probes between it and the member at {relay} were lost; \
             check the network between them"
        ))
    }
}
