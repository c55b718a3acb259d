//! What a site still knows about silent and dead processes after its members have restarted.

use std::time::Duration;

use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::ServerId;

use crate::deaths::{SECOND, count_results, get_incarnation, restart_node, wait_for_results};
use crate::virtual_site::{VirtualSite, get_address};

fn restart_in_turn(site: &mut VirtualSite, indexes: &[usize]) {
    for &index in indexes {
        site.members[index].set_state(MemberState::Drained);
        site.run_for(SECOND / 50);
        site.start_member(index, site.members[index].local().role);
        site.run_for(SECOND);
    }
}

#[test]
fn paused_node_blocks_the_result_after_every_other_member_has_crashed_in_turn() {
    for delay in [Duration::ZERO, SECOND] {
        let mut site = VirtualSite::start(2, 1, Duration::ZERO);
        site.stopped.insert(1);
        site.run_for(delay);
        site.start_member(2, Role::Router);
        site.run_for(SECOND);
        let dead = restart_node(&mut site, 0);
        site.run_while_asserting(3 * SECOND, |site| count_results(site, dead).0 == 0);
        site.stopped.clear();
        wait_for_results(&mut site, dead, 2 * SECOND);
    }
}

#[test]
fn paused_node_blocks_the_result_if_every_other_member_crashes_before_it_is_suspect() {
    for interval_ms in [6, 20, 100, 300] {
        let mut site = VirtualSite::start(2, 1, Duration::ZERO);
        site.stopped.insert(1);
        site.start_member(2, Role::Router);
        site.run_for(Duration::from_millis(interval_ms));
        let dead = restart_node(&mut site, 0);
        site.run_while_asserting(3 * SECOND, |site| count_results(site, dead).0 == 0);
        site.stopped.clear();
        wait_for_results(&mut site, dead, 2 * SECOND);
    }
}

#[test]
fn result_outlives_a_rolling_restart_and_expires_on_time() {
    let mut site = VirtualSite::start(3, 0, Duration::ZERO);
    let dead = restart_node(&mut site, 1);
    wait_for_results(&mut site, dead, SECOND);
    site.run_for(60 * SECOND);
    restart_in_turn(&mut site, &[0, 1, 2, 0]);
    assert_eq!(count_results(&site, dead), (3, 3));
    let elapsed = site.run_until(540 * SECOND, |site| count_results(site, dead).0 == 0);
    assert!(elapsed > 530 * SECOND, "{elapsed:?}");
}

#[test]
fn declared_node_is_told_of_its_death_after_a_rolling_restart() {
    // The second delay outlasts the result.
    for delay in [SECOND, 610 * SECOND] {
        let mut site = VirtualSite::start(3, 0, Duration::ZERO);
        let dead = get_incarnation(&site, 2);
        site.stopped.insert(2);
        site.run_for(2 * SECOND);
        site.members[0]
            .declare_dead(site.now, ServerId(2), false)
            .unwrap();
        site.run_for(delay);
        restart_in_turn(&mut site, &[0, 1, 0]);
        assert_eq!(count_results(&site, dead).0 > 0, delay == SECOND);
        site.stopped.clear();
        site.run_until(2 * SECOND, |site| site.members[2].is_declared_dead());
    }
}

#[test]
fn process_that_was_replaced_from_another_address_can_be_declared_dead() {
    for declarer in [0, 4] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        let dead = get_incarnation(&site, 2);
        site.stopped.insert(2);
        site.run_for(2 * SECOND);
        site.start_member(4, Role::Node(ServerId(2)));
        site.run_for(SECOND);
        let declared = site.members[declarer].declare_dead(site.now, ServerId(2), false);
        assert_eq!(declared, Ok(vec![dead]));
        wait_for_results(&mut site, dead, SECOND);
        site.run_until(SECOND, |site| !site.members[4].local().is_traffic_disabled);
        assert!(
            site.members[declarer]
                .declare_dead(site.now, ServerId(2), false)
                .is_err()
        );
        assert!(!site.members[4].is_declared_dead());
    }
}

/// The new router has the first heartbeat of node 0, but not yet its member list.
#[test]
fn query_spares_a_paused_node_whose_last_peer_crashes_before_it_sends_its_member_list() {
    for interval_ms in 1..10 {
        let mut site = VirtualSite::start(2, 1, Duration::ZERO);
        site.stopped.insert(1);
        site.start_member(2, Role::Router);
        site.run_for(Duration::from_millis(interval_ms));
        let dead = restart_node(&mut site, 0);
        site.run_for(3 * SECOND);
        assert_eq!(
            count_results(&site, dead).0,
            0,
            "the survivor query ended without the paused node"
        );
        site.stopped.clear();
        wait_for_results(&mut site, dead, 2 * SECOND);
    }
}

/// Only the disk of node 0 tells this from a crash of a site's only node, whose clients must be reset.
#[test]
fn query_waits_for_a_paused_node_that_no_survivor_could_hear_of() {
    let mut site = VirtualSite::start(1, 1, Duration::ZERO);
    site.stopped.insert(1);
    site.start_member(2, Role::Node(ServerId(2)));
    site.run_for(SECOND);
    site.stopped = [2].into();
    let dead = restart_node(&mut site, 0);
    site.run_for(3 * SECOND);
    assert_eq!(
        count_results(&site, dead).0,
        0,
        "the survivor query ended without the paused node"
    );
}

#[test]
fn silent_router_is_remembered_after_a_rolling_restart() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    let is_remembered = |site: &VirtualSite| {
        (site.members[..2].iter()).any(|node| node.list_silent_routers().next().is_some())
    };
    site.stopped.insert(2);
    site.run_until(3 * SECOND, is_remembered);
    restart_in_turn(&mut site, &[0, 1]);
    assert!(is_remembered(&site), "no node remembers the silent router");
}

fn count_silent_routers(site: &VirtualSite) -> usize {
    let nodes = site.members[..2].iter();
    nodes.map(|node| node.list_silent_routers().count()).sum()
}

#[test]
fn router_that_pauses_as_a_rolling_restart_begins_is_remembered_until_it_returns() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    site.seed_count = 2;
    site.stopped.insert(2);
    restart_in_turn(&mut site, &[0, 1, 0, 1]);
    assert_eq!(count_silent_routers(&site), 2);
    site.stopped.clear();
    site.run_until(2 * SECOND, |site| count_silent_routers(site) == 0);
    site.members[2].set_state(MemberState::Draining);
    site.run_for(SECOND);
    site.stopped.insert(2);
    restart_in_turn(&mut site, &[0, 1]);
    assert_eq!(count_silent_routers(&site), 0);
}

#[test]
fn restarts_do_not_extend_the_hour_for_which_a_silent_router_is_remembered() {
    let mut site = VirtualSite::start(2, 1, Duration::ZERO);
    site.stopped.insert(2);
    site.run_for(60 * SECOND);
    restart_in_turn(&mut site, &[0, 1]);
    let mut elapsed = 62 * SECOND;
    // Each iteration skips the idle steps of one tick.
    while count_silent_routers(&site) > 0 {
        site.now += SECOND / 10;
        (0..2).for_each(|_| site.run_step());
        elapsed += SECOND / 10;
        assert!(elapsed < 3610 * SECOND);
    }
    assert!(elapsed > 3590 * SECOND, "{elapsed:?}");
}

#[test]
fn router_hashes_the_ids_of_a_paused_node_past_its_duplicate() {
    const ROUTER: usize = 3;
    const DUPLICATE: usize = 4;
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.stopped.insert(2);
    site.start_member(DUPLICATE, Role::Node(ServerId(2)));
    site.run_for(3 * SECOND);
    let get_issuer_address = |site: &VirtualSite| {
        let node = site.get_entry(ROUTER, 2)?;
        (node.state != MemberState::Drained).then_some(node.endpoint.site_address)
    };
    assert_eq!(get_issuer_address(&site), None);
    let table = site.members[0].table();
    assert!(table.is_traffic_disabled(table.get_node(ServerId(2)).unwrap()));
    site.stopped.clear();
    site.run_until(SECOND, |site| {
        get_issuer_address(site) == Some(get_address(2))
    });
}
