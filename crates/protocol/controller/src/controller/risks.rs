//! What the node's alerts need to know about its site. It follows from heartbeats, and sends nothing.

use quic_handoff_admin_messages::DrainOptions;
use quic_handoff_types::Instant;

use super::Controller;
use crate::selection::plan_targets;
use crate::target_health::TargetHealth;

impl Controller {
    /// Whether the node is leaving, or its serving peers have the capacity and the number that its drain needs.
    pub fn has_drain_capacity(&self, now: Instant) -> bool {
        let counts = (
            self.workers.count_connections(),
            self.workers.find_max_group_size(),
        );
        let (options, health) = (DrainOptions::default(), TargetHealth::default());
        let mut plan = plan_targets(&self.site, now, counts, &options, &[], &health);
        self.site.apply_policy(&options, &mut plan);
        self.is_leaving() || plan.reasons.is_empty()
    }

    /// Whether no router is live, although clients seem to need one.
    pub fn lacks_router(&self) -> bool {
        let membership = &self.site.membership;
        let has_balancer = (self.workers.statuses()).any(|it| it.ingress.has_service_traffic);
        !membership.has_router()
            && (membership.local().service_addresses.is_empty()
                || membership.list_silent_routers().next().is_some()
                || membership.has_had_router() && !has_balancer)
    }
}
