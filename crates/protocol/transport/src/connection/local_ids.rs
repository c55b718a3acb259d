//! The connection IDs that the server issues, and their rotation after a handoff
//! ([RFC 9000 §5.1](https://www.rfc-editor.org/rfc/rfc9000#section-5.1)).

use std::num::NonZeroU64;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require, require_present};
use quic_handoff_types::{ConnectionId, ConnectionKey, ResetToken};

use super::control::{create_reference, kind};
use crate::context::ConnectionIdIssuer;
use crate::error::{ErrorCode, TransportError};
use crate::frame::Frame;
use crate::prefetch::prefetch_value;
use crate::recovery::Outcome;
use crate::streams::{Delivery, PacketOutput};

/// The number of IDs that the client has at a time: one in use, and one for a migration. It is the
/// smallest `active_connection_id_limit`, and keeps each client's retirement queue short.
pub(super) const ACTIVE_COUNT: usize = 2;

/// A bound for restored sequence numbers that leaves room for every ID a connection can issue.
const MAX_SEQUENCE: u64 = 1 << 61;

/// The last 16 bytes of an ID, folded. They are ciphertext, so they tell a connection's IDs apart.
pub(super) type IdFingerprint = NonZeroU64;

#[inline]
pub(super) fn compute_id_fingerprint(id: &[u8]) -> Option<IdFingerprint> {
    let bits = u128::from_le_bytes(*id.last_chunk()?);
    NonZeroU64::new(bits as u64 ^ (bits >> 64) as u64)
}

pub(super) struct LocalIds {
    /// The IDs that the client has not retired, in increasing order of sequence.
    ids: Vec<LocalId>,
    next_sequence: u64,
    retire_prior_to: u64,
    is_rotation_requested: bool,
    /// Whether that request waits for another one.
    is_rotation_deferred: bool,
}

struct LocalId {
    sequence: u64,
    /// Empty, with a token of zeros, if it was acknowledged on an earlier owner.
    id: ConnectionId,
    reset_token: ResetToken,
    /// [`Delivery::None`] until the first transmission.
    delivery: Delivery,
    /// Names the key that encrypts it. `None` if an earlier release has not passed it on.
    config_id: Option<u8>,
}

/// What a compact connection keeps of its IDs beside its snapshot.
pub(super) struct LocalIdValues {
    ids: [ConnectionId; ACTIVE_COUNT],
    is_rotation_deferred: bool,
}

/// The config ID is the first three bits of a QUIC-LB connection ID.
fn get_config_id(id: &ConnectionId) -> Option<u8> {
    id.first().map(|octet| octet >> 5)
}

impl LocalIds {
    pub(super) fn new(id: ConnectionId, reset_token: ResetToken) -> Self {
        Self {
            ids: vec![LocalId {
                sequence: 0,
                id,
                reset_token,
                delivery: Delivery::Acked,
                config_id: get_config_id(&id),
            }],
            next_sequence: 1,
            retire_prior_to: 0,
            is_rotation_requested: false,
            is_rotation_deferred: false,
        }
    }

    pub(super) fn is_rotating(&self) -> bool {
        self.is_rotation_requested || self.count_active() < self.ids.len()
    }

    /// Whether the client has all of its IDs and no others, and no rotation is due.
    pub(super) fn is_quiescent(&self) -> bool {
        (!self.is_rotation_requested || self.is_rotation_deferred)
            && self.ids.len() == ACTIVE_COUNT
            && self.count_active() == ACTIVE_COUNT
            && self.ids.iter().all(|id| id.delivery == Delivery::Acked)
    }

    /// Panics unless [`Self::is_quiescent`].
    pub(super) fn save_values(&self) -> LocalIdValues {
        LocalIdValues {
            ids: std::array::from_fn(|index| self.ids[index].id),
            is_rotation_deferred: self.is_rotation_deferred,
        }
    }

    pub(super) fn restore_values(&mut self, values: &LocalIdValues) {
        (self.ids.iter_mut().zip(values.ids)).for_each(|(entry, id)| entry.id = id);
        self.is_rotation_deferred = values.is_rotation_deferred;
    }

    /// The config ID of every ID that the client has not retired, if they all have the same.
    pub(super) fn get_common_config_id(&self) -> Option<u8> {
        let config_id = self.ids.first()?.config_id;
        config_id.filter(|_| self.ids.iter().all(|id| id.config_id == config_id))
    }

    pub(super) fn request_rotation(&mut self) {
        (self.is_rotation_requested, self.is_rotation_deferred) = (true, false);
    }

    pub(super) fn defer_rotation(&mut self) {
        self.is_rotation_deferred = true;
    }

    /// Starts a requested rotation although the last one is incomplete. The IDs that the client has
    /// not acknowledged are never sent again, and the new `retire_prior_to` covers them.
    ///
    /// It does nothing if two rotations are incomplete. A client need only keep track of twice
    /// `active_connection_id_limit` unacknowledged retirements
    /// ([RFC 9000 §5.1.2](https://www.rfc-editor.org/rfc/rfc9000#section-5.1.2)).
    pub(super) fn force_rotation(&mut self) {
        let is_outdated =
            |id: &LocalId| id.sequence + 2 * ACTIVE_COUNT as u64 <= self.retire_prior_to;
        if self.is_rotation_requested && !self.ids.iter().any(is_outdated) {
            self.is_rotation_requested = false;
            self.retire_prior_to = self.next_sequence;
            self.ids.retain(|id| id.delivery == Delivery::Acked);
            self.ids.truncate(ACTIVE_COUNT);
        }
    }

    /// Starts a requested rotation if it may, and replaces the IDs that are retired.
    ///
    /// A rotation waits until the client has every earlier ID and has retired those of the last
    /// rotation ([RFC 9000 §5.1.2](https://www.rfc-editor.org/rfc/rfc9000#section-5.1.2)). So an
    /// unacknowledged ID is never below `retire_prior_to`, which its frame must carry.
    pub(super) fn replenish(
        &mut self,
        key: ConnectionKey,
        issuer: &mut dyn ConnectionIdIssuer,
        is_migrating: bool,
    ) {
        let is_settled =
            |id: &LocalId| id.delivery == Delivery::Acked && id.sequence >= self.retire_prior_to;
        let may_rotate = !self.is_rotation_deferred && !is_migrating;
        if self.is_rotation_requested && may_rotate && self.ids.iter().all(is_settled) {
            self.is_rotation_requested = false;
            self.retire_prior_to = self.next_sequence;
        }
        for _ in self.count_active()..ACTIVE_COUNT {
            let (id, reset_token) = issuer.issue_id(key);
            self.ids.push(LocalId {
                sequence: self.next_sequence,
                id,
                reset_token,
                delivery: Delivery::None,
                config_id: get_config_id(&id),
            });
            self.next_sequence += 1;
        }
    }

    /// Whether the client may go on using the ID with `fingerprint`.
    pub(super) fn is_active(&self, fingerprint: IdFingerprint) -> bool {
        self.ids.iter().any(|id| {
            id.sequence >= self.retire_prior_to
                && compute_id_fingerprint(&id.id) == Some(fingerprint)
        })
    }

    fn count_active(&self) -> usize {
        self.ids
            .iter()
            .filter(|id| id.sequence >= self.retire_prior_to)
            .count()
    }

    /// Handles a RETIRE_CONNECTION_ID frame, which may be a duplicate
    /// ([RFC 9000 §19.16](https://www.rfc-editor.org/rfc/rfc9000#section-19.16)).
    pub(super) fn handle_retirement(&mut self, sequence: u64) -> Result<(), TransportError> {
        let is_unsent = |id: &LocalId| id.sequence == sequence && id.delivery == Delivery::None;
        if sequence >= self.next_sequence || self.ids.iter().any(is_unsent) {
            return Err(TransportError::new(
                ErrorCode::PROTOCOL_VIOLATION,
                format!("connection ID {sequence} is retired, but was never issued"),
            ));
        }
        self.ids.retain(|id| id.sequence != sequence);
        Ok(())
    }

    pub(super) fn has_pending_frames(&self) -> bool {
        self.ids
            .iter()
            .any(|id| matches!(id.delivery, Delivery::None | Delivery::Pending))
    }

    pub(super) fn write_frames(&mut self, packet: &mut PacketOutput) {
        for &mut LocalId {
            sequence,
            id,
            reset_token,
            ref mut delivery,
            config_id: _,
        } in &mut self.ids
        {
            let frame = Frame::NewConnectionId {
                sequence,
                retire_prior_to: self.retire_prior_to,
                id,
                reset_token,
            };
            if matches!(delivery, Delivery::None | Delivery::Pending)
                && packet.write_frame(frame, create_reference(kind::NEW_CONNECTION_ID, sequence))
            {
                *delivery = Delivery::Sent;
            }
        }
    }

    pub(super) fn handle_outcome(&mut self, sequence: u64, outcome: Outcome) {
        if let Some(id) = self.ids.iter_mut().find(|id| id.sequence == sequence) {
            id.delivery.apply_outcome(outcome);
        }
    }

    pub(super) fn prefetch(&self) {
        prefetch_value(self.ids.as_slice());
    }

    pub(super) fn to_snapshot(&self) -> snapshot::LocalIds {
        let Self {
            ids,
            next_sequence,
            retire_prior_to,
            is_rotation_requested,
            is_rotation_deferred: _,
        } = self;
        let encode_id = |entry: &LocalId| {
            let LocalId {
                sequence,
                id,
                reset_token,
                delivery,
                config_id,
            } = entry;
            // Packets are matched by connection key, so only a retransmission needs these fields.
            let is_needed = *delivery != Delivery::Acked;
            snapshot::LocalId {
                sequence: *sequence,
                id: if is_needed { id.to_vec() } else { Vec::new() },
                reset_token: is_needed.then(|| snapshot::Secret::new(reset_token)),
                delivery: delivery.to_snapshot(),
                config_id: config_id.map(u32::from),
            }
        };
        snapshot::LocalIds {
            ids: ids.iter().map(encode_id).collect(),
            next_sequence: *next_sequence,
            retire_prior_to: *retire_prior_to,
            is_rotation_requested: *is_rotation_requested,
        }
    }

    pub(super) fn from_snapshot(saved: &snapshot::LocalIds) -> Result<Self, InvalidField> {
        let &snapshot::LocalIds {
            ref ids,
            next_sequence,
            retire_prior_to,
            is_rotation_requested,
        } = saved;
        require(
            (retire_prior_to..MAX_SEQUENCE).contains(&next_sequence),
            "local_ids.next_sequence",
            next_sequence,
            "at least retire_prior_to and below 2^61",
        )?;
        require(
            ids.len() <= 2 * ACTIVE_COUNT,
            "local_ids.ids length",
            ids.len(),
            "at most 4",
        )?;
        let mut restored = Self {
            ids: Vec::with_capacity(2 * ACTIVE_COUNT),
            next_sequence,
            retire_prior_to,
            is_rotation_requested,
            is_rotation_deferred: false,
        };
        for &snapshot::LocalId {
            sequence,
            ref id,
            ref reset_token,
            delivery,
            config_id,
        } in ids
        {
            let delivery = Delivery::from_snapshot(delivery, "local_ids.ids.delivery")?;
            let is_ordered = restored
                .ids
                .last()
                .is_none_or(|last| last.sequence < sequence)
                && sequence < next_sequence;
            require(
                is_ordered,
                "local_ids.ids.sequence",
                sequence,
                "increasing and below next_sequence",
            )?;
            require(
                sequence >= retire_prior_to || delivery == Delivery::Acked,
                "local_ids.ids.sequence",
                sequence,
                "at least retire_prior_to unless acknowledged",
            )?;
            let mut entry = LocalId {
                sequence,
                id: ConnectionId::default(),
                reset_token: ResetToken::default(),
                delivery,
                config_id: config_id.and_then(|it| it.try_into().ok()),
            };
            if delivery != Delivery::Acked {
                entry.id = ConnectionId::new(id)
                    .filter(|id| !id.is_empty())
                    .ok_or_else(|| {
                        InvalidField::new("local_ids.ids.id length", id.len(), "1 to 20")
                    })?;
                let field = "local_ids.ids.reset_token";
                entry.reset_token =
                    restore_reset_token(require_present(reset_token, field)?, field)?;
            }
            restored.ids.push(entry);
        }
        require(
            restored.count_active() <= ACTIVE_COUNT,
            "local_ids.ids active count",
            restored.count_active(),
            "at most 2",
        )?;
        Ok(restored)
    }
}

pub(super) fn restore_reset_token(
    saved: &snapshot::Secret,
    field: &'static str,
) -> Result<ResetToken, InvalidField> {
    ResetToken::try_from(&saved.value[..])
        .map_err(|_| InvalidField::new(field, saved, "16 bytes long"))
}
