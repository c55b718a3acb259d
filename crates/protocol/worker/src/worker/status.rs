//! What a worker reports to its owner and to the controller.

use quic_handoff_admin_messages::IdRotationStatus;
use quic_handoff_application::{Application, Metrics};
use quic_handoff_snapshot::Snapshot;
use quic_handoff_transport::Connection;
use quic_handoff_types::{ConnectionKey, Instant, ServerId};
use quic_handoff_worker_messages::{
    ConnectionStatus, IngressStatus, REGISTRATION_DEPENDENCY, REGISTRATION_ERROR, Status,
    TransferStatus,
};
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use super::Worker;
use crate::connections::{ApplicationSession, Category, Owner, Phase};
use crate::groups::GroupSummary;
use crate::transfer::build_snapshot;

/// One running connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConnectionSummary {
    /// Its identity within the site.
    pub key: ConnectionKey,
    /// Its ownership epoch.
    pub epoch: u64,
    /// The client's current address.
    pub client_address: SocketAddr,
    /// The time since it began, on any node.
    pub age: Duration,
    /// Its smoothed round-trip time.
    pub round_trip_time: Duration,
    /// The estimated size of its snapshot in bytes.
    pub snapshot_size: usize,
}

impl<A: Application> Worker<A> {
    /// The worker's state.
    pub fn get_status(&self) -> Status {
        let count = |category| self.core.table.count(category);
        let (replicator, members) = (&self.pairs.replicator, self.core.egress.members());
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
            groups: self.groups.get_status(),
            ingress: IngressStatus {
                has_service_traffic: self.has_service_traffic,
                last_service_packet: self.last_service_packet,
                last_tunnel_packet: self.last_tunnel_packet,
                unresolved_ids: self.protocols.locator.list_unresolved_ids(),
                lookups: self.protocols.locator.statistics(),
            },
            probes: self.core.forwarder.prober.collect_stats(),
            transfers: TransferStatus {
                is_idle: self.protocols.is_idle()
                    && self.core.requests.message_queue.is_idle()
                    && !self.groups.is_departure_pending()
                    && self.admission.is_idle()
                    && !replicator.is_taking_over()
                    && self.undelivered.is_idle()
                    && self.core.forwarder.is_idle(),
                last_commit: self.transfers.last_commit,
                table_sizes: self.protocols.measure_tables(),
                survivor_reports: match replicator.may_inherit_connections(members) {
                    true => Vec::new(),
                    false => self
                        .transfers
                        .owner_history
                        .build_reports(&self.core.table, &self.core.departures),
                },
                dial_requests: (self.groups.dial_requests().iter())
                    .chain(self.protocols.channel.link_request_times())
                    .map(|(peer, time)| (*peer, *time))
                    .collect(),
            },
            replication: self.get_replication_status(),
            command_count: self.command_count,
            node_load: Some(self.protocols.handoff.capacity().sum_node_load()),
            counters: quic_handoff_worker_messages::Counters {
                dropped_datagram_frames: self.core.transport.buffers.dropped_datagram_count,
                expired_datagram_frames: self.core.transport.buffers.expired_datagram_count,
                site_datagram_gaps: self.receiver.count_gaps(),
                sent_by_purpose: self.core.egress.sent_counts,
                sent_site_datagrams: self.core.egress.site_datagram_count,
                recovery_denials: self.core.egress.budget.denied_count,
                query_panics: self.core.query_panics.sum_counts(),
                ..self.core.counters
            },
            statistics: *self.protocols.handoff.statistics(),
            drain: self.protocols.handoff.drain_status().clone(),
            confirmations: self.protocols.get_confirmation_status(),
        }
    }

    /// Why the worker cannot meet `dependencies`.
    pub fn check_dependencies(&mut self, dependencies: &[String]) -> Vec<String> {
        let application = &mut self.core.application;
        let results = dependencies.iter().map(|name| match name.as_str() {
            REGISTRATION_DEPENDENCY if self.groups.can_hold_groups() => Ok(()),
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
            activated_connections: self.protocols.handoff.statistics().activated_count,
            old_key_activations: Some(self.transfers.old_key_activation_count),
        }
    }

    /// The transport of the connection `key`, if it is running, for diagnostics such as qlog.
    pub fn access_transport(&mut self, key: ConnectionKey) -> Option<&mut Connection> {
        let slot = self.core.table.find_by_key(key)?;
        self.core.schedule(slot);
        let (_, connection, _) = self.core.table.get_running(slot)?;
        Some(&mut **connection)
    }

    /// The connections that are in doubt, with their targets. It visits every connection.
    pub fn list_committed_connections(&self) -> impl Iterator<Item = (ConnectionKey, ServerId)> {
        self.core.table.iter().filter_map(|(_, entry)| {
            if let Phase::Suspended(suspended) = &entry.phase
                && let Owner::Target(target) = suspended.owner
            {
                return Some((entry.metadata.key, target.server_id));
            }
            None
        })
    }

    /// Whether the node's lease lets the groups run at `now`.
    pub fn may_run_groups(&self, now: Instant) -> bool {
        self.groups.has_lease(now)
    }

    /// Summarizes the groups that are running.
    pub fn list_groups(&self) -> impl Iterator<Item = GroupSummary<'_>> {
        self.groups.list_summaries(&self.core)
    }

    /// See [`Application::is_idle`].
    pub fn is_application_idle(&self) -> bool {
        self.core.is_application_idle()
    }

    /// See [`Application::report_metrics`].
    pub fn collect_application_metrics(&self) -> Metrics {
        self.core.collect_application_metrics()
    }

    /// See [`Application::wake_descriptor`].
    #[inline]
    pub fn get_wake_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.core.get_wake_descriptor()
    }

    /// See [`Application::next_batch_time`].
    #[inline]
    pub fn get_next_batch_time(&self) -> Instant {
        self.core.get_next_batch_time()
    }
}
