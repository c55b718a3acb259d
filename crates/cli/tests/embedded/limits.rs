//! Limits that hold for a node as a whole.

use crate::support::Site;

#[test]
fn address_limit_holds_for_the_node_whatever_its_worker_count() {
    let site = Site::start(1, 8, |config| {
        config.limits.max_connections_per_address = 40
    });
    let admitted = site.connect_clients(0, 40);
    assert_eq!(admitted.get_progress().established_count, 40);
    let refused = site.connect_clients(0, 10);
    assert_eq!(refused.get_progress().established_count, 0);
}

#[test]
fn default_address_limit_locks_no_nat_out_of_a_node_with_room() {
    let site = Site::start(1, 2, |config| config.limits = Default::default());
    let clients = site.connect_clients(0, 1_050);
    assert_eq!(clients.get_progress().established_count, 1_050);
}

#[test]
fn connection_limit_holds_for_the_node_and_its_refusals_are_counted() {
    let site = Site::start(2, 8, |config| config.limits.max_connections = 40);
    let admitted = site.connect_clients(0, 40);
    assert_eq!(admitted.get_progress().established_count, 40);
    let refused = site.connect_clients(0, 10);
    assert_eq!(refused.get_progress().established_count, 0);
    assert!(site.get_status(0).counters["refused_connections"] >= 10);
    assert_eq!(site.drain(0).moved, 40);
}
