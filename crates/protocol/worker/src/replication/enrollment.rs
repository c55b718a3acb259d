//! The units that wait to enter the log, and the limits on repeated takeovers.
//!
//! Input that crashes an owner was not acknowledged, so its client sends it to the successor. A unit
//! that was taken over therefore stays unprotected for a probation, in which such input ends it.
//! A member shares its group's protection. A standby promotes whatever was enrolled.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::{FxHashMap, FxHashSet};

/// A client repeats its unacknowledged input within about three round trips of a takeover.
const PROBATION: Duration = Duration::from_millis(500);
/// After two takeovers, the probation lasts until this long after the first.
const TAKEOVER_WINDOW: Duration = Duration::from_secs(60);

/// A unit's ages at its two latest takeovers, the latest first.
#[derive(Clone, Copy, Default)]
pub(crate) struct TakeoverAges(pub(crate) [Option<Duration>; 2]);

impl TakeoverAges {
    /// The earliest age at which the unit may be taken over again.
    fn get_min_age(self) -> Duration {
        self.0[1].map_or(Duration::ZERO, |age| age.saturating_add(TAKEOVER_WINDOW))
    }
}

struct Takeover {
    ages: TakeoverAges,
    probation_end: Instant,
}

#[derive(Default)]
pub(crate) struct Enrollment {
    /// Whether new units are queued too, because the log commits nothing.
    pub(crate) is_paused: bool,
    queue: VecDeque<ConnectionKey>,
    /// The units that cannot be written again before their handoff ends.
    blocked_keys: FxHashSet<ConnectionKey>,
    /// The units that enter `queue` at the end of their probation.
    probations: BTreeSet<(Instant, ConnectionKey)>,
    /// The takeovers by this worker within [`TAKEOVER_WINDOW`], and when each expires.
    takeovers: FxHashMap<ConnectionKey, Takeover>,
    expirations: VecDeque<(Instant, ConnectionKey)>,
}

impl Enrollment {
    /// Queues `key`, which enters the log within the budget of a later entry.
    pub(crate) fn push_unit(&mut self, now: Instant, key: ConnectionKey) {
        if !self.defer_unit(now, key) {
            self.queue.push_back(key);
        }
    }

    /// Returns whether `key` is on probation, and then queues it for the end of that.
    pub(super) fn defer_unit(&mut self, now: Instant, key: ConnectionKey) -> bool {
        let end = self.takeovers.get(&key).map(|it| it.probation_end);
        let end = end.filter(|&end| now < end);
        self.probations.extend(end.map(|end| (end, key)));
        end.is_some()
    }

    pub(super) fn pop_unit(&mut self, now: Instant) -> Option<ConnectionKey> {
        self.queue.pop_front().or_else(|| {
            self.probations.first().filter(|first| first.0 <= now)?;
            self.probations.pop_first().map(|(_, key)| key)
        })
    }

    /// When an entry with a budget can next enroll a unit.
    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        match self.queue.is_empty() {
            true => (self.probations.first()).map_or(Instant::NEVER, |first| first.0),
            false => Instant::default(),
        }
    }

    /// Whether every queued unit that is not on probation has been written.
    pub(crate) fn is_complete(&self) -> bool {
        self.queue.is_empty() && self.blocked_keys.is_empty()
    }

    pub(super) fn block_unit(&mut self, key: ConnectionKey) {
        self.blocked_keys.insert(key);
    }

    pub(super) fn unblock_unit(&mut self, key: ConnectionKey) {
        self.blocked_keys.remove(&key);
    }

    #[inline]
    pub(super) fn forget_takeovers(&mut self, key: ConnectionKey) {
        if !self.takeovers.is_empty() {
            self.takeovers.remove(&key);
        }
    }

    pub(super) fn clear(&mut self) {
        self.queue.clear();
        self.blocked_keys.clear();
        self.probations.clear();
    }

    /// Starts the probation of `key`, which this worker takes over at `age`.
    pub(crate) fn record_takeover(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        age: Duration,
        previous: TakeoverAges,
    ) {
        while let Some((_, key)) = self.expirations.pop_front_if(|first| first.0 <= now) {
            if (self.takeovers.get(&key))
                .is_some_and(|it| it.probation_end + TAKEOVER_WINDOW <= now)
            {
                self.takeovers.remove(&key);
            }
        }
        let ages = TakeoverAges([Some(age), previous.0[0]]);
        let probation_end = now + PROBATION.max(ages.get_min_age().saturating_sub(age));
        let takeover = Takeover {
            ages,
            probation_end,
        };
        self.takeovers.insert(key, takeover);
        (self.expirations).push_back((now + 2 * TAKEOVER_WINDOW, key));
    }

    pub(crate) fn get_takeover_ages(&self, key: ConnectionKey) -> TakeoverAges {
        (self.takeovers.get(&key)).map_or_else(TakeoverAges::default, |it| it.ages)
    }
}
