//! Credential files that disappear while their process runs.

use quic_handoff_config::{SiteCredentialFiles, save_config};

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
