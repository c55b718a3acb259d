//! What one round trip has shown, and whether its losses mean congestion.

use quic_handoff_types::Instant;

use super::sampler::RateSample;

/// BBR.LossThresh.
const LOSS_THRESHOLD: f64 = 0.02;
/// Without a queue, the losses must exceed the threshold by this many standard deviations.
const LOSS_DEVIATION_COUNT: f64 = 2.0;
/// An increase of the RTT shows a queue if it exceeds both this time and this fraction of the RTT.
const MIN_QUEUE_MICROS: u32 = 2000;
const QUEUE_RTT_DIVISOR: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub(super) struct Round {
    /// The ACK of a packet that was sent from this time on ends the round.
    pub start: Instant,
    /// The largest values among the round's samples.
    pub bandwidth: u64,
    pub volume: u32,
    pub min_rtt_micros: u32,
    pub lost_bytes: u32,
    pub is_window_limited: bool,
}

impl Round {
    pub fn new(start: Instant) -> Self {
        Self {
            start,
            bandwidth: 0,
            volume: 0,
            min_rtt_micros: u32::MAX,
            lost_bytes: 0,
            is_window_limited: false,
        }
    }

    pub fn add_sample(&mut self, sample: RateSample) {
        self.bandwidth = self.bandwidth.max(sample.bandwidth);
        self.volume = self.volume.max(sample.volume);
    }

    /// Whether even the round's fastest packet has waited in a queue.
    pub fn has_queue(&self, path_rtt_micros: u32) -> bool {
        let max_jitter_micros = MIN_QUEUE_MICROS.max(path_rtt_micros / QUEUE_RTT_DIVISOR);
        self.min_rtt_micros != u32::MAX
            && self.min_rtt_micros.saturating_sub(path_rtt_micros) > max_jitter_micros
    }

    /// Whether the round has a loss and a queue, or has lost too much of `bytes_in_flight`.
    ///
    /// The draft slows down after any loss, and stops probing at the threshold. At 1% random loss, a
    /// round of 100 packets exceeds that every half second, so the threshold has a margin here.
    pub fn is_congested(&self, path_rtt_micros: u32, bytes_in_flight: u64, mtu: u16) -> bool {
        if self.lost_bytes == 0 {
            return false;
        }
        let (mtu, threshold) = (f64::from(mtu), LOSS_THRESHOLD * bytes_in_flight as f64);
        let margin = LOSS_DEVIATION_COUNT * (threshold * mtu).sqrt();
        self.has_queue(path_rtt_micros)
            || f64::from(self.lost_bytes) > (threshold + margin).max(mtu)
    }
}
