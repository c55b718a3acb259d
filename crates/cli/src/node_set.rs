//! Selects several nodes of a site, by server ID or by label, and sends each a request at the same time.

use std::collections::BTreeSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use quic_handoff_admin::{Client, MemberStatus, NodeStatus};
use quic_handoff_types::ServerId;

use crate::output::format_list;
use crate::site::{NodeSelection, Site, parse_server_id, select_nodes};

/// The arguments that select one node or several.
#[derive(clap::Args)]
pub struct NodeSet {
    /// A node's configuration file, or an administrator's together with --node or --select
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The server IDs of the nodes to act on [default: the node of --config]
    #[arg(long = "node", value_name = "ID", value_delimiter = ',', value_parser = parse_server_id)]
    server_ids: Vec<ServerId>,
    /// Act on the nodes that have all of these labels
    #[arg(long = "select", value_name = "NAME=VALUE", value_delimiter = ',', value_parser = parse_label, conflicts_with = "server_ids")]
    labels: Vec<(String, String)>,
}

/// A node that has answered.
pub struct ConnectedNode {
    pub client: Client,
    pub status: NodeStatus,
}

impl NodeSet {
    /// The selection, unless it can have several nodes.
    pub fn to_single_node(&self) -> Option<NodeSelection> {
        (self.labels.is_empty() && self.server_ids.len() <= 1).then(|| NodeSelection {
            config: self.config.clone(),
            node: self.server_ids.first().copied(),
        })
    }

    /// Returns the selected nodes by server ID, and the site's members. It fails unless every node
    /// that could be selected answers, because a partial selection would look like a whole one.
    pub fn connect(&self) -> Result<(Vec<ConnectedNode>, Vec<MemberStatus>)> {
        let site = Site::load(&self.config)?;
        let members = site.list_members()?;
        let mut addresses = select_nodes(&members);
        let live_ids = BTreeSet::from_iter(addresses.iter().map(|node| node.server_id));
        let absent_ids = BTreeSet::from_iter(self.server_ids.iter().copied());
        let absent_ids = &absent_ids - &live_ids;
        ensure!(
            absent_ids.is_empty(),
            "site {} has no live node {}; its live nodes are {}",
            site.name,
            format_list(absent_ids),
            format_list(live_ids)
        );
        addresses.retain(|it| match self.labels.is_empty() {
            true => self.server_ids.contains(&it.server_id),
            false => !it.server_id.is_interim(),
        });
        let results = call_concurrently(&mut addresses, |node| site.connect(*node));
        let mut nodes = Vec::new();
        for result in results {
            let (client, status) = result.context("nothing has been changed")?;
            if (self.labels.iter()).all(|(name, value)| status.labels.get(name) == Some(value)) {
                nodes.push(ConnectedNode { client, status });
            }
        }
        ensure!(
            !nodes.is_empty(),
            "no live node of site {} has the labels {}",
            site.name,
            format_list(self.labels.iter().map(|it| format!("{}={}", it.0, it.1)))
        );
        Ok((nodes, members))
    }
}

/// Calls `request` for each of `items` in a thread of its own, and returns the results in their order.
pub fn call_concurrently<T: Send, R: Send>(
    items: &mut [T],
    request: impl Fn(&mut T) -> R + Sync,
) -> Vec<R> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(items.iter_mut().map(|it| scope.spawn(|| request(it))));
        let results = threads.into_iter().map(|thread| thread.join());
        Vec::from_iter(results.map(|it| it.expect("a request does not panic")))
    })
}

fn parse_label(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        Some((name, value)) if !name.is_empty() => Ok((name.to_owned(), value.to_owned())),
        _ => Err("expected NAME=VALUE, such as rack=r12".to_owned()),
    }
}
