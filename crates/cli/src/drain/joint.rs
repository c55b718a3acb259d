//! Drains several nodes as one plan: all start or none does, and no connection moves to another of them.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use quic_handoff_admin::{
    DrainOptions, DrainPhase, DrainPlan, DrainProgress, MemberStatus, NodeState, PlannedTarget,
    RouterStatus, TimeoutAction,
};
use quic_handoff_types::{Cost, ServerId};
use serde::Serialize;

use super::routers::drain_routers;
use super::{Arguments, drain_node, report_plan, report_progress};
use crate::node_set::{Selection, call_concurrently};
use crate::output::{format_list, print_progress};
use crate::routers::list_refusals;

/// The sums and maxima of all nodes, and each node's own result.
#[derive(Serialize)]
struct JointResult<'a, T> {
    #[serde(flatten)]
    total: T,
    nodes: BTreeMap<ServerId, T>,
    routers: &'a [RouterStatus],
}

pub fn run_joint_drain(arguments: &Arguments, mut options: DrainOptions) -> Result<ExitCode> {
    let Selection {
        mut nodes,
        mut routers,
        mut relay,
        members: mut remaining_members,
    } = arguments.nodes.connect(options.limit.is_none())?;
    (arguments.nodes).check_completeness(&nodes, &remaining_members)?;
    if options.limit.is_none() {
        arguments.nodes.check_silent_routers(&remaining_members)?;
    }
    let list_routers = || routers.iter().map(|it| (it.address, it.is_health_checked));
    let router_refusals = list_refusals(list_routers(), &remaining_members);
    let server_ids = Vec::from_iter(nodes.iter().map(|node| node.status.server_id));
    let subject = match server_ids.is_empty() {
        true => format!("routers {}", format_list(list_routers().map(|it| it.0))),
        false => format!("nodes {}", format_list(&server_ids)),
    };
    for node in &nodes {
        let server_id = node.status.server_id;
        ensure!(
            !options.targets.contains(&server_id),
            "--target {server_id} is one of the nodes to drain"
        );
        (arguments
            .deadline
            .check_running_drain(&node.status, &options.targets))
        .with_context(|| format!("node {server_id}"))?;
    }
    remaining_members.retain(|it| it.server_id.is_some_and(|id| !server_ids.contains(&id)));
    if options.targets.is_empty() {
        options.targets = remaining_members
            .iter()
            .filter_map(|it| it.server_id)
            .collect();
    }
    let plans = call_concurrently(&mut nodes, |node| {
        let server_id = node.status.server_id;
        let plan = node.client.plan_drain(&options);
        Ok((
            server_id,
            plan.with_context(|| format!("node {server_id}"))?,
        ))
    });
    let plans = plans.into_iter().collect::<Result<BTreeMap<_, _>>>()?;
    let mut plan = JointResult {
        total: combine_plans(&plans, &remaining_members, &options),
        nodes: plans,
        routers: &routers,
    };
    plan.total.reasons.extend(router_refusals);
    if arguments.dry_run {
        return report_plan(arguments, &subject, &plan.total, &plan);
    } else if !plan.total.reasons.is_empty() {
        let total = DrainProgress {
            phase: DrainPhase::Refused,
            remaining: nodes.iter().map(|node| node.status.connections).sum(),
            reasons: plan.total.reasons,
            ..DrainProgress::default()
        };
        let nodes = BTreeMap::new();
        let result = JointResult {
            total,
            nodes,
            routers: &routers,
        };
        return report_progress(arguments, &subject, &result.total, &result);
    }

    let results = call_concurrently(&mut nodes, |node| {
        drain_node(arguments, &mut node.client, node.status.server_id, &options)
    });
    let (mut nodes, mut errors) = (BTreeMap::new(), Vec::new());
    for (server_id, result) in server_ids.into_iter().zip(results) {
        match result {
            Ok(progress) => {
                print_progress(format_args!("node {server_id}: {progress}"));
                nodes.insert(server_id, progress);
            }
            Err(error) => errors.push(format!("node {server_id}: {error:#}")),
        }
    }
    ensure!(errors.is_empty(), "{}", errors.join("\n"));
    let mut total = combine_progress(&nodes);
    if total.phase.is_success() || !total.phase.is_finished() {
        drain_routers(arguments, &mut relay, &mut routers, &mut total)?;
    }
    let result = JointResult {
        total,
        nodes,
        routers: &routers,
    };
    report_progress(arguments, &subject, &result.total, &result)
}

/// Each node has planned as if it left alone. `members` are the nodes that stay.
fn combine_plans(
    plans: &BTreeMap<ServerId, DrainPlan>,
    members: &[MemberStatus],
    options: &DrainOptions,
) -> DrainPlan {
    let (mut total, mut targets) = (DrainPlan::default(), BTreeMap::<_, PlannedTarget>::new());
    for (server_id, plan) in plans {
        total.connections += plan.connections;
        total.cost += plan.cost;
        total.min_serving_nodes = total.min_serving_nodes.max(plan.min_serving_nodes);
        (total.reasons).extend(
            plan.reasons
                .iter()
                .map(|it| format!("node {server_id}: {it}")),
        );
        for target in plan
            .targets
            .iter()
            .filter(|it| !plans.contains_key(&it.server_id))
        {
            (targets.entry(target.server_id))
                .and_modify(|it| it.connections += target.connections)
                .or_insert_with(|| target.clone());
        }
        // A node that one of them can use is a target.
        let mut rejected_targets = plan.rejected_targets.clone();
        if Some(server_id) != plans.keys().next() {
            let previous = &total.rejected_targets;
            rejected_targets.retain(|it| previous.iter().any(|p| p.server_id == it.server_id));
        }
        total.rejected_targets = rejected_targets;
    }
    total.targets = targets.into_values().collect();

    let serving = members.iter().filter(|it| it.state == NodeState::Serving);
    let (serving_count, minimum) = (serving.clone().count(), total.min_serving_nodes.max(1));
    if !plans.is_empty()
        && serving_count < minimum
        && (options.limit.is_none() || serving_count == 0)
    {
        total.reasons.push(format!(
            "together the drains would leave {serving_count} serving nodes, but drain.min_serving_nodes is {minimum}"
        ));
    }
    let usable = serving.filter(|member| {
        let is_rejected = |id| total.rejected_targets.iter().any(|it| it.server_id == id);
        (member.server_id).is_some_and(|id| options.targets.contains(&id) && !is_rejected(id))
    });
    let free_count: u64 = (usable.clone())
        .map(|it| it.capacity.saturating_sub(it.connections))
        .sum();
    let spare = usable.map(|it| it.load.map_or(Cost::UNLIMITED, |load| load.spare));
    let spare: Cost = spare.sum();
    total.missing = total.cost.saturating_sub(spare);
    let fitting_count = total.connections as f64 / total.cost.compute_fraction_of(spare).max(1.0);
    let fitting_count = free_count.min(fitting_count as u64);
    if fitting_count < total.connections {
        let planned_count = (total.connections - total.count_unplaced()).max(fitting_count);
        for target in &mut total.targets {
            target.connections = target.connections * fitting_count / planned_count.max(1);
        }
        if options.on_timeout == TimeoutAction::Keep {
            total.reasons.push(format!(
                "the targets have room for {fitting_count} connections, but together {} must move",
                total.connections
            ));
        }
    }
    total
}

/// Counts are summed, and times and sizes are maxima. The phase is that of the least successful drain.
fn combine_progress(nodes: &BTreeMap<ServerId, DrainProgress>) -> DrainProgress {
    let sum = |get: fn(&DrainProgress) -> u64| nodes.values().map(get).sum();
    let find_max = |get: fn(&DrainProgress) -> f64| nodes.values().map(get).fold(0.0, f64::max);
    let phases = nodes.values().map(|it| it.phase);
    let phase = phases.min_by_key(|it| (it.is_success(), !it.is_finished()));
    let mut total = DrainProgress {
        phase: phase.unwrap_or(DrainPhase::SafeToStop),
        moved: sum(|it| it.moved),
        confirmed: sum(|it| it.confirmed),
        unconfirmed: sum(|it| it.unconfirmed),
        returned: sum(|it| it.returned),
        unrecovered: sum(|it| it.unrecovered),
        remaining: sum(|it| it.remaining),
        lost: sum(|it| it.lost),
        lost_groups: sum(|it| it.lost_groups),
        has_unknown_losses: nodes.values().any(|it| it.has_unknown_losses),
        closed: sum(|it| it.closed),
        aborted: sum(|it| it.aborted),
        elapsed_ms: find_max(|it| it.elapsed_ms),
        ownership_ms: find_max(|it| it.ownership_ms),
        safe_to_stop_ms: (phase == Some(DrainPhase::SafeToStop))
            .then(|| find_max(|it| it.safe_to_stop_ms.unwrap_or(0.0))),
        median_freeze_ms: find_max(|it| it.median_freeze_ms),
        p999_freeze_ms: find_max(|it| it.p999_freeze_ms),
        max_freeze_ms: find_max(|it| it.max_freeze_ms),
        ..DrainProgress::default()
    };
    for (server_id, progress) in nodes {
        total.median_snapshot_bytes =
            (total.median_snapshot_bytes).max(progress.median_snapshot_bytes);
        total.max_snapshot_bytes = total.max_snapshot_bytes.max(progress.max_snapshot_bytes);
        total.targets.extend(&progress.targets);
        total.failed_targets.extend(progress.failed_targets.clone());
        (total.reasons).extend(
            progress
                .reasons
                .iter()
                .map(|it| format!("node {server_id}: {it}")),
        );
        for (reason, count) in &progress.refusals {
            *total.refusals.entry(reason.clone()).or_default() += count;
        }
    }
    total.targets.sort_unstable();
    total.targets.dedup();
    total.failed_targets.sort_by_key(|it| it.server_id);
    total.failed_targets.dedup_by_key(|it| it.server_id);
    total
}
