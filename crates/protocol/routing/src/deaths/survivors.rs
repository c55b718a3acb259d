//! The connections that have outlived a dead process.

use quic_handoff_types::ConnectionKey;

use super::KeyFilter;

/// The most keys in [`SurvivorSet::committed_keys`], so that they fit in a record with a full filter.
pub const MAX_COMMITTED_KEYS: usize = 1024;

/// What processes know about the connections of a dead one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SurvivorSet {
    /// The connections that it once owned, and that they hold in any state.
    pub held_keys: KeyFilter,
    /// Connections that they committed to it, whose clients may still use earlier IDs. Sorted.
    pub committed_keys: Vec<ConnectionKey>,
}

impl SurvivorSet {
    /// Adds `other`.
    pub fn merge(&mut self, other: &Self) {
        self.held_keys.merge(&other.held_keys);
        self.committed_keys.extend(&other.committed_keys);
        self.committed_keys.sort();
        self.committed_keys.dedup();
        self.committed_keys.truncate(MAX_COMMITTED_KEYS);
    }
}

/// One process's answer in one round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct SurvivorReport {
    /// How often a connection that the dead process once owned has arrived at the reporter.
    pub version: u64,
    /// What the process knows.
    pub survivors: SurvivorSet,
}
