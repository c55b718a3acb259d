//! Slows the handoffs to a target while the path to it has a standing queue.
//!
//! Each handoff also causes forwarded packets and an exchange of connection IDs, which can fill a
//! machine's network path while its workers are idle. Clients' packets wait in the same queue.

use std::time::Duration;

use quic_handoff_types::Instant;

/// A queue is standing if every round trip of a period shows it. A worker that is late now and then
/// does not count.
const MIN_PERIOD: Duration = Duration::from_millis(10);
const MIN_SAMPLE_COUNT: u32 = 4;
/// What remains of the interval after each [`MIN_PERIOD`] without a queue.
const RECOVERY_FACTOR: f64 = 31.0 / 32.0;
/// The range of the node's time between two connections for one target. The slowest pace moves
/// 15,000 in 4 s.
const MIN_NODE_INTERVAL: Duration = Duration::from_micros(40);
const MAX_NODE_INTERVAL: Duration = Duration::from_micros(266);
/// A handoff that is deferred has only its snapshot on the path, which is this part of the usual packets.
const DEFERRED_PACKET_SHARE: f64 = 0.125;

/// The pace of one source worker towards one target.
#[derive(Default)]
pub(super) struct QueueingPace {
    /// The start of the current period, whether all its round trips show a queue, and their number.
    period: Option<(Instant, bool, u32)>,
    /// Zero while the path has no queue.
    node_interval: Duration,
    pub next_batch_at: Instant,
    /// The part of the worker's recent handoffs that were deferred.
    pub deferred_fraction: f64,
}

impl QueueingPace {
    /// Adds the round trip of a REQUEST and its CREDIT. A change of the pace shows only after `usual_delay`.
    pub fn record_rtt(&mut self, now: Instant, shows_queue: bool, usual_delay: Duration) {
        let (start, is_standing, sample_count) = self.period.get_or_insert((now, true, 0));
        (*is_standing, *sample_count) = (*is_standing && shows_queue, *sample_count + 1);
        let duration = now - *start;
        if duration < MIN_PERIOD.max(2 * usual_delay) || *sample_count < MIN_SAMPLE_COUNT {
            return;
        }
        let packet_share = 1.0 - (1.0 - DEFERRED_PACKET_SHARE) * self.deferred_fraction;
        let min_interval = MIN_NODE_INTERVAL.mul_f64(packet_share);
        self.node_interval = if *is_standing {
            (2 * self.node_interval).clamp(min_interval, MAX_NODE_INTERVAL)
        } else if self.node_interval > min_interval / 2 {
            (self.node_interval)
                .mul_f64(RECOVERY_FACTOR.powi(duration.div_duration_f64(MIN_PERIOD) as i32))
        } else {
            Duration::ZERO
        };
        self.period = None;
    }

    /// Counts a batch of one of the node's `worker_count` workers. The pace catches up by at most `max_debt`.
    pub fn record_batch(
        &mut self,
        now: Instant,
        connection_count: usize,
        worker_count: u8,
        (min_interval, max_debt): (Duration, Duration),
    ) {
        let interval = min_interval.max(self.node_interval * u32::from(worker_count));
        let duration = interval * connection_count as u32;
        self.next_batch_at = self.next_batch_at.max(now - max_debt) + duration;
    }
}
