//! Upgrades that need a port or memory which the old process's exit would not free.

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::process::Command;

use quic_handoff_cluster::PortRange;
use quic_handoff_config::{ReplyMode, XdpConfig};

use super::routers::start_router_upgrade;
use super::site::{UpgradableSite, create_upgrade_command};
use crate::direct_mode::run_in_new_namespace;
use crate::previous_release::build_previous_release;
use crate::support::*;

#[test]
fn old_processes_stay_if_another_program_has_their_metrics_port_on_the_new_address() {
    check_metrics_addresses(get_binary());
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn processes_of_the_previous_release_stay_if_another_program_has_the_metrics_address() {
    check_metrics_addresses(build_previous_release());
}

#[test]
fn old_process_stays_if_the_metrics_address_is_the_interim_nodes_admin_address() {
    let mut site = UpgradableSite::start(1, |_| {});
    site.edit_first_config(|config| {
        let port = config.site.upgrade_port.unwrap();
        config.metrics_address = Some(SocketAddr::new(config.site.address.ip(), port));
    });
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log("has the interim node's TCP port");
    (upgrade.wait_for_outcome()).expect_failure(1, &["site.upgrade_port"]);
    site.site.nodes[0].check_running().unwrap();
}

#[test]
#[ignore = "needs root, iproute2 and util-linux"]
fn old_process_stays_if_the_xdp_queues_of_all_workers_exceed_the_locked_memory() {
    run_in_new_namespace(|| {
        for arguments in [
            "link set lo up",
            "link add xdp0 numtxqueues 3 numrxqueues 3 type veth peer name xdp1",
            "link set xdp0 up",
        ] {
            let status = Command::new("ip").args(arguments.split(' ')).status();
            assert!(status.unwrap().success(), "ip {arguments}");
        }
        let mut site = UpgradableSite::start(1, |options| {
            (options.mode, options.router_count, options.workers) = (ReplyMode::Direct, 0, 3);
        });
        let xdp = XdpConfig {
            interface: "xdp0".into(),
            gateway_mac: [2, 0, 0, 0, 0, 1],
        };
        site.edit_first_config(|config| config.xdp = Some(xdp.clone()));
        upgrade_with_memory_limit(&mut site, 2).expect_failure(1, &["ulimit -l"]);
        site.site.nodes[0].check_running().unwrap();

        // The second upgrade finds the first two queues busy, and the third finds all.
        for workers in [2, 3, 3] {
            site.edit_first_config(|it| (it.xdp, it.workers) = (Some(xdp.clone()), workers));
            upgrade_with_memory_limit(&mut site, 3).expect_success();
        }
        upgrade_with_memory_limit(&mut site, 2).expect_failure(1, &["ulimit -l"]);
    });
}

/// The kernel counts locked memory per user, and only for processes without `CAP_IPC_LOCK`.
fn upgrade_with_memory_limit(site: &mut UpgradableSite, mebibytes: u32) -> Outcome {
    let upgrade = create_upgrade_command(site.site.nodes[0].config_path());
    let mut command = Command::new("prlimit");
    command.arg(format!("--memlock={}", mebibytes << 20));
    command.args(["setpriv", "--bounding-set=-ipc_lock"]);
    // No other test's memory counts for this real user ID.
    command.arg(format!("--ruid={}", 50_000 + std::process::id() % 10_000));
    command.arg(upgrade.get_program()).args(upgrade.get_args());
    site.run_upgrade(command)
}

fn check_metrics_addresses(old_binary: PathBuf) {
    let mut ports = PortRange::reserve(2).unwrap();
    let [node_port, router_port] = [(); 2].map(|()| ports.take_address(1).port());
    let create_address = |ip: [u8; 4], port| Some(SocketAddr::from((ip, port)));
    let mut site = UpgradableSite::start_with(
        1,
        |options| options.binary = old_binary,
        |layout| {
            layout.nodes[0].metrics_address = create_address([127, 0, 0, 1], node_port);
            layout.routers[0].metrics_address = create_address([127, 0, 0, 1], router_port);
        },
    );
    let mut upgrade_both = |ip| {
        site.edit_first_config(|it| it.metrics_address = create_address(ip, node_port));
        site.edit_router_config(|it| it.metrics_address = create_address(ip, router_port));
        let node_outcome = site.upgrade_first_node();
        [node_outcome, start_router_upgrade(&site).wait_for_outcome()]
    };
    let listeners =
        [node_port, router_port].map(|port| TcpListener::bind(("127.0.0.2", port)).unwrap());
    for ip in [[127, 0, 0, 2], [0; 4]] {
        for outcome in upgrade_both(ip) {
            outcome.expect_failure(1, &["cannot bind TCP address"]);
        }
    }
    // The other listeners do not overlap with this address.
    for outcome in upgrade_both([127, 0, 0, 1]) {
        outcome.expect_success();
    }
    drop(listeners);
    for outcome in upgrade_both([0; 4]) {
        outcome.expect_success();
    }
}
