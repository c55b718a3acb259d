//! Keeps input that crashes an owner from crashing each of its successors.
//!
//! That input was not acknowledged, so its client retransmits it to the successor. A unit that was taken
//! over therefore stays unprotected until its clients have done so, and such input ends it there.
//! A member shares its group's protection. A standby promotes whatever was enrolled.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant, timing};
use rustc_hash::FxHashMap;

/// Overdue timers, and the datagrams that a client sends all the time, take effect within this time.
const MIN_PROBATION: Duration = Duration::from_millis(500);
/// A crash that the probation misses, such as that of a later timer, repeats at a steady rate. So a unit
/// has a token bucket of takeovers, which gains one in this time and holds [`MAX_TAKEOVER_BURST`].
const TAKEOVER_INTERVAL: Duration = Duration::from_secs(10);
const MAX_TAKEOVER_BURST: u32 = 6;
const BUCKET_DURATION: Duration = TAKEOVER_INTERVAL.saturating_mul(MAX_TAKEOVER_BURST);

/// What a replica has of its unit's earlier takeovers.
#[derive(Clone, Copy, Default)]
pub(crate) struct TakeoverHistory {
    /// The unit's age at which its token bucket is full again.
    pub(crate) refill_age: Duration,
    /// Whether the client has yet to retransmit its input after the latest takeover.
    pub(crate) has_pending_input: bool,
}

struct Probation {
    history: TakeoverHistory,
    started_at: Instant,
    /// `None` once it has ended.
    earliest_end: Option<Instant>,
    /// A silent client ends one probation without its retransmissions, but not two in a row.
    awaits_client: bool,
}

/// The recent takeovers by this worker.
#[derive(Default)]
pub(crate) struct Probations {
    records: FxHashMap<ConnectionKey, Probation>,
    /// Their start times, in order.
    starts: VecDeque<(Instant, ConnectionKey)>,
}

impl Probations {
    /// Starts the probation of `key`, which this worker takes over at `age`.
    pub(crate) fn record_takeover(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        age: Duration,
        previous: TakeoverHistory,
    ) {
        let is_expired = |start: Instant| start + 2 * BUCKET_DURATION <= now;
        while let Some((_, key)) = self.starts.pop_front_if(|first| is_expired(first.0)) {
            if (self.records.get(&key)).is_some_and(|it| is_expired(it.started_at)) {
                self.records.remove(&key);
            }
        }
        let refill_age = (previous.refill_age.max(age)).saturating_add(TAKEOVER_INTERVAL);
        let token_delay = (refill_age - age).saturating_sub(BUCKET_DURATION);
        let probation = Probation {
            history: TakeoverHistory {
                refill_age,
                has_pending_input: true,
            },
            started_at: now,
            earliest_end: Some(now + token_delay.clamp(MIN_PROBATION, BUCKET_DURATION)),
            awaits_client: previous.has_pending_input,
        };
        self.records.insert(key, probation);
        self.starts.push_back((now, key));
    }

    /// Returns `None` unless `key` is on probation.
    #[inline]
    pub(crate) fn get_earliest_end(&self, key: ConnectionKey) -> Option<Instant> {
        (!self.records.is_empty()).then(|| self.records.get(&key)?.earliest_end)?
    }

    /// When to check the connection `key` again, unless its probation may end now. Its client has repeated
    /// its input at `retransmission_end`, which is unknown until it answers, normally within `answer_delay`.
    pub(crate) fn check_connection(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        retransmission_end: Option<Instant>,
        answer_delay: Duration,
    ) -> Option<Instant> {
        let probation = self.records.get_mut(&key)?;
        probation.earliest_end?;
        let end = retransmission_end.unwrap_or(match probation.awaits_client {
            true => Instant::NEVER,
            false => probation.started_at + answer_delay,
        });
        probation.history.has_pending_input = retransmission_end.is_none_or(|end| now < end);
        (now < end).then(|| end.min(now + timing::HEARTBEAT_INTERVAL))
    }

    #[inline]
    pub(super) fn end_probation(&mut self, key: ConnectionKey) {
        if !self.records.is_empty()
            && let Some(probation) = self.records.get_mut(&key)
        {
            probation.earliest_end = None;
        }
    }

    #[inline]
    pub(super) fn remove_unit(&mut self, key: ConnectionKey) {
        if !self.records.is_empty() {
            self.records.remove(&key);
        }
    }

    /// The history of the connection `key`, whose client may have repeated its input since the probation.
    pub(crate) fn update_history(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        retransmission_end: Option<Instant>,
    ) -> TakeoverHistory {
        if let Some(probation) = self.records.get_mut(&key) {
            probation.history.has_pending_input &= retransmission_end.is_none_or(|end| now < end);
        }
        self.get_history(key)
    }

    pub(crate) fn get_history(&self, key: ConnectionKey) -> TakeoverHistory {
        (self.records.get(&key)).map_or_else(TakeoverHistory::default, |it| it.history)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: ConnectionKey = ConnectionKey::from_bits(1);

    /// The length of each probation of a unit that is taken over at `interval`.
    fn list_probations(interval: Duration, count: u32) -> Vec<Duration> {
        let mut probations = Probations::default();
        let take_over = |index| {
            let (now, previous) = (
                Instant::default() + index * interval,
                probations.get_history(KEY),
            );
            probations.record_takeover(now, KEY, index * interval, previous);
            probations.get_earliest_end(KEY).unwrap() - now
        };
        (0..count).map(take_over).collect()
    }

    #[test]
    fn only_a_sustained_series_of_takeovers_lengthens_the_probation() {
        assert_eq!(
            list_probations(TAKEOVER_INTERVAL, 100),
            [MIN_PROBATION; 100]
        );
        let probations = list_probations(Duration::from_secs(1), 7);
        assert_eq!(probations[..6], [MIN_PROBATION; 6]);
        assert_eq!(probations[6], Duration::from_secs(4));
    }

    #[test]
    fn silent_client_ends_one_probation_but_not_the_next() {
        let (mut probations, now) = (Probations::default(), Instant::default());
        for is_extended in [false, true, true] {
            probations.record_takeover(now, KEY, Duration::ZERO, probations.get_history(KEY));
            let next_check = probations.check_connection(now, KEY, None, Duration::ZERO);
            assert_eq!(next_check.is_some(), is_extended);
        }
        let end = now + Duration::from_millis(1);
        let mut check_at = |now| probations.check_connection(now, KEY, Some(end), Duration::ZERO);
        assert_eq!([check_at(now), check_at(end)], [Some(end), None]);
        assert!(!probations.get_history(KEY).has_pending_input);
    }
}
