//! Keeps the machine's transmit queue short when its link is slower than the worker's output.
//!
//! A full qdisc drops packets silently, and a connection that loses several in a row backs off
//! until its client times out. A long queue also delays every COMMIT. So the worker sends in rounds,
//! each of which ends when the queue is short again, and connections wait for their turn before
//! they build a packet. See `journal/transmit-queue.md`.

use std::time::Duration;

use quic_handoff_types::Instant;

/// How often the queue is measured while the window is closed.
pub(crate) const CLOSED_WINDOW_POLL_INTERVAL: Duration = Duration::from_micros(100);

/// The time in which the link should send one round.
const TARGET_ROUND_TIME: Duration = Duration::from_millis(4);
/// A queue that has not been short for this long closes the window.
const MAX_ROUND_TIME: Duration = TARGET_ROUND_TIME.saturating_mul(2);
/// After this long, handoffs yield the link.
const CONGESTION_TIME: Duration = TARGET_ROUND_TIME.checked_div(4).unwrap();
const MIN_ROUND_BYTES: usize = 4 << 10;
const MAX_ROUND_BYTES: usize = 4 << 20;
const SHORT_QUEUE_BYTES: usize = 8 << 10;
/// Packets that do not move for this long may wait for one destination only, such as a neighbor
/// that does not answer ARP, and must not block the others.
const STUCK_QUEUE_TIMEOUT: Duration = Duration::from_millis(50);

pub(crate) struct TransmitWindow {
    round_bytes: usize,
    max_round_bytes: usize,
    /// The longest queue that ends a round. It exceeds [`SHORT_QUEUE_BYTES`] while packets are stuck.
    max_queue_bytes: usize,
    backlog: Option<Backlog>,
}

/// A queue that has not been short since `started_at`.
struct Backlog {
    started_at: Instant,
    changed_at: Instant,
    unsent_bytes: usize,
}

impl Default for TransmitWindow {
    fn default() -> Self {
        Self {
            round_bytes: 0,
            max_round_bytes: MAX_ROUND_BYTES,
            max_queue_bytes: SHORT_QUEUE_BYTES,
            backlog: None,
        }
    }
}

impl TransmitWindow {
    /// Whether a connection may build a packet.
    #[inline]
    pub(crate) fn is_open(&self) -> bool {
        self.round_bytes < self.max_round_bytes
    }

    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        (self.backlog.as_ref()).is_some_and(|it| now - it.started_at >= CONGESTION_TIME)
    }

    #[inline]
    pub(super) fn record_datagram(&mut self, length: usize) {
        self.round_bytes += length;
    }

    /// Opens or closes the window. It calls `count_unsent_bytes`, a system call, only after the
    /// round has reached [`MIN_ROUND_BYTES`].
    pub(crate) fn measure_queue(
        &mut self,
        now: Instant,
        count_unsent_bytes: impl FnOnce() -> usize,
    ) {
        if self.round_bytes < MIN_ROUND_BYTES {
            return;
        }
        let unsent_bytes = count_unsent_bytes();
        if unsent_bytes <= SHORT_QUEUE_BYTES {
            self.max_queue_bytes = SHORT_QUEUE_BYTES;
        }
        if unsent_bytes <= self.max_queue_bytes {
            // Only a closed window is measured often enough to time the link.
            let backlog = self.backlog.as_ref().filter(|_| !self.is_open());
            return self.start_round(backlog.map(|backlog| now - backlog.started_at));
        }
        let backlog = self.backlog.get_or_insert(Backlog {
            started_at: now,
            changed_at: now,
            unsent_bytes,
        });
        if backlog.unsent_bytes != unsent_bytes {
            (backlog.changed_at, backlog.unsent_bytes) = (now, unsent_bytes);
        }
        if now - backlog.changed_at >= STUCK_QUEUE_TIMEOUT {
            self.max_queue_bytes = 2 * unsent_bytes;
            self.start_round(None);
        } else if now - backlog.started_at >= MAX_ROUND_TIME {
            self.max_round_bytes = self.max_round_bytes.min(self.round_bytes);
        }
    }

    /// Sizes the next round by the time that the link took for the last, if the link limited it.
    fn start_round(&mut self, transmission_time: Option<Duration>) {
        let scale = transmission_time.map_or(2.0, |time| TARGET_ROUND_TIME.div_duration_f64(time));
        let byte_count = (self.max_round_bytes as f64 * scale.min(2.0)) as usize;
        self.max_round_bytes = byte_count.clamp(MIN_ROUND_BYTES, MAX_ROUND_BYTES);
        self.round_bytes = 0;
        self.backlog = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DATAGRAM_LENGTH: usize = 1000;
    const STEP_COUNT: usize = 10_000;

    /// Offers `offered_bytes` each 100 µs for 1 s to a link that sends `link_bytes` in that time,
    /// and never sends `stuck_bytes`. Returns the bytes sent, and the longest queue.
    fn run_link(offered_bytes: usize, link_bytes: usize, stuck_bytes: usize) -> (usize, usize) {
        let mut window = TransmitWindow::default();
        let (mut pending_bytes, mut queued_bytes) = (0, 0);
        let (mut sent_bytes, mut max_queued_bytes) = (0, 0);
        for step in 0..STEP_COUNT {
            let now = Instant::from_micros(100 * step as u64);
            window.measure_queue(now, || queued_bytes + stuck_bytes);
            pending_bytes += offered_bytes;
            while pending_bytes >= DATAGRAM_LENGTH && window.is_open() {
                window.record_datagram(DATAGRAM_LENGTH);
                pending_bytes -= DATAGRAM_LENGTH;
                queued_bytes += DATAGRAM_LENGTH;
            }
            max_queued_bytes = max_queued_bytes.max(queued_bytes);
            sent_bytes += queued_bytes.min(link_bytes);
            queued_bytes = queued_bytes.saturating_sub(link_bytes);
        }
        (sent_bytes, max_queued_bytes)
    }

    #[test]
    fn overloaded_link_stays_busy_with_a_queue_of_at_most_20_ms() {
        for link_bytes in [700, 12_500, 125_000] {
            let (sent_bytes, max_queued_bytes) = run_link(2 * link_bytes, link_bytes, 0);
            assert!(
                sent_bytes >= link_bytes * STEP_COUNT * 97 / 100,
                "{sent_bytes}"
            );
            assert!(max_queued_bytes <= link_bytes * 200, "{max_queued_bytes}");
        }
    }

    #[test]
    fn fast_link_sends_everything() {
        assert_eq!(run_link(100_000, 125_000, 0).0, 100_000 * STEP_COUNT);
    }

    #[test]
    fn stuck_packets_do_not_block_the_others() {
        assert_eq!(run_link(10_000, 125_000, 200_000).0, 10_000 * STEP_COUNT);
    }
}
