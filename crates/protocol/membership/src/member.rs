//! What a member announces about itself.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::time::Duration;

use quic_handoff_registry::Advertisement;
use quic_handoff_routing::{Endpoint, MemberState, NodeEntry, Role};
use quic_handoff_types::{KeyringFingerprints, NodeLoad};
use serde::{Deserialize, Serialize};

/// What a member announces about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// Whether it is a node or a router.
    pub role: Role,
    /// Its process.
    pub endpoint: Endpoint,
    /// Its state.
    pub state: MemberState,
    /// The most connections that a node holds, or the number of a router's active workers.
    pub capacity: u32,
    /// The number of its connections at its latest heartbeat.
    pub load: u32,
    /// What they use and what is spare, once a node has measured that.
    #[serde(default)]
    pub measured_load: Option<NodeLoad>,
    /// For how long its sockets on the service address had received nothing at its latest
    /// heartbeat. `None` for a node in `relay` mode.
    #[serde(skip)]
    pub service_idle_duration: Option<Duration>,
    /// How often its load has halved its weight for new handshakes.
    #[serde(default)]
    pub weight_shift: u8,
    /// Whether it asks routers to route as if it were drained.
    #[serde(default)]
    pub is_bypassed: bool,
    /// Whether it is a node with replication, so that a successor may need its clients' latest packets.
    #[serde(skip)]
    pub replicates: bool,
    /// Its labels `zone` and `rack`, or empty strings.
    #[serde(default)]
    pub location: Location,
    /// The version of its binary.
    pub release: String,
    /// The snapshot format versions that it restores.
    pub snapshot_versions: RangeInclusive<u32>,
    /// The keys that it has loaded.
    pub keyring_fingerprints: KeyringFingerprints,
    /// How long its process had run at its latest heartbeat. `Membership` sets it.
    pub uptime: Duration,
    /// The addresses that it replies from. Empty for a node in `relay` mode.
    #[serde(default)]
    pub service_addresses: Vec<SocketAddr>,
    /// For a node with the fast path, the source MAC addresses of the frames that routers have just
    /// forwarded to it.
    #[serde(default)]
    pub forwarder_macs: Option<Vec<u64>>,
    /// Whether a router offers a feed of the nodes' changes, or a node follows one. `Membership`
    /// sets it for a node.
    #[serde(default)]
    pub uses_feed: bool,
    /// The connections of a node's IDs with a lower index have all left it in a drain, or ended.
    #[serde(skip)]
    pub drained_id_limit: u32,
    /// Whether a node takes no traffic, because its server ID or its keys may be wrong. Other members
    /// then see it as cordoned. `Membership` sets it.
    #[serde(skip)]
    pub is_traffic_disabled: bool,
    /// Its part in the registry, unless it runs release 0.1.1. `Membership` sets it.
    #[serde(skip)]
    pub registry: Option<Advertisement>,
}

impl MemberInfo {
    /// A serving member of this release with no capacity, load or snapshot versions.
    pub fn new(role: Role, endpoint: Endpoint) -> Self {
        Self {
            role,
            endpoint,
            state: MemberState::Serving,
            capacity: 0,
            load: 0,
            measured_load: None,
            service_idle_duration: None,
            weight_shift: 0,
            is_bypassed: false,
            replicates: false,
            location: Location::default(),
            release: env!("CARGO_PKG_VERSION").to_owned(),
            snapshot_versions: 0..=0,
            keyring_fingerprints: KeyringFingerprints::default(),
            uptime: Duration::ZERO,
            service_addresses: Vec::new(),
            forwarder_macs: None,
            uses_feed: role == Role::Router,
            drained_id_limit: 0,
            is_traffic_disabled: false,
            registry: None,
        }
    }

    /// Whether it has only the fields of a member list's entry, and no announcement has arrived yet.
    pub(super) fn is_contact_only(&self) -> bool {
        self.release.is_empty()
    }

    pub(super) fn to_node_entry(&self, is_reachable: bool) -> Option<NodeEntry> {
        Some(NodeEntry {
            server_id: self.role.server_id()?,
            endpoint: self.endpoint,
            state: self.state,
            capacity: self.capacity,
            is_reachable,
        })
    }
}

/// Where a member runs. An empty name is unknown.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Round trips within a zone are short.
    pub zone: String,
    /// The members of one rack of one zone can fail together.
    pub rack: String,
}

impl Location {
    /// The location that a member's `labels` name.
    pub fn from_labels(labels: &BTreeMap<String, String>) -> Self {
        let [zone, rack] = ["zone", "rack"].map(|it| labels.get(it).cloned().unwrap_or_default());
        Self { zone, rack }
    }

    /// Whether both zones are known, and differ.
    pub fn is_remote_from(&self, other: &Self) -> bool {
        !self.zone.is_empty() && !other.zone.is_empty() && self.zone != other.zone
    }
}

/// The progress of the local member's join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JoinStatus {
    /// It is looking for the site, or checking its server ID. No other member's table includes it yet.
    Joining,
    /// It is a member.
    Joined,
    /// A live node has the same server ID. The local node is silent from now on, and must exit.
    Duplicate {
        /// The site address of that node.
        site_address: SocketAddr,
    },
}
