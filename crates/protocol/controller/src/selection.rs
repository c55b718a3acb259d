//! Chooses a drain's targets among the live nodes, and starts the checks that they must pass.

use std::collections::BTreeSet;

use quic_handoff_admin_messages::{DrainOptions, DrainPlan, RejectedTarget, TimeoutAction};
use quic_handoff_handoff::{MIN_BUSY_UTILIZATION, compute_spare_with_reserve};
use quic_handoff_health::TargetState;
use quic_handoff_membership::MemberInfo;
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, NodeLoad, ServerId};

use crate::links::DialState;
use crate::plan::{Candidate, check_largest_group, choose_targets, find_max_free_count};
use crate::site_view::SiteView;
use crate::target_health::TargetHealth;

/// A node with less load counts as empty. A few clients and its idle work use that much.
const MAX_EMPTY_UTILIZATION: f64 = 0.1;

/// A plan, and how far its links are.
pub(crate) struct Selection {
    pub(crate) plan: DrainPlan,
    /// The planned and the current targets that have a link, and that client packets reach.
    pub(crate) ready_targets: Vec<ServerId>,
    /// Whether a group runs, which needs a target even without members.
    has_group: bool,
}

impl Selection {
    pub(crate) fn is_complete(&self) -> bool {
        (self.plan.targets.iter()).all(|it| self.ready_targets.contains(&it.server_id))
    }

    /// Whether the targets that have a link can take every connection.
    pub(crate) fn is_sufficient(&self) -> bool {
        let ready = self
            .plan
            .targets
            .iter()
            .filter(|target| self.ready_targets.contains(&target.server_id));
        ready.map(|target| target.free_capacity).sum::<u64>()
            >= self.plan.connections.max(self.has_group.into())
    }
}

/// Chooses targets, dials those that have no link yet, and checks their paths.
pub(crate) fn select_targets(
    site: &mut SiteView,
    now: Instant,
    (connection_count, max_group_size): (u64, Option<usize>),
    options: &DrainOptions,
    current_targets: &[ServerId],
    health: &mut TargetHealth,
) -> Selection {
    health.evaluate_nodes(now, site);
    (health.reserve_lenders).get_or_insert_with(|| find_reserve_lenders(site));
    let counts = (connection_count, max_group_size);
    let plan = plan_targets(site, now, counts, options, current_targets, health);
    // A load report is older than the target's own credit, so one without room stops no transfer.
    let full_ids = (plan.rejected_targets.iter())
        .filter(|it| it.reason == RejectedTarget::FULL_REASON)
        .map(|it| it.server_id)
        .filter(|id| current_targets.contains(id));
    let target_ids =
        BTreeSet::from_iter(plan.targets.iter().map(|it| it.server_id).chain(full_ids));
    let mut ready_targets = Vec::new();
    for server_id in target_ids {
        let Some(&node) = site.membership.table().get_node(server_id) else {
            continue;
        };
        (site.membership).request_heartbeat(node.endpoint.site_address);
        site.probes.request_stream(now, &node, Instant::default());
        match site
            .links
            .get_dial_state(now, node.server_id, &node.endpoint)
        {
            Some(DialState::Ready | DialState::Unusable { .. })
                if !matches!(
                    health.get_state(node.server_id),
                    TargetState::Unverified | TargetState::Suspect | TargetState::Failed(_)
                ) =>
            {
                ready_targets.push(node.server_id)
            }
            Some(_) => {}
            None => site.links.dial(node.server_id, node.endpoint),
        }
    }
    Selection {
        plan,
        ready_targets,
        has_group: max_group_size.is_some(),
    }
}

/// Chooses targets by what is known now.
pub(crate) fn plan_targets(
    site: &SiteView,
    now: Instant,
    (connection_count, max_group_size): (u64, Option<usize>),
    options: &DrainOptions,
    current_targets: &[ServerId],
    health: &TargetHealth,
) -> DrainPlan {
    let lenders = (health.reserve_lenders.clone()).unwrap_or_else(|| find_reserve_lenders(site));
    let add_reserve = |id, load: NodeLoad| match health.uses_reserve || lenders.contains(&id) {
        true => NodeLoad {
            spare: compute_spare_with_reserve(load),
            ..load
        },
        false => load,
    };
    let create_plan = |allows_partial| {
        let candidates = site.iter_peers().map(|(server_id, node)| Candidate {
            server_id,
            free_count: site.count_free_slots(server_id, node).into(),
            load: (node.measured_load)
                .filter(|_| !site.is_replacement(server_id))
                .map(|load| add_reserve(server_id, load)),
            empty_worker_count: u64::from(node.endpoint.worker_count)
                .saturating_sub(node.load.into()),
            rejection_reason: (site.membership.table().get_node(server_id))
                .and_then(|entry| health.get_exclusion_reason(now, entry))
                .or_else(|| find_rejection_reason(site, now, server_id, node, allows_partial)),
            is_current_target: current_targets.contains(&server_id),
            is_remote: (node.location).is_remote_from(&site.membership.local().location),
        });
        let candidates: Vec<_> = candidates.collect();
        let max_free_count = find_max_free_count(options, &candidates);
        let demand = (connection_count, site.demand);
        // A drain with a limit leaves the groups that do not fit.
        let group_size = max_group_size.filter(|_| options.limit.is_none());
        let min_free_count = group_size.unwrap_or(0) as u64;
        let mut plan = choose_targets(site.server_id, demand, min_free_count, options, candidates);
        if group_size.is_some() {
            check_largest_group(&mut plan, min_free_count, max_free_count);
        }
        plan
    };
    let mut plan = create_plan(false);
    // A target that can serve only some connections is better than closing all of them.
    if !plan.reasons.is_empty() && options.on_timeout == TimeoutAction::Close {
        plan = DrainPlan {
            reasons: plan.reasons,
            ..create_plan(true)
        };
    }
    plan
}

/// The empty nodes, if this one is so busy that an identical node would fit its connections only by chance.
/// They have no clients of their own, and this node's have little slack here too.
fn find_reserve_lenders(site: &SiteView) -> BTreeSet<ServerId> {
    let get_utilization = |node: &MemberInfo| node.measured_load.map(|it| it.compute_utilization());
    let is_busy = get_utilization(site.membership.local()) >= Some(MIN_BUSY_UTILIZATION);
    let lenders = (site.iter_peers()).filter(|(_, node)| {
        is_busy && get_utilization(node).is_some_and(|it| it < MAX_EMPTY_UTILIZATION)
    });
    lenders.map(|(server_id, _)| server_id).collect()
}

fn find_rejection_reason(
    site: &SiteView,
    now: Instant,
    server_id: ServerId,
    node: &MemberInfo,
    allows_partial: bool,
) -> Option<String> {
    let entry = site.membership.table().get_node(server_id);
    if node.state != MemberState::Serving {
        Some(format!("it is {}", node.state))
    } else if !entry.is_some_and(|entry| entry.is_reachable && entry.endpoint == node.endpoint) {
        Some("it does not answer heartbeats directly".into())
    } else if let Some(DialState::Unusable {
        reason, is_partial, ..
    }) = site.links.get_dial_state(now, server_id, &node.endpoint)
        && !(allows_partial && *is_partial)
    {
        Some(reason.clone())
    } else {
        None
    }
}
