//! When unsent datagrams expire (`journal/datagram-expiry.md`).
//!
//! Times are microseconds on a clock of the queue's own, so a handoff rewrites no record.

use std::time::Duration;

use quic_handoff_snapshot::{self as snapshot, InvalidField, require};
use quic_handoff_types::{DatagramExpiry, Instant};

/// On a slow path, the time in the queue and the round trip add up to at most this.
const MAX_AGE_MICROS: i64 = 380_000;
/// However long the round trip is, a datagram may wait this long.
const MIN_LIFETIME_MICROS: i64 = 100_000;
/// Within this many round trips, slow start takes the least window beyond the size of the queue.
const BURST_ROUND_TRIP_COUNT: u32 = 8;
/// A round trip that exceeds the minimum by a quarter and by this much shows a queue in the path.
const MIN_QUEUING_DELAY: Duration = Duration::from_millis(20);
/// The bound of each duration, about 35 years. Sums of them cannot overflow.
const MAX_MICROS: i64 = 1 << 50;
/// The start of a backlog while the path has blocked no datagram.
const NO_BACKLOG: i64 = i64::MAX;

/// The estimates of the round-trip time.
#[derive(Clone, Copy, Debug, Default)]
pub struct RoundTrip {
    pub minimum: Duration,
    pub smoothed: Duration,
    /// The greater of `smoothed` and the latest sample.
    pub current: Duration,
    /// A probe has just been sent, and its answer may show that the round trip has grown.
    pub is_uncertain: bool,
}

/// Twice the time of a datagram's creation, or 1 plus twice its deadline.
#[derive(Clone, Copy)]
pub(super) struct Stamp(pub i64);

impl Stamp {
    fn encode(self) -> u64 {
        ((self.0 << 1) ^ (self.0 >> 63)) as u64
    }

    pub fn decode(zigzag: u64) -> Self {
        Self((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }
}

/// Decides which datagrams have expired at one instant.
#[derive(Clone, Copy)]
pub(super) struct Cutoff {
    now: i64,
    /// Datagrams without a deadline that were created earlier have expired.
    min_creation_time: i64,
}

impl Cutoff {
    pub fn is_path_too_slow(self) -> bool {
        self.min_creation_time > i64::MIN
    }
}

#[derive(Debug, Default)]
pub(super) struct Expiry {
    /// The queue's clock minus the node's.
    clock_offset: i64,
    /// Since when datagrams wait without a break, from the first time that the path blocked one of
    /// them, or [`NO_BACKLOG`]. Freezes do not count.
    backlog_start: i64,
    /// The backlog has no break before this time, even if expiry has emptied the queue.
    slow_until: i64,
    pub expired_count: u64,
}

fn convert_to_micros(duration: Duration) -> i64 {
    duration.as_micros().min(MAX_MICROS as u128) as i64
}

impl Expiry {
    #[inline]
    fn read_clock(&self, now: Instant) -> i64 {
        now.as_micros() as i64 + self.clock_offset
    }

    /// The stamp of a datagram that enters the queue at `now`.
    #[inline]
    pub fn create_stamp(
        &mut self,
        now: Instant,
        expiry: DatagramExpiry,
        is_queue_empty: bool,
    ) -> Stamp {
        let time = self.read_clock(now);
        if is_queue_empty && !self.has_recent_expiry(now) {
            self.backlog_start = NO_BACKLOG;
        }
        Stamp(match expiry {
            DatagramExpiry::OnSlowPath { age } => 2 * (time - convert_to_micros(age)),
            DatagramExpiry::After(lifetime) => 2 * (time + convert_to_micros(lifetime)) + 1,
            DatagramExpiry::Never => 2 * (time + MAX_MICROS) + 1,
        })
    }

    #[inline]
    pub fn has_recent_expiry(&self, now: Instant) -> bool {
        self.read_clock(now) < self.slow_until
    }

    /// Notes that the path accepts no datagram at `now`.
    #[inline]
    pub fn record_block(&mut self, now: Instant) {
        self.backlog_start = self.backlog_start.min(self.read_clock(now));
    }

    /// A backlog is the path's fault once it has lasted a lifetime and the congestion window has had
    /// the time to grow. A queue in the path shows that sooner, unless the round trip alone exceeds
    /// the age limit: expiry then cannot meet it, and the delay may have another cause.
    /// Unless the path `is_blocked`, the datagrams have only waited for the worker.
    #[inline]
    pub fn compute_cutoff(&self, now: Instant, rtt: RoundTrip, is_blocked: bool) -> Cutoff {
        let now = self.read_clock(now);
        let remaining_age = MAX_AGE_MICROS - convert_to_micros(rtt.current);
        let lifetime = remaining_age.max(MIN_LIFETIME_MICROS);
        let growth_time = if remaining_age < 0 {
            rtt.current * BURST_ROUND_TRIP_COUNT
        } else if rtt.smoothed > rtt.minimum + rtt.minimum / 4 + MIN_QUEUING_DELAY {
            Duration::ZERO
        } else {
            rtt.minimum * BURST_ROUND_TRIP_COUNT
        };
        let is_slow = now < self.slow_until
            || is_blocked
                && self.measure_backlog(now) > lifetime.max(convert_to_micros(growth_time))
                && !rtt.is_uncertain;
        Cutoff {
            now,
            min_creation_time: if is_slow { now - lifetime } else { i64::MIN },
        }
    }

    #[inline]
    fn measure_backlog(&self, now: i64) -> i64 {
        now - self.backlog_start.min(now)
    }

    /// Whether the datagram with `stamp` has expired. If so, it is counted.
    #[inline]
    pub fn check_stamp(&mut self, Stamp(stamp): Stamp, cutoff: Cutoff) -> bool {
        let (time, is_deadline) = (stamp >> 1, stamp & 1 == 1);
        let is_expired = time
            < if is_deadline {
                cutoff.now
            } else {
                cutoff.min_creation_time
            };
        if is_expired {
            self.expired_count = self.expired_count.saturating_add(1);
            if !is_deadline {
                self.slow_until = cutoff.now + MAX_AGE_MICROS;
            }
        }
        is_expired
    }

    /// Continues at `now`, `frozen_for` after the freeze that `base` stands for.
    pub fn resume(&mut self, base: Instant, now: Instant, frozen_for: Duration) {
        let frozen_micros = convert_to_micros(frozen_for);
        self.clock_offset += frozen_micros - convert_to_micros(now - base);
        self.backlog_start = self.backlog_start.saturating_add(frozen_micros);
        self.slow_until += frozen_micros;
    }

    /// The snapshot without the payloads, for unsent datagrams with `stamps`.
    pub fn to_snapshot(
        &self,
        frozen_at: Instant,
        stamps: impl Iterator<Item = Stamp>,
    ) -> snapshot::Datagrams {
        let &Self {
            clock_offset: _,
            backlog_start: _,
            slow_until,
            expired_count,
        } = self;
        let now = self.read_clock(frozen_at);
        let unsent_stamps =
            Vec::from_iter(stamps.map(|Stamp(stamp)| Stamp(stamp - 2 * now).encode()));
        let has_backlog = !unsent_stamps.is_empty() || now < slow_until;
        snapshot::Datagrams {
            received: Vec::new(),
            unsent: Vec::new(),
            unsent_stamps,
            backlog_micros: if has_backlog {
                self.measure_backlog(now) as u64
            } else {
                0
            },
            slow_micros: (slow_until - now).max(0) as u64,
            expired_count,
        }
    }

    /// The clock reads 0 at `base`, so the saved stamps are valid as they are.
    pub fn from_snapshot(saved: &snapshot::Datagrams, base: Instant) -> Result<Self, InvalidField> {
        let &snapshot::Datagrams {
            received: _,
            unsent: _,
            ref unsent_stamps,
            backlog_micros,
            slow_micros,
            expired_count,
        } = saved;
        let longest =
            (unsent_stamps.iter().copied()).fold(backlog_micros.max(slow_micros), u64::max);
        require(longest < 1 << 60, "datagrams times", longest, "below 2^60")?;
        Ok(Self {
            clock_offset: -(base.as_micros() as i64),
            backlog_start: match backlog_micros {
                0 => NO_BACKLOG,
                _ => -(backlog_micros as i64),
            },
            slow_until: slow_micros as i64,
            expired_count,
        })
    }
}
