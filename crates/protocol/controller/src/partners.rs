//! Chooses each worker's standbys and witnesses, and sets up the links to them.
//!
//! A worker has a fixed number of each, whatever the site's size. It keeps a partner for as long as no
//! other is in a better failure domain, because each change of standby copies all its connections.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use quic_handoff_membership::{Location, MemberInfo};
use quic_handoff_replication::Partners;
use quic_handoff_replication::machine::WorkerProcess;
use quic_handoff_routing::{Endpoint, MemberState, Role, mix_bits};
use quic_handoff_types::{Instant, ReplyMode, ServerId, WorkerId, timing};
use quic_handoff_worker_messages::SiteCommand;

use crate::links::DialState;
use crate::site_view::SiteView;
use crate::workers::Workers;

/// The second is linked in advance, so protection returns soon after the first has failed.
const STANDBY_COUNT: usize = 2;
/// A worker skips the witnesses that are also its standbys, of which it has two during a change.
const WITNESS_COUNT: usize = 3;
/// This release answers no request for a vote.
const RELEASE_WITHOUT_WITNESS: &str = "0.1.1";

/// A member that could be a partner. Those with a lower rank are strictly better.
#[derive(Clone, Copy)]
struct Candidate {
    rank: [bool; 4],
    role: Role,
    endpoint: Endpoint,
    /// A hash of its zone and its rack, if it has a rack.
    rack: Option<u64>,
}

pub(crate) struct PartnerSelector {
    /// What each worker has been told.
    announced: Vec<Option<Partners>>,
    /// The standbys of each worker, also those that have no link yet.
    standbys: Vec<Vec<Endpoint>>,
    next_selection: Instant,
}

impl PartnerSelector {
    pub(crate) fn new(worker_count: usize) -> Self {
        Self {
            announced: vec![None; worker_count],
            standbys: vec![Vec::new(); worker_count],
            next_selection: Instant::default(),
        }
    }

    /// Makes the next [`Self::poll`] select again, because a table or a link has changed.
    pub(crate) fn invalidate(&mut self) {
        self.next_selection = Instant::default();
    }

    pub(crate) fn poll(&mut self, now: Instant, site: &mut SiteView, workers: &mut Workers) {
        if now < self.next_selection {
            return;
        }
        self.next_selection = now + timing::LOAD_WINDOW;
        let (nodes, routers) = list_candidates(site);
        for index in 0..self.announced.len() {
            let standbys = self.select_standbys(now, site, &nodes, index);
            let partners = Partners {
                witnesses: self.select_witnesses(site, (&nodes, &routers), &standbys, index),
                standbys: (standbys.iter())
                    .filter_map(|standby| standby.to_worker(index))
                    .collect(),
                needs_proof_of_death: site.reply_mode == ReplyMode::Direct,
            };
            if self.announced[index].as_ref() != Some(&partners) {
                self.announced[index] = Some(partners.clone());
                workers.send(index, SiteCommand::SetPartners(partners));
            }
        }
    }

    /// Dials the standbys of worker `index`, and returns those that have a link.
    fn select_standbys(
        &mut self,
        now: Instant,
        site: &mut SiteView,
        nodes: &[Candidate],
        index: usize,
    ) -> Vec<Candidate> {
        let mut ranked = rank_candidates(nodes, index, &self.standbys[index]);
        ranked.retain(|it| it.get_link_state(now, site) != Some(false));
        let previous = self.announced[index].iter().flat_map(|it| &it.standbys);
        let previous: Vec<_> = previous.map(|it| it.incarnation).collect();
        let mut linked = Vec::new();
        self.standbys[index].clear();
        for (position, candidate) in ranked.iter().enumerate() {
            // A link that works stays in use while it is dialled again.
            let was_linked = previous.contains(&candidate.endpoint.incarnation);
            let is_linked = was_linked || candidate.get_link_state(now, site) == Some(true);
            if position < STANDBY_COUNT && candidate.rank == ranked[0].rank {
                self.standbys[index].push(candidate.endpoint);
                // A worker keeps the first standby that it gets, so a faster dial must not decide.
                if is_linked && (linked.len() == position || was_linked) {
                    linked.push(*candidate);
                }
                if let Role::Node(peer) = candidate.role
                    && (site.links.get_dial_state(now, peer, &candidate.endpoint)).is_none()
                    && !was_linked
                {
                    site.links.dial(peer, candidate.endpoint);
                }
            } else if linked.is_empty() && was_linked {
                linked.push(*candidate);
            }
        }
        linked
    }

    fn select_witnesses(
        &self,
        site: &SiteView,
        (nodes, routers): (&[Candidate], &[Candidate]),
        standbys: &[Candidate],
        index: usize,
    ) -> Vec<Endpoint> {
        // An owner stops while its standby and its witness are both lost. With a router as the witness,
        // the side that clients reach wins a partition.
        let local = Candidate::new(site.membership.local());
        let candidates = routers.iter().chain(nodes).map(|candidate| Candidate {
            rank: [
                candidate.rank[0],
                standbys.iter().any(|it| it.shares_fate(candidate)),
                local.shares_fate(candidate),
                candidate.role != Role::Router,
            ],
            ..*candidate
        });
        let previous = self.announced[index].as_ref();
        let previous = previous.map_or(&[][..], |it| &it.witnesses);
        let offset = usize::from(site.server_id.0) + index;
        let ranked = rank_candidates(&candidates.collect::<Vec<_>>(), offset, previous);
        let witnesses = ranked.iter().take(WITNESS_COUNT);
        witnesses.map(|it| it.endpoint).collect()
    }
}

impl Candidate {
    fn new(member: &MemberInfo) -> Self {
        let Location { zone, rack } = &member.location;
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        Self {
            rank: Default::default(),
            role: member.role,
            endpoint: member.endpoint,
            rack: (!rack.is_empty()).then(|| hasher.hash_one((zone, rack))),
        }
    }

    fn shares_machine(&self, other: &Self) -> bool {
        self.endpoint.site_address.ip() == other.endpoint.site_address.ip()
    }

    /// Whether one failure can take both.
    fn shares_fate(&self, other: &Self) -> bool {
        self.shares_machine(other) || self.rack.is_some() && self.rack == other.rack
    }

    /// Whether the node has a link and can be a standby, or `None` if a dial must still show that.
    fn get_link_state(&self, now: Instant, site: &SiteView) -> Option<bool> {
        let peer = self.role.server_id()?;
        let stores_replicas = site.links.stores_replicas(peer, self.endpoint.incarnation);
        match site.links.get_dial_state(now, peer, &self.endpoint) {
            _ if stores_replicas == Some(false) => Some(false),
            Some(DialState::Ready) => stores_replicas,
            Some(DialState::Unusable { .. }) => Some(false),
            _ => None,
        }
    }

    fn to_worker(self, owner_index: usize) -> Option<WorkerProcess> {
        let id = WorkerId {
            server_id: self.role.server_id()?,
            index: (owner_index % usize::from(self.endpoint.worker_count.max(1))) as u8,
        };
        let incarnation = self.endpoint.incarnation;
        Some(WorkerProcess { id, incarnation })
    }
}

/// The other nodes in the order of a ring that starts at this one, and the routers.
fn list_candidates(site: &SiteView) -> (Vec<Candidate>, Vec<Candidate>) {
    let (local, table) = (site.membership.local(), site.membership.table());
    let is_usable = |member: &&MemberInfo| {
        let incarnation = member.endpoint.incarnation;
        let is_reachable = match member.role {
            Role::Router => (table.router_entries().iter())
                .any(|it| it.endpoint.incarnation == incarnation && it.is_reachable),
            Role::Node(id) => {
                id != site.server_id
                    && !table.is_upgrade_pair(id, site.server_id)
                    && (table.get_node(id))
                        .is_some_and(|it| it.endpoint.incarnation == incarnation && it.is_reachable)
            }
        };
        is_reachable
            && member.state != MemberState::Drained
            && !["", RELEASE_WITHOUT_WITNESS].contains(&member.release.as_str())
    };
    let members = site.membership.members().filter(is_usable);
    let owner = Candidate::new(local);
    let candidates = members.map(|member| {
        let candidate = Candidate::new(member);
        let may_leave = match member.role {
            Role::Node(id) => table.get_upgrade_peer(id).is_some(),
            Role::Router => !table.routers().contains(&member.endpoint),
        };
        let rank = [
            may_leave || member.state != MemberState::Serving,
            owner.shares_machine(&candidate),
            owner.shares_fate(&candidate),
            member.location.zone != local.location.zone,
        ];
        Candidate { rank, ..candidate }
    });
    let (mut routers, mut nodes): (Vec<_>, Vec<_>) =
        candidates.partition(|it| it.role == Role::Router);
    let hash = |id: ServerId| mix_bits(id.0.into());
    let start = hash(site.server_id);
    nodes.sort_by_key(|it| (it.role.server_id()).map(|id| hash(id).wrapping_sub(start)));
    routers.sort_by_key(|it| it.endpoint.site_address);
    (nodes, routers)
}

/// Orders `candidates` by rank. Within one rank `previous` comes first, and the others follow from
/// position `offset` on, which spreads a node's workers and gives each node an equal share.
fn rank_candidates(
    candidates: &[Candidate],
    offset: usize,
    previous: &[Endpoint],
) -> Vec<Candidate> {
    let mut ranked = candidates.to_vec();
    ranked.sort_by_key(|it| it.rank);
    for class in ranked.chunk_by_mut(|left, right| left.rank == right.rank) {
        class.rotate_left(offset % class.len());
        class.sort_by_key(|candidate| {
            let position = previous.iter().position(|it| *it == candidate.endpoint);
            position.unwrap_or(usize::MAX)
        });
    }
    ranked
}
