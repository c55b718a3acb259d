//! Passes client datagrams to other workers, and repairs their loss on the way.

use quic_handoff_application::Application;
use quic_handoff_ownership::{Route, list_routes};
use quic_handoff_routing::{ForwardTag, RecordKind};
use quic_handoff_types::{Instant, WorkerId};

use super::core::Core;
use super::egress::Egress;
use super::held::Packet;

/// A packet that has been forwarded this often is dropped.
const MAX_HOP_COUNT: u8 = 16;

impl<A: Application> Core<A> {
    /// Sends a client datagram to `worker` until that acknowledges it, by `route` at first.
    pub(crate) fn forward_packet(
        &mut self,
        now: Instant,
        worker: WorkerId,
        route: Route,
        packet: Packet<'_>,
    ) {
        let node = self.egress.members().get_node(worker.server_id);
        let expects_ack = packet.origin.hop_count < MAX_HOP_COUNT
            && node.is_some_and(|node| node.acknowledges_forwarding);
        let sequence = expects_ack
            .then(|| self.unacknowledged.insert(now, worker, &packet))
            .flatten();
        let tag = sequence.map(|sequence| create_tag(self.id, sequence, route));
        let is_sent = send_packet(&mut self.egress, worker, route, tag, packet);
        self.count_forwarded_packet(is_sent);
    }

    /// Sends a client datagram to `worker` once, as a router would. Behind a balancer that does
    /// not decode connection IDs, most packets take this path.
    #[inline]
    pub(crate) fn route_packet(&mut self, worker: WorkerId, packet: Packet<'_>) {
        let is_sent = send_packet(&mut self.egress, worker, Route::Direct, None, packet);
        self.count_forwarded_packet(is_sent);
    }

    fn count_forwarded_packet(&mut self, is_sent: bool) {
        self.counters.forwarded_packets += u64::from(is_sent);
        self.counters.dropped_packets += u64::from(!is_sent);
    }

    /// Acknowledges a forwarded packet or a probe, by the route that it took.
    pub(crate) fn send_forward_ack(&mut self, tag: ForwardTag) {
        let route = Route::from_byte(tag.route);
        let ack = RecordKind::ForwardAck(create_tag(self.id, tag.sequence, route));
        self.egress.send_record(tag.origin, route, ack, &[]);
    }

    /// Retransmits the packets that `ack` shows to be lost, by the route that has just worked.
    pub(crate) fn handle_forward_ack(&mut self, now: Instant, ack: ForwardTag) {
        let (worker, route) = (ack.origin, Route::from_byte(ack.route));
        (self.unacknowledged).handle_ack(now, worker, ack.sequence, |sequence, packet| {
            let tag = create_tag(self.id, sequence, route);
            send_packet(&mut self.egress, worker, route, Some(tag), packet);
            self.counters.forward_retransmissions += 1;
        });
    }

    /// Probes the workers whose acknowledgments are late.
    #[inline]
    pub(crate) fn poll_forwarding(&mut self, now: Instant) {
        let expired_count = self.unacknowledged.poll(now, |worker, sequence, attempt| {
            for route in list_routes(attempt) {
                let probe = RecordKind::ForwardProbe(create_tag(self.id, sequence, route));
                self.egress.send_record(worker, route, probe, &[]);
            }
        });
        self.counters.forward_timeouts += expired_count;
    }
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
    Packet { origin, bytes }: Packet<'_>,
) -> bool {
    let kind = RecordKind::Client {
        client_address: origin.client_address,
        ecn: origin.ecn,
        held_for: origin.held_for,
        hop_count: origin.hop_count.saturating_add(1),
        is_routed: origin.is_hashed,
        tag,
    };
    origin.hop_count < MAX_HOP_COUNT && egress.send_record(worker, route, kind, bytes)
}
