//! Dead backends, connectors and nodes, and peers that must not get a link.

use std::io::Read;
use std::time::Duration;

use quic_handoff_admin::{DrainOptions, DrainProgress};
use quic_handoff_config::{
    Role, SiteCredentialFiles, SiteCredentials, SiteFiles, SiteIdentity, save_config,
};
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::protocol::{ErrorCode, LINK_PROTOCOL};
use quic_handoff_types::ServerId;
use tokio::io::AsyncWriteExt;

use crate::links::give_owner_a_private_path;
use crate::support::*;

fn drain_briefly(site: &GatewaySite) -> DrainProgress {
    site.cluster.undrain(1).unwrap();
    let options = DrainOptions {
        timeout_ms: 2_000,
        ..DrainOptions::default()
    };
    site.cluster
        .connect_admin(0)
        .unwrap()
        .run_drain(&options, |_| {})
        .unwrap()
}

pub async fn wait_for_log(site: &GatewaySite, node_index: usize, text: &str) {
    wait_until(|| {
        site.cluster.nodes[node_index]
            .read_log_tail()
            .contains(text)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stream_to_a_stopped_backend_is_reset_and_never_retried() {
    let site = GatewaySite::start();
    let client = site.connect_client().await;
    let (mut send, mut receive) = client.open_bi().await.unwrap();
    send.write_all(b"lost").await.unwrap();
    expect_stream_reset(&mut receive, encode_code(ErrorCode::BackendUnreachable)).await;
    let backend = site.start_backend().await;
    backend.expect_no_connection().await;
    backend.open_stream(&client).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn killed_node_is_a_reset_at_the_backend() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (_send, _receive, mut socket) = backend.open_stream(&client).await;
    site.cluster.nodes[0].kill().unwrap();
    expect_socket_reset(&mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn killed_connector_resets_the_backend_and_closes_the_client() {
    let mut site =
        GatewaySite::start_with(|_, settings| settings.resume_timeout = Duration::from_secs(5));
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (_send, _receive, mut socket) = backend.open_stream(&client).await;
    site.connector.member.kill().unwrap();
    expect_socket_reset(&mut socket).await;
    expect_close(&client, ErrorCode::ConnectorUnreachable).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connector_keeps_its_sessions_after_sighup() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    site.connector.member.reload().unwrap();
    site.move_connection();
    transfer_bytes(&mut send, &mut socket).await;
    site.connector.member.check_running().unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn restarted_connector_serves_only_new_clients() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (_send, _receive, mut socket) = backend.open_stream(&client).await;
    assert!(
        site.connector
            .member
            .terminate(Duration::from_secs(60))
            .unwrap()
            .success()
    );
    site.connector.member.start().unwrap();
    expect_socket_reset(&mut socket).await;
    expect_close(&client, ErrorCode::SessionLost).await;
    backend.expect_no_connection().await;
    backend.open_stream(&site.connect_client().await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stream_resumes_on_a_new_link_after_the_connector_was_paused() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    site.connector.member.pause().unwrap();
    send.write_all(b"old link, ").await.unwrap();
    socket.write_all(b"response").await.unwrap();
    wait_for_log(&site, 0, "does not answer pings").await;
    send.write_all(b"no link").await.unwrap();
    send.finish().unwrap();
    site.connector.member.resume().unwrap();
    expect_end(&mut socket, b"old link, no link").await;
    drop(socket);
    expect_end(&mut receive, b"response").await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn target_that_cannot_reach_the_connector_refuses_the_connection() {
    let silent_listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut site = GatewaySite::start_with(|index, settings| {
        if index == 1 {
            settings.connectors[0].address = silent_listener.local_addr().unwrap();
        }
    });
    give_owner_a_private_path(&mut site).await;
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    let progress = drain_briefly(&site);
    assert_eq!((progress.moved, progress.remaining), (0, 1));
    wait_for_log(&site, 1, "unreachable from this node").await;
    transfer_bytes(&mut send, &mut socket).await;
    transfer_bytes(&mut socket, &mut receive).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connector_refuses_a_backend_outside_its_own_allowlist() {
    let other_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let site = GatewaySite::start_with(|_, settings| {
        settings.route.as_mut().unwrap().datagram_backend = other_socket.local_addr().ok();
    });
    expect_close(&site.connect_client().await, ErrorCode::BackendNotAllowed).await;
}

/// Connects to the connector as a peer that has `files` and offers `protocol`.
fn connect_link(
    site: &GatewaySite,
    files: &SiteCredentialFiles,
    role: Role,
    protocol: &[u8],
) -> rustls::StreamOwned<rustls::ClientConnection, std::net::TcpStream> {
    let mut config = SiteCredentials::load_for_role(files, "local", role)
        .unwrap()
        .build_client_config();
    config.alpn_protocols = vec![protocol.to_vec()];
    let name = SiteIdentity {
        site: "local".to_owned(),
        role: Role::Connector,
    }
    .to_server_name();
    let tls = rustls::ClientConnection::new(config.into(), name).unwrap();
    let socket =
        std::net::TcpStream::connect(site.connector.settings.connectors[0].address).unwrap();
    rustls::StreamOwned::new(tls, socket)
}

/// Whether the connector greets such a peer.
fn is_link_accepted(
    site: &GatewaySite,
    files: &SiteCredentialFiles,
    role: Role,
    protocol: &[u8],
) -> bool {
    (connect_link(site, files, role, protocol).read_exact(&mut [0])).is_ok()
}

/// Credentials from another CA with the same site name, whose owner trusts both CAs.
fn issue_foreign_credentials(site: &GatewaySite, role: Role) -> SiteCredentialFiles {
    let layout = &site.cluster.layout;
    let directory = layout.files.directory().join("foreign");
    let files = SiteFiles::generate(&directory, "local", &["localhost".to_owned()]).unwrap();
    let credentials = files.issue_credentials(role).unwrap();
    let bundle = [&credentials, &layout.admin.credentials]
        .map(|files| std::fs::read(&files.ca_certificate).unwrap());
    std::fs::write(&credentials.ca_certificate, bundle.concat()).unwrap();
    credentials
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connector_accepts_only_nodes_of_its_site_with_its_link_version() {
    let site = GatewaySite::start();
    site.start_backend()
        .await
        .open_stream(&site.connect_client().await)
        .await;
    let (layout, node) = (&site.cluster.layout, Role::Node(ServerId(1)));
    assert!(is_link_accepted(
        &site,
        &layout.nodes[0].credentials,
        node,
        LINK_PROTOCOL
    ));
    assert!(!is_link_accepted(
        &site,
        &layout.nodes[0].credentials,
        node,
        b"quic-handoff-gateway/2"
    ));
    assert!(!is_link_accepted(
        &site,
        &layout.admin.credentials,
        Role::Admin,
        LINK_PROTOCOL
    ));
    assert!(!is_link_accepted(
        &site,
        &issue_foreign_credentials(&site, node),
        node,
        LINK_PROTOCOL
    ));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn node_refuses_a_connector_of_another_site() {
    let mut site =
        GatewaySite::start_with(|_, settings| settings.resume_timeout = Duration::from_secs(2));
    let path = site.connector.member.config_path();
    let mut config = ConnectorConfig::load(path).unwrap();
    config.credentials = issue_foreign_credentials(&site, Role::Connector);
    save_config(&config, path).unwrap();
    site.connector.member.restart().unwrap();
    expect_close(
        &site.connect_client().await,
        ErrorCode::ConnectorUnreachable,
    )
    .await;
    assert!(site.connector.member.is_running());
}
