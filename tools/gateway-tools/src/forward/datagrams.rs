//! The UDP clients of `forward`. Each has its own connection, and so its own port at the backend.

use std::collections::HashMap;
use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use quic_handoff_history::print_progress;
use quinn::Connection;
use tokio::net::UdpSocket;
use tokio::sync::mpsc::{Receiver, Sender, channel};
use tokio::time::sleep;

use super::RETRY_DELAY;
use super::tunnel::Tunnel;

const MAX_CLIENT_COUNT: usize = 1024;
/// The datagrams of one client that wait for its connection.
const MAX_QUEUED_COUNT: usize = 4096;
/// No QUIC packet holds a longer datagram. This bounds the queues' memory.
const MAX_DATAGRAM_SIZE: usize = 1500;
/// As for a NAT's mapping ([RFC 4787 §4.3](https://www.rfc-editor.org/rfc/rfc4787#section-4.3)).
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// The least time between a client's connections, so that a rejected one does not flood the site.
const RECONNECT_DELAY: Duration = Duration::from_secs(1);

static DROPPED_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts dropped datagrams, and prints the total each time that it doubles.
fn report_drops(client: SocketAddr, count: usize, cause: impl Display) {
    let previous_total = DROPPED_COUNT.fetch_add(count as u64, Ordering::Relaxed);
    let total = previous_total + count as u64;
    if total.checked_ilog2() != previous_total.checked_ilog2() {
        print_progress(format_args!(
            "UDP client {client}: dropped a datagram, {total} so far: {cause}"
        ));
    }
}

pub(super) async fn forward_datagrams(socket: Arc<UdpSocket>, tunnel: Arc<Tunnel>) {
    let mut clients: HashMap<SocketAddr, Sender<Vec<u8>>> = HashMap::new();
    let mut buffer = vec![0; 64 << 10];
    loop {
        let (length, client) = match socket.recv_from(&mut buffer).await {
            Ok(received) => received,
            Err(error) => {
                print_progress(format_args!("cannot receive a datagram: {error}"));
                sleep(RETRY_DELAY).await;
                continue;
            }
        };
        if length > MAX_DATAGRAM_SIZE {
            report_drops(client, 1, format_args!("{length} bytes fit no packet"));
            continue;
        }
        if clients.get(&client).is_none_or(Sender::is_closed) {
            clients.retain(|_, queue| !queue.is_closed());
            if clients.len() == MAX_CLIENT_COUNT {
                report_drops(
                    client,
                    1,
                    format_args!("{MAX_CLIENT_COUNT} clients are active"),
                );
                continue;
            }
            let (sender, queue) = channel(MAX_QUEUED_COUNT);
            tokio::spawn(serve_client(socket.clone(), tunnel.clone(), client, queue));
            clients.insert(client, sender);
        }
        if let Err(error) = clients[&client].try_send(buffer[..length].to_vec()) {
            report_drops(client, 1, error);
        }
    }
}

/// Serves `client` until it is idle, or has nothing to send when its connection has ended.
async fn serve_client(
    socket: Arc<UdpSocket>,
    tunnel: Arc<Tunnel>,
    client: SocketAddr,
    mut queue: Receiver<Vec<u8>>,
) {
    while !queue.is_empty() {
        let reconnect_delay = sleep(RECONNECT_DELAY);
        if let Err(error) = use_connection(&socket, &tunnel, client, &mut queue).await {
            print_progress(format_args!("UDP client {client}: {error:#}"));
            let count = std::iter::from_fn(|| queue.try_recv().ok()).count();
            report_drops(client, count, "it has no connection");
        }
        reconnect_delay.await;
    }
}

async fn use_connection(
    socket: &UdpSocket,
    tunnel: &Tunnel,
    client: SocketAddr,
    queue: &mut Receiver<Vec<u8>>,
) -> Result<()> {
    if let Some(connection) = tunnel.claim_shared_connection().await {
        relay_datagrams(socket, &connection, client, queue, Duration::MAX).await;
    } else {
        let connection = tunnel.open_connection().await?;
        relay_datagrams(socket, &connection, client, queue, IDLE_TIMEOUT).await;
        connection.close(0u32.into(), b"");
    }
    Ok(())
}

/// Returns when the connection has ended, or has had no datagram for `idle_timeout`.
async fn relay_datagrams(
    socket: &UdpSocket,
    connection: &Connection,
    client: SocketAddr,
    queue: &mut Receiver<Vec<u8>>,
    idle_timeout: Duration,
) {
    loop {
        tokio::select! {
            Some(payload) = queue.recv() => {
                if let Err(error) = connection.send_datagram_wait(payload.into()).await {
                    report_drops(client, 1, error);
                }
            }
            reply = connection.read_datagram() => {
                let Ok(reply) = reply else { return };
                if let Err(error) = socket.send_to(&reply, client).await {
                    report_drops(client, 1, error);
                }
            }
            () = sleep(idle_timeout) => return,
        }
    }
}
