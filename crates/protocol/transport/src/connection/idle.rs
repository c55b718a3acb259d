//! The idle timeout and keep-alives
//! ([RFC 9000 §10.1](https://www.rfc-editor.org/rfc/rfc9000#section-10.1)).
//!
//! Backed-off retransmissions can all fall into outages, on either side. So the server tests a
//! silent client's liveness with PING frames at a fixed interval before the timeout. If the answer
//! shows no loss, the test is not repeated, and an idle connection still times out.

use std::time::Duration;

use quic_handoff_snapshot as snapshot;
use quic_handoff_types::Instant;

use crate::deadline::{decode_deadline, encode_deadline};

/// A shorter silence starts no liveness test, unless the idle timeout is near.
const USUAL_SILENCE_MICROS: u64 = 5_000_000;
/// A shorter idle timeout gets no liveness test.
const MIN_TESTED_TIMEOUT_MICROS: u64 = 2_000_000;
/// The number of PING frames between the start of a liveness test and the client's idle timeout.
const PING_COUNT: u64 = 8;
const MIN_PING_INTERVAL_MICROS: u64 = 100_000;

pub(super) struct IdleTimer {
    /// The negotiated timeout. It saturates, so `u64::MAX` disables the timer.
    timeout_micros: u64,
    expires_at: Instant,
    keep_alive_at: Instant,
    /// Whether no ack-eliciting packet has been sent since the last packet arrived.
    restarts_on_send: bool,
    is_ping_due: bool,
    /// `keep_alive_at` has expired, and only PING and ACK frames have been exchanged since.
    is_testing_liveness: bool,
}

impl IdleTimer {
    /// A `timeout` of zero sets no limit, as in the transport parameter.
    pub(super) fn new(timeout: Duration) -> Self {
        let mut timer = Self {
            timeout_micros: u64::MAX,
            expires_at: Instant::NEVER,
            keep_alive_at: Instant::NEVER,
            restarts_on_send: false,
            is_ping_due: false,
            is_testing_liveness: false,
        };
        timer.limit_timeout(timeout);
        timer
    }

    pub(super) fn timeout(&self) -> Duration {
        Duration::from_micros(self.timeout_micros)
    }

    /// Lowers the timeout to `timeout`, unless that is zero.
    pub(super) fn limit_timeout(&mut self, timeout: Duration) {
        if !timeout.is_zero() {
            self.timeout_micros = self
                .timeout_micros
                .min(timeout.as_micros().try_into().unwrap_or(u64::MAX));
        }
    }

    /// With `is_ack_missing`, the packet does not show that the client hears the server. The
    /// client's idle timer may be running out, so the packet postpones no PING.
    #[inline]
    pub(super) fn record_received(
        &mut self,
        now: Instant,
        pto: Duration,
        keep_alive_interval: Option<Duration>,
        is_ack_missing: bool,
    ) {
        let previous_keep_alive_at = self.keep_alive_at;
        self.restart(now, pto);
        self.restarts_on_send = true;
        self.keep_alive_at = keep_alive_interval.map_or(Instant::NEVER, |interval| now + interval);
        if !self.is_testing_liveness {
            self.schedule_liveness_test(now);
        }
        if is_ack_missing {
            self.keep_alive_at = self.keep_alive_at.min(previous_keep_alive_at);
        }
    }

    /// Precedes [`Self::record_received`] for a packet that shows that the connection is not idle.
    #[inline]
    pub(super) fn end_liveness_test(&mut self) {
        self.is_testing_liveness = false;
    }

    #[inline]
    pub(super) fn record_ack_eliciting_sent(&mut self, now: Instant, pto: Duration) {
        let is_ping = std::mem::take(&mut self.is_ping_due);
        if self.restarts_on_send {
            self.restarts_on_send = false;
            self.restart(now, pto);
            if self.is_testing_liveness && !is_ping {
                self.is_testing_liveness = false;
                self.schedule_liveness_test(now);
            }
        }
    }

    #[inline]
    fn schedule_liveness_test(&mut self, now: Instant) {
        if let Some(silence) = self.get_tested_silence_micros() {
            let start = Instant::from_micros(now.as_micros().saturating_add(silence));
            self.keep_alive_at = self.keep_alive_at.min(start);
        }
    }

    /// The silence that starts a liveness test. Many clients send a keep-alive at half of the timeout.
    #[inline]
    pub(super) fn get_tested_silence_micros(&self) -> Option<u64> {
        let sixteenth = self.timeout_micros / 16;
        (MIN_TESTED_TIMEOUT_MICROS..u64::MAX)
            .contains(&self.timeout_micros)
            .then(|| USUAL_SILENCE_MICROS.clamp(9 * sixteenth, 14 * sixteenth))
    }

    #[inline]
    fn restart(&mut self, now: Instant, pto: Duration) {
        let micros = self.timeout_micros.max(3 * pto.as_micros() as u64);
        self.expires_at = Instant::from_micros(now.as_micros().saturating_add(micros));
    }

    /// Makes the next packet ack-eliciting, and sends one if there is no other.
    pub(super) fn request_ping(&mut self) {
        self.is_ping_due = true;
    }

    #[inline]
    pub(super) fn is_ping_due(&self) -> bool {
        self.is_ping_due
    }

    #[inline]
    pub(super) fn next_timeout(&self) -> Instant {
        self.expires_at.min(self.keep_alive_at)
    }

    /// Returns whether the connection has timed out.
    pub(super) fn handle_timeout(&mut self, now: Instant) -> bool {
        if self.keep_alive_at <= now {
            self.keep_alive_at =
                self.get_tested_silence_micros()
                    .map_or(Instant::NEVER, |silence| {
                        let interval = (self.timeout_micros - silence) / PING_COUNT;
                        now + Duration::from_micros(interval.max(MIN_PING_INTERVAL_MICROS))
                    });
            // The PING restarts the timer of a client that gets it. If that client's window is full,
            // it answers only at its probe timeout, which can double the silence.
            if !self.is_testing_liveness && self.keep_alive_at != Instant::NEVER {
                self.expires_at += self.timeout();
                self.restarts_on_send = false;
            }
            self.is_testing_liveness = true;
            self.is_ping_due = true;
        }
        self.expires_at <= now
    }

    /// Whether the liveness test ends early, because no client has reached the worker for
    /// `worker_silence`. A client that only answers late would not be the sole one after an outage.
    pub(super) fn is_ingress_lost(&self, worker_silence: Duration, pto: Duration) -> bool {
        let timeout = self.timeout().max(3 * pto);
        self.is_testing_liveness && self.is_ping_due && worker_silence >= timeout * 11 / 8
    }

    /// Converts the timers from `base` as the time of the freeze to `now - frozen_for`. They run
    /// during a freeze, because the client's do.
    pub(super) fn rebase_timers(&mut self, base: Instant, now: Instant, frozen_for: Duration) {
        for deadline in [&mut self.expires_at, &mut self.keep_alive_at] {
            if *deadline != Instant::NEVER {
                *deadline = now + (*deadline - base).saturating_sub(frozen_for);
            }
        }
    }

    pub(super) fn to_snapshot(&self, frozen_at: Instant) -> snapshot::IdleTimer {
        let &Self {
            timeout_micros,
            expires_at,
            keep_alive_at,
            restarts_on_send,
            is_ping_due,
            is_testing_liveness,
        } = self;
        snapshot::IdleTimer {
            timeout_micros,
            expiry_micros: encode_deadline(expires_at, frozen_at),
            keep_alive_micros: encode_deadline(keep_alive_at, frozen_at),
            restarts_on_send,
            is_ping_due,
            is_testing_liveness,
        }
    }

    pub(super) fn from_snapshot(saved: &snapshot::IdleTimer, base: Instant) -> Self {
        let &snapshot::IdleTimer {
            timeout_micros,
            expiry_micros,
            keep_alive_micros,
            restarts_on_send,
            is_ping_due,
            is_testing_liveness,
        } = saved;
        Self {
            timeout_micros,
            expires_at: decode_deadline(expiry_micros, base),
            keep_alive_at: decode_deadline(keep_alive_micros, base),
            restarts_on_send,
            is_ping_due,
            is_testing_liveness,
        }
    }
}
