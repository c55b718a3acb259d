//! Finds the site, and decides when the local member has joined it.
//!
//! A node that hears nobody cannot tell a new site from one that it does not reach. So only a seed, or
//! the node that was the site's last, may start alone. Every other node waits for an answer.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use quic_handoff_routing::{MemberState, Role};

use super::{JoinStatus, Membership, Peer, TICK};

/// How many ticks a joining member waits for a member list.
const JOIN_TIMEOUT_TICKS: u64 = 5;
/// The tick at which a member that has heard nobody logs a warning.
const SEED_WARNING_TICKS: u64 = 25;
/// After that tick, or after the join, a silent seed is contacted at one of this many ticks.
const SEED_INTERVAL_TICKS: u64 = 3;
/// While a node hears nobody, each tick contacts this many of the remembered members. Later it is one.
const CONTACTS_PER_TICK: usize = 4;
/// A remembered member that has not answered is forgotten this long after the join: one hour.
const CONTACT_LIFETIME_TICKS: u64 = 36_000;
/// The ticks between two searches for a change of the [`KnownMembers`], unless the state changes.
const KNOWN_MEMBERS_INTERVAL_TICKS: u64 = 10;

/// With fewer other nodes on record, a seed starts alone at once.
const MIN_AWAITED_NODE_COUNT: usize = 2;

/// What a node's next process needs in order to find the site after its seeds have left.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct KnownMembers {
    /// The site addresses of the other members.
    pub addresses: BTreeSet<SocketAddr>,
    /// Whether every other node had drained.
    pub is_last_node: bool,
}

#[derive(Default)]
pub(super) struct Join {
    pub is_seed: bool,
    may_start_alone: bool,
    /// The latest tick at which the member could only wait for an answer.
    waiting_tick: u64,
    /// The remembered members that have not answered yet, and the one that was contacted last.
    contacts: BTreeSet<SocketAddr>,
    latest_contact: Option<SocketAddr>,
    known_members: Option<KnownMembers>,
    /// The tick and the state version of the latest search for a change of those.
    known_members_time: Option<(u64, u32)>,
}

impl Join {
    pub(super) fn new(role: Role, is_seed: bool) -> Self {
        Self {
            is_seed,
            // A router without nodes is not ready.
            may_start_alone: is_seed || role == Role::Router,
            ..Self::default()
        }
    }
}

impl Membership {
    /// Lets the local node start a site, because a seed names it by another address than it announces.
    pub fn set_is_seed(&mut self) {
        (self.join.is_seed, self.join.may_start_alone) = (true, true);
    }

    /// Sets the last result of [`poll_known_members`](Self::poll_known_members) in the node's earlier process.
    pub fn restore_known_members(&mut self, members: KnownMembers) {
        self.join.may_start_alone |= members.is_last_node;
        self.join.contacts.clone_from(&members.addresses);
        self.join.contacts.remove(&self.local.endpoint.site_address);
        self.join.known_members = Some(members);
    }

    /// The members, if they have changed. The result should outlive the process.
    pub fn poll_known_members(&mut self) -> Option<KnownMembers> {
        let time = (
            self.tick_count / KNOWN_MEMBERS_INTERVAL_TICKS,
            self.state_version,
        );
        if self.join_status != JoinStatus::Joined
            || self.join.known_members_time.replace(time) == Some(time)
        {
            return None;
        }
        let peers = (self.peers.values().map(|peer| &peer.info))
            .filter(|info| !info.role.server_id().is_some_and(|id| id.is_interim()));
        let addresses = peers.clone().map(|info| info.endpoint.site_address);
        let members = KnownMembers {
            addresses: addresses
                .chain(self.join.contacts.iter().copied())
                .collect(),
            is_last_node: (peers.filter(|info| info.role != Role::Router))
                .all(|info| info.state == MemberState::Drained),
        };
        (self.join.known_members.as_ref() != Some(&members))
            .then(|| self.join.known_members.insert(members).clone())
    }

    /// A seed that restarts may know no other member, so the others keep contacting it.
    pub(super) fn contact_seeds(&mut self) {
        let expects_answer = !self.seeds.is_empty() || self.join_status == JoinStatus::Joining;
        if self.tick_count == SEED_WARNING_TICKS && expects_answer && self.peers.is_empty() {
            let effect = match self.join.may_start_alone {
                true if self.may_start_alone() => "",
                true => {
                    ". This node takes no clients until then, or for site.eviction_timeout; if the other nodes are off, run `quic-handoff declare-dead --force` for each"
                }
                false => {
                    ". This node takes no clients until then; to start a new site with it, add its own address to site.seeds"
                }
            };
            tracing::warn!(
                seeds = ?self.seeds,
                "no member in site.seeds answers; check that one is running, that its UDP port is open, and that it has the same keyring{effect}"
            );
        }
        let is_urgent =
            self.join_status != JoinStatus::Joined && self.tick_count <= SEED_WARNING_TICKS;
        let is_due = self.tick_count.is_multiple_of(SEED_INTERVAL_TICKS);
        for &seed in self.seeds.iter().filter(|_| is_urgent || is_due) {
            if !self.peers.get(&seed).is_some_and(Peer::is_heard) && self.may_contact_seed(seed) {
                self.requests.entry(seed).or_default().includes_discovery = true;
            }
        }
        // A seed that is alive answers within the first tick.
        if self.tick_count > 1 && !self.has_foreign_keys() {
            let count = match self.has_member_list {
                true => usize::from(is_due),
                false => CONTACTS_PER_TICK,
            };
            (0..count).for_each(|_| self.contact_known_member());
        }
    }

    fn contact_known_member(&mut self) {
        let join = &mut self.join;
        if self.join_status == JoinStatus::Joined
            && self.tick_count > join.waiting_tick + CONTACT_LIFETIME_TICKS
        {
            join.contacts.clear();
        }
        (join.contacts).retain(|address| !self.peers.contains_key(address));
        let mut later = (join.contacts.iter()).filter(|&&it| Some(it) > join.latest_contact);
        join.latest_contact = later.next().or(join.contacts.first()).copied();
        if let Some(address) = join.latest_contact {
            self.requests.entry(address).or_default().includes_discovery = true;
        }
    }

    /// A seed that remembers several other nodes and hears none is more likely cut off than the last survivor.
    fn may_start_alone(&self) -> bool {
        let timeout = self.registry.advertisement().get_eviction_timeout();
        let has_waited = timeout.is_none_or(|it| TICK * self.tick_count as u32 >= it);
        self.join.may_start_alone
            && (self.local.role == Role::Router
                || has_waited
                || self.count_silent_nodes() < MIN_AWAITED_NODE_COUNT)
    }

    pub(super) fn advance_join(&mut self) {
        if self.join_status != JoinStatus::Joining || self.deaths.is_reporter {
            return;
        }
        // An upgrade in place does not make a site of a node that has found none.
        let upgrade_peer = (self.local.role.server_id()).map(|id| Role::Node(id.toggle_interim()));
        let is_member = |peer: &Peer| {
            peer.is_heard() && (peer.has_joined() || Some(peer.info.role) != upgrade_peer)
        };
        if !self.may_start_alone() && !self.peers.values().any(is_member) {
            self.join.waiting_tick = self.tick_count;
            return;
        }
        let local_address = self.local.endpoint.site_address;
        let mut is_checked = self.has_member_list
            || self.seeds.is_empty() && self.join.contacts.is_empty()
            || self.tick_count > self.join.waiting_tick + JOIN_TIMEOUT_TICKS;
        for (&site_address, peer) in &self.peers {
            if peer.info.role != self.local.role || self.local.role == Role::Router {
                continue;
            }
            // Of two nodes that are both joining, the lower address keeps the server ID.
            if peer.is_heard() && (peer.has_joined() || site_address < local_address) {
                self.join_status = JoinStatus::Duplicate { site_address };
                return;
            }
            is_checked &= peer.is_resolved();
        }
        if is_checked {
            self.join_status = JoinStatus::Joined;
            self.announce_change();
        }
    }
}
