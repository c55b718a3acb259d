//! The mutual TLS exchange in which two nodes compare capabilities and derive a link key.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quic_handoff_admin::{Channel, Protocol};
use quic_handoff_config::Role;
use quic_handoff_controller::{Hello, Link};
use quic_handoff_types::ServerId;
use zeroize::Zeroizing;

use crate::admission::check_revocation;
use crate::control::Event;
use crate::shared::Shared;
use crate::worker::Message;

/// The limit on each of the connect, the handshake and the messages. It allows for one lost SYN.
const STEP_TIMEOUT: Duration = Duration::from_millis(1500);
/// On a lossy link, a new connection recovers sooner than TCP's exponential backoff.
const MAX_DIAL_COUNT: usize = 3;
/// How long an application may take to meet a dependency. The dialer waits [`STEP_TIMEOUT`].
const DEPENDENCY_TIMEOUT: Duration = STEP_TIMEOUT.checked_div(2).unwrap();
const MAX_ERROR_COUNT: usize = 8;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-quic-handoff link key";

/// Sets up a link to the node `peer` at `address`.
pub(crate) fn dial_peer(
    shared: &Shared,
    hello: &Hello,
    peer: ServerId,
    address: SocketAddr,
) -> io::Result<Link> {
    for _ in 1..MAX_DIAL_COUNT {
        match attempt_dial(shared, hello, peer, address) {
            Err(error) if error.kind() == io::ErrorKind::TimedOut => {}
            result => return result,
        }
    }
    attempt_dial(shared, hello, peer, address)
}

fn attempt_dial(
    shared: &Shared,
    hello: &Hello,
    peer: ServerId,
    address: SocketAddr,
) -> io::Result<Link> {
    let mut channel = shared
        .get_site_tls()
        .connect(address, Protocol::PeerLink, STEP_TIMEOUT)?;
    check_revocation(shared, channel.peer_role())?;
    let is_for_peer =
        |role| matches!(role, Role::Node(id) if id == peer || id.to_interim() == Some(peer));
    if !is_for_peer(channel.peer_role()) {
        return Err(io::Error::other(format!(
            "the certificate at {address} is for {}, not node-{peer}",
            channel.peer_role()
        )));
    }
    let hello = Hello {
        is_interim: shared.is_interim,
        ..hello.clone()
    };
    channel.send_message(&hello, STEP_TIMEOUT)?;
    match receive_link(&mut channel)? {
        link if link.peer == peer => Ok(link),
        link => Err(io::Error::other(format!(
            "node {} answered at {address}",
            link.peer
        ))),
    }
}

/// Answers a dial from a node. The workers get the key before the peer can use it.
pub(crate) fn answer_peer(shared: &Shared, mut channel: Channel) -> io::Result<()> {
    let link = receive_link(&mut channel)?;
    let dependencies = link.hello.dependencies.clone();
    let hello = shared
        .control
        .call(STEP_TIMEOUT, |reply| {
            Event::LinkAccepted(Box::new(link), reply)
        })
        .ok_or_else(|| io::Error::other("the control thread did not answer"))?;
    let answer = Hello {
        dependencies: Vec::new(),
        // A node that has just started needs the link to enroll.
        dependency_errors: check_dependencies(shared, &dependencies)?,
        is_interim: shared.is_interim,
        ..hello
    };
    channel.send_message(&answer, STEP_TIMEOUT)
}

/// Why the workers' applications cannot meet `dependencies`.
fn check_dependencies(shared: &Shared, dependencies: &[String]) -> io::Result<Vec<String>> {
    if dependencies.is_empty() {
        return Ok(Vec::new());
    }
    let (dependencies, start_time) = (Arc::<[String]>::from(dependencies), Instant::now());
    loop {
        let mut errors = BTreeSet::new();
        for worker in &shared.workers {
            let create_message = |reply| Message::CheckDependencies(dependencies.clone(), reply);
            let reply = worker.call(STEP_TIMEOUT, create_message);
            errors.extend(reply.ok_or_else(|| io::Error::other("a worker did not answer"))?);
        }
        if errors.is_empty() || start_time.elapsed() >= DEPENDENCY_TIMEOUT {
            return Ok(errors.into_iter().take(MAX_ERROR_COUNT).collect());
        }
        std::thread::sleep(Duration::from_millis(2).max(start_time.elapsed() / 4));
    }
}

fn receive_link(channel: &mut Channel) -> io::Result<Link> {
    let hello: Hello = channel.receive_message(STEP_TIMEOUT)?;
    if hello.endpoint.worker_count == 0 {
        return Err(io::Error::other("the peer announced a worker_count of 0"));
    }
    let peer = match channel.peer_role() {
        Role::Node(id) if hello.is_interim => id.to_interim(),
        Role::Node(id) => Some(id),
        _ => None,
    };
    let peer = peer.ok_or_else(|| io::Error::other("the certificate is not for the peer's ID"))?;
    let mut key = Zeroizing::new([0; 32]);
    channel.export_key(EXPORTER_LABEL, &mut *key)?;
    Ok(Link { peer, hello, key })
}
