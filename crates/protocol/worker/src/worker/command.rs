//! Applies the controller's commands.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quic_handoff_application::Application;
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{ErrorCode, TransportError};
use quic_handoff_types::Instant;
use quic_handoff_worker_messages::{
    Command, ConfirmationCommand, ConnectionCommand, DrainCommand, SiteCommand,
};

use super::Worker;
use crate::connections::{ApplicationSession, Entry, Phase, Slot};

impl<A: Application> Worker<A> {
    /// Reports that all client datagrams that arrived before `watermark` have been passed in. A worker
    /// that falls behind its packets delays handoffs and new handshakes.
    pub fn set_input_watermark(&mut self, watermark: Instant) {
        self.socket_watermark = watermark;
        let watermark = (self.core.fair_queue).compute_watermark(watermark, &self.core.table);
        self.protocols.handoff.set_input_watermark(watermark);
    }

    /// Follows a step of the wall clock, by which the nodes judge each other's address tokens.
    pub fn set_clock_origin(&mut self, origin: std::time::Duration) {
        self.core.transport.config.clock_origin = origin;
    }

    /// Applies an instruction from the controller. Its output leaves in the next [`Self::poll`].
    pub fn handle_command(&mut self, now: Instant, command: impl Into<Command>) {
        let command = command.into();
        self.command_count += u64::from(command.is_counted());
        match command {
            Command::Site(command) => self.handle_site_command(now, command),
            Command::Connection(command) => self.handle_connection_command(now, command),
            Command::Drain(command) => self.handle_drain_command(now, command),
            Command::Confirmation(command) => self.handle_confirmation_command(now, command),
            Command::Group(command) => self.groups.handle_command(now, command),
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
                self.core.egress.set_keyring(site_keyring.clone());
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
                        self.protocols
                            .handoff
                            .handle_source_departure(now, node.server_id);
                    }
                }
                // A paused node that returns takes its server ID back from a duplicate.
                if (table.nodes().iter()).any(|node| self.core.egress.has_restarted(node)) {
                    self.protocols.locator.restart_lookups();
                }
                self.protocols.locator.set_table(now, table.clone());
                self.protocols.handoff.retransmit_commits();
                self.protocols.health.abandon_targets(|peer| {
                    let process = self.transfers.owner_history.get_linked_process(peer);
                    process.is_some_and(|process| table.is_proven_dead(process))
                });
                self.groups
                    .set_group_members(&mut self.core, now, table.clone());
                let stored = self.core.transport.issuer.0.predecessor();
                (self.predecessor).set_predecessor(now, table.deaths().predecessor().or(stored));
                self.core.departures.index_crashed_targets(table.deaths());
                self.core.egress.set_members(table);
                self.schedule_target_deaths(now);
            }
            SiteCommand::AddLink {
                peer,
                worker_count,
                incarnation,
                key,
                features,
                protocol_version,
            } => {
                self.transfers.add_link(peer, incarnation, features);
                self.protocols.add_link(now, peer, worker_count, &key);
                (self.protocols.channel).set_protocol_version(peer, protocol_version);
                self.protocols.health.set_process(peer, incarnation.0);
            }
            SiteCommand::SetProbeStreams(streams) => {
                self.core.forwarder.prober.set_streams(now, streams)
            }
            SiteCommand::RemoveLink(peer) => {
                self.transfers.remove_link(peer);
                self.protocols.remove_link(now, peer);
            }
            SiteCommand::SetPartners(partners) => self.pairs.replicator.set_partners(now, partners),
            SiteCommand::SetQuerySubjects(subjects) => {
                self.transfers.owner_history.set_query_subjects(&subjects)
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
                self.admission.set_accepting(now, new_connections);
                self.protocols.handoff.set_accepting(handoffs);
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
                (self.transfers).cancel_preparations(&mut self.core, &mut self.groups, now);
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
            DrainCommand::SetDuration(duration) => {
                self.protocols.handoff.set_drain_duration(duration)
            }
            DrainCommand::SetPaceDeadline(deadline) => {
                self.protocols.handoff.set_pace_deadline(deadline)
            }
            DrainCommand::SetGroupPriority(priority) => {
                self.protocols.handoff.set_group_priority(priority)
            }
            DrainCommand::SetNeedsReserve(is_needed) => {
                self.protocols.handoff.capacity_mut().needs_reserve = is_needed
            }
            DrainCommand::Start { targets, limit } => {
                if limit.is_none() {
                    self.transfers
                        .shorten_handshakes(&mut self.core, now, &targets);
                }
                self.transfers.drain_size = self.transfers.drain_size.max(self.core.table.len());
                self.claim_drain_limits();
                // The drain's timeouts follow the clients' delay, of which few replies give no sample.
                self.core.egress.request_echo();
                self.protocols.start_drain(now, &targets, limit)
            }
            DrainCommand::SetTargets(targets) => self.protocols.handoff.set_targets(&targets),
            DrainCommand::Cancel => {
                self.transfers.drain_size = 0;
                self.protocols.cancel_drain();
                (self.transfers).cancel_preparations(&mut self.core, &mut self.groups, now);
                let ended = self
                    .core
                    .table
                    .iter()
                    .filter(|(_, it)| it.metadata.is_pinned_by_close());
                for slot in ended.map(|(slot, _)| slot).collect::<Vec<_>>() {
                    if let Some(entry) = self.core.table.get_mut(slot) {
                        entry.metadata.restore_retention();
                    }
                }
            }
            DrainCommand::Pause => {
                self.protocols.handoff.pause_drain();
                (self.transfers).cancel_preparations(&mut self.core, &mut self.groups, now);
            }
        }
    }

    fn handle_confirmation_command(&mut self, now: Instant, command: ConfirmationCommand) {
        match command {
            ConfirmationCommand::SetSummary(target, summary) => {
                self.protocols.health.set_summary(target, summary)
            }
            ConfirmationCommand::AllowReturns => self.protocols.health.allow_returns(now),
            ConfirmationCommand::RejectTarget(target) => {
                self.protocols.health.reject_target(now, target)
            }
            ConfirmationCommand::Recall { target, count } => {
                self.protocols.health.recall_latest(now, target, count)
            }
            ConfirmationCommand::RecordSilentClients => {
                self.protocols.health.record_silent_clients()
            }
            ConfirmationCommand::RecheckClients(target) => {
                self.protocols.health.recheck_clients(now, target)
            }
            ConfirmationCommand::MoveUnconfirmedArrivals(target) => {
                self.protocols.move_unreached_arrivals(target)
            }
        }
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
