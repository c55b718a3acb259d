//! What a drain needs to know about the rest of the site.

use std::collections::BTreeSet;

use quic_handoff_admin_messages::{DrainOptions, DrainPlan, TimeoutAction};
use quic_handoff_membership::{MemberInfo, Membership};
use quic_handoff_ownership::compute_spare_with_reserve;
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::{Cost, Instant, NodeLoad, Random, ReplyMode, ServerId};

use super::bypass::RoutingLag;
use super::demand::{Demand, get_spare};
use super::links::{DialState, Links};
use super::path_checks::PathChecks;
use super::pauses::Pauses;
use super::plan::{Candidate, check_largest_group, choose_targets, find_max_free_count};
use super::target_health::TargetHealth;
use super::workers::Workers;
use super::{Capabilities, ControllerConfig, DrainPolicy, Environment};

pub(super) struct SiteView {
    pub(super) membership: Membership,
    pub(super) links: Links,
    pub(super) paths: PathChecks,
    pub(super) pauses: Pauses,
    pub(super) capabilities: Capabilities,
    pub(super) environment: Option<Environment>,
    pub(super) demand: Demand,
    pub(super) routing_lag: RoutingLag,
    pub(super) policy: DrainPolicy,
    pub(super) reply_mode: ReplyMode,
    /// Whether the site has had another node since this process started.
    pub(super) has_had_peer: bool,
    /// Whether another process has announced that it starts an interim node.
    pub(super) is_upgrade_reserved: bool,
    /// Whether the node stays on the directory's roster although it is drained. Its drain may still
    /// recall a group, and no process can enroll again while another node is silent.
    pub(super) keeps_enrollment: bool,
    pub(super) server_id: ServerId,
}

/// A plan, and how far its links are.
pub(super) struct Selection {
    pub(super) plan: DrainPlan,
    /// The planned targets that have a link, and that client packets reach.
    pub(super) ready_targets: Vec<ServerId>,
    /// Whether a group runs, which needs a target even without members.
    has_group: bool,
}

impl Selection {
    pub(super) fn is_complete(&self) -> bool {
        self.ready_targets.len() == self.plan.targets.len()
    }

    /// Whether the targets that have a link can take every connection.
    pub(super) fn is_sufficient(&self) -> bool {
        let ready = self
            .plan
            .targets
            .iter()
            .filter(|target| self.ready_targets.contains(&target.server_id));
        ready.map(|target| target.free_capacity).sum::<u64>()
            >= self.plan.connections.max(self.has_group.into())
    }
}

impl SiteView {
    pub(super) fn new(config: ControllerConfig, now: Instant, random: &mut Random) -> Self {
        let ControllerConfig {
            membership,
            capabilities,
            reply_mode,
            policy,
            ..
        } = config;
        Self {
            server_id: membership
                .local
                .role
                .server_id()
                .expect("a controller belongs to a node"),
            membership: Membership::new(membership, now, random),
            links: Links::default(),
            paths: PathChecks::default(),
            pauses: Pauses::default(),
            capabilities,
            environment: None,
            has_had_peer: false,
            is_upgrade_reserved: false,
            keeps_enrollment: false,
            demand: Demand::default(),
            routing_lag: RoutingLag::default(),
            policy,
            reply_mode,
        }
    }

    /// The state that the node announces.
    pub(super) fn state(&self) -> MemberState {
        self.membership.local().state
    }

    pub(super) fn set_state(&mut self, state: MemberState) {
        if state != self.state() {
            tracing::info!(%state, "announcing a new state");
            self.membership.set_state(state);
        }
    }

    pub(super) fn has_router(&self) -> bool {
        self.membership.has_router()
    }

    /// The configured environment, with the routers that the node hears now.
    pub(super) fn get_environment(&self) -> Option<Environment> {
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
    pub(super) fn apply_policy(&self, options: &DrainOptions, plan: &mut DrainPlan) {
        if options.limit.is_none() {
            if options.on_timeout == TimeoutAction::Close {
                plan.reasons.clear();
            }
            plan.reasons.extend(self.check_serving_nodes().err());
            plan.reasons.extend(self.describe_dependent_link());
        }
    }

    /// Describes a cut link whose client packets have no other way than through this node.
    pub(super) fn describe_dependent_link(&self) -> Option<String> {
        let (sender, node) = self.membership.find_dependent_link()?;
        Some(format!(
            "the member at {} reaches the node at {} only through this node; repair that link",
            sender.endpoint.site_address, node.endpoint.site_address
        ))
    }

    /// Checks that enough other nodes are serving for this one to leave.
    pub(super) fn check_serving_nodes(&self) -> Result<(), String> {
        let serving_count = self.iter_peers_in_state(MemberState::Serving).count();
        let minimum = self.policy.min_serving_nodes;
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
    pub(super) fn has_draining_successor(&self) -> bool {
        self.iter_peers().any(|(server_id, node)| {
            server_id > self.server_id && node.state == MemberState::Draining
        })
    }

    /// Whether the serving peers can take `connection_count` connections and all draining peers'.
    pub(super) fn has_capacity_for_drains(&self, connection_count: u64) -> bool {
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
    pub(super) fn check_load_of_drains(&self, connection_count: u64) -> Result<(), String> {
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
    pub(super) fn is_needed_as_target(&self, connection_count: u64) -> bool {
        !self.has_capacity_for_drains(connection_count)
            && !self.has_draining_successor()
            && self
                .iter_peers_in_state(MemberState::Draining)
                .next()
                .is_some()
    }

    /// Notes the peers of a new table.
    pub(super) fn record_peers(&mut self) {
        let interim_id = self.server_id.to_interim();
        self.has_had_peer =
            self.has_had_peer || self.iter_peers().any(|(id, _)| Some(id) != interim_id);
    }

    /// Whether no node could take a connection, now or after a restart.
    pub(super) fn is_only_node(&self) -> bool {
        !self.has_had_peer
            && !self.is_upgrade_reserved
            && !self.has_peer_in_state(MemberState::Serving)
    }

    /// Whether a balancer has no other node through which to reach this draining one's connections.
    pub(super) fn is_only_route(&self, has_connections: bool) -> bool {
        self.state() == MemberState::Draining
            && has_connections
            && !self.has_peer_in_state(MemberState::Serving)
    }

    pub(super) fn has_peer_in_state(&self, state: MemberState) -> bool {
        self.iter_peers_in_state(state).next().is_some()
    }

    /// Makes the next selection dial its targets and check their paths again.
    pub(super) fn forget_target_checks(&mut self) {
        self.links.forget_dials();
        self.paths.forget_results();
    }

    pub(super) fn start_path_checks(&mut self, now: Instant, workers: &mut Workers) {
        let local = (self.server_id, self.reply_mode);
        (self.paths).start_checks(now, local, &self.membership, workers);
    }

    /// See [`PathChecks::poll_loss_check`]. The two nodes of an upgrade share their machine's links.
    pub(super) fn poll_loss_check(&mut self, target: ServerId) -> bool {
        self.is_upgrade_peer(target) || self.paths.poll_loss_check(target)
    }

    /// Chooses targets, dials those that have no link yet, and checks their paths.
    pub(super) fn select_targets(
        &mut self,
        now: Instant,
        (connection_count, max_group_size): (u64, Option<usize>),
        options: &DrainOptions,
        current_targets: &[ServerId],
        health: &TargetHealth,
    ) -> Selection {
        let add_reserve = |load: NodeLoad| match health.uses_reserve {
            true => NodeLoad {
                spare: compute_spare_with_reserve(load),
                ..load
            },
            false => load,
        };
        let create_plan = |allows_partial| {
            let candidates = self.iter_peers().map(|(server_id, node)| Candidate {
                server_id,
                free_count: self.count_free_slots(server_id, node).into(),
                load: (node.measured_load)
                    .filter(|_| !self.is_replacement(server_id))
                    .map(add_reserve),
                rejection_reason: (health.get_exclusion_reason(node.endpoint.incarnation))
                    .or_else(|| self.find_rejection_reason(now, server_id, node, allows_partial)),
                is_current_target: current_targets.contains(&server_id),
            });
            let candidates: Vec<_> = candidates.collect();
            let max_free_count = find_max_free_count(options, &candidates);
            let demand = (connection_count, self.demand);
            // A drain with a limit leaves the groups that do not fit.
            let group_size = max_group_size.filter(|_| options.limit.is_none());
            let min_free_count = group_size.unwrap_or(0) as u64;
            let mut plan =
                choose_targets(self.server_id, demand, min_free_count, options, candidates);
            if group_size.is_some() {
                check_largest_group(&mut plan, min_free_count, max_free_count);
            }
            plan
        };
        let mut plan = create_plan(false);
        // A target that can serve only some connections is better than closing all of them.
        if !plan.reasons.is_empty() && options.on_timeout == TimeoutAction::Close {
            plan = DrainPlan {
                reasons: plan.reasons,
                ..create_plan(true)
            };
        }
        let unreached: Vec<_> = self.paths.list_failures().collect();
        for target in unreached {
            if let Some(node) = self.membership.table().get_node(target.server_id) {
                self.paths.request_check(now, node, Instant::default());
            }
        }
        let mut ready_targets = Vec::new();
        for target in &plan.targets {
            let Some(&node) = self.membership.table().get_node(target.server_id) else {
                continue;
            };
            (self.membership).request_heartbeat(node.endpoint.site_address);
            self.paths.request_check(now, &node, Instant::default());
            match self
                .links
                .get_dial_state(now, node.server_id, &node.endpoint)
            {
                Some(DialState::Ready | DialState::Unusable { .. })
                    if self.paths.is_reached(node.server_id, Instant::default())
                        && self.paths.is_loss_acceptable(node.server_id) =>
                {
                    ready_targets.push(node.server_id)
                }
                Some(_) => {}
                None => self.links.dial(node.server_id, node.endpoint),
            }
        }
        Selection {
            plan,
            ready_targets,
            has_group: max_group_size.is_some(),
        }
    }

    /// The two nodes of an upgrade share one limit, so a move between them adds no connection. Only a
    /// lower limit in the new file can refuse the old node's.
    pub(super) fn count_free_slots(&self, server_id: ServerId, node: &MemberInfo) -> u32 {
        if self.is_upgrade_peer(server_id)
            && (self.server_id.is_interim() || node.capacity >= self.membership.local().capacity)
        {
            u32::MAX
        } else {
            node.capacity.saturating_sub(node.load)
        }
    }

    fn find_rejection_reason(
        &self,
        now: Instant,
        server_id: ServerId,
        node: &MemberInfo,
        allows_partial: bool,
    ) -> Option<String> {
        let entry = self.membership.table().get_node(server_id);
        if node.state != MemberState::Serving {
            Some(format!("it is {}", node.state))
        } else if !entry.is_some_and(|entry| entry.is_reachable && entry.endpoint == node.endpoint)
        {
            Some("it does not answer heartbeats directly".into())
        } else if let Some(DialState::Unusable {
            reason, is_partial, ..
        }) = self.links.get_dial_state(now, server_id, &node.endpoint)
            && !(allows_partial && *is_partial)
        {
            Some(reason.clone())
        } else {
            self.paths.describe_failure(server_id)
        }
    }

    fn iter_peers_in_state(&self, state: MemberState) -> impl Iterator<Item = &MemberInfo> {
        let nodes = self.iter_peers().map(|(_, node)| node);
        nodes.filter(move |node| node.state == state)
    }

    /// Whether `peer` is the other node of an upgrade in place on this machine.
    pub(super) fn is_upgrade_peer(&self, peer: ServerId) -> bool {
        self.membership
            .table()
            .is_upgrade_pair(self.server_id, peer)
    }

    /// Whether `target` takes this node's connections whatever their load.
    pub(super) fn is_replacement(&self, target: ServerId) -> bool {
        self.membership
            .table()
            .is_replacement(self.server_id, target)
    }

    /// The other live nodes.
    pub(super) fn iter_peers(&self) -> impl Iterator<Item = (ServerId, &MemberInfo)> {
        let nodes = self
            .membership
            .members()
            .filter_map(|member| Some((member.role.server_id()?, member)));
        nodes.filter(|(server_id, _)| *server_id != self.server_id)
    }
}
