//! Proves a process of this machine dead by binding its site address.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quic_handoff_config::NodeConfig;
use quic_handoff_io::{SocketOptions, UdpSocket, read_clock};
use quic_handoff_membership::Membership;
use quic_handoff_routing::Role;
use quic_handoff_types::{Instant, timing};

use crate::Error;
use crate::reporter::start_reporter;
use crate::shared::Shared;
use crate::takeover::create_interim_config;

/// The interval of attempts for a silent interim node. They fail while it is only paused.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// If the node was the only seed, the other members take up to 400 ms to contact its address.
const CONTACT_TIMEOUT: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(10);
/// How long the report goes on after the first contact. The node cannot restart meanwhile, and one
/// member that has the proof passes it on to all.
const REPORT_DURATION: Duration = Duration::from_millis(50);

/// Proves a node's interim node dead, after its process has ended during an in-place upgrade.
/// Until then, every survivor query would wait for it.
#[derive(Default)]
pub(crate) struct InterimProver {
    next_attempt_at: Instant,
    thread: Option<JoinHandle<()>>,
}

impl InterimProver {
    /// Starts an attempt on another thread, if the interim node is silent and one is due.
    pub(crate) fn poll(&mut self, now: Instant, membership: &Membership, shared: &Shared) {
        if now < self.next_attempt_at
            || !membership.has_silent_interim_node()
            || self.thread.as_ref().is_some_and(|it| !it.is_finished())
        {
            return;
        }
        self.next_attempt_at = now + RETRY_INTERVAL;
        let (settings, span) = (shared.get_settings(), shared.create_span());
        let prove = move || {
            let _span = span.entered();
            match create_interim_config(&settings.config).and_then(|config| prove_exit(&config)) {
                Ok(_) => tracing::info!("reported the exit of the interim node"),
                Err(error) => tracing::debug!(%error, "cannot prove the interim node dead"),
            }
        };
        let builder = thread::Builder::new().name("exit-proof".into());
        self.thread = builder.spawn(prove).ok();
    }
}

/// Holds the site address of `config` for up to a second, which proves to the site that the node
/// does not. Returns the incarnations of its processes that the site still counted as alive.
pub fn prove_exit(config: &NodeConfig) -> Result<Vec<u64>, Error> {
    let (server_id, site) = (config.server_id, &config.site);
    let socket = UdpSocket::bind(site.address, &SocketOptions::default()).map_err(|error| {
        io::Error::new(
            error.kind(),
            format!("node {server_id} is still running, or this is not its machine: {error}"),
        )
    })?;
    let mut reporter = start_reporter(config, Role::Node(server_id), socket)?;
    let mut deadline = read_clock() + CONTACT_TIMEOUT;
    while read_clock() < deadline {
        let now = reporter.receive_heartbeats(&[], deadline)?;
        reporter.flush(now);
        if reporter.membership.members().next().is_some() {
            deadline = deadline.min(now + REPORT_DURATION);
        }
    }
    let membership = &reporter.membership;
    if membership.members().next().is_none() && membership.list_predecessors().is_empty() {
        let message =
            format!("no member of the site answered within {CONTACT_TIMEOUT:?}; check site.seeds");
        return Err(io::Error::new(io::ErrorKind::TimedOut, message).into());
    }
    Ok(membership
        .list_predecessors()
        .iter()
        .map(|it| it.0)
        .collect())
}
