//! `connection find` and `connection close`.

use serde_json::Value;

use crate::support::*;

#[test]
fn player_is_found_after_a_handoff_and_then_closed() {
    let site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 5);
    site.run_on_node(0, "drain").expect_success();
    let find = |options: &str| site.run_as_admin(&format!("connection find {options}"));
    let list_connections = |options: &str| -> Vec<Value> {
        let report = find(&format!("--json {options}")).parse_json();
        report["connections"].as_array().unwrap().clone()
    };
    let connections = list_connections("--address 127.0.0.1");
    assert_eq!(connections.len(), 5);
    for connection in &connections {
        assert_eq!(connection["server_id"], 2);
        assert!(connection["handoffs"].as_u64() >= Some(1), "{connection}");
        assert!(connection["round_trip_time_ms"].as_f64() > Some(0.0));
        assert!(connection["sent_packets"].as_u64() > connection["lost_packets"].as_u64());
    }
    let outcome = find("--address 127.0.0.1 --limit 2").expect_success();
    assert_eq!(outcome.stdout.lines().count(), 3);
    assert!(outcome.stderr.contains("more connections than --limit"));
    find("--address 192.0.2.1").expect_failure(1, &["no connection", "2 nodes"]);

    let [address, key] = ["client_address", "key"].map(|it| connections[0][it].as_str().unwrap());
    assert!(find(&format!("--address {address}")).stdout.contains(key));
    let close = || site.run_as_admin(&format!("connection close {key}"));
    assert!(close().expect_success().stdout.contains(address));
    wait_until("the connection has ended", || {
        !find(&format!("--address {address}")).stdout.contains(key)
    });
    close().expect_failure(1, &["was not found"]);
    let error = clients.stop().unwrap().check_connections().unwrap_err();
    assert_eq!(
        site.get_status(1).unwrap().counters["closed_connections.server"],
        1,
        "{error}"
    );
}

#[test]
fn search_names_a_silent_node() {
    let mut site = TestSite::start(2);
    let _clients = site.connect_clients_to_node(1, 1);
    site.nodes[1].kill().unwrap();
    wait_until("node 2 is silent", || {
        site.get_status(0).unwrap().node_count == 1
    });
    let outcome = site.run_as_admin("connection find --json --address 127.0.0.1");
    let outcome = outcome.expect_failure(1, &["node 2 is silent"]);
    assert_eq!(
        outcome.parse_json()["unanswered_nodes"],
        serde_json::json!([2])
    );
}
