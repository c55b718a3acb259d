//! Makes connections take turns with their probes while the [`RecoveryBudget`] is empty.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::recovery_budget::{Recovery, RecoveryBudget};

/// A connection's index in its worker's table.
type Slot = u32;

const CLASSES: [Recovery; 2] = [Recovery::FirstProbe, Recovery::LaterProbe];

#[derive(Default)]
pub(crate) struct ProbeQueue {
    /// The waiting connections of each of [`CLASSES`].
    queues: [VecDeque<Slot>; 2],
    /// Whether each of those, and each that has left its queue and not sent yet, has its token.
    has_token: FxHashMap<Slot, bool>,
}

impl ProbeQueue {
    /// Whether the connection in `slot` may send a probe after `pto_count` timeouts in a row. If not,
    /// [`Self::pop_admitted`] returns it later.
    pub(crate) fn admit_probe(
        &mut self,
        slot: Slot,
        pto_count: u8,
        budget: &mut RecoveryBudget,
    ) -> bool {
        let index = usize::from(pto_count > 1);
        match self.has_token.get(&slot) {
            Some(true) => self.has_token.remove(&slot).is_some(),
            Some(false) => false,
            None if self.queues[index].is_empty() && budget.has_token(CLASSES[index]) => {
                budget.charge(CLASSES[index], 1);
                true
            }
            None => {
                budget.denied_count += 1;
                self.has_token.insert(slot, false);
                self.queues[index].push_back(slot);
                false
            }
        }
    }

    #[inline]
    pub(crate) fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    /// The next connection that gets a token. It skips those for which `needs_probe` is false.
    #[inline]
    pub(crate) fn pop_admitted(
        &mut self,
        budget: &mut RecoveryBudget,
        mut needs_probe: impl FnMut(Slot) -> bool,
    ) -> Option<Slot> {
        for (queue, class) in self.queues.iter_mut().zip(CLASSES) {
            while let Some(slot) = queue.pop_front_if(|_| budget.has_token(class)) {
                if needs_probe(slot) {
                    budget.charge(class, 1);
                    self.has_token.insert(slot, true);
                    return Some(slot);
                }
                self.has_token.remove(&slot);
            }
        }
        None
    }
}
