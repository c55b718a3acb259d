//! A bounded memory of IDs, such as the destination IDs with which clients began their handshakes.

use std::collections::HashMap;
use std::hash::Hash;

use quic_handoff_types::ConnectionId;

/// Half a second of handshakes for a worker that does nothing else.
const IDS_PER_GENERATION: usize = 1_792;

/// A map that keeps at least the latest `MIN_LENGTH` entries.
pub(crate) struct RecentIds<Value, Id = ConnectionId, const MIN_LENGTH: usize = IDS_PER_GENERATION>
{
    /// The current generation and the previous one. Clients can choose the IDs, so the hash is keyed.
    generations: [HashMap<Id, Value>; 2],
}

impl<Value: Copy, const MIN_LENGTH: usize> RecentIds<Value, ConnectionId, MIN_LENGTH> {
    pub(crate) fn get(&self, id: &[u8]) -> Option<Value> {
        self.find_value(&ConnectionId::new(id)?)
    }
}

impl<Value: Copy, Id: Eq + Hash, const MIN_LENGTH: usize> RecentIds<Value, Id, MIN_LENGTH> {
    pub(crate) fn new() -> Self {
        Self {
            generations: Default::default(),
        }
    }

    pub(crate) fn find_value(&self, id: &Id) -> Option<Value> {
        (self.generations.iter()).find_map(|values| values.get(id).copied())
    }

    pub(crate) fn insert(&mut self, id: Id, value: Value) {
        if self.generations[0].len() == MIN_LENGTH {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(id, value);
    }
}
