//! `recover-registry`, and the registry's line of `status`.

use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use quic_handoff_admin::{Client, NodeState, NodeStatus, RegistryStatus};
use quic_handoff_types::ServerId;

use crate::output::{format_list, print_outcome};
use crate::site::{Site, select_nodes};
use crate::status::collect_node_statuses;

#[derive(clap::Args)]
pub struct Arguments {
    /// An administrator's or any node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_recover_registry(arguments: &Arguments) -> Result<()> {
    let site = Site::load(&arguments.config)?;
    let views = site.collect_views();
    let mut members: Vec<_> = views
        .into_iter()
        .flat_map(|view| view.1)
        .flatten()
        .collect();
    members.sort_by_key(|member| member.incarnation);
    members.dedup_by_key(|member| member.incarnation);
    let mut statuses = collect_node_statuses(&site, &members);
    if let Some(leader) = select_latest_view(&statuses).and_then(|it| it.leader) {
        bail!(
            "the registry of site {} has a quorum, and its leader is {leader}",
            site.name
        );
    }
    statuses.retain(|status| !status.server_id.is_interim());
    let member = (statuses.iter())
        .filter_map(|status| Some((status.registry.as_ref()?.version, status.incarnation)))
        .max()
        .and_then(|(_, incarnation)| members.iter().find(|it| it.incarnation == incarnation))
        .with_context(|| format!("no node of site {} that has a registry answers", site.name))?;
    let status = site
        .connect_to_address(member.address)?
        .recover_registry()?;
    print_outcome(format_args!(
        "site {} has a new registry, from the copy of node {}",
        site.name, status.server_id
    ));
    Ok(())
}

/// Connects to a node that reaches the registry's quorum, and if possible not to `avoided_node`.
pub fn connect_to_registry(site: &Site, avoided_node: Option<ServerId>) -> Result<Client> {
    let mut members = site.list_members()?;
    // A node that is not serving may stop at any moment.
    members.sort_by_key(|it| (it.server_id == avoided_node, it.state != NodeState::Serving));
    let nodes = select_nodes(&members);
    let mut fallback = None;
    for (client, status) in nodes.into_iter().filter_map(|node| site.connect(node).ok()) {
        match status.registry {
            Some(registry) if registry.leader.is_some() => return Ok(client),
            // It waits for a quorum, which a site that has just started gets within seconds.
            Some(_) => fallback = fallback.or(Some(client)),
            None => {}
        }
    }
    fallback.with_context(|| format!("no node of site {} that has a registry answers", site.name))
}

/// The most recent view among those with a quorum, or else among all.
pub fn select_latest_view(statuses: &[NodeStatus]) -> Option<&RegistryStatus> {
    let views = statuses
        .iter()
        .filter_map(|status| status.registry.as_ref());
    views.max_by_key(|view| (view.leader.is_some(), view.version))
}

pub fn describe_registry(registry: &RegistryStatus) -> String {
    let voters = format_list(&registry.voters);
    match registry.leader {
        Some(leader) => format!("leader {leader}, voters {voters}"),
        None if registry.voters.is_empty() => "not created yet".into(),
        None => format!("no quorum of the voters {voters}"),
    }
}
