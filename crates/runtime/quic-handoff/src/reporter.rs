//! A member that exchanges heartbeats with the site for a moment, and never joins it.

use std::io;
use std::time::Duration;

use quic_handoff_config::{NodeConfig, RoutingKeyrings};
use quic_handoff_io::{Poller, ReceiveBatch, UdpSocket, read_clock};
use quic_handoff_routing::{Endpoint, Incarnation, MemberInfo, Membership, MembershipConfig, Role};
use quic_handoff_types::{Instant, Random};

use crate::Error;

const RECEIVE_SLOT_COUNT: usize = 16;

pub(crate) struct Reporter {
    pub(crate) membership: Membership,
    pub(crate) batch: ReceiveBatch,
    socket: UdpSocket,
    poller: Poller,
}

impl Reporter {
    /// `socket` is bound to the site address of `config`.
    pub(crate) fn start(config: &NodeConfig, role: Role, socket: UdpSocket) -> Result<Self, Error> {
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
        let mut membership = Membership::new(membership_config, read_clock(), &mut random);
        membership.become_reporter();
        Ok(Self {
            membership,
            batch: ReceiveBatch::new(RECEIVE_SLOT_COUNT, ReceiveBatch::MAX_SLOT_SIZE),
            socket,
            poller: Poller::new()?,
        })
    }

    /// Waits until a timeout, `deadline`, or a datagram on its own socket or on `other_sockets`. Returns
    /// the time after that.
    pub(crate) fn receive_heartbeats(
        &mut self,
        other_sockets: &[UdpSocket],
        deadline: Instant,
    ) -> io::Result<Instant> {
        let timeout = self.membership.next_timeout().min(deadline) - read_clock();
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

    pub(crate) fn flush(&mut self, now: Instant) {
        self.membership.flush(now, |gso_batch| {
            // A member that cannot be reached gets a proof of death from the others.
            (gso_batch.datagrams())
                .for_each(|datagram| drop(self.socket.send_to(datagram, gso_batch.address)));
        });
    }
}
