//! The nodes that may hold groups, as a node remembers them through its own restart.
//!
//! Restarted seeds that hear no other node have the inputs of a site's first start. Only this list
//! tells them that they must not bootstrap a second directory.

use std::collections::BTreeSet;

use quic_handoff_directory::Site;
use quic_handoff_types::ServerId;

#[derive(Default)]
pub(crate) struct KnownNodes {
    /// The nodes of the earlier process's list that this process has not heard.
    pub absent: BTreeSet<ServerId>,
    current: BTreeSet<ServerId>,
    has_changed: bool,
}

impl KnownNodes {
    /// Sets `site.absent_nodes`. An registered process has the directory's complete registry, and needs
    /// the earlier list no more.
    pub(crate) fn update(&mut self, site: &mut Site, is_registered: bool) {
        let is_live = |id: &ServerId| {
            let ids = [*id, id.toggle_interim()];
            (site.nodes.iter()).any(|node| ids.contains(&node.process.server_id))
        };
        self.absent.retain(|id| !is_registered && !is_live(id));
        site.absent_nodes = self.absent.iter().copied().collect();
        let active = site.nodes.iter().filter(|node| !node.is_drained);
        let current = (active.map(|node| node.process.server_id))
            .chain(site.silent_nodes.iter().chain(&self.absent).copied())
            .collect();
        self.has_changed |= self.current != current;
        self.current = current;
    }

    /// Takes an operator's word that node `id` has stopped. Returns whether it was absent.
    pub(crate) fn remove_absent_node(&mut self, id: ServerId) -> bool {
        self.absent.remove(&id) | self.absent.remove(&id.toggle_interim())
    }

    pub(crate) fn poll_change(&mut self) -> Option<BTreeSet<ServerId>> {
        std::mem::take(&mut self.has_changed).then(|| self.current.clone())
    }
}
