//! A rollout that is killed before it has reported a drain's losses.

use std::time::Duration;

use quic_handoff_admin::DrainProgress;

use crate::support::*;

fn get_drain(site: &TestSite) -> DrainProgress {
    site.get_status(0).unwrap().drain.unwrap_or_default()
}

/// Restarts a target of the rollout's first drain, and kills the rollout in that drain or after it.
fn check_interruption(is_killed_in_drain: bool) {
    // The third node serves while the target restarts, so the drain is not refused. A worker paces
    // at least 2,400 connections over `drain_duration`, so these 80 take 2 s.
    let mut site = TestSite::start_with(
        3,
        |_| {},
        |layout| layout.nodes[0].handoff.drain_duration = Some(Duration::from_secs(60)),
    );
    let _clients = site.connect_clients_to_node(0, 80);
    let mut command = create_command([
        "rollout",
        "--config",
        "admin.toml",
        "--exec",
        "touch started",
    ]);
    let mut rollout = command.current_dir(site.directory()).spawn().unwrap();
    wait_until("a client has moved to node 2", || {
        get_drain(&site).confirmed > 0 && site.count_connections(1) > 0
    });
    if is_killed_in_drain {
        rollout.kill().unwrap();
    }
    site.nodes[1].restart().unwrap();
    wait_until("the drain has ended", || {
        get_drain(&site).phase.is_finished()
    });
    if !is_killed_in_drain {
        wait_until("the command has run", || {
            site.directory().join("started").exists()
        });
        rollout.kill().unwrap();
    }
    rollout.wait().unwrap();
    let lost_count = get_drain(&site).unrecovered;
    assert!(lost_count > 0);
    // The target's new process is then older than the drain was long.
    std::thread::sleep(Duration::from_secs(1));

    let outcome = (site.run_rollout("true", "--resume")).expect_failure(1, &["lost in the drain"]);
    assert_eq!(outcome.parse_json()["unrecovered"], lost_count);
    site.run_rollout("true", "").expect_success();
}

#[test]
fn resumed_rollout_reports_the_losses_of_the_drain_that_it_had_started() {
    check_interruption(true);
}

#[test]
fn resumed_rollout_reports_the_losses_from_before_its_interrupted_command() {
    check_interruption(false);
}

#[test]
fn rollout_fails_if_a_patched_node_restarts_during_the_last_command() {
    let mut site = TestSite::start(3);
    let restart_first_node = "{ test $QUIC_HANDOFF_SERVER_ID != 3 || \
        { touch restart-1; while test -e restart-1; do sleep 0.01; done; }; }";
    site.run_rollout(restart_first_node, "")
        .expect_failure(1, &["patched node 1"]);
}

/// A drain and an `undrain` stand for a handover whose new process dies.
#[test]
fn resumed_rollout_in_place_reports_an_undone_upgrade_once() {
    let mut site = TestSite::start(2);
    let reports_undone_upgrade = |site: &mut TestSite, options: &str| {
        let outcome = site.run_rollout("false", &format!("--in-place {options}"));
        let report = outcome.expect_failure(1, &["node 1"]).parse_json();
        report["failures"].to_string().contains("was undone")
    };
    assert!(!reports_undone_upgrade(&mut site, ""));
    for options in ["", "--from-start"] {
        let _clients = site.connect_clients_to_node(0, 5);
        site.run_on_node(0, "drain").expect_success();
        site.undrain(0).unwrap();
        assert!(reports_undone_upgrade(&mut site, options));
        assert!(!reports_undone_upgrade(&mut site, options));
    }
    for _ in 0..2 {
        assert!(!reports_undone_upgrade(
            &mut site,
            "--state-file other.json"
        ));
    }
}
