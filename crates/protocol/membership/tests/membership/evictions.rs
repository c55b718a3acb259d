//! Evictions after `site.eviction_timeout`, and the leases that end before them.

use std::time::Duration;

use quic_handoff_membership::{EvictionConfig, RegistryConfig, Storage};
use quic_handoff_routing::{Incarnation, MemberState};
use quic_handoff_types::mutation::{Mutation, set_active_mutation};
use rand::RngExt;

use crate::create_random;
use crate::deaths::{SECOND, get_incarnation, restart_node, wait_for_results};
use crate::registry::{find_leader, has_converged, list_voters, start_site};
use crate::virtual_site::VirtualSite;

const TIMEOUT: Duration = Duration::from_secs(2);

fn start_evicting_site(node_count: usize, router_count: usize) -> VirtualSite {
    let mut site = start_site(node_count, router_count);
    site.set_eviction_timeout(TIMEOUT);
    site.run_for(2 * SECOND);
    site
}

fn is_evicted(site: &VirtualSite, process: Incarnation) -> bool {
    (site.members.iter()).any(|member| member.deaths().is_proven_dead(process))
}

fn has_lease(site: &VirtualSite, index: usize) -> bool {
    site.now < site.members[index].registry().get_lease().end
}

/// Whether no evicted node still has its lease.
fn are_leases_safe(site: &VirtualSite) -> bool {
    (0..site.members.len())
        .all(|it| !has_lease(site, it) || !is_evicted(site, get_incarnation(site, it)))
}

#[test]
fn any_silent_node_is_evicted_after_the_timeout_and_learns_of_that() {
    for (node_count, index) in [2, 4]
        .into_iter()
        .flat_map(|n| (0..n).map(move |it| (n, it)))
    {
        let mut site = start_evicting_site(node_count, 1);
        let dead = get_incarnation(&site, index);
        site.stopped.insert(index);
        site.run_while_asserting(TIMEOUT - SECOND / 5, |site| !is_evicted(site, dead));
        wait_for_results(&mut site, dead, 2 * SECOND);
        assert!(!has_lease(&site, index));
        site.stopped.clear();
        site.run_until(SECOND / 2, |site| site.members[index].is_declared_dead());
    }
}

#[test]
fn default_timeout_outlasts_twice_the_idle_timeout() {
    let mut site = start_site(3, 0);
    let dead = get_incarnation(&site, 2);
    site.stopped.insert(2);
    site.run_while_asserting(120 * SECOND, |site| !is_evicted(site, dead));
    wait_for_results(&mut site, dead, 12 * SECOND);
}

#[test]
fn timeout_of_a_router_applies_to_the_nodes() {
    let mut site = start_site(3, 0);
    site.eviction_timeout = Some(TIMEOUT);
    site.start_member(3, quic_handoff_routing::Role::Router);
    site.run_for(2 * SECOND);
    let dead = get_incarnation(&site, 2);
    site.stopped.insert(2);
    wait_for_results(&mut site, dead, 2 * TIMEOUT);
}

/// Four of nine nodes are cut off together, and the others have the quorum.
fn partition_over_a_third() -> (VirtualSite, Vec<usize>) {
    let mut site = start_evicting_site(9, 0);
    let voters = list_voters(&site, 0);
    let side = Vec::from_iter((0..9).filter(|index| !voters.contains(index)));
    site.partition(&side);
    (site, side)
}

#[test]
fn over_a_third_of_the_nodes_keep_their_leases_and_are_not_evicted() {
    let (mut site, side) = partition_over_a_third();
    site.run_while_asserting(5 * TIMEOUT, |site| {
        (0..9).all(|it| has_lease(site, it) && !is_evicted(site, get_incarnation(site, it)))
    });
    // The last one's lease from the others must end first.
    site.cut_links.clear();
    site.partition(&side[..1]);
    site.run_while_asserting(3 * TIMEOUT, are_leases_safe);
    assert!(is_evicted(&site, get_incarnation(&site, side[0])));
}

#[test]
fn eviction_beside_over_a_third_of_silent_nodes_overlaps_a_lease() {
    set_active_mutation(Some(Mutation::EvictDuringOutage));
    let (mut site, _) = partition_over_a_third();
    site.run_until(2 * TIMEOUT, |site| !are_leases_safe(site));
}

#[test]
fn nodes_keep_their_leases_without_a_quorum() {
    for (node_count, stopped_count) in [(2, 1), (5, 3), (12, 5)] {
        let mut site = start_evicting_site(node_count, 0);
        (site.stopped).extend(list_voters(&site, 0).into_iter().take(stopped_count));
        site.run_while_asserting(5 * TIMEOUT, |site| {
            (0..node_count).all(|index| site.stopped.contains(&index) || has_lease(site, index))
        });
    }
}

#[test]
fn pause_of_the_leader_or_of_the_whole_site_evicts_no_other_node() {
    let mut site = start_evicting_site(4, 1);
    site.now += 10 * TIMEOUT;
    site.run_for(2 * TIMEOUT);
    let leader = find_leader(&site, 0).unwrap();
    site.pause_member(leader, TIMEOUT - SECOND / 2);
    site.run_for(2 * TIMEOUT);
    assert!(
        (0..4).all(|it| has_lease(&site, it) && !is_evicted(&site, get_incarnation(&site, it)))
    );
}

#[test]
fn drained_nodes_that_have_stopped_do_not_count_as_silent() {
    let mut site = start_evicting_site(9, 0);
    (0..4).for_each(|index| site.members[index].set_state(MemberState::Drained));
    site.run_for(SECOND);
    site.stopped.extend(0..5);
    let dead = get_incarnation(&site, 4);
    wait_for_results(&mut site, dead, 2 * TIMEOUT);
}

/// Kills, pauses, cuts off and erases members at random. Evicted nodes restart, as under a supervisor.
#[test]
fn no_node_is_evicted_during_its_lease_under_random_faults() {
    let seed_count = std::env::var("REGISTRY_SEED_COUNT").map_or(12, |it| it.parse().unwrap());
    for seed in 0..seed_count {
        let (mut random, node_count) = (create_random(seed), 3 + seed as usize % 6);
        let mut site = start_evicting_site(node_count, 0);
        (site.loss_rate, site.seed_count) = ([0.0, 0.05][seed as usize / 6 % 2], node_count);
        for _ in 0..25 {
            let index = random.random_range(0..node_count);
            match random.random_range(0..8) {
                0 => _ = restart_node(&mut site, index),
                1 if has_converged(&site) => {
                    site.disks.insert(index, Storage::Lost);
                    restart_node(&mut site, index);
                }
                2 => _ = site.stopped.insert(index),
                3 => site.partition(&Vec::from_iter((0..node_count).filter(|_| random.random()))),
                4 => {
                    _ = site
                        .cut_links
                        .insert((index, random.random_range(0..node_count)))
                }
                _ => (site.cut_links, site.stopped) = Default::default(),
            }
            for _ in 0..random.random_range(1..3_000) {
                site.run_step();
                assert!(are_leases_safe(&site), "seed {seed}");
                restart_evicted_nodes(&mut site);
            }
        }
        (site.cut_links, site.stopped) = Default::default();
        for _ in 0..10 {
            site.run_for(SECOND);
            restart_evicted_nodes(&mut site);
        }
        println!("seed {seed}");
        site.run_until(5 * SECOND, has_converged);
    }
}

fn restart_evicted_nodes(site: &mut VirtualSite) {
    for index in 0..site.members.len() {
        if site.members[index].is_declared_dead() && !site.stopped.contains(&index) {
            restart_node(site, index);
        }
    }
}

#[test]
fn drained_node_is_evicted_only_while_it_may_hold_groups() {
    for may_hold_groups in [false, true] {
        let mut site = start_evicting_site(4, 0);
        site.members[3]
            .registry_mut()
            .set_may_hold_groups(site.now, may_hold_groups);
        site.members[3].set_state(MemberState::Drained);
        site.run_for(SECOND);
        site.partition(&[3]);
        site.run_for(3 * TIMEOUT);
        assert_eq!(
            is_evicted(&site, get_incarnation(&site, 3)),
            may_hold_groups
        );
    }
}

#[test]
fn node_without_groups_is_not_evicted_if_it_pauses_right_after_its_drain() {
    let mut site = start_evicting_site(4, 0);
    restart_node(&mut site, 3);
    site.members[3].configure_registry(RegistryConfig {
        eviction: EvictionConfig {
            timeout: Some(TIMEOUT),
            ..EvictionConfig::default()
        },
        ..RegistryConfig::default()
    });
    site.run_until(5 * SECOND, has_converged);
    site.members[3].set_state(MemberState::Drained);
    site.run_until(SECOND, |site| site.members[3].is_state_applied_by_nodes());
    site.stopped.insert(3);
    let process = get_incarnation(&site, 3);
    site.run_while_asserting(3 * TIMEOUT, |site| !is_evicted(site, process));
}

#[test]
fn node_with_groups_is_not_evicted_if_it_pauses_right_after_it_has_left_their_directory() {
    let mut site = start_evicting_site(4, 0);
    (site.members[3].registry_mut()).set_may_hold_groups(site.now, true);
    site.members[3].set_state(MemberState::Drained);
    site.run_for(SECOND);
    (site.members[3].registry_mut()).set_may_hold_groups(site.now, false);
    site.run_step();
    site.stopped.insert(3);
    let process = get_incarnation(&site, 3);
    site.run_while_asserting(3 * TIMEOUT, |site| !is_evicted(site, process));
}
