//! What the locator needs from its worker.

use quic_handoff_peer::PeerOutput;
use quic_handoff_types::{ConnectionKey, WorkerId};

/// The worker of an [`OwnerLocator`](crate::OwnerLocator).
pub trait LocatorHost: PeerOutput {
    /// A client packet that waits for a lookup.
    type Packet;

    /// The epoch of the connection if it is running, frozen or prepared on this worker.
    fn find_local_epoch(&mut self, key: ConnectionKey) -> Option<u64>;

    /// Whether the connection `key` is on this worker at `epoch`, and its client may use an earlier owner's ID.
    fn may_use_old_id(&mut self, _key: ConnectionKey, _epoch: u64) -> bool {
        false
    }

    /// Delivers a packet that waited for a lookup to `owner`, which can be this worker.
    fn forward_packet(&mut self, key: ConnectionKey, owner: WorkerId, packet: Self::Packet);
}
