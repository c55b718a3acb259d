//! The local site that a run uses, and its size for a machine.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use quic_handoff_cluster::{Cluster, ClusterOptions, SERVER_NAME, SiteLayout, VethNetwork};
use quic_handoff_config::ReplyMode;
use quic_handoff_load::TlsOptions;

/// The processes of a run.
#[derive(Clone, Debug)]
pub struct SiteOptions {
    /// The `quic-handoff` program.
    pub binary: PathBuf,
    /// Which process sends the replies.
    pub mode: ReplyMode,
    /// Worker threads of each node.
    pub workers: usize,
    /// Worker threads of each node but the first, if that differs.
    pub peer_workers: Option<usize>,
    /// Worker threads of the router. With 0, the site has no router, which needs `direct` mode.
    pub router_workers: usize,
    /// How late the router learns of changes.
    pub routing_lag: Duration,
    /// The members' namespaces. Without them, everything runs on loopback.
    pub network: Option<Arc<VethNetwork>>,
    /// Whether members use the fast path.
    pub uses_fast_path: bool,
    /// Sets `handoff.balance_workers`.
    pub balances_workers: bool,
    /// Sets `replication.enabled`.
    pub has_replication: bool,
}

impl SiteOptions {
    /// The worker threads of each node but the first.
    pub(crate) fn count_peer_workers(&self) -> usize {
        self.peer_workers.unwrap_or(self.workers)
    }

    /// Starts `node_count` nodes, with their files in `directory`.
    pub(crate) fn start_cluster(&self, directory: &Path, node_count: usize) -> Result<Cluster> {
        Cluster::launch(self.generate_layout(directory, node_count)?)
    }

    /// Generates the files of `node_count` nodes in `directory`, and starts nothing.
    pub fn generate_layout(&self, directory: &Path, node_count: usize) -> Result<SiteLayout> {
        let options = ClusterOptions {
            mode: self.mode,
            router_count: self.router_workers.min(1),
            // The layout reserves ports for this many.
            workers: self.workers.max(self.count_peer_workers()),
            router_workers: self.router_workers.max(1),
            routing_lag: self.routing_lag,
            has_replication: self.has_replication,
            ..ClusterOptions::new(&self.binary, directory, node_count)
        };
        let mut layout = match &self.network {
            Some(network) => network.generate_layout(&options)?,
            None => SiteLayout::generate(&options)?,
        };
        if self.uses_fast_path {
            layout.enable_fast_path();
        }
        for node in &mut layout.nodes {
            node.handoff.balance_workers = self.balances_workers.then_some(true);
            // A peer of the largest run holds its own 100,000 connections and the source's.
            node.limits.max_connections = 1_000_000;
            node.limits.max_connections_per_address = 1_000_000;
        }
        layout.nodes[0].workers = self.workers;
        for peer in &mut layout.nodes[1..] {
            peer.workers = self.count_peer_workers();
        }
        Ok(layout)
    }
}

/// Client settings for a server whose certificate `ca_certificate` has issued.
pub(crate) fn load_tls_options(ca_certificate: &Path) -> Result<TlsOptions> {
    Ok(TlsOptions {
        ca_pem: std::fs::read(ca_certificate)
            .with_context(|| format!("cannot read {}", ca_certificate.display()))?,
        server_name: SERVER_NAME.to_owned(),
        key_log: None,
    })
}
