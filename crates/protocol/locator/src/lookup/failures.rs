//! The keys whose lookups have failed. They mostly belong to a dead node, whose clients keep sending
//! until they are reset or time out.

use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

/// How long failed keys are remembered after the latest failure.
const LIFETIME: Duration = Duration::from_secs(30);
const MAX_KEY_COUNT: usize = 16_384;
/// The time without a lookup after a key's second failure. It doubles after each further one.
const FIRST_BACKOFF: Duration = Duration::from_millis(500);
/// An owner that never left the member table is found again within this time.
const MAX_BACKOFF: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Failures {
    /// The backoff after each key's next failure, and when its current one ends.
    entries: FxHashMap<ConnectionKey, (Duration, Instant)>,
    expires_at: Instant,
}

impl Failures {
    pub(super) fn contains(&self, key: ConnectionKey) -> bool {
        self.entries.contains_key(&key)
    }

    /// The time before which no query for `key` should be sent, if that is after `now`.
    pub(super) fn get_backoff_end(&self, now: Instant, key: ConnectionKey) -> Option<Instant> {
        let &(_, ends_at) = self.entries.get(&key)?;
        (now < ends_at).then_some(ends_at)
    }

    pub(super) fn insert(&mut self, now: Instant, key: ConnectionKey) {
        let (backoff, ends_at) = self.entries.entry(key).or_default();
        *ends_at = now + *backoff;
        *backoff = (2 * *backoff).clamp(FIRST_BACKOFF, MAX_BACKOFF);
        self.expires_at = now + LIFETIME;
    }

    pub(super) fn remove(&mut self, key: ConnectionKey) {
        self.entries.remove(&key);
    }

    /// Ends every backoff, because a node that may own the keys has returned.
    pub(super) fn end_backoffs(&mut self) {
        (self.entries.values_mut()).for_each(|entry| *entry = Default::default());
    }

    pub(super) fn remove_expired(&mut self, now: Instant) {
        if now >= self.expires_at || self.entries.len() >= MAX_KEY_COUNT {
            self.entries = FxHashMap::default();
        }
    }
}
