//! The end of one direction of a stream, while the other still has bytes on their way.

use std::time::Duration;

use quic_handoff_gateway::protocol::ErrorCode;
use quinn::SendStream;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::handover::upgrade_connector;
use crate::support::*;

/// It fits the connector's kernel buffer, and not the backend's.
const UPLOAD_SIZE: usize = 500_000;

/// Writes `size` bytes and the FIN, and waits until the node has acknowledged them.
pub async fn upload_bytes(send: &mut SendStream, size: usize) {
    wait_for(send.write_all(&vec![1; size])).await.unwrap();
    send.finish().unwrap();
    assert_eq!(wait_for(send.stopped()).await, Ok(None));
}

/// Reads to the clean end, and answers each read. Returns the byte count.
pub async fn answer_reads(socket: &mut TcpStream) -> usize {
    let (mut size, mut buffer) = (0, [0; 4096]);
    while let length @ 1.. = wait_for(socket.read(&mut buffer)).await.unwrap() {
        size += length;
        socket.write_all(b"+OK").await.unwrap();
        sleep(Duration::from_millis(1)).await;
    }
    size
}

fn count_backend_sockets(site: &GatewaySite) -> u64 {
    site.get_connector_status().metrics["backend_sockets"]
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn stopped_stream_delivers_its_whole_upload_to_a_backend_that_answers() {
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let mut successors = Vec::new();
    for size in [UPLOAD_SIZE, 20_000] {
        let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
        receive.stop(0u8.into()).unwrap();
        upload_bytes(&mut send, size).await;
        sleep(QUIET_TIME).await;
        successors.push(upgrade_connector(&site));
        assert_eq!(answer_reads(&mut socket).await, size);
        drop(socket);
        wait_until(|| count_backend_sockets(&site) == 0).await;
    }
}

/// The kernel gives up on the unacknowledged bytes of a closed socket after some minutes.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn socket_stays_open_until_a_half_closed_backend_has_the_upload() {
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    socket.shutdown().await.unwrap();
    expect_end(&mut receive, b"").await;
    upload_bytes(&mut send, UPLOAD_SIZE).await;
    sleep(QUIET_TIME).await;
    assert_eq!(count_backend_sockets(&site), 1);
    expect_end(&mut socket, &vec![1; UPLOAD_SIZE]).await;
    wait_until(|| count_backend_sockets(&site) == 0).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn upload_that_a_half_closed_backend_discards_is_counted() {
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    socket.shutdown().await.unwrap();
    expect_end(&mut receive, b"").await;
    upload_bytes(&mut send, UPLOAD_SIZE).await;
    drop(socket);
    wait_until(|| site.get_connector_status().metrics["undelivered_streams"] == 1).await;
    let log = site.connector.member.read_log_tail();
    assert!(log.contains("cannot deliver the rest of a stream"), "{log}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn first_write_after_the_backend_has_closed_is_stopped() {
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, socket) = backend.open_stream(&client).await;
    drop(socket);
    expect_end(&mut receive, b"").await;
    send.write_all(b"late").await.unwrap();
    let expected = Some(encode_code(ErrorCode::BackendClosed));
    assert_eq!(wait_for(send.stopped()).await, Ok(expected));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bytes_after_an_urgent_byte_arrive() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (_send, mut receive, mut socket) = backend.open_stream(&client).await;
    socket.set_nodelay(true).unwrap();
    site.connector.member.pause().unwrap();
    SockRef::from(&socket).send_out_of_band(b"abc!").unwrap();
    socket.write_all(b"rest").await.unwrap();
    site.connector.member.resume().unwrap();
    expect_bytes(&mut receive, b"abcrest").await;
}

/// The kernel sends a reset for a socket that is closed with unread input.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn last_reply_precedes_the_reset_of_a_backend_that_closes_with_unread_input() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    send.write_all(b"unread").await.unwrap();
    wait_for(socket.peek(&mut [0])).await.unwrap();
    // The connector finds the reply and the reset at once.
    site.connector.member.pause().unwrap();
    socket.write_all(b"-ERR").await.unwrap();
    drop(socket);
    let reading = tokio::spawn(async move {
        expect_bytes(&mut receive, b"-ERR").await;
        expect_stream_reset(&mut receive, encode_code(ErrorCode::BackendReset)).await;
    });
    site.connector.member.resume().unwrap();
    reading.await.unwrap();
}

/// Linux's TCP would keep the reply readable, but quinn discards it at the reset.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[should_panic(expected = "the reset has discarded the unread reply")]
async fn known_issue_client_that_reads_after_the_reset_misses_the_last_reply() {
    let site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    send.write_all(b"unread").await.unwrap();
    wait_for(socket.peek(&mut [0])).await.unwrap();
    socket.write_all(b"-ERR").await.unwrap();
    drop(socket);
    wait_until(|| client.stats().frame_rx.reset_stream > 0).await;
    let result = wait_for(receive.read_exact(&mut [0; 4])).await;
    result.expect("the reset has discarded the unread reply");
}
