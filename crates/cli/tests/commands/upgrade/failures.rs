//! A node's upgrade against commands, deaths, pauses and new clients at each stage.

use std::net::TcpListener;
use std::time::Duration;

use quic_handoff_admin::NodeState;
use quic_handoff_config::ReplyMode;
use quic_handoff_load::{Generator, Workload};
use rustix::process::Signal;
use serde_json::json;

use super::site::{UpgradableSite, send_signal};
use super::{CLIENT_COUNT, start_site_with_slow_steps, stop_router, wait_for_step};
use crate::support::*;

/// The interim node has started. It then waits for a router, and for its routing lag.
pub const INTERIM_START: &str = "joining the site";

/// An only node, each of whose steps takes at least 2 s.
fn start_slow_node() -> UpgradableSite {
    UpgradableSite::start(1, |options| options.routing_lag = Duration::from_secs(2))
}

fn get_state(site: &UpgradableSite) -> NodeState {
    site.site.get_status(0).unwrap().state
}

#[test]
fn paused_upgrade_refuses_every_change_of_state_and_keeps_a_cordon() {
    let site = UpgradableSite::start(2, |options| options.routing_lag = Duration::from_secs(2));
    let clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    site.site.cordon(0).unwrap();
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log(INTERIM_START);
    let pid = site.list_new_pids()[0];
    upgrade.wait_for_log("InterimNodeReady");
    send_signal(pid, Signal::STOP);
    wait_until("the old node has given up on the interim node", || {
        let status = site.site.get_status(0).unwrap();
        (status.node_count, status.state) == (2, NodeState::Cordoned)
    });
    for command in ["drain", "undrain", "cordon"] {
        (site.site.run_on_node(0, command)).expect_failure(1, &["upgrade in place is in progress"]);
    }
    send_signal(pid, Signal::CONT);
    let outcome = upgrade.wait_for_outcome();
    // It completes if the pause came before the handover.
    let new_process_count = site.list_new_pids().len();
    assert!(
        [(Some(0), 1), (Some(1), 0)].contains(&(outcome.exit_code, new_process_count)),
        "{outcome:?}"
    );
    assert_eq!(get_state(&site), NodeState::Cordoned);
    verify_clients(clients);
}

#[test]
fn rebalance_plans_no_transfer_for_an_interim_node() {
    let site = UpgradableSite::start(2, |options| options.routing_lag = Duration::from_secs(1));
    let _clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    let mut upgrade = site.start_first_upgrade();
    wait_until("the old node has handed its connections over", || {
        upgrade.has_ended() || (site.site.get_status(0)).is_ok_and(|it| it.connections == 0)
    });
    let outcome = site.site.run_as_admin("rebalance --dry-run --json");
    let plan = outcome.expect_success().parse_json();
    for transfer in plan["transfers"].as_array().unwrap() {
        let ids = [&transfer["source"], &transfer["target"]];
        assert!(ids.iter().all(|id| id.as_u64().unwrap() <= 2), "{plan}");
    }
    upgrade.wait_for_outcome().expect_success();
}

#[test]
fn rebalance_includes_a_node_whose_upgrade_has_just_ended() {
    let mut site = UpgradableSite::start(2, |_| {});
    let _clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    site.upgrade_first_node().expect_success();
    let outcome = site.site.run_as_admin("rebalance --dry-run --json");
    let plan = outcome.expect_success().parse_json();
    assert_eq!(plan["transfers"][0]["source"], 1, "{plan}");
}

#[test]
fn interim_node_that_cannot_join_takes_no_packet_and_exits() {
    let mut site = UpgradableSite::start(1, |options| {
        (options.mode, options.router_count) = (ReplyMode::Direct, 0)
    });
    let options = create_client_options(&site.site.describe(), CLIENT_COUNT as usize);
    let clients = connect_voice_clients(options);
    let other_site = TestSite::prepare_with(1, |_| {}, |_| {});
    let other_keyring = (other_site.directory()).join(&other_site.layout.nodes[0].keyring);
    site.edit_first_config(|config| config.keyring = other_keyring);
    (site.upgrade_first_node()).expect_failure(1, &["exchanges no heartbeats"]);
    assert_eq!(site.list_new_pids(), [0; 0]);
    assert!(!has_logged(&site.site.nodes[0], "Undrain"));
    assert_eq!(verify_clients(clients).counters.datagrams_lost, 0);
}

#[test]
fn unusable_interim_node_takes_no_new_client() {
    let mut site = UpgradableSite::start(1, |options| options.mode = ReplyMode::Direct);
    let mut clients = vec![site.site.connect_clients(10)];
    site.edit_first_config(|config| config.service.addresses[0].set_ip([127, 0, 0, 2].into()));
    let mut upgrade = site.start_first_upgrade();
    upgrade.wait_for_log("InterimNodeReady");
    while !upgrade.has_ended() && clients.len() < 4 {
        let mut options = create_client_options(&site.site.describe(), 20);
        // Their handshakes would succeed on the interim node, whose connections the old one refuses.
        options.accepts_any_reply_source = true;
        clients.push(connect_clients(options));
    }
    (upgrade.wait_for_outcome()).expect_failure(1, &["cannot reply from the service address"]);
    assert_eq!(site.list_new_pids(), [0; 0]);
    site.site.nodes[0].check_running().unwrap();
    clients.into_iter().for_each(|it| drop(verify_clients(it)));
}

#[test]
fn old_process_stays_if_the_new_node_could_not_bind_its_ports() {
    let mut site = UpgradableSite::start(1, |_| {});
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    site.edit_first_config(|config| config.metrics_address = listener.local_addr().ok());
    (site.upgrade_first_node()).expect_failure(1, &["cannot bind TCP address"]);
    site.site.nodes[0].check_running().unwrap();
}

#[test]
fn old_process_stays_if_the_new_node_could_not_use_xdp() {
    let mut site = UpgradableSite::start(1, |options| {
        (options.mode, options.router_count) = (quic_handoff_config::ReplyMode::Direct, 0);
    });
    site.edit_first_config(|config| {
        config.xdp = Some(quic_handoff_config::XdpConfig {
            interface: "absent0".into(),
            gateway_mac: [2, 0, 0, 0, 0, 1],
        });
    });
    (site.upgrade_first_node()).expect_failure(1, &["absent0"]);
    site.site.nodes[0].check_running().unwrap();
}

#[test]
fn death_of_the_old_process_is_reported_as_a_loss() {
    let mut site = UpgradableSite::start(1, |_| {});
    let _clients = site.site.connect_clients(CLIENT_COUNT as usize);
    stop_router(&mut site.site, 0);
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log(INTERIM_START);
    site.site.nodes[0].kill().unwrap();
    site.site.routers[0].start().unwrap();
    (upgrade.wait_for_outcome()).expect_failure(6, &["about 100 connections are lost"]);
    assert_eq!(site.list_new_pids(), [site.get_first_pid()]);
    verify_clients(site.site.connect_clients(10));
}

#[test]
fn clients_that_time_out_in_a_pause_are_reported_as_a_loss() {
    let mut site = UpgradableSite::start(1, |_| {});
    let mut options = create_client_options(&site.site.describe(), 20);
    let workload = "[connection]\nidle_timeout = '8s'\n[[class]]\nname = 'voice'\nrtt_ms = 2\ndatagrams = { rate_hz = 50, bytes = 100 }";
    options.workload = Workload::parse(workload).unwrap();
    let clients = connect_clients(options);
    stop_router(&mut site.site, 0);
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log("state=serving");
    site.site.nodes[0].pause().unwrap();
    site.site.routers[0].start().unwrap();
    let resume_time = std::time::Instant::now() + Duration::from_secs(4);
    wait_until("the clients have timed out", || {
        clients.get_progress().failed_count == 20 && std::time::Instant::now() >= resume_time
    });
    site.site.nodes[0].resume().unwrap();
    let outcome = upgrade.wait_for_outcome();
    assert_ne!(outcome.exit_code, Some(0), "{outcome:?}");
}

#[test]
fn clients_that_time_out_after_confirming_the_last_drain_are_reported_as_a_loss() {
    const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
    let site = UpgradableSite::start(1, |options| options.routing_lag = Duration::from_secs(1));
    let mut options = create_client_options(&site.site.describe(), 10);
    options.workload.connection.idle_timeout = IDLE_TIMEOUT;
    options.workload.connection.keep_alive_interval = Duration::from_millis(200);
    options.replaces_failed_connections = true;
    let _clients = connect_clients(options);
    // On a busy machine, an upgrade can end before the signal arrives.
    let (upgrade, pid) = std::iter::repeat_with(|| site.start_first_upgrade())
        .take(5)
        .find_map(|upgrade| {
            upgrade.wait_for_log("state=drained");
            let pid = site.get_first_pid();
            std::thread::sleep(Duration::from_millis(300));
            send_signal(pid, Signal::STOP);
            std::thread::sleep(IDLE_TIMEOUT + Duration::from_millis(500));
            if !upgrade.read_log().contains("the drain has ended") {
                return Some((upgrade, pid));
            }
            send_signal(pid, Signal::CONT);
            upgrade.wait_for_outcome();
            None
        })
        .unwrap();
    send_signal(pid, Signal::CONT);
    (upgrade.wait_for_outcome()).expect_failure(6, &["number of lost connections is unknown"]);
}

#[test]
fn death_of_the_new_process_is_reported_as_a_loss() {
    let site = start_slow_node();
    let _clients = site.site.connect_clients(10);
    let upgrade = site.start_first_upgrade();
    wait_for_step(&site.site, false);
    send_signal(site.list_new_pids()[0], Signal::KILL);
    (upgrade.wait_for_outcome()).expect_failure(6, &["connections that it held are lost"]);
}

#[test]
fn rollout_counts_the_connections_of_a_dead_old_process_and_stops() {
    // The second command hides the status of `upgrade`.
    for suffix in ["", " || true"] {
        let mut site = UpgradableSite::start(1, |_| {});
        let _clients = site.site.connect_clients(CLIENT_COUNT as usize);
        stop_router(&mut site.site, 0);
        let command = site.create_rollout_command(&get_binary(), "");
        let mut arguments: Vec<_> = command.get_args().map(|it| it.to_owned()).collect();
        arguments.last_mut().unwrap().push(suffix);
        let mut command = create_command(arguments);
        command.current_dir(site.site.directory());
        let rollout = site.start_upgrade(command);
        rollout.wait_for_log(INTERIM_START);
        site.site.nodes[0].kill().unwrap();
        site.site.routers[0].start().unwrap();
        let outcome = (rollout.wait_for_outcome()).expect_failure(1, &["number is unknown"]);
        assert_eq!(outcome.parse_json()["lost"], CLIENT_COUNT);
    }
}

#[test]
fn cordon_in_the_second_drain_does_not_block_the_upgrade() {
    let mut site = UpgradableSite::start(2, |_| {});
    let clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    // The missing router and the invalid file hold the upgrade until the new node awaits the drain.
    stop_router(&mut site.site, 0);
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log(INTERIM_START);
    site.edit_first_config(|config| config.keyring.push("missing"));
    site.site.routers[0].start().unwrap();
    wait_until("the old process has exited", || {
        !site.site.nodes[0].is_running()
    });
    stop_router(&mut site.site, 1);
    site.edit_first_config(|_| {});
    wait_for_step(&site.site, true);
    (site.site.run_on_node(0, "cordon")).expect_failure(1, &["upgrade in place is in progress"]);
    site.site.routers[0].start().unwrap();
    upgrade.wait_for_outcome().expect_success();
    assert_eq!(get_state(&site), NodeState::Serving);
    verify_clients(clients);
}

#[test]
fn full_node_is_upgraded_while_further_clients_try_to_connect() {
    let mut site = start_site_with_slow_steps();
    site.edit_first_config(|config| config.limits.max_connections = CLIENT_COUNT as usize);
    site.site.run_on_node(0, "reload").expect_success();
    site.site.cordon(1).unwrap();
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    let mut options = create_client_options(&site.site.describe(), 40);
    options.replaces_failed_connections = true;
    options.handshake_rate = 1000;
    let further_clients = Generator::start(options).unwrap();
    site.upgrade_first_node().expect_success();
    assert_eq!(site.list_new_pids(), [site.get_first_pid()]);
    assert!(site.site.count_connections(0) >= CLIENT_COUNT);
    assert_eq!(further_clients.stop().unwrap().lost_count, 0);
    verify_clients(clients);
}

#[test]
fn process_that_a_supervisor_restarts_between_the_drains_is_replaced_too() {
    let mut site = start_site_with_slow_steps();
    let clients = site.site.connect_clients_to_node(0, CLIENT_COUNT as usize);
    let mut restarted = site.prepare_node("restarted", &site.site.layout.nodes[0]);
    stop_router(&mut site.site, 0);
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log(INTERIM_START);
    // The new node cannot start until the restarted process has the ports.
    site.edit_first_config(|config| config.keyring.push("missing"));
    site.site.routers[0].start().unwrap();
    wait_until("the old process has exited", || {
        !site.site.nodes[0].is_running()
    });
    restarted.start().unwrap();
    wait_until("the restarted process has the ports", || {
        // It exits if an attempt of the new node held one of them.
        if !restarted.is_running() && !has_logged(&restarted, "joining the site") {
            restarted.start().unwrap();
        }
        has_logged(&restarted, "joining the site")
    });
    site.edit_first_config(|_| {});
    upgrade.wait_for_outcome().expect_success();
    assert!(restarted.poll_exit().unwrap().success());
    assert_eq!(site.list_new_pids(), [site.get_first_pid()]);
    assert_eq!(site.site.count_connections(0), CLIENT_COUNT);
    verify_clients(clients);
}

#[test]
fn upgrade_ends_after_a_pause_that_outlasts_the_admin_timeout() {
    let site = start_slow_node();
    let upgrade = site.start_first_upgrade();
    upgrade.wait_for_log("NewNodeReady");
    wait_until("the interim node has announced its drain", || {
        upgrade.read_log().contains("state=drained")
    });
    let pid = site.list_new_pids()[0];
    send_signal(pid, Signal::STOP);
    std::thread::sleep(Duration::from_secs(16));
    send_signal(pid, Signal::CONT);
    let outcome = upgrade.wait_for_outcome().expect_success();
    // The interim node and the new node have each started once.
    assert_eq!(outcome.stderr.matches("joining the site").count(), 2);
    verify_clients(site.site.connect_clients(10));
}

#[test]
fn interrupted_rollout_resumes_while_its_upgrade_still_runs() {
    let mut site = start_site_with_slow_steps();
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);
    let program = site.copy_program();
    let rollout = site.start_upgrade(site.create_rollout_command(&program, "--if-needed"));
    rollout.wait_for_log("InterimNodeReady");
    drop(rollout);
    let outcome = site.run_upgrade(site.create_rollout_command(&program, "--if-needed"));
    assert_eq!(
        outcome.expect_success().parse_json()["patched"],
        json!([1, 2])
    );
    assert_eq!(site.list_new_pids().len(), 2);
    verify_clients(clients);
}

#[test]
fn new_process_keeps_the_log_options() {
    let mut site = UpgradableSite::start(1, |_| {});
    site.site.nodes[0].arguments = ["--log-format", "json", "--log=info"]
        .map(Into::into)
        .into();
    site.site.restart_node(0).unwrap();
    for _ in 0..2 {
        let outcome = site.upgrade_first_node().expect_success();
        let line = outcome.stderr.lines().find(|it| it.contains(INTERIM_START));
        serde_json::from_str::<serde_json::Value>(line.unwrap()).unwrap();
    }
}
