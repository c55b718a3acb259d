//! Makes a busy worker do its I/O once in each tick of the clock, so that it comes in batches.
//!
//! A wake-up costs more than a message, and each write wakes the next process. All workers of a
//! machine share the ticks, so a backend's thread is woken once for all of them
//! (`journal/gateway-speed.md`).

use std::time::Duration;

use quic_handoff_application::Instant;

/// A request and its reply each wait for one of these in the node.
pub const NODE_TICK: Duration = Duration::from_millis(1);
/// The connector writes a request in one tick, and reads its reply in the next.
pub const CONNECTOR_TICK: Duration = NODE_TICK.checked_div(2).unwrap();
/// Events are counted over this time.
const WINDOW: Duration = NODE_TICK.saturating_mul(10);
/// With a longer mean time between events, the batch is not worth its delay.
const MAX_EVENT_GAP: Duration = NODE_TICK.checked_div(5).unwrap();
/// Pacing stays off this long if its first window was not busy. A few clients that wait for
/// each reply are busy only while they are not paced.
const BACKOFF: Duration = WINDOW.saturating_mul(20);

#[derive(Default)]
pub struct Pacer {
    window_start: Instant,
    event_count: u32,
    /// The consecutive paced windows, with the current one.
    paced_window_count: u64,
    backoff_end: Instant,
    next_tick: Instant,
}

impl Pacer {
    #[inline]
    pub fn record_events(&mut self, count: usize) {
        self.event_count = self.event_count.saturating_add(count as u32);
    }

    /// Notes that the worker does its I/O at `now`.
    pub fn record_batch(&mut self, now: Instant, tick: Duration) {
        let window = now - self.window_start;
        if window >= WINDOW {
            let is_busy = MAX_EVENT_GAP * self.event_count >= window;
            if self.paced_window_count == 1 && !is_busy {
                self.backoff_end = now + BACKOFF;
            }
            self.paced_window_count = match is_busy && now >= self.backoff_end {
                true => self.paced_window_count + 1,
                false => 0,
            };
            (self.window_start, self.event_count) = (now, 0);
        }
        if self.paced_window_count > 0 {
            let micros = (now.as_micros() + 1).next_multiple_of(tick.as_micros() as u64);
            self.next_tick = Instant::from_micros(micros);
        }
    }

    /// The earliest time for the next batch.
    pub fn next_batch_time(&self) -> Instant {
        self.next_tick
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const END: Instant = Instant::from_micros(1_000_000);

    #[test]
    fn independent_events_are_batched_only_above_the_threshold() {
        for (gap_us, expected_batch_counts) in [(250, 4000..=4000), (20, 1000..=1500)] {
            let (mut pacer, mut batch_count) = (Pacer::default(), 0);
            for now in (0..END.as_micros())
                .step_by(gap_us)
                .map(Instant::from_micros)
            {
                pacer.record_events(1);
                if now >= pacer.next_batch_time() {
                    pacer.record_batch(now, NODE_TICK);
                    batch_count += 1;
                }
                assert!(pacer.next_batch_time() <= now + NODE_TICK);
            }
            assert!(
                expected_batch_counts.contains(&batch_count),
                "{batch_count} batches with gaps of {gap_us} us"
            );
        }
    }

    #[test]
    fn client_that_waits_for_each_reply_keeps_its_rate() {
        let (mut pacer, mut now, mut request_count) = (Pacer::default(), Instant::default(), 0);
        while now < END {
            now = (now + Duration::from_micros(50)).max(pacer.next_batch_time());
            pacer.record_events(1);
            pacer.record_batch(now, NODE_TICK);
            request_count += 1;
        }
        assert!(request_count >= 18_000, "{request_count} of 20,000");
    }
}
