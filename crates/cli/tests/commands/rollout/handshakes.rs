//! Patches after which new clients cannot connect.

use std::time::Duration;

use quic_handoff_admin::NodeState;
use quic_handoff_config::{CertificateAuthority, CertificateFiles, Validity};
use quic_handoff_load::{Generator, Workload};
use serde_json::json;

use crate::support::*;

/// Replaces the certificate that every node loads at its next start.
pub fn install_certificate(site: &TestSite, server_name: &str) {
    let name_files = |stem: &str| CertificateFiles {
        certificate: site.directory().join(format!("{stem}.pem")),
        private_key: site.directory().join(format!("{stem}.key")),
    };
    let authority = CertificateAuthority::load(&name_files("ca")).unwrap();
    let names = [server_name, "127.0.0.1", "::1"].map(String::from);
    (authority.issue_server_certificate(&names, Validity::from_days(9), &name_files("server")))
        .unwrap();
}

#[test]
fn rollout_stops_at_a_wrong_certificate_until_it_is_corrected() {
    let mut site = TestSite::start(3);
    let clients = site.connect_clients(20);
    install_certificate(&site, "staging.example.com");
    for _ in 0..2 {
        let outcome = (site.run_rollout("true", ""))
            .expect_failure(1, &["node 1", "no certificate for \"localhost\""]);
        assert_eq!(outcome.parse_json()["remaining"], json!([1, 2, 3]));
        assert_eq!(site.get_status(0).unwrap().state, NodeState::Cordoned);
    }
    verify_clients(site.connect_clients(20));
    install_certificate(&site, "localhost");
    let outcome = site.run_rollout("true", "").expect_success();
    assert_eq!(outcome.parse_json()["patched"], json!([1, 2, 3]));
    verify_clients(site.connect_clients(20));
    verify_clients(clients);
}

/// No setting that the node reports shows the change, and no other client connects.
#[test]
fn rollout_stops_if_its_own_client_cannot_use_a_patched_node() {
    let mut site = TestSite::start(2);
    site.layout.nodes[0].transport.max_bidirectional_streams = Some(0);
    site.layout.write_configs().unwrap();
    (site.run_rollout("true", "")).expect_failure(1, &["node 1", "no bidirectional stream"]);
    assert_eq!(site.get_status(0).unwrap().state, NodeState::Cordoned);
    site.layout.nodes[0].transport.max_bidirectional_streams = None;
    site.layout.write_configs().unwrap();
    site.run_rollout("true", "").expect_success();
    let counters = site.get_status(1).unwrap().counters;
    assert_eq!(counters["accepted_connections"], 0);
}

#[test]
fn rollout_stops_if_real_handshakes_fail_on_a_patched_node() {
    let mut site = TestSite::start(2);
    site.layout.nodes[0].transport.handshake_timeout = Some(Duration::from_millis(100));
    site.layout.write_configs().unwrap();
    let mut options = create_client_options(&site.describe(), 40);
    let workload =
        "[[class]]\nname = 'far'\nrtt_ms = 2000\ndatagrams = { rate_hz = 1, bytes = 100 }";
    options.workload = Workload::parse(workload).unwrap();
    // The command of node 2 waits until the clients, which only node 1 can get, have had it cordoned.
    let marker = site.directory().join("waiting");
    let clients = std::thread::spawn(move || {
        wait_until("node 2 is drained", || marker.exists());
        Generator::start(options).unwrap()
    });
    let precondition = format!(
        "{{ test $QUIC_HANDOFF_SERVER_ID = 1 || {{ touch waiting; for attempt in $(seq 500); do \
         '{}' status --config node-1.toml | grep -q 'state.*cordoned' && break; sleep 0.1; done; }}; }}",
        get_binary().display()
    );
    let outcome =
        (site.run_rollout(&precondition, "")).expect_failure(1, &["handshakes have failed"]);
    assert_eq!(outcome.parse_json()["remaining"], json!([1]));
    assert_eq!(site.get_status(0).unwrap().state, NodeState::Cordoned);
    drop(clients.join().unwrap());
}
