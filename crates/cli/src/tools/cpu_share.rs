//! Measures how much of its cores' time this process really gets. One measurement covers a quota,
//! the host's steal and other programs, because each of them stops a running thread.

use std::time::{Duration, Instant};

/// Spans ten periods of a cgroup's default quota.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(1);
/// A longer interval between two readings of the clock is no interrupt: the thread did not run.
const MAX_RUNNING_INTERVAL: Duration = Duration::from_micros(200);

/// Keeps `core_count` threads busy, and returns the fraction of the time in which they ran.
pub fn measure_cpu_share(core_count: usize) -> f64 {
    let start_time = Instant::now();
    let measure_thread = || {
        let readings = std::iter::repeat_with(|| start_time.elapsed());
        sum_running_time(readings.take_while(|time| *time < MEASUREMENT_DURATION))
    };
    let running_time: Duration = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..core_count)
            .map(|_| scope.spawn(measure_thread))
            .collect();
        let threads = threads.into_iter();
        threads
            .map(|it| it.join().expect("a measurement does not panic"))
            .sum()
    });
    running_time.div_duration_f64(MEASUREMENT_DURATION) / core_count as f64
}

fn sum_running_time(readings: impl Iterator<Item = Duration>) -> Duration {
    let intervals = readings.scan(Duration::ZERO, |previous, time| {
        Some(time - std::mem::replace(previous, time))
    });
    intervals.filter(|it| *it <= MAX_RUNNING_INTERVAL).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_start_and_pauses_do_not_count_as_running_time() {
        let readings = [5_000, 5_100, 5_150, 45_150, 45_160].map(Duration::from_micros);
        assert_eq!(
            sum_running_time(readings.into_iter()),
            Duration::from_micros(160)
        );
    }
}
