//! Decides what happens to an Initial packet whose handshake the worker does not have.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_routing::MemberState;
use quic_handoff_transport::{Admission as Decision, DatagramHeader};
use quic_handoff_types::{ConnectionId, Instant, WorkerId, timing};
use quic_handoff_worker_messages::WorkerLimits;

use super::Admission;
use super::backlog::Priority;
use crate::connections::{Core, Quotas, get_prefix};
use crate::packet::{Packet, PacketOrigin};

/// From half of the Retry threshold on, a client without a token gets a Retry within this time of
/// the latest handshake. Otherwise a flood's handshakes expire together and restart in one burst.
const PACED_HANDSHAKE_INTERVAL: Duration = Duration::from_millis(4);
/// If every node starts to drain at once, one of them serves again within this time.
const MAX_UNSERVED_TIME: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(3);

/// What the worker's CPU time allows for a handshake.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Intent {
    /// Start it, or defer it if a limit has been reached.
    Start,
    /// Start it, because its turn in the backlog has come.
    Resume,
    /// Validate its address, and queue it in the backlog if it would start in time.
    Defer,
}

pub(super) enum Action {
    /// Start the handshake, or send a stateless response.
    Answer(Decision),
    Queue(ConnectionId, (IpAddr, Priority)),
    Forward(WorkerId, PacketOrigin),
    /// The cause is brief, so a retransmission serves the client better than a refusal.
    Drop,
}

impl Admission {
    pub(super) fn choose_action(
        &self,
        core: &mut Core<impl Application>,
        now: Instant,
        header: &DatagramHeader<'_>,
        packet: &Packet<'_>,
        intent: Intent,
    ) -> Action {
        let (id, arrival) = (header.destination_id, packet.arrival);
        let (members, local_id) = (core.egress.members(), core.id.server_id);
        let forward_to = |worker: Option<WorkerId>| {
            let worker = worker.filter(|worker| worker.server_id != local_id)?;
            Some(Action::Forward(worker, arrival.origin.rehash()?))
        };
        let is_serving = |server_id| {
            (members.get_node(server_id)).is_some_and(|node| node.state == MemberState::Serving)
        };
        let previous_choice = (self.forwarded_ids.get(id)).filter(|it| is_serving(it.server_id));
        if let Some(action) = forward_to(previous_choice) {
            return action;
        }
        let forward_by_weight = || forward_to(members.route_foreign_id(id));
        let forward_to_other_node = || forward_to(members.route_past_node(id, local_id, now));
        if !self.is_accepting {
            // A serving node that does not accept yet is starting, or is an interim node in standby.
            let has_serving_node = match arrival.origin.rehash() {
                Some(_) => is_serving(local_id),
                None => members.nodes().iter().any(|it| is_serving(it.server_id)),
            };
            let may_serve_again = now - self.last_accepting_time < MAX_UNSERVED_TIME
                && (members.nodes().iter()).any(|it| it.state == MemberState::Draining);
            return (forward_by_weight().or_else(forward_to_other_node)).unwrap_or(
                match has_serving_node || may_serve_again {
                    true => Action::Drop,
                    false => Action::Answer(Decision::Refuse),
                },
            );
        }

        let quotas = &core.table.quotas;
        let connection_count = quotas.count_connections(arrival.client_address);
        let forward_to_other_zone = || forward_to(members.route_to_other_zone(id));
        // The nodes of a zone fill up together, sooner than their weights reach the routers.
        if quotas.is_full()
            && let Some(action) = forward_to_other_zone()
        {
            return action;
        }
        if quotas.is_full() || connection_count >= quotas.get_address_limit() {
            return Action::Answer(Decision::Refuse);
        }
        let (prefix, priority) = self.classify_address(arrival.client_address, connection_count);
        match intent {
            Intent::Resume => return Action::Answer(Decision::RequireRetry),
            Intent::Start if self.is_within_limits(now, priority, quotas) => {
                return Action::Answer(self.choose_validation(now, quotas));
            }
            _ => {}
        }

        let is_too_late = self.backlog.is_too_late(now, priority, packet);
        let forwarding = if is_too_late && !members.has_emptier_node(local_id) {
            forward_to_other_zone().or_else(forward_to_other_node)
        } else if is_too_late {
            forward_to_other_node()
        } else if members.has_emptier_node(local_id) && core.decode_id(packet.bytes).is_none() {
            // An external balancer ignores the weights, and a router's may be stale. An ID of the
            // site is from a Retry, before which the weights have been applied.
            forward_by_weight()
        } else {
            None
        };
        if let Some(action) = forwarding {
            return action;
        }
        if is_too_late {
            return Action::Answer(Decision::Refuse);
        }
        let context = core.transport.build_context(now);
        match ConnectionId::new(id) {
            Some(id)
                if header.has_valid_token(&context, arrival.client_address, arrival.held_for) =>
            {
                Action::Queue(id, (prefix, priority))
            }
            _ => Action::Answer(Decision::RequireRetry),
        }
    }

    fn classify_address(&self, address: SocketAddr, connection_count: usize) -> (IpAddr, Priority) {
        let prefix = get_prefix(address);
        let count = connection_count + self.backlog.count_handshakes(prefix);
        match count < WorkerLimits::ADDRESS_SHARE {
            true => (prefix, Priority::Normal),
            false => (prefix, Priority::Low),
        }
    }

    /// Whether the limits on handshakes allow one more.
    pub(super) fn is_within_limits(
        &self,
        now: Instant,
        priority: Priority,
        quotas: &Quotas,
    ) -> bool {
        quotas.has_handshake_slot(priority == Priority::Low)
            && self.budget.get_utilization(now) < 1.0
            // A connection that moves, or has just moved, counts twice, so this is no reason for a refusal.
            && quotas.count_free() > quotas.count_reserved()
    }

    /// Retry starts at half of each limit, so that spoofed addresses cannot take the other half
    /// from real clients.
    fn choose_validation(&self, now: Instant, quotas: &Quotas) -> Decision {
        let (threshold, half_open_count) =
            (quotas.limits.retry_threshold, quotas.half_open_count());
        if half_open_count + self.arrivals.len() >= threshold
            || half_open_count >= quotas.count_free()
            || half_open_count >= threshold / 2
                && now < self.budget.latest_start + PACED_HANDSHAKE_INTERVAL
            || self.budget.get_utilization(now) >= 0.5
        {
            Decision::RequireRetry
        } else {
            Decision::Accept
        }
    }
}
