//! P5: in a planned drain each connection stalls at most 300 ms, and all move within 10 s.

use std::ops::RangeInclusive;

use rustc_hash::FxHashSet;

use super::fail;
use super::survival::{self, Dependency};
use crate::connection::Connection;
use crate::wire::Trace;
use crate::{Counts, Fault, FaultKind, Promise, Report, Run, Violation};

const MAX_STALL_US: u64 = 300_000;
const MAX_DRAIN_US: u64 = 10_000_000;

/// Replies are timed for this long after a drain, which covers the source's power-off.
const OBSERVATION_US: u64 = 5_000_000;
const RESTART_BURST_US: u64 = 1_000;
const PACE_SAMPLE_US: u64 = 1_000_000;

/// From when a reply or a packet was due, until it came from node `server_id`.
struct Delay {
    start_us: u64,
    end_us: u64,
    server_id: u32,
}

/// The stalls of one connection that one fault permits.
struct Exemption {
    /// From the fault until the client has every reply that was due while the fault affected it. Until
    /// then, new messages queue behind that backlog in the client's congestion window.
    period: RangeInclusive<u64>,
    max_stall_us: u64,
    dependency: Dependency,
}

pub(super) fn check_stall(
    run: &Run,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<(), Violation> {
    let burst_bytes = measure_restart_burst(connection.trace);
    counts.max_restart_burst_bytes = counts.max_restart_burst_bytes.max(burst_bytes);
    let is_impaired = connection.client.is_impaired;
    let delays = match is_impaired {
        true => list_packet_delays(connection.trace),
        false => list_reply_delays(connection),
    };
    let exemptions: Vec<_> = (run.faults.iter())
        .filter_map(|fault| find_exemption(run, connection, &delays, fault))
        .collect();
    let (mut result, mut is_stalled_in_doubt) = (Ok(()), false);
    for delay in &delays {
        let observed_from_us = delay.start_us.saturating_sub(OBSERVATION_US);
        let mut drains = run.drains.iter();
        if !drains.any(|drain| drain.overlaps(observed_from_us, delay.end_us)) {
            continue;
        }
        let delay_us = delay.end_us - delay.start_us;
        let causes = exemptions.iter().filter(|exemption| {
            *exemption.period.start() <= delay.end_us
                && delay.start_us <= *exemption.period.end()
                && delay_us <= exemption.max_stall_us
        });
        if let Some(dependency) = causes.map(|exemption| exemption.dependency).min() {
            is_stalled_in_doubt |= delay_us > MAX_STALL_US && dependency == Dependency::InDoubt;
            continue;
        }
        if is_impaired {
            counts.timed_packets += 1;
        } else {
            counts.timed_replies += 1;
            counts.max_stall_us = counts.max_stall_us.max(delay_us);
        }
        if delay_us > MAX_STALL_US && result.is_ok() {
            let subject = if is_impaired { "packet" } else { "reply" };
            let description = format!(
                "a {subject} from node {} was {} ms late",
                delay.server_id,
                delay_us / 1000
            );
            result = fail(delay.start_us, description);
        }
    }
    if is_stalled_in_doubt && survival::explain_loss(run, connection).is_none() {
        counts.stalled_in_doubt += 1;
    }
    result
}

fn list_reply_delays(connection: &Connection) -> Vec<Delay> {
    let delays = connection.client.replies.iter().map(|reply| Delay {
        start_us: reply.get_due_time(),
        end_us: reply.time_us,
        server_id: reply.server_id,
    });
    delays.collect()
}

/// An impaired client's own path delays its replies. So this times the site alone: from the first
/// arrival of each packet that it acknowledges, until a node sends the connection's next packet.
fn list_packet_delays(trace: &Trace) -> Vec<Delay> {
    let alive = trace.confirmed_us.unwrap_or(u64::MAX)..trace.closed_us.unwrap_or(u64::MAX);
    let mut numbers = FxHashSet::default();
    let packets = trace.received.iter().filter(|packet| {
        numbers.insert(packet.number)
            && packet.is_ack_eliciting
            && alive.contains(&packet.time_us)
            && trace.acknowledged.contains(&packet.number)
    });
    let delays = packets.filter_map(|packet| {
        let index = (trace.sent).partition_point(|sent| sent.time_us < packet.time_us);
        let next_sent = trace.sent.get(index)?;
        Some(Delay {
            start_us: packet.time_us,
            end_us: next_sent.time_us,
            server_id: next_sent.server_id.into(),
        })
    });
    delays.collect()
}

/// A fault on a link between nodes delays nothing beyond the limit: handoffs abort or are relayed.
fn find_exemption(
    run: &Run,
    connection: &Connection,
    delays: &[Delay],
    fault: &Fault,
) -> Option<Exemption> {
    if matches!(fault.kind, FaultKind::PeerLink(..)) || !fault.is_on_path(connection.client.number)
    {
        return None;
    }
    let dependency = match fault.get_faulty_node() {
        Some(_) if survival::is_second_failure(run, connection, fault) => Dependency::OnPath,
        Some(server_id) => survival::find_dependency(run, connection, fault, server_id)?,
        None => Dependency::OnPath,
    };
    let affected = (delays.iter()).filter(|it| fault.affects_period(it.start_us, it.end_us));
    Some(Exemption {
        period: fault.start_us..=affected.map(|delay| delay.end_us).max()?,
        max_stall_us: fault.max_stall_us.unwrap_or(u64::MAX),
        dependency,
    })
}

/// The most bytes by which a new owner's first millisecond exceeded the connection's pace, taken as
/// the busiest millisecond of the second before.
fn measure_restart_burst(trace: &Trace) -> u64 {
    let find_index = |time_us: u64| trace.sent.partition_point(|sent| sent.time_us < time_us);
    let sum_bytes = |start_us: u64, end_us: u64| -> u64 {
        let packets = &trace.sent[find_index(start_us)..find_index(end_us)];
        packets.iter().map(|sent| u64::from(sent.length)).sum()
    };
    let measure_excess = |restart_us: u64| {
        let earlier = find_index(restart_us.saturating_sub(PACE_SAMPLE_US))..find_index(restart_us);
        let paces = trace.sent[earlier].iter().map(|sent| {
            sum_bytes(
                sent.time_us,
                restart_us.min(sent.time_us + RESTART_BURST_US),
            )
        });
        sum_bytes(restart_us, restart_us + RESTART_BURST_US)
            .saturating_sub(paces.max().unwrap_or(0))
    };
    let periods = trace.periods.iter().skip(1);
    periods
        .map(|period| measure_excess(period.first_us))
        .max()
        .unwrap_or(0)
}

/// A fault extends the bound by the time for which it affects the drain. The drain may also fail if its
/// own node has a fault, if no target is known to have had none, or if the site has no routers and a
/// target that had sent READY has an outage.
pub(super) fn check_drain_times(run: &Run, report: &mut Report) {
    for drain in run.drains.iter().filter(|drain| !drain.may_be_refused) {
        let duration_us = drain.end_us.saturating_sub(drain.start_us);
        let faults = (run.faults.iter()).filter(|fault| {
            fault.kind != FaultKind::UnresolvedNeighbor
                && fault.affects_period(drain.start_us, drain.end_us)
        });
        let may_fail = faults.clone().any(|fault| {
            let may_fail_balancer_check = !run.has_routers
                && matches!(fault.kind, FaultKind::Outage(_))
                && !fault.is_before_ready;
            !drain.has_healthy_target
                || fault.get_faulty_node() == Some(drain.server_id)
                || may_fail_balancer_check
        });
        if may_fail && !drain.is_safe_to_stop {
            continue;
        }
        let faulty_us: u64 = faults
            .map(|fault| fault.compute_recovery_time() - fault.start_us.max(drain.start_us))
            .fold(0, u64::saturating_add);
        if faulty_us == 0 {
            report.counts.max_drain_us = report.counts.max_drain_us.max(duration_us);
        }
        if !drain.is_safe_to_stop || duration_us.saturating_sub(faulty_us) > MAX_DRAIN_US {
            let description = format!(
                "the drain of node {} ended after {} ms, with is_safe_to_stop = {}",
                drain.server_id,
                duration_us / 1000,
                drain.is_safe_to_stop
            );
            report.add_violation(Promise::P5, drain.end_us, description);
        }
    }
}
