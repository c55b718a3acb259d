use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_membership::JoinStatus;
use quic_handoff_routing::{Channel, MemberState, RecordKind, Role, SiteSender};
use quic_handoff_types::{Ecn, ServerId};

use crate::virtual_site::{VirtualSite, get_address};
use crate::{create_random, create_site_keyring, create_worker_id};

const SECOND: Duration = Duration::from_secs(1);

fn is_complete(site: &VirtualSite, node_count: usize) -> bool {
    site.members.iter().all(|member| {
        let nodes = member.table().nodes();
        nodes.len() == node_count && nodes.iter().all(|node| node.is_reachable)
    })
}

fn assert_bounded_heartbeat_rate(node_count: usize) {
    let mut site = VirtualSite::start(node_count, 2, Duration::ZERO);
    site.run_while_asserting(10 * SECOND, |_| true);
    let before = site.members[1].counters();
    site.run_while_asserting(10 * SECOND, |site| {
        site.members[1].table().nodes().len() == node_count
    });
    let after = site.members[1].counters();
    let datagram_rate = (after.sent_datagrams - before.sent_datagrams) / 10;
    let byte_rate = (after.sent_bytes - before.sent_bytes) / 10;
    println!("{node_count} nodes: {datagram_rate} datagrams/s, {byte_rate} bytes/s");
    assert!(datagram_rate <= 110);
    assert!(is_complete(&site, node_count));
}

#[test]
fn heartbeat_rate_of_a_node_is_bounded_at_4_and_40_nodes() {
    assert_bounded_heartbeat_rate(4);
    assert_bounded_heartbeat_rate(40);
}

#[test]
#[ignore = "needs a release build to be quick"]
fn heartbeat_rate_of_a_node_is_bounded_at_400_nodes() {
    assert_bounded_heartbeat_rate(400);
}

#[test]
fn every_member_removes_a_dead_node_within_a_second() {
    for (node_count, router_count) in [(4, 1), (60, 1), (60, 0)] {
        let mut site = VirtualSite::start(node_count, router_count, Duration::ZERO);
        site.run_while_asserting(SECOND, |_| true);
        site.stopped.insert(2);
        site.run_until(SECOND, |site| {
            (0..site.members.len())
                .all(|observer| observer == 2 || site.get_entry(observer, 2).is_none())
        });
    }
}

#[test]
fn loss_of_5_percent_removes_no_node() {
    let mut site = VirtualSite::start(20, 2, Duration::ZERO);
    site.loss_rate = 0.05;
    site.run_while_asserting(60 * SECOND, |site| is_complete(site, 20));
}

#[test]
fn pause_of_the_whole_machine_removes_no_node() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    site.stopped.extend(0..5);
    site.run_while_asserting(10 * SECOND, |_| true);
    site.stopped.clear();
    site.run_while_asserting(SECOND, |site| is_complete(site, 4));
}

#[test]
fn router_removes_no_node_after_its_own_pause() {
    for pause_ms in [650, 1_000, 5_000, 60_000] {
        let mut site = VirtualSite::start(4, 1, Duration::ZERO);
        site.run_while_asserting(SECOND, |_| true);
        site.pause_member(4, Duration::from_millis(pause_ms));
        site.run_while_asserting(SECOND, |site| site.members[4].table().nodes().len() == 4);
    }
}

#[test]
fn router_removes_a_node_whose_link_was_cut_during_its_pause() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    site.cut_links.insert((4, 2));
    site.pause_member(4, SECOND);
    site.run_until(Duration::from_millis(105), |site| {
        site.get_entry(4, 2).is_none()
    });
    assert_eq!(site.members[4].table().nodes().len(), 3);
}

#[test]
fn repeated_pauses_do_not_keep_a_node_that_cannot_hear_the_router() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    site.cut_links.insert((4, 2));
    for _ in 0..2 {
        site.pause_member(4, SECOND);
        site.run_step();
    }
    assert!(site.get_entry(4, 2).is_none());
}

#[test]
fn nodes_avoid_a_dead_router_within_300_ms_but_keep_the_last_one() {
    let mut site = VirtualSite::start(3, 2, Duration::ZERO);
    site.stopped.insert(3);
    let remaining = [site.members[4].local().endpoint];
    site.run_until(Duration::from_millis(305), |site| {
        site.members[..3]
            .iter()
            .all(|member| member.table().routers() == remaining)
    });
    site.stopped.insert(4);
    site.run_while_asserting(3 * SECOND, |site| {
        !site.members[0].table().routers().is_empty()
    });
}

#[test]
fn router_acknowledges_a_state_only_after_the_routing_lag() {
    let lag = Duration::from_millis(500);
    let mut site = VirtualSite::start(3, 1, lag);
    site.run_while_asserting(SECOND, |_| true);
    site.members[1].set_state(MemberState::Drained);
    let elapsed = site.run_until(SECOND, |site| site.members[1].is_state_applied_by_routers());
    assert!(
        (lag..lag + Duration::from_millis(10)).contains(&elapsed),
        "{elapsed:?}"
    );
    assert_eq!(site.get_entry(3, 1).unwrap().state, MemberState::Drained);
}

#[test]
fn nodes_that_start_draining_together_see_each_other_despite_loss() {
    let mut site = VirtualSite::start(30, 0, Duration::ZERO);
    site.loss_rate = 0.1;
    for index in [5, 20] {
        site.members[index].set_state(MemberState::Draining);
    }
    site.run_until(SECOND, |site| site.members[5].is_state_applied_by_nodes());
    assert_eq!(site.get_entry(5, 20).unwrap().state, MemberState::Draining);
    assert!(
        (0..30).all(|observer| site.get_entry(observer, 5).unwrap().state == MemberState::Draining)
    );
}

#[test]
fn restarted_member_rejoins_even_if_it_is_the_only_seed() {
    for (index, downtime) in [(0, 0), (0, 20), (2, 0), (2, 20), (20, 0), (20, 20)] {
        let mut site = VirtualSite::start(20, 1, Duration::ZERO);
        site.stopped.insert(index);
        site.run_while_asserting(downtime * SECOND, |_| true);
        site.start_member(index, site.members[index].local().role);
        let endpoint = site.members[index].local().endpoint;
        site.run_until(SECOND, |site| {
            let mut others = site
                .members
                .iter()
                .filter(|member| member.local().endpoint != endpoint);
            is_complete(site, 20)
                && others.all(|member| member.members().any(|info| info.endpoint == endpoint))
        });
    }
}

#[test]
fn duplicate_server_id_is_refused_and_never_enters_a_table() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.start_member(4, Role::Node(ServerId(2)));
    site.run_while_asserting(2 * SECOND, |site| {
        (0..4).all(|observer| {
            site.get_entry(observer, 2).unwrap().endpoint.site_address == get_address(2)
        })
    });
    assert_eq!(
        site.members[4].join_status(),
        JoinStatus::Duplicate {
            site_address: get_address(2)
        }
    );
}

#[test]
fn server_id_of_a_dead_node_can_move_to_another_address() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.stopped.insert(2);
    site.start_member(4, Role::Node(ServerId(2)));
    site.run_until(SECOND, |site| {
        site.get_entry(3, 2)
            .is_some_and(|node| node.endpoint.site_address == get_address(4))
    });
}

#[test]
fn node_behind_a_cut_link_stays_in_the_table_as_unreachable() {
    for links in [&[(1, 2)][..], &[(2, 1)], &[(1, 2), (2, 1)]] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        site.cut_links.extend(links);
        site.run_while_asserting(5 * SECOND, |site| {
            site.get_entry(1, 2).is_some() && site.get_entry(2, 1).is_some()
        });
        assert!(
            !site.get_entry(1, 2).unwrap().is_reachable
                && !site.get_entry(2, 1).unwrap().is_reachable
        );
        site.cut_links.clear();
        site.run_until(2 * SECOND, |site| is_complete(site, 3));
    }
}

#[test]
fn restarted_node_learns_of_a_node_behind_a_cut_link_within_one_tick() {
    for links in [&[(1, 2)][..], &[(2, 1)], &[(1, 2), (2, 1)]] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        site.cut_links.extend(links);
        site.start_member(1, Role::Node(ServerId(1)));
        site.run_until(Duration::from_millis(120), |site| {
            site.get_entry(1, 2).is_some()
        });
        site.run_while_asserting(5 * SECOND, |site| site.get_entry(1, 2).is_some());
    }
}

#[test]
fn router_removes_a_node_that_it_hears_but_cannot_reach() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.cut_links.insert((3, 1));
    site.run_until(SECOND, |site| site.get_entry(3, 1).is_none());
}

#[test]
fn partitioned_site_merges_again() {
    let mut site = VirtualSite::start(20, 0, Duration::ZERO);
    site.cut_links.extend(
        (0..10).flat_map(|left| (10..20).flat_map(move |right| [(left, right), (right, left)])),
    );
    site.run_until(3 * SECOND, |site| is_complete(site, 10));
    site.run_while_asserting(30 * SECOND, |_| true);
    site.cut_links.clear();
    site.run_until(2 * SECOND, |site| is_complete(site, 20));
}

/// Where member `index` sends a client's packet for node 0.
fn find_next_hop(site: &VirtualSite, index: usize) -> Option<SocketAddr> {
    let keyring = create_site_keyring(0, &[]);
    let mut sender = SiteSender::new(keyring, 1500, &mut create_random(1));
    let kind = RecordKind::Client {
        client_address: get_address(999),
        ecn: Ecn::NotEct,
        held_for: Duration::ZERO,
        hop_count: 0,
        is_routed: true,
        tag: None,
        ingress: None,
    };
    let (table, worker) = (site.members[index].table(), create_worker_id(0, 0));
    sender.push_to_worker(table, worker, Channel::Tunnel, kind, b"packet");
    let mut next_hop = None;
    sender.flush(site.now, |gso_batch| next_hop = Some(gso_batch.address));
    next_hop
}

#[test]
fn resumed_router_sends_directly_although_it_knows_a_dead_router() {
    let mut site = VirtualSite::start(4, 2, Duration::ZERO);
    site.stopped.insert(5);
    site.run_while_asserting(5 * SECOND, |_| true);
    let expected = find_next_hop(&site, 4);
    site.pause_member(4, SECOND);
    for _ in 0..300 {
        site.run_step();
        assert_eq!(find_next_hop(&site, 4), expected);
    }
}

#[test]
fn heartbeats_do_not_grow_with_nodes_times_routers() {
    let mut site = VirtualSite::start(60, 40, Duration::ZERO);
    site.run_while_asserting(3 * SECOND, |_| true);
    let count_sent = |site: &VirtualSite| -> u64 {
        (site
            .members
            .iter()
            .map(|member| member.counters().sent_datagrams))
        .sum()
    };
    let before = count_sent(&site);
    site.run_while_asserting(5 * SECOND, |site| {
        site.members[0].table().routers().len() == 40
    });
    let rate = (count_sent(&site) - before) / 5;
    println!("{rate} datagrams/s");
    // Each pair with a router at every tick would be 63,600.
    assert!(rate <= 100 * 200, "{rate}");
}

#[test]
fn site_with_many_routers_notices_a_dead_router_and_a_dead_node() {
    let mut site = VirtualSite::start(60, 40, Duration::ZERO);
    site.run_while_asserting(3 * SECOND, |_| true);
    site.stopped.insert(70);
    site.run_until(Duration::from_millis(505), |site| {
        (site.members[..60].iter()).all(|member| member.table().routers().len() == 39)
    });
    site.stopped.insert(2);
    site.run_until(SECOND, |site| {
        (60..100).all(|router| router == 70 || site.get_entry(router, 2).is_none())
    });
}

#[test]
fn paused_nodes_delay_few_announcements_of_a_large_site() {
    let mut site = VirtualSite::start(60, 1, Duration::ZERO);
    site.run_while_asserting(SECOND, |_| true);
    site.stopped.insert(59);
    for member in &mut site.members[..20] {
        member.set_state(MemberState::Drained);
    }
    site.run_until(Duration::from_millis(5), |site| {
        site.members[0].count_serving_acknowledgers() == 39
    });
    site.run_while_asserting(Duration::from_millis(300), |_| true);
    assert!(!site.members[0].is_state_applied_by_nodes());
    // Only the paused node's four ring neighbours still wait for it.
    let waiting = site.members[..20]
        .iter()
        .filter(|member| !member.is_state_delivered_to_nodes());
    assert!(waiting.count() <= 4);
}

#[test]
fn narrow_link_lowers_the_mtu_of_both_ends_until_it_is_repaired() {
    let mut site = VirtualSite::start(2, 0, Duration::ZERO);
    let has_limit = |site: &VirtualSite, limit| {
        (site.members.iter()).all(|member| member.table().mtu_limit() == limit)
    };
    site.run_while_asserting(Duration::from_secs(1), |site| has_limit(site, None));
    site.max_datagram_length = 1410 - 48;
    site.start_member(2, Role::Router);
    site.run_until(Duration::from_millis(700), |site| {
        has_limit(site, Some(1400))
    });
    site.run_while_asserting(Duration::from_secs(30), |site| has_limit(site, Some(1400)));
    site.max_datagram_length = usize::MAX;
    site.run_until(Duration::from_secs(11), |site| has_limit(site, None));
}

#[test]
fn cut_links_and_loss_cause_no_storm_of_heartbeats() {
    let mut site = VirtualSite::start(100, 40, Duration::ZERO);
    site.cut_links
        .extend((0..100).map(|index| (index, (index + 7) % 100)));
    site.loss_rate = 0.01;
    site.run_while_asserting(5 * SECOND, |_| true);
    let before = site.members[1].counters().sent_datagrams;
    site.run_while_asserting(3 * SECOND, |_| true);
    let rate = (site.members[1].counters().sent_datagrams - before) / 3;
    println!("{rate} datagrams/s with cut links");
    assert!(rate <= 1000, "{rate}");
}
