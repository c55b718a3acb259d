//! Copies a large connection's stream bytes and application state to its target while it runs, and
//! a group's large state and the keys of its members.
//!
//! A chunk starts with its kind (1 byte). A connection key (8) and stream records follow, or a key,
//! the length of the application's state (4) and its next bytes, or the records of `parts`, or for
//! each of several members a connection key, a length (2) and its encoded keys.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quic_handoff_application::Application;
use quic_handoff_handoff::Refusal;
use quic_handoff_snapshot::{self as snapshot, MAX_STATE_SIZE};
use quic_handoff_transport::DerivedKeys;
use quic_handoff_types::{ConnectionKey, Instant};

use super::Transfers;
use super::copies::{
    CopySource, KEYS_CHUNK, OutgoingCopy, PARTS_CHUNK, STATE_CHUNK, STREAM_CHUNK, StateBase,
};
use super::copy_size::{count_connection_bytes, list_unit_connections};
use super::parts::MAX_INLINE_MEMBER_COUNT;
use super::saved_state::save_base;
use crate::connections::{ConnectionTable, Core};
use crate::groups::Groups;

/// The target derives this many bytes of keys in about one time slice.
const MAX_KEYS_CHUNK_LENGTH: usize = 4 << 10;
/// About what the freeze allocates for one member, on the source and on the target.
const SOURCE_RESERVE_SIZE: usize = 2 << 10;
const TARGET_RESERVE_SIZE: usize = 5 << 10;
/// How fast a freeze saves, compares and restores a state without pages (`journal/large-snapshots.md`).
const SAVED_BYTES_PER_MILLISECOND: usize = 1 << 20;

impl<A: Application> Transfers<A> {
    /// Starts copy `id` of the connection or group `unit`, and of its large members.
    pub(super) fn start_copy(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        (id, unit): (u64, ConnectionKey),
        max_save_time: Duration,
    ) {
        let mut keys = list_unit_connections(groups, unit);
        let pending_members = match keys.len() > MAX_INLINE_MEMBER_COUNT {
            true => keys.clone(),
            false => Vec::new(),
        };
        keys.extend(groups.is_group(unit).then_some(unit));
        keys.retain(|&key| {
            count_connection_bytes(groups, core, key) > 0 || core.table.has_many_streams(key)
        });
        let copy = OutgoingCopy {
            unit,
            is_group: groups.is_group(unit),
            pending_members,
            connections: keys
                .into_iter()
                .map(|key| (key, CopySource::default()))
                .collect(),
            next_index: 0,
            remaining_save_bytes: max_save_time.as_millis() as usize * SAVED_BYTES_PER_MILLISECOND,
        };
        self.copies.outgoing.insert(id, copy);
    }

    /// Prepares the freeze of the running connection or group `unit`, which must follow at once. Its
    /// snapshot leaves out what copy `copy_id` has. A former member is not in that batch, and can
    /// freeze in another, so it keeps no part of the copy.
    pub(super) fn start_freeze(
        &mut self,
        core: &mut Core<A>,
        groups: &Groups<A>,
        unit: ConnectionKey,
        copy_id: Option<u64>,
    ) -> Option<()> {
        self.copies.unexpected_bytes = 0;
        let id = copy_id?;
        self.copies.reserves.remove(&id);
        let keys = list_unit_connections(groups, unit);
        if core.table.needs_parts(&keys) {
            self.defer_encoding(id, &keys);
        }
        for (key, source) in &mut self.copies.outgoing.get_mut(&id)?.connections {
            if *key == unit || groups.find_group(*key) == Some(unit) {
                let replaced =
                    (self.copies.frozen_copies).insert(*key, (id, std::mem::take(source)));
                debug_assert!(replaced.is_none(), "{key} is frozen with another copy");
            }
        }
        Some(())
    }

    /// Stores the next chunk of copy `id`. Returns `None` if it is malformed.
    pub(super) fn write_copy(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        id: u64,
        mut chunk: &[u8],
    ) -> Option<()> {
        let kind = chunk.try_get_u8().ok()?;
        if kind == PARTS_CHUNK {
            self.copies.reserves.remove(&id);
            return self.write_parts(core, now, id, chunk);
        } else if kind == KEYS_CHUNK {
            return self.write_keys(core, id, chunk);
        }
        let key = ConnectionKey::from_bits(chunk.try_get_u64().ok()?);
        let pool = &mut core.transport.buffers;
        let copy = self.copies.get_stored(id, key, pool);
        if kind == STREAM_CHUNK {
            return copy.streams.write_records(chunk, pool);
        }
        let length = (chunk.try_get_u32().ok()? as usize).min(MAX_STATE_SIZE);
        let missing_length = length.checked_sub(copy.state.len())?;
        // The spare capacity lets a state that has grown be patched in place.
        if copy.state.is_empty() {
            copy.state.reserve_exact(length + length / 8);
        }
        (chunk.len() <= missing_length).then(|| copy.state.extend_from_slice(chunk))
    }

    /// Fills the empty `chunk` with up to `max_length` bytes, and returns whether a pass has ended.
    pub(super) fn read_copy(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        now: Instant,
        id: u64,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> Result<bool, Refusal> {
        let Some(mut copy) = self.copies.outgoing.remove(&id) else {
            return Ok(true);
        };
        let mut result = Ok(());
        if !copy.pending_members.is_empty() {
            self.read_keys(core, now, id, &mut copy.pending_members, chunk, max_length);
        } else if let Some((key, source)) = copy.connections.get_mut(copy.next_index) {
            if source.base.is_none() {
                let remaining_bytes = &mut copy.remaining_save_bytes;
                result = save_base(groups, core, now, (*key, source), remaining_bytes);
            }
            let has_ended = source.read_chunk(&mut core.table, *key, chunk, max_length);
            copy.next_index += usize::from(has_ended);
        }
        let has_pass_ended =
            copy.pending_members.is_empty() && copy.next_index == copy.connections.len();
        if has_pass_ended {
            copy.next_index = 0;
        }
        self.copies.outgoing.insert(id, copy);
        result.map(|()| has_pass_ended)
    }

    /// A group cannot slow its fan-out, and would take blocked members for slow readers. So its copy
    /// is never throttled, and is refused if it does not catch up.
    pub(super) fn set_copy_throttled(&mut self, core: &mut Core<A>, id: u64, is_throttled: bool) {
        let copy = self.copies.outgoing.get(&id).filter(|copy| !copy.is_group);
        let connections = copy.map(|copy| &copy.connections);
        let slots = connections.into_iter().flatten();
        let slots: Vec<_> = slots
            .filter_map(|(key, _)| core.table.find_by_key(*key))
            .collect();
        for slot in slots {
            if let Some((_, connection, _)) = core.table.get_running(slot) {
                connection.set_writes_throttled(is_throttled, &core.transport.config);
                core.schedule(slot);
            }
        }
    }

    /// Drops whatever this worker has of copy `id`.
    pub(super) fn end_copy(&mut self, core: &mut Core<A>, id: u64) {
        self.set_copy_throttled(core, id, false);
        self.copies.outgoing.remove(&id);
        self.copies.reserves.remove(&id);
        self.drop_parts(core, id);
        for (_, (_, source)) in self
            .copies
            .frozen_copies
            .extract_if(|_, frozen| frozen.0 == id)
        {
            (source.retained.into_iter()).for_each(|it| it.release(&mut core.transport.buffers));
        }
        for copy in self
            .copies
            .stored
            .remove(&id)
            .unwrap_or_default()
            .into_values()
        {
            copy.streams.release(&mut core.transport.buffers);
        }
    }

    /// Fills the empty `chunk` with the keys of the last `members`, and removes those.
    fn read_keys(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        id: u64,
        members: &mut Vec<ConnectionKey>,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) {
        chunk.put_u8(KEYS_CHUNK);
        while let Some(&key) = members.last() {
            let running =
                (core.table.find_by_key(key)).and_then(|slot| core.table.get_running(slot));
            if let Some(keys) = running.and_then(|(_, connection, _)| connection.copy_keys(now)) {
                let bytes = keys.encode_copy();
                if chunk.len() + 8 + 2 + bytes.len() > max_length.min(MAX_KEYS_CHUNK_LENGTH) {
                    return;
                }
                chunk.put_u64(key.to_bits());
                chunk.put_u16(bytes.len() as u16);
                chunk.put_slice(&bytes);
                self.copies.reserve_memory(id, SOURCE_RESERVE_SIZE);
            }
            members.pop();
        }
    }

    /// Derives the keys in `records`. Returns `None` if they are malformed.
    fn write_keys(&mut self, core: &mut Core<A>, id: u64, mut records: &[u8]) -> Option<()> {
        while !records.is_empty() {
            let key = ConnectionKey::from_bits(records.try_get_u64().ok()?);
            let length = usize::from(records.try_get_u16().ok()?);
            let saved = snapshot::Keys::decode_copy(records.split_off(..length)?).ok()?;
            let copy = (self.copies).get_stored(id, key, &mut core.transport.buffers);
            copy.keys = Some(DerivedKeys::from_snapshot(&saved).ok()?);
            self.copies.reserve_memory(id, TARGET_RESERVE_SIZE);
        }
        core.table.reserve_slots(self.copies.count_stored(id));
        Some(())
    }
}

impl CopySource {
    /// Reads the next part of the state, or else of the streams. Returns whether nothing is left.
    fn read_chunk<State>(
        &mut self,
        table: &mut ConnectionTable<State>,
        key: ConnectionKey,
        chunk: &mut Vec<u8>,
        max_length: usize,
    ) -> bool {
        let put_header = |chunk: &mut Vec<u8>, state_length: usize| {
            chunk.put_u8(STATE_CHUNK);
            chunk.put_u64(key.to_bits());
            chunk.put_u32(state_length as u32);
        };
        if let Some(StateBase::Pages(base)) = &mut self.base
            && let Some(length) = base.get_length_if_unread()
        {
            put_header(chunk, length);
            base.read_bytes(chunk, max_length);
            return false;
        }
        let offset = self.state_buffer.len();
        if let Some(StateBase::Bytes(base)) = &mut self.base
            && offset < base.bytes.len()
        {
            put_header(chunk, base.bytes.len());
            let end = base.bytes.len().min(offset + max_length - chunk.len());
            chunk.put_slice(&base.bytes[offset..end]);
            base.extend_index(end);
            self.state_buffer.resize(end, 0);
            return false;
        }
        chunk.put_u8(STREAM_CHUNK);
        chunk.put_u64(key.to_bits());
        let header_length = chunk.len();
        let running = (table.find_by_key(key)).and_then(|slot| table.get_running(slot));
        let has_ended = running.is_none_or(|(_, connection, _)| {
            connection.read_copy(&mut self.streams, chunk, max_length)
        });
        if chunk.len() == header_length {
            chunk.clear();
        }
        has_ended
    }
}
