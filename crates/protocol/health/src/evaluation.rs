//! The one decision about a target (`docs/targets.md`).

#[cfg(test)]
mod tests;

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_types::{Instant, timing};

use crate::policy::HealthPolicy;
use crate::stats::{ArrivalStats, Delivery, ProbeStats};

/// Everything that is known about one target.
#[derive(Clone, Copy, Default)]
pub struct Evidence<'a> {
    /// One entry for each relay. `None` until its probe stream has started.
    pub probes: Option<&'a [ProbeStats]>,
    /// The sum over the source's workers.
    pub arrivals: ArrivalStats,
    /// Whether it announces an overload, and the source does not.
    pub is_overloaded: bool,
    /// Whether both nodes reply through the routers, so that the probes show the replies' loss.
    pub shares_reply_path: bool,
}

/// What a target is compared with, and what the drain needs from it.
#[derive(Clone, Copy, Default)]
pub struct Baseline<'a> {
    /// The arrivals of the other targets that clients have confirmed.
    pub other_targets: &'a [ArrivalStats],
    /// The connections that the source's own application has closed during the drain.
    pub source_close_count: u64,
    /// Only probes that were sent at this time or later verify a target.
    pub min_probe_time: Instant,
    /// Whether every connection has moved, and none is awaited.
    pub is_final: bool,
    /// Whether the connections have no better node than one with a lossy path.
    pub accepts_loss: bool,
    /// The same for one of which only some workers are reached, or through only some relays.
    pub accepts_partial: bool,
}

/// The result of [`evaluate_target`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TargetState {
    /// A worker has not answered yet, or is late. The target gets no connections.
    Unverified,
    /// Packets were lost, and the sample is too small for a result. It gets no connections.
    Suspect,
    /// It gets connections, but the source cannot stop yet.
    Usable,
    /// It can serve its connections without the source.
    Verified,
    /// Some of its connections should return.
    Overloaded,
    /// All of its connections should return.
    Failed(Fault),
}

/// Why a target has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// The packets of the member at this site address, or of the source, do not reach this worker.
    Unreachable(Option<SocketAddr>, u8),
    /// This percentage of the packets between it and the member at this site address is lost.
    ProbeLoss(SocketAddr, u8),
    /// This percentage of its packets to clients is lost.
    ReplyLoss(u8),
    /// This many clients received none of its packets.
    UnreachedClients(u64),
    /// It closed this many connections on their arrival.
    Closes(u64),
}

/// The result of a sequential test of a delivery rate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum LossVerdict {
    /// The rate is high enough.
    Passed,
    /// The test needs more packets.
    #[default]
    Undecided,
    /// The same, and the rate is too low so far.
    Suspect,
    /// This percentage is lost, which is too much.
    Failed(u8),
}

/// Judges a target. A fault counts only if the source, or another target, does not have it too.
pub fn evaluate_target(
    policy: &HealthPolicy,
    target: &Evidence<'_>,
    baseline: &Baseline<'_>,
) -> TargetState {
    use TargetState::{Failed, Overloaded, Suspect, Unverified, Usable, Verified};

    let arrivals = &target.arrivals;
    let fault = (find_unreached_clients(policy, arrivals, baseline))
        .or_else(|| find_closes(policy, arrivals, baseline));
    if let Some(fault) = fault {
        return Failed(fault);
    }
    let Some(probes) = target.probes else {
        return Unverified;
    };
    let (mut is_late, mut is_suspect, mut is_verified) = (false, false, true);
    let mut sample_size = None;
    let accepts_silence = baseline.accepts_partial && probes.iter().any(|it| it.has_answer);
    let timeout = policy.compute_answer_timeout(find_round_trip(probes));
    // A relay that passes nothing on, or is far slower than the others, says nothing about the target.
    let is_working = |it: &&ProbeStats| it.relay_silence < 3 * timeout && it.round_trip < timeout;
    for stats in probes.iter().filter(is_working) {
        let relay = stats.relay;
        if stats.worker_silence >= policy.unreachable_timeout.max(4 * timeout) {
            if accepts_silence {
                continue;
            }
            return Failed(Fault::Unreachable(relay, stats.silent_worker));
        }
        is_late |= stats.verified_at.is_none() || stats.worker_silence >= timeout;
        is_verified &= stats.verified_at >= Some(baseline.min_probe_time);
        let Some(address) = relay.filter(|_| !baseline.accepts_loss) else {
            continue;
        };
        let [direct, relayed] = stats.deliveries.map(Delivery::count_packets);
        *sample_size.get_or_insert(0) += direct + relayed;
        match evaluate_probe_loss(policy, stats) {
            LossVerdict::Passed => {}
            LossVerdict::Undecided => is_verified &= stats.loss_duration.is_zero(),
            LossVerdict::Suspect => is_suspect = true,
            LossVerdict::Failed(percent) => return Failed(Fault::ProbeLoss(address, percent)),
        }
    }
    // In a congested site, few probes may be sent through each relay.
    is_verified &= sample_size.is_none_or(|it| u64::from(it) >= policy.initial_window);
    match evaluate_reply_loss(policy, arrivals, baseline) {
        _ if baseline.accepts_loss || target.shares_reply_path => {}
        LossVerdict::Failed(percent) => return Failed(Fault::ReplyLoss(percent)),
        verdict => is_suspect |= verdict != LossVerdict::Passed,
    }
    match (target.is_overloaded, is_late, is_suspect, is_verified) {
        (true, ..) => Overloaded,
        (_, true, ..) => Unverified,
        (_, _, true, _) => Suspect,
        (.., true) => Verified,
        _ => Usable,
    }
}

/// The median round trip of the relays that have one.
pub fn find_round_trip(probes: &[ProbeStats]) -> Duration {
    let mut round_trips = Vec::from_iter(probes.iter().map(|stats| stats.round_trip));
    round_trips.retain(|round_trip| !round_trip.is_zero());
    round_trips.sort_unstable();
    let median = round_trips.get(round_trips.len().saturating_sub(1) / 2);
    median.copied().unwrap_or_default()
}

/// Compares the probes that one relay passes to the target with those that it returns to the source.
/// Unless it is the replies' path, the answers' path is not under test, and the better one counts.
pub fn evaluate_probe_loss(policy: &HealthPolicy, stats: &ProbeStats) -> LossVerdict {
    if stats.relay.is_none() {
        return LossVerdict::Passed;
    }
    // A probe crosses the source's link as a returned one does, and then the target's.
    let source_rate = get_rate(policy, stats.source_delivery).map(|rate| rate * rate);
    let [direct, relayed] = stats.deliveries;
    let mut both = direct;
    both += relayed;
    let samples = [direct, relayed, both].into_iter();
    let verdicts = (samples.filter(|sample| sample.count_packets() > 0))
        .map(|sample| test_delivery(policy, sample, source_rate.unwrap_or(1.0)));
    // A shorter loss may be an outage that has ended.
    let has_lasted = stats.loss_duration >= timing::MAX_STALL;
    let reply_rate = source_rate.unwrap_or(1.0) * policy.min_delivery_ratio;
    let reply_verdict = Some(test_delivery(policy, relayed, reply_rate))
        .filter(|it| stats.has_reply_path && *it >= LossVerdict::Suspect);
    let verdict = verdicts.min().max(reply_verdict).unwrap_or_default();
    match verdict {
        LossVerdict::Failed(_) if has_lasted && source_rate.is_some() => verdict,
        LossVerdict::Undecided if !has_lasted => LossVerdict::Undecided,
        LossVerdict::Passed | LossVerdict::Undecided => LossVerdict::Passed,
        _ if stats.loss_duration < policy.unreachable_timeout => LossVerdict::Suspect,
        _ => LossVerdict::Passed,
    }
}

/// One outage of the clients also loses the first packets of their arrivals. So those only start
/// rechecks, which decide.
fn evaluate_reply_loss(
    policy: &HealthPolicy,
    arrivals: &ArrivalStats,
    baseline: &Baseline<'_>,
) -> LossVerdict {
    let trials = &arrivals.trials;
    let mut others = Delivery::default();
    (baseline.other_targets.iter()).for_each(|other| others += other.trials.first_delivery);
    let expected_rate = (get_rate(policy, trials.source_delivery).into_iter())
        .chain(get_rate(policy, others))
        .fold(1.0, f64::min);
    let [first, recheck] = [trials.first_delivery, trials.recheck_delivery]
        .map(|sample| test_delivery(policy, sample, expected_rate));
    let has_losses = u64::from(trials.first_delivery.lost_count) >= policy.min_failure_count;
    match (recheck, arrivals.confirmed_count) {
        _ if !has_losses || first == LossVerdict::Passed => LossVerdict::Passed,
        // No client is left to ask.
        (LossVerdict::Undecided, 0) => LossVerdict::Passed,
        (LossVerdict::Suspect, 0) => {
            LossVerdict::Failed(trials.recheck_delivery.compute_loss_percent())
        }
        _ => recheck,
    }
}

/// The rate of `sample`, if that is large enough for a comparison.
fn get_rate(policy: &HealthPolicy, sample: Delivery) -> Option<f64> {
    (u64::from(sample.count_packets()) >= policy.min_consecutive_failure_count)
        .then(|| sample.compute_rate())
}

/// Decides once the rate is over two standard deviations from its limit, or the sample is complete.
fn test_delivery(policy: &HealthPolicy, sample: Delivery, expected_rate: f64) -> LossVerdict {
    let excess = sample.compute_rate() - policy.min_delivery_ratio * expected_rate;
    let scaled_excess = excess * f64::from(sample.count_packets()).sqrt();
    let is_complete = sample.count_packets() >= policy.max_sample_size;
    if scaled_excess <= -1.0 || is_complete && excess < 0.0 {
        LossVerdict::Failed(sample.compute_loss_percent())
    } else if scaled_excess >= 1.0 || is_complete {
        LossVerdict::Passed
    } else if excess < 0.0 && u64::from(sample.lost_count) >= policy.min_failure_count {
        LossVerdict::Suspect
    } else {
        LossVerdict::Undecided
    }
}

/// An outage that ends just as its clients come back makes each of them a failure. So failures count
/// only if a second trial reproduces them, or if another target reached its clients at the same time.
fn find_unreached_clients(
    policy: &HealthPolicy,
    arrivals: &ArrivalStats,
    baseline: &Baseline<'_>,
) -> Option<Fault> {
    let trials = &arrivals.trials;
    let (failure_count, consecutive_counts) =
        (trials.failure_count, trials.consecutive_failure_counts);
    let consecutive_count: u64 = consecutive_counts.iter().sum();
    let misses_family = (trials.reached_counts.iter().zip(consecutive_counts))
        .any(|(&reached_count, count)| reached_count == 0 && count >= policy.min_failure_count);
    let has_many_failures = misses_family
        || consecutive_count >= policy.min_failure_count && arrivals.confirmed_count == 0
        || consecutive_count >= policy.min_consecutive_failure_count
        || failure_count >= 2 * policy.min_consecutive_failure_count
            && failure_count >= trials.count_reached() / policy.tolerated_share_divisor;
    let has_control = trials.controlled_failure_count > 0
        && (baseline.other_targets.iter()).any(|it| 4 * it.trials.failure_count <= failure_count);
    // Silent clients would stay on a target against which the only evidence speaks.
    let has_only_failures = baseline.is_final
        && failure_count > 1
        && arrivals.unconfirmed_count > 0
        && trials.count_reached() == 0
        && baseline.other_targets.is_empty();
    (has_many_failures && (trials.reproduced_failure_count > 0 || has_control) || has_only_failures)
        .then_some(Fault::UnreachedClients(failure_count))
}

/// An application also closes connections for its own reasons, such as a refused login. Those are few
/// among the arrivals, or the source closes as many. Other targets excuse nothing, because all may run
/// the same faulty build.
fn find_closes(
    policy: &HealthPolicy,
    arrivals: &ArrivalStats,
    baseline: &Baseline<'_>,
) -> Option<Fault> {
    let closed_count = count_closes(policy, arrivals);
    let excused_count = (baseline.source_close_count).min(4 * policy.min_close_count);
    let count = closed_count.saturating_sub(excused_count);
    let open_count = arrivals.pending_count + arrivals.confirmed_count + arrivals.unconfirmed_count;
    let has_sample = count >= policy.min_close_count || baseline.is_final && count > 1;
    (has_sample && count >= open_count * policy.tolerated_share_divisor
        || count >= 2 * policy.initial_window && count > open_count)
        .then_some(Fault::Closes(closed_count))
}

/// The closes that no single client can have caused.
pub fn count_closes(policy: &HealthPolicy, arrivals: &ArrivalStats) -> u64 {
    let has_many_addresses =
        arrivals.closing_client_mask.count_ones() >= policy.min_closing_address_count;
    arrivals.closed_count + u64::from(has_many_addresses) * arrivals.closed_after_input_count
}
