//! Turns the loss of tunnel datagrams into a least interval between those for one destination, so that
//! more packets share each (`journal/overload-collapse.md`).
//!
//! Loss makes both ends of every connection send more. The interval caps a link's datagram rate
//! whatever its packet rate. A thread measures the loss over all of its senders, and asks them for
//! the interval in the envelopes of its own datagrams.

use std::time::Duration;

use quic_handoff_types::{Instant, timing};
use rustc_hash::FxHashMap;

use super::envelope::{EnvelopeHeader, SenderTag};

/// A request and its reply can each wait this long.
const MAX_INTERVAL: Duration = timing::MAX_STALL.checked_div(6).unwrap();
/// The interval is this times the fraction of the datagrams that are lost.
const INTERVAL_PER_LOSS_RATE: Duration = MAX_INTERVAL.saturating_mul(4);
/// The interval falls by the elapsed time over this, because clients' retransmissions outlast a loss.
const DECAY_DIVISOR: u32 = 128;
/// A sample of the loss rate covers at least this time and this many datagrams, lost ones included.
const MIN_SAMPLE_TIME: Duration = Duration::from_millis(50);
const MIN_SAMPLE_COUNT: i64 = 256;

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// Deep queues lose nothing, but beyond this mean delay they cause probe timeouts as loss does.
const MAX_HARMLESS_DELAY: Duration = Duration::from_millis(50);
/// The interval is the excess over this.
const DELAY_DIVISOR: u32 = 4;
/// The mean delay is a moving average over about this many samples.
const DELAY_SAMPLE_COUNT: u32 = 16;

/// An interval that decays to zero.
#[derive(Clone, Copy, Default)]
struct DecayingInterval {
    zero_at: Instant,
}

impl DecayingInterval {
    fn get(self, now: Instant) -> Duration {
        (self.zero_at - now) / DECAY_DIVISOR
    }

    fn raise(&mut self, now: Instant, interval: Duration) {
        self.zero_at = (self.zero_at).max(now + interval.min(MAX_INTERVAL) * DECAY_DIVISOR);
    }
}

/// What one thread knows of the congestion of its tunnels.
#[derive(Default)]
pub struct Congestion {
    sample_start: Instant,
    received_count: i64,
    /// A late datagram is subtracted.
    lost_count: i64,
    mean_delay: Duration,
    local: DecayingInterval,
    announced: DecayingInterval,
    next_announcement_at: Instant,
    /// What other threads have asked for.
    requests: FxHashMap<SenderTag, DecayingInterval>,
    /// The largest of `local` and `requests`.
    largest: DecayingInterval,
}

impl Congestion {
    /// Records an authentic datagram. `gap` is the number of missing ones before it, or `None` if it is late.
    #[inline]
    pub(super) fn record_datagram(
        &mut self,
        now: Instant,
        header: &EnvelopeHeader,
        gap: Option<u64>,
    ) {
        if !header.requested_interval.is_zero() {
            self.record_request(now, header);
        }
        if header.has_client_traffic {
            self.received_count += 1;
            self.lost_count += gap.map_or(-1, |gap| gap as i64);
            if self.received_count + self.lost_count >= MIN_SAMPLE_COUNT
                && now - self.sample_start >= MIN_SAMPLE_TIME
            {
                self.finish_sample(now);
            }
        }
    }

    #[cold]
    fn record_request(&mut self, now: Instant, header: &EnvelopeHeader) {
        let tag = SenderTag::from_session_id(header.session_id);
        (self.requests.entry(tag).or_default()).raise(now, header.requested_interval);
        self.largest.raise(now, header.requested_interval);
    }

    #[cold]
    fn finish_sample(&mut self, now: Instant) {
        let loss_rate =
            self.lost_count.max(0) as f64 / (self.received_count + self.lost_count) as f64;
        (self.sample_start, self.received_count, self.lost_count) = (now, 0, 0);
        self.raise_interval(now, INTERVAL_PER_LOSS_RATE.mul_f64(loss_rate));
        self.requests.retain(|_, interval| now < interval.zero_at);
    }

    /// Records for how long queues have delayed a round trip through a tunnel.
    pub fn record_queueing_delay(&mut self, now: Instant, delay: Duration) {
        // One sample that spans a pause must not decide alone.
        let delay = delay.min(MAX_INTERVAL * DELAY_DIVISOR * 2);
        self.mean_delay = (self.mean_delay * (DELAY_SAMPLE_COUNT - 1) + delay) / DELAY_SAMPLE_COUNT;
        self.raise_interval(
            now,
            self.mean_delay.saturating_sub(MAX_HARMLESS_DELAY) / DELAY_DIVISOR,
        );
    }

    fn raise_interval(&mut self, now: Instant, interval: Duration) {
        self.local.raise(now, interval);
        self.largest.raise(now, interval);
    }

    /// The interval that this thread asks its senders for, and keeps to itself.
    pub(super) fn get_local_interval(&self, now: Instant) -> Duration {
        self.local.get(now)
    }

    /// About how much longer a round trip through the site takes, from packing and from queues.
    #[inline]
    pub fn estimate_delay(&self, now: Instant) -> Duration {
        match self.has_interval(now) {
            true => self.largest.get(now) * DELAY_DIVISOR,
            false => Duration::ZERO,
        }
    }

    /// The local interval as a fraction of the longest.
    #[inline]
    pub fn get_severity(&self, now: Instant) -> f64 {
        match now < self.local.zero_at {
            true => self.local.get(now).div_duration_f64(MAX_INTERVAL),
            false => 0.0,
        }
    }

    /// Whether senders that get no datagram from this thread should be told its interval now. That is so
    /// a few times a second while the congestion lasts, because they let it decay as this thread does.
    #[inline]
    pub fn poll_announcement(&mut self, now: Instant) -> bool {
        let is_due = now >= self.next_announcement_at
            && self.local.zero_at > self.announced.zero_at.max(now) + ANNOUNCEMENT_INTERVAL;
        if is_due {
            (self.announced, self.next_announcement_at) = (self.local, now + ANNOUNCEMENT_INTERVAL);
        }
        is_due
    }

    #[inline]
    pub(super) fn has_interval(&self, now: Instant) -> bool {
        now < self.largest.zero_at
    }

    /// The least time between two datagrams for the thread with `tag`.
    pub(super) fn get_interval(&self, now: Instant, tag: SenderTag) -> Duration {
        let requested = self.requests.get(&tag).copied().unwrap_or_default();
        requested.get(now).max(self.local.get(now))
    }
}
