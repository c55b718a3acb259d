//! The options of `drain`, and the commands that inspect and balance a site.

use std::time::Duration;

use quic_handoff_admin::{DrainOptions, DrainPhase};

use crate::support::*;

#[test]
fn dry_run_reports_targets_and_moves_nothing() {
    let site = TestSite::start(3);
    let clients = site.connect_clients_to_node(0, 20);
    let plan = site
        .run_on_node(0, "drain --dry-run --json")
        .expect_success()
        .parse_json();
    assert_eq!(plan["connections"], 20);
    assert_eq!(plan["targets"].as_array().unwrap().len(), 2);
    assert_eq!(site.get_status(0).unwrap().state.to_string(), "serving");
    assert_eq!(verify_clients(clients).moved_count, 0);
}

#[test]
fn canary_moves_exactly_the_limit_to_the_target() {
    let site = TestSite::start_with(3, |options| options.workers = 2, |_| {});
    let clients = site.connect_clients_to_node(0, 20);
    site.run_as_admin("drain --node 1 --limit 7 --target 3")
        .expect_success();
    assert_eq!(
        [0, 1, 2].map(|index| site.count_connections(index)),
        [13, 0, 7]
    );
    assert_eq!(site.get_status(0).unwrap().state.to_string(), "serving");
    assert_eq!(verify_clients(clients).moved_count, 7);
}

#[test]
fn cordoned_node_keeps_its_connections_and_gets_no_more() {
    let site = TestSite::start(2);
    let old_clients = site.connect_clients_to_node(0, 10);
    site.run_on_node(0, "cordon").expect_success();
    let new_clients = site.connect_clients(30);
    assert_eq!([0, 1].map(|index| site.count_connections(index)), [10, 30]);
    verify_clients(old_clients);
    verify_clients(new_clients);
}

#[test]
fn detached_drain_continues_and_a_second_command_joins_it() {
    let site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 20);
    site.run_on_node(0, "drain --detach").expect_success();
    let drain = site
        .run_on_node(0, "drain --json")
        .expect_success()
        .parse_json();
    assert_eq!(drain["moved"], 20);
    verify_clients(clients);
}

#[test]
fn last_serving_node_refuses_to_drain() {
    let site = TestSite::start(2);
    let clients = site.connect_clients(10);
    site.run_on_node(0, "drain").expect_success();
    site.run_on_node(1, "drain --dry-run")
        .expect_failure(3, &[]);
    let refusal = site
        .run_on_node(1, "drain --json")
        .expect_failure(3, &["refused", "serving"]);
    assert_eq!(refusal.parse_json()["remaining"], 10);
    verify_clients(clients);
}

#[test]
fn simultaneous_drains_leave_a_serving_node() {
    let site = TestSite::start(2);
    let clients = site.connect_clients(20);
    for _ in 0..5 {
        let results = std::thread::scope(|scope| {
            let site = &site;
            [0, 1]
                .map(|index| scope.spawn(move || site.drain(index)))
                .map(|thread| thread.join().unwrap())
        });
        assert!(results.iter().any(Result::is_err), "{results:?}");
        site.undrain(0).unwrap();
        site.undrain(1).unwrap();
    }
    verify_clients(clients);
}

#[test]
fn connections_that_no_target_admits_stay_or_are_closed() {
    let site = TestSite::start_with(
        2,
        |_| {},
        |layout| layout.nodes[1].limits.max_connections = 5,
    );
    let clients = site.connect_clients_to_node(0, 12);
    let outcome = site.run_on_node(0, "drain --json --timeout 2s");
    assert!(matches!(outcome.exit_code, Some(3 | 4)), "{outcome:?}");
    assert_ne!(outcome.parse_json()["reasons"], serde_json::json!([]));
    assert_eq!(site.count_connections(0) + site.count_connections(1), 12);

    let drain = site.run_on_node(0, "drain --json --timeout 2s --on-timeout close");
    assert_eq!(drain.expect_success().parse_json()["closed"], 7);
    let report = clients.stop().unwrap();
    assert_eq!(
        (report.lost_count, report.violation_count),
        (7, 0),
        "{report}"
    );
}

#[test]
fn rebalance_evens_out_a_site() {
    let site = TestSite::start(3);
    let clients = site.connect_clients_to_node(0, 60);
    site.run_as_admin("rebalance --dry-run").expect_success();
    assert_eq!(site.count_connections(0), 60);
    let report = site
        .run_as_admin("rebalance --json")
        .expect_success()
        .parse_json();
    assert_eq!(report["moved"], 40);
    assert_eq!(
        [0, 1, 2].map(|index| site.count_connections(index)),
        [20; 3]
    );
    assert_eq!(verify_clients(clients).moved_count, 40);
}

#[test]
fn rebalance_skips_a_drained_node_that_is_powered_off() {
    let mut site = TestSite::start(3);
    let clients = site.connect_clients_to_node(0, 40);
    site.run_on_node(2, "drain").expect_success();
    site.nodes[2].kill().unwrap();
    site.run_as_admin("rebalance").expect_success();
    assert_eq!([0, 1].map(|index| site.count_connections(index)), [20; 2]);
    assert_eq!(verify_clients(clients).moved_count, 20);
}

#[test]
fn rebalance_fails_if_the_target_dies_before_the_clients_confirm_it() {
    let mut site = TestSite::start(2);
    site.cordon(1).unwrap();
    let mut options = create_client_options(&site.describe(), 10);
    // The round trip is the time within which the target must be killed.
    let workload = "[connection]\nidle_timeout = '20s'\n[[class]]\nname = 'distant'\nrtt_ms = 2000\ndatagrams = { rate_hz = 20, bytes = 100 }";
    options.workload = quic_handoff_load::Workload::parse(workload).unwrap();
    let _clients = connect_clients(options);
    wait_until("node 1 has completed the handshakes", || {
        site.count_connections(0) == 10
    });
    site.undrain(1).unwrap();
    let config = site.layout.admin_config_path();
    let rebalance = std::thread::spawn(move || run_with_config("rebalance", &config));
    wait_until("node 2 has its share", || site.count_connections(1) == 5);
    site.nodes[1].kill().unwrap();
    (rebalance.join().unwrap()).expect_failure(1, &["from node 1 to node 2 failed"]);
}

#[test]
fn inspect_follows_a_connection_to_its_new_owner() {
    let site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 3);
    let keys = site
        .run_on_node(0, "connection list")
        .expect_success()
        .stdout;
    assert_eq!(keys.lines().count(), 3);
    let inspect = format!("connection inspect {}", keys.lines().next().unwrap());
    let find_owner =
        || site.run_as_admin(&inspect).expect_success().parse_json()["server_id"].clone();
    assert_eq!(find_owner(), 1);
    site.drain(0).unwrap();
    assert_eq!(find_owner(), 2);
    site.run_as_admin("connection inspect 00000000000001")
        .expect_failure(1, &["not found"]);
    verify_clients(clients);
}

#[test]
fn site_status_lists_nodes_and_routers() {
    let site = TestSite::start(2);
    let status = site
        .run_on_node(1, "status --site --json")
        .expect_success()
        .parse_json();
    let members = status["members"].as_array().unwrap();
    let roles: Vec<_> = members
        .iter()
        .map(|member| member["role"].as_str().unwrap())
        .collect();
    assert_eq!(roles, ["node", "node", "router"]);
    let table = site.run_as_admin("status --site").expect_success().stdout;
    assert!(table.contains("nodes 2, routers 1"), "{table}");
}

#[test]
fn suspended_client_takes_no_later_state_for_the_result_of_its_drain() {
    let site = TestSite::start_with(2, |it| it.routing_lag = Duration::from_secs(1), |_| {});
    let clients = site.connect_clients_to_node(0, 20);
    let variants: [&[_]; 2] = [&["undrain", "drain --limit 1"], &["drain", "undrain"]];
    for mut commands in variants {
        let run_commands = |_: &_| {
            for command in std::mem::take(&mut commands) {
                site.run_on_node(0, command).expect_success();
            }
        };
        let mut admin = site.connect_admin(0).unwrap();
        let progress = (admin.run_drain(&DrainOptions::default(), run_commands)).unwrap();
        assert_eq!(progress.phase, DrainPhase::Cancelled, "{progress:?}");
        assert_eq!(site.get_status(0).unwrap().state.to_string(), "serving");
    }
    verify_clients(clients);
}

#[test]
fn second_command_cannot_join_a_drain_with_other_options() {
    let site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 20);
    let first = "drain --detach --target 22 --on-timeout close --timeout 10m";
    site.run_on_node(0, first).expect_success();
    for command in [
        "drain --detach --target 2",
        "drain --dry-run --on-timeout keep",
        "drain --detach --timeout 1h",
    ] {
        (site.run_on_node(0, command)).expect_failure(1, &["another `--", "undrain"]);
    }
    site.run_on_node(0, first).expect_success();
    site.run_on_node(0, "drain --detach").expect_success();
    site.run_on_node(0, "undrain").expect_success();
    site.run_on_node(0, "drain --target 2").expect_success();
    assert_eq!(verify_clients(clients).moved_count, 20);
}
