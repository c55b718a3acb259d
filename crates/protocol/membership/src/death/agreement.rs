//! Tells a node whether it hears every process that a router remembers.
//!
//! A node that has just started has never heard a paused one. A router's heartbeats therefore carry a
//! digest of the active processes in its process table.

use quic_handoff_routing::{Incarnation, MemberState, Role};
use quic_handoff_types::ServerId;

use super::process_table::Process;
use crate::Membership;

impl Membership {
    /// Whether every node that may hold a connection is live, by the local process table and by that of
    /// each live router.
    pub fn are_known_nodes_live(&self) -> bool {
        if self.deaths.registry_link.has_unheard_process() {
            return false;
        }
        let active = (self.members().chain([&self.local]))
            .filter(|info| info.role != Role::Router && info.state != MemberState::Drained);
        let live_digest = compute_digest(active.map(|info| info.endpoint.incarnation));
        let routers = self
            .peers
            .values()
            .filter(|peer| peer.is_live() && peer.info.role == Role::Router);
        (routers.filter_map(|peer| peer.process_digest))
            .chain([self.compute_process_digest()])
            .all(|digest| digest == live_digest)
    }

    /// The nodes that are silent, and neither drained nor proven dead.
    pub fn list_silent_nodes(&self) -> Vec<ServerId> {
        let silent = self
            .deaths
            .process_table
            .iter()
            .filter(|it| self.is_silent(it));
        let unheard = self
            .deaths
            .registry_link
            .iter_unheard()
            .map(|it| it.server_id);
        silent
            .map(|process| process.server_id)
            .chain(unheard)
            .collect()
    }

    pub(crate) fn compute_process_digest(&self) -> u64 {
        let active = self.deaths.process_table.iter().filter(|it| it.is_active());
        compute_digest(active.map(Process::incarnation))
    }
}

/// Incarnations are random, so their sum identifies a set.
fn compute_digest(incarnations: impl Iterator<Item = Incarnation>) -> u64 {
    incarnations.fold(0, |sum, incarnation| sum.wrapping_add(incarnation.0))
}
