//! The registry of a site's processes, replicated by Raft, without sockets, disks or clocks.
//!
//! Up to five members vote. Their leader registers the processes that it hears, and evicts those whose
//! leases have ended. Every member fetches a copy of the state with the request that renews its lease.
//! No packet and no handoff waits for the registry.

mod admission;
mod follower;
mod founding;
mod leader;
mod lease;
mod log_store;
mod message;
mod replica;
mod state;
mod storage;
mod sync;
mod view;
mod voters;

use std::net::SocketAddr;
use std::time::Duration;

use prost::Message as _;
use protobuf::Message as _;
use quic_handoff_routing::{Endpoint, Incarnation, Role};
use quic_handoff_types::{Instant, Random, ServerId, timing};
use rand::{RngExt, SeedableRng};

pub use admission::{
    Change, FIRST_ALLOCATED_ID, MAX_TOKEN_COUNT, Outcome, Refusal, RemovedNodes, Token,
};
use follower::Follower;
use founding::{Founding, RegistryId};
use leader::Leader;
pub use lease::Lease;
use lease::LeaseTimer;
use log_store::LogStore;
use message::{Body, Envelope, Outbox, RaftMessage};
use replica::Replica;
use state::HoldValue;
pub use state::ProcessRecord;
use storage::{Processes, RestoredData, Writes};
pub use storage::{Storage, StorageWrite};
pub use view::{Advertisement, Member, SiteView};

const TICK: Duration = timing::HEARTBEAT_INTERVAL;
/// A client's idle timeout is at least three probe timeouts, however short the configured one is.
const IDLE_TIMEOUT_MARGIN: Duration = Duration::from_secs(10);
/// The longest reason of a hold in bytes. A snapshot with one for each of 400 nodes fits in a message.
pub const MAX_REASON_LENGTH: usize = 48;
/// Bounds the rate of the writes that nothing waits for.
const RECORDS_PER_STORAGE_TICK: u64 = 20;

/// The settings of a member's [`Registry`].
#[derive(Clone, Debug, Default)]
pub struct RegistryConfig {
    /// What the process has found on its disk.
    pub storage: Storage,
    /// Whether the process exists only during an upgrade in place, and so never votes.
    pub is_interim: bool,
    /// Whether the node's application has groups.
    pub uses_groups: bool,
    /// How silent nodes are evicted.
    pub eviction: EvictionConfig,
}

/// The settings that a reload can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EvictionConfig {
    /// The silence after which the node is evicted. A router's applies to the nodes without one.
    pub timeout: Option<Duration>,
    /// The node's `max_idle_timeout`, from which the default `timeout` follows.
    pub idle_timeout: Duration,
    /// Whether the node has a fence command.
    pub can_fence: bool,
}

impl EvictionConfig {
    /// A client's first packet after the last one that it has received restarts its idle timer, so its
    /// connection can outlast its node by twice `idle_timeout`.
    fn compute_default_timeout(&self) -> Duration {
        2 * self.idle_timeout + IDLE_TIMEOUT_MARGIN
    }
}

impl Default for EvictionConfig {
    fn default() -> Self {
        Self {
            timeout: None,
            idle_timeout: Duration::from_secs(60),
            can_fence: false,
        }
    }
}

/// One member's part of the registry.
///
/// Call [`advance_tick`](Self::advance_tick) at every heartbeat interval once the member has joined. After any
/// input, call [`poll_messages`](Self::poll_messages) and [`poll_write`](Self::poll_write).
pub struct Registry {
    local: Endpoint,
    role: Role,
    config: RegistryConfig,
    random: Random,
    advertisement: Advertisement,
    tick_count: u64,
    /// The member has one from the first message of a leader that has chosen it.
    replica: Option<Replica>,
    leader: Option<Leader>,
    follower: Follower,
    lease: LeaseTimer,
    founding: Founding,
    /// The local node's hold, until its copy has it.
    requested_hold: Option<HoldValue>,
    may_hold_groups: bool,
    /// The changes without an outcome, each with the time of its request.
    requested_changes: Vec<(Change, Instant)>,
    /// What the member's earlier process knew beyond its copy.
    restored_processes: Processes,
    restored_version: u64,
    /// What this process knows beyond its copy.
    unregistered_processes: Processes,
    /// Rises with each change of [`Self::iter_processes`].
    revision: u64,
    writes: Writes,
    outbox: Outbox,
    has_work: bool,
}

impl Registry {
    /// Creates the part of the process `local`. It draws its random numbers from its incarnation.
    pub fn new(now: Instant, local: Endpoint, role: Role, mut config: RegistryConfig) -> Self {
        let mut random = Random::seed_from_u64(local.incarnation.0);
        let storage = std::mem::take(&mut config.storage);
        let mut registry = Self {
            advertisement: Advertisement {
                replica_id: u64::from(!config.is_interim) * random.random_range(1..=u64::MAX),
                has_storage: !matches!(storage, Storage::Unavailable),
                has_lost_state: matches!(storage, Storage::Lost | Storage::Current(_)),
                uses_groups: config.uses_groups,
                ..Advertisement::default()
            },
            local,
            role,
            config,
            random,
            tick_count: 0,
            replica: None,
            leader: None,
            follower: Follower::default(),
            lease: LeaseTimer::new(now),
            founding: Founding::default(),
            requested_hold: None,
            may_hold_groups: false,
            requested_changes: Vec::new(),
            restored_processes: Processes::new(),
            restored_version: 0,
            unregistered_processes: Processes::new(),
            revision: 1,
            writes: Writes::default(),
            outbox: Vec::new(),
            has_work: false,
        };
        registry.writes.has_storage = registry.advertisement.has_storage;
        if let Storage::Current(bytes) = storage
            && let Some(data) = RestoredData::decode(&bytes)
        {
            let advertisement = &mut registry.advertisement;
            (advertisement.replica_id, advertisement.registry_id) =
                (data.replica_id, data.copy_id.0);
            advertisement.has_lost_state = false;
            registry.restored_version = data.copy.version();
            registry.follower = Follower::restore(data.copy_id, data.copy);
            (registry.replica, registry.restored_processes) = (data.replica, data.unregistered);
        }
        registry.update_eviction_timeout(now, None, false);
        registry
    }

    /// What the member's heartbeats must carry.
    pub fn advertisement(&self) -> Advertisement {
        self.advertisement
    }

    /// Applies reloaded settings from the next tick on.
    pub fn set_eviction_config(&mut self, config: EvictionConfig) {
        self.config.eviction = config;
    }

    /// Chooses the eviction timeout, given the advertisements of `routers`. With `is_exempt`, only a proof
    /// evicts the node.
    pub fn update_eviction_timeout(
        &mut self,
        now: Instant,
        routers: impl IntoIterator<Item = Advertisement>,
        is_exempt: bool,
    ) {
        let get_router_timeout = || {
            (routers
                .into_iter()
                .filter_map(|it| it.get_eviction_timeout()))
            .max()
        };
        let timeout = match (self.role, self.config.eviction.timeout) {
            (Role::Node(_), _) if is_exempt => None,
            (Role::Node(_), None) => {
                get_router_timeout().or(Some(self.config.eviction.compute_default_timeout()))
            }
            (_, timeout) => timeout,
        };
        self.advertisement.can_fence = self.config.eviction.can_fence && !self.config.is_interim;
        let timeout_ms = timeout.map_or(0, |it| it.as_millis() as u64);
        let previous_ms =
            std::mem::replace(&mut self.advertisement.eviction_timeout_ms, timeout_ms);
        let registered = self.get_process(self.local.incarnation);
        if previous_ms == 0
            && timeout_ms > 0
            && registered.is_none_or(|it| it.eviction_timeout.is_none())
        {
            self.lease.start_time = now;
        }
    }

    /// The registered processes, and those that the member's earlier process knew.
    pub fn iter_processes(&self) -> impl Iterator<Item = &ProcessRecord> {
        let (copy, restored) = (self.follower.copy.processes(), &self.restored_processes);
        let registered = copy.iter().filter(|it| !restored.contains_key(it.0));
        registered.map(|it| it.1).chain(restored.values())
    }

    /// The registered process `incarnation`.
    pub fn get_process(&self, incarnation: Incarnation) -> Option<&ProcessRecord> {
        self.follower.copy.processes().get(&incarnation)
    }

    /// A number that rises with each change of [`iter_processes`](Self::iter_processes).
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// Orders the members' copies: the registry's ID, and the version of its latest change.
    pub fn get_copy_version(&self) -> (u64, u64) {
        (self.follower.copy_id.0, self.follower.copy.version())
    }

    /// The site addresses of the voters in the member's copy.
    pub fn iter_voters(&self) -> impl Iterator<Item = SocketAddr> {
        self.follower.copy.voters().values().copied()
    }

    /// The site address of the leader, if it has lately answered with the support of a majority.
    pub fn get_leader(&self, now: Instant) -> Option<SocketAddr> {
        let leader = (self.follower.leader).filter(|_| self.lease.is_copy_current(now));
        leader.map(|it| it.site_address)
    }

    /// Whether a leader has ever answered this process.
    pub fn has_synchronized(&self) -> bool {
        self.lease.granted_at.is_some()
    }

    /// Whether the member votes in a registry that has lately had a quorum.
    pub fn is_voter(&self, now: Instant) -> bool {
        let is_listed = (self.follower.copy.voters()).contains_key(&self.advertisement.replica_id);
        let is_leader = self.leader.is_some();
        self.lease.is_copy_current(now)
            && (is_leader
                || self
                    .replica
                    .as_ref()
                    .map_or(is_listed, |it| is_listed && it.is_voter()))
    }

    /// Whether the local node is in the directory of groups.
    pub fn may_hold_groups(&self) -> bool {
        self.may_hold_groups
    }

    /// Sets that, and tells the leader of a change at once. Silence evicts such a node also after its drain.
    pub fn set_may_hold_groups(&mut self, now: Instant, may_hold_groups: bool) {
        if std::mem::replace(&mut self.may_hold_groups, may_hold_groups) != may_hold_groups
            && let Some(leader) = self
                .follower
                .leader
                .filter(|_| self.lease.is_copy_current(now))
        {
            self.send_request(now, leader);
        }
    }

    /// Whether a directory of groups has run with this registry, or with one that it has replaced. The
    /// registry then lists every node that may hold groups, which one that a partition has created does not.
    pub fn has_directory(&self) -> bool {
        self.follower.copy.has_directory()
    }

    /// The reason of the local member's hold, if its copy has one.
    pub fn get_hold(&self) -> Option<String> {
        self.follower.copy.get_hold(self.get_hold_key()).reason
    }

    /// The nodes that have a hold, each with its reason.
    pub fn iter_node_holds(&self) -> impl Iterator<Item = (ServerId, String)> {
        let copy = &self.follower.copy;
        (copy.iter_keys(state::Table::Holds))
            .filter_map(|key| Some((ServerId(key.try_into().ok()?), copy.get_hold(key).reason?)))
    }

    fn get_hold_key(&self) -> u64 {
        let address = quic_handoff_routing::encode_address(self.local.site_address);
        state::compute_hold_key(self.role.server_id(), &address)
    }

    /// Asks the leader to store the local member's hold, or with `None` to end it, until its copy shows that.
    pub fn request_hold(&mut self, reason: Option<String>) -> Result<(), String> {
        if let Some(length) =
            (reason.as_ref().map(String::len)).filter(|&it| it > MAX_REASON_LENGTH)
        {
            return Err(format!(
                "the reason has {length} bytes, but the maximum is {MAX_REASON_LENGTH}"
            ));
        }
        if self.requested_hold.is_some() || reason != self.get_hold() {
            self.requested_hold = Some(HoldValue { reason });
            self.follower.next_request_tick = 0;
        }
        Ok(())
    }

    /// Whether the latest [`request_hold`](Self::request_hold) is not committed yet.
    pub fn is_hold_pending(&self) -> bool {
        self.requested_hold.is_some()
    }

    /// The node's lease.
    pub fn get_lease(&self) -> Lease {
        let registered = self.get_process(self.local.incarnation);
        // The leader may not have the latest timeout yet.
        let timeouts = (self.advertisement.get_eviction_timeout().into_iter())
            .chain(registered.and_then(|it| it.eviction_timeout));
        match timeouts.min() {
            _ if registered.is_some_and(|it| it.is_dead) => Lease {
                end: Instant::default(),
                copy_end: Instant::default(),
            },
            None => Lease::UNLIMITED,
            Some(timeout) => self.lease.get_lease(timeout),
        }
    }

    /// Whether `process` can no longer act on a copy that lacks the local process.
    pub fn is_local_process_known_to(&self, now: Instant, process: Incarnation) -> bool {
        self.lease.have_earlier_copies_expired(now)
            && (self.get_process(process)).is_some_and(|it| it.eviction_timeout.is_some())
    }

    /// Records the word of an operator or of the fence command that the machine at `address` is off.
    /// If that leaves no majority of voters, and no node is silent, the site replaces its registry.
    pub fn record_stopped_machine(&mut self, address: SocketAddr) {
        self.founding.stopped_addresses.insert(address);
    }

    /// Creates a registry from the member's copy, with the member as its only voter. The other members
    /// leave theirs for it. The previous voters must be unable to form a majority.
    pub fn replace_registry(&mut self, view: &impl SiteView) {
        let members = view.list_members();
        let advertisements = members.iter().filter_map(|it| it.advertisement);
        let previous = (advertisements.map(|it| it.get_registry_id()))
            .chain(self.replica.as_ref().map(|it| it.registry_id))
            .fold(self.follower.copy_id, RegistryId::max);
        let id = RegistryId::generate(previous, view.has_most_seeds(), &mut self.random);
        let (replica_id, mut state) = (self.advertisement.replica_id, self.follower.copy.clone());
        let voters = [(replica_id, self.local.site_address)].into();
        let processes = leader::list_changes(&state, view.list_processes());
        let records = processes.into_values().map(ProcessRecord::to_record);
        state.apply_entry(records.chain([state::encode_voters(&voters)]).collect());
        match previous {
            RegistryId::NONE => tracing::info!("creating the site's registry"),
            _ => tracing::warn!("replacing the site's registry, which has lost its quorum"),
        }
        self.set_replica(Replica::new(
            id,
            replica_id,
            LogStore::create(replica_id, state),
        ));
        self.founding.reset();
    }

    /// Runs the timers.
    pub fn advance_tick(&mut self, now: Instant, view: &impl SiteView) {
        self.tick_count += 1;
        self.has_work = true;
        let is_voter = self.replica.as_ref().is_some_and(Replica::is_voter);
        let needs_members =
            is_voter || self.follower.attempt_count > 0 || self.follower.leader.is_none();
        let members = if needs_members {
            view.list_members()
        } else {
            Vec::new()
        };
        if self.should_found(now, &members, view) {
            self.replace_registry(view);
        }
        if let Some(replica) = &mut self.replica {
            if is_voter {
                replica.update_endpoints(&members);
            }
            replica.advance_tick(now, &mut self.random);
        }
        if let Some(leader) = &mut self.leader {
            leader.advance_tick();
        }
        if self.follower.attempt_count > 0 && self.is_in_every_majority() {
            self.lease.veto_time = now;
        }
        self.send_due_requests(now, &members);
    }

    /// Notes that the view has changed. A leader then proposes that at once.
    pub fn record_view_change(&mut self) {
        self.has_work |= self.leader.is_some();
    }

    /// Stores what the member knows beyond its copy, so that its next process knows it without a quorum.
    pub fn store_unregistered_processes(&mut self, view: &impl SiteView) {
        if self.writes.has_storage {
            let processes = leader::list_changes(&self.follower.copy, view.list_processes());
            if self.unregistered_processes != processes {
                self.unregistered_processes = processes;
                self.writes.request_write();
            }
        }
    }

    /// Handles a message of another member. Returns `None` if it is malformed.
    pub fn handle_message(&mut self, now: Instant, sender: Endpoint, bytes: &[u8]) -> Option<()> {
        self.handle_body(now, sender, Envelope::decode(bytes).ok()?.body?)
    }

    /// Does the work that is due, and returns the messages to send.
    pub fn poll_messages(
        &mut self,
        now: Instant,
        view: &impl SiteView,
    ) -> Vec<(Endpoint, Vec<u8>)> {
        let mut messages = Vec::new();
        loop {
            self.advance_replica(now, view);
            if self.outbox.is_empty() {
                return messages;
            }
            for (recipient, body) in std::mem::take(&mut self.outbox) {
                if recipient.incarnation == self.local.incarnation {
                    self.handle_body(now, recipient, body);
                } else {
                    messages.push((recipient, Envelope { body: Some(body) }.encode_to_vec()));
                }
            }
        }
    }

    /// The next write. With `is_last`, for a process that exits, it does not wait for the previous one.
    pub fn poll_write(&mut self, is_last: bool) -> Option<StorageWrite> {
        // The data must not look current before the member has caught up.
        let can_write = !self.advertisement.has_lost_state || self.replica.is_some();
        let is_due = is_last || self.writes.is_write_required() || self.is_storage_tick();
        let number = (can_write && is_due).then(|| self.writes.start_write(is_last))??;
        let bytes = storage::encode_data(
            self.advertisement.replica_id,
            self.replica.as_ref(),
            self.follower.copy_id,
            &self.follower.copy,
            (self.restored_processes.values()).chain(self.unregistered_processes.values()),
        );
        Some(StorageWrite { number, bytes })
    }

    /// Notes that the write with this `number` will survive a power failure.
    pub fn confirm_write(&mut self, number: u64) {
        self.writes.confirm_write(number);
    }

    /// Whether the changes that nothing waits for are stored in this tick. A large site changes often.
    pub fn is_storage_tick(&self) -> bool {
        let interval = 1 + (self.follower.copy.count_current_records() / RECORDS_PER_STORAGE_TICK);
        (self.tick_count.wrapping_add(self.local.incarnation.0)).is_multiple_of(interval)
    }

    /// Whether nothing can be committed without the local replica.
    fn is_in_every_majority(&self) -> bool {
        (self.replica.as_ref())
            .is_some_and(|replica| replica.can_veto_eviction(self.local.incarnation))
    }

    fn should_found(&mut self, now: Instant, members: &[Member], view: &impl SiteView) -> bool {
        // A voter's own state is newer than its copy.
        let replica = self.replica.as_ref().filter(|it| it.is_voter());
        let voters = replica.map_or(&self.follower.copy, Replica::state).voters();
        !self.lease.is_copy_current(now)
            && (self.founding).advance_tick(&self.local, voters, members, view)
    }

    fn set_replica(&mut self, replica: Option<Replica>) {
        (self.replica, self.leader) = (replica, None);
        self.writes.require_write();
    }

    fn handle_body(&mut self, now: Instant, sender: Endpoint, body: Body) -> Option<()> {
        match body {
            Body::Raft(message) => self.handle_raft_message(sender, &message)?,
            Body::SyncRequest(request) => self.handle_request(now, sender, request)?,
            Body::SyncResponse(response) => self.handle_response(now, sender, response)?,
            Body::ChangeNotice(()) => self.send_request(now, sender),
            Body::OutageQuery(number) => self.answer_outage_query(now, sender, number),
            // After the end of its lease the node may be evicted already, which only a leader knows.
            Body::OutageConfirmation(_) if now >= self.get_lease().end => {}
            Body::OutageConfirmation(number) => {
                let query_time = Instant::from_micros(number).min(now);
                let (count, copy) = (self.count_required_confirmations(), &self.follower.copy);
                (self.lease).record_confirmation(sender.incarnation, query_time, count, copy);
            }
        }
        Some(())
    }

    fn handle_raft_message(&mut self, sender: Endpoint, message: &RaftMessage) -> Option<()> {
        let (id, replica_id) = (
            RegistryId(message.registry_id),
            self.advertisement.replica_id,
        );
        let message = raft::eraftpb::Message::parse_from_bytes(&message.bytes).ok()?;
        if message.to != replica_id || id < self.follower.copy_id {
            return Some(());
        }
        if self.replica.as_ref().is_none_or(|it| it.registry_id < id) {
            self.set_replica(Replica::new(id, replica_id, LogStore::default()));
        }
        // The next change of the voters waits until a replica has caught up.
        self.has_work |= message.get_msg_type() == raft::eraftpb::MessageType::MsgAppendResponse;
        if let Some(replica) = self.replica.as_mut().filter(|it| it.registry_id == id)
            && !replica.handle_message(sender, message)
        {
            tracing::warn!(
                "the stored registry is older than this member's last vote, so it catches up as a new replica"
            );
            self.advertisement.replica_id = self.random.random_range(1..=u64::MAX);
            self.set_replica(None);
        }
        Some(())
    }

    fn advance_replica(&mut self, now: Instant, view: &impl SiteView) {
        let Some(replica) = &mut self.replica else {
            return;
        };
        let version = replica.state().version();
        loop {
            self.has_work |= replica.poll_output(&mut self.writes, &mut self.outbox);
            if std::mem::take(&mut replica.has_new_configuration) {
                replica.update_endpoints(&view.list_members());
            }
            let term = replica.get_leader_term();
            if term != self.leader.as_ref().map(|leader| leader.term) {
                self.leader = term.map(Leader::new);
            }
            let Some(leader) = self.leader.as_mut().filter(|_| self.has_work) else {
                break;
            };
            self.has_work = false;
            if replica.can_propose() {
                let members = view.list_members();
                leader.propose_changes(replica, &members, view);
            } else if replica.get_quorum_time().is_none() {
                replica.confirm_leadership(now);
            }
        }
        let is_new_leader =
            replica.get_quorum_time().is_some() && self.follower.leader != Some(self.local);
        if replica.get_quorum_time().is_some()
            && (replica.state().version() != version || is_new_leader)
        {
            self.follower.leader = Some(self.local);
            self.send_request(now, self.local);
        }
    }
}
