//! Upgrades to a `[service]` table with which the node would receive less than before.

use std::path::PathBuf;

use quic_handoff_config::{NodeConfig, ReplyMode};

use super::previous_release::build_previous_release;
use super::site::UpgradableSite;
use crate::support::*;

#[test]
fn node_behind_a_balancer_stays_if_the_new_one_would_not_receive() {
    check_refusals(get_binary());
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn node_of_the_previous_release_stays_if_the_new_one_would_not_receive() {
    check_refusals(build_previous_release());
}

#[test]
fn node_that_only_a_router_reaches_may_stop_receiving() {
    let mut site = UpgradableSite::start(1, |_| {});
    let mut ports = quic_handoff_cluster::PortRange::reserve(1).unwrap();
    site.edit_first_config(|config| {
        (config.service.mode, config.service.nodes_receive) = (ReplyMode::Direct, true);
        config.service.addresses = vec![ports.take_address(1)];
    });
    site.upgrade_first_node().expect_success();
    site.edit_first_config(|_| {});
    site.upgrade_first_node().expect_success();
    verify_clients(site.site.connect_clients(10));
}

/// The node has no connection, so the drain's own checks cannot refuse the upgrade.
fn check_refusals(old_binary: PathBuf) {
    let mut site = UpgradableSite::start(1, |options| {
        (options.mode, options.router_count) = (ReplyMode::Direct, 0);
        options.binary = old_binary;
    });
    let edits: [fn(&mut NodeConfig); 2] = [
        |config| config.service.nodes_receive = false,
        |config| config.service.addresses[0].set_ip([127, 0, 0, 77].into()),
    ];
    for edit in edits {
        site.edit_first_config(edit);
        (site.upgrade_first_node()).expect_failure(1, &["would not receive"]);
        site.site.nodes[0].check_running().unwrap();
    }
    site.edit_first_config(|_| {});
    site.upgrade_first_node().expect_success();
    verify_clients(site.site.connect_clients(10));
}
