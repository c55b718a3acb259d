pub mod handshakes;
mod holds;
mod interruptions;
mod machine_failures;
mod slow_sites;
mod target_checks;

use serde_json::json;

use crate::support::*;

#[test]
fn rollout_restarts_every_node_and_moves_most_connections_once() {
    let mut site = TestSite::start(6);
    let clients = site.connect_clients(120);
    let first_count = site.count_connections(0) + site.count_connections(1);
    let list_pids = |site: &TestSite| site.nodes.iter().map(|node| node.pid()).collect::<Vec<_>>();
    let old_pids = list_pids(&site);
    let report = site
        .run_rollout("true", "--max-unavailable 2")
        .expect_success()
        .parse_json();
    assert!(list_pids(&site).iter().all(|pid| !old_pids.contains(pid)));
    assert_eq!(
        (&report["moved"], &report["lost"]),
        (&(120 + first_count).into(), &0.into())
    );
    assert!(!site.directory().join("rollout-local.json").exists());
    verify_clients(clients);
}

#[test]
fn rollout_stops_at_a_failure_and_resumes() {
    let mut site = TestSite::start(4);
    let clients = site.connect_clients(40);
    let precondition = "test ! -e broken-$QUIC_HANDOFF_SERVER_ID";
    let marker = site.directory().join("broken-2");
    std::fs::write(&marker, "").unwrap();
    let outcome = site
        .run_rollout(precondition, "")
        .expect_failure(1, &["node 2", "exit status: 1"]);
    assert_eq!(outcome.parse_json()["patched"], json!([1]));
    assert_eq!(site.get_status(1).unwrap().state.to_string(), "drained");

    site.run_rollout("true", "")
        .expect_failure(1, &["another command", "--from-start"]);
    // The failed command may also have left the node down.
    site.nodes[1].kill().unwrap();
    wait_until("peers have dropped node 2", || {
        site.get_status(0).unwrap().node_count == 3
    });
    std::fs::remove_file(marker).unwrap();
    let report = site
        .run_rollout(precondition, "")
        .expect_success()
        .parse_json();
    assert_eq!(report["patched"], json!([2, 3, 4]));
    verify_clients(clients);
}

#[test]
fn rollback_patches_the_finished_nodes_again() {
    let mut site = TestSite::start(3);
    site.run_rollout("test $QUIC_HANDOFF_SERVER_ID = 1", "")
        .expect_failure(1, &["node 2"]);
    let report = site
        .run_rollout("true", "--from-start")
        .expect_success()
        .parse_json();
    assert_eq!(report["patched"], json!([2, 1, 3]));
}

#[test]
fn node_that_did_not_restart_is_undrained_only_on_request() {
    let site = TestSite::start(2);
    let rollout = "rollout --config admin.toml --exec true --restart-timeout";
    run_in_directory(site.directory(), &format!("{rollout} 200ms"))
        .expect_failure(1, &["has not restarted"]);
    assert_eq!(site.get_status(0).unwrap().state.to_string(), "drained");
    run_in_directory(site.directory(), &format!("{rollout} 1m --no-restart")).expect_success();
    assert!(site.get_status(0).unwrap().is_ready && site.get_status(1).unwrap().is_ready);
}

#[test]
fn skipped_node_is_the_first_target_and_must_exist() {
    let mut site = TestSite::start(3);
    let clients = site.connect_clients_to_node(1, 30);
    site.run_rollout("true", "--skip 11")
        .expect_failure(1, &["--skip names node 11", "1, 2, 3"]);
    let outcome = site.run_rollout("true", "--skip 1").expect_success();
    assert_eq!(outcome.parse_json()["moved"], 30);
    assert_eq!(site.count_connections(0), 30);
    verify_clients(clients);
}

#[test]
fn second_simultaneous_rollout_is_refused() {
    let mut site = TestSite::start(3);
    let second_rollout = format!(
        "'{}' rollout --config admin.toml --exec true --no-restart --state-file second.json",
        get_binary().display()
    );
    site.run_rollout(&second_rollout, "")
        .expect_failure(1, &["wait for the other rollout"]);
}

#[test]
fn node_that_is_down_fails_the_rollout_and_is_patched_on_its_return() {
    let mut site = TestSite::start(3);
    site.nodes[1].kill().unwrap();
    wait_until("node 1 has dropped node 2", || {
        site.get_status(0).unwrap().node_count == 2
    });
    let address = site.layout.nodes[1].site.address;
    let report = (site.run_rollout("true", ""))
        .expect_failure(1, &[&format!("no live node is at {address}")])
        .parse_json();
    assert_eq!(report["patched"], json!([1, 3]));
    assert_eq!(report["absent"], json!([address]));

    site.restart_node(1).unwrap();
    let report = site.run_rollout("true", "").expect_success().parse_json();
    assert_eq!(report["patched"], json!([2]));
}

#[test]
fn node_that_is_down_can_be_skipped() {
    let mut site = TestSite::start(3);
    site.nodes[2].kill().unwrap();
    wait_until("node 1 has dropped node 3", || {
        site.get_status(0).unwrap().node_count == 2
    });
    site.run_rollout("true", "--skip 3,11")
        .expect_failure(1, &["--skip names node 3, 11"]);
    let outcome = site.run_rollout("true", "--skip 3").expect_success();
    assert_eq!(outcome.parse_json()["patched"], json!([1, 2]));
}

#[test]
fn node_that_joins_as_the_rollout_starts_is_reported_as_absent() {
    let mut site = TestSite::prepare_with(4, |_| {}, |_| {});
    site.routers[0].start().unwrap();
    (site.nodes[1..3].iter_mut()).for_each(|node| node.start().unwrap());
    let wait_for_nodes = |site: &TestSite, count| {
        wait_until("node 2 has heard the others", || {
            site.get_status(1).is_ok_and(|it| it.node_count == count)
        });
    };
    wait_for_nodes(&site, 2);
    // The command tries node 1 first, which shows when it has its first list of members.
    let listener = std::net::TcpListener::bind(site.layout.nodes[0].site.address).unwrap();
    let words = "rollout --json --config admin.toml --skip 1 --no-restart --exec true";
    let directory = site.directory().to_owned();
    let rollout = std::thread::spawn(move || run_in_directory(&directory, words));
    listener.set_nonblocking(true).unwrap();
    wait_until("the command has tried node 1", || listener.accept().is_ok());
    let mut second_connection = None;
    wait_until("the command has tried node 1 again", || {
        second_connection = listener.accept().ok();
        second_connection.is_some()
    });
    site.nodes[3].start().unwrap();
    wait_for_nodes(&site, 3);
    drop((listener, second_connection));
    let report = rollout.join().unwrap().expect_failure(1, &[]).parse_json();
    let address = json!(site.layout.nodes[3].site.address);
    assert!(report["absent"].as_array().unwrap().contains(&address));
}

#[test]
fn resumed_rollout_does_not_restart_a_paused_node_that_serves_again() {
    let mut site = TestSite::start(3);
    site.run_rollout("false", "").expect_failure(1, &["node 1"]);
    site.undrain(0).unwrap();
    wait_until("node 2 knows that node 1 serves", || {
        site.run_on_node(1, "drain --dry-run --target 1").exit_code == Some(0)
    });
    site.nodes[0].pause().unwrap();
    wait_until("peers have dropped node 1", || {
        (1..3).all(|index| site.get_status(index).unwrap().node_count == 2)
    });
    // With admin.toml, every request would first wait for node 1.
    let words = "rollout --resume --state-file STATE --restart-timeout 1s --exec true";
    let state_name = format!("rollout-{}.json", site.layout.nodes[0].site.name);
    let state_path = site.directory().join(state_name);
    site.run_on_node(1, &words.replace("STATE", state_path.to_str().unwrap()))
        .expect_failure(1, &["declare-dead --node 1"]);
}

#[test]
fn resumed_rollout_stops_at_a_patched_node_that_has_died() {
    let mut site = TestSite::start(4);
    site.run_rollout("test $QUIC_HANDOFF_SERVER_ID = 1", "")
        .expect_failure(1, &["node 2"]);
    site.nodes[0].kill().unwrap();
    wait_until("peers have dropped node 1", || {
        (1..4).all(|index| site.get_status(index).unwrap().node_count == 3)
    });
    site.run_rollout("true", "--resume")
        .expect_failure(1, &["patched node 1 is down"]);
    let outcome = site
        .run_rollout("true", "--resume --skip 1")
        .expect_success();
    assert_eq!(outcome.parse_json()["patched"], json!([2, 3, 4]));
}
