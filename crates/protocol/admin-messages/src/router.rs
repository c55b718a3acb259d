//! A router has no certificate, so a node passes requests to it, authenticated by the site key.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::NodeState;

/// What an operator asks of a router.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RouterAction {
    /// Fail `/ready`, and forward until the process ends.
    Drain,
    /// The same for its later processes too. The text is the reason.
    Hold(String),
    /// End a drain and a hold.
    Undrain,
}

/// An action that takes effect at most once, however late or often it arrives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterCommand {
    /// What to do.
    pub action: RouterAction,
    /// The router ignores the command unless this is its [`RouterStatus::revision`].
    pub expected_revision: (u64, u64),
}

/// A router's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterStatus {
    /// Its site address.
    pub address: SocketAddr,
    /// Its incarnation, and the number of commands that this process has applied.
    pub revision: (u64, u64),
    /// `serving`, `draining`, or `drained` while it is safe to stop.
    pub state: NodeState,
    /// Why a draining router is not safe to stop.
    pub unmet_condition: Option<String>,
    /// Whether that is only because clients' packets still arrive.
    pub awaits_balancer: bool,
    /// Whether `/ready` answers 200, and the nodes have applied its state.
    pub is_ready: bool,
    /// Whether something requests `/ready` regularly, as a balancer does.
    pub is_health_checked: bool,
    /// Whether clients' packets arrive at it, unless it shares its sockets with another router.
    pub has_clients: bool,
    /// The addresses on which it receives.
    pub service_addresses: Vec<SocketAddr>,
    /// The `labels` of its configuration file.
    pub labels: BTreeMap<String, String>,
    /// The reason of an operator's hold, which keeps it drained through restarts.
    pub hold: Option<String>,
    /// Whether the registry has yet to store a change of the hold.
    pub is_hold_pending: bool,
}

/// What a node and a router send each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RouterMessage {
    /// Asks for the status after the command, if there is one. The response repeats the number.
    Request(u64, Option<RouterCommand>),
    /// Answers a request.
    Response(u64, Box<RouterStatus>),
}

impl RouterMessage {
    /// The message as JSON.
    pub fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("every map has strings as keys")
    }

    /// Returns `None` for a message that this release does not know.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }
}

/// The first of a router's `service_addresses` that no other router would serve. `others` has the addresses of
/// each serving one. A balancer that checks the router's health may translate addresses, and so can use any other.
pub fn find_unserved_address(
    service_addresses: &[SocketAddr],
    is_health_checked: bool,
    others: &[&[SocketAddr]],
) -> Option<SocketAddr> {
    let is_served = |address| {
        others
            .iter()
            .any(|it| is_health_checked || it.contains(address))
    };
    service_addresses.iter().find(|it| !is_served(it)).copied()
}
