//! The bytes that a path acknowledges in bursts, as Wi-Fi and cellular links do
//! (draft-ietf-ccwg-bbr, "BBR.extra_acked"). The window needs room for them.

use quic_handoff_types::Instant;

use super::compute_volume;
use crate::recovery::measure_age;

/// The estimate is the maximum of two periods of this many round trips.
pub(super) const PERIOD_ROUND_COUNT: u8 = 5;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct AckAggregation {
    /// The maxima of the previous and the current period.
    pub extra_bytes: [u32; 2],
    pub round_count: u8,
    /// Since this time, ACKs have arrived faster than the bandwidth.
    pub burst_start: Instant,
    pub burst_bytes: u64,
}

impl AckAggregation {
    pub fn get_extra_bytes(&self) -> u32 {
        self.extra_bytes[0].max(self.extra_bytes[1])
    }

    /// In Startup the bandwidth lags, which looks like aggregation, so a period is one round trip.
    pub fn start_round(&mut self, is_in_startup: bool) {
        self.round_count += 1;
        if is_in_startup || self.round_count >= PERIOD_ROUND_COUNT {
            (self.extra_bytes, self.round_count) = ([self.extra_bytes[1], 0], 0);
        }
    }

    pub fn add_ack(&mut self, now: Instant, acked_bytes: u64, bandwidth: u64, window: u32) {
        let mut expected_bytes = compute_volume(bandwidth, measure_age(self.burst_start, now));
        if self.burst_bytes <= expected_bytes.into() {
            (self.burst_start, self.burst_bytes, expected_bytes) = (now, 0, 0);
        }
        self.burst_bytes += acked_bytes;
        let extra_bytes = (self.burst_bytes - u64::from(expected_bytes)).min(window.into());
        self.extra_bytes[1] = self.extra_bytes[1].max(extra_bytes as u32);
    }
}
