//! Keeps traffic from a node that has started with another node's server ID, or with old keys.
//!
//! Such a node joins, but is *disabled*: it accepts nothing, and announces that it is cordoned. One
//! with old keys then exits, because a socket that is bound gets packets whatever the node announces.

use std::net::SocketAddr;
use std::time::Duration;

use quic_handoff_routing::{MemberState, Role};
use quic_handoff_types::Instant;

use super::{JoinStatus, MemberInfo, Membership};

/// A node looks for a silent duplicate only for this many ticks after its first member list.
const CHECK_TICKS: u64 = 20;
/// Of members that start together, none alone shows which keys are the site's. One is *senior* if it is
/// older and has connections, or has run for this much longer.
const MIN_SENIORITY: Duration = Duration::from_secs(10);
/// How long a node waits for a silent process with its server ID in every case.
const DUPLICATE_WAIT_TICKS: u64 = 50;

/// Why the local node takes no traffic.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum JoinError {
    IncompatibleKeys,
    /// The same, once every node has answered. It is final.
    RejectedKeys,
    /// The evidence is not authenticated, so the node does not exit.
    ForeignSiteKeys,
    PossibleDuplicate(SocketAddr),
}

/// What the other members say about the local connection ID keys.
#[derive(Clone, Copy, PartialEq, Eq)]
enum KeyCheckResult {
    Compatible,
    Incompatible,
    /// Half of the members have other keys, and that half serves until a majority exists.
    LostTie,
}

impl Membership {
    /// Whether the local node has started with connection ID keys that the site cannot use. It holds
    /// no connection, and must exit.
    pub fn has_rejected_keys(&self) -> bool {
        self.join_error == Some(JoinError::RejectedKeys)
    }

    /// Whether the local node takes no connections because a silent process has its server ID.
    pub fn is_possible_duplicate(&self) -> bool {
        matches!(self.join_error, Some(JoinError::PossibleDuplicate(_)))
    }

    /// Whether the local node has started, but takes no connections until a silent process with its
    /// server ID is proven dead, and has a serving node to which it passes the packets that it gets.
    pub fn awaits_death_of_duplicate(&self) -> bool {
        self.is_possible_duplicate()
            && self.tick_count > DUPLICATE_WAIT_TICKS
            && self.join_status == JoinStatus::Joined
            && self.local.state == MemberState::Serving
            && self.has_node_in_state(MemberState::Serving)
    }

    fn has_node_in_state(&self, state: MemberState) -> bool {
        (self.members()).any(|it| it.role != Role::Router && it.state == state)
    }

    /// Disables or enables the traffic of the local node.
    pub(super) fn validate_join(&mut self, now: Instant) {
        if self.local.role == Role::Router || self.has_rejected_keys() {
            return;
        }
        if !self.has_member_list {
            self.last_isolated_tick = self.tick_count;
        }
        let is_checking =
            self.tick_count <= self.last_isolated_tick + CHECK_TICKS || self.join_error.is_some();
        let duplicate = (is_checking
            .then(|| self.find_silent_duplicate(now))
            .flatten())
        .filter(|_| self.tick_count <= DUPLICATE_WAIT_TICKS || self.can_wait_for_proof())
        .map(JoinError::PossibleDuplicate);
        let keys = self.check_keys(now);
        // One new member with foreign keys must not take an established node out of service.
        let has_foreign_keys = match self.tick_count <= CHECK_TICKS || self.join_error.is_some() {
            true => self.count_excess_foreign_seeds() > 0,
            false => {
                is_checking
                    && (self.local.load == 0 || self.rejections.was_traffic_disabled)
                    && self.count_excess_foreign_seeds() > 1
            }
        };
        self.rejections.was_traffic_disabled |= has_foreign_keys;
        let join_error =
            (keys.or(has_foreign_keys.then_some(JoinError::ForeignSiteKeys))).or(duplicate);
        if std::mem::replace(&mut self.join_error, join_error) == join_error {
            return;
        }
        match join_error {
            Some(JoinError::IncompatibleKeys) => tracing::error!(
                "the connection ID keys of this node and of the site cannot decode each other's IDs, so it takes no traffic"
            ),
            Some(JoinError::ForeignSiteKeys) => self.log_foreign_seeds(),
            Some(JoinError::RejectedKeys) => self.announce_own_death(now),
            Some(JoinError::PossibleDuplicate(site_address)) => tracing::warn!(
                %site_address,
                "a silent process has this node's server ID and may only be paused, so this node takes no connections; if that machine is off, run `quic-handoff declare-dead`"
            ),
            None => tracing::info!("this node takes traffic again"),
        }
        self.local.is_traffic_disabled = join_error.is_some();
        self.announce_change();
    }

    /// Whether no connection needs the local node. Those of a draining node do if no other node serves.
    /// Neither process of an upgrade in place waits, because that would never end.
    fn can_wait_for_proof(&self) -> bool {
        let is_upgrading = self
            .local
            .role
            .server_id()
            .is_some_and(|id| id.is_interim() || self.table.get_upgrade_peer(id).is_some());
        !is_upgrading
            && (self.has_node_in_state(MemberState::Serving)
                || !self.has_node_in_state(MemberState::Draining))
    }

    /// Without a result, as during an outage, the check stays open.
    fn check_keys(&mut self, now: Instant) -> Option<JoinError> {
        if self.has_accepted_keys {
            return None;
        }
        let has_all_votes =
            self.join_status == JoinStatus::Joined && self.has_member_list && !self.awaits_node();
        match self.compare_keys(now)? {
            KeyCheckResult::Compatible => {
                self.has_accepted_keys = has_all_votes;
                None
            }
            KeyCheckResult::Incompatible if has_all_votes && self.local.load == 0 => {
                Some(JoinError::RejectedKeys)
            }
            KeyCheckResult::Incompatible | KeyCheckResult::LostTie => {
                Some(JoinError::IncompatibleKeys)
            }
        }
    }

    /// Whether the local connection ID keys are compatible with the site's, if that is known. The senior
    /// nodes that take traffic decide by majority, and until one has answered, the senior routers do.
    /// Without those, all members do.
    fn compare_keys(&self, now: Instant) -> Option<KeyCheckResult> {
        let local = (now - self.start_time, self.local.load);
        let peers = self.peers.values();
        let votes: Vec<_> = (peers.filter(|it| it.has_joined() && (it.is_heard() || it.is_live())))
            .map(|peer| &peer.info)
            .filter(|it| it.state != MemberState::Drained)
            .filter_map(|it| {
                let keys = &self.local.keyring_fingerprints;
                Some((it, keys.is_compatible_with(&it.keyring_fingerprints)?))
            })
            .collect();
        let sum_votes = |is_voter: &dyn Fn(&MemberInfo) -> bool| {
            (votes.iter().filter(|vote| is_voter(vote.0)))
                .map(|vote| if vote.1 { 1 } else { -1 })
                .reduce(|sum: i32, vote| sum + vote)
        };
        let sum_senior_votes = |is_router: bool| {
            sum_votes(&|it| {
                (it.role == Role::Router) == is_router
                    && !it.is_traffic_disabled
                    && is_senior((it.uptime, it.load), local)
            })
        };
        if let Some(sum) = sum_senior_votes(false)
            .or_else(|| sum_senior_votes(true).filter(|_| self.awaits_node()))
        {
            return Some(match sum >= 0 {
                true => KeyCheckResult::Compatible,
                false => KeyCheckResult::Incompatible,
            });
        }
        let nodes = || votes.iter().filter(|vote| vote.0.role != Role::Router);
        nodes().find(|vote| !vote.0.is_traffic_disabled)?;
        if votes.iter().all(|vote| vote.1) {
            return Some(KeyCheckResult::Compatible);
        }
        // The local node counts too, and no junior takes it out of service.
        let is_voter = |it: &MemberInfo| !is_senior(local, (it.uptime, it.load));
        let voting_nodes = || nodes().filter(|vote| is_voter(vote.0));
        voting_nodes().find(|vote| !vote.1)?;
        match 1 + sum_votes(&is_voter)? {
            ..0 => Some(KeyCheckResult::Incompatible),
            // Both halves must choose the same one, and their clocks differ.
            0 => (voting_nodes().map(|vote| (vote.0.endpoint.site_address, vote.1)))
                .min()
                .filter(|&(address, is_compatible)| {
                    !is_compatible && address < self.local.endpoint.site_address
                })
                .map(|_| KeyCheckResult::LostTie),
            1.. => None,
        }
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

/// Whether the member with the `first` uptime and connection count is senior to the `second`.
fn is_senior(first: (Duration, u32), second: (Duration, u32)) -> bool {
    first.0 > second.0 + MIN_SENIORITY || first.0 > second.0 && first.1 > 0
}
