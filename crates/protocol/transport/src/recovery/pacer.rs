//! A token bucket that spreads a congestion window over a round trip
//! ([RFC 9002 §7.7](https://www.rfc-editor.org/rfc/rfc9002#section-7.7)).

use std::time::Duration;

use quic_handoff_types::Instant;

use super::congestion::INITIAL_WINDOW;
use super::measure_age;

/// The bucket holds this much sending time, so that a coarse timer does not reduce the rate.
pub(super) const BURST_MICROS: u64 = 2000;
const MAX_BURST_BYTES: u64 = 256 << 10;

/// The pacing rate: `bytes` in each `micros`. Both are positive.
#[derive(Clone, Copy, Debug)]
pub struct Rate {
    pub bytes: u64,
    pub micros: u64,
    /// The bucket holds at least this many bytes, which is one packet or more.
    pub min_burst_size: u32,
    /// The bucket also keeps the tokens that a late timer has left unused, for up to this time.
    pub max_late_micros: u64,
}

impl Rate {
    #[inline]
    fn compute_burst_size(self) -> u64 {
        (BURST_MICROS * self.bytes / self.micros).clamp(self.min_burst_size.into(), MAX_BURST_BYTES)
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Pacer {
    /// Bytes that may be sent at once.
    tokens: u32,
    refilled_at: Instant,
    /// When a packet that was refused can be sent.
    deadline: Instant,
}

impl Pacer {
    /// A pacer whose first burst is `tokens` bytes, and at most the initial window.
    pub fn new(now: Instant, tokens: u32) -> Self {
        Self {
            tokens: tokens.min(INITIAL_WINDOW),
            refilled_at: now,
            deadline: Instant::NEVER,
        }
    }

    /// Whether `size` bytes may be sent now. If not, it sets the deadline.
    #[inline]
    pub fn check_send(&mut self, now: Instant, size: u16, rate: Rate) -> bool {
        if self.deadline <= now {
            self.handle_timeout(now, rate);
        }
        let tokens = self.count_tokens(now, rate);
        if tokens != self.tokens || tokens >= rate.min_burst_size {
            self.tokens = tokens;
            self.refilled_at = now;
        }
        let deficit = u64::from(u32::from(size).min(INITIAL_WINDOW).saturating_sub(tokens));
        self.deadline = match deficit {
            0 => Instant::NEVER,
            _ => now + Duration::from_micros((deficit * rate.micros).div_ceil(rate.bytes)),
        };
        deficit == 0
    }

    #[inline]
    pub fn count_tokens(&self, now: Instant, rate: Rate) -> u32 {
        let Self {
            tokens,
            refilled_at,
            deadline: _,
        } = *self;
        let earned = measure_age(refilled_at, now).saturating_mul(rate.bytes) / rate.micros;
        let (tokens, capacity) = (u64::from(tokens), rate.compute_burst_size());
        // The surplus of a late timer is for a backlog, and lapses if there is none.
        let surplus = match rate.max_late_micros {
            0 => 0,
            _ => tokens.saturating_sub(earned),
        };
        earned.saturating_add(tokens).min(capacity.max(surplus)) as u32
    }

    pub fn is_full(&self, now: Instant, rate: Rate) -> bool {
        u64::from(self.count_tokens(now, rate)) == rate.compute_burst_size()
    }

    /// Charges a sent packet, unless it overtook a refused one. Probes and connection ID rotations
    /// are exempt from pacing, and at a low rate a series of them would starve the refused packet.
    #[inline]
    pub fn spend_tokens(&mut self, size: u16) {
        if self.deadline == Instant::NEVER {
            self.tokens = self.tokens.saturating_sub(size.into());
        }
    }

    #[inline]
    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    /// Ends the wait, once `now` has reached the deadline.
    pub fn handle_timeout(&mut self, now: Instant, rate: Rate) {
        let late_micros = measure_age(self.deadline, now).min(rate.max_late_micros);
        if late_micros > 0 {
            let late_tokens =
                (late_micros.saturating_mul(rate.bytes) / rate.micros).min(MAX_BURST_BYTES);
            self.tokens = self.count_tokens(self.deadline, rate) + late_tokens as u32;
            self.refilled_at = now;
        }
        self.deadline = Instant::NEVER;
    }
}
