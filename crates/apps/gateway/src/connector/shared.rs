//! What the threads of a connector share, and the requests that they answer from it.

use std::io;
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use quic_handoff::{encode_metrics, list_application_metrics};
use quic_handoff_application::Metrics;
use quic_handoff_config::Role;
use quic_handoff_io::{Monitored, bind_listener};

use super::admin::serve_request;
use super::descriptors::DescriptorBudget;
use super::handover::hand_over;
use super::revocations::Revocations;
use super::worker::{Link, Message};
use super::{ConnectorRequest, ConnectorState, ConnectorStatus};
use crate::ConnectorConfig;
use crate::link::{
    ADMIN_PROTOCOL, Identity, MailboxSender, accept_link, accept_tls, bind_datagram_socket,
};
use crate::protocol::ConnectorId;

/// How long a request waits for the workers. It exceeds the freeze of a failed handover.
const WORKER_TIMEOUT: Duration =
    super::handover::FREEZE_TIMEOUT.saturating_add(Duration::from_millis(500));
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// The sockets that a connector listens on.
pub(super) struct Ports {
    pub workers: Vec<WorkerPorts>,
    pub metrics_listener: Option<TcpListener>,
}

pub(super) struct WorkerPorts {
    pub listener: TcpListener,
    pub socket: Arc<UdpSocket>,
}

pub(super) struct Shared {
    pub config: ConnectorConfig,
    pub identity: Identity,
    pub id: ConnectorId,
    pub ports: Ports,
    pub budget: Arc<DescriptorBudget>,
    pub revocations: Arc<Revocations>,
    pub workers: Vec<MailboxSender<Message>>,
    pub handover_socket: String,
    pub is_cordoned: AtomicBool,
    /// Whether the process has stopped serving, or is about to. A handover holds this lock.
    pub has_ended: Mutex<bool>,
    pub failed_handover_count: AtomicU64,
}

impl Ports {
    pub fn bind(config: &ConnectorConfig) -> Result<Self> {
        let bind_worker_ports = |index| {
            let address = SocketAddr::new(config.address.ip(), config.address.port() + index);
            let listener = bind_listener(address)?;
            let socket = bind_datagram_socket(address)
                .with_context(|| format!("cannot bind UDP address {address}"))?
                .into();
            Ok(WorkerPorts { listener, socket })
        };
        Ok(Self {
            workers: ((0..config.workers.into()).map(bind_worker_ports)).collect::<Result<_>>()?,
            metrics_listener: Self::bind_metrics_listener(config)?,
        })
    }

    pub fn bind_metrics_listener(config: &ConnectorConfig) -> Result<Option<TcpListener>> {
        (config.metrics_address.map(bind_listener).transpose()).context("key metrics_address")
    }
}

impl Shared {
    pub fn lock_ending(&self) -> MutexGuard<'_, bool> {
        self.has_ended
            .lock()
            .unwrap_or_else(PoisonError::into_inner)
    }

    /// Serves a TCP connection to the port of `worker`: a node's link, or an admin request.
    pub fn serve_connection(&self, worker: usize, socket: TcpStream) {
        let address = socket.peer_addr().ok();
        if let Err(error) = self.admit_peer(worker, socket) {
            let cause = format!("{error:#}");
            match error.downcast_ref().map(io::Error::kind) {
                // Health checks and address lookups connect and close.
                Some(io::ErrorKind::UnexpectedEof) => tracing::debug!(?address, cause, "no link"),
                _ => tracing::warn!(?address, cause, "refused a link"),
            }
        }
    }

    fn admit_peer(&self, worker: usize, socket: TcpStream) -> Result<()> {
        let (stream, peer) = accept_tls(&self.identity, socket)?;
        self.revocations.check_peer(&peer.to_string())?;
        if stream.conn.alpn_protocol() == Some(ADMIN_PROTOCOL) {
            let may_cordon = match peer {
                Role::Admin | Role::Node(_) => true,
                // All connectors have one name, so only the certificate tells this one's file.
                _ => {
                    let credentials = self.identity.load_credentials();
                    stream.conn.peer_certificates().and_then(<[_]>::first)
                        == Some(credentials.get_certificate())
                }
            };
            return serve_request(stream, |request| {
                ensure!(
                    may_cordon || matches!(request, ConnectorRequest::GetStatus),
                    "this certificate ({peer}) may not change the connector's cordon; use the connector's own or the administrator's"
                );
                self.handle_request(peer, request)
            });
        }
        ensure!(
            matches!(peer, Role::Node(_)),
            "the peer is {peer}, not a node"
        );
        let (end, socket) = accept_link(stream, self.id, self.config.workers)?;
        self.workers[worker].send(Message::Link(Link::new(end, socket, peer.to_string())));
        Ok(())
    }

    fn handle_request(&self, peer: Role, request: ConnectorRequest) -> Result<ConnectorStatus> {
        if !matches!(request, ConnectorRequest::GetStatus) {
            let has_ended = self.lock_ending();
            ensure!(!*has_ended, "the process is exiting; try again");
            let is_cordoned = matches!(request, ConnectorRequest::Cordon);
            tracing::info!(%peer, is_cordoned, "changed the cordon");
            self.is_cordoned.store(is_cordoned, Ordering::Relaxed);
            for worker in &self.workers {
                worker.send(Message::SetCordoned(is_cordoned));
            }
        }
        let metrics = list_application_metrics(&self.collect_metrics()?);
        Ok(ConnectorStatus {
            id: self.id.to_string(),
            address: self.config.address,
            state: match self.is_cordoned.load(Ordering::Relaxed) {
                true => ConnectorState::Cordoned,
                false => ConnectorState::Serving,
            },
            release: RELEASE.to_owned(),
            pid: std::process::id(),
            sessions: metrics.get("sessions").copied().unwrap_or(0),
            metrics,
            handover_socket: self.handover_socket.clone(),
        })
    }

    /// Serves a new process on `control`. Returns whether that process has taken over.
    pub fn serve_handover(&self, control: &UnixStream) -> bool {
        let mut has_ended = self.lock_ending();
        if *has_ended {
            return false;
        }
        let is_cordoned = self.is_cordoned.load(Ordering::Relaxed);
        if let Err(error) = hand_over(self, is_cordoned, control) {
            self.failed_handover_count.fetch_add(1, Ordering::Relaxed);
            let cause = format!("{error:#}");
            tracing::warn!(cause, "a handover failed, so this process goes on serving");
            return false;
        }
        *has_ended = true;
        true
    }

    fn collect_metrics(&self) -> Result<Metrics> {
        let (sender, reports) = crossbeam_channel::unbounded();
        for worker in &self.workers {
            worker.send(Message::ReportMetrics(sender.clone()));
        }
        let (mut metrics, deadline) = (Metrics::default(), Instant::now() + WORKER_TIMEOUT);
        for _ in &self.workers {
            metrics.merge(&(reports.recv_deadline(deadline)).context("a worker does not answer")?);
        }
        let help = "Handovers after which this process went on serving";
        let count = self.failed_handover_count.load(Ordering::Relaxed);
        metrics.add_counter("failed_handovers", help, &[], count);
        let is_cordoned = self.is_cordoned.load(Ordering::Relaxed);
        let help = "1 while new sessions are refused";
        metrics.add_gauge("cordoned", help, &[], is_cordoned.into());
        let help = "The descriptors that backend sockets may use";
        let limit = self.budget.compute_socket_limit();
        metrics.add_gauge("backend_socket_limit", help, &[], limit);
        Ok(metrics)
    }
}

/// Answers `/live`, `/ready` and `/metrics`.
pub(super) struct Monitor(pub Arc<Shared>);

impl Monitored for Monitor {
    fn is_live(&self) -> bool {
        self.0.collect_metrics().is_ok()
    }

    fn is_ready(&self) -> bool {
        !self.0.is_cordoned.load(Ordering::Relaxed) && self.is_live()
    }

    fn encode_metrics(&self) -> Option<String> {
        let mut metrics = self.0.collect_metrics().ok()?;
        let labels = [("id", &*self.0.id.to_string()), ("release", RELEASE)];
        metrics.add_gauge("build", "The identity and the release", &labels, 1);
        let expiry = (self.0.identity.load_credentials().expiry).duration_since(UNIX_EPOCH);
        metrics.add_gauge(
            "certificate_expiry_timestamp_seconds",
            "When the first certificate of the credentials expires",
            &[],
            expiry.unwrap_or_default().as_secs(),
        );
        Some(encode_metrics("quic_handoff_connector", &metrics))
    }
}
