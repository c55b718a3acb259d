//! What a client has sent reaches the backend after that client has closed its connection.

use std::io::ErrorKind;
use std::time::Duration;

use quic_handoff_config::{NodeConfig, save_config};
use quinn::Connection;
use rustix::process::Signal;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::authorization::start_site;
use crate::handover::upgrade_connector;
use crate::stream_ends::{answer_reads, upload_bytes};
use crate::support::*;

/// Writes until the backpressure of a backend that reads nothing reaches the client, so that the
/// node holds some of the acknowledged bytes. Returns their count.
pub async fn fill_buffers(send: &mut (impl AsyncWrite + Unpin)) -> usize {
    let mut size = 0;
    while let Ok(length) = timeout(QUIET_TIME, send.write(&[1; 1 << 16])).await {
        size += length.unwrap();
    }
    size
}

async fn close_client(client: &Connection) {
    client.close(0u8.into(), b"");
    client.closed().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upload_outlives_its_client_its_node_and_an_upgrade_of_the_connector() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    let size = fill_buffers(&mut send).await;
    upload_bytes(&mut send, 0).await;
    close_client(&client).await;
    // The node does not wait for the backend.
    wait_until(|| site.get_session_count(0) == 0).await;
    site.cluster.undrain(1).unwrap();
    assert_eq!(site.cluster.drain(0).unwrap().remaining, 0);
    site.cluster.nodes[0].kill().unwrap();
    let _process = upgrade_connector(&site);
    expect_end(&mut socket, &vec![1; size]).await;
    drop(socket);
    wait_until(|| site.get_connector_status().sessions == 0).await;
    assert_eq!(
        site.get_connector_status().metrics["undelivered_streams"],
        0
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn streams_of_a_client_that_closes_during_its_callback_arrive_with_their_own_ends() {
    let (callback, site) = start_site(0, 60);
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut unfinished, _receive) = client.open_bi().await.unwrap();
    unfinished.write_all(b"part").await.unwrap();
    let (mut finished, _receive) = client.open_bi().await.unwrap();
    upload_bytes(&mut finished, 20_000).await;
    close_client(&client).await;
    tokio::time::sleep(QUIET_TIME).await;
    let route = json!({"connector": "default", "backend": site.backend_address});
    callback.answer_request(200, &route);
    for _ in 0..2 {
        let mut socket = backend.accept_socket().await;
        let mut first_byte = [0];
        wait_for(socket.peek(&mut first_byte)).await.unwrap();
        if first_byte == [1] {
            assert_eq!(answer_reads(&mut socket).await, 20_000);
        } else {
            expect_bytes(&mut socket, b"part").await;
            let error = wait_for(socket.read(&mut [0])).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::ConnectionReset);
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upload_of_a_closed_client_waits_for_the_next_link() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    site.connector.member.pause().unwrap();
    wait_until(|| site.get_node_metric(0, "link_failures") > 0).await;
    upload_bytes(&mut send, 200_000).await;
    close_client(&client).await;
    tokio::time::sleep(QUIET_TIME).await;
    site.connector.member.resume().unwrap();
    expect_end(&mut socket, &[1; 200_000]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upload_of_a_webtransport_session_outlives_it() {
    let site = GatewaySite::start_with(|_, settings| settings.allow_any_origin = true);
    let backend = site.start_backend().await;
    let browser = site.connect_browser("/", "https://play.example").await;
    let mut send = browser.open_uni().await.unwrap().await.unwrap();
    let size = fill_buffers(&mut send).await;
    wait_for(send.finish()).await.unwrap();
    browser.close(0u8.into(), b"");
    wait_until(|| site.get_session_count(0) == 0).await;
    expect_end(&mut backend.accept_socket().await, &vec![1; size]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn unfinished_stream_is_reset_only_after_a_backend_that_answers_has_read_it() {
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, mut socket) = backend.open_stream(&client).await;
    send.write_all(&[1; 20_000]).await.unwrap();
    while wait_for(socket.peek(&mut [0; 20_000])).await.unwrap() < 20_000 {}
    close_client(&client).await;
    wait_until(|| site.get_session_count(0) == 0).await;
    tokio::time::sleep(QUIET_TIME).await;
    for _ in 0..200 {
        socket.write_all(b"+OK").await.unwrap();
        expect_bytes(&mut socket, &[1; 100]).await;
    }
    expect_socket_reset(&mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn hundreds_of_finished_streams_wait_for_a_backend_that_starts_late() {
    const STREAM_COUNT: usize = 300;
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let accepting = tokio::spawn(async move {
        let mut sockets = Vec::new();
        for _ in 0..STREAM_COUNT {
            sockets.push(backend.accept_socket().await);
        }
        sockets
    });
    let mut acknowledgments = Vec::new();
    for _ in 0..STREAM_COUNT {
        let mut send = wait_for(client.open_uni()).await.unwrap();
        acknowledgments.push(tokio::spawn(
            async move { upload_bytes(&mut send, 100).await },
        ));
    }
    for acknowledgment in acknowledgments {
        acknowledgment.await.unwrap();
    }
    close_client(&client).await;
    let sockets = accepting.await.unwrap();
    tokio::time::sleep(QUIET_TIME).await;
    for mut socket in sockets {
        for _ in 0..2 {
            socket.write_all(b"greeting").await.unwrap();
        }
        expect_end(&mut socket, &[1; 100]).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn last_datagram_precedes_the_close_even_if_the_connector_finds_both_at_once() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    client.send_datagram("first".into()).unwrap();
    backend.receive_datagram().await;
    tokio::time::sleep(QUIET_TIME).await;
    site.connector.member.pause().unwrap();
    // A ping makes the link's TCP socket readable before its UDP socket.
    tokio::time::sleep(QUIET_TIME / 2).await;
    let frame_count = client.stats().frame_tx.datagram;
    client.send_datagram("last".into()).unwrap();
    wait_until(|| client.stats().frame_tx.datagram > frame_count).await;
    close_client(&client).await;
    tokio::time::sleep(QUIET_TIME).await;
    site.connector.member.resume().unwrap();
    assert_eq!(backend.receive_datagram().await.0, b"last");
}

/// Stops node 0, which no peer relieves, while it has an upload that the paused connector has not
/// confirmed. Returns the upload's socket, once the client has been closed.
async fn stop_node_during_a_link_outage(site: &mut GatewaySite) -> TcpStream {
    site.cluster.nodes[1].kill().unwrap();
    let path = site.cluster.nodes[0].config_path();
    let mut config = NodeConfig::load(path).unwrap();
    config.drain.timeout = Duration::from_millis(200);
    save_config(&config, path).unwrap();
    run_command("reload", path).unwrap();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, _receive, socket) = backend.open_stream(&client).await;
    site.connector.member.pause().unwrap();
    upload_bytes(&mut send, 200_000).await;
    site.cluster.nodes[0].send_signal(Signal::TERM).unwrap();
    wait_for(client.closed()).await;
    socket
}

async fn wait_for_exit_code(site: &mut GatewaySite) -> Option<i32> {
    wait_until(|| !site.cluster.nodes[0].is_running()).await;
    site.cluster.nodes[0].poll_exit()?.code()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stopping_node_keeps_input_until_its_link_returns() {
    let mut site = GatewaySite::start();
    let mut socket = stop_node_during_a_link_outage(&mut site).await;
    // It exceeds the 4 s for which a stopping node keeps input that waits for no receiver.
    tokio::time::sleep(Duration::from_millis(4500)).await;
    site.connector.member.resume().unwrap();
    expect_end(&mut socket, &[1; 200_000]).await;
    assert_eq!(wait_for_exit_code(&mut site).await, Some(0));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stopping_node_whose_connector_loses_its_input_exits_with_6() {
    let mut site = GatewaySite::start();
    stop_node_during_a_link_outage(&mut site).await;
    site.connector.member.restart().unwrap();
    assert_eq!(wait_for_exit_code(&mut site).await, Some(6));
}
