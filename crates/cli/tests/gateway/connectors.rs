//! Changes to a site's connectors, and what an operator sees of them.

use std::io::{Read, Write};
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_cluster::Member;
use quic_handoff_config::{Role, save_config};
use quic_handoff_gateway::connector::{ConnectorRequest, ConnectorState, call_connector};
use quic_handoff_gateway::protocol::ErrorCode;
use quic_handoff_gateway::{AuthorizationSettings, ConnectorConfig, DynamicConnectors};
use serde_json::{Value, json};

use crate::callback::Callback;
use crate::links::{give_owner_a_private_path, rename_credentials};
use crate::support::*;

/// Starts another connector with its own backend, and returns its address too.
async fn start_second_connector(site: &mut GatewaySite) -> (Member, SocketAddr, Backend) {
    let [address, backend_address] = [1, 1].map(|count| site.ports.take_address(count));
    let ConnectorConfig {
        site: site_name,
        credentials,
        ..
    } = site.load_connector_config();
    let config = ConnectorConfig::new(
        &site_name,
        address,
        vec![backend_address.into()],
        credentials,
    );
    let path = (site.connector.member.config_path()).with_file_name("second-connector.toml");
    save_config(&config, &path).unwrap();
    let mut member = Member::new(BINARY.as_ref(), "connector", path);
    member.start().unwrap();
    (member, address, Backend::bind(backend_address).await)
}

fn start_dynamic_site(callback: &Callback) -> GatewaySite {
    GatewaySite::start_with(|_, settings| {
        (settings.route, settings.connectors) = (None, Vec::new());
        settings.dynamic_connectors = Some(DynamicConnectors {
            networks: vec!["127.0.0.0/30".parse().unwrap()],
            allowed_backends: vec!["127.0.0.1:1024-65535".to_owned().try_into().unwrap()],
        });
        settings.authorization = Some(AuthorizationSettings {
            url: format!("http://{}/authorize", callback.address()),
            ca_certificate: None,
            timeout: Duration::from_secs(60),
            max_first_message_size: 0,
        });
    })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn callback_names_a_connector_that_no_node_lists() {
    let callback = Callback::start();
    let mut site = start_dynamic_site(&callback);
    let (_member, address, backend) = start_second_connector(&mut site).await;
    let backend_address = backend.listener.local_addr().unwrap().to_string();
    for (connector, backend) in [
        (format!("127.0.0.9:{}", address.port()), &*backend_address),
        (address.to_string(), "127.0.0.1:22"),
    ] {
        let client = site.connect_client().await;
        callback.answer_request(200, &json!({"connector": connector, "backend": backend}));
        expect_close(&client, ErrorCode::AuthorizationFailed).await;
    }
    let client = site.connect_client().await;
    callback.answer_request(
        200,
        &json!({"connector": address, "backend": backend_address}),
    );
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    site.move_connection();
    transfer_bytes(&mut send, &mut socket).await;
    transfer_bytes(&mut socket, &mut receive).await;
}

pub fn reload_nodes(site: &GatewaySite) {
    for node in &site.cluster.nodes {
        run_command("reload", node.config_path()).unwrap();
    }
}

fn get_site_connectors(site: &GatewaySite) -> Value {
    let output = run_command("status --site --json", site.cluster.nodes[0].config_path());
    serde_json::from_str::<Value>(&output.unwrap()).unwrap()["connectors"].take()
}

pub fn fetch_page(address: SocketAddr, path: &str) -> String {
    let (mut socket, mut page) = (
        std::net::TcpStream::connect(address).unwrap(),
        String::new(),
    );
    write!(socket, "GET {path} HTTP/1.1\r\n\r\n").unwrap();
    socket.read_to_string(&mut page).unwrap();
    page
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn session_keeps_its_connector_when_a_rollout_gives_the_name_to_another() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    let (_connector, address, second_backend) = start_second_connector(&mut site).await;
    site.edit_node_files(|settings| {
        settings.connectors[0].address = address;
        settings.route.as_mut().unwrap().backend = second_backend.socket.local_addr().unwrap();
    });
    site.cluster.restart_node(1).unwrap();
    for _ in 0..2 {
        site.move_connection();
        transfer_bytes(&mut send, &mut socket).await;
        transfer_bytes(&mut socket, &mut receive).await;
    }
    backend.open_stream(&client).await;
    (second_backend.open_stream(&site.connect_client().await)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reload_applies_connectors_origins_and_the_callback_to_new_sessions_only() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let (_connector, address, second_backend) = start_second_connector(&mut site).await;
    let (callback, backend_address) = (
        Callback::start(),
        second_backend.socket.local_addr().unwrap(),
    );
    site.edit_node_files(|settings| {
        let entry = &mut settings.connectors[0];
        (entry.name, entry.address) = ("match.2".to_owned(), address);
        entry.host = Some("localhost".to_owned());
        entry.allowed_backends = vec![backend_address.into()];
        settings.allowed_origins = Some(vec!["https://play.example".to_owned()]);
        settings.route = None;
        settings.authorization = Some(AuthorizationSettings {
            url: format!("http://{}/authorize", callback.address()),
            ca_certificate: None,
            timeout: settings.resume_timeout,
            max_first_message_size: 0,
        });
    });
    wait_until(|| std::net::TcpStream::connect(address).is_ok()).await;
    reload_nodes(&site);
    let browser = site.start_browser("/", "https://play.example");
    callback.answer_request(
        200,
        &json!({"connector": "match.2", "backend": backend_address}),
    );
    let browser = browser.await.unwrap().unwrap();
    let (mut browser_send, _receive) = browser.open_bi().await.unwrap().await.unwrap();
    let mut browser_socket = second_backend.accept_socket().await;
    wait_until(|| site.get_node_metric(0, "callbacks.accepted") == 1).await;

    site.move_connections(2);
    transfer_bytes(&mut send, &mut socket).await;
    transfer_bytes(&mut browser_send, &mut browser_socket).await;
    let list_sessions = || {
        let connectors = get_site_connectors(&site);
        let connectors = connectors.as_array().unwrap().iter();
        let mut sessions: Vec<_> = connectors
            .map(|it| format!("{} {}", it["name"], it["sessions"]))
            .collect();
        sessions.sort();
        sessions
    };
    wait_until(|| list_sessions() == ["\"default\" 1", "\"match.2\" 1"]).await;

    site.edit_node_files(|settings| settings.protocols = vec!["other/1".to_owned()]);
    let error = run_command("reload", site.cluster.nodes[1].config_path()).unwrap_err();
    assert!(error.contains("`protocols` has changed"), "{error}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn cordoned_connector_refuses_only_new_sessions_and_a_stopped_one_is_visible() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let path = site.connector.member.config_path().to_owned();
    let metrics_address = site.load_connector_config().metrics_address.unwrap();
    run_command("health ready", &path).unwrap();
    let page = fetch_page(metrics_address, "/metrics");
    assert!(
        page.contains("\nquic_handoff_connector_sessions 1\n"),
        "{page}"
    );

    let output = run_command("cordon", &path).unwrap();
    assert!(output.contains("is cordoned, with 1 sessions"), "{output}");
    assert!(fetch_page(metrics_address, "/ready").starts_with("HTTP/1.1 503"));
    run_command("health live", &path).unwrap();
    wait_until(|| get_site_connectors(&site)[0]["state"] == "cordoned").await;
    expect_close(&site.connect_client().await, ErrorCode::ConnectorCordoned).await;
    wait_until(|| site.cluster.get_status(0).unwrap().connections == 1).await;
    site.move_connection();
    transfer_bytes(&mut send, &mut socket).await;
    backend.open_stream(&client).await;

    run_command("uncordon", &path).unwrap();
    backend.open_stream(&site.connect_client().await).await;
    wait_until(|| get_site_connectors(&site)[0]["state"] == "serving").await;
    site.connector.member.kill().unwrap();
    wait_until(|| get_site_connectors(&site)[0]["unreachable_from"] == json!([1, 2])).await;
    let table = run_command("status --site", site.cluster.nodes[0].config_path()).unwrap();
    let row = table.lines().find(|row| row.contains("connector default"));
    assert!(
        row.is_some_and(|row| row.contains("unreachable")),
        "{table}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn dry_run_names_the_connector_that_a_target_cannot_reach() {
    let mut site = GatewaySite::start_with(|index, settings| {
        if index == 1 {
            settings.connectors[0].address.set_ip([127, 0, 0, 2].into());
        }
    });
    let address = give_owner_a_private_path(&mut site).await;
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let _stream = backend.open_stream(&client).await;
    site.cluster.undrain(1).unwrap();
    let mut command = std::process::Command::new(BINARY);
    command.args(["drain", "--dry-run", "--config"]);
    let output = (command.arg(site.cluster.nodes[0].config_path()).output()).unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(!output.status.success(), "{text}");
    assert!(
        text.contains(&format!("\"default\" at {address}")),
        "{text}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn session_moves_while_the_connector_that_now_has_its_name_is_down() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let address = site.ports.take_address(1);
    site.edit_node_files(|settings| settings.connectors[0].address = address);
    site.cluster.restart_node(1).unwrap();
    site.move_connection();
    transfer_bytes(&mut send, &mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn only_its_own_certificate_and_the_administrators_cordon_a_connector() {
    let site = GatewaySite::start();
    let own_config = site.load_connector_config();
    wait_until(|| std::net::TcpStream::connect(own_config.address).is_ok()).await;
    let layout = &site.cluster.layout;
    let mut config = own_config.clone();
    // New credentials replace the files of their role, so the connector keeps a copy of its own.
    let own_files = [
        &own_config.credentials.certificate,
        &own_config.credentials.private_key,
    ];
    let own_contents = own_files.map(|path| std::fs::read(path).unwrap());
    config.credentials = layout.files.issue_credentials(Role::Connector).unwrap();
    rename_credentials(&mut config.credentials);
    for (path, content) in own_files.into_iter().zip(own_contents) {
        std::fs::write(path, content).unwrap();
    }
    let error = call_connector(&config, ConnectorRequest::Cordon).unwrap_err();
    assert!(error.to_string().contains("may not change"), "{error}");
    let status = call_connector(&config, ConnectorRequest::GetStatus).unwrap();
    assert_eq!(status.state, ConnectorState::Serving);
    config.credentials = layout.admin.credentials.clone();
    let status = call_connector(&config, ConnectorRequest::Cordon).unwrap();
    assert_eq!(status.state, ConnectorState::Cordoned);
    let status = call_connector(&own_config, ConnectorRequest::Uncordon).unwrap();
    assert_eq!(status.state, ConnectorState::Serving);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn dead_connector_does_not_keep_the_other_sessions_from_moving() {
    let callback = Callback::start();
    let mut site = start_dynamic_site(&callback);
    let (mut member, address, backend) = start_second_connector(&mut site).await;
    let routes = [
        (address, backend),
        (
            site.load_connector_config().address,
            site.start_backend().await,
        ),
    ];
    let mut sessions = Vec::new();
    for (connector, backend) in &routes {
        let (client, address) = (site.connect_client().await, backend.listener.local_addr());
        callback.answer_request(
            200,
            &json!({"connector": connector, "backend": address.unwrap()}),
        );
        sessions.push((backend.open_stream(&client).await, client));
    }
    member.kill().unwrap();
    crate::failures::wait_for_log(&site, 0, "no link to the connector").await;
    site.cluster.undrain(1).unwrap();
    let config_path = site.cluster.nodes[0].config_path().to_owned();
    wait_until(|| run_command("drain --dry-run", &config_path).is_ok()).await;
    let drain = std::thread::spawn(move || run_command("drain --timeout 60s", &config_path));
    wait_until(|| site.cluster.get_status(1).unwrap().connections == 1).await;
    let ((send, _, socket), _) = &mut sessions[1];
    transfer_bytes(send, socket).await;
    // A new process has none of the sessions, which ends them before `resume_timeout`.
    member.start().unwrap();
    drain.join().unwrap().unwrap();
    transfer_bytes(send, socket).await;
}
