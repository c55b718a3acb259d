//! A router's upgrade against wrong files, signals and other processes.

use std::net::TcpListener;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener};

use quic_handoff_config::RouterConfig;
use rustix::process::Signal;

use super::CLIENT_COUNT;
use super::site::{RunningUpgrade, UpgradableSite, create_upgrade_command, send_signal};
use crate::support::*;

pub(super) fn start_router_upgrade(site: &UpgradableSite) -> RunningUpgrade {
    site.start_upgrade(create_upgrade_command(site.site.routers[0].config_path()))
}

#[test]
fn old_router_stays_if_the_new_one_could_not_serve() {
    let mut site = UpgradableSite::start(1, |_| {});
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    type Edit<'a> = &'a dyn Fn(&mut RouterConfig);
    let cases: [(Edit, &str); 3] = [
        (
            &|config| config.service.addresses[0].set_ip([127, 0, 0, 2].into()),
            "whose clients the running router serves",
        ),
        (
            &|config| config.metrics_address = listener.local_addr().ok(),
            "cannot bind TCP address",
        ),
        (
            &|config| config.metrics_address = "192.0.2.1:9100".parse().ok(),
            "cannot bind TCP address",
        ),
    ];
    for (edit, reason) in cases {
        site.edit_router_config(edit);
        (start_router_upgrade(&site).wait_for_outcome()).expect_failure(1, &[reason]);
        site.site.routers[0].check_running().unwrap();
    }
    site.edit_router_config(|_| {});
    start_router_upgrade(&site)
        .wait_for_outcome()
        .expect_success();
    verify_clients(clients);
}

#[test]
fn new_router_exits_after_a_sigterm_that_arrives_while_the_old_one_leaves() {
    let site = UpgradableSite::start(1, |_| {});
    let _clients = site.site.connect_clients(10);
    let _upgrade = start_router_upgrade(&site);
    wait_until("the old router has been asked to leave", || {
        has_logged(&site.site.routers[0], "another process takes over")
    });
    send_signal(site.list_new_pids()[0], Signal::TERM);
    wait_until("the new process has exited", || {
        site.list_new_pids().is_empty()
    });
}

#[test]
fn old_router_serves_again_if_the_new_process_dies_while_it_leaves() {
    let mut site = UpgradableSite::start(1, |_| {});
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    let router = &mut site.site.routers[0];
    // The old router leaves within 300 ms, which a busy machine can miss.
    let has_stayed = (0..5).any(|_| {
        let mut successor = router.prepare_successor();
        successor.start().unwrap();
        wait_until("the old router has been asked to leave", || {
            has_logged(router, "another process takes over")
        });
        successor.kill().unwrap();
        wait_until("the old router has decided", || {
            !router.is_running() || has_logged(router, "so this one stays")
        });
        let is_running = router.is_running();
        if !is_running {
            std::fs::remove_file(router.log_path()).unwrap();
            router.start().unwrap();
            wait_until("the router has started", || {
                has_logged(router, "router started")
            });
        }
        is_running
    });
    assert!(has_stayed);
    verify_clients(site.site.connect_clients(10));
    verify_clients(clients);
}

#[test]
fn process_with_the_predictable_socket_name_does_not_block_an_upgrade() {
    let mut site = UpgradableSite::start(1, |_| {});
    site.site.routers[0].kill().unwrap();
    let name = format!(
        "quic-handoff-router-{}",
        site.site.layout.routers[0].site.address
    );
    let _listener =
        UnixListener::bind_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    std::fs::remove_file(site.site.routers[0].log_path()).unwrap();
    site.site.routers[0].start().unwrap();
    wait_until("the router has started", || {
        has_logged(&site.site.routers[0], "router started")
    });
    start_router_upgrade(&site)
        .wait_for_outcome()
        .expect_success();
    wait_until("the old router has exited", || {
        !site.site.routers[0].is_running()
    });
}
