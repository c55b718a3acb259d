//! Selects nodes and routers of a site, by ID, address or label, and sends the nodes a request at the same time.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use quic_handoff_admin::{Client, MemberStatus, MissingState, NodeStatus, RouterStatus};
use quic_handoff_types::ServerId;

use crate::missing_nodes::list_missing_nodes;
use crate::output::format_list;
use crate::routers::{RouterPattern, RouterRelay, iter_routers, takes_router_requests};
use crate::site::{NodeSelection, Site, parse_server_id, select_nodes};

/// The arguments that select one node or several.
#[derive(clap::Args)]
pub struct NodeSet {
    /// A node's configuration file, or an administrator's together with --node or --select
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The server IDs of the nodes to act on [default: the node of --config]
    #[arg(long = "node", value_name = "ID", value_delimiter = ',', value_parser = parse_server_id)]
    server_ids: Vec<ServerId>,
    /// Act on the nodes and routers that have all of these labels
    #[arg(long = "select", value_name = "NAME=VALUE", value_delimiter = ',', value_parser = parse_label, conflicts_with = "server_ids")]
    labels: Vec<(String, String)>,
    /// Select only nodes, or only routers
    #[arg(long, requires = "labels")]
    role: Option<SelectedRole>,
    /// The site addresses of the routers to act on, instead of nodes
    #[arg(long = "router", value_name = "IP[:PORT]", value_delimiter = ',', value_parser = RouterPattern::parse, conflicts_with_all = ["server_ids", "labels"])]
    routers: Vec<RouterPattern>,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum SelectedRole {
    Node,
    Router,
}

/// The selected members, which have all answered.
pub struct Selection {
    /// By server ID.
    pub nodes: Vec<ConnectedNode>,
    pub routers: Vec<RouterStatus>,
    pub relay: RouterRelay,
    /// All members of the site.
    pub members: Vec<MemberStatus>,
}

/// A node that has answered.
pub struct ConnectedNode {
    pub client: Client,
    pub status: NodeStatus,
}

impl NodeSet {
    /// The selection, unless it can have several nodes.
    pub fn to_single_node(&self) -> Option<NodeSelection> {
        (self.labels.is_empty() && self.routers.is_empty() && self.server_ids.len() <= 1).then(
            || NodeSelection {
                config: self.config.clone(),
                node: self.server_ids.first().copied(),
            },
        )
    }

    pub fn has_only_routers(&self) -> bool {
        self.role == Some(SelectedRole::Router) || !self.routers.is_empty()
    }

    /// Fails unless every member that could be selected answers, because a partial selection would
    /// look like a whole one.
    pub fn connect(&self, includes_routers: bool) -> Result<Selection> {
        ensure!(
            includes_routers || !self.has_only_routers(),
            "a router holds no connection, so it can only be drained whole, or undrained"
        );
        let (nodes, members) = self.connect_nodes()?;
        let mut relay = RouterRelay::new(Site::load(&self.config)?);
        let routers = match includes_routers && self.role != Some(SelectedRole::Node) {
            true => self.find_routers(&mut relay, &members)?,
            false => Vec::new(),
        };
        ensure!(
            !nodes.is_empty() || !routers.is_empty(),
            "no live {} of site {} has the labels {}",
            if self.has_only_routers() {
                "router"
            } else {
                "node"
            },
            relay.site().name,
            format_list(self.labels.iter().map(|it| format!("{}={}", it.0, it.1)))
        );
        Ok(Selection {
            nodes,
            routers,
            relay,
            members,
        })
    }

    fn find_routers(
        &self,
        relay: &mut RouterRelay,
        members: &[MemberStatus],
    ) -> Result<Vec<RouterStatus>> {
        for pattern in &self.routers {
            ensure!(
                iter_routers(members).any(|it| pattern.matches(it.address)),
                "site {} has no live router at {pattern}; its live routers are {}",
                relay.site().name,
                format_list(iter_routers(members).map(|it| it.address))
            );
        }
        let mut routers = Vec::new();
        for router in iter_routers(members) {
            let MemberStatus {
                address, release, ..
            } = router;
            let is_named = self.routers.iter().any(|it| it.matches(*address));
            ensure!(
                takes_router_requests(router) || !is_named,
                "router {address} runs release {release}, which drains only at SIGTERM"
            );
            if is_named || !self.labels.is_empty() && takes_router_requests(router) {
                let status = relay.get_status(*address);
                let status = status.context("nothing has been changed")?;
                routers.extend(self.has_labels(&status.labels).then_some(status));
            }
        }
        Ok(routers)
    }

    fn has_labels(&self, labels: &BTreeMap<String, String>) -> bool {
        (self.labels.iter()).all(|(name, value)| labels.get(name) == Some(value))
    }

    /// Returns the selected nodes, if there are any, and the site's members.
    pub fn connect_nodes(&self) -> Result<(Vec<ConnectedNode>, Vec<MemberStatus>)> {
        let site = Site::load(&self.config)?;
        let members = site.list_members()?;
        if self.has_only_routers() {
            return Ok((Vec::new(), members));
        }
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
            if self.has_labels(&status.labels) {
                nodes.push(ConnectedNode { client, status });
            }
        }
        Ok((nodes, members))
    }

    /// Fails if the labels, which have selected `nodes`, may also select a node that is silent.
    pub fn check_completeness(
        &self,
        nodes: &[ConnectedNode],
        members: &[MemberStatus],
    ) -> Result<()> {
        let statuses = Vec::from_iter(nodes.iter().map(|node| node.status.clone()));
        let silent_ids = (list_missing_nodes(members, &[], &statuses).into_iter())
            .filter(|node| node.state == Some(MissingState::Silent))
            .filter_map(|node| node.server_id);
        let silent_ids = BTreeSet::from_iter(silent_ids);
        let selected_ids = Vec::from_iter(statuses.iter().map(|it| it.server_id.to_string()));
        ensure!(
            self.labels.is_empty() || silent_ids.is_empty(),
            "node {} is silent, and may have these labels and connections; nothing has been changed. --node {} selects the nodes that answered",
            format_list(silent_ids),
            selected_ids.join(",")
        );
        Ok(())
    }

    /// Fails if the labels may select a router that is silent. Of its labels, only `zone` is known.
    pub fn check_silent_routers(&self, members: &[MemberStatus]) -> Result<()> {
        if self.labels.is_empty() || self.role == Some(SelectedRole::Node) {
            return Ok(());
        }
        let site = Site::load(&self.config)?;
        let mut nodes = select_nodes(members).into_iter();
        let status = nodes.find_map(|node| Some(site.connect(node).ok()?.1));
        let mut routers = status.context("no node answers")?.silent_routers;
        routers.retain(|router| {
            iter_routers(members).all(|it| it.address != router.address)
                && (self.labels.iter()).all(|(name, value)| name != "zone" || *value == router.zone)
        });
        ensure!(
            routers.is_empty(),
            "router {} is silent, and may have these labels; nothing has been changed. --role node and --router select the members that answer",
            format_list(routers.iter().map(|it| it.address))
        );
        Ok(())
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

pub fn parse_label(text: &str) -> Result<(String, String), String> {
    match text.split_once('=') {
        Some((name, value)) if !name.is_empty() => Ok((name.to_owned(), value.to_owned())),
        _ => Err("expected NAME=VALUE, such as rack=r12".to_owned()),
    }
}
