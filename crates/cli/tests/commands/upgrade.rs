//! In-place upgrades of nodes and routers.

mod failures;
mod firewalls;
mod full_disk;
mod libraries;
mod previous_release;
mod routers;
mod service_addresses;
mod site;
mod taken_resources;
mod units;

use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use quic_handoff_admin::DrainOptions;
use quic_handoff_cluster::{ClusterOptions, SiteLayout, receive_notification};
use quic_handoff_config::{NodeConfig, ReplyMode};
use rustix::process::Signal;
use serde_json::json;

use self::site::UpgradableSite;
use crate::direct_mode::{
    SITE_SIZE, connect_both_families, get_ipv4_address, route_service_addresses,
    run_in_new_namespace, start_site_with,
};
use crate::replication::wait_until_protected;
use crate::support::*;

const CLIENT_COUNT: u64 = 100;

fn check_upgrade_and_rollback(edit_options: impl FnOnce(&mut ClusterOptions)) {
    let mut site = UpgradableSite::start(1, edit_options);
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    for worker_count in [1, 3] {
        let old_pid = site.get_first_pid();
        site.edit_first_config(|config| config.workers = worker_count);
        let outcome = site.upgrade_first_node().expect_success();
        assert!(outcome.stderr.contains("100 confirmed"), "{outcome:?}");
        assert_ne!(site.get_first_pid(), old_pid);
        assert_eq!(site.site.count_connections(0), CLIENT_COUNT);
    }
    assert!(site.site.nodes[0].poll_exit().unwrap().success());
    verify_clients(clients);
    verify_clients(site.site.connect_clients(10));
}

#[test]
fn only_node_behind_a_router_is_replaced_twice() {
    check_upgrade_and_rollback(|options| options.workers = 3);
}

#[test]
fn replicated_node_is_protected_after_its_replacement() {
    let mut site = UpgradableSite::start(2, |options| options.has_replication = true);
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    wait_until_protected(&site.site, &[0, 1], CLIENT_COUNT);
    site.upgrade_first_node().expect_success();
    wait_until_protected(&site.site, &[0, 1], CLIENT_COUNT);
    verify_clients(clients);
}

#[test]
fn only_node_on_the_service_address_is_replaced_twice() {
    check_upgrade_and_rollback(|options| {
        (options.mode, options.router_count, options.workers) = (ReplyMode::Direct, 0, 3)
    });
}

#[test]
#[ignore = "needs root and iproute2"]
fn node_on_the_fast_path_is_replaced_behind_a_router_and_behind_ecmp() {
    run_in_new_namespace(|| {
        let (mut site, _namespaces) =
            start_site_with(1, get_ipv4_address, SiteLayout::enable_fast_path);
        route_service_addresses(SITE_SIZE..SITE_SIZE + 1);
        let clients = connect_both_families(&site);
        let connection_count = site.count_connections(0);
        for _ in 0..2 {
            let mut successor = site.nodes[0].prepare_successor();
            successor.start().unwrap();
            wait_until("the successor has taken over", || {
                successor.check_running().unwrap();
                let process = site.get_status(0).ok().and_then(|status| status.process);
                process.is_some_and(|it| Some(it.pid) == successor.pid() && !it.is_taking_over)
            });
            site.nodes[0] = successor;
            assert_eq!(site.count_connections(0), connection_count);
            route_service_addresses(0..SITE_SIZE);
        }
        clients
            .into_iter()
            .for_each(|clients| drop(verify_clients(clients)));
    });
}

#[test]
fn drain_is_refused_in_both_steps_and_an_exit_report_covers_the_interim_node() {
    const REASON: &str = "upgrade in place is in progress";
    let mut site = start_site_with_slow_steps();
    let _clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    // Without a router neither new node becomes ready, which holds the upgrade before each drain.
    stop_router(&mut site.site, 0);
    let mut successor = site.site.nodes[0].prepare_successor();
    successor.start().unwrap();
    wait_until("the interim node has started", || {
        has_logged(&successor, "server_id=32769")
    });
    (site.site.run_on_node(0, "drain")).expect_failure(1, &[REASON]);

    // With this file the new node cannot start, which holds the upgrade between the drains.
    site.edit_first_config(|config| config.keyring.push("missing"));
    let mut client = site.site.connect_admin(0).unwrap();
    site.site.routers[0].start().unwrap();
    wait_until("the old process has handed over and exited", || {
        let error = client.start_drain(&DrainOptions::default()).unwrap_err();
        if let quic_handoff_admin::Error::Failed(reason) = error {
            assert!(
                reason.contains(REASON) || reason.contains("has stopped"),
                "{reason}"
            );
        }
        !site.site.nodes[0].is_running()
    });

    stop_router(&mut site.site, 1);
    site.edit_first_config(|_| {});
    let site = &mut site.site;
    wait_for_step(site, true);
    (site.run_on_node(0, "drain")).expect_failure(1, &[REASON]);
    successor.kill().unwrap();
    let outcome = site.run_on_node(0, "report-exit").expect_success();
    assert!(outcome.stdout.contains("node 32769 is dead"), "{outcome:?}");
}

#[test]
fn drain_is_refused_while_an_interim_node_serves_without_a_handover() {
    let site = UpgradableSite::start(2, |_| {});
    let clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    // A node with the interim node's ID and ports, but no takeover and so no reservation.
    let mut config = site.site.layout.nodes[0].clone();
    config.site = config.site.create_interim(config.workers).unwrap();
    config.site.upgrade_port = None;
    (config.server_id, config.metrics_address) = (config.server_id.to_interim().unwrap(), None);
    let words = "certificate issue --dir . --role node-32769";
    run_in_directory(site.site.directory(), words).expect_success();
    config
        .credentials
        .certificate
        .set_file_name("node-32769.pem");
    config
        .credentials
        .private_key
        .set_file_name("node-32769.key");
    let mut interim = site.prepare_node("interim", &config);
    interim.start().unwrap();
    wait_until("the node knows the interim node", || {
        interim.check_running().unwrap();
        site.site.get_status(0).unwrap().node_count == 3
    });
    (site.site.run_on_node(0, "drain")).expect_failure(1, &["upgrade in place is in progress"]);
    interim.kill().unwrap();
    wait_until("the interim node has gone", || {
        site.site.get_status(0).unwrap().node_count == 2
    });
    site.site.run_on_node(0, "drain").expect_success();
    verify_clients(clients);
}

#[test]
fn failed_start_leaves_the_old_process_serving() {
    let mut site = UpgradableSite::start(1, |options| options.mode = ReplyMode::Direct);
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    let old_pid = site.get_first_pid();
    type Edit = fn(&mut NodeConfig);
    let cases: [(Edit, &str); 4] = [
        (|config| config.keyring.push("missing"), "missing"),
        (
            |config| config.site.upgrade_port = Some(config.site.address.port()),
            "site.upgrade_port",
        ),
        (|config| config.limits.max_connections = 10, "room for 10"),
        (
            |config| config.service.addresses[0].set_ip([127, 0, 0, 2].into()),
            "cannot reply from the service address",
        ),
    ];
    for (edit, reason) in cases {
        site.edit_first_config(edit);
        site.upgrade_first_node().expect_failure(1, &[reason]);
        assert_eq!(site.get_first_pid(), old_pid);
        assert!(site.site.get_status(0).unwrap().is_ready);
    }
    assert_eq!(site.site.count_connections(0), CLIENT_COUNT);
    verify_clients(clients);
}

#[test]
fn rollout_in_place_cordons_a_node_until_its_certificate_is_corrected() {
    let mut site = UpgradableSite::start(2, |_| {});
    for (server_name, exit_code, expected_state) in [
        ("staging.example.com", 1, "cordoned"),
        ("localhost", 0, "serving"),
    ] {
        crate::rollout::handshakes::install_certificate(&site.site, server_name);
        let outcome = site.run_upgrade(site.create_rollout_command(&get_binary(), ""));
        assert_eq!(outcome.exit_code, Some(exit_code), "{outcome:?}");
        assert_eq!(
            site.site.get_status(0).unwrap().state.to_string(),
            expected_state
        );
    }
    verify_clients(site.site.connect_clients(10));
}

#[test]
fn rollout_upgrades_nodes_in_place_and_keeps_their_connections_and_states() {
    let mut site = UpgradableSite::start(2, |_| {});
    let clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    site.site.cordon(0).unwrap();
    let command = site.create_rollout_command(&get_binary(), "");
    let report = site.run_upgrade(command).expect_success().parse_json();
    assert_eq!(report["patched"], json!([1, 2]));
    assert_eq!(
        (&report["moved"], &report["confirmed"]),
        (&json!(200), &json!(200))
    );
    let status = site.site.get_status(0).unwrap();
    assert_eq!(
        (status.state.to_string(), status.connections),
        ("cordoned".into(), CLIENT_COUNT)
    );
    verify_clients(clients);
}

/// The `ExecReload` command of a shipped unit, for `program` and `config`.
fn read_reload_command(role: &str, program: &Path, config: &Path) -> Command {
    let root = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
    let unit =
        std::fs::read_to_string(format!("{root}/deploy/systemd/quic-handoff-{role}.service"))
            .unwrap();
    assert!(unit.contains("\nNotifyAccess=all\n"));
    let line = unit
        .lines()
        .find_map(|line| line.strip_prefix("ExecReload=/usr/bin/quic-handoff "));
    let mut words: Vec<_> = line.unwrap().split(' ').collect();
    let config_path = words.pop().unwrap();
    let start_line = format!("\nExecStart=/usr/bin/quic-handoff {role} --config {config_path}\n");
    assert!(unit.contains(&start_line), "{config_path}");
    let mut command = Command::new(program);
    command.args(words).arg(config).stdin(Stdio::null());
    command
}

#[test]
fn unit_reloads_a_node_and_upgrades_it_once_the_program_has_changed() {
    let mut site = UpgradableSite::start(1, |_| {});
    let socket_path = site.site.directory().join("notify");
    let supervisor = UnixDatagram::bind(&socket_path).unwrap();
    supervisor.set_read_timeout(Some(TIMEOUT)).unwrap();
    site.site.nodes[0]
        .environment
        .push(("NOTIFY_SOCKET".into(), socket_path.clone().into()));
    site.site.restart_node(0).unwrap();
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    let config = site.site.nodes[0].config_path().to_owned();
    let (old_program, new_program) = (get_binary(), site.copy_program());

    let first_pid = site.get_first_pid();
    let command = read_reload_command("node", &old_program, &config);
    assert!(
        site.run_upgrade(command)
            .expect_success()
            .stdout
            .contains("reloaded")
    );
    assert_eq!(site.get_first_pid(), first_pid);
    for program in [new_program, old_program] {
        let mut command = read_reload_command("node", &program, &config);
        command.env("NOTIFY_SOCKET", &socket_path);
        site.run_upgrade(command).expect_success();
        let expected = format!("MAINPID={}", site.get_first_pid());
        loop {
            let message = receive_notification(&supervisor).unwrap();
            assert!(!message.starts_with("STOPPING"));
            if message == expected {
                break;
            }
        }
    }
    verify_clients(clients);
}

#[test]
fn only_router_is_replaced_without_a_lost_packet() {
    let mut site = UpgradableSite::start(1, |options| options.router_workers = 2);
    let options = create_client_options(&site.site.describe(), CLIENT_COUNT as usize);
    let clients = connect_voice_clients(options);
    let config = site.site.routers[0].config_path().to_owned();
    for _ in 0..2 {
        let mut command = create_command(["upgrade", "--config"]);
        command.arg(&config);
        site.run_upgrade(command).expect_success();
    }
    assert!(site.site.routers[0].poll_exit().unwrap().success());
    let command = read_reload_command("router", &get_binary(), &config);
    assert!(
        site.run_upgrade(command)
            .expect_success()
            .stdout
            .contains("reloaded")
    );
    let counters = verify_clients(clients).counters;
    assert_eq!(counters.datagrams_lost, 0);
}

#[test]
fn only_node_stops_at_once_on_sigterm() {
    let mut site = TestSite::start_with(
        1,
        |_| {},
        |layout| layout.nodes[0].drain.timeout = 2 * TIMEOUT,
    );
    let clients = site.connect_clients(10);
    assert!(site.nodes[0].terminate(TIMEOUT).unwrap().success());
    assert_eq!(clients.stop().unwrap().lost_count, 10);
}

#[test]
fn last_node_accepts_clients_while_it_waits_for_a_peer_after_sigterm() {
    let mut site = TestSite::start_with(
        2,
        |_| {},
        |layout| layout.nodes[1].drain.timeout = 2 * TIMEOUT,
    );
    let clients = site.connect_clients(10);
    assert!(site.nodes[0].terminate(TIMEOUT).unwrap().success());
    site.nodes[1].send_signal(Signal::TERM).unwrap();
    let start_time = Instant::now();
    wait_until("the shutdown has started", || {
        let status = site.get_status(1).unwrap();
        status.drain.is_some()
            && status.is_ready
            && start_time.elapsed() > Duration::from_millis(300)
    });
    let late_clients = site.connect_clients(10);
    site.nodes[0].start().unwrap();
    wait_until("the last node has exited", || !site.nodes[1].is_running());
    verify_clients(clients);
    verify_clients(late_clients);
}

#[test]
fn rooms_of_a_single_node_survive_its_upgrade() {
    let mut site = UpgradableSite::start(1, |options| options.application = "rooms".to_owned());
    let members = crate::rooms::connect_members(&site.site, 20, false);
    site.upgrade_first_node().expect_success();
    let later_members = crate::rooms::connect_members(&site.site, 20, false);
    [members, later_members]
        .into_iter()
        .for_each(crate::rooms::verify_members);
}

#[test]
fn sigterm_in_any_step_moves_every_connection_to_the_peer_or_the_new_node() {
    // A supervisor signals the old process, the new one, or both.
    // Step 0 is the start of the interim node, and steps 1 and 2 are the drains.
    for (step, stops_old, stops_new) in [
        (0, true, false),
        (0, true, true),
        (1, true, false),
        (1, false, true),
        (1, true, true),
        (2, false, true),
    ] {
        let mut site = start_site_with_slow_steps();
        let site = &mut site.site;
        let clients = site.connect_clients_to_node(0, CLIENT_COUNT as usize);
        let mut successor = site.nodes[0].prepare_successor();
        successor.start().unwrap();
        match step {
            0 => wait_until("the interim node has started", || {
                successor.read_log_tail().contains("server_id=32769")
            }),
            _ => wait_for_step(site, step == 2),
        }
        if stops_old {
            site.nodes[0].send_signal(Signal::TERM).unwrap();
        }
        if stops_new {
            assert!(successor.terminate(TIMEOUT).unwrap().success());
            assert_eq!(site.count_connections(1), CLIENT_COUNT);
        } else {
            wait_until("the upgrade has ended", || {
                let process = site.get_status(0).ok().and_then(|status| status.process);
                process.is_some_and(|it| Some(it.pid) == successor.pid() && !it.is_taking_over)
            });
        }
        assert!(site.nodes[0].poll_exit().unwrap().success());
        verify_clients(clients);
    }
}

/// Kills the only router, and waits until the node at `node_index` has noticed.
fn stop_router(site: &mut TestSite, node_index: usize) {
    site.routers[0].kill().unwrap();
    wait_until("the node hears no router", || {
        site.get_status(node_index).unwrap().router_count == 0
    });
}

fn start_site_with_slow_steps() -> UpgradableSite {
    UpgradableSite::start(2, |options| options.routing_lag = Duration::from_secs(1))
}

/// Waits until the upgrade of the first node is in its first or second drain.
fn wait_for_step(site: &TestSite, is_second_step: bool) {
    wait_until("the step has started", || {
        site.get_status(0).is_ok_and(|status| match is_second_step {
            false => status.connections == 0,
            true => status.process.is_some_and(|it| it.is_taking_over),
        })
    });
}

#[test]
fn restart_proves_the_interim_node_dead() {
    let mut site = start_site_with_slow_steps();
    let site = &mut site.site;
    let clients = site.connect_clients_to_node(0, crate::crashes::CLIENT_COUNT);
    let mut successor = site.nodes[0].prepare_successor();
    successor.start().unwrap();
    wait_for_step(site, false);
    successor.kill().unwrap();
    site.nodes[0].kill().unwrap();
    site.nodes[0].start().unwrap();
    crate::crashes::verify_resets(clients);
}
