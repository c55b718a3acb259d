use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::SocketAddr;

use quic_handoff_types::{KeyringFingerprints, NodeLoad, ServerId};
use serde::{Deserialize, Serialize};

use crate::DrainProgress;

/// Whether a node takes and holds connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// It takes new connections and handoffs.
    Serving,
    /// It keeps its connections, and takes no more.
    Cordoned,
    /// It is moving its connections away, or waiting for traffic to stop.
    Draining,
    /// It is safe to stop.
    Drained,
}

impl fmt::Display for NodeState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Serving => "serving",
            Self::Cordoned => "cordoned",
            Self::Draining => "draining",
            Self::Drained => "drained",
        })
    }
}

/// A node's state and counters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's ID.
    pub server_id: ServerId,
    /// Its state.
    pub state: NodeState,
    /// The established connections that it owns.
    pub connections: u64,
    /// Those of them that a standby would take over.
    #[serde(default)]
    pub protected_connections: u64,
    /// The nodes that are standbys of its workers.
    #[serde(default)]
    pub standbys: BTreeSet<ServerId>,
    /// The connections that it has taken over as a standby since the process started.
    #[serde(default)]
    pub takeovers: u64,
    /// Handshakes in progress.
    pub handshakes: u64,
    /// The most connections that it admits.
    pub capacity: u64,
    /// What they use and what is spare, unless its release does not measure that.
    #[serde(default)]
    pub load: Option<NodeLoad>,
    /// Whether it is serving, and every live router sends it new connections. In `relay` mode there
    /// must be at least one router. Also true for a replacement that waits for `declare-dead`.
    pub is_ready: bool,
    /// The live nodes that it knows, itself included.
    pub node_count: usize,
    /// The live routers that it knows.
    pub router_count: usize,
    /// Whether it knows none, although clients seem to need one.
    #[serde(default)]
    pub lacks_router: bool,
    /// Changes with each start of the process.
    pub incarnation: u64,
    /// The software release.
    pub release: String,
    /// The application's name.
    pub application: String,
    /// The number of worker threads.
    pub worker_count: usize,
    /// The time since the process started.
    pub uptime_ms: u64,
    /// The current or the latest drain.
    pub drain: Option<DrainProgress>,
    /// Totals since the process started, by name.
    pub counters: BTreeMap<String, u64>,
    /// The version of the application's build, if it reports one.
    #[serde(default)]
    pub application_version: Option<String>,
    /// The application's own counters and gauges, by name.
    #[serde(default)]
    pub application_metrics: BTreeMap<String, u64>,
    /// How client packets reach the node and leave it: `sockets`, or a description of the fast path.
    #[serde(default)]
    pub data_path: String,
    /// Its process, if its release can be upgraded in place.
    #[serde(default)]
    pub process: Option<ProcessStatus>,
    /// The routers that have fallen silent within the last hour, as they last described themselves.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_routers: Vec<MemberStatus>,
    /// The nodes that are silent, and neither drained nor proven dead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silent_nodes: Vec<ServerId>,
    /// Those nodes, and the ones that have died or stopped within the last hour and have not returned.
    /// Release 0.1.1 does not report them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub missing_nodes: Vec<MissingNode>,
    /// The `labels` of its configuration file.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
    /// The reason of an operator's hold, which keeps the node drained through restarts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hold: Option<String>,
    /// Its view of the site's registry. Release 0.1.1 has none.
    #[serde(default)]
    pub registry: Option<RegistryStatus>,
}

/// A node's view of the site's registry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegistryStatus {
    /// The leader's site address, if the node reaches a quorum.
    pub leader: Option<SocketAddr>,
    /// The voters' site addresses.
    pub voters: Vec<SocketAddr>,
    /// The registry's ID, and the version of the node's copy. A later copy has a higher pair.
    pub version: (u64, u64),
    /// The silence after which the site evicts the node. There is none after a drain, or beside a node of release 0.1.1.
    pub eviction_timeout_ms: Option<u64>,
    /// The reason of each node's hold, by server ID.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub holds: Vec<(ServerId, String)>,
    /// The latest members that have been removed: a node's ID, and the site address.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub removed_members: Vec<(Option<ServerId>, SocketAddr)>,
}

/// A node process that is no longer heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MissingNode {
    /// Its node's ID.
    pub server_id: ServerId,
    /// Its site address.
    pub address: SocketAddr,
    /// Identifies the process.
    pub incarnation: u64,
    /// What is known of it.
    pub state: MissingState,
}

/// Why a node process is not heard, from the least to the most knowledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissingState {
    /// It may be dead, paused or cut off, and may hold connections.
    Silent,
    /// It is proven dead, and had not drained.
    Dead,
    /// It had drained.
    Stopped,
}

impl fmt::Display for MissingState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Silent => "silent",
            Self::Dead => "dead",
            Self::Stopped => "stopped",
        })
    }
}

/// The process that runs a node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ProcessStatus {
    /// Its process ID.
    pub pid: u32,
    /// Identifies the file of its program on its machine.
    pub program_id: String,
    /// Whether it is still taking over from an earlier process.
    pub is_taking_over: bool,
    /// The drains by which it took over.
    pub takeover_drains: Vec<DrainProgress>,
    /// One sentence for each node that ended during the takeover with an unknown number of
    /// connections.
    pub takeover_losses: Vec<String>,
    /// Why the node did not get the connections in the takeover, if it did not.
    pub takeover_failure: Option<String>,
    /// Whether its release understands [`Request::ReserveUpgrade`](crate::Request), and reports the
    /// fields below.
    pub accepts_reservations: bool,
    /// Whether systemd runs it.
    pub is_supervised: bool,
    /// Its `metrics_address`.
    pub metrics_address: Option<SocketAddr>,
    /// Its `xdp.interface`.
    pub xdp_interface: Option<String>,
    /// Whether it, or a process that it has replaced in place, has known another node.
    pub has_had_peer: bool,
    /// The service addresses on which it receives, if packets have come there or it hears no router.
    /// `None` if its release does not report them.
    pub balancer_addresses: Option<Vec<SocketAddr>>,
    /// The cordons, and the full drains that are not temporary, that it has started or joined for
    /// admin clients. Release 0.1.1 does not count them.
    pub hold_count: u64,
}

impl ProcessStatus {
    /// Whether connections were or may have been lost or closed in the takeover.
    pub fn has_takeover_losses(&self) -> bool {
        !self.takeover_losses.is_empty()
            || (self.takeover_drains.iter()).any(|drain| drain.has_losses() || drain.closed > 0)
    }
}

/// What a member of a site does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberRole {
    /// It holds connections.
    Node,
    /// It routes packets.
    Router,
}

/// A live member of the site, as its latest heartbeat describes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    /// What it does.
    pub role: MemberRole,
    /// A node's ID. A router has none.
    pub server_id: Option<ServerId>,
    /// Its site address, which for a node is also the address of its admin API.
    pub address: SocketAddr,
    /// The state that it announces. A node announces `drained` a little before it is safe to stop.
    pub state: NodeState,
    /// The connections that it owns.
    pub connections: u64,
    /// The most connections that it admits.
    pub capacity: u64,
    /// What they use and what is spare, unless its release does not measure that.
    #[serde(default)]
    pub load: Option<NodeLoad>,
    /// Changes with each start of the process.
    pub incarnation: u64,
    /// The software release.
    pub release: String,
    /// The keys that it has loaded.
    #[serde(default)]
    pub keyring_fingerprints: KeyringFingerprints,
    /// The addresses on which a router receives, or from which a node in `direct` mode replies.
    #[serde(default)]
    pub service_addresses: Vec<SocketAddr>,
    /// Its label `zone`, or an empty string.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
}

/// How far a node's clients are in replacing their connection IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdRotationStatus {
    /// Connections, also those in a handoff, whose client may have an ID of a key that is not active.
    pub pending_connections: u64,
    /// Connections that have arrived by handoff since the process started.
    pub activated_connections: u64,
    /// Those of them that were pending when they arrived. Release f22cd66 does not count them.
    #[serde(default)]
    pub old_key_activations: Option<u64>,
}
