//! Takes a join to its group through a third node.
//!
//! Records cross a cut link through a relay, but a link's key needs a direct dial. So two processes
//! that have never reached each other cannot hand a connection over, while a third node can take it
//! from one and pass it to the other. The join moves with its connection.

use std::time::Duration;

use quic_handoff_application::Application;
use quic_handoff_routing::{MemberState, NodeEntry};
use quic_handoff_types::{ConnectionKey, Instant, ServerId, WorkerId};
use rand::seq::IteratorRandom;

use super::joins::JOIN_TIMEOUT;
use crate::Output;
use crate::host::HandoffHost;

const MIN_DETOUR_DELAY: Duration = Duration::from_millis(100);

/// When a join that starts on this worker at `now`, with `timeout` left, may take a detour. It waits
/// as long as it has lasted, so it takes at most six if no node has a link to its group's node.
pub(super) fn compute_detour_time(now: Instant, timeout: Duration) -> Instant {
    now + MIN_DETOUR_DELAY.max(JOIN_TIMEOUT.saturating_sub(timeout))
}

impl<A: Application, O: Output> HandoffHost<'_, A, O> {
    /// The worker through which the joining connection `key` should move to `holder`, if it cannot
    /// move there directly.
    pub(super) fn select_detour(
        &mut self,
        key: ConnectionKey,
        holder: ServerId,
    ) -> Option<WorkerId> {
        let (members, local_id) = (&self.groups.members, self.core.id.server_id);
        let has_link = |node: &NodeEntry| {
            self.transfers.get_peer_features(node.server_id).is_some()
                && self.transfers.lineages.get_linked_process(node.server_id)
                    == Some(node.endpoint.incarnation)
        };
        members
            .get_node(holder)
            .filter(|node| !node.is_reachable && !has_link(node))?;
        if self.now < self.groups.joins.entries.get(&key)?.detour_at {
            return None;
        }
        let candidates = members.nodes().iter().filter(|node| {
            node.server_id != local_id
                && node.is_reachable
                && matches!(node.state, MemberState::Serving | MemberState::Cordoned)
                && has_link(node)
        });
        // Only a node that has confirmed `holder` is known to reach it.
        let relay_id = members.get_relay(holder).and_then(|it| it.node_id);
        let relay = candidates
            .clone()
            .find(|node| Some(node.server_id) == relay_id);
        let workers = (candidates.filter(|&node| relay.is_none_or(|it| it == node)))
            .flat_map(NodeEntry::workers);
        workers.choose(&mut self.core.transport.random)
    }
}
