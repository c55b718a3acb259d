//! A router process.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_router::Forwarder;
use quic_handoff_routing::{Channel, IngressId, Membership};
use quic_handoff_types::{Ecn, Instant};

use crate::Member;
use crate::credentials::CREDENTIALS;
use crate::events::{Thread, Timer};
use crate::network::SERVICE_ADDRESS;
use crate::simulation_state::SimulationState;

/// The socket that a datagram arrived on.
pub(crate) enum Origin {
    Client(SocketAddr),
    Site(Channel),
}

/// A router with one worker.
pub(crate) struct RouterProcess {
    member: Member,
    ingress: IngressId,
    membership: Membership,
    forwarder: Forwarder,
    inbox: Vec<(Origin, Vec<u8>)>,
    /// Tunnel datagrams wait here until `idle_time`, when the earlier replies have been sent.
    tunnel_queue: VecDeque<Vec<u8>>,
    idle_time: Instant,
    pub reply_cost: Duration,
    /// When it lost its link to the clients, or [`Instant::NEVER`].
    pub disconnection_time: Instant,
    timer: Timer,
    pub resume_time: Instant,
}

impl RouterProcess {
    pub(crate) fn start(simulation: &mut SimulationState, index: u8) -> Self {
        let member = Member::Router(index);
        let mut config = simulation.create_membership_config(member, 1);
        config.local.service_addresses = vec![SERVICE_ADDRESS];
        let mut timer = Timer::new(Thread::Router(index));
        timer.wake_by(simulation.now, &mut simulation.queue);
        Self {
            member,
            ingress: IngressId::new(config.local.endpoint.site_address, SERVICE_ADDRESS),
            forwarder: Forwarder::new(
                simulation.create_id_keyring(member),
                config.keyring.clone(),
                config.site_mtu,
                config.local.endpoint.incarnation,
                0,
                &mut simulation.random,
            ),
            membership: Membership::new(config, simulation.now, &mut simulation.random),
            inbox: Vec::new(),
            tunnel_queue: VecDeque::new(),
            idle_time: simulation.now,
            reply_cost: Duration::ZERO,
            disconnection_time: Instant::NEVER,
            timer,
            resume_time: simulation.now,
        }
    }

    pub(crate) fn reload_keyrings(&mut self, simulation: &SimulationState) {
        self.forwarder.set_keyrings(
            simulation.create_id_keyring(self.member),
            CREDENTIALS.site_keyring.clone(),
        );
    }

    pub(crate) fn count_nodes(&self) -> usize {
        self.membership.table().nodes().len()
    }

    pub(crate) fn receive_datagram(
        &mut self,
        simulation: &mut SimulationState,
        origin: Origin,
        bytes: Vec<u8>,
    ) {
        match origin {
            Origin::Client(_) if simulation.now >= self.disconnection_time => return,
            Origin::Site(Channel::Tunnel) if !self.reply_cost.is_zero() => {
                self.tunnel_queue.push_back(bytes)
            }
            _ => self.inbox.push((origin, bytes)),
        }
        self.timer.wake_by(simulation.now, &mut simulation.queue);
    }

    pub(crate) fn wake(&mut self, simulation: &mut SimulationState) {
        let (now, member) = (simulation.now, self.member);
        if !self
            .timer
            .fire(now, self.resume_time, &mut simulation.queue)
        {
            return;
        }
        let next = self.tunnel_queue.pop_front_if(|_| now >= self.idle_time);
        (self.inbox).extend(next.map(|bytes| (Origin::Site(Channel::Tunnel), bytes)));
        self.forwarder.advance_time(now);
        for (origin, mut bytes) in self.inbox.drain(..) {
            match origin {
                Origin::Client(address) => self.forwarder.handle_client_datagram(
                    self.ingress,
                    address,
                    Ecn::NotEct,
                    &bytes,
                ),
                // A heartbeat for an earlier process, or a duplicate, is rejected.
                Origin::Site(Channel::Control) => {
                    let _ = self.membership.handle_datagram(now, &mut bytes);
                }
                Origin::Site(channel) => self.forwarder.handle_site_datagram(
                    now,
                    channel,
                    &mut bytes,
                    |address, _, reply| {
                        if now < self.disconnection_time {
                            simulation.send_datagram(member, address, reply.to_vec());
                        }
                        self.idle_time = self.idle_time.max(now) + self.reply_cost;
                        true
                    },
                ),
            }
        }
        self.forwarder
            .flush(now, |gso_batch| simulation.send_batch(member, gso_batch));
        self.membership.handle_timeout(now);
        if let Some(table) = self.membership.poll_table(now) {
            self.forwarder.set_table(table);
            (self.forwarder).flush(now, |gso_batch| simulation.send_batch(member, gso_batch));
        }
        self.membership
            .flush(now, |gso_batch| simulation.send_batch(member, gso_batch));
        self.timer
            .wake_by(self.membership.next_timeout(), &mut simulation.queue);
        if !self.tunnel_queue.is_empty() {
            (self.timer).wake_by(self.idle_time.max(now), &mut simulation.queue);
        }
    }
}
