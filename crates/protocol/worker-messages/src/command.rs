//! What the controller tells a worker.

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_routing::{IdKeyring, Incarnation, MemberTable, SiteKeyring};
use quic_handoff_transport::ServerConfig;
use quic_handoff_types::{Instant, ServerId};
use zeroize::Zeroizing;

/// An instruction from the controller.
#[derive(Clone)]
pub enum Command {
    /// Concerns the view of the site, and the peer links.
    Site(SiteCommand),
    /// Concerns the worker's connections as a whole.
    Connection(ConnectionCommand),
    /// Concerns the moves of a drain.
    Drain(DrainCommand),
    /// Concerns the clients' confirmations of their targets, and recalls.
    Confirmation(ConfirmationCommand),
    /// Concerns groups.
    Group(GroupCommand),
    /// Replaces certificates and keys. Connections move to IDs of the new active format.
    Reload {
        /// What this worker admits.
        limits: WorkerLimits,
        /// QUIC and TLS settings.
        transport: Box<ServerConfig>,
        /// The site's connection ID formats and keys.
        id_keyring: Arc<IdKeyring>,
        /// The keys of site datagrams.
        site_keyring: Arc<SiteKeyring>,
    },
}

/// A [`Command`] about the view of the site, and the peer links.
#[derive(Clone)]
pub enum SiteCommand {
    /// Replaces the view of the site.
    SetMembers(Arc<MemberTable>),
    /// Adds or replaces the peer link to a node.
    AddLink {
        /// The other node.
        peer: ServerId,
        /// Its number of workers.
        worker_count: u8,
        /// Its process.
        incarnation: Incarnation,
        /// The key exported from the mutual TLS session.
        key: Zeroizing<[u8; 32]>,
        /// The snapshot features that it implements.
        features: u64,
        /// The version of its messages between workers.
        protocol_version: u32,
    },
    /// Forgets the peer link to a node. Batches in flight keep its key.
    RemoveLink(ServerId),
    /// Enables replication, and replaces the worker's possible standbys and witnesses.
    SetPartners(quic_handoff_replication::Partners),
    /// Replaces the dead processes that [`TransferStatus::survivor_reports`](crate::TransferStatus::survivor_reports) covers.
    SetQuerySubjects(Vec<(ServerId, Incarnation)>),
    /// Replaces the probes that [`Status::probes`](crate::Status::probes) reports on.
    SetProbeStreams(Vec<super::ProbeStream>),
}

/// A [`Command`] about the worker's connections as a whole.
#[derive(Clone)]
pub enum ConnectionCommand {
    /// Chooses what the worker admits. It starts by admitting neither.
    SetAccepting {
        /// Whether it starts handshakes. If not, it passes them to a serving node.
        new_connections: bool,
        /// Whether it gives credit to draining nodes.
        handoffs: bool,
    },
    /// Makes the worker issue no further connection ID with a lower index.
    SkipToIdIndex(u64),
    /// Updates [`ConnectionStatus::usage`](crate::ConnectionStatus::usage), which visits every connection.
    CollectUsage,
    /// Closes every running connection.
    CloseAll,
}

/// A [`Command`] about the moves of a drain.
#[derive(Clone)]
pub enum DrainCommand {
    /// Starts to move connections.
    Start {
        /// The nodes that may take them.
        targets: Vec<ServerId>,
        /// The most connections to move from this worker.
        limit: Option<usize>,
    },
    /// Changes the targets of the drain in progress.
    SetTargets(Vec<ServerId>),
    /// Stops freezing connections. Batches in flight run to their end.
    Cancel,
    /// Like [`Self::Cancel`], but the next [`Self::Start`] continues the same drain.
    Pause,
    /// Sets the least time over which the next drain spreads thousands of handoffs.
    SetDuration(Duration),
    /// Sets the time beyond which neither that nor `handoff.drain_duration` delays a handoff.
    SetPaceDeadline(Instant),
    /// Sets the groups that move before anything else does.
    SetGroupPriority(quic_handoff_handoff::GroupPriority),
    /// Sets whether the drain asks its targets for the capacity that they keep in reserve.
    SetNeedsReserve(bool),
}

/// A [`Command`] about the clients' confirmations of their targets, and recalls.
#[derive(Clone)]
pub enum ConfirmationCommand {
    /// Passes on what the controller knows about a target.
    SetSummary(ServerId, quic_handoff_health::TargetSummary),
    /// Lets the worker ask for the moved connections back whose confirmation is overdue.
    AllowReturns,
    /// Asks a failed target for every connection back.
    RejectTarget(ServerId),
    /// Asks a target for the last connections back that this drain moved there.
    Recall {
        /// The target.
        target: ServerId,
        /// The most connections of this worker.
        count: usize,
    },
    /// Notes which clients are silent before a drain starts.
    RecordSilentClients,
    /// Has a sample of the drain's confirmed clients acknowledge this target again, or each target.
    RecheckClients(Option<ServerId>),
    /// Moves the connections whose clients this node has not reached since their arrival to a peer.
    MoveUnconfirmedArrivals(ServerId),
}

/// A [`Command`] about groups.
#[derive(Clone)]
pub enum GroupCommand {
    /// Replaces the view of the nodes that use groups.
    SetSite(quic_handoff_directory::Site),
    /// Renews the node's lease, after any [`Self::SetSite`] with the same copy of the registry.
    SetLease {
        /// From this time on the node may be evicted, and must run no group.
        end: Instant,
        /// Until this time the site's registered nodes are complete.
        copy_end: Instant,
    },
    /// Sets whether connections may move to a node in order to join its groups.
    SetJoinTarget(ServerId, super::JoinTarget),
}

impl Command {
    /// Whether [`Status::command_count`](crate::Status::command_count) includes it. Nothing waits for the
    /// renewal of a lease, which would otherwise make a node look busy twice a second.
    pub fn is_counted(&self) -> bool {
        !matches!(self, Self::Group(GroupCommand::SetLease { .. }))
    }
}

impl From<SiteCommand> for Command {
    fn from(command: SiteCommand) -> Self {
        Self::Site(command)
    }
}

impl From<ConnectionCommand> for Command {
    fn from(command: ConnectionCommand) -> Self {
        Self::Connection(command)
    }
}

impl From<DrainCommand> for Command {
    fn from(command: DrainCommand) -> Self {
        Self::Drain(command)
    }
}

impl From<ConfirmationCommand> for Command {
    fn from(command: ConfirmationCommand) -> Self {
        Self::Confirmation(command)
    }
}

impl From<GroupCommand> for Command {
    fn from(command: GroupCommand) -> Self {
        Self::Group(command)
    }
}

/// What one worker admits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WorkerLimits {
    /// The most connections on the node, in any state.
    pub max_connections: usize,
    /// The most connections that one IPv4 address or IPv6 /64 prefix may have on the node. With
    /// `None` it is [`Self::ADDRESS_SHARE`], and applies only while the node is nearly full.
    pub max_connections_per_address: Option<usize>,
    /// The sustained rate of new handshakes, and the largest burst of them.
    pub max_handshakes_per_second: usize,
    /// The most handshakes in progress, including failed ones that are closing.
    pub max_handshakes: usize,
    /// With this many handshakes in progress, a client must first answer a Retry packet.
    pub retry_threshold: usize,
}

impl WorkerLimits {
    /// An address with this many connections yields to the others when a resource is scarce.
    pub const ADDRESS_SHARE: usize = 1_000;
}

impl Default for WorkerLimits {
    fn default() -> Self {
        Self {
            max_connections: 100_000,
            max_connections_per_address: None,
            max_handshakes_per_second: 100_000,
            max_handshakes: 4_096,
            retry_threshold: 1_024,
        }
    }
}

/// What the latest link to a node has shown.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct JoinTarget {
    /// Whether it cannot read or cannot serve this node's IPv4 connections, and its IPv6 connections.
    pub excluded_families: [bool; 2],
    /// The dependencies of this node's application that it has met.
    pub met_dependencies: Vec<String>,
    /// When it met them.
    pub checked_at: Instant,
}
