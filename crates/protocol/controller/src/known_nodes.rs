//! The nodes that may hold groups, as release 0.1.1 has listed them on disk.
//!
//! A site that restarts as a whole into this release has no registry yet. Only that list then tells its
//! seeds that they must not bootstrap a second directory.

use std::collections::BTreeSet;

use quic_handoff_directory::Site;
use quic_handoff_types::ServerId;

#[derive(Default)]
pub(crate) struct KnownNodes {
    /// The listed nodes that this process has not heard.
    pub absent: BTreeSet<ServerId>,
}

impl KnownNodes {
    /// Sets `site.absent_nodes`. A registered process knows every node with groups, and needs the list no more.
    pub(crate) fn update(&mut self, site: &mut Site, is_registered: bool) {
        let is_live = |id: &ServerId| {
            let ids = [*id, id.toggle_interim()];
            (site.nodes.iter()).any(|node| ids.contains(&node.process.server_id))
        };
        self.absent.retain(|id| !is_registered && !is_live(id));
        site.absent_nodes = self.absent.iter().copied().collect();
    }

    /// Removes node `id`, which an operator has declared dead. Returns whether it was absent.
    pub(crate) fn remove_absent_node(&mut self, id: ServerId) -> bool {
        self.absent.remove(&id) | self.absent.remove(&id.toggle_interim())
    }
}
