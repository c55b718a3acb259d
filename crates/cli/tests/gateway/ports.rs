//! The UDP ports from which a backend sees its clients.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use quic_handoff_gateway::protocol::ErrorCode;
use quinn::Connection;

use crate::handover::upgrade_connector;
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
        let clients = connect_batch(&site, &backend, &mut senders).await;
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
    for batch_index in 0..30 {
        if batch_index == 15 {
            if is_reboot {
                prepare_reboot(&mut site, &senders).await;
            }
            // quinn replaces a close's reason if a stateless reset follows, so each is read at once.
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
        let clients = connect_batch(&site, &backend, &mut senders).await;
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
) -> Vec<Connection> {
    let mut clients = Vec::new();
    for _ in 0..30 {
        let client = site.connect_client().await;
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
