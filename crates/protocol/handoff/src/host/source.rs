//! The worker's part in an outgoing handoff.

use std::time::Duration;

use quic_handoff_types::{ConnectionKey, SecretBytes, ServerId, WorkerId};

use super::HandoffHost;
use super::copy::CopyHost;
use crate::capacity::Usage;
use crate::refusal::Refusal;

/// A connection goes through `freeze`, then `resume`, or `commit` and `finish`. Meanwhile its batch owns
/// it, and the worker only holds its input.
pub trait SourceHost: HandoffHost + CopyHost {
    /// A frozen connection on the source.
    type Frozen;

    /// Whether the connection could be frozen now. It must be cheap.
    fn check_candidate(&mut self, key: ConnectionKey) -> Candidate;

    /// Whether a drain must wait for a client of `key` that was silent on its previous owner. Without an
    /// answer it would arrive silent again, and nothing would take it from a target that cannot reach it.
    fn is_awaiting_confirmation(&mut self, _key: ConnectionKey) -> bool {
        false
    }

    /// Asks the application to finish its work for the [busy](Candidate::Busy) `key`, and then calls
    /// [`handle_prepared`](crate::HandoffEndpoint::handle_prepared). The request expires unless it is
    /// repeated.
    fn prepare_freeze(&mut self, _key: ConnectionKey) {}

    /// Withdraws any [`prepare_freeze`](Self::prepare_freeze) of the running `key`.
    fn cancel_freeze(&mut self, _key: ConnectionKey) {}

    /// What the running connection `key` has recently used.
    fn get_usage(&mut self, _key: ConnectionKey) -> Usage {
        Usage::default()
    }

    /// Whether a request for credit may be sent now. While the site's network is congested, it takes `cost`
    /// tokens from the worker's budget.
    fn take_congestion_tokens(&mut self, _cost: u32) -> bool {
        true
    }

    /// Whether client packets wait for the machine's link.
    fn is_link_congested(&self) -> bool {
        false
    }

    /// Flushes the connection's output, freezes it and starts to hold its input. On an error the
    /// connection keeps running, and is tried again later.
    fn freeze(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal>;

    /// Like [`Self::freeze`], but the snapshot leaves out what the copy has.
    fn freeze_with_copy(
        &mut self,
        _copy_id: u64,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal> {
        self.freeze(key, target)
    }

    /// Like [`CopyHost::read_copy`], for what [`Self::freeze`] has left out of the snapshot to save
    /// time. Returns whether nothing is left.
    fn read_frozen_copy(
        &mut self,
        _copy_id: u64,
        _frozen: &Self::Frozen,
        _chunk: &mut Vec<u8>,
        _max_length: usize,
    ) -> bool {
        true
    }

    /// Resumes a frozen connection, processes its held packets and starts its
    /// [cooldown](crate::compute_cooldown).
    fn resume(&mut self, key: ConnectionKey, frozen: Self::Frozen, frozen_for: Duration);

    /// Returns a mark that covers all client packets so far.
    fn mark_output(&mut self) -> u64;

    /// Whether the packets of `key` that `mark` covers have left the kernel. It delays no packet.
    fn poll_output(&mut self, key: ConnectionKey, mark: u64) -> bool;

    /// Whether packets of `key` wait in the kernel and make no progress, as behind an unresolved
    /// neighbor.
    fn is_output_blocked(&mut self, key: ConnectionKey) -> bool;

    /// Whether a standby has taken over the frozen or committed unit `key`, which is then not lost with its batch.
    fn is_replaced(&self, _key: ConnectionKey) -> bool {
        false
    }

    /// Drops the frozen state, and forwards the held packets and later ones to `target`, keeping
    /// copies until `finish`. COMMIT has just been passed to `send_message`. Returns the
    /// connection's idle timeout, within which a RELEASE can still save it.
    fn commit(&mut self, key: ConnectionKey, frozen: Self::Frozen, target: WorkerId) -> Duration;

    /// Whether `frozen` is one connection that was [idle](crate::MIN_IDLE_TIME).
    fn was_idle(&self, _frozen: &Self::Frozen) -> bool {
        false
    }

    /// Whether the connection `key` is kept as its snapshot, because it has long been idle.
    fn is_dormant(&self, _key: ConnectionKey) -> bool {
        false
    }

    /// Starts to load the connections `keys` into the CPU cache.
    fn prefetch_connections(&self, _keys: &[ConnectionKey]) {}

    /// The shortest idle timeout of the connections in `frozen`, if it has any.
    fn find_min_idle_timeout(&self, _frozen: &Self::Frozen) -> Option<Duration> {
        None
    }

    /// Ends a committed handoff.
    fn finish(&mut self, key: ConnectionKey, outcome: Outcome<'_>);
}

/// Whether a connection could be frozen now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Candidate {
    /// It can be frozen.
    Movable {
        /// The estimated size of its snapshot in bytes.
        snapshot_size: usize,
    },
    /// Its application has work to finish first.
    Busy {
        /// The estimated size of its snapshot in bytes.
        snapshot_size: usize,
    },
    /// It cannot be frozen yet. If that lasts, it is refused for this reason.
    Delayed(Refusal),
    /// It is not running on this worker, or need not move.
    Gone,
}

impl Candidate {
    /// A connection that is movable if its application `can_freeze`, and otherwise busy.
    pub fn new(can_freeze: bool, snapshot_size: usize) -> Self {
        match can_freeze {
            true => Self::Movable { snapshot_size },
            false => Self::Busy { snapshot_size },
        }
    }
}

/// The encoded state of a frozen connection.
pub struct Snapshot {
    /// The connection's ownership epoch on the source.
    pub epoch: u64,
    /// The bytes that the target's [`prepare`](crate::TargetHost::prepare) gets.
    pub bytes: SecretBytes,
}

/// How a committed handoff ended.
#[derive(Clone, Copy)]
pub enum Outcome<'a> {
    /// The target activated the connection. The worker drops its entry.
    Done,
    /// The target will never activate it. The worker restores and activates the snapshot, and
    /// processes its copies of the held packets.
    Released {
        /// The bytes that [`SourceHost::freeze`] returned.
        snapshot: &'a [u8],
        /// The epoch to activate it at.
        epoch: u64,
        /// The time since the freeze.
        frozen_for: Duration,
    },
    /// The target never answered. The worker drops its entry without sending anything.
    Lost,
}
