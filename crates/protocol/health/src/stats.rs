//! The two measurements of a target: its answers to probes, and what became of its arrivals.

use std::net::SocketAddr;
use std::ops::AddAssign;
use std::time::Duration;

use quic_handoff_types::Instant;

/// How many packets of a sample arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Delivery {
    /// Those that did.
    pub delivered_count: u32,
    /// Those that did not.
    pub lost_count: u32,
}

impl Delivery {
    /// The size of the sample.
    pub fn count_packets(self) -> u32 {
        self.delivered_count + self.lost_count
    }

    pub(crate) fn compute_rate(self) -> f64 {
        f64::from(self.delivered_count) / f64::from(self.count_packets().max(1))
    }

    pub(crate) fn compute_loss_percent(self) -> u8 {
        (100.0 * (1.0 - self.compute_rate())).round() as u8
    }

    pub(crate) fn record_packet(&mut self, is_lost: bool) {
        self.delivered_count += u32::from(!is_lost);
        self.lost_count += u32::from(is_lost);
    }
}

impl AddAssign for Delivery {
    fn add_assign(&mut self, other: Self) {
        self.delivered_count += other.delivered_count;
        self.lost_count += other.lost_count;
    }
}

/// What the probes that one relay passes to a node's workers have shown. The durations are sums of
/// probe intervals, so a pause of the source adds nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ProbeStats {
    /// The relay's site address, or `None` if the source sends the probes itself.
    pub relay: Option<SocketAddr>,
    /// The smoothed round trip.
    pub round_trip: Duration,
    /// Every worker has answered a probe that was sent at this time or later.
    pub verified_at: Option<Instant>,
    /// Whether any worker has answered.
    pub has_answer: bool,
    /// How long the relay has passed no probe to anybody.
    pub relay_silence: Duration,
    /// The longest time for which a worker has not answered while the relay worked.
    pub worker_silence: Duration,
    /// The index of that worker.
    pub silent_worker: u8,
    /// The probes whose answers return directly, and those whose answers are relayed.
    pub deliveries: [Delivery; 2],
    /// Whether the relayed answers take the path of the target's replies.
    pub has_reply_path: bool,
    /// The probes that the relay returns to the source.
    pub source_delivery: Delivery,
    /// How long lost probes have kept the delivery rate from passing.
    pub loss_duration: Duration,
}

/// What became of the connections that a drain has moved to one process of a target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ArrivalStats {
    /// Connections whose clients are awaited, for the first time or again.
    pub pending_count: u64,
    /// Connections whose clients acknowledged a packet of the target, and that stayed there.
    pub confirmed_count: u64,
    /// Connections that were left there without a confirmation.
    pub unconfirmed_count: u64,
    /// Those of them that were idle, and whose clients were not asked.
    pub deferred_count: u64,
    /// Unconfirmed connections that the target neither reported on nor returned.
    pub unrecovered_count: u64,
    /// Connections that had left it before they had a result, as in its own upgrade.
    pub departed_count: u64,
    /// Groups that moved there and stayed, with or without members.
    pub group_count: u64,
    /// Connections that the target closed before it had processed a packet of their clients.
    pub closed_count: u64,
    /// Unconfirmed connections that it closed after that, possibly for the client's own error.
    pub closed_after_input_count: u64,
    /// One bit for each of their clients' addresses, chosen by a hash.
    pub closing_client_mask: u64,
    /// The shortest idle timeout of a connection that was committed to the target.
    pub min_idle_timeout: Option<Duration>,
    /// The part that starts from zero if a failed target gets another attempt.
    pub trials: TrialStats,
}

/// Whether clients received a target's packets. A *failure* is a client that came back, and then
/// acknowledged the source but nothing of the target.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TrialStats {
    /// The [`TargetSummary::attempt`](crate::TargetSummary::attempt) of these counts.
    pub attempt: u32,
    /// The IPv4 and the IPv6 clients that acknowledged the target, in time or after their return.
    pub reached_counts: [u64; 2],
    /// For each family, the failures of clients that were tried after every reached one.
    pub consecutive_failure_counts: [u64; 2],
    /// All failures.
    pub failure_count: u64,
    /// Those of a second trial: of the same client, or of one that began after an earlier failure.
    pub reproduced_failure_count: u64,
    /// Those of a trial during which another client received its first packet.
    pub controlled_failure_count: u64,
    /// The first full-size packet for each arrival.
    pub first_delivery: Delivery,
    /// The same for each confirmed client that was asked again.
    pub recheck_delivery: Delivery,
    /// The same on the source, for each connection that came back.
    pub source_delivery: Delivery,
}

impl TrialStats {
    /// The clients that acknowledged the target.
    pub fn count_reached(&self) -> u64 {
        self.reached_counts.iter().sum()
    }
}

impl AddAssign<&Self> for ArrivalStats {
    /// Adds the counts of another worker. Its trials count only if they are of the same attempt.
    fn add_assign(&mut self, other: &Self) {
        self.pending_count += other.pending_count;
        self.confirmed_count += other.confirmed_count;
        self.unconfirmed_count += other.unconfirmed_count;
        self.deferred_count += other.deferred_count;
        self.unrecovered_count += other.unrecovered_count;
        self.departed_count += other.departed_count;
        self.group_count += other.group_count;
        self.closed_count += other.closed_count;
        self.closed_after_input_count += other.closed_after_input_count;
        self.closing_client_mask |= other.closing_client_mask;
        let idle_timeouts = [self.min_idle_timeout, other.min_idle_timeout];
        self.min_idle_timeout = idle_timeouts.into_iter().flatten().min();
        let (trials, other) = (&mut self.trials, &other.trials);
        if trials.attempt != other.attempt {
            return;
        }
        for family in 0..2 {
            trials.reached_counts[family] += other.reached_counts[family];
            trials.consecutive_failure_counts[family] += other.consecutive_failure_counts[family];
        }
        trials.failure_count += other.failure_count;
        trials.reproduced_failure_count += other.reproduced_failure_count;
        trials.controlled_failure_count += other.controlled_failure_count;
        trials.first_delivery += other.first_delivery;
        trials.recheck_delivery += other.recheck_delivery;
        trials.source_delivery += other.source_delivery;
    }
}
