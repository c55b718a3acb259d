//! Passes admin requests on to routers, and repeats each until its router answers.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::mpsc::Sender;
use std::time::Duration;

use quic_handoff_admin::{Response, RouterCommand, RouterMessage};
use quic_handoff_membership::Membership;
use quic_handoff_routing::Role;
use quic_handoff_types::{Instant, timing};

const RESPONSE_TIMEOUT: Duration = timing::HEARTBEAT_INTERVAL.saturating_mul(50);

struct Call {
    address: SocketAddr,
    command: Option<RouterCommand>,
    next_send_time: Instant,
    deadline: Instant,
    reply: Sender<Response>,
}

#[derive(Default)]
pub(super) struct RouterCalls {
    calls: BTreeMap<u64, Call>,
    latest_number: u64,
}

impl RouterCalls {
    pub(super) fn start_call(
        &mut self,
        now: Instant,
        address: SocketAddr,
        command: Option<RouterCommand>,
        reply: Sender<Response>,
    ) {
        self.latest_number += 1;
        let call = Call {
            address,
            command,
            next_send_time: now,
            deadline: now + RESPONSE_TIMEOUT,
            reply,
        };
        self.calls.insert(self.latest_number, call);
    }

    /// Call it at least at every heartbeat.
    pub(super) fn poll(&mut self, now: Instant, membership: &mut Membership) {
        for (_, bytes) in membership.take_admin_messages() {
            if let Some(RouterMessage::Response(number, status)) = RouterMessage::decode(&bytes)
                && let Some(call) = self.calls.remove(&number)
            {
                let _ = call.reply.send(Response::Router(status));
            }
        }
        self.calls.retain(|&number, call| {
            if now < call.next_send_time {
                return true;
            }
            let router = (membership.members())
                .find(|it| it.role == Role::Router && it.endpoint.site_address == call.address)
                .filter(|_| now < call.deadline);
            let Some(endpoint) = router.map(|it| it.endpoint) else {
                let reason = format!("no router answers at {}", call.address);
                let _ = call.reply.send(Response::Error(reason));
                return false;
            };
            let request = RouterMessage::Request(number, call.command.clone());
            membership.send_admin_message(now, endpoint, request.encode());
            call.next_send_time = now + timing::HEARTBEAT_INTERVAL;
            true
        });
    }
}
