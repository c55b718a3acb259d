//! Passes on the routers that have fallen silent. No file lists the routers, so a rolling restart would
//! otherwise erase a paused one, which then returns with its old keys.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::message::{Message, SilentRouter};
use crate::message::Announcement;
use crate::peer::Peer;
use crate::{MemberInfo, Membership};

use quic_handoff_routing::{MemberState, Role};

/// The most routers that are accepted from other members' messages.
const MAX_REPORTED_COUNT: usize = 64;
/// Each sender shortens a lifetime by this much, so that a message's delay cannot extend it.
const HOP_TICKS: u32 = 10;

/// The silent routers that other members have named, each with the tick at which it is forgotten.
pub(super) type ReportedRouters = BTreeMap<SocketAddr, (MemberInfo, u64)>;

impl Membership {
    /// The routers that have fallen silent within the last hour without announcing a stop.
    pub fn list_silent_routers(&self) -> impl Iterator<Item = &MemberInfo> {
        self.iter_silent_routers().map(|(info, _)| info)
    }

    /// Each silent router, and the ticks until it is forgotten.
    fn iter_silent_routers(&self) -> impl Iterator<Item = (&MemberInfo, u32)> {
        let heard = (self.peers.values())
            .filter(|peer| peer.has_joined() && !peer.is_live())
            .map(|peer| (&peer.info, peer.count_ticks_until_expiry()));
        let reported = (self.deaths.reported_routers.values())
            .filter(|(info, _)| !self.has_joined_peer(info))
            .map(|(info, end_tick)| (info, end_tick.saturating_sub(self.tick_count) as u32));
        (heard.chain(reported))
            .filter(|(info, _)| info.role == Role::Router && info.state == MemberState::Serving)
            .filter(|(info, _)| !self.is_member_removed(info))
    }

    /// Whether the local member has its own knowledge of the site address of `info`.
    fn has_joined_peer(&self, info: &MemberInfo) -> bool {
        let address = info.endpoint.site_address;
        address == self.local.endpoint.site_address
            || self.peers.get(&address).is_some_and(Peer::has_joined)
    }

    /// Runs once for each tick.
    pub(super) fn spread_silent_routers(&mut self) {
        let mut reported = std::mem::take(&mut self.deaths.reported_routers);
        reported.retain(|_, (info, end)| self.tick_count < *end && !self.has_joined_peer(info));
        self.deaths.reported_routers = reported;
        let silent_routers: Vec<_> = (self.iter_silent_routers().take(MAX_REPORTED_COUNT))
            .map(|(info, lifetime_ticks)| SilentRouter {
                router: Some(Announcement::new(info, 1)),
                lifetime_ticks: lifetime_ticks.saturating_sub(HOP_TICKS),
            })
            .collect();
        if silent_routers.is_empty() || self.local.role == Role::Router {
            return;
        }
        let nodes = (self.iter_due_neighbours()).filter(|peer| peer.info.role != Role::Router);
        let recipients = nodes.map(|peer| peer.info.endpoint).collect();
        let message = Message {
            silent_routers,
            ..Message::default()
        };
        self.deaths.outbox.push((recipients, message));
    }

    pub(super) fn record_silent_routers(&mut self, routers: &[SilentRouter]) {
        for entry in routers.iter().filter(|entry| entry.lifetime_ticks > 0) {
            let reported = &mut self.deaths.reported_routers;
            let end_tick = self.tick_count + u64::from(entry.lifetime_ticks);
            if let Some(info) = entry.router.clone().and_then(Announcement::into_info)
                && (reported.get(&info.endpoint.site_address))
                    .map_or(reported.len() < MAX_REPORTED_COUNT, |it| it.1 < end_tick)
            {
                reported.insert(info.endpoint.site_address, (info, end_tick));
            }
        }
    }
}
