//! Chooses the path of everything that a worker sends.

mod probe_queue;
mod recovery_budget;
mod replication;
mod replies;
mod reply_route;
mod router_activity;
mod router_delay;
mod socket_pool;
mod transmit_window;

use std::sync::Arc;
use std::time::Duration;

use quic_handoff_peer::{Kind, PeerOutput, Priority, Route};
use quic_handoff_routing::{
    Channel, Congestion, Destination, Endpoint, ForwardTag, GsoBatch, MemberState, MemberTable,
    NodeEntry, RecordHeader, RecordKind, Role, SiteKeyring, SiteSender,
};
use quic_handoff_types::{Instant, Purpose, PurposeCounts, ReplyMode, ServerId, WorkerId};
use rustc_hash::FxHashMap;

use self::probe_queue::ProbeQueue;
use self::recovery_budget::RecoveryBudget;
pub(crate) use self::recovery_budget::{BUDGET_RETRY_INTERVAL, Recovery};
pub(crate) use self::reply_route::ReplyRoute;
use self::reply_route::{RouterRotation, RouterSockets};
use self::router_activity::RouterActivity;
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
    router_activity: RouterActivity,
    pub(crate) budget: RecoveryBudget,
    pub(crate) probe_queue: ProbeQueue,
    router_delays: RouterDelays,
    /// Whether only some workers of the node have connections. Each then uses all router workers.
    pub(crate) is_node_concentrated: bool,
    /// For the replies that belong to no connection.
    stateless_rotation: RouterRotation,
    pub(crate) sent_counts: PurposeCounts,
    pub(crate) site_datagram_count: u64,
    /// Whether the node is draining or drained, so that no record may wait.
    may_stop: bool,
    /// [`Congestion::estimate_delay`] at the latest flush.
    pub(crate) congestion_delay: Duration,
}

impl Egress {
    pub(crate) fn new(
        now: Instant,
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
            router_activity: RouterActivity::default(),
            budget: RecoveryBudget::new(now),
            probe_queue: ProbeQueue::default(),
            router_delays: RouterDelays::default(),
            is_node_concentrated: false,
            stateless_rotation: RouterRotation::default(),
            sent_counts: PurposeCounts::default(),
            site_datagram_count: 0,
            may_stop: false,
            congestion_delay: Duration::ZERO,
        }
    }

    pub(crate) fn members(&self) -> &MemberTable {
        &self.members
    }

    pub(crate) fn set_keyring(&mut self, keyring: Arc<SiteKeyring>) {
        self.sender.set_keyring(keyring);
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
        (self.router_activity)
            .retain_ingresses(|it| entries.iter().any(|entry| entry.ingress == Some(it)));
        self.router_delays.retain_members(&members);
        self.sender.set_mtu_limit(members.mtu_limit());
        self.may_stop = (members.get_node(self.id.server_id))
            .is_some_and(|node| matches!(node.state, MemberState::Draining | MemberState::Drained));
        self.members = members;
    }

    /// Adds the tokens of the time since the previous call to the budget.
    #[inline]
    pub(crate) fn refill_budget(&mut self, now: Instant, connection_count: usize) {
        (self.budget).refill(now, self.sent_counts[Purpose::Data], connection_count);
    }

    /// Runs `send_probes`, and charges the probes that it queues to [`Recovery::PathCheck`].
    pub(crate) fn charge_path_probes(&mut self, send_probes: impl FnOnce(&mut Self)) {
        let previous_count = self.sent_counts[Purpose::LinkProbe];
        send_probes(self);
        let count = self.sent_counts[Purpose::LinkProbe] - previous_count;
        self.budget.charge(Recovery::PathCheck, count as u32);
    }

    /// The latest time for the next [`Self::flush_due`], or for giving waiting probes their tokens.
    #[inline]
    pub(crate) fn next_timeout(&self, now: Instant) -> Instant {
        match self.probe_queue.is_empty() {
            true => self.sender.next_timeout(),
            false => (self.sender.next_timeout()).min(now + BUDGET_RETRY_INTERVAL),
        }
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
        self.sent_counts[Purpose::LinkProbe] += 1;
        (self.sender).push_from_channel(Channel::Handoff, destination, header, padding);
    }

    /// Measures the round trip through a router with the next flush.
    pub(crate) fn request_echo(&mut self) {
        let router = (self.members()).select_router(self.id.server_id.0.into(), Channel::Tunnel);
        self.router_delays.sampled_routers.extend(router);
    }

    /// Handles one of this worker's own records, which a router has returned. Returns its round trip,
    /// and for how long queues have delayed it.
    pub(crate) fn handle_echo(
        &mut self,
        now: Instant,
        echo: &[u8],
    ) -> Option<(Duration, Duration)> {
        self.router_delays.handle_echo(now, echo)
    }

    /// Queues a record for `worker`, and returns whether there was a way to.
    pub(crate) fn send_record(
        &mut self,
        worker: WorkerId,
        route: Route,
        kind: RecordKind,
        payload: &[u8],
    ) -> bool {
        self.sent_counts[classify_record(kind, payload)] += 1;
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

    /// Passes another member's record on to `worker`, and returns whether there was a way to.
    pub(crate) fn relay_record(
        &mut self,
        worker: WorkerId,
        channel: Channel,
        kind: RecordKind,
        payload: &[u8],
    ) -> bool {
        self.sent_counts[Purpose::Relay] += 1;
        self.send_record_directly(worker, channel, kind, payload)
    }

    /// The record leaves from the handoff socket, so that a slow peer link neither closes the
    /// transmit window nor delays a COMMIT to another peer.
    fn send_record_directly(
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
        self.queue_echoes(now);
        (self.sender).flush(now, |gso_batch| {
            self.site_datagram_count += send_batch(gso_batch, output)
        });
    }

    /// Like [`Self::flush`], but during `congestion` client packets may wait for others.
    #[inline]
    pub(crate) fn flush_due(
        &mut self,
        now: Instant,
        congestion: &mut Congestion,
        output: &mut impl Output,
    ) {
        self.queue_echoes(now);
        if self.reply_mode == ReplyMode::Direct && congestion.poll_announcement(now) {
            self.announce_congestion();
        }
        self.congestion_delay = congestion.estimate_delay(now);
        self.budget.severity = congestion.get_severity(now);
        if self.may_stop {
            self.sender.expedite_records();
        }
        (self.sender).flush_due(now, congestion, |gso_batch| {
            self.site_datagram_count += send_batch(gso_batch, output)
        });
    }

    /// Without replies, only empty datagrams can ask the routers to pack theirs.
    #[cold]
    fn announce_congestion(&mut self) {
        let sockets = self.routers.get_sockets(None);
        if (self.budget).take_tokens(Recovery::Detour, sockets.len() as u32) {
            self.sent_counts[Purpose::LinkProbe] += sockets.len() as u64;
            sockets
                .iter()
                .for_each(|socket| self.sender.push_envelope(socket));
        }
    }

    #[inline]
    fn queue_echoes(&mut self, now: Instant) {
        while let Some((router, echo)) = self.router_delays.poll_echo(now) {
            let (kind, relay_to) = (RecordKind::Peer { origin: self.id }, Some(self.id));
            self.sent_counts[Purpose::LinkProbe] += 1;
            (self.sender).push(&router, RecordHeader { kind, relay_to }, &echo);
        }
    }
}

/// Returns the number of datagrams.
#[inline]
fn send_batch(gso_batch: GsoBatch<'_>, output: &mut impl Output) -> u64 {
    let mut count = 0;
    for datagram in gso_batch.datagrams() {
        output.send_to_site(gso_batch.channel, gso_batch.address, datagram);
        count += 1;
    }
    count
}

#[inline]
fn classify_record(kind: RecordKind, payload: &[u8]) -> Purpose {
    match kind {
        RecordKind::Client { .. } => Purpose::Forward,
        RecordKind::ForwardAck(_) => Purpose::ForwardAck,
        RecordKind::ForwardProbe(_) | RecordKind::ProbeRequest(_) => Purpose::LinkProbe,
        _ => match Kind::split_prefix(payload) {
            Some((Kind::Sealed, _)) => Purpose::Handoff,
            Some((Kind::Query | Kind::Answer, _)) => Purpose::Lookup,
            None => Purpose::Group,
        },
    }
}

/// Marks the sequence number of a probe, which shares its records with forwarded packets.
pub(crate) const PROBE_SEQUENCE_FLAG: u64 = ForwardTag::MEASUREMENT_FLAG;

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

    fn take_tokens(&mut self, priority: Priority, cost: u32) -> bool {
        let class = match priority {
            Priority::Urgent => {
                self.budget.charge(Recovery::Handoff, cost);
                return true;
            }
            Priority::Handoff => Recovery::Handoff,
            Priority::Forwarding => Recovery::Forwarding,
            Priority::Query => Recovery::Lookup,
            Priority::Background => Recovery::PathCheck,
        };
        self.budget.take_tokens(class, cost)
    }
}
