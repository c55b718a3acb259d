//! Collects the workers' reports about a crashed node, for the coordinator of its census.

use quic_handoff_membership::Membership;
use quic_handoff_routing::{Incarnation, Report};
use quic_handoff_types::Instant;
use quic_handoff_worker_messages::Command;

use super::workers::Workers;

/// Passes new surveys to the workers, once they have reported on the previous ones.
pub(super) fn dispatch_surveys(now: Instant, membership: &mut Membership, workers: &mut Workers) {
    if workers.have_census_subjects()
        && let Some(subjects) = membership.poll_surveys()
    {
        workers.broadcast(&Command::SetCensusSubjects(subjects));
        workers.require_statuses(now);
    }
}

/// Asks for a census of the drained nodes whose IDs lead to no owner.
pub(super) fn report_unresolved_ids(now: Instant, membership: &mut Membership, workers: &Workers) {
    let ids = workers.statuses().flat_map(|it| &it.unresolved_ids);
    membership.report_unresolved_ids(now, &ids.copied().collect::<Vec<_>>());
}

/// Separates the IDs that an empty node has issued from any that it issues after its drain.
pub(super) fn seal_issued_ids(membership: &mut Membership, workers: &mut Workers) {
    let limit = (workers.statuses()).try_fold(0, |limit, it| Some(it.next_id_index?.max(limit)));
    // An index must not wrap around while a census covers the lower ones.
    if let Some(limit) = limit.filter(|&limit| limit < u64::from(u32::MAX / 2)) {
        workers.broadcast(&Command::SkipToIdIndex(limit));
        membership.set_drained_id_limit(limit as u32);
    }
}

/// Answers the surveys on which every worker has reported.
pub(super) fn answer_surveys(now: Instant, membership: &mut Membership, workers: &Workers) {
    for subject in membership.list_open_surveys() {
        if let Some(report) = sum_reports(subject, workers) {
            membership.answer_survey(now, subject, &report);
        }
    }
}

fn sum_reports(subject: Incarnation, workers: &Workers) -> Option<Report> {
    if !workers.have_census_subjects() {
        return None;
    }
    let mut sum = Report::default();
    for status in workers.statuses() {
        let (_, report) = (status.census_reports.iter()).find(|report| report.0 == subject)?;
        sum.version = sum.version.wrapping_add(report.version);
        sum.findings.merge(&report.findings);
    }
    Some(sum)
}
