//! What a source has read, and a target has stored, of the copies that precede a freeze.

use bytes::Bytes;
use quic_handoff_handoff::Refusal;
use quic_handoff_snapshot::{self as snapshot, InvalidField, MAX_STATE_SIZE, PagedBase, PatchBase};
use quic_handoff_transport::{
    BufferPool, CopyProgress, DerivedKeys, Frozen, RetainedStreams, StreamCopy,
};
use quic_handoff_types::ConnectionKey;
use rustc_hash::FxHashMap;

use crate::connections::Metadata;

pub(super) const STREAM_CHUNK: u8 = 0;
pub(super) const STATE_CHUNK: u8 = 1;
pub(super) const PARTS_CHUNK: u8 = 2;
pub(super) const KEYS_CHUNK: u8 = 3;
/// Fewer stream bytes, or a smaller application state, travel in the snapshot.
pub(super) const MIN_COPY_SIZE: usize = 8 << 10;
const TYPICAL_STATE_SIZE: usize = 128;
/// A connection or a whole group is frozen with this many bytes of states that could have been copied.
pub(super) const MAX_UNEXPECTED_BYTES: usize = 32 << 10;

/// The copies of one worker, by their random IDs.
#[derive(Default)]
pub(crate) struct Copies {
    pub(super) outgoing: FxHashMap<u64, OutgoingCopy>,
    /// The copy of each connection that is frozen or in doubt.
    pub(super) frozen_copies: FxHashMap<ConnectionKey, (u64, CopySource)>,
    /// What snapshots can refer to: on a target what has arrived, and on a source the same bytes
    /// after a RELEASE.
    pub(super) stored: FxHashMap<u64, FxHashMap<ConnectionKey, StoredCopy>>,
    /// Resident memory that returns to the allocator at the freeze, which so causes few page faults.
    pub(super) reserves: FxHashMap<u64, Vec<Vec<u8>>>,
    /// In the current freeze, the size of the large states that were neither copied nor predicted.
    pub(super) unexpected_bytes: usize,
}

pub(crate) struct OutgoingCopy {
    /// The connection or group whose freeze follows the copy.
    pub(super) unit: ConnectionKey,
    pub(super) is_group: bool,
    /// The members whose keys have not been read.
    pub(super) pending_members: Vec<ConnectionKey>,
    pub(super) connections: Vec<(ConnectionKey, CopySource)>,
    /// The connection at which the current pass continues.
    pub(super) next_index: usize,
    /// How many more bytes of states without pages the freeze has time for.
    pub(super) remaining_save_bytes: usize,
}

/// What has been copied of one connection.
#[derive(Default)]
pub(crate) struct CopySource {
    pub(super) streams: CopyProgress,
    /// `None` before the state is saved.
    pub(super) base: Option<StateBase>,
    /// Has the length of the part of `base` that was read. It then takes the state at the freeze,
    /// which so causes no page faults.
    pub(super) state_buffer: Vec<u8>,
    /// After COMMIT, the streams that a RELEASE needs.
    pub(super) retained: Option<RetainedStreams>,
}

/// The copied parts of one connection.
#[derive(Default)]
pub(crate) struct StoredCopy {
    pub(super) streams: StreamCopy,
    pub(super) keys: Option<DerivedKeys>,
    pub(super) state: Vec<u8>,
}

/// An application's whole state at the freeze. A copy only makes its encoding shorter.
pub(crate) enum SavedState {
    Bytes(Vec<u8>),
    Pages(Vec<Bytes>),
}

impl SavedState {
    fn count_bytes(&self) -> usize {
        match self {
            Self::Bytes(bytes) => bytes.len(),
            Self::Pages(pages) => pages.iter().map(Bytes::len).sum(),
        }
    }
}

/// The state that a copy has sent, or is sending.
pub(crate) enum StateBase {
    /// The state is too small for a copy.
    Skipped,
    Bytes(PatchBase),
    Pages(PagedBase),
}

impl StateBase {
    /// Saves a state of about `size` bytes. One without pages is saved again during the freeze, so it
    /// must fit `remaining_save_bytes`. Only a `save` shows that a state has shrunk, so a refusal
    /// discards the size that `metadata` has from the last one.
    pub(super) fn save(
        size: usize,
        metadata: &mut Metadata,
        remaining_save_bytes: &mut usize,
        save_pages: impl FnOnce() -> Option<Vec<Bytes>>,
        save: impl FnOnce(&mut Vec<u8>),
    ) -> Result<Self, Refusal> {
        if let Some(pages) = save_pages() {
            return Ok(Self::Pages(PagedBase::new(pages)));
        }
        let Some(rest) = remaining_save_bytes.checked_sub(size) else {
            metadata.saved_state_size = 0;
            return Err(Refusal::StallBudget);
        };
        *remaining_save_bytes = rest;
        let mut bytes = Vec::with_capacity(size.min(MAX_STATE_SIZE));
        save(&mut bytes);
        Ok(Self::Bytes(PatchBase::new(bytes)))
    }
}

impl Copies {
    pub(super) fn reserve_memory(&mut self, id: u64, size: usize) {
        // The allocator would not write zeros.
        self.reserves.entry(id).or_default().push(vec![1; size]);
    }

    /// The transport's state, without the stream bytes that the connection's copy has.
    pub(super) fn encode_transport(
        &self,
        key: ConnectionKey,
        frozen: &Frozen,
    ) -> snapshot::Transport {
        match self.frozen_copies.get(&key) {
            Some((_, source)) => frozen.encode_after_copy(&source.streams),
            None => frozen.encode(),
        }
    }

    /// Encodes the next segment of the connection's streams, if it has one.
    pub(super) fn encode_segment(
        &mut self,
        key: ConnectionKey,
        frozen: &Frozen,
    ) -> Option<Vec<u8>> {
        let (_, source) = self.frozen_copies.get_mut(&key)?;
        Some(frozen.save_segment(&mut source.streams)?.encode_segment())
    }

    pub(super) fn restore_segment(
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
    pub(super) fn retain_copy(&mut self, key: ConnectionKey, frozen: &mut Frozen) {
        if let Some((_, source)) = self.frozen_copies.get_mut(&key) {
            source.retained = Some(frozen.take_streams());
        }
    }

    /// Completes the application's state of `key`, and returns the rest of what copy `id` has of it.
    pub(super) fn take_copy(
        &mut self,
        (id, key): (u64, ConnectionKey),
        application: Option<&mut snapshot::Application>,
        pool: &mut BufferPool,
    ) -> Result<StoredCopy, InvalidField> {
        let has_copy = self.stored.contains_key(&id)
            || self
                .frozen_copies
                .get(&key)
                .is_some_and(|frozen| frozen.0 == id);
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
    pub(super) fn get_stored(
        &mut self,
        id: u64,
        key: ConnectionKey,
        pool: &mut BufferPool,
    ) -> &mut StoredCopy {
        let copy = self.stored.entry(id).or_default().entry(key).or_default();
        if let Some((_, source)) = self
            .frozen_copies
            .get_mut(&key)
            .filter(|frozen| frozen.0 == id)
        {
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

    /// Saves the state of `key` for its freeze: with `save_pages` if its copy used that, and otherwise
    /// with `save`.
    pub(super) fn save_frozen_state(
        &mut self,
        key: ConnectionKey,
        save_pages: impl FnOnce() -> Option<Vec<Bytes>>,
        save: impl FnOnce(&mut Vec<u8>),
    ) -> SavedState {
        let mut bytes = Vec::new();
        if let Some((_, source)) = self.frozen_copies.get_mut(&key) {
            if matches!(source.base, Some(StateBase::Pages(_)))
                && let Some(pages) = save_pages()
            {
                return SavedState::Pages(pages);
            }
            bytes = std::mem::take(&mut source.state_buffer);
            bytes.clear();
        }
        bytes.reserve(TYPICAL_STATE_SIZE);
        save(&mut bytes);
        SavedState::Bytes(bytes)
    }

    /// Records the size of `state`, and returns whether the freeze of its connection or group can go
    /// on. It cannot once too many bytes are in large states that were neither copied nor predicted.
    pub(super) fn check_state_size(
        &mut self,
        metadata: &mut Metadata,
        state: &SavedState,
        estimate_size: impl FnOnce() -> usize,
    ) -> bool {
        let size = state.count_bytes();
        let is_expected = size < MIN_COPY_SIZE
            || match self.frozen_copies.get(&metadata.key) {
                Some((_, source)) => !matches!(source.base, None | Some(StateBase::Skipped)),
                None => size / 2 <= estimate_size().max(metadata.saved_state_size as usize),
            };
        metadata.saved_state_size = u32::try_from(size).unwrap_or(u32::MAX);
        if !is_expected {
            self.unexpected_bytes += size;
        }
        self.unexpected_bytes <= MAX_UNEXPECTED_BYTES
    }

    /// Puts `state` into `application`, as a patch if the copy of `key` has a base for it. Returns
    /// the ID of that copy.
    pub(super) fn encode_state(
        &mut self,
        key: ConnectionKey,
        state: SavedState,
        application: &mut snapshot::Application,
    ) -> Option<u64> {
        let (id, source) = self
            .frozen_copies
            .get_mut(&key)
            .map(|it| (it.0, &mut it.1))
            .unzip();
        let (base, buffer) = source.map(|it| (&it.base, &mut it.state_buffer)).unzip();
        (application.state_patch, application.state) = match (state, base.zip(buffer)) {
            (SavedState::Pages(pages), Some((Some(StateBase::Pages(base)), _))) => {
                base.compute_patch(&pages)
            }
            (SavedState::Bytes(bytes), Some((Some(StateBase::Bytes(base)), buffer))) => {
                // Freeing megabytes can wait until the handoff has ended.
                *buffer = bytes;
                base.compute_patch(buffer)
            }
            (SavedState::Pages(pages), _) => (Vec::new(), pages.concat()),
            (SavedState::Bytes(bytes), _) => (Vec::new(), bytes),
        };
        id
    }
}
