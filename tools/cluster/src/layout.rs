//! Generation of a local site's files.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use quic_handoff_config::{
    AdminConfig, LimitsConfig, MAX_WORKERS, NodeConfig, ReplyMode, RouterConfig, ServiceConfig,
    SiteConfig, SiteFiles, count_site_ports,
};
use quic_handoff_types::ServerId;

use crate::PortRange;

/// The name in a local cluster's server certificate.
pub const SERVER_NAME: &str = "localhost";

const SITE_NAME: &str = "local";
const MAX_NODES: usize = 1000;
const MAX_SEEDS: usize = 8;

/// Half of the loopback interface's MTU, so that the tunnel packs many packets in a datagram.
const LOOPBACK_SITE_MTU: usize = 32_768;

/// The shape of a cluster.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `quic-handoff` program.
    pub binary: PathBuf,
    /// Receives the credentials, configuration files and logs.
    pub directory: PathBuf,
    /// The number of nodes. Their server IDs count from 1.
    pub node_count: usize,
    /// The number of routers. They share the service address.
    pub router_count: usize,
    /// Worker threads of each node.
    pub workers: usize,
    /// Worker threads of each router.
    pub router_workers: usize,
    /// How late routers apply membership changes.
    pub routing_lag: Duration,
    /// Which process sends replies.
    pub mode: ReplyMode,
    /// The application's name.
    pub application: String,
    /// Whether every connection gets a standby.
    pub has_replication: bool,
    /// Site addresses for the first nodes. The other nodes get free loopback ports.
    pub node_addresses: Vec<SocketAddr>,
    /// Site addresses for the first routers. The other routers get free loopback ports.
    pub router_addresses: Vec<SocketAddr>,
    /// The service address. `None` selects a free loopback port.
    pub service_address: Option<SocketAddr>,
}

impl ClusterOptions {
    /// `node_count` probe nodes and one router, with one worker each and no routing lag.
    pub fn new(
        binary: impl Into<PathBuf>,
        directory: impl Into<PathBuf>,
        node_count: usize,
    ) -> Self {
        Self {
            binary: binary.into(),
            directory: directory.into(),
            node_count,
            router_count: 1,
            workers: 1,
            router_workers: 1,
            routing_lag: Duration::ZERO,
            mode: ReplyMode::Relay,
            application: "probe".to_owned(),
            has_replication: false,
            node_addresses: Vec::new(),
            router_addresses: Vec::new(),
            service_address: None,
        }
    }

    fn validate(&self) -> Result<()> {
        for (name, count, minimum, maximum) in [
            ("nodes", self.node_count, 1, MAX_NODES),
            ("routers", self.router_count, 0, MAX_NODES),
            ("workers", self.workers, 1, MAX_WORKERS),
            ("router workers", self.router_workers, 1, MAX_WORKERS),
        ] {
            ensure!(
                (minimum..=maximum).contains(&count),
                "the number of {name} is {count}, but must be between {minimum} and {maximum}"
            );
        }
        Ok(())
    }
}

/// A site whose credentials are on disk, and whose configurations can still be edited.
///
/// Ports are reserved for the options' worker counts, so an edit may lower `workers` but not
/// raise it.
pub struct SiteLayout {
    /// The `quic-handoff` program.
    pub binary: PathBuf,
    /// The credentials.
    pub files: SiteFiles,
    /// The nodes' configurations, by server ID.
    pub nodes: Vec<NodeConfig>,
    /// The routers' configurations.
    pub routers: Vec<RouterConfig>,
    /// An administrator's configuration.
    pub admin: AdminConfig,
    /// The [`Member::command_prefix`](crate::Member::command_prefix) for each site IP address that needs one.
    pub command_prefixes: BTreeMap<IpAddr, Vec<OsString>>,
    _ports: PortRange,
}

impl SiteLayout {
    /// Reserves ports, writes credentials, and builds the configurations.
    pub fn generate(options: &ClusterOptions) -> Result<Self> {
        options.validate()?;
        let node_port_count = count_site_ports(options.workers);
        let router_port_count = count_site_ports(options.router_workers);
        // Each member has one more port for its metrics, and the site has one service port.
        let mut ports = PortRange::reserve(
            options.node_count * (node_port_count + 1)
                + options.router_count * (router_port_count + 1)
                + 1,
        )?;
        let service = ServiceConfig {
            addresses: vec![
                options
                    .service_address
                    .unwrap_or_else(|| ports.take_address(1)),
            ],
            mode: options.mode,
            // The routers receive on the same address.
            nodes_receive: options.router_count == 0,
        };
        let mut complete_addresses = |given: &[SocketAddr], member_count, port_count| {
            let mut addresses = given.to_vec();
            addresses.resize_with(member_count, || ports.take_address(port_count));
            addresses
        };
        let node_addresses =
            complete_addresses(&options.node_addresses, options.node_count, node_port_count);
        let router_addresses = complete_addresses(
            &options.router_addresses,
            options.router_count,
            router_port_count,
        );
        let seeds: Vec<_> = (router_addresses.iter().take(MAX_SEEDS / 2))
            .chain(&node_addresses)
            .take(MAX_SEEDS)
            .map(|&address| address.into())
            .collect();
        let create_site_config = |address: SocketAddr| {
            let mut site = SiteConfig::new(SITE_NAME, address);
            site.seeds = seeds.clone();
            if address.ip().is_loopback() {
                site.mtu = LOOPBACK_SITE_MTU;
            }
            site
        };

        let server_names = [SERVER_NAME, "127.0.0.1", "::1"].map(String::from);
        let files = SiteFiles::generate(&options.directory, SITE_NAME, &server_names)?;
        remove_registry_files(files.directory())?;
        let mut nodes = Vec::new();
        for (server_id, &address) in (1..).map(ServerId).zip(&node_addresses) {
            let site = create_site_config(address);
            nodes.push(NodeConfig {
                workers: options.workers,
                metrics_address: Some(ports.take_address(1)),
                limits: create_local_limits(),
                replication: quic_handoff_config::ReplicationConfig {
                    enabled: options.has_replication,
                },
                ..files.create_node_config(
                    server_id,
                    site,
                    service.clone(),
                    &options.application,
                )?
            });
        }
        let routers = router_addresses
            .iter()
            .map(|&address| RouterConfig {
                workers: options.router_workers,
                routing_lag: options.routing_lag,
                metrics_address: Some(ports.take_address(1)),
                ..files.create_router_config(create_site_config(address), service.clone())
            })
            .collect();
        Ok(Self {
            binary: options.binary.clone(),
            admin: files.create_admin_config(node_addresses)?,
            files,
            nodes,
            routers,
            command_prefixes: BTreeMap::new(),
            _ports: ports,
        })
    }

    /// Turns the fast path on for the routers, and for the nodes that receive client packets.
    pub fn enable_fast_path(&mut self) {
        let can_receive = |node: &&mut NodeConfig| {
            node.service.mode == ReplyMode::Direct && node.service.nodes_receive
        };
        let node_sections = self
            .nodes
            .iter_mut()
            .filter(can_receive)
            .map(|node| &mut node.fast_path);
        let router_sections = self.routers.iter_mut().map(|router| &mut router.fast_path);
        for section in node_sections.chain(router_sections) {
            section.enabled = true;
        }
    }

    /// Writes every configuration file. A running member reads its file again when it restarts.
    pub fn write_configs(&self) -> Result<()> {
        for (index, node) in self.nodes.iter().enumerate() {
            node.save(&self.node_config_path(index))?;
        }
        for (index, router) in self.routers.iter().enumerate() {
            router.save(&self.router_config_path(index))?;
        }
        Ok(self.admin.save(&self.admin_config_path())?)
    }

    /// The file of `nodes[index]`.
    pub fn node_config_path(&self, index: usize) -> PathBuf {
        self.files
            .directory()
            .join(format!("node-{}.toml", index + 1))
    }

    /// The file of `routers[index]`.
    pub fn router_config_path(&self, index: usize) -> PathBuf {
        self.files
            .directory()
            .join(format!("router-{}.toml", index + 1))
    }

    /// The file of `admin`.
    pub fn admin_config_path(&self) -> PathBuf {
        self.files.directory().join("admin.toml")
    }
}

/// The members of a new site must not wait for the voters of an earlier one in `directory`.
fn remove_registry_files(directory: &std::path::Path) -> Result<()> {
    for entry in directory.read_dir()? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let is_state = name.ends_with(".registry") || name.ends_with(".started");
        if is_state && name.starts_with(&format!("{SITE_NAME}-")) {
            std::fs::remove_file(directory.join(name))?;
        }
    }
    Ok(())
}

/// Admits 100,000 connections from one address, even if they spread unevenly over the workers,
/// each of which has an equal share of a limit.
fn create_local_limits() -> LimitsConfig {
    LimitsConfig {
        max_connections: 150_000,
        retry_threshold: None,
        max_connections_per_address: 150_000,
        max_handshakes_per_second: 20_000,
    }
}
