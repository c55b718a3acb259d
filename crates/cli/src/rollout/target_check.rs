//! Checks that a patch leaves a node usable as a drain's target. Later drains would otherwise avoid
//! each patched node, until the others are full.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quic_handoff_admin::{DrainOptions, DrainPlan, NodeState, RejectedTarget};
use quic_handoff_types::ServerId;

use crate::site::{NodeAddress, Site};

/// How long the source may reject a target that is ready, and is still opening its links.
const REJECTION_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A source that accepted a target before the target's patch.
pub struct TargetCheck<'a> {
    site: &'a Site,
    source: NodeAddress,
    target: ServerId,
}

impl<'a> TargetCheck<'a> {
    /// Returns `None` unless `source` accepts `target` now.
    pub fn start(site: &'a Site, source: NodeAddress, target: ServerId) -> Option<Self> {
        let check = Self {
            site,
            source,
            target,
        };
        let plan = check.request_plan()?;
        (plan.targets.iter().any(|it| it.server_id == target)).then_some(check)
    }

    /// Fails if the source keeps rejecting the target, unless that only lacks room, or an operator
    /// has taken it out of service.
    pub fn finish(self, is_held: impl Fn() -> bool) -> Result<()> {
        let deadline = Instant::now() + REJECTION_TIMEOUT;
        let find_rejection = |plan: DrainPlan| {
            (plan.rejected_targets.into_iter())
                .find(|it| it.server_id == self.target && it.reason != RejectedTarget::FULL_REASON)
        };
        while let Some(rejection) = self.request_plan().and_then(find_rejection)
            && !is_held()
        {
            ensure!(
                Instant::now() < deadline,
                "after the command it is no longer a target for node {}: {}",
                self.source.server_id,
                rejection.reason
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns `None` if the source is leaving, or does not answer.
    fn request_plan(&self) -> Option<DrainPlan> {
        let (mut client, status) = self.site.connect(self.source).ok()?;
        let options = DrainOptions {
            targets: vec![self.target],
            limit: Some(1),
            ..DrainOptions::default()
        };
        matches!(status.state, NodeState::Serving | NodeState::Cordoned)
            .then(|| client.plan_drain(&options).ok())?
    }
}
