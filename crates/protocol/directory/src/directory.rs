//! The entry point of the crate: it encodes messages, repeats them, and chooses the leaders.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_peer::Backoff;
use quic_handoff_types::mutation::Mutation;
use quic_handoff_types::{Instant, Random, ServerId, WorkerId};
use rand::RngExt;
use rand::seq::SliceRandom;

use crate::identifiers::SHARD_COUNT;
use crate::machine::{Ballot, GroupRegistry, Location, Outbox, RegistryMessage};
use crate::message::{Envelope, Message};
use crate::registration::Registration;
use crate::{GroupId, Holder, HolderState, NameHash, Process, Resolution};

/// The first bytes of the directory's peer messages.
pub const MESSAGE_PREFIX: [u8; 2] = [1, 0x40];

const FIRST_REPEAT_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(200);
/// The most requests that leave at once, so that their answers fit the socket's buffer.
pub(crate) const MAX_BURST_LENGTH: usize = 256;
/// The least time between a worker's recoveries of one shard. Two nodes that disagree about the leader
/// then take turns.
const RECOVERY_INTERVAL: Duration = Duration::from_millis(250);
/// A location is outdated if its own holder has been asking for the group for this long. An update
/// from the group's next holder takes far less.
const DOUBT_TIMEOUT: Duration = Duration::from_millis(500);

/// What membership says about the site. It can take a live node for absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// The site address that the local process has bound.
    pub local_address: SocketAddr,
    /// The live nodes that use groups, including the local one once it has joined.
    pub nodes: Vec<SiteNode>,
    /// Whether `nodes` is known to have every node that uses groups: each live one has said whether
    /// it does, and no member remembers a silent one.
    pub has_all_nodes: bool,
    /// The silent nodes that membership remembers, for the log.
    pub silent_nodes: Vec<ServerId>,
    /// The nodes that the local node knew before its restart, and has not heard since. They may run
    /// a directory, so this process neither bootstraps one nor confirms another bootstrapping process's registry.
    pub absent_nodes: Vec<ServerId>,
    /// The configured seeds that are not live members.
    pub absent_seeds: Vec<SocketAddr>,
}

/// A live node that uses groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SiteNode {
    /// Its process.
    pub process: Process,
    /// Whether it is draining or drained, so that its shards should go to other nodes.
    pub is_leaving: bool,
    /// Whether it is drained.
    pub is_drained: bool,
}

impl Site {
    /// Whether `process` should be in the registry.
    pub(crate) fn is_member(&self, process: Process) -> bool {
        (self.nodes.iter()).any(|node| node.process == process && !node.is_drained)
    }

    /// Rendezvous hashing, which prefers the nodes that are staying.
    fn select_leader(&self, shard: u8) -> Option<Process> {
        let compute_rank = |node: &&SiteNode| {
            let seed = u64::from(node.process.server_id.0) << 8 | u64::from(shard);
            // Every release must compute the same: three rounds of multiplicative hashing.
            let mix = |value: u64| (value ^ value >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let hash = mix(mix(mix(seed)));
            (!node.is_drained, !node.is_leaving, hash)
        };
        Some(self.nodes.iter().max_by_key(compute_rank)?.process)
    }
}

/// The leader and the timers of one shard.
#[derive(Clone, Copy, Default)]
struct Shard {
    /// The process that membership makes the leader.
    leader: Option<Process>,
    next_recovery_at: Instant,
    /// The ballot and the round that were last polled, and when to repeat that.
    polls: Option<((Ballot, u32), Backoff)>,
    report: Option<Backoff>,
}

/// One worker's part of the directory.
///
/// Call [`poll`](Self::poll) after any other method that takes `&mut self`, and at
/// [`next_timeout`](Self::next_timeout).
pub struct Directory {
    local: Holder,
    random: Random,
    worker_count: u8,
    group_registry: GroupRegistry,
    /// Only the first worker has it.
    registration: Option<Registration>,
    /// The registry's version and whether it was registered, when the recoveries last got it.
    applied_process_registry: (u32, bool),
    /// The latest [`Message::Permit`].
    permit: u32,
    shards: Vec<Shard>,
    /// The locations whose holders have asked for their group, and since when.
    doubts: BTreeMap<NameHash, (Location, Instant)>,
    /// The same, oldest first.
    doubt_times: VecDeque<(Instant, NameHash)>,
    outdated_shards: BTreeSet<u8>,
    registry_outbox: Outbox,
    outbox: Vec<(Holder, Message)>,
    resolutions: VecDeque<(NameHash, Resolution)>,
    /// When the registry needs attention, and when the shards do.
    registration_due_at: Instant,
    shards_due_at: Instant,
}

impl Directory {
    /// Creates the directory of worker `local`, whose process has `worker_count` workers. It does
    /// nothing until it gets a [`Site`].
    pub fn new(local: Holder, worker_count: u8, random: Random) -> Self {
        Self {
            local,
            random,
            worker_count,
            group_registry: GroupRegistry::new(local),
            registration: None,
            applied_process_registry: (0, false),
            permit: 0,
            shards: Vec::new(),
            doubts: BTreeMap::new(),
            doubt_times: VecDeque::new(),
            outdated_shards: BTreeSet::new(),
            registry_outbox: Vec::new(),
            outbox: Vec::new(),
            resolutions: VecDeque::new(),
            registration_due_at: Instant::NEVER,
            shards_due_at: Instant::NEVER,
        }
    }

    /// Replaces the view of the site. The worker should get one whenever membership changes, also
    /// by a proof of death.
    pub fn set_site(&mut self, now: Instant, site: Site) {
        self.shards.resize(SHARD_COUNT.into(), Shard::default());
        for (shard, state) in (0..).zip(&mut self.shards) {
            state.leader = site.select_leader(shard);
        }
        if self.local.index > 0 {
            return;
        }
        (self.registration_due_at, self.shards_due_at) = Default::default();
        match &mut self.registration {
            Some(registration) => registration.site = site,
            None => {
                let registration =
                    Registration::new(now, self.local.process, self.worker_count, site);
                self.registration = Some(registration);
            }
        }
    }

    /// Whether the worker may create or prepare a group.
    pub fn can_hold_groups(&self) -> bool {
        self.permit % 2 == 1
    }

    /// Whether the process is drained, and some live node does not know yet that it has left.
    pub fn is_departure_pending(&self) -> bool {
        (self.registration.as_ref()).is_some_and(Registration::is_departure_pending)
    }

    /// Records that the worker has prepared or activated `group`. Before it prepares one,
    /// [`can_hold_groups`](Self::can_hold_groups) must be true.
    pub fn hold_group(&mut self, group: GroupId, holder_state: HolderState) {
        (self.group_registry).hold_group(group, holder_state, &mut self.registry_outbox);
    }

    /// Records that `group` has been discarded, or that its handoff from here is over.
    pub fn release_group(&mut self, group: GroupId) {
        self.group_registry.release_group(group);
    }

    /// Records that `group`, which ran here, has ended.
    pub fn end_group(&mut self, group: GroupId) {
        self.group_registry
            .end_group(group, &mut self.registry_outbox);
    }

    /// Asks once where `name` is. It gets no answer while the site cannot tell. With `may_create`,
    /// an answer can be [`Resolution::Create`] until [`withdraw_claim`](Self::withdraw_claim).
    pub fn send_query(&mut self, name: NameHash, may_create: bool) {
        let nonce = (may_create && self.can_hold_groups()).then(|| self.random.random());
        let mut queries = Vec::new();
        self.group_registry.send_query(name, nonce, &mut queries);
        // The promised leader may have died before the rightful one has heard of its ballot.
        let shard = self.shards.get(usize::from(name.get_shard()));
        if let Some(leader) = shard.and_then(|shard| shard.leader)
            && let Some((_, query)) = queries.first().filter(|query| query.0.process != leader)
        {
            queries.push((leader.get_first_worker(), query.clone()));
        }
        self.registry_outbox.append(&mut queries);
    }

    /// Asks once whether no group has `name`. Unlike [`Resolution::Absent`], the answer
    /// [`Resolution::AbsentSince`] names its query by `number`.
    pub fn confirm_absence(&mut self, name: NameHash, number: u64) {
        if let Some(ballot) = self.group_registry.get_promised_ballot(name.get_shard()) {
            let query = Message::AbsenceQuery(name, number);
            self.outbox.push((ballot.leader.get_first_worker(), query));
        }
    }

    /// Stops offering to create `name`.
    pub fn withdraw_claim(&mut self, name: NameHash) {
        self.group_registry.withdraw_claims(Some(name));
    }

    /// The next answer to a query.
    pub fn poll_resolution(&mut self) -> Option<(NameHash, Resolution)> {
        self.resolutions.pop_front()
    }

    /// Handles a peer message that starts with [`MESSAGE_PREFIX`]. `origin` must be authenticated as
    /// a member of the site. Returns `None` if it is malformed or for another process.
    pub fn handle_message(&mut self, now: Instant, origin: WorkerId, bytes: &[u8]) -> Option<()> {
        let envelope: Envelope = postcard::from_bytes(bytes.strip_prefix(&MESSAGE_PREFIX)?).ok()?;
        let process = Process {
            server_id: origin.server_id,
            incarnation: envelope.sender_incarnation,
        };
        let index = origin.index;
        (envelope.receiver_incarnation == self.local.process.incarnation)
            .then(|| self.dispatch_message(now, Holder { process, index }, envelope.message))
    }

    /// When [`poll`](Self::poll) or [`poll_resolution`](Self::poll_resolution) has work. It can be
    /// in the past.
    #[inline]
    pub fn next_timeout(&self) -> Instant {
        match self.resolutions.is_empty() {
            true => self.get_poll_time(),
            false => Instant::default(),
        }
    }

    #[inline]
    fn get_poll_time(&self) -> Instant {
        if self.outbox.is_empty() && self.registry_outbox.is_empty() {
            self.registration_due_at.min(self.shards_due_at)
        } else {
            Instant::default()
        }
    }

    /// Does the work that is due, and passes each message to `send`. `is_proven_dead` must never be
    /// true for a process that can run again.
    pub fn poll(
        &mut self,
        now: Instant,
        is_proven_dead: impl Fn(Process) -> bool,
        mut send: impl FnMut(WorkerId, &[u8]),
    ) {
        while self.get_poll_time() <= now {
            if self.registration_due_at <= now {
                self.poll_registration(now, &is_proven_dead);
            }
            if self.shards_due_at <= now {
                self.shards_due_at = Instant::NEVER;
                (0..self.shards.len() as u8).for_each(|shard| self.poll_shard(now, shard));
            }
            for (receiver, message) in std::mem::take(&mut self.registry_outbox) {
                if let RegistryMessage::Report { shard, .. } = message
                    && let Some(state) = self.shards.get_mut(usize::from(shard))
                {
                    let repeat = state.report.get_or_insert(start_backoff(now));
                    self.shards_due_at = self.shards_due_at.min(repeat.due_at);
                }
                self.outbox
                    .push((receiver, Message::GroupRegistry(message)));
            }
            for (receiver, message) in std::mem::take(&mut self.outbox) {
                if receiver == self.local {
                    self.dispatch_message(now, receiver, message);
                    continue;
                }
                let envelope = Envelope {
                    sender_incarnation: self.local.process.incarnation,
                    receiver_incarnation: receiver.process.incarnation,
                    message,
                };
                let bytes = postcard::to_extend(&envelope, MESSAGE_PREFIX.to_vec());
                send(receiver.into(), &bytes.expect("a vector can grow"));
            }
        }
    }

    fn dispatch_message(&mut self, now: Instant, sender: Holder, message: Message) {
        let is_local = sender.process == self.local.process;
        match (message, &mut self.registration) {
            (Message::GroupRegistry(message), _) => {
                return self.handle_registry(now, sender, &message);
            }
            (Message::AbsenceQuery(name, number), _) => {
                if let Some((ballot, _, true)) = self.group_registry.get_recovery(name.get_shard())
                    && self.group_registry.find_group(name).is_none()
                {
                    (self.outbox).push((sender, Message::Absence(name, number, ballot)));
                }
                return;
            }
            (Message::Absence(name, number, ballot), _) => {
                // The leader of a later ballot may have granted the name.
                if self.group_registry.get_promised_ballot(name.get_shard()) == Some(ballot) {
                    (self.resolutions).push_back((name, Resolution::AbsentSince(number)));
                }
                return;
            }
            (Message::Permit(permit), _) if is_local && permit >= self.permit => {
                self.permit = permit;
                if !self.can_hold_groups() {
                    self.group_registry.withdraw_claims(None);
                }
                if self.can_hold_groups() || self.group_registry.is_empty() {
                    self.outbox.push((sender, Message::PermitAck(permit)));
                }
                return;
            }
            (Message::PermitAck(permit), Some(registration)) if is_local => {
                if let Some(known) =
                    (registration.acknowledged_permits).get_mut(sender.index as usize)
                {
                    *known = permit.max(*known);
                }
            }
            (Message::Hello(hello), Some(registration)) => {
                let mut welcome = registration
                    .process_registry
                    .handle_hello(sender.process, &hello);
                if !registration.process_registry.is_registered()
                    && !registration.site.absent_nodes.is_empty()
                {
                    welcome.remove_comparison();
                }
                self.outbox.push((sender, Message::Welcome(welcome)));
            }
            (Message::Welcome(welcome), Some(registration)) => {
                registration
                    .process_registry
                    .handle_welcome(sender.process, &welcome);
            }
            _ => return,
        }
        // The recoveries must know a newcomer before it learns that it is in the registry.
        self.apply_process_registry();
        self.registration_due_at = Instant::default();
    }

    fn handle_registry(&mut self, now: Instant, sender: Holder, message: &RegistryMessage) {
        let shard = match *message {
            RegistryMessage::Poll { shard, .. } | RegistryMessage::Report { shard, .. } => shard,
            RegistryMessage::Query { name, .. } => {
                if !self.check_location(now, sender, name) {
                    return;
                }
                name.get_shard()
            }
            RegistryMessage::Answer { name, .. } => name.get_shard(),
        };
        if usize::from(shard) < self.shards.len() {
            let recovery = self.group_registry.get_recovery(shard);
            let resolution =
                (self.group_registry).handle_message(sender, message, &mut self.registry_outbox);
            self.resolutions.extend(resolution);
            if self.group_registry.get_recovery(shard) != recovery {
                self.shards_due_at = Instant::default();
            }
        }
    }

    /// Returns whether the location of `name` is worth an answer. If it is outdated, only a new
    /// recovery can tell whether the group has ended or has moved.
    fn check_location(&mut self, now: Instant, sender: Holder, name: NameHash) -> bool {
        while let Some(&(since, name)) = self.doubt_times.front()
            && now >= since + 2 * DOUBT_TIMEOUT
        {
            self.doubt_times.pop_front();
            self.doubts.remove(&name);
        }
        let Some((location, is_holder_member)) = self.group_registry.find_group(name) else {
            return true;
        };
        let mut is_outdated = !is_holder_member;
        if sender == location.holder && location.holder_state != HolderState::Granted {
            let doubt = self.doubts.entry(name).or_insert_with(|| {
                self.doubt_times.push_back((now, name));
                (location, now)
            });
            is_outdated |= doubt.0 == location && now >= doubt.1 + DOUBT_TIMEOUT;
        }
        if is_outdated {
            self.outdated_shards.insert(name.get_shard());
            self.shards_due_at = Instant::default();
        }
        !is_outdated
    }

    fn poll_registration(&mut self, now: Instant, is_proven_dead: impl Fn(Process) -> bool) {
        let Some(registration) = &mut self.registration else {
            return;
        };
        let is_dead = |process: &Process| {
            let is_silent = || !registration.site.is_member(*process);
            is_proven_dead(*process) || Mutation::SilenceProvesGroupDeath.is_active() && is_silent()
        };
        let members = registration
            .process_registry
            .members()
            .map(|(process, _)| process);
        for process in members.filter(is_dead).collect::<Vec<_>>() {
            registration.process_registry.record_death(process);
        }
        self.registration_due_at = registration.poll(now, &mut self.random, &mut self.outbox);
        self.apply_process_registry();
    }

    fn apply_process_registry(&mut self) {
        if let Some(Registration {
            process_registry, ..
        }) = &self.registration
            && let state = (process_registry.version(), process_registry.is_registered())
            && std::mem::replace(&mut self.applied_process_registry, state) != state
        {
            self.group_registry
                .set_members(self.list_members().as_deref());
            self.shards_due_at = Instant::default();
        }
    }

    /// The registry, if it is complete because the process is registered.
    fn list_members(&self) -> Option<Vec<(Process, u8)>> {
        let process_registry = &self.registration.as_ref()?.process_registry;
        process_registry
            .is_registered()
            .then(|| process_registry.members().collect())
    }

    fn poll_shard(&mut self, now: Instant, shard: u8) {
        let mut state = self.shards[usize::from(shard)];
        let mut due_at = Instant::NEVER;
        let needs_recovery = match self.group_registry.get_recovery(shard) {
            Some((_, _, is_complete)) => is_complete && self.outdated_shards.contains(&shard),
            None => state.leader == Some(self.local.process),
        };
        if needs_recovery && now < state.next_recovery_at {
            due_at = state.next_recovery_at;
        } else if needs_recovery && let Some(members) = self.list_members() {
            self.group_registry.start_recovery(shard, &members);
            self.outdated_shards.remove(&shard);
            state.next_recovery_at = now + RECOVERY_INTERVAL;
        }
        let mut polls: Outbox = self.group_registry.list_polls(shard).collect();
        state.polls = (self.group_registry.get_recovery(shard))
            .filter(|_| !polls.is_empty())
            .map(|(ballot, round, _)| {
                let known = state.polls.filter(|polls| polls.0 == (ballot, round));
                let mut repeat = known.map_or(start_backoff(now), |polls| polls.1);
                if known.is_none() || repeat.poll(now) {
                    if polls.len() > MAX_BURST_LENGTH {
                        repeat = start_backoff(now);
                    }
                    select_burst(&mut polls, MAX_BURST_LENGTH, &mut self.random);
                    self.registry_outbox.append(&mut polls);
                }
                due_at = due_at.min(repeat.due_at);
                ((ballot, round), repeat)
            });
        state.report = (state.report).and_then(|mut repeat| {
            let report = self.group_registry.repeat_report(shard)?;
            self.registry_outbox
                .extend(repeat.poll(now).then_some(report));
            due_at = due_at.min(repeat.due_at);
            Some(repeat)
        });
        self.shards[usize::from(shard)] = state;
        self.shards_due_at = self.shards_due_at.min(due_at);
    }
}

pub(crate) fn start_backoff(now: Instant) -> Backoff {
    Backoff::start(now, FIRST_REPEAT_INTERVAL, MAX_REPEAT_INTERVAL)
}

/// Keeps `max_count` random elements of `requests`, so that silent receivers starve no others.
pub(crate) fn select_burst<T>(requests: &mut Vec<T>, max_count: usize, random: &mut Random) {
    if requests.len() > max_count {
        requests.shuffle(random);
        requests.truncate(max_count);
    }
}
