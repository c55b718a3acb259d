//! The nodes that use groups, and the leaders among them.

use std::net::SocketAddr;

use quic_handoff_types::ServerId;

use crate::Process;
use crate::identifiers::SHARD_COUNT;
use crate::lane::LANE_COUNT;

/// What membership says about the site. It can take a live node for absent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Site {
    /// The site address that the local process has bound.
    pub local_address: SocketAddr,
    /// The live nodes that use groups, including the local one once it has joined.
    pub nodes: Vec<SiteNode>,
    /// Whether `nodes` is known to have every node that uses groups: each live one has said whether
    /// it does, and no member remembers a silent one.
    pub has_all_nodes: bool,
    /// The silent nodes that membership remembers, for the log.
    pub silent_nodes: Vec<ServerId>,
    /// The nodes that the local node knew in release 0.1.1, and has not heard since. They may run
    /// a directory, so this process neither bootstraps one nor confirms another bootstrapping process's registry.
    pub absent_nodes: Vec<ServerId>,
    /// The configured seeds that are neither live members nor removed, until the site has had a directory.
    pub absent_seeds: Vec<SocketAddr>,
    /// Whether a node of release 0.1.1 may hold groups. It knows only the first lane.
    pub has_legacy_node: bool,
    /// The other processes with groups that the site's registry lists as active, and their worker counts.
    pub registered: Vec<(Process, u8)>,
    /// The silent ones among them that can finish no recovery before they know the local process.
    pub informed: Vec<Process>,
}

/// A live node that uses groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SiteNode {
    /// Its process.
    pub process: Process,
    /// Whether it is draining or drained, so that its shards should go to other nodes.
    pub is_leaving: bool,
    /// Whether it is drained.
    pub is_drained: bool,
}

impl Site {
    /// Whether `process` should be in the registry.
    pub(crate) fn is_member(&self, process: Process) -> bool {
        (self.nodes.iter()).any(|node| node.process == process && !node.is_drained)
    }

    /// The leader of `shard` in each lane, by rendezvous hashing. It prefers the nodes that are staying,
    /// and then those that lead no earlier lane.
    pub(crate) fn select_leaders(&self, shard: u8) -> [Option<Process>; LANE_COUNT] {
        let mut leaders = [None; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            let compute_rank = |node: &&SiteNode| {
                let id = node.process.server_id;
                let seed = u64::from(id.0) << 8 | u64::from(shard + SHARD_COUNT * lane as u8);
                // Every release must compute the same: three rounds of multiplicative hashing.
                let mix = |value: u64| (value ^ value >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                let is_unused = !leaders.contains(&Some(node.process));
                (
                    !node.is_drained,
                    !node.is_leaving,
                    is_unused,
                    mix(mix(mix(seed))),
                )
            };
            leaders[lane] = self
                .nodes
                .iter()
                .max_by_key(compute_rank)
                .map(|it| it.process);
        }
        leaders
    }
}
