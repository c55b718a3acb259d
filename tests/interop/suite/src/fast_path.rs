//! Runs the sites in `direct` mode on the fast path, if `QUIC_HANDOFF_FAST_PATH` is set.

use std::sync::OnceLock;

use anyhow::{Result, ensure};
use quic_handoff_cluster::{Cluster, ClusterOptions, SiteLayout, VethNetwork, run_script};
use quic_handoff_config::ReplyMode;

use crate::process::wait_until;

/// A router, three nodes and one to spare.
const MEMBER_COUNT: usize = 5;

/// One site at a time uses it.
static NETWORK: OnceLock<VethNetwork> = OnceLock::new();

pub fn is_requested() -> bool {
    std::env::var_os("QUIC_HANDOFF_FAST_PATH").is_some()
}

/// Configures the suite's network namespace, whose loopback interface is down until then. The
/// proxy's loopback addresses are translated, and keep their ports.
pub fn create_network() -> Result<()> {
    let network = VethNetwork::create(MEMBER_COUNT, 1)?;
    run_script(
        "echo 1 > /proc/sys/net/ipv4/conf/site/route_localnet
         nft add table ip nat
         nft add chain ip nat out '{ type nat hook postrouting priority 100 ; }'
         for host in 2 3 4; do
             ip address add 10.9.0.20$host/24 dev site
             nft add rule ip nat out oifname site ip saddr 127.0.0.$host snat to 10.9.0.20$host
         done",
    )?;
    NETWORK.get_or_init(|| network);
    Ok(())
}

pub fn generate_layout(options: ClusterOptions) -> Result<SiteLayout> {
    let Some(network) = NETWORK.get() else {
        return SiteLayout::generate(&options);
    };
    let mode = ReplyMode::Direct;
    let mut layout = network.generate_layout(&ClusterOptions { mode, ..options })?;
    layout.enable_fast_path();
    Ok(layout)
}

/// A restarted node sends through sockets until the kernel has released its predecessor's queue.
pub fn wait_for_transmit_queues(cluster: &Cluster) -> Result<()> {
    wait_until("every running node has a transmit queue", || {
        let mut statuses = (0..cluster.nodes.len()).flat_map(|index| cluster.get_status(index));
        Ok(!is_requested() || statuses.all(|status| !status.data_path.contains(" 0 of ")))
    })
}

/// Fails if the fast path is requested, and node `index` has not used it in both directions.
pub fn check_usage(cluster: &Cluster, index: usize) -> Result<()> {
    if is_requested() {
        let counters = cluster.connect_admin(index)?.get_status()?.counters;
        for name in ["fast_path_packets.received", "fast_path_packets.sent"] {
            ensure!(
                counters[name] > 0,
                "{name} is 0 on the node with index {index}"
            );
        }
    }
    Ok(())
}
