//! The node that holds the connections between the old node and the new one.

use std::time::Duration;

use quic_handoff_admin::{DrainOptions, DrainProgress, NodeState, Request, Response};
use quic_handoff_config::NodeConfig;
use quic_handoff_io::have_overlap;
use quic_handoff_types::ServerId;

use super::{POLL_INTERVAL, expect_members, expect_status};
use crate::{Error, Node};

/// No balancer has to react to its drain: it leaves the service address itself.
const BALANCER_QUIET_PERIOD: Duration = Duration::from_millis(20);
/// How long a node that never had a connection waits for the site to learn that it leaves.
const DEPARTURE_TIMEOUT: Duration = Duration::from_secs(1);

/// The settings of the interim node for the node of `config`.
pub(crate) fn create_interim_config(config: &NodeConfig) -> Result<NodeConfig, Error> {
    let mut interim = config.clone();
    interim.site = (config.site.create_interim(config.workers)).map_err(Error::Takeover)?;
    interim.server_id = get_interim_id(config.server_id)?;
    // Only one process can have these.
    (interim.metrics_address, interim.xdp) = (None, None);
    // The site has as many serving machines without it.
    interim.drain.min_serving_nodes = 0;
    interim.drain.balancer_quiet_period = BALANCER_QUIET_PERIOD;
    interim.drain.balancer_timeout = Duration::ZERO;
    Ok(interim)
}

/// The interim node still listens while the new node of `config` starts.
pub(super) fn check_interim_port(config: &NodeConfig) -> Result<(), Error> {
    let admin_address = create_interim_config(config)?.site.address;
    match config.metrics_address {
        Some(address) if have_overlap(address, admin_address) => Err(Error::Takeover(format!(
            "metrics_address = {address} has the interim node's TCP port; change it or site.upgrade_port"
        ))),
        _ => Ok(()),
    }
}

pub(super) fn get_interim_id(server_id: ServerId) -> Result<ServerId, Error> {
    server_id.to_interim().ok_or_else(|| {
        Error::Takeover(format!(
            "server_id = {server_id}: an in-place upgrade needs one below 32768"
        ))
    })
}

/// It starts cordoned and in standby, where it gets no connection and no packet for the service
/// address. So it can leave at no cost until [`Self::leave_standby`].
pub(super) struct InterimNode {
    pub(super) node: Node,
    pub(super) id: ServerId,
    pub(super) is_in_standby: bool,
    /// Its drains that have moved or closed anything, and the one that emptied it.
    pub(super) drains: Vec<DrainProgress>,
}

impl InterimNode {
    pub(super) fn new(node: Node, id: ServerId) -> Self {
        Self {
            node,
            id,
            is_in_standby: true,
            drains: Vec::new(),
        }
    }

    /// Announces `serving`, and returns whether the routers have applied that.
    pub(super) fn poll_readiness(&self) -> Result<bool, String> {
        let status = expect_status(self.node.send_takeover_request(Request::GetStatus)?)?;
        if status.state == NodeState::Cordoned {
            // The status shows whether the routers have acknowledged it.
            let _ = self.node.send_takeover_request(Request::Undrain);
        }
        Ok(status.is_ready)
    }

    pub(super) fn leave_standby(&mut self) {
        if std::mem::take(&mut self.is_in_standby) {
            self.node.leave_standby();
            // The answer comes once the workers accept connections, so that the old node can stop.
            let _ = self.node.send_takeover_request(Request::Undrain);
        }
    }

    /// Whether the application has panicked outside any connection, with those that it has now.
    pub(super) fn has_application_panicked(&self) -> bool {
        // A panic in a reporting method shows only in the following status.
        (0..2).all(|_| self.node.send_takeover_request(Request::GetStatus).is_ok())
            && self.node.has_application_panicked()
    }

    /// The serving nodes of the site's other machines.
    pub(super) fn list_other_nodes(&self, local_id: ServerId) -> Result<Vec<ServerId>, String> {
        let members = expect_members(self.node.send_takeover_request(Request::ListMembers)?)?;
        let serving = members.iter().filter(|it| it.state == NodeState::Serving);
        let ids = serving.filter_map(|member| member.server_id);
        Ok(ids.filter(|&id| id != local_id && id != self.id).collect())
    }

    /// Runs the drain that `request` starts, and succeeds if the node is then safe to stop.
    pub(super) fn run_drain(&mut self, request: Request) -> Result<(), String> {
        self.run_drain_until(request, || false)
    }

    /// Like [`Self::run_drain`], but cancels the drain once `should_cancel` returns true.
    pub(super) fn run_drain_until(
        &mut self,
        mut request: Request,
        mut should_cancel: impl FnMut() -> bool,
    ) -> Result<(), String> {
        let timeout_ms = 2 * POLL_INTERVAL.as_millis() as u64;
        let progress = loop {
            match self.node.send_takeover_request(request)? {
                Response::Progress(progress) if progress.phase.is_finished() => break progress,
                Response::Progress(progress) if progress.remaining > 0 && should_cancel() => {
                    // The next progress shows whether this has taken effect.
                    let _ = self.node.send_takeover_request(Request::Undrain);
                }
                _ => {}
            }
            request = Request::WaitForDrain { timeout_ms };
        };
        let result =
            (progress.phase.is_success().then_some(())).ok_or_else(|| progress.reasons.join("; "));
        if result.is_ok() || progress.moved + progress.closed > 0 || progress.has_losses() {
            self.drains.push(progress);
        }
        result
    }

    /// Announces that a node in standby leaves, so that no member takes its exit for a crash.
    pub(super) fn announce_departure(&mut self, options: DrainOptions) {
        let timeout_ms = DEPARTURE_TIMEOUT.as_millis() as u64;
        // The members that it cannot reach prove it dead later.
        let _ = self.run_drain(Request::StartDrain(DrainOptions {
            timeout_ms,
            ..options
        }));
    }
}
