//! The `forward` command as a long-lived tunnel.

use std::io::ErrorKind;
use std::time::Duration;

use quic_handoff_gateway::connector::raise_open_file_limit;
use quic_handoff_io::count_unacknowledged_bytes;
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket};

use crate::programs::Program;
use crate::support::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn each_local_udp_client_gets_only_its_own_replies() {
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    let (_forwarder, address) = Program::start_forwarder(&mut site);
    let mut clients = Vec::new();
    for client_index in 0..3 {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        for index in 0..50 {
            let payload = [client_index, index];
            socket.send_to(&payload, address).await.unwrap();
        }
        clients.push(socket);
    }
    backend.echo_datagrams(150).await;
    for (client_index, socket) in (0..).zip(clients) {
        let mut replies = vec![[0; 2]; 50];
        for reply in &mut replies {
            wait_for(socket.recv(reply)).await.unwrap();
        }
        replies.sort_unstable();
        assert!((replies.into_iter()).eq((0..50).map(|index| [client_index, index])));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn backend_can_write_first_to_more_clients_than_a_connection_has_streams() {
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    let (_forwarder, address) = Program::start_forwarder(&mut site);
    let mut open_sockets = Vec::new();
    for _ in 0..140 {
        let mut client = TcpStream::connect(address).await.unwrap();
        let mut socket = backend.accept_socket().await;
        socket.write_all(b"220 ready\r\n").await.unwrap();
        expect_bytes(&mut client, b"220 ready\r\n").await;
        open_sockets.push((client, socket));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn tunnel_explains_a_close_and_connects_again() {
    let mut site = GatewaySite::start();
    let (mut forwarder, address) = Program::start_forwarder(&mut site);
    // The reset can be the result of the connect.
    let result = wait_for(async { TcpStream::connect(address).await?.read(&mut [0]).await }).await;
    assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
    forwarder.wait_for_error_line("stream reset 0x4711 (the backend is unreachable)");
    let connector = &mut site.connector.member;
    connector.terminate(Duration::from_secs(60)).unwrap();
    connector.start().unwrap();
    forwarder.wait_for_error_line("close 0x4705 (the connector no longer has the session)");

    let backend = site.start_backend().await;
    let mut client = TcpStream::connect(address).await.unwrap();
    transfer_bytes(&mut client, &mut backend.accept_socket().await).await;
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    socket.send_to(b"voice", address).await.unwrap();
    assert_eq!(backend.receive_datagram().await.0, b"voice");
}

/// These fill 30 connections, each of which a new client must try without waiting.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn thousands_of_local_clients_connect_at_once() {
    const CLIENT_COUNT: usize = 3_000;
    raise_open_file_limit().unwrap();
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    SockRef::from(&backend.listener)
        .listen(CLIENT_COUNT as i32)
        .unwrap();
    let (_forwarder, address) = Program::start_forwarder(&mut site);
    let accepting = tokio::spawn(async move {
        let mut sockets = Vec::new();
        for _ in 0..CLIENT_COUNT {
            sockets.push(backend.accept_socket().await);
            sockets
                .last_mut()
                .unwrap()
                .write_all(b"ready")
                .await
                .unwrap();
        }
        sockets
    });
    let mut clients = Vec::new();
    for _ in 0..CLIENT_COUNT {
        clients.push(TcpStream::connect(address).await.unwrap());
    }
    for client in &mut clients {
        expect_bytes(client, b"ready").await;
    }
    accepting.await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn reply_reaches_a_local_client_that_writes_on_after_the_backend_has_closed() {
    const REPLY_SIZE: usize = 400_000;
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    let (_forwarder, address) = Program::start_forwarder(&mut site);
    let mut client = TcpStream::connect(address).await.unwrap();
    let mut socket = backend.accept_socket().await;
    wait_for(socket.write_all(&[1; REPLY_SIZE])).await.unwrap();
    socket.shutdown().await.unwrap();
    wait_until(|| count_unacknowledged_bytes(&socket).unwrap() == 0).await;
    drop(socket);
    for _ in 0..5 {
        tokio::time::sleep(QUIET_TIME).await;
        // It fails if this socket has the whole reply, and the other end has closed.
        let _ = client.write_all(b"late").await;
    }
    expect_bytes(&mut client, &[1; REPLY_SIZE]).await;
}
