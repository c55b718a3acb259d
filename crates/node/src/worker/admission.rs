//! Starts handshakes, within limits and without delaying established connections.
//!
//! A handshake costs a hundred times as much CPU time as a packet. Initial packets therefore wait
//! in a queue, which gets a slice of each iteration of the worker's loop.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_ownership::{Route, generate_connection_key};
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{
    Acceptance, Admission, DatagramHeader, ErrorCode, TransportError, accept_datagram,
};
use quic_handoff_types::{ConnectionKey, Ecn, Instant};

use super::core::Core;
use super::handle::ConnectionHandle;
use super::held::Packet;
use super::table::{Entry, Metadata, Phase, Session, Slot};
use super::{Output, Worker};

const TIME_SLICE: Duration = Duration::from_micros(500);
/// A worker that is further behind its client packets starts no handshake. Otherwise its receive
/// buffer overflows, which also drops the packets of established connections.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(50);
/// From half of the Retry threshold on, a client without a token gets a Retry within this time of
/// the latest handshake. Otherwise a flood's handshakes expire together and restart in one burst.
const PACED_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(4);
/// It allows two retransmissions at the initial probe timeout, after 1 s and 3 s.
const DRAIN_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);

impl<A: Application> Worker<A> {
    pub(super) fn queue_initial(&mut self, now: Instant, id: &[u8], packet: &Packet<'_>) {
        if !self.queued_initials.push(now, id, packet) {
            self.core.counters.dropped_packets += 1;
        }
    }

    /// Handles queued Initial packets for one time slice.
    pub(super) fn serve_initials(&mut self, now: Instant, output: &mut impl Output) {
        if self.queued_initials.is_empty() {
            return;
        }
        let slice_end = output.read_clock() + TIME_SLICE;
        self.core.counters.dropped_packets += self.queued_initials.drop_expired(now) as u64;
        let is_overloaded = self.handoff.get_input_delay(now) > MAX_INPUT_DELAY;
        if is_overloaded && self.accepts_new_connections {
            return;
        }
        while let Some(packets) = self.queued_initials.pop() {
            for mut packet in packets {
                self.handle_initial(now, packet.as_packet(now), output);
            }
            if output.read_clock() >= slice_end {
                return;
            }
        }
    }

    fn handle_initial(&mut self, now: Instant, mut packet: Packet<'_>, output: &mut impl Output) {
        let core = &mut self.core;
        let Some(header) = DatagramHeader::parse(packet.bytes, &core.transport.issuer) else {
            return;
        };
        if let Some(slot) = core.table.find_by_initial_id(header.destination_id) {
            return core.deliver_packet(now, slot, packet);
        }
        if core.table.is_completed_initial_id(header.destination_id) {
            // A late retransmission, which would start a second handshake that never completes.
            return;
        }

        let admission = if !self.accepts_new_connections {
            let members = core.egress.members();
            let worker = if !packet.origin.is_hashed {
                members.route_foreign_id(header.destination_id)
            } else if members
                .nodes()
                .iter()
                .any(|node| node.state == MemberState::Serving)
            {
                // It is never hashed twice, so it cannot loop. The client sends it again.
                core.counters.dropped_packets += 1;
                return;
            } else {
                None
            };
            match worker.filter(|worker| worker.server_id != core.id.server_id) {
                Some(worker) => {
                    packet.origin.is_hashed = true;
                    return core.forward_packet(now, worker, Route::Direct, packet);
                }
                None => Admission::Refuse,
            }
        } else if let Some(admission) = core.choose_admission(
            now,
            packet.origin.client_address,
            self.queued_initials.len(),
        ) {
            admission
        } else {
            // The overload is brief, so a retransmission serves the client better than a refusal.
            core.counters.dropped_packets += 1;
            return;
        };
        core.accept_connection(now, packet, admission, output);
    }
}

impl<A: Application> Core<A> {
    /// Returns `None` if the worker is overloaded. Retry starts at half of each limit, so that
    /// spoofed addresses cannot take the other half from real clients.
    fn choose_admission(
        &self,
        now: Instant,
        client_address: SocketAddr,
        queued_count: usize,
    ) -> Option<Admission> {
        let (limits, quotas) = (&self.limits, &self.table.quotas);
        let half_open_count = quotas.half_open_count();
        let free_count = limits.max_connections.saturating_sub(self.table.len());
        let utilization = self.handshake_budget.get_utilization(now);
        if free_count == 0
            || quotas.count_connections(client_address) >= limits.max_connections_per_address
        {
            Some(Admission::Refuse)
        } else if half_open_count >= limits.max_handshakes || utilization >= 1.0 {
            None
        } else if half_open_count + queued_count >= limits.retry_threshold
            || half_open_count >= free_count
            || half_open_count >= limits.retry_threshold / 2
                && now < self.handshake_budget.latest_start + PACED_HANDSHAKE_INTERVAL
            || utilization >= 0.5
        {
            Some(Admission::RequireRetry)
        } else {
            Some(Admission::Accept)
        }
    }

    /// Gives the connection in `slot` to the application, unless other handshakes of its address
    /// have reached the limit meanwhile.
    pub(super) fn establish_connection(
        &mut self,
        now: Instant,
        slot: Slot,
        client_address: SocketAddr,
    ) {
        let quotas = &mut self.table.quotas;
        quotas.charge_address(slot, client_address);
        let limit = self.limits.max_connections_per_address;
        let is_refused = quotas.count_connections(client_address) > limit;
        quotas.set_half_open(slot, is_refused);
        let Some((metadata, connection, _)) = self.table.get_running(slot) else {
            return;
        };
        if is_refused {
            let reason =
                format!("connections from the client's address exceed the limit of {limit}");
            return connection.abort(
                now,
                TransportError::new(ErrorCode::CONNECTION_REFUSED, reason),
            );
        }
        tracing::debug!(connection = %metadata.key, client = %client_address, "connection accepted");
        let state = self.application.accept(&mut ConnectionHandle {
            now,
            server_id: self.id.server_id,
            metadata,
            transport: connection,
            buffers: &mut self.transport.buffers,
        });
        self.table
            .replace_session(slot, Session::Established(state));
        self.counters.accepted_connections += 1;
    }

    /// Bounds the time for which handshakes that never complete can delay a drain.
    pub(super) fn shorten_handshakes(&mut self, now: Instant) {
        for slot in self.table.list_handshakes() {
            if let Some((_, connection, _)) = self.table.get_running(slot) {
                connection.limit_handshake_deadline(now + DRAIN_HANDSHAKE_TIMEOUT);
                self.schedule(slot);
            }
        }
    }

    fn accept_connection(
        &mut self,
        now: Instant,
        packet: Packet<'_>,
        admission: Admission,
        output: &mut impl Output,
    ) {
        let key = self.generate_key();
        let client_address = packet.origin.client_address;
        let accept = AssertUnwindSafe(|| {
            accept_datagram(
                &mut self.transport.build_context(now),
                key,
                admission,
                client_address,
                packet.origin.ecn,
                packet.origin.held_for,
                packet.bytes,
                &mut self.scratch,
            )
        });
        match catch_unwind(accept).unwrap_or(Acceptance::Discard) {
            Acceptance::Connection(connection) => {
                let session = match connection.initial_destination_id() {
                    Some(initial_id) => Session::Handshaking { initial_id },
                    None => Session::Closed,
                };
                let slot = self.table.insert(Entry {
                    metadata: Metadata::new(key, 0, now, Duration::ZERO),
                    phase: Phase::Running(connection, session),
                });
                self.handshake_budget
                    .record_handshake(now, self.limits.max_handshakes_per_second);
                if admission == Admission::RequireRetry {
                    self.table.quotas.charge_address(slot, client_address);
                }
                self.schedule(slot);
            }
            Acceptance::Response(length) => {
                self.counters.stateless_responses += 1;
                let response = &self.scratch[..length];
                (self.egress).send_to_client(key, client_address, Ecn::NotEct, response, output);
            }
            Acceptance::Discard => self.counters.invalid_packets += 1,
        }
    }

    fn generate_key(&mut self) -> ConnectionKey {
        loop {
            let random = &mut self.transport.random;
            let key = generate_connection_key(random, self.id.index, self.worker_count);
            if self.table.find_by_key(key).is_none() {
                return key;
            }
        }
    }
}
