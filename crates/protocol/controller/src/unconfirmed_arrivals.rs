//! Finds another node for the connections that have moved here, and whose clients receive nothing.

use quic_handoff_admin_messages::DrainOptions;
use quic_handoff_health::POLICY;
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::ConfirmationCommand;

use crate::selection::select_targets;
use crate::site_view::SiteView;
use crate::target_health::TargetHealth;
use crate::workers::Workers;

/// Uses the next serving node by server ID, so that a connection visits each in turn and one link
/// serves all moves. It tries the following ones while no connection leaves.
#[derive(Default)]
pub(crate) struct UnconfirmedArrivalMover {
    /// The target of the previous attempt, and how many connections had left the workers by then.
    previous_attempt: Option<(ServerId, u64)>,
    retry_at: Instant,
    has_logged: bool,
}

impl UnconfirmedArrivalMover {
    pub(crate) fn move_connections(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        let counts = workers
            .statuses()
            .map(|it| it.confirmations.unreached_arrival_count);
        let connection_count = counts.sum::<usize>() as u64;
        if connection_count == 0 {
            (self.previous_attempt, self.has_logged) = (None, false);
        }
        if connection_count == 0 || now < self.retry_at {
            return;
        }
        if workers.oldest_sample_time() < self.retry_at {
            return workers.require_statuses(now);
        }
        let serving = (site.iter_peers()).filter(|(_, node)| node.state == MemberState::Serving);
        let ids = serving.map(|(server_id, _)| server_id);
        let moved_count = workers.statuses().map(|it| it.statistics.moved_count).sum();
        let was_tried = |id: ServerId| match self.previous_attempt {
            Some((previous, count)) => id < previous || id == previous && count == moved_count,
            None => Some(id) <= site.membership.local().role.server_id(),
        };
        let Some(target) = ids.min_by_key(|&id| (was_tried(id), id)) else {
            return;
        };
        let options = DrainOptions {
            targets: vec![target],
            ..DrainOptions::default()
        };
        // These clients would time out here.
        let mut health = TargetHealth::default();
        health.baseline.accepts_loss = true;
        let selection = select_targets(site, now, (1, None), &options, &[], &mut health);
        if !selection.is_complete() {
            return;
        }
        (self.previous_attempt, self.retry_at) =
            (Some((target, moved_count)), now + POLICY.retry_delay);
        if selection.ready_targets.is_empty() {
            return;
        }
        workers.broadcast(ConfirmationCommand::MoveUnconfirmedArrivals(target));
        if !std::mem::replace(&mut self.has_logged, true) {
            tracing::warn!(
                connection_count,
                %target,
                "moving arrived connections to another node, because their clients acknowledge no packet of this node"
            );
        }
    }
}
