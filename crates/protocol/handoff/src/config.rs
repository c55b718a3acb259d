//! Limits and timeouts. No safety property depends on them.

use std::time::Duration;

use quic_handoff_types::{ServerId, timing};

/// The settings of one worker's [`HandoffEndpoint`](crate::HandoffEndpoint).
#[derive(Clone, Debug)]
pub struct Config {
    /// The number of workers on this node.
    pub worker_count: u8,
    /// The worker gets one part in this many of the node-wide limits, and at least an equal share.
    pub limit_divisor: usize,
    /// The largest message that the host can send, at least 512 bytes.
    pub max_message_size: usize,
    /// The least time over which a drain spreads its handoffs. Spare capacity sets the pace, so
    /// this only slows it.
    pub drain_duration: Duration,
    /// The most connections in a batch, at most 128. A near target gets no more than 16.
    pub max_batch_count: usize,
    /// The most snapshot bytes in a batch. A larger snapshot travels alone.
    pub max_batch_bytes: usize,
    /// The time spent freezing or restoring before the worker returns to its packets.
    pub batch_cpu_time: Duration,
    /// The snapshot bytes that the node can have requested or offered, over all targets.
    pub window_bytes: usize,
    /// The most connections that the node can have in doubt with one near target. It grows with a
    /// long round trip or a slow READY, to 8 times as many (`journal/confirmation.md`).
    pub max_in_doubt_count: usize,
    /// The most OFFER bytes that a target worker buffers, and so the largest snapshot.
    pub max_offer_bytes: usize,
    /// The lower bound of the adaptive READY timeout.
    pub min_ready_timeout: Duration,
    /// Its upper bound, unless two retry timeouts of the path are longer.
    pub max_ready_timeout: Duration,
    /// The longest freeze before an abort. A connection is frozen only if the predicted time is
    /// under two thirds of it.
    pub stall_budget: Duration,
    /// How long a target waits for COMMIT before it releases the batch, on a short path.
    pub commit_timeout: Duration,
    /// A source waits for DONE or RELEASE for the longest idle timeout in the batch, but at most
    /// this long. It then reports the batch as lost.
    pub max_in_doubt_timeout: Duration,
    /// A worker that drains at least this many connections sends no packet to the idle ones. Their next
    /// packets take a detour instead, so a smaller drain does not gain enough.
    pub min_deferring_drain_size: usize,
    /// A worker with that many connections keeps those compact that have been silent for this long.
    /// That saves 4 kB, and adds about 25 µs to their next packet (`journal/idle-handoffs.md`).
    pub min_compaction_silence: Duration,
    /// How long a drain retries a delayed connection, or waits for an unresponsive target.
    pub refusal_timeout: Duration,
    /// How long a drain waits when every target is full or draining.
    pub capacity_timeout: Duration,
}

impl Config {
    /// Like `batch_cpu_time`, for the parts of a frozen connection or group, whose clients wait too.
    pub(crate) fn compute_frozen_cpu_time(&self) -> Duration {
        4 * self.batch_cpu_time
    }

    pub(crate) fn get_limit_divisor(&self) -> u8 {
        self.limit_divisor.clamp(1, self.worker_count.into()) as u8
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            worker_count: 1,
            limit_divisor: usize::MAX,
            max_message_size: 1_200,
            drain_duration: Duration::ZERO,
            max_batch_count: 32,
            max_batch_bytes: 32 << 10,
            batch_cpu_time: Duration::from_micros(300),
            window_bytes: 512 << 10,
            max_in_doubt_count: 128,
            max_offer_bytes: 64 << 20,
            min_ready_timeout: Duration::from_millis(30),
            max_ready_timeout: Duration::from_millis(100),
            stall_budget: Duration::from_millis(210),
            commit_timeout: Duration::from_millis(150),
            max_in_doubt_timeout: timing::MAX_IN_DOUBT_TIMEOUT,
            min_deferring_drain_size: 40_000,
            min_compaction_silence: Duration::from_secs(25),
            refusal_timeout: Duration::from_secs(5),
            capacity_timeout: Duration::from_secs(1),
        }
    }
}

/// How long a connection must run before its next freeze, so that its client recovers from one
/// stall before another starts.
pub fn compute_cooldown(frozen_for: Duration) -> Duration {
    Duration::from_millis(50) + 2 * frozen_for.min(Duration::from_millis(250))
}

/// The groups that a drain moves while everything else waits. The default restricts nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct GroupPriority {
    /// The fewest members of such a group.
    pub min_member_count: usize,
    /// The most. A larger group fits no target.
    pub max_member_count: usize,
    /// The drain's targets that have too few free slots for it.
    pub excluded_targets: Vec<ServerId>,
}

/// How long credit stays reserved for a source that sends nothing, on a short path.
pub(crate) const RESERVATION_LIFETIME: Duration = Duration::from_millis(300);
