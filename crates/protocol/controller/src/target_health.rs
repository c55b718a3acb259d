//! Collects the evidence about a drain's targets, and acts on what [`evaluate_target`] makes of it.

mod source_outage;

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_admin_messages::RejectedTarget;
use quic_handoff_health::{
    ArrivalStats, Baseline, Evidence, Fault, POLICY, TargetState, TargetSummary, count_closes,
    evaluate_target, find_round_trip,
};
use quic_handoff_routing::{Channel, Incarnation, MemberState, NodeEntry};
use quic_handoff_types::{Instant, ReplyMode, ServerId, timing};
use quic_handoff_worker_messages::ConfirmationCommand;

use self::source_outage::SourceOutage;
use crate::losses::{Holders, Losses, Presence, has_dependencies};
use crate::probe_streams::list_serving_nodes;
use crate::site_view::SiteView;
use crate::workers::Workers;

/// A saturated worker does not show how much too much it has, so each recall takes back one in
/// this many of the connections that the drain has moved there.
const RECALL_DIVISOR: u64 = 4;
/// The most serving nodes that [`TargetHealth::poll_hash_targets`] probes. In a larger site each gets
/// few of this node's IDs, and the drains of its neighbors probe it.
const MAX_HASH_TARGET_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct TargetHealth {
    /// Whether the drain is about to close connections, so that the targets' reserve counts as spare
    /// capacity and no overload counts.
    pub(crate) uses_reserve: bool,
    /// See [`Baseline::accepts_loss`] and [`Baseline::accepts_partial`].
    pub(crate) accepts_loss: bool,
    pub(crate) accepts_partial: bool,
    records: BTreeMap<Incarnation, Record>,
    holders: Holders,
    source_outage: SourceOutage,
    /// The connections that this node had closed before the drain, and since.
    source_close_counts: (u64, u64),
    is_final: bool,
    /// The probed nodes that have failed, whether or not they were targets.
    unreached_nodes: Vec<RejectedTarget>,
}

/// One process of a target.
#[derive(Default)]
struct Record {
    server_id: ServerId,
    /// Whether another process has its server ID, by which commands name a target.
    is_replaced: bool,
    presence: Presence,
    arrivals: ArrivalStats,
    /// What the workers have last been told.
    summary: TargetSummary,
    failure: Option<Failure>,
    failure_count: u32,
    /// Whether it is excluded because it has only silent clients, once it has been.
    is_avoided: Option<bool>,
    is_overloaded: bool,
    /// When the latest recall has shown in its load.
    next_recall_time: Instant,
    /// Whether connections have been recalled during that overload, and during how many in all.
    is_relieved: bool,
    overload_count: u32,
    backoff_end: Instant,
}

struct Failure {
    fault: Fault,
    reason: String,
    retry_time: Instant,
}

impl TargetHealth {
    pub(crate) fn new(workers: &Workers) -> Self {
        Self {
            source_close_counts: (count_server_closes(workers), 0),
            ..Self::default()
        }
    }

    /// The state of `node` now. Only probes from `min_probe_time` on verify it.
    fn evaluate(
        &self,
        now: Instant,
        site: &SiteView,
        node: &NodeEntry,
        min_probe_time: Instant,
    ) -> TargetState {
        let record = self.records.get(&node.endpoint.incarnation);
        let evidence = Evidence {
            probes: site.probes.get_stats(node.server_id),
            arrivals: record.map(|it| it.arrivals).unwrap_or_default(),
            is_overloaded: record.is_some_and(|it| it.is_overloaded && now >= it.next_recall_time),
        };
        let other_targets = self.list_controls(node.server_id);
        let baseline = Baseline {
            other_targets: &other_targets,
            source_close_count: self.source_close_counts.1,
            shares_reply_path: record.is_some_and(|it| it.summary.shares_reply_path),
            min_probe_time,
            is_final: self.is_final,
            // The two nodes of an upgrade share their machine's links.
            accepts_loss: self.accepts_loss || site.is_upgrade_peer(node.server_id),
            accepts_partial: self.accepts_partial,
        };
        evaluate_target(&POLICY, &evidence, &baseline)
    }

    /// The arrivals of the trusted targets other than `server_id`.
    fn list_controls(&self, server_id: ServerId) -> Vec<ArrivalStats> {
        let records = self
            .records
            .values()
            .filter(|it| it.server_id != server_id && it.is_trusted());
        records.map(|record| record.arrivals).collect()
    }

    /// The state of `node` for the selection of targets.
    pub(crate) fn get_state(&self, now: Instant, site: &SiteView, node: &NodeEntry) -> TargetState {
        self.evaluate(now, site, node, Instant::default())
    }

    /// Reads the workers' statistics, and recalls what the targets' states require. `may_relieve` is whether
    /// connections may come back from a target that works, and `is_final` whether all have moved.
    pub(crate) fn update(
        &mut self,
        now: Instant,
        targets: &[ServerId],
        (may_relieve, is_final): (bool, bool),
        site: &SiteView,
        workers: &mut Workers,
    ) {
        let table = site.membership.table();
        for node in targets.iter().filter_map(|&id| table.get_node(id)) {
            self.records
                .entry(node.endpoint.incarnation)
                .or_default()
                .server_id = node.server_id;
            self.holders.add_process(node);
        }
        self.holders.has_dependencies |= has_dependencies(workers);
        if !workers.have_started_drain() {
            return;
        }
        self.source_outage.update(now, site);
        self.source_close_counts.1 = count_server_closes(workers) - self.source_close_counts.0;
        self.is_final = is_final && may_relieve && workers.are_settled();
        // A source that is overloaded itself would serve the connections no better.
        let may_relieve = may_relieve
            && !self.uses_reserve
            && (site.membership.local().measured_load).is_none_or(|load| !load.is_overloaded);
        for (&incarnation, record) in &mut self.records {
            record.read_evidence(incarnation, may_relieve, site, workers);
            self.holders.set_arrivals(incarnation, record.arrivals);
        }
        (self.holders).update(now, site.server_id, table, self.source_outage.is_isolated);
        for incarnation in Vec::from_iter(self.records.keys().copied()) {
            let server_id = self.records[&incarnation].server_id;
            let node =
                (table.get_node(server_id)).filter(|it| it.endpoint.incarnation == incarnation);
            let state = node.map(|node| self.get_state(now, site, node));
            let record = self
                .records
                .get_mut(&incarnation)
                .expect("it is a key of the records");
            record.presence = self.holders.get_presence(incarnation);
            if let (Some(node), Some(state)) = (node, state) {
                record.apply_state(now, node, state, workers);
            }
            if !record.is_replaced {
                record.send_summary(now, site, workers);
            }
        }
        if self.is_final {
            self.recall_from_unconfirmed_targets(targets, workers);
        }
    }

    /// Recalls the silent clients of each target that no client has confirmed, if one of `targets` is
    /// confirmed and replies by another path.
    fn recall_from_unconfirmed_targets(&mut self, targets: &[ServerId], workers: &mut Workers) {
        let mut candidates = (self.records.values()).filter(|it| targets.contains(&it.server_id));
        if !candidates.any(|record| record.is_trusted() && record.presence == Presence::Live) {
            return;
        }
        for record in self.records.values_mut() {
            if record.is_in_use()
                && !record.is_trusted()
                && !record.summary.shares_reply_path
                && record.is_avoided.is_none()
            {
                tracing::info!(target = %record.server_id, "recalling silent clients from an unconfirmed target");
                record.is_avoided = Some(true);
                workers.queue_recall(ConfirmationCommand::RejectTarget(record.server_id));
            }
        }
    }

    /// Whether overdue clients may come back. Those that an outage of the site has silenced first get
    /// as long again to answer.
    pub(crate) fn allows_returns(&self, now: Instant) -> bool {
        now >= self.source_outage.recovery_time
    }

    /// Why `node` must get no connections.
    pub(crate) fn get_exclusion_reason(
        &self,
        now: Instant,
        site: &SiteView,
        node: &NodeEntry,
    ) -> Option<String> {
        let record = self.records.get(&node.endpoint.incarnation);
        // Recalled silent clients would confirm no other node either, and would visit each in turn.
        let is_avoided = match record {
            Some(record) if record.is_trusted() => record.is_avoided == Some(true),
            _ => (self.records.values()).any(|it| it.is_avoided == Some(true)),
        };
        if let Some(failure) = record.and_then(|it| it.failure.as_ref()) {
            Some(failure.reason.clone())
        } else if is_avoided {
            Some("no client has confirmed it".to_owned())
        } else if !self.uses_reserve && record.is_some_and(|it| now < it.backoff_end) {
            Some("it was overloaded repeatedly".to_owned())
        } else {
            (self.find_fault(now, site, node.server_id)).map(|fault| describe_fault(fault, node))
        }
    }

    /// The fault of a probed node.
    pub(crate) fn find_fault(
        &self,
        now: Instant,
        site: &SiteView,
        server_id: ServerId,
    ) -> Option<Fault> {
        site.probes.get_stats(server_id)?;
        match self.get_state(now, site, site.membership.table().get_node(server_id)?) {
            TargetState::Failed(fault) => Some(fault),
            _ => None,
        }
    }

    /// Whether a node has failed only for the loss on its paths.
    pub(crate) fn has_lossy_node(&self, now: Instant, site: &SiteView) -> bool {
        let faults = (site.probes.list_nodes()).filter_map(|id| self.find_fault(now, site, id));
        faults.into_iter().any(is_loss)
    }

    /// Whether a target is in a backoff, and still overloaded.
    pub(crate) fn has_overloaded_backoff(&self, now: Instant) -> bool {
        (self.records.values()).any(|record| record.is_relieved && now < record.backoff_end)
    }

    /// Allows the unconfirmed targets again, because the confirmed ones did not take everything.
    /// Returns whether any was excluded.
    pub(crate) fn readmit_unconfirmed_targets(&mut self) -> bool {
        let avoided = self
            .records
            .values_mut()
            .filter(|it| it.is_avoided == Some(true));
        avoided
            .map(|record| record.is_avoided = Some(false))
            .count()
            > 0
    }

    pub(crate) fn may_target_return(&self) -> bool {
        (self.records.values())
            .any(|it| matches!(it.presence, Presence::Live | Presence::AbsentSince(_)))
    }

    /// Whether a node with connections of this drain is missing, and may still return.
    pub(crate) fn has_absent_target(&self) -> bool {
        self.holders.has_absent_process()
    }

    /// Keeps probing each live target, and each node without a result. Returns whether all that hold
    /// connections of this drain are verified by probes from `min_probe_time` on.
    pub(crate) fn poll_paths(
        &mut self,
        now: Instant,
        min_probe_time: Instant,
        site: &mut SiteView,
    ) -> bool {
        let (table, mut are_verified) = (site.membership.table().clone(), true);
        self.unreached_nodes.clear();
        for node in Vec::from_iter(site.probes.list_nodes().filter_map(|id| table.get_node(id))) {
            match self.get_state(now, site, node) {
                TargetState::Failed(fault) => self.unreached_nodes.push(RejectedTarget {
                    server_id: node.server_id,
                    reason: describe_fault(fault, node),
                }),
                TargetState::Unverified | TargetState::Suspect => {}
                _ => continue,
            }
            site.probes.request_check(now, node);
        }
        for record in self
            .records
            .values()
            .filter(|it| it.presence == Presence::Live)
        {
            let Some(node) = table.get_node(record.server_id) else {
                continue;
            };
            site.probes.request_stream(now, node, min_probe_time);
            are_verified &= !record.is_in_use()
                || matches!(
                    self.evaluate(now, site, node, min_probe_time),
                    TargetState::Verified | TargetState::Overloaded
                );
        }
        are_verified
    }

    /// Probes the serving nodes once, since this node's IDs are hashed to them after its drain. Returns
    /// whether each has a result.
    pub(crate) fn poll_hash_targets(&self, now: Instant, site: &mut SiteView) -> bool {
        let table = site.membership.table().clone();
        let nodes = list_serving_nodes(&table, site.server_id).take(MAX_HASH_TARGET_COUNT);
        let is_unverified = |node: &&NodeEntry| {
            site.probes.request_check(now, node);
            self.get_state(now, site, node) == TargetState::Unverified
        };
        nodes.filter(is_unverified).count() == 0
    }

    /// Whether a probed node has not answered yet, is late or is unreachable.
    pub(crate) fn has_unverified_node(&self, now: Instant, site: &SiteView) -> bool {
        let nodes =
            (site.probes.list_nodes()).filter_map(|id| site.membership.table().get_node(id));
        (nodes.map(|node| self.get_state(now, site, node))).any(|it| {
            matches!(
                it,
                TargetState::Unverified | TargetState::Failed(Fault::Unreachable { .. })
            )
        })
    }

    /// A serving node to which a relay hashes old connection IDs, although its packets do not arrive.
    /// A relay that misses the node's heartbeats too does not use it.
    pub(crate) fn find_unreached_hash_target(
        &self,
        now: Instant,
        site: &SiteView,
    ) -> Option<ServerId> {
        site.probes.list_nodes().find(|&server_id| {
            let node = site.membership.table().get_node(server_id);
            matches!(
                (self.find_fault(now, site, server_id), node),
                (Some(Fault::Unreachable { relay: Some(relay), .. }), Some(node))
                    if node.state == MemberState::Serving
                        && !site.membership.is_link_cut(relay, node.endpoint.site_address)
            )
        })
    }

    /// Whether a client may still use this node's IDs, because it has not confirmed its target.
    pub(crate) fn has_unconfirmed_client(&self, workers: &Workers) -> bool {
        !workers.are_settled() || self.has_silent_client()
    }

    /// Whether a connection was left on a target without a confirmation.
    pub(crate) fn has_silent_client(&self) -> bool {
        (self.records.values()).any(|it| it.arrivals.unconfirmed_count > 0)
    }

    /// Describes each target that has not failed, but has missed some client more than once.
    pub(crate) fn describe_partial_failures(&self) -> impl Iterator<Item = String> {
        let records = self.records.values().filter(|record| {
            !record.is_replaced
                && record.failure.is_none()
                && record.arrivals.trials.reproduced_failure_count > 0
        });
        records.map(|&Record { server_id, .. }| {
            format!("some clients repeatedly acknowledged no packet of node {server_id}")
        })
    }

    pub(crate) fn has_excluded_target(&self) -> bool {
        (self.records.values()).any(|record| record.failure.is_some() && !record.is_replaced)
    }

    /// Starts another attempt for each failed target whose delay is over. Returns whether any did.
    pub(crate) fn readmit_targets(&mut self, now: Instant, workers: &mut Workers) -> bool {
        let mut has_readmitted = false;
        for record in self.records.values_mut().filter(|it| !it.is_replaced) {
            if record.failure.take_if(|it| it.retry_time <= now).is_some() {
                record.summary.attempt += 1;
                (record.arrivals.trials, has_readmitted) = (Default::default(), true);
                workers.broadcast(ConfirmationCommand::SetSummary(
                    record.server_id,
                    record.summary,
                ));
            }
        }
        has_readmitted
    }

    pub(crate) fn count_confirmed(&self) -> u64 {
        (self.records.values().map(|it| it.arrivals.confirmed_count)).sum()
    }

    /// The shortest idle timeout of a connection that was committed to any target.
    pub(crate) fn find_min_idle_timeout(&self) -> Option<Duration> {
        let records = self.records.values();
        records.filter_map(|it| it.arrivals.min_idle_timeout).min()
    }

    pub(crate) fn count_losses(&self) -> Losses {
        let mut losses = self.holders.count_losses();
        for record in self.records.values().filter(|it| it.failure_count > 0) {
            losses.connection_count += count_closes(&POLICY, &record.arrivals);
        }
        losses
    }

    /// One entry for each node. With `has_lost_batch`, a target that is absent counts as failed at once.
    pub(crate) fn list_failures(&self, has_lost_batch: bool) -> Vec<RejectedTarget> {
        let rejected = self.records.values().filter_map(|record| {
            let (server_id, reason) = (record.server_id, record.failure.as_ref()?.reason.clone());
            Some(RejectedTarget { server_id, reason })
        });
        let is_target = |incarnation| self.records.contains_key(&incarnation);
        let mut failures: Vec<_> = rejected
            .chain(self.holders.list_failures(is_target, has_lost_batch))
            .chain(self.unreached_nodes.clone())
            .collect();
        failures.sort_by_key(|target| target.server_id);
        failures.dedup_by_key(|target| target.server_id);
        failures
    }
}

impl Record {
    /// Whether a client has confirmed it in the current attempt, and it has not failed.
    fn is_trusted(&self) -> bool {
        self.failure.is_none() && self.arrivals.trials.count_reached() > 0
    }

    /// Whether it holds connections of this drain, and has not failed.
    fn is_in_use(&self) -> bool {
        self.failure.is_none()
            && self.presence == Presence::Live
            && self.arrivals.confirmed_count + self.arrivals.unconfirmed_count > 0
    }

    fn read_evidence(
        &mut self,
        incarnation: Incarnation,
        may_relieve: bool,
        site: &SiteView,
        workers: &Workers,
    ) {
        let previous = std::mem::take(&mut self.arrivals);
        self.arrivals.trials.attempt = self.summary.attempt;
        let statuses = workers.statuses();
        (statuses.filter_map(|it| it.confirmations.processes.get(&incarnation.0)))
            .for_each(|arrivals| self.arrivals += arrivals);
        if self.arrivals.trials.reproduced_failure_count > 0
            && previous.trials.reproduced_failure_count == 0
        {
            tracing::warn!(target = %self.server_id, "a client repeatedly acknowledged no packet of a target");
        }
        let node = site.membership.table().get_node(self.server_id);
        self.is_replaced = node.map_or(self.is_replaced, |it| {
            it.endpoint.incarnation != incarnation
        });
        let mut loads = site.iter_peers().filter(|(id, _)| *id == self.server_id);
        self.is_overloaded = may_relieve
            && self.arrivals.confirmed_count > 0
            && !site.is_replacement(self.server_id)
            && loads.any(|(_, it)| it.measured_load.is_some_and(|load| load.is_overloaded));
        self.is_relieved &= self.is_overloaded;
    }

    fn apply_state(
        &mut self,
        now: Instant,
        node: &NodeEntry,
        state: TargetState,
        workers: &mut Workers,
    ) {
        let target = self.server_id;
        match (state, &self.failure) {
            (TargetState::Failed(fault), None) => {
                let reason = describe_fault(fault, node);
                tracing::warn!(%target, reason, "a target has failed");
                let retry_time = now + POLICY.compute_retry_delay(self.failure_count);
                self.failure = Some(Failure {
                    fault,
                    reason,
                    retry_time,
                });
                self.failure_count += 1;
                workers.queue_recall(ConfirmationCommand::RejectTarget(target));
            }
            // The returned clients are as lossy on the source, or the drain has no better node.
            (TargetState::Usable | TargetState::Verified, Some(failure))
                if is_loss(failure.fault) && self.failure_count == 1 && workers.are_settled() =>
            {
                self.failure = None
            }
            (TargetState::Overloaded, None) => {
                tracing::warn!(%target, "a target is overloaded, so connections move back");
                self.overload_count += u32::from(!std::mem::replace(&mut self.is_relieved, true));
                self.next_recall_time = now + timing::LOAD_WINDOW + timing::LOAD_SAMPLE_INTERVAL;
                // A second overload shows that it overstates its spare capacity.
                if let Some(count) = self.overload_count.checked_sub(2) {
                    self.backoff_end = now + 8 * POLICY.compute_retry_delay(count.min(2));
                }
                let worker_count = workers.statuses().count() as u64;
                let count = self
                    .arrivals
                    .confirmed_count
                    .div_ceil(RECALL_DIVISOR * worker_count) as usize;
                workers.queue_recall(ConfirmationCommand::Recall { target, count });
            }
            (TargetState::Suspect, None)
                if self.arrivals.pending_count == 0
                    && !self.summary.shares_reply_path
                    && self.arrivals.trials.first_delivery.lost_count > 0
                    && workers.have_applied_commands() =>
            {
                workers.broadcast(ConfirmationCommand::RecheckClients(Some(target)))
            }
            _ => {}
        }
    }

    fn send_summary(&mut self, now: Instant, site: &SiteView, workers: &mut Workers) {
        let probes = site.probes.get_stats(self.server_id);
        let round_trip = find_round_trip(probes.unwrap_or_default());
        let max_age = POLICY.compute_answer_timeout(round_trip);
        let summary = TargetSummary {
            attempt: self.summary.attempt,
            reached_families: self.arrivals.trials.reached_counts.map(|count| count > 0),
            shares_reply_path: site.reply_mode == ReplyMode::Relay
                && site.links.get_reply_mode(self.server_id) == Some(ReplyMode::Relay),
            // Rounding keeps each new sample from causing a command.
            round_trip: Duration::from_millis(
                (round_trip.as_millis() as u64 + 1).next_power_of_two() - 1,
            ),
            is_reachable: probes
                .is_some_and(|it| it.iter().all(|it| it.verified_at >= Some(now - max_age))),
        };
        if std::mem::replace(&mut self.summary, summary) != summary {
            workers.broadcast(ConfirmationCommand::SetSummary(self.server_id, summary));
        }
    }
}

fn count_server_closes(workers: &Workers) -> u64 {
    workers.statuses().map(|it| it.counters.closes.server).sum()
}

fn is_loss(fault: Fault) -> bool {
    matches!(fault, Fault::ProbeLoss { .. } | Fault::ReplyLoss { .. })
}

fn describe_fault(fault: Fault, node: &NodeEntry) -> String {
    let describe_sender = |relay: Option<_>| {
        relay.map_or("this node".to_owned(), |relay| {
            format!("the member at {relay}")
        })
    };
    match fault {
        Fault::Unreachable {
            relay,
            worker_index,
        } => format!(
            "client packets from {} do not reach its worker {worker_index} at {}; \
             check the routes and the firewall between them",
            describe_sender(relay),
            Channel::Tunnel.get_address(node.endpoint.site_address, worker_index)
        ),
        Fault::ProbeLoss {
            relay,
            loss_percent,
        } => format!(
            "{loss_percent}% of the probes between it and {} were lost; check the network between them",
            describe_sender(relay)
        ),
        Fault::ReplyLoss { loss_percent } => format!(
            "{loss_percent}% of its packets to clients were lost; check the network for its replies"
        ),
        Fault::UnreachedClients(count) => format!(
            "{count} clients acknowledged none of its packets, but answered this node; \
             check the routes, firewall and NAT rules for its replies"
        ),
        Fault::Closes(count) => format!("it closed {count} connections on their arrival"),
    }
}
