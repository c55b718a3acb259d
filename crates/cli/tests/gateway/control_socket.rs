//! A backend's requests about its sessions.

use std::io::{Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use quic_handoff_config::save_config;
use quic_handoff_gateway::protocol::ErrorCode;
use serde_json::{Value, json};

use crate::authorization::start_site;
use crate::handover::upgrade_connector;
use crate::support::*;

fn configure_socket(site: &GatewaySite, file_name: &str) -> PathBuf {
    let (mut config, config_path) = (
        site.load_connector_config(),
        site.connector.member.config_path(),
    );
    let path = config
        .control_socket
        .insert(config_path.with_file_name(file_name))
        .clone();
    save_config(&config, config_path).unwrap();
    path
}

/// Returns the status and the body.
fn send_request(path: &Path, request_line: &str) -> (u16, String) {
    let (mut stream, mut response) = (UnixStream::connect(path).unwrap(), String::new());
    write!(stream, "{request_line} HTTP/1.1\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), body.to_owned())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backend_reads_the_path_of_a_session_and_closes_it_after_a_drain_and_an_upgrade() {
    let (callback, mut site) = start_site(0, 60);
    let path = configure_socket(&site, "control.sock");
    let _first_process = upgrade_connector(&site);
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let route = json!({"connector": "default", "backend": site.backend_address});
    let request = callback.answer_request(200, &route);
    let (_send, _receive, mut socket) = backend.open_stream(&client).await;
    let target = format!("/sessions/{}", request["connection_id"].as_str().unwrap());
    let assert_report = |server_id: u16| {
        let (status, body) = send_request(&path, &format!("GET {target}"));
        assert_eq!(status, 200, "{body}");
        let report: Value = serde_json::from_str(&body).unwrap();
        assert_eq!(report["server_id"], server_id);
        assert_eq!(report["client_address"], request["client_address"]);
        assert!(report["round_trip_time_us"].as_u64() > Some(0), "{report}");
    };
    assert_report(1);
    site.move_connection();
    let _second_process = upgrade_connector(&site);
    assert_report(2);
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o660);

    let long_reason = "x".repeat(256);
    for (request_line, expected_status) in [
        (format!("DELETE {target}?reason={long_reason}"), 400),
        (format!("POST {target}"), 405),
        ("GET /sessions/player-1".into(), 400),
        ("DELETE /sessions/00000000000001".into(), 404),
        (format!("DELETE {target}?reason=no%20cheating%0A"), 200),
        (format!("GET {target}"), 404),
    ] {
        assert_eq!(
            send_request(&path, &request_line).0,
            expected_status,
            "{request_line}"
        );
    }
    assert_eq!(
        expect_close(&client, ErrorCode::ClosedByBackend).await,
        "no cheating\n"
    );
    expect_socket_reset(&mut socket).await;
}

#[test]
fn control_socket_replaces_no_other_file() {
    let site = GatewaySite::start();
    let path = configure_socket(&site, "notes.txt");
    std::fs::write(&path, "text").unwrap();
    run_command("upgrade", site.connector.member.config_path()).unwrap_err();
    assert_eq!(std::fs::read_to_string(path).unwrap(), "text");
    assert_eq!(
        Some(site.get_connector_status().pid),
        site.connector.member.pid()
    );
}
