//! Discovery, failure detection and state propagation by authenticated heartbeats.
//!
//! Every member sends every other a heartbeat. Neighbours on a ring of the nodes do so at every
//! tick, as do pairs that include a router while the site has few routers. The other pairs share a
//! fixed budget, so a node's cost does not grow with the site. A state change and a suspicion go
//! to all members at once, except that the nodes of a large site get both from a feed.

mod confirmer;
mod congestion;
mod death;
mod feed;
mod foreign_keys;
mod heartbeat;
mod join;
mod join_validation;
mod link_check;
mod load;
mod member;
mod message;
mod peer;
mod port_probe;
mod publication;
mod relays;
mod schedule;

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

pub use quic_handoff_registry::{
    Change, EvictionConfig, FIRST_ALLOCATED_ID, Lease, MAX_REASON_LENGTH, MAX_TOKEN_COUNT,
    ProcessRecord, Refusal, Registry, RegistryConfig, RemovedNodes, Storage, StorageWrite, Token,
};
use quic_handoff_routing::{
    GsoBatch, Incarnation, MemberState, MemberTable, Role, SiteKeyring, SiteReceiver, SiteSender,
};
use quic_handoff_types::{Instant, KeyringFingerprints, Random, timing};

use congestion::{Budget, NetworkState};
use death::Deaths;
pub use death::{Departure, QueryProgress, SurvivorQuery};
use feed::{ChangeLog, MAX_NOTIFIED_PEERS, Subscription};
use heartbeat::Request;
pub use join::KnownMembers;
pub use member::{JoinStatus, Location, MemberInfo};

use peer::Peer;
pub use port_probe::{BlockedPort, PortCheck};
use publication::PendingTable;

const TICK: Duration = timing::HEARTBEAT_INTERVAL;
/// A tick that is this late shows a local pause, in which other members may have stopped hearing
/// the local one.
const MIN_PAUSE: Duration = TICK.saturating_mul(3);
/// How many ticks repeat a state change before a node stops waiting for unmonitored nodes.
const ANNOUNCEMENT_REPEAT_TICKS: u64 = 2;

/// The parameters of [`Membership`].
#[derive(Clone, Debug)]
pub struct MembershipConfig {
    /// What the local member announces.
    pub local: MemberInfo,
    /// Site addresses of some other members. A node may start a site only if this is empty or has its address.
    pub seeds: Vec<SocketAddr>,
    /// The keys that authenticate heartbeats.
    pub keyring: Arc<SiteKeyring>,
    /// The MTU of the links between members.
    pub site_mtu: usize,
    /// How long [`Membership::poll_table`] withholds each change. It imitates a slow balancer.
    pub routing_lag: Duration,
}

/// The traffic of [`Channel::Control`](quic_handoff_routing::Channel::Control) so far. Bytes are UDP payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HeartbeatCounters {
    /// Datagrams sent.
    pub sent_datagrams: u64,
    /// Bytes sent.
    pub sent_bytes: u64,
    /// The messages of the registry among the sent records.
    pub sent_registry_messages: u64,
    /// Datagrams received, rejected ones included.
    pub received_datagrams: u64,
    /// Bytes received.
    pub received_bytes: u64,
}

/// One member's view of its site.
///
/// After any input, call [`poll_table`](Self::poll_table), publish the result to the workers, and
/// then call [`flush`](Self::flush), which acknowledges that table to the other members.
pub struct Membership {
    local: MemberInfo,
    /// 0 until the join is complete. Rises with each change of state or capacity.
    state_version: u32,
    /// The tick of the latest rise of `state_version`.
    announcement_tick: u64,
    /// The latest tick at which a publisher had not applied it, so that its feed may have lacked it.
    unapplied_tick: u64,
    /// Whether `state_version` is also sent to the nodes that get it from a feed.
    notifies_followers: bool,
    /// The `state_version` of the latest change of state, and of the request to be bypassed.
    state_change_version: u32,
    bypass_version: u32,
    join_status: JoinStatus,
    join: join::Join,
    join_error: Option<join_validation::JoinError>,
    /// Whether every node had answered while the local connection ID keys matched another member's.
    has_accepted_keys: bool,
    rejections: foreign_keys::Rejections,
    has_member_list: bool,
    /// The latest tick at which the local member had no member list.
    last_isolated_tick: u64,
    seeds: Vec<SocketAddr>,
    peers: BTreeMap<SocketAddr, Peer>,
    sender: SiteSender,
    receiver: SiteReceiver,
    discovery_receiver: SiteReceiver,
    requests: BTreeMap<SocketAddr, Request>,
    start_time: Instant,
    next_tick: Instant,
    /// Whether the latest tick was late by [`MIN_PAUSE`].
    was_tick_late: bool,
    tick_count: u64,
    next_member_request_tick: u64,
    member_digest: u64,
    /// The digest of the process table at the latest tick.
    process_digest: u64,
    /// The suspects at the latest tick or table change. A flush must not visit every peer.
    suspects: Vec<SocketAddr>,
    /// The monitored peers that became suspect at the latest tick.
    new_suspects: Vec<SocketAddr>,
    /// The site addresses of the live routers at the latest table change.
    routers: Vec<SocketAddr>,
    has_had_router: bool,
    /// The ticks between the heartbeats of a router and a node that is not its ring neighbour.
    router_interval: u32,
    /// Up to this tick no heartbeat is brief, because a value that routers use has changed.
    full_heartbeat_end: u64,
    network: NetworkState,
    /// The unmonitored peers that waited for a probe at the latest tick.
    overdue_peer_count: usize,
    suspicion_budget: Budget,
    overload_budget: Budget,
    /// Whether the latest `state_version` was announced with an overload.
    is_overload_announced: bool,
    routing_lag: Duration,
    is_table_stale: bool,
    /// The tick at which a router last looked for overdue nodes.
    overdue_check_tick: u64,
    pending_tables: VecDeque<PendingTable>,
    table: Arc<MemberTable>,
    counters: HeartbeatCounters,
    /// See [`Self::get_latest_peer_packet`].
    latest_peer_packet: Instant,
    deaths: Deaths,
    registry: Registry,
    change_log: ChangeLog,
    subscription: Option<Subscription>,
    site_mtu: usize,
    /// The peers and MTUs that the next flush probes.
    due_probes: Vec<(SocketAddr, usize)>,
    /// The count for each announced address, and whether it was logged.
    unanswered_discoveries: BTreeMap<SocketAddr, (u32, bool)>,
}

impl Membership {
    /// Starts to join the site. The first timeout is due at once.
    pub fn new(config: MembershipConfig, now: Instant, random: &mut Random) -> Self {
        let MembershipConfig {
            mut local,
            mut seeds,
            keyring,
            site_mtu,
            routing_lag,
        } = config;
        let is_seed = seeds.is_empty() || seeds.contains(&local.endpoint.site_address);
        seeds.retain(|&seed| seed != local.endpoint.site_address);
        let registry = Registry::new(now, local.endpoint, local.role, RegistryConfig::default());
        local.registry = Some(registry.advertisement());
        Self {
            registry,
            state_version: 0,
            state_change_version: 0,
            bypass_version: 0,
            join_status: JoinStatus::Joining,
            join: join::Join::new(local.role, is_seed),
            join_error: None,
            has_accepted_keys: false,
            rejections: Default::default(),
            has_member_list: false,
            last_isolated_tick: 0,
            seeds,
            peers: BTreeMap::new(),
            sender: SiteSender::new(keyring.clone(), site_mtu, random),
            receiver: SiteReceiver::new_control(keyring.clone(), local.endpoint.incarnation),
            discovery_receiver: SiteReceiver::new_control(keyring, Incarnation::UNKNOWN),
            requests: BTreeMap::new(),
            start_time: now,
            next_tick: now,
            was_tick_late: false,
            tick_count: 0,
            next_member_request_tick: 0,
            member_digest: 0,
            process_digest: 0,
            suspects: Vec::new(),
            new_suspects: Vec::new(),
            routers: Vec::new(),
            has_had_router: false,
            router_interval: 1,
            full_heartbeat_end: 0,
            network: NetworkState::default(),
            overdue_peer_count: 0,
            suspicion_budget: Budget::default(),
            overload_budget: Budget::default(),
            is_overload_announced: false,
            announcement_tick: 0,
            unapplied_tick: 0,
            notifies_followers: false,
            routing_lag,
            is_table_stale: true,
            overdue_check_tick: 0,
            pending_tables: VecDeque::new(),
            table: Arc::default(),
            counters: HeartbeatCounters::default(),
            latest_peer_packet: Instant::default(),
            deaths: Deaths::default(),
            change_log: ChangeLog::default(),
            subscription: None,
            site_mtu,
            due_probes: Vec::new(),
            unanswered_discoveries: BTreeMap::new(),
            local,
        }
    }

    /// What the local member announces.
    pub fn local(&self) -> &MemberInfo {
        &self.local
    }

    /// The heartbeat traffic so far.
    pub fn counters(&self) -> HeartbeatCounters {
        self.counters
    }

    /// The progress of the join.
    pub fn join_status(&self) -> JoinStatus {
        self.join_status
    }

    /// The other live nodes and routers, without the routing lag, sorted by site address.
    pub fn members(&self) -> impl Iterator<Item = &MemberInfo> {
        self.peers
            .values()
            .filter(|peer| peer.has_joined() && peer.is_live())
            .map(|peer| &peer.info)
    }

    /// Whether [`members`](Self::members) included a router at the latest
    /// [`poll_table`](Self::poll_table).
    pub fn has_router(&self) -> bool {
        !self.routers.is_empty()
    }

    /// Whether [`has_router`](Self::has_router) has ever been true.
    pub fn has_had_router(&self) -> bool {
        self.has_had_router
    }

    /// Whether the heartbeats of all of several members have stopped at once. They stay in the table
    /// for longer, because the local link is the likelier cause.
    pub fn is_isolated(&self) -> bool {
        self.network.is_isolation_confirmed()
    }

    /// The latest table that [`poll_table`](Self::poll_table) returned.
    pub fn table(&self) -> &Arc<MemberTable> {
        &self.table
    }

    /// Announces `state` to all members at once, and repeats it until each acknowledges it.
    pub fn set_state(&mut self, state: MemberState) {
        if std::mem::replace(&mut self.local.state, state) != state {
            self.local.is_bypassed &= state == MemberState::Drained;
            self.announce_change();
            if self.has_lost_routers() {
                self.notifies_followers = true;
                self.notify_peers();
            }
            self.state_change_version = self.state_version;
        }
    }

    /// Sets the [`MemberInfo::drained_id_limit`] that the next change of state announces.
    pub fn set_drained_id_limit(&mut self, limit: u32) {
        self.local.drained_id_limit = limit;
    }

    /// Announces `capacity` like a change of state. A router's changes often, so in a large site it
    /// waits for the next heartbeats.
    pub fn set_capacity(&mut self, capacity: u32) {
        if std::mem::replace(&mut self.local.capacity, capacity) != capacity {
            self.send_full_heartbeats();
            if self.local.role != Role::Router || !self.is_large_site() {
                self.announce_change();
            }
        }
    }

    /// Asks the member at `site_address` for a heartbeat at the next tick. In a large site its load
    /// and its link are otherwise checked only every few seconds.
    pub fn request_heartbeat(&mut self, site_address: SocketAddr) {
        if let Some(peer) = self.peers.get_mut(&site_address) {
            peer.expect_heartbeat();
        }
    }

    /// Sets the connection count that later heartbeats carry.
    pub fn set_load(&mut self, load: u32) {
        self.local.load = load;
    }

    /// Sets the [`MemberInfo::forwarder_macs`] that later heartbeats carry.
    pub fn set_forwarder_macs(&mut self, macs: Vec<u64>) {
        self.local.forwarder_macs = Some(macs);
    }

    /// Sets the fingerprints that later heartbeats carry. Those are rare in a large site, so there it
    /// announces them like a change of state.
    pub fn set_keyring_fingerprints(&mut self, fingerprints: KeyringFingerprints) {
        if std::mem::replace(&mut self.local.keyring_fingerprints, fingerprints) != fingerprints {
            self.is_table_stale = true;
            if self.is_large_site() {
                self.announce_change();
            }
        }
    }

    /// Replaces the site keys.
    pub fn set_keyring(&mut self, keyring: Arc<SiteKeyring>) {
        self.sender.set_keyring(keyring.clone());
        self.receiver.set_keyring(keyring.clone());
        self.discovery_receiver.set_keyring(keyring);
        self.retry_foreign_seeds();
    }

    /// Whether every router that the local member hears routes by its current state, routing lag
    /// included. True in a site without routers, and false before the join is complete.
    pub fn is_state_applied_by_routers(&self) -> bool {
        self.is_state_acknowledged(|peer| peer.info.role == Role::Router)
    }

    /// Like [`is_state_applied_by_routers`](Self::is_state_applied_by_routers), but it also waits for
    /// a serving router that has been silent for under 5 s. After a pause it routes by its old table.
    /// It does not wait for one that has not heard the local member for 5 s, and so sends it nothing.
    pub fn is_state_applied_by_recent_routers(&self) -> bool {
        self.is_state_acknowledged(|peer| peer.info.role == Role::Router && !peer.is_long_one_way())
            && self.peers.values().all(|peer| {
                let is_awaited = peer.info.role == Role::Router
                    && peer.info.state == MemberState::Serving
                    && peer.was_recently_heard()
                    && !peer.is_long_one_way();
                !is_awaited || self.has_applied_state(peer)
            })
    }

    /// Whether every node that the local member hears has applied its current state.
    ///
    /// An acknowledgement carries its sender's own state. So when this is true, each other node
    /// either shows its latest change in [`members`](Self::members), or knew the local state when
    /// it made that change. Of two nodes that start to drain at once, at least one sees the other.
    pub fn is_state_applied_by_nodes(&self) -> bool {
        self.is_state_acknowledged(|peer| peer.info.role != Role::Router)
    }

    /// Like [`is_state_applied_by_nodes`](Self::is_state_applied_by_nodes), but in a large site it
    /// waits only for the monitored nodes once the state has been repeated. The others have it in
    /// their socket buffer, or learn it from a member that reaches both.
    pub fn is_state_delivered_to_nodes(&self) -> bool {
        let start_tick = self.announcement_tick.max(self.unapplied_tick);
        // Each publisher sends its feed once in a tick, and repeats it after a drained node has stopped.
        let is_fed = self.local.is_follower() && !self.notifies_followers;
        let tick_count = match is_fed && self.local.state == MemberState::Drained {
            true => 1,
            false => ANNOUNCEMENT_REPEAT_TICKS,
        };
        let is_repeated = self.tick_count > start_tick + tick_count;
        self.is_state_acknowledged(|peer| {
            peer.info.role != Role::Router && (peer.is_monitored || !is_repeated)
        })
    }

    /// How many nodes were serving when they acknowledged the current state, and still are.
    ///
    /// Each of them counts the local state in any later decision. So if every drain waits until
    /// this is at least `n`, the drain that was announced last leaves `n` serving nodes.
    pub fn count_serving_acknowledgers(&self) -> usize {
        let is_counted = |peer: &&Peer| {
            peer.info.role != Role::Router
                && peer.info.state == MemberState::Serving
                && peer.has_joined()
                && peer.is_live()
                && peer.acknowledged_version == self.state_version
        };
        self.peers.values().filter(is_counted).count()
    }

    /// When to call [`handle_timeout`](Self::handle_timeout) and
    /// [`poll_table`](Self::poll_table) next.
    pub fn next_timeout(&self) -> Instant {
        let next_table = self
            .pending_tables
            .front()
            .map_or(Instant::NEVER, |table| table.due_time);
        self.next_tick.min(next_table)
    }

    /// Runs a tick if one is due. Pass in all received datagrams first.
    pub fn handle_timeout(&mut self, now: Instant) {
        if now < self.next_tick {
            return;
        }
        self.was_tick_late = self.is_tick_late(now);
        self.next_tick = now + TICK;
        if matches!(self.join_status, JoinStatus::Duplicate { .. }) {
            return;
        }
        self.tick_count += 1;
        self.process_digest = self.compute_process_digest();
        self.advance_peers();
        self.validate_join(now);
        self.update_subscription();
        if self.local.is_follower() && !self.is_state_acknowledged(|peer| peer.info.is_publisher())
        {
            self.unapplied_tick = self.tick_count;
        }
        self.check_links();
        self.collect_suspects();
        self.contact_seeds();
        self.answer_rejections();
        self.advance_join();
    }

    /// Passes all due heartbeats to `send_batch`, for the socket of [`Channel::Control`].
    ///
    /// [`Channel::Control`]: quic_handoff_routing::Channel::Control
    pub fn flush(&mut self, now: Instant, mut send_batch: impl FnMut(GsoBatch<'_>)) {
        self.local.uptime = now - self.start_time;
        self.queue_requested_heartbeats();
        let mut counters = self.counters;
        let mut send_batch = |gso_batch: GsoBatch<'_>| {
            counters.sent_datagrams += gso_batch.datagrams().count() as u64;
            counters.sent_bytes += gso_batch.bytes.len() as u64;
            send_batch(gso_batch);
        };
        self.sender.flush(now, &mut send_batch);
        self.send_probes(now, send_batch);
        self.counters = counters;
    }

    fn send_full_heartbeats(&mut self) {
        self.full_heartbeat_end = self.tick_count + 1 + ANNOUNCEMENT_REPEAT_TICKS;
    }

    fn is_large_site(&self) -> bool {
        self.peers.len() > MAX_NOTIFIED_PEERS
    }

    fn is_tick_late(&self, now: Instant) -> bool {
        now >= self.next_tick + MIN_PAUSE
    }

    fn is_state_acknowledged(&self, includes_peer: impl Fn(&Peer) -> bool) -> bool {
        self.join_status == JoinStatus::Joined
            && self.peers.values().all(|peer| {
                let is_awaited = includes_peer(peer) && (peer.is_heard() || !peer.is_resolved());
                !is_awaited || self.has_applied_state(peer)
            })
    }

    fn has_applied_state(&self, peer: &Peer) -> bool {
        peer.acknowledged_version == self.state_version || self.has_applied_bypass(peer)
    }

    fn announce_change(&mut self) {
        self.is_table_stale = true;
        if self.join_status != JoinStatus::Joined {
            return;
        }
        self.state_version += 1;
        self.announcement_tick = self.tick_count;
        self.notifies_followers = false;
        self.notify_peers();
    }

    fn notify_peers(&mut self) {
        for (&address, peer) in &mut self.peers {
            if peer.is_heard() && (self.notifies_followers || !peer.shares_feed(&self.local)) {
                peer.expect_heartbeat();
                // A follower acknowledges only on request.
                self.requests.entry(address).or_default().requests_reply |= peer.info.is_follower();
            }
        }
    }
}
