//! Collects the evidence about a drain's targets, and acts on what [`evaluate_target`] makes of it.

mod record;
mod source_outage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quic_handoff_admin_messages::RejectedTarget;
use quic_handoff_health::TargetState::{self, Failed, Overloaded, Suspect, Unverified, Verified};
use quic_handoff_health::{Baseline, Evidence, Fault, POLICY, count_closes, evaluate_target};
use quic_handoff_routing::{Incarnation, MemberState, NodeEntry};
use quic_handoff_types::{Instant, ServerId};
use quic_handoff_worker_messages::ConfirmationCommand;

use self::record::{Record, describe_fault};
use self::source_outage::SourceOutage;
use crate::losses::{Holders, Losses, Presence, has_dependencies};
use crate::probe_streams::list_serving_nodes;
use crate::site_view::SiteView;
use crate::workers::Workers;

/// In a larger site, each node gets few of this node's IDs, and the drains of its neighbors probe it.
const MAX_HASH_TARGET_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct TargetHealth {
    /// Whether the drain is about to close connections, so that the targets' reserve counts as spare
    /// capacity and no overload counts.
    pub(crate) uses_reserve: bool,
    /// The nodes whose reserve counts as spare capacity anyway, from the first selection of targets on.
    pub(crate) reserve_lenders: Option<BTreeSet<ServerId>>,
    /// The part that applies to every target.
    pub(crate) baseline: Baseline<'static>,
    pub(crate) source_outage: SourceOutage,
    pub(crate) holders: Holders,
    records: BTreeMap<Incarnation, Record>,
    /// The latest state of each probed node, whether or not it is a target.
    states: BTreeMap<ServerId, (NodeEntry, TargetState)>,
    initial_close_count: u64,
}

impl TargetHealth {
    pub(crate) fn new(workers: &Workers) -> Self {
        Self {
            initial_close_count: count_server_closes(workers),
            ..Self::default()
        }
    }

    /// Judges each probed node. One without a good result stays probed.
    pub(crate) fn evaluate_nodes(&mut self, now: Instant, site: &mut SiteView) {
        self.states.clear();
        for (&node, probes, min_probe_time) in site.probes.iter_streams() {
            let record = self.records.get(&node.endpoint.incarnation);
            let others = (self.records.values())
                .filter(|it| it.server_id != node.server_id && it.is_trusted());
            let evidence = Evidence {
                probes,
                ..record.map(|it| it.get_evidence(now)).unwrap_or_default()
            };
            let baseline = Baseline {
                other_targets: &Vec::from_iter(others.map(|it| it.arrivals)),
                min_probe_time,
                // The two nodes of an upgrade share their machine's links.
                accepts_loss: self.baseline.accepts_loss || site.is_upgrade_peer(node.server_id),
                ..self.baseline
            };
            let state = evaluate_target(&POLICY, &evidence, &baseline);
            self.states.insert(node.server_id, (node, state));
        }
        for (node, state) in self.states.values() {
            if matches!(state, Unverified | Suspect | Failed(_)) {
                site.probes.request_check(now, node);
            }
        }
    }

    pub(crate) fn get_state(&self, server_id: ServerId) -> TargetState {
        self.states.get(&server_id).map_or(Unverified, |it| it.1)
    }

    pub(crate) fn has_state(&self, is_expected: impl Fn(TargetState) -> bool) -> bool {
        self.states.values().any(|it| is_expected(it.1))
    }

    /// Reads the workers' statistics, and recalls what the targets' states require. `may_relieve` is whether
    /// connections may come back from a target that works, and `has_moved_all` whether none is left.
    pub(crate) fn update(
        &mut self,
        now: Instant,
        targets: &[ServerId],
        (may_relieve, has_moved_all): (bool, bool),
        site: &mut SiteView,
        workers: &mut Workers,
    ) {
        let table = site.membership.table().clone();
        for node in targets.iter().filter_map(|&id| table.get_node(id)) {
            let record = self.records.entry(node.endpoint.incarnation).or_default();
            record.server_id = node.server_id;
            self.holders.add_process(node);
        }
        self.holders.has_dependencies |= has_dependencies(workers);
        if !workers.have_started_drain() {
            return;
        }
        self.source_outage.update(now, site);
        self.baseline.source_close_count = count_server_closes(workers) - self.initial_close_count;
        self.baseline.is_final = has_moved_all && may_relieve && workers.are_settled();
        // A source that is overloaded itself would serve the connections no better.
        let own_load = site.membership.local().measured_load;
        let may_relieve =
            may_relieve && !self.uses_reserve && own_load.is_none_or(|it| !it.is_overloaded);
        for (&incarnation, record) in &mut self.records {
            record.read_evidence(incarnation, may_relieve, site, workers);
            self.holders.set_arrivals(incarnation, record.arrivals);
        }
        self.holders.read_replacements(workers);
        (self.holders).update(now, site.server_id, &table, self.source_outage.is_isolated);
        self.evaluate_nodes(now, site);
        let has_trusted_target = (self.records.values())
            .any(|it| it.is_trusted() && it.is_live && targets.contains(&it.server_id));
        for (&incarnation, record) in &mut self.records {
            record.is_live = self.holders.get_presence(incarnation) == Presence::Live;
            if record.is_replaced {
                continue;
            }
            if let Some((node, state)) = self.states.get(&record.server_id) {
                record.apply_state(now, node, *state, workers);
            }
            let lends_reserve = self
                .reserve_lenders
                .iter()
                .flatten()
                .any(|id| *id == record.server_id);
            record.send_summary(now, lends_reserve, site, workers);
            if self.baseline.is_final && has_trusted_target {
                record.recall_unless_confirmed(workers);
            }
        }
    }

    /// Why `node` must get no connections.
    pub(crate) fn get_exclusion_reason(&self, now: Instant, node: &NodeEntry) -> Option<String> {
        let record = self.records.get(&node.endpoint.incarnation);
        // Recalled silent clients would confirm no other node either, and would visit each in turn.
        let is_avoided = match record {
            Some(record) if record.is_trusted() => record.is_avoided == Some(true),
            _ => (self.records.values()).any(|it| it.is_avoided == Some(true)),
        };
        let is_in_backoff = !self.uses_reserve && record.is_some_and(|it| now < it.backoff_end);
        match (
            record.and_then(|it| it.failure.as_ref()),
            self.get_state(node.server_id),
        ) {
            (Some((_, reason)), _) => Some(reason.clone()),
            (_, Failed(fault)) => Some(describe_fault(fault, node)),
            _ if is_avoided => Some("no client has confirmed it".to_owned()),
            _ => is_in_backoff.then(|| "it was overloaded repeatedly".to_owned()),
        }
    }

    /// Whether a target is in a backoff, and still overloaded.
    pub(crate) fn has_overloaded_backoff(&self, now: Instant) -> bool {
        (self.records.values()).any(|it| it.is_overloaded && now < it.backoff_end)
    }

    /// Allows the unconfirmed targets again, because the confirmed ones did not take everything.
    /// Returns whether any was excluded.
    pub(crate) fn readmit_unconfirmed_targets(&mut self) -> bool {
        let flags = self.records.values_mut().flat_map(|it| &mut it.is_avoided);
        flags.fold(false, |has_any, flag| std::mem::take(flag) | has_any)
    }

    pub(crate) fn may_target_return(&self) -> bool {
        let mut presences = self.records.keys().map(|&it| self.holders.get_presence(it));
        presences.any(|it| matches!(it, Presence::Live | Presence::AbsentSince(_)))
    }

    /// Keeps probing each live target. Returns whether all that hold connections of this drain are
    /// verified by probes from `min_probe_time` on.
    pub(crate) fn poll_paths(
        &mut self,
        now: Instant,
        min_probe_time: Instant,
        site: &mut SiteView,
    ) -> bool {
        let live_records = self.records.values().filter(|it| it.is_live);
        for node in live_records.filter_map(|it| site.membership.table().get_node(it.server_id)) {
            site.probes.request_stream(now, node, min_probe_time);
        }
        self.evaluate_nodes(now, site);
        let mut used_records = self.records.values().filter(|it| it.is_in_use());
        used_records.all(|it| matches!(self.get_state(it.server_id), Verified | Overloaded))
    }

    /// Probes the serving nodes once, since this node's IDs are hashed to them after its drain. Returns
    /// whether each has a result.
    pub(crate) fn poll_hash_targets(&self, now: Instant, site: &mut SiteView) -> bool {
        let nodes = list_serving_nodes(site.membership.table(), site.server_id);
        let nodes = nodes
            .take(MAX_HASH_TARGET_COUNT)
            .inspect(|node| site.probes.request_check(now, node));
        nodes
            .filter(|it| self.get_state(it.server_id) == Unverified)
            .count()
            == 0
    }

    /// A serving node to which a relay hashes old connection IDs, although its packets do not arrive.
    /// A relay that misses the node's heartbeats too does not use it.
    pub(crate) fn find_unreached_hash_target(&self, site: &SiteView) -> Option<ServerId> {
        self.states.values().find_map(|(node, state)| {
            let Failed(Fault::Unreachable(Some(relay), _)) = *state else {
                return None;
            };
            let is_cut = site
                .membership
                .is_link_cut(relay, node.endpoint.site_address);
            (node.state == MemberState::Serving && !is_cut).then_some(node.server_id)
        })
    }

    /// Whether a connection was left on a target without a confirmation.
    pub(crate) fn has_silent_client(&self) -> bool {
        (self.records.values()).any(|it| it.arrivals.unconfirmed_count > 0)
    }

    /// Describes each target that has not failed, but has missed some client more than once.
    pub(crate) fn describe_partial_failures(&self) -> impl Iterator<Item = String> {
        let records = (self.records.values()).filter(|it| !it.is_replaced && it.failure.is_none());
        let ids = records
            .filter(|it| it.arrivals.trials.reproduced_failure_count > 0)
            .map(|it| it.server_id);
        ids.map(|id| format!("some clients repeatedly acknowledged no packet of node {id}"))
    }

    pub(crate) fn has_excluded_target(&self) -> bool {
        (self.records.values()).any(|record| record.failure.is_some() && !record.is_replaced)
    }

    /// Starts another attempt for each failed target whose delay is over. Returns whether any did.
    pub(crate) fn readmit_targets(&mut self, now: Instant, workers: &mut Workers) -> bool {
        let mut has_readmitted = false;
        for record in self.records.values_mut() {
            if !record.is_replaced && now >= record.retry_time && record.failure.take().is_some() {
                record.summary.attempt += 1;
                (record.arrivals.trials, has_readmitted) = (Default::default(), true);
                let (target, summary) = (record.server_id, record.summary);
                workers.broadcast(ConfirmationCommand::SetSummary(target, summary));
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
        let mut reasons = BTreeMap::new();
        for (node, state) in self.states.values() {
            if let Failed(fault) = *state {
                reasons.insert(node.server_id, describe_fault(fault, node));
            }
        }
        let is_target = |incarnation| self.records.contains_key(&incarnation);
        reasons.extend(self.holders.list_failures(is_target, has_lost_batch));
        let records = self.records.values();
        reasons.extend(records.filter_map(|it| Some((it.server_id, it.failure.clone()?.1))));
        let create_entry = |(server_id, reason)| RejectedTarget { server_id, reason };
        reasons.into_iter().map(create_entry).collect()
    }
}

fn count_server_closes(workers: &Workers) -> u64 {
    workers.statuses().map(|it| it.counters.closes.server).sum()
}
