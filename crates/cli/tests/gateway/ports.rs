//! The UDP ports from which a backend sees its clients.

use std::collections::BTreeSet;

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
        let mut clients = Vec::new();
        for _ in 0..30 {
            clients.push(site.connect_client().await);
            clients
                .last()
                .unwrap()
                .send_datagram("hello".into())
                .unwrap();
        }
        for client in &clients {
            let (_, sender) = backend.receive_datagram().await;
            assert!(senders.insert(sender), "{sender} was used before");
            assert!(client.close_reason().is_none());
        }
        clients.iter().for_each(|it| it.close(0u8.into(), b""));
    }
}
