//! What a node needs for groups besides its workers: peer links, on which a
//! connection can move to its group, and a view of the nodes that use groups.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_directory::{Process, Site, SiteNode};
use quic_handoff_membership::{JoinStatus, Lease};
use quic_handoff_routing::{Incarnation, MemberState};
use quic_handoff_types::{Instant, ReplyMode, ServerId, timing};
use quic_handoff_worker_messages::{Command, GroupCommand, JoinTarget};

use crate::config::ControllerConfig;
use crate::known_nodes::KnownNodes;
use crate::links::{DialState, Hello, Link};
use crate::site_view::SiteView;
use crate::workers::Workers;

/// A node links in advance to this many on each side of it, in the order of their server IDs. It dials any
/// other when a worker first needs it. A link that exists still works when the two nodes are cut off.
const NEIGHBOR_COUNT: usize = 16;
/// Of two nodes, the one with the higher server ID dials only after this time without a link.
const SECOND_DIAL_DELAY: Duration = Duration::from_millis(300);
/// The time between checks for missing links, while membership does not change.
const CHECK_INTERVAL: Duration = timing::HEARTBEAT_INTERVAL;

/// Two nodes that dial each other at once can each end up with the key that the other replaces. After
/// two keys within this time, one node dials again when twice as much has passed, well before the
/// replaced keys expire.
const CROSSING_PERIOD: Duration = Duration::from_secs(5);

/// The least time between two dials to a node that workers ask for.
const MIN_REQUESTED_DIAL_INTERVAL: Duration = Duration::from_millis(500);
/// A request from within this time of a new link may precede its key's arrival at the worker.
const KEY_DELIVERY_TIME: Duration = Duration::from_millis(100);

/// The latest link to a node.
struct Peer {
    incarnation: Incarnation,
    uses_groups: bool,
    linked_at: Instant,
    redial_at: Instant,
    seed_aliases: Vec<SocketAddr>,
    /// What the workers know about it.
    join_target: JoinTarget,
}

impl Peer {
    fn set_join_target(&mut self, peer: ServerId, target: JoinTarget, workers: &mut Workers) {
        if self.join_target != target {
            self.join_target = target.clone();
            workers.broadcast(GroupCommand::SetJoinTarget(peer, target));
        }
    }
}

pub(crate) struct GroupSite {
    seeds: Vec<SocketAddr>,
    pub(crate) seed_aliases: Vec<SocketAddr>,
    pub(crate) known_nodes: KnownNodes,
    peers: BTreeMap<ServerId, Peer>,
    /// When each node was last dialled on request, and the dependencies of that dial until it ends.
    requested_dials: BTreeMap<ServerId, (Instant, Option<Vec<String>>)>,
    /// Since when each live node has had no link.
    unlinked_times: BTreeMap<ServerId, Instant>,
    check_at: Instant,
    published: Option<Site>,
    published_lease: Option<Lease>,
    /// Whether the node stays in the directory's registry although it is drained.
    keeps_registration: bool,
}

impl GroupSite {
    /// Returns `None` if the application uses no groups.
    pub(crate) fn new(config: &ControllerConfig) -> Option<Self> {
        config.capabilities.uses_groups.then(|| Self {
            seeds: config.membership.seeds.clone(),
            seed_aliases: Vec::new(),
            known_nodes: KnownNodes::default(),
            peers: BTreeMap::new(),
            requested_dials: BTreeMap::new(),
            unlinked_times: BTreeMap::new(),
            check_at: Instant::default(),
            published: None,
            published_lease: None,
            keeps_registration: false,
        })
    }

    /// Records a link, whichever end has dialled. `local` is this node's hello.
    pub(crate) fn record_link(
        &mut self,
        now: Instant,
        link: &Link,
        local: &Hello,
        workers: &mut Workers,
    ) {
        let incarnation = link.hello.endpoint.incarnation;
        let may_have_crossed = (self.peers.get(&link.peer)).is_some_and(|peer| {
            peer.incarnation == incarnation && now < peer.linked_at + CROSSING_PERIOD
        });
        let previous = self.peers.remove(&link.peer);
        let is_same_process = (previous.as_ref()).is_some_and(|it| it.incarnation == incarnation);
        let join_target = previous.map(|it| it.join_target).unwrap_or_default();
        let mut target = match is_same_process {
            true => join_target.clone(),
            false => JoinTarget::default(),
        };
        target.excluded_families =
            [false, true].map(|is_ipv6| !local.can_move_to(&link.hello, is_ipv6));
        let mut peer = Peer {
            seed_aliases: link.hello.seed_aliases.clone(),
            join_target,
            incarnation,
            uses_groups: link.hello.capabilities.uses_groups,
            linked_at: now,
            redial_at: match may_have_crossed {
                true => now + 2 * CROSSING_PERIOD,
                false => Instant::NEVER,
            },
        };
        peer.set_join_target(link.peer, target, workers);
        self.peers.insert(link.peer, peer);
        self.check_at = Instant::default();
    }

    /// Records whether `peer` has met the dependencies of a dial, which it has answered with `hello`.
    pub(crate) fn finish_dial(
        &mut self,
        now: Instant,
        peer: ServerId,
        hello: Option<&Hello>,
        workers: &mut Workers,
    ) -> Option<()> {
        let dependencies = (self.requested_dials.get_mut(&peer)).and_then(|dial| dial.1.take());
        let met_dependencies = match hello?.dependency_errors.is_empty() {
            true => dependencies?,
            false => Vec::new(),
        };
        let known = self.peers.get_mut(&peer)?;
        let target = JoinTarget {
            met_dependencies,
            checked_at: now,
            ..known.join_target
        };
        known.set_join_target(peer, target, workers);
        Some(())
    }

    /// Dials the nodes for which a worker has lacked the link's key, or a recent check for a join.
    fn dial_requested_peers(&mut self, now: Instant, view: &mut SiteView, workers: &Workers) {
        for &(peer, requested_at) in workers
            .statuses()
            .flat_map(|it| &it.transfers.dial_requests)
        {
            let dialled_at = self.requested_dials.get(&peer).map(|dial| dial.0);
            if (self.peers.get(&peer))
                .is_none_or(|it| requested_at > it.linked_at + KEY_DELIVERY_TIME)
                && dialled_at.is_none_or(|it| requested_at >= it + MIN_REQUESTED_DIAL_INTERVAL)
                && let Some(&node) = view.membership.table().get_node(peer)
                && node.is_reachable
                && Some(peer) != view.membership.local().role.server_id()
                && view.links.get_dial_state(now, peer, &node.endpoint) != Some(&DialState::Pending)
            {
                let dial = (now, Some(workers.list_dependencies()));
                self.requested_dials.insert(peer, dial);
                view.links.dial(peer, node.endpoint);
            }
        }
    }

    /// Dials the nodes that need a link, and returns the commands for every worker.
    pub(crate) fn poll(
        &mut self,
        now: Instant,
        view: &mut SiteView,
        workers: &Workers,
        has_new_table: bool,
    ) -> Vec<Command> {
        self.dial_requested_peers(now, view, workers);
        let lease = view.membership.registry().get_lease();
        if now < self.check_at && !has_new_table && self.published_lease == Some(lease)
            || view.membership.join_status() != JoinStatus::Joined
        {
            return Vec::new();
        }
        self.check_at = now + CHECK_INTERVAL;
        let is_registered = view.membership.registry().may_hold_groups();
        // Only a node's hello tells which seeds are its own.
        let needs_all_links = !is_registered
            && (self.published.as_ref()).is_some_and(|it| !it.absent_seeds.is_empty());
        self.dial_peers(now, view, needs_all_links);
        let mut commands = Vec::new();
        let mut site = self.describe_site(now, view);
        self.known_nodes.update(&mut site, is_registered);
        // A table can also differ by a proof of death.
        if has_new_table || self.published.as_ref() != Some(&site) {
            commands.push(Command::Group(GroupCommand::SetSite(
                self.published.insert(site).clone(),
            )));
        }
        if self.published_lease.replace(lease) != Some(lease) {
            let Lease { end, copy_end } = lease;
            commands.push(Command::Group(GroupCommand::SetLease { end, copy_end }));
        }
        commands
    }

    fn dial_peers(&mut self, now: Instant, view: &mut SiteView, needs_all_links: bool) {
        let local_id = view.membership.local().role.server_id();
        let mut unlinked_times = BTreeMap::new();
        let nodes = view.membership.table().nodes();
        let local_index = nodes.partition_point(|node| Some(node.server_id) < local_id);
        // Release 0.1.1 says only in its hello whether it uses groups.
        let needs_all_links = needs_all_links || view.membership.has_legacy_node();
        for (index, node) in nodes.iter().enumerate() {
            let (peer, endpoint) = (node.server_id, node.endpoint);
            if let Some(known) = self.peers.get_mut(&peer)
                && now >= known.redial_at
                && Some(peer) > local_id
            {
                // The dial's link ends the repetition.
                known.redial_at = now + CROSSING_PERIOD;
                view.links.dial(peer, endpoint);
                continue;
            }
            let distance = index.abs_diff(local_index);
            let is_needed =
                needs_all_links || distance.min(nodes.len() - distance) <= NEIGHBOR_COUNT;
            if !is_needed
                || Some(peer) == local_id
                || view.links.has_key(peer, endpoint.incarnation)
            {
                continue;
            }
            let unlinked_time = self.unlinked_times.get(&peer).copied().unwrap_or(now);
            unlinked_times.insert(peer, unlinked_time);
            // While a large site starts, a node has other neighbors in each member table.
            let is_site_large = !needs_all_links && nodes.len() > 2 * NEIGHBOR_COUNT + 1;
            let delay_count = u32::from(is_site_large) + u32::from(Some(peer) < local_id);
            if now >= unlinked_time + SECOND_DIAL_DELAY * delay_count
                && node.is_reachable
                && view.links.get_dial_state(now, peer, &endpoint).is_none()
            {
                view.links.dial(peer, endpoint);
            }
        }
        self.unlinked_times = unlinked_times;
    }

    pub(crate) fn set_keeps_registration(&mut self, keeps_registration: bool) {
        if std::mem::replace(&mut self.keeps_registration, keeps_registration) != keeps_registration
        {
            self.check_at = Instant::default();
        }
    }

    fn describe_site(&self, now: Instant, view: &SiteView) -> Site {
        let local = view.membership.local();
        let members = || view.membership.members().chain([local]);
        // A router has no registry of the directory, so as a seed it only passes on its memory.
        let (mut nodes, mut has_all_nodes) = (Vec::new(), view.membership.are_known_nodes_live());
        // Without a router no client arrives in `relay` mode, so waiting for its memory costs nothing.
        has_all_nodes &= view.reply_mode == ReplyMode::Direct || view.has_router();
        let registry = view.membership.registry();
        has_all_nodes &= registry.has_synchronized();
        let mut seed_aliases = self.seed_aliases.clone();
        for member in members() {
            let Some(server_id) = member.role.server_id() else {
                continue;
            };
            let incarnation = member.endpoint.incarnation;
            let peer = self
                .peers
                .get(&server_id)
                .filter(|peer| peer.incarnation == incarnation);
            let is_local = incarnation == local.endpoint.incarnation;
            // Release 0.1.1 says only in its hello whether it uses groups.
            let uses_groups =
                (member.registry.map(|it| it.uses_groups)).or(peer.map(|it| it.uses_groups));
            has_all_nodes &= uses_groups.is_some();
            seed_aliases.extend(peer.iter().flat_map(|peer| &peer.seed_aliases));
            if is_local || uses_groups == Some(true) {
                nodes.push(SiteNode {
                    process: Process {
                        server_id,
                        incarnation: incarnation.0,
                    },
                    is_leaving: matches!(
                        member.state,
                        MemberState::Draining | MemberState::Drained
                    ),
                    is_drained: member.state == MemberState::Drained
                        && !(is_local && self.keeps_registration),
                });
            }
        }
        let is_live = |seed: &SocketAddr| {
            seed_aliases.contains(seed) || members().any(|it| it.endpoint.site_address == *seed)
        };
        // The seeds keep two sides of a new site from starting a directory each.
        let required_seeds = self.seeds.iter().filter(|_| !registry.has_directory());
        let mut absent_seeds = Vec::from_iter(required_seeds.copied().filter(|it| !is_live(it)));
        if !absent_seeds.is_empty() {
            let removed = BTreeSet::from_iter(registry.iter_removed_members().map(|it| it.1));
            absent_seeds.retain(|seed| !removed.contains(seed));
        }
        let registered: Vec<_> = (view.membership.iter_registered_peers())
            .filter(|record| record.uses_groups)
            .map(|record| {
                let (server_id, incarnation) = (record.server_id, record.endpoint.incarnation.0);
                (
                    Process {
                        server_id,
                        incarnation,
                    },
                    record.endpoint.worker_count,
                )
            })
            .collect();
        let live: BTreeSet<_> = members().map(|it| it.endpoint.incarnation).collect();
        let is_informed = |process: &Process| {
            let incarnation = Incarnation(process.incarnation);
            !live.contains(&incarnation) && registry.is_local_process_known_to(now, incarnation)
        };
        Site {
            has_legacy_node: view.membership.has_legacy_node(),
            informed: (registered.iter().map(|it| it.0).filter(is_informed)).collect(),
            registered,
            local_address: local.endpoint.site_address,
            nodes,
            has_all_nodes,
            silent_nodes: view.membership.list_silent_nodes(),
            absent_nodes: Vec::new(),
            absent_seeds,
        }
    }
}
