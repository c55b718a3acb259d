//! Upgrades to a `[service]` table with which the node would receive less than before.

use std::net::UdpSocket;
use std::path::PathBuf;

use quic_handoff_cluster::PortRange;
use quic_handoff_config::{NodeConfig, ReplyMode, ServiceConfig};

use super::site::UpgradableSite;
use crate::previous_release::build_previous_release;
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
    let mut ports = PortRange::reserve(1).unwrap();
    let address = ports.take_address(1);
    // The node can bind its service address only if the router has another.
    let mut site = UpgradableSite::start_with(
        1,
        |_| {},
        |layout| layout.nodes[0].service = ServiceConfig::new(vec![address], ReplyMode::Direct),
    );
    assert!(UdpSocket::bind(address).is_err());
    let service = site.site.layout.routers[0].service.clone();
    let mut description = site.site.describe();
    description.service_address = service.addresses[0];
    site.edit_first_config(|config| config.service = service);
    site.upgrade_first_node().expect_success();
    UdpSocket::bind(address).unwrap();
    verify_clients(connect_clients(create_client_options(&description, 10)));
}

#[test]
fn node_behind_a_router_stays_if_the_new_one_would_reply_from_another_address() {
    check_reply_addresses(get_binary());
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn node_of_the_previous_release_stays_if_the_new_one_would_reply_from_another_address() {
    check_reply_addresses(build_previous_release());
}

/// The node has no connection, so the drain's own checks cannot refuse the upgrade.
fn check_reply_addresses(old_binary: PathBuf) {
    let mut site = UpgradableSite::start(1, |options| options.binary = old_binary);
    let mut ports = PortRange::reserve(1).unwrap();
    let wrong_service = ServiceConfig::new(vec![ports.take_address(1)], ReplyMode::Direct);
    site.edit_first_config(|config| config.service = wrong_service);
    (site.upgrade_first_node()).expect_failure(1, &["would not reply from"]);
    site.site.nodes[0].check_running().unwrap();
    verify_clients(site.site.connect_clients(10));
}

#[test]
fn node_that_a_balancer_reaches_beside_a_router_stays() {
    check_balancer_beside_router(get_binary());
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn node_of_the_previous_release_that_a_balancer_reaches_beside_a_router_stays() {
    check_balancer_beside_router(build_previous_release());
}

fn check_balancer_beside_router(old_binary: PathBuf) {
    let mut ports = PortRange::reserve(1).unwrap();
    let address = ports.take_address(1);
    let mut site = UpgradableSite::start_with(
        1,
        |options| options.binary = old_binary,
        |layout| layout.nodes[0].service = ServiceConfig::new(vec![address], ReplyMode::Direct),
    );
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.send_to(&[0x40; 100], address).unwrap();
    site.edit_first_config(|config| config.service.nodes_receive = false);
    let outcome = site.upgrade_first_node();
    let is_bound = UdpSocket::bind(address).is_err();
    assert!(is_bound, "the upgrade has closed the balancer's socket");
    outcome.expect_failure(1, &["would not receive"]);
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
