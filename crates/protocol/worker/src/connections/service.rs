//! Runs connections: their packets, timers, application events and output.

use std::net::SocketAddr;
use std::panic::{AssertUnwindSafe, catch_unwind};

use quic_handoff_application::{Application, CloseReason, Event, Notice, Removal};
use quic_handoff_peer::Route;
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{self as transport, ErrorCode, TransportError};
use quic_handoff_types::{ConnectionKey, Instant, ReplyMode};

use super::handle::ConnectionHandle;
use super::prefetch::PREFETCH_GROUP_SIZE;
use super::table::{ApplicationSession, Entry, Owner, Phase};
use super::{Core, Slot};
use crate::output::Output;
use crate::packet::{Arrival, HeldPacket, Packet};

/// Up to this many scheduled connections are still in the CPU cache.
const MAX_CACHED_COUNT: usize = 64;
/// After this many turns a worker with groups reads its input. It reads as many datagrams at once, so
/// a large fan-out cannot outrun its ACKs, and a member's next frames share a packet instead.
const MAX_FAN_OUT_TURN_COUNT: usize = 32;
/// The same in `relay` mode, where a router packs the ACKs and does most of the work of a send.
const MAX_RELAYED_TURN_COUNT: usize = 4 * MAX_FAN_OUT_TURN_COUNT;

impl<A: Application> Core<A> {
    /// Gives `packet` to the connection in `slot`, or holds it if that is suspended.
    #[inline]
    pub(crate) fn deliver_packet(&mut self, now: Instant, slot: Slot, packet: Packet<'_>) {
        self.deliver_frames(now, slot, packet, true);
    }

    /// Without `keeps_datagrams`, the packet is acknowledged and its stream data is delivered, but the
    /// application gets none of its DATAGRAM frames
    /// ([RFC 9221 §5.2](https://www.rfc-editor.org/rfc/rfc9221#section-5.2)).
    #[inline]
    pub(super) fn deliver_frames(
        &mut self,
        now: Instant,
        slot: Slot,
        packet: Packet<'_>,
        keeps_datagrams: bool,
    ) {
        let Some(entry) = self.table.get_mut(slot) else {
            self.counters.discarded_packets += 1;
            return;
        };
        if let Phase::Suspended(suspended) = &mut entry.phase {
            // A restarted target can send the packet back. Holding it again would multiply it on
            // each pass.
            if let Owner::Target(target) = suspended.owner
                && packet.arrival.origin.may_have_returned()
            {
                return self.forward_packet(now, target, Route::Direct, packet);
            }
            let copy = HeldPacket::new(now, &packet);
            let is_held = self.hold_budget.hold(&mut suspended.held, copy);
            self.counters.held_packets += u64::from(is_held);
            match suspended.owner {
                Owner::Target(target) => {
                    self.forward_packet(now, target, Route::Direct, packet);
                }
                _ => self.counters.dropped_packets += u64::from(!is_held),
            }
            return;
        }
        if matches!(entry.phase, Phase::Running(_, ApplicationSession::Closed))
            && self.get_node_state() == Some(MemberState::Drained)
        {
            // It would repeat its CONNECTION_CLOSE, although the node may be safe to stop.
            self.counters.discarded_packets += 1;
            return;
        }
        self.counters.received_packets += 1;
        self.isolate_panic(now, slot, |core| {
            if let Some((metadata, connection, _)) = core.table.get_running(slot) {
                let Arrival {
                    client_address,
                    ingress,
                    ..
                } = packet.arrival;
                let deliver = |connection: &mut transport::Connection| {
                    connection.handle_datagram(
                        &mut core.transport.build_context(now),
                        client_address,
                        packet.arrival.ecn,
                        packet.arrival.held_for,
                        packet.bytes,
                    )
                };
                let is_processed = (metadata.reply_route).follow_packet(
                    connection,
                    client_address,
                    ingress,
                    deliver,
                );
                core.counters.discarded_packets += u64::from(!is_processed);
                while !keeps_datagrams && connection.peek_datagram().is_some() {
                    connection.pop_datagram(&mut core.transport.buffers);
                    core.counters.shed_packets += 1;
                }
                if metadata.is_arrival_deferred && is_processed {
                    metadata.is_arrival_deferred = false;
                    core.resumed_arrivals.push(metadata.key);
                }
                (core.egress).record_client_packet(now, ingress.filter(|_| is_processed));
            }
            core.dispatch_events(now, slot);
        });
        self.schedule(slot);
    }

    pub(crate) fn get_node_state(&self) -> Option<MemberState> {
        Some(self.egress.members().get_node(self.id.server_id)?.state)
    }

    /// Fires the transport's and the application's timers of `slot`, if they were due at `due_time`.
    pub(super) fn handle_timeout(&mut self, now: Instant, due_time: Instant, slot: Slot) {
        self.isolate_panic(now, slot, |core| {
            let Some((metadata, connection, _)) = core.table.get_running(slot) else {
                return;
            };
            if connection.next_timeout() <= due_time {
                connection.handle_timeout(&mut core.transport.build_context(now));
            }
            if metadata.application_timer <= due_time {
                metadata.application_timer = Instant::NEVER;
                core.call_application(now, slot, |application, state, handle| {
                    application.handle_event(state, handle, Event::Timer);
                });
            }
        });
        self.schedule(slot);
    }

    /// Queues `slot` for [`Self::serve_scheduled`].
    #[inline]
    pub(crate) fn schedule(&mut self, slot: Slot) {
        if let Some(entry) = self.table.get_mut(slot) {
            self.run_queue.push(slot, &mut entry.metadata);
        }
    }

    /// How many connections get a turn before the worker reads its input again.
    #[inline]
    pub(crate) fn get_max_turn_count(&self) -> usize {
        match self.egress.reply_mode {
            _ if !self.requests.is_enabled => usize::MAX,
            ReplyMode::Direct => MAX_FAN_OUT_TURN_COUNT,
            ReplyMode::Relay => MAX_RELAYED_TURN_COUNT,
        }
    }

    /// Gives up to `max_count` scheduled connections one turn, while the transmit window is open.
    pub(crate) fn serve_scheduled(
        &mut self,
        now: Instant,
        max_count: usize,
        output: &mut impl Output,
    ) {
        (self.egress.window).measure_queue(now, || output.count_unsent_bytes());
        let count = self.run_queue.len();
        if count > 0 {
            self.flush_before_replies();
        }
        for index in 0..count.min(max_count) {
            if count > MAX_CACHED_COUNT && index % PREFETCH_GROUP_SIZE == 0 {
                self.prefetch_scheduled();
            }
            if !self.egress.window.is_open() {
                self.run_queue.is_blocked = true;
                return;
            }
            if let Some(slot) = self.run_queue.pop(&mut self.table) {
                let start_time = (self.fair_queue.is_active()).then(|| output.read_meter_clock());
                self.process_connection(now, slot, output);
                if let Some(start_time) = start_time {
                    self.finish_turn(now, slot, start_time, output);
                }
            }
        }
        self.run_queue.is_blocked = false;
    }

    /// Gives the connection in `slot` a turn outside the queue.
    pub(crate) fn serve_connection(&mut self, now: Instant, slot: Slot, output: &mut impl Output) {
        self.flush_before_replies();
        self.process_connection(now, slot, output);
    }

    /// In `direct` mode a reply can reach the kernel as soon as [`Output`] has it.
    #[inline]
    fn flush_before_replies(&mut self) {
        if self.egress.reply_mode == ReplyMode::Direct {
            self.flush_application();
        }
    }

    /// Runs the application, then sends, then sets the timer. In that order, no byte is
    /// acknowledged before the application could read it.
    fn process_connection(&mut self, now: Instant, slot: Slot, output: &mut impl Output) {
        self.meter.start_measurement(output);
        self.isolate_panic(now, slot, |core| {
            let event_count = core.event_count;
            core.dispatch_events(now, slot);
            if let Some(Entry { metadata, .. }) = core.table.get(slot) {
                if metadata.is_preparing_freeze {
                    core.changed_preparations.push(metadata.key);
                }
                if metadata.close_state.is_some() {
                    core.advance_close(now, slot);
                }
            }
            if core.event_count != event_count {
                core.flush_before_replies();
            }
            core.transmit(now, slot, output);
        });
    }

    /// Calls `action` if the connection in `slot` is established and running.
    #[inline]
    pub(crate) fn call_application(
        &mut self,
        now: Instant,
        slot: Slot,
        action: impl FnOnce(&mut A, &mut A::State, &mut ConnectionHandle<'_>),
    ) {
        if let Some((metadata, connection, ApplicationSession::Established(state))) =
            self.table.get_running(slot)
        {
            let mut handle = ConnectionHandle {
                now,
                server_id: self.id.server_id,
                metadata,
                transport: connection,
                buffers: &mut self.transport.buffers,
                requests: &mut self.requests,
                log: &mut self.log,
                is_stateless: false,
            };
            handle.run_callback(|handle| action(&mut self.application, state, handle));
        }
    }

    /// Runs `action`. If it panics, closes the connection in `slot` and no other.
    #[inline]
    pub(crate) fn isolate_panic(
        &mut self,
        now: Instant,
        slot: Slot,
        action: impl FnOnce(&mut Self),
    ) {
        if catch_unwind(AssertUnwindSafe(|| action(self))).is_err() {
            self.close_after_panic(now, slot);
        }
    }

    /// Runs `action` for the connection `key`, which is not running here and so cannot be closed.
    /// Returns `None` if it panics.
    pub(crate) fn count_panic<T>(
        &mut self,
        key: ConnectionKey,
        action: impl FnOnce(&mut A) -> T,
    ) -> Option<T> {
        let result = catch_unwind(AssertUnwindSafe(|| action(&mut self.application)));
        if result.is_err() {
            tracing::error!(connection = %key, "the application panicked");
            self.counters.application_panics += 1;
        }
        result.ok()
    }

    /// Gives the application back the state of a connection that has closed or moved.
    pub(crate) fn remove_state(&mut self, key: ConnectionKey, state: A::State, removal: Removal) {
        self.count_panic(key, |application| application.remove(key, state, removal));
    }

    #[cold]
    pub(crate) fn close_after_panic(&mut self, now: Instant, slot: Slot) {
        let Some((metadata, connection, session)) = self.table.get_running(slot) else {
            return;
        };
        tracing::error!(connection = %metadata.key, "closing the connection after a panic");
        if matches!(session, ApplicationSession::Closed) {
            // Closing it panicked too.
            self.remove_ended(slot);
            return;
        }
        connection.abort(now, TransportError::new(ErrorCode::INTERNAL_ERROR, "panic"));
        self.isolate_panic(now, slot, |core| core.end_session(slot, CloseReason::Panic));
        self.schedule(slot);
    }

    pub(super) fn dispatch_events(&mut self, now: Instant, slot: Slot) {
        while let Some((metadata, connection, session)) = self.table.get_running(slot)
            && let Some(event) = connection.poll_event()
        {
            self.event_count += 1;
            let mut handle = ConnectionHandle {
                now,
                server_id: self.id.server_id,
                metadata,
                transport: connection,
                buffers: &mut self.transport.buffers,
                requests: &mut self.requests,
                log: &mut self.log,
                is_stateless: false,
            };
            let application = &mut self.application;
            let mut dispatch = |handle: &mut ConnectionHandle<'_>, event: Event<'_>| {
                if let ApplicationSession::Established(state) = session {
                    handle.run_callback(|handle| application.handle_event(state, handle, event));
                }
            };
            match event {
                transport::Event::Readable(stream) => {
                    dispatch(&mut handle, Event::Readable(stream))
                }
                transport::Event::Writable(stream) => {
                    dispatch(&mut handle, Event::Writable(stream))
                }
                transport::Event::Stopped { id, error_code } => {
                    let stream = id;
                    dispatch(&mut handle, Event::Stopped { stream, error_code });
                }
                transport::Event::StreamsAvailable => {
                    dispatch(&mut handle, Event::StreamsAvailable)
                }
                transport::Event::DatagramReadable => {
                    while let Some(datagram) = handle.transport.peek_datagram() {
                        let copy = &mut self.scratch[..datagram.len()];
                        copy.copy_from_slice(datagram);
                        handle.transport.pop_datagram(handle.buffers);
                        dispatch(&mut handle, Event::Datagram(copy));
                    }
                }
                transport::Event::Established => {
                    let client_address = handle.transport.client_address();
                    self.establish_connection(now, slot, client_address);
                }
                transport::Event::Closed(reason) => {
                    tracing::debug!(connection = %handle.metadata.key, ?reason, "connection closed");
                    self.handle_close(now, slot, reason);
                }
            }
        }
    }

    pub(super) fn remove_drained(&mut self, now: Instant, slot: Slot) {
        self.dispatch_events(now, slot);
        if let Some((metadata, _, ApplicationSession::Established(_))) =
            self.table.get_running(slot)
        {
            // The application still has input to read.
            return self.timers.set(slot, metadata.next_timeout());
        }
        self.timers.set(slot, Instant::NEVER);
        if let Some(Entry {
            metadata,
            phase: Phase::Running(connection, _),
        }) = self.remove_ended(slot)
        {
            let response = connection.get_client_response(now);
            if metadata.epoch > 0 && response.is_closed_by_server && !response.is_confirmed {
                self.table.unconfirmed_closes.insert(metadata.key, response);
            }
            connection.release(&mut self.transport.buffers);
        }
    }

    /// Removes a connection that has ended, and discards the packets that are queued for it.
    pub(crate) fn remove_ended(&mut self, slot: Slot) -> Option<Entry<A::State>> {
        let mut entry = self.table.remove(slot)?;
        let packets = self.fair_queue.remove_connection(&mut entry.metadata);
        self.counters.discarded_packets += packets.len() as u64;
        Some(entry)
    }

    pub(super) fn end_session(&mut self, slot: Slot, reason: CloseReason) {
        let Some(entry) = self.table.get_mut(slot) else {
            return;
        };
        let key = entry.metadata.key;
        entry.metadata.application_timer = Instant::NEVER;
        entry.metadata.close_state = None;
        self.log.remove_unit(key, &mut entry.metadata.protection);
        let closes = &mut self.counters.closes;
        match self.table.replace_session(slot, ApplicationSession::Closed) {
            Some(ApplicationSession::Established(state)) => {
                *match reason {
                    CloseReason::Client { .. } => &mut closes.client,
                    CloseReason::Server => &mut closes.server,
                    CloseReason::IdleTimeout => &mut closes.idle_timeout,
                    CloseReason::TransportError => &mut closes.transport_error,
                    CloseReason::Panic => &mut closes.panic,
                } += 1;
                self.requests.leave_group(key);
                self.remove_state(key, state, Removal::Closed(reason));
            }
            Some(ApplicationSession::Handshaking { .. }) if reason == CloseReason::Panic => {
                closes.panic += 1
            }
            Some(ApplicationSession::Handshaking { .. }) => closes.handshake_failure += 1,
            Some(ApplicationSession::Closed) | None => {}
        }
    }

    /// Gives the connection in `slot` to the application, unless other handshakes of its address
    /// have reached the limit meanwhile.
    fn establish_connection(&mut self, now: Instant, slot: Slot, client_address: SocketAddr) {
        let quotas = &mut self.table.quotas;
        let limit = quotas.get_address_limit();
        let is_refused = !quotas.charge_address_within(slot, client_address, limit);
        quotas.set_half_open(slot, is_refused);
        if is_refused {
            self.table
                .quotas
                .record_refusal(now, client_address, &mut self.counters);
        }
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
            requests: &mut self.requests,
            log: &mut self.log,
            is_stateless: false,
        });
        (self.log).add_local_unit(metadata.key, &mut metadata.protection);
        self.table
            .replace_session(slot, ApplicationSession::Established(state));
        self.counters.accepted_connections += 1;
    }

    /// Charges the connection in `slot` with the current measurement, and with a datagram of `received_length`.
    #[inline]
    pub(crate) fn charge_connection(
        &mut self,
        slot: Slot,
        received_length: Option<usize>,
        output: &mut impl Output,
    ) {
        if let Some(entry) = self.table.get_mut(slot) {
            let account = &mut entry.metadata.account;
            if let Some(length) = received_length {
                account.upload_detector.record_datagram(length);
            }
            let packet_count = usize::from(received_length.is_some());
            self.meter.charge(account, (packet_count, 0), output);
        }
    }

    /// Notes for the replication log that the connection `key` starts or ends a join or a membership.
    pub(crate) fn record_membership_change(&mut self, key: ConnectionKey) {
        if self.log.is_open()
            && let Some(entry) = self.table.get_by_key(key)
            && let Some(protection) = &mut entry.metadata.protection
        {
            protection.is_membership_changed = true;
            self.log.record_state_change(key, protection);
        }
    }

    /// Queues the connection `key`, which has left a group that may not be enrolled yet.
    pub(crate) fn enroll_former_member(&mut self, key: ConnectionKey) {
        if self.log.is_open()
            && let Some(entry) = self.table.get_by_key(key)
            && (entry.metadata.protection.is_none() || !self.log.enrollment.is_complete())
        {
            self.log.enrollment.push_unit(key);
        }
    }

    pub(crate) fn send_notice(&mut self, now: Instant, key: ConnectionKey, notice: Notice<'_>) {
        if let Some(slot) = self.table.find_by_key(key) {
            self.isolate_panic(now, slot, |core| {
                core.call_application(now, slot, |application, state, handle| {
                    application.handle_notice(state, handle, notice);
                });
            });
            self.schedule(slot);
        }
    }
}
