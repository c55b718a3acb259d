//! Delivers each client datagram to its connection, or carries out [`classify_packet`]'s decision.

mod classification;
mod predecessor;
mod undelivered;

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_locator::{OwnerLocator, Search};
use quic_handoff_peer::Route;
use quic_handoff_routing::{DecodedId, MemberState};
use quic_handoff_transport::{DatagramHeader, PacketKind, write_stateless_reset};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Purpose, ResetToken, WorkerId};

use self::classification::{Action, Destination, IssuedId, classify_packet};
pub(crate) use self::predecessor::{PredecessorReceiver, is_inheritable};
pub(crate) use self::undelivered::UndeliveredPackets;
use crate::admission::Admission;
use crate::connections::Core;
use crate::forwarding::route_packet;
use crate::output::Output;
use crate::packet::PacketOrigin;
use crate::packet::{HeldPacket, Packet};

/// The parts of a worker that a client datagram can reach, for the length of one call.
pub(crate) struct Ingress<'a, A: Application> {
    pub(crate) core: &'a mut Core<A>,
    pub(crate) admission: &'a mut Admission,
    pub(crate) locator: &'a mut OwnerLocator<HeldPacket>,
}

impl<A: Application> Ingress<'_, A> {
    /// Handles a client datagram, whose decoded connection ID is `id`.
    #[inline]
    pub(crate) fn handle_client_packet(
        &mut self,
        now: Instant,
        packet: Packet<'_>,
        id: Option<DecodedId>,
        output: &mut impl Output,
    ) {
        let slot = match &id {
            Some(id) => self.core.table.find_by_key(id.key),
            // The random bytes of a stateless reset pass an ID's checks with a probability of 2^-24.
            None => (self.core.table.resets).find_slot(packet.arrival.client_address, packet.bytes),
        };
        match slot {
            Some(slot) if self.core.needs_turn(slot) => {
                (self.core).queue_packet(now, slot, HeldPacket::new(now, &packet));
            }
            Some(slot) if !self.core.has_target_left(slot) => {
                let length = packet.bytes.len();
                self.core.meter.start_measurement(output);
                self.core.deliver_packet(now, slot, packet);
                self.core.charge_connection(slot, Some(length), output);
            }
            Some(slot) => {
                // The target may have passed the connection on, or may yet release it.
                let mut copy = HeldPacket::new(now, &packet);
                self.core.deliver_packet(now, slot, copy.as_packet(now));
                self.handle_unmatched_packet(now, packet, id, output);
            }
            None => self.handle_unmatched_packet(now, packet, id, output),
        }
    }

    fn handle_unmatched_packet(
        &mut self,
        now: Instant,
        packet: Packet<'_>,
        id: Option<DecodedId>,
        output: &mut impl Output,
    ) {
        let Some(header) = DatagramHeader::parse(packet.bytes, &self.core.transport.issuer) else {
            self.core.counters.invalid_packets += 1;
            return;
        };
        let origin = packet.arrival.origin;
        let has_handshake = header.kind == PacketKind::Initial
            && (self.core.table.has_initial_id(header.destination_id)
                || self.admission.is_waiting(header.destination_id));
        // With an ID of the server, only the answer to a Retry starts a handshake. Any other Initial
        // packet continues one, which may have moved.
        let kind = match header.kind {
            PacketKind::Initial
                if id.is_some() && !has_handshake && !header.is_first_flight(packet.bytes) =>
            {
                PacketKind::Handshake
            }
            kind => kind,
        };
        let destination = match id {
            _ if has_handshake => Destination::Handshake,
            None => Destination::Foreign,
            Some(id) => {
                if origin.shows_stale_redirect() {
                    self.locator.forget_redirect(id.key);
                }
                Destination::Issued(IssuedId {
                    key: id.key,
                    redirect: (self.locator.get_redirect(now, id.key))
                        .map(|it| (it.owner, it.route)),
                    remote_issuer: self.core.find_remote_issuer(&id),
                    reset_token: self.core.find_reset_token(&id),
                })
            }
        };
        let core = &mut *self.core;
        match classify_packet(origin, kind, destination) {
            Action::Admit => {
                let is_queued = (self.admission).queue_initial(now, header.destination_id, &packet);
                core.counters.dropped_packets += u64::from(!is_queued);
            }
            Action::Forward(owner, route) => core.forward_packet(now, owner, route, packet),
            // A drain makes the balancer's routing lag, so any of these packets may be a lagging one.
            Action::Route(issuer) if core.egress.members().has_drain() => {
                core.forward_packet(now, issuer, Route::Direct, packet);
            }
            Action::Route(issuer) => {
                route_packet(issuer, packet, &mut core.egress, &mut core.counters);
            }
            Action::Reset(key, token) => {
                core.send_reset(key, &token, &packet, output);
                // A stale answer can bring the packet back, which must not repeat the lookup.
                if !origin.may_have_returned() {
                    let search = self.plan_search(id, &packet).after_reset();
                    self.hold_for_search(now, key, search, &packet);
                }
            }
            Action::LookUp(key) => match core.find_substitute(key, origin) {
                Some(worker) => core.forward_packet(now, worker, Route::Direct, packet),
                None => self.hold_for_search(now, key, self.plan_search(id, &packet), &packet),
            },
            Action::Discard => core.counters.invalid_packets += 1,
        }
    }

    /// Repairs the loss of forwarded packets, and looks up those whose destination has left the site.
    #[inline]
    pub(crate) fn poll_forwarder(&mut self, now: Instant, retry_timeout: Duration) {
        let core = &mut *self.core;
        for mut held in
            (core.forwarder).poll(now, retry_timeout, &mut core.egress, &mut core.counters)
        {
            let packet = held.as_packet(now);
            match self.core.decode_id(packet.bytes) {
                Some(id) => {
                    self.hold_for_search(now, id.key, self.plan_search(Some(id), &packet), &packet);
                }
                None => self.core.counters.forward_timeouts += 1,
            }
        }
    }

    fn plan_search(&self, id: Option<DecodedId>, packet: &Packet<'_>) -> Search {
        let may_have_returned = packet.arrival.origin.may_have_returned();
        let search = id.map(|id| self.locator.plan_search(&id, may_have_returned));
        search.unwrap_or_default()
    }

    fn hold_for_search(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        search: Search,
        packet: &Packet<'_>,
    ) {
        let copy = HeldPacket::new(now, packet);
        let size = copy.size();
        self.locator.hold_packet(now, key, search, copy, size);
    }
}

impl<A: Application> Core<A> {
    /// The token of `id`, whose connection is not on this worker, if that is known to have ended:
    /// here, or with a crashed node.
    fn find_reset_token(&self, id: &DecodedId) -> Option<ResetToken> {
        let local = &self.transport.issuer.0;
        local.get_reset_token(id).or_else(|| {
            let has_left_for = |target| self.departures.has_left_for(id.key, target);
            let deaths = self.egress.members().deaths();
            let issuer = deaths.find_issuer_of_ended_with(id, has_left_for)?;
            local.keyring().compute_reset_token(issuer, id)
        })
    }

    /// The worker that holds a balancer's packet for `key` in place of this one, if this node takes no
    /// traffic. It exits, with what it holds, when the paused process with its server ID returns.
    fn find_substitute(&self, key: ConnectionKey, origin: PacketOrigin) -> Option<WorkerId> {
        let members = self.egress.members();
        let is_disabled = members.is_traffic_disabled(members.get_node(self.id.server_id)?);
        if !is_disabled || origin != PacketOrigin::Balancer {
            return None;
        }
        let others = (members.nodes().iter())
            .filter(|it| it.server_id != self.id.server_id && it.state == MemberState::Serving);
        let index = key.to_bits().checked_rem(others.clone().count() as u64)?;
        let node = others.clone().nth(index as usize)?;
        let index = (key.to_bits() % u64::from(node.endpoint.worker_count)) as usize;
        node.workers().nth(index)
    }

    /// The worker that issued `id`, if that is another one, and is live, and neither drained nor withheld.
    fn find_remote_issuer(&self, id: &DecodedId) -> Option<WorkerId> {
        let members = self.egress.members();
        let node = (members.get_node(id.worker.server_id))
            .filter(|it| !members.is_traffic_disabled(it))?;
        let is_routable =
            node.state != MemberState::Drained && id.worker.index < node.endpoint.worker_count;
        (is_routable && id.worker != self.id).then_some(id.worker)
    }

    /// Sends a stateless reset ([RFC 9000 §10.3](https://www.rfc-editor.org/rfc/rfc9000#section-10.3)),
    /// unless `trigger` is too short for one.
    fn send_reset(
        &mut self,
        key: ConnectionKey,
        token: &ResetToken,
        trigger: &Packet<'_>,
        output: &mut impl Output,
    ) {
        let random = &mut self.transport.random;
        let Some(length) =
            write_stateless_reset(token, trigger.bytes.len(), random, &mut self.scratch)
        else {
            self.counters.invalid_packets += 1;
            return;
        };
        let (address, reset) = (
            (trigger.arrival.client_address, trigger.arrival.ingress),
            &self.scratch[..length],
        );
        let is_sent = (self.egress).send_to_client(
            key,
            address,
            None,
            (Ecn::NotEct, Purpose::Close),
            reset,
            output,
        );
        self.counters.stateless_resets += u64::from(is_sent);
        self.counters.dropped_packets += u64::from(!is_sent);
    }
}
