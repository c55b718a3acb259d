//! The CPU time that handshakes get: all that is idle, and otherwise a twentieth.

use std::time::Duration;

use quic_handoff_types::Instant;

/// A worker that is further behind its client packets has no idle time.
pub(super) const MAX_IDLE_INPUT_DELAY: Duration = Duration::from_millis(5);
/// The time for handshakes between two reads of client packets.
const TIME_SLICE: Duration = Duration::from_micros(500);
/// The inverse of the share of a worker without idle time.
const BUSY_DIVISOR: u32 = 20;
/// The longest slice, for a worker whose iterations are so long that [`TIME_SLICE`] is below that share.
const MAX_TIME_SLICE: Duration = TIME_SLICE.saturating_mul(4);

#[derive(Default)]
pub(super) struct TimeShare {
    /// Handshakes have had their share of the time up to this instant.
    paid_until: Instant,
}

impl TimeShare {
    /// The time that handshakes may take now.
    pub(super) fn take_slice(&mut self, now: Instant, has_idle_time: bool) -> Option<Duration> {
        if has_idle_time {
            self.paid_until = now - TIME_SLICE * BUSY_DIVISOR;
        }
        self.paid_until = self.paid_until.max(now - MAX_TIME_SLICE * BUSY_DIVISOR);
        (now >= self.paid_until).then(|| ((now - self.paid_until) / BUSY_DIVISOR).max(TIME_SLICE))
    }

    pub(super) fn record_use(&mut self, duration: Duration) {
        // A pause of the thread is no use of CPU time.
        self.paid_until += duration.min(2 * MAX_TIME_SLICE) * BUSY_DIVISOR;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The part of 10 s that handshakes get if client packets take `packet_time_us` in each iteration.
    fn measure_share(packet_time_us: u64, has_idle_time: bool) -> f64 {
        let (mut share, mut used) = (TimeShare::default(), Duration::ZERO);
        let mut now = Instant::from_micros(1_000_000);
        while now < Instant::from_micros(11_000_000) {
            let slice = share.take_slice(now, has_idle_time).unwrap_or_default();
            share.record_use(slice);
            used += slice;
            now += slice + Duration::from_micros(packet_time_us);
        }
        used.as_secs_f64() / 10.0
    }

    #[test]
    fn handshakes_get_a_twentieth_of_a_busy_worker_whatever_its_iterations_take() {
        for packet_time_us in [50, 1_000, 30_000] {
            let share = measure_share(packet_time_us, false);
            assert!((0.045..0.055).contains(&share), "{packet_time_us}: {share}");
        }
    }

    #[test]
    fn handshakes_get_all_idle_time() {
        assert!(measure_share(5, true) > 0.98);
    }
}
