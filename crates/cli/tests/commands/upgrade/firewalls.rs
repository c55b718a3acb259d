//! Upgrades that need ports which other members do not reach.

use std::net::UdpSocket;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_cluster::SiteLayout;

use super::routers::start_router_upgrade;
use super::site::UpgradableSite;
use crate::support::*;

/// Passes datagrams from `port` of 127.0.0.2 to that of 127.0.0.1, until the result is dropped.
fn forward_port(port: u16) -> Arc<UdpSocket> {
    let socket = Arc::new(UdpSocket::bind(("127.0.0.2", port)).unwrap());
    (socket.set_read_timeout(Some(Duration::from_millis(100)))).unwrap();
    let weak_socket = Arc::downgrade(&socket);
    std::thread::spawn(move || {
        let mut buffer = vec![0; 65_536];
        while let Some(socket) = weak_socket.upgrade() {
            if let Ok(length) = socket.recv(&mut buffer) {
                _ = socket.send_to(&buffer[..length], ("127.0.0.1", port));
            }
        }
    });
    socket
}

/// Upgrades a router from one worker to two, behind a NAT that passes `site_port_count` of its site
/// ports and `upgrade_port_count` of its upgrade ports.
fn add_worker_behind_nat(site_port_count: u16, upgrade_port_count: u16) -> Outcome {
    let mut forwarded_sockets = Vec::new();
    let edit_layout = |layout: &mut SiteLayout| {
        let router = &mut layout.routers[0];
        let (port, upgrade_port) = (router.site.address.port(), router.site.get_upgrade_port());
        router.workers = 1;
        router.site.advertised_address = Some(([127, 0, 0, 2], port).into());
        let upgrade_ports = upgrade_port..upgrade_port + upgrade_port_count;
        let ports = (port..port + site_port_count).chain(upgrade_ports);
        forwarded_sockets.extend(ports.map(forward_port));
    };
    let mut site = UpgradableSite::start_with(1, |options| options.router_workers = 2, edit_layout);
    site.edit_router_config(|config| config.workers = 2);
    let outcome = start_router_upgrade(&site).wait_for_outcome();
    if outcome.exit_code != Some(0) {
        site.site.routers[0].check_running().unwrap();
    }
    verify_clients(site.site.connect_clients(10));
    outcome
}

#[test]
fn upgrade_adds_no_router_worker_that_nodes_do_not_reach() {
    let outcome = add_worker_behind_nat(3, 5);
    assert!(
        outcome.exit_code != Some(0),
        "the upgrade has added a worker whose ports no node reaches"
    );
    outcome.expect_failure(1, &["does not reach UDP address 127.0.0.2:"]);
}

#[test]
fn upgrade_starts_no_interim_router_worker_that_nodes_do_not_reach() {
    add_worker_behind_nat(5, 3).expect_failure(1, &["does not reach UDP address"]);
}

#[test]
fn upgrade_adds_a_router_worker_that_nodes_reach_through_a_nat() {
    add_worker_behind_nat(5, 5).expect_success();
}

#[test]
fn upgrade_adds_no_node_worker_that_members_do_not_reach() {
    let (mut forwarded_sockets, mut blocked_port) = (Vec::new(), 0);
    let edit_layout = |layout: &mut SiteLayout| {
        let node = &mut layout.nodes[0];
        let (port, upgrade_port) = (node.site.address.port(), node.site.get_upgrade_port());
        node.workers = 1;
        node.site.advertised_address = Some(([127, 0, 0, 2], port).into());
        blocked_port = port + 4;
        let ports = (port..blocked_port).chain(upgrade_port..upgrade_port + 5);
        forwarded_sockets.extend(ports.map(forward_port));
    };
    let mut site = UpgradableSite::start_with(1, |options| options.workers = 2, edit_layout);
    let (clients, pid) = (site.site.connect_clients(10), site.get_first_pid());
    site.edit_first_config(|config| config.workers = 2);
    let reason = format!("does not reach UDP address 127.0.0.2:{blocked_port}");
    site.upgrade_first_node().expect_failure(1, &[&reason]);
    assert_eq!(site.get_first_pid(), pid);
    verify_clients(clients);
}
