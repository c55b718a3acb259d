//! Gateway sessions on nodes and connectors of this build and of the previous release.

use std::path::PathBuf;
use std::time::Duration;

use quic_handoff_gateway::protocol::ErrorCode;
use quinn::ReadError;
use socket2::SockRef;
use tokio::io::AsyncWriteExt;
use tokio::task::JoinSet;

use crate::closed_clients::fill_buffers;
use crate::previous_release::build_previous_release;
use crate::stream_ends::upload_bytes;
use crate::support::*;

async fn replace_connector(site: &mut GatewaySite, binary: PathBuf) {
    let mut successor = site.connector.member.prepare_successor();
    successor.binary = binary;
    successor.start().unwrap();
    wait_until(|| !site.connector.member.is_running()).await;
    site.connector.member = successor;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs the git history, and builds an earlier commit"]
async fn sessions_move_between_releases_with_a_connector_of_either() {
    let old_binary = build_previous_release();
    for is_connector_old in [true, false] {
        let mut site = GatewaySite::start();
        if is_connector_old {
            site.connector.member.binary = old_binary.clone();
            site.connector.member.restart().unwrap();
        }
        site.cluster.nodes[0].binary = old_binary.clone();
        site.cluster.restart_node(0).unwrap();
        let (backend, client) = (site.start_backend().await, site.connect_client().await);
        let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
        for _ in 0..2 {
            site.move_connection();
            transfer_bytes(&mut send, &mut socket).await;
            transfer_bytes(&mut socket, &mut receive).await;
            client.send_datagram("voice".into()).unwrap();
            backend.echo_datagrams(1).await;
            assert_eq!(wait_for(client.read_datagram()).await.unwrap(), "voice");
        }
        let next_binary = match is_connector_old {
            true => BINARY.into(),
            false => old_binary.clone(),
        };
        replace_connector(&mut site, next_binary).await;
        transfer_bytes(&mut send, &mut socket).await;
        transfer_bytes(&mut socket, &mut receive).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs the git history, and builds an earlier commit"]
async fn connector_upgrades_from_and_back_to_the_previous_release_with_full_buffers() {
    let old_binary = build_previous_release();
    let mut site = GatewaySite::start();
    site.connector.member.binary = old_binary.clone();
    site.connector.member.restart().unwrap();
    let backend = site.start_backend().await;
    let mut uploads = Vec::new();
    for _ in 0..2 {
        let client = site.connect_client().await;
        let (mut send, receive, socket) = backend.open_stream(&client).await;
        let size = fill_buffers(&mut send).await;
        upload_bytes(&mut send, 0).await;
        uploads.push((client, receive, socket, size));
    }
    for binary in [BINARY.into(), old_binary] {
        replace_connector(&mut site, binary).await;
        // This release stores the first client's upload, and the previous one must finish it.
        uploads[0].0.close(0u8.into(), b"");
        wait_until(|| site.get_session_count(0) == 1).await;
    }
    for (_client, _receive, mut socket, size) in uploads {
        expect_end(&mut socket, &vec![1; size]).await;
    }
    let client = site.connect_client().await;
    let (_send, _receive, mut socket) = backend.open_stream(&client).await;
    client.close(0u8.into(), b"");
    expect_socket_reset(&mut socket).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs the git history, and builds an earlier commit"]
async fn replies_that_wait_for_the_link_survive_a_rollback_of_the_connector() {
    let old_binary = build_previous_release();
    let mut site = GatewaySite::start();
    site.cluster.nodes[0].binary = old_binary.clone();
    site.cluster.restart_node(0).unwrap();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut sockets, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..90 {
        let (mut send, receive, mut socket) = backend.open_stream(&client).await;
        send.finish().unwrap();
        expect_end(&mut socket, b"").await;
        sockets.push(socket);
        streams.push(receive);
    }
    // The replies exceed the link's socket buffers, and each fits its channel, whose socket then closes.
    let reply = vec![1; 120_000];
    site.cluster.nodes[0].pause().unwrap();
    for mut socket in sockets {
        socket.write_all(&reply).await.unwrap();
    }
    replace_connector(&mut site, old_binary).await;
    site.cluster.nodes[0].resume().unwrap();
    let mut readers = JoinSet::new();
    for mut receive in streams {
        let reply = reply.clone();
        readers.spawn(async move { expect_end(&mut receive, &reply).await });
    }
    readers.join_all().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "needs the git history, and builds an earlier commit"]
async fn backend_reset_stays_a_reset_after_a_rollback_of_the_connector() {
    let old_binary = build_previous_release();
    let mut site = GatewaySite::start();
    let (backend, client) = (site.start_backend().await, site.connect_client().await);
    let (mut send, mut receive, mut socket) = backend.open_stream(&client).await;
    // The client reads nothing, so the connector's socket keeps a part of the reply.
    while tokio::time::timeout(QUIET_TIME, socket.write_all(&[1; 10_000]))
        .await
        .is_ok()
    {}
    SockRef::from(&socket)
        .set_linger(Some(Duration::ZERO))
        .unwrap();
    drop(socket);
    // A write takes the socket's error, after which a read reports an end.
    wait_for(async {
        while send.write_all(b"more").await.is_ok() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
    replace_connector(&mut site, old_binary).await;
    let result = wait_for(receive.read_to_end(usize::MAX)).await;
    let expected = ReadError::Reset(encode_code(ErrorCode::BackendReset));
    assert_eq!(result.map(|bytes| bytes.len()), Err(expected.into()));
}
