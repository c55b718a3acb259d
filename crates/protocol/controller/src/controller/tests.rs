//! Controllers on a perfect network with virtual time. Each has one stub worker, which moves
//! all its connections at once unless it is told to refuse.

mod duplicates;
mod group_order;
mod groups;
mod last_node;
mod link_keys;
mod load;
mod pauses;
mod shutdown;

use std::net::SocketAddr;

use quic_handoff_admin_messages::TimeoutAction;
use quic_handoff_application::Descriptor;
use quic_handoff_handoff::{DrainStatus, Refusal};
use quic_handoff_membership::{MemberInfo, MembershipConfig};
use quic_handoff_routing::{Endpoint, Incarnation, Role, SiteKey};
use quic_handoff_worker_messages::{
    ConnectionCommand, ConnectionStatus, DrainCommand, SiteCommand, TransferStatus,
};
use rand::SeedableRng;

use super::*;
use crate::Capabilities;

const ROUTING_LAG: Duration = Duration::from_millis(500);
const CAPACITY: u32 = 1000;

struct Site {
    now: Instant,
    nodes: Vec<TestNode>,
    router: Membership,
    /// Whether the router's datagrams are dropped.
    is_router_silent: bool,
    dial_count: usize,
    /// Whether a dial also gives both ends a link.
    exchanges_keys: bool,
}

struct TestNode {
    controller: Controller,
    status: Status,
    refuses_handoffs: bool,
    /// Whether its drains make no progress.
    is_stalled: bool,
    /// Whether it neither runs nor receives.
    is_paused: bool,
    /// Its application takes the input of one closed connection until this time.
    input_end_time: Option<Instant>,
    commands: Vec<Command>,
    dependency_errors: Vec<String>,
}

impl TestNode {
    fn receive_from_balancer(&mut self, now: Instant) {
        let ingress = &mut self.status.ingress;
        (ingress.has_service_traffic, ingress.last_service_packet) = (true, Some(now));
    }
}

fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([10, 0, 0, 1], 4000 + 16 * index as u16))
}

impl Site {
    /// Nodes with these connection counts, and one router.
    fn start(connection_counts: &[usize], adjust: impl Fn(usize, &mut ControllerConfig)) -> Self {
        let mut site = Self::create(connection_counts, adjust);
        site.run_for(Duration::from_secs(2));
        site
    }

    /// Like [`Self::start`], before any time has passed.
    fn create(connection_counts: &[usize], adjust: impl Fn(usize, &mut ControllerConfig)) -> Self {
        let (now, mut random) = (Instant::from_micros(1), Random::seed_from_u64(1));
        let keyring = Arc::new(SiteKeyring::new(SiteKey::new(0, &[7; 32]), Vec::new()).unwrap());
        let create_config = |index: usize, role, routing_lag| {
            let endpoint = Endpoint {
                site_address: get_address(index),
                incarnation: Incarnation(index as u64 + 1),
                worker_count: 1,
            };
            MembershipConfig {
                local: MemberInfo {
                    capacity: CAPACITY,
                    ..MemberInfo::new(role, endpoint)
                },
                seeds: vec![get_address(0)],
                keyring: keyring.clone(),
                site_mtu: 1500,
                routing_lag,
            }
        };
        let router = Membership::new(
            create_config(connection_counts.len(), Role::Router, ROUTING_LAG),
            now,
            &mut random,
        );
        let nodes = connection_counts
            .iter()
            .enumerate()
            .map(|(index, &connection_count)| {
                let mut config = ControllerConfig {
                    membership: create_config(
                        index,
                        Role::Node(ServerId(index as u16 + 1)),
                        Duration::ZERO,
                    ),
                    capabilities: Capabilities::new(&Descriptor::new("probe", b"probe/1")),
                    reply_mode: ReplyMode::Relay,
                    balancing_mode: Default::default(),
                    policy: DrainPolicy {
                        min_serving_nodes: 1,
                        balancer_quiet_period: Duration::from_secs(1),
                        balancer_timeout: Duration::from_secs(20),
                        min_duration: Duration::ZERO,
                    },
                };
                adjust(index, &mut config);
                TestNode {
                    controller: Controller::new(config, now, &mut random),
                    status: Status {
                        connections: ConnectionStatus {
                            established_count: connection_count,
                            ..Default::default()
                        },
                        transfers: TransferStatus {
                            is_idle: true,
                            ..Default::default()
                        },
                        ..Status::default()
                    },
                    refuses_handoffs: false,
                    is_stalled: false,
                    is_paused: false,
                    input_end_time: None,
                    commands: Vec::new(),
                    dependency_errors: Vec::new(),
                }
            });
        Self {
            now,
            nodes: nodes.collect(),
            router,
            is_router_silent: false,
            dial_count: 0,
            exchanges_keys: false,
        }
    }

    fn start_drain(&mut self, index: usize, options: DrainOptions) {
        self.nodes[index]
            .controller
            .start_drain(self.now, options)
            .unwrap();
    }

    fn wait_for_drain(&mut self, index: usize) -> DrainProgress {
        while self.nodes[index].controller.is_drain_active() {
            self.run_step();
        }
        self.nodes[index]
            .controller
            .get_drain_progress(self.now)
            .unwrap()
    }

    fn run_drain(&mut self, options: DrainOptions) -> DrainProgress {
        self.start_drain(0, options);
        self.wait_for_drain(0)
    }

    fn get_state(&self, index: usize) -> NodeState {
        self.nodes[index].controller.get_state()
    }

    fn run_for(&mut self, duration: Duration) {
        (0..duration.as_millis()).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.now += Duration::from_millis(1);
        let now = self.now;
        let mut datagrams = Vec::new();
        let mut collect = |gso_batch: GsoBatch<'_>| {
            datagrams.extend(
                gso_batch
                    .datagrams()
                    .map(|bytes| (gso_batch.address, bytes.to_vec())),
            )
        };
        for index in 0..self.nodes.len() {
            if self.nodes[index].is_paused {
                continue;
            }
            self.nodes[index].controller.handle_timeout(now);
            while let Some(action) = self.nodes[index].controller.poll_action() {
                self.perform_action(index, action);
            }
            self.nodes[index].controller.flush(now, &mut collect);
        }
        self.router.handle_timeout(now);
        self.router.poll_table(now);
        if !self.is_router_silent {
            self.router.flush(now, &mut collect);
        }
        for (address, mut bytes) in datagrams {
            match (0..self.nodes.len()).find(|&index| get_address(index) == address) {
                Some(index) if self.nodes[index].is_paused => continue,
                Some(index) => self.nodes[index]
                    .controller
                    .handle_datagram(now, &mut bytes),
                None => self.router.handle_datagram(now, &mut bytes),
            }
            .unwrap();
        }
    }

    fn add_link(&mut self, index: usize, peer_index: usize) {
        let link = Link {
            peer: ServerId(peer_index as u16 + 1),
            hello: self.nodes[peer_index].controller.create_hello(),
            key: Zeroizing::new([1; 32]),
        };
        self.nodes[index].controller.add_link(self.now, &link);
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        let node = &mut self.nodes[index];
        match action {
            Action::RequestStatus { .. } => {
                if let Some(end_time) = node.input_end_time {
                    node.status.connections.established_count = usize::from(self.now < end_time);
                    node.status.connections.last_input_progress = Some(self.now.min(end_time));
                }
                node.controller
                    .handle_status(0, self.now, node.status.clone())
            }
            Action::SendCommand { command, .. } => node.apply_command(command),
            Action::Dial { peer, .. } => {
                self.dial_count += 1;
                let peer_index = (self.nodes.iter())
                    .position(|it| it.controller.site.membership.local().role == Role::Node(peer))
                    .unwrap();
                let hello = Hello {
                    dependency_errors: self.nodes[peer_index].dependency_errors.clone(),
                    ..self.nodes[peer_index].controller.create_hello()
                };
                if self.exchanges_keys {
                    self.add_link(peer_index, index);
                    self.add_link(index, peer_index);
                }
                self.nodes[index]
                    .controller
                    .finish_dial(self.now, peer, Ok(&hello));
            }
        }
    }
}

impl TestNode {
    fn apply_command(&mut self, command: Command) {
        self.commands.push(command.clone());
        let status = &mut self.status;
        status.command_count += u64::from(command.is_counted());
        match command {
            Command::Drain(DrainCommand::Start { targets, limit }) if !self.is_stalled => {
                let count = status
                    .connections
                    .established_count
                    .min(limit.unwrap_or(usize::MAX));
                status.drain = DrainStatus {
                    is_finished: true,
                    ..DrainStatus::default()
                };
                if self.refuses_handoffs || targets.is_empty() {
                    status
                        .drain
                        .refused_counts
                        .insert(Refusal::ApplicationRefused, count as u64);
                } else {
                    status.connections.established_count -= count;
                    status.statistics.moved_count += count as u64;
                }
            }
            Command::Site(SiteCommand::SetProbeStreams(streams)) => {
                status.probes = streams.iter().map(|it| (it.id, Vec::new())).collect()
            }
            Command::Connection(ConnectionCommand::CloseAll) => {
                status.connections.drain_close_count +=
                    std::mem::take(&mut status.connections.established_count) as u64
            }
            _ => {}
        }
    }
}

fn create_timeout_options(on_timeout: TimeoutAction) -> DrainOptions {
    DrainOptions {
        timeout_ms: 1000,
        on_timeout,
        ..DrainOptions::default()
    }
}

#[test]
fn node_is_safe_to_stop_only_after_the_routing_lag() {
    let mut site = Site::start(&[100, 0, 0], |_, _| {});
    site.start_drain(0, DrainOptions::default());
    site.run_for(ROUTING_LAG);
    assert_eq!(site.get_state(0), NodeState::Draining);
    let progress = site.wait_for_drain(0);
    assert_eq!(
        (progress.phase, progress.moved, progress.remaining),
        (DrainPhase::SafeToStop, 100, 0)
    );
    assert!(progress.safe_to_stop_ms.unwrap() < 600.0);
    assert_eq!(
        site.router.table().get_node(ServerId(1)).unwrap().state,
        MemberState::Drained
    );
    assert_eq!(site.run_drain(DrainOptions::default()), progress);
}

#[test]
fn pending_lookup_delays_the_stop_but_not_the_routing_change() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.nodes[0].status.transfers.is_idle = false;
    site.start_drain(0, DrainOptions::default());
    site.run_for(2 * ROUTING_LAG);
    let routed_state = site.router.table().get_node(ServerId(1)).unwrap().state;
    assert_eq!(routed_state, MemberState::Drained);
    assert!(site.nodes[0].controller.is_drain_active());
    site.nodes[0].status.transfers.is_idle = true;
    assert_eq!(site.wait_for_drain(0).phase, DrainPhase::SafeToStop);
}

#[test]
fn undrain_is_applied_only_after_the_routing_lag() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.run_drain(DrainOptions::default());
    site.nodes[0].controller.undrain(site.now).unwrap();
    site.run_for(ROUTING_LAG);
    assert!(!site.nodes[0].controller.is_state_applied());
    site.run_for(Duration::from_millis(20));
    assert!(site.nodes[0].controller.is_state_applied() && site.nodes[0].controller.is_accepting());
}

#[test]
fn simultaneous_drains_leave_exactly_the_minimum() {
    for minimum in 1..=3 {
        let mut site = Site::start(&[10; 4], |_, config| {
            config.policy.min_serving_nodes = minimum
        });
        (0..4).for_each(|index| site.start_drain(index, DrainOptions::default()));
        let phases: Vec<_> = (0..4)
            .map(|index| site.wait_for_drain(index).phase)
            .collect();
        let serving_count = (0..4)
            .filter(|&index| site.get_state(index) == NodeState::Serving)
            .count();
        assert_eq!(serving_count, minimum, "{phases:?}");
        assert_eq!(
            phases.iter().filter(|phase| phase.is_success()).count(),
            4 - minimum
        );
    }
}

#[test]
fn drain_is_refused_when_peers_are_full_or_incompatible() {
    let mut site = Site::start(&[100, 950, 0], |index, config| {
        if index == 2 {
            config.capabilities.readable_state_versions = 2..=3;
        }
    });
    let progress = site.run_drain(DrainOptions::default());
    assert_eq!(
        (progress.phase, progress.remaining),
        (DrainPhase::Refused, 100)
    );
    assert_eq!(
        progress.reasons,
        [
            "the targets have room for 50 connections, but 100 must move",
            "node 3 is not a target: its application reads state versions 2..=3, not 1",
        ]
    );
    assert_eq!(site.get_state(0), NodeState::Serving);
}

#[test]
fn limited_drain_leaves_the_node_serving() {
    let mut site = Site::start(&[100, 0, 0], |_, _| {});
    let progress = site.run_drain(DrainOptions {
        limit: Some(7),
        targets: vec![ServerId(3)],
        ..DrainOptions::default()
    });
    assert_eq!(
        (progress.phase, progress.moved, progress.remaining),
        (DrainPhase::LimitReached, 7, 93)
    );
    assert_eq!(
        (progress.targets, site.get_state(0)),
        (vec![ServerId(3)], NodeState::Serving)
    );
}

#[test]
fn timeout_keeps_or_closes_refused_connections() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.nodes[0].refuses_handoffs = true;
    let progress = site.run_drain(create_timeout_options(TimeoutAction::Keep));
    assert_eq!(
        (progress.phase, progress.remaining, site.get_state(0)),
        (DrainPhase::TimedOut, 100, NodeState::Cordoned)
    );
    assert!(progress.refusals["application_refused"] >= 100);
    let progress = site.run_drain(create_timeout_options(TimeoutAction::Close));
    assert_eq!(
        (progress.phase, progress.closed, progress.remaining),
        (DrainPhase::SafeToStop, 100, 0)
    );
}

#[test]
fn drain_that_closes_waits_while_the_application_takes_input() {
    let mut site = Site::start(&[1, 0], |_, _| {});
    let end_time = site.now + Duration::from_secs(20);
    site.nodes[0].is_stalled = true;
    site.nodes[0].input_end_time = Some(end_time);
    let progress = site.run_drain(create_timeout_options(TimeoutAction::Close));
    assert_eq!(progress.phase, DrainPhase::SafeToStop);
    assert!(site.now >= end_time);
}

#[test]
fn later_round_moves_connections_that_were_refused() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.nodes[0].refuses_handoffs = true;
    site.start_drain(0, DrainOptions::default());
    site.run_for(Duration::from_millis(100));
    site.nodes[0].refuses_handoffs = false;
    let progress = site.wait_for_drain(0);
    assert_eq!(
        (
            progress.phase,
            progress.moved,
            progress.refusals["application_refused"]
        ),
        (DrainPhase::SafeToStop, 100, 100)
    );
}

#[test]
fn refusal_ends_the_preference_for_a_target() {
    let mut site = Site::start(&[100, 0, 0], |_, _| {});
    site.nodes[0].refuses_handoffs = true;
    let progress = site.run_drain(DrainOptions {
        preferred_targets: vec![ServerId(2)],
        ..create_timeout_options(TimeoutAction::Keep)
    });
    assert_eq!(progress.targets, [ServerId(2), ServerId(3)]);
}

#[test]
fn shutdown_of_the_only_node_closes_its_connections_at_once() {
    let mut site = Site::start(&[100], |_, _| {});
    (site.nodes[0].controller).start_shutdown(site.now, Duration::from_secs(5));
    let progress = site.wait_for_drain(0);
    assert_eq!(
        (progress.phase, progress.closed),
        (DrainPhase::SafeToStop, 100)
    );
    assert!(progress.elapsed_ms < 1000.0);
}

#[test]
fn shutdown_of_the_last_node_closes_its_connections_at_the_deadline() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.nodes[1].controller.cordon(site.now).unwrap();
    site.nodes[0]
        .controller
        .start_shutdown(site.now, Duration::from_secs(5));
    assert!(site.nodes[0].controller.undrain(site.now).is_err());
    let progress = site.wait_for_drain(0);
    assert_eq!(
        (progress.phase, progress.closed),
        (DrainPhase::SafeToStop, 100)
    );
    assert!((5000.0..7000.0).contains(&progress.elapsed_ms));
}

#[test]
fn simultaneous_shutdowns_leave_enough_serving_nodes_for_every_connection() {
    for (connection_count, expected_serving_count) in [(200, 1), (400, 2), (700, 3)] {
        let mut site = Site::start(&[connection_count; 4], |_, _| {});
        for node in &mut site.nodes {
            node.refuses_handoffs = true;
            node.controller
                .start_shutdown(site.now, Duration::from_secs(3));
        }
        site.run_for(Duration::from_secs(1));
        let states: Vec<_> = (0..4).map(|index| site.get_state(index)).collect();
        let mut expected = vec![NodeState::Draining; 4 - expected_serving_count];
        expected.resize(4, NodeState::Serving);
        assert_eq!(states, expected);
        for index in 0..4 {
            assert_eq!(site.wait_for_drain(index).phase, DrainPhase::SafeToStop);
        }
    }
}

#[test]
fn clock_jump_does_not_count_towards_the_balancer_quiet_period() {
    let mut site = Site::start(&[100, 0], |_, config| config.reply_mode = ReplyMode::Direct);
    site.start_drain(0, DrainOptions::default());
    site.nodes[0].receive_from_balancer(site.now);
    site.run_for(Duration::from_millis(600));
    site.now += Duration::from_secs(5);
    let safe_to_stop_ms = site.wait_for_drain(0).safe_to_stop_ms.unwrap();
    assert!(
        (5980.0..6020.0).contains(&safe_to_stop_ms),
        "{safe_to_stop_ms}"
    );
}

#[test]
fn clock_jump_does_not_end_the_tunnel_quiet_period() {
    let mut site = Site::start(&[100, 0], |_, _| {});
    site.start_drain(0, DrainOptions::default());
    for _ in 0..1000 {
        site.nodes[0].status.ingress.last_tunnel_packet = Some(site.now);
        site.run_step();
    }
    site.now += Duration::from_secs(5);
    site.run_for(Duration::from_millis(10));
    assert_eq!(site.get_state(0), NodeState::Draining);
    assert_eq!(site.wait_for_drain(0).phase, DrainPhase::SafeToStop);
}

#[test]
fn direct_node_waits_until_balancer_traffic_stops() {
    let mut site = Site::start(&[100, 0], |_, config| config.reply_mode = ReplyMode::Direct);
    site.start_drain(0, DrainOptions::default());
    for _ in 0..6 {
        site.nodes[0].receive_from_balancer(site.now);
        site.run_for(Duration::from_millis(500));
    }
    let safe_to_stop_ms = site.wait_for_drain(0).safe_to_stop_ms.unwrap();
    assert!(
        (3500.0..3520.0).contains(&safe_to_stop_ms),
        "{safe_to_stop_ms}"
    );
}

#[test]
fn nodes_with_groups_dial_once_more_after_their_dials_may_have_crossed() {
    let mut site = Site::start(&[0, 0], |_, config| config.capabilities.uses_groups = true);
    let link = super::Link {
        peer: ServerId(2),
        hello: site.nodes[1].controller.create_hello(),
        key: [1; 32].into(),
    };
    let mut count_dials = |key_count| {
        let controller = &mut site.nodes[0].controller;
        (0..key_count).for_each(|_| controller.add_link(site.now, &link));
        site.dial_count = 0;
        site.run_for(Duration::from_secs(11));
        site.dial_count
    };
    assert_eq!([1, 2, 1].map(&mut count_dials), [0, 1, 0]);
}

#[test]
fn drain_adds_targets_when_its_preferred_one_is_too_slow() {
    let mut site = Site::start(&[500, 0, 0], |_, _| {});
    site.nodes[0].is_stalled = true;
    let options = DrainOptions {
        preferred_targets: vec![ServerId(2)],
        ..DrainOptions::default()
    };
    site.start_drain(0, options);
    for (remaining_count, expected_target_count) in [(300, 1), (290, 1), (280, 2)] {
        let status = &mut site.nodes[0].status;
        status.connections.established_count = remaining_count;
        status.statistics.moved_count = 500 - remaining_count as u64;
        site.run_for(Duration::from_millis(1200));
        let progress = site.nodes[0].controller.get_drain_progress(site.now);
        assert_eq!(progress.unwrap().targets.len(), expected_target_count);
    }
}

#[test]
fn survivor_query_waits_for_no_command_after_its_own() {
    let mut workers = Workers::new(1);
    workers.broadcast(SiteCommand::SetQuerySubjects(Vec::new()));
    workers.broadcast(SiteCommand::SetMembers(Arc::default()));
    assert!(!workers.have_query_subjects());
    let status = Status {
        command_count: 1,
        ..Status::default()
    };
    workers.record_status(0, Instant::default(), status);
    assert!(workers.have_query_subjects());
}

#[test]
fn group_without_members_is_tried_again_in_a_later_round() {
    let mut site = Site::start(&[0, 0], |_, _| {});
    site.nodes[0].status.groups.count = 1;
    site.start_drain(0, DrainOptions::default());
    site.run_for(Duration::from_secs(1));
    let commands = site.nodes[0].commands.iter();
    let is_start = |it: &&Command| matches!(it, Command::Drain(DrainCommand::Start { targets, .. }) if !targets.is_empty());
    assert!(commands.filter(is_start).count() > 1);
}
