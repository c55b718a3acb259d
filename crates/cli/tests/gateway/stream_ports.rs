//! The connector's sockets to a backend while few ephemeral ports are left.

use std::ops::RangeInclusive;
use std::time::Duration;

use quic_handoff_cluster::{run_in_new_namespace, run_script};
use quic_handoff_gateway::protocol::ErrorCode;
use quinn::Connection;

use crate::support::*;

/// Runs `test` in a namespace where TIME_WAIT lasts as with a backend that is not on loopback.
fn run_with_site(test: impl AsyncFnOnce(&GatewaySite, &Connection)) {
    run_in_new_namespace(|| {
        run_script("ip link set lo up && echo 0 > /proc/sys/net/ipv4/tcp_tw_reuse").unwrap();
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let site = GatewaySite::start();
            // The links of both nodes to both workers need ephemeral ports too.
            wait_until(|| site.get_connector_status().metrics["links"] == 4).await;
            test(&site, &site.connect_client().await).await;
        });
    });
}

/// Runs `test` with a backend and `port_count` ephemeral ports.
fn run_with_ports(port_count: u16, test: impl AsyncFnOnce(&Backend, &Connection)) {
    run_with_site(async |site, client| {
        set_port_range(62_000..=62_000 + port_count - 1);
        test(&site.start_backend().await, client).await;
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

/// Leaves the connector only `ports` for its next sockets.
fn set_port_range(ports: RangeInclusive<u16>) {
    let (first, last) = ports.into_inner();
    run_script(&format!(
        "echo {first} {last} > /proc/sys/net/ipv4/ip_local_port_range"
    ))
    .unwrap();
}

#[test]
#[ignore = "needs root"]
fn stream_to_a_stopped_local_backend_does_not_connect_to_itself() {
    run_with_site(async |site, client| {
        let port = site.backend_address.port();
        set_port_range(port..=port);
        let (mut send, mut receive) = client.open_bi().await.unwrap();
        send.write_all(b"request").await.unwrap();
        expect_stream_reset(&mut receive, encode_code(ErrorCode::BackendUnreachable)).await;
        site.start_backend().await;
    });
}

#[test]
#[ignore = "needs root"]
fn datagram_socket_does_not_take_the_port_of_a_stopped_local_backend() {
    run_with_site(async |site, client| {
        let port = site.backend_address.port();
        set_port_range(port..=port);
        client.send_datagram("early".into()).unwrap();
        let list_sockets = format!("ss -Hun dport = {port} and sport != {port} | grep -q .");
        wait_until(|| run_script(&list_sockets).is_ok()).await;
        let backend = site.start_backend().await;
        // The first of these can report the closed port that the early one has met.
        (0..2).for_each(|_| client.send_datagram("late".into()).unwrap());
        assert_ne!(backend.receive_datagram().await.1.port(), port);
    });
}
