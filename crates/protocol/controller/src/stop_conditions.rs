//! When a node without connections is safe to stop.

mod balancer_check;

use std::time::Duration;

use quic_handoff_routing::MemberState;
use quic_handoff_types::{ArrivalIntervals, Instant, OutageDetector, ReplyMode};

pub(crate) use self::balancer_check::BalancerCheck;
use crate::site_view::SiteView;
use crate::workers::{DRAIN_STATUS_INTERVAL, Workers};

/// How long the tunnel must be silent after every member has acknowledged the `Drained` state. It
/// covers packets that were routed by the previous table and are still in flight.
const TUNNEL_QUIET_PERIOD: Duration = Duration::from_millis(20);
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
    /// The last time at which a balancer's health check could pass.
    ready_time: Instant,
    /// Since when every member has acknowledged the `Drained` state.
    acknowledgement_time: Option<Instant>,
    /// The same for the routers alone.
    routing_time: Option<Instant>,
    outage_detector: OutageDetector,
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
            ready_time: drain_start_time,
            acknowledgement_time: None,
            routing_time: None,
            outage_detector: OutageDetector::default(),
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
        let mut quiet_period = site.lifecycle.get_policy().balancer_quiet_period;
        let mut may_be_outage = false;
        if self.is_shutdown && !site.lifecycle.get_policy().balancer_timeout.is_zero() {
            quiet_period = [self.initial_arrivals, workers.service_arrivals]
                .iter()
                .fold(quiet_period, |period, it| it.compute_quiet_period(period));
            let peer_packet = (site.membership.get_latest_peer_packet()).filter(|_| {
                site.has_peer_in_state(MemberState::Serving)
                    && !site.shares_service_sockets()
                    && (site.membership.table().get_upgrade_peer(site.server_id)).is_none()
            });
            may_be_outage = (self.outage_detector).may_be_outage(
                now,
                last_service_packet,
                peer_packet,
                quiet_period,
            );
        }
        let is_balancer_quiet = self.balancer_timer.poll_expiry(
            (last_service_packet.unwrap_or_default()).max(self.ready_time),
            quiet_period,
            sample_time,
        ) && !may_be_outage;
        self.has_balancer_traffic = may_be_outage
            || !is_balancer_quiet && last_service_packet.is_some_and(|it| now - it < quiet_period);
        let is_applied = site.state() == MemberState::Drained
            && site.membership.is_state_applied_by_recent_routers();
        self.routing_time = is_applied.then(|| self.routing_time.unwrap_or(now));
        let is_acknowledged = is_applied && site.membership.is_state_delivered_to_nodes();
        self.acknowledgement_time =
            is_acknowledged.then(|| self.acknowledgement_time.unwrap_or(now));
        let Some(acknowledgement_time) = self.acknowledgement_time else {
            return Some(match is_applied {
                true => "a node has not acknowledged that this node is drained",
                false => "a router has not acknowledged that this node is drained",
            });
        };
        let is_tunnel_quiet = self.tunnel_timer.poll_expiry(
            (last_tunnel_packet.unwrap_or_default()).max(acknowledgement_time),
            TUNNEL_QUIET_PERIOD,
            sample_time,
        );
        if has_balancer && !is_balancer_quiet {
            Some(
                "the balancer still sends client packets to this node; check that it follows /ready",
            )
        } else if !is_tunnel_quiet {
            Some("routers or peers still send client packets to this node")
        } else if !workers.are_settled() {
            Some("moved connections still wait for their clients' confirmation")
        } else if !workers.are_empty() {
            Some("the node still holds packets")
        } else if site.membership.is_handing_over_vote(now) {
            Some("another member has yet to take over this node's vote in the registry")
        } else {
            None
        }
    }

    /// Since when no router uses the drained node.
    pub(crate) fn get_routing_time(&self) -> Option<Instant> {
        self.routing_time
    }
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
