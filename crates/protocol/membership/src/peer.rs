//! The failure detector's state for one other member.
//!
//! Silence is counted in local ticks, not in elapsed time. A member that was itself paused or
//! starved of CPU has run no ticks, so it does not declare the others dead. On a congested link, an overdue
//! tick takes several real ones.

use std::time::Duration;

use quic_handoff_routing::{Incarnation, MemberState, Role};
use quic_handoff_types::Instant;
use quic_handoff_types::mutation::Mutation;

use super::MemberInfo;
use super::confirmer::Confirmer;
use super::congestion::{LinkState, LossEstimate};
use super::feed::Follower;
use super::link_check::LinkCheck;
use super::relays::CutLinks;

/// Overdue ticks after which every tick sends a heartbeat that requests a reply.
const PROBE_TICKS: i32 = 1;
/// Overdue ticks after which nodes prefer other routers. A false alarm costs nothing here.
const ROUTER_FAILOVER_TICKS: i32 = 2;
/// Overdue ticks after which the other members are told.
const SUSPECT_TICKS: i32 = 3;
/// Overdue ticks after which the peer is unreachable.
const FAILURE_TICKS: i32 = 6;
/// Overdue ticks after which probes become infrequent.
const PROBE_LIMIT_TICKS: i32 = 20;
/// Ticks after a missed heartbeat up to which a silent peer may only be paused.
const PAUSE_LIMIT_TICKS: u32 = 50;
/// Overdue ticks after which the peer is forgotten: one hour.
const EXPIRY_TICKS: i32 = 36_000;
/// How long another member's confirmation keeps an unreachable node in the table.
const CONFIRMATION_TICKS: u32 = 5;
/// How long a router that was paused keeps a node that has stopped hearing it. The first of these
/// ticks can run at once.
const RESUME_GRACE_TICKS: u32 = 2;

pub(super) struct Peer {
    pub info: MemberInfo,
    /// Orders the peer's announcements. 0 while it is joining or only introduced.
    pub state_version: u32,
    /// The process that this one replaced, whose delayed heartbeats are ignored.
    pub previous_incarnation: Option<Incarnation>,
    /// The peer's state version in the local applied table.
    pub applied_version: u32,
    /// The peer's state version in the process table.
    pub recorded_version: u32,
    /// When a member list named the peer as a node that may hold a connection, and its uptime and
    /// state version then.
    pub listing: Option<(Instant, Duration, u32)>,
    /// Whether the peer started after the local member, or a member list has come from the peer or from
    /// a member that has it in its process table.
    pub is_introduced: bool,
    /// The digest of the peer's own process table, from its latest heartbeat.
    pub process_digest: Option<u64>,
    /// The local state version in the peer's applied table.
    pub acknowledged_version: u32,
    /// Whether heartbeats to the peer are sent at every tick.
    pub is_monitored: bool,
    pub ticks_until_heartbeat: u32,
    pub link_check: LinkCheck,
    pub cut_links: CutLinks,
    pub confirmer: Option<Confirmer>,
    /// The same choice among the nodes alone.
    pub node_confirmer: Option<Confirmer>,
    /// The ticks since the peer was first told of the deaths from before its start.
    pub death_notice_ticks: Option<u8>,
    /// Set if the peer follows the local member's feed.
    pub follower: Option<Follower>,
    /// Whether the feed that the local node follows lists the peer as live.
    pub is_live_in_feed: bool,
    /// Whether its release reads brief heartbeats.
    pub reads_brief: bool,
    pub loss: LossEstimate,
    /// The part of the next overdue tick that has passed.
    step_progress: f32,
    /// Whether another member or a drain has asked about the peer since its latest heartbeat.
    is_reply_expected: bool,
    /// Whether the other members were told of its current silence.
    is_reported: bool,
    /// The peer's heartbeat interval.
    interval_ticks: u32,
    /// Ticks since the peer's next heartbeat was due. Negative before that.
    overdue_ticks: i32,
    /// Ticks since the peer's latest heartbeat, if there was one.
    silent_ticks: Option<u32>,
    hears_local: bool,
    confirmation_ticks_left: u32,
    grace_ticks_left: u32,
}

/// The part of a peer's state that the member table and the process table depend on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct PeerSummary {
    incarnation: Incarnation,
    state_version: u32,
    capacity: u32,
    weight_shift: u8,
    /// A process never changes its zone, but an entry of a member list lacks it.
    has_zone: bool,
    id_keys_fingerprint: u32,
    is_reachable: bool,
    is_routable: bool,
    is_live: bool,
    is_preferred_router: bool,
    follows_local: bool,
    awaits_listing: bool,
}

impl Peer {
    /// A peer that has not been heard yet, and that the next tick probes.
    pub(super) fn new(info: MemberInfo) -> Self {
        Self {
            info,
            state_version: 0,
            previous_incarnation: None,
            applied_version: 0,
            recorded_version: 0,
            listing: None,
            is_introduced: false,
            process_digest: None,
            acknowledged_version: 0,
            is_monitored: false,
            ticks_until_heartbeat: 0,
            link_check: LinkCheck::default(),
            cut_links: CutLinks::default(),
            confirmer: None,
            node_confirmer: None,
            death_notice_ticks: None,
            follower: None,
            is_live_in_feed: false,
            reads_brief: false,
            loss: LossEstimate::default(),
            step_progress: 0.0,
            is_reply_expected: false,
            is_reported: false,
            interval_ticks: 1,
            overdue_ticks: 0,
            silent_ticks: None,
            hears_local: false,
            confirmation_ticks_left: 0,
            grace_ticks_left: 0,
        }
    }

    /// With `follows_local_pause`, a false `hears_local` is probably the effect of that pause or isolation.
    pub(super) fn record_heartbeat(
        &mut self,
        interval_ticks: u32,
        hears_local: bool,
        follows_local_pause: bool,
    ) {
        // A link that has failed in one direction gives no earlier warning, so the other members
        // have not been asked yet.
        let has_stopped_hearing = self.is_reachable() && !hears_local;
        if has_stopped_hearing {
            self.record_confirmation();
            if follows_local_pause {
                self.grace_ticks_left = RESUME_GRACE_TICKS;
            }
        }
        self.interval_ticks = interval_ticks.clamp(1, EXPIRY_TICKS as u32);
        self.overdue_ticks = -(self.interval_ticks as i32);
        self.silent_ticks = Some(0);
        self.hears_local = hears_local;
        self.link_check.has_heartbeat = true;
        (self.is_reply_expected, self.is_reported) = (false, false);
        if has_stopped_hearing {
            self.expect_heartbeat();
        }
    }

    /// Whether a heartbeat that arrives now has missed more than one tick, but no failure was declared.
    pub(super) fn is_late(&self) -> bool {
        self.is_heard()
            && (self.overdue_ticks > SUSPECT_TICKS
                || self.interval_ticks == 1 && self.silent_ticks > Some(2))
    }

    /// Takes the link to work until the peer's first heartbeat is overdue, as if it had just been
    /// tested. The peer's interval may be longer than the local `interval_ticks`.
    pub(super) fn assume_reachable(&mut self, interval_ticks: u32) {
        self.interval_ticks = interval_ticks;
        self.overdue_ticks = -(interval_ticks as i32) - FAILURE_TICKS;
        self.silent_ticks = Some(interval_ticks);
        self.hears_local = true;
    }

    /// Postpones the first contact with a new peer.
    pub(super) fn delay_contact(&mut self, tick_count: u32) {
        self.overdue_ticks = PROBE_TICKS - tick_count as i32;
        self.ticks_until_heartbeat = tick_count;
    }

    /// Notes that a publisher has stopped hearing the peer. A drained one is expected to stop, so it is
    /// not probed.
    pub(super) fn record_reported_silence(&mut self) {
        if self.interval_ticks > 1 {
            self.is_reply_expected = true;
            self.overdue_ticks = self.overdue_ticks.max(match self.info.state {
                MemberState::Drained => PROBE_LIMIT_TICKS,
                _ => SUSPECT_TICKS,
            });
        }
    }

    /// Whether the peer and the member `local` learn of each other's changes only from feeds.
    pub(super) fn shares_feed(&self, local: &MemberInfo) -> bool {
        local.is_follower() && self.info.is_follower() && !self.is_monitored
    }

    /// Ignores an announcement that was reordered behind a later one.
    pub(super) fn record_announcement(&mut self, info: MemberInfo, state_version: u32) {
        if state_version >= self.state_version {
            self.info = info;
            self.state_version = state_version;
        }
    }

    pub(super) fn record_confirmation(&mut self) {
        self.confirmation_ticks_left = CONFIRMATION_TICKS;
    }

    /// Returns whether the timeouts have advanced too. Without `has_turn`, the peer is not probed in
    /// this tick, so they do not.
    pub(super) fn advance_tick(&mut self, link: LinkState, has_turn: bool) -> bool {
        self.silent_ticks = self.silent_ticks.map(|ticks| ticks + 1);
        self.ticks_until_heartbeat = self.ticks_until_heartbeat.saturating_sub(1);
        let is_probed = self.interval_ticks > 1;
        // The probes of an unmonitored peer start on time. Only their answers are evidence.
        let is_early = self.overdue_ticks < if is_probed { PROBE_TICKS } else { 0 };
        let is_confirmed = self.confirmation_ticks_left > 0;
        if has_turn && (!is_early || is_confirmed) {
            self.step_progress += link.compute_step_fraction(is_probed);
        }
        let has_stepped = self.step_progress >= 1.0;
        self.step_progress = self.step_progress.fract() * f32::from(!is_early || is_confirmed);
        self.overdue_ticks += i32::from(has_stepped || is_early);
        if has_stepped {
            self.confirmation_ticks_left = self.confirmation_ticks_left.saturating_sub(1);
            self.grace_ticks_left = self.grace_ticks_left.saturating_sub(1);
        }
        has_stepped
    }

    /// Expects a heartbeat now, from a peer that otherwise sends them infrequently.
    pub(super) fn expect_reply(&mut self) {
        if self.interval_ticks > 1 {
            self.is_reply_expected = true;
            self.overdue_ticks = self.overdue_ticks.max(PROBE_TICKS);
        }
    }

    /// Makes the next tick probe a peer that otherwise sends heartbeats infrequently.
    pub(super) fn expect_heartbeat(&mut self) {
        if self.interval_ticks > 1 {
            self.is_reply_expected = true;
            self.overdue_ticks = self.overdue_ticks.max(PROBE_TICKS - 1);
        }
    }

    /// Probes a long-silent peer again, because another member reaches it.
    pub(super) fn resume_probing(&mut self) {
        self.overdue_ticks = self.overdue_ticks.min(FAILURE_TICKS);
    }

    /// Whether the peer's heartbeats arrive.
    pub(super) fn is_heard(&self) -> bool {
        self.silent_ticks.is_some() && self.overdue_ticks < FAILURE_TICKS
    }

    /// Whether the peer has missed its latest heartbeat.
    pub(super) fn is_overdue(&self) -> bool {
        self.overdue_ticks >= PROBE_TICKS
    }

    /// Whether the peer's heartbeats arrive, or did within the last 5 s.
    pub(super) fn was_recently_heard(&self) -> bool {
        // `overdue_ticks` falls again whenever another member lists the peer.
        (self.silent_ticks).is_some_and(|ticks| ticks < self.interval_ticks + PAUSE_LIMIT_TICKS)
    }

    /// Whether the peer's heartbeats have said for 5 s that it does not hear the local member.
    pub(super) fn is_long_one_way(&self) -> bool {
        !self.hears_local && self.link_check.one_way_ticks >= PAUSE_LIMIT_TICKS
    }

    /// Whether heartbeats arrive in both directions.
    pub(super) fn is_reachable(&self) -> bool {
        self.is_heard() && self.hears_local
    }

    /// Whether a router sends packets to the peer.
    pub(super) fn is_routable(&self) -> bool {
        self.is_reachable() || self.grace_ticks_left > 0
    }

    /// Whether the peer is reachable, directly or according to another member.
    pub(super) fn is_live(&self) -> bool {
        self.is_reachable() || self.is_confirmed() || self.is_live_in_feed
    }

    /// Whether another member has lately heard the peer.
    pub(super) fn is_confirmed(&self) -> bool {
        self.confirmation_ticks_left > 0
    }

    pub(super) fn has_joined(&self) -> bool {
        self.state_version > 0
    }

    /// Whether the peer has answered, or has failed to answer its first probes.
    pub(super) fn is_resolved(&self) -> bool {
        self.silent_ticks.is_some() || self.overdue_ticks >= FAILURE_TICKS
    }

    /// Whether the link has failed in either direction for longer than a first contact takes.
    pub(super) fn is_failed(&self) -> bool {
        self.overdue_ticks >= FAILURE_TICKS || self.link_check.one_way_ticks >= FAILURE_TICKS as u32
    }

    /// Whether the peer was heard recently enough to confirm it to another member.
    pub(super) fn is_confirmable(&self) -> bool {
        self.is_reachable() && self.silent_ticks.is_some_and(|ticks| ticks <= 1)
    }

    /// Whether only the peer's own infrequent heartbeat is missing, which needs no faster probes.
    pub(super) fn awaits_routine_probe(&self) -> bool {
        self.interval_ticks > 1
            && !self.is_reply_expected
            && (0..FAILURE_TICKS).contains(&self.overdue_ticks)
    }

    pub(super) fn count_overdue_ticks(&self) -> u32 {
        self.overdue_ticks.max(0) as u32
    }

    pub(super) fn needs_probe(&self, has_stepped: bool) -> bool {
        // Every member of a large site probes a suspect, so most stop once it has failed.
        let end_tick = if self.interval_ticks > 1 {
            FAILURE_TICKS
        } else {
            PROBE_LIMIT_TICKS
        };
        let is_probed = (PROBE_TICKS..end_tick).contains(&self.overdue_ticks)
            || self.overdue_ticks == FAILURE_TICKS + 1;
        is_probed && (has_stepped || self.overdue_ticks < FAILURE_TICKS)
    }

    /// Whether the process at the peer's address may have been replaced.
    pub(super) fn may_have_restarted(&self) -> bool {
        self.overdue_ticks >= SUSPECT_TICKS
    }

    /// Whether other members should be asked about the peer.
    pub(super) fn is_suspect(&self) -> bool {
        // A node that was never heard is not in the table, so no lookup reaches its connections
        // until another member confirms it.
        let first_tick = match self.silent_ticks {
            None => PROBE_TICKS,
            Some(_) => SUSPECT_TICKS,
        };
        let is_silent = (first_tick..PROBE_LIMIT_TICKS).contains(&self.overdue_ticks);
        let is_one_way = self.has_joined() && self.is_heard() && !self.hears_local;
        self.info.role != Role::Router
            && (is_silent || is_one_way || (self.is_live() && !self.is_reachable()))
    }

    /// True once for each silence of a peer that sends at every tick, when the other members should be
    /// told. Each of them then sends probes, so under congestion that waits until the failure is near.
    pub(super) fn poll_new_suspicion(&mut self, link: LinkState, includes_routers: bool) -> bool {
        let is_router = self.info.role == Role::Router;
        let first_tick = match (link.is_congested(), is_router) {
            (true, _) => FAILURE_TICKS - 2,
            (false, true) => ROUTER_FAILOVER_TICKS,
            (false, false) => SUSPECT_TICKS,
        };
        self.interval_ticks == 1
            && self.overdue_ticks >= first_tick
            && self.is_heard()
            && (includes_routers || !is_router)
            && !std::mem::replace(&mut self.is_reported, true)
    }

    /// Whether the peer is a router that should send at every tick, and has just fallen silent.
    pub(super) fn is_suspect_router(&self) -> bool {
        self.info.role == Role::Router
            && self.interval_ticks == 1
            && (ROUTER_FAILOVER_TICKS..FAILURE_TICKS).contains(&self.overdue_ticks)
    }

    /// The heartbeat interval that the peer has announced.
    pub(super) fn interval_ticks(&self) -> u32 {
        self.interval_ticks
    }

    pub(super) fn is_preferred_router(&self) -> bool {
        self.info.role == Role::Router && self.is_preferred()
    }

    /// Whether the peer is serving, and has missed no recent heartbeat.
    pub(super) fn is_preferred(&self) -> bool {
        self.info.state == MemberState::Serving
            && self.is_reachable()
            && self.overdue_ticks < ROUTER_FAILOVER_TICKS
    }

    pub(super) fn count_ticks_until_expiry(&self) -> u32 {
        (EXPIRY_TICKS - self.overdue_ticks).max(0) as u32
    }

    /// Whether the peer stays out of the process table until a member list arrives. It may have moved connections
    /// to nodes that the local member has never heard, and a survivor query of its crash would miss those.
    pub(super) fn awaits_listing(&self) -> bool {
        !self.is_introduced
            && self.recorded_version == 0
            && self.process_digest.is_some()
            && self.has_joined()
            && self.info.role != Role::Router
            && self.info.state != MemberState::Drained
            && !Mutation::RecordUnlistedPeer.is_active()
    }

    pub(super) fn is_expired(&self) -> bool {
        self.overdue_ticks >= EXPIRY_TICKS && !self.is_live()
    }

    pub(super) fn summarize(&self) -> PeerSummary {
        PeerSummary {
            incarnation: self.info.endpoint.incarnation,
            state_version: self.state_version,
            capacity: self.info.capacity,
            weight_shift: self.info.weight_shift,
            has_zone: !self.info.location.zone.is_empty(),
            id_keys_fingerprint: self.info.keyring_fingerprints.connection_id_keys,
            is_reachable: self.is_reachable(),
            is_routable: self.is_routable(),
            is_live: self.is_live(),
            is_preferred_router: self.is_preferred_router(),
            follows_local: self.follower.is_some(),
            awaits_listing: self.awaits_listing(),
        }
    }
}
