//! The phases of a simulation, and its event loop.

use std::collections::BTreeMap;
use std::time::Duration;

use quic_handoff_controller::Link;
use quic_handoff_history::Direction;
use quic_handoff_routing::{Channel, Incarnation};
use quic_handoff_types::{Instant, ServerId};
use rand::RngExt;

use crate::clients::Clients;
use crate::events::{Datagram, Event, Thread};
use crate::gateway::BackendMachine;
use crate::network::{Socket, draw_delays, resolve_address};
use crate::node::{ControlInput, NodeProcess, WorkerInput};
use crate::replication::check_survival;
use crate::router::{Origin, RouterProcess};
use crate::simulation_state::SimulationState;
use crate::traffic::TrafficMeter;
use crate::{Action, Ingress, Member, Outcome, Scenario, Trigger};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// No phase of a correct run comes near this duration.
const PHASE_TIMEOUT: Duration = Duration::from_secs(60);
/// The initial clients connect at 10,000 a second.
const CONNECT_INTERVAL: Duration = Duration::from_micros(100);
/// Clients carry on for this long after the last action, so that its effects show.
const OBSERVATION_PERIOD: Duration = Duration::from_millis(600);
const DIAL_RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// Runs `scenario`, and checks it.
pub fn run_scenario(scenario: &Scenario) -> Outcome {
    let mut simulation = Simulation {
        simulation: SimulationState::new(scenario),
        nodes: BTreeMap::new(),
        routers: (0..scenario.router_count).map(|_| None).collect(),
        clients: Clients::new(scenario),
        balancer_targets: Vec::new(),
        fail_open_end: Instant::default(),
        backend: None,
    };
    simulation.start_site();
    simulation.connect_clients();
    simulation.run_actions();
    simulation.finish()
}

pub(crate) struct Simulation<'a> {
    pub simulation: SimulationState<'a>,
    /// The running nodes, by server ID.
    pub nodes: BTreeMap<u16, NodeProcess>,
    /// `None` for a router that is not running.
    pub routers: Vec<Option<RouterProcess>>,
    pub clients: Clients,
    /// The nodes that an external balancer sends to.
    pub balancer_targets: Vec<u16>,
    /// Until when those can be nodes that failed their health checks.
    pub fail_open_end: Instant,
    backend: Option<BackendMachine>,
}

impl Simulation<'_> {
    fn start_site(&mut self) {
        let scenario = self.simulation.scenario;
        self.backend = scenario
            .has_gateway
            .then(|| BackendMachine::start(&mut self.simulation));
        for member in scenario.list_members() {
            self.start_member(member);
            let delay = Duration::from_micros(self.simulation.random.random_range(0..10_000));
            self.run_for(delay);
        }
        let node_count = usize::from(scenario.node_count);
        self.run_until("the site has formed", |simulation| {
            simulation
                .routers
                .iter()
                .flatten()
                .all(|router| router.count_nodes() == node_count)
                && simulation.nodes.values().all(|node| {
                    node.controller.is_accepting()
                        && node.controller.membership().table().nodes().len() == node_count
                })
        });
        if scenario.ingress == Ingress::Ecmp {
            self.check_health();
        }
    }

    fn connect_clients(&mut self) {
        let scenario = self.simulation.scenario;
        let cordoned_nodes = (2..=scenario.node_count).filter(|_| scenario.is_concentrated);
        cordoned_nodes
            .clone()
            .for_each(|node| self.send_request(node, ControlInput::Cordon));
        self.run_for(POLL_INTERVAL);
        for profile in scenario
            .workload
            .plan_clients(scenario.client_count, scenario.seed)
        {
            self.clients.connect(&mut self.simulation, profile);
            self.run_for(CONNECT_INTERVAL);
        }
        self.run_until("all clients have connected", |simulation| {
            simulation
                .clients
                .are_all(|client| client.is_ready() || client.is_done())
        });
        cordoned_nodes.for_each(|node| self.send_request(node, ControlInput::Undrain));
        self.run_for(POLL_INTERVAL);
        if scenario.has_replication {
            self.run_until("every worker has a standby", Self::is_protected);
        }
    }

    fn run_actions(&mut self) {
        let simulation = &mut self.simulation;
        simulation.traffic = TrafficMeter::new(simulation.now);
        simulation.extend_activity(simulation.now + simulation.scenario.min_duration);
        for (trigger, action) in simulation.scenario.actions.iter().cloned() {
            match trigger {
                Trigger::Time(delay) => simulation.schedule_action(simulation.now + delay, action),
                _ => simulation.waiting_actions.push((trigger, action)),
            }
        }
        self.run_until("all actions have ended", |simulation| {
            simulation.simulation.now
                >= simulation.simulation.activity_end_time + OBSERVATION_PERIOD
                && !simulation.nodes.values().any(NodeProcess::is_draining)
        });
    }

    fn finish(mut self) -> Outcome {
        let unfired_count = std::mem::take(&mut self.simulation.waiting_actions).len();
        let now = self.simulation.now;
        self.simulation.log(format_args!("clients finish"));
        self.simulation.capacity = Default::default();
        for index in 0..self.clients.count() {
            self.clients
                .update_client(&mut self.simulation, index, |client| client.finish(now));
        }
        self.run_until("all clients have closed", |simulation| {
            simulation.clients.are_all(|client| client.is_done())
        });
        self.run_until("all handoffs have ended", |simulation| {
            simulation.nodes.values().all(NodeProcess::is_idle)
        });
        self.run_until("the connector has no session", |simulation| {
            !simulation
                .backend
                .as_ref()
                .is_some_and(BackendMachine::has_sessions)
        });
        for node in self.nodes.values() {
            node.record_exit(&mut self.simulation);
        }
        self.check_room_lifetimes();
        self.simulation.classify_drains();
        let (scenario, mut recorder) = (self.simulation.scenario, self.simulation.recorder);
        let report = (self.clients)
            .read_history(|key_log, records| recorder.check_histories(scenario, key_log, records));
        let clients = self.clients.list_summaries();
        (recorder.invariant_violations).extend(check_survival(scenario, &clients));
        Outcome {
            log: recorder.format_log(scenario.logs_packets),
            report,
            clients,
            digest: recorder.compute_digest(),
            invariant_violations: recorder.invariant_violations,
            drains: recorder.drain_outcomes,
            totals: recorder.totals,
            traffic: self.simulation.traffic.traffic,
            fired_actions: self.simulation.fired_actions,
            unfired_count,
        }
    }

    fn run_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) {
        let deadline = self.simulation.now + PHASE_TIMEOUT;
        while !condition(self) {
            if self.simulation.now >= deadline {
                let description =
                    format_args!("it is not true after {PHASE_TIMEOUT:?} that {description}");
                return self
                    .simulation
                    .recorder
                    .record_violation(deadline, description);
            }
            self.run_for(POLL_INTERVAL);
        }
    }

    fn run_for(&mut self, duration: Duration) {
        let deadline = self.simulation.now + duration;
        while let Some((time, event)) = self.simulation.queue.pop_until(deadline) {
            self.simulation.now = time;
            self.handle_event(event);
        }
        self.simulation.now = deadline;
    }

    fn handle_event(&mut self, event: Event) {
        let simulation = &mut self.simulation;
        match event {
            Event::Wake(thread) => self.wake_thread(thread),
            Event::Depart(datagram) => self.transmit_datagram(datagram),
            Event::ResolveNeighbor(index, datagram) => {
                if let Member::Node(server_id) = datagram.sender
                    && let Some(node) = self.nodes.get(&server_id)
                    && !node.workers[usize::from(index)]
                        .is_past_deadline(node.get_local_time(simulation))
                {
                    self.transmit_datagram(datagram);
                }
            }
            Event::ReachInterface(member, datagram) => {
                match simulation.capacity.cross_interface(simulation.now, member) {
                    Some(time) if time == simulation.now => self.deliver_datagram(datagram),
                    Some(time) => simulation.queue.schedule(time, Event::Arrive(datagram)),
                    None => simulation.traffic.record_overflow(simulation.now),
                }
            }
            Event::Arrive(datagram) => self.deliver_datagram(datagram),
            Event::Enter(client_address, bytes) => self.balance_datagram(client_address, bytes),
            Event::Control(server_id, incarnation, input) => {
                if let Some(node) = self
                    .nodes
                    .get_mut(&server_id)
                    .filter(|node| node.incarnation == incarnation)
                {
                    node.send_to_control(simulation, input);
                }
            }
            Event::Dial {
                dialer,
                incarnation,
                peer,
                deadline,
            } => self.attempt_dial(dialer, incarnation, peer, deadline),
            Event::Perform(action) => self.perform_action(action),
            Event::Restart(member) => {
                simulation.log(format_args!("{member:?} restarts"));
                self.start_member(member);
            }
            Event::Rebind(index) => self
                .clients
                .update_client(simulation, index, |client| client.rebind()),
            Event::ReachConnector(link, message) => {
                if let Some(backend) = &mut self.backend {
                    backend.handle_message(simulation, link, message);
                }
            }
            Event::ReachGateway(link, message) => {
                if let Some(node) = self.nodes.get_mut(&link.worker.server_id.0) {
                    node.workers[usize::from(link.worker.index)]
                        .push_link_message(simulation, link.id, message);
                }
            }
            Event::CheckLinks => {
                if let Some(backend) = &mut self.backend {
                    backend.check_links(simulation, |link| {
                        let node = self.nodes.get(&link.worker.server_id.0);
                        node.is_some_and(|node| node.incarnation == link.incarnation)
                    });
                }
            }
            Event::CheckHealth => self.check_health(),
            Event::SetBalancerTargets(targets) => self.balancer_targets = targets,
        }
    }

    fn start_member(&mut self, member: Member) {
        let simulation = &mut self.simulation;
        match member {
            Member::Node(server_id) => {
                simulation.recorder.record_rejoin(simulation.now, server_id);
                (simulation.recorder.start_times).push((server_id, simulation.now));
                self.nodes
                    .insert(server_id, NodeProcess::start(simulation, server_id));
            }
            Member::Router(index) => {
                self.routers[usize::from(index)] = Some(RouterProcess::start(simulation, index))
            }
        }
    }

    fn wake_thread(&mut self, thread: Thread) {
        let simulation = &mut self.simulation;
        match thread {
            Thread::Client(index) => self.clients.wake(simulation, index),
            Thread::Router(index) => {
                if let Some(router) = &mut self.routers[usize::from(index)] {
                    router.wake(simulation);
                }
            }
            Thread::Control(server_id) => {
                if let Some(node) = self.nodes.get_mut(&server_id) {
                    node.wake_control(simulation);
                }
                self.observe_evictions(server_id);
            }
            Thread::Worker(server_id, index) => {
                if self
                    .nodes
                    .get_mut(&server_id)
                    .is_some_and(|node| node.wake_worker(simulation, index))
                {
                    self.check_single_owner();
                }
                if self.simulation.scenario.has_rooms() {
                    self.check_groups();
                }
                if self.simulation.scenario.fatal_stream_offset.is_some()
                    && (self.nodes.get(&server_id))
                        .is_some_and(|node| node.workers[usize::from(index)].is_killed())
                {
                    self.perform_action(Action::kill(server_id));
                }
            }
        }
    }

    fn transmit_datagram(
        &mut self,
        Datagram {
            sender,
            destination,
            mut bytes,
        }: Datagram,
    ) {
        let simulation = &mut self.simulation;
        let now = simulation.now;
        let mut receiver = None;
        let mut arrival_times: Vec<Instant> = match resolve_address(destination) {
            Socket::Client { index, .. } => {
                simulation.traffic.record_packet_to_client(now, sender);
                if (simulation.nat_routers.get(&destination)).is_some_and(|it| *it != sender) {
                    return;
                }
                if let Member::Node(server_id) = sender {
                    simulation.recorder.record_packet(
                        now,
                        server_id,
                        Direction::ToClient,
                        destination,
                        &bytes,
                    );
                    if simulation.muted_nodes.contains(&server_id)
                        && index < simulation.scenario.client_count
                        && index < simulation.scenario.max_unreached_count
                        && bytes.len() >= simulation.scenario.min_dropped_length
                        && (simulation.scenario.reply_drop_rate)
                            .is_none_or(|rate| simulation.random.random_bool(rate))
                    {
                        return;
                    }
                }
                draw_delays(&simulation.scenario.client_link, &mut simulation.random)
                    .map(|delay| now + delay)
                    .collect()
            }
            Socket::Member {
                member,
                channel,
                worker_index,
            } => {
                receiver = Some(member);
                (simulation.traffic).record_site_datagram(
                    now,
                    (sender, member),
                    channel,
                    bytes.len(),
                );
                let is_blocked = |&(from, to, first_worker): &(Member, Member, u8)| {
                    (from, to) == (sender, member) && worker_index >= first_worker
                };
                if channel == Channel::Tunnel && simulation.blocked_tunnels.iter().any(is_blocked) {
                    return;
                }
                let recorded_path = match (sender, member) {
                    (Member::Node(server_id), _) => Some((server_id, Direction::ToClient)),
                    // The checker needs these packets to know which connections the cut affects.
                    (Member::Router(_), Member::Node(server_id))
                        if simulation.network.is_cut(now, (sender, member)) =>
                    {
                        Some((server_id, Direction::FromClient))
                    }
                    _ => None,
                };
                if let (Some((server_id, direction)), Channel::Tunnel) = (recorded_path, channel) {
                    (simulation.recorder)
                        .record_tunnel_datagram(now, server_id, direction, &mut bytes);
                }
                let Some(time) = (simulation.capacity.cross_interface(now, sender))
                    .filter(|_| simulation.capacity.pass_policer(now))
                else {
                    return simulation.traffic.record_overflow(now);
                };
                simulation
                    .network
                    .draw_arrival_times(time, (sender, member), bytes.len(), &mut simulation.random)
                    .map(|time| time + simulation.scenario.get_zone_delay(sender, member))
                    .collect()
            }
        };
        while let Some(time) = arrival_times.pop() {
            let bytes = if arrival_times.is_empty() {
                std::mem::take(&mut bytes)
            } else {
                bytes.clone()
            };
            let datagram = Datagram {
                sender,
                destination,
                bytes,
            };
            let event = match receiver {
                Some(member) => Event::ReachInterface(member, datagram),
                None => Event::Arrive(datagram),
            };
            simulation.queue.schedule(time, event);
        }
    }

    fn deliver_datagram(
        &mut self,
        Datagram {
            sender,
            destination,
            mut bytes,
        }: Datagram,
    ) {
        let simulation = &mut self.simulation;
        match resolve_address(destination) {
            Socket::Client { index, path } => self
                .clients
                .receive_datagram(simulation, index, path, &bytes),
            Socket::Member {
                member: Member::Router(index),
                channel,
                ..
            } => {
                if let Some(router) = &mut self.routers[usize::from(index)] {
                    router.receive_datagram(simulation, Origin::Site(channel), bytes);
                }
            }
            Socket::Member {
                member: Member::Node(server_id),
                channel,
                worker_index,
            } => {
                if let (Member::Router(_), Channel::Tunnel) = (sender, channel) {
                    simulation.recorder.record_tunnel_datagram(
                        simulation.now,
                        server_id,
                        Direction::FromClient,
                        &mut bytes,
                    );
                }
                match (self.nodes.get_mut(&server_id), channel) {
                    (Some(node), Channel::Control) => {
                        node.send_to_control(simulation, ControlInput::Heartbeat(bytes))
                    }
                    (Some(node), _) => node.send_to_worker(
                        simulation,
                        worker_index,
                        WorkerInput::Site(channel, bytes),
                    ),
                    (None, _) => {}
                }
            }
        }
    }

    /// Stands in for the TCP and TLS handshakes of a peer link, which need both directions of the
    /// link and a running peer.
    fn attempt_dial(
        &mut self,
        dialer: u16,
        incarnation: Incarnation,
        peer: u16,
        deadline: Instant,
    ) {
        let simulation = &mut self.simulation;
        let now = simulation.now;
        let Some(node) = self
            .nodes
            .get(&dialer)
            .filter(|node| node.incarnation == incarnation)
        else {
            return;
        };
        let hello = node.controller.create_hello();
        let links = [(dialer, peer), (peer, dialer)]
            .map(|(from, to)| (Member::Node(from), Member::Node(to)));
        let is_cut = links
            .into_iter()
            .any(|link| simulation.network.is_cut(now, link));
        let reason = match self.nodes.get_mut(&peer) {
            Some(listener) if !is_cut && listener.machine.resume_time <= now => {
                let link = Link {
                    peer: ServerId(dialer),
                    hello,
                    key: simulation.random.random::<[u8; 32]>().into(),
                };
                return listener.send_to_control(simulation, ControlInput::AcceptLink(link.into()));
            }
            None if !is_cut => "connection refused",
            _ if now >= deadline => "timed out",
            _ => {
                return simulation.queue.schedule(
                    now + DIAL_RETRY_INTERVAL,
                    Event::Dial {
                        dialer,
                        incarnation,
                        peer,
                        deadline,
                    },
                );
            }
        };
        self.send_request(dialer, ControlInput::FinishDial(peer, Err(reason.into())));
    }
}
