//! The description of one simulation: a site, its clients, and what is done to them.

use std::ops::Range;
use std::time::Duration;

use quic_handoff_handoff::Step;
use quic_handoff_load::Workload;
use quic_handoff_routing::IdFormat;

/// One simulation. Running it twice gives the same result.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// Determines every random choice during the run.
    pub seed: u64,
    /// The number of nodes. Their server IDs start at 1.
    pub node_count: u16,
    /// The number of workers of each node.
    pub worker_count: u8,
    /// The number of routers, which is 0 for [`Ingress::Ecmp`].
    pub router_count: u8,
    /// How client packets enter and leave the site.
    pub ingress: Ingress,
    /// Whether a client gets only the replies of the router that had its latest packet, as behind a NAT
    /// on each router.
    pub has_router_nat: bool,
    /// The members with the label `zone = "b"`. If there are any, the others have `zone = "a"`.
    pub second_zone: Vec<Member>,
    /// The round trip between the zones.
    pub zone_round_trip: Duration,
    /// The layout of connection IDs.
    pub id_format: IdFormat,
    /// How late routers or the external balancer apply changes.
    pub routing_lag: Duration,
    /// The nodes' `handoff.drain_duration`.
    pub drain_duration: Duration,
    /// Whether even a small drain sends no packet to its idle clients.
    pub defers_arrivals: bool,
    /// The MTU of the links between members.
    pub site_mtu: usize,
    /// The connection limit of every node but node 1, which has room for all clients.
    pub peer_capacity: u32,
    /// Replaces node 1's connection limit.
    pub source_capacity: Option<u32>,
    /// A node whose configuration differs, and whose replies reach no initial client. It needs
    /// direct replies, and [`Self::is_concentrated`].
    pub unfit_node: Option<(u16, TargetDefect)>,
    /// The most clients whose replies such a node, or [`Action::DropReplies`], drops.
    pub max_unreached_count: usize,
    /// The length of the shortest reply that it drops.
    pub min_dropped_length: usize,
    /// The probability that it drops such a reply. `None` drops all.
    pub reply_drop_rate: Option<f64>,
    /// With this many handshakes in progress, a worker answers with a Retry packet.
    pub retry_threshold: usize,
    /// The CPU time of a handshake's cryptography.
    pub handshake_cost: Duration,
    /// Whether the nodes run the gateway. [`Self::enable_gateway`] sets it.
    pub has_gateway: bool,
    /// Whether connections have standbys. [`Self::enable_replication`] sets it.
    pub has_replication: bool,
    /// Whether the kernels enforce the workers' egress deadlines on direct replies.
    pub has_egress_deadline: bool,
    /// A node crashes when its application reads the byte at this offset of any request stream.
    pub fatal_stream_offset: Option<u64>,
    /// What the nodes add to the rooms application.
    pub matches: crate::MatchSettings,
    /// Whether a node's [`GenerationStore`](quic_handoff_routing::GenerationStore) outlives its
    /// process, as in a crash and unlike in a power loss.
    pub keeps_generations: bool,
    /// `site.eviction_timeout`.
    pub eviction_timeout: Option<Duration>,
    /// What the clients do.
    pub workload: Workload,
    /// If set, its classes replace those of `workload` for the clients of [`Action::Connect`].
    pub later_workload: Option<Workload>,
    /// The number of clients that connect before the first trigger.
    pub client_count: usize,
    /// Whether those clients all connect to node 1.
    pub is_concentrated: bool,
    /// Duplication and jitter between the clients and the site. The workload injects the loss.
    pub client_link: LinkConditions,
    /// Whether a drain may be refused although there is no fault.
    pub allows_refusal: bool,
    /// Whether it may be refused then only if the scenario leaves it no target.
    pub may_lack_target: bool,
    /// Whether the log lists every packet between a client and a node.
    pub logs_packets: bool,
    /// Whether packets and messages are recorded for the history checker, which a long or large run has
    /// no memory for. Without them its report lacks evidence, and only the invariants are checked.
    pub checks_histories: bool,
    /// The least time for which the initial clients run once all have connected.
    pub min_duration: Duration,
    /// Each action runs once, when its trigger first fires.
    pub actions: Vec<(Trigger, Action)>,
}

impl Scenario {
    /// Two single-worker nodes behind one router, with all clients on node 1 and no actions.
    pub fn new(seed: u64, workload: Workload, client_count: usize) -> Self {
        Self {
            seed,
            node_count: 2,
            worker_count: 1,
            router_count: 1,
            ingress: Ingress::Relay,
            has_router_nat: false,
            second_zone: Vec::new(),
            zone_round_trip: Duration::ZERO,
            id_format: IdFormat::Encrypted,
            routing_lag: Duration::ZERO,
            drain_duration: Duration::ZERO,
            defers_arrivals: false,
            site_mtu: 1500,
            peer_capacity: 100_000,
            source_capacity: None,
            unfit_node: None,
            max_unreached_count: usize::MAX,
            min_dropped_length: 0,
            reply_drop_rate: None,
            retry_threshold: 1024,
            handshake_cost: Duration::ZERO,
            has_gateway: false,
            has_replication: false,
            has_egress_deadline: false,
            fatal_stream_offset: None,
            matches: Default::default(),
            keeps_generations: false,
            eviction_timeout: None,
            workload,
            later_workload: None,
            client_count,
            is_concentrated: true,
            client_link: LinkConditions::default(),
            allows_refusal: false,
            may_lack_target: false,
            logs_packets: false,
            checks_histories: true,
            min_duration: Duration::ZERO,
            actions: Vec::new(),
        }
    }

    /// Puts the probe application behind the gateway. Clients then subscribe to no ticks, because a
    /// backend cannot open a stream.
    pub fn enable_gateway(&mut self) {
        self.has_gateway = true;
        for class in &mut self.workload.classes {
            class.ticks = None;
        }
    }

    /// Adds an action.
    pub fn add_action(&mut self, trigger: Trigger, action: Action) -> &mut Self {
        self.actions.push((trigger, action));
        self
    }

    /// Every node and router.
    pub fn list_members(&self) -> impl Iterator<Item = Member> + use<> {
        (1..=self.node_count)
            .map(Member::Node)
            .chain((0..self.router_count).map(Member::Router))
    }
}

/// How client packets enter and leave the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ingress {
    /// Through routers in both directions.
    Relay,
    /// In through routers, and out directly.
    Direct,
    /// In through a balancer that hashes the client's address, and out directly. The balancer
    /// prefers a plaintext server ID, if the format has one.
    Ecmp,
}

/// What a node's configuration lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TargetDefect {
    /// The service address of the clients' family.
    AddressFamily,
    /// The service port.
    ServicePort,
    /// The active connection ID key.
    ConnectionIdKey,
    /// The clients' ALPN protocol.
    Protocol,
}

impl TargetDefect {
    /// Every mismatch.
    pub const ALL: [Self; 4] = [
        Self::AddressFamily,
        Self::ServicePort,
        Self::ConnectionIdKey,
        Self::Protocol,
    ];
}

/// A machine of the site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Member {
    /// The node with this server ID.
    Node(u16),
    /// The router with this index.
    Router(u8),
}

/// When an action runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trigger {
    /// This long after all initial clients have connected.
    Time(Duration),
    /// When `node` reaches `step` of a handoff, having passed it `skip_count` times.
    #[allow(missing_docs, reason = "the variant describes its fields")]
    Step {
        node: u16,
        step: Step,
        skip_count: u32,
    },
    /// When this node has handed off its last connection, and waits for the routers.
    Emptied(u16),
    /// When this node reports that it is safe to stop.
    SafeToStop(u16),
}

/// The directions of a link that a fault affects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// What the first party sends.
    Outbound,
    /// What the first party receives.
    Inbound,
    /// Both.
    Both,
}

impl Direction {
    /// Every direction.
    pub const ALL: [Self; 3] = [Self::Outbound, Self::Inbound, Self::Both];

    pub(crate) fn includes(self, direction: Self) -> bool {
        self == Self::Both || self == direction
    }
}

/// The impairment of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkConditions {
    /// The probability that a datagram is lost.
    pub loss_rate: f64,
    /// The probability that a datagram arrives twice.
    pub duplication_rate: f64,
    /// A delay for every datagram.
    pub delay: Duration,
    /// The largest random delay, which reorders datagrams.
    pub jitter: Duration,
    /// The link's rate in Mbit/s.
    pub mbit_s: Option<u32>,
}

impl LinkConditions {
    /// A link that delivers nothing.
    pub const CUT: Self = Self {
        loss_rate: 1.0,
        duplication_rate: 0.0,
        delay: Duration::ZERO,
        jitter: Duration::ZERO,
        mbit_s: None,
    };
}

/// A resource that limits the site's packet rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bottleneck {
    /// One policer for all datagrams between members. It delays none, and its queue is a burst allowance.
    Network,
    /// Each member's interface to the site, with one queue for what it sends and receives.
    Interfaces,
    /// The CPU time of each node's workers, and their receive buffers.
    WorkerCpu,
    /// The CPU time of each router, and its receive buffers.
    RouterCpu,
}

impl Bottleneck {
    /// Every bottleneck.
    pub const ALL: [Self; 4] = [
        Self::Network,
        Self::Interfaces,
        Self::WorkerCpu,
        Self::RouterCpu,
    ];
}

/// An operator's request, a fault, or something that clients do. A request to a dead process is
/// ignored. `clients` are indexes in the order of connection.
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum Action {
    /// Drains `node` to `targets`, or to all serving nodes if that is empty.
    Drain { node: u16, targets: Vec<u16> },
    /// Cancels or ends the node's drain.
    Undrain(u16),
    /// Drains a router. The balancer follows its readiness after the routing lag.
    DrainRouter(u8),
    /// Cordons a node.
    Cordon(u16),
    /// SIGTERM: the node drains, and then exits.
    Terminate(u16),
    /// Power-off. It is a fault unless the member is safe to stop.
    Kill {
        member: Member,
        restart_after: Option<Duration>,
    },
    /// The operator tells every node that this one is dead, if it is.
    DeclareDead(u16),
    /// Changes the disk of a member, if it is stopped.
    DamageDisk(Member, crate::DiskFault),
    /// SIGSTOP, and SIGCONT after `duration`.
    Pause { member: Member, duration: Duration },
    /// The node's threads run only for `percent` of each scheduler period. It permits no stall.
    Starve {
        node: u16,
        percent: u32,
        duration: Duration,
    },
    /// From now on each datagram takes the node `cost` more CPU time, as with a costly application.
    SlowDown { node: u16, cost: Duration },
    /// From now on, the router has no link to the clients. The balancer notices that after the routing lag.
    DisconnectRouter(u8),
    /// From now on, each reply takes the router's process `cost`.
    SlowDownRouter { index: u8, cost: Duration },
    /// The node's monotonic clock jumps forward.
    JumpClock { node: u16, distance: Duration },
    /// Impairs the link between two members.
    ImpairLink {
        members: [Member; 2],
        direction: Direction,
        conditions: LinkConditions,
        duration: Duration,
    },
    /// Impairs each link between members that has no impairment of its own.
    ImpairNetwork {
        conditions: LinkConditions,
        duration: Duration,
    },
    /// From now on, `bottleneck` carries `percent` of the datagrams that it has had in the last 3 s, and queues
    /// `queue_time` of them. It is no fault. It ends when the clients finish, which all do at once.
    LimitCapacity {
        bottleneck: Bottleneck,
        percent: u32,
        queue_time: Duration,
    },
    /// Cuts the links between `members` and all other members.
    Partition {
        members: Vec<Member>,
        direction: Direction,
        duration: Duration,
    },
    /// Rate-limits the node's queue for client packets, which handoff messages bypass.
    LimitTransmitRate {
        node: u16,
        kbit_s: u32,
        duration: Duration,
    },
    /// From now on, a firewall drops the node's direct replies to the initial clients.
    DropReplies(u16),
    /// From now on, a firewall drops the packets that the balancer sends to the node.
    BlockServiceAddress(u16),
    /// From now on, the balancer does not use the node, even if it is ready.
    RemoveFromBalancer(u16),
    /// From now on, a firewall drops what `sender` sends to the tunnel ports of the workers of `receiver`
    /// from `first_worker` on. Heartbeats and handoff messages pass.
    BlockTunnel {
        sender: Member,
        receiver: Member,
        first_worker: u8,
    },
    /// The node reloads its keyring, and issues connection IDs under a new QUIC-LB config.
    ActivateNewIdConfig(u16),
    /// Every member reloads its keyring, and accepts only the new QUIC-LB config.
    RemoveOldIdConfig,
    /// The node starts a key update on each of its connections.
    UpdateServerKeys(u16),
    /// The clients start a key update.
    UpdateClientKeys(Range<usize>),
    /// The client's machine, which is on the nodes' subnet, goes offline. A node that replies to it
    /// directly keeps those packets in its kernel for up to 3 s, and sends them if it returns.
    UnresolveNeighbor { client: usize, duration: Duration },
    /// Cuts the paths of the clients. If `rebinds` is set, they return from a new port.
    CutClients {
        clients: Range<usize>,
        direction: Direction,
        duration: Duration,
        rebinds: bool,
    },
    /// Starts this many more clients.
    Connect(usize),
    /// The clients close their connections, after their last reply if `is_graceful` is set.
    Close {
        clients: Range<usize>,
        is_graceful: bool,
    },
    /// Runs `action` later.
    Delay {
        delay: Duration,
        action: Box<Action>,
    },
}

impl Action {
    /// Drains `node` to all serving nodes.
    pub fn drain(node: u16) -> Self {
        Self::Drain {
            node,
            targets: Vec::new(),
        }
    }

    /// Kills `node` and does not restart it.
    pub fn kill(node: u16) -> Self {
        Self::Kill {
            member: Member::Node(node),
            restart_after: None,
        }
    }

    /// This action, `delay` later.
    pub fn delay_by(self, delay: Duration) -> Self {
        Self::Delay {
            delay,
            action: Box::new(self),
        }
    }
}
