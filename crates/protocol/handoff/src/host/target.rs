//! The worker's part in an incoming handoff.

use std::time::Duration;

use quic_handoff_types::{ConnectionKey, ServerId, WorkerId};

use super::HandoffHost;
use super::copy::CopyHost;
use crate::refusal::Refusal;

/// A connection goes through `prepare`, then `activate` or `discard`. Meanwhile its batch owns it, and
/// the worker only holds its input.
pub trait TargetHost: HandoffHost + CopyHost {
    /// A restored connection on the target, which cannot send.
    type Prepared;

    /// How many more connections the worker can take. Prepared connections count as taken.
    fn get_free_capacity(&mut self) -> usize;

    /// Whether this node replaces `source` in an upgrade in place.
    fn is_replacing(&self, _source: ServerId) -> bool {
        false
    }

    /// Whether the worker is registered in the directory of groups.
    fn can_hold_groups(&mut self) -> bool {
        false
    }

    /// The keys of the members, if `snapshot` is that of a group.
    fn list_offered_members(&mut self, _snapshot: &[u8]) -> Vec<ConnectionKey> {
        Vec::new()
    }

    /// Restores a connection that cannot send, and starts to hold its input. It must refuse with
    /// [`Refusal::Duplicate`] if the worker has an entry for `key`.
    fn prepare(&mut self, key: ConnectionKey, snapshot: &[u8]) -> Result<Self::Prepared, Refusal>;

    /// Activates a prepared connection at `epoch`, processes its held packets and starts its
    /// [cooldown](crate::compute_cooldown).
    fn activate(
        &mut self,
        key: ConnectionKey,
        prepared: Self::Prepared,
        epoch: u64,
        frozen_for: Duration,
    );

    /// Makes the connection `key`, which has just been activated, keep its IDs if it is still idle. Returns
    /// whether it does. Its next packet must then lead to [`complete_arrival`](crate::ProtocolStack::complete_arrival).
    fn defer_arrival(&mut self, _key: ConnectionKey) -> bool {
        false
    }

    /// Starts to replace the IDs of the connection `key`.
    fn rotate_ids(&mut self, _key: ConnectionKey) {}

    /// Drops a prepared connection, and forwards its held packets to `source`. Returns its idle
    /// timeout.
    fn discard(
        &mut self,
        key: ConnectionKey,
        prepared: Self::Prepared,
        source: WorkerId,
    ) -> Duration;
}
