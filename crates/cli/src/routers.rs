//! Finds, drains and undrains routers, through a node that passes the requests on.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::{
    Client, Error, MemberRole, MemberStatus, NodeState, RouterAction, RouterCommand, RouterStatus,
    find_unserved_address,
};

use crate::output::print_progress;
use crate::site::Site;

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long the registry and the nodes may take to apply a change.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Its routers take no requests and have no labels, and its nodes pass none on.
const RELEASE_WITHOUT_ROUTER_REQUESTS: &str = "0.1.1";

/// A site address, or an IP address for all routers of a machine.
#[derive(Clone, Copy)]
pub struct RouterPattern(IpAddr, Option<u16>);

impl RouterPattern {
    pub fn parse(text: &str) -> Result<Self, String> {
        (text
            .parse()
            .map(|it: SocketAddr| Self(it.ip(), Some(it.port()))))
        .or_else(|_| text.parse().map(|ip| Self(ip, None)))
        .map_err(|_| "expected IP or IP:PORT, such as 10.0.0.10".to_owned())
    }

    pub fn matches(self, address: SocketAddr) -> bool {
        self.0 == address.ip() && self.1.is_none_or(|port| port == address.port())
    }
}

impl std::fmt::Display for RouterPattern {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self.1 {
            Some(port) => SocketAddr::new(self.0, port).fmt(formatter),
            None => self.0.fmt(formatter),
        }
    }
}

pub fn iter_routers(members: &[MemberStatus]) -> impl Iterator<Item = &MemberStatus> {
    members.iter().filter(|it| it.role == MemberRole::Router)
}

pub fn takes_router_requests(member: &MemberStatus) -> bool {
    member.release != RELEASE_WITHOUT_ROUTER_REQUESTS
}

/// Whether `router` takes requests, and one of `members` passes them on.
pub fn is_router_callable(router: &MemberStatus, members: &[MemberStatus]) -> bool {
    takes_router_requests(router) && members.iter().any(can_relay_requests)
}

fn can_relay_requests(member: &MemberStatus) -> bool {
    member.server_id.is_some() && takes_router_requests(member)
}

/// One sentence for each of the routers at `addresses` that has a service address which only those serve.
pub fn list_refusals(
    routers: impl IntoIterator<Item = (SocketAddr, bool)> + Clone,
    members: &[MemberStatus],
) -> Vec<String> {
    let find_router = |address| routers.clone().into_iter().find(|it| it.0 == address);
    let others: Vec<&[SocketAddr]> = iter_routers(members)
        .filter(|it| it.state == NodeState::Serving && find_router(it.address).is_none())
        .map(|it| &it.service_addresses[..])
        .collect();
    let check_router = |router: &MemberStatus| {
        let (address, is_health_checked) = find_router(router.address)?;
        let unserved =
            find_unserved_address(&router.service_addresses, is_health_checked, &others)?;
        Some(format!(
            "router {address}: no router would be left for the service address {unserved}"
        ))
    };
    iter_routers(members).filter_map(check_router).collect()
}

pub fn describe_router(status: &RouterStatus) -> String {
    let RouterStatus { address, state, .. } = status;
    match (&status.unmet_condition, state) {
        (Some(condition), _) => format!("router {address} is not safe to stop: {condition}"),
        (None, NodeState::Drained) => format!("router {address} is safe to stop"),
        (None, _) => format!("router {address} is {state}"),
    }
}

/// A router's drain has ended, and the router is not safe to stop.
#[derive(Debug)]
pub struct DrainFailure(String);

impl std::fmt::Display for DrainFailure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Sends requests to the routers of a site.
pub struct RouterRelay {
    site: Site,
    client: Option<Client>,
}

impl RouterRelay {
    pub fn new(site: Site) -> Self {
        Self { site, client: None }
    }

    pub fn site(&self) -> &Site {
        &self.site
    }

    pub fn get_status(&mut self, address: SocketAddr) -> Result<RouterStatus> {
        self.call_router(address, None)
    }

    /// The reason of each hold of a router among `members` that answers.
    pub fn list_holds(&mut self, members: &[MemberStatus]) -> BTreeMap<SocketAddr, String> {
        iter_routers(members)
            .filter(|it| it.state != NodeState::Serving && takes_router_requests(it))
            .filter_map(|it| Some((it.address, self.get_status(it.address).ok()?.hold?)))
            .collect()
    }

    /// Applies `action` to the process with `status`, and updates that.
    pub fn apply_action(&mut self, status: &mut RouterStatus, action: RouterAction) -> Result<()> {
        let expected_revision = self.get_status(status.address)?.revision;
        let command = RouterCommand {
            action,
            expected_revision,
        };
        *status = self.call_router(status.address, Some(command))?;
        ensure!(
            status.revision == (expected_revision.0, expected_revision.1 + 1),
            "router {} has restarted, or has got another request at the same time",
            status.address
        );
        Ok(())
    }

    /// Updates `routers` until `is_done` is true for each, or `timeout` has passed. Returns which happened first.
    pub fn wait_until(
        &mut self,
        routers: &mut [RouterStatus],
        timeout: Duration,
        is_done: impl Fn(&RouterStatus) -> bool,
    ) -> Result<bool> {
        let start_time = Instant::now();
        while !routers.iter().all(&is_done) {
            if start_time.elapsed() >= timeout {
                return Ok(false);
            }
            std::thread::sleep(POLL_INTERVAL);
            for router in routers.iter_mut() {
                let previous = std::mem::replace(router, self.get_status(router.address)?);
                if router.unmet_condition != previous.unmet_condition && !is_done(router) {
                    print_progress(describe_router(router));
                }
            }
        }
        Ok(true)
    }

    /// Fails unless the registry stores each change of a hold in time.
    pub fn wait_for_holds(&mut self, routers: &mut [RouterStatus]) -> Result<()> {
        ensure!(
            self.wait_until(routers, CHANGE_TIMEOUT, |it| !it.is_hold_pending)?,
            "the registry has no quorum, and has not stored the change of a router's hold"
        );
        Ok(())
    }

    /// Returns once the router is safe to stop. After `timeout` it fails, and undrains the router if `is_undone`.
    pub fn drain(
        &mut self,
        status: &mut RouterStatus,
        timeout: Duration,
        is_undone: bool,
    ) -> Result<()> {
        self.apply_action(status, RouterAction::Drain)?;
        let revision = status.revision;
        let routers = std::slice::from_mut(status);
        let has_ended =
            |it: &RouterStatus| it.state != NodeState::Draining || it.revision != revision;
        self.wait_until(routers, timeout, has_ended)?;
        ensure!(
            routers[0].revision == revision,
            DrainFailure("it has restarted, or another command has changed its drain".into())
        );
        if routers[0].state == NodeState::Drained {
            return Ok(());
        }
        let mut message = format!("after {timeout:?}, {}", describe_router(&routers[0]));
        if is_undone {
            self.undrain(routers)?;
            message += "; it serves again";
        }
        bail!(DrainFailure(message))
    }

    /// Returns once each router is ready, and the nodes use it.
    pub fn undrain(&mut self, routers: &mut [RouterStatus]) -> Result<()> {
        for router in routers.iter_mut() {
            self.apply_action(router, RouterAction::Undrain)?;
        }
        self.wait_for_holds(routers)?;
        self.wait_until(routers, CHANGE_TIMEOUT, |it| it.is_ready)?;
        match routers.iter().find(|it| !it.is_ready) {
            Some(router) => bail!(
                "router {} is {}, but not ready",
                router.address,
                router.state
            ),
            None => Ok(()),
        }
    }

    fn call_router(
        &mut self,
        address: SocketAddr,
        command: Option<RouterCommand>,
    ) -> Result<RouterStatus> {
        if let Some(client) = &mut self.client {
            match client.call_router(address, command.clone()) {
                Err(Error::Connection { .. }) => self.client = None,
                result => return Ok(result?),
            }
        }
        let members = self.site.list_members()?;
        let mut nodes = Vec::from_iter(members.iter().filter(|it| can_relay_requests(it)));
        nodes.sort_by_key(|it| it.state != NodeState::Serving);
        let client = (nodes.iter())
            .find_map(|it| self.site.connect_to_address(it.address).ok())
            .context(
                "no node that can pass a request to a router answers; upgrade the nodes first",
            )?;
        Ok(self.client.insert(client).call_router(address, command)?)
    }
}
