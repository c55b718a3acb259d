//! Upgrades in place from the previous release, and rollbacks to it.

use std::process::Command;

use super::failures::INTERIM_START;
use super::site::UpgradableSite;
use super::{CLIENT_COUNT, stop_router};
use crate::previous_release::build_previous_release;
use crate::support::*;

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn site_of_the_previous_release_is_upgraded_in_place_and_rolled_back() {
    let old_binary = build_previous_release();
    let mut site = UpgradableSite::start(2, |options| options.binary = old_binary.clone());
    let clients = site.site.connect_clients(CLIENT_COUNT as usize);

    // A failed upgrade leaves a cordon.
    site.site.cordon(0).unwrap();
    site.edit_first_config(|config| config.limits.max_connections = 1);
    site.upgrade_first_node().expect_failure(1, &["room for 1"]);
    assert_eq!(
        site.site.get_status(0).unwrap().state.to_string(),
        "cordoned"
    );
    site.edit_first_config(|_| {});
    site.site.undrain(0).unwrap();

    for binary in [get_binary(), old_binary] {
        let rollout = site.create_rollout_command(&binary, "--if-needed");
        let report = site.run_upgrade(rollout).expect_success().parse_json();
        assert_eq!(report["patched"], serde_json::json!([1, 2]));
        let mut command = Command::new(&binary);
        command.args(["upgrade", "--if-needed", "--config"]);
        command.arg(site.site.routers[0].config_path());
        let outcome = site.run_upgrade(command).expect_success();
        assert!(outcome.stdout.contains("now runs as"), "{outcome:?}");
    }
    verify_clients(clients);
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn rollout_stops_if_the_old_process_dies_in_a_rollback() {
    let old_binary = build_previous_release();
    let mut site = UpgradableSite::start(1, |_| {});
    let _clients = site.site.connect_clients(10);
    // Without a router the interim node is not ready, which holds the rollback before its handover.
    stop_router(&mut site.site, 0);
    let rollout = site.start_upgrade(site.create_rollout_command(&old_binary, ""));
    rollout.wait_for_log(INTERIM_START);
    site.site.nodes[0].kill().unwrap();
    site.site.routers[0].start().unwrap();
    (rollout.wait_for_outcome()).expect_failure(1, &["old process ended"]);
}
