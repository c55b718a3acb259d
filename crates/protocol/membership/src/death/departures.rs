//! The node processes that are no longer heard, for operators.

use quic_handoff_routing::Endpoint;
use quic_handoff_types::{Instant, ServerId};

use super::is_answering;
use crate::Membership;

/// A node process that is not heard. It may only be paused or cut off, unless it is drained or dead.
pub struct Departure {
    /// Its node.
    pub server_id: ServerId,
    /// The process.
    pub endpoint: Endpoint,
    /// Whether it had drained.
    pub is_drained: bool,
    /// Whether it is proven dead.
    pub is_dead: bool,
}

impl Membership {
    /// Whether a silent node may hold connections: it is not proven dead, and did not last announce that it has none.
    pub fn may_silent_node_have_connections(&self) -> bool {
        let is_empty = |endpoint: &Endpoint| {
            (self.peers.get(&endpoint.site_address)).is_some_and(|peer| {
                peer.info.endpoint == *endpoint
                    && !peer.info.is_contact_only()
                    && peer.info.load == 0
            })
        };
        self.deaths.registry_link.has_unheard_process()
            || (self.deaths.process_table.iter())
                .any(|it| self.is_silent(it) && !is_empty(&it.endpoint))
    }

    /// Every silent process, and each node's latest process if that is not heard.
    pub fn list_departures(&self, now: Instant) -> Vec<Departure> {
        let mut processes = Vec::from_iter(self.deaths.process_table.iter());
        processes.sort_by_key(|it| (it.server_id, it.compute_age(now)));
        let nodes = processes.chunk_by(|left, right| left.server_id == right.server_id);
        let candidates = nodes.flat_map(|processes| {
            (processes[1..].iter().filter(|it| it.is_active())).chain(&processes[..1])
        });
        candidates
            .filter(|process| process.incarnation() != self.local.endpoint.incarnation)
            .filter(|process| !self.registry.is_node_removed(process.server_id))
            .filter(|process| !is_answering(&self.peers, &process.endpoint))
            .map(|process| Departure {
                server_id: process.server_id,
                endpoint: process.endpoint,
                is_drained: process.is_drained,
                is_dead: process.is_dead,
            })
            .chain(
                self.deaths
                    .registry_link
                    .iter_unheard()
                    .map(|process| Departure {
                        server_id: process.server_id,
                        endpoint: process.endpoint,
                        is_drained: false,
                        is_dead: false,
                    }),
            )
            .collect()
    }
}
