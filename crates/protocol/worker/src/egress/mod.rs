//! Chooses the path of everything that a worker sends.

mod ping_budget;
mod reply_route;
mod router_delay;
mod socket_pool;
mod transmit_window;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_peer::{PeerOutput, Route};
use quic_handoff_routing::{
    Channel, Destination, Endpoint, ForwardTag, IngressId, MemberState, MemberTable, NodeEntry,
    RecordHeader, RecordKind, Role, SiteKeyring, SiteSender,
};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, ReplyMode, ServerId, WorkerId};
use rustc_hash::FxHashMap;

use self::ping_budget::PingBudget;
pub(crate) use self::reply_route::ReplyRoute;
use self::reply_route::{RouterRotation, RouterSockets};
use self::router_delay::RouterDelays;
pub use self::socket_pool::{SendSockets, SocketPool};
pub(crate) use self::transmit_window::CLOSED_WINDOW_POLL_INTERVAL;
use self::transmit_window::TransmitWindow;
use crate::output::Output;

pub(crate) struct Egress {
    id: WorkerId,
    worker_count: u8,
    pub(crate) reply_mode: ReplyMode,
    sender: SiteSender,
    pub(crate) window: TransmitWindow,
    members: Arc<MemberTable>,
    /// Where each node was last seen. Membership can be wrong about a death, and a handoff in
    /// progress must still reach its outcome.
    last_endpoints: FxHashMap<ServerId, Endpoint>,
    routers: RouterSockets,
    ping_budget: PingBudget,
    router_delays: RouterDelays,
    /// Whether only some workers of the node have connections. Each then uses all router workers.
    pub(crate) is_node_concentrated: bool,
    /// For the replies that belong to no connection.
    stateless_rotation: RouterRotation,
}

impl Egress {
    pub(crate) fn new(
        id: WorkerId,
        worker_count: u8,
        reply_mode: ReplyMode,
        sender: SiteSender,
    ) -> Self {
        Self {
            id,
            worker_count,
            reply_mode,
            sender,
            window: TransmitWindow::default(),
            members: Arc::default(),
            last_endpoints: FxHashMap::default(),
            routers: RouterSockets::default(),
            ping_budget: PingBudget::default(),
            router_delays: RouterDelays::default(),
            is_node_concentrated: false,
            stateless_rotation: RouterRotation::default(),
        }
    }

    pub(crate) fn members(&self) -> &MemberTable {
        &self.members
    }

    pub(crate) fn set_keyring(&mut self, keyring: Arc<SiteKeyring>) {
        self.sender.set_keyring(keyring);
    }

    pub(crate) fn max_peer_message_length(&self) -> usize {
        self.sender.max_peer_message_length()
    }

    /// Whether a source may ask for its connections later than their arrival suggests.
    pub(crate) fn is_any_node_draining(&self) -> bool {
        let nodes = self.members.nodes();
        nodes.iter().any(|it| it.state == MemberState::Draining)
    }

    /// Whether `node` was last seen with another incarnation.
    pub(crate) fn has_restarted(&self, node: &NodeEntry) -> bool {
        (self.last_endpoints.get(&node.server_id))
            .is_some_and(|last| last.incarnation != node.endpoint.incarnation)
    }

    pub(crate) fn set_members(&mut self, members: Arc<MemberTable>) {
        let nodes = members.nodes().iter();
        (self.last_endpoints).extend(nodes.map(|node| (node.server_id, node.endpoint)));
        self.routers.update(&members);
        let entries = members.router_entries();
        (self.ping_budget)
            .retain_ingresses(|it| entries.iter().any(|entry| entry.ingress == Some(it)));
        self.router_delays.retain_members(&members);
        self.sender.set_mtu_limit(members.mtu_limit());
        self.members = members;
    }

    /// Whether replies can leave from the service address of `ingress`. In `direct` mode they need
    /// no router.
    pub(crate) fn can_reply(&self, ingress: IngressId) -> bool {
        self.reply_mode == ReplyMode::Direct || self.routers.can_reply(ingress)
    }

    #[inline]
    pub(crate) fn has_several_reply_routes(&self) -> bool {
        self.reply_mode == ReplyMode::Relay && self.routers.has_several()
    }

    /// Records that an authentic client packet has entered the site at `ingress`.
    #[inline]
    pub(crate) fn record_client_packet(&mut self, now: Instant, ingress: Option<IngressId>) {
        if let Some(ingress) = ingress.filter(|_| self.has_several_reply_routes()) {
            self.ping_budget.record_packet(now, ingress);
        }
    }

    /// Where to send PINGs, last first, for a client that does not answer the replies through `ingress`.
    pub(crate) fn select_ping_ingresses(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        ingress: Option<IngressId>,
        rotation: RouterRotation,
    ) -> Vec<IngressId> {
        ingress.map_or_else(Vec::new, |ingress| {
            let limit_count = |count| self.ping_budget.take_pings(now, ingress, count);
            self.routers
                .select_ping_ingresses(key, ingress, rotation, limit_count)
        })
    }

    /// Sends a datagram from the service address, and returns whether there was a way to. `rotation` is
    /// `None` for a stateless reply.
    #[inline]
    pub(crate) fn send_to_client(
        &mut self,
        key: ConnectionKey,
        (client_address, ingress): (SocketAddr, Option<IngressId>),
        rotation: Option<&mut RouterRotation>,
        ecn: Ecn,
        datagram: &[u8],
        output: &mut impl Output,
    ) -> bool {
        self.window.record_datagram(datagram.len());
        match self.reply_mode {
            ReplyMode::Direct => {
                output.send_to_client(key, client_address, ecn, datagram);
                true
            }
            ReplyMode::Relay => {
                let kind = RecordKind::Reply {
                    client_address,
                    ecn,
                };
                let rotation = rotation.unwrap_or(&mut self.stateless_rotation);
                if let Some(router) = self.routers.select_fallback(key, ingress, rotation) {
                    self.sender.push(&router, kind, datagram);
                }
                self.select_router(key, ingress).is_some_and(|router| {
                    self.router_delays.record_reply(&router);
                    self.sender.push(&router, kind, datagram)
                })
            }
        }
    }

    #[inline]
    fn select_router(
        &mut self,
        key: ConnectionKey,
        ingress: Option<IngressId>,
    ) -> Option<Destination> {
        let sockets = self.routers.get_sockets(ingress);
        let worker_count = match self.is_node_concentrated {
            true => 1,
            false => self.worker_count,
        };
        let index = select_router_worker(self.id, worker_count, key, sockets.len());
        sockets.get(index).copied()
    }

    /// The least time between two turns of the connection `key`, if its router is behind.
    #[inline]
    pub(crate) fn get_send_interval(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        ingress: Option<IngressId>,
    ) -> Option<Duration> {
        self.router_delays.is_any_behind(now).then_some(())?;
        let router = self.select_router(key, ingress)?;
        self.router_delays.get_send_interval(now, &router)
    }

    /// Queues a probe for the member at `destination`, which passes it on to `worker`.
    pub(crate) fn send_relayed_probe(
        &mut self,
        destination: &Destination,
        worker: WorkerId,
        tag: ForwardTag,
        padding: &[u8],
    ) {
        let (kind, relay_to) = (RecordKind::ForwardProbe(tag), Some(worker));
        let header = RecordHeader { kind, relay_to };
        (self.sender).push_from_channel(Channel::Handoff, destination, header, padding);
    }

    /// Handles one of this worker's own records, which a router has returned.
    pub(crate) fn handle_echo(&mut self, now: Instant, echo: &[u8]) {
        self.router_delays.handle_echo(now, echo);
    }

    /// Queues a record for `worker`, and returns whether there was a way to.
    pub(crate) fn send_record(
        &mut self,
        worker: WorkerId,
        route: Route,
        kind: RecordKind,
        payload: &[u8],
    ) -> bool {
        let channel = match kind {
            RecordKind::Peer { .. } | RecordKind::ProbeRequest(_) => Channel::Handoff,
            // The tunnel socket of a source that is behind would delay or drop it.
            RecordKind::ForwardAck(tag)
                if route == Route::Direct && is_path_probe(tag.sequence) =>
            {
                Channel::Handoff
            }
            _ => Channel::Tunnel,
        };
        let is_cut =
            (self.members.get_node(worker.server_id)).is_some_and(|node| !node.is_reachable);
        let relay = match route {
            Route::Relayed(attempt) => self.select_relay(worker, attempt, channel),
            Route::Direct if is_cut => self.select_relay(worker, 0, channel),
            Route::Direct => None,
        };
        if let Some((source_channel, relay)) = relay {
            let relay_to = Some(worker);
            return self.sender.push_from_channel(
                source_channel,
                &relay,
                RecordHeader { kind, relay_to },
                payload,
            );
        }
        self.send_record_directly(worker, channel, kind, payload)
    }

    /// The record leaves from the handoff socket, so that a slow peer link neither closes the
    /// transmit window nor delays a COMMIT to another peer.
    pub(crate) fn send_record_directly(
        &mut self,
        worker: WorkerId,
        channel: Channel,
        kind: RecordKind,
        payload: &[u8],
    ) -> bool {
        (self.last_endpoints.get(&worker.server_id))
            .filter(|endpoint| worker.index < endpoint.worker_count)
            .map(|endpoint| endpoint.get_destination(worker.index, channel))
            .is_some_and(|destination| {
                (self.sender).push_from_channel(Channel::Handoff, &destination, kind, payload)
            })
    }

    /// Successive attempts go through the member that is known to reach `worker`, the live routers,
    /// the other nodes, and the silent routers. Also returns the channel to send from: only records
    /// for a router share a socket with replies.
    fn select_relay(
        &self,
        worker: WorkerId,
        attempt: u32,
        channel: Channel,
    ) -> Option<(Channel, Destination)> {
        let third_nodes = (self.members.nodes().iter())
            .filter(|node| node.is_reachable)
            // A drained node can be stopped at any moment. Only handoff messages are repeated.
            .filter(|node| node.state != MemberState::Drained || channel == Channel::Handoff)
            .filter(|node| ![self.id.server_id, worker.server_id].contains(&node.server_id))
            .map(|node| (Channel::Handoff, &node.endpoint));
        let confirmed = (self.members.get_relay(worker.server_id)).map(|relay| match relay.role {
            Role::Router => (channel, &relay.endpoint),
            Role::Node(_) => (Channel::Handoff, &relay.endpoint),
        });
        let routers = (self.members.routers().iter()).map(|router| (channel, router));
        let entries = self.members.router_entries();
        let are_routers_silent = entries.iter().all(|entry| !entry.is_reachable);
        let others = (routers.clone().filter(|_| !are_routers_silent))
            .chain(third_nodes)
            .chain(routers.filter(|_| are_routers_silent))
            .filter(|&relay| Some(relay) != confirmed);
        let relays = confirmed.into_iter().chain(others);
        let relay_count = relays.clone().count();
        let (source_channel, relay) = relays
            .clone()
            .nth((attempt as usize).checked_rem(relay_count)?)?;
        let destination = relay.get_destination(worker.index % relay.worker_count, channel);
        Some((source_channel, destination))
    }

    /// Passes every queued record to `output`.
    pub(crate) fn flush(&mut self, now: Instant, output: &mut impl Output) {
        while let Some((router, echo)) = self.router_delays.poll_echo(now) {
            let (kind, relay_to) = (RecordKind::Peer { origin: self.id }, Some(self.id));
            (self.sender).push(&router, RecordHeader { kind, relay_to }, &echo);
        }
        self.sender.flush(now, |gso_batch| {
            for datagram in gso_batch.datagrams() {
                output.send_to_site(gso_batch.channel, gso_batch.address, datagram);
            }
        });
    }
}

/// Spreads a node's connections evenly over `count` router workers, so that each connection uses
/// one, which keeps its packets in order, and each worker uses few, which packs them well.
#[inline]
fn select_router_worker(id: WorkerId, worker_count: u8, key: ConnectionKey, count: usize) -> usize {
    let fraction = usize::from((key.to_bits() >> 32) as u16);
    let position = (usize::from(id.index) << 16 | fraction) * count;
    let index = (position / usize::from(worker_count)) >> 16;
    (index + usize::from(id.server_id.0)) % count.max(1)
}

/// Marks the sequence number of a probe, which shares its records with forwarded packets.
pub(crate) const PROBE_SEQUENCE_FLAG: u64 = 1 << 63;

/// Whether `sequence` is the number of a path probe, and not of a forwarded packet.
#[inline]
pub(crate) fn is_path_probe(sequence: u64) -> bool {
    sequence & PROBE_SEQUENCE_FLAG != 0
}

impl PeerOutput for Egress {
    fn send_message(&mut self, destination: WorkerId, route: Route, message: &[u8]) {
        self.send_record(
            destination,
            route,
            RecordKind::Peer { origin: self.id },
            message,
        );
    }
}
