//! `rebalance`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};
use quic_handoff_admin::{DrainOptions, MemberStatus, NodeState};
use quic_handoff_types::{Cost, NodeLoad, ServerId};
use serde::Serialize;
use serde_json::json;

use crate::output::{print_outcome, print_progress, print_result};
use crate::rollout::is_taking_over;
use crate::site::{NodeAddress, Site, select_nodes};

#[derive(clap::Args)]
pub struct Arguments {
    /// A node's or an administrator's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Move nothing if every serving node is within this percentage of its share
    #[arg(long, value_name = "PERCENT", default_value_t = 5, value_parser = clap::value_parser!(u8).range(0..=100))]
    tolerance: u8,
    /// Print the transfers, and move nothing
    #[arg(long)]
    dry_run: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

/// Below this utilization on every node, connection counts say more than the measured load.
const MIN_UTILIZATION: f64 = 0.3;

struct Node {
    server_id: ServerId,
    connections: u64,
    capacity: u64,
    load: Option<NodeLoad>,
}

/// A node's amount of what is balanced, and its weight.
struct Balance {
    amount: u64,
    weight: u64,
}

#[derive(Debug, PartialEq, Eq, Serialize)]
struct Transfer {
    source: ServerId,
    target: ServerId,
    connections: u64,
}

pub fn run_rebalance(arguments: &Arguments) -> Result<()> {
    let site = Site::load(&arguments.config)?;
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    let members = list_reachable_members(&site)?;
    for member in &members {
        let Some(server_id) = member.server_id else {
            continue;
        };
        // A drained node may be powered off already.
        if member.state != NodeState::Serving {
            let state = member.state;
            print_progress(format_args!("node {server_id} is {state}, and is left out"));
            continue;
        }
        let address = member.address;
        // Neither node of an upgrade in place accepts a drain, and one of them is about to stop.
        if members.iter().any(|other| {
            other.server_id == Some(server_id.toggle_interim())
                && other.address.ip() == address.ip()
                && other.state != NodeState::Drained
        }) {
            continue;
        }
        let (_, status) = site.connect(NodeAddress { server_id, address })?;
        if status.state == NodeState::Serving && !is_taking_over(&status) {
            zones.entry(&member.zone).or_default().push(Node {
                server_id: status.server_id,
                connections: status.connections,
                capacity: status.capacity,
                load: status.load,
            });
        }
    }
    let addresses: BTreeMap<_, _> = (select_nodes(&members).into_iter())
        .map(|node| (node.server_id, node))
        .collect();
    // A connection in another zone than its client's router has a longer round trip.
    let plan_zone = |nodes: &Vec<_>| plan_transfers(nodes, arguments.tolerance);
    let transfers = Vec::from_iter(zones.values().flat_map(plan_zone));
    let (mut moved, mut max_freeze_ms) = (0, 0.0_f64);
    for transfer in &transfers {
        let Transfer {
            source,
            target,
            connections,
        } = *transfer;
        print_progress(format_args!(
            "node {source} to node {target}: {connections} connections"
        ));
        if arguments.dry_run {
            continue;
        }
        let options = DrainOptions {
            limit: Some(connections),
            targets: vec![target],
            ..DrainOptions::default()
        };
        let (mut client, _) = site.connect(addresses[&source])?;
        let progress = client.run_drain(&options, |_| {})?;
        ensure!(
            progress.phase.is_success()
                && !progress.has_losses()
                && progress.failed_targets.is_empty(),
            "the transfer from node {source} to node {target} failed: {progress}"
        );
        moved += progress.moved;
        max_freeze_ms = max_freeze_ms.max(progress.max_freeze_ms);
    }
    let text = if arguments.json {
        json!({ "transfers": transfers, "moved": moved, "max_freeze_ms": max_freeze_ms })
            .to_string()
    } else if transfers.is_empty() {
        format!(
            "every serving node is within {}% of its share",
            arguments.tolerance
        )
    } else if arguments.dry_run {
        let count: u64 = transfers.iter().map(|transfer| transfer.connections).sum();
        format!("a rebalance would move {count} connections")
    } else {
        format!("moved {moved} connections; freeze time {max_freeze_ms:.1} ms maximum")
    };
    if arguments.dry_run {
        return print_result(text);
    }
    print_outcome(text);
    Ok(())
}

/// The members in the largest view, if the first node that answers lacks some. It may be cut off.
fn list_reachable_members(site: &Site) -> Result<Vec<MemberStatus>> {
    let mut members = site.list_members()?;
    if !site.find_absent_nodes(&members).is_empty() {
        for view in site.collect_views().into_iter().filter_map(|it| it.1.ok()) {
            if select_nodes(&view).len() > select_nodes(&members).len() {
                members = view;
            }
        }
        members.sort_by_key(|member| member.server_id);
    }
    Ok(members)
}

/// The scarcest resource of a busy site, or else connections by connection limit.
fn list_balances(nodes: &[Node]) -> Vec<Balance> {
    let loads: Option<Vec<_>> = nodes.iter().map(|node| node.load).collect();
    let loads = loads.unwrap_or_default();
    let list_resource = |index: usize| {
        loads.iter().map(move |load| Balance {
            amount: load.used.to_array()[index],
            weight: load.total.to_array()[index],
        })
    };
    // Only a node with work notices that its core is shared. So a light load on it would seem heavy,
    // and its total far smaller than those of its idle peers.
    let max_cpu = loads.iter().map(|load| load.total.cpu).max().unwrap_or(0);
    let min_weights = [max_cpu.clamp(1, Cost::CORE), 1, 1];
    let compute_max_utilization = |index: usize| {
        let fractions = list_resource(index)
            .map(|it| it.amount as f64 / it.weight.max(min_weights[index]) as f64);
        fractions.fold(0.0, f64::max)
    };
    let utilizations = (0..3).map(|index| (compute_max_utilization(index), index));
    match utilizations.max_by(|left, right| left.0.total_cmp(&right.0)) {
        Some((utilization, index)) if utilization >= MIN_UTILIZATION => {
            list_resource(index).collect()
        }
        _ => (nodes.iter())
            .map(|node| Balance {
                amount: node.connections,
                weight: node.capacity,
            })
            .collect(),
    }
}

/// Gives each node a share in proportion to its capacity. No node both sends and receives, so no
/// connection moves twice.
fn plan_transfers(nodes: &[Node], tolerance_percent: u8) -> Vec<Transfer> {
    let balances = list_balances(nodes);
    let total_amount: u128 = balances.iter().map(|it| u128::from(it.amount)).sum();
    let total_weight: u128 = balances.iter().map(|it| u128::from(it.weight)).sum();
    let (mut surpluses, mut deficits) = (Vec::new(), Vec::new());
    let (mut cumulative_weight, mut assigned) = (0, 0);
    let mut is_balanced = true;
    for (node, balance) in nodes.iter().zip(balances) {
        // Rounding the cumulative share makes the shares add up to the total.
        cumulative_weight += u128::from(balance.weight);
        let share = (total_amount * cumulative_weight / total_weight.max(1)) as u64 - assigned;
        assigned += share;
        let difference = balance.amount.abs_diff(share);
        is_balanced &= difference <= (share * u64::from(tolerance_percent) / 100).max(1);
        if balance.amount > share {
            let connections_per_unit = node.connections as f64 / balance.amount as f64;
            surpluses.push(((node.server_id, connections_per_unit), difference));
        } else if balance.amount < share {
            deficits.push((node.server_id, difference));
        }
    }
    let mut transfers = Vec::new();
    while !is_balanced
        && let Some(((source, connections_per_unit), surplus)) = surpluses.last_mut()
        && let Some((target, deficit)) = deficits.last_mut()
    {
        let amount = (*surplus).min(*deficit);
        transfers.push(Transfer {
            source: *source,
            target: *target,
            connections: (amount as f64 * *connections_per_unit).round() as u64,
        });
        *surplus -= amount;
        *deficit -= amount;
        surpluses.pop_if(|(_, surplus)| *surplus == 0);
        deficits.pop_if(|(_, deficit)| *deficit == 0);
    }
    transfers.retain(|transfer| transfer.connections > 0);
    transfers
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes (connections, capacity) for each node, and returns the connections afterwards.
    fn apply_plan(nodes: &[(u64, u64)], tolerance_percent: u8) -> Vec<u64> {
        let loads: Vec<_> = (0..)
            .zip(nodes)
            .map(|(id, &(connections, capacity))| Node {
                server_id: ServerId(id),
                connections,
                capacity,
                load: None,
            })
            .collect();
        let mut counts: Vec<_> = nodes.iter().map(|node| node.0).collect();
        for transfer in plan_transfers(&loads, tolerance_percent) {
            counts[usize::from(transfer.source.0)] -= transfer.connections;
            counts[usize::from(transfer.target.0)] += transfer.connections;
        }
        counts
    }

    #[test]
    fn shares_are_proportional_to_capacity() {
        assert_eq!(
            apply_plan(&[(900, 1000), (0, 2000), (100, 1000)], 5),
            [250, 500, 250]
        );
        assert_eq!(apply_plan(&[(10, 50), (0, 50), (0, 50)], 0), [3, 3, 4]);
    }

    #[test]
    fn busy_site_is_balanced_by_cost_although_its_counts_are_equal() {
        let create_node = |id, used_cpu| Node {
            server_id: ServerId(id),
            connections: 1_000,
            capacity: 10_000,
            load: Some(NodeLoad {
                used: Cost::from_array([used_cpu, 0, 0]),
                total: Cost::from_array([1_000_000; 3]),
                ..NodeLoad::default()
            }),
        };
        let expected = Transfer {
            source: ServerId(1),
            target: ServerId(2),
            connections: 375,
        };
        let plan =
            |first, second| plan_transfers(&[create_node(1, first), create_node(2, second)], 5);
        assert_eq!(plan(800_000, 200_000), [expected]);
        assert_eq!(plan(80_000, 20_000), []);
    }

    #[test]
    fn light_load_on_a_shared_core_is_balanced_by_counts() {
        let create_node = |id, connections, [used, total]: [f64; 2]| Node {
            server_id: ServerId(id),
            connections,
            capacity: 1_000,
            load: Some(NodeLoad {
                used: Cost::from_array([Cost::CORE, 0, 0]).scale(used),
                total: Cost::from_array([Cost::CORE; 3]).scale(total),
                ..NodeLoad::default()
            }),
        };
        let nodes = [
            create_node(1, 40, [0.1, 0.25]),
            create_node(2, 0, [0.0, 1.0]),
        ];
        assert_eq!(plan_transfers(&nodes, 5)[0].connections, 20);
    }

    #[test]
    fn site_within_tolerance_is_left_alone() {
        assert_eq!(apply_plan(&[(104, 1000), (96, 1000)], 5), [104, 96]);
        assert_eq!(apply_plan(&[(106, 1000), (94, 1000)], 5), [100, 100]);
        assert_eq!(apply_plan(&[(0, 1000), (0, 1000)], 0), [0, 0]);
    }
}
