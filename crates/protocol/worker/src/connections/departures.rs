//! The connections that have left a worker, by target. An idle client keeps this worker's IDs, so after the
//! target's crash only this worker can tell that its connection has ended.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_routing::{DeathTable, Incarnation};
use quic_handoff_types::{ConnectionKey, Instant, timing};

type KeysByTarget = BTreeMap<Incarnation, Vec<ConnectionKey>>;

pub(crate) struct Departures {
    /// The previous and the current period, each in the order of departure.
    periods: [KeysByTarget; 2],
    period_length: Duration,
    period_end: Instant,
    /// The sorted keys of each target whose crash has a query result.
    crashed_targets: KeysByTarget,
}

impl Departures {
    /// A key stays for at least `max_client_silence`, after which its client has timed out.
    pub(super) fn new(max_client_silence: Duration) -> Self {
        Self {
            periods: Default::default(),
            period_length: max_client_silence.max(timing::HANDOFF_RECORD_LIFETIME),
            period_end: Instant::default(),
            crashed_targets: BTreeMap::new(),
        }
    }

    /// Records that only `target` can have continued the connection `key`.
    pub(crate) fn record_departure(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        target: Incarnation,
    ) {
        if now >= self.period_end {
            self.periods = [std::mem::take(&mut self.periods[1]), BTreeMap::new()];
            self.period_end = now + self.period_length;
        }
        self.periods[1].entry(target).or_default().push(key);
    }

    /// The connections that have left for `target`, the latest first.
    pub(crate) fn iter_keys(&self, target: Incarnation) -> impl Iterator<Item = ConnectionKey> {
        let lists = self.periods.iter().filter_map(move |it| it.get(&target));
        lists.flatten().rev().copied()
    }

    /// Indexes the keys of the targets that have crashed according to `deaths`.
    pub(crate) fn index_crashed_targets(&mut self, deaths: &DeathTable) {
        (self.crashed_targets).retain(|&target, _| deaths.has_query_result(target));
        for target in deaths.iter_crashes() {
            if !self.crashed_targets.contains_key(&target) {
                let mut keys = Vec::from_iter(self.iter_keys(target));
                keys.sort_unstable();
                self.crashed_targets.insert(target, keys);
            }
        }
    }

    /// Whether the connection `key` has left for the crashed process `target`.
    pub(crate) fn has_left_for(&self, key: ConnectionKey, target: Incarnation) -> bool {
        (self.crashed_targets.get(&target)).is_some_and(|keys| keys.binary_search(&key).is_ok())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_stays_for_between_one_and_two_periods_of_departures() {
        let (mut departures, target) = (Departures::new(Duration::from_secs(100)), Incarnation(1));
        for second in 0..1_000 {
            let now = Instant::default() + Duration::from_secs(second);
            departures.record_departure(now, ConnectionKey::from_bits(second), target);
            let keys = Vec::from_iter(departures.iter_keys(target).map(|it| it.to_bits()));
            assert!(keys.len() > second.min(100) as usize && keys.len() <= 200);
            assert!(keys.iter().zip((0..=second).rev()).all(|it| *it.0 == it.1));
        }
    }
}
