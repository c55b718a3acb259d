//! A node process: its control thread and its workers.

mod generations;
mod machine;
mod sockets;
mod worker;

use std::net::Ipv6Addr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use quic_handoff_admin::{DrainOptions, DrainPhase};
use quic_handoff_checker::{Drain, FaultKind};
use quic_handoff_controller::{
    self, Capabilities, Controller, ControllerConfig, DrainPolicy, Environment, Link,
};
use quic_handoff_history::{ApplicationHistory, ApplicationRecord};
use quic_handoff_probe::Probe;
use quic_handoff_rooms::Rooms;
use quic_handoff_routing::Incarnation;
use quic_handoff_transport::ServerConfig;
use quic_handoff_types::{Instant, ReplyMode, ServerId, WorkerId};
use quic_handoff_worker::{NodeShared, Worker, WorkerConfig};
use quic_handoff_worker_messages::{
    BalancingMode, Command, ConnectionCommand, Status, WorkerLimits,
};
use rand::RngExt;

pub(crate) use self::generations::MemoryStore;
use crate::credentials::CREDENTIALS;
use crate::events::{Event, Thread, Timer};
use crate::gateway::{NodeApplication, WorkerLink, create_gateway, describe_application};
use crate::matches::Matches;
use crate::network::{LINK_DELAY, SERVICE_ADDRESS};
use crate::simulation_state::SimulationState;
use crate::{Action, DrainOutcome, Ingress, Member, Scenario, TargetDefect, Trigger};
use machine::Machine;
pub(crate) use machine::UnresolvedNeighbor;
pub(crate) use worker::WorkerInput;
use worker::WorkerThread;

const SOURCE_CAPACITY: u32 = 100_000;
pub(crate) const DRAIN_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_DRAIN_DURATION: Duration = Duration::from_secs(10);
/// The TCP and TLS handshakes of a peer link.
const DIAL_DURATION: Duration = Duration::from_millis(3);
const DIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// The balancer's quiet period exceeds the routing lag by this much.
const QUIET_PERIOD_MARGIN: Duration = Duration::from_millis(200);

pub(crate) enum ControlInput {
    Heartbeat(Vec<u8>),
    Status {
        worker_index: u8,
        sample_time: Instant,
        status: Box<Status>,
    },
    /// Another node has dialled this one.
    AcceptLink(Box<Link>),
    FinishDial(u16, Result<Box<Link>, String>),
    Drain(Vec<u16>),
    Cordon,
    DeclareDead(u16),
    Undrain,
    Terminate,
}

pub(crate) struct NodeProcess {
    server_id: u16,
    pub incarnation: Incarnation,
    pub machine: Machine,
    pub controller: Controller,
    pub workers: Vec<WorkerThread>,
    limits: WorkerLimits,
    inbox: Vec<ControlInput>,
    timer: Timer,
    /// The phase of the drain in progress.
    drain_phase: Option<DrainPhase>,
    shutdown_deadline: Option<Instant>,
}

impl NodeProcess {
    pub(crate) fn start(simulation: &mut SimulationState, server_id: u16) -> Self {
        let scenario = simulation.scenario;
        let mut machine = Machine::default();
        machine.clock_offset = Duration::from_micros(simulation.random.random_range(0..1 << 40));
        let now = machine.to_local_time(simulation.now);
        let capacity = get_capacity(scenario, server_id);
        let mut membership =
            simulation.create_membership_config(Member::Node(server_id), scenario.worker_count);
        membership.local.capacity = capacity;
        let incarnation = membership.local.endpoint.incarnation;
        let reply_mode = if scenario.ingress == Ingress::Relay {
            ReplyMode::Relay
        } else {
            ReplyMode::Direct
        };
        let limits = WorkerLimits {
            max_connections: capacity as usize,
            retry_threshold: scenario.retry_threshold,
            ..WorkerLimits::default()
        };
        let mut node = NodeShared::default();
        node.balancing_mode = BalancingMode::select(Some(true), scenario.worker_count.into());
        if scenario.keeps_generations {
            let store = simulation.generation_stores.entry(server_id).or_default();
            node.generation_store = Some(store.clone());
        }
        let workers = (0..scenario.worker_count).map(|index| {
            let config = WorkerConfig {
                id: WorkerId {
                    server_id: ServerId(server_id),
                    index,
                },
                incarnation,
                reply_mode,
                site_mtu: scenario.site_mtu,
                limits,
                handoff: quic_handoff_handoff::Config {
                    worker_count: scenario.worker_count,
                    drain_duration: scenario.drain_duration,
                    min_compaction_silence: std::time::Duration::from_millis(200),
                    min_deferring_drain_size: if scenario.defers_arrivals {
                        0
                    } else {
                        quic_handoff_handoff::Config::default().min_deferring_drain_size
                    },
                    ..Default::default()
                },
                transport: create_transport_config(machine.clock_offset),
                id_keyring: simulation.create_id_keyring(Member::Node(server_id)),
                site_keyring: CREDENTIALS.site_keyring.clone(),
            };
            start_worker(simulation, config, &node, machine.clock_offset)
        });
        let workers = workers.collect();
        let config = ControllerConfig {
            membership,
            capabilities: Capabilities {
                uses_groups: scenario.has_rooms(),
                replicates: scenario.has_replication,
                ..Capabilities::new(&describe_application(scenario.has_rooms()))
            },
            reply_mode,
            policy: create_drain_policy(scenario),
            balancing_mode: node.balancing_mode,
        };
        let mut timer = Timer::new(Thread::Control(server_id));
        timer.wake_by(simulation.now, &mut simulation.queue);
        let mut controller = Controller::new(config, now, &mut simulation.random);
        controller.configure_registry(simulation.create_registry_config(Member::Node(server_id)));
        controller.set_environment(create_environment(simulation, server_id, reply_mode));
        Self {
            server_id,
            incarnation,
            machine,
            controller,
            workers,
            limits,
            inbox: Vec::new(),
            timer,
            drain_phase: None,
            shutdown_deadline: None,
        }
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.drain_phase.is_some()
    }

    pub(crate) fn get_local_time(&self, simulation: &SimulationState) -> Instant {
        self.machine.to_local_time(simulation.now)
    }

    pub(crate) fn send_to_control(
        &mut self,
        simulation: &mut SimulationState,
        input: ControlInput,
    ) {
        self.inbox.push(input);
        self.timer.wake_by(simulation.now, &mut simulation.queue);
    }

    pub(crate) fn send_to_worker(
        &mut self,
        simulation: &mut SimulationState,
        index: u8,
        input: WorkerInput,
    ) {
        self.workers[usize::from(index)].push_input(simulation, input);
    }

    pub(crate) fn reload_keyrings(&mut self, simulation: &mut SimulationState) {
        let command = Command::Reload {
            limits: self.limits,
            transport: Box::new(create_transport_config(self.machine.clock_offset)),
            id_keyring: simulation.create_id_keyring(Member::Node(self.server_id)),
            site_keyring: CREDENTIALS.site_keyring.clone(),
        };
        let (capacity, policy) = (
            get_capacity(simulation.scenario, self.server_id),
            create_drain_policy(simulation.scenario),
        );
        self.controller
            .reload(CREDENTIALS.site_keyring.clone(), capacity, policy, &command);
        self.timer.wake_by(simulation.now, &mut simulation.queue);
    }

    pub(crate) fn jump_clock(&mut self, simulation: &mut SimulationState, distance: Duration) {
        self.machine.clock_offset += distance;
        for timer in self
            .workers
            .iter_mut()
            .map(|thread| &mut thread.timer)
            .chain([&mut self.timer])
        {
            timer.wake_by(simulation.now, &mut simulation.queue);
        }
    }

    /// Returns whether the worker made a connection run.
    pub(crate) fn wake_worker(&mut self, simulation: &mut SimulationState, index: u8) -> bool {
        self.workers[usize::from(index)].wake(
            simulation,
            &mut self.machine,
            self.server_id,
            self.incarnation,
        )
    }

    pub(crate) fn wake_control(&mut self, simulation: &mut SimulationState) {
        if !self.timer.fire(
            simulation.now,
            self.machine.compute_runnable_time(simulation.now),
            &mut simulation.queue,
        ) {
            return;
        }
        let now = self.get_local_time(simulation);
        for input in std::mem::take(&mut self.inbox) {
            self.handle_input(simulation, input);
        }
        let member = Member::Node(self.server_id);
        (simulation.disks).finish_write(simulation.now, member, self.controller.registry_mut());
        self.controller.handle_timeout(now);
        let write_end =
            (simulation.disks).start_write(simulation.now, member, self.controller.registry_mut());
        while let Some(action) = self.controller.poll_action() {
            match action {
                quic_handoff_controller::Action::SendCommand {
                    worker_index,
                    command,
                } => {
                    if self
                        .shutdown_deadline
                        .is_some_and(|deadline| now >= deadline)
                        && matches!(command, Command::Connection(ConnectionCommand::CloseAll))
                        && !self.had_target(simulation)
                    {
                        // A SIGTERM without a target is a fault: the connections end with their owner.
                        let kind = FaultKind::Outage(self.server_id);
                        simulation
                            .recorder
                            .record_fault(kind, simulation.now, DRAIN_TIMEOUT);
                    }
                    self.workers[worker_index]
                        .push_input(simulation, WorkerInput::Command(command));
                }
                quic_handoff_controller::Action::RequestStatus { worker_index } => {
                    self.workers[worker_index].push_input(simulation, WorkerInput::RequestStatus);
                }
                quic_handoff_controller::Action::Dial { peer, .. } => {
                    let (dialer, incarnation, deadline) = (
                        self.server_id,
                        self.incarnation,
                        simulation.now + DIAL_TIMEOUT,
                    );
                    simulation.queue.schedule(
                        simulation.now + DIAL_DURATION,
                        Event::Dial {
                            dialer,
                            incarnation,
                            peer: peer.0,
                            deadline,
                        },
                    );
                }
            }
        }
        self.controller.flush(now, |gso_batch| {
            simulation.send_batch(Member::Node(self.server_id), gso_batch)
        });
        self.observe_drain(simulation);
        let deadline = self
            .machine
            .to_simulation_time(self.controller.next_timeout())
            .min(write_end);
        self.timer.wake_by(
            deadline.max(simulation.now + Duration::from_micros(1)),
            &mut simulation.queue,
        );
    }

    /// Whether the node has exited by itself after a SIGTERM, although it had a target. That is no fault.
    pub(crate) fn is_planned_exit(&self, simulation: &SimulationState) -> bool {
        self.shutdown_deadline.is_some() && !self.is_draining() && self.had_target(simulation)
    }

    /// Whether this node and a peer with enough capacity have had no fault for the time that a drain may take.
    fn had_target(&self, simulation: &SimulationState) -> bool {
        let now_us = simulation.now.as_micros();
        let start_us = now_us.saturating_sub(MAX_DRAIN_DURATION.as_micros() as u64);
        simulation.is_healthy(self.server_id, start_us, now_us)
            && simulation.has_healthy_peer(self.server_id, start_us)
    }

    fn handle_input(&mut self, simulation: &mut SimulationState, input: ControlInput) {
        let now = self.get_local_time(simulation);
        match input {
            // A heartbeat for an earlier process, or a duplicate, is rejected.
            ControlInput::Heartbeat(mut bytes) => {
                let _ = self.controller.handle_datagram(now, &mut bytes);
            }
            ControlInput::Status {
                worker_index,
                sample_time,
                status,
            } => {
                let totals = &mut simulation.recorder.totals;
                totals.max_held_bytes = totals.max_held_bytes.max(status.connections.held_bytes);
                self.controller
                    .handle_status(worker_index.into(), sample_time, *status);
            }
            ControlInput::AcceptLink(link) => {
                self.controller.add_link(now, &link);
                let answer = Link {
                    peer: ServerId(self.server_id),
                    hello: self.controller.create_hello(),
                    key: link.key,
                };
                let input = ControlInput::FinishDial(self.server_id, Ok(answer.into()));
                let event = Event::Control(link.peer.0, link.hello.endpoint.incarnation, input);
                simulation
                    .queue
                    .schedule(simulation.now + LINK_DELAY, event);
            }
            ControlInput::FinishDial(peer, Ok(link)) => {
                self.controller.add_link(now, &link);
                self.controller
                    .finish_dial(now, ServerId(peer), Ok(&link.hello));
            }
            ControlInput::FinishDial(peer, Err(reason)) => {
                self.controller
                    .finish_dial(now, ServerId(peer), Err(reason))
            }
            ControlInput::Drain(targets) => {
                let options = DrainOptions {
                    targets: targets.iter().copied().map(ServerId).collect(),
                    timeout_ms: DRAIN_TIMEOUT.as_millis() as u64,
                    ..DrainOptions::default()
                };
                if self.controller.start_drain(now, options).is_ok() {
                    self.record_drain_start(simulation, targets);
                }
            }
            ControlInput::Terminate => {
                self.shutdown_deadline.get_or_insert(now + DRAIN_TIMEOUT);
                self.controller.start_shutdown(now, DRAIN_TIMEOUT);
                self.record_drain_start(simulation, Vec::new());
            }
            ControlInput::DeclareDead(node) => {
                drop(self.controller.declare_dead(now, ServerId(node), true))
            }
            ControlInput::Cordon => {
                drop(self.controller.cordon(now));
                simulation
                    .recorder
                    .record_absence(simulation.now, self.server_id);
            }
            ControlInput::Undrain => {
                if self.controller.undrain(now).is_ok() {
                    self.observe_drain(simulation);
                    simulation
                        .recorder
                        .record_rejoin(simulation.now, self.server_id);
                }
            }
        }
    }

    fn record_drain_start(&mut self, simulation: &mut SimulationState, targets: Vec<u16>) {
        if self.drain_phase.is_none() {
            self.drain_phase = Some(DrainPhase::Starting);
            simulation
                .recorder
                .record_absence(simulation.now, self.server_id);
            simulation.recorder.drain_targets.push(targets);
            simulation.recorder.drains.push(Drain {
                server_id: self.server_id,
                start_us: simulation.now.as_micros(),
                end_us: u64::MAX,
                ..Drain::default()
            });
        }
    }

    /// Records a change of the drain's phase, and fires the triggers that wait for it.
    fn observe_drain(&mut self, simulation: &mut SimulationState) {
        let (node, now) = (self.server_id, simulation.now);
        let Some(phase) = self
            .controller
            .drain_phase()
            .filter(|&phase| self.drain_phase.is_some_and(|known| known != phase))
        else {
            return;
        };
        self.drain_phase = Some(phase).filter(|phase| !phase.is_finished());
        let progress = self
            .controller
            .get_drain_progress(self.get_local_time(simulation))
            .unwrap_or_default();
        simulation.log(format_args!(
            "node {node} enters {phase:?}: {} moved, {} remaining, {} lost {:?}",
            progress.moved, progress.remaining, progress.lost, progress.reasons
        ));
        let is_safe_to_stop = phase == DrainPhase::SafeToStop;
        simulation.fire_triggers(now, |trigger| match *trigger {
            Trigger::Emptied(awaited) => {
                awaited == node && (is_safe_to_stop || phase == DrainPhase::WaitingForRouters)
            }
            Trigger::SafeToStop(awaited) => awaited == node && is_safe_to_stop,
            _ => false,
        });
        if !phase.is_finished() {
            return;
        }
        if is_safe_to_stop {
            self.check_is_empty(simulation, node);
        }
        if self.shutdown_deadline.is_some() {
            simulation.schedule_action(now, Action::kill(node));
        }
        simulation.extend_activity(now);
        simulation
            .recorder
            .drain_outcomes
            .push(DrainOutcome { node, progress });
        if let Some(drain) = simulation.recorder.get_drain(node) {
            drain.end_us = now.as_micros();
            drain.is_safe_to_stop = is_safe_to_stop;
            drain.may_be_refused |= phase == DrainPhase::Cancelled;
        }
    }
}

fn start_worker(
    simulation: &mut SimulationState,
    config: WorkerConfig,
    node: &NodeShared,
    clock_offset: Duration,
) -> WorkerThread {
    let is_killed = Arc::new(AtomicBool::new(false));
    let (sender, is_muted) = (
        simulation.recorder.application_sender.clone(),
        is_killed.clone(),
    );
    let checks_histories = simulation.scenario.checks_histories;
    let fatal_offset = simulation.scenario.fatal_stream_offset;
    let history = ApplicationHistory::from_sink(move |record| {
        if let ApplicationRecord::Received { offset, length, .. } = record
            && fatal_offset.is_some_and(|it| (offset..offset + length).contains(&it))
        {
            is_muted.store(true, Ordering::Relaxed);
        }
        if checks_histories && !is_muted.load(Ordering::Relaxed) {
            sender
                .send(record)
                .expect("the recorder outlives the workers");
        }
    });
    let id = config.id;
    let link = (simulation.scenario.has_gateway)
        .then(|| WorkerLink::new(id, config.incarnation, &mut simulation.random));
    let application = match &link {
        Some(link) => create_gateway(id, link),
        None if simulation.scenario.has_rooms() => {
            NodeApplication::Rooms(Matches::new(Rooms { history }, simulation.scenario.matches))
        }
        None => NodeApplication::Probe(Probe::from(history)),
    };
    let worker = Worker::new(
        simulation.now + clock_offset,
        config,
        application,
        simulation.fork_random(),
    )
    .with_node(node);
    WorkerThread::new(
        worker,
        link,
        Timer::new(Thread::Worker(id.server_id.0, id.index)),
        id.index,
        is_killed,
    )
}

fn create_transport_config(clock_offset: Duration) -> ServerConfig {
    let mut config = CREDENTIALS.transport.clone();
    // Address validation tokens carry Unix time, which all nodes share.
    config.clock_origin = Duration::from_secs(1 << 30) - clock_offset;
    config
}

fn create_environment(
    simulation: &SimulationState,
    server_id: u16,
    reply_mode: ReplyMode,
) -> Environment {
    let id_keyring = simulation.create_id_keyring(Member::Node(server_id));
    let application = describe_application(simulation.scenario.has_rooms());
    let ipv6_address = (Ipv6Addr::new(0x2001, 0xdb8, 1, 0, 0, 0, 0, 1), 443).into();
    let addresses = [SERVICE_ADDRESS, ipv6_address];
    let mut environment = Environment::new(reply_mode, &addresses, &application, &id_keyring);
    match simulation
        .scenario
        .unfit_node
        .filter(|unfit| unfit.0 == server_id)
    {
        None => {}
        Some((_, TargetDefect::AddressFamily)) => {
            environment.service_addresses = vec![ipv6_address]
        }
        Some((_, TargetDefect::ServicePort)) => environment.service_addresses[0].set_port(444),
        Some((_, TargetDefect::ConnectionIdKey)) => environment.id_keys = vec![0],
        Some((_, TargetDefect::Protocol)) => environment.protocols.clear(),
    }
    environment
}

pub(crate) fn get_capacity(scenario: &Scenario, server_id: u16) -> u32 {
    if server_id == 1 {
        scenario.source_capacity.unwrap_or(SOURCE_CAPACITY)
    } else {
        scenario.peer_capacity
    }
}

fn create_drain_policy(scenario: &Scenario) -> DrainPolicy {
    DrainPolicy {
        min_serving_nodes: 1,
        balancer_timeout: Duration::from_secs(120),
        balancer_quiet_period: scenario.routing_lag + QUIET_PERIOD_MARGIN,
        min_duration: Duration::ZERO,
    }
}
