use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use quic_handoff_admin::{Client, DrainOptions, DrainProgress, NodeStatus, SiteTls};
use quic_handoff_config::{NodeConfig, RotationStep, SiteKeyring};
use rustix::process::Signal;

use crate::{
    ClusterDescription, ClusterOptions, Member, NodeDescription, RouterDescription, SERVER_NAME,
    SiteLayout,
};

/// Long enough for hundreds of processes on a busy machine.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A site's processes. Dropping it kills them, and leaves the directory.
///
/// Methods take a node's index, which is its server ID less 1.
pub struct Cluster {
    /// The node processes.
    pub nodes: Vec<Member>,
    /// The router processes.
    pub routers: Vec<Member>,
    /// The configurations. Declared after the processes, so that the ports stay reserved until
    /// those have ended.
    pub layout: SiteLayout,
    admin_tls: SiteTls,
}

impl Cluster {
    /// Generates a site, starts it, and waits until it serves.
    pub fn start(options: &ClusterOptions) -> Result<Self> {
        Self::launch(SiteLayout::generate(options)?)
    }

    /// Starts the site of `layout`, and waits until it serves.
    pub fn launch(layout: SiteLayout) -> Result<Self> {
        let mut cluster = Self::prepare(layout)?;
        cluster.start_members()?;
        cluster.wait_until_serving()?;
        Ok(cluster)
    }

    /// Writes the configuration files, and starts nothing.
    pub fn prepare(layout: SiteLayout) -> Result<Self> {
        layout.write_configs()?;
        let create_member = |subcommand, config_path, site: &quic_handoff_config::SiteConfig| {
            let mut member = Member::new(&layout.binary, subcommand, config_path);
            let prefix = layout.command_prefixes.get(&site.address.ip());
            member.command_prefix = prefix.cloned().unwrap_or_default();
            member
        };
        Ok(Self {
            nodes: (layout.nodes.iter().enumerate())
                .map(|(index, node)| {
                    create_member("node", layout.node_config_path(index), &node.site)
                })
                .collect(),
            routers: (layout.routers.iter().enumerate())
                .map(|(index, router)| {
                    create_member("router", layout.router_config_path(index), &router.site)
                })
                .collect(),
            admin_tls: SiteTls::new(&layout.admin.load_credentials()?),
            layout,
        })
    }

    /// Starts every router and node that is not running.
    pub fn start_members(&mut self) -> Result<()> {
        for member in self.iter_members() {
            if !member.is_running() {
                member.start()?;
            }
        }
        Ok(())
    }

    /// The routers, followed by the nodes.
    pub fn iter_members(&mut self) -> impl Iterator<Item = &mut Member> {
        self.routers.iter_mut().chain(&mut self.nodes)
    }

    /// Waits until every node is ready and knows every member. Fails if a member has exited.
    pub fn wait_until_serving(&mut self) -> Result<()> {
        let deadline = Instant::now() + STARTUP_TIMEOUT;
        let expected_counts = (self.nodes.len(), self.routers.len());
        for index in 0..self.nodes.len() {
            self.wait_for_status(index, deadline, |cluster, status| {
                cluster.iter_members().try_for_each(Member::check_running)?;
                Ok(status.is_some_and(|status| {
                    status.is_ready && (status.node_count, status.router_count) == expected_counts
                }))
            })?;
        }
        Ok(())
    }

    /// Waits until one node is ready and knows every running node. Other members may be stopped.
    pub fn wait_until_node_serves(&mut self, index: usize) -> Result<()> {
        self.wait_for_status(
            index,
            Instant::now() + STARTUP_TIMEOUT,
            |cluster, status| {
                cluster.nodes[index].check_running()?;
                let running_count = cluster
                    .nodes
                    .iter_mut()
                    .map(Member::is_running)
                    .filter(|&is_running| is_running)
                    .count();
                Ok(status
                    .is_some_and(|status| status.is_ready && status.node_count >= running_count))
            },
        )
    }

    /// Kills a node if it is running, starts it again, and waits until it serves.
    pub fn restart_node(&mut self, index: usize) -> Result<()> {
        self.nodes[index].restart()?;
        self.wait_until_node_serves(index)
    }

    /// Connects to a node's admin API.
    pub fn connect_admin(&self, index: usize) -> Result<Client> {
        let address = self.layout.nodes[index].site.local_address();
        Ok(Client::connect(&self.admin_tls, address)?)
    }

    /// A node's state and counters.
    pub fn get_status(&self, index: usize) -> Result<NodeStatus> {
        Ok(self.connect_admin(index)?.get_status()?)
    }

    /// Drains a node with default options. Fails unless it ends safe to stop.
    pub fn drain(&self, index: usize) -> Result<DrainProgress> {
        let progress = (self.connect_admin(index)?).run_drain(&DrainOptions::default(), |_| {})?;
        ensure!(
            progress.phase.is_success(),
            "the drain of {} failed: {progress}",
            self.nodes[index].name()
        );
        Ok(progress)
    }

    /// Ends a drain or a cordon. Returns once routers send the node new connections.
    pub fn undrain(&self, index: usize) -> Result<NodeStatus> {
        Ok(self.connect_admin(index)?.undrain()?)
    }

    /// Stops new connections and handoffs to a node. Returns once routers have applied that.
    pub fn cordon(&self, index: usize) -> Result<NodeStatus> {
        Ok(self.connect_admin(index)?.cordon()?)
    }

    /// Gives one running node another secret for the site's only connection ID key. A node that starts
    /// with that exits, so this takes the node alone through two rotations. It needs a keyring file of
    /// its own.
    pub fn replace_connection_id_key(&self, index: usize) -> Result<()> {
        let path = &self.layout.nodes[index].keyring;
        let mut keyring = SiteKeyring::load(path)?;
        let reload_keyring = |keyring: &SiteKeyring| -> Result<NodeStatus> {
            keyring.save(path)?;
            Ok(self.connect_admin(index)?.reload_config()?)
        };
        let site_key_id = keyring.connection_id_keys.active;
        for new_id in [None, Some(site_key_id)] {
            for step in [
                RotationStep::Add,
                RotationStep::Activate,
                RotationStep::Retire,
            ] {
                (keyring.rotate_connection_id_keys(step)).map_err(|error| anyhow!(error))?;
                if let (RotationStep::Add, Some(id)) = (step, new_id) {
                    keyring.connection_id_keys.keys[1].id = id;
                }
                reload_keyring(&keyring)?;
            }
        }
        Ok(())
    }

    /// The address that clients connect to.
    pub fn service_address(&self) -> SocketAddr {
        self.layout.nodes[0].service.addresses[0]
    }

    /// The CA certificate that clients trust.
    pub fn ca_certificate(&self) -> PathBuf {
        self.layout.files.public_ca_certificate()
    }

    /// The content of `cluster.json`.
    pub fn describe(&self) -> ClusterDescription {
        let describe_node = |(member, config): (&Member, &NodeConfig)| NodeDescription {
            server_id: config.server_id,
            pid: member.pid().unwrap_or(0),
            config: member.config_path().to_owned(),
        };
        let describe_router = |member: &Member| RouterDescription {
            pid: member.pid().unwrap_or(0),
            config: member.config_path().to_owned(),
        };
        ClusterDescription {
            service_address: self.service_address(),
            server_name: SERVER_NAME.to_owned(),
            ca_certificate: self.ca_certificate(),
            admin_config: self.layout.admin_config_path(),
            nodes: self
                .nodes
                .iter()
                .zip(&self.layout.nodes)
                .map(describe_node)
                .collect(),
            routers: self.routers.iter().map(describe_router).collect(),
        }
    }

    /// Polls a node until `is_done`, which gets `None` while the node does not answer.
    fn wait_for_status(
        &mut self,
        index: usize,
        deadline: Instant,
        mut is_done: impl FnMut(&mut Self, Option<&NodeStatus>) -> Result<bool>,
    ) -> Result<()> {
        loop {
            let status = self.get_status(index);
            if is_done(self, status.as_ref().ok())? {
                return Ok(());
            }
            if Instant::now() >= deadline {
                let node = &self.nodes[index];
                let reason = match status {
                    Ok(status) => format!(
                        "it is {}, and hears {} nodes and {} routers",
                        status.state, status.node_count, status.router_count
                    ),
                    Err(error) => format!("{error:#}"),
                };
                bail!(
                    "{} is not serving after {STARTUP_TIMEOUT:?}: {reason}\n{}",
                    node.name(),
                    node.read_log_tail()
                );
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Drop for Cluster {
    /// Signals all members before it waits for any, so that they exit in parallel.
    fn drop(&mut self) {
        for member in self.iter_members() {
            let _ = member.send_signal(Signal::KILL);
        }
    }
}
