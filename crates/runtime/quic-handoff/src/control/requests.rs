//! Admin requests that wait for the controller.

use std::sync::mpsc::Sender;
use std::time::Duration;

use quic_handoff_admin::{
    DrainOptions, DrainPhase, MemberRole, MemberStatus, MissingNode, MissingState, NodeState,
    NodeStatus, RegistryStatus, Request, Response,
};
use quic_handoff_membership::{Departure, MemberInfo};
use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::Instant;

use super::ControlThread;
use crate::application_metrics::list_application_metrics;

/// The longest time for which a request is pending.
pub(crate) const MAX_WAIT: Duration = Duration::from_secs(10);
/// How long a status waits for fresh numbers from a busy worker.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct PendingRequest {
    condition: Condition,
    start_time: Instant,
    deadline: Instant,
    reply: Sender<Response>,
}

/// What a request waits for.
enum Condition {
    FreshStatus,
    Plan(DrainOptions),
    DrainStarted,
    DrainFinished,
    StateApplied(NodeState),
    RegistryQuorum,
    HoldStored,
}

impl PendingRequest {
    pub(super) fn deadline(&self) -> Instant {
        self.deadline
    }
}

impl ControlThread {
    pub(super) fn start_request(
        &mut self,
        now: Instant,
        request: Request,
        reply: Sender<Response>,
    ) {
        let controller = &mut self.controller;
        let outcome = match request {
            Request::GetStatus | Request::ReserveUpgrade => {
                Ok((Condition::FreshStatus, STATUS_TIMEOUT))
            }
            Request::PlanDrain(options) => {
                controller.refresh_targets();
                Ok((Condition::Plan(options), MAX_WAIT))
            }
            Request::StartDrain(options) => controller
                .start_drain(now, options)
                .map(|()| (Condition::DrainStarted, MAX_WAIT)),
            Request::HandOver { successor } => controller
                .start_handover(
                    now,
                    successor,
                    self.shared.get_settings().config.drain.timeout,
                )
                .map(|()| (Condition::DrainStarted, MAX_WAIT)),
            Request::Exit { successor_pid } => {
                if !controller.is_handing_over() || controller.get_state() != NodeState::Drained {
                    let reason = "the node has not handed its connections over".into();
                    return drop(reply.send(Response::Error(reason)));
                }
                self.notify_supervisor(&format!("MAINPID={successor_pid}"));
                self.is_shutting_down = true;
                return drop(reply.send(self.get_status(now)));
            }
            Request::WaitForDrain { timeout_ms } => Ok((
                Condition::DrainFinished,
                MAX_WAIT.min(Duration::from_millis(timeout_ms)),
            )),
            Request::SetHold { reason } => {
                (controller.set_hold(Some(reason))).map(|()| (Condition::HoldStored, MAX_WAIT))
            }
            // An upgrade in place lifts a cordon only for its own duration.
            Request::Undrain
                if self.reservation.is_some() || self.shared.lock_process().is_taking_over =>
            {
                (controller.undrain(now))
                    .map(|()| (Condition::StateApplied(NodeState::Serving), MAX_WAIT))
            }
            Request::Undrain => controller
                .undrain(now)
                .and_then(|()| controller.set_hold(None))
                .map(|()| (Condition::StateApplied(NodeState::Serving), MAX_WAIT)),
            Request::Cordon => controller
                .cordon(now)
                .map(|()| (Condition::StateApplied(NodeState::Cordoned), MAX_WAIT)),
            Request::RecoverRegistry => {
                (controller.recover_registry(now)).map(|()| (Condition::RegistryQuorum, MAX_WAIT))
            }
            Request::DeclareDead {
                server_id,
                is_forced,
            } => {
                let response = match controller.declare_dead(now, server_id, is_forced) {
                    Ok(dead) => Response::Dead(dead.iter().map(|it| it.0).collect()),
                    Err(reason) => Response::Error(reason),
                };
                return drop(reply.send(response));
            }
            Request::CallRouter { address, command } => {
                return self.router_calls.start_call(now, address, command, reply);
            }
            Request::ListMembers => {
                return drop(reply.send(Response::Members(self.list_members())));
            }
            Request::ListConnections { .. }
            | Request::InspectConnection { .. }
            | Request::CollectQlog { .. }
            | Request::GetIdRotation
            | Request::CreateToken(_)
            | Request::ListTokens
            | Request::EndHold { .. }
            | Request::StartSearch(_)
            | Request::FindConnections { .. }
            | Request::CloseConnection { .. }
            | Request::RevokeToken { .. }
            | Request::RemoveMember { .. }
            | Request::GetHandshakeSettings
            | Request::ReloadConfig => {
                unreachable!("the caller's thread answers {request:?}")
            }
        };
        match outcome {
            Ok((condition, timeout)) => {
                self.controller.refresh_statuses(now);
                self.pending_requests.push(PendingRequest {
                    condition,
                    start_time: now,
                    deadline: now + timeout,
                    reply,
                });
            }
            Err(reason) => drop(reply.send(Response::Error(reason))),
        }
    }

    pub(super) fn answer_requests(&mut self, now: Instant) {
        let mut requests = std::mem::take(&mut self.pending_requests);
        requests.retain(|request| match self.poll_response(now, request) {
            Some(response) => {
                let _ = request.reply.send(response);
                false
            }
            None => true,
        });
        self.pending_requests = requests;
    }

    fn poll_response(&mut self, now: Instant, request: &PendingRequest) -> Option<Response> {
        let is_overdue = now >= request.deadline;
        let is_fresh = self.controller.oldest_sample_time() >= request.start_time;
        let fail_if_overdue =
            |what: &str| is_overdue.then(|| Response::Error(format!("{what} within {MAX_WAIT:?}")));
        match &request.condition {
            Condition::FreshStatus => (is_fresh || is_overdue).then(|| self.get_status(now)),
            Condition::Plan(options) => match is_fresh
                .then(|| self.controller.plan_drain(now, options))
                .flatten()
            {
                Some(plan) => Some(Response::Plan(plan)),
                None => fail_if_overdue("the targets did not answer"),
            },
            Condition::RegistryQuorum => {
                match self.controller.membership().registry().get_leader(now) {
                    Some(_) => Some(self.get_status(now)),
                    None => fail_if_overdue("the node has not stored the new registry"),
                }
            }
            Condition::DrainStarted => {
                self.poll_progress(now, |phase| is_overdue || phase != DrainPhase::Starting)
            }
            Condition::DrainFinished => {
                self.poll_progress(now, |phase| is_overdue || phase.is_finished())
            }
            Condition::HoldStored | Condition::StateApplied(NodeState::Serving)
                if self.controller.membership().registry().is_hold_pending() =>
            {
                fail_if_overdue(
                    "the registry has no quorum, and has not stored the change of the node's hold",
                )
            }
            Condition::HoldStored => Some(self.get_status(now)),
            Condition::StateApplied(expected) => match self.controller.get_state() {
                state if state != *expected => Some(Response::Error(format!(
                    "another request has changed the node's state to {state}"
                ))),
                _ if is_fresh && self.controller.is_state_applied() => Some(self.get_status(now)),
                state => fail_if_overdue(&format!(
                    "the node is {state}, but a router has not acknowledged that"
                )),
            },
        }
    }

    fn poll_progress(&self, now: Instant, is_due: impl Fn(DrainPhase) -> bool) -> Option<Response> {
        match self.controller.drain_phase() {
            None => Some(Response::Error("no drain has been started".into())),
            Some(phase) if is_due(phase) => self
                .controller
                .get_drain_progress(now)
                .map(Response::Progress),
            Some(_) => None,
        }
    }

    fn get_status(&self, now: Instant) -> Response {
        let controller = &self.controller;
        let local = controller.membership().local();
        let count_members = |is_router: bool| {
            controller
                .membership()
                .members()
                .filter(|member| (member.role == Role::Router) == is_router)
                .count()
        };
        let (metrics, registry) = (self.collect_metrics(), controller.membership().registry());
        let mut process = self.shared.lock_process().clone();
        process.program_id = quic_handoff_io::read_program_id();
        process.has_had_peer |= controller.has_had_peer();
        let settings = self.shared.get_settings();
        process.balancer_addresses = Some(match controller.may_have_balancer() {
            true => settings.config.service.list_node_addresses().to_vec(),
            false => Vec::new(),
        });
        Response::Status(Box::new(NodeStatus {
            labels: self.shared.get_settings().config.labels.clone(),
            server_id: settings.config.server_id,
            state: controller.get_state(),
            connections: controller
                .worker_statuses()
                .map(|status| status.connections.established_count as u64)
                .sum(),
            protected_connections: (controller.worker_statuses())
                .map(|status| status.replication.protected_count as u64)
                .sum(),
            standbys: (controller.worker_statuses())
                .filter_map(|status| Some(status.replication.standby?.server_id))
                .collect(),
            takeovers: (controller.worker_statuses())
                .map(|status| status.replication.takeover_count)
                .sum(),
            handshakes: controller
                .worker_statuses()
                .map(|status| status.connections.handshake_count as u64)
                .sum(),
            capacity: local.capacity.into(),
            is_ready: controller.is_in_service() && controller.is_state_applied(),
            node_count: count_members(false) + 1,
            router_count: count_members(true),
            lacks_router: controller.lacks_router(),
            incarnation: local.endpoint.incarnation.0,
            release: local.release.clone(),
            application: self.shared.application.name.clone(),
            load: local.measured_load,
            worker_count: local.endpoint.worker_count.into(),
            uptime_ms: (now - self.start_time).as_millis() as u64,
            drain: controller.get_drain_progress(now),
            process: Some(process),
            counters: metrics.list_counters(),
            data_path: self.describe_data_path(),
            hold: registry.get_hold(),
            registry: Some(RegistryStatus {
                leader: registry.get_leader(now),
                voters: registry.iter_voters().collect(),
                version: registry.get_copy_version(),
                eviction_timeout_ms: (registry.advertisement().get_eviction_timeout())
                    .map(|it| it.as_millis() as u64),
                holds: registry.iter_node_holds().collect(),
                removed_members: (registry.iter_removed_members())
                    .map(|(role, address)| (role.server_id(), address))
                    .collect(),
            }),
            silent_nodes: controller.membership().list_silent_nodes(),
            missing_nodes: (controller.membership().list_departures(now).iter())
                .map(describe_departure)
                .collect(),
            silent_routers: (controller.membership().list_silent_routers())
                .map(describe_member)
                .collect(),
            application_version: self.shared.application_version.clone(),
            application_metrics: list_application_metrics(&metrics.application),
        }))
    }

    fn describe_data_path(&self) -> String {
        match (
            &self.shared.fast_path,
            &self.shared.get_settings().config.xdp,
        ) {
            (Some(fast_path), _) => fast_path.to_string(),
            (None, Some(xdp)) => {
                format!("sockets, with replies through AF_XDP on {}", xdp.interface)
            }
            (None, None) => "sockets".to_owned(),
        }
    }

    fn list_members(&self) -> Vec<MemberStatus> {
        let membership = self.controller.membership();
        let mut members: Vec<_> = membership
            .members()
            .chain([membership.local()])
            .map(describe_member)
            .collect();
        members
            .sort_by_key(|member| (member.server_id.is_none(), member.server_id, member.address));
        members
    }
}

fn describe_departure(departure: &Departure) -> MissingNode {
    MissingNode {
        server_id: departure.server_id,
        address: departure.endpoint.site_address,
        incarnation: departure.endpoint.incarnation.0,
        state: match (departure.is_drained, departure.is_dead) {
            (true, _) => MissingState::Stopped,
            (false, true) => MissingState::Dead,
            (false, false) => MissingState::Silent,
        },
    }
}

fn describe_member(member: &MemberInfo) -> MemberStatus {
    MemberStatus {
        role: match member.role {
            Role::Node(_) => MemberRole::Node,
            Role::Router => MemberRole::Router,
        },
        server_id: member.role.server_id(),
        address: member.endpoint.site_address,
        state: match member.state {
            MemberState::Serving => NodeState::Serving,
            MemberState::Cordoned => NodeState::Cordoned,
            MemberState::Draining => NodeState::Draining,
            MemberState::Drained => NodeState::Drained,
        },
        connections: member.load.into(),
        capacity: member.capacity.into(),
        load: member.measured_load,
        incarnation: member.endpoint.incarnation.0,
        release: member.release.clone(),
        keyring_fingerprints: member.keyring_fingerprints,
        service_addresses: member.service_addresses.clone(),
        zone: member.location.zone.clone(),
    }
}
