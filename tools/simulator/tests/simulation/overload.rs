//! Sites whose nodes are starved, or have more load than their slack allows.

use quic_handoff_simulator::{Ingress, Member, create_rooms_workload};

use super::*;

/// With this CPU time for each datagram, a client of [`create_site`] takes about 1.3% of a core.
const DATAGRAM_COST_US: u64 = 300;
/// By this time every node has measured its load.
pub(crate) const DRAIN_TIME: Trigger = Trigger::Time(millis(1_500));

/// Nodes with one worker each, and clients that all connect to node 1.
pub(crate) fn create_site(seed: u64, node_count: u16, client_count: usize) -> Scenario {
    let mut workload = create_echo_workload();
    workload.classes[0].echo.as_mut().unwrap().rate_hz = 20.0;
    workload.connection.mean_lifetime = None;
    let mut scenario = Scenario::new(seed, workload, client_count);
    (scenario.node_count, scenario.routing_lag) = (node_count, millis(500));
    (scenario.ingress, scenario.allows_refusal) = (Ingress::Direct, true);
    for node in 1..=node_count {
        scenario.add_action(START, slow_down_node(node, DATAGRAM_COST_US));
    }
    scenario
}

pub(crate) fn slow_down_node(node: u16, cost_us: u64) -> Action {
    let cost = Duration::from_micros(cost_us);
    Action::SlowDown { node, cost }
}

/// Leaves `node` only `percent` of its core for the rest of the scenario.
pub(crate) fn starve_node(node: u16, percent: u32) -> Action {
    let duration = millis(60_000);
    Action::Starve {
        node,
        percent,
        duration,
    }
}

/// The clients' 2,500 datagrams a second take about 90% of the peer's core. Placement stops at 85%.
#[test]
fn sigterm_uses_the_reserve_of_its_peer_before_it_closes_connections() {
    let needs_reserve = |&seed: &u64| {
        let mut scenario = create_site(seed, 2, 50);
        scenario
            .add_action(Trigger::Time(millis(1)), slow_down_node(2, 360))
            .add_action(DRAIN_TIME, Action::Terminate(1));
        let outcome = run_passing(&scenario);
        assert_eq!(outcome.count_lost_connections(), 0, "seed {seed}");
        // The reserve opens 5 s before the timeout of 12 s.
        outcome.drains[0].progress.ownership_ms >= 7_000.0
    };
    let seeds = Vec::from_iter((0..12).filter(needs_reserve));
    assert!(
        seeds.len() >= 3,
        "only the seeds {seeds:?} needed the reserve"
    );
}

/// The peer's share of a core just fits the clients, and the first arrivals overload it.
#[test]
fn sigterm_fills_a_peer_that_was_overloaded_earlier_in_the_drain() {
    for seed in 0..4 {
        let mut scenario = create_site(seed, 2, 18);
        scenario
            .add_action(START, starve_node(2, 30))
            .add_action(DRAIN_TIME, Action::Terminate(1));
        let closed_count = run_scenario(&scenario).count_lost_connections();
        assert!(closed_count <= 2, "seed {seed}: {closed_count} closed");
    }
}

/// The same workload as in the known issue KB143, which about a fifth of the seeds show.
#[test]
fn sigterm_mostly_moves_no_connection_back_from_a_peer_that_they_fit() {
    let returned_counts = Vec::from_iter((0..12).map(|seed| {
        let mut scenario = create_site(seed, 2, 18);
        scenario
            .add_action(START, starve_node(2, 30))
            .add_action(DRAIN_TIME, Action::Terminate(1));
        let outcome = run_scenario(&scenario);
        assert_eq!(outcome.count_lost_connections(), 0, "seed {seed}");
        outcome.drains[0].progress.returned
    }));
    let seed_count = returned_counts.iter().filter(|&&count| count > 0).count();
    assert!(seed_count <= 6, "returns by seed: {returned_counts:?}");
}

/// The peer is overloaded again and again, and the shutdown has no other.
#[test]
fn no_connection_returns_twice_for_an_overload() {
    let mut scenario = create_site(0, 2, 24);
    scenario
        .add_action(START, starve_node(2, 25))
        .add_action(DRAIN_TIME, Action::Terminate(1));
    let outcome = run_scenario(&scenario);
    assert!(outcome.drains[0].progress.returned > 0);
    for client in &outcome.clients {
        assert!(client.owners.len() <= 4, "{:?}", client.owners);
    }
}

/// The source gets half of the CPU time that its clients need.
#[test]
fn sigterm_of_a_starved_source_moves_every_connection_to_idle_peers() {
    for seed in 0..3 {
        let mut scenario = create_site(seed, 3, 50);
        scenario
            .add_action(DRAIN_TIME, starve_node(1, 33))
            .add_action(DRAIN_TIME, Action::Terminate(1).delay_by(millis(600)));
        let outcome = run_scenario(&scenario);
        let progress = &outcome.drains[0].progress;
        assert_eq!(outcome.count_lost_connections(), 0, "{progress:?}");
        assert!(
            progress.safe_to_stop_ms.is_some_and(|it| it < 10_000.0),
            "{progress:?}"
        );
    }
}

/// A source with two idle peers gets `percent` of its core. Its 50 clients need 65% of one.
pub(crate) fn run_starved_source(percent: u32, request: Action) -> Outcome {
    let mut scenario = create_site(0, 3, 50);
    scenario
        .add_action(DRAIN_TIME, starve_node(1, percent))
        .add_action(DRAIN_TIME, request.delay_by(millis(600)));
    run_scenario(&scenario)
}

#[test]
fn sigterm_of_a_source_with_a_tenth_of_the_needed_cpu_time_closes_no_connection() {
    let outcome = run_starved_source(6, Action::Terminate(1));
    let closed_count = outcome.drains[0].progress.closed;
    assert!(
        closed_count == 0,
        "{closed_count} connections were closed although the peers are idle"
    );
    assert_eq!(outcome.count_lost_connections(), 0);
}

#[test]
fn drain_of_a_source_with_a_third_of_the_needed_cpu_time_ends_within_10_seconds() {
    let outcome = run_starved_source(20, Action::drain(1));
    let progress = &outcome.drains[0].progress;
    assert!(
        progress.safe_to_stop_ms.is_some_and(|it| it < 10_000.0),
        "{progress:?}"
    );
    assert_eq!(outcome.count_lost_connections(), 0);
}

/// The source is seconds behind, so it reads neither a confirmation nor a failure in time.
#[test]
fn starved_source_sends_only_its_first_16_connections_to_a_target_without_replies() {
    let mut scenario = create_site(0, 2, 50);
    scenario
        .add_action(START, Action::DropReplies(2))
        .add_action(DRAIN_TIME, starve_node(1, 20))
        .add_action(DRAIN_TIME, Action::drain(1).delay_by(millis(2_000)));
    let progress = &run_scenario(&scenario).drains[0].progress;
    assert_eq!(progress.moved, 0, "{progress:?}");
    assert!((1..=16).contains(&progress.returned), "{progress:?}");
}

/// The only target's replies are dropped. The source has `percent` of its core from 2 s before its
/// drain until that has nearly timed out, and its 50 clients need 65% of one.
pub(crate) fn count_timeouts_on_target_without_replies(seed: u64, percent: u32) -> usize {
    let mut scenario = create_site(seed, 2, 50);
    scenario
        .add_action(START, Action::DropReplies(2))
        .add_action(DRAIN_TIME, starve_node(1, percent))
        .add_action(DRAIN_TIME, Action::drain(1).delay_by(millis(2_000)))
        .add_action(DRAIN_TIME, starve_node(1, 100).delay_by(millis(13_500)));
    let timeout = quic_handoff_load::Outcome::Lost("timed out".into());
    let clients = run_scenario(&scenario).clients.into_iter();
    clients.filter(|client| client.outcome == timeout).count()
}

#[test]
fn starved_source_takes_its_connections_back_from_a_target_without_replies() {
    for seed in 0..4 {
        let timeout_count = count_timeouts_on_target_without_replies(seed, 15);
        assert_eq!(timeout_count, 0, "seed {seed}");
    }
}

pub(crate) fn count_handshake_timeouts(outcome: &Outcome) -> usize {
    let timeout = quic_handoff_load::Outcome::ConnectFailed("timed out".into());
    let clients = outcome.clients.iter();
    clients.filter(|client| client.outcome == timeout).count()
}

/// Uploads take all of the CPU time, so that their workers never empty a socket.
fn create_upload_site(node_count: u16, client_count: usize) -> Scenario {
    let text = r#"
        [[class]]
        name = "upload"
        rtt_ms = [2, 10]
        transfer = { request_bytes = 10000000, response_bytes = 100 }
    "#;
    let mut scenario = create_site(0, node_count, client_count);
    scenario.workload = Workload::parse(text).unwrap();
    scenario
}

#[test]
fn worker_that_uploads_keep_behind_passes_new_clients_to_an_idle_peer() {
    let mut scenario = create_upload_site(2, 4);
    // The router learns of the load too late for these clients.
    scenario.routing_lag = millis(3_000);
    scenario.add_action(DRAIN_TIME, Action::Connect(4));
    let outcome = run_scenario(&scenario);
    for client in &outcome.clients[4..] {
        assert_eq!(client.owners, [2]);
    }
}

#[test]
fn handshakes_complete_while_uploads_keep_every_worker_behind() {
    for node_count in [1, 2] {
        let mut scenario = create_upload_site(node_count, 4 * usize::from(node_count));
        scenario.is_concentrated = false;
        scenario.add_action(DRAIN_TIME, Action::Connect(4));
        let outcome = run_scenario(&scenario);
        assert_eq!(count_handshake_timeouts(&outcome), 0, "{node_count} nodes");
        let mut clients = outcome.clients.iter();
        assert!(clients.all(|client| !client.owners.is_empty()), "{outcome}");
    }
}

#[test]
fn source_that_is_paused_repeatedly_moves_nothing_to_a_peer_without_room() {
    let mut scenario = create_site(0, 2, 100);
    scenario.is_concentrated = false;
    for index in 0..4 {
        let pause = Action::Pause {
            member: Member::Node(1),
            duration: millis(900),
        };
        scenario.add_action(DRAIN_TIME, pause.delay_by(millis(920 * index)));
    }
    scenario.add_action(DRAIN_TIME, Action::drain(1).delay_by(millis(3_670)));
    let progress = &run_passing(&scenario).drains[0].progress;
    assert_eq!((progress.phase, progress.moved), (DrainPhase::Refused, 0));
}

/// Clients change rooms for 8 s, in which node 2 needs `cost_us` for each datagram.
pub(crate) fn run_rooms_with_slow_node(seed: u64, cost_us: u64) -> Outcome {
    let mut scenario = Scenario::new(seed, create_rooms_workload(), 16);
    scenario.is_concentrated = false;
    scenario
        .add_action(START, slow_down_node(2, cost_us))
        .add_action(Trigger::Time(millis(8_000)), slow_down_node(2, 0));
    run_scenario(&scenario)
}

#[test]
fn joins_reach_rooms_on_a_worker_that_is_behind() {
    let outcome = run_rooms_with_slow_node(0, 1_500);
    assert!(compute_max_stall(&outcome) > millis(20));
    assert_eq!(outcome.count_lost_connections(), 0);
    for client in &outcome.clients {
        assert_eq!(client.counters.failed_joins, 0);
    }
}

/// The sites are at about 45%, 70% and 95% of their CPU time, and one node has less than the others.
#[test]
fn rollout_of_a_site_with_a_starved_node_loses_no_connection() {
    for client_count in [120, 190, 260] {
        let mut scenario = create_site(0, 4, client_count);
        scenario.is_concentrated = false;
        scenario.add_action(START, starve_node(4, 60));
        for node in 1..=4 {
            let drain = Action::drain(node).delay_by(millis(2_500 * u64::from(node - 1)));
            let restart = Action::Kill {
                member: Member::Node(node),
                restart_after: Some(millis(100)),
            };
            scenario
                .add_action(DRAIN_TIME, drain)
                .add_action(Trigger::SafeToStop(node), restart);
        }
        let outcome = run_scenario(&scenario);
        assert_eq!(outcome.count_lost_connections(), 0, "{outcome}");
    }
}
