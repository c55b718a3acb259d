//! What follows from the CPU time that a worker does not get: its share of a core, and the time in
//! which its measurements say nothing about its connections (`journal/placement.md`).

use std::time::Duration;

use quic_handoff_types::timing::{LOAD_SAMPLE_INTERVAL, LOAD_WINDOW};

/// The time constant of a core's share, and of the reference load.
const SMOOTHING_TIME: Duration = LOAD_WINDOW.saturating_mul(2);
/// This much of each wait for a core is a cost of the wake-up, which a busy worker does not have.
const WAKE_UP_TIME: Duration = Duration::from_micros(30);
/// Withheld time is compared with at least this utilization, so a rare wait costs an idle worker little.
const MIN_UTILIZATION: f64 = 0.1;
/// The least share that is reported, so that a few idle connections fit any worker that runs at all.
const MIN_SHARE: f64 = 0.1;
/// A worker that has work for this fraction of the time measures its true share.
const SATURATED_FRACTION: f64 = 0.7;
/// How fast the estimate may exceed a share that was so measured, in cores a second.
const SHARE_RECOVERY_RATE: f64 = 0.04;

/// Clients and routers that have backed off from a starved worker return within this time.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
/// The time constant with which the reference load follows a worker that stays starved.
const STARVED_SMOOTHING_TIME: Duration = Duration::from_secs(30);

/// How a worker's thread was scheduled during one sample.
#[derive(Clone, Copy, Default)]
pub(crate) struct Schedule {
    pub(super) duration: Duration,
    pub(super) cpu_time: Duration,
    /// The wall-clock time in which it had work: its iterations, and the delays of its timers.
    pub(super) runnable_time: Duration,
    /// The time in the kernel's run queue, and the number of those waits.
    pub(super) waits: (Duration, u32),
}

impl Schedule {
    /// The fraction of the time in which it had work and did not run: it waited for other threads, its
    /// host ran something else, its process was throttled or stopped, or its application blocked.
    fn compute_withheld_fraction(&self) -> f64 {
        let (wait_time, wait_count) = self.waits;
        let other_time = self.runnable_time.saturating_sub(self.cpu_time + wait_time);
        let queued_time = wait_time.saturating_sub(WAKE_UP_TIME * wait_count);
        (queued_time + other_time)
            .div_duration_f64(self.duration)
            .min(1.0)
    }
}

/// Estimates the share of a core that a worker would get if it were always runnable.
#[derive(Default)]
pub(crate) struct CoreShare {
    running_fraction: f64,
    withheld_fraction: f64,
    /// The part of the core that the worker lacked when it was last saturated, less its recovery. A
    /// lighter load hides that shortage, and the worker would then attract the same overload again.
    known_shortage: f64,
}

impl CoreShare {
    pub fn update_estimate(&mut self, schedule: &Schedule) -> f64 {
        // One long pause counts as one sample, because it says little about the future.
        let weight = LOAD_SAMPLE_INTERVAL.div_duration_f64(SMOOTHING_TIME);
        let running = schedule.cpu_time.div_duration_f64(schedule.duration);
        self.running_fraction += weight * (running - self.running_fraction);
        self.withheld_fraction +=
            weight * (schedule.compute_withheld_fraction() - self.withheld_fraction);
        let running = self.running_fraction.max(MIN_UTILIZATION);
        let share = running / (running + self.withheld_fraction);
        let recovery = SHARE_RECOVERY_RATE * schedule.duration.as_secs_f64();
        self.known_shortage =
            if self.running_fraction + self.withheld_fraction >= SATURATED_FRACTION {
                1.0 - share
            } else {
                (self.known_shortage - recovery)
                    .min(1.0 - running / SATURATED_FRACTION)
                    .max(0.0)
            };
        share.min(1.0 - self.known_shortage).max(MIN_SHARE)
    }
}

/// Keeps the measured load from falling because the worker could not do its work.
#[derive(Default)]
pub(crate) struct LoadFloor {
    /// The load in cores before the starvation, and the connections that caused it.
    reference: (f64, f64),
    remaining_recovery_time: Duration,
}

impl LoadFloor {
    /// The part of a sample's duration that its `load_time` of work accounts for.
    pub fn compute_served_time(
        &mut self,
        schedule: &Schedule,
        load_time: Duration,
        connection_count: usize,
    ) -> Duration {
        let (reference_cores, reference_count) = &mut self.reference;
        let count = connection_count as f64;
        let expected_cores = *reference_cores * (count / reference_count.max(1.0)).min(1.0);
        let available_cores = 1.0 - schedule.compute_withheld_fraction();
        self.remaining_recovery_time = match available_cores < expected_cores {
            true => RECOVERY_TIME,
            false => (self.remaining_recovery_time).saturating_sub(schedule.duration),
        };
        let is_starved = !self.remaining_recovery_time.is_zero();
        let cores = load_time.div_duration_f64(schedule.duration);
        let weight = LOAD_SAMPLE_INTERVAL.div_duration_f64(match is_starved {
            true => STARVED_SMOOTHING_TIME,
            false => SMOOTHING_TIME,
        });
        *reference_cores += weight * (cores - *reference_cores);
        *reference_count += weight * (count - *reference_count);
        match is_starved && cores < expected_cores {
            true => load_time
                .div_f64(expected_cores)
                .max(Duration::from_micros(1)),
            false => schedule.duration,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn share_of_a_saturated_worker_outlasts_its_load_and_then_recovers() {
        let mut share = CoreShare::default();
        let mut run_for = |seconds, cpu_fraction, runnable_fraction| {
            let schedule = Schedule {
                duration: LOAD_SAMPLE_INTERVAL,
                cpu_time: LOAD_SAMPLE_INTERVAL.mul_f64(cpu_fraction),
                runnable_time: LOAD_SAMPLE_INTERVAL.mul_f64(runnable_fraction),
                waits: (Duration::ZERO, 0),
            };
            let sample_count =
                Duration::from_secs(seconds).as_millis() / LOAD_SAMPLE_INTERVAL.as_millis();
            (0..sample_count).fold(0.0, |_, _| share.update_estimate(&schedule))
        };
        assert!(run_for(2, 0.25, 1.0) < 0.3);
        assert!(run_for(3, 0.05, 0.05) < 0.45);
        assert!(run_for(20, 0.05, 0.05) > 0.99);
        // A load that the worker serves without waiting shows at once that the shortage is over.
        run_for(2, 0.25, 1.0);
        assert!(run_for(2, 0.6, 0.6) > 0.8);
    }

    #[test]
    fn share_counts_competing_threads_and_interruptions_but_not_wake_ups() {
        // Each row has the milliseconds on a core, runnable and queued, and the waits, in one second.
        for (cpu_ms, runnable_ms, queued_ms, wait_count, expected) in [
            (300, 280, 200, 8_000, 1.0),
            (250, 1_000, 750, 60, 0.25),
            (143, 150, 434, 1_677, 0.27),
            (7, 7, 9, 100, 0.94),
            (200, 500, 0, 4_000, 0.4),
            (1, 1_000, 0, 1, MIN_SHARE),
        ] {
            let schedule = Schedule {
                duration: Duration::from_secs(1),
                cpu_time: Duration::from_millis(cpu_ms),
                runnable_time: Duration::from_millis(runnable_ms),
                waits: (Duration::from_millis(queued_ms), wait_count),
            };
            let mut share = CoreShare::default();
            let actual = (0..100).fold(0.0, |_, _| share.update_estimate(&schedule));
            assert!(
                (actual - expected).abs() < 0.01,
                "{actual} against {expected}"
            );
        }
    }
}
