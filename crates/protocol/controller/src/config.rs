//! The settings of a controller.

use std::time::Duration;

use quic_handoff_membership::MembershipConfig;
use quic_handoff_types::ReplyMode;
use quic_handoff_worker_messages::BalancingMode;

use crate::capabilities::Capabilities;

/// The settings of a [`Controller`](crate::Controller).
#[derive(Clone, Debug)]
pub struct ControllerConfig {
    /// The node's identity and seeds. Its role must be that of a node.
    pub membership: MembershipConfig,
    /// The snapshots that the node writes and reads.
    pub capabilities: Capabilities,
    /// How replies reach clients.
    pub reply_mode: ReplyMode,
    /// When a drain may start and end.
    pub policy: DrainPolicy,
    /// When connections move between the node's workers.
    pub balancing_mode: BalancingMode,
}

/// When a drain may start and end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DrainPolicy {
    /// A drain is refused if it would leave fewer serving nodes.
    pub min_serving_nodes: usize,
    /// In `direct` mode, how long no packet must arrive on the service address before the node is
    /// safe to stop.
    pub balancer_quiet_period: Duration,
    /// How long after its start a shutdown may still wait for that.
    pub balancer_timeout: Duration,
    /// The time over which the workers spread their handoffs.
    pub min_duration: Duration,
}
