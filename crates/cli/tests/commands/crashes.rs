//! What clients learn when their node crashes. Their idle timeout is 20 s, so a reset is the only
//! way in which a connection can end as `Reset`.

use std::time::Duration;

use quic_handoff_config::{RotationStep, SiteKeyring};
use quic_handoff_load::Generator;
use rustix::process::Signal;

use crate::support::*;

pub const CLIENT_COUNT: usize = 20;

pub fn count_resets(site: &TestSite, indexes: &[usize]) -> u64 {
    let get_count = |&index| site.get_status(index).unwrap().counters["packets.stateless_reset"];
    indexes.iter().map(get_count).sum()
}

#[track_caller]
pub fn verify_resets(clients: Generator) {
    let report = clients.stop().unwrap();
    assert_eq!(report.reset_count, CLIENT_COUNT as u64, "{report}");
}

fn check_crash(prove_death: impl FnOnce(&mut TestSite)) {
    let site = TestSite::start_with(3, |options| options.workers = 2, |_| {});
    check_crash_in_site(site, prove_death);
}

/// Crashes node 1 after its connections have arrived by a handoff, beside others that survive.
pub fn check_crash_in_site(mut site: TestSite, prove_death: impl FnOnce(&mut TestSite)) {
    // These have left node 1, so their IDs and tokens from there must stay secret.
    let survivors = site.connect_clients_to_node(0, CLIENT_COUNT);
    survivors.set_blackhole(0..CLIENT_COUNT, true);
    wait_until_packets_have_arrived();
    site.cordon(1).unwrap();
    site.drain(0).unwrap();
    site.undrain(0).unwrap();
    site.undrain(1).unwrap();
    let clients = site.connect_clients_to_node(1, CLIENT_COUNT);
    site.cordon(2).unwrap();
    site.drain(1).unwrap();
    site.undrain(1).unwrap();
    site.undrain(2).unwrap();
    wait_until_packets_have_arrived();

    site.nodes[0].kill().unwrap();
    prove_death(&mut site);
    survivors.set_blackhole(0..CLIENT_COUNT, false);
    verify_resets(clients);
    verify_clients(survivors);
}

#[test]
fn restart_resets_only_the_connections_that_died() {
    check_crash(|site| site.nodes[0].start().unwrap());
}

#[test]
fn supervisor_report_resets_only_the_connections_that_died() {
    check_crash(|site| {
        let outcome = site.run_on_node(0, "report-exit").expect_success();
        assert!(outcome.stdout.contains("node 1 is dead"), "{outcome:?}");
    });
}

#[test]
fn operator_declaration_resets_only_the_connections_that_died() {
    check_crash(|site| {
        wait_until("the site has stopped hearing node 1", || {
            site.run_as_admin("declare-dead --node 1").exit_code == Some(0)
        });
    });
}

#[test]
fn running_or_unknown_node_cannot_be_reported_or_declared_dead() {
    let site = TestSite::start(2);
    (site.run_on_node(0, "report-exit")).expect_failure(1, &["node 1 is still running"]);
    (site.run_as_admin("declare-dead --node 2")).expect_failure(1, &["node 2 is not dead"]);
    (site.run_as_admin("declare-dead --node 7")).expect_failure(1, &["has heard of node 7"]);
}

#[test]
fn isolated_node_cannot_declare_a_live_one_dead() {
    let site = TestSite::start_with(
        3,
        |options| {
            (options.router_count, options.mode) = (0, quic_handoff_config::ReplyMode::Direct)
        },
        |_| {},
    );
    // With another site key, node 1 exchanges no heartbeats, but its admin API answers.
    let path = site.directory().join("keyring.toml");
    let mut keyring = SiteKeyring::load(&path).unwrap();
    for step in [
        RotationStep::Add,
        RotationStep::Activate,
        RotationStep::Retire,
    ] {
        keyring.rotate_site_keys(step).unwrap();
        keyring.save(&path).unwrap();
        site.run_on_node(0, "reload").expect_success();
    }
    wait_until("node 1 is isolated", || {
        site.get_status(0).unwrap().node_count == 1
    });
    (site.run_as_admin("declare-dead --node 3")).expect_failure(1, &["node 3 is not dead"]);
}

#[test]
fn paused_node_keeps_its_connections_while_another_crashes() {
    let mut site = TestSite::start(3);
    let paused_clients = site.connect_clients_to_node(1, CLIENT_COUNT);
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);
    site.nodes[1].send_signal(Signal::STOP).unwrap();
    site.nodes[0].kill().unwrap();
    site.nodes[0].start().unwrap();
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(count_resets(&site, &[0, 2]), 0);
    site.nodes[1].send_signal(Signal::CONT).unwrap();
    verify_resets(clients);
    verify_clients(paused_clients);
}

#[test]
fn node_that_was_declared_dead_stops_when_it_resumes() {
    let mut site = TestSite::start(2);
    site.nodes[1].send_signal(Signal::STOP).unwrap();
    wait_until("the site has stopped hearing node 2", || {
        site.run_on_node(0, "declare-dead --node 2").exit_code == Some(0)
    });
    site.nodes[1].send_signal(Signal::CONT).unwrap();
    wait_until("node 2 has exited", || !site.nodes[1].is_running());
    assert!(site.nodes[1].read_log_tail().contains("declared dead"));
}

#[test]
fn runtime_directory_lets_a_restart_reset_clients_while_another_node_is_paused() {
    let runtime_directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut site = TestSite::start_with(2, |options| options.workers = 2, |_| {});
    let variable = ("RUNTIME_DIRECTORY".into(), runtime_directory.path().into());
    site.nodes[0].environment.push(variable);
    site.restart_node(0).unwrap();
    // These are on the paused node, and still have the IDs of the crashed process.
    let survivors = site.connect_clients_to_node(0, CLIENT_COUNT);
    survivors.set_blackhole(0..CLIENT_COUNT, true);
    wait_until_packets_have_arrived();
    site.drain(0).unwrap();
    site.undrain(0).unwrap();
    let clients = site.connect_clients_to_node(0, CLIENT_COUNT);

    site.nodes[1].pause().unwrap();
    site.nodes[0].restart().unwrap();
    survivors.set_blackhole(0..CLIENT_COUNT, false);
    verify_resets(clients);
    std::thread::sleep(Duration::from_secs(2));
    site.nodes[1].resume().unwrap();
    verify_clients(survivors);
}
