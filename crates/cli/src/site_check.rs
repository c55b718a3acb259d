//! `status --site --check`.

use quic_handoff_admin::{DrainOptions, MemberStatus, MissingState, NodeState, NodeStatus};

use crate::missing_nodes::MissingEntry;
use crate::registry::select_latest_view;
use crate::site::Site;

/// One sentence for each reason why the site would not survive its next drain or failure.
pub fn list_problems(
    site: &Site,
    members: &[MemberStatus],
    statuses: &[NodeStatus],
    missing_nodes: &[MissingEntry],
) -> Vec<String> {
    let silent_nodes = missing_nodes
        .iter()
        .filter(|it| it.state == Some(MissingState::Silent));
    let silent_ids = silent_nodes.filter_map(|node| node.server_id);
    let mut problems = Vec::from_iter(silent_ids.map(|id| format!("node {id} is silent")));
    // Nodes in `relay` mode announce no service address. Behind a balancer, a site may never have had a router.
    let needs_router = members.iter().any(|it| it.service_addresses.is_empty())
        || statuses
            .iter()
            .any(|it| it.lacks_router || !it.silent_routers.is_empty());
    if needs_router && members.iter().all(|it| it.server_id.is_some()) {
        problems.push("no router is live".into());
    }
    if select_latest_view(statuses).is_some_and(|it| it.leader.is_none()) {
        problems.push("the registry has no quorum".into());
    }
    problems.extend(check_drain(site, members).err());
    problems
}

/// Plans a drain of the node with the most connections.
fn check_drain(site: &Site, members: &[MemberStatus]) -> Result<(), String> {
    let (server_id, node) = (members.iter().filter(|it| it.state == NodeState::Serving))
        .filter_map(|member| Some((member.server_id?, member)))
        .max_by_key(|(_, node)| node.connections)
        .ok_or("no node is serving")?;
    let plan = (site.connect_to_address(node.address))
        .and_then(|mut client| Ok(client.plan_drain(&DrainOptions::default())?))
        .map_err(|error| format!("node {server_id} cannot plan a drain: {error:#}"))?;
    match plan.reasons.is_empty() {
        true => Ok(()),
        false => Err(format!(
            "node {server_id} could not be drained: {}",
            plan.reasons.join("; ")
        )),
    }
}
