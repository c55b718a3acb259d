//! The nodes that `status --site` shows although they are no members.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use quic_handoff_admin::{MemberStatus, MissingNode, MissingState, NodeStatus};
use quic_handoff_types::ServerId;
use serde::Serialize;

/// The configuration file has only a node's address, and release 0.1.1 reports only its ID.
#[derive(Serialize)]
pub struct MissingEntry {
    pub server_id: Option<ServerId>,
    pub address: Option<SocketAddr>,
    pub state: Option<MissingState>,
}

/// Merges what the nodes with `statuses` report, and the configured `absent_addresses`. A node that has
/// drained and stopped is listed only if it is configured.
pub fn list_missing_nodes(
    members: &[MemberStatus],
    absent_addresses: &[SocketAddr],
    statuses: &[NodeStatus],
) -> Vec<MissingEntry> {
    let is_member = |server_id| members.iter().any(|it| it.server_id == Some(server_id));
    let mut processes = BTreeMap::<_, MissingNode>::new();
    for &node in statuses.iter().flat_map(|status| &status.missing_nodes) {
        let known = (processes.entry((node.server_id, node.incarnation))).or_insert(node);
        known.state = known.state.max(node.state);
    }
    processes.retain(|_, node| match node.state {
        MissingState::Silent => members.iter().all(|it| it.incarnation != node.incarnation),
        MissingState::Dead => !is_member(node.server_id),
        MissingState::Stopped => absent_addresses.contains(&node.address),
    });
    let mut entries: Vec<_> = (processes.values())
        .map(|node| MissingEntry {
            server_id: Some(node.server_id),
            address: Some(node.address),
            state: Some(node.state),
        })
        .collect();
    let old_statuses = statuses.iter().filter(|it| it.missing_nodes.is_empty());
    for &server_id in old_statuses.flat_map(|status| &status.silent_nodes) {
        if !is_member(server_id) && entries.iter().all(|it| it.server_id != Some(server_id)) {
            entries.push(MissingEntry {
                server_id: Some(server_id),
                address: None,
                state: Some(MissingState::Silent),
            });
        }
    }
    for &address in absent_addresses {
        if entries.iter().all(|it| it.address != Some(address)) {
            entries.push(MissingEntry {
                server_id: None,
                address: Some(address),
                state: None,
            });
        }
    }
    entries
}
