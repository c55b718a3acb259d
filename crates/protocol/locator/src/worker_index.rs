//! Which workers of a node have connections that are not on their key's default worker.
//!
//! A lookup asks only the default worker, which passes the query on to the workers indexed here.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant, timing};

use crate::placement::select_worker;

/// How often a worker checks whether it still knows a key that it has indexed.
const CHECK_INTERVAL: Duration = timing::DIRECTORY_RENEWAL_INTERVAL;
/// The keys that one poll checks.
const MAX_CHECK_COUNT: usize = 256;

/// The index of one node. Clones share it.
#[derive(Clone, Debug, Default)]
pub struct WorkerIndex(Arc<Mutex<BTreeSet<(ConnectionKey, u8)>>>);

impl WorkerIndex {
    fn lock(&self) -> MutexGuard<'_, BTreeSet<(ConnectionKey, u8)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// One worker's entries in its node's index.
pub(crate) struct IndexEntries {
    pub index: WorkerIndex,
    worker_index: u8,
    worker_count: u8,
    /// The indexed keys, by the time of their next check.
    checks: VecDeque<(Instant, ConnectionKey)>,
}

impl IndexEntries {
    pub fn new(index: WorkerIndex, worker_index: u8, worker_count: u8) -> Self {
        Self {
            index,
            worker_index,
            worker_count,
            checks: VecDeque::new(),
        }
    }

    /// Whether the node's other workers see the entries. If not, each key must stay on its default worker.
    pub fn is_shared(&self) -> bool {
        Arc::strong_count(&self.index.0) >= self.worker_count.into()
    }

    /// Indexes a connection that has been prepared on this worker, unless this is its default worker.
    pub fn insert(&mut self, now: Instant, key: ConnectionKey) {
        if select_worker(key, self.worker_count) != self.worker_index
            && self.index.lock().insert((key, self.worker_index))
        {
            self.checks.push_back((now + CHECK_INTERVAL, key));
        }
    }

    /// Calls `visit` with each of `keys` and each other worker that has indexed it.
    pub fn visit_holders(
        &self,
        keys: impl IntoIterator<Item = ConnectionKey>,
        mut visit: impl FnMut(ConnectionKey, u8),
    ) {
        let entries = self.index.lock();
        for key in keys {
            let holders = entries.range((key, 0)..=(key, u8::MAX));
            for &(_, index) in holders.filter(|(_, index)| *index != self.worker_index) {
                visit(key, index);
            }
        }
    }

    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.checks.front().map_or(Instant::NEVER, |first| first.0)
    }

    /// Removes the due entries of which the worker has neither the connection nor a redirect.
    pub fn poll(&mut self, now: Instant, mut is_known: impl FnMut(ConnectionKey) -> bool) {
        for _ in 0..MAX_CHECK_COUNT {
            let Some((_, key)) = self.checks.pop_front_if(|first| first.0 <= now) else {
                return;
            };
            if is_known(key) {
                self.checks.push_back((now + CHECK_INTERVAL, key));
            } else {
                self.index.lock().remove(&(key, self.worker_index));
            }
        }
    }
}
