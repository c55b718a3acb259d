//! Sends one connection's datagrams, as far as the link, its router and the recovery budget allow.

use quic_handoff_application::Application;
use quic_handoff_routing::IngressId;
use quic_handoff_transport::Connection;
use quic_handoff_types::{Instant, Purpose};

use super::{Core, Slot};
use crate::egress::Egress;
use crate::output::Output;
use crate::replication::HeldDatagram;

/// After this many datagrams a connection goes to the back of the queue.
const MAX_DATAGRAMS_PER_TURN: usize = 32;

impl<A: Application> Core<A> {
    pub(super) fn transmit(&mut self, now: Instant, slot: Slot, output: &mut impl Output) {
        let is_compacting = self.compaction.is_enabled(self.table.len());
        let Some((metadata, connection, _)) = self.table.get_running(slot) else {
            return;
        };
        if connection.is_dormant() && metadata.protection.is_none() {
            (self.timers).set(slot, connection.next_timeout().min(metadata.next_timeout()));
            return self.table.update_reset_tokens(slot);
        }
        let connection = &mut **connection;
        let ingress = (metadata.reply_route).get_ingress(connection.client_address());
        if let Some(interval) = self.egress.get_send_interval(now, metadata.key, ingress)
            && now < metadata.sent_at + interval
            && connection.is_established()
        {
            let deadline = (metadata.sent_at + interval).min(metadata.next_timeout());
            self.timers.set(slot, deadline);
            return self.table.update_reset_tokens(slot);
        }
        let mut context = self.transport.build_context(now);
        let max_datagram_count = if !self.egress.window.is_open() {
            0
        } else if self.run_queue.is_blocked {
            1
        } else {
            MAX_DATAGRAMS_PER_TURN
        };
        let may_send = max_datagram_count > 0
            && (connection.get_pending_probe().is_none()
                || admit_probes(&mut self.egress, slot, connection, ingress));
        let (mut datagram_count, mut sent_bytes) = (0, 0);
        let (mut other_ingress, mut ping_ingresses) = (None, Vec::new().into_iter());
        while may_send && datagram_count < max_datagram_count {
            let route = &mut metadata.reply_route;
            let Some(transmit) = connection.poll_transmit(&mut context, &mut self.scratch) else {
                // The router may have lost its link to the clients. One that only listens shows its new
                // ingress only once it has a packet to acknowledge.
                if self.egress.has_several_reply_routes()
                    && route.poll_silence(connection.count_silence_doublings(now))
                    && connection.is_established()
                    && let Some(ingress) = ingress
                {
                    ping_ingresses = (self.egress)
                        .select_ping_ingresses(now, metadata.key, ingress, &mut route.rotation)
                        .into_iter();
                }
                if other_ingress.is_none()
                    && let Some(other) = ping_ingresses.next()
                {
                    connection.request_ping();
                    other_ingress = Some(other);
                    continue;
                }
                break;
            };
            datagram_count += 1;
            sent_bytes += transmit.length;
            let (reply_ingress, purpose) = match other_ingress.take() {
                Some(other) => (Some(other), Purpose::Detour),
                None => (route.get_ingress(transmit.destination), transmit.purpose),
            };
            let protection = metadata.protection.as_deref_mut();
            if let Some(entry) = self
                .log
                .check_connection(metadata.key, protection, connection)
            {
                let datagram = HeldDatagram {
                    key: metadata.key,
                    destination: transmit.destination,
                    ingress: reply_ingress,
                    ecn: transmit.ecn,
                    purpose,
                    length: transmit.length,
                };
                let bytes = &self.scratch[..transmit.length];
                let is_held = self.log.gate.hold_datagram(entry, datagram, bytes);
                self.counters.dropped_packets += u64::from(!is_held);
                continue;
            }
            let is_sent = self.egress.send_to_client(
                metadata.key,
                (transmit.destination, reply_ingress),
                Some(&mut route.rotation),
                (transmit.ecn, purpose),
                &self.scratch[..transmit.length],
                output,
            );
            self.counters.sent_packets += u64::from(is_sent);
            self.counters.dropped_packets += u64::from(!is_sent);
        }
        if datagram_count == 0 && self.log.is_open() {
            // The commit then precedes a delayed ACK.
            (self.log).check_connection(
                metadata.key,
                metadata.protection.as_deref_mut(),
                connection,
            );
        }
        if metadata.is_arrival_deferred && datagram_count > 0 {
            metadata.is_arrival_deferred = false;
            self.resumed_arrivals.push(metadata.key);
        }
        metadata.account.is_bulk = connection.has_send_backlog();
        if (1..max_datagram_count).contains(&datagram_count) && !metadata.account.is_bulk {
            metadata.sent_at = now;
        }
        (self.meter).charge(&mut metadata.account, (datagram_count, sent_bytes), output);
        if connection.is_drained() {
            return self.remove_drained(now, slot);
        }
        let mut deadline = connection.next_timeout().min(metadata.next_timeout());
        if is_compacting {
            deadline = deadline.min(self.compaction.record_turn(now, slot, metadata));
        }
        self.timers.set(slot, deadline);
        self.table.update_reset_tokens(slot);
        if datagram_count == max_datagram_count {
            self.schedule(slot);
        }
    }

    /// Gives a turn to each connection whose probe the budget now pays for.
    #[inline]
    pub(crate) fn schedule_admitted_probes(&mut self) {
        while let Some(slot) =
            (self.egress.probe_queue).pop_admitted(&mut self.egress.budget, |slot| {
                (self.table.get_running(slot)).is_some_and(|it| it.1.get_pending_probe().is_some())
            })
        {
            self.schedule(slot);
        }
    }
}

/// Whether `connection`, which has a pending probe, may send now. It gets a second probe only from a surplus.
#[cold]
fn admit_probes(
    egress: &mut Egress,
    slot: Slot,
    connection: &mut Connection,
    ingress: Option<IngressId>,
) -> bool {
    let Some(probe) = connection.get_pending_probe() else {
        return true;
    };
    // The clients of a failed router must find another one before their idle timeout.
    let is_admitted = probe.is_urgent
        || egress.has_router_failed(ingress)
        || (egress.probe_queue).admit_probe(slot, probe.pto_count, &mut egress.budget);
    if probe.packet_count > 1 && !(is_admitted && egress.budget.take_surplus_token()) {
        connection.cancel_second_probe();
    }
    is_admitted
}
