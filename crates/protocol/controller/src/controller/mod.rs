//! Passes each input to the part that it concerns, and runs the parts in order.

mod handover;
mod hold;
mod risks;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_admin_messages::{DrainOptions, DrainPhase, DrainPlan, DrainProgress, NodeState};
use quic_handoff_health::TargetState;
use quic_handoff_membership::{JoinStatus, KnownMembers, Membership, Registry, RegistryConfig};
use quic_handoff_routing::{GsoBatch, Incarnation, MemberState, OpenError, SiteKeyring};
use quic_handoff_snapshot::HANDSHAKE_FEATURE;
use quic_handoff_types::{Instant, KeyringFingerprints, Random, ReplyMode, ServerId};
use quic_handoff_worker_messages::{BalancingMode, Command, SiteCommand, Status};
use rand::RngExt;
use zeroize::Zeroizing;

use crate::action::Action;

use crate::config::{ControllerConfig, DrainPolicy};
use crate::demand::Demand;
use crate::drain::Drain;
use crate::environment::Environment;
use crate::groups::GroupSite;
use crate::lifecycle::ProcessRole;
use crate::links::{Hello, Link};
use crate::partners::PartnerSelector;
use crate::pauses::Activity;
use crate::site_view::SiteView;
use crate::survivor_reports;
use crate::target_health::TargetHealth;
use crate::totals::DrainTotals;
use crate::unconfirmed_arrivals::UnconfirmedArrivalMover;
use crate::workers::Workers;

use crate::selection::select_targets;

/// The decisions that concern a node as a whole.
pub struct Controller {
    site: SiteView,
    workers: Workers,
    /// The current or the latest drain.
    drain: Option<Drain>,
    arrival_mover: UnconfirmedArrivalMover,
    hold_state: hold::HoldState,
    groups: Option<GroupSite>,
    partners: Option<PartnerSelector>,
    /// The key of the link between this node's own workers, until they have it.
    local_key: Option<Zeroizing<[u8; 32]>>,
}

impl Controller {
    /// Starts to join the site.
    ///
    /// # Panics
    /// If the configured role is not that of a node.
    pub fn new(mut config: ControllerConfig, now: Instant, random: &mut Random) -> Self {
        config.membership.local.replicates = config.capabilities.replicates;
        let (uses_groups, mode) = (config.capabilities.uses_groups, config.balancing_mode);
        let needs_local_link = uses_groups || mode != BalancingMode::Off;
        let mut controller = Self {
            local_key: needs_local_link.then(|| Zeroizing::new(random.random())),
            groups: GroupSite::new(&config),
            partners: (config.capabilities.replicates).then(|| {
                PartnerSelector::new(config.membership.local.endpoint.worker_count.into())
            }),
            workers: Workers::new(config.membership.local.endpoint.worker_count.into()),
            site: SiteView::new(config, now, random),
            drain: None,
            arrival_mover: Default::default(),
            hold_state: Default::default(),
        };
        controller.configure_registry(RegistryConfig {
            uses_groups,
            ..RegistryConfig::default()
        });
        controller
    }

    /// See [`Membership::set_forwarder_macs`].
    pub fn set_forwarder_macs(&mut self, macs: Vec<u64>) {
        self.site.membership.set_forwarder_macs(macs);
    }

    /// Sets the addresses among the seeds that stand for this node's own machine, and that no other
    /// member has. The directory of groups waits for no member there.
    pub fn set_seed_aliases(&mut self, addresses: Vec<SocketAddr>) {
        if let Some(groups) = &mut self.groups {
            groups.seed_aliases = addresses;
        }
    }

    /// See [`Membership::set_is_seed`].
    pub fn set_is_seed(&mut self) {
        self.site.membership.set_is_seed();
    }

    /// See [`Membership::restore_known_members`].
    pub fn restore_known_members(&mut self, members: KnownMembers) {
        self.site.membership.restore_known_members(members);
    }

    /// See [`Membership::poll_known_members`].
    pub fn poll_known_members(&mut self) -> Option<KnownMembers> {
        self.site.membership.poll_known_members()
    }

    /// Sets the nodes with groups that release 0.1.1 has listed on disk. The
    /// node bootstraps no directory of groups until each is live or declared dead.
    pub fn restore_known_nodes(&mut self, nodes: BTreeSet<ServerId>) {
        if let Some(groups) = &mut self.groups {
            groups.known_nodes.absent = nodes;
        }
    }

    /// See [`Membership::configure_registry`].
    pub fn configure_registry(&mut self, config: RegistryConfig) {
        self.site.membership.configure_registry(config);
    }

    /// See [`Membership::registry_mut`].
    pub fn registry_mut(&mut self) -> &mut Registry {
        self.site.membership.registry_mut()
    }

    /// The membership, for [`Membership::send_admin_message`] and its responses.
    pub fn membership_mut(&mut self) -> &mut Membership {
        &mut self.site.membership
    }

    /// See [`Membership::recover_registry`].
    pub fn recover_registry(&mut self, now: Instant) -> Result<(), String> {
        self.site.membership.recover_registry(now)
    }

    /// See [`Membership::record_stopped_machine`].
    pub fn record_stopped_machine(&mut self, now: Instant, incarnation: Incarnation) {
        (self.site.membership).record_stopped_machine(now, incarnation);
    }

    /// Handles one datagram from the heartbeat socket.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) -> Result<(), OpenError> {
        self.site.membership.handle_datagram(now, datagram)
    }

    /// Notes that [`handle_datagram`](Self::handle_datagram) has returned `error` for a datagram from `source`.
    pub fn record_rejection(&mut self, source: SocketAddr, error: &OpenError) {
        self.site.membership.record_rejection(source, error);
    }

    /// Records a worker's status. The worker must have read its sockets after `sample_time`.
    pub fn handle_status(&mut self, worker_index: usize, sample_time: Instant, status: Status) {
        self.workers
            .record_status(worker_index, sample_time, status);
    }

    /// Sets what the node compares with its targets.
    pub fn set_environment(&mut self, environment: Environment) {
        self.site.environment = Some(environment);
    }

    /// What this node tells a peer when a link is set up. The listener adds `dependency_errors`.
    pub fn create_hello(&self) -> Hello {
        Hello {
            environment: self.site.get_environment().map(Box::new),
            dependencies: self.workers.list_dependencies(),
            dependency_errors: Vec::new(),
            is_interim: false,
            seed_aliases: (self.groups.iter().flat_map(|it| it.seed_aliases.clone())).collect(),
            endpoint: self.site.membership.local().endpoint,
            capabilities: self.site.capabilities.clone(),
        }
    }

    /// Gives the workers the key of a new link.
    pub fn add_link(&mut self, now: Instant, link: &Link) {
        self.site.links.record_key(now, link);
        let local = self.groups.is_some().then(|| self.create_hello());
        if let (Some(groups), Some(local)) = (&mut self.groups, local) {
            groups.record_link(now, link, &local, &mut self.workers);
        }
        self.workers.broadcast(SiteCommand::AddLink {
            peer: link.peer,
            worker_count: link.hello.endpoint.worker_count,
            incarnation: link.hello.endpoint.incarnation,
            key: link.key.clone(),
            features: link.hello.capabilities.supported_features,
            protocol_version: link.hello.capabilities.protocol_version,
        });
    }

    /// Lets the workers move established connections to each other, once the node has joined.
    fn link_local_workers(&mut self) {
        let local = self.site.membership.local();
        if self.site.membership.join_status() == JoinStatus::Joined
            && let (Some(key), Some(peer)) = (self.local_key.take(), local.role.server_id())
        {
            self.workers.broadcast(SiteCommand::AddLink {
                peer,
                worker_count: local.endpoint.worker_count,
                incarnation: local.endpoint.incarnation,
                key,
                features: self.site.capabilities.supported_features & !HANDSHAKE_FEATURE,
                protocol_version: self.site.capabilities.protocol_version,
            });
        }
    }

    /// Ends an [`Action::Dial`] with the peer's [`Hello`], or with the reason for the failure.
    pub fn finish_dial(&mut self, now: Instant, peer: ServerId, result: Result<&Hello, String>) {
        let local = self.create_hello();
        if let Some(groups) = &mut self.groups {
            groups.finish_dial(now, peer, result.as_ref().ok().copied(), &mut self.workers);
        }
        self.site.links.finish_dial(now, peer, result, &local);
        self.partners
            .iter_mut()
            .for_each(PartnerSelector::invalidate);
        if self.site.links.take_usage_request() {
            self.workers.request_usage();
        }
    }

    /// Starts a drain, or joins a full drain that is in progress or has succeeded. A refusal shows
    /// in [`get_drain_progress`](Self::get_drain_progress). Fails if another drain conflicts with it.
    pub fn start_drain(&mut self, now: Instant, options: DrainOptions) -> Result<(), String> {
        match &self.drain {
            Some(drain) if drain.is_full() && options.limit.is_none() && self.is_leaving() => {}
            Some(drain) if !drain.phase().is_finished() => {
                return Err(
                    "another drain is in progress; wait for it, or cancel it with `undrain`".into(),
                );
            }
            _ if self.is_leaving() => return Err("the node is already drained".into()),
            _ => {
                self.drain = Some(Drain::start(
                    now,
                    options,
                    &mut self.site,
                    &mut self.workers,
                ))
            }
        }
        Ok(())
    }

    /// Starts a drain that cannot be refused or cancelled, because the process must exit.
    /// Connections that no target has taken within `timeout` are closed. If the serving nodes lack
    /// capacity for simultaneous shutdowns, those with the highest IDs serve until a peer returns.
    pub fn start_shutdown(&mut self, now: Instant, timeout: Duration) {
        if !self.is_leaving() {
            self.cancel_drain(now);
            self.drain = Some(Drain::start(
                now,
                DrainOptions::default(),
                &mut self.site,
                &mut self.workers,
            ));
        }
        if let Some(drain) = &mut self.drain {
            drain.convert_to_shutdown(
                now + timeout,
                now + self.site.lifecycle.get_policy().balancer_timeout,
            );
        }
    }

    /// Whether a shutdown has ended while a balancer still sent this node the packets of clients.
    pub fn has_cut_off_clients(&self) -> bool {
        self.drain.as_ref().is_some_and(Drain::has_cut_off_clients)
    }

    /// Makes [`plan_drain`](Self::plan_drain) check its targets again, as a drain would.
    pub fn refresh_targets(&mut self) {
        if !self.is_drain_active() {
            self.site.forget_target_checks();
        }
    }

    /// What a drain would do. Returns `None` while links are being set up: ask again later.
    pub fn plan_drain(&mut self, now: Instant, options: &DrainOptions) -> Option<DrainPlan> {
        let connection_count = self
            .workers
            .count_connections()
            .min(options.limit.unwrap_or(u64::MAX));
        let counts = (connection_count, self.workers.find_max_group_size());
        let mut health = TargetHealth::default();
        let selection = select_targets(&mut self.site, now, counts, options, &[], &mut health);
        let mut targets = selection.ready_targets.iter();
        let are_verified = targets.all(|&id| health.get_state(id) == TargetState::Verified);
        self.site.update_probe_streams(&mut self.workers);
        (selection.is_complete() && are_verified).then(|| {
            let mut plan = selection.plan;
            self.site.apply_policy(options, &mut plan);
            plan
        })
    }

    /// Cancels or ends any drain, and serves again. See [`is_state_applied`](Self::is_state_applied).
    pub fn undrain(&mut self, now: Instant) -> Result<(), String> {
        self.change_state(now, MemberState::Serving)
    }

    /// Cancels or ends any drain, and keeps connections without taking more.
    pub fn cordon(&mut self, now: Instant) -> Result<(), String> {
        self.change_state(now, MemberState::Cordoned)
    }

    /// See [`Membership::declare_dead`]. A node that only the earlier process has heard is returned
    /// as [`Incarnation::UNKNOWN`].
    pub fn declare_dead(
        &mut self,
        now: Instant,
        node: ServerId,
        is_forced: bool,
    ) -> Result<Vec<Incarnation>, String> {
        let mut dead = self.site.membership.declare_dead(now, node, is_forced)?;
        if (self.groups.as_mut()).is_some_and(|it| it.known_nodes.remove_absent_node(node)) {
            dead.push(Incarnation::UNKNOWN);
        }
        Ok(dead)
    }

    /// Applies reloaded settings, and passes `command` to every worker.
    pub fn reload(
        &mut self,
        keyring: Arc<SiteKeyring>,
        capacity: u32,
        policy: DrainPolicy,
        command: &Command,
    ) {
        self.site.membership.set_keyring(keyring);
        self.site.membership.set_capacity(capacity);
        self.site.lifecycle.configured_policy = policy;
        self.workers.broadcast(command.clone());
    }

    /// Tells the site which keys the node has loaded.
    pub fn set_keyring_fingerprints(&mut self, fingerprints: KeyringFingerprints) {
        self.site.membership.set_keyring_fingerprints(fingerprints);
    }

    /// Asks every worker for a status that is sampled at or after `now`.
    pub fn refresh_statuses(&mut self, now: Instant) {
        self.workers.require_statuses(now);
    }

    /// Makes every decision that is due. Pass in all received datagrams first.
    pub fn handle_timeout(&mut self, now: Instant) {
        let activity = Activity {
            is_interim: self.site.lifecycle.role != ProcessRole::Regular,
            is_upgrade_reserved: self.site.lifecycle.is_upgrade_reserved,
            is_draining: self.is_drain_active(),
            has_router: self.site.has_router(),
        };
        self.site.pauses.measure_pause(now, activity, &self.workers);
        self.site.membership.set_load(
            self.workers
                .count_connections()
                .try_into()
                .unwrap_or(u32::MAX),
        );
        if let Some(load) = self.workers.get_node_load() {
            self.site.membership.set_measured_load(load);
        }
        if self.site.reply_mode == ReplyMode::Direct {
            let duration = self.workers.measure_service_idle_duration(now);
            self.site.membership.set_service_idle_duration(duration);
        }
        // Once connections leave, the measured load lags behind their count.
        if (self.drain_phase()).is_none_or(|it| it.is_finished() || it == DrainPhase::Starting) {
            self.site.demand = Demand::measure(self.site.membership.local());
        }
        self.site.membership.handle_timeout(now);
        (self.site.probes).read_stats(now, self.site.membership.table(), &self.workers);
        if let Some(usage) = self.workers.poll_usage() {
            self.site.links.apply_usage(now, &usage);
        }
        if let Some(drain) = &mut self.drain {
            drain.handle_timeout(now, &mut self.site, &mut self.workers);
        }
        self.supervise_handover(now);
        if !self.is_leaving() {
            (self.arrival_mover).move_connections(now, &mut self.site, &mut self.workers);
        }
        (self.site.routing_lag).update_estimate(now, &self.site.membership);
        // Nodes take a drained node to hold nothing, so they must all know that it no longer is.
        if self.site.state() != MemberState::Drained
            && self.workers.has_pending_recalls()
            && self.site.membership.is_state_delivered_to_nodes()
        {
            let allows_overdue = (self.drain.as_ref()).is_none_or(|it| it.allows_returns(now));
            self.workers.request_returns(allows_overdue);
        }
        survivor_reports::report_unresolved_ids(now, &mut self.site.membership, &self.workers);
        survivor_reports::answer_report_requests(now, &mut self.site.membership, &self.workers);
        let may_hold_groups = (self.workers.statuses()).any(|it| it.groups.can_hold_groups);
        (self.registry_mut()).set_may_hold_groups(now, may_hold_groups);
        let table = self.site.membership.poll_table(now);
        let has_new_table = table.is_some();
        if let Some(table) = table {
            self.site.record_peers();
            self.workers.broadcast(SiteCommand::SetMembers(table));
        }
        survivor_reports::dispatch_report_requests(
            now,
            &mut self.site.membership,
            &mut self.workers,
        );
        self.site.update_probe_streams(&mut self.workers);
        self.link_local_workers();
        if let Some(groups) = &mut self.groups {
            groups
                .set_keeps_registration(self.drain.as_ref().is_some_and(Drain::keeps_registration));
            for command in groups.poll(now, &mut self.site, &self.workers, has_new_table) {
                self.workers.broadcast(command);
            }
        }
        if let Some(partners) = &mut self.partners {
            if has_new_table {
                partners.invalidate();
            }
            partners.poll(now, &mut self.site, &mut self.workers);
        }
        self.update_acceptance();
        let is_drained = self.site.state() == MemberState::Drained;
        (self.site.links).replace_used_keys(now, self.site.membership.table(), is_drained);
        for peer in self
            .site
            .links
            .remove_stale_keys(now, self.site.membership.table())
        {
            self.workers.broadcast(SiteCommand::RemoveLink(peer));
        }
        self.workers.request_statuses(now, self.is_drain_active());
    }

    /// The next thing to do.
    pub fn poll_action(&mut self) -> Option<Action> {
        self.workers
            .poll_action()
            .or_else(|| self.site.links.poll_action())
    }

    /// Passes the due heartbeats to `send_batch`, for the heartbeat socket.
    pub fn flush(&mut self, now: Instant, send_batch: impl FnMut(GsoBatch<'_>)) {
        self.site.membership.flush(now, send_batch);
    }

    /// When to call [`handle_timeout`](Self::handle_timeout) if there is no input.
    pub fn next_timeout(&self) -> Instant {
        self.site
            .membership
            .next_timeout()
            .min(self.workers.next_request_time(self.is_drain_active()))
    }

    /// The node's view of the site.
    pub fn membership(&self) -> &Membership {
        &self.site.membership
    }

    /// The latest status of each worker.
    pub fn worker_statuses(&self) -> impl Iterator<Item = &Status> {
        self.workers.statuses()
    }

    /// The node's handoffs as a source, since the process started.
    pub fn sum_drains(&self) -> DrainTotals {
        self.workers.sum_drains()
    }

    /// The time since which every worker has reported.
    pub fn oldest_sample_time(&self) -> Instant {
        self.workers.oldest_sample_time()
    }

    /// The state as an operator sees it: `Drained` only once the node is safe to stop.
    pub fn get_state(&self) -> NodeState {
        match self.site.state() {
            MemberState::Serving => NodeState::Serving,
            MemberState::Cordoned => NodeState::Cordoned,
            MemberState::Drained if self.drain_phase() == Some(DrainPhase::SafeToStop) => {
                NodeState::Drained
            }
            MemberState::Draining | MemberState::Drained => NodeState::Draining,
        }
    }

    /// Whether the workers and every live router act on the node's current state.
    pub fn is_state_applied(&self) -> bool {
        self.site.membership.is_state_applied_by_routers() && self.workers.have_applied_commands()
    }

    /// Whether the node takes new connections, and can reply to them.
    pub fn is_accepting(&self) -> bool {
        self.site.lifecycle.is_accepting()
            && (self.site.reply_mode == ReplyMode::Direct || self.site.has_router())
    }

    /// Whether the node has finished starting. It then takes new connections, or passes them to the
    /// other nodes until its silent duplicate is proven dead.
    pub fn is_in_service(&self) -> bool {
        self.is_accepting() || self.site.membership.awaits_death_of_duplicate()
    }

    /// Whether a balancer should send client packets here. A node without a serving peer
    /// is still their only way to its connections.
    pub fn is_ready_for_balancer(&self) -> bool {
        self.is_in_service() || self.site.is_only_route(self.workers.have_connections())
    }

    /// The phase of the current or the latest drain.
    pub fn drain_phase(&self) -> Option<DrainPhase> {
        self.drain.as_ref().map(Drain::phase)
    }

    /// The progress of the current or the latest drain.
    pub fn get_drain_progress(&self, now: Instant) -> Option<DrainProgress> {
        self.drain
            .as_ref()
            .map(|drain| drain.get_progress(now, &self.workers))
    }

    fn update_acceptance(&mut self) {
        let membership = &self.site.membership;
        let can_serve = membership.join_status() == JoinStatus::Joined
            && !membership.local().is_traffic_disabled;
        let state = self.site.state();
        if let Some(command) = self.site.lifecycle.update_acceptance(state, can_serve) {
            self.workers.broadcast(command);
        }
    }

    fn is_drain_active(&self) -> bool {
        self.drain_phase().is_some_and(|phase| !phase.is_finished())
    }

    /// Whether a full drain is in progress, or has succeeded and not been undone.
    fn is_leaving(&self) -> bool {
        self.site.state() == MemberState::Drained
            || self.is_drain_active() && self.drain.as_ref().is_some_and(Drain::is_full)
    }

    fn change_state(&mut self, now: Instant, state: MemberState) -> Result<(), String> {
        if self.drain.as_ref().is_some_and(Drain::is_shutdown) {
            return Err("the node is shutting down".into());
        }
        self.site.lifecycle.handover = None;
        self.cancel_drain(now);
        self.site.set_state(state);
        Ok(())
    }

    fn cancel_drain(&mut self, now: Instant) {
        if let Some(drain) = &mut self.drain {
            drain.cancel(now, &mut self.workers);
        }
    }
}
