//! One process of a target, and the commands that its state requires.

use std::time::Duration;

use quic_handoff_health::TargetState::{self, Failed, Overloaded, Suspect, Usable, Verified};
use quic_handoff_health::{
    ArrivalStats, Evidence, Fault, POLICY, ProbeStats, TargetSummary, find_round_trip,
};
use quic_handoff_routing::{Channel, Incarnation, NodeEntry};
use quic_handoff_types::{Instant, ReplyMode, ServerId, timing};
use quic_handoff_worker_messages::ConfirmationCommand;

use crate::site_view::SiteView;
use crate::workers::Workers;

/// A saturated worker does not show how much too much it has, so each recall takes back one in
/// this many of the connections that the drain has moved there.
const RECALL_DIVISOR: u64 = 3;

#[derive(Default)]
pub(super) struct Record {
    pub server_id: ServerId,
    /// Whether another process has its server ID, by which commands name a target.
    pub is_replaced: bool,
    pub is_live: bool,
    pub arrivals: ArrivalStats,
    /// What the workers have last been told.
    pub summary: TargetSummary,
    /// Why the current attempt has failed, how many have, and when the next may start.
    pub failure: Option<(Fault, String)>,
    pub failure_count: u32,
    pub retry_time: Instant,
    /// Whether it is excluded because it has only silent clients, once it has been.
    pub is_avoided: Option<bool>,
    pub is_overloaded: bool,
    pub backoff_end: Instant,
    overload_count: u32,
    /// Set during an overload with a recall: when that has shown in its load.
    next_recall_time: Option<Instant>,
}

impl Record {
    /// Whether a client has confirmed it in the current attempt, and it has not failed.
    pub fn is_trusted(&self) -> bool {
        self.failure.is_none() && self.arrivals.trials.count_reached() > 0
    }

    /// Whether it holds connections of this drain, and has not failed.
    pub fn is_in_use(&self) -> bool {
        let held_count = self.arrivals.confirmed_count + self.arrivals.unconfirmed_count;
        self.failure.is_none() && self.is_live && held_count > 0
    }

    pub fn get_evidence(&self, now: Instant) -> Evidence<'static> {
        Evidence {
            probes: None,
            arrivals: self.arrivals,
            is_overloaded: self.is_overloaded && Some(now) >= self.next_recall_time,
            shares_reply_path: self.summary.shares_reply_path,
        }
    }

    pub fn read_evidence(
        &mut self,
        process: Incarnation,
        may_relieve: bool,
        site: &SiteView,
        workers: &Workers,
    ) {
        let previous = std::mem::take(&mut self.arrivals).trials;
        self.arrivals.trials.attempt = self.summary.attempt;
        let all_arrivals = workers.statuses().map(|it| &it.confirmations.processes);
        (all_arrivals.filter_map(|it| it.get(&process.0))).for_each(|it| self.arrivals += it);
        if self.arrivals.trials.reproduced_failure_count > 0
            && previous.reproduced_failure_count == 0
        {
            tracing::warn!(target = %self.server_id, "a client repeatedly acknowledged no packet of a target");
        }
        let node = site
            .iter_peers()
            .find(|(id, _)| *id == self.server_id)
            .map(|it| it.1);
        self.is_replaced = node.map_or(self.is_replaced, |it| it.endpoint.incarnation != process);
        self.is_overloaded = may_relieve
            && self.arrivals.confirmed_count > 0
            && !site.is_replacement(self.server_id)
            && (node.and_then(|it| it.measured_load)).is_some_and(|load| load.is_overloaded);
        self.next_recall_time.take_if(|_| !self.is_overloaded);
    }

    pub fn apply_state(
        &mut self,
        now: Instant,
        node: &NodeEntry,
        state: TargetState,
        workers: &mut Workers,
    ) {
        let (target, arrivals) = (self.server_id, &self.arrivals);
        match (state, &self.failure) {
            (Failed(fault), None) => {
                let reason = describe_fault(fault, node);
                tracing::warn!(%target, reason, "a target has failed");
                self.failure = Some((fault, reason));
                self.retry_time = now + POLICY.compute_retry_delay(self.failure_count);
                self.failure_count += 1;
                workers.queue_recall(ConfirmationCommand::RejectTarget(target));
            }
            // The returned clients are as lossy on the source, or the drain has no better node.
            (Usable | Verified, Some((Fault::ProbeLoss(..) | Fault::ReplyLoss(_), _)))
                if self.failure_count == 1 && workers.are_settled() =>
            {
                self.failure = None
            }
            (Overloaded, None) => {
                tracing::warn!(%target, "a target is overloaded, so connections move back");
                let time = now + timing::LOAD_WINDOW + timing::LOAD_SAMPLE_INTERVAL;
                self.overload_count += u32::from(self.next_recall_time.replace(time).is_none());
                // A second overload shows that it overstates its spare capacity.
                if let Some(count) = self.overload_count.checked_sub(2) {
                    self.backoff_end = now + 8 * POLICY.compute_retry_delay(count.min(2));
                }
                let divisor = RECALL_DIVISOR * workers.statuses().count() as u64;
                let count = arrivals.confirmed_count.div_ceil(divisor) as usize;
                workers.queue_recall(ConfirmationCommand::Recall { target, count });
            }
            (Suspect, None) if !self.summary.shares_reply_path => {
                let lost_count = u64::from(arrivals.trials.first_delivery.lost_count);
                let is_idle = arrivals.pending_count == 0 && workers.have_applied_commands();
                if lost_count >= POLICY.min_failure_count && is_idle {
                    workers.broadcast(ConfirmationCommand::RecheckClients(Some(target)));
                }
            }
            _ => {}
        }
    }

    /// Moves its silent clients to a confirmed target, unless that replies by the same path.
    pub fn recall_unless_confirmed(&mut self, workers: &mut Workers) {
        let is_untested = !self.is_trusted() && !self.summary.shares_reply_path;
        if self.is_in_use() && is_untested && self.is_avoided.is_none() {
            tracing::info!(target = %self.server_id, "recalling silent clients from an unconfirmed target");
            self.is_avoided = Some(true);
            workers.queue_recall(ConfirmationCommand::RejectTarget(self.server_id));
        }
    }

    pub fn send_summary(
        &mut self,
        now: Instant,
        lends_reserve: bool,
        site: &SiteView,
        workers: &mut Workers,
    ) {
        let probes = site.probes.get_stats(self.server_id);
        let round_trip = find_round_trip(probes.unwrap_or_default());
        let min_time = Some(now - POLICY.compute_answer_timeout(round_trip));
        // A returned client that keeps the IDs of a target with a lossy link can time out.
        let is_working = |it: &ProbeStats| it.verified_at >= min_time && it.loss_duration.is_zero();
        // Rounding keeps each new sample from causing a command.
        let round_trip_ms = (round_trip.as_millis() as u64 + 1).next_power_of_two() - 1;
        let summary = TargetSummary {
            attempt: self.summary.attempt,
            reached_families: self.arrivals.trials.reached_counts.map(|count| count > 0),
            shares_reply_path: site.reply_mode == ReplyMode::Relay
                && site.links.get_reply_mode(self.server_id) == Some(ReplyMode::Relay),
            lends_reserve,
            round_trip: Duration::from_millis(round_trip_ms),
            is_reachable: probes.is_some_and(|it| it.iter().all(is_working)),
        };
        if std::mem::replace(&mut self.summary, summary) != summary {
            workers.broadcast(ConfirmationCommand::SetSummary(self.server_id, summary));
        }
    }
}

pub(super) fn describe_fault(fault: Fault, node: &NodeEntry) -> String {
    match fault {
        Fault::Unreachable(relay, index) => format!(
            "client packets from {} do not reach its worker {index} at {}; \
             check the routes and the firewall between them",
            relay.map_or("this node".to_owned(), |it| format!("the member at {it}")),
            Channel::Tunnel.get_address(node.endpoint.site_address, index)
        ),
        Fault::ProbeLoss(relay, percent) => format!(
            "{percent}% of the probes between it and the member at {relay} were lost; \
             check the network between them"
        ),
        Fault::ReplyLoss(percent) => format!(
            "{percent}% of its packets to clients were lost; check the network for its replies"
        ),
        Fault::UnreachedClients(count) => format!(
            "{count} clients acknowledged none of its packets, but answered this node; \
             check the routes, firewall and NAT rules for its replies"
        ),
        Fault::Closes(count) => format!("it closed {count} connections on their arrival"),
    }
}
