//! Saves an application's state for a copy or a freeze, and keeps a large one out of the freeze
//! unless it was copied or expected.

use bytes::Bytes;
use quic_handoff_application::Application;
use quic_handoff_ownership::Refusal;
use quic_handoff_snapshot::{self as snapshot, MAX_STATE_SIZE, PagedBase, PatchBase};
use quic_handoff_types::{ConnectionKey, Instant};

use super::core::Core;
use super::groups::Groups;
use super::precopy::{Copies, CopySource, MIN_COPY_SIZE};
use super::table::{Metadata, Slot};
use super::transfer_state::Transfers;

const TYPICAL_STATE_SIZE: usize = 128;
/// A connection or a whole group is frozen with this many bytes of states that could have been copied.
const MAX_UNEXPECTED_BYTES: usize = 32 << 10;
/// One attempt measures further members of a group only up to this total.
const MAX_MEASURED_BYTES: usize = 64 << 20;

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
pub(super) enum StateBase {
    /// The state is too small for a copy.
    Skipped,
    Bytes(PatchBase),
    Pages(PagedBase),
}

impl StateBase {
    /// Saves a state of about `size` bytes. One without pages is saved again during the freeze, so it
    /// must fit `remaining_save_bytes`. Only a `save` shows that a state has shrunk, so a refusal
    /// discards the size that `metadata` has from the last one.
    fn save(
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
    /// Saves the state of `key` for its freeze: with `save_pages` if its copy used that, and otherwise
    /// with `save`.
    pub(super) fn save_frozen_state(
        &mut self,
        key: ConnectionKey,
        save_pages: impl FnOnce() -> Option<Vec<Bytes>>,
        save: impl FnOnce(&mut Vec<u8>),
    ) -> SavedState {
        let mut bytes = Vec::new();
        if let Some((_, source)) = self.sealed.get_mut(&key) {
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
            || match self.sealed.get(&metadata.key) {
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
            .sealed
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

impl<A: Application> Transfers<A> {
    /// Saves the state of the connection in `slot` for its freeze, unless its application delays
    /// that. A state that is far above its estimate would stall the batch, so the connection then
    /// runs on, and its next attempt has the true size.
    pub(crate) fn save_state(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        slot: Slot,
    ) -> Option<SavedState> {
        let key = core.table.get(slot)?.metadata.key;
        let (copies, mut saved_state) = (&mut self.copies, None);
        core.isolate_panic(now, slot, |core| {
            core.call_application(now, slot, |application, state, handle| {
                if !handle.transport.can_freeze()
                    || handle.metadata.must_end_here()
                    || !application.can_freeze(state)
                {
                    return;
                }
                let saved = copies.save_frozen_state(
                    key,
                    || application.save_pages(state),
                    |bytes| application.save(state, bytes),
                );
                let estimate_size = || application.estimate_state_size(state);
                if copies.check_state_size(handle.metadata, &saved, estimate_size) {
                    saved_state = Some(saved);
                } else {
                    application.activate(state, handle);
                }
            });
        });
        if saved_state.is_none() {
            core.schedule(slot);
        }
        saved_state
    }

    /// If unexpected sizes have ended the freeze of a group, records those of its other `members`,
    /// so that the next attempt copies them all.
    pub(crate) fn measure_states(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        members: &[ConnectionKey],
    ) {
        for &member in members {
            if (MAX_UNEXPECTED_BYTES + 1..MAX_MEASURED_BYTES)
                .contains(&self.copies.unexpected_bytes)
                && let Some(slot) = core.table.find_by_key(member)
            {
                self.save_state(core, now, slot);
            }
        }
    }
}

impl<A: Application> Groups<A> {
    /// Saves the state of the connection or group `key` for its copy. To the application this is a
    /// handoff that is aborted at once. If it delays that, a later pass tries again.
    pub(super) fn save_base(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        (key, source): (ConnectionKey, &mut CopySource),
        remaining_save_bytes: &mut usize,
    ) -> Result<(), Refusal> {
        let [_, size] = self.measure_copyable_parts(core, key);
        let mut result = None;
        if size < MIN_COPY_SIZE {
            result = Some(Ok(StateBase::Skipped));
        } else if let Some(slot) = core.table.find_by_key(key) {
            core.isolate_panic(now, slot, |core| {
                core.call_application(now, slot, |application, state, handle| {
                    if application.can_freeze(state) {
                        let base = StateBase::save(
                            size,
                            handle.metadata,
                            remaining_save_bytes,
                            || application.save_pages(state),
                            |bytes| application.save(state, bytes),
                        );
                        result = Some(base.inspect(|_| application.activate(state, handle)));
                    }
                });
            });
            core.schedule(slot);
        } else {
            self.call_group(core, now, key, |group, members| {
                if group.can_freeze() {
                    let (save_pages, save) = (|| group.save_pages(), |it: &mut _| group.save(it));
                    let metadata = members.get_metadata();
                    let base =
                        StateBase::save(size, metadata, remaining_save_bytes, save_pages, save);
                    result = Some(base.inspect(|_| group.activate(members)));
                }
            });
        }
        source.base = result.transpose()?;
        if let Some(StateBase::Bytes(base)) = &source.base {
            (source.state_buffer).reserve(base.bytes.len() + base.bytes.len() / 8);
        }
        Ok(())
    }
}
