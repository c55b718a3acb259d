//! Encodes and restores a frozen connection with thousands of streams, or a large group, in small
//! parts. The worker serves its other clients between them, and the target restores the first
//! parts while the source still encodes the last.
//!
//! The parts follow the chunks of the copy. The OFFER then has only a reference for each connection:
//! [`REFERENCE_MARKER`] and the copy's ID, which ties the parts to that one freeze. A record has a
//! connection key (8 bytes), the part's kind (1) and length (4), and its own length (2) and bytes.

use bytes::{Buf, BufMut};
use quic_handoff_application::Application;
use quic_handoff_handoff::Refusal;
use quic_handoff_snapshot::MAX_SNAPSHOT_SIZE;
use quic_handoff_types::{ConnectionKey, Instant, SecretBytes};
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::Transfers;
use super::copies::{PARTS_CHUNK, SavedState};
use super::unit::{FrozenConnection, FrozenUnit, Restored};
use crate::connections::{ConnectionTable, Core};

/// No Protocol Buffers message starts with it, because 6 is no wire type.
const REFERENCE_MARKER: u8 = 6;
const RECORD_HEADER_SIZE: usize = 8 + 1 + 4 + 2;
/// A group of up to this many members is encoded at once, like a batch.
pub(super) const MAX_INLINE_MEMBER_COUNT: usize = 32;
/// Some of a connection's streams.
const SEGMENT_PART: u8 = 0;
/// The connection's snapshot, which follows its segments.
const SNAPSHOT_PART: u8 = 1;

type Part = (u8, SecretBytes);

/// The parts that one worker sends and receives.
pub(crate) struct SnapshotParts<State> {
    outgoing: FxHashMap<u64, OutgoingParts>,
    /// The copy of each connection that travels in parts.
    copy_ids: FxHashMap<ConnectionKey, u64>,
    incoming: FxHashMap<u64, IncomingParts<State>>,
}

#[derive(Default)]
struct OutgoingParts {
    connections: FxHashMap<ConnectionKey, Deferred>,
    /// The index of the connection that is being sent, and the bytes sent of its latest part.
    next_index: usize,
    offset: Option<usize>,
}

#[derive(Default)]
struct Deferred {
    /// The application's state, until the snapshot is encoded.
    saved_state: Option<SavedState>,
    /// The source restores the connection from them after a RELEASE.
    parts: Vec<Part>,
}

struct IncomingParts<State> {
    partial: SecretBytes,
    restored: FxHashMap<ConnectionKey, Result<Restored<State>, Refusal>>,
}

impl<State> Default for SnapshotParts<State> {
    fn default() -> Self {
        Self {
            outgoing: FxHashMap::default(),
            copy_ids: FxHashMap::default(),
            incoming: FxHashMap::default(),
        }
    }
}

impl<State> SnapshotParts<State> {
    /// The copy that the parts of `key` follow, if it travels in parts.
    pub(super) fn get_copy_id(&self, key: ConnectionKey) -> Option<u64> {
        self.copy_ids.get(&key).copied()
    }
}

impl<State> ConnectionTable<State> {
    /// Whether encoding these connections at once would keep the worker from its other clients.
    pub(super) fn needs_parts(&self, keys: &[ConnectionKey]) -> bool {
        keys.len() > MAX_INLINE_MEMBER_COUNT || keys.iter().any(|key| self.has_many_streams(*key))
    }

    pub(super) fn has_many_streams(&self, key: ConnectionKey) -> bool {
        self.get_transport(key)
            .is_some_and(|connection| connection.has_stream_segments())
    }
}

impl<A: Application> Transfers<A> {
    /// Makes the next freeze of these connections leave their encoding to [`Self::read_parts`].
    pub(super) fn defer_encoding(&mut self, id: u64, keys: &[ConnectionKey]) {
        let outgoing = self.parts.outgoing.entry(id).or_default();
        outgoing.connections.reserve(keys.len());
        (self.parts.copy_ids).extend(keys.iter().map(|key| (*key, id)));
    }

    /// The bytes that stand for a frozen connection in an OFFER.
    pub(super) fn encode_snapshot(
        &mut self,
        core: &mut Core<A>,
        frozen: &FrozenConnection<A::State>,
        saved_state: SavedState,
        is_compact: bool,
    ) -> SecretBytes {
        let key = frozen.metadata.key;
        let Some(id) = self.parts.get_copy_id(key) else {
            return self.encode_frozen(core, frozen, saved_state, is_compact);
        };
        let connections = &mut self.parts.outgoing.entry(id).or_default().connections;
        connections.entry(key).or_default().saved_state = Some(saved_state);
        [&[REFERENCE_MARKER][..], &id.to_be_bytes()].concat().into()
    }

    /// Fills the empty `chunk` with up to `max_length` bytes of parts. Returns whether none is left.
    pub(super) fn read_parts(
        &mut self,
        core: &mut Core<A>,
        id: u64,
        unit: &FrozenUnit<A::State>,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> bool {
        let Some(mut outgoing) = self.parts.outgoing.remove(&id) else {
            return true;
        };
        chunk.put_u8(PARTS_CHUNK);
        while let Some(frozen) = unit.get_connection(outgoing.next_index) {
            let key = frozen.metadata.key;
            let deferred = outgoing.connections.entry(key).or_default();
            if let (Some(offset), Some((kind, bytes))) = (outgoing.offset, deferred.parts.last()) {
                let capacity = max_length.saturating_sub(chunk.len() + RECORD_HEADER_SIZE);
                let end = bytes.len().min(offset + capacity.min(u16::MAX.into()));
                if end == offset {
                    break;
                }
                chunk.put_u64(key.to_bits());
                chunk.put_u8(*kind);
                chunk.put_u32(bytes.len() as u32);
                chunk.put_u16((end - offset) as u16);
                chunk.put_slice(&bytes[offset..end]);
                outgoing.offset = (end < bytes.len()).then_some(end);
            } else if let Some(segment) = self.copies.encode_segment(key, &frozen.transport) {
                deferred.parts.push((SEGMENT_PART, segment.into()));
                outgoing.offset = Some(0);
            } else if let Some(saved_state) = deferred.saved_state.take() {
                let get_next = |distance| unit.get_connection(outgoing.next_index + distance);
                get_next(2).inspect(|next| next.transport.prefetch());
                get_next(1).inspect(|next| next.transport.prefetch_allocations());
                (deferred.parts).push((
                    SNAPSHOT_PART,
                    self.encode_frozen(core, frozen, saved_state, false),
                ));
                outgoing.offset = Some(0);
            } else {
                outgoing.next_index += 1;
            }
        }
        let has_ended = unit.get_connection(outgoing.next_index).is_none();
        self.parts.outgoing.insert(id, outgoing);
        has_ended
    }

    /// Stores `records`, and restores the parts that they complete. Returns `None` if they are
    /// malformed.
    pub(super) fn write_parts(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        id: u64,
        mut records: &[u8],
    ) -> Option<()> {
        while !records.is_empty() {
            let key = ConnectionKey::from_bits(records.try_get_u64().ok()?);
            let (kind, length) = (
                records.try_get_u8().ok()?,
                records.try_get_u32().ok()? as usize,
            );
            let record_length = records.try_get_u16().ok()?;
            let bytes = records.split_off(..usize::from(record_length))?;
            if let Ok(next_key) = { records }.try_get_u64() {
                self.copies
                    .prefetch_keys(id, ConnectionKey::from_bits(next_key));
            }
            let partial = &mut self.get_incoming(id).partial;
            let missing_length = length.checked_sub(partial.len())?;
            if length > MAX_SNAPSHOT_SIZE || bytes.len() > missing_length {
                return None;
            } else if bytes.len() == length {
                self.restore_part(core, now, id, key, (kind, bytes));
                continue;
            }
            // A reallocation would leave a copy of the keys behind.
            partial.reserve_exact(missing_length);
            partial.extend_from_slice(bytes);
            if partial.len() == length {
                let bytes = std::mem::take(partial);
                self.restore_part(core, now, id, key, (kind, &bytes));
            }
        }
        Some(())
    }

    /// Restores the connection that `bytes` of an OFFER stand for.
    pub(super) fn restore_snapshot(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        bytes: &[u8],
    ) -> Result<Restored<A::State>, Refusal> {
        let restored = match bytes.strip_prefix(&[REFERENCE_MARKER]) {
            Some(reference) => self.take_restored(core, now, key, reference),
            None => self.decode_snapshot(core, now, key, bytes),
        }?;
        (self.owner_history).record_arrival(key, &restored.owners);
        Ok(restored)
    }

    fn take_restored(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        key: ConnectionKey,
        mut reference: &[u8],
    ) -> Result<Restored<A::State>, Refusal> {
        let id = reference.try_get_u64().or(Err(Refusal::InvalidSnapshot))?;
        let own = (self.parts.outgoing.get_mut(&id)).and_then(|it| it.connections.remove(&key));
        for (kind, bytes) in own.unwrap_or_default().parts {
            self.restore_part(core, now, id, key, (kind, &bytes));
        }
        let restored = (self.parts.incoming.get_mut(&id)).and_then(|it| it.restored.remove(&key));
        restored.unwrap_or(Err(Refusal::InvalidSnapshot))
    }

    /// Drops the parts of copy `id`, and the connections from them that no OFFER has claimed.
    pub(super) fn drop_parts(&mut self, core: &mut Core<A>, id: u64) {
        if self.parts.outgoing.remove(&id).is_some() {
            self.parts.copy_ids.retain(|_, copy_id| *copy_id != id);
        }
        let incoming = self.parts.incoming.remove(&id);
        for (key, restored) in incoming.into_iter().flat_map(|incoming| incoming.restored) {
            if let Ok(restored) = restored {
                core.drop_restored(key, restored);
            }
        }
    }

    fn restore_part(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        id: u64,
        key: ConnectionKey,
        (kind, bytes): (u8, &[u8]),
    ) {
        if kind == SEGMENT_PART {
            // The snapshot has the number of streams, so it is refused after an error here.
            (self.copies).restore_segment(id, key, bytes, &mut core.transport.buffers);
        } else {
            let restored = self.decode_snapshot(core, now, key, bytes);
            self.get_incoming(id).restored.insert(key, restored);
        }
    }

    fn get_incoming(&mut self, id: u64) -> &mut IncomingParts<A::State> {
        (self.parts.incoming.entry(id)).or_insert_with(|| IncomingParts {
            partial: SecretBytes::default(),
            restored: FxHashMap::with_capacity_and_hasher(
                self.copies.count_stored(id),
                FxBuildHasher,
            ),
        })
    }
}
