//! Gives a serving node the packets that a drained worker holds for a silent owner.
//!
//! Waiting for that owner would let the clients of a crashed node block every drain. The serving node
//! treats them as any forwarded packet: it looks their owner up, and holds them until that returns.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_peer::Route;
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{DatagramHeader, PacketKind};
use quic_handoff_types::{Instant, ServerId};

use crate::connections::Core;
use crate::packet::HeldPacket;
use crate::transfer::Protocols;

/// The packets that are in flight to one worker, so that they do not overflow its receive buffer.
const MAX_DESTINATION_PACKET_COUNT: usize = 64;
/// The same for all workers. In a large site, each batch waits for the slowest of many.
const MAX_BATCH_PACKET_COUNT: usize = 1_024;
/// After this long the remaining packets keep the node from stopping no more.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct UndeliveredPackets {
    /// Each packet, and the node that must not get it.
    queue: VecDeque<(HeldPacket, ServerId)>,
    /// Set from the first packet until the worker holds none.
    deadline: Option<Instant>,
    /// Unacknowledged packets change their destination once, since the fault may be this node's.
    has_taken_unacknowledged: bool,
    /// Whether the worker holds packets that it is going to pass on.
    is_pending: bool,
}

impl UndeliveredPackets {
    pub(crate) fn is_idle(&self) -> bool {
        !self.is_pending
    }

    #[inline]
    pub(crate) fn poll<A: Application>(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        protocols: &mut Protocols<A::State>,
    ) {
        if core.egress.members().has_drain() || self.deadline.is_some() {
            self.is_pending = self.transfer_packets(core, now, protocols);
        } else {
            self.is_pending = false;
        }
    }

    /// Returns whether packets remain.
    fn transfer_packets<A: Application>(
        &mut self,
        core: &mut Core<A>,
        now: Instant,
        protocols: &mut Protocols<A::State>,
    ) -> bool {
        let (members, local_id) = (core.egress.members(), core.id.server_id);
        let is_drained =
            (members.get_node(local_id)).is_some_and(|node| node.state == MemberState::Drained);
        let has_packets = protocols.locator.has_lookup_packets() || !core.forwarder.is_empty();
        if self.queue.is_empty() && !(is_drained && has_packets) {
            *self = Self::default();
            return false;
        }
        if self.deadline.is_some_and(|deadline| now >= deadline) {
            core.counters.forward_timeouts += std::mem::take(&mut self.queue).len() as u64;
            return false;
        }
        let has_other_node = |id| members.route_past_node(&[], id, now).is_some();
        let may_take = is_drained && has_other_node(local_id);
        let is_waiting_for_owner =
            !protocols.handoff.is_idle() || !protocols.locator.are_all_lookups_late();
        if !core.forwarder.are_all_stalled(now) || is_waiting_for_owner {
            return !self.queue.is_empty() || may_take && protocols.locator.has_lookup_packets();
        }
        if may_take {
            let packets = protocols.locator.take_lookup_packets().into_iter();
            self.queue.extend(packets.map(|packet| (packet, local_id)));
        }
        if may_take && !self.has_taken_unacknowledged {
            for worker in core.forwarder.list_destinations() {
                if has_other_node(worker.server_id) {
                    self.has_taken_unacknowledged = true;
                    let packets = core.forwarder.take_packets(worker).into_iter();
                    (self.queue).extend(packets.map(|packet| (packet, worker.server_id)));
                }
            }
        }
        if !self.queue.is_empty() {
            self.deadline.get_or_insert(now + TRANSFER_TIMEOUT);
            self.send_batch(core, now);
        }
        !self.queue.is_empty()
    }

    fn send_batch(&mut self, core: &mut Core<impl Application>, now: Instant) {
        let (mut sent_count, mut destination_counts) = (0, BTreeMap::new());
        while sent_count < MAX_BATCH_PACKET_COUNT
            && let Some((mut held, excluded_id)) = self.queue.pop_front()
        {
            let packet = held.as_packet(now);
            // Another node would start a second handshake for an Initial packet, which its client repeats.
            let is_initial = DatagramHeader::parse(packet.bytes, &core.transport.issuer)
                .is_none_or(|header| header.kind == PacketKind::Initial);
            let destination = (core.decode_id(packet.bytes))
                .filter(|id| !is_initial && core.find_reset_token(id).is_none())
                .and_then(|id| {
                    let key = id.key.to_bits().to_le_bytes();
                    (core.egress.members()).route_past_node(&key, excluded_id, now)
                });
            match destination {
                Some(worker) => {
                    core.forward_packet(now, worker, Route::Direct, packet);
                    sent_count += 1;
                    let destination_count = destination_counts.entry(worker).or_insert(0);
                    *destination_count += 1;
                    if *destination_count == MAX_DESTINATION_PACKET_COUNT {
                        return;
                    }
                }
                None => core.counters.forward_timeouts += 1,
            }
        }
    }
}
