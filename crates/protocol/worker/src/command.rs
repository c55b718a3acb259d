//! The worker's side of its conversation with the controller: commands and queries.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quic_handoff_admin_messages::IdRotationStatus;
use quic_handoff_application::Application;
use quic_handoff_ownership::Member;
use quic_handoff_routing::MemberState;
use quic_handoff_snapshot::Snapshot;
use quic_handoff_transport::{Connection, ErrorCode, TransportError};
use quic_handoff_types::{ConnectionKey, Instant};
use quic_handoff_worker_messages::{
    Command, ConfirmationCommand, ConnectionCommand, ConnectionStatus, DrainCommand, GroupCommand,
    GroupStatus, IngressStatus, ProbeCommand, ProbeStatus, REGISTRATION_DEPENDENCY,
    REGISTRATION_ERROR, SiteCommand, Status, TransferStatus,
};

use super::table::{ApplicationSession, Category, Entry, Phase, Slot};
use super::transfer::build_snapshot;
use super::{ConnectionSummary, Worker};

impl<A: Application> Worker<A> {
    /// Reports that all client datagrams that arrived before `watermark` have been handled. A worker
    /// that falls behind its sockets delays handoffs and new handshakes.
    pub fn set_input_watermark(&mut self, watermark: Instant) {
        self.handoff.set_input_watermark(watermark);
    }

    /// Follows a step of the wall clock, by which the nodes judge each other's address tokens.
    pub fn set_clock_origin(&mut self, origin: std::time::Duration) {
        self.core.transport.config.clock_origin = origin;
    }

    /// Applies an instruction from the controller. Its output leaves in the next [`Self::poll`].
    pub fn handle_command(&mut self, now: Instant, command: impl Into<Command>) {
        self.command_count += 1;
        match command.into() {
            Command::Site(command) => self.handle_site_command(now, command),
            Command::Connection(command) => self.handle_connection_command(now, command),
            Command::Drain(command) => self.handle_drain_command(now, command),
            Command::Confirmation(command) => self.handle_confirmation_command(now, command),
            Command::Probe(command) => self.handle_probe_command(now, command),
            Command::Group(command) => self.handle_group_command(now, command),
            Command::Reload {
                limits,
                transport,
                id_keyring,
                site_keyring,
            } => {
                self.core.table.quotas.limits = limits;
                let resources = &mut self.core.transport;
                let has_new_id_config = resources.issuer.0.keyring().active_config_id()
                    != id_keyring.active_config_id();
                resources.config = *transport;
                resources.issuer.0.set_keyring(id_keyring);
                self.core.egress.sender.set_keyring(site_keyring.clone());
                self.predecessor.set_keyring(site_keyring.clone());
                self.receiver.set_keyring(site_keyring);
                if has_new_id_config {
                    self.update_connections(|entry| rotate_connection_ids(&mut entry.phase));
                }
            }
        }
    }

    fn handle_site_command(&mut self, now: Instant, command: SiteCommand) {
        match command {
            SiteCommand::SetMembers(table) => {
                for node in table.nodes() {
                    if node.state == MemberState::Drained || self.core.egress.has_restarted(node) {
                        self.handoff.handle_source_departure(now, node.server_id);
                    }
                }
                // A paused node that returns takes its server ID back from a duplicate.
                if (table.nodes().iter()).any(|node| self.core.egress.has_restarted(node)) {
                    self.handoff.restart_lookups();
                }
                // A drained node can be stopped at any moment, so no redirect may name it.
                let members: Vec<_> = (table.nodes().iter())
                    .filter(|node| node.state != MemberState::Drained)
                    .map(|node| Member {
                        server_id: node.server_id,
                        worker_count: node.endpoint.worker_count,
                    })
                    .collect();
                self.handoff.set_members(&members);
                self.handoff.handle_target_deaths(|key| {
                    (self.transfers.lineages.get_target(key))
                        .is_some_and(|it| table.is_proven_dead(it))
                });
                self.handoff.abandon_confirmations(|peer| {
                    let process = self.transfers.lineages.get_linked_process(peer);
                    process.is_some_and(|process| table.is_proven_dead(process))
                });
                self.groups
                    .set_group_members(&mut self.core, now, table.clone());
                self.directory.set_members(&table);
                let stored = self.core.transport.issuer.0.predecessor();
                (self.predecessor).set_predecessor(now, table.deaths().predecessor().or(stored));
                self.core.egress.set_members(table);
            }
            SiteCommand::AddLink {
                peer,
                worker_count,
                incarnation,
                key,
                features,
            } => {
                self.transfers.add_link(peer, incarnation, features);
                self.handoff.add_link(now, peer, worker_count, &key);
                self.handoff.set_peer_process(peer, incarnation.0);
            }
            SiteCommand::RemoveLink(peer) => {
                self.transfers.remove_link(peer);
                self.handoff.remove_link(now, peer);
            }
            SiteCommand::SetQuerySubjects(subjects) => {
                self.transfers.lineages.set_query_subjects(&subjects)
            }
        }
    }

    fn handle_connection_command(&mut self, now: Instant, command: ConnectionCommand) {
        match command {
            ConnectionCommand::SkipToIdIndex(index) => {
                self.core.transport.issuer.0.skip_to_index(index)
            }
            ConnectionCommand::SetAccepting {
                new_connections,
                handoffs,
            } => {
                self.admission.is_accepting = new_connections;
                self.handoff.set_accepting(handoffs);
            }
            ConnectionCommand::CollectUsage => {
                let query =
                    AssertUnwindSafe(|| self.core.application.checks_dependencies_in_restore());
                self.usage = quic_handoff_worker_messages::Usage {
                    checks_dependencies_in_restore: catch_unwind(query).unwrap_or(false),
                    ..Default::default()
                };
                for (_, entry) in self.core.table.iter() {
                    if let Phase::Running(connection, _) = &entry.phase
                        && !connection.is_closed()
                    {
                        self.usage.add_connection(connection);
                    }
                }
            }
            ConnectionCommand::CloseAll => {
                // A group's end may close its members.
                let is_open =
                    |phase: &Phase<_>| matches!(phase, Phase::Running(it, _) if !it.is_closed());
                let entries = self.core.table.iter();
                self.drain_close_count +=
                    entries.filter(|(_, it)| is_open(&it.phase)).count() as u64;
                self.groups.end_groups(&mut self.core);
                self.update_connections(|entry| {
                    if let Phase::Running(connection, session) = &mut entry.phase {
                        if matches!(session, ApplicationSession::Established(_)) {
                            entry.metadata.limit_retention(now);
                        }
                        let error =
                            TransportError::new(ErrorCode::NO_ERROR, "the server is stopping");
                        connection.abort(now, error);
                    }
                });
            }
        }
    }

    fn handle_drain_command(&mut self, now: Instant, command: DrainCommand) {
        match command {
            DrainCommand::SetDuration(duration) => self.handoff.set_drain_duration(duration),
            DrainCommand::SetPaceDeadline(deadline) => self.handoff.set_pace_deadline(deadline),
            DrainCommand::SetGroupPriority(priority) => self.handoff.set_group_priority(priority),
            DrainCommand::SetNeedsReserve(is_needed) => {
                self.handoff.capacity_mut().needs_reserve = is_needed
            }
            DrainCommand::Start { targets, limit } => {
                if limit.is_none() {
                    self.transfers
                        .shorten_handshakes(&mut self.core, now, &targets);
                }
                self.claim_drain_limits();
                self.handoff.start_drain(now, &targets, limit)
            }
            DrainCommand::SetTargets(targets) => self.handoff.set_targets(&targets),
            DrainCommand::Cancel => {
                self.handoff.cancel_drain();
                let ended = self
                    .core
                    .table
                    .iter()
                    .filter(|(_, it)| it.metadata.must_end_here());
                for slot in ended.map(|(slot, _)| slot).collect::<Vec<_>>() {
                    if let Some(entry) = self.core.table.get_mut(slot) {
                        entry.metadata.restore_retention();
                    }
                }
            }
            DrainCommand::Pause => self.handoff.pause_drain(),
        }
    }

    fn handle_confirmation_command(&mut self, now: Instant, command: ConfirmationCommand) {
        match command {
            ConfirmationCommand::SetConfirmedFamilies { target, ipv4, ipv6 } => {
                self.handoff.trust_target((target, [ipv4, ipv6]))
            }
            ConfirmationCommand::SetReachedTargets(targets) => {
                self.handoff.set_reached_targets(targets)
            }
            ConfirmationCommand::AllowReturns => self.handoff.allow_returns(now),
            ConfirmationCommand::RejectTarget(target) => self.handoff.reject_target(now, target),
            ConfirmationCommand::Recall { target, count } => {
                self.handoff.recall_connections(now, target, count)
            }
            ConfirmationCommand::RecordSilentClients => self.handoff.record_silent_clients(),
            ConfirmationCommand::ReconfirmClients => self.handoff.reconfirm_clients(now),
            ConfirmationCommand::MoveUnconfirmedArrivals(target) => {
                self.handoff.move_stranded_connections(target)
            }
        }
    }

    fn handle_probe_command(&mut self, now: Instant, command: ProbeCommand) {
        match command {
            ProbeCommand::CheckPaths(check) => self.core.forwarder.prober.start_check(now, check),
            ProbeCommand::CheckLoss(check) => {
                self.core.forwarder.loss_prober.start_check(now, check)
            }
        }
    }

    fn handle_group_command(&mut self, now: Instant, command: GroupCommand) {
        match command {
            GroupCommand::SetSite(site) => self.groups.directory.set_site(now, site),
            GroupCommand::SetJoinTarget(peer, target) => {
                self.groups.join_targets.targets.insert(peer, target);
            }
        }
    }

    /// The worker's state.
    pub fn get_status(&self) -> Status {
        let count = |category| self.core.table.count(category);
        let group_sizes = self.groups.list_sizes();
        Status {
            connections: ConnectionStatus {
                established_count: count(Category::Established) + count(Category::Frozen),
                handshake_count: count(Category::Handshaking),
                closing_count: count(Category::Closed),
                suspended_count: count(Category::Frozen)
                    + count(Category::Committed)
                    + count(Category::Prepared),
                held_bytes: self.core.hold_budget.used_bytes(),
                drain_close_count: self.drain_close_count,
                last_input_progress: self.core.last_input_progress,
                next_id_index: (!self.admission.is_accepting)
                    .then(|| self.core.transport.issuer.0.next_index()),
                usage: self.usage.clone(),
                dependencies: (self.core.list_dependencies().into_iter())
                    .chain((self.groups.count_groups() > 0).then(|| REGISTRATION_DEPENDENCY.into()))
                    .collect(),
            },
            groups: GroupStatus {
                count: self.groups.count_groups(),
                max_size: group_sizes.last().copied(),
                sizes: group_sizes,
                discarded_count: self.groups.discarded_count,
                can_hold_groups: self.groups.directory.can_hold_groups(),
            },
            ingress: IngressStatus {
                has_service_traffic: self.has_service_traffic,
                last_service_packet: self.last_service_packet,
                last_tunnel_packet: self.last_tunnel_packet,
                unresolved_ids: self.handoff.list_unresolved_ids(),
            },
            probes: ProbeStatus {
                path_checks: self.core.forwarder.prober.list_results(),
                path_checks_with_loss: self.core.forwarder.prober.list_checks_with_loss(),
                loss_checks: self.core.forwarder.loss_prober.list_results(),
            },
            transfers: TransferStatus {
                is_idle: self.handoff.is_idle()
                    && self.core.requests.mail.is_idle()
                    && !self.groups.directory.is_departure_pending()
                    && self.admission.is_idle()
                    && self.undelivered.is_idle()
                    && self.core.forwarder.is_idle(),
                last_commit: self.transfers.last_commit,
                table_sizes: self.handoff.measure_tables(),
                survivor_reports: self.transfers.lineages.build_reports(&self.core.table),
                dial_requests: (self.groups.join_targets.dial_requests.iter())
                    .chain(self.handoff.get_unknown_link_times())
                    .map(|(peer, time)| (*peer, *time))
                    .collect(),
            },
            command_count: self.command_count,
            node_load: Some(self.handoff.capacity().sum_node_load()),
            counters: quic_handoff_worker_messages::Counters {
                dropped_datagram_frames: self.core.transport.buffers.dropped_datagram_count,
                expired_datagram_frames: self.core.transport.buffers.expired_datagram_count,
                site_datagram_gaps: self.receiver.count_gaps(),
                query_panics: self.core.query_panics.sum_counts(),
                ..self.core.counters
            },
            statistics: *self.handoff.statistics(),
            drain: self.handoff.drain_status().clone(),
            confirmations: self.handoff.get_confirmation_status(),
        }
    }

    /// Why the worker cannot meet `dependencies`.
    pub fn check_dependencies(&mut self, dependencies: &[String]) -> Vec<String> {
        let application = &mut self.core.application;
        let results = dependencies.iter().map(|name| match name.as_str() {
            REGISTRATION_DEPENDENCY if self.groups.directory.can_hold_groups() => Ok(()),
            REGISTRATION_DEPENDENCY => Err(REGISTRATION_ERROR.into()),
            _ => catch_unwind(AssertUnwindSafe(|| application.check_dependency(name)))
                .unwrap_or_else(|_| {
                    Err(format!("the application panicked in its check of {name}"))
                }),
        });
        results.filter_map(Result::err).collect()
    }

    /// The state of the established connection `key`, secrets included. It changes nothing and does
    /// not call the application, so the application's state is empty.
    pub fn inspect_connection(&self, now: Instant, key: ConnectionKey) -> Option<Snapshot> {
        let entry = self.core.table.get(self.core.table.find_by_key(key)?)?;
        let Phase::Running(connection, ApplicationSession::Established(_)) = &entry.phase else {
            return None;
        };
        let (descriptor, transport) = (&self.transfers.descriptor, connection.inspect(now));
        Some(build_snapshot(now, descriptor, &entry.metadata, transport))
    }

    /// Summarizes the established connections that are running.
    pub fn list_connections(&self, now: Instant) -> impl Iterator<Item = ConnectionSummary> {
        self.core.table.iter().filter_map(move |(_, entry)| {
            let Phase::Running(connection, ApplicationSession::Established(_)) = &entry.phase
            else {
                return None;
            };
            Some(ConnectionSummary {
                key: entry.metadata.key,
                epoch: entry.metadata.epoch,
                client_address: connection.client_address(),
                age: entry.metadata.compute_age(now),
                round_trip_time: connection.round_trip_time(),
                snapshot_size: connection.estimate_snapshot_size(),
            })
        })
    }

    /// How far clients are in replacing their connection IDs. It visits every connection.
    pub fn get_id_rotation(&self) -> IdRotationStatus {
        let active_config = Some(self.core.transport.issuer.0.keyring().active_config_id());
        let is_pending = |phase: &&Phase<A::State>| match phase {
            Phase::Running(_, ApplicationSession::Closed) => false,
            Phase::Running(connection, _) => {
                connection.is_rotating_connection_ids()
                    && connection.get_id_config() != active_config
            }
            Phase::Suspended(suspended) => suspended.id_config != active_config,
        };
        let phases = self.core.table.iter().map(|(_, entry)| &entry.phase);
        IdRotationStatus {
            pending_connections: phases.filter(is_pending).count() as u64,
            activated_connections: self.handoff.statistics().activated_count,
            old_key_activations: Some(self.transfers.old_key_activation_count),
        }
    }

    /// The transport of the connection `key`, if it is running, for diagnostics such as qlog.
    pub fn access_transport(&mut self, key: ConnectionKey) -> Option<&mut Connection> {
        let slot = self.core.table.find_by_key(key)?;
        self.core.schedule(slot);
        let (_, connection, _) = self.core.table.get_running(slot)?;
        Some(connection)
    }

    fn update_connections(&mut self, mut update: impl FnMut(&mut Entry<A::State>)) {
        let slots: Vec<Slot> = self.core.table.iter().map(|(slot, _)| slot).collect();
        for slot in slots {
            if let Some(entry) = self.core.table.get_mut(slot) {
                update(entry);
                self.core.schedule(slot);
            }
        }
    }
}

/// A connection that is restored from its snapshot gets new IDs at activation.
fn rotate_connection_ids<S>(phase: &mut Phase<S>) {
    match phase {
        Phase::Running(connection, _) => connection.rotate_connection_ids(),
        Phase::Suspended(suspended) => suspended.must_rotate_ids = true,
    }
}
