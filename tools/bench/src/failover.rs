//! Kills a replicated node without a drain, and times the return of protection.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quic_handoff_admin::NodeStatus;
use quic_handoff_cluster::Cluster;
use serde::Serialize;

const PROTECTION_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_INTERVAL: Duration = Duration::from_millis(20);
/// Some connection is always too new for its standby while clients reconnect.
const MIN_PROTECTED_FRACTION: f64 = 0.995;

/// The nodes' own account of a takeover.
#[derive(Clone, Debug, Serialize)]
pub struct FailoverReport {
    /// The connections that the peers took over.
    pub takeovers: u64,
    /// From the kill until the peers' connections had standbys again, if they did within 10 s.
    pub protected_again_ms: Option<f64>,
}

/// Kills the node at `index` once every node's connections are protected.
pub(crate) fn crash_node(cluster: &mut Cluster, index: usize) -> Result<FailoverReport> {
    let mut peers = wait_for_protection(cluster, None, |_| true)?;
    ensure!(
        peers.iter().all(is_protected),
        "the connections were not protected within {PROTECTION_TIMEOUT:?}: (connections, protected_connections) are {:?}",
        (peers
            .iter()
            .map(|it| (it.connections, it.protected_connections)))
        .collect::<Vec<_>>()
    );
    let min_count = (peers.remove(index).connections as f64 * MIN_PROTECTED_FRACTION) as u64;
    let earlier_count = count_takeovers(&peers);
    let has_taken_over = |peers: &[NodeStatus]| count_takeovers(peers) >= earlier_count + min_count;
    let start = Instant::now();
    cluster.nodes[index].kill()?;
    let peers = wait_for_protection(cluster, Some(index), has_taken_over)?;
    Ok(FailoverReport {
        takeovers: count_takeovers(&peers) - earlier_count,
        protected_again_ms: (has_taken_over(&peers) && peers.iter().all(is_protected))
            .then(|| 1e3 * start.elapsed().as_secs_f64()),
    })
}

/// The statuses of the live nodes, once they are protected and `is_ready`, or at the timeout.
fn wait_for_protection(
    cluster: &Cluster,
    dead_index: Option<usize>,
    is_ready: impl Fn(&[NodeStatus]) -> bool,
) -> Result<Vec<NodeStatus>> {
    let deadline = Instant::now() + PROTECTION_TIMEOUT;
    let indexes = (0..cluster.nodes.len()).filter(|&index| Some(index) != dead_index);
    let mut admins =
        (indexes.map(|index| cluster.connect_admin(index))).collect::<Result<Vec<_>>>()?;
    loop {
        let statuses = admins.iter_mut().map(|admin| admin.get_status());
        let statuses = statuses.collect::<Result<Vec<_>, _>>()?;
        // The last node can have no standby.
        let is_done = statuses.len() == 1 || statuses.iter().all(is_protected);
        if is_done && is_ready(&statuses) || Instant::now() >= deadline {
            return Ok(statuses);
        }
        sleep(STATUS_INTERVAL);
    }
}

fn is_protected(status: &NodeStatus) -> bool {
    status.protected_connections >= (status.connections as f64 * MIN_PROTECTED_FRACTION) as u64
}

fn count_takeovers(statuses: &[NodeStatus]) -> u64 {
    statuses.iter().map(|status| status.takeovers).sum()
}
