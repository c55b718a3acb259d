//! The requests and results of a worker's probes of another node.

use std::net::SocketAddr;

use quic_handoff_routing::Endpoint;
use quic_handoff_types::ServerId;

/// A request to test the paths of client packets to a node.
#[derive(Clone, Debug)]
pub struct PathCheck {
    /// Distinguishes it from the node's other checks.
    pub id: u32,
    /// The node. An earlier check of it ends.
    pub target: ServerId,
    /// The number of its workers.
    pub worker_count: u8,
    /// The members that pass client packets to it. `None` stands for this node.
    pub relays: Vec<Option<Endpoint>>,
    /// The routers that this node does not hear. They are relays too if the target hears them.
    pub unheard_routers: Vec<Endpoint>,
}

/// The state of a [`PathCheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathResult {
    /// Some probes are unanswered.
    Pending,
    /// Some have been unanswered for longer than a working path takes.
    Late,
    /// Every worker has answered through every relay that works.
    Passed,
    /// A worker does not answer.
    Failed {
        /// Its index.
        worker_index: u8,
        /// The site address of the relay, or `None` for this node.
        relay: Option<SocketAddr>,
        /// Whether any other probe was answered.
        is_partial: bool,
    },
}

impl PathResult {
    /// Whether the check has no verdict yet.
    pub fn is_pending(self) -> bool {
        matches!(self, Self::Pending | Self::Late)
    }
}

/// A request to measure the loss of client packets on their way to a node.
#[derive(Clone, Debug)]
pub struct LossCheck {
    /// Distinguishes it from the node's other checks.
    pub id: u32,
    /// The node. An earlier check of it ends.
    pub target: ServerId,
    /// The other members that pass client packets to it.
    pub relays: Vec<Endpoint>,
}

/// The state of a [`LossCheck`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LossResult {
    /// Probes are still sent.
    Pending,
    /// No link of the node is known to be much worse than this node's.
    Passed,
    /// One is.
    Failed {
        /// The site address of the link's other end.
        relay: SocketAddr,
        /// The share of the probes that were lost.
        loss_percent: u8,
    },
}
