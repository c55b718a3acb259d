//! Links that stop working, or become narrower, after they have formed.

use std::time::Duration;

use quic_handoff_routing::MemberState;
use quic_handoff_types::ServerId;

use crate::deaths::{SECOND, get_incarnation, restart_node, wait_for_results};
use crate::virtual_site::VirtualSite;

fn get_relay(site: &VirtualSite, observer: usize, node: u16) -> Option<u16> {
    let relay = site.members[observer].table().get_relay(ServerId(node));
    relay.map(|relay| relay.endpoint.site_address.port())
}

#[test]
fn relay_of_a_cut_link_reaches_both_ends_and_is_replaced_when_it_stops() {
    let mut site = VirtualSite::start(5, 1, Duration::ZERO);
    site.stopped.insert(5);
    site.cut_link(0, 4);
    site.cut_link(1, 4);
    site.run_for(SECOND);
    let relay = get_relay(&site, 0, 4).unwrap();
    assert!([2, 3].contains(&relay));
    site.run_while_asserting(SECOND, |site| get_relay(site, 0, 4) == Some(relay));
    site.stopped.insert(relay.into());
    site.run_until(SECOND / 2, |site| get_relay(site, 0, 4) == Some(5 - relay));
    site.cut_links.clear();
    site.run_until(2 * SECOND, |site| get_relay(site, 0, 4).is_none());
}

#[test]
fn node_that_reaches_both_ends_is_known_while_a_router_is_the_relay() {
    let mut site = VirtualSite::start(5, 1, Duration::ZERO);
    (0..4).for_each(|node| site.cut_link(node, 4));
    site.run_for(SECOND);
    let get_node_id = |site: &VirtualSite| site.members[0].table().get_relay(ServerId(4))?.node_id;
    assert_eq!(
        (get_relay(&site, 0, 4), get_node_id(&site)),
        (Some(5), None)
    );
    site.cut_links.clear();
    (0..3).for_each(|node| site.cut_link(node, 4));
    site.run_for(2 * SECOND);
    assert_eq!(get_relay(&site, 0, 4), Some(5));
    assert_eq!(get_node_id(&site), Some(ServerId(3)));
}

/// After each restart, node 0 hears node 1 before the router does.
#[test]
fn two_quick_restarts_of_a_node_are_no_cut_link() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    let is_independent = |site: &VirtualSite| site.members[0].find_dependent_link().is_none();
    for downtime_ms in (250..500).step_by(10) {
        site.run_while_asserting(SECOND, is_independent);
        for _ in 0..2 {
            site.members[1].set_state(MemberState::Drained);
            site.run_while_asserting(SECOND / 100, is_independent);
            site.stopped.insert(1);
            site.run_while_asserting(Duration::from_millis(downtime_ms), is_independent);
            site.cut_link(1, 2);
            restart_node(&mut site, 1);
            site.run_while_asserting(SECOND / 20, is_independent);
            site.cut_links.clear();
            site.run_until(SECOND, |site| {
                let endpoint = site.members[1].local().endpoint;
                site.get_entry(2, 1)
                    .is_some_and(|it| it.endpoint == endpoint)
            });
        }
    }
    site.cut_link(1, 2);
    site.run_until(SECOND, |site| !is_independent(site));
}

#[test]
fn query_crosses_a_cut_link_between_the_only_survivors() {
    for links in [&[(0, 1)][..], &[(1, 0)], &[(0, 1), (1, 0)]] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        site.cut_links.extend(links);
        site.run_for(2 * SECOND);
        let dead = restart_node(&mut site, 2);
        site.members[2].become_reporter();
        site.run_until(SECOND, |site| site.members[3].deaths().is_proven_dead(dead));
        site.stopped.insert(2);
        wait_for_results(&mut site, dead, SECOND);
        assert_eq!(site.members[0].count_silent_nodes(), 0);
    }
}

#[test]
fn isolated_node_declares_no_death() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    (1..4).for_each(|index| site.cut_link(0, index));
    site.run_for(2 * SECOND);
    let error = site.members[0]
        .declare_dead(site.now, ServerId(2), false)
        .unwrap_err();
    assert!(
        error.contains("receives no heartbeat from any router"),
        "{error}"
    );
    site.cut_links.clear();
    site.run_for(2 * SECOND);
    assert!(
        !site.members[1]
            .deaths()
            .is_proven_dead(get_incarnation(&site, 2))
    );
}

#[test]
fn decrease_of_the_mtu_is_detected() {
    for (node_count, timeout_ms) in [(2, 605), (8, 605), (20, 805)] {
        let mut site = VirtualSite::start(node_count, 1, Duration::ZERO);
        site.run_for(5 * SECOND);
        site.max_datagram_length = 1410 - 48;
        site.run_until(Duration::from_millis(timeout_ms), |site| {
            (site.members.iter()).all(|member| member.table().mtu_limit() == Some(1400))
        });
    }
}

#[test]
fn pause_or_cut_link_lowers_no_mtu() {
    let mut site = VirtualSite::start(20, 1, Duration::ZERO);
    site.run_for(5 * SECOND);
    (2..10).for_each(|index| site.cut_link(1, index));
    site.pause_member(0, 3 * SECOND);
    site.run_while_asserting(5 * SECOND, |site| {
        (site.members.iter()).all(|member| member.table().mtu_limit().is_none())
    });
}

#[test]
fn smaller_side_of_a_partition_declares_no_death_in_a_site_without_routers() {
    for (node_count, minority_count) in [(3, 1), (5, 2)] {
        let mut site = VirtualSite::start(node_count, 0, Duration::ZERO);
        for index in 0..minority_count {
            (minority_count..node_count).for_each(|other| site.cut_link(index, other));
        }
        site.run_for(3 * SECOND);
        let last = node_count - 1;
        let result = site.members[0].declare_dead(site.now, ServerId(last as u16), false);
        assert!(result.is_err(), "{node_count} nodes: {result:?}");
        let result = site.members[last].declare_dead(site.now, ServerId(0), false);
        assert_eq!(result, Ok(vec![get_incarnation(&site, 0)]));
    }
}

#[test]
fn half_of_a_site_without_routers_accepts_only_a_forced_declaration() {
    for node_count in [2, 4] {
        let mut site = VirtualSite::start(node_count, 0, Duration::ZERO);
        site.run_for(2 * SECOND);
        site.partition(&Vec::from_iter(0..node_count / 2));
        site.run_for(3 * SECOND);
        let (last, now) = (node_count - 1, site.now);
        assert!(
            site.members[0]
                .declare_dead(now, ServerId(last as u16), false)
                .is_err()
        );
        let result = site.members[0].declare_dead(now, ServerId(last as u16), true);
        assert_eq!(result, Ok(vec![get_incarnation(&site, last)]));
    }
}

#[test]
fn last_node_gets_the_results_of_all_others_only_after_forced_declarations() {
    let mut site = VirtualSite::start(3, 0, Duration::ZERO);
    let dead = [1, 2].map(|index| get_incarnation(&site, index));
    site.stopped.extend([1, 2]);
    for is_forced in [false, true] {
        for server_id in [1, 2].map(ServerId) {
            site.run_for(2 * SECOND);
            let result = site.members[0].declare_dead(site.now, server_id, is_forced);
            assert_eq!(result.is_ok(), is_forced, "{result:?}");
        }
        site.run_for(SECOND);
        let has_results = dead.map(|it| site.members[0].deaths().has_query_result(it));
        assert_eq!(has_results, [is_forced; 2]);
    }
}
