//! The results of a command that upgrades a node in place, also after an interrupted rollout.

use std::time::Instant;

use anyhow::{Result, ensure};
use quic_handoff_admin::{DrainPhase, NodeState, NodeStatus};

use super::hold::{identify_finished_drain, is_held};
use super::patch::{NodePatch, POLL_INTERVAL};
use super::state::Stage;
use crate::site::NodeAddress;

impl NodePatch<'_> {
    /// Waits until an upgrade that an interrupted rollout has started has ended.
    pub fn wait_for_earlier_upgrade(&self) -> Result<()> {
        let (site, timeout) = (self.executor.site, self.arguments.restart_timeout);
        let deadline = Instant::now() + timeout;
        let is_upgrading = |node| (site.connect(node)).is_ok_and(|it| is_taking_over(&it.1));
        let is_interim = |other: &NodeAddress| {
            Some(other.server_id) == self.node.server_id.to_interim() && is_upgrading(*other)
        };
        // The only node of a site does not answer between its two processes.
        while (site.list_nodes()).map_or(true, |nodes| nodes.iter().any(is_interim))
            || is_upgrading(self.node)
        {
            ensure!(
                Instant::now() < deadline,
                "its earlier upgrade has not ended after {timeout:?}"
            );
            std::thread::sleep(2 * POLL_INTERVAL);
        }
        Ok(())
    }

    /// Reports a handover that an interrupted rollout had started, if the old process still serves.
    /// Only the command knew whether the connections came back.
    pub fn record_undone_upgrade(&self, status: &NodeStatus) -> Result<()> {
        let record = self.get_record();
        if let Some(drain) = &status.drain
            && record.stage == Stage::Started
            // Another command, or `--from-start`, clears it.
            && (record.old_incarnation).is_none_or(|it| it == status.incarnation)
            && identify_finished_drain(status).is_some_and(|it| Some(it) != record.known_drain_us)
            && status.state != NodeState::Drained
            && drain.phase != DrainPhase::LimitReached
            && (drain.moved > 0 || drain.has_losses())
        {
            self.record_failure(
                "its interrupted upgrade was undone, so an unknown number of connections may be lost",
            );
        }
        self.record_known_drain(status)
    }

    /// Returns whether an earlier run has already replaced the process by `incarnation`.
    pub fn record_earlier_takeover(&self, incarnation: Option<u64>) -> Result<bool> {
        let record = self.get_record();
        let is_replaced = record.stage == Stage::Started
            && (record.old_incarnation).is_some_and(|it| Some(it) != incarnation);
        if is_replaced && !record.is_takeover_reported {
            self.record_takeover(None, record.old_incarnation)?;
        }
        Ok(is_replaced)
    }

    /// Records how the node's process has replaced `old_incarnation`, if it has. Requests the node's
    /// status unless `status` has it.
    pub fn record_takeover(
        &self,
        status: Option<NodeStatus>,
        old_incarnation: Option<u64>,
    ) -> Result<()> {
        let status = status.or_else(|| Some(self.executor.site.connect(self.node).ok()?.1));
        if let Some(status) = &status {
            self.record_known_drain(status)?;
        }
        let Some(status) = status.filter(|status| {
            old_incarnation.is_some_and(|it| it != status.incarnation) && !is_taking_over(status)
        }) else {
            return Ok(());
        };
        let process = status.process.unwrap_or_default();
        for drain in &process.takeover_drains {
            self.record_drain(drain);
            for target in &drain.failed_targets {
                let (server_id, reason) = (target.server_id, &target.reason);
                self.record_failure(format_args!(
                    "node {server_id} failed as a target: {reason}"
                ));
            }
        }
        let mut problems = process.takeover_losses;
        problems.extend(process.takeover_failure);
        if process.takeover_drains.is_empty() {
            problems.push("it was restarted, not upgraded in place, so an unknown number of connections may be lost".into());
        } else if (process.takeover_drains.iter()).any(|drain| drain.closed > 0) {
            problems.push("connections were closed in its upgrade".into());
        }
        (problems.into_iter()).for_each(|problem| self.record_failure(problem));
        self.update_record(|record| record.is_takeover_reported = true)
    }

    /// Repeats an operator's cordon that has ended because the command restarted the node.
    pub fn restore_cordon(&self, old: &NodeStatus, new: NodeStatus) -> Result<NodeStatus> {
        let was_restarted = old.incarnation != new.incarnation
            && (new.process.as_ref()).is_some_and(|it| it.takeover_drains.is_empty());
        if was_restarted && new.state == NodeState::Serving && is_held(&self.get_record(), old) {
            return Ok(self.executor.site.connect(self.node)?.0.cordon()?);
        }
        Ok(new)
    }

    fn record_known_drain(&self, status: &NodeStatus) -> Result<()> {
        self.update_record(|record| record.known_drain_us = identify_finished_drain(status))
    }
}

pub fn is_taking_over(status: &NodeStatus) -> bool {
    status.process.as_ref().is_some_and(|it| it.is_taking_over)
}
