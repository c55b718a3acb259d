//! What the locator needs from its worker.

use std::time::Duration;

use quic_handoff_peer::PeerOutput;
use quic_handoff_types::{ConnectionKey, Instant, WorkerId};

/// The worker of an [`OwnerLocator`](crate::OwnerLocator).
pub trait LocatorHost: PeerOutput {
    /// A client packet that waits for a lookup.
    type Packet;

    /// The epoch of the connection if it is running, frozen or prepared on this worker.
    fn find_local_epoch(&mut self, key: ConnectionKey) -> Option<u64>;

    /// Delivers a packet that waited for a lookup to `owner`, which can be this worker.
    fn forward_packet(&mut self, key: ConnectionKey, owner: WorkerId, packet: Self::Packet);

    /// `None` if the worker's budget for recovery traffic allows a round of queries now, and otherwise
    /// when to ask again.
    fn poll_query_budget(&mut self) -> Option<Instant> {
        None
    }

    /// How long congestion may delay an answer.
    fn get_congestion_delay(&self) -> Duration {
        Duration::ZERO
    }

    /// Charges a round of `message_count` queries to that budget.
    fn charge_queries(&mut self, _message_count: u32) {}
}
