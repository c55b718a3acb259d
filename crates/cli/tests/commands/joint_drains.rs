//! `drain`, `undrain` and `cordon` of several nodes at once.

use quic_handoff_load::Generator;
use serde_json::json;

use crate::support::*;

/// Nodes 1 and 2 of four are in the rack `r12`, and have 10 clients each.
fn start_site(min_serving_nodes: usize, peer_limit: usize) -> (TestSite, [Generator; 2]) {
    let site = TestSite::start_with(
        4,
        |_| {},
        |layout| {
            for (node, rack) in layout.nodes.iter_mut().zip(["r12", "r12", "r13", "r13"]) {
                node.labels = [("rack", rack), ("zone", "a")]
                    .map(|(name, value)| (name.to_owned(), value.to_owned()))
                    .into();
                node.drain.min_serving_nodes = min_serving_nodes;
                if rack == "r13" {
                    node.limits.max_connections = peer_limit;
                }
            }
        },
    );
    let clients = [0, 1].map(|index| site.connect_clients_to_node(index, 10));
    (site, clients)
}

fn list_states(site: &TestSite) -> [String; 4] {
    [0, 1, 2, 3].map(|index| site.get_status(index).unwrap().state.to_string())
}

#[test]
fn nodes_of_a_rack_drain_together_and_only_to_the_others() {
    let (site, clients) = start_site(2, 100);
    let plan = site.run_as_admin("drain --node 1,2 --dry-run --json");
    let plan = plan.expect_success().parse_json();
    let targets = plan["targets"].as_array().unwrap().iter();
    let target_ids = Vec::from_iter(targets.map(|it| it["server_id"].as_u64().unwrap()));
    assert_eq!((&plan["connections"], target_ids), (&json!(20), vec![3, 4]));
    assert_eq!(list_states(&site), ["serving"; 4]);

    let result = site.run_as_admin("drain --select zone=a,rack=r12 --json");
    let result = result.expect_success().parse_json();
    assert_eq!([&result["moved"], &result["remaining"]], [20, 0]);
    let nodes = ["1", "2"].map(|id| &result["nodes"][id]);
    assert_eq!(nodes.map(|it| &it["moved"]), [10, 10]);
    let times = nodes.map(|it| it["safe_to_stop_ms"].as_f64().unwrap());
    assert_eq!(result["safe_to_stop_ms"], times[0].max(times[1]));
    assert_eq!(
        list_states(&site),
        ["drained", "drained", "serving", "serving"]
    );

    // The command can be repeated, for example after its interruption.
    site.run_as_admin("drain --node 1,2").expect_success();
    site.run_as_admin("cordon --select rack=r12")
        .expect_success();
    assert_eq!(list_states(&site)[..3], ["cordoned", "cordoned", "serving"]);
    site.run_as_admin("undrain --node 2,1").expect_success();
    assert_eq!(list_states(&site), ["serving"; 4]);
    assert_eq!(clients.map(|it| verify_clients(it).moved_count), [10, 10]);
}

#[test]
fn drains_that_are_possible_only_alone_are_all_refused() {
    for (min_serving_nodes, peer_limit, reason) in [
        (3, 100, "together the drains would leave 2 serving nodes"),
        (1, 8, "room for 16 connections, but together 20 must move"),
    ] {
        let (site, clients) = start_site(min_serving_nodes, peer_limit);
        (site.run_as_admin("drain --node 1 --target 3,4 --dry-run")).expect_success();
        let plan = site.run_as_admin("drain --node 1,2 --dry-run");
        assert!(
            plan.exit_code == Some(3) && plan.stdout.contains(reason),
            "{plan:?}"
        );
        (site.run_as_admin("drain --node 1,2")).expect_failure(3, &[reason]);
        assert_eq!(list_states(&site), ["serving"; 4]);
        assert_eq!(clients.map(|it| verify_clients(it).moved_count), [0, 0]);
    }
}

#[test]
fn wrong_selection_changes_nothing() {
    let site = TestSite::start(4);
    for (words, exit_code, message) in [
        ("drain --node 1,9", 1, "has no live node 9"),
        ("drain --select rack=r1", 1, "has the labels rack=r1"),
        ("drain --select rack", 2, "expected NAME=VALUE"),
        ("drain --node 1,2 --target 2", 1, "--target 2 is one of"),
        ("drain --node 1,2,3,4", 3, "would leave 0 serving nodes"),
    ] {
        site.run_as_admin(words)
            .expect_failure(exit_code, &[message]);
    }
    assert_eq!(list_states(&site), ["serving"; 4]);
}

#[test]
fn rack_with_a_silent_node_is_not_reported_as_safe_to_stop() {
    let (mut site, _clients) = start_site(1, 100);
    site.nodes[1].pause().unwrap();
    wait_until("the other nodes have dropped node 2", || {
        let mut statuses = [0, 2, 3].into_iter().map(|it| site.get_status(it).unwrap());
        statuses.all(|status| status.node_count == 3 && !status.silent_nodes.is_empty())
    });
    (site.run_as_admin("drain --select rack=r12"))
        .expect_failure(1, &["node 2 is silent", "--node 1 "]);
    assert_eq!(site.get_status(0).unwrap().state.to_string(), "serving");
    site.run_as_admin("drain --node 1").expect_success();
}
