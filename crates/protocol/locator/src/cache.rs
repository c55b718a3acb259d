//! What a worker knows about owners without a lookup.

use quic_handoff_types::{ConnectionKey, Instant};

use crate::redirect::{Redirect, Redirects};
use crate::worker_index::IndexEntries;

/// The part of the locator that handoffs update.
pub struct OwnerCache {
    pub(crate) redirects: Redirects,
    pub(crate) index: IndexEntries,
}

impl OwnerCache {
    /// Where the connection `key` was last known to be.
    #[inline]
    pub fn get_redirect(&self, now: Instant, key: ConnectionKey) -> Option<Redirect> {
        self.redirects.get(now, key)
    }

    /// Records `redirect`, unless a higher epoch of `key` is known or its node has left.
    pub fn insert_redirect(&mut self, now: Instant, key: ConnectionKey, redirect: Redirect) {
        self.redirects.insert(now, key, redirect);
    }

    /// Drops the redirect of a connection that runs on this worker again.
    pub fn remove_redirect(&mut self, key: ConnectionKey) {
        self.redirects.remove(key);
    }

    /// Lets the default worker of `key` pass lookups on to this worker, which has prepared it.
    pub fn index_connection(&mut self, now: Instant, key: ConnectionKey) {
        self.index.insert(now, key);
    }

    /// Whether the node's other workers see that index. If not, each key must stay on its default worker.
    pub fn is_index_shared(&self) -> bool {
        self.index.is_shared()
    }
}
