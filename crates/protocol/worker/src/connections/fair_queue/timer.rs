//! Times turns without the time in which the thread was preempted.

use std::time::Duration;

use quic_handoff_types::Instant;

use crate::output::Output;

/// Reading the thread's CPU time is a system call, so only a longer turn is checked against it.
const MAX_UNCHECKED_TIME: Duration = Duration::from_micros(100);

#[derive(Default)]
pub(super) struct TurnTimer {
    /// A reading of the meter's clock, and the thread's CPU time then.
    reference: Option<(Instant, Duration)>,
}

impl TurnTimer {
    /// Call it after the thread may have slept.
    pub(super) fn reset(&mut self, output: &mut impl Output) {
        let now = output.read_meter_clock();
        self.reference = output.read_cpu_time().map(|cpu_time| (now, cpu_time));
    }

    /// The thread's work since `start_time` of the meter's clock.
    pub(super) fn measure_work(
        &mut self,
        start_time: Instant,
        output: &mut impl Output,
    ) -> Duration {
        let duration = output.read_meter_clock() - start_time;
        if duration <= MAX_UNCHECKED_TIME {
            return duration;
        }
        let previous = self.reference;
        self.reset(output);
        let preempted_time = previous.zip(self.reference).map(|(previous, latest)| {
            (latest.0 - previous.0).saturating_sub(latest.1.saturating_sub(previous.1))
        });
        duration.saturating_sub(preempted_time.unwrap_or_default())
    }
}
