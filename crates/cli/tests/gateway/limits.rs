//! Bursts, small paths and exhausted descriptors.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_gateway::protocol::ErrorCode;
use quinn::Connection;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UdpSocket};

use crate::failures::wait_for_log;
use crate::support::*;

async fn expect_datagrams(client: &Connection, count: usize, length: usize) {
    for _ in 0..count {
        let datagram = wait_for(client.read_datagram()).await.unwrap();
        assert_eq!(datagram.len(), length);
    }
}

/// Passes TCP, and UDP payloads of at most `max_size` bytes, between `address` and `connector`. It
/// answers UDP from another IP address, as a machine with several can.
async fn start_narrow_path(address: SocketAddr, connector: SocketAddr, max_size: usize) {
    let Backend { listener, socket } = Backend::bind(address).await;
    tokio::spawn(relay_streams(listener, connector));
    let reply_socket = Arc::new(UdpSocket::bind("127.0.0.2:0").await.unwrap());
    tokio::spawn(async move {
        let (mut upstreams, mut buffer) = (HashMap::new(), vec![0; 1 << 16]);
        while let Ok((length, node)) = socket.recv_from(&mut buffer).await {
            if let Entry::Vacant(entry) = upstreams.entry(node) {
                let upstream = Arc::new(Backend::bind(([127, 0, 0, 1], 0).into()).await.socket);
                entry.insert(upstream.clone());
                let (reply_socket, mut buffer) = (reply_socket.clone(), buffer.clone());
                tokio::spawn(async move {
                    while let Ok(length) = upstream.recv(&mut buffer).await {
                        if length <= max_size {
                            let _ = reply_socket.send_to(&buffer[..length], node).await;
                        }
                    }
                });
            }
            if length <= max_size {
                let _ = upstreams[&node].send_to(&buffer[..length], connector).await;
            }
        }
    });
}

pub async fn relay_streams(listener: TcpListener, connector: SocketAddr) {
    while let Ok((mut socket, _)) = listener.accept().await {
        tokio::spawn(async move {
            let mut upstream = TcpStream::connect(connector).await?;
            tokio::io::copy_bidirectional(&mut socket, &mut upstream).await
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn every_datagram_crosses_a_path_with_a_small_mtu_or_without_udp_and_the_log_says_so() {
    for (max_size, expected) in [
        (1400 - 28, "mtu=1400"),
        (0, "answers on TCP but not on UDP"),
    ] {
        let mut site = GatewaySite::start();
        let (address, connector) = (
            site.ports.take_address(2),
            site.load_connector_config().address,
        );
        for worker in 0..2 {
            let [address, connector] =
                [address, connector].map(|base| SocketAddr::new(base.ip(), base.port() + worker));
            start_narrow_path(address, connector, max_size).await;
        }
        site.edit_node_files(|settings| settings.connectors[0].address = address);
        site.cluster.restart_node(0).unwrap();
        let (backend, client) = (site.start_backend().await, site.connect_client().await);
        for _ in 0..400 {
            client.send_datagram(vec![1; 100].into()).unwrap();
        }
        backend.echo_datagrams(400).await;
        expect_datagrams(&client, 400, 100).await;
        wait_for_log(&site, 0, expected).await;

        // With the link's headers, this one exceeds the path's MTU.
        wait_until(|| client.max_datagram_size() >= Some(1380)).await;
        client.send_datagram(vec![1; 1380].into()).unwrap();
        assert_eq!(backend.receive_datagram().await.0.len(), 1380);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn bursts_of_a_backend_wait_for_a_paused_connector() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    client.send_datagram("hello".into()).unwrap();
    let (_, sender) = backend.receive_datagram().await;
    for _ in 0..5 {
        site.connector.member.pause().unwrap();
        for _ in 0..110 {
            backend.socket.send_to(&[1; 1100], sender).await.unwrap();
        }
        site.connector.member.resume().unwrap();
        expect_datagrams(&client, 110, 1100).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn datagrams_that_fit_no_buffer_or_no_packet_are_counted() {
    const COUNT: u64 = 500;
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    client.send_datagram("hello".into()).unwrap();
    let (_, sender) = backend.receive_datagram().await;
    site.connector.member.pause().unwrap();
    for _ in 0..COUNT {
        backend.socket.send_to(&[1; 65_000], sender).await.unwrap();
    }
    site.connector.member.resume().unwrap();
    wait_until(|| {
        let metrics = site.get_connector_status().metrics;
        let overflow_count = metrics["dropped_datagrams.backend_overflow"];
        let node_count = site.get_node_metric(0, "dropped_datagrams.too_long");
        overflow_count > 0
            && overflow_count + metrics["dropped_datagrams.link_backlog"] + node_count == COUNT
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn connector_at_its_descriptor_limit_keeps_its_sessions_and_accepts_links() {
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    let pid = Pid::from_raw(site.connector.member.pid().unwrap() as i32);
    let (current, maximum) = (Some(100), Some(100));
    prlimit(pid, Resource::Nofile, Rlimit { current, maximum }).unwrap();
    let (mut streams, mut sockets) = (Vec::new(), Vec::new());
    loop {
        let (mut send, mut receive) = client.open_bi().await.unwrap();
        send.write_all(b"open").await.unwrap();
        tokio::select! {
            socket = backend.accept_socket() => sockets.push(socket),
            () = expect_stream_reset(&mut receive, encode_code(ErrorCode::BackendUnreachable)) => break,
        }
        streams.push((send, receive));
    }
    let log = site.connector.member.read_log_tail();
    assert!(log.contains("raise the descriptor limit"), "{log}");
    assert_eq!(
        site.get_connector_status().metrics["socket_failures.descriptor_limit"],
        1
    );

    site.cluster.restart_node(1).unwrap();
    site.move_connection();
    transfer_bytes(&mut send, &mut socket).await;
    socket.shutdown().await.unwrap();
    expect_end(&mut receive, b"").await;
}

/// Relays TCP, and passes at most 64 KiB from the connector every 5 ms.
async fn relay_streams_slowly(listener: TcpListener, connector: SocketAddr) {
    while let Ok((socket, _)) = listener.accept().await {
        let (mut node_reader, mut node_writer) = socket.into_split();
        let (mut reader, mut writer) = TcpStream::connect(connector).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut writer).await });
        tokio::spawn(async move {
            let mut buffer = vec![0; 64 << 10];
            while let Ok(length @ 1..) = reader.read(&mut buffer).await
                && node_writer.write_all(&buffer[..length]).await.is_ok()
            {
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn download_proceeds_while_datagrams_fill_the_links_tcp_connection() {
    let mut site = GatewaySite::start();
    let (address, connector) = (
        site.ports.take_address(2),
        site.load_connector_config().address,
    );
    for worker in 0..2 {
        let [address, connector] =
            [address, connector].map(|base| SocketAddr::new(base.ip(), base.port() + worker));
        let listener = TcpListener::bind(address).await.unwrap();
        tokio::spawn(relay_streams_slowly(listener, connector));
    }
    site.edit_node_files(|settings| settings.connectors[0].address = address);
    site.cluster.restart_node(0).unwrap();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (_send, mut receive, mut socket) = backend.open_stream(&client).await;
    client.send_datagram("hello".into()).unwrap();
    let (_, sender) = backend.receive_datagram().await;
    tokio::spawn(async move {
        loop {
            for _ in 0..4 {
                backend.socket.send_to(&[1; 60_000], sender).await.unwrap();
            }
            tokio::time::sleep(Duration::from_millis(4)).await;
        }
    });
    wait_until(|| site.get_connector_status().metrics["dropped_datagrams.link_backlog"] > 0).await;
    wait_for(socket.write_all(&[1; 200_000])).await.unwrap();
    expect_bytes(&mut receive, &[1; 200_000]).await;
}
