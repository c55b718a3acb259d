use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// What was done to the site while the histories were recorded. Times are on the histories' clock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Run {
    /// The QUIC-LB key, which maps a connection on the wire to its key in the application history.
    #[serde(with = "hex")]
    pub connection_id_key: [u8; 16],
    /// The largest difference between two nodes' clocks: 0 on one machine.
    pub clock_uncertainty_us: u64,
    /// Packets that the capture reported as lost. Any makes the evidence incomplete.
    pub capture_drop_count: u64,
    /// The drains.
    pub drains: Vec<Drain>,
    /// The faults. Killing a node that has reported safe to stop is not a fault.
    pub faults: Vec<Fault>,
    /// Whether a target's round trip may have exceeded 2 ms, or its READY 10 ms. A source may then have
    /// 512 connections in doubt with it, and otherwise 128.
    #[serde(default)]
    pub has_slow_target: bool,
    /// Whether the site is known to have routers. Without them, a drain waits for its targets' clients
    /// to answer through the balancer, and a target's outage can fail that check.
    #[serde(default)]
    pub has_routers: bool,
    /// Whether connections have standbys. After a fault, one may read again what its owner had not committed.
    #[serde(default)]
    pub has_replication: bool,
    /// The server ID and the time of packets that no router has sent on. They do not count against P3
    /// if their node had a fault, or the wire shows that a standby has replaced it.
    #[serde(default)]
    pub fenced_packets: BTreeSet<(u16, u64)>,
    /// The changes of owner, in the order of time. Without them, the last sender counts as the owner.
    #[serde(skip)]
    pub activations: Vec<OwnerChange>,
    /// Every COMMIT, if they are known. Otherwise any connection of a draining node may be in doubt.
    #[serde(skip)]
    pub commits: Option<Vec<OwnerChange>>,
}

/// A connection was committed to a node, or started to run there. The wire shows neither.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnerChange {
    /// The connection's key.
    pub key: u64,
    /// Its new owner.
    pub server_id: u16,
    /// When that happened.
    pub time_us: u64,
}

/// One drain of one node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Drain {
    /// The drained node.
    pub server_id: u16,
    /// When the command was given.
    pub start_us: u64,
    /// When it returned, failed or was cancelled.
    pub end_us: u64,
    /// Whether the node reported safe to stop at `end_us`.
    pub is_safe_to_stop: bool,
    /// Whether the run left the peers too little capacity, or cancelled the drain.
    pub may_be_refused: bool,
    /// Whether a target with enough capacity is known to have had no fault. A fault then permits a delay,
    /// but a refusal only if it hit the source, or was the outage of a used target in a site without routers.
    #[serde(default)]
    pub has_healthy_target: bool,
    /// When the node was undrained or started again.
    pub rejoined_us: Option<u64>,
}

/// One injected fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What failed.
    pub kind: FaultKind,
    /// No later than the fault took effect.
    pub start_us: u64,
    /// When it was undone. For a crash: when routers can have stopped using the process.
    pub end_us: u64,
    /// The faulted node had no READY outstanding, so no other node's connection was in doubt.
    pub is_before_ready: bool,
    /// The numbers of the only connections whose path it is on, if they are known.
    #[serde(default)]
    pub connections: Option<Vec<u64>>,
    /// The longest stall that it permits, if the site has to recover from it while it lasts.
    #[serde(default)]
    pub max_stall_us: Option<u64>,
    /// For a crash that is the eviction of a running process: when that process exited.
    #[serde(default)]
    pub evicted_exit_us: Option<u64>,
}

/// What a [`Fault`] hit. Numbers are server IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// The node's process died.
    Crash(u16),
    /// The node was paused, or cut off from the routers in either direction.
    Outage(u16),
    /// The node's link to the routers was rate-limited or lossy.
    Degradation(u16),
    /// The link between two nodes was cut, lossy or rate-limited, in either direction or both.
    PeerLink(u16, u16),
    /// A router died or paused.
    Router,
    /// The gateway's connector or backend was paused. That may delay replies, and nothing else.
    BackendPause,
    /// The only process that held the gateway's sessions was killed. Their clients get a close.
    ConnectorCrash,
    /// A client answered no ARP request, so the nodes' packets for it could not leave.
    UnresolvedNeighbor,
}

impl Run {
    /// Whether a fault had hit node `server_id` or one of its links by `time_us`.
    pub(crate) fn has_fault_of_node(&self, server_id: u16, time_us: u64) -> bool {
        (self.faults.iter()).any(|it| it.involves_node(server_id) && it.start_us <= time_us)
    }

    /// Adds what another machine recorded of the same run.
    pub(crate) fn merge(&mut self, other: Self) {
        self.connection_id_key = other.connection_id_key;
        self.clock_uncertainty_us = self.clock_uncertainty_us.max(other.clock_uncertainty_us);
        self.capture_drop_count += other.capture_drop_count;
        self.has_slow_target |= other.has_slow_target;
        self.has_routers |= other.has_routers;
        self.has_replication |= other.has_replication;
        self.fenced_packets.extend(other.fenced_packets);
        self.drains.extend(other.drains);
        self.faults.extend(other.faults);
    }
}

impl Drain {
    /// Whether the drain was in progress at any time from `start_us` to `end_us`.
    pub(crate) fn overlaps(&self, start_us: u64, end_us: u64) -> bool {
        self.start_us <= end_us && start_us <= self.end_us
    }
}

impl Fault {
    /// Time for members to notice the fault's end, on top of the retransmission backoff.
    const DETECTION_US: u64 = 1_000_000;

    /// A fault that may be on every connection's path, and may have hit a node after its READY.
    pub fn new(kind: FaultKind, start_us: u64, end_us: u64) -> Self {
        Self {
            kind,
            start_us,
            end_us,
            is_before_ready: false,
            connections: None,
            max_stall_us: None,
            evicted_exit_us: None,
        }
    }

    /// Whether it hit node `server_id` or one of its links.
    pub fn involves_node(&self, server_id: u16) -> bool {
        match self.kind {
            FaultKind::PeerLink(first, second) => [first, second].contains(&server_id),
            _ => self.get_faulty_node() == Some(server_id),
        }
    }

    /// The node that it hit, unless it hit a peer link or something other than a node.
    pub fn get_faulty_node(&self) -> Option<u16> {
        match self.kind {
            FaultKind::Crash(server_id)
            | FaultKind::Outage(server_id)
            | FaultKind::Degradation(server_id) => Some(server_id),
            _ => None,
        }
    }

    /// Whether it may be on the path of the connection `number`.
    pub(crate) fn is_on_path(&self, number: u64) -> bool {
        (self.connections.as_ref()).is_none_or(|numbers| numbers.contains(&number))
    }

    pub(crate) fn duration_us(&self) -> u64 {
        self.end_us.saturating_sub(self.start_us)
    }

    /// Whether the fault was in force, or the site was recovering from it, at any time from
    /// `start_us` to `end_us`.
    pub fn affects_period(&self, start_us: u64, end_us: u64) -> bool {
        self.start_us <= end_us && start_us <= self.compute_recovery_time()
    }

    /// When the site has recovered, in microseconds. Exponential backoff can extend a fault by its own
    /// duration ([RFC 9002 §6.2.1](https://www.rfc-editor.org/rfc/rfc9002#section-6.2.1)).
    pub(crate) fn compute_recovery_time(&self) -> u64 {
        (self.end_us.saturating_add(self.duration_us())).saturating_add(Self::DETECTION_US)
    }
}
