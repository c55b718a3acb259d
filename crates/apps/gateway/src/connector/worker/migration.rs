//! Moves a worker that has a backlog away from a core that it shares.
//!
//! Linux looks for an idle core when a thread wakes. On a busy machine it can leave two threads that
//! never sleep on one core for 400 ms (`journal/gateway-speed.md`).

use std::time::Duration;

use rustix::thread::{sched_getaffinity, sched_getcpu, sched_setaffinity};

/// It is longer than the scheduler's tick, so the other thread has had its turn.
const SAMPLE_TIME: Duration = Duration::from_micros(4500);
const MIN_CORE_SHARE: f64 = 0.7;

/// Compares a thread's CPU time with its working time since it last slept.
#[derive(Default)]
pub(super) struct CoreShare {
    start_cpu_time: Duration,
    working_time: Duration,
}

impl CoreShare {
    /// Adds a pass that ended at the thread's `cpu_time`, and returns whether the thread should move.
    pub fn record_pass(&mut self, duration: Duration, cpu_time: Duration, sleeps: bool) -> bool {
        self.working_time += duration;
        if !sleeps && self.working_time < SAMPLE_TIME {
            return false;
        }
        let run_time = cpu_time - std::mem::replace(&mut self.start_cpu_time, cpu_time);
        let working_time = std::mem::take(&mut self.working_time);
        !sleeps && run_time < working_time.mul_f64(MIN_CORE_SHARE)
    }
}

/// Fails if the calling thread may run on only one core.
pub(super) fn move_to_another_core() -> rustix::io::Result<()> {
    let allowed_cores = sched_getaffinity(None)?;
    let mut other_cores = allowed_cores;
    other_cores.unset(sched_getcpu());
    sched_setaffinity(None, &other_cores)?;
    sched_setaffinity(None, &allowed_cores)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_neither_sleeps_nor_gets_its_core_moves() {
        let pass_time = SAMPLE_TIME / 4;
        for (core_share, sleeps, expected_count) in
            [(0.5, false, 5), (0.9, false, 0), (0.5, true, 0)]
        {
            let mut share = CoreShare::default();
            let moves = (1..=20).filter(|&pass_count| {
                share.record_pass(
                    pass_time,
                    (pass_time * pass_count).mul_f64(core_share),
                    sleeps,
                )
            });
            assert_eq!(moves.count(), expected_count, "{core_share}, {sleeps}");
        }
    }

    #[test]
    fn move_keeps_the_allowed_cores() {
        let allowed_cores = sched_getaffinity(None).unwrap();
        assert_eq!(move_to_another_core().is_ok(), allowed_cores.count() > 1);
        assert_eq!(sched_getaffinity(None).unwrap(), allowed_cores);
    }
}
