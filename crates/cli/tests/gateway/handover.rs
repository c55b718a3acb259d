//! A connector hands its sessions to a new process.

use std::os::unix::net::UnixDatagram;
use std::process::Command;
use std::time::Duration;

use quic_handoff_cluster::Member;
use quic_handoff_config::save_config;
use quic_handoff_gateway::ConnectorConfig;
use quic_handoff_gateway::protocol::ErrorCode;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::AsyncWriteExt;
use tokio::time::sleep;

use crate::support::*;

/// A process that `upgrade` has started. Dropping it kills the process.
pub struct DetachedProcess(u32);

impl DetachedProcess {
    /// Waits until it is no longer running, without signalling an ID that may be reused.
    async fn wait_for_exit(self) {
        let path = format!("/proc/{}/stat", self.0);
        std::mem::forget(self);
        wait_until(|| !std::fs::read_to_string(&path).is_ok_and(|stat| !stat.contains(") Z ")))
            .await;
    }
}

impl Drop for DetachedProcess {
    fn drop(&mut self) {
        let _ = kill_process(Pid::from_raw(self.0 as i32).unwrap(), Signal::KILL);
    }
}

pub fn upgrade_connector(site: &GatewaySite) -> DetachedProcess {
    run_command("upgrade", site.connector.member.config_path()).unwrap();
    DetachedProcess(site.get_connector_status().pid)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn handovers_keep_every_socket_byte_datagram_and_link() {
    const MESSAGE_COUNT: u32 = 600;
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut half_closed_send, mut half_closed_receive, mut half_closed_socket) =
        backend.open_stream(&client).await;
    half_closed_send.finish().unwrap();
    expect_end(&mut half_closed_socket, b"").await;
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    client.send_datagram("hello".into()).unwrap();
    let (_, connector_address) = backend.receive_datagram().await;
    let id = site.get_connector_status().id;

    let create_message = |number: u32| number.to_be_bytes().repeat(5_000);
    let sender = client.clone();
    let sending = tokio::spawn(async move {
        for number in 0..MESSAGE_COUNT {
            send.write_all(&create_message(number)).await.unwrap();
            (sender.send_datagram(number.to_be_bytes().to_vec().into())).unwrap();
            sleep(Duration::from_millis(2)).await;
        }
        send.finish().unwrap();
    });
    tokio::spawn(async move {
        let (mut reader, mut writer) = socket.split();
        tokio::io::copy(&mut reader, &mut writer).await
    });
    let receiving = tokio::spawn(async move {
        let expected: Vec<_> = (0..MESSAGE_COUNT).flat_map(create_message).collect();
        expect_end(&mut receive, &expected).await;
    });
    let echoing = tokio::spawn(async move {
        for _ in 0..MESSAGE_COUNT {
            let (payload, sender) = backend.receive_datagram().await;
            assert_eq!(sender, connector_address);
            backend.socket.send_to(&payload, sender).await.unwrap();
        }
        backend
    });
    let mut process = upgrade_connector(&site);
    wait_until(|| site.connector.member.poll_exit().is_some()).await;
    assert!(site.connector.member.poll_exit().unwrap().success());
    while !sending.is_finished() {
        std::mem::replace(&mut process, upgrade_connector(&site))
            .wait_for_exit()
            .await;
    }
    receiving.await.unwrap();
    let backend = echoing.await.unwrap();
    let mut replies = Vec::new();
    for _ in 0..MESSAGE_COUNT {
        replies.push(wait_for(client.read_datagram()).await.unwrap());
    }
    replies.sort_unstable();
    assert!(
        (replies.iter()).eq((0..MESSAGE_COUNT)
            .map(|number| number.to_be_bytes().to_vec())
            .collect::<Vec<_>>()
            .iter())
    );
    assert_eq!(site.get_node_metric(0, "link_failures"), 0);
    assert_eq!(site.get_connector_status().id, id);
    assert!((site.connector.member.read_log_tail()).contains("took over"));

    site.move_connection();
    half_closed_socket.write_all(b"response").await.unwrap();
    drop(half_closed_socket);
    expect_end(&mut half_closed_receive, b"response").await;
    let (_send, _receive, mut socket) = backend.open_stream(&site.connect_client().await).await;
    drop(process);
    expect_socket_reset(&mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn failed_start_leaves_the_old_process_serving_and_a_cordon_survives_a_handover() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let path = site
        .connector
        .member
        .config_path()
        .with_file_name("new.toml");
    let config = site.load_connector_config();
    let metrics_address = Some(site.backend_address);
    for (config, expected) in [
        (
            ConnectorConfig {
                workers: 1,
                ..config.clone()
            },
            "workers = 1 must stay",
        ),
        (
            ConnectorConfig {
                metrics_address,
                ..config
            },
            "key metrics_address",
        ),
    ] {
        save_config(&config, &path).unwrap();
        let error = run_command("upgrade", &path).unwrap_err();
        assert!(error.contains(expected), "{error}");
        transfer_bytes(&mut send, &mut socket).await;
        site.connector.member.check_running().unwrap();
    }
    let path = site.connector.member.config_path();
    run_command("cordon", path).unwrap();
    let _process = upgrade_connector(&site);
    expect_close(&site.connect_client().await, ErrorCode::ConnectorCordoned).await;
    run_command("health live", path).unwrap();
    transfer_bytes(&mut send, &mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reload_command_of_the_systemd_unit_announces_the_new_main_process() {
    let mut site = GatewaySite::start();
    let path = site.connector.member.config_path().to_owned();
    let notify_path = path.with_file_name("notify");
    let supervisor = UnixDatagram::bind(&notify_path).unwrap();
    supervisor
        .set_read_timeout(Some(Duration::from_secs(60)))
        .unwrap();
    let receive_notification = || quic_handoff_cluster::receive_notification(&supervisor).unwrap();
    let connector = &mut site.connector.member;
    connector
        .environment
        .push(("NOTIFY_SOCKET".into(), notify_path.clone().into()));
    connector.restart().unwrap();
    assert_eq!(receive_notification(), "READY=1");
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let error = run_command("upgrade", &path).unwrap_err();
    assert!(error.contains("use `systemctl reload`"), "{error}");

    let unit = include_str!("../../../../deploy/systemd/quic-handoff-connector.service");
    assert!(unit.contains("\nNotifyAccess=all\n"));
    let line = unit
        .lines()
        .find_map(|line| line.strip_prefix("ExecReload=/usr/bin/quic-handoff "));
    let arguments = line
        .unwrap()
        .strip_suffix(" /run/quic-handoff/connector/connector.toml")
        .unwrap();
    let mut command = Command::new(BINARY);
    command
        .args(arguments.split(' '))
        .arg(&path)
        .env("NOTIFY_SOCKET", notify_path);
    assert!(command.output().unwrap().status.success());
    let process = DetachedProcess(site.get_connector_status().pid);
    assert_eq!(receive_notification(), format!("MAINPID={}", process.0));
    transfer_bytes(&mut send, &mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upgraded_connector_opens_no_socket_to_a_backend_that_it_no_longer_allows() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let config = ConnectorConfig {
        allowed_backends: vec![site.ports.take_address(1).into()],
        ..site.load_connector_config()
    };
    save_config(&config, site.connector.member.config_path()).unwrap();
    let _process = upgrade_connector(&site);
    let (mut new_send, mut new_receive) = client.open_bi().await.unwrap();
    new_send.write_all(b"new").await.unwrap();
    expect_stream_reset(&mut new_receive, encode_code(ErrorCode::BackendUnreachable)).await;
    client.send_datagram("new".into()).unwrap();
    wait_until(|| site.get_connector_status().metrics["dropped_datagrams.backend_error"] == 1)
        .await;
    transfer_bytes(&mut send, &mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn process_with_too_few_descriptors_neither_starts_nor_takes_over() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let mut streams = Vec::new();
    for _ in 0..100 {
        streams.push(backend.open_stream(&client).await);
    }
    let old_process = &site.connector.member;
    // This limit has room for every socket, and not for the process's reserve.
    let takeover_limit = streams.len() + 53;
    for (limit, arguments, expected) in [
        (
            takeover_limit,
            &["--take-over"][..],
            "its descriptor limit is",
        ),
        (64, &[], "leaves no room for backend sockets"),
    ] {
        let mut process = Member::new(
            BINARY.as_ref(),
            "connector",
            old_process.config_path().to_owned(),
        );
        let script = format!("ulimit -n {limit} && exec \"$@\"");
        process.command_prefix = ["sh", "-c", &script, "sh"].map(Into::into).into();
        process.arguments.extend(arguments.iter().map(Into::into));
        process.start().unwrap();
        wait_until(|| !process.is_running()).await;
        let log = process.read_log_tail();
        assert!(log.contains(expected), "{log}");
    }
    site.connector.member.check_running().unwrap();
    for (send, _, socket) in &mut streams {
        transfer_bytes(send, socket).await;
    }
}
