//! What a client has sent reaches the backend after that client has closed its connection.

use std::io::ErrorKind;

use quinn::Connection;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::authorization::start_site;
use crate::handover::upgrade_connector;
use crate::stream_ends::{answer_reads, upload_bytes};
use crate::support::*;

/// Writes until the backpressure of a backend that reads nothing reaches the client, so that the
/// node holds some of the acknowledged bytes. Returns their count.
async fn fill_buffers(send: &mut (impl AsyncWrite + Unpin)) -> usize {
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
