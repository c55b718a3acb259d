//! Estimates how long client packets wait in a worker's sockets.

use std::time::Duration;

/// A pass reads one batch from each readable socket. It spans several iterations if a batch yields.
#[derive(Default)]
pub(super) struct InputDelay {
    /// The working time since the client sockets were last read to their end.
    estimate: Duration,
    /// The working time of the current pass in earlier iterations.
    pass_time: Duration,
    /// Whether the current pass may have left client packets in a socket.
    has_backlog: bool,
}

impl InputDelay {
    pub(super) fn get_estimate(&self) -> Duration {
        self.estimate
    }

    /// A batch that `is_full` may have left client packets in its socket.
    pub(super) fn record_batch(&mut self, is_full: bool) {
        self.has_backlog |= is_full;
    }

    /// Returns whether the pass may have left client packets, which the caller then reads at once.
    pub(super) fn take_backlog(&mut self) -> bool {
        std::mem::take(&mut self.has_backlog)
    }

    /// Records an iteration of `duration`, which had handled its packets after `input_time`.
    /// Returns whether client packets may still wait, in a socket or in a batch that has yielded.
    pub(super) fn finish_iteration(
        &mut self,
        input_time: Duration,
        duration: Duration,
        has_yielded: bool,
    ) -> bool {
        if has_yielded {
            self.estimate += duration;
            self.pass_time += duration;
            return true;
        }
        let pass_time = std::mem::take(&mut self.pass_time);
        let has_backlog = std::mem::take(&mut self.has_backlog);
        self.estimate = match has_backlog {
            true => self.estimate + duration,
            false => pass_time + input_time,
        };
        has_backlog
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each of 100 passes takes 30 ms, and its only batch yields after 20 ms.
    fn estimate_after_yielding_batches(is_full: bool) -> Duration {
        let mut input_delay = InputDelay::default();
        let [first, second] = [20, 10].map(Duration::from_millis);
        for _ in 0..100 {
            input_delay.record_batch(is_full);
            assert!(input_delay.finish_iteration(first, first, true));
            assert_eq!(input_delay.finish_iteration(second, second, false), is_full);
        }
        input_delay.get_estimate()
    }

    #[test]
    fn batches_that_yield_but_empty_their_socket_accumulate_no_delay() {
        let estimate = estimate_after_yielding_batches(false);
        assert_eq!(estimate, Duration::from_millis(30));
    }

    #[test]
    fn full_batches_that_yield_accumulate_delay() {
        let estimate = estimate_after_yielding_batches(true);
        assert_eq!(estimate, Duration::from_secs(3));
    }
}
