//! Chooses the nodes to which a router's program forwards packets itself.
//!
//! A forwarded frame keeps the client's source address, which a switch or a hypervisor may refuse.
//! So a node first gets copies, and gets the only copy once a heartbeat names this router as the
//! source of a frame. Each heartbeat names one router, so with many that takes several.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use quic_handoff_routing::{Incarnation, MemberInfo, MemberState, Membership};
use quic_handoff_types::ServerId;

use crate::FastPath;
use crate::netlink::MacAddress;
use crate::next_hop::NextHops;
use crate::program::{FORWARDING_OFFSET, Forwarding, TARGET_LENGTH};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Target {
    mac: MacAddress,
    forwarding: Forwarding,
    incarnation: Incarnation,
}

/// The forwarding table of a router's program.
pub struct ForwardingTable {
    fast_path: Arc<FastPath>,
    next_hops: NextHops,
    targets: BTreeMap<ServerId, Target>,
}

impl ForwardingTable {
    /// An empty table.
    pub fn new(fast_path: Arc<FastPath>) -> Self {
        Self {
            next_hops: NextHops::new(fast_path.resolver.clone()),
            fast_path,
            targets: BTreeMap::new(),
        }
    }

    /// Follows the applied member table. Call it before the flush that acknowledges that table.
    pub fn update(&mut self, membership: &Membership) -> io::Result<()> {
        self.next_hops.poll_answers();
        let targets: BTreeMap<_, _> = (membership.members())
            .filter_map(|member| self.select_target(membership, member))
            .collect();
        for server_id in self.targets.keys().filter(|it| !targets.contains_key(it)) {
            self.write_target(*server_id, [0; 6], Forwarding::Off)?;
        }
        for (&server_id, target) in &targets {
            if self.targets.get(&server_id) != Some(target) {
                tracing::info!(%server_id, forwarding = ?target.forwarding, "the kernel forwards a node's packets");
                self.write_target(server_id, target.mac, target.forwarding)?;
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
    ) -> Option<(ServerId, Target)> {
        let node = membership.table().get_node(member.role.server_id()?)?;
        let (forwarder_mac, incarnation) = (member.forwarder_mac?, member.endpoint.incarnation);
        let mut service_addresses = membership.local().service_addresses.iter();
        let is_eligible = node.endpoint == member.endpoint
            && matches!(node.state, MemberState::Serving | MemberState::Cordoned)
            && service_addresses.all(|address| member.service_addresses.contains(address));
        let next_hop = (self.next_hops).get_next_hop(member.endpoint.site_address.ip());
        let mac = next_hop.filter(|hop| is_eligible && hop.is_on_link)?.mac;
        let mut target = Target {
            mac,
            forwarding: Forwarding::On,
            incarnation,
        };
        if forwarder_mac != encode_mac(self.fast_path.mac)
            && self.targets.get(&node.server_id) != Some(&target)
        {
            target.forwarding = Forwarding::Trial;
        }
        Some((node.server_id, target))
    }

    fn write_target(
        &self,
        server_id: ServerId,
        mac: MacAddress,
        forwarding: Forwarding,
    ) -> io::Result<()> {
        let mut value = [0; TARGET_LENGTH];
        value[..FORWARDING_OFFSET].copy_from_slice([mac, self.fast_path.mac].as_flattened());
        value[FORWARDING_OFFSET] = forwarding as u8;
        self.fast_path
            .maps
            .targets
            .set_value(server_id.0.into(), &value)
    }
}

/// The form of `mac` in [`MemberInfo::forwarder_mac`].
pub(crate) fn encode_mac(mac: MacAddress) -> u64 {
    (mac.iter()).fold(0, |value, &byte| value << 8 | u64::from(byte))
}
