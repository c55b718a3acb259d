//! The UDP ports from which a backend sees its clients.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use quic_handoff_gateway::protocol::ErrorCode;
use quinn::Connection;

use crate::handover::upgrade_connector;
use crate::muted_clients::connect_client_with_mute_flag;
use crate::support::*;

/// If the kernel alone chose among its 28,232 ports, about 14 of these clients would share one.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_client_gets_the_port_of_a_closed_one_even_after_an_upgrade() {
    let site = GatewaySite::start();
    let backend = site.start_backend().await;
    let (mut senders, mut _successor) = (BTreeSet::new(), None);
    for batch_index in 0..30 {
        if batch_index == 15 {
            _successor = Some(upgrade_connector(&site));
        }
        let clients = connect_batch(&site, &backend, &mut senders, &Arc::default()).await;
        clients.iter().for_each(|it| it.close(0u8.into(), b""));
    }
}

/// Half of the clients are connected at the crash. If the new process knew no earlier port, about 7
/// of its clients would get one.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_client_gets_the_port_of_a_client_from_before_a_crash() {
    check_ports_across_a_crash(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_client_gets_the_port_of_a_client_from_before_a_reboot() {
    check_ports_across_a_crash(true).await;
}

/// Waits until the connector's file on disk has `senders`, and hides `/dev/shm` from its next process.
async fn prepare_reboot(site: &mut GatewaySite, senders: &BTreeSet<SocketAddr>) {
    let config = site.load_connector_config();
    let name = format!("{}-connector-{}.ports", config.site, config.address);
    let path = config.state_directory.unwrap().join(name);
    wait_until(|| {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        senders.iter().all(|it| text.contains(&it.to_string()))
    })
    .await;
    // The file in `/dev/shm` exceeds this size limit, and other tests use it.
    let prefix = ["sh", "-c", "ulimit -f 10000 && exec \"$@\"", "sh"];
    site.connector.member.command_prefix = prefix.map(Into::into).into();
}

async fn check_ports_across_a_crash(is_reboot: bool) {
    let mut site = GatewaySite::start();
    let backend = site.start_backend().await;
    let (mut senders, mut open_clients) = (BTreeSet::new(), Vec::new());
    let mut is_muted = Arc::new(AtomicBool::new(false));
    for batch_index in 0..30 {
        if batch_index == 15 {
            if is_reboot {
                prepare_reboot(&mut site, &senders).await;
            }
            // A packet that follows the node's closing period gets a stateless reset, with which quinn
            // replaces the close's reason. So these clients send no more, and each reason is read at once.
            std::mem::take(&mut is_muted).store(true, Ordering::Relaxed);
            let spawn_check = |client| {
                tokio::spawn(async move { expect_close(&client, ErrorCode::SessionLost).await })
            };
            let checks: Vec<_> = open_clients.drain(..).map(spawn_check).collect();
            site.connector.member.kill().unwrap();
            site.connector.member.start().unwrap();
            for check in checks {
                check.await.unwrap();
            }
        }
        let clients = connect_batch(&site, &backend, &mut senders, &is_muted).await;
        match batch_index % 2 {
            0 => open_clients.extend(clients),
            _ => clients.iter().for_each(|it| it.close(0u8.into(), b"")),
        }
    }
}

/// Connects 30 clients, and adds the address of each to `senders`, which must not have it.
async fn connect_batch(
    site: &GatewaySite,
    backend: &Backend,
    senders: &mut BTreeSet<SocketAddr>,
    is_muted: &Arc<AtomicBool>,
) -> Vec<Connection> {
    let mut clients = Vec::new();
    for _ in 0..30 {
        let client = connect_client_with_mute_flag(site, is_muted.clone()).await;
        client.send_datagram("hello".into()).unwrap();
        clients.push(client);
    }
    for client in &clients {
        let (_, sender) = backend.receive_datagram().await;
        assert!(senders.insert(sender), "{sender} was used before");
        assert!(client.close_reason().is_none());
    }
    clients
}
