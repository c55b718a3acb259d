//! Verifies what a member assumes about its links: that the announced site address
//! reaches a member, that a link carries datagrams of `site.mtu`, and that routers and `direct`
//! nodes agree on the service address. A narrow link is corrected, and the other faults are logged.

use std::net::SocketAddr;

use prost::Message;
use quic_handoff_routing::{Channel, GsoBatch, RecordKind, Role, SITE_MTU_RANGE};
use quic_handoff_types::Instant;

use super::congestion::LinkState;
use super::message::{Announcement, Heartbeat};
use super::{MemberInfo, Membership, Peer};

/// Common link MTUs, which are probed together when `site.mtu` has gone unanswered.
const FALLBACK_MTUS: [usize; 12] = [
    8900, 4000, 1500, 1492, 1480, 1460, 1450, 1420, 1400, 1380, 1340, 1280,
];
/// Those are sent at this many ticks, once the smallest has been answered. The largest answered probe is
/// then the link's MTU.
const FALLBACK_TICKS: u32 = 2;
/// On a congested link, `site.mtu` must first go unanswered for this many steps of the failure detector.
const CONGESTED_STEP_COUNT: f32 = 4.0;
/// Those probes are this many times as far apart. With more than this loss rate, none is sent.
const CONGESTED_PROBE_TICKS: usize = 2;
const MAX_PROBED_LOSS_RATE: f32 = 0.25;
/// After this many ticks, or this many discovery messages, silence is a fault and not a delay.
const SILENCE_TICKS: u32 = 20;
const CONGESTED_SILENCE_FACTOR: u32 = 5;
/// A narrow link is probed again after this many ticks, in case it was repaired or only lossy.
const ROUND_TICKS: u32 = 100;
/// In a larger site the links take turns. Probes from every member at once would cause the loss
/// that they look for, and keep a slow member overloaded.
const LINKS_PER_TICK: usize = 32;
/// Up to this many peers, each tick verifies the MTU of one link again. With more, fewer ticks do.
const MAX_FREQUENT_RECHECK_PEERS: usize = 8;
const INFREQUENT_RECHECK_TICKS: u64 = 3;
/// In a large site, the rechecks average about this many bytes at each tick.
const RECHECK_BYTES_PER_TICK: usize = 400;
/// The most announced addresses whose unanswered discovery messages are counted.
const MAX_UNANSWERED_ADDRESSES: usize = 64;

/// The checks of the link to one peer.
#[derive(Default)]
pub(super) struct LinkCheck {
    /// Whether a heartbeat has crossed the link. Until then it is not probed.
    pub has_heartbeat: bool,
    round_ticks: u32,
    /// The ticks of this round since the first answer.
    answered_ticks: u32,
    /// The latest tick at which a link that carried `site.mtu` began another round.
    recheck_tick: u64,
    /// The largest probe that the peer has acknowledged in this round.
    acknowledged_mtu: usize,
    /// The result of the latest round, if it is below `site.mtu`.
    pub mtu_limit: Option<usize>,
    /// How long the peer has been heard without hearing the local member.
    pub one_way_ticks: u32,
    has_logged_one_way: bool,
    has_compared_addresses: bool,
}

impl LinkCheck {
    pub(super) fn record_acknowledgment(&mut self, mtu: u32) {
        self.acknowledged_mtu = self.acknowledged_mtu.max(mtu as usize);
    }

    fn is_unverified(&self, site_mtu: usize) -> bool {
        self.acknowledged_mtu < site_mtu || self.mtu_limit.is_some()
    }

    /// Runs one tick of a working link, and passes each MTU to probe to `probe`.
    fn advance_round(&mut self, site_mtu: usize, link: LinkState, mut probe: impl FnMut(usize)) {
        if self.acknowledged_mtu >= site_mtu {
            self.mtu_limit = None;
            return;
        }
        let is_congested = link.is_congested();
        if self.round_ticks == ROUND_TICKS {
            self.restart_round();
        }
        self.round_ticks += 1;
        if self.acknowledged_mtu == 0 {
            if self.round_ticks >= SILENCE_TICKS && !is_congested {
                self.mtu_limit = Some(0);
            } else if self.round_ticks.is_power_of_two() || is_congested {
                probe(site_mtu);
                let smallest = FALLBACK_MTUS
                    .last()
                    .filter(|&&mtu| self.round_ticks > 1 && mtu < site_mtu);
                smallest.copied().into_iter().for_each(probe);
            }
            return;
        }
        let step_count = self.round_ticks as f32 * link.compute_step_fraction(true);
        if is_congested && step_count < CONGESTED_STEP_COUNT {
            return probe(site_mtu);
        }
        self.answered_ticks += 1;
        if self.answered_ticks > FALLBACK_TICKS {
            self.mtu_limit = Some(self.acknowledged_mtu);
            return;
        }
        let fallbacks = FALLBACK_MTUS
            .into_iter()
            .filter(|&mtu| self.acknowledged_mtu < mtu && mtu < site_mtu);
        std::iter::once(site_mtu).chain(fallbacks).for_each(probe);
    }

    fn restart_round(&mut self) {
        (self.round_ticks, self.answered_ticks, self.acknowledged_mtu) = (0, 0, 0);
    }

    /// Whether a round waits for an answer.
    fn is_probing(&self) -> bool {
        self.round_ticks > 0 && self.acknowledged_mtu == 0 && self.mtu_limit.is_none()
    }
}

impl Membership {
    /// Runs one tick of every link's checks.
    pub(super) fn check_links(&mut self) {
        self.start_mtu_recheck();
        let turn_count = self.peers.len().div_ceil(LINKS_PER_TICK);
        let turn = self
            .tick_count
            .wrapping_add(self.local.endpoint.incarnation.0);
        for (&address, peer) in &mut self.peers {
            let (is_reachable, is_heard) = (peer.is_reachable(), peer.is_heard());
            let link = self.network.get_link_state(&peer.loss);
            let check = &mut peer.link_check;
            if !is_reachable {
                // A link that has carried `site.mtu` is not probed again after each outage.
                if check.acknowledged_mtu < self.site_mtu {
                    check.restart_round();
                }
                check.one_way_ticks = check.one_way_ticks.saturating_add(1) * u32::from(is_heard);
                check.has_logged_one_way &= is_heard;
                if is_silence_a_fault(check.one_way_ticks, link.is_congested())
                    && !std::mem::replace(&mut check.has_logged_one_way, true)
                {
                    log_unreachable_address(address);
                }
                continue;
            }
            (check.one_way_ticks, check.has_logged_one_way) = (0, false);
            if !std::mem::replace(&mut check.has_compared_addresses, true) {
                compare_service_addresses(&self.local, &peer.info);
            }
            let turn_count = match link.is_congested() {
                true => turn_count * CONGESTED_PROBE_TICKS,
                false => turn_count,
            } as u64;
            if check.has_heartbeat
                && check.is_unverified(self.site_mtu)
                && turn % turn_count == peer.info.endpoint.incarnation.0 % turn_count
                && link.loss_rate <= MAX_PROBED_LOSS_RATE
                && !self.network.is_isolated()
            {
                let previous_limit = check.mtu_limit;
                check.advance_round(self.site_mtu, link, |mtu| {
                    self.due_probes.push((address, mtu))
                });
                if check.mtu_limit != previous_limit {
                    self.is_table_stale = true;
                    log_mtu_limit(address, self.site_mtu, check.mtu_limit);
                }
            }
        }
    }

    /// Starts a round on the link whose MTU was verified longest ago, because that may have decreased.
    /// Only a peer that sends at every tick shows in time that its silence has another cause.
    fn start_mtu_recheck(&mut self) {
        let interval_ticks = match self.peers.len() {
            _ if self.is_large_site() => (self.site_mtu / RECHECK_BYTES_PER_TICK) as u64,
            ..=MAX_FREQUENT_RECHECK_PEERS => 1,
            _ => INFREQUENT_RECHECK_TICKS,
        };
        // The answers of a peer that is heard on time are lost, or wait in a queue.
        let awaits_answer = |peer: &Peer| {
            peer.link_check.is_probing() && peer.interval_ticks() == 1 && peer.is_confirmable()
        };
        if !self.tick_count.is_multiple_of(interval_ticks)
            || self.network.is_congested()
            || self.peers.values().any(awaits_answer)
        {
            return;
        }
        // A publisher is monitored by every node of a large site, and would get all their probes.
        let is_follower = self.local.is_follower();
        let verified = (self.peers.values_mut())
            .filter(|peer| peer.is_reachable() && peer.interval_ticks() == 1)
            .filter(|peer| !(is_follower && peer.info.is_publisher()))
            .map(|peer| &mut peer.link_check)
            .filter(|check| check.acknowledged_mtu >= self.site_mtu && check.mtu_limit.is_none());
        if let Some(check) = verified.min_by_key(|check| check.recheck_tick) {
            check.recheck_tick = self.tick_count;
            check.restart_round();
        }
    }

    /// The narrowest working link's MTU, if it is below `site.mtu`.
    pub(super) fn compute_mtu_limit(&self) -> Option<usize> {
        let live_peers = self.peers.values().filter(|peer| peer.is_live());
        let limit = live_peers
            .filter_map(|peer| peer.link_check.mtu_limit)
            .min();
        limit.map(|mtu| mtu.max(*SITE_MTU_RANGE.start()))
    }

    /// Counts a discovery message of a process that has never received an answer.
    pub(super) fn count_unanswered_discovery(&mut self, address: SocketAddr) {
        if self.unanswered_discoveries.len() == MAX_UNANSWERED_ADDRESSES {
            self.unanswered_discoveries.clear();
        }
        let (count, has_logged) = self.unanswered_discoveries.entry(address).or_default();
        *count = count.saturating_add(1);
        if is_silence_a_fault(*count, self.network.is_congested())
            && !std::mem::replace(has_logged, true)
        {
            log_unreachable_address(address);
        }
    }

    /// Sends each due probe in a datagram of its own, so that its loss takes no heartbeat with it.
    pub(super) fn send_probes(&mut self, now: Instant, mut send_batch: impl FnMut(GsoBatch<'_>)) {
        for (address, mtu) in self.due_probes.drain(..) {
            let Some(peer) = self.peers.get(&address) else {
                continue;
            };
            let probe = Heartbeat {
                sender: Some(Announcement::from_contact(&self.local)),
                probed_mtu: mtu as u32,
                ..Heartbeat::default()
            };
            // Another worker index gives probes their own sequence numbers, so a gap is no loss.
            let destination = peer.info.endpoint.get_destination(1, Channel::Control);
            self.sender.set_mtu_limit(Some(mtu));
            (self.sender).push(&destination, RecordKind::Membership, &probe.encode_to_vec());
            self.sender.pad_datagrams();
            self.sender.flush(now, &mut send_batch);
        }
        self.sender.set_mtu_limit(self.table.mtu_limit());
    }
}

/// Whether `count` ticks or discovery messages without an answer show a firewall or a wrong address.
fn is_silence_a_fault(count: u32, is_congested: bool) -> bool {
    count
        >= SILENCE_TICKS
            * if is_congested {
                CONGESTED_SILENCE_FACTOR
            } else {
                1
            }
}

fn log_unreachable_address(site_address: SocketAddr) {
    tracing::warn!(
        %site_address,
        "a member's datagrams arrive, but it receives nothing at the site address that it announces; check firewalls, and behind NAT set its site.advertised_address"
    );
}

fn log_mtu_limit(peer: SocketAddr, site_mtu: usize, mtu_limit: Option<usize>) {
    match mtu_limit {
        None => tracing::info!(%peer, site_mtu, "the link carries datagrams of site.mtu again"),
        Some(0) => tracing::error!(
            %peer,
            site_mtu,
            "the link drops datagrams even for an MTU of 1280, the minimum, so client packets are lost on it"
        ),
        Some(link_mtu) => tracing::warn!(
            %peer,
            site_mtu,
            link_mtu,
            "the link drops datagrams of site.mtu; this member now sends smaller ones. Lower site.mtu, or raise the link's MTU"
        ),
    }
}

fn compare_service_addresses(local: &MemberInfo, peer: &MemberInfo) {
    let is_direct_node = local.role != Role::Router && !local.service_addresses.is_empty();
    if is_direct_node
        && peer.role == Role::Router
        && let Some(address) =
            (peer.service_addresses.iter()).find(|it| !local.service_addresses.contains(it))
    {
        tracing::warn!(
            router = %peer.endpoint.site_address,
            router_service_address = %address,
            service_addresses = ?local.service_addresses,
            "a router receives on an address that this node does not reply from, so its clients discard the replies; add the address to service.addresses, or set service.mode to relay"
        );
    }
}
