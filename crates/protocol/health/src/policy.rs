//! Every threshold by which a target is judged (`journal/target-health.md`).

use std::time::Duration;

use quic_handoff_types::timing;

/// The thresholds of probes, of the wait for clients, and of [`evaluate_target`](crate::evaluate_target).
/// The durations are those of a site without delay. Measured round trips extend them.
#[derive(Clone, Copy, Debug)]
pub struct HealthPolicy {
    /// The interval of queries and probes while a decision waits for them.
    pub min_poll_interval: Duration,
    /// The interval at other times.
    pub poll_interval: Duration,
    /// The least time after which a probe is late, or a returned client is silent.
    pub min_answer_timeout: Duration,
    /// A worker is unreachable after this long without an answer, through a relay that works.
    pub unreachable_timeout: Duration,
    /// The least wait for a client on a target that no later client has confirmed.
    pub min_client_timeout: Duration,
    /// The least wait on any other. It outlasts a radio outage, and ends within the routing lag.
    pub proven_client_timeout: Duration,
    /// The longest wait for a client, whatever its round trip.
    pub max_client_timeout: Duration,
    /// Replaces that on a target with `wide_confirmation_count`. A source that is this far behind its
    /// client packets waits for no client of a confirmed target.
    pub max_drain_delay: Duration,
    /// The delay before a connection, or a shutdown, tries a target again. It doubles four times.
    pub retry_delay: Duration,

    /// The connections that a node may have on a target before a client has confirmed it. Also the
    /// size of a worker's sample of confirmed clients.
    pub initial_window: u64,
    /// The growth of that window for each confirmation.
    pub window_growth: u64,
    /// Among this many clients some are always on a congested path, and must not prolong the drain.
    pub wide_confirmation_count: u64,
    /// One client in this many may be silent or fail on a working target.
    pub tolerated_share_divisor: u64,
    /// The failures of a target that no client of their address family has acknowledged.
    pub min_failure_count: u64,
    /// The failures in a row of any other target. Twice as many fail it in any order.
    pub min_consecutive_failure_count: u64,
    /// The closes on arrival that fail a target on which hardly any connection survives.
    pub min_close_count: u64,
    /// Closes that follow a client's packet count only if their clients have this many addresses.
    pub min_closing_address_count: u32,
    /// A path must deliver this share of what the source's delivers.
    pub min_delivery_ratio: f64,
    /// This many packets decide a delivery rate that is close to that limit.
    pub max_sample_size: u32,
}

/// The policy of every node.
pub const POLICY: HealthPolicy = HealthPolicy {
    min_poll_interval: Duration::from_millis(4),
    poll_interval: Duration::from_millis(50),
    min_answer_timeout: Duration::from_millis(100),
    unreachable_timeout: Duration::from_secs(2),
    min_client_timeout: timing::MAX_STALL.checked_div(2).unwrap(),
    proven_client_timeout: Duration::from_millis(400),
    max_client_timeout: Duration::from_secs(3),
    max_drain_delay: Duration::from_secs(1),
    retry_delay: Duration::from_millis(250),
    initial_window: 16,
    window_growth: 32,
    wide_confirmation_count: 256,
    tolerated_share_divisor: 8,
    min_failure_count: 3,
    min_consecutive_failure_count: 8,
    min_close_count: 12,
    min_closing_address_count: 8,
    min_delivery_ratio: 0.75,
    max_sample_size: 128,
};

impl HealthPolicy {
    /// The time after which an answer is late on a path with `round_trip`.
    pub fn compute_answer_timeout(&self, round_trip: Duration) -> Duration {
        self.min_answer_timeout.max(3 * round_trip)
    }

    /// The delay before the next trial, after `retry_count` earlier repetitions.
    pub fn compute_retry_delay(&self, retry_count: u32) -> Duration {
        self.retry_delay * (1 << retry_count.min(4))
    }
}
