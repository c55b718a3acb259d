//! Tells an overload from a temporary backlog, which shrinks by itself.

use std::time::Duration;

use quic_handoff_types::Instant;

/// Compares the length of a queue at a fixed interval, for as long as the queue is never empty.
pub(super) struct GrowthDetector {
    interval: Duration,
    /// When the next comparison is due, and the length at the previous one.
    next_check: Option<(Instant, usize)>,
    has_grown: bool,
}

impl GrowthDetector {
    pub(super) fn new(interval: Duration) -> Self {
        Self {
            interval,
            next_check: None,
            has_grown: false,
        }
    }

    /// Whether the queue has grown in some interval since it was last empty.
    pub(super) fn has_grown(&self) -> bool {
        self.has_grown
    }

    /// The first interval does not count, because the backlog of a pause moves from the sockets to the
    /// queue then.
    pub(super) fn record_length(&mut self, now: Instant, length: usize) {
        let first_check = (now + self.interval, usize::MAX);
        let (check_time, previous_length) = *self.next_check.get_or_insert(first_check);
        if now >= check_time {
            self.has_grown |= length > previous_length;
            self.next_check = Some((now + self.interval, length));
        }
    }

    pub(super) fn reset(&mut self) {
        *self = Self::new(self.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_grown(lengths: &[usize]) -> bool {
        let mut detector = GrowthDetector::new(Duration::from_micros(1));
        for (micros, &length) in (0..).zip(lengths) {
            detector.record_length(Instant::from_micros(micros), length);
        }
        detector.has_grown()
    }

    #[test]
    fn backlog_that_shrinks_after_the_first_interval_is_no_overload() {
        assert!(!has_grown(&[1, 900, 800, 700]));
        assert!(has_grown(&[1, 10, 20, 5]));
    }
}
