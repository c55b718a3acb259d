//! The checks of a takeover that need the site. A member that never joins runs them on the interim
//! router's site address, so no node sends anything else to the ports that they test.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use quic_handoff_config::{ReplyMode, RouterConfig, RoutingKeyrings};
use quic_handoff_io::{Poller, ReceiveBatch, SocketOptions, UdpSocket, read_clock};
use quic_handoff_routing::{Channel, Endpoint, Incarnation, MemberInfo, Membership, PortCheck};
use quic_handoff_types::{Instant, Random};

use super::control::{create_membership, send_heartbeats};

/// How long the checks wait for a heartbeat of the old router, which may have died.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
const BATCH_SIZE: usize = 32;

struct Observer {
    membership: Membership,
    socket: UdpSocket,
    poller: Poller,
    batch: ReceiveBatch,
}

/// Fails if the router of `config`, or that of `interim_config`, could not take the running one's place.
pub(super) fn run_preflight_checks(
    config: &RouterConfig,
    interim_config: &RouterConfig,
) -> Result<()> {
    let keyrings = RoutingKeyrings::load(&config.keyring)?;
    let mut random: Random = rand::make_rng();
    let mut observer = Observer::start(interim_config, &keyrings, &mut random)?;
    let predecessor = observer.find_member(config.site.reachable_address())?;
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
        ReplyMode::Relay => observer.check_ports(check, &sockets),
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

impl Observer {
    fn start(
        config: &RouterConfig,
        keyrings: &RoutingKeyrings,
        random: &mut Random,
    ) -> io::Result<Self> {
        let endpoint = Endpoint {
            site_address: config.site.reachable_address(),
            incarnation: Incarnation::generate(random),
            worker_count: 1,
        };
        let mut membership = create_membership(config, keyrings, endpoint, random)?;
        membership.become_reporter();
        Ok(Self {
            membership,
            socket: UdpSocket::bind(config.site.address, &SocketOptions::default())?,
            poller: Poller::new()?,
            batch: ReceiveBatch::new(BATCH_SIZE, ReceiveBatch::MAX_SLOT_SIZE),
        })
    }

    /// Sends what is due, waits for a timeout or a datagram on its own socket or on `other_sockets`, and
    /// returns the time after that.
    fn exchange_heartbeats(&mut self, other_sockets: &[UdpSocket]) -> io::Result<Instant> {
        (self.membership).flush(read_clock(), |it| send_heartbeats(&self.socket, &it));
        let timeout = self.membership.next_timeout() - read_clock();
        drop((self.poller).wait(other_sockets.iter().chain([&self.socket]), timeout)?);
        let now = read_clock();
        self.batch.receive(&self.socket)?;
        for datagram in self.batch.iter_mut() {
            // Datagrams for an earlier process at this address are rejected.
            let _ = self.membership.handle_datagram(now, datagram.payload);
        }
        self.membership.handle_timeout(now);
        self.membership.poll_table(now);
        Ok(now)
    }

    /// Waits until the site's members have answered, and returns the one at `site_address`.
    fn find_member(&mut self, site_address: SocketAddr) -> io::Result<Option<MemberInfo>> {
        let deadline = read_clock() + PREDECESSOR_TIMEOUT;
        loop {
            let is_overdue = self.exchange_heartbeats(&[])? >= deadline;
            let member =
                (self.membership.members()).find(|it| it.endpoint.site_address == site_address);
            if is_overdue || member.is_some() && self.membership.has_contacted_members() {
                return Ok(member.cloned());
            }
        }
    }

    /// `sockets` are those of the ports of `check`.
    fn check_ports(&mut self, mut check: PortCheck, sockets: &[UdpSocket]) -> Result<()> {
        let mut now = read_clock();
        loop {
            if let Some(result) = check.poll(now, &mut self.membership) {
                return Ok(result?);
            }
            now = self.exchange_heartbeats(sockets)?;
            for (index, socket) in sockets.iter().enumerate() {
                self.batch.receive(socket)?;
                (self.batch.iter_mut())
                    .for_each(|it| check.handle_datagram(now, index, it.payload));
            }
        }
    }
}
