//! The network in front of the site, which picks a router or a node by the client's address.

use std::hash::BuildHasher;
use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_history::Direction;
use quic_handoff_routing::{IdFormat, read_destination_id};
use rustc_hash::FxBuildHasher;

use crate::events::Event;
use crate::node::WorkerInput;
use crate::router::{Origin, RouterProcess};
use crate::simulation::Simulation;
use crate::{Ingress, Member};

const HEALTH_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Simulation<'_> {
    /// Delivers a client's datagram to a live router, or to a node that passed its health check.
    pub(crate) fn balance_datagram(&mut self, client_address: SocketAddr, bytes: Vec<u8>) {
        let simulation = &mut self.simulation;
        let hash = FxBuildHasher.hash_one(client_address) as usize;
        if simulation.scenario.ingress != Ingress::Ecmp {
            let check_time = simulation.now - simulation.scenario.routing_lag;
            let scenario = simulation.scenario;
            let is_healthy = |router: &RouterProcess| {
                check_time < router.disconnection_time.min(router.withdrawal_time)
                    // An anycast route is announced only by a router that is ready.
                    && (scenario.second_zone.is_empty() || router.has_started())
            };
            let is_remote = |index| scenario.is_in_second_zone(Member::Router(index));
            let healthy_indices = (0..)
                .zip(&self.routers)
                .filter(|(_, it)| it.as_ref().is_some_and(is_healthy))
                .map(|(index, _)| index);
            let uses_remote = healthy_indices.clone().all(is_remote);
            let live_count = (healthy_indices.filter(|&it| is_remote(it) == uses_remote)).count();
            let mut live_routers = (0..)
                .zip(&mut self.routers)
                .filter_map(|(index, it)| Some((index, it.as_mut()?)))
                .filter(|(index, it)| is_healthy(it) && is_remote(*index) == uses_remote);
            if let Some((index, router)) = live_routers.nth(hash % live_count.max(1)) {
                (simulation.recorder).record_router_client(simulation.now, index, client_address);
                (simulation.traffic)
                    .record_packet_from_client(simulation.now, Member::Router(index));
                if simulation.scenario.has_router_nat {
                    (simulation.nat_routers).insert(client_address, Member::Router(index));
                }
                router.receive_datagram(simulation, Origin::Client(client_address), bytes);
            }
            return;
        }
        let named_server_id = read_plaintext_server_id(simulation.scenario.id_format, &bytes);
        let targets = (self.balancer_targets.iter().copied())
            .filter(|id| !simulation.unused_nodes.contains(id));
        let Some(server_id) = targets.max_by_key(|&server_id| {
            let is_named = named_server_id == Some(server_id.into());
            (is_named, FxBuildHasher.hash_one((hash, server_id, hash)))
        }) else {
            return;
        };
        (simulation.traffic).record_packet_from_client(simulation.now, Member::Node(server_id));
        if simulation.blocked_service_nodes.contains(&server_id) {
            return;
        }
        // A balancer that fails open ignores readiness, so no drain can keep it from a stopped node.
        // That explains the packet's loss only if the scenario has left no healthy node in service.
        let check_time = simulation.now - (simulation.scenario.routing_lag + HEALTH_CHECK_INTERVAL);
        if simulation.now <= self.fail_open_end
            && !simulation.has_healthy_peer(server_id, check_time.as_micros())
            && !self.nodes.contains_key(&server_id)
            && (simulation.recorder.get_drain(server_id)).is_some_and(|drain| drain.is_safe_to_stop)
        {
            return;
        }
        simulation.recorder.record_packet(
            simulation.now,
            server_id,
            Direction::FromClient,
            client_address,
            &bytes,
        );
        if let Some(node) = self.nodes.get_mut(&server_id) {
            let worker_index = (hash % usize::from(simulation.scenario.worker_count)) as u8;
            node.send_to_worker(
                simulation,
                worker_index,
                WorkerInput::Service(client_address, bytes),
            );
        }
    }

    /// Polls the readiness of the nodes, and applies the result after the routing lag. With no ready
    /// node the balancer fails open.
    pub(crate) fn check_health(&mut self) {
        let simulation = &mut self.simulation;
        let ready_nodes = self.nodes.iter().filter(|(_, node)| {
            node.controller.is_ready_for_balancer() && node.machine.resume_time <= simulation.now
        });
        let mut targets: Vec<u16> = ready_nodes.map(|(&server_id, _)| server_id).collect();
        if targets.is_empty() {
            targets.extend(self.nodes.keys());
            self.fail_open_end =
                simulation.now + HEALTH_CHECK_INTERVAL + simulation.scenario.routing_lag;
        }
        if self.balancer_targets.is_empty() {
            self.balancer_targets.clone_from(&targets);
        }
        simulation.queue.schedule(
            simulation.now + simulation.scenario.routing_lag,
            Event::SetBalancerTargets(targets),
        );
        simulation
            .queue
            .schedule(simulation.now + HEALTH_CHECK_INTERVAL, Event::CheckHealth);
    }
}

/// The server ID that the product named by `format` reads from `datagram`.
fn read_plaintext_server_id(format: IdFormat, datagram: &[u8]) -> Option<u64> {
    let id = read_destination_id(datagram, format.id_length())?;
    let is_initial = datagram[0] & 0xb0 == 0x80;
    let octets = match format {
        IdFormat::Katran if !is_initial && id.first()? >> 6 == 2 => id.get(1..4)?,
        _ => return None,
    };
    Some(
        octets
            .iter()
            .fold(0, |value, &octet| value << 8 | u64::from(octet)),
    )
}
