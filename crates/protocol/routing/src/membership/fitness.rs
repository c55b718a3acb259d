//! Keeps traffic from a node that has started with another node's server ID, or with old keys.
//!
//! Such a node joins, but is *withheld*: it accepts nothing, and announces that it is cordoned. One
//! with old keys then exits, because a socket that is bound gets packets whatever the node announces.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_types::Instant;

use super::{JoinStatus, MemberInfo, Membership, Role};
use crate::MemberState;

/// A node can become withheld only up to this tick, so a newcomer never takes an earlier node out of service.
const CHECK_TICKS: u64 = 20;
/// Of members that start together, none shows which keys are the site's. One counts if it has
/// connections, or has run for this much longer than the local node.
const MIN_SENIORITY: Duration = Duration::from_secs(10);
/// How long a node waits for a silent process with its server ID, which may only be paused.
const DUPLICATE_WAIT_TICKS: u64 = 50;

/// Why the local node takes no traffic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Unfitness {
    IncompatibleKeys,
    /// The same, once every node has answered. It is final.
    RejectedKeys,
    PossibleDuplicate(SocketAddr),
}

impl Membership {
    /// Whether the local node has started with connection ID keys that the site cannot use. It holds
    /// no connection, and must exit.
    pub fn has_rejected_keys(&self) -> bool {
        self.unfitness == Some(Unfitness::RejectedKeys)
    }

    /// Withholds the local node, or ends that.
    pub(super) fn check_fitness(&mut self, now: Instant) {
        if self.local.role == Role::Router
            || self.has_rejected_keys()
            || self.tick_count > CHECK_TICKS && self.unfitness.is_none()
        {
            return;
        }
        let duplicate = (self.find_silent_duplicate())
            .filter(|_| self.tick_count <= DUPLICATE_WAIT_TICKS)
            .map(Unfitness::PossibleDuplicate);
        let has_all_votes = self.join_status == JoinStatus::Joined && !self.awaits_node();
        let is_incompatible = !self.has_accepted_keys && self.has_incompatible_keys(now);
        self.has_accepted_keys |= has_all_votes && !is_incompatible;
        let keys = is_incompatible.then_some(match has_all_votes && self.local.load == 0 {
            true => Unfitness::RejectedKeys,
            false => Unfitness::IncompatibleKeys,
        });
        let unfitness = keys.or(duplicate);
        if std::mem::replace(&mut self.unfitness, unfitness) == unfitness {
            return;
        }
        match unfitness {
            Some(Unfitness::IncompatibleKeys) => tracing::error!(
                "the connection ID keys of this node and of the site cannot decode each other's IDs, so it takes no traffic"
            ),
            Some(Unfitness::RejectedKeys) => self.announce_own_death(now),
            Some(Unfitness::PossibleDuplicate(site_address)) => tracing::warn!(
                %site_address,
                "a silent process has this node's server ID and may only be paused, so this node takes no traffic for 5 s; if that machine is off, run `quic-handoff declare-dead`"
            ),
            None => tracing::info!("this node takes traffic again"),
        }
        self.local.is_withheld = unfitness.is_some();
        self.announce_change();
    }

    /// The established nodes that take traffic decide by majority. Until one has answered, the routers do.
    fn has_incompatible_keys(&self, now: Instant) -> bool {
        let (keys, uptime) = (&self.local.keyring_fingerprints, now - self.start_time);
        let sum_votes = |is_router: bool| {
            let peers = self
                .peers
                .values()
                .filter(|it| it.is_heard() || it.is_live());
            (peers
                .filter(|peer| peer.has_joined())
                .map(|peer| &peer.info))
            .filter(|it| (it.role == Role::Router) == is_router)
            .filter(|it| !it.is_withheld && it.state != MemberState::Drained)
            .filter(|it| it.uptime > uptime + MIN_SENIORITY || it.uptime > uptime && it.load > 0)
            .filter_map(|it| keys.is_compatible_with(&it.keyring_fingerprints))
            .map(|is_compatible| if is_compatible { 1 } else { -1 })
            .reduce(|sum, vote| sum + vote)
        };
        sum_votes(false)
            .or_else(|| sum_votes(true).filter(|_| self.awaits_node()))
            .is_some_and(|sum: i32| sum < 0)
    }

    fn awaits_node(&self) -> bool {
        (self.peers.values()).any(|peer| peer.info.role != Role::Router && !peer.is_resolved())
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
