//! Checks the ports of the workers that an upgrade adds, which no drain tests before the old node has exited.

use std::ops::Range;

use quic_handoff_config::{NodeConfig, RoutingKeyrings};
use quic_handoff_io::{SocketOptions, UdpSocket};
use quic_handoff_membership::PortCheck;
use quic_handoff_routing::{Channel, Role};
use quic_handoff_types::Random;

use super::create_interim_config;
use crate::Error;
use crate::reporter::start_reporter;

/// Fails unless the ports of the workers with `indexes` are free, and the site's members reach them.
pub(super) fn check_added_workers(config: &NodeConfig, indexes: Range<usize>) -> Result<(), Error> {
    if indexes.is_empty() {
        return Ok(());
    }
    let bind_socket = |address| UdpSocket::bind(address, &SocketOptions::default());
    let keyring = RoutingKeyrings::load(&config.keyring)?.site;
    let mut random: Random = rand::make_rng();
    let (mut sockets, mut check) = (Vec::new(), PortCheck::default());
    for index in indexes {
        for channel in [Channel::Handoff, Channel::Tunnel] {
            sockets.push(bind_socket(
                channel.get_address(config.site.address, index as u8),
            )?);
            let address = channel.get_address(config.site.reachable_address(), index as u8);
            check.add_port(
                address,
                channel == Channel::Tunnel,
                keyring.clone(),
                &mut random,
            );
        }
    }
    // A router contacts every member at once, and a node of a large site does not.
    let interim = create_interim_config(config)?;
    let mut reporter = start_reporter(&interim, Role::Router, bind_socket(interim.site.address)?)?;
    loop {
        let now = reporter.receive_probes(&mut check, &sockets)?;
        if let Some(result) = check.poll(now, &mut reporter.membership) {
            return result.map_err(|error| Error::Takeover(error.to_string()));
        }
        reporter.flush(now);
    }
}
