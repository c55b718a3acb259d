//! A rollout that is killed before it has reported a drain's losses.

use std::time::Duration;

use quic_handoff_admin::{DrainOptions, DrainProgress};

use crate::support::*;

fn get_drain(site: &TestSite) -> DrainProgress {
    site.get_status(0).unwrap().drain.unwrap_or_default()
}

/// The third node serves while a target restarts, so the drain is not refused. A worker paces at
/// least 2,400 connections over `drain_duration`, so 80 take 2 s.
fn start_site_with_slow_drain() -> TestSite {
    TestSite::start_with(
        3,
        |_| {},
        |layout| layout.nodes[0].handoff.drain_duration = Some(Duration::from_secs(60)),
    )
}

/// Restarts a target of the rollout's first drain, and kills the rollout in that drain or after it.
fn check_interruption(is_killed_in_drain: bool) {
    let mut site = start_site_with_slow_drain();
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

/// A drain whose target restarts stands for a handover whose new process dies.
#[test]
fn resumed_rollout_in_place_reports_the_losses_of_an_undone_upgrade_once() {
    let mut site = start_site_with_slow_drain();
    let _clients = site.connect_clients_to_node(0, 160);
    let count_reported_losses = |site: &mut TestSite, options: &str| {
        let outcome = site.run_rollout("false", &format!("--in-place {options}"));
        outcome.expect_failure(1, &["node 1"]).parse_json()["unrecovered"].clone()
    };
    assert_eq!(count_reported_losses(&mut site, ""), 0);
    let options = DrainOptions {
        preferred_targets: vec![quic_handoff::ServerId(2)],
        ..DrainOptions::default()
    };
    site.connect_admin(0)
        .unwrap()
        .start_drain(&options)
        .unwrap();
    wait_until("a client has confirmed node 2", || {
        get_drain(&site).confirmed > 0 && site.count_connections(1) > 0
    });
    site.nodes[1].restart().unwrap();
    wait_until("the drain has ended", || {
        get_drain(&site).phase.is_finished()
    });
    let lost_count = get_drain(&site).unrecovered;
    assert!(lost_count > 0);
    assert_eq!(count_reported_losses(&mut site, ""), lost_count);
    assert_eq!(count_reported_losses(&mut site, ""), 0);
    assert_eq!(
        count_reported_losses(&mut site, "--state-file other.json"),
        0
    );
}
