//! Moves a running connector to a new process on the same machine.
//!
//! The sockets of backends, links and listeners move with their state, so neither backends nor
//! nodes see anything but a pause.
//!
//! ```text
//! old process                               new process
//!   │ ◄── format, address, workers ────────── │
//!   │ ─── listeners, token ─────────────────► │  starts its workers
//!   │ ─── each worker's backend sockets ────► │  registers them, while the old process serves
//!   │ ─── copies of their buffers ──────────► │
//!   │ ◄── freeze ──────────────────────────── │
//!   │ ─── state, links and newer sockets ───► │  restores them, without reading or writing
//!   │                                         │  takes the token, and serves
//!   │ ◄── done, end of file or a timeout ──── │
//!   │ takes the token and resumes, or exits
//! ```
//!
//! The token is an event counter of 1, which only one read can take. So exactly one process serves
//! after the freeze, whichever is paused or killed, and neither waits for the other to decide.

mod message;

use std::net::{Shutdown, SocketAddr, TcpListener, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_io::is_supervised;
use rustix::event::{EventfdFlags, eventfd};
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use serde::{Deserialize, Serialize};

pub(super) use self::message::{receive_message, send_message};
use super::shared::{Ports, Shared, WorkerPorts};
use super::worker::Message;
use super::{ConnectorRequest, call_connector};
use crate::ConnectorConfig;
use crate::protocol::ConnectorId;

/// The layout of the messages, with the serialized sessions and links. A release that changes it
/// must also read and write this one, so that an upgrade can be rolled back.
const FORMAT: u32 = 1;
/// How long the old process stays frozen. Its links must not time out meanwhile.
pub(super) const FREEZE_TIMEOUT: Duration = crate::link::LINK_TIMEOUT.checked_div(3).unwrap();
/// How long either process waits for a message while the old one serves or cannot run.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(10);

/// A point in a handover at which a fault injector can stop a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HandoverStep {
    /// The old process has sent its listeners.
    Offered,
    /// The new process has the backend sockets, and has not asked for the freeze.
    Started,
    /// A worker of the old process has stopped serving.
    Frozen,
    /// It has sent its state.
    Sent,
    /// A worker of the new process has that state.
    Received,
    /// All of them have restored theirs.
    Restored,
    /// The new process has the token, and does not serve yet.
    Claimed,
    /// The old process is about to try the token.
    Deciding,
}

/// Reports `step` as server ID 0, and waits for the fault injector.
pub(super) fn reach_step(step: HandoverStep) {
    #[cfg(feature = "failpoints")]
    if let Some(path) = std::env::var_os("QUIC_HANDOFF_FAILPOINT_SOCKET")
        && let Ok(mut socket) = UnixStream::connect(path)
    {
        use std::io::{Read, Write};
        let line = format!("0 {step:?}\n");
        let _ = (socket.write_all(line.as_bytes())).and_then(|()| socket.read_exact(&mut [0]));
    }
    tracing::debug!(?step, "handover");
}

#[derive(Serialize, Deserialize)]
struct Request {
    format: u32,
    address: SocketAddr,
    workers: u8,
    is_supervised: bool,
    /// Always true. Without it, release 0.1.1 sends no copies of the buffers.
    takes_copies: bool,
}

/// Its descriptors are the token and the log, then the listener, the UDP socket and the channel of each worker,
/// and then the listener of `metrics_address`.
#[derive(Serialize, Deserialize)]
struct Offer {
    id: ConnectorId,
    is_cordoned: bool,
    metrics_address: Option<SocketAddr>,
    /// Always true. Without it, release 0.1.1 expects no copies of the buffers.
    sends_copies: bool,
}

fn take_token(token: &OwnedFd) -> bool {
    rustix::io::read(token, &mut [0; 8]).is_ok()
}

/// The old process's side. On success it no longer serves, and must exit. On an error it serves.
pub(super) fn hand_over(shared: &Shared, is_cordoned: bool, control: &UnixStream) -> Result<()> {
    control.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
    control.set_write_timeout(Some(MESSAGE_TIMEOUT))?;
    if let Err(error) = check_request(&shared.config, control) {
        send_message(control, &Err::<Offer, _>(format!("{error:#}")), &[])?;
        return Err(error);
    }
    let token = eventfd(1, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
    let channels = send_offer(shared, is_cordoned, control, &token)?;
    reach_step(HandoverStep::Offered);
    for (worker, channel) in shared.workers.iter().zip(&channels) {
        channel.set_write_timeout(Some(FREEZE_TIMEOUT))?;
        worker.send(Message::SendSockets(channel.clone()));
    }
    receive_message::<()>(control)?;
    control.set_read_timeout(Some(FREEZE_TIMEOUT))?;

    let mut resume_senders = Vec::new();
    for (worker, channel) in shared.workers.iter().zip(&channels) {
        let ((sender, resume), channel) = (crossbeam_channel::bounded(1), channel.clone());
        worker.send(Message::HandOver { channel, resume });
        resume_senders.push(sender);
    }
    let answer = receive_message::<()>(control);
    reach_step(HandoverStep::Deciding);
    if !take_token(&token) {
        return Ok(());
    }
    for (sender, channel) in resume_senders.into_iter().zip(channels) {
        // This ends the write of a worker that the new process does not read.
        let _ = channel.shutdown(Shutdown::Both);
        let _ = sender.send(());
    }
    answer?;
    bail!("the new process did not take the token")
}

/// Only the same user and root may take the sockets and their keys.
fn check_request(config: &ConnectorConfig, control: &UnixStream) -> Result<()> {
    let (user, own_user) = (socket_peercred(control)?.uid, geteuid());
    ensure!(
        user == own_user || user.is_root(),
        "the new process has user ID {user}, but must run as {own_user} or root"
    );
    let (request, _) = receive_message::<Request>(control)?;
    ensure!(
        request.format == FORMAT,
        "the new process needs state format {}, but the running one writes {FORMAT}",
        request.format
    );
    ensure!(
        (request.address, request.workers) == (config.address, config.workers),
        "address = \"{}\" and workers = {} must stay \"{}\" and {}, or the connector needs a restart",
        request.address,
        request.workers,
        config.address,
        config.workers
    );
    ensure!(
        request.is_supervised || !is_supervised(),
        "systemd runs the connector, and would not know the new process; use `systemctl reload`"
    );
    Ok(())
}

/// Returns this process's end of each worker's channel.
fn send_offer(
    shared: &Shared,
    is_cordoned: bool,
    control: &UnixStream,
    token: &OwnedFd,
) -> Result<Vec<Arc<UnixStream>>> {
    let pairs =
        (shared.workers.iter().map(|_| UnixStream::pair())).collect::<Result<Vec<_>, _>>()?;
    let log = std::io::stderr();
    let mut descriptors = vec![token.as_fd(), log.as_fd()];
    for (ports, (_, channel)) in shared.ports.workers.iter().zip(&pairs) {
        descriptors.extend([
            ports.listener.as_fd(),
            ports.socket.as_fd(),
            channel.as_fd(),
        ]);
    }
    descriptors.extend(shared.ports.metrics_listener.as_ref().map(AsFd::as_fd));
    let offer = Offer {
        id: shared.id,
        is_cordoned,
        metrics_address: shared.config.metrics_address,
        sends_copies: true,
    };
    send_message(control, &Ok::<_, String>(offer), &descriptors)?;
    Ok(pairs.into_iter().map(|(own, _)| Arc::new(own)).collect())
}

/// The new process's side of a handover that has begun.
pub(super) struct Takeover {
    pub id: ConnectorId,
    pub is_cordoned: bool,
    /// Each worker's state arrives on one of these.
    pub channels: Vec<UnixStream>,
    control: UnixStream,
    token: OwnedFd,
    /// The old process's standard error, if this one is to log there.
    log: Option<OwnedFd>,
}

impl Takeover {
    /// Gets the ports of the connector that runs with `config`. That one still serves.
    pub fn request(config: &ConnectorConfig, inherits_log: bool) -> Result<(Self, Ports)> {
        // The name comes from an authenticated peer, so no other local user can pose as it.
        let name = call_connector(config, ConnectorRequest::GetStatus)?.handover_socket;
        let control = UnixStream::connect_addr(&net::SocketAddr::from_abstract_name(name)?)
            .context("the running connector is not on this machine")?;
        control.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
        let request = Request {
            format: FORMAT,
            address: config.address,
            workers: config.workers,
            is_supervised: is_supervised(),
            takes_copies: true,
        };
        // A refusal can come first, and says more than the failed write.
        let _ = send_message(&control, &request, &[]);
        let (offer, descriptors) = receive_message::<Result<Offer, String>>(&control)?;
        let offer = offer.map_err(anyhow::Error::msg)?;
        let mut descriptors = descriptors.into_iter();
        let mut take_descriptor = || descriptors.next().context("a socket is missing");
        let (token, log) = (take_descriptor()?, take_descriptor()?);
        let (mut workers, mut channels) = (Vec::new(), Vec::new());
        for _ in 0..config.workers {
            workers.push(WorkerPorts {
                listener: take_descriptor()?.into(),
                socket: Arc::new(UdpSocket::from(take_descriptor()?)),
            });
            let channel = UnixStream::from(take_descriptor()?);
            channel.set_read_timeout(Some(MESSAGE_TIMEOUT))?;
            channels.push(channel);
        }
        let metrics_listener = match config.metrics_address {
            Some(address) if offer.metrics_address == Some(address) => {
                Some(TcpListener::from(take_descriptor()?))
            }
            _ => Ports::bind_metrics_listener(config)?,
        };
        let takeover = Self {
            id: offer.id,
            is_cordoned: offer.is_cordoned,
            channels,
            control,
            token,
            log: inherits_log.then_some(log),
        };
        let ports = Ports {
            workers,
            metrics_listener,
        };
        Ok((takeover, ports))
    }

    /// Makes the old process's workers stop, and send their state.
    pub fn request_freeze(&self) -> Result<()> {
        reach_step(HandoverStep::Started);
        send_message(&self.control, &(), &[])
    }

    /// Becomes the only process that may serve, unless the old one has resumed.
    pub fn claim_token(&self) -> Result<()> {
        reach_step(HandoverStep::Restored);
        ensure!(
            take_token(&self.token),
            "the old process resumed after {FREEZE_TIMEOUT:?}"
        );
        reach_step(HandoverStep::Claimed);
        Ok(())
    }

    /// Lets the old process exit at once, not after its timeout.
    pub fn finish(self) {
        if let Some(log) = &self.log {
            // If this fails, the log stays where it is.
            let _ = rustix::stdio::dup2_stderr(log);
        }
        let _ = send_message(&self.control, &(), &[]);
    }
}
