//! An operator's drain or cordon, before and during a rollout.

use quic_handoff_admin::NodeState::{self, Cordoned, Drained, Serving};
use serde_json::json;

use crate::support::*;

fn list_states(site: &TestSite) -> Vec<NodeState> {
    let indices = 0..site.nodes.len();
    (indices.map(|index| site.get_status(index).unwrap().state)).collect()
}

/// A precondition that runs an operator's command while node `server_id` is patched.
fn run_during_patch(server_id: u16, words: &str) -> String {
    format!(
        "{{ test $QUIC_HANDOFF_SERVER_ID != {server_id} || {{ '{}' {words} --config admin.toml; }}; }}",
        get_binary().display()
    )
}

#[test]
fn rollout_leaves_held_nodes_alone_until_they_are_undrained() {
    let mut site = TestSite::start(4);
    let clients = site.connect_clients_to_node(0, 10);
    site.drain(0).unwrap();
    site.cordon(1).unwrap();
    let expected_count = site.count_connections(1);
    for expected_patched in [json!([3, 4]), json!([])] {
        let report = (site.run_rollout("true", ""))
            .expect_failure(1, &["it is drained", "undrain --node 2"])
            .parse_json();
        assert_eq!(report["patched"], expected_patched);
        assert_eq!(report["held"], json!([1, 2]));
        assert_eq!(list_states(&site), [Drained, Cordoned, Serving, Serving]);
        assert_eq!(site.count_connections(1), expected_count);
    }
    site.undrain(1).unwrap();
    let report = (site.run_rollout("true", "--skip 1").expect_success()).parse_json();
    assert_eq!(report["patched"], json!([2]));
    assert_eq!(report["moved"], expected_count);
    verify_clients(clients);
}

#[test]
fn rollout_in_place_runs_no_command_on_a_drained_node() {
    let mut site = TestSite::start(2);
    site.drain(0).unwrap();
    let outcome = site.run_rollout("true", "--in-place --skip 2");
    let report = outcome.expect_failure(1, &["it is drained"]).parse_json();
    assert_eq!(report["held"], json!([1]));
    assert_eq!(list_states(&site), [Drained, Serving]);
}

#[test]
fn drain_of_another_node_during_a_rollout_holds() {
    let mut site = TestSite::start(4);
    let precondition = [
        run_during_patch(2, "drain --node 1"),
        run_during_patch(2, "cordon --node 4"),
    ]
    .join(" && ");
    let outcome = site.run_rollout(&precondition, "");
    let report = outcome.expect_failure(1, &["it is cordoned"]).parse_json();
    assert_eq!(report["patched"], json!([1, 2, 3]));
    assert_eq!(list_states(&site), [Drained, Serving, Serving, Cordoned]);
}

#[test]
fn drain_of_the_node_that_is_being_patched_holds() {
    let mut site = TestSite::start(2);
    let precondition = run_during_patch(1, "drain --node 1") + " && sleep 2";
    site.run_rollout(&precondition, "")
        .expect_failure(1, &["drained it during the command"]);
    assert_eq!(list_states(&site), [Drained, Serving]);
}

#[test]
fn resumed_rollout_keeps_a_drain_that_an_operator_has_joined() {
    let mut site = TestSite::start(3);
    site.run_rollout("false", "").expect_failure(1, &["node 1"]);
    site.run_on_node(0, "drain").expect_success();
    let outcome = site.run_rollout("true", "--resume");
    let report = outcome.expect_failure(1, &["it is drained"]).parse_json();
    assert_eq!(report["patched"], json!([2, 3]));
    assert_eq!(list_states(&site), [Drained, Serving, Serving]);
}

#[test]
fn state_file_of_release_0_1_1_resumes_its_own_drain() {
    let mut site = TestSite::start(2);
    site.drain(0).unwrap();
    let create_record = |index: usize, stage| {
        json!({
            "address": site.layout.nodes[index].site.address, "stage": stage, "old_incarnation": null,
            "is_takeover_reported": false, "draining_incarnation": null, "known_drain_us": null,
        })
    };
    let state = json!({
        "site": "local", "command": "false", "release": null,
        "nodes": { "1": create_record(0, "started"), "2": create_record(1, "pending") },
        "unreported": { "failures": [], "lost": 0, "unrecovered": 0, "closed": 0 },
    });
    std::fs::write(
        site.directory().join("rollout-local.json"),
        state.to_string(),
    )
    .unwrap();
    let outcome = site.run_rollout("true", "--resume").expect_success();
    assert_eq!(outcome.parse_json()["patched"], json!([1, 2]));
}
