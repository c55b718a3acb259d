//! The connections and groups whose last attempts have shown that they exceed the stall budget.
//!
//! An attempt calls the application's `save`, which stalls every client of the worker, or fills the
//! peer link. So it is repeated only after a growing delay, which outlasts the rounds of a drain.

use std::time::Duration;

use quic_handoff_types::{ConnectionKey, Instant};
use rustc_hash::FxHashMap;

/// The delay after each overrun. The first is short, because a pause of the process looks the same.
const RETRY_DELAYS: [Duration; 3] = [
    Duration::from_secs(1),
    Duration::from_secs(8),
    Duration::from_secs(30),
];
/// An overrun is forgotten this long after its delay has ended.
const RETENTION: Duration = Duration::from_secs(30);

/// For each key, the number of its overruns and the time of the latest.
#[derive(Default)]
pub(super) struct Overruns(FxHashMap<ConnectionKey, (usize, Instant)>);

impl Overruns {
    pub fn record_overrun(&mut self, now: Instant, key: ConnectionKey) {
        (self.0).retain(|_, (count, time)| now < *time + get_retry_delay(*count) + RETENTION);
        let (count, time) = self.0.entry(key).or_default();
        (*count, *time) = (*count + 1, now);
    }

    /// With `is_close_near`, only the first delay applies, because a longer one would end after the
    /// drain has closed `key`.
    pub fn is_delayed(&self, now: Instant, key: ConnectionKey, is_close_near: bool) -> bool {
        self.0.get(&key).is_some_and(|&(count, time)| {
            now < time + get_retry_delay(if is_close_near { 1 } else { count })
        })
    }
}

fn get_retry_delay(overrun_count: usize) -> Duration {
    RETRY_DELAYS[overrun_count.min(RETRY_DELAYS.len()) - 1]
}
