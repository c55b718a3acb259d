//! The emulated access link of one client: delay, jitter, loss, outages, rate and rebinding.
//!
//! The whole round-trip time is injected into received packets. Neither endpoint can distinguish
//! that from a symmetric delay, and it needs one timer for each round trip instead of two.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::BytesMut;
use quic_handoff_types::Instant;
use rand::RngExt;

use super::FastRandom;
use super::schedule::Schedule;
use crate::workload::ClientProfile;

/// The queue of a rate-limited link holds this much time, or one round trip if that is more.
const MIN_QUEUE_TIME: Duration = Duration::from_millis(50);

pub(super) struct DelayedPacket {
    due_at: Instant,
    pub injected_delay: Duration,
    pub bytes: BytesMut,
}

pub(super) struct Link {
    queue: VecDeque<DelayedPacket>,
    /// The due times of the first and the last packet, copied to save cache misses.
    first_due_at: Instant,
    last_due_at: Instant,
    random: FastRandom,
    rtt: Duration,
    jitter: Duration,
    loss_probability: f64,
    /// The random losses of received packets that were drawn, and are yet to be applied.
    deferred_loss_count: u32,
    micros_per_byte: f64,
    /// When the rate-limited link has sent its queue, in fractional microseconds.
    busy_until_micros: f64,
    outages: Schedule,
    outage_duration: Duration,
    outage_end: Instant,
    pub is_blackhole: bool,
    /// Increments at each rebinding.
    pub path: u32,
}

impl Link {
    pub fn new(profile: &ClientProfile, now: Instant, mut random: FastRandom) -> Self {
        let impairment = profile
            .class
            .impairment
            .as_ref()
            .filter(|_| profile.is_impaired);
        let outage = impairment.and_then(|it| it.outage);
        let downlink_mbit_s = profile.class.downlink_mbit_s;
        Self {
            queue: VecDeque::new(),
            first_due_at: Instant::NEVER,
            last_due_at: now,
            rtt: profile.rtt,
            jitter: impairment.map_or(Duration::ZERO, |it| it.jitter),
            loss_probability: impairment.map_or(0.0, |it| it.loss_percent / 100.0),
            deferred_loss_count: 0,
            micros_per_byte: downlink_mbit_s.map_or(0.0, |rate| 8.0 / (rate * profile.rate_scale)),
            busy_until_micros: 0.0,
            outages: Schedule::periodic(now, outage.map(|it| it.interval), &mut random),
            outage_duration: outage.map_or(Duration::ZERO, |it| it.duration),
            outage_end: now,
            is_blackhole: false,
            path: 0,
            random,
        }
    }

    /// Ends loss, outages and the rate limit. With `removes_delay`, it ends the delay too.
    pub fn remove_impairments(&mut self, removes_delay: bool) {
        self.loss_probability = 0.0;
        self.deferred_loss_count = 0;
        self.micros_per_byte = 0.0;
        self.outages = Schedule::NEVER;
        if removes_delay {
            self.rtt = Duration::ZERO;
            self.jitter = Duration::ZERO;
        }
    }

    /// Decides whether the link drops one sent packet.
    pub fn draw_loss(&mut self, now: Instant) -> bool {
        self.poll_outage(now) || self.draw_random_loss()
    }

    fn draw_random_loss(&mut self) -> bool {
        self.loss_probability > 0.0 && self.random.random_bool(self.loss_probability)
    }

    /// Whether the link drops every packet at `now`.
    fn poll_outage(&mut self, now: Instant) -> bool {
        while let Some(start) = self.outages.pop_due(now, &mut self.random) {
            self.outage_end = start + self.outage_duration;
        }
        self.is_blackhole || now < self.outage_end
    }

    /// Queues a received packet. Returns false if the link drops it. While `defers_loss` returns true, a
    /// random loss moves to a later packet, so the loss rate stays the same.
    pub fn enqueue_packet(
        &mut self,
        now: Instant,
        path: u32,
        bytes: &[u8],
        defers_loss: impl FnOnce() -> bool,
    ) -> bool {
        if path != self.path || self.poll_outage(now) {
            return false;
        }
        self.deferred_loss_count += u32::from(self.draw_random_loss());
        if self.deferred_loss_count > 0 && !defers_loss() {
            self.deferred_loss_count -= 1;
            return false;
        }
        let mut due_at = now + self.rtt;
        if self.micros_per_byte > 0.0 {
            let queue_micros = (self.busy_until_micros - now.as_micros() as f64).max(0.0);
            let queue_time = Duration::from_micros(queue_micros as u64);
            if queue_time > self.rtt.max(MIN_QUEUE_TIME) {
                return false;
            }
            self.busy_until_micros =
                now.as_micros() as f64 + queue_micros + bytes.len() as f64 * self.micros_per_byte;
            due_at += queue_time;
        }
        if !self.jitter.is_zero() {
            due_at += self.jitter.mul_f64(self.random.random());
        }
        self.last_due_at = self.last_due_at.max(due_at);
        self.first_due_at = self.first_due_at.min(self.last_due_at);
        self.queue.push_back(DelayedPacket {
            due_at: self.last_due_at,
            injected_delay: self.last_due_at - now,
            bytes: bytes.into(),
        });
        true
    }

    pub fn next_deadline(&self) -> Instant {
        self.first_due_at
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<DelayedPacket> {
        if self.first_due_at > now {
            return None;
        }
        let packet = self.queue.pop_front();
        self.first_due_at = self.queue.front().map_or(Instant::NEVER, |it| it.due_at);
        packet
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Workload;

    /// The indices of the packets that a lossy link drops, if it defers losses for the first `deferred_count`.
    fn list_drops(deferred_count: usize) -> Vec<usize> {
        let text = "class = [{ name = 'lossy', datagrams = { rate_hz = 1, bytes = 80 }, \
            impairment = { fraction = 1, loss_percent = 10 } }]";
        let profile = &Workload::parse(text).unwrap().plan_clients(1, 0)[0];
        let now = Instant::default();
        let mut link = Link::new(profile, now, FastRandom::seed_from_u64(0));
        let is_dropped =
            |&index: &usize| !link.enqueue_packet(now, 0, &[0], || index < deferred_count);
        (0..1000).filter(is_dropped).collect()
    }

    #[test]
    fn deferred_losses_hit_later_packets() {
        let (immediate, deferred) = (list_drops(0), list_drops(200));
        assert!(immediate[0] < 200);
        assert_eq!((deferred[0], deferred.len()), (200, immediate.len()));
    }
}
