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
