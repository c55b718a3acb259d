//! Chooses the relay for a cut link among the members that confirm the node at its other end.

use std::net::SocketAddr;

use super::peer::Peer;
use super::{MemberInfo, Membership, Role};
use crate::MemberState;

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
        // A member that is leaving can stop at any moment, and an unmonitored one confirms rarely.
        let get_rank = |address| {
            let peer = self.peers.get(&address).filter(|it| it.is_reachable())?;
            let stays = matches!(
                peer.info.state,
                MemberState::Serving | MemberState::Cordoned
            );
            Some((stays, peer.is_monitored))
        };
        let current = self.peers.get(&node_address).and_then(|it| it.confirmer);
        let is_change = current.is_none_or(|it| it.site_address != site_address);
        let keeps_current = current.is_some_and(|it| {
            self.tick_count < it.tick + REPLACEMENT_TICKS
                && get_rank(it.site_address) >= get_rank(site_address)
        });
        if !(is_change && keeps_current)
            && let Some(node) = self.peers.get_mut(&node_address)
        {
            let tick = self.tick_count;
            node.confirmer = Some(Confirmer { site_address, tick });
            self.is_table_stale |=
                is_change && !node.is_reachable() && self.local.role != Role::Router;
        }
    }

    /// The member through which records reach `peer`, if only the direct link is cut.
    pub(super) fn find_relay(&self, peer: &Peer) -> Option<&MemberInfo> {
        let confirmer = (peer.confirmer).filter(|_| peer.is_live() && !peer.is_reachable())?;
        let relay = self.peers.get(&confirmer.site_address)?;
        relay.is_reachable().then_some(&relay.info)
    }
}
