//! The load generator against a site that outlives it.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};

use crate::support::*;

const LONG_TIMEOUT_WORKLOAD: &str = r#"
    [connection]
    idle_timeout = "60s"

    [[class]]
    name = "echo"
    rtt_ms = [2, 10]
    echo = { rate_hz = 20, request_bytes = 40, response_bytes = 150 }
"#;

#[test]
fn second_run_with_the_same_seed_connects() {
    let site = TestSite::start(1);
    for _ in 0..2 {
        let clients = site.connect_clients(10);
        wait_until("the node has 10 connections", || {
            site.count_connections(0) == 10
        });
        verify_clients(clients);
    }
}

#[test]
fn ca_file_may_have_a_byte_order_mark() {
    let site = TestSite::start(1);
    let pem = std::fs::read_to_string(site.ca_certificate()).unwrap();
    std::fs::write(site.ca_certificate(), format!("\u{feff}{pem}")).unwrap();
    let address = site.service_address();
    let load = format!(
        "load --address {address} --ca-certificate ca.pem --sockets 1 --connections 1 --duration 200ms"
    );
    run_in_directory(site.directory(), &load).expect_success();
}

#[test]
fn signal_ends_the_run_with_a_report_even_if_the_server_is_silent() {
    for (signal, is_server_paused) in [(Signal::INT, false), (Signal::TERM, true)] {
        let mut site = TestSite::start(1);
        std::fs::write(site.directory().join("idle.toml"), LONG_TIMEOUT_WORKLOAD).unwrap();
        let address = site.service_address().to_string();
        let words = "load --ca-certificate ca.pem --workload idle.toml --connections 5 --duration 1h --json --address";
        let mut command = create_command(words.split(' ').chain([address.as_str()]));
        command.current_dir(site.directory());
        let mut load = (command
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn())
        .unwrap();
        let mut progress = BufReader::new(load.stderr.take().unwrap()).lines();
        progress
            .find(|line| line.as_ref().unwrap().contains("5 open"))
            .unwrap()
            .unwrap();
        if is_server_paused {
            site.nodes[0].send_signal(Signal::STOP).unwrap();
        }
        kill_process(Pid::from_child(&load), signal).unwrap();
        let output = load.wait_with_output().unwrap();
        let report: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert_eq!(report["is_interrupted"], true);
        assert!(report["connection_count"].as_u64() >= Some(5));
        assert!(report["caveats"][0].as_str().unwrap().contains("a signal"));
        if is_server_paused {
            assert!(report["unfinished_count"].as_u64() > Some(0), "{report}");
        }
    }
}
