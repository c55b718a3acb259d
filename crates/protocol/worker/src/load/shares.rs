//! The loads of one node's workers, and the moves between them that those call for.

use quic_handoff_handoff::{LoadSample, SAMPLE_INTERVAL};
use quic_handoff_types::Instant;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// A node whose connections together use fewer cores than this moves nothing.
const MIN_NODE_CORES: f64 = 0.15;
/// At least one worker in this many stays active, which bounds the effect of a sudden load.
const MAX_CONCENTRATION: usize = 8;
/// Enough workers are active to keep their mean load below this share of a core,
const TARGET_CORES: f64 = 0.45;
/// and their mean connection count below this, which bounds the time to spread a sudden load.
const TARGET_CONNECTION_COUNT: usize = 2_000;
/// An active worker with a higher load gives connections away,
const MAX_CORES: f64 = 0.65;
/// if another has at least this much less.
const MIN_DIFFERENCE_CORES: f64 = 0.2;
/// A worker that uses more of a core than this for some milliseconds is saturated.
pub(crate) const SATURATED_CORES: f64 = 0.95;
/// After a saturated worker has spread connections, none is concentrated for this long.
const SPREAD_HOLD_TIME: Duration = SMOOTHING_TIME.saturating_mul(2);
/// A saturated worker sends one batch to each of this many others at a time.
const SPREAD_TARGET_COUNT: usize = 8;
/// The time constant of a worker's load.
const SMOOTHING_TIME: Duration = SAMPLE_INTERVAL.saturating_mul(4);
/// The most connections in one move, which any idle target grants at once.
const BATCH_SIZE: usize = 16;
/// The same for a worker above [`MAX_CORES`].
const RELIEF_BATCH_SIZE: usize = 4 * BATCH_SIZE;

/// What one worker carries, with the moves that were planned since its latest sample.
#[derive(Clone, Copy, Debug, Default)]
struct WorkerShare {
    cores: f64,
    connection_count: usize,
    /// Until when the worker keeps all the others active.
    hold_end: Instant,
}

/// The shares of one node's workers. Clones refer to the same.
#[derive(Clone, Default)]
pub(crate) struct ShareTable(Arc<Mutex<Vec<WorkerShare>>>);

/// The target and the limits of one move.
#[derive(Clone, Copy)]
pub(crate) struct Move {
    pub(crate) target_index: usize,
    pub(crate) max_cores: f64,
    pub(crate) max_count: usize,
    /// Whether the source is too busy.
    pub(crate) is_relief: bool,
}

impl ShareTable {
    pub fn set_worker_count(&self, worker_count: u8) {
        self.lock()
            .resize(worker_count.into(), WorkerShare::default());
    }

    fn lock(&self) -> MutexGuard<'_, Vec<WorkerShare>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Whether the last worker has under a quarter of the first one's connections.
    pub fn is_concentrated(&self) -> bool {
        let shares = self.lock();
        shares[shares.len() - 1].connection_count < shares[0].connection_count / 4
    }

    pub fn count_connections(&self) -> usize {
        self.lock().iter().map(|share| share.connection_count).sum()
    }

    pub fn record_sample(&self, index: usize, sample: &LoadSample) {
        let share = &mut self.lock()[index];
        let weight = sample.duration.div_duration_f64(SMOOTHING_TIME).min(1.0);
        let cores = sample.cpu_time.div_duration_f64(sample.duration);
        share.cores += weight * (cores - share.cores);
        share.connection_count = sample.connection_count;
    }

    /// Moves from the saturated worker `index` to the first ones with few connections. They go by
    /// count, because the loads are not measured yet, and end when it has no more than the mean.
    pub fn plan_spread(&self, now: Instant, index: usize) -> Vec<Move> {
        let total_count = self.count_connections();
        let mut shares = self.lock();
        let mean_count = total_count.div_ceil(shares.len());
        let surplus = shares[index].connection_count.saturating_sub(mean_count);
        let has_room =
            |share: WorkerShare| share.connection_count < mean_count && share.cores < MAX_CORES;
        let targets: Vec<_> = (0..shares.len())
            .filter(|&target_index| has_room(shares[target_index]))
            .take(SPREAD_TARGET_COUNT.min(surplus))
            .collect();
        if !targets.is_empty() {
            shares[index].hold_end = now + SPREAD_HOLD_TIME;
        }
        let to_move = |&target_index| Move {
            target_index,
            max_cores: f64::INFINITY,
            max_count: BATCH_SIZE.min(surplus / targets.len()),
            is_relief: true,
        };
        targets.iter().map(to_move).collect()
    }

    /// The move that the samples call for from worker `index`. It takes no worker beyond
    /// `max_connection_count`.
    pub fn plan_move(
        &self,
        now: Instant,
        index: usize,
        max_connection_count: usize,
    ) -> Option<Move> {
        let shares = self.lock();
        let active_count = match shares.iter().any(|share| now < share.hold_end) {
            true => shares.len(),
            false => count_active_workers(&shares, max_connection_count),
        };
        let is_relief = shares[index].cores > MAX_CORES;
        let connection_limit = match is_relief {
            true => max_connection_count,
            false => max_connection_count.min(TARGET_CONNECTION_COUNT * 5 / 4),
        };
        let (target_index, target) = (shares[..active_count].iter().enumerate())
            .filter(|(_, share)| share.connection_count < connection_limit)
            .min_by(|left, right| left.1.cores.total_cmp(&right.1.cores))?;
        let difference = shares[index].cores - target.cores;
        let (max_cores, batch_size) = if is_relief && difference >= MIN_DIFFERENCE_CORES {
            // Slightly over half, so that one of two equal connections fits.
            (0.55 * difference, RELIEF_BATCH_SIZE)
        } else if index >= active_count && shares[index].connection_count > 0 {
            (TARGET_CORES.midpoint(MAX_CORES) - target.cores, BATCH_SIZE)
        } else {
            return None;
        };
        Some(Move {
            target_index,
            max_cores,
            max_count: batch_size.min(connection_limit - target.connection_count),
            is_relief,
        })
    }

    /// Counts a move at once, so that other workers choose other targets. Samples correct the
    /// estimate, also if the move fails.
    pub fn record_move(&self, source: usize, target: usize, connection_count: usize, cores: f64) {
        let mut shares = self.lock();
        let cores = cores.min(shares[source].cores);
        shares[source].cores -= cores;
        shares[source].connection_count -= connection_count.min(shares[source].connection_count);
        shares[target].cores += cores;
        shares[target].connection_count += connection_count;
    }
}

fn count_active_workers(shares: &[WorkerShare], max_connection_count: usize) -> usize {
    let cores: f64 = shares.iter().map(|share| share.cores).sum();
    if cores < MIN_NODE_CORES {
        return shares.len();
    }
    let connection_count: usize = shares.iter().map(|share| share.connection_count).sum();
    ((cores / TARGET_CORES).ceil() as usize)
        .max(connection_count.div_ceil(max_connection_count.clamp(1, TARGET_CONNECTION_COUNT)))
        .clamp(shares.len().div_ceil(MAX_CONCENTRATION), shares.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKER_COUNT: usize = 32;

    /// A node whose connections all have the same load.
    struct Model {
        shares: ShareTable,
        now: Instant,
        connection_counts: [usize; WORKER_COUNT],
        max_connection_count: usize,
    }

    impl Model {
        fn new(connections_per_worker: usize, max_connection_count: usize) -> Self {
            Self {
                shares: ShareTable(Arc::new(Mutex::new(vec![
                    WorkerShare::default();
                    WORKER_COUNT
                ]))),
                now: Instant::default(),
                connection_counts: [connections_per_worker; WORKER_COUNT],
                max_connection_count,
            }
        }

        /// Returns the number of moved connections.
        fn run_samples(&mut self, sample_count: usize, connection_cores: f64) -> usize {
            let mut moved_count = 0;
            for index in (0..WORKER_COUNT).cycle().take(sample_count * WORKER_COUNT) {
                let connection_count = self.connection_counts[index];
                let cores = (connection_count as f64 * connection_cores).min(1.0);
                let sample = LoadSample {
                    duration: SAMPLE_INTERVAL,
                    cpu_time: SAMPLE_INTERVAL.mul_f64(cores),
                    connection_count,
                    ..LoadSample::default()
                };
                self.now += SAMPLE_INTERVAL / WORKER_COUNT as u32;
                self.shares.record_sample(index, &sample);
                let moves = match cores > SATURATED_CORES {
                    true => self.shares.plan_spread(self.now, index),
                    false => Vec::from_iter(self.shares.plan_move(
                        self.now,
                        index,
                        self.max_connection_count,
                    )),
                };
                for planned in moves {
                    let target = planned.target_index;
                    let count = ((planned.max_cores / connection_cores) as usize)
                        .min(planned.max_count)
                        .min(connection_count);
                    let cores = count as f64 * connection_cores;
                    self.shares.record_move(index, target, count, cores);
                    self.connection_counts[index] -= count;
                    self.connection_counts[target] += count;
                    moved_count += count;
                }
            }
            moved_count
        }

        fn count_used_workers(&self) -> usize {
            self.connection_counts.iter().filter(|&&it| it > 0).count()
        }

        fn find_max_count(&self) -> usize {
            self.connection_counts.into_iter().max().unwrap()
        }
    }

    #[test]
    fn moderate_load_concentrates_and_a_tenfold_load_spreads_within_a_second() {
        let mut model = Model::new(250, 50_000);
        model.run_samples(40, 0.0002);
        assert_eq!(model.count_used_workers(), 4);
        assert_eq!(model.run_samples(100, 0.0002), 0);

        model.run_samples(20, 0.002);
        assert!(
            model.find_max_count() < 500,
            "{:?}",
            model.connection_counts
        );
        model.run_samples(40, 0.002);
        assert_eq!(model.run_samples(100, 0.002), 0);
    }

    #[test]
    fn light_load_and_saturating_connections_stay_on_their_workers() {
        assert_eq!(Model::new(250, 50_000).run_samples(100, 0.000015), 0);
        assert_eq!(Model::new(1, 50_000).run_samples(100, 1.0), 0);
    }

    #[test]
    fn concentration_respects_the_connection_limits() {
        for (connections_per_worker, limit, expected_max) in [(250, 500, 500), (1000, 50_000, 2500)]
        {
            let mut model = Model::new(connections_per_worker, limit);
            model.run_samples(200, 0.03 / connections_per_worker as f64);
            assert_eq!(model.count_used_workers(), 16);
            assert!(model.find_max_count() <= expected_max);
        }
    }
}
