//! Sites whose nodes follow a feed.

use std::time::Duration;

use quic_handoff_membership::JoinStatus;
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::ServerId;

use crate::virtual_site::VirtualSite;

const SECOND: Duration = Duration::from_secs(1);
const TICK: Duration = Duration::from_millis(100);
const SITE_SIZE: usize = 80;

fn start_site(node_count: usize, router_count: usize) -> VirtualSite {
    let mut site = VirtualSite::start(node_count, router_count, Duration::ZERO);
    // By then every link has been tested.
    site.run_while_asserting(TICK * node_count as u32 / 2, |_| true);
    site
}

/// Whether every running member routes to the process that each running node has now.
fn has_converged(site: &VirtualSite) -> bool {
    let running = || (0..site.members.len()).filter(|index| !site.stopped.contains(index));
    let nodes = running().map(|index| site.members[index].local());
    let expected: Vec<_> = (nodes.filter(|node| node.role != Role::Router))
        .map(|node| (node.endpoint, node.state, true))
        .collect();
    running().all(|observer| {
        let nodes = site.members[observer].table().nodes().iter();
        (nodes.map(|node| (node.endpoint, node.state, node.is_reachable))).eq(expected.clone())
    })
}

fn count_sent_datagrams(site: &VirtualSite) -> u64 {
    let counters = site.members.iter().map(|member| member.counters());
    counters.map(|it| it.sent_datagrams).sum()
}

/// Drains node `index`, and returns once it is safe to stop.
fn drain_node(site: &mut VirtualSite, index: usize) {
    site.members[index].set_state(MemberState::Draining);
    site.run_until(SECOND, |site| {
        site.members[index].count_serving_acknowledgers() > 0
    });
    site.members[index].set_state(MemberState::Drained);
    site.run_until(2 * SECOND, |site| {
        let node = &site.members[index];
        node.is_state_applied_by_routers() && node.is_state_delivered_to_nodes()
    });
}

/// The datagrams that the site sends for one node's drain, stop and start.
fn measure_restart_cost(node_count: usize, router_count: usize) -> i64 {
    let mut site = start_site(node_count, router_count);
    // In this time each pair of nodes exchanges one heartbeat.
    let period = TICK * node_count as u32 / 4;
    let initial_count = count_sent_datagrams(&site);
    site.run_while_asserting(period, |_| true);
    let (idle_count, end_time) = (count_sent_datagrams(&site), site.now + period);
    drain_node(&mut site, 5);
    site.stopped.insert(5);
    site.run_until(SECOND, has_converged);
    let stopped_count = site.members[5].counters().sent_datagrams;
    site.start_member(5, Role::Node(ServerId(5)));
    site.run_until(2 * TICK, has_converged);
    let restart_count = count_sent_datagrams(&site) + stopped_count - idle_count;
    let idle_fraction = 1.0 - (end_time - site.now).div_duration_f64(period);
    restart_count as i64 - ((idle_count - initial_count) as f64 * idle_fraction) as i64
}

#[test]
fn restart_costs_fewer_datagrams_than_one_notification_of_each_node() {
    assert_restart_cost_is_bounded(120);
}

#[test]
#[ignore = "needs a release build to be quick"]
fn restart_costs_fewer_datagrams_than_one_notification_of_each_node_at_400_nodes() {
    assert_restart_cost_is_bounded(400);
}

fn assert_restart_cost_is_bounded(node_count: usize) {
    for router_count in [1, 0] {
        let cost = measure_restart_cost(node_count, router_count);
        println!("{node_count} nodes, {router_count} routers: {cost} datagrams");
        assert!(cost < 2 * node_count as i64);
    }
}

fn list_publishing_nodes(site: &VirtualSite) -> Vec<usize> {
    (0..SITE_SIZE)
        .filter(|&index| !site.members[index].local().uses_feed)
        .collect()
}

#[track_caller]
fn assert_drained_in_every_table(site: &VirtualSite, index: usize) {
    for observer in (0..SITE_SIZE).filter(|it| !site.stopped.contains(it)) {
        let state = site.get_entry(observer, index).unwrap().state;
        assert_eq!(
            state,
            MemberState::Drained,
            "node {index} at node {observer}"
        );
    }
}

#[test]
fn rollout_without_a_router_replaces_each_publisher() {
    let mut site = start_site(SITE_SIZE, 0);
    for index in 0..SITE_SIZE {
        drain_node(&mut site, index);
        assert_drained_in_every_table(&site, index);
        site.start_member(index, Role::Node(ServerId(index as u16)));
        site.run_until(SECOND, has_converged);
    }
    site.run_while_asserting(SECOND, has_converged);
    assert_eq!(list_publishing_nodes(&site).len(), 3);
    site.start_member(SITE_SIZE, Role::Router);
    site.run_until(SECOND, |site| list_publishing_nodes(site).is_empty());
}

#[test]
fn every_node_knows_that_a_node_is_drained_before_it_may_stop() {
    for (router_count, stops_publisher) in [(2, false), (2, true), (0, true)] {
        let mut site = start_site(SITE_SIZE, router_count);
        let publisher = find_publisher(&site);
        site.stopped.extend(stops_publisher.then_some(publisher));
        drain_node(&mut site, 5);
        assert_drained_in_every_table(&site, 5);
    }
}

/// The first node that publishes a feed, or else the first router.
fn find_publisher(site: &VirtualSite) -> usize {
    *list_publishing_nodes(site).first().unwrap_or(&SITE_SIZE)
}

#[test]
fn tables_converge_after_restarts_with_10_percent_loss() {
    for router_count in [2, 0] {
        let mut site = start_site(SITE_SIZE, router_count);
        site.loss_rate = 0.1;
        for index in 1..20 {
            drain_node(&mut site, index);
            site.start_member(index, Role::Node(ServerId(index as u16)));
        }
        site.run_until(3 * SECOND, has_converged);
    }
}

#[test]
fn followers_remove_a_dead_node_and_add_it_when_it_resumes() {
    for router_count in [1, 0] {
        let mut site = start_site(SITE_SIZE, router_count);
        site.stopped.insert(5);
        site.run_until(12 * TICK, has_converged);
        site.run_while_asserting(3 * SECOND, |site| site.get_entry(9, 5).is_none());
        site.stopped.clear();
        site.run_until(3 * TICK, has_converged);
    }
}

#[test]
fn slow_node_is_not_probed_by_every_other() {
    for router_count in [1, 0] {
        let mut site = start_site(SITE_SIZE, router_count);
        let initial_count = site.members[5].counters().received_datagrams;
        for _ in 0..10 {
            site.pause_member(5, 4 * TICK);
            site.run_while_asserting(TICK, has_converged);
        }
        let rate = (site.members[5].counters().received_datagrams - initial_count) / 5;
        // An idle node gets 90 a second, and there are two pauses a second.
        assert!(rate < 90 + 2 * SITE_SIZE as u64, "{rate} datagrams/s");
    }
}

#[test]
fn node_that_its_router_cannot_reach_stays_in_the_other_tables() {
    let mut site = start_site(SITE_SIZE, 1);
    site.cut_links.extend([(5, SITE_SIZE), (SITE_SIZE, 5)]);
    site.run_while_asserting(3 * SECOND, |site| {
        (0..SITE_SIZE).all(|index| site.members[index].table().nodes().len() == SITE_SIZE)
    });
    drain_node(&mut site, 9);
    assert_eq!(site.get_entry(5, 9).unwrap().state, MemberState::Drained);
}

#[test]
fn isolated_member_returns_and_removes_no_node_from_other_tables() {
    for (router_count, is_publisher) in [(1, false), (1, true), (0, false), (0, true)] {
        let mut site = start_site(SITE_SIZE, router_count);
        let isolated = if is_publisher {
            find_publisher(&site)
        } else {
            5
        };
        let links = (0..=SITE_SIZE).flat_map(|index| [(isolated, index), (index, isolated)]);
        site.cut_links.extend(links);
        let keeps_nodes =
            |site: &VirtualSite| site.members[9].table().nodes().len() >= SITE_SIZE - 1;
        site.run_while_asserting(4 * SECOND, keeps_nodes);
        site.cut_links.clear();
        site.run_while_asserting(2 * SECOND, keeps_nodes);
        assert!(has_converged(&site), "member {isolated} was isolated");
    }
}

#[test]
fn nodes_notify_each_other_once_the_last_router_has_stopped() {
    let mut site = start_site(SITE_SIZE, 1);
    site.stopped.insert(SITE_SIZE);
    site.start_member(7, Role::Node(ServerId(7)));
    site.run_while_asserting(SECOND, |_| true);
    site.members[5].set_state(MemberState::Cordoned);
    site.run_until(TICK / 20, has_converged);
}

#[test]
fn nodes_publish_once_the_last_router_has_stopped() {
    let mut site = start_site(SITE_SIZE, 1);
    site.stopped.insert(SITE_SIZE);
    site.start_member(7, Role::Node(ServerId(7)));
    site.run_while_asserting(SECOND, |_| true);
    assert_eq!(list_publishing_nodes(&site).len(), 3);
    site.members[5].set_state(MemberState::Cordoned);
    site.run_until(TICK + TICK / 20, has_converged);
}

#[test]
fn widened_announcement_is_acknowledged_by_every_node() {
    let mut site = start_site(SITE_SIZE, 1);
    site.members[5].set_state(MemberState::Draining);
    site.run_while_asserting(TICK / 20, |site| {
        !site.members[5].is_state_applied_by_nodes()
    });
    site.members[5].widen_announcement();
    site.run_until(TICK / 20, |site| {
        site.members[5].count_serving_acknowledgers() == SITE_SIZE - 1
    });
}

#[test]
fn duplicate_server_id_is_refused_in_a_large_site() {
    for router_count in [1, 0] {
        let mut site = start_site(SITE_SIZE, router_count);
        site.start_member(SITE_SIZE + router_count, Role::Node(ServerId(5)));
        site.run_while_asserting(SECOND, |site| {
            site.members[SITE_SIZE + router_count].join_status() != JoinStatus::Joined
        });
        assert_ne!(
            site.members[SITE_SIZE + router_count].join_status(),
            JoinStatus::Joining
        );
    }
}

/// Runs one tick, and counts the MTU probes that member `index` receives.
fn count_probes_in_tick(site: &mut VirtualSite, index: usize) -> usize {
    let count_in_step = |_| {
        site.run_step();
        (site
            .in_flight
            .iter()
            .filter(|it| it.0 == index && it.1.len() > 1400))
        .count()
    };
    (0..TICK.as_millis()).map(count_in_step).sum()
}

#[test]
fn links_are_probed_in_turns_and_not_again_after_an_outage() {
    let mut site = start_site(SITE_SIZE, 1);
    let router = SITE_SIZE + 1;
    site.start_member(router, Role::Router);
    site.run_while_asserting(TICK / 10, |_| true);
    let counts: Vec<_> = (0..10)
        .map(|_| count_probes_in_tick(&mut site, router))
        .collect();
    assert!(
        counts.iter().sum::<usize>() > SITE_SIZE * 3 / 4,
        "{counts:?}"
    );
    assert!(
        counts.iter().all(|&count| count < SITE_SIZE / 2),
        "{counts:?}"
    );
    site.pause_member(router, 3 * SECOND);
    let count: usize = (0..20)
        .map(|_| count_probes_in_tick(&mut site, router))
        .sum();
    // A member list fills a few datagrams too.
    assert!(count < SITE_SIZE / 4, "{count}");
}
