//! What a drain needs to know about the rest of the site.

use std::collections::BTreeSet;

use quic_handoff_admin_messages::{DrainOptions, DrainPlan, TimeoutAction};
use quic_handoff_membership::{MemberInfo, Membership};
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::{Cost, Instant, Random, ReplyMode, ServerId};
use quic_handoff_worker_messages::BalancingMode;

use crate::capabilities::Capabilities;
use crate::config::ControllerConfig;
use crate::demand::{Demand, get_spare};
use crate::environment::Environment;
use crate::lifecycle::NodeLifecycle;
use crate::links::Links;
use crate::pauses::Pauses;
use crate::probe_streams::ProbeStreams;
use crate::routing_lag::RoutingLag;
use crate::workers::Workers;

pub(crate) struct SiteView {
    pub(crate) membership: Membership,
    pub(crate) links: Links,
    pub(crate) probes: ProbeStreams,
    pub(crate) pauses: Pauses,
    pub(crate) capabilities: Capabilities,
    pub(crate) environment: Option<Environment>,
    pub(crate) demand: Demand,
    pub(crate) routing_lag: RoutingLag,
    pub(crate) lifecycle: NodeLifecycle,
    pub(crate) reply_mode: ReplyMode,
    pub(crate) server_id: ServerId,
}

impl SiteView {
    pub(crate) fn new(config: ControllerConfig, now: Instant, random: &mut Random) -> Self {
        let ControllerConfig {
            membership,
            capabilities,
            reply_mode,
            policy,
            balancing_mode,
            ..
        } = config;
        let depends_on_local_moves =
            capabilities.uses_groups || balancing_mode == BalancingMode::Concentration;
        Self {
            server_id: membership
                .local
                .role
                .server_id()
                .expect("a controller belongs to a node"),
            membership: Membership::new(membership, now, random),
            links: Links::default(),
            probes: ProbeStreams::default(),
            pauses: Pauses::default(),
            capabilities,
            environment: None,
            demand: Demand::default(),
            routing_lag: RoutingLag::default(),
            lifecycle: NodeLifecycle::new(policy, depends_on_local_moves),
            reply_mode,
        }
    }

    /// The state that the node announces.
    pub(crate) fn state(&self) -> MemberState {
        self.membership.local().state
    }

    pub(crate) fn set_state(&mut self, state: MemberState) {
        if state != self.state() {
            tracing::info!(%state, "announcing a new state");
            self.membership.set_state(state);
        }
    }

    pub(crate) fn has_router(&self) -> bool {
        self.membership.has_router()
    }

    /// The configured environment, with the routers that the node hears now.
    pub(crate) fn get_environment(&self) -> Option<Environment> {
        let mut environment = self.environment.clone()?;
        let mut router_addresses = BTreeSet::new();
        for router in (self.membership.members()).filter(|member| member.role == Role::Router) {
            environment.routers.push(router.endpoint.site_address);
            router_addresses.extend(&router.service_addresses);
        }

        if self.reply_mode == ReplyMode::Relay && !router_addresses.is_empty() {
            environment.service_addresses = router_addresses.into_iter().collect();
        }
        Some(environment)
    }

    /// Makes `plan.reasons` the reasons to refuse the drain. A full drain must leave enough nodes,
    /// and needs no room for connections that it may close.
    pub(crate) fn apply_policy(&self, options: &DrainOptions, plan: &mut DrainPlan) {
        if options.limit.is_none() {
            if options.on_timeout == TimeoutAction::Close {
                plan.reasons.clear();
            }
            plan.min_serving_nodes = self.lifecycle.get_policy().min_serving_nodes;
            plan.reasons.extend(self.check_serving_nodes().err());
            plan.reasons.extend(self.describe_dependent_link());
        }
    }

    /// Describes a cut link whose client packets have no other way than through this node.
    pub(crate) fn describe_dependent_link(&self) -> Option<String> {
        let (sender, node) = self.membership.find_dependent_link()?;
        Some(format!(
            "the member at {} reaches the node at {} only through this node; repair that link",
            sender.endpoint.site_address, node.endpoint.site_address
        ))
    }

    /// Checks that enough other nodes are serving for this one to leave.
    pub(crate) fn check_serving_nodes(&self) -> Result<(), String> {
        let serving_count = self.iter_peers_in_state(MemberState::Serving).count();
        let minimum = self.lifecycle.get_policy().min_serving_nodes;
        if serving_count >= minimum {
            Ok(())
        } else {
            Err(format!(
                "the drain would leave {serving_count} serving nodes, but drain.min_serving_nodes is {minimum}"
            ))
        }
    }

    /// Whether a node with a higher server ID is draining. Of simultaneous drains that would leave
    /// too few nodes, those with the highest IDs withdraw first.
    pub(crate) fn has_draining_successor(&self) -> bool {
        self.iter_peers().any(|(server_id, node)| {
            server_id > self.server_id && node.state == MemberState::Draining
        })
    }

    /// Whether the serving peers can take `connection_count` connections and all draining peers'.
    pub(crate) fn has_capacity_for_drains(&self, connection_count: u64) -> bool {
        let free_capacity: u64 = (self.iter_peers_in_state(MemberState::Serving))
            .map(|node| u64::from(node.capacity.saturating_sub(node.load)))
            .sum();
        let draining_load: u64 = (self.iter_peers_in_state(MemberState::Draining))
            .map(|node| u64::from(node.load))
            .sum();
        free_capacity >= connection_count + draining_load
            && self.check_load_of_drains(connection_count).is_ok()
    }

    /// Checks that the serving peers can carry `connection_count` connections and the load of all
    /// draining peers.
    pub(crate) fn check_load_of_drains(&self, connection_count: u64) -> Result<(), String> {
        let serving = self.iter_peers_in_state(MemberState::Serving);
        let spare = serving.map(|node| get_spare(node.measured_load)).sum();
        let draining = self.iter_peers_in_state(MemberState::Draining);
        let other_load: Cost = draining
            .filter_map(|node| Some(node.measured_load?.used))
            .sum();
        let needed = self.demand.compute_cost(connection_count) + other_load;
        let shortages = self.demand.describe_shortage(needed, spare);
        if other_load == Cost::default() || shortages.is_empty() {
            return Ok(());
        }
        Err(format!(
            "with the other drains in progress, {}",
            shortages.join("; ")
        ))
    }

    /// Whether this node is the next that must withdraw from simultaneous drains that lack capacity.
    pub(crate) fn is_needed_as_target(&self, connection_count: u64) -> bool {
        !self.has_capacity_for_drains(connection_count)
            && !self.has_draining_successor()
            && self
                .iter_peers_in_state(MemberState::Draining)
                .next()
                .is_some()
    }

    /// Notes the peers of a new table.
    pub(crate) fn record_peers(&mut self) {
        let interim_id = self.server_id.to_interim();
        let has_peer = self.iter_peers().any(|(id, _)| Some(id) != interim_id);
        self.lifecycle.has_had_peer |= has_peer;
    }

    /// Whether no node could take a connection, now or after a restart.
    pub(crate) fn is_only_node(&self) -> bool {
        !self.lifecycle.may_get_successor() && !self.has_peer_in_state(MemberState::Serving)
    }

    /// Whether a balancer has no other node through which to reach this one's connections. A cordoned node
    /// may be the one that is cut off, and would then take the packets of the silent nodes' clients.
    pub(crate) fn is_only_route(&self, has_connections: bool) -> bool {
        has_connections
            && match self.state() {
                MemberState::Draining => !self.has_peer_in_state(MemberState::Serving),
                MemberState::Cordoned => {
                    !self.has_peer_in_state(MemberState::Serving)
                        && !self.membership.may_silent_node_have_connections()
                }
                _ => false,
            }
    }

    /// Whether a serving node of this machine receives on the same service addresses. The kernel then
    /// sends this node packets until it exits, and afterwards sends them to that one.
    pub(crate) fn shares_service_sockets(&self) -> bool {
        let local = self.membership.local();
        let local_ip = local.endpoint.site_address.ip();
        self.iter_peers_in_state(MemberState::Serving).any(|node| {
            let ip = node.endpoint.site_address.ip();
            (ip == local_ip || ip.is_loopback() && local_ip.is_loopback())
                && !local.service_addresses.is_empty()
                && node.service_addresses == local.service_addresses
        })
    }

    pub(crate) fn has_peer_in_state(&self, state: MemberState) -> bool {
        self.iter_peers_in_state(state).next().is_some()
    }

    /// Makes the next selection dial its targets and check their paths again.
    pub(crate) fn forget_target_checks(&mut self) {
        self.links.forget_dials();
        self.probes.end_streams();
    }

    pub(crate) fn update_probe_streams(&mut self, workers: &mut Workers) {
        let local = (self.server_id, self.reply_mode);
        (self.probes).update_worker(local, &self.membership, workers);
    }

    /// The two nodes of an upgrade share one limit, so a move between them adds no connection. Only a
    /// lower limit in the new file can refuse the old node's.
    pub(crate) fn count_free_slots(&self, server_id: ServerId, node: &MemberInfo) -> u32 {
        if self.is_upgrade_peer(server_id)
            && (self.server_id.is_interim() || node.capacity >= self.membership.local().capacity)
        {
            u32::MAX
        } else {
            node.capacity.saturating_sub(node.load)
        }
    }

    fn iter_peers_in_state(&self, state: MemberState) -> impl Iterator<Item = &MemberInfo> {
        let nodes = self.iter_peers().map(|(_, node)| node);
        nodes.filter(move |node| node.state == state)
    }

    /// Whether `peer` is the other node of an upgrade in place on this machine.
    pub(crate) fn is_upgrade_peer(&self, peer: ServerId) -> bool {
        self.membership
            .table()
            .is_upgrade_pair(self.server_id, peer)
    }

    /// Whether `target` takes this node's connections whatever their load.
    pub(crate) fn is_replacement(&self, target: ServerId) -> bool {
        self.membership
            .table()
            .is_replacement(self.server_id, target)
    }

    /// The other live nodes.
    pub(crate) fn iter_peers(&self) -> impl Iterator<Item = (ServerId, &MemberInfo)> {
        let nodes = self
            .membership
            .members()
            .filter_map(|member| Some((member.role.server_id()?, member)));
        nodes.filter(|(server_id, _)| *server_id != self.server_id)
    }
}
