//! Where connections that are not on this worker were last known to be.

use std::time::Duration;

use quic_handoff_peer::Route;
use quic_handoff_types::{ConnectionKey, Instant, ServerId, ShardedMap, WorkerId};
use rustc_hash::{FxHashMap, FxHashSet};

/// The pause between the parts of a sweep.
const SWEEP_STEP_INTERVAL: Duration = Duration::from_millis(1);

/// The latest known owner of a connection.
#[derive(Clone, Copy)]
pub struct Redirect {
    /// The worker.
    pub owner: WorkerId,
    /// The epoch of the connection there.
    pub epoch: u64,
    /// The route by which the owner was last reached.
    pub route: Route,
}

/// Expiring redirects. For each key, the highest epoch wins.
pub(crate) struct Redirects {
    entries: ShardedMap<ConnectionKey, (Redirect, Instant)>,
    /// The epoch of each redirect that was forgotten as stale, and when it would have expired.
    stale_epochs: FxHashMap<ConnectionKey, (u64, Instant)>,
    /// Nodes that have drained or died. A late release must not add a redirect to one of them.
    departed_nodes: FxHashSet<ServerId>,
    lifetime: Duration,
    sweep_at: Instant,
}

impl Redirects {
    pub fn new(lifetime: Duration) -> Self {
        Self {
            entries: ShardedMap::default(),
            stale_epochs: FxHashMap::default(),
            departed_nodes: FxHashSet::default(),
            lifetime,
            sweep_at: Instant::NEVER,
        }
    }

    #[inline]
    pub fn get(&self, now: Instant, key: ConnectionKey) -> Option<Redirect> {
        let (redirect, expires_at) = self.entries.get(&key)?;
        (now < *expires_at).then_some(*redirect)
    }

    pub fn insert(&mut self, now: Instant, key: ConnectionKey, redirect: Redirect) {
        if self
            .get(now, key)
            .is_none_or(|known| known.epoch <= redirect.epoch)
            && !self.departed_nodes.contains(&redirect.owner.server_id)
        {
            self.entries.insert(key, (redirect, now + self.lifetime));
            self.sweep_at = self.sweep_at.min(now + self.lifetime);
        }
    }

    pub fn remove(&mut self, key: ConnectionKey) {
        self.entries.remove(&key);
    }

    /// Like [`Self::remove`], but [`Self::is_outdated`] still knows the redirect's epoch.
    pub fn forget_owner(&mut self, key: ConnectionKey) {
        if let Some((redirect, expires_at)) = self.entries.remove(&key) {
            self.stale_epochs.insert(key, (redirect.epoch, expires_at));
        }
    }

    /// Whether `epoch` precedes that of a forgotten redirect. Following it would lead back here.
    pub fn is_outdated(&self, now: Instant, key: ConnectionKey, epoch: u64) -> bool {
        (self.stale_epochs.get(&key))
            .is_some_and(|&(stale_epoch, expires_at)| now < expires_at && epoch < stale_epoch)
    }

    pub fn allow_owner(&mut self, server_id: ServerId) {
        self.departed_nodes.remove(&server_id);
    }

    /// Drops the redirects to `server_id`, and accepts none until [`Self::allow_owner`].
    pub fn remove_owner(&mut self, server_id: ServerId) {
        self.departed_nodes.insert(server_id);
        self.entries
            .retain(|_, (redirect, _)| redirect.owner.server_id != server_id);
    }

    pub fn count_entries(&self) -> usize {
        self.entries.len()
    }

    #[inline]
    pub fn next_timeout(&self) -> Instant {
        self.sweep_at
    }

    /// Frees the memory of some expired redirects.
    pub fn poll(&mut self, now: Instant) {
        if now < self.sweep_at {
            return;
        }
        if !(self.entries).retain_next_shard(|_, (_, expires_at)| now < *expires_at) {
            return self.sweep_at = now + SWEEP_STEP_INTERVAL;
        }
        self.stale_epochs
            .retain(|_, (_, expires_at)| now < *expires_at);
        self.stale_epochs.shrink_to_fit();
        self.sweep_at = if self.entries.is_empty() && self.stale_epochs.is_empty() {
            Instant::NEVER
        } else {
            now + self.lifetime / 4
        };
    }
}
