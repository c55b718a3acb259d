//! What a worker reports about itself.

use std::collections::{BTreeMap, BTreeSet};

use quic_handoff_handoff::{DrainStatus, Statistics, TableSizes};
use quic_handoff_health::{ConfirmationStatus, ProbeStats};
use quic_handoff_locator::LookupStatistics;
use quic_handoff_routing::{Incarnation, SurvivorReport};
use quic_handoff_types::{Instant, NodeLoad, PurposeCounts, ServerId, WorkerId};

/// The state of one worker.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Status {
    /// How many commands the worker has applied.
    pub command_count: u64,
    /// The worker's connections.
    pub connections: ConnectionStatus,
    /// The worker's groups.
    pub groups: GroupStatus,
    /// The client packets that reach the worker.
    pub ingress: IngressStatus,
    /// For the ID of each [`ProbeStream`](crate::ProbeStream), the statistics of its relays.
    pub probes: BTreeMap<u32, Vec<ProbeStats>>,
    /// The worker's handoffs, whatever their reason.
    pub transfers: TransferStatus,
    /// The worker as an owner and as a standby.
    pub replication: ReplicationStatus,
    /// The measured load of the worker's whole node.
    pub node_load: Option<NodeLoad>,
    /// Totals since the worker started.
    pub counters: Counters,
    /// Handoff totals since the worker started.
    pub statistics: Statistics,
    /// The progress of the latest drain.
    pub drain: DrainStatus,
    /// What the clients of that drain have confirmed.
    pub confirmations: ConfirmationStatus,
}

/// The worker's connections.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ConnectionStatus {
    /// Established connections that the worker owns, frozen ones included.
    pub established_count: usize,
    /// Handshakes in progress.
    pub handshake_count: usize,
    /// Connections that have closed, and only answer late packets.
    pub closing_count: usize,
    /// Connections in a handoff: frozen, committed or prepared.
    pub suspended_count: usize,
    /// The bytes of packets held for those connections.
    pub held_bytes: usize,
    /// The connections and handshakes that [`ConnectionCommand::CloseAll`](crate::ConnectionCommand::CloseAll) has closed.
    pub drain_close_count: u64,
    /// When the application last took input of a connection that a drain has closed or waits for,
    /// or reported backpressure on it.
    pub last_input_progress: Option<Instant>,
    /// The index of the next connection ID, unless the worker takes new connections.
    pub next_id_index: Option<u64>,
    /// The result of the latest [`ConnectionCommand::CollectUsage`](crate::ConnectionCommand::CollectUsage).
    pub usage: super::Usage,
    /// What the application's connections need outside the node.
    pub dependencies: Vec<String>,
}

/// The worker as an owner and as a standby.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct ReplicationStatus {
    /// The standby that would take over the worker's connections now.
    pub standby: Option<WorkerId>,
    /// The connections that it would take over.
    pub protected_count: usize,
    /// Other workers' connections and groups that this one would take over.
    pub replica_count: usize,
    /// Whether the node is draining, and an owner of those is still copying them to another standby.
    pub is_standby_needed: bool,
    /// Other nodes' workers whose standbys have lately taken over all their connections.
    pub replaced_workers: Vec<quic_handoff_replication::machine::WorkerProcess>,
    /// Whether replication is on.
    pub is_enabled: bool,
    /// The connections that it has taken over since it started.
    pub takeover_count: u64,
    /// Other totals since then.
    pub statistics: quic_handoff_replication::Statistics,
}

/// The worker's groups.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct GroupStatus {
    /// Groups, in any state.
    pub count: usize,
    /// The most members of a running group, if any runs.
    pub max_size: Option<usize>,
    /// The member counts that running groups have.
    pub sizes: BTreeSet<usize>,
    /// The groups without members that [`ConnectionCommand::CloseAll`](crate::ConnectionCommand::CloseAll) has ended.
    pub discarded_count: u64,
    /// Whether the node is registered in the directory of groups.
    pub can_hold_groups: bool,
}

/// The client packets that reach the worker.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct IngressStatus {
    /// Whether anything has arrived at the node's own socket on the service address.
    pub has_service_traffic: bool,
    /// When a packet with a connection ID of this site last did. Junk has none.
    pub last_service_packet: Option<Instant>,
    /// When a client packet last arrived through the tunnel, from a router or a peer.
    pub last_tunnel_packet: Option<Instant>,
    /// The issuers and serials of some connection IDs whose owner no lookup finds.
    pub unresolved_ids: Vec<(WorkerId, u32)>,
    /// Totals of the lookups since the worker started.
    pub lookups: LookupStatistics,
}

/// The worker's handoffs, whatever their reason.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TransferStatus {
    /// Whether no batch is in flight, and no packet is held or waits for a lookup or an
    /// acknowledgment.
    pub is_idle: bool,
    /// When the worker last committed a batch.
    pub last_commit: Option<Instant>,
    /// The sizes of the handoff tables.
    pub table_sizes: TableSizes,
    /// What the worker holds of each dead process's connections, as soon as that is settled.
    pub survivor_reports: Vec<(Incarnation, SurvivorReport)>,
    /// The nodes whose link the worker has needed to be set up again, each with the latest such time.
    pub dial_requests: Vec<(ServerId, Instant)>,
}

/// Totals since a worker started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Client datagrams given to a connection.
    pub received_packets: u64,
    /// Datagrams sent to clients.
    pub sent_packets: u64,
    /// Packets to clients and records to other members, by purpose.
    pub sent_by_purpose: PurposeCounts,
    /// The datagrams that have carried records to other members.
    pub sent_site_datagrams: u64,
    /// How often the budget for recovery traffic has delayed or cancelled a packet or a record.
    pub recovery_denials: u64,
    /// How often an idle connection was replaced by its encoded snapshot.
    pub compactions: u64,
    /// Idle connections that arrived as such a snapshot, and were not restored at their activation.
    pub compact_arrivals: u64,
    /// Client datagrams held during a handoff.
    pub held_packets: u64,
    /// Client datagrams passed to another worker.
    pub forwarded_packets: u64,
    /// Further copies of those, sent because a later one was acknowledged first.
    pub forward_retransmissions: u64,
    /// Forwarded datagrams that were not acknowledged within their lifetime or the buffer's limit.
    pub forward_timeouts: u64,
    /// Datagrams dropped because a buffer was full, the hop limit was reached, or there was no
    /// route.
    pub dropped_packets: u64,
    /// Client datagrams that an overloaded worker dropped from their connections' queues, and late
    /// DATAGRAM frames that it kept from the application.
    pub shed_packets: u64,
    /// Client datagrams that belong to no connection of this site.
    pub invalid_packets: u64,
    /// Client datagrams that a connection could not decrypt, or that were duplicates or too late.
    pub discarded_packets: u64,
    /// Site datagrams that were forged, replayed or malformed, and records that are not for a
    /// worker.
    pub rejected_site_datagrams: u64,
    /// Site datagrams that were missing when a later one arrived, and those that came after all.
    pub site_datagram_gaps: (u64, u64),
    /// DATAGRAM frames that a full queue or a smaller path MTU made a connection drop.
    pub dropped_datagram_frames: u64,
    /// Application datagrams that expired before they could be sent.
    pub expired_datagram_frames: u64,
    /// Stateless resets sent.
    pub stateless_resets: u64,
    /// Retry, Version Negotiation and refusal packets sent.
    pub stateless_responses: u64,
    /// Connection attempts that a limit or the lack of CPU time refused.
    pub refused_connections: u64,
    /// Handshakes completed.
    pub accepted_connections: u64,
    /// Panics of the application that had no connection to close: in `restore`, in `remove`, or
    /// while a state was dropped.
    pub application_panics: u64,
    /// Panics in the application's `poll`, outside any connection. One makes the node drain and stop.
    pub poll_panics: u64,
    /// The same for its `flush`.
    pub flush_panics: u64,
    /// The same for its methods that only report, such as `report_metrics`.
    pub query_panics: u64,
    /// Closed connections whose unread input was discarded after a timeout.
    pub abandoned_inputs: u64,
    /// Those of them that were discarded after a drain's timeout.
    pub inputs_abandoned_by_drain: u64,
    /// Connections that ended, by reason.
    pub closes: CloseCounts,
}

/// Connections that ended, by reason.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CloseCounts {
    /// The client's application closed them.
    pub client: u64,
    /// This node's application closed them, or a drain that timed out did.
    pub server: u64,
    /// The idle timeout fired.
    pub idle_timeout: u64,
    /// Either side found a protocol error, or the client sent a stateless reset.
    pub transport_error: u64,
    /// The code that served them panicked.
    pub panic: u64,
    /// The handshake failed or timed out.
    pub handshake_failure: u64,
}
