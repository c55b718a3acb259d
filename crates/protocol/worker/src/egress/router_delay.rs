//! Measures how long a worker's replies wait in each router thread.
//!
//! A router's cost is per packet, and its buffers hold seconds of them, so congestion control reacts
//! only when they overflow. While a router is behind, each of its connections therefore sends less
//! often, and its frames share packets (`journal/groups.md`).
//!
//! The measurement is an *echo*: a record among the replies that the router relays back to the worker.

use std::time::Duration;

use bytes::{Buf, BufMut};
use quic_handoff_routing::{Destination, Incarnation, MemberTable};
use quic_handoff_types::{Instant, timing};
use rustc_hash::FxHashMap;

/// It is prime, so that it does not match the period of a fan-out.
const REPLIES_PER_ECHO: u32 = 61;
/// A router works off a burst within this time.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(20);
const MIN_ECHO_INTERVAL: Duration = MAX_QUEUEING_DELAY.checked_div(2).unwrap();
const MAX_SEND_INTERVAL: Duration = timing::MAX_STALL.checked_div(2).unwrap();
/// The send interval falls by the elapsed time over this. Following the delay down would oscillate.
const DECAY_DIVISOR: u32 = 8;
/// The path's own delay is the least round trip of one to two such periods, because a route can change.
const MIN_RTT_PERIOD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct RouterDelays {
    threads: FxHashMap<(Incarnation, u8), RouterThread>,
    reply_count: u32,
    pub(super) sampled_routers: Vec<Destination>,
    /// The latest `expires_at` of `threads`.
    expires_at: Instant,
}

#[derive(Default)]
struct RouterThread {
    next_echo_at: Instant,
    /// The least round trips of the previous and of the current [`MIN_RTT_PERIOD`].
    min_rtts: Option<[Duration; 2]>,
    period_end: Instant,
    echo_received_at: Instant,
    /// When the send interval has decayed to zero.
    expires_at: Instant,
}

impl RouterThread {
    /// Returns the path's own delay.
    fn record_rtt(&mut self, now: Instant, rtt: Duration) -> Duration {
        let [previous, current] = self.min_rtts.get_or_insert([rtt; 2]);
        if now >= self.period_end {
            *previous = std::mem::replace(current, rtt);
            self.period_end = now + MIN_RTT_PERIOD;
        }
        *current = rtt.min(*current);
        *previous.min(current)
    }

    fn get_send_interval(&self, now: Instant) -> Duration {
        (self.expires_at - now) / DECAY_DIVISOR
    }
}

impl RouterDelays {
    pub(super) fn retain_members(&mut self, members: &MemberTable) {
        let is_member = |id| members.routers().iter().any(|it| it.incarnation == id);
        self.threads.retain(|key, _| is_member(key.0));
    }

    #[inline]
    pub(super) fn record_reply(&mut self, router: &Destination) {
        self.reply_count += 1;
        if self.reply_count == REPLIES_PER_ECHO {
            self.reply_count = 0;
            self.sampled_routers.push(*router);
        }
    }

    /// The destination and the payload of the next echo that is due.
    #[inline]
    pub(super) fn poll_echo(&mut self, now: Instant) -> Option<(Destination, Vec<u8>)> {
        loop {
            let router = self.sampled_routers.pop()?;
            let key = (router.incarnation, router.worker_index);
            let thread = self.threads.entry(key).or_default();
            if now >= thread.next_echo_at {
                thread.next_echo_at = now + MIN_ECHO_INTERVAL;
                let mut echo = Vec::new();
                echo.put_u64(router.incarnation.0);
                echo.put_u8(router.worker_index);
                echo.put_u64(now.as_micros());
                return Some((router, echo));
            }
        }
    }

    /// Returns the round trip of `echo`, and for how long queues have delayed it.
    pub(super) fn handle_echo(
        &mut self,
        now: Instant,
        mut echo: &[u8],
    ) -> Option<(Duration, Duration)> {
        let incarnation = Incarnation(echo.try_get_u64().ok()?);
        let thread = (self.threads).get_mut(&(incarnation, echo.try_get_u8().ok()?))?;
        let rtt = now - Instant::from_micros(echo.try_get_u64().ok()?);
        let min_rtt = thread.record_rtt(now, rtt);
        // It rises no faster than time passes, so the burst of echoes after a pause has little effect.
        let elapsed = now - std::mem::replace(&mut thread.echo_received_at, now);
        let send_interval = (rtt.saturating_sub(min_rtt + MAX_QUEUEING_DELAY))
            .min(thread.get_send_interval(now) + elapsed.min(MAX_QUEUEING_DELAY))
            .min(MAX_SEND_INTERVAL);
        thread.expires_at = thread.expires_at.max(now + send_interval * DECAY_DIVISOR);
        self.expires_at = self.expires_at.max(thread.expires_at);
        Some((rtt, rtt - min_rtt))
    }

    #[inline]
    pub(super) fn is_any_behind(&self, now: Instant) -> bool {
        now < self.expires_at
    }

    /// The least time between two turns of a connection behind `router`, if that is behind.
    pub(super) fn get_send_interval(&self, now: Instant, router: &Destination) -> Option<Duration> {
        let thread = (self.threads).get(&(router.incarnation, router.worker_index))?;
        (now < thread.expires_at).then(|| thread.get_send_interval(now))
    }
}

#[cfg(test)]
mod tests {
    use quic_handoff_routing::{Channel, Endpoint};

    use super::*;

    #[test]
    fn lasting_rise_of_the_round_trip_stops_counting_as_a_queue() {
        let endpoint = Endpoint {
            site_address: ([192, 0, 2, 1], 7000).into(),
            incarnation: Incarnation(1),
            worker_count: 1,
        };
        let router = endpoint.get_destination(0, Channel::Tunnel);
        let (mut delays, mut now) = (RouterDelays::default(), Instant::default());
        for (rtt_ms, duration_s, expected) in [(1, 2, false), (140, 2, true), (140, 12, false)] {
            let end_time = now + Duration::from_secs(duration_s);
            while now < end_time {
                (0..REPLIES_PER_ECHO).for_each(|_| delays.record_reply(&router));
                let (_, echo) = delays.poll_echo(now).unwrap();
                delays.handle_echo(now + Duration::from_millis(rtt_ms), &echo);
                now += MIN_ECHO_INTERVAL;
            }
            let is_behind = delays.is_any_behind(now + Duration::from_millis(rtt_ms));
            assert_eq!(is_behind, expected, "{rtt_ms} ms");
        }
    }
}
