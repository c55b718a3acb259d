//! Moves connections off a worker with too much load, to the worker of its node that has most room.
//!
//! A hash places connections, so a few busy ones can saturate one worker while another idles. A worker
//! gives connections away above 90% of its core and takes them below 85%, so none goes back and forth.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::RESERVE_CORES;
use quic_handoff_types::{ConnectionKey, Instant, timing};

use super::Worker;
use crate::output::Output;

/// The time after which the loads show a round's moves.
const ROUND_INTERVAL: Duration = timing::LOAD_WINDOW.saturating_add(timing::LOAD_SAMPLE_INTERVAL);
/// A connection's cost is known once it has run on its worker for this long.
const MIN_MEASURED_TIME: Duration = timing::LOAD_WINDOW;
/// A worker with less of a core to spare gets nothing.
const MIN_SPARE_CORES: f64 = 0.1;
/// What a saturated worker uses beyond the load at which one has nothing to spare.
const EXCESS_CORES: f64 = 0.15;
/// The most connections that a round considers, which are the most expensive ones.
const MAX_ROUND_COUNT: usize = 512;

impl<A: Application> Worker<A> {
    #[inline]
    pub(super) fn relieve_worker(&mut self, now: Instant, output: &mut impl Output) {
        let handoff = &self.protocols.handoff;
        if handoff.capacity().needs_relief()
            && now >= self.next_relief_at
            && self.admission.is_accepting
            && !handoff.is_moving_connections()
            && !self.pairs.replicator.is_taking_over()
        {
            self.next_relief_at = now + self.start_relief_round(now, output);
        }
    }

    /// Returns the time until the next round.
    #[cold]
    fn start_relief_round(&mut self, now: Instant, output: &mut impl Output) -> Duration {
        let Some((index, spare_cores)) = self.find_relief_target() else {
            return timing::LOAD_SAMPLE_INTERVAL;
        };
        // Its target may then need relief too, but is not overloaded, so the connection stays there.
        let is_overloaded = self.protocols.handoff.capacity().is_overloaded();
        let max_cores = spare_cores + RESERVE_CORES * f64::from(u8::from(is_overloaded));
        let mut candidates = self.list_relief_candidates(now, max_cores);
        candidates.retain(|&(key, _)| self.is_cheap_to_move(now, key, output));
        let keys = select_connections(&candidates, spare_cores, max_cores);
        self.move_to_worker(now, index, &keys);
        // A round that has visited every connection in vain is repeated less often.
        ROUND_INTERVAL * (1 + u32::from(keys.is_empty()))
    }

    /// The index of the other worker with most to spare, and that share of a core.
    fn find_relief_target(&self) -> Option<(usize, f64)> {
        let spares = self.protocols.handoff.capacity().list_worker_spares();
        let (index, spare) = (spares.into_iter().enumerate())
            .filter(|&(index, _)| index != usize::from(self.core.id.index))
            .max_by_key(|&(_, spare)| spare)?;
        let spare_cores = f64::from(spare) / f64::from(u8::MAX);
        (spare_cores >= MIN_SPARE_CORES).then_some((index, spare_cores))
    }

    /// The most expensive connections of up to `max_cores` that may move, in descending order of cost.
    fn list_relief_candidates(&self, now: Instant, max_cores: f64) -> Vec<(ConnectionKey, f64)> {
        let (mut candidates, may_move) = (Vec::new(), self.build_move_filter(now));
        let mut min_cores = 0.0;
        let keep_most_expensive = |candidates: &mut Vec<(ConnectionKey, f64)>| {
            candidates.sort_unstable_by(|left, right| right.1.total_cmp(&left.1));
            candidates.truncate(MAX_ROUND_COUNT);
        };
        for (_, entry) in self.core.table.iter() {
            let metadata = &entry.metadata;
            let usage = self.core.meter.compute_usage(now, metadata.account);
            if usage.cores > min_cores
                && usage.cores <= max_cores
                && now >= metadata.cooldown_end + MIN_MEASURED_TIME
                && may_move(entry)
            {
                candidates.push((metadata.key, usage.cores));
            }
            if candidates.len() == 2 * MAX_ROUND_COUNT {
                keep_most_expensive(&mut candidates);
                min_cores = candidates[MAX_ROUND_COUNT - 1].1;
            }
        }
        keep_most_expensive(&mut candidates);
        candidates
    }
}

/// Those of `candidates` that fit `spare_cores`, and bring the two workers' loads closer. The first
/// may have up to `max_cores`, and then moves alone.
fn select_connections(
    candidates: &[(ConnectionKey, f64)],
    spare_cores: f64,
    max_cores: f64,
) -> Vec<ConnectionKey> {
    let (mut keys, mut total_cores) = (Vec::new(), 0.0);
    for &(key, cores) in candidates {
        let difference = spare_cores + EXCESS_CORES - 2.0 * total_cores;
        let is_hot = keys.is_empty() && (RESERVE_CORES..=max_cores).contains(&cores);
        if (total_cores + cores <= spare_cores || is_hot) && cores < difference {
            keys.push(key);
            total_cores += cores;
        }
    }
    keys
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_selected(costs: &[f64], spare_cores: f64) -> usize {
        let key = ConnectionKey::from_bits(1);
        let candidates: Vec<_> = costs.iter().map(|&cores| (key, cores)).collect();
        select_connections(&candidates, spare_cores, spare_cores).len()
    }

    #[test]
    fn hot_connection_that_needs_the_reserve_moves_alone() {
        let keys = [1, 2, 3].map(ConnectionKey::from_bits);
        let candidates = [(keys[0], 0.3), (keys[1], 0.3), (keys[2], 0.01)];
        assert_eq!(select_connections(&candidates, 0.25, 0.35), [keys[0]]);
    }

    #[test]
    fn round_evens_out_the_loads_within_the_spare_of_its_target() {
        assert_eq!(count_selected(&[0.3, 0.3, 0.3, 0.01], 0.45), 1);
        assert_eq!(count_selected(&[0.3, 0.3, 0.3], 0.2), 0);
        assert_eq!(count_selected(&[0.01; 100], 0.845), 50);
        assert_eq!(count_selected(&[0.01; 100], 0.105), 10);
    }
}
