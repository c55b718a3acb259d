//! Chooses the nodes to which a router's program forwards packets itself.
//!
//! A forwarded frame keeps the client's source address, which a switch or a hypervisor may refuse.
//! So a node gets the only copy just while its heartbeats name this router as the source of a recent
//! frame of that address family. Otherwise it also gets one through the tunnel.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use quic_handoff_membership::{MemberInfo, Membership};
use quic_handoff_routing::MemberState;
use quic_handoff_types::{Instant, ServerId, timing};

use crate::FastPath;
use crate::netlink::MacAddress;
use crate::next_hop::NextHops;
use crate::program::{
    ETHERNET_HEADER_LENGTH, FORWARDING_OFFSET, Forwarding, MAX_FRAME_LENGTH_OFFSET, TARGET_LENGTH,
};

/// The most pairs of a router and an address family that a node names. Any other keeps the tunnel.
pub(crate) const MAX_FORWARDER_COUNT: usize = 16;
/// How long a node names a router after a worker has reported its frame. Workers report twice in it.
const FORWARDER_LIFETIME: Duration = timing::LOAD_WINDOW.saturating_mul(2);
/// Within this time after a router's start, a node may still name it for its predecessor's frames.
const MIN_TRIAL_DURATION: Duration = FORWARDER_LIFETIME.saturating_mul(2);

/// A node's record of when its workers last got a frame from each router.
#[derive(Default)]
pub struct RecentForwarders(BTreeMap<u64, Instant>);

impl RecentForwarders {
    /// Adds a worker's report, and returns the addresses for [`MemberInfo::forwarder_macs`].
    pub fn record_macs(&mut self, now: Instant, macs: Vec<u64>) -> Vec<u64> {
        self.0.extend(macs.into_iter().map(|mac| (mac, now)));
        self.0.retain(|_, time| now - *time < FORWARDER_LIFETIME);
        self.0.keys().copied().take(MAX_FORWARDER_COUNT).collect()
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Target {
    mac: MacAddress,
    /// For IPv4 and IPv6 clients.
    forwarding: [Forwarding; 2],
    /// Longer packets take the tunnel, which splits them.
    mtu: usize,
}

/// The forwarding table of a router's program.
pub struct ForwardingTable {
    fast_path: Arc<FastPath>,
    next_hops: NextHops,
    targets: BTreeMap<ServerId, Target>,
    trial_end: Option<Instant>,
    site_mtu: usize,
}

impl ForwardingTable {
    /// An empty table.
    pub fn new(fast_path: Arc<FastPath>, site_mtu: usize) -> Self {
        Self {
            next_hops: NextHops::new(fast_path.resolver.clone()),
            fast_path,
            targets: BTreeMap::new(),
            trial_end: None,
            site_mtu,
        }
    }

    /// Follows the applied member table. Call it before the flush that acknowledges that table.
    pub fn update(&mut self, membership: &Membership) -> io::Result<()> {
        let now = quic_handoff_io::read_clock();
        let is_starting = now < *self.trial_end.get_or_insert(now + MIN_TRIAL_DURATION);
        self.next_hops.poll_answers();
        let targets: BTreeMap<_, _> = (membership.members())
            .filter_map(|member| self.select_target(membership, member, is_starting))
            .collect();
        for server_id in self.targets.keys().filter(|it| !targets.contains_key(it)) {
            self.write_target(*server_id, None)?;
        }
        for (&server_id, target) in &targets {
            if self.targets.get(&server_id) != Some(target) {
                tracing::debug!(%server_id, forwarding = ?target.forwarding, "the kernel forwards a node's packets");
                self.write_target(server_id, Some(target))?;
            }
        }
        self.targets = targets;
        Ok(())
    }

    /// A draining node's packets take the tunnel, so that its drain can tell when they have stopped.
    fn select_target(
        &mut self,
        membership: &Membership,
        member: &MemberInfo,
        is_starting: bool,
    ) -> Option<(ServerId, Target)> {
        let node = membership.table().get_node(member.role.server_id()?)?;
        let forwarder_macs = member.forwarder_macs.as_ref()?;
        let mut service_addresses = membership.local().service_addresses.iter();
        let is_eligible = node.endpoint == member.endpoint
            && matches!(node.state, MemberState::Serving | MemberState::Cordoned)
            && service_addresses.all(|address| member.service_addresses.contains(address));
        let next_hop = (self.next_hops).get_next_hop(member.endpoint.site_address.ip());
        let mac = next_hop.filter(|hop| is_eligible && hop.is_on_link)?.mac;
        let forwarding = [false, true].map(|is_ipv6| {
            let is_named = forwarder_macs.contains(&encode_mac(self.fast_path.mac, is_ipv6));
            match is_named && !is_starting {
                true => Forwarding::On,
                false => Forwarding::Trial,
            }
        });
        let mtu =
            (membership.table().mtu_limit()).map_or(self.site_mtu, |it| it.min(self.site_mtu));
        Some((
            node.server_id,
            Target {
                mac,
                forwarding,
                mtu,
            },
        ))
    }

    fn write_target(&self, server_id: ServerId, target: Option<&Target>) -> io::Result<()> {
        let mut value = [Forwarding::Off as u8; TARGET_LENGTH];
        if let Some(target) = target {
            let frame_length = (ETHERNET_HEADER_LENGTH + target.mtu) as u16;
            value[..FORWARDING_OFFSET]
                .copy_from_slice([target.mac, self.fast_path.mac].as_flattened());
            value[FORWARDING_OFFSET..][..2].copy_from_slice(&target.forwarding.map(|it| it as u8));
            value[MAX_FRAME_LENGTH_OFFSET..].copy_from_slice(&frame_length.to_ne_bytes());
        }
        self.fast_path
            .maps
            .targets
            .set_value(server_id.0.into(), &value)
    }
}

/// The form of `mac` in [`MemberInfo::forwarder_macs`]. Bit 48 is set for an IPv6 frame.
pub(crate) fn encode_mac(mac: MacAddress, is_ipv6: bool) -> u64 {
    (mac.iter()).fold(is_ipv6.into(), |value, &byte| value << 8 | u64::from(byte))
}
