//! Tells a transmit ring that has stopped from one whose device is only busy.

use std::time::Duration;

use quic_handoff_types::Instant;

/// A working device takes a frame long before this.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The ring's position at the latest transmission without progress, and the time of the first there.
#[derive(Default)]
pub(super) struct StallDetector(Option<(u32, Instant)>);

impl StallDetector {
    /// Records a transmission without progress. Returns whether the ring has been at `position`
    /// for [`STALL_TIMEOUT`].
    pub(super) fn record_stall(&mut self, position: u32, now: Instant) -> bool {
        self.0.take_if(|(previous, _)| *previous != position);
        let (_, start_time) = self.0.get_or_insert((position, now));
        now >= *start_time + STALL_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_ring_that_stays_at_one_position_times_out() {
        let (mut detector, mut now) = (StallDetector::default(), Instant::default());
        for position in [1, 1, 2, 2, 3, 3] {
            assert!(!detector.record_stall(position, now));
            now += STALL_TIMEOUT / 2;
        }
        assert!(detector.record_stall(3, now));
    }
}
