//! Carries the changes of a large site in the heartbeats of a few publishers.
//!
//! The publishers are the routers, or a few nodes if there is none. They hear every change first
//! hand. Each other node follows one of them, whose heartbeats then list the nodes that have changed
//! since the follower's cursor. Two followers need not notify each other, so a restart costs the
//! same number of datagrams in a site of any size.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use prost::Message;
use quic_handoff_routing::{Endpoint, MemberState, Role, mix_bits};

use super::message::{Announcement, FeedEntry, FeedPage, Heartbeat};
use super::peer::{Peer, PeerSummary};
use super::{MemberInfo, Membership};

/// With up to this many peers, a node tells each of a change, which is a tick faster.
pub(super) const MAX_NOTIFIED_PEERS: usize = 64;
/// How many nodes publish in a site without a router. Like a router, each monitors every node.
const PUBLISHING_NODE_COUNT: usize = 3;
/// How long a joining node waits for a feed, before it contacts every node itself.
pub(super) const FEED_TIMEOUT_TICKS: u32 = 3;
/// With its last entry and its headers, a page of this length still fits in the smallest datagram.
const PAGE_LENGTH: usize = 900;
/// How many heartbeats answer one cursor. Two cover a lost datagram, and spare a paused follower.
const MAX_ANSWER_COUNT: u8 = 2;

/// A publisher's record of the latest change of each node. Changes are numbered from 1.
#[derive(Default)]
pub(super) struct ChangeLog {
    latest_number: u64,
    addresses: BTreeMap<u64, SocketAddr>,
    entries: BTreeMap<SocketAddr, (u64, PeerSummary)>,
}

/// The member that a node follows, and the number up to which it has that member's changes.
#[derive(Clone, Copy)]
pub(super) struct Subscription {
    pub publisher: Endpoint,
    pub cursor: u64,
}

/// What a publisher knows about a node that follows it.
pub(super) struct Follower {
    cursor: u64,
    answer_count: u8,
    sent_number: u64,
}

impl Follower {
    /// `previous` is the same follower before the heartbeat that has named `cursor`.
    pub(super) fn new(cursor: u64, previous: Option<&Self>) -> Self {
        Self {
            cursor,
            answer_count: 0,
            sent_number: previous.map_or(cursor, |it| it.sent_number),
        }
    }

    /// The cursor that the next heartbeat answers, unless it is out of date, and the number up to
    /// which the changes were sent before. A congested link gets only the first page of those again.
    pub(super) fn start_answer(&mut self, latest_number: u64) -> Option<(u64, u64)> {
        self.answer_count = self.answer_count.saturating_add(1);
        (self.answer_count <= MAX_ANSWER_COUNT).then(|| {
            (
                self.cursor,
                std::mem::replace(&mut self.sent_number, latest_number),
            )
        })
    }
}

impl ChangeLog {
    pub(super) fn latest_number(&self) -> u64 {
        self.latest_number
    }
}

impl MemberInfo {
    pub(super) fn is_follower(&self) -> bool {
        self.uses_feed && self.role != Role::Router
    }

    /// Whether it answers a cursor.
    pub(super) fn is_publisher(&self) -> bool {
        match self.role {
            Role::Router => self.uses_feed,
            Role::Node(_) => !self.uses_feed && !self.is_contact_only(),
        }
    }

    /// The serving nodes with the lowest ranks publish.
    fn compute_rank(&self) -> u64 {
        mix_bits(self.endpoint.incarnation.0)
    }
}

/// Moves those of a joining node's `members` that may be publishers to the front, and returns
/// their number. A member list does not say which nodes are serving.
pub(super) fn partition_likely_publishers(members: &mut [MemberInfo]) -> usize {
    members.sort_by_key(|info| (info.role != Role::Router, info.compute_rank()));
    match members.partition_point(|info| info.role == Role::Router) {
        0 => 3 * PUBLISHING_NODE_COUNT,
        router_count => router_count,
    }
}

impl Membership {
    /// Tells the followers of a feed about the current state too, once the other nodes have
    /// acknowledged it or are late. Only a node that is told acknowledges.
    pub fn widen_announcement(&mut self) {
        let is_late = self.tick_count > self.announcement_tick + 1;
        if self.local.is_follower()
            && !self.notifies_followers
            && (is_late
                || self.is_state_acknowledged(|peer| {
                    peer.info.role != Role::Router && !peer.shares_feed(&self.local)
                }))
        {
            self.notifies_followers = true;
            self.notify_peers();
        }
    }

    /// Whether this follower knows routers, and hears none. Until they return or are forgotten, it tells
    /// every node of a change of its state.
    pub(super) fn has_lost_routers(&self) -> bool {
        let mut routers = self
            .peers
            .values()
            .filter(|it| it.info.role == Role::Router);
        self.local.is_follower() && routers.clone().next().is_some() && !routers.any(Peer::is_heard)
    }

    /// Numbers the changes since the previous call. Followers do not call it.
    pub(super) fn record_changes(&mut self) {
        let log = &mut self.change_log;
        let is_listed = |peer: &Peer| peer.info.role != Role::Router && peer.has_joined();
        let mut listed_count = 0;
        for (&address, peer) in self.peers.iter().filter(|(_, peer)| is_listed(peer)) {
            listed_count += 1;
            let summary = peer.summarize();
            if log.entries.get(&address).is_none_or(|it| it.1 != summary) {
                log.latest_number += 1;
                log.addresses.insert(log.latest_number, address);
                let previous = log.entries.insert(address, (log.latest_number, summary));
                previous.and_then(|(number, _)| log.addresses.remove(&number));
            }
        }
        if log.entries.len() > listed_count {
            (log.entries).retain(|address, _| self.peers.get(address).is_some_and(is_listed));
            (log.addresses).retain(|_, address| log.entries.contains_key(address));
        }
    }

    /// The records that list the changes after `cursor`, each with its last number. Each is useful
    /// without the others.
    pub(super) fn encode_pages(&self, cursor: u64) -> Vec<(u64, Vec<u8>)> {
        let latest_number = self.change_log.latest_number;
        let mut changes = (self.change_log.addresses).range(cursor.saturating_add(1)..);
        let (mut records, mut start) = (Vec::new(), cursor);
        while start < latest_number {
            let (mut entries, mut length, mut end) = (Vec::new(), 0, latest_number);
            for (&number, address) in &mut changes {
                let Some(peer) = self.peers.get(address).filter(|peer| peer.has_joined()) else {
                    continue;
                };
                let entry = FeedEntry {
                    node: Some(Announcement::new(&peer.info, peer.state_version)),
                    is_live: peer.is_live(),
                };
                length += entry.encoded_len();
                entries.push(entry);
                if length >= PAGE_LENGTH {
                    end = number;
                    break;
                }
            }
            let heartbeat = Heartbeat {
                sender: Some(Announcement::from_contact(&self.local)),
                feed_page: Some(FeedPage {
                    start,
                    end,
                    entries,
                }),
                ..Heartbeat::default()
            };
            records.push((end, heartbeat.encode_to_vec()));
            start = end;
        }
        records
    }

    /// Follows a publisher if the site is large, and another one if that stops.
    pub(super) fn update_subscription(&mut self) {
        if self.local.role == Role::Router
            || self.subscription.is_none() && self.peers.len() <= MAX_NOTIFIED_PEERS
        {
            return;
        }
        let publisher = self.select_publisher();
        if publisher == self.subscription.map(|it| it.publisher) {
            return;
        }
        if self.subscription.is_some() {
            (self.peers.values_mut()).for_each(|peer| peer.is_live_in_feed = false);
            self.is_table_stale = true;
        }
        self.subscription = publisher.map(|publisher| {
            let request = self.requests.entry(publisher.site_address).or_default();
            request.requests_reply = true;
            Subscription {
                publisher,
                cursor: 0,
            }
        });
        if std::mem::replace(&mut self.local.uses_feed, publisher.is_some()) != publisher.is_some()
        {
            self.announce_change();
        }
    }

    /// Returns `None` if the local node has to hear every change first hand.
    fn select_publisher(&self) -> Option<Endpoint> {
        let current = (self.subscription)
            .and_then(|it| self.peers.get(&it.publisher.site_address))
            .filter(|peer| self.is_following(peer) && peer.is_heard())
            .map(|peer| &peer.info)
            .filter(|info| info.is_publisher() && info.state == MemberState::Serving);
        if let Some(router) = current.filter(|info| info.role == Role::Router) {
            return Some(router.endpoint);
        }
        let serving = self
            .peers
            .values()
            .filter(|peer| peer.has_joined() && peer.is_preferred());
        let serving = serving.map(|peer| &peer.info);
        let local = self.local.endpoint.incarnation.0;
        let compute_score = |info: &&MemberInfo| mix_bits(info.endpoint.incarnation.0 ^ local);
        let routers = (serving.clone()).filter(|it| it.role == Role::Router && it.is_publisher());
        if let Some(router) = routers.max_by_key(compute_score) {
            return Some(router.endpoint);
        }
        // A node follows only one of a lower rank, so some node always publishes.
        let local_rank = self.local.compute_rank();
        let mut nodes: Vec<_> = serving
            .filter(|it| it.role != Role::Router && it.compute_rank() < local_rank)
            .collect();
        if nodes.len() < PUBLISHING_NODE_COUNT {
            return None;
        }
        nodes.retain(|info| info.is_publisher());
        nodes.sort_by_key(|info| info.compute_rank());
        let best = nodes
            .into_iter()
            .take(PUBLISHING_NODE_COUNT)
            .max_by_key(compute_score);
        current.or(best).map(|info| info.endpoint)
    }

    pub(super) fn has_follower(&self) -> bool {
        let mut peers = self.peers.values();
        !self.local.is_follower() && peers.any(|it| it.follower.is_some() && it.is_heard())
    }

    pub(super) fn is_following(&self, peer: &Peer) -> bool {
        (self.subscription).is_some_and(|it| it.publisher == peer.info.endpoint)
    }

    pub(super) fn handle_feed_page(&mut self, publisher: Endpoint, page: FeedPage) {
        let subscription = self.subscription.as_mut();
        let Some(Subscription { cursor, .. }) =
            subscription.filter(|it| it.publisher == publisher && it.cursor < page.end)
        else {
            return;
        };
        if page.start <= *cursor {
            *cursor = page.end;
        }
        for FeedEntry { node, is_live } in page.entries {
            let state_version = node.as_ref().map_or(0, |node| node.state_version);
            match node.and_then(Announcement::into_info) {
                Some(info) if is_live => self.handle_live_node(info, state_version),
                Some(info) => self.handle_silent_node(info, state_version),
                None => {}
            }
        }
    }

    fn handle_live_node(&mut self, info: MemberInfo, state_version: u32) {
        let (address, incarnation) = (info.endpoint.site_address, info.endpoint.incarnation);
        let interval_ticks = self.unmonitored_interval();
        let delay_ticks = self.compute_heartbeat_delay(incarnation, interval_ticks);
        // Only the feed's order shows that the process which this one replaces is the earlier one.
        let may_replace_successor = (self.peers.get(&address)).is_some_and(|known| {
            known.info.endpoint.incarnation != incarnation && !known.is_live_in_feed
        });
        let Some(peer) = self.admit_peer(&info, true) else {
            return;
        };
        peer.previous_incarnation.take_if(|_| may_replace_successor);
        let summary = peer.summarize();
        peer.record_announcement(info, state_version);
        let is_new = !std::mem::replace(&mut peer.is_live_in_feed, true) && !peer.is_reachable();
        let needs_contact = is_new && !peer.info.is_follower();
        if is_new && !needs_contact {
            peer.assume_reachable(interval_ticks);
            peer.ticks_until_heartbeat = delay_ticks;
        }
        self.is_table_stale |= peer.summarize() != summary;
        if needs_contact {
            self.requests.entry(address).or_default().requests_reply = true;
        }
    }

    fn handle_silent_node(&mut self, info: MemberInfo, state_version: u32) {
        let peer = self.peers.get_mut(&info.endpoint.site_address);
        if let Some(peer) = peer.filter(|peer| peer.info.endpoint == info.endpoint) {
            let summary = peer.summarize();
            peer.record_announcement(info, state_version);
            if std::mem::take(&mut peer.is_live_in_feed) {
                peer.record_reported_silence();
            }
            self.is_table_stale |= peer.summarize() != summary;
        }
    }
}
