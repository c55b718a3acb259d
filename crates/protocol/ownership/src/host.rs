//! The interface between the handoff logic and the worker that holds the connections.

use std::fmt;
use std::time::Duration;

use quic_handoff_types::{ClientResponse, ConnectionKey, Instant, SecretBytes, ServerId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::Usage;

/// The worker that a [`HandoffEndpoint`](crate::HandoffEndpoint) drives. It keeps the connections
/// and their held packets, and makes no handoff decision.
///
/// On the source a connection goes through `freeze`, then `resume` or `commit` and `finish`. On
/// the target it goes through `prepare`, then `activate` or `discard`. Meanwhile its batch owns it,
/// and the worker only holds its input.
pub trait Host {
    /// A client packet that waits for a lookup.
    type Packet;
    /// A frozen connection on the source.
    type Frozen;
    /// A restored connection on the target, which cannot send.
    type Prepared;

    /// A fresh clock reading, which bounds a batch by CPU time. A simulation returns its current
    /// time.
    fn read_clock(&mut self) -> Instant;

    /// Sends a peer message of at most [`Config::max_message_size`](crate::Config) bytes.
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]);

    /// Passes the peer messages to the kernel now, because frozen connections wait for them.
    fn flush_messages(&mut self);

    /// Reports a protocol step, for fault injection.
    fn reach_step(&mut self, step: Step);

    /// Appends the key of every running connection, including those in their handshake.
    fn list_connections(&mut self, keys: &mut Vec<ConnectionKey>);

    /// If `key` names a group, the key and epoch of each member. A group
    /// takes the place of its members in every other method, and so moves whole or not at all.
    fn list_members(&mut self, _key: ConnectionKey) -> Option<Vec<(ConnectionKey, u64)>> {
        None
    }

    /// Whether the worker is enrolled in the directory of groups.
    fn can_hold_groups(&mut self) -> bool {
        false
    }

    /// Whether the unconfirmed connection `key` may go back to `source`, with any group that it is in.
    fn can_return(&mut self, _key: ConnectionKey, _source: ServerId) -> bool {
        true
    }

    /// The key of the group that the connection `key` is in.
    fn find_group(&mut self, _key: ConnectionKey) -> Option<ConnectionKey> {
        None
    }

    /// The keys of the members, if `snapshot` is that of a group.
    fn list_offered_members(&mut self, _snapshot: &[u8]) -> Vec<ConnectionKey> {
        Vec::new()
    }

    /// Handles what `origin` has passed to [`send_mail`](crate::HandoffEndpoint::send_mail).
    fn handle_mail(&mut self, _origin: WorkerId, _bytes: &[u8]) {}

    /// Whether the connection could be frozen now. It must be cheap.
    fn check_candidate(&mut self, key: ConnectionKey) -> Candidate;

    /// What the running connection `key` has recently used.
    fn get_usage(&mut self, _key: ConnectionKey) -> Usage {
        Usage::default()
    }

    /// How many bytes of the connection's snapshot a copy could take while it runs.
    fn count_copyable_bytes(&mut self, _key: ConnectionKey) -> usize {
        0
    }

    /// Starts a copy of a running connection, which lasts until [`Self::end_copy`]. Meanwhile `key`
    /// is in no other copy or batch. `max_save_time` bounds the application's part of the freeze.
    fn start_copy(&mut self, _copy_id: u64, _key: ConnectionKey, _max_save_time: Duration) {}

    /// Fills the empty `chunk` with up to `max_length` bytes that the copy lacks. Returns whether
    /// that ended a pass over the connections' state. An error ends the copy.
    fn read_copy(
        &mut self,
        _copy_id: u64,
        _chunk: &mut Vec<u8>,
        _max_length: usize,
    ) -> Result<bool, Refusal> {
        Ok(true)
    }

    /// Slows the growth of the connections' state, because the copy does not keep up with it.
    fn throttle_copy(&mut self, _copy_id: u64) {}

    /// Like [`Self::freeze`], but the snapshot leaves out what the copy has.
    fn freeze_with_copy(
        &mut self,
        _copy_id: u64,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal> {
        self.freeze(key, target)
    }

    /// Like [`Self::read_copy`], for what [`Self::freeze`] has left out of the snapshot to save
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

    /// Stores a chunk on the target. Chunks arrive once each and in order, before [`Self::prepare`].
    fn write_copy(&mut self, _copy_id: u64, _chunk: &[u8]) {}

    /// Drops what the source or the target has of a copy.
    fn end_copy(&mut self, _copy_id: u64) {}

    /// Whether client packets wait for the machine's link.
    fn is_link_congested(&self) -> bool {
        false
    }

    /// The bytes of peer messages that have not left the machine.
    fn count_unsent_message_bytes(&mut self) -> usize {
        0
    }

    /// Flushes the connection's output, freezes it and starts to hold its input. On an error the
    /// connection keeps running, and is tried again later.
    fn freeze(
        &mut self,
        key: ConnectionKey,
        target: ServerId,
    ) -> Result<(Self::Frozen, Snapshot), Refusal>;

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

    /// Drops the frozen state, and forwards the held packets and later ones to `target`, keeping
    /// copies until `finish`. COMMIT has just been passed to `send_message`. Returns the
    /// connection's idle timeout, within which a RELEASE can still save it.
    fn commit(&mut self, key: ConnectionKey, frozen: Self::Frozen, target: WorkerId) -> Duration;

    /// The shortest idle timeout of the connections in `frozen`, if it has any.
    fn find_min_idle_timeout(&self, _frozen: &Self::Frozen) -> Option<Duration> {
        None
    }

    /// Ends a committed handoff.
    fn finish(&mut self, key: ConnectionKey, outcome: Outcome<'_>);

    /// How many more connections the worker can take. Prepared connections count as taken.
    fn get_free_capacity(&mut self) -> usize;

    /// Whether this node replaces `source` in an upgrade in place.
    fn is_replacing(&self, _source: ServerId) -> bool {
        false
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

    /// Drops a prepared connection, and forwards its held packets to `source`. Returns its idle
    /// timeout.
    fn discard(
        &mut self,
        key: ConnectionKey,
        prepared: Self::Prepared,
        source: WorkerId,
    ) -> Duration;

    /// What the client of a running connection has done since its activation. If it has had nothing
    /// to acknowledge yet, the worker sends it a PING.
    fn poll_client_response(&mut self, key: ConnectionKey) -> Option<ClientResponse>;

    /// The last response of a connection that has been removed, if the server had closed it before
    /// its client confirmed the handoff to this worker.
    fn find_unconfirmed_close(&self, _key: ConnectionKey) -> Option<ClientResponse> {
        None
    }

    /// Makes [`Self::poll_client_response`] send and count only packets of QUIC's minimum datagram
    /// size or more, until the connection's next handoff.
    fn require_full_size_confirmation(&mut self, key: ConnectionKey);

    /// Makes [`Self::poll_client_response`] count only what the client does from now on.
    fn restart_confirmation(&mut self, _key: ConnectionKey) {}

    /// Gives a connection that has just been activated this worker's IDs, even if its client has not
    /// acknowledged the previous owner's.
    fn force_id_rotation(&mut self, _key: ConnectionKey) {}

    /// The epoch of the connection if it is running, frozen or prepared on this worker.
    fn get_epoch(&mut self, key: ConnectionKey) -> Option<u64>;

    /// Delivers a packet that waited for a lookup to `owner`, which can be this worker.
    fn forward_packet(&mut self, key: ConnectionKey, owner: WorkerId, packet: Self::Packet);
}

/// The path of a peer message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Straight to the destination.
    Direct,
    /// Through a router or a third node. Successive attempt numbers should select different ones.
    Relayed(u32),
}

impl Route {
    /// The wire form: 0 for the direct route, or the relay attempt plus 1.
    pub fn to_byte(self) -> u8 {
        match self {
            Self::Direct => 0,
            Self::Relayed(attempt) => (attempt % u32::from(u8::MAX)) as u8 + 1,
        }
    }

    /// The inverse of [`Self::to_byte`].
    pub fn from_byte(byte: u8) -> Self {
        (byte.checked_sub(1)).map_or(Self::Direct, |attempt| Self::Relayed(attempt.into()))
    }
}

/// Whether a connection could be frozen now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Candidate {
    /// It can be frozen.
    Movable {
        /// The estimated size of its snapshot in bytes.
        snapshot_size: usize,
    },
    /// It cannot be frozen yet. If that lasts, it is refused for this reason.
    Delayed(Refusal),
    /// It is not running on this worker, or need not move.
    Gone,
}

/// The encoded state of a frozen connection.
pub struct Snapshot {
    /// The connection's ownership epoch on the source.
    pub epoch: u64,
    /// The bytes that the target's [`Host::prepare`] gets.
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
        /// The bytes that [`Host::freeze`] returned.
        snapshot: &'a [u8],
        /// The epoch to activate it at.
        epoch: u64,
        /// The time since the freeze.
        frozen_for: Duration,
    },
    /// The target never answered. The worker drops its entry without sending anything.
    Lost,
}

/// Why a connection did not move. The discriminant is its code in READY and CREDIT messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum Refusal {
    /// The target gave a reason that this release does not know.
    Unknown = 1,
    /// Its handshake has not finished.
    Handshake = 2,
    /// It was frozen a moment ago.
    Cooldown = 3,
    /// The application on the source delayed the handoff.
    ApplicationDelayed = 4,
    /// The application on the target refused its state.
    ApplicationRefused = 5,
    /// The target does not support the snapshot's version or features.
    Incompatible = 6,
    /// The snapshot failed validation.
    InvalidSnapshot = 7,
    /// The target already has an entry for the connection key.
    Duplicate = 8,
    /// The predicted stall exceeds the budget.
    StallBudget = 9,
    /// The target has no free capacity.
    TargetFull = 10,
    /// The target is draining or stopping.
    TargetDraining = 11,
    /// The target does not answer in time.
    TargetUnresponsive = 12,
    /// The drain has no target with a peer link.
    NoTarget = 13,
    /// Its packets did not leave the source's transmit queue in time.
    TransmitQueue = 14,
    /// The target has no service address in the client's address family.
    NoServiceAddress = 15,
    /// The target does not serve the connection's ALPN protocol.
    UnsupportedProtocol = 16,
    /// The target takes no groups until every node that may hold one knows of it.
    NotEnrolled = 17,
}

impl Refusal {
    /// Every reason, in the order of their codes.
    pub const ALL: [Self; 17] = [
        Self::Unknown,
        Self::Handshake,
        Self::Cooldown,
        Self::ApplicationDelayed,
        Self::ApplicationRefused,
        Self::Incompatible,
        Self::InvalidSnapshot,
        Self::Duplicate,
        Self::StallBudget,
        Self::TargetFull,
        Self::TargetDraining,
        Self::TargetUnresponsive,
        Self::NoTarget,
        Self::TransmitQueue,
        Self::NoServiceAddress,
        Self::UnsupportedProtocol,
        Self::NotEnrolled,
    ];

    /// The reason's name in metrics and JSON.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Unknown => "unknown",
            Self::Handshake => "handshake",
            Self::Cooldown => "cooldown",
            Self::ApplicationDelayed => "application_delayed",
            Self::ApplicationRefused => "application_refused",
            Self::Incompatible => "incompatible",
            Self::InvalidSnapshot => "invalid_snapshot",
            Self::Duplicate => "duplicate",
            Self::StallBudget => "stall_budget",
            Self::TargetFull => "target_full",
            Self::TargetDraining => "target_draining",
            Self::TargetUnresponsive => "target_unresponsive",
            Self::NotEnrolled => "not_enrolled",
            Self::NoTarget => "no_target",
            Self::TransmitQueue => "transmit_queue",
            Self::NoServiceAddress => "no_service_address",
            Self::UnsupportedProtocol => "unsupported_protocol",
        }
    }
}

impl fmt::Display for Refusal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

/// A step of one batch's handoff. "Sent" means flushed with [`Host::flush_messages`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Step {
    /// The source has credit and is about to freeze.
    BeforeFreeze,
    /// The source froze the batch, and has not sent OFFER.
    Frozen,
    /// The source sent OFFER, or its first fragments.
    OfferSent,
    /// The target has the whole OFFER, and has not restored it.
    OfferReceived,
    /// The target restored the batch, and has not sent READY.
    Prepared,
    /// The target sent READY.
    ReadySent,
    /// The source got READY, and can still abort.
    ReadyReceived,
    /// The source can no longer abort, and has not sent COMMIT.
    Committed,
    /// The source sent COMMIT and the held packets.
    CommitSent,
    /// The target got COMMIT, and has not activated.
    CommitReceived,
    /// The target activated the batch, and has not sent DONE.
    Activated,
    /// The source got DONE.
    DoneReceived,
    /// The source aborted and resumed the batch.
    Aborted,
    /// The target discarded a prepared batch.
    Released,
    /// The source sent the first chunks of a copy. The connection still runs.
    CopySent,
    /// The target stored the first chunk of a copy.
    CopyReceived,
}

impl Step {
    /// The steps of every handoff: those of a successful handoff in order, then those of a failed one.
    pub const ALL: [Self; 14] = [
        Self::BeforeFreeze,
        Self::Frozen,
        Self::OfferSent,
        Self::OfferReceived,
        Self::Prepared,
        Self::ReadySent,
        Self::ReadyReceived,
        Self::Committed,
        Self::CommitSent,
        Self::CommitReceived,
        Self::Activated,
        Self::DoneReceived,
        Self::Aborted,
        Self::Released,
    ];

    /// The steps that only a large connection's handoff has, before those of [`Self::ALL`].
    pub const PRECOPY: [Self; 2] = [Self::CopySent, Self::CopyReceived];

    /// Whether the source reaches this step, rather than the target.
    pub const fn is_on_source(self) -> bool {
        !matches!(
            self,
            Self::CopyReceived
                | Self::OfferReceived
                | Self::Prepared
                | Self::ReadySent
                | Self::CommitReceived
                | Self::Activated
                | Self::Released
        )
    }

    /// The step's name in failpoints and reports.
    pub const fn name(self) -> &'static str {
        match self {
            Self::CopySent => "copy_sent",
            Self::CopyReceived => "copy_received",
            Self::BeforeFreeze => "before_freeze",
            Self::Frozen => "frozen",
            Self::OfferSent => "offer_sent",
            Self::OfferReceived => "offer_received",
            Self::Prepared => "prepared",
            Self::ReadySent => "ready_sent",
            Self::ReadyReceived => "ready_received",
            Self::Committed => "committed",
            Self::CommitSent => "commit_sent",
            Self::CommitReceived => "commit_received",
            Self::Activated => "activated",
            Self::DoneReceived => "done_received",
            Self::Aborted => "aborted",
            Self::Released => "released",
        }
    }
}
