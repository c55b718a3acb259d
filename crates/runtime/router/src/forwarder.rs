//! The packet path of one router worker, without I/O.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_replication::{ControlOutput, Replay, RouterTakeovers};
use quic_handoff_routing::{
    Channel, DecodedId, Destination, GsoBatch, IdKeyring, Incarnation, IngressId, MemberState,
    MemberTable, NodeEntry, RecordKind, SiteKeyring, SiteReceiver, SiteSender, read_destination_id,
};
use quic_handoff_types::{Ecn, Instant, Random, WorkerId};
use rustc_hash::FxHashSet;

use crate::pressure::{LoadShedder, Packer};
use crate::recent_clients::RecentClients;
use crate::replay::{ReplayBuffer, SentDatagram};
use crate::rerouting::{DatagramCopies, DatagramCopy};
use crate::{Counter, Counters};

/// The packet path of one router worker.
pub struct Forwarder {
    id_keyring: Arc<IdKeyring>,
    table: Arc<MemberTable>,
    /// The latest table with a node that can take packets. If all of those have gone silent, one may
    /// only be paused, and its socket then keeps what its clients send meanwhile.
    client_table: Arc<MemberTable>,
    /// `table` without its overdue nodes, if it has any.
    responsive_table: Option<Arc<MemberTable>>,
    copies: DatagramCopies,
    takeovers: RouterTakeovers,
    replay_buffer: ReplayBuffer,
    /// When the latest batch of client datagrams arrived.
    batch_time: Instant,
    sender: SiteSender,
    receiver: SiteReceiver,
    recent_clients: RecentClients,
    shedder: LoadShedder,
    packer: Packer,
    /// The number of the workers in `table`.
    destination_count: usize,
    counters: Counters,
}

impl Forwarder {
    /// The forwarder of worker `worker_index` in the process `incarnation`, with an empty table.
    pub fn new(
        id_keyring: Arc<IdKeyring>,
        site_keyring: Arc<SiteKeyring>,
        site_mtu: usize,
        incarnation: Incarnation,
        worker_index: u8,
        random: &mut Random,
    ) -> Self {
        Self {
            id_keyring,
            table: Arc::default(),
            client_table: Arc::default(),
            responsive_table: None,
            copies: DatagramCopies::default(),
            takeovers: RouterTakeovers::new(incarnation),
            replay_buffer: ReplayBuffer::default(),
            batch_time: Instant::default(),
            sender: SiteSender::new(site_keyring.clone(), site_mtu, random)
                .for_worker(incarnation, worker_index),
            receiver: SiteReceiver::new(site_keyring, incarnation, worker_index),
            recent_clients: RecentClients::new(),
            shedder: LoadShedder::default(),
            packer: Packer::default(),
            destination_count: 0,
            counters: Counters::default(),
        }
    }

    /// Routes later datagrams by `table`.
    pub fn set_table(&mut self, table: Arc<MemberTable>) {
        // A node may stop as soon as this table is acknowledged.
        self.sender.expedite_records();
        self.sender.set_mtu_limit(table.mtu_limit());
        let is_missing = |node: &NodeEntry| {
            node.state != MemberState::Drained
                && table.get_node(node.server_id).is_none()
                && !table.is_proven_dead(node.endpoint.incarnation)
        };
        let has_route = (table.nodes().iter()).any(|node| node.state != MemberState::Drained);
        self.client_table = match has_route {
            true => table.clone(),
            false => Arc::new(self.client_table.filter_nodes(is_missing)),
        };
        self.recent_clients.has_new_verdict |=
            table.deaths().has_query_result_since(self.table.deaths());
        self.recent_clients.may_await_verdict = table.may_await_query_result();
        self.responsive_table = (table.nodes().iter().any(|node| table.is_overdue(node)))
            .then(|| Arc::new(table.filter_nodes(|node| !table.is_overdue(node))));
        self.destination_count = table.nodes().iter().flat_map(NodeEntry::workers).count();
        self.table = table;
        self.reroute_copies();
    }

    /// Call it with the current time before each batch of client datagrams, so that the first batch
    /// after a pause is recognized.
    #[inline]
    pub fn advance_time(&mut self, now: Instant) {
        self.batch_time = now;
        self.copies.advance_time(now);
        self.shedder.advance_time(now);
    }

    /// Notes that a socket has dropped client datagrams. The least urgent work is then shed for a while.
    pub fn record_overload(&mut self, now: Instant) {
        self.shedder.record_overload(now);
    }

    /// Whether the next [`flush`](Self::flush) should wait for the client datagrams that are queued in
    /// a socket, so that it sends fewer and fuller datagrams.
    pub fn should_delay_flush(&mut self, now: Instant) -> bool {
        self.packer.should_wait(now, self.destination_count)
    }

    fn reroute_copies(&mut self) {
        // A router that is overloaded misses heartbeats itself.
        if self.copies.is_empty() || self.shedder.is_overloaded() {
            return;
        }
        let nodes = self
            .responsive_table
            .as_ref()
            .unwrap_or(&self.table)
            .nodes();
        // Without such a node, the copies wait for one that returns.
        if nodes.iter().all(|node| node.state == MemberState::Drained) {
            return;
        }
        let responsive: FxHashSet<_> = nodes.iter().map(|it| it.endpoint.incarnation).collect();
        for copy in self.copies.take_copies(|it| !responsive.contains(&it)) {
            self.reroute_copy(copy);
        }
    }

    /// Sends `copy` to a node that is not overdue, if there is one, and keeps it.
    fn reroute_copy(&mut self, mut copy: DatagramCopy) {
        let table = self.responsive_table.as_ref().unwrap_or(&self.table);
        if let Some(worker) = table.route_decoded_id(&copy.id)
            && let Some(node) = table.get_node(worker.server_id)
        {
            let kind = build_client_record(copy.ingress, copy.client_address, copy.ecn);
            (self.sender).push_to_worker(table, worker, Channel::Tunnel, kind, &copy.bytes);
            copy.destination = node.endpoint.incarnation;
            copy.send_count += 1;
            self.counters[Counter::SentCopy] += 1;
        }
        self.copies.insert(copy);
    }

    /// Replaces both keyrings.
    pub fn set_keyrings(&mut self, id_keyring: Arc<IdKeyring>, site_keyring: Arc<SiteKeyring>) {
        self.id_keyring = id_keyring;
        self.sender.set_keyring(site_keyring.clone());
        self.receiver.set_keyring(site_keyring);
    }

    /// What the worker knows about takeovers.
    pub fn takeovers(&self) -> &RouterTakeovers {
        &self.takeovers
    }

    /// The totals so far.
    pub fn counters(&self) -> Counters {
        let mut counters = self.counters;
        counters[Counter::DroppedIncomplete] = self.receiver.count_incomplete_records();
        (counters[Counter::Skipped], counters[Counter::Late]) = self.receiver.count_gaps();
        counters
    }

    /// Queues a datagram that arrived at `ingress` for the worker that should get it.
    #[inline]
    pub fn handle_client_datagram(
        &mut self,
        ingress: IngressId,
        client_address: SocketAddr,
        ecn: Ecn,
        datagram: &[u8],
    ) {
        let id = self.id_keyring.decode_datagram(datagram);
        if !self.shedder.admit_datagram(id.is_some()) {
            self.counters[Counter::DroppedOverload] += 1;
            return;
        }
        let kind = build_client_record(ingress, client_address, ecn);
        let Some(worker) = self.send_client_datagram(kind, id, datagram) else {
            self.counters[Counter::DroppedUnroutable] += 1;
            return;
        };
        self.counters[Counter::SentClientPacket] += 1;
        self.packer.count_record(false);
        if let Some(id) = id {
            self.counters[Counter::WithSiteId] += 1;
            (self.recent_clients).record_datagram(id.key, (ingress, client_address), datagram);
            if self.table.has_replication {
                let sent = SentDatagram {
                    time: self.batch_time,
                    worker,
                    ingress,
                    client_address,
                    ecn,
                };
                self.replay_buffer.insert(sent, datagram);
            }
            if (id.worker != worker || self.copies.is_table_stale())
                && let Some(node) = self.client_table.get_node(worker.server_id)
            {
                let copy = DatagramCopy {
                    destination: node.endpoint.incarnation,
                    id,
                    ingress,
                    client_address,
                    ecn,
                    bytes: datagram.into(),
                    send_count: 0,
                };
                match self.table.is_overdue(node) && !self.shedder.is_overloaded() {
                    true => self.reroute_copy(copy),
                    false => self.copies.insert(copy),
                }
            }
        }
        let counter = match id.is_some_and(|id| id.worker == worker) {
            true => Counter::RoutedById,
            false => Counter::RoutedByHash,
        };
        self.counters[counter] += 1;
    }

    #[inline]
    fn send_client_datagram(
        &mut self,
        kind: RecordKind,
        id: Option<DecodedId>,
        datagram: &[u8],
    ) -> Option<WorkerId> {
        let table = &self.client_table;
        let worker = match &id {
            Some(id) => (self.takeovers.find_successor(id.worker, table))
                .or_else(|| table.route_decoded_id(id)),
            None => {
                table.route_foreign_id(read_destination_id(datagram, self.id_keyring.id_length())?)
            }
        }?;
        // A hash can select a replaced worker too, until the table has lost its node.
        let worker = (self.takeovers.find_successor(worker, table)).unwrap_or(worker);
        (self
            .sender
            .push_to_worker(table, worker, Channel::Tunnel, kind, datagram))
        .then_some(worker)
    }

    /// Handles a datagram from the socket of `channel`. It passes each reply to `send_reply`, which
    /// returns whether it has a service socket for it, and queues the records that nodes relay to each other.
    pub fn handle_site_datagram(
        &mut self,
        now: Instant,
        channel: Channel,
        datagram: &mut [u8],
        mut send_reply: impl FnMut(SocketAddr, Ecn, &[u8]) -> bool,
    ) {
        let Ok(mut records) = self.receiver.open(now, datagram) else {
            self.counters[Counter::DroppedRejected] += 1;
            return;
        };
        let is_fenced = !self.takeovers.admit_session(records.session_id);
        while let Some((header, payload)) = records.next_record() {
            let counter = match (header.relay_to, header.kind) {
                (None, RecordKind::Reply { .. }) if is_fenced => Counter::DroppedFenced,
                (None, RecordKind::Takeover) => {
                    let output = &mut ControlSender(&mut self.sender);
                    match self
                        .takeovers
                        .handle_message(now, payload, &self.table, output)
                    {
                        Some(()) => continue,
                        None => Counter::DroppedRejected,
                    }
                }
                (
                    None,
                    RecordKind::Reply {
                        client_address,
                        ecn,
                    },
                ) if send_reply(client_address, ecn, payload) => Counter::Replied,
                (Some(worker), kind)
                    if self
                        .sender
                        .push_to_worker(&self.table, worker, channel, kind, payload) =>
                {
                    self.packer.count_record(channel == Channel::Handoff);
                    self.counters[match kind {
                        RecordKind::Client { .. } => Counter::RelayedClientPacket,
                        RecordKind::Peer { .. } => Counter::RelayedPeerMessage,
                        _ => Counter::RelayedProbe,
                    }] += 1;
                    Counter::Relayed
                }
                _ => Counter::DroppedUndeliverable,
            };
            self.counters[counter] += 1;
        }
        self.counters[Counter::DroppedRejected] += records.count_unreadable();
        while let Some(replay) = self.takeovers.pop_replay() {
            self.replay_datagrams(now, replay);
        }
    }

    #[cold]
    fn replay_datagrams(&mut self, now: Instant, Replay { owner, start }: Replay) {
        let table = &self.client_table;
        let Some(successor) = self.takeovers.find_successor(owner, table) else {
            return;
        };
        for (sent, bytes) in self.replay_buffer.list_datagrams(owner, start) {
            let mut kind = build_client_record(sent.ingress, sent.client_address, sent.ecn);
            if let RecordKind::Client { held_for, .. } = &mut kind {
                *held_for = now - sent.time;
            }
            (self.sender).push_to_worker(table, successor, Channel::Tunnel, kind, bytes);
            self.counters[Counter::SentCopy] += 1;
        }
    }

    /// The latest time for the next [`flush`](Self::flush).
    pub fn next_timeout(&self) -> Instant {
        (self.sender.next_timeout()).min(self.takeovers.next_timeout())
    }

    /// Makes the next [`flush`](Self::flush) send every record that is queued now.
    pub fn expedite_records(&mut self) {
        self.sender.expedite_records();
    }

    /// Passes the queued site datagrams to `send_batch`. While tunnels lose datagrams, some wait for a later call.
    pub fn flush(&mut self, now: Instant, mut send_batch: impl FnMut(GsoBatch<'_>)) {
        self.advance_time(now);
        let triggers = self.recent_clients.poll_triggers(now, |header| {
            let id = self.id_keyring.decode_datagram(header);
            id.is_some_and(|id| self.table.deaths().find_issuer_of_ended(&id).is_some())
        });
        for (ingress, client_address, datagram) in triggers {
            let kind = build_client_record(ingress, client_address, Ecn::NotEct);
            let id = self.id_keyring.decode_datagram(&datagram);
            let is_sent = self.send_client_datagram(kind, id, &datagram).is_some();
            self.counters[Counter::SentResetTrigger] += u64::from(is_sent);
        }
        (self.takeovers).poll(now, &mut ControlSender(&mut self.sender));
        self.packer = Packer::default();
        (self.sender).flush_due(now, self.receiver.congestion(), |gso_batch| {
            self.counters[Counter::SentSiteDatagram] += gso_batch.datagrams().count() as u64;
            send_batch(gso_batch);
        });
    }
}

struct ControlSender<'a>(&'a mut SiteSender);

impl ControlOutput for ControlSender<'_> {
    fn send_control(&mut self, destination: &Destination, message: &[u8]) {
        self.0.push(destination, RecordKind::Takeover, message);
    }
}

#[inline]
fn build_client_record(ingress: IngressId, client_address: SocketAddr, ecn: Ecn) -> RecordKind {
    RecordKind::Client {
        client_address,
        ecn,
        held_for: Duration::ZERO,
        hop_count: 0,
        is_routed: true,
        tag: None,
        ingress: Some(ingress),
    }
}
