//! Streams to a backend for which few local TCP ports are left.

use std::time::Duration;

use quic_handoff_cluster::{run_in_new_namespace, run_script};
use quic_handoff_gateway::protocol::ErrorCode;
use quinn::Connection;

use crate::support::*;

/// Runs `test` with `port_count` ephemeral ports, and the TIME_WAIT of a backend that is not on loopback.
fn run_with_ports(port_count: u16, test: impl AsyncFnOnce(&Backend, &Connection)) {
    run_in_new_namespace(|| {
        run_script("ip link set lo up").unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let site = GatewaySite::start();
            let (backend, client) = (site.start_backend().await, site.connect_client().await);
            run_script(&format!(
                "cd /proc/sys/net/ipv4 && echo 0 > tcp_tw_reuse && echo 62000 {} > ip_local_port_range",
                62_000 + port_count - 1
            ))
            .unwrap();
            test(&backend, &client).await;
        });
    });
}

/// Exchanges a request and a reply. The client finishes first, so the connector's port enters TIME_WAIT.
async fn send_request(backend: &Backend, client: &Connection) {
    let (mut send, mut receive) = client.open_bi().await.unwrap();
    send.write_all(b"request").await.unwrap();
    send.finish().unwrap();
    let serve = async {
        let mut socket = backend.accept_socket().await;
        expect_end(&mut socket, b"request").await;
        socket.try_write(b"reply").unwrap();
    };
    tokio::join!(serve, expect_end(&mut receive, b"reply"));
}

#[test]
#[ignore = "needs root"]
fn short_streams_outnumber_the_ephemeral_ports_within_one_time_wait() {
    run_with_ports(40, async |backend, client| {
        for count in [35, 15, 15] {
            for _ in 0..count {
                send_request(backend, client).await;
            }
            // A port is reused 1 s after its stream has ended.
            tokio::time::sleep(Duration::from_millis(1_200)).await;
        }
    });
}

#[test]
#[ignore = "needs root"]
fn stream_without_a_port_fails_alone() {
    run_with_ports(20, async |backend, client| {
        let mut streams = Vec::new();
        for _ in 0..20 {
            streams.push(backend.open_stream(client).await);
        }
        let (mut send, mut receive) = client.open_bi().await.unwrap();
        send.write_all(b"request").await.unwrap();
        expect_stream_reset(&mut receive, encode_code(ErrorCode::BackendUnreachable)).await;
        for (send, receive, socket) in &mut streams {
            transfer_bytes(send, socket).await;
            transfer_bytes(socket, receive).await;
        }
    });
}
