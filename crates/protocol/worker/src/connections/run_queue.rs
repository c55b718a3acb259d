//! The connections that may have events or output, in the order of their turns.

use std::collections::VecDeque;

use super::Slot;
use super::metadata::Metadata;
use super::table::ConnectionTable;

#[derive(Default)]
pub(crate) struct RunQueue {
    slots: VecDeque<Slot>,
    /// Whether the transmit window closed before every queued connection had its last turn.
    pub(crate) is_blocked: bool,
}

impl RunQueue {
    pub(super) fn len(&self) -> usize {
        self.slots.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().copied()
    }

    /// Queues the connection in `slot`, unless its `metadata` shows that it is queued.
    #[inline]
    pub(super) fn push(&mut self, slot: Slot, metadata: &mut Metadata) {
        if !std::mem::replace(&mut metadata.is_scheduled, true) {
            self.slots.push_back(slot);
        }
    }

    /// Removes the first slot, and returns it unless it has since been vacated.
    #[inline]
    pub(super) fn pop<State>(&mut self, table: &mut ConnectionTable<State>) -> Option<Slot> {
        let slot = self.slots.pop_front()?;
        table.get_mut(slot)?.metadata.is_scheduled = false;
        Some(slot)
    }
}
