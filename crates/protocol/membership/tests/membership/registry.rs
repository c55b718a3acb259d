//! The registry's voters: their choice, their replacement, their disks, and the loss of their quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_membership::Storage;
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::ServerId;

use crate::deaths::{SECOND, get_incarnation, restart_node};
use crate::virtual_site::VirtualSite;

fn iter_running(site: &VirtualSite) -> impl Iterator<Item = usize> + Clone {
    (0..site.members.len()).filter(|index| !site.stopped.contains(index))
}

pub fn find_leader(site: &VirtualSite, observer: usize) -> Option<usize> {
    let address = site.members[observer].registry().get_leader(site.now)?;
    Some(address.port().into())
}

pub fn list_voters(site: &VirtualSite, observer: usize) -> BTreeSet<usize> {
    let addresses = site.members[observer].registry().iter_voters();
    addresses.map(|address| address.port().into()).collect()
}

/// Whether the running members have one copy, which lists each running node, and as many voters as possible.
pub fn has_converged(site: &VirtualSite) -> bool {
    let running = iter_running(site);
    let first = running.clone().next().unwrap();
    let registry = site.members[first].registry();
    let voters = list_voters(site, first);
    let is_current = |index: usize| {
        let member = &site.members[index];
        find_leader(site, index).is_some_and(|it| !site.stopped.contains(&it))
            && member.registry().get_copy_version() == registry.get_copy_version()
            && (member.local().role == Role::Router
                || registry.get_process(get_incarnation(site, index)).is_some())
    };
    voters.len() == running.clone().count().min(5)
        && voters.iter().all(|index| !site.stopped.contains(index))
        && running.clone().all(is_current)
}

pub fn start_site(node_count: usize, router_count: usize) -> VirtualSite {
    let mut site = VirtualSite::start(node_count, router_count, Duration::ZERO);
    site.run_until(3 * SECOND, has_converged);
    site
}

fn get_registry_id(site: &VirtualSite, index: usize) -> u64 {
    site.members[index].registry().get_copy_version().0
}

#[test]
fn site_of_three_zones_keeps_its_quorum_when_any_zone_loses_power() {
    for failed_zone in 0..3 {
        let mut site = start_site(1, 0);
        // The first zone has all five voters before the others start.
        let zones = [0, 0, 0, 0, 0, 1, 1, 2, 2];
        for (index, zone) in zones.into_iter().enumerate() {
            site.start_member_with(index, Role::Node(ServerId(index as u16)), |info| {
                info.location.zone = zone.to_string();
            });
            site.run_for(SECOND);
        }
        site.run_until(3 * SECOND, has_converged);
        let voters = list_voters(&site, 0);
        site.run_while_asserting(3 * SECOND, |site| list_voters(site, 0) == voters);
        (site.stopped).extend((0..zones.len()).filter(|&index| zones[index] == failed_zone));
        site.run_until(10 * SECOND, has_converged);
    }
}

#[test]
fn site_of_any_size_gets_up_to_five_voters_and_prefers_nodes() {
    for (node_count, router_count) in [(1, 0), (1, 1), (2, 0), (2, 1), (4, 3), (12, 2)] {
        let site = start_site(node_count, router_count);
        let voters = list_voters(&site, 0);
        assert_eq!(voters.range(..node_count).count(), node_count.min(5));
    }
}

#[test]
fn voters_are_replaced_after_each_loss_of_two() {
    let mut site = start_site(11, 0);
    let id = get_registry_id(&site, 0);
    for _ in 0..4 {
        let observer = iter_running(&site).next().unwrap();
        let leader = find_leader(&site, observer).unwrap();
        let other = list_voters(&site, observer)
            .into_iter()
            .find(|&it| it != leader);
        site.stopped.extend([leader, other.unwrap()]);
        site.run_until(6 * SECOND, has_converged);
    }
    assert_eq!(
        get_registry_id(&site, iter_running(&site).next().unwrap()),
        id
    );
}

#[test]
fn all_voters_can_drain_and_stop_at_once() {
    for node_count in [2, 3, 6, 12] {
        let mut site = start_site(node_count, 0);
        let voters = Vec::from_iter(list_voters(&site, 0).into_iter().take(node_count - 1));
        (voters.iter()).for_each(|&index| site.members[index].set_state(MemberState::Drained));
        let start_time = site.now;
        while !voters.iter().all(|index| site.stopped.contains(index)) {
            site.run_step();
            let may_stop = |index: &&usize| !site.members[**index].is_handing_over_vote(site.now);
            site.stopped
                .extend(Vec::from_iter(voters.iter().filter(may_stop)));
        }
        assert!(
            site.now - start_time < SECOND / 5,
            "{:?}",
            site.now - start_time
        );
        site.run_until(2 * SECOND, has_converged);
    }
}

#[test]
fn registry_survives_a_power_failure_of_every_member() {
    for node_count in [1, 2, 7] {
        let mut site = start_site(node_count, 0);
        let id = get_registry_id(&site, 0);
        site.run_for(SECOND);
        let earlier = Vec::from_iter((0..node_count).map(|index| restart_node(&mut site, index)));
        let is_dead = |site: &VirtualSite, incarnation| {
            (site.members[0].registry().get_process(incarnation)).is_some_and(|it| it.is_dead)
        };
        site.run_until(3 * SECOND, |site| {
            has_converged(site) && earlier.iter().all(|&it| is_dead(site, it))
        });
        assert_eq!(get_registry_id(&site, 0), id);
        assert!(site.members.iter().all(|it| it.count_silent_nodes() == 0));
    }
}

#[test]
fn voter_with_an_empty_lost_or_rolled_back_disk_catches_up() {
    let mut site = start_site(3, 0);
    let (id, old_disk) = (get_registry_id(&site, 0), site.disks[&2].clone());
    for storage in [
        Storage::Empty,
        Storage::Lost,
        old_disk,
        Storage::Unavailable,
    ] {
        site.disks.insert(2, storage);
        restart_node(&mut site, 2);
        site.run_for(3 * SECOND);
        // The quorum now needs its vote.
        site.stopped.insert(0);
        restart_node(&mut site, 1);
        site.run_until(6 * SECOND, has_converged);
        restart_node(&mut site, 0);
        site.run_until(3 * SECOND, has_converged);
    }
    assert_eq!(get_registry_id(&site, 0), id);
}

#[test]
fn voter_with_an_empty_disk_forms_no_quorum_before_it_has_caught_up() {
    let mut site = start_site(3, 0);
    site.stopped.insert(0);
    site.disks.remove(&2);
    restart_node(&mut site, 2);
    site.run_while_asserting(10 * SECOND, |site| find_leader(site, 2).is_none());
    site.stopped.clear();
    site.run_until(6 * SECOND, has_converged);
}

#[test]
fn site_replaces_a_registry_whose_majority_has_lost_its_disks_unless_a_node_is_silent() {
    let mut site = start_site(3, 0);
    site.stopped.insert(0);
    site.run_until(6 * SECOND, has_converged);
    site.disks.remove(&1);
    restart_node(&mut site, 1);
    site.run_for(3 * SECOND);
    site.run_while_asserting(10 * SECOND, |site| find_leader(site, 1).is_none());
    site.stopped.clear();
    site.run_until(8 * SECOND, has_converged);
}

#[test]
fn seed_with_a_lost_disk_creates_no_registry_while_it_is_cut_off() {
    let mut site = start_site(3, 0);
    site.partition(&[0]);
    site.disks.insert(0, Storage::Lost);
    restart_node(&mut site, 0);
    site.run_while_asserting(10 * SECOND, |site| get_registry_id(site, 0) == 0);
    site.cut_links.clear();
    site.run_until(6 * SECOND, has_converged);
}

#[test]
fn two_registries_become_one_when_they_meet() {
    let mut site = start_site(3, 0);
    site.partition(&[0]);
    site.disks.remove(&0);
    restart_node(&mut site, 0);
    site.run_until(3 * SECOND, |site| find_leader(site, 0) == Some(0));
    site.cut_links.clear();
    site.run_until(6 * SECOND, has_converged);
}

#[test]
fn operator_recovers_a_lost_quorum() {
    let mut site = start_site(4, 1);
    assert!(site.members[0].recover_registry(site.now).is_err());
    site.stopped.extend([2, 3, 4]);
    site.run_for(3 * SECOND);
    site.run_while_asserting(5 * SECOND, |site| find_leader(site, 0).is_none());
    site.members[1].recover_registry(site.now).unwrap();
    site.run_until(3 * SECOND, has_converged);
    assert_eq!(site.members[0].list_silent_nodes().len(), 2);
    site.stopped.clear();
    site.run_until(6 * SECOND, has_converged);
}

#[test]
fn forced_declaration_restores_the_quorum_of_two_nodes() {
    let mut site = start_site(2, 0);
    site.stopped.insert(0);
    site.run_for(3 * SECOND);
    (site.members[1].declare_dead(site.now, ServerId(0), true)).unwrap();
    site.run_until(4 * SECOND, has_converged);
}

#[test]
fn member_whose_link_to_the_leader_is_cut_stays_current() {
    let mut site = start_site(8, 1);
    let leader = find_leader(&site, 0).unwrap();
    let voters = list_voters(&site, 0);
    let other = (0..8).find(|index| !voters.contains(index)).unwrap();
    [other, 8]
        .into_iter()
        .for_each(|index| site.cut_link(index, leader));
    site.run_while_asserting(10 * SECOND, |site| {
        find_leader(site, other).is_some() && find_leader(site, 8).is_some()
    });
}

#[test]
fn hold_outlasts_the_disk_of_its_node_until_it_is_ended() {
    let mut site = start_site(3, 0);
    for reason in [Some("CHG-1".to_owned()), None] {
        site.members[2]
            .registry_mut()
            .request_hold(reason.clone())
            .unwrap();
        site.run_until(SECOND / 2, |site| {
            !site.members[2].registry().is_hold_pending()
        });
        site.disks.remove(&2);
        restart_node(&mut site, 2);
        site.run_until(4 * SECOND, has_converged);
        assert_eq!(site.members[2].registry().get_hold(), reason);
        assert_eq!(site.members[1].registry().get_hold(), None);
    }
}

/// Runs `site` for a second, and returns the sum, the median and the maximum of the members' registry messages.
fn measure_registry_traffic(
    site: &mut VirtualSite,
    mut run_step: impl FnMut(&mut VirtualSite),
) -> [u64; 3] {
    let read_counters = |site: &VirtualSite| {
        let members = site.members.iter();
        BTreeMap::from_iter(members.map(|it| {
            (
                it.local().endpoint.incarnation,
                it.counters().sent_registry_messages,
            )
        }))
    };
    let initial = read_counters(site);
    for _ in 0..1_000 {
        run_step(site);
        site.run_step();
    }
    let counts = read_counters(site)
        .into_iter()
        .map(|(id, count)| count - initial.get(&id).unwrap_or(&0));
    let mut counts = Vec::from_iter(counts);
    counts.sort_unstable();
    [
        counts.iter().sum(),
        counts[counts.len() / 2],
        counts[counts.len() - 1],
    ]
}

#[test]
#[ignore = "needs a release build to be quick"]
fn registry_of_400_nodes_sends_little_during_their_start_a_rollout_and_an_outage() {
    const MEMBER_COUNT: usize = 480;
    let mut site = start_site(1, 0);
    site.seed_count = 8;
    let mut step_count = 0;
    let mut run_phase = |site: &mut VirtualSite, name: &str, second_count: usize| {
        for second in 0..second_count {
            let [total, median, maximum] = measure_registry_traffic(site, |site| {
                let index = site.members.len();
                step_count += 1;
                if index < MEMBER_COUNT && step_count % 8 == 0 {
                    let role = if index % 6 == 5 {
                        Role::Router
                    } else {
                        Role::Node(ServerId(index as u16))
                    };
                    site.start_member(index, role);
                }
            });
            println!(
                "{name}, second {second}: {total} messages, median {median}, maximum {maximum}"
            );
            assert!(total < 20 * MEMBER_COUNT as u64 && median <= 20);
        }
    };
    run_phase(&mut site, "start", 7);
    site.run_until(SECOND, has_converged);
    let is_node = |index: &usize| index % 6 != 5;
    let voters = list_voters(&site, 0);
    let others = (8..MEMBER_COUNT)
        .filter(is_node)
        .filter(|it| !voters.contains(it));
    let wave = Vec::from_iter(voters.iter().copied().chain(others).take(40));
    (wave.iter()).for_each(|&index| site.members[index].set_state(MemberState::Drained));
    run_phase(&mut site, "drain", 1);
    wave.iter()
        .for_each(|&index| _ = restart_node(&mut site, index));
    run_phase(&mut site, "restart", 3);
    site.run_until(SECOND, has_converged);
    site.stopped
        .extend(list_voters(&site, 0).into_iter().take(3));
    run_phase(&mut site, "no quorum", 4);
    site.stopped.clear();
    run_phase(&mut site, "recovery", 3);
    site.run_until(3 * SECOND, has_converged);
}

#[test]
fn node_that_has_drained_before_the_registry_exists_leaves_its_creation_to_another_and_can_be_held()
{
    let mut site = VirtualSite::start(3, 0, Duration::ZERO);
    site.members[0].set_state(MemberState::Drained);
    site.members[0]
        .registry_mut()
        .request_hold(Some(String::new()))
        .unwrap();
    site.run_until(2 * SECOND, |site| {
        !site.members[0].registry().is_hold_pending()
    });
    assert_eq!(find_leader(&site, 0), Some(1));
}
