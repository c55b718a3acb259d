//! The admin connection to the process that has the node's site address.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quic_handoff_admin::{self as admin, Client, NodeState, Request, Response, SiteTls};
use quic_handoff_admin::{DrainPhase, DrainProgress, MemberStatus, NodeStatus};
use quic_handoff_config::NodeConfig;
use quic_handoff_io::{XdpSender, check_listener_address, is_supervised};

use super::service_check::check_service;
use super::{expect_members, expect_status, expect_success};
use crate::Error;

/// What a status request has shown. A request without an answer shows nothing.
pub(super) enum Presence {
    /// No process listens on the site address.
    Absent,
    /// The known process has answered.
    Running,
    /// Another process has the site address now, and has this status.
    Replaced(Box<NodeStatus>),
}

/// The process that the takeover replaces.
pub(super) struct Predecessor {
    tls: SiteTls,
    address: SocketAddr,
    /// It is closed after a failure, because a late response would answer the wrong request.
    client: Option<Client>,
    /// While this connection is open, no other can drain, cordon or undrain the node.
    reservation: Option<Client>,
    /// The longest time until a request was answered or failed, which shows a pause.
    pub(super) longest_response_time: Duration,
    /// The latest status.
    pub(super) status: Box<NodeStatus>,
}

impl Predecessor {
    /// Connects to the process that runs the node of `config`.
    pub(super) fn connect(config: &NodeConfig) -> Result<Self, Error> {
        let tls = SiteTls::new(&config.load_credentials()?).with_local_ip(config.site.address.ip());
        let address = config.site.local_address();
        let describe_error = |error: admin::Error| Error::Takeover(error.to_string());
        let mut client = Client::connect(&tls, address).map_err(describe_error)?;
        Ok(Self {
            status: Box::new(client.get_status().map_err(describe_error)?),
            client: Some(client),
            reservation: None,
            longest_response_time: Duration::ZERO,
            tls,
            address,
        })
    }

    /// Reserves the node, and checks that the node of `config` can take its place.
    pub(super) fn reserve(&mut self, config: &NodeConfig) -> Result<(), String> {
        self.reservation = None;
        let Some(process) = (self.status.process.clone()).filter(|it| it.accepts_reservations)
        else {
            return Err("its release is older than 0.1.1; upgrade it to 0.1.1 first".into());
        };
        let mut client = Client::connect(&self.tls, self.address);
        let response = (client.as_mut().map_err(|error| error.to_string())?)
            .send_request(&Request::ReserveUpgrade);
        self.status = expect_status(response.map_err(|error| error.to_string())?)?;
        self.reservation = client.ok();
        let status = &self.status;
        if status.server_id != config.server_id {
            Err(format!(
                "server_id = {}, but the running node has {}",
                config.server_id, status.server_id
            ))
        } else if !matches!(status.state, NodeState::Serving | NodeState::Cordoned) {
            Err(format!("it is {}; restart it instead", status.state))
        } else if self.is_draining() {
            Err("a drain is in progress; wait for it, or cancel it with `undrain`".into())
        } else if process.is_supervised && !is_supervised() {
            Err(
                "systemd runs it, and would not know the new process; use `systemctl reload`"
                    .into(),
            )
        } else {
            check_service(&config.service, status)
        }
    }

    /// Checks that the node of `config` can bind the metrics port and the queues that this process does not release.
    pub(super) fn check_other_ports(&self, config: &NodeConfig) -> io::Result<()> {
        if let Some(xdp) = &config.xdp {
            self.check_xdp_queues(&xdp.interface, config.workers as u32)?;
        }
        let old_address = (self.status.process.as_ref()).and_then(|it| it.metrics_address);
        let is_released = |listener: SocketAddr| {
            old_address.is_some_and(|it| (it.ip(), it.port()) == (listener.ip(), listener.port()))
        };
        (config.metrics_address).map_or(Ok(()), |it| check_listener_address(it, is_released))
    }

    /// Opens together the queues that this process does not have, because each locks memory.
    fn check_xdp_queues(&self, interface: &str, queue_count: u32) -> io::Result<()> {
        let common_count = queue_count.min(self.status.worker_count as u32);
        let may_have_queues =
            (self.status.process.iter()).any(|it| it.xdp_interface.as_deref() == Some(interface));
        let is_released = |error: &io::Error| match error.kind() {
            io::ErrorKind::ResourceBusy => true,
            // The kernel locks the memory first, and this process's queues can use all of it.
            io::ErrorKind::QuotaExceeded => {
                may_have_queues && XdpSender::fits_memory_limit(queue_count)
            }
            _ => false,
        };
        let (first_sender, indexes) = match XdpSender::try_open(interface, 0) {
            Err(error) if is_released(&error) => (None, common_count..queue_count),
            result => (Some(result?), 1..queue_count),
        };
        let senders = indexes.map(|index| XdpSender::open(interface, index));
        drop((senders.collect::<io::Result<Vec<_>>>()?, first_sender));
        Ok(())
    }

    pub(super) fn is_reserved(&self) -> bool {
        self.reservation.is_some()
    }

    /// Whether the latest status has an unfinished drain.
    pub(super) fn is_draining(&self) -> bool {
        (self.status.drain.iter()).any(|drain| !drain.phase.is_finished())
    }

    /// Updates the status from the response to a request about a drain, and returns its phase.
    pub(super) fn record_progress(&mut self, response: Response) -> Option<DrainPhase> {
        let Response::Progress(progress) = response else {
            return None;
        };
        if progress.phase == DrainPhase::SafeToStop {
            self.status.state = NodeState::Drained;
        }
        Some(self.status.drain.insert(progress).phase)
    }

    /// The drain that had emptied the node at the latest status, if any had.
    pub(super) fn get_final_drain(&self) -> Option<&DrainProgress> {
        self.status.drain.as_ref().filter(|drain| {
            self.status.state == NodeState::Drained
                || drain.phase == DrainPhase::WaitingForRouters && drain.remaining == 0
        })
    }

    /// Requests the status of whichever process has the site address.
    pub(super) fn poll_presence(&mut self) -> Result<Presence, String> {
        let status = match self.exchange_messages(&Request::GetStatus) {
            Err(admin::Error::Connection { cause, .. })
                if cause.kind() == io::ErrorKind::ConnectionRefused =>
            {
                return Ok(Presence::Absent);
            }
            response => expect_status(response.map_err(|error| error.to_string())?)?,
        };
        if status.incarnation != self.status.incarnation {
            return Ok(Presence::Replaced(status));
        }
        self.status = status;
        Ok(Presence::Running)
    }

    pub(super) fn list_members(&mut self) -> Result<Vec<MemberStatus>, String> {
        expect_members(self.send_request(&Request::ListMembers)?)
    }

    /// A request that fails may have taken effect, which the next status shows.
    pub(super) fn send_request(&mut self, request: &Request) -> Result<Response, String> {
        expect_success((self.exchange_messages(request)).map_err(|error| error.to_string())?)
    }

    /// Sends `Undrain` or `Cordon`, which a reserved node accepts only on the reserving connection.
    pub(super) fn change_state(&mut self, request: &Request) -> Result<Response, String> {
        match (self.reservation.as_mut()).map(|client| client.send_request(request)) {
            Some(Ok(response)) => expect_success(response),
            _ => {
                self.reservation = None;
                self.send_request(request)
            }
        }
    }

    fn exchange_messages(&mut self, request: &Request) -> Result<Response, admin::Error> {
        let mut client = match self.client.take() {
            Some(client) => client,
            None => Client::connect(&self.tls, self.address)?,
        };
        let start_time = Instant::now();
        let response = client.send_request(request);
        self.longest_response_time = self.longest_response_time.max(start_time.elapsed());
        let response = response?;
        self.client = Some(client);
        Ok(response)
    }
}
