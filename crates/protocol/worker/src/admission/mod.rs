//! Starts handshakes, within limits and without delaying established connections.
//!
//! A handshake costs a hundred times as much CPU time as a packet, so it starts in idle time.
//! One that cannot start at once proves its address with a Retry, and waits in the backlog.
//! One that would not start before its client gives up goes to another node, or is refused.
//! `journal/handshake-storms.md` has the measurements.

mod backlog;
mod decision;
mod initial_queue;
mod start_rate;
mod time_share;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_handoff::Capacity;
use quic_handoff_locator::{OwnerLocator, generate_connection_key};
use quic_handoff_peer::Route;
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{Acceptance, Admission as Decision, DatagramHeader, accept_datagram};
use quic_handoff_types::{ConnectionId, ConnectionKey, Ecn, Instant, Purpose, WorkerId};

use self::backlog::Backlog;
use self::decision::{Action, Intent};
use self::initial_queue::InitialQueue;
use self::time_share::{MAX_IDLE_INPUT_DELAY, TimeShare};
use crate::connections::{
    ApplicationSession, Core, Entry, HandshakeBudget, Metadata, Phase, Quotas, RecentIds,
};
use crate::egress::ReplyRoute;
use crate::load::Deferrable;
use crate::output::Output;
use crate::packet::{HeldPacket, Packet, PacketOrigin};

/// A handshake that has not started within this time of its arrival is deferred.
const MAX_ARRIVAL_WAIT: Duration = Duration::from_millis(100);
/// How often a backlog that waits for a limit checks it.
const LIMIT_POLL_INTERVAL: Duration = Duration::from_millis(1);
/// The forwarded handshakes that a worker remembers, which is most of a full backlog.
const FORWARDED_ID_COUNT: usize = 7_168;

/// Which handshakes a worker starts, and the Initial packets that wait for that decision.
pub(crate) struct Admission {
    pub(crate) worker_count: u8,
    /// Whether the worker starts handshakes. If not, it passes them to a serving node.
    pub(crate) is_accepting: bool,
    /// When `is_accepting` last became false.
    last_accepting_time: Instant,
    budget: HandshakeBudget,
    time_share: TimeShare,
    arrivals: InitialQueue,
    backlog: Backlog,
    /// Whether the latest slice has ended because nothing more could be done.
    is_blocked: bool,
    /// A retransmission follows its handshake. Otherwise it would start a second one.
    forwarded_ids: RecentIds<WorkerId, ConnectionId, FORWARDED_ID_COUNT>,
}

impl Admission {
    pub(crate) fn new(worker_count: u8) -> Self {
        Self {
            worker_count,
            is_accepting: false,
            last_accepting_time: Instant::default(),
            budget: HandshakeBudget::default(),
            time_share: TimeShare::default(),
            arrivals: InitialQueue::default(),
            backlog: Backlog::default(),
            is_blocked: false,
            forwarded_ids: RecentIds::new(),
        }
    }

    pub(crate) fn set_accepting(&mut self, now: Instant, is_accepting: bool) {
        if std::mem::replace(&mut self.is_accepting, is_accepting) {
            self.last_accepting_time = now;
        }
    }

    /// Whether no Initial packet is queued.
    pub(crate) fn is_idle(&self) -> bool {
        self.arrivals.is_empty() && self.backlog.is_empty()
    }

    /// Whether the handshake with the destination connection ID `id` waits for its turn.
    pub(crate) fn is_waiting(&self, id: &[u8]) -> bool {
        self.backlog.contains(id)
    }

    /// The latest time for the next call of [`Self::serve_initials`].
    pub(crate) fn next_timeout(&self, now: Instant) -> Instant {
        match self.is_idle() {
            true => Instant::NEVER,
            false => now + LIMIT_POLL_INTERVAL * u32::from(self.is_blocked),
        }
    }

    /// Returns whether there was room for `packet`, whose destination connection ID is `id`.
    pub(crate) fn queue_initial(&mut self, now: Instant, id: &[u8], packet: &Packet<'_>) -> bool {
        (self.backlog.append(now, id, packet))
            .unwrap_or_else(|| self.arrivals.push(now, id, packet))
    }

    /// Handles queued Initial packets for one time slice.
    pub(crate) fn serve_initials(
        &mut self,
        core: &mut Core<impl Application>,
        now: Instant,
        capacity: &Capacity,
        locator: &OwnerLocator<HeldPacket>,
        output: &mut impl Output,
    ) {
        let has_idle_time = capacity.get_input_delay(now) <= MAX_IDLE_INPUT_DELAY;
        // Uploads slow down for other traffic, so they leave room for more connections.
        let can_start =
            has_idle_time || !capacity.is_overloaded() || capacity.has_room_without_uploads();
        if self.backlog.update_rates(now, can_start) {
            self.backlog.evict_late_handshakes(now);
        }
        if self.is_idle() {
            return;
        }
        self.is_blocked = false;
        let Some(slice) = (self.time_share).take_slice(now, has_idle_time || !self.is_accepting)
        else {
            return;
        };
        core.counters.dropped_packets += self.arrivals.drop_expired(now) as u64;
        core.table.quotas.set_node_load(capacity.sum_node_load());
        let (start, meter_start) = (output.read_clock(), output.read_meter_clock());
        let can_start_arrival = can_start && !capacity.must_defer_handshakes(now);
        let mut elapsed = Duration::ZERO;
        while elapsed < slice && !self.is_blocked {
            // A flood of arrivals leaves the backlog half of the time, and the reverse.
            let quotas = &core.table.quotas;
            let next = match elapsed < slice / 2 {
                true => (self.pop_undecided(now, can_start_arrival))
                    .or_else(|| self.pop_backlog(now, can_start, quotas)),
                false => (self.pop_backlog(now, can_start, quotas))
                    .or_else(|| self.pop_undecided(now, can_start_arrival)),
            };
            self.is_blocked = next.is_none();
            if let Some((packets, intent)) = next {
                self.handle_handshake(core, now, packets, intent, locator, output);
                elapsed = output.read_clock() - start;
            }
        }
        self.time_share.record_use(elapsed);
        let cpu_time = output.read_meter_clock() - meter_start;
        (core.meter).record_deferrable(Deferrable::Handshakes, cpu_time);
    }

    /// The next handshake that has no position in the backlog.
    fn pop_undecided(
        &mut self,
        now: Instant,
        can_start: bool,
    ) -> Option<(Vec<HeldPacket>, Intent)> {
        if let Some(packets) = self.backlog.pop_evicted() {
            return Some((packets, Intent::Defer));
        }
        let is_overdue = self.arrivals.get_oldest_wait(now)? > MAX_ARRIVAL_WAIT;
        let intent = match can_start && !is_overdue && self.backlog.is_empty() {
            true => Intent::Start,
            false => Intent::Defer,
        };
        Some((self.arrivals.pop()?, intent))
    }

    fn pop_backlog(
        &mut self,
        now: Instant,
        can_start: bool,
        quotas: &Quotas,
    ) -> Option<(Vec<HeldPacket>, Intent)> {
        let priority = self.backlog.get_next_priority()?;
        let is_due = !self.is_accepting
            || quotas.is_full()
            || can_start && self.is_within_limits(now, priority, quotas);
        is_due.then(|| Some((self.backlog.pop()?, Intent::Resume)))?
    }

    /// Handles the packets of one handshake. It gets at most one stateless response.
    fn handle_handshake(
        &mut self,
        core: &mut Core<impl Application>,
        now: Instant,
        packets: Vec<HeldPacket>,
        intent: Intent,
        locator: &OwnerLocator<HeldPacket>,
        output: &mut impl Output,
    ) {
        let response_count = core.counters.stateless_responses;
        for mut packet in packets {
            if core.counters.stateless_responses == response_count {
                self.handle_initial(core, now, packet.as_packet(now), intent, locator, output);
            }
        }
    }

    fn handle_initial(
        &mut self,
        core: &mut Core<impl Application>,
        now: Instant,
        mut packet: Packet<'_>,
        intent: Intent,
        locator: &OwnerLocator<HeldPacket>,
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
            } else if let Some(owner) = locator.get_owner(now, key)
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
        if let Some(is_taken) = self.backlog.append(now, header.destination_id, &packet) {
            core.counters.dropped_packets += u64::from(!is_taken);
            return;
        }
        let id = ConnectionId::new(header.destination_id);
        match self.choose_action(core, now, &header, &packet, intent) {
            Action::Answer(decision) => {
                if self.is_accepting && decision == Decision::Refuse {
                    let client_address = packet.arrival.client_address;
                    (core.table.quotas).record_refusal(now, client_address, &mut core.counters);
                }
                self.accept_connection(core, now, packet, decision, output);
            }
            Action::Queue(id, class) => self.backlog.push(now, id, class, &packet),
            Action::Forward(worker, origin) => {
                // Only a handshake with a token can wait there until its client retransmits.
                if let Some(id) = id.filter(|_| header.has_token()) {
                    self.forwarded_ids.insert(id, worker);
                }
                packet.arrival.origin = origin;
                core.forward_packet(now, worker, Route::Direct, packet);
            }
            Action::Drop => core.counters.dropped_packets += 1,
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
                if connection.is_handshaking() {
                    core.log.add_local_unit(key, &mut metadata.protection);
                }
                let slot = core.table.insert(Entry {
                    metadata,
                    phase: Phase::Running(connection.into(), session),
                });
                let limits = core.table.quotas.limits;
                self.budget
                    .record_handshake(now, limits.max_handshakes_per_second);
                self.backlog.record_start();
                output.record_handshake();
                if decision == Decision::RequireRetry {
                    let limit = core.table.quotas.get_address_limit();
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
