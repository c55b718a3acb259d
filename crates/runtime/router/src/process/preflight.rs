//! The checks of a takeover that need the site. A member that never joins runs them on the interim
//! router's site address, so no node sends anything else to the ports that they test.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Result, bail};
use quic_handoff_config::{ReplyMode, RouterConfig, RoutingKeyrings};
use quic_handoff_io::{Poller, ReceiveBatch, SocketOptions, UdpSocket, read_clock};
use quic_handoff_routing::{
    Channel, Endpoint, Incarnation, MemberInfo, MemberState, Membership, NodeEntry, PortProbe,
};
use quic_handoff_types::{Instant, Random, timing};

use super::control::{create_membership, send_heartbeats};

/// How long the checks wait for a heartbeat of the old router, which may have died.
const PREDECESSOR_TIMEOUT: Duration = Duration::from_secs(2);
/// A port is blocked if no further answer arrives for this long. A paused node leaves the table earlier.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// The most probes of one port in each round. Their answers fit in a socket buffer of the default size.
const MAX_PROBES_PER_ROUND: usize = 128;
const BATCH_SIZE: usize = 32;

/// A worker's tunnel port.
struct TunnelPort {
    socket: UdpSocket,
    probe: PortProbe,
}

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
    let mut ports = Vec::new();
    for (RouterConfig { site, .. }, index) in workers {
        let bind = |channel: Channel| {
            UdpSocket::bind(
                channel.get_address(site.address, index),
                &SocketOptions::default(),
            )
        };
        bind(Channel::Handoff)?;
        let address = Channel::Tunnel.get_address(site.reachable_address(), index);
        ports.push(TunnelPort {
            socket: bind(Channel::Tunnel)?,
            probe: PortProbe::new(address, keyrings.site.clone(), &mut random),
        });
    }
    match config.service.mode {
        ReplyMode::Relay => observer.check_ports(&mut ports),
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

    /// Waits for a datagram or a timeout, and returns the time after that.
    fn exchange_heartbeats(&mut self, ports: &mut [TunnelPort]) -> io::Result<Instant> {
        let timeout = self.membership.next_timeout() - read_clock();
        let sockets = ports.iter().map(|port| &port.socket).chain([&self.socket]);
        drop(self.poller.wait(sockets, timeout)?);
        let now = read_clock();
        for port in ports {
            self.batch.receive(&port.socket)?;
            (self.batch.iter_mut()).for_each(|it| port.probe.handle_datagram(now, it.payload));
        }
        self.batch.receive(&self.socket)?;
        for datagram in self.batch.iter_mut() {
            // Datagrams for an earlier process at this address are rejected.
            let _ = self.membership.handle_datagram(now, datagram.payload);
        }
        self.membership.handle_timeout(now);
        self.membership.poll_table(now);
        self.flush(now);
        Ok(now)
    }

    fn flush(&mut self, now: Instant) {
        (self.membership).flush(now, |gso_batch| send_heartbeats(&self.socket, &gso_batch));
    }

    /// Waits until the site's members have answered, and returns the one at `site_address`.
    fn find_member(&mut self, site_address: SocketAddr) -> io::Result<Option<MemberInfo>> {
        let deadline = read_clock() + PREDECESSOR_TIMEOUT;
        loop {
            let is_overdue = self.exchange_heartbeats(&mut [])? >= deadline;
            let member =
                (self.membership.members()).find(|it| it.endpoint.site_address == site_address);
            if is_overdue || member.is_some() && self.membership.has_contacted_members() {
                return Ok(member.cloned());
            }
        }
    }

    /// Fails unless each node that may have connections reaches each of `ports`.
    fn check_ports(&mut self, ports: &mut [TunnelPort]) -> Result<()> {
        let mut now = read_clock();
        let (mut round_time, mut progress) = (now, (0, now));
        loop {
            let table = self.membership.table().clone();
            let list_missing = |port: &TunnelPort| -> Vec<&NodeEntry> {
                (table.nodes().iter())
                    .filter(|it| {
                        it.state != MemberState::Drained && !port.probe.has_answer(&it.endpoint)
                    })
                    .take(MAX_PROBES_PER_ROUND)
                    .collect()
            };
            let find_missing =
                |port: &TunnelPort| Some((port.probe.address(), *list_missing(port).first()?));
            let Some((address, node)) = ports.iter().find_map(find_missing) else {
                return Ok(());
            };
            let answer_count = ports.iter().map(|port| port.probe.count_answers()).sum();
            if answer_count > progress.0 {
                progress = (answer_count, now);
            }
            if now >= round_time {
                if round_time >= progress.1 + ANSWER_TIMEOUT {
                    bail!(
                        "node {} does not reach UDP address {address}, through which it would reply to clients; open the ports that the router's workers need, from site.address and from site.upgrade_port",
                        node.server_id
                    );
                }
                round_time = now + timing::HEARTBEAT_INTERVAL;
                for port in &*ports {
                    for node in list_missing(port) {
                        self.membership.send_port_probe(&port.probe, &node.endpoint);
                    }
                }
                self.flush(now);
            }
            now = self.exchange_heartbeats(ports)?;
        }
    }
}
