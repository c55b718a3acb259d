//! Selective retransmission and congestion control for numbered messages: the fragments of an
//! OFFER, and the chunks of a copy.

use std::collections::VecDeque;
use std::time::Duration;

use quic_handoff_types::Instant;

use crate::backoff::Backoff;

const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(70);
/// The messages that an acknowledgement's bitmap covers.
const ACK_RANGE: usize = 2_048;
/// A message this far beyond the first missing one is ignored.
const MAX_REORDERING: usize = 1 << 16;

const MIN_WINDOW_BYTES: usize = 32 << 10;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// The window allows a whole node at least this rate, 100 Mbit/s, however long the round trip is.
const MIN_BYTES_PER_SECOND: f64 = 12.5e6;
/// The queueing delay above which the window shrinks, unless a quarter of the round trip is more.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(2);
/// A busy worker on either side delays some acknowledgements, but a queue on the path delays all. So
/// the window stops growing at once, and shrinks after this long.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(10);

/// Which messages of one sequence are in flight or lost.
pub struct Sender {
    next_index: usize,
    /// Unacknowledged messages in the order of their latest transmission.
    in_flight: VecDeque<Sent>,
    in_flight_bytes: usize,
    lost: VecDeque<Sent>,
    /// Every message below this index has arrived.
    first_missing: usize,
    probe_interval: Duration,
    /// Resends a message when nothing is acknowledged, since tail loss leaves no gap to report.
    probe: Backoff,
}

#[derive(Clone, Copy)]
struct Sent {
    index: usize,
    length: usize,
    sent_at: Instant,
}

/// What one acknowledgement showed.
#[derive(Clone, Copy)]
pub struct Sample {
    time: Instant,
    rtt: Duration,
    /// The size of the messages that it covered.
    pub acknowledged_bytes: usize,
    lost_bytes: usize,
}

impl Sender {
    /// Creates a sender that first repeats an unacknowledged message after `probe_interval`.
    pub fn new(probe_interval: Duration) -> Self {
        Self {
            next_index: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            lost: VecDeque::new(),
            first_missing: 0,
            probe_interval,
            probe: Backoff::STOPPED,
        }
    }

    /// The number of messages that have been sent at least once.
    pub fn count_sent(&self) -> usize {
        self.next_index
    }

    /// The lowest index that is not known to have arrived.
    pub fn first_missing(&self) -> usize {
        self.first_missing
    }

    /// The size of the messages that are neither acknowledged nor lost.
    pub fn in_flight_bytes(&self) -> usize {
        self.in_flight_bytes
    }

    /// Whether an acknowledgement could cover another message.
    pub fn has_capacity(&self) -> bool {
        self.next_index < self.first_missing + ACK_RANGE
    }

    /// When [`Self::poll_retransmission`] is due without an acknowledgement.
    pub fn next_timeout(&self) -> Instant {
        if self.in_flight.is_empty() {
            Instant::NEVER
        } else {
            self.probe.due_at
        }
    }

    /// Records the first transmission of a message of `length` bytes, and returns its index.
    pub fn send_next(&mut self, now: Instant, length: usize) -> usize {
        let index = self.next_index;
        self.next_index += 1;
        self.record_transmission(now, index, length);
        index
    }

    /// The index of a message to send again.
    pub fn poll_retransmission(&mut self, now: Instant) -> Option<usize> {
        // The probe is the newest message, and keeps its position and time. Whichever copy arrives,
        // its acknowledgement then shows which earlier messages were lost.
        if let Some(newest) = self.in_flight.back()
            && self.probe.poll(now)
        {
            return Some(newest.index);
        }
        let Sent { index, length, .. } = self.lost.pop_front()?;
        self.record_transmission(now, index, length);
        Some(index)
    }

    /// Handles the [`ReceivedSet::first_missing`] and [`ReceivedSet::build_bitmap`] of the receiver. Returns
    /// `None` unless they cover a message that was in flight.
    pub fn handle_ack(
        &mut self,
        now: Instant,
        first_missing: u32,
        bitmap: &[u8],
    ) -> Option<Sample> {
        let first_missing = (first_missing as usize).min(self.next_index);
        self.first_missing = self.first_missing.max(first_missing);
        let is_acknowledged = |sent: &Sent| {
            sent.index.checked_sub(first_missing).is_none_or(|bit| {
                (bitmap.get(bit / 8)).is_some_and(|byte| byte >> (bit % 8) & 1 != 0)
            })
        };
        self.lost.retain(|sent| !is_acknowledged(sent));
        let position = self.in_flight.iter().rposition(is_acknowledged)?;
        let mut sample = Sample {
            time: now,
            rtt: now - self.in_flight[position].sent_at,
            acknowledged_bytes: 0,
            lost_bytes: 0,
        };
        // A message is lost if one that was sent after it has arrived.
        for sent in self.in_flight.drain(..=position) {
            self.in_flight_bytes -= sent.length;
            if is_acknowledged(&sent) {
                sample.acknowledged_bytes += sent.length;
            } else {
                sample.lost_bytes += sent.length;
                self.lost.push_back(sent);
            }
        }
        let interval = self.probe_interval.max(2 * sample.rtt);
        self.probe = Backoff::start(now, interval, MAX_PROBE_INTERVAL);
        Some(sample)
    }

    fn record_transmission(&mut self, now: Instant, index: usize, length: usize) {
        if self.in_flight.is_empty() {
            self.probe = Backoff::start(now, self.probe_interval, MAX_PROBE_INTERVAL);
        }
        self.in_flight_bytes += length;
        self.in_flight.push_back(Sent {
            index,
            length,
            sent_at: now,
        });
    }
}

/// Which messages of one sequence have arrived.
#[derive(Default)]
pub struct ReceivedSet {
    first_missing: usize,
    /// Whether each message from `first_missing` on has arrived.
    is_received: VecDeque<bool>,
}

impl ReceivedSet {
    /// The lowest index that is not known to have arrived.
    pub fn first_missing(&self) -> usize {
        self.first_missing
    }

    /// Whether the message `index` has arrived.
    pub fn contains(&self, index: usize) -> bool {
        let position = index.checked_sub(self.first_missing);
        position.is_none_or(|position| self.is_received.get(position) == Some(&true))
    }

    /// Records a message, and returns whether it is new.
    pub fn insert(&mut self, index: usize) -> bool {
        let position = index.checked_sub(self.first_missing);
        let Some(position) = position.filter(|&position| position < MAX_REORDERING) else {
            return false;
        };
        (self.is_received).resize(self.is_received.len().max(position + 1), false);
        let is_new = !std::mem::replace(&mut self.is_received[position], true);
        while self
            .is_received
            .pop_front_if(|is_received| *is_received)
            .is_some()
        {
            self.first_missing += 1;
        }
        is_new
    }

    /// The bitmap of an acknowledgement.
    pub fn build_bitmap(&self) -> Vec<u8> {
        let mut bitmap = vec![0; self.is_received.len().min(ACK_RANGE).div_ceil(8)];
        for (bit, &is_received) in self.is_received.iter().take(ACK_RANGE).enumerate() {
            bitmap[bit / 8] |= u8::from(is_received) << (bit % 8);
        }
        bitmap
    }
}

/// The bytes that a worker may have in flight to one node. It grows until the path is full, which
/// is its bandwidth times its round trip, and shrinks while a queue stands. So client packets
/// on the same link keep their share.
pub struct Window {
    size: usize,
    min_size: usize,
    /// Since when every acknowledgement has shown a queue.
    queue_start: Option<Instant>,
    min_rtt: Duration,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            size: 2 * MIN_WINDOW_BYTES,
            min_size: MIN_WINDOW_BYTES,
            queue_start: None,
            min_rtt: Duration::MAX,
        }
    }
}

impl Window {
    /// The bytes that may be in flight.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// The shortest round trip so far.
    pub fn get_min_rtt(&self) -> Duration {
        Some(self.min_rtt)
            .filter(|&rtt| rtt != Duration::MAX)
            .unwrap_or_default()
    }

    /// Whether a round trip of `rtt` has waited in a queue.
    pub fn shows_queue(&self, rtt: Duration) -> bool {
        rtt.saturating_sub(self.min_rtt) > MAX_QUEUE_DELAY.max(self.min_rtt / 4)
    }

    /// Adds the round trip of a message that carried no data. `worker_count` windows share the link.
    pub fn record_rtt(&mut self, rtt: Duration, worker_count: u8) {
        let is_first = self.min_rtt == Duration::MAX;
        self.min_rtt = self.min_rtt.min(rtt);
        let bytes = MIN_BYTES_PER_SECOND * self.min_rtt.as_secs_f64() / f64::from(worker_count);
        self.min_size = (bytes as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES / 2);
        if is_first {
            self.size = 2 * self.min_size;
        }
    }

    /// How long `length` bytes take at a pace that sends the window in two thirds of a round trip.
    pub fn compute_pacing_delay(&self, length: usize) -> Duration {
        (self.get_min_rtt()).mul_f64(length as f64 / self.size as f64 / 1.5)
    }

    /// Adapts to an acknowledgement that arrived with `in_flight_bytes` in flight.
    pub fn record_sample(&mut self, sample: Sample, in_flight_bytes: usize) {
        self.min_rtt = self.min_rtt.min(sample.rtt);
        let mut size = self.size;
        if self.shows_queue(sample.rtt) {
            if sample.time - *self.queue_start.get_or_insert(sample.time) >= MIN_QUEUE_DURATION {
                size = size.saturating_sub(sample.acknowledged_bytes / 2);
            }
        } else {
            self.queue_start = None;
            if 2 * in_flight_bytes >= size {
                size += sample.acknowledged_bytes / 2;
            }
        }
        // Random loss of a few percent leaves the window growing; an overflowing queue does not.
        self.size =
            (size.saturating_sub(4 * sample.lost_bytes)).clamp(self.min_size, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a second of acknowledgements, of which one in `prompt_interval` shows no queue.
    fn compute_window_size(prompt_interval: u64) -> usize {
        let mut window = Window::default();
        for index in 0..1_000 {
            let rtt_ms = if index % prompt_interval == 0 { 1 } else { 5 };
            let sample = Sample {
                time: Instant::from_micros(1_000 * index),
                rtt: Duration::from_millis(rtt_ms),
                acknowledged_bytes: MIN_WINDOW_BYTES,
                lost_bytes: 0,
            };
            window.record_sample(sample, window.get_size());
        }
        window.get_size()
    }

    #[test]
    fn window_shrinks_for_a_standing_queue_and_not_for_a_busy_worker() {
        assert_eq!(compute_window_size(1_000), MIN_WINDOW_BYTES);
        assert!(compute_window_size(4) > 1 << 20);
    }
}
