//! Starts handshakes, within limits and without delaying established connections.
//!
//! A handshake costs a hundred times as much CPU time as a packet. Initial packets therefore wait
//! in a queue, which gets a slice of each iteration of the worker's loop.

mod initial_queue;

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::Capacity;
use quic_handoff_locator::{OwnerLocator, generate_connection_key};
use quic_handoff_peer::Route;
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{Acceptance, Admission as Decision, DatagramHeader, accept_datagram};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Purpose, WorkerId};

use self::initial_queue::InitialQueue;
use crate::connections::{
    ApplicationSession, ConnectionTable, Core, Entry, HandshakeBudget, Metadata, Phase,
};
use crate::egress::ReplyRoute;
use crate::load::Deferrable;
use crate::output::Output;
use crate::packet::{HeldPacket, Packet, PacketOrigin};

const TIME_SLICE: Duration = Duration::from_micros(500);
/// A worker that is further behind its client packets has no time to spare for handshakes.
const MAX_SPARE_INPUT_DELAY: Duration = Duration::from_millis(2);
/// Such a worker still gives them one slice in this time, so that a busy node admits clients.
const BUSY_SLICE_INTERVAL: Duration = TIME_SLICE.saturating_mul(20);
/// A handshake that has waited this long on such a worker goes to a node with more spare capacity.
const MAX_BUSY_QUEUE_TIME: Duration = Duration::from_millis(100);
/// If there is none, it goes to any other node after this time, before its client retransmits it.
/// Weights follow the load of connections, and do not show that a worker is behind.
const MAX_STARVED_QUEUE_TIME: Duration = MAX_BUSY_QUEUE_TIME.saturating_mul(4);
/// A handshake that can go to no other node starts after this time on a worker that is behind but
/// not overloaded. Its client would otherwise repeat it until it times out.
const MAX_UNANSWERED_TIME: Duration = Duration::from_secs(1);
/// From half of the Retry threshold on, a client without a token gets a Retry within this time of
/// the latest handshake. Otherwise a flood's handshakes expire together and restart in one burst.
const PACED_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(4);

/// Which handshakes a worker starts, and the Initial packets that wait for that decision.
pub(crate) struct Admission {
    pub(crate) worker_count: u8,
    /// Whether the worker starts handshakes. If not, it passes them to a serving node.
    pub(crate) is_accepting: bool,
    budget: HandshakeBudget,
    queue: InitialQueue,
    last_slice_at: Instant,
}

impl Admission {
    pub(crate) fn new(worker_count: u8) -> Self {
        Self {
            worker_count,
            is_accepting: false,
            budget: HandshakeBudget::default(),
            queue: InitialQueue::default(),
            last_slice_at: Instant::default(),
        }
    }

    /// Whether no Initial packet is queued.
    pub(crate) fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }

    /// Returns whether the queue had room for `packet`, whose destination connection ID is `id`.
    pub(crate) fn queue_initial(&mut self, now: Instant, id: &[u8], packet: &Packet<'_>) -> bool {
        self.queue.push(now, id, packet)
    }

    /// Whether handshakes may have a time slice while client packets wait for `input_delay`.
    fn take_slice(&mut self, now: Instant, input_delay: Duration) -> bool {
        let is_due =
            input_delay <= MAX_SPARE_INPUT_DELAY || now >= self.last_slice_at + BUSY_SLICE_INTERVAL;
        if is_due {
            self.last_slice_at = now;
        }
        is_due
    }

    /// Returns `None` if the worker is overloaded. Retry starts at half of each limit, so that
    /// spoofed addresses cannot take the other half from real clients.
    fn choose_decision<State>(
        &self,
        now: Instant,
        client_address: SocketAddr,
        table: &ConnectionTable<State>,
    ) -> Option<Decision> {
        let (limits, quotas) = (&table.quotas.limits, &table.quotas);
        let half_open_count = quotas.half_open_count();
        let free_count = quotas.count_free();
        let utilization = self.budget.get_utilization(now);
        if quotas.is_full()
            || quotas.count_connections(client_address) >= limits.max_connections_per_address
        {
            Some(Decision::Refuse)
        } else if half_open_count >= limits.max_handshakes || utilization >= 1.0
            // A connection that moves, or has just moved, counts twice, so this is no reason for a refusal.
            || free_count <= quotas.count_reserved()
        {
            None
        } else if half_open_count + self.queue.len() >= limits.retry_threshold
            || half_open_count >= free_count
            || half_open_count >= limits.retry_threshold / 2
                && now < self.budget.latest_start + PACED_HANDSHAKE_INTERVAL
            || utilization >= 0.5
        {
            Some(Decision::RequireRetry)
        } else {
            Some(Decision::Accept)
        }
    }
}

impl Admission {
    /// Handles queued Initial packets for one time slice.
    pub(crate) fn serve_initials(
        &mut self,
        core: &mut Core<impl Application>,
        now: Instant,
        capacity: &Capacity,
        locator: &OwnerLocator<HeldPacket>,
        output: &mut impl Output,
    ) {
        if self.is_idle() {
            return;
        }
        let slice_end = output.read_clock() + TIME_SLICE;
        core.counters.dropped_packets += self.queue.drop_expired(now) as u64;
        let is_busy = self.is_accepting
            && (capacity.must_defer_handshakes(now)
                || !self.take_slice(now, capacity.get_input_delay(now)));
        let members = core.egress.members();
        let max_queue_time = match members.has_emptier_node(core.id.server_id) {
            true => MAX_BUSY_QUEUE_TIME,
            false => MAX_STARVED_QUEUE_TIME,
        };
        let has_other_node = (members.route_past_node(&[], core.id.server_id, now)).is_some();
        let is_slice_due = now >= self.last_slice_at + BUSY_SLICE_INTERVAL;
        let may_start_overdue = is_slice_due && !capacity.is_overloaded();
        let may_start_beside_uploads = is_slice_due && capacity.has_room_without_uploads();
        let start = output.read_meter_clock();
        loop {
            let queue = &mut self.queue;
            let (packets, should_forward) = if !is_busy && let Some(packets) = queue.pop() {
                (packets, false)
            } else if has_other_node
                && let Some(packets) = queue.pop_forwardable(now, max_queue_time)
            {
                (packets, true)
            } else if may_start_beside_uploads
                // Its client would share the uploads' delay, so another node is the first choice.
                && !(has_other_node && queue.is_oldest_forwardable(now))
                && let Some(packets) = queue.pop()
            {
                self.last_slice_at = now;
                (packets, false)
            } else if may_start_overdue
                && let Some(packets) = queue.pop_overdue(now, MAX_UNANSWERED_TIME)
            {
                self.last_slice_at = now;
                (packets, false)
            } else {
                break;
            };
            for mut packet in packets {
                let find_owner = |key| locator.get_owner(now, key);
                self.handle_initial(
                    core,
                    now,
                    packet.as_packet(now),
                    should_forward,
                    find_owner,
                    output,
                );
            }
            if output.read_clock() >= slice_end {
                break;
            }
        }
        (core.meter).record_deferrable(Deferrable::Handshakes, output.read_meter_clock() - start);
    }

    /// `find_owner` gives the worker to which a connection has moved. With `is_busy`, a new handshake
    /// goes to another node.
    fn handle_initial(
        &mut self,
        core: &mut Core<impl Application>,
        now: Instant,
        mut packet: Packet<'_>,
        is_busy: bool,
        find_owner: impl Fn(ConnectionKey) -> Option<WorkerId>,
        output: &mut impl Output,
    ) {
        let Some(header) = DatagramHeader::parse(packet.bytes, &core.transport.issuer) else {
            core.counters.invalid_packets += 1;
            return;
        };
        if let Some(slot) = core.table.find_by_initial_id(header.destination_id) {
            return core.deliver_packet(now, slot, packet);
        }
        if let Some(key) = core.table.moving_initial_ids.get(header.destination_id) {
            // If its target has died, a new handshake serves the client.
            let slot = core.table.find_by_key(key);
            if let Some(slot) = slot.filter(|&slot| !core.has_target_left(slot)) {
                return core.deliver_packet(now, slot, packet);
            } else if let Some(owner) = find_owner(key)
                // That owner has passed it back, because it no longer has the handshake.
                && !matches!(packet.arrival.origin, PacketOrigin::Rehashed { hop_count: 2.. })
            {
                return core.forward_packet(now, owner, Route::Direct, packet);
            }
        }
        if core
            .table
            .completed_initial_ids
            .get(header.destination_id)
            .is_some()
        {
            // A late retransmission, which would start a second handshake that never completes.
            core.counters.discarded_packets += 1;
            return;
        }
        let members = core.egress.members();
        let decision = if self.is_accepting && !is_busy {
            self.choose_decision(now, packet.arrival.client_address, &core.table)
        } else if let Some(origin) = packet.arrival.origin.rehash() {
            let worker = match is_busy {
                true => members.route_past_node(header.destination_id, core.id.server_id, now),
                // An interim node in standby serves, and so may be the choice itself.
                false => (members.route_foreign_id(header.destination_id))
                    .filter(|worker| worker.server_id != core.id.server_id)
                    .or_else(|| {
                        members.route_past_node(header.destination_id, core.id.server_id, now)
                    }),
            };
            if let Some(worker) = worker.filter(|worker| worker.server_id != core.id.server_id) {
                packet.arrival.origin = origin;
                return core.forward_packet(now, worker, Route::Direct, packet);
            }
            // A serving node that does not accept yet is starting, or is an interim node in standby.
            let local = members.get_node(core.id.server_id);
            let is_starting =
                !self.is_accepting && local.is_some_and(|node| node.state == MemberState::Serving);
            (!is_starting).then_some(Decision::Refuse)
        } else {
            let mut states = members.nodes().iter().map(|node| node.state);
            (!states.any(|state| state == MemberState::Serving)).then_some(Decision::Refuse)
        };
        if self.is_accepting && decision == Some(Decision::Refuse) {
            core.table.quotas.record_refusal(
                now,
                packet.arrival.client_address,
                &mut core.counters,
            );
        }
        match decision {
            Some(decision) => self.accept_connection(core, now, packet, decision, output),
            // The cause is brief, so a retransmission serves the client better than a refusal.
            None => core.counters.dropped_packets += 1,
        }
    }

    /// The connections that handoffs may add. Workers grant credit independently, so each keeps
    /// to an equal share of the node's limit. The connections of the other node of an upgrade in
    /// place are on this machine already, so there is room for them while that node drains.
    pub(crate) fn count_free_slots(&self, core: &Core<impl Application>) -> usize {
        let limit = core.table.quotas.limits.max_connections;
        let upgrade_peer = core.egress.members().get_upgrade_peer(core.id.server_id);
        if upgrade_peer.is_some_and(|peer| peer.state == MemberState::Draining) {
            return limit;
        }
        let share = limit.div_ceil(self.worker_count.into());
        (share.saturating_sub(core.table.len())).min(core.table.quotas.count_free())
    }

    fn accept_connection(
        &mut self,
        core: &mut Core<impl Application>,
        now: Instant,
        packet: Packet<'_>,
        decision: Decision,
        output: &mut impl Output,
    ) {
        let key = self.generate_key(core);
        let client_address = packet.arrival.client_address;
        let accept = AssertUnwindSafe(|| {
            accept_datagram(
                &mut core.transport.build_context(now),
                key,
                decision,
                client_address,
                packet.arrival.ecn,
                packet.arrival.held_for,
                packet.bytes,
                &mut core.scratch,
            )
        });
        match catch_unwind(accept).unwrap_or(Acceptance::Discard) {
            Acceptance::Connection(connection) => {
                let session = match connection.initial_destination_id() {
                    Some(initial_id) => ApplicationSession::Handshaking { initial_id },
                    None => ApplicationSession::Closed,
                };
                let mut metadata = Metadata::new(key, 0, now, Duration::ZERO);
                metadata.reply_route = ReplyRoute::new(packet.arrival.ingress);
                let slot = core.table.insert(Entry {
                    metadata,
                    phase: Phase::Running(connection, session),
                });
                let limits = core.table.quotas.limits;
                self.budget
                    .record_handshake(now, limits.max_handshakes_per_second);
                if decision == Decision::RequireRetry {
                    let limit = limits.max_connections_per_address;
                    (core.table.quotas).charge_address_within(slot, client_address, limit);
                }
                core.schedule(slot);
            }
            Acceptance::Response(length) => {
                let response = &core.scratch[..length];
                let is_sent = (core.egress).send_to_client(
                    key,
                    (client_address, packet.arrival.ingress),
                    None,
                    (Ecn::NotEct, Purpose::Close),
                    response,
                    output,
                );
                core.counters.stateless_responses += u64::from(is_sent);
                core.counters.dropped_packets += u64::from(!is_sent);
            }
            Acceptance::Discard => core.counters.invalid_packets += 1,
        }
    }

    fn generate_key(&mut self, core: &mut Core<impl Application>) -> ConnectionKey {
        loop {
            let random = &mut core.transport.random;
            let key = generate_connection_key(random, core.id.index, self.worker_count);
            if core.table.find_by_key(key).is_none() {
                return key;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn handshakes_get_a_twentieth_of_the_time_while_client_packets_wait() {
        for (input_delay_ms, expected_count) in [(1, 2_000), (5, 100)] {
            let mut admission = Admission::new(1);
            let input_delay = Duration::from_millis(input_delay_ms);
            let times = (1..=2_000).map(|index| Instant::default() + TIME_SLICE * index);
            let slices = times.filter(|&now| admission.take_slice(now, input_delay));
            assert_eq!(slices.count(), expected_count);
        }
    }
}
