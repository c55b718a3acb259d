//! Opens the datagrams of a worker, and passes each record to the subsystem that it concerns.

use quic_handoff_application::Application;
use quic_handoff_directory::MESSAGE_PREFIX;
use quic_handoff_peer::{PAYLOAD_HEADER_SIZE, Protocol};
use quic_handoff_routing::{Channel, DecodedId, RecordHeader, RecordKind};
use quic_handoff_types::{Ecn, Instant};
use smallvec::SmallVec;
use std::net::SocketAddr;

use super::Worker;
use crate::connections::{PREFETCH_GROUP_SIZE, PrefetchGroup};
use crate::ingress::is_inheritable;
use crate::load::Deferrable;
use crate::output::Output;
use crate::packet::{Arrival, Packet, PacketOrigin};

impl<A: Application> Worker<A> {
    /// Whether the worker is behind, and so only queues client packets until [`poll`](Self::poll).
    /// Its owner should then empty the sockets before each poll.
    #[inline]
    pub fn is_queueing_input(&self) -> bool {
        self.core.fair_queue.is_active()
    }

    /// The client packets that wait for a turn of their connection.
    pub fn count_queued_packets(&self) -> usize {
        self.core.fair_queue.count_packets()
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

    /// Like [`handle_service_datagrams`](Self::handle_service_datagrams), for datagrams that routers
    /// have forwarded without the tunnel. A drain does not take them for an external balancer's.
    pub fn handle_routed_datagrams<'a>(
        &mut self,
        now: Instant,
        datagrams: impl IntoIterator<Item = (SocketAddr, Ecn, &'a mut [u8])>,
        output: &mut impl Output,
    ) {
        let last_service_packet = self.last_service_packet.take();
        let has_service_traffic = self.has_service_traffic;
        self.handle_service_datagrams(now, datagrams, output);
        self.has_service_traffic = has_service_traffic;
        let arrival_time = std::mem::replace(&mut self.last_service_packet, last_service_packet);
        self.last_tunnel_packet = arrival_time.or(self.last_tunnel_packet);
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
            let is_sent = (core.egress).relay_record(worker, channel, header.kind, bytes);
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
                    core.forwarder.send_ack(now, tag, &mut core.egress);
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
            RecordKind::ForwardProbe(tag) => core.forwarder.send_ack(now, tag, &mut core.egress),
            RecordKind::ProbeRequest(tag) => {
                let result =
                    (core.forwarder).handle_probe_request(now, tag, bytes, &mut core.egress);
                core.counters.rejected_site_datagrams += u64::from(result.is_none());
            }
            RecordKind::ForwardAck(ack) => {
                (core.forwarder).handle_ack(
                    now,
                    ack,
                    &mut self.protocols.channel,
                    &mut core.egress,
                    &mut core.counters,
                );
            }
            RecordKind::Peer { origin } if origin == core.id && channel == Channel::Tunnel => {
                if let Some((rtt, delay)) = core.egress.handle_echo(now, bytes) {
                    self.protocols.channel.record_router_rtt(now, rtt);
                    (self.receiver.congestion_mut()).record_queueing_delay(now, delay);
                }
            }
            RecordKind::Peer { origin } if bytes.starts_with(&MESSAGE_PREFIX) => {
                let result = self.groups.handle_directory_message(now, origin, bytes);
                core.counters.rejected_site_datagrams += u64::from(result.is_none());
            }
            RecordKind::Peer { origin } => {
                let start = output.read_meter_clock();
                let (protocols, host) = &mut self.borrow_protocols(now, output);
                match protocols.handle_message(now, origin, bytes, host) {
                    Some((Protocol::Application, _, plaintext)) => {
                        let body = &plaintext[PAYLOAD_HEADER_SIZE..];
                        (self.groups).handle_application_message(
                            &mut self.core,
                            now,
                            origin,
                            body,
                            &mut self.protocols.channel,
                        );
                    }
                    Some((Protocol::Replication, peer, plaintext)) => {
                        self.handle_log_message(now, (peer, &plaintext), output);
                    }
                    Some(_) => self.core.counters.rejected_site_datagrams += 1,
                    None => {}
                }
                let duration = output.read_meter_clock() - start;
                self.core
                    .meter
                    .record_deferrable(Deferrable::Handoffs, duration);
            }
            RecordKind::Takeover => self.handle_takeover_message(now, bytes, output),
            RecordKind::Reply { .. } | RecordKind::Membership | RecordKind::Death => {
                core.counters.rejected_site_datagrams += 1;
            }
        }
    }

    /// Calls `handle_item` with each item and the decoded ID of its client datagram, if it has one,
    /// after prefetching that connection.
    #[inline]
    fn handle_with_prefetch<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        get_client_datagram: impl Fn(&T) -> Option<&[u8]>,
        mut handle_item: impl FnMut(&mut Self, T, Option<DecodedId>),
    ) {
        let mut items = items.into_iter().peekable();
        while items.peek().is_some() {
            let mut group = PrefetchGroup::new();
            for item in items.by_ref().take(PREFETCH_GROUP_SIZE) {
                let id = get_client_datagram(&item).and_then(|bytes| self.core.decode_id(bytes));
                group.push((item, id));
            }
            // In a loop of their own, the cache misses of the lookups overlap too.
            let slots: PrefetchGroup<_> = (group.iter())
                .filter_map(|(_, id)| self.core.table.find_by_key(id.as_ref()?.key))
                .collect();
            match self.is_queueing_input() {
                true => self.core.prefetch_flows(&slots),
                false => self.core.prefetch_connections(&slots, true),
            }
            for (item, id) in group.drain(..) {
                handle_item(self, item, id);
            }
        }
    }
}
