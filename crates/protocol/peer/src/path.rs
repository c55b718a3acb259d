//! The round-trip estimate and the congestion window of the path to one node.

use std::time::Duration;

use quic_handoff_types::Instant;

/// The lower bound of [`PeerPath::get_retry_timeout`]: the scheduling delay of two busy workers.
pub const MIN_RETRY_TIMEOUT: Duration = Duration::from_millis(2);
/// Its upper bound. A longer round trip is an outage.
pub const MAX_RETRY_TIMEOUT: Duration = Duration::from_secs(2);
/// An estimate without a sample for this long is dropped. The minimum covers one to two such periods.
pub(crate) const ESTIMATE_PERIOD: Duration = Duration::from_secs(10);

const MIN_WINDOW_BYTES: usize = 32 << 10;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// The window allows a whole node at least this rate, 100 Mbit/s, however long the round trip is.
const MIN_BYTES_PER_SECOND: f64 = 12.5e6;
/// A busy worker on either side delays some acknowledgements, but a queue on the path delays all. So
/// the window stops growing at once, and shrinks after this long.
const MIN_QUEUE_DURATION: Duration = MIN_RETRY_TIMEOUT.saturating_mul(5);

/// What a worker has measured of the path to one node. Round trips include both workers' scheduling
/// delay, which usually exceeds the network's.
#[derive(Clone, Copy, Debug, Default)]
pub struct PeerPath {
    smoothed_rtt: Duration,
    rtt_variation: Duration,
    /// The least retry timeout until the next sample.
    pub(crate) backoff_timeout: Duration,
    /// The shortest round trips of the previous and of the current [`ESTIMATE_PERIOD`].
    min_rtts: Option<[Duration; 2]>,
    period_end: Instant,
    pub(crate) sampled_at: Instant,
    window_size: usize,
    min_window_size: usize,
    /// Since when every acknowledgement has shown a queue.
    queue_start: Option<Instant>,
}

/// What one acknowledgement of a stream showed.
#[derive(Clone, Copy)]
pub(crate) struct Delivery {
    pub rtt: Duration,
    pub acknowledged_bytes: usize,
    pub lost_bytes: usize,
    /// What all streams to the node had in flight before it.
    pub in_flight_bytes: usize,
}

impl PeerPath {
    /// The smoothed round trip, or zero before the first sample.
    pub fn get_rtt(&self) -> Duration {
        self.smoothed_rtt
    }

    /// The shortest recent round trip.
    pub fn get_min_rtt(&self) -> Duration {
        (self.min_rtts).map_or(Duration::ZERO, |[previous, current]| previous.min(current))
    }

    /// The time after which an answer is late.
    pub fn get_retry_timeout(&self) -> Duration {
        (self.smoothed_rtt + 2 * self.rtt_variation)
            .max(self.backoff_timeout)
            .clamp(MIN_RETRY_TIMEOUT, MAX_RETRY_TIMEOUT)
    }

    /// The bytes that may be in flight. They grow until the path is full, which is its bandwidth times
    /// its round trip, and shrink while a queue stands. So client packets on the same link keep their share.
    pub fn get_window_size(&self) -> usize {
        self.window_size.max(MIN_WINDOW_BYTES)
    }

    /// Whether a round trip of `rtt` has waited in a queue.
    pub fn shows_queue(&self, rtt: Duration) -> bool {
        let min_rtt = self.get_min_rtt();
        rtt.saturating_sub(min_rtt) > MIN_RETRY_TIMEOUT.max(min_rtt / 4)
    }

    /// How long `length` bytes take at a pace that sends the window in two thirds of a round trip.
    pub fn compute_pacing_delay(&self, length: usize) -> Duration {
        (self.get_min_rtt()).mul_f64(length as f64 / self.get_window_size() as f64 / 1.5)
    }

    /// Adds a sample as in [RFC 6298 §2](https://www.rfc-editor.org/rfc/rfc6298#section-2).
    /// `worker_count` windows share the link.
    pub(crate) fn record_rtt(&mut self, now: Instant, sample: Duration, worker_count: u8) {
        let sample = sample.min(MAX_RETRY_TIMEOUT);
        let is_first = self.min_rtts.is_none();
        if is_first {
            (self.smoothed_rtt, self.rtt_variation) = (sample, sample / 2);
        }
        self.rtt_variation = (3 * self.rtt_variation + self.smoothed_rtt.abs_diff(sample)) / 4;
        self.smoothed_rtt = (7 * self.smoothed_rtt + sample) / 8;
        (self.sampled_at, self.backoff_timeout) = (now, Duration::ZERO);
        let [previous, current] = self.min_rtts.get_or_insert([sample; 2]);
        if now >= self.period_end {
            *previous = std::mem::replace(current, sample);
            self.period_end = now + ESTIMATE_PERIOD;
        }
        *current = sample.min(*current);
        let bytes = MIN_BYTES_PER_SECOND * self.get_min_rtt().as_secs_f64();
        self.min_window_size = (bytes as usize / usize::from(worker_count.max(1)))
            .clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES / 2);
        if is_first {
            self.window_size = 2 * self.min_window_size;
        }
    }

    /// Adapts the window.
    pub(crate) fn record_delivery(&mut self, now: Instant, delivery: Delivery) {
        let mut size = self.get_window_size();
        if self.shows_queue(delivery.rtt) {
            if now - *self.queue_start.get_or_insert(now) >= MIN_QUEUE_DURATION {
                size = size.saturating_sub(delivery.acknowledged_bytes / 2);
            }
        } else {
            self.queue_start = None;
            if delivery.in_flight_bytes >= size / 2 {
                size += delivery.acknowledged_bytes / 2;
            }
        }
        // Random loss of a few percent leaves the window growing; an overflowing queue does not.
        self.window_size = (size.saturating_sub(4 * delivery.lost_bytes))
            .clamp(self.min_window_size, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a second of acknowledgements, of which one in `prompt_interval` shows no queue.
    fn compute_window_size(prompt_interval: u64) -> usize {
        let mut path = PeerPath::default();
        for index in 0..1_000 {
            let now = Instant::from_micros(1_000 * index);
            let delivery = Delivery {
                rtt: Duration::from_millis(if index % prompt_interval == 0 { 1 } else { 5 }),
                acknowledged_bytes: MIN_WINDOW_BYTES,
                lost_bytes: 0,
                in_flight_bytes: path.get_window_size(),
            };
            path.record_rtt(now, delivery.rtt, 1);
            path.record_delivery(now, delivery);
        }
        path.get_window_size()
    }

    #[test]
    fn window_shrinks_for_a_standing_queue_and_not_for_a_busy_worker() {
        assert_eq!(compute_window_size(1_000), MIN_WINDOW_BYTES);
        assert!(compute_window_size(4) > 1 << 20);
    }

    #[test]
    fn minimum_follows_a_lasting_rise_of_the_round_trip() {
        let mut path = PeerPath::default();
        for second in 0..=20 {
            let rtt = Duration::from_millis(if second == 0 { 1 } else { 40 });
            path.record_rtt(Instant::from_micros(1_000_000 * second), rtt, 1);
            assert_eq!(path.get_min_rtt().as_millis() == 40, second == 20);
        }
    }
}
