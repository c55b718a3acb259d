//! Links that fail and return, and nodes that are paused.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_config::{NodeConfig, SiteCredentialFiles, save_config};
use quic_handoff_gateway::{ConnectorConfig, GatewaySettings};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpListener;
use tokio::time::sleep;

use crate::connectors::reload_nodes;
use crate::limits::relay_streams;
use crate::support::*;

/// Makes node 0 reach the connector at an address that accepts no further link, and returns it.
pub async fn give_owner_a_private_path(site: &mut GatewaySite) -> SocketAddr {
    let (address, connector) = (
        site.ports.take_address(2),
        site.load_connector_config().address,
    );
    let mut relays = Vec::new();
    for worker in 0..2 {
        let [address, connector] =
            [address, connector].map(|base| SocketAddr::new(base.ip(), base.port() + worker));
        let listener = TcpListener::bind(address).await.unwrap();
        relays.push(tokio::spawn(relay_streams(listener, connector)));
    }
    let path = site.cluster.nodes[0].config_path();
    let mut config = NodeConfig::load(path).unwrap();
    let mut settings = GatewaySettings::from_node_config(&config).unwrap();
    settings.connectors[0].address = address;
    config.application = settings.to_application_config().unwrap();
    save_config(&config, path).unwrap();
    site.cluster.restart_node(0).unwrap();
    let (name, expected) = (
        format!("connector_links.{address}.default"),
        2 * config.workers as u64,
    );
    wait_until(|| {
        site.cluster
            .get_status(0)
            .unwrap()
            .application_metrics
            .get(&name)
            == Some(&expected)
    })
    .await;
    for relay in relays {
        relay.abort();
        relay.await.unwrap_err();
    }
    address
}

/// Gives the certificate and the key new file names.
pub fn rename_credentials(files: &mut SiteCredentialFiles) {
    for path in [&mut files.certificate, &mut files.private_key] {
        let new_path = path.with_added_extension("new");
        std::fs::copy(&path, &new_path).unwrap();
        *path = new_path;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn new_link_uses_the_credentials_of_the_latest_reload() {
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    backend.open_stream(&site.connect_client().await).await;
    let path = site.cluster.nodes[0].config_path();
    let mut config = NodeConfig::load(path).unwrap();
    let old_key = config.credentials.private_key.clone();
    rename_credentials(&mut config.credentials);
    save_config(&config, path).unwrap();
    reload_nodes(&site);
    std::fs::remove_file(old_key).unwrap();
    site.connector.member.restart().unwrap();
    backend.open_stream(&site.connect_client().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn session_outlives_a_pause_of_its_node_while_the_backend_sends() {
    let mut site = GatewaySite::start();
    let config = ConnectorConfig {
        resume_timeout: Duration::from_secs(1),
        ..site.load_connector_config()
    };
    save_config(&config, site.connector.member.config_path()).unwrap();
    site.connector.member.restart().unwrap();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let mut streams = Vec::new();
    for _ in 0..100 {
        streams.push(backend.open_stream(&client).await);
    }
    let get_failure_count =
        |site: &GatewaySite| site.get_connector_status().metrics["link_failures"];
    let failure_count = get_failure_count(&site);
    site.cluster.nodes[0].pause().unwrap();
    for (_, _, socket) in &mut streams {
        wait_for(socket.write_all(&[1; 100_000])).await.unwrap();
    }
    // It exceeds the link's timeout and the connector's resume_timeout together.
    sleep(Duration::from_secs(6)).await;
    assert_eq!(get_failure_count(&site), failure_count);
    site.cluster.nodes[0].resume().unwrap();
    for (send, receive, socket) in &mut streams {
        expect_bytes(receive, &[1; 100_000]).await;
        transfer_bytes(send, socket).await;
    }
}
