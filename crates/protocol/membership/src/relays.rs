//! Finds the cut links for which the local node is the only detour.
//!
//! A member names each node that it does not reach as a suspect, for as long as another member
//! confirms that node. So a suspect that the local node hears is a cut link.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::peer::Peer;
use super::{MemberInfo, Membership};

use quic_handoff_routing::{MemberState, Role, decode_address};

/// A suspect is a cut link once it has been named without a gap for this long, which the end of a pause does not take.
const MIN_CUT_TICKS: u64 = 3;
/// The link works again once its member has not named the suspect for this long after a heartbeat was due.
const CUT_EXPIRY_TICKS: u64 = 5;

/// The first and the latest tick at which one peer named each suspect that the local member heard.
#[derive(Default)]
pub(super) struct CutLinks(BTreeMap<SocketAddr, (u64, u64)>);

impl Membership {
    /// Records the `suspects` of a heartbeat from `sender`.
    pub(super) fn record_cut_links(&mut self, sender: SocketAddr, suspects: &[Vec<u8>]) {
        let addresses = suspects.iter().filter_map(|bytes| decode_address(bytes));
        let is_heard =
            |address: &SocketAddr| self.peers.get(address).is_some_and(Peer::is_confirmable);
        let heard: Vec<_> = addresses.filter(is_heard).collect();
        let (Some(peer), tick) = (self.peers.get_mut(&sender), self.tick_count) else {
            return;
        };
        let lifetime = peer.compute_cut_lifetime();
        let max_gap_ticks = 2 * u64::from(peer.interval_ticks());
        (peer.cut_links.0).retain(|_, (_, latest)| tick <= *latest + lifetime);
        for address in heard {
            let (first, latest) = peer.cut_links.0.entry(address).or_insert((tick, tick));
            // Each restart or pause of a node can end with one heartbeat that still names it.
            if *latest < *first + MIN_CUT_TICKS && tick > *latest + max_gap_ticks {
                *first = tick;
            }
            *latest = tick;
        }
    }

    /// A member, and a node to which it can pass client packets only through the local node.
    pub fn find_dependent_link(&self) -> Option<(&MemberInfo, &MemberInfo)> {
        let is_usable = |peer: &&Peer| {
            peer.has_joined() && peer.is_reachable() && peer.info.state != MemberState::Drained
        };
        let members = self.peers.values().filter(is_usable);
        let is_cut = |first: &Peer, second: &Peer| {
            self.has_named(first, second) || self.has_named(second, first)
        };
        for sender in members.clone() {
            let suspects = sender
                .cut_links
                .0
                .keys()
                .filter_map(|it| self.peers.get(it));
            for node in suspects.filter(is_usable) {
                let is_router = sender.info.role == Role::Router;
                let is_detour = |other: &Peer| {
                    let address = other.info.endpoint.site_address;
                    [sender, node]
                        .iter()
                        .all(|end| end.info.endpoint.site_address != address && !is_cut(end, other))
                        && other.info.state != MemberState::Draining
                        && !(is_router && other.info.role == Role::Router)
                };
                if self.has_named(sender, node)
                    && (is_router || sender.info.load > 0 || node.info.load > 0)
                    && !members.clone().any(is_detour)
                {
                    return Some((&sender.info, &node.info));
                }
            }
        }
        None
    }

    /// Whether the member at `sender` reports that it does not reach the node at `node`.
    pub fn is_link_cut(&self, sender: SocketAddr, node: SocketAddr) -> bool {
        (self.peers.get(&sender).zip(self.peers.get(&node)))
            .is_some_and(|(sender, node)| self.has_named(sender, node))
    }

    fn has_named(&self, peer: &Peer, suspect: &Peer) -> bool {
        (peer.cut_links.0.get(&suspect.info.endpoint.site_address)).is_some_and(
            |&(first, latest)| {
                latest >= first + MIN_CUT_TICKS
                    && self.tick_count <= latest + peer.compute_cut_lifetime()
            },
        )
    }
}

impl Peer {
    fn compute_cut_lifetime(&self) -> u64 {
        u64::from(self.interval_ticks()) + CUT_EXPIRY_TICKS
    }
}
