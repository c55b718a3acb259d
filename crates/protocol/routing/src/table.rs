//! The member table and the routing function.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId};
use serde::{Deserialize, Serialize};

use crate::route_cache::RouteCache;
use crate::{
    Channel, DeathTable, DecodedId, Destination, Endpoint, IdKeyring, Incarnation, IngressId,
    read_destination_id,
};

/// The kind of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Holds connections.
    Node(ServerId),
    /// Forwards packets. Its site address identifies it.
    Router,
}

impl Role {
    /// The server ID of a node.
    pub fn server_id(self) -> Option<ServerId> {
        match self {
            Self::Node(server_id) => Some(server_id),
            Self::Router => None,
        }
    }
}

/// What a member announces about itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MemberState {
    /// Takes new connections.
    Serving,
    /// Keeps its connections and takes no new ones.
    Cordoned,
    /// A node is handing its connections off, and its IDs still route to it. A router is stopping.
    Draining,
    /// Holds no connection. Its IDs route like those of a removed node.
    Drained,
}

impl fmt::Display for MemberState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Serving => "serving",
            Self::Cordoned => "cordoned",
            Self::Draining => "draining",
            Self::Drained => "drained",
        })
    }
}

/// A live node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeEntry {
    /// The node's ID.
    pub server_id: ServerId,
    /// The node's process.
    pub endpoint: Endpoint,
    /// The state that the node announced.
    pub state: MemberState,
    /// The node's connection limit, which is its weight in hashing.
    pub capacity: u32,
    /// False if the direct link is cut but another member reaches the node, so records need a relay.
    pub is_reachable: bool,
}

/// What decides a node's share of new handshakes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HandshakeShare {
    /// Its weight in hashing.
    pub weight: u64,
    /// Whether it is in another zone than the local member.
    pub is_remote: bool,
    /// False if it is nearly full.
    pub has_room: bool,
}

/// One service address of a router that has joined, and that may have died since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RouterEntry {
    /// The router's process. Its `worker_count` is that of the active workers, which follows the load.
    pub endpoint: Endpoint,
    /// All of its workers. An inactive one still sends the replies that it gets.
    pub total_worker_count: u8,
    /// `None` if its release announces no service address.
    pub ingress: Option<IngressId>,
    /// Whether heartbeats arrive in both directions.
    pub is_reachable: bool,
    /// Whether it is also serving, and has missed no recent heartbeat.
    pub is_preferred: bool,
    /// Whether it is in another zone than the local member.
    pub is_remote: bool,
}

/// A member that reaches both the local node and one whose direct link is cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relay {
    /// Whether it is a node or a router.
    pub role: Role,
    /// Its process.
    pub endpoint: Endpoint,
    /// A node that reaches both, if one is known. It is the relay itself, unless that is a router.
    pub node_id: Option<ServerId>,
}

impl NodeEntry {
    /// The node's workers.
    pub fn workers(&self) -> impl Iterator<Item = WorkerId> + use<> {
        let server_id = self.server_id;
        (0..self.endpoint.worker_count).map(move |index| WorkerId { server_id, index })
    }
}

/// The result of the routing function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The worker that should get the datagram.
    pub worker: WorkerId,
    /// The datagram's connection ID, if this site issued it. `worker` differs from the issuer when
    /// that is drained or gone.
    pub id: Option<DecodedId>,
}

/// An immutable view of a site's live members. A node's table includes the node itself.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemberTable {
    /// Sorted by server ID.
    nodes: Vec<NodeEntry>,
    /// The processes that a router already hears, but that its routing lag keeps out of `nodes`.
    pub unapplied_nodes: Vec<NodeEntry>,
    /// See [`Self::is_overdue`].
    pub overdue_processes: Vec<Incarnation>,
    routers: Vec<Endpoint>,
    router_entries: Vec<RouterEntry>,
    /// The relay for each unreachable node that has one.
    pub relays: Vec<(ServerId, Relay)>,
    /// See [`Self::may_await_query_result`].
    pub may_await_query_result: bool,
    /// Whether another member is a node with replication.
    pub has_replication: bool,
    has_drain: bool,
    mtu_limit: Option<usize>,
    disabled_processes: Vec<Incarnation>,
    deaths: Arc<DeathTable>,
    /// Chooses the node for an ID whose issuer is gone, by connection limit.
    key_hash: Rendezvous,
    /// A key is hashed for each of its packets, unlike the ID of a handshake.
    key_cache: RouteCache,
    /// Chooses the node for a new handshake, by connection limit and spare capacity.
    handshake_hash: Rendezvous,
    /// The same among the serving nodes of other zones.
    remote_hash: Rendezvous,
}

/// Weighted rendezvous hashing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Rendezvous {
    /// The nodes that take hashed packets, sorted by weight.
    candidates: Vec<Candidate>,
    /// The ranges of `candidates` that have one weight.
    weight_classes: Vec<(u64, Range<usize>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Candidate {
    hash_seed: u64,
    server_id: ServerId,
    worker_count: u8,
}

impl MemberTable {
    /// Builds a table. Of several `nodes` with one server ID, the first is kept.
    pub fn new(mut nodes: Vec<NodeEntry>, routers: Vec<Endpoint>) -> Self {
        nodes.sort_by_key(|node| node.server_id);
        nodes.dedup_by_key(|node| node.server_id);
        let key_hash = Rendezvous::new(&nodes, |node| node.capacity.into());
        let is_in_drain =
            |node: &NodeEntry| matches!(node.state, MemberState::Draining | MemberState::Drained);
        Self {
            has_drain: nodes.iter().any(is_in_drain),
            nodes,
            routers,
            unapplied_nodes: Vec::new(),
            overdue_processes: Vec::new(),
            router_entries: Vec::new(),
            relays: Vec::new(),
            may_await_query_result: false,
            has_replication: false,
            mtu_limit: None,
            disabled_processes: Vec::new(),
            deaths: Arc::default(),
            handshake_hash: key_hash.clone(),
            remote_hash: Rendezvous::default(),
            key_hash,
            key_cache: RouteCache::default(),
        }
    }

    /// Whether these are a live node and its interim node, in either order, on one machine.
    pub fn is_upgrade_pair(&self, first: ServerId, second: ServerId) -> bool {
        let get_ip = |server_id| Some(self.get_node(server_id)?.endpoint.site_address.ip());
        (first.to_interim() == Some(second) || second.to_interim() == Some(first))
            && get_ip(first).is_some_and(|ip| Some(ip) == get_ip(second))
    }

    /// The other node of an upgrade in place on the machine of `server_id`.
    pub fn get_upgrade_peer(&self, server_id: ServerId) -> Option<&NodeEntry> {
        let peer = self.get_node(server_id.toggle_interim())?;
        self.is_upgrade_pair(server_id, peer.server_id)
            .then_some(peer)
    }

    /// Whether `target` takes the connections of `source` whatever their load, because it carries them
    /// no worse. An interim node must always be able to pass its connections on.
    pub fn is_replacement(&self, source: ServerId, target: ServerId) -> bool {
        let count_workers = |server_id| Some(self.get_node(server_id)?.endpoint.worker_count);
        self.is_upgrade_pair(source, target)
            && (source.is_interim() || count_workers(target) >= count_workers(source))
    }

    /// A table that routes client packets to the nodes for which `is_kept` is true.
    pub fn filter_nodes(&self, is_kept: impl FnMut(&NodeEntry) -> bool) -> Self {
        let nodes = self.nodes.iter().copied().filter(is_kept).collect();
        Self::new(nodes, self.routers.clone())
    }

    /// Keeps [`Self::route_key`] from choosing `server_ids`, which might not decode the ID, unless
    /// no other node is serving.
    pub fn without_key_routes_to(mut self, server_ids: &[ServerId]) -> Self {
        let mut nodes = self.nodes.clone();
        nodes.retain(|node| !server_ids.contains(&node.server_id));
        if !server_ids.is_empty() && nodes.iter().any(|node| node.state == MemberState::Serving) {
            self.key_hash = Rendezvous::new(&nodes, |node| node.capacity.into());
        }
        self
    }

    /// Replaces each node's share of new handshakes. Nodes of other zones get none while a serving node
    /// of the local zone has room. [`Self::route_key`] ignores zones, because all members must agree on it.
    pub fn with_handshake_shares(mut self, get_share: impl Fn(ServerId) -> HandshakeShare) -> Self {
        let get_weight = |node: &NodeEntry| get_share(node.server_id).weight;
        let (remote_nodes, local_nodes): (Vec<_>, Vec<_>) = (self.nodes.iter().copied())
            .filter(|node| node.state == MemberState::Serving)
            .partition(|node| get_share(node.server_id).is_remote);
        let has_room = |node: &NodeEntry| node.is_reachable && get_share(node.server_id).has_room;
        self.handshake_hash = match local_nodes.iter().any(has_room) {
            true => Rendezvous::new(&local_nodes, get_weight),
            false => Rendezvous::new(&self.nodes, get_weight),
        };
        self.remote_hash = Rendezvous::new(&remote_nodes, get_weight);
        self
    }

    /// Sets [`Self::router_entries`].
    pub fn with_router_entries(mut self, router_entries: Vec<RouterEntry>) -> Self {
        self.router_entries = router_entries;
        self
    }

    /// Sets [`Self::mtu_limit`].
    pub fn with_mtu_limit(mut self, mtu_limit: Option<usize>) -> Self {
        self.mtu_limit = mtu_limit;
        self
    }

    /// Sets the processes for which [`Self::is_traffic_disabled`] is true.
    pub fn with_disabled_processes(mut self, processes: Vec<Incarnation>) -> Self {
        self.disabled_processes = processes;
        self
    }

    /// Whether `node` is another node that takes no traffic and has no connections. The IDs with its
    /// server ID are then another process's.
    pub fn is_traffic_disabled(&self, node: &NodeEntry) -> bool {
        self.disabled_processes.contains(&node.endpoint.incarnation)
    }

    /// Sets [`Self::deaths`].
    pub fn with_deaths(mut self, deaths: Arc<DeathTable>) -> Self {
        self.deaths = deaths;
        self
    }

    /// The processes that are proven dead, and the connections that have ended with them.
    #[inline]
    pub fn deaths(&self) -> &DeathTable {
        &self.deaths
    }

    /// See [`DeathTable::is_proven_dead`].
    pub fn is_proven_dead(&self, incarnation: Incarnation) -> bool {
        self.deaths.is_proven_dead(incarnation)
    }

    /// The service addresses of all known routers.
    pub fn router_entries(&self) -> &[RouterEntry] {
        &self.router_entries
    }

    /// Each router of [`Self::router_entries`] once, with all of its workers, and whether it is reachable.
    pub fn iter_router_processes(&self) -> impl Iterator<Item = (Endpoint, bool)> + Clone {
        let routers =
            (self.router_entries).chunk_by(|first, second| first.endpoint == second.endpoint);
        routers.map(|entries| {
            let endpoint = Endpoint {
                worker_count: entries[0].total_worker_count,
                ..entries[0].endpoint
            };
            (endpoint, entries[0].is_reachable)
        })
    }

    /// The measured MTU of the narrowest link to another member, if it is below `site.mtu`.
    pub fn mtu_limit(&self) -> Option<usize> {
        self.mtu_limit
    }

    /// The live nodes in every state, sorted by server ID.
    pub fn nodes(&self) -> &[NodeEntry] {
        &self.nodes
    }

    /// The routers that replies and relayed records should use.
    pub fn routers(&self) -> &[Endpoint] {
        &self.routers
    }

    /// The member that has lately confirmed node `server_id`, if the direct link to that is cut.
    pub fn get_relay(&self, server_id: ServerId) -> Option<&Relay> {
        let entry = self.relays.iter().find(|entry| entry.0 == server_id);
        entry.map(|(_, relay)| relay)
    }

    /// In a router's table, whether a node is silent or a survivor query is unfinished, so that connections
    /// may later be found to have ended.
    pub fn may_await_query_result(&self) -> bool {
        self.may_await_query_result
    }

    /// In a router's table, whether `node` has missed its latest heartbeat. That is often a false
    /// alarm, so it changes no route, and does not wait for the routing lag.
    pub fn is_overdue(&self, node: &NodeEntry) -> bool {
        self.overdue_processes.contains(&node.endpoint.incarnation)
    }

    /// Whether a live node is draining or drained.
    #[inline]
    pub fn has_drain(&self) -> bool {
        self.has_drain
    }

    /// The live node with this ID.
    #[inline]
    pub fn get_node(&self, server_id: ServerId) -> Option<&NodeEntry> {
        let index = self
            .nodes
            .binary_search_by_key(&server_id, |node| node.server_id);
        index.ok().map(|index| &self.nodes[index])
    }

    /// The socket of `channel` on `worker`, if that worker is live.
    #[inline]
    pub fn get_destination(&self, worker: WorkerId, channel: Channel) -> Option<Destination> {
        let endpoint = &self.get_node(worker.server_id)?.endpoint;
        (worker.index < endpoint.worker_count)
            .then(|| endpoint.get_destination(worker.index, channel))
    }

    /// A router worker's socket. One `selector` always gives the same one, and consecutive
    /// selectors give different routers.
    #[inline]
    pub fn select_router(&self, selector: u64, channel: Channel) -> Option<Destination> {
        let router_count = self.routers.len() as u32;
        let router = &self.routers[(selector as u32).checked_rem(router_count)? as usize];
        let worker_index = selector as u32 / router_count % u32::from(router.worker_count);
        Some(router.get_destination(worker_index as u8, channel))
    }

    /// The routing function. Returns `None` if `datagram` is too short for a QUIC header, or if no
    /// node can take it.
    ///
    /// An ID that does not decode is hashed, without the client's address, so all Initial packets
    /// of one handshake reach the same worker.
    #[inline]
    pub fn route(&self, keyring: &IdKeyring, datagram: &[u8]) -> Option<Route> {
        let id = keyring.decode_datagram(datagram);
        let worker = match &id {
            Some(id) => self.route_decoded_id(id),
            None => self.route_foreign_id(read_destination_id(datagram, keyring.id_length())?),
        }?;
        Some(Route { worker, id })
    }

    /// The issuer of `id` if it is live and not drained, and otherwise [`Self::route_key`].
    #[inline]
    pub fn route_decoded_id(&self, id: &DecodedId) -> Option<WorkerId> {
        match self.get_node(id.worker.server_id) {
            Some(node)
                if node.state != MemberState::Drained
                    && id.worker.index < node.endpoint.worker_count =>
            {
                Some(id.worker)
            }
            _ => self.route_key(id.key),
        }
    }

    /// The worker that gets a connection's packets when their ID's issuer is gone. It is the same
    /// for all IDs and client addresses of the connection, so one lookup serves them all.
    ///
    /// The worker index is the one that a handoff to that node prefers, so most connections that
    /// moved to that node need no lookup.
    pub fn route_key(&self, key: ConnectionKey) -> Option<WorkerId> {
        let (hash, candidates) = (key.to_bits(), &self.key_hash.candidates);
        let select_index = || self.key_hash.select_index(hash);
        let index = (self.key_cache).get_or_select(hash, candidates.len(), select_index)?;
        Some(candidates[index].select_worker(hash))
    }

    /// Whether another node has a greater weight for new handshakes than `server_id`.
    pub fn has_emptier_node(&self, server_id: ServerId) -> bool {
        (self.handshake_hash.get_heaviest().iter()).all(|it| it.server_id != server_id)
    }

    /// Like [`Self::route_foreign_id`], but among the nodes with the greatest weight, or among all
    /// others if `busy_node` is one of those. The choice changes each second, so a client's
    /// retransmission avoids a second busy node.
    pub fn route_past_node(
        &self,
        id: &[u8],
        busy_node: ServerId,
        now: Instant,
    ) -> Option<WorkerId> {
        let candidates = match self.has_emptier_node(busy_node) {
            true => self.handshake_hash.get_heaviest(),
            false => &self.handshake_hash.candidates,
        };
        let hash = mix_bits(hash_bytes(id) ^ (now - Instant::default()).as_secs());
        let others = candidates.iter().filter(|it| it.server_id != busy_node);
        Some(
            others
                .max_by_key(|it| mix_bits(hash ^ it.hash_seed))?
                .select_worker(hash),
        )
    }

    /// The worker for a connection ID that a client chose.
    pub fn route_foreign_id(&self, id: &[u8]) -> Option<WorkerId> {
        self.handshake_hash.select_worker(hash_bytes(id))
    }

    /// Like [`Self::route_foreign_id`], but among the serving nodes of other zones.
    pub fn route_to_other_zone(&self, id: &[u8]) -> Option<WorkerId> {
        self.remote_hash.select_worker(hash_bytes(id))
    }
}

impl Rendezvous {
    fn new(nodes: &[NodeEntry], get_weight: impl Fn(&NodeEntry) -> u64) -> Self {
        // Without a serving node, any node that holds connections can still look up an old ID.
        let has_serving_node = nodes.iter().any(|node| node.state == MemberState::Serving);
        let mut eligible: Vec<_> = nodes
            .iter()
            .filter(|node| match node.state {
                MemberState::Serving => true,
                MemberState::Cordoned | MemberState::Draining => !has_serving_node,
                MemberState::Drained => false,
            })
            .map(|node| (get_weight(node), node))
            .collect();
        eligible.sort_by_key(|&(weight, _)| weight);
        let mut candidates = Vec::with_capacity(eligible.len());
        let mut weight_classes = Vec::new();
        for class in eligible.chunk_by(|left, right| left.0 == right.0) {
            let start = candidates.len();
            weight_classes.push((class[0].0, start..start + class.len()));
            candidates.extend(class.iter().map(|(_, node)| Candidate {
                hash_seed: mix_bits(u64::from(node.server_id.0) + 1),
                server_id: node.server_id,
                worker_count: node.endpoint.worker_count,
            }));
        }
        Self {
            candidates,
            weight_classes,
        }
    }

    fn select_worker(&self, hash: u64) -> Option<WorkerId> {
        Some(self.candidates[self.select_index(hash)?].select_worker(hash))
    }

    fn get_heaviest(&self) -> &[Candidate] {
        (self.weight_classes.last()).map_or(&[], |(_, range)| &self.candidates[range.clone()])
    }

    /// The weighted score rises with the raw score, so only the best node of each weight class
    /// needs a logarithm. All releases must compute the same result.
    fn select_index(&self, hash: u64) -> Option<usize> {
        let (_, index) = self
            .weight_classes
            .iter()
            .filter_map(|(weight, range)| {
                let (score, index) = (self.candidates[range.clone()].iter().zip(range.clone()))
                    .map(|(candidate, index)| (mix_bits(hash ^ candidate.hash_seed), index))
                    .max_by_key(|(score, _)| *score)?;
                let fraction = ((score >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
                Some((*weight as f64 / -fraction.ln(), index))
            })
            .max_by(|left, right| left.0.total_cmp(&right.0))?;
        Some(index)
    }
}

impl Candidate {
    fn select_worker(&self, hash: u64) -> WorkerId {
        WorkerId {
            server_id: self.server_id,
            index: ((u64::from(hash as u32) * u64::from(self.worker_count)) >> 32) as u8,
        }
    }
}

/// An unkeyed hash that is the same in all releases.
pub fn hash_bytes(bytes: &[u8]) -> u64 {
    bytes.chunks(8).fold(bytes.len() as u64, |hash, chunk| {
        let mut word = [0; 8];
        word[..chunk.len()].copy_from_slice(chunk);
        mix_bits(hash ^ u64::from_le_bytes(word))
    })
}

/// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
#[inline]
pub fn mix_bits(mut bits: u64) -> u64 {
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
