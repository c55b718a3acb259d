//! Two single-worker nodes in `direct` mode, joined by a link without delay or loss.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use quic_handoff_application::{Application, WorkerContext};
use quic_handoff_directory::{Process, SiteNode};
use quic_handoff_handoff::Step;
use quic_handoff_replication::{Partners, machine::WorkerProcess};
use quic_handoff_routing::{
    Channel, DEFAULT_SITE_MTU, DeathTable, Endpoint, IdConfig, IdFormat, IdKeyring, Incarnation,
    MemberState, MemberTable, NodeEntry, SiteKey, SiteKeyring,
};
use quic_handoff_transport::{Identity, ServerConfig, TlsSettings};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Random, ReplyMode, ServerId, WorkerId};
use quic_handoff_worker::{Output, Worker, WorkerConfig};
use quic_handoff_worker_messages::{
    Command, ConnectionCommand, DrainCommand, GroupCommand, JoinTarget, SiteCommand, WorkerLimits,
};
use rand::SeedableRng;
use rustls::pki_types::CertificateDer;

use crate::client::{FIRST_CLIENT_PORT, SERVER_NAME};

/// Node `index` has the base port `(index + 1) * PORT_STRIDE`. No socket is ever opened.
const PORT_STRIDE: u16 = 100;
/// A handoff takes three round trips between the nodes, and each poll covers at least half of one.
const HANDOFF_POLL_COUNT: usize = 8;

/// A delayed OFFER takes the messages of this period with it, which include the source's ABORT.
const LATE_PERIOD: Duration = Duration::from_millis(105);

/// A site can create groups a second after it starts.
const FOUNDING_STEP: Duration = Duration::from_millis(10);
const FOUNDING_STEP_COUNT: usize = 120;

const WITNESS_ID: u16 = 3;

pub(crate) struct Site<A: Application> {
    /// With replication, a third node is the witness of the other two.
    workers: Vec<Worker<A>>,
    crashed_index: Option<usize>,
    network: Network,
    certificate: CertificateDer<'static>,
}

#[derive(Default)]
struct Network {
    now: Instant,
    to_client: VecDeque<(usize, Vec<u8>)>,
    /// In the order of their arrival times.
    to_nodes: VecDeque<(Instant, usize, Channel, Vec<u8>)>,
    peer_delay: Duration,
    processing_time: Duration,
    /// For how long the next COMMIT cuts the link between the nodes, and when the latest cut ends.
    next_cut_duration: Option<Duration>,
    cut_end: Instant,
    /// The index of a node and a delay for the messages to it, from the next OFFER on.
    next_offer_delay: Option<(usize, Duration)>,
    /// The same once that OFFER has left, and when the delay ends.
    offer_delay: Option<(usize, Duration, Instant)>,
}

impl<A: Application> Site<A> {
    pub(crate) fn new(
        mut create_application: impl FnMut(WorkerContext) -> A,
        has_replication: bool,
    ) -> Self {
        let identity = rcgen::generate_simple_self_signed([SERVER_NAME.to_owned()])
            .expect("a certificate can be generated");
        let nodes = [1, 2].map(describe_node);
        let members = Arc::new(build_member_table(has_replication));
        let mut create_worker = |node: NodeEntry| {
            let worker_id = WorkerId {
                server_id: node.server_id,
                index: 0,
            };
            let waker = Waker::noop().clone();
            let application = create_application(WorkerContext { worker_id, waker });
            let tls = TlsSettings {
                identities: vec![Identity {
                    chain: vec![identity.cert.der().clone()],
                    key: (identity.signing_key.serialize_der().try_into())
                        .expect("the key is PKCS #8"),
                }],
                protocols: application.describe().protocols,
                client_authentication: None,
                preferred_cipher_suite: None,
            };
            let config = build_config(worker_id, node.endpoint.incarnation, tls);
            let random = Random::seed_from_u64(node.server_id.0.into());
            let mut worker = Worker::new(Instant::default(), config, application, random);
            worker.handle_command(Instant::default(), SiteCommand::SetMembers(members.clone()));
            worker
        };
        let mut workers = Vec::from(nodes.map(|node| {
            let (mut worker, peer) = (create_worker(node), describe_node(3 - node.server_id.0));
            for command in [
                Command::Connection(ConnectionCommand::SetAccepting {
                    new_connections: true,
                    handoffs: true,
                }),
                Command::Site(SiteCommand::AddLink {
                    protocol_version: quic_handoff_peer::PROTOCOL_VERSION,
                    peer: peer.server_id,
                    worker_count: 1,
                    incarnation: peer.endpoint.incarnation,
                    key: [3; 32].into(),
                    features: quic_handoff_snapshot::SUPPORTED_FEATURES,
                }),
            ] {
                worker.handle_command(Instant::default(), command);
            }
            if worker.application().uses_groups() {
                let site = describe_group_site(node, &nodes);
                worker.handle_command(
                    Instant::default(),
                    Command::Group(GroupCommand::SetSite(site)),
                );
            }
            if has_replication {
                let partners = describe_partners(peer);
                worker.handle_command(Instant::default(), SiteCommand::SetPartners(partners));
            }
            worker
        }));
        workers.extend(has_replication.then(|| create_worker(describe_node(WITNESS_ID))));
        let mut site = Self {
            workers,
            crashed_index: None,
            network: Network::default(),
            certificate: identity.cert.der().clone(),
        };
        if has_replication || site.get_application(0).uses_groups() {
            for _ in 0..FOUNDING_STEP_COUNT {
                site.advance_clock(FOUNDING_STEP);
                site.poll_workers();
            }
        }
        site
    }

    pub(crate) fn certificate(&self) -> &CertificateDer<'static> {
        &self.certificate
    }

    pub(crate) fn get_application(&self, node_index: usize) -> &A {
        self.workers[node_index].application()
    }

    pub(crate) fn count_handoffs(&self) -> u64 {
        let count_moves = |worker: &Worker<A>| worker.get_status().statistics.moved_count;
        self.workers.iter().map(count_moves).sum()
    }

    pub(crate) fn count_lost_connections(&self) -> u64 {
        let count_losses = |worker: &Worker<A>| worker.get_status().statistics.lost_count;
        self.workers.iter().map(count_losses).sum()
    }

    pub(crate) fn set_peer_delay(&mut self, delay: Duration) {
        self.network.peer_delay = delay;
    }

    pub(crate) fn set_processing_time(&mut self, duration: Duration) {
        self.network.processing_time = duration;
    }

    pub(crate) fn cut_link_at_next_commit(&mut self, duration: Duration) {
        self.network.next_cut_duration = Some(duration);
    }

    pub(crate) fn delay_next_offer(&mut self, node_index: usize, delay: Duration) {
        self.network.next_offer_delay = Some((node_index, delay));
    }

    pub(crate) fn advance_clock(&mut self, duration: Duration) {
        self.network.now += duration;
    }

    /// Each client's datagrams arrive at one node, as behind ECMP: the first client's at node 1.
    pub(crate) fn receive(&mut self, client_index: usize, datagram: &mut [u8]) {
        let network = &mut self.network;
        let node_index = self
            .crashed_index
            .map_or(client_index % 2, |index| 1 - index);
        self.workers[node_index].handle_service_datagram(
            network.now,
            (Ipv4Addr::LOCALHOST, FIRST_CLIENT_PORT + client_index as u16).into(),
            Ecn::NotEct,
            datagram,
            network,
        );
    }

    /// Runs the nodes until they are quiet, and passes each reply and its client's index to `deliver`.
    pub(crate) fn run(&mut self, mut deliver: impl FnMut(usize, &[u8])) {
        self.check_join_targets();
        self.poll_workers();
        for (client_index, datagram) in self.network.to_client.drain(..) {
            deliver(client_index, &datagram);
        }
    }

    /// Moves node 1's connections to node 2, or back if it has none, in no virtual time.
    pub(crate) fn hand_off(&mut self) {
        let source = self.find_owner_index();
        self.start_drain(source);
        for _ in 0..HANDOFF_POLL_COUNT {
            self.poll_workers();
        }
        self.cancel_drain(source);
    }

    /// The index of node 1, unless that has neither connections nor groups.
    fn find_owner_index(&self) -> usize {
        let status = self.workers[0].get_status();
        usize::from(status.connections.established_count + status.groups.count == 0)
    }

    /// Stops node 1, or node 2 if that is empty. The other takes over 20 ms later.
    pub(crate) fn crash_owner(&mut self) {
        let index = self.find_owner_index();
        self.crashed_index = Some(index);
        let dead = vec![describe_node(index as u16 + 1).endpoint.incarnation];
        let deaths = DeathTable::new(dead, Vec::new(), None, Vec::new());
        let members = Arc::new(build_member_table(true).with_deaths(deaths.into()));
        for worker in &mut self.workers {
            worker.handle_command(self.network.now, SiteCommand::SetMembers(members.clone()));
        }
        if self.get_application(0).uses_groups() {
            let survivor = describe_node(2 - index as u16);
            let command = GroupCommand::SetSite(describe_group_site(survivor, &[survivor]));
            self.workers[1 - index].handle_command(self.network.now, Command::Group(command));
        }
    }

    pub(crate) fn count_takeovers(&self) -> u64 {
        self.workers.iter().map(Worker::count_takeovers).sum()
    }

    pub(crate) fn start_drain(&mut self, node_index: usize) {
        let command = Command::Drain(DrainCommand::Start {
            targets: vec![ServerId(2 - node_index as u16)],
            limit: None,
        });
        self.workers[node_index].handle_command(self.network.now, command);
    }

    pub(crate) fn close_connections(&mut self, node_index: usize) {
        self.workers[node_index].handle_command(self.network.now, ConnectionCommand::CloseAll);
    }

    pub(crate) fn cancel_drain(&mut self, node_index: usize) {
        self.workers[node_index].handle_command(self.network.now, DrainCommand::Cancel);
    }

    /// Does for joins what the nodes' controllers do when they set up a link.
    fn check_join_targets(&mut self) {
        let now = self.network.now;
        for (source, target) in [(0, 1), (1, 0)] {
            let application = self.workers[source].application();
            let mut dependencies = application.list_dependencies();
            if application.uses_groups() && !dependencies.is_empty() {
                if !(self.workers[target].check_dependencies(&dependencies)).is_empty() {
                    dependencies.clear();
                }
                let join_target = JoinTarget {
                    excluded_families: [false; 2],
                    met_dependencies: dependencies,
                    checked_at: now,
                };
                let command = Command::Group(GroupCommand::SetJoinTarget(
                    ServerId(target as u16 + 1),
                    join_target,
                ));
                self.workers[source].handle_command(now, command);
            }
        }
    }

    fn poll_workers(&mut self) {
        let network = &mut self.network;
        loop {
            for (index, worker) in self.workers.iter_mut().enumerate() {
                if Some(index) != self.crashed_index {
                    worker.poll(network.now, true, network);
                }
            }
            let now = network.now;
            if network.to_nodes.front().is_none_or(|it| it.0 > now) {
                return;
            }
            while let Some((_, index, channel, mut datagram)) =
                network.to_nodes.pop_front_if(|it| it.0 <= now)
            {
                if Some(index) == self.crashed_index {
                    continue;
                }
                self.workers[index].handle_site_datagram(
                    network.now,
                    channel,
                    &mut datagram,
                    network,
                );
            }
        }
    }
}

impl Output for Network {
    fn read_clock(&mut self) -> Instant {
        self.now + self.processing_time
    }

    fn send_to_client(
        &mut self,
        _: ConnectionKey,
        destination: SocketAddr,
        _ecn: Ecn,
        datagram: &[u8],
    ) {
        let client_index = usize::from(destination.port() - FIRST_CLIENT_PORT);
        self.to_client.push_back((client_index, datagram.to_vec()));
    }

    fn send_to_site(&mut self, channel: Channel, destination: SocketAddr, datagram: &[u8]) {
        let index = usize::from(destination.port() / PORT_STRIDE - 1);
        if self.now >= self.cut_end {
            let offer_delay = (self.offer_delay).filter(|it| it.0 == index && self.now < it.2);
            let arrival_time = self.now + offer_delay.map_or(self.peer_delay, |it| it.1);
            let position = self.to_nodes.partition_point(|it| it.0 <= arrival_time);
            (self.to_nodes).insert(position, (arrival_time, index, channel, datagram.to_vec()));
        }
    }

    fn reach_step(&mut self, step: Step) {
        if let Some(duration) = self.next_cut_duration.take_if(|_| step == Step::Committed) {
            self.cut_end = self.now + duration;
        }
        if let Some((index, delay)) = self.next_offer_delay.take_if(|_| step == Step::Frozen) {
            self.offer_delay = Some((index, delay, self.now + LATE_PERIOD));
        }
    }

    fn count_unsent_bytes(&mut self) -> usize {
        0
    }

    fn mark_output(&mut self) -> u64 {
        0
    }

    fn poll_output(&mut self, _: ConnectionKey, _: u64) -> bool {
        true
    }
}

fn describe_node(server_id: u16) -> NodeEntry {
    NodeEntry {
        server_id: ServerId(server_id),
        endpoint: Endpoint {
            site_address: (Ipv4Addr::LOCALHOST, server_id * PORT_STRIDE).into(),
            incarnation: Incarnation(server_id.into()),
            worker_count: 1,
        },
        state: MemberState::Serving,
        capacity: 1,
        is_reachable: true,
    }
}

fn build_member_table(has_witness: bool) -> MemberTable {
    let server_ids = [1, 2].into_iter().chain(has_witness.then_some(WITNESS_ID));
    MemberTable::new(server_ids.map(describe_node).collect(), Vec::new())
}

fn describe_partners(standby: NodeEntry) -> Partners {
    let id = WorkerId {
        server_id: standby.server_id,
        index: 0,
    };
    let incarnation = standby.endpoint.incarnation;
    Partners {
        standbys: vec![WorkerProcess { id, incarnation }],
        witnesses: vec![describe_node(WITNESS_ID).endpoint],
        replies_directly: true,
    }
}

fn describe_group_site(local: NodeEntry, nodes: &[NodeEntry]) -> quic_handoff_directory::Site {
    let describe = |node: &NodeEntry| SiteNode {
        process: Process {
            server_id: node.server_id,
            incarnation: node.endpoint.incarnation.0,
        },
        is_leaving: false,
        is_drained: false,
    };
    quic_handoff_directory::Site {
        local_address: local.endpoint.site_address,
        nodes: nodes.iter().map(describe).collect(),
        has_all_nodes: true,
        silent_nodes: Vec::new(),
        absent_nodes: Vec::new(),
        absent_seeds: Vec::new(),
        has_legacy_node: false,
        registered: Vec::new(),
        informed: Vec::new(),
    }
}

/// The keys are constants, since nothing leaves the process.
fn build_config(id: WorkerId, incarnation: Incarnation, tls: TlsSettings) -> WorkerConfig {
    let id_config = IdConfig::new(0, IdFormat::Encrypted, &[1; 16]).expect("config ID 0 is valid");
    let site_key = SiteKey::new(0, &[2; 32]);
    WorkerConfig {
        id,
        incarnation,
        reply_mode: ReplyMode::Direct,
        site_mtu: DEFAULT_SITE_MTU,
        limits: WorkerLimits::default(),
        handoff: quic_handoff_handoff::Config {
            drain_duration: Duration::ZERO,
            ..Default::default()
        },
        transport: ServerConfig::new(tls, &[[4; 32]])
            .expect("the application's protocols are valid"),
        id_keyring: Arc::new(
            IdKeyring::new(id_config, Vec::new()).expect("one config has no conflict"),
        ),
        site_keyring: Arc::new(
            SiteKeyring::new(site_key, Vec::new()).expect("one key has no conflict"),
        ),
    }
}
