//! Which of a drain's targets have failed, checked by the confirmations of all workers.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_admin_messages::RejectedTarget;
use quic_handoff_health::TargetReport;
use quic_handoff_routing::Incarnation;
use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::ConfirmationCommand;

use crate::losses::{Holders, Losses, Presence, has_dependencies};
use crate::site_view::SiteView;
use crate::workers::Workers;

// A failure is a client that answers the source but not the target. An outage of the client's own
// that ends at that moment looks the same, so each rule needs several.

/// The failures of a target that no client, or none of their address family, has acknowledged.
const MIN_UNCONFIRMED_FAILURE_COUNT: u64 = 3;
/// The same at the end of a drain in which every other client was silent.
const MIN_FINAL_FAILURE_COUNT: u64 = 2;
/// The conclusive failures, with no confirmation between them, of any other target.
const MIN_CONSECUTIVE_FAILURE_COUNT: u64 = 8;
/// The failures of a target that reaches some clients, and their least share of its confirmations.
const MIN_PARTIAL_FAILURE_COUNT: u64 = 16;
const FAILED_SHARE_DIVISOR: u64 = 8;
/// A confirmed target with this many times fewer failures shows that the clients had no common outage.
const CONTROL_FAILURE_DIVISOR: u64 = 4;
/// A target fails if it closes this many connections on arrival, and more than clients confirm.
const MIN_CLOSED_COUNT: u64 = 2;
/// Closes that follow a client's packet count only if the clients have this many addresses. One client
/// can make any node close all of its connections.
const MIN_CLOSING_ADDRESS_COUNT: u32 = 8;
/// The attempts that a failed target gets if the other targets lack capacity.
const MAX_ATTEMPT_COUNT: u32 = 3;
/// The delay before the second attempt. It doubles for each of the next three.
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct TargetHealth {
    /// Whether the drain is about to close connections, so that the targets' reserve counts as spare
    /// capacity and no backoff applies.
    pub(crate) uses_reserve: bool,
    records: BTreeMap<Incarnation, Record>,
    holders: Holders,
    /// The nodes whose latest path check has failed.
    unreached_targets: Vec<RejectedTarget>,
}

/// One process of a target.
struct Record {
    server_id: ServerId,
    /// Whether another process has its server ID, by which commands name a target.
    is_replaced: bool,
    report: TargetReport,
    /// The report at the start of the current attempt.
    baseline: TargetReport,
    /// The report before the latest confirmation.
    earlier_report: TargetReport,
    /// Whether a client has confirmed it in the current attempt.
    is_trusted: bool,
    /// The address families that the workers have been told of.
    trusted_families: [bool; 2],
    failure_count: u32,
    /// Why the current attempt has failed, and when the next may start.
    failure: Option<(String, Instant)>,
    avoidance: Avoidance,
    is_in_backoff: bool,
    presence: Presence,
}

/// A target that has only silent clients is excluded once, without counting as failed.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Avoidance {
    NotStarted,
    Active,
    Ended,
}

impl TargetHealth {
    /// Reads the workers' reports, and recalls the connections of each target that has failed.
    pub(crate) fn update(
        &mut self,
        now: Instant,
        targets: &[ServerId],
        site: &SiteView,
        workers: &mut Workers,
    ) {
        let table = site.membership.table();
        for node in targets.iter().filter_map(|&id| table.get_node(id)) {
            let create_record = || Record::new(node.server_id);
            (self.records.entry(node.endpoint.incarnation)).or_insert_with(create_record);
            self.holders.add_process(node);
        }
        self.holders.has_dependencies |= has_dependencies(workers);
        if !workers.have_started_drain() {
            return;
        }
        for (&incarnation, record) in &mut self.records {
            let server_id = record.server_id;
            let previous = std::mem::take(&mut record.report);
            let reports = workers
                .statuses()
                .map(|status| &status.confirmations.processes);
            for report in reports.filter_map(|reports| reports.get(&incarnation.0)) {
                record.report.add(report);
            }
            if record.report.reproduced_failure_count > 0 && previous.reproduced_failure_count == 0
            {
                tracing::warn!(target = %server_id, "a client repeatedly acknowledged no packet of a target");
            }
            if record.report.confirmed_count > previous.confirmed_count {
                record.earlier_report = previous;
            }
            record.is_replaced = (table.get_node(server_id)).map_or(record.is_replaced, |node| {
                node.endpoint.incarnation != incarnation
            });
            self.holders.set_report(incarnation, record.report);
        }
        self.holders.update(now, site.server_id, table);
        let trusted = self.records.iter().filter(|(_, record)| record.is_trusted);
        let control = (trusted.map(|(id, record)| (record.report.failed_count, *id))).min();
        for (&incarnation, record) in &mut self.records {
            let server_id = record.server_id;
            record.presence = self.holders.get_presence(incarnation);
            if record.is_replaced {
                continue;
            }
            let has_control = control.is_some_and(|(failed_count, id)| {
                id != incarnation
                    && failed_count * CONTROL_FAILURE_DIVISOR <= record.report.failed_count
            });
            if record.failure.is_none()
                && let Some(reason) = (record.find_failure(has_control))
                    .or_else(|| site.paths.describe_failure(server_id))
            {
                record.reject(now, reason, workers);
            } else if record.failure.is_none()
                && record.report.confirmed_count > record.baseline.confirmed_count
            {
                let families = record.report.family_counts.map(|counts| counts.0 > 0);
                let previous = std::mem::replace(&mut record.trusted_families, families);
                if !std::mem::replace(&mut record.is_trusted, true) || previous != families {
                    let [ipv4, ipv6] = families;
                    workers.broadcast(ConfirmationCommand::SetConfirmedFamilies {
                        target: server_id,
                        ipv4,
                        ipv6,
                    });
                }
            }
        }
    }

    pub(crate) fn get_exclusion_reason(&self, incarnation: Incarnation) -> Option<String> {
        let record = self.records.get(&incarnation);
        let failure = record.and_then(|it| Some(it.failure.as_ref()?.0.clone()));
        // Recalled silent clients would confirm no other node either, and would visit each in turn.
        let is_avoided = match record {
            Some(record) if record.is_trusted => record.avoidance == Avoidance::Active,
            _ => (self.records.values()).any(|it| it.avoidance == Avoidance::Active),
        };
        (failure.or_else(|| is_avoided.then(|| "no client has confirmed it".to_owned())))
            .or_else(|| (record?.is_in_backoff).then(|| "it was overloaded repeatedly".to_owned()))
    }

    /// Excludes the targets for which `is_in_backoff` is true, until the next call.
    pub(crate) fn set_backoffs(&mut self, is_in_backoff: impl Fn(ServerId) -> bool) {
        for record in self.records.values_mut() {
            record.is_in_backoff = !self.uses_reserve && is_in_backoff(record.server_id);
        }
    }

    /// Recalls the connections of each target that no client has confirmed, if one of `targets` is
    /// confirmed, or if clients have failed on it.
    /// Call it only when every connection has moved and has a result.
    pub(crate) fn recall_from_unconfirmed_targets(
        &mut self,
        now: Instant,
        targets: &[ServerId],
        workers: &mut Workers,
    ) {
        let is_usable =
            |record: &Record| record.failure.is_none() && record.presence == Presence::Live;
        let mut candidates = (self.records.values()).filter(|it| targets.contains(&it.server_id));
        let has_confirmed = candidates.any(|record| is_usable(record) && record.is_trusted);
        for record in self.records.values_mut() {
            let (server_id, report) = (record.server_id, record.report);
            if !is_usable(record) || record.is_trusted || report.unconfirmed_count == 0 {
                continue;
            }
            if !has_confirmed
                && report.failed_count >= MIN_FINAL_FAILURE_COUNT
                && report.late_count == 0
            {
                record.reject(
                    now,
                    describe_unreached_clients(report.failed_count),
                    workers,
                );
            } else if has_confirmed && record.avoidance == Avoidance::NotStarted {
                tracing::info!(target = %server_id, "recalling silent clients from an unconfirmed target");
                record.avoidance = Avoidance::Active;
                workers.queue_recall(ConfirmationCommand::RejectTarget(server_id));
            }
        }
    }

    /// Allows the unconfirmed targets again, because the confirmed ones did not take everything.
    /// Returns whether any was excluded.
    pub(crate) fn readmit_unconfirmed_targets(&mut self) -> bool {
        let mut has_readmitted = false;
        for record in self.records.values_mut() {
            if record.avoidance == Avoidance::Active {
                (record.avoidance, has_readmitted) = (Avoidance::Ended, true);
            }
        }
        has_readmitted
    }

    pub(crate) fn may_target_return(&self) -> bool {
        (self.records.values())
            .any(|it| matches!(it.presence, Presence::Live | Presence::AbsentSince(_)))
    }

    /// Whether a node with connections of this drain is missing, and may still return.
    pub(crate) fn has_absent_target(&self) -> bool {
        self.holders.has_absent_process()
    }

    /// Keeps checking the paths to each live target. Returns whether all that hold connections of this
    /// drain have passed a check that started at or after `min_start_time`.
    pub(crate) fn poll_paths(
        &mut self,
        now: Instant,
        min_start_time: Instant,
        site: &mut SiteView,
    ) -> bool {
        self.unreached_targets = site.paths.list_failures().collect();
        for server_id in site.paths.list_in_doubt() {
            if let Some(node) = site.membership.table().get_node(server_id) {
                site.paths.request_check(now, node, min_start_time);
            }
        }
        let mut are_reached = true;
        for record in self
            .records
            .values()
            .filter(|it| it.presence == Presence::Live)
        {
            if let Some(node) = site.membership.table().get_node(record.server_id) {
                site.paths.request_check(now, node, min_start_time);
            }
            are_reached &=
                !record.is_in_use() || site.paths.is_reached(record.server_id, min_start_time);
        }
        are_reached
    }

    /// Returns whether each live target that holds connections of this drain has passed a loss check.
    pub(crate) fn poll_loss_checks(&self, site: &mut SiteView) -> bool {
        let records =
            (self.records.values()).filter(|it| it.presence == Presence::Live && it.is_in_use());
        records
            .filter(|it| !site.poll_loss_check(it.server_id))
            .count()
            == 0
    }

    /// Whether a client may still use this node's IDs, because it has not confirmed its target.
    pub(crate) fn has_unconfirmed_client(&self, workers: &Workers) -> bool {
        !workers.are_settled() || self.has_silent_client()
    }

    /// Whether a connection was left on a target without a confirmation.
    pub(crate) fn has_silent_client(&self) -> bool {
        (self.records.values()).any(|it| it.report.unconfirmed_count > 0)
    }

    /// Describes each target that has not failed, but has missed some client more than once.
    pub(crate) fn describe_partial_failures(&self) -> impl Iterator<Item = String> {
        let records = self.records.values().filter(|record| {
            !record.is_replaced
                && record.failure.is_none()
                && record.report.reproduced_failure_count > 0
        });
        records.map(|&Record { server_id, .. }| {
            format!("some clients repeatedly acknowledged no packet of node {server_id}")
        })
    }

    pub(crate) fn has_excluded_target(&self) -> bool {
        self.records.values().any(Record::is_excluded)
    }

    pub(crate) fn has_attempts_left(&self) -> bool {
        let mut excluded = self.records.values().filter(|r| r.is_excluded());
        excluded.any(|record| record.failure_count < MAX_ATTEMPT_COUNT)
    }

    /// Starts another attempt for each failed target whose delay is over. Returns whether any did.
    pub(crate) fn readmit_targets(&mut self, now: Instant) -> bool {
        let mut has_readmitted = false;
        for record in self.records.values_mut().filter(|it| !it.is_replaced) {
            if record.failure.take_if(|failure| failure.1 <= now).is_some() {
                (record.baseline, record.is_trusted) = (record.report, false);
                has_readmitted = true;
            }
        }
        has_readmitted
    }

    pub(crate) fn count_confirmed(&self) -> u64 {
        (self.records.values().map(|r| r.report.confirmed_count)).sum()
    }

    /// The shortest idle timeout of a connection that was committed to any target.
    pub(crate) fn find_min_idle_timeout(&self) -> Option<Duration> {
        (self
            .records
            .values()
            .filter_map(|it| it.report.min_idle_timeout))
        .min()
    }

    pub(crate) fn count_losses(&self) -> Losses {
        let mut losses = self.holders.count_losses();
        for record in self.records.values().filter(|it| it.failure_count > 0) {
            losses.connection_count += record.report.closed_count;
            if record.has_closed_many_clients() {
                losses.connection_count += record.report.closed_after_input_count;
            }
        }
        losses
    }

    /// One entry for each node. With `has_lost_batch`, a target that is absent counts as failed at once.
    pub(crate) fn list_failures(&self, has_lost_batch: bool) -> Vec<RejectedTarget> {
        let rejected = self.records.values().filter_map(|record| {
            let (server_id, reason) = (record.server_id, record.failure.clone()?.0);
            Some(RejectedTarget { server_id, reason })
        });
        let is_target = |incarnation| self.records.contains_key(&incarnation);
        let mut failures: Vec<_> = rejected
            .chain(self.holders.list_failures(is_target, has_lost_batch))
            .chain(self.unreached_targets.clone())
            .collect();
        failures.sort_by_key(|target| target.server_id);
        failures.dedup_by_key(|target| target.server_id);
        failures
    }
}

impl Record {
    fn new(server_id: ServerId) -> Self {
        Self {
            server_id,
            is_replaced: false,
            report: TargetReport::default(),
            baseline: TargetReport::default(),
            earlier_report: TargetReport::default(),
            is_trusted: false,
            trusted_families: [false; 2],
            failure_count: 0,
            failure: None,
            avoidance: Avoidance::NotStarted,
            is_in_backoff: false,
            presence: Presence::Live,
        }
    }

    /// Whether it holds connections of this drain, and has not failed.
    fn is_in_use(&self) -> bool {
        let report = &self.report;
        self.failure.is_none() && report.confirmed_count + report.unconfirmed_count > 0
    }

    fn is_excluded(&self) -> bool {
        self.failure.is_some() && !self.is_replaced
    }

    fn has_closed_many_clients(&self) -> bool {
        self.report.closing_client_mask.count_ones() >= MIN_CLOSING_ADDRESS_COUNT
    }

    fn reject(&mut self, now: Instant, reason: String, workers: &mut Workers) {
        let server_id = self.server_id;
        tracing::warn!(target = %server_id, reason, "a target has failed");
        let delay = RETRY_DELAY * (1 << self.failure_count.min(3));
        self.failure_count += 1;
        self.failure = Some((reason, now + delay));
        workers.queue_recall(ConfirmationCommand::RejectTarget(server_id));
    }

    /// One outage of many clients fails them all at once. So failures count only if a second trial
    /// has reproduced them, or with `has_control`, if another target has reached its clients.
    fn find_failure(&self, has_control: bool) -> Option<String> {
        let count = |select: fn(&TargetReport) -> u64| {
            select(&self.report).saturating_sub(select(&self.baseline))
        };
        let confirmed_count = count(|report| report.confirmed_count);
        let failed_count = count(|report| report.failed_count);
        let mut closed_count = count(|report| report.closed_count);
        if self.has_closed_many_clients() {
            closed_count += count(|report| report.closed_after_input_count);
        }
        let consecutive_count = count(|report| report.conclusive_failure_count).min(
            (self.report.conclusive_failure_count)
                .saturating_sub(self.earlier_report.conclusive_failure_count),
        );
        let reached_count = confirmed_count + count(|report| report.late_count);
        let mut families = self
            .report
            .family_counts
            .iter()
            .zip(self.baseline.family_counts);
        let misses_family = families.any(|(counts, baseline)| {
            counts.0 == baseline.0 && counts.1 >= baseline.1 + MIN_UNCONFIRMED_FAILURE_COUNT
        });
        let has_many_failures = misses_family
            || reached_count == 0 && failed_count >= MIN_UNCONFIRMED_FAILURE_COUNT
            || consecutive_count >= MIN_CONSECUTIVE_FAILURE_COUNT
            || failed_count >= MIN_PARTIAL_FAILURE_COUNT.max(reached_count / FAILED_SHARE_DIVISOR);
        let is_reproduced = count(|report| report.reproduced_failure_count) > 0;
        let has_failed_again = self.failure_count > 0 && failed_count > 0 && reached_count == 0;
        if has_many_failures && (has_control || is_reproduced) || has_failed_again {
            Some(describe_unreached_clients(self.report.failed_count))
        } else if closed_count >= MIN_CLOSED_COUNT && closed_count > confirmed_count {
            Some(format!(
                "it closed {closed_count} connections on their arrival"
            ))
        } else {
            None
        }
    }
}

fn describe_unreached_clients(failed_count: u64) -> String {
    format!(
        "{failed_count} clients acknowledged none of its packets, but answered this node; \
         check the routes, firewall and NAT rules for its replies"
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn closes_after_input_fail_a_target_only_if_many_addresses_share_them() {
        for (closing_client_mask, expected) in [(0x01, false), (0x7f, false), (0xff, true)] {
            let mut record = Record::new(ServerId(1));
            record.report = TargetReport {
                closed_after_input_count: 700,
                closing_client_mask,
                ..TargetReport::default()
            };
            assert_eq!(record.find_failure(false).is_some(), expected);
        }
    }

    #[test]
    fn three_failures_fail_a_confirmed_target_only_in_a_family_that_it_has_never_reached() {
        for (ipv6_counts, expected) in [((0, 3), true), ((0, 2), false), ((1, 3), false)] {
            let mut record = Record::new(ServerId(1));
            record.report = TargetReport {
                confirmed_count: 100 + ipv6_counts.0,
                failed_count: ipv6_counts.1,
                conclusive_failure_count: ipv6_counts.1,
                family_counts: [(100, 0), ipv6_counts],
                ..TargetReport::default()
            };
            assert_eq!(
                record.find_failure(true).is_some(),
                expected,
                "{ipv6_counts:?}"
            );
        }
    }
}
