//! `connection qlog`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use quic_handoff_cluster::spawn_dependent_process;
use serde_json::Value;

use crate::support::{TestSite, create_command, verify_clients};

#[test]
fn qlog_follows_a_connection_through_a_drain() {
    let site = TestSite::start(2);
    let clients = site.connect_clients_to_node(0, 1);
    let key = site
        .run_on_node(0, "connection list")
        .expect_success()
        .stdout;
    let mut command = create_command([
        "connection",
        "qlog",
        key.trim(),
        "--duration",
        "60s",
        "--config",
    ]);
    command
        .arg(site.layout.admin_config_path())
        .stdout(Stdio::piped());
    let mut process = spawn_dependent_process(command).unwrap();
    let mut records = BufReader::new(process.stdout.take().unwrap())
        .lines()
        .map(|line| {
            serde_json::from_str::<Value>(line.unwrap().strip_prefix('\x1e').unwrap()).unwrap()
        });

    assert_eq!(records.next().unwrap()["qlog_version"], "0.3");
    site.drain(0).unwrap();
    assert!(records.any(|record| record["name"] == "handoff:connection_resumed"));
    assert!(records.any(|record| record.to_string().contains("retire_connection_id")));
    process.kill().unwrap();
    process.wait().unwrap();
    verify_clients(clients);
}

#[test]
fn each_of_two_traces_in_a_row_has_one_header() {
    let site = TestSite::start(1);
    let clients = site.connect_clients(1);
    let key = site
        .run_on_node(0, "connection list")
        .expect_success()
        .stdout;
    for _ in 0..2 {
        let command = format!("connection qlog {key} --duration 100ms");
        let trace = site.run_as_admin(&command).expect_success().stdout;
        assert!(trace.lines().next().unwrap().contains("qlog_version"));
        assert_eq!(trace.matches("qlog_version").count(), 1);
    }
    verify_clients(clients);
}
