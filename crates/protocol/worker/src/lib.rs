//! One thread's share of a node: its connections, their application, and their handoffs.
//!
//! A [`Worker`] does no I/O, so the threaded runtime and the simulator run the same code.

mod access;
mod admission;
mod balancing;
mod chunked_vec;
mod classification;
mod command;
mod core;
mod directory;
mod egress;
mod ending;
mod forwarding;
mod groups;
mod handle;
mod handoff_wait;
mod held;
mod host;
mod ingress;
mod initial_queue;
mod interface;
mod issuer;
mod lineage;
mod loss_probes;
mod meter;
mod packet;
mod parts;
mod path_probes;
mod precopy;
mod predecessor;
mod prefetch;
mod queries;
mod quota;
mod recent_ids;
mod reset_index;
mod run_queue;
mod saved_state;
mod service;
mod shared;
mod socket_pool;
mod table;
mod transfer;
mod transfer_state;
mod transmit_window;
mod unacknowledged;
mod undelivered;

use std::net::SocketAddr;

use quic_handoff_application::Application;
use quic_handoff_directory::MESSAGE_PREFIX;
use quic_handoff_ownership::HandoffEndpoint;
use quic_handoff_routing::{
    Channel, DecodedId, IdIssuer, RecordHeader, RecordKind, SiteReceiver, SiteSender,
};
use quic_handoff_transport::BufferPool;
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Random, ServerId, TimerWheel};
use quic_handoff_worker_messages::{Counters, Usage};
use rand::SeedableRng;
use smallvec::SmallVec;

pub use groups::GroupSummary;
pub use interface::{ConnectionSummary, Output, WorkerConfig};
pub use shared::NodeShared;
pub use socket_pool::{SendSockets, SocketPool};

use self::core::{Core, TransportResources};
use admission::Admission;
use balancing::Balancer;
use directory::Directory;
use egress::Egress;
use forwarding::Forwarder;
use groups::{Groups, Requests};
use handoff_wait::HandoffWait;
use held::HoldBudget;
use host::Endpoint;
use issuer::Issuer;
use lineage::Lineages;
use meter::{Deferrable, Meter};
use packet::{Arrival, Packet, PacketOrigin};
use predecessor::{PredecessorReceiver, is_inheritable};
use prefetch::PREFETCH_GROUP_SIZE;
use table::{ConnectionTable, Owner, Phase, Slot};
use transfer_state::Transfers;
use transmit_window::CLOSED_WINDOW_POLL_INTERVAL;

/// The largest UDP payload.
const MAX_DATAGRAM_SIZE: usize = u16::MAX as usize;

/// One thread's share of a node.
///
/// Its owner passes in a batch of datagrams and commands, calls [`poll`](Self::poll), and waits for
/// more input or for the deadline that `poll` returned.
pub struct Worker<A: Application> {
    core: Core<A>,
    admission: Admission,
    groups: Groups<A>,
    transfers: Transfers<A>,
    directory: Directory,
    handoff: Endpoint<A::State>,
    handoff_wait: HandoffWait,
    undelivered: undelivered::UndeliveredPackets,
    receiver: SiteReceiver,
    predecessor: PredecessorReceiver,
    expired_slots: Vec<Slot>,
    command_count: u64,
    drain_close_count: u64,
    usage: Usage,
    balancer: Option<Balancer>,
    has_service_traffic: bool,
    last_service_packet: Option<Instant>,
    last_tunnel_packet: Option<Instant>,
}

impl<A: Application> Worker<A> {
    /// Creates a worker that admits nothing until it gets `ConnectionCommand::SetAccepting`.
    pub fn new(now: Instant, config: WorkerConfig, application: A, mut random: Random) -> Self {
        let WorkerConfig { id, .. } = config;
        let worker_count = config.handoff.worker_count;
        let sender = SiteSender::new(config.site_keyring.clone(), config.site_mtu, &mut random);
        // The liveness test keeps a silent client's connection for up to twice the idle timeout.
        let packet_lifetime = config.transport.idle_timeout.saturating_mul(2);
        let handoff_config = quic_handoff_ownership::Config {
            packet_lifetime,
            max_message_size: sender.max_peer_message_length(),
            ..config.handoff
        };
        let mut handoff = HandoffEndpoint::new(id, handoff_config, Random::from_rng(&mut random));
        handoff.set_accepting(false);
        Self {
            handoff,
            predecessor: PredecessorReceiver::new(config.site_keyring.clone(), id.index),
            receiver: SiteReceiver::new(config.site_keyring, config.incarnation, id.index),
            admission: Admission::new(worker_count),
            directory: Directory::new(id),
            transfers: Transfers::new(
                application.describe(),
                Lineages::new(id.server_id, config.incarnation, worker_count),
            ),
            groups: Groups::new(
                id,
                config.incarnation,
                worker_count,
                application.uses_groups(),
                &mut random,
            ),
            core: Core {
                id,
                requests: Requests::new(application.uses_groups(), config.incarnation),
                application,
                table: ConnectionTable::new(config.limits),
                timers: TimerWheel::new(now),
                run_queue: Default::default(),
                transport: TransportResources {
                    config: config.transport,
                    issuer: Issuer(IdIssuer::new(config.id_keyring, id, config.incarnation)),
                    random,
                    buffers: BufferPool::default(),
                },
                egress: Egress::new(id, worker_count, config.reply_mode, sender),
                hold_budget: HoldBudget::default(),
                forwarder: Forwarder::new(id, packet_lifetime),
                meter: Meter::new(now),
                scratch: vec![0; MAX_DATAGRAM_SIZE].into(),
                event_count: 0,
                counters: Counters::default(),
                last_input_progress: None,
                query_panics: Default::default(),
            },
            expired_slots: Vec::new(),
            command_count: 0,
            drain_close_count: 0,
            usage: Usage::default(),
            undelivered: Default::default(),
            balancer: None,
            has_service_traffic: false,
            last_service_packet: None,
            last_tunnel_packet: None,
            handoff_wait: HandoffWait::default(),
        }
    }

    /// The application that the worker runs.
    pub fn application(&self) -> &A {
        &self.core.application
    }

    /// The number of connections, in any state.
    pub fn count_connections(&self) -> usize {
        self.core.table.len()
    }

    /// The connections that are in doubt, with their targets. It visits every connection.
    pub fn list_committed_connections(&self) -> impl Iterator<Item = (ConnectionKey, ServerId)> {
        self.core.table.iter().filter_map(|(_, entry)| {
            if let Phase::Suspended(suspended) = &entry.phase
                && let Owner::Target(target) = suspended.owner
            {
                return Some((entry.metadata.key, target.server_id));
            }
            None
        })
    }

    /// Whether a message from a peer may be what a frozen connection waits for.
    pub fn is_handoff_in_progress(&self) -> bool {
        self.handoff.is_handoff_in_progress()
    }

    /// The latest time for the next call of [`poll_handoffs`](Self::poll_handoffs).
    pub fn next_handoff_timeout(&self) -> Instant {
        self.handoff.next_timeout()
    }

    /// Handles a datagram from the worker's socket for `channel`.
    pub fn handle_site_datagram(
        &mut self,
        now: Instant,
        channel: Channel,
        datagram: &mut [u8],
        output: &mut impl Output,
    ) {
        self.handle_site_datagrams(now, channel, [datagram], output);
    }

    /// Like [`handle_site_datagram`](Self::handle_site_datagram) for each of `datagrams`, but their
    /// connections load into the cache in parallel.
    pub fn handle_site_datagrams<'a>(
        &mut self,
        now: Instant,
        channel: Channel,
        datagrams: impl IntoIterator<Item = &'a mut [u8]>,
        output: &mut impl Output,
    ) {
        let mut opened = SmallVec::<[_; 32]>::new();
        for datagram in datagrams {
            match self.receiver.open_or_return(now, datagram) {
                Ok(records) => opened.push(records),
                Err((_, datagram)) => self.handle_rejected_datagram(now, datagram, output),
            }
        }
        self.handle_with_prefetch(
            opened.iter_mut().flat_map(|records| records.iter_mut()),
            |(header, bytes)| matches!(header.kind, RecordKind::Client { .. }).then_some(bytes),
            |worker, (header, bytes), id| {
                worker.handle_record(now, channel, header, bytes, id, output);
            },
        );
    }

    #[cold]
    fn handle_rejected_datagram(
        &mut self,
        now: Instant,
        datagram: &mut [u8],
        output: &mut impl Output,
    ) {
        let Some(mut records) = self.predecessor.open(now, datagram) else {
            self.core.counters.rejected_site_datagrams += 1;
            return;
        };
        while let Some((header, bytes)) = records.next_record() {
            if is_inheritable(&header) {
                let id = self.core.decode_id(bytes);
                self.handle_record(now, Channel::Tunnel, header, bytes, id, output);
            } else {
                self.core.counters.rejected_site_datagrams += 1;
            }
        }
    }

    /// `id` is the decoded connection ID of a client packet.
    #[inline]
    fn handle_record(
        &mut self,
        now: Instant,
        channel: Channel,
        header: RecordHeader,
        bytes: &mut [u8],
        id: Option<DecodedId>,
        output: &mut impl Output,
    ) {
        let core = &mut self.core;
        if let Some(worker) = header.relay_to {
            let is_sent = (core.egress).send_record_directly(worker, channel, header.kind, bytes);
            core.counters.dropped_packets += u64::from(!is_sent);
            return;
        }
        match header.kind {
            RecordKind::Client {
                client_address,
                ecn,
                held_for,
                hop_count,
                is_routed,
                tag,
                ingress,
            } => {
                if let Some(tag) = tag {
                    core.forwarder.send_ack(tag, &mut core.egress);
                }
                self.last_tunnel_packet = Some(now);
                let arrival = Arrival {
                    client_address,
                    ecn,
                    held_for,
                    origin: PacketOrigin::from_record(hop_count, is_routed),
                    ingress,
                };
                self.handle_client_packet(now, Packet { arrival, bytes }, id, output);
            }
            RecordKind::ForwardProbe(tag) => core.forwarder.send_ack(tag, &mut core.egress),
            RecordKind::ProbeRequest(tag) => {
                let result = (core.forwarder).handle_probe_request(tag, bytes, &mut core.egress);
                core.counters.rejected_site_datagrams += u64::from(result.is_none());
            }
            RecordKind::ForwardAck(ack) => {
                (core.forwarder).handle_ack(now, ack, &mut core.egress, &mut core.counters);
            }
            RecordKind::Peer { origin } if origin == core.id && channel == Channel::Tunnel => {
                core.egress.router_delays.handle_echo(now, bytes);
            }
            RecordKind::Peer { origin } if bytes.starts_with(&MESSAGE_PREFIX) => {
                let result = self.groups.directory.handle_message(now, origin, bytes);
                core.counters.rejected_site_datagrams += u64::from(result.is_none());
            }
            RecordKind::Peer { origin } => {
                let start = output.read_meter_clock();
                let (handoff, host) = &mut self.borrow_handoff(now, output);
                handoff.handle_message(now, origin, bytes, host);
                let duration = output.read_meter_clock() - start;
                self.core
                    .meter
                    .record_deferrable(Deferrable::Handoffs, duration);
            }
            RecordKind::Reply { .. } | RecordKind::Membership | RecordKind::Death => {
                core.counters.rejected_site_datagrams += 1;
            }
        }
    }

    /// Handles a datagram from the node's own socket on the service address.
    pub fn handle_service_datagram(
        &mut self,
        now: Instant,
        client_address: SocketAddr,
        ecn: Ecn,
        bytes: &mut [u8],
        output: &mut impl Output,
    ) {
        self.handle_service_datagrams(now, [(client_address, ecn, bytes)], output);
    }

    /// Like [`handle_service_datagram`](Self::handle_service_datagram) for each client address,
    /// ECN codepoint and payload, but their connections load into the cache in parallel.
    pub fn handle_service_datagrams<'a>(
        &mut self,
        now: Instant,
        datagrams: impl IntoIterator<Item = (SocketAddr, Ecn, &'a mut [u8])>,
        output: &mut impl Output,
    ) {
        self.handle_with_prefetch(
            datagrams,
            |(_, _, bytes)| Some(bytes),
            |worker, (client_address, ecn, bytes), id| {
                worker.has_service_traffic = true;
                if id.is_some() {
                    worker.last_service_packet = Some(now);
                }
                let arrival = Arrival::new(client_address, ecn);
                worker.handle_client_packet(now, Packet { arrival, bytes }, id, output);
            },
        );
    }

    /// Advances handoffs only. Calling it straight after the datagrams of [`Channel::Handoff`], and
    /// before those of clients, shortens the freeze.
    pub fn poll_handoffs(&mut self, now: Instant, output: &mut impl Output) {
        if now < self.handoff.next_timeout() {
            return;
        }
        let start = output.read_meter_clock();
        let (handoff, host) = &mut self.borrow_handoff(now, output);
        handoff.poll(now, host);
        (self.core.meter)
            .record_deferrable(Deferrable::Handoffs, output.read_meter_clock() - start);
    }

    /// Advances handoffs, fires timers, runs the application and sends all output. Returns the
    /// latest time for the next call.
    ///
    /// `is_descriptor_readable` is the state of [`Application::wake_descriptor`].
    pub fn poll(
        &mut self,
        now: Instant,
        is_descriptor_readable: bool,
        output: &mut impl Output,
    ) -> Instant {
        self.balance_workers(now, output);
        self.poll_handoffs(now, output);
        self.serve_initials(now, output);
        self.poll_forwarder(now);
        self.poll_undelivered(now);
        let core = &mut self.core;
        self.transfers.lineages.remove_stale(&core.table);
        self.directory.poll(now, &core.table, &mut core.egress);
        core.timers.expire(now, &mut self.expired_slots);
        for slots in self.expired_slots.chunks(PREFETCH_GROUP_SIZE) {
            core.prefetch_connections(slots, false);
            for &slot in slots {
                core.meter.start_lap(output);
                core.handle_timeout(now, slot);
                core.charge_connection(slot, None, output);
            }
        }
        self.expired_slots.clear();
        let application_deadline = core.poll_application(now, is_descriptor_readable);
        let event_count = core.event_count;
        self.poll_groups(now, output);
        let core = &mut self.core;
        core.serve_scheduled(now, core.get_max_turn_count(), output);
        core.flush_output(now, output);
        // An event that came after the application's poll may have given it more work.
        if !self.admission.is_idle() || core.event_count != event_count {
            return now;
        }
        let next_turn = if core.run_queue.is_empty() {
            Instant::NEVER
        } else if core.egress.window.is_open() {
            return now;
        } else {
            now + CLOSED_WINDOW_POLL_INTERVAL
        };
        (core.timers.next_deadline())
            .min(next_turn)
            .min(application_deadline)
            .min(self.groups.next_group_timeout(core))
            .min(core.forwarder.next_timeout())
            .min(self.directory.next_timeout())
            .min(self.handoff.next_timeout())
    }
}
