//! Deaths that are declared instead of proven by a successor.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{Endpoint, Incarnation, MemberState, Role};
use quic_handoff_types::{Instant, ServerId};

use super::message::{Kind, Message};
use super::registry::Process;
use crate::{MemberInfo, Membership};

/// Messages round the age of a process down to seconds, and it can be passed on twice.
const AGE_PRECISION: Duration = Duration::from_secs(2);

impl Membership {
    /// Takes an operator's word that node `server_id` and its interim node have stopped for good, and
    /// returns their known processes. If one is live, this covers only the silent processes that it
    /// has replaced from another address, and fails if there is none.
    pub fn declare_dead(
        &mut self,
        now: Instant,
        server_id: ServerId,
    ) -> Result<Vec<Incarnation>, String> {
        let own_processes = (self.deaths.registry.iter()).filter(|it| it.server_id == server_id);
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
        let known = self.deaths.registry.iter().copied();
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
        if is_isolated || self.is_cut_off_from_routers() {
            return Err(format!(
                "the node that was asked receives no heartbeat from any router or other node, so its own link may be cut while node {server_id} is alive"
            ));
        }
        self.deaths.pending_declarations.extend(&incarnations);
        if let Some(silent_ids) = self.find_silent_majority() {
            return Err(format!(
                "the node that was asked receives no heartbeat from any router, and from only a minority of the nodes, so it may be cut off while node {server_id} is alive; if these are off too, declare each of them, and this declaration then takes effect with theirs: {}",
                silent_ids
                    .iter()
                    .map(ServerId::to_string)
                    .collect::<Vec<_>>()
                    .join(", ")
            ));
        }
        for incarnation in std::mem::take(&mut self.deaths.pending_declarations) {
            if let Some(&process) = self.deaths.registry.get(incarnation) {
                let is_dead = true;
                self.merge_process(now, Process { is_dead, ..process });
            }
        }
        Ok(incarnations)
    }

    fn is_cut_off_from_routers(&self) -> bool {
        let mut members = self.peers.values().map(|peer| &peer.info);
        self.members().next().is_none()
            && members.any(|it| it.role == Role::Router && it.state == MemberState::Serving)
    }

    /// The silent nodes that no operator has declared dead, if they outnumber the other live members,
    /// and none of those is a router. The local node may then be on the smaller side of a partition.
    fn find_silent_majority(&self) -> Option<Vec<ServerId>> {
        let silent = self.deaths.registry.iter().filter(|it| {
            self.is_silent(it) && !self.deaths.pending_declarations.contains(&it.incarnation())
        });
        let mut server_ids: Vec<_> = silent.map(|process| process.server_id).collect();
        server_ids.sort_unstable();
        let has_router = self.members().any(|it| it.role == Role::Router);
        (!has_router && server_ids.len() > self.members().count()).then_some(server_ids)
    }

    /// Forgets the pending declaration of each process that is no longer silent.
    pub(super) fn cancel_disproven_declarations(&mut self) {
        let mut pending = std::mem::take(&mut self.deaths.pending_declarations);
        pending.retain(|&it| {
            self.deaths
                .registry
                .get(it)
                .is_some_and(|it| self.is_silent(it))
        });
        self.deaths.pending_declarations = pending;
    }

    /// Tells every peer that the local process is about to exit with its connections.
    pub(crate) fn announce_own_death(&mut self, now: Instant) {
        self.observe_members(now);
        if let Some(&local) = self.deaths.registry.get(self.local.endpoint.incarnation) {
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
        let duplicate = self.deaths.registry.iter().find(|it| {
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
