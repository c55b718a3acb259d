//! The pace at which the directory repeats its messages.

use std::time::Duration;

use quic_handoff_peer::Backoff;
use quic_handoff_types::{Instant, Random};
use rand::seq::SliceRandom;

const FIRST_REPEAT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The most requests that leave at once, so that their answers fit the socket's buffer.
pub(crate) const MAX_BURST_LENGTH: usize = 256;

pub(crate) fn start_backoff(now: Instant) -> Backoff {
    Backoff::start(now, FIRST_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL)
}

/// Keeps `max_count` random elements of `requests`, so that silent receivers starve no others.
pub(crate) fn select_burst<T>(requests: &mut Vec<T>, max_count: usize, random: &mut Random) {
    if requests.len() > max_count {
        requests.shuffle(random);
        requests.truncate(max_count);
    }
}
