//! A router process.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_admin::RouterAction;
use quic_handoff_membership::Membership;
use quic_handoff_router::{BalancerView, Forwarder, RouterDrain};
use quic_handoff_routing::{Channel, IngressId, MemberState};
use quic_handoff_types::{Ecn, Instant};

use crate::Member;
use crate::credentials::CREDENTIALS;
use crate::events::{Thread, Timer};
use crate::network::SERVICE_ADDRESS;
use crate::simulation_state::SimulationState;

/// The most datagrams that a router with a CPU limit reads from one socket before it sends.
const BATCH_SIZE: usize = 16;
const BALANCER_QUIET_PERIOD: Duration = Duration::from_secs(1);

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
    drain: RouterDrain,
    /// Since when its drain has failed `/ready`, or [`Instant::NEVER`].
    pub withdrawal_time: Instant,
    last_client_packet: Instant,
    inbox: Vec<(Origin, Vec<u8>)>,
    /// Datagrams that cost CPU time wait in these until `idle_time`, when the earlier ones are handled.
    tunnel_queue: VecDeque<(Origin, Vec<u8>)>,
    client_queue: VecDeque<(Origin, Vec<u8>)>,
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
        let mut process = Self {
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
            drain: RouterDrain::new(Default::default(), BALANCER_QUIET_PERIOD),
            withdrawal_time: Instant::NEVER,
            last_client_packet: Instant::default(),
            inbox: Vec::new(),
            tunnel_queue: VecDeque::new(),
            client_queue: VecDeque::new(),
            idle_time: simulation.now,
            reply_cost: Duration::ZERO,
            disconnection_time: Instant::NEVER,
            timer,
            resume_time: simulation.now,
        };
        (process.membership).configure_registry(simulation.create_registry_config(member));
        process
    }

    pub(crate) fn reload_keyrings(&mut self, simulation: &SimulationState) {
        self.forwarder.set_keyrings(
            simulation.create_id_keyring(self.member),
            CREDENTIALS.site_keyring.clone(),
        );
    }

    pub(crate) fn start_drain(&mut self) {
        (self.drain).apply_action(RouterAction::Drain, &mut self.membership);
    }

    pub(crate) fn has_started(&self) -> bool {
        self.drain.has_started()
    }

    pub(crate) fn is_drained(&self) -> bool {
        self.membership.local().state == MemberState::Drained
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
        if matches!(origin, Origin::Client(_)) {
            self.last_client_packet = simulation.now;
        }
        let cpu = simulation.capacity.router_cpu;
        let queue = match origin {
            Origin::Client(_) if simulation.now >= self.disconnection_time => return,
            Origin::Client(_) if !cpu.datagram_cost.is_zero() => Some(&mut self.client_queue),
            Origin::Site(Channel::Tunnel) if !(cpu.datagram_cost + self.reply_cost).is_zero() => {
                Some(&mut self.tunnel_queue)
            }
            _ => None,
        };
        match queue {
            Some(queue) if queue.len() >= cpu.max_queue_length => {
                return simulation.traffic.record_overflow(simulation.now);
            }
            Some(queue) => queue.push_back((origin, bytes)),
            None => self.inbox.push((origin, bytes)),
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
        let datagram_cost = simulation.capacity.router_cpu.datagram_cost;
        let mut datagram_count = 0;
        if now >= self.idle_time {
            let max_count = if datagram_cost.is_zero() {
                1
            } else {
                BATCH_SIZE
            };
            for queue in [&mut self.client_queue, &mut self.tunnel_queue] {
                let count = queue.len().min(max_count);
                self.inbox.extend(queue.drain(..count));
                datagram_count += count as u32;
            }
        }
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
                        if simulation.scenario.has_replication {
                            simulation.recorder.fences.record_reply(reply);
                        }
                        if now < self.disconnection_time {
                            simulation.send_datagram(member, address, reply.to_vec());
                        }
                        self.idle_time = self.idle_time.max(now) + self.reply_cost;
                        datagram_count += 1;
                        true
                    },
                ),
            }
        }
        let terms = self.forwarder.takeovers().list_fenced_terms();
        simulation.recorder.fences.record_terms(terms);
        self.forwarder.flush(now, |gso_batch| {
            datagram_count += gso_batch.datagrams().count() as u32;
            simulation.send_batch(member, gso_batch)
        });
        self.idle_time = self.idle_time.max(now) + datagram_cost * datagram_count;
        (simulation.disks).finish_write(now, member, self.membership.registry_mut());
        self.membership.handle_timeout(now);
        let balancer = BalancerView {
            is_health_checked: true,
            has_clients: now - self.last_client_packet < BALANCER_QUIET_PERIOD,
        };
        self.drain.poll(now, &mut self.membership, balancer, false);
        self.withdrawal_time = match self.drain.is_withdrawn() {
            true => self.withdrawal_time.min(now),
            false => Instant::NEVER,
        };
        if let Some(table) = self.membership.poll_table(now) {
            self.forwarder.set_table(table);
            (self.forwarder).flush(now, |gso_batch| simulation.send_batch(member, gso_batch));
        }
        self.membership
            .flush(now, |gso_batch| simulation.send_batch(member, gso_batch));
        let write_end = (simulation.disks).start_write(now, member, self.membership.registry_mut());
        let deadline = (self.membership.next_timeout())
            .min(self.forwarder.next_timeout())
            .min(write_end);
        self.timer.wake_by(deadline, &mut simulation.queue);
        if !self.tunnel_queue.is_empty() || !self.client_queue.is_empty() {
            (self.timer).wake_by(self.idle_time.max(now), &mut simulation.queue);
        }
    }
}
