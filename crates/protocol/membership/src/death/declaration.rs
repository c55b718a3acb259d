//! Deaths that are declared instead of proven by a successor.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation, MemberState, Role};
use quic_handoff_types::{Instant, ServerId};

use super::message::{Kind, Message};
use super::process_table::Process;
use crate::{MemberInfo, Membership};

/// Messages round the age of a process down to seconds, and it can be passed on twice.
const AGE_PRECISION: Duration = Duration::from_secs(2);

impl Membership {
    /// Marks node `server_id` and its interim node dead without verification, and
    /// returns their known processes. If one is live, this covers only the silent processes that it
    /// has replaced from another address, and fails if there is none. Without `is_forced` it also fails
    /// if the local node may be the one that is cut off.
    pub fn declare_dead(
        &mut self,
        now: Instant,
        server_id: ServerId,
        is_forced: bool,
    ) -> Result<Vec<Incarnation>, String> {
        self.record_unheard_processes(now, |it| {
            [server_id, server_id.toggle_interim()].contains(&it.server_id)
        });
        let own_processes =
            (self.deaths.process_table.iter()).filter(|it| it.server_id == server_id);
        let hosts: Vec<_> = (own_processes.map(|it| it.endpoint.site_address.ip())).collect();
        // An ordinary node on another machine may have the interim ID.
        let is_covered = |id: ServerId, endpoint: &Endpoint| {
            id == server_id
                || Some(id) == server_id.to_interim()
                    && (hosts.is_empty() || hosts.contains(&endpoint.site_address.ip()))
        };
        let peers = (self.peers.values()).filter(|peer| peer.is_heard() || peer.is_live());
        let live: Vec<_> = (peers.map(|peer| &peer.info).chain([&self.local]))
            .filter(|it| (it.role.server_id()).is_some_and(|id| is_covered(id, &it.endpoint)))
            .collect();
        let known = self.deaths.process_table.iter().copied();
        let processes: Vec<_> = known
            .filter(|it| is_covered(it.server_id, &it.endpoint))
            .filter(|it| live.is_empty() || is_replaced(it, &live))
            .collect();
        let is_isolated = self.is_isolated() && self.local.role != Role::Node(server_id);
        if processes.is_empty() && !live.is_empty() && !is_isolated {
            return Err(format!(
                "node {server_id} is not dead: it answers heartbeats, or did within the last second"
            ));
        }
        let incarnations: Vec<_> = processes.iter().map(Process::incarnation).collect();
        if processes.is_empty() && live.is_empty() {
            return Ok(incarnations);
        }
        let has_router = self.members().any(|it| it.role == Role::Router);
        if !is_forced && (is_isolated || !has_router && !self.is_on_majority_side()) {
            return Err(format!(
                "the node that was asked receives no heartbeat from any router, and from at most half of the nodes, so its own link may be cut while node {server_id} is alive; if that machine is off, add --force"
            ));
        }
        for process in processes {
            self.record_stopped_machine(now, process.incarnation());
        }
        Ok(incarnations)
    }

    /// Marks `incarnation` dead, because an operator or the fence command has found its machine off.
    pub fn record_stopped_machine(&mut self, now: Instant, incarnation: Incarnation) {
        self.record_unheard_processes(now, |it| it.endpoint.incarnation == incarnation);
        if let Some(&process) = self.deaths.process_table.get(incarnation) {
            let is_dead = true;
            self.merge_process(now, Process { is_dead, ..process });
            (self.registry).record_stopped_machine(process.endpoint.site_address);
        }
    }

    /// Whether more than half of the active nodes are live.
    fn is_on_majority_side(&self) -> bool {
        let is_active_node =
            |it: &&MemberInfo| it.role != Role::Router && it.state != MemberState::Drained;
        let live_count = (self.members().chain([&self.local]))
            .filter(is_active_node)
            .count();
        live_count > self.count_silent_nodes()
    }

    /// Tells every peer that the local process is about to exit with its connections.
    pub(crate) fn announce_own_death(&mut self, now: Instant) {
        self.observe_members(now);
        if let Some(&local) = self
            .deaths
            .process_table
            .get(self.local.endpoint.incarnation)
        {
            let is_dead = true;
            let dead = [Process { is_dead, ..local }];
            let notice = Message::new(Kind::Notice, Incarnation::UNKNOWN, &dead, now);
            let peers = self.peers.values().map(|peer| peer.info.endpoint);
            self.deaths.outbox.push((peers.collect(), notice));
            self.deaths.has_work = true;
        }
    }

    /// The site address of an older process with the local server ID, which may hold connections.
    pub(crate) fn find_silent_duplicate(&self, now: Instant) -> Option<SocketAddr> {
        let duplicate = self.deaths.process_table.iter().find(|it| {
            Role::Node(it.server_id) == self.local.role
                && it.endpoint.site_address != self.local.endpoint.site_address
                && it.compute_age(now) + AGE_PRECISION > now - self.start_time
                && self.is_silent(it)
        });
        duplicate.map(|process| process.endpoint.site_address)
    }
}

/// Whether `process` is not among the `live` ones of its node, and is no party to their upgrade in place.
fn is_replaced(process: &Process, live: &[&MemberInfo]) -> bool {
    let address = process.endpoint.site_address;
    let has_successor = live
        .iter()
        .any(|it| it.role == Role::Node(process.server_id));
    let is_on_other_machine = (live.iter()).all(|it| it.endpoint.site_address.ip() != address.ip());
    process.is_active()
        && live.iter().all(|it| it.endpoint.site_address != address)
        && (has_successor || process.server_id.is_interim() && is_on_other_machine)
}
