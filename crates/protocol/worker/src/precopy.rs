//! Copies a large connection's stream bytes and application state to its target while it runs, and
//! a group's large state and the keys of its members.
//!
//! A chunk starts with its kind (1 byte). A connection key (8) and stream records follow, or a key,
//! the length of the application's state (4) and its next bytes, or the records of `parts`, or for
//! each of several members a connection key, a length (2) and its encoded keys.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use bytes::{Buf, BufMut};
use quic_handoff_application::Application;
use quic_handoff_ownership::Refusal;
use quic_handoff_snapshot::{self as snapshot, InvalidField, MAX_STATE_SIZE};
use quic_handoff_transport::{
    BufferPool, CopyProgress, DerivedKeys, Frozen, RetainedStreams, StreamCopy,
};
use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

use super::core::Core;
use super::groups::Groups;
use super::parts::MAX_INLINE_MEMBER_COUNT;
use super::saved_state::StateBase;
use super::table::{ApplicationSession, ConnectionTable};
use super::transfer_state::Transfers;

const STREAM_CHUNK: u8 = 0;
const STATE_CHUNK: u8 = 1;
pub(super) const PARTS_CHUNK: u8 = 2;
const KEYS_CHUNK: u8 = 3;
/// The target derives this many bytes of keys in about one time slice.
const MAX_KEYS_CHUNK_LENGTH: usize = 4 << 10;
/// About what the freeze allocates for one member, on the source and on the target.
const SOURCE_RESERVE_SIZE: usize = 2 << 10;
const TARGET_RESERVE_SIZE: usize = 5 << 10;
/// Fewer stream bytes, or a smaller application state, travel in the snapshot.
pub(super) const MIN_COPY_SIZE: usize = 8 << 10;
/// How fast a freeze saves, compares and restores a state without pages (`journal/large-snapshots.md`).
const SAVED_BYTES_PER_MILLISECOND: usize = 1 << 20;

/// The copies of one worker, by their random IDs.
#[derive(Default)]
pub(crate) struct Copies {
    outgoing: FxHashMap<u64, OutgoingCopy>,
    /// The copy of each connection that is frozen or in doubt.
    pub(super) sealed: FxHashMap<ConnectionKey, (u64, CopySource)>,
    /// What snapshots can refer to: on a target what has arrived, and on a source the same bytes
    /// after a RELEASE.
    stored: FxHashMap<u64, FxHashMap<ConnectionKey, StoredCopy>>,
    /// Resident memory that returns to the allocator at the freeze, which so causes few page faults.
    reserves: FxHashMap<u64, Vec<Vec<u8>>>,
    /// In the current freeze, the size of the large states that were neither copied nor predicted.
    pub(super) unexpected_bytes: usize,
}

struct OutgoingCopy {
    is_group: bool,
    /// The members whose keys have not been read.
    pending_members: Vec<ConnectionKey>,
    connections: Vec<(ConnectionKey, CopySource)>,
    /// The connection at which the current pass continues.
    next_index: usize,
    /// How many more bytes of states without pages the freeze has time for.
    remaining_save_bytes: usize,
}

/// What has been copied of one connection.
#[derive(Default)]
pub(crate) struct CopySource {
    pub(crate) streams: CopyProgress,
    /// `None` before the state is saved.
    pub(super) base: Option<StateBase>,
    /// Has the length of the part of `base` that was read. It then takes the state at the freeze,
    /// which so causes no page faults.
    pub(super) state_buffer: Vec<u8>,
    /// After COMMIT, the streams that a RELEASE needs.
    retained: Option<RetainedStreams>,
}

/// The copied parts of one connection.
#[derive(Default)]
pub(crate) struct StoredCopy {
    pub(crate) streams: StreamCopy,
    pub(crate) keys: Option<DerivedKeys>,
    state: Vec<u8>,
}

impl Copies {
    fn reserve_memory(&mut self, id: u64, size: usize) {
        // The allocator would not write zeros.
        self.reserves.entry(id).or_default().push(vec![1; size]);
    }

    /// The transport's state, without the stream bytes that the connection's copy has.
    pub(crate) fn encode_transport(
        &self,
        key: ConnectionKey,
        frozen: &Frozen,
    ) -> snapshot::Transport {
        match self.sealed.get(&key) {
            Some((_, source)) => frozen.encode_after_copy(&source.streams),
            None => frozen.encode(),
        }
    }

    /// Encodes the next segment of the connection's streams, if it has one.
    pub(crate) fn encode_segment(
        &mut self,
        key: ConnectionKey,
        frozen: &Frozen,
    ) -> Option<Vec<u8>> {
        let (_, source) = self.sealed.get_mut(&key)?;
        Some(frozen.save_segment(&mut source.streams)?.encode_segment())
    }

    pub(crate) fn restore_segment(
        &mut self,
        id: u64,
        key: ConnectionKey,
        bytes: &[u8],
        pool: &mut BufferPool,
    ) -> Option<()> {
        let segment = snapshot::Streams::decode_segment(bytes).ok()?;
        self.get_stored(id, key, pool)
            .streams
            .restore_segment(&segment, pool)
            .ok()
    }

    /// Keeps what the snapshot of a committed connection refers to.
    pub(crate) fn retain_copy(&mut self, key: ConnectionKey, frozen: &mut Frozen) {
        if let Some((_, source)) = self.sealed.get_mut(&key) {
            source.retained = Some(frozen.take_streams());
        }
    }

    /// Completes the application's state of `key`, and returns the rest of what copy `id` has of it.
    pub(crate) fn take_copy(
        &mut self,
        (id, key): (u64, ConnectionKey),
        application: Option<&mut snapshot::Application>,
        pool: &mut BufferPool,
    ) -> Result<StoredCopy, InvalidField> {
        let has_copy = self.stored.contains_key(&id)
            || self.sealed.get(&key).is_some_and(|sealed| sealed.0 == id);
        let mut copy = match has_copy {
            true => std::mem::take(self.get_stored(id, key, pool)),
            false => StoredCopy::default(),
        };
        if let Some(application) = application
            && !application.state_patch.is_empty()
        {
            let base = std::mem::take(&mut copy.state);
            application.state =
                snapshot::apply_patch(base, &application.state_patch, &application.state)?;
        }
        Ok(copy)
    }

    /// The number of connections of which copy `id` has something.
    pub(super) fn count_stored(&self, id: u64) -> usize {
        self.stored.get(&id).map_or(0, FxHashMap::len)
    }

    pub(super) fn prefetch_keys(&self, id: u64, key: ConnectionKey) -> Option<()> {
        let copy = self.stored.get(&id)?.get(&key)?;
        copy.keys.as_ref().map(DerivedKeys::prefetch)
    }

    /// What copy `id` has of the connection. On its source, that is what was retained.
    fn get_stored(
        &mut self,
        id: u64,
        key: ConnectionKey,
        pool: &mut BufferPool,
    ) -> &mut StoredCopy {
        let copy = self.stored.entry(id).or_default().entry(key).or_default();
        if let Some((_, source)) = self.sealed.get_mut(&key).filter(|sealed| sealed.0 == id) {
            if let Some(retained) = source.retained.take() {
                copy.streams = retained.into_copy(&source.streams, pool);
            }
            match source.base.take() {
                Some(StateBase::Pages(base)) => copy.state = base.join_pages(),
                Some(StateBase::Bytes(base)) => copy.state = base.bytes,
                Some(StateBase::Skipped) | None => {}
            }
        }
        copy
    }
}

impl<A: Application> Transfers<A> {
    /// Starts copy `id` of the connection or group `unit`, and of its large members.
    pub(crate) fn start_copy(
        &mut self,
        core: &mut Core<A>,
        groups: &mut Groups<A>,
        (id, unit): (u64, ConnectionKey),
        max_save_time: Duration,
    ) {
        let mut keys = groups.list_unit_connections(unit);
        let pending_members = match keys.len() > MAX_INLINE_MEMBER_COUNT {
            true => keys.clone(),
            false => Vec::new(),
        };
        keys.extend(groups.is_group(unit).then_some(unit));
        keys.retain(|&key| {
            groups.count_connection_bytes(core, key) > 0 || core.table.has_many_streams(key)
        });
        let copy = OutgoingCopy {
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
    pub(crate) fn start_freeze(
        &mut self,
        core: &mut Core<A>,
        groups: &Groups<A>,
        unit: ConnectionKey,
        copy_id: Option<u64>,
    ) -> Option<()> {
        self.copies.unexpected_bytes = 0;
        let id = copy_id?;
        self.copies.reserves.remove(&id);
        let keys = groups.list_unit_connections(unit);
        if core.table.needs_parts(&keys) {
            self.defer_encoding(id, &keys);
        }
        for (key, source) in &mut self.copies.outgoing.get_mut(&id)?.connections {
            if *key == unit || groups.find_group(*key) == Some(unit) {
                let replaced = (self.copies.sealed).insert(*key, (id, std::mem::take(source)));
                debug_assert!(replaced.is_none(), "{key} is frozen with another copy");
            }
        }
        Some(())
    }

    /// Stores the next chunk of copy `id`. Returns `None` if it is malformed.
    pub(crate) fn write_copy(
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
    pub(crate) fn read_copy(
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
                result = groups.save_base(core, now, (*key, source), remaining_bytes);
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
    pub(crate) fn set_copy_throttled(&mut self, core: &mut Core<A>, id: u64, is_throttled: bool) {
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
    pub(crate) fn end_copy(&mut self, core: &mut Core<A>, id: u64) {
        self.set_copy_throttled(core, id, false);
        self.copies.outgoing.remove(&id);
        self.copies.reserves.remove(&id);
        self.drop_parts(core, id);
        for (_, (_, source)) in self.copies.sealed.extract_if(|_, sealed| sealed.0 == id) {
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

impl<A: Application> Groups<A> {
    /// The members of the group `key`, or else the connection `key`.
    fn list_unit_connections(&self, key: ConnectionKey) -> Vec<ConnectionKey> {
        match self.is_group(key) {
            true => self.get_members(key).to_vec(),
            false => vec![key],
        }
    }

    /// How many bytes of a connection's or a group's snapshot a copy can take. It is at least 1 if
    /// the snapshot travels in parts, which follow a copy.
    pub(crate) fn count_copyable_bytes(
        &mut self,
        core: &mut Core<A>,
        unit: ConnectionKey,
    ) -> usize {
        let keys = self.list_unit_connections(unit);
        let group = self.is_group(unit).then_some(&unit);
        let byte_count: usize = (keys.iter().chain(group))
            .map(|key| self.count_connection_bytes(core, *key))
            .sum();
        byte_count.max(core.table.needs_parts(&keys).into())
    }

    fn count_connection_bytes(&mut self, core: &mut Core<A>, key: ConnectionKey) -> usize {
        let sizes = self.measure_copyable_parts(core, key).into_iter();
        sizes.filter(|&size| size >= MIN_COPY_SIZE).sum()
    }

    /// The sizes of the connection's stream bytes and of its application's state.
    pub(super) fn measure_copyable_parts(
        &mut self,
        core: &mut Core<A>,
        key: ConnectionKey,
    ) -> [usize; 2] {
        if self.is_group(key) {
            return [0, self.estimate_state_size(key)];
        }
        let slot = core.table.find_by_key(key);
        let Some((metadata, connection, ApplicationSession::Established(state))) =
            slot.and_then(|slot| core.table.get_running(slot))
        else {
            return [0; 2];
        };
        let estimate_size = AssertUnwindSafe(|| core.application.estimate_state_size(state));
        let state_size = catch_unwind(estimate_size).unwrap_or(0);
        let state_size = state_size.max(metadata.saved_state_size as usize);
        [connection.count_copyable_bytes(), state_size]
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
