//! Carries out a scenario's actions, and tells the checker which of them are faults.

use std::time::Duration;

use quic_handoff_admin::NodeState;
use quic_handoff_checker::FaultKind;
use rand::RngExt;

use crate::events::Event;
use crate::network::get_client_address;
use crate::node::{ControlInput, DRAIN_TIMEOUT, UnresolvedNeighbor, WorkerInput};
use crate::simulation::Simulation;
use crate::{Action, Direction, LinkConditions, Member};

/// The longest that membership takes to notice a dead node.
const DETECTION_TIME: Duration = Duration::from_millis(900);
/// A client packet that a peer link delays for longer cannot be answered within the stall limit.
const MAX_HARMLESS_LINK_DELAY: Duration = Duration::from_millis(200);
/// The longest stall of a connection that tries a target whose replies are dropped, until it has moved
/// back or on.
const MAX_RECALL_STALL: Duration = Duration::from_millis(1000);
/// The longest stall of a connection on a target whose tunnel is blocked. The path check fails after 2 s
/// and the recall takes up to 1 s. The client's backoff can double that sum, and 1 s is for detection.
const MAX_BLOCKED_TUNNEL_STALL: Duration = Duration::from_secs(7);
/// Clients start no key update later than this after a node's. quinn's forced update does not wait
/// for an acknowledgment in the current key phase, which
/// [RFC 9001 §6.1](https://www.rfc-editor.org/rfc/rfc9001#section-6.1) requires, so during an outage
/// it would skip a key generation.
const KEY_UPDATE_RACE_PERIOD: Duration = Duration::from_millis(10);

impl Simulation<'_> {
    pub(crate) fn perform_action(&mut self, action: Action) {
        let simulation = &mut self.simulation;
        let now = simulation.now;
        if !matches!(action, Action::Delay { .. }) {
            simulation.log(format_args!("{action:?}"));
        }
        match action {
            Action::Drain { node, targets } => {
                self.send_request(node, ControlInput::Drain(targets))
            }
            Action::Undrain(node) => self.send_request(node, ControlInput::Undrain),
            Action::DrainRouter(index) => {
                if let Some(Some(process)) = self.routers.get_mut(usize::from(index)) {
                    process.start_drain();
                }
            }
            Action::Cordon(node) => self.send_request(node, ControlInput::Cordon),
            Action::Terminate(node) => self.send_request(node, ControlInput::Terminate),
            Action::Kill {
                member,
                restart_after,
            } => self.kill_member(member, restart_after),
            Action::DeclareDead(node) if self.nodes.contains_key(&node) => {}
            Action::DeclareDead(node) => {
                for process in self.nodes.values_mut() {
                    process.send_to_control(simulation, ControlInput::DeclareDead(node));
                }
            }
            Action::DamageDisk(Member::Node(node), _) if self.nodes.contains_key(&node) => {}
            Action::DamageDisk(member, fault) => simulation.disks.apply_fault(member, fault),
            Action::Pause { member, duration } => self.pause_member(member, duration),
            Action::Starve {
                node,
                percent,
                duration,
            } => {
                if let Some(process) = self.nodes.get_mut(&node) {
                    process.machine.starvation = (percent, now + duration);
                }
            }
            Action::SlowDown { node, cost } => {
                if let Some(process) = self.nodes.get_mut(&node) {
                    process.machine.extra_datagram_cost = cost;
                }
            }
            Action::DisconnectRouter(index) => {
                if let Some(Some(process)) = self.routers.get_mut(usize::from(index)) {
                    process.disconnection_time = now;
                    self.record_fault(FaultKind::Router, DETECTION_TIME);
                    self.simulation.recorder.record_faulty_router(index);
                }
            }
            Action::SlowDownRouter { index, cost } => {
                if let Some(Some(process)) = self.routers.get_mut(usize::from(index)) {
                    process.reply_cost = cost;
                }
            }
            Action::JumpClock { node, distance } => {
                if let Some(process) = self.nodes.get_mut(&node) {
                    // To the node it is a pause of that length, in which its idle timers can expire.
                    process.jump_clock(simulation, distance);
                    simulation
                        .recorder
                        .record_fault(FaultKind::Outage(node), now, distance);
                }
            }
            Action::ImpairLink {
                members,
                direction,
                conditions,
                duration,
            } => {
                self.impair_link(members, direction, conditions, duration);
            }
            Action::ImpairNetwork {
                conditions,
                duration,
            } => {
                (simulation.network).impair_all_links(conditions, now + duration);
                let duration = self.compute_outage_duration(duration + conditions.delay);
                for node in 1..=self.simulation.scenario.node_count {
                    self.record_fault(FaultKind::Outage(node), duration);
                }
            }
            Action::LimitCapacity {
                bottleneck,
                percent,
                queue_time,
            } => self.limit_capacity(bottleneck, percent, queue_time),
            Action::Partition {
                members,
                direction,
                duration,
            } => self.partition_site(&members, direction, duration),
            Action::LimitTransmitRate {
                node,
                kbit_s,
                duration,
            } => {
                if let Some(process) = self.nodes.get_mut(&node) {
                    process.machine.transmit_limit = (kbit_s, now + duration);
                    self.record_fault(FaultKind::Degradation(node), duration);
                }
            }
            Action::DropReplies(node) => {
                simulation.muted_nodes.push(node);
                // It explains the stall of a connection that tries the node, but no loss.
                let kind = FaultKind::Degradation(node);
                let fault = simulation.recorder.record_fault(kind, now, DRAIN_TIMEOUT);
                fault.max_stall_us = Some(MAX_RECALL_STALL.as_micros() as u64);
            }
            Action::RemoveFromBalancer(node) => simulation.unused_nodes.push(node),
            Action::BlockServiceAddress(node) => {
                simulation.blocked_service_nodes.push(node);
                // The balancer goes on sending some clients there, which no node can change.
                (simulation.recorder).record_fault(FaultKind::Outage(node), now, DRAIN_TIMEOUT);
            }
            Action::BlockTunnel {
                sender,
                receiver,
                first_worker,
            } => {
                (simulation.blocked_tunnels).push((sender, receiver, first_worker));
                // Like dropped replies, it explains a stall but no loss.
                if let Member::Node(node) = receiver {
                    let kind = FaultKind::Degradation(node);
                    let fault = simulation.recorder.record_fault(kind, now, DRAIN_TIMEOUT);
                    fault.max_stall_us = Some(MAX_BLOCKED_TUNNEL_STALL.as_micros() as u64);
                }
            }
            Action::ActivateNewIdConfig(node) => {
                simulation
                    .id_rotation
                    .activated_members
                    .push(Member::Node(node));
                if let Some(process) = self.nodes.get_mut(&node) {
                    process.reload_keyrings(simulation);
                }
            }
            Action::RemoveOldIdConfig => {
                simulation.id_rotation.is_old_config_removed = true;
                for process in self.nodes.values_mut() {
                    process.reload_keyrings(simulation);
                }
                for router in self.routers.iter_mut().flatten() {
                    router.reload_keyrings(simulation);
                }
            }
            Action::UpdateServerKeys(node) => {
                simulation.first_server_key_update_time.get_or_insert(now);
                if let Some(process) = self.nodes.get_mut(&node) {
                    for index in 0..simulation.scenario.worker_count {
                        process.send_to_worker(simulation, index, WorkerInput::UpdateKeys);
                    }
                }
            }
            Action::UpdateClientKeys(clients) => {
                if now - simulation.first_server_key_update_time.unwrap_or(now)
                    > KEY_UPDATE_RACE_PERIOD
                {
                    return;
                }
                clients.for_each(|index| {
                    self.clients
                        .update_client(simulation, index, |client| client.update_keys())
                });
            }
            Action::CutClients {
                clients,
                direction,
                duration,
                rebinds,
            } => {
                simulation.extend_activity(now + duration);
                for index in clients {
                    self.clients.cut_path(index, direction, now + duration);
                    if rebinds {
                        simulation
                            .queue
                            .schedule(now + duration, Event::Rebind(index));
                    }
                }
            }
            Action::UnresolveNeighbor { client, duration } => {
                simulation.extend_activity(now + duration);
                (self.clients).cut_path(client, Direction::Both, now + duration);
                let kind = FaultKind::UnresolvedNeighbor;
                let fault = simulation.recorder.record_fault(kind, now, duration);
                fault.connections = Some(vec![client as u64]);
                for process in self.nodes.values_mut() {
                    (process.machine.unresolved_neighbors).push(UnresolvedNeighbor {
                        address: get_client_address(client, 0).ip(),
                        return_time: now + duration,
                        failure_time: now,
                    });
                }
            }
            Action::Connect(count) => {
                let scenario = simulation.scenario;
                // Later members join the rooms of the first.
                let (planned_count, seed) = match scenario.has_rooms() {
                    true => (scenario.client_count, scenario.seed),
                    false => (count, simulation.random.random()),
                };
                let workload = (scenario.later_workload.as_ref()).unwrap_or(&scenario.workload);
                let profiles = workload.plan_clients(planned_count, seed);
                for profile in profiles.into_iter().cycle().take(count) {
                    self.clients.connect(simulation, profile);
                }
            }
            Action::Close {
                clients,
                is_graceful,
            } => {
                for index in clients {
                    self.clients
                        .update_client(simulation, index, |client| match is_graceful {
                            true => client.finish(now),
                            false => client.abandon(now),
                        });
                }
            }
            Action::Delay { delay, action } => simulation.schedule_action(now + delay, *action),
        }
    }

    pub(crate) fn send_request(&mut self, node: u16, input: ControlInput) {
        if let Some(process) = self.nodes.get_mut(&node) {
            process.send_to_control(&mut self.simulation, input);
        }
    }

    fn record_fault(&mut self, kind: FaultKind, duration: Duration) {
        self.simulation
            .recorder
            .record_fault(kind, self.simulation.now, duration);
        self.simulation
            .extend_activity(self.simulation.now + duration);
    }

    /// How long a node's absence of `duration` lasts for clients: routers that have removed the
    /// node add it again only after the routing lag.
    fn compute_outage_duration(&self, duration: Duration) -> Duration {
        if duration < DETECTION_TIME / 2 {
            duration
        } else {
            duration + self.simulation.scenario.routing_lag
        }
    }

    /// The time until no router is paused.
    fn compute_remaining_router_pause(&self) -> Duration {
        let resume_times = self.routers.iter().flatten().map(|it| it.resume_time);
        resume_times.max().unwrap_or_default() - self.simulation.now
    }

    fn kill_member(&mut self, member: Member, restart_after: Option<Duration>) {
        let now = self.simulation.now;
        match member {
            Member::Node(node) => {
                let Some(process) = self.nodes.remove(&node) else {
                    return;
                };
                self.simulation.queue.cancel_departures(member);
                process.record_exit(&mut self.simulation);
                self.simulation.recorder.record_process_exit(now, node);
                if let Some(drain) = self.simulation.recorder.get_drain(node) {
                    drain.end_us = drain.end_us.min(now.as_micros());
                }
                self.simulation.recorder.record_absence(now, node);
                if process.controller.get_state() != NodeState::Drained
                    && !process.is_planned_exit(&self.simulation)
                {
                    // A paused router starts to detect the crash only when it resumes.
                    self.record_fault(
                        FaultKind::Crash(node),
                        self.compute_remaining_router_pause()
                            + DETECTION_TIME
                            + self.simulation.scenario.routing_lag,
                    );
                    self.record_loss_of_last_reply_path(restart_after.unwrap_or(DRAIN_TIMEOUT));
                }
            }
            Member::Router(index) => {
                let Some(process) = self.routers[usize::from(index)].take() else {
                    return;
                };
                if process.is_drained() {
                    (self.simulation).log(format_args!("router {index} stops after its drain"));
                } else {
                    self.record_fault(FaultKind::Router, restart_after.unwrap_or(DETECTION_TIME));
                    self.simulation.recorder.record_faulty_router(index);
                }
            }
        }
        if let Some(delay) = restart_after {
            self.simulation.extend_activity(now + delay);
            self.simulation
                .queue
                .schedule(now + delay, Event::Restart(member));
        }
    }

    /// Records an outage of the running nodes if the replies of every one of them are dropped.
    fn record_loss_of_last_reply_path(&mut self, duration: Duration) {
        let nodes: Vec<u16> = self.nodes.keys().copied().collect();
        if (nodes.iter()).all(|node| self.simulation.muted_nodes.contains(node)) {
            let simulation = &mut self.simulation;
            for node in nodes {
                (simulation.recorder).record_fault(
                    FaultKind::Outage(node),
                    simulation.now,
                    duration,
                );
            }
        }
    }

    fn pause_member(&mut self, member: Member, duration: Duration) {
        let end_time = self.simulation.now + duration;
        if let Member::Router(index) = member
            && self.routers[usize::from(index)].is_some()
        {
            // It delays the detection of each crash that is not yet waiting out the routing lag.
            let added_pause = duration.saturating_sub(self.compute_remaining_router_pause());
            self.simulation.recorder.extend_crashes(
                |node| !self.nodes.contains_key(&node),
                self.simulation.now + self.simulation.scenario.routing_lag,
                added_pause,
            );
        }
        let (resume_time, kind) = match member {
            Member::Node(node) => (
                self.nodes
                    .get_mut(&node)
                    .map(|process| &mut process.machine.resume_time),
                FaultKind::Outage(node),
            ),
            Member::Router(index) => (
                self.routers[usize::from(index)]
                    .as_mut()
                    .map(|router| &mut router.resume_time),
                FaultKind::Router,
            ),
        };
        if let Some(resume_time) = resume_time {
            *resume_time = end_time.max(*resume_time);
            self.record_fault(kind, self.compute_outage_duration(duration));
            if let Member::Router(index) = member {
                self.simulation.recorder.record_faulty_router(index);
            }
        }
    }

    fn impair_link(
        &mut self,
        members: [Member; 2],
        direction: Direction,
        conditions: LinkConditions,
        duration: Duration,
    ) {
        let [first, second] = members;
        for (link_direction, link) in [
            (Direction::Outbound, (first, second)),
            (Direction::Inbound, (second, first)),
        ] {
            if direction.includes(link_direction) {
                self.simulation.network.impair_link(
                    link,
                    conditions,
                    self.simulation.now + duration,
                );
            }
        }
        let duration = duration + conditions.delay;
        match (first.min(second), first.max(second)) {
            (Member::Node(first), Member::Node(second)) => {
                self.record_fault(FaultKind::PeerLink(first, second), duration);
                // Behind ECMP, packets cross this link in the steady state too.
                if self.routers.is_empty() || conditions.delay > MAX_HARMLESS_LINK_DELAY {
                    self.record_fault(FaultKind::Degradation(first), duration);
                    self.record_fault(FaultKind::Degradation(second), duration);
                }
            }
            (Member::Node(node), Member::Router(_)) if conditions == LinkConditions::CUT => {
                self.record_fault(
                    FaultKind::Outage(node),
                    self.compute_outage_duration(duration),
                );
            }
            (Member::Node(node), Member::Router(_)) => {
                self.record_fault(FaultKind::Degradation(node), duration)
            }
            (Member::Router(_), _) => {}
        }
    }

    fn partition_site(&mut self, members: &[Member], direction: Direction, duration: Duration) {
        for &inside in members {
            for outside in self
                .simulation
                .scenario
                .list_members()
                .filter(|member| !members.contains(member))
            {
                self.impair_link([inside, outside], direction, LinkConditions::CUT, duration);
            }
            // Without routers, no link above is between a node and a router.
            if let Member::Node(node) = inside
                && self.routers.is_empty()
            {
                self.record_fault(
                    FaultKind::Outage(node),
                    self.compute_outage_duration(duration),
                );
            }
        }
    }
}
