//! Decides what happens to each client datagram: deliver, forward, admit, look up or reset.

use quic_handoff_application::Application;
use quic_handoff_routing::{DecodedId, MemberState};
use quic_handoff_transport::{DatagramHeader, PacketKind, write_stateless_reset};
use quic_handoff_types::{Ecn, Instant};

use super::core::Core;
use super::held::{HeldPacket, Packet};
use super::table::{Entry, Phase, Slot, Stage};
use super::{Output, Worker};

/// A packet that has been forwarded this often has followed stale redirects, so it starts a lookup.
const LOOKUP_HOP_COUNT: u8 = 4;

impl<A: Application> Worker<A> {
    /// Handles a client datagram. `is_steered` is false if a balancer chose this worker without
    /// decoding the connection ID.
    #[inline]
    pub(super) fn handle_client_packet(
        &mut self,
        now: Instant,
        packet: Packet<'_>,
        id: Option<DecodedId>,
        is_steered: bool,
        output: &mut impl Output,
    ) {
        match id.and_then(|id| self.core.table.find_by_key(id.key)) {
            Some(slot) if !self.core.has_target_left(slot) => {
                self.core.deliver_packet(now, slot, packet)
            }
            Some(slot) => {
                // The target may have passed the connection on, or may yet release it.
                let mut copy = HeldPacket::new(now, &packet);
                self.core.deliver_packet(now, slot, copy.as_packet(now));
                self.handle_unmatched_packet(now, packet, id, is_steered, output);
            }
            None => self.handle_unmatched_packet(now, packet, id, is_steered, output),
        }
    }

    fn handle_unmatched_packet(
        &mut self,
        now: Instant,
        packet: Packet<'_>,
        id: Option<DecodedId>,
        is_steered: bool,
        output: &mut impl Output,
    ) {
        let core = &mut self.core;
        // The random bytes of a stateless reset pass an ID's checks with a probability of 2^-24.
        if id.is_none()
            && let Some(slot) =
                (core.table.resets).find_slot(packet.origin.client_address, packet.bytes)
        {
            return core.deliver_packet(now, slot, packet);
        }
        let Some(header) = DatagramHeader::parse(packet.bytes, &core.transport.issuer) else {
            core.counters.invalid_packets += 1;
            return;
        };
        let kind = header.kind;
        if kind == PacketKind::Initial
            && core
                .table
                .find_by_initial_id(header.destination_id)
                .is_some()
        {
            return self.queue_initial(now, header.destination_id, &packet);
        }
        if let Some(id) = &id {
            if packet.origin.hop_count == LOOKUP_HOP_COUNT {
                self.handoff.forget_redirect(id.key);
            }
            if let Some(owner) = self.handoff.get_redirect(now, id.key) {
                let route = self.handoff.get_redirect_route(now, id.key);
                return core.forward_packet(now, owner, route, packet);
            }
            // A router that hashed the ID may know better that the issuer is gone, so a lookup
            // decides. A handshake, however, never leaves its issuer.
            if (!is_steered || packet.origin.hop_count == 0 && kind != PacketKind::Short)
                && id.worker != core.id
                && core.egress.members().route_decoded_id(id) == Some(id.worker)
            {
                return core.route_packet(id.worker, packet);
            }
        }
        match (kind, id) {
            (PacketKind::Initial | PacketKind::UnsupportedVersion, _) => {
                self.queue_initial(now, header.destination_id, &packet)
            }
            (PacketKind::Short | PacketKind::Handshake, Some(id)) => {
                if kind == PacketKind::Short && core.send_reset(&id, &packet, output) {
                    return;
                }
                let copy = HeldPacket::new(now, &packet);
                let size = copy.size();
                self.handoff.hold_for_lookup(now, id.key, copy, size);
            }
            _ => core.counters.invalid_packets += 1,
        }
    }
}

impl<A: Application> Core<A> {
    #[inline]
    pub(super) fn decode_id(&self, datagram: &[u8]) -> Option<DecodedId> {
        self.transport.issuer.0.keyring().decode_datagram(datagram)
    }

    /// Whether the connection is committed to a node that has since drained or died.
    #[inline]
    fn has_target_left(&mut self, slot: Slot) -> bool {
        let Some(Entry {
            phase: Phase::Suspended(suspended),
            ..
        }) = self.table.get_mut(slot)
        else {
            return false;
        };
        let Stage::Committed { target, .. } = suspended.stage else {
            return false;
        };
        let node = self.egress.members().get_node(target.server_id);
        node.is_none_or(|node| node.state == MemberState::Drained)
    }

    /// Returns whether the connection of `id` is known to have ended on this worker, and if so
    /// sends a stateless reset ([RFC 9000 §10.3](https://www.rfc-editor.org/rfc/rfc9000#section-10.3)).
    fn send_reset(
        &mut self,
        id: &DecodedId,
        trigger: &Packet<'_>,
        output: &mut impl Output,
    ) -> bool {
        let Some(token) = self.transport.issuer.0.get_reset_token(id) else {
            return false;
        };
        let random = &mut self.transport.random;
        if let Some(length) =
            write_stateless_reset(&token, trigger.bytes.len(), random, &mut self.scratch)
        {
            self.counters.stateless_resets += 1;
            let (address, reset) = (trigger.origin.client_address, &self.scratch[..length]);
            (self.egress).send_to_client(id.key, address, Ecn::NotEct, reset, output);
        }
        true
    }
}
