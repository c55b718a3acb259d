//! Chooses the relay for a cut link among the members that confirm the node at its other end.

use std::net::SocketAddr;

use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::ServerId;

use super::peer::Peer;
use super::{MemberInfo, Membership};

/// A relay that has not confirmed the node for this many ticks is replaced by the next that does.
const REPLACEMENT_TICKS: u64 = 3;

/// The member that relays to a peer, and the tick of its latest confirmation.
#[derive(Clone, Copy)]
pub(super) struct Confirmer {
    site_address: SocketAddr,
    tick: u64,
}

impl Membership {
    /// Records that the member at `site_address` has just heard the node at `node_address`.
    pub(super) fn record_confirmer(&mut self, node_address: SocketAddr, site_address: SocketAddr) {
        let Some(node) = self.peers.get(&node_address) else {
            return;
        };
        let is_node =
            |address| (self.peers.get(&address)).is_some_and(|it| it.info.role != Role::Router);
        let confirmer = self.select_confirmer(node.confirmer, site_address);
        let node_confirmer = match is_node(site_address) {
            true => Some(self.select_confirmer(node.node_confirmer, site_address)),
            false => node.node_confirmer,
        };
        let get_address = |confirmer: Option<Confirmer>| confirmer.map(|it| it.site_address);
        let is_change = get_address(node.confirmer) != Some(confirmer.site_address)
            || !is_node(confirmer.site_address)
                && get_address(node.node_confirmer) != get_address(node_confirmer);
        self.is_table_stale |= is_change && !node.is_reachable() && self.local.role != Role::Router;
        if let Some(node) = self.peers.get_mut(&node_address) {
            (node.confirmer, node.node_confirmer) = (Some(confirmer), node_confirmer);
        }
    }

    /// Chooses between `current` and the member at `site_address`, which has just confirmed.
    fn select_confirmer(&self, current: Option<Confirmer>, site_address: SocketAddr) -> Confirmer {
        // A member that is leaving can stop at any moment, and an unmonitored one confirms rarely.
        let get_rank = |address| {
            let peer = self.peers.get(&address).filter(|it| it.is_reachable())?;
            let stays = matches!(
                peer.info.state,
                MemberState::Serving | MemberState::Cordoned
            );
            Some((stays, peer.is_monitored))
        };
        let tick = self.tick_count;
        let kept = current.filter(|it| {
            it.site_address != site_address
                && tick < it.tick + REPLACEMENT_TICKS
                && get_rank(it.site_address) >= get_rank(site_address)
        });
        kept.unwrap_or(Confirmer { site_address, tick })
    }

    /// The node that was last chosen among those that confirm `peer`.
    pub(super) fn find_confirming_node(&self, peer: &Peer) -> Option<ServerId> {
        let node = self.peers.get(&peer.node_confirmer?.site_address)?;
        node.info.role.server_id()
    }

    /// The member through which records reach `peer`, if only the direct link is cut.
    pub(super) fn find_relay(&self, peer: &Peer) -> Option<&MemberInfo> {
        let confirmer = (peer.confirmer).filter(|_| peer.is_live() && !peer.is_reachable())?;
        let relay = self.peers.get(&confirmer.site_address)?;
        relay.is_reachable().then_some(&relay.info)
    }
}
