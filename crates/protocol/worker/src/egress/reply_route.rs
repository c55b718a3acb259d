//! Sends each reply in `relay` mode through the router on which its client's packets arrive.
//!
//! A NAT or a stateful firewall passes only that router's replies, and routers may have different
//! service addresses (`journal/reply-routing.md`).

use std::net::SocketAddr;

use quic_handoff_routing::{Channel, Destination, Endpoint, IngressId, MemberTable, RouterEntry};
use quic_handoff_transport::Connection;
use quic_handoff_types::ConnectionKey;
use rustc_hash::FxHashMap;

/// Where the packets of one connection enter the site.
#[derive(Default)]
pub(crate) struct ReplyRoute {
    ingress: Option<IngressId>,
    /// A second client address with another ingress, as during a migration.
    other_path: Option<Box<(SocketAddr, IngressId)>>,
    /// The count at the latest [`Self::poll_silence`].
    doubling_count: u8,
    /// Counts the packets that were sent through other routers, so that those take turns.
    pub(crate) rotation: RouterRotation,
}

/// One connection's position in the sequence of alternative routers.
#[derive(Clone, Copy, Default)]
pub(crate) struct RouterRotation(u16);

impl RouterRotation {
    pub(super) fn advance(&mut self) {
        self.0 = self.0.wrapping_add(1);
    }

    /// The current one of `routers`. The first one depends on `key`, which spreads the load.
    pub(super) fn select_router<T>(self, key: ConnectionKey, routers: &[T]) -> Option<&T> {
        let position = usize::from(key.to_bits() as u16) + usize::from(self.0);
        routers.get(position.checked_rem(routers.len())?)
    }
}

impl ReplyRoute {
    pub(crate) fn new(ingress: Option<IngressId>) -> Self {
        Self {
            ingress,
            other_path: None,
            doubling_count: 0,
            rotation: RouterRotation::default(),
        }
    }

    /// Returns `true` once for each [doubling](Connection::count_silence_doublings) of a client's silence.
    #[inline]
    pub(crate) fn poll_silence(&mut self, doubling_count: u8) -> bool {
        std::mem::replace(&mut self.doubling_count, doubling_count) != doubling_count
            && doubling_count > 0
    }

    /// The ingress of the latest packet from `client_address`.
    #[inline]
    pub(crate) fn get_ingress(&self, client_address: SocketAddr) -> Option<IngressId> {
        match self.other_path.as_deref() {
            Some(&(address, ingress)) if address == client_address => Some(ingress),
            _ => self.ingress,
        }
    }

    /// Runs `deliver`, which gives `connection` a datagram from `source` that arrived at `ingress`.
    /// Only an authentic packet with a new highest number changes the route, so neither a forged
    /// packet nor a replayed or late one diverts the replies.
    #[inline]
    pub(crate) fn follow_packet<T>(
        &mut self,
        connection: &mut Connection,
        source: SocketAddr,
        ingress: Option<IngressId>,
        deliver: impl FnOnce(&mut Connection) -> T,
    ) -> T {
        let change = ingress
            .filter(|_| ingress != self.get_ingress(source))
            .map(|ingress| {
                (
                    ingress,
                    connection.client_address(),
                    connection.largest_received(),
                )
            });
        let result = deliver(connection);
        if let Some((ingress, active_address, largest_received)) = change
            && connection.largest_received() != largest_received
        {
            self.record_ingress(active_address, source, ingress);
        }
        result
    }

    fn record_ingress(
        &mut self,
        active_address: SocketAddr,
        source: SocketAddr,
        ingress: IngressId,
    ) {
        let active_ingress = self.get_ingress(active_address);
        if source == active_address {
            self.other_path.take_if(|path| path.0 == source);
            self.ingress = Some(ingress);
        } else {
            self.other_path = Some(Box::new((source, ingress)));
            self.ingress = active_ingress;
        }
    }
}

/// The tunnel sockets that can send the replies of each ingress.
#[derive(Default)]
pub(crate) struct RouterSockets {
    /// Filled on demand, because each entry visits every router.
    by_ingress: FxHashMap<IngressId, Vec<Destination>>,
    /// For a connection whose ingress is not known, or is a router that this node has never heard.
    default: Vec<Destination>,
    /// The routers of `default`.
    default_routers: Vec<Endpoint>,
    entries: Vec<RouterEntry>,
    /// The ingresses whose service address no reachable router has, while some router is reachable.
    unreachable_ingresses: Vec<IngressId>,
}

impl RouterSockets {
    pub(super) fn update(&mut self, members: &MemberTable) {
        // Without any known router, the last ones are the only hope.
        if members.routers().is_empty() {
            return;
        }
        self.default = list_sockets(members.routers().iter());
        self.default_routers = members.routers().into();
        if self.entries != members.router_entries() {
            self.entries = members.router_entries().into();
            self.by_ingress.clear();
            let has_router = self.entries.iter().any(|entry| entry.is_reachable);
            self.unreachable_ingresses = (self.entries.iter().filter_map(|entry| entry.ingress))
                .filter(|&ingress| has_router && !self.can_reply(ingress))
                .collect();
        }
    }

    /// A router for a second copy of a reply, if none with the service address of `ingress` is
    /// reachable. A balancer that translates addresses may have moved the flow to any other router,
    /// and a client that only listens never shows to which one. So they take turns.
    #[inline]
    pub(super) fn select_fallback(
        &self,
        key: ConnectionKey,
        ingress: Option<IngressId>,
        rotation: &mut RouterRotation,
    ) -> Option<Destination> {
        ingress.filter(|ingress| self.unreachable_ingresses.contains(ingress))?;
        let router = rotation.select_router(key, &self.default_routers)?;
        rotation.advance();
        let index = ((key.to_bits() >> 32) as u8).checked_rem(router.worker_count)?;
        Some(router.get_destination(index, Channel::Tunnel))
    }

    /// The ingresses of other routers than the one in use for `ingress`, if possible with the same
    /// service address.
    pub(super) fn list_other_ingresses(&self, ingress: IngressId) -> Option<Vec<IngressId>> {
        let own = self.entries.iter().find(|it| it.ingress == Some(ingress));
        let own_endpoint = own.filter(|it| it.is_preferred)?.endpoint;
        let mut others: Vec<_> = (self.entries.iter())
            .filter(|it| it.is_preferred && it.endpoint != own_endpoint)
            .filter_map(|it| it.ingress)
            .collect();
        if others.iter().any(|it| it.has_same_service_address(ingress)) {
            others.retain(|it| it.has_same_service_address(ingress));
        }
        Some(others)
    }

    #[inline]
    pub(super) fn has_several(&self) -> bool {
        self.entries.len() > 1
    }

    /// Whether a reachable router sends from the service address of `ingress`.
    pub(super) fn can_reply(&self, ingress: IngressId) -> bool {
        (self.entries.iter()).any(|entry| entry.is_reachable && has_address_of(entry, ingress))
    }

    #[inline]
    pub(super) fn get_sockets(&mut self, ingress: Option<IngressId>) -> &[Destination] {
        let Some(ingress) = ingress else {
            return &self.default;
        };
        let entry = self.by_ingress.entry(ingress);
        match &entry.or_insert_with(|| select_routers(&self.entries, ingress))[..] {
            [] => &self.default,
            sockets => sockets,
        }
    }
}

/// The first class that is not empty. It has no router with another service address, because clients
/// discard its replies, whereas a router that seems dead may not be.
#[cold]
fn select_routers(entries: &[RouterEntry], ingress: IngressId) -> Vec<Destination> {
    let is_ingress = |entry: &RouterEntry| entry.ingress == Some(ingress);
    let classes: [&dyn Fn(&RouterEntry) -> bool; 6] = [
        &|entry| entry.is_preferred && is_ingress(entry),
        &|entry| entry.is_preferred && !entry.is_remote && has_address_of(entry, ingress),
        &|entry| entry.is_preferred && has_address_of(entry, ingress),
        &|entry| entry.is_reachable && is_ingress(entry),
        &|entry| entry.is_reachable && has_address_of(entry, ingress),
        &is_ingress,
    ];
    let list_class = |is_in_class: &dyn Fn(&RouterEntry) -> bool| {
        let entries = entries.iter().filter(|entry| is_in_class(entry));
        list_sockets(entries.map(|entry| &entry.endpoint))
    };
    (classes.into_iter().map(list_class))
        .find(|sockets| !sockets.is_empty())
        .unwrap_or_default()
}

/// A router that announces no address is taken to have all of them.
fn has_address_of(entry: &RouterEntry, ingress: IngressId) -> bool {
    (entry.ingress).is_none_or(|other| other.has_same_service_address(ingress))
}

fn list_sockets<'a>(routers: impl Iterator<Item = &'a Endpoint>) -> Vec<Destination> {
    routers
        .flat_map(|router| {
            (0..router.worker_count).map(|index| router.get_destination(index, Channel::Tunnel))
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use quic_handoff_routing::Incarnation;

    use super::*;

    const KEY: ConnectionKey = ConnectionKey::from_bits(7);

    fn get_address(port: u16) -> SocketAddr {
        ([192, 0, 2, 1], port).into()
    }

    fn get_ingress(router: u16, service_port: u16) -> IngressId {
        IngressId::new(get_address(100 * router), get_address(service_port))
    }

    #[test]
    fn each_client_address_keeps_its_ingress_through_two_migrations() {
        let [first, second, third] = [1, 2, 3].map(get_address);
        let ingresses = [1, 2, 3].map(|router| get_ingress(router, 443));
        let mut route = ReplyRoute::new(Some(ingresses[0]));
        route.record_ingress(first, second, ingresses[1]);
        assert_eq!(route.get_ingress(first), Some(ingresses[0]));
        assert_eq!(route.get_ingress(second), Some(ingresses[1]));
        route.record_ingress(second, third, ingresses[2]);
        assert_eq!(route.get_ingress(second), Some(ingresses[1]));
        route.record_ingress(third, third, ingresses[0]);
        assert_eq!(route.get_ingress(third), Some(ingresses[0]));
    }

    #[test]
    fn copies_of_one_connection_reach_each_router_in_turn() {
        let entries = [1, 2, 3, 4].map(|router| RouterEntry {
            endpoint: Endpoint {
                site_address: get_address(100 * router),
                incarnation: Incarnation(router.into()),
                worker_count: 4,
            },
            total_worker_count: 4,
            ingress: Some(get_ingress(router, 443 + router)),
            is_reachable: router > 1,
            is_preferred: router > 1,
            is_remote: false,
        });
        let table = MemberTable::new(
            Vec::new(),
            entries[1..].iter().map(|it| it.endpoint).collect(),
        );
        let mut routers = RouterSockets::default();
        routers.update(&table.with_router_entries(entries.into()));
        let mut rotations = [RouterRotation::default(); 30];
        let rounds = [(); 3].map(|()| {
            rotations.each_mut().map(|rotation| {
                let fallback = routers.select_fallback(KEY, entries[0].ingress, rotation);
                fallback.unwrap().incarnation.0
            })
        });
        assert_eq!(rounds, [[3; 30], [4; 30], [2; 30]]);
    }

    /// Routers 1 and 2 share a service address, and may both have lost their link to the clients.
    #[test]
    #[should_panic(expected = "router 3 gets no PING")]
    fn known_issue_router_with_another_service_address_gets_no_ping() {
        let entries = [(1, 443), (2, 443), (3, 444)].map(|(router, port)| RouterEntry {
            endpoint: Endpoint {
                site_address: get_address(100 * router),
                incarnation: Incarnation(router.into()),
                worker_count: 1,
            },
            total_worker_count: 4,
            ingress: Some(get_ingress(router, port)),
            is_reachable: true,
            is_preferred: true,
            is_remote: false,
        });
        let routers = RouterSockets {
            entries: entries.into(),
            ..RouterSockets::default()
        };
        let others = routers.list_other_ingresses(get_ingress(1, 443)).unwrap();
        assert!(others.contains(&get_ingress(2, 443)));
        assert!(
            others.contains(&get_ingress(3, 444)),
            "router 3 gets no PING"
        );
    }

    #[test]
    fn dead_router_is_replaced_only_by_one_with_its_service_address() {
        // Routers 1 and 2 share a service address.
        let select = |dead_routers: &[u16], ingress| {
            let entries = [(1, 443), (2, 443), (3, 444)].map(|(router, port)| RouterEntry {
                endpoint: Endpoint {
                    site_address: get_address(100 * router),
                    incarnation: Incarnation(router.into()),
                    worker_count: 1,
                },
                total_worker_count: 4,
                ingress: Some(get_ingress(router, port)),
                is_reachable: !dead_routers.contains(&router),
                is_preferred: !dead_routers.contains(&router),
                is_remote: false,
            });
            let table = MemberTable::new(Vec::new(), vec![entries[2].endpoint]);
            let mut routers = RouterSockets::default();
            routers.update(&table.with_router_entries(entries.into()));
            let sockets = routers.get_sockets(Some(ingress)).iter();
            let selected: Vec<_> = sockets.map(|socket| socket.incarnation.0).collect();
            let fallback =
                routers.select_fallback(KEY, Some(ingress), &mut RouterRotation::default());
            let expected = (dead_routers == [1, 2]).then_some(3);
            assert_eq!(fallback.map(|socket| socket.incarnation.0), expected);
            (selected, routers.can_reply(ingress))
        };
        assert_eq!(select(&[], get_ingress(1, 443)), (vec![1], true));
        assert_eq!(select(&[1], get_ingress(1, 443)), (vec![2], true));
        assert_eq!(select(&[1, 2], get_ingress(1, 443)), (vec![1], false));
        assert_eq!(select(&[], get_ingress(9, 443)), (vec![1, 2], true));
    }
}
