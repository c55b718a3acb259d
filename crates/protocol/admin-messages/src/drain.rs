use std::collections::BTreeMap;

use quic_handoff_types::{Cost, NodeLoad, ServerId};
use serde::{Deserialize, Serialize};

/// The parameters of a drain.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DrainOptions {
    /// Moves at most this many connections, and leaves the node's state as it is.
    pub limit: Option<u64>,
    /// The only nodes that may be targets. Empty means every serving node.
    pub targets: Vec<ServerId>,
    /// Nodes to use alone if they have room for every connection, such as those already patched.
    pub preferred_targets: Vec<ServerId>,
    /// The time after which `on_timeout` applies, in milliseconds.
    pub timeout_ms: u64,
    /// What happens to connections that remain at the timeout.
    pub on_timeout: TimeoutAction,
    /// Whether the caller returns the node to service itself, as a rollout does. Any other full drain
    /// counts in [`ProcessStatus::hold_count`](crate::ProcessStatus::hold_count).
    pub is_temporary: bool,
}

impl Default for DrainOptions {
    fn default() -> Self {
        Self {
            limit: None,
            targets: Vec::new(),
            preferred_targets: Vec::new(),
            timeout_ms: 30_000,
            on_timeout: TimeoutAction::Keep,
            is_temporary: false,
        }
    }
}

/// What happens to connections that remain when a drain times out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TimeoutAction {
    /// They stay, the drain fails, and the node is left cordoned.
    Keep,
    /// They are closed, and the drain goes on until the node is safe to stop.
    Close,
}

/// How far a drain has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrainPhase {
    /// Checking targets, and that enough nodes remain. Nothing has moved.
    #[default]
    Starting,
    /// Connections are moving.
    Moving,
    /// The node is empty, and waits for routers and balancers to stop sending to it.
    WaitingForRouters,
    /// The node can be stopped.
    SafeToStop,
    /// A drain with a `limit` has moved that many connections, or all that there were.
    LimitReached,
    /// The drain was refused, or clients could reach no target. The node is as it was, or cordoned
    /// if some connections had moved.
    Refused,
    /// The timeout passed first.
    TimedOut,
    /// An undrain or a cordon ended it.
    Cancelled,
}

impl DrainPhase {
    /// Whether the drain has ended.
    pub fn is_finished(self) -> bool {
        !matches!(
            self,
            Self::Starting | Self::Moving | Self::WaitingForRouters
        )
    }

    /// Whether the drain has done what was asked.
    pub fn is_success(self) -> bool {
        matches!(self, Self::SafeToStop | Self::LimitReached)
    }
}

/// The state of the current or the latest drain. Times count from when the node got the request.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct DrainProgress {
    /// How far the drain has got.
    pub phase: DrainPhase,
    /// Connections that a target has activated, and has not returned.
    pub moved: u64,
    /// Moved connections whose clients have acknowledged a packet of their target.
    pub confirmed: u64,
    /// The other moved connections. Their clients were silent, or their target's release does not
    /// report confirmations.
    pub unconfirmed: u64,
    /// Handoffs that were undone by a handoff back to this node.
    pub returned: u64,
    /// Moved connections on a failed target that did not come back.
    pub unrecovered: u64,
    /// The targets that the drain stopped using, because they died or clients did not confirm them.
    pub failed_targets: Vec<RejectedTarget>,
    /// Connections and handshakes that are still on the node.
    pub remaining: u64,
    /// Connections committed to a target that then died or became unreachable.
    pub lost: u64,
    /// Groups, with or without members, that were committed to such a target or had moved to it.
    pub lost_groups: u64,
    /// Whether the counts may be wrong, because a node died that was passing connections of this
    /// drain on, or that may have got some from a target.
    pub has_unknown_losses: bool,
    /// Connections closed by [`TimeoutAction::Close`].
    pub closed: u64,
    /// Freezes that ended with the connection running here again.
    pub aborted: u64,
    /// Refused or delayed handoff attempts, by reason.
    pub refusals: BTreeMap<String, u64>,
    /// The targets in use.
    pub targets: Vec<ServerId>,
    /// The time so far, or until the drain ended.
    pub elapsed_ms: f64,
    /// The time until the last commit.
    pub ownership_ms: f64,
    /// The time until the node was safe to stop.
    pub safe_to_stop_ms: Option<f64>,
    /// The median freeze time.
    pub median_freeze_ms: f64,
    /// The 99.9th percentile of the freeze time.
    pub p999_freeze_ms: f64,
    /// The longest freeze time.
    pub max_freeze_ms: f64,
    /// The median size of the moved snapshots.
    pub median_snapshot_bytes: u64,
    /// The size of the largest moved snapshot.
    pub max_snapshot_bytes: u64,
    /// Why the drain was refused or timed out, one sentence for each cause.
    pub reasons: Vec<String>,
    /// The options of a drain that is in progress and is not a shutdown.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub options: Option<Box<DrainOptions>>,
}

impl DrainProgress {
    /// Whether a target failed while it had connections of this drain, which may then have ended.
    pub fn has_losses(&self) -> bool {
        self.lost + self.unrecovered + self.lost_groups > 0 || self.has_unknown_losses
    }
}

/// What a drain would do. Making a plan changes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DrainPlan {
    /// The number of connections to move.
    pub connections: u64,
    /// What they use.
    pub cost: Cost,
    /// How much of that the other nodes cannot carry.
    pub missing: Cost,
    /// The nodes that would take them.
    pub targets: Vec<PlannedTarget>,
    /// Nodes that were considered and cannot be targets.
    pub rejected_targets: Vec<RejectedTarget>,
    /// How many other nodes must keep serving. Release 0.1.1 does not report it.
    pub min_serving_nodes: usize,
    /// Why the drain would be refused. Empty if it would start.
    pub reasons: Vec<String>,
}

impl DrainPlan {
    /// The connections for which no target has room. [`TimeoutAction::Close`] would close them.
    pub fn count_unplaced(&self) -> u64 {
        let placed_count = self.targets.iter().map(|target| target.connections).sum();
        self.connections.saturating_sub(placed_count)
    }
}

/// A node that a drain would use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlannedTarget {
    /// The node.
    pub server_id: ServerId,
    /// How many more connections of this node it admits and can carry.
    pub free_capacity: u64,
    /// About how many it would take.
    pub connections: u64,
    /// Its present load, unless its release does not measure that.
    #[serde(default)]
    pub load: Option<NodeLoad>,
}

/// A node that a drain cannot use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejectedTarget {
    /// The node.
    pub server_id: ServerId,
    /// Why not.
    pub reason: String,
}

impl RejectedTarget {
    /// The `reason` of a node that only lacks room.
    pub const FULL_REASON: &str = "it is full";

    /// Whether a drain gave the target up because its heartbeats stopped, and not for what it did.
    pub fn is_absent(&self) -> bool {
        self.reason.starts_with("it stopped ")
    }
}
