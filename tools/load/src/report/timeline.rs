//! Delay over wall-clock time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Ten minutes. Older buckets are discarded, which bounds the memory of a long run.
const MAX_BUCKET_COUNT: usize = 30_000;

/// Buckets of [`Timeline::BUCKET_MS`], by their start in milliseconds since the Unix epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline(pub BTreeMap<u64, TimelineBucket>);

/// The messages that unimpaired connections of 15 Hz or more scheduled during one bucket.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TimelineBucket {
    /// The number of messages.
    pub message_count: u64,
    /// The sum of their delays.
    pub total_delay_us: u64,
    /// Their largest delay.
    pub max_delay_us: u64,
    /// The generator's largest lag.
    pub max_lag_us: u64,
    /// Connections of any class that first saw another `server_id`.
    pub moved_count: u64,
}

impl Timeline {
    /// The length of a bucket.
    pub const BUCKET_MS: u64 = 20;

    pub(crate) fn get_bucket(&mut self, unix_us: u64) -> &mut TimelineBucket {
        if self.0.len() > MAX_BUCKET_COUNT {
            self.0.pop_first();
        }
        let start_ms = unix_us / 1000 / Self::BUCKET_MS * Self::BUCKET_MS;
        self.0.entry(start_ms).or_default()
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (&start_ms, other) in &other.0 {
            self.0.entry(start_ms).or_default().merge(other);
        }
    }
}

impl TimelineBucket {
    /// Adds the messages of `other`.
    pub fn merge(&mut self, other: &Self) {
        self.message_count += other.message_count;
        self.total_delay_us += other.total_delay_us;
        self.max_delay_us = self.max_delay_us.max(other.max_delay_us);
        self.max_lag_us = self.max_lag_us.max(other.max_lag_us);
        self.moved_count += other.moved_count;
    }

    pub(crate) fn record_delay(&mut self, delay: Duration) {
        let delay_us = delay.as_micros() as u64;
        self.message_count += 1;
        self.total_delay_us += delay_us;
        self.max_delay_us = self.max_delay_us.max(delay_us);
    }
}
