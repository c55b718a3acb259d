//! Upgrades in place from the previous release, and rollbacks to it.

use std::fs::Permissions;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::PathBuf;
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

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn version_differs_from_that_of_the_previous_release() {
    let read_version = |binary| {
        Command::new(binary)
            .arg("--version")
            .output()
            .unwrap()
            .stdout
    };
    assert_ne!(
        read_version(get_binary()),
        read_version(build_previous_release())
    );
}

#[test]
#[ignore = "needs the git history, and builds an earlier commit"]
fn resumed_rollout_fails_if_its_command_now_installs_another_release() {
    let old_binary = build_previous_release();
    let mut site = UpgradableSite::start(2, |options| options.binary = old_binary.clone());
    let directory = site.site.directory().to_owned();
    let (program, link) = (directory.join("program"), directory.join("release"));
    let script = format!(
        "#!/bin/sh\ncd {directory:?}\ntest ! -e broken-$QUIC_HANDOFF_SERVER_ID && exec {link:?} \"$@\""
    );
    std::fs::write(&program, script).unwrap();
    std::fs::set_permissions(&program, Permissions::from_mode(0o755)).unwrap();
    let mut run_rollout = |binary: PathBuf, option: Option<&str>| {
        let _ = std::fs::remove_file(&link);
        symlink(binary, &link).unwrap();
        let mut rollout = site.create_rollout_command(&program, "");
        rollout.args(option);
        site.run_upgrade(rollout)
    };
    std::fs::write(directory.join("broken-2"), "").unwrap();
    run_rollout(get_binary(), None).expect_failure(1, &["node 1: serving again"]);
    std::fs::remove_file(directory.join("broken-2")).unwrap();
    run_rollout(old_binary.clone(), None).expect_failure(1, &["--from-start"]);
    let outcome = run_rollout(old_binary, Some("--from-start")).expect_success();
    assert_eq!(outcome.parse_json()["patched"].as_array().unwrap().len(), 2);
}
