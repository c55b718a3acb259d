//! Delivery rate samples (draft-ietf-ccwg-bbr, "Delivery Rate Samples").
//!
//! The draft stores the delivery state with each packet, which would double every connection's records.
//! Here a few checkpoints in each round trip store it, and each serves the packets up to the next.

use std::collections::VecDeque;

use quic_handoff_types::Instant;

use super::super::AckEvent;
use crate::recovery::measure_age;

/// A sample therefore covers up to this fraction of a round trip more than the draft's.
const CHECKPOINTS_PER_RTT: u64 = 16;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RateSample {
    /// In bytes per second.
    pub bandwidth: u64,
    /// The bytes that were delivered while the packet was in flight.
    pub volume: u32,
    /// Whether the sender has left the path idle, so that the sample is only a lower bound.
    pub is_app_limited: bool,
}

#[derive(Clone, Copy, Debug, Default)]
struct Progress {
    delivered_bytes: u64,
    delivered_at: Instant,
    /// The send time of the latest delivered packet.
    sent_at: Instant,
}

#[derive(Clone, Copy, Debug)]
struct Checkpoint {
    first_number: u64,
    progress: Progress,
    is_app_limited: bool,
}

/// It is not part of a snapshot, and restarts after a freeze, so no sample spans one.
#[derive(Clone, Debug, Default)]
pub(super) struct DeliverySampler {
    progress: Progress,
    checkpoints: VecDeque<Checkpoint>,
    /// The send time of the latest packet that the path had to wait for.
    idle_until: Instant,
}

impl DeliverySampler {
    /// Makes the samples that cover `now` application-limited.
    pub fn mark_app_limited(&mut self, now: Instant) {
        self.idle_until = now;
    }

    /// `is_alone` tells that no other packet is in flight.
    pub fn on_packet_sent(&mut self, now: Instant, number: u64, is_alone: bool, rtt_micros: u32) {
        if is_alone || self.checkpoints.is_empty() {
            self.checkpoints.clear();
            (self.progress.delivered_at, self.progress.sent_at) = (now, now);
            self.mark_app_limited(now);
        }
        let (progress, is_app_limited) = (self.progress, self.idle_until >= self.progress.sent_at);
        match self.checkpoints.back_mut() {
            Some(last)
                if measure_age(last.progress.delivered_at, progress.delivered_at)
                    <= u64::from(rtt_micros) / CHECKPOINTS_PER_RTT =>
            {
                last.is_app_limited |= is_app_limited;
            }
            _ => self.checkpoints.push_back(Checkpoint {
                first_number: number,
                progress,
                is_app_limited,
            }),
        }
    }

    /// An interval below `min_rtt_micros` gives no sample.
    pub fn take_sample(&mut self, ack: &AckEvent, min_rtt_micros: u32) -> Option<RateSample> {
        self.progress = Progress {
            delivered_bytes: self.progress.delivered_bytes + ack.sampled_bytes,
            delivered_at: self.progress.delivered_at.max(ack.received_at),
            sent_at: self.progress.sent_at.max(ack.sent_at),
        };
        while (self.checkpoints.get(1)).is_some_and(|next| next.first_number <= ack.number) {
            self.checkpoints.pop_front();
        }
        let checkpoint = (self.checkpoints.front()).filter(|it| it.first_number <= ack.number)?;
        let (start, end) = (checkpoint.progress, self.progress);
        let micros = measure_age(start.delivered_at, end.delivered_at)
            .max(measure_age(start.sent_at, end.sent_at));
        let byte_count = end.delivered_bytes - start.delivered_bytes;
        (micros >= min_rtt_micros.max(1).into()).then(|| RateSample {
            bandwidth: byte_count.saturating_mul(1_000_000) / micros,
            volume: byte_count.try_into().unwrap_or(u32::MAX),
            is_app_limited: checkpoint.is_app_limited,
        })
    }
}
