//! Decides which peers get a heartbeat or a probe at each tick, and which hear of a suspicion.

use std::net::SocketAddr;

use quic_handoff_routing::{MemberState, Role};

use super::heartbeat::SuspectSelection;
use super::{Membership, Peer};

/// Up to this many other nodes are all monitored.
const MAX_FULLY_MONITORED_NODES: usize = 8;
/// Up to this many routers are all monitored.
const MAX_FULLY_MONITORED_ROUTERS: usize = 8;
/// The shortest heartbeat interval for a peer that has failed.
const SILENT_PEER_INTERVAL_TICKS: u32 = 10;
/// Under congestion, a node's overdue peers share this many probes at each tick. A router has more
/// peers that send to it, in proportion.
const CONGESTED_PROBES_PER_TICK: usize = 2;

/// A node's heartbeats at each tick.
struct Rates {
    /// The monitored neighbours on each side of the ring.
    ring_neighbour_count: usize,
    /// Shared by the unmonitored peers.
    unmonitored_count: usize,
    /// Shared by the routers, if they are not all monitored.
    router_count: usize,
}

const SMALL_SITE_RATES: Rates = Rates {
    ring_neighbour_count: 2,
    unmonitored_count: 4,
    router_count: MAX_FULLY_MONITORED_ROUTERS,
};
/// A publisher monitors each node too, and its feed carries the changes.
const LARGE_SITE_RATES: Rates = Rates {
    ring_neighbour_count: 1,
    unmonitored_count: 2,
    router_count: 2,
};

impl Membership {
    /// Runs one tick of each peer's failure detector, and requests the heartbeats that are due.
    pub(super) fn advance_peers(&mut self) {
        self.new_suspects.clear();
        self.suspicion_budget.advance_tick();
        self.overload_budget.advance_tick();
        (self.network).advance_tick(self.peers.values().filter(|peer| peer.is_heard()).count());
        let silent_interval = self.unmonitored_interval().max(SILENT_PEER_INTERVAL_TICKS);
        let probe_count = match self.local.role {
            Role::Router => self.peers.len() / self.router_interval.max(8) as usize / 3,
            Role::Node(_) => 0,
        };
        let probe_interval = std::mem::take(&mut self.overdue_peer_count)
            .div_ceil(probe_count.max(CONGESTED_PROBES_PER_TICK))
            .max(1) as u64;
        for (&address, peer) in &mut self.peers {
            let link = self.network.get_link_state(&peer.loss);
            let is_limited = link.is_congested() && peer.awaits_routine_probe();
            self.overdue_peer_count += usize::from(is_limited);
            let turn = peer
                .info
                .endpoint
                .incarnation
                .0
                .wrapping_add(self.tick_count);
            let has_turn = !is_limited || turn.is_multiple_of(probe_interval);
            let summary = peer.summarize();
            let has_stepped = peer.advance_tick(link, has_turn);
            self.is_table_stale |= peer.summarize() != summary;
            if peer.poll_new_suspicion(link, self.router_interval > 1) {
                self.new_suspects.push(address);
            }
            // A router that gets a heartbeat at every tick needs no repetition.
            let lacks_state = (peer.info.role != Role::Router || peer.interval_ticks() > 1)
                && peer.is_heard()
                && (self.notifies_followers || !peer.shares_feed(&self.local))
                && peer.acknowledged_version != self.state_version;
            let is_probe = (peer.needs_probe(has_stepped) && has_turn) || lacks_state;
            if is_probe || peer.ticks_until_heartbeat == 0 {
                let request = self.requests.entry(address).or_default();
                request.requests_reply |= is_probe || !peer.is_heard();
                request.includes_discovery |=
                    peer.may_have_restarted() && (has_stepped || !is_probe);
                // Each receiver probes each suspect, so only a bounded number of peers are told.
                let is_scheduled = peer.ticks_until_heartbeat == 0 && peer.is_heard();
                if is_scheduled && (peer.is_monitored || peer.info.role != Role::Router) {
                    request.suspects = SuspectSelection::All;
                }
                // Client packets cross the links of routers, so those are retried with a backoff.
                let has_router = [self.local.role, peer.info.role].contains(&Role::Router);
                peer.ticks_until_heartbeat =
                    match has_router && peer.info.state != MemberState::Drained {
                        true => (peer.count_overdue_ticks())
                            .clamp(SILENT_PEER_INTERVAL_TICKS, silent_interval),
                        false => silent_interval,
                    };
            }
        }
        self.peers.retain(|_, peer| !peer.is_expired());
        if !self.new_suspects.is_empty() {
            self.broadcast_new_suspects();
        }
    }

    /// Tells the members that neither monitor the new suspects nor follow a feed that reports them.
    fn broadcast_new_suspects(&mut self) {
        let is_router = self.local.role == Role::Router;
        if if is_router {
            self.router_interval == 1
        } else {
            self.has_follower()
        } {
            return;
        }
        if !is_router && self.get_rates().ring_neighbour_count == 1 {
            let suspects = self.new_suspects.iter();
            let next_nodes: Vec<_> = suspects
                .filter_map(|it| self.find_next_on_ring(it))
                .collect();
            self.new_suspects.extend(next_nodes);
        }
        let mut suspects = self.new_suspects.iter();
        let names_router = suspects.any(|it| self.peers[it].info.role == Role::Router);
        let is_told = |peer: &Peer| match is_router {
            true => peer.info.role == Role::Router,
            false => names_router || !peer.shares_feed(&self.local),
        };
        let recipients =
            (self.peers.iter()).filter(|(_, peer)| peer.is_reachable() && is_told(peer));
        if (self.suspicion_budget).try_spend(recipients.clone().count(), self.peers.len()) {
            for (&address, _) in recipients {
                let request = self.requests.entry(address).or_default();
                request.suspects = request.suspects.max(SuspectSelection::New);
            }
        }
    }

    /// The node beyond a ring neighbour that has not drained. If several nodes fail together, it may
    /// have lost both of its own monitors.
    fn find_next_on_ring(&self, neighbour: &SocketAddr) -> Option<SocketAddr> {
        let neighbour = self.peers.get(neighbour).filter(|peer| {
            peer.info.role != Role::Router && peer.info.state != MemberState::Drained
        })?;
        let origin = neighbour.info.endpoint.incarnation.0;
        let is_ascending = origin.wrapping_sub(self.local.endpoint.incarnation.0) as i64 > 0;
        let nodes = (self.peers.values())
            .filter(|peer| peer.is_heard() && peer.info.role != Role::Router)
            .map(|peer| peer.info.endpoint)
            .filter(|endpoint| endpoint.incarnation.0 != origin);
        let next = nodes.min_by_key(|endpoint| match is_ascending {
            true => endpoint.incarnation.0.wrapping_sub(origin),
            false => origin.wrapping_sub(endpoint.incarnation.0),
        });
        next.map(|endpoint| endpoint.site_address)
    }

    fn get_rates(&self) -> Rates {
        match self.is_large_site() {
            true => LARGE_SITE_RATES,
            false => SMALL_SITE_RATES,
        }
    }

    pub(super) fn unmonitored_interval(&self) -> u32 {
        self.peers
            .len()
            .div_ceil(self.get_rates().unmonitored_count)
            .max(2) as u32
    }

    /// The ticks until the local member's next heartbeat to `peer`.
    pub(super) fn select_interval(&self, peer: &Peer) -> u32 {
        match (self.local.role, peer.info.role) {
            // The router decides, so that both directions of the link are tested equally often.
            (Role::Node(_), Role::Router) => peer.interval_ticks(),
            _ if peer.is_monitored || peer.follower.is_some() || self.is_following(peer) => 1,
            _ if self.local.is_follower() && peer.info.is_publisher() => peer.interval_ticks(),
            // Its heartbeats decide whether the kernel may forward to it.
            (Role::Router, Role::Node(_)) if peer.info.forwarder_macs.is_some() => {
                self.router_interval.min(SILENT_PEER_INTERVAL_TICKS)
            }
            (Role::Router, Role::Node(_)) => self.router_interval,
            _ => self.unmonitored_interval(),
        }
    }

    /// Chooses the peers that get a heartbeat at every tick. The ring is ordered by incarnation,
    /// which is random, so the nodes of one rack are not each other's only monitors.
    pub(super) fn select_monitored_peers(&mut self) {
        let local = self.local.endpoint.incarnation.0;
        let ring_distance = |peer: &Peer| peer.info.endpoint.incarnation.0.wrapping_sub(local);
        let mut distances: Vec<_> = self
            .peers
            .values()
            .filter(|peer| peer.is_heard() && peer.info.role != Role::Router)
            .map(ring_distance)
            .collect();
        let heard_count = self.peers.values().filter(|peer| peer.is_heard()).count();
        let is_router = self.local.role == Role::Router;
        let router_count = heard_count - distances.len() + usize::from(is_router);
        let (rates, has_few_routers) = (
            self.get_rates(),
            router_count <= MAX_FULLY_MONITORED_ROUTERS,
        );
        self.router_interval = match has_few_routers {
            true => 1,
            false => router_count.div_ceil(rates.router_count) as u32,
        };
        let monitors_all = match is_router {
            true => has_few_routers,
            false => self.has_follower(),
        };
        let unmonitored_distances = if monitors_all || distances.len() <= MAX_FULLY_MONITORED_NODES
        {
            0..0
        } else {
            let end_index = distances.len() - rates.ring_neighbour_count;
            let start = *distances.select_nth_unstable(rates.ring_neighbour_count).1;
            start..*distances.select_nth_unstable(end_index).1
        };
        for peer in self.peers.values_mut() {
            peer.is_monitored = match peer.info.role {
                Role::Router => has_few_routers,
                Role::Node(_) => !unmonitored_distances.contains(&ring_distance(peer)),
            };
            if peer.is_monitored && peer.is_heard() {
                peer.ticks_until_heartbeat = peer.ticks_until_heartbeat.min(1);
            }
        }
    }
}
