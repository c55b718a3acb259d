//! What a source worker knows about one target node.

use std::time::Duration;

use quic_handoff_peer::{MIN_REDUNDANCY_RTT, MIN_REPEAT_INTERVAL, Window};
use quic_handoff_types::{ConnectionKey, Instant};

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
const MAX_IN_DOUBT_SCALE: f64 = 4.0;
const INITIAL_WINDOW_SCALE: f64 = 0.25;
/// Takes the role of [`TARGET_LATENCY`] while the window is under half its size.
const SMALL_WINDOW_LATENCY: Duration = Duration::from_millis(30);
/// The configured window suits a short link. It is added once more for each such round trip.
const WINDOW_ROUND_TRIP: Duration = Duration::from_millis(5);
const MIN_WINDOW_SCALE: f64 = 1.0 / 16.0;

pub(super) struct Path {
    /// Whether the node has answered since its last timeout. If not, it only gets a probe.
    pub is_responsive: bool,
    /// The congestion window of copies and large snapshots.
    pub window: Window,
    /// When the window's pace allows the next chunk of a copy.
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
    /// The fraction of its share of the window that the path can use.
    window_scale: f64,
    smoothed_rtt: Option<Duration>,
    rtt_variation: Duration,
    /// Bytes per second, and when that was measured.
    rate: Option<(f64, Instant)>,
}

impl Path {
    pub fn new(next_position: u32) -> Self {
        Self {
            is_responsive: false,
            window: Window::default(),
            next_chunk_at: Instant::default(),
            probe_worker_index: 0,
            refusal: None,
            paused_until: Instant::default(),
            free_capacity: 0.0,
            spares: Spares::default(),
            pace: QueueingPace::default(),
            next_position,
            window_scale: INITIAL_WINDOW_SCALE,
            smoothed_rtt: None,
            rtt_variation: Duration::ZERO,
            rate: None,
        }
    }

    /// Adds a sample as in [RFC 6298 §2](https://www.rfc-editor.org/rfc/rfc6298#section-2). It
    /// includes both workers' scheduling delay, which usually exceeds the network's.
    pub fn record_rtt(&mut self, sample: Duration) {
        let smoothed = self.smoothed_rtt.unwrap_or_else(|| {
            self.rtt_variation = sample / 2;
            sample
        });
        self.rtt_variation = (3 * self.rtt_variation + smoothed.abs_diff(sample)) / 4;
        self.smoothed_rtt = Some((7 * smoothed + sample) / 8);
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
    pub fn record_ready(&mut self, latency: Duration) {
        self.record_rtt(latency);
        let limit = if self.window_scale < 0.5 {
            SMALL_WINDOW_LATENCY
        } else {
            TARGET_LATENCY
        };
        if latency < limit + self.window.get_min_rtt() {
            self.window_scale = (self.window_scale + MIN_WINDOW_SCALE / 2.0).min(1.0);
        }
    }

    /// This worker's share of the connections that can be in doubt with the target.
    pub fn compute_max_in_doubt_count(&self, config: &Config) -> usize {
        let distance = (self.window.get_min_rtt()).div_duration_f64(NEAR_TARGET_RTT);
        let delay = (self.smoothed_rtt.unwrap_or_default()).div_duration_f64(TARGET_LATENCY);
        let scale = distance.max(delay).clamp(1.0, MAX_IN_DOUBT_SCALE);
        let count = config.max_in_doubt_count as f64 * scale;
        (count as usize / usize::from(config.get_limit_divisor())).max(1)
    }

    /// Advances the pace by a batch. It spreads the connections that can be in doubt over two of
    /// their three round trips. In a burst, they would wait for each other while frozen.
    pub fn record_batch(&mut self, now: Instant, connection_count: usize, config: &Config) {
        let duration = 2 * self.smoothed_rtt.unwrap_or_default();
        let min_interval = duration / self.compute_max_in_doubt_count(config) as u32;
        (self.pace).record_batch(
            now,
            connection_count,
            config.get_limit_divisor(),
            min_interval,
        );
    }

    /// The bytes of small snapshots that can be requested or offered, for a configured `share`.
    pub fn compute_small_window(&self, share: usize) -> usize {
        let distance = self
            .window
            .get_min_rtt()
            .div_duration_f64(WINDOW_ROUND_TRIP);
        ((share as f64 * self.window_scale * (1.0 + distance)) as usize).max(1)
    }

    /// Whether a retransmission would take so long that a freeze's messages carry redundancy.
    pub fn needs_redundancy(&self) -> bool {
        self.window.get_min_rtt() >= MIN_REDUNDANCY_RTT
    }

    /// Stops using the node until worker `worker_index` answers, and then uses half the window.
    pub fn record_timeout(&mut self, worker_index: u8) {
        if std::mem::take(&mut self.is_responsive) {
            self.probe_worker_index = worker_index;
            self.window_scale = (self.window_scale / 2.0).max(MIN_WINDOW_SCALE);
        }
    }

    /// The time until the first repetition of an unanswered message.
    pub fn get_repeat_interval(&self) -> Duration {
        (self.smoothed_rtt.unwrap_or_default() + 2 * self.rtt_variation).max(MIN_REPEAT_INTERVAL)
    }

    /// How long the target can stay silent before the source gives up on a batch.
    pub fn get_ready_timeout(&self, config: &Config) -> Duration {
        (4 * self.get_repeat_interval())
            .max(config.min_ready_timeout)
            .min(config.max_ready_timeout)
    }

    pub fn get_measured_rate(&self, now: Instant) -> Option<f64> {
        let (rate, measured_at) = self.rate?;
        (now - measured_at < RATE_LIFETIME).then_some(rate)
    }

    /// The predicted freeze time for `byte_count` bytes of snapshots.
    pub fn predict_stall(&self, now: Instant, byte_count: usize, config: &Config) -> Duration {
        let default_rate = DEFAULT_BYTES_PER_SECOND / f64::from(config.get_limit_divisor());
        let rate = self.get_measured_rate(now).unwrap_or(default_rate);
        self.smoothed_rtt.unwrap_or_default() + Duration::from_secs_f64(byte_count as f64 / rate)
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
