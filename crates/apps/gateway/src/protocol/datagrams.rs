//! Datagrams that wait, and the count of those that are dropped.

use std::collections::VecDeque;

use quic_handoff_application::{Instant, Metrics};
use serde::{Deserialize, Serialize};

/// The least that a datagram counts against a queue's limit.
const MIN_COST: usize = 128;

/// Datagrams in order, each with the time of its arrival in microseconds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct DatagramQueue {
    datagrams: VecDeque<(u64, Vec<u8>)>,
    cost: usize,
}

impl DatagramQueue {
    /// Appends `payload`, and drops the oldest datagrams above `max_bytes`. Returns their count.
    #[must_use]
    pub fn push(&mut self, now: Instant, payload: &[u8], max_bytes: usize) -> usize {
        self.cost += payload.len().max(MIN_COST);
        self.datagrams
            .push_back((now.as_micros(), payload.to_vec()));
        let mut dropped_count = 0;
        while self.cost > max_bytes && self.pop().is_some() {
            dropped_count += 1;
        }
        dropped_count
    }

    /// The oldest datagram, and when it arrived.
    pub fn peek(&self) -> Option<(Instant, &[u8])> {
        let (time, payload) = self.datagrams.front()?;
        Some((Instant::from_micros(*time), payload))
    }

    pub fn pop(&mut self) -> Option<Vec<u8>> {
        let (_, payload) = self.datagrams.pop_front()?;
        self.cost -= payload.len().max(MIN_COST);
        Some(payload)
    }

    pub fn len(&self) -> usize {
        self.datagrams.len()
    }

    /// Removes all datagrams, and frees their memory.
    pub fn take_all(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        (std::mem::take(self).datagrams.into_iter()).map(|(_, payload)| payload)
    }
}

/// Why a node or a connector dropped a datagram. `docs/gateway.md` explains each label.
#[derive(Clone, Copy, Debug)]
pub enum DropReason {
    NoSession,
    QueueFull,
    LinkDown,
    LinkBacklog,
    LinkCongestion,
    TooLong,
    BackendError,
    BackendOverflow,
    Expired,
}

const LABELS: [&str; 9] = [
    "no_session",
    "queue_full",
    "link_down",
    "link_backlog",
    "link_congestion",
    "too_long",
    "backend_error",
    "backend_overflow",
    "expired",
];

#[derive(Clone, Copy, Debug, Default)]
pub struct DropCounts([u64; LABELS.len()]);

impl DropCounts {
    pub fn add(&mut self, reason: DropReason, count: usize) {
        self.0[reason as usize] += count as u64;
    }

    pub fn report_metrics(&self, metrics: &mut Metrics) {
        for (label, count) in LABELS.into_iter().zip(self.0) {
            let help = "Datagrams that were dropped, by reason";
            metrics.add_counter("dropped_datagrams", help, &[("reason", label)], count);
        }
    }
}
