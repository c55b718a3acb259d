//! Starts a [`Reporter`] with a node's settings.

use std::time::Duration;

use quic_handoff_config::{NodeConfig, RoutingKeyrings};
use quic_handoff_io::{Reporter, UdpSocket, read_clock};
use quic_handoff_membership::{MemberInfo, Membership, MembershipConfig};
use quic_handoff_routing::{Endpoint, Incarnation, Role};
use quic_handoff_types::Random;

use crate::Error;

/// `socket` is bound to the site address of `config`.
pub(crate) fn start_reporter(
    config: &NodeConfig,
    role: Role,
    socket: UdpSocket,
) -> Result<Reporter, Error> {
    let mut random: Random = rand::make_rng();
    let endpoint = Endpoint {
        site_address: config.site.reachable_address(),
        incarnation: Incarnation::generate(&mut random),
        worker_count: 1,
    };
    let membership_config = MembershipConfig {
        local: MemberInfo::new(role, endpoint),
        seeds: config.site.resolve_seeds()?,
        keyring: RoutingKeyrings::load(&config.keyring)?.site,
        site_mtu: config.site.mtu,
        routing_lag: Duration::ZERO,
    };
    let membership = Membership::new(membership_config, read_clock(), &mut random);
    Ok(Reporter::new(membership, socket)?)
}
