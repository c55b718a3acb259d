//! Chooses each worker's standbys and witnesses, and sets up the links to them.
//!
//! A worker has a fixed number of each, whatever the site's size. The nodes form one ring for each worker
//! index, and a worker's standby is the next suitable node in its ring. So each node is a standby for about
//! as many workers as it has, and a node that joins or leaves changes only that many pairs.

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
    next_selection: Instant,
}

impl PartnerSelector {
    pub(crate) fn new(worker_count: usize) -> Self {
        Self {
            announced: vec![None; worker_count],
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
        let mut usable = nodes.clone();
        usable.retain(|it| it.get_link_state(now, site) != Some(false));
        // A drained node has no connections, and may stop at any time.
        usable.retain(|_| site.state() != MemberState::Drained);
        // The best standby of each earlier worker.
        let mut chosen = Vec::new();
        for index in 0..self.announced.len() {
            let ranked = rank_standbys(site.server_id, index, &usable, &chosen);
            let standbys = self.link_standbys(now, site, &ranked, index);
            let workers_of_standbys = standbys
                .iter()
                .filter_map(|it| it.select_worker(index, &chosen));
            let standby_workers = workers_of_standbys.collect();
            let best = ranked
                .first()
                .and_then(|it| it.select_worker(index, &chosen));
            chosen.extend(best.map(|it| it.id));
            let partners = Partners {
                witnesses: self.select_witnesses(site, (&nodes, &routers), &standbys, index),
                standbys: standby_workers,
                replies_directly: site.reply_mode == ReplyMode::Direct,
            };
            if self.announced[index].as_ref() != Some(&partners) {
                self.announced[index] = Some(partners.clone());
                workers.send(index, SiteCommand::SetPartners(partners));
            }
        }
    }

    /// Dials the best of the `ranked` standbys of worker `index`, and returns those that have a link.
    /// Until one has, an earlier standby stays.
    fn link_standbys(
        &self,
        now: Instant,
        site: &mut SiteView,
        ranked: &[Candidate],
        index: usize,
    ) -> Vec<Candidate> {
        let previous = self.announced[index].iter().flat_map(|it| &it.standbys);
        let previous: Vec<_> = previous.map(|it| it.incarnation).collect();
        let mut linked = Vec::new();
        for (position, candidate) in ranked.iter().enumerate() {
            let is_best = position < STANDBY_COUNT && candidate.rank == ranked[0].rank;
            // A link that works stays in use while it is dialled again.
            let was_linked = previous.contains(&candidate.endpoint.incarnation);
            if is_best && (was_linked || candidate.get_link_state(now, site) == Some(true))
                || was_linked && linked.is_empty()
            {
                linked.push(*candidate);
            } else if let Role::Node(peer) = candidate.role
                && is_best
                && (site.links.get_dial_state(now, peer, &candidate.endpoint)).is_none()
            {
                site.links.dial(peer, candidate.endpoint);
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
                standbys
                    .iter()
                    .any(|it| it.shares_failure_domain(candidate)),
                local.shares_failure_domain(candidate),
                candidate.role != Role::Router,
            ],
            ..*candidate
        });
        // Each change costs the standby's acknowledgment, so an equal witness does not replace another.
        let previous = self.announced[index].iter().flat_map(|it| &it.witnesses);
        let salt = u64::from(site.server_id.0) << 8 | index as u64;
        let mut ranked = Vec::from_iter(candidates);
        ranked.sort_by_cached_key(|candidate| {
            let position = previous.clone().position(|it| *it == candidate.endpoint);
            let hash = mix_bits(candidate.endpoint.incarnation.0 ^ salt);
            (candidate.rank, position.unwrap_or(usize::MAX), hash)
        });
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
    fn shares_failure_domain(&self, other: &Self) -> bool {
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

    /// Its worker for the owner `owner_index`. The workers `chosen` for other owners come last, because
    /// they would take over at the same time.
    fn select_worker(&self, owner_index: usize, chosen: &[WorkerId]) -> Option<WorkerProcess> {
        let (server_id, count) = (
            self.role.server_id()?,
            usize::from(self.endpoint.worker_count),
        );
        let workers = (owner_index..owner_index + count).map(|index| WorkerId {
            server_id,
            index: (index % count) as u8,
        });
        Some(WorkerProcess {
            id: workers.min_by_key(|id| chosen.iter().filter(|it| *it == id).count())?,
            incarnation: self.endpoint.incarnation,
        })
    }
}

/// The other nodes, and the routers.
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
            // Every reply waits for the standby.
            member.location.is_remote_from(&local.location),
            owner.shares_failure_domain(&candidate),
        ];
        Candidate { rank, ..candidate }
    });
    candidates.partition(|it| it.role != Role::Router)
}

/// Orders `nodes` for worker `index` of the node `owner`: by rank, by how many of the owner's other
/// workers have `chosen` them, and along that worker's ring.
fn rank_standbys(
    owner: ServerId,
    index: usize,
    nodes: &[Candidate],
    chosen: &[WorkerId],
) -> Vec<Candidate> {
    let get_position = |id: ServerId| mix_bits(u64::from(id.0) << 8 | index as u64);
    let mut ranked = nodes.to_vec();
    ranked.sort_by_cached_key(|node| {
        let id = node.role.server_id().unwrap_or(owner);
        let use_count = chosen.iter().filter(|it| it.server_id == id).count();
        let distance = get_position(id).wrapping_sub(get_position(owner));
        (node.rank, use_count, distance)
    });
    ranked
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use quic_handoff_routing::Incarnation;

    use super::*;

    const WORKER_COUNT: u8 = 6;

    fn create_node(id: u16) -> MemberInfo {
        let endpoint = Endpoint {
            site_address: ([10, 0, (id >> 8) as u8, id as u8], 7000).into(),
            incarnation: Incarnation(id.into()),
            worker_count: WORKER_COUNT,
        };
        MemberInfo::new(Role::Node(ServerId(id)), endpoint)
    }

    /// The best standby of each worker of the nodes `ids`.
    fn assign_standbys(ids: &[u16]) -> BTreeMap<(u16, usize), WorkerId> {
        let mut standbys = BTreeMap::new();
        for &owner in ids {
            let others = ids.iter().filter(|id| **id != owner);
            let nodes = Vec::from_iter(others.map(|id| Candidate::new(&create_node(*id))));
            let mut chosen = Vec::new();
            for index in 0..WORKER_COUNT.into() {
                let best = rank_standbys(ServerId(owner), index, &nodes, &chosen)[0];
                chosen.push(best.select_worker(index, &chosen).unwrap().id);
                standbys.insert((owner, index), chosen[index]);
            }
        }
        standbys
    }

    #[test]
    fn standbys_are_spread_evenly_and_a_departure_changes_few() {
        let ids = Vec::from_iter(1..=100);
        let (before, after) = (assign_standbys(&ids), assign_standbys(&ids[1..]));
        for id in ids {
            let count = before.values().filter(|it| it.server_id.0 == id).count();
            assert!((4..=8).contains(&count), "node {id} has {count} owners");
        }
        let changed_count = after.iter().filter(|(key, it)| before[key] != **it).count();
        assert!(changed_count <= 8, "{changed_count} pairs have changed");
    }

    #[test]
    fn workers_of_one_node_never_share_a_standby_worker() {
        for node_count in 2..8 {
            let standbys = assign_standbys(&Vec::from_iter(1..=node_count));
            let mut pairs = Vec::from_iter(standbys.iter().map(|(key, it)| (key.0, *it)));
            pairs.sort();
            pairs.dedup();
            assert_eq!(pairs.len(), standbys.len());
        }
    }

    #[test]
    fn members_share_a_failure_domain_only_on_one_machine_or_in_one_rack() {
        let locate = |id, zone: &str, rack: &str| {
            let (zone, rack) = (zone.to_owned(), rack.to_owned());
            Candidate::new(&MemberInfo {
                location: Location { zone, rack },
                ..create_node(id)
            })
        };
        let node = locate(1, "a", "r1");
        assert!(
            node.shares_failure_domain(&locate(1, "", ""))
                && node.shares_failure_domain(&locate(2, "a", "r1"))
        );
        assert!(
            !node.shares_failure_domain(&locate(2, "b", "r1"))
                && !node.shares_failure_domain(&locate(2, "a", "r2"))
        );
        assert!(!locate(2, "", "").shares_failure_domain(&locate(3, "", "")));
    }
}
