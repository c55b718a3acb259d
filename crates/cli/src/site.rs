//! Finding and contacting the nodes of a site.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use quic_handoff_admin::{Client, MemberStatus, NodeStatus, SiteTls};
use quic_handoff_config::{AdminConfig, AnyConfig};
use quic_handoff_types::ServerId;

use crate::output::format_list;

/// How long a request for the member list waits for silent nodes before it also asks the next ones.
const CONTACT_DELAY: Duration = Duration::from_millis(500);

/// The arguments that select one node.
#[derive(clap::Args)]
pub struct NodeSelection {
    /// A node's configuration file, or an administrator's together with --node
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// The server ID of the node to act on [default: the node of --config]
    #[arg(long, value_name = "ID", value_parser = parse_server_id)]
    pub node: Option<ServerId>,
}

impl NodeSelection {
    pub fn connect(&self) -> Result<(Client, NodeStatus)> {
        let site = Site::load(&self.config)?;
        let node = match (self.node, site.own_node) {
            (None, Some(own_node)) => own_node,
            (Some(server_id), Some(own_node)) if server_id == own_node.server_id => own_node,
            (Some(server_id), _) => site.find_node(server_id)?,
            (None, None) => bail!(
                "{} is an administrator's file, so --node ID must select the node",
                self.config.display()
            ),
        };
        site.connect(node)
    }
}

pub fn parse_server_id(text: &str) -> Result<ServerId, String> {
    match text.parse() {
        Ok(number @ 1..) => Ok(ServerId(number)),
        _ => Err("a server ID is a number from 1 to 65535".to_owned()),
    }
}

/// Where a node's admin API is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeAddress {
    pub server_id: ServerId,
    pub address: SocketAddr,
}

/// A client's view of a site.
pub struct Site {
    pub name: String,
    tls: SiteTls,
    contact_addresses: Vec<SocketAddr>,
    own_node: Option<NodeAddress>,
}

impl Site {
    /// Reads a node's or an administrator's configuration file.
    pub fn load(path: &Path) -> Result<Self> {
        let (config, own_node) = match AnyConfig::load(path)? {
            AnyConfig::Admin(config) => (config, None),
            AnyConfig::Node(node) => {
                let own_node = NodeAddress {
                    server_id: node.server_id,
                    address: node.site.local_address(),
                };
                (AdminConfig::from_node(&node), Some(own_node))
            }
            AnyConfig::Router(_) | AnyConfig::Connector => bail!(
                "{} is not the configuration file of a node or an administrator",
                path.display()
            ),
        };
        Ok(Self {
            tls: SiteTls::new(&config.load_credentials()?),
            name: config.site_name,
            contact_addresses: config.nodes,
            own_node,
        })
    }

    /// Connects to a node, and checks that no other node has taken its address.
    pub fn connect(&self, node: NodeAddress) -> Result<(Client, NodeStatus)> {
        let mut client = Client::connect(&self.tls, node.address)
            .with_context(|| format!("node {} does not answer", node.server_id))?;
        let status = client.get_status()?;
        ensure!(
            status.server_id == node.server_id,
            "expected node {} at {}, but node {} answered",
            node.server_id,
            node.address,
            status.server_id
        );
        Ok((client, status))
    }

    /// The live members, as the first node that answers knows them: nodes by ID, then routers.
    pub fn list_members(&self) -> Result<Vec<MemberStatus>> {
        let mut addresses = self.contact_addresses.iter().copied();
        let (sender, receiver) = mpsc::channel();
        let (mut errors, mut pending_count, mut batch_size) = (Vec::new(), 0, 1);
        loop {
            for address in addresses.by_ref().take(batch_size) {
                let (tls, sender) = (self.tls.clone(), sender.clone());
                std::thread::spawn(move || {
                    sender.send(Client::connect(&tls, address).and_then(|mut it| it.list_members()))
                });
                pending_count += 1;
            }
            ensure!(
                pending_count > 0,
                "no node of site {} answers:\n  {}",
                self.name,
                errors.join("\n  ")
            );
            match receiver.recv_timeout(CONTACT_DELAY) {
                Ok(Ok(mut members)) => {
                    members.sort_by_key(|member| {
                        (member.server_id.is_none(), member.server_id, member.address)
                    });
                    return Ok(members);
                }
                Ok(Err(error)) => {
                    errors.push(error.to_string());
                    (pending_count, batch_size) = (pending_count - 1, 1);
                }
                Err(_) => batch_size = 2 * pending_count,
            }
        }
    }

    /// The view of each node that answers, among those in the configuration file and those that any
    /// view lists. The views differ if the site is partitioned.
    pub fn collect_views(&self) -> Vec<(SocketAddr, Result<Vec<MemberStatus>>)> {
        let mut views: Vec<(SocketAddr, Result<Vec<MemberStatus>>)> = Vec::new();
        let mut addresses: BTreeSet<_> = self.contact_addresses.iter().copied().collect();
        while !addresses.is_empty() {
            let fetch_view = |address| Ok(Client::connect(&self.tls, address)?.list_members()?);
            // Each machine that is off takes a connect timeout.
            std::thread::scope(|scope| {
                let requests: Vec<_> = (addresses.iter())
                    .map(|&address| (address, scope.spawn(move || fetch_view(address))))
                    .collect();
                for (address, request) in requests {
                    views.push((address, request.join().expect("a request does not panic")));
                }
            });
            addresses = (views.iter().flat_map(|(_, view)| view.iter().flatten()))
                .filter(|member| member.server_id.is_some())
                .map(|member| member.address)
                .collect();
            addresses.retain(|address| views.iter().all(|view| view.0 != *address));
        }
        views
    }

    /// Connects to whichever node is at `address`.
    pub fn connect_to_address(&self, address: SocketAddr) -> Result<Client> {
        Ok(Client::connect(&self.tls, address)?)
    }

    /// The live nodes, by server ID.
    pub fn list_nodes(&self) -> Result<Vec<NodeAddress>> {
        Ok(select_nodes(&self.list_members()?))
    }

    /// The addresses in the configuration file at which none of `members` is, and no node was removed.
    pub fn find_absent_nodes(&self, members: &[MemberStatus]) -> Vec<SocketAddr> {
        // Members know a node by its advertised address, which may be another.
        let answers_as_member = |address| {
            let status = Client::connect(&self.tls, address).and_then(|mut it| it.get_status());
            status.is_ok_and(|it| {
                members
                    .iter()
                    .any(|member| member.incarnation == it.incarnation)
            })
        };
        let mut addresses = self.contact_addresses.clone();
        addresses.retain(|&address| members.iter().all(|member| member.address != address));
        if !addresses.is_empty() {
            let removed_addresses = self.list_removed_addresses(members);
            addresses.retain(|address| !removed_addresses.contains(address));
        }
        // Each machine that is off takes a connect timeout.
        std::thread::scope(|scope| {
            let probes: Vec<_> = (addresses.into_iter())
                .map(|address| (address, scope.spawn(move || answers_as_member(address))))
                .collect();
            (probes.into_iter())
                .filter_map(|(address, probe)| (!probe.join().unwrap_or(false)).then_some(address))
                .collect()
        })
    }

    /// The site addresses of the latest removed members, as the first of `members` that answers knows them.
    fn list_removed_addresses(&self, members: &[MemberStatus]) -> Vec<SocketAddr> {
        let mut nodes = select_nodes(members).into_iter();
        let registry = nodes.find_map(|node| Some(self.connect(node).ok()?.1.registry));
        let removed_members = registry
            .into_iter()
            .flatten()
            .flat_map(|it| it.removed_members);
        removed_members.map(|(_, address)| address).collect()
    }

    /// The silent nodes that are not among `members`, if the configuration file is a node's. Such a
    /// file lists only some nodes, so [`Self::find_absent_nodes`] misses the others.
    pub fn find_silent_nodes(&self, members: &[MemberStatus]) -> Result<BTreeSet<ServerId>> {
        let mut silent_ids = BTreeSet::new();
        if self.own_node.is_some() {
            let nodes = select_nodes(members);
            let mut statuses = nodes.iter().filter_map(|&node| self.connect(node).ok());
            let (_, status) = statuses.next().context("no live node answers")?;
            silent_ids.extend(status.silent_nodes);
            silent_ids.retain(|&id| nodes.iter().all(|node| node.server_id != id));
        }
        Ok(silent_ids)
    }

    pub fn find_node(&self, server_id: ServerId) -> Result<NodeAddress> {
        let nodes = self.list_nodes()?;
        let node = nodes.iter().find(|node| node.server_id == server_id);
        node.copied().with_context(|| {
            format!(
                "site {} has no live node {server_id}; its live nodes are {}",
                self.name,
                format_list(nodes.iter().map(|node| node.server_id))
            )
        })
    }
}

/// The members that are nodes.
pub fn select_nodes(members: &[MemberStatus]) -> Vec<NodeAddress> {
    let convert_member = |member: &MemberStatus| {
        Some(NodeAddress {
            server_id: member.server_id?,
            address: member.address,
        })
    };
    members.iter().filter_map(convert_member).collect()
}
