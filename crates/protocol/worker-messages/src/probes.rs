//! The request for a worker's probes of another node.

use quic_handoff_routing::Endpoint;
use quic_handoff_types::{Instant, ServerId};

/// The probes that take the paths of client packets to one node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProbeStream {
    /// Distinguishes it from earlier streams to the node.
    pub id: u32,
    /// The node.
    pub target: ServerId,
    /// The number of its workers.
    pub worker_count: u8,
    /// The members that pass client packets to it.
    pub relays: Vec<ProbeRelay>,
    /// Each worker must answer a probe that is sent at this time or later.
    pub min_probe_time: Instant,
    /// Whether the probes then go on, and measure the loss.
    pub is_continuous: bool,
}

/// Who sends a probe to the target's tunnel socket.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ProbeRelay {
    /// This node.
    #[default]
    Local,
    /// A router or a third node.
    Member(Endpoint),
    /// A router that this node does not hear, if the target hears it.
    UnheardRouter(Endpoint),
}

impl ProbeRelay {
    /// The relay, unless it is this node.
    pub fn get_endpoint(self) -> Option<Endpoint> {
        match self {
            Self::Local => None,
            Self::Member(endpoint) | Self::UnheardRouter(endpoint) => Some(endpoint),
        }
    }
}
