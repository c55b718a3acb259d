//! What keeps a node from being drained or safe to stop.

use std::time::Duration;

use quic_handoff_health::TargetState::{Failed, Unverified};
use quic_handoff_health::{Fault, POLICY};
use quic_handoff_routing::MemberState;
use quic_handoff_types::Instant;

use super::Drain;
use super::stage::Stage;
use crate::site_view::SiteView;
use crate::workers::Workers;

/// How long after its last commit a drain waits for unconfirmed clients, if client packets may not
/// reach some target. A client that has tried that target answers only at its next probe timeout.
const UNCONFIRMED_CLIENT_TIMEOUT: Duration = Duration::from_secs(5);

impl Drain {
    /// Why the targets are not yet known to serve the moved connections without this node.
    pub(super) fn poll_unmet_target_condition(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &Workers,
    ) -> Option<&'static str> {
        let mut min_start_time = None;
        if self.count_unmoved(workers) == 0 {
            min_start_time =
                (workers.get_last_commit()).max(self.stop_conditions.get_routing_time());
        }
        let are_reached = (self.health).poll_paths(now, min_start_time.unwrap_or_default(), site);
        // Among so many clients some will be silent, so the check overlaps the moves.
        let is_check_likely = self.is_full()
            && !self.is_upgrade(site)
            && self.health.count_confirmed() >= POLICY.wide_confirmation_count;
        let is_check_needed = self.depends_on_hash_targets(site);
        let is_check_running =
            (is_check_needed || is_check_likely) && !self.health.poll_hash_targets(now, site);
        if self.health.holders.has_absent_process() {
            Some("a target has stopped answering")
        } else if self.health.has_silent_client()
            && self.health.count_confirmed() == 0
            && now < self.health.source_outage.partial_recovery_time
        {
            Some("a router or a node has failed, and no client has confirmed its target")
        } else if is_check_needed && is_check_running {
            Some("client packets may not reach every serving node")
        } else {
            (!are_reached).then_some("client packets may not reach a target")
        }
    }

    /// A shutdown cannot be refused, and an upgrade in place keeps the machine's service address.
    pub(super) fn needs_balancer_check(&self, site: &SiteView) -> bool {
        self.is_refusable() && !self.is_upgrade(site)
    }

    /// An unconfirmed client still uses this node's IDs. Once the node is drained, those are hashed to
    /// every serving node, also to one that gets no client packets.
    pub(super) fn has_unroutable_unconfirmed_client(
        &self,
        now: Instant,
        site: &SiteView,
        workers: &Workers,
    ) -> bool {
        let wait_end = workers.get_last_commit().unwrap_or_default() + UNCONFIRMED_CLIENT_TIMEOUT;
        let is_in_doubt = |state| matches!(state, Unverified | Failed(Fault::Unreachable(..)));
        !self.is_closing()
            && (!workers.are_settled() || self.health.has_silent_client())
            && (now < wait_end && self.health.has_state(is_in_doubt)
                || self.health.find_unreached_hash_target(site).is_some())
    }

    /// Whether silent clients will return with this node's IDs after it has stopped.
    fn depends_on_hash_targets(&self, site: &SiteView) -> bool {
        self.is_full()
            && !self.is_closing()
            && !self.is_upgrade(site)
            && self.health.has_silent_client()
    }

    pub(super) fn has_unreached_hash_target(&self, site: &SiteView) -> bool {
        self.depends_on_hash_targets(site) && self.health.find_unreached_hash_target(site).is_some()
    }

    /// Whether a balancer still sends this empty node packets that it could send to another machine.
    pub(super) fn is_needed_by_balancer(&self, site: &SiteView) -> bool {
        matches!(self.stage, Stage::Emptied)
            && self.stop_conditions.has_balancer_traffic
            && site.has_peer_in_state(MemberState::Serving)
            && (site.membership.table().get_upgrade_peer(site.server_id)).is_none()
            && !site.shares_service_sockets()
    }

    /// Members pass no client packets through a drained node.
    pub(super) fn is_needed_as_relay(&self, site: &SiteView) -> bool {
        !self.is_closing() && site.membership.find_dependent_link().is_some()
    }

    pub(super) fn is_last_node(&self, site: &SiteView) -> bool {
        !self.is_shutdown()
            && site.lifecycle.get_policy().min_serving_nodes > 0
            && (site.iter_peers()).all(|(_, node)| node.state == MemberState::Drained)
    }

    /// Why too few nodes would now remain, if the drain can still be refused for that.
    pub(super) fn find_min_serving_nodes_error(&self, site: &SiteView) -> Option<String> {
        site.check_serving_nodes()
            .err()
            .filter(|_| self.is_refusable())
    }
}
