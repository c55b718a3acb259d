//! One machine's failure does not stop a rollout. A second one does, and so does a crash.

use crate::support::*;

/// The last byte of each node's IP address.
const HOST_BYTES: [u8; 9] = [2, 2, 3, 3, 1, 1, 1, 1, 1];

/// Runs a rollout in which the nodes `killed_ids` end together once the first four have been patched.
fn run_rollout_with_kills(killed_ids: &str) -> Outcome {
    let mut site = TestSite::start_with(
        HOST_BYTES.len(),
        |_| {},
        |layout| {
            for (index, node) in layout.nodes.iter_mut().enumerate() {
                (node.site.address).set_ip([127, 0, 0, HOST_BYTES[index]].into());
                layout.admin.nodes[index] = node.site.address;
            }
        },
    );
    let script = format!(
        r#"case $QUIC_HANDOFF_SERVER_ID in
        [1-4]) ;;
        5)  until test $(grep -oi '"patched"' rollout-*.json | wc -l) -ge 4; do sleep 0.05; done
            pids=$(for id in {killed_ids}; do
                '{}' status --json --config node-$id.toml | grep -o '"pid":[0-9]*' | cut -d: -f2
            done)
            kill -STOP $pids; kill -KILL $pids; touch killed;;
        *)  until test -e killed; do sleep 0.05; done;;
        esac"#,
        get_binary().display()
    );
    site.run_rollout(&script, "--max-unavailable 3")
}

#[test]
fn rollout_patches_the_other_nodes_after_one_machine_has_failed() {
    let outcome = run_rollout_with_kills("1 2").expect_failure(
        1,
        &["machine 127.0.0.2 has failed", "node 1, 2 is down, paused"],
    );
    let report = outcome.parse_json();
    assert_eq!(report["remaining"], serde_json::json!([]));
    assert_eq!(report["failures"].as_array().unwrap().len(), 1, "{report}");
}

#[test]
fn crash_beside_a_running_node_stops_the_rollout() {
    let outcome = run_rollout_with_kills("1").expect_failure(1, &["patched node 1 is down: "]);
    assert!(!outcome.stderr.contains("the rollout continues"));
}

#[test]
fn second_failed_machine_stops_the_rollout() {
    run_rollout_with_kills("1 2 3 4").expect_failure(1, &["the rollout continues", " is down: "]);
}
