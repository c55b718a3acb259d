//! Proofs of death, and the survivor query that follows one.

use std::time::Duration;

use quic_handoff_routing::{IdFormat, IdIssuer, Incarnation, MemberState, Role};
use quic_handoff_types::{ConnectionKey, ServerId};

use crate::virtual_site::VirtualSite;
use crate::{create_id_keyring, create_worker_id};

pub const SECOND: Duration = Duration::from_secs(1);

pub fn get_incarnation(site: &VirtualSite, index: usize) -> Incarnation {
    site.members[index].local().endpoint.incarnation
}

/// Returns the incarnation that has died.
pub fn restart_node(site: &mut VirtualSite, index: usize) -> Incarnation {
    let incarnation = get_incarnation(site, index);
    site.start_member(index, Role::Node(ServerId(index as u16)));
    incarnation
}

/// How many running nodes have the result on `dead`, and how many are running.
pub fn count_results(site: &VirtualSite, dead: Incarnation) -> (usize, usize) {
    let nodes = (site.members.iter().enumerate())
        .filter(|(index, it)| !site.stopped.contains(index) && it.local().role != Role::Router)
        .map(|(_, node)| node.table().deaths().has_query_result(dead));
    (nodes.clone().filter(|&has| has).count(), nodes.count())
}

#[track_caller]
pub fn wait_for_results(site: &mut VirtualSite, dead: Incarnation, timeout: Duration) {
    site.run_until(timeout, |site| {
        let (result_count, node_count) = count_results(site, dead);
        result_count == node_count
    });
}

#[test]
fn restart_gives_every_node_the_result_within_milliseconds() {
    for node_count in [2, 4, 40] {
        let mut site = VirtualSite::start(node_count, 1, Duration::ZERO);
        let dead = restart_node(&mut site, 1);
        wait_for_results(&mut site, dead, SECOND / 20);
        assert!(site.members.iter().all(|it| !it.is_declared_dead()));
    }
}

#[test]
fn result_arrives_despite_loss() {
    let mut site = VirtualSite::start(12, 2, Duration::ZERO);
    site.loss_rate = 0.1;
    let dead = restart_node(&mut site, 5);
    wait_for_results(&mut site, dead, 5 * SECOND);
}

#[test]
fn silence_proves_no_death_and_blocks_a_result_until_the_operator_declares_it() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    let silent = get_incarnation(&site, 3);
    site.stopped.insert(3);
    assert!(
        site.members[0]
            .declare_dead(site.now, ServerId(3), false)
            .is_err()
    );
    let dead = restart_node(&mut site, 1);
    site.run_while_asserting(30 * SECOND, |site| {
        count_results(site, dead).0 == 0
            && (site.members.iter()).all(|member| !member.table().is_proven_dead(silent))
    });
    assert_eq!(
        site.members[0].declare_dead(site.now, ServerId(9), false),
        Ok(Vec::new())
    );
    let declared = site.members[0].declare_dead(site.now, ServerId(3), false);
    assert_eq!(declared, Ok(vec![silent]));
    wait_for_results(&mut site, silent, SECOND / 20);
    wait_for_results(&mut site, dead, SECOND / 20);

    site.stopped.remove(&3);
    site.run_until(SECOND, |site| site.members[3].is_declared_dead());
    assert!(site.get_entry(0, 3).is_none());
}

#[test]
fn paused_node_delays_the_result_until_it_resumes() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    site.stopped.insert(2);
    let dead = restart_node(&mut site, 1);
    site.run_while_asserting(3 * SECOND, |site| count_results(site, dead).0 == 0);
    site.stopped.remove(&2);
    wait_for_results(&mut site, dead, 2 * SECOND);
}

#[test]
fn node_that_only_a_router_has_heard_blocks_the_result() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.cut_links.extend([(4, 1), (1, 4), (4, 2), (2, 4)]);
    site.stopped.extend([1, 2]);
    site.start_member(4, Role::Node(ServerId(4)));
    site.run_until(2 * SECOND, |site| site.get_entry(3, 4).is_some());
    site.in_flight.clear();
    site.stopped = [0, 4].into();
    site.run_while_asserting(2 * SECOND, |_| true);
    let dead = restart_node(&mut site, 0);
    site.run_while_asserting(3 * SECOND, |site| count_results(site, dead).0 == 0);
    assert!(site.members[1].table().is_proven_dead(dead));
    site.cut_links.clear();
    site.stopped.clear();
    wait_for_results(&mut site, dead, 3 * SECOND);
}

#[test]
fn drained_node_that_is_powered_off_blocks_nothing_and_needs_no_query() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    site.members[3].set_state(MemberState::Drained);
    site.run_until(SECOND, |site| site.members[3].is_state_applied_by_nodes());
    site.stopped.insert(3);
    site.run_while_asserting(2 * SECOND, |_| true);
    let dead = restart_node(&mut site, 1);
    wait_for_results(&mut site, dead, SECOND / 20);
    let drained = restart_node(&mut site, 3);
    site.run_while_asserting(SECOND, |site| count_results(site, drained).0 == 0);
}

#[test]
fn reporter_proves_the_death_without_joining_and_a_later_process_gets_the_result() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    let dead = restart_node(&mut site, 2);
    site.members[2].become_reporter();
    wait_for_results(&mut site, dead, SECOND / 20);
    assert_eq!(site.members[2].list_predecessors(), [dead]);
    site.run_while_asserting(SECOND, |site| site.get_entry(4, 2).is_none());
    restart_node(&mut site, 2);
    wait_for_results(&mut site, dead, SECOND / 20);
}

#[test]
fn delayed_heartbeat_of_the_predecessor_does_not_kill_its_successor() {
    let mut site = VirtualSite::start(3, 0, Duration::ZERO);
    let mut delayed = Vec::new();
    for _ in 0..300 {
        site.run_step();
        delayed.extend(std::mem::take(&mut site.in_flight));
    }
    let dead = restart_node(&mut site, 2);
    let successor = get_incarnation(&site, 2);
    for datagram in delayed {
        site.run_step();
        site.in_flight.push_back(datagram);
    }
    site.run_while_asserting(2 * SECOND, |site| {
        (site.members.iter()).all(|member| !member.table().is_proven_dead(successor))
    });
    assert_eq!(count_results(&site, dead), (3, 3));
}

/// The datagrams that the restart of a crashed node costs beyond that of a drained one, for each
/// member.
fn measure_query_cost(node_count: usize) -> f64 {
    let count_datagrams = |state| {
        let mut site = VirtualSite::start(node_count, 1, Duration::ZERO);
        site.members[1].set_state(state);
        site.run_while_asserting(SECOND, |_| true);
        let dead = restart_node(&mut site, 1);
        let sum_counters = |site: &VirtualSite| -> u64 {
            site.members
                .iter()
                .map(|it| it.counters().sent_datagrams)
                .sum()
        };
        let initial_count = sum_counters(&site);
        site.run_while_asserting(SECOND, |_| true);
        assert_eq!(
            count_results(&site, dead).0 == node_count,
            state != MemberState::Drained
        );
        (sum_counters(&site) - initial_count) as f64
    };
    let extra_count = count_datagrams(MemberState::Serving) - count_datagrams(MemberState::Drained);
    println!("{node_count} nodes: {extra_count} datagrams");
    extra_count / (node_count + 1) as f64
}

#[test]
fn query_costs_each_member_a_few_datagrams() {
    for node_count in [4, 40] {
        assert!(measure_query_cost(node_count) < 16.0);
    }
}

#[test]
#[ignore = "needs a release build to be quick"]
fn query_costs_each_member_a_few_datagrams_at_400_nodes() {
    assert!(measure_query_cost(400) < 16.0);
}

#[test]
fn any_cut_link_between_two_nodes_only_delays_the_result() {
    for (first, second) in (1..5).flat_map(|first| (first + 1..5).map(move |it| (first, it))) {
        let mut site = VirtualSite::start(5, 1, Duration::ZERO);
        site.cut_links.extend([(first, second), (second, first)]);
        let dead = restart_node(&mut site, 2);
        wait_for_results(&mut site, dead, 2 * SECOND);
    }
}

#[test]
fn silent_node_is_counted_and_is_report_requested_as_soon_as_it_returns() {
    let mut site = VirtualSite::start(4, 1, Duration::ZERO);
    site.stopped.insert(2);
    let dead = restart_node(&mut site, 1);
    site.run_while_asserting(Duration::from_millis(3100), |_| true);
    assert_eq!(site.members[0].count_silent_nodes(), 1);
    site.stopped.remove(&2);
    wait_for_results(&mut site, dead, SECOND / 20);
    assert_eq!(site.members[0].count_silent_nodes(), 0);
}

/// Every 150 ms one node drains, an earlier one stops, and a still earlier one starts again.
#[test]
fn query_ends_during_a_fast_rollout() {
    let mut site = VirtualSite::start(100, 2, Duration::ZERO);
    site.run_while_asserting(3 * SECOND, |_| true);
    site.loss_rate = 0.01;
    let dead = get_incarnation(&site, 99);
    for index in 1..=24 {
        site.members[index].set_state(MemberState::Drained);
        site.stopped.extend((index > 4).then(|| index - 4));
        if index > 10 {
            restart_node(&mut site, index - 10);
        }
        if index == 15 {
            restart_node(&mut site, 99);
        }
        site.run_while_asserting(Duration::from_millis(150), |_| true);
    }
    assert!(
        site.members[30..]
            .iter()
            .all(|it| it.deaths().has_query_result(dead))
    );
}

/// Node 4 has missed the drain of node 3, and the other nodes that have seen it restart one by one.
fn start_site_with_a_stale_node() -> (VirtualSite, Incarnation) {
    let mut site = VirtualSite::start(8, 1, Duration::ZERO);
    let drained = get_incarnation(&site, 3);
    site.stopped.insert(4);
    for index in [3, 1, 2, 5, 6, 7] {
        site.members[index].set_state(MemberState::Drained);
        site.run_while_asserting(SECOND, |_| true);
        restart_node(&mut site, index);
        site.stopped.insert(3);
    }
    site.stopped.remove(&4);
    site.run_while_asserting(3 * SECOND, |_| true);
    (site, drained)
}

#[test]
fn stopped_node_whose_drain_one_member_has_missed_blocks_no_result() {
    for index in [1, 2, 5, 6, 7] {
        let (mut site, _) = start_site_with_a_stale_node();
        let dead = restart_node(&mut site, index);
        site.run_until(SECOND, |site| site.members[4].deaths().is_proven_dead(dead));
        wait_for_results(&mut site, dead, SECOND / 3);
    }
}

#[test]
fn restart_of_a_node_whose_drain_one_member_has_missed_is_no_crash() {
    let (mut site, drained) = start_site_with_a_stale_node();
    restart_node(&mut site, 3);
    site.run_while_asserting(3 * SECOND, |site| count_results(site, drained).0 == 0);
}

#[test]
fn query_of_a_drained_node_covers_no_id_that_it_issues_later() {
    let mut site = VirtualSite::start(4, 0, Duration::ZERO);
    let (worker, drained) = (create_worker_id(3, 0), get_incarnation(&site, 3));
    let mut issuer = IdIssuer::new(create_id_keyring(IdFormat::Encrypted), worker, drained);
    let [earlier, later] = [0, 7].map(|index| {
        issuer.skip_to_index(index);
        let (id, _) = issuer.issue_id(ConnectionKey::from_bits(index));
        issuer.keyring().decode(&id).unwrap()
    });
    site.members[3].set_drained_id_limit(7);
    site.members[3].set_state(MemberState::Drained);
    let has_ended =
        |site: &VirtualSite, id| site.members[2].deaths().find_issuer_of_ended(id) == Some(drained);
    let ids = [earlier, later].map(|id| (worker, id.serial));
    site.run_while_asserting(SECOND, |_| true);
    site.members[2].report_unresolved_ids(site.now, &ids);
    site.run_while_asserting(SECOND, |site| !has_ended(site, &earlier));

    // Afterwards no member has heard the issuer itself.
    site.stopped.insert(3);
    for index in 0..3 {
        site.members[index].set_state(MemberState::Drained);
        site.run_while_asserting(SECOND / 50, |_| true);
        restart_node(&mut site, index);
        site.run_while_asserting(SECOND, |_| true);
    }
    let dead = restart_node(&mut site, 1);
    wait_for_results(&mut site, dead, SECOND);
    site.members[2].report_unresolved_ids(site.now, &ids);
    site.run_until(SECOND / 20, |site| has_ended(site, &earlier));
    assert!(!has_ended(&site, &later));
}

#[test]
fn declaration_covers_the_interim_node() {
    let mut site = VirtualSite::start(3, 1, Duration::ZERO);
    site.start_member(4, Role::Node(ServerId(2).to_interim().unwrap()));
    site.run_while_asserting(SECOND, |_| true);
    for (stopped_index, expected_count) in [(2, None), (4, Some(2))] {
        site.stopped.insert(stopped_index);
        site.run_while_asserting(2 * SECOND, |_| true);
        let declared = site.members[0].declare_dead(site.now, ServerId(2), false);
        assert_eq!(declared.ok().map(|it| it.len()), expected_count);
    }
    let interim = get_incarnation(&site, 4);
    wait_for_results(&mut site, interim, SECOND / 20);
}

#[test]
fn declaration_spares_a_node_with_the_interim_id_on_another_machine() {
    for is_paused in [false, true] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        let role = Role::Node(ServerId(2).to_interim().unwrap());
        site.start_member_with(4, role, |info| {
            (info.endpoint.site_address).set_ip([127, 0, 0, 2].into());
        });
        site.run_while_asserting(SECOND, |_| true);
        site.stopped
            .extend([2].into_iter().chain(is_paused.then_some(4)));
        site.run_while_asserting(2 * SECOND, |_| true);
        let declared = site.members[0].declare_dead(site.now, ServerId(2), false);
        assert_eq!(declared, Ok(vec![get_incarnation(&site, 2)]));
    }
}

#[test]
fn ids_of_a_successor_are_not_taken_for_those_of_the_crashed_process() {
    for uptime_days in [0, 1, 7, 60] {
        let mut site = VirtualSite::start(3, 1, Duration::ZERO);
        site.now += SECOND * 86_400 * uptime_days;
        site.run_while_asserting(2 * SECOND, |_| true);
        // This member first hears the process at its full uptime.
        restart_node(&mut site, 2);
        site.run_while_asserting(2 * SECOND, |_| true);
        let dead = get_incarnation(&site, 1);
        site.stopped.insert(1);
        site.run_while_asserting(2 * SECOND, |_| true);
        site.members[0]
            .declare_dead(site.now, ServerId(1), false)
            .unwrap();
        wait_for_results(&mut site, dead, SECOND);
        restart_node(&mut site, 1);
        site.run_while_asserting(SECOND, |_| true);

        let successor = get_incarnation(&site, 1);
        for (process, expected) in [(dead, Some(dead)), (successor, None)] {
            let keyring = create_id_keyring(IdFormat::Encrypted);
            let mut issuer = IdIssuer::new(keyring, create_worker_id(1, 0), process);
            for index in [0, if process == dead { 1_000 } else { 3_000_000 }] {
                issuer.skip_to_index(index);
                let (id, _) = issuer.issue_id(ConnectionKey::from_bits(index));
                let id = issuer.keyring().decode(&id).unwrap();
                for member in [0, 2, 3] {
                    let found = site.members[member].deaths().find_issuer_of_ended(&id);
                    assert_eq!(found, expected, "{uptime_days} days, index {index}");
                }
            }
        }
    }
}
