//! P4: a failed handoff leaves the connection on the source. A connection is lost only with its
//! owner, and its client then sees a close or a timeout.

use std::collections::BTreeSet;

use quic_handoff_history::Outcome;

use super::fail;
use crate::connection::Connection;
use crate::wire::KeyId;
use crate::{Counts, Fault, FaultKind, Promise, Report, Run, Violation};

/// A shorter outage must lose no connection, whatever the state of its idle timers.
const MIN_FATAL_OUTAGE_US: u64 = 2_000_000;

/// After an outage, members exchange heartbeats and routers apply the change within this time.
const RECOVERY_US: u64 = 500_000;

/// After a failure, replicated connections are protected again within this time.
const PROTECTION_US: u64 = 1_000_000;

/// The most connections that one source may have in doubt with one target.
const MAX_IN_DOUBT_COUNT: u64 = 128;
const MAX_IN_DOUBT_COUNT_WITH_SLOW_TARGET: u64 = 512;

/// How long after a fault's recorded start it may take effect, and its faulty node's queued packets leave.
pub(super) const FAULT_ONSET_US: u64 = 200_000;

/// A new owner may have nothing to send until the client's next keep-alive packet.
const MAX_SILENT_OWNERSHIP_US: u64 = 5_000_000;

/// A node answers a join within this time, so a later fault cannot explain a missing answer.
const JOIN_TIMEOUT_US: u64 = 5_000_000;

/// Why a connection was allowed to fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LossCause {
    OwnerFault,
    TargetFault,
    JoinTargetFault,
    IncompleteHandshake,
}

pub(super) fn check_outcome(
    run: &Run,
    connection: &Connection,
    counts: &mut Counts,
) -> Result<(), Violation> {
    let end = connection.end;
    if matches!(end.outcome, Outcome::Completed | Outcome::Abandoned) {
        return Ok(());
    }
    match explain_loss(run, connection) {
        Some(LossCause::OwnerFault) => counts.lost_with_owner += 1,
        Some(LossCause::TargetFault) => counts.lost_in_doubt += 1,
        Some(LossCause::JoinTargetFault) => counts.lost_joining += 1,
        Some(LossCause::IncompleteHandshake) => counts.failed_handshakes += 1,
        None => {
            let last_sender = match connection.trace.periods.last() {
                Some(last) => format!("node {} sent last, at {} us", last.server_id, last.last_us),
                None => "no node answered".to_owned(),
            };
            let description = format!(
                "ended as {:?} ({:?}), which no fault explains; {last_sender}",
                end.outcome, end.detail
            );
            return fail(end.time_us, description);
        }
    }
    Ok(())
}

pub(super) fn check_frames_are_well_formed(
    _: &Run,
    connection: &Connection,
    _: &mut Counts,
) -> Result<(), Violation> {
    match connection.trace.malformed_us {
        Some(time_us) => fail(time_us, "a node sent a malformed frame".into()),
        None => Ok(()),
    }
}

/// The cause that allows the connection's failure, if it failed and there is one.
pub(super) fn explain_loss(run: &Run, connection: &Connection) -> Option<LossCause> {
    let end = connection.end;
    let is_confirmed = connection.trace.confirmed_us.is_some();
    match end.outcome {
        Outcome::Completed | Outcome::Abandoned => return None,
        Outcome::Corrupted | Outcome::TransportError => return None,
        Outcome::ClosedByServer | Outcome::Reset | Outcome::TimedOut | Outcome::Unanswered => {}
    }
    let faults = (run.faults.iter())
        .filter(|fault| fault.affects_period(connection.client.opened_us, end.time_us));
    // A client that loses the close finds out from a stateless reset or a timeout.
    if (end.outcome == Outcome::ClosedByServer || connection.client.is_impaired)
        && (faults.clone()).any(|fault| fault.kind == FaultKind::ConnectorCrash)
    {
        return Some(LossCause::OwnerFault);
    }
    if !is_confirmed {
        // Even a short outage of the answering node inflates the client's first RTT sample, and so
        // can delay a retransmission beyond the handshake timeout.
        let answering_node = connection.trace.sent.last().map(|packet| packet.server_id);
        // Packets that a cut link keeps from a node leave no record of their route.
        let path = &connection.trace.handshake_server_ids;
        let has_node_fault = faults.clone().any(|fault| {
            let may_hide_packets =
                answering_node.is_none() && matches!(fault.kind, FaultKind::Outage(_));
            let is_on_path =
                |server_id| path.is_empty() || may_hide_packets || path.contains(&server_id);
            find_failed_node(fault).is_some_and(is_on_path)
                || Some(fault.kind) == answering_node.map(FaultKind::Outage)
        });
        // A draining node refuses a handshake that it cannot pass on.
        let has_unreachable_node = run.faults.iter().any(|fault| {
            matches!(fault.kind, FaultKind::Outage(_) | FaultKind::Crash(_))
                && fault.affects_period(end.time_us, end.time_us)
        });
        let is_refusal_allowed = end.outcome == Outcome::ClosedByServer
            && run.drains.iter().any(|drain| {
                // A node that is safe to stop stays drained.
                let serving_us = match drain.is_safe_to_stop {
                    true => drain.rejoined_us.unwrap_or(u64::MAX),
                    false => drain.end_us,
                };
                (has_unreachable_node || drain.may_be_refused)
                    && drain.start_us <= end.time_us
                    && connection.client.opened_us <= serving_us
            });
        if has_node_fault || is_refusal_allowed {
            return Some(LossCause::IncompleteHandshake);
        }
        // A handshake moves, so it can also be in doubt.
    }
    if (faults.clone())
        .any(|it| find_failed_node(it).is_some() && is_second_failure(run, connection, it))
    {
        return Some(LossCause::OwnerFault);
    }
    faults
        .filter(|fault| {
            matches!(fault.kind, FaultKind::Crash(_))
                || outlasts_idle_timeout(run, connection, fault)
        })
        .filter_map(|fault| explain_loss_by_fault(run, connection, fault))
        .min_by_key(|&cause| cause as u8)
}

/// Whether `fault` hit a node while another member was failing, or before protection had returned, and one
/// of the two owned the connection. The other may have held its copy or the vote, which the wire does not show.
/// An owner also stops if the two were its standby and its witness, which is a router if there is one.
pub(super) fn is_second_failure(run: &Run, connection: &Connection, fault: &Fault) -> bool {
    let (FaultKind::Crash(server_id) | FaultKind::Outage(server_id)) = fault.kind else {
        return false;
    };
    let is_owner = |fault: &Fault| {
        [fault.start_us, fault.start_us + FAULT_ONSET_US]
            .into_iter()
            .filter_map(|time_us| find_owner(run, connection, time_us))
            .any(|(owner, _)| fault.get_faulty_node() == Some(owner))
    };
    let overlaps = |other: &Fault| {
        let is_other_member = match other.kind {
            FaultKind::Crash(other_id) | FaultKind::Outage(other_id) => other_id != server_id,
            kind => kind == FaultKind::Router,
        };
        let onset_us = fault.start_us.max(other.start_us) + FAULT_ONSET_US;
        // A stopped owner still sends what needs no commit, such as retransmissions and datagrams.
        let has_stream_reply = (connection.client.replies.iter()).any(|reply| {
            reply.request_count.is_some()
                && (onset_us..onset_us + FAULT_ONSET_US).contains(&reply.get_due_time())
                && reply.time_us < onset_us + FAULT_ONSET_US
        });
        let has_lost_partners =
            (other.kind == FaultKind::Router || !run.has_routers) && !has_stream_reply;
        is_other_member
            && other.start_us <= fault.start_us + PROTECTION_US
            && fault.start_us <= other.end_us + PROTECTION_US
            && (is_owner(fault) || is_owner(other) || has_lost_partners)
    };
    run.has_replication && run.faults.iter().any(overlaps)
}

/// An eviction counts as a crash, so it would hide the losses of a node that was evicted without a reason.
pub(super) fn check_evictions(run: &Run, report: &mut Report) {
    let (evictions, faults): (Vec<_>, Vec<_>) =
        (run.faults.iter()).partition(|fault| fault.evicted_exit_us.is_some());
    for eviction in evictions {
        let FaultKind::Crash(server_id) = eviction.kind else {
            continue;
        };
        // The recorded duration is the timeout. The registry may need as long again to commit the eviction.
        let timeout_us = eviction.duration_us();
        let earliest_us = eviction.start_us.saturating_sub(2 * timeout_us);
        let fault_us: u64 = (faults.iter())
            .filter(|it| it.involves_node(server_id))
            .map(|it| {
                (it.end_us.min(eviction.start_us)).saturating_sub(it.start_us.max(earliest_us))
            })
            .sum();
        // The timeout counts from the latest renewal of the lease that the leader knows.
        if fault_us < timeout_us * 3 / 4 {
            let description = format!(
                "node {server_id} was evicted after {fault_us} us of faults, with a timeout of {timeout_us} us"
            );
            report.add_violation(Promise::P4, eviction.start_us, description);
        }
    }
}

/// Whether a fault of the process that held the connection's unread input, or of its path to a
/// backend, can have destroyed that input. The client's own close, a router's fault or another
/// node's fault ends the connection at most, and the application must still get it.
pub(super) fn may_have_lost_unread_input(run: &Run, connection: &Connection) -> bool {
    let is_holder = |server_id| {
        let owner = find_owner(run, connection, u64::MAX).map(|(owner, _)| owner);
        let periods = &connection.trace.periods;
        owner == Some(server_id) || periods.last().is_some_and(|it| it.server_id == server_id)
    };
    let is_fatal = |fault: &Fault| {
        fault.kind == FaultKind::ConnectorCrash
            || find_failed_node(fault).is_some_and(is_holder)
            || matches!(
                explain_loss_by_fault(run, connection, fault),
                Some(LossCause::TargetFault | LossCause::JoinTargetFault)
            )
    };
    let mut faults = (run.faults.iter())
        .filter(|fault| fault.affects_period(connection.client.opened_us, u64::MAX));
    (connection.end.outcome == Outcome::Abandoned || explain_loss(run, connection).is_some())
        && faults.any(is_fatal)
}

/// The period of `outage` and the outages that adjoin it. It lasts at least the sum of their
/// durations, because a clock jump, which is recorded as an outage, adds to one that it overlaps.
fn merge_adjoining_outages(run: &Run, outage: &Fault) -> (u64, u64) {
    let (mut start_us, mut end_us) = (outage.start_us, outage.end_us);
    let mut periods = BTreeSet::new();
    let outages = (run.faults.iter())
        .filter(|fault| matches!(fault.kind, FaultKind::Outage(_) | FaultKind::Router));
    for fault in outages.cycle().take(run.faults.len().pow(2)) {
        if fault.start_us <= end_us + RECOVERY_US && start_us <= fault.end_us + RECOVERY_US {
            (start_us, end_us) = (start_us.min(fault.start_us), end_us.max(fault.end_us));
            periods.insert((fault.start_us, fault.duration_us()));
        }
    }
    let total_us: u64 = periods.iter().map(|(_, duration_us)| duration_us).sum();
    (start_us, end_us.max(start_us + total_us))
}

/// Whether an idle timer of the connection could expire before the site had recovered from `outage`.
fn outlasts_idle_timeout(run: &Run, connection: &Connection, outage: &Fault) -> bool {
    let (start_us, mut end_us) = merge_adjoining_outages(run, outage);
    if connection.client.is_impaired {
        // No node can reach a client whose address changed meanwhile. Only the client's next probe
        // restores contact, and its exponential backoff can double the outage.
        end_us += end_us - start_us;
    }
    end_us += RECOVERY_US;
    let trace = connection.trace;
    let last_sent =
        (trace.sent.iter().map(|packet| packet.time_us)).rfind(|&time| time <= start_us);
    let last_received =
        (trace.received.iter().map(|packet| packet.time_us)).rfind(|&time| time <= start_us);
    let idle_since_us = last_sent
        .min(last_received)
        .unwrap_or(connection.client.opened_us);
    // The wire does not show whether the last packet reached the client.
    let has_timed_out =
        connection.end.outcome == Outcome::TimedOut && connection.end.time_us <= end_us;
    has_timed_out
        || (trace.idle_timeout_us)
            .is_some_and(|timeout_us| end_us.saturating_sub(idle_since_us) >= timeout_us)
}

/// A target's fault may stall, destroy or drop the packets of only a bounded number of a source's connections.
pub(crate) fn check_in_doubt_count(run: &Run, report: &mut Report) {
    let count_sources = |fault: &Fault| {
        let Some(target) = fault.get_faulty_node() else {
            return 0;
        };
        let start_us = fault.start_us.saturating_sub(MAX_SILENT_OWNERSHIP_US);
        (run.drains.iter())
            .filter(|drain| drain.overlaps(start_us, fault.end_us + FAULT_ONSET_US))
            .map(|drain| drain.server_id)
            .filter(|&source| source != target)
            .collect::<BTreeSet<_>>()
            .len() as u64
    };
    let faults = run.faults.iter().filter(|fault| !fault.is_before_ready);
    let max_count_per_source = match run.has_slow_target {
        true => MAX_IN_DOUBT_COUNT_WITH_SLOW_TARGET,
        false => MAX_IN_DOUBT_COUNT,
    };
    let max_count = max_count_per_source * faults.map(count_sources).sum::<u64>();
    let (lost_count, stalled_count) = (report.counts.lost_in_doubt, report.counts.stalled_in_doubt);
    if lost_count + stalled_count > max_count {
        let description = format!(
            "{lost_count} connections were lost and {stalled_count} stalled with a failed target, but at most {max_count} may be in doubt"
        );
        report.add_violation(Promise::P4, u64::MAX, description);
    }
    let dropped_count = report.counts.dropped_in_doubt;
    if dropped_count > max_count {
        let description = format!(
            "packets of {dropped_count} connections were dropped with a failed target, but at most {max_count} may be in doubt"
        );
        report.add_violation(Promise::P6, u64::MAX, description);
    }
}

/// The node whose connections `fault` may destroy.
fn find_failed_node(fault: &Fault) -> Option<u16> {
    match fault.kind {
        FaultKind::Crash(server_id) => Some(server_id),
        FaultKind::Outage(server_id) if fault.duration_us() >= MIN_FATAL_OUTAGE_US => {
            Some(server_id)
        }
        _ => None,
    }
}

/// The latest time at which a packet of the process that `crash` has hit can leave. A crashed process can
/// leave packets in a queue, and an evicted one sends until it learns of its eviction.
pub(super) fn compute_last_send_time(crash: &Fault) -> u64 {
    (crash.evicted_exit_us.unwrap_or(crash.start_us)).saturating_add(FAULT_ONSET_US)
}

fn explain_loss_by_fault(run: &Run, connection: &Connection, fault: &Fault) -> Option<LossCause> {
    if fault.kind == FaultKind::Router {
        return (fault.duration_us() >= MIN_FATAL_OUTAGE_US).then_some(LossCause::OwnerFault);
    }
    let faulty_node = find_failed_node(fault)?;
    let onset_us = fault.start_us + FAULT_ONSET_US;
    let trace = connection.trace;
    if is_only_ingress(connection, fault, faulty_node) {
        return Some(LossCause::OwnerFault);
    }
    if let FaultKind::Outage(_) = fault.kind {
        // The faulty node may wake and move a connection whose client has already timed out.
        let mut owners = [fault.start_us, onset_us]
            .into_iter()
            .filter_map(|time_us| find_owner(run, connection, time_us));
        if owners.any(|(owner, _)| owner == faulty_node) {
            return Some(LossCause::OwnerFault);
        }
    }
    let (last_owner, owned_at_us) = find_owner(run, connection, u64::MAX)?;
    if last_owner == faulty_node {
        let is_same_process = owned_at_us <= compute_last_send_time(fault)
            || fault.kind != FaultKind::Crash(faulty_node);
        return is_same_process.then_some(LossCause::OwnerFault);
    }
    let (source, _) = find_owner(run, connection, onset_us)?;
    // An Initial packet can belong to a second handshake that a duplicate started.
    let next_packet = (trace.sent.iter())
        .find(|packet| packet.time_us >= onset_us && packet.key >= KeyId::Handshake);
    // A RELEASE after the outage resumes the connection, but can be too late for its client.
    let is_silent_during_fault = next_packet.is_none_or(|packet| {
        fault.kind == FaultKind::Outage(faulty_node)
            && (packet.time_us >= fault.start_us + MIN_FATAL_OUTAGE_US
                || packet.server_id == faulty_node)
    });
    let was_draining = run.drains.iter().any(|drain| {
        drain.server_id == source
            && drain.overlaps(
                fault.start_us.saturating_sub(MAX_SILENT_OWNERSHIP_US),
                onset_us,
            )
    });
    // A join is the other reason for a handoff.
    let was_joining = (connection.client.unanswered_join_us).is_some_and(|time_us| {
        let (start_us, _) = merge_adjoining_outages(run, fault);
        (start_us.saturating_sub(JOIN_TIMEOUT_US + RECOVERY_US)..=onset_us).contains(&time_us)
    });
    let mut cause = (was_draining.then_some(LossCause::TargetFault))
        .or(was_joining.then_some(LossCause::JoinTargetFault));
    if let (Some(commits), Some(key)) = (&run.commits, connection.key) {
        let is_committed = commits.iter().any(|commit| {
            (commit.key, commit.server_id) == (key, faulty_node)
                && !run.activations.iter().any(|later| {
                    later.key == key
                        && later.server_id != faulty_node
                        && (commit.time_us..fault.start_us).contains(&later.time_us)
                })
        });
        cause = is_committed.then_some(cause.unwrap_or(LossCause::TargetFault));
    }
    cause.filter(|_| !fault.is_before_ready && is_silent_during_fault)
}

/// The connection's owner at `time_us`, and the latest time at which it is known to have owned it.
fn find_owner(run: &Run, connection: &Connection, time_us: u64) -> Option<(u16, u64)> {
    let sender = connection.trace.find_period(time_us)?;
    let activation = run.activations.iter().rfind(|activation| {
        Some(activation.key) == connection.key
            && (sender.last_us..=time_us).contains(&activation.time_us)
    });
    let silent_owner = activation.map(|activation| (activation.server_id, activation.time_us));
    Some(silent_owner.unwrap_or((sender.server_id, sender.last_us)))
}

/// Whether the client's packets reached only `faulty_node` for a fatal part of `fault`, which cuts the
/// owner off from the client. An address hash or an old connection ID can lead there.
fn is_only_ingress(connection: &Connection, fault: &Fault, faulty_node: u16) -> bool {
    let received = &connection.trace.received;
    let runs = received.chunk_by(|left, right| left.server_id == right.server_id);
    let first_packets = runs.map(|run| &run[0]);
    let run_ends = first_packets.clone().skip(1).map(|packet| packet.time_us);
    first_packets
        .zip(run_ends.chain([u64::MAX]))
        .any(|(first, end_us)| {
            let start_us = first.time_us.max(fault.start_us);
            first.server_id == faulty_node
                && start_us + MIN_FATAL_OUTAGE_US <= end_us.min(fault.end_us)
        })
}

/// How a fault can delay a connection or drop its packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Dependency {
    /// The faulty member owned the connection, or recently handled its packets.
    OnPath,
    /// The faulty node may have been the target of its handoff.
    InDoubt,
}

/// How the connection depends on node `server_id`, which `fault` hit.
pub(super) fn find_dependency(
    run: &Run,
    connection: &Connection,
    fault: &Fault,
    server_id: u16,
) -> Option<Dependency> {
    let trace = connection.trace;
    let start_us = fault.start_us.saturating_sub(MAX_SILENT_OWNERSHIP_US);
    let owner = trace.find_period(fault.start_us);
    let may_be_in_doubt = |owner_id| {
        let mut drains = run.drains.iter();
        drains.any(|drain| drain.server_id == owner_id && drain.overlaps(start_us, fault.end_us))
    };
    let is_involved =
        |time_us: u64, id: u16| id == server_id && (start_us..=fault.end_us).contains(&time_us);
    // Packets that a cut link kept from the node left no record, but the next one shows their route.
    let next_received = trace
        .received
        .iter()
        .find(|received| received.time_us > fault.end_us);
    let is_on_path = owner.is_none_or(|owner| owner.server_id == server_id)
        || next_received.is_some_and(|received| received.server_id == server_id)
        || trace
            .sent
            .iter()
            .any(|sent| is_involved(sent.time_us, sent.server_id))
        || (trace.received.iter())
            .any(|received| is_involved(received.time_us, received.server_id));
    if is_on_path {
        return Some(Dependency::OnPath);
    }
    let may_be_committed = run.commits.as_ref().is_none_or(|commits| {
        let mut commits = commits.iter().filter(|it| Some(it.key) == connection.key);
        commits.any(|it| it.server_id == server_id && it.time_us <= fault.compute_recovery_time())
    });
    let is_in_doubt = !fault.is_before_ready
        && may_be_committed
        && owner.is_some_and(|owner| may_be_in_doubt(owner.server_id));
    is_in_doubt.then_some(Dependency::InDoubt)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Drain;

    fn create_run() -> Run {
        Run {
            drains: vec![Drain {
                server_id: 1,
                ..Drain::default()
            }],
            faults: vec![Fault::new(FaultKind::Outage(2), 0, 7_000_000)],
            ..Run::default()
        }
    }

    #[test]
    fn more_than_128_connections_in_doubt_with_one_near_target_violate_p4() {
        for (stalled_count, expected) in [(28, &[][..]), (29, &[Promise::P4])] {
            let mut report = Report::default();
            (report.counts.lost_in_doubt, report.counts.stalled_in_doubt) = (100, stalled_count);
            check_in_doubt_count(&create_run(), &mut report);
            assert_eq!(report.list_violated(), expected);
        }
    }

    #[test]
    fn drain_that_began_after_a_fault_has_no_connection_in_doubt() {
        let (mut run, mut report) = (create_run(), Report::default());
        (run.drains[0].start_us, run.drains[0].end_us) = (8_000_000, 9_000_000);
        report.counts.lost_in_doubt = 1;
        check_in_doubt_count(&run, &mut report);
        assert_eq!(report.list_violated(), [Promise::P4]);
    }

    #[test]
    fn drops_of_more_connections_than_may_be_in_doubt_violate_p6() {
        for (dropped_count, expected) in [(128, &[][..]), (129, &[Promise::P6])] {
            let mut report = Report::default();
            report.counts.dropped_in_doubt = dropped_count;
            check_in_doubt_count(&create_run(), &mut report);
            assert_eq!(report.list_violated(), expected);
        }
    }

    #[test]
    fn more_than_512_connections_in_doubt_with_one_target_violate_p4() {
        let run = Run {
            has_slow_target: true,
            ..create_run()
        };
        for (stalled_count, expected) in [(12, &[][..]), (13, &[Promise::P4])] {
            let mut report = Report::default();
            (report.counts.lost_in_doubt, report.counts.stalled_in_doubt) = (500, stalled_count);
            check_in_doubt_count(&run, &mut report);
            assert_eq!(report.list_violated(), expected);
        }
    }
}
