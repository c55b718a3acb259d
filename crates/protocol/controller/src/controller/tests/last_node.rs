//! A node that still has connections when every other node stops serving.

use super::*;

/// Node 0 has 100 connections, of which none moves.
fn start_stalled_drain(node_count: usize, timeout_ms: u64, on_timeout: TimeoutAction) -> Site {
    let mut site = Site::start(&[100, 0, 0][..node_count], |_, config| {
        config.policy.min_serving_nodes = node_count - 1;
    });
    site.nodes[0].is_stalled = true;
    let options = DrainOptions {
        timeout_ms,
        ..create_timeout_options(on_timeout)
    };
    site.start_drain(0, options);
    site.run_for(Duration::from_millis(200));
    site
}

#[track_caller]
fn wait_for_refusal(site: &mut Site) -> DrainProgress {
    let progress = site.wait_for_drain(0);
    assert_eq!(
        (progress.phase, progress.remaining, site.get_state(0)),
        (DrainPhase::Refused, 100, NodeState::Serving),
        "{progress:?}"
    );
    assert!(progress.reasons[0].contains("min_serving_nodes"));
    progress
}

#[test]
fn drain_is_refused_if_the_last_other_node_fails_while_connections_remain() {
    for on_timeout in [TimeoutAction::Keep, TimeoutAction::Close] {
        for timeout_ms in [2_000, 30_000] {
            let mut site = start_stalled_drain(2, timeout_ms, on_timeout);
            site.nodes[1].is_paused = true;
            assert!(wait_for_refusal(&mut site).elapsed_ms < timeout_ms as f64 + 100.0);
        }
    }
}

#[test]
fn drain_that_would_leave_too_few_serving_nodes_closes_nothing_at_its_deadline() {
    for node_count in [2, 3] {
        let mut site = start_stalled_drain(node_count, 2_000, TimeoutAction::Close);
        site.nodes[1].controller.cordon(site.now).unwrap();
        wait_for_refusal(&mut site);
    }
}

#[test]
fn drain_outlasts_a_short_absence_of_the_last_other_node() {
    let mut site = start_stalled_drain(2, 30_000, TimeoutAction::Keep);
    for _ in 0..2 {
        site.nodes[1].is_paused = true;
        site.run_for(Duration::from_secs(8));
        site.nodes[1].is_paused = false;
        site.run_for(Duration::from_secs(1));
    }
    let phase = site.nodes[0].controller.drain_phase();
    assert_eq!(phase, Some(DrainPhase::Moving));
}

/// Whether cordoned node 0 passes `/ready` once it no longer hears its peers.
fn is_cordoned_node_ready_alone(connection_counts: &[usize]) -> bool {
    let mut site = Site::start(connection_counts, |_, _| {});
    site.nodes[0].controller.cordon(site.now).unwrap();
    site.run_for(Duration::from_secs(1));
    assert!(!site.nodes[0].controller.is_ready_for_balancer());
    (site.nodes[1..].iter_mut()).for_each(|node| node.is_paused = true);
    site.run_for(Duration::from_secs(2));
    site.nodes[0].controller.is_ready_for_balancer()
}

/// The peers may be healthy, and it could not forward their clients' packets.
#[test]
fn cordoned_node_that_is_cut_off_stays_out_of_the_balancer() {
    assert!(!is_cordoned_node_ready_alone(&[20, 100, 100]));
    assert!(!is_cordoned_node_ready_alone(&[0, 0]));
}

#[test]
fn cordoned_node_is_ready_after_its_only_peer_has_crashed_without_connections() {
    assert!(is_cordoned_node_ready_alone(&[100, 0]));
}

#[test]
fn cordoned_node_is_ready_once_its_peers_are_proven_dead() {
    let mut site = Site::start(&[100, 100], |_, _| {});
    site.nodes[0].controller.cordon(site.now).unwrap();
    site.run_for(Duration::from_secs(1));
    site.nodes[1].is_paused = true;
    site.run_for(Duration::from_secs(3));
    let controller = &mut site.nodes[0].controller;
    assert!(!controller.is_ready_for_balancer());
    let server_id = controller.membership().list_silent_nodes()[0];
    controller.declare_dead(site.now, server_id, true).unwrap();
    assert!(controller.is_ready_for_balancer());
}

#[test]
#[should_panic(expected = "the balancer has no node")]
fn known_issue_cordoned_node_is_not_ready_while_the_crash_of_its_peer_is_unproven() {
    let is_ready = is_cordoned_node_ready_alone(&[100, 100]);
    assert!(is_ready, "the balancer has no node");
}
