//! Collects the workers' reports about a crashed node, for the coordinator of its survivor query.

use quic_handoff_membership::Membership;
use quic_handoff_routing::{Incarnation, SurvivorReport};
use quic_handoff_types::Instant;
use quic_handoff_worker_messages::{ConnectionCommand, SiteCommand};

use crate::workers::Workers;

/// Passes new report requests to the workers, once they have reported on the previous ones.
pub(crate) fn dispatch_report_requests(
    now: Instant,
    membership: &mut Membership,
    workers: &mut Workers,
) {
    if workers.have_query_subjects()
        && let Some(subjects) = membership.poll_report_requests()
    {
        workers.broadcast(SiteCommand::SetQuerySubjects(subjects));
        workers.require_statuses(now);
    }
}

/// Asks for a survivor query of the drained nodes whose IDs lead to no owner.
pub(crate) fn report_unresolved_ids(now: Instant, membership: &mut Membership, workers: &Workers) {
    let ids = workers.statuses().flat_map(|it| &it.ingress.unresolved_ids);
    membership.report_unresolved_ids(now, &ids.copied().collect::<Vec<_>>());
}

/// Separates the IDs that an empty node has issued from any that it issues after its drain.
pub(crate) fn fix_drained_id_limit(membership: &mut Membership, workers: &mut Workers) {
    let limit = (workers.statuses()).try_fold(0, |limit, it| {
        Some(it.connections.next_id_index?.max(limit))
    });
    // An index must not wrap around while a survivor query covers the lower ones.
    if let Some(limit) = limit.filter(|&limit| limit < u64::from(u32::MAX / 2)) {
        workers.broadcast(ConnectionCommand::SkipToIdIndex(limit));
        membership.set_drained_id_limit(limit as u32);
    }
}

/// Answers the report requests on which every worker has reported.
pub(crate) fn answer_report_requests(now: Instant, membership: &mut Membership, workers: &Workers) {
    for subject in membership.list_open_report_requests() {
        if let Some(report) = sum_reports(subject, workers) {
            membership.answer_report_request(now, subject, &report);
        }
    }
}

fn sum_reports(subject: Incarnation, workers: &Workers) -> Option<SurvivorReport> {
    if !workers.have_query_subjects() {
        return None;
    }
    let mut sum = SurvivorReport::default();
    for status in workers.statuses() {
        let (_, report) =
            (status.transfers.survivor_reports.iter()).find(|report| report.0 == subject)?;
        sum.version = sum.version.wrapping_add(report.version);
        sum.survivors.merge(&report.survivors);
    }
    Some(sum)
}
