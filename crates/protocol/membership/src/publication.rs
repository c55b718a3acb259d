//! Builds member tables, delays them by the routing lag, and acknowledges what was applied.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_routing::{
    Endpoint, Incarnation, IngressId, MemberState, MemberTable, NodeEntry, Relay, Role,
    RouterEntry, mix_bits,
};
use quic_handoff_types::{Instant, ServerId};
use rustc_hash::FxHashMap;

use super::peer::Peer;
use super::{MemberInfo, Membership};

/// A table that waits for the routing lag.
pub(super) struct PendingTable {
    pub due_time: Instant,
    table: MemberTable,
    /// The peers' state versions in `table` that were not yet applied.
    versions: Vec<(Endpoint, u32)>,
}

impl Membership {
    /// Returns the member table if it has changed. The next [`flush`](Self::flush) tells the other
    /// members that it is in use.
    pub fn poll_table(&mut self, now: Instant) -> Option<Arc<MemberTable>> {
        if self.is_table_stale {
            self.validate_join(now);
            self.update_subscription();
        }
        self.advance_deaths(now);
        let has_changed = std::mem::take(&mut self.is_table_stale);
        if has_changed {
            if !self.local.is_follower() {
                self.record_changes();
            }
            self.select_monitored_peers();
            self.collect_suspects();
            let routers = self.members().filter(|member| member.role == Role::Router);
            self.routers = routers.map(|router| router.endpoint.site_address).collect();
            self.has_had_router |= self.has_router();
            self.member_digest = self.compute_member_digest();
            // A member that has just started has no earlier table to route by.
            let lag = if self.tick_count <= 1 {
                Duration::ZERO
            } else {
                self.routing_lag
            };
            let table = self.build_table(now + lag);
            self.pending_tables.push_back(table);
        }
        let due_count = self
            .pending_tables
            .partition_point(|table| table.due_time <= now);
        let is_new_tick =
            std::mem::replace(&mut self.overdue_check_tick, self.tick_count) != self.tick_count;
        let has_changed = has_changed
            || is_new_tick
                && self.list_overdue_processes(&self.table) != self.table.overdue_processes;
        let (mut table, versions) = match self.pending_tables.drain(..due_count).next_back() {
            Some(due) => (due.table, due.versions),
            None if has_changed => (MemberTable::clone(&self.table), Vec::new()),
            None => return None,
        };
        let is_applied = |node: &NodeEntry| {
            (table.get_node(node.server_id)).is_some_and(|it| it.endpoint == node.endpoint)
        };
        let latest = self.pending_tables.back().map(|it| it.table.nodes());
        let nodes = latest.unwrap_or_default().iter().copied();
        table.unapplied_nodes = nodes.filter(|node| !is_applied(node)).collect();
        table.overdue_processes = self.list_overdue_processes(&table);
        for (endpoint, version) in versions {
            if let Some(peer) = self.peers.get_mut(&endpoint.site_address)
                && peer.info.endpoint == endpoint
                && std::mem::replace(&mut peer.applied_version, version) != version
                && !peer.shares_feed(&self.local)
            {
                self.requests.entry(endpoint.site_address).or_default();
            }
        }
        (table != *self.table).then(|| {
            self.table = Arc::new(table);
            self.table.clone()
        })
    }

    /// See [`MemberTable::is_overdue`].
    fn list_overdue_processes(&self, table: &MemberTable) -> Vec<Incarnation> {
        if self.local.role != Role::Router {
            return Vec::new();
        }
        let is_overdue = |endpoint: &Endpoint| {
            (self.peers.get(&endpoint.site_address))
                .is_none_or(|peer| peer.info.endpoint != *endpoint || peer.is_overdue())
        };
        let endpoints = table.nodes().iter().map(|node| node.endpoint);
        endpoints
            .filter(is_overdue)
            .map(|it| it.incarnation)
            .collect()
    }

    fn compute_member_digest(&self) -> u64 {
        let reachable = self.peers.values().filter(|peer| peer.is_reachable());
        reachable
            .map(|peer| &peer.info)
            .chain([&self.local])
            .fold(0, |digest, info| {
                digest ^ mix_bits(info.endpoint.incarnation.0)
            })
    }

    fn build_table(&self, due_time: Instant) -> PendingTable {
        // A router sends only directly. It hashes the IDs of a node that it cannot reach, and the
        // node that gets those packets forwards them.
        let is_included = |peer: &&Peer| match self.local.role {
            Role::Router => peer.has_joined() && peer.is_routable(),
            Role::Node(_) => peer.has_joined() && peer.is_live(),
        };
        let mut peers: Vec<_> = self.peers.values().filter(is_included).collect();
        let versions = peers
            .iter()
            .filter(|peer| peer.applied_version != peer.state_version)
            .map(|peer| (peer.info.endpoint, peer.state_version))
            .collect();
        // If two nodes have joined with one server ID, the older process keeps it unless it has drained.
        peers.sort_by_cached_key(|Peer { info, .. }| {
            let is_drained = info.state == MemberState::Drained;
            (info.role.server_id(), is_drained, Reverse(info.uptime))
        });
        let is_direct = |peer: &Peer| self.local.role == Role::Router || peer.is_reachable();
        // A bypassed node gets the packets of its remaining connections only through another node.
        // A disabled node has none. Its server ID may be a paused node's, whose packets it would lose.
        let is_traffic_disabled = |info: &MemberInfo| info.is_traffic_disabled && info.load == 0;
        let is_bypassed = |info: &MemberInfo| info.is_bypassed || is_traffic_disabled(info);
        let can_bypass = self.local.role == Role::Router
            && peers.iter().any(|peer| {
                let info = &peer.info;
                info.role != Role::Router
                    && info.state != MemberState::Drained
                    && !is_bypassed(info)
            });
        let nodes = (self.local.to_node_entry(true).into_iter())
            .chain(peers.iter().filter_map(|peer| {
                let mut entry = peer.info.to_node_entry(is_direct(peer))?;
                if is_bypassed(&peer.info) && can_bypass {
                    entry.state = MemberState::Drained;
                } else if entry.state == MemberState::Serving && self.is_member_removed(&peer.info)
                {
                    // It has started without its copy of the registry, and stops once it has one.
                    entry.state = MemberState::Cordoned;
                }
                Some(entry)
            }))
            .collect();
        let shares: FxHashMap<_, _> = (peers.iter().rev().map(|peer| &peer.info))
            .chain([&self.local])
            .map(|info| {
                (
                    info.role.server_id(),
                    info.compute_handshake_share(&self.local),
                )
            })
            .collect();

        let local_keys = self.local.keyring_fingerprints.connection_id_keys;
        let nodes_with_other_keys: Vec<_> = (peers.iter().map(|peer| &peer.info))
            .filter(|info| ![0, local_keys].contains(&info.keyring_fingerprints.connection_id_keys))
            .filter_map(|info| info.role.server_id())
            .filter(|_| self.local.role == Role::Router)
            .collect();
        let disabled_processes = (peers.iter().map(|peer| &peer.info).chain([&self.local]))
            .filter(|info| is_traffic_disabled(info))
            .map(|info| info.endpoint.incarnation);
        let mut table = MemberTable::new(nodes, self.select_routers())
            .without_key_routes_to(&nodes_with_other_keys)
            .with_handshake_shares(|server_id| shares[&Some(server_id)])
            .with_router_entries(self.list_router_entries())
            .with_disabled_processes(disabled_processes.collect())
            .with_deaths(self.deaths().clone())
            .with_mtu_limit(self.compute_mtu_limit());
        table.has_replication = peers.iter().any(|peer| peer.info.replicates);
        match self.local.role {
            Role::Router => table.may_await_query_result = self.may_await_query_result(),
            Role::Node(_) => table.relays = self.list_relays(&peers),
        }
        PendingTable {
            due_time,
            table,
            versions,
        }
    }

    fn list_relays(&self, peers: &[&Peer]) -> Vec<(ServerId, Relay)> {
        let find_relay = |peer: &&Peer| {
            let &MemberInfo { role, endpoint, .. } = self.find_relay(peer)?;
            let node_id = role.server_id().or_else(|| self.find_confirming_node(peer));
            let relay = Relay {
                role,
                endpoint,
                node_id,
            };
            Some((peer.info.role.server_id()?, relay))
        };
        peers.iter().filter_map(find_relay).collect()
    }

    /// The routers that the local member does not use, also those that only other members have named.
    pub fn list_unused_routers(&self) -> impl Iterator<Item = Endpoint> {
        (self.peers.values())
            .filter(|peer| peer.info.role == Role::Router && !peer.is_preferred_router())
            .filter(|peer| peer.info.state == MemberState::Serving)
            .map(|peer| peer.info.endpoint)
    }

    fn iter_routers(&self) -> impl Iterator<Item = &Peer> {
        (self.peers.values()).filter(|peer| peer.info.role == Role::Router && peer.has_joined())
    }

    fn list_router_entries(&self) -> Vec<RouterEntry> {
        let mut entries = Vec::new();
        for router in self.iter_routers() {
            let (mut endpoint, addresses) = (router.info.endpoint, &router.info.service_addresses);
            if (1..endpoint.worker_count.into()).contains(&router.info.capacity) {
                endpoint.worker_count = router.info.capacity as u8;
            }
            let ingresses = (addresses.iter())
                .map(|&address| Some(IngressId::new(endpoint.site_address, address)))
                .chain(addresses.is_empty().then_some(None));
            entries.extend(ingresses.map(|ingress| RouterEntry {
                endpoint,
                total_worker_count: router.info.endpoint.worker_count,
                ingress,
                is_reachable: router.is_reachable(),
                is_preferred: router.is_preferred_router(),
                is_remote: router.info.location.is_remote_from(&self.local.location),
            }));
        }
        entries
    }

    /// The best non-empty class of routers: even one that seems dead is better than none.
    fn select_routers(&self) -> Vec<Endpoint> {
        let classes: [fn(&Peer) -> bool; 3] =
            [Peer::is_preferred_router, Peer::is_reachable, |_| true];
        classes
            .into_iter()
            .map(|is_in_class| {
                let class = self.iter_routers().filter(|peer| is_in_class(peer));
                class.map(|peer| peer.info.endpoint).collect::<Vec<_>>()
            })
            .find(|class| !class.is_empty())
            .unwrap_or_default()
    }
}
