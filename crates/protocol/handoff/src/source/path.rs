//! What a source worker knows about one target node.

use std::time::Duration;

use quic_handoff_peer::{MIN_RETRY_TIMEOUT, PeerChannel, PeerPath};
use quic_handoff_types::{ConnectionKey, Instant, ServerId};

use super::queueing::QueueingPace;
use super::spares::Spares;
use crate::config::Config;
use crate::host::SourceHost;
use crate::refusal::Refusal;

/// The rate assumed for the whole node before any measurement: 100 Mbit/s.
const DEFAULT_BYTES_PER_SECOND: f64 = 12.5e6;
/// How long a rate measurement is used.
const RATE_LIFETIME: Duration = Duration::from_secs(1);
/// The time until READY, less the round trip, above which the window stops growing. Only timeouts shrink it: on an
/// overloaded machine the delay does not depend on the window.
const TARGET_LATENCY: Duration = Duration::from_millis(10);
/// The longest round trip at which [`Config::max_in_doubt_count`] does not slow a drain.
const NEAR_TARGET_RTT: Duration = Duration::from_millis(2);
const MAX_IN_DOUBT_SCALE: f64 = 8.0;
/// The connections of a batch for a target within [`NEAR_TARGET_RTT`].
pub(super) const NEAR_BATCH_COUNT: usize = 16;
const INITIAL_WINDOW_SCALE: f64 = 0.25;
/// Takes the role of [`TARGET_LATENCY`] while the window is under half its size.
const SMALL_WINDOW_LATENCY: Duration = Duration::from_millis(30);
/// The configured window suits a short link. It is added once more for each such round trip.
const WINDOW_ROUND_TRIP: Duration = Duration::from_millis(5);
const MIN_WINDOW_SCALE: f64 = 1.0 / 16.0;

pub(super) struct Path {
    /// Whether the node has answered since its last timeout. If not, it only gets a probe.
    pub is_responsive: bool,
    /// When the pace of the channel's window allows the next chunk of a copy.
    pub next_chunk_at: Instant,
    /// The worker that the probe goes to: the one that last timed out.
    pub probe_worker_index: u8,
    /// Why the node last refused credit, unless it has granted some since.
    pub refusal: Option<Refusal>,
    /// No credit is requested before this time.
    pub paused_until: Instant,
    /// The smoothed free capacity of one of its workers.
    pub free_capacity: f64,
    pub spares: Spares,
    pub pace: QueueingPace,
    /// The queue position at which the next batch starts, which rotates over the node's workers.
    pub next_position: u32,
    /// The mean of the round trips that none of the drain's snapshots has delayed.
    idle_rtt: Option<Duration>,
    /// How long the site then delayed its clients.
    idle_client_delay: Duration,
    /// The fraction of its share of the window that the path can use.
    window_scale: f64,
    /// Bytes per second, and when that was measured.
    rate: Option<(f64, Instant)>,
}

impl Path {
    pub fn new(next_position: u32) -> Self {
        Self {
            is_responsive: false,
            next_chunk_at: Instant::default(),
            probe_worker_index: 0,
            refusal: None,
            paused_until: Instant::default(),
            free_capacity: 0.0,
            spares: Spares::default(),
            pace: QueueingPace::default(),
            next_position,
            window_scale: INITIAL_WINDOW_SCALE,
            idle_rtt: None,
            idle_client_delay: Duration::ZERO,
            rate: None,
        }
    }

    /// Adds the round trip of a REQUEST and its CREDIT. `is_unloaded` says that the drain has sent too
    /// little to delay it. A delay that the site has anyway is no queue that a slower drain would shorten.
    pub fn record_credit(
        &mut self,
        now: Instant,
        (rtt, is_unloaded): (Duration, bool),
        channel: &PeerChannel,
        server_id: ServerId,
    ) {
        if self.idle_rtt.is_none() {
            self.idle_client_delay = channel.get_client_delay();
        }
        let idle_rtt = self.idle_rtt.get_or_insert(rtt);
        if is_unloaded {
            *idle_rtt = (3 * *idle_rtt + rtt) / 4;
        }
        let usual_delay = self.idle_client_delay.max(2 * *idle_rtt);
        let peer = channel.get_path(server_id);
        let shows_queue = peer.shows_queue(rtt) && rtt > usual_delay;
        (self.pace).record_rtt(now, shows_queue, usual_delay);
    }

    /// The round trip without the drain's own queue. On busy hosts it is far above the shortest.
    fn get_usual_rtt(&self, peer: &PeerPath) -> Duration {
        (self.idle_rtt.unwrap_or_default().min(peer.get_rtt())).max(peer.get_min_rtt())
    }

    /// The factor by which batches, and the limit of connections in doubt, exceed those of a near target.
    /// Deferred handoffs get the largest, because each is little work.
    fn compute_distance(&self, peer: &PeerPath) -> f64 {
        let distance = self.get_usual_rtt(peer).div_duration_f64(NEAR_TARGET_RTT);
        let max_distance = MAX_IN_DOUBT_SCALE / 2.0;
        (distance.max(max_distance * self.pace.deferred_fraction)).clamp(1.0, max_distance)
    }

    /// The connections of one batch. A larger one shares its messages and wake-ups among more of them, and
    /// its work adds little to a freeze that consists of round trips. It is also more likely to lose a
    /// fragment, so the timeout must have room for retransmissions.
    pub fn compute_batch_count(&self, peer: &PeerPath, config: &Config) -> usize {
        let count = match 4 * peer.get_rtt() < config.max_ready_timeout {
            true => NEAR_BATCH_COUNT as f64 * self.compute_distance(peer),
            false => NEAR_BATCH_COUNT as f64,
        };
        (count as usize).min(config.max_batch_count)
    }

    pub fn record_free_capacity(&mut self, free_capacity: u32) {
        let weight = if self.is_responsive { 0.25 } else { 1.0 };
        self.free_capacity += weight * (f64::from(free_capacity) - self.free_capacity);
    }

    pub fn record_rate(&mut self, now: Instant, byte_count: usize, elapsed: Duration) {
        let seconds = elapsed.as_secs_f64().max(1e-4);
        self.rate = Some((byte_count.max(1) as f64 / seconds, now));
    }

    /// Adapts the window to the time that a small batch took from its freeze to READY.
    pub fn record_ready(&mut self, latency: Duration, peer: &PeerPath) {
        let limit = if self.window_scale < 0.5 {
            SMALL_WINDOW_LATENCY
        } else {
            TARGET_LATENCY
        };
        if latency < limit + peer.get_min_rtt() || self.window_scale < INITIAL_WINDOW_SCALE {
            self.window_scale = (self.window_scale + MIN_WINDOW_SCALE / 2.0).min(1.0);
        }
    }

    /// This worker's share of the connections that can be in doubt with the target.
    pub fn compute_max_in_doubt_count(&self, peer: &PeerPath, config: &Config) -> usize {
        // Two round trips for each limit are at least 16,000 connections a second.
        let delay = peer.get_rtt().div_duration_f64(2 * NEAR_TARGET_RTT);
        let scale = (self.compute_distance(peer)).max(delay.min(MAX_IN_DOUBT_SCALE));
        let count = config.max_in_doubt_count as f64 * scale;
        (count as usize / usize::from(config.get_limit_divisor())).max(1)
    }

    /// Advances the pace by a batch. It spreads the connections that can be in doubt over their
    /// two round trips. In a burst, they would wait for each other while frozen.
    pub fn record_batch(
        &mut self,
        now: Instant,
        connection_count: usize,
        peer: &PeerPath,
        config: &Config,
    ) {
        let min_interval =
            2 * peer.get_rtt() / self.compute_max_in_doubt_count(peer, config) as u32;
        let divisor = config.get_limit_divisor();
        // A busy host delays its polls as it delays its messages.
        let max_debt = (peer.get_rtt().saturating_sub(peer.get_min_rtt())).max(MIN_RETRY_TIMEOUT);
        (self.pace).record_batch(now, connection_count, divisor, (min_interval, max_debt));
    }

    /// The bytes of small snapshots that can be requested or offered, for a configured `share`.
    pub fn compute_small_window(&self, share: usize, peer: &PeerPath) -> usize {
        let usual_rtt = peer.get_min_rtt().max(self.get_usual_rtt(peer) / 2);
        let distance = usual_rtt.div_duration_f64(WINDOW_ROUND_TRIP);
        // The drain may cause the rest of the round trip itself. So that only secures a rate of about
        // 10 Mbit/s, which is too low to keep a queue up, and which timeouts reduce further.
        let delay = peer.get_rtt().div_duration_f64(10 * WINDOW_ROUND_TRIP);
        let scale = (self.window_scale * (1.0 + distance))
            .max(self.window_scale.min(INITIAL_WINDOW_SCALE) * delay);
        ((share as f64 * scale) as usize).max(1)
    }

    /// Stops using the node until worker `worker_index` answers, and then uses half the window.
    pub fn record_timeout(&mut self, worker_index: u8) {
        if std::mem::take(&mut self.is_responsive) {
            self.probe_worker_index = worker_index;
            self.window_scale = (self.window_scale / 2.0).max(MIN_WINDOW_SCALE);
        }
    }

    pub fn get_measured_rate(&self, now: Instant) -> Option<f64> {
        let (rate, measured_at) = self.rate?;
        (now - measured_at < RATE_LIFETIME).then_some(rate)
    }

    /// The predicted freeze time for `byte_count` bytes of snapshots.
    pub fn predict_stall(
        &self,
        now: Instant,
        byte_count: usize,
        peer: &PeerPath,
        config: &Config,
    ) -> Duration {
        let default_rate = DEFAULT_BYTES_PER_SECOND / f64::from(config.get_limit_divisor());
        let rate = self.get_measured_rate(now).unwrap_or(default_rate);
        peer.get_rtt() + Duration::from_secs_f64(byte_count as f64 / rate)
    }
}

/// How many of the `size` bytes of these connections' snapshots can be copied before the freeze.
pub(super) fn count_copy_bytes(
    host: &mut impl SourceHost,
    keys: &[ConnectionKey],
    size: usize,
) -> usize {
    let byte_count: usize = keys.iter().map(|key| host.count_copyable_bytes(*key)).sum();
    // A request for no bytes would be a probe.
    byte_count.min(size.saturating_sub(1))
}
