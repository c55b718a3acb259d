//! When a node without connections is safe to stop.

mod balancer_check;

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_routing::{MemberState, MemberTable, NodeEntry};
use quic_handoff_types::{ArrivalIntervals, Instant, ReplyMode};

pub(crate) use self::balancer_check::BalancerCheck;
use crate::site_view::SiteView;
use crate::workers::{DRAIN_STATUS_INTERVAL, Workers};

/// How long the tunnel must be silent after every member has acknowledged the `Drained` state. It
/// covers packets that were routed by the previous table and are still in flight.
const TUNNEL_QUIET_PERIOD: Duration = Duration::from_millis(20);
/// If no client has confirmed any target, a failed router or node may be what silences them. The
/// drain then waits this long after a node's failure or a change of routers, for their next packets.
const MEMBER_CHANGE_PERIOD: Duration = Duration::from_millis(1_500);
/// The same after the acknowledgements, if the clients fell silent during the drain. A short pause
/// does not remove a router.
const SILENT_CLIENT_PERIOD: Duration = Duration::from_millis(100);
/// One interval between statuses counts as at most a quiet period divided by this.
const MIN_SAMPLE_COUNT: u32 = 50;

/// The state of the conditions during one drain.
pub(crate) struct StopConditions {
    /// Whether the process exits once the conditions hold, and so must not mistake a gap for the end.
    pub(crate) is_shutdown: bool,
    /// Whether a balancer's quiet period had not ended at the latest poll, and a packet had begun it.
    pub(crate) has_balancer_traffic: bool,
    /// Those from before the drain, whose handoffs make every client send.
    initial_arrivals: ArrivalIntervals,
    drain_start_time: Instant,
    /// The last time at which a balancer's health check could pass.
    ready_time: Instant,
    /// Since when every member has acknowledged the `Drained` state.
    acknowledgement_time: Option<Instant>,
    initial_return_count: Option<u64>,
    /// The member table and the number of live routers at the previous poll.
    members: Option<(Arc<MemberTable>, usize)>,
    /// The end of the latest [`MEMBER_CHANGE_PERIOD`].
    member_change_end: Instant,
    balancer_timer: QuietTimer,
    tunnel_timer: QuietTimer,
}

/// Whether client packets may come to the node's own sockets on the service address.
pub(crate) fn may_have_balancer(site: &SiteView, workers: &Workers) -> bool {
    site.reply_mode == ReplyMode::Direct
        && (workers.statuses().any(|it| it.ingress.has_service_traffic) || !site.has_router())
}

impl StopConditions {
    pub(crate) fn new(drain_start_time: Instant, workers: &Workers) -> Self {
        Self {
            is_shutdown: false,
            has_balancer_traffic: false,
            initial_arrivals: workers.service_arrivals,
            drain_start_time,
            ready_time: drain_start_time,
            acknowledgement_time: None,
            initial_return_count: None,
            members: None,
            member_change_end: Instant::default(),
            balancer_timer: QuietTimer::default(),
            tunnel_timer: QuietTimer::default(),
        }
    }

    /// Why the node is not yet safe to stop, if it is not. The quiet periods advance only if this
    /// is called for each new status.
    pub(crate) fn poll_unmet_condition(
        &mut self,
        now: Instant,
        site: &SiteView,
        workers: &Workers,
    ) -> Option<&'static str> {
        self.record_members(now, site);
        let initial_return_count = *self
            .initial_return_count
            .get_or_insert(workers.count_returns());
        let sample_time = workers.oldest_sample_time();
        let last_tunnel_packet = workers
            .statuses()
            .filter_map(|status| status.ingress.last_tunnel_packet)
            .max();
        let last_service_packet = workers.get_last_service_packet();
        let has_balancer = may_have_balancer(site, workers);
        if site.state() == MemberState::Serving || site.is_only_route(workers.have_connections()) {
            self.ready_time = now;
        }
        let mut quiet_period = site.policy.balancer_quiet_period;
        if self.is_shutdown && !site.policy.balancer_timeout.is_zero() {
            quiet_period = [self.initial_arrivals, workers.service_arrivals]
                .iter()
                .fold(quiet_period, |period, it| it.compute_quiet_period(period));
        }
        let is_balancer_quiet = self.balancer_timer.poll_expiry(
            (last_service_packet.unwrap_or_default()).max(self.ready_time),
            quiet_period,
            sample_time,
        );
        self.has_balancer_traffic =
            !is_balancer_quiet && last_service_packet.is_some_and(|it| now - it < quiet_period);
        let is_acknowledged = site.state() == MemberState::Drained
            && site.membership.is_state_applied_by_recent_routers()
            && site.membership.is_state_delivered_to_nodes();
        self.acknowledgement_time =
            is_acknowledged.then(|| self.acknowledgement_time.unwrap_or(now));
        let Some(acknowledgement_time) = self.acknowledgement_time else {
            return Some("a router or a node has not acknowledged that this node is drained");
        };
        let is_tunnel_quiet = self.tunnel_timer.poll_expiry(
            (last_tunnel_packet.unwrap_or_default()).max(acknowledgement_time),
            TUNNEL_QUIET_PERIOD,
            sample_time,
        );
        let mut silence_end = self.member_change_end;
        if workers.count_returns() > initial_return_count {
            silence_end = silence_end.max(acknowledgement_time + SILENT_CLIENT_PERIOD);
        }
        if has_balancer && !is_balancer_quiet {
            Some(
                "the balancer still sends client packets to this node; check that it follows /ready",
            )
        } else if !is_tunnel_quiet {
            Some("routers or peers still send client packets to this node")
        } else if !workers.are_settled()
            || sample_time < silence_end && are_all_clients_silent(workers)
        {
            Some("moved connections still wait for their clients' confirmation")
        } else if !workers.are_empty() {
            Some("the node still holds packets")
        } else if site.membership.is_handing_over_vote(now) {
            Some("another member has yet to take over this node's vote in the registry")
        } else {
            None
        }
    }

    /// Since when every member has acknowledged the `Drained` state.
    pub(crate) fn get_acknowledgement_time(&self) -> Option<Instant> {
        self.acknowledgement_time
    }

    fn record_members(&mut self, now: Instant, site: &SiteView) {
        let table = site.membership.table();
        let router_count = table.routers().len() * usize::from(site.has_router());
        let Some((previous, previous_router_count)) =
            self.members.replace((table.clone(), router_count))
        else {
            return;
        };
        // No client depends on a node that had drained.
        let has_failed = |node: &NodeEntry| {
            node.state != MemberState::Drained && table.get_node(node.server_id).is_none()
        };
        if router_count != previous_router_count
            || !Arc::ptr_eq(&previous, table) && previous.nodes().iter().any(has_failed)
        {
            // In a large site, some member may be failing at any time.
            let limit = self.drain_start_time + 5 * MEMBER_CHANGE_PERIOD;
            self.member_change_end = limit.min(now + MEMBER_CHANGE_PERIOD);
        }
    }
}

/// Whether connections have moved, and all are unconfirmed.
fn are_all_clients_silent(workers: &Workers) -> bool {
    let list_reports = || (workers.statuses()).flat_map(|it| it.confirmations.processes.values());
    list_reports().all(|report| report.confirmed_count == 0)
        && list_reports().any(|report| report.unconfirmed_count > 0)
}

/// Measures a period without packets as a sum of bounded intervals between statuses. A longer
/// interval can be a forward jump of the clock, during which no time has passed for the senders.
#[derive(Default)]
struct QuietTimer {
    start_time: Instant,
    /// The time since `start_time` on the clock, and the part of it that counts.
    clock_duration: Duration,
    counted_duration: Duration,
}

impl QuietTimer {
    /// Whether `period` has passed between `start_time` and `sample_time`.
    fn poll_expiry(&mut self, start_time: Instant, period: Duration, sample_time: Instant) -> bool {
        if start_time != self.start_time {
            *self = Self {
                start_time,
                ..Self::default()
            };
        }
        let interval = (sample_time - start_time).saturating_sub(self.clock_duration);
        let max_interval = (period / MIN_SAMPLE_COUNT).max(2 * DRAIN_STATUS_INTERVAL);
        self.clock_duration += interval;
        self.counted_duration += interval.min(max_interval);
        self.counted_duration >= period && sample_time >= start_time
    }
}
