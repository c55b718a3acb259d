//! Decides whether balancers and nodes should use a router, and answers an operator who drains it.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_admin_messages::{
    NodeState, RouterAction, RouterCommand, RouterMessage, RouterStatus, find_unserved_address,
};
use quic_handoff_membership::Membership;
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::Instant;

/// A router that starts waits this long at most for registered nodes, which may be dead, and for the registry.
const MAX_START_DURATION: Duration = Duration::from_secs(2);

/// What a router's sockets show about the network in front of it.
#[derive(Clone, Copy, Default)]
pub struct BalancerView {
    /// Whether something requests `/ready` regularly.
    pub is_health_checked: bool,
    /// Whether the router gets clients' packets that would be lost if it stopped.
    pub has_clients: bool,
}

/// A drained router forwards like any other. It only asks balancers and nodes to use the other routers.
pub struct RouterDrain {
    labels: BTreeMap<String, String>,
    quiet_period: Duration,
    start_deadline: Option<Instant>,
    has_started: bool,
    command_count: u64,
    /// Whether this process has been told to drain. A hold in the registry has the same effect.
    is_requested: bool,
    /// The latest time at which `/ready` could pass.
    ready_time: Instant,
    /// Whether the nodes have applied the drain. They then apply `Drained` separately.
    is_announced: bool,
    is_withdrawn: bool,
    unmet_condition: Option<UnmetCondition>,
}

impl RouterDrain {
    /// `quiet_period` is `drain.balancer_quiet_period`.
    pub fn new(labels: BTreeMap<String, String>, quiet_period: Duration) -> Self {
        Self {
            labels,
            quiet_period,
            start_deadline: None,
            has_started: false,
            command_count: 0,
            is_requested: false,
            ready_time: Instant::default(),
            is_announced: false,
            is_withdrawn: false,
            unmet_condition: None,
        }
    }

    /// Whether `/ready` must fail. It passes again while the router is the last one of a service address.
    pub fn is_withdrawn(&self) -> bool {
        self.is_withdrawn
    }

    /// Whether the router has heard the whole site, and its hold. Before that it would hash the connection IDs of
    /// distant nodes, and their packets would wait for lookups.
    pub fn has_started(&self) -> bool {
        self.has_started
    }

    /// Applies `action`.
    pub fn apply_action(&mut self, action: RouterAction, membership: &mut Membership) {
        tracing::info!(?action, "received an admin request");
        self.command_count += 1;
        self.is_requested = action != RouterAction::Undrain;
        let reason = match action {
            RouterAction::Drain => return,
            RouterAction::Hold(reason) => Some(reason),
            RouterAction::Undrain => None,
        };
        if let Err(error) = membership.registry_mut().request_hold(reason) {
            tracing::warn!(error, "cannot store the hold");
        }
    }

    /// Announces the router's state, and answers the requests that have arrived. Call it after each input of
    /// `membership`. A router with `is_stopping` stays draining.
    pub fn poll(
        &mut self,
        now: Instant,
        membership: &mut Membership,
        balancer: BalancerView,
        is_stopping: bool,
    ) {
        self.has_started = self.has_started
            || now >= *self.start_deadline.get_or_insert(now + MAX_START_DURATION)
            || has_heard_site(membership);
        let mut requesters = Vec::new();
        for (sender, bytes) in membership.take_admin_messages() {
            if let Some(RouterMessage::Request(number, command)) = RouterMessage::decode(&bytes) {
                let revision = self.get_revision(membership);
                if let Some(RouterCommand { action, .. }) =
                    command.filter(|it| it.expected_revision == revision)
                {
                    self.apply_action(action, membership);
                }
                requesters.push((sender, number));
            }
        }
        let state = self.select_state(now, membership, balancer);
        membership.set_state(match is_stopping && state == MemberState::Serving {
            true => MemberState::Draining,
            false => state,
        });
        for (requester, number) in requesters {
            let status = Box::new(self.get_status(membership, balancer));
            let response = RouterMessage::Response(number, status);
            membership.send_admin_message(now, requester, response.encode());
        }
    }

    /// The router's state as of the latest [`poll`](Self::poll).
    pub fn get_status(&self, membership: &Membership, balancer: BalancerView) -> RouterStatus {
        let local = membership.local();
        let state = match local.state {
            MemberState::Serving => NodeState::Serving,
            MemberState::Drained => NodeState::Drained,
            _ => NodeState::Draining,
        };
        RouterStatus {
            address: local.endpoint.site_address,
            revision: self.get_revision(membership),
            state,
            unmet_condition: self.unmet_condition.map(|it| it.describe(balancer)),
            awaits_balancer: self.unmet_condition == Some(UnmetCondition::Balancer),
            is_ready: state == NodeState::Serving
                && self.has_started
                && has_node(membership)
                && membership.is_state_applied_by_nodes(),
            is_health_checked: balancer.is_health_checked,
            has_clients: balancer.has_clients,
            service_addresses: local.service_addresses.clone(),
            labels: self.labels.clone(),
            hold: membership.registry().get_hold(),
            is_hold_pending: membership.registry().is_hold_pending(),
        }
    }

    fn get_revision(&self, membership: &Membership) -> (u64, u64) {
        let incarnation = membership.local().endpoint.incarnation;
        (incarnation.0, self.command_count)
    }

    fn select_state(
        &mut self,
        now: Instant,
        membership: &Membership,
        balancer: BalancerView,
    ) -> MemberState {
        if !self.is_requested && membership.registry().get_hold().is_none() {
            (self.is_announced, self.is_withdrawn) = (false, false);
            (self.ready_time, self.unmet_condition) = (now, None);
            return MemberState::Serving;
        }
        let others: Vec<&[SocketAddr]> = (membership.members())
            .filter(|it| it.role == Role::Router && it.state == MemberState::Serving)
            .map(|it| &it.service_addresses[..])
            .collect();
        let local = membership.local();
        let unserved_address = find_unserved_address(
            &local.service_addresses,
            balancer.is_health_checked,
            &others,
        );
        self.is_withdrawn = unserved_address.is_none();
        if !self.is_withdrawn {
            self.ready_time = now;
        }
        self.is_announced |=
            local.state != MemberState::Serving && membership.is_state_applied_by_nodes();
        self.unmet_condition = if let Some(address) = unserved_address {
            Some(UnmetCondition::Alternative(address))
        } else if !self.is_announced {
            Some(UnmetCondition::Acknowledgment)
        } else if membership.is_handing_over_vote(now) {
            Some(UnmetCondition::Vote)
        } else if now - self.ready_time < self.quiet_period {
            Some(UnmetCondition::QuietPeriod)
        } else {
            balancer.has_clients.then_some(UnmetCondition::Balancer)
        };
        match self.unmet_condition {
            Some(_) => MemberState::Draining,
            None => MemberState::Drained,
        }
    }
}

/// What a draining router waits for.
#[derive(Clone, Copy, PartialEq, Eq)]
enum UnmetCondition {
    Alternative(SocketAddr),
    Acknowledgment,
    Vote,
    QuietPeriod,
    Balancer,
}

impl UnmetCondition {
    fn describe(self, balancer: BalancerView) -> String {
        String::from(match self {
            Self::Alternative(address) => return format!("no other router serves {address}"),
            Self::Acknowledgment => "a node has not acknowledged the drain",
            Self::Vote => "another member has yet to take over its vote in the registry",
            Self::QuietPeriod => "drain.balancer_quiet_period has not passed",
            Self::Balancer if balancer.is_health_checked => {
                "the balancer still sends it clients' packets"
            }
            Self::Balancer => {
                "clients' packets still arrive, and nothing checks its /ready; withdraw its route"
            }
        })
    }
}

fn has_heard_site(membership: &Membership) -> bool {
    let table = membership.table();
    membership.is_state_applied_by_nodes()
        && membership.registry().has_synchronized()
        && (membership.iter_registered_peers()).all(|it| table.get_node(it.server_id).is_some())
}

/// Whether the router has a node to send packets to.
pub(crate) fn has_node(membership: &Membership) -> bool {
    (membership.table().nodes().iter()).any(|node| node.state != MemberState::Drained)
}

/// Recognizes a balancer's health checks by their regularity, unlike a supervisor's wait for the start.
#[derive(Default)]
pub(crate) struct HealthChecks {
    latest_time: Option<Instant>,
    /// The longest recent interval. Several checkers make short ones too.
    max_interval: Duration,
}

impl HealthChecks {
    /// The longest interval that a balancer is expected to use.
    const MAX_INTERVAL: Duration = Duration::from_secs(60);
    /// A check may be this late.
    const MAX_DELAY: Duration = Duration::from_secs(1);

    pub(crate) fn record_check(&mut self, now: Instant) {
        let interval = self.latest_time.replace(now).map(|time| now - time);
        self.max_interval = match interval.filter(|it| *it <= Self::MAX_INTERVAL) {
            Some(interval) => interval.max(self.max_interval - self.max_interval / 16),
            None => Duration::ZERO,
        };
    }

    pub(crate) fn are_regular(&self, now: Instant) -> bool {
        !self.max_interval.is_zero()
            && (self.latest_time)
                .is_some_and(|it| now - it <= 2 * self.max_interval + Self::MAX_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_and_continuing_requests_count_as_health_checks() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        let mut checks = HealthChecks::default();
        checks.record_check(get_time(100));
        assert!(!checks.are_regular(get_time(100)));
        checks.record_check(get_time(130));
        checks.record_check(get_time(131));
        assert!(checks.are_regular(get_time(180)));
        assert!(!checks.are_regular(get_time(200)));
        checks.record_check(get_time(300));
        assert!(!checks.are_regular(get_time(300)));
    }
}
