//! Passes client datagrams to other workers, and repairs their loss on the way.

mod probes;
mod unacknowledged;

use std::time::Duration;

use quic_handoff_peer::{PeerChannel, Route, list_routes};
use quic_handoff_routing::{Channel, ForwardTag, RecordKind};
use quic_handoff_types::{Instant, WorkerId};
use quic_handoff_worker_messages::Counters;

use self::probes::{ProbeRequest, Prober, send_relayed_probe};
use self::unacknowledged::UnacknowledgedPackets;
use crate::egress::{Egress, Recovery};
use crate::packet::{HeldPacket, Packet};

/// A node that returns from a pause can answer before it is a member again, so it gets this many
/// probes, which take about 100 ms.
const MIN_DEPARTURE_PROBE_COUNT: u8 = 8;

pub(crate) struct Forwarder {
    local: WorkerId,
    unacknowledged: UnacknowledgedPackets,
    pub(crate) prober: Prober,
}

impl Forwarder {
    pub(crate) fn new(local: WorkerId, packet_lifetime: Duration) -> Self {
        Self {
            local,
            unacknowledged: UnacknowledgedPackets::new(packet_lifetime),
            prober: Prober::new(local),
        }
    }

    /// Whether every forwarded packet is acknowledged or overdue.
    pub(crate) fn is_idle(&self) -> bool {
        self.unacknowledged.are_all_overdue()
    }

    /// Whether every forwarded packet is acknowledged.
    pub(crate) fn is_empty(&self) -> bool {
        self.unacknowledged.list_destinations().next().is_none()
    }

    /// Whether every destination with unacknowledged packets has long had no new one.
    pub(crate) fn are_all_stalled(&self, now: Instant) -> bool {
        self.unacknowledged.are_all_stalled(now)
    }

    /// The workers that have not acknowledged some packet.
    pub(crate) fn list_destinations(&self) -> Vec<WorkerId> {
        self.unacknowledged.list_destinations().collect()
    }

    /// Removes the unacknowledged packets for `worker`, oldest first.
    pub(crate) fn take_packets(&mut self, worker: WorkerId) -> Vec<HeldPacket> {
        self.unacknowledged.take_packets(worker)
    }

    #[inline]
    pub(crate) fn next_timeout(&self) -> Instant {
        (self.unacknowledged.next_timeout()).min(self.prober.next_timeout())
    }

    /// Sends a client datagram to `worker` until that acknowledges it, by `route` at first.
    pub(crate) fn forward_packet(
        &mut self,
        now: Instant,
        (worker, route): (WorkerId, Route),
        packet: Packet<'_>,
        egress: &mut Egress,
        counters: &mut Counters,
    ) {
        let sequence = packet.arrival.origin.can_forward().then(|| {
            counters.forward_timeouts += self.unacknowledged.evict_excess();
            self.unacknowledged.insert(now, worker, &packet)
        });
        let tag = sequence.map(|sequence| create_tag(self.local, sequence, route));
        count_packet(send_packet(egress, worker, route, tag, packet), counters);
    }

    /// Acknowledges a forwarded packet or a probe, by the route that it took.
    pub(crate) fn send_ack(&mut self, now: Instant, tag: ForwardTag, egress: &mut Egress) {
        if tag.origin == self.local && self.prober.handle_answer(now, tag.sequence) {
            return;
        }
        let route = Route::from_byte(tag.route);
        let ack = RecordKind::ForwardAck(create_tag(self.local, tag.sequence, route));
        egress.send_record(tag.origin, route, ack, &[]);
    }

    /// Sends a path probe for a node that cannot reach a router. Returns `None` if `payload` is malformed.
    pub(crate) fn handle_probe_request(
        &mut self,
        now: Instant,
        tag: ForwardTag,
        payload: &[u8],
        egress: &mut Egress,
    ) -> Option<()> {
        let request = ProbeRequest::decode(payload)?;
        let mut routers = egress.members().router_entries().iter();
        match routers.find(|it| it.endpoint.incarnation == request.router && it.is_preferred) {
            Some(&router) => {
                for channel in [Channel::Tunnel, Channel::Control] {
                    send_relayed_probe(egress, router.endpoint, channel, tag, request.worker);
                }
            }
            // Neither node hears the router, so it is dead or sends this node nothing.
            None if request.is_unheard => self.send_ack(now, tag, egress),
            None => {}
        }
        Some(())
    }

    /// Retransmits the packets that `ack` shows to be lost, by the route that has just worked.
    pub(crate) fn handle_ack(
        &mut self,
        now: Instant,
        ack: ForwardTag,
        channel: &mut PeerChannel,
        egress: &mut Egress,
        counters: &mut Counters,
    ) {
        if self.prober.handle_answer(now, ack.sequence) {
            return;
        }
        let (worker, route) = (ack.origin, Route::from_byte(ack.route));
        (self.unacknowledged).handle_ack(now, worker, ack.sequence, channel, |sequence, packet| {
            let has_token = egress.budget.take_tokens(Recovery::Forwarding, 1);
            if has_token {
                let tag = create_tag(self.local, sequence, route);
                send_packet(egress, worker, route, Some(tag), packet);
                counters.forward_retransmissions += 1;
            }
            has_token
        });
    }

    /// Probes the workers whose acknowledgments are late. Returns the packets of those that are no
    /// longer members, because their connections may be elsewhere.
    #[inline]
    pub(crate) fn poll(
        &mut self,
        now: Instant,
        retry_timeout: Duration,
        egress: &mut Egress,
        counters: &mut Counters,
    ) -> Vec<HeldPacket> {
        self.prober.poll(now, egress);
        self.unacknowledged.retry_timeout = retry_timeout;
        let mut departed_workers = Vec::new();
        counters.forward_timeouts += self.unacknowledged.poll(now, |worker, sequence, attempt| {
            for route in list_routes(attempt) {
                let probe = RecordKind::ForwardProbe(create_tag(self.local, sequence, route));
                if egress.budget.take_tokens(Recovery::Forwarding, 1) {
                    egress.send_record(worker, route, probe, &[]);
                }
            }
            let destination = egress.members().get_destination(worker, Channel::Tunnel);
            if attempt >= MIN_DEPARTURE_PROBE_COUNT && destination.is_none() {
                departed_workers.push(worker);
            }
        });
        (departed_workers.into_iter())
            .flat_map(|worker| self.unacknowledged.take_packets(worker))
            .collect()
    }
}

/// Sends a client datagram to `worker` once, as a router would. Behind a balancer that does not
/// decode connection IDs, most packets take this path while no node drains.
#[inline]
pub(crate) fn route_packet(
    worker: WorkerId,
    packet: Packet<'_>,
    egress: &mut Egress,
    counters: &mut Counters,
) {
    let is_sent = send_packet(egress, worker, Route::Direct, None, packet);
    count_packet(is_sent, counters);
}

#[inline]
fn count_packet(is_sent: bool, counters: &mut Counters) {
    counters.forwarded_packets += u64::from(is_sent);
    counters.dropped_packets += u64::from(!is_sent);
}

fn create_tag(origin: WorkerId, sequence: u64, route: Route) -> ForwardTag {
    ForwardTag {
        origin,
        sequence,
        route: route.to_byte(),
    }
}

/// Returns whether the packet was within the hop limit and had a route.
#[inline]
fn send_packet(
    egress: &mut Egress,
    worker: WorkerId,
    route: Route,
    tag: Option<ForwardTag>,
    Packet { arrival, bytes }: Packet<'_>,
) -> bool {
    arrival.origin.can_forward()
        && egress.send_record(worker, route, arrival.build_record(tag), bytes)
}
