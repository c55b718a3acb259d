//! Nodes that are slow, full or leaving make a rollout slower, and do not stop it.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use quic_handoff_cluster::{ClusterOptions, spawn_dependent_process};
use serde_json::json;

use crate::support::*;

#[test]
fn rollout_continues_after_a_scale_in() {
    let mut site = TestSite::start(5);
    let clients = site.connect_clients(20);
    // Node 1 is patched by then, and node 5 is not.
    let stop_nodes = format!(
        "{{ test $QUIC_HANDOFF_SERVER_ID != 2 || for id in 1 5; do \
         pid=$('{}' status --json --config node-$id.toml | grep -o '\"pid\":[0-9]*' | cut -d: -f2); \
         kill $pid; while grep -qs '^State:.[^Z]' /proc/$pid/status; do sleep 0.05; done; done; }}",
        get_binary().display()
    );
    let report = (site.run_rollout(&stop_nodes, "").expect_success()).parse_json();
    assert_eq!(report["patched"], json!([1, 2, 3, 4]));
    assert_eq!(report["stopped"], json!([1, 5]));
    verify_clients(clients);
}

#[test]
fn drains_that_are_refused_together_run_in_turn() {
    let mut site = TestSite::start_with(
        4,
        |_| {},
        |layout| (layout.nodes.iter_mut()).for_each(|node| node.drain.min_serving_nodes = 3),
    );
    let clients = site.connect_clients(20);
    let outcome = (site.run_rollout("true", "--max-unavailable 3")).expect_success();
    assert!(outcome.stderr.contains("the site is slow"), "{outcome:?}");
    assert_eq!(outcome.parse_json()["remaining"], json!([]));
    verify_clients(clients);
}

#[test]
fn node_that_dies_before_its_turn_does_not_stop_the_others() {
    let mut site = TestSite::start(4);
    let kill_node = format!(
        "{{ test $QUIC_HANDOFF_SERVER_ID != 1 || kill -KILL {}; }}",
        site.nodes[1].pid().unwrap()
    );
    let outcome = (site.run_rollout(&kill_node, "")).expect_failure(1, &["node 2: not patched"]);
    assert_eq!(outcome.parse_json()["patched"], json!([1, 3, 4]));
}

#[test]
fn rollout_resumes_after_a_patched_node_has_drained_and_stopped() {
    let mut site = TestSite::start(4);
    site.run_rollout("test $QUIC_HANDOFF_SERVER_ID = 1", "")
        .expect_failure(1, &["node 2"]);
    site.drain(0).unwrap();
    site.nodes[0].kill().unwrap();
    wait_until("nodes 3 and 4 have dropped node 1", || {
        (2..4).all(|index| !site.get_status(index).unwrap().missing_nodes.is_empty())
    });
    let outcome = site.run_rollout("true", "--resume").expect_success();
    assert_eq!(outcome.parse_json()["patched"], json!([2, 3, 4]));
}

/// Runs a rollout whose command does nothing on node 1, and waits for the file `continue` on the
/// others. Pauses node 1 once `is_due`, and resumes it when the rollout has printed `expected_text`.
fn check_pause(skipped_ids: &str, is_due: fn(&TestSite) -> bool, expected_text: &str) {
    // The routing lag keeps a drain in progress for long enough to pause its node.
    let set_lag = |options: &mut ClusterOptions| options.routing_lag = Duration::from_secs(2);
    let mut site = TestSite::start_with(3, set_lag, |_| {});
    let script = "test $QUIC_HANDOFF_SERVER_ID = 1 || \
        { touch waiting; until test -e continue; do sleep 0.05; done; }";
    let mut command = create_command("rollout --config admin.toml --no-restart --skip".split(' '));
    command.args([skipped_ids, "--exec", script]);
    command.current_dir(site.directory()).stderr(Stdio::piped());
    let mut rollout = spawn_dependent_process(command).unwrap();
    wait_until("the pause is due", || is_due(&site));
    site.nodes[0].pause().unwrap();
    let mut lines = BufReader::new(rollout.stderr.take().unwrap())
        .lines()
        .map(Result::unwrap);
    assert!(lines.any(|line| line.contains(expected_text)));
    site.nodes[0].resume().unwrap();
    std::fs::write(site.directory().join("continue"), "").unwrap();
    let output = Vec::from_iter(lines);
    assert!(rollout.wait().unwrap().success(), "{output:?}");
}

#[test]
fn call_that_times_out_is_repeated() {
    let is_draining = |site: &TestSite| site.get_status(0).unwrap().drain.is_some();
    check_pause("2,3", is_draining, "trying again");
}

#[test]
fn patched_node_that_falls_silent_only_delays_the_rollout() {
    let is_patched = |site: &TestSite| site.directory().join("waiting").exists();
    check_pause("3", is_patched, "it is silent");
}
