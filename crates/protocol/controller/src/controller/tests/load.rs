//! Drains in a site whose nodes report their load.

use quic_handoff_health::ArrivalStats;
use quic_handoff_types::{Cost, NodeLoad};
use quic_handoff_worker_messages::{ConfirmationCommand, DrainCommand};

use super::*;

/// The load of one worker on a core of `speed`, of which connections use `utilization`.
fn create_load(utilization: f64, speed: f64) -> NodeLoad {
    let to_cost = |fraction: f64, other: u64| {
        Cost::from_array([(fraction * speed * Cost::CORE as f64) as u64, other, other])
    };
    NodeLoad {
        used: to_cost(utilization, 0),
        spare: to_cost(0.9 - utilization, Cost::UNKNOWN_LIMIT),
        total: to_cost(1.0, Cost::UNKNOWN_LIMIT),
        is_overloaded: false,
    }
}

/// Nodes with 100 connections each, far below their limit.
fn start_site(loads: &[(f64, f64)]) -> Site {
    let mut site = Site::start(&vec![100; loads.len()], |_, _| {});
    for (node, &(utilization, speed)) in site.nodes.iter_mut().zip(loads) {
        node.status.node_load = Some(create_load(utilization, speed));
    }
    site.run_for(Duration::from_secs(1));
    site
}

fn plan_drain(site: &mut Site) -> DrainPlan {
    loop {
        match (site.nodes[0].controller).plan_drain(site.now, &DrainOptions::default()) {
            Some(plan) => return plan,
            None => site.run_step(),
        }
    }
}

/// Starts a drain of the first node, of whose clients 100 have confirmed the second.
fn start_confirmed_drain(site: &mut Site) {
    site.start_drain(0, DrainOptions::default());
    site.run_for(Duration::from_millis(50));
    let report = ArrivalStats {
        confirmed_count: 100,
        ..ArrivalStats::default()
    };
    (site.nodes[0].status.confirmations.processes).insert(2, report);
}

#[test]
fn full_site_is_refused_within_a_second_with_the_missing_capacity() {
    let mut site = start_site(&[(0.7, 1.0), (0.8, 1.0), (0.8, 1.0)]);
    let plan = plan_drain(&mut site);
    let progress = site.run_drain(DrainOptions::default());
    assert_eq!((progress.phase, progress.moved), (DrainPhase::Refused, 0));
    assert!(progress.elapsed_ms < 1_000.0);
    assert_eq!(site.get_state(0), NodeState::Serving);
    assert_eq!(progress.reasons, plan.reasons);
    assert!(plan.reasons[1].contains("0.50 cores"), "{:?}", plan.reasons);
    assert!(plan.missing.cpu.abs_diff(Cost::CORE / 2) < 1_000);
}

/// The first node's only connection fills its worker. Each of two slower peers has `peer_connection_count`.
fn start_site_with_hot_connection(peer_connection_count: usize) -> Site {
    let counts = [1, peer_connection_count, peer_connection_count];
    let mut site = Site::start(&counts, |_, _| {});
    for (node, load) in (site.nodes.iter_mut()).zip([(0.9, 1.0), (0.0, 0.6), (0.0, 0.6)]) {
        node.status.node_load = Some(create_load(load.0, load.1));
    }
    site.run_for(Duration::from_secs(1));
    site
}

#[test]
fn hot_connection_fits_a_slower_peer_that_is_empty() {
    let mut site = start_site_with_hot_connection(0);
    let progress = site.run_drain(DrainOptions::default());
    assert_eq!(
        progress.phase,
        DrainPhase::SafeToStop,
        "{:?}",
        progress.reasons
    );
}

#[test]
fn divided_spare_capacity_is_named_and_refuses_only_if_it_lasts() {
    let mut site = start_site_with_hot_connection(100);
    let progress = site.run_drain(DrainOptions::default());
    assert_eq!(progress.phase, DrainPhase::Refused);
    assert!(
        progress.reasons[1].contains("divided"),
        "{:?}",
        progress.reasons
    );
    assert!(progress.elapsed_ms >= 500.0);
}

#[test]
fn faster_peer_holds_what_an_equal_one_cannot() {
    for (speed, expected) in [(1.0, DrainPhase::Refused), (2.0, DrainPhase::SafeToStop)] {
        let mut site = start_site(&[(0.7, 1.0), (0.5, speed)]);
        assert_eq!(site.run_drain(DrainOptions::default()).phase, expected);
    }
}

#[test]
fn plan_fills_the_emptiest_peer_first() {
    let mut site = start_site(&[(0.6, 1.0), (0.8, 1.0), (0.6, 1.0), (0.3, 1.0)]);
    let targets = plan_drain(&mut site).targets;
    let shares: Vec<_> = targets.iter().map(|target| target.connections).collect();
    assert_eq!(shares.iter().sum::<u64>(), 100);
    assert!(shares[0] < 5 && shares[2] > 70, "{shares:?}");
}

#[test]
fn one_of_two_simultaneous_drains_withdraws_if_only_one_fits() {
    let mut site = start_site(&[(0.4, 1.0), (0.4, 1.0), (0.3, 1.0)]);
    site.start_drain(0, DrainOptions::default());
    site.start_drain(1, DrainOptions::default());
    let phases = [0, 1].map(|index| site.wait_for_drain(index).phase);
    assert_eq!(phases, [DrainPhase::SafeToStop, DrainPhase::Refused]);
}

#[test]
fn node_serves_again_if_its_targets_stay_full_during_its_drain() {
    let mut site = start_site(&[(0.4, 1.0), (0.3, 1.0)]);
    site.nodes[0].refuses_handoffs = true;
    site.start_drain(0, DrainOptions::default());
    for (utilization, millis) in [(0.3, 100), (0.9, 1_500), (0.3, 600), (0.9, 1_500)] {
        site.nodes[1].status.node_load = Some(create_load(utilization, 1.0));
        site.run_for(Duration::from_millis(millis));
        assert_eq!(site.get_state(0), NodeState::Draining);
    }
    let progress = site.wait_for_drain(0);
    assert_eq!(progress.phase, DrainPhase::Refused);
    assert!(progress.elapsed_ms < 5_000.0 && progress.reasons[1].contains("CPU time"));
    assert_eq!(site.get_state(0), NodeState::Serving);
}

#[test]
fn overloaded_target_is_asked_for_connections_back_before_the_source_stops() {
    let mut site = start_site(&[(0.3, 1.0), (0.3, 1.0)]);
    start_confirmed_drain(&mut site);
    site.nodes[1].status.node_load = Some(NodeLoad {
        is_overloaded: true,
        ..create_load(1.0, 1.0)
    });
    site.run_for(Duration::from_millis(300));
    let recalls = site.nodes[0]
        .commands
        .iter()
        .filter_map(|command| match command {
            Command::Confirmation(ConfirmationCommand::Recall { target, count }) => {
                Some((target.0, *count))
            }
            _ => None,
        });
    assert_eq!(Vec::from_iter(recalls), [(2, 34)]);
    assert_eq!(site.get_state(0), NodeState::Draining);
}

#[test]
fn target_that_is_overloaded_repeatedly_gets_no_connections_for_a_doubling_time() {
    let mut site = start_site(&[(0.3, 1.0), (0.3, 1.0), (0.3, 1.0)]);
    site.nodes[0].refuses_handoffs = true;
    start_confirmed_drain(&mut site);
    let is_target = |site: &Site| {
        let mut commands = site.nodes[0].commands.iter().rev();
        commands.find_map(|command| match command {
            Command::Drain(DrainCommand::SetTargets(targets))
            | Command::Drain(DrainCommand::Start { targets, .. }) => {
                Some(targets.contains(&ServerId(2)))
            }
            _ => None,
        })
    };
    for expected_seconds in [0, 2, 4, 8] {
        let start_time = site.now;
        for is_overloaded in [true, false] {
            site.nodes[1].status.node_load = Some(NodeLoad {
                is_overloaded,
                ..create_load(0.3, 1.0)
            });
            site.run_for(Duration::from_millis(300));
        }
        while is_target(&site) == Some(false) {
            site.run_step();
        }
        assert_eq!((site.now - start_time).as_secs(), expected_seconds);
    }
}

#[test]
fn other_nodes_replace_a_preferred_target_that_is_in_its_backoff() {
    let mut site = start_site(&[(0.3, 1.0), (0.3, 1.0), (0.3, 1.0)]);
    site.nodes[0].is_stalled = true;
    let options = DrainOptions {
        preferred_targets: vec![ServerId(2)],
        ..DrainOptions::default()
    };
    // With one connection left to move, the drain is not behind its pace, and keeps its preference.
    site.start_drain(0, options);
    site.run_for(Duration::from_millis(50));
    let status = &mut site.nodes[0].status;
    (
        status.statistics.moved_count,
        status.connections.established_count,
    ) = (99, 1);
    let report = ArrivalStats {
        confirmed_count: 99,
        ..ArrivalStats::default()
    };
    (status.confirmations.processes).insert(2, report);
    for is_overloaded in [true, false, true, false] {
        site.nodes[1].status.node_load = Some(NodeLoad {
            is_overloaded,
            ..create_load(0.3, 1.0)
        });
        site.run_for(Duration::from_millis(300));
    }
    let progress = site.nodes[0].controller.get_drain_progress(site.now);
    assert_eq!(progress.unwrap().targets, [ServerId(3)]);
}

#[test]
fn routing_lag_overlaps_the_transfer_and_routers_switch_only_after_it() {
    assert_routing_lag_overlaps_transfer(Site::start(&[400, 0], |_, _| {}));
}

#[test]
fn lag_of_an_earlier_state_lets_a_longer_transfer_overlap() {
    let mut site = Site::start(&[600, 0], |_, _| {});
    site.nodes[0].controller.cordon(site.now).unwrap();
    site.run_for(Duration::from_secs(1));
    assert_routing_lag_overlaps_transfer(site);
}

#[test]
fn transfer_is_spread_over_most_of_the_routing_lag() {
    let mut site = Site::start(&[600, 0], |_, _| {});
    site.nodes[0].controller.cordon(site.now).unwrap();
    site.run_for(Duration::from_secs(1));
    site.start_drain(0, DrainOptions::default());
    site.wait_for_drain(0);
    assert!(
        site.nodes[0]
            .commands
            .iter()
            .any(|it| matches!(it, Command::Drain(DrainCommand::SetDuration(time)) if time.as_millis() == 450))
    );
}

#[test]
fn pace_of_a_drain_ends_before_its_deadline_also_after_a_shutdown_has_advanced_that() {
    let mut site = Site::start(&[600, 0], |_, _| {});
    site.nodes[0].is_stalled = true;
    let start_time = site.now;
    let options = DrainOptions {
        timeout_ms: 60_000,
        ..DrainOptions::default()
    };
    site.start_drain(0, options);
    site.run_for(Duration::from_secs(1));
    (site.nodes[0].controller).start_shutdown(site.now, Duration::from_secs(3));
    site.run_for(Duration::from_secs(1));
    let deadlines = site.nodes[0].commands.iter().filter_map(|it| match it {
        Command::Drain(DrainCommand::SetPaceDeadline(time)) => {
            Some((*time - start_time).as_millis())
        }
        _ => None,
    });
    assert_eq!(Vec::from_iter(deadlines), [55_000, 2_000]);
}

/// One connection moves in each millisecond.
fn assert_routing_lag_overlaps_transfer(mut site: Site) {
    site.nodes[0].refuses_handoffs = true;
    site.start_drain(0, DrainOptions::default());
    while site.nodes[0].status.connections.established_count > 0 {
        site.run_step();
        site.nodes[0].status.connections.established_count -= 1;
        let entry = site.router.table().get_node(ServerId(1)).unwrap();
        assert_ne!(entry.state, MemberState::Drained);
    }
    let progress = site.wait_for_drain(0);
    assert!(progress.safe_to_stop_ms.unwrap() < 800.0, "{progress:?}");
    let entry = site.router.table().get_node(ServerId(1)).unwrap();
    assert_eq!(entry.state, MemberState::Drained);
}

/// A node at 90%, and its empty interim node.
fn start_upgrade_pair() -> (Site, ServerId) {
    let interim_id = ServerId(1).to_interim().unwrap();
    let mut site = Site::start(&[100, 0], |index, config| {
        if index == 1 {
            config.membership.local.role = Role::Node(interim_id);
        }
    });
    for (node, utilization) in site.nodes.iter_mut().zip([0.9, 0.0]) {
        node.status.node_load = Some(create_load(utilization, 1.0));
    }
    site.run_for(Duration::from_secs(1));
    (site, interim_id)
}

#[test]
fn handover_needs_no_spare_capacity() {
    let (mut site, interim_id) = start_upgrade_pair();
    let controller = &mut site.nodes[0].controller;
    (controller.start_handover(site.now, interim_id, Duration::from_secs(30))).unwrap();
    assert_eq!(site.wait_for_drain(0).phase, DrainPhase::SafeToStop);
}

#[test]
fn serving_interim_node_is_an_upgrade_peer_without_a_handover() {
    let (site, _) = start_upgrade_pair();
    assert!(site.nodes[0].controller.has_upgrade_peer());
    let site = start_site(&[(0.1, 1.0); 2]);
    assert!(!site.nodes[0].controller.has_upgrade_peer());
}
