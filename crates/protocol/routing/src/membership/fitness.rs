//! Keeps traffic from a node that has started with another node's server ID, or with old keys.
//!
//! Such a node joins, but is *withheld*: it accepts nothing, and announces that it is cordoned.

use std::net::SocketAddr;

use quic_handoff_types::Instant;

use super::peer::Peer;
use super::{JoinStatus, MemberInfo, Membership, Role};
use crate::MemberState;

/// A node can become withheld only up to this tick, so a newcomer never takes an earlier node out of service.
const CHECK_TICKS: u64 = 20;
/// How long a node waits for a silent process with its server ID, which may only be paused.
const DUPLICATE_WAIT_TICKS: u64 = 50;

/// Why the local node takes no traffic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unfitness {
    IncompatibleKeys,
    PossibleDuplicate(SocketAddr),
}

impl Membership {
    /// Withholds the local node, or ends that.
    pub(super) fn check_fitness(&mut self) {
        if self.local.role == Role::Router
            || self.tick_count > CHECK_TICKS && self.unfitness.is_none()
        {
            return;
        }
        let duplicate = (self.find_silent_duplicate())
            .filter(|_| self.tick_count <= DUPLICATE_WAIT_TICKS)
            .map(Unfitness::PossibleDuplicate);
        let keys = (self.has_incompatible_keys()).then_some(Unfitness::IncompatibleKeys);
        let unfitness = keys.or(duplicate);
        if std::mem::replace(&mut self.unfitness, unfitness) == unfitness {
            return;
        }
        match unfitness {
            Some(Unfitness::IncompatibleKeys) => tracing::error!(
                "the connection ID keys of this node and of the site cannot decode each other's IDs, so it takes no traffic; copy the site's current keyring here, and reload"
            ),
            Some(Unfitness::PossibleDuplicate(site_address)) => tracing::warn!(
                %site_address,
                "a silent process has this node's server ID and may only be paused, so this node takes no traffic for 5 s; if that machine is off, run `quic-handoff declare-dead`"
            ),
            None => tracing::info!("this node takes traffic again"),
        }
        self.local.is_withheld = unfitness.is_some();
        self.announce_change();
    }

    /// The nodes that take traffic decide by majority. Until one has answered, the routers do.
    fn has_incompatible_keys(&self) -> bool {
        let sum_votes = |is_voter: &dyn Fn(&MemberInfo) -> bool| {
            let local = &self.local.keyring_fingerprints;
            let votes = (self.members().filter(|member| is_voter(member)))
                .filter_map(|member| local.is_compatible_with(&member.keyring_fingerprints));
            votes
                .map(|vote| if vote { 1 } else { -1 })
                .reduce(|sum, vote| sum + vote)
        };
        let is_awaited = |peer: &Peer| peer.info.role != Role::Router && !peer.is_resolved();
        sum_votes(&|it| {
            it.role != Role::Router && !it.is_withheld && it.state != MemberState::Drained
        })
        .or_else(|| {
            sum_votes(&|it| it.role == Role::Router).filter(|_| self.peers.values().any(is_awaited))
        })
        .is_some_and(|sum: i32| sum < 0)
    }

    /// Gives up the server ID if the sender of a heartbeat has had it for longer. A delay understates
    /// the sender's uptime, so two processes never both give up.
    pub(super) fn check_duplicate(&mut self, now: Instant, sender: &MemberInfo, version: u32) {
        if self.join_status == JoinStatus::Joined
            && self.local.role != Role::Router
            && (sender.role == self.local.role && version > 0)
            && sender.state != MemberState::Drained
            && sender.uptime > now - self.start_time
        {
            let site_address = sender.endpoint.site_address;
            self.join_status = JoinStatus::Duplicate { site_address };
            self.announce_own_death(now);
        }
    }
}
