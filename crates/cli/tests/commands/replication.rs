//! Replication on real processes. The simulator has the other faults, and every timing.

use rustix::process::Signal;

use crate::support::*;

const CLIENT_COUNT: u64 = 50;

fn start_site() -> TestSite {
    let edit_options = |options: &mut quic_handoff_cluster::ClusterOptions| {
        (options.workers, options.has_replication) = (2, true)
    };
    TestSite::start_with(3, edit_options, |_| {})
}

/// Sums a field of `status --json` over the nodes at `indexes`.
fn sum_statuses(site: &TestSite, indexes: &[usize], field: &str) -> u64 {
    let get_value = |&index| {
        let outcome = site.run_on_node(index, "status --json").expect_success();
        outcome.parse_json()[field].as_u64().unwrap()
    };
    indexes.iter().map(get_value).sum()
}

#[track_caller]
pub fn wait_until_protected(site: &TestSite, indexes: &[usize], connection_count: u64) {
    wait_until("every connection is protected", || {
        sum_statuses(site, indexes, "protected_connections") == connection_count
    });
}

#[test]
fn connections_are_protected_before_and_after_a_drain() {
    let site = start_site();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    wait_until_protected(&site, &[0, 1, 2], CLIENT_COUNT);
    site.drain(0).unwrap();
    wait_until_protected(&site, &[1, 2], CLIENT_COUNT);
    verify_clients(clients);
}

#[test]
#[ignore = "needs idle cores, because a standby that is 25 ms late may not take over"]
fn clients_survive_a_pause_and_then_a_kill_of_their_nodes() {
    let mut site = start_site();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    wait_until_protected(&site, &[0], CLIENT_COUNT);
    site.nodes[0].send_signal(Signal::STOP).unwrap();
    wait_until_protected(&site, &[1, 2], CLIENT_COUNT);
    assert_eq!(sum_statuses(&site, &[1, 2], "takeovers"), CLIENT_COUNT);
    site.nodes[0].send_signal(Signal::CONT).unwrap();
    wait_until("the paused node has resigned", || {
        site.count_connections(0) == 0
    });

    wait_until_protected(&site, &[1, 2], CLIENT_COUNT);
    site.nodes[1].kill().unwrap();
    wait_until("the standbys have taken over", || {
        sum_statuses(&site, &[0, 2], "connections") == CLIENT_COUNT
    });
    verify_clients(clients);
}
