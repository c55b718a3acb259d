//! Saves an application's state for a copy or a freeze, and keeps a large one out of the freeze
//! unless it was copied or expected.

use quic_handoff_application::Application;
use quic_handoff_handoff::Refusal;
use quic_handoff_types::{ConnectionKey, Instant};

use super::Transfers;
use super::copies::{CopySource, MAX_UNEXPECTED_BYTES, MIN_COPY_SIZE, SavedState, StateBase};
use super::copy_size::measure_copyable_parts;
use crate::connections::{Core, Slot};
use crate::groups::Groups;

/// One attempt measures further members of a group only up to this total.
const MAX_MEASURED_BYTES: usize = 64 << 20;

impl<A: Application> Transfers<A> {
    /// Saves the state of the connection in `slot` for its freeze, unless its application delays
    /// that. A state that is far above its estimate would stall the batch, so the connection then
    /// runs on, and its next attempt has the true size.
    pub(super) fn save_state(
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
                    || handle.metadata.is_pinned_by_close()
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
    pub(super) fn measure_states(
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

/// Saves the state of the connection or group `key` for its copy. To the application this is a
/// handoff that is aborted at once. If it delays that, a later pass tries again.
pub(super) fn save_base<A: Application>(
    groups: &mut Groups<A>,
    core: &mut Core<A>,
    now: Instant,
    (key, source): (ConnectionKey, &mut CopySource),
    remaining_save_bytes: &mut usize,
) -> Result<(), Refusal> {
    let [_, size] = measure_copyable_parts(groups, core, key);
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
        groups.call_group(core, now, key, |group, members| {
            if group.can_freeze() {
                let (save_pages, save) = (|| group.save_pages(), |it: &mut _| group.save(it));
                let metadata = members.get_metadata();
                let base = StateBase::save(size, metadata, remaining_save_bytes, save_pages, save);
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
