//! Reads and writes heartbeats.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use prost::Message;
use quic_handoff_routing::{
    Channel, Destination, Incarnation, MemberState, OpenError, RecordKind, Role, decode_address,
    encode_address,
};
use quic_handoff_types::Instant;

use super::feed::{FEED_TIMEOUT_TICKS, Follower, MAX_NOTIFIED_PEERS, partition_likely_publishers};
use super::message::{Announcement, Heartbeat};
use super::peer::Peer;
use super::{JoinStatus, MemberInfo, Membership};

/// The most members that are tracked. Their list fits in one record.
const MAX_PEERS: usize = 1400;
/// In a large site, a monitored peer gets the whole announcement at one of this many ticks.
const FULL_HEARTBEAT_TICKS: u32 = 10;
/// The most suspects in one heartbeat.
const MAX_SUSPECTS: usize = 24;
/// The fewest ticks between two requests for a member list.
const MEMBER_REQUEST_INTERVAL_TICKS: u64 = 3;
/// Unless a list names a new process, the next request is one tick later for this many entries.
/// During a rollout digests differ all the time, only because a change is still in flight.
const KNOWN_MEMBERS_PER_TICK: usize = 25;
/// Under congestion they differ because of false alarms, and a long list would rarely arrive whole.
const CONGESTED_REQUEST_DELAY_FACTOR: usize = 10;

/// A heartbeat that the next flush sends.
#[derive(Default)]
pub(super) struct Request {
    pub requests_reply: bool,
    /// Also contact whichever process now listens at the address.
    pub includes_discovery: bool,
    /// The suspects to name. A reply names none, or two members that each have a suspect which the
    /// other hears would confirm them to each other at the speed of the network.
    pub suspects: SuspectSelection,
    requests_members: bool,
    includes_members: bool,
    confirmed: Vec<Announcement>,
    acknowledged_mtu: u32,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SuspectSelection {
    #[default]
    None,
    /// The monitored peers that became suspect in this tick.
    New,
    All,
}

impl Membership {
    /// Handles one datagram (one GRO segment) from the socket of [`Channel::Control`].
    pub fn handle_datagram(&mut self, now: Instant, datagram: &mut [u8]) -> Result<(), OpenError> {
        self.counters.received_datagrams += 1;
        self.counters.received_bytes += datagram.len() as u64;
        if matches!(self.join_status, JoinStatus::Duplicate { .. }) {
            return Ok(());
        }
        let (skipped_count, _) = self.receiver.count_gaps();
        let (mut records, is_discovery) = match self.receiver.open(now, datagram) {
            Ok(records) => (records, false),
            Err(OpenError::NotAuthentic) => (self.discovery_receiver.open(now, datagram)?, true),
            Err(error) => return Err(error),
        };
        let key_id = records.key_id;
        while let Some((header, payload)) = records.next_record() {
            if header.kind == RecordKind::Death && !is_discovery {
                (self.handle_death_record(now, payload)).ok_or(OpenError::Malformed)?;
            }
            // A node that cannot reach this member's tunnel sockets still has to test the paths from here.
            if let (RecordKind::ForwardProbe(_), Some(worker)) = (header.kind, header.relay_to)
                && !is_discovery
            {
                let (table, kind) = (&self.table, header.kind);
                (self.sender).push_to_worker(table, worker, Channel::Tunnel, kind, payload);
            }
            if header.kind != RecordKind::Membership {
                continue;
            }
            let mut heartbeat = Heartbeat::decode(&*payload).map_err(|_| OpenError::Malformed)?;
            let announcement = heartbeat.sender.take().ok_or(OpenError::Malformed)?;
            let mut state_version = announcement.state_version;
            let mut info = announcement.into_info().ok_or(OpenError::Malformed)?;
            if info.endpoint.site_address == self.local.endpoint.site_address
                || self.reject_dead_sender(now, &info)
            {
                continue;
            }
            if heartbeat.is_brief {
                let peer = self.peers.get(&info.endpoint.site_address);
                let Some(peer) = peer.filter(|it| it.info.endpoint == info.endpoint) else {
                    continue;
                };
                (info, state_version) = (peer.info.clone(), peer.state_version);
            }
            self.record_sender_key(&info, key_id);
            if is_discovery {
                self.answer_discovery(&info, heartbeat.requests_reply);
            } else if let Some(page) = heartbeat.feed_page {
                self.handle_feed_page(info.endpoint, page);
            } else if heartbeat.probed_mtu > 0 {
                let request = self.requests.entry(info.endpoint.site_address).or_default();
                request.acknowledged_mtu = request.acknowledged_mtu.max(heartbeat.probed_mtu);
            } else {
                self.record_arrival(&info, self.receiver.count_gaps().0 > skipped_count);
                if !heartbeat.is_brief {
                    self.record_service_packet(now, &info);
                }
                self.handle_heartbeat(now, info, state_version, heartbeat);
            }
        }
        self.advance_join();
        Ok(())
    }

    /// A discovery message may be a replay, so it changes no state. The sender of a
    /// [`PortCheck`](super::PortCheck) does not follow up on the answer.
    fn answer_discovery(&mut self, info: &MemberInfo, is_port_probe: bool) {
        let address = info.endpoint.site_address;
        if self
            .peers
            .get(&address)
            .is_some_and(|peer| peer.info.endpoint == info.endpoint)
        {
            self.requests.entry(address).or_default().requests_reply = true;
        } else {
            if !is_port_probe {
                self.count_unanswered_discovery(address);
            }
            let heartbeat = Heartbeat {
                requests_reply: true,
                ..self.build_heartbeat()
            };
            self.push_heartbeat(
                &info.endpoint.get_destination(0, Channel::Control),
                &heartbeat,
            );
        }
    }

    /// Adds a heartbeat to the estimates of the loss. With `follows_gap`, a datagram before it is missing.
    fn record_arrival(&mut self, sender: &MemberInfo, follows_gap: bool) {
        let peer = (self.peers.get_mut(&sender.endpoint.site_address)).filter(|it| it.is_heard());
        let is_disturbed = peer.is_some_and(|peer| {
            let is_disturbed = follows_gap || peer.is_late();
            // The few heartbeats of an unmonitored peer would keep an old loss for minutes.
            match peer.interval_ticks() {
                1 => peer.loss.record_link_sample(is_disturbed),
                _ => peer.loss = Default::default(),
            }
            is_disturbed
        });
        self.network.record_heartbeat(is_disturbed);
    }

    fn handle_heartbeat(
        &mut self,
        now: Instant,
        info: MemberInfo,
        state_version: u32,
        heartbeat: Heartbeat,
    ) {
        let follows_local_pause =
            self.was_tick_late || self.is_tick_late(now) || self.network.is_isolated();
        let address = info.endpoint.site_address;
        // A member list lacks the silent nodes.
        if heartbeat.requests_silent_nodes || heartbeat.requests_members {
            self.send_silent_nodes(now, vec![info.endpoint]);
        }
        self.check_duplicate(now, &info, state_version);
        self.unanswered_discoveries.remove(&address);
        let is_follower = self.local.is_follower();
        // A follower requests no second list, because its feed names every node.
        let is_introduced = info.uptime < now - self.start_time
            || !heartbeat.members.is_empty()
            || is_follower && self.has_member_list;
        let Some(peer) = self.admit_peer(&info, true) else {
            return;
        };
        let (summary, was_heard) = (peer.summarize(), peer.is_heard());
        peer.is_introduced |= is_introduced;
        peer.record_heartbeat(
            heartbeat.interval_ticks,
            heartbeat.hears_receiver,
            follows_local_pause,
        );
        peer.record_announcement(info, state_version);
        peer.reads_brief = heartbeat.reads_brief;
        peer.process_digest = heartbeat.process_digest;
        (peer.link_check).record_acknowledgment(heartbeat.acknowledged_mtu);
        peer.follower =
            (heartbeat.feed_cursor).map(|cursor| Follower::new(cursor, peer.follower.as_ref()));
        if peer.follower.is_some()
            || is_follower && peer.info.is_publisher() && peer.interval_ticks() == 1
        {
            peer.ticks_until_heartbeat = peer.ticks_until_heartbeat.min(1);
        }
        peer.acknowledged_version = peer.acknowledged_version.max(heartbeat.applied_version);
        let awaits_listing = peer.awaits_listing();
        self.is_table_stale |= peer.summarize() != summary;

        self.record_cut_links(address, &heartbeat.suspects);
        let confirmed = self.handle_suspects(&heartbeat.suspects);
        let may_request_members = self.tick_count >= self.next_member_request_tick
            && !(self.local.is_follower() && self.has_member_list);
        let requests_members = may_request_members
            && (heartbeat.member_digest != self.member_digest
                || !self.has_member_list
                || awaits_listing);
        if requests_members {
            let factor = if self.network.is_congested() {
                CONGESTED_REQUEST_DELAY_FACTOR
            } else {
                1
            };
            let known_count = self.peers.len() * usize::from(self.has_member_list);
            let delay_ticks = (known_count * factor / KNOWN_MEMBERS_PER_TICK) as u64;
            self.next_member_request_tick =
                self.tick_count + MEMBER_REQUEST_INTERVAL_TICKS + delay_ticks;
        }
        if heartbeat.requests_reply
            || heartbeat.requests_members
            || requests_members
            || !was_heard
            || !confirmed.is_empty()
        {
            let request = self.requests.entry(address).or_default();
            request.requests_reply |= !was_heard && !heartbeat.hears_receiver;
            request.requests_members |= requests_members;
            request.includes_members |= heartbeat.requests_members;
            request.confirmed = confirmed;
        }

        self.handle_member_list(now, heartbeat.members);
        for announcement in heartbeat.confirmed {
            self.handle_confirmation(address, announcement);
        }
    }

    fn handle_member_list(&mut self, now: Instant, members: Vec<Announcement>) {
        self.has_member_list |= !members.is_empty();
        let listings: Vec<_> = (members.iter().filter(|it| it.state_version > 0))
            .filter_map(|it| Some((it.clone().into_info()?, it.state_version)))
            .collect();
        let mut members: Vec<_> =
            (members.into_iter().filter_map(Announcement::into_info)).collect();
        let expects_feed = self.join_status == JoinStatus::Joining
            && self.local.role != Role::Router
            && members.len() > MAX_NOTIFIED_PEERS + 1;
        let contact_count = match expects_feed {
            true => partition_likely_publishers(&mut members),
            false => members.len(),
        };
        for (index, info) in members.into_iter().enumerate() {
            let address = info.endpoint.site_address;
            // A node with the local server ID must be heard before the join ends.
            if index >= contact_count && info.role != self.local.role {
                if !self.peers.contains_key(&address)
                    && let Some(peer) = self.admit_peer(&info, true)
                {
                    peer.delay_contact(FEED_TIMEOUT_TICKS);
                }
            } else if let Some(peer) = self.admit_peer(&info, false) {
                peer.resume_probing();
                if !peer.is_heard() && !self.network.is_congested() {
                    let next_tick = self.tick_count + MEMBER_REQUEST_INTERVAL_TICKS;
                    self.next_member_request_tick = self.next_member_request_tick.min(next_tick);
                }
            }
        }
        for (info, state_version) in listings {
            if let Some(peer) = self.peers.get_mut(&info.endpoint.site_address)
                && peer.info.endpoint == info.endpoint
            {
                let summary = peer.summarize();
                peer.listing = Some((now, info.uptime, state_version));
                peer.is_introduced = true;
                self.is_table_stale |= peer.summarize() != summary;
            }
        }
    }

    /// Probes the suspects, and returns those that are known to be alive.
    fn handle_suspects(&mut self, suspects: &[Vec<u8>]) -> Vec<Announcement> {
        let mut confirmed = Vec::new();
        for address in suspects.iter().filter_map(|bytes| decode_address(bytes)) {
            match self.peers.get_mut(&address) {
                // A router is useful only to the members that reach it themselves.
                Some(peer) if peer.is_confirmable() && peer.info.role != Role::Router => {
                    confirmed.push(Announcement::new(&peer.info, peer.state_version));
                }
                // The feed reports a failure, so hundreds of followers do not probe a slow node.
                Some(peer) if !peer.is_live_in_feed => peer.expect_reply(),
                _ => {}
            }
        }
        confirmed
    }

    fn handle_confirmation(&mut self, sender: SocketAddr, announcement: Announcement) {
        let state_version = announcement.state_version;
        if let Some(info) = announcement.into_info()
            && let Some(peer) = self.admit_peer(&info, false)
        {
            let (summary, address) = (peer.summarize(), info.endpoint.site_address);
            peer.record_announcement(info, state_version);
            peer.record_confirmation();
            self.is_table_stale |= peer.summarize() != summary;
            self.record_confirmer(address, sender);
        }
    }

    /// The peer for the process in `info`, which is added if it is new. Only one process can bind a
    /// site address, so a new incarnation there replaces the old one. Returns `None` if `info` is
    /// more likely the outdated one. A new peer is contacted, unless `info` is from itself or a feed.
    pub(super) fn admit_peer(
        &mut self,
        info: &MemberInfo,
        is_first_hand: bool,
    ) -> Option<&mut Peer> {
        let (address, incarnation) = (info.endpoint.site_address, info.endpoint.incarnation);
        if self.deaths().is_proven_dead(incarnation) {
            return None;
        }
        let previous_incarnation = match self.peers.get(&address) {
            Some(peer) if peer.info.endpoint.incarnation == incarnation => {
                return self.peers.get_mut(&address);
            }
            Some(peer)
                if peer.is_heard()
                    && (!is_first_hand || peer.previous_incarnation == Some(incarnation)) =>
            {
                return None;
            }
            Some(peer) => peer.is_heard().then_some(peer.info.endpoint.incarnation),
            None if address == self.local.endpoint.site_address
                || self.peers.len() >= MAX_PEERS =>
            {
                return None;
            }
            None => None,
        };
        let mut peer = Peer::new(info.clone());
        peer.previous_incarnation = previous_incarnation;
        self.is_table_stale |= self.peers.insert(address, peer).is_some();
        self.deaths.contested_addresses.insert(address);
        if !is_first_hand {
            self.requests.entry(address).or_default().requests_reply = true;
        }
        self.peers.get_mut(&address)
    }

    pub(super) fn collect_suspects(&mut self) {
        let suspects = self.peers.iter().filter(|(_, peer)| {
            peer.is_suspect() || (self.router_interval > 1 && peer.is_suspect_router())
        });
        self.suspects = suspects
            .map(|(&address, _)| address)
            .take(MAX_SUSPECTS)
            .collect();
    }

    pub(super) fn queue_requested_heartbeats(&mut self) {
        if self.requests.is_empty() {
            return;
        }
        let mut heartbeat = self.build_heartbeat();
        // The form of the local announcement that `heartbeat` does not have.
        let mut other_sender = Some(Announcement::from_contact(&self.local));
        let mut pages_by_cursor = BTreeMap::new();
        for (address, request) in std::mem::take(&mut self.requests) {
            if request.includes_discovery {
                self.push_discovery(address);
            }
            heartbeat.members = if request.includes_members {
                self.list_members()
            } else {
                Vec::new()
            };
            let schedule = self.peers.get(&address).map(|peer| {
                let (incarnation, ticks) =
                    (peer.info.endpoint.incarnation, self.select_interval(peer));
                (
                    ticks,
                    self.compute_heartbeat_delay(incarnation, ticks),
                    ticks == 1 && self.may_be_brief(peer),
                )
            });
            let Some((peer, (interval_ticks, delay_ticks, is_brief))) =
                self.peers.get_mut(&address).zip(schedule)
            else {
                continue;
            };
            let suspects: &[SocketAddr] = match request.suspects {
                SuspectSelection::None => &[],
                SuspectSelection::New => &self.new_suspects,
                SuspectSelection::All => &self.suspects,
            };
            heartbeat.suspects = suspects.iter().copied().map(encode_address).collect();
            if std::mem::replace(&mut heartbeat.is_brief, is_brief) != is_brief {
                std::mem::swap(&mut heartbeat.sender, &mut other_sender);
            }
            if let Some(sender) = heartbeat.sender.as_mut().filter(|_| !is_brief) {
                sender.set_legacy_flags(!peer.reads_brief);
            }
            heartbeat.interval_ticks = interval_ticks;
            if peer.is_heard() {
                peer.ticks_until_heartbeat = delay_ticks;
            }
            heartbeat.hears_receiver = peer.is_heard() && !self.network.is_isolation_confirmed();
            heartbeat.applied_version = peer.applied_version;
            heartbeat.requests_reply = request.requests_reply;
            heartbeat.requests_members = request.requests_members;
            heartbeat.confirmed = request.confirmed;
            heartbeat.acknowledged_mtu = request.acknowledged_mtu;
            let subscription = (self.subscription).filter(|it| it.publisher == peer.info.endpoint);
            heartbeat.feed_cursor = subscription.map(|it| it.cursor);
            let destination = peer.info.endpoint.get_destination(0, Channel::Control);
            let is_congested = self.network.get_link_state(&peer.loss).is_congested();
            let latest_number = self.change_log.latest_number();
            let answer = (peer.follower.as_mut()).and_then(|it| it.start_answer(latest_number));
            self.push_heartbeat(&destination, &heartbeat);
            if let Some((cursor, sent_number)) = answer {
                let pages = pages_by_cursor.entry(cursor);
                let pages = pages.or_insert_with(|| self.encode_pages(cursor));
                for (index, (end, page)) in pages.iter().enumerate() {
                    if !is_congested || index == 0 || *end > sent_number {
                        self.sender.push(&destination, RecordKind::Membership, page);
                    }
                }
            }
        }
    }

    /// Whether a heartbeat to the monitored `peer` can omit the announcement, which is most of its length.
    /// A peer that drains needs the current load.
    fn may_be_brief(&self, peer: &Peer) -> bool {
        self.is_large_site()
            && peer.reads_brief
            && peer.is_reachable()
            && peer.info.state == MemberState::Serving
            && peer.acknowledged_version == self.state_version.max(1)
            && self.local.forwarder_macs.is_none()
            && self.tick_count >= self.full_heartbeat_end
            && self.compute_heartbeat_delay(peer.info.endpoint.incarnation, FULL_HEARTBEAT_TICKS)
                > 1
    }

    /// The ticks until the next heartbeat to `peer`. Each pair has its own phase, so a broadcast
    /// does not synchronize later ticks.
    pub(super) fn compute_heartbeat_delay(&self, peer: Incarnation, interval_ticks: u32) -> u32 {
        let interval = u64::from(interval_ticks);
        let phase = (peer.0 ^ self.local.endpoint.incarnation.0) % interval;
        (interval - (self.tick_count + phase) % interval) as u32
    }

    fn list_members(&self) -> Vec<Announcement> {
        let heard = self.peers.values().filter(|peer| peer.is_heard());
        heard
            .map(|peer| match peer.awaits_listing() {
                true => (&peer.info, 0),
                false => (&peer.info, peer.state_version),
            })
            .chain([(&self.local, self.state_version)])
            .map(|(info, state_version)| Announcement::new_listed(info, state_version))
            .collect()
    }

    fn build_heartbeat(&self) -> Heartbeat {
        Heartbeat {
            sender: Some(Announcement::new(&self.local, self.state_version)),
            reads_brief: true,
            member_digest: self.member_digest,
            process_digest: Some(self.process_digest),
            ..Heartbeat::default()
        }
    }

    fn push_discovery(&mut self, address: SocketAddr) {
        let destination = Destination {
            address,
            incarnation: Incarnation::UNKNOWN,
            worker_index: 0,
            channel: Channel::Control,
        };
        self.push_heartbeat(&destination, &self.build_heartbeat());
    }

    pub(super) fn push_heartbeat(&mut self, destination: &Destination, heartbeat: &Heartbeat) {
        self.sender.push(
            destination,
            RecordKind::Membership,
            &heartbeat.encode_to_vec(),
        );
    }
}
