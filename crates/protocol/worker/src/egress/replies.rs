//! Chooses the router of each packet to a client.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{Destination, IngressId, RecordKind};
use quic_handoff_types::{ConnectionKey, Ecn, Instant, Purpose, ReplyMode, WorkerId};

use super::reply_route::RouterRotation;
use super::{Egress, Recovery};
use crate::output::Output;

/// The tokens for a PING through another router, unless the client's own has failed. Most silences
/// have another cause, and one client that finds a working router finds it for all.
const SPECULATIVE_PING_COST: u32 = 16;

impl Egress {
    /// Whether replies can leave from the service address of `ingress`. In `direct` mode they need
    /// no router.
    pub(crate) fn can_reply(&self, ingress: IngressId) -> bool {
        self.reply_mode == ReplyMode::Direct || self.routers.can_reply(ingress)
    }

    #[inline]
    pub(crate) fn has_several_reply_routes(&self) -> bool {
        self.reply_mode == ReplyMode::Relay && self.routers.has_several()
    }

    /// Records that an authentic client packet has entered the site at `ingress`.
    #[inline]
    pub(crate) fn record_client_packet(&mut self, now: Instant, ingress: Option<IngressId>) {
        if let Some(ingress) = ingress.filter(|_| self.has_several_reply_routes()) {
            self.router_activity.record_packet(now, ingress);
        }
    }

    /// Whether the router of `ingress` delivers no client packet, although others do.
    pub(crate) fn has_router_failed(&self, ingress: Option<IngressId>) -> bool {
        ingress.is_some_and(|ingress| self.router_activity.has_failed(ingress))
    }

    /// Where to send PINGs for a client that does not answer the replies through `ingress`.
    ///
    /// Any router that still delivers packets reaches it, unless a balancer translates addresses. So
    /// the others take turns too, as far as the budget allows: up to half of them for a silent router.
    #[cold]
    pub(crate) fn select_ping_ingresses(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        ingress: IngressId,
        rotation: &mut RouterRotation,
    ) -> Vec<IngressId> {
        let (activity, budget) = (&self.router_activity, &mut self.budget);
        let mut selected = Vec::new();
        let has_failed = activity.has_failed(ingress);
        if !has_failed && !budget.has_token(Recovery::Detour) {
            budget.denied_count += 1;
            return selected;
        }
        let others = self
            .routers
            .list_other_ingresses(ingress)
            .unwrap_or_default();
        let mut working = others.clone();
        working.retain(|&other| activity.has_outlasted(other, ingress));
        if let Some(&other) = rotation.select_router(key, &working) {
            budget.charge(
                Recovery::Detour,
                if has_failed { 1 } else { SPECULATIVE_PING_COST },
            );
            selected.push(other);
        }
        let max_count = match activity.is_silent(now, ingress) {
            true => others.len().div_ceil(2),
            false => 1,
        };
        for _ in 0..max_count {
            let Some(&other) = rotation.select_router(key, &others) else {
                break;
            };
            if !selected.contains(&other) {
                if !budget.take_tokens(Recovery::Detour, SPECULATIVE_PING_COST) {
                    break;
                }
                selected.push(other);
            }
            rotation.advance();
        }
        selected
    }

    /// Sends a datagram from the service address, and returns whether there was a way to. `rotation` is
    /// `None` for a stateless reply.
    #[inline]
    pub(crate) fn send_to_client(
        &mut self,
        key: ConnectionKey,
        (client_address, ingress): (SocketAddr, Option<IngressId>),
        rotation: Option<&mut RouterRotation>,
        (ecn, purpose): (Ecn, Purpose),
        datagram: &[u8],
        output: &mut impl Output,
    ) -> bool {
        self.window.record_datagram(datagram.len());
        self.sent_counts[purpose] += 1;
        match self.reply_mode {
            ReplyMode::Direct => {
                output.send_to_client(key, client_address, ecn, datagram);
                true
            }
            ReplyMode::Relay => {
                let kind = RecordKind::Reply {
                    client_address,
                    ecn,
                };
                let rotation = rotation.unwrap_or(&mut self.stateless_rotation);
                if let Some(router) = self.routers.select_fallback(key, ingress, rotation) {
                    if self.budget.take_tokens(Recovery::Detour, 1) {
                        self.sent_counts[Purpose::Detour] += 1;
                        self.sender.push(&router, kind, datagram);
                    } else if self.has_router_failed(ingress) {
                        return self.sender.push(&router, kind, datagram);
                    }
                }
                self.select_router(key, ingress).is_some_and(|router| {
                    self.router_delays.record_reply(&router);
                    self.sender.push(&router, kind, datagram)
                })
            }
        }
    }

    #[inline]
    fn select_router(
        &mut self,
        key: ConnectionKey,
        ingress: Option<IngressId>,
    ) -> Option<Destination> {
        let sockets = self.routers.get_sockets(ingress);
        let worker_count = match self.is_node_concentrated {
            true => 1,
            false => self.worker_count,
        };
        let index = select_router_worker(self.id, worker_count, key, sockets.len());
        sockets.get(index).copied()
    }

    /// The least time between two turns of the connection `key`, if its router is behind.
    #[inline]
    pub(crate) fn get_send_interval(
        &mut self,
        now: Instant,
        key: ConnectionKey,
        ingress: Option<IngressId>,
    ) -> Option<Duration> {
        self.router_delays.is_any_behind(now).then_some(())?;
        let router = self.select_router(key, ingress)?;
        self.router_delays.get_send_interval(now, &router)
    }
}

/// Spreads a node's connections evenly over `count` router workers, so that each connection uses
/// one, which keeps its packets in order, and each worker uses few, which packs them well.
#[inline]
fn select_router_worker(id: WorkerId, worker_count: u8, key: ConnectionKey, count: usize) -> usize {
    let fraction = usize::from((key.to_bits() >> 32) as u16);
    let position = (usize::from(id.index) << 16 | fraction) * count;
    let index = (position / usize::from(worker_count)) >> 16;
    (index + usize::from(id.server_id.0)) % count.max(1)
}
