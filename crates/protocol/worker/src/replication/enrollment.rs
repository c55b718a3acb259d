//! The units that wait to enter the log.

use std::collections::{BTreeSet, VecDeque};

use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashSet;

use super::probation::Probations;

#[derive(Default)]
pub(crate) struct Enrollment {
    /// Whether new units are queued too, because the log commits nothing.
    pub(crate) is_paused: bool,
    /// Whether the queued units are protected already, and are written again only for another standby.
    pub(super) is_recopying: bool,
    queue: VecDeque<ConnectionKey>,
    /// The units that cannot be written again before their handoff ends.
    blocked_keys: FxHashSet<ConnectionKey>,
    /// The units on probation, each with the time of its next check.
    deferred: BTreeSet<(Instant, ConnectionKey)>,
    pub(crate) probations: Probations,
}

impl Enrollment {
    /// Queues `key`, which enters the log within the budget of a later entry.
    pub(crate) fn push_unit(&mut self, key: ConnectionKey) {
        if !self.defer_unit(key) {
            self.queue.push_back(key);
        }
    }

    /// Returns whether `key` is on probation, and then queues it for the earliest end of that.
    pub(super) fn defer_unit(&mut self, key: ConnectionKey) -> bool {
        let end = self.probations.get_earliest_end(key);
        self.deferred.extend(end.map(|end| (end, key)));
        end.is_some()
    }

    /// Queues `key`, whose probation goes on, for another check at `time`.
    pub(crate) fn postpone_unit(&mut self, key: ConnectionKey, time: Instant) {
        self.deferred.insert((time, key));
    }

    pub(super) fn pop_unit(&mut self, now: Instant) -> Option<ConnectionKey> {
        self.queue.pop_front().or_else(|| {
            self.deferred.first().filter(|first| first.0 <= now)?;
            self.deferred.pop_first().map(|(_, key)| key)
        })
    }

    /// When an entry with a budget can next enroll a unit.
    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        match self.queue.is_empty() {
            true => (self.deferred.first()).map_or(Instant::NEVER, |first| first.0),
            false => Instant::default(),
        }
    }

    /// Whether every queued unit that is not on probation has been written.
    pub(crate) fn is_complete(&self) -> bool {
        self.queue.is_empty() && self.blocked_keys.is_empty()
    }

    pub(crate) fn protects_all_units(&self) -> bool {
        self.deferred.is_empty() && (self.is_complete() || self.is_recopying && !self.is_paused)
    }

    pub(super) fn block_unit(&mut self, key: ConnectionKey) {
        self.blocked_keys.insert(key);
    }

    pub(super) fn unblock_unit(&mut self, key: ConnectionKey) {
        self.blocked_keys.remove(&key);
    }

    pub(super) fn clear(&mut self) {
        self.queue.clear();
        self.blocked_keys.clear();
        self.deferred.clear();
    }
}
