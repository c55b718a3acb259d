//! The choice of a drain's targets.

use std::cmp::Reverse;

use quic_handoff_admin_messages::{DrainOptions, DrainPlan, PlannedTarget, RejectedTarget};
use quic_handoff_handoff::compute_placement_weight;
use quic_handoff_types::{Cost, NodeLoad, ServerId};

use crate::demand::{Demand, get_spare};

/// A drain uses this many targets, and more only if they lack room. It bounds the TLS handshakes
/// and the link state of one drain in a large site.
const TARGET_COUNT: usize = 8;

/// Another live node.
#[derive(Clone, Debug)]
pub(crate) struct Candidate {
    pub(crate) server_id: ServerId,
    /// How many more connections its limit admits.
    pub(crate) free_count: u64,
    pub(crate) load: Option<NodeLoad>,
    /// At least this many of its workers have no connection.
    pub(crate) empty_worker_count: u64,
    /// Why it cannot be a target, if it cannot.
    pub(crate) rejection_reason: Option<String>,
    /// Whether the drain already uses it.
    pub(crate) is_current_target: bool,
    /// Whether it is in another zone.
    pub(crate) is_remote: bool,
}

/// A candidate that can take connections.
#[derive(Clone)]
struct Target {
    candidate: Candidate,
    /// How many, by its limit and by its load.
    free_capacity: u64,
}

/// Chooses targets for `connection_count` connections of the node `source`, which cost `demand`
/// each, and predicts each target's share. If possible, one of them has `min_free_count` free slots.
pub(crate) fn choose_targets(
    source: ServerId,
    (connection_count, demand): (u64, Demand),
    min_free_count: u64,
    options: &DrainOptions,
    candidates: Vec<Candidate>,
) -> DrainPlan {
    let mut plan = DrainPlan {
        connections: connection_count,
        cost: demand.compute_cost(connection_count),
        ..DrainPlan::default()
    };
    let mut reject = |server_id, reason| {
        plan.rejected_targets
            .push(RejectedTarget { server_id, reason })
    };
    for &server_id in &options.targets {
        if server_id == source {
            reject(server_id, "it is the node being drained".into());
        } else if candidates
            .iter()
            .all(|candidate| candidate.server_id != server_id)
        {
            reject(server_id, "it is not a live node of the site".into());
        }
    }
    let (mut eligible, mut spare, mut free_count) = (Vec::new(), Cost::default(), 0);
    for mut candidate in candidates {
        if !options.targets.is_empty() && !options.targets.contains(&candidate.server_id) {
            continue;
        }
        if let Some(reason) = candidate.rejection_reason.take() {
            reject(candidate.server_id, reason);
            continue;
        }
        spare += get_spare(candidate.load);
        free_count += candidate.free_count;
        match candidate
            .free_count
            .min(demand.count_fitting(candidate.load, candidate.empty_worker_count))
        {
            0 => reject(candidate.server_id, RejectedTarget::FULL_REASON.into()),
            free_capacity => eligible.push(Target {
                candidate,
                free_capacity,
            }),
        }
    }

    let is_preferred = |target: &Target| {
        options
            .preferred_targets
            .contains(&target.candidate.server_id)
    };
    let fits_group = |target: &Target| target.candidate.free_count >= min_free_count;
    let group_target = (eligible.iter().filter(|target| fits_group(target)))
        .max_by_key(|target| {
            let candidate = &target.candidate;
            let order = hash_pair(source, candidate.server_id);
            let is_local = !candidate.is_remote;
            (
                is_local,
                is_preferred(target),
                candidate.is_current_target,
                order,
            )
        })
        .cloned();
    let is_local = |target: &Target| !target.candidate.is_remote;
    for is_in_class in [&is_local as &dyn Fn(&Target) -> bool, &is_preferred] {
        let class = eligible.iter().filter(|target| is_in_class(target));
        if sum_free_capacity(class) >= connection_count.max(1) {
            eligible.retain(is_in_class);
        }
    }
    // Nodes with about the same room are ordered differently for each source, so that simultaneous
    // drains do not all choose the same targets.
    let capacity_step = (connection_count / 2).max(1);
    eligible.sort_by_cached_key(|target| {
        let rank = (
            is_local(target),
            is_preferred(target),
            target.candidate.is_current_target,
            target.free_capacity / capacity_step,
        );
        (Reverse(rank), hash_pair(source, target.candidate.server_id))
    });
    let mut target_count = eligible.len().min(TARGET_COUNT);
    while target_count < eligible.len()
        && sum_free_capacity(&eligible[..target_count]) < connection_count
    {
        target_count += 1;
    }
    eligible.truncate(target_count);
    if !eligible.iter().any(fits_group) {
        eligible.extend(group_target);
    }
    eligible.sort_by_key(|target| target.candidate.server_id);

    let free_capacity = sum_free_capacity(&eligible);
    let shares = predict_shares(&eligible, connection_count.min(free_capacity), demand);
    for (target, connections) in eligible.iter().zip(shares) {
        plan.targets.push(PlannedTarget {
            server_id: target.candidate.server_id,
            free_capacity: target.free_capacity,
            connections,
            load: target.candidate.load,
        });
    }
    if free_capacity < connection_count {
        plan.reasons.push(format!("the targets have room for {free_capacity} connections, but {connection_count} must move"));
        if free_count >= connection_count {
            plan.missing = plan.cost.saturating_sub(spare);
            plan.reasons
                .extend(demand.describe_shortage(plan.cost, spare));
            if plan.missing == Cost::default() {
                plan.missing = demand.compute_cost(connection_count - free_capacity);
                plan.reasons.push(
                    "the targets' spare capacity is so divided that none can carry another connection".into(),
                );
            }
        }
        describe_rejections(&mut plan);
    }
    plan
}

/// The most connections that the limit of any one usable candidate admits.
pub(crate) fn find_max_free_count(options: &DrainOptions, candidates: &[Candidate]) -> u64 {
    let usable = candidates.iter().filter(|candidate| {
        candidate.rejection_reason.is_none()
            && (options.targets.is_empty() || options.targets.contains(&candidate.server_id))
    });
    usable.map(|it| it.free_count).max().unwrap_or(0)
}

/// Adds a reason to `plan` if no single target can take a group of `member_count`, which may be 0.
pub(crate) fn check_largest_group(plan: &mut DrainPlan, member_count: u64, max_free_count: u64) {
    if plan.reasons.is_empty() && (plan.targets.is_empty() || max_free_count < member_count) {
        plan.reasons.push(format!(
            "no single target can take a group with {member_count} members"
        ));
        describe_rejections(plan);
    }
}

fn describe_rejections(plan: &mut DrainPlan) {
    let rejections = plan.rejected_targets.iter().take(TARGET_COUNT);
    plan.reasons.extend(rejections.map(|target| {
        format!(
            "node {} is not a target: {}",
            target.server_id, target.reason
        )
    }));
}

fn sum_free_capacity<'a>(targets: impl IntoIterator<Item = &'a Target>) -> u64 {
    targets.into_iter().map(|target| target.free_capacity).sum()
}

/// Places `connection_count` connections in steps, with the weights that the workers use.
fn predict_shares(targets: &[Target], connection_count: u64, demand: Demand) -> Vec<u64> {
    const STEP_COUNT: u32 = 32;
    let compute_weight = |(target, share): (&Target, &f64)| {
        let load_weight = target.candidate.load.map_or(1.0, |load| {
            let spare = (load.spare.cpu as f64 - share * demand.mean_cost.cpu as f64).max(1.0);
            let total = load.total.cpu.max(1) as f64;
            compute_placement_weight(spare / total, total / Cost::CORE as f64)
        });
        (target.candidate.free_count as f64 - share).max(f64::EPSILON) * load_weight
    };
    let mut shares = vec![0.0; targets.len()];
    for _ in 0..STEP_COUNT {
        let weights: Vec<_> = targets.iter().zip(&shares).map(compute_weight).collect();
        let step = connection_count as f64 / f64::from(STEP_COUNT) / weights.iter().sum::<f64>();
        for (share, weight) in shares.iter_mut().zip(weights) {
            *share += step * weight;
        }
    }
    // Rounding the cumulative share makes the shares add up to the total.
    let (mut cumulative_share, mut assigned_count) = (0.0, 0);
    let round_share = |share: f64| {
        cumulative_share += share;
        let count = cumulative_share.round() as u64;
        count - std::mem::replace(&mut assigned_count, count)
    };
    shares.into_iter().map(round_share).collect()
}

/// Two rounds of multiplicative hashing.
fn hash_pair(source: ServerId, target: ServerId) -> u64 {
    const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
    let product = (u64::from(source.0) << 16 | u64::from(target.0)).wrapping_mul(MULTIPLIER);
    (product ^ product >> 32).wrapping_mul(MULTIPLIER)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 2, 3 and so on.
    fn create_candidates(free_capacities: &[u64]) -> Vec<Candidate> {
        (2..)
            .zip(free_capacities)
            .map(|(id, &free_capacity)| Candidate {
                server_id: ServerId(id),
                free_count: free_capacity,
                load: None,
                empty_worker_count: 0,
                rejection_reason: None,
                is_current_target: false,
                is_remote: false,
            })
            .collect()
    }

    fn plan_shares(
        connection_count: u64,
        options: &DrainOptions,
        free_capacities: &[u64],
    ) -> Vec<(u16, u64)> {
        let plan = choose_targets(
            ServerId(1),
            (connection_count, Demand::default()),
            0,
            options,
            create_candidates(free_capacities),
        );
        assert_eq!(plan.reasons, [""; 0]);
        plan.targets
            .iter()
            .map(|target| (target.server_id.0, target.connections))
            .collect()
    }

    #[test]
    fn shares_follow_free_capacity() {
        assert_eq!(
            plan_shares(400, &DrainOptions::default(), &[1000, 0, 3000]),
            [(2, 100), (4, 300)]
        );
    }

    #[test]
    fn preferred_targets_are_used_alone_only_if_they_have_capacity() {
        let options = DrainOptions {
            preferred_targets: vec![ServerId(2)],
            ..DrainOptions::default()
        };
        assert_eq!(plan_shares(100, &options, &[100, 900]), [(2, 100)]);
        assert_eq!(plan_shares(200, &options, &[100, 900]), [(2, 20), (3, 180)]);
    }

    #[test]
    fn other_zones_are_used_only_if_the_own_zone_lacks_room() {
        let list_targets = |connection_count| {
            let mut candidates = create_candidates(&[100, 100, 900]);
            candidates[2].is_remote = true;
            let options = DrainOptions {
                preferred_targets: vec![ServerId(4)],
                ..DrainOptions::default()
            };
            let demand = (connection_count, Demand::default());
            let plan = choose_targets(ServerId(1), demand, 0, &options, candidates);
            Vec::from_iter(plan.targets.iter().map(|it| it.server_id.0))
        };
        assert_eq!(list_targets(200), [2, 3]);
        assert_eq!(list_targets(201), [4]);
        assert_eq!(list_targets(1_000), [2, 3, 4]);
    }

    #[test]
    fn large_site_uses_few_targets_unless_capacity_is_low() {
        assert_eq!(
            plan_shares(800, &DrainOptions::default(), &[1000; 399]).len(),
            TARGET_COUNT
        );
        assert_eq!(
            plan_shares(20_000, &DrainOptions::default(), &[1000; 399]).len(),
            20
        );
    }

    #[test]
    fn targets_include_the_only_node_with_slots_for_the_largest_group() {
        for index in 0..14 {
            let mut free_counts = [130; 14];
            free_counts[index] = 230;
            let (demand, options) = ((240, Demand::default()), DrainOptions::default());
            let candidates = create_candidates(&free_counts);
            let plan = choose_targets(ServerId(1), demand, 150, &options, candidates);
            assert!(plan.targets.iter().any(|it| it.free_capacity == 230));
        }
    }

    #[test]
    fn simultaneous_drains_spread_over_the_site() {
        let targets: std::collections::BTreeSet<_> = (500..520)
            .flat_map(|source| {
                choose_targets(
                    ServerId(source),
                    (100, Demand::default()),
                    0,
                    &DrainOptions::default(),
                    create_candidates(&[1000; 380]),
                )
                .targets
            })
            .map(|target| target.server_id)
            .collect();
        assert!(
            targets.len() > 110,
            "20 drains chose {} distinct targets",
            targets.len()
        );
    }

    #[test]
    fn refusal_names_each_cause() {
        let options = DrainOptions {
            targets: [1, 2, 9].map(ServerId).into(),
            ..DrainOptions::default()
        };
        assert_eq!(
            choose_targets(
                ServerId(1),
                (5, Demand::default()),
                0,
                &options,
                create_candidates(&[0, 50])
            )
            .reasons,
            [
                "the targets have room for 0 connections, but 5 must move",
                "node 1 is not a target: it is the node being drained",
                "node 9 is not a target: it is not a live node of the site",
                "node 2 is not a target: it is full",
            ]
        );
    }
}
