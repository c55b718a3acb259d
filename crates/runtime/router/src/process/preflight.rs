//! The checks of a takeover that need the site. A member that never joins runs them on the interim
//! router's site address, so no node sends anything else to the ports that they test.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use quic_handoff_config::{ReplyMode, RouterConfig, RoutingKeyrings};
use quic_handoff_io::{Reporter, SocketOptions, UdpSocket, read_clock};
use quic_handoff_membership::{MemberInfo, PortCheck};
use quic_handoff_routing::{Channel, Endpoint, Incarnation};
use quic_handoff_types::{Instant, Random};

use super::control::create_membership;

/// How long the checks wait for a heartbeat of the old router, which may have died.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);

/// Fails if the router of `config`, or that of `interim_config`, could not take the running one's place.
pub(super) fn run_preflight_checks(
    config: &RouterConfig,
    interim_config: &RouterConfig,
) -> Result<()> {
    let keyrings = RoutingKeyrings::load(&config.keyring)?;
    let mut random: Random = rand::make_rng();
    let mut reporter = start_reporter(interim_config, &keyrings, &mut random)?;
    let predecessor = find_member(&mut reporter, config.site.reachable_address())?;
    let worker_count = config.workers as u8;
    let mut workers: Vec<_> = (0..worker_count).map(|it| (interim_config, it)).collect();
    if let Some(predecessor) = predecessor {
        check_service_addresses(config, &predecessor)?;
        workers.extend((predecessor.endpoint.worker_count..worker_count).map(|it| (config, it)));
    }
    let (mut sockets, mut check) = (Vec::new(), PortCheck::default());
    for (RouterConfig { site, .. }, index) in workers {
        let bind = |channel: Channel| {
            UdpSocket::bind(
                channel.get_address(site.address, index),
                &SocketOptions::default(),
            )
        };
        bind(Channel::Handoff)?;
        let address = Channel::Tunnel.get_address(site.reachable_address(), index);
        sockets.push(bind(Channel::Tunnel)?);
        check.add_port(address, false, keyrings.site.clone(), &mut random);
    }
    match config.service.mode {
        ReplyMode::Relay => check_ports(&mut reporter, check, &sockets),
        ReplyMode::Direct => Ok(()),
    }
}

/// Checks that the router of `config` gets every client packet that `predecessor` gets.
fn check_service_addresses(config: &RouterConfig, predecessor: &MemberInfo) -> io::Result<()> {
    let addresses = &config.service.addresses;
    let is_covered = |old: &SocketAddr| {
        let is_wildcard = |new: &SocketAddr| {
            new.ip().is_unspecified() && (new.port(), new.is_ipv4()) == (old.port(), old.is_ipv4())
        };
        addresses.iter().any(|new| new == old || is_wildcard(new))
    };
    match (predecessor.service_addresses.iter()).find(|old| !is_covered(old)) {
        Some(old) => Err(io::Error::other(format!(
            "service.addresses = {addresses:?} lacks {old}, whose clients the running router serves; restart the router to remove it"
        ))),
        None => Ok(()),
    }
}

fn start_reporter(
    config: &RouterConfig,
    keyrings: &RoutingKeyrings,
    random: &mut Random,
) -> io::Result<Reporter> {
    let endpoint = Endpoint {
        site_address: config.site.reachable_address(),
        incarnation: Incarnation::generate(random),
        worker_count: 1,
    };
    let membership = create_membership(config, keyrings, endpoint, random)?;
    let socket = UdpSocket::bind(config.site.address, &SocketOptions::default())?;
    Reporter::new(membership, socket)
}

/// Waits until the site's members have answered, and returns the one at `site_address`.
fn find_member(
    reporter: &mut Reporter,
    site_address: SocketAddr,
) -> io::Result<Option<MemberInfo>> {
    let deadline = read_clock() + PREDECESSOR_TIMEOUT;
    loop {
        reporter.flush(read_clock());
        let is_overdue = reporter.receive_heartbeats(&[], Instant::NEVER)? >= deadline;
        let membership = &reporter.membership;
        let member = (membership.members()).find(|it| it.endpoint.site_address == site_address);
        if is_overdue || member.is_some() && membership.has_contacted_members() {
            return Ok(member.cloned());
        }
    }
}

/// `sockets` are those of the ports of `check`.
fn check_ports(reporter: &mut Reporter, mut check: PortCheck, sockets: &[UdpSocket]) -> Result<()> {
    let mut now = read_clock();
    loop {
        if let Some(result) = check.poll(now, &mut reporter.membership) {
            return Ok(result?);
        }
        reporter.flush(read_clock());
        now = reporter.receive_probes(&mut check, sockets)?;
    }
}
