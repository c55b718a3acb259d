//! Credential files that disappear while their process runs, and revoked ones.

use quic_handoff_cluster::{Member, PortRange};
use quic_handoff_config::{SiteCredentialFiles, count_site_ports, export_config, save_config};
use quic_handoff_gateway::connector::{ConnectorRequest, call_connector};

use crate::handover::upgrade_connector;
use crate::support::*;

fn rename_certificate_and_key(files: &mut SiteCredentialFiles) {
    for path in [&mut files.certificate, &mut files.private_key] {
        let new_path = path.with_added_extension("renamed");
        std::fs::rename(&path, &new_path).unwrap();
        *path = new_path;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connector_whose_credentials_are_renamed_accepts_links_and_upgrades() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let mut config = site.load_connector_config();
    rename_certificate_and_key(&mut config.credentials);
    save_config(&config, site.connector.member.config_path()).unwrap();

    for command in ["cordon", "uncordon"] {
        run_command(command, site.connector.member.config_path()).unwrap();
    }
    let log = site.connector.member.read_log_tail();
    assert!(log.contains("cannot load the credentials"), "{log}");
    // The second move needs a link of the node that the first has restarted.
    site.move_connection();
    site.move_connection();
    let _process = upgrade_connector(&site);
    send.write_all(b"request").await.unwrap();
    expect_bytes(&mut socket, b"request").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_whose_credentials_are_renamed_dials_a_restarted_connector() {
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    rename_certificate_and_key(&mut site.cluster.layout.nodes[0].credentials);
    site.connector.member.restart().unwrap();
    wait_until(|| {
        let log = site.cluster.nodes[0].read_log_tail();
        log.contains("cannot load the credentials")
    })
    .await;
    backend.open_stream(&site.connect_client().await).await;
}

/// A copy of node 2 has no seeds, so it never learns of its removal.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connector_refuses_a_removed_node_also_after_its_restart_and_upgrade() {
    let mut site = GatewaySite::start();
    let mut config = site.cluster.layout.nodes[1].clone();
    let port_count = count_site_ports(config.workers);
    let mut ports = PortRange::reserve(port_count).unwrap();
    (config.site.address, config.metrics_address) = (ports.take_address(port_count), None);
    config.site.seeds.clear();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("node.toml");
    export_config(&config, &path).unwrap();
    let mut copy = Member::new(BINARY.as_ref(), "node", path.clone());
    copy.start().unwrap();
    let count_links = || {
        let status = run_command("status --json", &path).ok()?;
        let status: serde_json::Value = serde_json::from_str(&status).unwrap();
        let mut metrics = status["application_metrics"].as_object()?.iter();
        (metrics.find(|it| it.0.starts_with("connector_links."))?.1).as_u64()
    };
    wait_until(|| count_links() > Some(0)).await;

    run_command("remove --node 2", &site.cluster.layout.admin_config_path()).unwrap();
    wait_until(|| count_links() == Some(0)).await;
    let mut admin_config = site.load_connector_config();
    admin_config.credentials = config.credentials;
    let is_refused = || call_connector(&admin_config, ConnectorRequest::GetStatus).is_err();
    assert!(is_refused());

    site.connector.member.restart().unwrap();
    let backend = site.start_backend().await;
    backend.open_stream(&site.connect_client().await).await;
    wait_until(|| is_refused() && count_links() == Some(0)).await;
    let _process = upgrade_connector(&site);
    wait_until(|| is_refused() && count_links() == Some(0)).await;
    backend.open_stream(&site.connect_client().await).await;
}
