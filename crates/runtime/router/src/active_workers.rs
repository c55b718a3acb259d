//! Chooses how many of a router's workers receive packets.
//!
//! A wake-up costs as much as ten packets. Few busy workers find a batch waiting whenever they look,
//! whereas many idle ones wake for each packet (`journal/wake-ups.md`).

use std::time::Duration;

use quic_handoff_types::Instant;

/// The shortest time that one decision is based on.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(80);
/// Iterations that last longer than this on average show that packets queue, so a worker is added.
const MAX_ITERATION_TIME: Duration = Duration::from_micros(250);
/// With shorter ones a worker is removed.
const MIN_ITERATION_TIME: Duration = Duration::from_micros(80);
/// Workers that are less busy than this share of the time are not the cause of a long iteration.
const MIN_UTILIZATION: f64 = 0.6;
/// After a worker was added, none is removed for this long, so that the count does not oscillate.
const HOLD_TIME: Duration = Duration::from_millis(500);

/// The iterations of all workers so far.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Work {
    pub(crate) busy_time: Duration,
    pub(crate) iteration_count: u64,
}

pub(crate) struct ActiveWorkers {
    worker_count: u8,
    active_count: u8,
    sample_start: (Instant, Work),
    hold_end: Instant,
}

impl ActiveWorkers {
    /// All workers start active, because a restarted router gets its full load at once.
    pub(crate) fn new(now: Instant, worker_count: u8) -> Self {
        Self {
            worker_count,
            active_count: worker_count,
            sample_start: (now, Work::default()),
            hold_end: now,
        }
    }

    /// Returns the number of workers to use. `is_behind` reports a backlog that cannot wait for the
    /// end of a sample.
    pub(crate) fn update(&mut self, now: Instant, work: Work, is_behind: bool) -> u8 {
        let (start_time, start_work) = self.sample_start;
        if !is_behind && now - start_time < MIN_SAMPLE_TIME {
            return self.active_count;
        }
        self.sample_start = (now, work);
        let busy_time = work.busy_time - start_work.busy_time;
        let iteration_count = (work.iteration_count - start_work.iteration_count).max(1);
        let iteration_time = busy_time.div_f64(iteration_count as f64);
        let busy_count = busy_time.div_duration_f64((now - start_time).max(MIN_SAMPLE_TIME));
        let count = self.active_count;
        let is_busy = |count: u8| busy_count > MIN_UTILIZATION * f64::from(count);
        if is_behind || iteration_time > MAX_ITERATION_TIME && is_busy(count) {
            let step = if is_behind { count.div_ceil(2) } else { 1 };
            self.add_workers(now, step);
        } else if now >= self.hold_end
            && (iteration_time < MIN_ITERATION_TIME || !is_busy(count - 1))
        {
            let needed_count = (busy_count / MIN_UTILIZATION).ceil() as u8;
            self.active_count = needed_count.clamp(count / 2, count - 1).max(1);
        }
        self.active_count
    }

    /// Prepares for a load that no sample shows yet.
    pub(crate) fn double_count(&mut self, now: Instant) {
        self.add_workers(now, self.active_count);
    }

    fn add_workers(&mut self, now: Instant, count: u8) {
        self.active_count = (self.active_count.saturating_add(count)).min(self.worker_count);
        self.hold_end = now + HOLD_TIME;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each iteration costs 15 µs besides its packets, and a worker sleeps only without a packet.
    #[test]
    fn count_follows_the_load_and_grows_at_once_under_a_backlog() {
        let (mut now, mut work) = (Instant::default(), Work::default());
        let mut workers = ActiveWorkers::new(now, 32);
        let mut count = 32;
        for (packet_cores, expected_counts) in [(0.1, 1..=1), (3.5, 4..=5), (1.0, 2..=2)] {
            for _ in 0..50 {
                let share = (packet_cores / f64::from(count)).min(0.99);
                let iteration_time = Duration::from_micros(15).div_f64(1.0 - share);
                let utilization = (3.0 * share).min(1.0);
                let busy_time = Duration::from_millis(100).mul_f64(utilization * f64::from(count));
                work.busy_time += busy_time;
                work.iteration_count += busy_time.div_duration_f64(iteration_time) as u64;
                now += Duration::from_millis(100);
                count = workers.update(now, work, false);
            }
            assert!(expected_counts.contains(&count), "{packet_cores}: {count}");
        }
        assert_eq!(workers.update(now, work, true), 3);
        workers.double_count(now);
        assert_eq!(workers.update(now + HOLD_TIME / 2, work, false), 6);
    }
}
